//! How a run's snapshots and backups are named, and recognised.

use std::time::{Duration, UNIX_EPOCH};

use kelpie_node_api::{FoundSnapshot, SCHEDULE_LABEL, Schedule, SnapshotInfo};

use crate::digest;
use crate::format::Run;

const END_OF_9999: u64 = 253_402_300_799;

impl Run {
    /// `latest` is the VM's last run, and this runner has known its serial for `known_for`, by a clock that can't be set.
    ///
    /// So however often clocks jump, runners restart or disagree, the serials count no more periods than have passed.
    /// A runner that has only just started may count one too, if its clock has moved on by exactly that.
    pub(crate) fn after(
        latest: Option<Self>,
        known_for: Duration,
        schedule: &Schedule,
        period: u64,
        identities: &[String],
    ) -> Self {
        // Jobs don't start exactly a period apart.
        let has_passed = known_for >= Duration::from_secs(schedule.every) * 3 / 4;
        let is_next = |it: Self| has_passed || period.checked_sub(it.period) == Some(schedule.every);
        let serial = latest.map_or(1, |it| it.serial.saturating_add(is_next(it).into()));
        let (disks, vm) = (identities.len() as u64, short_hash(identities));
        Self { schedule: schedule.id, period, serial, disks, vm, instant: 0 }
    }

    /// What the backups of these snapshots of the run have in common.
    pub(crate) fn of_backups<'a>(self, snapshots: impl Iterator<Item = &'a SnapshotInfo>) -> Self {
        let each = snapshots.map(|it| format!("{} {}", it.created, it.content_id));
        Self { instant: short_hash(&Vec::from_iter(each)), ..self }
    }

    /// The same, from one of its snapshots and a search that should have the others. They were all given one time.
    pub(crate) fn of_whole_vm(self, one: &SnapshotInfo, mut found: Vec<FoundSnapshot>) -> Option<Self> {
        found.retain(|it| it.snapshot.name == one.name && it.snapshot.created == one.created);
        found.sort_by_key(|it| it.disk_id);
        let is_whole = found.len() as u64 == self.disks
            && found.iter().any(|it| it.snapshot.content_id == one.content_id);
        is_whole.then(|| self.of_backups(found.iter().map(|it| &it.snapshot)))
    }

    /// Only the label says whose a snapshot is. The rest is in its name, since the catalog indexes every label.
    pub(super) fn of(snapshot: &SnapshotInfo, schedule: &Schedule) -> Option<Self> {
        snapshot.labels.get(SCHEDULE_LABEL).filter(|&id| *id == schedule.id.to_string())?;
        let (rest, disks) = snapshot.name.rsplit_once("-d")?;
        let (rest, serial) = rest.rsplit_once("-r")?;
        let (rest, vm) = rest.rsplit_once("-v")?;
        let time = rest.strip_prefix(&schedule.name)?.strip_prefix('-')?;
        let period =
            humantime::parse_rfc3339(&time.replace('.', ":")).ok()?.duration_since(UNIX_EPOCH).ok()?;
        let (serial, disks, vm) =
            (serial.parse().ok()?, disks.parse().ok()?, u32::from_str_radix(vm, 16).ok()?);
        Some(Self { schedule: schedule.id, period: period.as_secs(), serial, disks, vm, instant: 0 })
    }

    /// Runners that race for a run choose the same, so only one takes it.
    pub(super) fn snapshot_name(&self, schedule: &Schedule) -> String {
        let time =
            humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(self.period.min(END_OF_9999)));
        let (time, Self { vm, serial, disks, .. }) = (time.to_string().replace(':', "."), self);
        format!("{}-{time}-v{vm:08x}-r{serial}-d{disks}", schedule.name)
    }
}

fn short_hash(parts: &[String]) -> u32 {
    u32::from_str_radix(&digest(&parts.join("\n"), 8), 16).expect("a digest is in hex")
}

/// Every runner chooses the same, and no other snapshot's backup has it.
pub fn backup_name(disk: &str, identity: &str, snapshot: &SnapshotInfo) -> String {
    let unique = digest(&format!("{identity} {} {}", snapshot.name, snapshot.content_id), 12);
    format!("{disk:.40}-{:.74}-{unique}", snapshot.name)
}
