//! Timing this node's drive, so that gateways can keep away from a slow one, and the status can name it.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use kelpie_env::{ALIGNMENT, FileError, race};

use crate::health::drive_watch::PROBE_FILE;
use crate::wiring::holder_thread::HolderThread;

/// A drive that is limited to so many operations a second lets the first few through at once.
const WRITES_PER_TIMING: u32 = 16;
const TIMING_MAX: Duration = Duration::from_millis(400);
/// Between timings. A gateway's doubt brings the next one forward to the minimum.
const INTERVAL_MAX: Duration = Duration::from_secs(4);
const INTERVAL_MIN: Duration = Duration::from_millis(500);
/// A drive whose synced writes take less than this is never called slow.
pub(crate) const SLOW_WRITE: Duration = Duration::from_millis(8);

impl HolderThread {
    pub(crate) async fn time_drive(self: Rc<Self>) {
        loop {
            race(self.drive_recovered.notified(), self.time_drive_repeatedly()).await;
        }
    }

    /// Neither the last timing nor one that began during a stall says anything of the drive once that is over.
    pub(crate) fn forget_stall(&self) {
        self.holder.set_write_time(Duration::ZERO);
        self.drive_recovered.notify();
    }

    /// An idle node leaves a good drive alone.
    async fn time_drive_repeatedly(&self) {
        let rt = self.rt();
        loop {
            // Either ending is a reason to look.
            let _ = rt.timeout(INTERVAL_MAX - INTERVAL_MIN, self.holder.probed()).await;
            if self.holder.has_guests() || self.holder.write_time() >= SLOW_WRITE {
                match self.steady_write_time().await {
                    Ok(time) => self.holder.set_write_time(time),
                    Err(error) => tracing::debug!(%error, "the drive can't be timed"),
                }
                rt.sleep(INTERVAL_MIN).await;
            }
        }
    }

    /// Any drive has its bad moments, so a slow timing is repeated.
    async fn steady_write_time(&self) -> Result<Duration, FileError> {
        let first = self.mean_write_time().await?;
        Ok(if first < SLOW_WRITE { first } else { first.min(self.mean_write_time().await?) })
    }

    async fn mean_write_time(&self) -> Result<Duration, FileError> {
        let file = self.folder.open(PROBE_FILE).await?;
        let (began, mut writes) = (self.rt().now(), 0);
        loop {
            file.write_synced(0, vec![Bytes::from_static(&[0; ALIGNMENT])]).await?;
            writes += 1;
            let took = self.rt().now() - began;
            if writes == WRITES_PER_TIMING || took >= TIMING_MAX {
                return Ok(took / writes);
            }
        }
    }
}
