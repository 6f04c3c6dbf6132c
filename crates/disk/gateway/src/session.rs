//! One turn as a disk's writer: its [`DiskState`], and the ways to wait for that to change.

use std::cell::{Cell, Ref, RefCell};
use std::rc::Rc;

use bytes::Bytes;
use kelpie_env::sabotage::{Rule, garbled};
use kelpie_env::{Instant, Rt, YieldBudget, race};
use kelpie_epoch::View;
use kelpie_inode::{Action, Meta, Op, Step};
use kelpie_log::{Deposed, Payload, Writer};
use kelpie_peers::Peers;
use kelpie_types::{Position, codec};

use crate::Gateway;
use crate::background::chores::Told;
use crate::background::sweep::Sweeper;
use crate::commands::readers::Readers;
use crate::io::backpressure::MemoryLines;
use crate::ownership::shedding::shed;
use crate::ownership::stopped::Contents;
use crate::state::{Base, DiskState, Log, Resources, Signals, data_bytes, whole_slots_trimmed};

/// Taking in a record, in the units of a [`YieldBudget`]. A trim takes one more for each slot.
const REPLAY_COST: usize = 4;

pub(crate) struct Session {
    /// For waiting on the log. Only the state appends to it.
    pub writer: Rc<Writer>,
    pub rt: Rt,
    /// Tells this session's cached blocks from any other's.
    pub number: u64,
    state: RefCell<DiskState>,
    pub signals: Rc<Signals>,
    pub memory_lines: MemoryLines,

    // No record depends on the rest.
    /// When a client or a command last needed it.
    pub last_use: Cell<Instant>,
    /// The inherited write that was last fetched for a read had been promoted, so the next probably has too.
    pub were_promoted: Cell<bool>,
    /// The last epoch in which the keepers have confirmed this writer for the holders' sake.
    confirmed_in: Cell<u64>,
    pub sweeper: Sweeper,
    pub told: Told,
    pub readers: Readers,
}

impl Session {
    /// `earlier` is the memory that the session which this one replaces is about to give back.
    pub async fn new(gateway: &Gateway, writer: Writer, contents: Contents, earlier: u64) -> Rc<Self> {
        let Contents { base, mut steps } = contents;
        let is_shed = !gateway.budget.share().could_hold(steps.iter().map(data_bytes).sum(), earlier);
        if is_shed {
            tracing::debug!(disk = %base.meta.disk, "shedding a tail that doesn't fit in memory");
            writer.shed_bodies();
            steps.iter_mut().for_each(shed);
        }
        // Other takeovers must see all of it before this one yields.
        let mut untaken = gateway.budget.share();
        untaken.take(steps.iter().map(|step| step.body.len() as u64).sum());
        let mut session =
            Self::before_replay(gateway, writer, (base, &steps), is_shed, gateway.rt().random());
        let mut budget = YieldBudget::default();
        for step in steps {
            let work = REPLAY_COST + whole_slots_trimmed(&step) as usize;
            untaken.give_back(step.body.len() as u64);
            session.state.get_mut().replay(step);
            budget.spend(work).await;
        }
        session.change(DiskState::end_replay);
        Rc::new(session)
    }

    /// Goes on from the session with this `number` on another thread, whose records were all in memory.
    pub fn carry_on(gateway: &Gateway, writer: Writer, contents: Contents, number: u64) -> Rc<Self> {
        let Contents { base, steps } = contents;
        let mut session = Self::before_replay(gateway, writer, (base, &steps), false, number);
        steps.into_iter().for_each(|step| session.state.get_mut().replay(step));
        session.change(DiskState::end_replay);
        Rc::new(session)
    }

    fn before_replay(
        gateway: &Gateway,
        writer: Writer,
        (base, steps): (Base, &[Step]),
        is_shed: bool,
        number: u64,
    ) -> Self {
        let share = gateway.budget.share();
        let (rt, writer) = (gateway.rt().clone(), Rc::new(writer));
        let resources =
            Resources { log: writer.clone(), rt: rt.clone(), share, inodes: gateway.cache.inodes.clone() };
        let state = DiskState::new(resources, base, steps, is_shed);
        Self {
            writer,
            number,
            signals: state.signals().clone(),
            last_use: Cell::new(state.began()),
            state: RefCell::new(state),
            memory_lines: MemoryLines::default(),
            were_promoted: Cell::new(false),
            confirmed_in: Cell::new(0),
            sweeper: Sweeper::default(),
            told: Told::default(),
            readers: Readers::default(),
            rt,
        }
    }

    /// It must be let go of before any wait, which Clippy checks, and before any [`Self::change`].
    pub fn state(&self) -> Ref<'_, DiskState> {
        self.state.borrow()
    }

    /// The only way to change the state. `change` can't wait, and must reach the state only through its argument:
    /// neither by this session, nor by dropping a request or a staged piece.
    pub fn change<T>(&self, change: impl FnOnce(&mut DiskState) -> T) -> T {
        self.state.borrow_mut().change(change)
    }

    pub fn head(&self) -> Ref<'_, Meta> {
        Ref::map(self.state(), DiskState::head)
    }

    pub fn base(&self) -> Rc<Base> {
        self.state().base().clone()
    }

    pub fn append_command(&self, op: Op) -> Position {
        self.change(|state| state.append_command(op))
    }

    pub fn append_action(&self, action: Action) {
        self.change(|state| state.append_action(action));
    }

    /// Waits until all that the head says, apart from its root, is committed.
    pub async fn commit_commands(&self) -> Result<(), Deposed> {
        let position = self.state().last_command();
        self.writer.commit(position).await
    }

    /// The present epoch, once the keepers have confirmed this writer in it. Holders may be sent changes only in such
    /// a one, since a restore of the other hosts may have undone committed records. If it is deposed, this never returns.
    pub async fn confirmed_view(&self, peers: &Peers) -> Rc<View> {
        loop {
            let view = peers.view();
            if self.confirmed_in.get() == view.number || kelpie_log::acts_as_older(peers) {
                return view;
            }
            self.until_confirmed().await;
            self.confirmed_in.update(|number| number.max(view.number));
        }
    }

    /// Has the keepers confirm this writer now. If it is deposed, this never returns.
    pub async fn until_confirmed(&self) {
        if self.writer.confirm().await.is_err() {
            std::future::pending().await
        }
    }

    pub async fn while_writer<T>(&self, future: impl Future<Output = T>) -> Result<T, Deposed> {
        race(async { Ok(future.await) }, async {
            self.writer.deposed().await;
            Err(Deposed)
        })
        .await
    }
}

impl Log for Writer {
    fn append(&self, op: &Op, body: Bytes) -> Position {
        self.append(Payload { head: garbled(Rule::GarbleDiskRecords, codec::encode(op)), body })
    }

    fn last(&self) -> Position {
        self.last()
    }

    fn committed(&self) -> Position {
        self.committed()
    }

    fn is_trimmed(&self) -> bool {
        self.is_trimmed()
    }

    fn is_deposed(&self) -> bool {
        self.is_deposed()
    }

    fn lacks_room(&self) -> bool {
        self.lacks_room()
    }

    fn follow_this_node(&self) {
        self.follow_this_node();
    }
}
