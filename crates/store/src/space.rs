//! Finding data pages for new blocks, and giving back those of old ones.
//!
//! A page is *used*, *spare* (free, but still taking room on the drive) or a *hole*. Holes below the
//! frontier are never written again, so nothing needs to remember them: the file system is the real
//! allocator, and memory holds only the spare pages, which are bounded.
//!
//! Writes take the longest spare runs. When those get short, fresh pages are taken from the frontier
//! instead, up to a budget: the longer the scraps are left alone, the more of their neighbours die.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use kelpie_env::Instant;
use tokio::sync::Mutex;

use crate::Space;
use crate::breath::Breath;
use crate::gauge::{KEPT_BACK, Reading};
use crate::pages::{MIB, Run};
use crate::record::{Record, Totals};
use crate::shared::Shared;
use crate::spare::Spare;

/// Some 12 MiB of memory.
const REGIONS_MAX: usize = 160_000;
/// After this long without a write, all spare pages go back.
const IDLE: Duration = Duration::from_secs(4);
const DEMAND_HALF_LIFE: Duration = Duration::from_secs(60);
/// Merges wait while holes are punched, so few are punched at a time.
pub const PUNCHES_MAX: usize = 16;
const PUNCHED_PAGES_MAX: u64 = 8 * MIB;
/// A punch stops every read of its file. Beside guests they go one by one, with pauses this many
/// times as long.
const PAUSE_PER_PUNCH: u32 = 15;
const GUEST_MEMORY: Duration = Duration::from_secs(16);
/// Growing the file stops every write to it: on tmpfs, for most of a millisecond a MiB.
const GROWTH_STEP_MAX: u64 = 2 * MIB;
const RUNS_PER_RECORD: usize = 512;
const UNLOGGED_HOLES_MAX: usize = 4096;
/// By then the drive's figure for its free space takes in all that we have done.
const DRIVE_FIGURE_AGE_MAX: Duration = Duration::from_secs(2);

/// Shared by the writer and the staging task.
pub struct Allocator {
    shared: Rc<Shared>,
    state: RefCell<State>,
    /// Held while the file is made longer.
    growing: Mutex<()>,
}

#[derive(Default)]
struct State {
    spare: Spare,
    /// The spare run that pages are being taken from. It is not in `spare`.
    current: Run,
    frontier: u64,
    /// Pages that the batches in hand may still take.
    promised: u64,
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
}

impl State {
    fn spare_pages(&self) -> u64 {
        self.spare.pages() + self.current.length
    }

    fn is_crowded(&self) -> bool {
        self.spare.regions() > REGIONS_MAX + REGIONS_MAX / 8
    }
}

/// Spare pages that only its holder may take.
pub struct Promise<'a> {
    allocator: &'a Allocator,
    pages: u64,
}

impl<'a> Promise<'a> {
    pub fn none(allocator: &'a Allocator) -> Self {
        Self { allocator, pages: 0 }
    }

    pub fn add(&mut self, mut more: Self) {
        self.pages += std::mem::take(&mut more.pages);
    }

    pub fn take(&mut self) -> u64 {
        let mut state = self.allocator.state.borrow_mut();
        if state.current.length == 0 {
            state.current = state.spare.pop_longest().expect("promised pages are spare");
        }
        let page = state.current.start;
        state.current = Run::between(page + 1, state.current.end());
        state.promised -= 1;
        self.pages -= 1;
        page
    }
}

impl Drop for Promise<'_> {
    fn drop(&mut self) {
        self.allocator.state.borrow_mut().promised -= self.pages;
    }
}

impl Allocator {
    pub fn new(shared: Rc<Shared>, spare: Spare, totals: Totals) -> Self {
        let now = shared.rt.now();
        shared.gauge.used.set(totals.used);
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

    /// How many spare pages are worth keeping for the sake of long writes.
    fn budget(&self) -> u64 {
        let (state, gauge) = (self.state.borrow(), &self.shared.gauge);
        if self.shared.rt.now() - state.last_write >= IDLE {
            return KEPT_BACK;
        }
        let room = gauge.room(Space::Normal);
        KEPT_BACK + (2 * state.demand).min(gauge.used.get().max(64 * MIB)).min(room / 2)
    }

    /// Sets `pages` aside, if there is room.
    pub async fn promise(&self, pages: u64, space: Space) -> Option<Promise<'_>> {
        let _growing = self.growing.lock().await;
        let kept_back = if space == Space::Normal { KEPT_BACK } else { 0 };
        let missing = || {
            let state = self.state.borrow();
            (state.promised + pages + kept_back).saturating_sub(state.spare_pages())
        };
        let room = self.shared.gauge.room(space);
        if missing() > room {
            return None;
        }
        if pages > 0 {
            self.state.borrow_mut().last_write = self.shared.rt.now();
        }
        let ample = self.ample_growth(pages, missing());
        if ample > missing() {
            self.grow(ample.min(room)).await;
        }
        // Holes may be punched while this waits.
        while missing() > 0 {
            if missing() > self.shared.gauge.room(space) || !self.grow(missing()).await {
                return None;
            }
        }
        self.state.borrow_mut().promised += pages;
        Some(Promise { allocator: self, pages })
    }

    /// Beyond what is missing, fresh pages are taken so that a batch needn't be written into scraps.
    fn ample_growth(&self, pages: u64, missing: u64) -> u64 {
        let state = self.state.borrow();
        let scattered =
            (state.promised + pages).saturating_sub(state.spare.long_pages() + state.current.length);
        if scattered + missing == 0 {
            return 0;
        }
        let allowed = self.budget().saturating_sub(state.spare_pages() - state.promised);
        let allowed = if state.spare.regions() < REGIONS_MAX && allowed >= MIB { allowed } else { 0 };
        let step = (state.demand / 8).clamp(MIB, GROWTH_STEP_MAX);
        scattered.max(step).min(allowed)
    }

    async fn grow(&self, pages: u64) -> bool {
        let run = Run { start: self.state.borrow().frontier, length: pages };
        if self.shared.data.reserve(run).await.is_err() {
            // Part of it may have been taken.
            self.shared.data.drop_from(run.start).await.ok();
            return false;
        }
        self.state.borrow_mut().frontier = run.end();
        self.state.borrow_mut().spare.insert(run);
        self.account(-(pages as i64));
        true
    }

    fn account(&self, pages_returned: i64) {
        let mut state = self.state.borrow_mut();
        self.shared.gauge.correct(pages_returned);
        self.shared.gauge.spare.set(state.spare_pages());
        state.last_correction = self.shared.rt.now();
    }

    /// Logs every spare page, so that the log before this commit isn't needed to find them. No other batch
    /// may take pages from now until this one is logged.
    pub async fn restate(&self, commit: &mut Vec<u8>) {
        let runs: Vec<Run> = {
            let state = self.state.borrow();
            let limbo = state.limbo.iter().flat_map(|(_, runs)| runs.iter().copied());
            state.spare.runs().chain(limbo).chain([state.current]).collect()
        };
        append(commit, Record::Spare, runs.into_iter()).await;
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
        self.shared.gauge.spare.set(state.spare_pages());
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
        self.shared.gauge.spare.set(state.spare_pages());
        let halvings = (now - state.last_halving).as_secs() / DEMAND_HALF_LIFE.as_secs();
        if halvings > 0 {
            state.demand >>= halvings.min(63);
            state.last_halving = now;
        }
        if now - state.last_correction > DRIVE_FIGURE_AGE_MAX {
            self.shared.gauge.trust_drive();
        }
    }

    /// Whether freeing more should wait until holes have been punched.
    pub fn is_crowded(&self) -> bool {
        self.state.borrow().is_crowded()
    }

    /// Whether there is nothing left to do until the next write.
    pub fn is_at_rest(&self) -> bool {
        let state = self.state.borrow();
        state.limbo.is_empty() && state.spare_pages() <= KEPT_BACK && !self.has_news()
    }

    pub fn has_news(&self) -> bool {
        let state = self.state.borrow();
        !state.punched.is_empty() || state.logged_frontier < state.frontier
    }

    /// Whether so many holes have been punched that the log should hear of it.
    pub fn has_much_news(&self) -> bool {
        self.state.borrow().punched.len() >= UNLOGGED_HOLES_MAX
    }

    /// Punches a few holes if there are too many spare pages, and says whether it did.
    pub async fn shed(&self) -> bool {
        let budget = self.budget();
        // The slack keeps growing and shedding from taking turns.
        let (limit, began) = (budget + (budget - KEPT_BACK) / 2, self.shared.rt.now());
        let (is_urgent, next_punch) = {
            let state = self.state.borrow();
            let has_guests = began - state.last_write.max(self.shared.last_read.get()) < GUEST_MEMORY;
            let is_tight = self.shared.gauge.room(Space::Normal) < state.spare_pages();
            (!has_guests || state.is_crowded() || is_tight, state.next_punch)
        };
        if is_urgent {
            return self.shed_down_to(limit, PUNCHES_MAX).await;
        }
        let shed = began >= next_punch && self.shed_down_to(limit, 1).await;
        if shed {
            let now = self.shared.rt.now();
            self.state.borrow_mut().next_punch = now + (now - began) * PAUSE_PER_PUNCH;
        }
        shed
    }

    /// When a pause between holes ends, if one is under way.
    pub fn next_punch(&self) -> Option<Instant> {
        Some(self.state.borrow().next_punch).filter(|&next| next > self.shared.rt.now())
    }

    /// Like [`shed`](Self::shed), at once and with limits of the caller's choosing.
    pub async fn shed_down_to(&self, limit: u64, punches: usize) -> bool {
        let runs = self.choose_holes(limit, punches);
        if runs.is_empty() {
            return false;
        }
        // So that the correction below applies to a figure from before the punches.
        self.shared.gauge.free();
        let outcomes = join_all(runs.iter().map(|&run| self.shared.data.punch(run))).await;
        let mut returned = 0;
        for (run, outcome) in runs.into_iter().zip(outcomes) {
            let mut state = self.state.borrow_mut();
            if outcome.is_ok() {
                returned += run.length;
                state.punched.push(run);
            } else {
                state.spare.insert(run);
            }
        }
        self.account(returned as i64);
        returned > 0
    }

    fn choose_holes(&self, limit: u64, punches: usize) -> Vec<Run> {
        let (state, mut runs) = (&mut *self.state.borrow_mut(), Vec::new());
        let limit = limit.max(state.promised);
        if state.spare_pages() <= limit && !state.is_crowded() {
            return runs;
        }
        state.spare.insert(std::mem::take(&mut state.current));
        while runs.len() < punches && count(&runs) < PUNCHED_PAGES_MAX {
            if state.is_crowded() {
                runs.extend(state.spare.pop_worst_region());
            } else if let Some(excess) = state.spare.pages().checked_sub(limit).filter(|&excess| excess > 0)
                && let Some(run) = state.spare.pop_longest()
            {
                let shed = Run { start: run.start, length: run.length.min(excess) };
                state.spare.insert(Run::between(shed.end(), run.end()));
                shed.append_to(&mut runs);
            } else {
                break;
            }
        }
        runs
    }
}

fn count(runs: &[Run]) -> u64 {
    runs.iter().map(|run| run.length).sum()
}

async fn append(commit: &mut Vec<u8>, record: fn(Vec<Run>) -> Record, runs: impl Iterator<Item = Run>) {
    let (mut runs, mut breath) = (runs.peekable(), Breath::default());
    while runs.peek().is_some() {
        record(runs.by_ref().take(RUNS_PER_RECORD).collect()).append_to(commit);
        breath.spend(30 * RUNS_PER_RECORD).await;
    }
}
