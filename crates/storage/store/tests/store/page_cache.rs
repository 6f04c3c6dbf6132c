//! Without direct I/O, the page cache keeps what a failed sync never stored and what a bad read brought, and hides
//! what becomes of the drive.

use std::time::Duration;

use kelpie_store::{ReadError, Space};
use kelpie_types::{BlockMask, Change, ObjectId, Position};

use crate::rig::{Rig, data, object, write};

fn cached(seed: u64) -> Rig {
    let rig = Rig::new(seed);
    rig.drive.use_page_cache();
    rig
}

/// Syncs begin to fail at each step of the merge in turn. Its sender repeats it after the restart.
fn merge_across_a_failed_sync(before: &Change, change: &Change) {
    let mut halts = 0;
    for seed in 0..60 {
        let mut rig = cached(2 * seed);
        rig.merge(before.clone()).unwrap();
        rig.rest();
        let (store, sent) = (rig.store.clone(), change.clone());
        let merge = rig.process.spawn(async move { store.merge(vec![sent], Space::Normal).await });
        rig.world.run_for(Duration::from_micros(25 * seed));
        rig.drive.fail_syncs(1.0);
        halts += u32::from(rig.run(merge).is_none());
        rig.machine.kill();
        rig.drive.mend();
        rig.boot();
        rig.merge(change.clone()).unwrap();
        rig.power_cycle();
        assert!(
            rig.blocks(change.object) == change.blocks,
            "seed {seed}: an answered merge isn't on the drive"
        );
    }
    assert!(halts >= 10, "only {halts} syncs failed");
}

#[test]
fn overwrites_whose_sync_failed_are_stored_when_they_are_sent_again() {
    merge_across_a_failed_sync(&write(object(0), 0..8, 1, 0), &write(object(0), 0..8, 2, 0));
}

#[test]
fn a_staged_copy_whose_sync_failed_is_stored_when_it_is_sent_again() {
    let staged = ObjectId { birth: Position::FIRST_STAGED, ..object(1) };
    merge_across_a_failed_sync(&write(object(0), 0..8, 1, 0), &write(staged, 0..8, staged.birth.0, 0));
}

#[test]
fn blank_reads_that_stay_in_the_cache_cost_neither_a_map_nor_a_block() {
    let (mut rig, mask) = (cached(0), BlockMask::of_range(7..8));
    rig.merge(write(object(0), 0..1024, 1, 0)).unwrap();
    rig.merge(write(object(1), [7], 1, 0)).unwrap();
    // Enough commits for a pass, which puts the first map in leaves.
    (1..400).for_each(|position| rig.merge(write(object(2), [], position, 0)).unwrap());
    rig.rest();
    rig.power_cycle();
    rig.drive.blank_reads();
    let read = |slot| rig.run(rig.store.read(object(slot), Position(1), &mask));
    assert_eq!([read(0), read(1)], [Err(ReadError::Damaged), Err(ReadError::Damaged)]);
    rig.drive.mend_reads();
    rig.store.damaged().into_iter().for_each(|object| rig.run(rig.store.retry(object)));
    assert_eq!((rig.store.take_forgotten(), rig.store.damaged()), (vec![], vec![]));
    (0..2).for_each(|slot| assert_eq!(read(slot), Ok(vec![data(object(slot), 7, 1)])));
}

#[test]
fn verifying_finds_rot_under_a_good_page_in_the_cache() {
    let rig = cached(0);
    rig.merge(write(object(0), [7], 1, 0)).unwrap();
    rig.drive.flip_bit("store-data").unwrap();
    assert!(rig.blocks(object(0)) == write(object(0), [7], 1, 0).blocks, "the cache hides it");
    rig.run(rig.store.verify(object(0))).unwrap();
    rig.run(rig.store.retry(object(0)));
    assert_eq!(rig.store.damaged(), [object(0)]);
}
