//! Reading a snapshot. Its objects never change, so any node can, without the disk's writer.
//!
//! One that has found no room in objects yet is read through that writer.

use std::cell::Cell;
use std::ops::Range;

use bytes::Bytes;
use kelpie_inode::{Inode, Snapshot};
use kelpie_node_api::{IoError, Refusal};
use kelpie_types::{BLOCK_SIZE, DiskId, ObjectId};

use crate::commands::readers::Lease;
use crate::io::gathered::Gathered;
use crate::io::image::Mapped;
use crate::io::tail_snapshot::{ReadSnapshot, SnapshotReply, Wanted};
use crate::{Gateway, Settle, timeouts};

pub(crate) struct OpenSnapshot {
    disk: DiskId,
    snapshot: Box<Snapshot>,
    /// Its root, once it is in objects. Until then a branch may give it another.
    stored: Cell<Option<Option<ObjectId>>>,
    deleted: Cell<bool>,
    _lease: Option<Lease>,
}

impl OpenSnapshot {
    pub fn new(disk: DiskId, snapshot: Snapshot, is_stored: bool, lease: Option<Lease>) -> Self {
        Self {
            disk,
            stored: Cell::new(is_stored.then_some(snapshot.root)),
            snapshot: snapshot.into(),
            deleted: Cell::new(false),
            _lease: lease,
        }
    }

    /// The factor spreads disks' ids so far apart that no log's positions reach from one to the next. The time tells
    /// it from a snapshot that a branch has undone.
    pub fn id(&self) -> u64 {
        (self.disk.0 ^ self.snapshot.created.rotate_left(32))
            .wrapping_mul(0x9e37_79b9_7f4a_7c15)
            .wrapping_add(self.id_in_disk())
    }

    pub fn id_in_disk(&self) -> u64 {
        self.snapshot.id()
    }

    fn inode(&self) -> Option<Inode> {
        self.stored.get().map(Inode::stored)
    }

    pub fn size(&self) -> u64 {
        self.snapshot.size
    }

    pub async fn read(&self, gateway: &Gateway, blocks: Range<u64>) -> Result<Vec<Bytes>, IoError> {
        let attempt = async || {
            let (mut parts, mut rest) = (Vec::new(), blocks.clone());
            while self.stored.get().is_none() && !rest.is_empty() {
                if let SnapshotReply::Bytes(more) =
                    Box::pin(self.ask_writer(gateway, &rest, Wanted::Bytes)).await?
                {
                    rest.start += more.len() as u64;
                    parts.extend(more);
                }
            }
            let (is_all_read, mut gathered) = (rest.is_empty(), Gathered::new(rest));
            if !is_all_read {
                gateway.gather(&self.inode()?, &mut gathered).await.ok()?;
            }
            parts.extend(gathered.finish());
            Some(parts)
        };
        self.persist(gateway, attempt).await
    }

    pub async fn mapped(&self, gateway: &Gateway, blocks: Range<u64>) -> Result<Mapped, IoError> {
        let attempt = async || {
            if blocks.is_empty() {
                return Some(Mapped { stretches: Vec::new(), end: blocks.end });
            }
            if self.stored.get().is_none()
                && let SnapshotReply::Extents(mapped) =
                    self.ask_writer(gateway, &blocks, Wanted::Extents).await?
            {
                return Some(mapped);
            }
            gateway.mapped(&self.inode()?, blocks.clone()).await.ok()
        };
        self.persist(gateway, attempt).await
    }

    /// Gives what is `wanted` of the first of `blocks`, or else says that the snapshot is stored.
    async fn ask_writer(
        &self,
        gateway: &Gateway,
        blocks: &Range<u64>,
        wanted: Wanted,
    ) -> Option<SnapshotReply> {
        let blocks = blocks.start..blocks.end.min(blocks.start + wanted.blocks_max());
        let Snapshot { position, created, .. } = *self.snapshot;
        let request = ReadSnapshot { disk: self.disk, position, created, blocks, wanted };
        let deadline = gateway.rt().now() + timeouts::SNAPSHOT_READ;
        let reply = gateway.logs.call_owner(self.disk.into(), &request, deadline).await.ok()?;
        match (&reply, wanted) {
            (SnapshotReply::Stored(root), _) => self.stored.set(Some(*root)),
            (SnapshotReply::Bytes(parts), Wanted::Bytes)
                if parts.len() == request.blocks.count() && parts.iter().all(|it| it.len() == BLOCK_SIZE) => {
            }
            (SnapshotReply::Extents(_), Wanted::Extents) => {}
            _ => return None,
        }
        Some(reply)
    }

    /// Tries `attempt` until it works, or the snapshot turns out to have been deleted.
    async fn persist<T>(
        &self,
        gateway: &Gateway,
        attempt: impl AsyncFn() -> Option<T>,
    ) -> Result<T, IoError> {
        while !self.deleted.get() {
            if let Some(value) = attempt().await {
                return Ok(value);
            }
            self.deleted.set(Box::pin(self.is_deleted(gateway)).await);
            gateway.rt().sleep(timeouts::SNAPSHOT_RETRY).await;
        }
        Err(IoError::Fenced)
    }

    async fn is_deleted(&self, gateway: &Gateway) -> bool {
        match gateway.describe(self.disk, Settle::No, gateway.rt().now() + timeouts::SNAPSHOT_DESCRIBE).await
        {
            Ok(now) => {
                let found = now.meta.snapshot_taken(self.snapshot.position, self.snapshot.created);
                // A salvage has lost the checkpoint that stored it.
                if found.map(|it| it.root) != self.stored.get() {
                    self.stored.set(None);
                }
                // One that lives on for its clones keeps only what they read.
                found.is_none_or(|it| it.is_hidden())
            }
            Err(error) => error == Refusal::NoSuchDisk.into(),
        }
    }
}
