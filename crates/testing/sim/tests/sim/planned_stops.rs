//! `member maintenance` and `drain` are refused if stopping that host would stop disks.

use kelpie_node_api::{ClusterCommand, Error, Refusal};
use kelpie_sim::{Cluster, Guest, Layout};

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

const SLOTS: u64 = 64;

/// Six hosts, of which n5 is being drained and still has all its objects.
async fn begin_slow_drain(cluster: &Cluster) -> Guest {
    let guest = write_and_pause_recovery(cluster).await;
    administer(cluster, ClusterCommand::Drain { node: "n5".into(), on: true }).await;
    cluster.sleep(secs(60)).await;
    guest
}

async fn write_and_pause_recovery(cluster: &Cluster) -> Guest {
    let guest = create(cluster, "disk", 0).await;
    write_slots(&guest, SLOTS, 1).await;
    cluster.sleep(2 * QUIET).await;
    administer(cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
    guest
}

/// Takes the way out that the refusal names, and reads everything through a gateway that has cached none of it.
async fn finish_copying_and_stop(cluster: &Cluster, guest: Guest, nodes: &[usize]) {
    administer(cluster, ClusterCommand::RecoveryRate { rate: None }).await;
    cluster.until_healthy(RECOVERY).await;
    for &node in nodes {
        administer(cluster, maintain(node)).await;
    }
    nodes.iter().for_each(|&node| cluster.machine(node).kill());
    drop(guest);
    cluster.sleep(QUIET).await;
    expect_slots(&cluster.server(1).open("disk").await.unwrap(), SLOTS, 1).await;
}

#[test]
fn a_draining_host_counts_for_as_long_as_it_has_objects() {
    for order in [[3, 4, 5], [5, 4, 3]] {
        Cluster::simulate(0, Layout::of(6), async |cluster| {
            let guest = begin_slow_drain(&cluster).await;
            administer(&cluster, maintain(order[0])).await;
            administer(&cluster, maintain(order[1])).await;
            cluster.sleep(secs(2)).await;
            expect_refusal(&cluster, maintain(order[2]), "objects are still being copied").await;
            finish_copying_and_stop(&cluster, guest, &order).await;
        });
    }
}

#[test]
fn a_host_that_is_out_counts_until_its_objects_have_been_copied() {
    Cluster::simulate(0, Layout { repair_after: secs(5), ..Layout::of(6) }, async |cluster| {
        let guest = write_and_pause_recovery(&cluster).await;
        cluster.machine(5).kill();
        cluster.sleep(secs(90)).await;
        administer(&cluster, maintain(3)).await;
        cluster.sleep(secs(2)).await;
        expect_refusal(&cluster, maintain(4), "being repaired: h3, h5").await;
        finish_copying_and_stop(&cluster, guest, &[3, 4]).await;
    });
}

#[test]
fn two_commands_at_once_do_not_take_the_last_copies_between_them() {
    Cluster::simulate(0, Layout::of(6), async |cluster| {
        let _guest = begin_slow_drain(&cluster).await;
        administer(&cluster, maintain(5)).await;
        cluster.sleep(secs(2)).await;
        let (one, other) = (cluster.server(0), cluster.server(1));
        futures::join!(one.administer(maintain(3)), other.administer(maintain(4)));
        cluster.sleep(secs(2)).await;
        assert!(one.status().await.unwrap().nodes.iter().filter(|node| node.maintenance).count() < 3);
    });
}

#[test]
fn a_keeper_that_is_slow_to_answer_is_not_taken_to_agree() {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        cluster.halt_agreement(true);
        [3, 4].into_iter().for_each(|node| cluster.machine(node).kill());
        cluster.machine(0).set_extra_latency(secs(1) / 2);
        expect_refusal(&cluster, maintain(0), "other keepers are silent").await;
    });
}
