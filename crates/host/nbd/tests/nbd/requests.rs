//! Requests, their errors, and the ways a connection ends.

use std::time::Duration;

use kelpie_nbd::Options;
use kelpie_node_api::IoError;
use kelpie_ramdisk::Call;
use proptest::prelude::*;
use tokio::io::AsyncWriteExt;

use crate::client::*;
use crate::outages::{spooling, spooling_down_to};
use crate::{MIB, SIZE, pattern, run, settle};

const FUA: u16 = 1;
const DF: u16 = 4;

#[test]
fn data_of_any_size_and_alignment_comes_back() {
    for memory in [0, 64 << 20] {
        for (structured, flags) in [(false, 0), (true, 0), (true, DF)] {
            run(Options { memory, ..Options::default() }, async |rig| {
                let mut client = rig.open("disk", structured).await;
                for (offset, length) in [(0, 4096), (7, 1), (513, 3 * MIB + 5), (SIZE - 32 * MIB, 32 * MIB)] {
                    let data = pattern(length);
                    client.send(&[&request(WRITE, 0, offset, length), &data[..]].concat()).await;
                    assert_eq!(client.reply(0).await.errno, 0);
                    assert!(rig.disk.contents(offset, data.len()) == data);
                    let reply = client.ask(READ, flags, offset, length).await;
                    assert!(reply.data == data);
                    assert!(flags != DF || reply.chunks == 1);
                }
            });
        }
    }
}

#[test]
fn a_long_write_is_cut_between_blocks_and_answered_after_every_piece() {
    run(Options::default(), async |rig| {
        let mut client = rig.open("disk", false).await;
        rig.disk.hold(512..513);
        client.send(&[request(WRITE, FUA, 512, 2 * MIB), pattern(2 * MIB)].concat()).await;
        assert_eq!(client.ask(READ, 0, 9 * MIB, 512).await.errno, 0);
        let pieces = [(512, MIB - 512), (MIB, MIB), (2 * MIB, 512)];
        assert_eq!(rig.disk.calls()[..3], pieces.map(|(offset, length)| Call::Write { offset, length }));
        rig.disk.fail(512..513, IoError::NoSpace);
        rig.disk.hold(0..0);
        assert_eq!(client.reply(0).await.errno, ENOSPC);
    });
}

#[test]
fn requests_start_in_order_and_finish_in_any() {
    run(Options::default(), async |rig| {
        let mut client = rig.open("disk", true).await;
        rig.disk.hold(0..1);
        client.send(&(0..1000).flat_map(|offset| request(TRIM, 0, offset, 1)).collect::<Vec<_>>()).await;
        for offset in 1..1000 {
            assert_eq!(client.reply(0).await.cookie, offset);
        }
        rig.disk.hold(0..0);
        assert_eq!(client.reply(0).await.cookie, 0);
        assert!(rig.disk.calls().into_iter().eq((0..1000).map(|offset| Call::Zero { offset, length: 1 })));
    });
}

#[test]
fn nothing_comes_between_the_pieces_of_a_simple_reply() {
    run(Options::default(), async |rig| {
        let mut client = rig.open("disk", false).await;
        let data = pattern(16 * MIB);
        rig.disk.store(0, &data);
        rig.disk.hold(15 * MIB..16 * MIB);
        client.send(&[request(READ, 0, 0, 16 * MIB), request(TRIM, 0, 20 * MIB, 1)].concat()).await;
        let release = async {
            settle().await;
            rig.disk.hold(0..0);
        };
        assert!(tokio::join!(client.reply(16 * MIB), release).0.data == data);
        assert_eq!(client.reply(0).await.cookie, 20 * MIB);
    });
}

#[test]
fn a_long_read_that_fails_never_looks_complete() {
    run(Options::default(), async |rig| {
        rig.disk.fail(4 * MIB..5 * MIB, IoError::TimedOut);
        let mut client = rig.open("disk", true).await;
        let reply = client.ask(READ, 0, 0, 16 * MIB).await;
        assert_eq!((reply.errno, reply.data), (EIO, IoError::TimedOut.to_string().into()));

        let mut client = rig.open("disk", false).await;
        assert_eq!(client.ask(READ, 0, 4 * MIB, 16 * MIB).await.errno, EIO);
        assert_eq!(client.ask(FLUSH, 0, 0, 0).await.errno, 0);
        client.send(&request(READ, 0, 0, 16 * MIB)).await;
        assert!(client.rest().await.len() as u64 <= 16 + 4 * MIB);
    });
}

/// A long read meets an error after its first pieces. It must be refused, and the connection must live.
fn fail_a_long_read_midway(options: Options, structured: bool, flags: u16) {
    run(options, async |rig| {
        rig.disk.fail(4 * MIB..5 * MIB, IoError::TimedOut);
        let mut client = rig.open("disk", structured).await;
        client.send(&request(READ, flags, 0, 16 * MIB)).await;
        let reply = async {
            assert_eq!(client.reply(16 * MIB).await.errno, EIO);
            assert_eq!(client.ask(FLUSH, 0, 0, 0).await.errno, 0);
        };
        let hung_up = async {
            rig.disk.until_clients(0).await;
            panic!("the gateway hung up on a read that failed midway");
        };
        tokio::select! { biased; () = hung_up => {}, () = reply => {} }
    });
}

#[test]
fn a_connection_with_structured_replies_outlives_a_long_read_that_fails_midway() {
    fail_a_long_read_midway(Options::default(), true, 0);
}

#[test]
fn a_connection_outlives_a_long_unfragmented_read_that_fails_midway() {
    fail_a_long_read_midway(Options::default(), true, DF);
}

#[test]
fn a_connection_with_simple_replies_outlives_a_long_read_that_fails_midway() {
    fail_a_long_read_midway(spooling(), false, 0);
}

// Known issue: bug 142.
#[test]
#[should_panic(expected = "the gateway hung up on a read that failed midway")]
fn a_connection_outlives_a_long_read_that_fails_midway_on_a_drive_too_full_to_spool() {
    fail_a_long_read_midway(spooling_down_to(u64::MAX), false, 0);
}

#[test]
fn a_long_simple_reply_has_every_byte_whether_or_not_it_can_be_spooled() {
    let data = pattern(33 * MIB);
    for options in [spooling(), Options { memory: 0, ..spooling() }, spooling_down_to(u64::MAX)] {
        run(options, async |rig| {
            let mut client = rig.open("disk", false).await;
            rig.disk.store(0, &data);
            for (offset, length) in [(0, 32 * MIB), (513, 9 * MIB + 7), (4095, 32 * MIB), (MIB, 4096)] {
                let reply = client.ask(READ, 0, offset, length).await;
                assert!(reply.data == data[offset as usize..][..length as usize], "{length} at {offset}");
            }
        });
    }
}

#[test]
fn a_spooled_reply_outlasts_an_outage_that_begins_while_its_client_dawdles() {
    run(spooling(), async |rig| {
        let (mut client, data) = (rig.open("disk", false).await, pattern(16 * MIB));
        rig.disk.store(0, &data);
        client.send(&request(READ, 0, 0, 16 * MIB)).await;
        settle().await;
        rig.disk.begin_outage();
        tokio::time::sleep(Duration::from_secs(100)).await;
        assert!(client.reply(16 * MIB).await.data == data);
    });
}

#[test]
fn a_long_simple_read_of_a_slow_disk_is_answered_on_time() {
    run(spooling(), async |rig| {
        let mut client = rig.open("disk", false).await;
        rig.disk.behave_like_a_gateway(Duration::from_secs(2));
        let began = tokio::time::Instant::now();
        let errno = client.ask(READ, 0, 0, 32 * MIB).await.errno;
        assert!(errno == EIO && (25..30).contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());
        assert_eq!(client.ask(FLUSH, 0, 0, 0).await.errno, 0);
    });
}

#[test]
fn stalled_clients_spool_a_bounded_amount_and_starve_nobody() {
    run(Options { spool_size: 256 << 20, ..spooling() }, async |rig| {
        let mut stalled = Vec::new();
        for _ in 0..40 {
            let mut client = rig.open("disk", false).await;
            client.send(&request(READ, 0, 0, 16 * MIB).repeat(100)).await;
            stalled.push(client);
        }
        settle().await;
        let length = |call| if let Call::Read { length, .. } = call { length } else { 0 };
        let read: u64 = rig.disk.calls().into_iter().map(length).sum();
        assert!(read <= (256 + 64) * MIB, "{read}");
        assert_eq!(rig.open("disk", false).await.ask(READ, 0, 0, 32 * MIB).await.errno, 0);
    });
}

#[test]
fn block_status_merges_extents() {
    run(Options::default(), async |rig| {
        let mut client = rig.open("disk", true).await;
        rig.disk.store(8192, &[1; 8192]);
        let words = |words: &[u32]| words.iter().flat_map(|word| word.to_be_bytes()).collect::<Vec<_>>();
        assert_eq!(client.ask(STATUS, 0, 0, 20_480).await.data, words(&[1, 8192, 3, 8192, 0, 4096, 3]));
        assert_eq!(client.ask(STATUS, 8, 0, 20_480).await.data, words(&[1, 8192, 3]));
        assert_eq!(rig.open("disk", false).await.ask(STATUS, 0, 0, 512).await.errno, EINVAL);
    });
}

#[test]
fn bad_requests_are_refused_whole_and_the_connection_lives() {
    for structured in [false, true] {
        run(Options::default(), async |rig| {
            let mut client = rig.open("disk", structured).await;
            for (command, flags, offset, length, errno) in [
                (READ, 0, SIZE, 1, EINVAL),
                (READ, 0, u64::MAX, 512, EINVAL),
                (READ, 0, SIZE - 32 * MIB, 33 * MIB, EINVAL),
                (READ, 0, 0, 0, EINVAL),
                (WRITE, 0, SIZE - 2 * MIB, 3 * MIB, ENOSPC),
                (WRITE, 0, u64::MAX, 512, ENOSPC),
                (WRITE, 1 << 9, 0, 512, EINVAL),
                (ZEROES, 0, SIZE, 512, ENOSPC),
                (TRIM, 0, 1, SIZE, EINVAL),
                (CACHE, 0, SIZE, 1, EINVAL),
                (77, 0, 0, 512, EINVAL),
            ] {
                assert_eq!(
                    client.ask(command, flags, offset, length).await.errno,
                    errno,
                    "{command} at {offset}"
                );
            }
            assert_eq!(rig.disk.calls(), []);
            rig.disk.resize(SIZE + 512);
            assert_eq!(client.ask(WRITE, 0, SIZE, 512).await.errno, 0);

            let mut snapshot = rig.open("disk@snap", structured).await;
            for command in [WRITE, TRIM, ZEROES] {
                assert_eq!(snapshot.ask(command, 0, 0, 512).await.errno, EPERM);
            }
        });
    }
}

#[test]
fn a_connection_outlives_a_long_write_past_the_end() {
    for structured in [false, true] {
        run(Options { memory: 0, ..Options::default() }, async |rig| {
            let mut client = rig.open("disk", structured).await;
            let is_taken = client.stream.write_all(&write(SIZE - 32 * MIB, 32 * MIB + 512)).await.is_ok();
            assert!(is_taken, "the server hung up");
            assert_eq!(client.reply(0).await.errno, ENOSPC);
            assert_eq!(rig.disk.calls(), []);
            assert_eq!(client.ask(WRITE, 0, 0, 512).await.errno, 0);
        });
    }
}

#[test]
fn garbage_ends_the_connection() {
    run(Options::default(), async |rig| {
        let mut client = rig.open("disk", false).await;
        client.send(&request(WRITE, 0, 0, u32::MAX.into())).await;
        assert_eq!(client.reply(0).await.errno, EINVAL);
        assert_eq!(client.rest().await, b"");
        let mut client = rig.open("disk", false).await;
        client.send(&[7; 28]).await;
        assert_eq!(client.rest().await, b"");
        assert_eq!(rig.disk.clients(), 0);
    });
}

#[test]
fn fencing_is_final() {
    run(Options::default(), async |rig| {
        let mut client = rig.open("disk", true).await;
        rig.disk.fail(0..1, IoError::Fenced);
        assert_eq!(client.ask(READ, 0, 0, 512).await.errno, EIO);
        for command in [READ, WRITE, FLUSH, TRIM, CACHE, ZEROES, STATUS] {
            assert_eq!(client.ask(command, 0, 4096, 512).await.errno, EIO);
        }
    });
}

#[test]
fn disconnecting_finishes_requests_but_vanishing_does_not() {
    run(Options::default(), async |rig| {
        rig.disk.hold(0..1);
        let (mut polite, mut rude) = (rig.open("disk", false).await, rig.open("disk", false).await);
        polite.send(&[request(WRITE, 0, 0, 1), vec![9], request(DISC, 0, 0, 0)].concat()).await;
        rude.send(&request(READ, 0, 0, 1)).await;
        drop((polite, rude));
        settle().await;
        assert_eq!(rig.disk.clients(), 1);
        rig.disk.hold(0..0);
        rig.disk.until_clients(0).await;
        assert_eq!(rig.disk.contents(0, 1), [9]);
    });
}

#[test]
fn stopping_answers_whole_requests_and_no_others() {
    run(Options::default(), async |rig| {
        let (mut client, mut greeted) = (rig.open("disk", false).await, rig.greeted().await);
        rig.disk.hold(0..SIZE);
        client
            .send(&[request(TRIM, 0, 5, 1), request(WRITE, 0, MIB, 2 * MIB), pattern(MIB + 9)].concat())
            .await;
        settle().await;
        let release = async {
            settle().await;
            assert_eq!(rig.disk.clients(), 1);
            rig.disk.hold(0..0);
        };
        tokio::join!(rig.server.stop(), release);
        assert_eq!(rig.disk.clients(), 0);
        assert_eq!(client.reply(0).await, Reply { cookie: 5, ..Reply::default() });
        assert_eq!((client.rest().await, greeted.rest().await), (vec![], vec![]));
    });
}

#[test]
fn a_node_that_is_shutting_down_hangs_up_instead_of_failing_the_guest() {
    run(Options::default(), async |rig| {
        let mut client = rig.open("disk", false).await;
        rig.disk.fail(0..1, IoError::ShuttingDown);
        client.send(&request(FLUSH, 0, 0, 0)).await;
        assert_eq!(client.rest().await, b"");
    });
}

proptest! {
    #[test]
    fn no_requests_crash_or_wedge_the_server(
        structured: bool,
        requests in prop::collection::vec(
            (0..9_u16, 0..6_u16, prop_oneof![0..SIZE, u64::MAX - 9..], prop_oneof![0..60_u64, 0..200_000_u64]),
            0..20,
        ),
    ) {
        run(Options { memory: 0, ..Options::default() }, async |rig| {
            rig.disk.fail(0..SIZE / 4, IoError::TimedOut);
            let (mut replies, mut sending) = tokio::io::split(rig.open("disk", structured).await.stream);
            let send = async {
                for (command, flags, offset, length) in requests {
                    let payload = vec![0; if command == WRITE { length as usize } else { 0 }];
                    // The server may have hung up already.
                    let _ = sending.write_all(&[request(command, flags, offset, length), payload].concat()).await;
                }
                let _ = sending.write_all(&request(DISC, 0, 0, 0)).await;
            };
            let mut sink = tokio::io::sink();
            tokio::join!(send, tokio::io::copy(&mut replies, &mut sink)).1.unwrap();
            assert_eq!(rig.disk.clients(), 0);
        });
    }
}

#[test]
fn a_read_may_be_of_any_size() {
    run(Options::default(), async |rig| {
        let reply = rig.open("disk", true).await.ask(READ, 0, 0, 32 * MIB + 512).await;
        assert_eq!(reply.errno, 0, "a read of over 32 MiB was refused");
    });
}

#[test]
fn a_write_may_be_of_any_size() {
    run(Options::default(), async |rig| {
        let mut client = rig.open("disk", true).await;
        client.send(&write(0, 32 * MIB + 512)).await;
        assert_eq!(client.reply(0).await.errno, 0, "a write of over 32 MiB was refused");
    });
}

// Known issue: bug 2484.
#[test]
#[should_panic(expected = "NO_HOLE left a hole")]
fn zeros_that_are_to_leave_no_hole_are_allocated() {
    run(Options::default(), async |rig| {
        let mut client = rig.open("disk", true).await;
        assert_eq!(client.ask(ZEROES, 2, 0, 4096).await.errno, 0);
        let flags = client.ask(STATUS, 0, 0, 4096).await.data.pop().unwrap();
        assert_eq!(flags & 1, 0, "NO_HOLE left a hole");
    });
}
