//! Staged writes, whose blocks and records go to the drive together.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use kelpie_store::{Space, Store, WriteError};
use kelpie_types::{BLOCK_SIZE, Change, ObjectId, Position};

use crate::rig::{Rig, object, self_checked, write};

fn staged(number: u64) -> ObjectId {
    ObjectId { birth: Position(Position::FIRST_STAGED.0 + number), ..object(0) }
}

pub fn stage(number: u64, blocks: u16) -> Change {
    self_checked(write(staged(number), 0..blocks, staged(number).birth.0, 0))
}

#[test]
fn a_staged_write_waits_for_one_round_of_syncs() {
    let (rig, latency) = (Rig::new(0), Duration::from_millis(10));
    rig.merge(write(object(1), 0..1024, 1, 0)).unwrap();
    rig.merge(stage(0, 8)).unwrap();
    rig.drive.set_latency(latency..=latency);
    let began = rig.world.rt().now();
    rig.merge(stage(1, 8)).unwrap();
    let took = rig.world.rt().now() - began;
    assert!(took < latency * 5 / 2, "more than one write and one sync: {took:?}");
}

#[test]
pub fn a_power_cut_leaves_each_staged_write_whole_or_absent() {
    for seed in 0..300 {
        let (mut rig, answered) = (Rig::new(seed), Rc::new(RefCell::new(Vec::new())));
        // The pages that the later writes are given hold older blocks with the same CRC-32C.
        rig.merge(stage(1000, 600)).unwrap();
        rig.store.remove(staged(1000));
        rig.world.run_for(Duration::from_millis(20));
        for worker in 0..3 {
            let (store, answered) = (rig.store.clone(), answered.clone());
            rig.process.rt().spawn(async move {
                for number in (worker..).step_by(3) {
                    let change =
                        if worker == 0 { write(object(1), [0], number + 1, 0) } else { stage(number, 2) };
                    store.merge(vec![change], Space::Normal).await.unwrap();
                    answered.borrow_mut().extend((worker > 0).then_some(number));
                }
            });
        }
        rig.world.run_for(Duration::from_micros(rig.world.random().below(5_000)));
        if seed % 4 == 0 {
            rig.machine.kill();
            rig.boot();
        }
        rig.power_cycle();
        answered.borrow().iter().for_each(|&number| assert!(rig.store.info(staged(number)).is_some()));
        for copy in rig.store.scan(staged(0), usize::MAX).into_iter().filter(|copy| copy.object.is_staged()) {
            let number = copy.object.birth.0 - Position::FIRST_STAGED.0;
            assert!(rig.blocks(copy.object) == stage(number, 2).blocks, "seed {seed}, write {number}");
        }
        rig.assert_empties();
    }
}

#[test]
fn bad_reads_at_the_start_cost_no_staged_write() {
    let mut rig = Rig::new(0);
    rig.merge(stage(0, 8)).unwrap();
    for round in 0..100 {
        let env = rig.machine.boot().env();
        [kelpie_sim_env::Drive::fail_reads, kelpie_sim_env::Drive::garble_reads][round % 2](&rig.drive, 0.4);
        rig.run(Store::open(env.rt, env.folder, rig.options)).ok();
        rig.drive.mend_reads();
    }
    rig.boot();
    assert_eq!(rig.blocks(staged(0)), stage(0, 8).blocks);
}

#[test]
fn a_bad_sector_under_the_last_staged_write_does_not_stop_the_start() {
    let mut rig = Rig::new(0);
    rig.merge(write(object(1), [0], 1, 0)).unwrap();
    rig.merge(stage(0, 8)).unwrap();
    rig.drive.break_sector("store-data-0", 4 * BLOCK_SIZE as u64);
    rig.power_cycle();
    assert_eq!(rig.store.info(staged(0)), None);
    assert_eq!(rig.blocks(object(1)), write(object(1), [0], 1, 0).blocks);
}

#[test]
fn a_staged_write_that_finds_its_pages_gone_from_a_full_drive_is_refused() {
    let mut rig = Rig::new(0);
    rig.rest();
    rig.machine.kill();
    rig.drive.remove_file("store-data-0");
    rig.boot();
    rig.drive.set_capacity(rig.drive.used_space());
    assert_eq!(rig.run(rig.store.merge(vec![stage(0, 8)], Space::Reserve)), Err(WriteError::Full));
    rig.drive.mend();
    rig.merge(stage(1, 8)).unwrap();
    rig.power_cycle();
    assert_eq!((rig.store.info(staged(0)), rig.blocks(staged(1))), (None, stage(1, 8).blocks));
    rig.assert_empties();
}

/// A staged object is removed while a fetch of it has yet to store anything, and is stored `delay` later.
fn stage_after_removal(is_fetched: bool, delay: Duration) {
    let mut rig = Rig::new(1);
    (1..=90).for_each(|slot| rig.merge(write(object(slot), 0..64, 1, 0)).unwrap());
    rig.rest();
    rig.power_cycle();
    rig.rest();
    let latency = Duration::from_millis(10);
    rig.drive.set_latency(latency..=latency);
    let late = ObjectId { birth: Position::FIRST_STAGED, ..object(100) };
    let fetch = is_fetched.then(|| rig.store.transfer(late));
    rig.store.remove(late);
    // These keep the writer's batch waiting for the drive.
    (1..=90).for_each(|slot| rig.store.remove(object(slot)));
    rig.world.run_for(delay);
    rig.merge(write(late, 0..8, late.birth.0, 0)).unwrap();
    drop(fetch);
    rig.rest();
    assert!(rig.store.info(late).is_some(), "after {delay:?}, a copy that was answered for is gone");
    assert_eq!(rig.store.usage().objects, 1);
}

#[test]
fn a_copy_that_is_staged_after_its_removal_is_not_buried() {
    for is_fetched in [false, true] {
        (0..10).for_each(|millis| stage_after_removal(is_fetched, Duration::from_millis(millis)));
    }
}

#[test]
fn a_short_staged_write_overtakes_a_backlog_of_long_ones_and_none_starves() {
    let rig = Rig::new(0);
    let merge = |number, blocks| rig.store.merge(vec![stage(number, blocks)], Space::Normal);
    let short_ones = async {
        merge(100, 8).await.unwrap();
        let stored = rig.store.usage().objects;
        assert!(stored <= 5, "it waited for {stored}");
        let writer = async |first: u64| {
            for number in (first..).step_by(4) {
                merge(number, 8).await.unwrap();
                assert!(number < 1000, "the long ones starve");
            }
        };
        join_all((101..105).map(writer)).await;
    };
    let long_ones =
        async { assert!(join_all((0..40).map(|number| merge(number, 256))).await.iter().all(Result::is_ok)) };
    rig.run(kelpie_env::race(long_ones, short_ones));
}

/// The log is extended, mirrored and trimmed, and the data file grows, many times over.
#[test]
fn staged_writes_wait_for_none_of_the_upkeep_of_the_files() {
    let (rig, latency) = (Rig::new(0), Duration::from_millis(10));
    (1..=16).for_each(|slot| rig.merge(write(object(slot), 0..1024, 1, 0)).unwrap());
    rig.world.run_for(Duration::from_millis(100));
    rig.drive.set_latency(latency..=latency);
    for number in 0..1000 {
        let began = rig.world.rt().now();
        rig.merge(stage(number, 16)).unwrap();
        let took = rig.world.rt().now() - began;
        // Its own synced write, and perhaps one of the writer's.
        assert!(took < latency * 9 / 2, "write {number} took {took:?}");
    }
}

#[test]
fn long_staged_writes_share_their_waits_for_the_drive() {
    let (rig, latency) = (Rig::new(0), Duration::from_millis(10));
    rig.merge(stage(100, 1024)).unwrap();
    rig.store.remove(staged(100));
    rig.world.run_for(Duration::from_millis(100));
    rig.drive.set_latency(latency..=latency);
    let time_of = |numbers: std::ops::Range<u64>| {
        let began = rig.world.rt().now();
        let merges = numbers.map(|number| rig.store.merge(vec![stage(number, 256)], Space::Normal));
        assert!(rig.run(join_all(merges)).iter().all(Result::is_ok));
        rig.world.rt().now() - began
    };
    let (one, three) = (time_of(0..1), time_of(1..4));
    assert!(three < one * 5 / 2, "one took {one:?}, and three {three:?}");
}

/// Some are sent twice and some removed on their way, while short ones make the store restate its log again and again.
#[test]
fn long_staged_writes_that_overlap_are_whole_or_absent_and_leak_no_page() {
    for seed in 0..40 {
        let (mut rig, kept) = (Rig::new(seed), Rc::new(RefCell::new(Vec::new())));
        let blocks = |number: u64| if number % 4 == 3 { 2 } else { 48 };
        for worker in 0..8 {
            let (store, kept, rt) = (rig.store.clone(), kept.clone(), rig.process.rt());
            rig.process.rt().spawn(async move {
                for number in (worker % 4..).step_by(4) {
                    let is_removed = number % 32 >= 4;
                    let removal = async {
                        rt.sleep(rt.jitter(Duration::from_micros(500))).await;
                        if is_removed {
                            store.remove(staged(number));
                        }
                    };
                    let merge = store.merge(vec![stage(number, blocks(number))], Space::Normal);
                    let (outcome, ()) = futures::join!(merge, removal);
                    assert!(outcome.is_ok() || (is_removed && outcome == Err(WriteError::Interrupted)));
                    kept.borrow_mut().extend((!is_removed).then_some(number));
                }
            });
        }
        rig.world.run_for(Duration::from_micros(rig.world.random().below(300_000)));
        rig.power_cycle();
        kept.borrow().iter().for_each(|&number| assert!(rig.store.info(staged(number)).is_some()));
        for copy in rig.store.scan(staged(0), usize::MAX) {
            let number = copy.object.birth.0 - Position::FIRST_STAGED.0;
            assert!(
                rig.blocks(copy.object) == stage(number, blocks(number)).blocks,
                "seed {seed}, write {number}"
            );
        }
        rig.assert_empties();
    }
}

#[test]
fn write_back_overtakes_a_backlog_of_fills_and_does_not_starve_it() {
    let rig = Rig::new(0);
    let fill = async |slot| {
        let Change { object, coverage, blocks } = write(object(slot), 0..256, 1, 0);
        rig.store.transfer(object).fill(coverage, blocks).await.unwrap()
    };
    let merge = |position| rig.store.merge(vec![write(object(0), [0], position, 0)], Space::Normal);
    let write_back = async {
        merge(1).await.unwrap();
        let stored = rig.store.usage().objects;
        assert!(stored <= 5, "it waited for {stored}");
        let writer = async |first: u64| {
            for position in (first..).step_by(4) {
                merge(position).await.unwrap();
                assert!(position < 1000, "the fills starve");
            }
        };
        join_all((2..6).map(writer)).await;
    };
    rig.run(kelpie_env::race(async { drop(join_all((1..=24).map(fill)).await) }, write_back));
}
