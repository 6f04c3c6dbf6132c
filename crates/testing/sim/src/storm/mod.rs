//! A large cluster on slow links loses a host and then a rack, under load. Does repair become a storm?

mod load;
mod report;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, stream};
use kelpie_node_api::{ClusterCommand, Control, Health, NodeMetrics, NodeState, Status};
use load::{Disk, OBJECT_BYTES, Tally};
pub use report::{Loss, Report, Waits};

use crate::{Cluster, Layout};

const REPAIR_AFTER: Duration = Duration::from_secs(5);
/// Long enough for each disk to make a checkpoint.
/// The logs move to their gateways meanwhile.
const WARM_UP: Duration = Duration::from_secs(5);
const HEALTHY_TIME: Duration = Duration::from_secs(20);
const REPAIR_TIME_MAX: Duration = Duration::from_secs(400);
const GLANCE: Duration = Duration::from_millis(50);
const LOOK: Duration = Duration::from_millis(250);
const FILLS_AT_ONCE: usize = 32;
/// Nodes with a part to play, each in a rack of its own. The first also watches.
const OPERATOR: usize = 0;
const LONE_VICTIM: usize = 1;
const RESTARTED: usize = 2;
const DOOMED_RACK: usize = 3;

#[derive(Clone, Debug, clap::Args)]
pub struct Storm {
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    #[arg(long, default_value_t = 600)]
    pub nodes: usize,
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u16).range(6..))]
    pub racks: u16,
    /// Each way, on each node.
    #[arg(long, default_value_t = 2048)]
    pub link_kib_s: u64,
    /// What the first host to die holds.
    #[arg(long, default_value_t = 256)]
    pub host_mib: u64,
    /// What the rack holds.
    #[arg(long, default_value_t = 2048)]
    pub rack_mib: u64,
    /// Requests a second to each disk. Every node that will live throughout has one attached.
    #[arg(long, default_value_t = 5)]
    pub iops: u32,
    /// Has recovery go at this rate, and not adapt.
    #[arg(long)]
    pub fixed_kib_s: Option<u64>,
}

/// How often something else makes an epoch in the middle of a repair.
#[derive(Clone, Copy, PartialEq)]
enum Meddling {
    Never,
    Thrice,
}

struct Run {
    storm: Storm,
    cluster: Rc<Cluster>,
    tally: Rc<Tally>,
    dead: RefCell<BTreeSet<String>>,
    wrongly_down: RefCell<BTreeSet<String>>,
    /// What nodes had copied before they were restarted, which they forget.
    forgotten_bytes: Cell<u64>,
}

impl Storm {
    /// # Panics
    /// On a wrong answer, or if the cluster can't be set up.
    pub fn run(&self) -> Report {
        let layout = Layout {
            racks: self.racks.into(),
            cache_size: 2 << 20,
            repair_after: REPAIR_AFTER,
            ..Layout::of(self.nodes)
        };
        Cluster::simulate(self.seed, layout, async |cluster| {
            let (tally, dead, wrongly_down, forgotten_bytes) = Default::default();
            Rc::new(Run { storm: self.clone(), cluster, tally, dead, wrongly_down, forgotten_bytes })
                .play()
                .await
        })
    }
}

impl Run {
    async fn play(self: Rc<Self>) -> Report {
        let Self { storm, cluster, .. } = &*self;
        let rack: Vec<_> = (DOOMED_RACK..storm.nodes).step_by(storm.racks.into()).collect();
        tracing::info!("formed");
        let disks = self.fill(&rack).await;
        self.administer(ClusterCommand::RecoveryRate { rate: storm.fixed_kib_s.map(|rate| rate << 10) })
            .await;
        // The scrubber's rate suits links a thousand times faster.
        self.administer(ClusterCommand::ScrubRate { rate: Some(0) }).await;
        cluster.sleep(REPAIR_AFTER).await;
        cluster.until_healthy(REPAIR_TIME_MAX).await;
        tracing::info!("filled");

        (0..storm.nodes).for_each(|index| self.limit_link(index));
        for disk in disks {
            let interval = Duration::from_secs(1) / storm.iops;
            cluster.rt().spawn(disk.work(cluster.clone(), interval, self.tally.clone()));
        }
        cluster.rt().spawn(self.clone().watch_epochs());
        cluster.sleep(WARM_UP).await;
        self.take_writes();
        cluster.sleep(HEALTHY_TIME).await;
        let healthy_writes = self.take_writes();
        let host = self.lose(&[LONE_VICTIM], Meddling::Never).await;
        tracing::info!("healthy writes: {healthy_writes}; host: {host}");
        let rack = self.lose(&rack, Meddling::Thrice).await;
        Report {
            healthy_writes,
            host,
            rack,
            wrongly_down: self.wrongly_down.take(),
            io_errors: self.tally.errors.get(),
        }
    }

    async fn fill(&self, rack: &[usize]) -> Vec<Disk> {
        let is_spared = |index: &usize| !rack.contains(index) && ![LONE_VICTIM, RESTARTED].contains(index);
        let gateways: Vec<_> = (0..self.storm.nodes).filter(is_spared).collect();
        let (host, rack) = (self.names(&[LONE_VICTIM]), self.names(rack));
        let disks = stream::iter(gateways.iter().zip(0..)).map(async |(&gateway, number)| {
            let share = |mib: u64| ((mib << 20) / OBJECT_BYTES + number) / gateways.len() as u64;
            let quotas = [(&host[..], share(self.storm.host_mib)), (&rack[..], share(self.storm.rack_mib))];
            Disk::fill(&self.cluster, format!("disk{number}"), gateway, &quotas).await
        });
        disks.buffer_unordered(FILLS_AT_ONCE).collect().await
    }

    async fn lose(self: &Rc<Self>, victims: &[usize], meddling: Meddling) -> Loss {
        let (cluster, rt) = (&self.cluster, self.cluster.rt());
        let mut bytes_lost = 0;
        let first_epoch = self.metrics(OPERATOR).await.epoch;
        for &victim in victims {
            bytes_lost += self.metrics(victim).await.used_bytes;
        }
        for &victim in victims {
            cluster.machine(victim).set_isolated(true);
            cluster.destroy(victim);
        }
        self.dead.borrow_mut().extend(self.names(victims));
        let copied_before = self.bytes_copied().await;
        self.tally.longest_wait.take();
        self.take_writes();

        let deadline = rt.now() + REPAIR_TIME_MAX;
        let down = self.until(|it| it.nodes_down >= victims.len() as u64, 4 * REPAIR_AFTER).await;
        self.until(|it| it.nodes_down == 0, 4 * REPAIR_AFTER).await;
        let (writes_before_repair, began) = (self.take_writes(), rt.now());
        let (mut writes_in_repair, mut repair_time) = (None, None);
        let (mut bytes_copied, mut copying_time, mut meddlings) = (0, Duration::ZERO, 0);
        while repair_time.is_none() && rt.now() < deadline {
            cluster.sleep(LOOK).await;
            let copied = self.bytes_copied().await - copied_before;
            let is_copying = copied > std::mem::replace(&mut bytes_copied, copied);
            if writes_in_repair.is_none() {
                copying_time = rt.now() - began;
                writes_in_repair = (copied >= bytes_lost / 10 * 9).then(|| self.take_writes());
            }
            if meddling == Meddling::Thrice && meddlings < 3 && copied > bytes_lost / 5 * (meddlings + 1) {
                self.meddle(meddlings).await;
                meddlings += 1;
            } else if !is_copying && self.status().await.health == Health::Ok {
                repair_time = Some(rt.now() - began);
            }
        }
        Loss {
            hosts: victims.len(),
            epochs_to_down: down.epoch - first_epoch,
            epochs_in_all: self.metrics(OPERATOR).await.epoch - first_epoch,
            bytes_lost,
            bytes_copied,
            copying_time,
            repair_time,
            writes_before_repair,
            writes_in_repair: writes_in_repair.unwrap_or_else(|| self.take_writes()),
            longest_wait: self.tally.longest_wait.get(),
        }
    }

    /// Brings about an epoch in the middle of repair, of another kind each time.
    async fn meddle(&self, turn: u64) {
        match turn {
            0 => {
                let joiner = self.cluster.add(self.storm.nodes);
                self.limit_link(joiner);
                self.cluster.start(joiner);
            }
            1 => {
                self.forgotten_bytes.set(self.metrics(RESTARTED).await.recovery_bytes_copied);
                self.cluster.start(RESTARTED);
            }
            _ => {
                let node = self.cluster.member(OPERATOR).name.clone();
                self.administer(ClusterCommand::Maintenance { node, on: true }).await;
            }
        }
    }

    /// Looks in each new epoch for living nodes that aren't up.
    async fn watch_epochs(self: Rc<Self>) {
        let mut seen = 0;
        loop {
            seen = self.until(|it| it.epoch != seen, REPAIR_TIME_MAX).await.epoch;
            let this = self.clone();
            self.cluster.rt().spawn(async move {
                let absent = this.status().await.nodes.into_iter().filter(|node| node.state != NodeState::Up);
                let alive = absent.map(|node| node.name).filter(|name| !this.dead.borrow().contains(name));
                this.wrongly_down.borrow_mut().extend(alive);
            });
        }
    }

    /// The operator's node's metrics, once they pass the test or time is up.
    async fn until(&self, test: impl Fn(&NodeMetrics) -> bool, limit: Duration) -> NodeMetrics {
        let deadline = self.cluster.rt().now() + limit;
        loop {
            let metrics = self.metrics(OPERATOR).await;
            if test(&metrics) || self.cluster.rt().now() >= deadline {
                return metrics;
            }
            self.cluster.sleep(GLANCE).await;
        }
    }

    async fn metrics(&self, index: usize) -> NodeMetrics {
        let Some(server) = self.cluster.try_server(index) else { return NodeMetrics::default() };
        server.call(async |node| node.metrics().await).await.unwrap_or_default()
    }

    async fn bytes_copied(&self) -> u64 {
        let all = futures::future::join_all(self.cluster.nodes().map(|index| self.metrics(index))).await;
        self.forgotten_bytes.get() + all.iter().map(|it| it.recovery_bytes_copied).sum::<u64>()
    }

    async fn status(&self) -> Status {
        self.cluster.server(OPERATOR).status().await.expect("the operator's node lives")
    }

    async fn administer(&self, command: ClusterCommand) {
        // It may well fail in a control run, which goes on regardless.
        let outcome = self.cluster.server(OPERATOR).administer(command).await;
        tracing::debug!(?outcome, "gave an order");
    }

    fn names(&self, indices: &[usize]) -> Vec<String> {
        indices.iter().map(|&index| self.cluster.member(index).name.clone()).collect()
    }

    fn limit_link(&self, index: usize) {
        self.cluster.machine(index).set_bandwidth(Some(self.storm.link_kib_s << 10));
    }

    fn take_writes(&self) -> Waits {
        Waits::of(self.tally.writes.take())
    }
}
