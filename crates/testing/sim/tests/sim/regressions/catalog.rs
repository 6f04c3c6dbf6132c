//! The catalog's own logs.

use kelpie_node_api::{Control, Error, Health};
use kelpie_sim::{Cluster, Layout};
use kelpie_sim_env::Machine;

use crate::rig::*;

#[test]
fn health_is_unavailable_when_every_keeper_has_lost_the_catalog() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        for index in 0..5 {
            let machine = cluster.machine(index);
            machine.kill();
            let drive = machine.drive();
            drive
                .files()
                .iter()
                .filter(|name| name.starts_with("wal"))
                .for_each(|name| drive.remove_file(name));
        }
        (0..5).for_each(|index| cluster.start(index));
        cluster.sleep(secs(60)).await;
        let status = cluster.server(0).status().await.unwrap();
        assert_eq!(status.health, Health::Unavailable, "{:?}", status.problems);
    });
}

#[test]
fn a_founder_restored_to_its_first_folder_does_not_outrank_the_real_catalog() {
    restore_founder(1, Machine::kill);
}

/// Then nothing tells it that it was rolled back, and by its old epoch it has heard from everybody.
#[test]
fn nor_does_one_that_was_rebooted_too() {
    (0..4).for_each(|seed| restore_founder(seed, Machine::power_cut));
}

fn restore_founder(seed: u64, stop: fn(&Machine)) {
    Cluster::simulate(seed, Layout::of(5), async |cluster| {
        // The cluster is formed again, to catch the folder while its node is the catalog's only keeper.
        (0..5).for_each(|index| cluster.destroy(index));
        cluster.found(0);
        cluster.any_server().await;
        let alone = cluster.machine(0).drive().copy();
        (1..5).for_each(|index| cluster.start(index));
        cluster.until_healthy(RECOVERY).await;
        let names: Vec<_> = (0..8).map(|number| format!("disk{number}")).collect();
        for name in &names {
            write_slots(&create(&cluster, name, 1).await, 1, 1).await;
        }

        stop(&cluster.machine(0));
        cluster.machine(0).drive().restore(&alone);
        cluster.machine(0).set_isolated(true);
        cluster.start(0);
        while cluster.try_server(0).is_none() {
            cluster.sleep(secs(1)).await;
        }
        // Every try at a takeover on its own would raise its roster's stamp.
        let list = async || {
            let disks = cluster.server(0).call(async |node| node.disks().await).await.unwrap();
            disks.map(|disks| disks.len())
        };
        for _ in 0..4 {
            assert_eq!(list().await, Err(Error::Unavailable));
        }
        // And one that was under way would go on to recruit the real keepers.
        let heal = async {
            cluster.sleep(secs(seed)).await;
            cluster.world.heal();
        };
        let (listed, ()) = futures::join!(list(), heal);
        assert!(listed.is_err() || listed == Ok(names.len()), "wrong answer: {listed:?} disks are listed");
        cluster.sleep(secs(30)).await;
        for name in &names {
            expect_slots(&open(&cluster, name).await, 1, 1).await;
        }
        cluster.until_healthy(RECOVERY).await;
    });
}

#[test]
fn a_node_that_writes_a_shard_of_the_catalog_can_list_the_disks() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        drop(create(&cluster, "disk", 0).await);
        // A listing reads every shard, so all have writers after the first, and each writer gets its turn.
        for index in (0..5).rev() {
            let began = cluster.rt().now();
            let disks = cluster.server(index).call(async |node| node.disks().await).await.unwrap();
            assert_eq!(disks.map(|disks| disks.len()), Ok(1), "through n{index}");
            assert!(cluster.rt().now() - began < secs(1), "n{index} waited for itself to give the shard up");
        }
    });
}
