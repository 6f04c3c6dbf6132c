//! Moving staged blocks into their object: whole or not at all, once only, and leaking nothing.

use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use kelpie_store::{Space, WriteError};
use kelpie_types::{BlockData, Change, Content, Coverage, ObjectId, Position};

use crate::rig::{MIB, Rig, block, data, object, write};

const BLOCKS: u16 = 64;

/// The staged object for the write at `position`.
pub fn source(target: ObjectId, position: u64) -> ObjectId {
    ObjectId { birth: Position(Position::FIRST_STAGED.0 + position), ..target }
}

pub fn stage(target: ObjectId, indices: Range<u16>, position: u64) -> Change {
    let object = source(target, position);
    let mut change = write(object, indices, object.birth.0, 0);
    for block in &mut change.blocks {
        let bytes = data(target, block.index, position).bytes;
        block.content = Content::Data(BlockData::new(object, block.index, bytes));
    }
    change
}

/// The same write as [`write`] makes, by reference.
pub fn promote(target: ObjectId, indices: Range<u16>, position: u64, floor: u64) -> Change {
    let mut change = write(target, indices, position, floor);
    for block in &mut change.blocks {
        let checksum = data(target, block.index, position).checksum;
        block.content = Content::Staged { origin: source(target, position).origin(), checksum };
    }
    change
}

#[test]
fn promotion_takes_no_room_and_frees_the_blocks_that_it_leaves() {
    let (mut rig, a) = (Rig::new(0), object(0));
    rig.merge(stage(a, 0..1024, 1)).unwrap();
    rig.rest();
    rig.drive.set_capacity(rig.drive.used_space());
    rig.merge(promote(a, 0..512, 1, 0)).unwrap();
    assert_eq!(rig.store.info(source(a, 1)), None);
    rig.rest();
    rig.power_cycle();
    assert_eq!(rig.blocks(a), write(a, 0..512, 1, 0).blocks);
    assert!((2 * MIB..3 * MIB).contains(&rig.store.usage().used_bytes));
    rig.assert_empties();
}

#[test]
fn promotion_replaces_blocks_but_keeps_those_of_a_snapshot() {
    let (mut rig, a) = (Rig::new(0), object(0));
    for (position, floor) in [(1, 0), (2, 0), (3, 2)] {
        rig.merge(stage(a, 0..BLOCKS, position)).unwrap();
        rig.merge(promote(a, 0..BLOCKS, position, floor)).unwrap();
    }
    let expected: Vec<_> = (0..BLOCKS).flat_map(|at| [block(a, at, 2, 0), block(a, at, 3, 2)]).collect();
    assert_eq!(rig.blocks(a), expected);
    rig.assert_empties();
}

#[test]
fn a_source_that_is_missing_short_or_different_is_refused_and_nothing_changes() {
    let (mut rig, a, b) = (Rig::new(0), object(0), object(1));
    assert_eq!(rig.merge(promote(a, 0..BLOCKS, 1, 0)), Err(WriteError::Unstaged));
    rig.merge(stage(a, 0..BLOCKS, 1)).unwrap();
    assert_eq!(rig.merge(promote(a, 0..BLOCKS + 1, 1, 0)), Err(WriteError::Unstaged));

    let mut different = promote(a, 0..BLOCKS, 1, 0);
    different.blocks[7].content =
        Content::Staged { origin: source(a, 1).origin(), checksum: data(a, 7, 2).checksum };
    assert_eq!(rig.merge(different), Err(WriteError::Unstaged));

    let half_missing = vec![promote(a, 0..BLOCKS, 1, 0), promote(b, 0..BLOCKS, 1, 0)];
    assert_eq!(rig.run(rig.store.merge(half_missing, Space::Normal)), Err(WriteError::Unstaged));
    assert_eq!((rig.store.info(a), rig.store.info(b)), (None, None));
    assert_eq!(rig.blocks(source(a, 1)), stage(a, 0..BLOCKS, 1).blocks);

    rig.store.remove(source(a, 1));
    assert_eq!(rig.merge(promote(a, 0..BLOCKS, 1, 0)), Err(WriteError::Unstaged));
    rig.assert_empties();
}

#[test]
fn only_a_staged_object_can_be_a_source() {
    let (mut rig, a) = (Rig::new(0), object(0));
    let reborn = ObjectId { birth: Position(5), ..a };
    rig.merge(write(a, 0..BLOCKS, 1, 0)).unwrap();
    let mut theft = write(reborn, [0], 5, 0);
    theft.blocks[0].content = Content::Staged { origin: a.origin(), checksum: data(reborn, 0, 1).checksum };
    assert_eq!(rig.merge(theft), Err(WriteError::Invalid));
    assert_eq!(rig.blocks(a), write(a, 0..BLOCKS, 1, 0).blocks);
    rig.assert_empties();
}

#[test]
fn duplicates_never_give_a_page_two_owners() {
    let (mut rig, a) = (Rig::new(0), object(0));
    let reborn = ObjectId { birth: Position(5), ..a };
    rig.merge(stage(a, 0..BLOCKS, 9)).unwrap();
    let rivals = [promote(a, 0..BLOCKS, 9, 0), promote(reborn, 0..BLOCKS, 9, 0)];
    assert_eq!(rig.run(rig.store.merge(rivals.to_vec(), Space::Normal)), Err(WriteError::Unstaged));
    let merges = rivals.map(|change| rig.store.merge(vec![change], Space::Normal));
    assert_eq!(rig.run(join_all(merges)), [Ok(()), Err(WriteError::Unstaged)]);
    assert_eq!(rig.merge(promote(a, 0..BLOCKS, 9, 0)), Err(WriteError::Unstaged));

    // Recovery brings the source back, and the promotion is repeated, as are the bytes.
    rig.merge(stage(a, 0..BLOCKS, 9)).unwrap();
    rig.merge(promote(a, 0..BLOCKS, 9, 0)).unwrap();
    rig.merge(write(a, 0..BLOCKS, 9, 0)).unwrap();
    rig.store.remove(source(a, 9));
    rig.rest();
    rig.merge(write(object(1), 0..1024, 1, 0)).unwrap();
    assert_eq!(rig.blocks(a), write(a, 0..BLOCKS, 9, 0).blocks);
    rig.assert_empties();
}

#[test]
fn a_source_that_is_removed_and_made_anew_under_a_promotion_is_refused() {
    let (mut rig, a) = (Rig::new(0), object(0));
    rig.merge(stage(a, 0..1024, 1)).unwrap();
    let store = rig.store.clone();
    let mut promotion = Box::pin(store.merge(vec![promote(a, 0..1024, 1, 0)], Space::Normal));
    // So many blocks make it pause for breath before it joins the queue.
    assert!(rig.run(async { futures::poll!(&mut promotion) }).is_pending());
    rig.store.remove(source(a, 1));
    rig.rest();
    rig.merge(stage(a, 0..1024, 1)).unwrap();
    assert_eq!(rig.run(promotion), Err(WriteError::Unstaged));
    assert_eq!(rig.blocks(source(a, 1)), stage(a, 0..1024, 1).blocks);
    drop(store);
    rig.assert_empties();
}

/// Stages a write over an older one, and lets `interrupt` loose a while after its promotion begins.
/// Says whether the promotion happened.
fn interrupted_promotion(seed: u64, interrupt: impl FnOnce(&mut Rig, ObjectId)) -> (Rig, bool) {
    let (mut rig, a) = (Rig::new(seed), object(0));
    rig.merge(write(a, 0..BLOCKS, 1, 0)).unwrap();
    let began = rig.world.rt().now();
    rig.merge(stage(a, 0..BLOCKS + 8, 2)).unwrap();
    let commit_time = (rig.world.rt().now() - began).as_nanos() as u64;
    // In half the runs the promotion has to queue behind another commit.
    let other = seed.is_multiple_of(2).then(|| write(object(2), 0..BLOCKS, 1, 0));
    for change in other.into_iter().chain([promote(a, 0..BLOCKS, 2, 0)]) {
        let store = rig.store.clone();
        rig.process.rt().spawn(async move { _ = store.merge(vec![change], Space::Normal).await });
        rig.world.run_for(Duration::from_nanos(1));
    }
    rig.world.run_for(Duration::from_nanos(rig.world.random().below(3 * commit_time)));
    interrupt(&mut rig, source(a, 2));
    rig.rest();

    // Pages that were freed by mistake are overwritten now.
    rig.merge(write(object(1), 0..1024, 1, 0)).unwrap();
    let is_promoted = rig.store.info(a).unwrap().coverage == Coverage::up_to(Position(2));
    assert_eq!(rig.blocks(a), write(a, 0..BLOCKS, 1 + u64::from(is_promoted), 0).blocks, "seed {seed}");
    (rig, is_promoted)
}

#[test]
fn a_crash_leaves_the_bytes_in_the_source_or_in_the_object() {
    let (a, mut seen) = (object(0), [false; 2]);
    for seed in 0..200 {
        let (mut rig, is_promoted) = interrupted_promotion(seed, |rig, _| rig.power_cycle());
        if !is_promoted {
            assert_eq!(rig.blocks(source(a, 2)), stage(a, 0..BLOCKS + 8, 2).blocks, "seed {seed}");
        } else if let Some(left) = rig.store.info(source(a, 2)) {
            assert_eq!((left.coverage, rig.blocks(left.object)), Default::default(), "seed {seed}");
        }
        seen[usize::from(is_promoted)] = true;
        rig.assert_empties();
    }
    assert_eq!(seen, [true; 2]);
}

#[test]
fn removing_the_source_meanwhile_frees_no_page_of_the_object() {
    let mut seen = [false; 2];
    for seed in 0..200 {
        let (mut rig, is_promoted) = interrupted_promotion(seed, |rig, source| rig.store.remove(source));
        seen[usize::from(is_promoted)] = true;
        rig.assert_empties();
    }
    assert_eq!(seen, [true; 2]);
}
