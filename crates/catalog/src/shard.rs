//! One shard's state machine.
//!
//! A disk goes `Creating` → `Listed` → `Hidden` → `Buried`, or from `Creating` straight to `Buried`.
//! Ids are handed out in order, so an id that was handed out and has no entry is dead too: tombstones
//! take no space.

use std::collections::BTreeMap;
use std::ops::Range;

use kelpie_front::{DiskSummary, Error, Refusal};
use kelpie_types::{DiskId, LogId, Novelty, Position, Recent};
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Query {
    LookUp(String),
    List,
    Fate(DiskId),
    Change(Change),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Change {
    Reserve(DiskSummary),
    Publish { disk: DiskId, name: String, ticket: u64, seen: u64 },
    Abandon(DiskId),
    Update(DiskId, Listing),
    Bury(DiskId),
    Forget(DiskId),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Answer {
    Found(Option<DiskSummary>, u64),
    List(Vec<DiskSummary>),
    Fate(Fate),
    Reserved(DiskId),
    Published(Result<bool, Error>),
    Changed,
}

/// What the catalog shows of a disk's own state, as of a position in that disk's log.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Listing {
    pub as_of: Position,
    pub size: u64,
    pub flat: bool,
    pub deleted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    Creating,
    Alive,
    /// For ever: this is the proof on which its log and objects are freed.
    Dead,
}

/// Work that a shard's owner must see to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Chore {
    /// Abandon it if its maker doesn't finish.
    Creating(DiskId),
    /// Lift the dead clone's hold, then forget it.
    Release { clone: DiskId, parent: DiskId },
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
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Shard {
    next: DiskId,
    entries: BTreeMap<DiskId, Entry>,
    names: BTreeMap<String, DiskId>,
    /// Names that were given up, so that a late create can't bring a deleted disk back.
    removals: Recent,
    /// Ids that records lost in a salvage may have handed out. Nothing is freed on their account.
    in_doubt: Vec<Range<DiskId>>,
}

impl Entry {
    fn summary(&self) -> DiskSummary {
        let parent = self.summary.parent.clone().filter(|_| !self.listing.flat);
        DiskSummary { parent, ..self.summary.clone() }
    }
}

impl Shard {
    pub fn new(log: LogId) -> Self {
        Self {
            next: DiskId(256 + log.0),
            entries: BTreeMap::new(),
            names: BTreeMap::new(),
            removals: Recent::default(),
            in_doubt: Vec::new(),
        }
    }

    pub fn answer(&mut self, query: &Query) -> Answer {
        match query {
            Query::LookUp(name) => Answer::Found(
                self.names.get(name).map(|disk| self.entries[disk].summary()),
                self.removals.count(),
            ),
            Query::List => {
                Answer::List(self.names.values().map(|disk| self.entries[disk].summary()).collect())
            }
            Query::Fate(disk) => Answer::Fate(match self.entries.get(disk).map(|entry| entry.phase) {
                Some(Phase::Listed | Phase::Hidden) => Fate::Alive,
                Some(Phase::Buried) => Fate::Dead,
                None if *disk < self.next && !self.in_doubt.iter().any(|ids| ids.contains(disk)) => {
                    Fate::Dead
                }
                Some(Phase::Creating) | None => Fate::Creating,
            }),
            Query::Change(change) => self.apply(change),
        }
    }

    pub fn apply(&mut self, change: &Change) -> Answer {
        let phase = |disk| self.entries.get(disk).map(|entry: &Entry| entry.phase);
        match change {
            Change::Reserve(draft) => {
                let disk = self.next;
                self.next.0 += 256;
                let summary = DiskSummary { id: disk.0, ..draft.clone() };
                self.entries.insert(
                    disk,
                    Entry { phase: Phase::Creating, summary, listing: Listing::default(), ticket: None },
                );
                return Answer::Reserved(disk);
            }
            Change::Publish { disk, name, ticket, seen } => {
                return Answer::Published(self.publish(*disk, name, *ticket, *seen));
            }
            Change::Abandon(disk) if phase(disk) == Some(Phase::Creating) => self.bury(*disk),
            Change::Update(disk, listing) => self.update(*disk, *listing),
            Change::Bury(disk) => self.bury(*disk),
            Change::Forget(disk) if phase(disk) == Some(Phase::Buried) => drop(self.entries.remove(disk)),
            Change::Abandon(_) | Change::Forget(_) => {}
        }
        Answer::Changed
    }

    /// The outcome rests on the name, not on the reservation, which a copy of this message may have ended.
    fn publish(&mut self, disk: DiskId, name: &str, ticket: u64, seen: u64) -> Result<bool, Error> {
        let is_ours = |disk| self.entries.get(disk).is_some_and(|entry: &Entry| entry.ticket == Some(ticket));
        let novelty = self.removals.judge(ticket, seen, name);
        let outcome = match self.names.get(name) {
            _ if is_ours(&disk) => Ok(true),
            // Another try of this very command got there first.
            Some(other) if is_ours(other) => Ok(true),
            // And its disk has been deleted since, or may have been.
            _ if novelty == Novelty::Repeat => Ok(true),
            _ if novelty == Novelty::Forgotten => Err(Error::Unknown),
            Some(_) => Err(Refusal::NameTaken.into()),
            None if novelty == Novelty::Superseded => Err(Refusal::Superseded.into()),
            None => match self.entries.get_mut(&disk).filter(|entry| entry.phase == Phase::Creating) {
                Some(entry) => {
                    (entry.phase, entry.ticket) = (Phase::Listed, Some(ticket));
                    self.names.insert(name.into(), disk);
                    Ok(true)
                }
                None => Ok(false),
            },
        };
        self.apply(&Change::Abandon(disk));
        outcome
    }

    fn update(&mut self, disk: DiskId, listing: Listing) {
        let Some(entry) = self.entries.get_mut(&disk).filter(|entry| entry.listing.as_of < listing.as_of)
        else {
            return;
        };
        (entry.listing, entry.summary.size) = (listing, listing.size);
        if listing.deleted {
            self.unlist(disk);
        }
    }

    fn unlist(&mut self, disk: DiskId) {
        if let Some(entry) = self.entries.get_mut(&disk).filter(|entry| entry.phase == Phase::Listed) {
            entry.phase = Phase::Hidden;
            self.names.remove(&entry.summary.name);
            self.removals.record(entry.ticket.unwrap_or_default(), &entry.summary.name);
        }
    }

    fn bury(&mut self, disk: DiskId) {
        self.unlist(disk);
        match self.entries.get_mut(&disk) {
            Some(entry) if entry.summary.parent.is_some() => entry.phase = Phase::Buried,
            _ => drop(self.entries.remove(&disk)),
        }
    }

    /// Moves on past any id that lost records may have handed out.
    pub fn skip_ids(&mut self) {
        let skipped = self.next..DiskId(self.next.0 + (256 << 24));
        self.next = skipped.end;
        self.in_doubt.push(skipped);
        // A lost record may have published any of these, so they mustn't be abandoned and freed.
        let reserved = self.entries.extract_if(.., |_, entry| entry.phase == Phase::Creating);
        self.in_doubt.extend(reserved.map(|(disk, _)| disk..DiskId(disk.0 + 1)));
    }

    pub fn name_of(&self, disk: DiskId) -> Option<&str> {
        self.entries.get(&disk).map(|entry| entry.summary.name.as_str())
    }

    pub fn chores(&self) -> impl Iterator<Item = Chore> {
        self.entries.iter().filter_map(|(&disk, entry)| match (entry.phase, &entry.summary.parent) {
            (Phase::Creating, _) => Some(Chore::Creating(disk)),
            (Phase::Buried, Some(parent)) => Some(Chore::Release { clone: disk, parent: DiskId(parent.id) }),
            _ => None,
        })
    }
}

#[cfg(test)]
mod tests {
    use kelpie_front::{CacheMode, Parent};
    use proptest::prelude::*;

    use super::*;

    fn reserve(name: &str, is_clone: bool) -> Change {
        let parent = is_clone.then(|| Parent { id: 257, disk: "image".into(), snapshot: "s".into() });
        let cache = CacheMode::Writethrough;
        Change::Reserve(DiskSummary { name: name.into(), id: 0, size: 512, cache, parent, created: 0 })
    }

    fn fate(shard: &mut Shard, disk: DiskId) -> Fate {
        let Answer::Fate(fate) = shard.answer(&Query::Fate(disk)) else { panic!("not a fate") };
        fate
    }

    fn change() -> impl Strategy<Value = Change> {
        let disk = || (1..7u64).prop_map(|number| DiskId(number * 256));
        let listing = |(as_of, deleted)| Listing { as_of: Position(as_of), size: 512, flat: false, deleted };
        prop_oneof![
            3 => ("[ab]", any::<bool>()).prop_map(|(name, is_clone)| reserve(&name, is_clone)),
            6 => (disk(), "[ab]", 1..4u64, 0..3u64)
                .prop_map(|(disk, name, ticket, seen)| Change::Publish { disk, name, ticket, seen }),
            1 => disk().prop_map(Change::Abandon),
            2 => (disk(), (1..5u64, any::<bool>()).prop_map(listing)).prop_map(|(d, l)| Change::Update(d, l)),
            1 => disk().prop_map(Change::Bury),
            1 => disk().prop_map(Change::Forget),
        ]
    }

    proptest! {
        #[test]
        fn only_its_own_log_ends_a_published_disk_and_the_dead_stay_dead(
            changes in prop::collection::vec(change(), 0..60)
        ) {
            let mut shard = Shard::new(LogId(0));
            let disks: Vec<_> = (1..7).map(|number| DiskId(number * 256)).collect();
            for mut change in changes {
                // A maker publishes the name that it reserved.
                if let Change::Publish { disk, name, .. } = &mut change
                    && let Some(entry) = shard.entries.get(disk)
                {
                    name.clone_from(&entry.summary.name);
                }
                let before: Vec<_> = disks.iter().map(|&disk| fate(&mut shard, disk)).collect();
                shard.apply(&change);
                for (&disk, before) in disks.iter().zip(before) {
                    let after = fate(&mut shard, disk);
                    match before {
                        Fate::Creating => {}
                        Fate::Alive if matches!(change, Change::Bury(buried) if buried == disk) => {
                            prop_assert_eq!(after, Fate::Dead)
                        }
                        Fate::Alive | Fate::Dead => prop_assert_eq!(after, before),
                    }
                }
                let listed = shard.entries.iter().filter(|(_, entry)| entry.phase == Phase::Listed);
                let mut listed: Vec<_> = listed.map(|(disk, entry)| (&entry.summary.name, disk)).collect();
                listed.sort();
                prop_assert_eq!(listed, shard.names.iter().collect::<Vec<_>>());
            }
        }
    }

    #[test]
    fn a_late_create_cannot_bring_a_deleted_name_back() {
        let mut shard = Shard::new(LogId(0));
        let (late, repeat) = (DiskId(256), DiskId(512));
        shard.apply(&reserve("a", false));
        shard.apply(&reserve("a", false));
        assert_eq!(shard.publish(repeat, "a", 2, 0), Ok(true));
        shard.apply(&Change::Bury(repeat));
        assert_eq!(shard.publish(late, "a", 1, 0), Err(Refusal::Superseded.into()));
        assert_eq!(fate(&mut shard, late), Fate::Dead);
    }

    #[test]
    fn a_create_that_took_effect_is_never_refused_nor_done_again() {
        let mut shard = Shard::new(LogId(0));
        let make_and_delete = |shard: &mut Shard, name, ticket, seen| {
            let disk = shard.next;
            shard.apply(&reserve(name, false));
            let outcome = shard.publish(disk, name, ticket, seen);
            let is_listed = shard.names.contains_key(name);
            shard.apply(&Change::Bury(disk));
            (outcome, is_listed)
        };
        assert_eq!(make_and_delete(&mut shard, "a", 1, 0), (Ok(true), true));
        assert_eq!(make_and_delete(&mut shard, "a", 1, 0), (Ok(true), false));
        for seen in 1..300 {
            assert_eq!(make_and_delete(&mut shard, "b", 1 + seen, seen), (Ok(true), true));
        }
        assert_eq!(make_and_delete(&mut shard, "a", 1, 0), (Err(Error::Unknown), false));
    }
}
