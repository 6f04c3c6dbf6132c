//! `kelpie disk tree`: lineage, with the bytes that each disk owns and shares.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use kelpie_client::{Client, ClientError};
use kelpie_node_api::{DiskSummary, Parent, Refusal};
use serde::Serialize;

use crate::error::Result;
use crate::output::{Output, count_bar, headed};
use crate::units::Size;

const DISKS_AT_ONCE: usize = 16;

#[derive(Serialize)]
struct Disk {
    name: String,
    size: u64,
    own: u64,
    shared: u64,
    parent: Option<Parent>,
    snapshots: Vec<Snapshot>,
}

#[derive(Serialize)]
struct Snapshot {
    name: String,
    /// It is shown only because it has clones.
    deleted: bool,
    clones: Vec<Disk>,
}

/// Each disk's clones, by its id.
type Children<'a> = BTreeMap<u64, Vec<(&'a Parent, &'a DiskSummary)>>;

pub async fn run(client: &Client, name: Option<String>, output: Output) -> Result {
    let disks = client.disks().await?;
    let (roots, children) = relate(&disks, name.as_deref());
    if name.is_some() && roots.is_empty() {
        return Err(Refusal::NoSuchDisk.into());
    }

    let wanted = with_descendants(&roots, &children);
    let bar = count_bar("Reading", wanted.len() as u64);
    let mut details = stream::iter(wanted)
        .map(|disk| async { fetch(client, &disk.name).await.map(|found| (disk.id, found)) })
        .buffer_unordered(DISKS_AT_ONCE)
        .inspect(move |_| bar.inc(1))
        .try_collect()
        .await?;
    let forest: Vec<_> = roots.iter().filter_map(|root| grow(root.id, &children, &mut details)).collect();
    output.show(&forest, |forest| describe(forest))
}

/// The disks to start from, which are the one named or else all that have no living parent, and their clones.
fn relate<'a>(disks: &'a [DiskSummary], name: Option<&str>) -> (Vec<&'a DiskSummary>, Children<'a>) {
    let ids: BTreeSet<_> = disks.iter().map(|disk| disk.id).collect();
    let mut children = Children::new();
    let mut roots = Vec::new();
    for disk in disks {
        let parent = disk.parent.as_ref().filter(|parent| ids.contains(&parent.id));
        if let Some(parent) = parent {
            children.entry(parent.id).or_default().push((parent, disk));
        }
        if name.map_or(parent.is_none(), |name| name == disk.name) {
            roots.push(disk);
        }
    }
    (roots, children)
}

fn with_descendants<'a>(roots: &[&'a DiskSummary], children: &Children<'a>) -> Vec<&'a DiskSummary> {
    let mut wanted = roots.to_vec();
    let mut next = 0;
    while let Some(disk) = wanted.get(next) {
        wanted.extend(children.get(&disk.id).into_iter().flatten().map(|(_, clone)| *clone));
        next += 1;
    }
    wanted
}

/// One disk without its clones, unless it has just been deleted.
async fn fetch(client: &Client, name: &str) -> std::result::Result<Option<Disk>, ClientError> {
    let (disk, snapshots) = match tokio::try_join!(client.disk(name), client.snapshots(name)) {
        Err(error) if error.refusal() == Some(&Refusal::NoSuchDisk) => return Ok(None),
        found => found?,
    };
    let snapshots =
        snapshots.into_iter().map(|one| Snapshot { name: one.name, deleted: false, clones: vec![] });
    Ok(Some(Disk {
        name: disk.name,
        size: disk.size,
        own: disk.allocated.saturating_sub(disk.shared),
        shared: disk.shared,
        parent: disk.parent,
        snapshots: snapshots.collect(),
    }))
}

/// Puts a disk and all its descendants together.
fn grow(id: u64, children: &Children, details: &mut BTreeMap<u64, Option<Disk>>) -> Option<Disk> {
    let mut disk = details.remove(&id)??;
    for (parent, clone) in children.get(&id).into_iter().flatten() {
        let index = disk.snapshots.iter().position(|one| one.name == parent.snapshot).unwrap_or_else(|| {
            disk.snapshots.push(Snapshot { name: parent.snapshot.clone(), deleted: true, clones: vec![] });
            disk.snapshots.len() - 1
        });
        disk.snapshots[index].clones.extend(grow(clone.id, children, details));
    }
    Some(disk)
}

fn describe(forest: &[Disk]) -> String {
    let mut rows = Vec::new();
    for disk in forest {
        let origin = disk.parent.as_ref().map(|from| format!(" (from {from})"));
        draw(disk, format!("{}{}", disk.name, origin.unwrap_or_default()), "", &mut rows);
    }
    headed(["NAME", "SIZE", "OWN", "SHARED"], rows)
}

fn draw(disk: &Disk, label: String, indent: &str, rows: &mut Vec<[String; 4]>) {
    let [size, own, shared] = [disk.size, disk.own, disk.shared].map(|bytes| Size(bytes).to_string());
    rows.push([label, size, own, shared]);
    for (snapshot, branch, indent) in branches(&disk.snapshots, indent) {
        let label = match &*snapshot.name {
            "" => format!("{branch}(the disk itself)"),
            name => format!("{branch}@{name}{}", if snapshot.deleted { " (deleted)" } else { "" }),
        };
        rows.push([label, String::new(), String::new(), String::new()]);
        for (clone, branch, indent) in branches(&snapshot.clones, &indent) {
            draw(clone, branch + &clone.name, &indent, rows);
        }
    }
}

/// Each item, with what is drawn before it and before its own children.
fn branches<'a, T>(items: &'a [T], indent: &str) -> impl Iterator<Item = (&'a T, String, String)> {
    items.iter().enumerate().map(move |(index, item)| {
        let (branch, stem) = if index + 1 == items.len() { ("└─ ", "   ") } else { ("├─ ", "│  ") };
        (item, format!("{indent}{branch}"), format!("{indent}{stem}"))
    })
}
