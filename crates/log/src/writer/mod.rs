//! The proposer: the one process that may append to a log.

mod briefing;
mod dispatch;
mod lease;
mod members;
mod moving;
mod tail;

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use kelpie_env::{Instant, Rt, Signal, Task};
use kelpie_epoch::Nodes;
use kelpie_types::{LogId, Position};
use members::{Members, Quorum};
use tail::Tail;

use crate::messages::{Authority, Dismiss, Refusal};
use crate::record::{Generation, Mark, MarkHead, Payload, Record, RecordKind};
use crate::roster::{Roster, Seat};
use crate::{Logs, Replay};

/// A takeover that commits nothing for this long starts again, with whoever is left.
const TAKEOVER_STALL_MAX: Duration = Duration::from_secs(4);
/// How far a salvage skips ahead: further than any lost tail can have gone.
const LEAP: u64 = 1 << 32;

/// The writer's turn is over. Records that it hadn't committed may or may not be in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this writer has lost the log")]
pub struct Deposed;

/// Dropping it ends its turn and gives up its lease.
pub struct Writer {
    shared: Rc<Shared>,
    tasks: RefCell<Vec<Task>>,
}

pub(crate) struct Shared {
    logs: Logs,
    log: LogId,
    generation: Generation,
    state: RefCell<State>,
    /// There may be records to send.
    work: Signal,
    /// More is committed, the lease was renewed, or the turn is over.
    progress: Signal,
    /// The roster, the mark, or what some seat knows of them, has changed.
    seating: Signal,
}

struct State {
    roster: Roster,
    members: Members,
    /// What a record needs in order to commit.
    quorum: Quorum,
    mark: Mark,
    tail: Tail,
    /// Where this generation's START is, once there is one.
    start: Option<Position>,
    lease: lease::Lease,
    /// The keepers are the right ones, or as near as the nodes that are up allow.
    placed: bool,
    /// Nodes that were sent the log, and may be waiting to hear whether they have a seat.
    invited: Nodes,
    /// The newest record that a keeper had no room for.
    refused_for_room: Position,
    deposed: bool,
}

/// What a takeover found.
pub(crate) struct Inheritance {
    pub mark: Mark,
    pub records: Vec<Record>,
    pub must_store: Vec<Seat>,
}

impl Writer {
    pub(crate) fn new(
        logs: &Logs,
        log: LogId,
        generation: Generation,
        roster: Roster,
        leases: Vec<Seat>,
        fenced_at: Instant,
    ) -> Self {
        let mut members = Members::default();
        members.seat_all(&roster, &logs.peers().view());
        let mut state = State {
            quorum: members.quorum_of(&roster),
            roster,
            members,
            mark: Mark::default(),
            tail: Tail::default(),
            start: None,
            lease: lease::Lease::default(),
            placed: false,
            invited: Nodes::new(),
            refused_for_room: Position::ZERO,
            deposed: false,
        };
        leases.into_iter().for_each(|seat| state.heard(seat, fenced_at, true));
        let shared = Rc::new(Shared {
            logs: logs.clone(),
            log,
            generation,
            state: RefCell::new(state),
            work: Signal::default(),
            progress: Signal::default(),
            seating: Signal::default(),
        });
        logs.0.leases.add(&shared);
        Self { shared, tasks: RefCell::default() }
    }

    /// Steps 5 and 6 of a takeover.
    pub(crate) async fn inherit(&self, inheritance: Inheritance) -> Result<Replay, Deposed> {
        let Inheritance { mark, records, must_store } = inheritance;
        let (shared, rt) = (&self.shared, self.shared.rt());
        {
            let mut state = shared.state.borrow_mut();
            state.tail = Tail::after(mark.through());
            state.mark = mark;
        }
        self.tasks.borrow_mut().push(rt.task(shared.clone().keep_seats_briefed()));
        let stored = shared.wait(&shared.seating, |state| {
            let briefed = state.members.briefed_on(state.roster.stamp);
            let all = must_store.iter().all(|&seat| state.members.bit(seat) & briefed != 0);
            (all && state.quorum.has_majority(briefed)).then_some(())
        });
        rt.timeout(TAKEOVER_STALL_MAX, stored).await.map_err(|_| Deposed)??;

        records.into_iter().for_each(|record| shared.state.borrow_mut().tail.push(record));
        self.tasks.borrow_mut().extend([
            rt.task(shared.clone().send_new_records()),
            rt.task(shared.clone().hedge_late_records()),
            rt.task(shared.clone().keep_placed()),
        ]);
        self.commit_steadily(self.last()).await?;
        let start = shared.append(RecordKind::Start, Payload::default());
        shared.state.borrow_mut().start = Some(start);
        self.commit_steadily(start).await?;
        if std::mem::take(&mut shared.state.borrow_mut().roster.provisional) {
            shared.restamp(&mut shared.state.borrow_mut());
        }

        let newest_checkpoint = shared.state.borrow().tail.records().rev().find_map(|record| {
            matches!(record.kind, RecordKind::Checkpoint { .. }).then_some(record.position)
        });
        newest_checkpoint.into_iter().for_each(|position| shared.trim_to(position));
        let state = shared.state.borrow();
        let data = state.tail.records().filter(|record| record.kind == RecordKind::Data);
        Ok(Replay {
            through: state.mark.through(),
            state: state.mark.state.clone(),
            records: data.map(|record| (record.position, record.payload.clone())).collect(),
        })
    }

    async fn commit_steadily(&self, position: Position) -> Result<(), Deposed> {
        while self.committed() < position {
            let step = self.commit(self.committed().next());
            self.shared.rt().timeout(TAKEOVER_STALL_MAX, step).await.map_err(|_| Deposed)??;
        }
        Ok(())
    }

    /// Gives the record the next position, and sends it on its way.
    pub fn append(&self, payload: Payload) -> Position {
        self.shared.append(RecordKind::Data, payload)
    }

    /// The position of the newest record, committed or not.
    pub fn last(&self) -> Position {
        self.shared.state.borrow().tail.last()
    }

    pub fn committed(&self) -> Position {
        self.shared.state.borrow().tail.committed()
    }

    /// Waits until `position` is committed.
    pub async fn commit(&self, position: Position) -> Result<(), Deposed> {
        self.shared
            .wait(&self.shared.progress, |state| (state.tail.committed() >= position).then_some(()))
            .await
    }

    /// Whether, at this instant, no other writer can have begun.
    pub fn has_lease(&self) -> bool {
        self.shared.has_lease(&self.shared.state.borrow())
    }

    /// Waits until [`has_lease`](Self::has_lease) is true.
    pub async fn lease(&self) -> Result<(), Deposed> {
        let woke = self.shared.use_lease(&mut self.shared.state.borrow_mut());
        let has_lease = self.has_lease();
        if woke || !has_lease {
            self.shared.renew_now();
        }
        if has_lease {
            return Ok(());
        }
        self.shared.wait(&self.shared.progress, |state| self.shared.has_lease(state).then_some(())).await
    }

    /// Waits for a lease asked for after this call, which shows that the keepers can still be reached.
    pub async fn fresh_lease(&self) -> Result<(), Deposed> {
        let (shared, since) = (&self.shared, Some(self.shared.rt().now()));
        shared.state.borrow_mut().lease.wanted_since = since;
        shared.renew_now();
        let is_fresh = |state: &State| state.lease.granted_at >= since && shared.has_lease(state);
        shared.wait(&shared.progress, |state| is_fresh(state).then_some(())).await
    }

    /// From now on the lease lapses whenever nothing has needed it for a few seconds, and the keepers
    /// have nothing to replay. Another node may then take the log without this one's noticing.
    pub fn allow_rest(&self) {
        self.shared.state.borrow_mut().lease.may_rest = true;
    }

    pub fn is_resting(&self) -> bool {
        self.shared.state.borrow().lease.resting_since.is_some()
    }

    /// Has the lease kept up again, and says whether it had been left to lapse.
    pub fn rouse(&self) -> bool {
        let woke = self.shared.use_lease(&mut self.shared.state.borrow_mut());
        self.shared.renew_now();
        woke
    }

    /// Whether records are waiting, and a keeper has lately refused one for lack of space.
    pub fn lacks_room(&self) -> bool {
        let state = self.shared.state.borrow();
        state.refused_for_room > state.tail.committed()
    }

    /// Ends the turn, and lets this node's next takeover leave out what is still uncommitted.
    /// Nobody has seen those records take effect, and only this writer can know that.
    pub fn abandon(&self) {
        let shared = &self.shared;
        shared.depose("it has records that no keeper has room for");
        crate::remember(&shared.logs.0.abandoned, shared.log, (shared.generation, self.committed()));
    }

    pub fn is_deposed(&self) -> bool {
        self.shared.state.borrow().deposed
    }

    pub async fn deposed(&self) {
        let _ = self.shared.wait(&self.shared.seating, |_| None::<()>).await;
    }

    /// Commits `state` as the outcome of the committed records up to `through`, and trims them.
    /// With `chores`, the keepers will see to it that the log doesn't stay without a writer.
    pub async fn checkpoint(&self, through: Position, state: Bytes, chores: bool) -> Result<(), Deposed> {
        let payload = Payload { head: Bytes::new(), body: state };
        let position = self.shared.append(RecordKind::Checkpoint { through, chores }, payload);
        self.commit(position).await?;
        self.shared.trim_to(position);
        Ok(())
    }

    /// Whether the newest mark covers every record, so that the log needs no replay.
    pub fn is_trimmed(&self) -> bool {
        self.shared.state.borrow().tail.records().next().is_none()
    }

    /// Whether the writer has nothing left to tell any keeper that is up.
    pub fn is_settled(&self) -> bool {
        self.shared.state.borrow().is_settled()
    }

    /// Skips far ahead in a trimmed log. After a salvage, holders may have blocks from records that
    /// were lost, and their positions must never be used again.
    pub async fn leap(&self) -> Result<(), Deposed> {
        assert!(self.is_trimmed(), "a leap would drop records");
        let through = Position(self.last().0 + LEAP);
        {
            let mut state = self.shared.state.borrow_mut();
            state.mark.head.through = through;
            state.tail = Tail::after(through);
        }
        self.shared.seating.notify();
        let stored = |state: &State| state.quorum.is_met(state.members.with_mark(through), &state.members);
        self.shared.wait(&self.shared.seating, |state| stored(state).then_some(())).await
    }

    /// Whether there has been a [`leap`](Self::leap) since this position.
    pub fn has_leapt_since(&self, position: Position) -> bool {
        self.last().0 >= position.0 + LEAP
    }

    /// Ends the turn, and waits briefly until the keepers know, so that another writer can start at once.
    pub async fn close(&self) {
        self.tasks.take();
        self.shared.release().await;
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        if !self.tasks.take().is_empty() || !self.is_deposed() {
            drop(self.shared.release());
        }
    }
}

impl Shared {
    fn rt(&self) -> &Rt {
        self.logs.rt()
    }

    fn authority(&self, seat: Seat) -> Authority {
        Authority { log: self.log, generation: self.generation, seat }
    }

    /// Waits for `check` to give a value, or else for the turn to end.
    async fn wait<T>(&self, on: &Signal, mut check: impl FnMut(&State) -> Option<T>) -> Result<T, Deposed> {
        on.until(|| {
            let state = self.state.borrow();
            check(&state).map(Ok).or(state.deposed.then_some(Err(Deposed)))
        })
        .await
    }

    fn append(&self, kind: RecordKind, payload: Payload) -> Position {
        let mut state = self.state.borrow_mut();
        // The record's own messages renew the lease.
        self.use_lease(&mut state);
        let position = state.tail.last().next();
        state.tail.push(Record { position, author: self.generation, kind, payload });
        self.work.notify();
        position
    }

    /// Makes the committed checkpoint record at `position` the mark.
    fn trim_to(&self, position: Position) {
        let mut state = self.state.borrow_mut();
        let Some(Record { kind: RecordKind::Checkpoint { through, chores }, payload, .. }) =
            state.tail.get(position).map(|entry| entry.record.clone())
        else {
            return;
        };
        // The same state also holds after the records that follow, as long as they carry no data.
        let covered = state.tail.records().take_while(|record| {
            record.position <= through || (record.position <= position && record.kind != RecordKind::Data)
        });
        if let Some((through, author)) = covered.last().map(|record| (record.position, record.author)) {
            state.mark = Mark { head: MarkHead { through, author, chores }, state: payload.body };
            state.tail.trim(through);
            self.seating.notify();
        }
    }

    pub(crate) fn refused(&self, seat: Seat, refusal: Refusal) {
        match refusal {
            Refusal::Fenced(by) => {
                self.logs.saw(by);
                self.depose("another generation fenced it");
            }
            Refusal::WrongSeat => {
                let has_majority = self.state.borrow_mut().disqualify(seat);
                if !has_majority {
                    self.depose("too many keepers have restarted");
                }
                self.seating.notify();
            }
            Refusal::NoRoom => {}
        }
    }

    fn depose(&self, why: &str) {
        if !std::mem::replace(&mut self.state.borrow_mut().deposed, true) {
            tracing::debug!(log = %self.log, "the writer's turn is over: {why}");
            self.progress.notify();
            self.seating.notify();
        }
    }

    fn release(&self) -> impl Future<Output = ()> + use<> {
        self.depose("it was closed");
        let nodes = self.state.borrow().roster.nodes();
        self.logs.dismiss(&nodes, Dismiss::Release(self.log, self.generation))
    }
}

impl State {
    fn is_current(&self, member: &members::Member) -> bool {
        member.stamp == Some(self.roster.stamp) && member.mark >= Some(self.mark.through())
    }

    fn is_settled(&self) -> bool {
        self.placed && self.members.iter().all(|(_, member)| !member.is_usable() || self.is_current(member))
    }

    /// Stops counting on a seat that is no more. Says whether the others can still make a majority.
    fn disqualify(&mut self, seat: Seat) -> bool {
        if let Some((bit, member)) = self.members.find(seat).filter(|(_, member)| !member.gone) {
            member.gone = true;
            self.tail.forget(bit);
            self.placed = false;
        }
        self.quorum.has_majority(self.members.those(|member| !member.gone))
    }
}
