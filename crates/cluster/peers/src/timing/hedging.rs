//! When a call is late enough for another node to be asked as well.
//!
//! Estimates of latency fade, so that a holder that was slow gets another chance. A guest shouldn't pay for that each
//! time. So a holder that has been far too slow with a read is on probation: whatever is asked of it is asked of the
//! next holder as well, until it has answered several calls in a row in good time.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use kelpie_env::Instant;
use kelpie_types::{Map, NodeId};

use super::stores::Typical;
use crate::Peers;

/// A call for blocks is given each wait again for this many of them.
const BLOCKS_PER_WAIT: usize = 64;
/// A read that takes this long, while another holder serves it, is no mere hiccup.
const FAR_TOO_SLOW: Duration = Duration::from_millis(10);
const PROBATION_CALLS: u8 = 16;
/// Early hedges of bulk data may add one byte for this many, and save up this much. Where holders' times
/// vary widely they would otherwise add load just when there is too much.
const BYTES_PER_HEDGED_BYTE: usize = 32;
const HEDGE_CREDIT_MAX: usize = 8 << 20;
/// With no credit left, a long read waits this many times as long for its hedge.
const OVERDRAWN_FACTOR: u32 = 4;

/// What is being waited for.
#[derive(Clone, Copy)]
pub enum Hedge {
    /// The slowest keeper of a quorum.
    Quorum,
    /// One holder's answer with this many blocks.
    Read { blocks: usize },
    /// The third copy of a staged write, once the second has been stored after this long.
    LastCopy { second_took: Duration },
}

impl Hedge {
    pub const MIN: Duration = Duration::from_millis(2);
    pub const MAX: Duration = Duration::from_millis(250);

    /// How long to wait for something that usually takes `expected`.
    pub fn after(self, expected: Duration) -> Duration {
        match self {
            Self::Quorum => (expected * 3).clamp(Self::MIN, Self::MAX),
            Self::Read { blocks } => for_blocks((expected * 4).clamp(Self::MIN, Self::MAX), blocks),
            // Queues that made two holders slow have likely made the third slow too.
            Self::LastCopy { second_took } => (expected * 4).max(second_took).max(Self::MIN),
        }
    }
}

fn for_blocks(wait: Duration, blocks: usize) -> Duration {
    wait * (1 + blocks / BLOCKS_PER_WAIT) as u32
}

#[derive(Default)]
pub(super) struct State {
    /// How many more reads each holder on probation has to answer in good time.
    probation: RefCell<Map<NodeId, u8>>,
    /// How long after a staged write's second copy its third is stored.
    last_copy_lag: Typical,
    staged_writes: Budget,
    long_reads: Budget,
}

#[derive(Default)]
struct Budget {
    /// The bytes that were hedged, and that later ones have yet to make up for.
    debt: Cell<usize>,
}

impl Budget {
    fn has_credit(&self) -> bool {
        self.debt.get() < HEDGE_CREDIT_MAX
    }

    fn claim(&self, bytes: usize, waited: Duration, usual: Duration) -> bool {
        let may = self.has_credit() || waited >= (usual * OVERDRAWN_FACTOR).min(usual + Hedge::MAX);
        if may {
            self.spend(bytes);
        }
        may
    }

    fn earn(&self, bytes: usize) {
        self.debt.update(|debt| debt.saturating_sub(bytes / BYTES_PER_HEDGED_BYTE));
    }

    fn spend(&self, bytes: usize) {
        self.debt.update(|debt| (debt + bytes).min(HEDGE_CREDIT_MAX + bytes));
    }
}

impl State {
    pub fn forget(&self, now: Instant) {
        self.last_copy_lag.forget(now);
        self.staged_writes.debt.take();
        self.long_reads.debt.take();
    }
}

impl Peers {
    /// A hedge's delay, made longer in congestion. It gets less slack than a timeout, and none that is only fading,
    /// since a guest is waiting.
    pub fn hedge_after(&self, usual: Duration) -> Duration {
        usual + self.0.timing.doubt(self.0.timing.congestion.present_slack(self.rt().now())) / 4
    }

    pub fn is_on_probation(&self, holder: NodeId) -> bool {
        self.0.timing.hedging.probation.borrow().contains_key(&holder)
    }

    /// Takes in a read of `blocks` that has ended. It `was_overtaken` if nobody was waiting for it by then.
    pub fn note_read(&self, holder: NodeId, blocks: usize, took: Duration, was_overtaken: bool) {
        let mut calls_left = self.0.timing.hedging.probation.borrow_mut();
        if was_overtaken && took >= for_blocks(FAR_TOO_SLOW, blocks) {
            calls_left.insert(holder, PROBATION_CALLS);
        } else if let Some(left @ 2..) = calls_left.get_mut(&holder) {
            *left -= 1;
        } else {
            calls_left.remove(&holder);
        }
    }

    /// How long a staged write that has two copies waits for its third. `None` while early hedges have no credit.
    pub fn hedge_last_copy_after(&self, second_took: Duration) -> Option<Duration> {
        let State { last_copy_lag, staged_writes, .. } = &self.0.timing.hedging;
        let expected = last_copy_lag.get().unwrap_or_default();
        staged_writes.has_credit().then(|| Hedge::LastCopy { second_took }.after(expected))
    }

    pub fn note_last_copy(&self, second_copy_at: Instant) {
        self.0.timing.hedging.last_copy_lag.record(second_copy_at, self.rt().now());
    }

    pub fn note_staged_write(&self, bytes: usize) {
        self.0.timing.hedging.staged_writes.earn(bytes);
    }

    pub fn note_hedged_write(&self, bytes: usize) {
        self.0.timing.hedging.staged_writes.spend(bytes);
    }

    pub fn note_long_read(&self, bytes: usize) {
        self.0.timing.hedging.long_reads.earn(bytes);
    }

    /// Says whether a long read that has `waited` may be asked of a further holder, and charges for that if so.
    /// One that is far beyond its `usual` delay always may, since its holder has more likely failed than fallen behind.
    pub fn claim_long_hedge(&self, bytes: usize, waited: Duration, usual: Duration) -> bool {
        self.0.timing.hedging.long_reads.claim(bytes, waited, usual)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn early_hedges_add_a_small_share_and_very_late_ones_always_go() {
        const MIB: usize = 1 << 20;
        let (budget, usual) = (Budget::default(), Duration::from_millis(10));
        let read_and_hedge = |_: &u32| {
            budget.earn(MIB);
            budget.claim(MIB, usual, usual)
        };
        let hedges = (0..3200).filter(read_and_hedge).count();
        assert!((100..=109).contains(&hedges), "{hedges} of 3,200 reads were hedged");
        assert!((0..100).all(|_| budget.claim(MIB, 4 * usual, usual)));
        assert!(!budget.claim(MIB, 3 * usual, usual));
    }
}
