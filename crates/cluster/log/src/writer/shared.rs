//! What a writer's handle and tasks have in common, and how its turn ends.

use std::cell::{Cell, OnceCell, RefCell};
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::time::Duration;

use kelpie_env::{Rt, Signal};
use kelpie_epoch::{Nodes, View};
use kelpie_types::{LogId, NodeId, Position};

use super::Deposed;
use super::confirming::Confirmations;
use super::dispatch::Hedging;
use super::following::Pointer;
use super::members::{Member, Members, Quorum};
use super::tail::Tail;
use super::waiters::Waiters;
use crate::messages::{Authority, Dismiss, OptionalMove, Refusal};
use crate::record::{Generation, Mark, Payload, Record, RecordKind};
use crate::roster::{Roster, Seat, quorum_size};
use crate::{Logs, PATIENCE};

/// The most calls in a row that a step waits for. START may need a newcomer to be installed, briefed and sent it.
const CALLS_PER_STEP: u32 = 3;

pub(crate) struct Shared {
    pub(super) logs: Logs,
    pub(super) log: LogId,
    pub(super) generation: Generation,
    /// What people call the log, once its user has read that from it.
    pub(super) name: OnceCell<String>,
    pub(super) state: RefCell<State>,
    pub(super) me: Weak<Self>,
    /// Until then, a takeover's records are sent to nobody, and nothing is hedged.
    pub(super) is_serving: Cell<bool>,
    /// Whether it is in each of the dispatcher's lists.
    pub(super) is_queued: Cell<bool>,
    pub(crate) is_watched: Cell<bool>,
    /// More is committed, or the turn is over.
    pub(super) progress: Signal,
    /// The roster, the mark, or what some seat knows of them, has changed.
    pub(super) seating: Signal,
    /// A keeper has refused a record for lack of room, or the turn is over.
    pub(super) no_room: Signal,
    /// A record has waited for longer than any hedge is put off in a calm cluster.
    pub(super) lateness: Signal,
    /// Held while the writer tries whether it reaches its keepers.
    pub(super) checking: tokio::sync::Mutex<()>,
}

pub(super) struct State {
    pub roster: Roster,
    pub members: Members,
    /// What a record needs in order to commit.
    pub quorum: Quorum,
    pub mark: Mark,
    pub tail: Tail,
    pub hedging: Hedging,
    pub commit_waiters: Waiters,
    pub confirmation_waiters: Waiters,
    /// Where this generation's START is, once there is one.
    pub start: Option<Position>,
    pub confirmations: Confirmations,
    /// The keepers are the right ones, or as near as the nodes that are up allow.
    pub placed: bool,
    /// The gateway that the log is to follow. A new writer leaves the log where it finds it.
    pub to_follow: Option<NodeId>,
    pub optional_move: Option<OptionalMove>,
    pub pointers: Vec<Pointer>,
    /// The epoch in which pointers are missing only because this writer has yet to send them.
    pub pointers_excused_in: Option<u64>,
    /// Nodes that were sent the log, and may be waiting to hear whether they have a seat.
    pub invited: Nodes,
    /// The newest record that a keeper had no room for.
    pub refused_for_room: Position,
    /// Some keeper has been short of room in this turn.
    pub has_met_full_keeper: bool,
    pub found_cut_off: bool,
    pub deposed: bool,
    /// Its generation goes on, on another thread.
    pub has_moved: bool,
}

impl Shared {
    pub(super) fn new(logs: Logs, log: LogId, generation: Generation, state: State) -> Rc<Self> {
        let (progress, seating, no_room, lateness, checking) = Default::default();
        let state = RefCell::new(state);
        Rc::new_cyclic(|me| Self {
            logs,
            log,
            generation,
            name: OnceCell::new(),
            state,
            me: me.clone(),
            is_serving: Cell::new(false),
            is_queued: Cell::new(false),
            is_watched: Cell::new(false),
            progress,
            seating,
            no_room,
            lateness,
            checking,
        })
    }

    pub(super) fn rt(&self) -> &Rt {
        self.logs.rt()
    }

    pub(super) fn authority(&self, seat: Seat) -> Authority {
        Authority { log: self.log, generation: self.generation, seat }
    }

    /// Waits for `condition`, or else for the turn to end. It is tested now, and whenever `on` is notified.
    pub(super) async fn until(&self, on: &Signal, condition: impl Fn(&State) -> bool) -> Result<(), Deposed> {
        on.until(|| {
            let state = self.state.borrow();
            if condition(&state) { Some(Ok(())) } else { state.deposed.then_some(Err(Deposed)) }
        })
        .await
    }

    /// Gives a step that needs the keepers' drives `limit`, and more for as long as one of them is known to be slow.
    pub(super) async fn within<T>(&self, limit: Duration, step: impl Future<Output = T>) -> Option<T> {
        let (began, mut step) = (self.rt().now(), pin!(step));
        let mut wait = limit;
        while !wait.is_zero() {
            if let Ok(outcome) = self.rt().timeout(wait, step.as_mut()).await {
                return Some(outcome);
            }
            // A newcomer is waited for before any roster names it.
            let (seated, invited) = (self.state.borrow().roster.nodes(), self.state.borrow().invited.clone());
            let for_drives = self.logs.allowance(&seated).max(self.logs.allowance(&invited));
            let allowance = CALLS_PER_STEP * self.logs.peers().timeout(for_drives);
            wait = (limit + allowance).saturating_sub(self.rt().now() - began).min(PATIENCE);
        }
        None
    }

    pub(super) fn append(&self, kind: RecordKind, payload: Payload) -> Position {
        let mut state = self.state.borrow_mut();
        let position = state.tail.last().next();
        state.tail.push(Record { position, author: self.generation, kind, payload }, 0);
        self.enqueue();
        position
    }

    /// Acts on a keeper's refusal of any message.
    pub(crate) fn refused(&self, seat: Seat, refusal: Refusal) {
        match refusal {
            Refusal::Fenced(by) => {
                self.logs.saw(by);
                self.depose("another generation fenced it");
            }
            Refusal::WrongSeat => {
                self.state.borrow_mut().disqualify(seat);
                self.resign_without_quorum();
                self.seating.notify();
            }
            Refusal::NoRoom
            | Refusal::Busy
            | Refusal::NeedsPayloads
            | Refusal::Exists
            | Refusal::OutdatedMove => {}
        }
    }

    pub(crate) fn is_deposed(&self) -> bool {
        self.state.borrow().deposed
    }

    /// Only a takeover can rebuild a set that has no quorum left. The destination of a move can be changed.
    pub(super) fn resign_without_quorum(&self) {
        let (state, view) = (self.state.borrow(), self.logs.peers().view());
        let left = state.members.seats(|member| !member.gone && !member.seat.is_given_up(&view));
        let set = state.roster.committing_set();
        let counts = |seat: &&Seat| left.contains(seat) && !state.roster.was_done_without(**seat, &view);
        let has_quorum = set.iter().filter(counts).count() >= quorum_size(set);
        drop(state);
        if !has_quorum {
            self.depose("too many of its keepers have rebooted or been lost");
        }
    }

    pub(super) fn depose(&self, cause: &str) {
        if !self.is_deposed() {
            let disk = self.log.disk().map(tracing::field::display);
            tracing::info!(log = %self.log, disk, cause, "lost a log");
            self.end();
        }
    }

    pub(super) fn end(&self) {
        let state = &mut *self.state.borrow_mut();
        state.deposed = true;
        state.commit_waiters.wake_through(u64::MAX);
        state.confirmation_waiters.wake_through(u64::MAX);
        self.logs.0.dispatcher.unwatch(self);
        self.progress.notify();
        self.no_room.notify();
        self.seating.notify();
    }

    pub(super) fn release(&self) -> impl Future<Output = ()> + use<> {
        self.end();
        let state = self.state.borrow();
        let nodes = if state.has_moved { Nodes::new() } else { state.roster.nodes() };
        drop(state);
        self.logs.dismiss(&nodes, Dismiss::Release(self.log, self.generation))
    }
}

impl State {
    pub fn new(roster: Roster, view: &View) -> Self {
        let mut members = Members::default();
        members.seat_all(&roster, view);
        Self {
            quorum: members.quorum_of(&roster),
            to_follow: roster.follows,
            optional_move: None,
            pointers: Vec::new(),
            pointers_excused_in: Some(view.number),
            roster,
            members,
            mark: Mark::default(),
            tail: Tail::default(),
            hedging: Hedging::default(),
            commit_waiters: Waiters::default(),
            confirmation_waiters: Waiters::default(),
            start: None,
            confirmations: Confirmations::default(),
            placed: false,
            invited: Nodes::new(),
            refused_for_room: Position::ZERO,
            has_met_full_keeper: false,
            found_cut_off: false,
            deposed: false,
            has_moved: false,
        }
    }

    /// Whether the member has stored the present roster and mark.
    pub fn is_current(&self, member: &Member) -> bool {
        member.stamp == Some(self.roster.stamp) && member.mark >= Some(self.mark.through())
    }

    pub fn is_settled(&self) -> bool {
        self.placed && self.members.iter().all(|(_, member)| !member.is_usable() || self.is_current(member))
    }

    /// Stops counting on a seat that is no more.
    fn disqualify(&mut self, seat: Seat) {
        if let Some((bit, member)) = self.members.find(seat).filter(|(_, member)| !member.gone) {
            member.gone = true;
            self.tail.forget(bit);
            (self.placed, self.optional_move) = (false, None);
        }
    }
}
