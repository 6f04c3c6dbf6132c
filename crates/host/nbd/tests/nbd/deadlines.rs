//! Schedules that strain the two rules for a request's time: it fails only once it has waited 25 s for a fault to
//! end, or its disk has been out of service for that long; and it is answered within 30 s.

use std::time::Duration;

use kelpie_nbd::Options;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::client::*;
use crate::outages::{
    flood_over_a_slow_link, keep_queued, serve_between_outages, spooling, spooling_down_to,
};
use crate::{MIB, SIZE, run};

/// How many requests QEMU's driver sends at once.
const QEMU_DEPTH: usize = 16;

/// The whole seconds of waiting of each request that failed.
fn failures(replies: &[(u32, u64)]) -> Vec<u64> {
    replies.iter().filter(|&&(errno, _)| errno != 0).map(|&(_, waited)| waited).collect()
}

/// Two outages of 15 s. Between them, twice the client's queue is served in half a second.
fn write_through_two_outages(depth: usize) {
    run(spooling(), async |rig| {
        let mut client = rig.open("disk", false).await;
        let between = 2 * depth as u32;
        let service = async {
            rig.disk.hold(0..SIZE);
            sleep(Duration::from_secs(15)).await;
            for served in 1..=between {
                rig.disk.hold(u64::from(served) * MIB..SIZE);
                sleep(Duration::from_millis(500) / between).await;
            }
            sleep(Duration::from_secs(15)).await;
            rig.disk.hold(0..0);
        };
        let failed = failures(&tokio::join!(biased; service, keep_queued(&mut client, 64, depth)).1);
        assert!(failed.is_empty(), "the first outage counted against later writes: {failed:?}");
    });
}

#[test]
fn a_shallow_queue_rides_out_two_outages_with_a_short_lift_between() {
    write_through_two_outages(4);
}

#[test]
fn qemus_queue_rides_out_two_outages_with_a_short_lift_between() {
    write_through_two_outages(QEMU_DEPTH);
}

/// A client queues 256 reads of 1 MiB, and takes six replies a second.
fn read_slowly_after(stall: Duration) {
    run(spooling(), async |rig| {
        let mut client = rig.open("disk", false).await;
        // A read that is answered in its first step is never timed.
        rig.disk.begin_yielding();
        rig.disk.hold(0..SIZE);
        client.send(&request(READ, 0, 0, MIB).repeat(256)).await;
        sleep(stall).await;
        rig.disk.hold(0..0);
        for index in 0..256 {
            let errno = client.reply(MIB).await.errno;
            assert_eq!(errno, 0, "waiting for the client counted as an outage, from read {index} on");
            sleep(Duration::from_secs(1) / 6).await;
        }
    });
}

#[test]
fn a_slow_reader_gets_no_error() {
    read_slowly_after(Duration::ZERO);
}

#[test]
fn a_slow_reader_gets_no_error_after_a_short_stall() {
    read_slowly_after(Duration::from_secs(2));
}

/// A guest issues `count` writes at once in an outage, and QEMU sends the next whenever one has been answered.
fn write_through_qemu_in_an_outage(count: usize) {
    run(spooling(), async |rig| {
        let mut client = rig.open("disk", false).await;
        rig.disk.begin_outage();
        let began = Instant::now();
        client.send(&write(0, 4096).repeat(QEMU_DEPTH)).await;
        for next in QEMU_DEPTH..QEMU_DEPTH + count {
            assert_eq!(client.reply(0).await.errno, EIO);
            assert!(began.elapsed().as_secs() >= 25, "a write failed after {:?}", began.elapsed());
            if next < count {
                client.send(&write(0, 4096)).await;
            }
        }
        let waited = began.elapsed().as_secs();
        assert!(waited < 30, "what QEMU held back got a fresh time limit, and waited {waited} s");
    });
}

#[test]
fn the_writes_that_qemu_has_sent_fail_on_time() {
    write_through_qemu_in_an_outage(QEMU_DEPTH);
}

#[test]
fn the_writes_that_qemu_holds_back_fail_on_time() {
    write_through_qemu_in_an_outage(64);
}

/// QEMU 7.2 completes no request, and so sends no other, until all that it has sent are answered.
#[test]
fn the_writes_that_qemu_sends_in_batches_fail_on_time() {
    for (batches, length, stagger) in [(1, 4096, 10), (4, 4096, 0), (4, MIB, 10), (32, 4096, 24)] {
        for options in [spooling(), Options::default()] {
            run(options, async |rig| {
                let mut client = rig.open("disk", true).await;
                rig.disk.begin_outage();
                let began = Instant::now();
                client.send(&write(0, length)).await;
                sleep(Duration::from_secs(stagger)).await;
                for batch in 0..batches {
                    client.send(&write(0, length).repeat(QEMU_DEPTH - usize::from(batch == 0))).await;
                    for _ in 0..QEMU_DEPTH {
                        assert_eq!(client.reply(0).await.errno, EIO);
                        let waited = began.elapsed().as_secs();
                        assert!((25..30).contains(&waited), "batch {batch} failed after {waited} s");
                    }
                }
                // A guest that tries again a little later has all its time.
                sleep(Duration::from_secs(1)).await;
                let later = Instant::now();
                assert_eq!(client.ask(WRITE, 0, 0, length).await.errno, EIO);
                assert_eq!(later.elapsed().as_secs(), 25);
            });
        }
    }
}

/// Nothing has succeeded for 25 s, but only because nothing else was asked for.
#[test]
fn a_guest_that_keeps_reading_an_unreadable_block_can_write_at_any_moment() {
    for (millis, structured) in (24_900..29_000).step_by(100).flat_map(|at| [(at, false), (at, true)]) {
        run(spooling(), async |rig| {
            let mut client = rig.open("disk", structured).await;
            rig.disk.behave_like_a_gateway(Duration::from_millis(50));
            rig.disk.hold(0..MIB);
            let writes_at = Instant::now() + Duration::from_millis(millis);
            client.send(&request(READ, 0, 0, 4096).repeat(4)).await;
            while timeout_at(writes_at, client.reply(0)).await.is_ok() {
                sleep(Duration::from_millis(10)).await;
                client.send(&request(READ, 0, 0, 4096)).await;
            }
            client.send(&write(MIB, 4096).repeat(4)).await;
            let mut written = 0;
            while written < 4 {
                let reply = client.reply(0).await;
                assert!(reply.cookie == 0 || reply.errno == 0, "a write failed at {millis} ms");
                written += u32::from(reply.cookie == MIB);
            }
        });
    }
}

/// Its control, with a spool, is `a_deep_queue_survives_outages_that_only_add_up_to_the_limit`.
#[test]
fn a_deep_queue_survives_short_outages_on_a_drive_too_full_to_spool() {
    run(spooling_down_to(u64::MAX), async |rig| {
        let mut client = rig.open("disk", false).await;
        let service = serve_between_outages(&rig.disk, SIZE / MIB);
        let failed = failures(&tokio::join!(biased; service, keep_queued(&mut client, SIZE / MIB, 32)).1);
        assert!(failed.is_empty(), "without a spool, short outages added up: {failed:?}");
    });
}

/// A client queues 32 MiB in an outage, which lifts for as long as 4 of them take. It queues 32 more after that.
fn write_around_a_brief_lift(options: Options) {
    run(options, async |rig| {
        let mut client = rig.open("disk", false).await;
        let (began, (mut input, mut output)) = (Instant::now(), tokio::io::split(&mut client.stream));
        let service = async {
            for held in [0..SIZE, 4 * MIB..SIZE] {
                rig.disk.hold(held);
                sleep(Duration::from_secs(15)).await;
            }
            rig.disk.hold(0..0);
        };
        let sending = async {
            for index in 0..64 {
                sleep_until(began + Duration::from_secs(index / 32 * 20)).await;
                output.write_all(&write(index * MIB, MIB)).await.unwrap();
            }
        };
        let receiving = async {
            for _ in 0..64 {
                input.read_u32().await.unwrap();
                let (errno, offset) = (input.read_u32().await.unwrap(), input.read_u64().await.unwrap());
                assert!(errno == 0 || offset < 32 * MIB, "outages added up against a young write");
            }
        };
        tokio::join!(biased; service, sending, receiving);
    });
}

#[test]
fn young_writes_behind_old_ones_survive_two_outages() {
    write_around_a_brief_lift(spooling());
}

// Known issue: bug 77.
#[test]
#[should_panic(expected = "outages added up against a young write")]
fn young_writes_behind_old_ones_survive_two_outages_on_a_drive_too_full_to_spool() {
    write_around_a_brief_lift(spooling_down_to(u64::MAX));
}

/// A link takes 10 s over a queue that the node can't spool, and the disk is out for this many.
fn ride_out_an_outage_on_a_slow_link(seconds: u64) {
    run(Options::default(), async |rig| {
        rig.disk.hold(0..SIZE);
        let recovery = async {
            sleep(Duration::from_secs(seconds)).await;
            rig.disk.hold(0..0);
        };
        let failed = failures(&tokio::join!(flood_over_a_slow_link(&rig, 10), recovery).0);
        assert!(failed.is_empty(), "writes were thrown away for a slow link's sake: {failed:?}");
    });
}

#[test]
fn a_queue_too_deep_to_spool_survives_an_outage_of_17_seconds_on_a_slow_link() {
    ride_out_an_outage_on_a_slow_link(17);
}

// Known issue: bug 77.
#[test]
#[should_panic(expected = "writes were thrown away for a slow link's sake")]
fn a_queue_too_deep_to_spool_survives_an_outage_of_22_seconds_on_a_slow_link() {
    ride_out_an_outage_on_a_slow_link(22);
}

/// Its control is `a_queue_that_takes_long_to_transmit_fails_on_time`.
// Known issue: bug 78.
#[test]
#[should_panic(expected = "a queue behind a slow link waited 30 s or more")]
fn a_queue_that_takes_40_seconds_to_transmit_fails_on_time() {
    run(spooling(), async |rig| {
        rig.disk.begin_outage();
        let waits = failures(&flood_over_a_slow_link(&rig, 40).await);
        assert!(waits.len() == 128 && waits.iter().all(|&waited| waited >= 25), "{waits:?}");
        assert!(
            waits.iter().all(|&waited| waited < 30),
            "a queue behind a slow link waited 30 s or more: {waits:?}"
        );
    });
}

/// A client queues reads at once, which a healthy disk serves at 256 in each 100 ms.
fn read_without_faults(count: usize) {
    run(spooling(), async |rig| {
        let mut client = rig.open("disk", false).await;
        rig.disk.behave_like_a_gateway(Duration::from_millis(100));
        let (began, (mut input, mut output)) = (Instant::now(), tokio::io::split(&mut client.stream));
        let (requests, mut replies) = (request(CACHE, 0, 0, 1).repeat(count), vec![0; 16 * count]);
        tokio::try_join!(output.write_all(&requests), input.read_exact(&mut replies)).unwrap();
        assert!(began.elapsed().as_secs() < 30, "a queue that kept moving waited {:?}", began.elapsed());
    });
}

#[test]
fn a_queue_of_20_seconds_of_work_is_answered_on_time() {
    read_without_faults(200 * 256);
}

#[test]
fn a_queue_of_40_seconds_of_work_is_answered_on_time() {
    read_without_faults(400 * 256);
}
