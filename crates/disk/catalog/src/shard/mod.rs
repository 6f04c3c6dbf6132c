//! One shard's state machine.
//!
//! A disk goes `Creating` → `Listed` → `Hidden` → `Buried`, or from `Creating` straight to `Buried`.
//! An id that was handed out and has no entry is dead too.

mod groups;
mod ids;
mod naming;
mod recall;
#[cfg(test)]
mod rename_model;
mod schedules;
mod snapshots;
mod stored;
#[cfg(test)]
mod tests;
mod trash;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

pub(crate) use groups::GroupChange;
pub use groups::GroupFate;
use ids::Ids;
pub use ids::is_among;
use kelpie_node_api::{DiskSummary, Error, RECOVERED_STEM, Refusal};
use kelpie_types::{Branch, DiskId, DiskLayout, LogId, Novelty, Position, Recent};
pub use recall::Recalled;
use serde::{Deserialize, Serialize};
pub use snapshots::SnapshotDigest;
pub(crate) use snapshots::Term;

use crate::client::{shard_of_disk, shard_of_name};
use crate::messages::{Answer, Change, Draft, Fate, Link, Listed, Listing, Query};

const DELETIONS_REMEMBERED: usize = 64;

/// The subject under which a refusal to create a disk is remembered among the removals. No disk has this name.
fn refusal_of(name: &str) -> String {
    format!("refused {name}")
}

/// Work that a shard's owner must see to.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Chore {
    /// Abandon it if its maker doesn't finish.
    Creating(DiskId),
    /// Lift the dead clone's hold, then forget it.
    Release { clone: DiskId, parent: DiskId },
    /// Get the disk's listing from its log again, which tells of a change only once.
    Repeat { disk: DiskId, salvage: u16 },
    /// Take a dead link out of its name's shard.
    Unlink { name: String, link: Link },
    /// Tell these disks that their group of snapshots was made, then forget it. Its leader is the first.
    FinishGroup { attempt: u64, disks: Vec<DiskId> },
    /// Measure the stretch of time that comes `after` that one. Nothing comes of it until it is as long as is `wanted`.
    TimeTrash { shard: LogId, after: u64, wanted: Duration },
    /// Delete the disk, if that is still its stay in the trash.
    EmptyTrash { disk: DiskId, stay: u64 },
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
    draft: Draft,
    listing: Listing,
    /// The branch of the disk's log that the listing is from.
    branch: Branch,
    /// The command that published it.
    ticket: Option<u64>,
    /// The salvage that may have lost a change to its listing, until that has been repeated.
    unconfirmed_since: Option<u16>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Shard {
    ids: Ids,
    entries: BTreeMap<DiskId, Entry>,
    /// Of exactly the entries that are listed, but for those that are found by links.
    names: BTreeMap<String, DiskId>,
    /// Names that were given up, so that a late create can't bring a deleted disk back.
    removals: Recent,
    /// The last disks to be buried, each with the ticket that deleted it. Their logs can no longer tell.
    deletions: VecDeque<(DiskId, u64)>,
    naming: naming::Naming,
    /// `stored.rs` puts it after the rest, unless it is empty.
    #[serde(skip)]
    newer: SinceFormat12,
}

/// It stays empty until the cluster has that format.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct SinceFormat12 {
    digests: snapshots::Digests,
    schedules: schedules::ScheduleTable,
    groups: groups::MadeGroups,
    trash_times: trash::TrashTimes,
}

impl Entry {
    fn new(phase: Phase, draft: Draft, listing: Listing) -> Self {
        Self { phase, draft, listing, branch: Branch::ZERO, ticket: None, unconfirmed_since: None }
    }

    fn summary(&self) -> DiskSummary {
        self.draft.summary(&self.listing, self.unconfirmed_since.is_some())
    }
}

impl Shard {
    pub fn new(log: LogId) -> Self {
        Self {
            ids: Ids::new(log),
            entries: BTreeMap::new(),
            names: BTreeMap::new(),
            removals: Recent::default(),
            deletions: VecDeque::new(),
            naming: naming::Naming::default(),
            newer: SinceFormat12::default(),
        }
    }

    /// In place of one of which nothing is left.
    pub fn after_total_loss(log: LogId, prefix: u64) -> Self {
        let mut shard = Self::new(log);
        shard.apply(&Change::Branched { prefix, salvage: Some(0) });
        shard
    }

    /// Whether changes could have made this of the new shard of `log`. The assertions here rely on that.
    pub fn is_possible(&self, log: LogId) -> bool {
        let ids_were_handed_out = self.entries.keys().all(|&disk| self.ids.fate(disk) == Fate::Dead);
        let listed = || self.listed_entries().filter(|&(&disk, _)| !self.naming.is_linked(disk));
        let names_are_of_the_listed = listed().count() == self.names.len()
            && listed().all(|(disk, entry)| self.names.get(&entry.draft.name) == Some(disk));
        let groups_have_disks = self.newer.groups.values().all(|disks| !disks.is_empty());
        self.ids.is_possible(log) && groups_have_disks && ids_were_handed_out && names_are_of_the_listed
    }

    pub fn answer(&mut self, query: &Query) -> Answer {
        match query {
            Query::LookUp(name) => Answer::Found(self.look_up(name)),
            Query::Follow(name, link) => Answer::Found(self.follow(name, *link)),
            Query::Renamed => Answer::Renamed(self.renamed()),
            Query::List => Answer::List(self.listed()),
            Query::Find(filter) => Answer::List(filter.select(self.listed())),
            Query::Summaries(disks) => Answer::List(
                disks.iter().filter_map(|disk| Some(self.entries.get(disk)?.summary())).collect(),
            ),
            Query::ReservedAt(node) => {
                Answer::List(self.listed_if(|entry| entry.listing.reserved_at.contains(node)))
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
            Query::CustomersChange(..) => unreachable!("the owner makes it a plain change"),
            Query::IsProtected(disk) => {
                Answer::IsProtected(self.newer.digests.get(disk).is_some_and(|it| it.is_protected))
            }
            Query::Schedules => Answer::Schedules(self.newer.schedules.list()),
            Query::InDoubt => Answer::InDoubt(self.ids.in_doubt()),
            Query::Unconfirmed => Answer::List(self.listed_if(|entry| entry.unconfirmed_since.is_some())),
            Query::Listing(disk) => {
                let listed = |entry: &Entry| Listed {
                    listing: entry.listing.clone(),
                    is_unconfirmed: entry.unconfirmed_since.is_some(),
                };
                let entry = self.entries.get(disk).filter(|entry| entry.phase == Phase::Listed);
                Answer::Listing(entry.map(listed).unwrap_or_default())
            }
            Query::Clones(parents) => Answer::Clones(self.clones_of(parents)),
            Query::MayHaveSnapshots(terms, disk) => Answer::Names(self.may_have_snapshots(terms, *disk)),
        }
    }

    pub fn clones_of(&self, parents: &BTreeSet<DiskId>) -> Vec<(DiskId, DiskSummary)> {
        let with_parent = |entry: &Entry| {
            let parent = entry.draft.parent.as_ref()?.id;
            parents.contains(&parent).then(|| (parent, entry.summary()))
        };
        self.entries.values().filter(|entry| entry.phase != Phase::Buried).filter_map(with_parent).collect()
    }

    fn phase(&self, disk: DiskId) -> Option<Phase> {
        self.entries.get(&disk).map(|entry| entry.phase)
    }

    fn fate(&self, disk: DiskId) -> Fate {
        match self.phase(disk) {
            Some(Phase::Listed | Phase::Hidden) => Fate::Alive,
            Some(Phase::Buried) => Fate::Dead,
            Some(Phase::Creating) => Fate::Creating,
            None => self.ids.fate(disk),
        }
    }

    /// Any change may be repeated, or come late.
    pub fn apply(&mut self, change: &Change) -> Answer {
        match *change {
            Change::Reserve(ref draft) => {
                return Answer::Reserved(self.reserve(draft, DiskLayout::Scattered));
            }
            Change::ReserveAs(ref draft, layout) => return Answer::Reserved(self.reserve(draft, layout)),
            Change::Publish { disk, ref name, ticket, seen } => {
                return Answer::Published(self.publish(disk, name, ticket, seen));
            }
            Change::Refuse { ref name, ticket, seen } => {
                return Answer::Published(self.refuse(name, ticket, seen));
            }
            Change::Branched { prefix, salvage } => {
                self.ids.count_on_from(prefix);
                if let Some(number) = salvage {
                    self.ids.doubt_all_others();
                    self.doubt_entries(number);
                }
            }
            Change::SalvagedV9 { rank } => {
                self.ids.skip_as_format_9(rank);
                self.doubt_entries(rank);
            }
            Change::Repeated { disk, salvage } => {
                if let Some(entry) = self.entries.get_mut(&disk) {
                    entry.unconfirmed_since.take_if(|since| *since == salvage);
                }
            }
            Change::Abandon(disk) => self.abandon(disk),
            Change::Doubt(disk) => self.doubt(disk),
            Change::UpdateV9(disk, ref listing) => {
                return self.update(disk, listing, Branch::ZERO, Branch::ZERO, None);
            }
            Change::Update { disk, ref listing, branch, replaces } => {
                return self.update(disk, listing, branch, replaces, None);
            }
            Change::UpdateWithSnapshots { disk, ref listing, branch, replaces, ref digest, room } => {
                return self.update(disk, listing, branch, replaces, Some((digest, room)));
            }
            Change::Detach { disk, ref node, position } => self.detach(disk, node, position),
            Change::Bury(disk, deleted_by) => {
                self.note_deletion(disk, deleted_by);
                self.bury(disk);
            }
            Change::Forget(disk) => self.forget(disk),
            Change::Relist { ref draft, ref listing } => self.relist(draft, listing, None),
            Change::RelistWithSnapshots { ref draft, ref listing, ref digest, room } => {
                self.relist(draft, listing, Some((digest, room)));
            }
            Change::Schedule { ref order, ticket, room } => {
                return Answer::Scheduled(self.newer.schedules.obey(order, ticket, room));
            }
            Change::Unlist(disk) => self.unlist(disk),
            Change::Naming(ref change) => return Answer::Named(self.change_naming(change)),
            Change::Group(ref change) => return Answer::Group(self.decide_group(change)),
            Change::TimeTrash { after, id, millis } => {
                return Answer::LastStretch(self.count_stretch(after, id, millis));
            }
            Change::ForgetGroup { attempt } => drop(self.newer.groups.remove(&attempt)),
        }
        Answer::Changed
    }

    fn reserve(&mut self, draft: &Draft, layout: DiskLayout) -> DiskId {
        let (disk, mut draft) = (self.ids.hand_out(layout), draft.clone());
        draft.id = disk.0;
        let entry = Entry::new(Phase::Creating, draft, Listing::default());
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
        // Only its disk's shard knows whether a link counts. The next ticket finds out.
        let is_superseded =
            self.removals.judge(ticket, seen, name) == Novelty::Superseded || self.naming.has_link(name);
        let is_reserved = |entry: &&mut Entry| entry.phase == Phase::Creating && entry.draft.name == name;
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

    pub fn entries_within(&self, prefix: &str) -> usize {
        self.entries.values().filter(|entry| entry.draft.name.starts_with(prefix)).count()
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
            self.naming.forget(disk);
            self.ids.doubt(disk);
        }
    }

    fn update(
        &mut self,
        disk: DiskId,
        listing: &Listing,
        branch: Branch,
        replaces: Branch,
        digest: Option<(&SnapshotDigest, u64)>,
    ) -> Answer {
        let Some(entry) = self.entries.get_mut(&disk) else { return Answer::Changed };
        if entry.branch != branch && entry.branch != replaces {
            return Answer::OtherBranch(entry.branch);
        }
        if entry.branch != branch || entry.listing.as_of < listing.as_of {
            (entry.listing, entry.branch, entry.draft.size) = (listing.clone(), branch, listing.size);
            self.obey(disk, listing, digest);
        }
        Answer::Changed
    }

    /// Does what follows from a disk's new listing.
    fn obey(&mut self, disk: DiskId, listing: &Listing, digest: Option<(&SnapshotDigest, u64)>) {
        if listing.deleted {
            self.unlist(disk);
        }
        let (digest, room) = digest.unwrap_or((const { &SnapshotDigest::NONE }, 0));
        self.note_snapshots(disk, digest, room);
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
            self.give_up_name(disk);
            self.naming.forget(disk);
            self.newer.digests.remove(&disk);
            self.newer.trash_times.forget(disk);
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
        // One that was never listed may have labels too.
        self.naming.forget(disk);
        match self.entries.get_mut(&disk) {
            Some(entry) if entry.draft.parent.is_some() => entry.phase = Phase::Buried,
            _ => drop(self.entries.remove(&disk)),
        }
    }

    fn forget(&mut self, disk: DiskId) {
        if self.phase(disk) == Some(Phase::Buried) {
            self.entries.remove(&disk);
        }
    }

    /// Lost records may have changed any listing. They may have published any reserved id too, so none of those may be
    /// abandoned and freed.
    fn doubt_entries(&mut self, salvage: u16) {
        let reserved = self.entries.extract_if(.., |_, entry| entry.phase == Phase::Creating);
        for (disk, _) in reserved {
            self.naming.forget(disk);
            self.ids.doubt(disk);
        }
        self.entries.values_mut().for_each(|entry| entry.unconfirmed_since = Some(salvage));
    }

    /// The id is then no longer in doubt, so a repeat does nothing, even after the disk's deletion.
    fn relist(&mut self, draft: &Draft, listing: &Listing, digest: Option<(&SnapshotDigest, u64)>) {
        let (disk, mut draft) = (DiskId(draft.id), draft.clone());
        if !self.ids.is_unaccounted_for(disk) {
            return;
        }
        self.ids.account_for(disk);

        draft.name = self.made_up_name(disk, RECOVERED_STEM);
        self.list(draft.name.clone(), disk);
        let entry = Entry::new(Phase::Listed, draft, listing.clone());
        let replaced = self.entries.insert(disk, entry);
        assert!(replaced.is_none(), "{disk} was in doubt, and had an entry");
        self.obey(disk, listing, digest);
    }

    /// One that hashes to the disk's own shard, and so needs no link.
    fn made_up_name(&self, disk: DiskId, stem: &str) -> String {
        let is_free = |name: &String| !self.names.contains_key(name) && !self.naming.has_link(name);
        (0u64..)
            .map(|attempt| format!("{stem}-{}-{attempt}", disk.0))
            .find(|name| shard_of_name(name) == shard_of_disk(disk) && is_free(name))
            .expect("the candidates never run out")
    }

    fn listed_entries(&self) -> impl Iterator<Item = (&DiskId, &Entry)> {
        self.entries.iter().filter(|(_, entry)| entry.phase == Phase::Listed)
    }

    fn listed_if(&self, is_wanted: impl Fn(&Entry) -> bool) -> Vec<DiskSummary> {
        let wanted = self.listed_entries().filter(|(_, entry)| is_wanted(entry));
        wanted.map(|(&disk, _)| self.labelled_summary(disk)).collect()
    }

    pub fn listed(&self) -> Vec<DiskSummary> {
        self.listed_if(|_| true)
    }

    pub fn name_of(&self, disk: DiskId) -> Option<&str> {
        self.entries.get(&disk).map(|entry| entry.draft.name.as_str())
    }

    pub fn chores(&self) -> impl Iterator<Item = Chore> {
        let of_entries =
            self.entries.iter().filter_map(|(&disk, entry)| match (entry.phase, &entry.draft.parent) {
                (Phase::Creating, _) => Some(Chore::Creating(disk)),
                (Phase::Buried, Some(parent)) => Some(Chore::Release { clone: disk, parent: parent.id }),
                (Phase::Listed, _) => entry.unconfirmed_since.map(|salvage| Chore::Repeat { disk, salvage }),
                _ => None,
            });
        of_entries.chain(self.naming.chores()).chain(self.group_chores()).chain(self.trash_chores())
    }
}
