//! Squaring the catalog with the disks' logs after a loss: logs that have no name, and names that have no log.
//!
//! A disk whose name a salvage has lost still has its log and its objects. Unlisted, it could be neither read nor
//! deleted, and neither the survey nor `kelpie check` would know that it was missing. A name with no log is what
//! is left of a disk whose deletion the catalog has lost, or whose keepers are all gone.

use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, stream};
use kelpie_catalog::{Fate, Listing};
use kelpie_epoch::View;
use kelpie_gateway::Settle;
use kelpie_node_api::{DiskSummary, Error, Parent, Refusal};
use kelpie_peers::{AnyWay, Call, Kind, policy};
use kelpie_types::{DiskId, NodeId};
use serde::{Deserialize, Serialize};

use crate::wiring::context::Context;

const NODES_AT_ONCE: usize = 64;
const FIND_TIMEOUT: Duration = Duration::from_secs(10);
const SILENCE: Duration = Duration::from_secs(2);
/// Only the catalog knew what a clone's parent and snapshot were called.
const UNKNOWN: &str = "unknown";

/// Asks a node for the disks whose logs it keeps, among the ids that one or another shard has in doubt.
#[derive(Clone, Serialize, Deserialize)]
struct FindNameless(Vec<Range<DiskId>>);

impl Call for FindNameless {
    const KIND: Kind = Kind::FindNameless;
    type Reply = Vec<DiskId>;
}

policy!(FindNameless => AnyWay { timeout: FIND_TIMEOUT, silence: SILENCE });

/// Finds the disks that the catalog and the logs disagree about.
pub(crate) struct Nameless {
    cx: Rc<Context>,
}

impl Nameless {
    pub fn new(cx: &Rc<Context>) -> Rc<Self> {
        let this = Rc::new(Self { cx: cx.clone() });
        cx.peers.serve(&this, Self::find_nameless);
        this
    }

    /// Says whether it is sure to have left none out.
    pub async fn list_all(&self, view: &View) -> bool {
        let Ok(ids) = self.cx.catalog.ids_in_doubt(self.cx.deadline()).await else { return false };
        if ids.is_empty() {
            return true;
        }
        let (disks, mut is_complete) = self.find_logs(view, ids).await;
        for disk in disks {
            is_complete &=
                matches!(self.relist(disk).await, Ok(()) | Err(Error::Refused(Refusal::NoSuchDisk)));
        }
        is_complete
    }

    /// The disks among `ids` whose logs some node keeps, and whether every member has answered.
    async fn find_logs(&self, view: &View, ids: Vec<Range<DiskId>>) -> (BTreeSet<DiskId>, bool) {
        let ask = |node| self.cx.peers.call(node, FindNameless(ids.clone()));
        let replies =
            stream::iter(&view.members).map(|member| ask(member.id)).buffer_unordered(NODES_AT_ONCE);
        let replies: Vec<_> = replies.collect().await;
        let is_complete = replies.iter().all(Result::is_ok);
        (replies.into_iter().flatten().flatten().collect(), is_complete)
    }

    /// Whether every member says that it lacks the disk's log.
    pub async fn is_log_gone(&self, disk: DiskId) -> bool {
        let view = self.cx.peers.view();
        let follows_a_loss = view.losses.is_grave() || view.losses.dismissed;
        if !follows_a_loss {
            return false;
        }
        // Twice, since the log may move from nodes that are asked late to nodes that were asked early.
        for _ in 0..2 {
            let (found, is_complete) = self.find_logs(&view, vec![disk..DiskId(disk.0 + 1)]).await;
            if !found.is_empty() || !is_complete {
                return false;
            }
        }
        self.cx.peers.view().number == view.number
    }

    /// With no log to say who has a hold on the disk, the catalog is searched for its clones.
    pub async fn delete_without_log(&self, name: &str, disk: DiskId) -> Result<(), Error> {
        // An earlier try of this command may be why the log is gone.
        if self.cx.catalog.fate(disk, self.cx.deadline()).await.map_err(|_| Error::Unavailable)? == Fate::Dead
        {
            return Err(Refusal::NoSuchDisk.into());
        }
        let clones = self.find_clones(disk).await.ok_or(Error::Unavailable)?;
        if let Some(clone) = clones.first() {
            let why = format!("{name} has lost its log, and its clone {} may still read from it", clone.name);
            return Err(Refusal::Unsafe { why }.into());
        }
        tracing::warn!(disk = name, "deleting a disk whose log no node has");
        self.cx.catalog.bury(disk, None, self.cx.deadline()).await.map_err(|_| Error::Unknown)
    }

    async fn find_nameless(self: Rc<Self>, _: NodeId, request: FindNameless) -> Vec<DiskId> {
        let in_use = |keeper: &kelpie_log::Keeper| {
            Vec::from_iter(keeper.disks().into_iter().filter(|&disk| !keeper.is_set_aside(disk.into())))
        };
        let mut disks = self.cx.keeper.read(in_use).await;
        disks.retain(|&disk| request.0.iter().any(|ids| kelpie_catalog::is_among(disk, ids)));
        disks
    }

    pub async fn relist(&self, disk: DiskId) -> Result<(), Error> {
        // A deleted one gets no name, but it needs an entry, or nobody would look after its log.
        let meta = self.cx.gateway.describe_log(disk, Settle::No, self.cx.deadline()).await?.meta;
        let parent = |parent: DiskId| Parent { id: parent.0, disk: UNKNOWN.into(), snapshot: UNKNOWN.into() };
        let summary = DiskSummary {
            name: String::new(),
            id: disk.0,
            size: meta.size,
            parent: meta.parent.map(parent),
            created: self.cx.rt().unix_time(),
            reserved_at: meta.reserved_at(),
            ..DiskSummary::default()
        };
        let (listing, digest) = kelpie_gateway::listing_of(&meta);
        // The entry is of no branch yet, so whatever the disk's writer sends must count as newer.
        let listing = Listing { as_of: Default::default(), ..listing };
        let relisted = self.cx.catalog.relist(summary, (listing, digest), self.cx.deadline()).await;
        relisted.map_err(|_| Error::Unavailable)?;
        if !meta.is_gone() {
            tracing::warn!(
                id = disk.0,
                "a disk's name was lost; it is now listed under one that begins `recovered-`"
            );
        }
        Ok(())
    }

    /// See [`kelpie_gateway::NodeServices::find_clones`].
    pub async fn find_clones(&self, parent: DiskId) -> Option<Vec<DiskSummary>> {
        self.list_all(&self.cx.peers.view()).await.then_some(())?;
        self.cx.catalog.clones(parent, self.cx.deadline()).await.ok()
    }
}
