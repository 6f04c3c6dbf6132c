//! Merge, read and retain as `docs/objects.md` defines them: pure functions of a block map.
//!
//! After any merge, the stretches `(floor, position]` of one index's entries don't overlap.

use std::cmp::Reverse;

use bytes::Bytes;
use kelpie_types::{Block, Content, Pin, Position};

use crate::ReadError;
use crate::map::{self, Entry, Kind};

/// Marks the `page` of an entry whose bytes have no page yet. The other bits say which block it is.
pub const INCOMING: u64 = 1 << 63;

/// The difference between a map and what is to become of it.
#[derive(Default)]
pub struct Difference {
    /// Sorted by index and position.
    pub edits: Vec<Entry>,
    /// The pages that the map will no longer name.
    pub freed: Vec<u64>,
}

impl Difference {
    fn add(&mut self, before: &[Entry], after: &[Entry]) {
        let first = self.edits.len();
        for old in before {
            let new = map::find(after, old.key());
            if new.is_none() {
                self.edits.push(old.emptied(Kind::Dropped));
            }
            if old.kind.has_page() && new.is_none_or(|new| !new.kind.has_page() || new.page != old.page) {
                self.freed.push(old.page);
            }
        }
        self.edits.extend(after.iter().filter(|&new| map::find(before, new.key()) != Some(new)));
        self.edits[first..].sort_by_key(Entry::key);
    }

    /// How many of the blocks of `map` that have data will have none.
    pub fn count_emptied(&self, map: &[Entry]) -> u64 {
        let had_data = |edit: &&Entry| map::find(map, edit.key()).is_some_and(|old| old.kind == Kind::Data);
        self.edits.iter().filter(|edit| !edit.kind.has_page()).filter(had_data).count() as u64
    }

    /// Whether `map` will have a damaged block, given whether it has one now.
    pub fn leaves_damage(&self, map: &[Entry], damaged: bool) -> bool {
        let stays = |old: &Entry| old.kind.needs_repair() && map::find(&self.edits, old.key()).is_none();
        self.edits.iter().any(|edit| edit.kind.needs_repair()) || (damaged && map.iter().any(stays))
    }
}

/// Bytes that need a page.
pub struct Arrival {
    pub bytes: Bytes,
    /// A guess at how long they will live: the logarithm of the age of what they replace.
    pub lifetime: u32,
}

/// Merges `blocks`, which are sorted by index. Edits that bring data name their place in `arrivals`.
pub fn merge(
    map: &[Entry],
    blocks: &[Block],
    staged: impl Fn(&Block) -> Option<Entry>,
    arrivals: &mut Vec<Arrival>,
) -> Difference {
    let mut previous = None;
    let (mut difference, mut versions) = (Difference::default(), Vec::new());
    for group in blocks.chunk_by(|a, b| a.index == b.index) {
        let before = &map[map::range_of(map, group[0].index)];
        versions.clear();
        versions.extend_from_slice(before);
        versions.extend(group.iter().zip(0..).map(|(block, nth)| entry_for(block, nth, &staged)));
        drop_replaced(&mut versions);
        for entry in versions.iter_mut().filter(|entry| entry.page & INCOMING != 0) {
            if let Content::Data(data) = &group[(entry.page & !INCOMING) as usize].content {
                let replaced =
                    before.iter().find(|old| entry.floor < old.position && old.position < entry.position);
                let lifetime = match previous {
                    // Neighbours that are written together stay together, to be read together.
                    Some((index, lifetime)) if index + 1 == entry.index => lifetime,
                    _ => replaced.map_or(u32::MAX, |old| (entry.position.0 - old.position.0).ilog2()),
                };
                previous = Some((entry.index, lifetime));
                entry.page = INCOMING | arrivals.len() as u64;
                arrivals.push(Arrival { bytes: data.bytes.clone(), lifetime });
            }
        }
        difference.add(before, &versions);
    }
    difference
}

/// The entry for the `nth` of the blocks that have come for one index.
fn entry_for(block: &Block, nth: u64, staged: impl Fn(&Block) -> Option<Entry>) -> Entry {
    let (kind, page, checksum, local_checksum) = match &block.content {
        Content::Data(data) => (Kind::Data, INCOMING | nth, data.checksum, map::local_checksum(&data.bytes)),
        Content::Discarded => (Kind::Discarded, 0, 0, 0),
        Content::Damaged => (Kind::Damaged, 0, 0, 0),
        Content::Staged { checksum, .. } => {
            let source = staged(block).expect("its source was found");
            (Kind::Data, source.page, *checksum, source.local_checksum)
        }
    };
    let Block { index, position, floor, .. } = *block;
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

/// The entry that a whole copy serves a read of `index` at `version` from. It may be damaged.
pub fn visible(map: &[Entry], index: u16, version: Position) -> Result<Entry, ReadError> {
    let versions = &map[map::range_of(map, index)];
    let (earlier, later) = versions.split_at(versions.partition_point(|entry| entry.position <= version));
    let replaced = later.first().is_some_and(|next| next.floor < version);
    earlier.last().copied().filter(|entry| !replaced && entry.kind != Kind::Discarded).ok_or(ReadError::Gone)
}

/// Whether a copy that has missed nothing after `since`, up to `version`, knows what became of `index` by then.
/// It does if it has a write from that stretch, or one that has replaced the write of that time.
pub fn knows(map: &[Entry], index: u16, since: Position, version: Position) -> bool {
    let settles_it = |entry: &Entry| entry.position >= since && entry.floor < version;
    since == Position::ZERO || map[map::range_of(map, index)].iter().any(settles_it)
}

/// Like [`visible`], for a copy that may have missed writes up to `since`. An older block than that may have
/// been overwritten unseen, and a refusal must send the reader on to a copy that knows more.
pub fn served(map: &[Entry], index: u16, since: Position, version: Position) -> Result<Entry, ReadError> {
    match visible(map, index, version) {
        outcome if since == Position::ZERO => outcome,
        Ok(entry) if entry.position >= since => Ok(entry),
        _ => Err(ReadError::Behind),
    }
}

/// The entry for the write at `position`, or for the one that replaces it.
pub fn standing_for(map: &[Entry], index: u16, position: Position) -> Option<Entry> {
    let at = map.partition_point(|entry| entry.key() < (index, position));
    map.get(at).copied().filter(|entry| entry.index == index && entry.floor < position)
}

/// Discards what no pin sees in (`after`, `as_of`], and folds discarded blocks into their successors.
pub fn retain(
    map: &[Entry],
    version: Position,
    after: Position,
    as_of: Position,
    pins: &[Pin],
) -> Difference {
    let mut pins: Vec<&Pin> = pins.iter().collect();
    pins.sort_by_key(|pin| pin.version);
    let (mut difference, mut kept) = (Difference::default(), Vec::<Entry>::new());
    for before in map.chunk_by(|a, b| a.index == b.index) {
        kept.clear();
        for (at, &(mut entry)) in before.iter().enumerate() {
            let seen = pins[pins.partition_point(|pin| pin.version < entry.position)..]
                .iter()
                .take_while(|pin| before.get(at + 1).is_none_or(|next| pin.version < next.position))
                .any(|pin| pin.blocks.contains(entry.index));
            if after < entry.position && entry.position <= as_of && !seen {
                entry = entry.emptied(Kind::Discarded);
            }
            if let Some(folded) =
                kept.pop_if(|last| last.kind == Kind::Discarded && entry.position <= version)
            {
                entry.floor = folded.floor;
            }
            kept.push(entry);
        }
        if before != kept {
            difference.add(before, &kept);
        }
    }
    difference
}

/// Gives each of `read` its kind, suspect or data, if the map still has it in the same page.
pub fn judge(map: &[Entry], read: &[Entry]) -> Difference {
    let changed = |read: &Entry| {
        let now = map::find(map, read.key()).filter(|now| now.kind.has_page() && now.page == read.page)?;
        (now.kind != read.kind).then_some(Entry { kind: read.kind, ..*now })
    };
    let mut edits: Vec<Entry> = read.iter().filter_map(changed).collect();
    edits.sort_by_key(Entry::key);
    edits.dedup();
    Difference { edits, freed: Vec::new() }
}

pub fn count_data(map: &[Entry]) -> u64 {
    map.iter().filter(|entry| entry.kind == Kind::Data).count() as u64
}
