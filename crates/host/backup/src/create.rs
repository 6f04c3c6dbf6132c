//! Making a backup.
//!
//! Each increment is a copy of a snapshot: one that the operator names, or else one that is taken for it, with the
//! increment's id in its name. The newest of those stays on the disk. The next backup builds on the newest earlier
//! snapshot that has a copy. So the base is found on the disk itself, and never by a disk's name or a counter. If a
//! salvage, a restore or an operator has taken those snapshots away, or the name is now another disk's, there is no
//! base, and everything is sent.

use std::cell::Cell;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt::Display;
use std::time::UNIX_EPOCH;

use futures::{StreamExt, TryStreamExt, stream};
use kelpie_client::Client;
use kelpie_node_api::{Refusal, SnapshotInfo, check_name};
use serde::Serialize;

use crate::disks::{Disk, PackReader, Snapshots};
use crate::error::{Error, Result};
use crate::format::{
    BLOCK, Backup, BackupOrigin, DiskKey, File, Id, Increment, Index, Lengths, Manifest, Run, Runs, Settings,
    Source, count_blocks,
};
use crate::inspection::Inspection;
use crate::schedule::check_store;
use crate::{PACKS_AT_ONCE, Progress, Repository, SMALL_FILES_AT_ONCE, digest, directory};

#[derive(Serialize)]
pub struct Created {
    #[serde(flatten)]
    pub manifest: Manifest,
    /// Null if it isn't encrypted.
    pub key_id: Option<String>,
    /// From the cluster.
    pub bytes_read: u64,
    /// To the repository, all files counted.
    pub bytes_sent: u64,
    /// What the operator should know, though the backup is whole.
    pub notes: Vec<String>,
}

/// One run of `kelpie backup create`.
pub struct Creation<'a> {
    repository: &'a Repository,
    disk: &'a str,
    /// What to back up, in place of the disk as it is now.
    pub snapshot: Option<&'a str>,
    progress: Progress<'a>,
    bytes_read: Cell<u64>,
    has_snapshot: Cell<bool>,
    /// Whether a pack that it builds on is taken for whole if it has the right length.
    pub trusts_store: bool,
    /// Otherwise this is told how much of them has been read.
    pub checking: Progress<'a>,
    pub(crate) run: Option<Run>,
    /// A chain of this many increments is followed by a full backup.
    pub(crate) depth_max: u64,
}

/// An earlier run's snapshot, and the increment that is a copy of it.
#[derive(Clone)]
struct Earlier {
    id: Id,
    snapshot: SnapshotInfo,
}

impl<'a> Creation<'a> {
    pub fn new(repository: &'a Repository, disk: &'a str, progress: Progress<'a>) -> Self {
        Self {
            repository,
            disk,
            snapshot: None,
            progress,
            bytes_read: Cell::new(0),
            has_snapshot: Cell::new(false),
            trusts_store: false,
            checking: &|_, _| {},
            run: None,
            depth_max: u64::MAX,
        }
    }

    /// Whether it has left anything on the disk or in the repository.
    pub fn has_begun(&self) -> bool {
        self.has_snapshot.get() || self.repository.bytes_sent.get() > 0
    }

    /// Without a snapshot, the backup is of the disk as it is during this call. An interrupted one is finished first, and
    /// built on.
    pub async fn run(&self, client: &Client, name: &str, is_full: bool) -> Result<Created> {
        check_name(name)?;
        self.snapshot.map(check_name).transpose()?;
        let (disk, _) = Disk::find(client, self.disk, &self.has_snapshot).await?;
        // Such a backup has no snapshot of its own to tell it of a missing mount, and would lead schedules there too.
        if self.snapshot.is_some() {
            match Box::pin(check_store(self.repository, client)).await {
                // A token with a prefix can't list the schedules, and a node of 0.3.0 has none.
                Ok(_) | Err(Error::Cluster(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Box::pin(self.back_up(&disk, name, is_full)).await
    }

    pub(crate) async fn back_up(&self, disk: &impl Snapshots, name: &str, is_full: bool) -> Result<Created> {
        let repository = self.repository;
        if repository.exists(File::Manifest(name.into())).await? {
            return Err(Error::NameTaken(name.into()));
        }
        // In this order, so that a record's snapshot is missing from the list only if it has been deleted.
        let records = repository.records_of(&DiskKey::Id(disk.identity())).await?;
        let (snapshots, mut notes) = (disk.snapshots().await?, Vec::new());
        // A backup counts as later than its base, so it never builds on a later snapshot.
        let until_given = match self.snapshot {
            Some(name) => {
                &snapshots
                    [..=snapshots.iter().position(|it| it.name == name).ok_or(Refusal::NoSuchSnapshot)?]
            }
            None => &snapshots[..],
        };
        let given = self.snapshot.and(until_given.last());
        let earlier = Vec::from_iter(snapshots.iter().rev().filter_map(|it| self.as_own(it)));
        let copied = self.copied(until_given, &records).await?;
        if !is_full {
            Box::pin(self.check_key(&copied, &records)).await?;
        }
        let is_full = is_full || copied.first().is_some_and(|(_, newest)| newest.depth >= self.depth_max);
        let looks_new = repository.looks_new().await?;
        if let Some(used) = earlier.first()
            && (looks_new || (records.is_empty() && self.is_stranger_here(disk, used).await?))
        {
            let snapshot = format!("{}@{}", self.disk, used.snapshot.name);
            return Err(Error::StoreLooksNew { url: repository.location.url.clone(), snapshot });
        }
        if looks_new {
            repository.begin().await?;
        } else {
            repository.mark().await?;
        }
        if given.is_none() {
            repository.enter([File::Seen(disk.identity())]).await?;
        }
        let _mounted = repository.location.directory.as_deref().map(directory::keep_mounted).transpose()?;
        let base = Box::pin(self.find_base(disk, &copied, is_full, &mut notes)).await?;
        if given.is_some() && copied.is_empty() && !records.is_empty() && !is_full {
            notes.push(
                "This is a full backup, because no earlier snapshot that was backed up there is left. Keep each until \
                 the next has been backed up"
                    .into(),
            );
        }

        let id = Id::random();
        let snapshot = format!("{}{id}", self.snapshot_prefix());
        let begin = async {
            let (details, taken) = match given {
                // The diff makes sure that it outlasted these details, and so is part of that history.
                Some(given) => (disk.details().await?, given.clone()),
                None => disk.take_snapshot(&snapshot).await?,
            };
            let (base, diff) = match disk.diff(base.map(|(it, _)| &it.snapshot), &taken).await {
                Err(error) if base.is_some() && error.is_refusal(&Refusal::NoRoomForSnapshot) => {
                    notes.push("This is a full backup, because the cluster's drives are too full to compare snapshots".into());
                    (None, disk.diff(None, &taken).await?)
                }
                diff => (base, diff?),
            };
            let index = Index::of(&diff.changes);
            let increment = Increment {
                parent: base.map(|(it, _)| it.id),
                depth: base.map_or(1, |(_, record)| record.depth + 1),
                size: taken.size,
                backup: name.into(),
                source: Some(Source {
                    disk: details.name.clone(),
                    disk_id: disk.identity(),
                    snapshot: taken.name.clone(),
                    content_id: taken.content_id.clone(),
                }),
                ..Increment::default()
            };
            repository.announce(id, &increment, &index).await.map(|()| (details, taken, index))
        };
        let (details, taken, index) = match Box::pin(begin).await {
            Err(error) if self.has_snapshot.get() => {
                // Without an index there is nothing to resume, and failing nightly must not pile up snapshots.
                self.has_snapshot.set(disk.delete_snapshot(&snapshot).await.is_err());
                return Err(error);
            }
            begun => begun?,
        };
        let packs = index.packs().into_iter().enumerate().collect();
        self.send_packs(disk, &taken, id, packs, Lengths::new()).await?;
        if let Err(error) = Box::pin(self.check_is_stored(id)).await {
            if repository.is_unpruned(id).await? {
                return Err(error);
            }
            repository.clear_if_forgotten(id).await?;
            return Err(Error::Superseded);
        }

        let manifest = Manifest {
            name: name.into(),
            disk: details.name.clone(),
            created: taken.created,
            finished_ms: UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64,
            size: taken.size,
            settings: Settings::of(&details),
            increment: id,
        };
        let origin = details
            .history_id
            .zip(taken.position)
            .map(|(history_id, position)| BackupOrigin { history_id, position });
        let follows = Some(copied.iter().map(|(it, _)| it.id).collect());
        let mut backup =
            Backup { manifest, origin, follows, signature: None, first_name: None, run: self.run };
        backup.signature = repository.key.as_ref().map(|key| key.sign(&backup.signed_part()));
        if let Err(error) = repository.commit(&backup).await {
            if matches!(error, Error::Superseded) {
                repository.clear_if_forgotten(id).await?;
            }
            return Err(error);
        }
        if let Err(error) = Box::pin(self.abandon_outdated(&records, &snapshots, given)).await {
            notes.push(format!("What an interrupted backup sent is left for the next to give up: {error}"));
        }
        for old in earlier.iter().filter(|_| given.is_none()) {
            if let Err(error) = self.release(disk, old).await {
                notes.push(format!(
                    "{}@{} is left for the next backup to delete: {error}",
                    self.disk, old.snapshot.name
                ));
            }
        }
        Ok(Created {
            key_id: backup.key_id().map(String::from),
            manifest: backup.manifest,
            bytes_read: self.bytes_read.get(),
            bytes_sent: repository.bytes_sent.get(),
            notes,
        })
    }

    /// Whether `used` was surely taken for another store than is at the URL now. Another disk's first backup may have
    /// begun this one under the bare mount point.
    async fn is_stranger_here(&self, disk: &impl Snapshots, used: &Earlier) -> Result<bool> {
        let repository = self.repository;
        Ok(repository.exists(File::AllSeen).await?
            && !repository.exists(File::Seen(disk.identity())).await?
            && !repository.exists(File::Increment(used.id)).await?)
    }

    /// The store may have been exchanged for a while, as by a lazy unmount.
    async fn check_is_stored(&self, id: Id) -> Result {
        let mut inspection = Inspection::new(self.repository);
        let mut plan = inspection.plan(id).await?;
        plan.retain(|&(owner, _), _| owner == id);
        inspection
            .measure(&plan)
            .await?
            .into_values()
            .next()
            .map_or(Ok(()), |flaw| Err(Error::NotKept { flaw }))
    }

    /// Each repository has snapshots of its own, so that a disk can be backed up to several.
    fn snapshot_prefix(&self) -> String {
        let location = &self.repository.location;
        let place = format!("{} {}", location.url, location.endpoint.as_deref().unwrap_or_default());
        format!("backup-{}-", digest(&place, 8))
    }

    /// If an earlier run took the snapshot.
    fn as_own(&self, snapshot: &SnapshotInfo) -> Option<Earlier> {
        let id = Id::parse(snapshot.name.strip_prefix(&self.snapshot_prefix())?)?;
        Some(Earlier { id, snapshot: snapshot.clone() })
    }

    /// The increments that are copies of these very snapshots, newest first, each with its record.
    async fn copied(
        &self,
        snapshots: &[SnapshotInfo],
        records: &BTreeMap<Id, Increment>,
    ) -> Result<Vec<(Earlier, Increment)>> {
        let mut copied = Vec::new();
        for snapshot in snapshots.iter().rev() {
            let listed = records.iter().filter(|(_, record)| record.is_copy_of(snapshot));
            let mut copies = Vec::from_iter(listed.map(|(&id, record)| (id, record.clone())));
            // It has no entry if an earlier release made it.
            if let Some(Earlier { id, .. }) = self.as_own(snapshot).filter(|it| !records.contains_key(&it.id))
            {
                match self.repository.read::<Increment>(File::Increment(id)).await {
                    Ok(record) if record.is_copy_of(snapshot) => copies.push((id, record)),
                    Err(error) if !error.is_damage() => return Err(error),
                    _ => {}
                }
            }
            // After a change of key, a snapshot may have a copy with each. A plain one then counts as the older.
            let key_id = self.repository.key_id();
            copies.sort_by_key(|(_, it)| (it.key_id().is_none(), it.key_id() != key_id, Reverse(it.depth)));
            copied.extend(
                copies.into_iter().map(|(id, record)| (Earlier { id, snapshot: snapshot.clone() }, record)),
            );
        }
        Ok(copied)
    }

    /// A forgotten `--key-file` must not send a disk in the clear, nor a wrong one lock it up with an unintended key.
    async fn check_key(&self, copied: &[(Earlier, Increment)], records: &BTreeMap<Id, Increment>) -> Result {
        let given = self.repository.key_id();
        let used: Vec<_> = match copied.first() {
            Some((Earlier { id, .. }, newest)) => match self.keys_since(*id, newest, records).await? {
                later if later.is_empty() => newest.key_id().into_iter().collect(),
                later => later,
            },
            None if records.is_empty() && given.is_none() => {
                return Box::pin(self.check_name_is_plain()).await;
            }
            None => records.values().filter_map(Increment::key_id).collect(),
        };
        match used.first().filter(|_| given.is_none_or(|id| !used.contains(&id))) {
            Some(&needed) => {
                Err(Error::ChainHasOtherKey { needed: needed.into(), given: given.map(String::from) })
            }
            None => Ok(()),
        }
    }

    /// A disk that has been restored has a new id, and its name is all that tells of its earlier backups.
    async fn check_name_is_plain(&self) -> Result {
        let records = self.repository.records_of(&DiskKey::Name(self.disk.into())).await?;
        if records.values().all(|it| it.key_id().is_none()) {
            return Ok(());
        }
        match self.repository.backups_of(self.disk).await?.backups.last().and_then(Backup::key_id) {
            Some(needed) => Err(Error::ChainHasOtherKey { needed: needed.into(), given: None }),
            None => Ok(()),
        }
    }

    /// The other keys that backups of later snapshots have. Those snapshots may have been deleted since.
    async fn keys_since<'r>(
        &self,
        base: Id,
        record: &Increment,
        records: &'r BTreeMap<Id, Increment>,
    ) -> Result<Vec<&'r str>> {
        let mut keys = Vec::new();
        for (&id, other) in records {
            let Some(key) = other.key_id().filter(|&key| Some(key) != record.key_id()) else { continue };
            match self.repository.manifest(&other.backup).await {
                Ok(Some(it)) if it.id() == id && it.follows.iter().flatten().any(|&it| it == base) => {
                    keys.push(key);
                }
                Err(error) if !error.is_damage() => return Err(error),
                _ => {}
            }
        }
        Ok(keys)
    }

    /// The newest of `copied` whose ancestors are all whole. What it lacks itself is sent now.
    async fn find_base<'c>(
        &self,
        disk: &impl Snapshots,
        copied: &'c [(Earlier, Increment)],
        is_full: bool,
        notes: &mut Vec<String>,
    ) -> Result<Option<&'c (Earlier, Increment)>> {
        let mut pass_over =
            |why: &dyn Display| notes.push(format!("An earlier backup was not built on, because {why}"));
        for base in copied {
            let Earlier { id, ref snapshot } = base.0;
            if !self.repository.is_unpruned(id).await? || (is_full && !self.is_part_of_no_backup(id).await?) {
                continue;
            }
            if base.1.key_id() != self.repository.key_id() {
                pass_over(
                    &base
                        .1
                        .key_id()
                        .map_or("it is not encrypted".into(), |id| format!("it has the key {id}")),
                );
                // A chain that was left for another key is never taken up again.
                break;
            }
            let mut inspection = Inspection::new(self.repository);
            let plan = match inspection.authentic_plan(id).await {
                Err(error) if error.is_damage() => {
                    pass_over(&error);
                    continue;
                }
                plan => plan?,
            };
            if !self.bears_out(inspection.record(id), base, disk) {
                pass_over(&"the store has passed it off as a copy of another snapshot");
                continue;
            }
            let mut flaws = inspection.measure(&plan).await?;
            if !self.trusts_store && flaws.keys().all(|&(owner, _)| owner == id) {
                flaws = Box::pin(inspection.read_all(&plan, self.checking)).await?;
            }
            if let Some((_, flaw)) = flaws.iter().find(|((owner, _), _)| *owner != id) {
                pass_over(flaw);
                continue;
            }
            let lacking = flaws.keys().map(|pack @ &(_, number)| (number, plan[pack].clone())).collect();
            match self.send_packs(disk, snapshot, id, lacking, inspection.save_lengths(id).await?).await {
                // The snapshot may have lost blocks that the disk has since overwritten.
                Err(Error::Cluster(error)) if error.refusal().is_none() => {
                    // If the whole disk is out of reach instead, the next run can still resume.
                    disk.details().await?;
                    pass_over(&format_args!("its snapshot can't be read: {error}"));
                    // Failing nightly must not pile up snapshots.
                    if self.snapshot.is_none()
                        && self.as_own(snapshot).is_some_and(|it| it.id == id)
                        && self.record_if_unnamed(id).await?.is_some()
                    {
                        self.release(disk, &base.0).await?;
                    }
                }
                sent => return sent.map(|()| Some(base)),
            }
        }
        Ok(None)
    }

    /// A base is chosen by a reading of its record that nothing has authenticated, and by entries that aren't signed.
    fn bears_out(
        &self,
        authentic: &Increment,
        (earlier, chosen): &(Earlier, Increment),
        disk: &impl Snapshots,
    ) -> bool {
        let is_of_disk = authentic.source.as_ref().is_some_and(|it| it.disk_id == disk.identity());
        authentic.is_copy_of(&earlier.snapshot)
            && authentic.depth == chosen.depth
            && (is_of_disk || self.repository.key.is_none())
    }

    /// Whether an increment and all its ancestors are of interrupted runs, so that even a full backup may resume them.
    async fn is_part_of_no_backup(&self, newest: Id) -> Result<bool> {
        let (mut next, mut child_depth) = (Some(newest), u64::MAX);
        while let Some(id) = next {
            let has_ended =
                self.repository.exists(File::Outcome(id)).await? || !self.repository.is_unpruned(id).await?;
            match self.record_if_unnamed(id).await? {
                Some(record) if !has_ended && record.depth < child_depth => {
                    (next, child_depth) = (record.parent, record.depth)
                }
                _ => return Ok(false),
            }
        }
        Ok(true)
    }

    /// An increment's record, if it is certain that no manifest names it.
    async fn record_if_unnamed(&self, id: Id) -> Result<Option<Increment>> {
        let look = async {
            let record: Increment = self.repository.read(File::Increment(id)).await?;
            Result::Ok((!self.repository.is_named(id, &record.backup).await?).then_some(record))
        };
        look.await.or_else(|error| if error.is_damage() { Ok(None) } else { Err(error) })
    }

    /// Sends some of an increment's packs, by their numbers. `lengths` has those of the rest.
    async fn send_packs<D: Snapshots>(
        &self,
        disk: &D,
        snapshot: &SnapshotInfo,
        id: Id,
        packs: Vec<(usize, Runs)>,
        mut lengths: Lengths,
    ) -> Result {
        if packs.is_empty() {
            return Ok(());
        }
        let (mut done, total) = (0, packs.iter().map(|(_, runs)| count_blocks(runs) * BLOCK).sum());
        let send_all = async |reader: &D::Reader| {
            let send = async |(number, runs)| {
                let pack = reader.read_pack(runs, snapshot.size).await?;
                let size = pack.data.len() as u64;
                let padding =
                    pack.runs.last().map_or(0, |run| (run.end * BLOCK).saturating_sub(snapshot.size));
                self.bytes_read.update(|read| read + size - padding);
                let key = self.repository.key.as_ref();
                self.repository
                    .write_pack(File::Pack(id, number), pack, key)
                    .await
                    .map(|length| (number, length, size))
            };
            let mut sends = stream::iter(packs).map(send).buffer_unordered(PACKS_AT_ONCE);
            (self.progress)(done, total);
            while let Some((number, length, size)) = sends.try_next().await? {
                lengths.insert(number, length);
                done += size;
                (self.progress)(done, total);
            }
            Ok(())
        };
        Box::pin(disk.read(snapshot, send_all)).await?;
        self.repository.write(File::Lengths(id), lengths).await.map(drop)
    }

    /// Gives up the interrupted backups that no run will come back to: those of `given`, and of deleted snapshots.
    async fn abandon_outdated(
        &self,
        records: &BTreeMap<Id, Increment>,
        snapshots: &[SnapshotInfo],
        given: Option<&SnapshotInfo>,
    ) -> Result {
        let is_outdated = |record: &Increment| {
            given.is_some_and(|it| record.is_copy_of(it)) || !snapshots.iter().any(|it| record.is_copy_of(it))
        };
        let abandon = async |(&id, _): (&Id, &Increment)| {
            if !self.repository.exists(File::Outcome(id)).await?
                && self.record_if_unnamed(id).await?.is_some()
            {
                self.repository.abandon(id).await?;
            }
            Ok(())
        };
        let outdated = stream::iter(records.iter().filter(|(_, record)| is_outdated(record)));
        outdated.map(abandon).buffer_unordered(SMALL_FILES_AT_ONCE).try_collect().await
    }

    /// Deletes an earlier run's snapshot. If that run made no backup, its increment now counts only as a parent.
    async fn release(&self, disk: &impl Snapshots, earlier: &Earlier) -> Result {
        if self.record_if_unnamed(earlier.id).await?.is_some() {
            self.repository.abandon(earlier.id).await?;
        }
        disk.delete_snapshot(&earlier.snapshot.name).await
    }
}
