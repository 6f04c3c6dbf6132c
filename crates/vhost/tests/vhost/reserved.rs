//! A reservation's socket: who is vouched for after a loss, and waiting out an outage.

use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Duration;

use kelpie_front::{Error, IoError, OutagePolicy};
use kelpie_ramdisk::RamDisk;
use kelpie_vhost::{Target, serve_client};
use tokio::net::UnixListener;
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};

use crate::driver::*;
use crate::{MIB, Node, SIZE, run};

const EXPORT: &str = "_reserved";

fn listen(node: &Node, outage: OutagePolicy) -> (PathBuf, Rc<RamDisk>) {
    let (disk, path) = (node.disks.add(EXPORT, SIZE), node.folder.path().join("own"));
    let (listener, disks) = (UnixListener::bind(&path).unwrap(), node.disks.clone());
    let target = Target { name: "vm".into(), export: EXPORT.into(), outage };
    spawn_local(async move {
        loop {
            let (stream, _) = listener.accept().await.unwrap();
            serve_client(disks.clone(), target.clone(), stream, std::future::pending::<()>()).await;
        }
    });
    (path, disk)
}

/// A guest that has been told of a write which is then lost.
async fn lose_a_write(socket: &Path, disk: &RamDisk) -> Driver {
    disk.claim_writeback();
    let mut driver = Driver::boot(socket).await;
    // No flush can finish.
    disk.hold(0..1);
    assert_eq!(driver.ask(OUT, 8, 512).await, OK);
    disk.fail(0..SIZE, IoError::WritesLost);
    disk.hold(0..0);
    assert_eq!(driver.ask(FLUSH, 0, 0).await, IOERR);
    driver
}

#[test]
fn a_loss_is_forgiven_to_a_new_qemu_but_not_for_a_reset_of_the_device() {
    run(async |node, _| {
        let (socket, disk) = listen(&node, OutagePolicy::Fail);
        let mut driver = lose_a_write(&socket, &disk).await;
        driver.reset_device().await;
        assert_eq!(driver.ask(FLUSH, 0, 0).await, IOERR);
        drop(driver);

        // It was reset while its node was away.
        assert_eq!(Driver::start(&socket).await.ask(FLUSH, 0, 0).await, IOERR);
        assert_eq!(Driver::boot(&socket).await.ask(FLUSH, 0, 0).await, OK);
    });
}

#[test]
fn a_loss_follows_a_guest_that_is_saved_even_into_a_new_reservation() {
    run(async |node, _| {
        let (socket, disk) = listen(&node, OutagePolicy::Fail);
        let driver = lose_a_write(&socket, &disk).await;
        driver.stop_ring().await;
        let mut restored = driver.copy();
        drop(driver);
        disk.fail(0..0, IoError::WritesLost);
        restored.plug_in(&socket).await;
        assert_eq!(restored.ask(FLUSH, 0, 0).await, IOERR);
    });
}

#[test]
fn a_loss_is_forgiven_only_if_none_of_the_guests_rings_has_been_used() {
    for (answered, status) in [(0, Some(OK)), (5, None)] {
        run(async |node, _| {
            let (socket, disk) = listen(&node, OutagePolicy::Fail);
            disk.fail(0..SIZE, IoError::WritesLost);
            let mut first = Driver::boot(&socket).await;
            let mut second = first.second_ring_after(answered).await;
            tokio::time::pause();
            for ring in [&mut first, &mut second] {
                assert_eq!(timeout(Duration::from_secs(60), ring.ask(FLUSH, 0, 0)).await.ok(), status);
            }
        });
    }
}

#[test]
fn requests_wait_for_as_long_as_it_takes_before_the_disk_is_attached_and_after() {
    run(async |node, _| {
        let (socket, disk) = listen(&node, OutagePolicy::Wait);
        disk.claim_to_wait();
        disk.refuse_clients(Some(Error::Unavailable));
        disk.hold(0..SIZE);
        let mut driver = Driver::start(&socket).await;
        tokio::time::pause();
        // More than fit at once.
        (0..20).for_each(|index| driver.submit(3 * index, IN, 0, 2 * MIB));
        sleep(Duration::from_secs(100)).await;
        disk.refuse_clients(None);
        sleep(Duration::from_secs(100)).await;
        assert_eq!((disk.clients(), driver.used_index()), (1, 0));
        disk.hold(0..0);
        for _ in 0..20 {
            assert_eq!(driver.answer().await.1, OK);
        }
    });
}
