//! One commit in the making: planning callers' jobs into it. `commit.rs` writes it.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use futures::future::join_all;
use kelpie_types::{Block, Content, Coverage, ObjectId, Set};

use crate::breath::Breath;
use crate::entry::{self, Entry};
use crate::map::{self, Map, Wanted};
use crate::pages::{Full, MIB, Run};
use crate::place::Placing;
use crate::promote::Sources;
use crate::record::Record;
use crate::root::Root;
use crate::rules::{self, Difference, Incoming};
use crate::shared::{Amend, Amendment, Merge, Shared};
use crate::space::{Allocator, Order, Promise};
use crate::{CopyInfo, ReadError, Space, WriteError};

/// How many whole maps are loaded side by side. It bounds the memory that they take beyond the cache.
pub const WINDOW: usize = 16;
/// Most merges need only a leaf or two of theirs.
const MERGE_WINDOW: usize = 64;
/// A large map's new leaves go to the drive whenever this many pages are waiting.
const SPILL_PAGES: usize = MIB as usize;

pub struct Batch<'a> {
    pub shared: &'a Shared,
    pub allocator: &'a Allocator,
    pub records: Vec<u8>,
    /// The copies that this batch has restated, cleaned or removed.
    pub handled: Set<ObjectId>,
    pub breath: Breath,
    /// Whether it removes a copy, and so may use the last of the log's room.
    pub buries: bool,
    /// Whether leaves were to be written, and found no room.
    pub flush_failed: bool,
    /// Staged copies that it leaves empty, or has copied from, to be removed once all of it is durable.
    pub emptied: Vec<ObjectId>,
    /// The region of spare pages from which it carries a pass on. Committing advances it.
    pub next_region: Option<u64>,
    /// For pages that nothing names yet, and for those that something does.
    pub writes: Vec<(u64, Bytes)>,
    pub overwrites: Vec<(u64, Bytes)>,
    /// How many of the first kind have been written ahead of the commit, and what came of that.
    spilled: usize,
    pub spill_outcome: Result<(), Full>,
    pub taken: Vec<Run>,
    pub freed: Vec<Run>,
    /// The pages that it may still take.
    promise: Promise<'a>,
}

/// What a batch needs of one map.
pub struct Need<W, O> {
    pub object: ObjectId,
    pub leaves: W,
    /// The entries for this index alone may come instead of their leaf.
    pub only: Option<u16>,
    /// Which entries it needs besides the newest of each index, and the damaged. A large map comes without the rest.
    pub older: O,
}

/// All that a batch brings for one copy. Both lists are sorted by index.
#[derive(Default)]
pub struct United {
    pub object: ObjectId,
    coverage: Coverage,
    /// From write-back.
    pub blocks: Vec<Incoming>,
    /// From other copies.
    fills: Vec<Incoming>,
}

/// What is to become of one copy.
pub struct Plan {
    pub info: CopyInfo,
    pub is_new: bool,
    pub difference: Difference,
}

impl Plan {
    /// `None` if nothing would change.
    fn new(old: Option<CopyInfo>, mut info: CopyInfo, map: &Map, difference: Difference) -> Option<Self> {
        let is_new = old.is_none();
        let changes =
            !difference.edits.is_empty() || info != old.unwrap_or_else(|| CopyInfo::empty(info.object));
        info.damaged = difference.leaves_damage(map, info.damaged);
        changes.then_some(Self { info, is_new, difference })
    }
}

impl<'a> Batch<'a> {
    pub fn new(shared: &'a Shared, allocator: &'a Allocator) -> Self {
        Self {
            shared,
            allocator,
            records: Vec::new(),
            handled: Set::default(),
            breath: Breath::default(),
            buries: false,
            flush_failed: false,
            emptied: Vec::new(),
            next_region: None,
            writes: Vec::new(),
            overwrites: Vec::new(),
            spilled: 0,
            spill_outcome: Ok(()),
            taken: Vec::new(),
            freed: Vec::new(),
            promise: Promise::none(allocator),
        }
    }

    /// Makes sure that it can take `pages` more, if there is room.
    pub async fn promise(&mut self, pages: u64, space: Space) -> bool {
        self.allocator.promise(pages, space).await.map(|more| self.promise.add(more)).is_some()
    }

    /// Refuses the merges that there is no room for.
    pub async fn admit(&mut self, merges: Vec<Merge>, log_has_room: bool) -> Vec<Merge> {
        let mut admitted = Vec::new();
        for merge in merges {
            let blocks = merge.changes.iter().flat_map(|change| &change.blocks);
            let pages = blocks.filter(|block| matches!(block.content, Content::Data(_))).count() as u64;
            // Discards free more than they take.
            let may_log = log_has_room || merge.space == Space::Reserve || pages == 0;
            if may_log && (pages == 0 || self.promise(pages, merge.space).await) {
                admitted.push(merge);
            } else {
                merge.reply.send(Err(WriteError::Full)).ok();
            }
        }
        admitted
    }

    /// Finds promised pages for `contents`.
    pub async fn write(&mut self, contents: Vec<Bytes>, order: Order) -> Vec<u64> {
        let mut pages = Vec::with_capacity(contents.len());
        while pages.len() < contents.len() {
            let run = self.promise.take((contents.len() - pages.len()) as u64, order);
            run.append_to(&mut self.taken);
            pages.extend(run.pages());
            self.breath.spend(1_000).await;
        }
        self.writes.extend(pages.iter().copied().zip(contents));
        pages
    }

    /// Writes the fresh pages now if there are many, so that their bytes needn't be kept. The commit syncs them.
    pub async fn spill(&mut self) {
        if self.writes.len() >= SPILL_PAGES {
            self.writes.sort_unstable_by_key(|&(page, _)| page);
            self.spill_outcome = self.spill_outcome.and(self.shared.data.write(&self.writes).await);
            self.spilled += self.writes.drain(..).count();
        }
    }

    pub fn fresh_pages(&self) -> usize {
        self.spilled + self.writes.len()
    }

    pub fn free(&mut self, page: u64) {
        Run { start: page, length: 1 }.append_to(&mut self.freed);
    }

    pub fn free_leaves(&mut self, root: Root) {
        root.listings()
            .filter_map(|listing| listing.leaf())
            .flat_map(|leaf| leaf.pages)
            .for_each(|page| self.free(page));
    }

    /// A rough measure of the work in it.
    pub fn weight(&self) -> usize {
        self.records.len() + 1024 * self.fresh_pages() + 16 * self.freed.len()
    }

    /// The wanted leaves of some maps, with all their entries.
    pub async fn load(&mut self, wanted: impl Iterator<Item = (ObjectId, impl Wanted)>) -> Vec<Option<Map>> {
        let need = |(object, leaves)| Need { object, leaves, only: None, older: |_: &Entry| true };
        self.load_as_needed(wanted.map(need)).await
    }

    /// What it takes to plan changes to some maps. A damaged copy's has all its leaves, to tell whether it stays damaged.
    pub async fn load_to_plan(
        &mut self,
        needs: impl Iterator<Item = Need<impl Wanted, impl Fn(&Entry) -> bool>>,
    ) -> Vec<Option<Map>> {
        let shared = self.shared;
        let widened = needs.map(|Need { object, leaves, only, older }| {
            let is_damaged = shared.index.borrow().damaged.contains(&object);
            let leaves = move |leaf: &Range<u16>| is_damaged || leaves(leaf);
            Need { object, leaves, only: only.filter(|_| !is_damaged), older }
        });
        self.load_as_needed(widened).await
    }

    async fn load_as_needed(
        &mut self,
        needs: impl Iterator<Item = Need<impl Wanted, impl Fn(&Entry) -> bool>>,
    ) -> Vec<Option<Map>> {
        let (shared, mut maps, mut missing) = (self.shared, Vec::new(), Vec::new());
        for need in needs {
            let map = shared.cached_map(need.object, &need.leaves);
            if map.is_none() && shared.index.borrow().root(need.object).is_some() {
                missing.push((maps.len(), need));
            }
            maps.push(map);
            self.breath.spend(2_000).await;
        }
        let (large, small): (Vec<_>, Vec<_>) = missing
            .into_iter()
            .partition(|(_, need)| shared.parts(need.object).len() > 1 && need.only.is_none());
        let loads = small.iter().map(async |(_, need)| {
            if let Some(index) = need.only
                && let Some(map) = shared.entries_uncached(need.object, index).await
            {
                return Some(map);
            }
            // Boxed, so that the usual miss's future doesn't carry it.
            Box::pin(shared.map_for_writer(need.object, &need.leaves)).await
        });
        small.iter().zip(join_all(loads).await).for_each(|(&(at, _), map)| maps[at] = map);
        for window in large.chunks(WINDOW) {
            let loads =
                window.iter().map(|(_, need)| shared.abridged_map(need.object, &need.leaves, &need.older));
            window.iter().zip(join_all(loads).await).for_each(|(&(at, _), map)| maps[at] = map);
        }
        maps
    }

    /// Plans merges whose pages have been promised. It takes the changes out of them.
    pub async fn merge(&mut self, merges: &mut [Merge], sources: Sources) {
        let (mut united, mut placing) = (self.unite(merges).await, Placing::default());
        for window in united.chunks_mut(MERGE_WINDOW) {
            let wanted = window.iter().map(|United { object, blocks, fills, .. }| {
                let (for_blocks, for_fills) =
                    (map::any_of(blocks, |it| it.index), map::any_of(fills, |it| it.index));
                let only = (blocks.len() == 1 && fills.is_empty()).then(|| blocks[0].index);
                let leaves = move |leaf: &Range<u16>| for_blocks(leaf) || for_fills(leaf);
                let older = |entry: &Entry| may_replace(blocks, entry) || may_replace(fills, entry);
                Need { object: *object, leaves, only, older }
            });
            let maps = self.load_to_plan(wanted).await;
            self.copy_short_promotions(window, &maps, &sources).await;
            for (United { object, coverage, blocks, fills }, map) in window.iter_mut().zip(maps) {
                let (old, mut blocks) = (self.shared.index.borrow().info(*object), std::mem::take(blocks));
                if self.shared.index.borrow().doomed.contains(object) {
                    continue;
                }
                if old.is_some() && map.is_none() {
                    self.shared.watches.interrupt(*object);
                    continue;
                }
                let mut new = old.clone().unwrap_or_else(|| CopyInfo::empty(*object));
                let (map, has_fills) = (map.unwrap_or_else(Map::empty), !fills.is_empty());
                if has_fills {
                    blocks.extend(rules::fill::cut(&map, &new.coverage, std::mem::take(fills)));
                    blocks.sort_by_key(|block| block.index);
                }
                new.coverage.merge(coverage);
                let staged = |block: &Block| sources.entry(*object, block.index, &block.content);
                let difference = rules::merge(&map, &blocks, has_fills, staged, &mut placing.arrivals);
                self.breath.spend(2_000 + 100 * blocks.len()).await;
                if let Some(plan) = Plan::new(old, new, &map, difference) {
                    self.place(plan, &map, &mut placing).await;
                }
            }
        }
        let plans = self.place_the_rest(placing).await;
        self.empty_sources(sources, &plans).await;
        for plan in plans {
            self.breath.spend(1_000 + 50 * plan.difference.edits.len()).await;
            self.record(plan);
        }
    }

    async fn unite(&mut self, merges: &mut [Merge]) -> Vec<United> {
        let mut united: BTreeMap<ObjectId, United> = BTreeMap::new();
        for merge in merges {
            let mut sums = &merge.local_checksums[..];
            for (change, watch) in std::mem::take(&mut merge.changes).into_iter().zip(&merge.watches) {
                let own = sums.split_off(..change.blocks.len()).expect("there is one for each block");
                if !watch.is_interrupted() {
                    let object = change.object;
                    let all = united.entry(object).or_insert_with(|| United { object, ..United::default() });
                    all.coverage.merge(&change.coverage);
                    let blocks = if merge.is_fill { &mut all.fills } else { &mut all.blocks };
                    let incoming = |(block, &local_checksum)| Incoming { block, local_checksum };
                    blocks.extend(change.blocks.into_iter().zip(own).map(incoming));
                }
                self.breath.spend(300).await;
            }
        }
        for blocks in united.values_mut().flat_map(|it| [&mut it.blocks, &mut it.fills]) {
            blocks.sort_by_key(|block| block.index);
            self.breath.spend(10 * blocks.len()).await;
        }
        united.into_values().collect()
    }

    /// Plans amendments, each to a different copy, and returns their answers.
    pub async fn amend(&mut self, amends: &[Amend]) -> Vec<Result<u64, ReadError>> {
        let mut answers = Vec::new();
        for window in amends.chunks(WINDOW) {
            let needs = window.iter().map(|Amend { watch, amendment, .. }| Need {
                object: watch.object,
                leaves: map::overlapping(amendment.indices()),
                only: None,
                older: |entry: &Entry| amendment.needs(entry),
            });
            let maps = self.load_to_plan(needs).await;
            for (amend, map) in window.iter().zip(maps) {
                answers.push(self.amend_one(amend, map).await);
            }
        }
        answers
    }

    async fn amend_one(&mut self, amend: &Amend, map: Option<Map>) -> Result<u64, ReadError> {
        let old = self.shared.index.borrow().info(amend.watch.object);
        let (old, map) = old.zip(map).filter(|_| !amend.watch.is_interrupted()).ok_or(ReadError::Unknown)?;
        let difference = match &amend.amendment {
            Amendment::Retain(retain) => retain.apply(&map, old.coverage.version(), &mut self.breath).await,
            Amendment::Judge(read) => rules::judge(&map, read),
            Amendment::RuleOut(evidence) => evidence.apply(&map),
        };
        let freed = difference.count_emptied();
        if let Some(plan) = Plan::new(Some(old.clone()), old, &map, difference) {
            self.record(plan);
        }
        Ok(freed)
    }

    /// Logs a plan all of whose edits have their pages.
    pub fn record(&mut self, Plan { info, is_new, difference }: Plan) {
        difference.unpaged().for_each(|old| self.free(old.page));
        let mut bytes = Vec::with_capacity(32 + 16 * difference.edits.len());
        if is_new {
            bytes.extend(crate::root::EMPTY);
        }
        if !difference.edits.is_empty() {
            entry::encode(&difference.edits, &mut bytes);
        }
        let record =
            if is_new { Record::State { info, root: &bytes } } else { Record::Delta { info, edits: &bytes } };
        record.append_to(&mut self.records);
    }
}

/// Whether the entry lies above the floor of one of `blocks`, which are sorted by index. No merge looks at the others.
fn may_replace(blocks: &[Incoming], entry: &Entry) -> bool {
    let from_its_index = &blocks[blocks.partition_point(|block| block.index < entry.index)..];
    from_its_index
        .iter()
        .take_while(|block| block.index == entry.index)
        .any(|block| block.floor < entry.position)
}
