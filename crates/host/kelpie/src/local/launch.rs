//! Starts the nodes that aren't running, and waits until the cluster serves.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::net::{TcpListener, UdpSocket};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use kelpie_client::{Client, Credential};
use kelpie_membership::StartError;
use kelpie_node_api::{ClusterCommand, Health, NodeState, Status};
use rustix::process::{Signal, set_parent_process_death_signal};
use tokio::time::sleep;

use super::manifest::{Entry, Manifest, socket_dir};
use super::process::{self, Process};
use crate::error::{Context, Error, Result};
use crate::output::{count_bar, note};
use crate::secret::read_credential;

const POLL: Duration = Duration::from_millis(50);
/// How many new nodes may be joining at once.
const JOINING_MAX: usize = 64;
/// How long to wait without any sign of progress. In the foreground, an old cluster is waited for until Ctrl-C.
const PATIENCE: Duration = Duration::from_secs(90);
const PATIENCE_PER_NODE: Duration = Duration::from_millis(200);
/// How long a cluster that serves is given to become healthy as well, if it isn't new.
const HEALING_TIME: Duration = Duration::from_secs(20);
const LOG_LINES_SHOWN: usize = 5;
/// How often an old cluster is asked whether its voters wait to be confirmed.
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Until then, a node that hasn't joined is taken to be starting still, and not to be waiting for the voters.
const JOINING_TIME: Duration = Duration::from_secs(10);

pub struct Launch {
    pub manifest: Manifest,
    dir: PathBuf,
    credential: Credential,
    detach: bool,
    /// By place in the manifest.
    children: BTreeMap<usize, Child>,
    /// Folders that did not exist before.
    created: Vec<PathBuf>,
    /// Old nodes that ended while the cluster was starting, and that it goes on without.
    pub ended: BTreeSet<usize>,
    /// How many nodes the cluster had before. They come first in the manifest.
    old_nodes: usize,
    /// Those that were started on an empty folder.
    empty: BTreeSet<usize>,
    began: Instant,
    next_look: Instant,
    has_passed_on_advice: bool,
    is_overdue: bool,
}

impl Launch {
    pub fn new(dir: &Path, manifest: Manifest, old_nodes: usize, detach: bool) -> Result<Self> {
        let credential = read_credential(&manifest.secret_file)?;
        Ok(Self {
            manifest,
            dir: dir.into(),
            credential,
            detach,
            children: BTreeMap::new(),
            created: Vec::new(),
            ended: BTreeSet::new(),
            old_nodes,
            empty: BTreeSet::new(),
            began: Instant::now(),
            next_look: Instant::now() + LOOK_EVERY,
            has_passed_on_advice: false,
            is_overdue: false,
        })
    }

    pub async fn start(&mut self) -> Result {
        for process in self.manifest.running() {
            self.manifest.nodes[process.index].pid = Some(process.pid);
        }
        let nodes = &self.manifest.nodes;
        let missing: Vec<_> = (0..nodes.len()).filter(|&index| nodes[index].pid.is_none()).collect();
        missing.iter().try_for_each(|&index| check_ports(&nodes[index]))?;
        // Saved first, so that `down` can find the nodes even if this process is killed.
        self.manifest.save(&self.dir)?;

        let bar = count_bar("Starting", missing.len() as u64);
        let mut unstarted = missing.iter();
        for (joined, &index) in missing.iter().enumerate() {
            let joining = missing.len() - unstarted.len() - joined;
            for &next in unstarted.by_ref().take(self.joining_max(index) - joining) {
                self.spawn(next)?;
            }
            self.await_joined(index).await?;
            bar.inc(1);
        }
        self.manifest.save(&self.dir)?;
        bar.set_message("waiting until it serves");
        let problems = self.await_serving(missing.first().copied().unwrap_or(0)).await?;
        drop(bar);
        problems.iter().for_each(|problem| note(format_args!("Not healthy yet: {problem}")));
        self.manifest.founding = false;
        self.manifest.save(&self.dir)
    }

    /// How many nodes may be joining while this one is awaited.
    fn joining_max(&self, awaited: usize) -> usize {
        match (self.manifest.founding, awaited) {
            // Until the founder has joined there is no cluster to join.
            (true, 0) => 1,
            (true, _) => JOINING_MAX,
            // An old cluster may need any of its nodes before another can join.
            (false, _) => usize::MAX,
        }
    }

    fn spawn(&mut self, index: usize) -> Result {
        let node = &mut self.manifest.nodes[index];
        self.empty.extend(node.is_empty().then_some(index));
        let folders = [node.data.clone(), socket_dir(&self.dir, &node.name)];
        self.created.extend(folders.into_iter().filter(|folder| !folder.exists()));
        let log = File::options().create(true).append(true).open(&node.log).on("write", &node.log)?;
        let mut command = Command::new(&node.argv[0]);
        command.args(&node.argv[1..]).args((self.manifest.founding && index == 0).then_some("--bootstrap"));
        // All the cluster's nodes are here, so none that still runs on an old format can be out of reach.
        command.arg("--convert");
        // Its own process group keeps Ctrl-C from it, so that the nodes can be stopped in order.
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log).process_group(0);
        if !self.detach {
            // SAFETY: the closure makes one system call, and neither allocates nor takes a lock.
            unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::TERM))?)) };
        }
        let child = command.spawn().doing(format_args!("start node {}", node.name))?;
        node.pid = Some(child.id());
        self.children.insert(index, child);
        Ok(())
    }

    async fn await_joined(&mut self, index: usize) -> Result {
        let client = Client::new(&self.manifest.nodes[index].api, self.credential.clone());
        let deadline = Instant::now() + PATIENCE;
        while !client.about().await.is_ok_and(|about| about.joined) {
            self.check_alive()?;
            if self.ended.contains(&index) {
                break;
            } else if Instant::now() > deadline {
                self.lose_patience(blame(&self.manifest.nodes[index], "did not join in time"))?;
            }
            self.confirm_voters().await;
            sleep(POLL).await;
        }
        Ok(())
    }

    /// Returns what is still wrong.
    async fn await_serving(&mut self, preferred: usize) -> Result<Vec<String>> {
        let (started, nodes) = (Instant::now(), self.manifest.nodes.len());
        let patience = PATIENCE + PATIENCE_PER_NODE * nodes as u32;
        loop {
            let through = (preferred..nodes).chain(0..preferred).find(|index| !self.ended.contains(index));
            let through = &self.manifest.nodes[through.expect("the end of the last node is an error")];
            let status = Client::new(&through.api, self.credential.clone()).status().await;
            self.check_alive()?;
            let late = started.elapsed() > patience;
            let settled = if self.manifest.founding { late } else { started.elapsed() > HEALING_TIME };
            match status {
                Ok(status) => {
                    let up = status.nodes.iter().filter(|node| node.state == NodeState::Up).count();
                    if status.health == Health::Ok && up >= nodes - self.ended.len() {
                        return Ok(Vec::new());
                    } else if settled && status.health != Health::Unavailable {
                        return Ok(status.problems);
                    } else if late {
                        let problems = status.problems.join("; ");
                        self.lose_patience(Error::failed(format!("the cluster does not serve: {problems}")))?;
                    }
                }
                Err(error) if late => self.lose_patience(error.into())?,
                Err(_) => {}
            }
            self.confirm_voters().await;
            // Every node is asked for its status, so a large cluster is asked less often.
            sleep(POLL * (2 + nodes as u32 / 25)).await;
        }
    }

    /// An old cluster may be waiting for a command, such as `accept-loss`, which only running nodes can take.
    fn lose_patience(&mut self, error: Error) -> Result {
        if self.manifest.founding {
            return Err(error);
        }
        let advice = "The nodes are running, and `kelpie status` says what they wait for.";
        if !std::mem::replace(&mut self.is_overdue, true) {
            self.manifest.save(&self.dir)?;
            if self.detach {
                return Err(Error::Unfinished(format!("{error}\n{advice} `kelpie down` stops them.")));
            }
            note(format_args!("Still waiting, since {error}\n{advice}"));
        }
        Ok(())
    }

    /// After a reboot, fewer than five voters ask whether their epoch lists the present members. Every node of this
    /// cluster is on the manifest, so what an operator would check can be checked here.
    async fn confirm_voters(&mut self) {
        if self.manifest.founding || Instant::now() < self.next_look {
            return;
        }
        self.next_look = Instant::now() + LOOK_EVERY;
        let old = || self.manifest.nodes[..self.old_nodes].iter().enumerate();
        let has_left = |&(index, node): &(usize, &Entry)| self.ended.contains(&index) && was_removed(node);
        let members: Vec<_> = old().filter(|it| !has_left(it)).collect();
        let names: BTreeSet<_> = members.iter().map(|(_, node)| &node.name).collect();
        // Any folder may be the only one with a newer epoch.
        let folders = members.iter().filter(|(index, _)| !self.empty.contains(index));
        let (mut asked_by, mut is_current) = (None, true);
        let (mut newest_joined, mut newest_waiting) = (0, 0);
        for (index, node) in folders {
            let client = Client::new(&node.api, self.credential.clone());
            match client.status().await {
                // It may be waiting for those very voters to admit it.
                Ok(status) if status.epoch == 0 && self.began.elapsed() > JOINING_TIME => {
                    let stored = client.about().await.ok().and_then(|about| about.stored_epoch);
                    newest_waiting = newest_waiting.max(stored.unwrap_or(u64::MAX));
                }
                Ok(status) => {
                    newest_joined = newest_joined.max(status.epoch);
                    let Some(advice) = advice_to_confirm(&status) else { return };
                    is_current &= status.nodes.iter().map(|it| &it.name).collect::<BTreeSet<_>>() == names;
                    asked_by = Some((client, advice));
                }
                Err(_) if self.ended.contains(index) => is_current = false,
                Err(_) => return,
            }
        }
        let Some((client, advice)) = asked_by else { return };
        if is_current && newest_waiting <= newest_joined {
            // If it fails, the voters ask again.
            if client.administer(ClusterCommand::ConfirmVoter).await.is_ok() {
                note("Confirmed the voters, whose epoch lists just this cluster's nodes.");
            }
        } else if !std::mem::replace(&mut self.has_passed_on_advice, true) {
            note(format_args!("Waiting for you, since {advice}."));
        }
    }

    /// An old node may have been removed, or lost its folder. That is no reason to keep the rest from their data.
    fn check_alive(&mut self) -> Result {
        let exit = |(&index, child): (&usize, &mut Child)| Some((index, child.try_wait().ok()??));
        let exits: Vec<_> = self.children.iter_mut().filter_map(exit).collect();
        for (index, status) in exits {
            let node = &self.manifest.nodes[index];
            let error = blame(node, &format!("ended ({status})"));
            let is_new = self.manifest.founding || self.created.contains(&node.data);
            if is_new || self.ended.len() + 1 == self.manifest.nodes.len() {
                return Err(error);
            }
            note(format_args!("Going on, although {error}"));
            self.children.remove(&index);
            self.ended.insert(index);
        }
        Ok(())
    }

    /// Stops what was started. If that was a new cluster, it leaves only logs and the secret. Gives what the `error` of
    /// the start then means.
    pub async fn abandon(mut self, previous: Option<Manifest>, error: Error) -> Error {
        if self.is_overdue && self.detach {
            return error;
        }
        self.children.retain(|_, child| matches!(child.try_wait(), Ok(None)));
        let started = self.children.iter().filter_map(|(&index, child)| Process::new(index, child.id()));
        let started: Vec<_> = started.collect();
        if let Err(error) = process::stop(&self.manifest, &started).await {
            note(error);
        }
        if let Some(previous) = previous {
            // Nodes that were being added may have joined, and then they must stay on the list.
            if self.children.keys().all(|&index| index < previous.nodes.len()) {
                let _ = previous.save(&self.dir);
            } else {
                return Error::Unfinished(format!(
                    "{error}\nThe new nodes stay listed, since they may have joined."
                ));
            }
        } else {
            self.created.iter().for_each(|folder| _ = fs::remove_dir_all(folder));
            let _ = fs::remove_file(Manifest::path(&self.dir));
        }
        error
    }

    /// Reports nodes that die, and returns if `kelpie down` stops them all.
    pub async fn watch(&mut self) {
        let mut last_ended_cleanly = true;
        while !(last_ended_cleanly && self.children.is_empty() && self.manifest.running().is_empty()) {
            self.children.retain(|&index, child| {
                let Ok(Some(status)) = child.try_wait() else { return true };
                let node = &self.manifest.nodes[index];
                last_ended_cleanly = status.success();
                if !status.success() {
                    note(format_args!("Node {} ended ({status}); see {}.", node.name, node.log.display()));
                }
                false
            });
            sleep(POLL * 5).await;
        }
    }
}

fn check_ports(node: &Entry) -> Result {
    let taken = |address: &str, error: io::Error| {
        let advice = "free that port, or give a new cluster another --base-port";
        Error::failed(format!("node {} can't listen on {address}: {error}; {advice}", node.name))
    };
    for address in [&node.peer, &node.api, &node.nbd] {
        TcpListener::bind(address).map_err(|error| taken(address, error))?;
    }
    UdpSocket::bind(&node.peer).map(drop).map_err(|error| taken(&node.peer, error))
}

fn advice_to_confirm(status: &Status) -> Option<String> {
    status.problems.iter().find(|problem| problem.contains("run `kelpie cluster confirm-voter`")).cloned()
}

/// Whether that is why it ended.
fn was_removed(node: &Entry) -> bool {
    end_of_log(node).contains(&StartError::Removed.to_string())
}

fn end_of_log(node: &Entry) -> String {
    let log = fs::read_to_string(&node.log).unwrap_or_default();
    let lines: Vec<_> = log.lines().collect();
    lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..].join("\n  ")
}

fn blame(node: &Entry, what: &str) -> Error {
    let tail = end_of_log(node);
    Error::failed(format!("node {} {what}. The end of {}:\n  {tail}", node.name, node.log.display()))
}
