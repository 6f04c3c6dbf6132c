//! Which drives a node has: those in its settings, and what operators' commands have changed since.
//!
//! It is kept in the data directory. Losing it loses no data, only the knowledge of drives that no setting names.

use std::rc::Rc;

use kelpie_env::{FileError, Folder};
use serde::{Deserialize, Serialize};

use crate::timeouts::REREAD_INTERVAL;
use crate::{CommandError, Config, Drives, mirrored};

const STEM: &str = "drives";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Unset for the data directory.
    pub path: Option<String>,
    pub mode: Mode,
    /// Whether the settings name it. If they cease to, it is forgotten.
    pub is_configured: bool,
    /// Where its file system was mounted when it was last opened.
    pub mount_point: Option<String>,
    /// Format 9 kept a count here, and the layout is the same.
    pub unused: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mode {
    Active,
    Draining,
    Removed,
}

impl Entry {
    pub fn new(path: Option<String>, is_configured: bool) -> Self {
        Self { path, mode: Mode::Active, is_configured, mount_point: None, unused: 0 }
    }
}

impl Config {
    /// What an entry has for this path.
    pub(crate) fn entry_path(&self, path: &str) -> Option<String> {
        (path != self.data_path).then(|| path.to_owned())
    }
}

/// Also says whether the saved list has a removed drive that is now forgotten.
pub async fn load(data_folder: &dyn Folder, config: &Config) -> Result<(Vec<Entry>, bool), FileError> {
    let saved: Vec<Entry> = mirrored::load(data_folder, STEM).await?.unwrap_or_default();
    let has_store = !config.paths.is_empty() && kelpie_store::exists_in(data_folder).await?;
    let entries = reconcile(saved.clone(), config, has_store);
    let is_forgotten =
        |old: &Entry| old.mode == Mode::Removed && entries.iter().all(|it| it.path != old.path);
    let has_forgotten = saved.iter().any(is_forgotten);
    Ok((entries, has_forgotten))
}

fn reconcile(mut saved: Vec<Entry>, config: &Config, data_directory_has_store: bool) -> Vec<Entry> {
    let configured = config.paths.iter().map(|path| config.entry_path(path));
    // Settings that only take up what commands have added beside the data directory aren't meant to replace it.
    let was_added = |it: &Entry| !it.is_configured && it.mode != Mode::Removed;
    let is_named = |it: &Entry| it.path.as_ref().is_some_and(|path| config.paths.contains(path));
    if saved.iter().any(|it| was_added(it) && is_named(it)) {
        saved.iter_mut().filter(|it| it.path.is_none()).for_each(|data| data.is_configured = false);
    }
    let mut entries: Vec<Entry> = Vec::new();
    for path in configured.chain(config.paths.is_empty().then_some(None)) {
        if entries.iter().all(|entry| entry.path != path) {
            let known = saved.extract_if(.., |entry| entry.path == path).next();
            entries.push(Entry { is_configured: true, ..known.unwrap_or(Entry::new(path, true)) });
        }
    }
    let was_removed = saved.iter().any(|entry| entry.path.is_none() && entry.mode == Mode::Removed);
    // The data directory stays where it is, so its removal is remembered for good.
    let is_gone = |entry: &Entry| entry.mode == Mode::Removed && entry.path.is_some();
    entries.extend(saved.into_iter().filter(|entry| !entry.is_configured && !is_gone(entry)));
    // A node that is given its first `--drive` moves its objects there.
    if data_directory_has_store && entries.iter().all(|entry| entry.path.is_some()) {
        entries.push(Entry {
            mode: if was_removed { Mode::Removed } else { Mode::Draining },
            ..Entry::new(None, false)
        });
    }
    entries
}

impl Drives {
    /// Saves the list as it would be with `entry` in place of any with its path.
    pub(crate) async fn save_registry(&self, entry: &Entry) -> Result<(), CommandError> {
        let mut entries: Vec<Entry> = self.listed().iter().map(|drive| drive.entry()).collect();
        entries.retain(|other| other.path != entry.path);
        entries.push(entry.clone());
        match mirrored::save(&*self.data_folder, STEM, &entries).await {
            // The first of its two files may have been written, and that one decides.
            Err(FileError::Full) if mirrored::load(&*self.data_folder, STEM).await? == Some(entries) => {
                Ok(())
            }
            Err(FileError::Full) => Err(CommandError::DataFull),
            outcome => Ok(outcome?),
        }
    }

    pub(crate) async fn keep_registry_mended(self: Rc<Self>) {
        self.until_wanted().await;
        loop {
            let command = self.commands.lock().await;
            mirrored::mend::<Vec<Entry>>(&*self.data_folder, STEM).await;
            drop(command);
            self.rt.sleep(REREAD_INTERVAL).await;
        }
    }

    /// Or a new drive at a forgotten one's path would be taken for removed.
    pub(crate) async fn save_what_is_forgotten(self: Rc<Self>) {
        self.until_wanted().await;
        let _command = self.commands.lock().await;
        let entries: Vec<Entry> = self.listed().iter().map(|drive| drive.entry()).collect();
        if let Err(error) = mirrored::save(&*self.data_folder, STEM, &entries).await {
            tracing::warn!(%error, "can't save the list of drives");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn entry(path: &str, mode: Mode, is_configured: bool) -> Entry {
        Entry { mode, ..Entry::new((path != "/data").then(|| path.into()), is_configured) }
    }

    fn reconciled(saved: &[Entry], paths: &[&str], has_store: bool) -> Vec<Entry> {
        let paths = paths.iter().map(|&path| path.into()).collect();
        let config = Config { data_path: "/data".into(), paths, repair_after: Default::default() };
        reconcile(saved.to_vec(), &config, has_store)
    }

    #[test]
    fn commands_outlast_a_restart_and_settings_that_are_gone_are_forgotten() {
        let (removed, draining) = (entry("/a", Mode::Removed, true), entry("/b", Mode::Draining, true));
        let (added, dropped) = (entry("/c", Mode::Active, false), entry("/d", Mode::Active, true));
        let saved = [removed.clone(), draining.clone(), added.clone(), dropped];
        let new = entry("/e", Mode::Active, true);
        assert_eq!(reconciled(&saved, &["/a", "/b", "/e", "/b"], false), [removed, draining, new, added]);
    }

    #[test]
    fn a_removed_drive_is_remembered_only_if_the_next_start_finds_it_in_the_settings() {
        let saved = [entry("/a", Mode::Removed, false), entry("/b", Mode::Removed, false)];
        assert_eq!(reconciled(&saved, &["/a"], false), [entry("/a", Mode::Removed, true)]);
    }

    #[test]
    fn the_data_directory_is_a_drive_until_others_have_taken_its_objects() {
        let (data, other) = (|mode| entry("/data", mode, true), entry("/a", Mode::Active, true));
        assert_eq!(reconciled(&[], &[], false), [data(Mode::Active)]);
        assert_eq!(reconciled(&[], &["/a"], false), std::slice::from_ref(&other));
        let unnamed = |mode| entry("/data", mode, false);
        assert_eq!(reconciled(&[], &["/a"], true), [other.clone(), unnamed(Mode::Draining)]);
        assert_eq!(reconciled(&[], &["/a", "/data"], true), [other.clone(), data(Mode::Active)]);
        assert_eq!(reconciled(&[data(Mode::Removed)], &["/a"], true), [other, unnamed(Mode::Removed)]);
    }
}
