//! `kelpie cluster`: the last resorts, for when nodes or data are gone for good.

use kelpie_api::Client;
use kelpie_front::{ClusterCommand, Health, NodeState};
use serde_json::json;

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
}

impl Command {
    pub async fn run(self, client: &Client, output: Output) -> Result {
        match self {
            Self::AcceptLoss { yes } => accept_loss(client, yes, output).await,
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
    let mut stakes = stakes(&lost, &status.stranded);
    let report = json!({"done": yes, "lost": lost, "stranded": status.stranded});
    if !yes {
        output.show(&report, |_| stakes.join("\n"))?;
        let advice = "If any of those nodes can be started, do that instead; if not, add --yes";
        return Err(Error::failed(format!("nothing was done. {advice}")));
    }
    client.administer(ClusterCommand::AcceptLoss { lost }).await?;
    stakes.push("Done. Run `kelpie check`, and have the guests check their filesystems.".into());
    output.show_changed(&report, |_| stakes.join("\n"))
}

/// What would be given up, a sentence to a line.
fn stakes(lost: &[String], stranded: &[String]) -> Vec<String> {
    let mut stakes = vec![match lost.is_empty() {
        true => "No node is missing. Whatever none of them has would be given up for good.".into(),
        false => format!("These nodes would be given up for good: {}.", lost.join(", ")),
    }];
    if stranded.is_empty() {
        stakes.push("No log is known to have lost a majority of its keepers.".into());
    } else {
        stakes.push("These have lost most of their keepers. Their latest saved changes may be lost:".into());
        stakes.extend(stranded.iter().map(|log| format!("  - {log}")));
    }
    if stranded.iter().any(|log| log.starts_with("catalog")) {
        stakes.push(
            "A disk whose name is lost will be listed as recovered-ID-N once recovery has ended.".into(),
        );
    }
    stakes.push("Data whose three holders are all among those nodes stays unreadable.".into());
    stakes
}
