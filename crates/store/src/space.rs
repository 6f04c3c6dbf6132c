//! Finding data pages for new blocks, and giving back those of old ones.
//!
//! A page is *used*, *spare* (free, but still taking room on the drive) or a *hole*. Holes below the
//! frontier are never written again, so nothing needs to remember them: the file system is the real
//! allocator, and memory holds only the spare pages, which are bounded.
//!
//! Writes take the longest spare runs. When those get short, fresh pages are taken from the frontier
//! instead, up to a budget: the longer the scraps are left alone, the more of their neighbours die.

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use kelpie_env::Instant;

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
const RUNS_PER_RECORD: usize = 512;
const UNLOGGED_HOLES_MAX: usize = 4096;
/// By then the drive's figure for its free space takes in all that we have done.
const DRIVE_FIGURE_AGE_MAX: Duration = Duration::from_secs(2);

pub struct Allocator {
    shared: Rc<Shared>,
    spare: Spare,
    /// The spare run that pages are being taken from. It is not in `spare`.
    current: Run,
    frontier: u64,
    /// Pages that the batch in hand may still take.
    promised: u64,
    /// Freed pages, oldest first, waiting for the reads that may be looking at them.
    limbo: VecDeque<(Reading, Vec<Run>)>,
    /// What the log hasn't been told yet.
    grown: Vec<Run>,
    punched: Vec<Run>,
    /// Pages written lately, and when that was last halved.
    demand: u64,
    last_halving: Instant,
    last_write: Instant,
    last_correction: Instant,
    next_punch: Instant,
}

impl Allocator {
    pub fn new(shared: Rc<Shared>, spare: Spare, totals: Totals) -> Self {
        let now = shared.rt.now();
        shared.gauge.used.set(totals.used);
        Self {
            shared,
            spare,
            current: Run::default(),
            frontier: totals.frontier,
            promised: 0,
            limbo: VecDeque::new(),
            grown: Vec::new(),
            punched: Vec::new(),
            demand: 0,
            last_halving: now,
            last_write: now,
            last_correction: now,
            next_punch: now,
        }
    }

    fn spare_pages(&self) -> u64 {
        self.spare.pages() + self.current.length
    }

    /// How many spare pages are worth keeping for the sake of long writes.
    fn budget(&self) -> u64 {
        if self.shared.rt.now() - self.last_write >= IDLE {
            return KEPT_BACK;
        }
        let gauge = &self.shared.gauge;
        let room = gauge.room(Space::Normal);
        KEPT_BACK + (2 * self.demand).min(gauge.used.get().max(64 * MIB)).min(room / 2)
    }

    /// Makes sure that the batch in hand can take `pages` more, if there is room.
    pub async fn promise(&mut self, pages: u64, space: Space) -> bool {
        let wanted = self.promised + pages;
        let kept_back = if space == Space::Normal { KEPT_BACK } else { 0 };
        let missing = (wanted + kept_back).saturating_sub(self.spare_pages());
        let room = self.shared.gauge.room(space);
        if missing > room {
            return false;
        }
        if pages > 0 {
            self.last_write = self.shared.rt.now();
        }
        // Beyond what is missing, fresh pages are taken so that the batch needn't be written into scraps.
        let scattered = wanted.saturating_sub(self.spare.long_pages() + self.current.length);
        let allowed = self.budget().saturating_sub(self.spare_pages() - self.promised);
        let allowed = if self.spare.regions() < REGIONS_MAX && allowed >= MIB { allowed } else { 0 };
        let step = (self.demand / 8).clamp(MIB, 32 * MIB);
        let ample = if scattered + missing > 0 { scattered.max(step).min(allowed) } else { 0 };
        let enough = (ample > missing && self.grow(ample.min(room)).await) || self.grow(missing).await;
        if enough {
            self.promised = wanted;
        }
        enough
    }

    async fn grow(&mut self, pages: u64) -> bool {
        let run = Run { start: self.frontier, length: pages };
        if pages == 0 {
            return true;
        }
        if self.shared.data.reserve(run).await.is_err() {
            // Part of it may have been taken.
            self.shared.data.drop_from(run.start).await.ok();
            return false;
        }
        self.frontier = run.end();
        self.spare.insert(run);
        run.append_to(&mut self.grown);
        self.account(-(pages as i64));
        true
    }

    fn account(&mut self, pages_returned: i64) {
        self.shared.gauge.correct(pages_returned);
        self.shared.gauge.spare.set(self.spare_pages());
        self.last_correction = self.shared.rt.now();
    }

    /// One of the pages that were promised.
    pub fn take(&mut self) -> u64 {
        if self.current.length == 0 {
            self.current = self.spare.pop_longest().expect("promised pages are spare");
        }
        let page = self.current.start;
        self.current = Run::between(page + 1, self.current.end());
        self.promised -= 1;
        page
    }

    /// Logs every spare page, so that the log before this commit isn't needed to find them.
    pub async fn restate(&self, commit: &mut Vec<u8>) {
        let limbo = self.limbo.iter().flat_map(|(_, runs)| runs.iter().copied());
        append(commit, Record::Spare, self.spare.runs().chain(limbo).chain([self.current])).await;
    }

    /// Ends a commit with what it does to the data pages.
    pub async fn seal(&self, commit: &mut Vec<u8>, taken: &[Run], freed: &[Run]) {
        if count(freed) > self.shared.gauge.used.get() + count(taken) {
            let why =
                "the store's totals disagree with its maps; empty the data folder and the node will rejoin";
            self.shared.rt.halt(why).await
        }
        append(commit, Record::Spare, self.grown.iter().chain(freed).copied()).await;
        append(commit, Record::Taken, self.punched.iter().chain(taken).copied()).await;
        Record::Totals(Totals { frontier: self.frontier, used: self.used_after(taken, freed) })
            .append_to(commit);
    }

    fn used_after(&self, taken: &[Run], freed: &[Run]) -> u64 {
        self.shared.gauge.used.get() + count(taken) - count(freed)
    }

    /// To be called once the sealed commit is durable, and no map in memory names the freed pages.
    pub fn committed(&mut self, taken: &[Run], freed: Vec<Run>) {
        self.shared.gauge.used.set(self.used_after(taken, &freed));
        self.demand += count(taken);
        self.grown.clear();
        self.punched.clear();
        if !freed.is_empty() {
            self.limbo.push_back((self.shared.gauge.take_reading(), freed));
        }
    }

    /// Takes back the pages of a batch that was never logged.
    pub fn abandoned(&mut self, taken: &[Run]) {
        taken.iter().for_each(|&run| self.spare.insert(run));
    }

    /// Between batches: ends the promises, and makes spare what reads have finished with.
    pub async fn settle(&mut self) {
        self.promised = 0;
        let mut breath = Breath::default();
        while let Some((_, runs)) = self.limbo.pop_front_if(|(reading, _)| Rc::strong_count(reading) == 1) {
            for run in runs {
                self.spare.insert(run);
                breath.spend(300).await;
            }
        }
        self.shared.gauge.spare.set(self.spare_pages());
        let now = self.shared.rt.now();
        let halvings = (now - self.last_halving).as_secs() / DEMAND_HALF_LIFE.as_secs();
        if halvings > 0 {
            self.demand >>= halvings.min(63);
            self.last_halving = now;
        }
        if now - self.last_correction > DRIVE_FIGURE_AGE_MAX {
            self.shared.gauge.trust_drive();
        }
    }

    /// Whether freeing more should wait until holes have been punched.
    pub fn is_crowded(&self) -> bool {
        self.spare.regions() > REGIONS_MAX + REGIONS_MAX / 8
    }

    /// Whether there is nothing left to do until the next write.
    pub fn is_at_rest(&self) -> bool {
        self.limbo.is_empty() && self.spare_pages() <= KEPT_BACK && !self.has_news()
    }

    pub fn has_news(&self) -> bool {
        !self.punched.is_empty() || !self.grown.is_empty()
    }

    /// Whether so many holes have been punched that the log should hear of it.
    pub fn has_much_news(&self) -> bool {
        self.punched.len() >= UNLOGGED_HOLES_MAX
    }

    /// Punches a few holes if there are too many spare pages, and says whether it did.
    pub async fn shed(&mut self) -> bool {
        let budget = self.budget();
        // The slack keeps growing and shedding from taking turns.
        let (limit, began) = (budget + (budget - KEPT_BACK) / 2, self.shared.rt.now());
        let has_guests = began - self.last_write.max(self.shared.last_read.get()) < GUEST_MEMORY;
        if !has_guests || self.is_crowded() || self.shared.gauge.room(Space::Normal) < self.spare_pages() {
            return self.shed_down_to(limit, PUNCHES_MAX).await;
        }
        let shed = began >= self.next_punch && self.shed_down_to(limit, 1).await;
        if shed {
            let now = self.shared.rt.now();
            self.next_punch = now + (now - began) * PAUSE_PER_PUNCH;
        }
        shed
    }

    /// When a pause between holes ends, if one is under way.
    pub fn next_punch(&self) -> Option<Instant> {
        Some(self.next_punch).filter(|&next| next > self.shared.rt.now())
    }

    /// Like [`shed`](Self::shed), at once and with limits of the caller's choosing.
    pub async fn shed_down_to(&mut self, limit: u64, punches: usize) -> bool {
        if self.spare_pages() <= limit && !self.is_crowded() {
            return false;
        }
        self.spare.insert(std::mem::take(&mut self.current));
        let mut runs = Vec::new();
        while runs.len() < punches && count(&runs) < PUNCHED_PAGES_MAX {
            if self.is_crowded() {
                runs.extend(self.spare.pop_worst_region());
            } else if let Some(excess) = self.spare.pages().checked_sub(limit).filter(|&excess| excess > 0)
                && let Some(run) = self.spare.pop_longest()
            {
                let shed = Run { start: run.start, length: run.length.min(excess) };
                self.spare.insert(Run::between(shed.end(), run.end()));
                shed.append_to(&mut runs);
            } else {
                break;
            }
        }
        // So that the correction below applies to a figure from before the punches.
        self.shared.gauge.free();
        let outcomes = join_all(runs.iter().map(|&run| self.shared.data.punch(run))).await;
        let mut returned = 0;
        for (run, outcome) in runs.into_iter().zip(outcomes) {
            if outcome.is_ok() {
                returned += run.length;
                self.punched.push(run);
            } else {
                self.spare.insert(run);
            }
        }
        self.account(returned as i64);
        returned > 0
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
