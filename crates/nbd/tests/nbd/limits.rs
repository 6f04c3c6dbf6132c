//! Clients that stall or flood.

use std::collections::BTreeSet;
use std::time::Duration;

use kelpie_nbd::Options;
use kelpie_ramdisk::Call;
use tokio::io::AsyncWriteExt;
use tokio::time::Instant;

use crate::client::*;
use crate::{MIB, Rig, SIZE, run, settle};

#[test]
fn clients_that_never_read_hold_bounded_memory_and_starve_nobody() {
    run(Options::default(), async |rig| {
        let mut stalled = Vec::new();
        for index in 0..100 {
            let mut client = rig.open("disk", index % 2 == 0).await;
            client.send(&request(READ, 0, 0, 32 * MIB).repeat(100)).await;
            stalled.push(client);
        }
        settle().await;
        let length = |call| if let Call::Read { length, .. } = call { length } else { 0 };
        let read: u64 = rig.disk.calls().into_iter().map(length).sum();
        // Each has its floor, and what its pipe holds.
        assert!(read <= 64 * MIB + 100 * (65_536 + 100_000), "{read}");

        rig.disks.add("other", SIZE);
        let mut client = rig.open("other", false).await;
        assert_eq!(client.ask(WRITE, 0, 0, 32 * MIB).await.errno, 0);
        assert!(client.ask(READ, 0, 0, 32 * MIB).await.data == vec![1; 32 << 20]);
    });
}

#[test]
fn a_flood_waits_in_the_socket() {
    run(Options::default(), async |rig| {
        let mut client = rig.open("disk", false).await;
        rig.disk.hold(0..SIZE);
        client.send(&request(FLUSH, 0, 0, 0).repeat(3000)).await;
        settle().await;
        assert_eq!(rig.disk.calls().len(), 256);
        rig.disk.hold(0..0);
        for _ in 0..3000 {
            assert_eq!(client.reply(0).await.errno, 0);
        }
    });
}

#[test]
fn a_dawdling_handshake_is_cut_off() {
    let options = Options::default();
    let pause = options.handshake_time_max * 2 / 5;
    run(options, async |rig| {
        let mut client = rig.greeted().await;
        for _ in 0..2 {
            tokio::time::sleep(pause).await;
            assert_eq!(client.option(3, &[]).await.0, ACK);
        }
        assert_eq!(tokio::time::timeout(pause, client.rest()).await, Ok(vec![]));
    });
}

#[test]
fn a_full_server_drops_its_oldest_handshake() {
    run(Options { connections_max: 3, ..Options::default() }, async |rig| {
        let mut first = rig.open("disk", false).await;
        let (mut oldest, mut younger) = (rig.greeted().await, rig.greeted().await);
        let _second = rig.open("disk", false).await;
        assert_eq!(tokio::time::timeout(Duration::from_secs(1), oldest.rest()).await, Ok(vec![]));
        younger.open("disk", false).await;

        let (mut ours, theirs) = tokio::io::duplex(100);
        rig.server.serve_stream(theirs).await;
        assert_eq!(tokio::io::copy(&mut ours, &mut tokio::io::sink()).await.unwrap(), 0);
        assert_eq!(first.ask(FLUSH, 0, 0, 0).await.errno, 0);
    });
}

fn replace_a_vanished_client(stall: Duration) {
    const PIECE: u64 = 64 << 10;
    run(Options { memory: 0, ..Options::default() }, async |rig| {
        let mut old = rig.open("disk", false).await;
        rig.disk.hold(0..1);
        old.send(&[request(WRITE, 0, 0, 2 * PIECE), vec![7; 2 * PIECE as usize]].concat()).await;
        old.send(&request(FLUSH, 0, 0, 0)).await;
        drop(old);
        settle().await;

        let mut new = rig.open("disk", false).await;
        new.send(&[request(WRITE, 0, PIECE, 1), vec![9]].concat()).await;
        tokio::time::sleep(stall).await;
        rig.disk.hold(0..0);
        assert_eq!(new.reply(0).await.errno, 0);
        rig.disk.until_clients(1).await;
        assert_eq!(rig.disk.contents(PIECE, 1), [9]);
    });
}

#[test]
fn a_vanished_clients_backlog_never_lands_on_its_successors_writes() {
    // The shorter stall ends before the old connection reads ahead.
    [Duration::from_millis(500), Duration::from_secs(10)].into_iter().for_each(replace_a_vanished_client);
}

#[test]
fn a_backlog_that_was_read_ahead_still_holds_a_newcomer_up() {
    run(Options::default(), async |rig| {
        let mut old = rig.open("disk", false).await;
        rig.disk.hold(0..SIZE);
        // Nothing from outside tells this client from a dead one whose FIN is stuck behind its data.
        let write = |index| [request(WRITE, 0, index * MIB, MIB), vec![7; MIB as usize]].concat();
        old.send(&(0..12).flat_map(write).collect::<Vec<_>>()).await;
        let mut new = rig.open("disk", false).await;
        new.send(&[request(WRITE, 0, 11 * MIB, 1), vec![9]].concat()).await;
        rig.disk.hold(0..0);
        assert_eq!(new.reply(0).await.errno, 0);
        settle().await;
        assert_eq!(rig.disk.contents(11 * MIB, 2), [9, 7]);
    });
}

#[test]
fn a_stuck_connection_drops_its_backlog_if_its_client_vanishes_but_not_if_it_says_goodbye() {
    for (farewell, landed) in [(vec![], 0), (request(DISC, 0, 0, 0), 7)] {
        run(Options::default(), async |rig| {
            let mut old = rig.open("disk", false).await;
            rig.disk.hold(0..1);
            let crowd = [request(WRITE, 0, 0, 512), vec![7; 512]].concat().repeat(1000);
            old.send(&[crowd.clone(), request(WRITE, 0, MIB, 1), vec![7], crowd, farewell].concat()).await;
            old.stream.shutdown().await.unwrap();
            tokio::time::sleep(Duration::from_secs(2)).await;
            rig.disk.hold(0..0);
            old.rest().await;
            assert_eq!(rig.disk.contents(MIB, 1), [landed]);
        });
    }
}

#[test]
fn a_backlog_holds_a_newcomer_up_only_until_its_client_proves_to_be_there() {
    run(Options { memory: 0, ..Options::default() }, async |rig| {
        let mut busy = rig.open("disk", false).await;
        rig.disk.hold(0..SIZE);
        // Each takes the connection's whole allowance.
        for index in 0..4 {
            busy.send(&request(CACHE, 0, index * MIB, 64 << 10)).await;
        }
        settle().await;
        assert_eq!(rig.open("disk@snap", false).await.ask(READ, 0, 0, 512).await.errno, 0);

        let mut new = rig.open("disk", false).await;
        new.send(&request(FLUSH, 0, 0, 0)).await;
        for replies in 1..=2 {
            tokio::time::sleep(Duration::from_secs(1)).await;
            assert!(!rig.disk.calls().contains(&Call::Flush));
            rig.disk.hold(replies * MIB..SIZE);
        }
        assert_eq!(new.reply(0).await.errno, 0);
    });
}

/// The whole seconds since `sent` at which each of the next `count` replies comes. All must be errors.
async fn failure_times(client: &mut Client, count: usize, sent: Instant) -> BTreeSet<u64> {
    let mut times = BTreeSet::new();
    for _ in 0..count {
        assert_eq!(client.reply(0).await.errno, EIO);
        times.insert(sent.elapsed().as_secs());
    }
    times
}

#[test]
fn in_an_outage_queued_requests_are_timed_from_when_they_were_sent() {
    run(Options::default(), async |rig| {
        let mut client = rig.open("disk", false).await;
        rig.disk.begin_outage();
        let began = Instant::now();
        let write = [request(WRITE, 0, 0, 4096), vec![1; 4096]].concat();
        client.send(&write.repeat(1000)).await;
        tokio::time::sleep_until(began + Duration::from_secs(10)).await;
        client.send(&request(READ, 0, 0, MIB).repeat(100)).await;
        assert_eq!(failure_times(&mut client, 1000, began).await, [25, 26].into());
        assert_eq!(failure_times(&mut client, 100, began).await, [35].into());

        // What is sent afterwards gets its full time.
        let later = Instant::now();
        client.send(&request(FLUSH, 0, 0, 0)).await;
        assert_eq!(failure_times(&mut client, 1, later).await, [25].into());
    });
}

#[test]
fn in_an_outage_a_long_write_fails_as_soon_as_a_short_one() {
    run(Options::default(), async |rig| {
        let mut client = rig.open("disk", false).await;
        rig.disk.begin_outage();
        let began = Instant::now();
        assert_eq!(client.ask(WRITE, 0, 0, 32 * MIB).await.errno, EIO);
        assert!((25..=26).contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());
    });
}

#[test]
fn requests_that_are_only_held_back_never_fail_and_keep_their_order() {
    run(Options::default(), async |rig| {
        let mut client = rig.open("disk", false).await;
        rig.disk.hold(0..SIZE);
        let write = |block: u64| [request(WRITE, 0, block * 4096, 4096), vec![block as u8; 4096]].concat();
        client.send(&(0..1000).flat_map(write).collect::<Vec<_>>()).await;
        tokio::time::sleep(Duration::from_secs(100)).await;
        rig.disk.hold(0..0);
        for _ in 0..1000 {
            assert_eq!(client.reply(0).await.errno, 0);
        }
        let call = |block: u64| Call::Write { offset: block * 4096, length: 4096, fua: false };
        assert_eq!(rig.disk.calls(), (0..1000).map(call).collect::<Vec<_>>());
        assert!((0..1000).all(|block| rig.disk.contents(block * 4096, 4096) == [block as u8; 4096]));
    });
}

/// A client queues more than can be read ahead during a stall, and then leaves or stays. Says whether a
/// write from the queue ran. It takes TCP, since a pipe refuses the very first write to a closed end.
fn long_queue_runs(client_stays: bool) -> bool {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    tokio::task::LocalSet::new().block_on(&runtime, async {
        let rig = Rig::new(Options { memory: 0, ..Options::default() });
        let address = rig.listen("127.0.0.1:0");
        let (near, mut far) = tokio::io::duplex(1 << 20);
        let link = tokio::task::spawn_local(async move {
            let mut socket = tokio::net::TcpStream::connect(address).await.unwrap();
            let _ = tokio::io::copy_bidirectional(&mut far, &mut socket).await;
        });
        let mut client = Client::greet(near).await;
        client.open("disk", false).await;
        rig.disk.hold(0..1);
        let write = |offset| [request(WRITE, 0, offset, 4096), vec![7; 4096]].concat();
        // Twelve fit in the allowance.
        client.send(&[write(0).repeat(12), write(MIB), write(0).repeat(60)].concat()).await;
        rig.disk.until_calls(|calls| calls.len() == 12).await;
        tokio::time::sleep(Duration::from_secs(2)).await;
        if !client_stays {
            link.abort();
            link.await.unwrap_err();
        }
        rig.disk.hold(0..0);
        if client_stays {
            for _ in 0..73 {
                assert_eq!(client.reply(0).await.errno, 0);
            }
        } else {
            rig.disk.until_clients(0).await;
        }
        rig.disk.contents(MIB, 1) == [7]
    })
}

#[test]
fn after_a_stall_a_queue_too_long_to_see_the_end_of_runs_only_if_its_client_is_there() {
    assert_eq!([long_queue_runs(true), long_queue_runs(false)], [true, false]);
}
