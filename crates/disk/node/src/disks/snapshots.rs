//! Listing snapshots: one disk's, or any that have some labels.

use futures::{StreamExt, stream};
use kelpie_env::Instant;
use kelpie_inode::Snapshot;
use kelpie_node_api::{Error, FoundSnapshot, Refusal, SnapshotFilter, SnapshotInfo};
use kelpie_types::DiskId;

use super::Disks;

const DISKS_AT_ONCE: usize = 16;

impl Disks {
    pub async fn snapshots(&self, name: &str) -> Result<Vec<SnapshotInfo>, Error> {
        let deadline = self.cx.deadline();
        self.snapshots_of(DiskId(self.cx.find_disk(name, deadline).await?.id), deadline).await
    }

    async fn snapshots_of(&self, disk: DiskId, deadline: Instant) -> Result<Vec<SnapshotInfo>, Error> {
        let meta = self.cx.gateway.describe_snapshots(disk, |_| false, deadline).await?.meta;
        Ok(meta.visible_snapshots().map(Snapshot::info).collect())
    }

    /// The catalog says which disks are worth asking, and their own logs answer.
    pub async fn find_snapshots(&self, filter: &SnapshotFilter) -> Result<Vec<FoundSnapshot>, Error> {
        filter.check()?;
        // A node that has yet to hear of the upgrade can't tell that there are none.
        self.check_can_provision()?;
        let deadline = self.cx.deadline();
        let disks =
            self.cx.catalog.may_have_snapshots(filter, deadline).await.map_err(|_| Error::Unavailable)?;
        let ask = async |(name, disk): (String, DiskId)| match self.snapshots_of(disk, deadline).await {
            Ok(snapshots) => Ok(filter.select(&name, disk.0, snapshots)),
            Err(Error::Refused(Refusal::NoSuchDisk)) => Ok(Vec::new()),
            Err(Error::Refused(Refusal::Stopped { cause })) => Err(Error::from(Refusal::NotReady {
                why: format!("{name} may have such a snapshot, and is stopped, because {cause}"),
            })),
            Err(error) => Err(error),
        };
        let (mut answers, mut page) = (stream::iter(disks).map(ask).buffered(DISKS_AT_ONCE), Vec::new());
        while page.len() < filter.page_size()
            && let Some(found) = answers.next().await
        {
            page.extend(found?);
        }
        page.truncate(filter.page_size());
        Ok(page)
    }
}
