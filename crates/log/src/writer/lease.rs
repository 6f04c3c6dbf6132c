//! The writer's side of its lease. `renewals` sends the messages, for all of a node's writers together.

use std::time::Duration;

use kelpie_env::Instant;
use kelpie_env::sabotage::{Rule, broken};

use super::members::{Bits, Member};
use super::{Deposed, Shared, State, Writer};
use crate::LEASE;
use crate::messages::{Authority, Refusal, Wish};
use crate::renewals::URGENT_INTERVAL;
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

#[derive(Default)]
pub(super) struct Lease {
    /// When the newest renewal that a majority granted was sent.
    granted_at: Option<Instant>,
    /// Somebody waits for a renewal sent no earlier than this.
    wanted_since: Option<Instant>,
    /// The members whose answers have come since a majority's last did.
    answering: Bits,
    rounds_unheard: u32,
}

/// One member's part in the lease.
#[derive(Default)]
pub(super) struct Contact {
    renewals_under_way: u32,
    /// When it was last sent a renewal.
    renewed_at: Instant,
    /// When it was last sent either that or an append that renews.
    asked_at: Instant,
    /// When the newest renewal that it answered was sent.
    heard_at: Option<Instant>,
    /// The same, of those that extended the lease.
    leased_at: Option<Instant>,
}

/// Why renewals are being sent.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Occasion {
    /// The regular round, in which all of a node's writers take part.
    Round,
    /// The lease is short, and can't wait for one.
    Urgency,
}

impl Writer {
    /// Whether, at this instant, no other writer can have begun.
    pub fn has_lease(&self) -> bool {
        self.shared.has_lease(&self.shared.state.borrow())
    }

    /// Waits until [`has_lease`](Self::has_lease) is true.
    pub async fn lease(&self) -> Result<(), Deposed> {
        let shared = &self.shared;
        let woke = shared.use_lease(&mut shared.state.borrow_mut());
        let has_lease = self.has_lease();
        if woke || !has_lease {
            shared.renew_now();
        }
        if has_lease {
            return Ok(());
        }
        shared.until(&shared.progress, |state| shared.has_lease(state)).await
    }

    /// Waits for a lease asked for after this call, which shows that the keepers can still be reached.
    pub async fn fresh_lease(&self) -> Result<(), Deposed> {
        let (shared, since) = (&self.shared, Some(self.shared.rt().now()));
        shared.state.borrow_mut().lease.wanted_since = since;
        shared.renew_now();
        shared
            .until(&shared.progress, |state| state.lease.granted_at >= since && shared.has_lease(state))
            .await
    }
}

impl State {
    /// Takes in that `seat` has granted a `wish` that was `sent` then.
    pub(super) fn heard(&mut self, seat: Seat, sent: Instant, wish: Wish) {
        if let Some((bit, member)) = self.members.find(seat) {
            member.contact.heard_at = member.contact.heard_at.max(Some(sent));
            if wish != Wish::Hear {
                member.contact.leased_at = member.contact.leased_at.max(Some(sent));
            }
            self.lease.answering |= bit;
        }
        if self.quorum.has_majority(self.lease.answering) {
            (self.lease.answering, self.lease.rounds_unheard) = (0, 0);
        }
        self.lease.granted_at =
            self.lease.granted_at.max(self.majority_since(|member| member.contact.leased_at));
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
        self.majority_since(|member| member.contact.leased_at) >= self.lease.granted_at
    }

    /// A writer that can send but not hear must lose the log in time. One that has just woken has had
    /// no chance to hear, and can't rest again until it has.
    fn may_extend(&self, now: Instant) -> bool {
        let contact = self.majority_since(|member| member.contact.heard_at).max(self.rest.woke_at);
        contact.is_some_and(|at| now - at < HEARD_WITHIN)
    }

    /// Whether an append to `seat` should renew the lease as well.
    pub(super) fn append_renews(&mut self, seat: Seat, now: Instant) -> bool {
        match self.members.find(seat) {
            Some((_, member)) if now - member.contact.asked_at >= APPEND_RENEWS_AFTER => {
                member.contact.asked_at = now
            }
            _ => return false,
        }
        self.may_extend(now)
    }
}

impl Shared {
    fn has_lease(&self, state: &State) -> bool {
        let running = state.lease.granted_at.is_some_and(|at| self.rt().now() < at + USABLE);
        !state.deposed && (running || broken(Rule::IgnoreLease))
    }

    pub(crate) fn lease_is_short(&self) -> bool {
        let state = self.state.borrow();
        let short = || state.lease.granted_at.is_none_or(|at| self.rt().now() + SHORT >= at + USABLE);
        !state.deposed
            && !state.rest.is_resting()
            && (short()
                || state.lease.granted_at < state.lease.wanted_since
                || !state.lease_rests_on_every_set())
    }

    /// Has a short lease renewed without waiting for the round. Says whether that ended a rest.
    pub(super) fn renew_now(&self) -> bool {
        let woke = self.use_lease(&mut self.state.borrow_mut());
        self.logs.0.renewals.hurry();
        woke
    }

    /// Which seats to ask, and for what.
    pub(crate) fn begin_renewal(&self, occasion: Occasion) -> Vec<(Authority, Wish)> {
        let mut state = self.state.borrow_mut();
        if occasion == Occasion::Round && !self.could_rest(&state) {
            self.use_lease(&mut state);
        }
        if state.rest.is_resting() || state.deposed {
            return Vec::new();
        }
        if occasion == Occasion::Round {
            let has_lease = self.has_lease(&state);
            state.lease.rounds_unheard = if has_lease { 0 } else { state.lease.rounds_unheard + 1 };
            state.rest.count_round(has_lease);
        }
        if state.lease.rounds_unheard > ROUNDS_UNHEARD_MAX {
            drop(state);
            self.depose("it can't hear a majority");
            return Vec::new();
        }
        let now = self.rt().now();
        let wish = if !state.may_extend(now) {
            Wish::Hear
        } else if state.rest.begin_if_due(now) {
            self.logs.0.rests.update(|count| count + 1);
            Wish::Rest
        } else {
            Wish::Extend
        };
        let is_due = |contact: &Contact| match occasion {
            Occasion::Round => wish == Wish::Rest || contact.leased_at.is_none_or(|at| now - at >= FRESH),
            Occasion::Urgency => {
                contact.renewals_under_way == 0 && now - contact.renewed_at >= URGENT_INTERVAL
            }
        };
        let members = state.members.iter_mut().map(|(_, member)| member);
        members
            .filter(|member| !member.gone && is_due(&member.contact))
            .map(|member| {
                member.contact.renewals_under_way += 1;
                (member.contact.renewed_at, member.contact.asked_at) = (now, now);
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
            member.contact.renewals_under_way = member.contact.renewals_under_way.saturating_sub(1);
        }
        match reply {
            Some(Ok(())) => {
                let (state, now) = (&mut *self.state.borrow_mut(), self.rt().now());
                let could_extend = state.may_extend(now);
                state.heard(seat, sent, wish);
                if !could_extend && state.may_extend(now) {
                    // A guest may be waiting, so the real request follows without the usual pause.
                    state
                        .members
                        .iter_mut()
                        .for_each(|(_, member)| member.contact.renewed_at = Instant::default());
                    self.logs.0.renewals.hurry();
                }
                self.progress.notify();
            }
            Some(Err(refusal)) => self.refused(seat, refusal),
            None => {}
        }
    }
}
