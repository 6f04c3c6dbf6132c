//! The two front-end traits: from names to ids, and on to whoever does the work.

use kelpie_env::Instant;
use kelpie_gateway::Settle;
use kelpie_inode::{Action, Inode, MirrorChange, Sampling};
use kelpie_node_api::{
    CheckOptions, CheckReport, ClusterCommand, Control, DiskCommand, DiskDetails, DiskFilter, DiskSummary,
    DiskUrl, DriveCommand, Error, Events, Exports, Grant, Grantee, KnownToken, Limits, LoadFilter, Loads,
    Location, NodeDrives, NodeMetrics, Refusal, Relay, RelayFault, ReservationCommand, ReservedExport,
    SnapshotInfo, Stakes, Status, Ticket, TokenList, TrafficSample, VolumeInfo, check_name, check_size,
    is_reserved, is_url,
};
use kelpie_types::{BLOCK_SIZE, BLOCKS_PER_OBJECT, DiskId, ObjectId, Slot};

use crate::admin::cluster::ids_to_give_up;
use crate::health::usage::QUICK_WAIT;
use crate::{Handle, Node};

/// A misspelt one is refused like any other, and isn't repeated in the refusal.
fn parse_reserved(export: &str) -> Result<ReservedExport, Refusal> {
    ReservedExport::parse(export).ok_or(Refusal::ExportEnded)
}

impl Node {
    pub(crate) async fn find(&self, name: &str, deadline: Instant) -> Result<DiskSummary, Error> {
        check_name(name)?;
        Ok(self.catalog.look_up(name, deadline).await?.ok_or(Refusal::NoSuchDisk)?)
    }

    /// The object that an inode has a block in, unless that is a hole.
    async fn object_with(&self, inode: &Inode, block: u64) -> Result<Option<ObjectId>, Error> {
        let (slot, index) = (Slot::of_block(block), (block % BLOCKS_PER_OBJECT as u64) as u16);
        let layers = inode.layers_of(&*self.gateway, slot).await.map_err(|_| Error::Unavailable)?;
        Ok(layers.iter().find(|layer| layer.blocks.contains(index)).map(|layer| layer.object))
    }
}

impl Control for Node {
    type Transfer = Handle;

    async fn url(&self, name: &str, node: Option<&str>) -> Result<DiskUrl, Error> {
        self.ask_for_url(name, node, None).await
    }

    async fn url_for(&self, name: &str, node: Option<&str>, to: Grantee) -> Result<DiskUrl, Error> {
        self.ask_for_url(name, node, Some(to)).await
    }

    async fn open_for(&self, name: &str, to: Grantee) -> Result<Handle, Error> {
        self.open_once(name, Some(to.into())).await
    }

    fn has_writing_guests(&self) -> bool {
        // No longer, or a backup would be slowed by the record of its own snapshot.
        const LATELY: std::time::Duration = std::time::Duration::from_millis(100);
        self.rt().now() < self.peers.last_append() + LATELY
    }

    async fn open_by_name(&self, name: &str) -> Result<Handle, Error> {
        self.open_once(name, None).await
    }

    async fn ticket(&self, disk: &str) -> Result<Ticket, Error> {
        self.issue_ticket(disk).await
    }

    async fn execute_for(
        &self,
        name: &str,
        command: DiskCommand,
        ticket: Ticket,
        prefix: Option<&str>,
    ) -> Result<(), Error> {
        check_name(name)?;
        ticket.check_is_for(name)?;
        let ticket = ticket.bound_to(&command);
        let (disk, deadline) = (ticket.disk.map(DiskId).ok_or(Refusal::NoSuchDisk), self.deadline());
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
            DiskCommand::Reconnect => return self.gateway.reconnect_clients(disk?, ticket, deadline).await,
            DiskCommand::Flatten => return self.gateway.flatten(disk?, ticket, deadline).await,
            DiskCommand::Resize { size } => check_size(size).map(|()| Action::Resize { size })?,
            DiskCommand::SetLimits { limits } => Action::SetLimits(Limits {
                iops: limits.iops.filter(|&rate| rate > 0),
                bytes_per_second: limits.bytes_per_second.filter(|&rate| rate > 0),
                ..limits
            }),
            DiskCommand::Delete { .. } | DiskCommand::ForceDelete { .. }
                if self.is_log_gone(disk.clone()?).await =>
            {
                return self.delete_without_log(name, disk?).await;
            }
            DiskCommand::Delete { with_snapshots } => Action::Delete { with_snapshots },
            DiskCommand::ForceDelete { with_snapshots } => {
                return self.gateway.force_delete(disk?, ticket, with_snapshots, deadline).await;
            }
            DiskCommand::CreateSnapshot { snapshot } => {
                Action::Snapshot { name: named(snapshot)?, created: self.rt().unix_time() }
            }
            DiskCommand::DeleteSnapshot { snapshot } => Action::DeleteSnapshot { name: named(snapshot)? },
            DiskCommand::Mirror(command) => {
                let change = MirrorChange::from(command);
                change.check_fields().map(|()| Action::Mirror(change))?
            }
            DiskCommand::Rollback { snapshot } => Action::Rollback { name: named(snapshot)? },
        };
        self.gateway.act(disk?, ticket.id, ticket.disk_seen, action, deadline).await
    }

    async fn reserve_for(
        &self,
        name: &str,
        command: ReservationCommand,
        ticket: Ticket,
        asker: Option<Grantee>,
    ) -> Result<Option<Grant>, Error> {
        let ticket = ticket.bound_to(&(name, &command));
        self.change_reservation(name, command, ticket, asker).await
    }

    fn is_receiving(&self, arrival: &kelpie_node_api::Arrival) -> bool {
        let first = self.sockets.listeners().ok().zip(arrival.disks.first());
        first.is_some_and(|(listeners, disk)| listeners.is_arriving(&arrival.domain, &disk.socket))
    }

    async fn receive(&self, arrival: kelpie_node_api::Arrival, asker: Option<Grantee>) -> Result<(), Error> {
        self.receive_domain(arrival, asker).await
    }

    async fn administer(&self, command: ClusterCommand, epoch_seen: u64) -> Result<(), Error> {
        self.change_cluster(command, epoch_seen).await
    }

    async fn create_token(&self, token: KnownToken, epoch_seen: u64) -> Result<(), Error> {
        self.order_token(token, epoch_seen).await
    }

    async fn revoke_token(&self, name: &str, epoch_seen: u64) -> Result<(), Error> {
        self.order_revocation(name, epoch_seen).await
    }

    async fn confirm_token(&self, name: &str, epoch_seen: u64) -> Result<(), Error> {
        self.end_suspension(name, epoch_seen).await
    }

    async fn refresh_tokens(&self) -> Result<u64, Error> {
        self.check_tokens().await.map(|()| self.peers.view().number)
    }

    async fn tokens_after(&self, epoch: Option<u64>) -> TokenList {
        self.next_tokens(epoch).await
    }

    async fn stakes(&self, nodes: &[String]) -> Result<Stakes, Error> {
        let view = self.peers.view();
        Ok(self.work_out_stakes(&view, &ids_to_give_up(&view, nodes)?).await)
    }

    async fn drives(&self, node: &str) -> Result<NodeDrives, Error> {
        self.ask_for_drives(node).await
    }

    async fn change_drive(&self, node: &str, command: DriveCommand) -> Result<(), Error> {
        self.send_drive_command(node, command).await
    }

    async fn disks(&self) -> Result<Vec<DiskSummary>, Error> {
        self.catalog.list(self.deadline()).await.map_err(|_| Error::Unavailable)
    }

    async fn find_disks(&self, filter: &DiskFilter) -> Result<Vec<DiskSummary>, Error> {
        self.list_with_usage(filter).await
    }

    async fn disk(&self, name: &str) -> Result<DiskDetails, Error> {
        let deadline = self.deadline();
        let summary = self.find(name, deadline).await?;
        loop {
            let description = self.gateway.describe(DiskId(summary.id), Settle::IfPossible, deadline).await?;
            let meta = &description.meta;
            // A newer checkpoint may have freed the root.
            let Ok(allocation) = meta.inode.allocation(&*self.gateway, meta.disk).await else { continue };
            let bytes = |blocks: i64| (blocks as u64).saturating_mul(BLOCK_SIZE as u64).min(meta.size);
            let usage = self
                .rt()
                .timeout(QUICK_WAIT, self.gateway.usage(&description.clone().stored(), Sampling::USUAL))
                .await;
            let view = self.peers.view();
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
                attached_to: description.attached_to.map(|node| self.peers.view().name_of(node)),
                reservation: meta.reservation_info(),
                snapshots: meta.visible_snapshots().count() as u64,
                limits: meta.limits,
                version: Some(meta.version()),
                mirror: meta.mirror_info(self.rt().unix_time(), view.losses.serial),
                outage: meta.reservation_info().map_or(meta.guests.outage.into(), |held| held.outage),
            });
        }
    }

    async fn snapshots(&self, name: &str) -> Result<Vec<SnapshotInfo>, Error> {
        let deadline = self.deadline();
        let disk = DiskId(self.find(name, deadline).await?.id);
        let meta = self.gateway.describe(disk, Settle::No, deadline).await?.meta;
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

    async fn locate(&self, name: &str, offset: u64) -> Result<Location, Error> {
        let deadline = self.deadline();
        let summary = self.find(name, deadline).await?;
        if offset >= summary.size {
            return Err(Refusal::PastTheEnd { size: summary.size }.into());
        }
        let disk = DiskId(summary.id);
        let block = offset / BLOCK_SIZE as u64;
        let mut object = ObjectId::first_in(disk, Slot::of_block(block));
        // A block that a clone hasn't written is with its ancestor's holders.
        if summary.parent.is_some() {
            let inode = self.gateway.describe(disk, Settle::IfPossible, deadline).await?.meta.inode;
            object = self.object_with(&inode, block).await?.unwrap_or(object);
        }
        let keepers = self.logs.keepers(disk.into()).await.map_err(|_| Error::Unavailable)?;
        let view = self.peers.view();
        let names = |nodes: kelpie_epoch::Nodes| nodes.into_iter().map(|node| view.name_of(node)).collect();
        Ok(Location { holders: names(view.holders(object.partition())), log_keepers: names(keepers) })
    }

    async fn status(&self) -> Status {
        self.settled_status().await
    }

    async fn check_disk(&self, name: &str, options: CheckOptions) -> Result<CheckReport, Error> {
        self.check_copies(name, DiskId(self.find(name, self.deadline()).await?.id), options).await
    }

    async fn check_leaks(&self, repair: bool) -> Result<CheckReport, Error> {
        Ok(self.check_all_for_leaks(repair).await)
    }

    async fn loads(&self, disk: Option<&str>, filter: &LoadFilter) -> Result<Loads, Error> {
        self.gather_loads(disk, filter).await
    }

    async fn events(&self) -> Events {
        self.gather_events().await
    }

    async fn traffic_history(&self, node: Option<&str>) -> Result<Vec<TrafficSample>, Error> {
        self.gather_traffic(node).await
    }

    async fn metrics(&self) -> NodeMetrics {
        self.own_metrics().await
    }
}

impl Node {
    async fn open_reserved(&self, export: ReservedExport, relay: Option<Relay>) -> Result<Handle, Error> {
        let deadline = self.deadline();
        let listed = self.rt().deadline(deadline, self.membership.until_listed_here()).await;
        listed.map_err(|_| Error::Unavailable)?;
        self.shards
            .open(export.disk, async move |shard| shard.open_reserved(export, relay, deadline).await)
            .await
    }
}

impl Exports for Node {
    type Volume = Handle;

    async fn describe(&self, export: &str) -> Result<VolumeInfo, Error> {
        if is_url(export) {
            return self.describe_url(export).await;
        }
        if let Some(snapshot) = self.snapshot_of_socket(export) {
            return self.gateway.describe_url(&*snapshot?, self.deadline()).await;
        }
        if is_reserved(export) {
            return self.gateway.describe_reserved(parse_reserved(export)?, self.deadline()).await;
        }
        Err(Refusal::BareName.into())
    }

    async fn comparable_snapshots(&self, export: &str) -> Result<Vec<String>, Error> {
        if is_url(export) { self.snapshots_beside_url(export).await } else { Ok(Vec::new()) }
    }

    async fn open(&self, export: &str) -> Result<Handle, Error> {
        if is_url(export) {
            return self.open_url(export).await;
        }
        if let Some(snapshot) = self.snapshot_of_socket(export) {
            return self.open_resolved(snapshot?, self.deadline()).await;
        }
        if is_reserved(export) {
            return self.open_reserved(parse_reserved(export)?, None).await;
        }
        Err(Refusal::BareName.into())
    }

    async fn open_for_relay(&self, export: &str, relay: Relay) -> Result<Handle, Error> {
        if !is_reserved(export) || kelpie_node_api::is_snapshot(export) {
            return self.open(export).await;
        }
        self.open_reserved(parse_reserved(export)?, Some(relay)).await
    }

    async fn report_relay(&self, export: &str, relay: u64, fault: RelayFault) -> Result<(), Error> {
        self.gateway.report_relay(parse_reserved(export)?, relay, fault, self.deadline()).await
    }
}
