//! `kelpie member`.

use kelpie_api::Client;
use kelpie_front::{ClusterCommand, NodeState, Refusal};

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
            Self::Remove { names, yes } => {
                client.administer(ClusterCommand::Remove { nodes: names.clone(), yes }).await?;
                output.done(format!("Removed {}.", names.join(", ")))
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
