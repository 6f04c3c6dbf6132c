//! Waiting for what admission has found lacking. No wait here is a promise, so the caller asks again afterwards.

use std::ops::Range;

use kelpie_env::Bound;
use kelpie_log::{Claim, Deposed};

use super::line::Line;
use crate::Gateway;
use crate::session::Session;
use crate::state::Standing;

/// A disk's changes that wait for memory. `arrival` is a change's number in the disk's order.
#[derive(Default)]
pub(crate) struct MemoryLines {
    writes: Line,
    /// On full drives these pass the writes.
    trims: Line,
}

impl MemoryLines {
    fn of(&self, is_trim: bool) -> &Line {
        if is_trim { &self.trims } else { &self.writes }
    }

    pub fn standing(&self, arrival: u64, is_trim: bool, has_waited: bool) -> Standing {
        match (self.of(is_trim).has_none_before(arrival), has_waited) {
            (false, _) => Standing::BehindOthers,
            (true, false) => Standing::First,
            (true, true) => Standing::FirstAfterWaiting,
        }
    }
}

impl Session {
    /// Waits until the disk may hold more, and no earlier change is waiting for that.
    pub async fn until_memory(&self, gateway: &Gateway, arrival: u64, is_trim: bool) -> Result<(), Deposed> {
        let line = self.memory_lines.of(is_trim);
        if self.state().has_memory() && line.has_none_before(arrival) {
            return Ok(());
        }
        self.signals.checkpoint_due.notify();
        gateway.throttled_writes.update(|count| count + 1);
        let place = line.join(arrival);
        let is_over = || {
            let state = self.state();
            !place.is_first() || state.has_memory() || (is_trim && state.may_overdraw())
        };
        loop {
            place.until_first().await;
            self.while_writer(gateway.budget.freed.until(|| is_over().then_some(()))).await?;
            if place.is_first() {
                return Ok(());
            }
        }
    }

    /// Waits until [`DiskState::has_log_space`](crate::state::DiskState::has_log_space).
    pub async fn until_log_space(&self, bytes: u64, passing: Option<&Range<u64>>) -> Result<(), Deposed> {
        while !self.state().has_log_space(bytes, passing) {
            if self.writer.lacks_room() {
                self.writer.commit(self.writer.committed().next()).await?;
            } else {
                self.shortage_changed().await?;
            }
        }
        Ok(())
    }

    pub async fn shortage_changed(&self) -> Result<(), Deposed> {
        self.while_writer(self.signals.shortage_changed.notified()).await
    }

    /// Waits until the tail may take another command. They are too small for the memory bound to stop
    /// them, and while write-back is held up they would make a tail too long to take over.
    pub async fn admit_command(&self, claim: Claim) -> Result<(), Deposed> {
        self.writer.admit(claim).await?;
        let bounds = self.rt.bounds();
        let for_opening = if claim == Claim::Open { bounds.pending_attachments } else { 0 };
        while self.state().tail().commands() >= bounds.pending_commands + for_opening {
            self.rt.reached(Bound::PendingCommands);
            self.settle_all().await?;
        }
        Ok(())
    }
}
