//! A reservation's socket: who is vouched for after a loss, and waiting out an outage.

use std::os::unix::net::UnixListener;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Duration;

use kelpie_front::{Error, IoError, OutagePolicy};
use kelpie_ramdisk::{Call, RamDisk};
use kelpie_turns::GuardedListener;
use kelpie_vhost::{Target, serve_client};
use tokio::sync::Notify;
use tokio::task::{JoinHandle, spawn_local};
use tokio::time::{sleep, timeout};

use crate::driver::*;
use crate::{MIB, Node, SIZE, run};

const EXPORT: &str = "_reserved";

/// One life of the node that serves the socket.
struct Server {
    task: JoinHandle<()>,
    stop: Rc<Notify>,
}

impl Server {
    fn start(node: &Node, socket: &Path, outage: OutagePolicy) -> Self {
        let (listener, disks) = (UnixListener::bind(socket).unwrap(), node.disks.clone());
        listener.set_nonblocking(true).unwrap();
        let listener = GuardedListener::new(listener).unwrap();
        let target = Target {
            name: "vm".into(),
            export: EXPORT.into(),
            outage,
            note_tether: Some(Rc::new(|_| Ok(()))),
            freed_qemu: Rc::default(),
        };
        let stop = Rc::new(Notify::new());
        let stopping = stop.clone();
        let task = spawn_local(async move {
            let mut is_stopping = false;
            while !is_stopping {
                let stream = listener.accept().await.unwrap();
                let stop = async {
                    stopping.notified().await;
                    is_stopping = true;
                };
                serve_client(disks.clone(), target.clone(), stream, stop).await;
            }
        });
        Self { task, stop }
    }

    /// The next life finds that the reservation has had to assume a loss.
    async fn restart(self, node: &Node, socket: &Path, disk: &RamDisk, is_clean: bool) -> Self {
        if is_clean {
            self.stop.notify_one()
        } else {
            self.task.abort()
        }
        assert_eq!(self.task.await.is_ok(), is_clean);
        disk.until_clients(0).await;
        disk.hold(0..0);
        disk.fail(0..SIZE, IoError::WritesLost);
        std::fs::remove_file(socket).unwrap();
        Self::start(node, socket, OutagePolicy::Fail)
    }
}

fn reserve(node: &Node) -> (PathBuf, Rc<RamDisk>) {
    (node.folder.path().join("own"), node.disks.add(EXPORT, SIZE))
}

/// What `attach --force` comes to, once the VM has been stopped.
async fn reserve_anew(disk: &RamDisk) {
    disk.until_clients(0).await;
    disk.fail(0..0, IoError::WritesLost);
}

pub fn listen(node: &Node, outage: OutagePolicy) -> (PathBuf, Rc<RamDisk>) {
    let (socket, disk) = reserve(node);
    Server::start(node, &socket, outage);
    (socket, disk)
}

#[test]
fn a_guest_that_may_have_lost_writes_gets_errors_until_it_boots_in_a_new_reservation() {
    run(async |node, _| {
        let (socket, disk) = reserve(&node);
        let mut server = Server::start(&node, &socket, OutagePolicy::Fail);
        disk.claim_writeback();
        let mut driver = Driver::boot(&socket).await;
        // No flush can finish.
        disk.hold(0..1);
        assert_eq!(driver.ask(OUT, 8, 512).await, OK);
        for _ in 0..2 {
            server = server.restart(&node, &socket, &disk, false).await;
            driver.connect(&socket).await;
            driver.start_ring().await;
            assert_eq!([driver.ask(FLUSH, 0, 0).await, driver.ask(IN, 8, 512).await], [IOERR; 2]);
        }
        server.restart(&node, &socket, &disk, true).await;
        assert_eq!(Driver::boot(&socket).await.ask(IN, 8, 512).await, IOERR);
        reserve_anew(&disk).await;
        assert_eq!(Driver::boot(&socket).await.ask(IN, 8, 512).await, OK);
    });
}

#[test]
fn a_writeback_guest_carries_on_if_its_writes_were_saved() {
    run(async |node, _| {
        let (socket, disk) = reserve(&node);
        let mut server = Server::start(&node, &socket, OutagePolicy::Fail);
        disk.claim_writeback();
        let mut driver = Driver::boot(&socket).await;
        for saved_by in ["the guest", "a clean stop", "waiting"] {
            assert_eq!(driver.ask(OUT, 8, 512).await, OK);
            match saved_by {
                "the guest" => assert_eq!(driver.ask(FLUSH, 0, 0).await, OK),
                "waiting" => disk.until_calls(|calls| calls.last() == Some(&Call::Flush)).await,
                _ => {}
            }
            server = server.restart(&node, &socket, &disk, saved_by == "a clean stop").await;
            driver.connect(&socket).await;
            driver.start_ring().await;
            assert_eq!(driver.ask(IN, 8, 512).await, OK, "saved by {saved_by}");
        }
    });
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
fn a_loss_is_forgiven_neither_for_a_reset_of_the_device_nor_to_a_new_qemu() {
    run(async |node, _| {
        let (socket, disk) = listen(&node, OutagePolicy::Fail);
        let mut driver = lose_a_write(&socket, &disk).await;
        driver.reset_device().await;
        assert_eq!(driver.ask(FLUSH, 0, 0).await, IOERR);
        drop(driver);

        // It was reset while its node was away.
        assert_eq!(Driver::start(&socket).await.ask(FLUSH, 0, 0).await, IOERR);
        assert_eq!(Driver::boot(&socket).await.ask(FLUSH, 0, 0).await, IOERR);
        reserve_anew(&disk).await;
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
        restored.reset_device().await;
        assert_eq!(restored.ask(FLUSH, 0, 0).await, IOERR, "a suspend has hidden the loss");
        drop(restored);
        assert_eq!(Driver::boot(&socket).await.ask(FLUSH, 0, 0).await, OK);
    });
}

// Known issue: bug 732.
#[test]
#[should_panic(expected = "a VM that only boots gets errors")]
fn a_vm_that_has_yet_to_run_when_its_node_restarts_boots_where_the_last_lost_writes() {
    run(async |node, _| {
        let (socket, disk) = reserve(&node);
        let server = Server::start(&node, &socket, OutagePolicy::Fail);
        let mut last = lose_a_write(&socket, &disk).await;
        last.suspend().await;
        let mut new = last.copy();
        drop(last);
        reserve_anew(&disk).await;
        new.make_device(&socket).await;
        server.restart(&node, &socket, &disk, true).await;
        reserve_anew(&disk).await;
        new.connect(&socket).await;
        new.start_ring().await;
        assert_eq!(new.ask(IN, 0, 512).await, OK, "a VM that only boots gets errors");
    });
}

#[test]
fn a_guest_that_has_lost_writes_gets_errors_however_often_it_migrates() {
    run(async |node, _| {
        let (socket, disk) = listen(&node, OutagePolicy::Fail);
        let mut guest = lose_a_write(&socket, &disk).await;
        for hop in 1..=3 {
            let log = guest.start_logging().await;
            guest.stop_ring().await;
            let there = socket.with_extension(hop.to_string());
            Server::start(&node, &there, OutagePolicy::Fail);
            let mut arrived = guest.copy();
            arrived.plug_in(&there).await;
            arrived.submit(0, FLUSH, 0, 0);
            tokio::time::pause();
            let wait = Duration::from_secs(60);
            assert!(timeout(wait, arrived.answer()).await.is_err(), "it may lack pages");
            log.read();
            let answer = timeout(wait, arrived.answer()).await;
            assert_eq!(answer.ok().map(|answer| answer.1), Some(IOERR), "migration {hop}");
            tokio::time::resume();
            guest = arrived;
        }
    });
}

#[test]
fn a_guest_that_has_lost_writes_gets_errors_if_it_reboots_between_migrations() {
    run(async |node, _| {
        let (socket, disk) = listen(&node, OutagePolicy::Fail);
        let mut guest = lose_a_write(&socket, &disk).await;
        for hop in 1..=3 {
            let log = guest.start_logging().await;
            guest.stop_ring().await;
            log.read();
            let there = socket.with_extension(hop.to_string());
            Server::start(&node, &there, OutagePolicy::Fail);
            let mut arrived = guest.copy();
            arrived.plug_in(&there).await;
            arrived.submit(0, FLUSH, 0, 0);
            tokio::time::pause();
            let answer = timeout(Duration::from_secs(60), arrived.answer()).await;
            assert_eq!(answer.ok().map(|answer| answer.1), Some(IOERR), "migration {hop}");
            tokio::time::resume();

            disk.move_on();
            arrived.reset_device().await;
            assert_eq!(arrived.ask(FLUSH, 0, 0).await, IOERR);
            guest = arrived;
        }
    });
}

/// The log then lets a new QEMU in, but no guest that has only reset its device.
async fn end_a_guest_with_a_loss(socket: &Path, disk: &RamDisk) {
    lose_a_write(socket, disk).await.stop_ring().await;
    reserve_anew(disk).await;
}

/// The firmware starts the rings of a disk that it doesn't read, and the kernel then resets the device.
#[test]
fn a_qemu_is_still_new_after_a_restart_of_its_node_before_its_first_request() {
    run(async |node, _| {
        let (socket, disk) = reserve(&node);
        let server = Server::start(&node, &socket, OutagePolicy::Fail);
        end_a_guest_with_a_loss(&socket, &disk).await;
        let mut driver = Driver::boot(&socket).await;
        server.restart(&node, &socket, &disk, false).await;
        reserve_anew(&disk).await;
        driver.connect(&socket).await;
        driver.start_ring().await;
        driver.reset_device().await;
        assert_eq!(driver.ask(FLUSH, 0, 0).await, OK);
    });
}

#[test]
fn a_qemu_is_still_new_if_its_guest_has_only_had_errors_in_an_outage() {
    run(async |node, _| {
        let (socket, disk) = listen(&node, OutagePolicy::Fail);
        end_a_guest_with_a_loss(&socket, &disk).await;
        let mut driver = Driver::boot(&socket).await;
        disk.refuse_clients(Some(Error::Unavailable));
        tokio::time::pause();
        assert_eq!(driver.ask(IN, 0, 512).await, IOERR);
        tokio::time::resume();
        driver.reset_device().await;
        disk.refuse_clients(None);
        assert_eq!(driver.ask(FLUSH, 0, 0).await, OK);
    });
}

#[test]
fn a_loss_follows_a_guest_that_is_saved_while_it_is_suspended() {
    run(async |node, _| {
        let (socket, disk) = listen(&node, OutagePolicy::Fail);
        let mut driver = lose_a_write(&socket, &disk).await;
        driver.suspend().await;
        let mut moved = driver.copy();
        drop(driver);
        moved.plug_in(&socket).await;
        assert_eq!(moved.ask(FLUSH, 0, 0).await, IOERR, "its flush succeeded over a lost write");
    });
}

// Known issue: bug 112.
#[test]
#[should_panic(expected = "its flush succeeded over a lost write")]
fn a_loss_follows_a_guest_that_is_saved_while_it_is_suspended_even_into_a_new_reservation() {
    run(async |node, _| {
        let (socket, disk) = listen(&node, OutagePolicy::Fail);
        let mut driver = lose_a_write(&socket, &disk).await;
        driver.suspend().await;
        let mut restored = driver.copy();
        drop(driver);
        reserve_anew(&disk).await;
        restored.plug_in(&socket).await;
        assert_eq!(restored.ask(FLUSH, 0, 0).await, IOERR, "its flush succeeded over a lost write");
    });
}

// Known issue: bug 205.
#[test]
#[should_panic(expected = "a guest that has booted afresh still gets errors")]
fn a_guest_that_has_lost_writes_is_served_once_it_has_booted_again() {
    run(async |node, _| {
        let (socket, disk) = listen(&node, OutagePolicy::Fail);
        drop(lose_a_write(&socket, &disk).await);
        let status = Driver::boot(&socket).await.ask(IN, 0, 512).await;
        assert_eq!(status, OK, "a guest that has booted afresh still gets errors");
    });
}

/// It is let in, but its node dies before the disk has told it of the loss.
#[test]
fn a_restart_does_not_hide_a_loss_from_a_guest_that_has_just_woken_in_a_new_qemu() {
    run(async |node, _| {
        let (socket, disk) = reserve(&node);
        let server = Server::start(&node, &socket, OutagePolicy::Fail);
        disk.hold(0..SIZE);
        let mut woken = Driver::boot(&socket).await;
        woken.submit(0, IN, 0, 512);
        disk.until_calls(|calls| !calls.is_empty()).await;
        server.restart(&node, &socket, &disk, false).await;
        woken.connect(&socket).await;
        woken.start_ring().await;
        assert_eq!([woken.answer().await.1, woken.ask(FLUSH, 0, 0).await], [IOERR; 2]);
    });
}

#[test]
fn a_guest_is_taken_to_boot_only_if_none_of_its_rings_has_been_used() {
    for (answered, status) in [(0, Some(OK)), (5, None)] {
        run(async |node, _| {
            let (socket, disk) = listen(&node, OutagePolicy::Fail);
            end_a_guest_with_a_loss(&socket, &disk).await;
            let mut first = Driver::boot(&socket).await;
            let mut second = first.second_ring_after(answered).await;
            tokio::time::pause();
            for ring in [&mut first, &mut second] {
                assert_eq!(timeout(Duration::from_secs(60), ring.ask(FLUSH, 0, 0)).await.ok(), status);
            }
        });
    }
}

// Known issue: bug 296.
#[test]
#[should_panic(expected = "a stranded guest's request has waited for over 30 s")]
fn a_guest_that_arrives_without_a_hand_over_has_its_requests_answered_in_time() {
    run(async |node, _| {
        let (socket, disk) = listen(&node, OutagePolicy::Fail);
        end_a_guest_with_a_loss(&socket, &disk).await;
        let mut first = Driver::boot(&socket).await;
        let _second = first.second_ring_after(5).await;
        tokio::time::pause();
        let status = timeout(Duration::from_secs(30), first.ask(FLUSH, 0, 0)).await;
        assert_eq!(status.expect("a stranded guest's request has waited for over 30 s"), IOERR);
    });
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
