//! Rot in what a running node reads back only at its next start: its logs' files, and its identity.

use std::ops::Range;

use kelpie_node_api::{DiskCommand, Health};
use kelpie_sim::{Cluster, Layout};

use crate::rig::*;

const PERIOD: u64 = 20;
const DISKS: [&str; 3] = ["a", "b", "c"];

fn with_idle_disks(script: impl AsyncFnOnce(&Cluster)) {
    Cluster::simulate(1, Layout { scrub_period: secs(PERIOD), ..Layout::of(5) }, async |cluster| {
        for disk in DISKS {
            write_slots(&create(&cluster, disk, 0).await, 2, 7).await;
        }
        cluster.sleep(3 * QUIET).await;
        cluster.until_healthy(RECOVERY).await;
        script(&cluster).await;

        assert!(cluster.nodes().all(|node| cluster.member(node).exit_reason().is_none()));
        cluster.nodes().for_each(|node| cluster.machine(node).kill());
        cluster.nodes().for_each(|node| cluster.start(node));
        cluster.until_healthy(RECOVERY).await;
        for disk in DISKS {
            expect_slots(&open(&cluster, disk).await, 2, 7).await;
        }
    });
}

/// Zeroes the start of each file whose name begins with `prefix`.
fn rot(cluster: &Cluster, nodes: Range<usize>, prefix: &str, length: usize) {
    for drive in nodes.map(|node| cluster.machine(node).drive()) {
        for name in drive.files().iter().filter(|name| name.starts_with(prefix)) {
            drive.zero_pages(name, 0, length.min(drive.read_file(name).unwrap().len()));
        }
    }
}

async fn scrub(cluster: &Cluster) {
    cluster.sleep(secs(PERIOD)).await;
    cluster.until_healthy(RECOVERY).await;
}

#[test]
fn rot_in_one_keeper_after_another_does_not_add_up() {
    for length in [BLOCK, usize::MAX] {
        with_idle_disks(async |cluster| {
            for node in cluster.nodes() {
                rot(cluster, node..node + 1, "wal-", length);
                scrub(cluster).await;
            }
        });
    }
}

#[test]
fn four_keepers_that_find_rot_together_mend_it_from_the_fifth() {
    with_idle_disks(async |cluster| {
        rot(cluster, 0..4, "wal-", usize::MAX);
        scrub(cluster).await;
    });
}

#[test]
fn keepers_that_cannot_mend_rot_say_so_and_give_nothing_up() {
    with_idle_disks(async |cluster| {
        cluster.halt_agreement(true);
        (3..5).for_each(|node| cluster.machine(node).set_isolated(true));
        rot(cluster, 0..3, "wal-", usize::MAX);
        cluster.sleep(secs(PERIOD)).await;
        let status = cluster.server(0).status().await.unwrap();
        let is_said = status.problems.iter().any(|it| it.contains("is mending damage"));
        assert!(status.health != Health::Ok && is_said, "{status:?}");
        cluster.world.heal();
        cluster.halt_agreement(false);
        scrub(cluster).await;
    });
}

#[test]
fn rot_in_both_copies_of_a_small_file_does_not_add_up() {
    with_idle_disks(async |cluster| {
        for names in [["member-a", "wal.a"], ["member-b", "wal.b"]] {
            names.iter().for_each(|name| rot(cluster, 0..5, name, BLOCK));
            scrub(cluster).await;
        }
    });
}

#[test]
fn a_keeper_that_cannot_reread_its_files_says_so_until_it_can() {
    with_idle_disks(async |cluster| {
        let drive = cluster.machine(0).drive();
        drive.blank_reads();
        cluster.sleep(secs(PERIOD)).await;
        let status = cluster.server(0).status().await.unwrap();
        let is_said = status.problems.iter().any(|it| it.contains("can't read its logs' files back"));
        assert!(status.health != Health::Ok && is_said, "{status:?}");
        drive.mend_reads();
        cluster.until_healthy(secs(35)).await;
    });
}

/// Each takes over a second to prove, so the reread that meets them goes on for minutes.
#[test]
fn a_keeper_reports_bad_sectors_before_it_has_found_them_all() {
    with_idle_disks(async |cluster| {
        let drive = cluster.machine(0).drive();
        for name in drive.files().iter().filter(|name| name.starts_with("wal-")) {
            (0..30).for_each(|page| drive.break_sector(name, page * 4096));
        }
        cluster.sleep(secs(PERIOD)).await;
        let status = cluster.server(0).status().await.unwrap();
        let is_said = status.problems.iter().any(|it| it.contains("is mending damage"));
        assert!(status.health != Health::Ok && is_said, "{:?}", status.problems);
        cluster.until_healthy(secs(600)).await;
    });
}

#[test]
fn a_bad_sector_that_the_cleaner_meets_first_is_mended_from_the_other_keepers() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        for disk in DISKS {
            write_slots(&create(&cluster, disk, 0).await, 2, 7).await;
        }
        let guest = create(&cluster, "busy", 0).await;
        cluster.sleep(3 * QUIET).await;
        let drive = cluster.machine(0).drive();
        let files = || Vec::from_iter(drive.files().into_iter().filter(|name| name.starts_with("wal-")));
        let before: Vec<_> =
            files().into_iter().map(|name| (drive.read_file(&name).unwrap(), name)).collect();
        execute(&cluster, "idle", DiskCommand::Create { size: SIZE }).await;
        for (old, name) in before {
            let new = drive.read_file(&name).unwrap();
            let pages = old.chunks(BLOCK).zip(new.chunks(BLOCK)).enumerate();
            for (page, _) in pages.filter(|(_, (old, new))| old != new) {
                drive.break_sector(&name, (page * BLOCK) as u64);
            }
        }
        for nth in 0..3000 {
            guest.write(nth % 64 * 8 * BLOCK as u64, block(nth).repeat(8)).await.unwrap();
        }
        cluster.sleep(secs(60)).await;
        assert!(cluster.try_server(0).is_some(), "the node halted");
        cluster.until_healthy(RECOVERY).await;
        for disk in DISKS {
            expect_slots(&open(&cluster, disk).await, 2, 7).await;
        }
    });
}
