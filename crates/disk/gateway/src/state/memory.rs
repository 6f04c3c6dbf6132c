//! A disk's share of the memory for dirty data, and whether it may take another write.

use std::rc::Rc;

use kelpie_inode::{Op, Step};
use kelpie_types::{BLOCK_SIZE, Position};

use super::surcharge::Surcharges;
use super::{Base, DiskState};
use crate::budget::Share;
use crate::inode_cache::InodeCache;

/// What a record costs in memory beyond its body, here and in the log's writer.
const RECORD_OVERHEAD: u64 = 384;
/// Up to this share of its allowance a disk's writes never wait. The rest is handed out as the checkpoint
/// under way gets on, so that a disk which outruns its holders is slowed evenly, and not stopped until it ends.
const FREE_UP_TO: f64 = 0.85;
const OVERDRAFT_MAX: u64 = 16 << 20;

pub(super) struct Memory {
    /// What the tail takes, with any writes that are withheld.
    pub share: Share,
    surcharges: Surcharges,
    inodes: Rc<InodeCache>,
    /// The share of the present checkpoint that is on three hosts.
    progress: f64,
    /// What the trims cost that were let past the bound since the last checkpoint.
    overdraft: u64,
    /// Held for the bytes of inherited staged writes, which write-back fetches for reads.
    inherited: u64,
    /// Held for records that have left the tail, and are still being freed.
    covered: u64,
}

pub(super) fn weight(step: &Step) -> u64 {
    RECORD_OVERHEAD + step.body.len() as u64
}

/// How many bytes the record writes.
pub(crate) fn data_bytes(step: &Step) -> u64 {
    let written = step.blocks().filter(|_| !matches!(step.op, Op::Zero { .. }));
    written.map_or(0, |blocks| (blocks.end - blocks.start) * BLOCK_SIZE as u64)
}

impl Memory {
    /// Inherited records came without `absent` bytes, which count until the first checkpoint.
    pub fn new(mut share: Share, inodes: Rc<InodeCache>, absent: u64, is_shed: bool) -> Self {
        let (shed, inherited) = if is_shed { (absent, 0) } else { (0, absent) };
        share.set_shed(shed);
        share.take(inherited);
        Self {
            share,
            surcharges: Surcharges::default(),
            inodes,
            progress: 0.0,
            overdraft: 0,
            inherited,
            covered: 0,
        }
    }

    fn has_allowance(&self) -> bool {
        self.share.fullness() < FREE_UP_TO + (1.0 - FREE_UP_TO) * self.progress.min(1.0)
    }

    /// Takes what a new record costs until a checkpoint covers it, and returns that.
    pub fn charge(&mut self, step: &Step, base: &Base, rolled_back: Position) -> u64 {
        let cost = weight(step) + self.surcharges.charge(step, base, rolled_back, &self.inodes);
        if matches!(step.op, Op::Zero { .. }) && !self.has_allowance() {
            self.overdraft += cost;
        }
        self.share.take(cost);
        cost
    }

    pub fn begin_checkpoint(&mut self) {
        self.surcharges.begin_checkpoint();
    }

    pub fn note_covered(&mut self, steps: &[Step]) {
        self.covered += steps.iter().map(weight).sum::<u64>();
    }

    /// The records up to `through` have been freed.
    pub fn release(&mut self, through: Position) {
        (self.overdraft, self.progress) = (0, 0.0);
        let held = std::mem::take(&mut self.covered) + std::mem::take(&mut self.inherited);
        self.share.set_shed(0);
        self.share.give_back(held + self.surcharges.settle(through));
    }

    /// What it holds beyond the [`weight`] of the tail and of withheld writes.
    pub fn extras(&self) -> u64 {
        self.covered + self.inherited + self.surcharges.owed()
    }
}

impl DiskState {
    pub fn share(&self) -> &Share {
        &self.memory.share
    }

    /// Whether the disk may take another write now.
    pub fn has_memory(&self) -> bool {
        self.memory.has_allowance()
    }

    /// When the cluster is full, a trim is the way out, and may go past the bound.
    pub fn may_overdraw(&self) -> bool {
        self.is_out_of_space() && self.memory.overdraft < OVERDRAFT_MAX
    }

    /// This share of the present checkpoint is on three hosts.
    pub fn note_progress(&mut self, progress: f64) {
        let had_memory = self.has_memory();
        self.memory.progress = self.memory.progress.max(progress);
        if !had_memory && self.has_memory() {
            self.memory.share.wake_waiters();
        }
    }
}
