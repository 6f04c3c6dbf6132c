//! A keeper's part of the health report.

use kelpie_types::{LogId, NodeId};
use serde::{Deserialize, Serialize};

use super::Keeper;
use super::kept::Kept;
use super::orphans::Need;

const STRANDED_LISTED_MAX: usize = 1000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct KeeperReport {
    pub logs: u64,
    pub bytes: u64,
    /// Logs whose keepers aren't the right ones or aren't all trusted, or whose tail has no writer.
    pub unsettled: u64,
    /// Some of the logs that lack a majority of their keepers.
    pub stranded: Vec<LogId>,
    /// The catalog's logs that are kept here.
    pub shards: Vec<LogId>,
}

impl Keeper {
    /// Nodes in `absent` are taken to be down.
    pub fn report(&self, absent: &[NodeId]) -> KeeperReport {
        let view = self.peers.view();
        let mut report = KeeperReport { bytes: self.wal.live_bytes(), ..KeeperReport::default() };
        self.examine(&view, |kept, need| {
            let has_writer = self.has_writer(kept, &view);
            report.unsettled += u64::from(need == Need::Move || (need == Need::Writer && !has_writer));
        });
        let logs = self.logs.borrow();
        let seated = logs.values().filter(|kept| kept.duty.tenure.is_some()).map(|kept| kept.log);
        report.logs = seated.clone().count() as u64;
        report.shards = seated.take_while(|log| log.disk().is_none()).collect();
        report.stranded = self.stranded(absent);
        report.stranded.truncate(STRANDED_LISTED_MAX);
        report
    }

    /// The logs kept here that no takeover can reach a majority of.
    pub fn stranded(&self, absent: &[NodeId]) -> Vec<LogId> {
        self.stranded_since(self.peers.view().number, absent)
    }

    /// The same, counting logs that were found hopeless under this epoch or any later one.
    pub fn stranded_since(&self, epoch: u64, absent: &[NodeId]) -> Vec<LogId> {
        let view = self.peers.view();
        let is_stranded = |kept: &&Kept| {
            let roster = kept.duty.roster.as_ref().filter(|_| kept.duty.tenure.is_some());
            roster.is_some_and(|roster| {
                kept.hopeless_under
                    .is_some_and(|(found_in, stamp)| found_in >= epoch && stamp >= roster.stamp)
                    || !roster.has_majority(|seat| view.is_up(seat.node) && !absent.contains(&seat.node))
            })
        };
        self.logs.borrow().values().filter(is_stranded).map(|kept| kept.log).collect()
    }
}
