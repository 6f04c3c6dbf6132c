//! Getting records onto keepers: the fastest quorum first, and others as soon as one is late.

use std::ops::RangeInclusive;
use std::time::Duration;

use kelpie_env::{Instant, Lane};
use kelpie_epoch::View;
use kelpie_peers::{Hedge, Kind};
use kelpie_types::{COPIES, NodeId, Position};
use smallvec::SmallVec;

use super::confirming::Question;
use super::members::{Bits, Member, Members, Quorum};
use super::tail::Entry;
use super::{Shared, State};
use crate::appender::{APPEND_TIMEOUT, MESSAGE_BYTES, SMALL_MESSAGE_BYTES, Submission};
use crate::messages::{Errand, LogRecords, Refusal};
use crate::record::Record;
use crate::roster::Seat;

/// The most that one log has sent and not yet committed.
const WINDOW: usize = 8 << 20;
const STUBS_MAX: usize = 1024;
/// Under overload, a record may also take this many times as long as its keepers' queues do.
const BACKLOG_FACTOR: u32 = 2;
/// But if those have emptied and one keeper alone is late, only this many times as long as the others take now.
const STRAGGLER_FACTOR: u32 = 8;
/// A takeover sends a whole window at once, as may many others, so earlier calls say little of how long it takes.
const INHERITED_BYTES_PER_SECOND: f64 = 50e6;
/// How long a member is left alone after an append to it has failed.
const SHUNNED_FOR: Duration = Duration::from_millis(50);
/// When nothing has committed for this long, the keepers are asked whether they are there at all.
const STALLED_AFTER: Duration = Duration::from_secs(1);

/// How the oldest uncommitted record is faring.
#[derive(Default)]
pub(super) struct Hedging {
    look_at: Instant,
    /// The last position that was found late, and since when the keepers haven't been asked about that.
    stall: Option<(u64, Instant)>,
}

impl Hedging {
    /// Says whether it is time to ask the keepers if they are there.
    fn note_stall(&mut self, position: u64, now: Instant) -> bool {
        let since = self.stall.filter(|&(earlier, _)| earlier == position).map(|(_, since)| since);
        let is_due = since.is_some_and(|since| now - since >= STALLED_AFTER);
        if is_due || since.is_none() {
            self.stall = Some((position, now));
        }
        is_due
    }
}

impl State {
    fn next_look(&self) -> Option<Instant> {
        let for_records = (!self.tail.uncommitted().is_empty()).then_some(self.hedging.look_at);
        for_records.into_iter().chain(self.confirmations.retry_at()).min().filter(|_| !self.deposed)
    }
}

/// A member that can take records. The most promising compares lowest.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Candidate {
    /// It would refuse the oldest records, and so quickly that it would always be asked before a newcomer.
    is_too_full: bool,
    expected: Duration,
    bit: Bits,
    seat: Seat,
}

/// The candidates, in order.
pub(super) struct Ranking(SmallVec<[Candidate; 8]>);

impl Ranking {
    /// How long to wait for the usual quorum before asking more.
    pub fn hedge_delay(&self) -> Duration {
        let slowest = self.0.get(COPIES - 1).or(self.0.last()).map_or(Hedge::MAX, |it| it.expected);
        Hedge::Quorum.after(slowest)
    }

    /// Those that make a quorum with `given`.
    pub fn fastest_quorum(&self, given: Bits, quorum: &Quorum, members: &Members) -> Bits {
        self.choose(Situation { counted_on: given, tried: given, had: 0 }, quorum, members)
    }

    /// With too few racks, the three fastest keepers tend to share one, and its loss would take the newest
    /// records. So a keeper elsewhere takes the third place, unless it is so slow that it would count as late.
    fn spread_over_racks(&mut self, view: &View) {
        let Some(fastest) = self.0.first().filter(|_| view.spans_racks()) else { return };
        let elsewhere = self.0.iter().position(|other| !view.same_rack(fastest.seat.node, other.seat.node));
        if let Some(rank @ COPIES..) = elsewhere
            && self.0[rank].expected <= self.hedge_delay()
        {
            self.0[COPIES - 1..=rank].rotate_right(1);
        }
    }

    /// The best of the untried members that bring a record closer to a quorum.
    fn choose(&self, situation: Situation, quorum: &Quorum, members: &Members) -> Bits {
        let shortfall = |with: Bits| quorum.shortfall(situation.counted_on | with, members);
        let untried = self.0.iter().map(|candidate| candidate.bit).filter(|bit| bit & situation.tried == 0);
        let had = untried.clone().filter(|bit| bit & situation.had != 0);
        had.chain(untried).fold(0, |chosen, bit| {
            if shortfall(chosen | bit) < shortfall(chosen) { chosen | bit } else { chosen }
        })
    }
}

/// All that the choice of members for a record depends on.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Situation {
    counted_on: Bits,
    /// They have the record, or it is on its way to them.
    tried: Bits,
    /// They come first, since they needn't store it again.
    had: Bits,
}

/// The records for one member that haven't filled a message yet.
#[derive(Default)]
struct Batch {
    records: Vec<Record>,
    weight: usize,
    stubs: Vec<Record>,
}

impl Batch {
    /// Gives the records once they fill a message.
    fn push(&mut self, record: &Record, as_stub: bool) -> Option<Vec<Record>> {
        if as_stub {
            self.stubs.push(record.stub());
            return (self.stubs.len() >= STUBS_MAX).then(|| std::mem::take(&mut self.stubs));
        }
        self.records.push(record.clone());
        self.weight += record.weight();
        (self.weight >= MESSAGE_BYTES).then(|| {
            self.weight = 0;
            std::mem::take(&mut self.records)
        })
    }
}

fn nodes_of(members: &Members, bits: Bits) -> impl Iterator<Item = NodeId> {
    members.iter().filter(move |(bit, _)| bit & bits != 0).map(|(_, member)| member.seat.node)
}

impl Shared {
    fn ranking(&self, state: &State) -> Ranking {
        let now = self.rt().now();
        let mut ranking =
            self.rank(state, Kind::Append, |member| member.is_briefed() && member.shunned_until <= now);
        ranking.spread_over_racks(&self.logs.peers().view());
        ranking
    }

    /// The `eligible` members, by how soon they have been answering this kind of call.
    pub(super) fn rank(&self, state: &State, kind: Kind, eligible: impl Fn(&Member) -> bool) -> Ranking {
        let mut ranked: SmallVec<_> = (state.members.iter())
            .filter(|(_, member)| eligible(member))
            .map(|(bit, member)| {
                let expected = self.logs.peers().expected(member.seat.node, kind);
                Candidate {
                    is_too_full: kind == Kind::Append && member.spared_through > state.tail.committed(),
                    expected: if member.down { expected + APPEND_TIMEOUT } else { expected },
                    bit,
                    seat: member.seat,
                }
            })
            .collect();
        ranked.sort_unstable();
        Ranking(ranked)
    }

    /// How long records have lately queued at the slowest of these members. One long queue alone is that keeper's own trouble,
    /// and counts for nothing. Several mean overload, which hedging would only add to. A host that lags has no queue of ours.
    fn backlog(&self, state: &State, awaited: Bits) -> Duration {
        let at = |member: &Member| {
            let [small, large] =
                [Lane::Guest, Lane::GuestBulk].map(|lane| self.logs.peers().backlog(member.seat.node, lane));
            Some(small.max(large))
                .filter(|wait| !wait.is_zero() && !self.logs.peers().lags(member.seat.node))
                .unwrap_or_default()
        };
        let is_cheap_to_hedge = state.tail.in_flight() <= SMALL_MESSAGE_BYTES;
        if is_cheap_to_hedge || state.members.those(|member| !at(member).is_zero()).count_ones() < 2 {
            return Duration::ZERO;
        }
        let awaited = state.members.iter().filter(|(bit, _)| bit & awaited != 0);
        awaited.map(|(_, member)| at(member)).max().unwrap_or_default()
    }

    /// Has the dispatcher call [`Self::send_what_is_due`] at the end of this turn.
    pub(super) fn enqueue(&self) {
        if !self.is_queued.replace(true) {
            self.logs.0.dispatcher.enqueue(self.me.clone());
        }
    }

    pub(crate) fn send_what_is_due(&self) {
        self.is_queued.set(false);
        self.ask_questions();
        let mut state = self.state.borrow_mut();
        if !self.is_serving.get() || !state.tail.has_undispatched() {
            return;
        }
        if state.tail.uncommitted().is_empty() {
            // Most records commit in time, so how long these may take is worked out only once they could be late.
            state.hedging.look_at = self.rt().now() + Hedge::MIN;
        }
        let new = state.tail.dispatch(WINDOW);
        drop(state);
        self.send(new, Errand::Commit, |entry| entry.held);
    }

    /// When [`Self::hedge_what_is_late`] may next have something to do. `None` if no answer is awaited.
    pub(crate) fn next_look(&self) -> Option<Instant> {
        self.state.borrow().next_look().filter(|_| self.is_serving.get())
    }

    /// Stops being watched, if no answer is awaited.
    pub(super) fn rest(&self, state: &State) {
        if state.next_look().is_none() {
            self.logs.0.dispatcher.unwatch(self);
        }
    }

    pub(crate) fn hedge_what_is_late(&self, now: Instant) {
        self.hedge_late_round(now);
        if self.state.borrow().hedging.look_at <= now {
            let look_at = self.hedge_late_records(now);
            self.state.borrow_mut().hedging.look_at = look_at;
        }
    }

    /// When the oldest uncommitted record was last sent, and how long it may take.
    fn oldest(&self, state: &State) -> Option<(Instant, Duration)> {
        let entry = state.tail.get(state.tail.committed().next())?;
        let is_inherited = entry.record.author != self.generation;
        let backlog = if is_inherited { state.tail.in_flight() } else { 0 };
        let allowance = Duration::from_secs_f64(backlog as f64 / INHERITED_BYTES_PER_SECOND);
        let mut usual = self.ranking(state).hedge_delay();
        let mut queueing = BACKLOG_FACTOR * self.backlog(state, entry.sent);
        // A straggler's own silence mustn't make the wait for it longer, nor what is remembered of idle members.
        if entry.sent.count_ones() == 1 && entry.held.count_ones() as usize >= COPIES - 1 {
            let (peers, nodes) = (self.logs.peers(), |bits| nodes_of(&state.members, bits));
            let others =
                nodes(entry.held).map(|node| peers.expected(node, Kind::Append)).max().unwrap_or_default();
            let own = nodes(entry.sent).map(|node| peers.usual(node, Kind::Append)).max().unwrap_or_default();
            usual = usual.min(Hedge::Quorum.after(own.max(others)));
            if !queueing.is_zero() && peers.is_calm() {
                queueing = queueing.min(STRAGGLER_FACTOR * others);
            }
        }
        Some((entry.sent_at, self.logs.peers().hedge_after(usual) + allowance + queueing))
    }

    /// Says when to look again.
    fn hedge_late_records(&self, now: Instant) -> Instant {
        let uncommitted = self.state.borrow().tail.uncommitted();
        let oldest = if uncommitted.is_empty() { None } else { self.oldest(&self.state.borrow()) };
        let Some((sent_at, delay)) = oldest else { return now };
        if now - sent_at >= Hedge::MAX {
            self.lateness.notify();
        }
        if now - sent_at < delay {
            // It may be due sooner once others have stored it, and so may later records once the queues have gone.
            return (sent_at + delay).min(now + (now - sent_at).clamp(Hedge::MIN, Hedge::MAX));
        }
        self.logs.0.hedges.update(|count| count + 1);
        if self.state.borrow_mut().hedging.note_stall(*uncommitted.start(), now) {
            // The round ends this turn if they aren't. Drives that are merely slow don't delay it.
            self.request_confirmation();
        }
        // A member that is late with the oldest record is no use for the later ones either.
        let mut late: Option<Bits> = None;
        self.send(uncommitted, Errand::Commit, |entry| {
            let late = *late.get_or_insert(entry.sent);
            if now - entry.sent_at >= delay { entry.held } else { entry.held | (entry.sent & !late) }
        });
        now + delay.min(SHUNNED_FOR)
    }

    /// Sends each record in `positions` to enough further members to make a quorum with those that
    /// `count_on` picks for it.
    pub(super) fn send(
        &self,
        positions: RangeInclusive<u64>,
        errand: Errand,
        mut count_on: impl FnMut(&Entry) -> Bits,
    ) {
        let state = &mut *self.state.borrow_mut();
        if state.deposed || positions.is_empty() {
            return;
        }
        let (ranking, now) = (self.ranking(state), self.rt().now());
        let mut batches: SmallVec<[Batch; 8]> = ranking.0.iter().map(|_| Batch::default()).collect();
        let mut messages = SmallVec::<[(Seat, Vec<Record>, bool); 8]>::new();
        // Neighbouring records are nearly always in the same situation, so a choice serves for many.
        let mut last_choice = None;
        for position in positions {
            let Some(entry) = state.tail.get_mut(Position(position)).filter(|it| !it.is_shed()) else {
                continue;
            };
            let situation =
                Situation { counted_on: count_on(entry), tried: entry.held | entry.sent, had: entry.had };
            let chosen = match last_choice {
                Some((same, chosen)) if same == situation => chosen,
                _ => ranking.choose(situation, &state.quorum, &state.members),
            };
            last_choice = Some((situation, chosen));
            if chosen != 0 {
                entry.sent |= chosen;
                entry.sent_at = now;
            }
            for (to, batch) in ranking.0.iter().zip(&mut batches).filter(|(to, _)| chosen & to.bit != 0) {
                let as_stub = entry.had & to.bit != 0;
                if let Some(records) = batch.push(&entry.record, as_stub) {
                    messages.push((to.seat, records, as_stub));
                }
            }
        }
        let rest = ranking
            .0
            .iter()
            .zip(batches)
            .flat_map(|(to, batch)| [(to.seat, batch.records, false), (to.seat, batch.stubs, true)]);
        for (seat, records, are_stubs) in
            messages.into_iter().chain(rest.filter(|(_, records, _)| !records.is_empty()))
        {
            let is_spared = |(_, member): (_, &mut Member)| records[0].position <= member.spared_through;
            let is_copy = !are_stubs && state.members.find(seat).is_some_and(is_spared);
            let submission = Submission {
                writer: self.me.clone(),
                records: LogRecords { authority: self.authority(seat), records, are_stubs },
                question: state.question(now),
                must_arrive: ranking.0.len() <= COPIES,
            };
            self.logs.0.appender.submit(submission, if is_copy { Errand::Copy } else { errand });
        }
    }

    /// Takes in a keeper's answer about these records, or that there was none.
    pub(crate) fn end_append(
        &self,
        seat: Seat,
        positions: &[Position],
        question: Question,
        reply: Option<Result<(), Refusal>>,
    ) {
        // Whoever restores copies waits for every answer about a committed record, whichever lane it took.
        let was_committed = positions.first() <= Some(&self.state.borrow().tail.committed());
        if reply == Some(Ok(())) {
            self.confirmed_by(seat, question);
        }
        self.answered(seat, positions, reply == Some(Ok(())));
        match (reply, positions.last()) {
            (Some(Err(Refusal::NoRoom)), Some(&last)) if last > self.state.borrow().tail.committed() => {
                self.state.borrow_mut().refused_for_room = last;
                self.no_room.notify();
                self.note_full_keeper();
            }
            (Some(Err(refusal)), _) => self.refused(seat, refusal),
            _ => {}
        }
        if was_committed {
            self.seating.notify();
        }
    }

    fn answered(&self, seat: Seat, positions: &[Position], stored: bool) {
        let state = &mut *self.state.borrow_mut();
        let Some((bit, member)) = state.members.find(seat).filter(|(_, member)| !member.gone) else { return };
        if !stored {
            member.shunned_until = self.rt().now() + SHUNNED_FOR;
        }
        for &position in positions {
            if let Some(entry) = state.tail.get_mut(position) {
                entry.sent &= !bit;
                entry.had &= !bit;
                entry.held |= if stored { bit } else { 0 };
            }
        }
        self.advance(state);
    }

    /// Commits as many records as are now on a quorum.
    pub(super) fn advance(&self, state: &mut State) {
        if !state.deposed && state.tail.advance(|held| state.quorum.is_met(held, &state.members)) {
            state.commit_waiters.wake_through(state.tail.committed().0);
            self.progress.notify();
            if state.tail.has_undispatched() {
                self.enqueue();
            } else {
                self.rest(state);
            }
        }
    }
}
