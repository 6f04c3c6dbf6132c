//! Finding data pages for new blocks, and giving back those of old ones.
//!
//! A page is *used*, *spare* (free, but still taking room on the drive) or a *hole*. Holes below the
//! frontier are never written again, so nothing needs to remember them: the file system is the real
//! allocator, and memory holds only the spare pages, which are bounded.
//!
//! Each write takes the shortest spare run that it fits in, so long runs are left for long writes. When
//! those run out, fresh pages are taken from the frontier, until an eighth of the store is spare.

mod shed;

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use kelpie_env::Instant;
pub use shed::PUNCHES_MAX;
use tokio::sync::{Mutex, MutexGuard};

use crate::Space;
use crate::background::ROOM_FACTOR;
use crate::breath::Breath;
use crate::gauge::{KEPT_BACK, Reading};
use crate::pages::{Full, MIB, Run};
use crate::record::{Record, Totals};
use crate::shared::Shared;
use crate::spare::Spare;

const DEMAND_HALF_LIFE: Duration = Duration::from_secs(60);
/// However small the store, a busy one may keep this many spare pages. Staged writes come and go in them.
const WORKING_ROOM_MAX: u64 = 64 * MIB;
/// Growing the file stops every write to it: on tmpfs, for most of a millisecond a MiB.
const GROWTH_STEP_MAX: u64 = 2 * MIB;
/// A busy store grows ahead of its writes until it has this many spare pages in long runs.
const SURGE_MAX: u64 = 32 * MIB;
const RUNS_PER_RECORD: usize = 512;
const REGIONS_PER_COMMIT: usize = 256;
const UNLOGGED_HOLES_MAX: usize = 4096;
/// By then the drive's figure for its free space takes in all that we have done.
const DRIVE_FIGURE_AGE_MAX: Duration = Duration::from_secs(2);

/// Shared by the writer and the staging tasks.
pub struct Allocator {
    shared: Rc<Shared>,
    state: RefCell<State>,
    /// Held while the file is made longer.
    growing: Mutex<()>,
}

#[derive(Default)]
struct State {
    spare: Spare,
    frontier: u64,
    /// Pages that the batches in hand may still take.
    promised: u64,
    /// Those that they have taken, by their promises' numbers. The log still has them as spare.
    in_hand: BTreeMap<u64, Vec<Run>>,
    promises_made: u64,
    /// Freed pages, oldest first, waiting for the reads that may be looking at them.
    limbo: VecDeque<(Reading, Vec<Run>)>,
    /// The log has heard of the pages before this one, and not of these holes.
    logged_frontier: u64,
    punched: Vec<Run>,
    /// The frontier in the commit that is being written.
    sealed_frontier: u64,
    /// Pages written lately, and when that was last halved.
    demand: u64,
    last_halving: Instant,
    last_write: Instant,
    last_correction: Instant,
    next_punch: Instant,
    /// Since when there have been more spare pages than are worth keeping.
    excess_since: Option<Instant>,
}

/// Whether pages that are written together will be read together.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Order {
    Consecutive,
    Any,
}

/// Spare pages that only its holder may take.
pub struct Promise<'a> {
    allocator: &'a Allocator,
    number: u64,
    pages: u64,
}

impl<'a> Promise<'a> {
    pub fn none(allocator: &'a Allocator) -> Self {
        Self::of(0, allocator)
    }

    fn of(pages: u64, allocator: &'a Allocator) -> Self {
        let mut state = allocator.state.borrow_mut();
        state.promised += pages;
        state.promises_made += 1;
        Self { allocator, number: state.promises_made, pages }
    }

    pub fn add(&mut self, mut more: Self) {
        self.pages += std::mem::take(&mut more.pages);
    }

    /// Up to `pages` of them in one run.
    pub fn take(&mut self, pages: u64, order: Order) -> Run {
        let mut state = self.allocator.state.borrow_mut();
        let short_pages = state.spare.pages() - state.spare.long_pages();
        // Few operations are worth long runs, but only while those can be replaced.
        let has_many_scraps = short_pages > self.allocator.worthwhile(&state).max(KEPT_BACK) * 2 / 3;
        let spare = &mut state.spare;
        let run = if order == Order::Any && has_many_scraps {
            spare.pop_scrap(pages)
        } else {
            spare.pop_best_fit(pages)
        };
        let run = run.expect("promised pages are spare");
        state.promised -= run.length;
        run.append_to(state.in_hand.entry(self.number).or_default());
        self.pages -= run.length;
        run
    }
}

impl Drop for Promise<'_> {
    fn drop(&mut self) {
        let mut state = self.allocator.state.borrow_mut();
        state.promised -= self.pages;
        state.in_hand.remove(&self.number);
    }
}

impl Allocator {
    pub fn new(shared: Rc<Shared>, spare: Spare, totals: Totals) -> Self {
        let now = shared.rt.now();
        shared.gauge.used.set(totals.used);
        shared.gauge.note_spare(&spare);
        let state = State {
            spare,
            frontier: totals.frontier,
            logged_frontier: totals.frontier,
            last_halving: now,
            last_write: now,
            last_correction: now,
            ..State::default()
        };
        Self { shared, state: state.into(), growing: Mutex::default() }
    }

    /// How many spare pages are worth having for the sake of long writes, while there are writes.
    fn worthwhile(&self, state: &State) -> u64 {
        let (used, room) = (self.shared.gauge.used.get(), self.shared.gauge.room(Space::Normal));
        let working_room = (2 * state.demand).min(WORKING_ROOM_MAX).min(room / 2);
        working_room.max((used / 8).min(3 * room))
    }

    /// Whether the cleaner can have a long run. Where there are only scraps the file grows, if the drive has
    /// ample room, and no faster than holes are punched in the scraps.
    pub fn can_make_long_run(&self) -> bool {
        let state = self.state.borrow();
        state.spare.long_pages() > 0
            || (self.has_ample_room(&state) && state.spare.pages() <= self.limit(&state))
    }

    pub async fn make_long_run(&self) -> bool {
        let growing = self.growing.lock().await;
        if self.state.borrow().spare.long_pages() == 0 && self.can_make_long_run() {
            let frontier = self.state.borrow().frontier;
            self.grow(&growing, frontier.next_multiple_of(MIB) + MIB - frontier).await;
        }
        self.state.borrow().spare.long_pages() > 0
    }

    fn has_ample_room(&self, state: &State) -> bool {
        self.shared.gauge.room(Space::Normal) > 4 * state.spare.pages()
    }

    /// Sets `pages` aside, if there is room.
    pub async fn promise(&self, pages: u64, space: Space) -> Option<Promise<'_>> {
        if space == Space::Normal && pages > 0 && self.shared.gauge.is_exhausted() {
            return None;
        }
        let kept_back = if space == Space::Normal { KEPT_BACK } else { 0 };
        let missing = || {
            let state = self.state.borrow();
            (state.promised + pages + kept_back).saturating_sub(state.spare.pages())
        };
        let note_write = || {
            if pages > 0 {
                self.state.borrow_mut().last_write = self.shared.rt.now();
            }
        };
        // Pages that are there needn't wait for others' growth. The drive's free space may be different at each look, so
        // this isn't asked again.
        if missing() == 0 && self.ample_growth(pages, 0) == 0 {
            note_write();
            return Some(Promise::of(pages, self));
        }
        let growing = self.growing.lock().await;
        let room = self.shared.gauge.room(space);
        if missing() > room {
            return None;
        }
        note_write();
        let ample = self.ample_growth(pages, missing());
        if ample > missing() {
            self.grow(&growing, ample.min(room)).await;
        }
        // Holes may be punched while this waits.
        while missing() > 0 {
            if missing() > self.shared.gauge.room(space) || !self.grow(&growing, missing()).await {
                return None;
            }
        }
        Some(Promise::of(pages, self))
    }

    /// Grows the file until a surge of staged writes would find long runs, even after `pages` have gone to others.
    /// It leaves a drive alone that is anywhere near full.
    pub async fn grow_ahead(&self, pages: u64) -> Result<(), Full> {
        // An idle store would give it back at once, and logging that would bring it here again.
        if pages == 0 && self.is_idle(&self.state.borrow()) {
            return Ok(());
        }
        let surge = (self.state.borrow().demand / 16).min(SURGE_MAX);
        let has_room = || self.shared.gauge.room(Space::Normal) > ROOM_FACTOR * (surge + pages);
        let is_due = || surge >= MIB && self.ample_growth(surge + pages, 0) > 0 && has_room();
        // Each step waits for the writes in the drive, and holds up the next, so a busy store takes few.
        let step = (surge / 4).max(MIB) / MIB * MIB;
        // What is still lacking after these is left for the next call.
        for _ in (0..=pages / step).take_while(|_| is_due()) {
            let growing = self.growing.lock().await;
            let step = step - self.state.borrow().frontier % MIB;
            self.grow(&growing, step).await.then_some(()).ok_or(Full)?;
            self.shared.work.notify();
        }
        Ok(())
    }

    /// Beyond what is missing, fresh pages are taken so that a batch needn't be written into scraps.
    fn ample_growth(&self, pages: u64, missing: u64) -> u64 {
        let state = self.state.borrow();
        let scattered = (state.promised + pages).saturating_sub(state.spare.long_pages());
        if scattered + missing == 0 {
            return 0;
        }
        let allowed =
            (KEPT_BACK + self.worthwhile(&state)).saturating_sub(state.spare.pages() - state.promised);
        if allowed < MIB || state.spare.memory() >= self.shared.budget().spare {
            return 0;
        }
        let step = (state.demand / 8).clamp(MIB, GROWTH_STEP_MAX);
        // Whole MiBs, so that a run isn't cut short by the end of a region.
        (scattered.max(step).min(allowed) + state.frontier) / MIB * MIB - state.frontier
    }

    /// Two at once would both begin at the frontier, and give out the same pages or cut off each other's.
    async fn grow(&self, _growing: &MutexGuard<'_, ()>, pages: u64) -> bool {
        let run = Run { start: self.state.borrow().frontier, length: pages };
        if self.shared.data.reserve(run).await.is_err() {
            // Part of it may have been taken.
            self.shared.data.drop_from(run.start).await.ok();
            return false;
        }
        let frontier = std::mem::replace(&mut self.state.borrow_mut().frontier, run.end());
        assert_eq!(frontier, run.start, "the store has grown twice at once");
        self.state.borrow_mut().spare.insert(run);
        self.account(-(pages as i64));
        true
    }

    fn account(&self, pages_returned: i64) {
        let mut state = self.state.borrow_mut();
        self.shared.gauge.correct(pages_returned);
        self.shared.gauge.note_spare(&state.spare);
        state.last_correction = self.shared.rt.now();
    }

    /// Logs the spare pages of some regions, so that the log before this commit isn't needed to find them, and
    /// gives the region to go on from. No other batch may be logged before this one.
    pub fn restate(&self, from: u64, commit: &mut Vec<u8>) -> Option<u64> {
        let state = self.state.borrow();
        // These may come to lie in a region that has had its turn. A batch that keeps its pages logs that later.
        let unsettled = state.limbo.iter().map(|(_, runs)| runs).chain(state.in_hand.values());
        Record::Spare(unsettled.flatten().copied().collect()).append_to(commit);
        state.spare.restate(from, REGIONS_PER_COMMIT, commit)
    }

    /// The holes that the log hasn't heard of.
    pub fn take_punched(&self) -> Vec<Run> {
        std::mem::take(&mut self.state.borrow_mut().punched)
    }

    /// Ends a commit with what it does to the data pages.
    pub async fn seal(&self, commit: &mut Vec<u8>, taken: &[Run], freed: &[Run], punched: &[Run]) {
        if count(freed) > self.shared.gauge.used.get() + count(taken) {
            let why =
                "the store's totals disagree with its maps; empty the data folder and the node will rejoin";
            self.shared.rt.halt(why).await
        }
        let grown = {
            let mut state = self.state.borrow_mut();
            state.sealed_frontier = state.frontier;
            Run::between(state.logged_frontier, state.frontier)
        };
        let spare = freed.iter().copied().chain(Some(grown).filter(|grown| grown.length > 0));
        append(commit, Record::Spare, spare).await;
        append(commit, Record::Taken, punched.iter().chain(taken).copied()).await;
        if let Some(cluster) = self.shared.log.cluster() {
            Record::Cluster(cluster).append_to(commit);
        }
        Record::Totals(Totals { frontier: grown.end(), used: self.used_after(taken, freed) })
            .append_to(commit);
    }

    fn used_after(&self, taken: &[Run], freed: &[Run]) -> u64 {
        self.shared.gauge.used.get() + count(taken) - count(freed)
    }

    /// To be called once the sealed commit is durable, and before the next is sealed.
    pub fn committed(&self, taken: &[Run], freed: &[Run]) {
        self.shared.gauge.used.set(self.used_after(taken, freed));
        let mut state = self.state.borrow_mut();
        state.demand += count(taken);
        state.logged_frontier = state.sealed_frontier;
        self.shared.gauge.note_spare(&state.spare);
    }

    /// Takes the pages that a commit has freed, once no map in memory names them.
    pub fn release(&self, freed: Vec<Run>) {
        if !freed.is_empty() {
            self.state.borrow_mut().limbo.push_back((self.shared.gauge.take_reading(), freed));
        }
    }

    /// Takes back the pages and holes of a batch that was never logged.
    pub fn abandoned(&self, taken: &[Run], punched: Vec<Run>) {
        let mut state = self.state.borrow_mut();
        taken.iter().for_each(|&run| state.spare.insert(run));
        state.punched.extend(punched);
    }

    /// Between the writer's batches: makes spare what reads have finished with.
    pub async fn settle(&self) {
        let mut breath = Breath::default();
        let is_unread = |(reading, _): &mut (Reading, _)| Rc::strong_count(reading) == 1;
        let next_unread = || self.state.borrow_mut().limbo.pop_front_if(is_unread);
        while let Some((_, runs)) = next_unread() {
            for run in runs {
                self.state.borrow_mut().spare.insert(run);
                breath.spend(300).await;
            }
        }
        let (mut state, now) = (self.state.borrow_mut(), self.shared.rt.now());
        self.shared.gauge.note_spare(&state.spare);
        let halvings = (now - state.last_halving).as_secs() / DEMAND_HALF_LIFE.as_secs();
        if halvings > 0 {
            state.demand >>= halvings.min(63);
            state.last_halving = now;
        }
        if now - state.last_correction > DRIVE_FIGURE_AGE_MAX {
            self.shared.gauge.trust_drive();
        }
    }

    pub fn has_news(&self) -> bool {
        let state = self.state.borrow();
        !state.punched.is_empty() || state.logged_frontier < state.frontier
    }

    /// Whether so many holes have been punched that the log should hear of it.
    pub fn has_much_news(&self) -> bool {
        self.state.borrow().punched.len() >= UNLOGGED_HOLES_MAX
    }
}

fn count(runs: &[Run]) -> u64 {
    runs.iter().map(|run| run.length).sum()
}

async fn append(
    commit: &mut Vec<u8>,
    record: fn(Vec<Run>) -> Record<'static>,
    runs: impl Iterator<Item = Run>,
) {
    let (mut runs, mut breath) = (runs.peekable(), Breath::default());
    while runs.peek().is_some() {
        record(runs.by_ref().take(RUNS_PER_RECORD).collect()).append_to(commit);
        breath.spend(30 * RUNS_PER_RECORD).await;
    }
}
