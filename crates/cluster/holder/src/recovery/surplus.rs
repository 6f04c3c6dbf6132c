//! Dropping the copies that this node is no home of: a stand-in's, a former home's, and a draining node's.

use std::future::pending;

use futures::future::select_all;
use futures::{StreamExt, stream};
use kelpie_env::race;
use kelpie_env::sabotage::{Rule, broken};
use kelpie_store::CopyInfo;
use kelpie_types::{BLOCK_SIZE, COPIES, Coverage, NodeId};

use super::offer::{Batch, FETCHES_PER_NODE, Job, copies_of};
use crate::Holder;
use crate::messages::{Fetch, Inspect};

impl Holder {
    /// Each goes as soon as it has its proof, so that a new epoch undoes little of the reading.
    pub(super) async fn drop_surplus(&self, batch: &Batch<'_>, jobs: &[&Job]) {
        let mut copies = copies_of(jobs.iter().copied().filter(|job| job.duty.surplus));
        copies.retain(|(job, copy)| {
            batch.is_covered_by_all(&job.duty.targets, copy.object) || broken(Rule::DropSurplusUnconfirmed)
        });
        // Or the homes would be given back what they have freed while this node was away.
        let suspects = copies.iter().filter(|(job, _)| self.may_hand_on_garbage(job));
        let mut suspects = Vec::from_iter(suspects.map(|(_, copy)| copy.object));
        if !suspects.is_empty() {
            suspects.sort();
            batch.auditor.audit(suspects).await;
        }
        let drop_one = async |(job, copy): (&Job, &CopyInfo)| {
            // A proof must be all of one epoch.
            if batch.is_left_to_another_pass(job) || self.is_overtaken(batch) {
                return;
            }
            // The homes would go on reading for a proof that was given up, so those that have begun are waited for.
            let is_dropped = race(self.drop_if_redundant(batch, job, copy), async {
                self.hand_over_once_late(batch, &job.duty.targets, jobs).await;
                pending().await
            });
            if !is_dropped.await && self.store.info(copy.object).is_some() {
                batch.fail(job);
                self.catch_up_if_draining(batch, job, copy).await;
            }
        };
        stream::iter(copies).for_each_concurrent(FETCHES_PER_NODE, drop_one).await;
    }

    /// Waits until one of the `homes` is late, and hands over all the surplus that it would hold up.
    async fn hand_over_once_late(&self, batch: &Batch<'_>, homes: &[NodeId], jobs: &[&Job]) {
        let watches = homes.iter().map(|&home| Box::pin(self.until_target_is_late(batch.pass, home)));
        let home = homes[select_all(watches).await.1];
        let held_up = jobs.iter().copied().filter(|job| job.duty.surplus && job.duty.targets.contains(&home));
        self.deferred.late.hand_over(batch, home, &Vec::from_iter(held_up));
    }

    /// A home takes back any block that it has replaced before this copy may go, and a full one can't. So this copy takes
    /// the later blocks instead. Its audit then frees the earlier ones, unless a checkpoint still names them.
    async fn catch_up_if_draining(&self, batch: &Batch<'_>, job: &Job, copy: &CopyInfo) -> Option<()> {
        let (homes, object) = (&job.duty.targets, copy.object);
        let may_be_full = homes.iter().any(|home| self.deferred.in_need.borrow().contains(home));
        (may_be_full && batch.view.member(self.peers.me())?.draining).then_some(())?;
        let mut copies = Vec::new();
        for &home in homes {
            copies.push((home, self.ask(home, Inspect::look_up(object)).await?.held().next()?.coverage));
        }
        // With more than that, it would wait for the full home to catch up too.
        let is_least = |it: &&(_, Coverage)| copies.iter().all(|other| other.1.includes(&it.1));
        let (source, coverage) = copies.iter().find(is_least)?.clone();
        self.fetch_unasked(Fetch { object, coverage, source, urgent: false }).await;
        Some(())
    }

    async fn drop_if_redundant(&self, batch: &Batch<'_>, job: &Job, copy: &CopyInfo) -> bool {
        let (view, homes, rate) = (batch.view, &job.duty.targets, self.pace(None).rate);
        assert!(homes.len() == COPIES, "{} would be dropped on the word of {homes:?}", copy.object);
        if rate == 0 {
            return false;
        }
        let mut bytes_read = 0;
        let proof = self.store.prove_redundant(copy.object, &copy.coverage, async |evidence| {
            bytes_read = (evidence.writes().count() * BLOCK_SIZE) as u64;
            let asked = if broken(Rule::DropSurplusUnconfirmed) { &[] } else { &homes[..] };
            self.have_reconciled(asked, copy.object, &evidence, view).await
        });
        // In another epoch, one of the homes may be dropping its copy on this node's word.
        let is_dropped = proof.await.is_some_and(|it| self.peers.view().number == view.number && it.remove());
        if is_dropped {
            self.repairs.borrow_mut().of(job.claim.cause).dropped += 1;
        }
        self.pay_under(&view.settings, &self.proving, bytes_read, rate).await;
        is_dropped
    }
}
