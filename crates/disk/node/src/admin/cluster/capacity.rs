//! Whether the hosts that would be left can hold every copy.

use kelpie_epoch::{Member, State, View};
use kelpie_membership::{OrderTicket, Request};
use kelpie_node_api::{Capacity, Error, Refusal};
use kelpie_types::{NodeId, Partition, Set};

use super::ClusterAdmin;

/// So many partitions tell a node's share of the data well enough, wherever that share is large enough to matter.
const SAMPLE: u32 = 4096;

/// What a node that can't be asked has, going by its share of the partitions and by what the `others` have.
fn estimate_used(view: &View, node: NodeId, others: &Set<NodeId>, used_by_others: u64) -> u64 {
    let (mut own, mut theirs) = (0, 0);
    for home in (0..SAMPLE).flat_map(|partition| view.homes(Partition(partition))) {
        own += u64::from(home == node);
        theirs += u64::from(others.contains(&home));
    }
    used_by_others.checked_div(theirs).unwrap_or(0) * own
}

impl ClusterAdmin {
    pub(super) async fn begin_drain(
        &self,
        view: &View,
        node: NodeId,
        ticket: OrderTicket,
    ) -> Result<(), Error> {
        let request = |on, ticket| self.cx.request(Request::Drain { node, on }, ticket);
        let is_new = view.member(node).is_some_and(Member::takes_data);
        self.check_room_without(view, node).await.or_else(|it| if is_new { Err(it) } else { Ok(()) })?;
        request(true, ticket).await?;
        // Of two drains that were checked side by side, the one that was granted last sees the other now.
        let granted = self.cx.peers.view();
        let has_begun =
            |it: &Member| it.id != node && it.draining && view.member(it.id).is_some_and(Member::takes_data);
        if is_new
            && granted.members.iter().any(has_begun)
            && let Err(refusal) = self.check_room_without(&granted, node).await
        {
            request(false, granted.number.into()).await.map_err(|_| Error::Unknown)?;
            return Err(refusal.into());
        }
        Ok(())
    }

    /// Refuses a drain that would fill the other hosts, and so stop guests' writes. Another host that doesn't answer may
    /// have any amount of room, and a failing one must still be possible to drain.
    async fn check_room_without(&self, view: &View, node: NodeId) -> Result<(), Refusal> {
        let reports = self.reports.gather(view, |member| member.state == State::Up, &[]).await;
        let (mut own, mut others, mut used_by_others) = (None, Set::default(), 0);
        let mut capacity = Capacity::default();
        for (member, report) in view.members.iter().zip(reports) {
            let usage = report.filter(|report| !report.holder.is_loading).map(|report| report.holder.usage());
            if member.id == node {
                own = usage.map(|usage| usage.used);
                continue;
            }
            if let Some(usage) = usage {
                others.insert(member.id);
                used_by_others += usage.used;
            }
            if member.takes_data() {
                capacity.add(
                    &member.rack,
                    &member.host,
                    usage.map_or(u64::MAX, |usage| usage.recovery_limit()),
                );
            }
        }
        let own = own.unwrap_or_else(|| estimate_used(view, node, &others, used_by_others));
        let Some(lacking) = capacity.mebibytes_lacking(own + used_by_others).filter(|_| own > 0) else {
            return Ok(());
        };
        let name = view.name_of(node);
        let place = if view.spans_racks() { ", in its rack if there are three or fewer" } else { "" };
        Err(Refusal::Unsafe {
            why: format!(
                "the other hosts lack {lacking}M of room for the copies on {name}; first delete data or add a node{place}"
            ),
        })
    }
}
