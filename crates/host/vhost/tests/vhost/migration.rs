//! A guest that passes to another QEMU, while its nodes go and return at the worst moments.

use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Duration;

use kelpie_node_api::{Error, IoError};
use kelpie_ramdisk::{Call, RamDisk, RamDisks};
use tokio::time::timeout;

use crate::driver::*;
use crate::{Node, SIZE, idle, run};

/// A guest that has been served, and another node with its socket for the same disk.
pub async fn prepare(node: &Node) -> (Driver, PathBuf, (Node, PathBuf)) {
    let socket = node.socket("disk");
    let mut source = Driver::boot(&socket).await;
    assert_eq!(source.ask(IN, 0, 512).await, OK);
    let other = Node::start(&node.disks);
    let destination = other.socket("disk");
    (source, socket, (other, destination))
}

pub async fn ask_in_time(guest: &mut Driver, kind: u32, length: u64) -> u8 {
    let answer = timeout(Duration::from_secs(30), guest.ask(kind, 0, length)).await;
    answer.expect("a request has waited for over 30 s")
}

pub async fn assert_served(guest: &mut Driver) {
    assert_eq!([ask_in_time(guest, IN, 512).await, ask_in_time(guest, OUT, 512).await], [OK; 2]);
}

pub async fn assert_refused(guest: &mut Driver, disk: &RamDisk) {
    let before = disk.calls();
    for (kind, length) in [(OUT, 512), (IN, 512), (FLUSH, 0)] {
        assert_eq!(ask_in_time(guest, kind, length).await, IOERR);
    }
    assert_eq!(disk.calls(), before, "it was served");
}

/// In a new QEMU.
pub async fn arrive(guest: &Driver, socket: &Path) -> Driver {
    let mut copy = guest.copy();
    copy.plug_in(socket).await;
    copy
}

/// Answers go out of order, and QEMU tells the destination only to carry on from an index.
#[test]
fn a_migration_cannot_end_while_a_request_waits_for_the_sources_node_and_runs_no_answered_one_again() {
    run(async |mut node, disk| {
        let (mut source, _, (_other, there)) = prepare(&node).await;
        source.start_logging().await;
        disk.hold(0..512);
        source.submit(0, OUT, 0, 512);
        source.submit(3, OUT, 8, 512);
        assert_eq!(source.answer().await.0, 3);
        node.kill().await;
        disk.hold(0..0);

        let calls = disk.calls().len();
        let comeback = async {
            idle().await;
            assert_eq!(source.used_index(), 2);
            node.restart();
        };
        let stop = async { (source.stop_ring().await, source.used_index()) };
        assert_eq!(tokio::join!(stop, comeback).0, (3, 3));
        let mut destination = arrive(&source, &there).await;
        assert_eq!(destination.answer().await, (0, OK, 1));
        assert_eq!(destination.ask(FLUSH, 0, 0).await, OK);
        assert_eq!(disk.calls()[calls..], [Call::Write { offset: 0, length: 512 }]);
    });
}

#[test]
fn a_migration_outlives_a_restart_of_the_sources_node_before_its_end_or_at_it() {
    for is_back_in_time in [true, false] {
        run(async |mut node, _| {
            let (mut source, _, (_other, there)) = prepare(&node).await;
            let log = source.start_logging().await;
            assert_eq!([source.ask(OUT, 0, 512).await, source.ask(IN, 0, 4096).await], [OK; 2]);
            node.kill().await;
            if is_back_in_time {
                node.restart();
            }
            source.stop_ring().await;
            assert!(log.read().contains(&DATA), "the destination will never get this page");
            assert_served(&mut arrive(&source, &there).await).await;
        });
    }
}

#[test]
fn a_migration_outlives_a_crash_of_the_destinations_node_as_the_guest_arrives() {
    [false, true].into_iter().for_each(arrives_across_a_crash);
}

fn arrives_across_a_crash(has_ring_started: bool) {
    run(async |node, _| {
        let (mut source, _, (mut other, there)) = prepare(&node).await;
        source.start_logging().await;
        source.stop_ring().await;
        let mut destination = source.copy();
        destination.make_device(&there).await;
        if has_ring_started {
            destination.start_ring().await;
        }
        other.kill().await;
        if !has_ring_started {
            destination.start_ring().await;
        }
        destination.submit(0, IN, 0, 512);
        idle().await;
        other.restart();
        assert_eq!(destination.answer().await.1, OK);
    });
}

/// Until QEMU starts the second ring, only its stamp tells this guest from one that boots.
#[test]
fn a_guest_arrives_with_the_first_ever_request_of_its_first_ring_waiting() {
    for (is_stale, status) in [(false, OK), (true, IOERR)] {
        run(async |node, disk| {
            let mut source = Driver::boot(&node.socket("disk")).await;
            let mut second = source.second_ring().await;
            assert_eq!(second.ask(IN, 0, 512).await, OK);
            source.stop_ring().await;
            second.stop_ring().await;
            source.submit(0, OUT, 0, 512);
            let (other, mut destination) = (Node::start(&node.disks), source.copy());
            if is_stale {
                source.resume().await;
                assert_eq!(source.answer().await.1, OK);
            }

            let calls = disk.calls();
            destination.plug_in(&other.socket("disk")).await;
            assert_eq!(destination.answer().await.1, status);
            assert_eq!(destination.second_ring_after(1).await.ask(IN, 0, 512).await, status);
            assert_eq!(disk.calls() == calls, is_stale);
        });
    }
}

#[test]
fn a_guest_that_reads_and_resets_its_device_while_it_migrates_has_every_page_even_if_its_node_was_lost() {
    for (request, is_node_lost) in [(IN, true), (GET_ID, true), (OUT, true), (IN, false)] {
        run(async |mut node, _| {
            let (mut source, _, (_other, there)) = prepare(&node).await;
            let log = source.start_logging().await;
            assert_eq!(source.ask(request, 0, 4096).await, OK);
            if is_node_lost {
                node.kill().await;
            }
            source.suspend().await;
            assert_eq!(log.read().contains(&DATA), request != OUT);
            assert_served(&mut arrive(&source, &there).await).await;
        });
    }
}

/// A guest reads during a migration that is cancelled, and is later paused and ended. Its VM then boots.
#[test]
fn a_vm_boots_anywhere_after_a_cancelled_migration_whenever_the_sources_node_restarted() {
    for (restarts_at, boots_there) in [(None, true), (Some(0), true), (Some(1), true), (Some(1), false)] {
        run(async |mut node, _| {
            let (mut source, socket, (_other, there)) = prepare(&node).await;
            source.start_logging().await;
            assert_eq!(source.ask(IN, 0, 4096).await, OK);
            for step in 0..2 {
                if restarts_at == Some(step) {
                    node.kill().await;
                    node.restart();
                }
                source.stop_logging().await;
            }
            assert_eq!(source.ask(IN, 0, 512).await, OK);
            source.suspend().await;
            if boots_there {
                node.kill().await;
            }
            drop(source);
            assert_served(&mut Driver::boot(if boots_there { &there } else { &socket }).await).await;
        });
    }
}

#[test]
fn a_vm_boots_anywhere_after_its_qemu_was_killed_during_a_migration_or_a_live_save() {
    for is_migrating in [false, true] {
        run(async |node, _| {
            let (mut source, socket, (_other, there)) = prepare(&node).await;
            source.start_logging().await;
            assert_eq!(source.ask(IN, 0, 4096).await, OK);
            drop(source);
            assert_served(&mut Driver::boot(if is_migrating { &there } else { &socket }).await).await;
        });
    }
}

#[test]
fn a_page_is_logged_in_the_migration_after_a_cancelled_one() {
    run(async |mut node, _| {
        let (mut source, ..) = prepare(&node).await;
        source.start_logging().await;
        assert_eq!(source.ask(IN, 0, 4096).await, OK);
        source.stop_logging().await;
        let log = source.start_logging().await;
        assert_eq!(source.ask(IN, 0, 4096).await, OK);
        node.kill().await;
        source.suspend().await;
        assert!(log.read().contains(&DATA));
    });
}

#[test]
fn a_read_that_was_taken_before_the_migration_began_is_logged() {
    run(async |node, disk| {
        let (mut source, ..) = prepare(&node).await;
        disk.hold(0..512);
        let calls = disk.calls().len();
        source.submit(0, IN, 0, 512);
        disk.until_calls(|all| all.len() > calls).await;
        let log = source.start_logging().await;
        disk.refuse_clients(Some(Error::Unavailable));
        disk.hold(0..0);
        assert_eq!(source.answer().await.1, OK);
        assert!(log.read().contains(&DATA));
    });
}

/// When a guest is resumed during a migration, QEMU asks for logging and starts every ring before it sends the new log.
#[test]
fn a_read_that_is_waiting_when_the_ring_starts_waits_for_the_log() {
    run(async |node, _| {
        let (mut source, ..) = prepare(&node).await;
        source.start_logging().await;
        source.stop_ring().await;
        source.submit(0, IN, 0, 4096);
        source.start_ring().await;
        idle().await;
        assert_eq!(source.used_index(), 1, "the read was answered with no log to note its page in");
        let log = source.start_logging().await;
        assert_eq!(source.answer().await.1, OK);
        source.stop_ring().await;
        assert_eq!(log.read(), [USED, STATUSES, DATA]);
    });
}

#[test]
fn the_old_qemu_gets_only_errors_once_its_part_has_ended() {
    run(async |mut node, disk| {
        let (mut source, _, (_other, there)) = prepare(&node).await;
        source.start_logging().await;
        source.stop_ring().await;
        source.put(DATA, b"second");
        source.submit(0, OUT, 0, 512);
        let mut destination = arrive(&source, &there).await;
        assert_eq!(destination.answer().await.1, OK);
        destination.put(DATA, b"third!");
        assert_eq!(destination.ask(OUT, 0, 512).await, OK);

        disk.refuse_clients(Some(kelpie_node_api::Refusal::ExportEnded.into()));
        disk.fail(0..1, IoError::Fenced);
        source.resume().await;
        assert_eq!(source.answer().await.1, IOERR);
        disk.refuse_clients(None);
        disk.fail(0..0, IoError::Fenced);
        node.kill().await;
        node.restart();
        source.reset_device().await;
        assert_refused(&mut source, &disk).await;
        assert_eq!(disk.contents(0, 6), b"third!");
        assert_eq!(destination.ask(IN, 0, 512).await, OK);
    });
}

#[test]
fn a_vm_that_has_yet_to_run_when_its_node_restarts_boots_where_the_last_did_not() {
    [false, true].into_iter().for_each(boots_after_a_restart);
}

fn boots_after_a_restart(is_reset: bool) {
    run(async |node, _| {
        let (last, _, (mut other, there)) = prepare(&node).await;
        let mut new = last.copy();
        new.clear_ring();
        drop(last);
        new.make_device(&there).await;
        other.kill().await;
        other.restart();
        new.start_ring().await;
        // The firmware starts the rings of a disk that it doesn't read, and the kernel then resets the device.
        if is_reset {
            new.reset_device().await;
        }
        assert_served(&mut new).await;
    });
}

#[test]
fn a_guest_migrates_with_its_snapshot_and_never_to_a_later_one_of_that_name() {
    run(async |node, _| {
        let mut source = Driver::boot(&node.socket("disk@snap")).await;
        assert_eq!(source.ask(IN, 0, 512).await, OK);
        source.start_logging().await;
        source.stop_ring().await;
        let others = [(); 2].map(|()| Node::start(&node.disks));
        assert_eq!(arrive(&source, &others[0].socket("disk@snap")).await.ask(IN, 0, 512).await, OK);
        node.disks.add("disk@snap", SIZE);
        assert_eq!(arrive(&source, &others[1].socket("disk@snap")).await.ask(IN, 0, 512).await, IOERR);
    });
}

/// No guest is held, so none can have one disk written for it and then have to go back for the other's sake.
#[test]
fn a_guest_with_two_disks_arrives_although_one_sources_node_is_away() {
    run(async |node, _| {
        let second_disks = Rc::new(RamDisks::default());
        second_disks.add("disk", SIZE);
        let mut second_node = Node::start(&second_disks);
        let (mut first, _, (_other, first_there)) = prepare(&node).await;
        let (second, _, (_second_other, second_there)) = prepare(&second_node).await;
        first.stop_ring().await;
        first.submit(0, OUT, 0, 512);
        second_node.kill().await;
        second.stop_ring().await;

        assert_eq!(arrive(&first, &first_there).await.answer().await.1, OK);
        assert_served(&mut arrive(&second, &second_there).await).await;
    });
}

/// The relay can't tell how much of its data came before it failed.
#[test]
fn the_buffer_of_a_read_that_fails_is_logged() {
    run(async |node, disk| {
        let (mut source, ..) = prepare(&node).await;
        let log = source.start_logging().await;
        disk.fail(0..1, IoError::NoSpace);
        assert_eq!(source.ask(IN, 0, 4096).await, IOERR);
        assert!(log.read().contains(&DATA));
    });
}
