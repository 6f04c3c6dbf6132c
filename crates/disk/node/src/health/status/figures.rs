//! The numbers in a status.

use std::cmp::Reverse;

use kelpie_epoch::{Member, State, View};
use kelpie_node_api::{DiskLoad, NodeState, NodeStatus, Recovery, Traffic};

use super::RollCall;
use crate::health::report::{BUSIEST, NodeReport, scrub_progress};

impl RollCall<'_> {
    /// Sorted so that `node9` comes before `node10`.
    pub fn nodes(&self) -> Vec<NodeStatus> {
        let mut nodes: Vec<_> = self
            .everybody()
            .map(|(member, report)| node_status(self.view, member, self.state(member), report))
            .collect();
        nodes.sort_by_cached_key(|node| (node.name.len(), node.name.clone()));
        nodes
    }

    pub fn recovery(&self) -> Recovery {
        let objects_left = self.sum(|report| report.holder.objects_left);
        let mean_size =
            self.sum(|report| report.holder.used_bytes) / self.sum(|report| report.holder.objects).max(1);
        let bytes_per_second = self.recovery_speed();
        let seconds_left = objects_left.saturating_mul(mean_size).checked_div(bytes_per_second);
        Recovery {
            objects_left,
            bytes_copied: self.sum(|report| report.holder.bytes_copied),
            bytes_per_second,
            seconds_left: seconds_left.filter(|_| objects_left > 0),
            rate_limit: self.view.settings.recovery_rate,
            scrubbed_bytes: self.sum(|report| report.holder.scrub.bytes_read),
            scrub_rate_limit: self.view.settings.scrub_rate,
        }
    }

    /// Zero while many of the nodes that copy have only just begun, since the others' sum then says nothing.
    fn recovery_speed(&self) -> u64 {
        let speeds = || self.answers().map(|report| report.recovery_speed);
        let beginning = speeds().filter(Option::is_none).count();
        let copying = speeds().flatten().filter(|&speed| speed > 0).count();
        if beginning <= copying / 4 { speeds().flatten().sum() } else { 0 }
    }

    pub fn hosts_short_of_copies(&self) -> u64 {
        let is_whole = |report: &NodeReport| {
            report
                .drives
                .iter()
                .all(|it| it.damaged_objects == 0 && (it.given_up || !it.state.hides_copies()))
        };
        let is_short = |&(member, report): &(&Member, Option<&NodeReport>)| {
            member.state == State::Down || (member.state == State::Up && !report.is_some_and(is_whole))
        };
        let mut hosts = self.view.losses.hosts();
        hosts.extend(self.all().filter(is_short).map(|(member, _)| &member.host));
        hosts.len() as u64
    }

    pub fn traffic(&self) -> Traffic {
        let mut total = Traffic::default();
        self.answers_of_everybody().for_each(|report| total.add(&report.traffic));
        total
    }

    pub fn busiest_disks(&self) -> Vec<DiskLoad> {
        let mut loads: Vec<_> =
            self.answers_of_everybody().flat_map(|report| report.busiest.clone()).collect();
        loads.retain(|load| load.iops > 0);
        loads.sort_by_key(|load| Reverse(load.iops));
        loads.truncate(BUSIEST);
        loads
    }
}

fn node_status(view: &View, member: &Member, state: State, report: Option<&NodeReport>) -> NodeStatus {
    let of_storage = report.filter(|_| !member.is_gateway_only());
    let figure = |get: fn(&NodeReport) -> u64| of_storage.map_or(0, get);
    NodeStatus {
        name: member.name.clone(),
        state: match state {
            State::Up => NodeState::Up,
            State::Down => NodeState::Down,
            State::Out => NodeState::Out,
        },
        address: member.address.to_string(),
        host: member.host.clone(),
        rack: member.rack.clone(),
        gateway_only: member.is_gateway_only(),
        draining: member.draining,
        maintenance: member.maintenance,
        version: view.releases.get(&member.id).map(|release| release.version.clone()),
        life: format!("{:016x}", member.life.0),
        reporting: report.is_some(),
        objects: figure(|r| r.holder.objects),
        used_bytes: figure(|r| r.holder.used_bytes),
        free_bytes: figure(|r| r.holder.free_bytes),
        logs: figure(|r| r.keeper.logs),
        attached_disks: report.map_or(0, |r| r.attached_disks),
        bytes_copied: figure(|r| r.holder.bytes_copied),
        traffic: report.map(|report| report.traffic.clone()).unwrap_or_default(),
        scrub: of_storage.map(|report| scrub_progress(report.holder.scrub)).unwrap_or_default(),
        drives: of_storage.map(|report| report.drives.clone()).unwrap_or_default(),
    }
}
