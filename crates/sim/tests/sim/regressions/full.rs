//! Drives that are full.

use kelpie_env::Bounds;
use kelpie_front::{CacheMode, DiskCommand, Error, IoError, Refusal};
use kelpie_sim::{Cluster, Layout};

use crate::rig::*;

#[test]
fn writes_that_full_keepers_refused_do_not_hold_up_a_move_or_a_delete() {
    Cluster::simulate(1, Layout { cache_size: 256 << 20, ..Layout::of(3) }, async |cluster| {
        drop(create(&cluster, "disk", CacheMode::Writethrough, 0).await);
        let hog = cluster.server(0).open("disk").await.unwrap();
        for drive in (0..3).map(|index| cluster.machine(index).drive()) {
            drive.set_capacity(drive.used_space());
        }
        let piece = |number: u64| block(number).repeat(64);
        let mut written = 0;
        while hog.write(written << 18, piece(written + 1)).await.is_ok() {
            written += 1;
            assert!(written < 256, "the drives never filled");
        }
        assert!(written > 0);
        drop(hog);
        // A takeover by another node must find room for the tail too.
        let reader = cluster.server(1).open("disk").await.unwrap();
        assert_eq!(read_number(&reader, (written - 1) << 18).await, written);
        drop(reader);
        cluster.server(2).execute("disk", DiskCommand::Delete { with_snapshots: false }).await.unwrap();
    });
}

#[test]
fn answered_writes_are_not_given_up_for_a_delete_that_never_happens() {
    Cluster::simulate(1, Layout { cache_size: 256 << 20, ..Layout::of(3) }, async |cluster| {
        execute(&cluster, "disk", DiskCommand::Create { size: SIZE, cache: CacheMode::Writeback }).await;
        let export = reserve_at(&cluster, "disk", 0).await;
        let (hog, rt) = (cluster.server(0).open(&export).await.unwrap(), cluster.rt());
        let drives: Vec<_> = (0..3).map(|index| cluster.machine(index).drive()).collect();
        drives.iter().for_each(|drive| drive.set_capacity(drive.used_space()));
        let mut written = 0;
        loop {
            // After a flush, the first write is saved before it is answered.
            hog.zero(SIZE - SLOT, SLOT).await.unwrap();
            hog.write(written << 18, block(written + 1).repeat(64)).await.unwrap();
            written += 1;
            assert!(written < 256, "the drives never filled");
            if rt.timeout(secs(1), hog.flush()).await.is_err() {
                break;
            }
        }
        drop(hog);
        let (server, delete) = (cluster.server(0), DiskCommand::Delete { with_snapshots: false });
        // By way of another node, so that the gateway carries on with it when its sender has given up.
        assert!(rt.timeout(secs(1), cluster.server(1).execute("disk", delete)).await.is_err());
        cluster.sleep(secs(10)).await;
        drives.iter().for_each(|drive| drive.mend());
        cluster.sleep(secs(10)).await;
        let guest = server.open(&export).await.unwrap();
        assert_eq!(read_number(&guest, (written - 1) << 18).await, written);
    });
}

/// The guest's last 8 MiB are in the log, and the stores have no room for them. Reads what the snapshot has.
fn read_when_full(rolls_back: bool) -> Result<Vec<u8>, IoError> {
    Cluster::simulate(0, Layout { cache_size: 256 << 20, ..Layout::of(3) }, async |cluster| {
        let guest = create(&cluster, "disk", CacheMode::Writethrough, 0).await;
        guest.write(0, block(1)).await.unwrap();
        snapshot(&cluster, "disk", "good").await;
        cluster.sleep(QUIET).await;
        for nth in 0..512 {
            guest.write(SLOT + nth * 4 * BLOCK as u64, block(2).repeat(4)).await.unwrap();
        }
        for drive in cluster.nodes().map(|node| cluster.machine(node).drive()) {
            drive.set_capacity(drive.used_space() + (1 << 20));
        }
        cluster.sleep(QUIET).await;
        drop(guest);
        if rolls_back {
            execute(&cluster, "disk", DiskCommand::Rollback { snapshot: "good".into() }).await;
        }
        cluster.sleep(secs(120)).await;
        open(&cluster, "disk").await.read(0, BLOCK).await
    })
}

// Known issue: bug 47.
#[test]
#[should_panic(expected = "left: Err(NoSpace)")]
fn a_disk_that_is_rolled_back_while_the_drives_are_full_can_be_read() {
    assert_eq!(read_when_full(true).map(|bytes| bytes == block(1)), Ok(true));
}

#[test]
fn a_disk_can_be_read_while_the_drives_are_full() {
    assert_eq!(read_when_full(false).map(|bytes| bytes == block(1)), Ok(true));
}

/// A fence's answer lists every record, so a tail that outgrew a message could never be taken over.
#[test]
fn a_disk_can_be_taken_over_after_very_many_refused_deletes_in_a_full_cluster() {
    // A 64th of the real limits, so that it takes 12,000 refusals and not 64 times as many.
    let bounds =
        Bounds { message_bytes: 256 << 10, batch_bytes: 32 << 10, pending_commands: 512, ..Bounds::STANDARD };
    let layout = Layout { bounds, drives: 1, cache_size: 256 << 20, ..Layout::of(6) };
    Cluster::simulate(1, layout, async |cluster| {
        let (gateway, guest) =
            (cluster.server(0), create(&cluster, "disk", CacheMode::Writethrough, 0).await);
        // The drives for objects are full. Those for logs are not, so writes are still saved.
        let drives: Vec<_> =
            cluster.nodes().map(|node| cluster.machine(node).mounted("/drives/0").unwrap()).collect();
        drives.iter().for_each(|drive| drive.set_capacity(drive.used_space()));
        for number in 0..2048 {
            guest.write(number % 256 * SLOT + number / 256 * BLOCK as u64, block(number + 1)).await.unwrap();
        }
        cluster.sleep(secs(10)).await;

        let mut refused = 0;
        while refused < 12_000 {
            let delete = gateway.execute("disk", DiskCommand::Delete { with_snapshots: false });
            match cluster.rt().timeout(secs(5), delete).await {
                Ok(Err(Error::Refused(Refusal::InUse { .. }))) => refused += 1,
                // The bound has been met.
                _ => break,
            }
        }
        assert!(refused >= 500, "only {refused} deletes were refused");

        drop(guest);
        cluster.machine(0).kill();
        cluster.start(0);
        drives.iter().for_each(|drive| drive.set_capacity(1 << 40));
        cluster.sleep(secs(10)).await;
        let guest = cluster.server(1).open("disk").await.expect("every node runs and has room");
        assert_eq!(read_number(&guest, 0).await, 1);
    });
}
