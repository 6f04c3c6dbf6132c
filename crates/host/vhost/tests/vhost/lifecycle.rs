//! Restarts, outages and pauses.

use std::time::Duration;

use kelpie_node_api::{Error, IoError, OutagePolicy, Refusal};
use kelpie_ramdisk::Call;
use tokio::time::{Instant, sleep};

use crate::driver::*;
use crate::{MIB, SIZE, idle, run, until};

fn write_at(sector: u64) -> Call {
    Call::Write { offset: sector * 512, length: 512 }
}

#[test]
fn a_restart_runs_exactly_the_unanswered_requests_in_their_order() {
    [false, true].into_iter().for_each(resends_in_order);
}

fn resends_in_order(are_taken_together: bool) {
    run(async |mut node, disk| {
        let socket = node.socket("disk");
        let mut driver = Driver::start(&socket).await;
        disk.hold(0..1024);
        if are_taken_together {
            driver.stop_ring().await;
        }
        for (head, sector) in [(30, 1), (3, 10), (9, 0), (6, 11)] {
            driver.submit(head, OUT, sector, 512);
        }
        if are_taken_together {
            driver.start_ring().await;
        }
        assert_eq!([driver.answer().await, driver.answer().await], [(3, OK, 1), (6, OK, 1)]);
        node.kill().await;
        disk.until_clients(0).await;
        disk.hold(0..0);
        driver.submit(3, OUT, 12, 512);

        node.restart();
        for head in [30, 9, 3] {
            assert_eq!(driver.answer().await, (head, OK, 1));
        }
        assert_eq!(driver.stop_ring().await, 5);
        assert_eq!(disk.calls()[4..], [1, 0, 12].map(write_at));
    });
}

#[test]
fn a_guest_whose_node_restarts_in_an_outage_has_its_requests_timed() {
    run(async |mut node, disk| {
        let socket = node.socket("disk");
        let mut driver = Driver::start(&socket).await;
        disk.hold(0..1);
        driver.submit(0, OUT, 0, 512);
        disk.until_calls(|calls| calls.len() == 1).await;
        node.kill().await;
        disk.until_clients(0).await;
        disk.hold(0..0);
        driver.submit(3, IN, 8, 512);

        disk.refuse_clients(Some(Error::Unavailable));
        // The time for which no node runs doesn't count.
        sleep(Duration::from_secs(3)).await;
        node.restart();
        let began = Instant::now();
        assert_eq!([driver.answer().await, driver.answer().await], [(0, IOERR, 1), (3, IOERR, 1)]);
        assert!((25..=27).contains(&began.elapsed().as_secs()));

        driver.submit(0, OUT, 16, 512);
        tokio::time::sleep(std::time::Duration::from_secs(24)).await;
        disk.refuse_clients(None);
        assert_eq!(driver.answer().await, (0, OK, 1));
        assert_eq!(disk.calls(), [0, 16].map(write_at));
    });
}

#[test]
fn a_size_is_told_only_if_it_can_be_found() {
    run(async |node, disk| {
        let socket = node.socket("disk");
        assert_eq!(read_capacity(&node.socket("nothing")).await, None);
        disk.refuse_clients(Some(Error::Unavailable));
        assert_eq!(read_capacity(&socket).await, None);
        disk.refuse_clients(None);
        assert_eq!(read_capacity(&socket).await, Some(SIZE / 512));
    });
}

#[test]
fn a_request_that_meets_a_shutdown_or_a_fence_is_left_to_the_next_link() {
    for error in [IoError::ShuttingDown, IoError::Fenced] {
        run(async |node, disk| {
            let mut driver = Driver::start(&node.socket("disk")).await;
            disk.fail(0..1, error);
            driver.submit(0, OUT, 0, 512);
            disk.until_calls(|calls| calls.len() >= 2).await;
            assert_eq!(driver.used_index(), 0);
            disk.fail(0..0, error);
            assert_eq!(driver.answer().await, (0, OK, 1));
        });
    }
}

#[test]
fn a_pause_waits_for_requests_and_keeps_the_disk() {
    run(async |node, disk| {
        let mut driver = Driver::start(&node.socket("disk")).await;
        disk.hold(0..1);
        driver.submit(0, OUT, 0, 512);
        disk.until_calls(|calls| calls.len() == 1).await;
        let stop = async { (driver.stop_ring().await, driver.used_index()) };
        let release = async {
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
            disk.hold(0..0);
        };
        assert_eq!(tokio::join!(stop, release).0, (1, 1));
        assert_eq!(disk.clients(), 1);
        drop(driver);
        disk.until_clients(0).await;
    });
}

#[test]
fn migration_logs_exactly_the_pages_that_were_written_and_lets_go() {
    run(async |node, disk| {
        let mut driver = Driver::start(&node.socket("disk")).await;
        let log = driver.start_logging().await;
        assert_eq!(driver.ask(IN, 0, 4096 + 512).await, OK);
        driver.stop_ring().await;
        disk.until_clients(0).await;
        assert_eq!(log.read(), [USED, STATUSES, DATA, DATA + 4096]);

        // The migration failed, and the guest carries on here.
        driver.resume().await;
        assert_eq!(driver.ask(OUT, 0, 512).await, OK);
    });
}

#[test]
fn a_guest_waits_while_its_disk_may_yet_be_opened_and_gets_errors_for_ever_once_it_has_ended() {
    run(async |node, disk| {
        disk.refuse_clients(Some(Error::Unavailable));
        let mut driver = Driver::start(&node.socket("disk")).await;
        driver.submit(0, OUT, 0, 512);
        idle().await;
        disk.refuse_clients(Some(Refusal::InUse { node: "n1".into() }.into()));
        idle().await;
        assert_eq!(driver.used_index(), 0);

        disk.refuse_clients(Some(Refusal::ExportEnded.into()));
        assert_eq!(driver.answer().await.1, IOERR);
        disk.refuse_clients(None);
        assert_eq!([driver.ask(OUT, 0, 512).await, driver.ask(FLUSH, 0, 0).await], [IOERR; 2]);
        assert_eq!(disk.clients(), 0);
    });
}

#[test]
fn a_guest_is_still_served_after_it_has_only_had_errors_in_an_outage() {
    run(async |node, disk| {
        disk.refuse_clients(Some(Error::Unavailable));
        let mut driver = Driver::start(&node.socket("disk")).await;
        assert_eq!(driver.ask(IN, 0, 512).await, IOERR);
        driver.stop_ring().await;
        driver.resume().await;
        driver.reset_device().await;
        disk.refuse_clients(None);
        assert_eq!([driver.ask(FLUSH, 0, 0).await, driver.ask(IN, 0, 512).await], [OK; 2]);
    });
}

/// The waits are real, so three guests share them: each divides its 100 s differently.
#[test]
fn requests_wait_for_as_long_as_it_takes_before_the_disk_is_attached_and_after() {
    run(async |node, _| {
        let wait = async |(before, after): (u64, u64)| {
            let name = format!("disk{before}");
            let disk = node.disks.add(&name, SIZE);
            disk.claim_to_wait();
            disk.refuse_clients(Some(Error::Unavailable));
            disk.hold(0..SIZE);
            let mut driver = Driver::start(&node.socket_with(&name, OutagePolicy::Wait)).await;
            // More than fit at once.
            (0..20).for_each(|index| driver.submit(3 * index, IN, 0, 2 * MIB));
            sleep(Duration::from_secs(before)).await;
            disk.refuse_clients(None);
            disk.until_clients(1).await;
            sleep(Duration::from_secs(after)).await;
            assert_eq!((disk.clients(), driver.used_index()), (1, 0));
            disk.hold(0..0);
            for _ in 0..20 {
                assert_eq!(driver.answer().await.1, OK);
            }
        };
        futures::future::join_all([(100, 0), (50, 50), (0, 100)].map(wait)).await;
    });
}

#[test]
fn a_relay_ends_with_its_qemu_and_leaves_nothing_behind_even_if_its_node_is_away_then() {
    for is_node_away in [false, true] {
        run(async |mut node, _| {
            let mut driver = Driver::boot(&node.socket("disk")).await;
            assert_eq!(driver.ask(IN, 0, 512).await, OK);
            assert_eq!(node.relay_processes().len(), 2);
            if is_node_away {
                node.kill().await;
            }
            driver.hang_up();
            if is_node_away {
                until(|| node.relay_processes().len() == 1).await;
                node.restart();
            }
            until(|| {
                node.relay_processes().is_empty() && node.folder.path().read_dir().unwrap().count() == 1
            })
            .await;
        });
    }
}

// Known issue: bug 2481.
#[test]
#[should_panic(expected = "a request waited over 30 s")]
fn a_request_is_answered_on_time_though_its_node_stays_away() {
    run(async |mut node, _| {
        let mut driver = Driver::start(&node.socket("disk")).await;
        node.kill().await;
        driver.submit(0, IN, 0, 512);
        let answer = tokio::time::timeout(Duration::from_secs(30), driver.answer()).await;
        assert_eq!(answer.expect("a request waited over 30 s"), (0, IOERR, 1));
    });
}
