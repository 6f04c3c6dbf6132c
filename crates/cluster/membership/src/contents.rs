//! Making sure that the logs and objects beside an identity are of its cluster.
//!
//! Two clusters number their disks and logs alike, so the data of one would pass for the other's, and replace it.
//! Data is therefore served only beside a stored epoch of the cluster that the folder's label names. The keeper's
//! files and the store name theirs too, since they can be copied by themselves. If either names another, the folder is
//! refused whatever else it has. They stand in for a label that is lost.
//!
//! | The identity        | The label    | Logs or a store | Verdict                                            |
//! |---------------------|--------------|-----------------|----------------------------------------------------|
//! | has an epoch        | none, or its | any             | starts                                             |
//! | has an epoch        | another's    | any             | refused                                            |
//! | has none yet        | none         | any             | starts: nothing is stored before the first epoch   |
//! | is gone             | none         | no              | starts, as a new node                              |
//! | is gone             | none         | yes             | refused; may rejoin only if there is no store      |
//! | is gone or has none | some         | any             | refused; may rejoin the label's cluster only       |

use kelpie_env::{Env, FileError};
use kelpie_types::{ClusterId, EpochId, History, Lineage, NodeId, Provenance};

use crate::conversion::check_may_convert;
use crate::folder::peek_with_format;
use crate::{Config, StartError};

/// What a data folder has besides its identity.
pub struct Contents {
    pub has_logs: bool,
    pub has_store: bool,
    /// The cluster that its label names. It gets one once that has had three hosts, and so can hold data.
    pub label: Result<Option<ClusterId>, FileError>,
    /// The cluster that the keeper's files name.
    pub logs_label: Option<ClusterId>,
    /// The cluster that the store names.
    pub store_label: Option<ClusterId>,
    /// The epoch that the keeper's files name.
    pub logs_epoch: Option<EpochId>,
    /// The epoch in which the store last changed.
    pub store_epoch: Option<Provenance>,
}

/// Files that can be restored without the identity beside them, and the epoch that they name.
#[derive(Clone, Copy)]
pub struct FileLabel {
    files: &'static str,
    pub(crate) epoch: EpochId,
    /// Logs name none, since they never leave their folder.
    node: Option<NodeId>,
}

impl FileLabel {
    fn lineage(self, history: &History) -> Lineage {
        history.lineage(Provenance { epoch: self.epoch, node: self.node.unwrap_or(history.node) })
    }

    /// A later epoch of the same era passes: a backup of a running node may have that, and its cluster may go on from there.
    pub(crate) fn check(self, history: &History) -> Result<(), StartError> {
        match self.lineage(history) {
            Lineage::Ancestor | Lineage::Ahead => Ok(()),
            Lineage::Undone => Err(StartError::UndoneFiles { files: self.files, epoch: self.epoch }),
            Lineage::Unknown => Err(StartError::FilesOfOtherEra { files: self.files, epoch: self.epoch }),
        }
    }
}

impl Contents {
    pub fn epochs(&self) -> Vec<FileLabel> {
        let logs = self.logs_epoch.map(|epoch| FileLabel { files: "wal*", epoch, node: None });
        let store =
            self.store_epoch.map(|it| FileLabel { files: "store-*", epoch: it.epoch, node: Some(it.node) });
        logs.into_iter().chain(store).collect()
    }

    /// The cluster that the folder's data is labelled with, one way or another.
    pub fn cluster(&self) -> Result<Option<ClusterId>, FileError> {
        match (&self.label, self.logs_label.or(self.store_label)) {
            (Ok(None) | Err(_), Some(cluster)) => Ok(Some(cluster)),
            (label, _) => label.clone(),
        }
    }

    /// Fails if the keeper's files or the store name a cluster other than `ours`.
    pub fn check_files(&self, ours: ClusterId) -> Result<(), StartError> {
        for (files, label) in [("wal*", self.logs_label), ("store-*", self.store_label)] {
            if let Some(theirs) = label.filter(|label| !label.matches(ours)) {
                return Err(StartError::ForeignFiles { files, ours, theirs });
            }
        }
        Ok(())
    }

    /// Changes nothing. Gives the cluster of the folder's stored epoch, if it has one.
    pub async fn check(&self, env: &Env, config: &Config) -> Result<Option<ClusterId>, StartError> {
        if let Ok(Some(cluster)) = self.cluster() {
            self.check_files(cluster)?;
        }
        let found = peek_with_format(env).await;
        // Before a damaged identity is refused, since `--rejoin` goes on from there.
        let is_used = self.has_logs || self.has_store || !matches!(found, Ok(None));
        crate::roles::check_folder(&*env.folder, config, is_used).await?;
        let (format, record) = found?.unzip();
        if let Some(record) = &record {
            if let Some(found) =
                format.filter(|&it| it < config.release.oldest_format && record.ledger.number > 0)
            {
                check_may_convert(env, config, found, record).await?;
            }
            // An era that the identity lacks may yet be heard of.
            let history = record.history();
            let is_undone = |label: &FileLabel| label.lineage(&history) == Lineage::Undone;
            self.epochs().into_iter().filter(is_undone).try_for_each(|label| label.check(&history))?;
        }
        if let Some(ledger) = record.as_ref().map(|record| &record.ledger).filter(|ledger| ledger.number > 0)
        {
            // A label that can't be read is written again.
            return match self.cluster() {
                Ok(Some(label)) if !label.matches(ledger.cluster) => {
                    Err(StartError::MixedClusters { identity: ledger.cluster, label })
                }
                _ => self.check_files(ledger.cluster).map(|()| Some(ledger.cluster)),
            };
        }
        match self.cluster()? {
            None if record.is_some() => Ok(None),
            None if self.has_store => Err(StartError::Unlabelled),
            None if !self.has_logs => Ok(None),
            _ => Err(StartError::IdentityGone),
        }
    }
}
