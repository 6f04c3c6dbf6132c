//! Supplying the targets that are slow to answer, each by itself.
//!
//! A batch ends with its slowest target, and in a large cluster nearly every batch has a slow one. So a pass that finds
//! a target late hands that target's partitions to a pass of their own, and goes on. Lateness only decides who waits for
//! whom: every pass asks for the same proof.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::future::pending;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use kelpie_env::{Signal, race};
use kelpie_types::{NodeId, Partition};
use tokio::sync::Semaphore;

use super::offer::{Batch, Job};
use super::{Doubts, Pass};
use crate::messages::Compare;
use crate::{Auditor, Holder};

/// A holder is late if it takes longer than this, and the cluster's slack, over a call that needs little work.
const PROMPT: Duration = Duration::from_millis(150);
/// A fetch may rightly take long, so this often a target is timed by a comparison of nothing.
const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// Late targets take turns beyond this many, since each batch lists its copies in memory. Last copies take none.
const BATCHES_AT_ONCE: usize = 32;

pub(super) struct Late {
    /// Each has a pass running, or is among the `new`.
    doubts: RefCell<BTreeMap<NodeId, Rc<Doubts>>>,
    new: RefCell<Vec<(NodeId, Rc<Doubts>)>>,
    added: Signal,
    pub turns: Semaphore,
}

impl Default for Late {
    fn default() -> Self {
        let (doubts, new, added) = Default::default();
        Self { doubts, new, added, turns: Semaphore::new(BATCHES_AT_ONCE) }
    }
}

impl Late {
    pub fn len(&self) -> usize {
        self.doubts.borrow().values().map(|doubts| doubts.len()).sum()
    }

    pub fn lacking(&self) -> Vec<(Partition, Option<u64>)> {
        self.doubts.borrow().values().flat_map(|doubts| doubts.lacking()).collect()
    }

    pub fn hand_over(&self, batch: &Batch<'_>, target: NodeId, jobs: &[&Job]) {
        let mut by_target = self.doubts.borrow_mut();
        for job in jobs {
            let partition = job.claim.partition;
            // Whichever pass has a surplus partition sees to all its homes, so a second would only repeat the work.
            let has_it = |node: &NodeId| by_target.get(node).is_some_and(|doubts| doubts.contains(partition));
            let owner = job.duty.targets.iter().copied().find(|node| job.duty.surplus && has_it(node));
            let doubts = by_target.entry(owner.unwrap_or(target)).or_insert_with(|| {
                let doubts = Rc::<Doubts>::default();
                self.new.borrow_mut().push((target, doubts.clone()));
                self.added.notify();
                doubts
            });
            doubts.has_new_last_copy.update(|has| has || job.duty.homes_up <= 1);
            doubts.raise(partition, job.claim.cause);
            batch.leave_to_another_pass(job);
        }
    }
}

impl Holder {
    pub(crate) async fn supply_late_targets(self: Rc<Self>, auditor: Rc<dyn Auditor>) {
        let Late { new, added, .. } = &self.deferred.late;
        loop {
            let (target, doubts) = added.until(|| new.borrow_mut().pop()).await;
            let (this, auditor) = (self.clone(), auditor.clone());
            self.peers.rt().spawn(async move {
                while !doubts.is_empty() {
                    this.make_pass(Pass::Late(target), &doubts, &*auditor).await;
                }
                this.deferred.late.doubts.borrow_mut().remove(&target);
            });
        }
    }

    fn may_hand_over(&self, pass: Pass, target: NodeId) -> bool {
        match pass {
            Pass::Repair | Pass::Screen => true,
            // It would come straight back.
            Pass::Fill => !self.deferred.in_need.borrow().contains(&target),
            Pass::StandIn | Pass::Late(_) => false,
        }
    }

    /// Ends when a call to `target` that begins now is late, unless this pass must wait for it anyway.
    pub(super) async fn until_call_is_late(&self, pass: Pass, target: NodeId) {
        self.peers.rt().sleep(self.peers.timeout(PROMPT)).await;
        if !self.may_hand_over(pass, target) {
            pending().await
        }
    }

    /// The same for a target that has been prompt so far, during work that may take long.
    pub(super) async fn until_target_is_late(&self, pass: Pass, target: NodeId) {
        loop {
            self.peers.rt().sleep(self.peers.pause(LOOK_INTERVAL)).await;
            let answered = self.ask(target, Compare(Vec::new())).map(|_| false);
            if self.may_hand_over(pass, target)
                && race(answered, self.until_call_is_late(pass, target).map(|()| true)).await
            {
                return;
            }
        }
    }
}
