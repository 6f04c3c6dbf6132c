//! Freeing the blocks of deleted snapshots that no clone reads any more. [`kelpie_inode::free_unread`] has the rule.
//!
//! A pass reads every clone's inode, so it is made by one node, and not by each holder: the first holder of the snapshot's
//! root, whenever its audit comes to that. A holder that misses what one pass frees is told by the next.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use kelpie_env::{Pacer, Signal};
use kelpie_gateway::Gateway;
use kelpie_inode::{Child, Directory, Family, Meta, Page, Pages, Proof, Snapshot, Unreadable, free_unread};
use kelpie_types::{DiskId, ObjectId, Position};

use crate::wiring::context::Context;

/// A step is a page read or an object freed.
const STEPS_PER_SECOND: u64 = 500;
const CHECKPOINT_STEPS: u64 = 5;
const FREES_AT_ONCE: usize = 128;
/// Any more wait for the audit's next round.
const QUEUED_MAX: usize = 1024;

/// The disks that are due for a pass.
pub(crate) struct Reclaimer {
    cx: Rc<Context>,
    due: RefCell<VecDeque<DiskId>>,
    added: Signal,
}

struct Paced<'a> {
    gateway: &'a Gateway,
    pacer: &'a Pacer,
    /// When the pass began.
    view: Rc<kelpie_epoch::View>,
}

impl Reclaimer {
    pub fn new(cx: &Rc<Context>) -> Rc<Self> {
        Rc::new(Self { cx: cx.clone(), due: RefCell::default(), added: Signal::default() })
    }

    /// The audit has come to the root of a deleted snapshot.
    pub fn note_deleted_snapshot(&self, root: ObjectId) {
        let is_mine = self.cx.peers.view().holders(root.partition()).first() == Some(&self.cx.peers.me());
        let mut due = self.due.borrow_mut();
        if is_mine && due.len() < QUEUED_MAX && !due.contains(&root.disk) {
            due.push_back(root.disk);
            self.added.notify();
        }
    }

    pub async fn reclaim(self: Rc<Self>) {
        let pacer = Pacer::new(self.cx.rt().clone(), Duration::ZERO);
        loop {
            let disk = self.added.until(|| self.due.borrow_mut().pop_front()).await;
            let family = Paced { gateway: &self.cx.gateway, pacer: &pacer, view: self.cx.peers.view() };
            if free_unread(disk, &family, self.cx.rt().bounds().pins).await.is_none() {
                tracing::debug!(%disk, "can't tell yet what the clones of its deleted snapshots read");
            }
        }
    }
}

impl Pages for Paced<'_> {
    async fn read_directory(&self, id: ObjectId, length: u16) -> Result<Rc<Directory>, Unreadable> {
        self.gateway.read_directory(id, length).await
    }

    async fn page(&self, page: &Child) -> Result<Page, Unreadable> {
        // Paid for later, since the longer a checkpoint's pages take, the likelier the next is to free one.
        self.pacer.charge(1, STEPS_PER_SECOND);
        self.gateway.page(page).await
    }

    async fn snapshots(&self, list: ObjectId) -> Result<Rc<Vec<Snapshot>>, Unreadable> {
        self.gateway.snapshots(list).await
    }
}

impl Family for Paced<'_> {
    async fn checkpoint(&self, disk: DiskId) -> Option<(Meta, Position)> {
        self.pacer.pay(CHECKPOINT_STEPS, STEPS_PER_SECOND).await;
        self.gateway.committed_checkpoint(disk).await
    }

    async fn free(&self, proofs: Vec<Proof>) {
        for some in proofs.chunks(FREES_AT_ONCE) {
            // A salvage may have taken a clone back to before the checkpoint that was read.
            let view = self.gateway.peers().view();
            if (view.losses_accepted, view.id().era) != (self.view.losses_accepted, self.view.id().era) {
                return;
            }
            let garbage = some.iter().cloned().map(kelpie_gateway::garbage).collect();
            self.gateway.objects().free(garbage, &self.view).await;
            self.pacer.pay(some.len() as u64, STEPS_PER_SECOND).await;
        }
    }
}
