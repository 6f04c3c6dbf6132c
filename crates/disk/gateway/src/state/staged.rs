//! The objects that large writes are staged in, from their birth until a checkpoint declares them dead.

use std::collections::BTreeSet;
use std::rc::Rc;

use kelpie_env::{Pacer, Rt};
use kelpie_holder::{Staging, Stagings};
use kelpie_inode::{Meta, Op, Step};
use kelpie_types::{NodeId, ObjectId, Position, Slot};

use super::DiskState;
use crate::timeouts;

/// Staged bytes stay in memory until write-back, which costs little by reference. So it comes after this many.
const BYTES_PER_CHECKPOINT: u64 = 8 << 20;
/// Each committed position has this many births to give. No other session of the branch can use that position's.
const BIRTHS_PER_POSITION: u64 = 1 << 16;

pub(super) struct StagedWrites {
    /// Births that may still get a pointer.
    open: BTreeSet<Position>,
    next_birth: Position,
    /// Of large writes, staged or not.
    load: Pacer,
    /// Staged since the last checkpoint began.
    recent_bytes: u64,
    /// By the positions of their pointers.
    pointed_to: Stagings,
    /// With a pointer or abandoned. They are freed once a checkpoint allows.
    spent: Vec<Spent>,
}

pub(crate) struct Spent {
    pub object: ObjectId,
    pub stand_ins: Vec<NodeId>,
}

/// What the log doesn't say of them, for a session that goes on from the same committed position.
pub(crate) struct PackedStagings {
    next_birth: Position,
    spent: Vec<Spent>,
}

impl StagedWrites {
    pub fn new(rt: &Rt) -> Self {
        let (open, next_birth, pointed_to, spent) = Default::default();
        let load = Pacer::new(rt.clone(), timeouts::LOGGED_BURST);
        Self { open, next_birth, load, recent_bytes: 0, pointed_to, spent }
    }

    /// Whether enough has been staged for another checkpoint.
    pub fn is_due(&self) -> bool {
        self.recent_bytes >= BYTES_PER_CHECKPOINT
    }

    pub fn begin_checkpoint(&mut self) {
        self.recent_bytes = 0;
    }

    /// Takes charge of an object that an earlier writer staged, for the record at `position`.
    pub fn inherit(&mut self, position: Position, object: ObjectId) {
        self.pointed_to.insert(position, Staging::inherited(object));
        self.spent.push(Spent { object, stand_ins: Vec::new() });
    }

    fn next_birth(&self, committed: Position) -> Position {
        let first = Position::FIRST_STAGED.0.saturating_add(committed.0.saturating_mul(BIRTHS_PER_POSITION));
        self.next_birth.max(Position(first))
    }

    pub fn check(&self) {
        assert!(self.open.last().is_none_or(|&birth| birth < self.next_birth), "no birth is given twice");
    }
}

impl DiskState {
    /// Counts a large write, and says whether such writes have lately come faster than the log is left to take.
    pub fn note_large_write(&mut self, bytes: u64, logged_rate: u64) -> bool {
        let (now, load) = (self.rt.now(), &self.staged.load);
        let debt = load.charge(0, logged_rate) - now;
        // The debt is capped, so that a disk is soon back on the log once it calms down.
        if debt < 4 * timeouts::LOGGED_BURST {
            load.charge(bytes, logged_rate);
        }
        logged_rate == 0 || !debt.is_zero()
    }

    /// Names a new staged object, which no checkpoint declares dead before [`Self::end_staging`].
    pub fn begin_staging(&mut self, slot: Slot) -> Option<ObjectId> {
        let (staged, committed) = (&mut self.staged, self.log.committed());
        let birth = staged.next_birth(committed);
        (birth < staged.next_birth(committed.next())).then(|| {
            staged.next_birth = birth.next();
            staged.open.insert(birth);
            ObjectId { disk: self.head.disk, slot, birth, branch: self.head.branch() }
        })
    }

    /// It has its pointer, or never will.
    pub fn end_staging(&mut self, staging: &Staging) {
        assert!(self.staged.open.remove(&staging.object.birth), "a staging ends once");
        self.staged.spent.push(Spent { object: staging.object, stand_ins: staging.stand_ins() });
    }

    pub(super) fn note_pointer(&mut self, position: Position, staging: Rc<Staging>, bytes: u64) {
        let is_open = self.staged.open.contains(&staging.object.birth);
        assert!(is_open, "a pointer is only to an object that no checkpoint can have declared dead");
        self.staged.recent_bytes += bytes;
        self.staged.pointed_to.insert(position, staging);
        if self.staged.is_due() {
            self.signals.checkpoint_due.notify();
        }
    }

    pub fn pack_stagings(&mut self) -> PackedStagings {
        assert!(self.staged.open.is_empty(), "no write is under way");
        PackedStagings { next_birth: self.staged.next_birth, spent: std::mem::take(&mut self.staged.spent) }
    }

    /// They include the objects that the replay has found.
    pub fn unpack_stagings(&mut self, PackedStagings { next_birth, spent }: PackedStagings) {
        (self.staged.next_birth, self.staged.spent) = (next_birth, spent);
    }

    /// Of the pointers in the tail.
    pub fn stagings(&self) -> &Stagings {
        &self.staged.pointed_to
    }

    /// Those whose pointers have left the tail.
    pub fn take_covered_stagings(&mut self) -> Vec<Rc<Staging>> {
        let covered = self.staged.pointed_to.extract_if(|&position, _| position <= self.base.through);
        covered.map(|(_, staging)| staging).collect()
    }

    /// The lowest birth that a record after `through` points to, or ever can.
    pub fn staging_horizon(&self, through: Position) -> Position {
        let birth =
            |step: &Step| if let Op::Staged { origin, .. } = step.op { Some(origin.birth) } else { None };
        let later = self.tail.steps().iter().rev().take_while(|step| step.position > through);
        let births = later.filter_map(birth).chain(self.staged.open.first().copied());
        births.fold(self.staged.next_birth(self.log.committed()), Position::min)
    }

    /// The staged objects that die when this checkpoint commits.
    pub fn take_spent(&mut self, checkpoint: &Meta) -> Vec<Spent> {
        let is_dead =
            |it: ObjectId| it.branch != checkpoint.branch() || it.birth < checkpoint.staging_horizon;
        self.staged.spent.extract_if(.., |spent| is_dead(spent.object)).collect()
    }
}
