//! Finding the clones of the disks whose logs have just branched.
//!
//! After a power cut that is every disk, and a clone may be in any shard. So a node's disks share their calls.
//! Only a shard's owner can answer: after a restore, a keeper that is absent may be the only one with a clone's entry.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures::channel::oneshot;
use futures::{StreamExt, TryStreamExt, stream};
use kelpie_node_api::{DiskSummary, PATIENCE};
use kelpie_types::{DiskId, LogId};

use crate::messages::{Answer, Query};
use crate::{Catalog, SHARDS};

/// So many fit in a query.
const PARENTS_PER_ROUND: usize = 128;
const ROUND_INTERVAL: Duration = Duration::from_secs(1);

type Reply = oneshot::Sender<Vec<DiskSummary>>;

#[derive(Default)]
pub(crate) struct CloneSearches {
    waiting: RefCell<Vec<(DiskId, Reply)>>,
    is_running: Cell<bool>,
}

impl Catalog {
    /// Has every clone that the catalog had committed when this was called. `None` if some shard doesn't answer.
    pub async fn listed_clones(self: &Rc<Self>, parent: DiskId) -> Option<Vec<DiskSummary>> {
        let (reply, outcome) = oneshot::channel();
        self.clone_searches.waiting.borrow_mut().push((parent, reply));
        if !self.clone_searches.is_running.replace(true) {
            self.peers.rt().spawn(self.clone().search_for_clones());
        }
        outcome.await.ok()
    }

    async fn search_for_clones(self: Rc<Self>) {
        let CloneSearches { waiting, is_running } = &self.clone_searches;
        while !waiting.borrow().is_empty() {
            let count = waiting.borrow().len().min(PARENTS_PER_ROUND);
            let round: Vec<_> = waiting.borrow_mut().drain(..count).collect();
            let parents = round.iter().map(|&(parent, _)| parent).collect();
            if let Some(shards) = self.clones_in_all(&parents).await {
                for (parent, reply) in round {
                    let clones = shards.iter().flatten().filter(|(of, _)| *of == parent);
                    let _ = reply.send(clones.map(|(_, clone)| clone.clone()).collect());
                }
            }
            if count < PARENTS_PER_ROUND {
                self.peers.rt().sleep(self.peers.timeout(ROUND_INTERVAL)).await;
            }
            waiting.borrow_mut().retain(|(_, reply)| !reply.is_canceled());
        }
        is_running.set(false);
    }

    /// No guest waits for this, so a fleet's nodes ask one shard at a time, and don't all begin with the same.
    async fn clones_in_all(&self, parents: &BTreeSet<DiskId>) -> Option<Vec<Vec<(DiskId, DiskSummary)>>> {
        let (first, at_once) =
            if self.peers.is_fleet() { (self.peers.me().0 % SHARDS, 1) } else { (0, SHARDS) };
        let ask = async |nth| self.clones_in(LogId((first + nth) % SHARDS), parents).await.ok_or(());
        stream::iter(0..SHARDS).map(ask).buffered(at_once as usize).try_collect().await.ok()
    }

    /// Each with its parent.
    async fn clones_in(
        &self,
        shard: LogId,
        parents: &BTreeSet<DiskId>,
    ) -> Option<Vec<(DiskId, DiskSummary)>> {
        match self.ask(shard, Query::Clones(parents.clone()), self.peers.rt().now() + PATIENCE).await {
            Ok(Answer::Clones(clones)) => Some(clones),
            _ => None,
        }
    }
}
