//! What a disk's writer knows: the last checkpoint, everything appended since, and what is on its way into the log.
//!
//! [`DiskState`] is the one owner of all that. Nothing in this folder waits, so each method sees and leaves a whole
//! state. A task that must wait does so outside, for one of the [`Signals`], and then asks again.
//!
//! | For                                               | See                                 |
//! |---------------------------------------------------|-------------------------------------|
//! | whether data may be appended now                  | `admit`                             |
//! | what a record changes                             | `append`                            |
//! | the records since the checkpoint, as reads see it | `tail`, `dirty`, `rollback`         |
//! | what they cost                                    | `memory`, `surcharge`               |
//! | writes whose bytes go straight to the holders     | `staged`                            |
//! | writes that are kept out of the log               | `shortage`, `resume`, `remake`      |
//! | when the next checkpoint comes, and what it frees | `checkpoint`, `trickle`, `patches`  |
//! | what must always hold                             | `check`                             |

mod admit;
mod append;
mod check;
mod checkpoint;
pub(crate) mod dirty;
mod memory;
mod merging;
mod patches;
mod provisional;
mod remake;
mod resume;
mod rollback;
mod shortage;
mod staged;
mod surcharge;
mod tail;
#[cfg(test)]
mod tests;
mod trickle;

use std::rc::Rc;

pub(crate) use admit::{Admit, GuestChange, Lack, Purpose, Receipt, Record, Standing};
use bytes::Bytes;
use checkpoint::Schedule;
pub(crate) use checkpoint::{Base, Plan};
use kelpie_env::{Instant, Rt, Signal};
use kelpie_inode::{Meta, Op, Step};
use kelpie_types::Position;
use memory::Memory;
pub(crate) use memory::data_bytes;
use merging::MergeQueue;
use provisional::Provisional;
pub(crate) use remake::{AwaitedWrite, EdgeBlocks};
pub(crate) use rollback::NOW;
pub(crate) use shortage::AMPLE_SPACE;
use shortage::Shortage;
pub(crate) use staged::PackedStagings;
use staged::StagedWrites;
pub(crate) use surcharge::{rewriting_cost, whole_slots_trimmed};
use tail::Tail;

use crate::budget::Share;
use crate::inode_cache::InodeCache;

/// What the state needs of the log's writer. None of it waits.
pub(crate) trait Log {
    fn append(&self, op: &Op, body: Bytes) -> Position;
    fn last(&self) -> Position;
    fn committed(&self) -> Position;
    fn is_trimmed(&self) -> bool;
    fn is_deposed(&self) -> bool;
    fn lacks_room(&self) -> bool;
    fn follow_this_node(&self);
}

/// How the state wakes the tasks that wait for it.
#[derive(Default)]
pub(crate) struct Signals {
    /// A command was appended, or the catalog has been told of one.
    pub commanded: Signal,
    /// The next checkpoint may be due sooner than was thought.
    pub checkpoint_due: Signal,
    /// A checkpoint has been committed, and its memory given back.
    pub checkpointed: Signal,
    /// The dirty map has fewer absent blocks.
    pub supplied: Signal,
    /// The keepers' free space has been measured again, or withheld writes have gone.
    pub shortage_changed: Signal,
    /// A slot waits to have its layers merged.
    pub merge_due: Signal,
}

pub(crate) struct DiskState {
    log: Rc<dyn Log>,
    rt: Rt,
    signals: Rc<Signals>,
    began: Instant,
    /// When this node became the writer, on whichever thread.
    writer_since: Instant,

    /// The last committed checkpoint.
    base: Rc<Base>,
    /// The records since, and the dirty map.
    tail: Tail,
    /// The state after the newest record, committed or not. Its root may not be stored yet.
    head: Meta,
    provisional: Provisional,
    /// The newest record that has changed more than the disk's contents.
    last_command: Position,
    /// No later record is a guest's write.
    guests_last: Position,

    memory: Memory,
    staged: StagedWrites,
    shortage: Shortage,
    schedule: Schedule,
    merges: MergeQueue,
    /// How many more changes go unchecked. `None` on a real node.
    changes_until_check: Option<usize>,
}

/// What a new state is given by its gateway.
pub(crate) struct Resources {
    pub log: Rc<dyn Log>,
    pub rt: Rt,
    pub share: Share,
    pub inodes: Rc<InodeCache>,
}

impl DiskState {
    /// The `inherited` records must then be given to [`Self::replay`], in order.
    pub fn new(resources: Resources, base: Base, inherited: &[Step], is_shed: bool) -> Self {
        let Resources { log, rt, share, inodes } = resources;
        let absent = inherited.iter().filter(|step| step.lacks_bytes()).map(data_bytes).sum();
        Self {
            log,
            signals: Rc::default(),
            began: rt.now(),
            writer_since: rt.now(),
            tail: Tail::new(base.through, is_shed),
            head: base.meta.ready_for(inherited),
            guests_last: base.through,
            base: Rc::new(base),
            provisional: Provisional::default(),
            last_command: Position::ZERO,
            memory: Memory::new(share, inodes, absent, is_shed),
            staged: StagedWrites::new(&rt),
            shortage: Shortage::default(),
            schedule: Schedule::new(&rt),
            merges: MergeQueue::default(),
            changes_until_check: rt.checks_invariants().then_some(0),
            rt,
        }
    }

    pub fn signals(&self) -> &Rc<Signals> {
        &self.signals
    }

    /// A move to another thread mustn't put off the log's move to this node's keepers.
    pub fn carry_on_since(&mut self, writer_since: Instant) {
        self.writer_since = writer_since;
    }

    pub fn writer_since(&self) -> Instant {
        self.writer_since
    }

    /// When this turn as the writer began.
    pub fn began(&self) -> Instant {
        self.began
    }

    pub fn base(&self) -> &Rc<Base> {
        &self.base
    }

    pub fn tail(&self) -> &Tail {
        &self.tail
    }

    pub fn head(&self) -> &Meta {
        &self.head
    }

    /// Once this is committed, so is all that the head says, apart from its root.
    pub fn last_command(&self) -> Position {
        self.last_command
    }

    /// Whether what a guest reads may differ from what it did at this position.
    pub fn may_have_changed_since(&self, position: Position) -> bool {
        self.guests_last.max(self.head.rolled_back) > position
    }
}
