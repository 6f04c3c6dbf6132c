//! A keeper's part of the health report.

use std::collections::BTreeSet;
use std::time::Duration;

use kelpie_types::{LogId, NodeId};
use serde::{Deserialize, Serialize};

use super::Keeper;
use super::orphans::Need;
use crate::Fork;

const STRANDED_LISTED_MAX: usize = 1000;
/// A move by choice that has been heard no more of for this long is stuck, and reported like any other.
const OPTIONAL_MOVE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct KeeperReport {
    pub logs: u64,
    pub bytes: u64,
    /// Logs whose keepers aren't the right ones or aren't all trusted, or that need a writer and have none.
    pub unsettled: u64,
    /// Some of the logs that no takeover can have.
    pub stranded: Vec<LogId>,
    /// The silent nodes that stranded logs wait for.
    pub awaited: BTreeSet<NodeId>,
    /// Some stranded log would need a salvage if its silent keepers never returned.
    pub has_lost_too_many: bool,
    /// The sides in all the stranded logs that have two histories.
    pub forks: Fork,
    /// Some stranded log has a quorum of its keepers running.
    pub could_resume: bool,
    /// The catalog's logs that are kept here.
    pub shards: Vec<LogId>,
}

impl Keeper {
    /// Nodes in `absent` are taken to be down.
    pub fn report(&self, absent: &[NodeId]) -> KeeperReport {
        self.report_without(absent, &BTreeSet::new())
    }

    /// The same, but the logs of the `dead` don't count as stranded.
    pub fn report_without(&self, absent: &[NodeId], dead: &BTreeSet<LogId>) -> KeeperReport {
        let view = self.peers.view();
        let mut report = KeeperReport { bytes: self.wal.live_bytes(), ..KeeperReport::default() };
        self.examine(&view, |kept, need| {
            let has_writer = self.has_writer(kept, &view);
            let moves_by_choice = kept.optional_move.is_some_and(|(it, heard_at)| {
                it.epoch == view.number && self.peers.rt().now() - heard_at < OPTIONAL_MOVE_TIMEOUT
            });
            report.unsettled += u64::from(match need {
                Need::Move => !(moves_by_choice && has_writer),
                Need::Writer | Need::Pointers => !has_writer,
                Need::None | Need::Chores => false,
            });
        });
        let logs = self.logs.borrow();
        let seated = logs.values().filter(|kept| kept.duty.tenure.is_some()).map(|kept| kept.log);
        report.logs = seated.clone().count() as u64;
        report.shards = seated.take_while(|log| log.disk().is_none()).collect();
        for (log, obstacle) in self.obstacles(absent).into_iter().filter(|(log, _)| !dead.contains(log)) {
            if report.stranded.len() < STRANDED_LISTED_MAX {
                report.stranded.push(log);
            }
            logs[&log].fork().inspect(|fork| report.forks.add(fork));
            report.could_resume |= obstacle.could_resume;
            report.awaited.extend(obstacle.silent);
            report.has_lost_too_many |= obstacle.too_many_lost;
        }
        report
    }
}
