//! Getting records onto keepers: the fastest quorum first, and others as soon as one is late.

use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::Duration;

use kelpie_env::Instant;
use kelpie_peers::Kind;
use kelpie_types::Position;
use smallvec::SmallVec;

use super::members::Bits;
use super::{Deposed, Shared, State};
use crate::messages::{Append, Refusal};
use crate::record::Record;
use crate::roster::Seat;

/// The most that one log has sent and not yet committed.
const WINDOW: usize = 8 << 20;
const MESSAGE_BYTES: usize = 512 << 10;
/// How much of the committed tail is copied at a time, so as not to get in the way of new records.
const COPY_STEP: usize = 512 << 10;
const HEDGE_MIN: Duration = Duration::from_millis(2);
const HEDGE_MAX: Duration = Duration::from_millis(250);
const PATIENCE: Duration = Duration::from_secs(3);
const REST_AFTER_FAILURE: Duration = Duration::from_millis(50);

/// The members that can take records, most promising first.
struct Ranking(SmallVec<[(Duration, Bits, Seat); 8]>);

impl Ranking {
    /// How long to wait for the usual quorum before asking more.
    fn hedge_delay(&self) -> Duration {
        let third = self.0.get(2).or(self.0.last()).map_or(HEDGE_MAX, |&(expected, ..)| expected);
        (third * 3).clamp(HEDGE_MIN, HEDGE_MAX)
    }
}

impl Shared {
    fn ranking(&self, state: &State) -> Ranking {
        let now = self.rt().now();
        let mut ranked: SmallVec<_> = (state.members.iter())
            .filter(|(_, member)| !member.gone && member.stamp.is_some() && member.resting_until <= now)
            .map(|(bit, member)| {
                let expected = self.logs.peers().expected(member.seat.node, Kind::Append);
                (if member.down { expected + PATIENCE } else { expected }, bit, member.seat)
            })
            .collect();
        ranked.sort_unstable();
        Ranking(ranked)
    }

    pub(super) async fn send_new_records(self: Rc<Self>) {
        loop {
            // Everything appended in one turn of the event loop goes out together.
            let more = self.work.notified();
            let new = self.state.borrow_mut().tail.dispatch(WINDOW);
            if !new.is_empty() {
                self.send(new, false, |held, _, _| held);
            }
            more.await;
        }
    }

    pub(super) async fn hedge_late_records(self: Rc<Self>) {
        loop {
            let oldest = |state: &State| {
                let entry = state.tail.get(state.tail.committed().next())?;
                Some((entry.sent_at, self.ranking(state).hedge_delay()))
            };
            let Some((sent_at, delay)) = oldest(&self.state.borrow()) else {
                // Most records commit in time, so look again when one could first be late.
                self.work.notified().await;
                self.rt().sleep(HEDGE_MIN).await;
                continue;
            };
            let now = self.rt().now();
            if now - sent_at < delay {
                self.rt().sleep_until(sent_at + delay).await;
                continue;
            }
            let uncommitted = self.state.borrow().tail.uncommitted();
            // A member that is late with the oldest record is no use for the later ones either.
            let mut late: Option<Bits> = None;
            self.send(uncommitted, false, |held, sent, at| {
                let late = *late.get_or_insert(sent);
                if now - at >= delay { held } else { held | (sent & !late) }
            });
            self.rt().sleep(delay.min(REST_AFTER_FAILURE)).await;
        }
    }

    /// Copies committed records until each is on a quorum of the members that are up, or there is
    /// nobody left to copy to. Says whether they all are.
    pub(super) async fn restore_copies(self: &Rc<Self>) -> Result<bool, Deposed> {
        let mut next = 0;
        let mut restored = true;
        loop {
            let usable = self.state.borrow().members.those(|member| member.is_usable());
            let is_short = |state: &State, position: u64| {
                let entry = state.tail.get(Position(position));
                entry.is_some_and(|entry| !state.quorum.is_met(entry.held & usable, &state.members))
            };
            let step = {
                let state = self.state.borrow();
                let range = state.tail.untrimmed_committed();
                let mut short = (next.max(*range.start())..=*range.end()).filter(|&at| is_short(&state, at));
                let Some(first) = short.next() else { return Ok(restored) };
                let mut weight = 0;
                let last = short.take_while(|&at| {
                    weight += state.tail.get(Position(at)).map_or(0, |entry| entry.record.weight());
                    weight < COPY_STEP
                });
                first..=last.last().unwrap_or(first)
            };
            next = step.end() + 1;
            self.send(step.clone(), true, |held, _, _| held & usable);
            let answered = |state: &State| {
                let is_done =
                    |at| !is_short(state, at) || state.tail.get(Position(at)).is_none_or(|e| e.sent == 0);
                step.clone().all(is_done).then(|| !step.clone().any(|at| is_short(state, at)))
            };
            restored &= self.wait(&self.seating, answered).await?;
            if !restored {
                return Ok(false);
            }
        }
    }

    /// Sends each record in `positions` to enough further members to make a quorum with those that
    /// `count_on` picks, given who holds it, who it was sent to and when.
    fn send(
        self: &Rc<Self>,
        positions: RangeInclusive<u64>,
        background: bool,
        mut count_on: impl FnMut(Bits, Bits, Instant) -> Bits,
    ) {
        let state = &mut *self.state.borrow_mut();
        if state.deposed {
            return;
        }
        let (ranking, now) = (self.ranking(state), self.rt().now());
        let mut batches: SmallVec<[(Vec<Record>, usize); 8]> =
            ranking.0.iter().map(|_| (Vec::new(), 0)).collect();
        let (mut last_choice, mut messages) = (None, SmallVec::<[_; 8]>::new());
        for position in positions {
            let Some(entry) = state.tail.get_mut(Position(position)) else { continue };
            let have = count_on(entry.held, entry.sent, entry.sent_at);
            let situation = (have, entry.held | entry.sent);
            let chosen = match last_choice {
                Some((same, chosen)) if same == situation => chosen,
                _ => {
                    let mut chosen = 0;
                    for &(_, bit, _) in ranking.0.iter().filter(|&&(_, bit, _)| bit & situation.1 == 0) {
                        let shortfall = |with: Bits| state.quorum.shortfall(have | with, &state.members);
                        if shortfall(chosen | bit) < shortfall(chosen) {
                            chosen |= bit;
                        }
                    }
                    last_choice.insert((situation, chosen)).1
                }
            };
            if chosen != 0 {
                entry.sent |= chosen;
                entry.sent_at = now;
            }
            for (&(_, bit, seat), (records, weight)) in ranking.0.iter().zip(&mut batches) {
                if chosen & bit != 0 {
                    records.push(entry.record.clone());
                    *weight += entry.record.weight();
                    if *weight >= MESSAGE_BYTES {
                        *weight = 0;
                        messages.push((seat, std::mem::take(records)));
                    }
                }
            }
        }
        messages.extend(ranking.0.iter().zip(batches).map(|(&(_, _, seat), (records, _))| (seat, records)));
        for (seat, records) in messages.into_iter().filter(|(_, records)| !records.is_empty()) {
            // As with renewals, only a keeper that is reached directly counts towards the lease.
            let renews = !self.logs.peers().is_relayed(seat.node) && state.append_renews(seat, now);
            self.send_append(Append { authority: self.authority(seat), records, background, renews }, now);
        }
    }

    fn send_append(self: &Rc<Self>, append: Append, sent: Instant) {
        let (seat, renews) = (append.authority.seat, append.renews);
        let positions: SmallVec<[Position; 8]> =
            append.records.iter().map(|record| record.position).collect();
        let (call, this) = (self.logs.peers().call(seat.node, append, PATIENCE), Rc::downgrade(self));
        self.rt().spawn(async move {
            let reply = call.await;
            let Some(this) = this.upgrade() else { return };
            // Whoever restores copies waits for every answer about a committed record, whichever lane it took.
            let was_committed = positions.first() <= Some(&this.state.borrow().tail.committed());
            if renews && reply == Ok(Ok(())) {
                this.state.borrow_mut().heard(seat, sent, true);
                this.progress.notify();
            }
            this.answered(seat, &positions, reply == Ok(Ok(())));
            match (reply, positions.last()) {
                (Ok(Err(Refusal::NoRoom)), Some(&last)) => this.state.borrow_mut().refused_for_room = last,
                (Ok(Err(refusal)), _) => this.refused(seat, refusal),
                _ => {}
            }
            if was_committed {
                this.seating.notify();
            }
        });
    }

    fn answered(&self, seat: Seat, positions: &[Position], stored: bool) {
        let state = &mut *self.state.borrow_mut();
        let Some((bit, member)) = state.members.find(seat).filter(|(_, member)| !member.gone) else { return };
        if !stored {
            member.resting_until = self.rt().now() + REST_AFTER_FAILURE;
        }
        for &position in positions {
            if let Some(entry) = state.tail.get_mut(position) {
                entry.sent &= !bit;
                entry.held |= if stored { bit } else { 0 };
            }
        }
        self.advance(state);
    }

    pub(super) fn advance(&self, state: &mut State) {
        if !state.deposed && state.tail.advance(|held| state.quorum.is_met(held, &state.members)) {
            self.progress.notify();
            if state.tail.has_undispatched() {
                self.work.notify();
            }
        }
    }
}
