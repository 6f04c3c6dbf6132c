//! Where two features that share blocks meet.

use std::time::Duration;

use kelpie_node_api::{Control, DiskCommand, MirrorCommand, UsageMode};
use kelpie_sim::{Cluster, Layout, run_seed_with_families};

use crate::groups::{group_of, send};
use crate::rig::*;
use crate::space::{until_used_is_at_most, usages};

const DELETE: DiskCommand = DiskCommand::Delete { with_snapshots: true };
const MIB: u64 = 1 << 20;

#[test]
fn random_families_keep_the_promises_and_use_every_feature() {
    let mut seen = [0; 8];
    for seed in 0..40 {
        let met = run_seed_with_families(seed);
        let of_clones = [met.orphaned_clones, met.flattens, met.imports];
        let counts = [met.groups, met.rollbacks, met.shrinks, met.trashings, met.power_cuts];
        seen.iter_mut().zip(of_clones.into_iter().chain(counts)).for_each(|(seen, count)| *seen += count);
        if !seen.contains(&0) {
            return;
        }
    }
    panic!("some command never came: {seen:?}");
}

/// Makes `clone`, which alone reads the 1s in the first MiB of a disk that has been deleted.
async fn clone_and_delete_a_template(cluster: &Cluster) {
    fill_mebibytes(cluster, &create(cluster, "base", 0).await, 1, 1).await;
    snapshot(cluster, "base", "s").await;
    execute(cluster, "clone", DiskCommand::Clone { parent: "base".into(), snapshot: "s".into() }).await;
    execute(cluster, "base", DELETE).await;
}

async fn flatten(cluster: &Cluster, disk: &'static str) {
    while cluster.server(0).call(async |node| node.disk(disk).await).await.unwrap().unwrap().parent.is_some()
    {
        execute(cluster, disk, DiskCommand::Flatten).await;
    }
}

/// Bug 4240. The clone overwrites a block at each moment of the group, and has it written back at once.
#[test]
pub fn a_groups_pending_snapshot_keeps_what_its_disk_inherited() {
    // The pass that frees must fit in the time that the snapshot is pending, which depends on who makes it and the group.
    (0..8).for_each(|seed| overwrite_beside_a_slow_group(seed, 1 + seed as usize % 4));
}

fn overwrite_beside_a_slow_group(seed: u64, maker: usize) {
    Cluster::simulate(seed, Layout::of(5), async |cluster| {
        clone_and_delete_a_template(&cluster).await;
        execute(&cluster, "other", DiskCommand::Create { size: SIZE }).await;
        let guest = cluster.server(0).open("clone").await.unwrap();
        let group = group_of(&cluster, &["clone", "other"], "s").await;
        cluster.machine(maker).set_extra_latency(Duration::from_millis(50));
        let mut written = 0;
        let overwrites = async {
            loop {
                write_block(&guest, written * BLOCK as u64, 2).await;
                written += 1;
                cluster.server(0).call(async |node| node.disk("clone").await).await.unwrap().unwrap();
                cluster.sleep(Duration::from_millis(20)).await;
            }
        };
        let freeing = async {
            loop {
                // Each search waits for the slow node, so the next doesn't wait for the last.
                let server = cluster.server(0);
                cluster
                    .rt()
                    .spawn(async move { drop(server.call(async |node| node.check_leaks(true).await).await) });
                cluster.sleep(Duration::from_millis(20)).await;
            }
        };
        let rest = kelpie_env::race(overwrites, freeing);
        assert_eq!(kelpie_env::race(send(&cluster, maker, group), rest).await, Some(Ok(())));
        cluster.sleep(QUIET).await;
        let (reader, mut numbers) = (cluster.server(2).open("clone@s").await.unwrap(), Vec::new());
        for index in 0..written {
            numbers.push(read_number(&reader, index * BLOCK as u64).await);
        }
        assert!(numbers.is_sorted_by(|one, next| one >= next) && numbers.ends_with(&[1]), "{numbers:?}");
    });
}

/// Bug 4241.
#[test]
pub fn a_flattened_clone_is_billed_once_its_parent_has_gone() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        clone_and_delete_a_template(&cluster).await;
        assert_eq!(usages(&cluster, UsageMode::Exact).await["clone"].own_bytes, MIB);
        flatten(&cluster, "clone").await;
        fill_mebibytes(&cluster, &open(&cluster, "clone").await, 2, 2).await;
        until_used_is_at_most(&cluster, 2 * MIB + MIB / 8).await;
        let bill = usages(&cluster, UsageMode::Exact).await["clone"];
        assert!(bill.own_bytes == 2 * MIB, "wrong bill: {bill:?}");
    });
}

/// Bug 4242.
#[test]
pub fn blocks_that_a_rollback_gives_up_between_two_snapshots_are_billed_once() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        fill_mebibytes(&cluster, &create(&cluster, "disk", 0).await, 1, 1).await;
        for (nth, day) in (0..).zip(["monday", "tuesday", "wednesday"]) {
            write_block(&open(&cluster, "disk").await, MIB + nth * BLOCK as u64, 2).await;
            snapshot(&cluster, "disk", day).await;
        }
        execute(&cluster, "disk", DiskCommand::Rollback { snapshot: "tuesday".into() }).await;
        execute(&cluster, "disk", DiskCommand::DeleteSnapshot { snapshot: "tuesday".into() }).await;
        fill_mebibytes(&cluster, &open(&cluster, "disk").await, 1, 3).await;
        let bill = usages(&cluster, UsageMode::Exact).await["disk"];
        let expected = (MIB + 2 * BLOCK as u64, MIB + BLOCK as u64);
        assert!((bill.own_bytes, bill.snapshot_bytes) == expected, "wrong bill: {bill:?}");
    });
}

/// Demotes the disk, and announces a snapshot `new` of this size.
async fn begin_a_transfer(cluster: &Cluster, disk: &str, size: u64) {
    snapshot(cluster, disk, "old").await;
    let receive =
        MirrorCommand::Receive { snapshot: "new".into(), base: Some("old".into()), size, created: 1 };
    for command in [MirrorCommand::Demote, receive] {
        execute(cluster, disk, DiskCommand::Mirror(command)).await;
    }
}

async fn promote_and_delete_snapshots(cluster: &Cluster, disk: &str) {
    execute(cluster, disk, DiskCommand::Mirror(MirrorCommand::Promote)).await;
    for snapshot in ["old", "new"] {
        execute(cluster, disk, DiskCommand::DeleteSnapshot { snapshot: snapshot.into() }).await;
    }
}

/// Bug 4243. The data is in the last block that stays, in the rest of its object, far away, and only in the log.
#[test]
pub fn a_mirror_that_shrinks_keeps_nothing_beyond_its_end() {
    const HUGE: u64 = 64 << 40;
    let far = [512 * MIB, 100 << 30, HUGE - BLOCK as u64];
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        execute(&cluster, "disk", DiskCommand::Create { size: HUGE }).await;
        let guest = open(&cluster, "disk").await;
        fill_mebibytes(&cluster, &guest, 1, 1).await;
        for offset in far {
            write_block(&guest, offset, 1).await;
        }
        drop(guest);
        begin_a_transfer(&cluster, "disk", 512).await;
        write_block(&cluster.server(0).open_by_name("disk@new").await.unwrap(), 2 * SLOT, 2).await;
        snapshot(&cluster, "disk", "new").await;
        assert_eq!(read_number(&open(&cluster, "disk@old").await, far[0]).await, 1);
        promote_and_delete_snapshots(&cluster, "disk").await;
        execute(&cluster, "disk", DiskCommand::Resize { size: HUGE }).await;

        let guest = open(&cluster, "disk").await;
        let first = guest.read(0, BLOCK).await.unwrap();
        assert!(
            first == [&block(1)[..512], &block(0)[512..]].concat(),
            "wrong answer: the last block is {first:?}"
        );
        for offset in far.into_iter().chain([BLOCK as u64, 2 * SLOT]) {
            assert_eq!(read_number(&guest, offset).await, 0, "wrong answer at {offset}");
        }
        until_used_is_at_most(&cluster, MIB / 32).await;
    });
}

/// Bug 4243. The flatten goes by a checkpoint from before the disk shrank.
#[test]
fn a_flatten_beside_a_transfer_that_shrinks_a_mirror_maps_nothing_beyond_its_end() {
    for delay in [0, 4, 16].map(Duration::from_millis) {
        Cluster::simulate(1, Layout::of(5), async |cluster| {
            write_slots(&create(&cluster, "base", 0).await, 128, 1).await;
            snapshot(&cluster, "base", "s").await;
            execute(&cluster, "disk", DiskCommand::Clone { parent: "base".into(), snapshot: "s".into() })
                .await;
            begin_a_transfer(&cluster, "disk", SLOT).await;
            let sender = cluster.server(0).open_by_name("disk@new").await.unwrap();
            futures::join!(flatten(&cluster, "disk"), async {
                cluster.sleep(delay).await;
                sender.zero(SLOT, SIZE - SLOT).await.unwrap();
                snapshot(&cluster, "disk", "new").await;
            });
            cluster.sleep(2 * QUIET).await;
            let bill = usages(&cluster, UsageMode::Exact).await["disk"];
            assert_eq!(bill.own_bytes + bill.shared_bytes, BLOCK as u64, "{bill:?}");
        });
    }
}
