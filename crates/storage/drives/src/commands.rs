//! Adding, draining and removing drives while the node serves. Each is saved before it takes effect.

use std::rc::Rc;

use kelpie_env::FileError;
use kelpie_node_api::{DriveAction, DriveCommand, DriveState};

use crate::drive::{Drive, Volume};
use crate::opening::{Claimed, Unusable};
use crate::registry::{Entry, Mode};
use crate::timeouts::ADD_TIMEOUT;
use crate::{DRIVES_MAX, Drives};

/// Linux allows no more.
const PATH_BYTES_MAX: usize = 4095;

#[derive(Debug, thiserror::Error)]
pub enum CommandError {
    #[error("another command on the node's drives came first")]
    Superseded,
    #[error("the node has no such drive; `kelpie drive list` shows them all")]
    NoSuchDrive,
    #[error("a drive is named by an absolute path")]
    BadPath,
    #[error("the node has {DRIVES_MAX} drives, which is the limit")]
    TooMany,
    #[error("it doesn't answer")]
    Silent,
    #[error("{0}; mount the drive or a new one there, or add a folder that is somewhere else")]
    NotMounted(Unusable),
    #[error(transparent)]
    Unusable(#[from] Unusable),
    #[error("the node's other drives have no room for its data; add one first, or drain the whole node")]
    NoRoom,
    #[error(
        "it isn't drained; run `kelpie drive drain` first, or add --force to have the cluster copy its data afresh"
    )]
    NotDrained,
    #[error(
        "the file system of the node's --data is full, so its list of drives can't be saved; free 16K there first"
    )]
    DataFull,
    #[error("the list of drives can't be saved: {0}")]
    NotSaved(#[from] FileError),
}

impl Drives {
    pub async fn execute(self: &Rc<Self>, command: DriveCommand) -> Result<(), CommandError> {
        self.until_in_service().await;
        let _command = self.commands.lock().await;
        if command.revision != self.revision.get() {
            return Err(CommandError::Superseded);
        }
        let outcome = self.carry_out(command).await;
        // After a refusal too: its reason may pass while an earlier attempt at the command is still on its way.
        self.revision.update(|revision| revision + 1);
        outcome
    }

    async fn carry_out(self: &Rc<Self>, command: DriveCommand) -> Result<(), CommandError> {
        let path = self.config.entry_path(&command.path);
        let drive = self.listed().into_iter().find(|drive| drive.entry().path == path);
        let in_use = drive.clone().filter(|drive| drive.state() != DriveState::Removed);
        match command.action {
            DriveAction::Add => self.add(drive, path).await?,
            DriveAction::Drain { on } => self.drain(&*in_use.ok_or(CommandError::NoSuchDrive)?, on).await?,
            DriveAction::Remove { force } => {
                self.take_out(&in_use.ok_or(CommandError::NoSuchDrive)?, force).await?
            }
        }
        tracing::info!(drive = command.path, action = ?command.action, "drive command done");
        Ok(())
    }

    async fn add(
        self: &Rc<Self>,
        listed: Option<Rc<Drive>>,
        path: Option<String>,
    ) -> Result<(), CommandError> {
        let is_in_use = |it: &Rc<Drive>| match it.state() {
            // Once it has been given up, another may be mounted in its place.
            DriveState::Stalled => !it.is_given_up.get() || path.is_none(),
            state => matches!(state, DriveState::Opening | DriveState::Ok),
        };
        if listed.as_ref().is_some_and(is_in_use) {
            return Ok(());
        }
        if listed.is_none() && self.listed.borrow().len() >= DRIVES_MAX {
            return Err(CommandError::TooMany);
        }
        let is_configured = listed.as_ref().is_some_and(|drive| drive.entry().is_configured);
        let mut entry = Entry::new(path.clone(), is_configured);
        let drive = listed.clone().unwrap_or_else(|| Drive::new(entry.clone()));
        let claimed = match path {
            Some(path) => Some(self.claim_promptly(path, drive.entry().mount_point).await?),
            None if drive.volume().is_some() => None,
            None => {
                let opened = self.open_data_directory().await.map_err(Unusable::Store)?;
                self.load(&drive, opened).await.map(|_| None).map_err(Unusable::Store)?
            }
        };
        let data_store = drive.volume().filter(|_| claimed.is_none()).zip(self.cluster.get());
        if let Some(other) = data_store.and_then(|(volume, ours)| volume.other_cluster(ours)) {
            return Err(Unusable::OtherCluster(other).into());
        }
        entry.mount_point = claimed.as_ref().map(|claimed| claimed.mount_point.clone());
        self.save_registry(&entry).await?;
        drive.set_entry(entry);
        if listed.is_none() {
            self.listed.borrow_mut().push(drive.clone());
        }
        if claimed.is_some() {
            // Its predecessor may hang in the middle of being opened.
            drive.task.take();
            drive.unload();
            self.set_state(&drive, DriveState::Opening, None);
            self.start(&drive, claimed);
        } else {
            self.serve_data_directory(&drive);
        }
        self.share_memory();
        Ok(())
    }

    /// The folder must exist, in case of a typo, and something must be mounted where it was before.
    async fn claim_promptly(
        &self,
        path: String,
        mount_point: Option<String>,
    ) -> Result<Claimed, CommandError> {
        if !path.starts_with('/') || path.len() > PATH_BYTES_MAX {
            return Err(CommandError::BadPath);
        }
        let entry = Entry { mount_point, ..Entry::new(Some(path), false) };
        let claimed =
            self.rt.timeout(ADD_TIMEOUT, self.claim(&entry)).await.map_err(|_| CommandError::Silent)?;
        let claimed = claimed.map_err(|why| match why {
            Unusable::NotMounted(_) => CommandError::NotMounted(why),
            why => why.into(),
        })?;
        let other = claimed.label.zip(self.cluster.get()).and_then(|(label, ours)| label.other_cluster(ours));
        other.map_or(Ok(()), |other| Err(Unusable::OtherCluster(other)))?;
        let epoch = self.rt.timeout(ADD_TIMEOUT, kelpie_store::peek_epoch(&*claimed.folder)).await;
        let epoch = epoch.map_err(|_| CommandError::Silent)?.map_err(Unusable::File)?;
        self.admit_if_of_a_lost_host(epoch);
        self.check_epoch(epoch)?;
        Ok(claimed)
    }

    async fn drain(&self, drive: &Drive, on: bool) -> Result<(), CommandError> {
        let entry = Entry { mode: if on { Mode::Draining } else { Mode::Active }, ..drive.entry() };
        if on && drive.entry().mode == Mode::Active {
            let volume = drive.volume().filter(|_| !drive.is_given_up.get());
            let own = volume.map(|volume| volume.store.usage()).unwrap_or_default();
            // The node's free space must take its data, and counts its own, which leaves with it.
            if self.usage().free_bytes <= own.used_bytes + own.free_bytes {
                return Err(CommandError::NoRoom);
            }
        }
        self.save_registry(&entry).await?;
        drive.set_entry(entry);
        self.review_fullness();
        self.start_pass();
        Ok(())
    }

    async fn take_out(&self, drive: &Rc<Drive>, force: bool) -> Result<(), CommandError> {
        let is_empty = drive.volume().is_some_and(|volume| volume.store.usage().objects == 0);
        let is_drained = is_empty && drive.entry().mode == Mode::Draining;
        if !(force || is_drained || drive.is_given_up.get()) {
            return Err(CommandError::NotDrained);
        }
        // A draining drive is still the last resort, so it could be given a copy while the list is being saved.
        let _leaving = drive.volume().map(Volume::begin_leaving);
        let entry = Entry { mode: Mode::Removed, ..drive.entry() };
        // The settings may have come to name it since they were read, and would bring it back at the next start.
        self.save_registry(&entry).await?;
        drive.task.take();
        drive.set_entry(entry);
        self.close(drive, DriveState::Removed, None);
        Ok(())
    }
}
