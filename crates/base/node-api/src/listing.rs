//! Choosing among disks, and what a listing says of each beyond its name and size: labels, and the bytes to bill.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{DiskSummary, Refusal};

/// Of one disk's keys and values together.
pub const LABEL_BYTES_MAX: usize = 1024;
pub const LABELS_MAX: usize = 32;
const LABEL_PART_LENGTH_MAX: usize = 128;

pub type Labels = BTreeMap<String, String>;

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
        check_labels(self.labels().map(|(key, value)| (key, value.unwrap_or_default())))
    }

    fn labels(&self) -> impl Iterator<Item = (&str, Option<&str>)> {
        let terms = self.label.iter().flat_map(|terms| terms.split(','));
        terms.map(|term| term.split_once('=').map_or((term, None), |(key, value)| (key, Some(value))))
    }

    pub fn admits(&self, disk: &DiskSummary) -> bool {
        let has = |(key, wanted): (&str, Option<&str>)| {
            disk.labels.get(key).is_some_and(|value| wanted.is_none_or(|wanted| wanted == value))
        };
        self.prefix.as_ref().is_none_or(|prefix| disk.name.starts_with(prefix))
            && self.after.as_ref().is_none_or(|after| disk.name > *after)
            && self.node.as_ref().is_none_or(|node| disk.reserved_at.contains(node))
            && self.labels().all(has)
    }

    /// The page that it asks for, in order of name.
    pub fn select(&self, disks: impl IntoIterator<Item = DiskSummary>) -> Vec<DiskSummary> {
        let mut page: Vec<_> = disks.into_iter().filter(|disk| self.admits(disk)).collect();
        page.sort_by(|one, other| one.name.cmp(&other.name));
        page.truncate(self.limit.map_or(usize::MAX, |limit| limit as usize));
        page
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
