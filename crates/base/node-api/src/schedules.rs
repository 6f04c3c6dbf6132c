//! Schedules of snapshots and backups. The cluster only stores them: `kelpie schedule run` carries them out.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{DiskFilter, Refusal, check_name};

/// Every snapshot that a schedule takes has this label, with the schedule's id.
pub const SCHEDULE_LABEL: &str = "kelpie/schedule";
/// Disks with the same value of this label are one VM's.
pub const VM_LABEL: &str = "vm";
/// Leaves room in the names of its snapshots and backups.
const NAME_LENGTH_MAX: usize = 40;
const TEXT_LENGTH_MAX: usize = 512;
const RULES_MAX: usize = 8;
const KEPT_MAX: u64 = 1000;
/// A century.
const SECONDS_MAX: u64 = 36_525 * 86_400;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Schedule {
    pub name: String,
    /// The disks that it is for: `KEY=VALUE` or `KEY`, with commas between.
    pub label: String,
    /// In seconds.
    pub every: u64,
    /// The first keeps every run for its whole span. Each of the others keeps the first run of each of its periods.
    pub keep: Vec<KeepRule>,
    /// Where its backups go. Without it, it keeps snapshots.
    #[serde(default)]
    pub to: Option<String>,
    /// The cluster sets it, at random. What a schedule has made is known by this, and not by its name.
    #[serde(default)]
    pub id: u64,
    /// The cluster sets it, in seconds since 1970.
    #[serde(default)]
    pub created: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct KeepRule {
    pub count: u64,
    /// In seconds.
    pub period: u64,
}

impl KeepRule {
    pub fn span(self) -> u64 {
        self.count.saturating_mul(self.period)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Schedules {
    /// For the next [`ScheduleOrder`].
    pub revision: u64,
    /// By name.
    pub schedules: Vec<Schedule>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ScheduleCommand {
    Add(Schedule),
    /// It keeps its id, and so goes on expiring what it has made. Its `to` can't change.
    Replace(Schedule),
    /// What it has made stays.
    Remove {
        name: String,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ScheduleOrder {
    pub command: ScheduleCommand,
    /// From the listing. The order is superseded if another on that name has been carried out or refused since.
    pub revision: u64,
}

impl ScheduleCommand {
    pub fn name(&self) -> &str {
        match self {
            Self::Add(Schedule { name, .. })
            | Self::Replace(Schedule { name, .. })
            | Self::Remove { name } => name,
        }
    }

    pub fn check(&self) -> Result<(), Refusal> {
        check_name(self.name())?;
        match self {
            Self::Add(schedule) | Self::Replace(schedule) => schedule.check(),
            Self::Remove { .. } => Ok(()),
        }
    }
}

impl Schedule {
    /// How many runs the first rule keeps.
    pub fn recent_runs(&self) -> u64 {
        self.keep[0].span().div_ceil(self.every)
    }

    pub fn check(&self) -> Result<(), Refusal> {
        DiskFilter { label: Some(self.label.clone()), ..DiskFilter::default() }.check()?;
        let spans = || self.keep.iter().map(|it| it.span());
        let why = if self.name.len() > NAME_LENGTH_MAX {
            format!("its name can have {NAME_LENGTH_MAX} characters")
        } else if self.label.len().max(self.to.as_ref().map_or(0, String::len)) > TEXT_LENGTH_MAX {
            format!("its labels and its URL can each have {TEXT_LENGTH_MAX} bytes")
        } else if self.to.as_deref().is_some_and(|url| !is_plain_url(url)) {
            "its URL must be file:///DIR or s3://BUCKET/PREFIX, with no credentials".into()
        } else if self.every == 0 || spans().any(|span| span > SECONDS_MAX) {
            "its period is at least a second, and it keeps nothing for over a century".into()
        } else if !(1..=RULES_MAX).contains(&self.keep.len()) {
            format!("it needs 1 to {RULES_MAX} rules of what to keep")
        } else if self.keep[0].span() < self.every || !spans().is_sorted_by(|one, next| one < next) {
            "each rule of what to keep must reach further back than the one before, and the first for at least a \
             period; m is minutes, and mo is months"
                .into()
        } else if self.kept() > KEPT_MAX {
            format!("it would keep {} runs of each disk, and {KEPT_MAX} is the limit", self.kept())
        } else {
            return Ok(());
        };
        Err(Refusal::BadSchedule { why })
    }

    fn kept(&self) -> u64 {
        let of_rule = |rule: &KeepRule| rule.count.min(rule.span().div_ceil(self.every));
        self.recent_runs() + self.keep[1..].iter().map(of_rule).sum::<u64>()
    }
}

/// Every viewer sees it, and runners log it.
fn is_plain_url(url: &str) -> bool {
    let bucket = url.strip_prefix("s3://").and_then(|rest| rest.split('/').next());
    (url.starts_with("file:///") || bucket.is_some_and(|it| !it.is_empty() && !it.contains(['@', ':'])))
        && !url.contains(|it: char| it.is_control() || "?#".contains(it))
}
