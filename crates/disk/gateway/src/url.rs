//! What a tool's URL stands for, and when it may still have its disk.
//!
//! An NBD client that reconnects sends the same export name as it did at first, and nothing else. So the name must
//! die when the client is replaced. The disk's log names the last URL that has had the disk, in `Meta::last_url`. A
//! URL that has been used gets in again only while the log still names it.

use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use kelpie_env::Instant;
use kelpie_env::sabotage::{Rule, broken};
use kelpie_inode::Meta;
use kelpie_node_api::{Error, Listening, OutagePolicy, Refusal, VolumeInfo};
use kelpie_types::{DiskId, Position};

use crate::snapshot::OpenSnapshot;
use crate::{Gateway, Settle};

/// It lives only in the memory of the process that made it.
pub struct Url {
    /// What the log calls it. This is no secret, and opens nothing.
    pub(crate) id: u64,
    pub disk: DiskId,
    /// `NAME` or `NAME@SNAP` as it was asked for, for reports.
    pub(crate) name: String,
    pub(crate) target: Target,
    /// Whether a client has had the disk by it. Only the disk's shard looks at this.
    pub(crate) is_used: AtomicBool,
    pub(crate) outage: OutagePolicy,
    /// Its socket has been closed, so even the connections that are open get only errors.
    pub(crate) is_closed: Option<Arc<AtomicBool>>,
}

pub(crate) enum Target {
    /// The disk itself, since the rollback at this position.
    Disk { rolled_back: Position },
    /// The snapshot with this name and [id](kelpie_inode::Snapshot::id).
    Snapshot { name: Box<str>, id: u64 },
    /// A mirror, for writing, while it is receiving the snapshot with this name.
    Incoming { name: Box<str> },
}

impl Url {
    /// For a socket's `NAME@SNAP`, while that has this id. No log ever names such a URL.
    pub fn of_snapshot(disk: DiskId, id: u64, socket: Listening) -> Option<Self> {
        let Listening { disk: name, outage, is_closed, .. } = socket;
        let target = Target::Snapshot { name: name.split_once('@')?.1.into(), id };
        Some(Self { id: 0, disk, name, target, is_used: false.into(), outage, is_closed: Some(is_closed) })
    }

    pub fn snapshot_id(&self) -> Option<u64> {
        match self.target {
            Target::Disk { .. } | Target::Incoming { .. } => None,
            Target::Snapshot { id, .. } => Some(id),
        }
    }

    pub fn is_for_snapshot(&self) -> bool {
        matches!(self.target, Target::Snapshot { .. })
    }

    pub fn is_for_incoming_snapshot(&self) -> bool {
        matches!(self.target, Target::Incoming { .. })
    }

    /// What it leads to in this state of its disk. A refusal that rests on a committed state is final.
    pub(crate) fn check(&self, meta: &Meta) -> Result<VolumeInfo, Refusal> {
        let info = match &self.target {
            Target::Disk { .. } if meta.mirror.is_some() => return Err(Refusal::IsMirror),
            Target::Incoming { name } => {
                meta.is_receiving(name).then_some(VolumeInfo { size: meta.size, read_only: false })
            }
            Target::Disk { rolled_back } => {
                let is_replaced =
                    self.is_used.load(Relaxed) && meta.last_url != Some(self.id) && !broken(Rule::ReviveUrls);
                let is_good = !meta.is_deleted() && meta.urls_ended() == *rolled_back && !is_replaced;
                is_good.then_some(VolumeInfo { size: meta.size, read_only: false })
            }
            Target::Snapshot { name, id } => meta
                .snapshot(name)
                .filter(|snapshot| snapshot.id() == *id)
                .map(|snapshot| VolumeInfo { size: snapshot.size, read_only: true }),
        };
        info.ok_or(Refusal::UrlEnded)
    }
}

/// A URL's client isn't told whether some disk or snapshot has the name now.
pub(crate) fn ended_if_gone(error: Error) -> Error {
    match error {
        Error::Refused(Refusal::NoSuchDisk | Refusal::NoSuchSnapshot) => Refusal::UrlEnded.into(),
        other => other,
    }
}

impl Gateway {
    /// It changes nothing in the disk's log.
    pub async fn make_url(
        self: &Rc<Self>,
        disk: DiskId,
        name: &str,
        snapshot: Option<&str>,
        deadline: Instant,
    ) -> Result<Arc<Url>, Error> {
        let target = match snapshot {
            None => match self.rt().deadline(deadline, self.disk(disk).find_last_rollback()).await {
                Ok(Err(Refusal::IsMirror)) => self.find_snapshot(disk, None, deadline).await?,
                found => Target::Disk { rolled_back: found.map_err(|_| Error::Unavailable)?? },
            },
            Some(_) => self.find_snapshot(disk, snapshot, deadline).await?,
        };
        let (id, name, outage) = (self.rt().random(), name.into(), OutagePolicy::Fail);
        Ok(Arc::new(Url { id, disk, name, target, is_used: false.into(), outage, is_closed: None }))
    }

    /// With no name it is the newest, which is what a mirror reads as.
    async fn find_snapshot(
        &self,
        disk: DiskId,
        name: Option<&str>,
        deadline: Instant,
    ) -> Result<Target, Error> {
        let has_it = |meta: &Meta| name.is_none_or(|name| meta.snapshot(name).is_some());
        let meta = self.describe_snapshots(disk, has_it, deadline).await?.meta;
        let snapshot = match name {
            Some(name) if meta.is_receiving(name) => return Ok(Target::Incoming { name: name.into() }),
            Some(name) => meta.snapshot(name).ok_or(Refusal::NoSuchSnapshot)?,
            None => meta.newest_snapshot().ok_or(Refusal::EmptyMirror)?,
        };
        Ok(Target::Snapshot { name: snapshot.name[..].into(), id: snapshot.id() })
    }

    /// Looks at what a URL leads to, which doesn't count as using it.
    pub async fn describe_url(&self, url: &Url, deadline: Instant) -> Result<VolumeInfo, Error> {
        loop {
            let was_used = url.is_used.load(Relaxed);
            let meta = self.describe(url.disk, Settle::No, deadline).await.map_err(ended_if_gone)?.meta;
            // Otherwise the description may be from before its first use.
            if was_used == url.is_used.load(Relaxed) {
                return Ok(url.check(&meta)?);
            }
        }
    }

    pub(crate) async fn snapshot_by_id(
        &self,
        disk: DiskId,
        name: &str,
        id: u64,
        deadline: Instant,
    ) -> Result<OpenSnapshot, Error> {
        let snapshot = self.readable_snapshot(disk, name, deadline).await?;
        if snapshot.id_in_disk() == id { Ok(snapshot) } else { Err(Refusal::NoSuchSnapshot.into()) }
    }
}
