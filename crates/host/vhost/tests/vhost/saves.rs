//! A saved guest is served until its disk is written, and a copy that its relay never stopped never is.

use kelpie_node_api::{Error, Exports, IoError, Volume};

use crate::driver::*;
use crate::migration::{arrive, ask_in_time, assert_refused, assert_served, prepare};
use crate::{Node, SIZE, idle, run, until};

/// The heads that a guest's latest requests had. They decide whether its used ring has an entry to spare.
const PASTS: [fn(u16) -> Option<u16>; 3] =
    [|nth| (nth == 0).then_some(0), |nth| Some(u16::from(nth == 0)), |nth| Some(nth)];

async fn read_with_heads(guest: &mut Driver, past: fn(u16) -> Option<u16>) {
    const INDIRECT_TABLE: u64 = DATA + 4096;
    for head in (0..RING_SIZE).map_while(past) {
        let ((header, ..), status) = guest.prepare(head, IN, 0);
        guest.put_descriptors(
            INDIRECT_TABLE,
            &[(header, 16, NEXT, 1), (DATA, 4096, NEXT | WRITABLE, 2), status],
        );
        guest.offer(head, &[(INDIRECT_TABLE, 48, INDIRECT, 0)]);
        assert_eq!(guest.answer().await.1, OK);
    }
}

/// So is the guest of a QEMU that has lost an earlier release's node, and reconnects to this one's.
#[test]
fn a_copy_that_was_made_while_the_rings_ran_is_refused() {
    for past in PASTS {
        run(async |node, disk| {
            let (mut source, socket, (_other, there)) = prepare(&node).await;
            source.stop_ring().await;
            source.resume().await;
            source.start_logging().await;
            read_with_heads(&mut source, past).await;
            let mut without_its_pages = source.copy();

            source.stop_ring().await;
            let mut whole = source.copy();
            drop(source);
            without_its_pages.plug_in(&there).await;
            assert_refused(&mut without_its_pages, &disk).await;
            whole.plug_in(&socket).await;
            assert_served(&mut whole).await;
        });
    }
}

#[test]
fn a_saved_guest_is_restored_unless_it_has_written_since() {
    for past in PASTS {
        run(async |node, disk| {
            let (mut source, socket, (_other, there)) = prepare(&node).await;
            assert_served(&mut source).await;
            read_with_heads(&mut source, past).await;
            source.stop_ring().await;
            let mut stale = source.copy();
            source.resume().await;
            assert_eq!(source.ask(OUT, 0, 512).await, OK);
            source.stop_ring().await;
            let mut restored = source.copy();
            drop(source);

            stale.plug_in(&there).await;
            assert_refused(&mut stale, &disk).await;
            stale.reset_device().await;
            assert_refused(&mut stale, &disk).await;
            restored.plug_in(&socket).await;
            assert_served(&mut restored).await;
        });
    }
}

#[test]
fn a_guest_that_has_been_refused_is_refused_however_often_it_migrates() {
    run(async |node, disk| {
        let (mut source, socket, _) = prepare(&node).await;
        source.stop_ring().await;
        let mut guest = source.copy();
        source.resume().await;
        assert_served(&mut source).await;
        drop(source);
        for _ in 0..3 {
            guest.plug_in(&socket).await;
            assert_refused(&mut guest, &disk).await;
            guest.start_logging().await;
            guest.stop_ring().await;
            guest = guest.copy();
        }
    });
}

#[test]
fn a_guest_that_is_saved_in_an_outage_is_restored_after_its_node_has_stopped() {
    for (is_migrating, is_qemu_ended) in [(false, true), (true, true), (false, false)] {
        run(async |mut node, disk| {
            let (mut source, _, (_other, there)) = prepare(&node).await;
            assert_served(&mut source).await;
            disk.refuse_clients(Some(Error::Unavailable));
            if is_migrating {
                source.start_logging().await;
            }
            source.stop_ring().await;
            let saved = source.copy();
            if is_qemu_ended {
                drop(source);
                disk.until_clients(0).await;
            }
            node.kill().await;
            disk.refuse_clients(None);
            assert_served(&mut arrive(&saved, &there).await).await;
        });
    }
}

#[test]
fn a_guest_that_was_saved_in_an_outage_is_refused_once_another_has_written() {
    run(async |node, disk| {
        let (source, socket, (_other, there)) = prepare(&node).await;
        disk.refuse_clients(Some(Error::Unavailable));
        source.stop_ring().await;
        let stale = source.copy();
        drop(source);
        disk.refuse_clients(None);
        assert_served(&mut Driver::boot(&socket).await).await;
        assert_refused(&mut arrive(&stale, &there).await, &disk).await;
    });
}

#[test]
fn a_restored_guest_is_refused_if_its_disk_is_written_while_its_node_is_away() {
    run(async |node, disk| {
        let (source, socket, (mut other, there)) = prepare(&node).await;
        source.stop_ring().await;
        let mut restored = arrive(&source, &there).await;
        assert_eq!(restored.ask(IN, 0, 512).await, OK);
        other.kill().await;
        drop(source);
        assert_served(&mut Driver::boot(&socket).await).await;
        other.restart();
        assert_refused(&mut restored, &disk).await;
    });
}

#[test]
fn a_guest_that_is_saved_even_without_its_node_is_refused_if_its_disk_has_lost_its_last_write() {
    for (past, is_lost) in PASTS.into_iter().flat_map(|past| [(past, false), (past, true)]) {
        run(async |mut node, disk| {
            let (mut source, _, (_other, there)) = prepare(&node).await;
            assert_served(&mut source).await;
            let restore = disk.back_up();
            assert_served(&mut source).await;
            read_with_heads(&mut source, past).await;
            node.kill().await;
            source.stop_ring().await;
            if is_lost {
                restore();
                assert_refused(&mut arrive(&source, &there).await, &disk).await;
            } else {
                assert_served(&mut arrive(&source, &there).await).await;
            }
        });
    }
}

#[test]
fn a_guest_that_runs_on_while_its_disk_goes_back_is_refused() {
    run(async |mut node, disk| {
        let (mut guest, ..) = prepare(&node).await;
        let restore = disk.back_up();
        assert_served(&mut guest).await;
        node.kill().await;
        restore();
        node.restart();
        assert_refused(&mut guest, &disk).await;
    });
}

#[test]
fn a_guest_whose_only_write_failed_is_restored() {
    run(async |node, disk| {
        let (mut source, _, (_other, there)) = prepare(&node).await;
        disk.fail(0..1, IoError::NoSpace);
        assert_eq!(source.ask(OUT, 0, 512).await, IOERR);
        disk.fail(0..0, IoError::NoSpace);
        idle().await;
        source.stop_ring().await;
        assert_served(&mut arrive(&source, &there).await).await;
    });
}

#[test]
fn a_vm_boots_again_after_a_quick_pause_during_a_save_that_was_cancelled() {
    run(async |node, disk| {
        let (mut source, socket, _) = prepare(&node).await;
        source.start_logging().await;
        assert_eq!(source.ask(IN, 0, 4096).await, OK);
        disk.refuse_clients(Some(Error::Unavailable));
        source.stop_ring().await;
        source.start_ring().await;
        disk.refuse_clients(None);
        source.start_logging().await;
        source.stop_logging().await;
        assert_eq!(source.ask(IN, 0, 512).await, OK);
        source.suspend().await;
        drop(source);
        assert_served(&mut Driver::boot(&socket).await).await;
    });
}

#[test]
fn a_guest_is_taken_to_boot_only_if_none_of_its_rings_has_been_used_and_is_answered_either_way() {
    for (answered, status) in [(0, OK), (5, IOERR)] {
        run(async |node, _| {
            let mut first = Driver::boot(&node.socket("disk")).await;
            let mut second = first.second_ring_after(answered).await;
            for ring in [&mut first, &mut second] {
                assert_eq!(ask_in_time(ring, FLUSH, 0).await, status);
            }
        });
    }
}

#[test]
fn a_guest_that_was_saved_while_it_was_suspended_is_refused_once_another_has_written() {
    run(async |node, disk| {
        let node = node.for_pcs();
        let socket = node.socket("disk");
        let mut source = Driver::boot_pc(&socket).await;
        assert_eq!(source.ask(IN, 0, 512).await, OK);
        // It may wake and suspend again, here or elsewhere, with no request between.
        source.reset_device().await;
        source.suspend().await;
        let mut moved = arrive(&source, &socket).await;
        moved.suspend().await;
        let saved = moved.copy();
        drop((source, moved));
        assert_eq!(arrive(&saved, &socket).await.ask(IN, 0, 512).await, OK);

        assert_served(&mut Driver::boot_pc(&socket).await).await;
        assert_refused(&mut arrive(&saved, &socket).await, &disk).await;
    });
}

#[test]
fn a_disk_that_was_unplugged_is_served_again_after_another_has_written() {
    run(async |node, _| {
        let node = node.for_pcs();
        let (socket, other) = (node.socket("disk"), Node::start(&node.disks).for_pcs());
        let mut guest = Driver::boot_pc(&socket).await;
        assert_served(&mut guest).await;
        guest.suspend().await;
        guest.hang_up();
        until(|| node.relay_processes().is_empty()).await;
        assert_served(&mut Driver::boot_pc(&other.socket("disk")).await).await;
        guest.plug_in(&socket).await;
        assert_served(&mut guest).await;
    });
}

/// Bug 1805.
#[test]
fn a_suspended_guest_is_checked_although_its_disk_has_been_renamed() {
    run(async |node, disk| {
        let (mut other, node) = (Node::start(&node.disks).for_pcs(), node.for_pcs());
        other.new_name = Some("renamed");
        let (mut source, there) = (Driver::boot_pc(&node.socket("disk")).await, other.socket("disk"));
        assert_served(&mut source).await;
        source.suspend().await;
        let saved = source.copy();
        drop(source);
        assert_served(&mut arrive(&saved, &there).await).await;
        assert_refused(&mut arrive(&saved, &there).await, &disk).await;
    });
}

/// Bug 1727.
#[test]
fn a_guest_that_booted_here_is_refused_once_a_tool_has_written_its_disk() {
    run(async |mut node, disk| {
        let mut guest = Driver::boot(&node.socket("disk")).await;
        assert_served(&mut guest).await;
        node.kill().await;
        node.disks.open("disk").await.unwrap().zero(0, 512).await.unwrap();
        node.restart();
        assert_refused(&mut guest, &disk).await;
    });
}

/// Bug 1808.
#[test]
fn a_stamp_leaves_alone_what_a_driver_keeps_after_its_ring() {
    const AFTER_RING: u64 = USED + 4 + 8 * RING_SIZE as u64;
    for kept in [[0, 0], [0, 1]] {
        run(async |node, disk| {
            let (mut guest, socket) = (Driver::new(), node.socket("disk"));
            guest.has_event_index = false;
            guest.put(AFTER_RING, &kept);
            guest.plug_in(&socket).await;
            assert_served(&mut guest).await;
            guest.stop_ring().await;
            let stale = guest.copy();
            guest.resume().await;
            assert_served(&mut guest).await;
            assert_eq!(guest.get(AFTER_RING, 2), kept);
            guest.stop_ring().await;
            let saved = guest.copy();
            drop(guest);
            assert_refused(&mut arrive(&stale, &socket).await, &disk).await;
            assert_served(&mut arrive(&saved, &socket).await).await;
        });
    }
}

/// The node has the write, and the relay is told that it failed, and then hears no more.
fn restore_after_a_failed_write_has_landed(is_pc: bool) {
    run(async |node, disk| {
        let node = if is_pc { node.for_pcs() } else { node };
        let socket = node.socket("disk");
        let mut source = if is_pc { Driver::boot_pc(&socket).await } else { Driver::boot(&socket).await };
        assert_eq!(source.ask(IN, 0, 512).await, OK);
        disk.refuse_clients(Some(Error::Unavailable));
        disk.land_next_write_late();
        assert_eq!(source.ask(OUT, 0, 512).await, IOERR);
        source.stop_ring().await;
        let saved = source.copy();
        drop(source);
        disk.refuse_clients(None);
        assert_eq!(
            arrive(&saved, &socket).await.ask(OUT, 0, 512).await,
            OK,
            "its own write has made it stale"
        );
        assert_refused(&mut arrive(&saved, &socket).await, &disk).await;
    });
}

#[test]
fn a_pc_whose_failed_write_has_landed_is_restored() {
    restore_after_a_failed_write_has_landed(true);
}

// Known issue: bug 1811.
#[test]
#[should_panic(expected = "its own write has made it stale")]
fn another_machine_whose_failed_write_has_landed_is_restored() {
    restore_after_a_failed_write_has_landed(false);
}

/// QEMU passes a size on only if it differs from the last that it read.
fn restore_after_growth(is_pc: bool) {
    run(async |node, disk| {
        let node = if is_pc { node.for_pcs() } else { node };
        let socket = node.socket("disk");
        let mut guest = if is_pc { Driver::boot_pc(&socket).await } else { Driver::boot(&socket).await };
        for expected in [[SIZE, 2 * SIZE], [2 * SIZE; 2]] {
            assert_served(&mut guest).await;
            guest.stop_ring().await;
            guest = guest.copy();
            disk.resize(2 * SIZE);
            guest.plug_in(&socket).await;
            for size in expected {
                assert_eq!(
                    ask_capacity(guest.socket()).await,
                    Some(size / 512),
                    "QEMU sees no change to pass on"
                );
            }
        }
    });
}

/// Bug 1815.
#[test]
fn a_restored_guests_qemu_sees_the_size_change_if_the_disk_grew_meanwhile() {
    restore_after_growth(true);
}

// Known issue: bug 1815.
#[test]
#[should_panic(expected = "QEMU sees no change to pass on")]
fn a_restored_guest_that_is_no_pc_is_told_that_its_disk_grew_meanwhile() {
    restore_after_growth(false);
}

// Known issue: bug 1040.
#[test]
#[should_panic(expected = "a guest has woken to newer data")]
fn a_suspended_guest_that_is_no_pc_is_refused_once_another_has_written() {
    run(async |node, _| {
        let (mut source, socket, (_other, there)) = prepare(&node).await;
        source.suspend().await;
        let saved = source.copy();
        drop(source);
        assert_served(&mut Driver::boot(&socket).await).await;
        let status = arrive(&saved, &there).await.ask(IN, 0, 512).await;
        assert_eq!(status, IOERR, "a guest has woken to newer data");
    });
}
