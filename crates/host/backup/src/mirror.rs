//! Sending a disk's changes to its mirror in another cluster.
//!
//! The other cluster keeps the copy whole, whatever happens here: `inode/src/mirror.rs` has those rules. This side must
//! only send the right changes. So a copy's name says exactly which snapshot it is of, and a base is used only if that
//! very snapshot is still here. Otherwise everything is sent.
//!
//! A copy may be all that is left of a disk, or of a history that the original has lost. So one is deleted only on proof
//! that the original has gone on from it.

use std::cell::Cell;
use std::ops::Range;

use kelpie_client::{Client, ClientError, Fault, Request};
use kelpie_node_api::{
    CheckOptions, CheckReport, DiffPage, DiskCommand, DiskDetails, Limits, MirrorCommand, Refusal,
    SnapshotInfo, Ticket,
};
use serde::Serialize;

use crate::disks::{Disk, PackReader, Snapshots, Transfer, in_turn, writes};
use crate::error::{Error, Result};
use crate::format::{BLOCK, Id, Index, Pack, count_blocks};
use crate::{Progress, digest};

/// Begins the name of each snapshot that a transfer makes in a mirror.
pub const COPY_PREFIX: &str = "copy-";
/// One request must end well within its time limit.
const ZEROING_MAX: u64 = 16 << 30;

#[derive(Serialize)]
pub struct Mirrored {
    /// The copy's name in the other cluster.
    pub snapshot: String,
    /// Seconds since 1970, at the original.
    pub created: u64,
    pub bytes_read: u64,
    /// What the operator should know, though the copy is whole.
    pub notes: Vec<String>,
}

/// One transfer of a disk to the disk of the same name in another cluster.
pub struct Mirroring<'a> {
    from: &'a Client,
    to: &'a Client,
    disk: &'a str,
    /// Of the originals. Each destination has its own.
    prefix: String,
    has_begun: Cell<bool>,
}

impl<'a> Mirroring<'a> {
    /// `destination` tells the other cluster from others that the disk is mirrored to.
    pub fn new(from: &'a Client, to: &'a Client, destination: &str, disk: &'a str) -> Self {
        Self {
            from,
            to,
            disk,
            prefix: format!("mirror-{}-", digest(destination, 8)),
            has_begun: Cell::new(false),
        }
    }

    /// Whether it may have changed either cluster.
    pub fn has_begun(&self) -> bool {
        self.has_begun.get()
    }

    async fn check_mirror(&self) -> Result<CheckReport> {
        Ok(self.to.check_disk(self.disk, CheckOptions { quick: true, ..CheckOptions::PLAIN }).await?)
    }

    async fn find_mirror(&self) -> Result<Option<(Disk<'_>, DiskDetails)>> {
        let found = Disk::try_find(self.to, self.disk, &self.has_begun).await;
        // A disk can't be described without the top of its map, and the node then blames absent nodes.
        if matches!(found, Err(Error::Cluster(ClientError::Fault(Fault::Unavailable))))
            && self.check_mirror().await.is_ok_and(|report| report.has_lost_map())
        {
            return Err(Error::MirrorLostMap(self.disk.into()));
        }
        found
    }

    pub async fn run(&self, progress: Progress<'_>) -> Result<Mirrored> {
        let (original, details) = Disk::find(self.from, self.disk, &self.has_begun).await?;
        if details.mirror.is_some() {
            return Err(Refusal::IsMirror.into());
        }
        let (mirror, found) = self.find_mirror().await?.unzip();
        let is_mirror = found.as_ref().is_some_and(|it| it.mirror.is_some());
        let mut loss_serial = found.and_then(|it| it.mirror?.loss_serial);
        let copies = if let Some(mirror) = &mirror { mirror.snapshots().await? } else { Vec::new() };
        let earlier = original.snapshots().await?;
        // It has another prefix if the destination's secret has been changed since.
        let newest_copy = copies.last().and_then(|it| CopyName::parse(&it.name));
        let previous = earlier.iter().find(|it| newest_copy.as_ref().is_some_and(|copy| copy.is_of(it)));
        let last_whole = newest_copy.as_ref().and_then(|copy| copy.loss_serial);
        let mut base = previous.zip(newest_copy);
        // With no base too, since even a transfer of everything builds on the mirror's map.
        if is_mirror && last_whole != loss_serial {
            match self.check_mirror().await? {
                report if report.has_lost_map() => return Err(Error::MirrorLostMap(self.disk.into())),
                // Changes alone would never bring back blocks that the other cluster has lost.
                CheckReport { lost: 1.., .. } => base = None,
                CheckReport { unchecked: 1.., .. } => loss_serial = last_whole,
                _ => {}
            }
        }

        // Those of failed transfers go first, or they would pile up for as long as the other side is in trouble.
        let copies: Vec<_> = copies.iter().filter_map(|it| CopyName::parse(&it.name)).collect();
        let own = earlier.iter().filter(|&it| it.name.starts_with(&self.prefix) || Some(it) == previous);
        let (copied, failed): (Vec<_>, Vec<_>) = own.partition(|it| copies.iter().any(|copy| copy.is_of(it)));
        for snapshot in failed {
            original.delete_snapshot(&snapshot.name).await?;
        }
        let (details, new) = original.take_snapshot(&format!("{}{}", self.prefix, Id::random())).await?;
        let diff = original.diff(base.as_ref().map(|&(snapshot, _)| snapshot), &new).await?;
        // Only what is there beside the new snapshot is known to have led to it.
        let led_to_new = original.snapshots().await?;

        let is_first = mirror.is_none();
        let mirror = match mirror {
            Some(mirror) => mirror,
            None => Disk::create(self.to, self.disk, new.size, &self.has_begun).await?,
        };
        let copy = CopyName::new(&details, &new, loss_serial);
        let (snapshot, SnapshotInfo { size, created, .. }) = (copy.to_string(), &new);
        // A promotion supersedes the ticket, so the snapshot can't be taken of a promoted disk.
        let ticket = mirror.ticket().await?;
        let base = base.map(|(_, copy)| copy.to_string());
        let receive =
            MirrorCommand::Receive { snapshot: snapshot.clone(), base, size: *size, created: *created };
        if let Err(error) = change(&mirror, receive).await {
            self.has_begun.set(original.delete_snapshot(&new.name).await.is_err() || is_first);
            return Err(error);
        }
        // Whatever ends this transfer supersedes it, so no other's work is undone.
        let undo_ticket = mirror.ticket().await?;
        let transfer = async {
            // The mirror's limits hold a transfer back, so a new one gets none until the end.
            if !copies.is_empty() {
                set_limits(&mirror, details.limits).await?;
            }
            let fill = async |source: &Transfer| {
                let Some(target) = mirror.try_open(Some(&snapshot)).await? else { return Ok(None) };
                mirror
                    .work_on(target, async |target| send(source, target, &diff, progress).await)
                    .await
                    .map(Some)
            };
            let bytes_read = in_turn(async || original.read(&new, &fill).await).await?;
            set_limits(&mirror, details.limits).await?;
            let publish = DiskCommand::CreateSnapshot { snapshot: snapshot.clone() };
            mirror.execute(publish, ticket).await.map(|()| bytes_read)
        };
        let bytes_read = match Box::pin(transfer).await {
            Ok(bytes_read) => bytes_read,
            Err(error) => {
                // It only frees space, which the next transfer does too.
                let _ = Box::pin(undo(&mirror, undo_ticket)).await;
                return Err(error);
            }
        };

        let is_outdated =
            |it: &&CopyName| it.history == copy.history || led_to_new.iter().any(|old| it.is_of(old));
        let (mut notes, mut left) = (Vec::new(), Vec::new());
        let mut delete = async |disk: &Disk<'_>, name: &str| {
            let note = |error| {
                notes.push(format!("{}@{name} is left for a later transfer to delete: {error}", disk.name))
            };
            disk.delete_snapshot(name).await.map_err(note).is_ok()
        };
        for old in copies.iter().filter(is_outdated) {
            if !delete(&mirror, &old.to_string()).await && old.history != copy.history {
                left.push(old);
            }
        }
        // Only its original shows that a copy from before a power cut may go.
        for old in copied.iter().filter(|it| !left.iter().any(|copy| copy.is_of(it))) {
            delete(&original, &old.name).await;
        }
        Ok(Mirrored { snapshot, created: *created, bytes_read, notes })
    }
}

/// What a copy's name says of it.
struct CopyName {
    /// Stands for the original's cluster, disk and branch. Release 0.2.0 put the disk's id here, which never equals that.
    history: String,
    /// Stands for the very snapshot that it is a copy of, whose name is random.
    original: String,
    /// The other cluster's, when the mirror was last known to have all its blocks.
    loss_serial: Option<u64>,
}

impl CopyName {
    fn new(disk: &DiskDetails, original: &SnapshotInfo, loss_serial: Option<u64>) -> Self {
        // A node of release 0.2.0 doesn't say, and then no other copy is taken to be of the same history.
        let history = digest(disk.history_id.as_ref().unwrap_or(&original.name), 20);
        Self { history, original: Self::digest_of(original), loss_serial }
    }

    fn parse(name: &str) -> Option<Self> {
        let mut parts = name.strip_prefix(COPY_PREFIX)?.split('-');
        let (history, original) = (parts.next()?.into(), parts.next()?.into());
        let loss_serial = parts.next().and_then(|it| it.parse().ok());
        Some(Self { history, original, loss_serial }).filter(|it| it.to_string() == name)
    }

    fn is_of(&self, snapshot: &SnapshotInfo) -> bool {
        self.original == Self::digest_of(snapshot)
    }

    fn digest_of(snapshot: &SnapshotInfo) -> String {
        digest(&format!("{} {}", snapshot.name, snapshot.content_id), 24)
    }
}

impl std::fmt::Display for CopyName {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(out, "{COPY_PREFIX}{}-{}", self.history, self.original)?;
        self.loss_serial.map_or(Ok(()), |serial| write!(out, "-{serial}"))
    }
}

async fn set_limits(mirror: &Disk<'_>, limits: Limits) -> Result {
    // A promotion supersedes the ticket, and a promoted disk's limits are its own.
    let (ticket, found) = (mirror.ticket().await?, mirror.details().await?);
    if found.mirror.is_none() || found.limits == limits {
        return Ok(());
    }
    mirror.execute(DiskCommand::SetLimits { limits }, ticket).await
}

/// Drops what a failed transfer has written. The next can't use it, and it may be what has filled the other cluster.
async fn undo(mirror: &Disk<'_>, ticket: Ticket) -> Result {
    let DiskDetails { mirror: found, size, .. } = mirror.details().await?;
    if let Some(snapshot) = found.ok_or(Refusal::NotMirror)?.snapshot {
        return mirror.execute(DiskCommand::Rollback { snapshot }, ticket).await;
    }
    // The command that publishes the failed transfer may still be on its way. So the zeros go in one of their own.
    let snapshot = format!("undo-{}", Id::random());
    let receive = MirrorCommand::Receive { snapshot: snapshot.clone(), base: None, size, created: 0 };
    mirror.execute(DiskCommand::Mirror(receive), ticket).await?;
    mirror.with_open(Some(&snapshot), async |target| target.apply(zeroing(0..size)).await).await
}

/// Makes a mirror an ordinary disk, as its newest snapshot is.
pub async fn promote(client: &Client, name: &str) -> Result {
    let has_changed = Cell::new(false);
    let (mirror, _) = Disk::find(client, name, &has_changed).await.map_err(|error| match error {
        Error::Cluster(error) => error.in_change().into(),
        error => error,
    })?;
    change(&mirror, MirrorCommand::Promote).await
}

/// Like any change, but it first drops what an unfinished transfer has left on a mirror, if that is in the way.
async fn change(mirror: &Disk<'_>, command: MirrorCommand) -> Result {
    let command = DiskCommand::Mirror(command);
    match mirror.change(command.clone()).await {
        Err(error) if error.is_refusal(&Refusal::ChangedSinceSnapshot) => {
            // The ticket is taken before the look, and a promotion supersedes it. So only a mirror is ever rolled back.
            let ticket = mirror.ticket().await?;
            let snapshot = mirror.details().await?.mirror.and_then(|it| it.snapshot).ok_or(error)?;
            mirror.execute(DiskCommand::Rollback { snapshot }, ticket).await?;
            mirror.change(command).await
        }
        outcome => outcome,
    }
}

fn zeroing(range: Range<u64>) -> impl Iterator<Item = Request> {
    let piece = move |offset| Request::Zero { offset, length: ZEROING_MAX.min(range.end - offset) };
    (range.start..range.end).step_by(ZEROING_MAX as usize).map(piece)
}

/// One pack is read while the last is written. Gives how many bytes were read.
async fn send(source: &Transfer, target: &Transfer, diff: &DiffPage, progress: Progress<'_>) -> Result<u64> {
    let unknown_from = if diff.old_id.is_some() { diff.size } else { 0 };
    let trimmed = diff.changes.iter().filter(|it| it.zero).map(|it| it.offset..it.end());
    target.apply(trimmed.chain(Some(unknown_from..target.size().await?)).flat_map(zeroing)).await?;

    let index = Index::of(&diff.changes);
    let (mut done, total) = (0, count_blocks(&index.written) * BLOCK);
    let (mut to_read, mut to_write) = (index.packs().into_iter(), None::<Pack>);
    while done < total {
        progress(done, total);
        let reading = async {
            let Some(runs) = to_read.next() else { return Ok(None) };
            source.read_pack(runs, diff.size).await.map(Some)
        };
        let writing = async {
            let Some(pack) = to_write.take() else { return Ok(()) };
            let parts = pack.select(&pack.runs).expect("a pack has the blocks that it lists");
            target.apply(writes(&pack.runs, parts, diff.size, diff.old_id.is_none())).await?;
            done += pack.data.len() as u64;
            Ok(())
        };
        to_write = futures::try_join!(reading, writing)?.0;
    }
    Ok(diff.changes.iter().filter(|it| !it.zero).map(|it| it.length).sum())
}
