//! Guests' traffic across the cluster: each disk's now, for `kelpie top`, and each node's over the last hour.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use kelpie_node_api::{DiskLoad, Error, LoadFilter, Loads, Traffic, TrafficSample};
use kelpie_peers::{Call, Kind, Once, Repeated, policy};
use kelpie_types::{DiskId, NodeId};
use serde::{Deserialize, Serialize};

use crate::health::report::Reporter;
use crate::wiring::context::{Context, id_of};

pub(crate) const REPLY_TIMEOUT: Duration = Duration::from_secs(1);
/// Without the catalog, disks are shown by the names that they were opened by.
const NAMES_TIMEOUT: Duration = Duration::from_millis(500);
/// Each takes 100 KB until it has been added up.
const HISTORIES_AT_ONCE: usize = 64;

/// Oldest first, without the idle ones.
type TrafficHistory = VecDeque<TrafficSample>;

#[derive(Clone, Serialize, Deserialize)]
struct ListLoads {
    disk: Option<u64>,
    filter: LoadFilter,
}

impl Call for ListLoads {
    const KIND: Kind = Kind::ListLoads;
    /// With how many there were to choose from.
    type Reply = (Vec<DiskLoad>, u64);
}

policy!(ListLoads => Repeated(REPLY_TIMEOUT));

#[derive(Clone, Serialize, Deserialize)]
struct ListTraffic;

impl Call for ListTraffic {
    const KIND: Kind = Kind::ListTraffic;
    type Reply = TrafficHistory;
}

policy!(ListTraffic => Once(REPLY_TIMEOUT));

/// Keeps this node's history of traffic, and gathers the other nodes'.
pub(crate) struct LoadMonitor {
    cx: Rc<Context>,
    reporter: Rc<Reporter>,
    traffic_history: RefCell<TrafficHistory>,
}

impl LoadMonitor {
    pub fn new(cx: &Rc<Context>, reporter: &Rc<Reporter>) -> Rc<Self> {
        let this =
            Rc::new(Self { cx: cx.clone(), reporter: reporter.clone(), traffic_history: RefCell::default() });
        cx.peers.serve(&this, Self::list_loads);
        cx.peers.serve(&this, Self::list_traffic);
        this
    }

    /// The one that is named, or else all. One that is out holds no data, but may well serve guests.
    fn nodes_to_ask(&self, name: Option<&str>) -> Result<Vec<NodeId>, Error> {
        let view = self.cx.peers.view();
        Ok(match name {
            Some(name) => vec![id_of(&view, name)?],
            None => view.everybody().map(|it| it.id).collect(),
        })
    }

    pub async fn gather_loads(&self, disk: Option<&str>, filter: &LoadFilter) -> Result<Loads, Error> {
        let disk = match disk {
            Some(name) => Some(self.cx.find_disk(name, self.cx.deadline()).await?.id),
            None => None,
        };
        let ask = async |node| {
            let request = ListLoads { disk, filter: filter.clone() };
            (node, self.cx.peers.call(node, request).await)
        };
        let mut replies: FuturesUnordered<_> =
            self.nodes_to_ask(filter.node.as_deref())?.into_iter().map(&ask).collect();
        let mut loads = Loads::default();
        while let Some((node, reply)) = replies.next().await {
            let Ok((disks, count)) = reply else {
                loads.silent_nodes.push(self.cx.peers.view().name_of(node));
                continue;
            };
            loads.open_disks = loads.open_disks.saturating_add(count);
            loads.disks.extend(disks);
            filter.rank(&mut loads.disks);
        }
        loads.silent_nodes.sort();
        let ids = loads.disks.iter().map(|load| DiskId(load.id)).collect();
        let names = self.cx.catalog.names(ids, self.cx.rt().now() + NAMES_TIMEOUT).await;
        for load in &mut loads.disks {
            names.get(&DiskId(load.id)).inspect(|name| load.name.clone_from(name));
        }
        Ok(loads)
    }

    async fn list_loads(self: Rc<Self>, _: NodeId, request: ListLoads) -> (Vec<DiskLoad>, u64) {
        let mut loads = self.cx.shards.each(|gateway| gateway.busiest(usize::MAX)).await.concat();
        loads.retain(|load| request.disk.is_none_or(|disk| disk == load.id));
        let count = loads.len() as u64;
        request.filter.rank(&mut loads);
        (loads, count)
    }

    pub async fn gather_traffic(&self, node: Option<&str>) -> Result<Vec<TrafficSample>, Error> {
        // The newest that every node has surely taken.
        let last = self.cx.rt().unix_time().saturating_sub(2) / TrafficSample::SECONDS;
        let times =
            (last.saturating_sub(TrafficSample::KEPT - 1)..=last).map(|nth| nth * TrafficSample::SECONDS);
        let mut totals: BTreeMap<_, _> = times.map(|time| (time, Traffic::default())).collect();
        let calls = stream::iter(self.nodes_to_ask(node)?).map(|it| self.cx.peers.call(it, ListTraffic));
        let mut replies = calls.buffer_unordered(HISTORIES_AT_ONCE);
        while let Some(reply) = replies.next().await {
            if node.is_some() && reply.is_err() {
                return Err(Error::Unavailable);
            }
            for sample in reply.unwrap_or_default() {
                totals.entry(sample.time).and_modify(|total| total.add(&sample.traffic));
            }
        }
        Ok(totals.into_iter().map(|(time, traffic)| TrafficSample { time, traffic }).collect())
    }

    async fn list_traffic(self: Rc<Self>, _: NodeId, _: ListTraffic) -> TrafficHistory {
        self.traffic_history.borrow().clone()
    }

    /// By the wall clock, so that all nodes' samples cover the same seconds.
    pub async fn sample_traffic(self: Rc<Self>) {
        let mut before = Traffic::default();
        loop {
            let now = self.cx.rt().unix_time();
            let time = (now + 1).next_multiple_of(TrafficSample::SECONDS);
            self.cx.rt().sleep(Duration::from_secs(time - now)).await;
            let total = self.reporter.metrics().await.traffic;
            let traffic = total.since(&std::mem::replace(&mut before, total.clone()));
            let mut history = self.traffic_history.borrow_mut();
            history.extend((traffic != Traffic::default()).then_some(TrafficSample { time, traffic }));
            if history.len() > TrafficSample::KEPT as usize {
                history.pop_front();
            }
        }
    }
}
