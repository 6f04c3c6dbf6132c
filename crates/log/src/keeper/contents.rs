//! What a keeper has, for working out what a loss would cost while the logs can't be taken over.

use bytes::Bytes;
use kelpie_types::{LogId, NodeId, Position};
use serde::{Deserialize, Serialize};

use super::Keeper;
use crate::record::RecordKind;
use crate::roster::Seat;

/// A keeper in any incarnation. One that has lost some of a log has another from then on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tenure {
    pub node: NodeId,
    id: u64,
}

impl From<Seat> for Tenure {
    fn from(seat: Seat) -> Self {
        Self { node: seat.node, id: seat.tenure }
    }
}

/// One keeper's view of one log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeptLog {
    pub log: LogId,
    pub tenure: Tenure,
    /// How far its checkpoint goes, if it has one.
    pub checkpoint: Option<Position>,
    /// The keepers, and during a move their successors too.
    pub sets: Vec<Vec<Tenure>>,
}

impl Keeper {
    pub fn kept_logs(&self) -> Vec<KeptLog> {
        let logs = self.logs.borrow();
        let seated = logs.values().filter_map(|kept| Some((kept, self.seat(kept.duty.tenure?))));
        let describe = |(kept, seat): (&super::Kept, Seat)| KeptLog {
            log: kept.log,
            tenure: seat.into(),
            checkpoint: kept.mark.map(|mark| mark.through),
            sets: (kept.duty.roster.iter().flat_map(|roster| roster.sets()))
                .map(|set| set.iter().copied().map(Tenure::from).collect())
                .collect(),
        };
        seated.map(describe).collect()
    }

    /// The heads of the user's records that are kept here, committed or not.
    pub fn record_heads(&self, log: LogId) -> Vec<Bytes> {
        let logs = self.logs.borrow();
        let stubs = logs.get(&log).into_iter().flat_map(|kept| kept.records.values());
        stubs.filter(|stub| stub.kind == RecordKind::Data).map(|stub| stub.head.clone()).collect()
    }
}
