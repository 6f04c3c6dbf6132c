//! The chores that ride along in batches: burying removed copies, and restating live ones so that
//! deltas leave memory and the log can be trimmed.

use bytes::Bytes;
use futures::future::join_all;
use kelpie_types::{BLOCK_SIZE, ObjectId, crc32c};

use crate::Space;
use crate::batch::{Batch, WINDOW};
use crate::log::Mark;
use crate::map::{self, Entry};
use crate::pages::{PAGE, Run};
use crate::record::{Base, Record, State};
use crate::shared::Shared;

/// The memory for deltas. Vectors' slack can double it.
const DELTA_BYTES_MAX: usize = 6 << 20;
/// More deltas than this would make a map slow to load.
const DELTA_BYTES_PER_COPY_MAX: usize = 32 << 10;
/// How many state records are fetched at a time. Neighbours by id are mostly neighbours in the log.
const STRIDE: usize = 128;
/// A base is encoded in lists of this many entries, so that the work can pause between them.
const LIST_MAX: usize = 4096;

/// One pass through all copies, after which the log before `cutoff` isn't needed.
#[derive(Clone, Copy)]
pub struct Pass {
    pub cutoff: Mark,
    /// The next copy to look at, until all are done.
    pub next: Option<ObjectId>,
}

impl Pass {
    /// Starts one if the log is flawed, or has enough dead weight to pay for it.
    pub async fn due(shared: &Shared) -> Option<Self> {
        let (end, live) = (shared.log.mark(), shared.index.borrow().state_bytes);
        let slack = (shared.gauge.used.get() * PAGE / 128).clamp(512 << 10, 128 << 20);
        // Dead records slow a restart down. Padding only takes room, so more of it is put up with.
        let due = end.record_bytes > live + live / 3 + slack.min(16 << 20)
            || shared.log.extent().length * PAGE > 4 * live + slack
            || shared.log.is_flawed();
        // Every copy that is logged before the cutoff must be in the index by now.
        let _appending = if due { shared.appending.lock().await } else { return None };
        Some(Self { cutoff: shared.log.mark(), next: Some(ObjectId::default()) })
    }
}

pub fn has_too_many_deltas(shared: &Shared) -> bool {
    shared.index.borrow().delta_bytes > DELTA_BYTES_MAX
}

impl Batch<'_> {
    /// Logs the removal of doomed copies and frees their pages, until the batch weighs `limit`.
    pub async fn bury(&mut self, objects: &[ObjectId], limit: usize) {
        let shared = self.shared;
        // Merges wait for each fetch, and every staged write leaves a copy to bury.
        for stride in objects.chunks(STRIDE) {
            let mut states = self.fetch(stride).await;
            while !states.is_empty() {
                let window: Vec<_> = states.drain(..states.len().min(WINDOW)).collect();
                let maps = window.iter().map(async |(_, state)| shared.map_of(state.as_ref()?).await);
                let maps = join_all(maps).await;
                for ((object, state), map) in window.into_iter().zip(maps) {
                    // Only the map names its pages. If that is lost, so are they.
                    let map = map.or_else(|| shared.maps.cached(object)).unwrap_or_default();
                    for entry in map.iter().filter(|entry| entry.kind.has_page()) {
                        self.free(Run { start: entry.page, length: 1 });
                    }
                    self.free_base(state.and_then(|state| state.base));
                    Record::Removed(object).append_to(&mut self.records);
                    self.buries = true;
                    self.breath.spend(2_000 + 10 * map.len()).await;
                }
                if self.weight() >= limit {
                    // Their records are still needed, so a pass mustn't skip them.
                    for (object, _) in states {
                        self.handled.remove(&object);
                    }
                    return;
                }
            }
        }
    }

    /// The state records of those of `objects` that exist and haven't been handled yet.
    async fn fetch(&mut self, objects: &[ObjectId]) -> Vec<(ObjectId, Option<State>)> {
        let shared = self.shared;
        let located = objects.iter().filter_map(|&object| Some((object, shared.location(object)?)));
        let (objects, locations): (Vec<_>, Vec<_>) =
            located.filter(|&(object, _)| self.handled.insert(object)).unzip();
        let states = shared.states_for_writer(&objects, &locations).await;
        objects.into_iter().zip(states).collect()
    }

    fn free_base(&mut self, base: Option<Base>) {
        base.into_iter().flat_map(|base| base.mirrors).flatten().for_each(|run| self.free(run));
    }

    /// Restates those of `objects` whose deltas have grown long.
    pub async fn relieve_hot(&mut self, objects: impl Iterator<Item = ObjectId>) {
        let is_hot = |object: &ObjectId| {
            self.shared.index.borrow().deltas.get(object).is_some_and(|d| d.len() > DELTA_BYTES_PER_COPY_MAX)
        };
        let hot: Vec<_> = objects.filter(is_hot).collect();
        for window in hot.chunks(WINDOW) {
            self.restate(window).await;
        }
    }

    /// Restates copies in turn, from `next` on, until the deltas fit their memory again.
    pub async fn relieve_memory(&mut self, next: &mut ObjectId) {
        let mut excess = self.shared.index.borrow().delta_bytes.saturating_sub(DELTA_BYTES_MAX);
        while excess > 0 {
            let mut window = Vec::new();
            {
                let index = self.shared.index.borrow();
                let mut rest = index.deltas.range(*next..);
                for (&object, deltas) in rest.by_ref().take(WINDOW) {
                    window.push(object);
                    excess = excess.saturating_sub(deltas.len() + 64);
                }
                *next = rest.next().map_or(ObjectId::default(), |(&object, _)| object);
            }
            self.restate(&window).await;
        }
    }

    /// Carries a pass on, until it ends or the batch weighs `limit`.
    pub async fn advance(&mut self, pass: &mut Pass, limit: usize) {
        while let Some(from) = pass.next.filter(|_| self.weight() < limit) {
            let mut old = Vec::new();
            {
                let index = self.shared.index.borrow();
                let mut rows = index.table.iter_from(from);
                let stride = rows.by_ref().take(STRIDE);
                old.extend(
                    stride.filter(|row| row.state().pages().start < pass.cutoff.page).map(|row| row.object()),
                );
                pass.next = rows.next().map(|row| row.object());
            }
            self.restate(&old).await;
            self.breath.spend(20 * STRIDE).await;
        }
        self.restates_spare = pass.next.is_none();
    }

    /// Logs a new state record for each copy, as it was before this batch.
    pub async fn restate(&mut self, objects: &[ObjectId]) {
        let (shared, inline_max, mut large) = (self.shared, self.inline_max(), Vec::new());
        for (object, state) in self.fetch(objects).await {
            let Some(mut state) = state else {
                shared.forget(object);
                continue;
            };
            let is_flawed = shared.flawed.borrow_mut().remove(&object);
            let mut whole = {
                let index = shared.index.borrow();
                state.info = index.describe(index.table.get(object).expect("only the writer drops rows"));
                index.deltas.get(&object).cloned().unwrap_or_default()
            };
            whole.splice(..0, state.edits.iter().copied());
            if whole.len() <= inline_max && !is_flawed {
                Record::State(State { edits: whole.into(), ..state }).append_to(&mut self.records);
            } else {
                large.push((state, whole));
            }
            self.breath.spend(2_000).await;
        }
        while !large.is_empty() {
            let window: Vec<_> = large.drain(..large.len().min(WINDOW)).collect();
            let maps = join_all(window.iter().map(|(state, _)| shared.map_of(state))).await;
            for ((state, whole), map) in window.into_iter().zip(maps) {
                let rewritten = match map {
                    Some(map) => self.rewrite(&map, inline_max).await,
                    None => None,
                };
                let state = match rewritten {
                    Some((base, edits)) => {
                        self.free_base(state.base);
                        State { info: state.info, base, edits }
                    }
                    // With no room for a base, a long record will do.
                    None => State { edits: whole.into(), ..state },
                };
                Record::State(state).append_to(&mut self.records);
            }
        }
    }

    /// Stores a map afresh: as edits if it is small, else as a base if there is room.
    async fn rewrite(&mut self, map: &[Entry], inline_max: usize) -> Option<(Option<Base>, Bytes)> {
        let mut bytes = Vec::with_capacity(map::ENTRY_BYTES * map.len());
        for list in map.chunks(LIST_MAX) {
            map::encode(list, &mut bytes);
            self.breath.spend(20 * list.len()).await;
        }
        if bytes.len() <= inline_max {
            return Some((None, bytes.into()));
        }
        let (length, checksum, pages) = (bytes.len(), crc32c(&bytes), bytes.len().div_ceil(BLOCK_SIZE));
        if !self.promise(2 * pages as u64, Space::Normal).await {
            return None;
        }
        bytes.resize(pages * BLOCK_SIZE, 0);
        let bytes = Bytes::from(bytes);
        let mirrors = [(); 2].map(|()| {
            let mut runs = Vec::new();
            for page in bytes.chunks(BLOCK_SIZE) {
                Run { start: self.place(bytes.slice_ref(page)), length: 1 }.append_to(&mut runs);
            }
            runs
        });
        Some((Some(Base { mirrors, length, checksum }), Bytes::new()))
    }
}
