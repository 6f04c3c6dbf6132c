//! Random histories against a flat model: the same contents, and no garbage left.

use std::collections::BTreeMap;
use std::ops::Range;

use kelpie_inode::*;
use kelpie_node_api::Refusal;
use kelpie_types::{BLOCK_SIZE, Branch, DiskId, Position, codec};
use proptest::prelude::*;

use crate::store::{Image, Store, run};

#[derive(Clone, Debug)]
enum Event {
    Write(Range<u64>),
    Trim(Range<u64>),
    Act(Action),
    /// The tail is written back, and the power fails before its checkpoint. So does a write that the log then loses.
    PowerCut(Option<u64>),
    Checkpoint,
}

fn events(power_cuts: u32) -> impl Strategy<Value = Vec<Event>> {
    // A few blocks on either side of a slot's edge, of a page's and of a directory's.
    const EDGES: [u64; 3] = [1021, BLOCKS_PER_PAGE - 3, 128 * BLOCKS_PER_PAGE - 3];
    let block = || (prop::sample::select(&EDGES), 0..6u64).prop_map(|(at, on)| at + on);
    let name = || "[a-f]";
    let event = prop_oneof![
        12 => (block(), 1..4u64).prop_map(|(at, count)| Event::Write(at..at + count)),
        3 => (block(), block()).prop_map(|(a, b)| Event::Trim(a.min(b)..a.max(b) + 1)),
        6 => name().prop_map(|name| Event::Act(Action::Snapshot { name, created: 0 })),
        3 => name().prop_map(|name| Event::Act(Action::DeleteSnapshot { name })),
        2 => name().prop_map(|name| Event::Act(Action::Rollback { name })),
        2 => Just(Event::Act(Action::StoreInode)),
        1 => Just(Event::Act(Action::Freeze)),
        power_cuts => prop::option::of(block()).prop_map(Event::PowerCut),
        4 => Just(Event::Checkpoint),
    ];
    prop::collection::vec(event, 0..80)
}

/// Plays the events, checking every checkpoint. Returns the last, and what each snapshot should show.
fn play(
    store: &mut Store,
    mut base: Meta,
    mut live: Image,
    events: &[Event],
    with_audits: bool,
    per_list: usize,
) -> (Meta, BTreeMap<Position, Image>) {
    let (mut head, mut tail, mut position) = (base.clone(), Vec::<Step>::new(), Position::ZERO);
    let mut frozen: BTreeMap<Position, Image> = BTreeMap::new();
    let (mut checkpoints, mut needs_audit) = (Vec::new(), false);
    let mut index = PageIndex::new(Region::ALL);
    for event in events.iter().chain([&Event::Checkpoint]) {
        let (op, body) = match event.clone() {
            Event::Write(blocks) => {
                for block in blocks.clone() {
                    let stamp = [head.disk.0, position.0, block, 0].map(u64::to_le_bytes).concat();
                    live.insert(block, stamp.repeat(BLOCK_SIZE / stamp.len()).into());
                }
                let body = blocks.clone().map(|block| &live[&block][..]).collect::<Vec<_>>().concat();
                (Op::Write { serial: 0, block: blocks.start }, body)
            }
            Event::Trim(blocks) => {
                live.retain(|block, _| !blocks.contains(block));
                (Op::Zero { serial: 0, block: blocks.start, count: blocks.end - blocks.start }, Vec::new())
            }
            Event::Act(action) if head.vet(1, head.recent.count(), &action) == Ok(Verdict::Append) => {
                match &action {
                    Action::Snapshot { .. } => drop(frozen.insert(position.next(), live.clone())),
                    Action::Rollback { name } => {
                        live = frozen[&head.snapshot(name).unwrap().position].clone()
                    }
                    _ => {}
                }
                (Op::Act { ticket: 1, action: Box::new(action) }, Vec::new())
            }
            Event::Act(_) => continue,
            Event::PowerCut(lost) => {
                let mut steps = tail.clone();
                // Beyond the disk's blocks, so that it replaces none that is needed.
                let lost = lost.map(|block| Op::Write { serial: 0, block: block + 100 });
                steps.extend(lost.map(|op| Step {
                    position: position.next(),
                    op,
                    body: vec![9; BLOCK_SIZE].into(),
                }));
                let folded = run(fold(&base, &steps, store)).unwrap();
                folded.data.iter().chain(&folded.inode).for_each(|change| store.merge(change));
                needs_audit |= steps.len() > tail.len() || tail.iter().filter_map(Step::branch).count() >= 4;
                for action in [
                    Action::Branch { branch: Branch(!position.0), is_salvage: false },
                    Action::HoldsRecovered,
                ] {
                    position = position.next();
                    tail.push(Step { position, op: Op::act(0, action), body: Default::default() });
                }
                head = base.ready_for(&tail);
                tail.iter().for_each(|step| drop(head.apply(step.position, &step.op)));
                continue;
            }
            Event::Checkpoint => {
                let mut folded = run(fold(&base, &std::mem::take(&mut tail), store)).unwrap();
                folded.store_snapshots(&base, position, per_list);
                folded.data.iter().chain(&folded.inode).for_each(|change| store.merge(change));
                // The new objects are there before the checkpoint that names them.
                checkpoints.iter().filter(|_| with_audits).for_each(|(old, as_of)| store.audit(old, *as_of));
                store.sweep(&folded, position);
                base = folded.meta;
                if std::mem::take(&mut needs_audit) {
                    store.audit(&base, position);
                }
                checkpoints.push((base.clone(), position));
                let (inode, snapshot_lists) = (base.inode.clone(), base.snapshot_lists.clone());
                assert_eq!(base, Meta { inode, snapshot_lists, ..head.clone() });
                let checkpoint: Checkpoint = codec::decode(&base.to_checkpoint()).unwrap();
                assert_eq!(run(checkpoint.load(store)).as_ref(), Ok(&base));
                assert!(store.image(&base.inode, &base) == live, "the live disk differs");
                for snapshot in base.snapshots.iter() {
                    let image = store.image(&Inode::stored(snapshot.root), &base);
                    assert!(image == frozen[&snapshot.position], "a snapshot differs");
                }
                store.assert_no_garbage(&base, position);
                store.assert_pins_come_in_pieces(&mut index, &base, position);
                continue;
            }
        };
        position = position.next();
        head.apply(position, &op);
        tail.push(Step { position, op, body: body.into() });
    }
    (base, frozen)
}

fn blank() -> Meta {
    Meta::new(DiskId(256), 1 << 30)
}

proptest! {
    #[test]
    fn a_disk_and_its_clone_match_a_flat_model_and_keep_no_garbage(first in events(1), second in events(1), with_audits: bool, per_list in 1..3usize) {
        let mut store = Store::default();
        let (parent, frozen) = play(&mut store, blank(), Image::new(), &first, with_audits, per_list);
        if let Some(snapshot) = parent.snapshots.first() {
            let image = &frozen[&snapshot.position];
            let clone = Meta::clone_of(DiskId(512), parent.disk, snapshot);
            play(&mut store, clone, image.clone(), &second, with_audits, per_list);
            prop_assert!(store.image(&Inode::stored(snapshot.root), &parent) == *image);
        }
    }

    #[test]
    fn where_folds_stop_changes_no_id_version_or_page(events in events(0)) {
        let outcome = |events: &[Event]| {
            let mut store = Store::default();
            let (meta, _) = play(&mut store, blank(), Image::new(), events, false, usize::MAX / 2);
            let inode: Vec<_> = store.objects.into_iter().filter(|(id, _)| id.slot.is_inode()).collect();
            (meta, inode)
        };
        let at_once: Vec<_> = events.iter().filter(|e| !matches!(e, Event::Checkpoint)).cloned().collect();
        prop_assert!(outcome(&events) == outcome(&at_once));
    }
}

#[test]
fn a_refusal_is_remembered_for_the_tickets_taken_before_it() {
    let (mut meta, rollback) = (blank(), Action::Rollback { name: "a".into() });
    assert_eq!(meta.vet(7, 0, &rollback), Err(Refusal::NoSuchSnapshot));
    meta.apply(Position(1), &Op::Act { ticket: 7, action: Box::new(rollback.refusal()) });
    let snapshot = Action::Snapshot { name: "a".into(), created: 0 };
    meta.apply(Position(2), &Op::Act { ticket: 8, action: Box::new(snapshot) });
    assert!(meta.has_refused(7, 0, &rollback) && meta.has_refused(6, 0, &rollback));
    assert!(!meta.has_refused(9, 1, &rollback));
    assert!(!meta.has_refused(6, 0, &Action::Rollback { name: "b".into() }));
    assert_eq!(meta.vet(9, 1, &rollback), Ok(Verdict::Append));
}
