//! A VM whose writes the keepers have no room for. They must hold up nothing else, and never be lost unasked.

use std::pin::Pin;
use std::rc::Rc;
use std::time::Duration;

use kelpie_env::Bounds;
use kelpie_node::Node;
use kelpie_node_api::{Control, DiskCommand, Error, IoError, OutagePolicy, ReservationCommand, Volume};
use kelpie_sim::{Cluster, Guest, Layout};
use kelpie_sim_env::Filter;

use crate::rig::*;

const PIECE: u64 = 256 << 10;

fn layout() -> Layout {
    Layout { cache_size: 256 << 20, ..Layout::of(3) }
}

async fn reserve(cluster: &Cluster, command: ReservationCommand) -> Result<String, Error> {
    let change = async |node: Rc<Node>| node.reserve("vm", command, node.ticket("vm").await?).await;
    Ok(cluster.server(1).call(change).await.unwrap()?.map(|grant| grant.export).unwrap_or_default())
}

async fn detach(cluster: &Cluster, force: bool) -> Result<(), Error> {
    reserve(cluster, ReservationCommand::Detach { node: "n0".into(), force }).await.map(drop)
}

/// A VM at n0, with a snapshot of its first block, on drives that are full from now on.
async fn start_vm(cluster: &Cluster, outage: OutagePolicy) -> (String, Guest) {
    execute(cluster, "vm", DiskCommand::Create { size: SIZE }).await;
    let (node, outage) = ("n0".into(), Some(outage));
    let attach =
        ReservationCommand::Attach { node, owner: None, socket: None, outage, force: false, machine: None };
    let export = reserve(cluster, attach).await.unwrap();
    let guest = cluster.server(0).open(&export).await.unwrap();
    guest.write(0, block(1)).await.unwrap();
    snapshot(cluster, "vm", "old").await;
    cluster.sleep(QUIET).await;
    for drive in cluster.nodes().map(|node| cluster.machine(node).drive()) {
        drive.set_capacity(drive.used_space());
    }
    (export, guest)
}

fn make_room(cluster: &Cluster) {
    cluster.nodes().for_each(|node| cluster.machine(node).drive().mend());
}

async fn write_piece(guest: &Guest, number: u64) -> Result<(), IoError> {
    guest.write(number * PIECE, block(number).repeat(PIECE as usize / BLOCK)).await
}

/// Writes numbered pieces until one is refused, and gives the last that was answered.
async fn fill(guest: &Guest) -> u64 {
    for number in 1..1024 {
        if let Err(error) = write_piece(guest, number).await {
            assert_eq!(error, IoError::NoSpace);
            return number - 1;
        }
    }
    panic!("the drives never filled");
}

async fn expect_pieces(guest: &Guest, numbers: impl Iterator<Item = u64>) {
    for number in numbers {
        let piece = guest.read(number * PIECE, PIECE as usize).await.unwrap();
        assert!(piece == block(number).repeat(PIECE as usize / BLOCK), "wrong answer in piece {number}");
    }
}

async fn delete(cluster: &Cluster) {
    execute(cluster, "vm", DiskCommand::Delete { with_snapshots: true }).await;
    make_room(cluster);
    cluster.until_empty(RECOVERY).await;
}

#[test]
fn a_disk_that_fills_the_cluster_keeps_every_answered_write_and_can_be_deleted() {
    Cluster::simulate(1, layout(), async |cluster| {
        let (_, guest) = start_vm(&cluster, OutagePolicy::Fail).await;
        write_piece(&guest, 1).await.unwrap();
        guest.flush().await.unwrap();
        let last = fill(&guest).await;
        drop(guest);
        assert_eq!(detach(&cluster, false).await, Ok(()));
        let guest = open(&cluster, "vm").await;
        assert_eq!(read_number(&guest, 0).await, 1);
        expect_pieces(&guest, 1..=last).await;
        drop(guest);
        delete(&cluster).await;
    });
}

#[test]
fn a_vm_whose_writes_find_no_room_can_flush_read_trim_and_be_snapshotted() {
    Cluster::simulate(1, layout(), async |cluster| {
        let (export, guest) = start_vm(&cluster, OutagePolicy::Fail).await;
        let last = fill(&guest).await;
        assert_eq!(guest.flush().await, Ok(()));
        drop(guest);
        let guest = cluster.server(0).open(&export).await.unwrap();
        expect_pieces(&guest, 1..=last).await;
        let snapshot = DiskCommand::CreateSnapshot { snapshot: "new".into() };
        assert_eq!(cluster.server(1).execute("vm", snapshot).await, Ok(()));
        assert_eq!(guest.flush().await, Ok(()));
        guest.zero((last - 1) * PIECE, PIECE).await.unwrap();
        assert_eq!(read_number(&guest, (last - 1) * PIECE).await, 0);
        execute(&cluster, "vm", DiskCommand::DeleteSnapshot { snapshot: "old".into() }).await;

        make_room(&cluster);
        guest.flush().await.unwrap();
        cluster.machine(0).kill();
        cluster.start(0);
        release(&cluster, "vm", 0).await;
        let guest = open(&cluster, "vm").await;
        expect_pieces(&guest, (1..last - 1).chain([last])).await;
        assert_eq!(read_number(&guest, (last - 1) * PIECE).await, 0);
        expect_pieces(&open(&cluster, "vm@new").await, 1..=last).await;
    });
}

#[test]
fn neither_a_crash_nor_a_forced_detach_on_full_drives_loses_an_answered_write() {
    for is_killed in [false, true] {
        Cluster::simulate(1, layout(), async |cluster| {
            let (export, guest) = start_vm(&cluster, OutagePolicy::Fail).await;
            let last = fill(&guest).await;
            if is_killed {
                cluster.machine(0).kill();
                make_room(&cluster);
                cluster.start(0);
                cluster.until_healthy(RECOVERY).await;
                let guest = cluster.server(0).open(&export).await.unwrap();
                expect_pieces(&guest, 1..=last).await;
            } else {
                assert_eq!(detach(&cluster, true).await, Ok(()));
                assert_eq!(guest.flush().await, Err(IoError::Fenced));
                expect_pieces(&open(&cluster, "vm").await, 1..=last).await;
            }
        });
    }
}

#[test]
fn a_write_that_waits_for_room_without_end_holds_up_no_command() {
    Cluster::simulate(1, layout(), async |cluster| {
        let (_, guest) = start_vm(&cluster, OutagePolicy::Wait).await;
        let writes = async {
            for number in 1..=64 {
                write_piece(&guest, number).await.unwrap();
            }
            cluster.rt().now()
        };
        let operator = async {
            cluster.sleep(secs(60)).await;
            assert_eq!(read_number(&guest, 0).await, 1);
            execute(&cluster, "vm", DiskCommand::DeleteSnapshot { snapshot: "old".into() }).await;
            make_room(&cluster);
            cluster.rt().now()
        };
        let (written_at, room_at) = futures::join!(writes, operator);
        assert!(written_at > room_at, "the drives never filled");
        expect_pieces(&guest, 1..=64).await;
    });
}

#[test]
fn a_sigterm_on_full_drives_waits_for_no_room_and_loses_nothing() {
    Cluster::simulate(1, layout(), async |cluster| {
        let (export, guest) = start_vm(&cluster, OutagePolicy::Fail).await;
        let last = fill(&guest).await;
        drop(guest);
        let (server, began) = (cluster.server(0), cluster.rt().now());
        let stop = async { (server.shut_down().await, cluster.rt().now() - began) };
        let room = async {
            cluster.sleep(secs(300)).await;
            make_room(&cluster);
        };
        let ((stopped, took), ()) = futures::join!(stop, room);
        assert_eq!(stopped, Some(()));
        assert!(took < secs(5), "it stopped after {took:?}");

        cluster.start(0);
        cluster.until_healthy(RECOVERY).await;
        let guest = cluster.server(0).open(&export).await.unwrap();
        expect_pieces(&guest, 1..=last).await;
        guest.flush().await.unwrap();
    });
}

/// Reads the block at `offset` while a write to the first block waits for room.
fn read_beside_a_refused_write(offset: u64) {
    Cluster::simulate(1, layout(), async |cluster| {
        let (_, guest) = start_vm(&cluster, OutagePolicy::Fail).await;
        fill(&guest).await;
        let read = async {
            cluster.sleep(secs(1)).await;
            cluster.rt().timeout(secs(5), guest.read(offset, BLOCK)).await
        };
        let (written, read) = futures::join!(write_piece(&guest, 0), read);
        assert_eq!(written, Err(IoError::NoSpace));
        assert!(read.is_ok_and(|read| read.is_ok()), "a read waited for a write that had no room");
    });
}

#[test]
fn a_block_can_be_read_while_a_write_to_it_waits_for_room() {
    read_beside_a_refused_write(0);
}

#[test]
fn a_block_can_be_read_while_a_write_to_another_waits_for_room() {
    read_beside_a_refused_write(PIECE);
}

/// Saves a disk's first blocks, and leaves the drives full from then on.
async fn save_and_fill(cluster: &Cluster, guest: &Guest) {
    guest.write(0, block(1).repeat(PIECE as usize / BLOCK)).await.unwrap();
    cluster.sleep(QUIET).await;
    for drive in cluster.nodes().map(|node| cluster.machine(node).drive()) {
        drive.set_capacity(drive.used_space());
    }
}

/// A tool at n0, on full drives.
async fn start_tool(cluster: &Cluster) -> Guest {
    let guest = create(cluster, "disk", 0).await;
    save_and_fill(cluster, &guest).await;
    guest
}

/// A migration's source and destination, on full drives. Only so can a disk have two connections.
async fn connect_twice(cluster: &Cluster) -> [Guest; 2] {
    let source = create_reserved(cluster, "vm", 0).await;
    let export = reserve(cluster, crate::reservations::migrate(1)).await.unwrap();
    let destination = cluster.server(1).open(&export).await.unwrap();
    save_and_fill(cluster, &source).await;
    [source, destination]
}

/// Overwrites the first piece until the keepers refuse a write that is in the log, and which is then withheld.
/// Gives that write, and the number of the one before.
async fn until_withheld<'a>(
    cluster: &Cluster,
    guest: &'a Guest,
) -> (Pin<Box<impl Future<Output = Result<(), IoError>> + use<'a>>>, u64) {
    for number in 2..1024 {
        let mut write = Box::pin(guest.write(0, block(number).repeat(PIECE as usize / BLOCK)));
        match cluster.rt().timeout(secs(3), write.as_mut()).await {
            Ok(outcome) => outcome.unwrap(),
            Err(_) => return (write, number - 1),
        }
    }
    panic!("the drives never filled");
}

#[test]
fn a_read_passes_a_withheld_write_of_its_own_connection_which_is_saved_once_there_is_room() {
    Cluster::simulate(1, layout(), async |cluster| {
        let guest = start_tool(&cluster).await;
        let (write, saved) = until_withheld(&cluster, &guest).await;
        assert_eq!(cluster.rt().timeout(secs(1), read_number(&guest, 0)).await, Ok(saved));
        assert!(cluster.rt().timeout(secs(1), guest.extents(0, PIECE)).await.is_ok_and(|it| it.is_ok()));
        make_room(&cluster);
        write.await.unwrap();
        assert_eq!(read_number(&guest, 0).await, saved + 1);
    });
}

/// The writer's client may have died unnoticed, and then the reader has seen how its write ended.
#[test]
fn a_write_that_waits_for_room_never_lands_after_another_connection_has_read_the_older_block() {
    for is_withheld in [true, false] {
        Cluster::simulate(1, layout(), async |cluster| {
            let [writer, reader] = connect_twice(&cluster).await;
            let (mut write, _) = until_withheld(&cluster, &writer).await;
            if !is_withheld {
                assert_eq!(write.as_mut().await, Err(IoError::NoSpace));
            }
            let waiting =
                async { if is_withheld { write.await } else { writer.write(0, block(0).repeat(64)).await } };
            let read = async {
                cluster.sleep(secs(1)).await;
                read_number(&reader, 0).await
            };
            let room = async {
                cluster.sleep(secs(5)).await;
                make_room(&cluster);
            };
            let (written, seen, ()) = futures::join!(waiting, read, room);
            assert_eq!((written, read_number(&reader, 0).await), (Ok(()), seen));
        });
    }
}

/// Sends a write that finds no room, and a read of its first block on another connection. Says whether that succeeded.
fn read_behind_a_strangers_write() -> bool {
    Cluster::simulate(1, layout(), async |cluster| {
        let [writer, reader] = connect_twice(&cluster).await;
        let (write, saved) = until_withheld(&cluster, &writer).await;
        assert_eq!(write.await, Err(IoError::NoSpace));
        let read = async { cluster.rt().timeout(secs(30), reader.read(0, BLOCK)).await };
        let (written, read) = futures::join!(write_piece(&writer, 0), read);
        assert_eq!(written, Err(IoError::NoSpace));
        let read = read.expect("a read had no answer in time");
        assert_eq!(read_number(&reader, 0).await, saved);
        read.inspect(|bytes| assert!(*bytes == block(saved), "wrong answer")).is_ok()
    })
}

#[test]
fn a_read_behind_another_connections_write_that_finds_no_room_is_answered_in_time() {
    read_behind_a_strangers_write();
}

// Known issue: bug 230.
#[test]
#[should_panic(expected = "a read failed with another connection's write")]
fn a_read_does_not_fail_with_a_write_that_another_connection_sent_at_the_same_time() {
    assert!(read_behind_a_strangers_write(), "a read failed with another connection's write");
}

// Known issue: bug 230.
#[test]
#[should_panic(expected = "a read waited for another connection's write")]
fn a_block_can_be_read_while_another_connections_write_to_it_waits_for_room() {
    Cluster::simulate(1, layout(), async |cluster| {
        let [writer, reader] = connect_twice(&cluster).await;
        let (write, saved) = until_withheld(&cluster, &writer).await;
        assert_eq!(write.await, Err(IoError::NoSpace));
        let read = async { cluster.rt().timeout(secs(5), reader.read(0, BLOCK)).await };
        let (written, read) = futures::join!(write_piece(&writer, 0), read);
        assert_eq!(written, Err(IoError::NoSpace));
        assert!(read.expect("a read waited for another connection's write") == Ok(block(saved)));
    });
}

/// Write-back has no room, so the log can't be trimmed.
#[test]
fn a_vm_that_keeps_flushing_on_full_drives_holds_up_no_command_or_restart() {
    let bounds = Bounds { pending_commands: 128, ..Bounds::STANDARD };
    Cluster::simulate(1, Layout { bounds, drives: 1, ..layout() }, async |cluster| {
        let (export, guest) = start_vm(&cluster, OutagePolicy::Fail).await;
        make_room(&cluster);
        for drive in cluster.nodes().map(|node| cluster.machine(node).mounted("/drives/0").unwrap()) {
            drive.set_capacity(drive.used_space());
        }
        for number in 1..=32 {
            write_piece(&guest, number).await.unwrap();
        }
        for _ in 0..200 {
            guest.zero(0, BLOCK as u64).await.unwrap();
            guest.flush().await.unwrap();
        }
        let limits = DiskCommand::SetLimits { limits: Default::default() };
        assert_eq!(cluster.server(1).execute("vm", limits).await, Ok(()), "flushes held up a command");
        cluster.machine(0).kill();
        cluster.start(0);
        cluster.sleep(secs(10)).await;
        let guest = cluster.server(0).open(&export).await.unwrap();
        assert_eq!(guest.flush().await, Ok(()));
        assert_eq!(read_number(&guest, 0).await, 0);
        expect_pieces(&guest, 1..=32).await;
    });
}

/// A write that has failed stays withheld while a later one waits, so no read may pass it as one of its own.
#[test]
fn a_write_that_failed_for_lack_of_room_never_lands_after_its_own_connection_has_read_the_older_block() {
    Cluster::simulate(1, layout(), async |cluster| {
        let guest = start_tool(&cluster).await;
        // Or its own keeper would refuse at once.
        cluster.machine(0).drive().mend();
        for number in 2..1024 {
            // So that the second write is in the log before the keepers refuse the first.
            cluster.machine(0).set_filter(Some(Filter::OutgoingLarge));
            let first = async {
                // Too short to be staged.
                guest.write(0, block(number).repeat(7)).await.err()?;
                make_room(&cluster);
                Some(read_number(&guest, 0).await)
            };
            let second = async {
                cluster.sleep(secs(2)).await;
                let deliver = async {
                    cluster.sleep(secs(1) / 10).await;
                    cluster.machine(0).set_filter(None);
                };
                futures::join!(guest.zero(PIECE, PIECE), deliver).0
            };
            let (seen, second) = futures::join!(first, second);
            assert_eq!(second, Ok(()));
            if let Some(seen) = seen {
                cluster.sleep(QUIET).await;
                assert_eq!(read_number(&guest, 0).await, seen, "a failed write landed after it was settled");
                return;
            }
        }
        panic!("the drives never filled");
    });
}

#[test]
fn a_read_that_passes_a_waiting_write_shows_the_answered_one_beneath_it() {
    for is_given_up in [false, true] {
        Cluster::simulate(1, layout(), async |cluster| {
            let (_, guest) = start_vm(&cluster, OutagePolicy::Fail).await;
            let mut number = 2;
            let forced = loop {
                let mut forced = Box::pin(guest.write(0, block(number + 1).repeat(64)));
                match cluster.rt().timeout(secs(3), forced.as_mut()).await {
                    Ok(outcome) => outcome.unwrap(),
                    Err(_) => break forced,
                }
                number += 1;
                assert!(number < 2048, "the drives never filled");
            };
            assert_eq!(cluster.rt().timeout(secs(1), read_number(&guest, 0)).await, Ok(number));
            if !is_given_up {
                make_room(&cluster);
            }
            assert_eq!(forced.await, if is_given_up { Err(IoError::NoSpace) } else { Ok(()) });
            let expect_both = async |guest: &Guest| {
                for offset in [0, PIECE - BLOCK as u64] {
                    assert_eq!(read_number(guest, offset).await, number + u64::from(!is_given_up));
                }
            };
            expect_both(&guest).await;
            make_room(&cluster);
            guest.flush().await.unwrap();
            expect_both(&guest).await;
            drop(guest);
            assert_eq!(detach(&cluster, false).await, Ok(()));
            expect_both(&cluster.server(1).open("vm").await.unwrap()).await;
        });
    }
}

#[test]
fn a_trim_that_begins_and_ends_within_blocks_makes_room() {
    Cluster::simulate(1, Layout { drive_sizes: vec![96 << 20; 3], ..layout() }, async |cluster| {
        let guest = create(&cluster, "vm", 0).await;
        let last = fill(&guest).await;
        let mut next = (last + 2) * PIECE;
        while guest.write(next, block(1)).await.is_ok() {
            next += BLOCK as u64;
        }
        let (start, length) = (PIECE + 63 * 512, last / 2 * PIECE);
        assert_eq!(guest.zero(start, length).await, Ok(()));
        let first = guest.read(start - 8, 16).await.unwrap();
        let end = guest.read(start + length - 8, 16).await.unwrap();
        assert_eq!([first, end].concat(), [1, 0, 0, 1 + last / 2].map(u64::to_le_bytes).concat());
        for number in 2..=last / 2 {
            assert!(guest.read(number * PIECE, PIECE as usize).await.unwrap() == vec![0; PIECE as usize]);
        }
        expect_pieces(&guest, 2 + last / 2..=last).await;
    });
}

/// Writes until one fails, and then reads its blocks and one that isn't cached. That waits for a second write, which
/// keeps the first withheld, and is sent so long after it. Gives the first one's number, and how long the read took.
fn read_behind_a_failed_write(gap: impl Fn(u64) -> Duration) -> (u64, Duration) {
    Cluster::simulate(1, layout(), async |cluster| {
        create(&cluster, "disk", 1).await.write(0, block(1).repeat(PIECE as usize / BLOCK)).await.unwrap();
        cluster.sleep(QUIET).await;
        let guest = cluster.server(0).open("disk").await.unwrap();
        cluster.sleep(QUIET).await;
        for drive in [1, 2].map(|node| cluster.machine(node).drive()) {
            drive.set_capacity(drive.used_space());
        }
        for number in 2..2000 {
            // So that the second write is in the log before the keepers refuse the first.
            cluster.machine(0).set_filter(Some(Filter::OutgoingLarge));
            let first = async {
                guest.write(0, block(number).repeat(7)).await.err()?;
                let began = cluster.rt().now();
                Some((guest.read(0, 8 * BLOCK).await, cluster.rt().now() - began))
            };
            let second = async {
                cluster.sleep(gap(number)).await;
                let deliver = async {
                    cluster.sleep(secs(1) / 10).await;
                    cluster.machine(0).set_filter(None);
                };
                futures::join!(guest.zero(PIECE, PIECE), deliver).0
            };
            if let (Some((read, took)), second) = futures::join!(first, second) {
                assert_eq!(second, Err(IoError::NoSpace));
                let read = read.expect("a read failed with a write");
                assert!(read == [block(number - 1).repeat(7), block(1).to_vec()].concat(), "wrong answer");
                return (number, took);
            }
        }
        panic!("the drives never filled");
    })
}

#[test]
fn a_read_does_not_fail_with_a_write_that_was_sent_a_moment_before_and_keeps_a_failed_one_withheld() {
    let (last, _) = read_behind_a_failed_write(|_| secs(2));
    let limit = secs(25);
    let gap = |number| if number == last { limit - Duration::from_micros(1) } else { secs(2) };
    let (_, took) = read_behind_a_failed_write(gap);
    assert!(took > limit && took < secs(30), "{took:?}");
}

/// The awaited write begins this many bytes before the end of the one that is given up.
fn fail_beside_an_awaited_write(overlap: usize) {
    Cluster::simulate(1, layout(), async |cluster| {
        let (_, guest) = start_vm(&cluster, OutagePolicy::Wait).await;
        for offset in (SLOT..SIZE).step_by(8 * BLOCK) {
            let rt = cluster.server(0).process.rt();
            let impatient = async {
                let write = guest.request(async move |handle| {
                    rt.timeout(secs(5), handle.write(offset, block(2).repeat(4).into())).await.is_ok()
                });
                if write.await {
                    return None;
                }
                snapshot(&cluster, "vm", "new").await;
                make_room(&cluster);
                Some(read_number(&open(&cluster, "vm@new").await, offset).await)
            };
            let own = block(3).repeat(5).split_off(BLOCK - overlap);
            let patient = guest.write(offset + (4 * BLOCK - overlap) as u64, own.clone());
            let (shown, patient) = futures::join!(impatient, patient);
            assert_eq!(patient, Ok(()));
            if let Some(shown) = shown {
                let mut found = guest.read(offset, 8 * BLOCK).await.unwrap();
                assert!(
                    found.split_off(4 * BLOCK - overlap) == own,
                    "wrong answer: an answered write is lost"
                );
                let is_as_shown = block(shown).repeat(4).starts_with(&found);
                return assert!(is_as_shown, "a failed write has landed after a snapshot lacked it");
            }
        }
        panic!("the drives never filled");
    });
}

#[test]
fn a_withheld_write_that_a_snapshot_lacks_stays_lost_although_another_is_awaited() {
    fail_beside_an_awaited_write(0);
}

#[test]
fn so_it_does_although_the_other_was_filled_out_from_it() {
    fail_beside_an_awaited_write(512);
}
