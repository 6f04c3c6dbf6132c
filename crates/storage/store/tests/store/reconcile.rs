//! Filling and reconciling, on copies with random parts of one history.

use std::cell::Cell;

use kelpie_sim_env::Random;
use kelpie_store::Evidence;
use kelpie_types::{Block, BlockData, BlockMask, Change, Content, Coverage, ObjectId, Pin, Position};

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
fn a_copy_that_is_given_evidence_loses_no_block_and_serves_no_wrong_one() {
    let (mut ours, theirs, random, mut regained) = (Rig::new(1), Rig::new(0), Random::new(1), 0);
    for object in (0..600).map(object) {
        let history = history(&random, object);
        merge_some(&ours, &random, object, &history, true);
        merge_some(&theirs, &random, object, &history, false);
        let before = reads(&ours, object);

        vouch_for(object, &theirs, &ours);
        if random.chance(0.05) {
            ours.power_cycle();
        }
        assert!(!vouch_for(object, &theirs, &ours), "it gains twice");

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

/// No sender has the whole story, and what has been lifted is then fetched by a copy that has a part of its own.
#[test]
fn a_copy_that_several_others_vouch_for_serves_no_wrong_block_and_passes_none_on() {
    let (ours, random, mut regained) = (Rig::new(1), Random::new(2), 0);
    let (senders, target) = ([2, 3, 4].map(Rig::new), Rig::new(5));
    for object in (0..600).map(object) {
        let history = history(&random, object);
        let expect_no_wrong_block = |rig| {
            for ((index, version), now) in reads(rig, object) {
                let last = history[..version as usize].iter().rfind(|block| block.index == index);
                let due = last.map(|block| data(object, index, block.position.0));
                assert!(now.is_none() || now == due, "wrong answer in {object}: block {index} at {version}");
            }
        };
        let readable = || reads(&ours, object).iter().filter(|(_, block)| block.is_some()).count();
        let whole = Coverage::up_to(Position(LAST));
        ours.merge(Change { object, coverage: whole, blocks: history.clone() }).unwrap();
        for theirs in &senders {
            merge_some(theirs, &random, object, &history, false);
            let evidence = theirs.run(theirs.store.evidence(object)).unwrap();
            for piece in evidence.pieces(4096) {
                let before = readable();
                let is_of_patch = !reconcile(object, theirs, &ours, &piece).1;
                expect_no_wrong_block(&ours);
                let gain = readable().checked_sub(before).expect("a block was lost");
                regained += if is_of_patch { gain } else { 0 };
            }
        }

        merge_some(&target, &random, object, &history, false);
        let except = target.store.info(object).unwrap().coverage;
        let export = ours.run(ours.store.export(object, &except, Default::default(), 1 << 20)).unwrap();
        let before = reads(&target, object);
        fill(&target, object, export.coverage, export.blocks);
        expect_no_wrong_block(&target);
        let is_kept = |(before, now): (&(_, Option<_>), _)| before.1.is_none() || *before == now;
        assert!(before.iter().zip(reads(&target, object)).all(is_kept), "a fetch has cost {object} a block");
    }
    assert!(regained > 20, "only {regained} reads have gained anything from a patch");
}

/// Merges a stretch that has these writes to block 0, each with its floor.
fn merge_stretch(rig: &Rig, (from, to): (u64, u64), writes: &[(u64, u64)]) {
    let blocks = writes.iter().map(|&(position, floor)| block(object(0), 0, position, floor)).collect();
    let coverage = Coverage::span(Position(from), Position(to));
    rig.merge(Change { object: object(0), coverage, blocks }).unwrap();
}

fn vouch(theirs: &Rig, ours: &Rig) {
    vouch_for(object(0), theirs, ours);
}

/// Says whether `ours` has gained anything.
fn vouch_for(object: ObjectId, theirs: &Rig, ours: &Rig) -> bool {
    reconcile(object, theirs, ours, &theirs.run(theirs.store.evidence(object)).unwrap()).0
}

/// Also says whether it asked for any bytes.
fn reconcile(object: ObjectId, theirs: &Rig, ours: &Rig, evidence: &Evidence) -> (bool, bool) {
    // Each rig is a world of its own, so the one can't wait for the other.
    let all =
        theirs.run(theirs.store.export(object, &Coverage::default(), Default::default(), 1 << 20)).unwrap();
    let has_asked = Cell::new(false);
    let fetch = async |wanted: &[(u16, Position)]| {
        has_asked.set(true);
        Vec::from_iter(all.blocks.iter().filter(|it| wanted.contains(&(it.index, it.position))).cloned())
    };
    let outcome = ours.run(ours.store.reconcile(object, evidence, fetch)).unwrap();
    assert_eq!(outcome.lacking, [], "some block wasn't taken");
    (outcome.has_gained, has_asked.get())
}

fn fill(rig: &Rig, object: ObjectId, coverage: Coverage, blocks: Vec<Block>) {
    rig.run(rig.store.transfer(object).fill(coverage, blocks)).unwrap();
}

fn audit(rig: &Rig) {
    let mut blocks = BlockMask::default();
    blocks.insert(0..1);
    let pins = [Pin { version: Position(INTACT), blocks }];
    rig.run(rig.store.retain(object(0), Position::ZERO, Position(INTACT), &pins)).unwrap();
}

fn last_intact_read(rig: &Rig) -> Option<BlockData> {
    reads(rig, object(0)).into_iter().find(|&(key, _)| key == (0, INTACT)).unwrap().1
}

/// The lost record's block is the only sign of the write at 3.
#[test]
fn a_patch_hides_no_replaced_write_from_a_copy_that_fetches_the_rest() {
    let [ours, theirs, target] = [0, 1, 2].map(Rig::new);
    merge_stretch(&ours, (0, LAST), &[(1, 0), (3, 2), (10, 2)]);
    merge_stretch(&theirs, (4, INTACT), &[]);
    merge_stretch(&target, (3, INTACT), &[]);
    vouch(&theirs, &ours);
    let except = target.store.info(object(0)).unwrap().coverage;
    let export = ours.run(ours.store.export(object(0), &except, Default::default(), 1 << 20)).unwrap();
    fill(&target, object(0), export.coverage, export.blocks);
    assert!(last_intact_read(&target).is_none(), "an overwritten block is served");
}

#[test]
fn a_fetch_that_is_under_way_when_evidence_comes_brings_back_no_overwritten_block() {
    let [ours, theirs, target] = [0, 1, 2].map(Rig::new);
    merge_stretch(&ours, (0, LAST), &[(1, 0), (3, 2), (10, 2)]);
    merge_stretch(&theirs, (0, INTACT), &[(1, 0), (3, 2)]);
    let mut next = Some(Default::default());
    while let Some(from) = next {
        let export = ours.run(ours.store.export(object(0), &Coverage::default(), from, 1)).unwrap();
        next = export.next;
        let coverage = if next.is_none() { export.coverage } else { Coverage::default() };
        fill(&target, object(0), coverage, export.blocks);
        vouch(&theirs, &ours);
    }
    let read = last_intact_read(&target);
    assert!(read.is_none() || read == Some(data(object(0), 0, 3)), "an overwritten block is served");
}

fn expect_the_block_to_return_after_a_patch(is_audited: bool) {
    let [ours, patch, behind] = [0, 1, 2].map(Rig::new);
    merge_stretch(&ours, (0, LAST), &[(3, 0), (10, 0)]);
    merge_stretch(&patch, (4, INTACT), &[]);
    merge_stretch(&behind, (0, 4), &[(3, 0)]);
    vouch(&patch, &ours);
    if is_audited {
        audit(&ours);
    }
    vouch(&behind, &ours);
    let read = last_intact_read(&ours).expect("a block that two copies vouch for stays lost");
    assert!(read == data(object(0), 0, 3));
}

#[test]
fn what_a_patch_has_shown_counts_when_the_block_comes() {
    expect_the_block_to_return_after_a_patch(false);
}

#[test]
fn what_a_patch_has_shown_outlasts_an_audit() {
    expect_the_block_to_return_after_a_patch(true);
}

#[test]
fn a_stand_in_within_a_patch_gives_way() {
    let [ours, theirs] = [0, 1].map(Rig::new);
    merge_stretch(&ours, (0, 4), &[(3, 0)]);
    let blocks = vec![Block { content: Content::Discarded, ..block(object(0), 0, 6, 4) }];
    ours.merge(Change { object: object(0), coverage: Coverage::up_to(Position(INTACT)), blocks }).unwrap();
    merge_stretch(&theirs, (4, INTACT), &[]);
    vouch(&theirs, &ours);
    assert!(last_intact_read(&ours).is_some(), "a block that two copies vouch for stays lost");
}

/// Whether the copy has the write at `position` to this index, and the positions at which it shows that there was none.
fn testimony(rig: &Rig, object: ObjectId, index: u16, position: u64) -> (bool, Vec<u64>) {
    let export =
        rig.run(rig.store.export(object, &Coverage::default(), Default::default(), 1 << 20)).unwrap();
    let blocks = || export.blocks.iter().filter(|block| block.index == index);
    let is_unwritten = |at: &u64| {
        export.coverage.contains(Position(*at))
            && !blocks().any(|it| it.floor.0 < *at && *at <= it.position.0)
    };
    (blocks().any(|it| it.position.0 == position), (1..=INTACT).filter(is_unwritten).collect())
}

#[test]
fn whatever_several_copies_vouch_for_together_is_served_in_the_end_and_nothing_wrong() {
    let (mut ours, senders, random, mut vouched) = (Rig::new(1), [2, 3, 4].map(Rig::new), Random::new(3), 0);
    for object in (0..600).map(object) {
        let history = history(&random, object);
        let mut blocks = history.clone();
        for index in 0..INDICES {
            let from = random.below(INTACT);
            let to = from + 1 + random.below(INTACT - from);
            blocks.push(Block { content: Content::Discarded, ..block(object, index, to, from) });
        }
        ours.merge(Change { object, coverage: Coverage::up_to(Position(LAST)), blocks }).unwrap();
        for theirs in &senders {
            merge_some(theirs, &random, object, &history, false);
            vouch_for(object, theirs, &ours);
            assert!(!vouch_for(object, theirs, &ours), "it gains twice");
        }
        if random.chance(0.05) {
            ours.power_cycle();
        }
        for ((index, version), now) in reads(&ours, object) {
            let last = history[..version as usize].iter().rfind(|block| block.index == index);
            let due = last.map(|block| data(object, index, block.position.0));
            assert!(now.is_none() || now == due, "wrong answer in {object}: block {index} at {version}");
            let Some(written) = last.map(|block| block.position.0) else { continue };
            let shown = senders.each_ref().map(|theirs| testimony(theirs, object, index, written));
            let is_unwritten = |at| shown.iter().any(|(_, unwritten)| unwritten.contains(&at));
            if shown.iter().any(|&(has_it, _)| has_it) && (written + 1..=version).all(is_unwritten) {
                assert!(
                    now.is_some(),
                    "block {index} of {object} at {version} is vouched for, and stays lost"
                );
                vouched += 1;
            }
        }
    }
    assert!(vouched > 1000, "only {vouched} reads were vouched for");
    ours.assert_empties();
}

#[test]
fn an_audit_spares_the_block_below_a_stand_in() {
    let [ours, theirs] = [0, 1].map(Rig::new);
    merge_stretch(&ours, (0, 4), &[(3, 0)]);
    let blocks = vec![Block { content: Content::Discarded, ..block(object(0), 0, 6, 4) }];
    ours.merge(Change { object: object(0), coverage: Coverage::up_to(Position(INTACT)), blocks }).unwrap();
    audit(&ours);
    merge_stretch(&theirs, (4, INTACT), &[]);
    vouch(&theirs, &ours);
    assert!(last_intact_read(&ours).is_some(), "a block that two copies vouch for stays lost");
}
