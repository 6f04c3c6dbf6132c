//! Reads that go wrong for a while cost nothing that the drive still has.

use std::time::Duration;

use kelpie_sim_env::Drive;
use kelpie_store::{ReadError, Space, Store};
use kelpie_types::{BlockMask, Position};

use crate::rig::{Rig, data, object, write};

const HICCUPS: [fn(&Drive); 3] =
    [|drive| drive.fail_reads(1.0), |drive| drive.garble_reads(1.0), Drive::blank_reads];

/// The first object's map has a base, and the second's is in the log. Neither is in memory.
fn filled(seed: u64) -> Rig {
    let mut rig = Rig::new(seed);
    rig.merge(write(object(0), 0..1024, 1, 0)).unwrap();
    rig.merge(write(object(1), [7], 1, 0)).unwrap();
    (1..400).for_each(|position| rig.merge(write(object(2), [], position, 0)).unwrap());
    rig.rest();
    rig.power_cycle();
    rig
}

fn assert_whole(rig: &Rig) {
    assert!(rig.blocks(object(0)) == write(object(0), 0..1024, 1, 0).blocks);
    assert_eq!(rig.blocks(object(1)), write(object(1), [7], 1, 0).blocks);
    assert_eq!(rig.store.take_forgotten(), []);
}

#[test]
fn a_block_that_failed_keeps_its_page_and_is_served_again() {
    for hiccup in HICCUPS {
        let (mut rig, a, mask) = (Rig::new(0), object(0), BlockMask::of_range(7..8));
        rig.merge(write(a, [7], 1, 0)).unwrap();
        hiccup(&rig.drive);
        assert_eq!(rig.run(rig.store.read(a, Position(1), &mask)), Err(ReadError::Damaged));
        rig.drive.mend_reads();
        // These would take the page, had it been freed.
        (1..20).for_each(|slot| rig.merge(write(object(slot), 0..100, 1, 0)).unwrap());
        rig.power_cycle();
        assert_eq!(rig.store.damaged(), [a]);
        rig.run(rig.store.retry(a));
        assert_eq!(rig.store.damaged(), []);
        assert_eq!(rig.run(rig.store.read(a, Position(1), &mask)), Ok(vec![data(a, 7, 1)]));
        rig.assert_empties();
    }
}

#[test]
fn maps_outlast_bad_reads_and_the_writer_waits_for_them() {
    for hiccup in HICCUPS {
        let mut rig = filled(0);
        hiccup(&rig.drive);
        for slot in 0..2 {
            let read = rig.run(rig.store.read(object(slot), Position(1), &BlockMask::of_range(7..8)));
            assert!(read == Err(ReadError::Damaged) || read == Ok(vec![data(object(slot), 7, 1)]));
        }
        let store = rig.store.clone();
        let merge = async move { store.merge(vec![write(object(2), [1], 400, 0)], Space::Normal).await };
        let merge = rig.process.spawn(merge);
        rig.rest();
        rig.drive.mend_reads();
        assert_eq!(rig.run(merge), Some(Ok(())));
        rig.store.damaged().into_iter().for_each(|object| rig.run(rig.store.retry(object)));
        assert_eq!(rig.store.damaged(), []);
        assert_whole(&rig);
        rig.assert_empties();
    }
}

#[test]
fn a_removal_during_bad_reads_leaks_nothing() {
    let mut rig = filled(0);
    rig.drive.fail_reads(1.0);
    rig.store.remove(object(0));
    rig.rest();
    rig.drive.mend_reads();
    rig.assert_empties();
}

#[test]
fn a_drive_that_stays_unreadable_halts_the_node_and_keeps_its_contents() {
    let mut rig = filled(0);
    rig.drive.fail_reads(1.0);
    assert_eq!(rig.run(rig.store.verify(object(0))), Err(ReadError::Damaged));
    rig.world.run_for(Duration::from_secs(60));
    assert!(rig.process.halt_reason().is_some_and(|reason| reason.contains("can't read")));
    rig.drive.mend_reads();
    rig.boot();
    assert_whole(&rig);
}

#[test]
fn opening_during_bad_reads_cuts_nothing_off() {
    let (mut rig, mut opened) = (filled(0), 0);
    // About one start in a hundred gets through.
    for round in 0..1000 {
        let env = rig.machine.boot().env();
        [Drive::fail_reads, Drive::garble_reads][round % 2](&rig.drive, 0.7);
        opened += rig.run(Store::open(env.rt, env.folder, rig.options)).is_ok() as u32;
        rig.drive.mend_reads();
    }
    assert!((1..1000).contains(&opened), "{opened}");
    rig.boot();
    assert_whole(&rig);
}
