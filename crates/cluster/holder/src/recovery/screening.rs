//! Settling by their digests alone the partitions that agree with their homes, as nearly all do after a restart.
//!
//! A batch lists its partitions' copies before it compares them, and so has room for only a few of a full host's. Going
//! through them all that way would list every copy, and call each peer once for every partition that they share.

use std::collections::BTreeMap;

use futures::future::join_all;
use kelpie_epoch::View;
use kelpie_types::{NodeId, Partition, Set};

use super::doubts::Claim;
use super::offer::{Batch, Job};
use super::{Duty, Pass};
use crate::{Auditor, Holder};

const PARTITIONS_AT_ONCE: usize = 4096;
/// Roughly, in memory. Copies that take no more than a message are quicker to list than to screen.
const LISTED_COPY_BYTES: usize = 64;

impl Holder {
    /// Gives those that are still to be seen to, in the same order.
    pub(super) async fn screen(
        &self,
        due: Vec<(Duty, Claim)>,
        view: &View,
        auditor: &dyn Auditor,
    ) -> Vec<(Duty, Claim)> {
        let copies: usize = due.iter().map(|(_, claim)| self.store.count(claim.partition)).sum();
        // After a salvage, copies with one digest may still differ.
        if copies * LISTED_COPY_BYTES <= self.peers.rt().bounds().batch_bytes || view.losses_accepted > 0 {
            return due;
        }
        let (mut due, mut left) = (due.into_iter().peekable(), Vec::new());
        while due.peek().is_some() {
            let unlisted = |(duty, claim): (Duty, Claim)| Job {
                claim,
                duty,
                digest: self.store.digest(claim.partition),
                copies: Vec::new(),
            };
            let jobs = Vec::from_iter(due.by_ref().take(PARTITIONS_AT_ONCE).map(unlisted));
            let batch = Batch::new(Pass::Repair, &self.doubts, view, auditor);
            let unsettled = self.find_unsettled(&batch, &jobs).await;
            let (others, agreed): (Vec<_>, Vec<_>) =
                jobs.into_iter().partition(|job| unsettled.contains(&job.claim.partition));
            self.conclude(&batch, &agreed);
            left.extend(others.into_iter().map(|job| (job.duty, job.claim)));
        }
        left
    }

    /// Those that are to be dropped, or that some target isn't shown to agree on.
    async fn find_unsettled(&self, batch: &Batch<'_>, jobs: &[Job]) -> Set<Partition> {
        let (surplus, kept): (Vec<_>, Vec<_>) = jobs.iter().partition(|job| job.duty.surplus);
        let mut by_target: BTreeMap<NodeId, Vec<&Job>> = BTreeMap::new();
        for job in kept {
            job.duty.targets.iter().for_each(|&target| by_target.entry(target).or_default().push(job));
        }
        let compare = async |(target, jobs): (NodeId, Vec<_>)| {
            self.compare_with(batch, target, &jobs).await.map_or(jobs, |(_, differing)| differing)
        };
        let differing = join_all(by_target.into_iter().map(compare)).await;
        differing.into_iter().flatten().chain(surplus).map(|job| job.claim.partition).collect()
    }
}
