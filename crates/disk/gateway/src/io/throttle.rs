//! Holding writes back when the log's tail nears its share of memory.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use kelpie_env::Bound;
use kelpie_inode::{Op, Step};
use kelpie_log::{Claim, Deposed};
use kelpie_types::Position;

use crate::Gateway;
use crate::background::checkpoint::Base;
use crate::budget::Share;
use crate::cache::Cache;
use crate::io::line::Line;
use crate::session::Session;
use crate::state::surcharge::Surcharges;

/// What a record costs in memory beyond its body, here and in the log's writer.
const RECORD_OVERHEAD: u64 = 384;
/// Up to this share of its allowance a disk's writes never wait. The rest is handed out as the checkpoint
/// under way gets on, so that a disk which outruns its holders is slowed evenly, and not stopped until it ends.
const FREE_UP_TO: f64 = 0.85;
const OVERDRAFT_MAX: u64 = 16 << 20;

pub(crate) struct Throttle {
    /// The memory that the tail takes, with any writes that are withheld.
    pub share: Share,
    surcharges: RefCell<Surcharges>,
    cache: Rc<Cache>,
    /// The share of the present checkpoint that is on three hosts.
    progress: Cell<f64>,
    /// What the trims cost that were let past the bound since the last checkpoint.
    overdraft: Cell<u64>,
    /// Held for the bytes of inherited staged writes, which write-back fetches for reads.
    inherited: Cell<u64>,
    writes: Line,
    /// On full drives these pass the writes.
    trims: Line,
}

pub(crate) fn weight(step: &Step) -> u64 {
    RECORD_OVERHEAD + step.body.len() as u64
}

impl Throttle {
    pub fn new(gateway: &Gateway) -> Self {
        let (surcharges, progress, overdraft, inherited, writes, trims) = Default::default();
        Self {
            share: gateway.budget.share(),
            surcharges,
            cache: gateway.cache.clone(),
            progress,
            overdraft,
            inherited,
            writes,
            trims,
        }
    }

    /// Whether the disk may take another write now.
    fn has_room(&self) -> bool {
        self.share.fullness() < FREE_UP_TO + (1.0 - FREE_UP_TO) * self.progress.get().min(1.0)
    }

    /// Takes what a new record costs until a checkpoint covers it, and returns that.
    pub fn charge(&self, step: &Step, base: &Base, rolled_back: Position) -> u64 {
        let cost = weight(step) + self.surcharges.borrow_mut().charge(step, base, rolled_back, &self.cache);
        if matches!(step.op, Op::Zero { .. }) && !self.has_room() {
            self.overdraft.update(|overdraft| overdraft + cost);
        }
        self.share.take(cost);
        cost
    }

    /// Accounts for the bytes that inherited records came without, until the first checkpoint.
    pub fn note_absent(&self, bytes: u64, is_shed: bool) {
        if is_shed {
            self.share.set_shed(bytes);
        } else {
            self.inherited.set(bytes);
            self.share.take(bytes);
        }
    }

    pub fn begin_checkpoint(&self) {
        self.surcharges.borrow_mut().begin_checkpoint();
    }

    /// The records up to `through`, which had this much [`weight`], have been freed.
    pub fn release(&self, through: Position, weight: u64) {
        self.overdraft.set(0);
        self.progress.set(0.0);
        let surcharges = self.surcharges.borrow_mut().settle(through);
        self.share.set_shed(0);
        self.share.give_back(weight + surcharges + self.inherited.take());
    }
}

impl Session {
    pub(crate) fn note_progress(&self, gateway: &Gateway, progress: f64) {
        let had_room = self.throttle.has_room();
        self.throttle.progress.update(|earlier| earlier.max(progress));
        if !had_room && self.throttle.has_room() {
            gateway.budget.freed.notify();
        }
    }

    /// Waits until the disk may hold `bytes` more. `arrival` is the write's number in the disk's order.
    pub async fn admit(&self, gateway: &Gateway, arrival: u64, bytes: u64) -> Result<(), Deposed> {
        let line = if bytes == 0 { &self.throttle.trims } else { &self.throttle.writes };
        if self.throttle.has_room() && line.has_none_before(arrival) {
            return Ok(());
        }
        self.checkpointer.prompt();
        gateway.throttled_writes.update(|count| count + 1);
        // When the cluster is full, a trim is the way out.
        let may_overdraw = || {
            bytes == 0 && self.checkpointer.is_out_of_space() && self.throttle.overdraft.get() < OVERDRAFT_MAX
        };
        let wait = async {
            let place = line.join(arrival);
            let is_over = || !place.is_first() || self.throttle.has_room() || may_overdraw();
            loop {
                place.until_first().await;
                self.while_writer(gateway.budget.freed.until(|| is_over().then_some(()))).await?;
                if place.is_first() {
                    return Ok(());
                }
            }
        };
        Box::pin(wait).await
    }

    /// Waits until the tail may take another command. They are too small for the memory bound to stop
    /// them, and while write-back is held up they would make a tail too long to take over.
    pub async fn admit_command(&self, claim: Claim) -> Result<(), Deposed> {
        self.writer.admit(claim).await?;
        let bounds = self.rt.bounds();
        let for_opening = if claim == Claim::Open { bounds.pending_attachments } else { 0 };
        while self.tail.commands() >= bounds.pending_commands + for_opening {
            self.rt.reached(Bound::PendingCommands);
            self.settle_all().await?;
        }
        Ok(())
    }
}
