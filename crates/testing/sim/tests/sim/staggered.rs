//! A whole cluster goes back to backups that were made one host at a time, so some have what no log remembers.

use kelpie_node_api::{ClusterCommand, DiskCommand};
use kelpie_sim::{Cluster, Guest, Layout};
use kelpie_sim_env::DriveImage;

use crate::rig::*;

pub const HOSTS: usize = 8;
const SLOTS: u64 = 8;
pub const OLD: u64 = 1;
pub const UNDONE: u64 = 2;
pub const NEW: u64 = 3;

pub fn back_up(cluster: &Cluster) -> Vec<DriveImage> {
    cluster.nodes().map(|node| cluster.machine(node).drive().copy()).collect()
}

pub async fn restore_all(cluster: &Cluster, backups: &[DriveImage]) {
    cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
    for node in cluster.nodes() {
        cluster.machine(node).drive().restore_files(&backups[node]);
        cluster.start(node);
    }
    cluster.sleep(secs(10)).await;
    administer(cluster, ClusterCommand::ConfirmVoter).await;
    cluster.sleep(secs(30)).await;
}

/// Often enough that its positions are beyond those of one that is saved once.
pub async fn save_often(cluster: &Cluster, disk: &str, number: u64) {
    let guest = create_or_open(cluster, disk).await;
    for _ in 0..5 {
        write_slots(&guest, SLOTS, number).await;
    }
}

async fn create_or_open(cluster: &Cluster, disk: &str) -> Guest {
    match cluster.server(0).open(disk).await {
        Ok(guest) => guest,
        Err(_) => create(cluster, disk, 0).await,
    }
}

/// Then it writes elsewhere in those objects, until the log has passed every position that was undone.
pub async fn save_anew(cluster: &Cluster, disk: &str) {
    let guest = create_or_open(cluster, disk).await;
    write_slots(&guest, SLOTS, NEW).await;
    for index in 0..10 * SLOTS {
        write_block(&guest, index % SLOTS * SLOT + BLOCK as u64, NEW).await;
    }
}

pub async fn expect_new(cluster: &Cluster, disk: &str) {
    let guest = cluster.server(1).open(disk).await.unwrap();
    for slot in 0..SLOTS {
        let number = read_number(&guest, slot * SLOT).await;
        assert!(number == NEW, "the undone history is back: slot {slot} of {disk} reads {number}");
    }
}

#[test]
fn a_holder_with_a_later_backup_than_the_keepers_overwrites_no_new_write() {
    Cluster::simulate(1, Layout::of(HOSTS), async |cluster| {
        save_often(&cluster, "disk", OLD).await;
        cluster.sleep(2 * QUIET).await;
        let (mut backups, (keepers, _)) = (back_up(&cluster), locate(&cluster, "disk").await);
        save_often(&cluster, "disk", UNDONE).await;
        cluster.sleep(2 * QUIET).await;
        for node in cluster.nodes().filter(|node| !keepers.contains(node)) {
            backups[node] = cluster.machine(node).drive().copy();
        }
        restore_all(&cluster, &backups).await;
        save_anew(&cluster, "disk").await;
        cluster.sleep(secs(30)).await;
        expect_new(&cluster, "disk").await;
    });
}

fn create_disks_after(restore: impl AsyncFnOnce(&Cluster, &[DriveImage])) {
    Cluster::simulate(1, Layout::of(HOSTS), async |cluster| {
        let names = |prefix: &'static str| (0..16).map(move |index| format!("{prefix}{index}"));
        cluster.sleep(2 * QUIET).await;
        let mut backups = back_up(&cluster);
        for disk in names("secret") {
            save_often(&cluster, &disk, UNDONE).await;
        }
        cluster.sleep(2 * QUIET).await;
        backups[HOSTS - 1] = cluster.machine(HOSTS - 1).drive().copy();
        restore(&cluster, &backups).await;
        for disk in names("other") {
            save_anew(&cluster, &disk).await;
        }
        cluster.sleep(secs(30)).await;
        for disk in names("other") {
            expect_new(&cluster, &disk).await;
        }
    });
}

#[test]
fn a_new_disk_reads_nothing_of_one_that_only_the_last_backup_has() {
    create_disks_after(restore_all);
}

#[test]
fn a_new_disk_reads_nothing_of_one_that_only_the_last_snapshot_of_a_volume_has() {
    create_disks_after(async |cluster, backups| {
        cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
        for node in cluster.nodes() {
            cluster.machine(node).drive().restore(&backups[node]);
            cluster.start(node);
        }
        cluster.sleep(secs(40)).await;
    });
}

#[test]
fn a_full_cluster_takes_a_trim_after_its_folders_have_been_moved() {
    Cluster::simulate(1, Layout { cache_size: 256 << 20, ..Layout::of(5) }, async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        write_slots(&guest, SLOTS, OLD).await;
        cluster.sleep(2 * QUIET).await;
        let drives = Vec::from_iter(cluster.nodes().map(|node| cluster.machine(node).drive()));
        drives.iter().for_each(|drive| drive.set_capacity(drive.used_space() + (8 << 20)));
        let mut written = 0;
        while guest.write(SLOTS * SLOT + (written << 18), block(written + 1).repeat(64)).await.is_ok() {
            written += 1;
            assert!(written < 1024, "the drives never filled");
        }
        drop(guest);
        restore_all(&cluster, &back_up(&cluster)).await;
        let guest = open(&cluster, "disk").await;
        expect_slots(&guest, SLOTS, OLD).await;
        assert_eq!(guest.zero(0, SLOTS * SLOT).await, Ok(()), "the trim is refused");
    });
}

/// Which no node can tell from a restore.
#[test]
fn a_move_of_every_folder_keeps_reservations_and_snapshots() {
    Cluster::simulate(1, Layout::of(HOSTS), async |cluster| {
        execute(&cluster, "disk", DiskCommand::Create { size: SIZE }).await;
        let export = reserve_at(&cluster, "disk", 0).await;
        for number in 1..4 {
            let guest = cluster.server(0).open(&export).await.unwrap();
            write_slots(&guest, SLOTS, number).await;
            guest.flush().await.unwrap();
            cluster.sleep(2 * QUIET).await;
            drop(guest);
            snapshot(&cluster, "disk", &format!("s{number}")).await;
            restore_all(&cluster, &back_up(&cluster)).await;
            cluster.until_healthy(RECOVERY).await;
            expect_slots(&cluster.server(0).open(&export).await.unwrap(), SLOTS, number).await;
            expect_slots(&open(&cluster, &format!("disk@s{number}")).await, SLOTS, number).await;
            expect_three_copies(&cluster, "disk").await;
        }
    });
}
