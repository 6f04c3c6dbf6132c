//! The records that the last checkpoint doesn't cover, and what reads see of them.

use std::cell::{Cell, Ref, RefCell};
use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use kelpie_env::{Signal, YieldBudget, yield_now};
use kelpie_inode::{Meta, Op, Step};
use kelpie_types::{Block, Position, Slot};

use crate::state::dirty::{DirtyMap, Run};
use crate::state::rollback::{Lineage, NOW, Rollback};

/// How many records are copied, or cleaned from the dirty map, between chances for other tasks to run.
const RECORDS_PER_STEP: usize = 1024;
/// The records that an empty tail keeps room for.
const IDLE_CAPACITY: usize = 16;

pub(crate) struct Tail {
    /// What the last checkpoint covers.
    start: Cell<Position>,
    steps: RefCell<VecDeque<Step>>,
    dirty: RefCell<DirtyMap>,
    rollbacks: RefCell<Vec<Rollback>>,
    commands: Cell<usize>,
    /// The bytes of the inherited writes aren't kept, so absent blocks stay so.
    is_shed: Cell<bool>,
    /// The dirty map has fewer absent blocks.
    supplied: Signal,
    /// The inherited write that was last fetched for a read had been promoted, so the next probably has too.
    pub were_promoted: Cell<bool>,
}

impl Tail {
    pub fn new(start: Position, is_shed: bool) -> Self {
        let (steps, dirty, rollbacks, commands, supplied, were_promoted) = Default::default();
        Self {
            start: start.into(),
            is_shed: is_shed.into(),
            steps,
            dirty,
            rollbacks,
            commands,
            supplied,
            were_promoted,
        }
    }

    pub fn steps(&self) -> Ref<'_, VecDeque<Step>> {
        self.steps.borrow()
    }

    pub fn dirty(&self) -> Ref<'_, DirtyMap> {
        self.dirty.borrow()
    }

    pub fn is_shed(&self) -> bool {
        self.is_shed.get()
    }

    pub fn step_at(&self, position: Position) -> Option<Step> {
        let steps = self.steps();
        Some(steps[steps.binary_search_by_key(&position, |step| step.position).ok()?].clone())
    }

    /// The position of its newest record, or zero.
    pub fn last(&self) -> Position {
        self.steps().back().map_or(Position::ZERO, |step| step.position)
    }

    /// How many of its records are neither writes nor trims.
    pub fn commands(&self) -> usize {
        self.commands.get()
    }

    /// What the record does to the dirty map, if it is a write or a trim.
    pub fn run_of(&self, step: &Step) -> Option<Run> {
        Some(Run {
            blocks: step.blocks()?,
            absent: step.lacks_bytes(),
            position: step.position,
            bytes: step.body.clone(),
        })
    }

    /// `head` is the state after the record. Before any read, a rollback needs [`Self::apply_rollbacks`].
    pub fn push(&self, step: Step, head: &Meta) {
        match self.run_of(&step) {
            Some(run) => self.dirty.borrow_mut().insert(run),
            None => self.commands.update(|count| count + 1),
        }
        if head.rolled_back == step.position {
            let rollback =
                Rollback { position: step.position, snapshot: head.ancestry.parent, root: head.root };
            self.rollbacks.borrow_mut().push(rollback);
        }
        self.steps.borrow_mut().push_back(step);
    }

    /// Makes the dirty map anew if there are any, since it can't undo writes.
    pub fn apply_rollbacks(&self) {
        if self.rollbacks.borrow().is_empty() {
            return;
        }
        let mut dirty = DirtyMap::default();
        for run in self.lineage(NOW).steps(&self.steps()).filter_map(|step| self.run_of(step)) {
            dirty.insert(run);
        }
        self.dirty.replace(dirty);
        self.supplied.notify();
    }

    /// What the disk was made of as of the record at `end`, which no checkpoint covers.
    pub fn lineage(&self, end: Position) -> Lineage {
        Lineage::trace(&self.rollbacks.borrow(), self.start.get()..end)
    }

    /// Lets reads have the bytes of inherited staged writes.
    pub fn supply(&self, slot: Slot, blocks: &[Block]) {
        if !self.is_shed() {
            crate::ownership::inherit::supply(&mut self.dirty.borrow_mut(), slot, blocks);
            self.supplied.notify();
        }
    }

    pub async fn until_present(&self, blocks: Range<u64>) {
        self.supplied
            .until(|| self.dirty().within(blocks.clone()).all(|run| !run.absent).then_some(()))
            .await;
    }

    /// The records up to `through`. Staged ones come without their bytes, which have their checksums already.
    pub async fn steps_to_fold(&self, through: Position) -> Vec<Step> {
        let count = self.steps().partition_point(|step| step.position <= through);
        let copy = |step: &Step| match step.op {
            Op::Staged { .. } => Step { position: step.position, op: step.op.clone(), body: Bytes::new() },
            _ => step.clone(),
        };
        let mut steps = Vec::with_capacity(count);
        loop {
            let end = count.min(steps.len() + RECORDS_PER_STEP);
            steps.extend(self.steps().range(steps.len()..end).map(copy));
            if end == count {
                return steps;
            }
            yield_now().await;
        }
    }

    /// Takes out the `count` records that a checkpoint has folded. [`Self::clean_dirty_map`] must follow.
    pub fn trim(&self, through: Position, count: usize) -> Vec<Step> {
        assert!(self.start.replace(through) <= through, "checkpoints never go back");
        // The first checkpoint covers all that was inherited.
        self.is_shed.set(false);
        let mut steps = self.steps.borrow_mut();
        let covered: Vec<_> = steps.drain(..count).collect();
        let is_exact = steps.front().is_none_or(|next| next.position > through);
        assert!(is_exact, "a checkpoint takes in every record that it covers");
        if steps.is_empty() {
            steps.shrink_to(IDLE_CAPACITY);
        }
        self.rollbacks.borrow_mut().retain(|rollback| rollback.position > through);
        let commands = covered.iter().filter(|step| step.blocks().is_none()).count();
        self.commands.update(|count| count - commands);
        covered
    }

    /// It only repeats what the checkpoint says, so this can be done by degrees.
    pub async fn clean_dirty_map(&self) {
        let (singles, mut budget) =
            (self.dirty.borrow_mut().clean_singles(self.start.get()), YieldBudget::default());
        for _freed in singles {
            budget.spend(1).await;
        }
        let clean = |from| self.dirty.borrow_mut().clean(self.start.get(), from, RECORDS_PER_STEP);
        let mut next = clean(0);
        while let Some(from) = next {
            yield_now().await;
            next = clean(from);
        }
        self.supplied.notify();
    }
}
