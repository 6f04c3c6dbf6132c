//! Sending large writes straight to their holders, and logging only a pointer.
//!
//! The blocks go into a *staged* object of their own, which no read can see and which overwrites
//! nothing. Write-back later moves them into their real object by reference. `docs/objects.md` has the rules.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use bytes::Bytes;
use kelpie_env::{Instant, Pacer, Rt, YieldBudget};
use kelpie_holder::{Staging, Stagings};
use kelpie_inode::{Meta, Op, Step, slot_runs, stored};
use kelpie_peers::Transfer;
use kelpie_types::{BLOCK_SIZE, Change, Content, DiskId, NodeId, ObjectId, Position, Slot, fingerprint};

use crate::disk::Disk;
use crate::session::Session;
use crate::{Gateway, timeouts};

/// One staged object holds this much.
const STAGED_BYTES_MAX: usize = 1 << 20;
/// A write this many times the smallest that is staged always is, however slowly they come.
const ALWAYS_FROM: u64 = 2;
/// Staged bytes stay in memory until write-back, which costs little by reference. So it comes after this many.
const BYTES_PER_CHECKPOINT: u64 = 8 << 20;
/// A guest with this many writes under way is waiting for the drives, which staging spares. So each
/// counts as this many.
const DEEP_QUEUE: usize = 8;
/// Each committed position has this many births to give. No other session of the branch can use that position's.
const BIRTHS_PER_POSITION: u64 = 1 << 16;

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

pub(crate) struct Stager {
    policy: StagingPolicy,
    /// Births that may still get a pointer.
    open: RefCell<BTreeSet<Position>>,
    next_birth: Cell<Position>,
    load: Pacer,
    /// Staged since the last checkpoint began.
    recent_bytes: Cell<u64>,
    /// Of the pointers in the tail.
    pub stagings: RefCell<Stagings>,
    /// Staged objects, with a pointer or abandoned, that are to be freed once a checkpoint allows.
    spent: RefCell<Vec<Spent>>,
}

pub(crate) struct Spent {
    pub object: ObjectId,
    pub stand_ins: Vec<NodeId>,
}

/// An object that is being staged. While this lives, no checkpoint can declare it dead.
pub(crate) struct Staged<'a> {
    stager: &'a Stager,
    staging: Rc<Staging>,
}

impl Drop for Staged<'_> {
    fn drop(&mut self) {
        let (object, stand_ins) = (self.staging.object, self.staging.stand_ins());
        self.stager.open.borrow_mut().remove(&object.birth);
        self.stager.spent.borrow_mut().push(Spent { object, stand_ins });
    }
}

/// Whole blocks within one slot, and where they are staged if they are.
pub(crate) struct Piece<'a> {
    block: u64,
    bytes: Bytes,
    staged: Option<Staged<'a>>,
}

impl Stager {
    pub fn new(rt: &Rt, policy: StagingPolicy) -> Self {
        Self {
            policy,
            open: RefCell::default(),
            next_birth: Cell::default(),
            load: Pacer::new(rt.clone(), timeouts::LOGGED_BURST),
            recent_bytes: Cell::new(0),
            stagings: RefCell::default(),
            spent: RefCell::default(),
        }
    }

    /// Whether enough has been staged for another checkpoint.
    pub fn is_due(&self) -> bool {
        self.recent_bytes.get() >= BYTES_PER_CHECKPOINT
    }

    pub fn begin_checkpoint(&self) {
        self.recent_bytes.set(0);
    }

    /// Takes charge of an object that an earlier writer staged, for the record at `position`.
    pub fn inherit(&self, position: Position, object: ObjectId) {
        self.stagings.borrow_mut().insert(position, Staging::inherited(object));
        self.spent.borrow_mut().push(Spent { object, stand_ins: Vec::new() });
    }

    /// The staged objects that die when this checkpoint commits.
    pub fn take_spent(&self, checkpoint: &Meta) -> Vec<Spent> {
        let is_dead =
            |it: ObjectId| it.branch != checkpoint.branch() || it.birth < checkpoint.staging_horizon;
        self.spent.borrow_mut().extract_if(.., |spent| is_dead(spent.object)).collect()
    }

    /// Replaces the references to blocks that this session staged by the blocks.
    pub async fn fill_in(&self, changes: &mut [Rc<Change>]) {
        if self.stagings.borrow().is_empty() {
            return;
        }
        let mut budget = YieldBudget::default();
        for change in changes {
            let Change { object, blocks, .. } = Rc::make_mut(change);
            for run in blocks.chunk_by_mut(|one, next| one.position == next.position) {
                let Some(staging) = self.stagings.borrow().get(&run[0].position).cloned() else { continue };
                for block in run.iter_mut().filter(|block| matches!(block.content, Content::Staged { .. })) {
                    if let Some(data) = staging.block_for(*object, block.index) {
                        block.content = Content::Data(data);
                    }
                }
            }
            budget.spend(1 + blocks.len()).await;
        }
    }

    fn next_birth(&self, committed: Position) -> Position {
        let first = Position::FIRST_STAGED.0.saturating_add(committed.0.saturating_mul(BIRTHS_PER_POSITION));
        self.next_birth.get().max(Position(first))
    }

    fn begin(&self, committed: Position) -> Option<Position> {
        let birth = self.next_birth(committed);
        (birth < self.next_birth(committed.next())).then(|| {
            self.next_birth.set(birth.next());
            self.open.borrow_mut().insert(birth);
            birth
        })
    }

    /// Counts a large write, and says whether such writes have lately come faster than the log is
    /// left to take.
    fn is_busy(&self, bytes: usize, now: Instant) -> bool {
        let rate = self.policy.logged_rate;
        let debt = self.load.charge(0, rate) - now;
        // The debt is capped, so that a disk is soon back on the log once it calms down.
        if debt < 4 * timeouts::LOGGED_BURST {
            self.load.charge(bytes as u64, rate);
        }
        rate == 0 || !debt.is_zero()
    }
}

impl Disk {
    /// The session to stage a write of this many whole blocks' bytes, if it should be staged.
    pub(crate) fn stager_for(&self, bytes: usize) -> Option<Rc<Session>> {
        let bytes_min = self.gateway.staging.bytes_min.max(1);
        if (bytes as u64) < bytes_min {
            return None;
        }
        let session = self.live_session().filter(|session| !session.checkpointer.is_out_of_space())?;
        let now = session.rt.now();
        // A mere burst stays on the log, which answers sooner.
        let is_deep = self.writes.under_way.get() >= DEEP_QUEUE
            && now - self.writes.since.get() >= timeouts::LOGGED_BURST;
        let is_busy = session.stager.is_busy(if is_deep { DEEP_QUEUE * bytes } else { bytes }, now);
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
        if length < self.stager.policy.bytes_min / 4 {
            return Piece { block, bytes, staged: None };
        }
        let permit = gateway.peers.egress().admit(&self.rt, Transfer::Staging, disk, bytes.len()).await;
        let Some(birth) = self.stager.begin(self.writer.committed()) else {
            return Piece { block, bytes, staged: None };
        };
        let object = ObjectId { disk, slot, birth, branch: self.head.borrow().branch() };
        let staging = Staging::new(stored::born_with(object, first, &bytes));
        let staged = Staged { stager: &self.stager, staging };
        let is_stored = gateway.objects.stage(&staged.staging, permit).await;
        gateway.staged_bytes.update(|total| total + if is_stored { length } else { 0 });
        Piece { block, bytes, staged: is_stored.then_some(staged) }
    }

    /// Appends a pointer for each piece that is staged, and the bytes of the others.
    pub(crate) fn append_pieces(&self, pieces: Vec<Piece<'_>>, serial: impl Fn() -> u64) -> Position {
        let append = |Piece { block, bytes, staged }: Piece<'_>| {
            let Some(Staged { staging, .. }) = &staged else {
                return self.append_blocks(block, bytes, &serial);
            };
            let fingerprints = bytes.chunks(BLOCK_SIZE).map(fingerprint).collect();
            self.stager.recent_bytes.update(|total| total + bytes.len() as u64);
            let pointer =
                Op::Staged { serial: serial(), block, origin: staging.object.origin(), fingerprints };
            let position = self.append(pointer, bytes);
            self.stager.stagings.borrow_mut().insert(position, staging.clone());
            if self.stager.is_due() {
                self.checkpointer.prompt();
            }
            position
        };
        pieces.into_iter().map(append).last().unwrap_or_default()
    }

    /// The lowest birth that a record after `through` points to, or ever can.
    pub(crate) fn staging_horizon(&self, through: Position) -> Position {
        let birth =
            |step: &Step| if let Op::Staged { origin, .. } = step.op { Some(origin.birth) } else { None };
        let tail = self.tail.steps();
        let later = tail.iter().rev().take_while(|step| step.position > through).filter_map(birth);
        let open = self.stager.open.borrow().first().copied();
        later.chain(open).fold(self.stager.next_birth(self.writer.committed()), Position::min)
    }
}
