//! Whether a host can be stopped just now. The voters check that against the epoch, which doesn't show keepers that
//! have only just fallen silent or rebooted, nor logs and objects that have yet to move.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use kelpie_epoch::{Member, State, View};
use kelpie_membership::{OrderTicket, Request};
use kelpie_node_api::{Advice, Error, Refusal};
use kelpie_types::{COPIES, LogId, NodeId};

use super::ClusterAdmin;
use crate::health::report::NodeReport;

/// Holders take a moment to work out what a new epoch asks of them, such as the one that began the last maintenance.
const LOOKS_MAX: usize = 3;
const BETWEEN_LOOKS: Duration = Duration::from_millis(500);

/// The members that are stopped, or may be at any moment.
fn resting(view: &View) -> BTreeSet<NodeId> {
    view.members.iter().filter(|it| it.maintenance || it.state == State::Down).map(|it| it.id).collect()
}

/// Everything was written to three hosts, so it takes three to put any of it out of reach. The voters allow that many
/// by where objects belong, which says where they are only once nothing is left to copy.
fn check_objects(view: &View, host: &str, reports: &[Option<NodeReport>]) -> Result<(), String> {
    let mut away = view.losses.hosts();
    let mut has_copies = false;
    for (member, report) in view.members.iter().zip(reports).filter(|(it, _)| it.state != State::Out) {
        let is_empty = report
            .as_ref()
            .map(|it| &it.holder)
            .is_some_and(|holder| !holder.is_loading && holder.all_drives_serve && holder.objects == 0);
        has_copies |= member.host == host && !is_empty;
        if !is_empty && (member.host == host || member.maintenance || report.is_none()) {
            away.insert(&member.host);
        }
    }
    let is_settled =
        |it: &NodeReport| it.epoch >= view.number && !it.holder.is_loading && it.holder.objects_left == 0;
    if !has_copies || away.len() < COPIES || reports.iter().flatten().all(is_settled) {
        return Ok(());
    }
    let others: Vec<_> = away.into_iter().map(String::as_str).filter(|&it| it != host).collect();
    Err(format!(
        "could stop disks, since objects are still being copied, and some may have their only other copies on \
         hosts that are away, in maintenance or being repaired: {}. Wait for `kelpie recovery watch`",
        others.join(", ")
    ))
}

impl ClusterAdmin {
    pub(super) async fn begin_maintenance(
        &self,
        view: &View,
        node: NodeId,
        ticket: OrderTicket,
    ) -> Result<(), Error> {
        let request = |on, ticket| self.cx.request(Request::Maintenance { node, on }, ticket);
        // A storage node's drive shows in the cluster's health, which a rolling restart waits for. This one's doesn't.
        if view.is_gateway_only(node)
            && view.is_up(node)
            && self.reports.ask_at_length(node, Vec::new()).await.is_some_and(|it| it.has_failed_drive())
        {
            let (name, advice) = (view.name_of(node), Advice::ReplaceLogDevice);
            let why = format!("the drive of {name}'s data folder is dead or hung. {advice}");
            return Err(Refusal::NotReady { why }.into());
        }
        let leaver = view.storage_member(node).filter(|it| it.state == State::Up && !it.maintenance);
        // Otherwise it has stopped already, or the voters have a better reason to refuse.
        let Some(leaver) = leaver.filter(|it| view.check_stop(&it.host).is_ok()) else {
            return request(true, ticket).await;
        };
        self.check_stop(view, leaver).await?;
        request(true, ticket).await?;
        // Of two commands that were checked side by side, the one that was granted last sees the other now.
        let granted = self.cx.peers.view();
        if resting(&granted).difference(&resting(view)).any(|&other| other != node)
            && let Err(refusal) = self.check_stop(&granted, leaver).await
        {
            request(false, granted.number.into()).await.map_err(|_| Error::Unknown)?;
            return Err(refusal.into());
        }
        Ok(())
    }

    async fn check_stop(&self, view: &View, leaver: &Member) -> Result<(), Refusal> {
        let refuse = |why| Refusal::Unsafe { why: format!("stopping {} {why}", leaver.name) };
        let mut looks = 1;
        loop {
            let reports = self.reports.gather(view, |member| member.state == State::Up, &[]).await;
            match check_objects(view, &leaver.host, &reports) {
                Err(_) if looks < LOOKS_MAX => self.cx.rt().sleep(BETWEEN_LOOKS).await,
                objects => {
                    return self.check_logs(view, &leaver.host, &reports).await.and(objects).map_err(refuse);
                }
            }
            looks += 1;
        }
    }

    /// Refuses unless all the keepers say that no log would then wait, but those that do already.
    async fn check_logs(
        &self,
        view: &View,
        host: &str,
        reports: &[Option<NodeReport>],
    ) -> Result<(), String> {
        let members = view.members.iter().zip(reports);
        let absent = members.filter(|(member, report)| member.maintenance || report.is_none());
        let before: Vec<_> = absent.map(|(member, _)| member.id).collect();
        let mut after = before.clone();
        after.extend(view.members.iter().filter(|member| member.host == host).map(|member| member.id));
        let (before, after) =
            futures::try_join!(self.stranded_without(view, &before), self.stranded_without(view, &after))?;
        match after.difference(&before).count() {
            0 => Ok(()),
            count => Err(format!(
                "would stop the disks of {count} logs, whose other keepers are silent or have just been rebooted. \
                 Wait for `kelpie recovery watch`"
            )),
        }
    }

    async fn stranded_without(&self, view: &View, absent: &[NodeId]) -> Result<BTreeSet<LogId>, String> {
        let staying = view.members.iter().filter(|member| !absent.contains(&member.id));
        let answers =
            staying.map(async |member| (member, self.reports.ask_at_length(member.id, absent.into()).await));
        let mut stranded = BTreeSet::new();
        for (member, report) in join_all(answers).await {
            let silence =
                || format!("may stop disks: {} didn't say in time. Repeat the command", member.name);
            stranded.extend(report.ok_or_else(silence)?.keeper.stranded);
        }
        Ok(stranded)
    }
}
