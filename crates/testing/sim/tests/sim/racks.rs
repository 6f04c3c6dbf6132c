//! Losing a whole rack: what is warned of, and what it costs.

use std::time::Duration;

use kelpie_node_api::ClusterCommand;
use kelpie_sim::{Cluster, Layout};

use crate::rig::*;

const DISKS: usize = 24;

/// Writes through the first node, whose own rack answers sooner than the others, and destroys that rack.
async fn write_and_lose_the_first_rack(cluster: &Cluster) -> Vec<String> {
    let (doomed, spared): (Vec<_>, Vec<_>) =
        cluster.nodes().partition(|node| node % cluster.layout.racks == 0);
    spared.iter().for_each(|&node| cluster.machine(node).set_extra_latency(Duration::from_micros(200)));
    let mut guests = Vec::new();
    for disk in 0..DISKS {
        guests.push(create(cluster, &format!("disk{disk}"), 0).await);
    }
    for number in 1..=2 {
        cluster.sleep(QUIET).await;
        for guest in &guests {
            write_slots(guest, 4, number).await;
        }
    }
    doomed.iter().for_each(|&node| cluster.destroy(node));
    cluster.sleep(secs(10)).await;
    doomed.into_iter().map(|node| cluster.member(node).name.clone()).collect()
}

async fn expect_every_write(cluster: &Cluster) {
    for disk in 0..DISKS {
        expect_slots(&open(cluster, &format!("disk{disk}")).await, 4, 2).await;
    }
}

#[test]
fn with_two_racks_a_lost_one_takes_an_operator_but_no_write_that_the_other_kept_up_with() {
    Cluster::simulate(1, Layout { racks: 2, ..Layout::of(6) }, async |cluster| {
        let warnings = cluster.until_healthy(RECOVERY).await.warnings;
        let lost = write_and_lose_the_first_rack(&cluster).await;
        administer(&cluster, ClusterCommand::AcceptLoss { lost }).await;
        expect_every_write(&cluster).await;
        assert!(warnings.len() == 2 && warnings[0].contains("rack r0"), "{warnings:?}");
    });
}

#[test]
fn a_layout_that_is_not_warned_of_rides_out_the_loss_of_its_largest_rack() {
    Cluster::simulate(1, Layout { racks: 3, ..Layout::of(7) }, async |cluster| {
        assert_eq!(cluster.until_healthy(RECOVERY).await.warnings, [""; 0]);
        write_and_lose_the_first_rack(&cluster).await;
        expect_every_write(&cluster).await;
    });
}

/// The fourth node becomes part of each of the other hosts in turn, so that three hosts are left.
#[test]
fn logs_settle_whenever_a_node_is_given_another_host() {
    for seed in 0..4 {
        Cluster::simulate(seed, Layout::of(4), async |cluster| {
            let guest = create(&cluster, "disk", 0).await;
            for (number, host) in (1..).zip([0, 1, 2, 0, 1]) {
                cluster.restart_on_host(3, host);
                cluster.sleep(secs(5)).await;
                cluster.until_healthy(RECOVERY).await;
                write_slots(&guest, 1, number).await;
                expect_slots(&guest, 1, number).await;
            }
        });
    }
}
