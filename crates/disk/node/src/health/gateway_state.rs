//! Adding up what the gateway's shards say of themselves.

use std::cmp::Reverse;

use kelpie_gateway::Gateway;
use kelpie_node_api::{DiskLoad, NodeMetrics};
use kelpie_peers::Sent;
use kelpie_types::{LogId, NodeId};

use crate::health::report::{BUSIEST, STOPPED_MAX};
use crate::wiring::shards::Shards;

/// It also covers the node's own calls and the catalog's logs, which share the first shard's thread.
#[derive(Default)]
pub(crate) struct GatewayState {
    pub sent: Sent,
    pub relayed: Vec<NodeId>,
    pub stopped: Vec<(LogId, String)>,
    pub lacking_pointers: u64,
    pub lacks_space: bool,
    pub busiest: Vec<DiskLoad>,
}

impl GatewayState {
    /// Also adds the gateway's part to `metrics`.
    pub async fn gather(shards: &Shards, metrics: &mut NodeMetrics) -> Self {
        shards.common().measure(metrics);
        let (mut state, so_far) = (Self::default(), std::mem::take(metrics));
        (state, *metrics) =
            shards.fold((state, so_far), |(state, metrics), shard| state.add(metrics, shard)).await;
        state
    }

    fn add(&mut self, metrics: &mut NodeMetrics, shard: &Gateway) {
        let (peers, logs) = (shard.peers(), shard.logs());
        shard.measure(metrics);
        metrics.hedged_appends += logs.hedges();
        metrics.confirmation_rounds += logs.confirmation_rounds();
        metrics.contended_steps += kelpie_env::contended_steps();
        self.sent = std::mem::take(&mut self.sent) + peers.sent();
        let mut relayed = peers.relayed();
        relayed.retain(|node| !self.relayed.contains(node));
        self.relayed.extend(relayed);
        self.stopped.extend(logs.list_stopped(STOPPED_MAX - self.stopped.len()));
        self.lacking_pointers += logs.lacking_pointers();
        self.lacks_space |= shard.lacks_space();
        self.busiest.extend(shard.busiest(BUSIEST));
        self.busiest.sort_by_key(|load| Reverse(load.iops));
        self.busiest.truncate(BUSIEST);
    }
}
