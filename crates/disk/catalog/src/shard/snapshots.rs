//! What a shard knows of its disks' snapshots: which disks are deleted but for those, and where a label may be found.
//! The same digest says which disks are protected, or in the trash.
//!
//! Labels are in each disk's own log, so they come and go with their snapshots. The shard has only their hashes, which
//! arrive with the disk's listing. Those may send a search to a disk in vain, and never keep it from one.

use std::collections::{BTreeMap, BTreeSet};

use kelpie_node_api::{DELETED_SUFFIX, Labels, STEM_LENGTH_MAX, Trash};
use kelpie_types::{DiskId, codec};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{Entry, Phase, Shard};
use crate::messages::{Change, NamingChange};

/// So many fit in a query, beside a listing.
const TERMS_MAX: usize = 256;

/// The hash of a label's key, or of its key and value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Term(u32);

impl Term {
    pub fn new(key: &str, value: Option<&str>) -> Self {
        Self(xxh3_64(&codec::encode(&(key, value))) as u32)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Terms {
    Only(BTreeSet<Term>),
    /// They were too many to keep, so every search asks the disk.
    Any,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotDigest {
    /// The disk has been deleted, and some of its snapshots haven't.
    are_all_that_is_left: bool,
    terms: Terms,
    /// For when the disk's own log can't be read.
    pub(super) is_protected: bool,
    pub(super) trash: Option<Trash>,
}

impl SnapshotDigest {
    /// All that format 11 has.
    pub(crate) const NONE: Self = Self {
        are_all_that_is_left: false,
        terms: Terms::Only(BTreeSet::new()),
        is_protected: false,
        trash: None,
    };

    pub fn new<'a>(are_all_that_is_left: bool, labels: impl Iterator<Item = &'a Labels>) -> Self {
        let terms =
            labels.flatten().flat_map(|(key, value)| [Term::new(key, None), Term::new(key, Some(value))]);
        let terms = BTreeSet::from_iter(terms);
        Self {
            are_all_that_is_left,
            terms: if terms.len() <= TERMS_MAX { Terms::Only(terms) } else { Terms::Any },
            ..Self::NONE
        }
    }

    pub fn with_lifecycle(self, is_protected: bool, trash: Option<Trash>) -> Self {
        Self { is_protected, trash, ..self }
    }

    fn stay(&self) -> Option<u64> {
        self.trash.as_ref().map(|trash| trash.id)
    }

    /// Whether the disk has been deleted since, and so is to give up its name.
    fn takes_name_after(&self, before: &Self) -> bool {
        let was_deleted = before.are_all_that_is_left || before.trash.is_some();
        (self.are_all_that_is_left && !was_deleted) || (self.trash.is_some() && self.stay() != before.stay())
    }

    fn may_have(&self, wanted: &[Term]) -> bool {
        match &self.terms {
            Terms::Only(terms) => wanted.iter().all(|term| terms.contains(term)),
            Terms::Any => true,
        }
    }
}

/// Of the listed disks that have any but [`SnapshotDigest::NONE`].
pub(super) type Digests = BTreeMap<DiskId, SnapshotDigest>;

impl Shard {
    pub(super) fn has_only_snapshots(&self, disk: DiskId) -> bool {
        self.newer.digests.get(&disk).is_some_and(|digest| digest.are_all_that_is_left)
    }

    /// What the log must get just before this change. If that takes a disk's name away, it is a labelling that changes
    /// nothing, and so only ends the tickets that were taken under the name.
    pub fn fence_before(&self, change: &Change, ticket: impl FnOnce() -> u64) -> Option<Change> {
        let &Change::UpdateWithSnapshots { disk, ref digest, .. } = change else { return None };
        let before = self.newer.digests.get(&disk).unwrap_or(const { &SnapshotDigest::NONE });
        (self.phase(disk) == Some(Phase::Listed) && digest.takes_name_after(before)).then(|| {
            let (ticket, seen) = (ticket(), self.naming.commands.count());
            Change::Naming(NamingChange::Label {
                disk,
                ticket,
                seen,
                labels: BTreeMap::new(),
                room: u64::MAX,
            })
        })
    }

    /// `room` is how large all the digests may be. A listing can't be refused, so past that it only gets vaguer.
    pub(super) fn note_snapshots(&mut self, disk: DiskId, digest: &SnapshotDigest, room: u64) {
        let before = self.newer.digests.remove(&disk).unwrap_or(SnapshotDigest::NONE);
        // A whole stay, and the rename that ended it, may have passed between two listings.
        let is_other_stay = digest.stay() != before.stay();
        if is_other_stay {
            self.newer.trash_times.forget(disk);
        }
        if self.phase(disk) != Some(Phase::Listed) || *digest == SnapshotDigest::NONE {
            return;
        }
        let fits = (codec::size(&self.newer.digests) + codec::size(digest)) as u64 <= room;
        let terms = if fits { digest.terms.clone() } else { Terms::Any };
        self.newer.digests.insert(disk, SnapshotDigest { terms, ..digest.clone() });
        if digest.takes_name_after(&before) {
            // It begins as it did, so that the same tokens reach it.
            let stem: String = self.entries[&disk].draft.name.chars().take(STEM_LENGTH_MAX).collect();
            self.give_made_up_name(disk, &format!("{stem}.{DELETED_SUFFIX}"));
        }
    }

    /// The listed disks that may have a snapshot with all of these.
    pub(super) fn may_have_snapshots(&self, terms: &[Term], only: Option<DiskId>) -> Vec<(String, DiskId)> {
        let may_have_them = |&(disk, entry): &(&DiskId, &Entry)| {
            let digest = self.newer.digests.get(disk).unwrap_or(const { &SnapshotDigest::NONE });
            only.is_none_or(|it| it == *disk) && (entry.unconfirmed_since.is_some() || digest.may_have(terms))
        };
        self.listed_entries()
            .filter(may_have_them)
            .map(|(&disk, entry)| (entry.draft.name.clone(), disk))
            .collect()
    }
}
