//! Noticing that a drive hangs or returns rubbish, and that it works again.
//!
//! Gateways go round a node that stores nothing, but one that has eleven good drives only looks busy. So the node
//! itself must stop waiting for the twelfth. That drive keeps its store, and is served again as it is.
//! One that is only slow serves again as soon as it is [needed](crate::need).

use std::cell::Cell;
use std::time::Duration;

use bytes::Bytes;
use kelpie_env::{ALIGNMENT, FileError, Folder, Instant, Runtime, Signal, race};
use kelpie_node_api::DriveState;

use crate::Drives;
use crate::drive::{Drive, Volume};
use crate::timeouts::{
    BATCH_MAX, HELD_MIN, LOOK_INTERVAL, OVERDUE, PROBE_INTERVAL_BUSY, PROBE_INTERVAL_IDLE, PROBES_TO_RETURN,
    SLOW_LOOKS, STALL, STALLED_LOOKS,
};

const PROBE_FILE: &str = "probe";
pub const HANGS: &str = "it doesn't answer in time";

#[derive(Debug, thiserror::Error)]
enum ProbeError {
    #[error(transparent)]
    Emptied(FileError),
    #[error("a write failed: {0}")]
    Write(FileError),
    #[error("a read failed: {0}")]
    Read(FileError),
    #[error("it reads back something other than was written")]
    Rubbish,
}

/// What the probes of one drive have found.
#[derive(Default)]
struct Probes {
    is_under_way: Cell<bool>,
    wanted: Signal,
    /// How many in a row were right and prompt, since the drive last stalled.
    good: Cell<u32>,
    /// When the last one began, if it was right, however long it took.
    last_right: Cell<Option<Instant>>,
}

impl Drives {
    /// Never ends.
    pub(crate) async fn watch(&self, drive: &Drive, volume: &Volume) {
        // The node watches its data directory itself, and with no other drive there is nothing to choose.
        let is_alone = || drive.entry().path.is_none() && self.listed.borrow().len() == 1;
        self.changed.until(|| (!is_alone()).then_some(())).await;
        let probes = Probes::default();
        race(self.keep_probing(drive, volume, &probes), self.keep_looking(drive, volume, &probes)).await
    }

    async fn keep_probing(&self, drive: &Drive, volume: &Volume, probes: &Probes) {
        loop {
            if drive.state() == DriveState::Ok {
                let used = volume.used.until(|| volume.is_in_use.get().then_some(()));
                self.rt
                    .timeout(self.rt.jitter(PROBE_INTERVAL_IDLE), race(used, probes.wanted.notified()))
                    .await
                    .ok();
            }
            let began = self.rt.now();
            volume.is_in_use.set(false);
            probes.is_under_way.set(true);
            volume.used.notify();
            let outcome = self.probe(volume).await;
            probes.is_under_way.set(false);
            let is_good = outcome.is_ok() && self.rt.now() - began < STALL;
            probes.good.update(|good| if is_good { good.saturating_add(1) } else { 0 });
            probes.last_right.set(outcome.is_ok().then_some(began));
            match outcome {
                Ok(()) => {}
                // The keeper and the store in the data directory deal with their own failures.
                Err(error @ (ProbeError::Emptied(_) | ProbeError::Write(_)))
                    if drive.entry().path.is_some() =>
                {
                    volume.scope.halt(&error.to_string())
                }
                Err(error) => self.leave_aside(drive, error.to_string()),
            }
            self.rt.sleep(OVERDUE).await;
            let is_hurried =
                self.rt.timeout(PROBE_INTERVAL_BUSY - OVERDUE, probes.wanted.notified()).await.is_ok();
            volume.is_in_use.update(|is_in_use| is_in_use || is_hurried);
        }
    }

    /// Writes something new, and reads it back.
    async fn probe(&self, volume: &Volume) -> Result<(), ProbeError> {
        volume.folder.check_names().await.map_err(ProbeError::Emptied)?;
        let page = Bytes::from(self.rt.random().to_le_bytes().repeat(ALIGNMENT / 8));
        let written = async {
            let file = volume.folder.open(PROBE_FILE).await?;
            let began = self.rt.now();
            // Each step may queue behind other reads.
            volume.folder.progress().begin_wait();
            file.write_synced(0, vec![page.clone()]).await?;
            // Any drive has its bad moments, so one of those moves the figure only a little.
            let took = self.rt.now() - began;
            volume.write_time.update(|usual| took.min(2 * usual + Duration::from_millis(1)));
            Ok(file)
        };
        let file = match written.await {
            Ok(file) => file,
            Err(FileError::Full) => return Ok(()),
            Err(error) => return Err(ProbeError::Write(error)),
        };
        let found = file.read_uncached(0, ALIGNMENT).await.map_err(ProbeError::Read)?;
        if found == page { Ok(()) } else { Err(ProbeError::Rubbish) }
    }

    async fn keep_looking(&self, drive: &Drive, volume: &Volume, probes: &Probes) {
        let (mut stalled_looks, mut was_awaited, mut last_served) = (0, false, self.rt.now());
        // Merges that were given up on when it stalled are still in its store's queue.
        let mut has_late_merges = false;
        // It was brought back though it was slow, and has yet to be quick.
        let mut is_tolerated = false;
        let mut all_clears_at_giving_up = None;
        loop {
            let has_work = || {
                let is_busy = volume.is_in_use.get() || !volume.store.stall().is_zero();
                is_busy || has_late_merges || probes.is_under_way.get() || drive.state() != DriveState::Ok
            };
            volume.used.until(|| has_work().then_some(())).await;
            if drive.state() == DriveState::Ok {
                last_served = self.rt.now();
            }
            self.rt.sleep(LOOK_INTERVAL).await;
            self.review_fullness();
            let (progress, batch_time) = (volume.folder.progress(), volume.store.stall());
            if has_late_merges && batch_time.is_zero() {
                has_late_merges = false;
                self.changes.borrow_mut().gained.extend(volume.store.partitions());
                self.changed.notify();
            }
            let is_awaited = probes.is_under_way.get() || !batch_time.is_zero();
            let is_moving = progress.take() && batch_time < BATCH_MAX;
            // A batch may be late for want of CPU, with nothing on the drive at all.
            let is_at_the_drive = volume.folder.oldest_operation() >= HELD_MIN;
            stalled_looks = if is_awaited && is_at_the_drive && !is_moving { stalled_looks + 1 } else { 0 };
            if !std::mem::replace(&mut was_awaited, is_awaited) {
                progress.begin_wait();
            }
            if batch_time >= OVERDUE && drive.state() == DriveState::Ok {
                probes.wanted.notify();
            }
            is_tolerated &= probes.good.get() < PROBES_TO_RETURN && stalled_looks < SLOW_LOOKS;
            if stalled_looks >= STALLED_LOOKS {
                probes.good.set(0);
                if !is_tolerated {
                    self.leave_aside(drive, HANGS.into());
                }
            }
            if drive.state() != DriveState::Stalled {
                continue;
            }
            // If all have stalled, the first to answer is better than none.
            let is_needed = self.serving().iter().all(|other| other.store.stall() >= STALL);
            let is_quick = probes.good.get() >= if is_needed { 1 } else { PROBES_TO_RETURN };
            let losses = self.losses.get();
            all_clears_at_giving_up =
                drive.is_given_up.get().then(|| all_clears_at_giving_up.unwrap_or(losses.all_clears));
            let may_have_last_copies = losses.are_grave && all_clears_at_giving_up == Some(losses.all_clears);
            let answers = probes.last_right.get() > Some(last_served) && stalled_looks < SLOW_LOOKS;
            is_tolerated =
                !is_quick && answers && (may_have_last_copies || volume.need.is_felt(self.rt.now()));
            if is_quick || is_tolerated {
                tracing::info!(drive = self.path_of(drive), is_quick, "a drive works again");
                self.set_state(drive, DriveState::Ok, None);
                has_late_merges = !batch_time.is_zero();
            } else if self.rt.now() - last_served >= self.config.repair_after {
                self.give_up(drive);
            }
        }
    }

    /// The last drive stays, since there is no other to turn to. Gateways then go round the whole node.
    fn leave_aside(&self, drive: &Drive, cause: String) {
        if drive.state() == DriveState::Ok && self.serving().len() > 1 {
            tracing::warn!(drive = self.path_of(drive), cause, "leaving a drive aside");
            self.set_state(drive, DriveState::Stalled, Some(cause));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::rc::Rc;

    use futures::future::join_all;
    use kelpie_store::{Space, WriteError};
    use kelpie_types::{BLOCK_SIZE, Block, BlockData, Change, Content, Coverage, DiskId, ObjectId, Position};

    use super::*;
    use crate::Config;

    /// Of a MiB.
    fn patch(disk: u64) -> Change {
        let object = ObjectId { disk: DiskId(disk), ..ObjectId::default() };
        let block = |index| {
            let content = Content::Data(BlockData::new(object, index, vec![1; BLOCK_SIZE].into()));
            Block { index, position: Position(5), floor: Position(4), content }
        };
        Change {
            object,
            coverage: Coverage::span(Position(4), Position(5)),
            blocks: (0..256).map(block).collect(),
        }
    }

    #[test]
    fn an_interrupted_merge_that_lands_after_its_drive_has_returned_is_reported() {
        let world = kelpie_sim_env::World::new(0);
        let (machine, paths) = (world.machine("a:1"), ["/a".to_owned(), "/b".to_owned()]);
        let [slow, _] = paths.each_ref().map(|path| machine.mount_new(path));
        let process = machine.boot();
        let (env, mounts) = (process.env(), Rc::new(process.clone()));
        let config = Config { data_path: "/data".into(), paths: paths.into(), repair_after: Duration::MAX };
        world.run(async {
            let drives =
                Drives::open(env.rt.clone(), env.folder, mounts, config, Default::default()).await.unwrap();
            drives.serve_for_test().await;
            env.rt.sleep(Duration::from_secs(1)).await;
            slow.set_latency(Duration::from_secs(1)..=Duration::from_secs(1));
            let merges = (0..200).map(|disk| drives.merge(vec![patch(disk)], Space::Normal));
            assert!(join_all(merges).await.contains(&Err(WriteError::Interrupted)));
            slow.set_latency(Duration::from_millis(50)..=Duration::from_millis(50));
            drives.changed.until(|| drives.all_serve().then_some(())).await;

            drives.changes.take();
            let held = || (0..200).map(|disk| patch(disk).object).filter(|&it| drives.info(it).is_some());
            let at_return: BTreeSet<_> = held().collect();
            env.rt.sleep(Duration::from_secs(60)).await;
            let late: Vec<_> = held().filter(|object| !at_return.contains(object)).collect();
            assert!(!late.is_empty(), "no merge landed late");
            let gained = drives.changes.take().gained;
            assert!(late.iter().all(|object| gained.contains(&object.partition())), "a copy came unnoticed");
        });
    }
}
