//! What a keeper has, for working out what a loss would cost while the logs can't be taken over.

use bytes::Bytes;
use kelpie_types::{LogId, NodeId, Position};
use serde::{Deserialize, Serialize};

use super::Keeper;

/// One keeper's view of one log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeptLog {
    pub log: LogId,
    /// How far its checkpoint goes, if it has one.
    pub checkpoint: Option<Position>,
    /// The keepers, and during a move their successors too.
    pub sets: Vec<Vec<NodeId>>,
}

impl Keeper {
    pub fn kept_logs(&self) -> Vec<KeptLog> {
        let logs = self.logs.borrow();
        let seated = logs.values().filter(|kept| kept.duty.tenure.is_some());
        let describe = |kept: &super::Kept| KeptLog {
            log: kept.log,
            checkpoint: kept.mark.map(|mark| mark.through),
            sets: (kept.duty.roster.iter().flat_map(|roster| roster.sets()))
                .map(|set| set.iter().map(|seat| seat.node).collect())
                .collect(),
        };
        seated.map(describe).collect()
    }

    /// The heads of the log's records that are kept here, committed or not.
    pub fn record_heads(&self, log: LogId) -> Vec<Bytes> {
        let logs = self.logs.borrow();
        logs.get(&log).into_iter().flat_map(|kept| kept.records.values()).map(|it| it.head.clone()).collect()
    }
}
