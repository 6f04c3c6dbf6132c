//! The pretend node's answers to management calls.

use kelpie_node_api::{
    CheckOptions, CheckReport, ClusterCommand, Control, DiskCommand, DiskDetails, DiskFilter, DiskSummary,
    DiskUrl, DiskUsage, DriveCommand, Error, Events, Exports, FoundSnapshot, Grant, Grantee, KnownToken,
    LoadFilter, Loads, Location, NodeDrives, NodeMetrics, Refusal, ReservationCommand, SECTOR_SIZE,
    SnapshotFilter, SnapshotInfo, Stakes, Status, Ticket, TokenList, TrafficSample,
};

use crate::Pretend;

impl Control for Pretend {
    type Transfer = crate::volume::Handle;

    /// It serves no NBD. URLs are tested on real nodes.
    async fn url(&self, _: &str, node: Option<&str>) -> Result<DiskUrl, Error> {
        Err(Refusal::NoNbdAddress { node: node.unwrap_or("n0").into() }.into())
    }

    async fn url_for(&self, name: &str, node: Option<&str>, _: Grantee) -> Result<DiskUrl, Error> {
        self.url(name, node).await
    }

    async fn open_for(&self, name: &str, _: Grantee) -> Result<Self::Transfer, Error> {
        self.step()?;
        self.open(name).await
    }

    fn has_writing_guests(&self) -> bool {
        false
    }

    async fn open_by_name(&self, name: &str) -> Result<Self::Transfer, Error> {
        self.step()?;
        self.open(name).await
    }

    async fn ticket(&self, disk: &str) -> Result<Ticket, Error> {
        self.step()?;
        let rival = self.state().rival.take();
        rival.map_or(Ok(()), |command| self.state().apply(disk, command))?;
        Ok(Ticket { disk: self.with(disk, |disk| disk.summary.id).ok(), ..Ticket::default() })
    }

    async fn execute_for(
        &self,
        disk: &str,
        command: DiskCommand,
        _: Ticket,
        _: Option<&str>,
    ) -> Result<(), Error> {
        self.changing_step(|state| {
            if let (DiskCommand::Delete { .. }, Some(error)) = (&command, &state.delete_failure) {
                return Err(error.clone());
            }
            state.failures.pop().map_or_else(|| Ok(state.apply(disk, command)?), Err)
        })
    }

    /// Groups are tested on real nodes.
    async fn create_snapshots(&self, _: kelpie_node_api::SnapshotGroup) -> Result<(), Error> {
        Err(Refusal::Interrupted.into())
    }

    /// It has no gateways to keep a reservation. Those are tested on real nodes.
    async fn reserve_for(
        &self,
        _: &str,
        _: ReservationCommand,
        _: Ticket,
        _: Option<Grantee>,
    ) -> Result<Option<Grant>, Error> {
        Err(Refusal::NoSuchNode.into())
    }

    async fn change_device(
        &self,
        _: &str,
        _: kelpie_node_api::DeviceCommand,
        _: Ticket,
    ) -> Result<Option<kelpie_node_api::MappedDevice>, Error> {
        Err(Refusal::NoSuchNode.into())
    }

    fn is_receiving(&self, _: &kelpie_node_api::Arrival) -> bool {
        true
    }

    async fn receive(&self, _: kelpie_node_api::Arrival, _: Option<Grantee>) -> Result<(), Error> {
        Err(Refusal::NoSuchNode.into())
    }

    async fn create_token(&self, token: KnownToken, _: u64) -> Result<(), Error> {
        self.state().tokens.insert(token.info.name.clone(), token);
        Ok(())
    }

    async fn revoke_token(&self, name: &str, _: u64) -> Result<(), Error> {
        Ok(self.state().tokens.remove(name).map(drop).ok_or(Refusal::NoSuchToken)?)
    }

    async fn confirm_token(&self, name: &str, _: u64) -> Result<(), Error> {
        self.state().tokens.get_mut(name).ok_or(Refusal::NoSuchToken)?.info.suspended = false;
        Ok(())
    }

    async fn refresh_tokens(&self) -> Result<u64, Error> {
        Ok(1)
    }

    /// No other node changes them.
    async fn tokens_after(&self, epoch: Option<u64>) -> TokenList {
        if epoch.is_some() {
            std::future::pending().await
        }
        TokenList { epoch: 1, tokens: self.state().tokens.values().cloned().collect() }
    }

    async fn administer(&self, command: ClusterCommand, _: u64) -> Result<(), Error> {
        self.changing_step(|state| {
            if matches!(command, ClusterCommand::Remove { yes: false, .. }) && !state.stakes.is_harmless() {
                return Err(Refusal::Unconfirmed.into());
            }
            state.administered.push(command);
            Ok(())
        })
    }

    async fn stakes(&self, _: &[String]) -> Result<Stakes, Error> {
        self.step()?;
        Ok(self.state().stakes.clone())
    }

    async fn drives(&self, _: &str) -> Result<NodeDrives, Error> {
        Ok(NodeDrives::default())
    }

    async fn change_drive(&self, _: &str, _: DriveCommand) -> Result<(), Error> {
        Err(Refusal::NoSuchDrive.into())
    }

    async fn disks(&self) -> Result<Vec<DiskSummary>, Error> {
        self.step()?;
        let stale = self.state().stale_listing.take();
        Ok(stale.unwrap_or_else(|| self.state().disks.values().map(|disk| disk.summary.clone()).collect()))
    }

    async fn find_disks(&self, filter: &DiskFilter) -> Result<Vec<DiskSummary>, Error> {
        filter.check()?;
        if filter.limit.is_none() {
            self.state().held_listings.iter_mut().for_each(|count| *count += 1);
            while self.state().held_listings.is_some() {
                tokio::time::sleep(std::time::Duration::from_millis(10)).await;
            }
        }
        let measured =
            |disk: DiskSummary| DiskSummary { usage: disk.usage.or(Some(DiskUsage::default())), ..disk };
        Ok(filter.select(self.disks().await?.into_iter().map(measured)))
    }

    async fn loads(&self, disk: Option<&str>, filter: &LoadFilter) -> Result<Loads, Error> {
        let mut disks = self.state().status.busiest_disks.clone();
        disks.retain(|load| disk.is_none_or(|name| name == load.name));
        disks.retain(|load| filter.node.as_ref().is_none_or(|node| *node == load.node));
        let open_disks = disks.len() as u64;
        filter.rank(&mut disks);
        let silent_nodes =
            self.state().status.nodes.iter().filter(|it| !it.reporting).map(|it| it.name.clone()).collect();
        Ok(Loads { disks, open_disks, silent_nodes })
    }

    async fn events(&self) -> Events {
        let state = self.state();
        let silent =
            state.status.nodes.iter().filter(|it| !it.reporting && state.status.voters.contains(&it.name));
        Events { events: state.events.clone(), silent_voters: silent.map(|it| it.name.clone()).collect() }
    }

    async fn traffic_history(&self, _: Option<&str>) -> Result<Vec<TrafficSample>, Error> {
        Ok(self.state().history.clone())
    }

    async fn disk(&self, disk: &str) -> Result<DiskDetails, Error> {
        self.step()?;
        let executed = self.state().executed;
        if self.state().unavailable_from.is_some_and(|from| executed >= from) {
            return Err(Error::Unavailable);
        }
        let shared = self.state().shared_bytes;
        self.with(disk, |disk| {
            let DiskSummary { name, id, size, parent, labels, .. } = disk.summary.clone();
            DiskDetails {
                name,
                id,
                cluster_id: None,
                history_id: None,
                size,
                parent,
                allocated: disk.sectors.len() as u64 * SECTOR_SIZE,
                is_allocated_current: true,
                shared,
                labels,
                snapshot_bytes: Some(0),
                attached_to: (disk.clients > 0).then(|| "n0".into()),
                reservation: None,
                snapshots: disk.snapshots.len() as u64,
                limits: disk.limits,
                version: None,
                mirror: None,
                deleted: false,
                protected: false,
                outage: Default::default(),
            }
        })
    }

    async fn snapshots(&self, disk: &str) -> Result<Vec<SnapshotInfo>, Error> {
        self.step()?;
        self.with(disk, |disk| {
            let size = disk.summary.size;
            disk.snapshots
                .iter()
                .map(|name| SnapshotInfo {
                    name: name.clone(),
                    size,
                    created: 0,
                    clones: 0,
                    content_id: name.clone(),
                    position: None,
                    labels: Default::default(),
                })
                .collect()
        })
    }

    /// It keeps none. They are tested on real nodes.
    async fn schedules(&self) -> Result<kelpie_node_api::Schedules, Error> {
        Ok(Default::default())
    }

    async fn change_schedule(&self, _: kelpie_node_api::ScheduleOrder) -> Result<(), Error> {
        Err(Refusal::NoSuchSchedule.into())
    }

    /// Its snapshots have no labels. Those are tested on real nodes.
    async fn find_snapshots(&self, filter: &SnapshotFilter) -> Result<Vec<FoundSnapshot>, Error> {
        let mut found = Vec::new();
        for disk in self.disks().await?.iter().filter(|disk| filter.admits_disk(&disk.name, disk.id)) {
            found.extend(filter.select(&disk.name, disk.id, self.snapshots(&disk.name).await?));
        }
        Ok(found)
    }

    async fn locate(&self, disk: &str, _: u64) -> Result<Location, Error> {
        self.with(disk, |_| Location { holders: vec!["n0".into()], log_keepers: vec!["n0".into()] })
    }

    async fn status(&self) -> Status {
        self.state().status.clone()
    }

    async fn check_disk(&self, disk: &str, _: CheckOptions) -> Result<CheckReport, Error> {
        self.with(disk, |_| ())?;
        Ok(CheckReport { leaked: 0, ..self.state().report.clone() })
    }

    async fn check_leaks(&self, _: bool) -> Result<CheckReport, Error> {
        Ok(CheckReport { leaked: self.state().report.leaked, ..CheckReport::default() })
    }

    async fn metrics(&self) -> NodeMetrics {
        NodeMetrics { traffic: self.state().status.traffic.clone(), ..NodeMetrics::default() }
    }
}
