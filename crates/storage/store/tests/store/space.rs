//! Running out of room, and giving it back.

use futures::future::join_all;
use kelpie_store::{Space, WriteError};

use crate::rig::{MIB, Rig, object, write};
use crate::staging::stage;

#[test]
fn no_page_is_given_out_twice_while_another_program_takes_and_frees_the_drive() {
    for seed in 0..32 {
        let mut rig = Rig::new(seed);
        // Among scraps the store grows although it lacks nothing, but only if the drive seems to have room.
        for slot in 1000..2000 {
            rig.merge(write(object(slot), 0..4, 1, 0)).unwrap();
        }
        (1000..2000).step_by(2).for_each(|slot| rig.store.remove(object(slot)));
        rig.drive.set_capacity(rig.drive.used_space() + 128 * MIB);
        rig.drive.share_space(256 * MIB, seed);
        let worker = async |worker: u64| {
            let mut stored = Vec::new();
            for number in (worker..120).step_by(4) {
                let change = match worker {
                    0 => write(object(number as u32 + 1), 0..24, 1, 0),
                    _ => stage(number, 24 * worker as u16),
                };
                match rig.store.merge(vec![change.clone()], Space::Normal).await {
                    Ok(()) => stored.push(change),
                    Err(error) => assert_eq!(error, WriteError::Full),
                }
            }
            stored
        };
        let stored = rig.run(join_all((0..4).map(worker))).concat();
        assert!(stored.len() > 20, "seed {seed}: only {} were stored", stored.len());
        rig.drive.mend();
        rig.power_cycle();
        for change in stored {
            assert!(rig.blocks(change.object) == change.blocks, "seed {seed}: {} differs", change.object);
        }
        rig.assert_empties();
    }
}

#[test]
fn a_filling_drive_keeps_room_for_the_keeper_and_for_deletes() {
    let mut rig = Rig::new(0);
    rig.drive.set_capacity(48 * MIB);
    let stored = (0..).take_while(|&slot| rig.merge(write(object(slot), 0..32, 1, 0)).is_ok()).count() as u32;
    assert!(stored >= 300, "only {stored} fitted");
    assert!(rig.drive.used_space() <= 45 * MIB && rig.store.usage().free_bytes < MIB);

    // Now something else takes the rest.
    rig.drive.set_capacity(rig.drive.used_space());
    assert_eq!(rig.merge(write(object(stored), 0..32, 1, 0)), Err(WriteError::Full));
    rig.run(rig.store.merge(vec![write(object(stored), 0..256, 1, 0)], Space::Reserve)).unwrap();
    (0..stored).for_each(|slot| rig.store.remove(object(slot)));
    rig.world.run_for(std::time::Duration::from_millis(200));
    assert!(rig.drive.used_space() < 24 * MIB);
    rig.merge(write(object(0), 0..1024, 2, 0)).unwrap();
    rig.assert_empties();
}

#[test]
fn overwritten_blocks_go_back_to_the_drive_when_writing_stops() {
    let mut rig = Rig::new(0);
    for position in 1..400 {
        let indices = (0..40).map(|_| rig.world.random().below(1024) as u16);
        rig.merge(write(object(position as u32 % 2), indices, position, 0)).unwrap();
    }
    rig.rest();
    let (used, taken) = (rig.store.usage().used_bytes, rig.drive.used_space());
    assert!(used < 9 * MIB && taken < used + 5 * MIB, "{used} of {taken}");
    rig.assert_empties();
}

#[test]
fn many_deltas_leave_memory_without_loss() {
    let mut rig = Rig::new(0);
    let discards = |slot, position| {
        let mut change = write(object(slot), [], position, 0);
        let template = write(object(slot), [0], position, position - 1).blocks.remove(0);
        let content = kelpie_types::Content::Discarded;
        change.blocks.extend((0..1024).map(|index| kelpie_types::Block {
            index,
            content: content.clone(),
            ..template
        }));
        change
    };
    // Two million entries are twice what the cache holds.
    for position in 1..=4 {
        for first in (0..512).step_by(64) {
            let changes = (first..first + 64).map(|slot| discards(slot, position)).collect();
            rig.run(rig.store.merge(changes, Space::Normal)).unwrap();
        }
    }
    rig.power_cycle();
    (0..512).for_each(|slot| assert_eq!(rig.blocks(object(slot)).len(), 4096));
    rig.assert_empties();
}

#[test]
fn the_log_moves_on_to_new_files() {
    let (mut rig, a) = (Rig::new(0), object(0));
    let has = |rig: &Rig, name: &str| rig.drive.files().iter().any(|file| file == name);
    let mut position = 0;
    while position == 0 || has(&rig, "store-log-a-0") {
        position += 1;
        rig.merge(write(a, [0], position, 0)).unwrap();
        if has(&rig, "store-log-a-1") {
            rig.power_cycle();
            assert_eq!(rig.blocks(a), write(a, [0], position, 0).blocks);
        }
        assert!(position < 100_000 && rig.drive.used_space() < 80 * MIB);
    }
    rig.assert_empties();
}

#[test]
fn removals_work_after_even_the_reserve_has_run_out() {
    let mut rig = Rig::new(0);
    rig.merge(write(object(0), 0..1024, 1, 0)).unwrap();
    rig.rest();
    rig.drive.set_capacity(rig.drive.used_space());
    // New copies without blocks take nothing but the log, and leave nothing for a pass to drop.
    let fits = |first: u32| {
        let changes = (first..first + 100).map(|slot| write(object(slot), [], 1, 0)).collect();
        rig.run(rig.store.merge(changes, Space::Reserve)).is_ok()
    };
    assert!((1..1_000_000).step_by(100).any(|first| !fits(first)));
    rig.store.remove(object(0));
    rig.rest();
    rig.power_cycle();
    assert_eq!(rig.store.info(object(0)), None);
    assert!(rig.store.usage().used_bytes < 2 * MIB);
}
