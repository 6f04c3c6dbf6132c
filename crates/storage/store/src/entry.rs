//! The entries of a block map, edits to them, and their encoding.
//!
//! Entries are sorted by index and position. An edit is an entry too: it takes the place of those with its
//! index in its span (floor, position]. One whose span is empty is a **removal**: it takes out the entry at its position.
//! Encoded lists of edits can be laid end to end.

use std::ops::Range;

use bytes::Bytes;
use kelpie_types::{BLOCK_SIZE, BlockData, ObjectId, Position};

use crate::pages::PAGES_MAX;
use crate::varint;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Kind {
    // Of two blocks with the same index and position, the later kind here wins.
    /// It arrived without its bytes.
    Damaged,
    /// Its page has failed a read. It keeps the page until good bytes arrive, since that may yet read well.
    Suspect,
    Data,
    Discarded,
}

const KINDS: [Kind; 4] = [Kind::Damaged, Kind::Suspect, Kind::Data, Kind::Discarded];

impl Kind {
    pub fn has_page(self) -> bool {
        matches!(self, Self::Suspect | Self::Data)
    }

    pub fn needs_repair(self) -> bool {
        matches!(self, Self::Damaged | Self::Suspect)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Entry {
    pub index: u16,
    pub position: Position,
    pub floor: Position,
    pub kind: Kind,
    /// Zero unless the kind has a page, like the checksums.
    pub page: u64,
    /// The gateway's, which travels with the block.
    pub checksum: u32,
    /// See [`local_checksum`].
    pub local_checksum: u32,
}

/// Tells a block from what its page held before. CRC-32C alone can't: a guest's file system ends many of its
/// blocks with their own CRC-32C, and all versions of such a block then have the same one.
pub fn local_checksum(bytes: &[u8]) -> u32 {
    crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32Autosar, bytes) as u32
}

impl Entry {
    const ZERO: Self = Self {
        index: 0,
        position: Position::ZERO,
        floor: Position::ZERO,
        kind: Kind::Discarded,
        page: 0,
        checksum: 0,
        local_checksum: 0,
    };

    pub fn key(&self) -> (u16, Position) {
        (self.index, self.position)
    }

    /// The same write, without its bytes.
    pub fn emptied(self, kind: Kind) -> Self {
        Self { kind, page: 0, checksum: 0, local_checksum: 0, ..self }
    }

    /// The edit that takes it out of its map.
    pub fn removal(self) -> Self {
        Self { floor: self.position, ..self.emptied(Kind::Discarded) }
    }

    pub fn is_in(&self, object: ObjectId, page: &[u8]) -> bool {
        page.len() == BLOCK_SIZE
            && BlockData::checksum_of(object, self.index, page) == self.checksum
            && local_checksum(page) == self.local_checksum
    }

    /// The block, if `page` holds it.
    pub fn verified(&self, object: ObjectId, page: &Bytes) -> Option<BlockData> {
        self.is_in(object, page).then(|| BlockData { bytes: page.clone(), checksum: self.checksum })
    }
}

/// Where the entries for one index are.
pub fn range_of(entries: &[Entry], index: u16) -> Range<usize> {
    // Without gaps or snapshots the entry's place follows from its index: that saves eight cache misses.
    let at = usize::from(index.saturating_sub(entries.first().map_or(0, |first| first.index)));
    let is_of_index = |at: usize| entries.get(at).is_some_and(|entry| entry.index == index);
    let is_first = is_of_index(at) && (at == 0 || !is_of_index(at - 1));
    let start = if is_first { at } else { entries.partition_point(|entry| entry.index < index) };
    if is_of_index(start + 1) {
        start..start + entries[start..].partition_point(|entry| entry.index == index)
    } else {
        start..start + usize::from(is_of_index(start))
    }
}

pub fn find(entries: &[Entry], key: (u16, Position)) -> Option<&Entry> {
    entries.binary_search_by_key(&key, Entry::key).ok().map(|at| &entries[at])
}

/// The newest entry of each index, where that has a page. These are what a running guest reads.
pub fn newest(entries: &[Entry]) -> impl Iterator<Item = &Entry> {
    let versions = entries.chunk_by(|a, b| a.index == b.index);
    versions.filter_map(<[Entry]>::last).filter(|entry| entry.kind.has_page())
}

/// Applies edits, which are sorted by index and otherwise in the order that they were made.
pub fn apply(entries: &mut Vec<Entry>, edits: &[Entry]) {
    // Overwrites are done in place. From the first edit that changes the length, the list is built anew,
    // and this holds the new one so far and how much of the old one that accounts for.
    let mut rebuilt: Option<(Vec<Entry>, usize)> = None;
    for group in edits.chunk_by(|a, b| a.index == b.index) {
        let range = range_of(entries, group[0].index);
        if let ([edit], [old], None) = (group, &mut entries[range.clone()], &rebuilt)
            && edit.floor < old.position
            && old.position <= edit.position
        {
            *old = *edit;
            continue;
        }
        let (new, done) = rebuilt.get_or_insert_with(|| (Vec::with_capacity(entries.len() + edits.len()), 0));
        new.extend_from_slice(&entries[(*done).min(range.end)..range.end]);
        *done = range.end;
        let first = new.len().saturating_sub(range.len());
        for edit in group {
            let end = first + new[first..].partition_point(|entry| entry.position <= edit.position);
            let start = first + new[first..end].partition_point(|entry| entry.position <= edit.floor);
            if edit.floor == edit.position {
                let start = first + new[first..end].partition_point(|entry| entry.position < edit.position);
                new.drain(start..end);
            } else if start == new.len() {
                new.push(*edit);
            } else {
                new.splice(start..end, [*edit]);
            }
        }
    }
    if let Some((mut new, done)) = rebuilt {
        new.extend_from_slice(&entries[done..]);
        new.shrink_to_fit();
        *entries = new;
    }
}

/// Appends a list of edits, sorted by index.
pub fn encode(edits: &[Entry], out: &mut Vec<u8>) {
    varint::put(edits.len() as u64, out);
    let mut encoder = Encoder::default();
    edits.iter().for_each(|edit| encoder.put(edit, out));
}

/// Stores each number as its difference from the one before, so that a block written in sequence takes 12 bytes.
pub struct Encoder(Entry);

impl Default for Encoder {
    fn default() -> Self {
        Self(Entry::ZERO)
    }
}

impl Encoder {
    pub fn put(&mut self, entry: &Entry, out: &mut Vec<u8>) {
        let last = &mut self.0;
        varint::put(u64::from(entry.index - last.index) << 2 | entry.kind as u64, out);
        varint::put_difference(entry.position.0, last.position.0, out);
        varint::put_difference(entry.floor.0, last.floor.0, out);
        (last.index, last.position, last.floor) = (entry.index, entry.position, entry.floor);
        if entry.kind.has_page() {
            varint::put_difference(entry.page, std::mem::replace(&mut last.page, entry.page), out);
            out.extend((u64::from(entry.local_checksum) << 32 | u64::from(entry.checksum)).to_le_bytes());
        }
    }
}

/// Decodes one list of edits, adds those within `indices` to `out`, and returns what follows the list.
///
/// If it `is_last`, it stops after those, and what it returns is of no use.
pub fn decode_list<'a>(
    mut bytes: &'a [u8],
    indices: &Range<u16>,
    is_last: bool,
    out: &mut Vec<Entry>,
) -> Option<&'a [u8]> {
    let count = varint::take(&mut bytes)?;
    out.reserve(indices.len().min(count as usize));
    let (mut index, mut position, mut floor, mut last_page) = (0u16, 0, 0, 0);
    for _ in 0..count {
        let tag = varint::take(&mut bytes)? as u16;
        index = index.checked_add(tag >> 2)?;
        if is_last && index >= indices.end {
            break;
        }
        position = varint::take_difference(position, &mut bytes)?;
        floor = varint::take_difference(floor, &mut bytes)?;
        let kind = KINDS[usize::from(tag & 3)];
        let (mut page, mut checksums) = (0, 0);
        if kind.has_page() {
            last_page = varint::take_difference(last_page, &mut bytes).filter(|&page| page < PAGES_MAX)?;
            let (word, rest) = bytes.split_first_chunk()?;
            (page, checksums, bytes) = (last_page, u64::from_le_bytes(*word), rest);
        }
        if indices.contains(&index) {
            let (position, floor) = (Position(position), Position(floor));
            let (checksum, local_checksum) = (checksums as u32, (checksums >> 32) as u32);
            out.push(Entry { index, position, floor, kind, page, checksum, local_checksum });
        }
    }
    Some(bytes)
}

/// Decodes the edits within `indices` from lists that lie end to end, in the order that [`apply`] wants.
pub fn decode(mut bytes: &[u8], indices: &Range<u16>) -> Option<Vec<Entry>> {
    let mut edits = Vec::new();
    while !bytes.is_empty() {
        bytes = decode_list(bytes, indices, false, &mut edits)?;
    }
    edits.sort_by_key(|edit| edit.index);
    Some(edits)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_number_that_would_overflow_is_damage() {
        let survives = |page| {
            let (edits, mut bytes) = (vec![Entry { kind: Kind::Data, page, ..Entry::ZERO }], Vec::new());
            encode(&edits, &mut bytes);
            decode(&bytes, &(0..1)) == Some(edits)
        };
        assert!(survives(7) && !survives(u64::MAX));
    }
}
