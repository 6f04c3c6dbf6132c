//! What can befall one of a node's several drives, and the operator who looks after them.
//!
//! A drive that is lost, even for a while, counts as the loss of its node. The faults that any drive can have, such
//! as hanging or filling, are in `faults.rs`.

use std::rc::Rc;
use std::time::Duration;

use kelpie_node_api::{Control, DriveAction, DriveState, DriveStatus};
use kelpie_sim_env::Drive;

use super::Nemesis;
use crate::Cluster;
use crate::swarm::RECOVERY;
use crate::swarm::timing::{after, ambush, victim};

/// Where an operator adds a drive that the node's settings don't name.
const SPARE_PATH: &str = "/drives/spare";

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::VariantArray)]
pub enum DriveFault {
    /// It fails everything, for good, under a running node. It may be replaced.
    Dies,
    /// The node restarts without it. It may be back in some later episode.
    Unplugged,
    Emptied,
    RolledBack,
    /// The node restarts with its blocks gone and its log whole, and it is slow to be read.
    Blanked,
    /// It changes places with a drive of another node, or of the same one.
    Swapped,
    Added,
    Drained,
}

impl Nemesis {
    pub(super) async fn strike_drive(&mut self, fault: DriveFault) {
        let (stage, cluster) = (self.stage.clone(), self.cluster.clone());
        if stage.random().chance(0.5) {
            after(&stage, &stage.saved).await
        } else {
            ambush(&stage).await
        }
        let (index, paths) = (victim(&stage), cluster.layout.drive_paths());
        let (machine, path) = (cluster.machine(index), stage.random().pick(&paths));
        let Some(drive) = machine.mounted(path).filter(|_| !self.budget.is_gone(index)) else { return };
        let is_last = paths.iter().filter(|path| machine.mounted(path).is_some()).count() == 1;
        tracing::info!("{path} of n{index}: {fault:?}");
        match fault {
            DriveFault::Added if machine.mounted(SPARE_PATH).is_none() => {
                machine.mount_new(SPARE_PATH);
                command(&cluster, index, SPARE_PATH, DriveAction::Add);
            }
            DriveFault::Added => command(&cluster, index, SPARE_PATH, DriveAction::Add),
            DriveFault::Drained => command(&cluster, index, path, DriveAction::Drain { on: true }),
            // Its flipped bits would go on to count against whoever has it next.
            _ if self.budget.is_rotten(index) || !self.budget.try_harm_drive(index) => return,
            DriveFault::Dies => {
                drive.die();
                machine.unmount(path);
                self.dead_drives.push(drive);
                if is_last || stage.random().chance(0.5) {
                    machine.mount_new(path);
                }
            }
            DriveFault::Unplugged if is_last => return,
            DriveFault::Unplugged => self.while_stopped(index, |this| {
                machine.unmount(path);
                this.unplugged.push((index, path.clone(), drive));
            }),
            DriveFault::Emptied => self.while_stopped(index, |_| drive.wipe()),
            DriveFault::RolledBack => self.while_stopped(index, |this| {
                this.backups
                    .get(&index)
                    .and_then(|all| all.get(&Some(path.clone())))
                    .inspect(|it| drive.restore(it));
            }),
            DriveFault::Blanked => self.while_stopped(index, |_| {
                for name in drive.files().into_iter().filter(|name| name.starts_with("store-data-")) {
                    drive.write_file(&name, vec![0; drive.read_file(&name).map_or(0, |bytes| bytes.len())]);
                }
                drive.set_latency(Duration::from_millis(5)..=Duration::from_millis(40));
            }),
            DriveFault::Swapped => self.swap(index, path, drive),
        }
        stage.work.borrow_mut().drive_faults += 1;
    }

    /// Half of them are dead for good, which is one loss. The others recover at the end of the episode, with all that they had.
    pub(super) async fn kill_log_device(&mut self) {
        ambush(&self.stage).await;
        let index = victim(&self.stage);
        tracing::info!("the log device of n{index} dies");
        self.stage.count_fault();
        self.disturbed.note(&self.cluster, super::Fault::FailingDrive, index);
        self.note_ailing(index);
        self.cluster.machine(index).drive().die();
        if self.stage.random().chance(0.5) && !self.budget.is_rotten(index) && self.budget.try_harm(index) {
            self.dead_log_devices.insert(index);
        }
        self.stage.work.borrow_mut().drive_faults += 1;
    }

    /// The nodes keep their other drives.
    pub(super) fn replace_log_devices(&mut self) {
        for index in std::mem::take(&mut self.dead_log_devices) {
            tracing::info!("n{index} gets a new log device");
            self.cluster.machine(index).kill();
            self.cluster.machine(index).drive().wipe();
            self.note_emptied(index);
        }
    }

    fn while_stopped(&mut self, index: usize, change: impl FnOnce(&mut Self)) {
        self.cluster.machine(index).reboot();
        change(self);
        self.start(index);
    }

    fn swap(&mut self, index: usize, path: &str, drive: Drive) {
        let (cluster, other) = (self.cluster.clone(), self.any_node());
        let other_path = cluster.random().pick(&cluster.layout.drive_paths()).clone();
        let Some(other_drive) = cluster.machine(other).mounted(&other_path) else { return };
        if self.budget.is_rotten(other) || self.budget.is_gone(other) || !self.budget.try_harm_drive(other) {
            return;
        }
        tracing::info!("it changes places with {other_path} of n{other}");
        cluster.machine(other).power_cut();
        self.while_stopped(index, |_| {
            cluster.machine(index).mount(path, other_drive);
            cluster.machine(other).mount(&other_path, drive);
        });
        self.start(other);
    }

    pub(super) fn plug_some_back_in(&mut self) {
        let cluster = &self.cluster;
        for (index, path, drive) in self.unplugged.extract_if(.., |_| cluster.random().chance(0.5)) {
            tracing::info!("{path} of n{index} is back");
            drive.mend();
            cluster.machine(index).mount(&path, drive);
        }
    }

    /// Every drive that is plugged in, by its path. The data directory's has none.
    pub(super) fn drives_of(&self, index: usize) -> Vec<(Option<String>, Drive)> {
        let machine = self.cluster.machine(index);
        let paths = self.cluster.layout.drive_paths().into_iter().chain([SPARE_PATH.into()]);
        let mounted = paths.filter_map(|path| Some((Some(path.clone()), machine.mounted(&path)?)));
        [(None, machine.drive())].into_iter().chain(mounted).collect()
    }

    /// It draws nothing if there is only one.
    pub(super) fn any_drive(&self, index: usize) -> Drive {
        match &self.cluster.machine(index).drives()[..] {
            [only] => only.clone(),
            all => self.cluster.random().pick(all).clone(),
        }
    }

    /// Does what the manual says about the node's drives, in the background.
    pub(super) fn tend_drives(&self, index: usize) {
        let cluster = self.cluster.clone();
        let Some(server) = cluster.try_server(index).filter(|_| cluster.layout.drives > 0) else { return };
        let (name, is_rotten) = (cluster.member(index).name.clone(), self.budget.is_rotten(index));
        self.cluster.rt().spawn(async move {
            let Some(Ok(listed)) = server.call(async move |node| node.drives(&name).await).await else {
                return;
            };
            for DriveStatus { path, state, cause, draining, objects, .. } in listed.drives {
                let has_lost_label = is_rotten && cause.is_some_and(|it| it.contains("`label-b` is damaged"));
                match state {
                    DriveState::Ok if draining && objects == 0 => {
                        command(&cluster, index, &path, DriveAction::Remove { force: false })
                    }
                    DriveState::Failed | DriveState::Removed => {
                        command(&cluster, index, &path, DriveAction::Add)
                    }
                    DriveState::Missing if has_lost_label => drop(cluster.machine(index).mount_new(&path)),
                    _ => {}
                }
            }
        });
    }
}

pub(super) fn command(cluster: &Rc<Cluster>, index: usize, path: &str, action: DriveAction) {
    let (cluster, path) = (cluster.clone(), path.to_owned());
    cluster.rt().spawn(async move {
        let outcome = cluster.change_drive(index, &path, action).await;
        tracing::info!("{action:?} {path} of n{index}: {outcome:?}");
    });
}

/// Health can't know of a dead drive until its node has tried it, which an idle one does every few seconds.
pub(super) async fn until_noticed(cluster: &Cluster, dead: &[Drive]) {
    let deadline = cluster.rt().now() + RECOVERY;
    while dead.iter().any(Drive::is_open) {
        assert!(cluster.rt().now() < deadline, "a node holds on to a dead drive");
        cluster.sleep(Duration::from_millis(100)).await;
    }
}
