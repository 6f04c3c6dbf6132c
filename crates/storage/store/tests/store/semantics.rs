//! The corners of the interface that random work doesn't reach.

use std::collections::BTreeSet;

use futures::future::join;
use kelpie_env::sabotage::{self, Rule};
use kelpie_store::{ReadError, Space, WriteError};
use kelpie_types::{BlockMask, Change, Content, Coverage, ObjectId, Pin, Position};

use crate::rig::{Rig, START, block, data, object, write};

fn pin(version: u64) -> Pin {
    Pin { version: Position(version), blocks: BlockMask::full() }
}

#[test]
fn bad_input_changes_nothing() {
    let (rig, a) = (Rig::new(0), object(0));
    let misplaced = kelpie_types::Block { index: 1, ..block(a, 0, 2, 0) };
    for bad in [misplaced, block(a, 1024, 2, 0), block(a, 0, 2, 2)] {
        let changes = vec![write(object(1), [0], 1, 0), Change { blocks: vec![bad], ..write(a, [], 2, 0) }];
        assert_eq!(rig.run(rig.store.merge(changes, Space::Normal)), Err(WriteError::Invalid));
    }
    assert_eq!(rig.store.usage().objects, 0);
}

#[test]
fn a_removal_interrupts_merges_at_every_stage() {
    for microseconds in (0..1500).step_by(20) {
        let (mut rig, a, b) = (Rig::new(microseconds), object(0), object(1));
        let merge = rig.store.merge(vec![write(a, [0], 1, 0), write(b, [0], 1, 0)], Space::Normal);
        let remove = async {
            rig.world.rt().sleep(std::time::Duration::from_micros(microseconds)).await;
            let was_there = rig.store.info(a).is_some();
            rig.store.remove(a);
            rig.store.merge(vec![write(a, [1], 2, 0)], Space::Normal).await.unwrap();
            was_there
        };
        let (merged, was_there) = rig.run(join(merge, remove));
        assert!(was_there || merged == Err(WriteError::Interrupted));
        rig.power_cycle();
        assert_eq!((rig.blocks(a), rig.blocks(b)), (vec![block(a, 1, 2, 0)], vec![block(b, 0, 1, 0)]));
        rig.assert_empties();
    }
}

#[test]
fn a_transfer_cannot_claim_coverage_for_blocks_that_were_removed() {
    let (rig, a) = (Rig::new(0), object(0));
    let transfer = rig.store.transfer(a);
    rig.run(transfer.fill(Coverage::default(), vec![block(a, 0, 1, 0)])).unwrap();
    assert_eq!(rig.store.incomplete(), [a]);
    rig.store.remove(a);
    rig.merge(write(a, [5], 1, 0)).unwrap();
    assert_eq!(rig.run(transfer.fill(Coverage::up_to(Position(9)), vec![])), Err(WriteError::Interrupted));
    assert_eq!(rig.store.info(a).unwrap().coverage.version(), Position(1));
    assert_eq!(rig.run(rig.store.transfer(a).fill(Coverage::up_to(Position(9)), vec![])), Ok(()));
}

#[test]
fn listings_and_digests_follow_the_copies() {
    let (mut one, other) = (Rig::new(0), Rig::new(1));
    let reborn = |slot, birth| ObjectId { birth: Position(birth), ..object(slot) };
    let objects: Vec<_> = (0..200).flat_map(|slot| [1, 2, 3].map(|birth| reborn(slot, birth))).collect();
    objects.iter().for_each(|&object| one.merge(write(object, [], 5, 0)).unwrap());
    objects.iter().rev().for_each(|&object| other.merge(write(object, [], 5, 0)).unwrap());
    let partition = object(7).partition();
    assert_eq!(one.store.digest(partition), other.store.digest(partition));
    assert_eq!(one.run(one.store.retain(object(7), Position::ZERO, Position(4), &[pin(4)])), Ok(0));
    assert_eq!(one.store.digest(partition), other.store.digest(partition), "a peer has nothing to fetch");
    one.merge(write(object(7), [], 6, 0)).unwrap();
    let ahead = one.store.digest(partition);
    assert_ne!(ahead, other.store.digest(partition));
    one.rest();
    one.power_cycle();
    assert_eq!(one.store.digest(partition), ahead);

    let ids = |copies: Vec<kelpie_store::CopyInfo>| copies.iter().map(|info| info.object).collect::<Vec<_>>();
    assert_eq!(ids(other.store.scan(objects[100], 300)), objects[100..400]);
    one.store.remove(reborn(7, 2));
    assert_eq!(ids(one.store.list(partition)), [reborn(7, 1), reborn(7, 3)]);
    let mut partitions: Vec<_> =
        BTreeSet::from_iter(objects.iter().map(ObjectId::partition)).into_iter().collect();
    assert_eq!((one.store.count(partition), one.store.partitions()), (2, partitions.clone()));
    one.store.remove(reborn(7, 1));
    assert_eq!(one.run(one.store.retain(reborn(7, 3), Position::ZERO, Position(3), &[])), Ok(0));
    partitions.retain(|&other| other != partition);
    assert_eq!((one.store.digest(partition), one.store.partitions()), (0, partitions));
}

#[test]
fn a_thousand_snapshots_each_keep_their_block_until_unpinned() {
    let (mut rig, a) = (Rig::new(0), object(0));
    (1..=1000).for_each(|position| rig.merge(write(a, [3, 4], position, position - 1)).unwrap());
    rig.power_cycle();
    let read = |version| rig.run(rig.store.read(a, Position(version), &BlockMask::of_range(3..4)));
    (1..=1000).for_each(|version| assert_eq!(read(version), Ok(vec![data(a, 3, version)])));
    assert_eq!(
        rig.run(rig.store.retain(a, Position::ZERO, Position(1000), &[pin(500), pin(1000)])),
        Ok(1996)
    );
    assert_eq!((read(499), read(500)), (Err(ReadError::Gone), Ok(vec![data(a, 3, 500)])));
    let wanted =
        [(3, Position(7)), (3, Position(8)), (4, Position(1000)), (4, Position(1001)), (5, Position(1))];
    let found = rig.run(rig.store.export_blocks(a, &wanted)).unwrap();
    assert_eq!(found, [block(a, 3, 500, 0), block(a, 4, 1000, 500)]);
    let newer = rig.run(rig.store.export(a, &Coverage::up_to(Position(500)), START, 0)).unwrap();
    assert_eq!((newer.blocks, newer.next), (vec![block(a, 3, 1000, 500)], Some((3, Position(1001)))));
    let rest = rig.run(rig.store.export(a, &Coverage::up_to(Position(500)), (3, Position(1001)), 0)).unwrap();
    assert_eq!((rest.blocks, rest.next), (vec![block(a, 4, 1000, 500)], None));
}

#[test]
fn a_discard_outlives_a_straggling_write() {
    let (rig, a) = (Rig::new(0), object(0));
    let mut discard = write(a, [0], 2, 0);
    discard.blocks[0].content = Content::Discarded;
    for change in [discard.clone(), write(a, [0], 1, 0), write(a, [0], 2, 0)] {
        rig.merge(change).unwrap();
    }
    assert_eq!(rig.blocks(a), discard.blocks);
}

#[test]
fn ignoring_the_version_serves_a_stale_block() {
    let (rig, a) = (Rig::new(0), object(0));
    rig.merge(write(a, [0], 1, 0)).unwrap();
    let read = || rig.run(rig.store.read(a, Position(2), &BlockMask::of_range(0..1)));
    assert_eq!(read(), Err(ReadError::Behind));
    sabotage::set(&[Rule::IgnoreVersion]);
    assert_eq!(read(), Ok(vec![data(a, 0, 1)]));
}
