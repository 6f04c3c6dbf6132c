//! What has become of a member that sends no report.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use kelpie_types::NodeId;

use crate::node::Node;
use crate::wire::Ask;

/// In rising order, so that the answer for several addresses is the greatest of theirs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Whereabouts {
    Silent,
    Running,
    /// It runs, but the two refuse each other's calls, since one hasn't taken on the other's era.
    Apart,
    /// A new folder answers under its name. That takes its place as soon as the voters can decide.
    Emptied,
}

impl Node {
    pub async fn whereabouts(self: &Rc<Self>, node: NodeId, limit: Duration) -> Whereabouts {
        let ledger = self.ledger();
        let Some(member) = ledger.member(node) else { return Whereabouts::Silent };
        let calls = self.addresses_for_name(member).into_iter().map(async |address| {
            // Any reply says who sent it. Unlike a greeting, this question goes round a broken link.
            match self.ask(&address, Ask::IsSaving, limit).await.map(|reply| reply.from) {
                Ok(peer) if peer.is_successor_of(member, &ledger) => Whereabouts::Emptied,
                Ok(peer) if peer.node != node || !self.is_ours(&peer) => Whereabouts::Silent,
                Ok(peer) if peer.era == ledger.eras.current() => Whereabouts::Running,
                Ok(_) => Whereabouts::Apart,
                Err(_) => Whereabouts::Silent,
            }
        });
        join_all(calls).await.into_iter().max().unwrap_or(Whereabouts::Silent)
    }
}
