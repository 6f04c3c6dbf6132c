//! The kinds of fault, and what each does to the cluster.

use std::time::Duration;

use kelpie_node_api::ClusterCommand;
use kelpie_sim_env::{Conditions, Drive, Filter, Random};

use super::Nemesis;
use crate::judge::NEVER;
use crate::swarm::RECOVERY;
use crate::swarm::timing::churn;

const NODES_MAX: usize = 11;
const ANCHOR_HANG_MAX: Duration = Duration::from_secs(4);
/// In parts per million: a thousandth of the true rate, a third, three times, and twenty times.
const WRONG_DRIFTS: [i64; 4] = [-999_000, -667_000, 2_000_000, 19_000_000];

/// Seeds draw from these in this order, so a change to it changes every seed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::VariantArray)]
pub enum Fault {
    Kill,
    Restart,
    /// One brief fault after another, each in the middle of something.
    Churn,
    Terminate,
    PowerCut,
    Blackout,
    Pause,
    /// A pause that the node's clock doesn't count, as inside a paused VM.
    StoppedClock,
    /// A clock runs many times too fast or too slow.
    WrongClock,
    NewAddress,
    /// Empties as many folders as the limits allow, just after a write was saved.
    Destroy,
    /// One folder goes back to a copy. Unless its host is rebooted too, it can tell, by its files as well.
    OlderCopy,
    /// The same, always with a reboot, and so with no sign at all. In both the anchor goes back too.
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
    /// Its heartbeats get through, but not its calls, or not the large ones.
    Filtered,
    FrozenDrive,
    /// A reboot on a snapshot of the volumes alone, which the anchor may give away.
    OlderThanAnchor,
    /// Its anchor's drive hangs for some seconds.
    AilingAnchor,
}

impl Nemesis {
    /// Faults that strike several nodes choose those themselves, and ignore `index`.
    pub(super) async fn inflict(&mut self, fault: Fault, index: usize) {
        let (stage, cluster) = (self.stage.clone(), self.cluster.clone());
        let machine = cluster.machine(index);
        let millis = |choices: &[u64]| Duration::from_millis(*cluster.random().pick(choices));
        match fault {
            Fault::Kill if cluster.random().chance(0.5) => machine.reboot(),
            Fault::Kill => machine.kill(),
            Fault::Restart => self.start(index),
            Fault::Churn => self.tasks.push(cluster.rt().task(churn(stage))),
            Fault::Terminate => self.terminate(index),
            Fault::PowerCut => self.cut_power(),
            Fault::Blackout => self.black_out().await,
            Fault::Pause => {
                machine.process().inspect(|process| process.pause());
                stage.count_pause(index);
            }
            Fault::StoppedClock => {
                machine.process().inspect(|process| process.suspend());
                stage.count_pause(index);
                self.count_clock_fault();
            }
            Fault::WrongClock => {
                machine.set_drift(*cluster.random().pick(&WRONG_DRIFTS));
                self.wrong_clocks.insert(index);
                self.count_clock_fault();
            }
            Fault::NewAddress => {
                machine.kill();
                machine.set_address(format!("n{index}:{}", stage.tick()).as_str());
                self.start(index);
            }
            Fault::Destroy => [index, self.any_node()].into_iter().for_each(|index| self.destroy(index)),
            Fault::OlderCopy | Fault::OlderVolume => self.roll_back(index, fault == Fault::OlderVolume),
            Fault::Rot => self.rot(index),
            Fault::Join if cluster.size() < NODES_MAX.max(cluster.layout.nodes + 2) => {
                self.start(cluster.add(cluster.size()))
            }
            Fault::Join => {}
            Fault::Drain => self.drain(index),
            Fault::Isolate => machine.set_isolated(true),
            Fault::Split | Fault::OneWay | Fault::Bridge => self.partition(fault),
            Fault::Flap => self.flap(index),
            Fault::Storm => self.raise_storm(),
            Fault::SlowLink => machine.set_extra_latency(millis(&[5, 100, 700])),
            Fault::SlowDrive => {
                self.any_drive(index).set_latency(Duration::from_millis(1)..=millis(&[20, 300, 4000]))
            }
            Fault::FailingDrive => self.fail_drive(index),
            Fault::BadReads => self.spoil_reads(),
            Fault::FullDrives => self.fill_drives(),
            Fault::Filtered => machine.set_filter(Some(*cluster.random().pick(&Filter::ALL))),
            Fault::FrozenDrive => self.any_drive(index).freeze(),
            Fault::OlderThanAnchor => self.roll_back_volumes(index),
            Fault::AilingAnchor => self.hang_anchor(index),
        }
    }

    fn count_clock_fault(&self) {
        self.stage.work.borrow_mut().clock_faults += 1;
    }

    fn terminate(&mut self, index: usize) {
        if let Some(server) = self.cluster.try_server(index) {
            self.terminated.push(server.process.clone());
            self.tasks.push(self.cluster.rt().task(async move { _ = server.shut_down().await }));
        }
    }

    fn cut_power(&self) {
        for index in self.some_nodes(&[0.0, 0.5]) {
            tracing::info!("n{index} loses power");
            let machine = self.cluster.machine(index);
            machine.set_isolated(self.cluster.random().chance(0.5));
            machine.power_cut();
        }
    }

    async fn black_out(&mut self) {
        self.cluster.nodes().for_each(|index| self.cluster.machine(index).power_cut());
        for index in self.cluster.nodes() {
            self.stage.dally(Duration::from_millis(300)).await;
            self.start(index);
        }
    }

    fn destroy(&mut self, index: usize) {
        if !self.budget.try_harm(index) {
            return;
        }
        tracing::info!("n{index} is destroyed");
        self.empty_folder(index);
        let goes_out_in_time = self.cluster.layout.repair_after < RECOVERY / 2;
        if goes_out_in_time && self.budget.can_do_without(index) && self.cluster.random().chance(0.4) {
            tracing::info!("n{index} won't be back");
            self.budget.note_gone(index);
        }
    }

    fn roll_back(&mut self, index: usize, always_reboots: bool) {
        let Some(backup) = self.backups.get(&index).filter(|_| self.budget.try_harm(index)) else { return };
        tracing::info!("n{index} is rolled back");
        let machine = self.cluster.machine(index);
        // Without a reboot the run directory gives the rollback away.
        let reboots = self.cluster.random().chance(0.4) || always_reboots;
        if reboots {
            machine.reboot();
            self.stage.work.borrow_mut().unaware_rollbacks += 1;
        } else {
            machine.kill();
        }
        self.restore_drives(index, backup, if reboots { Drive::restore } else { Drive::restore_files });
        self.start_on_backup(index);
    }

    fn roll_back_volumes(&mut self, index: usize) {
        let Some(backup) = self.backups.get(&index).filter(|_| self.budget.try_harm(index)) else { return };
        tracing::info!("n{index} is rolled back, but for its anchor");
        self.cluster.machine(index).reboot();
        self.stage.work.borrow_mut().anchored_rollbacks += 1;
        self.restore_drives(index, backup, Drive::restore_volume);
        self.start_on_backup(index);
    }

    fn hang_anchor(&self, index: usize) {
        let (cluster, anchor) = (self.cluster.clone(), self.cluster.machine(index).anchor());
        anchor.freeze();
        self.cluster.rt().spawn(async move {
            cluster.sleep(cluster.random().duration(&(Duration::ZERO..=ANCHOR_HANG_MAX))).await;
            anchor.mend();
        });
    }

    fn start_on_backup(&mut self, index: usize) {
        // The copy may be of an empty folder, and then the node's old identity is replaced.
        if self.cluster.machine(index).drive().files().is_empty() {
            self.old_folders.forget_backup(index);
        }
        self.start(index);
    }

    fn rot(&mut self, index: usize) {
        if !self.budget.try_rot(index) {
            return;
        }
        self.has_rotted = true;
        let (random, drive) = (self.cluster.random(), self.any_drive(index));
        for _ in 0..=random.below(20) {
            let files = *random.pick(&["", "store-data", "wal"]);
            let flipped = drive.flip_bit(files);
            tracing::debug!("flipped a bit in {flipped:?}");
        }
    }

    fn drain(&mut self, index: usize) {
        if !self.budget.try_drain(index) {
            return;
        }
        let cluster = self.cluster.clone();
        self.cluster.rt().spawn(async move {
            let command = ClusterCommand::Drain { node: cluster.member(index).name.clone(), on: true };
            let outcome = cluster.any_server().await.administer(command).await;
            tracing::info!("draining n{index}: {outcome:?}");
        });
    }

    fn partition(&self, fault: Fault) {
        let (cluster, world) = (&self.cluster, &self.cluster.world);
        let (side, bridge) = (self.some_nodes(&[0.0, 0.4]), self.any_node());
        let outward = cluster.random().chance(0.5);
        tracing::info!("{side:?} against the rest; outward: {outward}, bridge: n{bridge}");
        for other in cluster.nodes().filter(|other| !side.contains(other)) {
            for &one in &side {
                let (inside, outside) = (cluster.machine(one), cluster.machine(other));
                match fault {
                    Fault::OneWay if outward => world.cut_one_way(&inside, &outside),
                    Fault::OneWay => world.cut_one_way(&outside, &inside),
                    Fault::Bridge if one == bridge || other == bridge => {}
                    _ => world.cut(&inside, &outside),
                }
            }
        }
    }

    fn flap(&mut self, index: usize) {
        let (stage, machine) = (self.stage.clone(), self.cluster.machine(index));
        self.tasks.push(self.cluster.rt().task(async move {
            for isolated in [true, false].into_iter().cycle() {
                machine.set_isolated(isolated);
                stage.dally(Duration::from_secs(8)).await;
            }
        }));
    }

    fn raise_storm(&self) {
        let random = self.cluster.random();
        let chance = || *random.pick(&[0.0, 0.02, 0.2]);
        self.cluster.world.set_conditions(Conditions {
            latency: Duration::from_micros(100)..=Duration::from_millis(*random.pick(&[1, 20, 300])),
            loss: chance(),
            duplication: chance(),
            reset: chance(),
            straggle: chance(),
            straggle_max: Duration::from_secs(*random.pick(&[1, 5, 20])),
        });
    }

    fn fail_drive(&mut self, index: usize) {
        self.note_ailing(index);
        let drive = self.any_drive(index);
        match self.cluster.random().below(2) {
            0 => drive.fail_writes(0.1),
            _ => drive.fail_syncs(0.1),
        }
    }

    fn spoil_reads(&mut self) {
        let random = self.cluster.random();
        let (kind, chance) = (random.below(3), *random.pick(&[0.1, 0.7, 1.0]));
        for index in self.some_nodes(&[0.0, 1.0, 1.0]) {
            self.note_ailing(index);
            let drive = self.any_drive(index);
            match kind {
                0 => drive.fail_reads(chance),
                1 => drive.garble_reads(chance),
                _ => drive.blank_reads(),
            }
        }
    }

    fn fill_drives(&mut self) {
        self.stage.full_until.set(NEVER);
        for index in self.some_nodes(&[0.0, 0.5, 1.0]) {
            self.note_ailing(index);
            let drive = self.any_drive(index);
            let full = drive.used_space() + self.cluster.random().below(64) * 4096;
            // Drawn apart. What has filled the drive is then a program that keeps deleting its files, and making more.
            let apart = Random::new(self.cluster.world.elapsed().as_nanos() as u64 + index as u64);
            let freed = *apart.pick(&[0, 0, 0, 64 << 20]);
            drive.set_capacity(full + freed);
            drive.share_space(2 * freed, apart.u64());
        }
    }
}
