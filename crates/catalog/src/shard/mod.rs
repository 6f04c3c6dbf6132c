//! One shard's state machine.
//!
//! A disk goes `Creating` → `Listed` → `Hidden` → `Buried`, or from `Creating` straight to `Buried`.
//! Ids are handed out in order, so an id that was handed out and has no entry is dead too: tombstones
//! take no space.

mod recall;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use kelpie_front::{DiskSummary, Error, Refusal};
use kelpie_types::{DiskId, LogId, Novelty, Position, Recent};
pub use recall::Recalled;
use serde::{Deserialize, Serialize};

use crate::client::{shard_of_disk, shard_of_name};
use crate::messages::{Answer, Change, Fate, Listing, Query};

/// The step from one of a shard's ids to its next, so that the remainder of an id names its shard.
pub(crate) const ID_STRIDE: u64 = DiskId::FIRST.0;
/// How many ids a first salvage skips: more than lost records can have handed out.
const IDS_SKIPPED: u64 = 1 << 24;
const DELETIONS_REMEMBERED: usize = 64;
/// How many a shard that starts again skips for each loss: more than ninety salvages do together.
const IDS_SKIPPED_WITHOUT_STATE: u64 = 1 << 36;

/// The subject under which a refusal to create a disk is remembered among the removals. No disk has this name.
fn refusal_of(name: &str) -> String {
    format!("refused {name}")
}

/// Whether a disk is in one shard's range of ids. The other shards' ids lie between its own.
pub fn is_among(disk: DiskId, ids: &Range<DiskId>) -> bool {
    ids.contains(&disk) && shard_of_disk(disk) == shard_of_disk(ids.start)
}

/// Work that a shard's owner must see to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Chore {
    /// Abandon it if its maker doesn't finish.
    Creating(DiskId),
    /// Lift the dead clone's hold, then forget it.
    Release { clone: DiskId, parent: DiskId },
    /// Get the disk's listing from its log again, which tells of a change only once.
    Repeat { disk: DiskId, salvage: u16 },
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Phase {
    Creating,
    Listed,
    /// Deleted, but clones need its snapshots.
    Hidden,
    Buried,
}

#[derive(Serialize, Deserialize)]
struct Entry {
    phase: Phase,
    summary: DiskSummary,
    listing: Listing,
    /// The command that published it.
    ticket: Option<u64>,
    /// The salvage that may have lost a change to its listing, until that has been repeated.
    stale_since: Option<u16>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Shard {
    /// The id to hand out next.
    next: DiskId,
    entries: BTreeMap<DiskId, Entry>,
    /// Of exactly the entries that are listed.
    names: BTreeMap<String, DiskId>,
    /// Names that were given up, so that a late create can't bring a deleted disk back.
    removals: Recent,
    /// Ids that records lost in a salvage may have handed out. Nothing is freed on their account.
    in_doubt: Vec<Range<DiskId>>,
    /// The last disks to be buried, each with the ticket that deleted it. Their logs can no longer tell.
    deletions: VecDeque<(DiskId, u64)>,
}

impl Entry {
    fn summary(&self) -> DiskSummary {
        let parent = self.summary.parent.clone().filter(|_| !self.listing.flat);
        DiskSummary { parent, reserved_at: self.listing.reserved_at.clone(), ..self.summary.clone() }
    }
}

impl Shard {
    pub fn new(log: LogId) -> Self {
        Self {
            next: DiskId(DiskId::FIRST.0 + log.0),
            entries: BTreeMap::new(),
            names: BTreeMap::new(),
            removals: Recent::default(),
            in_doubt: Vec::new(),
            deletions: VecDeque::new(),
        }
    }

    /// In place of one of which nothing is left. Every id that it can have handed out is in doubt, even if it had
    /// itself started again after an earlier loss.
    pub fn after_total_loss(log: LogId, losses_accepted: u64) -> Self {
        let mut shard = Self::new(log);
        shard.put_in_doubt(IDS_SKIPPED_WITHOUT_STATE * losses_accepted.clamp(1, u16::MAX.into()));
        shard
    }

    /// Whether changes could have made this of the new shard of `log`. The assertions here rely on that.
    pub fn is_possible(&self, log: LogId) -> bool {
        let can_count_on = shard_of_disk(self.next) == log && self.next.0 < u64::MAX / 2;
        let ids_were_handed_out =
            self.entries.keys().all(|&disk| disk < self.next && shard_of_disk(disk) == log);
        let listed = || self.entries.iter().filter(|(_, entry)| entry.phase == Phase::Listed);
        let names_are_of_the_listed = listed().count() == self.names.len()
            && listed().all(|(disk, entry)| self.names.get(&entry.summary.name) == Some(disk));
        let mut in_doubt = self.in_doubt.clone();
        in_doubt.sort_by_key(|ids| ids.start);
        let is_unaccounted_for = |ids: &Range<DiskId>| {
            !ids.is_empty() && ids.end <= self.next && self.entries.range(ids.clone()).next().is_none()
        };
        let doubts_are_apart = in_doubt.is_sorted_by(|one, next| one.end <= next.start);
        can_count_on
            && ids_were_handed_out
            && names_are_of_the_listed
            && doubts_are_apart
            && in_doubt.iter().all(is_unaccounted_for)
    }

    pub fn answer(&mut self, query: &Query) -> Answer {
        let summary = |disk| self.entries[disk].summary();
        match query {
            Query::LookUp(name) => {
                Answer::Found { disk: self.names.get(name).map(summary), seen: self.removals.count() }
            }
            Query::List => Answer::List(self.listed()),
            Query::ReservedAt(node) => {
                let is_there = |disk: &&DiskId| self.entries[disk].listing.reserved_at.contains(node);
                Answer::List(self.names.values().filter(is_there).map(summary).collect())
            }
            Query::Unpublished => {
                let reserved = self.entries.values().filter(|entry| entry.phase == Phase::Creating);
                Answer::List(reserved.map(Entry::summary).collect())
            }
            Query::Fate(disk) => Answer::Fate(self.fate(*disk)),
            Query::DeletedBy(disk) => Answer::DeletedBy(
                self.deletions.iter().find(|(dead, _)| dead == disk).map(|&(_, ticket)| ticket),
            ),
            Query::Change(change) => self.apply(change),
            Query::InDoubt => Answer::InDoubt(self.in_doubt.clone()),
            Query::Clones(parent) => {
                let is_clone =
                    |entry: &&Entry| entry.summary.parent.as_ref().is_some_and(|it| it.id == parent.0);
                let clones =
                    self.entries.values().filter(is_clone).filter(|entry| entry.phase != Phase::Buried);
                Answer::List(clones.map(Entry::summary).collect())
            }
        }
    }

    fn phase(&self, disk: DiskId) -> Option<Phase> {
        self.entries.get(&disk).map(|entry| entry.phase)
    }

    fn fate(&self, disk: DiskId) -> Fate {
        match self.phase(disk) {
            Some(Phase::Listed | Phase::Hidden) => Fate::Alive,
            Some(Phase::Buried) => Fate::Dead,
            None if disk >= self.next => Fate::Unissued,
            None if !self.in_doubt.iter().any(|ids| ids.contains(&disk)) => Fate::Dead,
            Some(Phase::Creating) | None => Fate::Creating,
        }
    }

    /// Any change may be repeated, or come late.
    pub fn apply(&mut self, change: &Change) -> Answer {
        match *change {
            Change::Reserve(ref draft) => return Answer::Reserved(self.reserve(draft)),
            Change::Publish { disk, ref name, ticket, seen } => {
                return Answer::Published(self.publish(disk, name, ticket, seen));
            }
            Change::Refuse { ref name, ticket, seen } => {
                return Answer::Published(self.refuse(name, ticket, seen));
            }
            Change::Salvaged { number } => {
                self.skip_ids(number);
                self.entries.values_mut().for_each(|entry| entry.stale_since = Some(number));
            }
            Change::Repeated { disk, salvage } => {
                if let Some(entry) = self.entries.get_mut(&disk) {
                    entry.stale_since.take_if(|since| *since == salvage);
                }
            }
            Change::Abandon(disk) => self.abandon(disk),
            Change::Doubt(disk) => self.doubt(disk),
            Change::Update(disk, ref listing) => self.update(disk, listing),
            Change::Detach { disk, ref node, position } => self.detach(disk, node, position),
            Change::Bury(disk, deleted_by) => {
                self.note_deletion(disk, deleted_by);
                self.bury(disk);
            }
            Change::Forget(disk) => self.forget(disk),
            Change::Relist { ref summary, ref listing } => self.relist(summary, listing),
            Change::Unlist(disk) => self.unlist(disk),
        }
        Answer::Changed
    }

    fn reserve(&mut self, draft: &DiskSummary) -> DiskId {
        let disk = self.next;
        self.next.0 += ID_STRIDE;
        let summary = DiskSummary { id: disk.0, ..draft.clone() };
        let entry = Entry {
            phase: Phase::Creating,
            summary,
            listing: Listing::default(),
            ticket: None,
            stale_since: None,
        };
        let replaced = self.entries.insert(disk, entry);
        assert!(replaced.is_none(), "id {disk} is handed out twice");
        disk
    }

    /// The outcome rests on the name, not on the reservation, which a copy of this message may have ended.
    fn publish(&mut self, disk: DiskId, name: &str, ticket: u64, seen: u64) -> Result<bool, Error> {
        let is_ours = self.entries.get(&disk).is_some_and(|entry| entry.ticket == Some(ticket));
        let was_refused = matches!(
            self.removals.judge(ticket, seen, &refusal_of(name)),
            Novelty::Repeat | Novelty::Superseded
        );
        let is_superseded = self.removals.judge(ticket, seen, name) == Novelty::Superseded;
        let is_reserved = |entry: &&mut Entry| entry.phase == Phase::Creating && entry.summary.name == name;
        let outcome = match self.was_published(name, ticket, seen) {
            _ if is_ours => Ok(true),
            Ok(false) if self.names.contains_key(name) => Err(Refusal::NameTaken.into()),
            Ok(false) if is_superseded || was_refused => Err(Refusal::Superseded.into()),
            Ok(false) => match self.entries.get_mut(&disk).filter(is_reserved) {
                Some(entry) => {
                    (entry.phase, entry.ticket) = (Phase::Listed, Some(ticket));
                    self.list(name.into(), disk);
                    Ok(true)
                }
                None => Ok(false),
            },
            earlier => earlier,
        };
        self.abandon(disk);
        outcome
    }

    /// Whether another try of this very command got there first, even if its disk has been deleted since.
    fn was_published(&self, name: &str, ticket: u64, seen: u64) -> Result<bool, Error> {
        if self.names.get(name).is_some_and(|disk| self.entries[disk].ticket == Some(ticket)) {
            return Ok(true);
        }
        match self.removals.judge(ticket, seen, name) {
            Novelty::Repeat => Ok(true),
            Novelty::Forgotten => Err(Error::Unknown),
            Novelty::Fresh | Novelty::Superseded => Ok(false),
        }
    }

    fn refuse(&mut self, name: &str, ticket: u64, seen: u64) -> Result<bool, Error> {
        let was_published = self.was_published(name, ticket, seen)?;
        // A late try that is barred already would only bar other commands, begun since the first refusal.
        let is_barred = self.removals.judge(ticket, seen, &refusal_of(name)) != Novelty::Fresh;
        if !was_published && !is_barred {
            self.removals.record(ticket, &refusal_of(name));
        }
        Ok(was_published)
    }

    fn list(&mut self, name: String, disk: DiskId) {
        let previous = self.names.insert(name, disk);
        assert_eq!(previous, None, "{disk} would take another disk's name");
    }

    /// How many disks it has an entry for, in any phase.
    pub fn entries(&self) -> usize {
        self.entries.len()
    }

    /// Ends a reservation that hasn't been published.
    fn abandon(&mut self, disk: DiskId) {
        if self.phase(disk) == Some(Phase::Creating) {
            self.bury(disk);
        }
    }

    /// Ends a reservation without a tombstone, which would free the other disk.
    fn doubt(&mut self, disk: DiskId) {
        if self.phase(disk) == Some(Phase::Creating) {
            self.entries.remove(&disk);
            self.in_doubt.push(disk..DiskId(disk.0 + 1));
        }
    }

    fn update(&mut self, disk: DiskId, listing: &Listing) {
        let Some(entry) = self.entries.get_mut(&disk).filter(|entry| entry.listing.as_of < listing.as_of)
        else {
            return;
        };
        (entry.listing, entry.summary.size) = (listing.clone(), listing.size);
        if listing.deleted {
            self.unlist(disk);
        }
    }

    /// It leaves `as_of` alone, so that whatever else the log has changed can still be listed.
    fn detach(&mut self, disk: DiskId, node: &str, position: Position) {
        if let Some(entry) = self.entries.get_mut(&disk).filter(|entry| entry.listing.as_of < position) {
            entry.listing.reserved_at.retain(|other| other != node);
        }
    }

    fn unlist(&mut self, disk: DiskId) {
        if let Some(entry) = self.entries.get_mut(&disk).filter(|entry| entry.phase == Phase::Listed) {
            entry.phase = Phase::Hidden;
            let named = self.names.remove(&entry.summary.name);
            assert_eq!(named, Some(disk), "a listed disk has its name");
            self.removals.record(entry.ticket.unwrap_or_default(), &entry.summary.name);
        }
    }

    fn note_deletion(&mut self, disk: DiskId, ticket: Option<u64>) {
        if let Some(ticket) = ticket.filter(|_| self.fate(disk) == Fate::Alive) {
            self.deletions.push_back((disk, ticket));
        }
        if self.deletions.len() > DELETIONS_REMEMBERED {
            self.deletions.pop_front();
        }
    }

    /// A clone keeps its entry until its hold on its parent has been lifted.
    fn bury(&mut self, disk: DiskId) {
        self.unlist(disk);
        match self.entries.get_mut(&disk) {
            Some(entry) if entry.summary.parent.is_some() => entry.phase = Phase::Buried,
            _ => drop(self.entries.remove(&disk)),
        }
    }

    fn forget(&mut self, disk: DiskId) {
        if self.phase(disk) == Some(Phase::Buried) {
            self.entries.remove(&disk);
        }
    }

    /// Moves on past any id that lost records may have handed out. They may include an earlier salvage's skip, so
    /// each goes further than the one before.
    fn skip_ids(&mut self, salvage: u16) {
        self.put_in_doubt(IDS_SKIPPED * u64::from(salvage.max(1)));
        // A lost record may have published any of these, so they mustn't be abandoned and freed.
        let reserved = self.entries.extract_if(.., |_, entry| entry.phase == Phase::Creating);
        self.in_doubt.extend(reserved.map(|(disk, _)| disk..DiskId(disk.0 + 1)));
    }

    fn put_in_doubt(&mut self, count: u64) {
        let skipped = self.next..DiskId(self.next.0 + count * ID_STRIDE);
        self.next = skipped.end;
        self.in_doubt.push(skipped);
    }

    /// The id is then no longer in doubt, so a repeat does nothing, even after the disk's deletion.
    fn relist(&mut self, summary: &DiskSummary, listing: &Listing) {
        let disk = DiskId(summary.id);
        let Some(index) = self.in_doubt.iter().position(|ids| is_among(disk, ids)) else { return };
        let ids = self.in_doubt.remove(index);
        let rest = [ids.start..disk, DiskId(disk.0 + ID_STRIDE)..ids.end];
        self.in_doubt.extend(rest.into_iter().filter(|ids| !ids.is_empty()));

        // A name is looked for in the shard that it hashes to, which must be the disk's.
        let name = (0u64..)
            .map(|attempt| format!("recovered-{}-{attempt}", disk.0))
            .find(|name| shard_of_name(name) == shard_of_disk(disk) && !self.names.contains_key(name))
            .expect("the candidates never run out");
        assert!(disk < self.next, "{disk} is in doubt, and yet to be handed out");
        self.list(name.clone(), disk);
        let summary = DiskSummary { name, ..summary.clone() };
        let entry = Entry {
            phase: Phase::Listed,
            summary,
            listing: listing.clone(),
            ticket: None,
            stale_since: None,
        };
        let replaced = self.entries.insert(disk, entry);
        assert!(replaced.is_none(), "{disk} was in doubt, and had an entry");
        if listing.deleted {
            self.unlist(disk);
        }
    }

    pub fn listed(&self) -> Vec<DiskSummary> {
        self.names.values().map(|disk| self.entries[disk].summary()).collect()
    }

    pub fn name_of(&self, disk: DiskId) -> Option<&str> {
        self.entries.get(&disk).map(|entry| entry.summary.name.as_str())
    }

    pub fn chores(&self) -> impl Iterator<Item = Chore> {
        self.entries.iter().filter_map(|(&disk, entry)| match (entry.phase, &entry.summary.parent) {
            (Phase::Creating, _) => Some(Chore::Creating(disk)),
            (Phase::Buried, Some(parent)) => Some(Chore::Release { clone: disk, parent: DiskId(parent.id) }),
            (Phase::Listed, _) => entry.stale_since.map(|salvage| Chore::Repeat { disk, salvage }),
            _ => None,
        })
    }
}
