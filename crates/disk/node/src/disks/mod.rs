//! The commands on disks: from names to ids, and on to whoever does the work.

mod chores;
mod create;
mod groups;
mod naming;
mod schedules;
mod snapshots;
mod trash;

use std::rc::Rc;

use kelpie_epoch::Feature;
use kelpie_gateway::Settle;
use kelpie_inode::{Action, Inode, MirrorChange, Sampling};
use kelpie_node_api::{
    DiskCommand, DiskDetails, DiskSummary, Error, Labels, Limits, Location, Refusal, Ticket, Trash,
    check_name, check_new_labels, check_size,
};
use kelpie_types::{BLOCK_SIZE, BLOCKS_PER_OBJECT, DiskId, ObjectId, Slot};

use self::create::Order;
use self::groups::GroupCounts;
use self::trash::TrashTimer;
use crate::durability::nameless::Nameless;
use crate::health::usage::QUICK_WAIT;
use crate::wiring::context::Context;

/// Carries out the commands on disks. Their state is all in the catalog and in their logs.
pub(crate) struct Disks {
    cx: Rc<Context>,
    nameless: Rc<Nameless>,
    pub groups: GroupCounts,
    trash: Rc<TrashTimer>,
}

impl Disks {
    pub fn new(cx: &Rc<Context>, nameless: &Rc<Nameless>) -> Rc<Self> {
        Rc::new(Self {
            cx: cx.clone(),
            nameless: nameless.clone(),
            groups: GroupCounts::default(),
            trash: TrashTimer::new(cx),
        })
    }

    pub async fn execute(
        &self,
        name: &str,
        command: DiskCommand,
        ticket: Ticket,
        prefix: Option<&str>,
    ) -> Result<(), Error> {
        check_name(name)?;
        ticket.check_is_for(name)?;
        let ticket = ticket.bound_to(&command);
        let (disk, deadline) = (ticket.disk.map(DiskId).ok_or(Refusal::NoSuchDisk), self.cx.deadline());
        let named = |snapshot: String| check_name(&snapshot).map(|()| snapshot);
        let create = |source, size, labels| {
            Box::pin(self.create(Order { name, source, size, labels, ticket, prefix }))
        };
        let action = match command {
            DiskCommand::Create { size } => return create(None, Some(size), Labels::new()).await,
            DiskCommand::Clone { parent, snapshot } => {
                let source = format!("{}@{}", named(parent)?, named(snapshot)?);
                return create(Some(source), None, Labels::new()).await;
            }
            // A driver's repeat must learn that its disk is there, though the source has gone since.
            DiskCommand::Provision { .. } if disk.is_ok() => return Err(Refusal::NameTaken.into()),
            DiskCommand::Provision { from, size, labels } => return create(from, size, labels).await,
            DiskCommand::Rename { to } => return self.rename(disk?, name, &to, ticket, prefix).await,
            DiskCommand::Label { labels } => return self.label(disk?, labels, ticket, prefix).await,
            DiskCommand::Reconnect => {
                return self.cx.gateway.reconnect_clients(disk?, ticket, deadline).await;
            }
            DiskCommand::Flatten => return self.cx.gateway.flatten(disk?, ticket, deadline).await,
            DiskCommand::Resize { size } => check_size(size).map(|()| Action::Resize { size })?,
            DiskCommand::SetLimits { limits } => Action::SetLimits(Limits {
                iops: limits.iops.filter(|&rate| rate > 0),
                bytes_per_second: limits.bytes_per_second.filter(|&rate| rate > 0),
                ..limits
            }),
            DiskCommand::Delete { .. } | DiskCommand::ForceDelete { .. }
                if self.nameless.is_log_gone(disk.clone()?).await =>
            {
                return self.nameless.delete_without_log(name, disk?).await;
            }
            DiskCommand::Delete { with_snapshots } => Action::Delete { with_snapshots },
            DiskCommand::DeleteKeepingSnapshots => {
                self.check_can_provision().map(|()| Action::DeleteKeepingSnapshots)?
            }
            DiskCommand::Protect { on } => {
                self.check_allows(Feature::WayBack).map(|()| Action::Protect { on })?
            }
            DiskCommand::Trash { seconds, snapshots } => {
                self.check_allows(Feature::WayBack)?;
                let (id, deleted_at) = (ticket.id, self.cx.rt().unix_time());
                Action::Trash(Box::new(Trash { id, name: name.into(), deleted_at, seconds, snapshots }))
            }
            DiskCommand::Undelete => self.check_allows(Feature::WayBack).map(|()| Action::Undelete)?,
            DiskCommand::DeleteOwnSnapshot { snapshot } => {
                self.check_allows(Feature::WayBack)?;
                return self.cx.gateway.delete_own_snapshot(disk?, ticket, named(snapshot)?, deadline).await;
            }
            DiskCommand::ForceDelete { with_snapshots } => {
                return self.cx.gateway.force_delete(disk?, ticket, with_snapshots, deadline).await;
            }
            DiskCommand::CreateLabelledSnapshot { snapshot, labels } if !labels.is_empty() => {
                check_new_labels(&labels).and(self.check_can_provision())?;
                Action::LabelledSnapshot { name: named(snapshot)?, created: self.cx.rt().unix_time(), labels }
            }
            DiskCommand::CreateSnapshot { snapshot }
            | DiskCommand::CreateLabelledSnapshot { snapshot, .. } => {
                Action::Snapshot { name: named(snapshot)?, created: self.cx.rt().unix_time() }
            }
            DiskCommand::DeleteSnapshot { snapshot } => Action::DeleteSnapshot { name: named(snapshot)? },
            DiskCommand::Mirror(command) => {
                let change = MirrorChange::from(command);
                change.check_fields().map(|()| Action::Mirror(change))?
            }
            DiskCommand::Rollback { snapshot } => Action::Rollback { name: named(snapshot)? },
        };
        self.cx.gateway.act(disk?, ticket.id, ticket.disk_seen, action, deadline).await
    }

    fn check_can_provision(&self) -> Result<(), Refusal> {
        self.check_allows(Feature::Provisioning)
    }

    fn check_allows(&self, feature: Feature) -> Result<(), Refusal> {
        let why = "it needs format 12; run `kelpie cluster upgrade` once every node has this release";
        let is_allowed = self.cx.peers.view().allows(feature);
        if is_allowed { Ok(()) } else { Err(Refusal::NotReady { why: why.into() }) }
    }

    pub async fn list(&self) -> Result<Vec<DiskSummary>, Error> {
        self.cx.catalog.list(self.cx.deadline()).await.map_err(|_| Error::Unavailable)
    }

    pub async fn describe(&self, name: &str) -> Result<DiskDetails, Error> {
        let deadline = self.cx.deadline();
        let summary = self.cx.find_disk(name, deadline).await?;
        loop {
            let description =
                self.cx.gateway.describe(DiskId(summary.id), Settle::IfPossible, deadline).await?;
            let meta = &description.meta;
            // A newer checkpoint may have freed the root.
            let Ok(allocation) = meta.inode.allocation(&*self.cx.gateway, meta.disk).await else { continue };
            let bytes = |blocks: i64| (blocks as u64).saturating_mul(BLOCK_SIZE as u64).min(meta.size);
            let usage = self
                .cx
                .rt()
                .timeout(QUICK_WAIT, self.cx.gateway.usage(&description.clone().stored(), Sampling::USUAL))
                .await;
            let view = self.cx.peers.view();
            return Ok(DiskDetails {
                snapshot_bytes: usage.ok().flatten().map(|usage| usage.snapshot_bytes),
                labels: summary.labels,
                name: summary.name,
                id: summary.id,
                cluster_id: Some(view.cluster.to_string()),
                history_id: Some(format!("{}-{:x}-{:x}", view.cluster, summary.id, meta.branch().0)),
                size: meta.size,
                parent: summary.parent.filter(|_| meta.inherits),
                allocated: bytes(allocation.mapped),
                is_allocated_current: description.pending <= description.settled,
                shared: bytes(allocation.inherited),
                attached_to: description.attached_to.map(|node| self.cx.peers.view().name_of(node)),
                reservation: meta.reservation_info(),
                snapshots: meta.visible_snapshots().count() as u64,
                limits: meta.limits,
                deleted: meta.is_deleted() || meta.trash().is_some(),
                protected: meta.is_protected(),
                version: Some(meta.version()),
                mirror: meta.mirror_info(self.cx.rt().unix_time(), view.losses.serial),
                outage: meta.reservation_info().map_or(meta.guests.outage.into(), |held| held.outage),
            });
        }
    }

    pub async fn locate(&self, name: &str, offset: u64) -> Result<Location, Error> {
        let deadline = self.cx.deadline();
        let summary = self.cx.find_disk(name, deadline).await?;
        if offset >= summary.size {
            return Err(Refusal::PastTheEnd { size: summary.size }.into());
        }
        let disk = DiskId(summary.id);
        let block = offset / BLOCK_SIZE as u64;
        let mut object = ObjectId::first_in(disk, Slot::of_block(block));
        // A block that a clone hasn't written is with its ancestor's holders.
        if summary.parent.is_some() {
            let inode = self.cx.gateway.describe(disk, Settle::IfPossible, deadline).await?.meta.inode;
            object = self.object_with(&inode, block).await?.unwrap_or(object);
        }
        let keepers = self.cx.logs.keepers(disk.into()).await.map_err(|_| Error::Unavailable)?;
        let view = self.cx.peers.view();
        let names = |nodes: kelpie_epoch::Nodes| nodes.into_iter().map(|node| view.name_of(node)).collect();
        Ok(Location { holders: names(view.holders(object.partition())), log_keepers: names(keepers) })
    }

    /// The object that an inode has a block in, unless that is a hole.
    async fn object_with(&self, inode: &Inode, block: u64) -> Result<Option<ObjectId>, Error> {
        let (slot, index) = (Slot::of_block(block), (block % BLOCKS_PER_OBJECT as u64) as u16);
        let layers = inode.layers_of(&*self.cx.gateway, slot).await.map_err(|_| Error::Unavailable)?;
        Ok(layers.iter().find(|layer| layer.blocks.contains(index)).map(|layer| layer.object))
    }
}
