//! Keepers whose drives are full.

use kelpie_front::{CacheMode, DiskCommand, Refusal};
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
        let (hog, rt) = (create(&cluster, "disk", CacheMode::Writeback, 0).await, cluster.rt());
        let drives: Vec<_> = (0..3).map(|index| cluster.machine(index).drive()).collect();
        drives.iter().for_each(|drive| drive.set_capacity(drive.used_space()));
        let mut written = 0;
        loop {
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
        // Either outcome is right for the delete, but there is none in between.
        match server.open("disk").await {
            Ok(guest) => assert_eq!(read_number(&guest, (written - 1) << 18).await, written),
            Err(error) => assert_eq!(error, Refusal::NoSuchDisk.into()),
        }
    });
}
