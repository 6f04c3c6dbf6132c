//! Faults, right up to the limits of `docs/internals/audit.md` and never past them.
//!
//! An **episode** is a few faults that overlap, a wait, and their undoing. Health is awaited after only
//! some episodes, so the next often strikes a cluster that is still recovering.

mod budget;
mod chores;
mod copies;
mod drives;
mod faults;
mod filling;
mod old_folders;
mod operator;
mod orders;
mod resuming;
mod slow_drives;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use budget::Budget;
pub use chores::Chore;
pub use copies::{Moment, Moments, Replay};
pub use drives::DriveFault;
pub use faults::Fault;
pub use filling::Filling;
use kelpie_env::Task;
use kelpie_sim_env::{Drive, DriveImage, Process};
use old_folders::OldFolders;
use operator::{Disturbed, Doubts};
use orders::Orders;

use super::RECOVERY;
use super::stage::Stage;
use super::timing::{after, ambush, victim};
use crate::Cluster;
use crate::judge::NEVER;

/// How long an episode's faults stay after the last has struck. The longest outlasts a request's patience.
const LINGER_MILLIS: [u64; 8] = [0, 500, 3000, 6000, 6000, 12_000, 12_000, 32_000];
/// How often the operator looks at the status while health is awaited.
const OPERATOR_SECONDS: u64 = 30;

/// Of each of a node's drives, by its path. The data directory's has none.
type Images = BTreeMap<Option<String>, DriveImage>;

pub struct Nemesis {
    stage: Rc<Stage>,
    cluster: Rc<Cluster>,
    budget: Budget,
    disturbed: Disturbed,
    doubts: Doubts,
    has_rotted: bool,
    moments: Moments,
    /// Nodes whose drives give them a reason to exit.
    ailing: BTreeSet<usize>,
    backups: BTreeMap<usize, Images>,
    old_folders: OldFolders,
    orders: Rc<Orders>,
    /// The node, and how long each operation takes.
    slow_drive: Option<(usize, Duration)>,
    /// Drives that have died, perhaps unnoticed.
    dead_drives: Vec<Drive>,
    /// The nodes whose log devices have died in this episode, and won't recover.
    dead_log_devices: BTreeSet<usize>,
    /// Drives that have been taken out, with the node and the path that they were at.
    unplugged: Vec<(usize, String, Drive)>,
    wrong_clocks: BTreeSet<usize>,
    /// Told to stop. What hasn't exited by the end of the episode is killed.
    terminated: Vec<Process>,
    /// Faults that go on until the end of the episode.
    tasks: Vec<Task>,
}

impl Nemesis {
    pub fn new(stage: &Rc<Stage>, moments: Moments) -> Self {
        Self {
            stage: stage.clone(),
            cluster: stage.cluster.clone(),
            budget: Budget::new(stage.cluster.clone()),
            disturbed: Disturbed::default(),
            doubts: Doubts::default(),
            has_rotted: false,
            moments,
            ailing: BTreeSet::new(),
            backups: BTreeMap::new(),
            old_folders: OldFolders::default(),
            orders: Orders::new(&stage.cluster),
            slow_drive: None,
            dead_drives: Vec::new(),
            dead_log_devices: BTreeSet::new(),
            unplugged: Vec::new(),
            wrong_clocks: BTreeSet::new(),
            terminated: Vec::new(),
            tasks: Vec::new(),
        }
    }

    /// Returns with the cluster healthy, and says whether any bits were flipped, and when health was ok with no
    /// check of the copies. The seed's usual loss of messages goes on to the end.
    pub async fn run(mut self) -> (bool, Vec<Moment>) {
        let (stage, cluster) = (self.stage.clone(), self.cluster.clone());
        let (plan, random) = (&stage.plan, cluster.random());
        cluster.nodes().for_each(|index| self.set_usual_drift(index));
        self.begin_calm();
        cluster.sleep(random.duration(&(Duration::ZERO..=Duration::from_secs(4)))).await;
        self.renew_old_folders();
        let mut first_fault = *random.pick(&plan.faults);
        for _ in 0..plan.episodes {
            self.episode(first_fault).await;
            first_fault = *random.pick(&plan.faults);
            if random.chance(0.5) {
                self.end_shortage();
                self.until_healthy().await;
                self.begin_calm();
                // Losses and power cuts in the very instant are a check of their own, which this one would delay.
                use Fault::{Blackout, Destroy, OlderCopy, OlderThanAnchor, OlderVolume, PowerCut, Rot};
                let is_a_loss = matches!(
                    first_fault,
                    Destroy | OlderCopy | OlderVolume | OlderThanAnchor | Rot | PowerCut | Blackout
                );
                if !is_a_loss && plan.drive_faults.is_empty() {
                    self.check_copies().await;
                }
            }
            if random.chance(0.6) {
                stage.dally(Duration::from_secs(12)).await;
            }
        }
        self.end_shortage();
        self.until_healthy().await;
        self.check_copies().await;
        if let Some(filling) = plan.filling {
            self.fill_up(filling).await;
        }
        // What was held up on the network arrives, and what has given up on it tries again.
        cluster.sleep(plan.weather.straggle_max).await;
        (self.has_rotted, self.moments.unchecked())
    }

    fn set_usual_drift(&self, index: usize) {
        let drift_max = self.stage.plan.drift_max;
        let drift = self.cluster.random().below(2 * drift_max + 1) as i64 - drift_max as i64;
        self.cluster.machine(index).set_drift(drift);
    }

    async fn episode(&mut self, first_fault: Fault) {
        let stage = self.stage.clone();
        let random = stage.random();
        if stage.plan.has_lulls() {
            stage.until_resting(|| stage.resting_gateway().is_some()).await;
            stage.dally(Duration::from_secs(8)).await;
        }
        let was_healthy = stage.calm_since.replace(NEVER) != NEVER;
        self.keep_cut();
        if stage.plan.resumes && random.chance(0.8) {
            self.black_out_and_resume(was_healthy).await;
        }
        for nth in 0..=random.below(4) {
            self.back_up();
            self.strike(if nth == 0 { first_fault } else { *random.pick(&stage.plan.faults) }).await;
            if !stage.plan.chores.is_empty() && random.chance(0.7) {
                self.do_chore(*random.pick(&stage.plan.chores)).await;
            }
            if !stage.plan.drive_faults.is_empty() && random.chance(0.6) {
                self.strike_drive(*random.pick(&stage.plan.drive_faults)).await;
            }
            if stage.plan.log_devices && random.chance(0.4) {
                self.kill_log_device().await;
            }
            stage.dally(Duration::from_secs(6)).await;
        }
        stage.cluster.sleep(Duration::from_millis(*random.pick(&LINGER_MILLIS))).await;
        self.undo();
        self.outlast_slow_drive().await;
    }

    async fn strike(&mut self, fault: Fault) {
        let stage = self.stage.clone();
        match fault {
            // Without delay, since health may have been ok this very instant.
            Fault::Destroy if stage.random().chance(0.4) => {}
            Fault::Destroy | Fault::Blackout if stage.random().chance(0.7) => {
                after(&stage, &stage.saved).await
            }
            _ => ambush(&stage).await,
        }
        let index = victim(&stage);
        tracing::info!("{fault:?}, n{index}");
        stage.count_fault();
        self.disturbed.note(&self.cluster, fault, index);
        self.inflict(fault, index).await;
    }

    fn undo(&mut self) {
        tracing::info!("the faults are undone");
        self.tasks.clear();
        self.terminated.drain(..).for_each(|process| process.kill());
        self.cluster.world.heal();
        self.keep_cut();
        self.cluster.world.set_conditions(self.stage.plan.weather.clone());
        for machine in self.cluster.nodes().map(|index| self.cluster.machine(index)) {
            machine.set_extra_latency(Duration::ZERO);
            machine.drives().iter().for_each(Drive::mend);
            machine.process().inspect(|process| process.resume());
        }
        std::mem::take(&mut self.wrong_clocks).into_iter().for_each(|index| self.set_usual_drift(index));
        self.plug_some_back_in();
        self.replace_log_devices();
        self.restart_the_dead();
        self.keep_slow_drive();
    }

    fn keep_cut(&self) {
        if let Some(cut) = self.stage.plan.lasting_cut {
            let (from, to) = (self.cluster.machine(cut.from), self.cluster.machine(cut.to));
            let world = &self.cluster.world;
            if cut.one_way { world.cut_one_way(&from, &to) } else { world.cut(&from, &to) }
        }
    }

    /// Restarts the nodes that exit, and calls the operator, until it is dropped.
    async fn attend<T>(&mut self) -> T {
        for second in 1.. {
            self.cluster.sleep(Duration::from_secs(1)).await;
            self.restart_the_dead();
            self.keep_slow_drive();
            if second % OPERATOR_SECONDS == 0 {
                self.call_operator_if_due().await;
            }
        }
        unreachable!("what is waited for comes first, or its time limit")
    }

    async fn until_healthy(&mut self) {
        let (cluster, orders) = (self.cluster.clone(), self.orders.clone());
        let dead_drives = std::mem::take(&mut self.dead_drives);
        let health = async {
            drives::until_noticed(&cluster, &dead_drives).await;
            orders.settle().await;
            cluster.until_healthy(RECOVERY).await
        };
        let status = kelpie_env::race(health, self.attend()).await;
        tracing::info!("healthy in epoch {}", status.epoch);
        cluster
            .nodes()
            .filter(|&index| orders.is_leaver(index))
            .for_each(|index| self.budget.note_gone(index));
        self.budget.renew(&status);
        orders.renew();
        self.renew_old_folders();
        self.disturbed = Disturbed::default();
        self.stage.has_struck_new_log.set(false);
        self.doubts = Doubts::begin(&cluster);
        self.note_health().await;
    }

    /// Only the seed's usual weather is left, which may slow things down but is no excuse for an error.
    fn begin_calm(&self) {
        self.cluster.world.set_conditions(self.stage.plan.weather.clone());
        self.stage.calm_since.set(self.stage.tick());
    }

    /// The drives have room again, and no fault follows that could keep a write-back from finding that out.
    fn end_shortage(&self) {
        if self.stage.full_until.get() == NEVER {
            self.stage.full_until.set(self.stage.tick());
        }
    }

    fn any_node(&self) -> usize {
        self.cluster.random().below(self.cluster.size() as u64) as usize
    }

    /// A victim, and one of these shares of the others.
    fn some_nodes(&self, shares: &[f64]) -> Vec<usize> {
        self.victim_and_share(*self.cluster.random().pick(shares))
    }

    fn victim_and_share(&self, share: f64) -> Vec<usize> {
        let victim = victim(&self.stage);
        self.cluster.nodes().filter(|&index| index == victim || self.cluster.random().chance(share)).collect()
    }

    fn back_up(&mut self) {
        for index in self.victim_and_share(0.3) {
            if !self.budget.is_rotten(index) && !self.orders.is_leaver(index) {
                self.backups.insert(index, self.copy_drives(index));
            }
        }
    }

    fn copy_drives(&self, index: usize) -> Images {
        self.drives_of(index).into_iter().map(|(path, drive)| (path, drive.copy())).collect()
    }

    fn restore_drives(&self, index: usize, images: &Images, restore: fn(&Drive, &DriveImage)) {
        for (path, drive) in self.drives_of(index) {
            images.get(&path).inspect(|image| restore(&drive, image));
        }
    }

    /// A node may have exited by itself only because of its drive, or because it was told to leave.
    fn start(&mut self, index: usize) {
        if self.budget.is_gone(index) {
            return;
        }
        if let Some(reason) = self.cluster.member(index).exit_reason() {
            tracing::info!("n{index} had exited: {reason}");
            if self.orders.is_leaver(index) && reason.contains("removed") {
                return self.budget.note_gone(index);
            }
            let is_ruined =
                reason.contains("identity are damaged") || reason.contains("`drives-b` is damaged");
            if self.budget.is_rotten(index) && is_ruined {
                self.empty_folder(index);
            } else {
                assert!(self.ailing.contains(&index), "needless exit: n{index}: {reason}");
            }
        }
        if !self.budget.is_gone(index) {
            self.cluster.start(index);
        }
    }

    fn restart_the_dead(&mut self) {
        for index in self.cluster.nodes() {
            if self.cluster.machine(index).process().is_none() {
                self.start(index);
            }
            self.tend_drives(index);
        }
    }

    fn note_ailing(&mut self, index: usize) {
        self.ailing.insert(index);
        self.doubts.note_ailing(index);
    }

    fn empty_folder(&mut self, index: usize) {
        self.cluster.destroy(index);
        self.note_emptied(index);
    }

    fn note_emptied(&mut self, index: usize) {
        self.backups.remove(&index);
        self.old_folders.forget_backup(index);
        self.budget.note_emptied(index);
        // Its empty folder would join as a newcomer.
        if self.orders.is_leaver(index) {
            self.orders.note_evicted(index);
            self.budget.note_gone(index);
        }
    }
}
