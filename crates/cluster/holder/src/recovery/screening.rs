//! Settling by their digests alone the partitions that agree with their homes, as nearly all do after a restart.
//!
//! A batch lists its partitions' copies before it compares them, and so has room for only a few of a full host's. Going
//! through them all that way would list every copy, and call each peer once for every partition that they share.
//!
//! Comparing with every peer can take longer than an epoch lasts, so this is a pass of its own, which no epoch ends.

use std::collections::BTreeMap;

use futures::future::join_all;
use kelpie_epoch::View;
use kelpie_types::{NodeId, Partition, Set};

use super::doubts::Claim;
use super::offer::{Batch, Job};
use super::{Duty, Pass};
use crate::{Auditor, Holder};

const PARTITIONS_AT_ONCE: usize = 4096;

impl Holder {
    /// Leaves to [`Pass::Screen`] those that it may settle. Gives the rest, in the same order.
    pub(super) fn leave_for_screening(&self, mut due: Vec<(Duty, Claim)>, view: &View) -> Vec<(Duty, Claim)> {
        let may_agree = |(duty, claim): &(Duty, Claim)| !duty.surplus && !claim.is_screened;
        let count = |(_, claim): &(Duty, Claim)| self.store.count(claim.partition);
        let copies: usize = due.iter().filter(|it| may_agree(it)).map(count).sum();
        // One batch is quicker to list than to screen. After a salvage, copies with one digest may still differ.
        if copies > self.batch_copies() && view.losses_accepted == 0 {
            for (_, claim) in due.extract_if(.., |it| may_agree(it)) {
                self.deferred.screenings.raise(claim.partition, claim.cause);
                self.doubts.settle(claim);
            }
        }
        due
    }

    pub(super) async fn screen(&self, due: Vec<(Duty, Claim)>, view: &View, auditor: &dyn Auditor) {
        let (doubts, mut due) = (&self.deferred.screenings, due.into_iter().peekable());
        while due.peek().is_some() {
            let unlisted = |(duty, claim): (Duty, Claim)| Job {
                claim,
                duty,
                digest: self.store.digest(claim.partition),
                copies: Vec::new(),
            };
            let jobs = Vec::from_iter(due.by_ref().take(PARTITIONS_AT_ONCE).map(unlisted));
            let batch = Batch::new(Pass::Screen, doubts, view, auditor);
            let unsettled = self.find_unsettled(&batch, &jobs).await;
            let (others, agreed): (Vec<_>, Vec<_>) = jobs
                .into_iter()
                .partition(|job| unsettled.contains(&job.claim.partition) || batch.has_failed(job));
            self.conclude(&batch, &agreed);
            for Job { claim, .. } in others {
                self.doubts.raise_screened(claim.partition, claim.cause);
                doubts.settle(claim);
            }
        }
    }

    /// Those that are to be dropped or may be disputed, or on which some target disagrees.
    async fn find_unsettled(&self, batch: &Batch<'_>, jobs: &[Job]) -> Set<Partition> {
        let needs_more = |job: &&Job| job.duty.surplus || batch.view.losses_accepted > 0;
        let (others, kept): (Vec<_>, Vec<_>) = jobs.iter().partition(needs_more);
        let mut by_target: BTreeMap<NodeId, Vec<&Job>> = BTreeMap::new();
        for job in kept {
            job.duty.targets.iter().for_each(|&target| by_target.entry(target).or_default().push(job));
        }
        let compare = async |(target, jobs): (NodeId, Vec<_>)| {
            self.compare_with(batch, target, &jobs).await.map_or(Vec::new(), |(_, differing)| differing)
        };
        let differing = join_all(by_target.into_iter().map(compare)).await;
        differing.into_iter().flatten().chain(others).map(|job| job.claim.partition).collect()
    }
}
