//! Finding one disk's increments without reading the others'.
//!
//! Each increment has an empty **entry** under its disk's name, and another under its disk's id. They are written after
//! its record and deleted after it, so one with no record is left over. Like any listing, they only add to what is
//! looked at: nothing is freed because an entry is missing.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};

use crate::error::Result;
use crate::format::{DiskKey, File, Id, Increment};
use crate::survey::Survey;
use crate::{Repository, SMALL_FILES_AT_ONCE, directory};

impl Repository {
    pub(crate) async fn enter(&self, entries: impl IntoIterator<Item = File>) -> Result {
        let writes = stream::iter(entries).map(|entry| self.put(entry, Bytes::new()).map_ok(drop));
        writes.buffer_unordered(SMALL_FILES_AT_ONCE).try_collect().await
    }

    /// The sound records that are entered under a disk.
    pub(crate) async fn records_of(&self, disk: &DiskKey) -> Result<BTreeMap<Id, Increment>> {
        let read = async |id| match self.read(File::Increment(id)).await {
            Err(error) if error.is_damage() => Ok(None),
            record => record.map(|it| Some((id, it))),
        };
        let ids = self.list(&disk.to_string()).await?.into_keys().filter_map(|it| it.id());
        let records = stream::iter(ids).map(read).buffered(SMALL_FILES_AT_ONCE);
        records.try_filter_map(async |found| Ok(found)).try_collect().await
    }

    /// Enters the backups that earlier releases have made. `survey` is of the whole store.
    pub(crate) async fn enter_all(&self, survey: &Survey) -> Result {
        let entries =
            survey.backups.iter().map(|it| File::Entry(DiskKey::Name(it.manifest.disk.clone()), it.id()));
        let lacking = Vec::from_iter(entries.filter(|it| !survey.entries.contains(it)));
        if survey.backups.is_empty() || (lacking.is_empty() && survey.entries.contains(&File::AllEntered)) {
            return Ok(());
        }
        self.in_directory(directory::prepare).await?;
        self.enter(lacking).await?;
        self.enter([File::AllEntered]).await
    }
}
