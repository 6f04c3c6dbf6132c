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
                sleep(Duration::from_millis(10)).await;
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
        assert!((25..40).contains(&last_error.as_secs()), "{last_error:?} at a latency of {millis} ms");
    }
}

// Known issue: bug 246.
#[test]
#[should_panic(expected = "a slow disk was taken to be out of service")]
fn errors_end_with_an_outage_if_the_disk_is_slow() {
    let last_error = last_error_after_an_outage(Duration::from_millis(1100), false);
    assert!(last_error.as_secs() < 30, "a slow disk was taken to be out of service until {last_error:?}");
}

/// A guest reads an unreadable block, and writes elsewhere just before that fails.
fn write_beside_an_unreadable_block(latency: Duration) {
    run(spooling(), async |rig| {
        let mut client = rig.open("disk", true).await;
        rig.disk.behave_like_a_gateway(latency);
        rig.disk.hold(0..MIB);
        let began = Instant::now();
        client.send(&request(READ, 0, 0, 4096)).await;
        sleep_until(began + Duration::from_millis(24_900)).await;
        client.send(&write(MIB, 4096)).await;
        let replies = [client.reply(0).await, client.reply(0).await];
        assert!(
            replies.iter().all(|it| it.cookie == 0 || it.errno == 0),
            "a young write failed with an old read"
        );
    });
}

#[test]
fn a_quick_write_survives_the_timeout_of_an_unreadable_block() {
    write_beside_an_unreadable_block(Duration::from_millis(50));
}

// Known issue: bug 245.
#[test]
#[should_panic(expected = "a young write failed with an old read")]
fn a_write_that_takes_a_second_survives_the_timeout_of_an_unreadable_block() {
    write_beside_an_unreadable_block(Duration::from_secs(1));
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

// Known issue: bug 78.
#[test]
#[should_panic(expected = "the end of QEMU's queue waited")]
fn four_thousand_writes_that_qemu_holds_back_fail_on_time() {
    fail_batches(256);
}

/// QEMU has two batches queued when an outage begins. That lifts after `lift`, for as long as one batch takes.
fn hold_a_batch_back_until(lift: Duration) {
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
        client.send(&write(MIB, 4096).repeat(16)).await;
        for _ in 0..16 {
            assert_eq!(client.reply(0).await.errno, EIO);
        }
        assert!(began.elapsed().as_secs() < 30, "a lift restarted the time of QEMU's queue");
    });
}

#[test]
fn what_qemu_holds_back_through_an_early_lift_fails_on_time() {
    hold_a_batch_back_until(Duration::from_secs(2));
}

// Known issue: bug 78.
#[test]
#[should_panic(expected = "a lift restarted the time of QEMU's queue")]
fn what_qemu_holds_back_through_a_late_lift_fails_on_time() {
    hold_a_batch_back_until(Duration::from_secs(20));
}
