//! How fast recovery may go, and in how large chunks.

use std::time::Duration;

use kelpie_env::sabotage::{Rule, broken};
use kelpie_env::{Pacer, race};
use kelpie_epoch::Settings;
use kelpie_types::{BLOCK_SIZE, Block, Content};

use crate::Holder;

/// Bytes a second into, and out of, each node. The first is a quarter of 10 Gbit/s. When one of 600 hosts is lost with
/// 20 TB, the unluckiest has 70 GB to fetch, which takes under four minutes at that.
pub(super) const RATE_WITH_GUESTS: u64 = 320 << 20;
const RATE_IDLE: u64 = 400 << 20;
/// Beside guests, until the way has been measured.
pub(super) const RATE_UNMEASURED: u64 = 60 << 20;
/// Where links or drives are too slow for that, guests leave recovery one part in this many.
pub(super) const SHARE: u64 = 3;
pub(super) const RATE_MIN: u64 = 64 << 10;
/// A guest's message may have to wait behind a chunk, so a chunk is what gets through in this long.
const CHUNK_TIME: Duration = Duration::from_millis(1);
/// A node that fills quickly takes larger ones, or the round trips would be its limit.
const FILL_CHUNK_TIME: Duration = Duration::from_micros(500);
const CHUNK_BYTES_MIN: u64 = 2 * BLOCK_SIZE as u64;
pub(super) const CHUNK_BYTES_MAX: u64 = 128 << 10;
pub(crate) const BURST: Duration = Duration::from_millis(10);
/// A chunk waits up to so many intervals for guests, at each end. So surges that never end still leave a target about
/// 20 MB/s.
const GUEST_LOOKS_MAX: u32 = 6;
const GUEST_LOOK_INTERVAL: Duration = Duration::from_millis(3);
/// A drive counts as having nothing to spare for this long after it has stalled.
const STALL_MEMORY: Duration = Duration::from_millis(100);

/// How hard one end of a fetch lets it go.
#[derive(Clone, Copy)]
pub(super) struct Pace {
    /// Bytes a second; zero while the operator has paused recovery.
    pub rate: u64,
    pub chunk_bytes: u64,
}

impl Pace {
    pub const FLAT_OUT: Self = Self::fixed(u64::MAX);

    const fn fixed(rate: u64) -> Self {
        Self { rate, chunk_bytes: CHUNK_BYTES_MAX }
    }

    fn beside_guests(speed: u64) -> Self {
        let chunk_bytes = (speed as f64 * CHUNK_TIME.as_secs_f64()) as u64;
        Self {
            rate: (speed / SHARE).clamp(RATE_MIN, RATE_WITH_GUESTS),
            chunk_bytes: chunk_bytes.clamp(CHUNK_BYTES_MIN, CHUNK_BYTES_MAX),
        }
    }
}

/// What the blocks cost, as pacing counts it.
pub(super) fn data_bytes(blocks: &[Block]) -> u64 {
    (blocks.iter().filter(|block| matches!(block.content, Content::Data(_))).count() * BLOCK_SIZE) as u64
}

impl Holder {
    /// Pays for `bytes` at a `rate` that was worked out under `settings`. The debt ends with those, or a limit that
    /// was set far too low by mistake would go on holding for hours.
    pub(crate) async fn pay_under(&self, settings: &Settings, pacer: &Pacer, bytes: u64, rate: u64) {
        let mut views = self.peers.views();
        let changed = async {
            drop(views.wait_for(|view| view.settings != *settings).await);
            pacer.forgive();
        };
        race(pacer.pay(bytes, rate), changed).await
    }

    /// Guests' surges are short, and need all of a link or a drive. So repair is done in the lulls between them.
    /// A rate that the operator has set holds whatever guests do.
    pub(super) async fn give_way_to_guests(&self) {
        let rt = self.peers.rt();
        let must_wait = || {
            let has_stalled = self.store.last_stall().is_some_and(|at| rt.now() - at < STALL_MEMORY);
            self.peers.egress().is_surging() || self.store.is_in_surge() || (has_stalled && self.has_guests())
        };
        for _ in 0..GUEST_LOOKS_MAX {
            if !must_wait() || self.peers.view().settings.recovery_rate.is_some() {
                return;
            }
            rt.sleep(GUEST_LOOK_INTERVAL).await;
        }
    }

    /// `speed` is that of the way between the two ends, if it has been measured.
    pub(super) fn pace(&self, speed: Option<u64>) -> Pace {
        let chosen = self.peers.view().settings.recovery_rate;
        match chosen {
            _ if broken(Rule::UnpacedRecovery) => Pace::FLAT_OUT,
            Some(rate) => Pace::fixed(rate),
            None if self.has_guests() => speed.map_or(Pace::fixed(RATE_UNMEASURED), Pace::beside_guests),
            None => Pace::fixed(RATE_IDLE),
        }
    }

    /// The same, within the `headroom` that guests leave on a drive, or quicker for a target that is filling. A rate that
    /// the operator has set holds for those too.
    pub(super) fn pace_of_fetch(&self, speed: Option<u64>, headroom: u64, fill_rate: Option<u64>) -> Pace {
        let mut pace = self.pace(speed);
        if self.has_guests() && self.peers.view().settings.recovery_rate.is_none() && pace.rate != u64::MAX {
            // Chunks keep their size. Each may wait for guests, so small ones would starve a repair.
            pace.rate = pace.rate.min(headroom);
        }
        match fill_rate.filter(|_| self.peers.view().settings.recovery_rate.is_none()) {
            Some(rate) => {
                let chunk_bytes = (rate as f64 * FILL_CHUNK_TIME.as_secs_f64()) as u64;
                let chunk_bytes = chunk_bytes.min(self.peers.rt().bounds().batch_bytes as u64);
                Pace { rate: pace.rate.max(rate), chunk_bytes: pace.chunk_bytes.max(chunk_bytes) }
            }
            None => pace,
        }
    }
}
