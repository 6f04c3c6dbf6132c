//! Changing the release, and the secret, of a running cluster.

use std::fs;
use std::path::Path;

use rustix::process::Signal;

use super::nemesis::Nemesis;
use super::scenario::Scenario;
use crate::error::{Result, at};
use crate::history::{FaultKind, IncidentKind, SECOND};
use crate::kelpie::{COMMAND_TIMEOUT, Outcome};

impl Nemesis<'_> {
    /// Rounds after the first have only the faults.
    pub(super) fn upgrade(&mut self) -> Result<()> {
        if self.rounds > 0 {
            return self.any_fault();
        }
        let options = &self.cluster.trial.options;
        let (old, next) = (&options.kelpie, options.next.as_ref().expect("the scenario requires it"));
        let (format, all) = (self.format(), self.victims(self.members.len(), Vec::new()));
        for pair in all.chunks(2) {
            self.restart_on(pair, next)?;
            self.any_fault()?;
        }
        // Each has by now had the next release write its folder, and the logs of others that it keeps.
        let half = self.victims(all.len().div_ceil(2), self.gateways());
        for pair in half.chunks(2) {
            self.restart_on(pair, old)?;
            self.any_fault()?;
        }
        self.settle_and_check()?;
        let was_held_back = self.order("cluster upgrade").exit == Some(1) && self.format() == format;
        half.chunks(2).try_for_each(|pair| self.restart_on(pair, next))?;
        self.settle()?;

        self.insist("cluster upgrade")?;
        // Some have yet to store the new format, and their logs' tails have records of both.
        let count = self.rng.usize(1..=all.len());
        let victims = self.victims(count, self.gateways());
        self.kill(&victims, 0..=2000)?;
        if !self.settle_and_check()? {
            return Ok(());
        }
        if was_held_back && self.format() > format {
            self.recorder.tally("formats raised");
        }
        self.try_to_go_back(all[0], old)?;
        self.any_fault()
    }

    fn any_fault(&mut self) -> Result<()> {
        use Scenario::*;
        let scenario =
            self.rng.choice([Kill, Pause, Gateway, Succession, Split, Blackout, Keepers, Holders, Older]);
        self.round(scenario.expect("there are some"))
    }

    fn restart_on(&mut self, nodes: &[usize], binary: &Path) -> Result<()> {
        self.settle()?;
        self.fault(FaultKind::Stop, nodes, |this| {
            for &node in nodes {
                if let Some(complaint) = this.cluster.stop(node) {
                    this.report(IncidentKind::Crash, node, &complaint);
                }
                this.cluster.binaries[node] = binary.into();
            }
            this.start(nodes)
        })?;
        self.hold(1000..=4000)
    }

    fn try_to_go_back(&mut self, node: usize, old: &Path) -> Result<()> {
        self.fault(FaultKind::Kill, &[node], |this| {
            this.cluster.kill(&[node]);
            let next = std::mem::replace(&mut this.cluster.binaries[node], old.into());
            this.cluster.start(node)?;
            this.cluster.await_exit(node);
            if this.cluster.log(node).contains("newer than this program's") {
                this.recorder.tally("old releases refused");
            }
            this.cluster.binaries[node] = next;
            this.start(&[node])
        })
    }

    fn order(&mut self, line: &str) -> Outcome {
        let node = self.cluster.trial.endpoint(self.victims(1, Vec::new())[0]);
        self.recorder.kelpie.run(&node, line, COMMAND_TIMEOUT)
    }

    fn format(&self) -> Option<u64> {
        let kelpie = &self.recorder.kelpie;
        kelpie.members().iter().find_map(|node| kelpie.query(node, "status")?["format"].as_u64())
    }

    /// The first round records no fault, so guests are held to the limits of a calm cluster.
    pub(super) fn new_secret(&mut self) -> Result<()> {
        let away = self.one_or_two();
        match self.rounds % 3 {
            0 => self.change_secret_without(&[])?,
            1 => self.fault(FaultKind::Kill, &away, |this| {
                this.crash(&away)?;
                this.change_secret_without(&away)?;
                this.start(&away)
            })?,
            _ => self.fault(FaultKind::Pause, &away, |this| {
                this.cluster.signal(&away, Signal::STOP);
                this.change_secret_without(&away)?;
                this.cluster.signal(&away, Signal::CONT);
                Ok(())
            })?,
        }
        self.settle_and_check().map(drop)
    }

    fn change_secret_without(&mut self, away: &[usize]) -> Result<()> {
        let path = self.cluster.trial.secret_file();
        let new = path.with_added_extension("new");
        fs::write(&new, format!("{:032x}\n", self.rng.u128(..))).map_err(at(&new))?;
        self.silent = away.to_vec();
        let deadline = self.recorder.journal.now() + self.recorder.load.settle * SECOND;
        let mut may_have_happened = false;
        loop {
            let Outcome { exit, stderr, .. } = self.order("cluster change-secret --routine");
            may_have_happened |= exit == Some(3);
            if exit == Some(0) || (may_have_happened && stderr.contains("no node has a new secret")) {
                self.recorder.tally("secrets changed");
                break;
            } else if self.recorder.journal.now() > deadline {
                self.recorder
                    .journal
                    .incident(IncidentKind::NeverHealthy, format!("no new secret: {stderr}"));
                break;
            }
            self.hold(500..=500)?;
        }
        self.silent.clear();
        self.hold(0..=3000)?;
        fs::rename(&new, path).map_err(at(&new))
    }
}
