//! Health, put together from what every node says of itself. A missing report is never ok.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use kelpie_catalog::SHARDS;
use kelpie_env::Instant;
use kelpie_epoch::{Member, State, View};
use kelpie_front::*;
use kelpie_holder::HolderReport;
use kelpie_log::KeeperReport;
use kelpie_peers::{Call, Kind};
use kelpie_types::{COPIES, LogId, NodeId};
use serde::{Deserialize, Serialize};

use crate::Node;

const PATIENCE: Duration = Duration::from_millis(1500);
/// What is left of the two seconds for asking again which logs the silent nodes have stranded.
const SECOND_PATIENCE: Duration = Duration::from_millis(400);
const ALL_PATIENCE: Duration = Duration::from_millis(1950);
const BUSIEST: usize = 10;
/// A drive with less than this free is as good as full.
const NEARLY_FULL: u64 = 1 << 20;

#[derive(Serialize, Deserialize)]
pub(crate) struct Report {
    /// Nodes to count as down, whatever the epoch says: it may be unable to change.
    absent: Vec<NodeId>,
}

impl Call for Report {
    const KIND: Kind = Kind::Report;
    type Reply = NodeReport;
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct NodeReport {
    /// The epoch whose consequences the rest takes into account.
    epoch: u64,
    pub holder: HolderReport,
    pub keeper: KeeperReport,
    shards: Vec<LogId>,
    problems: Vec<String>,
    harmed_disks: Vec<String>,
    /// The nodes that it reaches only by way of a third.
    relayed: Vec<NodeId>,
    writes_lack_space: bool,
    recovery_speed: Option<u64>,
    attached_disks: u64,
    traffic: Traffic,
    busiest: Vec<DiskLoad>,
}

impl Node {
    pub(crate) async fn report(self: Rc<Self>, _: NodeId, request: Report) -> NodeReport {
        let mut metrics = NodeMetrics::default();
        self.gateway.measure(&mut metrics);
        let (view, relayed, mut problems) =
            (self.peers.view(), self.peers.relayed(), self.membership.problems());
        // A neighbour that answers by a relay is alive. Any other may be about to be marked down.
        for suspect in self.membership.suspects().into_iter().filter(|node| !relayed.contains(node)) {
            self.peers.miss(suspect);
            let (me, suspect) = (view.name_of(self.peers.me()), view.name_of(suspect));
            problems.push(format!("{me} gets no answer from {suspect}"));
        }
        NodeReport {
            epoch: self.holder.epoch(),
            holder: self.holder.report(),
            keeper: self.keeper.report(&request.absent),
            shards: self.catalog.served(),
            problems,
            relayed,
            harmed_disks: self.harmed_disks.borrow().clone(),
            writes_lack_space: self.gateway.lacks_space(),
            recovery_speed: self.recovery_speed.borrow().bytes_per_second(),
            attached_disks: metrics.attached_disks,
            traffic: metrics.traffic,
            busiest: self.gateway.busiest(BUSIEST),
        }
    }

    pub(crate) async fn ask_for_report(&self, node: NodeId, absent: Vec<NodeId>) -> Option<NodeReport> {
        let is_expected = absent.is_empty() && self.peers.view().is_up(node);
        let patience = if is_expected { PATIENCE } else { SECOND_PATIENCE };
        self.peers.call(node, Report { absent }, patience).await.ok()
    }

    /// One entry for each member, in order.
    pub(crate) async fn reports(
        &self,
        view: &View,
        ask: impl Fn(&Member) -> bool,
        absent: &[NodeId],
    ) -> Vec<Option<NodeReport>> {
        let report = async |member: &Member| {
            if ask(member) { self.ask_for_report(member.id, absent.to_vec()).await } else { None }
        };
        join_all(view.members.iter().map(report)).await
    }

    pub(crate) async fn gather_status(&self) -> Status {
        self.assess(&self.peers.view(), true).await
    }

    /// Without `with_losses`, it speaks only of the copies that exist.
    pub(crate) async fn assess(&self, view: &View, with_losses: bool) -> Status {
        let began = self.rt().now();
        // While agreement is halted, a node that is down may well be back. The operator must see that.
        let reports = self.reports(view, |member| member.state != State::Out, &[]).await;
        let answered = || {
            view.members.iter().zip(&reports).filter_map(|(member, report)| Some((member, report.as_ref()?)))
        };
        let is_silent =
            |(member, report): &(&Member, &Option<NodeReport>)| member.state == State::Up && report.is_none();
        let silent: Vec<_> =
            view.members.iter().zip(&reports).filter(is_silent).map(|(member, _)| member.id).collect();

        let mut stranded: BTreeSet<_> =
            answered().flat_map(|(_, report)| report.keeper.stranded.clone()).collect();
        if !silent.is_empty() && view.members.len() - answered().count() >= 2 {
            let again = self
                .reports(view, |member| member.state == State::Up && !silent.contains(&member.id), &silent)
                .await;
            stranded.extend(again.into_iter().flatten().flat_map(|report| report.keeper.stranded));
        }
        let hosts: BTreeSet<_> = answered()
            .filter(|(member, _)| member.state == State::Up && !member.draining)
            .map(|(member, _)| &member.host)
            .collect();

        let mut problems = Vec::new();
        if hosts.len() < COPIES {
            problems.push(format!(
                "only {} of the {COPIES} hosts that a write needs are up and answering",
                hosts.len()
            ));
        }
        if !stranded.is_empty() {
            problems.push(format!(
                "{} logs lack a majority of their keepers, so their disks are stopped; bring nodes back, \
                 or see `kelpie cluster accept-loss`",
                stranded.len()
            ));
        }
        let kept: BTreeSet<_> = answered().flat_map(|(_, report)| &report.keeper.shards).collect();
        if let unkept @ 1.. = SHARDS.saturating_sub(kept.len() as u64) {
            problems.push(format!(
                "no node that answers has the log of {unkept} of the catalog's {SHARDS} shards, so their disks \
                 can't be found"
            ));
        }
        let unavailable = !problems.is_empty();
        if with_losses && view.losses.is_grave() {
            problems.push(loss(answered().flat_map(|(_, report)| &report.harmed_disks)));
        }
        problems.extend(absences(view, &silent));
        problems.extend(shortcomings(view, &answered().collect::<Vec<_>>()));

        let sum = |figure: fn(&NodeReport) -> u64| answered().map(|(_, report)| figure(report)).sum::<u64>();
        let objects_left = sum(|r| r.holder.objects_left);
        // While many of the nodes that copy have only just begun, the others' sum says nothing.
        let is_measured = sum(|r| r.recovery_speed.is_none().into())
            <= sum(|r| r.recovery_speed.is_some_and(|speed| speed > 0).into()) / 4;
        let bytes_per_second = if is_measured { sum(|r| r.recovery_speed.unwrap_or(0)) } else { 0 };
        let bytes_left =
            objects_left.saturating_mul(sum(|r| r.holder.used_bytes) / sum(|r| r.holder.objects).max(1));
        let mut busiest_disks: Vec<_> = answered().flat_map(|(_, report)| report.busiest.clone()).collect();
        busiest_disks.sort_by_key(|load| std::cmp::Reverse(load.iops));
        busiest_disks.truncate(BUSIEST);
        let mut nodes: Vec<_> = view
            .members
            .iter()
            .zip(&reports)
            .map(|(member, report)| node_status(member, report.as_ref()))
            .collect();
        nodes.sort_by_cached_key(|node| (node.name.len(), node.name.clone()));
        Status {
            health: match (unavailable, problems.is_empty()) {
                (true, _) => Health::Unavailable,
                (false, false) => Health::Degraded,
                (false, true) => Health::Ok,
            },
            epoch: view.number,
            voters: view.voters.iter().map(|&voter| view.name_of(voter)).collect(),
            nodes,
            recovery: Recovery {
                objects_left,
                bytes_copied: sum(|r| r.holder.bytes_copied),
                bytes_per_second,
                seconds_left: bytes_left.checked_div(bytes_per_second).filter(|_| objects_left > 0),
                rate_limit: view.settings.recovery_rate,
                scrubbed_bytes: sum(|r| r.holder.scrubbed_bytes),
                scrub_rate_limit: view.settings.scrub_rate,
            },
            problems,
            warnings: broken_links(view, answered()),
            stranded: self.name_logs(stranded, began + ALL_PATIENCE).await,
            traffic: answered()
                .fold(Traffic::default(), |total, (_, report)| add_traffic(total, &report.traffic)),
            busiest_disks,
        }
    }

    async fn name_logs(&self, logs: BTreeSet<LogId>, deadline: Instant) -> Vec<String> {
        let disks: Vec<_> = logs.iter().filter_map(|log| log.disk()).collect();
        let names = self.catalog.recall_names(&disks, deadline).await;
        let name = |log: LogId| match log.disk().map(|disk| names.get(&disk)) {
            Some(Some(name)) => format!("disk {name}"),
            Some(None) => format!("the disk with id {}", log.0),
            None => format!("catalog shard {}", log.0),
        };
        logs.into_iter().map(name).collect()
    }

    pub(crate) fn own_metrics(&self) -> NodeMetrics {
        let (view, holder, keeper) = (self.peers.view(), self.holder.report(), self.keeper.report(&[]));
        let count = |state| view.members.iter().filter(|member| member.state == state).count() as u64;
        let mut metrics = NodeMetrics {
            epoch: view.number,
            nodes_up: count(State::Up),
            nodes_down: count(State::Down),
            logs: keeper.logs,
            logs_unsettled: keeper.unsettled,
            log_bytes: keeper.bytes,
            objects: holder.objects,
            used_bytes: holder.used_bytes,
            free_bytes: holder.free_bytes,
            damaged_objects: holder.damaged,
            recovery_objects_left: holder.objects_left,
            recovery_bytes_copied: holder.bytes_copied,
            scrubbed_bytes: holder.scrubbed_bytes,
            peer_bytes_sent: self.peers.bytes_sent(),
            peer_calls: self.peers.calls_sent(),
            ..NodeMetrics::default()
        };
        self.gateway.measure(&mut metrics);
        metrics
    }
}

/// A few names, and how many more there are.
fn name_some<'a>(members: impl Iterator<Item = &'a Member>) -> Option<String> {
    list_some(members.map(|member| &member.name))
}

fn list_some<'a>(names: impl Iterator<Item = &'a String>) -> Option<String> {
    let mut names: Vec<_> = names.map(String::as_str).collect();
    names.sort_unstable();
    match names.len() {
        0 => None,
        1..=6 => Some(names.join(", ")),
        count => Some(format!("{} and {} more", names[..5].join(", "), count - 5)),
    }
}

fn loss<'a>(harmed_disks: impl Iterator<Item = &'a String>) -> String {
    match list_some(harmed_disks) {
        Some(names) => format!(
            "data is lost or out of reach in: {names}; `kelpie check` shows where. Overwrite or delete it, \
             or see `kelpie cluster dismiss-loss`"
        ),
        None => "some data may have no copy left; every disk is looked over once recovery has ended".into(),
    }
}

fn absences(view: &View, silent: &[NodeId]) -> Vec<String> {
    let down = || view.members.iter().filter(|member| member.state == State::Down);
    let risk = match down().map(|member| &member.host).collect::<BTreeSet<_>>().len() {
        1 => "some older data has two copies",
        2 => "some older data may have one copy, and is being re-copied first",
        _ => "some older data may have no copy in reach",
    };
    let problems = [
        name_some(down())
            .map(|names| format!("down: {names}; new writes still get three copies, but {risk}")),
        name_some(silent.iter().filter_map(|&node| view.member(node)))
            .map(|names| format!("not answering: {names}")),
        view.mass_failure.then(|| "so many nodes are down that their data is not being re-copied".into()),
    ];
    problems.into_iter().flatten().collect()
}

fn shortcomings(view: &View, reports: &[(&Member, &NodeReport)]) -> Vec<String> {
    let those = |test: &dyn Fn(&NodeReport) -> bool| {
        name_some(reports.iter().filter(|(_, r)| test(r)).map(|&(member, _)| member))
    };
    let total = |figure: fn(&NodeReport) -> u64| {
        Some(reports.iter().map(|(_, r)| figure(r)).sum::<u64>()).filter(|&sum| sum > 0)
    };
    let paused = if view.settings.recovery_rate == Some(0) { " (recovery is paused)" } else { "" };
    let objects_left = total(|r| r.holder.objects_left).unwrap_or(0);
    // Keepers speak for the logs that they have. This notices a shard that none of them has.
    let served: BTreeSet<_> = reports.iter().flat_map(|(_, report)| &report.shards).collect();
    let unserved = SHARDS.saturating_sub(served.len() as u64);
    let problems = [
        (unserved > 0).then(|| {
            format!(
                "{unserved} of the catalog's {SHARDS} shards have no owner, so some disks can't be looked up"
            )
        }),
        those(&|r| r.epoch != view.number).map(|names| format!("not yet on epoch {}: {names}", view.number)),
        total(|r| r.holder.doubted_partitions).map(|count| {
            format!(
                "recovery has {count} partitions to compare, and up to {objects_left} objects to copy{paused}"
            )
        }),
        total(|r| r.holder.patches)
            .map(|count| format!("{count} copies hold only recent writes, and wait to be completed")),
        total(|r| r.holder.damaged)
            .map(|count| format!("{count} copies have damaged blocks, which are being replaced")),
        total(|r| r.keeper.unsettled).map(|count| {
            format!("{count} keeper seats wait for their log to be moved, replayed or re-trusted")
        }),
        those(&|r| r.holder.free_bytes < NEARLY_FULL)
            .map(|names| format!("out of space: {names}; delete data or add nodes")),
        those(&|r| r.writes_lack_space).map(|names| {
            format!(
                "writes through {names} are held up by drives that are out of space; delete data or add nodes"
            )
        }),
    ];
    let own: BTreeSet<_> = reports.iter().flat_map(|(_, report)| &report.problems).collect();
    problems.into_iter().flatten().chain(own.into_iter().take(10).cloned()).collect()
}

fn broken_links<'a>(view: &View, reports: impl Iterator<Item = (&'a Member, &'a NodeReport)>) -> Vec<String> {
    let mut cut_off: Vec<_> = reports.filter(|(_, report)| !report.relayed.is_empty()).collect();
    // A node that has lost many links is the likeliest culprit.
    cut_off.sort_by_key(|(member, report)| (std::cmp::Reverse(report.relayed.len()), &member.name));
    let describe = |(member, report): (&Member, &NodeReport)| {
        let names = name_some(report.relayed.iter().filter_map(|&node| view.member(node)))?;
        Some(format!("{} reaches {names} only by way of other nodes; check the network", member.name))
    };
    cut_off.into_iter().filter_map(describe).take(10).collect()
}

fn node_status(member: &Member, report: Option<&NodeReport>) -> NodeStatus {
    let figure = |get: fn(&NodeReport) -> u64| report.map_or(0, get);
    NodeStatus {
        name: member.name.clone(),
        state: match member.state {
            State::Up => NodeState::Up,
            State::Down => NodeState::Down,
            State::Out => NodeState::Out,
        },
        address: member.address.to_string(),
        host: member.host.clone(),
        rack: member.rack.clone(),
        draining: member.draining,
        maintenance: member.maintenance,
        reporting: report.is_some(),
        objects: figure(|r| r.holder.objects),
        used_bytes: figure(|r| r.holder.used_bytes),
        free_bytes: figure(|r| r.holder.free_bytes),
        logs: figure(|r| r.keeper.logs),
        attached_disks: figure(|r| r.attached_disks),
        bytes_copied: figure(|r| r.holder.bytes_copied),
    }
}

fn add_traffic(mut total: Traffic, more: &Traffic) -> Traffic {
    total.reads.add(&more.reads);
    total.writes.add(&more.writes);
    total.flushes.add(&more.flushes);
    total.bytes_read += more.bytes_read;
    total.bytes_written += more.bytes_written;
    total.errors += more.errors;
    total
}
