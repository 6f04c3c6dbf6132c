//! Clusters whose members change, and folders that come back from before a change.

use rustix::process::Signal;

use super::cluster::{self, MACHINES};
use super::nemesis::Nemesis;
use crate::error::Result;
use crate::history::{FaultKind, IncidentKind, SECOND};

const HOSTS_MIN: usize = 3;
/// The fewest with a full set of voters.
const HOSTS_MAX: usize = 5;

impl Nemesis<'_> {
    /// Each change alters how many voters and keepers there are, and half of them meet a crash.
    pub(super) fn resize(&mut self) -> Result<()> {
        for _ in 0..3 {
            let size = self.members.len();
            if size == HOSTS_MIN || (size < HOSTS_MAX && self.rng.u32(0..3) == 0) {
                self.add_hosts(1)?;
                self.maybe_crash_one()?;
            } else {
                let leaver = self.victims(1, self.gateways())[0];
                self.take_out(leaver)?;
            }
            if !self.settle_and_check()? {
                break;
            }
        }
        Ok(())
    }

    /// The first round always replaces a node, so that a short trial does.
    pub(super) fn returners(&mut self) -> Result<()> {
        let node = self.victims(1, self.gateways())[0];
        if self.rounds.is_multiple_of(2) { self.return_replaced(node) } else { self.return_removed(node) }?;
        self.settle_and_check().map(drop)
    }

    /// To the removed voter of three, its two old peers look as if they had just lost their drives.
    pub(super) fn old_voter(&mut self) -> Result<()> {
        let former = self.victims(1, Vec::new())[0];
        self.evict(former)?;
        let peers = self.members.clone();
        let newcomers = self.add_hosts_but(2, &[former])?;
        if !self.settle_and_check()? {
            return Ok(());
        }
        self.hold(2000..=5000)?;
        let all = self.members.clone();
        self.fault(FaultKind::Empty, &all, |this| {
            this.cluster.kill(&all);
            this.reboot(&all)?;
            peers.iter().try_for_each(|&node| this.empty_all(node))?;
            this.start(&[&[former], &peers[..]].concat())?;
            this.hold(15_000..=20_000)?;
            this.start(&newcomers)?;
            this.await_exit(former)
        })?;
        if self.settle_and_check()? {
            let leaver = self.victims(1, Vec::new())[0];
            self.retire(leaver)?;
        }
        Ok(())
    }

    /// Two nodes go back to before two of their peers were replaced by other hosts, and those are late.
    pub(super) fn long_ago(&mut self) -> Result<()> {
        let keepers = self.locate("log_keepers");
        let chosen = self.victims(4, keepers);
        let (older, leavers) = chosen.split_at(2);
        self.back_up(older)?;
        let newcomers = self.add_hosts(leavers.len())?;
        for &leaver in leavers {
            if !self.settle_and_check()? {
                return Ok(());
            }
            self.take_out(leaver)?;
        }
        if !self.settle_and_check()? {
            return Ok(());
        }
        self.hold(2000..=5000)?;
        let all = self.members.clone();
        self.fault(FaultKind::Older, &all, |this| {
            this.crash(&all)?;
            for &node in older {
                let in_place = this.rng.bool();
                this.restore(node, in_place)?;
            }
            this.start(&this.others(&newcomers))?;
            this.hold(10_000..=20_000)?;
            this.start(&newcomers)
        })?;
        self.settle_and_check().map(drop)
    }

    /// The old folder starts on another machine, while its successor is down and can't object.
    fn return_replaced(&mut self, node: usize) -> Result<()> {
        let machine = self.spares()[0];
        self.fault(FaultKind::Empty, &[node], |this| {
            this.crash(&[node])?;
            this.cluster.drives[node].back_up()?;
            this.empty_all(node)?;
            this.start(&[node])
        })?;
        if !self.settle_and_check()? {
            return Ok(());
        }
        self.fault(FaultKind::Kill, &[node], |this| {
            this.crash(&[node])?;
            this.cluster.start_backup(node, machine)?;
            this.await_exit(machine)?;
            this.start(&[node])
        })?;
        self.cluster.drives[node].forget_backup()
    }

    /// It is removed while it is paused, and wakes. Then it is started again, after a power cut, before the rest.
    fn return_removed(&mut self, node: usize) -> Result<()> {
        self.fault(FaultKind::Pause, &[node], |this| {
            this.cluster.signal(&[node], Signal::STOP);
            this.set_members(this.others(&[node]));
            this.hold(3000..=10_000)?;
            this.remove(&[node]);
            this.hold(0..=5000)?;
            this.cluster.signal(&[node], Signal::CONT);
            Ok(())
        })?;
        self.fault(FaultKind::Kill, &[node], |this| this.await_exit(node))?;
        self.add_hosts_but(1, &[node])?;
        if !self.settle_and_check()? {
            return Ok(());
        }
        let all = self.members.clone();
        self.fault(FaultKind::Kill, &all, |this| {
            this.crash(&all)?;
            this.start(&[node])?;
            this.hold(0..=3000)?;
            this.start(&all)?;
            this.await_exit(node)
        })
    }

    fn take_out(&mut self, node: usize) -> Result<()> {
        if self.rng.bool() { self.retire(node) } else { self.evict(node) }
    }

    /// The manual's steps for a host that still works.
    fn retire(&mut self, node: usize) -> Result<()> {
        let name = cluster::name(node);
        self.fault(FaultKind::Drain, &[node], |this| this.insist(&format!("member drain {name} --no-wait")))?;
        self.maybe_crash_one()?;
        self.settle()?;
        self.fault(FaultKind::Drain, &[node], |this| {
            this.set_members(this.others(&[node]));
            this.insist(&format!("member drain {name}"))?;
            this.removed.insert(node);
            this.insist(&format!("member remove {name} --yes"))?;
            this.recorder.tally("hosts retired");
            this.await_exit(node)
        })
    }

    /// The same for one that is dead. Its folder is left as it was.
    fn evict(&mut self, node: usize) -> Result<()> {
        self.fault(FaultKind::Empty, &[node], |this| {
            this.cluster.kill(&[node]);
            this.reboot(&[node])?;
            this.set_members(this.others(&[node]));
            this.hold(0..=10_000)?;
            this.remove(&[node]);
            Ok(())
        })
    }

    fn maybe_crash_one(&mut self) -> Result<()> {
        if self.rng.bool() {
            return Ok(());
        }
        self.hold(0..=1500)?;
        let victim = self.victims(1, Vec::new());
        self.kill(&victim, 0..=4000)
    }

    fn spares(&self) -> Vec<usize> {
        (0..MACHINES).filter(|node| !self.members.contains(node)).collect()
    }

    pub(super) fn add_hosts(&mut self, count: usize) -> Result<Vec<usize>> {
        self.add_hosts_but(count, &[])
    }

    /// Starts spare machines, other than those `kept`, on empty folders. Some may have the names of removed nodes.
    fn add_hosts_but(&mut self, count: usize, kept: &[usize]) -> Result<Vec<usize>> {
        let spares: Vec<_> =
            self.spares().into_iter().filter(|node| !kept.contains(node)).take(count).collect();
        self.fault(FaultKind::Join, &spares, |this| {
            spares.iter().try_for_each(|node| this.cluster.drives[*node].empty())?;
            this.cluster.reboot(&spares)?;
            this.start(&spares)?;
            this.set_members([&this.members[..], &spares].concat());
            this.hold(1000..=1000)
        })?;
        Ok(spares)
    }

    /// A node that was removed or replaced must stop by itself, once it can reach a member.
    fn await_exit(&mut self, machine: usize) -> Result<()> {
        let deadline = self.recorder.journal.now() + self.recorder.load.settle * SECOND / 2;
        while self.cluster.exited(machine).is_none() {
            if self.recorder.journal.now() > deadline {
                self.report(
                    IncidentKind::Lingered,
                    machine,
                    "runs on with a folder that was removed or replaced",
                );
                self.cluster.kill(&[machine]);
                return Ok(());
            }
            self.hold(100..=100)?;
        }
        if self.cluster.log(machine).contains("panicked") {
            self.report(IncidentKind::Crash, machine, "panicked");
        }
        self.recorder.tally("former members that stopped");
        Ok(())
    }
}
