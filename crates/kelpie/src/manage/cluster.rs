//! `kelpie cluster`: the last resorts, for when nodes or data are gone for good.

use kelpie_api::Client;
use kelpie_front::{ClusterCommand, Health, NodeState};
use serde_json::json;

use super::stakes;
use crate::error::{Error, Result};
use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Carry on without the nodes that are not up, although saved writes may be lost
    AcceptLoss {
        /// Really do it; otherwise only show what is at stake
        #[arg(long)]
        yes: bool,
    },
    /// Let health be ok again although data is lost; `kelpie check` still shows the loss
    DismissLoss,
    /// In a cluster that has shrunk below three nodes: say that the voter, which was rebooted, has its latest data
    ConfirmVoter,
}

impl Command {
    pub async fn run(self, client: &Client, output: Output) -> Result {
        match self {
            Self::AcceptLoss { yes } => accept_loss(client, yes, output).await,
            Self::ConfirmVoter => {
                client.administer(ClusterCommand::ConfirmVoter).await?;
                output.done("The voters can agree on epochs.")
            }
            Self::DismissLoss => {
                client.administer(ClusterCommand::DismissLoss).await?;
                output.done("Health no longer counts lost data, until a check finds it again.")
            }
        }
    }
}

async fn accept_loss(client: &Client, yes: bool, output: Output) -> Result {
    let status = client.status().await?;
    // With a majority of the voters gone, no epoch can mark the dead as down.
    let missing = status.nodes.iter().filter(|node| node.state != NodeState::Up || !node.reporting);
    let lost: Vec<_> = missing.map(|node| node.name.clone()).collect();
    // Nodes that came back with empty folders are up, yet what they had is gone.
    if lost.is_empty() && status.health == Health::Ok {
        return Err(Error::failed("no node is known to be missing, so there is no loss to accept"));
    }
    let stakes = client.stakes(&lost).await?;
    let mut lines = vec![match lost.is_empty() {
        true => "No node is missing. Whatever none of them has would be given up for good.".into(),
        false => format!("These nodes would be given up for good: {}.", lost.join(", ")),
    }];
    lines.extend(stakes::describe(&stakes));
    // This also knows of keepers that answer, but can't be trusted.
    if !status.stranded.is_empty() {
        lines.push("These are stopped, and would go on from what is left of their logs:".into());
        lines.extend(status.stranded.iter().map(|log| format!("  - {log}")));
    } else if !stakes.risks_data() {
        lines.push("No disk is known to lose anything.".into());
    }
    let report = stakes::report(&stakes, json!({"done": yes, "lost": lost, "stranded": status.stranded}));
    if !yes {
        output.show(&report, |_| lines.join("\n"))?;
        let advice = "If any of those nodes can be started, do that instead; if not, add --yes";
        return Err(Error::failed(format!("nothing was done. {advice}")));
    }
    client.administer(ClusterCommand::AcceptLoss { lost }).await?;
    lines.push("Done. Run `kelpie check`, and have the guests check their filesystems.".into());
    output.show_changed(&report, |_| lines.join("\n"))
}
