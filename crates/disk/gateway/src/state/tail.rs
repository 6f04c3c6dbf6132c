//! The records that the last checkpoint doesn't cover, and what reads see of them.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use kelpie_inode::{Meta, Step};
use kelpie_types::{Block, Position, Slot};

use super::dirty::{DirtyMap, Run};
use super::rollback::{Lineage, NOW, Rollback};

/// The records that an empty tail keeps space for.
const IDLE_CAPACITY: usize = 16;

pub(crate) struct Tail {
    /// What the last checkpoint covers.
    start: Position,
    steps: VecDeque<Step>,
    dirty: DirtyMap,
    rollbacks: Vec<Rollback>,
    commands: usize,
    is_shed: bool,
}

impl Tail {
    pub(super) fn new(start: Position, is_shed: bool) -> Self {
        let (steps, dirty, rollbacks) = Default::default();
        Self { start, steps, dirty, rollbacks, commands: 0, is_shed }
    }

    pub fn steps(&self) -> &VecDeque<Step> {
        &self.steps
    }

    pub fn dirty(&self) -> &DirtyMap {
        &self.dirty
    }

    /// The bytes of the inherited writes aren't kept, so absent blocks stay so.
    pub fn is_shed(&self) -> bool {
        self.is_shed
    }

    pub fn step_at(&self, position: Position) -> Option<&Step> {
        self.steps.get(self.steps.binary_search_by_key(&position, |step| step.position).ok()?)
    }

    /// The position of its newest record, or zero.
    pub fn last(&self) -> Position {
        self.steps.back().map_or(Position::ZERO, |step| step.position)
    }

    /// How many of its records are neither writes nor trims.
    pub fn commands(&self) -> usize {
        self.commands
    }

    /// What the disk was made of as of the record at `end`, which no checkpoint covers.
    pub fn lineage(&self, end: Position) -> Lineage {
        Lineage::trace(&self.rollbacks, self.start..end)
    }

    /// `head` is the state after the record. Before any read, a rollback needs [`Self::apply_rollbacks`].
    pub(super) fn push(&mut self, step: Step, head: &Meta) {
        match Run::of(&step) {
            Some(run) => self.dirty.insert(run),
            None => self.commands += 1,
        }
        if head.rolled_back == step.position {
            let (snapshot, root) = (head.ancestry.parent, head.root);
            self.rollbacks.push(Rollback { position: step.position, snapshot, root });
        }
        self.steps.push_back(step);
    }

    /// Makes the dirty map anew if there are any, since it can't undo writes. Says whether it did.
    pub(super) fn apply_rollbacks(&mut self) -> bool {
        if !self.rollbacks.is_empty() {
            self.dirty = self.dirty_map_from_records();
        }
        !self.rollbacks.is_empty()
    }

    fn dirty_map_from_records(&self) -> DirtyMap {
        let mut dirty = DirtyMap::default();
        self.lineage(NOW).steps(&self.steps).filter_map(Run::of).for_each(|run| dirty.insert(run));
        dirty
    }

    pub(super) fn supply(&mut self, slot: Slot, blocks: &[Block]) {
        self.dirty.supply_blocks(slot, blocks);
    }

    /// Takes out the `count` records that a checkpoint has folded, and leaves the dirty map to be cleaned.
    pub(super) fn trim(&mut self, through: Position, count: usize) -> Vec<Step> {
        assert!(std::mem::replace(&mut self.start, through) <= through, "checkpoints never go back");
        // The first checkpoint covers all that was inherited.
        self.is_shed = false;
        let covered: Vec<_> = self.steps.drain(..count).collect();
        let is_exact = self.steps.front().is_none_or(|next| next.position > through);
        assert!(is_exact, "a checkpoint takes in every record that it covers");
        if self.steps.is_empty() {
            self.steps.shrink_to(IDLE_CAPACITY);
        }
        self.rollbacks.retain(|rollback| rollback.position > through);
        self.commands -= covered.iter().filter(|step| step.blocks().is_none()).count();
        covered
    }

    pub(super) fn clean_singles(&mut self) -> Vec<Bytes> {
        self.dirty.clean_singles(self.start)
    }

    pub(super) fn clean_runs(&mut self, from: u64, count: usize) -> Option<u64> {
        self.dirty.clean(self.start, from, count)
    }

    /// `through` is what the last checkpoint covers.
    pub(super) fn check(&self, through: Position) {
        assert_eq!(self.start, through, "the tail begins where the checkpoint ends");
        let positions = std::iter::once(self.start).chain(self.steps.iter().map(|step| step.position));
        assert!(positions.is_sorted_by(|one, next| one < next), "the tail's records are in the log's order");
        let commands = self.steps.iter().filter(|step| step.blocks().is_none()).count();
        assert_eq!(self.commands, commands, "the tail's commands are counted");
        let has_record = |rollback: &Rollback| self.step_at(rollback.position).is_some();
        assert!(self.rollbacks.iter().all(has_record), "each rollback has its record in the tail");
        let (shown, written) = (self.uncovered(&self.dirty), self.uncovered(&self.dirty_map_from_records()));
        assert_eq!(shown, written, "reads see the newest change to each block that no rollback has undone");
    }

    /// Which record each stretch of blocks is from, however the map has cut them.
    fn uncovered(&self, dirty: &DirtyMap) -> Vec<(Range<u64>, Position)> {
        let mut stretches: Vec<(Range<u64>, Position)> = Vec::new();
        for run in dirty.within(0..u64::MAX).filter(|run| run.position > self.start) {
            match stretches.last_mut() {
                Some((blocks, position)) if (blocks.end, *position) == (run.blocks.start, run.position) => {
                    blocks.end = run.blocks.end;
                }
                _ => stretches.push((run.blocks, run.position)),
            }
        }
        stretches
    }
}
