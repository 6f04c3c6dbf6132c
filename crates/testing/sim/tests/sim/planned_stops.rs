//! `member maintenance` and `drain` are refused if stopping that host would stop disks.

use kelpie_node_api::{ClusterCommand, Error, Refusal};
use kelpie_sim::{Cluster, Layout};

use crate::rig::*;

fn maintain(node: usize) -> ClusterCommand {
    ClusterCommand::Maintenance { node: format!("n{node}"), on: true }
}

async fn expect_refusal(cluster: &Cluster, command: ClusterCommand, reason: &str) {
    match cluster.server(0).administer(command).await {
        Some(Err(Error::Refused(Refusal::Unsafe { why }))) => assert!(why.contains(reason), "{why}"),
        outcome => panic!("it wasn't refused: {outcome:?}"),
    }
}

#[test]
fn none_of_three_hosts_can_be_stopped_however_many_nodes_it_has() {
    for nodes in [3, 6] {
        Cluster::simulate(0, Layout { hosts: 3, ..Layout::of(nodes) }, async |cluster| {
            expect_refusal(&cluster, maintain(1), "would stop every disk").await;
        });
    }
}

#[test]
fn a_host_in_maintenance_counts_as_down_although_it_still_runs() {
    Cluster::simulate(0, Layout::of(4), async |cluster| {
        for _ in 0..2 {
            administer(&cluster, maintain(1)).await;
            cluster.sleep(secs(2)).await;
        }
        expect_refusal(&cluster, maintain(2), "in maintenance: n1").await;
        expect_refusal(&cluster, ClusterCommand::Drain { node: "n2".into(), on: true }, "in maintenance: n1")
            .await;
    });
}

#[test]
fn whatever_is_allowed_can_be_stopped_together() {
    // With three racks, one has no more than two keepers of a log.
    for (racks, allowed) in [(1, &[1, 4][..]), (3, &[1, 4, 7])] {
        Cluster::simulate(0, Layout { racks, ..Layout::of(9) }, async |cluster| {
            let guest = create(&cluster, "disk", 0).await;
            for &node in allowed {
                administer(&cluster, maintain(node)).await;
            }
            cluster.sleep(secs(2)).await;
            expect_refusal(&cluster, maintain(2), "fewer than 3 of their 5 keepers").await;
            allowed.iter().for_each(|&node| cluster.machine(node).power_cut());
            write_slots(&guest, 8, 1).await;
            allowed.iter().for_each(|&node| cluster.start(node));
            cluster.until_healthy(RECOVERY).await;
        });
    }
}

#[test]
fn keepers_count_as_absent_before_the_epoch_says_so() {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        cluster.halt_agreement(true);
        [3, 4].into_iter().for_each(|node| cluster.machine(node).kill());
        expect_refusal(&cluster, maintain(2), "other keepers are silent").await;
    });
}
