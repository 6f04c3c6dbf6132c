//! Folding and the census against a flat model, with a store that keeps the rules of `docs/objects.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use kelpie_front::{CacheMode, Refusal};
use kelpie_inode::*;
use kelpie_types::{BLOCK_SIZE, Block, BlockData, Change, Content, Coverage, DiskId, ObjectId, Position};
use proptest::prelude::*;

const PAGE_BLOCKS: u64 = SLOTS_PER_PAGE as u64 * 1024;

fn run<T>(future: impl Future<Output = T>) -> T {
    let mut future = std::pin::pin!(future);
    loop {
        if let Poll::Ready(value) = future.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            return value;
        }
    }
}

#[derive(Default)]
struct Store(BTreeMap<ObjectId, (Coverage, Vec<Block>)>);

impl Store {
    fn merge(&mut self, change: &Change) {
        let (coverage, blocks) = self.0.entry(change.object).or_default();
        coverage.merge(&change.coverage);
        assert!(coverage.is_whole(), "write-back left a gap in {}", change.object);
        for new in &change.blocks {
            blocks.retain(|old| old.index != new.index || old.position <= new.floor);
            blocks.push(new.clone());
        }
    }

    fn seen(&self, object: ObjectId, version: Position, index: u16) -> Option<&Block> {
        let (coverage, blocks) = self.0.get(&object)?;
        let blocks = || blocks.iter().filter(|block| block.index == index);
        let is_gone = blocks().any(|block| block.position > version && block.floor < version);
        let newest = blocks().filter(|block| block.position <= version).max_by_key(|block| block.position);
        newest.filter(|_| !is_gone && coverage.version() >= version)
    }

    fn read(&self, object: ObjectId, version: Position, index: u16) -> Option<BlockData> {
        let Content::Data(data) = &self.seen(object, version, index)?.content else { return None };
        Some(data.clone()).filter(|data| data.is_intact(object, index))
    }

    fn inode_blocks(&self, id: ObjectId) -> Vec<BlockData> {
        (0..).map_while(|index| self.read(id, id.birth, index)).collect()
    }

    fn layers(&self, root: Option<ObjectId>) -> Vec<Layer> {
        let root = root.map(|root| run(self.root(root)).unwrap()).unwrap_or_default();
        root.pages().iter().flat_map(|page| run(self.page(page)).unwrap().layers().to_vec()).collect()
    }

    fn image(&self, root: Option<ObjectId>) -> Image {
        let mut image = Image::new();
        for Layer { object, version, blocks } in self.layers(root) {
            for index in blocks.iter() {
                let data = self.read(object, version, index).expect("a mapped block is stored");
                let block = u64::from(object.slot.0) * 1024 + u64::from(index);
                assert_eq!(image.insert(block, data.bytes), None, "two layers have block {block}");
            }
        }
        image
    }

    /// Frees what the writer would after this fold.
    fn sweep(&mut self, folded: &Folded, as_of: Position) {
        let census = Census { meta: &folded.meta, as_of, pages: &*self };
        let mut suspects = folded.suspects.clone();
        for &root in &folded.retired {
            suspects.push(Suspect::whole(root));
            for page in run(census.pages_released_by(root)).unwrap() {
                suspects.extend(run(census.released_with(&page)).unwrap());
            }
        }
        for (object, pins) in run(census.pins(&suspects)).unwrap() {
            let pinned = pins.iter().flat_map(|pin| pin.blocks.iter().map(|index| (pin.version, index)));
            let kept: Vec<_> =
                pinned.map(|(version, index)| self.seen(object, version, index).unwrap().clone()).collect();
            if pins.is_empty() {
                self.0.remove(&object);
            } else {
                let blocks = self.0.get_mut(&object).unwrap().1.iter_mut();
                blocks.filter(|block| !kept.contains(block)).for_each(|b| b.content = Content::Discarded);
            }
        }
    }

    fn assert_no_garbage(&self, meta: &Meta, as_of: Position) {
        let named = run(Census { meta, as_of, pages: self }.named()).unwrap();
        let is_own = |object: &&ObjectId| object.disk == meta.disk;
        assert!(self.0.keys().filter(is_own).eq(named.keys().filter(is_own)), "objects and names differ");
        let mut needed = BTreeSet::new();
        for Layer { object, version, blocks } in meta.roots().flat_map(|root| self.layers(Some(root))) {
            needed
                .extend(blocks.iter().map(|i| (object, i, self.seen(object, version, i).unwrap().position)));
        }
        for (&object, (_, blocks)) in self.0.iter().filter(|(id, _)| is_own(id) && !id.slot.is_inode()) {
            for block in blocks.iter().filter(|block| block.content != Content::Discarded) {
                assert!(needed.contains(&(object, block.index, block.position)), "{object} keeps garbage");
            }
        }
    }
}

impl Pages for Store {
    async fn root(&self, id: ObjectId) -> Result<Rc<Root>, Unreadable> {
        stored::decode(&self.inode_blocks(id)).map(Rc::new).ok_or(Unreadable(id))
    }

    async fn page(&self, page: &PageRef) -> Result<Rc<Page>, Unreadable> {
        stored::decode(&self.inode_blocks(page.id)).map(Rc::new).ok_or(Unreadable(page.id))
    }
}

type Image = BTreeMap<u64, Bytes>;

#[derive(Clone, Debug)]
enum Event {
    Write(Range<u64>),
    Trim(Range<u64>),
    Act(Action),
    Checkpoint,
}

fn events() -> impl Strategy<Value = Vec<Event>> {
    // A few blocks on either side of a slot's edge and of a page's.
    let block = || (prop::sample::select(&[1021, PAGE_BLOCKS - 3]), 0..6u64).prop_map(|(at, on)| at + on);
    let name = || "[abc]";
    let event = prop_oneof![
        12 => (block(), 1..4u64).prop_map(|(at, count)| Event::Write(at..at + count)),
        3 => (block(), block()).prop_map(|(a, b)| Event::Trim(a.min(b)..a.max(b) + 1)),
        4 => name().prop_map(|name| Event::Act(Action::Snapshot { name, created: 0 })),
        3 => name().prop_map(|name| Event::Act(Action::DeleteSnapshot { name })),
        2 => name().prop_map(|name| Event::Act(Action::Rollback { name })),
        4 => Just(Event::Checkpoint),
    ];
    prop::collection::vec(event, 0..50)
}

/// Plays the events, checking every checkpoint. Returns the last, and what each snapshot should show.
fn play(
    store: &mut Store,
    mut base: Meta,
    mut live: Image,
    events: &[Event],
) -> (Meta, BTreeMap<Position, Image>) {
    let (mut head, mut tail, mut position) = (base.clone(), Vec::new(), Position::ZERO);
    let mut frozen: BTreeMap<Position, Image> = BTreeMap::new();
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
            Event::Checkpoint => {
                let folded = run(fold(&base, &std::mem::take(&mut tail), store)).unwrap();
                folded.data.iter().chain(&folded.inode).for_each(|change| store.merge(change));
                store.sweep(&folded, position);
                base = folded.meta;
                assert_eq!(base, head);
                assert!(store.image(base.root) == live, "the live disk differs");
                for snapshot in &base.snapshots {
                    assert!(store.image(snapshot.root) == frozen[&snapshot.position], "a snapshot differs");
                }
                store.assert_no_garbage(&base, position);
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
    Meta::new(DiskId(256), 1 << 30, CacheMode::Writethrough)
}

proptest! {
    #[test]
    fn a_disk_and_its_clone_match_a_flat_model_and_keep_no_garbage(first in events(), second in events()) {
        let mut store = Store::default();
        let (parent, frozen) = play(&mut store, blank(), Image::new(), &first);
        if let Some(snapshot) = parent.snapshots.first() {
            let image = &frozen[&snapshot.position];
            let clone = Meta::clone_of(DiskId(512), parent.cache, parent.disk, snapshot);
            play(&mut store, clone, image.clone(), &second);
            prop_assert!(store.image(snapshot.root) == *image);
        }
    }

    #[test]
    fn where_folds_stop_changes_no_id_version_or_page(events in events()) {
        let outcome = |events: &[Event]| {
            let mut store = Store::default();
            let (meta, _) = play(&mut store, blank(), Image::new(), events);
            let inode: Vec<_> = store.0.into_iter().filter(|(id, _)| id.slot.is_inode()).collect();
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
