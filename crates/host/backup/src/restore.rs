//! Writing a backup into a draft disk.
//!
//! Packs are written in a fixed order, and now and then a snapshot of the draft records how many are done. So an
//! interrupted restore resumes from any host. A loss in the cluster can take blocks and leave the record, so the draft
//! is checked before it is resumed, and before it gets its name.
//!
//! A command can arrive late, and take its snapshot of another run's draft. So a record counts only with its *seal*: a
//! second snapshot that names the first's contents, and is asked for once those are known to be right.
//!
//! A draft is an ordinary disk, which others may write while no restore has it. So a restore first opens it, then makes
//! sure that it is as its record says, and keeps it open until it has its name.

use std::cell::Cell;
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use kelpie_client::Client;
use kelpie_node_api::{
    CheckOptions, CheckReport, DiskCommand, OutagePolicy, Refusal, ReservationCommand, SnapshotInfo,
};
use tokio::sync::mpsc;

use crate::chain::{Links, Plan};
use crate::disks::{Disk, Snapshots, Transfer, writes};
use crate::error::{Error, Result};
use crate::format::{BLOCK, Manifest, Runs, count_blocks};
use crate::{PACKS_AT_ONCE, Progress, Repository, digest};

const PROGRESS_PREFIX: &str = "packs-";
/// Progress is recorded after this many packs, or this much time.
const PROGRESS_PACKS: usize = 16;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
/// A snapshot that is taken only to compare a draft with its record.
const PROBE: &str = "packs-probe";
/// A draft that is found changed is put back. If that happens this often, somebody keeps writing it.
const ATTEMPTS_MAX: usize = 3;
const OWNER: &str = "kelpie backup restore";

/// How one attempt at a draft has ended.
enum Attempt {
    Published,
    /// It isn't as its record says.
    Changed,
    LostBlocks,
}

/// A backup whose chain has been read.
pub struct Restoration<'a> {
    repository: &'a Repository,
    client: &'a Client,
    pub manifest: Manifest,
    plan: Plan,
    has_begun: Cell<bool>,
}

impl<'a> Restoration<'a> {
    pub async fn plan(repository: &'a Repository, client: &'a Client, backup: &str) -> Result<Self> {
        let backup = repository.backup(backup).await?;
        Ok(Self {
            repository,
            client,
            plan: repository.authentic_plan(&backup, &mut Links::new()).await?,
            manifest: backup.manifest,
            has_begun: Cell::new(false),
        })
    }

    /// Whether there may be a draft.
    pub fn has_begun(&self) -> bool {
        self.has_begun.get()
    }

    /// Sixteen hex digits that no other backup has. A draft's name must have them, or it could be resumed with another.
    pub fn id(&self) -> String {
        self.manifest.increment.to_string()
    }

    /// Creates the draft or carries on with it, and renames it when it is whole and has its settings. It gives the
    /// disk's id, for [`Self::finish`].
    pub async fn publish(&self, draft: &str, name: &str, progress: Progress<'_>) -> Result<u64> {
        for _ in 0..ATTEMPTS_MAX {
            let draft = match self.find_or_create(draft).await {
                // Another run's command has just created it.
                Err(error) if error.is_refusal(&Refusal::NameTaken) => continue,
                draft => draft?,
            };
            let record = self.newest_record(&draft).await?;
            let fill = async |transfer: &Transfer| {
                if record.is_some() && has_lost_blocks(&draft).await? {
                    return Ok(Attempt::LostBlocks);
                }
                let is_ready = draft.details().await?.outage == self.outage()
                    && self.is_unchanged(&draft, record.as_ref().map(|(_, snapshot)| snapshot)).await?;
                if !is_ready {
                    return Ok(Attempt::Changed);
                }
                self.fill(&draft, transfer, record.as_ref().map(|&(done, _)| done), progress).await?;
                if has_lost_blocks(&draft).await? {
                    return Ok(Attempt::LostBlocks);
                }
                transfer.confirm().await?;
                draft.change(DiskCommand::Rename { to: name.into() }).await.map(|()| Attempt::Published)
            };
            let attempt = Box::pin(draft.with_open(None, fill)).await?;
            match (attempt, record) {
                (Attempt::Published, _) => return Ok(draft.id),
                (Attempt::Changed, Some((_, snapshot))) => {
                    draft.change(DiskCommand::Rollback { snapshot: snapshot.name }).await?;
                    self.set_outage(&draft).await?;
                }
                _ => draft.change(DiskCommand::Delete { with_snapshots: true }).await?,
            }
        }
        Err(Refusal::Superseded.into())
    }

    /// Deletes the last record from a draft that has been renamed. It fails if a loss has taken that.
    pub async fn finish(&self, id: u64, name: &str) -> Result {
        let find = async |name: &str| {
            let found = Disk::try_find(self.client, name, &self.has_begun).await?;
            Result::Ok(found.map(|(disk, _)| disk).filter(|disk| disk.id == id))
        };
        let mut disk = find(name).await?;
        // Whoever was waiting for it may have renamed it again.
        if disk.is_none()
            && let Some(listed) = self.client.disks().await?.iter().find(|it| it.id == id)
        {
            disk = find(&listed.name).await?;
        }
        let disk = disk.ok_or(Refusal::NoSuchDisk)?;
        let record = disk.look_up(&self.record_name(self.plan.len())).await?;
        disk.delete_snapshot(&seal_of(&record)).await?;
        disk.change(DiskCommand::DeleteSnapshot { snapshot: record.name }).await
    }

    /// The id of the disk `name`, if it is exactly this backup, from a restore that was cut off before [`Self::finish`].
    pub async fn published_as(&self, name: &str) -> Result<Option<u64>> {
        let (disk, _) = Disk::find(self.client, name, &self.has_begun).await?;
        let last = self.record_name(self.plan.len());
        let Some(record) = disk.snapshots().await?.into_iter().find(|it| it.name == last) else {
            return Ok(None);
        };
        let is_whole = !has_lost_blocks(&disk).await? && self.is_unchanged(&disk, Some(&record)).await?;
        Ok(is_whole.then_some(disk.id))
    }

    async fn find_or_create(&self, name: &str) -> Result<Disk<'_>> {
        let Some((draft, details)) = Disk::try_find(self.client, name, &self.has_begun).await? else {
            let draft = Disk::create(self.client, name, self.manifest.size, &self.has_begun).await?;
            return self.set_outage(&draft).await.map(|()| draft);
        };
        self.has_begun.set(true);
        // A restore was cut off in `set_outage`. No VM has that export, and its node may be gone.
        let own = details.reservation.filter(|it| it.owner.as_deref() == Some(OWNER));
        for held in own.into_iter().flat_map(|it| it.nodes) {
            self.client.reserve(name, ReservationCommand::Detach { node: held.node, force: true }).await?;
        }
        Ok(draft)
    }

    /// The last is on the disk for a moment after the rename, so it says which backup that is of.
    fn record_name(&self, packs_done: usize) -> String {
        match packs_done == self.plan.len() {
            true => format!("{PROGRESS_PREFIX}all-{}", self.id()),
            false => format!("{PROGRESS_PREFIX}{packs_done}"),
        }
    }

    /// How many packs are done, and the snapshot that says so.
    async fn newest_record(&self, draft: &Disk<'_>) -> Result<Option<(usize, SnapshotInfo)>> {
        let last = self.record_name(self.plan.len());
        let packs_done = |name: &str| match name == last {
            true => Some(self.plan.len()),
            false => name.strip_prefix(PROGRESS_PREFIX)?.parse().ok().filter(|&done| done < self.plan.len()),
        };
        let all = draft.snapshots().await?;
        let sealed = all.iter().filter(|record| all.iter().any(|it| it.name == seal_of(record)));
        Ok(sealed.filter_map(|it| Some((packs_done(&it.name)?, it.clone()))).max_by_key(|&(done, _)| done))
    }

    /// Whether the disk reads as `record`, or without one as zeros.
    async fn is_unchanged(&self, disk: &Disk<'_>, record: Option<&SnapshotInfo>) -> Result<bool> {
        disk.delete_snapshot(PROBE).await?;
        let diff = disk.diff(record, &disk.take_snapshot(PROBE).await?.1).await;
        disk.delete_snapshot(PROBE).await?;
        diff.map(|it| it.changes.is_empty() && it.size == self.manifest.size)
    }

    /// Takes a record, unless it is there, and deletes all others.
    async fn record(&self, draft: &Disk<'_>, transfer: &Transfer, packs_done: usize) -> Result {
        // Somebody may have taken the draft by force while a pack was awaited.
        transfer.confirm().await?;
        let record = match self.newest_record(draft).await? {
            Some((done, record)) if done == packs_done => record,
            _ => {
                let name = self.record_name(packs_done);
                draft.delete_snapshot(&name).await?;
                let (_, record) = draft.take_snapshot(&name).await?;
                transfer.confirm().await?;
                draft.change(DiskCommand::CreateSnapshot { snapshot: seal_of(&record) }).await?;
                record
            }
        };
        let (kept, all) = ([seal_of(&record), record.name], draft.snapshots().await?);
        for old in all.iter().filter(|it| it.name.starts_with(PROGRESS_PREFIX) && !kept.contains(&it.name)) {
            draft.delete_snapshot(&old.name).await?;
        }
        Ok(())
    }

    async fn fill(
        &self,
        draft: &Disk<'_>,
        transfer: &Transfer,
        done: Option<usize>,
        progress: Progress<'_>,
    ) -> Result {
        Box::pin(self.write_packs(draft, transfer, done.unwrap_or(0), progress)).await?;
        // Limits come last, or they would hold the writing back.
        let (settings, found) = (&self.manifest.settings, draft.details().await?);
        if found.limits != settings.limits() {
            draft.change(DiskCommand::SetLimits { limits: settings.limits() }).await?;
        }
        if found.labels != settings.labels {
            let wanted = settings.labels.iter().map(|(key, value)| (key.clone(), Some(value.clone())));
            let labels = found.labels.into_keys().map(|key| (key, None)).chain(wanted).collect();
            draft.change(DiskCommand::Label { labels }).await?;
        }
        Ok(())
    }

    async fn write_packs(
        &self,
        draft: &Disk<'_>,
        transfer: &Transfer,
        first: usize,
        progress: Progress<'_>,
    ) -> Result {
        let weigh = |runs: &Runs| count_blocks(runs) * BLOCK;
        let (mut recorded, total) = (first, self.plan.values().map(weigh).sum());
        let (fetched, mut to_write) = mpsc::channel(1);
        // It runs beside the writing, since a stream that isn't polled fetches nothing.
        let fetching = async move {
            let fetch = async |(&pack, runs)| (runs, self.repository.read_blocks(pack, runs).await);
            let mut packs = stream::iter(self.plan.iter().skip(first)).map(fetch).buffered(PACKS_AT_ONCE);
            while let Some(pack) = packs.next().await
                && fetched.send(pack).await.is_ok()
            {}
            Ok(())
        };
        let record = |packs_done| Box::pin(self.record(draft, transfer, packs_done));
        let writing = async {
            let mut bytes_done = self.plan.values().take(first).map(weigh).sum();
            let (mut packs_done, mut recorded_at) = (first, Instant::now());
            progress(bytes_done, total);
            while let Some((runs, parts)) = to_write.recv().await {
                let unrecorded = packs_done - recorded;
                let is_due = unrecorded >= PROGRESS_PACKS || recorded_at.elapsed() >= PROGRESS_INTERVAL;
                if unrecorded > 0 && (is_due || parts.is_err()) {
                    record(packs_done).await?;
                    (recorded, recorded_at) = (packs_done, Instant::now());
                }
                transfer.apply(writes(runs, parts?, self.manifest.size, true)).await?;
                packs_done += 1;
                bytes_done += weigh(runs);
                progress(bytes_done, total);
            }
            record(packs_done).await
        };
        futures::try_join!(fetching, writing).map(drop)
    }

    fn outage(&self) -> OutagePolicy {
        if self.manifest.settings.waits_in_outage { OutagePolicy::Wait } else { OutagePolicy::Fail }
    }

    /// A disk has the policy of its last reservation, and there is no other way to set it.
    async fn set_outage(&self, draft: &Disk<'_>) -> Result {
        let node = self.client.about().await?.name;
        if draft.details().await?.outage != self.outage() {
            let attach = ReservationCommand::Attach {
                node: node.clone(),
                owner: Some(OWNER.into()),
                socket: None,
                outage: Some(self.outage()),
                force: false,
                machine: None,
            };
            self.client.reserve(&draft.name, attach).await?;
            self.client.reserve(&draft.name, ReservationCommand::Detach { node, force: false }).await?;
        }
        Ok(())
    }
}

/// It fails if the cluster can't tell.
async fn has_lost_blocks(disk: &Disk<'_>) -> Result<bool> {
    let options = CheckOptions { quick: true, ..CheckOptions::PLAIN };
    let report = Box::pin(disk.client.check_disk(&disk.name, options)).await?;
    // That went by its name.
    disk.ticket().await?;
    match report {
        CheckReport { lost: 1.., .. } => Ok(true),
        CheckReport { unchecked: 1.., findings, .. } => Err(Error::Unchecked(findings.join("; "))),
        _ => Ok(false),
    }
}

fn seal_of(record: &SnapshotInfo) -> String {
    format!("{PROGRESS_PREFIX}seal-{}", digest(&format!("{} {}", record.name, record.content_id), 24))
}
