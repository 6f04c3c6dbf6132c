//! Objects stay in order on the drive, or are put back in order, however they are written.

use std::ops::Range;
use std::time::Duration;

use kelpie_store::Space;
use kelpie_types::{BlockMask, Content, ObjectId, Position};

use crate::promotion::{promote, source, stage};
use crate::rig::{Rig, object, write};

/// How many operations the drive makes for a read of the whole object.
fn count_reads(rig: &Rig, object: ObjectId) -> u64 {
    let version = rig.store.info(object).unwrap().coverage.version();
    rig.drive.set_operation_rate(1);
    let began = rig.world.rt().now();
    rig.run(rig.store.read(object, version, &BlockMask::full())).unwrap();
    rig.drive.mend();
    (rig.world.rt().now() - began).as_secs()
}

fn stage_and_promote(rig: &Rig, indices: Range<u16>, position: u64) {
    rig.merge(stage(object(0), indices.clone(), position)).unwrap();
    rig.merge(promote(object(0), indices, position, 0)).unwrap();
}

fn without_cleaner(seed: u64) -> Rig {
    let mut rig = Rig::new(seed);
    rig.options.cleaning_percent = 0;
    rig.power_cycle();
    rig
}

#[test]
fn short_staged_writes_cut_an_object_up_only_so_far() {
    let (mut rig, mut newest) = (without_cleaner(0), [1; 1024]);
    rig.merge(write(object(0), 0..1024, 1, 0)).unwrap();
    for position in 2..400 {
        let first = rig.world.random().below(1016) as u16;
        stage_and_promote(&rig, first..first + 8, position);
        newest[first.into()..][..8].fill(position);
        rig.world.run_for(Duration::from_millis(2));
    }
    assert!(rig.drive.counters().bytes_read < 16 << 20, "no more than each write should have been moved");
    assert!(count_reads(&rig, object(0)) <= 48);
    let expected =
        (0..).zip(newest).map(|(index, position)| crate::rig::block(object(0), index, position, 0));
    assert!(rig.blocks(object(0)).into_iter().eq(expected));
    assert_eq!(rig.store.usage().objects, 1);
    rig.assert_empties();
}

#[test]
fn objects_that_were_filled_in_no_order_are_put_in_order() {
    for seed in 0..2 {
        let mut rig = Rig::new(seed);
        for position in 1..=64 {
            let indices = (0..16).map(move |nth| ((16 * position + nth) * 387 % 1024) as u16);
            let changes = (0..8).map(|slot| write(object(slot), indices.clone(), position, 0)).collect();
            rig.run(rig.store.merge(changes, Space::Normal)).unwrap();
        }
        let before = rig.blocks(object(3));
        rig.world.run_for(Duration::from_secs(120));
        // The cleaner leaves a MiB alone that is in 16 pieces or fewer.
        let reads: Vec<_> = (0..8).map(|slot| count_reads(&rig, object(slot))).collect();
        assert!(reads.iter().all(|&reads| reads <= 4 * 16), "seed {seed}: {reads:?}");
        assert!(rig.drive.used_space() < rig.store.usage().used_bytes * 13 / 10);
        rig.power_cycle();
        assert!(rig.blocks(object(3)) == before);
        rig.assert_empties();
    }
}

#[test]
fn a_promotion_that_is_torn_while_it_is_copied_leaves_its_source() {
    let (a, late, mut torn) = (object(0), 800..816, 0);
    for seed in 0..100 {
        let mut rig = without_cleaner(seed * 2);
        rig.merge(write(a, 0..1024, 1, 0)).unwrap();
        (0..16).for_each(|nth| stage_and_promote(&rig, 8 + 16 * nth..16 + 16 * nth, 2 + u64::from(nth)));
        rig.merge(stage(a, late.clone(), 20)).unwrap();
        // In half the runs a snapshot keeps the older blocks.
        let (store, change) = (rig.store.clone(), promote(a, late.clone(), 20, 19 * (seed % 2)));
        let repeat = change.clone();
        rig.process.rt().spawn(async move { _ = store.merge(vec![change], Space::Normal).await });
        rig.world.run_for(Duration::from_micros(rig.world.random().below(2_500)));
        rig.power_cycle();

        let info = rig.store.info(a).unwrap();
        torn += u32::from(info.damaged);
        if info.damaged || info.coverage.version() < Position(20) {
            assert!(rig.blocks(source(a, 20)) == stage(a, late.clone(), 20).blocks, "seed {seed}");
            rig.merge(repeat).unwrap();
        }
        let found = rig.blocks(a);
        assert!(found.iter().all(|block| matches!(block.content, Content::Data(_))), "seed {seed}");
        assert_eq!(found.iter().filter(|block| block.position == Position(20)).count(), late.len());
        rig.assert_empties();
    }
    assert!(torn > 5, "only {torn} runs tore it");
}
