//! The scrubber's rounds: their length, and what becomes of one when the node restarts.

use kelpie_node_api::{ClusterCommand, Control, Health, ScrubProgress};
use kelpie_sim::{Cluster, Layout};

use crate::rig::*;

const NODE: usize = 1;

async fn progress(cluster: &Cluster) -> ScrubProgress {
    cluster.server(0).status().await.unwrap().nodes[NODE].scrub
}

async fn until_progress(cluster: &Cluster, is_wanted: impl Fn(ScrubProgress) -> bool) {
    let wait = async {
        while !is_wanted(progress(cluster).await) {
            cluster.sleep(secs(1) / 4).await;
        }
    };
    cluster.rt().timeout(secs(600), wait).await.expect("the scrubber is stuck");
}

/// Small objects, which cost the scrubber much more than they cost the test. The last is the only one to hold 7.
async fn fill(cluster: &Cluster, slots: u64) -> kelpie_sim::Guest {
    administer(cluster, ClusterCommand::ScrubRate { rate: Some(0) }).await;
    let create = kelpie_node_api::DiskCommand::Create { size: slots * SLOT };
    execute(cluster, "disk", create).await;
    let guest = cluster.server(0).open("disk").await.unwrap();
    write_slots(&guest, slots - 1, 1).await;
    guest.write((slots - 1) * SLOT, block(7)).await.unwrap();
    cluster.sleep(2 * QUIET).await;
    guest
}

async fn bytes_repaired(cluster: &Cluster) -> u64 {
    cluster.server(NODE).call(async |node| node.metrics().await.recovery_bytes_copied).await.unwrap()
}

/// At the lowest rate beside a guest, a round of these would take 130 s.
#[test]
fn rounds_end_within_the_period_beside_a_guest() {
    const PERIOD: u64 = 60;
    Cluster::simulate(1, Layout { scrub_period: secs(PERIOD), ..Layout::of(3) }, async |cluster| {
        let guest = fill(&cluster, 2000).await;
        administer(&cluster, ClusterCommand::ScrubRate { rate: None }).await;
        let mut ends = Vec::new();
        for _ in 0..4 * PERIOD {
            guest.write(0, block(1)).await.unwrap();
            cluster.sleep(secs(1)).await;
            ends.extend(progress(&cluster).await.last_finished);
        }
        ends.dedup();
        let lengths: Vec<_> = ends.windows(2).map(|pair| pair[1] - pair[0]).collect();
        assert!(
            lengths.len() >= 3 && lengths.iter().all(|it| (PERIOD / 2..=PERIOD).contains(it)),
            "{lengths:?}"
        );
    });
}

#[test]
fn a_node_that_loses_power_more_often_than_a_round_takes_still_reaches_its_last_copy() {
    Cluster::simulate(1, Layout::of(3), async |cluster| {
        drop(fill(&cluster, 100).await);
        rot_block(&cluster, NODE, 7);
        administer(&cluster, ClusterCommand::ScrubRate { rate: Some(256 << 10) }).await;
        for percent in [30, 60, 85] {
            until_progress(&cluster, |progress| progress.percent_done >= percent).await;
            assert_eq!(bytes_repaired(&cluster).await, 0);
            cluster.machine(NODE).power_cut_losing_all();
            cluster.start(NODE);
            cluster.sleep(QUIET).await;
            let resumed = progress(&cluster).await;
            assert!(
                (percent - 12..percent + 5).contains(&resumed.percent_done),
                "{resumed:?} after {percent}%"
            );
        }
        until_progress(&cluster, |progress| progress.percent_done == 100).await;
        cluster.sleep(QUIET).await;
        assert_eq!(bytes_repaired(&cluster).await, BLOCK as u64);
    });
}

#[test]
fn a_round_that_is_overdue_is_a_warning_until_it_ends() {
    Cluster::simulate(1, Layout { scrub_period: secs(60), ..Layout::of(3) }, async |cluster| {
        drop(fill(&cluster, 10).await);
        cluster.sleep(secs(70)).await;
        let status = cluster.server(0).status().await.unwrap();
        assert_eq!(status.health, Health::Ok);
        assert!(matches!(&status.warnings[..], [it] if it.contains("kelpie scrub resume")), "{status:?}");
        administer(&cluster, ClusterCommand::ScrubRate { rate: None }).await;
        cluster.sleep(QUIET).await;
        assert_eq!(cluster.server(0).status().await.unwrap().warnings, [""; 0]);
    });
}

/// Otherwise the homes would hand it back and forth, each before its own audit could free it.
#[test]
fn garbage_that_one_home_still_has_is_not_copied_back_to_the_others() {
    let striped = Layout { scrub_period: secs(30), ..Layout::of(5) };
    for (seed, layout) in
        (0..10).flat_map(|seed| [(seed, striped.clone().scattered()), (seed, striped.clone())])
    {
        Cluster::simulate(seed, layout, async |cluster| {
            let guest = fill(&cluster, 200).await;
            administer(&cluster, ClusterCommand::ScrubRate { rate: None }).await;
            cluster.sleep(secs(30 + 2 * seed)).await;
            // So the node is never marked down, and has no reason to think that it missed anything.
            cluster.halt_agreement(true);
            cluster.machine(NODE).set_isolated(true);
            guest.zero(0, 200 * SLOT).await.unwrap();
            cluster.sleep(secs(8)).await;
            cluster.world.heal();
            cluster.sleep(secs(3)).await;
            cluster.halt_agreement(false);
            cluster.sleep(secs(60)).await;
            let nodes = cluster.until_healthy(RECOVERY).await.nodes;
            let disk = cluster.server(0).call(async |node| node.disk("disk").await).await.unwrap().unwrap();
            let root =
                kelpie_types::ObjectId::first_in(kelpie_types::DiskId(disk.id), kelpie_types::Slot::ROOT);
            let view = cluster.server(0).call(async |node| node.view()).await.unwrap();
            let homes_of_root =
                Vec::from_iter(view.homes(root.partition()).iter().map(|&it| view.name_of(it)));
            for node in nodes {
                // What is left is the inode, whose root was stored while one node was cut off.
                let has_missed_root =
                    node.name == cluster.member(NODE).name && homes_of_root.contains(&node.name);
                let missed = if has_missed_root { BLOCK as u64 } else { 0 };
                assert!(node.objects <= 3 && node.bytes_copied <= missed, "seed {seed}: {node:?}");
            }
        });
    }
}

/// Each of its writes is staged, and so is a new object just after the scrubber's place.
#[test]
fn a_guest_that_keeps_writing_to_one_slot_does_not_keep_the_scrubber_there() {
    const PERIOD: u64 = 8;
    Cluster::simulate(1, Layout { scrub_period: secs(PERIOD), ..Layout::of(3) }, async |cluster| {
        let guest = fill(&cluster, 10).await;
        let writes = async {
            for nth in (0..64).cycle() {
                guest.write(nth << 16, block(1).repeat(16)).await.unwrap();
                cluster.sleep(secs(1) / 300).await;
            }
        };
        let rounds = async {
            cluster.sleep(secs(1)).await;
            rot_block(&cluster, NODE, 7);
            administer(&cluster, ClusterCommand::ScrubRate { rate: None }).await;
            cluster.sleep(secs(2 * PERIOD)).await;
            assert_eq!(bytes_repaired(&cluster).await, BLOCK as u64, "the rot isn't mended");
        };
        kelpie_env::race(writes, rounds).await;
    });
}

// Known issue: bug 2491.
#[test]
#[should_panic(expected = "missing copies")]
fn health_is_not_ok_over_rot_that_nothing_has_read() {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        // A round over so little data comes every 20 s, where a full drive's takes days.
        administer(&cluster, ClusterCommand::ScrubRate { rate: Some(0) }).await;
        write_block(&create(&cluster, "disk", 0).await, 0, 1).await;
        cluster.sleep(secs(60)).await;
        rot_block(&cluster, locate(&cluster, "disk").await.1[0], 1);
        cluster.sleep(secs(10)).await;
        cluster.until_healthy(RECOVERY).await;
        expect_three_copies(&cluster, "disk").await;
    });
}
