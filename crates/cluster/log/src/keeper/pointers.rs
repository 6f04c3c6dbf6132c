//! Forwarding pointers: storing them for logs that follow a gateway, and dropping those that nobody needs.
//!
//! A pointer leads to the log, and it also keeps a weak takeover from starting on a set that was left.
//! `crates/testing/model/src/pointers` shows what each condition for dropping one is for.

use std::rc::Rc;

use futures::future::join_all;
use kelpie_types::{COPIES, KEEPERS, LogId, Map, NodeId};
use serde::{Deserialize, Serialize};

use super::Keeper;
use super::kept::Kept;
use crate::claim::Claim;
use crate::messages::{Ask, Point, Refusal, Standing};
use crate::roster::Roster;

/// Keeps the duty small. A keeper that has outlasted so many others keeps its pointer for good.
const PEERS_MAX: usize = 64;

/// The nodes of every roster that this one has stored as a keeper.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) enum FormerPeers {
    Known(Vec<NodeId>),
    /// There were too many, or some set was so small that two rollbacks could bring it back.
    Unbounded,
}

impl Default for FormerPeers {
    fn default() -> Self {
        Self::Known(Vec::new())
    }
}

impl FormerPeers {
    /// Says whether that changed anything.
    pub fn add(&mut self, roster: &Roster) -> bool {
        let Self::Known(peers) = self else { return false };
        let known_before = peers.len();
        peers.extend(roster.nodes());
        peers.sort();
        peers.dedup();
        if peers.len() > PEERS_MAX || roster.sets().any(|set| set.len() < KEEPERS) {
            *self = Self::Unbounded;
            return true;
        }
        peers.len() != known_before
    }
}

impl Keeper {
    /// Says whether this node now durably knows that roster, or a later one.
    pub(super) async fn point(
        self: Rc<Self>,
        _: NodeId,
        Point { log, roster }: Point,
    ) -> Result<bool, Refusal> {
        if let Some(kept) = self.logs.borrow().get(&log) {
            kept.check_rank(roster.ancestry.branch(), roster.stamp.generation)?;
        }
        if !self.may_retire(log, &roster).await {
            return Ok(false);
        }
        let claim = if self.logs.borrow().contains_key(&log) { Claim::Free } else { Claim::Note };
        if self.wal.has_room(0, claim.must_leave()) && !roster.nodes().contains(&self.peers.me()) {
            self.logs.borrow_mut().entry(log).or_insert_with(|| Kept::new(log));
            self.retire(log, roster.clone());
        }
        let knows = |kept: &Kept| kept.duty.roster.as_ref().is_some_and(|mine| mine.is_at_least(&roster));
        let is_known = self.logs.borrow().get(&log).is_some_and(knows);
        self.sync().await;
        Ok(is_known)
    }

    /// The roster that the log's pointer leads to, and the former peers, unless it must be kept for good.
    fn droppable_pointer(&self, log: LogId) -> Option<(Roster, Vec<NodeId>)> {
        let logs = self.logs.borrow();
        let duty = &logs.get(&log).filter(|kept| kept.duty.tenure.is_none())?.duty;
        let FormerPeers::Known(peers) = &duty.former_peers else { return None };
        Some((duty.roster.clone()?, peers.clone()))
    }

    /// Forgets a log that has left this node, once its homes lead to it and no former peer is left behind.
    pub async fn drop_needless_pointer(&self, log: LogId) {
        let view = self.peers.view();
        let homes = view.keepers(log.partition());
        let pointer = self.droppable_pointer(log).filter(|_| !homes.contains(&self.peers.me()));
        let Some((roster, mut peers)) = pointer.clone() else { return };
        peers.retain(|&peer| !view.is_removed(peer) && !view.is_replaced(peer));
        if !peers.iter().all(|&peer| view.is_up(peer)) {
            return;
        }
        let nodes = peers.iter().chain(homes.iter().filter(|home| !peers.contains(home)));
        let asks = nodes.map(async |&node| {
            let standing = self.peers.call(node, Ask { log, fence: None, durable: true }).await;
            Some((node, standing.ok()?))
        });
        let answers: Map<NodeId, Standing> = join_all(asks).await.into_iter().flatten().collect();

        let knows = |standing: &Standing| standing.roster.as_ref().is_some_and(|it| it.is_at_least(&roster));
        let has_moved_on = |peer| answers.get(peer).is_some_and(|it| it.seat.is_none() || knows(it));
        let homes_know =
            homes.iter().filter_map(|home| answers.get(home)).filter(|it| knows(it)).count() >= COPIES;
        let homes_are_current = answers.values().all(|standing| standing.epoch <= view.number);
        let is_needless = homes_know && homes_are_current && peers.iter().all(has_moved_on);
        if is_needless && self.droppable_pointer(log) == pointer {
            self.destroy(log);
        }
    }
}
