//! What commands on full drives must leave of the keepers' reserve.

use kelpie_node_api::{DiskCommand, Error, IoError};
use kelpie_sim::{Cluster, Layout};

use crate::rig::*;

const CREATE: DiskCommand = DiskCommand::Create { size: SIZE };
const BUSY_DISKS: u64 = 4;

/// Fills the drives, and then has a script give commands until they keep failing.
fn open_and_delete_after(seed: u64, command: fn(u64) -> (String, DiskCommand)) {
    Cluster::simulate(seed, Layout { cache_size: 256 << 20, ..Layout::of(3) }, async |cluster| {
        write_block(&create(&cluster, "idle", 0).await, 0, 7).await;
        for nth in 0..BUSY_DISKS {
            execute(&cluster, &format!("busy{nth}"), CREATE).await;
        }
        cluster.sleep(QUIET).await;
        let hog = create(&cluster, "hog", 0).await;
        for drive in cluster.nodes().map(|index| cluster.machine(index).drive()) {
            drive.set_capacity(drive.used_space());
        }
        let mut written = 0;
        while hog.write(written << 14, block(1).repeat(4)).await.is_ok() {
            written += 1;
            assert!(written < 4096, "the drives never filled");
        }
        drop(hog);
        let (mut tries, mut failures) = (0, 0);
        while failures < 60 {
            let (disk, command) = command(tries);
            failures += u32::from(cluster.server(tries as usize % 3).execute(&disk, command).await.is_err());
            tries += 1;
            assert!(tries < 20_000, "the keepers never ran out");
        }
        open_one_and_delete_the_hog(&cluster).await;
    });
}

async fn open_one_and_delete_the_hog(cluster: &Cluster) {
    let guest = cluster.server(1).open("idle").await.expect("commands have taken the keepers' reserve");
    assert_eq!(read_number(&guest, 0).await, 7);
    let deleted =
        cluster.any_server().await.execute("hog", DiskCommand::Delete { with_snapshots: true }).await;
    let is_stuck = matches!(deleted, Err(Error::Unavailable | Error::Unknown));
    assert!(!is_stuck, "commands have taken the keepers' reserve");
    assert_eq!(deleted, Ok(()));
    cluster.sleep(secs(30)).await;
    write_block(&create(cluster, "later", 1).await, 0, 8).await;
}

#[test]
fn disks_that_are_created_on_full_drives_leave_room_to_open_and_delete_others() {
    open_and_delete_after(1, |nth| (format!("{nth:0100}"), CREATE));
}

#[test]
fn snapshots_that_are_taken_on_full_drives_leave_room_to_open_and_delete_disks() {
    let snapshot = |nth| {
        (format!("busy{}", nth % BUSY_DISKS), DiskCommand::CreateSnapshot { snapshot: format!("{nth:0100}") })
    };
    // Not every seed shows it, and each takes a minute.
    let runs =
        Vec::from_iter((1..=6).map(|seed| std::thread::spawn(move || open_and_delete_after(seed, snapshot))));
    let outcomes = Vec::from_iter(runs.into_iter().map(std::thread::JoinHandle::join));
    outcomes.into_iter().for_each(|outcome| outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
}

#[test]
fn trims_on_full_drives_leave_room_to_open_and_delete_disks() {
    Cluster::simulate(1, Layout { drives: 1, cache_size: 256 << 20, ..Layout::of(3) }, async |cluster| {
        write_block(&create(&cluster, "idle", 0).await, 0, 7).await;
        cluster.sleep(QUIET).await;
        let (hog, mut written) = (create(&cluster, "hog", 0).await, 0);
        // The tail is too long for the stores' reserves, so no checkpoint takes the trims away.
        for machine in cluster.nodes().map(|index| cluster.machine(index)) {
            machine.drives().iter().for_each(|drive| drive.set_capacity(drive.used_space()));
            machine.drive().set_capacity(machine.drive().used_space() + (32 << 20));
        }
        while hog.write(written << 14, block(1).repeat(4)).await.is_ok() {
            written += 1;
        }
        let (mut rounds, mut failures) = (0, 0);
        while failures < 10 {
            let trims = (0..64).map(|nth| hog.zero(SIZE - SLOT + nth * BLOCK as u64, BLOCK as u64));
            let outcomes = futures::future::join_all(trims).await;
            assert!(outcomes.iter().all(|it| matches!(it, Ok(()) | Err(IoError::NoSpace))), "{outcomes:?}");
            failures += u32::from(outcomes.iter().any(Result::is_err));
            rounds += 1;
            assert!(rounds < 600, "the keepers never ran out");
        }
        drop(hog);
        let guest = cluster.server(1).open("hog").await.expect("trims have taken the keepers' reserve");
        assert_eq!(read_number(&guest, (written - 1) << 14).await, 1);
        drop(guest);
        open_one_and_delete_the_hog(&cluster).await;
    });
}

#[test]
fn commands_on_a_disk_that_cannot_be_written_back_leave_room_to_open_and_delete_disks() {
    open_and_delete_after(1, |nth| {
        ("hog".into(), DiskCommand::CreateSnapshot { snapshot: format!("{nth:0100}") })
    });
}
