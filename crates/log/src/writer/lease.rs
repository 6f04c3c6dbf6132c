//! The writer's side of its lease.

use std::time::Duration;

use kelpie_env::Instant;
use kelpie_env::sabotage::{Rule, broken};

use super::members::Member;
use super::{Shared, State};
use crate::LEASE;
use crate::messages::{Authority, Refusal};
use crate::roster::Seat;

/// What the writer counts on, which allows the keepers' clocks to run 10% faster than its own.
const USABLE: Duration = LEASE.saturating_sub(Duration::from_millis(250));
/// The lease is extended only if a majority answered a renewal sent this recently.
const HEARD_WITHIN: Duration = Duration::from_millis(1200);
/// With less than this left, renewal doesn't wait for the regular round.
const SHORT: Duration = Duration::from_millis(700);
/// After this many rounds with no lease, only a fresh takeover can help.
const ROUNDS_WITHOUT_MAX: u32 = 3;

#[derive(Default)]
pub(super) struct Lease {
    /// When the newest renewal that a majority granted was sent.
    granted_at: Option<Instant>,
    rounds_without: u32,
}

impl State {
    pub(super) fn heard(&mut self, seat: Seat, sent: Instant, extended: bool) {
        if let Some((_, member)) = self.members.find(seat) {
            member.heard_at = member.heard_at.max(Some(sent));
            if extended {
                member.leased_at = member.leased_at.max(Some(sent));
            }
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
}

impl Shared {
    pub(super) fn has_lease(&self, state: &State) -> bool {
        let running = state.lease.granted_at.is_some_and(|at| self.rt().now() < at + USABLE);
        !state.deposed && (running || broken(Rule::IgnoreLease))
    }

    pub(crate) fn lease_is_short(&self) -> bool {
        let state = self.state.borrow();
        let short = state.lease.granted_at.is_none_or(|at| self.rt().now() + SHORT >= at + USABLE);
        !state.deposed && (short || !state.lease_rests_on_every_set())
    }

    pub(super) fn renew_now(&self) {
        self.logs.0.leases.hurry();
    }

    /// Which seats to ask, and whether to ask them to extend.
    pub(crate) fn begin_renewal(&self, is_round: bool) -> Vec<(Authority, bool)> {
        let mut state = self.state.borrow_mut();
        if is_round {
            state.lease.rounds_without =
                if self.has_lease(&state) { 0 } else { state.lease.rounds_without + 1 };
        }
        if state.lease.rounds_without > ROUNDS_WITHOUT_MAX || state.deposed {
            drop(state);
            self.depose("it can't hear a majority");
            return Vec::new();
        }
        let now = self.rt().now();
        let extend = state.majority_since(|member| member.heard_at).is_some_and(|at| now - at < HEARD_WITHIN);
        let members = state.members.iter_mut().map(|(_, member)| member);
        members
            .filter(|member| !member.gone && (is_round || !member.being_renewed))
            .map(|member| {
                member.being_renewed = true;
                (self.authority(member.seat), extend)
            })
            .collect()
    }

    pub(crate) fn end_renewal(
        &self,
        seat: Seat,
        sent: Instant,
        extend: bool,
        reply: Option<Result<(), Refusal>>,
    ) {
        if let Some((_, member)) = self.state.borrow_mut().members.find(seat) {
            member.being_renewed = false;
        }
        match reply {
            Some(Ok(())) => {
                self.state.borrow_mut().heard(seat, sent, extend);
                self.progress.notify();
            }
            Some(Err(refusal)) => self.refused(seat, refusal),
            None => {}
        }
    }
}
