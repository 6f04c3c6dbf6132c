//! Finding the clones of the disks whose logs have just branched.
//!
//! After a power cut that is every disk, and a clone may be in any shard. So a node's disks share their calls, and a shard
//! that waits for an absent host is read from its other keepers.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::join_all;
use kelpie_node_api::{DiskSummary, PATIENCE};
use kelpie_types::{DiskId, LogId, codec};

use crate::messages::{Answer, Change, Listing, Query};
use crate::shard::Shard;
use crate::{Catalog, SHARDS};

/// So many fit in a query.
const PARENTS_PER_ROUND: usize = 128;
const ROUND_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct PossibleClone {
    pub summary: DiskSummary,
    /// Its shard's owner has listed it. Otherwise it may be dead, or never have been made.
    pub is_certain: bool,
}

type Reply = oneshot::Sender<Vec<PossibleClone>>;

#[derive(Default)]
pub(crate) struct CloneSearches {
    waiting: RefCell<Vec<(DiskId, Reply)>>,
    is_running: Cell<bool>,
}

impl Catalog {
    /// Has every clone that the catalog had committed when this was called. `None` if some shard can't even be read.
    pub async fn possible_clones(self: &Rc<Self>, parent: DiskId) -> Option<Vec<PossibleClone>> {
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
            let shards = join_all((0..SHARDS).map(|shard| self.clones_in(LogId(shard), &parents))).await;
            if let Some(shards) = shards.into_iter().collect::<Option<Vec<_>>>() {
                for (parent, reply) in round {
                    let clones = shards.iter().flatten().filter(|(of, _)| *of == parent);
                    let _ = reply.send(clones.map(|(_, clone)| clone.clone()).collect());
                }
            }
            if count < PARENTS_PER_ROUND {
                self.peers.rt().sleep(ROUND_INTERVAL + self.peers.timeout_slack()).await;
            }
            waiting.borrow_mut().retain(|(_, reply)| !reply.is_canceled());
        }
        is_running.set(false);
    }

    /// Each with its parent.
    async fn clones_in(
        &self,
        shard: LogId,
        parents: &BTreeSet<DiskId>,
    ) -> Option<Vec<(DiskId, PossibleClone)>> {
        let answer = self.ask(shard, Query::Clones(parents.clone()), self.peers.rt().now() + PATIENCE).await;
        let (clones, is_certain) = match answer {
            Ok(Answer::Clones(clones)) => (clones, true),
            _ => (self.recall_clones(shard, parents).await?, false),
        };
        Some(
            clones
                .into_iter()
                .map(|(parent, summary)| (parent, PossibleClone { summary, is_certain }))
                .collect(),
        )
    }

    async fn recall_clones(
        &self,
        shard: LogId,
        parents: &BTreeSet<DiskId>,
    ) -> Option<Vec<(DiskId, DiskSummary)>> {
        let (remains, mut clones) = (self.logs.remains(shard).await?, Vec::new());
        for checkpoint in &remains.checkpoints {
            clones.extend(Shard::decode(checkpoint).ok()?.clones_of(parents));
        }
        for head in &remains.record_heads {
            if let Change::Reserve(draft) | Change::Relist { draft, .. } = codec::decode(head).ok()?
                && let Some(parent) = draft.parent.as_ref().filter(|parent| parents.contains(&parent.id))
            {
                clones.push((parent.id, draft.summary(&Listing::default(), true)));
            }
        }
        Some(clones)
    }
}
