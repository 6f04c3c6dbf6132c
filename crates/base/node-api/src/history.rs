//! What has happened to the cluster, and how busy it has been.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Traffic;

/// Nodes store these, so new ones go at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    Joined,
    Restarted,
    Up,
    Down,
    DriveStalled,
    NetworkBroken,
    Out,
    Left,
    LostCopies,
    DrainBegan,
    DrainEnded,
    MaintenanceBegan,
    MaintenanceEnded,
    MassFailureBegan,
    MassFailureEnded,
    LossFound,
    LossAccepted,
    Repaired,
}

impl EventKind {
    /// A sentence, or what follows the node's name in one.
    pub fn clause(self) -> &'static str {
        match self {
            Self::Joined => "joined",
            Self::Restarted => "restarted",
            Self::Up => "came back up",
            Self::Down => "went down",
            Self::DriveStalled => "was marked down, since its drive had stalled",
            Self::NetworkBroken => "was marked down, since data didn't get through to it",
            Self::Out => "was marked out, so its data is copied afresh",
            Self::Left => "was removed, or replaced by an empty folder",
            Self::LostCopies => "lost some copies, to a failed drive or to damage",
            Self::DrainBegan => "began draining",
            Self::DrainEnded => "stopped draining",
            Self::MaintenanceBegan => "went into maintenance",
            Self::MaintenanceEnded => "came out of maintenance",
            Self::MassFailureBegan => "so many nodes were down that re-copying was suspended",
            Self::MassFailureEnded => "enough nodes were back for re-copying to resume",
            Self::LossFound => "some data was found to have no good copy",
            Self::LossAccepted => "an operator accepted a loss",
            Self::Repaired => "repair ended, and health was ok",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Event {
    /// In seconds since 1970, by the clock of a node that saw it.
    pub time: u64,
    pub epoch: u64,
    pub kind: EventKind,
    pub node: Option<String>,
    pub message: String,
}

/// The guests' requests that ended in the [`SECONDS`](Self::SECONDS) before `time`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TrafficSample {
    /// In seconds since 1970.
    pub time: u64,
    pub traffic: Traffic,
}

impl TrafficSample {
    pub const SECONDS: u64 = 20;
    /// An hour's.
    pub const KEPT: u64 = 3600 / Self::SECONDS;
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Events {
    /// Oldest first.
    pub events: Vec<Event>,
    /// The voters keep the history, so events that only these saw are missing.
    pub silent_voters: Vec<String>,
}
