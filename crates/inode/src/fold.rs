//! From a checkpoint and the records after it to the next checkpoint.
//!
//! Every id and version comes from a record's position, record by record. So the result doesn't depend
//! on where earlier folds stopped, and a successor that repeats a half-done one agrees with it.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use kelpie_env::sabotage::{Rule, broken};
use kelpie_types::{
    BLOCK_SIZE, BLOCKS_PER_OBJECT, Block, BlockData, BlockMask, Change, Content, Coverage, Map, ObjectId,
    Position, Slot,
};

use crate::page::page_of;
use crate::{
    Action, Layer, Meta, Op, Page, PageRef, Pages, Root, Step, Suspect, Unreadable, slot_runs, stored,
};

/// How many blocks are folded between chances for other tasks to run.
const BLOCKS_PER_TURN: u64 = 256;
/// A command looks through the snapshots, and this many cost about as much as a block.
const SNAPSHOTS_PER_BLOCK: u64 = 64;

/// What must be stored before `meta` may be committed as a checkpoint, and what to look at afterwards.
pub struct Folded {
    pub meta: Meta,
    /// In log order for each object. Staged blocks whose bytes weren't to hand are references, to be loaded.
    pub data: Vec<Rc<Change>>,
    pub inode: Vec<Rc<Change>>,
    pub pages: Map<ObjectId, Rc<Page>>,
    pub roots: Map<ObjectId, Rc<Root>>,
    /// Objects that the live inode needs less of than it did.
    pub suspects: Vec<Suspect>,
    /// The roots of inodes that were given up whole.
    pub retired: Vec<ObjectId>,
}

/// The blocks written to one object since the inode was last sealed. No snapshot lies among them.
struct Pending {
    from: Position,
    to: Position,
    blocks: BTreeMap<u16, Written>,
}

/// The newest write to one index.
struct Written {
    position: Position,
    floor: Position,
    source: Source,
}

impl Pending {
    fn into_change(self, object: ObjectId) -> Change {
        let blocks = self.blocks.into_iter().map(|(index, Written { position, floor, source })| {
            let content = match source {
                Source::Bytes(bytes) => Content::Data(BlockData::new(object, index, bytes)),
                Source::Staged(birth) => Content::Staged { birth, checksum: 0 },
                Source::Zeros => Content::Discarded,
            };
            Block { index, position, floor, content }
        });
        Change { object, coverage: Coverage::span(self.from, self.to), blocks: blocks.collect() }
    }
}

/// What some blocks are to hold.
#[derive(Clone)]
enum Source {
    Bytes(Bytes),
    /// What the staged object with this birth does.
    Staged(Position),
    Zeros,
}

impl Source {
    /// What the `nth` of the blocks is to hold.
    fn block(&self, nth: u16) -> Self {
        let start = usize::from(nth) * BLOCK_SIZE;
        match self {
            Self::Bytes(bytes) => Self::Bytes(bytes.slice(start..start + BLOCK_SIZE)),
            other => other.clone(),
        }
    }
}

/// A page that is being edited.
struct Draft {
    page: Page,
    /// The position that last changed it, or zero. It will be stored with that as its birth.
    changed: Position,
}

struct Folder<'a, P> {
    pages: &'a P,
    out: Folded,
    /// Whether the live inode has been opened for editing since it was last sealed.
    is_open: bool,
    /// If so, the root that it had then, and the pages of that.
    old_root: Option<ObjectId>,
    refs: BTreeMap<Slot, PageRef>,
    drafts: BTreeMap<Slot, Draft>,
    pending: BTreeMap<ObjectId, Pending>,
}

pub async fn fold(base: &Meta, steps: &[Step], pages: &impl Pages) -> Result<Folded, Unreadable> {
    assert!(steps.is_sorted_by(|one, next| one.position < next.position), "records are folded in log order");
    let out = Folded {
        meta: base.clone(),
        data: Vec::new(),
        inode: Vec::new(),
        pages: Map::default(),
        roots: Map::default(),
        suspects: Vec::new(),
        retired: Vec::new(),
    };
    let mut folder = Folder {
        pages,
        out,
        is_open: false,
        old_root: None,
        refs: BTreeMap::new(),
        drafts: BTreeMap::new(),
        pending: BTreeMap::new(),
    };
    let mut work = 0;
    for step in steps {
        if let Some(blocks) = step.blocks() {
            work += (blocks.end - blocks.start).min(BLOCKS_PER_TURN) + 1;
            folder.open().await?;
            match step.op {
                Op::Zero { .. } => folder.trim(step.position, blocks).await?,
                _ => folder.write(step, blocks).await?,
            }
            folder.out.meta.apply(step.position, &step.op);
        } else {
            work += 1 + folder.out.meta.snapshots.len() as u64 / SNAPSHOTS_PER_BLOCK;
            folder.act(step).await;
        }
        if work >= BLOCKS_PER_TURN {
            work = 0;
            kelpie_env::yield_now().await;
        }
    }
    folder.seal().await;
    let Folded { meta, data, inode, .. } = &folder.out;
    let is_possible = steps.last().is_none_or(|last| meta.is_possible_at(last.position));
    assert!(is_possible, "the records of {} lead to an impossible state", meta.disk);
    let changes_only_its_own = data.iter().chain(inode).all(|change| change.object.disk == meta.disk);
    assert!(changes_only_its_own, "{} would write to an ancestor's object", meta.disk);
    Ok(folder.out)
}

impl<P: Pages> Folder<'_, P> {
    async fn act(&mut self, step: &Step) {
        let action = step.op.action();
        let ends_live_inode = matches!(action, Some(Action::Rollback { .. } | Action::Delete { .. }));
        let names_live_root = matches!(action, Some(Action::Snapshot { .. } | Action::Flattened));
        let freezes = matches!(action, Some(Action::Freeze | Action::Salvaged));
        if ends_live_inode || names_live_root || freezes {
            self.seal().await;
        }
        let meta = &mut self.out.meta;
        self.out.retired.extend(meta.root.filter(|_| ends_live_inode));
        let may_end_snapshots = matches!(
            action,
            Some(Action::DeleteSnapshot { .. } | Action::Delete { .. } | Action::Release { .. })
        );
        let at_risk = meta.snapshots.iter().take_while(|_| may_end_snapshots);
        let before: Vec<_> = at_risk.map(|snapshot| (snapshot.position, snapshot.root)).collect();
        meta.apply(step.position, &step.op);
        let is_gone =
            |position| meta.snapshots.binary_search_by_key(&position, |snapshot| snapshot.position).is_err();
        let gone = before.into_iter().filter(|&(position, _)| is_gone(position));
        self.out.retired.extend(gone.filter_map(|(_, root)| root));
    }

    async fn write(&mut self, step: &Step, blocks: Range<u64>) -> Result<(), Unreadable> {
        let mut body = step.body.clone();
        for (slot, indices) in slot_runs(blocks) {
            self.load_page(page_of(slot)).await?;
            let source = match step.op {
                Op::Staged { birth, .. } if body.is_empty() => Source::Staged(birth),
                _ => Source::Bytes(body.split_to(indices.len() * BLOCK_SIZE)),
            };
            self.edit(step.position, slot, indices, source);
        }
        Ok(())
    }

    /// A trim can span terabytes, so it visits only the pages and slots that have something.
    async fn trim(&mut self, position: Position, blocks: Range<u64>) -> Result<(), Unreadable> {
        let last = blocks.end.max(blocks.start + 1) - 1;
        let span = page_of(Slot::of_block(blocks.start))..=page_of(Slot::of_block(last));
        let stored = self.refs.range(span.clone()).map(|(&number, _)| number);
        let mut numbers: Vec<_> = stored.chain(self.drafts.range(span).map(|(&number, _)| number)).collect();
        numbers.sort();
        numbers.dedup();
        for number in numbers {
            self.load_page(number).await?;
            let mut slots: Vec<_> =
                self.drafts[&number].page.layers().iter().map(|layer| layer.object.slot).collect();
            slots.dedup();
            for slot in slots {
                let start = slot.block(0);
                let within = blocks.start.max(start)..blocks.end.min(start + BLOCKS_PER_OBJECT as u64);
                slot_runs(within)
                    .for_each(|(slot, indices)| self.edit(position, slot, indices, Source::Zeros));
            }
        }
        Ok(())
    }

    /// Writes or trims some blocks of one slot. The page is loaded.
    fn edit(&mut self, position: Position, slot: Slot, indices: Range<u16>, source: Source) {
        let writes = !matches!(source, Source::Zeros);
        let (meta, touched) = (&self.out.meta, BlockMask::of_range(indices.clone()));
        assert!(meta.floor() < position, "{position} of {} would replace blocks of a snapshot", meta.disk);
        let Draft { page, changed } = self.drafts.get_mut(&page_of(slot)).expect("the page was loaded");
        let mut span = page.span_of(slot);
        if writes && !page.0[span.clone()].iter().any(|layer| meta.is_writable(layer.object)) {
            let object = ObjectId { disk: meta.disk, slot, birth: position };
            page.0.insert(span.end, Layer { object, version: Position::ZERO, blocks: BlockMask::default() });
            span.end += 1;
        }
        for at in span.rev() {
            let layer = &mut page.0[at];
            let is_writable = meta.is_writable(layer.object);
            let mut affected = touched.clone();
            if is_writable && writes {
                layer.blocks.add(&touched);
            } else {
                affected.intersect(&layer.blocks);
                layer.blocks.subtract(&touched);
            }
            if affected.is_empty() {
                continue;
            }
            *changed = position;
            if layer.object.disk == meta.disk && (!is_writable || layer.blocks.is_empty()) {
                self.out.suspects.push(Suspect::whole(layer.object));
            }
            if layer.blocks.is_empty() {
                self.pending.remove(&layer.object);
                page.0.remove(at);
            } else if is_writable {
                let from = std::mem::replace(&mut layer.version, position);
                let pending = self.pending.entry(layer.object).or_insert(Pending {
                    from,
                    to: from,
                    blocks: BTreeMap::new(),
                });
                pending.to = position;
                for index in affected.iter() {
                    let source = source.block(index - indices.start);
                    pending.blocks.insert(index, Written { position, floor: meta.floor(), source });
                }
            }
        }
    }

    async fn open(&mut self) -> Result<(), Unreadable> {
        if !self.is_open {
            let id = self.out.meta.root;
            let root = match id.map(|id| (id, self.out.roots.get(&id))) {
                Some((_, Some(sealed))) => sealed.clone(),
                Some((id, None)) => self.pages.root(id).await?,
                None => Rc::default(),
            };
            self.refs = root.pages().iter().map(|page| (page.id.slot, *page)).collect();
            (self.is_open, self.old_root) = (true, id);
        }
        Ok(())
    }

    async fn load_page(&mut self, number: Slot) -> Result<(), Unreadable> {
        if let Entry::Vacant(vacant) = self.drafts.entry(number) {
            let page = match self.refs.get(&number).map(|page| (page, self.out.pages.get(&page.id))) {
                Some((_, Some(sealed))) => sealed.clone(),
                Some((page, None)) => self.pages.page(page).await?,
                None => Rc::default(),
            };
            vacant.insert(Draft { page: Rc::unwrap_or_clone(page), changed: Position::ZERO });
        }
        Ok(())
    }

    /// Turns the edits so far into objects, so that the live root can be named from outside.
    async fn seal(&mut self) {
        let was_open = std::mem::take(&mut self.is_open);
        let Some(new_root) = self.out.meta.root.filter(|_| was_open) else { return };
        assert_ne!(Some(new_root), self.old_root, "a stored root is never overwritten");
        let mut work = 0;
        for (object, pending) in std::mem::take(&mut self.pending) {
            work += pending.blocks.len() as u64;
            self.out.data.push(Rc::new(pending.into_change(object)));
            if work >= BLOCKS_PER_TURN {
                work = 0;
                kelpie_env::yield_now().await;
            }
        }

        let disk = self.out.meta.disk;
        let mut replaced: Vec<_> = self.old_root.into_iter().collect();
        for (number, Draft { mut page, changed }) in std::mem::take(&mut self.drafts) {
            if changed == Position::ZERO {
                continue;
            }
            if broken(Rule::StaleInodeRange) {
                write_stale_range(&mut page, changed);
            }
            replaced.extend(self.refs.remove(&number).map(|old| old.id));
            if !page.0.is_empty() {
                self.store_page(ObjectId { disk, slot: number, birth: changed }, page);
            }
        }
        let root = Root(std::mem::take(&mut self.refs).into_values().collect());
        self.out.inode.push(Rc::new(stored::change(new_root, &root)));
        self.out.roots.insert(new_root, Rc::new(root));
        self.out.suspects.extend(replaced.into_iter().filter(|id| id.disk == disk).map(Suspect::whole));
    }

    fn store_page(&mut self, id: ObjectId, page: Page) {
        assert!(page.is_possible(), "page {id} is out of order, or maps a block twice");
        let change = stored::change(id, &page);
        let count = |layer: &Layer| layer.blocks.len() as u32;
        let mapped = page.0.iter().map(count).sum();
        let own = page.0.iter().filter(|layer| layer.object.disk == id.disk).map(count).sum();
        self.refs.insert(id.slot, PageRef { id, length: change.blocks.len() as u16, mapped, own });
        self.out.inode.push(Rc::new(change));
        self.out.pages.insert(id, Rc::new(page));
    }
}

/// Sheepdog's bug, on purpose: the last request writes its neighbours' entries too, from an image
/// taken before they were filled in.
fn write_stale_range(page: &mut Page, last: Position) {
    let Some(slot) = page.0.iter().find(|layer| layer.version == last).map(|layer| layer.object.slot) else {
        return;
    };
    let is_recent = |layer: &Layer| layer.object.birth.0 + 256 > last.0;
    page.0.retain(|layer| layer.object.slot.0.abs_diff(slot.0) != 1 || !is_recent(layer));
}
