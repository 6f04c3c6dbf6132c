//! Merge, read and retain as `docs/internals/objects.md` defines them: pure functions of a block map.
//!
//! After any merge, the stretches `(floor, position]` of one index's entries don't overlap. A slice called
//! `versions` holds the entries of one index, oldest first.

pub mod fill;
pub mod one_block;

use std::cmp::Reverse;
use std::ops::{Deref, Range};
use std::rc::Rc;

use bytes::Bytes;
use kelpie_types::{Block, Content, Pin, Position};

use crate::ReadError;
use crate::breath::Breath;
use crate::entry::{self, Entry, Kind};
use crate::map::Map;

/// Marks the `page` of an entry whose bytes have no page yet. The other bits say which block it is.
pub const INCOMING: u64 = 1 << 63;

/// A block that is to be merged.
pub struct Incoming {
    pub block: Block,
    /// Of its bytes, if it brings any.
    pub local_checksum: u32,
}

impl Incoming {
    pub fn local_checksum_of(block: &Block) -> u32 {
        if let Content::Data(data) = &block.content { entry::local_checksum(&data.bytes) } else { 0 }
    }
}

impl Deref for Incoming {
    type Target = Block;

    fn deref(&self) -> &Block {
        &self.block
    }
}

/// The difference between a map and what is to become of it. Both lists are sorted by index and position.
#[derive(Default)]
pub struct Difference {
    pub edits: Vec<Entry>,
    /// The entries that the edits change or replace.
    pub outdated: Vec<Entry>,
}

impl Difference {
    pub fn add(&mut self, before: &[Entry], after: &[Entry]) {
        self.outdated.extend(before.iter().filter(|&old| entry::find(after, old.key()) != Some(old)));
        self.edits.extend(after.iter().filter(|&new| entry::find(before, new.key()) != Some(new)));
    }

    /// The entries whose pages they will no longer have.
    pub fn unpaged(&self) -> impl Iterator<Item = &Entry> {
        let mut edits = self.edits.iter().peekable();
        self.outdated.iter().filter(move |old| {
            while edits.next_if(|edit| edit.key() < old.key()).is_some() {}
            let successor = edits.peek().filter(|edit| edit.key() == old.key() && edit.kind.has_page());
            old.kind.has_page() && successor.is_none_or(|edit| edit.page != old.page)
        })
    }

    /// How many blocks that have data will have none.
    pub fn count_emptied(&self) -> u64 {
        self.unpaged().filter(|old| old.kind == Kind::Data).count() as u64
    }

    /// Whether the copy will have a damaged block. If it has one now, `map` must be the whole of it.
    pub fn leaves_damage(&self, map: &Map, damaged: bool) -> bool {
        let stays = |old: &Entry| old.kind.needs_repair() && entry::find(&self.outdated, old.key()).is_none();
        self.edits.iter().any(|edit| edit.kind.needs_repair()) || (damaged && map.entries().any(stays))
    }
}

/// Merges `blocks`, which are sorted by index. Edits that bring data name their place in `arrivals`.
///
/// If they `revive`, as another copy's do, their bytes win over a discarded block with the same position.
pub fn merge(
    map: &Map,
    blocks: &[Incoming],
    revive: bool,
    staged: impl Fn(&Block) -> Option<Entry>,
    arrivals: &mut Vec<Bytes>,
) -> Difference {
    let (mut difference, mut versions) = (Difference::default(), Vec::new());
    difference.edits.reserve(blocks.len());
    for group in blocks.chunk_by(|a, b| a.index == b.index) {
        // What lies below every floor stays as it is, however many snapshots that is.
        let lowest_floor = group.iter().map(|block| block.floor).min().expect("no group is empty");
        let before = map.versions(group[0].index);
        let before = &before[before.partition_point(|old| old.position <= lowest_floor)..];
        // Nearly always one block replaces one or none, and nothing needs sorting or comparing.
        if let ([block], [] | [_]) = (group, before)
            && before.iter().all(|old| old.position < block.position)
        {
            let mut entry = entry_for(block, 0, &staged);
            entry.floor = before.iter().fold(entry.floor, |floor, old| floor.min(old.floor));
            note_arrival(&mut entry, group, arrivals);
            difference.outdated.extend_from_slice(before);
            difference.edits.push(entry);
            continue;
        }
        versions.clear();
        versions.extend_from_slice(before);
        for block in group.iter().filter(|block| revive && matches!(block.content, Content::Data(_))) {
            if let Ok(at) = versions.binary_search_by_key(&block.position, |old| old.position)
                && versions[at].kind == Kind::Discarded
            {
                versions[at].kind = Kind::Damaged;
            }
        }
        versions.extend(group.iter().zip(0..).map(|(block, nth)| entry_for(block, nth, &staged)));
        drop_replaced(&mut versions);
        versions.iter_mut().for_each(|entry| note_arrival(entry, group, arrivals));
        difference.add(before, &versions);
    }
    difference
}

/// Has an entry that brings the bytes of one of `group` name their place in `arrivals`.
fn note_arrival(entry: &mut Entry, group: &[Incoming], arrivals: &mut Vec<Bytes>) {
    if entry.page & INCOMING != 0
        && let Content::Data(data) = &group[(entry.page & !INCOMING) as usize].content
    {
        entry.page = INCOMING | arrivals.len() as u64;
        arrivals.push(data.bytes.clone());
    }
}

/// The entry for the `nth` of the blocks that have come for one index.
fn entry_for(block: &Incoming, nth: u64, staged: impl Fn(&Block) -> Option<Entry>) -> Entry {
    let (kind, page, checksum, local_checksum) = match &block.content {
        Content::Data(data) => (Kind::Data, INCOMING | nth, data.checksum, block.local_checksum),
        Content::Discarded => (Kind::Discarded, 0, 0, 0),
        Content::Damaged => (Kind::Damaged, 0, 0, 0),
        Content::Staged { checksum, .. } => {
            let source = staged(block).expect("its source was found");
            (Kind::Data, source.page, *checksum, source.local_checksum)
        }
    };
    let Block { index, position, floor, .. } = block.block;
    Entry { index, position, floor, kind, page, checksum, local_checksum }
}

/// Leaves, in order, those of one index's entries that no other replaces.
fn drop_replaced(versions: &mut Vec<Entry>) {
    // The sort is stable, so on a tie the bytes that are already on the drive win.
    versions.sort_by_key(|entry| Reverse((entry.position, entry.kind)));
    versions.dedup_by(|older, newer| {
        let replaced = older.position > newer.floor;
        if replaced {
            // It inherits what the older one replaced, or the order of merges would matter.
            newer.floor = newer.floor.min(older.floor);
        }
        replaced
    });
    versions.reverse();
}

/// The entry that a whole copy serves a read at `version` from. It may be damaged.
pub fn visible(versions: &[Entry], version: Position) -> Result<Entry, ReadError> {
    let (earlier, later) = versions.split_at(versions.partition_point(|entry| entry.position <= version));
    let replaced = later.first().is_some_and(|next| next.floor < version);
    earlier.last().copied().filter(|entry| !replaced && entry.kind != Kind::Discarded).ok_or(ReadError::Gone)
}

/// Whether a copy that has missed nothing after `since`, up to `version`, knows what became of a block by then.
/// It does if it has a write from that stretch, or one that has replaced the write of that time.
pub fn knows(versions: &[Entry], since: Position, version: Position) -> bool {
    since == Position::ZERO || versions.iter().any(|entry| entry.position >= since && entry.floor < version)
}

/// Like [`visible`], for a copy that may have missed writes up to `since`. An older block than that may have
/// been overwritten unseen, and a refusal must send the reader on to a copy that knows more.
pub fn served(versions: &[Entry], since: Position, version: Position) -> Result<Entry, ReadError> {
    match visible(versions, version) {
        outcome if since == Position::ZERO => outcome,
        Ok(entry) if entry.position >= since => Ok(entry),
        _ => Err(ReadError::Behind),
    }
}

/// The entry for the write at `position`, or for the one that replaces it.
pub fn standing_for(versions: &[Entry], position: Position) -> Option<Entry> {
    let at = versions.partition_point(|entry| entry.position < position);
    versions.get(at).copied().filter(|entry| entry.floor < position)
}

/// A proof of what snapshots no longer need.
pub struct Retain {
    after: Position,
    as_of: Position,
    /// Sorted by version.
    pins: Rc<[Pin]>,
    /// It leaves the other blocks alone.
    pub indices: Range<u16>,
}

impl Retain {
    pub fn new(after: Position, as_of: Position, pins: &[Pin]) -> Self {
        let mut pins = pins.to_vec();
        pins.sort_by_key(|pin| pin.version);
        Self { after, as_of, pins: pins.into(), indices: crate::root::ALL }
    }

    pub fn within(&self, indices: Range<u16>) -> Self {
        Self { pins: self.pins.clone(), indices, ..*self }
    }

    /// Discards what no pin sees in (`after`, `as_of`], and folds discarded blocks into their successors.
    /// `version` is the copy's.
    pub async fn apply(&self, map: &Map, version: Position, breath: &mut Breath) -> Difference {
        let mut difference = Difference::default();
        for leaf in map.leaves() {
            self.apply_to_leaf(leaf, version, &mut difference);
            breath.spend(30 * leaf.len()).await;
        }
        difference
    }

    fn apply_to_leaf(&self, leaf: &[Entry], version: Position, difference: &mut Difference) {
        let mut kept = Vec::<Entry>::new();
        let by_index = leaf.chunk_by(|a, b| a.index == b.index);
        for before in by_index.filter(|versions| self.indices.contains(&versions[0].index)) {
            kept.clear();
            let mut sight = Sight { versions: before, pins: &self.pins, next: 0 };
            for (at, &(mut entry)) in before.iter().enumerate() {
                // One that a pin sees stands in for a write that another copy may yet bring back. Its successor's floor
                // is then all that shows that nothing was written in between.
                let may_fold = |last: &mut Entry| {
                    last.kind == Kind::Discarded && entry.position <= version && !sight.sees(at - 1)
                };
                if let Some(folded) = kept.pop_if(may_fold) {
                    entry.floor = folded.floor;
                }
                let is_judged = self.after < entry.position && entry.position <= self.as_of;
                if is_judged && !sight.sees(at) {
                    entry = entry.emptied(Kind::Discarded);
                }
                kept.push(entry);
            }
            if before != kept {
                difference.add(before, &kept);
            }
        }
    }
}

/// Which of one index's entries a pin sees. It must be asked about them oldest first, since it never looks back:
/// every snapshot may have left a discarded entry and a pin, and to pass those anew for each would stall the store.
struct Sight<'a> {
    versions: &'a [Entry],
    /// Less those that are too old for the last entry asked about, or have been found not to pin this index.
    pins: &'a [Pin],
    /// Where the first entry after that one is that isn't discarded.
    next: usize,
}

impl Sight<'_> {
    /// A pin sees through discarded blocks, since another copy may yet show that those stand in for nothing.
    fn sees(&mut self, at: usize) -> bool {
        let entry = &self.versions[at];
        self.next = self.next.max(at + 1);
        self.next += self.versions[self.next..].iter().take_while(|it| it.kind == Kind::Discarded).count();
        let next = self.versions.get(self.next);
        let is_before_next = |pin: &Pin| next.is_none_or(|next| pin.version < next.position);
        let is_blind = |pin: &&Pin| is_before_next(pin) && !pin.blocks.contains(entry.index);
        self.pins = &self.pins[self.pins.partition_point(|pin| pin.version < entry.position)..];
        self.pins = &self.pins[self.pins.iter().take_while(is_blind).count()..];
        self.pins.first().is_some_and(is_before_next)
    }
}

/// Gives each of `read` its kind, suspect or data, if the map still has it in the same page.
pub fn judge(map: &Map, read: &[Entry]) -> Difference {
    let mut difference = Difference::default();
    for read in read {
        let now = map.find(read.key()).filter(|now| now.kind.has_page() && now.page == read.page);
        if let Some(&now) = now.filter(|now| now.kind != read.kind) {
            difference.add(&[now], &[Entry { kind: read.kind, ..now }]);
        }
    }
    difference
}

#[cfg(test)]
mod tests;
