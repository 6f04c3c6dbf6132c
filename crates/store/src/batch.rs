//! One commit in the making: planning callers' jobs into it, writing it, and showing it.

use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::Bytes;
use futures::future::{join, join_all};
use kelpie_env::sabotage::{Rule, broken};
use kelpie_types::{Block, Content, Coverage, ObjectId, Set};
use tokio::sync::MutexGuard;

use crate::breath::Breath;
use crate::cache::BlockMap;
use crate::map::{self, Entry, Kind};
use crate::pages::{Full, Run};
use crate::promote::Sources;
use crate::record::{Record, State};
use crate::rules::{self, Arrival, Difference, INCOMING};
use crate::shared::{Amend, Amendment, Merge, Shared};
use crate::space::{Allocator, PUNCHES_MAX, Promise};
use crate::{CopyInfo, ReadError, Space, WriteError};

/// How many maps are loaded side by side. It bounds the memory that they take beyond the cache.
pub const WINDOW: usize = 16;
/// Without this, a drive that something else has filled could never be emptied.
const LOG_BYTES_FOR_REMOVALS: usize = 128 << 10;

pub struct Batch<'a> {
    pub shared: &'a Shared,
    pub allocator: &'a Allocator,
    /// The pages that it may still take.
    promise: Promise<'a>,
    /// Whether it logs all the spare pages, as the last batch of a pass must.
    pub restates_spare: bool,
    pub records: Vec<u8>,
    /// The copies that this batch has restated or removed.
    pub handled: Set<ObjectId>,
    pub breath: Breath,
    /// Whether it removes a copy, and so may use the last of the log's room.
    pub buries: bool,
    /// Staged copies that it leaves empty, to be removed afterwards.
    pub emptied: Vec<ObjectId>,
    writes: Vec<(u64, Bytes)>,
    freed: Vec<Run>,
}

/// What is to become of one copy.
struct Plan {
    info: CopyInfo,
    is_new: bool,
    difference: Difference,
}

impl Plan {
    /// `None` if nothing would change.
    fn new(old: Option<CopyInfo>, mut info: CopyInfo, map: &[Entry], difference: Difference) -> Option<Self> {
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
            promise: Promise::none(allocator),
            restates_spare: false,
            records: Vec::new(),
            handled: Set::default(),
            breath: Breath::default(),
            buries: false,
            emptied: Vec::new(),
            writes: Vec::new(),
            freed: Vec::new(),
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

    /// Finds one of the promised pages for `bytes`.
    pub fn place(&mut self, bytes: Bytes) -> u64 {
        let page = self.promise.take();
        self.writes.push((page, bytes));
        page
    }

    pub fn free(&mut self, run: Run) {
        run.append_to(&mut self.freed);
    }

    /// A rough measure of the work in it.
    pub fn weight(&self) -> usize {
        self.records.len() + 1024 * self.writes.len() + 16 * self.freed.len()
    }

    /// The most edits, in bytes, that a state record should hold. A restart reads all of them.
    pub fn inline_max(&self) -> usize {
        ((256 << 20) / (self.shared.index.borrow().visible as usize + 1)).clamp(96, 2048)
    }

    /// Plans merges whose pages have been promised. It takes the changes out of them.
    pub async fn merge(&mut self, merges: &mut [Merge], sources: Sources) {
        let mut united: BTreeMap<ObjectId, (Coverage, Vec<Block>)> = BTreeMap::new();
        for merge in merges {
            for (mut change, watch) in std::mem::take(&mut merge.changes).into_iter().zip(&merge.watches) {
                if !watch.is_interrupted() {
                    let (coverage, blocks) = united.entry(change.object).or_default();
                    coverage.merge(&change.coverage);
                    blocks.append(&mut change.blocks);
                }
                self.breath.spend(300).await;
            }
        }
        let mut united: Vec<_> = united.into_iter().collect();
        let (mut plans, mut arrivals) = (Vec::new(), Vec::new());
        for window in united.chunks_mut(WINDOW) {
            let maps = self.load(window.iter().map(|(object, _)| *object)).await;
            for ((object, (coverage, blocks)), map) in window.iter_mut().zip(maps) {
                let blocks = std::mem::take(blocks);
                self.breath.spend(4_000 + 400 * blocks.len()).await;
                plans.extend(self.merge_one(*object, coverage, blocks, map, &sources, &mut arrivals));
            }
        }
        let pages = self.place_arrivals(arrivals).await;
        if !sources.is_empty() {
            let edits = plans.iter().flat_map(|plan| &plan.difference.edits);
            self.empty_sources(
                sources,
                &edits.filter(|edit| edit.kind == Kind::Data).map(|edit| edit.page).collect(),
            );
        }
        for mut plan in plans {
            for edit in plan.difference.edits.iter_mut().filter(|edit| edit.page & INCOMING != 0) {
                edit.page = pages[(edit.page & !INCOMING) as usize];
            }
            self.breath.spend(1_000 + 50 * plan.difference.edits.len()).await;
            self.record(plan);
        }
    }

    /// Gives each a page. Blocks that die together are put together, so that they leave a long run for a
    /// later write, and those that last are out of its way.
    async fn place_arrivals(&mut self, mut arrivals: Vec<Arrival>) -> Vec<u64> {
        let mut order: Vec<usize> = (0..arrivals.len()).collect();
        order.sort_by_key(|&at| arrivals[at].lifetime);
        let mut pages = vec![0; arrivals.len()];
        for at in order {
            pages[at] = self.place(std::mem::take(&mut arrivals[at].bytes));
            self.breath.spend(100).await;
        }
        pages
    }

    pub async fn load(&self, objects: impl Iterator<Item = ObjectId>) -> Vec<Option<BlockMap>> {
        let mut maps: Vec<_> = objects.map(|object| (object, self.shared.maps.cached(object))).collect();
        let missing = maps.iter_mut().filter(|(_, map)| map.is_none());
        join_all(missing.map(async |(object, map)| *map = self.shared.map_for_writer(*object).await)).await;
        maps.into_iter().map(|(_, map)| map).collect()
    }

    fn merge_one(
        &self,
        object: ObjectId,
        coverage: &Coverage,
        mut blocks: Vec<Block>,
        map: Option<BlockMap>,
        sources: &Sources,
        arrivals: &mut Vec<Arrival>,
    ) -> Option<Plan> {
        let index = self.shared.index.borrow();
        if index.doomed.contains(&object) {
            return None;
        }
        let old = if map.is_some() { index.info(object) } else { None };
        let mut new = old.clone().unwrap_or_else(|| CopyInfo::empty(object));
        new.coverage.merge(coverage);
        let map = map.as_ref().map_or(&[][..], |map| map);
        blocks.sort_by_key(|block| block.index);
        let staged = |block: &Block| sources.entry(object, block.index, &block.content);
        Plan::new(old, new, map, rules::merge(map, &blocks, staged, arrivals))
    }

    /// Plans amendments, each to a different copy, and returns their answers.
    pub async fn amend(&mut self, amends: &[Amend]) -> Vec<Result<u64, ReadError>> {
        let mut answers = Vec::new();
        for window in amends.chunks(WINDOW) {
            let maps = self.load(window.iter().map(|amend| amend.watch.object)).await;
            for (amend, map) in window.iter().zip(maps) {
                let entries = map.as_ref().map_or(0, |map| map.len());
                answers.push(self.amend_one(amend, map));
                self.breath.spend(2_000 + 50 * entries).await;
            }
        }
        answers
    }

    fn amend_one(&mut self, amend: &Amend, map: Option<BlockMap>) -> Result<u64, ReadError> {
        let old = self.shared.index.borrow().info(amend.watch.object);
        let (old, map) = old.zip(map).filter(|_| !amend.watch.is_interrupted()).ok_or(ReadError::Unknown)?;
        let difference = match &amend.amendment {
            Amendment::Retain { after, as_of, pins } => {
                rules::retain(&map, old.coverage.version(), *after, *as_of, pins)
            }
            Amendment::Judge(read) => rules::judge(&map, read),
        };
        let freed = difference.count_emptied(&map);
        if let Some(plan) = Plan::new(Some(old.clone()), old, &map, difference) {
            self.record(plan);
        }
        Ok(freed)
    }

    pub fn record_change(&mut self, info: CopyInfo, difference: Difference) {
        self.record(Plan { info, is_new: false, difference });
    }

    fn record(&mut self, Plan { info: new, is_new, difference }: Plan) {
        difference.freed.iter().for_each(|&start| self.free(Run { start, length: 1 }));
        let mut edits = Vec::with_capacity(16 * difference.edits.len());
        if !difference.edits.is_empty() {
            map::encode(&difference.edits, &mut edits);
        }
        if is_new && edits.len() <= self.inline_max() {
            Record::State(State { info: new, base: None, edits: edits.into() }).append_to(&mut self.records);
            return;
        }
        if is_new {
            Record::State(State { info: CopyInfo::empty(new.object), base: None, edits: Bytes::new() })
                .append_to(&mut self.records);
        }
        Record::Delta { info: new, edits: edits.into() }.append_to(&mut self.records);
    }

    /// Makes the batch durable and then visible, or else changes nothing. The blocks go first.
    pub async fn commit(mut self) -> Result<(), Full> {
        let (shared, taken, about_copies) = (self.shared, self.taken(), self.records.len());
        let sync = !broken(Rule::SkipStoreSync);
        // Holes too must be durable before the log forgets that their pages took room.
        let punched = self.allocator.take_punched();
        let mut outcome = shared.data.write(&self.writes).await;
        if sync {
            shared.data.sync().await;
        }
        let appending = shared.appending.lock().await;
        if outcome.is_ok() {
            outcome = self.seal(&taken, &punched).await;
        }
        if outcome.is_err() {
            self.allocator.abandoned(&taken, punched);
            return outcome;
        }
        let address = shared.log.append(&self.records, sync).await;
        self.allocator.committed(&taken, &self.freed);
        shared.is_unverified.set(false);
        drop(appending);
        show(shared, address, &self.records[..about_copies]).await;
        self.allocator.release(self.freed);
        Ok(())
    }

    /// Like [`commit`](Self::commit), with the blocks and the records on their way together. The batch must
    /// begin with [`Record::Unverified`], and no other commit may follow until this has returned.
    pub async fn commit_in_one_round(mut self, _appending: &MutexGuard<'_, ()>) -> Result<(), Full> {
        let (shared, taken, about_copies) = (self.shared, self.taken(), self.records.len());
        let sync = !broken(Rule::SkipStoreSync);
        if let Err(full) = self.seal(&taken, &[]).await {
            self.allocator.abandoned(&taken, Vec::new());
            return Err(full);
        }
        let blocks = shared.data.write_durably(&self.writes);
        let (address, written) = join(shared.log.append(&self.records, sync), blocks).await;
        self.allocator.committed(&taken, &self.freed);
        if written.is_err() {
            self.undo(taken).await;
            return written;
        }
        shared.is_unverified.set(true);
        show(shared, address, &self.records[..about_copies]).await;
        self.allocator.release(self.freed);
        Ok(())
    }

    /// Cancels the commit just logged, which made new copies, because its blocks found the drive full. They can
    /// where a crash has kept a hole from the log. It fits in the room that is kept for removals.
    async fn undo(&self, taken: Vec<Run>) {
        let mut records = Vec::new();
        for (record, _) in Record::parse(0, &self.records).flatten() {
            if let Record::State(state) = record {
                Record::Removed(state.info.object).append_to(&mut records);
            }
        }
        self.allocator.seal(&mut records, &[], &taken, &[]).await;
        self.shared.log.append(&records, true).await;
        self.allocator.committed(&[], &taken);
        self.allocator.release(taken);
    }

    fn taken(&self) -> Vec<Run> {
        let mut taken = Vec::new();
        self.writes.iter().for_each(|&(start, _)| Run { start, length: 1 }.append_to(&mut taken));
        taken
    }

    async fn seal(&mut self, taken: &[Run], punched: &[Run]) -> Result<(), Full> {
        let (length, kept_back) = (self.records.len(), if self.buries { 0 } else { LOG_BYTES_FOR_REMOVALS });
        loop {
            if self.restates_spare {
                self.allocator.restate(&mut self.records).await;
            }
            self.allocator.seal(&mut self.records, taken, &self.freed, punched).await;
            if self.shared.log.make_room(self.records.len() + kept_back).await.is_ok() {
                return Ok(());
            }
            // Without the log nothing can be freed, so it comes before the pages that are kept back.
            if !self.allocator.shed_down_to(0, PUNCHES_MAX).await {
                return Err(Full);
            }
            self.records.truncate(length);
        }
    }
}

/// Applies durable records to memory.
async fn show(shared: &Shared, address: u64, records: &[u8]) {
    let mut breath = Breath::default();
    for parsed in Record::parse(address, records) {
        let (record, location) = parsed.expect("the writer encoded them");
        let mut is_half_made = false;
        match &record {
            Record::State(State { info, edits, .. }) if shared.location(info.object).is_none() => {
                shared.maps.insert(info.object, Rc::default());
                shared.maps.edit(info.object, edits);
                is_half_made = edits.is_empty() && info.coverage.spans().is_empty();
            }
            Record::Delta { info, edits } => shared.maps.edit(info.object, edits),
            Record::Removed(object) => {
                shared.maps.evict(*object);
                shared.unreadable.borrow_mut().remove(object);
            }
            _ => {}
        }
        shared.index.borrow_mut().apply(record, location);
        // Nobody may see a new copy without the delta that follows it.
        if !is_half_made {
            breath.spend(4_000 + 15 * location.length as usize).await;
        }
    }
}
