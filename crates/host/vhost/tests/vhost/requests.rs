//! Good requests, and malformed ones.

use std::time::Duration;

use kelpie_node_api::{IoError, PATIENCE};
use kelpie_ramdisk::Call;
use proptest::prelude::*;
use proptest::strategy::ValueTree;
use proptest::test_runner::TestRunner;

use crate::driver::*;
use crate::{MIB, SIZE, run};

fn range(sector: u64, sectors: u32, flags: u32) -> Vec<u8> {
    [&sector.to_le_bytes()[..], &sectors.to_le_bytes(), &flags.to_le_bytes()].concat()
}

#[test]
fn every_kind_of_request_works() {
    run(async |node, disk| {
        let mut driver = Driver::start(&node.socket("disk")).await;
        let data: Vec<u8> = (0..2 * MIB).map(|index| (index % 251) as u8).collect();
        driver.put(DATA, &data);
        assert_eq!(driver.ask(OUT, 1, 2 * MIB).await, OK);
        let pieces = [(512, MIB - 512), (MIB, MIB), (2 * MIB, 512)];
        assert_eq!(disk.calls(), pieces.map(|(offset, length)| Call::Write { offset, length }));

        driver.put(DATA, &[range(1, 1, 0), range(3, 2, 0)].concat());
        assert_eq!(driver.ask(DISCARD, 0, 32).await, OK);
        driver.put(DATA, &range(2, 1, 1));
        assert_eq!(driver.ask(ZEROES, 0, 16).await, OK);
        assert_eq!(driver.ask(FLUSH, 0, 0).await, OK);
        assert!(!disk.calls().contains(&Call::Flush), "it has nothing to save");

        driver.submit(0, IN, 1, 2 * MIB);
        assert_eq!(driver.answer().await, (0, OK, (2 << 20) + 1));
        assert!(driver.get(DATA, 2 * MIB) == [&[0; 2048], &data[2048..]].concat());
        assert_eq!(driver.ask(GET_ID, 0, 20).await, OK);
        assert_eq!(driver.get(DATA, 5), b"disk\0");
    });
}

#[test]
fn a_request_may_be_split_anywhere() {
    run(async |node, disk| {
        let mut driver = Driver::start(&node.socket("disk")).await;
        disk.store(512, &[7; 512]);
        driver.prepare(0, IN, 1);
        let table = DATA + MIB;
        let (front, back) = ((DATA, 500, NEXT | WRITABLE, 3), (STATUSES - 12, 13, WRITABLE, 0));
        driver.put_descriptors(table, &[(HEADERS, 3, NEXT, 2), front, (HEADERS + 3, 13, NEXT, 1), back]);
        driver.offer(0, &[(table, 64, INDIRECT, 0)]);
        assert_eq!(driver.answer().await, (0, OK, 513));
        assert_eq!([driver.get(DATA, 500), driver.get(STATUSES - 12, 12)].concat(), [7; 512]);
    });
}

#[test]
fn bad_requests_get_errors_and_change_nothing() {
    run(async |node, disk| {
        let mut driver = Driver::start(&node.socket("disk")).await;
        assert_eq!(driver.ask(99, 0, 0).await, UNSUPP);
        assert_eq!(driver.ask(OUT, 0, 511).await, IOERR);
        assert_eq!(driver.ask(OUT, (SIZE - MIB) / 512, 2 * MIB).await, IOERR);
        assert_eq!(driver.ask(IN, u64::MAX / 512, 512).await, IOERR);
        assert_eq!(driver.ask(IN, u64::MAX, 512).await, IOERR);
        for (kind, ranges, status) in [
            (DISCARD, range(0, 8, 1), UNSUPP),
            (ZEROES, range(0, 8, 2), UNSUPP),
            (ZEROES, [range(0, 8, 0), range(SIZE / 512, 1, 0)].concat(), IOERR),
            (DISCARD, range(0, 8, 0).repeat(33), IOERR),
            (DISCARD, vec![0; 17], IOERR),
        ] {
            driver.put(DATA, &ranges);
            assert_eq!(driver.ask(kind, 0, ranges.len() as u64).await, status);
        }
        assert_eq!(disk.calls(), []);
        assert_eq!(Driver::start(&node.socket("disk@snap")).await.ask(OUT, 0, 512).await, IOERR);
    });
}

#[test]
fn malformed_chains_are_given_back_with_an_error_wherever_one_can_go() {
    run(async |node, disk| {
        let mut driver = Driver::start(&node.socket("disk")).await;
        let (header, status) = driver.prepare(0, OUT, 0);
        let nested = DATA + MIB;
        driver.put_descriptors(nested, &[(nested, 16, INDIRECT, 0)]);
        let chains: [(&str, &[Raw], u8); 13] = [
            ("no status", &[(HEADERS, 16, 0, 0)], UNTOUCHED),
            ("no header", &[status], IOERR),
            ("short header", &[(HEADERS, 15, NEXT, 1), status], IOERR),
            ("data outside memory", &[header, (MEMORY_SIZE - 256, 512, NEXT, 2), status], IOERR),
            ("data wraps", &[header, (u64::MAX - 5, u32::MAX, NEXT, 2), status], IOERR),
            ("data the wrong way", &[header, (DATA, 512, NEXT | WRITABLE, 2), status], IOERR),
            ("data after status", &[header, (STATUSES, 1, NEXT | WRITABLE, 2), (DATA, 512, 0, 0)], IOERR),
            ("status outside memory", &[header, (DATA, 512, NEXT, 2), (u64::MAX, 9, WRITABLE, 0)], UNTOUCHED),
            ("loop", &[header, (STATUSES, 1, NEXT | WRITABLE, 1)], IOERR),
            ("next outside the table", &[header, (STATUSES, 1, NEXT | WRITABLE, RING_SIZE)], IOERR),
            ("nested tables", &[(nested, 16, INDIRECT, 0)], UNTOUCHED),
            ("ragged table", &[(nested, 17, INDIRECT, 0)], UNTOUCHED),
            ("table outside memory", &[(u64::MAX - 3, 32, INDIRECT, 0)], UNTOUCHED),
        ];
        for (name, chain, expected) in chains {
            driver.prepare(0, OUT, 0);
            driver.offer(0, chain);
            assert_eq!(driver.answer().await, (0, expected, (expected == IOERR).into()), "{name}");
        }
        assert_eq!(disk.calls(), []);
        assert_eq!(driver.ask(OUT, 0, 512).await, OK);
    });
}

#[test]
fn random_chains_all_come_back() {
    let address =
        prop_oneof![Just(HEADERS), DATA..DATA + 64, MEMORY_SIZE - 600..MEMORY_SIZE + 9, u64::MAX - 9..];
    let length = prop_oneof![0..3_u32, Just(16), Just(512), 0..4096_u32, u32::MAX - 9..];
    let chains = prop::collection::vec((address, length, 0..8_u16, 0..5_u16), 4);
    run(async |node, _| {
        let mut driver = Driver::start(&node.socket("disk")).await;
        let mut runner = TestRunner::deterministic();
        for round in 0..1000 {
            driver.prepare(0, round % 15, 0);
            driver.put_descriptors(DATA, &chains.new_tree(&mut runner).unwrap().current());
            driver.offer(0, &chains.new_tree(&mut runner).unwrap().current());
            assert_eq!(driver.answer().await.0, 0);
        }
        assert_eq!(driver.ask(FLUSH, 0, 0).await, OK);
    });
}

#[test]
fn a_corrupt_ring_is_ignored_until_it_is_reset() {
    run(async |node, disk| {
        let mut driver = Driver::start(&node.socket("disk")).await;
        driver.offer(RING_SIZE, &[]);
        driver.submit(0, FLUSH, 0, 0);
        let mut neighbour = Driver::start(&node.socket("disk@snap")).await;
        assert_eq!(neighbour.ask(IN, 0, 512).await, OK);
        driver.stop_ring().await;
        assert_eq!((driver.used_index(), disk.calls()), (0, vec![]));

        driver.put(AVAILABLE + 2, &[1, 0, 0, 0]);
        driver.start_ring().await;
        assert_eq!(driver.answer().await, (0, OK, 1));
    });
}

#[test]
fn in_an_outage_requests_in_the_ring_are_timed_from_when_they_were_offered() {
    run(async |node, disk| {
        let mut driver = Driver::start(&node.socket("disk")).await;
        assert_eq!(driver.ask(FLUSH, 0, 0).await, OK);
        disk.begin_outage();
        let began = tokio::time::Instant::now();
        // Only eight of them fit at once.
        (0..20).for_each(|index| driver.submit(3 * index, IN, 0, MIB));
        for _ in 0..20 {
            assert_eq!(driver.answer().await.1, IOERR);
            assert!((25..=26).contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());
        }
    });
}

#[test]
fn a_ring_that_crawls_is_answered_on_time() {
    run(async |node, disk| {
        let mut driver = Driver::start(&node.socket("disk")).await;
        assert_eq!(driver.ask(FLUSH, 0, 0).await, OK);
        disk.hold(0..u64::MAX);
        let began = tokio::time::Instant::now();
        (0..20).for_each(|index| driver.submit(3 * index, IN, u64::from(index), MIB));
        let crawl = async {
            for served in 1..=20 {
                tokio::time::sleep(Duration::from_secs(2)).await;
                disk.hold(served * 512..u64::MAX);
            }
        };
        let answers = async {
            for _ in 0..20 {
                let (status, waited) = (driver.answer().await.1, began.elapsed().as_secs());
                assert!(waited < 30 && (status == OK || waited >= 25), "{status} after {waited} s");
            }
        };
        tokio::join!(crawl, answers);
    });
}

#[test]
fn in_an_outage_one_rings_new_requests_do_not_hold_up_anothers_old_ones() {
    run(async |node, disk| {
        let mut first = Driver::start(&node.socket("disk")).await;
        let mut second = first.second_ring().await;
        assert_eq!(second.ask(FLUSH, 0, 0).await, OK);
        disk.begin_outage();
        let began = tokio::time::Instant::now();
        (0..20).for_each(|index| first.submit(3 * index, IN, 0, MIB));
        tokio::time::sleep(Duration::from_secs(20)).await;
        (0..20).for_each(|index| second.submit(3 * index, IN, 0, MIB));
        for (driver, due) in [(&mut first, 25..=26), (&mut second, 45..=46)] {
            for _ in 0..20 {
                assert_eq!(driver.answer().await.1, IOERR);
                assert!(due.contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());
            }
        }
    });
}

#[test]
fn a_request_does_not_wait_for_ever_for_its_disk_to_be_attached() {
    run(async |node, disk| {
        disk.refuse_clients(Some(kelpie_node_api::Error::Unavailable));
        let mut driver = Driver::start(&node.socket("disk")).await;
        let began = tokio::time::Instant::now();
        assert_eq!(driver.ask(IN, 0, 512).await, IOERR);
        assert!((25..=27).contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());

        driver.submit(0, IN, 0, 512);
        tokio::time::sleep(Duration::from_secs(24)).await;
        disk.refuse_clients(None);
        assert_eq!(driver.answer().await.1, OK);
    });
}

#[test]
fn a_long_request_is_timed_from_its_start_and_not_from_each_piece() {
    run(async |node, disk| {
        let mut driver = Driver::start(&node.socket("disk")).await;
        assert_eq!(driver.ask(FLUSH, 0, 0).await, OK);
        disk.hold(0..u64::MAX);
        let began = tokio::time::Instant::now();
        // Longer than the node takes in at once.
        offer_long(&mut driver, IN, 16 * MIB);
        tokio::time::sleep(Duration::from_secs(20)).await;
        disk.begin_outage();
        disk.hold(0..0);
        assert_eq!(driver.answer().await.1, IOERR);
        assert!((25..=26).contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());
    });
}

/// All its buffers are the same memory.
fn offer_long(driver: &mut Driver, kind: u32, length: u64) {
    let ((header, status), count) = (driver.prepare(0, kind, 0), (length / (4 * MIB)) as u16);
    let access = if kind == IN { WRITABLE } else { 0 };
    let same_memory = (1..=count).map(|index| (DATA, 4 << 20, NEXT | access, index + 1));
    driver.offer(0, &[header].into_iter().chain(same_memory).chain([status]).collect::<Vec<_>>());
}

#[test]
fn a_request_as_long_as_its_disk_lets_other_work_in_between_its_pieces() {
    for kind in [IN, OUT] {
        run(async |node, disk| {
            let mut driver = Driver::start(&node.socket("disk")).await;
            offer_long(&mut driver, kind, SIZE);
            let (mut pieces, mut most_at_once) = (0, 0);
            while pieces < (SIZE / MIB) as usize {
                tokio::task::yield_now().await;
                let before = std::mem::replace(&mut pieces, disk.calls().len());
                most_at_once = most_at_once.max(pieces - before);
            }
            assert!(most_at_once <= 4, "{most_at_once} pieces held the thread");
            assert_eq!(driver.answer().await.1, OK);
        });
    }
}

/// Writes two sectors that are full of `head + 1`, from a buffer of its own.
fn write_two_sectors(driver: &mut Driver, head: u16, sector: u64) {
    let ((header, status), buffer) = (driver.prepare(head, OUT, sector), DATA + u64::from(head) * 1024);
    driver.put(buffer, &[head as u8 + 1; 1024]);
    driver.offer(head, &[header, (buffer, 1024, NEXT, head + 2), status]);
}

fn write_of(sectors: std::ops::Range<u64>) -> Call {
    Call::Write { offset: sectors.start * 512, length: (sectors.end - sectors.start) * 512 }
}

#[test]
fn overlapping_writes_go_together_and_are_answered_in_order() {
    run(async |node, disk| {
        let mut driver = Driver::start(&node.socket("disk")).await;
        disk.hold(0..1);
        disk.fail(512..513, IoError::NoSpace);
        for (head, sector) in [(0, 0), (3, 1), (6, 2), (9, 4)] {
            write_two_sectors(&mut driver, head, sector);
        }
        assert_eq!(driver.answer().await, (9, OK, 1));
        assert_eq!(disk.calls(), [0..2, 1..3, 2..4, 4..6].map(write_of));
        disk.hold(0..0);
        for (head, status) in [(0, OK), (3, IOERR), (6, OK)] {
            assert_eq!(driver.answer().await, (head, status, 1));
        }
    });
}

#[test]
fn overlapping_writes_are_sent_again_as_one_that_has_the_newest_data() {
    run(async |mut node, disk| {
        let mut driver = Driver::start(&node.socket("disk")).await;
        disk.hold(0..1);
        for (head, sector) in [(0, 0), (3, 1), (6, 2), (9, 1), (12, 4)] {
            write_two_sectors(&mut driver, head, sector);
        }
        assert_eq!(driver.answer().await, (12, OK, 1));
        node.kill().await;
        node.restart();
        disk.until_calls(|calls| calls.len() == 6).await;
        write_two_sectors(&mut driver, 15, 3);
        disk.until_calls(|calls| calls.len() == 7).await;
        node.kill().await;
        disk.hold(0..0);
        node.restart();
        for head in [0, 3, 6, 9, 15] {
            assert_eq!(driver.answer().await, (head, OK, 1));
        }
        assert_eq!(disk.calls()[5..], [0..4, 3..5, 0..5].map(write_of));
        assert_eq!(disk.contents(0, 6 * 512), [1, 10, 10, 16, 16, 13].map(|byte| [byte; 512]).concat());
    });
}

#[test]
fn a_zeroing_and_a_write_that_overlap_wait_for_each_other_and_for_no_other() {
    run(async |mut node, disk| {
        let mut driver = Driver::start(&node.socket("disk")).await;
        disk.hold(0..1);
        write_two_sectors(&mut driver, 3, 0);
        driver.put(DATA, &range(1, 2, 0));
        driver.submit(0, ZEROES, 0, 16);
        write_two_sectors(&mut driver, 6, 2);
        write_two_sectors(&mut driver, 9, 4);
        assert_eq!(driver.answer().await, (9, OK, 1));
        assert_eq!(disk.calls(), [0..2, 4..6].map(write_of));
        node.kill().await;
        disk.hold(512..513);
        node.restart();
        assert_eq!(driver.answer().await, (3, OK, 1));
        write_two_sectors(&mut driver, 9, 4);
        assert_eq!(driver.answer().await, (9, OK, 1));
        disk.hold(0..0);
        for head in [0, 6] {
            assert_eq!(driver.answer().await, (head, OK, 1));
        }
        let zeroing = Call::Zero { offset: 512, length: 1024 };
        assert_eq!(disk.calls()[2..], [write_of(0..2), zeroing, write_of(4..6), write_of(2..4)]);
    });
}

#[test]
fn overlapping_writes_that_would_be_too_long_as_one_go_one_at_a_time() {
    run(async |mut node, disk| {
        let mut driver = Driver::start(&node.socket("disk")).await;
        let last_sector = 32 * MIB / 512 - 1;
        disk.hold(0..1);
        offer_long(&mut driver, OUT, 32 * MIB);
        write_two_sectors(&mut driver, 12, last_sector);
        write_two_sectors(&mut driver, 15, last_sector + 2);
        assert_eq!(driver.answer().await, (15, OK, 1));
        assert!(!disk.calls().contains(&write_of(last_sector..last_sector + 2)));
        node.kill().await;
        disk.hold(0..0);
        node.restart();
        for head in [0, 12] {
            assert_eq!(driver.answer().await, (head, OK, 1));
        }
    });
}

/// Each has its own buffers, of uneven lengths, and the link is cut again and again in the middle of them.
#[test]
fn long_requests_are_whole_however_often_they_are_sent_again() {
    const LENGTH: u64 = 1536 << 10;
    run(async |mut node, disk| {
        let mut driver = Driver::start(&node.socket("disk")).await;
        for round in 0..20_u64 {
            let data: Vec<u8> = (0..4 * LENGTH).map(|index| ((index + round) % 251) as u8).collect();
            for (kind, access) in [(OUT, 0), (IN, WRITABLE)] {
                driver.put(DATA, &if kind == OUT { data.clone() } else { vec![0; data.len()] });
                for index in 0..4 {
                    let (head, start) = (4 * index as u16, DATA + index * LENGTH);
                    let (header, status) = driver.prepare(head, kind, index * LENGTH / 512);
                    let front = (start, 70_001, NEXT | access, head + 2);
                    let back = (start + 70_001, LENGTH as u32 - 70_001, NEXT | access, head + 3);
                    driver.offer(head, &[header, front, back, status]);
                }
                for _ in 0..3 {
                    tokio::time::sleep(Duration::from_micros(200 * round)).await;
                    node.kill().await;
                    node.restart();
                }
                for _ in 0..4 {
                    assert_eq!(driver.answer().await.1, OK);
                }
            }
            assert!(disk.contents(0, data.len()) == data && driver.get(DATA, 4 * LENGTH) == data);
        }
    });
}

#[test]
fn ranges_to_zero_that_touch_are_joined_and_one_that_is_too_long_for_nbd_is_cut() {
    const GIB: u64 = 1 << 30;
    run(async |node, disk| {
        disk.resize(6 * GIB);
        let mut driver = Driver::start(&node.socket("disk")).await;
        let ranges = [range(24, 5 << 21, 0), range(4, 2, 0), range(0, 8, 0), range(8, 1, 0)].concat();
        driver.put(DATA, &ranges);
        assert_eq!(driver.ask(DISCARD, 0, ranges.len() as u64).await, OK);
        let zeroed = [(0, 4608), (12288, 4 * GIB - 4096), (4 * GIB + 8192, GIB + 4096)];
        assert_eq!(disk.calls(), zeroed.map(|(offset, length)| Call::Zero { offset, length }));
    });
}

// Known issue: bug 2664.
#[test]
#[should_panic(expected = "the discard had no answer for 30 s")]
fn a_discard_of_as_many_ranges_as_0_2_0_allowed_is_answered_in_time_by_a_slow_disk() {
    run(async |node, disk| {
        let mut driver = Driver::start(&node.socket("disk")).await;
        disk.behave_like_a_gateway(Duration::from_secs(1));
        let ranges = Vec::from_iter((0..32).flat_map(|index| range(16 * index, 8, 0)));
        driver.put(DATA, &ranges);
        let answer =
            tokio::time::timeout(Duration::from_secs(30), driver.ask(DISCARD, 0, ranges.len() as u64));
        assert_eq!(answer.await.expect("the discard had no answer for 30 s"), OK);
    });
}

#[test]
fn a_ring_begins_disabled_and_a_stop_does_not_change_that() {
    run(async |node, _| {
        let mut driver = Driver::new();
        driver.make_device(&node.socket("disk")).await;
        driver.submit(0, IN, 0, 512);
        for _ in 0..2 {
            driver.start_ring_as_it_is().await;
            driver.kick();
            crate::idle().await;
            assert_eq!(driver.stop_ring().await, 0);
        }
        driver.start_ring_as_it_is().await;
        driver.enable_ring(true).await;
        assert_eq!(driver.answer().await.1, OK);
    });
}

/// Bug 1891.
#[test]
fn a_chain_of_held_writes_fails_with_its_first() {
    run(async |node, disk| {
        let mut driver = Driver::start(&node.socket("disk")).await;
        assert_eq!(driver.ask(FLUSH, 0, 0).await, OK);
        disk.hold(0..1);
        driver.put(DATA, [8, 16].map(u64::to_le_bytes).as_flattened());
        driver.submit(0, OUT, 0, 8192);
        driver.submit(3, ZEROES, 0, 16);
        driver.submit(6, OUT, 16, 8192);
        driver.submit(9, IN, 4096, 0);
        assert_eq!(driver.answer().await.0, 9);
        disk.land_next_write_late();
        disk.hold(0..0);
        for head in [0, 3, 6] {
            assert_eq!(driver.answer().await, (head, IOERR, 1), "it began a wait of its own");
        }
    });
}

/// Bug 1891.
#[test]
fn a_write_that_is_held_behind_a_late_success_fails_in_time() {
    run(async |node, disk| {
        let mut driver = Driver::start(&node.socket("disk")).await;
        disk.hold(0..8192);
        // A zeroing, since two plain writes would go to the node together.
        driver.put(DATA, &range(8, 8, 0));
        driver.submit(0, OUT, 0, 8192);
        driver.submit(3, ZEROES, 0, 16);
        driver.submit(6, IN, 4096, 512);
        assert_eq!(driver.answer().await.0, 6);
        disk.until_calls(|calls| calls.contains(&Call::Write { offset: 0, length: 8192 })).await;
        let (began, first_outage) = (std::time::Instant::now(), PATIENCE / 5);
        tokio::time::sleep(first_outage).await;
        // Only now, so that no delay can make the first write time out.
        disk.behave_like_a_gateway(Duration::ZERO);
        disk.hold(4096..8192);
        assert_eq!(driver.answer().await, (0, OK, 1));
        assert_eq!(driver.answer().await, (3, IOERR, 1));
        assert!(began.elapsed() < PATIENCE + first_outage, "its time in line didn't count");
    });
}

/// Bug 2546.
#[test]
fn growth_does_not_begin_a_waiting_request_again() {
    run(async |node, disk| {
        let mut driver = Driver::start(&node.socket("disk")).await;
        disk.hold(0..4096);
        driver.submit(0, OUT, 0, 4096);
        let write = Call::Write { offset: 0, length: 4096 };
        disk.until_calls(|calls| calls.contains(&write)).await;
        // The node shares this thread, so it looks at the size meanwhile however slow the machine is.
        let let_it_look = async || {
            for _ in 0..3 {
                tokio::time::sleep(Duration::from_millis(1100)).await;
            }
        };
        let_it_look().await;
        disk.resize(2 * SIZE);
        let_it_look().await;
        assert_eq!(disk.calls().iter().filter(|&call| *call == write).count(), 1);
        disk.hold(0..0);
        assert_eq!(driver.answer().await, (0, OK, 1));
        while driver.ask(IN, SIZE / 512, 512).await != OK {}
    });
}

#[test]
fn a_read_passes_writes_that_wait_for_room() {
    run(async |node, disk| {
        disk.claim_to_wait();
        let mut driver = Driver::start(&node.socket_with("disk", kelpie_node_api::OutagePolicy::Wait)).await;
        disk.hold(0..32 * MIB);
        disk.claim_to_lack_space();
        assert_eq!(driver.ask(IN, 48 * MIB / 512, 512).await, OK);
        (0..16).for_each(|index| driver.submit(3 * index, OUT, u64::from(index) * MIB / 512, MIB));
        driver.submit(48, IN, 48 * MIB / 512, 512);
        let answer = tokio::time::timeout(Duration::from_secs(20), driver.answer()).await;
        assert!(answer.is_ok(), "a read waits behind writes to other blocks");
    });
}

#[test]
fn writes_that_reads_have_passed_land_in_order_once_there_is_room() {
    run(async |node, disk| {
        disk.claim_to_wait();
        let mut driver = Driver::start(&node.socket_with("disk", kelpie_node_api::OutagePolicy::Wait)).await;
        disk.hold(0..32 * MIB);
        disk.claim_to_lack_space();
        // All share one buffer, so the read is of what that holds. The last write covers most of the first.
        let data: Vec<u8> = (0..3 * MIB / 2).map(|index| (index % 251) as u8).collect();
        driver.put(DATA, &data);
        disk.store(48 * MIB, &data);
        let mut expected = vec![0; 24 << 20];
        for index in 0..16 {
            let offset = if index < 15 { usize::from(index) * data.len() } else { 512 };
            driver.submit(3 * index, OUT, offset as u64 / 512, data.len() as u64);
            expected[offset..][..data.len()].copy_from_slice(&data);
        }
        for _ in 0..2 {
            driver.submit(48, IN, 48 * MIB / 512, data.len() as u64);
            assert_eq!(driver.answer().await, (48, OK, data.len() as u32 + 1));
            assert!(driver.get(DATA, data.len() as u64) == data);
        }
        disk.hold(0..0);
        for _ in 0..16 {
            assert_eq!(driver.answer().await.1, OK);
        }
        assert!(disk.contents(0, expected.len()) == expected);
    });
}
