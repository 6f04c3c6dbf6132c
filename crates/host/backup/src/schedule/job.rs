//! One VM's run: taking its snapshots, backing them up, and expiring earlier ones.

use std::cell::Cell;
use std::time::Duration;

use kelpie_client::Client;
use kelpie_node_api::{Labels, Refusal, SCHEDULE_LABEL, Schedule, SnapshotFilter, SnapshotInfo};
use tokio::time::Instant;

use super::Equipment;
use super::expiry::{Taken, delete_snapshot, expire_backups, expired_snapshots, latest_backed_up, taken};
use super::policy::Expired;
use super::runs::backup_name;
use super::vms::{Owner, Vm};
use crate::disks::{Disk, Snapshots};
use crate::error::{Error, Result};
use crate::format::Run;
use crate::location::is_one_place;
use crate::{Creation, Repository};

/// Each backup, prune and restore reads a few files for every increment of its chain, pruned ones too.
const DEPTH_MAX: u64 = 256;

pub struct Job<'a> {
    pub equipment: &'a Equipment<'a>,
    pub client: &'a Client,
    pub schedule: &'a Schedule,
    pub vm: &'a Vm,
    /// When the period began.
    pub period: u64,
    /// An earlier try has seen to this period's snapshots, whatever other runners have taken since.
    pub has_snapshots: &'a Cell<bool>,
    /// The VM's latest serial, and since when this runner has known it.
    pub serial: &'a Cell<Option<(u64, Instant)>>,
    /// When the run was taken, once every disk has it where it belongs.
    pub saved: Cell<Option<u64>>,
}

/// Makes sure that the store is the one that schedules have used at this URL, or that they have used none yet. It says
/// whether it is new, and marks nothing: a bare mount point that has been marked passes for the store from then on.
pub async fn check_store(repository: &Repository, client: &Client) -> Result<bool> {
    if !repository.looks_new().await? {
        return Ok(false);
    }
    let has_this_store =
        |it: &Schedule| it.to.as_deref().is_some_and(|to| is_one_place(to, &repository.location));
    for other in client.schedules().await?.schedules.iter().filter(|it| has_this_store(it)) {
        let filter = SnapshotFilter { limit: Some(1), ..snapshots_of(other) };
        if !client.find_snapshots(&filter).await?.is_empty() {
            // Another job may have marked it and taken that snapshot since the first look.
            let is_lost = repository.looks_new().await?;
            let url = repository.location.url.clone();
            return if is_lost { Err(Error::ScheduleLostStore { url }) } else { Ok(false) };
        }
    }
    Ok(true)
}

fn snapshots_of(schedule: &Schedule) -> SnapshotFilter {
    SnapshotFilter { label: Some(format!("{SCHEDULE_LABEL}={}", schedule.id)), ..Default::default() }
}

impl Job<'_> {
    pub async fn run(&self) -> Result {
        let (unused, mut disks) = (Cell::new(false), Vec::new());
        for member in &self.vm.disks {
            match Disk::try_find(self.client, &member.name, &unused).await? {
                Some((disk, it))
                    if it.id == member.id && Owner::of(&it) == member.owner && it.mirror.is_none() =>
                {
                    disks.push(disk);
                }
                _ => return Err(Error::VmChanged),
            }
        }
        let repository = match &self.schedule.to {
            Some(url) => {
                Some((self.equipment.open_store)(url)?.expect("only this runner's stores are planned"))
            }
            None => None,
        };
        if let Some(repository) = &repository
            && check_store(repository, self.client).await?
        {
            repository.begin().await?;
        }
        let (run, all) = Box::pin(self.take(&disks, repository.as_ref())).await?;
        let places = Vec::from_iter(all.iter().map(|taken| taken.iter().rposition(|(it, _)| *it == run)));
        let places = Vec::from_iter(places.into_iter().map(|it| it.expect("every disk has the run")));
        let mut outdated = expired_snapshots(self.schedule, self.period, &all);

        // One disk's failure stops neither the others' backups, nor the expiry that bounds its own snapshots.
        let mut failure = None;
        if let Some(repository) = &repository {
            let snapshots = Vec::from_iter(all.iter().zip(&places).map(|(taken, &place)| &taken[place].1));
            let run = Box::pin(self.run_of_backups(repository, run, &disks, &snapshots)).await;
            for (nth, (disk, &place)) in disks.iter().zip(&places).enumerate() {
                match Box::pin(self.back_up(repository, disk, run, &all[nth][place].1)).await {
                    Ok(()) => {
                        outdated[nth] =
                            (0..place).map(|it| Expired { place: it, witnesses: vec![place] }).collect()
                    }
                    Err(error) => failure = failure.or(Some(error)),
                }
            }
        }
        self.saved.set(failure.is_none().then(|| all[0][places[0]].1.created));
        let cleared = Box::pin(self.delete_snapshots(&disks, &all, &outdated)).await;
        // After a failure too, since the store may be full.
        let expired = match &repository {
            Some(repository) => Box::pin(self.expire_backups(repository, &disks)).await,
            None => Ok(()),
        };
        failure.map_or(cleared.and(expired), Err)
    }

    fn log(&self, line: std::fmt::Arguments) {
        (self.equipment.log)(format!("{}: {line}", self.schedule.name));
    }

    /// Gives the VM's latest run, which it takes if this period has had none, and each disk's snapshots.
    async fn take(&self, disks: &[Disk<'_>], repository: Option<&Repository>) -> Result<(Run, Vec<Taken>)> {
        let list = || futures::future::try_join_all(disks.iter().map(|disk| taken(disk, self.schedule)));
        let is_shared =
            |all: &[Taken], run: &Run| all.iter().all(|taken| taken.iter().any(|(it, _)| it == run));
        let shared = |all: &[Taken]| {
            all[0]
                .last()
                .map(|&(run, _)| run)
                .filter(|run| run.disks >= all.len() as u64 && is_shared(all, run))
        };
        let all = list().await?;
        // Only the latest says so: an earlier one may be from before the clock was set back.
        if let Some(run) = shared(&all).filter(|run| run.period == self.period || self.has_snapshots.get()) {
            return Ok(self.adopt(run, all));
        }
        let mut latest = all.iter().filter_map(|taken| Some(taken.last()?.0)).max_by_key(|run| run.serial);
        let identities = Vec::from_iter(disks.iter().map(Disk::identity));
        if let (None, Some(repository)) = (latest, repository) {
            // Damage in the store must not keep a new backup from being made.
            latest = match latest_backed_up(repository, &identities, self.schedule).await {
                Err(error) if error.is_damage() => None,
                latest => latest?,
            };
        }
        let known_for = latest.map_or(Duration::ZERO, |it| self.note_serial(it.serial));
        let mut run = Run::after(latest, known_for, self.schedule, self.period, &identities);
        // A runner whose clock differs may have taken another since.
        if is_shared(&all, &run) {
            return Ok(self.adopt(run, all));
        }
        // Some of the disks may have had this period's run before the others joined them.
        while all.iter().flatten().any(|(it, _)| *it == run) {
            run.serial = run.serial.checked_add(1).ok_or(Refusal::NameTaken)?;
        }
        let name = run.snapshot_name(self.schedule);
        let snapshots = Vec::from_iter(disks.iter().map(|disk| (&*disk.name, &*name)));
        let labels = Labels::from([(SCHEDULE_LABEL.into(), self.schedule.id.to_string())]);
        let outcome = Box::pin(self.client.create_snapshots(&snapshots, &labels)).await;
        match outcome {
            Ok(()) => self.log(format_args!("took {name} of {}", self.vm)),
            // Probably another runner's.
            Err(ref error) if error.refusal() == Some(&Refusal::NameTaken) => {}
            Err(error) => return Err(error.into()),
        }
        let all = list().await?;
        let Some(found) = shared(&all).filter(|it| outcome.is_ok() || *it == run) else {
            return Err(outcome.err().map_or(Error::VmChanged, Error::from));
        };
        Ok(self.adopt(found, all))
    }

    fn adopt(&self, run: Run, all: Vec<Taken>) -> (Run, Vec<Taken>) {
        self.has_snapshots.set(true);
        self.note_serial(run.serial);
        (run, all)
    }

    /// Gives how long this runner has known it.
    fn note_serial(&self, serial: u64) -> Duration {
        let known = self.serial.get().filter(|it| it.0 == serial).unwrap_or((serial, Instant::now()));
        self.serial.set(Some(known));
        known.1.elapsed()
    }

    /// A VM that has stopped since its run may no longer be seen whole, and what is still to be backed up must match the
    /// rest. If the other snapshots can't be found, it passes for an instant of its own, which is the safe side.
    async fn run_of_backups(
        &self,
        repository: &Repository,
        run: Run,
        disks: &[Disk<'_>],
        snapshots: &[&SnapshotInfo],
    ) -> Run {
        let own = run.of_backups(snapshots.iter().copied());
        if disks.len() as u64 == run.disks {
            return own;
        }
        // The search asks all of the schedule's disks, so it is made only if a backup is lacking.
        for (disk, snapshot) in disks.iter().zip(snapshots) {
            let name = backup_name(&disk.name, &disk.identity(), snapshot);
            if !repository.has_succeeded(&name).await.unwrap_or(false) {
                let found = self.client.find_snapshots(&snapshots_of(self.schedule)).await;
                return found.ok().and_then(|found| run.of_whole_vm(snapshot, found)).unwrap_or(own);
            }
        }
        own
    }

    async fn back_up(
        &self,
        repository: &Repository,
        disk: &Disk<'_>,
        run: Run,
        snapshot: &SnapshotInfo,
    ) -> Result {
        let name = backup_name(&disk.name, &disk.identity(), snapshot);
        if repository.settle(&name).await? {
            return Ok(());
        }
        let mut creation = Creation::new(repository, &disk.name, &|_, _| {});
        (creation.snapshot, creation.run) = (Some(&*snapshot.name), Some(run));
        (creation.trusts_store, creation.depth_max) = (self.equipment.trusts_store, DEPTH_MAX);
        let mut outcome = Box::pin(creation.back_up(disk, &name, false)).await;
        if matches!(&outcome, Err(Error::ChainHasOtherKey { needed, given: Some(_) }) if self.equipment.old_key_ids.contains(needed))
        {
            outcome = Box::pin(creation.back_up(disk, &name, true)).await;
        }
        match outcome {
            Ok(created) => {
                self.log(format_args!(
                    "backed {} up as {name}, and read {} bytes",
                    disk.name, created.bytes_read
                ));
                created.notes.iter().for_each(|note| self.log(format_args!("{name}: {note}")));
                Ok(())
            }
            // Another runner has been quicker.
            Err(_) if repository.settle(&name).await.unwrap_or(false) => Ok(()),
            Err(Error::ChainHasOtherKey { needed, .. }) => {
                Err(Error::RunnerHasOtherKey { disk: disk.name.clone(), needed })
            }
            Err(error) => Err(error),
        }
    }

    /// A job may have taken hours, and an operator may have lengthened or ended the schedule meanwhile.
    async fn is_still_wanted(&self) -> Result<bool> {
        Ok(self.client.schedules().await?.schedules.contains(self.schedule))
    }

    async fn delete_snapshots(&self, disks: &[Disk<'_>], all: &[Taken], outdated: &[Vec<Expired>]) -> Result {
        if outdated.iter().any(|it| !it.is_empty()) && !self.is_still_wanted().await? {
            return Err(Error::ScheduleChanged);
        }
        for ((disk, taken), outdated) in disks.iter().zip(all).zip(outdated) {
            for expired in outdated {
                let name = format!("{}@{}", disk.name, taken[expired.place].1.name);
                match delete_snapshot(disk, taken, expired).await {
                    Ok(true) => self.log(format_args!("deleted {name}")),
                    Ok(false) => {}
                    // As on a disk that has gone into the trash. Trying again wouldn't help.
                    Err(Error::Cluster(error)) if error.refusal().is_some() => {
                        self.log(format_args!("{name} is left: {error}"));
                        break;
                    }
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(())
    }

    async fn expire_backups(&self, repository: &Repository, disks: &[Disk<'_>]) -> Result {
        let identities = Vec::from_iter(disks.iter().map(Disk::identity));
        let is_still_wanted = async || self.is_still_wanted().await;
        let pruned =
            expire_backups(repository, &identities, self.schedule, self.period, is_still_wanted).await?;
        pruned.deleted.iter().for_each(|name| self.log(format_args!("pruned {name}")));
        if pruned.damage.is_empty() { Ok(()) } else { Err(Error::DamagedBackups(pruned.damage.join("; "))) }
    }
}
