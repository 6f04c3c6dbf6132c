//! What checkpoints cost on large disks with many snapshots.

use futures::future::join_all;
use kelpie_front::{CacheMode, Control, DiskCommand};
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
        execute(&cluster, "vm", DiskCommand::Create { size: SIZE, cache: CacheMode::Writethrough }).await;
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
        execute(&cluster, "vm", DiskCommand::Create { size: SIZE, cache: CacheMode::Writethrough }).await;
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
