//! Whether a host can be stopped just now. The voters check that against the epoch, which doesn't show keepers that
//! have only just fallen silent or rebooted, nor logs that have yet to move.

use std::collections::BTreeSet;

use kelpie_epoch::{Member, State, View};
use kelpie_node_api::Refusal;
use kelpie_types::{LogId, NodeId};

use crate::Node;

impl Node {
    /// Refuses if the keepers say that some log would then wait, and doesn't already.
    pub(crate) async fn check_logs_without(&self, view: &View, node: NodeId) -> Result<(), Refusal> {
        let Some(leaver) = view.member(node).filter(|it| it.state == State::Up && !it.maintenance) else {
            return Ok(());
        };
        // The voters have a better reason to refuse.
        if view.check_stop(&leaver.host).is_err() {
            return Ok(());
        }
        let reports = self.reports(view, |member| member.state == State::Up, &[]).await;
        let members = view.members.iter().zip(reports);
        let absent = members.filter(|(member, report)| member.maintenance || report.is_none());
        let mut absent: Vec<_> = absent.map(|(member, _)| member.id).collect();
        let before = self.stranded_without(view, &absent).await;
        absent
            .extend(view.members.iter().filter(|member| member.host == leaver.host).map(|member| member.id));
        match self.stranded_without(view, &absent).await.difference(&before).count() {
            0 => Ok(()),
            count => Err(Refusal::Unsafe {
                why: format!(
                    "stopping {} would stop the disks of {count} logs, whose other keepers are silent or have just \
                     been rebooted. Wait for `kelpie recovery watch`",
                    leaver.name
                ),
            }),
        }
    }

    async fn stranded_without(&self, view: &View, absent: &[NodeId]) -> BTreeSet<LogId> {
        let stays = |member: &Member| member.state == State::Up && !absent.contains(&member.id);
        let reports = self.reports(view, stays, absent).await;
        reports.into_iter().flatten().flat_map(|report| report.keeper.stranded).collect()
    }
}
