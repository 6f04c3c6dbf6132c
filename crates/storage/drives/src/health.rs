//! Noticing that a drive hangs or returns rubbish, and that it works again.
//!
//! Gateways go round a node that stores nothing, but one that has eleven good drives only looks busy. So the node
//! itself must stop waiting for the twelfth. That drive keeps its store, and is served again as it is.
//! One that is only slow serves again as soon as it is [needed](crate::need).
//!
//! A node's last drive goes on serving whatever it does. But it is reported as stalled, and the node asks to be down.

use std::cell::Cell;
use std::time::Duration;

use bytes::Bytes;
use kelpie_env::{ALIGNMENT, FileError, Folder, Instant, Runtime, Signal, race};
use kelpie_node_api::DriveState;

use crate::Drives;
use crate::drive::{Drive, Volume};
use crate::timeouts::{
    BATCH_MAX, HELD_MIN, LOOK_INTERVAL, OVERDUE, PROBE_INTERVAL_BUSY, PROBE_INTERVAL_IDLE, PROBES_TO_AIL,
    PROBES_TO_RETURN, SLOW_LOOKS, STALL, STALLED_LOOKS,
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
        let probes = Probes::default();
        let looking = async {
            self.changed.until(|| (!self.is_timed_by_node(drive)).then_some(())).await;
            self.keep_looking(drive, volume, &probes).await
        };
        race(self.keep_probing(drive, volume, &probes), looking).await
    }

    /// The node times its data directory itself, and with no other drive there is nothing to choose.
    fn is_timed_by_node(&self, drive: &Drive) -> bool {
        self.listed.borrow().len() == 1 && drive.entry().path.is_none()
    }

    /// Whether the last drive hangs or can't be read, so that the node can't keep its copies.
    pub fn is_ailing(&self) -> bool {
        self.listed.borrow().iter().any(|drive| drive.ailment.borrow().is_some())
    }

    /// The same, and no probe has been right since. Otherwise it may be over.
    pub fn is_still_ailing(&self) -> bool {
        self.listed
            .borrow()
            .iter()
            .any(|drive| drive.ailment.borrow().is_some() && drive.right_probes.get() == 0)
    }

    /// The age of the oldest operation on any serving drive, unless what that drive has ended `since` shows it to be
    /// merely busy. `in_data_folder` is that of the oldest which others than a store have in the data directory.
    pub fn longest_held(&self, since: Instant, mut in_data_folder: Duration) -> Duration {
        let mut longest = Duration::ZERO;
        for drive in self.listed.borrow().iter().filter(|drive| drive.state() == DriveState::Ok) {
            let volume = drive.volume().expect("a drive without a store can't serve");
            let mut oldest = volume.folder.oldest_operation();
            if drive.entry().path.is_none() {
                oldest = oldest.max(std::mem::take(&mut in_data_folder));
            }
            let progress = volume.folder.progress();
            if !progress.is_moving(since, oldest) || progress.is_crawling() {
                longest = longest.max(oldest);
            }
        }
        longest.max(in_data_folder)
    }

    async fn keep_probing(&self, drive: &Drive, volume: &Volume, probes: &Probes) {
        let mut wrong = 0_u32;
        loop {
            if drive.state() == DriveState::Ok && wrong == 0 && drive.ailment.borrow().is_none() {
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
            let outcome = self.probe(drive, volume).await;
            probes.is_under_way.set(false);
            let is_good = outcome.is_ok() && self.rt.now() - began < STALL;
            probes.good.update(|good| if is_good { good.saturating_add(1) } else { 0 });
            probes.last_right.set(outcome.is_ok().then_some(began));
            drive.right_probes.update(|right| if outcome.is_ok() { right.saturating_add(1) } else { 0 });
            wrong = if outcome.is_ok() { 0 } else { wrong.saturating_add(1) };
            match outcome {
                Ok(()) if drive.right_probes.get() >= PROBES_TO_RETURN && drive.ailment.take().is_some() => {
                    tracing::info!(drive = self.path_of(drive), "a drive works again")
                }
                Ok(()) => {}
                // The keeper and the store in the data directory deal with their own failures.
                Err(error @ (ProbeError::Emptied(_) | ProbeError::Write(_)))
                    if drive.entry().path.is_some() =>
                {
                    volume.scope.halt(&error.to_string())
                }
                Err(error) => {
                    self.leave_aside(drive, error.to_string());
                    if wrong >= PROBES_TO_AIL {
                        self.note_ailment(drive, error.to_string());
                    }
                }
            }
            self.rt.sleep(OVERDUE).await;
            let is_hurried =
                self.rt.timeout(PROBE_INTERVAL_BUSY - OVERDUE, probes.wanted.notified()).await.is_ok();
            volume.is_in_use.update(|is_in_use| is_in_use || is_hurried);
        }
    }

    /// Writes something new, and reads it back.
    async fn probe(&self, drive: &Drive, volume: &Volume) -> Result<(), ProbeError> {
        volume.folder.check_names().await.map_err(ProbeError::Emptied)?;
        let page = Bytes::from(self.rt.random().to_le_bytes().repeat(ALIGNMENT / 8));
        let written = async {
            let file = volume.folder.open(PROBE_FILE).await?;
            let began = self.rt.now();
            file.write_synced(0, vec![page.clone()]).await?;
            // Any drive has its bad moments, so one of those moves the figure only a little.
            let took = self.rt.now() - began;
            if !self.is_timed_by_node(drive) {
                volume.write_time.update(|usual| took.min(2 * usual + Duration::from_millis(1)));
            }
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
        let (mut stalled_looks, mut last_served) = (0, self.rt.now());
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
            let last_look = self.rt.now();
            self.rt.sleep(LOOK_INTERVAL).await;
            self.review_fullness();
            let (progress, batch_time) = (volume.folder.progress(), volume.store.stall());
            if has_late_merges && batch_time.is_zero() {
                has_late_merges = false;
                self.changes.borrow_mut().gained.extend(volume.store.partitions());
                self.changed.notify();
            }
            let is_awaited = probes.is_under_way.get() || !batch_time.is_zero();
            let oldest = volume.folder.oldest_operation();
            // A batch that tries a bad sector again and again ends reads too, and gets nowhere.
            let is_in_vain = progress.has_failed_within(batch_time)
                && (batch_time >= BATCH_MAX || !progress.has_changed(last_look));
            let is_moving = progress.is_moving(last_look, oldest)
                && !is_in_vain
                && !(batch_time >= BATCH_MAX && progress.is_crawling());
            // A batch may be late for want of CPU, with nothing on the drive at all.
            let is_at_the_drive = oldest >= HELD_MIN;
            stalled_looks = if is_awaited && is_at_the_drive && !is_moving { stalled_looks + 1 } else { 0 };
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
            if stalled_looks >= SLOW_LOOKS {
                drive.right_probes.set(0);
                self.note_ailment(drive, HANGS.into());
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

    /// For a fault that has lasted, of a drive that couldn't be left aside.
    fn note_ailment(&self, drive: &Drive, cause: String) {
        if drive.state() == DriveState::Ok && drive.ailment.replace(Some(cause.clone())).is_none() {
            tracing::warn!(drive = self.path_of(drive), cause, "the node's last drive has stalled");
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
