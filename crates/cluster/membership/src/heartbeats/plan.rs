//! Whom to ping. The main thread works this out for each epoch, and hands it to the heartbeats.

use kelpie_env::{Address, Rt};
use kelpie_epoch::State;
use kelpie_types::{ClusterId, Eras, NodeId};

use crate::ledger::{Ledger, Stamp};
use crate::verdict::Ring;

/// How many random nodes are told of each new epoch, besides the neighbours.
const NEWS_FANOUT: usize = 6;

#[derive(Clone, PartialEq, Eq)]
pub(super) struct Peer {
    pub id: NodeId,
    pub address: Address,
}

#[derive(Clone)]
pub struct Plan {
    pub(super) cluster: ClusterId,
    pub(super) stamp: Stamp,
    pub(super) eras: Eras,
    pub(super) neighbours: Vec<Peer>,
    /// The gateway-only nodes that it watches. Their answers say nothing of how well this node is heard.
    pub(super) wards: Vec<Peer>,
    /// The other voters. Pinged while no neighbour answers, to learn on which side the fault is.
    pub(super) witnesses: Vec<Peer>,
    /// Pinged once, to pass the epoch on.
    pub(super) news: Vec<Peer>,
    /// Nodes that aren't up. Voters ping them in turn, in case they live on under a rival epoch.
    pub(super) strays: Vec<Peer>,
}

impl Plan {
    /// Those that are pinged at every beat.
    pub(super) fn watched(&self) -> impl Iterator<Item = &Peer> {
        self.neighbours.iter().chain(&self.wards)
    }

    pub fn new(ledger: &Ledger, me: NodeId, rt: &Rt) -> Self {
        let peers = |ids: &[NodeId]| -> Vec<Peer> {
            let others = ids.iter().filter(|&&id| id != me).filter_map(|&id| ledger.member(id));
            others.map(|member| Peer { id: member.id, address: member.address.clone() }).collect()
        };
        let anybody = |_| ledger.members[rt.random() as usize % ledger.members.len()].id;
        // A gateway hears of an epoch from the storage nodes, so it has no news for them.
        let fanout = if ledger.is_gateway_only(me) { 0 } else { NEWS_FANOUT };
        let (ring, mut news) = (Ring::new(ledger), Vec::from_iter((0..fanout).map(anybody)));
        let mut strays = Vec::new();
        if ledger.voters.contains(&me) {
            news.extend(&ledger.voters);
            strays.extend(ledger.members.iter().filter(|it| it.state != State::Up).map(|it| it.id));
        }
        Self {
            cluster: ledger.cluster,
            stamp: ledger.stamp(),
            eras: ledger.eras.clone(),
            neighbours: peers(&ring.neighbours(me)),
            wards: peers(&ring.wards(ledger, me)),
            witnesses: peers(&ledger.voters),
            news: peers(&news),
            strays: peers(&strays),
        }
    }
}
