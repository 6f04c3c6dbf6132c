//! Choosing among disks, and what a listing says of each beyond its name and size: labels, and the bytes to bill.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{DiskSummary, Refusal, SnapshotInfo};

/// Of one disk's keys and values together.
pub const LABEL_BYTES_MAX: usize = 1024;
pub const LABELS_MAX: usize = 32;
const LABEL_PART_LENGTH_MAX: usize = 128;

/// A listing gives this label to a disk in the trash, and to what is left of one that was deleted without its
/// snapshots. Nobody can set a key that begins with it.
pub const DELETED_LABEL: &str = "kelpie/deleted";
pub const SNAPSHOTS_PER_PAGE_MAX: u32 = 1000;

pub type Labels = BTreeMap<String, String>;

impl DiskSummary {
    /// Whether it is in the trash, or only its snapshots are left.
    pub fn is_deleted(&self) -> bool {
        self.labels.contains_key(DELETED_LABEL)
    }
}

/// Each key that is asked for, with the value that it must have, if any.
fn terms(selector: &Option<String>) -> impl Iterator<Item = (&str, Option<&str>)> {
    let terms = selector.iter().flat_map(|terms| terms.split(','));
    terms.map(|term| term.split_once('=').map_or((term, None), |(key, value)| (key, Some(value))))
}

fn check_selector(selector: &Option<String>) -> Result<(), Refusal> {
    check_labels(terms(selector).map(|(key, value)| (key, value.unwrap_or_default())))
}

fn is_selected(labels: &Labels, selector: &Option<String>) -> bool {
    terms(selector)
        .all(|(key, wanted)| labels.get(key).is_some_and(|value| wanted.is_none_or(|it| it == value)))
}

/// What a disk takes, counting one copy. Each block is in one disk's own or snapshot bytes: its writer's, or once
/// that can't read it, one clone's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DiskUsage {
    /// What it is billed for, and can read now.
    pub own_bytes: u64,
    /// What it can read now, and another disk is billed for.
    pub shared_bytes: u64,
    /// What it is billed for, and only its snapshots can read.
    pub snapshot_bytes: u64,
    pub snapshots: u64,
    /// If not, some figure was estimated from a sample.
    pub is_exact: bool,
    /// In seconds since 1970. Writes count once they have been written back, which takes up to 15 s.
    pub measured: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema, strum::Display)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub enum UsageMode {
    /// No disk is measured.
    Skip,
    /// What isn't measured in half a second has its last figures, or none. The measuring goes on.
    #[default]
    Quick,
    /// The same, after ten seconds.
    Wait,
    /// Like `wait`, and nothing is estimated.
    Exact,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default)]
pub struct DiskFilter {
    /// Only names that begin with this.
    pub prefix: Option<String>,
    /// Only disks with all these labels: `KEY=VALUE` or `KEY`, with commas between.
    pub label: Option<String>,
    /// Only disks that are reserved at this node.
    pub node: Option<String>,
    /// Only names that sort after this one, which is the last of the previous page.
    pub after: Option<String>,
    /// At most this many. A shorter page is the last.
    pub limit: Option<u32>,
    #[param(inline)]
    pub usage: UsageMode,
}

impl DiskFilter {
    /// One that passes is short, and needs no escaping in a URL.
    pub fn check(&self) -> Result<(), Refusal> {
        let names = [&self.prefix, &self.node, &self.after].into_iter().flatten();
        names.filter(|name| !name.is_empty()).try_for_each(|name| crate::check_name(name))?;
        check_selector(&self.label)
    }

    pub fn admits(&self, disk: &DiskSummary) -> bool {
        self.prefix.as_ref().is_none_or(|prefix| disk.name.starts_with(prefix))
            && self.after.as_ref().is_none_or(|after| disk.name > *after)
            && self.node.as_ref().is_none_or(|node| disk.reserved_at.contains(node))
            && is_selected(&disk.labels, &self.label)
    }

    /// The page that it asks for, in order of name.
    pub fn select(&self, disks: impl IntoIterator<Item = DiskSummary>) -> Vec<DiskSummary> {
        let mut page: Vec<_> = disks.into_iter().filter(|disk| self.admits(disk)).collect();
        page.sort_by(|one, other| one.name.cmp(&other.name));
        page.truncate(self.limit.map_or(usize::MAX, |limit| limit as usize));
        page
    }
}

/// Which snapshots to list, of any disks. It needs a label or a disk's id.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize, ToSchema, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default)]
pub struct SnapshotFilter {
    /// Only snapshots with all these labels: `KEY=VALUE` or `KEY`, with commas between.
    pub label: Option<String>,
    /// Only those of the disk with this id, whatever it is called now, and even if it has been deleted.
    pub disk_id: Option<u64>,
    /// Only those of disks whose names begin with this.
    pub prefix: Option<String>,
    /// Only those after this `NAME@SNAP`, which is the last of the previous page.
    pub after: Option<String>,
    /// At most this many, up to 1,000, which is the default. A shorter page is the last.
    pub limit: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FoundSnapshot {
    /// The name that its disk has now.
    pub disk: String,
    pub disk_id: u64,
    #[serde(flatten)]
    pub snapshot: SnapshotInfo,
}

impl FoundSnapshot {
    /// `NAME@SNAP`.
    pub fn full_name(&self) -> String {
        format!("{}@{}", self.disk, self.snapshot.name)
    }
}

impl SnapshotFilter {
    /// One that passes is short, and needs no escaping in a URL.
    pub fn check(&self) -> Result<(), Refusal> {
        self.prefix.iter().filter(|name| !name.is_empty()).try_for_each(|name| crate::check_name(name))?;
        self.after.iter().try_for_each(|name| crate::check_export_name(name))?;
        check_selector(&self.label)?;
        let why = if self.label.is_none() && self.disk_id.is_none() {
            "give a label, or a disk's id".into()
        } else if !(1..=SNAPSHOTS_PER_PAGE_MAX as usize).contains(&self.page_size()) {
            format!("a page has 1 to {SNAPSHOTS_PER_PAGE_MAX} snapshots")
        } else {
            return Ok(());
        };
        Err(Refusal::BadSearch { why })
    }

    pub fn page_size(&self) -> usize {
        self.limit.unwrap_or(SNAPSHOTS_PER_PAGE_MAX) as usize
    }

    pub fn terms(&self) -> impl Iterator<Item = (&str, Option<&str>)> {
        terms(&self.label)
    }

    /// The last disk and snapshot of the previous page. No name is empty, so the default comes before them all.
    fn cursor(&self) -> (&str, &str) {
        self.after.as_deref().map_or(("", ""), |after| after.split_once('@').unwrap_or((after, "")))
    }

    pub fn admits_disk(&self, name: &str, id: u64) -> bool {
        self.prefix.as_ref().is_none_or(|prefix| name.starts_with(prefix))
            && self.disk_id.is_none_or(|wanted| wanted == id)
            && name >= self.cursor().0
    }

    /// Those that it asks for among the snapshots of a disk that it admits, in order of name.
    pub fn select(&self, disk: &str, disk_id: u64, mut snapshots: Vec<SnapshotInfo>) -> Vec<FoundSnapshot> {
        snapshots.retain(|it| (disk, &*it.name) > self.cursor() && is_selected(&it.labels, &self.label));
        snapshots.sort_by(|one, other| one.name.cmp(&other.name));
        snapshots.into_iter().map(|snapshot| FoundSnapshot { disk: disk.into(), disk_id, snapshot }).collect()
    }
}

/// For the labels that a caller gives to something.
pub fn check_new_labels(labels: &Labels) -> Result<(), Refusal> {
    match labels.keys().find(|key| key.starts_with(DELETED_LABEL)) {
        Some(_) => Err(Refusal::BadLabel { label: DELETED_LABEL.into() }),
        None => check_labels(labels.iter().map(|(key, value)| (&**key, &**value))),
    }
}

pub fn check_labels<'a>(labels: impl IntoIterator<Item = (&'a str, &'a str)>) -> Result<(), Refusal> {
    let is_good = |part: &str| {
        part.len() <= LABEL_PART_LENGTH_MAX
            && part.chars().all(|c| c.is_ascii_alphanumeric() || "._-/:@".contains(c))
    };
    let (mut count, mut bytes) = (0, 0);
    for (key, value) in labels {
        if key.is_empty() || !is_good(key) || !is_good(value) {
            let label = key.chars().chain(['=']).chain(value.chars()).take(LABEL_PART_LENGTH_MAX + 12);
            return Err(Refusal::BadLabel { label: label.collect() });
        }
        (count, bytes) = (count + 1, bytes + key.len() + value.len());
    }
    if count > LABELS_MAX || bytes > LABEL_BYTES_MAX { Err(Refusal::TooManyLabels) } else { Ok(()) }
}
