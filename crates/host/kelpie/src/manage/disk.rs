//! `kelpie disk`.

use std::path::PathBuf;

use kelpie_client::{Client, ClientError};
use kelpie_node_api::{
    DiskCommand, DiskDetails, Labels, Parent, TrashedSnapshots, check_export_name, check_size,
};

use super::transfer::{Reading, export, import};
use super::{device, limit, list, mirror, reserve, trash, tree};
use crate::error::{Error, Result};
use crate::output::{Output, bytes_bar, table};
use crate::units::Size;

#[derive(clap::Args)]
pub struct Meant {
    /// Take any other disk of that name than the one with this id for absent, so that a repeat is safe
    #[arg(long, value_name = "ID")]
    pub disk_id: Option<u64>,
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make an empty disk; it takes space only where it is written
    Create {
        name: String,
        /// A multiple of 512 bytes, such as 10G
        #[arg(long)]
        size: Size,
        #[command(flatten)]
        labels: list::NewLabels,
    },
    /// List disks, with the bytes that each and its snapshots take
    #[command(visible_alias = "ls")]
    List(list::List),
    /// Give a disk another name, even while it is in use; its snapshots go with it
    #[command(visible_alias = "mv")]
    Rename {
        name: String,
        new: String,
        #[command(flatten)]
        meant: Meant,
    },
    /// Show, set or remove a disk's labels
    Label(list::Label),
    /// Show one disk in detail
    Show { name: String },
    /// Show which nodes hold a byte of a disk, and which keep its log
    Locate {
        name: String,
        #[arg(long, value_name = "BYTES", default_value = "0")]
        offset: Size,
    },
    /// Print a new NBD URL for a tool; it ends once anybody else has had the disk
    Url {
        #[arg(value_name = "NAME[@SNAP]")]
        name: String,
        /// The node that is to serve it [default: the one that is asked]
        #[arg(long)]
        node: Option<String>,
    },
    /// Reserve a disk for one VM, and print the secret export name under which the VM opens it
    Attach(reserve::Attach),
    /// Give a second node a part in a reservation, for a live migration, and print that node's export
    Migrate(reserve::Migrate),
    /// End one node's part in a reservation, and the reservation with its last part
    Detach(reserve::Detach),
    /// Reserve a disk, make a block device of it on a node's host, and print its path
    Map(device::Map),
    /// Remove a disk's block device, unless it is in use, and end its reservation
    Unmap(device::Device),
    /// Grow a disk, even while it is in use
    Resize {
        name: String,
        #[arg(long)]
        size: Size,
        /// Then hang up on its NBD clients, so that they learn the size; QEMU needs a reconnect-delay for this
        #[arg(long)]
        reconnect: bool,
        #[command(flatten)]
        meant: Meant,
    },
    /// Delete a disk; clones of its snapshots are unharmed
    #[command(visible_alias = "rm")]
    Delete {
        name: String,
        /// Delete its snapshots too
        #[arg(long)]
        with_snapshots: bool,
        /// Keep its snapshots, under a name that begins NAME.deleted-, until they are deleted one by one
        #[arg(long, conflicts_with_all = ["with_snapshots", "force"])]
        keep_snapshots: bool,
        /// Your word that no VM has it and nobody wants it, if it is stopped, and unconfirmed or protected
        #[arg(long)]
        force: bool,
        /// Free its name, but keep it for this long, such as 7d, so that `disk undelete` can bring it back
        #[arg(long, value_name = "TIME", value_parser = trash::term, conflicts_with = "force")]
        trash: Option<u32>,
        #[command(flatten)]
        meant: Meant,
    },
    /// Bring a disk back from the trash
    Undelete(trash::Undelete),
    /// Refuse to delete or roll back a disk, or to delete its snapshots
    Protect {
        name: String,
        #[arg(value_parser = ["on", "off"], default_value = "on")]
        state: String,
    },
    /// Make a disk that starts as a snapshot, or as another disk is now, and shares its data
    Clone {
        #[arg(value_name = "NAME[@SNAP]")]
        from: String,
        new: String,
        /// At least its source's [default: its source's]
        #[arg(long)]
        size: Option<Size>,
        #[command(flatten)]
        labels: list::NewLabels,
    },
    /// Give a clone its own copy of all that it shares
    Flatten { name: String },
    /// Make a mirror an ordinary disk, as it was at its last whole transfer
    Promote { name: String },
    /// Make an unused disk a mirror, which another cluster's `kelpie mirror` may overwrite; a snapshot keeps its data
    Demote { name: String },
    /// Show which disks were cloned from which snapshots
    Tree {
        /// Only this disk and its descendants
        name: Option<String>,
    },
    /// Make a disk from an image, a block device, or - for stdin
    Import {
        file: PathBuf,
        name: String,
        /// What it is, spelt as suffixes are: raw, qcow2, vmdk, vhdx, vhd, vdi, ova, qcow2.xz, raw.tar.gz and so on.
        /// Give raw for what `disk export` wrote. `auto` goes by the file's own suffixes
        #[arg(long, default_value = "auto")]
        format: Reading,
        /// The raw image's exact size; it is refused if it has another. A pipe needs this, unless it carries a container
        #[arg(long)]
        size: Option<Size>,
    },
    /// Copy a disk or snapshot to a sparse raw image, a device, or - for stdout
    Export {
        #[arg(value_name = "NAME[@SNAP]")]
        name: String,
        file: PathBuf,
    },
    /// Show or change the caps on a disk's traffic, even while it is in use
    Limit {
        name: String,
        #[command(flatten)]
        change: limit::Change,
    },
}

impl Command {
    pub async fn run(self, client: &Client, output: Output) -> Result {
        match self {
            Self::Create { name, size, labels } => {
                check_size(size.0)?;
                client.change(&name, creation(None, Some(size), labels.into())).await?;
                output.done(format!("Created {name}, {size}."))
            }
            Self::List(list) => list.run(client, output).await,
            Self::Rename { name, new, meant } => {
                client.change_if(&name, meant.disk_id, DiskCommand::Rename { to: new.clone() }).await?;
                output.done(format!("Renamed {name} to {new}."))
            }
            Self::Label(label) => label.run(client, output).await,
            Self::Show { name } => output.show(&client.disk(&name).await?, show),
            Self::Locate { name, offset } => output.show(&client.locate(&name, offset.0).await?, |place| {
                format!(
                    "Holders      {}\nLog keepers  {}",
                    place.holders.join(" "),
                    place.log_keepers.join(" ")
                )
            }),
            Self::Url { name, node } => {
                output.show(&client.url(&name, node.as_deref()).await?, |given| given.url.clone())
            }
            Self::Attach(attach) => attach.run(client, output).await,
            Self::Migrate(migrate) => migrate.run(client, output).await,
            Self::Detach(detach) => detach.run(client, output).await,
            Self::Map(map) => map.run(client, output).await,
            Self::Unmap(device) => device.unmap(client, output).await,
            Self::Resize { name, size, reconnect, meant } => {
                check_size(size.0)?;
                client.change_if(&name, meant.disk_id, DiskCommand::Resize { size: size.0 }).await?;
                if reconnect {
                    client.change_if(&name, meant.disk_id, DiskCommand::Reconnect).await.map_err(
                        |error| {
                            Error::Unfinished(format!(
                                "{name} has grown, but its clients may not know: {error}"
                            ))
                        },
                    )?;
                }
                output.done(format!("{name} is now {size}."))
            }
            Self::Delete { name, with_snapshots, keep_snapshots, trash: Some(seconds), meant, .. } => {
                let snapshots = match (with_snapshots, keep_snapshots) {
                    (true, _) => TrashedSnapshots::Delete,
                    (_, true) => TrashedSnapshots::Keep,
                    _ => TrashedSnapshots::Refuse,
                };
                client.change_if(&name, meant.disk_id, DiskCommand::Trash { seconds, snapshots }).await?;
                output
                    .done(format!("Moved {name} to the trash. `kelpie disk undelete {name}` brings it back."))
            }
            Self::Undelete(undelete) => undelete.run(client, output).await,
            Self::Protect { name, state } => {
                let on = state == "on";
                client.change(&name, DiskCommand::Protect { on }).await?;
                output.done(format!("{name} is {}protected.", if on { "" } else { "not " }))
            }
            Self::Delete { name, keep_snapshots: true, meant, .. } => {
                client.change_if(&name, meant.disk_id, DiskCommand::DeleteKeepingSnapshots).await?;
                output.done(format!(
                    "Deleted {name}. `kelpie disk list --label kelpie/deleted` shows where any snapshots are kept."
                ))
            }
            Self::Delete { name, with_snapshots, force, meant, .. } => {
                let delete = if force {
                    DiskCommand::ForceDelete { with_snapshots }
                } else {
                    DiskCommand::Delete { with_snapshots }
                };
                client.change_if(&name, meant.disk_id, delete).await?;
                output.done(format!("Deleted {name}."))
            }
            Self::Clone { from, new, size, labels } => {
                check_export_name(&from)?;
                client.change(&new, creation(Some(&from), size, labels.into())).await?;
                output.done(format!("Cloned {from} to {new}."))
            }
            Self::Flatten { name } => {
                flatten(client, &name).await?;
                output.done(format!("{name} shares nothing with a parent."))
            }
            Self::Promote { name } => mirror::promote(client, &name, output).await,
            Self::Demote { name } => mirror::demote(client, &name, output).await,
            Self::Tree { name } => tree::run(client, name, output).await,
            Self::Import { file, name, format, size } => {
                import::run(client, &file, &name, format, size.map(|size| size.0), output).await
            }
            Self::Export { name, file } => export::run(client, &name, &file, output).await,
            Self::Limit { name, change } => limit::run(client, &name, change, output).await,
        }
    }
}

/// In the words that a node of 0.3.0 knows, where those will do.
fn creation(from: Option<&str>, size: Option<Size>, labels: Labels) -> DiskCommand {
    let size = size.map(|size| size.0);
    match (from.map(|from| from.split_once('@')), size) {
        (None, Some(size)) if labels.is_empty() => DiskCommand::Create { size },
        (Some(Some((parent, snapshot))), None) if labels.is_empty() => {
            DiskCommand::Clone { parent: parent.into(), snapshot: snapshot.into() }
        }
        _ => DiskCommand::Provision { from: from.map(Into::into), size, labels },
    }
}

pub async fn flatten(client: &Client, name: &str) -> Result {
    let mut disk = client.disk(name).await.map_err(ClientError::in_change)?;
    let total = disk.shared;
    let bar = bytes_bar("Flattening", total);
    while disk.parent.is_some() {
        client.change(name, DiskCommand::Flatten).await?;
        disk = client.disk(name).await?;
        bar.set_position(total.saturating_sub(disk.shared));
    }
    Ok(())
}

fn show(disk: &DiskDetails) -> String {
    let rows = [
        ("Name", disk.name.clone()),
        ("Size", format!("{} ({} bytes)", Size(disk.size), disk.size)),
        ("Allocated", format!("{}, of which {} is shared", Size(disk.allocated), Size(disk.shared))),
        ("Attached to", disk.attached_to.clone().unwrap_or("-".into())),
        ("Reserved at", disk.reservation.as_ref().map_or("-".into(), reserve::describe)),
        ("Parent", parent(&disk.parent)),
        (
            "Snapshots",
            match disk.snapshot_bytes {
                _ if disk.snapshots == 0 => "0".into(),
                Some(bytes) => format!("{}, keeping {} more", disk.snapshots, Size(bytes)),
                None => format!("{}, whose bytes could not be measured", disk.snapshots),
            },
        ),
        ("Labels", list::describe_labels(&disk.labels)),
        ("Limits", limit::describe(&disk.limits)),
    ];
    let mirror = disk.mirror.as_ref().map(|it| ("Mirror", mirror::describe(it)));
    let protection = disk.protected.then(|| ("Protected", "from deletes and rollbacks".into()));
    table(rows.into_iter().chain(mirror).chain(protection).map(|(label, value)| [label.into(), value]))
}

pub fn parent(parent: &Option<Parent>) -> String {
    parent.as_ref().map_or("-".into(), Parent::to_string)
}
