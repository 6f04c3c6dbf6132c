//! Writing lightly used disks back seldom, and all together.
//!
//! A checkpoint costs about ten calls however little it covers, so a disk that is written every few seconds
//! would pay more for checkpoints than for writes. Such a disk waits for its node's next round instead, in which
//! one message to each holder carries the blocks of them all. Its writes are on three keepers meanwhile.

use std::time::Duration;

use kelpie_env::{Instant, Rt};
use kelpie_inode::Op;
use kelpie_types::NodeId;

/// More than this is worth a checkpoint of its own.
const TAIL_BYTES_MAX: u64 = 1 << 20;

/// Whether one disk's writes only trickle in.
pub(super) struct Trickle {
    rt: Rt,
    /// In a row. It takes a few, so that a lone write is still written back at once, and leaves its log empty.
    small_checkpoints: u32,
    last_checkpoint: Instant,
    /// Of the records that no checkpoint has taken up.
    bytes: u64,
    /// One of them shouldn't wait. Trims and commands free space, and recovery doesn't repair staged writes.
    has_other_record: bool,
}

impl Trickle {
    pub fn new(rt: Rt) -> Self {
        let (small_checkpoints, last_checkpoint, bytes, has_other_record) = Default::default();
        Self { rt, small_checkpoints, last_checkpoint, bytes, has_other_record }
    }

    /// Says whether this record ends the wait for the next round.
    pub fn note_record(&mut self, op: &Op, weight: u64) -> bool {
        let was_waiting = self.waits_for_round();
        self.bytes += weight;
        self.has_other_record |= !matches!(op, Op::Write { .. });
        was_waiting && !self.waits_for_round()
    }

    fn is_small(&self) -> bool {
        !self.has_other_record && (1..=TAIL_BYTES_MAX).contains(&self.bytes)
    }

    pub fn waits_for_round(&self) -> bool {
        self.is_small() && self.small_checkpoints >= self.rt.bounds().small_checkpoints
    }

    /// Called as a checkpoint begins. The writer may then add records of its own, until [`clear`](Self::clear).
    pub fn note_checkpoint(&mut self) {
        let now = self.rt.now();
        let follows_closely =
            now - std::mem::replace(&mut self.last_checkpoint, now) < 3 * self.rt.bounds().write_back_round;
        let earlier = if follows_closely { self.small_checkpoints } else { 0 };
        self.small_checkpoints = if self.is_small() { earlier.saturating_add(1) } else { 0 };
    }

    /// A checkpoint has taken up all the records so far.
    pub fn clear(&mut self) {
        self.bytes = 0;
        self.has_other_record = false;
    }

    /// That checkpoint has failed, and must be tried again soon.
    pub fn note_failure(&mut self) {
        self.has_other_record = true;
    }

    /// The first of the node's rounds after `time`. Nodes that have started together don't have theirs together.
    pub fn next_round(&self, node: NodeId, time: Instant) -> Instant {
        let interval = self.rt.bounds().write_back_round.as_nanos() as u64;
        let since_last = (time.0 % interval + node.0 % interval) % interval;
        time + Duration::from_nanos(interval - since_last)
    }
}
