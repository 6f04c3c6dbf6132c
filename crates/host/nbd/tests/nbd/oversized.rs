//! Reads and writes that are longer than the 32 MiB which the handshake announces.

use std::time::Duration;

use kelpie_nbd::Options;
use kelpie_node_api::IoError;
use tokio::io::AsyncWriteExt;
use tokio::time::{sleep, timeout};

use crate::client::*;
use crate::link::greet_on_a_late_link;
use crate::outages::spooling;
use crate::{MIB, SIZE, pattern, run, settle};

const LENGTH: u64 = 100 * MIB + 512;
const DONT_FRAGMENT: u16 = 4;

#[test]
fn every_byte_is_written_and_read_back() {
    let data = pattern(LENGTH);
    for (structured, flags) in [(false, 0), (true, 0), (true, DONT_FRAGMENT)] {
        run(spooling(), async |rig| {
            let mut client = rig.open("disk", structured).await;
            client.send(&request(WRITE, 0, 512, LENGTH)).await;
            client.send(&data).await;
            assert_eq!(client.reply(0).await.errno, 0);
            assert!(client.ask(READ, flags, 512, LENGTH).await.data == data);
            assert_eq!([511, 512 + LENGTH].map(|at| rig.disk.contents(at, 1)), [[0]; 2]);
        });
    }
}

#[test]
fn a_write_that_waits_for_evidence_is_not_taken_in_whole() {
    run(Options::default(), async |rig| {
        let (mut client, delay) = greet_on_a_late_link(&rig).await;
        client.open("disk", false).await;
        sleep(Duration::from_secs(1)).await;
        rig.disk.doubt_writes(1);
        delay.send_replace(Duration::from_secs(20));
        let bytes = write(0, SIZE);
        let mut unsent = &bytes[..];
        let sending = timeout(Duration::from_secs(5), client.stream.write_all_buf(&mut unsent)).await;
        assert!(sending.is_err() && unsent.len() as u64 > SIZE / 2, "only {} bytes wait", unsent.len());
    });
}

/// Bug 534.
#[test]
fn a_write_that_stalls_again_and_again_succeeds() {
    run(Options::default(), async |rig| {
        let mut client = rig.open("disk", false).await;
        let bytes = write(0, LENGTH);
        let stalls = async {
            for passed in (0..LENGTH).step_by(12 * MIB as usize) {
                rig.disk.hold(passed..SIZE);
                sleep(Duration::from_secs(2)).await;
            }
            rig.disk.hold(0..0);
        };
        tokio::join!(biased; stalls, client.send(&bytes));
        assert_eq!(client.reply(0).await.errno, 0, "a live client's write failed");
        assert!(rig.disk.contents(0, LENGTH as usize).iter().all(|&byte| byte == 7));
    });
}

#[test]
fn an_unfragmented_read_that_fails_is_padded_and_the_next_reply_follows() {
    run(Options::default(), async |rig| {
        let mut client = rig.open("disk", true).await;
        rig.disk.fail(5 * MIB..5 * MIB + 1, IoError::TimedOut);
        client.send(&[request(READ, DONT_FRAGMENT, 0, SIZE), request(READ, 0, 512, 1)].concat()).await;
        assert_eq!(client.reply(SIZE).await.errno, EIO);
        assert_eq!(client.reply(1).await, Reply { cookie: 512, errno: 0, data: vec![0], chunks: 1 });
    });
}

#[test]
fn an_unfragmented_read_that_no_chunk_can_hold_is_refused() {
    run(Options::default(), async |rig| {
        rig.disk.resize(1 << 33);
        let reply = rig.open("disk", true).await.ask(READ, DONT_FRAGMENT, 0, u32::MAX.into()).await;
        assert_eq!((reply.errno, rig.disk.calls()), (EINVAL, vec![]));
    });
}

#[test]
fn a_read_does_not_hold_up_a_shutdown() {
    for structured in [false, true] {
        run(Options::default(), async |rig| {
            let mut client = rig.open("disk", structured).await;
            client.send(&request(READ, 0, 0, SIZE)).await;
            settle().await;
            let (_, rest) = tokio::join!(rig.server.stop(), client.rest());
            assert!(rest.len() as u64 <= 32 * MIB, "{} bytes were sent first", rest.len());
        });
    }
}
