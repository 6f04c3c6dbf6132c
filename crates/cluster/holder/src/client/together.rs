//! Write-back by host: one message to each holder carries the changes of all the disks that write back together.
//!
//! This is only a first try, which knows nothing of late holders. What it doesn't store is sent as usual, by each
//! disk for itself, so a change that a holder refuses holds up no other disk's.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use kelpie_env::Pacer;
use kelpie_peers::{Batched, Batcher, Batching, Call, InFlight, Peers, Transfer, Untimed};
use kelpie_store::Space;
use kelpie_types::{Change, NodeId};
use tokio::sync::oneshot;

use super::Objects;
use super::write_back::{PATIENCE, SILENCE};
use crate::messages::Merge;

/// From the first disk's changes for a holder until all are sent: time enough for the others to have been folded.
const GATHERING: Duration = Duration::from_millis(200);
const BYTES_PER_SECOND: u64 = 128 << 20;
const BURST: Duration = Duration::from_millis(2);

/// Each disk has one checkpoint at a time, which bounds how many there are.
pub(super) struct Part {
    change: Rc<Change>,
    stored: oneshot::Sender<()>,
}

impl Objects {
    /// The receiver hears if `node` has stored the change.
    pub(super) fn gather(&self, node: NodeId, epoch: u64, change: Rc<Change>) -> oneshot::Receiver<()> {
        let (weight, (stored, outcome)) = (change.weight(), oneshot::channel());
        self.gathered.submit((node, epoch), Part { change, stored }, weight);
        outcome
    }
}

impl Batched for Part {
    /// With the epoch that chose the holder.
    type Key = (NodeId, u64);
    type Sender = Rc<PacedSender>;

    fn send(sender: &Self::Sender, (node, epoch): Self::Key, parts: Vec<Self>, flight: InFlight<Self>) {
        flight.end_after(sender.clone().send(node, epoch, parts));
    }
}

/// All holders' messages fall due together, and would fill the link.
pub(super) struct PacedSender {
    peers: Peers,
    pacer: Pacer,
}

impl PacedSender {
    pub fn start(peers: &Peers) -> Rc<Batcher<Part>> {
        let rt = peers.rt();
        let sender = Rc::new(Self { peers: peers.clone(), pacer: Pacer::new(rt.clone(), BURST) });
        Batcher::start(rt, sender, Batching::by_time(rt.bounds().batch_bytes, GATHERING))
    }

    async fn send(self: Rc<Self>, node: NodeId, epoch: u64, mut parts: Vec<Part>) {
        parts.retain(|part| !part.stored.is_closed());
        if parts.is_empty() {
            return;
        }
        let weight: usize = parts.iter().map(|part| part.change.weight()).sum();
        self.pacer.pay(weight as u64, BYTES_PER_SECOND).await;
        // The message takes the turn of one of its disks, none of which has much to send.
        let disk = parts[0].change.object.disk;
        let room = self.peers.egress().admit(self.peers.rt(), Transfer::WriteBack, disk, weight).await;
        let changes = parts.iter().map(|part| part.change.clone()).collect();
        let limit = self.peers.timeout_for(node, PATIENCE);
        let mut call =
            pin!(self.peers.call(node, Merge { epoch, changes, space: Space::Normal }.with(Untimed(limit))));
        let prompt_reply = self.peers.rt().timeout(SILENCE, &mut call).await;
        // Write-back to other nodes mustn't wait for this one.
        drop(room);
        let reply = match prompt_reply {
            Ok(reply) => reply,
            Err(_) => call.await,
        };
        if reply == Ok(Ok(())) {
            parts.into_iter().for_each(|part| _ = part.stored.send(()));
        }
    }
}
