//! When the next checkpoint is due, and what each of its phases does to the state.

use std::rc::Rc;
use std::time::Duration;

use kelpie_env::{Instant, Rt};
use kelpie_holder::Urgency;
use kelpie_inode::{Meta, Op, Step};
use kelpie_types::{Block, NodeId, Position, Slot};

use super::DiskState;
use super::merging::MergeQueue;
use super::trickle::Trickle;
use crate::timeouts;

/// A committed checkpoint.
pub(crate) struct Base {
    pub meta: Meta,
    pub through: Position,
}

pub(super) struct Schedule {
    /// When the oldest record that no checkpoint has taken up was appended, and the newest.
    dirty_since: Instant,
    pub last_append: Instant,
    /// Somebody is waiting for a checkpoint that covers this.
    wanted: Position,
    trickle: Trickle,
    is_out_of_space: bool,
    cache_round: u64,
}

/// A checkpoint that has begun.
pub(crate) struct Plan {
    pub through: Position,
    /// The node's other lightly used disks are writing back too.
    pub is_in_round: bool,
}

impl Schedule {
    pub fn new(rt: &Rt) -> Self {
        let (now, trickle) = (rt.now(), Trickle::new(rt.clone()));
        Self {
            dirty_since: now,
            last_append: now,
            wanted: Position::ZERO,
            trickle,
            is_out_of_space: false,
            cache_round: 0,
        }
    }
}

impl DiskState {
    /// For a record that is about to join the tail.
    pub(super) fn schedule_for(&mut self, op: &Op, cost: u64, now: Instant) {
        let (schedule, is_first_in_tail) = (&mut self.schedule, self.tail.steps().is_empty());
        let is_due_sooner = schedule.trickle.note_record(op, cost);
        schedule.last_append = now;
        if is_first_in_tail {
            schedule.dirty_since = now;
        }
        if is_due_sooner || is_first_in_tail || self.share().is_due() {
            self.signals.checkpoint_due.notify();
        }
    }

    pub fn ask_for_checkpoint(&mut self, position: Position) {
        self.schedule.wanted = self.schedule.wanted.max(position);
        self.signals.checkpoint_due.notify();
    }

    fn is_checkpoint_wanted(&self) -> bool {
        self.schedule.wanted > self.base.through
    }

    /// `stagger` is random, so that disks that were attached together don't keep writing back together.
    pub fn checkpoint_time(&self, node: NodeId, stagger: u8) -> Option<Instant> {
        let (Schedule { dirty_since, last_append, trickle, .. }, is_wanted) =
            (&self.schedule, self.is_checkpoint_wanted());
        // Nothing can be cloned from a snapshot, and only this writer can read it, until it is in objects.
        let has_new_snapshot =
            self.head.snapshots.last().is_some_and(|last| last.position > self.base.through);
        if self.head.is_dead() || (self.log.is_trimmed() && !is_wanted) {
            None
        } else if is_wanted || has_new_snapshot || self.share().is_due() || self.staged.is_due() {
            Some(Instant::default())
        } else if trickle.waits_for_round() {
            Some(trickle.next_round(node, *dirty_since))
        } else {
            let age = timeouts::CHECKPOINT_AGE_MAX - timeouts::CHECKPOINT_AGE_MAX * u32::from(stagger) / 1024;
            Some((*last_append + timeouts::CHECKPOINT_QUIET).min(*dirty_since + age))
        }
    }

    /// Takes up all the records so far. Later ones are for the next checkpoint.
    pub fn begin_checkpoint(&mut self) -> Plan {
        let is_in_round = self.schedule.trickle.waits_for_round();
        self.schedule.trickle.note_checkpoint();
        self.store_inode_if_due(self.rt.now() >= self.schedule.last_append + timeouts::CHECKPOINT_QUIET);
        self.schedule.trickle.clear();
        self.memory.begin_checkpoint();
        self.staged.begin_checkpoint();
        self.merges = MergeQueue::default();
        Plan { through: self.log.last(), is_in_round }
    }

    /// Its records are committed. Gives the time to spread their write-back over, which is half as long as it took to
    /// gather them, so that it is done before the next is due.
    pub fn begin_write_back(&mut self) -> Duration {
        let now = self.rt.now();
        let gathered_for = now - std::mem::replace(&mut self.schedule.dirty_since, now);
        (gathered_for / 2).min(timeouts::WRITE_BACK_SPREAD_MAX)
    }

    pub fn urgency(&self) -> Urgency {
        if self.share().is_pressing() {
            Urgency::Guests
        } else if self.is_checkpoint_wanted() || self.staged.is_due() {
            Urgency::Somebody
        } else {
            Urgency::Nobody
        }
    }

    /// Lets reads have the bytes of inherited staged writes.
    pub fn supply(&mut self, slot: Slot, blocks: &[Block]) {
        if !self.tail.is_shed() {
            self.tail.supply(slot, blocks);
            self.signals.supplied.notify();
        }
    }

    /// Whether the last try found too few holders with free space.
    pub fn is_out_of_space(&self) -> bool {
        self.schedule.is_out_of_space
    }

    /// Says whether that is news.
    pub fn note_out_of_space(&mut self) -> bool {
        let is_news = !std::mem::replace(&mut self.schedule.is_out_of_space, true);
        if is_news {
            // Trims that wait for memory may now overdraw it.
            self.memory.share.wake_waiters();
        }
        is_news
    }

    /// Takes over what the last session had found, so that a write which fails meanwhile is told the true cause.
    pub fn succeed(&mut self, earlier: &Self) {
        self.schedule.is_out_of_space =
            earlier.is_out_of_space() && earlier.base.through == self.base.through;
    }

    pub fn note_stored(&mut self) {
        self.schedule.is_out_of_space = false;
    }

    /// It must be tried again soon.
    pub fn note_failed_checkpoint(&mut self) {
        self.schedule.trickle.note_failure();
    }

    /// It changes when write-back starts to update the clean cache, so that older reads keep out of that.
    pub fn cache_round(&self) -> u64 {
        self.schedule.cache_round
    }

    pub fn begin_cache_round(&mut self) {
        self.schedule.cache_round += 1;
    }

    /// Gives up the `count` records that a committed checkpoint has folded. The dirty map then only repeats what that
    /// says, so it is cleaned by degrees, and [`Self::end_checkpoint`] follows.
    pub fn move_base(&mut self, base: Base, count: usize) -> Vec<Step> {
        assert!(base.through <= self.log.committed(), "only committed records reach objects");
        let covered = self.tail.trim(base.through, count);
        self.memory.note_covered(&covered);
        self.base = Rc::new(base);
        covered
    }

    /// Takes the covered records of one block out of the dirty map, for the caller to free.
    pub fn clean_singles(&mut self) -> Vec<bytes::Bytes> {
        self.tail.clean_singles()
    }

    /// Forgets the other covered ones, among `count` runs from block `from` on. Gives where to go on.
    pub fn clean_runs(&mut self, from: u64, count: usize) -> Option<u64> {
        let next = self.tail.clean_runs(from, count);
        if next.is_none() {
            self.signals.supplied.notify();
        }
        next
    }

    /// All that the last checkpoint covers has been freed.
    pub fn end_checkpoint(&mut self) {
        self.memory.release(self.base.through);
        self.signals.checkpointed.notify();
    }
}
