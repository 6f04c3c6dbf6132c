//! Reading a snapshot that no checkpoint covers yet. That checkpoint needs room, so reads can't wait for it.
//!
//! Only the disk's writer has the tail, so it makes them, as it would after a rollback to that snapshot. What they
//! show is committed and never changes, so they need no confirming.

use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use kelpie_env::Lane;
use kelpie_inode::{Inode, Meta, Step};
use kelpie_peers::{Call, Handling, Kind};
use kelpie_types::{BLOCK_SIZE, DiskId, LogId, NodeId, ObjectId, Position};
use serde::{Deserialize, Serialize};

use crate::Gateway;
use crate::io::gathered::Gathered;
use crate::io::image::Mapped;
use crate::io::order::overlap;
use crate::session::Session;
use crate::state::dirty::{DirtyMap, Run, overlay};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ReadSnapshot {
    pub disk: DiskId,
    pub position: Position,
    /// Another branch may have had a snapshot at that position.
    pub created: u64,
    pub blocks: Range<u64>,
    pub wanted: Wanted,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Wanted {
    Bytes,
    Extents,
}

impl Wanted {
    /// How many blocks one call may ask about.
    pub fn blocks_max(self) -> u64 {
        match self {
            Self::Bytes => 256,
            Self::Extents => 1 << 14,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum SnapshotReply {
    Bytes(Vec<Bytes>),
    Extents(Mapped),
    /// It is in objects by now, under this root.
    Stored(Option<ObjectId>),
    /// It has been deleted, or can't be read just now.
    Failed,
}

impl Call for ReadSnapshot {
    const KIND: Kind = Kind::ReadSnapshot;
    /// It may take a log over.
    const HANDLING: Handling = Handling::Long;
    /// `None` sends the caller to look for the writer again.
    type Reply = Option<SnapshotReply>;

    fn lane(&self) -> Lane {
        Lane::Guest
    }

    fn is_well_formed(&self) -> bool {
        !self.blocks.is_empty() && self.blocks.end - self.blocks.start <= self.wanted.blocks_max()
    }
}

impl Gateway {
    pub(crate) async fn read_snapshot_for(
        self: Rc<Self>,
        _: NodeId,
        request: ReadSnapshot,
    ) -> Option<SnapshotReply> {
        let session = self.disk(LogId::from(request.disk).disk()?).acquire().await.ok()?;
        session.last_use.set(self.rt().now());
        let reply = session.while_writer(session.read_snapshot(&self, &request)).await.ok()?;
        if reply.is_none() {
            // A later writer may have freed what this session still names. Then this ends the session.
            drop(session.writer.confirm());
        }
        Some(reply.unwrap_or(SnapshotReply::Failed))
    }
}

impl Session {
    async fn read_snapshot(&self, gateway: &Gateway, request: &ReadSnapshot) -> Option<SnapshotReply> {
        let &ReadSnapshot { position, created, ref blocks, wanted, .. } = request;
        let find = |meta: &Meta| meta.snapshot_taken(position, created).map(|it| (it.root, it.size));
        if let Some((root, _)) = find(&self.base().meta) {
            return Some(SnapshotReply::Stored(root));
        }
        let end = find(&self.head())?.1.div_ceil(BLOCK_SIZE as u64);
        if blocks.end > end || position > self.writer.committed() {
            return None;
        }
        let (inode, steps) = self.image_at(position, blocks);
        let mut dirty = DirtyMap::default();
        for run in steps.iter().filter_map(Run::of) {
            dirty.insert(run.part(run.blocks.start.max(blocks.start)..run.blocks.end.min(blocks.end)));
        }
        if wanted == Wanted::Extents {
            let Mapped { stretches, end } = gateway.mapped(&inode, blocks.clone()).await.ok()?;
            let runs: Vec<_> = dirty.within(blocks.start..end).collect();
            return Some(SnapshotReply::Extents(Mapped { stretches: overlay(&runs, stretches), end }));
        }
        let mut gathered = Gathered::new(blocks.clone());
        for run in self.fetch_absent(gateway, dirty.within(blocks.clone()).collect()).await? {
            gathered.fill(run.blocks, run.bytes);
        }
        gateway.gather(&inode, &mut gathered).await.ok()?;
        // The reply has a part for each block.
        let parts = gathered.finish();
        let blocks = parts.iter().flat_map(|part| part.chunks(BLOCK_SIZE).map(|block| part.slice_ref(block)));
        Some(SnapshotReply::Bytes(blocks.collect()))
    }

    /// What `blocks` were made of at a position in the tail: a stored inode, and the records that lie over it.
    fn image_at(&self, position: Position, blocks: &Range<u64>) -> (Inode, Vec<Step>) {
        let state = self.state();
        let lineage = state.tail().lineage(position);
        let touches = |step: &&Step| step.blocks().is_some_and(|it| !it.is_empty() && overlap(&it, blocks));
        let steps = lineage.steps(state.tail().steps()).filter(touches).cloned().collect();
        (lineage.inode.unwrap_or_else(|| state.base().meta.inode.clone()), steps)
    }
}
