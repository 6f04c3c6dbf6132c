//! Telling the operator's log what recovery has done and why, without a line for each object.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use kelpie_env::Instant;

/// A repair that takes longer than this is reported on as it goes. Short ones are reported no more often.
const INTERVAL: Duration = Duration::from_secs(10);

/// Why a partition is compared with its homes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Cause {
    Started,
    Epoch,
    StandIn,
    Asked,
    SpotCheck,
    Drive,
    Fetched,
}

impl fmt::Display for Cause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Started => "this node started",
            Self::Epoch => "a holder joined, left, failed or restarted",
            Self::StandIn => "this node took writes in another's place",
            Self::Asked => "another node found a copy to be missing or behind",
            Self::Drive => "one of this node's drives came into service",
            Self::Fetched => "this node fetched a copy that another home lacked too",
            Self::SpotCheck => "the scrubber found a home without its copy",
        })
    }
}

#[derive(Default)]
pub(super) struct Counts {
    /// Copies that another node has fetched from this one, whole or in part.
    pub sent: u64,
    /// Copies that this node has dropped, once their homes had them.
    pub dropped: u64,
}

/// What has been done since the last report.
#[derive(Default)]
pub(crate) struct Summary {
    by_cause: BTreeMap<Cause, Counts>,
    reported: Instant,
}

impl Summary {
    pub(super) fn of(&mut self, cause: Cause) -> &mut Counts {
        self.by_cause.entry(cause).or_default()
    }

    pub(super) fn log_if_due(&mut self, now: Instant, epoch: u64, partitions_left: usize) {
        if self.by_cause.is_empty() || now - self.reported < INTERVAL {
            return;
        }
        self.reported = now;
        for (cause, Counts { sent, dropped }) in std::mem::take(&mut self.by_cause) {
            tracing::info!(sent, dropped, partitions_left, epoch, %cause, "repaired copies");
        }
    }
}
