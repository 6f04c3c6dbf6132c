//! One script for each bug that a seed, a review or the audit found. `journal/simulator.md` and
//! `journal/audit.md` tell their stories. Those about a gateway's change of session are in `sessions.rs`.

mod catalog;
mod commands;
mod freeing_early;
mod full;
mod full_takeovers;
mod keepers_reserve;

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use kelpie_env::race;
use kelpie_node_api::{CheckOptions, Control, DiskCommand, Error, NodeState, Refusal};
use kelpie_sim::{Cluster, Layout};

use crate::confirming::calls;
use crate::rig::*;

#[test]
fn the_loser_of_a_race_for_a_disk_leaves_it_with_the_winner() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        drop(create(&cluster, "disk", 0).await);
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
fn write_back_that_lands_after_its_object_was_freed_is_cleared_away() {
    Cluster::simulate(1, Layout::of(7), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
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
fn a_log_that_two_of_its_four_keepers_have_forgotten_needs_no_operator() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let backups = [2, 3].map(|index| (index, cluster.machine(index).drive().copy()));
        // So that the log gets four keepers, of which two are no majority.
        cluster.machine(4).kill();
        cluster.sleep(secs(8)).await;
        write_slots(&create(&cluster, "disk", 0).await, 8, 1).await;
        for (index, backup) in &backups {
            cluster.machine(*index).kill();
            cluster.machine(*index).drive().restore(backup);
        }
        (2..5).for_each(|index| cluster.start(index));
        cluster.until_healthy(secs(30)).await;
        expect_slots(&open(&cluster, "disk").await, 8, 1).await;
    });
}

#[test]
fn a_keeper_that_missed_a_delete_finds_out_while_new_disks_keep_coming() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let replace = async || {
            let server = cluster.server(0);
            server.execute("disk", DiskCommand::Delete { with_snapshots: false }).await.unwrap();
            server.execute("disk", DiskCommand::Create { size: SIZE }).await.unwrap();
            cluster.sleep(secs(2)).await;
        };
        drop(create(&cluster, "disk", 0).await);
        cluster.sleep(secs(10)).await;
        cluster.machine(4).set_isolated(true);
        cluster.server(0).execute("disk", DiskCommand::Delete { with_snapshots: false }).await.unwrap();
        cluster.sleep(Duration::from_millis(200)).await;
        cluster.world.heal();
        drop(create(&cluster, "disk", 0).await);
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
fn a_burst_of_writes_is_not_held_to_the_pace_of_a_tiny_checkpoint() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let guest = create_reserved(&cluster, "disk", 0).await;
        write_slots(&guest, 1, 1).await;
        // A checkpoint's pace is noted only if a write comes while it runs. It starts after two seconds.
        cluster.sleep(secs(2) + Duration::from_micros(200)).await;
        write_slots(&guest, 1, 2).await;
        cluster.sleep(Duration::from_millis(1500)).await;
        let burst = join_all((0..32).map(|slot| guest.write(slot * SLOT, block(3).repeat(256))));
        assert_eq!(cluster.rt().timeout(secs(10), burst).await.ok(), Some(vec![Ok(()); 32]));
        expect_slots(&guest, 32, 3).await;
    });
}

#[test]
fn a_check_that_could_not_read_the_inode_does_not_pass_the_disk() {
    // Where the inode's holders are most of a log's keepers too, the check fails before it gets that far.
    let reached = (0..6).filter(|&seed| check_while_inode_is_away(seed)).count();
    assert!(reached >= 3, "only {reached} checks got as far as the inode");
}

/// The inode's holders return once the check has given up reading it, and is looking for its copies.
/// Says whether it came to that.
fn check_while_inode_is_away(seed: u64) -> bool {
    Cluster::simulate(seed, Layout::of(32), async |cluster| {
        execute(&cluster, "disk", DiskCommand::Create { size: SIZE }).await;
        write_slots(&open(&cluster, "disk").await, 1, 1).await;
        store_inode(&cluster).await;
        let nodes = cluster.until_healthy(RECOVERY).await.nodes;
        let (_, data) = locate(&cluster, "disk").await;
        // The disk has four objects: its root, one directory, one page, and the slot's.
        let holds_inode = |index: &usize| {
            let node = nodes.iter().find(|node| cluster.index_of(&node.name) == *index).unwrap();
            node.objects > u64::from(data.contains(index))
        };
        let (holders, others): (Vec<_>, Vec<_>) = (0..cluster.size()).partition(holds_inode);
        let _guest = cluster.server(others[0]).open("disk").await.unwrap();
        // The checker may have the inode in its cache, which a restart empties.
        cluster.start(others[1]);
        cluster.until_healthy(RECOVERY).await;

        holders.iter().for_each(|&holder| cluster.machine(holder).kill());
        let has_returned = Cell::new(false);
        let outage = async {
            while calls(&cluster, others[1], "listpieces").await == 0 {
                cluster.sleep(Duration::from_millis(10)).await;
            }
            holders.iter().for_each(|&holder| cluster.start(holder));
            has_returned.set(true);
            std::future::pending().await
        };
        let checker = cluster.server(others[1]);
        let report =
            race(checker.call(async |node| node.check_disk("disk", CheckOptions::REPAIR).await), outage)
                .await;
        assert!(matches!(report, Some(Err(Error::Unavailable))), "seed {seed}: {report:?}");
        if has_returned.get() {
            cluster.until_healthy(RECOVERY).await;
            expect_three_copies(&cluster, "disk").await;
        }
        has_returned.get()
    })
}

#[test]
fn status_hears_from_a_node_that_is_back_while_agreement_is_halted() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let last = async || {
            let nodes = cluster.server(0).status().await.unwrap().nodes;
            nodes.iter().find(|node| node.name == "n4").map(|node| (node.state, node.reporting)).unwrap()
        };
        cluster.machine(4).kill();
        cluster.sleep(secs(8)).await;
        assert_eq!(last().await, (NodeState::Down, false));
        cluster.halt_agreement(true);
        cluster.start(4);
        cluster.sleep(secs(20)).await;
        assert_eq!(last().await, (NodeState::Down, true));
    });
}
