//! A home that has fetched a copy answers for it from then on, whatever becomes of its source.

use std::time::Duration;

use kelpie_node_api::{CheckOptions, ClusterCommand, Control, DiskCommand, Health};
use kelpie_sim::{Cluster, Layout};

use crate::rig::*;

const SLOTS: u64 = 400;
const SOURCE: usize = 3;
const LOST: [usize; 2] = [4, 5];
const SLOW: usize = 2;

/// Two nodes are lost, and a third has the last copies of some objects. It is cut off when two of their new homes
/// have them, and one with a slower link hasn't. Gives how many objects are short of a copy once health is ok.
fn short_when_healthy(seed: u64, is_draining: bool) -> u64 {
    Cluster::simulate(seed, Layout { repair_after: secs(30), ..Layout::of(7) }, async |cluster| {
        let create = DiskCommand::Create { size: SLOTS * SLOT };
        execute(&cluster, "disk", create).await;
        let guest = cluster.server(0).open("disk").await.unwrap();
        for slot in 0..SLOTS {
            guest.write(slot * SLOT, block(1).repeat(7)).await.unwrap();
        }
        drop(guest);
        cluster.sleep(secs(30)).await;
        cluster.until_healthy(RECOVERY).await;

        // This only makes a few MiB take as long as a real host's data would.
        cluster.machine(SLOW).set_bandwidth(Some(100 << 10));
        LOST.into_iter().for_each(|index| cluster.destroy(index));
        if is_draining {
            let node = cluster.member(SOURCE).name.clone();
            administer(&cluster, ClusterCommand::Drain { node, on: true }).await;
        }
        let nodes = LOST.map(|index| cluster.member(index).name.clone()).to_vec();
        administer(&cluster, ClusterCommand::Remove { nodes, yes: false }).await;
        cluster.sleep(secs(10)).await;
        cluster.machine(SOURCE).kill();
        cluster.machine(SLOW).set_bandwidth(None);
        cluster.sleep(secs(60)).await;

        cluster.until_healthy(RECOVERY).await;
        let server = cluster.server(0);
        let report = server.call(async |node| node.check_disk("disk", CheckOptions::PLAIN).await).await;
        let report = report.unwrap().unwrap();
        report.degraded + report.lost
    })
}

#[test]
fn homes_that_fetched_from_a_draining_node_go_on_without_it() {
    let short: Vec<_> = (0..10).map(|seed| short_when_healthy(seed, true)).collect();
    assert_eq!(short, [0; 10], "health is ok, though this many objects have fewer than three copies");
}

#[test]
fn control_with_no_drain() {
    assert!((0..10).all(|seed| short_when_healthy(seed, false) == 0));
}

/// The same with one object, under so low a limit that the only home to fetch it then has to pause for an hour.
#[test]
fn a_home_answers_for_a_copy_while_it_is_still_paying_for_the_fetch() {
    for seed in 0..3 {
        Cluster::simulate(seed, Layout { repair_after: secs(30), ..Layout::of(8) }, async |cluster| {
            write_slots(&create(&cluster, "disk", 0).await, 1, 1).await;
            cluster.sleep(secs(30)).await;
            let (_, homes) = locate(&cluster, "disk").await;
            let (source, lost) = (homes[0], &homes[1..]);
            administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
            let node = cluster.member(source).name.clone();
            administer(&cluster, ClusterCommand::Drain { node, on: true }).await;
            cluster.sleep(secs(60)).await;
            lost.iter().for_each(|&index| cluster.destroy(index));
            let nodes = lost.iter().map(|&index| cluster.member(index).name.clone()).collect();
            administer(&cluster, ClusterCommand::Remove { nodes, yes: false }).await;
            cluster.sleep(secs(30)).await;

            administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(1) }).await;
            let server = cluster.server(locate(&cluster, "disk").await.1[0]);
            while server.status().await.unwrap().nodes.iter().all(|node| node.bytes_copied == 0) {
                cluster.sleep(Duration::from_millis(5)).await;
            }
            cluster.machine(source).kill();
            cluster.sleep(secs(120)).await;
            if server.status().await.unwrap().health == Health::Ok {
                expect_three_copies(&cluster, "disk").await;
            }

            administer(&cluster, ClusterCommand::RecoveryRate { rate: None }).await;
            cluster.until_healthy(RECOVERY).await;
            expect_three_copies(&cluster, "disk").await;
        });
    }
}
