//! Measuring a disk from a committed checkpoint, on any node, without disturbing its writer.

use kelpie_inode::{Comparer, Meta, Sampling, Undecided, orphaned_blocks, snapshot_blocks};
use kelpie_node_api::DiskUsage;
use kelpie_types::{BlockMask, DiskId};

use crate::Gateway;
use crate::io::image::BLOCK;

impl Comparer for Gateway {
    async fn unchanged(&self, Undecided { object, earlier, later, blocks }: &Undecided) -> BlockMask {
        self.objects.unchanged(*object, *earlier, *later, blocks).await
    }

    async fn checkpoint(&self, disk: DiskId) -> Option<Meta> {
        Some(self.committed_checkpoint(disk).await?.0)
    }

    fn random(&self) -> u64 {
        self.rt().random()
    }
}

impl Gateway {
    /// `None` if a relative or a page can't be read, as when a newer checkpoint has freed that.
    pub async fn usage(&self, meta: &Meta, sampling: Sampling) -> Option<DiskUsage> {
        let allocation = meta.inode.allocation(self, meta.disk).await.ok()?;
        let (kept, is_exact) = snapshot_blocks(meta, self, sampling).await.ok()?;
        let orphans = orphaned_blocks(meta, self, sampling).await?;
        let shared = allocation.inherited.saturating_sub_unsigned(orphans.live).max(0);
        // A disk may end within its last block. Any blocks beyond that, which a mirror of 0.4.0 could keep, are billed.
        let bytes = |blocks: i64| match blocks.max(0) as u64 {
            blocks if blocks == meta.size.div_ceil(BLOCK) => meta.size,
            blocks => blocks.saturating_mul(BLOCK),
        };
        Some(DiskUsage {
            own_bytes: bytes(allocation.mapped.saturating_sub(shared)),
            shared_bytes: bytes(shared),
            snapshot_bytes: kept.saturating_add(orphans.in_snapshots).saturating_mul(BLOCK),
            snapshots: meta.visible_snapshots().count() as u64,
            is_exact: is_exact && !orphans.is_estimate,
            measured: self.rt().unix_time(),
        })
    }
}
