//! Leaving deleted disks out of the stranded logs.
//!
//! A keeper that missed a deletion has a log that the others have destroyed, which looks like so many losses. In an
//! outage the catalog has no owner to tell it, so the catalog's keepers are asked, as they are for a removal's stakes.

use std::collections::BTreeSet;
use std::rc::Rc;

use futures::future::join_all;
use kelpie_catalog::{Catalog, SHARDS};
use kelpie_env::Instant;
use kelpie_log::KeeperReport;
use kelpie_peers::{Call, Kind, Once};
use kelpie_types::{DiskId, LogId, NodeId};
use serde::{Deserialize, Serialize};

use super::StatusCollector;

/// With more stranded disks than this, some are surely real.
const DISKS_MAX: usize = 4096;

/// Asks which of these disks are dead, by what a node keeps of the catalog.
#[derive(Serialize, Deserialize)]
pub(super) struct RecallDeaths(BTreeSet<DiskId>);

impl Call for RecallDeaths {
    const KIND: Kind = Kind::RecallDeaths;
    type Reply = Vec<DiskId>;
}

/// Asks a keeper for its report, with none of the `dead` among the stranded.
#[derive(Serialize, Deserialize)]
pub(super) struct ReportOnLiving {
    absent: Vec<NodeId>,
    dead: BTreeSet<LogId>,
}

impl Call for ReportOnLiving {
    const KIND: Kind = Kind::ReportOnLiving;
    type Reply = KeeperReport;
}

/// A keeper's report, and the nodes that it was told to count as down.
pub(super) struct Testimony<'a> {
    pub keeper: NodeId,
    pub absent: &'a [NodeId],
    pub report: KeeperReport,
}

impl StatusCollector {
    /// A report stays as it is unless its keeper replaces it in time, so no silence hides a warning.
    pub(super) async fn leave_out_deleted(&self, testimonies: &mut [Testimony<'_>], deadline: Instant) {
        let reports = || testimonies.iter().map(|it| &it.report);
        let suspects = reports().filter(|it| it.has_lost_too_many).flat_map(|it| &it.stranded);
        let disks = BTreeSet::from_iter(suspects.filter_map(|log| log.disk()));
        // One of two histories may have deleted a disk that the other has.
        let is_forked = reports().any(|it| !it.forks.is_empty());
        if !(1..=DISKS_MAX).contains(&disks.len()) || is_forked {
            return;
        }
        let limit = (deadline.max(self.cx.rt().now()) - self.cx.rt().now()) / 2;
        let catalog = testimonies.iter().filter(|it| !it.report.shards.is_empty()).map(|it| it.keeper);
        let recall = |node| self.cx.peers.call(node, RecallDeaths(disks.clone()).with(Once(limit)));
        let recalls =
            BTreeSet::from_iter(catalog).into_iter().map(|node| self.cx.rt().timeout(limit, recall(node)));
        let dead = join_all(recalls).await.into_iter().flatten().flatten().flatten();
        let dead = BTreeSet::from_iter(dead.map(LogId::from));
        let mistaken =
            testimonies.iter_mut().filter(|it| it.report.stranded.iter().any(|log| dead.contains(log)));
        join_all(mistaken.map(async |it| {
            let request = ReportOnLiving { absent: it.absent.into(), dead: dead.clone() };
            if let Ok(Ok(report)) =
                self.cx.rt().timeout(limit, self.cx.peers.call(it.keeper, request.with(Once(limit)))).await
            {
                it.report = report;
            }
        }))
        .await;
    }

    pub(super) async fn recall_deaths(
        self: Rc<Self>,
        _: NodeId,
        RecallDeaths(disks): RecallDeaths,
    ) -> Vec<DiskId> {
        let recall = async |shard| {
            let records = self.cx.keeper.read(move |keeper| keeper.record_heads(shard)).await;
            let records = records.into_iter().map(|(_, head)| head).collect();
            let mark = self.cx.logs.read_mark_from(self.cx.peers.me(), shard).await?;
            Catalog::dead_in(shard, &mark.state, &records, &disks)
        };
        join_all((0..SHARDS).map(LogId).map(recall)).await.into_iter().flatten().flatten().collect()
    }

    pub(super) async fn report_on_living(self: Rc<Self>, _: NodeId, request: ReportOnLiving) -> KeeperReport {
        self.cx.keeper.read(move |keeper| keeper.report_without(&request.absent, &request.dead)).await
    }
}
