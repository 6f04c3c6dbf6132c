//! Looking names up by way of links, renaming and labelling. `shard/naming.rs` is the shards' side.
//!
//! Renaming `a` to `b` takes four steps, and whoever dies among them has changed nothing:
//!
//! 1. The disk's shard notes that the rename has begun. From then on no ticket is given for the disk, unless its asker
//!    has first called the rename off.
//! 2. The shard of `b` stores a link to the disk, if `b` is free.
//! 3. The disk's own log supersedes all its tickets. So a delete of `a` that was held up can't delete `b`.
//! 4. The disk's shard changes the name, unless the rename has been called off. That one record ends `a` and begins `b`.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use kelpie_env::Instant;
use kelpie_log::Unanswered;
use kelpie_node_api::{DiskSummary, Error, Labels, PATIENCE, Refusal, Ticket};
use kelpie_types::{DiskId, LogId};

use crate::client::{MISMATCH, shard_of_disk, shard_of_name};
use crate::messages::{Answer, Change, Found, Link, NamingChange, Query};
use crate::{Catalog, SHARDS};

/// How long a rename that is in the way gets to finish. Calling one off early only makes its client try again.
const RENAME_GRACE: Duration = Duration::from_secs(1);
const RENAME_POLL: Duration = Duration::from_millis(50);
/// Links and labels may take this part of a shard's checkpoint, and its disks take at most the rest.
const CHECKPOINT_SHARE: usize = 6;
const LINKS_MENDED_AT_ONCE: usize = 16;

/// A rename that has begun, and has its new name to itself.
#[must_use]
pub struct PreparedRename {
    link: Link,
    seen: u64,
}

impl Catalog {
    async fn find(&self, shard: LogId, query: Query, deadline: Instant) -> Result<Found, Unanswered> {
        match self.ask(shard, query, deadline).await? {
            Answer::Found(found) => Ok(found),
            _ => Err(MISMATCH),
        }
    }

    async fn follow(&self, name: &str, link: Link, deadline: Instant) -> Result<Found, Unanswered> {
        self.find(shard_of_disk(link.disk), Query::Follow(name.into(), link), deadline).await
    }

    async fn resolve(&self, name: &str, deadline: Instant) -> Result<Found, Error> {
        match self.find(shard_of_name(name), Query::LookUp(name.into()), deadline).await {
            Ok(Found::Link(link)) => self.follow(name, link, deadline).await,
            found => found,
        }
        .map_err(|_| Error::Unavailable)
    }

    async fn change_naming(&self, change: NamingChange, deadline: Instant) -> Result<bool, Error> {
        self.change_naming_for(None, change, deadline).await
    }

    async fn change_naming_for(
        &self,
        prefix: Option<&str>,
        change: NamingChange,
        deadline: Instant,
    ) -> Result<bool, Error> {
        let shard = match &change {
            NamingChange::Link { name, .. } | NamingChange::Unlink { name, .. } => shard_of_name(name),
            NamingChange::BeginRename { link, .. }
            | NamingChange::EndRename { link, .. }
            | NamingChange::Unlinked { link, .. }
            | NamingChange::Disown(link) => shard_of_disk(link.disk),
            NamingChange::Label { disk, .. } | NamingChange::LabelDraft { disk, .. } => shard_of_disk(*disk),
        };
        match self.ask(shard, self.rationed(Change::Naming(change), prefix), deadline).await {
            Ok(Answer::Named(outcome)) => outcome,
            Ok(_) | Err(_) => Err(Error::Unknown),
        }
    }

    fn room(&self) -> u64 {
        (self.peers.rt().bounds().checkpoint_bytes / CHECKPOINT_SHARE) as u64
    }

    /// What the name stands for.
    pub async fn look_up(&self, name: &str, deadline: Instant) -> Result<Option<DiskSummary>, Error> {
        match self.resolve(name, deadline).await? {
            Found::Disk { summary, .. } => Ok(Some(*summary)),
            _ => Ok(None),
        }
    }

    /// The same at a moment when no rename from or to the name is under way, with the count to put in a ticket.
    pub async fn look_up_for_ticket(
        &self,
        name: &str,
        deadline: Instant,
    ) -> Result<(Option<DiskSummary>, u64), Error> {
        self.settle(name, None, deadline).await
    }

    /// The caller's `own` rename is left alone.
    async fn settle(
        &self,
        name: &str,
        own: Option<Link>,
        deadline: Instant,
    ) -> Result<(Option<DiskSummary>, u64), Error> {
        let rt = self.peers.rt();
        let grace_ends = self.peers.deadline(RENAME_GRACE);
        loop {
            let change = match self.resolve(name, deadline).await? {
                Found::Nothing { seen } => return Ok((None, seen)),
                Found::Link(link) if Some(link) == own => return Ok((None, 0)),
                Found::DeadLink(link) => NamingChange::Unlink { name: name.into(), link },
                Found::Disk { summary, seen, renaming: None } => return Ok((Some(*summary), seen)),
                _ if rt.now() < grace_ends => {
                    rt.sleep(RENAME_POLL).await;
                    continue;
                }
                Found::Link(link) | Found::Disk { renaming: Some(link), .. } => {
                    NamingChange::EndRename { link, seen: u64::MAX, commit: false }
                }
            };
            if self.change_naming(change, deadline).await.is_err() || rt.now() >= deadline {
                return Err(Error::Unavailable);
            }
        }
    }

    /// The first two steps. `None` means that another copy of this very command has carried it out.
    pub async fn prepare_rename(
        &self,
        disk: DiskId,
        from: &str,
        to: &str,
        ticket: Ticket,
        prefix: Option<&str>,
        deadline: Instant,
    ) -> Result<Option<PreparedRename>, Error> {
        let (link, seen, room) = (Link { disk, ticket: ticket.id }, ticket.catalog_seen, self.room());
        let failure = loop {
            let (rival, removals_seen) = self.settle(to, Some(link), deadline).await?;
            if rival.is_some() {
                break Refusal::NameTaken.into();
            }
            let begin = NamingChange::BeginRename { link, seen, from: from.into(), to: to.into(), room };
            if self.change_naming_for(prefix, begin, deadline).await? {
                return Ok(None);
            }
            let claim = NamingChange::Link { name: to.into(), link, seen: removals_seen, room };
            match self.change_naming_for(prefix, claim, deadline).await {
                Ok(true) => return Ok(Some(PreparedRename { link, seen })),
                Ok(false) if self.peers.rt().now() < deadline => {}
                Ok(false) => break Error::Unavailable,
                Err(error) => break error,
            }
        };
        self.end_rename(PreparedRename { link, seen }, Err(failure), deadline).await.map(|()| None)
    }

    /// The last step, if the third has gone well. Otherwise it makes that failure final, unless another copy of the
    /// command has got through.
    pub async fn end_rename(
        &self,
        PreparedRename { link, seen }: PreparedRename,
        so_far: Result<(), Error>,
        deadline: Instant,
    ) -> Result<(), Error> {
        let end = NamingChange::EndRename { link, seen, commit: so_far.is_ok() };
        match (self.change_naming(end, deadline).await?, so_far) {
            (true, _) => Ok(()),
            (false, Ok(())) => Err(Refusal::Superseded.into()),
            (false, Err(Error::Unknown)) => Err(Error::Unavailable),
            (false, failure) => failure,
        }
    }

    pub async fn label(
        &self,
        disk: DiskId,
        labels: BTreeMap<String, Option<String>>,
        ticket: Ticket,
        prefix: Option<&str>,
        deadline: Instant,
    ) -> Result<(), Error> {
        let (ticket, seen, room) = (ticket.id, ticket.catalog_seen, self.room());
        self.change_naming_for(prefix, NamingChange::Label { disk, ticket, seen, labels, room }, deadline)
            .await
            .map(drop)
    }

    /// Gives a reserved disk the labels that it is to be published with, unless the reservation has ended.
    pub async fn label_draft(
        &self,
        disk: DiskId,
        labels: Labels,
        prefix: Option<&str>,
        deadline: Instant,
    ) -> Result<bool, Error> {
        self.change_naming_for(prefix, NamingChange::LabelDraft { disk, labels, room: self.room() }, deadline)
            .await
    }

    /// Does a [`Chore::Unlink`](crate::Chore::Unlink).
    pub async fn unlink(&self, name: &str, link: Link, deadline: Instant) -> Result<(), Error> {
        self.change_naming(NamingChange::Unlink { name: name.into(), link }, deadline).await?;
        self.change_naming(NamingChange::Unlinked { name: name.into(), link }, deadline).await.map(drop)
    }

    /// Gives every renamed disk its link again, in case a shard has gone back or been lost. One whose name has been taken
    /// meanwhile gets a name that begins `recovered-`.
    pub async fn mend_links(&self) -> Result<(), Error> {
        let deadline = || self.peers.rt().now() + PATIENCE;
        let mend_shard = async |shard| {
            let Ok(Answer::Renamed(all)) = self.ask(LogId(shard), Query::Renamed, deadline()).await else {
                return Err(Error::Unavailable);
            };
            let mends = stream::iter(all).map(|(name, link)| self.mend_link(name, link, deadline()));
            mends.buffer_unordered(LINKS_MENDED_AT_ONCE).try_collect::<()>().await
        };
        futures::future::join_all((0..SHARDS).map(mend_shard)).await.into_iter().collect()
    }

    async fn mend_link(&self, name: String, link: Link, deadline: Instant) -> Result<(), Error> {
        let change = match self.settle(&name, None, deadline).await? {
            (Some(found), _) if found.id == link.disk.0 => return Ok(()),
            (Some(_), _) => NamingChange::Disown(link),
            (None, seen) => NamingChange::Link { name: name.clone(), link, seen, room: u64::MAX },
        };
        // It may have been renamed or deleted since it was listed.
        if !matches!(
            self.follow(&name, link, deadline).await.map_err(|_| Error::Unavailable)?,
            Found::Disk { .. }
        ) {
            return Ok(());
        }
        if matches!(change, NamingChange::Disown(_)) {
            tracing::warn!(
                id = link.disk.0,
                name,
                "a loss has let another disk take this one's name; it now begins `recovered-`"
            );
        }
        self.change_naming(change, deadline).await?.then_some(()).ok_or(Error::Unavailable)
    }
}
