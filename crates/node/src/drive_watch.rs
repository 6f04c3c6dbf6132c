//! Noticing that this node's drive is slow, or has all but stopped, and that it works again.
//!
//! Gateways route around a slow drive by themselves, so that is only timed, for the status to name.
//! One that has stalled is better marked down, so that they stop trying it and, in time, its data is copied
//! elsewhere. A node that is idle or down has no write that could be overdue, so it makes one of its own.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use kelpie_env::{ALIGNMENT, FileError, Instant};

use crate::Node;

const PROBE_FILE: &str = "drive-probe";
/// A write that takes this long has stalled. It is also the time between looks.
const STALL: Duration = Duration::from_secs(4);
/// More than one, because a node that was paused finds a stall that isn't the drive's.
const STALLED_LOOKS: u32 = 2;
const LOOKS_PER_PROBE: u64 = 6;
/// A drive that is limited to so many operations a second lets the first few through at once.
const WRITES_PER_TIMING: u32 = 16;
/// A drive whose synced writes take less than this is never called slow.
pub(crate) const SLOW_WRITE: Duration = Duration::from_millis(8);

/// How long a small synced write took, in the last two timings.
#[derive(Default)]
pub(crate) struct WriteTimes(Cell<[Duration; 2]>);

impl WriteTimes {
    /// The shorter, since any drive has its bad moments.
    pub fn steady(&self) -> Duration {
        let [earlier, latest] = self.0.get();
        earlier.min(latest)
    }

    fn latest(&self) -> Duration {
        self.0.get()[1]
    }

    fn record(&self, time: Duration) {
        self.0.set([self.latest(), time]);
    }
}

impl Node {
    pub(crate) async fn watch_drive(self: Rc<Self>) {
        let rt = self.rt();
        let probing_since: Rc<Cell<Option<Instant>>> = Rc::default();
        let mut stalled_looks = 0_u32;
        for look in 1_u64.. {
            let has_stalled = stalled_looks >= STALLED_LOOKS;
            let is_worth_timing = self.holder.has_guests() || self.write_times.latest() >= SLOW_WRITE;
            let is_due = has_stalled || is_worth_timing || look.is_multiple_of(LOOKS_PER_PROBE);
            let begins_probe = probing_since.get().is_none() && is_due;
            if begins_probe {
                let writes = if is_worth_timing && !has_stalled { WRITES_PER_TIMING } else { 1 };
                probing_since.set(Some(rt.now()));
                rt.spawn(self.clone().probe_drive(writes, probing_since.clone()));
            }
            rt.sleep(STALL).await;
            let probe_stall = probing_since.get().map_or(Duration::ZERO, |since| rt.now() - since);
            // Both files, because gateways send no write-back to a node that has left an append unanswered.
            let stall = self.wal.stall().max(self.holder.store().stall()).max(probe_stall);
            // A drive is fit again only by a probe that has ended before the next look.
            let awaits_proof = has_stalled && !begins_probe;
            stalled_looks = if stall >= STALL || awaits_proof { stalled_looks + 1 } else { 0 };
            match (has_stalled, stalled_looks >= STALLED_LOOKS) {
                (false, true) => tracing::warn!("the drive has stalled; asking to be marked down"),
                (true, false) => tracing::info!("the drive answers again"),
                _ => {}
            }
            self.membership.set_fit(stalled_looks < STALLED_LOOKS);
        }
    }

    /// `since` shows when the write that is under way began.
    async fn probe_drive(self: Rc<Self>, writes: u32, since: Rc<Cell<Option<Instant>>>) {
        let timing = async {
            let file = self.folder.open(PROBE_FILE).await?;
            let (began, mut written) = (self.rt().now(), 0);
            while written < writes && self.rt().now() - began < STALL / 4 {
                since.set(Some(self.rt().now()));
                file.write_synced(0, vec![Bytes::from_static(&[0; ALIGNMENT])]).await?;
                written += 1;
            }
            Ok::<_, FileError>((self.rt().now() - began) / written.max(1))
        };
        match timing.await {
            Ok(time) => self.write_times.record(time),
            // A refusal is no stall, and the keeper and the store deal with their own.
            Err(error) => tracing::debug!(%error, "the drive refused a probe"),
        }
        since.set(None);
    }
}
