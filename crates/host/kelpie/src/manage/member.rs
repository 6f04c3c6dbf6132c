//! `kelpie member`.

use kelpie_client::Client;
use kelpie_node_api::{ClusterCommand, Health, NodeState, Refusal, Stakes};
use serde_json::json;

use super::drive::NOT_ERASED;
use super::{POLL, stakes, status};
use crate::error::{Error, Result};
use crate::output::{Output, count_bar};
use crate::units::count;

#[derive(clap::Subcommand)]
pub enum Command {
    /// List every node
    #[command(visible_alias = "ls")]
    List,
    /// Move all data and logs off a node, never going below three copies
    Drain {
        name: String,
        /// Return at once; the drain goes on
        #[arg(long)]
        no_wait: bool,
        /// Stop draining, and let the node fill again
        #[arg(long, conflicts_with = "no_wait")]
        cancel: bool,
    },
    /// Forget nodes that are drained, or gone for good
    #[command(visible_alias = "rm")]
    Remove {
        #[arg(required = true, value_name = "NODE")]
        names: Vec<String>,
        /// Go ahead even if data may be lost
        #[arg(long)]
        yes: bool,
    },
    /// Let a node be down, as for a reboot, without its data being copied elsewhere
    Maintenance {
        name: String,
        #[arg(default_value = "on")]
        switch: Switch,
    },
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Switch {
    On,
    Off,
}

impl Command {
    pub async fn run(self, client: &Client, output: Output) -> Result {
        match self {
            Self::List => {
                let status = client.status_if_joined().await?;
                output.show(&status.nodes, |nodes| status::node_table(&status, nodes.iter()))
            }
            Self::Drain { name, no_wait, cancel } => {
                client.administer(ClusterCommand::Drain { node: name.clone(), on: !cancel }).await?;
                if cancel || no_wait {
                    return output.done(format!("{name} is {}draining.", if cancel { "not " } else { "" }));
                }
                let state = await_drained(client, &name).await.map_err(|error| {
                    Error::Unfinished(format!(
                        "{error}\nThe drain was begun. Repeat this command to wait for it."
                    ))
                })?;
                report_drained(client, &name, state, output).await
            }
            Self::Remove { names, yes } => remove(client, names, yes, output).await,
            Self::Maintenance { name, switch } => {
                let on = switch == Switch::On;
                client.administer(ClusterCommand::Maintenance { node: name.clone(), on }).await?;
                output.done(match on {
                    true => format!(
                        "{name} is in maintenance. End it with `kelpie member maintenance {name} off`."
                    ),
                    false => format!("{name} is out of maintenance."),
                })
            }
        }
    }
}

async fn remove(client: &Client, nodes: Vec<String>, yes: bool, output: Output) -> Result {
    let stakes = client.stakes(&nodes).await.map_err(kelpie_client::ClientError::in_change)?;
    // Even one that the node will refuse is sent, since only that ends the command's earlier attempts.
    let outcome = client.administer(ClusterCommand::Remove { nodes: nodes.clone(), yes }).await;
    // The node has looked again, and found nothing at stake by then.
    let stakes = if !yes && outcome.is_ok() && !stakes.is_harmless() { Stakes::default() } else { stakes };
    let mut lines = stakes::describe(&stakes);
    let report = |done: bool| stakes::report(&stakes, json!({"done": done, "nodes": nodes}));
    if !yes && !stakes.is_harmless() && outcome.as_ref().is_err_and(|error| error.refusal().is_some()) {
        output.show(&report(false), |_| lines.join("\n"))?;
        return Err(Error::failed(
            "nothing was done, since that would lose data or stop a VM; add --yes to go on",
        ));
    }
    outcome?;
    lines.push(format!("Removed {}.", nodes.join(", ")));
    output.show_changed(&report(true), |_| lines.join("\n"))
}

/// Draining moves no VM, so a node that stores nothing may still be needed.
async fn report_drained(client: &Client, name: &str, state: NodeState, output: Output) -> Result {
    let stakes = client.stakes(&[name.into()]).await.map_err(|error| {
        Error::Unfinished(format!("{error}\n{name} is drained, but may still have VMs. Repeat this command."))
    })?;
    let in_use: Vec<_> = stakes.in_use.iter().map(ToString::to_string).collect();
    let message = match in_use.is_empty() {
        true if state == NodeState::Out => {
            format!(
                "{name} is out, and nothing is left to copy. `kelpie member remove {name}` removes it, and stops it."
            )
        }
        true => format!(
            "{name} has no copies left. `kelpie member remove {name}` removes it, and stops it. {NOT_ERASED}"
        ),
        false => format!(
            "{name} is drained, but these disks are attached or reserved there: {}. Move their VMs before you \
             stop or remove it.",
            in_use.join(", ")
        ),
    };
    output.show_changed(&json!({"done": true, "message": message, "in_use": stakes.in_use}), |_| {
        message.clone()
    })
}

/// Gives the node's state at the end.
async fn await_drained(client: &Client, name: &str) -> Result<NodeState> {
    let bar = count_bar("Draining", 0);
    let (mut most, mut seen_draining) = (0, false);
    loop {
        let status = client.status_if_joined().await?;
        let node = status.nodes.iter().find(|node| node.name == name).ok_or(Refusal::NoSuchNode)?;
        if seen_draining && !node.draining {
            return Err(Error::failed("the drain was cancelled"));
        }
        seen_draining = node.draining;
        let left = node.objects + node.logs;
        if node.reporting && left == 0 {
            // A store that is loading or out of service counts none of its objects.
            let Some(drive) = node.drives.iter().find(|drive| drive.state.hides_copies()) else {
                return Ok(node.state);
            };
            if drive.given_up {
                return Err(Error::failed(format!(
                    "{name} is drained but for {0}, which is out of service and may hold copies; bring it back, or \
                     give it up with `kelpie drive remove {name} {0}`",
                    drive.path
                )));
            }
            bar.set_message(format!("waiting for {}", drive.path));
        } else if node.reporting {
            most = left.max(most);
            bar.set_length(most);
            bar.set_position(most - left);
            bar.set_message(format!(
                "{} and {} left",
                count(node.objects, "object"),
                count(node.logs, "log")
            ));
        } else if node.state == NodeState::Out && client.drives(name).await.is_ok() {
            // It runs, but a status doesn't ask it, and its data is copied from the others.
            if status.health == Health::Ok {
                return Ok(node.state);
            }
            bar.set_message("it is out; waiting for health to be ok");
        } else if node.state != NodeState::Up {
            return Err(Error::failed(format!("{name} is not up; start it, or see `kelpie member remove`")));
        }
        tokio::time::sleep(POLL).await;
    }
}
