//! Deleting the snapshots and backups that have expired.

use std::collections::{BTreeMap, BTreeSet};

use kelpie_node_api::{DiskCommand, Refusal, Schedule, SnapshotInfo};

use super::policy::{Expired, Point, expired};
use crate::disks::{Disk, Snapshots};
use crate::error::{Error, Result};
use crate::format::{Backup, DiskKey, Id, Run};
use crate::retention::Retention;
use crate::survey::Survey;
use crate::{Pruned, Pruning, Repository};

/// A schedule's snapshots of one disk, oldest first.
pub type Taken = Vec<(Run, SnapshotInfo)>;

pub async fn taken(disk: &impl Snapshots, schedule: &Schedule) -> Result<Taken> {
    Ok(disk.snapshots().await?.into_iter().filter_map(|it| Some((Run::of(&it, schedule)?, it))).collect())
}

/// For each disk, in order.
pub fn expired_snapshots(schedule: &Schedule, period: u64, disks: &[Taken]) -> Vec<Vec<Expired>> {
    let points = |taken: &Taken| {
        let point = |(place, (run, it)): (usize, &(Run, SnapshotInfo))| Point {
            run: *run,
            created: it.created,
            is_whole: true,
            later: (place + 1..taken.len()).collect(),
        };
        taken.iter().enumerate().map(point).collect()
    };
    expired(schedule, period, &Vec::from_iter(disks.iter().map(points)))
}

/// Deletes this very snapshot, unless it or a witness has gone. It says whether it has.
pub async fn delete_snapshot(disk: &Disk<'_>, taken: &Taken, expired: &Expired) -> Result<bool> {
    // The ticket is superseded if the name comes to be another snapshot's after this listing.
    let ticket = disk.ticket().await?;
    let now = BTreeSet::from_iter(disk.snapshots().await?.into_iter().map(|it| (it.name, it.content_id)));
    let is_there =
        |&place: &usize| now.contains(&(taken[place].1.name.clone(), taken[place].1.content_id.clone()));
    if !is_there(&expired.place) || !expired.witnesses.iter().all(is_there) {
        return Ok(false);
    }
    let snapshot = taken[expired.place].1.name.clone();
    match disk.execute(DiskCommand::DeleteOwnSnapshot { snapshot }, ticket).await {
        Err(error)
            if error.is_refusal(&Refusal::Superseded) || error.is_refusal(&Refusal::NoSuchSnapshot) =>
        {
            Ok(false)
        }
        outcome => outcome.map(|()| true),
    }
}

/// A schedule's backups of one disk.
struct Series<'a> {
    disk: [DiskKey; 1],
    survey: Survey,
    /// Oldest first.
    backups: Vec<Backup>,
    later: Vec<BTreeSet<usize>>,
    retention: Retention<'a>,
}

impl<'a> Series<'a> {
    async fn read(repository: &'a Repository, identity: &str, schedule: &Schedule) -> Result<Self> {
        let disk = [DiskKey::Id(identity.into())];
        let survey = Box::pin(repository.survey_disks(&disk, &[])).await?;
        let is_own = |it: &&Backup| it.run.is_some_and(|run| run.schedule == schedule.id);
        let backups = Vec::from_iter(survey.backups.iter().filter(is_own).cloned());
        let places: BTreeMap<Id, usize> = backups.iter().map(Backup::id).zip(0..).collect();

        let (history, mut later) = (survey.history(), vec![BTreeSet::new(); backups.len()]);
        let mut followers_of = BTreeMap::<Id, BTreeSet<usize>>::new();
        for id in history.oldest_first(&backups).into_iter().rev() {
            let mut followers = followers_of.remove(&id).unwrap_or_default();
            if let Some(&place) = places.get(&id) {
                later[place].clone_from(&followers);
                followers.insert(place);
            }
            for &earlier in history.just_before(id) {
                followers_of.entry(earlier).or_default().extend(&followers);
            }
        }
        let mut retention = Retention::new(repository);
        for backup in &backups {
            retention.count(backup).await?;
        }
        Ok(Self { disk, survey, backups, later, retention })
    }

    fn points(&self) -> Vec<Point> {
        let point = |(backup, later): (&Backup, &BTreeSet<usize>)| Point {
            run: backup.run.expect("it is the schedule's"),
            created: backup.manifest.created,
            is_whole: self.retention.is_counted(backup),
            later: later.clone(),
        };
        self.backups.iter().zip(&self.later).map(point).collect()
    }
}

/// The last run that the store has of any of these disks.
pub async fn latest_backed_up(
    repository: &Repository,
    identities: &[String],
    schedule: &Schedule,
) -> Result<Option<Run>> {
    let disks = Vec::from_iter(identities.iter().cloned().map(DiskKey::Id));
    let survey = Box::pin(repository.survey_disks(&disks, &[])).await?;
    let runs = survey.backups.iter().filter_map(|it| it.run).filter(|run| run.schedule == schedule.id);
    Ok(runs.max_by_key(|run| run.serial))
}

/// `identities` are of one VM's disks. Nothing is deleted unless `is_still_wanted`, which is asked after all the reading.
pub async fn expire_backups(
    repository: &Repository,
    identities: &[String],
    schedule: &Schedule,
    period: u64,
    is_still_wanted: impl AsyncFnOnce() -> Result<bool>,
) -> Result<Pruned> {
    let mut all = Vec::new();
    for identity in identities {
        all.push(Series::read(repository, identity, schedule).await?);
    }
    // Reading a verdict's witnesses may discount some, and so give other verdicts, with other witnesses.
    let (mut points, mut verdicts);
    loop {
        points = Vec::from_iter(all.iter().map(Series::points));
        verdicts = expired(schedule, period, &points);
        for (series, verdicts) in all.iter_mut().zip(&verdicts) {
            for Expired { place, witnesses } in verdicts {
                let witnesses = witnesses.iter().map(|&it| &series.backups[it]);
                series.retention.compare(&series.backups[*place], witnesses).await?;
            }
        }
        let whole = |points: &[Point]| points.iter().filter(|it| it.is_whole).count();
        if all.iter().zip(&points).all(|(series, before)| whole(&series.points()) == whole(before)) {
            break;
        }
    }
    if verdicts.iter().any(|it| !it.is_empty()) && !is_still_wanted().await? {
        return Err(Error::ScheduleChanged);
    }

    let mut pruned = Pruned::default();
    for (mut series, verdicts) in all.into_iter().zip(verdicts) {
        // Oldest first, since a backup may be all that tells of the order of those before it.
        for backup in verdicts.iter().map(|it| &series.backups[it.place]) {
            repository.remove(backup).await?;
            pruned.deleted.push(backup.name().into());
        }
        if !verdicts.is_empty() {
            series.survey = Box::pin(repository.survey_disks(&series.disk, &[])).await?;
        }
        Box::pin(Pruning::new(repository).collect(&series.survey, &mut pruned)).await?;
        pruned.damage.append(&mut series.retention.damage);
    }
    Ok(pruned)
}
