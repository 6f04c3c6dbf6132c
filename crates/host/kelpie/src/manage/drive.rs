//! `kelpie drive`.

use std::path::PathBuf;
use std::time::Duration;

use futures::future::join_all;
use kelpie_client::Client;
use kelpie_node_api::{DriveAction, DriveState, DriveStatus, NodeStatus, Refusal};
use serde::Serialize;

use super::POLL;
use crate::error::{Error, Result};
use crate::node::drive_name;
use crate::output::{Output, count_bar, headed, note};
use crate::units::{Size, count};

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the drives of one node, or of all, with their health and fullness
    #[command(visible_alias = "ls")]
    List { node: Option<String> },
    /// Give a node a drive, or one that replaces a failed one, or try that again
    Add(Drive),
    /// Move a drive's objects to its node's other drives, never going below three copies
    Drain {
        #[command(flatten)]
        drive: Drive,
        /// Return at once; the drain goes on
        #[arg(long)]
        no_wait: bool,
        /// Stop draining, and let the drive fill again
        #[arg(long, conflicts_with = "no_wait")]
        cancel: bool,
    },
    /// Stop using a drive that is drained or has failed; nothing on it is deleted
    #[command(visible_alias = "rm")]
    Remove {
        #[command(flatten)]
        drive: Drive,
        /// Go ahead even if it has objects, which then have two copies until they are repaired
        #[arg(long)]
        force: bool,
    },
}

#[derive(clap::Args)]
pub struct Drive {
    node: String,
    /// An absolute path on that node
    #[arg(value_name = "DIR")]
    path: PathBuf,
}

#[derive(Serialize)]
struct Row {
    node: String,
    #[serde(flatten)]
    drive: DriveStatus,
}

/// Freed blocks are only marked as free, and overwriting them wouldn't erase an SSD's.
pub const NOT_ERASED: &str =
    "Guests' old data can still be read from it, so erase it before it leaves your hands.";

impl Command {
    pub async fn run(self, client: &Client, output: Output) -> Result {
        match self {
            Self::List { node } => output.show(&list(client, node).await?, |rows| table(rows)),
            Self::Add(drive) => {
                drive.change(client, DriveAction::Add).await?;
                drive.await_opened(client).await?;
                output.done(format!(
                    "{drive} is in use. Put it in the node's settings too, in case its data directory is ever lost."
                ))
            }
            Self::Drain { drive, no_wait, cancel } => {
                drive.change(client, DriveAction::Drain { on: !cancel }).await?;
                if cancel || no_wait {
                    return output.done(format!("{drive} is {}draining.", if cancel { "not " } else { "" }));
                }
                drive
                    .await_drained(client)
                    .await
                    .map_err(|error| unfinished(error, "The drain was begun"))?;
                output.done(format!(
                    "{drive} has no copies left. `kelpie drive remove` lets go of it. {NOT_ERASED}"
                ))
            }
            Self::Remove { drive, force } => {
                drive.change(client, DriveAction::Remove { force }).await?;
                output.done(format!("Removed {drive}."))
            }
        }
    }
}

fn unfinished(error: Error, what_happened: &str) -> Error {
    Error::Unfinished(format!("{error}\n{what_happened}. Repeat this command to wait for it."))
}

impl std::fmt::Display for Drive {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} on {}", self.path.display(), self.node)
    }
}

impl Drive {
    fn name(&self) -> Result<String> {
        match self.path.is_absolute() {
            true => drive_name(&self.path),
            false => Err(Error::Usage(format!(
                "{} must be an absolute path on {}",
                self.path.display(),
                self.node
            ))),
        }
    }

    async fn change(&self, client: &Client, action: DriveAction) -> Result {
        Ok(client.change_drive(&self.node, &self.name()?, action).await?)
    }

    async fn status(&self, client: &Client) -> Result<DriveStatus> {
        let (name, drives) = (self.name()?, client.drives(&self.node).await?.drives);
        Ok(drives.into_iter().find(|drive| drive.path == name).ok_or(Refusal::NoSuchDrive)?)
    }

    /// Fails if the drive is out of use for a reason.
    async fn look(&self, client: &Client) -> Result<DriveStatus> {
        let drive = self.status(client).await?;
        let is_out_of_use = drive.given_up && drive.state != DriveState::Opening;
        if is_out_of_use { Err(Error::failed(format!("{self} is {}", standing(&drive)))) } else { Ok(drive) }
    }

    async fn await_opened(&self, client: &Client) -> Result {
        loop {
            let drive =
                self.status(client).await.map_err(|error| unfinished(error, "The drive was added"))?;
            match drive.state {
                DriveState::Opening => tokio::time::sleep(POLL / 10).await,
                _ if drive.given_up => return Err(self.listed_but(&standing(&drive))),
                _ => return Ok(()),
            }
        }
    }

    /// It isn't a plain failure: the list has been saved, and the node may yet serve the drive unasked.
    fn listed_but(&self, standing: &str) -> Error {
        Error::Unfinished(format!(
            "{self} is listed, but is {standing}\nIt stays listed until `kelpie drive remove`."
        ))
    }

    async fn await_drained(&self, client: &Client) -> Result {
        let (bar, mut most) = (count_bar("Draining", 0), 0);
        loop {
            let drive = self.look(client).await?;
            if !drive.draining {
                return Err(Error::failed("the drain was cancelled"));
            }
            if drive.objects == 0 && drive.state == DriveState::Ok {
                return Ok(());
            }
            most = drive.objects.max(most);
            bar.set_length(most);
            bar.set_position(most - drive.objects);
            bar.set_message(format!("{} left", count(drive.objects, "object")));
            tokio::time::sleep(POLL).await;
        }
    }
}

async fn list(client: &Client, node: Option<String>) -> Result<Vec<Row>> {
    let rows = |node: String, drives: Vec<DriveStatus>| {
        drives.into_iter().map(move |drive| Row { node: node.clone(), drive })
    };
    if let Some(node) = node {
        return Ok(rows(node.clone(), client.drives(&node).await?.drives).collect());
    }
    // A status leaves out the nodes that are out, which is where one ends up that has lost all its drives.
    let of_node = async |node: NodeStatus| {
        if node.reporting {
            return rows(node.name, node.drives);
        }
        let answer = client.drives(&node.name).await;
        let answer = answer.inspect_err(|_| {
            note(format_args!("{} does not answer, so its drives aren't listed", node.name))
        });
        rows(node.name, answer.unwrap_or_default().drives)
    };
    Ok(join_all(client.status_if_joined().await?.nodes.into_iter().map(of_node))
        .await
        .into_iter()
        .flatten()
        .collect())
}

fn table(rows: &[Row]) -> String {
    let header = ["NODE", "DRIVE", "OBJECTS", "USED", "FREE", "FULL", "WRITE", "STATE"];
    let row = |Row { node, drive }: &Row| {
        let percent = (100 * drive.used_bytes).checked_div(drive.used_bytes + drive.free_bytes);
        let known = |figure: String| if percent.is_some() { figure } else { "-".into() };
        let write_time = Some(Duration::from_micros(drive.write_micros)).filter(|time| !time.is_zero());
        [
            node.clone(),
            drive.path.clone(),
            known(drive.objects.to_string()),
            known(Size(drive.used_bytes).to_string()),
            known(Size(drive.free_bytes).to_string()),
            known(format!("{}%", percent.unwrap_or(0))),
            write_time.map_or("-".into(), |time| format!("{time:.1?}")),
            standing(drive),
        ]
    };
    headed(header, rows.iter().map(row))
}

fn standing(drive: &DriveStatus) -> String {
    let draining = if drive.draining { ",draining" } else { "" };
    let cause = drive.cause.as_ref().map(|cause| format!(": {cause}")).unwrap_or_default();
    format!("{}{draining}{cause}", drive.state)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_drive_that_was_listed_but_is_not_in_use_does_not_exit_as_if_nothing_had_changed() {
        let drive = Drive { node: "n0".into(), path: "/drive".into() };
        assert!(matches!(drive.listed_but("missing"), Error::Unfinished(_)));
    }
}
