//! Letting the lease lapse while nothing needs it, so that an idle log costs no messages.

use std::time::Duration;

use kelpie_env::Instant;

use super::members::Member;
use super::{Shared, State, Writer};
use crate::LEASE;

/// After this many rounds in which nothing needed the lease, a writer that may rest lets it lapse.
const ROUNDS_UNUSED_MAX: u32 = 3;
/// By this long after a writer's last renewal, anybody who was waiting for the log has taken it.
const LAPSED_AFTER: Duration = LEASE.saturating_mul(2);

#[derive(Default)]
pub(super) struct Rest {
    allowed: bool,
    rounds_unused: u32,
    since: Option<Instant>,
    /// When a rest ended that had long outlasted the lease.
    pub woke_at: Option<Instant>,
}

impl Rest {
    pub fn is_resting(&self) -> bool {
        self.since.is_some()
    }

    pub fn count_round(&mut self, has_lease: bool) {
        self.rounds_unused = if has_lease { self.rounds_unused + 1 } else { 0 };
    }

    /// Begins a rest if the lease has gone unused for long enough, and says whether it did.
    pub fn begin_if_due(&mut self, now: Instant) -> bool {
        self.since = (self.rounds_unused > ROUNDS_UNUSED_MAX).then_some(now);
        self.is_resting()
    }

    /// Notes that the lease is needed, and says whether that ended a rest. Every append comes here,
    /// so the clock is read only if it did.
    pub fn interrupt(&mut self, clock: impl FnOnce() -> Instant) -> bool {
        self.rounds_unused = 0;
        let Some(since) = self.since.take() else { return false };
        let now = clock();
        // Otherwise it must be heard first, or a deaf writer could string two leases together.
        if now - since >= LAPSED_AFTER {
            self.woke_at = Some(now);
        }
        true
    }
}

impl Writer {
    /// From now on the lease lapses whenever nothing has needed it for a few seconds, and the keepers
    /// have nothing to replay. Another node may then take the log without this one's noticing.
    pub fn allow_rest(&self) {
        self.shared.state.borrow_mut().rest.allowed = true;
    }

    pub fn is_resting(&self) -> bool {
        self.shared.state.borrow().rest.is_resting()
    }

    /// Has the lease kept up again, and says whether it had been left to lapse.
    pub fn rouse(&self) -> bool {
        self.shared.renew_now()
    }
}

impl Shared {
    /// Notes that the lease is needed, and says whether that ended a rest.
    pub(super) fn use_lease(&self, state: &mut State) -> bool {
        state.rest.interrupt(|| self.rt().now())
    }

    /// Whether the keepers could be left alone: they have nothing to replay, and none needs seating.
    pub(super) fn could_rest(&self, state: &State) -> bool {
        let view = self.logs.peers().view();
        let has_restarted = |member: &Member| {
            member.is_usable()
                && view.member(member.seat.node).is_some_and(|node| node.life != member.seat.life)
        };
        state.rest.allowed
            && state.tail.is_empty()
            && state.is_settled()
            && state.members.those(has_restarted) == 0
    }
}
