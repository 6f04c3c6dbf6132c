//! Copies that cover the same, and yet may not serve the same.
//!
//! Recovery compares coverage. That is enough while a disk has one history, since what a copy has dropped nobody
//! needs. After a salvage it isn't: the lost records may have replaced or freed, in some copies, blocks that the disk
//! still names. Such an object is **disputed**. Whoever has a copy of it also gives the homes its evidence, block by
//! block, and they fetch what they lack. A [surplus](super::surplus) copy always does, disputed or not.
//!
//! Nothing here waits for a log. An object whose log can't say is disputed, which only costs a comparison.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use futures::future::join_all;
use futures::{StreamExt, stream};
use kelpie_epoch::{State, View};
use kelpie_store::Evidence;
use kelpie_types::{COPIES, Coverage, DiskId, Map, NodeId, ObjectId, Position};
use tokio::sync::Semaphore;

use super::offer::{Batch, Copies, FETCHES_PER_NODE, Job, copies_of};
use crate::messages::{Dispute, EVIDENCE_PER_MESSAGE, Reconcile, Reconciled};
use crate::{Auditor, Holder};

const DISKS_AT_ONCE: usize = 16;
/// Beyond this many disks, the answers are forgotten and asked for again.
const REMEMBERED_MAX: usize = 1 << 16;

/// For each disk, how many losses had been accepted when its log was asked, and the last birth that is disputed.
#[derive(Default)]
pub(crate) struct Disputes(RefCell<Map<DiskId, (u64, Position)>>);

/// Limits what this node has any one other read for it, however many passes are at work. Nothing paces that there.
#[derive(Default)]
pub(crate) struct Reconciliations(RefCell<Map<NodeId, Rc<Semaphore>>>);

impl Reconciliations {
    fn turns_at(&self, node: NodeId) -> Rc<Semaphore> {
        self.0.borrow_mut().entry(node).or_insert_with(|| Semaphore::new(FETCHES_PER_NODE).into()).clone()
    }
}

/// Whether some log may have lost three keepers, and so be salvaged under a later epoch.
fn may_precede_a_salvage(view: &View) -> bool {
    view.losses.is_grave() || view.members.iter().filter(|it| it.state != State::Up).count() >= COPIES
}

impl Disputes {
    async fn through(&self, disk: DiskId, view: &View, auditor: &dyn Auditor) -> Position {
        let is_settled = !may_precede_a_salvage(view);
        if let Some(&(losses_accepted, through)) = self.0.borrow().get(&disk)
            && is_settled
            && losses_accepted == view.losses_accepted
        {
            return through;
        }
        let Some(through) = auditor.salvaged_at(disk, view.losses_accepted).await else {
            return Position(u64::MAX);
        };
        let mut known = self.0.borrow_mut();
        if known.len() == REMEMBERED_MAX {
            known.clear();
        }
        known.insert(disk, (view.losses_accepted, through));
        through
    }
}

impl Holder {
    /// Has the jobs' targets serve all that this node's disputed copies do, and fails the jobs where they may not.
    pub(super) async fn settle_disputes(&self, batch: &Batch<'_>, jobs: Vec<&Job>) {
        if batch.view.losses_accepted == 0 {
            return;
        }
        let copies = self.disputed_among(batch, jobs).await;
        if self.pace(None).rate == 0 {
            return copies.iter().for_each(|(job, _)| batch.fail(job));
        }
        // Or the others would be given back all that they have rightly discarded.
        batch.auditor.audit(copies.iter().map(|(_, copy)| copy.object).collect()).await;
        let settle = async |(job, object): (&Job, ObjectId)| {
            for &target in &job.duty.targets {
                if self.store.info(object).is_some() && !self.vouch(target, object, batch.view).await {
                    batch.fail(job);
                }
            }
        };
        let objects = copies.iter().map(|&(job, copy)| (job, copy.object));
        stream::iter(objects).for_each_concurrent(FETCHES_PER_NODE, settle).await;
        // A drive may have brought a copy that nobody has compared.
        for (job, copy) in copies {
            if self.store.pieces(copy.object).len() > 1 || self.store.has_changes() || batch.is_outdated(job)
            {
                batch.fail(job);
            }
        }
    }

    /// Sorted by object.
    async fn disputed_among<'a>(&self, batch: &Batch<'_>, jobs: Vec<&'a Job>) -> Copies<'a> {
        let mut copies = copies_of(jobs);
        // The others are written once.
        copies.retain(|(_, copy)| !copy.object.is_staged() && !copy.object.slot.is_inode());
        copies.retain(|(_, copy)| self.store.info(copy.object).is_some());
        copies.sort_by_key(|(_, copy)| copy.object);
        let disks = stream::iter(copies.chunk_by(|(_, one), (_, next)| one.object.disk == next.object.disk));
        let disputed = disks.map(async |copies| {
            let through = self.disputes.through(copies[0].1.object.disk, batch.view, batch.auditor).await;
            Vec::from_iter(copies.iter().copied().filter(|(_, copy)| copy.object.birth <= through))
        });
        disputed.buffered(DISKS_AT_ONCE).concat().await
    }

    /// Gives `target` this node's evidence. Says whether it is then shown to need no block that this node has intact.
    async fn vouch(&self, target: NodeId, object: ObjectId, view: &View) -> bool {
        let reconcile = async |evidence| self.have_reconciled(&[target], object, &evidence, view).await;
        self.store.prove_redundant(object, &Coverage::default(), reconcile).await.is_some()
    }

    /// The writes that any of `targets` still lacks or can't read. `None` unless they all answer in the view's epoch.
    pub(super) async fn have_reconciled(
        &self,
        targets: &[NodeId],
        object: ObjectId,
        evidence: &Evidence,
        view: &View,
    ) -> Option<BTreeSet<(u16, Position)>> {
        let ask = async |&target: &NodeId| {
            let turns = self.reconciliations.turns_at(target);
            let (_turn, mut lacking) = (turns.acquire().await, BTreeSet::new());
            for piece in evidence.pieces(EVIDENCE_PER_MESSAGE) {
                let call = self.peers.call(target, Reconcile(object, piece));
                lacking.extend(call.await.ok()?.filter(|reply| reply.epoch == view.number)?.lacking);
            }
            Some(lacking)
        };
        let replies: Option<Vec<_>> = join_all(targets.iter().map(ask)).await.into_iter().collect();
        Some(replies?.into_iter().flatten().collect())
    }

    /// A restore loses records too, and no holder can tell that from a power cut. The survey sees what it has cost.
    pub(crate) async fn dispute(self: Rc<Self>, _: NodeId, Dispute(object): Dispute) {
        let homes = self.peers.view().homes(object.partition());
        for home in homes.into_iter().filter(|&home| home != self.peers.me() && self.pace(None).rate > 0) {
            self.vouch(home, object, &self.peers.view()).await;
        }
    }

    pub(crate) async fn reconcile(
        self: Rc<Self>,
        source: NodeId,
        Reconcile(object, evidence): Reconcile,
    ) -> Option<Reconciled> {
        let fetch = async |wanted: &[_]| self.blocks_from(source, object, wanted).await.unwrap_or_default();
        let outcome = self.store.reconcile(object, &evidence, fetch).await?;
        if outcome.has_gained {
            tracing::debug!(%object, "took blocks from another copy that were damaged or replaced here");
            self.fetched.add(object.partition());
        }
        Some(Reconciled { epoch: self.peers.view().number, lacking: outcome.lacking })
    }
}
