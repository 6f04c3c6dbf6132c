//! `kelpie snapshot`.

use std::fmt;
use std::str::FromStr;

use kelpie_client::Client;
use kelpie_node_api::{ChangedRange, DiskCommand, Refusal, SnapshotInfo, check_name};

use crate::error::{Error, Result};
use crate::output::{Output, headed};
use crate::units::{Size, date};

/// `NAME@SNAP`.
#[derive(Clone)]
pub struct SnapshotName {
    disk: String,
    snapshot: String,
}

impl FromStr for SnapshotName {
    type Err = &'static str;

    fn from_str(text: &str) -> std::result::Result<Self, Self::Err> {
        let (disk, snapshot) = text.split_once('@').ok_or("name a snapshot as NAME@SNAP")?;
        Ok(Self { disk: disk.into(), snapshot: snapshot.into() })
    }
}

impl fmt::Display for SnapshotName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}@{}", self.disk, self.snapshot)
    }
}

impl SnapshotName {
    /// The disk's name and the snapshot's, if both are valid.
    pub fn checked(&self) -> std::result::Result<(String, String), Refusal> {
        check_name(&self.disk).and(check_name(&self.snapshot))?;
        Ok((self.disk.clone(), self.snapshot.clone()))
    }

    async fn change(&self, client: &Client, command: fn(String) -> DiskCommand) -> Result {
        let (disk, snapshot) = self.checked()?;
        Ok(client.change(&disk, command(snapshot)).await?)
    }
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Take a snapshot; the disk's client does not pause
    Create {
        #[arg(value_name = "NAME@SNAP")]
        name: SnapshotName,
    },
    /// List a disk's snapshots, oldest first
    #[command(visible_alias = "ls")]
    List { name: String },
    /// List the ranges that have changed between two snapshots of a disk
    Diff {
        #[arg(value_name = "NAME@OLD")]
        old: SnapshotName,
        #[arg(value_name = "NAME@NEW")]
        new: SnapshotName,
    },
    /// Delete a snapshot; its clones are unharmed
    #[command(visible_alias = "rm")]
    Delete {
        #[arg(value_name = "NAME@SNAP")]
        name: SnapshotName,
    },
    /// Discard all that was written since a snapshot; the disk must have no client
    Rollback {
        #[arg(value_name = "NAME@SNAP")]
        name: SnapshotName,
    },
}

impl Command {
    pub async fn run(self, client: &Client, output: Output) -> Result {
        match self {
            Self::Create { name } => {
                name.change(client, |snapshot| DiskCommand::CreateSnapshot { snapshot }).await?;
                output.done(format!("Created {name}."))
            }
            Self::List { name } => output.show(&client.snapshots(&name).await?, |all| list(&name, all)),
            Self::Diff { old, new } if old.disk != new.disk => {
                Err(Error::Usage(format!("{old} and {new} are not snapshots of the same disk")))
            }
            Self::Diff { old, new } => {
                let diff = client.diff(&new.disk, Some(&old.snapshot), &new.snapshot).await?;
                output.show(&diff.changes, |changes| list_changes(changes))
            }
            Self::Delete { name } => {
                name.change(client, |snapshot| DiskCommand::DeleteSnapshot { snapshot }).await?;
                output.done(format!("Deleted {name}."))
            }
            Self::Rollback { name } => {
                name.change(client, |snapshot| DiskCommand::Rollback { snapshot }).await?;
                output.done(format!("Rolled back to {name}."))
            }
        }
    }
}

fn list_changes(changes: &[ChangedRange]) -> String {
    if changes.is_empty() {
        return "Nothing has changed.".into();
    }
    let row = |range: &ChangedRange| {
        [range.offset.to_string(), range.length.to_string(), if range.zero { "zeros" } else { "data" }.into()]
    };
    headed(["OFFSET", "LENGTH", "NOW"], changes.iter().map(row))
}

fn list(disk: &str, snapshots: &[SnapshotInfo]) -> String {
    if snapshots.is_empty() {
        return format!("No snapshots yet. Take one with `kelpie snapshot create {disk}@NAME`.");
    }
    let row = |one: &SnapshotInfo| {
        [one.name.clone(), Size(one.size).to_string(), one.clones.to_string(), date(one.created)]
    };
    headed(["SNAPSHOT", "SIZE", "CLONES", "CREATED"], snapshots.iter().map(row))
}
