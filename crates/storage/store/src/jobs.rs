//! Choosing which of the callers' jobs go into one batch, and answering them.

use std::collections::VecDeque;

use kelpie_types::{ObjectId, Set};

use crate::pages::Full;
use crate::shared::{Amend, Job, Merge, Shared};
use crate::watch::Watch;
use crate::{ReadError, WriteError};

/// A batch takes no more merges once it has this much. The drive does nothing else while it syncs them.
pub const BATCH_BYTES_MAX: usize = 4 << 20;
pub const BATCH_JOBS_MAX: usize = 512;

/// Fills are left out of at most this many batches in a row.
const FILLS_PASSED_OVER_MAX: u32 = 3;
/// For so many batches after the last with write-back, fills go this much at a time, since more may come.
const WRITE_BACK_MEMORY: u32 = 16;
const FILL_BYTES_BESIDE_WRITE_BACK: usize = 1 << 20;
/// A batch of this much shows a backlog. Holding that back for guests halved the pace of a repair.
const BACKLOG_BYTES: usize = 1 << 20;

/// Write-back goes before other copies' fills. Guests wait for memory if it falls behind, and a repair has no end of them.
#[derive(Default)]
pub struct Turns {
    fills_passed_over: u32,
    expects_write_back_for: u32,
}

impl Turns {
    /// A batch takes no more fills once it has this many bytes of them.
    fn fill_bytes(&mut self, has_write_back: bool) -> usize {
        self.expects_write_back_for =
            if has_write_back { WRITE_BACK_MEMORY } else { self.expects_write_back_for.saturating_sub(1) };
        if has_write_back && self.fills_passed_over < FILLS_PASSED_OVER_MAX {
            self.fills_passed_over += 1;
            return 0;
        }
        self.fills_passed_over = 0;
        if self.expects_write_back_for > 0 { FILL_BYTES_BESIDE_WRITE_BACK } else { BATCH_BYTES_MAX }
    }
}

#[derive(Default)]
pub struct Jobs {
    pub merges: Vec<Merge>,
    pub amends: Vec<Amend>,
    /// Removed copies that a waiting merge would make anew.
    pub in_the_way: Vec<ObjectId>,
}

impl Jobs {
    /// Takes jobs in order, but for those that must wait for a later batch.
    pub fn gather(shared: &Shared, turns: &mut Turns) -> Self {
        let (mut queue, index) = (shared.jobs.borrow_mut(), shared.index.borrow());
        let (mut jobs, mut waiting, mut bytes) = (Self::default(), VecDeque::new(), 0);
        // Every job is planned against the map from before the batch, so only merges can share a copy.
        let (mut merged, mut amended) = (Set::default(), Set::default());
        let is_write_back = |job: &Job| matches!(job, Job::Merge(merge) if !merge.is_fill);
        let (fill_bytes_max, mut fill_bytes) = (turns.fill_bytes(queue.iter().any(is_write_back)), 0);
        for _ in 0..BATCH_JOBS_MAX {
            match queue.pop_front_if(|_| bytes < BATCH_BYTES_MAX) {
                None => break,
                Some(Job::Merge(fill)) if fill.is_fill && fill_bytes >= fill_bytes_max => {
                    waiting.push_back(Job::Merge(fill))
                }
                Some(Job::Merge(merge)) => {
                    let objects = merge.watches.iter().filter(|w| !w.is_interrupted()).map(|w| w.object);
                    let before = jobs.in_the_way.len();
                    jobs.in_the_way.extend(objects.clone().filter(|object| index.doomed.contains(object)));
                    if jobs.in_the_way.len() > before || objects.clone().any(|o| amended.contains(&o)) {
                        waiting.push_back(Job::Merge(merge));
                    } else {
                        merged.extend(objects);
                        let weight = merge.weight();
                        bytes += weight;
                        fill_bytes += if merge.is_fill { weight } else { 0 };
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
        shared.data.precedence.set_behind(bytes >= BACKLOG_BYTES);
        merged.extend(amended);
        shared.claimed.replace(merged);
        jobs
    }

    /// `answers` has one for each amendment, which holds if the jobs' records were stored.
    pub fn answer(self, answers: Vec<Result<u64, ReadError>>, stored: Result<(), Full>) {
        for merge in self.merges {
            let interrupted = merge.watches.iter().any(Watch::is_interrupted);
            let answer = if interrupted { Err(WriteError::Interrupted) } else { Ok(()) };
            merge.reply.send(stored.map_err(|Full| WriteError::Full).and(answer)).ok();
        }
        for (amend, answer) in self.amends.into_iter().zip(answers) {
            amend.reply.send(answer.map(|freed| if stored.is_ok() { freed } else { 0 })).ok();
        }
    }
}

/// Refuses the queued merges that can't go ahead because there was no room to bury these copies.
pub fn refuse_those_behind(shared: &Shared, unburied: &[ObjectId]) {
    for job in shared.jobs.take() {
        match job {
            Job::Merge(merge) if merge.objects().any(|object| unburied.contains(&object)) => {
                merge.reply.send(Err(WriteError::Full)).ok();
            }
            job => shared.jobs.borrow_mut().push_back(job),
        }
    }
}
