//! Finding the disks whose names a salvage of the catalog has lost, and listing them again.
//!
//! Such a disk still has its log and its objects. Unlisted, it could be neither read nor deleted, and
//! neither the survey nor `kelpie check` would know that it was missing.

use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, stream};
use kelpie_epoch::{State, View};
use kelpie_front::{DiskSummary, Error, Parent, Refusal};
use kelpie_gateway::Settle;
use kelpie_peers::{Call, Kind};
use kelpie_types::{DiskId, NodeId};
use serde::{Deserialize, Serialize};

use crate::Node;

const NODES_AT_ONCE: usize = 64;
const PATIENCE: Duration = Duration::from_secs(10);
const SILENCE: Duration = Duration::from_secs(2);
/// Only the catalog knew what a clone's parent and snapshot were called.
const UNKNOWN: &str = "unknown";

/// Asks a node for the disks whose logs it keeps, among the ids that one or another shard has in doubt.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FindNameless(Vec<Range<DiskId>>);

impl Call for FindNameless {
    const KIND: Kind = Kind::FindNameless;
    type Reply = Vec<DiskId>;
}

impl Node {
    /// Says whether it is sure to have left none out.
    pub(crate) async fn list_nameless_disks(&self, view: &View) -> bool {
        let Ok(ids) = self.catalog.ids_in_doubt(self.deadline()).await else { return false };
        if ids.is_empty() {
            return true;
        }
        let up = view.members.iter().filter(|member| member.state == State::Up);
        let ask = |node| self.peers.call_by_any_way(node, FindNameless(ids.clone()), PATIENCE, SILENCE);
        let replies = stream::iter(up).map(|member| ask(member.id)).buffer_unordered(NODES_AT_ONCE);
        let replies: Vec<_> = replies.collect().await;
        let mut is_complete = replies.iter().all(Result::is_ok);
        for disk in replies.into_iter().flatten().flatten().collect::<BTreeSet<_>>() {
            is_complete &=
                matches!(self.relist(disk).await, Ok(()) | Err(Error::Refused(Refusal::NoSuchDisk)));
        }
        is_complete
    }

    pub(crate) async fn find_nameless(self: Rc<Self>, _: NodeId, request: FindNameless) -> Vec<DiskId> {
        let mut disks = self.keeper.disks();
        disks.retain(|&disk| request.0.iter().any(|ids| kelpie_catalog::is_among(disk, ids)));
        disks
    }

    async fn relist(&self, disk: DiskId) -> Result<(), Error> {
        let meta = self.gateway.describe(disk, Settle::No, self.deadline()).await?.meta;
        let parent = |parent: DiskId| Parent { id: parent.0, disk: UNKNOWN.into(), snapshot: UNKNOWN.into() };
        let summary = DiskSummary {
            name: String::new(),
            id: disk.0,
            size: meta.size,
            cache: meta.cache,
            parent: meta.parent.map(parent),
            created: self.rt().unix_time(),
            reserved_at: meta.reserved_at(),
        };
        let relisted = self.catalog.relist(summary, !meta.inherits, self.deadline()).await;
        relisted.map_err(|_| Error::Unavailable)?;
        tracing::warn!(
            id = disk.0,
            "a disk's name was lost; it is now listed under one that begins `recovered-`"
        );
        Ok(())
    }
}
