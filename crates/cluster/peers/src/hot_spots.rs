//! Sparing a node that is slow by itself, while the rest of the cluster is quick.
//!
//! A call that is given up still costs the node its work. Among many callers, their new tries alone can keep one node
//! too slow for any call to end in time, and so for ever. Such a node therefore gets slack of its own, by its own round
//! trip. Guests' data goes round it as soon as ever.

use std::time::Duration;

use kelpie_env::Instant;
use kelpie_types::NodeId;

use crate::Peers;
use crate::liveness::Path;

/// Fewer members can't swamp one without being swamped themselves, which gives all of them slack.
const FLEET_MIN: usize = 12;
/// Every time limit has room for a round trip that is shorter.
const SLOW: Duration = Duration::from_millis(150);
const ROUND_TRIPS_ALLOWED: u32 = 4;
const SLACK_MAX: Duration = Duration::from_secs(20);
const MEMORY: Duration = Duration::from_secs(10);
const SOUNDING_TIMEOUT: Duration = Duration::from_secs(30);
/// If every member pauses for this long for each member, one node gets 200 such calls a second.
const PAUSE_PER_MEMBER: Duration = Duration::from_millis(5);

/// A node's slow answers since its last quick one.
#[derive(Default)]
pub(crate) struct Heat(Option<SlowAnswers>);

#[derive(Clone, Copy)]
struct SlowAnswers {
    first: Instant,
    last: Instant,
    round_trip: Duration,
    /// A call that was made after the first was slow too. So it wasn't one pause, of either node.
    is_lasting: bool,
}

impl Heat {
    fn recent(&self, now: Instant) -> Option<SlowAnswers> {
        self.0.filter(|slow| now - slow.last < MEMORY + 2 * slow.round_trip)
    }

    fn note_answer(&mut self, asked_at: Instant, now: Instant) {
        let (first, was_lasting) =
            self.recent(now).map_or((now, false), |slow| (slow.first, slow.is_lasting));
        let (round_trip, is_lasting) = (now - asked_at, was_lasting || asked_at >= first);
        self.0 = (round_trip >= SLOW).then_some(SlowAnswers { first, last: now, round_trip, is_lasting });
    }

    fn slack(&self, now: Instant) -> Duration {
        let lasting = self.recent(now).filter(|slow| slow.is_lasting);
        lasting.map_or(Duration::ZERO, |slow| (slow.round_trip * ROUND_TRIPS_ALLOWED).min(SLACK_MAX))
    }
}

impl Peers {
    /// Whether there are so many members that what each of them does can swamp one.
    pub fn is_fleet(&self) -> bool {
        self.0.views.borrow().members.len() >= FLEET_MIN
    }

    /// The pause between calls that every member may keep making to `node` for as long as it is late.
    pub fn fleet_pause(&self, node: NodeId) -> Duration {
        PAUSE_PER_MEMBER * self.0.views.borrow().members.len() as u32 + self.hot_slack(node)
    }

    pub(crate) fn hot_slack(&self, node: NodeId) -> Duration {
        match self.is_fleet() {
            true => self.0.promptness.with_heat(node, |heat| heat.slack(self.rt().now())),
            false => Duration::ZERO,
        }
    }

    /// Only for calls that wait for no drive and no third node.
    pub(crate) fn note_round_trip(&self, node: NodeId, asked_at: Instant) {
        if self.is_fleet() {
            self.0.promptness.with_heat(node, |heat| heat.note_answer(asked_at, self.rt().now()));
            let slack = self.hot_slack(node);
            if !slack.is_zero() {
                self.0.congestion.note_hot_spot(self.rt().now() + 2 * slack);
            }
        }
    }

    /// Whether work that no guest waits for should go gently, because most nodes are slow or one may be swamped.
    pub fn is_strained(&self) -> bool {
        self.is_congested() || self.0.congestion.has_hot_spot(self.rt().now())
    }

    /// Whether the node is so slow that a call with this limit would only add to its work.
    pub(crate) fn is_hopeless(&self, node: NodeId, limit: Duration) -> bool {
        limit < self.hot_slack(node) / ROUND_TRIPS_ALLOWED
    }

    /// Times a node that has failed a call, since calls that all run out of time show nothing.
    pub(crate) fn sound(&self, node: NodeId) {
        if self.is_fleet() && node != self.me() {
            drop(self.shared_ping(node, Path::Sounding, SOUNDING_TIMEOUT));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_slowness_that_lasts_earns_slack_and_only_while_it_does() {
        let (mut heat, at) = (Heat::default(), |seconds| Instant::default() + Duration::from_secs(seconds));
        heat.note_answer(at(0), at(3));
        heat.note_answer(at(1), at(3));
        assert_eq!(heat.slack(at(3)), Duration::ZERO);
        heat.note_answer(at(4), at(5));
        assert_eq!([5, 16, 17].map(|now| heat.slack(at(now)).as_secs()), [4, 4, 0]);
        heat.note_answer(at(6), at(6));
        assert_eq!(heat.slack(at(6)), Duration::ZERO);
    }
}
