//! What draining a client's queue after a timeout (`backlog.rs`) costs the requests that come next.

use std::cell::Cell;
use std::time::Duration;

use kelpie_nbd::Options;
use tokio::io::AsyncWriteExt;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until};

use crate::client::*;
use crate::outages::spooling;
use crate::{MIB, SIZE, run};

/// A client keeps 16 writes queued, which is more than the node can see. The disk is out for 27 s, and then takes
/// `latency` over each. Gives when the last one failed.
fn last_error_after_an_outage(latency: Duration, structured: bool) -> Duration {
    last_error_on_a_link(Duration::from_millis(10), latency, structured)
}

/// The same, on a link that takes `transit` over each write.
fn last_error_on_a_link(transit: Duration, latency: Duration, structured: bool) -> Duration {
    let last_error = Cell::new(Duration::ZERO);
    run(Options { memory: 4 << 20, ..Options::default() }, async |rig| {
        let mut client = rig.open("disk", structured).await;
        rig.disk.behave_like_a_gateway(latency);
        rig.disk.hold(0..SIZE);
        let (began, room) = (Instant::now(), Semaphore::new(16));
        let (mut input, mut output) = tokio::io::split(&mut client.stream);
        let sending = async {
            let request = write(0, MIB / 8);
            loop {
                room.acquire().await.unwrap().forget();
                output.write_all(&request).await.unwrap();
                sleep(transit).await;
            }
        };
        let receiving = async {
            loop {
                if skim_reply(&mut input, |_| 0).await.unwrap().1 != 0 {
                    last_error.set(began.elapsed());
                }
                room.add_permits(1);
            }
        };
        let service = async {
            sleep(Duration::from_secs(27)).await;
            rig.disk.hold(0..0);
            sleep(Duration::from_secs(30)).await;
        };
        tokio::select! {
            biased;
            () = service => {}
            () = sending => {}
            () = receiving => {}
        }
    });
    last_error.get()
}

#[test]
fn errors_end_with_an_outage_if_the_disk_is_quick() {
    for structured in [false, true] {
        let last_error = last_error_after_an_outage(Duration::from_millis(10), structured);
        assert!((25..=27).contains(&last_error.as_secs()), "{last_error:?}");
    }
}

#[test]
fn errors_do_not_go_on_for_ever_if_the_disk_is_slow_after_an_outage() {
    for (millis, structured) in [(1100, false), (1100, true), (2000, false)] {
        let last_error = last_error_after_an_outage(Duration::from_millis(millis), structured);
        assert!((25..30).contains(&last_error.as_secs()), "{last_error:?} at a latency of {millis} ms");
    }
}

#[test]
fn errors_end_with_an_outage_if_the_disk_is_slow() {
    let last_error = last_error_after_an_outage(Duration::from_millis(1100), false);
    assert!(last_error.as_secs() < 30, "a slow disk was taken to be out of service until {last_error:?}");
}

// Known issue: bug 246.
#[test]
#[should_panic(expected = "a slow disk was taken to be out of service")]
fn errors_end_with_an_outage_if_the_disk_and_the_link_are_both_slow() {
    let last_error = last_error_on_a_link(Duration::from_millis(200), Duration::from_millis(1100), false);
    assert!(last_error.as_secs() < 30, "a slow disk was taken to be out of service until {last_error:?}");
}

/// A guest reads an unreadable block so many times at once, and writes elsewhere just before that fails.
fn write_beside_an_unreadable_block(reads: usize, latency: Duration) {
    run(spooling(), async |rig| {
        let mut client = rig.open("disk", true).await;
        rig.disk.behave_like_a_gateway(latency);
        rig.disk.hold(0..MIB);
        let began = Instant::now();
        client.send(&request(READ, 0, 0, 4096).repeat(reads)).await;
        sleep_until(began + Duration::from_millis(24_900)).await;
        client.send(&write(MIB, 4096)).await;
        for _ in 0..=reads {
            let reply = client.reply(0).await;
            assert!(reply.cookie == 0 || reply.errno == 0, "a young write failed with an old read");
        }
    });
}

#[test]
fn a_quick_write_survives_the_timeout_of_an_unreadable_block() {
    for reads in [1, 15] {
        write_beside_an_unreadable_block(reads, Duration::from_millis(50));
    }
}

#[test]
fn a_write_that_takes_a_second_survives_the_timeout_of_an_unreadable_block() {
    for reads in [1, 14] {
        write_beside_an_unreadable_block(reads, Duration::from_secs(1));
    }
}

#[test]
fn a_flush_that_has_succeeded_does_not_make_a_young_write_fail_with_an_old_read() {
    run(spooling(), async |rig| {
        let mut client = rig.open("disk", true).await;
        rig.disk.behave_like_a_gateway(Duration::from_secs(1));
        rig.disk.hold(MIB..2 * MIB);
        client.send(&request(FLUSH, 0, 0, 0)).await;
        sleep_until(Instant::now() + Duration::from_millis(500)).await;
        client.send(&request(READ, 0, MIB, 4096)).await;
        let began = Instant::now();
        assert_eq!(client.reply(0).await, Reply::default());
        sleep_until(began + Duration::from_secs(1)).await;
        client.send(&request(READ, 0, MIB, 4096)).await;
        sleep_until(began + Duration::from_millis(25_900)).await;
        client.send(&write(0, 4096)).await;
        for _ in 0..3 {
            let reply = client.reply(0).await;
            assert_eq!(reply.errno, if reply.cookie == MIB { EIO } else { 0 }, "at {}", reply.cookie);
        }
    });
}

// Known issue: bug 245.
#[test]
#[should_panic(expected = "a young write failed with an old read")]
fn a_write_that_takes_a_second_survives_timeouts_that_filled_qemus_window() {
    write_beside_an_unreadable_block(15, Duration::from_secs(1));
}

#[test]
fn the_flush_that_qemu_holds_back_behind_another_fails_on_time() {
    run(spooling(), async |rig| {
        let mut client = rig.open("disk", true).await;
        rig.disk.begin_outage();
        let began = Instant::now();
        for _ in 0..2 {
            assert_eq!(client.ask(FLUSH, 0, 0, 0).await.errno, EIO);
        }
        assert!((25..30).contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());
    });
}

/// QEMU has this many batches queued when an outage begins.
fn fail_batches(batches: usize) {
    run(spooling(), async |rig| {
        let mut client = rig.open("disk", true).await;
        rig.disk.begin_outage();
        let began = Instant::now();
        for _ in 0..batches {
            client.send(&write(0, 4096).repeat(16)).await;
            for _ in 0..16 {
                assert_eq!(client.reply(0).await.errno, EIO);
            }
        }
        assert!(began.elapsed().as_secs() < 30, "the end of QEMU's queue waited {:?}", began.elapsed());
    });
}

#[test]
fn a_thousand_writes_that_qemu_holds_back_fail_on_time() {
    fail_batches(64);
}

#[test]
fn four_thousand_writes_that_qemu_holds_back_fail_on_time() {
    fail_batches(256);
}

/// QEMU has a batch and `more` queued when an outage begins. That lifts after `lift`, for as long as one batch takes.
fn hold_back_until(lift: Duration, more: usize) {
    run(spooling(), async |rig| {
        let mut client = rig.open("disk", true).await;
        rig.disk.behave_like_a_gateway(Duration::from_millis(10));
        rig.disk.hold(0..SIZE);
        let began = Instant::now();
        client.send(&write(0, 4096).repeat(16)).await;
        sleep(lift).await;
        rig.disk.hold(MIB..SIZE);
        for _ in 0..16 {
            assert_eq!(client.reply(0).await.errno, 0);
        }
        for sent in (0..more).step_by(16) {
            let batch = (more - sent).min(16);
            client.send(&write(MIB, 4096).repeat(batch)).await;
            for _ in 0..batch {
                assert_eq!(client.reply(0).await.errno, EIO);
                assert!(began.elapsed().as_secs() >= 25, "a write failed after {:?}", began.elapsed());
            }
        }
        assert!(began.elapsed().as_secs() < 30, "a lift restarted the time of QEMU's queue");
    });
}

#[test]
fn what_qemu_holds_back_through_an_early_lift_fails_on_time() {
    hold_back_until(Duration::from_secs(2), 16);
}

#[test]
fn what_qemu_holds_back_through_a_late_lift_fails_on_time() {
    for (millis, more) in [(20_000, 16), (20_000, 3), (10_000, 1000), (24_900, 48)] {
        hold_back_until(Duration::from_millis(millis), more);
    }
}

/// A guest keeps `depth` writes with QEMU, each of which takes `latency`. Outages of 15 s begin at these seconds.
fn keep_qemu_busy(depth: usize, latency: Duration, outages: &[u64]) {
    run(spooling(), async |rig| {
        let mut client = rig.open("disk", true).await;
        rig.disk.behave_like_a_gateway(latency);
        let began = Instant::now();
        let service = async {
            for &start in outages {
                sleep_until(began + Duration::from_secs(start)).await;
                rig.disk.hold(0..SIZE);
                sleep(Duration::from_secs(15)).await;
                rig.disk.hold(0..0);
            }
            sleep_until(began + Duration::from_secs(100)).await;
        };
        let writing = async {
            client.send(&write(0, 512).repeat(depth)).await;
            loop {
                assert_eq!(client.reply(0).await.errno, 0, "a write failed that QEMU had not held back");
                client.send(&write(0, 512)).await;
            }
        };
        tokio::select! { biased; () = service => {}, () = writing => {} }
    });
}

#[test]
fn a_guest_that_keeps_qemus_window_full_gets_no_error_from_a_slow_disk_or_separate_outages() {
    keep_qemu_busy(16, Duration::from_millis(2900), &[]);
    keep_qemu_busy(16, Duration::from_millis(100), &[4, 25, 46, 67]);
}

#[test]
fn a_guest_that_keeps_qemus_window_full_gets_no_error_from_a_disk_that_takes_seconds() {
    for millis in [3100, 6000] {
        keep_qemu_busy(16, Duration::from_millis(millis), &[]);
    }
}

#[test]
fn a_guest_that_keeps_qemus_window_full_rides_out_outages_if_each_lift_serves_a_whole_queue() {
    keep_qemu_busy(16, Duration::from_millis(50), &[0, 16, 32, 48, 64]);
}

/// QEMU's window has been full for `busy` when an outage begins. That lifts after 20 s, for as long as `served` batches
/// take. The next batch was made at its start too.
fn hold_back_after_service(busy: Duration, served: usize) {
    run(spooling(), async |rig| {
        let mut client = rig.open("disk", true).await;
        rig.disk.behave_like_a_gateway(Duration::from_millis(20));
        let mut batch = async |offset, errno| {
            client.send(&write(offset, 512).repeat(16)).await;
            for _ in 0..16 {
                assert_eq!(client.reply(0).await.errno, errno);
            }
        };
        let began = Instant::now() + busy;
        while Instant::now() < began {
            batch(0, 0).await;
        }
        rig.disk.hold(0..SIZE);
        let lift = async {
            sleep(Duration::from_secs(20)).await;
            rig.disk.hold(MIB..SIZE);
        };
        tokio::join!(batch(0, 0), lift);
        for _ in 1..served {
            batch(0, 0).await;
        }
        batch(MIB, EIO).await;
        let waited = began.elapsed();
        assert!(
            (25..30).contains(&waited.as_secs()),
            "a lift restarted the time of QEMU's queue: {waited:?}"
        );
    });
}

#[test]
fn what_qemu_holds_back_through_a_lift_fails_on_time_however_long_its_guest_had_been_busy() {
    for millis in [0, 300, 4900, 7000] {
        hold_back_after_service(Duration::from_millis(millis), 15);
    }
}

// Known issue: bug 78.
#[test]
#[should_panic(expected = "a lift restarted the time of QEMU's queue")]
fn what_qemu_holds_back_through_a_lift_that_serves_256_requests_fails_on_time() {
    hold_back_after_service(Duration::ZERO, 16);
}

#[test]
fn a_client_whose_depth_is_not_qemus_window_rides_out_two_outages_with_a_short_lift_between() {
    for depth in [15, 17] {
        keep_qemu_busy(depth, Duration::from_millis(100), &[0, 16]);
    }
}

// Known issue: bug 306.
#[test]
#[should_panic(expected = "a write failed that QEMU had not held back")]
fn a_guest_that_keeps_qemus_window_full_rides_out_two_outages_with_a_short_lift_between() {
    keep_qemu_busy(16, Duration::from_millis(100), &[0, 16]);
}

#[test]
fn a_request_that_only_queued_for_too_long_blames_no_node() {
    run(spooling(), async |rig| {
        let mut client = rig.open("disk", true).await;
        rig.disk.behave_like_a_gateway(Duration::from_secs(2));
        client.send(&request(TRIM, 0, 0, 4096).repeat(256 * 15)).await;
        let mut reply = client.reply(0).await;
        while reply.errno == 0 {
            reply = client.reply(0).await;
        }
        let text = String::from_utf8(reply.data).unwrap();
        assert!(text.contains("overload"), "a disk that was only busy said that {text}");
    });
}
