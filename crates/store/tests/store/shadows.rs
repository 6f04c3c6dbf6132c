//! Lifting shadows, on copies with random parts of one history.

use kelpie_fake::Random;
use kelpie_types::{Block, BlockData, BlockMask, Change, Content, Coverage, ObjectId, Position};

use crate::rig::{Rig, block, data, object};

const INDICES: u16 = 3;
/// The records after this are lost.
const INTACT: u64 = 8;
const LAST: u64 = 11;

/// One write at each position, with a snapshot now and then.
fn history(random: &Random, object: ObjectId) -> Vec<Block> {
    let mut floor = 0;
    let write = |position| {
        floor = if random.chance(0.2) { position - 1 } else { floor };
        block(object, random.below(INDICES.into()) as u16, position, floor)
    };
    (1..=LAST).map(write).collect()
}

/// Merges up to three stretches. With `stand_ins`, a discarded block may take the place of all writes to an index in one.
fn merge_some(rig: &Rig, random: &Random, object: ObjectId, history: &[Block], stand_ins: bool) {
    for nth in 0..=random.below(3) {
        let from = if nth == 0 && random.chance(0.7) { 0 } else { random.below(LAST) };
        let to = from + 1 + random.below(LAST - from);
        let (mut blocks, index) =
            (history[from as usize..to as usize].to_vec(), random.below(INDICES.into()));
        if stand_ins && to <= INTACT && random.chance(0.5) {
            blocks.push(Block { content: Content::Discarded, ..block(object, index as u16, to, from) });
        }
        rig.merge(Change { object, coverage: Coverage::span(Position(from), Position(to)), blocks }).unwrap();
    }
}

/// For each index and intact version, what a read gives.
fn reads(rig: &Rig, object: ObjectId) -> Vec<((u16, u64), Option<BlockData>)> {
    let read = |(index, version)| {
        let mut mask = BlockMask::default();
        mask.insert(index..index + 1);
        let found = rig.run(rig.store.read(object, Position(version), &mask));
        ((index, version), found.ok().and_then(|mut blocks| blocks.pop()))
    };
    (0..INDICES).flat_map(|index| (1..=INTACT).map(move |version| (index, version))).map(read).collect()
}

#[test]
fn a_copy_whose_shadows_are_lifted_loses_no_block_and_serves_no_wrong_one() {
    let (mut ours, theirs, random, mut regained) = (Rig::new(1), Rig::new(0), Random::new(1), 0);
    for object in (0..600).map(object) {
        let history = history(&random, object);
        merge_some(&ours, &random, object, &history, true);
        merge_some(&theirs, &random, object, &history, false);
        let before = reads(&ours, object);

        let evidence = theirs.run(theirs.store.evidence(object, Position(INTACT))).unwrap();
        ours.run(ours.store.lift_shadows(object, evidence.clone())).unwrap();
        if random.chance(0.05) {
            ours.power_cycle();
        }
        let damaged = ours.run(ours.store.damaged_blocks(object));
        let blocks = theirs.run(theirs.store.export_as_of(object, &damaged)).unwrap();
        assert_eq!(blocks.len(), damaged.len(), "some block can't be mended");
        ours.merge(Change { object, coverage: Coverage::default(), blocks }).unwrap();
        assert_eq!(ours.run(ours.store.lift_shadows(object, evidence)), Ok(false));

        for (((index, version), now), (_, before)) in reads(&ours, object).into_iter().zip(before) {
            let last = history[..version as usize].iter().rfind(|block| block.index == index);
            let due = last.map(|block| data(object, index, block.position.0));
            assert!(now.is_none() || now == due, "wrong answer in {object}: block {index} at {version}");
            assert!(before.is_none() || now.is_some(), "{object} has lost block {index} at {version}");
            regained += usize::from(before != now);
        }
    }
    assert!(regained > 100, "only {regained} reads have gained anything");
    ours.assert_empties();
}
