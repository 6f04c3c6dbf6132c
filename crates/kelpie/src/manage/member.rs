//! `kelpie member` and `kelpie cluster`.

use kelpie_api::Client;
use kelpie_front::{ClusterCommand, Health, NodeState, Refusal};
use serde_json::json;

use super::{POLL, status};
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
    /// Forget a node that is drained, or gone for good
    #[command(visible_alias = "rm")]
    Remove { name: String },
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
                let status = client.status().await?;
                output.show(&status.nodes, |nodes| status::node_table(&status, nodes.iter()))
            }
            Self::Drain { name, no_wait, cancel } => {
                client.administer(ClusterCommand::Drain { node: name.clone(), on: !cancel }).await?;
                if cancel || no_wait {
                    return output.done(format!("{name} is {}draining.", if cancel { "not " } else { "" }));
                }
                await_drained(client, &name).await.map_err(|error| {
                    Error::Unfinished(format!(
                        "{error}\nThe drain was begun. Repeat this command to wait for it."
                    ))
                })?;
                output.done(format!("{name} holds nothing. Stop it, then run `kelpie member remove {name}`."))
            }
            Self::Remove { name } => {
                client.administer(ClusterCommand::Remove { node: name.clone() }).await?;
                output.done(format!("Removed {name}."))
            }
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

async fn await_drained(client: &Client, name: &str) -> Result {
    let bar = count_bar("Draining", 0);
    let (mut most, mut seen_draining) = (0, false);
    loop {
        let status = client.status().await?;
        let node = status.nodes.iter().find(|node| node.name == name).ok_or(Refusal::NoSuchNode)?;
        if seen_draining && !node.draining {
            return Err(Error::failed("the drain was cancelled"));
        }
        seen_draining = node.draining;
        let left = node.objects + node.logs;
        if node.reporting && left == 0 {
            return Ok(());
        } else if node.reporting {
            most = left.max(most);
            bar.set_length(most);
            bar.set_position(most - left);
            bar.set_message(format!(
                "{} and {} left",
                count(node.objects, "object"),
                count(node.logs, "log")
            ));
        } else if node.state != NodeState::Up {
            return Err(Error::failed(format!("{name} is not up; start it, or see `kelpie member remove`")));
        }
        tokio::time::sleep(POLL).await;
    }
}

#[derive(clap::Subcommand)]
pub enum LastResort {
    /// Carry on without the nodes that are not up, although saved writes may be lost
    AcceptLoss {
        /// Really do it; otherwise only show what is at stake
        #[arg(long)]
        yes: bool,
    },
    /// Let health be ok again although data is lost; `kelpie check` still shows the loss
    DismissLoss,
}

impl LastResort {
    pub async fn run(self, client: &Client, output: Output) -> Result {
        let Self::AcceptLoss { yes } = self else {
            client.administer(ClusterCommand::DismissLoss).await?;
            return output.done("Health no longer counts lost data, until a check finds it again.");
        };
        let status = client.status().await?;
        // With a majority of the voters gone, no epoch can mark the dead as down.
        let missing = status.nodes.iter().filter(|node| node.state != NodeState::Up || !node.reporting);
        let lost: Vec<_> = missing.map(|node| node.name.clone()).collect();
        // Nodes that came back with empty folders are up, yet what they had is gone.
        if lost.is_empty() && status.health == Health::Ok {
            return Err(Error::failed("no node is known to be missing, so there is no loss to accept"));
        }
        let mut stakes = vec![match lost.is_empty() {
            true => "No node is missing. Whatever none of them has would be given up for good.".into(),
            false => format!("These nodes would be given up for good: {}.", lost.join(", ")),
        }];
        if status.stranded.is_empty() {
            stakes.push("No log is known to have lost a majority of its keepers.".into());
        } else {
            stakes.push(
                "These have lost most of their keepers. Their latest saved changes may be lost:".into(),
            );
            stakes.extend(status.stranded.iter().map(|log| format!("  - {log}")));
        }
        stakes.push("Data whose three holders are all among those nodes stays unreadable.".into());
        if yes {
            client.administer(ClusterCommand::AcceptLoss { lost: lost.clone() }).await?;
            stakes.push("Done. Run `kelpie check`, and have the guests check their filesystems.".into());
        }
        output
            .show(&json!({"done": yes, "lost": lost, "stranded": status.stranded}), |_| stakes.join("\n"))?;
        let advice =
            "nothing was done. If any of those nodes can be started, do that instead; if not, add --yes";
        if yes { Ok(()) } else { Err(Error::failed(advice)) }
    }
}
