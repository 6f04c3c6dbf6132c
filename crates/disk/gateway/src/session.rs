//! One turn as a disk's writer: the last checkpoint, and everything appended since.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use bytes::Bytes;
use kelpie_env::sabotage::{Rule, garbled};
use kelpie_env::{Instant, Rt, Signal, YieldBudget, race};
use kelpie_inode::{Action, Meta, Op, Reservation, Step};
use kelpie_log::{Deposed, Payload, Writer};
use kelpie_types::{BLOCK_SIZE, Branch, Position, codec};

use crate::background::checkpoint::Checkpointer;
use crate::background::chores::Told;
use crate::background::merge::Merger;
use crate::background::shortage::Shortage;
use crate::background::sweep::Sweeper;
use crate::commands::readers::Readers;
use crate::io::staging::Stager;
use crate::io::throttle::Throttle;
use crate::ownership::shedding::{Shedding, data_bytes, shed};
use crate::ownership::stopped::Contents;
use crate::state::provisional::Provisional;
use crate::state::surcharge::whole_slots_trimmed;
use crate::state::tail::Tail;
use crate::{Gateway, timeouts};

/// Taking in a record, in the units of a [`YieldBudget`]. A trim takes one more for each slot.
const REPLAY_COST: usize = 4;

pub(crate) struct Session {
    pub writer: Writer,
    pub rt: Rt,
    /// Tells this session's cached blocks from any other's.
    pub number: u64,
    pub began: Instant,
    /// When a client or a command last needed it.
    pub last_use: Cell<Instant>,

    /// The state after the newest record, committed or not. Its root may not be stored yet.
    pub head: RefCell<Meta>,
    pub checkpointer: Checkpointer,
    pub tail: Tail,
    pub provisional: Provisional,
    /// The newest record that has changed more than the disk's contents.
    pub last_command: Cell<Position>,
    /// A command was appended, or the catalog has been told of one.
    pub commanded: Signal,

    pub shortage: Shortage,
    pub stager: Stager,
    pub shedding: Shedding,
    pub throttle: Throttle,
    pub sweeper: Sweeper,
    pub merger: Merger,
    pub told: Told,
    pub readers: Readers,
}

impl Session {
    /// `earlier` is the memory that the session which this one replaces is about to give back.
    pub async fn new(gateway: &Gateway, writer: Writer, contents: Contents, earlier: u64) -> Rc<Self> {
        let (Contents { base, mut steps }, throttle) = (contents, Throttle::new(gateway));
        let is_shed = !throttle.share.could_hold(steps.iter().map(data_bytes).sum(), earlier);
        if is_shed {
            tracing::debug!(disk = %base.meta.disk, "shedding a tail that doesn't fit in memory");
            writer.shed_bodies();
            steps.iter_mut().for_each(shed);
        }
        throttle.note_absent(steps.iter().filter(|it| it.lacks_bytes()).map(data_bytes).sum(), is_shed);
        // Other takeovers must see all of it before this one yields.
        let untaken = gateway.budget.share();
        untaken.take(steps.iter().map(|step| step.body.len() as u64).sum());
        let (rt, now) = (gateway.rt().clone(), gateway.rt().now());
        let session = Self {
            writer,
            number: rt.random(),
            began: now,
            last_use: Cell::new(now),
            head: RefCell::new(base.meta.ready_for(&steps)),
            merger: Merger::default(),
            tail: Tail::new(base.through, is_shed),
            checkpointer: Checkpointer::new(&rt, base),
            provisional: Provisional::default(),
            last_command: Cell::default(),
            commanded: Signal::default(),
            shortage: Shortage::default(),
            stager: Stager::new(&rt, gateway.staging),
            shedding: Shedding::default(),
            throttle,
            sweeper: Sweeper::default(),
            told: Told::default(),
            readers: Readers::default(),
            rt,
        };
        let mut budget = YieldBudget::default();
        for step in steps {
            let work = REPLAY_COST + whole_slots_trimmed(&step) as usize;
            untaken.give_back(step.body.len() as u64);
            session.take_in(step, session.rt.now());
            budget.spend(work).await;
        }
        session.tail.apply_rollbacks();
        Rc::new(session)
    }

    pub fn append(&self, op: Op, body: Bytes) -> Position {
        self.assert_may_append(&op, &body);
        let logged = if matches!(op, Op::Staged { .. }) { Bytes::new() } else { body.clone() };
        let position = self
            .writer
            .append(Payload { head: garbled(Rule::GarbleDiskRecords, codec::encode(&op)), body: logged });
        let now = self.rt.now();
        if op.serial() != 0 && now - self.began >= timeouts::LOG_FOLLOWS_AFTER {
            self.writer.follow_this_node();
        }
        let step = Step { position, op, body };
        if step.op.serial() != 0 && self.head.borrow().branch() != Branch::ZERO {
            self.merger.note_guest_record(&step);
        }
        self.take_in(step, now);
        if self.head.borrow().rolled_back == position {
            self.tail.apply_rollbacks();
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

    fn take_in(&self, step: Step, now: Instant) {
        // The source is told that it has ended only once that is committed, as for a command.
        if step.op.serial() != 0 && self.head.borrow().next_write_ends_source() {
            self.last_command.set(step.position);
        }
        let apply = |head: &mut Meta| _ = head.apply(step.position, &step.op);
        self.provisional.watch(&mut self.head.borrow_mut(), step.position, self.writer.committed(), apply);
        let head = self.head.borrow();
        if step.blocks().is_some() {
            let gap = self.serials_before_withheld();
            assert!(
                gap.is_none_or(|gap| (1..gap.end).contains(&step.op.serial())),
                "no serial passes a withheld write's"
            );
        } else {
            self.last_command.set(step.position);
            self.commanded.notify();
        }
        if let Some(object) = step.inherited_staging(head.disk) {
            self.stager.inherit(step.position, object);
        }
        if step.lacks_bytes() {
            self.ask_for_checkpoint(step.position);
        }
        let cost = self.throttle.charge(&step, &self.checkpointer.base(), head.rolled_back);
        self.checkpointer.note_append(
            &step.op,
            cost,
            now,
            self.tail.steps().is_empty(),
            &self.throttle.share,
        );
        self.tail.push(step, &head);
    }

    pub async fn while_writer<T>(&self, future: impl Future<Output = T>) -> Result<T, Deposed> {
        race(async { Ok(future.await) }, async {
            self.writer.deposed().await;
            Err(Deposed)
        })
        .await
    }
}
