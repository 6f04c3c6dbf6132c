//! `kelpie cluster`: upgrades, and the operator's word for when nodes are missing, or they or data are gone for good.

use kelpie_client::{Client, LossPreview};
use kelpie_node_api::{ClusterCommand, Health, Stakes, Status};
use serde_json::json;

use super::{restart, resume, stakes};
use crate::error::{Error, Result};
use crate::output::Output;

const SALVAGED: &str = "Done. Run `kelpie check`, and have the guests check their filesystems.";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Restart every node, rack by rack, waiting each time until that is safe
    ///
    /// For example: kelpie cluster restart -- ssh {host} systemctl restart kelpie
    Restart(restart::Restart),
    /// Start using the formats that every node now has; none can go back to an older release afterwards
    Upgrade,
    /// Go over to the new secret that every host has been given, and refuse the old one for good
    ///
    /// First put the new one beside each host's secret file, under the same name with `.new` added. Afterwards, move it
    /// over the old. Nothing restarts. No node can tell a thief's token from another, so say which kind of change it is.
    #[command(group = clap::ArgGroup::new("why").required(true))]
    ChangeSecret {
        /// Nobody else has had the old one: tokens, URLs and saved certificates keep working
        #[arg(long, group = "why")]
        routine: bool,
        /// Somebody may have: also end every token and URL, and all trust in the old certificate. VMs keep running
        #[arg(long, group = "why")]
        leaked: bool,
    },
    /// After a power cut, go on without the hosts that are missing: say that no running host's files have been restored
    ///
    /// Every disk that has four of its five keepers running is then served, and loses nothing even if one of those was
    /// restored after all. It names the rest. Nobody is removed, and the missing hosts may return at any time.
    Resume {
        /// Go on with three keepers or voters too, although one restored or damaged host may then undo saved writes
        #[arg(long)]
        yes: bool,
    },
    /// Remove the nodes that don't answer and carry on, although saved writes may be lost
    AcceptLoss {
        /// The nodes that are gone for good; it is refused if any other is silent [default: those just previewed]
        nodes: Vec<String>,
        /// When `status` says that logs have two histories: go on from these nodes', and give up the other's writes
        #[arg(long, value_name = "NODES", value_delimiter = ',', conflicts_with = "nodes", requires = "yes")]
        keep: Vec<String>,
        // Lets a few hosts go on; there is no gain to measure. Off because the rest could then restart with old data.
        // Turn it on once they are destroyed or wiped. See `journal/rule-of-a-tenth.md`.
        /// If too few hosts would be left: say that the others can never run on their folders again
        #[arg(long, conflicts_with = "keep", requires = "yes")]
        destroyed: bool,
        /// Really do it; otherwise only show what is at stake
        #[arg(long)]
        yes: bool,
    },
    /// Let health be ok again although data is lost; `kelpie check` still shows the loss
    DismissLoss,
    /// When `status` asks for it: say that the nodes it lists are the present members
    ConfirmVoter,
    /// When `status` asks for it: say that the node which takes this has the real history, and not a drill's or an undone one
    ConfirmHistory,
}

impl Command {
    pub async fn run(self, client: &Client, output: Output) -> Result {
        match self {
            Self::Restart(restart) => Box::pin(restart.run(client, output)).await,
            Self::ChangeSecret { leaked, .. } => change_secret(client, leaked, output).await,
            Self::Upgrade => {
                client.administer(ClusterCommand::Upgrade).await?;
                output.done("The cluster uses the newest format that its nodes have.")
            }
            Self::AcceptLoss { keep, .. } if !keep.is_empty() => {
                client.administer(ClusterCommand::KeepHistory { nodes: keep }).await?;
                output.done(SALVAGED)
            }
            Self::AcceptLoss { nodes, yes, destroyed, .. } => {
                match accept_loss(client, nodes, yes, destroyed, output).await {
                    Err(Error::Client(error)) if yes => Err(error.in_change().into()),
                    outcome => outcome,
                }
            }
            Self::ConfirmVoter => {
                client.administer(ClusterCommand::ConfirmVoter).await?;
                output.done(format!("The voters can agree on epochs.{}", valid_tokens(client).await))
            }
            Self::ConfirmHistory => {
                client.administer(ClusterCommand::ConfirmHistory).await?;
                output.done(format!(
                    "The nodes that answered have this node's history.{}",
                    valid_tokens(client).await
                ))
            }
            Self::Resume { yes } => resume::run(client, yes, output).await,
            Self::DismissLoss => {
                client.administer(ClusterCommand::DismissLoss).await?;
                output.done("Health no longer counts lost data, until a check finds it again.")
            }
        }
    }
}

/// A sentence to end a command after which the cluster may have an older epoch, and so lack a revocation.
async fn valid_tokens(client: &Client) -> String {
    let names = match client.tokens().await {
        Ok(tokens) if tokens.iter().any(|token| token.suspended) => {
            let names =
                Vec::from_iter(tokens.into_iter().filter(|it| it.suspended).map(|it| it.name)).join(", ");
            return format!(
                " A revocation may have been lost, so these tokens are suspended: {names}. Run `kelpie token confirm` \
                 on those that are still wanted, and revoke the rest."
            );
        }
        Ok(tokens) if tokens.is_empty() => return String::new(),
        Ok(tokens) => Vec::from_iter(tokens.into_iter().map(|token| token.name)).join(", "),
        Err(_) => "see `kelpie token list`".into(),
    };
    format!(" A revocation may have been lost, so check the tokens that are valid now: {names}.")
}

async fn change_secret(client: &Client, has_leaked: bool, output: Output) -> Result {
    // Asked first, since this command's own secret may be the old one.
    let nodes = client.status().await.map_err(kelpie_client::ClientError::in_change)?.nodes;
    let absent: Vec<_> = nodes.into_iter().filter(|node| !node.reporting).map(|node| node.name).collect();
    client
        .administer(if has_leaked {
            ClusterCommand::ChangeLeakedSecret
        } else {
            ClusterCommand::ChangeSecret
        })
        .await?;
    let mut message = "The old secret is retired. Move the new one's file over it, on every host.".to_owned();
    if !absent.is_empty() {
        message += &format!(" These are away, and need the new one to return: {}.", absent.join(", "));
    }
    message += if has_leaked {
        " Every token and URL has ended. Make new tokens, and save `kelpie certificate` again. Reservations stay, so \
         check that each is a VM of yours."
    } else {
        " Tokens and URLs still work."
    };
    output.show_changed(&json!({"done": true, "absent": absent}), |_| message)
}

/// The nodes that don't answer, and what giving them up would cost.
///
/// Their states say nothing of that: with a majority of the voters gone, no epoch can mark the dead as down, nor
/// one that has returned as up.
async fn silent_nodes(client: &Client, status: &Status) -> Result<(Vec<String>, Stakes)> {
    let unheard = status.nodes.iter().filter(|node| !node.reporting);
    let mut lost: Vec<_> = unheard.map(|node| node.name.clone()).collect();
    let stakes = client.stakes(&lost).await?;
    if stakes.answering.is_empty() {
        return Ok((lost, stakes));
    }
    // A status doesn't ask the nodes that are out.
    lost.retain(|name| !stakes.answering.contains(name));
    let stakes = client.stakes(&lost).await?;
    Ok((lost, stakes))
}

/// Silence can't tell a lost node from one that is restarting, so only the operator can say which these are.
async fn was_previewed(client: &Client, silent: &LossPreview) -> Result<bool> {
    let preview = client.loss_preview().await?.filter(|preview| preview.epoch == silent.epoch);
    Ok(preview.map(|preview| preview.lost).unwrap_or_default() == silent.lost)
}

async fn accept_loss(
    client: &Client,
    named: Vec<String>,
    yes: bool,
    destroyed: bool,
    output: Output,
) -> Result {
    let status = client.status_if_joined().await?;
    let is_bare = named.is_empty();
    let (lost, stakes) = if is_bare {
        silent_nodes(client, &status).await?
    } else {
        let stakes = client.stakes(&named).await?;
        (named, stakes)
    };
    // Nodes that came back with empty folders are up, yet what they had is gone.
    let may_have_lost = match status.health {
        Health::Ok => false,
        Health::Degraded => {
            status.hosts_short_of_copies >= kelpie_types::COPIES as u64 || stakes.risks_data()
        }
        Health::Unavailable => true,
    };
    if lost.is_empty() && !may_have_lost {
        return Err(Error::failed("no node is known to be missing, so there is no loss to accept"));
    }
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
    let shown = LossPreview { epoch: status.epoch, lost: lost.iter().cloned().collect() };
    let is_confirmed = yes && (!is_bare || was_previewed(client, &shown).await?);
    let report =
        stakes::report(&stakes, json!({"done": is_confirmed, "lost": lost, "stranded": status.stranded}));
    if !is_confirmed {
        if !stakes.last_copies.is_empty() || !stakes.unexamined.is_empty() {
            lines.push(
                "A guest that is still running may read lost blocks from its node's cache, which `--yes` empties. Copy \
                 what you can from within such guests first."
                    .into(),
            );
        }
        output.show(&report, |_| lines.join("\n"))?;
        // A refusal is no preview, or a script that repeats the command would confirm what nobody has read.
        let why = if yes {
            ", since without names `--yes` takes only what this node has just previewed"
        } else {
            client.note_loss_preview(&shown).await?;
            ""
        };
        let names: String = lost.iter().map(|name| format!("{name} ")).collect();
        let advice = format!(
            "If any of those nodes can be started, do that instead; if not, run `kelpie cluster accept-loss {names}--yes`"
        );
        return Err(Error::failed(format!("nothing was done{why}. {advice}")));
    }
    let command = match destroyed {
        true => ClusterCommand::AcceptLossOfDestroyed { lost },
        false => ClusterCommand::AcceptLoss { lost },
    };
    client.administer(command).await?;
    lines.push(format!("{SALVAGED}{}", valid_tokens(client).await));
    output.show_changed(&report, |_| lines.join("\n"))
}
