//! Drives that are full.

use kelpie_env::Bounds;
use kelpie_node_api::{Control, DiskCommand, Error, IoError, Refusal};
use kelpie_sim::{Cluster, Guest, Layout};

use crate::rig::*;

#[test]
fn writes_that_full_keepers_refused_do_not_hold_up_a_move_or_a_delete() {
    Cluster::simulate(1, Layout { cache_size: 256 << 20, ..Layout::of(3) }, async |cluster| {
        drop(create(&cluster, "disk", 0).await);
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

/// A delete comes behind answered writes, and one that has no room. If it `is_abandoned`, that is still in the log,
/// and its sender gives up while the gateway is at work on it.
fn expect_answered_writes_to_outlast_a_delete(is_abandoned: bool) {
    Cluster::simulate(1, Layout { cache_size: 256 << 20, ..Layout::of(3) }, async |cluster| {
        execute(&cluster, "disk", DiskCommand::Create { size: SIZE }).await;
        let export = reserve_at(&cluster, "disk", 0).await;
        let (hog, rt) = (cluster.server(0).open(&export).await.unwrap(), cluster.rt());
        // Taken now, or it would be the ticket that waits.
        let ticket = cluster.server(1).call(async |node| node.ticket("disk").await).await.unwrap().unwrap();
        let write_wait = if is_abandoned { secs(1) / 4 } else { secs(1) };
        let drives: Vec<_> = (0..3).map(|index| cluster.machine(index).drive()).collect();
        drives.iter().for_each(|drive| drive.set_capacity(drive.used_space()));
        let mut written = 0;
        loop {
            hog.zero(SIZE - SLOT, SLOT).await.unwrap();
            match rt.timeout(write_wait, hog.write(written << 18, block(written + 1).repeat(64))).await {
                Ok(outcome) => outcome.unwrap(),
                Err(_) => break,
            }
            written += 1;
            assert!(written < 256, "the drives never filled");
        }
        drop(hog);
        let (server, delete) = (cluster.server(0), DiskCommand::Delete { with_snapshots: false });
        // By way of another node, so that the gateway carries on with it when its sender has given up.
        let sender = cluster.server(1);
        if is_abandoned {
            let deletion = sender.call(async move |node| node.execute("disk", delete, ticket).await);
            assert!(rt.timeout(secs(1) / 2, deletion).await.is_err(), "the delete didn't wait");
        } else {
            let outcome = sender.execute("disk", delete).await;
            assert!(matches!(outcome, Err(Error::Refused(Refusal::Reserved { .. }))), "{outcome:?}");
        }
        cluster.sleep(secs(10)).await;
        drives.iter().for_each(|drive| drive.mend());
        cluster.sleep(secs(10)).await;
        let guest = server.open(&export).await.unwrap();
        assert_eq!(read_number(&guest, (written - 1) << 18).await, written);
    });
}

#[test]
fn answered_writes_are_not_given_up_for_a_delete_that_never_happens() {
    expect_answered_writes_to_outlast_a_delete(true);
}

#[test]
fn answered_writes_are_not_given_up_for_a_delete_that_is_refused() {
    expect_answered_writes_to_outlast_a_delete(false);
}

/// The guest's last 8 MiB are in the log, and the stores have no room for them. Reads what the snapshot has.
fn read_when_full(rolls_back: bool) -> Result<Vec<u8>, IoError> {
    Cluster::simulate(0, Layout { cache_size: 256 << 20, ..Layout::of(3) }, async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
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

#[test]
fn a_disk_that_is_rolled_back_while_the_drives_are_full_can_be_read() {
    assert_eq!(read_when_full(true).map(|bytes| bytes == block(1)), Ok(true));
}

#[test]
fn a_disk_can_be_read_while_the_drives_are_full() {
    assert_eq!(read_when_full(false).map(|bytes| bytes == block(1)), Ok(true));
}

/// Snapshots that were taken while the drives were full are only in the log, like the writes between them.
#[test]
fn rollbacks_to_snapshots_that_found_no_room_show_each_as_it_was() {
    Cluster::simulate(0, Layout { drives: 1, cache_size: 256 << 20, ..Layout::of(3) }, async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        for index in 0..3 {
            write_block(&guest, index * BLOCK as u64, 1).await;
        }
        snapshot(&cluster, "disk", "stored").await;
        write_block(&guest, 0, 2).await;
        cluster.sleep(QUIET).await;
        let drives: Vec<_> =
            cluster.nodes().map(|node| cluster.machine(node).mounted("/drives/0").unwrap()).collect();
        drives.iter().for_each(|drive| drive.set_capacity(drive.used_space()));
        for nth in 0..512 {
            guest.write(SLOT + nth * 4 * BLOCK as u64, block(9).repeat(4)).await.unwrap();
        }
        write_block(&guest, BLOCK as u64, 3).await;
        snapshot(&cluster, "disk", "first").await;
        write_block(&guest, 2 * BLOCK as u64, 4).await;
        snapshot(&cluster, "disk", "second").await;
        write_block(&guest, 0, 5).await;
        drop(guest);

        let expect = async |node: usize, numbers: [u64; 3]| {
            let guest = cluster.server(node).open("disk").await.unwrap();
            for (index, number) in (0..).zip(numbers) {
                assert_eq!(read_number(&guest, index * BLOCK as u64).await, number);
            }
            guest
        };
        let roll_back = async |name: &str| {
            execute(&cluster, "disk", DiskCommand::Rollback { snapshot: name.into() }).await;
            cluster.sleep(QUIET).await;
        };
        roll_back("first").await;
        write_block(&expect(0, [2, 3, 1]).await, 0, 6).await;
        snapshot(&cluster, "disk", "branch").await;
        for (name, numbers) in [("second", [2, 3, 4]), ("stored", [1, 1, 1]), ("branch", [6, 3, 1])] {
            roll_back(name).await;
            for node in 0..2 {
                expect(node, numbers).await;
            }
        }
        drives.iter().for_each(|drive| drive.mend());
        cluster.until_healthy(RECOVERY).await;
        expect(2, [6, 3, 1]).await;
    });
}

/// A rollback makes the dirty map anew, which forgets the bytes of staged writes that another gateway made.
#[test]
fn inherited_staged_writes_can_be_read_after_a_rollback_while_the_drives_are_full() {
    Cluster::simulate(0, Layout { drives: 1, cache_size: 256 << 20, ..Layout::of(3) }, async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        guest.write(0, block(1).repeat(256)).await.unwrap();
        let drives = cluster.nodes().map(|node| cluster.machine(node).mounted("/drives/0").unwrap());
        drives.for_each(|drive| drive.set_capacity(drive.used_space()));
        for nth in 0..512 {
            guest.write(SLOT + nth * 4 * BLOCK as u64, block(9).repeat(4)).await.unwrap();
        }
        snapshot(&cluster, "disk", "staged").await;
        write_block(&guest, 0, 2).await;
        drop(guest);
        let heir = cluster.server(1);
        assert_eq!(read_number(&heir.open("disk").await.unwrap(), BLOCK as u64).await, 1);
        heir.execute("disk", DiskCommand::Rollback { snapshot: "staged".into() }).await.unwrap();
        let guest = heir.open("disk").await.unwrap();
        let read = cluster.rt().timeout(secs(3), guest.read(0, 256 * BLOCK)).await;
        assert!(read.is_ok_and(|read| read == Ok(block(1).repeat(256))));
        assert_eq!(guest.read(SLOT, BLOCK).await, Ok(block(9)));
    });
}

/// A fence's answer lists every record, so a tail that outgrew a message could never be taken over.
#[test]
fn a_disk_can_be_taken_over_after_very_many_refused_deletes_in_a_full_cluster() {
    // A 64th of the real limits, so that it takes 12,000 refusals and not 64 times as many.
    let bounds =
        Bounds { message_bytes: 256 << 10, batch_bytes: 32 << 10, pending_commands: 512, ..Bounds::STANDARD };
    let layout = Layout { bounds, drives: 1, cache_size: 256 << 20, ..Layout::of(6) };
    Cluster::simulate(1, layout, async |cluster| {
        let (gateway, guest) = (cluster.server(0), create(&cluster, "disk", 0).await);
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

/// Write-back has no room, and clients come and go. Says whether the last of them got in.
fn opens_after_many_clients(clients: usize, follows_commands: bool) -> bool {
    let bounds = Bounds { pending_commands: 8, pending_attachments: 8, ..Bounds::STANDARD };
    Cluster::simulate(
        1,
        Layout { bounds, drives: 1, cache_size: 256 << 20, ..Layout::of(3) },
        async |cluster| {
            let guest = create(&cluster, "disk", 0).await;
            let drives: Vec<_> =
                cluster.nodes().map(|node| cluster.machine(node).mounted("/drives/0").unwrap()).collect();
            drives.iter().for_each(|drive| drive.set_capacity(drive.used_space()));
            for nth in 0..512 {
                guest.write(nth * 4 * BLOCK as u64, block(1).repeat(4)).await.unwrap();
            }
            drop(guest);
            let limits = DiskCommand::SetLimits { limits: Default::default() };
            while follows_commands && cluster.server(0).execute("disk", limits.clone()).await.is_ok() {}
            for client in 0..clients {
                let Ok(guest) = cluster.server(client % 3).open("disk").await else {
                    execute(&cluster, "disk", DiskCommand::Delete { with_snapshots: false }).await;
                    return false;
                };
                assert_eq!(read_number(&guest, 0).await, 1);
            }
            true
        },
    )
}

// Known issue: bug 166.
#[test]
#[should_panic(expected = "an attachment waits for write-back")]
fn a_disk_can_be_opened_any_number_of_times_while_the_drives_are_full() {
    assert!(opens_after_many_clients(32, false), "an attachment waits for write-back");
}

#[test]
fn a_disk_can_be_opened_a_few_times_while_the_drives_are_full() {
    assert!(opens_after_many_clients(4, false));
}

#[test]
fn a_disk_can_be_opened_after_any_number_of_commands_while_the_drives_are_full() {
    assert!(opens_after_many_clients(2, true));
}

/// Half of an object is on its homes, and half on stand-ins. Says whether the older half can be read.
/// If it `has_rotted`, another block of that half is lost.
fn reads_an_object_in_two_pieces(is_full: bool, has_rotted: bool) -> bool {
    Cluster::simulate(1, Layout { drives: 1, cache_size: 256 << 20, ..Layout::of(12) }, async |cluster| {
        let (_, homes) = {
            let guest = create(&cluster, "disk", 0).await;
            let mut bytes = block(1).repeat(514);
            if has_rotted {
                bytes[100 * BLOCK..][..BLOCK].copy_from_slice(&block(7));
            }
            guest.write(0, bytes).await.unwrap();
            cluster.sleep(QUIET).await;
            locate(&cluster, "disk").await
        };
        let drive = |node: usize| cluster.machine(node).mounted("/drives/0").unwrap();
        homes.iter().for_each(|&node| drive(node).freeze());
        let others: Vec<_> = cluster.nodes().filter(|node| !homes.contains(node)).collect();
        let guest = cluster.server(others[0]).open("disk").await.unwrap();
        for nth in 0..128 {
            guest.write(SLOT / 2 + nth * 4 * BLOCK as u64, block(2).repeat(4)).await.unwrap();
        }
        homes.iter().for_each(|&node| cluster.machine(node).kill());
        cluster.sleep(3 * QUIET).await;
        drop(guest);
        homes.iter().for_each(|&node| drive(node).mend());
        for drive in cluster.nodes().map(drive).filter(|_| is_full) {
            drive.set_capacity(drive.used_space());
        }
        homes.iter().for_each(|&node| cluster.start(node));
        cluster.sleep(QUIET).await;
        let guest = cluster.server(others[1]).open("disk").await.unwrap();
        if has_rotted {
            for drive in homes.iter().map(|&node| drive(node)) {
                let pages = drive.read_file("store-data-0").unwrap();
                let page = pages.chunks(BLOCK).rposition(|page| page == block(7)).unwrap();
                drive.flip_bit_at("store-data-0", (page * BLOCK) as u64);
            }
            assert!(guest.read(100 * BLOCK as u64, BLOCK).await.is_err(), "the block has a good copy");
        }
        // One older block, and then a stretch of both pieces, with older blocks that the newer has overwritten.
        let both = [block(1).repeat(4), block(2).repeat(4)].concat();
        let reads = async {
            guest.read(0, BLOCK).await.is_ok_and(|bytes| bytes == block(1))
                && guest.read(SLOT / 2 - 4 * BLOCK as u64, both.len()).await.is_ok_and(|bytes| bytes == both)
        };
        let is_read = cluster.rt().timeout(secs(2), reads).await == Ok(true);
        cluster.nodes().for_each(|node| drive(node).mend());
        assert_eq!((read_number(&guest, 0).await, read_number(&guest, SLOT / 2).await), (1, 2));
        is_read
    })
}

#[test]
fn an_object_that_is_in_two_pieces_can_be_read_while_the_drives_are_full() {
    assert!(reads_an_object_in_two_pieces(true, false), "a read waits for room to join an object");
}

#[test]
fn a_damaged_piece_serves_its_other_blocks_while_the_drives_are_full() {
    assert!(reads_an_object_in_two_pieces(true, true), "one bad block keeps a whole piece from being read");
}

#[test]
fn an_object_that_is_in_two_pieces_can_be_read() {
    assert!(reads_an_object_in_two_pieces(false, false));
}

/// The writer has no client, so it appends nothing that its keepers could refuse. And what it inherited is freed.
#[test]
fn a_writer_that_missed_its_disks_deletion_stops_reporting_full_drives() {
    Cluster::simulate(0, Layout { drives: 1, cache_size: 256 << 20, ..Layout::of(7) }, async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        // It is staged, so the next writer fetches it for each try at a checkpoint.
        guest.write(0, block(1).repeat(256)).await.unwrap();
        let drives = || cluster.nodes().map(|node| cluster.machine(node).mounted("/drives/0").unwrap());
        drives().for_each(|drive| drive.set_capacity(drive.used_space()));
        for nth in 0..512 {
            guest.write(SLOT + nth * 4 * BLOCK as u64, block(9).repeat(4)).await.unwrap();
        }
        drop(guest);
        drop(cluster.server(1).open("disk").await.unwrap());
        cluster.sleep(secs(20)).await;
        let is_reported = async || {
            let status = cluster.server(2).status().await.unwrap();
            status.problems.iter().any(|problem| problem.starts_with("writes through n1 are held up"))
        };
        assert!(is_reported().await, "its write-back found room");

        cluster.machine(1).set_isolated(true);
        cluster.server(2).execute("disk", DiskCommand::Delete { with_snapshots: false }).await.unwrap();
        cluster.sleep(secs(5)).await;
        cluster.machine(1).set_isolated(false);
        cluster.sleep(RECOVERY).await;
        drives().for_each(|drive| drive.mend());
        cluster.sleep(RECOVERY).await;
        assert!(!is_reported().await, "a deleted disk's writes are said to be held up");
        cluster.until_empty(RECOVERY).await;
    });
}

/// The snapshot has a stored block, a logged one and a hole, and the disk has overwritten them all since.
#[test]
fn a_snapshot_that_is_taken_while_the_drives_are_full_can_be_read() {
    Cluster::simulate(0, Layout { drives: 1, cache_size: 256 << 20, ..Layout::of(3) }, async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        write_block(&guest, 0, 1).await;
        cluster.sleep(QUIET).await;
        let drives = || cluster.nodes().map(|node| cluster.machine(node).mounted("/drives/0").unwrap());
        drives().for_each(|drive| drive.set_capacity(drive.used_space()));
        for nth in 0..512 {
            guest.write(SLOT + nth * 4 * BLOCK as u64, block(9).repeat(4)).await.unwrap();
        }
        write_block(&guest, BLOCK as u64, 2).await;
        snapshot(&cluster, "disk", "late").await;
        guest.write(0, block(3).repeat(3)).await.unwrap();

        let reader = cluster.server(1).open("disk@late").await.expect("a snapshot waits for room");
        let expected = [block(1), block(2), block(0)].concat();
        assert!(reader.read(0, 3 * BLOCK).await == Ok(expected.clone()));
        drives().for_each(|drive| drive.mend());
        cluster.until_healthy(RECOVERY).await;
        assert!(reader.read(0, 3 * BLOCK).await == Ok(expected));
    });
}

/// The next writer has only a pointer to the snapshot's staged write, which the disk has overwritten since.
#[test]
fn a_snapshot_that_has_found_no_room_is_read_across_a_takeover_until_it_is_deleted() {
    Cluster::simulate(0, Layout { drives: 1, cache_size: 256 << 20, ..Layout::of(3) }, async |cluster| {
        let guest = snapshot_when_full(&cluster).await;
        let reader = cluster.server(2).open("disk@late").await.expect("a snapshot waits for room");
        guest.zero(0, SLOT).await.unwrap();
        drop(guest);
        cluster.start(0);
        let expected = [block(1).repeat(256), block(0).repeat(256)].concat();
        assert!(reader.read(0, expected.len()).await == Ok(expected));
        execute(&cluster, "disk", DiskCommand::DeleteSnapshot { snapshot: "late".into() }).await;
        assert_eq!(reader.read(0, BLOCK).await, Err(IoError::Fenced));
    });
}

/// Bug 2497. A full backup begins with this.
#[test]
fn the_data_of_a_snapshot_that_is_taken_while_the_drives_are_full_can_be_listed() {
    Cluster::simulate(0, Layout { drives: 1, cache_size: 256 << 20, ..Layout::of(3) }, async |cluster| {
        let guest = snapshot_when_full(&cluster).await;
        guest.zero(SLOT, BLOCK as u64).await.unwrap();
        let changes = crate::diffs::diff_at(&cluster, 1, None, "late").await;
        let ranges = Vec::from_iter(changes.iter().map(|it| (it.offset, it.length, it.zero)));
        assert_eq!(ranges, [(0, 1 << 20, false), (SLOT, 8 << 20, false)]);
    });
}

// Known issue: bug 523.
#[test]
#[should_panic(expected = "a clone waits for room")]
fn a_snapshot_that_is_taken_while_the_drives_are_full_can_be_cloned() {
    Cluster::simulate(0, Layout { drives: 1, cache_size: 256 << 20, ..Layout::of(3) }, async |cluster| {
        let _guest = snapshot_when_full(&cluster).await;
        let clone = DiskCommand::Clone { parent: "disk".into(), snapshot: "late".into() };
        let outcome = cluster.rt().timeout(secs(60), cluster.server(1).execute("clone", clone)).await;
        assert!(outcome == Ok(Ok(())), "a clone waits for room: {outcome:?}");
    });
}

#[test]
fn a_clone_that_finds_no_room_says_so_and_is_made_once_there_is_some() {
    Cluster::simulate(0, Layout { drives: 1, cache_size: 256 << 20, ..Layout::of(3) }, async |cluster| {
        let _guest = snapshot_when_full(&cluster).await;
        let clone = DiskCommand::Clone { parent: "disk".into(), snapshot: "late".into() };
        let error = cluster.server(1).execute("clone", clone.clone()).await.unwrap_err();
        assert!(matches!(error, Error::Refused(_)) && error.to_string().contains("make room"), "{error}");

        cluster.nodes().for_each(|node| cluster.machine(node).mounted("/drives/0").unwrap().mend());
        execute(&cluster, "clone", clone).await;
        assert!(open(&cluster, "clone").await.read(0, BLOCK).await == Ok(block(1)));
    });
}

/// Takes `disk@late`, which begins with a staged write of 1 MiB.
async fn snapshot_when_full(cluster: &Cluster) -> Guest {
    let guest = create(cluster, "disk", 0).await;
    guest.write(0, block(1).repeat(256)).await.unwrap();
    let drives = cluster.nodes().map(|node| cluster.machine(node).mounted("/drives/0").unwrap());
    drives.for_each(|drive| drive.set_capacity(drive.used_space()));
    for nth in 0..512 {
        guest.write(SLOT + nth * 4 * BLOCK as u64, block(9).repeat(4)).await.unwrap();
    }
    snapshot(cluster, "disk", "late").await;
    guest
}
