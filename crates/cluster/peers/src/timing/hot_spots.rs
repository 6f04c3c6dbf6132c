//! Sparing a node that is slow by itself, while the rest of the cluster is quick.
//!
//! A call that is given up still costs the node its work. Among many callers, their new tries alone can keep one node
//! too slow for any call to end in time, and so for ever. Such a node therefore gets slack of its own, by its own round
//! trip. Guests' data goes round it as soon as ever.

use std::time::Duration;

use kelpie_types::NodeId;

use super::{Path, congestion};
use crate::Peers;

/// Fewer members can't swamp one without being swamped themselves, which gives all of them slack.
const FLEET_MIN: usize = 12;
const ROUND_TRIPS_ALLOWED: u32 = 4;
const SLACK_MAX: Duration = Duration::from_secs(20);
const SOUNDING_TIMEOUT: Duration = Duration::from_secs(30);
/// If every member pauses for this long for each member, one node gets 200 such calls a second.
const PAUSE_PER_MEMBER: Duration = Duration::from_millis(5);

impl Peers {
    /// Whether there are so many members that what each of them does can swamp one.
    pub fn is_fleet(&self) -> bool {
        self.0.views.borrow().node_count() >= FLEET_MIN
    }

    /// The pause between calls that every member may keep making to `node` for as long as it is late.
    pub fn fleet_pause(&self, node: NodeId) -> Duration {
        PAUSE_PER_MEMBER * self.0.views.borrow().node_count() as u32 + self.hot_slack(node)
    }

    /// Zero unless the node keeps being slow.
    fn hot_round_trip(&self, node: NodeId) -> Duration {
        let round_trip =
            self.is_fleet().then(|| self.0.timing.congestion.lasting_round_trip(node, self.rt().now()));
        round_trip.flatten().unwrap_or_default()
    }

    /// Whether even the node's pings keep taking many times as long as most nodes'. So it isn't its drive that is busy.
    pub fn lags(&self, node: NodeId) -> bool {
        self.0.timing.congestion.lasting_round_trip(node, self.rt().now()).is_some_and(|round_trip| {
            let slack = self.slack();
            round_trip > slack && slack < congestion::SLACK_MAX
        })
    }

    pub(super) fn hot_slack(&self, node: NodeId) -> Duration {
        (self.hot_round_trip(node) * ROUND_TRIPS_ALLOWED).min(SLACK_MAX)
    }

    /// Whether work that no guest waits for should go gently, because most nodes are slow or one may be swamped.
    pub fn is_strained(&self) -> bool {
        self.is_congested() || (self.is_fleet() && self.0.timing.congestion.has_hot_spot(self.rt().now()))
    }

    /// Whether the node is so slow that a call with this limit would only add to its work.
    pub(crate) fn is_hopeless(&self, node: NodeId, limit: Duration) -> bool {
        limit < self.hot_round_trip(node)
    }

    /// Times a node that has failed a call, since calls that all run out of time show nothing.
    pub fn sound(&self, node: NodeId) {
        if self.is_fleet() && node != self.me() {
            drop(self.shared_ping(node, Path::Sounding, SOUNDING_TIMEOUT));
        }
    }
}
