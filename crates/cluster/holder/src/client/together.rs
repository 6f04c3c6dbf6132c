//! Write-back by host: one message to each holder carries the changes of all the disks that write back together.
//!
//! This is only a first try, which knows nothing of late holders. What it doesn't store is sent as usual, by each
//! disk for itself, so a change that a holder refuses holds up no other disk's.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use kelpie_env::Pacer;
use kelpie_peers::{Call, Transfer, Untimed};
use kelpie_store::Space;
use kelpie_types::{Change, NodeId};
use tokio::sync::oneshot;

use super::Objects;
use super::write_back::{PATIENCE, SILENCE};
use crate::messages::Merge;

/// From the first disk's changes until all are sent: time enough for the others to have been folded.
const GATHERING: Duration = Duration::from_millis(200);
const BYTES_PER_SECOND: u64 = 128 << 20;
const BURST: Duration = Duration::from_millis(2);

/// By holder, and the epoch that chose it. Each disk has one checkpoint at a time, which bounds it.
pub(super) type Gathered = RefCell<BTreeMap<(NodeId, u64), Vec<Part>>>;

pub(super) struct Part {
    change: Rc<Change>,
    stored: oneshot::Sender<()>,
}

impl Objects {
    /// The receiver hears if `node` has stored the change.
    pub(super) fn gather(&self, node: NodeId, epoch: u64, change: Rc<Change>) -> oneshot::Receiver<()> {
        let (mut gathered, (stored, outcome)) = (self.gathered.borrow_mut(), oneshot::channel());
        if gathered.is_empty() {
            self.peers.rt().spawn(self.clone().send_gathered());
        }
        gathered.entry((node, epoch)).or_default().push(Part { change, stored });
        outcome
    }

    async fn send_gathered(self) {
        let rt = self.peers.rt();
        rt.sleep(GATHERING).await;
        let pacer = Pacer::new(rt.clone(), BURST);
        for ((node, epoch), mut parts) in self.gathered.take() {
            parts.retain(|part| !part.stored.is_closed());
            let batches = self.peers.batches(&parts, |part| part.change.weight());
            for count in batches.iter().map(|batch| batch.len()).collect::<Vec<_>>() {
                let batch: Vec<_> = parts.drain(..count).collect();
                let weight: usize = batch.iter().map(|part| part.change.weight()).sum();
                rt.spawn(self.clone().send_parts(node, epoch, batch, weight));
                pacer.pay(weight as u64, BYTES_PER_SECOND).await;
            }
        }
    }

    async fn send_parts(self, node: NodeId, epoch: u64, parts: Vec<Part>, weight: usize) {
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
