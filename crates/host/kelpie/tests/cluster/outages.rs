//! How long requests wait when no other node answers. These times are promises, so they are checked.

use std::io::{Read, Write};
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use kelpie_nbd_wire::transmission::{Request, SimpleReply, errno};

use crate::harness::nbd::{Client, Command};
use crate::harness::*;

const GATEWAY: usize = 0;
const PROMISED_WAIT: RangeInclusive<Duration> = Duration::from_secs(25)..=Duration::from_secs(30);

/// Queues `count` writes at once, as a client with a deep queue does.
fn send_writes(client: &Client, count: usize, length: usize) {
    let data = vec![7; length];
    for cookie in 0..count {
        let offset = (cookie * length % client.size) as u64;
        let (cookie, length) = (cookie as u64, length as u32);
        let header = Request { flags: 0, command: Command::Write, cookie, offset, length }.encode();
        (&client.stream).write_all(&header).and_then(|()| (&client.stream).write_all(&data)).unwrap();
    }
}

fn next_errno(client: &Client) -> u32 {
    let mut reply = [0; SimpleReply::SIZE];
    (&client.stream).read_exact(&mut reply).unwrap();
    SimpleReply::decode(&reply).unwrap().errno
}

/// Returns when the first and last of the writes failed.
fn flood(client: &Client, count: usize, length: usize, began: Instant) -> [Duration; 2] {
    std::thread::scope(|scope| {
        scope.spawn(|| send_writes(client, count, length));
        let next_failure = |_| {
            assert_eq!(next_errno(client), errno::EIO);
            began.elapsed()
        };
        let times: Vec<_> = (0..count).map(next_failure).collect();
        [times[0], times[count - 1]]
    })
}

#[test]
fn a_deep_queue_fails_within_30_seconds_though_the_outage_lifts_for_seconds() {
    const COUNT: usize = 200;
    let mut cluster = Cluster::start(5);
    cluster.run("disk create vm --size 128M");
    // So that the queue outlasts the lift.
    cluster.run("disk limit vm --bytes-per-second 16M");
    let client = cluster.connect(GATEWAY, "vm");
    cluster.freeze(&[1, 2, 3, 4]);
    let began = Instant::now();
    let replies = std::thread::scope(|scope| {
        scope.spawn(|| send_writes(&client, COUNT, MIB));
        std::thread::sleep(Duration::from_secs(12));
        cluster.thaw(&[1, 2, 3, 4]);
        let mut replies: Vec<_> = (0..60).map(|_| (next_errno(&client), began.elapsed())).collect();
        cluster.freeze(&[1, 2, 3, 4]);
        replies.extend((60..COUNT).map(|_| (next_errno(&client), began.elapsed())));
        replies
    });
    let failures: Vec<_> = replies.iter().filter(|(errno, _)| *errno != 0).collect();
    assert!(
        !failures.is_empty() && failures.iter().all(|(_, wait)| PROMISED_WAIT.contains(wait)),
        "{failures:?}"
    );
}

#[test]
fn however_deep_the_queues_every_request_fails_between_25_and_30_seconds() {
    let mut cluster = Cluster::start(5);
    let mut loads = vec![(64, MIB), (10_000, BLOCK), (3, 32 * MIB)];
    // So many that the last have only the least memory that a connection can have.
    loads.extend([(12, MIB); 40]);
    let connect = |disk| {
        cluster.run(&format!("disk create d{disk} --size 128M"));
        cluster.connect(GATEWAY, &format!("d{disk}"))
    };
    let mut clients: Vec<_> = (0..loads.len()).map(connect).collect();

    cluster.freeze(&[1, 2, 3, 4]);
    let began = Instant::now();
    let waits: Vec<_> = std::thread::scope(|scope| {
        let start = |(client, &(count, length))| scope.spawn(move || flood(client, count, length, began));
        let floods: Vec<_> = clients.iter().zip(&loads).map(start).collect();
        floods.into_iter().map(|flood| flood.join().unwrap()).collect()
    });
    assert!(waits.as_flattened().iter().all(|wait| PROMISED_WAIT.contains(wait)), "{waits:?}");

    // The next request on each connection has its own 25 s, which is enough for the cluster to be back.
    clients.iter_mut().for_each(|client| client.send(Command::Write, 0, BLOCK, &[9; BLOCK]).unwrap());
    cluster.thaw(&[1, 2, 3, 4]);
    for client in &mut clients {
        client.receive().unwrap();
        assert_eq!(client.read(0, BLOCK).unwrap(), [9; BLOCK]);
    }
}
