//! `kelpie snapshot`.

use std::fmt;
use std::str::FromStr;

use kelpie_client::Client;
use kelpie_node_api::{
    ChangedRange, DiskCommand, FoundSnapshot, Labels, Refusal, SnapshotFilter, SnapshotInfo, check_name,
};

use super::disk::Meant;
use super::list::{NewLabels, describe_labels};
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

    async fn change(
        &self,
        client: &Client,
        meant: Meant,
        command: impl FnOnce(String) -> DiskCommand,
    ) -> Result {
        let (disk, snapshot) = self.checked()?;
        Ok(client.change_if(&disk, meant.disk_id, command(snapshot)).await?)
    }
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Take a snapshot, or several disks' at one instant
    ///
    /// One disk's client does not pause. Of several, all are taken or none, and their writes wait for a moment.
    Create {
        #[arg(value_name = "NAME@SNAP", required = true)]
        names: Vec<SnapshotName>,
        #[command(flatten)]
        labels: NewLabels,
    },
    /// List a disk's snapshots, oldest first, or those of any disks that have a label
    #[command(visible_alias = "ls")]
    List {
        #[arg(required_unless_present_any = ["label", "disk_id"], conflicts_with_all = ["label", "disk_id", "prefix"])]
        name: Option<String>,
        /// Only snapshots with this label; may be repeated
        #[arg(long, value_name = "KEY[=VALUE]")]
        label: Vec<String>,
        /// Only those of the disk with this id, whatever it is called now
        #[arg(long, value_name = "ID")]
        disk_id: Option<u64>,
        /// Only those of disks whose names begin with this
        #[arg(long)]
        prefix: Option<String>,
    },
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
        #[command(flatten)]
        meant: Meant,
    },
    /// Discard all that was written since a snapshot; the disk must have no client
    Rollback {
        #[arg(value_name = "NAME@SNAP")]
        name: SnapshotName,
        #[command(flatten)]
        meant: Meant,
    },
}

impl Command {
    pub async fn run(self, client: &Client, output: Output) -> Result {
        match self {
            Self::Create { names, labels } => {
                let pairs = Vec::from_iter(names.iter().map(|it| (&*it.disk, &*it.snapshot)));
                client.create_snapshots(&pairs, &Labels::from(labels)).await?;
                output.done(format!(
                    "Created {}.",
                    Vec::from_iter(names.iter().map(|it| it.to_string())).join(", ")
                ))
            }
            Self::List { name: Some(name), .. } => {
                output.show(&client.snapshots(&name).await?, |all| list(&name, all))
            }
            Self::List { name: None, label, disk_id, prefix } => {
                let label = (!label.is_empty()).then(|| label.join(","));
                let filter = SnapshotFilter { label, disk_id, prefix, ..SnapshotFilter::default() };
                output.show(&client.find_snapshots(&filter).await?, |found| list_found(found))
            }
            Self::Diff { old, new } if old.disk != new.disk => {
                Err(Error::Usage(format!("{old} and {new} are not snapshots of the same disk")))
            }
            Self::Diff { old, new } => {
                let diff = client.diff(&new.disk, Some(&old.snapshot), &new.snapshot).await?;
                output.show(&diff.changes, |changes| list_changes(changes))
            }
            Self::Delete { name, meant } => {
                name.change(client, meant, |snapshot| DiskCommand::DeleteSnapshot { snapshot }).await?;
                output.done(format!("Deleted {name}."))
            }
            Self::Rollback { name, meant } => {
                name.change(client, meant, |snapshot| DiskCommand::Rollback { snapshot }).await?;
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
    headed(HEADER, snapshots.iter().map(|one| row(one.name.clone(), one)))
}

fn list_found(found: &[FoundSnapshot]) -> String {
    if found.is_empty() {
        return "No snapshot matches.".into();
    }
    headed(HEADER, found.iter().map(|one| row(one.full_name(), &one.snapshot)))
}

const HEADER: [&str; 5] = ["SNAPSHOT", "SIZE", "CLONES", "CREATED", "LABELS"];

fn row(name: String, one: &SnapshotInfo) -> [String; 5] {
    [
        name,
        Size(one.size).to_string(),
        one.clones.to_string(),
        date(one.created),
        describe_labels(&one.labels),
    ]
}
