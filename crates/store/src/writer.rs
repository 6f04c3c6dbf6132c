//! The one task that changes the store: it gathers jobs into batches, and fills the gaps with chores.

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use kelpie_env::{Instant, yield_now};
use kelpie_types::{Change, Content, ObjectId, Set};

use crate::batch::{Batch, WINDOW};
use crate::pages::Full;
use crate::shared::{Amend, Job, Merge, Shared};
use crate::space::Allocator;
use crate::upkeep::{self, Pass};
use crate::watch::Watch;
use crate::{ReadError, Space, WriteError};

const BATCH_BYTES_MAX: usize = 32 << 20;
/// Of those, the most that may be write-back or repair, since a guest's staged write waits for a whole batch.
const BACKGROUND_BYTES_MAX: usize = 4 << 20;
const BATCH_JOBS_MAX: usize = 512;
/// How much of each chore, by [`Batch::weight`], a batch takes on.
const CHORE_WEIGHT: usize = 64 << 10;
/// How often the writer looks round while anything is left to tidy.
const TICK: Duration = Duration::from_millis(500);

#[derive(Default)]
struct Jobs {
    merges: Vec<Merge>,
    amends: Vec<Amend>,
    /// Removed copies that a waiting merge would make anew.
    in_the_way: Vec<ObjectId>,
}

pub struct Writer {
    shared: Rc<Shared>,
    allocator: Allocator,
    pass: Option<Pass>,
    /// The copy whose deltas leave memory next.
    next_relieved: ObjectId,
    last_commit: Instant,
    /// Chores that found the drive full wait until then.
    chores_resume: Instant,
}

impl Writer {
    pub fn new(shared: Rc<Shared>, allocator: Allocator) -> Self {
        let now = shared.rt.now();
        let next_relieved = ObjectId::default();
        Self { shared, allocator, pass: None, next_relieved, last_commit: now, chores_resume: now }
    }

    pub async fn run(mut self) {
        let shared = self.shared.clone();
        loop {
            let woken = shared.work.notified();
            shared.busy_since.set(Some(shared.rt.now()));
            self.allocator.settle().await;
            let shed = self.allocator.shed().await;
            self.pass = self.pass.or_else(|| Pass::due(&shared));
            let is_quiet = shared.rt.now() - self.last_commit >= TICK && !shed;
            if !shared.jobs.borrow().is_empty() || self.has_chores(is_quiet) {
                self.commit().await;
                // Those just answered get the chance to join the next batch.
                yield_now().await;
            } else if is_quiet && !shared.log.is_synced() {
                shared.data.sync().await;
                shared.log.sync().await;
            } else if self.is_at_rest() {
                shared.busy_since.set(None);
                woken.await;
            } else if !shed {
                shared.busy_since.set(None);
                let next_tick = shared.rt.now() + TICK;
                shared
                    .rt
                    .deadline(self.allocator.next_punch().unwrap_or(next_tick).min(next_tick), woken)
                    .await
                    .ok();
            }
        }
    }

    fn has_chores(&self, is_quiet: bool) -> bool {
        let shared = &self.shared;
        let unlogged = shared.unlogged.borrow().len();
        let pressing = self.pass.is_some()
            || (!shared.index.borrow().doomed.is_empty() && !self.allocator.is_crowded())
            || !shared.flawed.borrow().is_empty()
            || upkeep::has_too_many_deltas(shared)
            || self.allocator.has_much_news()
            || unlogged >= 512;
        let lazy = unlogged > 0 || self.allocator.has_news();
        shared.rt.now() >= self.chores_resume && (pressing || (lazy && is_quiet))
    }

    fn is_at_rest(&self) -> bool {
        self.allocator.is_at_rest()
            && self.shared.log.is_synced()
            && self.shared.unlogged.borrow().is_empty()
            && self.shared.rt.now() >= self.chores_resume
            && !self.has_chores(true)
    }

    /// Takes jobs in order, but for those that must wait for a later batch.
    fn gather(&self) -> Jobs {
        let (mut queue, index) = (self.shared.jobs.borrow_mut(), self.shared.index.borrow());
        let (mut jobs, mut waiting, mut bytes) = (Jobs::default(), VecDeque::new(), 0);
        // Every job is planned against the map from before the batch, so only merges can share a copy.
        let (mut merged, mut amended) = (Set::default(), Set::default());
        let mut background_bytes = 0;
        for _ in 0..BATCH_JOBS_MAX {
            match queue.pop_front_if(|_| bytes < BATCH_BYTES_MAX) {
                None => break,
                Some(Job::Merge(merge))
                    if !merge.is_staging() && background_bytes >= BACKGROUND_BYTES_MAX =>
                {
                    waiting.push_back(Job::Merge(merge));
                }
                Some(Job::Merge(merge)) => {
                    let objects = merge.watches.iter().filter(|w| !w.is_interrupted()).map(|w| w.object);
                    let before = jobs.in_the_way.len();
                    jobs.in_the_way.extend(objects.clone().filter(|object| index.doomed.contains(object)));
                    if jobs.in_the_way.len() > before || objects.clone().any(|o| amended.contains(&o)) {
                        waiting.push_back(Job::Merge(merge));
                    } else {
                        merged.extend(objects);
                        let weight = merge.changes.iter().map(Change::weight).sum::<usize>();
                        bytes += weight;
                        background_bytes += if merge.is_staging() { 0 } else { weight };
                        jobs.merges.push(merge);
                    }
                }
                Some(Job::Amend(amend)) => {
                    if !merged.contains(&amend.watch.object) && amended.insert(amend.watch.object) {
                        jobs.amends.push(amend);
                    } else {
                        waiting.push_back(Job::Amend(amend));
                    }
                }
            }
        }
        waiting.into_iter().rev().for_each(|job| queue.push_front(job));
        jobs
    }

    /// Refuses the merges that there is no room for.
    async fn admit(&mut self, merges: Vec<Merge>, log_has_room: bool) -> Vec<Merge> {
        let mut admitted = Vec::new();
        for merge in merges {
            let blocks = merge.changes.iter().flat_map(|change| &change.blocks);
            let pages = blocks.filter(|block| matches!(block.content, Content::Data(_))).count() as u64;
            // Discards free more than they take.
            let may_log = log_has_room || merge.space == Space::Reserve || pages == 0;
            if may_log && (pages == 0 || self.allocator.promise(pages, merge.space).await) {
                admitted.push(merge);
            } else {
                merge.reply.send(Err(WriteError::Full)).ok();
            }
        }
        admitted
    }

    async fn commit(&mut self) {
        let shared = self.shared.clone();
        let mut doomed: Vec<_> = shared.index.borrow().doomed.iter().copied().take(32 * WINDOW).collect();
        let mut jobs = self.gather();
        // No commit is under way now, so those without a row were removed before they were ever made.
        for &object in doomed.iter().chain(&jobs.in_the_way) {
            if shared.location(object).is_none() {
                shared.index.borrow_mut().doomed.remove(&object);
            }
        }
        let log_has_room = shared.log.top_up().await;
        jobs.merges = self.admit(jobs.merges, log_has_room).await;
        let may_do_chores = shared.rt.now() >= self.chores_resume;
        if !may_do_chores || self.allocator.is_crowded() {
            doomed.clear();
        }
        // The log's last room is for removals, unless a pass would fit in it and so make more.
        let is_small =
            shared.index.borrow().state_bytes + (shared.index.borrow().delta_bytes as u64) < 64 << 10;
        let may_restate = may_do_chores && (log_has_room || is_small);

        let mut batch = Batch::new(&shared, &mut self.allocator);
        batch.bury(&jobs.in_the_way, usize::MAX).await;
        batch.bury(&doomed, if log_has_room { CHORE_WEIGHT } else { 0 }).await;
        let mut pass = self.pass.filter(|_| may_restate);
        if may_restate {
            let flawed: Vec<_> = shared.flawed.borrow().iter().copied().take(WINDOW).collect();
            batch.restate(&flawed).await;
            shared.flawed.borrow_mut().retain(|object| !flawed.contains(object));
            let merged = jobs.merges.iter().flat_map(|merge| &merge.watches).map(|watch| watch.object);
            batch.relieve_hot(merged.clone()).await;
            batch.relieve_memory(&mut self.next_relieved).await;
            if let Some(pass) = &mut pass {
                // It must keep ahead of what the jobs add to the log.
                batch.advance(pass, batch.weight() + CHORE_WEIGHT + 256 * merged.count()).await;
            }
        }
        batch.note_retained();
        let before_jobs = batch.records.len();
        let sources;
        (jobs.merges, sources) = batch.find_sources(jobs.merges).await;
        batch.merge(&mut jobs.merges, sources).await;
        let emptied = std::mem::take(&mut batch.emptied);
        let answers = batch.amend(&jobs.amends).await;
        let jobs_wrote = batch.records.len() > before_jobs;

        let is_idle = jobs.merges.is_empty() && jobs.amends.is_empty();
        let needed = !batch.records.is_empty() || pass.is_some() || (is_idle && batch.allocator.has_news());
        let outcome = if needed { batch.commit().await } else { Ok(()) };
        self.last_commit = shared.rt.now();
        self.answer(jobs, answers, if jobs_wrote { outcome } else { Ok(()) }, outcome.is_err());
        emptied.into_iter().filter(|_| outcome.is_ok()).for_each(|object| shared.remove(object));

        let outcome = match pass.filter(|_| outcome.is_ok()) {
            Some(Pass { cutoff, next: None }) => {
                self.pass = None;
                shared.log.trim(cutoff).await
            }
            Some(pass) => {
                self.pass = Some(pass);
                Ok(())
            }
            None => outcome,
        };
        if may_do_chores && (outcome.is_err() || (!may_restate && doomed.is_empty())) {
            self.chores_resume = shared.rt.now() + TICK;
        }
    }

    fn answer(
        &self,
        jobs: Jobs,
        answers: Vec<Result<u64, ReadError>>,
        outcome: Result<(), Full>,
        is_stuck: bool,
    ) {
        for merge in jobs.merges {
            let interrupted = merge.watches.iter().any(Watch::is_interrupted);
            let answer = if interrupted { Err(WriteError::Interrupted) } else { Ok(()) };
            merge.reply.send(outcome.map_err(|Full| WriteError::Full).and(answer)).ok();
        }
        for (amend, answer) in jobs.amends.into_iter().zip(answers) {
            amend.reply.send(answer.map(|freed| if outcome.is_ok() { freed } else { 0 })).ok();
        }
        if is_stuck && !jobs.in_the_way.is_empty() {
            // The copies couldn't be buried, so the merges that wait for that can't go ahead either.
            let waits = |merge: &Merge| merge.watches.iter().any(|w| jobs.in_the_way.contains(&w.object));
            for job in self.shared.jobs.take() {
                match job {
                    Job::Merge(merge) if waits(&merge) => drop(merge.reply.send(Err(WriteError::Full))),
                    job => self.shared.jobs.borrow_mut().push_back(job),
                }
            }
        }
    }
}
