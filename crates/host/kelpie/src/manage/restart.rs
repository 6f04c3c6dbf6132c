//! `kelpie cluster restart`: a rolling restart, by a command of the operator's for each host.
//!
//! The voters say what may stop together, by granting or refusing maintenance. A run restarts only the nodes whose
//! maintenance it began itself, since anybody else's may end at any moment. So two of these at once are safe too.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::process::Stdio;

use futures::future::join_all;
use kelpie_client::{Client, ClientError, Fault};
use kelpie_membership::Release;
use kelpie_node_api::{ClusterCommand, Health, NodeState, NodeStatus, Refusal, Status};
use serde_json::json;
use tokio::time::{sleep, timeout};

use super::POLL;
use crate::error::{Context, Error, Result};
use crate::output::{Output, note};
use crate::signals::{stop_request, unless_stopped};
use crate::units::{Span, count};

const PLACEHOLDERS: [&str; 3] = ["{host}", "{node}", "{address}"];

#[derive(clap::Args)]
pub struct Restart {
    /// Skip the nodes that run this version, and stop if one comes back with another
    #[arg(long, value_name = "VERSION")]
    to: Option<String>,
    /// Restart only this rack; may be repeated
    #[arg(long = "rack", value_name = "LABEL")]
    racks: Vec<String>,
    /// Stop if a command, a node's return or the cluster's health takes longer
    #[arg(long, value_name = "DURATION", default_value = "30m")]
    timeout: Span,
    // Lets three hosts be restarted at all. Off because guests then wait for each restart, and get errors if one
    // takes over 30 s. Turn it on where no fourth host can be added. See `journal/upgrades.md`.
    /// With only three hosts: go on, although every disk waits while each restarts
    #[arg(long)]
    pause_disks: bool,
    /// What restarts a host's nodes. {host}, {node} and {address} stand for its label, a node's name, and its IP address
    #[arg(last = true, required = true, value_name = "COMMAND")]
    command: Vec<String>,
}

struct Run<'a> {
    options: &'a Restart,
    client: &'a Client,
    /// The nodes that this run may have put in maintenance, and has yet to take out.
    in_maintenance: Vec<String>,
    has_begun: bool,
    /// The nodes that have come back, by the batches in which they were restarted.
    batches: Vec<Vec<String>>,
}

impl Restart {
    pub async fn run(self, client: &Client, output: Output) -> Result {
        if !self.command.iter().any(|word| PLACEHOLDERS.iter().any(|it| word.contains(it))) {
            return Err(Error::Usage("the command must have {host}, {node} or {address} in it".into()));
        }
        let Status { mut nodes, format, .. } = client.status_if_joined().await?;
        let this = Release::this();
        if format < this.oldest_format && self.to.as_ref().is_none_or(|to| *to == this.version) {
            return Err(Error::failed(format!(
                "the cluster uses format {format}, on which kelpie {} doesn't start, so nothing was restarted. Run \
                 `kelpie cluster upgrade` once every host runs 0.3.0. To restart into that, give --to 0.3.0",
                this.version
            )));
        }
        if let Some(rack) = self.racks.iter().find(|&rack| nodes.iter().all(|node| node.rack != *rack)) {
            return Err(Error::failed(format!("no node is in rack {rack}; see `kelpie member list`")));
        }
        let mut run =
            Run { options: &self, client, in_maintenance: Vec::new(), has_begun: false, batches: Vec::new() };
        if let Err(error) = unless_stopped(stop_request()?, Box::pin(run.restart_all())).await {
            return Err(run.abandon(error).await);
        }
        nodes.retain(|node| run.is_due(node));
        let skipped: Vec<_> = nodes.into_iter().map(|node| node.name).collect();
        let mut message = format!("Restarted {}.", count(run.batches.concat().len() as u64, "node"));
        if !skipped.is_empty() {
            message += &format!(" These are out, and were left alone: {}.", skipped.join(", "));
        }
        output.show_changed(&json!({"done": true, "batches": run.batches, "skipped": skipped}), |_| message)
    }

    fn command_for(&self, node: &NodeStatus) -> Vec<String> {
        let address = node.address.rsplit_once(':').map_or("", |(host, _)| host).trim_matches(['[', ']']);
        let values = || PLACEHOLDERS.into_iter().zip([&node.host, &node.name, address]);
        let fill =
            |word: &String| values().fold(word.clone(), |word, (name, value)| word.replace(name, value));
        self.command.iter().map(fill).collect()
    }
}

impl Run<'_> {
    fn is_due(&self, node: &NodeStatus) -> bool {
        let Restart { to, racks, .. } = self.options;
        let is_chosen = racks.is_empty() || racks.contains(&node.rack);
        let has_version = to.is_some() && node.version == *to;
        is_chosen && !has_version && !self.batches.iter().any(|batch| batch.contains(&node.name))
    }

    async fn restart_all(&mut self) -> Result {
        loop {
            let is_due = |node: &NodeStatus| node.state != NodeState::Out && self.is_due(node);
            let obstacle = |status: &Status| {
                let taken =
                    status.nodes.iter().find(|node| node.maintenance && is_due(node)).map(|it| &it.name);
                let advise = |name| {
                    format!(
                        "{name} is in maintenance; if nobody is at work on it, run `kelpie member maintenance {name} off`"
                    )
                };
                ill_health(status).or(taken.map(advise))
            };
            let mut due = self.await_status(obstacle).await?.nodes;
            due.retain(is_due);
            due.sort_by(|one, other| (&one.rack, &one.host).cmp(&(&other.rack, &other.host)));
            let Some(rack) = due.chunk_by(|one, other| one.rack == other.rack).next() else { return Ok(()) };
            let batch = self.take_batch(rack).await?;
            if !batch.is_empty() {
                self.restart(&batch).await?;
            }
            self.end_maintenance().await?;
        }
    }

    /// Puts as many of a rack's hosts in maintenance as the cluster can do without. None, if another run got in first.
    async fn take_batch(&mut self, rack: &[NodeStatus]) -> Result<Vec<NodeStatus>> {
        // A command or a release that is broken then costs one host, and not a rack. Hosts with no rack go singly.
        let hosts_max = if self.batches.is_empty() || rack[0].rack.is_empty() { 1 } else { usize::MAX };
        let mut batch = Vec::new();
        for host in rack.chunk_by(|one, other| one.host == other.host).take(hosts_max) {
            match self.begin_maintenance(host).await {
                Ok(true) => batch.extend_from_slice(host),
                Ok(false) if batch.is_empty() => return Ok(batch),
                Ok(false) => break,
                Err(error) if !is_unsafe(&error) => return Err(error),
                Err(_) if !batch.is_empty() => break,
                Err(error) => {
                    self.allow_pause(error).await?;
                    return Ok(host.to_vec());
                }
            }
        }
        // That took an epoch for each node, and another host may have failed meanwhile.
        self.await_health().await?;
        Ok(batch)
    }

    /// Overrides the `refusal` of a single host's maintenance, if that is only because there are three.
    async fn allow_pause(&self, refusal: Error) -> Result {
        let nodes = self.await_health().await?.nodes;
        let serving =
            nodes.iter().filter(|node| node.state == NodeState::Up && !node.draining && !node.gateway_only);
        let has_spare_host = serving.map(|node| &node.host).collect::<BTreeSet<_>>().len() > 3;
        match self.options.pause_disks {
            _ if has_spare_host || nodes.iter().any(|node| node.maintenance) => Err(refusal),
            true => Ok(()),
            false => Err(Error::failed(
                "with three hosts, every disk waits while any one restarts; add a host, or give --pause-disks",
            )),
        }
    }

    /// Says no if somebody else has begun that of one of these nodes.
    async fn begin_maintenance(&mut self, host: &[NodeStatus]) -> Result<bool> {
        for node in host {
            self.in_maintenance.push(node.name.clone());
            let outcome = self.claim(node).await;
            self.in_maintenance.pop_if(|_| outcome.as_ref().map_or_else(is_unsafe, |is_own| !is_own));
            if !outcome? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The command is given as of an epoch in which the node isn't in maintenance, so only one of two is carried out.
    async fn claim(&self, node: &NodeStatus) -> Result<bool> {
        let may_be_own = Cell::new(false);
        let attempt = async || {
            let status = self.client.status().await?;
            let Some(now) = status.nodes.iter().find(|it| it.name == node.name) else {
                return Ok(Err(format!("{} isn't listed", node.name)));
            };
            if now.maintenance {
                return Ok(Ok(may_be_own.get()));
            }
            // Its new life would pass for this run's restart.
            if now.life != node.life && !may_be_own.get() {
                return Ok(Ok(false));
            }
            let command = ClusterCommand::Maintenance { node: node.name.clone(), on: true };
            let outcome = self.client.administer_as_of(command, status.epoch).await;
            may_be_own.update(|it| it || outcome.as_ref().is_err_and(ClientError::may_have_happened));
            outcome.map(|()| Ok(true))
        };
        self.wait(attempt).await
    }

    async fn end_maintenance(&mut self) -> Result {
        while let Some(node) = self.in_maintenance.last() {
            let order =
                || self.client.administer(ClusterCommand::Maintenance { node: node.clone(), on: false });
            self.wait(async || order().await.map(Ok)).await?;
            self.in_maintenance.pop();
        }
        Ok(())
    }

    async fn restart(&mut self, batch: &[NodeStatus]) -> Result {
        let names: Vec<_> = batch.iter().map(|node| node.name.clone()).collect();
        note(format_args!("Restarting {}.", names.join(", ")));
        self.has_begun = true;
        let commands: BTreeSet<_> = batch.iter().map(|node| self.options.command_for(node)).collect();
        let running = timeout(*self.options.timeout, join_all(commands.iter().map(|words| execute(words))));
        running.await.doing("finish the command in time")?.into_iter().collect::<Result>()?;

        let is_back = |before: &NodeStatus, now: &NodeStatus| {
            now.name == before.name && now.life != before.life && now.state == NodeState::Up && now.reporting
        };
        // The node that is asked lists nobody while it is joining.
        let absentee = |status: &Status| {
            let away = batch.iter().find(|before| !status.nodes.iter().any(|now| is_back(before, now)));
            away.map(|node| format!("{} has yet to start again", node.name))
        };
        let nodes = self.await_status(absentee).await?.nodes;
        if let Some(wanted) = &self.options.to
            && let Some(node) =
                nodes.iter().find(|it| names.contains(&it.name) && it.version != self.options.to)
        {
            let found = node.version.as_deref().unwrap_or_default();
            return Err(Error::failed(format!(
                "{} came back with kelpie {found}; install {wanted} there",
                node.name
            )));
        }
        self.batches.push(names);
        Ok(())
    }

    async fn await_health(&self) -> Result<Status> {
        self.await_status(ill_health).await
    }

    async fn await_status(&self, obstacle: impl Fn(&Status) -> Option<String>) -> Result<Status> {
        let judge = |status| obstacle(&status).map_or(Ok(status), Err);
        self.wait(async || self.client.status().await.map(judge)).await
    }

    /// Repeats `attempt` while it gives a reason to wait, or the node is away: it has its turn to restart too.
    async fn wait<T>(&self, attempt: impl AsyncFn() -> Attempt<T>) -> Result<T> {
        let mut said = String::new();
        let trying = async {
            loop {
                let reason = match attempt().await {
                    Ok(Ok(value)) => return Ok(value),
                    Ok(Err(reason)) => reason,
                    Err(error) if may_pass(&error) => error.to_string(),
                    Err(error) => return Err(error.into()),
                };
                if reason != said {
                    note(format_args!("  Waiting: {reason}"));
                    said = reason;
                }
                sleep(POLL).await;
            }
        };
        let outcome = timeout(*self.options.timeout, Box::pin(trying)).await;
        outcome.unwrap_or_else(|_| Err(Error::failed(format!("gave up waiting: {said}"))))
    }

    /// A node that was left in maintenance would never have its data copied again, however long it stayed down.
    async fn abandon(self, error: Error) -> Error {
        let mut left = self.in_maintenance;
        while let Some(node) = left.last().cloned()
            && self.client.administer(ClusterCommand::Maintenance { node, on: false }).await.is_ok()
        {
            left.pop();
        }
        if !self.has_begun && left.is_empty() {
            self.client.changes().forget();
            return error;
        }
        let done = count(self.batches.concat().len() as u64, "node");
        let mut lines =
            vec![format!("{error}\nStopped, with {done} done. It is safe to repeat the command.")];
        lines.extend(left.iter().map(|node| format!("First run `kelpie member maintenance {node} off`.")));
        Error::Unfinished(lines.join("\n"))
    }
}

/// A result, a reason to wait, or a failure.
type Attempt<T> = std::result::Result<std::result::Result<T, String>, ClientError>;

fn ill_health(status: &Status) -> Option<String> {
    (status.health != Health::Ok).then(|| status.problems.join("; "))
}

fn may_pass(error: &ClientError) -> bool {
    error.clone().in_change().may_have_happened()
        || matches!(
            error,
            ClientError::Unreachable { .. } | ClientError::Fault(Fault::Refused(Refusal::Superseded))
        )
}

fn is_unsafe(error: &Error) -> bool {
    matches!(error, Error::Client(error) if matches!(error.refusal(), Some(Refusal::Unsafe { .. })))
}

/// Its output goes to stderr, which leaves stdout to the result.
async fn execute(words: &[String]) -> Result {
    let (line, mut command) = (words.join(" "), tokio::process::Command::new(&words[0]));
    command.args(&words[1..]).stdin(Stdio::null()).stdout(std::io::stderr()).kill_on_drop(true);
    let status = command.status().await.doing(format_args!("run `{line}`"))?;
    if status.success() { Ok(()) } else { Err(Error::failed(format!("`{line}` failed ({status})"))) }
}
