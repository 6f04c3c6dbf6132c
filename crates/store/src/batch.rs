//! One commit in the making: planning callers' jobs into it, writing it, and showing it.

use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::Bytes;
use futures::future::join_all;
use kelpie_env::sabotage::{Rule, broken};
use kelpie_types::{Block, Coverage, ObjectId, Set};

use crate::breath::Breath;
use crate::cache::BlockMap;
use crate::map::{self, Entry, Kind};
use crate::pages::{Full, Run};
use crate::promote::Sources;
use crate::record::{Record, State};
use crate::rules::{self, Arrival, Difference, INCOMING};
use crate::shared::{Amend, Amendment, Merge, Shared};
use crate::space::{Allocator, PUNCHES_MAX};
use crate::{CopyInfo, ReadError};

/// How many maps are loaded side by side. It bounds the memory that they take beyond the cache.
pub const WINDOW: usize = 16;
/// Without this, a drive that something else has filled could never be emptied.
const LOG_BYTES_FOR_REMOVALS: usize = 128 << 10;

pub struct Batch<'a> {
    pub shared: &'a Shared,
    pub allocator: &'a mut Allocator,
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
    pub fn new(shared: &'a Shared, allocator: &'a mut Allocator) -> Self {
        Self {
            shared,
            allocator,
            records: Vec::new(),
            handled: Set::default(),
            breath: Breath::default(),
            buries: false,
            emptied: Vec::new(),
            writes: Vec::new(),
            freed: Vec::new(),
        }
    }

    /// Finds one of the promised pages for `bytes`.
    pub fn place(&mut self, bytes: Bytes) -> u64 {
        let page = self.allocator.take();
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
                self.breath.spend(4_000 + 300 * blocks.len()).await;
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
        let staged_page = |block: &Block| sources.page(object, block.index, &block.content);
        Plan::new(old, new, map, rules::merge(map, &blocks, staged_page, arrivals))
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

    /// Makes the batch durable and then visible, or else changes nothing.
    pub async fn commit(mut self) -> Result<(), Full> {
        let mut taken = Vec::new();
        self.writes.iter().for_each(|&(start, _)| Run { start, length: 1 }.append_to(&mut taken));
        let about_copies = self.records.len();
        let mut outcome = self.seal(&taken).await;
        if outcome.is_ok() {
            outcome = self.shared.data.write(&self.writes).await;
        }
        if outcome.is_err() {
            self.allocator.abandoned(&taken);
            return outcome;
        }
        // Holes too must be durable before the log forgets that their pages took room.
        let sync = !broken(Rule::SkipStoreSync);
        if sync {
            self.shared.data.sync().await;
        }
        let address = self.shared.log.append(&self.records, sync).await;
        show(self.shared, address, &self.records[..about_copies]).await;
        self.allocator.committed(&taken, self.freed);
        Ok(())
    }

    async fn seal(&mut self, taken: &[Run]) -> Result<(), Full> {
        let (length, kept_back) = (self.records.len(), if self.buries { 0 } else { LOG_BYTES_FOR_REMOVALS });
        loop {
            self.allocator.seal(&mut self.records, taken, &self.freed).await;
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
