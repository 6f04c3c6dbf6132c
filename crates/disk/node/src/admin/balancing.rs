//! Keeping all nodes equally full.
//!
//! A node tells the surveyor when its own fullness or size has changed. The surveyor then asks everybody, and has the
//! voters agree on new weights if they are called for. So a cluster at rest spends nothing on this.

use std::rc::Rc;
use std::time::Duration;

use kelpie_epoch::{Balancer, State, Usage, View};
use kelpie_membership::Request;
use kelpie_peers::{Call, Kind, Once, policy};
use kelpie_types::{Map, NodeId};
use serde::{Deserialize, Serialize};

use crate::health::report::NodeReport;
use crate::health::reports::Reports;
use crate::wiring::context::Context;

const LOOK_INTERVAL: Duration = Duration::from_secs(1);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// The changes that the surveyor is told of: in fullness, and in capacity as a factor.
const FULLNESS_STEP: f64 = 0.005;
const CAPACITY_STEP: f64 = 1.25;
/// The pause between two rounds, each of which calls every node.
const PAUSE_MIN: Duration = Duration::from_secs(1);
const PAUSE_PER_MEMBER: Duration = Duration::from_millis(100);
/// A busy cluster always has a little to repair. It counts as settled up to this much of one node's partitions.
const UNSETTLED_MAX: f64 = 0.01;

/// Asks the surveyor to look at the balance.
#[derive(Serialize, Deserialize)]
struct Rebalance;

impl Call for Rebalance {
    const KIND: Kind = Kind::Rebalance;
    type Reply = ();
}

policy!(Rebalance => Once(CALL_TIMEOUT));

fn has_changed(before: Usage, now: Usage) -> bool {
    let (smaller, larger) = (before.capacity.min(now.capacity), before.capacity.max(now.capacity));
    (now.fullness() - before.fullness()).abs() >= FULLNESS_STEP
        || larger as f64 > smaller as f64 * CAPACITY_STEP
}

/// Watches this node's fullness, and the whole cluster's if this is the surveyor.
pub(crate) struct Balancing {
    cx: Rc<Context>,
    reports: Rc<Reports>,
    /// Has a permit if some node has asked this one, as the surveyor, to look at the balance.
    balance_due: tokio::sync::Notify,
}

impl Balancing {
    pub fn new(cx: &Rc<Context>, reports: &Rc<Reports>) -> Rc<Self> {
        let this = Rc::new(Self {
            cx: cx.clone(),
            reports: reports.clone(),
            balance_due: tokio::sync::Notify::default(),
        });
        cx.peers.serve(&this, Self::rebalance);
        this
    }

    pub async fn watch_fullness(self: Rc<Self>) {
        let mut told: Option<(NodeId, Usage)> = None;
        self.cx.holder.ask(async |there| there.holder.store().until_in_service().await).await;
        loop {
            self.cx.rt().sleep(LOOK_INTERVAL).await;
            let (usage, view) =
                (self.cx.holder.read(|there| there.holder.usage()).await, self.cx.peers.view());
            let Some((surveyor, me)) = view.surveyor().zip(view.storage_member(self.cx.peers.me())) else {
                continue;
            };
            let assumed = match told {
                Some((node, usage)) if node == surveyor => usage,
                _ => Usage { used: 0, capacity: u64::from(me.auto_weight) << 20 },
            };
            if has_changed(assumed, usage) && self.cx.peers.call(surveyor, Rebalance).await.is_ok() {
                told = Some((surveyor, usage));
            }
        }
    }

    async fn rebalance(self: Rc<Self>, _: NodeId, _: Rebalance) {
        self.balance_due.notify_one();
    }

    pub async fn keep_balance(self: Rc<Self>) {
        let mut balancer = Balancer::default();
        loop {
            self.balance_due.notified().await;
            let view = self.cx.peers.view();
            if view.surveyor() == Some(self.cx.peers.me()) && !self.balance(&mut balancer, &view).await {
                self.balance_due.notify_one();
            }
            self.cx.rt().sleep(PAUSE_MIN.max(PAUSE_PER_MEMBER * view.members.len() as u32)).await;
        }
    }

    /// Says whether the cluster is settled, and as even as it need be.
    async fn balance(&self, balancer: &mut Balancer, view: &View) -> bool {
        let reports = self.reports.gather(view, |member| member.state == State::Up, &[]).await;
        let mut usages = Map::default();
        for (member, report) in view.members.iter().zip(&reports) {
            let report = report.as_ref().filter(|report| !report.holder.is_loading);
            usages.extend(report.map(|report| (member.id, report.holder.usage())));
        }
        // This node's partitions stand for every node's.
        let own =
            self.cx.holder.read(|there| (there.holder.store().partitions().len(), there.holder.usage()));
        let (partitions, usage) = own.await;
        balancer.note_partitions(partitions, usage);
        let is_settled = is_settled(view, &reports, partitions);
        let plan = balancer.plan(view, &usages, is_settled).await;
        if plan.is_empty() {
            return is_settled;
        }
        // Fitting takes a while, and the weights suit only these members.
        if self.cx.peers.view().members == view.members {
            let nodes = plan.len();
            let outcome = self.cx.membership.request_as_of(Request::Reweigh(plan), view.number.into()).await;
            tracing::info!(nodes, is_settled, ?outcome, "asked for new weights, to even out fullness");
        }
        false
    }
}

/// Whether every node holds what this epoch gives it, and little else.
fn is_settled(view: &View, reports: &[Option<NodeReport>], partitions_per_node: usize) -> bool {
    let mut unsettled_partitions = 0.0;
    for (_, report) in view.members.iter().zip(reports).filter(|(member, _)| member.state != State::Out) {
        let Some(report) = report.as_ref().filter(|report| report.epoch == view.number) else { return false };
        unsettled_partitions += report.holder.doubted_partitions as f64;
    }
    unsettled_partitions <= UNSETTLED_MAX * partitions_per_node as f64
}
