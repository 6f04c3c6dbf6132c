//! Renewing the leases of all this node's writers together: one message to each keeper per round.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::time::Duration;

use kelpie_env::Signal;
use kelpie_peers::Peers;
use kelpie_types::NodeId;

use crate::messages::{Authority, Renew, Wish};
use crate::writer::Shared;

const INTERVAL: Duration = Duration::from_millis(700);
/// How often a writer that has no lease, and so keeps its guest waiting, asks again.
pub(crate) const URGENT_INTERVAL: Duration = Duration::from_millis(50);
const PATIENCE: Duration = Duration::from_secs(2);

pub(crate) struct Leases {
    peers: Peers,
    writers: RefCell<Vec<Weak<Shared>>>,
    hurry: Signal,
}

impl Leases {
    pub fn start(peers: Peers) -> Rc<Self> {
        let leases =
            Rc::new(Self { peers: peers.clone(), writers: RefCell::default(), hurry: Signal::default() });
        peers.rt().spawn(leases.clone().run());
        leases
    }

    pub fn add(&self, writer: &Rc<Shared>) {
        self.writers.borrow_mut().push(Rc::downgrade(writer));
    }

    /// Has the writers that lack a lease ask for one without waiting for the next round.
    pub fn hurry(&self) {
        self.hurry.notify();
    }

    async fn run(self: Rc<Self>) {
        let rt = self.peers.rt();
        let mut next_round = rt.now();
        loop {
            let hurried = self.hurry.notified();
            let is_round = rt.now() >= next_round;
            if is_round {
                next_round = rt.now() + INTERVAL;
            }
            let mut any_urgent = false;
            let mut requests: BTreeMap<NodeId, Vec<(Rc<Shared>, Authority, Wish)>> = BTreeMap::new();
            self.writers.borrow_mut().retain(|writer| {
                let Some(writer) = writer.upgrade() else { return false };
                let urgent = writer.lease_is_short();
                any_urgent |= urgent;
                if is_round || urgent {
                    for (authority, wish) in writer.begin_renewal(is_round) {
                        requests.entry(authority.seat.node).or_default().push((
                            writer.clone(),
                            authority,
                            wish,
                        ));
                    }
                }
                true
            });
            requests.into_iter().for_each(|(node, batch)| self.send(node, batch));
            let next = if any_urgent { next_round.min(rt.now() + URGENT_INTERVAL) } else { next_round };
            let _ = rt.deadline(next, hurried).await;
        }
    }

    fn send(&self, node: NodeId, batch: Vec<(Rc<Shared>, Authority, Wish)>) {
        let sent = self.peers.rt().now();
        let renew = Renew(batch.iter().map(|&(_, authority, wish)| (authority, wish)).collect());
        // A keeper that only a relay reaches must know that the log has a writer, and be able to refuse it.
        // Its consent doesn't count, so a writer that is cut off from most of its keepers loses the log.
        if let Some(call) = self.peers.call_if_relayed(node, &renew, PATIENCE) {
            let batch = batch.clone();
            self.peers.rt().spawn(async move {
                for ((writer, authority, _), reply) in batch.into_iter().zip(call.await.unwrap_or_default()) {
                    reply.unwrap_or_else(|refusal| writer.refused(authority.seat, refusal));
                }
            });
        }
        let call = self.peers.call(node, renew, PATIENCE);
        self.peers.rt().spawn(async move {
            let mut replies = call.await.unwrap_or_default().into_iter();
            for (writer, authority, wish) in batch {
                writer.end_renewal(authority.seat, sent, wish, replies.next());
            }
        });
    }
}
