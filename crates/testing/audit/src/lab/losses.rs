//! Lost data together with silence. A store that lets a timer stand in for an answer loses writes here, and one
//! that takes silence or a restart for a loss stays out of service.

use super::cluster::{self, MACHINES};
use super::nemesis::Nemesis;
use crate::error::Result;
use crate::history::{FaultKind, IncidentKind, SECOND};
use crate::kelpie::{COMMAND_TIMEOUT, Endpoint};

/// Of each kind: those that end by themselves, and those that are killed.
const FAILED_STARTS: usize = 40;
const INTERRUPTION_MS_MAX: u64 = 5000;

impl Nemesis<'_> {
    /// A write that was saved on a rolled-back node and the two late ones is on no node that answers.
    pub(super) fn latecomers(&mut self) -> Result<()> {
        let all = self.members.clone();
        let keepers = self.locate("log_keepers");
        let count = self.rng.usize(3..=4);
        let chosen = self.victims(count, keepers);
        let (late, older) = chosen.split_at(2);
        self.back_up(older)?;
        self.hold(3000..=15_000)?;
        self.fault(FaultKind::Older, &all, |this| {
            this.crash(&all)?;
            older.iter().try_for_each(|node| this.restore(*node, true))?;
            this.start(&this.others(late))?;
            this.hold(30_000..=35_000)?;
            this.start(late)
        })
    }

    /// The first round always empties two drives, so that a short trial does.
    pub(super) fn few_hosts(&mut self) -> Result<()> {
        if self.rounds == 0 || self.rng.bool() { self.destroy_two("log_keepers") } else { self.roll_back() }
    }

    /// Health must return on the survivors alone. Then new hosts take the places of the lost.
    pub(super) fn casualties(&mut self) -> Result<()> {
        let all = self.members.clone();
        let (keepers, count) = (self.locate("log_keepers"), self.rng.usize(1..=2));
        let lost = self.victims(count, keepers);
        self.fault(FaultKind::Empty, &all, |this| {
            this.cluster.kill(&all);
            this.reboot(&all)?;
            this.set_members(this.others(&lost));
            lost.iter().try_for_each(|node| this.cluster.drives[*node].empty())?;
            this.start(&this.members.clone())?;
            this.hold(5000..=15_000)?;
            this.remove(&lost);
            Ok(())
        })?;
        self.settle()?;
        let spares: Vec<_> = (0..MACHINES).filter(|node| !all.contains(node)).take(lost.len()).collect();
        self.fault(FaultKind::Join, &spares, |this| {
            this.start(&spares)?;
            this.set_members([&this.members[..], &spares].concat());
            this.hold(1000..=1000)
        })
    }

    /// Only two hosts are lost, so however the command is cut short, no saved write may be.
    pub(super) fn accept_loss(&mut self) -> Result<()> {
        let (all, keepers) = (self.members.clone(), self.locate("log_keepers"));
        let lost = self.victims(2, keepers.clone());
        self.fault(FaultKind::Empty, &all, |this| {
            this.cluster.kill(&all);
            this.reboot(&all)?;
            this.set_members(this.others(&lost));
            this.removed.extend(&lost);
            this.start(&this.members.clone())?;
            let names: String = lost.iter().map(|node| format!(" {}", cluster::name(*node))).collect();
            let takes_names = this.accept_loss_takes_names();
            let line = format!("cluster accept-loss{} --yes", if takes_names { &names } else { "" });
            this.hold(3000..=6000)?;
            // Later each time, so that every step of the command is met in some trial.
            let mut delay_ms = this.rng.u64(10..=100);
            while delay_ms < INTERRUPTION_MS_MAX && this.interrupt(&line, delay_ms, &keepers)? != Some(0) {
                delay_ms = delay_ms * this.rng.u64(15..=30) / 10;
                this.hold(2000..=4000)?;
            }
            if !takes_names {
                this.remove(&lost);
                return Ok(());
            }
            this.insist(&line)
        })?;
        if self.settle_and_check()? {
            self.add_hosts(lost.len())?;
        }
        Ok(())
    }

    /// In older releases it gave up whoever was silent, and left the removal to the operator.
    fn accept_loss_takes_names(&self) -> bool {
        let kelpie = &self.recorder.kelpie;
        kelpie
            .run(&kelpie.members()[0], "cluster accept-loss --help", COMMAND_TIMEOUT)
            .stdout
            .contains("[NODES]")
    }

    /// Gives a command, and soon kills a node, which half the time is the one that was asked. Returns its exit status.
    fn interrupt(&mut self, line: &str, delay_ms: u64, preferred: &[usize]) -> Result<Option<i32>> {
        let victim = self.victims(1, preferred.to_vec());
        let asked = if self.rng.bool() { victim[0] } else { self.victims(1, self.others(&victim))[0] };
        let (recorder, asked) = (self.recorder.clone(), self.cluster.trial.endpoint(asked));
        std::thread::scope(|scope| {
            let command = scope.spawn(|| recorder.kelpie.run(&asked, line, COMMAND_TIMEOUT).exit);
            self.hold(delay_ms..=delay_ms)?;
            if !command.is_finished() {
                recorder.tally("commands interrupted");
            }
            self.kill(&victim, 500..=4000)?;
            Ok(command.join().expect("running a command doesn't panic"))
        })
    }

    /// The two forget nothing, so with the third dead every disk must still be served.
    pub(super) fn failed_starts(&mut self) -> Result<()> {
        let keepers = self.locate("log_keepers");
        let three = self.victims(3, keepers);
        let (dead, failing) = three.split_at(1);
        let all = self.members.clone();
        self.fault(FaultKind::Empty, &all, |this| {
            // With no writer left to seat the two again, every log has to be taken over with their help.
            this.cluster.kill(&all);
            this.empty_all(dead[0])?;
            for _ in 0..FAILED_STARTS {
                for &node in failing {
                    this.cluster.start_and_fail(node)?;
                }
                this.start(failing)?;
                this.hold(50..=300)?;
                this.cluster.kill(failing);
            }
            this.start(&this.others(dead))?;
            this.await_service(failing[0])?;
            this.start(dead)
        })
    }

    /// Follows the advice to confirm the voters, but only if they are three or four or two were emptied, fewer than three
    /// are above doubt, and the status lists the present members. In any other case health must return without it.
    pub(super) fn confirm_voters_if_due(&self) {
        let doubted: Vec<_> = self.doubted.iter().chain(&self.rotten).map(|&it| cluster::name(it)).collect();
        if doubted.is_empty() {
            return;
        }
        let kelpie = &self.recorder.kelpie;
        // How many the voters are, if fewer than three of them are above doubt.
        let doubted_voters = |status: &serde_json::Value| {
            let voters = status["voters"].as_array().map_or(&[][..], Vec::as_slice);
            let in_doubt = voters.iter().filter(|&voter| doubted.iter().any(|name| voter == name)).count();
            (voters.len() - in_doubt < 3).then_some(voters.len())
        };
        // A node that has yet to join knows nothing of the voters.
        let advice = |node: Endpoint| {
            let status = kelpie.query(&node, "status")?;
            // The lab has no drill and no restore, so it is the others that were rolled back.
            let is_disputed =
                status["problems"].to_string().contains("here with `kelpie cluster confirm-history`");
            // Two losses leave three of five voters to vouch for an era, so those need it only for a removal.
            let is_due = doubted_voters(&status).is_some_and(|count| count < 5 || !self.removed.is_empty());
            if is_disputed && is_due && self.lists_the_members(&status) {
                kelpie.run(&node, "cluster confirm-history", COMMAND_TIMEOUT);
                self.recorder.tally("confirm-history");
            }
            let is_advised = status["problems"].to_string().contains("run `kelpie cluster confirm-voter`");
            is_advised.then_some((status, node))
        };
        let Some((status, node)) = kelpie.members().into_iter().find_map(advice) else { return };
        let is_voter = |&&node: &&usize| {
            status["voters"].as_array().is_some_and(|it| it.contains(&cluster::name(node).into()))
        };
        let are_two_emptied = self.emptied.iter().filter(is_voter).count() == 2;
        if doubted_voters(&status).is_some_and(|count| (3..5).contains(&count) || are_two_emptied)
            && self.lists_the_members(&status)
        {
            let outcome = kelpie.run(&node, "cluster confirm-voter", COMMAND_TIMEOUT);
            self.recorder.tally(if outcome.exit == Some(0) {
                "confirm-voter"
            } else {
                "confirm-voter, failed"
            });
        }
    }

    /// What the advice has an operator check: no node that was removed is listed, and none that has joined is missing.
    fn lists_the_members(&self, status: &serde_json::Value) -> bool {
        let nodes = status["nodes"].as_array().map_or(&[][..], Vec::as_slice);
        let is_listed = |node: usize| nodes.iter().any(|it| it["name"] == cluster::name(node));
        let has_joined =
            |node| self.recorder.kelpie.query(&self.cluster.trial.endpoint(node), "status").is_some();
        self.removed.iter().all(|node| self.members.contains(node) || !is_listed(*node))
            && self.members.iter().all(|&node| is_listed(node) || !has_joined(node))
    }

    /// One command must do. It is repeated only if its outcome is unknown.
    pub(super) fn remove(&mut self, nodes: &[usize]) {
        self.removed.extend(nodes);
        let names: Vec<_> = nodes.iter().copied().map(cluster::name).collect();
        let line = format!("member remove {} --yes", names.join(" "));
        let (kelpie, journal) = (&self.recorder.kelpie, &self.recorder.journal);
        let deadline = journal.now() + self.recorder.load.settle * SECOND;
        loop {
            let outcome = kelpie.run(&kelpie.pick(&mut self.rng, None), &line, COMMAND_TIMEOUT);
            match outcome.exit {
                Some(0) => return self.recorder.tally("member remove"),
                Some(3) if journal.now() < deadline => self.recorder.tally("member remove, outcome unknown"),
                exit => {
                    let detail = format!("`{line}` exited {exit:?}: {} {}", outcome.stdout, outcome.stderr);
                    return journal.incident(IncidentKind::NeverServed, detail);
                }
            }
        }
    }

    /// Waits until `node` can list the disks and describe each, which takes every catalog shard and every disk's log.
    pub(super) fn await_service(&mut self, node: usize) -> Result<()> {
        let (recorder, endpoint) = (self.recorder.clone(), self.cluster.trial.endpoint(node));
        let deadline = recorder.journal.now() + recorder.load.settle * SECOND / 2;
        loop {
            let shows = recorder.guests().into_iter().map(|guest| format!("disk show {}", guest.disk));
            let mut lines = ["disk list".to_owned()].into_iter().chain(shows);
            let Some(failed) = lines.find(|line| recorder.kelpie.query(&endpoint, line).is_none()) else {
                return Ok(());
            };
            if recorder.journal.now() > deadline {
                let status = recorder.kelpie.query(&endpoint, "status").unwrap_or_default();
                recorder.journal.incident(IncidentKind::NeverServed, format!("`{failed}` failed: {status}"));
                return Ok(());
            }
            self.hold(500..=500)?;
        }
    }
}
