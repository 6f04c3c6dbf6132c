//! Holding writes back when the log's tail nears its share of memory.

use std::cell::Cell;

use kelpie_env::Bound;
use kelpie_log::Deposed;

use super::session::Session;
use crate::Gateway;

/// Up to this share of its allowance a disk's writes never wait. The rest is handed out as the checkpoint
/// under way gets on, so that a disk which outruns its holders is slowed evenly, and not stopped until it ends.
const FREE_UP_TO: f64 = 0.85;
const OVERDRAFT_MAX: u64 = 16 << 20;

#[derive(Default)]
pub(super) struct Brake {
    /// The share of the present checkpoint that is on three hosts.
    progress: Cell<f64>,
    /// What the trims cost that were let past the bound since the last checkpoint.
    overdraft: Cell<u64>,
}

impl Brake {
    /// A checkpoint has made room.
    pub fn release(&self) {
        self.overdraft.set(0);
        self.progress.set(0.0);
    }

    pub fn overdraw(&self, bytes: u64) {
        self.overdraft.update(|overdraft| overdraft + bytes);
    }
}

impl Session {
    /// Whether the disk may take another write now.
    pub fn has_room(&self) -> bool {
        self.share.fullness() < FREE_UP_TO + (1.0 - FREE_UP_TO) * self.brake.progress.get().min(1.0)
    }

    pub(super) fn note_progress(&self, gateway: &Gateway, progress: f64) {
        let had_room = self.has_room();
        self.brake.progress.update(|earlier| earlier.max(progress));
        if !had_room && self.has_room() {
            gateway.budget.freed.notify();
        }
    }

    /// Waits until the disk may hold `bytes` more.
    pub async fn admit(&self, gateway: &Gateway, bytes: u64) -> Result<(), Deposed> {
        if self.has_room() {
            return Ok(());
        }
        self.schedule.due.notify();
        gateway.throttled_writes.update(|count| count + 1);
        // When the cluster is full, a trim is the way out.
        let may_overdraw =
            || bytes == 0 && self.out_of_space.get() && self.brake.overdraft.get() < OVERDRAFT_MAX;
        self.while_writer(gateway.budget.freed.until(|| (self.has_room() || may_overdraw()).then_some(())))
            .await
    }

    /// Waits until the tail may take another command. They are too small for the memory bound to stop
    /// them, and while write-back is held up they would make a tail too long to take over.
    pub async fn admit_command(&self) -> Result<(), Deposed> {
        while self.pending_commands.get() >= self.rt.bounds().pending_commands {
            self.rt.reached(Bound::PendingCommands);
            self.settle_all().await?;
        }
        Ok(())
    }
}
