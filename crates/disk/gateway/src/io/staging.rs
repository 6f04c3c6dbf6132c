//! Sending large writes straight to their holders, and logging only a pointer.
//!
//! The blocks go into a *staged* object of their own, which no read can see and which overwrites
//! nothing. Write-back later moves them into their real object by reference. `docs/internals/objects.md` has the rules.

use std::rc::Rc;

use bytes::Bytes;
use kelpie_env::YieldBudget;
use kelpie_holder::{Staging, Summed};
use kelpie_inode::slot_runs;
use kelpie_peers::Transfer;
use kelpie_types::{BLOCK_SIZE, Change, Content, DiskId, Slot};

use crate::disk::Disk;
use crate::session::Session;
use crate::state::Record;
use crate::{Gateway, timeouts};

/// One staged object holds this much.
const STAGED_BYTES_MAX: usize = 1 << 20;
/// A write this many times the smallest that is staged always is, however slowly they come.
const ALWAYS_FROM: u64 = 2;
/// A guest with this many writes under way is waiting for the drives, which staging spares. So each
/// counts as this many.
const DEEP_QUEUE: usize = 8;

/// Which writes are staged.
#[derive(Clone, Copy, Debug)]
pub struct StagingPolicy {
    /// A smaller write costs less to store twice than to make and remove an object for.
    pub bytes_min: u64,
    /// The log answers sooner, so it is used while a disk's large writes stay below this many bytes a second.
    pub logged_rate: u64,
}

impl Default for StagingPolicy {
    fn default() -> Self {
        Self { bytes_min: 32 << 10, logged_rate: 24 << 20 }
    }
}

/// An object that is being staged. While this lives, no checkpoint can declare it dead.
struct Staged<'a> {
    session: &'a Session,
    staging: Rc<Staging>,
}

impl Drop for Staged<'_> {
    fn drop(&mut self) {
        self.session.change(|state| state.end_staging(&self.staging));
    }
}

/// Whole blocks within one slot, and where they are staged if they are.
pub(crate) struct Piece<'a> {
    block: u64,
    bytes: Bytes,
    staged: Option<Staged<'a>>,
}

impl Piece<'_> {
    /// A pointer if it is staged, and otherwise its bytes.
    pub fn record(&self) -> Record {
        let (block, bytes) = (self.block, self.bytes.clone());
        match &self.staged {
            Some(Staged { staging, .. }) => Record::Staged { block, bytes, staging: staging.clone() },
            None => Record::Data { block, bytes },
        }
    }
}

impl Disk {
    /// The session to stage a write of this many whole blocks' bytes, if it should be staged.
    pub(crate) fn stager_for(&self, bytes: usize) -> Option<Rc<Session>> {
        let bytes_min = self.gateway.staging.bytes_min.max(1);
        if (bytes as u64) < bytes_min {
            return None;
        }
        let session = self.live_session().filter(|session| !session.state().is_out_of_space())?;
        let now = session.rt.now();
        // A mere burst stays on the log, which answers sooner.
        let is_deep = self.writes.under_way.get() >= DEEP_QUEUE
            && now - self.writes.since.get() >= timeouts::LOGGED_BURST;
        let counted = if is_deep { DEEP_QUEUE * bytes } else { bytes };
        let is_busy =
            session.change(|state| state.note_large_write(counted as u64, self.gateway.staging.logged_rate));
        (is_busy || bytes as u64 / ALWAYS_FROM >= bytes_min).then_some(session)
    }
}

impl Session {
    /// Stages as much of a write as its holders take promptly. The rest will go through the log.
    pub(crate) async fn stage(
        &self,
        gateway: &Gateway,
        disk: DiskId,
        first: u64,
        mut bytes: Bytes,
    ) -> Vec<Piece<'_>> {
        let mut parts = Vec::new();
        for (slot, indices) in slot_runs(first..first + (bytes.len() / BLOCK_SIZE) as u64) {
            for index in indices.clone().step_by(STAGED_BYTES_MAX / BLOCK_SIZE) {
                let length = (usize::from(indices.end - index) * BLOCK_SIZE).min(STAGED_BYTES_MAX);
                parts.push(self.stage_piece(gateway, disk, slot, index, bytes.split_to(length)));
            }
        }
        futures::future::join_all(parts).await
    }

    async fn stage_piece(
        &self,
        gateway: &Gateway,
        disk: DiskId,
        slot: Slot,
        first: u16,
        bytes: Bytes,
    ) -> Piece<'_> {
        let (block, length) = (slot.block(first), bytes.len() as u64);
        // The scrap that a slot's end cuts off a write is better logged.
        if length < gateway.staging.bytes_min / 4 {
            return Piece { block, bytes, staged: None };
        }
        // Before any wait for a turn, after which the bytes would have left the core's cache.
        let summed = Summed::of(&self.rt, bytes.clone()).await;
        let permit = gateway.peers.egress().admit(&self.rt, Transfer::Staging, disk, bytes.len()).await;
        let Some(object) = self.change(|state| state.begin_staging(slot)) else {
            return Piece { block, bytes, staged: None };
        };
        let staging = Staging::new(object, first, summed);
        let staged = Staged { session: self, staging };
        let is_stored = gateway.objects.stage(&staged.staging, permit).await;
        gateway.staged_bytes.update(|total| total + if is_stored { length } else { 0 });
        Piece { block, bytes, staged: is_stored.then_some(staged) }
    }

    /// Replaces the references to blocks that this session staged by the blocks.
    pub(crate) async fn fill_in_staged(&self, changes: &mut [Rc<Change>]) {
        if self.state().stagings().is_empty() {
            return;
        }
        let mut budget = YieldBudget::default();
        for change in changes {
            let Change { object, blocks, .. } = Rc::make_mut(change);
            for run in blocks.chunk_by_mut(|one, next| one.position == next.position) {
                let Some(staging) = self.state().stagings().get(&run[0].position).cloned() else { continue };
                for block in run.iter_mut().filter(|block| matches!(block.content, Content::Staged { .. })) {
                    if let Some(data) = staging.block_for(*object, block.index) {
                        block.content = Content::Data(data);
                    }
                }
            }
            budget.spend(1 + blocks.len()).await;
        }
    }
}
