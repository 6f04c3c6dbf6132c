//! The two front-end traits, whose calls each go to the part that does the work.

use kelpie_node_api::{
    CheckOptions, CheckReport, ClusterCommand, Control, DiskCommand, DiskDetails, DiskFilter, DiskSummary,
    DiskUrl, DriveCommand, Error, Events, Exports, FoundSnapshot, Grant, Grantee, KnownToken, LoadFilter,
    Loads, Location, NodeDrives, NodeMetrics, Refusal, Relay, RelayFault, ReservationCommand, ReservedExport,
    SnapshotFilter, SnapshotInfo, Stakes, Status, Ticket, TokenList, TrafficSample, VolumeInfo, is_reserved,
    is_url,
};
use kelpie_types::DiskId;

use crate::admin::cluster::ids_to_give_up;
use crate::{Handle, Node};

/// A misspelt one is refused like any other, and isn't repeated in the refusal.
fn parse_reserved(export: &str) -> Result<ReservedExport, Refusal> {
    ReservedExport::parse(export).ok_or(Refusal::ExportEnded)
}

impl Control for Node {
    type Transfer = Handle;

    async fn url(&self, name: &str, node: Option<&str>) -> Result<DiskUrl, Error> {
        self.parts.urls.ask_for(name, node, None).await
    }

    async fn url_for(&self, name: &str, node: Option<&str>, to: Grantee) -> Result<DiskUrl, Error> {
        self.parts.urls.ask_for(name, node, Some(to)).await
    }

    async fn open_for(&self, name: &str, to: Grantee) -> Result<Handle, Error> {
        self.parts.urls.open_once(name, Some(to.into())).await
    }

    fn has_writing_guests(&self) -> bool {
        // No longer, or a backup would be slowed by the record of its own snapshot.
        const LATELY: std::time::Duration = std::time::Duration::from_millis(100);
        self.cx.rt().now() < self.cx.peers.last_append() + LATELY
    }

    async fn open_by_name(&self, name: &str) -> Result<Handle, Error> {
        self.parts.urls.open_once(name, None).await
    }

    async fn ticket(&self, disk: &str) -> Result<Ticket, Error> {
        self.parts.disks.issue_ticket(disk).await
    }

    async fn execute_for(
        &self,
        name: &str,
        command: DiskCommand,
        ticket: Ticket,
        prefix: Option<&str>,
    ) -> Result<(), Error> {
        self.parts.disks.execute(name, command, ticket, prefix).await
    }

    async fn create_snapshots(&self, group: kelpie_node_api::SnapshotGroup) -> Result<(), Error> {
        self.parts.disks.create_snapshots(group).await
    }

    async fn reserve_for(
        &self,
        name: &str,
        command: ReservationCommand,
        ticket: Ticket,
        asker: Option<Grantee>,
    ) -> Result<Option<Grant>, Error> {
        let ticket = ticket.bound_to(&(name, &command));
        self.parts.reservations.change(name, command, ticket, asker).await
    }

    async fn change_device(
        &self,
        name: &str,
        command: kelpie_node_api::DeviceCommand,
        ticket: Ticket,
    ) -> Result<Option<kelpie_node_api::MappedDevice>, Error> {
        let ticket = ticket.bound_to(&(name, "device", &command));
        self.parts.devices.change(name, command, ticket).await
    }

    fn is_receiving(&self, arrival: &kelpie_node_api::Arrival) -> bool {
        self.parts.arrivals.is_receiving(arrival)
    }

    async fn receive(&self, arrival: kelpie_node_api::Arrival, asker: Option<Grantee>) -> Result<(), Error> {
        self.parts.arrivals.receive_domain(arrival, asker).await
    }

    async fn administer(&self, command: ClusterCommand, epoch_seen: u64) -> Result<(), Error> {
        self.parts.cluster.change(command, epoch_seen).await
    }

    async fn create_token(&self, token: KnownToken, epoch_seen: u64) -> Result<(), Error> {
        self.parts.tokens.order_token(token, epoch_seen).await
    }

    async fn revoke_token(&self, name: &str, epoch_seen: u64) -> Result<(), Error> {
        self.parts.tokens.order_revocation(name, epoch_seen).await
    }

    async fn confirm_token(&self, name: &str, epoch_seen: u64) -> Result<(), Error> {
        self.parts.tokens.end_suspension(name, epoch_seen).await
    }

    async fn refresh_tokens(&self) -> Result<u64, Error> {
        self.parts.tokens.check_tokens().await.map(|()| self.cx.peers.view().number)
    }

    async fn tokens_after(&self, epoch: Option<u64>) -> TokenList {
        self.parts.tokens.next_tokens(epoch).await
    }

    async fn stakes(&self, nodes: &[String]) -> Result<Stakes, Error> {
        let view = self.cx.peers.view();
        Ok(self.parts.assessor.work_out_stakes(&view, &ids_to_give_up(&view, nodes)?).await)
    }

    async fn drives(&self, node: &str) -> Result<NodeDrives, Error> {
        self.parts.drives.list(node).await
    }

    async fn change_drive(&self, node: &str, command: DriveCommand) -> Result<(), Error> {
        self.parts.drives.change(node, command).await
    }

    async fn disks(&self) -> Result<Vec<DiskSummary>, Error> {
        self.parts.disks.list().await
    }

    async fn find_disks(&self, filter: &DiskFilter) -> Result<Vec<DiskSummary>, Error> {
        self.parts.usage.list_with_usage(filter).await
    }

    async fn disk(&self, name: &str) -> Result<DiskDetails, Error> {
        self.parts.disks.describe(name).await
    }

    async fn snapshots(&self, name: &str) -> Result<Vec<SnapshotInfo>, Error> {
        self.parts.disks.snapshots(name).await
    }

    async fn schedules(&self) -> Result<kelpie_node_api::Schedules, Error> {
        self.parts.disks.schedules().await
    }

    async fn change_schedule(&self, order: kelpie_node_api::ScheduleOrder) -> Result<(), Error> {
        self.parts.disks.change_schedule(order).await
    }

    async fn find_snapshots(&self, filter: &SnapshotFilter) -> Result<Vec<FoundSnapshot>, Error> {
        self.parts.disks.find_snapshots(filter).await
    }

    async fn locate(&self, name: &str, offset: u64) -> Result<Location, Error> {
        self.parts.disks.locate(name, offset).await
    }

    async fn status(&self) -> Status {
        self.parts.status.settled().await
    }

    async fn check_disk(&self, name: &str, options: CheckOptions) -> Result<CheckReport, Error> {
        let disk = DiskId(self.cx.find_disk(name, self.cx.deadline()).await?.id);
        self.parts.checker.check_copies(name, disk, options).await
    }

    async fn check_leaks(&self, repair: bool) -> Result<CheckReport, Error> {
        Ok(self.parts.leaks.check_all_for_leaks(repair).await)
    }

    async fn loads(&self, disk: Option<&str>, filter: &LoadFilter) -> Result<Loads, Error> {
        self.parts.loads.gather_loads(disk, filter).await
    }

    async fn events(&self) -> Events {
        self.parts.events.gather().await
    }

    async fn traffic_history(&self, node: Option<&str>) -> Result<Vec<TrafficSample>, Error> {
        self.parts.loads.gather_traffic(node).await
    }

    async fn metrics(&self) -> NodeMetrics {
        let groups = &self.parts.disks.groups;
        let (groups_made, groups_interrupted) = (groups.made.get(), groups.interrupted.get());
        let (trashed_disks, overdue_disks) = self.cx.catalog.count_trashed();
        NodeMetrics {
            groups_made,
            groups_interrupted,
            trashed_disks,
            overdue_disks,
            ..self.parts.reporter.metrics().await
        }
    }
}

impl Exports for Node {
    type Volume = Handle;

    async fn describe(&self, export: &str) -> Result<VolumeInfo, Error> {
        if is_url(export) {
            return self.parts.urls.describe(export).await;
        }
        if let Some(snapshot) = self.parts.snapshot_sockets.snapshot_of_socket(export) {
            return self.cx.gateway.describe_url(&*snapshot?, self.cx.deadline()).await;
        }
        if is_reserved(export) {
            return self.cx.gateway.describe_reserved(parse_reserved(export)?, self.cx.deadline()).await;
        }
        Err(Refusal::BareName.into())
    }

    async fn comparable_snapshots(&self, export: &str) -> Result<Vec<String>, Error> {
        if is_url(export) { self.parts.urls.snapshots_beside(export).await } else { Ok(Vec::new()) }
    }

    async fn open(&self, export: &str) -> Result<Handle, Error> {
        if is_url(export) {
            return self.parts.urls.open(export).await;
        }
        if let Some(snapshot) = self.parts.snapshot_sockets.snapshot_of_socket(export) {
            return self.parts.urls.open_resolved(snapshot?, self.cx.deadline()).await;
        }
        if is_reserved(export) {
            return self.parts.reservations.open_reserved(parse_reserved(export)?, None).await;
        }
        Err(Refusal::BareName.into())
    }

    async fn open_for_relay(&self, export: &str, relay: Relay) -> Result<Handle, Error> {
        if !is_reserved(export) || kelpie_node_api::is_snapshot(export) {
            return self.open(export).await;
        }
        self.parts.reservations.open_reserved(parse_reserved(export)?, Some(relay)).await
    }

    async fn report_relay(&self, export: &str, relay: u64, fault: RelayFault) -> Result<(), Error> {
        self.cx.gateway.report_relay(parse_reserved(export)?, relay, fault, self.cx.deadline()).await
    }
}
