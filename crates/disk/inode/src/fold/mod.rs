//! From a checkpoint and the records after it to the next checkpoint.
//!
//! Every id and version comes from a record's position, record by record. So the result doesn't depend
//! on where earlier folds stopped, and a successor that repeats a half-done one agrees with it.

mod draft;
mod nodes;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;

use draft::{Effects, PageDraft, Source, Write};
use futures::{StreamExt, stream};
use kelpie_types::{BLOCK_SIZE, Change, Map, ObjectId, Position, Slot};
use nodes::Nodes;

use crate::page::{blocks_of_page, page_of};
use crate::{
    Action, Directory, Inode, Meta, Op, Page, Pages, Retired, Span, Step, Suspect, Unreadable, slot_runs,
};

/// How far a fold looks ahead for the pages that it will need.
const RECORDS_PER_RUN: usize = 1024;
const PAGE_READS_AT_ONCE: usize = 16;
/// What any later ones have left is for the audits to find.
const ABANDONED_FOLDS_MAX: usize = 4;

/// What must be stored before `meta` may be committed as a checkpoint, and what to look at afterwards.
pub struct Folded {
    pub meta: Meta,
    /// In log order for each object. Staged blocks whose bytes weren't to hand are references, to be loaded.
    pub data: Vec<Rc<Change>>,
    pub inode: Vec<Rc<Change>>,
    pub pages: Map<ObjectId, Page>,
    pub directories: Map<ObjectId, Rc<Directory>>,
    /// Objects that the live inode needs less of than it did.
    pub suspects: Vec<Suspect>,
    /// The inodes that were given up whole.
    pub retired: Vec<Retired>,
    /// How many blocks objects have gained, less those that they have lost and no snapshot can have.
    pub room_taken: i64,
}

/// Lets other tasks run about every 100 µs. Work is counted in steps of under a microsecond, such as a checksum.
#[derive(Default)]
pub(crate) struct YieldBudget(usize);

impl YieldBudget {
    pub async fn spend(&mut self, work: usize) {
        self.0 += work;
        if self.0 >= 128 {
            self.0 = 0;
            kelpie_env::yield_now().await;
        }
    }
}

impl Action {
    /// Whether its fold turns the live inode's patches into pages.
    pub fn stores_inode(&self) -> bool {
        self.takes_snapshot() || matches!(self, Self::Flattened | Self::StoreInode)
    }
}

struct Folder<'a, P> {
    meta: Meta,
    nodes: Nodes<'a, P>,
    /// The pages that have been edited since the last call of `close`. No snapshot lies among those edits.
    drafts: BTreeMap<Slot, PageDraft<'a>>,
    data: Vec<Rc<Change>>,
    suspects: Vec<Suspect>,
    retired: Vec<Retired>,
    room_taken: i64,
    budget: YieldBudget,
}

pub async fn fold(base: &Meta, steps: &[Step], pages: &impl Pages) -> Result<Folded, Unreadable> {
    let mut folded = fold_once(base, steps, pages).await?;
    // Writers before a branch may have stored part of these records, or torn it, and nobody will finish that.
    let branches = steps.iter().enumerate().filter(|(_, step)| step.branch().is_some());
    for (before, _) in branches.take(ABANDONED_FOLDS_MAX) {
        let abandoned = Box::pin(fold_once(base, &steps[..before], pages)).await?;
        let objects: BTreeSet<_> =
            abandoned.data.iter().chain(&abandoned.inode).map(|it| it.object).collect();
        folded.suspects.extend(objects.into_iter().map(Suspect::whole));
    }
    Ok(folded)
}

async fn fold_once(base: &Meta, steps: &[Step], pages: &impl Pages) -> Result<Folded, Unreadable> {
    let mut folder = Folder {
        meta: base.ready_for(steps),
        nodes: Nodes::new(pages),
        drafts: BTreeMap::new(),
        data: Vec::new(),
        suspects: Vec::new(),
        retired: Vec::new(),
        room_taken: 0,
        budget: YieldBudget::default(),
    };
    let mut last = Position::ZERO;
    // A command may change which pages the records after it need.
    let ends_run = |step: &Step| step.op.action().is_some();
    for run in steps.chunks(RECORDS_PER_RUN).flat_map(|some| some.split_inclusive(ends_run)) {
        folder.open_pages_written_by(run).await?;
        for step in run {
            assert!(
                std::mem::replace(&mut last, step.position) < step.position,
                "records are folded in log order"
            );
            match (step.blocks(), &step.op) {
                (Some(blocks), Op::Zero { .. }) => folder.trim(step.position, blocks).await?,
                (Some(blocks), _) => folder.write(step, blocks),
                (None, _) => {
                    folder.command(step).await?;
                    continue;
                }
            }
            folder.meta.apply(step.position, &step.op);
            folder.budget.spend(1).await;
        }
    }
    folder.close().await;
    let Folder {
        meta,
        nodes: Nodes { changes: inode, pages, directories, .. },
        data,
        suspects,
        retired,
        room_taken,
        ..
    } = folder;
    let is_possible = steps.last().is_none_or(|last| meta.is_possible_at(last.position));
    assert!(is_possible, "the records of {} lead to an impossible state", meta.disk);
    Ok(Folded { meta, data, inode, pages, directories, suspects, retired, room_taken })
}

impl<'a, P: Pages> Folder<'a, P> {
    async fn command(&mut self, step: &Step) -> Result<(), Unreadable> {
        /// A command looks through the snapshots, and this many cost about as much as a block.
        const SNAPSHOTS_PER_BLOCK: usize = 32;
        let action = step.op.action();
        let ends_live_inode = action.is_some_and(Action::ends_live_inode);
        let stores = action.is_some_and(Action::stores_inode);
        let freezes = matches!(action, Some(Action::Freeze | Action::Salvaged { .. }));
        if ends_live_inode || stores || freezes {
            self.close().await;
        }
        if stores {
            self.store().await?;
        }
        if ends_live_inode {
            let span = Span { after: self.meta.ancestry.since, until: step.position };
            self.retired.push(Retired { inode: std::mem::take(&mut self.meta.inode), span });
        }
        let ended = self.meta.apply(step.position, &step.op);
        self.retired.extend(ended.iter().map(|snapshot| Retired {
            inode: Inode::stored(snapshot.root),
            span: Span { after: snapshot.ancestry.since, until: snapshot.position },
        }));
        if ends_live_inode || stores {
            self.meta.inode = Inode::stored(self.meta.root);
        }
        self.budget.spend(1 + self.meta.snapshots.len() / SNAPSHOTS_PER_BLOCK).await;
        Ok(())
    }

    /// Its pages are open.
    fn write(&mut self, step: &'a Step, blocks: Range<u64>) {
        let mut offset = 0;
        for (slot, indices) in slot_runs(blocks) {
            let source = match step.op {
                Op::Staged { origin, ref fingerprints, .. } if step.body.is_empty() => {
                    Source::Staged(origin, &fingerprints[offset / BLOCK_SIZE..])
                }
                Op::Shed { .. } => unreachable!("a write is recalled before it is folded"),
                _ => Source::Bytes { body: &step.body, offset },
            };
            offset += indices.len() * BLOCK_SIZE;
            let page = self.drafts.get_mut(&page_of(slot)).expect("the page was opened");
            page.push(slot, Write { indices, position: step.position, floor: self.meta.floor(), source });
        }
    }

    /// A trim can span terabytes, so it visits only the pages and slots that have something.
    async fn trim(&mut self, position: Position, blocks: Range<u64>) -> Result<(), Unreadable> {
        let last = blocks.end.max(blocks.start + 1) - 1;
        let numbers = page_of(Slot::of_block(blocks.start))..=page_of(Slot::of_block(last));
        self.open(self.meta.inode.page_numbers(&self.nodes, numbers.clone()).await?).await?;
        let floor = self.meta.floor();
        for (&number, page) in self.drafts.range_mut(numbers) {
            let Range { start, end } = blocks_of_page(number);
            for (slot, indices) in slot_runs(blocks.start.max(start)..blocks.end.min(end)) {
                page.push(slot, Write { indices, position, floor, source: Source::Zeros });
                self.budget.spend(1).await;
            }
        }
        Ok(())
    }

    async fn open_pages_written_by(&mut self, steps: &[Step]) -> Result<(), Unreadable> {
        let mut numbers = BTreeSet::new();
        for some in steps.chunks(8) {
            let writes = some.iter().filter(|step| !matches!(step.op, Op::Zero { .. }));
            numbers
                .extend(writes.filter_map(Step::blocks).flat_map(slot_runs).map(|(slot, _)| page_of(slot)));
            self.budget.spend(1).await;
        }
        self.open(numbers).await
    }

    /// Makes a draft of each of these pages that has none. Those that aren't cached are read several at a time.
    async fn open(&mut self, numbers: impl IntoIterator<Item = Slot>) -> Result<(), Unreadable> {
        let numbers: Vec<_> =
            numbers.into_iter().filter(|number| !self.drafts.contains_key(number)).collect();
        let inode = &self.meta.inode;
        let reads = stream::iter(numbers).map(|number| inode.stored_page(&self.nodes, number));
        let mut reads = reads.buffered(PAGE_READS_AT_ONCE);
        while let Some(read) = reads.next().await {
            let (child, page) = read?;
            let (number, length) = (page.number(), child.map_or(1, |child| child.length));
            self.drafts.insert(number, PageDraft::new(page, length, inode.patch(number)));
            self.budget.spend(2).await;
        }
        Ok(())
    }

    /// Turns the drafts into changes to objects, and into the live inode's patches.
    async fn close(&mut self) {
        let Some(last_write) = self.meta.root.map(|root| root.birth).filter(|_| !self.drafts.is_empty())
        else {
            return;
        };
        let (mut inode, mut effects) = (std::mem::take(&mut self.meta.inode), Effects::default());
        let mut old = std::mem::take(&mut inode.patches).into_iter().peekable();
        for (number, draft) in std::mem::take(&mut self.drafts) {
            inode.patches.extend(std::iter::from_fn(|| old.next_if(|patch| patch.number() < number)));
            let was_patched = old.next_if(|patch| patch.number() == number).is_some();
            let length = u64::from(draft.stored_length);
            inode.patched_blocks = inode.patched_blocks.saturating_sub(if was_patched { length } else { 0 });
            let patch = draft.close(&self.meta, &mut effects, &mut self.budget).await;
            if !patch.is_empty() {
                inode.patched_blocks = inode.patched_blocks.saturating_add(length);
                inode.patches.push(patch);
            }
        }
        inode.patches.extend(old);
        inode.growth.add(effects.growth.mapped, effects.growth.inherited);
        self.meta.inode = inode;
        self.data.append(&mut effects.data);
        self.room_taken += effects.room_taken;
        let span = Span { after: self.meta.ancestry.since, until: last_write };
        self.suspects.extend(effects.shrunk.into_iter().map(|object| Suspect { object, span }));
    }

    /// Turns the patches into stored pages, so that the live root can be named from outside.
    async fn store(&mut self) -> Result<(), Unreadable> {
        let Some(root) = self.meta.root.filter(|_| !self.meta.is_inode_stored()) else { return Ok(()) };
        let replaced = self.nodes.store(&self.meta.inode, root, &mut self.budget).await?;
        let span = Span { after: self.meta.ancestry.since, until: root.birth };
        let unshared = replaced.into_iter().filter(|id| id.disk == root.disk && id.birth > span.after);
        self.suspects.extend(unshared.map(|object| Suspect { object, span }));
        Ok(())
    }
}
