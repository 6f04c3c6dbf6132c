//! Reading a snapshot. Its objects never change, so any node can, without the disk's writer.

use std::cell::Cell;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use kelpie_front::{IoError, Refusal};
use kelpie_inode::{Inode, Snapshot};
use kelpie_types::DiskId;

use crate::image::{Gathered, Mapped};
use crate::{Gateway, Settle};

const RETRY: Duration = Duration::from_millis(50);
/// How long the disk's writer gets to say whether the snapshot still exists.
const WRITER_PATIENCE: Duration = Duration::from_secs(1);

pub(crate) struct OpenSnapshot {
    disk: DiskId,
    snapshot: Snapshot,
    deleted: Cell<bool>,
}

impl OpenSnapshot {
    pub fn new(disk: DiskId, snapshot: Snapshot) -> Self {
        Self { disk, snapshot, deleted: Cell::new(false) }
    }

    pub fn size(&self) -> u64 {
        self.snapshot.size
    }

    pub async fn read(&self, gateway: &Gateway, blocks: Range<u64>) -> Result<Vec<Bytes>, IoError> {
        let attempt = async || {
            let mut gathered = Gathered::new(blocks.clone());
            gateway
                .gather(&Inode::stored(self.snapshot.root), &mut gathered)
                .await
                .map(|()| gathered.finish())
        };
        self.persist(gateway, attempt).await
    }

    pub async fn mapped(&self, gateway: &Gateway, blocks: Range<u64>) -> Result<Mapped, IoError> {
        let inode = Inode::stored(self.snapshot.root);
        self.persist(gateway, async || gateway.mapped(&inode, blocks.clone()).await).await
    }

    /// Tries `attempt` until it works, or the snapshot turns out to have been deleted.
    async fn persist<T, E>(
        &self,
        gateway: &Gateway,
        attempt: impl AsyncFn() -> Result<T, E>,
    ) -> Result<T, IoError> {
        while !self.deleted.get() {
            if let Ok(value) = attempt().await {
                return Ok(value);
            }
            self.deleted.set(Box::pin(self.is_deleted(gateway)).await);
            gateway.rt().sleep(RETRY).await;
        }
        Err(IoError::Fenced)
    }

    async fn is_deleted(&self, gateway: &Gateway) -> bool {
        match gateway.describe(self.disk, Settle::No, gateway.rt().now() + WRITER_PATIENCE).await {
            Ok(now) => !now.meta.snapshots.iter().any(|other| other.position == self.snapshot.position),
            Err(error) => error == Refusal::NoSuchDisk.into(),
        }
    }
}
