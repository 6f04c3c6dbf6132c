//! A node's drives, each with a store of its own, behind the interface of one store. `docs/drives.md` describes it.
//!
//! Nothing records which drive has which copy: the stores are asked. So a drive may vanish, come back out of date
//! or arrive from another node, and an object may then have copies on several drives. That is as safe as copies on
//! several nodes, since copies never conflict. The best of them stands for the node until the mover has united them.

mod commands;
mod copies;
mod drive;
mod eras;
mod failures;
mod health;
mod label;
mod loading;
mod mirrored;
mod mover;
mod need;
mod opening;
mod placement;
mod progress;
mod registry;
mod scope;
mod seen_damage;
#[cfg(test)]
mod tests;
mod timeouts;
mod unread;
mod writes;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

pub use commands::CommandError;
pub use copies::Presence;
use drive::{Drive, Volume};
use kelpie_env::{FileError, Folder, Mounts, Rt, Signal};
use kelpie_node_api::{DriveState, NodeDrives};
pub use kelpie_store::{peek_cluster as peek_store_cluster, peek_epoch as peek_store_epoch};
use kelpie_types::{ClusterId, History, Partition, Provenance};
pub use label::{cluster_of, has_store, label_data_directory};
pub use opening::Unusable;
pub use seen_damage::Finding;
pub use writes::Transfer;

/// The most drives that one node may list.
pub const DRIVES_MAX: usize = 64;

#[derive(Clone, Debug)]
pub struct Config {
    /// The absolute path of the node's data directory. It is the only drive if `paths` is empty.
    pub data_path: String,
    /// Absolute.
    pub paths: Vec<String>,
    /// How long a drive may be stalled before its data is copied afresh.
    pub repair_after: Duration,
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("can't open the object store: {0}")]
    Store(#[from] kelpie_store::OpenError),
    #[error(
        "can't read the list of drives, in the files drives-a and drives-b: {0}. If that lasts, mount every drive, delete both \
         files and start again. Then repeat each `kelpie drive add`, `drain` or `remove` that the settings don't show"
    )]
    Registry(#[from] FileError),
}

/// What has happened to a node's copies other than by its holder's own doing.
#[derive(Default)]
pub struct Changes {
    /// Whether a drive has been given up.
    pub has_lost_drive: bool,
    /// The partitions that it had copies in.
    pub lost: BTreeSet<Partition>,
    /// Whether a drive with copies has come into service. Some may have died while it was away.
    pub has_gained_drive: bool,
    /// The partitions in which copies have appeared or grown.
    pub gained: BTreeSet<Partition>,
}

impl Changes {
    fn is_empty(&self) -> bool {
        !self.has_lost_drive && self.gained.is_empty()
    }
}

/// The methods that aren't async answer from memory, and show only the drives that are serving.
pub struct Drives {
    rt: Rt,
    config: Config,
    data_folder: Rc<dyn Folder>,
    mounts: Rc<dyn Mounts>,
    /// No drive but the data directory is served until this is known, since it may be another cluster's.
    cluster: Cell<Option<ClusterId>>,
    history: RefCell<History>,
    /// Labels that the history refuses, and an operator has let in. Their stores are labelled afresh at once.
    admitted: RefCell<Vec<Provenance>>,
    listed: RefCell<Vec<Rc<Drive>>>,
    /// The volumes of the listed drives that are serving. It is replaced whole, so it can be held across a wait.
    serving: RefCell<Rc<[Rc<Volume>]>>,
    /// Some drive's state has changed, the cluster has become known, or damage has been seen.
    changed: Signal,
    changes: RefCell<Changes>,
    loading: loading::Loading,
    failures: failures::Failures,
    mover: mover::Mover,
    filled: writes::Filled,
    last_finding: Cell<Finding>,
    /// Held while a command is carried out.
    commands: tokio::sync::Mutex<()>,
    revision: Cell<u64>,
    losses: Cell<need::Losses>,
}

impl Drives {
    /// Begins to load the drives. [`until_loaded`](Self::until_loaded) and [`put_in_service`](Self::put_in_service) follow.
    pub async fn open(
        rt: Rt,
        data_folder: Rc<dyn Folder>,
        mounts: Rc<dyn Mounts>,
        config: Config,
        history: History,
    ) -> Result<Rc<Self>, StartError> {
        let (entries, has_forgotten) = registry::load(&*data_folder, &config).await?;
        let failures = failures::Failures::load(&*data_folder).await;
        let drives = Rc::new(Self {
            losses: Cell::default(),
            // So that a command from before a restart is superseded. JSON carries 53 bits exactly.
            revision: Cell::new(rt.random() >> 12),
            rt,
            config,
            data_folder,
            mounts,
            cluster: Cell::default(),
            history: history.into(),
            admitted: RefCell::default(),
            listed: RefCell::new(entries.into_iter().map(Drive::new).collect()),
            serving: RefCell::default(),
            changed: Signal::default(),
            changes: RefCell::default(),
            loading: loading::Loading::default(),
            failures,
            mover: mover::Mover::default(),
            filled: writes::Filled::default(),
            last_finding: Cell::default(),
            commands: tokio::sync::Mutex::default(),
        });
        drives.begin_loading().await?;
        drives.rt.spawn(drives.clone().move_copies());
        drives.rt.spawn(drives.clone().watch_seen_damage());
        drives.rt.spawn(drives.clone().keep_failures_saved());
        drives.rt.spawn(drives.clone().keep_registry_mended());
        if has_forgotten {
            drives.rt.spawn(drives.clone().save_what_is_forgotten());
        }
        Ok(drives)
    }

    /// Starts serving the drives that are this cluster's. Its id changes once, when it first has three hosts.
    pub fn set_cluster(&self, cluster: ClusterId) {
        if self.cluster.replace(Some(cluster)) != Some(cluster) {
            self.changed.notify();
        }
    }

    /// Takes every drive out of service for the rest of this process, and gives none up. Their tasks must have been stopped.
    pub fn set_aside(&self, cause: &str) {
        for drive in self.listed().iter().filter(|drive| drive.state() != DriveState::Removed) {
            self.set_state(drive, DriveState::Missing, Some(cause.into()));
            drive.unload();
        }
    }

    /// Waits for something to have changed.
    pub async fn next_changes(&self) -> Changes {
        self.changed.until(|| self.has_changes().then(|| self.changes.take())).await
    }

    /// Whether [`next_changes`](Self::next_changes) has something.
    pub fn has_changes(&self) -> bool {
        !self.changes.borrow().is_empty()
    }

    /// Whether some drive is serving, or is about to.
    pub fn has_usable_drive(&self) -> bool {
        let is_usable = |drive: &Rc<Drive>| matches!(drive.state(), DriveState::Ok | DriveState::Opening);
        self.listed().iter().any(is_usable)
    }

    /// Whether every copy that the node has is in sight. A drive that has failed, or was given up after a while,
    /// may yet come back with its copies. Only an operator's removal says that it won't.
    pub fn all_serve(&self) -> bool {
        self.listed.borrow().iter().all(|drive| !drive.state().hides_copies())
    }

    /// Whether some drive is left aside, and has yet to be served again or given up.
    pub fn is_any_stalled(&self) -> bool {
        self.listed
            .borrow()
            .iter()
            .any(|drive| drive.state() == DriveState::Stalled && !drive.is_given_up.get())
    }

    pub fn count_serving(&self) -> usize {
        self.serving.borrow().len()
    }

    pub fn describe(&self) -> NodeDrives {
        let drives = self.listed().iter().map(|drive| drive.status(self.path_of(drive))).collect();
        NodeDrives { revision: self.revision.get(), drives }
    }

    fn listed(&self) -> Vec<Rc<Drive>> {
        self.listed.borrow().clone()
    }

    fn serving(&self) -> Rc<[Rc<Volume>]> {
        self.serving.borrow().clone()
    }

    /// The open stores, serving or not, but for any that has yet to show whose it is, and may be another cluster's.
    fn adopted(&self) -> placement::Volumes {
        let listed = self.listed.borrow();
        listed.iter().filter_map(|drive| drive.volume()).filter(|volume| volume.is_adopted.get()).collect()
    }

    fn path_of(&self, drive: &Drive) -> String {
        drive.entry().path.unwrap_or_else(|| self.config.data_path.clone())
    }

    /// Every change of a drive's state goes through here, so that its consequences take effect in the same step.
    fn set_state(&self, drive: &Drive, state: DriveState, cause: Option<String>) {
        let was_serving = drive.state() == DriveState::Ok;
        drive.set_state(state, cause);
        let listed = self.listed();
        let serving = listed.iter().filter(|drive| drive.state() == DriveState::Ok);
        self.serving.replace(serving.filter_map(|drive| drive.volume()).collect());
        if let Some(volume) = drive.volume().filter(|_| was_serving != (state == DriveState::Ok)) {
            let was_adopted = volume.is_adopted.get();
            volume.set_serving(!was_serving);
            if self.cluster.get().is_some_and(ClusterId::is_established) {
                volume.store.set_epoch(self.history.borrow().provenance());
            }
            if !was_serving {
                if !was_adopted && self.failures.may_include(volume.share.get()) {
                    self.distrust(&volume);
                }
                let mut changes = self.changes.borrow_mut();
                changes.has_gained_drive |= volume.store.usage().objects > 0;
                changes.gained.extend(volume.store.partitions());
            }
            self.review_fullness();
            self.start_pass();
        }
        self.changed.notify();
    }

    /// Has the cluster copy the drive's data afresh.
    fn give_up(&self, drive: &Drive) {
        if !drive.is_given_up.replace(true)
            && let Some(volume) = drive.volume()
            && volume.is_adopted.get()
            && volume.store.usage().objects > 0
        {
            tracing::warn!(drive = self.path_of(drive), "giving up a drive; its data is being copied afresh");
            self.distrust(&volume);
            let mut changes = self.changes.borrow_mut();
            changes.has_lost_drive = true;
            changes.lost.extend(volume.store.partitions());
            self.changed.notify();
        }
    }

    /// Ends all use of the drive's store, as a crash would.
    fn close(&self, drive: &Drive, state: DriveState, cause: Option<String>) {
        self.set_state(drive, state, cause);
        self.give_up(drive);
        // No lock keeps a second store in the data directory from meeting the last writes of the first.
        if drive.entry().path.is_some() {
            drive.unload();
        }
        self.share_memory();
    }

    /// The memory that a node may use however little it stores doesn't grow with its drives.
    fn base_memory(&self) -> u64 {
        let in_use = self.listed().iter().filter(|drive| drive.state() != DriveState::Removed).count();
        (self.rt.bounds().store_bytes / in_use.max(1)) as u64
    }

    fn share_memory(&self) {
        let volumes = self.listed().into_iter().filter_map(|drive| drive.volume());
        volumes.for_each(|volume| volume.store.set_base_memory(self.base_memory()));
    }
}
