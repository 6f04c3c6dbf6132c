//! The writer's side of its lease.

use std::time::Duration;

use kelpie_env::Instant;
use kelpie_env::sabotage::{Rule, broken};

use super::members::Member;
use super::{Shared, State};
use crate::LEASE;
use crate::leases::URGENT_INTERVAL;
use crate::messages::{Authority, Refusal, Wish};
use crate::roster::Seat;

/// What the writer counts on, which allows the keepers' clocks to run 10% faster than its own.
const USABLE: Duration = LEASE.saturating_sub(Duration::from_millis(250));
/// The lease is extended only if a majority answered a renewal sent this recently.
const HEARD_WITHIN: Duration = Duration::from_millis(1200);
/// With less than this left, renewal doesn't wait for the regular round.
const SHORT: Duration = Duration::from_millis(700);
/// An append asks for the lease too, if its keeper hasn't been asked for this long.
const APPEND_RENEWS_AFTER: Duration = Duration::from_millis(200);
/// A round leaves out a keeper that extended the lease this recently.
const FRESH: Duration = Duration::from_millis(350);
/// After this many rounds with no lease and no word from a majority, only a fresh takeover can help.
/// Keepers that are merely slow would find one harder still.
const ROUNDS_UNHEARD_MAX: u32 = 3;
/// After this many rounds in which nothing needed the lease, a writer that may rest lets it lapse.
const ROUNDS_UNUSED_MAX: u32 = 3;
/// By this long after a writer's last renewal, anybody who was waiting for the log has taken it.
const LAPSED_AFTER: Duration = LEASE.saturating_mul(2);

#[derive(Default)]
pub(super) struct Lease {
    /// When the newest renewal that a majority granted was sent.
    pub granted_at: Option<Instant>,
    /// Somebody waits for a renewal sent no earlier than this.
    pub wanted_since: Option<Instant>,
    /// The members whose answers have come since a majority's last did.
    answering: super::members::Bits,
    rounds_unheard: u32,
    rounds_unused: u32,
    pub may_rest: bool,
    pub resting_since: Option<Instant>,
    /// When a rest ended that had long outlasted the lease.
    woke_at: Option<Instant>,
}

impl State {
    pub(super) fn heard(&mut self, seat: Seat, sent: Instant, extended: bool) {
        if let Some((bit, member)) = self.members.find(seat) {
            member.heard_at = member.heard_at.max(Some(sent));
            if extended {
                member.leased_at = member.leased_at.max(Some(sent));
            }
            self.lease.answering |= bit;
        }
        if self.quorum.has_majority(self.lease.answering) {
            (self.lease.answering, self.lease.rounds_unheard) = (0, 0);
        }
        self.lease.granted_at = self.lease.granted_at.max(self.majority_since(|member| member.leased_at));
    }

    /// The latest time that a majority has reached.
    fn majority_since(&self, time: impl Fn(&Member) -> Option<Instant>) -> Option<Instant> {
        let reached =
            |at: &Instant| self.quorum.has_majority(self.members.those(|member| time(member) >= Some(*at)));
        self.members.iter().filter_map(|(_, member)| time(member)).filter(reached).max()
    }

    /// Whether the lease that is counted on was granted by a majority of the present roster,
    /// and not only of the one before.
    pub(super) fn lease_rests_on_every_set(&self) -> bool {
        self.majority_since(|member| member.leased_at) >= self.lease.granted_at
    }

    /// A writer that can send but not hear must lose the log in time. One that has just woken has had
    /// no chance to hear, and can't rest again until it has.
    fn may_extend(&self, now: Instant) -> bool {
        let contact = self.majority_since(|member| member.heard_at).max(self.lease.woke_at);
        contact.is_some_and(|at| now - at < HEARD_WITHIN)
    }

    /// Whether an append to `seat` should renew the lease as well.
    pub(super) fn append_renews(&mut self, seat: Seat, now: Instant) -> bool {
        let due = self.members.find(seat).filter(|(_, member)| now - member.asked_at >= APPEND_RENEWS_AFTER);
        due.map(|(_, member)| member.asked_at = now).is_some() && self.may_extend(now)
    }
}

impl Shared {
    pub(super) fn has_lease(&self, state: &State) -> bool {
        let running = state.lease.granted_at.is_some_and(|at| self.rt().now() < at + USABLE);
        !state.deposed && (running || broken(Rule::IgnoreLease))
    }

    pub(crate) fn lease_is_short(&self) -> bool {
        let state = self.state.borrow();
        let short = || state.lease.granted_at.is_none_or(|at| self.rt().now() + SHORT >= at + USABLE);
        !state.deposed
            && state.lease.resting_since.is_none()
            && (short()
                || state.lease.granted_at < state.lease.wanted_since
                || !state.lease_rests_on_every_set())
    }

    /// Notes that the lease is needed, and says whether that ended a rest.
    pub(super) fn use_lease(&self, state: &mut State) -> bool {
        state.lease.rounds_unused = 0;
        let Some(since) = state.lease.resting_since.take() else { return false };
        // Otherwise it must be heard first, or a deaf writer could string two leases together.
        if self.rt().now() - since >= LAPSED_AFTER {
            state.lease.woke_at = Some(self.rt().now());
        }
        true
    }

    pub(super) fn renew_now(&self) {
        self.use_lease(&mut self.state.borrow_mut());
        self.logs.0.leases.hurry();
    }

    /// Whether the keepers could be left alone: they have nothing to replay, and none needs seating.
    fn could_rest(&self, state: &State) -> bool {
        let view = self.logs.peers().view();
        let has_restarted = |member: &Member| {
            member.is_usable()
                && view.member(member.seat.node).is_some_and(|node| node.life != member.seat.life)
        };
        state.lease.may_rest
            && state.tail.records().next().is_none()
            && state.is_settled()
            && state.members.those(has_restarted) == 0
    }

    /// Which seats to ask, and for what.
    pub(crate) fn begin_renewal(&self, is_round: bool) -> Vec<(Authority, Wish)> {
        let mut state = self.state.borrow_mut();
        if is_round && !self.could_rest(&state) {
            self.use_lease(&mut state);
        }
        if state.lease.resting_since.is_some() || state.deposed {
            return Vec::new();
        }
        if is_round {
            let has_lease = self.has_lease(&state);
            state.lease.rounds_unheard = if has_lease { 0 } else { state.lease.rounds_unheard + 1 };
            state.lease.rounds_unused = if has_lease { state.lease.rounds_unused + 1 } else { 0 };
        }
        if state.lease.rounds_unheard > ROUNDS_UNHEARD_MAX {
            drop(state);
            self.depose("it can't hear a majority");
            return Vec::new();
        }
        let now = self.rt().now();
        let wish = match state.may_extend(now) {
            true if state.lease.rounds_unused > ROUNDS_UNUSED_MAX => Wish::Rest,
            true => Wish::Extend,
            false => Wish::Hear,
        };
        state.lease.resting_since = (wish == Wish::Rest).then_some(now);
        let is_due = |member: &Member| match is_round {
            true => wish == Wish::Rest || member.leased_at.is_none_or(|at| now - at >= FRESH),
            false => member.renewals_under_way == 0 && now - member.renewed_at >= URGENT_INTERVAL,
        };
        let members = state.members.iter_mut().map(|(_, member)| member);
        members
            .filter(|member| !member.gone && is_due(member))
            .map(|member| {
                member.renewals_under_way += 1;
                (member.renewed_at, member.asked_at) = (now, now);
                (self.authority(member.seat), wish)
            })
            .collect()
    }

    pub(crate) fn end_renewal(
        &self,
        seat: Seat,
        sent: Instant,
        wish: Wish,
        reply: Option<Result<(), Refusal>>,
    ) {
        if let Some((_, member)) = self.state.borrow_mut().members.find(seat) {
            // The seat may have left the roster and come back since.
            member.renewals_under_way = member.renewals_under_way.saturating_sub(1);
        }
        match reply {
            Some(Ok(())) => {
                let (state, now) = (&mut *self.state.borrow_mut(), self.rt().now());
                let could_extend = state.may_extend(now);
                state.heard(seat, sent, wish != Wish::Hear);
                if !could_extend && state.may_extend(now) {
                    // A guest may be waiting, so the real request follows without the usual pause.
                    state.members.iter_mut().for_each(|(_, member)| member.renewed_at = Instant::default());
                    self.logs.0.leases.hurry();
                }
                self.progress.notify();
            }
            Some(Err(refusal)) => self.refused(seat, refusal),
            None => {}
        }
    }
}
