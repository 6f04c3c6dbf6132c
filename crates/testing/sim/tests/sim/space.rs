//! What disks are said to take, and that what nothing can read comes back by itself.

use std::collections::{BTreeMap, BTreeSet};

use kelpie_node_api::{
    CheckOptions, Control, DiskCommand, DiskFilter, DiskUsage, Health, IoError, Status, UsageMode,
};
use kelpie_sim::{Cluster, Layout};

use crate::rig::*;

const DELETE: DiskCommand = DiskCommand::Delete { with_snapshots: true };
const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;
/// An inode's root, directory and page, which stay with a deleted snapshot.
const INODE_BYTES: u64 = 16 * KIB;

async fn clone(cluster: &Cluster, name: &str, parent: &str, snapshot: &str) {
    execute(cluster, name, DiskCommand::Clone { parent: parent.into(), snapshot: snapshot.into() }).await;
}

/// Of one copy.
pub async fn until_used_is_at_most(cluster: &Cluster, bytes: u64) {
    let deadline = cluster.rt().now() + secs(90);
    loop {
        let used =
            cluster.until_healthy(RECOVERY).await.nodes.iter().map(|node| node.used_bytes).sum::<u64>() / 3;
        if used <= bytes {
            return;
        }
        assert!(cluster.rt().now() < deadline, "{used} bytes are kept for {bytes}");
        cluster.sleep(secs(2)).await;
    }
}

pub async fn usages(cluster: &Cluster, usage: UsageMode) -> BTreeMap<String, DiskUsage> {
    let filter = DiskFilter { usage, ..DiskFilter::default() };
    let disks =
        cluster.server(0).call(async move |node| node.find_disks(&filter).await).await.unwrap().unwrap();
    disks.into_iter().map(|disk| (disk.name, disk.usage.expect("it wasn't measured"))).collect()
}

/// Each generation overwrites the first MiB, and adds one block in the same object, which the last must still read.
pub fn chain_of_deleted_ancestors() {
    const DEPTH: u64 = 12;
    let own_block = |depth: u64| MIB + depth * BLOCK as u64;
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        execute(&cluster, "d1", DiskCommand::Create { size: SIZE }).await;
        let mut old_reader = None;
        for depth in 1..=DEPTH {
            let (name, next) = (format!("d{depth}"), format!("d{}", depth + 1));
            let guest = open(&cluster, &name).await;
            guest.write(0, block(depth).repeat(256)).await.unwrap();
            write_block(&guest, own_block(depth), depth).await;
            drop(guest);
            snapshot(&cluster, &name, "s").await;
            if depth == 1 {
                old_reader = Some(open(&cluster, "d1@s").await);
            }
            clone(&cluster, if depth == DEPTH { "last" } else { &next }, &name, "s").await;
            execute(&cluster, &name, DELETE).await;
        }
        until_used_is_at_most(&cluster, MIB + DEPTH * 2 * INODE_BYTES).await;

        let guest = open(&cluster, "last").await;
        for depth in 1..=DEPTH {
            assert_eq!(read_number(&guest, own_block(depth)).await, depth);
        }
        assert_eq!(read_number(&guest, 0).await, DEPTH);
        expect_three_copies(&cluster, "last").await;
        assert_eq!(old_reader.unwrap().read(0, BLOCK).await, Err(IoError::Fenced));
        drop(guest);
        execute(&cluster, "last", DELETE).await;
        cluster.until_empty(RECOVERY).await;
    });
}

#[test]
fn a_chain_of_deleted_ancestors_keeps_only_the_blocks_that_its_last_clone_reads() {
    chain_of_deleted_ancestors();
}

/// The number of the write that each piece shows, and the disk that made it.
type Contents = BTreeMap<u64, (u64, String)>;

/// The pieces are in two objects, of different pages of the inode.
const PIECES: u64 = 6;
const PIECE: u64 = 256 * KIB;

fn offset_of(piece: u64) -> u64 {
    piece % 2 * 200 * SLOT + piece * PIECE
}

/// `family` has each disk and each `DISK@SNAPSHOT`.
async fn change_at_random(cluster: &Cluster, family: &mut BTreeMap<String, Contents>, step: u64) {
    let name = cluster.random().pick(&Vec::from_iter(family.keys().cloned())).clone();
    let (mut contents, piece) = (family[&name].clone(), cluster.random().below(PIECES));
    let disks = family.keys().filter(|name| !name.contains('@')).count();
    let changed = match (name.split_once('@'), cluster.random().below(10)) {
        (None, 0..5) => {
            let bytes = block(step).repeat(PIECE as usize / BLOCK);
            open(cluster, &name).await.write(offset_of(piece), bytes).await.unwrap();
            contents.insert(piece, (step, name.clone()));
            name
        }
        (None, 5) => {
            open(cluster, &name).await.zero(offset_of(piece), PIECE).await.unwrap();
            contents.remove(&piece);
            name
        }
        (None, 6 | 7) if disks > 2 => {
            execute(cluster, &name, DELETE).await;
            return family.retain(|other, _| other.split('@').next() != Some(&name));
        }
        (None, _) => {
            snapshot(cluster, &name, &format!("s{step}")).await;
            format!("{name}@s{step}")
        }
        (Some((disk, snapshot)), 0..4) if disks < 4 => {
            clone(cluster, &format!("d{step}"), disk, snapshot).await;
            format!("d{step}")
        }
        (Some((disk, snapshot)), 4) => {
            execute(cluster, disk, DiskCommand::Rollback { snapshot: snapshot.into() }).await;
            disk.into()
        }
        (Some((disk, snapshot)), _) => {
            execute(cluster, disk, DiskCommand::DeleteSnapshot { snapshot: snapshot.into() }).await;
            return drop(family.remove(&name));
        }
    };
    family.insert(changed, contents);
}

async fn expect_contents(cluster: &Cluster, family: &BTreeMap<String, Contents>) {
    for (name, contents) in family {
        let guest = open(cluster, name).await;
        for piece in 0..PIECES {
            let expected = contents.get(&piece).map_or(0, |&(number, _)| number);
            // A different block each time, which no cache has.
            let offset = offset_of(piece) + cluster.random().below(PIECE / BLOCK as u64) * BLOCK as u64;
            assert_eq!(read_number(&guest, offset).await, expected, "wrong answer in {name}");
        }
    }
}

#[test]
fn a_random_family_keeps_exactly_what_can_be_read_and_is_billed_once_for_each_block() {
    for seed in 0..4 {
        Cluster::simulate(seed, Layout::of(5), async |cluster| {
            execute(&cluster, "d0", DiskCommand::Create { size: SIZE }).await;
            let mut family = BTreeMap::from([("d0".to_owned(), Contents::new())]);
            for step in 1..=150 {
                change_at_random(&cluster, &mut family, step).await;
                cluster.sleep(secs(cluster.random().below(3))).await;
                if step % 50 == 25 {
                    cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
                    cluster.nodes().for_each(|node| cluster.start(node));
                    cluster.until_healthy(RECOVERY).await;
                    expect_contents(&cluster, &family).await;
                }
            }
            let readable: BTreeSet<_> = family.values().flat_map(Contents::values).collect();
            until_used_is_at_most(&cluster, readable.len() as u64 * PIECE + 24 * INODE_BYTES).await;
            expect_contents(&cluster, &family).await;
            cluster.sleep(2 * QUIET).await;

            let reads = |disk: &str| {
                let inodes = family.iter().filter(|(name, _)| name.split('@').next() == Some(disk));
                BTreeSet::from_iter(inodes.flat_map(|(_, it)| it.values()))
            };
            let is_orphan = |write: &&(u64, String)| !reads(&write.1).contains(write);
            let mut billed = 0;
            for (disk, usage) in usages(&cluster, UsageMode::Exact).await {
                let (live, all) = (BTreeSet::from_iter(family[&disk].values()), reads(&disk));
                // It pays for all that it wrote, and for no more of the rest than its writers have left behind.
                for (writes, bytes) in [(&live, usage.own_bytes), (&(&all - &live), usage.snapshot_bytes)] {
                    let written = writes.iter().filter(|write| write.1 == disk).count() as u64;
                    let orphans = writes.iter().copied().filter(is_orphan).count() as u64;
                    assert!(
                        (written * PIECE..=(written + orphans) * PIECE).contains(&bytes),
                        "{disk}: {usage:?}"
                    );
                }
                assert_eq!(usage.own_bytes + usage.shared_bytes, live.len() as u64 * PIECE, "{disk}");
                billed += usage.own_bytes + usage.snapshot_bytes;
            }
            assert_eq!(billed, readable.len() as u64 * PIECE, "the bills don't add up to what is stored");
        });
    }
}

/// Bug 3083. The clones make no checkpoint between two bills, so their last figures mustn't be taken to stand.
#[test]
fn what_only_clones_keep_is_billed_to_exactly_one_of_them() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let bills = async || {
            cluster.sleep(2 * QUIET).await;
            let all = usages(&cluster, UsageMode::Exact).await.into_iter();
            BTreeMap::from_iter(
                all.map(|(name, it)| (name, [it.own_bytes, it.snapshot_bytes].map(|it| it / MIB))),
            )
        };
        let sorted = |bills: BTreeMap<String, [u64; 2]>| {
            let mut bills = Vec::from_iter(bills.into_values());
            bills.sort_unstable();
            bills
        };
        let base = create(&cluster, "base", 0).await;
        fill_mebibytes(&cluster, &base, 3, 1).await;
        snapshot(&cluster, "base", "s").await;
        for name in ["a", "b"] {
            clone(&cluster, name, "base", "s").await;
        }
        // In place, so only the holders know which blocks the two versions share.
        fill_mebibytes(&cluster, &base, 1, 2).await;
        drop(base);
        assert_eq!(sorted(bills().await), [[0, 0], [0, 0], [3, 1]]);
        execute(&cluster, "base", DiskCommand::DeleteSnapshot { snapshot: "s".into() }).await;
        assert_eq!(sorted(bills().await), [[0, 0], [1, 0], [3, 0]]);
        execute(&cluster, "base", DELETE).await;
        let before = bills().await;
        assert_eq!(sorted(before.clone()), [[0, 0], [3, 0]]);

        let (first, second) = if before["a"] == [3, 0] { ("a", "b") } else { ("b", "a") };
        snapshot(&cluster, first, "t").await;
        clone(&cluster, "grandchild", first, "t").await;
        open(&cluster, first).await.zero(0, 2 * MIB).await.unwrap();
        open(&cluster, "grandchild").await.zero(0, MIB).await.unwrap();
        let found = bills().await;
        assert_eq!([first, "grandchild", second].map(|name| found[name]), [[1, 2], [0, 0], [0, 0]]);
        execute(&cluster, first, DiskCommand::DeleteSnapshot { snapshot: "t".into() }).await;
        let found = bills().await;
        assert_eq!([first, "grandchild", second].map(|name| found[name]), [[1, 0], [1, 0], [1, 0]]);
    });
}

#[test]
fn a_large_disks_snapshots_are_estimated_unless_the_exact_figure_is_asked_for() {
    const SLOTS: u64 = 1024;
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        execute(&cluster, "disk", DiskCommand::Create { size: SLOTS * SLOT }).await;
        let guest = open(&cluster, "disk").await;
        write_slots(&guest, SLOTS, 1).await;
        snapshot(&cluster, "disk", "s").await;
        // Every object changes, but only half lose their first block.
        for slot in 0..SLOTS {
            write_block(&guest, slot * SLOT + slot % 2 * BLOCK as u64, 2).await;
        }
        drop(guest);
        cluster.sleep(2 * QUIET).await;
        let (kept, rough) = (SLOTS / 2 * BLOCK as u64, usages(&cluster, UsageMode::Wait).await["disk"]);
        assert!(!rough.is_exact && rough.snapshot_bytes.abs_diff(kept) < kept / 5, "{rough:?}");
        let exact = usages(&cluster, UsageMode::Exact).await["disk"];
        assert!(exact.is_exact && exact.snapshot_bytes == kept, "{exact:?}");
    });
}

/// Bug 1360.
#[test]
fn a_disk_whose_tickets_have_all_been_ended_still_lets_its_clones_go() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        write_block(&create(&cluster, "old", 0).await, 0, 1).await;
        snapshot(&cluster, "old", "s").await;
        clone(&cluster, "clone", "old", "s").await;
        execute(&cluster, "old", DiskCommand::Rename { to: "new".into() }).await;
        execute(&cluster, "new", DELETE).await;
        execute(&cluster, "clone", DELETE).await;
        cluster.until_empty(RECOVERY).await;
    });
}

#[test]
fn a_holder_that_was_away_gives_up_what_no_clone_reads_and_health_returns() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        fill_mebibytes(&cluster, &create(&cluster, "base", 0).await, 6, 1).await;
        snapshot(&cluster, "base", "s").await;
        clone(&cluster, "clone", "base", "s").await;
        let away = locate(&cluster, "base").await.1[0];
        execute(&cluster, "base", DELETE).await;
        cluster.machine(away).power_cut();
        // All of one object, and half of the next.
        fill_mebibytes(&cluster, &open(&cluster, "clone").await, 5, 2).await;
        cluster.sleep(secs(90)).await;
        cluster.start(away);
        cluster.sleep(secs(20)).await;
        until_used_is_at_most(&cluster, 6 * MIB + 4 * INODE_BYTES).await;
        assert_eq!(read_number(&open(&cluster, "clone").await, 5 * MIB).await, 1);
        expect_three_copies(&cluster, "clone").await;
    });
}

/// So many that among twelve hosts one has none of its holders among a log's keepers.
const RESTORED_SLOTS: u64 = 128;

/// Makes `base@s`, with two blocks in each slot.
async fn snapshot_a_base(cluster: &Cluster) {
    let guest = create(cluster, "base", 0).await;
    for slot in 0..RESTORED_SLOTS {
        guest.write(slot * SLOT, block(1).repeat(2)).await.unwrap();
    }
    drop(guest);
    snapshot(cluster, "base", "s").await;
}

/// The disk's keepers go back to before `change`, once that has had time to free blocks. Gives those keepers.
async fn undo_by_a_restore(
    cluster: &Cluster,
    disk: &'static str,
    change: impl Future<Output = ()>,
) -> Vec<usize> {
    cluster.sleep(secs(20)).await;
    let keepers = locate(cluster, disk).await.0;
    let backups = Vec::from_iter(keepers.iter().map(|&node| (node, cluster.machine(node).drive().copy())));
    change.await;
    cluster.sleep(secs(90)).await;
    cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
    backups.iter().for_each(|(node, backup)| cluster.machine(*node).drive().restore(backup));
    cluster.nodes().for_each(|node| cluster.start(node));
    cluster.sleep(RECOVERY).await;
    keepers
}

/// The clone's keepers go back to before the write that let its parent's block be freed.
async fn restore_a_clone_past_a_freed_block(cluster: &Cluster) -> Vec<usize> {
    snapshot_a_base(cluster).await;
    clone(cluster, "clone", "base", "s").await;
    execute(cluster, "base", DELETE).await;
    let overwrite = async { write_slots(&open(cluster, "clone").await, RESTORED_SLOTS, 2).await };
    undo_by_a_restore(cluster, "clone", overwrite).await
}

async fn expect_check_to_name(cluster: &Cluster, disk: &'static str) {
    let report = cluster.server(0).call(async |node| node.check_disk(disk, CheckOptions::PLAIN).await).await;
    let report = report.unwrap().unwrap();
    assert!(report.lost > 0 && report.findings[0].contains("the end of its log"), "{report:?}");
}

fn expect_status_to_name(status: &Status, disk: &str) {
    assert!(status.health != Health::Ok, "health is ok, though blocks are lost");
    assert!(status.problems.iter().any(|it| it.contains(disk)), "{:?}", status.problems);
}

#[test]
fn check_names_a_clone_that_has_gone_back_past_a_freed_block() {
    Cluster::simulate(0, Layout::of(12), async |cluster| {
        restore_a_clone_past_a_freed_block(&cluster).await;
        expect_check_to_name(&cluster, "clone").await;
    });
}

/// Bug 1420.
#[test]
fn status_names_a_clone_that_has_gone_back_past_a_freed_block() {
    Cluster::simulate(0, Layout::of(12), async |cluster| {
        restore_a_clone_past_a_freed_block(&cluster).await;
        expect_status_to_name(&cluster.server(0).status().await.unwrap(), "clone");
    });
}

/// Bug 1420. Among seven hosts, every object has a holder among the five that go back.
#[test]
fn a_freed_block_that_a_restored_clone_needs_has_three_copies_before_health_is_ok() {
    Cluster::simulate(0, Layout::of(7), async |cluster| {
        let restored = restore_a_clone_past_a_freed_block(&cluster).await;
        cluster.until_healthy(RECOVERY).await;
        expect_three_copies(&cluster, "clone").await;
        restored[..2].iter().for_each(|&node| cluster.machine(node).power_cut());
        expect_slots(&open(&cluster, "clone").await, RESTORED_SLOTS, 1).await;
    });
}

/// Bug 1480.
#[test]
fn status_names_a_disk_that_has_gone_back_past_a_snapshots_deletion() {
    Cluster::simulate(0, Layout::of(12), async |cluster| {
        snapshot_a_base(&cluster).await;
        // The clone keeps the snapshot's inode, whose loss the survey would notice.
        clone(&cluster, "clone", "base", "s").await;
        for disk in ["base", "clone"] {
            write_slots(&open(&cluster, disk).await, RESTORED_SLOTS, 2).await;
        }
        let delete = execute(&cluster, "base", DiskCommand::DeleteSnapshot { snapshot: "s".into() });
        undo_by_a_restore(&cluster, "base", delete).await;
        // First, since what a check finds starts a thorough survey.
        let status = cluster.server(0).status().await.unwrap();
        expect_check_to_name(&cluster, "base").await;
        expect_status_to_name(&status, "base");
    });
}
