//! The means of doing harm, the record of it, and the budget that keeps it within the promises.
//!
//! The budget: between two truthful `health: ok`s, at most two nodes have their data lost, rolled back
//! or damaged, on one drive or on all. A node that is silent counts for nothing, however long, and nor does a reboot.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;

use super::cluster::{self, Cluster, MACHINES};
use super::{drive, network};
use crate::error::Result;
use crate::history::{Event, Fault, FaultKind, IncidentKind, Micros, SECOND};
use crate::kelpie::Endpoint;
use crate::record::Recorder;

/// `health: ok` may lag a fault by a few seconds, so it isn't believed sooner than this after one.
const HEALTH_LAG_MS: u64 = 5000;
const WATCH_EVERY: Micros = SECOND / 10;

pub struct Nemesis<'a> {
    pub cluster: Cluster<'a>,
    pub recorder: Arc<Recorder>,
    pub rng: Rng,
    pub members: Vec<usize>,
    /// Nodes with flipped bits. Health can't know of damage that nobody has read, so these stay
    /// charged to the budget until they are emptied.
    pub rotten: Vec<usize>,
    pub full: Vec<usize>,
    /// Nodes whose syncs fail.
    pub failing: Vec<usize>,
    /// Nodes that are cut off while another fault runs.
    pub silent: Vec<usize>,
    /// Nodes that have been rebooted, emptied or rolled back since the cluster was last healthy.
    pub doubted: BTreeSet<usize>,
    /// Those of them that have had their data folder emptied.
    pub emptied: BTreeSet<usize>,
    /// Nodes that have been removed. Their machines may have joined again since.
    pub removed: BTreeSet<usize>,
    /// How many rounds of the scenario are over.
    pub rounds: usize,
    /// Whether there has been no fault since the cluster was last healthy.
    pub settled: bool,
    /// Whether health failed to return, after which more harm would be beyond the promises.
    pub stuck: bool,
    /// Nodes that exited by themselves: since when, and when to start them again.
    fallen: Vec<(usize, Micros, Micros)>,
}

impl<'a> Nemesis<'a> {
    pub fn new(cluster: Cluster<'a>, recorder: Arc<Recorder>, seed: u64) -> Nemesis<'a> {
        Nemesis {
            members: (0..cluster.trial.hosts()).collect(),
            cluster,
            recorder,
            // Not the recorder's stream.
            rng: Rng::with_seed(!seed),
            rotten: Vec::new(),
            full: Vec::new(),
            failing: Vec::new(),
            silent: Vec::new(),
            doubted: BTreeSet::new(),
            emptied: BTreeSet::new(),
            removed: BTreeSet::new(),
            rounds: 0,
            settled: true,
            stuck: false,
            fallen: Vec::new(),
        }
    }

    /// Records a fault that lasts as long as `harm` does.
    pub fn fault(
        &mut self,
        kind: FaultKind,
        nodes: &[usize],
        harm: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let start = self.recorder.journal.now();
        let result = harm(self);
        self.log_fault(kind, nodes, start);
        result
    }

    fn log_fault(&mut self, kind: FaultKind, nodes: &[usize], start: Micros) {
        let journal = &self.recorder.journal;
        let nodes = nodes.iter().copied().map(cluster::name).collect();
        journal.log(Event::Fault(Fault { kind, nodes, span: journal.since(start) }));
        self.settled = false;
    }

    /// Lets a random time in the range go by, watching the nodes.
    pub fn hold(&mut self, milliseconds: std::ops::RangeInclusive<u64>) -> Result<()> {
        let until = self.recorder.journal.now() + self.rng.u64(milliseconds) * 1000;
        while let Some(left) = until.checked_sub(self.recorder.journal.now()) {
            std::thread::sleep(Duration::from_micros(left.min(WATCH_EVERY)));
            self.watch()?;
        }
        Ok(())
    }

    /// Waits until the budget is whole again.
    pub fn settle(&mut self) -> Result<()> {
        while !self.settled && !self.stuck {
            self.settled = true;
            self.hold(HEALTH_LAG_MS..=HEALTH_LAG_MS)?;
            let mut watched = Ok(());
            self.stuck = !self.recorder.clone().await_health(|| {
                if watched.is_ok() {
                    watched = self.watch();
                }
                self.confirm_voters_if_due();
            });
            watched?;
        }
        self.doubted.clear();
        self.emptied.clear();
        Ok(())
    }

    /// The same, and then holds health to its word, while the guests go on. False if the trial is stuck.
    pub fn settle_and_check(&mut self) -> Result<bool> {
        self.settle()?;
        if !self.stuck {
            self.recorder.count_copies();
        }
        Ok(!self.stuck)
    }

    /// Notices members that have exited by themselves, and restarts them as a service manager would.
    pub fn watch(&mut self) -> Result<()> {
        let now = self.recorder.journal.now();
        for node in self.members.clone() {
            let Some(status) = self.cluster.exited(node) else { continue };
            let excused = [&self.rotten, &self.full, &self.failing].iter().any(|nodes| nodes.contains(&node));
            let kind = if excused { IncidentKind::GaveUp } else { IncidentKind::Crash };
            self.report(kind, node, &format!("exited with {status}"));
            // It may have died a while ago, if we were busy.
            self.fallen.push((node, now.saturating_sub(10 * SECOND), now + SECOND));
        }
        for (node, since, due) in std::mem::take(&mut self.fallen) {
            if due > now {
                self.fallen.push((node, since, due));
                continue;
            }
            self.log_fault(FaultKind::Kill, &[node], since);
            if self.rotten.contains(&node) {
                self.cluster.kill(&[node]);
                self.empty_all(node)?;
            }
            if self.members.contains(&node) {
                self.cluster.start(node)?;
            }
        }
        Ok(())
    }

    pub fn report(&self, kind: IncidentKind, node: usize, what: &str) {
        let log = self.cluster.log(node);
        let mut last_words: Vec<_> = log.lines().rev().take(4).collect();
        last_words.reverse();
        self.recorder
            .journal
            .incident(kind, format!("{} {what}: {}", cluster::name(node), last_words.join(" | ")));
    }

    pub fn start(&mut self, nodes: &[usize]) -> Result<()> {
        nodes.iter().try_for_each(|node| self.cluster.start(*node))
    }

    /// Kills the nodes. Half the time their hosts go down with them.
    pub fn crash(&mut self, nodes: &[usize]) -> Result<()> {
        self.cluster.kill(nodes);
        if self.rng.bool() { self.reboot(nodes) } else { Ok(()) }
    }

    pub fn reboot(&mut self, nodes: &[usize]) -> Result<()> {
        self.recorder.journal.log(Event::Tally("reboots".into(), nodes.len() as u64));
        self.doubted.extend(nodes);
        self.cluster.reboot(nodes)
    }

    /// Empties one or all of a dead node's folders. Rot may be in any, so a rotten node loses all.
    pub fn empty(&mut self, node: usize) -> Result<()> {
        if self.rotten.contains(&node) {
            return self.empty_all(node);
        }
        self.doubted.insert(node);
        let folders = self.some_folders(node);
        self.emptied.extend(folders.contains(&self.cluster.drives[node].data()).then_some(node));
        folders.iter().try_for_each(|folder| drive::empty(folder))
    }

    pub fn empty_all(&mut self, node: usize) -> Result<()> {
        self.doubted.insert(node);
        self.emptied.insert(node);
        self.cluster.drives[node].empty()
    }

    /// Rolls back one or all of a dead node's folders.
    pub fn restore(&mut self, node: usize, in_place: bool) -> Result<()> {
        self.doubted.insert(node);
        let folders = self.some_folders(node);
        self.cluster.drives[node].restore(&folders, in_place)
    }

    fn some_folders(&mut self, node: usize) -> Vec<PathBuf> {
        let drive = &self.cluster.drives[node];
        let folders = drive.some_folders(&mut self.rng);
        if folders.len() <= drive.stores().len() {
            self.recorder.tally("losses of one folder of several");
        }
        folders
    }

    pub fn set_members(&mut self, members: Vec<usize>) {
        *self.recorder.kelpie.members.write().unwrap() =
            members.iter().map(|node| self.cluster.trial.endpoint(*node)).collect();
        self.members = members;
    }

    /// Up to `count` members, starting with those in `preferred`, and none that is silent.
    pub fn victims(&mut self, count: usize, mut preferred: Vec<usize>) -> Vec<usize> {
        let mut others = self.members.clone();
        self.rng.shuffle(&mut preferred);
        self.rng.shuffle(&mut others);
        let mut victims = Vec::new();
        for node in preferred.into_iter().chain(others) {
            if self.members.contains(&node) && !self.silent.contains(&node) && !victims.contains(&node) {
                victims.push(node);
            }
        }
        victims.truncate(count);
        victims
    }

    pub fn one_or_two(&mut self) -> Vec<usize> {
        let count = self.rng.usize(1..=2);
        self.victims(count, Vec::new())
    }

    pub fn others(&self, nodes: &[usize]) -> Vec<usize> {
        self.members.iter().copied().filter(|node| !nodes.contains(node)).collect()
    }

    /// The nodes that guests are using.
    pub fn gateways(&self) -> Vec<usize> {
        let guests = self.recorder.guests();
        (0..MACHINES)
            .filter(|node| guests.iter().any(|guest| guest.gateway == cluster::name(*node)))
            .collect()
    }

    /// The `holders` or `log_keepers` of a busy place on a busy disk.
    pub fn locate(&mut self, role: &str) -> Vec<usize> {
        let Some(guest) = self.rng.choice(self.recorder.guests()) else { return Vec::new() };
        let offset = self.rng.u64(0..2) << 22;
        let asked = self.cluster.trial.endpoint(self.victims(1, Vec::new())[0]);
        let nodes = located(&self.recorder, &asked, &guest.disk, offset, role);
        self.recorder.tally(if nodes.is_empty() { "faults that found no aim" } else { "faults aimed" });
        nodes
    }

    /// Loses all that `from` sends to `to`, and with `both_ways` the reverse, while `meanwhile` runs.
    pub fn cut(
        &mut self,
        from: &[usize],
        to: &[usize],
        both_ways: bool,
        meanwhile: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let back = if both_ways { from } else { &[] };
        to.iter().try_for_each(|node| network::deafen(*node, from))?;
        back.iter().try_for_each(|node| network::deafen(*node, to))?;
        meanwhile(self)?;
        to.iter().chain(back).try_for_each(|node| network::deafen(*node, &[]))
    }
}

/// What `disk locate` says of `role`, or none if it fails.
pub fn located(recorder: &Recorder, asked: &Endpoint, disk: &str, offset: u64, role: &str) -> Vec<usize> {
    let answer =
        recorder.kelpie.query(asked, &format!("disk locate {disk} --offset {offset}")).unwrap_or_default();
    let names = answer[role].as_array().cloned().unwrap_or_default();
    (0..MACHINES).filter(|node| names.contains(&cluster::name(*node).into())).collect()
}
