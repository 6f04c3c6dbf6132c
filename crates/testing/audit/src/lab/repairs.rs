//! Repairs and drains that take long, and drives that are slow or sick meanwhile.

use super::cluster;
use super::nemesis::Nemesis;
use crate::error::Result;
use crate::history::FaultKind;

/// The first is a slip for `20M`.
const SLOWDOWNS: [&str; 3] = ["recovery limit 20", "recovery limit 128K", "recovery pause"];
/// Of `Drive::tell`.
const DATA_DEVICE: usize = 0;

impl Nemesis<'_> {
    /// With so little data, only a limit leaves time for a second fault to meet the repair of the first.
    pub(super) fn slow_repair(&mut self) -> Result<()> {
        let holders = self.locate("holders");
        let chosen = self.victims(3, holders);
        self.with_recovery(SLOWDOWNS[self.rounds % SLOWDOWNS.len()], |this| {
            for &node in &chosen[..2] {
                this.destroy(&[node], &[], 0..=2000)?;
                this.hold(2000..=6000)?;
            }
            // It has the last copies, and is away for long enough to go out.
            this.kill(&chosen[2..], 0..=12_000)
        })?;
        self.settle_and_check().map(drop)
    }

    /// A node has last copies to hand on, often because it is draining, when one of its drives falls sick.
    pub(super) fn sick_drives(&mut self) -> Result<()> {
        let holders = self.locate("holders");
        let chosen = self.victims(3, holders);
        let (node, lost) = (chosen[0], &chosen[1..]);
        let drain = format!("member drain {}", cluster::name(node));
        let is_drained = self.rounds == 0 || self.rng.bool();
        self.with_recovery("recovery limit 128K", |this| {
            if is_drained {
                this.fault(FaultKind::Drain, &[node], |this| this.insist(&format!("{drain} --no-wait")))?;
            }
            this.destroy(lost, &[], 0..=1000)?;
            this.hold(2000..=4000)?;
            let mut troubles = [Self::stall_drive, Self::fill_drive, Self::open_drive_late];
            this.rng.shuffle(&mut troubles);
            troubles.into_iter().try_for_each(|trouble| {
                let device = this.rng.usize(1..=this.cluster.drives[node].stores().len());
                this.fault(FaultKind::SickDrive, &[node], |this| trouble(this, node, device))?;
                this.hold(3000..=5000)
            })
        })?;
        if self.settle_and_check()? && is_drained {
            self.fault(FaultKind::Drain, &[node], |this| this.insist(&format!("{drain} --cancel")))?;
        }
        Ok(())
    }

    /// With two other keepers dead, logs can be taken over only with the help of the slow one.
    pub(super) fn slow_syncs(&mut self) -> Result<()> {
        let keepers = self.locate("log_keepers");
        let three = self.victims(3, keepers);
        let (slow, dead, rest) = (three[0], &three[1..], self.others(&three));
        self.fault(FaultKind::SickDrive, &self.members.clone(), |this| {
            this.cluster.drives[slow].tell(DATA_DEVICE, "latency 1100000 1500000")?;
            this.hold(1000..=5000)?;
            this.cluster.kill(&this.others(&[slow]));
            this.start(&rest)?;
            this.await_service(rest[0])?;
            this.cluster.drives[slow].tell(DATA_DEVICE, "latency 0 1000")?;
            this.start(dead)
        })?;
        self.settle_and_check().map(drop)
    }

    /// Syncs fail on two nodes, and then every node's power does. What was answered must not have relied on them.
    pub(super) fn failing_syncs(&mut self) -> Result<()> {
        let role = if self.rng.bool() { "holders" } else { "log_keepers" };
        let located = self.locate(role);
        self.failing = self.victims(2, located);
        let all = self.members.clone();
        self.fault(FaultKind::SickDrive, &all, |this| {
            for node in this.failing.clone() {
                let device = this.rng.usize(..=this.cluster.drives[node].stores().len());
                let count = this.rng.choice([1, 3, 1000]).expect("there are counts");
                this.cluster.drives[node].tell(device, &format!("fail sync - {count}"))?;
            }
            this.hold(3000..=8000)?;
            let keep = this.rng.choice([0.0, 0.5, 0.9]).expect("there are shares");
            this.cluster.cut_power(&all, keep)?;
            this.reboot(&all)?;
            this.start(&all)
        })?;
        self.failing.clear();
        self.settle_and_check().map(drop)
    }

    fn with_recovery(&mut self, setting: &str, harm: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        self.insist(setting)?;
        harm(self)?;
        self.insist("recovery resume")
    }

    fn stall_drive(&mut self, node: usize, device: usize) -> Result<()> {
        self.cluster.drives[node].tell(device, "hold")?;
        // Either side of the default --repair-after, when the drive is given up.
        self.hold(3000..=15_000)?;
        self.cluster.drives[node].tell(device, "resume")
    }

    fn fill_drive(&mut self, node: usize, device: usize) -> Result<()> {
        self.cluster.drives[node].tell(device, "fill")?;
        self.hold(3000..=8000)?;
        self.cluster.drives[node].tell(device, "make-room")
    }

    fn open_drive_late(&mut self, node: usize, device: usize) -> Result<()> {
        self.crash(&[node])?;
        let trouble = if self.rng.bool() { "hold" } else { "die" };
        self.cluster.drives[node].tell(device, trouble)?;
        self.start(&[node])?;
        self.hold(3000..=12_000)?;
        self.cluster.drives[node].tell(device, "resume")
    }
}
