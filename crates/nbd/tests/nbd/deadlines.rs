//! Schedules that strain the two rules for a request's time: it fails only once it has waited 25 s for a fault to
//! end, or its disk has been out of service for that long; and it is answered within 30 s.

use std::time::Duration;

use kelpie_nbd::Options;
use tokio::time::{Instant, sleep};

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

// Known issue: bug 71.
#[test]
#[should_panic(expected = "the first outage counted against later writes")]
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

// Known issue: bug 72.
#[test]
#[should_panic(expected = "waiting for the client counted as an outage")]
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

// Known issue: bug 76.
#[test]
#[should_panic(expected = "what QEMU held back got a fresh time limit")]
fn the_writes_that_qemu_holds_back_fail_on_time() {
    write_through_qemu_in_an_outage(64);
}

/// Its control, with a spool, is `a_deep_queue_survives_outages_that_only_add_up_to_the_limit`.
// Known issue: bug 77.
#[test]
#[should_panic(expected = "without a spool, short outages added up")]
fn a_deep_queue_survives_short_outages_on_a_drive_too_full_to_spool() {
    run(spooling_down_to(u64::MAX), async |rig| {
        let mut client = rig.open("disk", false).await;
        let service = serve_between_outages(&rig.disk, SIZE / MIB);
        let failed = failures(&tokio::join!(biased; service, keep_queued(&mut client, SIZE / MIB, 32)).1);
        assert!(failed.is_empty(), "without a spool, short outages added up: {failed:?}");
    });
}

/// Its control, with a spool, is `a_queue_that_takes_long_to_transmit_fails_on_time`.
// Known issue: bug 78.
#[test]
#[should_panic(expected = "a queue behind a slow link waited 30 s or more")]
fn a_queue_too_deep_to_spool_that_takes_long_to_transmit_fails_on_time() {
    run(Options::default(), async |rig| {
        let waits = failures(&flood_over_a_slow_link(rig).await);
        assert!(waits.len() == 128 && waits.iter().all(|&waited| waited >= 25), "{waits:?}");
        assert!(
            waits.iter().all(|&waited| waited < 30),
            "a queue behind a slow link waited 30 s or more: {waits:?}"
        );
    });
}
