//! Faults, right up to the limits of `docs/promises.md` and never past them.
//!
//! An **episode** is a few faults that overlap, a wait, and their undoing. Health is awaited after only
//! some episodes, so the next often strikes a cluster that is still recovering.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use kelpie_env::Task;
use kelpie_fake::{Conditions, DriveImage, Process};
use kelpie_front::{ClusterCommand, Control, NodeState};

use super::RECOVERY;
use super::stage::Stage;
use super::timing::{after, ambush, churn, victim};
use crate::Cluster;
use crate::judge::NEVER;

const NODES_MAX: usize = 11;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Kill,
    Restart,
    /// One brief fault after another, each in the middle of something.
    Churn,
    Terminate,
    PowerCut,
    Blackout,
    Pause,
    NewAddress,
    /// Empties as many folders as the limits allow, just after a write was saved.
    Destroy,
    /// One folder goes back to a copy, which can tell that it is one.
    OlderCopy,
    /// The same, with no way to tell.
    OlderVolume,
    Rot,
    Join,
    Drain,
    Isolate,
    Split,
    OneWay,
    Bridge,
    Flap,
    Storm,
    SlowLink,
    SlowDrive,
    FailingDrive,
    /// Some or all drives fail or garble their reads, and lose nothing.
    BadReads,
    FullDrives,
}

impl Fault {
    pub const ALL: [Self; 25] = {
        use Fault::*;
        [
            Kill,
            Restart,
            Churn,
            Terminate,
            PowerCut,
            Blackout,
            Pause,
            NewAddress,
            Destroy,
            OlderCopy,
            OlderVolume,
            Rot,
            Join,
            Drain,
            Isolate,
            Split,
            OneWay,
            Bridge,
            Flap,
            Storm,
            SlowLink,
            SlowDrive,
            FailingDrive,
            BadReads,
            FullDrives,
        ]
    };
}

pub struct Nemesis {
    stage: Rc<Stage>,
    cluster: Rc<Cluster>,
    /// Nodes whose data was lost or rolled back since health was last ok.
    harmed: BTreeSet<usize>,
    /// Nodes with flipped bits. Health can't know of those, so they count until the folder is emptied.
    rotten: BTreeSet<usize>,
    has_rotted: bool,
    /// Some node has been rolled back unawares, so silent nodes count as harmed too.
    unaware: bool,
    /// Nodes whose drives give them a reason to exit.
    ailing: BTreeSet<usize>,
    backups: BTreeMap<usize, DriveImage>,
    drained: Option<usize>,
    /// Destroyed, and never to be started again.
    gone: BTreeSet<usize>,
    /// The hosts that held data when health was last ok.
    hosts: BTreeSet<usize>,
    terminated: Vec<Process>,
    tasks: Vec<Task>,
}

impl Nemesis {
    pub fn new(stage: &Rc<Stage>) -> Self {
        Self {
            stage: stage.clone(),
            cluster: stage.cluster.clone(),
            harmed: BTreeSet::new(),
            rotten: BTreeSet::new(),
            has_rotted: false,
            unaware: false,
            ailing: BTreeSet::new(),
            backups: BTreeMap::new(),
            drained: None,
            gone: BTreeSet::new(),
            hosts: (0..stage.plan.layout.hosts).collect(),
            terminated: Vec::new(),
            tasks: Vec::new(),
        }
    }

    /// Returns with the cluster healthy, and says whether any bits were flipped.
    pub async fn run(mut self) -> bool {
        let (stage, cluster) = (self.stage.clone(), self.cluster.clone());
        let (plan, random) = (&stage.plan, cluster.random());
        for index in self.nodes() {
            cluster
                .machine(index)
                .set_drift(random.below(2 * plan.drift_max + 1) as i64 - plan.drift_max as i64);
        }
        self.note_health();
        cluster.sleep(random.duration(&(Duration::ZERO..=Duration::from_secs(4)))).await;
        for _ in 0..plan.episodes {
            if plan.lull_share > 0.0 {
                stage.until_resting(|| stage.resting_gateway().is_some()).await;
                stage.dally(Duration::from_secs(8)).await;
            }
            stage.calm_since.set(NEVER);
            self.keep_cut();
            for nth in 0..=random.below(4) {
                self.back_up();
                self.strike(*random.pick(&plan.faults), nth == 0).await;
                stage.dally(Duration::from_secs(6)).await;
            }
            cluster
                .sleep(Duration::from_millis(
                    *random.pick(&[0, 500, 3000, 6000, 6000, 12_000, 12_000, 32_000]),
                ))
                .await;
            self.undo();
            if random.chance(0.5) {
                self.until_healthy().await;
                self.note_health();
            }
            if random.chance(0.6) {
                stage.dally(Duration::from_secs(12)).await;
            }
        }
        self.until_healthy().await;
        // What was held up on the network arrives, and what has given up on it tries again.
        cluster.sleep(plan.weather.straggle_max).await;
        self.has_rotted
    }

    async fn until_healthy(&mut self) {
        let cluster = self.cluster.clone();
        cluster.world.set_conditions(Conditions::default());
        let restarter = async {
            for second in 1.. {
                cluster.sleep(Duration::from_secs(1)).await;
                self.restart_the_dead();
                if second % 30 == 0 && self.harmed.len() == 2 {
                    accept_loss_if_stranded(&cluster).await;
                }
            }
            unreachable!("health comes first, or the time limit")
        };
        let status = kelpie_env::race(cluster.until_healthy(RECOVERY), restarter).await;
        tracing::info!("healthy in epoch {}", status.epoch);
        self.hosts = self.hosts_without(None);
    }

    /// The hosts that will be left to hold data.
    fn hosts_without(&self, node: Option<usize>) -> BTreeSet<usize> {
        let stays =
            |index: &usize| ![self.drained, node].contains(&Some(*index)) && !self.gone.contains(index);
        self.nodes().filter(stays).map(|index| self.cluster.member(index).host).collect()
    }

    fn note_health(&mut self) {
        let weather = self.stage.plan.weather.clone();
        let calm = weather.loss == 0.0;
        self.cluster.world.set_conditions(weather);
        self.harmed.clear();
        self.unaware = false;
        self.stage.calm_since.set(if calm { self.stage.tick() } else { NEVER });
    }

    fn nodes(&self) -> std::ops::Range<usize> {
        0..self.cluster.size()
    }

    fn any_node(&self) -> usize {
        self.cluster.random().below(self.cluster.size() as u64) as usize
    }

    fn some_nodes(&self, share: f64) -> Vec<usize> {
        let victim = victim(&self.stage);
        self.nodes().filter(|&index| index == victim || self.cluster.random().chance(share)).collect()
    }

    fn back_up(&mut self) {
        for index in self.some_nodes(0.3) {
            if !self.rotten.contains(&index) {
                self.backups.insert(index, self.cluster.machine(index).drive().copy());
            }
        }
    }

    /// Counts the node as harmed, if the limits allow that.
    fn may_harm(&mut self, index: usize) -> bool {
        let mut all = &self.harmed | &self.rotten;
        all.insert(index);
        let allowed = all.len() <= if self.hosts.len() >= 5 { 2 } else { 1 }
            && (!self.unaware || self.leaves_room_for_cut(index));
        self.harmed.extend(allowed.then_some(index));
        allowed
    }

    /// Whether this node may be harmed while one is rolled back unawares. To a takeover from either end of
    /// the lasting cut, the other end is then one more silent node, and three hosts can't bear a second.
    fn leaves_room_for_cut(&self, index: usize) -> bool {
        let Some((one, other, _)) = self.stage.plan.lasting_cut else { return true };
        let with = |end| &(&self.harmed | &self.rotten) | &BTreeSet::from([index, end]);
        self.has_four_hosts() && with(one).len() <= 2 && with(other).len() <= 2
    }

    fn has_four_hosts(&self) -> bool {
        self.hosts.len() > 3 && self.hosts_without(None).len() > 3
    }

    async fn strike(&mut self, fault: Fault, is_first: bool) {
        use Fault::*;
        let (stage, cluster) = (self.stage.clone(), self.cluster.clone());
        let (world, random) = (&cluster.world, cluster.random());
        match fault {
            // Without delay, since health may have been ok this very instant.
            Destroy if random.chance(0.4) => {}
            Destroy | Blackout if random.chance(0.7) => after(&stage, &stage.saved).await,
            _ => ambush(&stage).await,
        }
        let index = victim(&stage);
        let machine = cluster.machine(index);
        let is_allowed = match fault {
            OlderVolume => (is_first || self.unaware) && self.leaves_room_for_cut(index),
            _ if !self.unaware => true,
            Restart | Blackout | Destroy | OlderCopy | Rot => true,
            Kill | Terminate | Pause | Isolate => self.may_harm(index),
            _ => false,
        };
        if !is_allowed {
            return;
        }
        tracing::info!("{fault:?}, n{index}");
        stage.count_fault();
        match fault {
            Kill => machine.kill(),
            Churn => self.tasks.push(cluster.rt().task(churn(stage))),
            Restart => self.start(index),
            Terminate => {
                if let Some(server) = cluster.try_server(index) {
                    // What hasn't exited by the end of the episode is killed.
                    self.terminated.push(server.process.clone());
                    self.tasks.push(cluster.rt().task(async move { _ = server.shut_down().await }));
                }
            }
            PowerCut => {
                for index in self.some_nodes(*random.pick(&[0.0, 0.5])) {
                    tracing::info!("n{index} loses power");
                    cluster.machine(index).set_isolated(random.chance(0.5));
                    cluster.machine(index).power_cut();
                }
            }
            Blackout => {
                self.nodes().for_each(|index| cluster.machine(index).power_cut());
                for index in self.nodes() {
                    stage.dally(Duration::from_millis(300)).await;
                    self.start(index);
                }
            }
            Pause => {
                machine.process().inspect(|process| process.pause());
                stage.pauses.update(|pauses| pauses + 1);
            }
            NewAddress => {
                machine.kill();
                machine.set_address(format!("n{index}:{}", stage.tick()).as_str());
                self.start(index);
            }
            Destroy => {
                for index in [index, self.any_node()] {
                    if self.may_harm(index) {
                        tracing::info!("n{index} is destroyed");
                        self.destroy(index);
                        let is_replaced = stage.plan.layout.repair_after < RECOVERY / 2;
                        if is_replaced && self.hosts_without(Some(index)).len() >= 3 && random.chance(0.4) {
                            tracing::info!("n{index} won't be back");
                            self.gone.insert(index);
                        }
                    }
                }
            }
            OlderCopy | OlderVolume => self.roll_back(index, fault == OlderVolume),
            Rot if self.may_harm(index) => {
                self.rotten.insert(index);
                self.has_rotted = true;
                for _ in 0..=random.below(20) {
                    let files = *random.pick(&["", "store-data", "wal"]);
                    let flipped = machine.drive().flip_bit(files);
                    tracing::debug!("flipped a bit in {flipped:?}");
                }
            }
            Join if cluster.size() < NODES_MAX => self.start(cluster.add(cluster.size())),
            Drain => self.drain(index),
            Isolate => machine.set_isolated(true),
            Split | OneWay | Bridge => {
                let (side, bridge) = (self.some_nodes(*random.pick(&[0.0, 0.4])), self.any_node());
                let outward = random.chance(0.5);
                tracing::info!("{side:?} against the rest; outward: {outward}, bridge: n{bridge}");
                for other in self.nodes().filter(|other| !side.contains(other)) {
                    for (one, other) in side.iter().map(|&one| (one, other)) {
                        let (inside, outside) = (cluster.machine(one), cluster.machine(other));
                        match fault {
                            OneWay if outward => world.cut_one_way(&inside, &outside),
                            OneWay => world.cut_one_way(&outside, &inside),
                            Bridge if one == bridge || other == bridge => {}
                            _ => world.cut(&inside, &outside),
                        }
                    }
                }
            }
            Flap => self.tasks.push(cluster.rt().task(async move {
                for isolated in [true, false].into_iter().cycle() {
                    machine.set_isolated(isolated);
                    stage.dally(Duration::from_secs(8)).await;
                }
            })),
            Storm => {
                let chance = || *random.pick(&[0.0, 0.02, 0.2]);
                world.set_conditions(Conditions {
                    latency: Duration::from_micros(100)..=Duration::from_millis(*random.pick(&[1, 20, 300])),
                    loss: chance(),
                    duplication: chance(),
                    reset: chance(),
                    straggle: chance(),
                    straggle_max: Duration::from_secs(*random.pick(&[1, 5, 20])),
                });
            }
            SlowLink => machine.set_extra_latency(Duration::from_millis(*random.pick(&[5, 100, 700]))),
            SlowDrive => {
                let slowest = Duration::from_millis(*random.pick(&[20, 300, 4000]));
                machine.drive().set_latency(Duration::from_millis(1)..=slowest);
            }
            FailingDrive => {
                self.ailing.insert(index);
                match random.below(2) {
                    0 => machine.drive().fail_writes(0.1),
                    _ => machine.drive().fail_syncs(0.1),
                }
            }
            BadReads => {
                let (kind, chance) = (random.below(3), *random.pick(&[0.1, 0.7, 1.0]));
                for index in self.some_nodes(*random.pick(&[0.0, 1.0, 1.0])) {
                    self.ailing.insert(index);
                    let drive = cluster.machine(index).drive();
                    match kind {
                        0 => drive.fail_reads(chance),
                        1 => drive.garble_reads(chance),
                        _ => drive.blank_reads(),
                    }
                }
            }
            FullDrives => {
                for index in self.some_nodes(*random.pick(&[0.0, 0.5, 1.0])) {
                    let drive = cluster.machine(index).drive();
                    drive.set_capacity(drive.used_space() + random.below(64) * 4096);
                    self.ailing.insert(index);
                }
            }
            Rot | Join => {}
        }
    }

    /// A node may have exited by itself only because of its drive.
    fn start(&mut self, index: usize) {
        if self.gone.contains(&index) {
            return;
        }
        if let Some(reason) = self.cluster.member(index).exit_reason() {
            tracing::info!("n{index} had exited: {reason}");
            if self.rotten.contains(&index) && reason.contains("empty the folder") {
                self.destroy(index);
            } else {
                assert!(self.ailing.contains(&index), "needless exit: n{index}: {reason}");
            }
        }
        self.cluster.start(index);
    }

    fn destroy(&mut self, index: usize) {
        self.cluster.destroy(index);
        self.backups.remove(&index);
        self.rotten.remove(&index);
        self.harmed.insert(index);
    }

    fn roll_back(&mut self, index: usize, unaware: bool) {
        if let Some(backup) = self.backups.get(&index).cloned()
            && self.may_harm(index)
        {
            tracing::info!("n{index} is rolled back");
            self.cluster.machine(index).kill();
            self.cluster.machine(index).drive().restore(&backup, unaware);
            self.unaware |= unaware;
            self.stage.work.borrow_mut().unaware_rollbacks += u64::from(unaware);
            self.start(index);
        }
    }

    fn drain(&mut self, index: usize) {
        let host = self.cluster.member(index).host;
        let harmed = (&self.harmed | &self.rotten).len();
        let is_spare =
            self.hosts.len() >= if harmed > 1 { 6 } else { 4 } && self.hosts_without(Some(index)).len() >= 3;
        if self.drained.is_some() || !is_spare {
            return;
        }
        self.drained = Some(index);
        self.hosts.remove(&host);
        let cluster = self.cluster.clone();
        self.cluster.rt().spawn(async move {
            let command = ClusterCommand::Drain { node: cluster.member(index).name.clone(), on: true };
            let outcome = cluster.any_server().await.call(async |node| node.administer(command).await).await;
            tracing::info!("draining n{index}: {outcome:?}");
        });
    }

    /// Three hosts can't bear a loss as well: the two that are left must hear each other to be a majority.
    fn keep_cut(&self) {
        let is_bearable = self.has_four_hosts() || (self.harmed.is_empty() && self.rotten.is_empty());
        if let Some((one, other, one_way)) = self.stage.plan.lasting_cut.filter(|_| is_bearable) {
            let (world, one, other) =
                (&self.cluster.world, self.cluster.machine(one), self.cluster.machine(other));
            if one_way { world.cut_one_way(&one, &other) } else { world.cut(&one, &other) }
        }
    }

    fn undo(&mut self) {
        tracing::info!("the faults are undone");
        self.tasks.clear();
        self.terminated.drain(..).for_each(|process| process.kill());
        self.cluster.world.heal();
        self.keep_cut();
        self.cluster.world.set_conditions(self.stage.plan.weather.clone());
        for machine in self.nodes().map(|index| self.cluster.machine(index)) {
            let drive = machine.drive();
            machine.set_extra_latency(Duration::ZERO);
            drive.set_latency(Duration::from_micros(20)..=Duration::from_micros(300));
            drive.set_capacity(1 << 40);
            drive.fail_syncs(0.0);
            drive.fail_writes(0.0);
            drive.mend_reads();
            machine.process().inspect(|process| process.resume());
        }
        self.restart_the_dead();
    }

    fn restart_the_dead(&mut self) {
        for index in self.nodes() {
            if self.cluster.machine(index).process().is_none() {
                self.start(index);
            }
        }
    }
}

/// A log that had fewer than five keepers loses its majority with two of them, and waits for the operator.
/// No saved write may be lost by that, so the checks stay as strict as ever.
async fn accept_loss_if_stranded(cluster: &Cluster) {
    let server = cluster.any_server().await;
    if let Some(status) = server.status().await.filter(|status| !status.stranded.is_empty()) {
        let silent = status.nodes.into_iter().filter(|node| !node.reporting && node.state != NodeState::Out);
        let lost = silent.map(|node| node.name).collect();
        let command = ClusterCommand::AcceptLoss { lost };
        let outcome = server.call(async |node| node.administer(command).await).await;
        tracing::info!("accepting the loss: {outcome:?}");
    }
}
