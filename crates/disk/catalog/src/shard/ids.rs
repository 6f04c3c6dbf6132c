//! Which disk ids a shard has handed out.
//!
//! A counter would hand the same ids out again after a restore, and a new disk would then find another customer's
//! objects under its id. So whenever the shard's log may have gone back, the shard counts on from a random id. It
//! knows nothing of the ids that other histories drew, and so never calls one of them dead.
//!
//! Each layout's ids are accounted for apart, since two that differ only in their layout are two disks.

use std::ops::Range;

use kelpie_types::{DiskId, DiskLayout, LogId};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use crate::SHARDS;
use crate::client::shard_of_disk;
use crate::messages::Fate;

/// The step from one of a shard's ids to its next, so that the remainder of an id names its shard and its layout.
pub(super) const ID_STRIDE: u64 = DiskId::FIRST.0;
/// Ids are drawn below this, so that JSON's numbers hold them exactly. Two histories that each make 10,000 disks in
/// a shard then share an id once in a billion times.
const DRAWN_BELOW: u64 = (1 << f64::MANTISSA_DIGITS) - (1 << 40);
const IDS_END: u64 = u64::MAX / 2;
/// The counts that an id may have, above its lowest byte.
const COUNTS: Range<u64> = 1..IDS_END / ID_STRIDE;
const COUNT_BITS: u32 = u64::BITS - ID_STRIDE.ilog2();
/// More ids than a shard hands out while a survey looks for logs.
const UPCOMING: u64 = 1 << 16;
/// How many ids a salvage of format 9 skipped, for each of its rank.
const SKIPPED_BY_FORMAT_9: u64 = 1 << 24;

/// Whether a disk is in one shard's range of ids. Those of other shards and layouts lie between its own.
pub fn is_among(disk: DiskId, ids: &Range<DiskId>) -> bool {
    ids.contains(&disk) && disk.0 % ID_STRIDE == ids.start.0 % ID_STRIDE
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub(super) struct Ids {
    /// The id to hand out next, but for its layout.
    next: DiskId,
    /// By [`ordinal`]. One of these that has no entry is dead, so tombstones take no space.
    issued: RangeSet<u64>,
    /// Those that lost records may have handed out. Nothing is freed on their account. See [`Self::all_in_doubt`].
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

/// An id's place among those of its shard: bits 4 to 7, and below them its count. For the ids of format 11 that is
/// just the count, so a shard that has no others is stored as it was.
fn ordinal(disk: DiskId) -> u64 {
    (disk.0 % ID_STRIDE / SHARDS) << COUNT_BITS | (disk.0 / ID_STRIDE)
}

/// The ordinals of the ids that have these counts in a layout.
fn ordinals_in(layout: DiskLayout, counts: Range<u64>) -> Range<u64> {
    let first = ordinal(DiskId(layout.id_bits()));
    first + counts.start..first + counts.end
}

fn are_possible(ordinals: &Range<u64>) -> bool {
    let within = |all: Range<u64>| all.start <= ordinals.start && ordinals.end <= all.end;
    DiskLayout::ALL.into_iter().any(|layout| within(ordinals_in(layout, COUNTS)))
}

fn only(disk: DiskId) -> Range<u64> {
    ordinal(disk)..ordinal(disk).saturating_add(1)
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
        let (layout, count) = (ordinal >> COUNT_BITS, ordinal % (1 << COUNT_BITS));
        DiskId(count * ID_STRIDE + layout * SHARDS + shard_of_disk(self.next).0)
    }

    pub fn is_possible(&self, log: LogId) -> bool {
        self.next.0 % ID_STRIDE == log.0
            && (DiskId::FIRST.0..IDS_END / 2).contains(&self.next.0)
            && self.issued.iter().chain(self.in_doubt.iter()).all(are_possible)
            && !self.in_doubt.iter().any(|range| self.issued.overlaps(range))
    }

    /// Of an id that has no entry.
    pub fn fate(&self, disk: DiskId) -> Fate {
        if shard_of_disk(disk) != shard_of_disk(self.next) {
            Fate::Unissued
        } else if self.issued.contains(&ordinal(disk)) {
            Fate::Dead
        } else if self.in_doubt.contains(&ordinal(disk))
            || (self.doubts_all_others() && are_possible(&only(disk)))
        {
            Fate::Creating
        } else {
            Fate::Unissued
        }
    }

    /// Whether the id is this shard's, and one that only a history which the shard has forgotten can have handed out.
    pub fn is_unaccounted_for(&self, disk: DiskId) -> bool {
        let is_mine = shard_of_disk(disk) == shard_of_disk(self.next);
        is_mine && are_possible(&only(disk)) && self.fate(disk) != Fate::Dead
    }

    pub fn hand_out(&mut self, layout: DiskLayout) -> DiskId {
        let next = DiskId(self.next.0 + layout.id_bits());
        let disk = self.issued.get(&ordinal(next)).map_or(next, |taken| self.id(taken.end));
        self.account_for(disk);
        self.next = self.id(disk.0 / ID_STRIDE + 1);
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
        self.in_doubt = self.issued.gaps(&COUNTS).collect();
    }

    /// Only [`Self::doubt_all_others`] reaches the last count, which is far above any that is drawn.
    fn doubts_all_others(&self) -> bool {
        self.in_doubt.contains(&(COUNTS.end - 1))
    }

    /// A salvage lists only the scattered ids, since 0.3.0 must be able to read its result. But the lost records may
    /// be all that there was of another layout, so its unissued ids are in doubt too.
    fn all_in_doubt(&self) -> RangeSet<u64> {
        let mut all = self.in_doubt.clone();
        if self.doubts_all_others() {
            for layout in DiskLayout::ALL {
                all.extend(self.issued.gaps(&ordinals_in(layout, COUNTS)));
            }
        }
        all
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
        let (mut in_doubt, next) = (self.all_in_doubt(), ordinal(self.next));
        for layout in DiskLayout::ALL {
            in_doubt.remove(ordinals_in(layout, next..next + UPCOMING));
        }
        in_doubt.into_iter().map(|range| self.id(range.start)..self.id(range.end)).collect()
    }
}
