//! The task that makes all changes but staged writes: it gathers jobs into batches, and fills the gaps with chores.

use std::rc::Rc;
use std::time::Duration;

use kelpie_env::{Instant, yield_now};
use kelpie_types::ObjectId;

use crate::batch::{Batch, WINDOW};
use crate::flush;
use crate::jobs::{Jobs, Turns, refuse_those_behind};
use crate::pages::{Full, PAGE};
use crate::shared::Shared;
use crate::space::Allocator;
use crate::upkeep::Pass;

/// How much of each chore, by [`Batch::weight`], a batch takes on.
const CHORE_WEIGHT: usize = 64 << 10;
const BURIALS_MAX: usize = 32 * WINDOW;
/// With less than this in states, a whole pass fits in the log's last room.
const SMALL_STORE_BYTES: u64 = 64 << 10;
/// How often the writer looks round while anything is left to tidy.
const TICK: Duration = Duration::from_millis(500);

pub struct Writer {
    shared: Rc<Shared>,
    allocator: Rc<Allocator>,
    pass: Option<Pass>,
    turns: Turns,
    /// The copy whose edits leave memory next.
    next_relieved: ObjectId,
    /// Chores that found the drive full wait until then.
    chores_resume: Instant,
    /// Likewise for those that write leaves, which must not hold up the burials that would make room.
    flushes_resume: Instant,
}

impl Writer {
    pub fn new(shared: Rc<Shared>, allocator: Rc<Allocator>) -> Self {
        let now = shared.rt.now();
        let (next_relieved, turns) = Default::default();
        Self { shared, allocator, pass: None, turns, next_relieved, chores_resume: now, flushes_resume: now }
    }

    pub async fn run(mut self) {
        let shared = self.shared.clone();
        while !shared.is_closed.get() {
            let woken = shared.work.notified();
            shared.busy_since.set(Some(shared.rt.now()));
            self.allocator.settle().await;
            let shed = self.allocator.shed().await;
            if self.pass.is_none() {
                self.pass = Pass::due(&shared).await;
            }
            let is_quiet = shared.rt.now() - shared.last_commit.get() >= TICK && !shed;
            if !shared.jobs.borrow().is_empty() || self.has_chores(is_quiet) {
                self.commit().await;
                // Those just answered get the chance to join the next batch.
                yield_now().await;
            } else if self.is_at_rest() {
                shared.busy_since.set(None);
                woken.await;
            } else if !shed {
                shared.busy_since.set(None);
                let next_tick = shared.rt.now() + TICK;
                let next_look = self.allocator.next_punch().map_or(next_tick, |punch| punch.min(next_tick));
                shared.rt.deadline(next_look, woken).await.ok();
            }
        }
        shared.busy_since.set(None);
    }

    fn has_chores(&self, is_quiet: bool) -> bool {
        let shared = &self.shared;
        let pressing = self.pass.is_some()
            || (!shared.index.borrow().doomed.is_empty() && !self.allocator.is_crowded())
            || (self.has_flushes() && shared.rt.now() >= self.flushes_resume)
            || self.allocator.has_much_news();
        shared.rt.now() >= self.chores_resume && (pressing || (is_quiet && self.has_news()))
    }

    fn has_flushes(&self) -> bool {
        let shared = &self.shared;
        let is_pressing = !shared.flawed.borrow().is_empty() || !shared.outgrown.borrow().is_empty();
        is_pressing
            || flush::excess(shared) > 0
            || (shared.cleaning.is_due() && self.allocator.can_make_long_run())
    }

    /// Whether a commit without jobs would be of use. It spares the next start verifying the last.
    fn has_news(&self) -> bool {
        self.allocator.has_news() || self.shared.is_unverified.get()
    }

    fn is_at_rest(&self) -> bool {
        self.allocator.is_at_rest()
            && self.shared.rt.now() >= self.chores_resume
            && !self.has_flushes()
            && !(self.shared.cleaning.is_wanted() && self.allocator.can_make_long_run())
            && !self.has_chores(true)
    }

    /// The removed copies that are next to be logged as such. Forgets those that the log never knew.
    fn doomed(&self, in_the_way: &mut Vec<ObjectId>) -> Vec<ObjectId> {
        let mut index = self.shared.index.borrow_mut();
        let mut doomed: Vec<_> = index.doomed.iter().copied().take(BURIALS_MAX).collect();
        // No commit that has them is under way now, so those without a row were removed before they were ever made.
        for &object in doomed.iter().chain(&*in_the_way) {
            if index.table.get(object).is_none() {
                index.doomed.remove(&object);
            }
        }
        // Staging may make one of those anew before the burials, and that copy is to stay.
        doomed.retain(|object| index.doomed.contains(object));
        in_the_way.retain(|object| index.doomed.contains(object));
        doomed
    }

    fn is_small(&self) -> bool {
        self.shared.index.borrow().state_bytes() < SMALL_STORE_BYTES
    }

    /// Makes one batch of chores and jobs, and answers the jobs.
    async fn commit(&mut self) {
        let (shared, allocator) = (self.shared.clone(), self.allocator.clone());
        // Later staged writes will see what the jobs have claimed.
        shared.until_clear_of_staging().await;
        let mut jobs = Jobs::gather(&shared, &mut self.turns);
        let mut in_the_way = std::mem::take(&mut jobs.in_the_way);
        let mut doomed = self.doomed(&mut in_the_way);
        let log_has_room = shared.log.top_up().await;
        // Nobody waits for these as a guest does for a staged write, so they mustn't use up what was taken for those.
        allocator.grow_ahead(jobs.merges.iter().map(|merge| merge.weight() as u64 / PAGE).sum()).await.ok();
        let mut batch = Batch::new(&shared, &allocator);
        jobs.merges = batch.admit(jobs.merges, log_has_room).await;
        let may_do_chores = shared.rt.now() >= self.chores_resume;
        if !may_do_chores || self.allocator.is_crowded() {
            doomed.clear();
        }
        // The log's last room is for removals, unless a pass would fit in it and so make more.
        let may_restate = may_do_chores && (log_has_room || self.is_small());

        // Chores first: they restate copies as they were before this batch.
        batch.bury(&in_the_way, usize::MAX).await;
        batch.bury(&doomed, if log_has_room { CHORE_WEIGHT } else { 0 }).await;
        let mut pass = self.pass.filter(|_| may_restate);
        if may_restate {
            self.restate_some(&mut batch, pass.as_mut()).await;
        }

        let before_jobs = batch.records.len();
        let sources;
        (jobs.merges, sources) = batch.find_sources(jobs.merges).await;
        batch.merge(&mut jobs.merges, sources).await;
        let emptied = std::mem::take(&mut batch.emptied);
        let answers = batch.amend(&jobs.amends).await;
        let jobs_wrote = batch.records.len() > before_jobs;

        let is_idle = jobs.merges.is_empty() && jobs.amends.is_empty();
        let needed = !batch.records.is_empty() || pass.is_some() || (is_idle && self.has_news());
        let mut outcome = if needed { batch.commit().await } else { Ok(()) };
        let next_region = batch.next_region;
        drop(batch);
        shared.note_commit();
        shared.claimed.take();
        shared.leaves.resize(shared.budget().cache);
        jobs.answer(answers, if jobs_wrote { outcome } else { Ok(()) });
        if outcome.is_ok() {
            emptied.into_iter().for_each(|object| shared.remove(object));
            if let Some(mut pass) = pass {
                if pass.next_copy.is_none() {
                    pass.next_region = next_region;
                }
                outcome = self.record_progress(pass).await;
            }
        } else if !in_the_way.is_empty() {
            refuse_those_behind(&shared, &in_the_way);
        }
        if may_do_chores && (outcome.is_err() || (!may_restate && doomed.is_empty())) {
            self.chores_resume = shared.rt.now() + TICK;
        }
    }

    /// Notes how far a committed batch has carried the pass, and trims the log if that was to the end.
    async fn record_progress(&mut self, pass: Pass) -> Result<(), Full> {
        self.pass = Some(pass).filter(|pass| !pass.is_done());
        if self.pass.is_some() {
            return Ok(());
        }
        self.shared.log.trim(pass.cutoff, self.shared.gauge.used.get()).await
    }

    /// Flushes what needs it, restates the next few copies of the pass, and cleans.
    async fn restate_some(&mut self, batch: &mut Batch<'_>, pass: Option<&mut Pass>) {
        let (rt, claimed) = (&self.shared.rt, self.shared.claimed.borrow().len());
        let may_flush = rt.now() >= self.flushes_resume;
        if may_flush {
            batch.flush_pressing().await;
            batch.relieve_memory(&mut self.next_relieved).await;
        }
        if let Some(pass) = pass {
            // It must keep ahead of what the jobs add to the log.
            batch.advance(pass, batch.weight() + CHORE_WEIGHT + 512 * claimed).await;
        }
        if may_flush {
            batch.clean().await;
        }
        if batch.flush_failed {
            self.flushes_resume = rt.now() + TICK;
        }
    }
}
