//! Holding writes back when the log's tail nears its share of memory.

use std::cell::Cell;
use std::time::Duration;

use kelpie_env::{Bound, Pacer, Rt, race};
use kelpie_log::Deposed;

use super::session::{RECORD_OVERHEAD, Session};
use crate::Gateway;

/// At this share of its allowance a disk's writes begin to slow.
const SLOW_AT: f64 = 0.8;
const BURST: Duration = Duration::from_millis(2);
const DRAIN_RATE_MIN: u64 = 256 << 10;
const OVERDRAFT_MAX: u64 = 16 << 20;

pub(super) struct Brake {
    pacer: Pacer,
    /// Bytes a second of the last checkpoint.
    drain_rate: Cell<u64>,
    /// What the trims cost that were let past the bound since the last checkpoint.
    overdraft: Cell<u64>,
}

impl Brake {
    pub fn new(rt: &Rt) -> Self {
        Self {
            pacer: Pacer::new(rt.clone(), BURST),
            drain_rate: Cell::new(u64::MAX),
            overdraft: Cell::new(0),
        }
    }

    /// A checkpoint has made room, so debts from before it are forgiven.
    pub fn release(&self) {
        self.overdraft.set(0);
        self.pacer.forgive();
    }

    pub fn overdraw(&self, bytes: u64) {
        self.overdraft.update(|overdraft| overdraft + bytes);
    }

    pub fn note_drain(&self, bytes: u64, time: Duration) {
        self.drain_rate.set(((bytes as f64 / time.as_secs_f64()) as u64).max(DRAIN_RATE_MIN));
    }
}

impl Session {
    /// Waits until the disk may hold `bytes` more. Near its bound it is slowed to the pace of
    /// write-back, so that it seldom has to stop.
    pub async fn admit(&self, gateway: &Gateway, bytes: u64) -> Result<(), Deposed> {
        if self.must_leap() {
            return self.while_writer(std::future::pending()).await;
        }
        let (brake, fullness) = (&self.brake, self.share.fullness());
        if fullness < SLOW_AT {
            return Ok(());
        }
        self.schedule.due.notify();
        // From twice the pace of write-back where slowing begins, down to half of it.
        let factor = (2.0 * (1.0 - fullness) / (1.0 - SLOW_AT)).max(0.5);
        // When the cluster is full, a trim is the way out.
        let may_overdraw = || bytes == 0 && self.out_of_space.get() && brake.overdraft.get() < OVERDRAFT_MAX;
        let has_room = || self.share.fullness() < 1.0;
        let wait = async {
            if !may_overdraw() {
                // The rate may be that of a tiny or a stalled checkpoint, so it holds only until the next.
                let rate = (brake.drain_rate.get() as f64 * factor) as u64;
                race(brake.pacer.pay(bytes + RECORD_OVERHEAD, rate), self.checkpointed.notified()).await;
            }
            gateway.budget.freed.until(|| (has_room() || may_overdraw()).then_some(())).await;
        };
        self.while_writer(wait).await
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
