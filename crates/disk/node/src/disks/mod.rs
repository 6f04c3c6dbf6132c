//! The commands on disks: from names to ids, and on to whoever does the work.

mod chores;
mod create;
mod naming;

use std::rc::Rc;

use kelpie_gateway::Settle;
use kelpie_inode::{Action, Inode, MirrorChange, Sampling};
use kelpie_node_api::{
    DiskCommand, DiskDetails, DiskSummary, Error, Limits, Location, Refusal, SnapshotInfo, Ticket,
    check_name, check_size,
};
use kelpie_types::{BLOCK_SIZE, BLOCKS_PER_OBJECT, DiskId, ObjectId, Slot};

use crate::durability::nameless::Nameless;
use crate::health::usage::QUICK_WAIT;
use crate::wiring::context::Context;

/// Carries out the commands on disks. Their state is all in the catalog and in their logs.
pub(crate) struct Disks {
    cx: Rc<Context>,
    nameless: Rc<Nameless>,
}

impl Disks {
    pub fn new(cx: &Rc<Context>, nameless: &Rc<Nameless>) -> Rc<Self> {
        Rc::new(Self { cx: cx.clone(), nameless: nameless.clone() })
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
        let action = match command {
            DiskCommand::Create { size } => {
                return self
                    .settle_creation(name, ticket, self.create(name, size, ticket, prefix).await)
                    .await;
            }
            DiskCommand::Clone { parent, snapshot } => {
                let outcome = self.create_clone(name, &parent, &named(snapshot)?, ticket, prefix).await;
                return self.settle_creation(name, ticket, outcome).await;
            }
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
            DiskCommand::ForceDelete { with_snapshots } => {
                return self.cx.gateway.force_delete(disk?, ticket, with_snapshots, deadline).await;
            }
            DiskCommand::CreateSnapshot { snapshot } => {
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
                shared: bytes(allocation.inherited),
                attached_to: description.attached_to.map(|node| self.cx.peers.view().name_of(node)),
                reservation: meta.reservation_info(),
                snapshots: meta.visible_snapshots().count() as u64,
                limits: meta.limits,
                version: Some(meta.version()),
                mirror: meta.mirror_info(self.cx.rt().unix_time(), view.losses.serial),
                outage: meta.reservation_info().map_or(meta.guests.outage.into(), |held| held.outage),
            });
        }
    }

    pub async fn snapshots(&self, name: &str) -> Result<Vec<SnapshotInfo>, Error> {
        let deadline = self.cx.deadline();
        let disk = DiskId(self.cx.find_disk(name, deadline).await?.id);
        let meta = self.cx.gateway.describe(disk, Settle::No, deadline).await?.meta;
        let describe = |snapshot: &kelpie_inode::Snapshot| SnapshotInfo {
            name: snapshot.name.to_string(),
            size: snapshot.size,
            created: snapshot.created,
            clones: snapshot.holds.len() as u64,
            content_id: snapshot.content_id(),
            position: Some(snapshot.position.0),
        };
        Ok(meta.visible_snapshots().map(describe).collect())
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
