//! A copy's block map, edits to it, and their encoding.
//!
//! A map is a slice of entries sorted by index and position. An edit is an entry too: it takes the place
//! of any with the same index and position. Encoded lists of edits can be laid end to end.

use bytes::Bytes;
use kelpie_types::{BlockData, ObjectId, Position};

use crate::pages::PAGES_MAX;

/// About what an entry takes when it is encoded.
pub const ENTRY_BYTES: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    // Of two blocks with the same index and position, the later kind here wins.
    /// It arrived without its bytes.
    Damaged,
    /// Its page has failed a read. It keeps the page until good bytes arrive, since that may yet read well.
    Suspect,
    Data,
    Discarded,
    /// Only in edits: there is no such entry any more.
    Dropped,
}

const KINDS: [Kind; 5] = [Kind::Damaged, Kind::Suspect, Kind::Data, Kind::Discarded, Kind::Dropped];

impl Kind {
    pub fn has_page(self) -> bool {
        matches!(self, Self::Suspect | Self::Data)
    }

    pub fn needs_repair(self) -> bool {
        matches!(self, Self::Damaged | Self::Suspect)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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
        kind: Kind::Dropped,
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

    /// The block, if `page` holds it.
    pub fn verified(&self, object: ObjectId, page: &Bytes) -> Option<BlockData> {
        let data = BlockData { bytes: page.clone(), checksum: self.checksum };
        (data.is_intact(object, self.index) && local_checksum(page) == self.local_checksum).then_some(data)
    }
}

/// Where the entries for one index are.
pub fn range_of(map: &[Entry], index: u16) -> std::ops::Range<usize> {
    // A full object without snapshots has each entry at its own index: that saves ten cache misses.
    let at = usize::from(index);
    let is_first = at < map.len() && map[at].index == index && (at == 0 || map[at - 1].index < index);
    let start = if is_first { at } else { map.partition_point(|entry| entry.index < index) };
    start..start + map[start..].iter().take_while(|entry| entry.index == index).count()
}

pub fn find(map: &[Entry], key: (u16, Position)) -> Option<&Entry> {
    map.binary_search_by_key(&key, Entry::key).ok().map(|at| &map[at])
}

/// Applies edits, which are in the order that they were made.
pub fn apply(map: &mut Vec<Entry>, mut edits: Vec<Entry>) {
    edits.sort_by_key(|edit| edit.index);
    let mut versions = Vec::new();
    // Overwrites are done in place. From the first edit that changes the length, the map is built anew,
    // and this holds the new map so far and how much of the old one that accounts for.
    let mut rebuilt: Option<(Vec<Entry>, usize)> = None;
    for group in edits.chunk_by(|a, b| a.index == b.index) {
        let range = range_of(map, group[0].index);
        versions.clear();
        versions.extend_from_slice(&map[range.clone()]);
        for edit in group {
            match (versions.binary_search_by_key(&edit.position, |entry| entry.position), edit.kind) {
                (Ok(at), Kind::Dropped) => drop(versions.remove(at)),
                (Err(_), Kind::Dropped) => {}
                (Ok(at), _) => versions[at] = *edit,
                (Err(at), _) => versions.insert(at, *edit),
            }
        }
        if rebuilt.is_none() && versions.len() == range.len() {
            map[range].copy_from_slice(&versions);
            continue;
        }
        let (new, done) = rebuilt.get_or_insert_with(|| (Vec::with_capacity(map.len() + edits.len()), 0));
        new.extend_from_slice(&map[*done..range.start]);
        new.extend_from_slice(&versions);
        *done = range.end;
    }
    if let Some((mut new, done)) = rebuilt {
        new.extend_from_slice(&map[done..]);
        new.shrink_to_fit();
        *map = new;
    }
}

/// Appends a list of edits, sorted by index. Each number is stored as its difference from the one
/// before, so that a block written in sequence takes 12 bytes.
pub fn encode(edits: &[Entry], out: &mut Vec<u8>) {
    const INFALLIBLE: &str = "numbers have a size";
    let difference = |new: u64, old: &mut u64| new.wrapping_sub(std::mem::replace(old, new)) as i64;
    let mut last = Entry::ZERO;
    postcard::to_io(&edits.len(), &mut *out).expect(INFALLIBLE);
    for edit in edits {
        let step = edit.index - std::mem::replace(&mut last.index, edit.index);
        let position = difference(edit.position.0, &mut last.position.0);
        let floor = difference(edit.floor.0, &mut last.floor.0);
        postcard::to_io(&(step << 3 | edit.kind as u16, position, floor), &mut *out).expect(INFALLIBLE);
        if edit.kind.has_page() {
            postcard::to_io(&difference(edit.page, &mut last.page), &mut *out).expect(INFALLIBLE);
            out.extend(edit.checksum.to_le_bytes());
            out.extend(edit.local_checksum.to_le_bytes());
        }
    }
}

/// Decodes one list of edits onto the end of `out`, and returns what follows it.
pub fn decode_list<'a>(mut bytes: &'a [u8], out: &mut Vec<Entry>) -> Option<&'a [u8]> {
    let add = |old: u64, zigzag: u64| old.wrapping_add(zigzag >> 1 ^ (zigzag & 1).wrapping_neg());
    let count = varint(&mut bytes)?;
    out.reserve(bytes.len().min(count as usize));
    let (mut index, mut position, mut floor, mut last_page) = (0u16, 0, 0, 0);
    for _ in 0..count {
        let tag = varint(&mut bytes)? as u16;
        index = index.checked_add(tag >> 3)?;
        position = add(position, varint(&mut bytes)?);
        floor = add(floor, varint(&mut bytes)?);
        let kind = *KINDS.get(usize::from(tag & 7))?;
        let mut entry =
            Entry { index, position: Position(position), floor: Position(floor), kind, ..Entry::ZERO };
        if kind.has_page() {
            last_page = Some(add(last_page, varint(&mut bytes)?)).filter(|&page| page < PAGES_MAX)?;
            let (words, rest) = bytes.split_first_chunk()?;
            let words = u64::from_le_bytes(*words);
            (entry.page, entry.checksum, entry.local_checksum) =
                (last_page, words as u32, (words >> 32) as u32);
            bytes = rest;
        }
        out.push(entry);
    }
    Some(bytes)
}

/// Reads a number as postcard writes it. With postcard's own reader, this was most of a cache miss.
#[inline(always)]
fn varint(bytes: &mut &[u8]) -> Option<u64> {
    let (mut number, mut shift) = (0, 0u32);
    loop {
        let byte = *bytes.split_off_first()?;
        number |= u64::from(byte & 0x7f).wrapping_shl(shift);
        if byte < 0x80 {
            return Some(number);
        }
        shift = shift.wrapping_add(7);
    }
}

/// Decodes lists of edits that lie end to end.
pub fn decode(mut bytes: &[u8]) -> Option<Vec<Entry>> {
    let mut edits = Vec::new();
    while !bytes.is_empty() {
        bytes = decode_list(bytes, &mut edits)?;
    }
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
            decode(&bytes) == Some(edits)
        };
        assert!(survives(7) && !survives(u64::MAX));
    }
}
