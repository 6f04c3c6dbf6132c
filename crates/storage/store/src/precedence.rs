//! Who goes first on a store's drive.
//!
//! A drive serves what it has been given more or less in order, so a guest's read or staged write waits for all the
//! background work that is in it. While guests are about, that work therefore goes a little at a time. It is never
//! stopped, and goes at full depth once it has been held back for long, or the writer has a backlog.
//!
//! Other nodes' repairs each have several fetches under way, so their reads are bounded together, for the whole drive.

use std::cell::Cell;
use std::time::Duration;

use kelpie_env::{Instant, Rt};
use tokio::sync::Semaphore;

use crate::pages::MIB;

/// Guests' requests come in bursts, so the next is expected for this long after the last.
const GUEST_MEMORY: Duration = Duration::from_millis(20);
/// On a drive that needs a deep queue, write-back would otherwise fall behind, and guests wait for memory instead.
const HELD_BACK_MAX: Duration = Duration::from_millis(20);
/// A drive with anything to spare ends an operation in a fraction of this.
const STALL_MIN: Duration = Duration::from_millis(15);
/// While guests are about, fewer exports are read at once if one takes longer than this, down to one.
const EXPORT_TIME_MAX: Duration = Duration::from_millis(2);
const EXPORTS_AT_ONCE_MAX: u32 = 64;
/// A queue of exports would build up in any lull, so for them guests are about for longer.
const EXPORTS_GUEST_MEMORY: Duration = Duration::from_secs(1);
/// An export goes out of turn after this long. That is a floor for repair, and lets others pass one that hangs.
const EXPORT_WAIT_MAX: Duration = Duration::from_millis(100);

/// How much one transfer may have in the drive.
#[derive(Clone, Copy)]
pub struct Depth {
    pub operations: usize,
    pub pages: usize,
    pub pages_per_operation: usize,
}

impl Depth {
    /// A keeper's append on the same drive waits behind all of it.
    pub const FULL: Self =
        Self { operations: 32, pages: 2 * MIB as usize, pages_per_operation: MIB as usize };
    const BESIDE_GUESTS: Self = Self { operations: 8, pages: 64, pages_per_operation: 64 };
}

/// Who waits for a transfer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Waiter {
    Guest,
    /// Write-back, repair, cleaning, or the upkeep of maps.
    Background,
}

pub struct Precedence {
    rt: Rt,
    last_guest: Cell<Option<Instant>>,
    is_behind: Cell<bool>,
    last_stall: Cell<Option<Instant>>,
    exports: Semaphore,
    /// How many of those permits one export takes.
    export_cost: Cell<u32>,
}

impl Precedence {
    pub fn new(rt: Rt) -> Self {
        let (last_guest, is_behind, last_stall) = Default::default();
        let (exports, export_cost) = (Semaphore::new(EXPORTS_AT_ONCE_MAX as usize), Cell::new(1));
        Self { rt, last_guest, is_behind, last_stall, exports, export_cost }
    }

    pub fn note_guest(&self) {
        self.last_guest.set(Some(self.rt.now()));
    }

    fn had_guest_within(&self, period: Duration) -> bool {
        self.last_guest.get().is_some_and(|at| self.rt.now() - at < period)
    }

    /// Reads one chunk for another node, when its turn has come.
    pub async fn export<T>(&self, read: impl Future<Output = T>) -> T {
        if !self.had_guest_within(EXPORTS_GUEST_MEMORY) {
            return read.await;
        }
        let _turn = self.rt.timeout(EXPORT_WAIT_MAX, self.exports.acquire_many(self.export_cost.get())).await;
        let (began, outcome) = (self.rt.now(), read.await);
        let is_slow = self.rt.now() - began > EXPORT_TIME_MAX;
        self.export_cost
            .update(|cost| if is_slow { cost * 2 } else { cost * 3 / 4 }.clamp(1, EXPORTS_AT_ONCE_MAX));
        outcome
    }

    /// Says whether the writer's present batch shows a backlog.
    pub fn set_behind(&self, is_behind: bool) {
        self.is_behind.set(is_behind);
    }

    /// For a read or write that has just ended.
    pub fn note_operation(&self, began: Instant) {
        let now = self.rt.now();
        if now - began >= STALL_MIN {
            self.last_stall.set(Some(now));
        }
    }

    pub fn last_stall(&self) -> Option<Instant> {
        self.last_stall.get()
    }

    /// For the next operation of a transfer that `began` then.
    pub fn depth(&self, waiter: Waiter, began: Instant) -> Depth {
        if waiter == Waiter::Guest {
            self.note_guest();
            return Depth::FULL;
        }
        match self.had_guest_within(GUEST_MEMORY)
            && self.rt.now() - began < HELD_BACK_MAX
            && !self.is_behind.get()
        {
            true => Depth::BESIDE_GUESTS,
            false => Depth::FULL,
        }
    }
}
