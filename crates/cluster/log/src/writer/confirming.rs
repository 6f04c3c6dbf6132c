//! Showing that this is still the log's writer, with no clock: "Reads" in `docs/internals/log.md`.
//!
//! Requests for confirmation are numbered, and each message to a keeper covers those made before it
//! was sent. A request is confirmed once a commit quorum has answered messages that cover it.
//! `confirmer` sends the messages, for all of a node's writers together.

use std::future::poll_fn;
use std::time::Duration;

use kelpie_env::sabotage::{Rule, broken};
use kelpie_env::{Instant, Wait};
use kelpie_peers::Kind;

use super::members::{Bits, Member};
use super::{Deposed, Shared, State, Writer};
use crate::consent::Consent;
use crate::messages::Refusal;
use crate::roster::Seat;

pub(crate) const CONFIRM_TIMEOUT: Duration = Duration::from_secs(2);
/// The pauses between a late round's retries double, up to this.
const RETRY_MAX: Duration = Duration::from_millis(250);
/// A question is taken for lost after this long, or after a few of its keeper's round trips if that is longer.
const LOST_AFTER_MIN: Duration = Duration::from_millis(200);
const LOST_AFTER_ROUND_TRIPS: u32 = 3;
/// About 5 s of retries. They are counted and not timed, so that a pause of this process uses up none.
const RETRIES_MAX: u32 = 25;

#[derive(Default)]
pub(super) struct Confirmations {
    /// The number of the newest request.
    requested: u64,
    /// All requests up to this one are confirmed.
    confirmed: u64,
    /// One at a time. The requests that arrive meanwhile share the next.
    round: Option<Round>,
    /// A round is to begin, or to be taken further.
    has_questions: bool,
}

impl Confirmations {
    pub fn retry_at(&self) -> Option<Instant> {
        self.round.map(|round| round.retry_at)
    }
}

#[derive(Clone, Copy)]
struct Round {
    covers: u64,
    began: Instant,
    retry_at: Instant,
    retries: u32,
}

/// What a keeper's consent to some message will prove.
#[derive(Clone, Copy)]
pub(crate) struct Question {
    /// The newest request that was made before the message was sent.
    covers: u64,
    sent: Instant,
}

/// One member's part in confirmations.
#[derive(Default)]
pub(super) struct Contact {
    /// The newest request that it has been asked about, unless that call failed.
    asked: u64,
    /// When to ask about that again.
    lost_at: Instant,
    /// Of the last question that it answered.
    round_trip: Duration,
    confirmed: u64,
    /// Present once it has been asked, if it is on this node.
    consent: Option<Consent>,
}

impl Writer {
    /// Waits for proof that no later writer had begun when this was called.
    ///
    /// The keepers are asked from the call on, and not only from the first poll, so other work can overlap.
    pub fn confirm(&self) -> impl Future<Output = Result<(), Deposed>> {
        let request = if broken(Rule::SkipConfirmation) { 0 } else { self.shared.request_confirmation() };
        Wait::Confirmation.during(poll_fn(move |context| {
            let state = &mut *self.shared.state.borrow_mut();
            state.confirmation_waiters.poll(context, request, state.confirmations.confirmed, state.deposed)
        }))
    }
}

impl State {
    /// For a message that is being sent now.
    pub(super) fn question(&self, now: Instant) -> Question {
        Question { covers: self.confirmations.requested, sent: now }
    }

    fn confirmers_of(&self, request: u64) -> Bits {
        self.members.those(|member| !member.gone && member.contact.confirmed >= request)
    }
}

impl Shared {
    /// Gives the request's number.
    pub(super) fn request_confirmation(&self) -> u64 {
        let state = &mut *self.state.borrow_mut();
        state.confirmations.requested += 1;
        if state.confirmations.round.is_none() {
            self.enqueue_questions(state);
        }
        state.confirmations.requested
    }

    fn enqueue_questions(&self, state: &mut State) {
        state.confirmations.has_questions = true;
        self.enqueue();
    }

    /// Begins a round with the fastest quorum, or takes one that is late to all the other members.
    pub(super) fn ask_questions(&self) {
        let state = &mut *self.state.borrow_mut();
        let Confirmations { has_questions, confirmed, requested, .. } = &mut state.confirmations;
        if !std::mem::take(has_questions) || state.deposed || confirmed == requested {
            return;
        }
        let question = state.question(self.rt().now());
        self.hear_own_keeper(state, question);
        let chosen = match state.confirmations.round {
            None => self.begin_round(state, question),
            Some(round) => state.members.those(|member| {
                let contact = &member.contact;
                let is_awaited = contact.asked >= round.covers && question.sent < contact.lost_at;
                member.is_briefed() && contact.confirmed < round.covers && !is_awaited
            }),
        };
        // The longer the round has taken, the longer the wait before yet another copy.
        let age = state.confirmations.round.map_or(Duration::ZERO, |round| question.sent - round.began);
        for (_, member) in state.members.iter_mut().filter(|(bit, _)| bit & chosen != 0) {
            let wait = (member.contact.round_trip * LOST_AFTER_ROUND_TRIPS).max(LOST_AFTER_MIN).max(3 * age);
            (member.contact.asked, member.contact.lost_at) = (question.covers, question.sent + wait);
            let is_own = member.seat.node == self.logs.peers().me();
            let consent = is_own.then(|| member.contact.consent.get_or_insert_default().clone());
            self.logs.0.confirmer.submit(self.me.clone(), self.authority(member.seat), question, consent);
        }
    }

    fn hear_own_keeper(&self, state: &mut State, question: Question) {
        for (_, Member { contact, .. }) in state.members.iter_mut() {
            // The keeper of a contested node answers nobody.
            if contact.consent.as_ref().is_some_and(Consent::stands) && !self.logs.peers().is_contested() {
                contact.confirmed = question.covers;
            }
        }
    }

    /// Gives the members to ask first.
    fn begin_round(&self, state: &mut State, Question { covers, sent }: Question) -> Bits {
        let ranking = self.rank(state, Kind::Confirm, Member::is_briefed);
        let retry_at = sent + self.logs.peers().hedge_after(ranking.hedge_delay());
        state.confirmations.round = Some(Round { covers, began: sent, retry_at, retries: 0 });
        self.logs.0.rounds.update(|count| count + 1);
        let own = state.members.those(|member| member.seat.node == self.logs.peers().me());
        ranking.fastest_quorum(own & state.confirmers_of(covers), &state.quorum, &state.members)
    }

    pub(crate) fn end_question(&self, seat: Seat, question: Question, reply: Option<Result<(), Refusal>>) {
        if let Some((_, Member { contact, .. })) = self.state.borrow_mut().members.find(seat) {
            if reply.is_some() {
                contact.round_trip = self.rt().now() - question.sent;
            } else if contact.asked == question.covers {
                contact.asked = 0;
            }
        }
        match reply {
            Some(Ok(())) => self.confirmed_by(seat, question),
            Some(Err(refusal)) => self.refused(seat, refusal),
            None => {}
        }
    }

    /// Takes in that `seat` has consented to a message, be it a question or an append.
    pub(super) fn confirmed_by(&self, seat: Seat, question: Question) {
        let state = &mut *self.state.borrow_mut();
        assert!(question.covers <= state.confirmations.requested, "a message covers only earlier requests");
        if let Some((_, Member { contact, .. })) = state.members.find(seat) {
            contact.confirmed = contact.confirmed.max(question.covers);
            if question.covers > state.confirmations.confirmed {
                self.advance_confirmations(state);
            }
        }
    }

    /// Confirms as many requests as a quorum now has.
    fn advance_confirmations(&self, state: &mut State) {
        let numbers = state.members.iter().map(|(_, member)| member.contact.confirmed);
        let reached = numbers
            .filter(|&request| request > state.confirmations.confirmed)
            .filter(|&request| state.quorum.is_met(state.confirmers_of(request), &state.members));
        let Some(confirmed) = reached.max().filter(|_| !state.deposed) else { return };
        state.confirmations.confirmed = confirmed;
        state.confirmation_waiters.wake_through(confirmed);
        let round_is_over = state.confirmations.round.take_if(|round| round.covers <= confirmed).is_some();
        if round_is_over && confirmed < state.confirmations.requested {
            self.enqueue_questions(state);
        } else if round_is_over {
            self.rest(state);
        }
    }

    pub(super) fn hedge_late_round(&self, now: Instant) {
        let is_late = self.state.borrow().confirmations.retry_at().is_some_and(|due| due <= now);
        if is_late && self.retry_round(now).is_err() {
            // The log may have gone to other keepers, and only a takeover would find those.
            self.depose("it can't hear a majority");
        }
    }

    fn retry_round(&self, now: Instant) -> Result<(), Deposed> {
        let state = &mut *self.state.borrow_mut();
        // A move may have changed the quorum.
        self.advance_confirmations(state);
        let Some(round) = &mut state.confirmations.round else { return Ok(()) };
        round.retry_at = now + (now - round.began).min(self.logs.peers().hedge_after(RETRY_MAX));
        round.retries += 1;
        let Round { covers, retries, .. } = *round;
        if retries > RETRIES_MAX {
            if !state.quorum.has_majority(state.confirmers_of(covers)) {
                return Err(Deposed);
            }
            // Two of three have answered. A new round will show whether they still do.
            state.confirmations.round = None;
            state.confirmations.requested += 1;
        }
        self.enqueue_questions(state);
        Ok(())
    }
}
