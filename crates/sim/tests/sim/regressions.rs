//! One script for each bug that a seed found. `journal/simulator.md` tells their stories.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use kelpie_fake::Conditions;
use kelpie_front::{CacheMode, ClusterCommand, Control, DiskCommand, Error, Refusal};
use kelpie_node::Node;
use kelpie_sim::{Cluster, Layout};

use crate::rig::*;

#[test]
fn the_loser_of_a_race_for_a_disk_does_not_end_the_winners_lease() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        drop(create(&cluster, "disk", CacheMode::Writethrough, 0).await);
        for _ in 0..20 {
            cluster.sleep(secs(6)).await;
            let racers = join_all((0..4).map(async |index| cluster.server(index).open("disk").await)).await;
            assert_eq!(racers.iter().flatten().count(), 1);
            cluster.sleep(secs(3)).await;
            let late = cluster.server(4).open("disk").await.err();
            assert!(matches!(late, Some(Error::Refused(Refusal::InUse { .. }))), "{late:?}");
        }
    });
}

#[test]
fn a_late_copy_of_a_refused_delete_does_nothing() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let guest = create(&cluster, "disk", CacheMode::Writethrough, 0).await;
        let server = cluster.server(1);
        let ticket = server.call(async |node| node.ticket("disk").await).await.unwrap().unwrap();
        let delete = async move |node: Rc<Node>| {
            node.execute("disk", DiskCommand::Delete { with_snapshots: true }, ticket).await
        };
        assert_eq!(server.call(delete).await, Some(Err(Refusal::InUse { node: "n0".into() }.into())));
        drop(guest);
        assert_eq!(server.call(delete).await, Some(Err(Refusal::Superseded.into())));
        expect_slots(&open(&cluster, "disk").await, 1, 0).await;
    });
}

#[test]
fn write_back_that_lands_after_its_object_was_freed_is_cleared_away() {
    Cluster::simulate(1, Layout::of(7), async |cluster| {
        let guest = create(&cluster, "disk", CacheMode::Writethrough, 0).await;
        write_slots(&guest, 20, 1).await;
        cluster.sleep(QUIET).await;
        write_slots(&guest, 20, 2).await;
        // The checkpoint starts two seconds after the last write.
        cluster.sleep(Duration::from_millis(1990)).await;
        cluster.machine(0).set_extra_latency(secs(15));
        cluster.sleep(Duration::from_millis(20)).await;
        cluster.machine(0).set_extra_latency(Duration::ZERO);
        let landed = cluster.rt().now() + secs(16);
        cluster.start(0);
        cluster.server(1).open("disk").await.unwrap().zero(0, SIZE).await.unwrap();
        cluster.rt().sleep_until(landed).await;
        assert!(!cluster.server(1).status().await.unwrap().problems.is_empty(), "nothing landed late");
        cluster.until_healthy(secs(30)).await;
    });
}

#[test]
fn every_try_of_a_create_that_happened_says_so() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let latency = Duration::ZERO..=Duration::from_millis(20);
        cluster.world.set_conditions(Conditions { latency, duplication: 1.0, ..Conditions::default() });
        for name in (0..20).map(|number| Rc::<str>::from(format!("disk{number}"))) {
            let asked = name.clone();
            let ticket =
                cluster.server(0).call(async move |node| node.ticket(&asked).await).await.unwrap().unwrap();
            let create = async move |node: Rc<Node>| {
                node.execute(&name, DiskCommand::Create { size: SIZE, cache: CacheMode::Writeback }, ticket)
                    .await
            };
            let tries = (0..5).map(async |index| cluster.server(index).call(create.clone()).await);
            assert_eq!(join_all(tries).await, vec![Some(Ok(())); 5]);
        }
    });
}

#[test]
fn a_log_whose_keepers_are_up_but_have_forgotten_it_is_listed_as_stranded() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let backups = [2, 3].map(|index| (index, cluster.machine(index).drive().copy()));
        // So that the log gets four keepers, of which two are no majority.
        cluster.machine(4).kill();
        cluster.sleep(secs(8)).await;
        write_slots(&create(&cluster, "disk", CacheMode::Writethrough, 0).await, 8, 1).await;
        for (index, backup) in &backups {
            cluster.machine(*index).kill();
            cluster.machine(*index).drive().restore(backup, false);
        }
        (2..5).for_each(|index| cluster.start(index));
        cluster.sleep(secs(30)).await;
        let stranded = cluster.server(4).status().await.unwrap().stranded;
        assert!(matches!(&stranded[..], [only] if only.starts_with("disk")), "{stranded:?}");
        administer(&cluster, ClusterCommand::AcceptLoss { lost: Vec::new() }).await;
        expect_slots(&open(&cluster, "disk").await, 8, 1).await;
    });
}

#[test]
fn a_keeper_that_missed_a_delete_finds_out_while_new_disks_keep_coming() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let replace = async || {
            let server = cluster.server(0);
            server.execute("disk", DiskCommand::Delete { with_snapshots: false }).await.unwrap();
            server
                .execute("disk", DiskCommand::Create { size: SIZE, cache: CacheMode::Writeback })
                .await
                .unwrap();
            cluster.sleep(secs(2)).await;
        };
        drop(create(&cluster, "disk", CacheMode::Writethrough, 0).await);
        cluster.sleep(secs(10)).await;
        cluster.machine(4).set_isolated(true);
        cluster.server(0).execute("disk", DiskCommand::Delete { with_snapshots: false }).await.unwrap();
        cluster.sleep(Duration::from_millis(200)).await;
        cluster.world.heal();
        drop(create(&cluster, "disk", CacheMode::Writethrough, 0).await);
        let logs = async || {
            let status = cluster.server(0).status().await.unwrap();
            (status.nodes[0].logs, status.nodes[4].logs)
        };
        assert_eq!(logs().await, (17, 18));
        for _ in 0..20 {
            replace().await;
        }
        assert_eq!(logs().await, (17, 17));
    });
}

#[test]
fn a_voter_that_is_needed_for_a_majority_is_not_voted_out() {
    for seed in 0..10 {
        Cluster::simulate(seed, Layout { repair_after: secs(8), ..Layout::of(5) }, async |cluster| {
            cluster.machine(2).set_isolated(true);
            cluster.sleep(secs(5)).await;
            cluster.destroy(0);
            cluster.destroy(4);
            cluster.sleep(cluster.random().duration(&(secs(6)..=secs(9)))).await;
            cluster.world.heal();
            cluster.until_healthy(RECOVERY).await;
        });
    }
}

#[test]
fn repeats_of_a_create_leave_no_logs_behind_for_long() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let server = cluster.server(0);
        let ticket = server.call(async |node| node.ticket("disk").await).await.unwrap().unwrap();
        let create = async move |node: Rc<Node>| {
            node.execute("disk", DiskCommand::Create { size: SIZE, cache: CacheMode::Writeback }, ticket)
                .await
        };
        for _ in 0..50 {
            assert_eq!(server.call(create).await, Some(Ok(())));
        }
        execute(&cluster, "disk", DiskCommand::Delete { with_snapshots: false }).await;
        cluster.until_empty(secs(20)).await;
    });
}

#[test]
fn health_is_not_ok_when_every_keeper_has_lost_the_catalog() {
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
        let problems = cluster.server(0).status().await.unwrap().problems;
        assert!(matches!(&problems[..], [only] if only.contains("no owner")), "{problems:?}");
    });
}
