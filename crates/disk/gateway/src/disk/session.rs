//! One turn as a disk's writer: the last checkpoint, and everything appended since.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use kelpie_env::sabotage::{Rule, garbled};
use kelpie_env::{Instant, Rt, Signal, YieldBudget, race};
use kelpie_inode::{Action, Meta, Op, Reservation, Step};
use kelpie_log::{Deposed, Payload, Writer};
use kelpie_types::{BLOCK_SIZE, Branch, Position, codec};

use super::brake::Brake;
use super::checkpoint::Schedule;
use super::chores::Told;
use super::last_writer::WriterChanges;
use super::merge::Merger;
use super::rollback::Rollback;
use super::shortage::Shortage;
use super::staging::Stager;
use super::stopped::Contents;
use super::surcharge::{Surcharges, whole_slots_trimmed};
use super::sweep::Sweeper;
use crate::Gateway;
use crate::budget::Share;
use crate::cache::Cache;
use crate::dirty::{DirtyMap, Run};

/// What a record costs in memory beyond its body, here and in the log's writer.
const RECORD_OVERHEAD: u64 = 384;
/// Taking in a record, in the units of a [`YieldBudget`]. A trim takes one more for each slot.
const REPLAY_COST: usize = 4;
/// A guest that still writes after this long is likely to stay, so that moving its log here will pay.
const FOLLOW_AFTER: Duration = Duration::from_secs(3);

/// A committed checkpoint.
pub(super) struct Base {
    pub meta: Meta,
    pub through: Position,
}

pub(super) struct Session {
    pub writer: Writer,
    pub rt: Rt,
    /// Tells this session's cached blocks from any other's.
    pub number: u64,
    /// Changes when write-back starts to update the clean cache, so that older reads keep out of it.
    pub cache_round: Cell<u64>,
    pub began: Instant,
    /// When a client or a command last needed it.
    pub last_use: Cell<Instant>,

    /// The state after the newest record, committed or not. Its root may not be stored yet.
    pub head: RefCell<Meta>,
    pub base: RefCell<Rc<Base>>,
    /// The records after `base`.
    pub tail: RefCell<VecDeque<Step>>,
    pub dirty: RefCell<DirtyMap>,
    /// Those among the records of the tail.
    pub rollbacks: RefCell<Vec<Rollback>>,
    pub writer_changes: RefCell<WriterChanges>,
    /// The memory that the tail takes.
    pub share: Share,
    pub surcharges: RefCell<Surcharges>,
    cache: Rc<Cache>,
    /// How many of the records in the tail are neither writes nor trims.
    pub pending_commands: Cell<usize>,
    /// The newest record that has changed more than the disk's contents.
    pub last_command: Cell<Position>,
    /// The records that have grown the disk and may not be committed, each with the size before it.
    growths: RefCell<Vec<(Position, u64)>>,

    /// A checkpoint was committed, or inherited staged blocks have arrived.
    pub checkpointed: Signal,
    /// A command was appended, or the catalog has been told of one.
    pub commanded: Signal,
    /// The last try at a checkpoint found too few holders with room.
    pub out_of_space: Cell<bool>,
    /// It ended by giving up records that the keepers had no room for.
    pub abandoned: Cell<bool>,
    /// The inherited write that was last fetched for a read had been promoted, so the next probably has too.
    pub were_promoted: Cell<bool>,

    pub shortage: Shortage,
    pub stager: Stager,
    pub brake: Brake,
    pub schedule: Schedule,
    pub sweeper: Sweeper,
    pub merger: Merger,
    pub told: Told,
}

pub(super) fn weight(step: &Step) -> u64 {
    RECORD_OVERHEAD + step.body.len() as u64
}

impl Session {
    pub async fn new(gateway: &Gateway, writer: Writer, Contents { base, steps }: Contents) -> Rc<Self> {
        let (rt, now) = (gateway.rt().clone(), gateway.rt().now());
        let session = Self {
            writer,
            number: rt.random(),
            cache_round: Cell::new(0),
            began: now,
            last_use: Cell::new(now),
            head: RefCell::new(base.meta.ready_for(&steps)),
            merger: Merger::default(),
            base: RefCell::new(Rc::new(base)),
            tail: RefCell::default(),
            dirty: RefCell::default(),
            rollbacks: RefCell::default(),
            writer_changes: RefCell::default(),
            share: gateway.budget.share(),
            surcharges: RefCell::default(),
            cache: gateway.cache.clone(),
            pending_commands: Cell::new(0),
            last_command: Cell::default(),
            growths: RefCell::default(),
            checkpointed: Signal::default(),
            commanded: Signal::default(),
            out_of_space: Cell::new(false),
            abandoned: Cell::new(false),
            were_promoted: Cell::new(false),
            shortage: Shortage::default(),
            stager: Stager::new(&rt, gateway.staging),
            brake: Brake::default(),
            schedule: Schedule::new(gateway.rt()),
            sweeper: Sweeper::default(),
            told: Told::default(),
            rt,
        };
        let mut budget = YieldBudget::default();
        for step in steps {
            let work = REPLAY_COST + whole_slots_trimmed(&step) as usize;
            session.take_in(step);
            budget.spend(work).await;
        }
        if !session.rollbacks.borrow().is_empty() {
            session.rebuild_dirty_map();
        }
        Rc::new(session)
    }

    pub fn append(&self, op: Op, body: Bytes) -> Position {
        self.assert_may_append(&op, &body);
        let logged = if matches!(op, Op::Staged { .. }) { Bytes::new() } else { body.clone() };
        let position = self
            .writer
            .append(Payload { head: garbled(Rule::GarbleDiskRecords, codec::encode(&op)), body: logged });
        if op.serial() != 0 && self.rt.now() - self.began >= FOLLOW_AFTER {
            self.writer.follow_this_node();
        }
        let step = Step { position, op, body };
        if step.op.serial() != 0 && self.head.borrow().branch() != Branch::ZERO {
            self.merger.note_guest_record(&step);
        }
        self.take_in(step);
        if self.head.borrow().rolled_back == position {
            self.rebuild_dirty_map();
        }
        position
    }

    /// Whatever is appended is replayed by every later writer, so a mistake here must stop here.
    fn assert_may_append(&self, op: &Op, body: &Bytes) {
        let head = self.head.borrow();
        assert!(body.len().is_multiple_of(BLOCK_SIZE), "a record holds whole blocks");
        if op.serial() == 0 {
            return;
        }
        let attached = head.attached.expect("a guest's write has an attachment");
        assert!(op.serial() > attached.serial, "an attachment's writes are appended once, and in order");
        let is_live = |held: &Reservation| held.live_parts().any(|part| Some(part.id) == attached.part);
        let has_right = head.reservation.as_ref().map_or(attached.part.is_none(), is_live);
        assert!(has_right, "only its VM writes to a reserved disk, through a part that hasn't ended");
    }

    pub fn append_command(&self, op: Op) -> Position {
        self.append(op, Bytes::new())
    }

    /// Appends an action of the writer's own, which has no ticket.
    pub fn append_action(&self, action: Action) {
        self.append_command(Op::act(0, action));
    }

    /// Waits until all that `head` says, apart from its root, is committed.
    pub async fn commit_commands(&self) -> Result<(), Deposed> {
        self.writer.commit(self.last_command.get()).await
    }

    /// Growth counts only once it is committed, or a write could land beyond the real end.
    pub fn committed_size(&self) -> u64 {
        let mut growths = self.growths.borrow_mut();
        growths.retain(|&(position, _)| position > self.writer.committed());
        growths.iter().map(|&(_, before)| before).fold(self.head.borrow().size, u64::min)
    }

    /// The newest record that no checkpoint covers, or zero.
    pub fn last_in_tail(&self) -> Position {
        self.tail.borrow().back().map_or(Position::ZERO, |step| step.position)
    }

    /// What the record does to the dirty map, if it is a write or a trim.
    pub fn run_of(&self, step: &Step) -> Option<Run> {
        Some(Run {
            blocks: step.blocks()?,
            absent: step.inherited_staging(self.head.borrow().disk).is_some(),
            position: step.position,
            bytes: step.body.clone(),
        })
    }

    fn take_in(&self, step: Step) {
        // The source is told that it has ended only once that is committed, as for a command.
        if step.op.serial() != 0 && self.head.borrow().next_write_ends_source() {
            self.last_command.set(step.position);
        }
        let (size, guests) = (self.head.borrow().size, self.head.borrow().guests);
        self.head.borrow_mut().apply(step.position, &step.op);
        if self.head.borrow().size > size {
            self.growths.borrow_mut().push((step.position, size));
        }
        if self.head.borrow().guests != guests {
            self.writer_changes.borrow_mut().note(step.position, guests, self.writer.committed());
        }
        match self.run_of(&step) {
            Some(run) => {
                assert!(!self.withholds_writes(), "no change passes a withheld write");
                let inherited = step.inherited_staging(self.head.borrow().disk);
                if let Some(object) = inherited {
                    self.stager.inherit(step.position, object);
                    self.ask_for_checkpoint(step.position);
                }
                self.dirty.borrow_mut().insert(run);
            }
            None => {
                self.pending_commands.update(|count| count + 1);
                self.last_command.set(step.position);
                self.commanded.notify();
            }
        }
        let (base, rolled_back) = (self.base.borrow().clone(), self.head.borrow().rolled_back);
        if rolled_back == step.position {
            let head = self.head.borrow();
            let rollback =
                Rollback { position: rolled_back, snapshot: head.ancestry.parent, root: head.root };
            self.rollbacks.borrow_mut().push(rollback);
        }
        let cost =
            weight(&step) + self.surcharges.borrow_mut().charge(&step, &base, rolled_back, &self.cache);
        if matches!(step.op, Op::Zero { .. }) && !self.has_room() {
            self.brake.overdraw(cost);
        }
        self.share.take(cost);
        if self.schedule.trickle.note_record(&step.op, cost) {
            self.schedule.due.notify();
        }
        let mut tail = self.tail.borrow_mut();
        self.schedule.note_append(self.rt.now(), tail.is_empty(), &self.share);
        tail.push_back(step);
    }

    pub fn abandon(&self) {
        self.abandoned.set(true);
        self.writer.abandon();
    }

    pub async fn while_writer<T>(&self, future: impl Future<Output = T>) -> Result<T, Deposed> {
        race(async { Ok(future.await) }, async {
            self.writer.deposed().await;
            Err(Deposed)
        })
        .await
    }
}
