//! Renewing the leases of all this node's writers together: one message to each keeper per round.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::time::Duration;

use kelpie_env::Signal;
use kelpie_peers::Peers;
use kelpie_types::NodeId;

use crate::messages::{Authority, Renew, Wish};
use crate::writer::{Occasion, Shared};

const INTERVAL: Duration = Duration::from_millis(700);
/// How often a writer that has no lease, and so keeps its guest waiting, asks again.
pub(crate) const URGENT_INTERVAL: Duration = Duration::from_millis(50);
const PATIENCE: Duration = Duration::from_secs(2);

pub(crate) struct Renewals {
    peers: Peers,
    writers: RefCell<Vec<Weak<Shared>>>,
    hurry: Signal,
}

/// What one writer asks of one seat.
#[derive(Clone)]
struct Renewal {
    writer: Rc<Shared>,
    authority: Authority,
    wish: Wish,
}

impl Renewals {
    pub fn start(peers: Peers) -> Rc<Self> {
        let renewals =
            Rc::new(Self { peers: peers.clone(), writers: RefCell::default(), hurry: Signal::default() });
        peers.rt().spawn(renewals.clone().run());
        renewals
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
            let mut occasion = Occasion::Urgency;
            if rt.now() >= next_round {
                (occasion, next_round) = (Occasion::Round, rt.now() + INTERVAL);
            }
            let any_urgent = self.renew(occasion);
            let next = if any_urgent { next_round.min(rt.now() + URGENT_INTERVAL) } else { next_round };
            let _ = rt.deadline(next, hurried).await;
        }
    }

    /// Sends the renewals that are due, and says whether any writer's lease is short.
    fn renew(&self, occasion: Occasion) -> bool {
        let mut any_urgent = false;
        let mut batches: BTreeMap<NodeId, Vec<Renewal>> = BTreeMap::new();
        self.writers.borrow_mut().retain(|writer| {
            let Some(writer) = writer.upgrade() else { return false };
            let is_urgent = writer.lease_is_short();
            any_urgent |= is_urgent;
            if occasion == Occasion::Round || is_urgent {
                for (authority, wish) in writer.begin_renewal(occasion) {
                    let renewal = Renewal { writer: writer.clone(), authority, wish };
                    batches.entry(authority.seat.node).or_default().push(renewal);
                }
            }
            true
        });
        batches.into_iter().for_each(|(node, batch)| self.send(node, batch));
        any_urgent
    }

    fn send(&self, node: NodeId, batch: Vec<Renewal>) {
        let sent = self.peers.rt().now();
        let renew = Renew(batch.iter().map(|renewal| (renewal.authority, renewal.wish)).collect());
        // A keeper that only a relay reaches must know that the log has a writer, and be able to refuse it.
        // Its consent doesn't count, so a writer that is cut off from most of its keepers loses the log.
        if let Some(call) = self.peers.call_if_relayed(node, &renew, PATIENCE) {
            let batch = batch.clone();
            self.peers.rt().spawn(async move {
                for (Renewal { writer, authority, .. }, reply) in
                    batch.into_iter().zip(call.await.unwrap_or_default())
                {
                    reply.unwrap_or_else(|refusal| writer.refused(authority.seat, refusal));
                }
            });
        }
        let call = self.peers.call(node, renew, PATIENCE);
        self.peers.rt().spawn(async move {
            let mut replies = call.await.unwrap_or_default().into_iter();
            for Renewal { writer, authority, wish } in batch {
                writer.end_renewal(authority.seat, sent, wish, replies.next());
            }
        });
    }
}
