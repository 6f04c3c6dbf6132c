//! Asking the shards, wherever their owners are.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use kelpie_env::Instant;
use kelpie_epoch::Feature;
use kelpie_log::Unanswered;
use kelpie_node_api::{DiskFilter, DiskSummary, Error, Refusal, SnapshotFilter, Ticket};
use kelpie_types::{Branch, DiskId, DiskLayout, LogId, Position, codec};
use xxhash_rust::xxh3::xxh3_64;

use crate::messages::{Answer, Change, Query, Request};
use crate::shard::{Shard, SnapshotDigest, Term};
use crate::{Catalog, Fate, Listed, Listing, Recalled, SHARDS};

/// So many fit in a query.
const IDS_PER_QUERY: usize = 128;
/// The digests of snapshots may take this part of a shard's checkpoint.
pub(crate) const DIGESTS_SHARE: usize = 16;
const RETRY: Duration = Duration::from_millis(200);
/// A shard's owner answered with something that doesn't go with the question.
pub(crate) const MISMATCH: Unanswered = Unanswered { maybe_done: true };

fn decode_remains(checkpoint: &Bytes, records: &BTreeSet<Bytes>) -> Option<(Shard, Vec<Change>)> {
    let changes = records.iter().map(|record| codec::decode(record).ok()).collect::<Option<_>>()?;
    Some((Shard::decode(checkpoint).ok()?, changes))
}

pub fn shard_of_name(name: &str) -> LogId {
    LogId(xxh3_64(name.as_bytes()) % SHARDS)
}

pub(crate) fn shard_of_disk(disk: DiskId) -> LogId {
    LogId(disk.0 % SHARDS)
}

impl Catalog {
    pub(crate) async fn ask(
        &self,
        shard: LogId,
        query: Query,
        deadline: Instant,
    ) -> Result<Answer, Unanswered> {
        let (request, rt) = (Request { shard, query }, self.peers.rt());
        let mut maybe_done = false;
        loop {
            // A shard always exists, so not finding it is only a reason to look again.
            match self.logs.call_owner(shard, &request, deadline).await {
                Ok(answer) => return Ok(answer),
                Err(unanswered) => maybe_done |= unanswered.maybe_done,
            }
            if rt.now() >= deadline {
                return Err(Unanswered { maybe_done });
            }
            let _ = rt.deadline(deadline + RETRY, self.peers.back_off(RETRY)).await;
        }
    }

    /// `prefix` is that of the token which asks, if it has one.
    pub(crate) fn rationed(&self, change: Change, prefix: Option<&str>) -> Query {
        match prefix {
            Some(prefix) => Query::CustomersChange(change, prefix.into()),
            None => Query::Change(change),
        }
    }

    pub(crate) async fn change(
        &self,
        disk: DiskId,
        change: Change,
        deadline: Instant,
    ) -> Result<(), Unanswered> {
        match self.ask(shard_of_disk(disk), Query::Change(change), deadline).await? {
            Answer::Changed => Ok(()),
            _ => Err(MISMATCH),
        }
    }

    pub async fn select(
        &self,
        filter: &DiskFilter,
        deadline: Instant,
    ) -> Result<Vec<DiskSummary>, Unanswered> {
        Ok(filter.select(self.list_by(Query::Find(filter.clone()), deadline).await?))
    }

    /// The present names of those of the disks whose shards answer in time.
    pub async fn names(&self, mut disks: Vec<DiskId>, deadline: Instant) -> BTreeMap<DiskId, String> {
        disks.sort_by_key(|&disk| shard_of_disk(disk));
        let by_shard = disks.chunk_by(|&one, &next| shard_of_disk(one) == shard_of_disk(next));
        let answers = by_shard.flat_map(|disks| disks.chunks(IDS_PER_QUERY)).map(async |disks| {
            let answer = self.ask(shard_of_disk(disks[0]), Query::Summaries(disks.into()), deadline);
            match self.peers.rt().deadline(deadline, answer).await {
                Ok(Ok(Answer::List(found))) => found,
                _ => Vec::new(),
            }
        });
        let found = futures::future::join_all(answers).await.into_iter().flatten();
        found.map(|disk| (DiskId(disk.id), disk.name)).collect()
    }

    pub async fn list(&self, deadline: Instant) -> Result<Vec<DiskSummary>, Unanswered> {
        self.list_by(Query::List, deadline).await
    }

    /// The same without asking the shards among `skipped`.
    pub async fn list_without(
        &self,
        skipped: &BTreeSet<LogId>,
        deadline: Instant,
    ) -> Result<Vec<DiskSummary>, Unanswered> {
        self.list_in((0..SHARDS).filter(|&shard| !skipped.contains(&LogId(shard))), Query::List, deadline)
            .await
    }

    /// The disks that are reserved for VMs at the node with this name, whether or not it is running.
    pub async fn reserved_at(&self, node: &str, deadline: Instant) -> Result<Vec<DiskSummary>, Unanswered> {
        self.list_by(Query::ReservedAt(node.into()), deadline).await
    }

    /// No change to a disk's reservation is answered before it is listed.
    pub async fn listing(&self, disk: DiskId, deadline: Instant) -> Result<Listed, Unanswered> {
        match self.ask(shard_of_disk(disk), Query::Listing(disk), deadline).await? {
            Answer::Listing(listed) => Ok(listed),
            _ => Err(MISMATCH),
        }
    }

    /// No change to a disk's protection is answered before the catalog has it. It needs format 12.
    pub async fn is_protected(&self, disk: DiskId, deadline: Instant) -> Result<bool, Unanswered> {
        match self.ask(shard_of_disk(disk), Query::IsProtected(disk), deadline).await? {
            Answer::IsProtected(is_protected) => Ok(is_protected),
            _ => Err(MISMATCH),
        }
    }

    /// Does a [`Chore::TimeTrash`](crate::Chore::TimeTrash), and gives the `after` of the next.
    pub async fn time_trash(
        &self,
        shard: LogId,
        after: u64,
        passed: Duration,
        deadline: Instant,
    ) -> Result<u64, Unanswered> {
        let change =
            Change::TimeTrash { after, id: self.peers.rt().random(), millis: passed.as_millis() as u64 };
        match self.ask(shard, Query::Change(change), deadline).await? {
            Answer::LastStretch(id) => Ok(id),
            _ => Err(MISMATCH),
        }
    }

    /// The disks that were cloned from this one, deleted ones included while their own clones need them.
    pub async fn clones(&self, disk: DiskId, deadline: Instant) -> Result<Vec<DiskSummary>, Unanswered> {
        let shards = (0..SHARDS).map(async |shard| {
            match self.ask(LogId(shard), Query::Clones([disk].into()), deadline).await? {
                Answer::Clones(clones) => Ok(clones),
                _ => Err(MISMATCH),
            }
        });
        Ok(futures::future::try_join_all(shards)
            .await?
            .into_iter()
            .flatten()
            .map(|(_, clone)| clone)
            .collect())
    }

    /// The disks that are being made, so that nobody can have opened them. Unlike [`Fate::Creating`], this leaves out
    /// those whose publication a salvage may have lost.
    pub async fn unpublished(&self, deadline: Instant) -> Result<Vec<DiskSummary>, Unanswered> {
        self.list_by(Query::Unpublished, deadline).await
    }

    /// The disks that a shard listed at this checkpoint, brought up to date by whatever records keepers have.
    pub fn listed_in(checkpoint: &Bytes, records: &BTreeSet<Bytes>) -> Option<BTreeMap<DiskId, Recalled>> {
        let (shard, changes) = decode_remains(checkpoint, records)?;
        Some(shard.recall(&changes))
    }

    /// Those of the `disks` that belong to the shard on `log`, and that the same remains show to be dead.
    pub fn dead_in(
        log: LogId,
        checkpoint: &Bytes,
        records: &BTreeSet<Bytes>,
        disks: &BTreeSet<DiskId>,
    ) -> Option<Vec<DiskId>> {
        let (shard, changes) = decode_remains(checkpoint, records)?;
        let is_dead = |&disk: &DiskId| shard_of_disk(disk) == log && shard.recalls_death_of(disk, &changes);
        Some(disks.iter().copied().filter(is_dead).collect())
    }

    async fn list_by(&self, query: Query, deadline: Instant) -> Result<Vec<DiskSummary>, Unanswered> {
        self.list_in(0..SHARDS, query, deadline).await
    }

    async fn list_in(
        &self,
        shards: impl Iterator<Item = u64>,
        query: Query,
        deadline: Instant,
    ) -> Result<Vec<DiskSummary>, Unanswered> {
        let shards =
            shards.map(async |shard| match self.ask(LogId(shard), query.clone(), deadline).await? {
                Answer::List(disks) => Ok(disks),
                _ => Err(MISMATCH),
            });
        let mut disks: Vec<_> = futures::future::try_join_all(shards).await?.into_iter().flatten().collect();
        disks.sort_unstable_by(|a, b| a.name.cmp(&b.name));
        Ok(disks)
    }

    /// Such names of these disks as some keeper's checkpoint gives in time. It needs no majority.
    pub async fn recall_names(&self, disks: &[DiskId], deadline: Instant) -> BTreeMap<DiskId, String> {
        let shards: BTreeSet<_> = disks.iter().map(|&disk| shard_of_disk(disk)).collect();
        let names = shards.into_iter().map(async |log| {
            let mark = self.peers.rt().deadline(deadline, self.logs.read_any_mark(log)).await.ok()?.ok()?;
            let shard = Shard::decode(&mark.state).ok()?;
            let named = disks.iter().filter_map(|&disk| Some((disk, shard.name_of(disk)?.to_owned())));
            Some(named.collect::<Vec<_>>())
        });
        futures::future::join_all(names).await.into_iter().flatten().flatten().collect()
    }

    pub async fn fate(&self, disk: DiskId, deadline: Instant) -> Result<Fate, Unanswered> {
        match self.ask(shard_of_disk(disk), Query::Fate(disk), deadline).await? {
            Answer::Fate(fate) => Ok(fate),
            _ => Err(MISMATCH),
        }
    }

    /// The ticket of the command that deleted a dead disk, if that is still remembered.
    pub async fn deleted_by(&self, disk: DiskId, deadline: Instant) -> Result<Option<u64>, Unanswered> {
        match self.ask(shard_of_disk(disk), Query::DeletedBy(disk), deadline).await? {
            Answer::DeletedBy(ticket) => Ok(ticket),
            _ => Err(MISMATCH),
        }
    }

    /// The ids that salvages have left unaccounted for. See [`is_among`](crate::is_among).
    pub async fn ids_in_doubt(&self, deadline: Instant) -> Result<Vec<Range<DiskId>>, Unanswered> {
        let shards =
            (0..SHARDS).map(async |shard| match self.ask(LogId(shard), Query::InDoubt, deadline).await? {
                Answer::InDoubt(ids) => Ok(ids),
                _ => Err(MISMATCH),
            });
        Ok(futures::future::try_join_all(shards).await?.concat())
    }

    /// The disks whose logs have yet to answer since a salvage of their shard, which may have lost changes to their listings.
    pub async fn listed_before_salvages(&self, deadline: Instant) -> Result<Vec<DiskSummary>, Unanswered> {
        self.list_by(Query::Unconfirmed, deadline).await
    }

    /// Lists a disk whose id is in doubt or was never issued, under a name that the shard makes up.
    pub async fn relist(
        &self,
        summary: DiskSummary,
        (listing, digest): (Listing, SnapshotDigest),
        deadline: Instant,
    ) -> Result<(), Unanswered> {
        let (disk, draft) = (DiskId(summary.id), summary.into());
        let change = match digest == SnapshotDigest::NONE {
            true => Change::Relist { draft, listing },
            false => Change::RelistWithSnapshots { draft, listing, digest, room: self.room_for_digests() },
        };
        self.change(disk, change, deadline).await
    }

    fn room_for_digests(&self) -> u64 {
        (self.peers.rt().bounds().checkpoint_bytes / DIGESTS_SHARE) as u64
    }

    /// Every disk with a snapshot that the filter asks for, and perhaps a few more, in order of name.
    pub async fn may_have_snapshots(
        &self,
        filter: &SnapshotFilter,
        deadline: Instant,
    ) -> Result<Vec<(String, DiskId)>, Unanswered> {
        let only = filter.disk_id.map(DiskId);
        let terms = filter.terms().map(|(key, value)| Term::new(key, value)).collect();
        let query = Query::MayHaveSnapshots(terms, only);
        let shards =
            (0..SHARDS).map(LogId).filter(|&shard| only.is_none_or(|disk| shard_of_disk(disk) == shard));
        let answers = shards.map(async |shard| match self.ask(shard, query.clone(), deadline).await? {
            Answer::Names(disks) => Ok(disks),
            _ => Err(MISMATCH),
        });
        let mut disks = futures::future::try_join_all(answers).await?.concat();
        disks.retain(|(name, disk)| filter.admits_disk(name, disk.0));
        disks.sort_unstable();
        Ok(disks)
    }

    /// Takes away the name of a disk whose log says that it is deleted, if a salvage has brought that back.
    pub async fn unlist(&self, disk: DiskId, deadline: Instant) -> Result<(), Unanswered> {
        self.change(disk, Change::Unlist(disk), deadline).await
    }

    /// Draws a new id for a disk that is being made. It has no claim on the name until it is published.
    pub async fn reserve(
        &self,
        draft: DiskSummary,
        prefix: Option<&str>,
        deadline: Instant,
    ) -> Result<DiskId, Error> {
        let shard = shard_of_name(&draft.name);
        let limit = self.peers.rt().bounds().disks_per_shard as u64;
        let is_striped =
            self.peers.view().allows(Feature::StripedDisks) && !self.peers.rt().bounds().scatters_new_disks;
        let change = match is_striped {
            true => Change::ReserveAs(draft.into(), DiskLayout::Striped),
            false => Change::Reserve(draft.into()),
        };
        match self.ask(shard, self.rationed(change, prefix), deadline).await {
            Ok(Answer::Reserved(disk)) => Ok(disk),
            Ok(Answer::Full) => Err(Refusal::TooManyDisks { limit }.into()),
            // At worst an id was drawn, which lapses by itself.
            Ok(_) | Err(_) => Err(Error::Unavailable),
        }
    }

    /// Makes sure that no try of the command will publish a disk, and says whether one already has.
    pub async fn refuse(&self, name: &str, ticket: Ticket, deadline: Instant) -> Result<bool, Error> {
        let change = Change::Refuse { name: name.into(), ticket: ticket.id, seen: ticket.catalog_seen };
        match self.ask(shard_of_name(name), Query::Change(change), deadline).await {
            Ok(Answer::Published(outcome)) => outcome,
            Ok(_) | Err(_) => Err(Error::Unknown),
        }
    }

    /// Gives a reserved disk its name, if that is free. `false` means that the reservation has lapsed.
    pub async fn publish(
        &self,
        disk: DiskId,
        name: &str,
        ticket: Ticket,
        deadline: Instant,
    ) -> Result<Result<bool, Error>, Unanswered> {
        let change =
            Change::Publish { disk, name: name.into(), ticket: ticket.id, seen: ticket.catalog_seen };
        match self.ask(shard_of_disk(disk), Query::Change(change), deadline).await? {
            Answer::Published(outcome) => Ok(outcome),
            _ => Err(MISMATCH),
        }
    }

    /// Gives up a reservation, unless it has been published.
    pub async fn abandon(&self, disk: DiskId, deadline: Instant) -> Result<(), Unanswered> {
        self.change(disk, Change::Abandon(disk), deadline).await
    }

    /// Ends a reservation whose id some log has already. That disk is then one of those that have lost their names.
    pub async fn doubt(&self, disk: DiskId, deadline: Instant) -> Result<(), Unanswered> {
        self.change(disk, Change::Doubt(disk), deadline).await
    }

    /// Passes on a change that this branch of the disk's log has committed. If the catalog has another branch's
    /// listing, that is replaced only if `is_current` then finds that the log is still on this one.
    pub async fn update(
        &self,
        disk: DiskId,
        branch: Branch,
        (listing, digest): (Listing, SnapshotDigest),
        is_current: impl AsyncFn() -> bool,
        deadline: Instant,
    ) -> Result<(), Unanswered> {
        let mut replaces = branch;
        loop {
            let (listing, digest, room) = (listing.clone(), digest.clone(), self.room_for_digests());
            // A log has nothing to digest before format 12.
            let change = match digest == SnapshotDigest::NONE {
                true => Change::Update { disk, listing, branch, replaces },
                false => Change::UpdateWithSnapshots { disk, listing, branch, replaces, digest, room },
            };
            match self.ask(shard_of_disk(disk), Query::Change(change), deadline).await? {
                Answer::Changed => return Ok(()),
                Answer::OtherBranch(other) if is_current().await => replaces = other,
                Answer::OtherBranch(_) => return Err(Unanswered { maybe_done: false }),
                _ => return Err(MISMATCH),
            }
        }
    }

    /// Ends a [`Chore::Repeat`](crate::Chore::Repeat).
    pub async fn note_repeated(
        &self,
        disk: DiskId,
        salvage: u16,
        deadline: Instant,
    ) -> Result<(), Unanswered> {
        self.change(disk, Change::Repeated { disk, salvage }, deadline).await
    }

    /// Passes on a forced detach that a stopped disk's log has committed at `position`.
    pub async fn detach(
        &self,
        disk: DiskId,
        node: &str,
        position: Position,
        deadline: Instant,
    ) -> Result<(), Unanswered> {
        self.change(disk, Change::Detach { disk, node: node.into(), position }, deadline).await
    }

    /// Sets the tombstone of a disk whose log says that nothing of it is needed.
    pub async fn bury(
        &self,
        disk: DiskId,
        deleted_by: Option<u64>,
        deadline: Instant,
    ) -> Result<(), Unanswered> {
        self.change(disk, Change::Bury(disk, deleted_by), deadline).await
    }

    /// Forgets a dead clone, whose parent has lifted its hold.
    pub async fn forget(&self, disk: DiskId, deadline: Instant) -> Result<(), Unanswered> {
        self.change(disk, Change::Forget(disk), deadline).await
    }
}
