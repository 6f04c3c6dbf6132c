//! The faults, one round of each.

use clap::ValueEnum;
use rustix::process::Signal;
use serde::{Deserialize, Serialize};

use super::cluster::MACHINES;
use super::mode::Mode;
use super::nemesis::Nemesis;
use crate::error::Result;
use crate::history::{FaultKind, IncidentKind};

/// The slowest come first, so that a batch doesn't end by waiting for them.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Scenario {
    /// By name, with --next: all go over to the next release, half go back, and the format is raised, amid other faults
    Upgrade,
    /// By name: the secret is changed, in calm, with nodes dead, and with nodes paused
    NewSecret,
    /// By name: two nodes go back to backups from before two others were replaced, among four hosts or seven
    LongAgo,
    /// By name: the removed voter of three returns after a power cut, beside its two emptied peers
    OldVoter,
    /// By name: three hosts grow to four or five, and shrink again by drains and removals
    Resizing,
    /// By name: nodes that were replaced or removed wake up, or are started again
    Returners,
    /// By name: two hosts are lost, and nodes are killed in the middle of `accept-loss`
    AcceptLoss,
    /// By name: two holders are emptied and the third is killed, while recovery is limited or paused
    SlowRepair,
    /// By name, with root and FUSE: a drive with last copies stalls, fills and opens late, in a slow repair or drain
    SickDrives,
    /// By name, with root and FUSE: takeovers need a keeper whose syncs take over a second
    SlowSyncs,
    /// By name, with root and FUSE: syncs fail on two nodes, and then every node's power is cut
    FailingSyncs,
    /// `shuffle` and the faults from `eclipse` to `drain`, in random order
    Medley,
    /// Most nodes paused for longer than a request may wait, so that requests fail
    Outage,
    /// Outage and all from `older` on, in random order, some with other nodes cut off meanwhile
    Shuffle,
    /// Every node is killed, one or two are rolled back in place, and two others start over 30 s late
    Latecomers,
    /// One or two hosts never return from a power cut, and are given up with one command
    Casualties,
    /// Two nodes fail to start forty times, and are then needed, since a third is dead
    FailedStarts,
    /// Two drives are emptied among three hosts, and later also rolled back
    ThreeHosts,
    /// The same among four
    FourHosts,
    /// The nodes of reserved disks are restarted, paused or cut off, often in mid-migration
    Reservations,
    /// Nodes are killed, paused or cut off, gateways among them, while disks keep moving between threads
    Commotion,
    /// Every vhost-user relay is killed, often in mid-migration
    Relays,
    /// The packets of a VM's connection are held up until after it has closed it and tried again
    Stragglers,
    /// A gateway dies as its disk's log moves to it, and two of the keepers are emptied or rolled back
    Moving,
    /// A holder freezes, so that writes are staged on a stand-in, and then the other two are destroyed
    StandIns,
    /// Every holder of an object has a drive drained and wiped, and then two have one pulled out or swapped
    Drives,
    /// All but two gateways are paused for longer than a request may stall
    Eclipse,
    /// A partition heals during repair, and comes back, twice
    Tide,
    /// Every node is restarted in turn while links stay cut
    Detour,
    /// Two nodes are emptied in turn, each while the other is catching up, twice
    Relapse,
    /// A gateway is killed, then the next in mid-takeover, then the next
    Succession,
    /// A gateway is paused and replaced, and wakes as its replacement is paused
    Boomerang,
    /// A gateway is killed again and again, as its guests reconnect
    Rebound,
    /// Nodes are killed or paused in the middle of snapshots, clones and other commands
    Ambush,
    /// A fault strikes just as an idle disk wakes
    Awakening,
    /// Two nodes stall for moments at a time, and then two others are killed
    Limp,
    /// Nodes are killed during a drain, which is then called off
    Drain,
    /// Clients close with deep queues, during pauses of their keepers or their gateway, and between them
    Desertion,
    /// Nodes come back on older copies of their folders
    Older,
    /// A node is lost for good, and new ones join during the recovery
    Join,
    /// Bits flip in the files of two nodes
    Rot,
    /// Two holders of a busy object are destroyed
    Holders,
    /// Two keepers of a busy log are destroyed, sometimes with its gateway killed too
    Keepers,
    /// Nodes come back on empty folders
    Empty,
    /// Drives fill up
    Full,
    /// Every node is killed at once
    Blackout,
    /// A node's link goes down and up, again and again
    Flap,
    /// A two-sided partition
    Split,
    /// Some nodes can send but not hear, or hear but not send
    OneWay,
    /// Two groups can each reach a third, but not each other
    Bridge,
    /// A gateway in use is killed, paused or cut off
    Gateway,
    /// SIGKILL
    Kill,
    /// SIGSTOP
    Pause,
    /// SIGTERM
    Stop,
    /// Nodes are killed and restarted at once, one after another
    Restart,
    /// No faults
    Calm,
}

impl Scenario {
    pub const ORDERS: [Scenario; 11] = {
        use Scenario::*;
        [Eclipse, Tide, Detour, Relapse, Succession, Boomerang, Rebound, Ambush, Awakening, Limp, Drain]
    };

    /// Those that are run unless others are named.
    pub fn routine() -> Vec<Scenario> {
        Scenario::value_variants().iter().copied().filter(|scenario| !scenario.is_run_by_name()).collect()
    }

    /// A round of these takes minutes, or needs more of the machine.
    fn is_run_by_name(self) -> bool {
        use Scenario::*;
        matches!(
            self,
            Upgrade | NewSecret | LongAgo | OldVoter | Resizing | Returners | AcceptLoss | SlowRepair
        ) || self.needs_devices()
    }

    pub fn needs_devices(self) -> bool {
        matches!(self, Scenario::SickDrives | Scenario::SlowSyncs | Scenario::FailingSyncs)
    }

    /// Between them, the scenarios use every mode.
    pub fn usual_mode(self) -> Mode {
        match self {
            Scenario::Medley | Scenario::Succession | Scenario::Upgrade | Scenario::Relays => Mode::Vhost,
            Scenario::Tide => Mode::Threads,
            Scenario::Commotion => Mode::Restless,
            // On FUSE, io_uring would wait for a drive on the node's own thread.
            _ if self.needs_devices() => Mode::Threads,
            Scenario::Detour => Mode::Unpolled,
            Scenario::Relapse => Mode::Staged,
            Scenario::Boomerang => Mode::Clones,
            Scenario::Eclipse | Scenario::Rebound => Mode::Deep,
            Scenario::Ambush => Mode::Chores,
            Scenario::Awakening => Mode::Drowsy,
            Scenario::Limp => Mode::Serial,
            Scenario::Drain => Mode::Hogs,
            Scenario::Desertion => Mode::Floods,
            Scenario::Latecomers => Mode::Crowd,
            Scenario::Moving | Scenario::Keepers => Mode::Residents,
            Scenario::StandIns | Scenario::Drives => Mode::Bulk,
            Scenario::Restart => Mode::Snapshots,
            Scenario::Outage | Scenario::Reservations | Scenario::Stragglers => Mode::Reserved,
            _ => Mode::Plain,
        }
    }

    /// Tallies that must not be zero, or the trial has missed its point.
    pub fn evidence(self) -> &'static [&'static str] {
        match self {
            Scenario::Ambush | Scenario::Awakening | Scenario::Reservations => &["faults on cue"],
            Scenario::Relays => &["relays killed"],
            Scenario::Stragglers => &["fault Withhold"],
            Scenario::Moving => &["faults on cue"],
            Scenario::StandIns => &["kelpie_hedged_stagings_total"],
            Scenario::Drives => &["drives drained", "drives lost"],
            Scenario::Limp => &["kelpie_hedged_appends_total", "kelpie_hedged_reads_total"],
            Scenario::Detour => &["kelpie_relayed_calls_total"],
            Scenario::Desertion => &["desertions in a stall", "desertions at other times"],
            Scenario::Returners | Scenario::OldVoter => &["former members that stopped", "checks under load"],
            Scenario::Upgrade => &["formats raised", "old releases refused", "checks under load"],
            Scenario::NewSecret => &["secrets changed", "checks under load"],
            Scenario::AcceptLoss => &["commands interrupted", "checks under load"],
            _ if self.is_run_by_name() => &["checks under load"],
            _ => &[],
        }
    }

    pub fn name(self) -> String {
        self.to_possible_value().expect("none is hidden").get_name().to_owned()
    }

    pub fn fills_drives(self) -> bool {
        matches!(self, Scenario::Full | Scenario::Shuffle | Scenario::Medley)
    }

    pub fn harms_data(self) -> bool {
        use Scenario::*;
        matches!(self, Older | Join | Rot | Holders | Keepers | Empty | Relapse | Moving | StandIns)
            || matches!(self, Latecomers | Casualties | FailedStarts | ThreeHosts | FourHosts | Drives)
            || self.is_run_by_name()
    }
}

impl Nemesis<'_> {
    /// Leaves every member running and the network whole.
    pub fn round(&mut self, scenario: Scenario) -> Result<()> {
        if scenario.harms_data() && self.silent.is_empty() {
            self.settle()?;
        }
        if self.stuck {
            return Ok(());
        }
        match scenario {
            Scenario::Upgrade => self.upgrade(),
            Scenario::NewSecret => self.new_secret(),
            Scenario::LongAgo => self.long_ago(),
            Scenario::OldVoter => self.old_voter(),
            Scenario::Resizing => self.resize(),
            Scenario::Returners => self.returners(),
            Scenario::AcceptLoss => self.accept_loss(),
            Scenario::SlowRepair => self.slow_repair(),
            Scenario::SickDrives => self.sick_drives(),
            Scenario::SlowSyncs => self.slow_syncs(),
            Scenario::FailingSyncs => self.failing_syncs(),
            Scenario::Outage => {
                let victims = self.victims(5, Vec::new());
                self.pause(&victims, 28_000..=33_000)
            }
            Scenario::Shuffle => self.shuffle(),
            Scenario::Medley => self.medley(),
            Scenario::Latecomers => self.latecomers(),
            Scenario::Casualties => self.casualties(),
            Scenario::FailedStarts => self.failed_starts(),
            Scenario::ThreeHosts | Scenario::FourHosts => self.few_hosts(),
            Scenario::Reservations => self.reservations(),
            Scenario::Relays => self.kill_relays(),
            Scenario::Stragglers => self.stragglers(),
            Scenario::Moving => self.moving(),
            Scenario::StandIns => self.stand_ins(),
            Scenario::Drives => self.change_drives(),
            Scenario::Eclipse => self.eclipse(),
            Scenario::Tide => self.tide(),
            Scenario::Detour => self.detour(),
            Scenario::Relapse => self.relapse(),
            Scenario::Succession => {
                let gateway = self.victims(1, self.gateways());
                self.succession(gateway[0], 2)
            }
            Scenario::Boomerang => self.boomerang(),
            Scenario::Commotion => {
                use Scenario::*;
                let scenario =
                    self.rng.choice([Kill, Pause, Gateway, Split, Keepers]).expect("there are some");
                self.round(scenario)
            }
            Scenario::Rebound => self.rebound(),
            Scenario::Ambush => self.ambush(),
            Scenario::Awakening => self.awakening(),
            Scenario::Limp => self.limp(),
            Scenario::Drain => self.drain(),
            Scenario::Desertion => self.desertion(),
            Scenario::Older => self.roll_back(),
            Scenario::Join => self.join(),
            Scenario::Rot => self.rot(),
            Scenario::Holders => self.destroy_two("holders"),
            Scenario::Keepers => self.destroy_two("log_keepers"),
            Scenario::Empty => {
                let victims = self.one_or_two();
                self.destroy(&victims, &[], 0..=3000)
            }
            Scenario::Full => self.fill(),
            Scenario::Blackout => self.kill(&self.members.clone(), 0..=3000),
            Scenario::Flap => self.flap(),
            Scenario::Split => {
                let size = self.rng.usize(1..=3);
                let side = self.victims(size, self.gateways());
                self.isolate(&side, |this| this.hold(2000..=12_000))
            }
            Scenario::OneWay => self.one_way(),
            Scenario::Bridge => self.bridge(),
            Scenario::Gateway => {
                let gateway = self.victims(1, self.gateways());
                match self.rng.u32(0..3) {
                    0 => self.kill(&gateway, 8000..=10_000),
                    1 => self.pause(&gateway, 8000..=10_000),
                    _ => self.isolate(&gateway, |this| this.hold(8000..=10_000)),
                }
            }
            Scenario::Kill => {
                let victims = self.one_or_two();
                self.kill(&victims, 500..=12_000)
            }
            Scenario::Pause => {
                let victims = self.one_or_two();
                self.pause(&victims, 500..=12_000)
            }
            Scenario::Stop => self.stop(),
            Scenario::Restart => self.victims(4, Vec::new()).into_iter().try_for_each(|node| {
                self.kill(&[node], 0..=100)?;
                self.hold(200..=2000)
            }),
            Scenario::Calm => self.hold(1000..=1000),
        }
    }

    fn shuffle(&mut self) -> Result<()> {
        use Scenario::*;
        let rare = self.rng.u32(0..4) == 0;
        let simple = Scenario::value_variants().iter().copied().skip_while(|scenario| *scenario != Older);
        let choices: Vec<_> =
            simple.filter(|scenario| *scenario != Calm).chain(rare.then_some(Outage)).collect();
        let scenario = self.rng.choice(choices).expect("there are scenarios");
        if matches!(scenario, Kill | Pause | Empty | Older | Holders | Keepers | Full)
            && self.rng.u32(0..3) == 0
        {
            self.settle()?;
            let count = self.rng.usize(1..=3);
            self.silent = self.victims(count, Vec::new());
            self.isolate(&self.silent.clone(), |this| {
                this.round(scenario)?;
                // Long enough for any timer that might stand in for their answers.
                this.hold(0..=15_000)
            })?;
            self.silent.clear();
        } else {
            self.round(scenario)?;
        }
        if !self.rotten.is_empty() {
            // The only way to get these nodes' share of the budget back.
            self.settle()?;
            self.destroy(&self.rotten.clone(), &[], 0..=1000)?;
            self.rotten.clear();
        }
        Ok(())
    }

    pub(super) fn kill(&mut self, nodes: &[usize], down_ms: std::ops::RangeInclusive<u64>) -> Result<()> {
        self.fault(FaultKind::Kill, nodes, |this| {
            this.crash(nodes)?;
            this.hold(down_ms)?;
            this.start(nodes)
        })
    }

    pub(super) fn pause(&mut self, nodes: &[usize], paused_ms: std::ops::RangeInclusive<u64>) -> Result<()> {
        self.fault(FaultKind::Pause, nodes, |this| {
            this.cluster.signal(nodes, Signal::STOP);
            this.hold(paused_ms)?;
            this.cluster.signal(nodes, Signal::CONT);
            Ok(())
        })
    }

    pub(super) fn stop(&mut self) -> Result<()> {
        // A node that can't reach a quorum can't save its writes, and one just started may not be listening.
        self.settle()?;
        let nodes = self.victims(1, self.gateways());
        self.fault(FaultKind::Stop, &nodes, |this| {
            if let Some(complaint) = this.cluster.stop(nodes[0]) {
                this.report(IncidentKind::Crash, nodes[0], &complaint);
            }
            this.hold(0..=4000)?;
            this.start(&nodes)
        })
    }

    pub(super) fn isolate(
        &mut self,
        side: &[usize],
        meanwhile: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        self.fault(FaultKind::Isolate, side, |this| this.cut(side, &this.others(side), true, meanwhile))
    }

    /// Empties the folders of `victims`. The `bystanders` are killed with them, but keep theirs.
    pub(super) fn destroy(
        &mut self,
        victims: &[usize],
        bystanders: &[usize],
        down_ms: std::ops::RangeInclusive<u64>,
    ) -> Result<()> {
        let all = [victims, bystanders].concat();
        self.fault(FaultKind::Empty, &all, |this| {
            this.crash(&all)?;
            victims.iter().try_for_each(|node| this.empty(*node))?;
            this.start(&this.others(victims))?;
            this.hold(down_ms)?;
            this.start(victims)
        })
    }

    /// Guests flush many times a second, so any moment is just after a flush. Killing the gateways too
    /// leaves the survivors' drives with the only copy.
    pub(super) fn destroy_two(&mut self, role: &str) -> Result<()> {
        let located = self.locate(role);
        let victims = self.victims(2, located);
        let bystanders = if self.rng.bool() { self.gateways() } else { Vec::new() };
        self.destroy(&victims, &bystanders, 1000..=12_000)
    }

    pub(super) fn back_up(&mut self, victims: &[usize]) -> Result<()> {
        self.fault(FaultKind::Pause, victims, |this| {
            this.cluster.signal(victims, Signal::STOP);
            this.hold(100..=100)?;
            victims.iter().try_for_each(|node| this.cluster.drives[*node].back_up())?;
            this.cluster.signal(victims, Signal::CONT);
            Ok(())
        })
    }

    pub(super) fn roll_back(&mut self) -> Result<()> {
        let keepers = self.locate("log_keepers");
        let victims = self.victims(2, keepers);
        self.back_up(&victims)?;
        self.hold(2000..=8000)?;
        let bystanders = if self.rng.bool() { self.gateways() } else { Vec::new() };
        let all = [&victims[..], &bystanders].concat();
        self.fault(FaultKind::Older, &all, |this| {
            this.crash(&all)?;
            for &node in &victims {
                let in_place = this.rng.bool();
                this.restore(node, in_place)?;
            }
            this.start(&all)
        })
    }

    fn join(&mut self) -> Result<()> {
        let lost = self.victims(2, Vec::new());
        let spares: Vec<_> =
            (0..MACHINES).filter(|node| !self.members.contains(node)).take(lost.len()).collect();
        self.fault(FaultKind::Join, &[&lost[..], &spares].concat(), |this| {
            this.crash(&lost)?;
            this.set_members(this.others(&lost));
            lost.iter().try_for_each(|node| this.cluster.drives[*node].empty())?;
            // Either side of the default --repair-after, when the re-copying starts.
            this.hold(6000..=11_000)?;
            for &spare in &spares {
                this.start(&[spare])?;
                this.set_members([&this.members[..], &[spare]].concat());
                this.hold(500..=3000)?;
            }
            Ok(())
        })
    }

    fn rot(&mut self) -> Result<()> {
        self.rotten = self.victims(2, self.rotten.clone());
        let victims = self.rotten.clone();
        self.fault(FaultKind::Rot, &victims, |this| {
            for &node in &victims {
                while this.cluster.drives[node].flip_bits(&mut this.rng) == 0 {
                    this.hold(100..=100)?;
                }
            }
            this.hold(1000..=4000)
        })?;
        // Some files are read only at start.
        if self.rng.bool() { self.kill(&victims, 0..=500) } else { Ok(()) }
    }

    fn fill(&mut self) -> Result<()> {
        self.full = self.one_or_two();
        let victims = self.full.clone();
        self.fault(FaultKind::Full, &victims, |this| {
            victims.iter().try_for_each(|node| this.cluster.drives[*node].fill())?;
            this.hold(5000..=12_000)?;
            victims.iter().try_for_each(|node| this.cluster.drives[*node].make_room())?;
            this.hold(500..=500)
        })?;
        self.full.clear();
        Ok(())
    }

    fn flap(&mut self) -> Result<()> {
        let node = self.victims(1, self.gateways());
        self.fault(FaultKind::Flap, &node, |this| {
            (0..4).try_for_each(|_| {
                this.cut(&node, &this.others(&node), true, |this| this.hold(300..=3500))?;
                this.hold(200..=1500)
            })
        })
    }

    fn one_way(&mut self) -> Result<()> {
        let size = self.rng.usize(1..=2);
        let few = self.victims(size, self.gateways());
        let rest = self.others(&few);
        let (from, to) = if self.rng.bool() { (&few, &rest) } else { (&rest, &few) };
        self.fault(FaultKind::OneWay, &few, |this| this.cut(from, to, false, |this| this.hold(3000..=12_000)))
    }

    fn bridge(&mut self) -> Result<()> {
        let count = self.rng.usize(2..self.members.len());
        let parted = self.victims(count, self.gateways());
        let (left, right) = parted.split_at(self.rng.usize(1..=count / 2));
        self.fault(FaultKind::Bridge, &parted, |this| {
            this.cut(left, right, true, |this| this.hold(3000..=12_000))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pass_of_every_scenario_uses_every_mode() {
        let used: Vec<_> = Scenario::routine().into_iter().map(Scenario::usual_mode).collect();
        for mode in Mode::value_variants() {
            assert!(used.contains(mode), "{mode:?}");
        }
    }
}
