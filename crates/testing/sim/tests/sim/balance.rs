//! Hosts of unequal size, and hosts that run out of room.

use kelpie_node_api::{DiskCommand, NodeStatus, Status};
use kelpie_sim::{Cluster, Guest, Layout};

use crate::rig::*;

const MIB: u64 = 1 << 20;

async fn status(cluster: &Cluster) -> Status {
    cluster.server(0).status().await.unwrap()
}

fn percent_full(node: &NodeStatus) -> f64 {
    100.0 * node.used_bytes as f64 / (node.used_bytes + node.free_bytes) as f64
}

fn spread(status: &Status) -> f64 {
    let percents = || status.nodes.iter().map(percent_full);
    percents().fold(0.0, f64::max) - percents().fold(100.0, f64::min)
}

/// A disk with `mib` in objects of a MiB, written at about 20 MiB/s.
async fn fill(cluster: &Cluster, mib: u64) -> Guest {
    fill_at(cluster, &Vec::from_iter((0..mib).map(|slot| slot * SLOT))).await
}

async fn fill_at(cluster: &Cluster, offsets: &[u64]) -> Guest {
    execute(cluster, "disk", DiskCommand::Create { size: offsets.last().unwrap() + SLOT }).await;
    let guest = cluster.server(0).open("disk").await.unwrap();
    for &offset in offsets {
        guest.write(offset, block(1).repeat(256)).await.unwrap();
        cluster.sleep(secs(1) / 20).await;
    }
    cluster.sleep(QUIET).await;
    guest
}

fn fill_unequal_hosts(offsets: Vec<u64>) {
    let drive_sizes = [600, 600, 600, 1200, 1200].map(|mib| mib * MIB).into();
    Cluster::simulate(1, Layout { drive_sizes, ..Layout::of(5) }, async |cluster| {
        let guest = fill_at(&cluster, &offsets).await;
        cluster.sleep(secs(10)).await;
        let before = cluster.until_healthy(RECOVERY).await;
        let moved = before.recovery.bytes_copied / MIB;
        println!(
            "{:.1?}, epoch {}, {moved} MiB moved",
            Vec::from_iter(before.nodes.iter().map(percent_full)),
            before.epoch
        );
        cluster.start(4);
        cluster.sleep(secs(60)).await;
        let after = cluster.until_healthy(RECOVERY).await;
        assert!(before.nodes.iter().zip(&after.nodes).all(|(old, new)| old.objects == new.objects));
        for offset in offsets {
            assert_eq!(read_number(&guest, offset).await, 1, "wrong answer at {offset}");
        }
        expect_three_copies(&cluster, "disk").await;
        assert!(spread(&before) <= 5.0 && moved < 300, "the hosts are uneven: {before:?}");
    });
}

/// Each object is in a partition of its own.
#[test]
fn unequal_hosts_fill_evenly_without_refusing_anything_and_then_the_weights_rest() {
    fill_unequal_hosts(Vec::from_iter((0..1000).map(|nth| nth / 32 * (100 << 30) + nth % 32 * SLOT)));
}

// Known issue: bug 3400.
#[test]
#[should_panic(expected = "the hosts are uneven")]
fn one_disks_stripes_fill_unequal_hosts_evenly() {
    fill_unequal_hosts(Vec::from_iter((0..1000).map(|slot| slot * SLOT)));
}

#[test]
fn a_host_whose_drive_something_else_fills_sheds_data_before_it_is_full() {
    Cluster::simulate(1, Layout { drive_sizes: vec![600 * MIB; 6], ..Layout::of(6) }, async |cluster| {
        let guest = fill(&cluster, 600).await;
        for mib in (200..600).rev().step_by(4) {
            cluster.machine(5).drive().set_capacity(mib * MIB);
            cluster.sleep(secs(1)).await;
            let node = status(&cluster).await.nodes.remove(5);
            assert!(percent_full(&node) < 90.0, "{node:?}");
        }
        cluster.sleep(secs(10)).await;
        assert!(cluster.until_healthy(RECOVERY).await.nodes[5].used_bytes < 150 * MIB);
        expect_slots(&guest, 600, 1).await;
        expect_three_copies(&cluster, "disk").await;
    });
}

/// Fills n3's drive, and loses n4, so that n3 is a home of data that it has no room for.
async fn lose_a_host_beside_a_full_one(cluster: &Cluster) {
    let drive = cluster.machine(3).drive();
    drive.set_capacity(drive.used_space());
    cluster.destroy(4);
    cluster.sleep(secs(60)).await;
}

#[test]
fn recovery_goes_round_a_full_drive_instead_of_looping() {
    Cluster::simulate(1, Layout { repair_after: secs(5), ..Layout::of(5) }, async |cluster| {
        let guest = fill(&cluster, 100).await;
        lose_a_host_beside_a_full_one(&cluster).await;
        let copied = status(&cluster).await.recovery.bytes_copied / MIB;
        assert!(copied <= 130, "{copied} MiB were copied for 100 of data");
        cluster.until_healthy(RECOVERY).await;
        expect_slots(&guest, 100, 1).await;
        expect_three_copies(&cluster, "disk").await;
    });
}

#[test]
fn recovery_waits_for_a_full_drive_that_it_cannot_go_round() {
    Cluster::simulate(1, Layout { repair_after: secs(5), ..Layout::of(5) }, async |cluster| {
        let guest = fill(&cluster, 100).await;
        cluster.destroy(2);
        lose_a_host_beside_a_full_one(&cluster).await;
        let waiting = status(&cluster).await;
        assert!(waiting.nodes[3].bytes_copied <= 8 * MIB, "{waiting:?}");
        assert!(
            waiting.problems.iter().any(|problem| problem.starts_with("out of space: n3")),
            "{waiting:?}"
        );
        cluster.machine(3).drive().mend();
        cluster.until_healthy(secs(10)).await;
        expect_slots(&guest, 100, 1).await;
        expect_three_copies(&cluster, "disk").await;
    });
}

#[test]
fn repair_that_runs_out_of_room_leaves_some_for_guests() {
    let layout = Layout { drives: 1, repair_after: secs(5), ..Layout::of(4) };
    Cluster::simulate(1, layout, async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        for slot in 0..1024 {
            guest.write(slot * (SLOT / 4), block(1).repeat(40)).await.unwrap();
        }
        cluster.sleep(4 * QUIET).await;
        // Three hosts would need 160 MiB each.
        cluster.nodes().for_each(|node| cluster.machine(node).drives()[1].set_capacity(156 * MIB));
        let warnings = status(&cluster).await.warnings;
        assert!(warnings.iter().any(|it| it.contains("were lost, the others would lack")), "{warnings:?}");
        cluster.destroy(3);
        cluster.sleep(secs(60)).await;
        let stuck = status(&cluster).await;
        assert!(stuck.problems.iter().any(|it| it.starts_with("out of space: n0, n1, n2")), "{stuck:?}");
        for node in stuck.nodes.iter().filter(|node| node.reporting) {
            assert!(node.free_bytes >= 4 * MIB, "repair left {} bytes on {}", node.free_bytes, node.name);
        }
        write_slots(&guest, 256, 2).await;
        cluster.sleep(2 * QUIET).await;
        expect_slots(&guest, 256, 2).await;
    });
}
