//! Restarts, pauses, migration, and the folder of sockets.

use std::fs;
use std::time::Duration;

use kelpie_front::{Error, IoError, Refusal};
use kelpie_ramdisk::Call;
use kelpie_vhost::{Folder, FolderError, socket_path};
use tokio::io::AsyncReadExt;
use tokio::net::UnixStream;
use tokio::time::timeout;
use vhost::VhostBackend;
use vhost::vhost_user::Frontend;

use crate::driver::*;
use crate::{SIZE, run, until};

fn write_at(sector: u64) -> Call {
    Call::Write { offset: sector * 512, length: 512, fua: false }
}

#[test]
fn a_restart_runs_exactly_the_unanswered_requests_in_their_order() {
    run(async |mut node, disk| {
        let socket = node.socket("disk").await;
        let mut driver = Driver::start(&socket).await;
        disk.hold(0..1024);
        for (head, sector) in [(30, 1), (3, 10), (9, 0), (6, 11)] {
            driver.submit(head, OUT, sector, 512);
        }
        assert_eq!([driver.answer().await, driver.answer().await], [(3, OK, 1), (6, OK, 1)]);
        node.kill().await;
        disk.until_clients(0).await;
        disk.hold(0..0);
        driver.submit(3, OUT, 12, 512);

        node.restart(&socket).await;
        driver.connect(&socket).await;
        driver.start_ring().await;
        for head in [30, 9, 3] {
            assert_eq!(driver.answer().await, (head, OK, 1));
        }
        assert_eq!(driver.stop_ring().await, 5);
        assert_eq!(disk.calls()[4..], [1, 0, 12].map(write_at));
    });
}

#[test]
fn a_guest_that_reconnects_in_an_outage_has_its_requests_timed() {
    run(async |mut node, disk| {
        let socket = node.socket("disk").await;
        let mut driver = Driver::start(&socket).await;
        disk.hold(0..1);
        driver.submit(0, OUT, 0, 512);
        disk.until_calls(|calls| calls.len() == 1).await;
        node.kill().await;
        disk.until_clients(0).await;
        disk.hold(0..0);
        driver.submit(3, IN, 8, 512);

        disk.refuse_clients(Some(Error::Unavailable));
        node.restart(&socket).await;
        driver.connect(&socket).await;
        let began = tokio::time::Instant::now();
        driver.start_ring().await;
        tokio::time::pause();
        let paused = tokio::time::Instant::now();
        assert_eq!([driver.answer().await, driver.answer().await], [(0, IOERR, 1), (3, IOERR, 1)]);
        assert!(began.elapsed().as_secs() >= 25 && paused.elapsed().as_secs() <= 27);

        driver.submit(0, OUT, 16, 512);
        tokio::time::sleep(std::time::Duration::from_secs(24)).await;
        disk.refuse_clients(None);
        assert_eq!(driver.answer().await, (0, OK, 1));
        assert_eq!(disk.calls(), [0, 16].map(write_at));
    });
}

#[test]
fn a_size_is_told_only_if_it_can_be_found() {
    run(async |node, disk| {
        let socket = node.socket("disk").await;
        assert_eq!(read_capacity(&node.socket("nothing").await).await, None);
        disk.refuse_clients(Some(Error::Unavailable));
        assert_eq!(read_capacity(&socket).await, None);
        disk.refuse_clients(None);
        assert_eq!(read_capacity(&socket).await, Some(SIZE / 512));
    });
}

#[test]
fn a_node_that_is_shutting_down_leaves_requests_to_its_next_life() {
    run(async |node, disk| {
        let socket = node.socket("disk").await;
        let mut driver = Driver::start(&socket).await;
        disk.fail(0..1, IoError::ShuttingDown);
        driver.submit(0, OUT, 0, 512);
        disk.until_calls(|calls| calls.len() == 1).await;
        disk.until_clients(0).await;
        assert_eq!(driver.used_index(), 0);
        disk.fail(0..0, IoError::ShuttingDown);
        driver.connect(&socket).await;
        driver.start_ring().await;
        assert_eq!(driver.answer().await, (0, OK, 1));
    });
}

#[test]
fn a_pause_waits_for_requests_and_keeps_the_disk() {
    run(async |node, disk| {
        let mut driver = Driver::start(&node.socket("disk").await).await;
        disk.hold(0..1);
        driver.submit(0, OUT, 0, 512);
        disk.until_calls(|calls| calls.len() == 1).await;
        let stop = async { (driver.stop_ring().await, driver.used_index()) };
        let release = async {
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
            disk.hold(0..0);
        };
        assert_eq!(tokio::join!(stop, release).0, (1, 1));
        assert_eq!(disk.clients(), 1);
        drop(driver);
        disk.until_clients(0).await;
    });
}

#[test]
fn migration_logs_written_pages_then_saves_and_lets_go() {
    run(async |node, disk| {
        let mut driver = Driver::start(&node.migratable_socket()).await;
        let log = driver.start_logging().await;
        assert_eq!(driver.ask(IN, 0, 4096 + 512).await, OK);
        driver.stop_ring().await;
        assert_eq!((disk.clients(), disk.calls().last()), (0, Some(&Call::Flush)));

        assert_eq!(log.read(), [USED, STATUSES, DATA, DATA + 4096]);

        // The migration failed, and the guest carries on here.
        driver.resume().await;
        assert_eq!(driver.ask(OUT, 0, 512).await, OK);
    });
}

#[test]
fn a_guest_waits_for_the_cluster_but_not_for_a_disk_in_use() {
    run(async |node, disk| {
        disk.refuse_clients(Some(Error::Unavailable));
        let mut driver = Driver::start(&node.socket("disk").await).await;
        driver.submit(0, OUT, 0, 512);
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        assert_eq!(driver.used_index(), 0);

        disk.refuse_clients(Some(Refusal::InUse { node: "n1".into() }.into()));
        assert_eq!(driver.answer().await.1, IOERR);
        disk.refuse_clients(None);
        assert_eq!((driver.ask(OUT, 0, 512).await, disk.clients()), (IOERR, 0));
    });
}

#[test]
fn the_folder_follows_its_files() {
    run(async |node, _| {
        assert!(matches!(Folder::open(node.folder.path()), Err(FolderError::InUse(_))));
        let notes = socket_path(node.folder.path(), "notes");
        fs::write(&notes, "precious").unwrap();
        let socket = node.socket("disk").await;
        assert_eq!(fs::read(notes).unwrap(), b"precious");

        let mut first = Driver::start(&socket).await;
        assert_eq!(UnixStream::connect(&socket).await.unwrap().read(&mut [0]).await.unwrap(), 0);
        fs::remove_file(&socket).unwrap();
        let mut second = Driver::start(&node.socket("disk").await).await;
        assert_eq!((first.ask(FLUSH, 0, 0).await, second.ask(FLUSH, 0, 0).await), (OK, OK));
    });
}

/// QEMU connects before it sets up its guest's memory, and makes its handshake afterwards.
#[test]
fn a_qemu_that_was_only_slow_to_start_is_no_longer_reported_once_it_has_spoken() {
    run(async |node, disk| {
        let frontend = Frontend::connect(node.socket("disk").await, 1).unwrap();
        until(|| disk.has_silent_qemu()).await;
        let greet = move || frontend.get_features().map(|_| frontend);
        let _connected = tokio::task::spawn_blocking(greet).await.unwrap().unwrap();
        let withdrawn = timeout(Duration::from_secs(60), until(|| !disk.has_silent_qemu()));
        withdrawn.await.expect("a QEMU that has made its handshake is still reported as silent");
    });
}

#[test]
fn only_the_flush_that_follows_a_qemus_death_is_exempt_from_the_disks_limits() {
    run(async |node, disk| {
        disk.claim_writeback();
        // No flush succeeds, so the write stays unsaved however long this takes.
        disk.fail(0..512, IoError::TimedOut);
        let mut driver = Driver::boot(&node.migratable_socket()).await;
        assert_eq!(driver.ask(OUT, 8, 512).await, OK);
        disk.until_calls(|calls| calls.contains(&Call::Flush)).await;
        assert_eq!(driver.ask(FLUSH, 0, 0).await, IOERR);
        assert_eq!(disk.last_flushes(), 0, "a living guest has got round its limits");
        drop(driver);
        disk.until_clients(0).await;
        assert_eq!(disk.last_flushes(), 1, "the limits may keep the disk from the next QEMU");
    });
}
