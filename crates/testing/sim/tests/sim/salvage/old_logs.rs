//! The logs that hosts bring with them when they rejoin.

use kelpie_node_api::{ClusterCommand, DiskCommand};
use kelpie_sim::{Cluster, Layout};

use crate::rig::*;

const SLOTS: u64 = 4;

async fn give_up(cluster: &Cluster, nodes: &[usize]) {
    cluster.sleep(secs(15)).await;
    let lost = nodes.iter().map(|&node| cluster.member(node).name.clone()).collect();
    administer(cluster, ClusterCommand::AcceptLoss { lost }).await;
    cluster.sleep(secs(30)).await;
}

/// A node may learn of its removal only at its first start.
async fn rejoin(cluster: &Cluster, nodes: &[usize]) {
    for _ in 0..2 {
        for &node in nodes.iter().filter(|&&node| cluster.machine(node).process().is_none()) {
            cluster.prepare_to_rejoin(node).await;
            cluster.start(node);
        }
        cluster.sleep(secs(20)).await;
    }
    for &node in nodes {
        assert!(
            cluster.try_server(node).is_some(),
            "it can't rejoin: {:?}",
            cluster.member(node).exit_reason()
        );
    }
}

#[test]
fn a_disk_whose_keepers_were_all_given_up_is_salvaged_from_those_that_rejoin() {
    for returning in [1, 5] {
        Cluster::simulate(1, Layout::of(8), async |cluster| {
            write_slots(&create(&cluster, "disk", 0).await, SLOTS, 1).await;
            cluster.sleep(secs(30)).await;
            let keepers = locate(&cluster, "disk").await.0;
            keepers.iter().for_each(|&node| cluster.machine(node).power_cut());
            give_up(&cluster, &keepers).await;
            rejoin(&cluster, &keepers[..returning]).await;
            give_up(&cluster, &[]).await;
            if returning == keepers.len() {
                expect_slots(&open(&cluster, "disk").await, SLOTS, 1).await;
            }
            execute(&cluster, "disk", DiskCommand::Delete { with_snapshots: false }).await;
            cluster.until_healthy(RECOVERY).await;
        });
    }
}

// Known issue: bug 2275.
#[test]
#[should_panic(expected = "it can't rejoin")]
fn a_host_that_was_left_out_of_a_restore_rejoins_though_it_has_an_era_of_its_own() {
    Cluster::simulate(1, Layout::of(7), async |cluster| {
        write_slots(&create(&cluster, "disk", 0).await, SLOTS, 1).await;
        cluster.sleep(secs(30)).await;
        let backups = Vec::from_iter(cluster.nodes().map(|node| cluster.machine(node).drive().copy()));
        cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
        cluster.nodes().for_each(|node| cluster.start(node));
        let voters = cluster.until_healthy(RECOVERY).await.voters;
        write_slots(&open(&cluster, "disk").await, SLOTS, 2).await;
        cluster.sleep(secs(30)).await;

        let late = cluster.nodes().find(|&node| !voters.contains(&cluster.member(node).name)).unwrap();
        cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
        for node in cluster.nodes().filter(|&node| node != late) {
            cluster.machine(node).drive().restore(&backups[node]);
            cluster.start(node);
        }
        give_up(&cluster, &[late]).await;
        write_slots(&create(&cluster, "since", cluster.any_member().await).await, SLOTS, 3).await;
        rejoin(&cluster, &[late]).await;
        cluster.until_healthy(RECOVERY).await;
        expect_slots(&cluster.server(late).open("disk").await.unwrap(), SLOTS, 1).await;
        expect_slots(&cluster.server(late).open("since").await.unwrap(), SLOTS, 3).await;
    });
}
