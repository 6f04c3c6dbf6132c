//! Which disk ids a shard has handed out.
//!
//! A counter would hand the same ids out again after a restore, and a new disk would then find another customer's
//! objects under its id. So whenever the shard's log may have gone back, the shard counts on from a random id. It
//! knows nothing of the ids that other histories drew, and so never calls one of them dead.

use std::ops::Range;

use kelpie_types::{DiskId, LogId};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use crate::client::shard_of_disk;
use crate::messages::Fate;

/// The step from one of a shard's ids to its next, so that the remainder of an id names its shard.
pub(crate) const ID_STRIDE: u64 = DiskId::FIRST.0;
/// Ids are drawn below this, so that JSON's numbers hold them exactly. Two histories that each make 10,000 disks in
/// a shard then share an id once in a billion times.
const DRAWN_BELOW: u64 = (1 << f64::MANTISSA_DIGITS) - (1 << 40);
const IDS_END: u64 = u64::MAX / 2;
/// More ids than a shard hands out while a survey looks for logs.
const UPCOMING: u64 = 1 << 16;
/// How many ids a salvage of format 9 skipped, for each of its rank.
const SKIPPED_BY_FORMAT_9: u64 = 1 << 24;

/// Whether a disk is in one shard's range of ids. The other shards' ids lie between its own.
pub fn is_among(disk: DiskId, ids: &Range<DiskId>) -> bool {
    ids.contains(&disk) && shard_of_disk(disk) == shard_of_disk(ids.start)
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub(super) struct Ids {
    /// The id to hand out next.
    next: DiskId,
    /// By [`ordinal`]. One of these that has no entry is dead, so tombstones take no space.
    issued: RangeSet<u64>,
    /// Those that lost records may have handed out. Nothing is freed on their account.
    in_doubt: RangeSet<u64>,
}

#[derive(Serialize, Deserialize)]
struct Stored(DiskId, Vec<Range<u64>>, Vec<Range<u64>>);

impl From<Ids> for Stored {
    fn from(ids: Ids) -> Self {
        Self(ids.next, Vec::from_iter(ids.issued), Vec::from_iter(ids.in_doubt))
    }
}

impl From<Stored> for Ids {
    fn from(Stored(next, issued, in_doubt): Stored) -> Self {
        let set = |ranges: Vec<Range<u64>>| ranges.into_iter().filter(|range| !range.is_empty()).collect();
        Self { next, issued: set(issued), in_doubt: set(in_doubt) }
    }
}

/// An id's place among those of its shard.
fn ordinal(disk: DiskId) -> u64 {
    disk.0 / ID_STRIDE
}

fn only(disk: DiskId) -> Range<u64> {
    ordinal(disk)..ordinal(disk) + 1
}

impl Ids {
    pub fn new(log: LogId) -> Self {
        Self { next: DiskId(DiskId::FIRST.0 + log.0), issued: RangeSet::new(), in_doubt: RangeSet::new() }
    }

    /// Format 9 counted from the first id, and listed only those in doubt.
    pub fn of_format_9(next: DiskId, in_doubt: &[Range<DiskId>]) -> Self {
        let ordinals = |ids: &Range<DiskId>| ordinal(ids.start)..ordinal(ids.end).max(only(ids.start).end);
        let below_next = 1..ordinal(next);
        let mut ids = Self::from(Stored(next, vec![below_next], in_doubt.iter().map(ordinals).collect()));
        ids.in_doubt.iter().for_each(|range| ids.issued.remove(range.clone()));
        ids
    }

    fn id(&self, ordinal: u64) -> DiskId {
        DiskId(ordinal * ID_STRIDE + shard_of_disk(self.next).0)
    }

    pub fn is_possible(&self, log: LogId) -> bool {
        let is_in_bounds = |range: &Range<u64>| range.start > 0 && range.end <= IDS_END / ID_STRIDE;
        shard_of_disk(self.next) == log
            && (DiskId::FIRST.0..IDS_END / 2).contains(&self.next.0)
            && self.issued.iter().chain(self.in_doubt.iter()).all(is_in_bounds)
            && !self.in_doubt.iter().any(|range| self.issued.overlaps(range))
    }

    /// Of an id that has no entry.
    pub fn fate(&self, disk: DiskId) -> Fate {
        if shard_of_disk(disk) != shard_of_disk(self.next) {
            Fate::Unissued
        } else if self.issued.contains(&ordinal(disk)) {
            Fate::Dead
        } else if self.in_doubt.contains(&ordinal(disk)) {
            Fate::Creating
        } else {
            Fate::Unissued
        }
    }

    /// Whether the id is this shard's, and one that only a history which the shard has forgotten can have handed out.
    pub fn is_unaccounted_for(&self, disk: DiskId) -> bool {
        let is_mine = shard_of_disk(disk) == shard_of_disk(self.next);
        is_mine && (1..IDS_END / ID_STRIDE).contains(&ordinal(disk)) && self.fate(disk) != Fate::Dead
    }

    pub fn hand_out(&mut self) -> DiskId {
        let disk = self.issued.get(&ordinal(self.next)).map_or(self.next, |taken| self.id(taken.end));
        self.account_for(disk);
        self.next = DiskId(disk.0 + ID_STRIDE);
        disk
    }

    /// From now on the id is dead unless it has an entry.
    pub fn account_for(&mut self, disk: DiskId) {
        self.in_doubt.remove(only(disk));
        self.issued.insert(only(disk));
    }

    pub fn doubt(&mut self, disk: DiskId) {
        self.issued.remove(only(disk));
        self.in_doubt.insert(only(disk));
    }

    pub fn count_on_from(&mut self, random: u64) {
        self.next = self.id(1 + random % (DRAWN_BELOW / ID_STRIDE));
    }

    /// Lost records may have drawn any prefix.
    pub fn doubt_all_others(&mut self) {
        self.in_doubt = self.issued.gaps(&(1..IDS_END / ID_STRIDE)).collect();
    }

    /// Replays a salvage of format 9, after which its log's later records handed out the ids that follow.
    pub fn skip_as_format_9(&mut self, rank: u16) {
        let skipped = ordinal(self.next)..ordinal(self.next) + SKIPPED_BY_FORMAT_9 * u64::from(rank.max(1));
        self.next = self.id(skipped.end);
        let unissued = Vec::from_iter(self.issued.gaps(&skipped));
        self.in_doubt.extend(unissued);
    }

    /// Where to look for disks that have lost their names. Those that are being made just now aren't among them.
    pub fn in_doubt(&self) -> Vec<Range<DiskId>> {
        let mut in_doubt = self.in_doubt.clone();
        in_doubt.remove(ordinal(self.next)..ordinal(self.next) + UPCOMING);
        in_doubt.into_iter().map(|range| self.id(range.start)..self.id(range.end)).collect()
    }
}
