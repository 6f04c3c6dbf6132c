//! Drives that take seconds to sync, and drives that stall or are late to open just when copies are on the move.

use std::time::Duration;

use kelpie_node_api::{DriveAction, Health};

use super::drives::command;
use super::{Fault, Nemesis};

/// For each operation, of which a synced write has two.
const LATENCY_MILLIS: [u64; 4] = [550, 1100, 1900, 2500];
/// Slower drives are mended with the other faults.
const LASTING_LATENCY_MAX: Duration = Duration::from_millis(1100);
/// A start is a hundred operations in a row, and would leave no time to see what comes after it.
const SPEED_UP_AT_START: u32 = 10;
/// Enough for a node to start, and then for its logs to be taken over.
const SERVICE_TIMEOUT: Duration = Duration::from_secs(300);

impl Nemesis {
    pub(super) fn slow_syncs(&mut self, index: usize) {
        if self.slow_drive.is_none() {
            let latency = Duration::from_millis(*self.cluster.random().pick(&LATENCY_MILLIS));
            tracing::info!("each operation of n{index}'s drive takes {latency:?}");
            self.disturbed.note(&self.cluster, Fault::SlowDrive, index);
            self.slow_drive = Some((index, latency));
            self.keep_slow_drive();
        }
    }

    pub(super) fn keep_slow_drive(&self) {
        if let Some((index, latency)) = self.slow_drive {
            let is_starting = self.cluster.try_server(index).is_none();
            let latency = if is_starting { latency / SPEED_UP_AT_START } else { latency };
            self.cluster.machine(index).drive().set_latency(latency..=latency);
        }
    }

    /// With the other faults undone, every log must be taken over although the drive is still slow. Then it is mended.
    pub(super) async fn outlast_slow_drive(&mut self) {
        let Some((index, latency)) = self.slow_drive else { return };
        let cluster = self.cluster.clone();
        let service = async {
            let deadline = cluster.rt().now() + SERVICE_TIMEOUT;
            loop {
                cluster.sleep(Duration::from_secs(1)).await;
                let Some(status) = cluster.any_server().await.status().await else { continue };
                let lacks_owners = status.problems.iter().any(|problem| problem.contains("have no owner"));
                if status.health != Health::Unavailable && !lacks_owners {
                    return;
                }
                assert!(
                    cluster.rt().now() < deadline,
                    "no service while n{index}'s drive takes {latency:?}: {:?}",
                    status.problems
                );
            }
        };
        if latency <= LASTING_LATENCY_MAX {
            kelpie_env::race(service, self.attend()).await;
        }
        self.slow_drive = None;
        cluster.machine(index).drive().mend();
    }

    /// Gives a command on a drive, and has that drive or another of the node's stall, or be late to open, meanwhile.
    pub(super) async fn trouble_drive(&mut self, index: usize) {
        let (stage, cluster) = (self.stage.clone(), self.cluster.clone());
        let (paths, random) = (cluster.layout.drive_paths(), stage.random());
        if paths.is_empty() || self.budget.is_gone(index) {
            return;
        }
        let action = match random.below(4) {
            0 if !self.budget.is_rotten(index) && self.budget.try_harm_drive(index) => {
                DriveAction::Remove { force: true }
            }
            1 => DriveAction::Drain { on: false },
            _ => DriveAction::Drain { on: true },
        };
        command(&cluster, index, random.pick(&paths).as_str(), action);
        stage.dally(Duration::from_secs(1)).await;
        let Some(drive) = cluster.machine(index).mounted(random.pick(&paths).as_str()) else { return };
        self.disturbed.note(&cluster, Fault::FrozenDrive, index);
        drive.freeze();
        if random.chance(0.5) {
            self.start(index);
        }
    }
}
