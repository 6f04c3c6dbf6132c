//! Requests that pass queued writes to the same bytes, by way of another connection.

use std::io::Write;
use std::time::Duration;

use kelpie_nbd::Options;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UnixStream};
use tokio::time::{sleep, timeout};

use crate::client::*;
use crate::link::{TellTale, connect, on_the_real_clock, tls};
use crate::{MIB, Rig, SIZE, run, settle};

/// Every queue has a write to this byte, just behind those that can run at once.
const TARGET: u64 = 8 * MIB;
/// Time for the sockets' buffers to fill, but not for a connection to count as stuck.
const MOMENT: Duration = Duration::from_millis(100);

/// Each has more than sockets hold, and so hides its end. With each is how many pieces start at once.
fn queues() -> [(&'static str, Vec<u8>, usize); 4] {
    let small =
        |middle: Vec<u8>| [write(0, 4096).repeat(256), middle, write(0, 4096).repeat(12_000)].concat();
    [
        ("small writes", small(write(TARGET, 4096)), 256),
        ("a trim", small(request(TRIM, 0, TARGET, 4096)), 256),
        ("large writes", (1..48).flat_map(|index| write(index * MIB, MIB)).collect(), 7),
        ("one long write", write(MIB, 32 * MIB), 7),
    ]
}

fn options(is_encrypted: bool) -> Options {
    Options { tls: is_encrypted.then(tls), ..Options::default() }
}

#[derive(Clone, Copy, Debug)]
struct Case {
    is_encrypted: bool,
    was_open: bool,
    overtaker: u16,
    /// Whether it lasts until the queue has been read ahead.
    is_stall_long: bool,
}

/// What is at the target in the end, and what the overtaking request left or found there.
fn overtake(case: Case, (queue, running): (&[u8], usize), client_stays: bool) -> (u8, u8) {
    on_the_real_clock(options(case.is_encrypted), async |rig| {
        rig.disk.store(TARGET, &[1]);
        let (mut old, link) = connect(&rig, case.is_encrypted, case.was_open).await;
        let early = if case.was_open { Some(rig.open("disk", false).await) } else { None };
        rig.disk.hold(0..TARGET);
        old.send(queue).await;
        rig.disk.until_calls(|calls| calls.len() == running).await;
        sleep(if case.is_stall_long { 15 * MOMENT } else { MOMENT }).await;
        if !client_stays {
            link.close().await;
        }
        let mut new = match early {
            Some(early) => early,
            None => rig.open("disk", false).await,
        };
        let payload = if case.overtaker == WRITE { vec![9] } else { vec![] };
        new.send(&[request(case.overtaker, 0, TARGET, 1), payload].concat()).await;
        let reply = new.reply((case.overtaker == READ).into()).await;
        assert_eq!(reply.errno, 0);
        // One piece comes back first, which is room for the next with no reply to a long write.
        rig.disk.hold(2 * MIB..TARGET);
        sleep(MOMENT / 5).await;
        rig.disk.hold(0..0);
        if client_stays {
            old.send(&request(FLUSH, 0, SIZE, 0)).await;
            while old.reply(0).await.cookie != SIZE {}
        } else {
            rig.disk.until_clients(1).await;
        }
        (rig.disk.contents(TARGET, 1)[0], reply.data.first().copied().unwrap_or(9))
    })
}

fn cases() -> [Case; 6] {
    let usual = Case { is_encrypted: false, was_open: true, overtaker: WRITE, is_stall_long: false };
    [
        usual,
        Case { was_open: false, ..usual },
        Case { overtaker: READ, ..usual },
        Case { is_encrypted: true, ..usual },
        Case { is_stall_long: true, ..usual },
        Case { is_stall_long: true, was_open: false, ..usual },
    ]
}

#[test]
fn a_dead_clients_queue_never_changes_what_another_connection_has_written_or_read() {
    for (name, queue, running) in queues() {
        for case in cases() {
            let (now, then) = overtake(case, (&queue, running), false);
            assert_eq!(now, then, "{name}, {case:?}");
        }
    }
}

#[test]
fn a_live_clients_queue_is_carried_out_though_it_was_overtaken() {
    for (name, queue, running) in queues() {
        for case in cases().into_iter().filter(|case| !case.is_stall_long) {
            let written = if name == "a trim" { 0 } else { 7 };
            assert_eq!(overtake(case, (&queue, running), true).0, written, "{name}, {case:?}");
        }
    }
}

#[test]
fn saturated_connections_that_write_the_same_blocks_all_get_their_answers() {
    for (size, count) in [(4096, 2000), (MIB, 30), (12 * MIB, 3)] {
        on_the_real_clock(Options::default(), async |rig| {
            let clients = [false, true, true].map(async |structured| {
                let (mut client, _link) = connect(&rig, false, structured).await;
                client.send(&write(0, size).repeat(count)).await;
                for _ in 0..count {
                    assert_eq!(client.reply(0).await.errno, 0);
                }
            });
            futures::future::join_all(clients).await;
        });
    }
}

#[test]
fn a_write_that_waits_for_a_client_that_is_not_reading_holds_nobody_else_up_and_fails_in_the_end() {
    for (seconds, errno, byte) in [(24, 0, 7), (60, EIO, 1)] {
        run(Options::default(), async |rig| {
            let (mut old, mut new) = (rig.open("disk", false).await, rig.open("disk", false).await);
            // Its reply just fills the pipe.
            old.send(&request(READ, 0, MIB, 100_000 - 16)).await;
            settle().await;
            assert_eq!(new.ask(WRITE, 0, 0, 1).await.errno, 0);
            old.send(&write(0, 1)).await;
            sleep(Duration::from_secs(seconds)).await;
            assert_eq!(timeout(MOMENT, new.ask(READ, 0, 0, 1)).await.unwrap().data, [1]);

            assert_eq!([old.reply(100_000 - 16).await.errno, old.reply(0).await.errno], [0, errno]);
            assert_eq!(rig.disk.contents(0, 1), [byte]);
            assert_eq!(old.ask(WRITE, 0, MIB, 1).await.errno, 0);
        });
    }
}

#[test]
fn a_stopping_server_does_not_answer_a_long_write_of_which_it_holds_a_part_back() {
    run(Options::default(), async |rig| {
        let (mut old, mut new) = (rig.open("disk", false).await, rig.open("disk", false).await);
        let long = write(0, 16 * MIB);
        let (first, rest) = long.split_at(3 << 20);
        rig.disk.hold(0..1);
        old.send(first).await;
        assert_eq!(new.ask(WRITE, 0, 15 * MIB, 1).await.errno, 0);
        old.send(&rest[..rest.len() - 1]).await;
        settle().await;
        let release = async { rig.disk.hold(0..0) };
        assert_eq!(tokio::join!(rig.server.stop(), release, old.rest()).2, b"");
        assert_eq!(rig.disk.contents(15 * MIB, 1), [1]);
    });
}

pub async fn open_bare(stream: &mut (impl AsyncReadExt + AsyncWriteExt + Unpin)) {
    stream.write_all(b"\0\0\0\x03IHAVEOPT\0\0\0\x01\0\0\0\x04disk").await.unwrap();
    stream.read_exact(&mut [0; 18 + 10]).await.unwrap();
}

/// The server's thread sleeps while one connection is filled and closed, and another writes the same byte.
async fn overtake_a_paused_server(
    rig: &Rig,
    (mut old, tell_tale): (impl Write, TellTale),
    queue: &[u8],
    pause: Duration,
) -> Vec<u8> {
    let mut new = TcpStream::connect(rig.listen("127.0.0.1:0")).await.unwrap();
    new.set_nodelay(true).unwrap();
    open_bare(&mut new).await;
    let mut new = new.into_std().unwrap();
    // This puts it first in line when the server wakes.
    new.write_all(&request(FLUSH, 0, 0, 0)).unwrap();
    assert!(old.write(queue).unwrap() > 0);
    drop(old);
    tell_tale.wait();
    new.write_all(&[request(WRITE, 0, TARGET, 1), vec![9]].concat()).unwrap();
    std::thread::sleep(pause);
    rig.disk.until_clients(1).await;
    TcpStream::from_std(new).unwrap().read_exact(&mut [0; 32]).await.unwrap();
    rig.disk.contents(TARGET, 1)
}

#[test]
fn a_server_that_was_paused_does_not_take_a_dead_clients_write_for_a_new_one() {
    for (behind, pause) in [(0, MOMENT), (1000, MOMENT), (0, Duration::ZERO), (1000, Duration::ZERO)] {
        let queue = [write(TARGET, 1), write(0, 4096).repeat(behind)].concat();
        on_the_real_clock(Options::default(), async |rig| {
            let tell_tale = TellTale::new();
            let mut old = TcpStream::connect(rig.listen("127.0.0.1:0")).await.unwrap();
            open_bare(&mut old).await;
            assert_eq!(
                overtake_a_paused_server(&rig, (old.into_std().unwrap(), tell_tale), &queue, pause).await,
                [9],
                "TCP"
            );
        });
        on_the_real_clock(Options::default(), async |rig| {
            let folder = tempfile::tempdir().unwrap();
            let path = folder.path().join("nbd");
            rig.listen(&format!("unix:{}", path.display()));
            let tell_tale = TellTale::new();
            let mut old = UnixStream::connect(path).await.unwrap();
            open_bare(&mut old).await;
            assert_eq!(
                overtake_a_paused_server(&rig, (old.into_std().unwrap(), tell_tale), &queue, pause).await,
                [9],
                "Unix"
            );
        });
    }
}

/// Until it is there, nothing would note that its writes were overtaken.
#[test]
fn a_client_may_not_begin_until_its_connection_is_on_the_disks_thread() {
    run(Options::default(), async |rig| {
        let (began, handoff_time) = (tokio::time::Instant::now(), Duration::from_secs(30));
        rig.disk.delay_handoffs(handoff_time);
        let mut client = rig.open("disk", false).await;
        assert!(began.elapsed() >= handoff_time);
        assert_eq!(client.ask(WRITE, 0, 0, 1).await.errno, 0);
    });
}

// Known issue: bug 2480.
#[test]
#[should_panic(expected = "a dead client's write landed on a later one")]
fn a_dead_clients_queue_changes_nothing_through_a_proxy() {
    run(Options::default(), async |rig| {
        let (mut replies, mut requests) = tokio::io::split(rig.open("disk", false).await.stream);
        let (mut old, mut proxy) = tokio::io::duplex(64 << 20);
        tokio::task::spawn_local(async move { tokio::io::copy(&mut proxy, &mut requests).await });
        tokio::task::spawn_local(async move { tokio::io::copy(&mut replies, &mut tokio::io::sink()).await });
        rig.disk.hold(0..TARGET);
        old.write_all(&write(MIB, 32 * MIB)).await.unwrap();
        drop(old);
        settle().await;

        assert_eq!(rig.open("disk", false).await.ask(WRITE, 0, TARGET, 1).await.errno, 0);
        rig.disk.hold(0..0);
        sleep(Duration::from_secs(5)).await;
        assert_eq!(rig.disk.contents(TARGET, 1), [1], "a dead client's write landed on a later one");
    });
}
