//! What checkpoints, reads and takeovers cost on large disks with many snapshots.

use std::time::Duration;

use futures::future::join_all;
use kelpie_node_api::{Control, DiskCommand};
use kelpie_sim::{Cluster, Guest, Layout};

use crate::rig::*;

const PAGE: u64 = 128 * SLOT;

async fn checkpoint_bytes(cluster: &Cluster) -> u64 {
    cluster.server(0).call(async |node| node.metrics().await.checkpoint_bytes).await.unwrap()
}

/// What node 0 writes for `work`, apart from data.
async fn cost_of(cluster: &Cluster, work: impl Future) -> u64 {
    cluster.sleep(5 * QUIET).await;
    let before = checkpoint_bytes(cluster).await;
    work.await;
    cluster.sleep(5 * QUIET).await;
    checkpoint_bytes(cluster).await - before
}

async fn write_all(guest: &Guest, offsets: impl Iterator<Item = u64>, number: u64) {
    let writes = offsets.map(|offset| guest.write(offset, block(number)));
    assert!(join_all(writes).await.iter().all(Result::is_ok));
}

#[test]
fn a_large_disk_with_many_snapshots_pays_only_for_what_changes() {
    const SIZE: u64 = 16 << 40;
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        execute(&cluster, "vm", DiskCommand::Create { size: SIZE }).await;
        let guest = cluster.server(0).open("vm").await.unwrap();
        write_all(&guest, (0..SIZE).step_by(64 * PAGE as usize), 1).await;
        for number in 0..600 {
            write_all(&guest, 0..1, number).await;
            snapshot(&cluster, "vm", &format!("s{number}")).await;
        }

        // Most of it is the newest snapshots, and the last 256 commands.
        let write = cost_of(&cluster, write_all(&guest, [SLOT].into_iter(), 2)).await;
        assert!((1..8 << 10).contains(&write), "one write took {write} bytes");
        let delete = execute(&cluster, "vm", DiskCommand::DeleteSnapshot { snapshot: "s100".into() });
        let delete = cost_of(&cluster, delete).await;
        assert!(delete < write + 2 * BLOCK as u64, "a deletion took {delete} bytes");

        drop(guest);
        cluster.nodes().for_each(|index| cluster.start(index));
        cluster.until_healthy(RECOVERY).await;
        assert_eq!(read_number(&open(&cluster, "vm").await, SLOT).await, 2);
        expect_slots(&open(&cluster, "vm@s101").await, 1, 101).await;
        let report = cluster.server(0).call(async |node| node.check_leaks(false).await).await;
        assert_eq!(report.unwrap().unwrap().leaked, 0);
        execute(&cluster, "vm", DiskCommand::Delete { with_snapshots: true }).await;
        cluster.until_empty(RECOVERY).await;
    });
}

#[test]
fn scattered_writes_at_a_steady_rate_seldom_rewrite_pages() {
    const SIZE: u64 = 100 << 30;
    const WRITES: u64 = 35 * 120;
    Cluster::simulate(1, Layout { cache_size: 256 << 20, ..Layout::of(5) }, async |cluster| {
        execute(&cluster, "vm", DiskCommand::Create { size: SIZE }).await;
        let guest = cluster.server(0).open("vm").await.unwrap();
        let writes = async {
            for _ in 0..WRITES {
                let offset = cluster.random().below(SIZE / BLOCK as u64) * BLOCK as u64;
                guest.write(offset, block(1)).await.unwrap();
                cluster.sleep(secs(1) / 35).await;
            }
        };
        // Rewriting small pages at each checkpoint came to 92%: see `journal/inode-patches.md`.
        let percent = 100 * cost_of(&cluster, writes).await / (WRITES * BLOCK as u64);
        assert!(percent < 12, "checkpoints and pages came to {percent}% of the data");
    });
}

/// The median wait for one of the image's blocks, through any of `guests`.
async fn median_read(cluster: &Cluster, guests: &[Guest]) -> Duration {
    let mut waits = Vec::new();
    for _ in 0..2000 {
        let random = cluster.random();
        let (guest, slot) = (random.pick(guests), random.below(PAGE / SLOT));
        let (index, began) = (2 + 2 * random.below(BITMAP_RUNS - 1), cluster.rt().now());
        assert_eq!(read_number(guest, slot * SLOT + index * BLOCK as u64).await, 1, "wrong answer");
        waits.push(cluster.rt().now() - began);
    }
    waits.sort();
    waits[waits.len() / 2]
}

/// With this many runs of blocks, a slot's layer has a bitmap, and a page of such slots takes 18 KB.
const BITMAP_RUNS: u64 = 42;

/// Each snapshot of a clone has a page of its own, and together they take twice what the cache has.
#[test]
fn a_read_waits_once_though_its_page_has_left_the_cache_and_a_wrong_guess_never_shows() {
    const SNAPSHOTS: u64 = 350;
    Cluster::simulate(1, Layout { cache_size: 1 << 20, ..Layout::of(8) }, async |cluster| {
        let image = create(&cluster, "image", 0).await;
        for slot in (0..PAGE).step_by(SLOT as usize) {
            write_all(&image, (0..BITMAP_RUNS).map(|run| slot + 2 * run * BLOCK as u64), 1).await;
        }
        snapshot(&cluster, "image", "gold").await;
        let clone = DiskCommand::Clone { parent: "image".into(), snapshot: "gold".into() };
        execute(&cluster, "vm", clone).await;
        let (vm, mut snapshots) = (cluster.server(0).open("vm").await.unwrap(), Vec::new());
        vm.zero(SLOT, BLOCK as u64).await.unwrap();
        for number in 0..SNAPSHOTS {
            vm.write(0, block(number)).await.unwrap();
            snapshot(&cluster, "vm", &format!("s{number}")).await;
            snapshots.push(cluster.server(1).open(&format!("vm@s{number}")).await.unwrap());
        }

        let cached = median_read(&cluster, &snapshots[..1]).await;
        median_read(&cluster, &snapshots).await;
        let evicted = median_read(&cluster, &snapshots).await;
        assert!(evicted < cached * 3 / 2, "{evicted:?}, against {cached:?} with the page cached");

        // The outlines say that all of these are the image's: one overwritten, one trimmed, and one never written.
        for offset in [0, SLOT, BLOCK as u64] {
            for (number, snapshot) in (0..).zip(&snapshots) {
                let expected = if offset == 0 { number } else { 0 };
                assert_eq!(read_number(snapshot, offset).await, expected, "wrong answer at {offset}");
            }
        }
    });
}

/// The successor must read 155 lists of snapshots, and the frozen gateway is a holder of most.
#[test]
fn a_disk_with_ten_thousand_snapshots_is_taken_over_within_five_seconds() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let guest = create(&cluster, "vm", 0).await;
        for hundred in 0..100 {
            guest.write(0, block(hundred)).await.unwrap();
            join_all((0..100).map(async |nth| snapshot(&cluster, "vm", &format!("s{hundred}-{nth}")).await))
                .await;
        }
        cluster.start(1);
        cluster.until_healthy(RECOVERY).await;
        cluster.machine(0).process().unwrap().pause();
        let began = cluster.rt().now();
        let successor = cluster.server(1).open("vm").await.unwrap();
        assert_eq!(read_number(&successor, 0).await, 99);
        successor.write(0, block(100)).await.unwrap();
        assert!(cluster.rt().now() - began < secs(5), "it took {:?}", cluster.rt().now() - began);
    });
}

/// Bug 2821.
#[test]
fn a_clones_block_is_not_located_while_its_page_is_unreadable() {
    Cluster::simulate(1, Layout::of(8), async |cluster| {
        write_block(&create(&cluster, "image", 0).await, 0, 1).await;
        snapshot(&cluster, "image", "gold").await;
        execute(&cluster, "vm", DiskCommand::Clone { parent: "image".into(), snapshot: "gold".into() }).await;
        cluster.sleep(2 * QUIET).await;
        assert_eq!(locate(&cluster, "vm").await.1, locate(&cluster, "image").await.1);
        // It forgets the pages that it has read.
        cluster.server(1).shut_down().await;
        cluster.start(1);
        cluster.sleep(QUIET).await;
        for drive in cluster.nodes().map(|node| cluster.machine(node).drive()) {
            let length = drive.read_file("store-data-0").unwrap_or_default().len() as u64;
            (0..length).step_by(BLOCK).for_each(|page| drive.flip_bit_at("store-data-0", page));
        }
        let found = cluster.server(1).call(async |node| node.locate("vm", 0).await).await.unwrap();
        assert!(found.is_err(), "holders were guessed: {found:?}");
    });
}

#[test]
fn a_write_that_is_saved_over_a_lost_page_can_be_read_through_another_gateway() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        write_block(&create(&cluster, "image", 0).await, 0, 1).await;
        snapshot(&cluster, "image", "gold").await;
        execute(&cluster, "vm", DiskCommand::Clone { parent: "image".into(), snapshot: "gold".into() }).await;
        cluster.sleep(2 * QUIET).await;
        let guest = cluster.server(0).open("vm").await.unwrap();
        assert_eq!(read_number(&guest, 0).await, 1);
        for drive in cluster.nodes().map(|node| cluster.machine(node).drive()) {
            let length = drive.read_file("store-data-0").unwrap_or_default().len() as u64;
            (0..length).step_by(BLOCK).for_each(|page| drive.flip_bit_at("store-data-0", page));
        }
        write_block(&guest, 0, 2).await;
        cluster.sleep(2 * QUIET).await;
        drop(guest);
        cluster.server(1).shut_down().await;
        cluster.start(1);
        cluster.sleep(QUIET).await;
        assert_eq!(read_number(&cluster.server(1).open("vm").await.unwrap(), 0).await, 2);
    });
}
