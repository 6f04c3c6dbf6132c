//! What one copy takes from another. It only ever gains: whatever it could serve before, it still can.
//!
//! A copy's floors and discarded blocks say what *its* writer had no more use for. That writer's last records may be
//! lost, and a salvaged disk then needs exactly those blocks. Say that the disk names version 10, block 7 was written
//! at 4, and B's copy has a lost record's block from 12 in its place. If A, which covers up to 10, merged that as
//! write-back does, the last good block would go. So A takes it only for the stretch that A lacks, (10, 12].
//!
//! A and B then have the same coverage, and only A serves version 10. For B to gain that, A gives it [`Evidence`].

use std::ops::Range;

use kelpie_types::{Block, Content, Coverage, Position};
use serde::{Deserialize, Serialize};

use super::Difference;
use super::Incoming;
use crate::entry::{self, Entry, Kind};
use crate::map::Map;
use crate::root;

/// Cuts another copy's blocks down to what a copy with this map and coverage lacks, so that a merge of the result
/// replaces nothing that it covers, and nothing that has bytes.
pub fn cut(map: &Map, coverage: &Coverage, blocks: Vec<Incoming>) -> Vec<Incoming> {
    let mut pieces = Vec::with_capacity(blocks.len());
    for Incoming { block, local_checksum } in blocks {
        let versions = map.versions(block.index);
        let mut holes = Coverage::span(block.floor, block.position).without(coverage);
        // What a fetch that was cut short has left isn't covered, and may have been served all the same.
        for mine in versions.iter().filter(|mine| mine.kind.has_page() && !coverage.contains(mine.position)) {
            holes = holes.without(&Coverage::span(just_before(mine.position), mine.position));
        }
        for &(floor, to) in holes.spans() {
            // It may have replaced a write in an earlier hole, and then an older one mustn't show instead. That
            // write's position is unknown, so a discarded block stands in for the whole hole.
            let content = if to == block.position { block.content.clone() } else { Content::Discarded };
            pieces.push(Incoming {
                block: Block { index: block.index, position: to, floor, content },
                local_checksum,
            });
        }
        let is_wanted = !holes.contains(block.position)
            && matches!(block.content, Content::Data(_))
            && entry::find(versions, (block.index, block.position))
                .is_some_and(|mine| mine.kind != Kind::Data);
        if is_wanted {
            pieces.push(Incoming {
                block: Block { floor: just_before(block.position), ..block },
                local_checksum,
            });
        }
    }
    pieces
}

/// A copy shows that nothing was written to this index in (`after`, `until`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Unwritten {
    index: u16,
    after: Position,
    until: Position,
    /// Whether it has the bytes of a write at `after`. Only then may the stretch be empty.
    has_write: bool,
}

/// All that a copy shows, but for its bytes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Evidence(Vec<Unwritten>);

impl Evidence {
    pub(crate) fn of(map: &Map, coverage: &Coverage, indices: Range<u16>) -> Self {
        let mut all = Vec::new();
        for index in indices {
            for &span in coverage.spans() {
                add_stretches(index, map.versions(index), span, &mut all);
            }
        }
        Self(all)
    }

    /// `later` must be about higher indices.
    pub(crate) fn append(&mut self, mut later: Self) {
        self.0.append(&mut later.0);
    }

    pub(crate) fn within(&self, indices: &Range<u16>) -> Self {
        Self(self.0.iter().filter(|it| indices.contains(&it.index)).copied().collect())
    }

    pub(crate) fn is_about(&self, index: u16) -> bool {
        self.0.binary_search_by_key(&index, |it| it.index).is_ok()
    }

    pub fn is_well_formed(&self) -> bool {
        let is_possible = |it: &Unwritten| {
            root::ALL.contains(&it.index) && Position::ZERO < it.after && it.after <= it.until
        };
        self.0.iter().all(is_possible)
            && self.0.is_sorted_by(|one, next| (one.index, one.until) < (next.index, next.after))
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// Splits it into pieces whose count is at most `most`.
    pub fn pieces(&self, most: usize) -> impl Iterator<Item = Self> {
        self.0.chunks(most).map(|piece| Self(piece.to_vec()))
    }

    /// Takes its stretches out of what the map's entries replace. It drops no entry that has a page, and adds none.
    pub(crate) fn apply(&self, map: &Map) -> Difference {
        let mut difference = Difference::default();
        for stretches in self.0.chunk_by(|one, next| one.index == next.index) {
            let before = map.versions(stretches[0].index);
            let mut after = before.to_vec();
            stretches.iter().for_each(|stretch| rule_out(&mut after, stretch));
            difference.add(before, &after);
            let dropped = before.iter().filter(|old| entry::find(&after, old.key()).is_none());
            difference.edits.extend(dropped.map(|old| old.removal()));
        }
        difference.edits.sort_by_key(Entry::key);
        difference
    }

    /// The index and position of each write that its copy has bytes for, in order.
    pub fn writes(&self) -> impl Iterator<Item = (u16, Position)> {
        self.0.iter().filter(|it| it.has_write).map(|it| (it.index, it.after))
    }

    /// Those of them whose bytes are lacking in a copy to which it has been applied. A write that is covered there, and
    /// has no entry, has been replaced since.
    pub(crate) fn lacking_in(&self, map: &Map, coverage: &Coverage) -> Vec<(u16, Position)> {
        let is_lacking = |&key: &(u16, Position)| match map.find(key) {
            Some(entry) => entry.kind != Kind::Data,
            None => !coverage.contains(key.1),
        };
        self.writes().filter(is_lacking).collect()
    }
}

/// Adds what one index's entries show of the covered span (`from`, `to`].
fn add_stretches(index: u16, versions: &[Entry], (from, to): (Position, Position), all: &mut Vec<Unwritten>) {
    let mut stretch = Unwritten { index, after: from, until: to, has_write: false };
    // No reader asks for a block from before its first write.
    let is_of_use = |it: &Unwritten| Position::ZERO < it.after && (it.after < it.until || it.has_write);
    for entry in &versions[versions.partition_point(|entry| entry.position < from)..] {
        if entry.position > from {
            stretch.until = entry.floor.clamp(stretch.after, to);
            if entry.position > to {
                break;
            }
            all.extend(Some(stretch).filter(is_of_use));
        }
        stretch = Unwritten { index, after: entry.position, until: to, has_write: entry.kind.has_page() };
    }
    all.extend(Some(stretch).filter(is_of_use));
}

/// Every write that an entry stood for still has one that does.
fn rule_out(versions: &mut Vec<Entry>, &Unwritten { after, until, .. }: &Unwritten) {
    // Nothing was written there, so an entry without bytes in the stretch is only a stand-in.
    let is_stand_in = |it: &Entry| !it.kind.has_page() && after < it.position && it.position <= until;
    let reaches_below = |it: &Entry| it.floor < after && (until < it.position || is_stand_in(it));
    if let Some(at) = versions.iter().position(reaches_below) {
        // Discarded, so that nothing older gets past it until some copy brings the write that it stands in for.
        let stand_in = Entry { position: after, ..versions[at].emptied(Kind::Discarded) };
        versions[at].floor = after;
        versions.insert(at, stand_in);
    }
    versions.retain(|it| !is_stand_in(it));
    for entry in versions.iter_mut().filter(|it| (after..until).contains(&it.floor)) {
        entry.floor = until.min(just_before(entry.position));
    }
}

fn just_before(position: Position) -> Position {
    Position(position.0 - 1)
}
