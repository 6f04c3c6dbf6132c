//! Who goes first on a store's drive.
//!
//! A drive serves what it has been given more or less in order, so a guest's read or staged write waits for all the
//! background work that is in it. While guests are about, that work therefore goes a little at a time. It is never
//! stopped, and goes at full depth once it has been held back for long, or the writer has a backlog.

use std::cell::Cell;
use std::time::Duration;

use kelpie_env::{Instant, Rt};

use crate::pages::MIB;

/// Guests' requests come in bursts, so the next is expected for this long after the last.
const GUEST_MEMORY: Duration = Duration::from_millis(20);
/// On a drive that needs a deep queue, write-back would otherwise fall behind, and guests wait for memory instead.
const HELD_BACK_MAX: Duration = Duration::from_millis(20);
/// A drive with anything to spare ends an operation in a fraction of this.
const STALL_MIN: Duration = Duration::from_millis(15);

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
    guests_until: Cell<Instant>,
    is_behind: Cell<bool>,
    last_stall: Cell<Option<Instant>>,
}

impl Precedence {
    pub fn new(rt: Rt) -> Self {
        Self { rt, guests_until: Cell::default(), is_behind: Cell::default(), last_stall: Cell::default() }
    }

    pub fn note_guest(&self) {
        self.guests_until.set(self.rt.now() + GUEST_MEMORY);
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
        let now = self.rt.now();
        match now < self.guests_until.get() && now - began < HELD_BACK_MAX && !self.is_behind.get() {
            true => Depth::BESIDE_GUESTS,
            false => Depth::FULL,
        }
    }
}
