//! A third copy for what a home lacks and won't have soon, because it was emptied or is full.
//!
//! One node takes hours to fetch a host's worth of data, where the whole cluster takes minutes. So that data goes
//! where it would if the home were down. A stand-in treats it as any other surplus copy: it offers it to the homes,
//! and drops it once all three have it.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use kelpie_store::CopyInfo;
use kelpie_types::NodeId;

use super::offer::{Batch, Copies, FETCHES_PER_NODE, Job, copies_of};
use crate::Holder;
use crate::messages::{Condition, Match};

/// A home whose link is choked has most need of stand-ins, and mustn't slow them.
const SECOND_LOOK_TIMEOUT: Duration = Duration::from_millis(20);

impl Holder {
    pub(super) async fn supply_stand_ins(&self, batch: &Batch<'_>, jobs: &[Job]) {
        let in_need = Vec::from_iter(self.deferred.in_need.borrow().iter().copied());
        let mut by_pair: BTreeMap<(NodeId, NodeId), Vec<&Job>> = BTreeMap::new();
        for job in jobs.iter().filter(|job| self.deferred.fills.contains(job.claim.partition)) {
            let holders = batch.view.holders(job.claim.partition);
            let homes = job.duty.targets.iter().filter(|home| in_need.contains(home));
            let mut stand_ins = batch.view.holders_without(job.claim.partition, &in_need);
            stand_ins.retain(|node| !holders.contains(node));
            for (&home, stand_in) in homes.zip(stand_ins).filter(|&(_, node)| node != self.peers.me()) {
                by_pair.entry((home, stand_in)).or_default().push(job);
            }
        }
        let supplies =
            by_pair.iter().map(|(&(home, stand_in), jobs)| self.stand_in(batch, home, stand_in, jobs));
        join_all(supplies).await;
    }

    async fn stand_in(&self, batch: &Batch<'_>, home: NodeId, stand_in: NodeId, jobs: &[&Job]) {
        let Some((condition, differing)) = self.compare_with(batch, stand_in, jobs).await else { return };
        if matches!(condition, Condition::Refilling | Condition::Full) {
            // The next try passes over it.
            return differing.into_iter().for_each(|job| batch.fail(job));
        }
        for copies in self.in_offers(&copies_of(differing)) {
            let absent = self.absent_from(batch, home, copies).await;
            if absent.is_empty() {
                continue;
            }
            let fetches =
                stream::iter(self.offer(batch, stand_in, &absent).await).map(async |(job, copy, _)| {
                    // The home may have fetched it since the list was made.
                    let second_look =
                        async { self.absent_from(batch, home, &[(job, copy)]).await.is_empty() };
                    if self.peers.rt().timeout(SECOND_LOOK_TIMEOUT, second_look).await != Ok(true) {
                        self.have_fetched(batch, stand_in, job, copy).await;
                    }
                });
            fetches.buffer_unordered(FETCHES_PER_NODE).count().await;
        }
    }

    /// A home that is only behind doesn't count: the writes that it missed went to a stand-in at the time.
    async fn absent_from<'a>(
        &self,
        batch: &Batch<'_>,
        home: NodeId,
        copies: &[(&'a Job, &'a CopyInfo)],
    ) -> Copies<'a> {
        let lacking = self.offer(batch, home, copies).await.into_iter();
        lacking.filter(|(.., found)| *found == Match::Absent).map(|(job, copy, _)| (job, copy)).collect()
    }
}
