//! `kelpie disk list`, and the labels that it can choose by.

use std::collections::BTreeMap;

use kelpie_client::Client;
use kelpie_node_api::{DELETED_LABEL, DiskCommand, DiskFilter, DiskSummary, Labels, UsageMode};

use super::disk::parent;
use crate::error::{Error, Result};
use crate::output::{Output, headed, note};
use crate::units::{Size, count, date};

#[derive(clap::Args)]
pub struct List {
    /// Only names that begin with this
    #[arg(long)]
    prefix: Option<String>,
    /// Only disks with this label; may be repeated
    #[arg(long, value_name = "KEY[=VALUE]")]
    label: Vec<String>,
    /// Only disks that are reserved at this node
    #[arg(long)]
    node: Option<String>,
    /// At most this many; a shorter page is the last
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    limit: Option<u32>,
    /// Begin after this name, which was the last of the previous page
    #[arg(long, value_name = "NAME")]
    after: Option<String>,
    /// For billing: wait up to 10 s for the figures, and estimate none
    #[arg(long)]
    exact: bool,
    /// Only disks in the trash, with the names that they had and the time that they have left
    #[arg(long)]
    trash: bool,
}

#[derive(clap::Args)]
pub struct Label {
    name: String,
    /// Labels to set; others stay
    #[arg(value_name = "KEY=VALUE", value_parser = key_and_value)]
    set: Vec<(String, String)>,
    /// A label to remove; may be repeated
    #[arg(long, value_name = "KEY")]
    remove: Vec<String>,
}

/// The labels of something new.
#[derive(clap::Args)]
pub struct NewLabels {
    /// A label that it has from the start; may be repeated
    #[arg(long, value_name = "KEY=VALUE", value_parser = key_and_value)]
    label: Vec<(String, String)>,
}

impl From<NewLabels> for Labels {
    fn from(given: NewLabels) -> Self {
        given.label.into_iter().collect()
    }
}

fn key_and_value(text: &str) -> std::result::Result<(String, String), &'static str> {
    let (key, value) = text.split_once('=').ok_or("a label is KEY=VALUE, such as customer=42")?;
    Ok((key.into(), value.into()))
}

impl List {
    pub async fn run(self, client: &Client, output: Output) -> Result {
        let Self { prefix, mut label, node, limit, after, exact, trash } = self;
        let is_all_trash =
            trash && label.is_empty() && [&prefix, &node, &after].iter().all(|it| it.is_none());
        label.extend(trash.then(|| kelpie_node_api::TRASH_SELECTOR.into()));
        let label = (!label.is_empty()).then(|| label.join(","));
        let is_filtered = [&prefix, &label, &node, &after].iter().any(|it| it.is_some());
        let usage = if exact { UsageMode::Exact } else { UsageMode::Quick };
        let disks = client.find_disks(&DiskFilter { prefix, label, node, after, limit, usage }).await?;
        output.show(&disks, |disks| match disks[..] {
            [] if is_all_trash => "The trash is empty.".into(),
            [] if is_filtered => "No disk matches.".into(),
            [] => "No disks yet. Make one with `kelpie disk create NAME --size 10G`.".into(),
            _ if trash => super::trash::table(disks),
            _ => headed(HEADER, disks.iter().map(row)),
        })?;
        let is_due = |disk: &&DiskSummary| disk.usage.is_none_or(|usage| exact && !usage.is_exact);
        if let (due @ 1.., false) = (disks.iter().filter(is_due).count(), output.json) {
            note(format_args!(
                "Still measuring {}. Ask this node again in a moment.",
                count(due as u64, "disk")
            ));
        }
        Ok(())
    }
}

impl Label {
    pub async fn run(self, client: &Client, output: Output) -> Result {
        let Self { name, set, remove } = self;
        let mut labels: BTreeMap<_, _> = set.into_iter().map(|(key, value)| (key, Some(value))).collect();
        if let Some(key) = remove.iter().find(|&key| labels.contains_key(key)) {
            return Err(Error::Usage(format!("the label {key} is both set and removed; choose one")));
        }
        labels.extend(remove.into_iter().map(|key| (key, None)));
        if labels.is_empty() {
            return output.show(&client.disk(&name).await?.labels, describe_labels);
        }
        client.change(&name, DiskCommand::Label { labels }).await?;
        output.done(format!("Changed the labels of {name}."))
    }
}

const HEADER: [&str; 8] = ["NAME", "SIZE", "PARENT", "RESERVED", "CREATED", "OWN", "SNAPSHOTS", "LABELS"];

fn row(disk: &DiskSummary) -> [String; 8] {
    let mut labels = disk.labels.clone();
    // `--trash` shows the rest.
    labels.retain(|key, _| key == DELETED_LABEL || !key.starts_with(DELETED_LABEL));
    let mark = if disk.usage.is_some_and(|usage| usage.is_exact) { "" } else { "~" };
    [
        disk.name.clone(),
        Size(disk.size).to_string(),
        parent(&disk.parent),
        match (disk.reserved_at.join(","), disk.unconfirmed) {
            (nodes, true) => format!("{nodes} (unconfirmed)").trim().into(),
            (nodes, false) if nodes.is_empty() => "-".into(),
            (nodes, false) => nodes,
        },
        date(disk.created),
        disk.usage.map_or("?".into(), |usage| Size(usage.own_bytes).to_string()),
        disk.usage.map_or("?".into(), |usage| format!("{mark}{}", Size(usage.snapshot_bytes))),
        describe_labels(&labels),
    ]
}

pub fn describe_labels(labels: &Labels) -> String {
    let each: Vec<_> = labels.iter().map(|(key, value)| format!("{key}={value}")).collect();
    if each.is_empty() { "-".into() } else { each.join(",") }
}
