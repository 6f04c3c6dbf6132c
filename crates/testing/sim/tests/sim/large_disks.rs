//! Work that grows with a disk stays out of its guest's way, and isn't repeated while the disk is idle.

use std::cell::Cell;

use futures::future::join_all;
use kelpie_env::race;
use kelpie_node_api::{CheckOptions, Control, DiskCommand};
use kelpie_peers::Kind;
use kelpie_sim::{Cluster, Guest, Layout};

use crate::confirming::calls;
use crate::groups::{group_of, send};
use crate::rig::*;

async fn create_huge(cluster: &Cluster) -> Guest {
    execute(cluster, "disk", DiskCommand::Create { size: 16 << 40 }).await;
    cluster.server(0).open("disk").await.unwrap()
}

/// Bug 3460. Each write has a page of the inode to itself.
#[test]
fn storing_a_huge_disks_inode_holds_up_no_write() {
    Cluster::simulate(0, Layout { cache_size: 256 << 20, ..Layout::of(5) }, async |cluster| {
        let guest = create_huge(&cluster).await;
        for batch in 0..500 {
            join_all((0..20).map(|nth| write_block(&guest, (20 * batch + nth) << 30, 1))).await;
            cluster.sleep(secs(1) / 100).await;
        }
        let metrics = cluster.server(0).call(async |node| node.metrics().await).await.unwrap();
        assert!(metrics.checkpoint_bytes > 16 << 20, "the inode was never stored");
        assert_eq!(metrics.throttled_writes, 0);
    });
}

/// Bug 3461.
#[test]
fn audits_skip_a_disk_until_it_changes() {
    const SLOTS: u64 = 1000;
    Cluster::simulate(0, Layout::of(3), async |cluster| {
        let guest = create_huge(&cluster).await;
        write_slots(&guest, SLOTS, 1).await;
        snapshot(&cluster, "disk", "old").await;
        write_slots(&guest, SLOTS / 10, 2).await;
        cluster.sleep(secs(120)).await;

        // A round takes over 20 s, and judging this disk takes a checkpoint for each of eight batches or more.
        let before = calls(&cluster, 1, "readmark").await;
        cluster.sleep(secs(120)).await;
        let marks = calls(&cluster, 1, "readmark").await - before;
        assert!(marks <= 12, "{marks} checkpoints were read");

        let leaked = async || {
            let report = cluster.server(0).call(async |node| node.check_leaks(false).await).await;
            report.unwrap().unwrap().leaked
        };
        cluster.world.lose_calls_to(Some(Kind::Free as u8));
        execute(&cluster, "disk", DiskCommand::DeleteSnapshot { snapshot: "old".into() }).await;
        // A round may come at any moment, and take it all away.
        let deadline = cluster.rt().now() + QUIET;
        while leaked().await == 0 {
            assert!(cluster.rt().now() < deadline, "there is nothing for the audits to find");
            cluster.sleep(secs(1) / 20).await;
        }
        cluster.sleep(secs(120)).await;
        assert_eq!(leaked().await, 0);
    });
}

/// Bug 4246. Each disk has put off rewriting 4 MiB of pages, and the node has 32 MiB for dirty data.
#[test]
fn a_group_of_large_disks_takes_none_of_the_guests_memory_and_holds_up_no_write() {
    const DISKS: [&str; 8] = ["a", "b", "c", "d", "e", "f", "g", "h"];
    Cluster::simulate(0, Layout { cache_size: 64 << 20, ..Layout::of(3) }, async |cluster| {
        let (server, mut guests) = (cluster.server(0), Vec::new());
        for disk in DISKS {
            execute(&cluster, disk, DiskCommand::Create { size: 1 << 40 }).await;
            guests.push(server.open(disk).await.unwrap());
        }
        let metrics = async || server.call(async |node| node.metrics().await).await.unwrap();
        let write_to_all =
            async |page: u64| join_all(guests.iter().map(|it| write_block(it, page << 29, 1))).await;
        for page in 0..1000 {
            write_to_all(page).await;
            cluster.sleep(secs(1) / 200).await;
        }
        let (before, group) = (metrics().await, group_of(&cluster, &DISKS, "s").await);
        assert_eq!(send(&cluster, 1, group).await, Some(Ok(())));
        for page in 0..200 {
            let dirty = metrics().await.dirty_bytes;
            assert!(dirty <= 32 << 20, "{dirty} bytes count as dirty");
            write_to_all(page).await;
            cluster.sleep(secs(1) / 200).await;
        }
        cluster.sleep(QUIET).await;
        assert_eq!(read_number(&open(&cluster, "h@s").await, 999 << 29).await, 1);
        let after = metrics().await;
        assert!(
            after.checkpoint_bytes - before.checkpoint_bytes > 16 << 20,
            "the pages weren't put off, or stored"
        );
        assert_eq!(after.throttled_writes, before.throttled_writes);
    });
}

/// Bug 4245. The snapshots' pages are more than the inode cache holds, and the node that walks them is far away. Each
/// burst has the live inode stored anew, and in the second half a schedule also deletes the oldest snapshot.
#[test]
fn a_busy_disk_with_hundreds_of_snapshots_is_checked_and_surveyed_about_as_soon_as_an_idle_one() {
    const PAGES: u64 = 16;
    const SNAPSHOTS: u64 = 240;
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        execute(&cluster, "disk", DiskCommand::Create { size: PAGES << 29 }).await;
        let guest = cluster.server(1).open("disk").await.unwrap();
        write_slots(&guest, PAGES * 128, 1).await;
        for nth in 0..SNAPSHOTS {
            join_all((0..PAGES).map(|page| write_block(&guest, page << 29, 2))).await;
            snapshot(&cluster, "disk", &format!("s{nth}")).await;
        }
        drop(guest);
        cluster.sleep(QUIET).await;
        cluster.machine(0).set_extra_latency(secs(1) / 20);
        let check = async || {
            // By then a busy disk's live inode has pages that no snapshot keeps.
            cluster.sleep(2 * QUIET).await;
            let (began, options) = (cluster.rt().now(), CheckOptions { quick: true, ..CheckOptions::PLAIN });
            let report =
                cluster.server(0).call(async move |node| node.check_disk("disk", options).await).await;
            let report = report.unwrap().unwrap();
            assert!(report.objects > 200 * PAGES && report.findings.is_empty(), "{report:?}");
            cluster.rt().now() - began
        };
        let oldest = Cell::new(0);
        let bursts = async |deletes: bool| {
            let guest = cluster.server(1).open("disk").await.unwrap();
            loop {
                join_all((0..PAGES * 128).step_by(7).map(|slot| write_block(&guest, slot * SLOT, 3))).await;
                if deletes {
                    let snapshot = format!("s{}", oldest.replace(oldest.get() + 1));
                    cluster
                        .server(1)
                        .execute("disk", DiskCommand::DeleteSnapshot { snapshot })
                        .await
                        .unwrap();
                }
                cluster.sleep(secs(3)).await;
            }
        };
        let idle = check().await;
        assert!(idle > secs(6), "a walk of {idle:?} could fit between two bursts");
        let busy = cluster.rt().timeout(2 * QUIET + 2 * idle, race(check(), bursts(false))).await;
        assert!(busy.is_ok(), "an idle disk took {idle:?}, and a busy one over twice that");
        let expiring = cluster.rt().timeout(RECOVERY, race(check(), bursts(true))).await;
        assert!(expiring.is_ok(), "a disk whose snapshots expire is never checked");

        // Write-back goes round a node that is so far away, and the patches alone would keep health from being ok.
        cluster.machine(0).set_extra_latency(secs(1) / 100);
        cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
        cluster.nodes().for_each(|node| cluster.start(node));
        cluster.sleep(secs(3)).await;
        race(async { drop(cluster.until_healthy(RECOVERY).await) }, async { _ = bursts(false).await }).await;
    });
}
