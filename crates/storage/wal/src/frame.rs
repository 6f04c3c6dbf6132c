//! The format of one commit.
//!
//! ```text
//! header | table | bodies, end to end | padding | table | header
//! ```
//!
//! A frame is a whole number of pages, so the next one never touches its sectors. The table lists the
//! records. It is there twice, since losing it would leave us not knowing which keys were changed; the
//! second copy mostly fits in what would be padding. A header starts with its segment's salt, a random
//! number that guests never see, so neither their data nor a segment's earlier contents can pass for one.
//! All that is payload, which its segment's [`Layout`] puts in sectors.

use std::ops::{Range, RangeInclusive};

use bytes::{Buf, BufMut, Bytes};
use kelpie_env::ALIGNMENT;
use kelpie_types::{LogId, Position, codec, crc32c};
use serde::{Deserialize, Serialize};

use crate::Key;
use crate::layout::{Lap, Layout, Payload, fill_pages};

/// Bodies are cut into parts, so that any body fits in small segments and can be moved bit by bit.
pub const PART_SIZE_MAX: usize = 64 << 10;

/// No count ever gets this far. A stored one that has is damage, and would overflow when added to.
pub const COUNT_MAX: u64 = 1 << 62;
/// Enough for a body of 4 GiB.
const PARTS_MAX: u32 = 1 << 16;

/// Salt, the frame's id, the lengths of frame and table, the table's checksum, and the header's own.
const HEADER_SIZE: usize = 40;
/// Both headers, and both tables' counts of records.
pub const FRAME_OVERHEAD_MAX: u64 = 2 * (HEADER_SIZE as u64 + 5);
/// The longest encoding of a record, without its head.
const RECORD_SIZE_MAX: u64 = 52;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PartId {
    /// The number of the put that it came from.
    pub put: u64,
    pub index: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    pub id: PartId,
    pub length: u32,
    /// `None` once its bytes have been found damaged.
    pub checksum: Option<u32>,
    /// Only the last part has the key and head, so a put takes effect only when all of it is stored.
    pub label: Option<(Key, Bytes)>,
}

impl Part {
    /// That alone doesn't make the bytes its own.
    pub fn passes_checksum(&self, bytes: &[u8]) -> bool {
        self.checksum == Some(crc32c(bytes))
    }

    /// Its bytes, if they are whole at `offset`.
    pub fn bytes_in<'a>(&self, payload: &'a Payload, offset: u64) -> Option<&'a [u8]> {
        payload.get(offset..offset + u64::from(self.length)).filter(|bytes| self.passes_checksum(bytes))
    }

    pub fn head_length(&self) -> u64 {
        self.label.as_ref().map_or(0, |(_, head)| head.len() as u64)
    }

    /// At least what it adds to a frame.
    pub fn cost(&self) -> u64 {
        2 * (RECORD_SIZE_MAX + self.head_length()) + u64::from(self.length)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Record {
    Part(Part),
    Remove(LogId, RangeInclusive<Position>),
}

impl Record {
    /// At least what it adds to a frame.
    pub fn cost(&self) -> u64 {
        match self {
            Self::Part(part) => part.cost(),
            Self::Remove(..) => 2 * RECORD_SIZE_MAX,
        }
    }

    fn is_possible(&self) -> bool {
        match self {
            Self::Part(part) => part.id.put < COUNT_MAX && part.id.index < PARTS_MAX,
            Self::Remove(_, positions) => !positions.is_empty(),
        }
    }

    pub fn body_length(&self) -> u64 {
        match self {
            Self::Part(part) => part.length.into(),
            Self::Remove(..) => 0,
        }
    }
}

/// Names a frame and all before it, since a process writes each serial once, on top of what it recovered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrameId {
    /// Counts frames, through all segments.
    pub serial: u64,
    /// Drawn at random by the process that wrote it.
    pub nonce: u64,
}

/// A frame, without its bodies.
pub struct Frame {
    pub id: FrameId,
    /// Where it is in its segment.
    pub extent: Range<u64>,
    /// In the segment's payload.
    pub bodies_offset: u64,
    pub records: Vec<Record>,
}

impl Frame {
    /// Lays a frame out at `offset`, and gives what to write there. `lay_out` is its [file's](kelpie_env::File::lay_out).
    pub fn encode(
        Lap { salt, layout }: Lap,
        id: FrameId,
        offset: u64,
        records: Vec<Record>,
        bodies: &[Bytes],
        lay_out: impl FnOnce(usize, &mut dyn FnMut(&mut [u8])) -> Bytes,
    ) -> (Self, Bytes) {
        static ZEROS: [u8; ALIGNMENT] = [0; ALIGNMENT];
        let table = codec::encode(&records);
        let front_length = HEADER_SIZE + table.len();
        let unpadded = (2 * front_length + bodies.iter().map(Bytes::len).sum::<usize>()) as u64;
        let length = layout.pages(0..unpadded).end;
        let header =
            Header { id, length: length as usize, table_length: table.len(), table_checksum: crc32c(&table) };
        let header = header.encode(salt);

        let padding = &ZEROS[..(layout.capacity(length) - unpadded) as usize];
        let pages = lay_out(length as usize, &mut |pages| {
            let payload = [&header[..], &table].into_iter().chain(bodies.iter().map(|body| &body[..]));
            fill_pages(pages, layout.is_stamped().then_some(salt), payload.chain([padding, &table, &header]));
        });

        let bodies_offset = layout.capacity(offset) + front_length as u64;
        (Self { id, extent: offset..offset + length, bodies_offset, records }, pages)
    }

    /// The first frame at or after `from` that has a readable header and table at either end.
    pub fn find(payload: &Payload, Lap { salt, layout }: Lap, from: u64) -> Option<Self> {
        let by_front = |start: u64| {
            let table_offset = layout.capacity(start) + HEADER_SIZE as u64;
            let header = Header::decode(payload.get(layout.capacity(start)..table_offset)?, salt)?;
            Self::decode(payload, layout, start, table_offset, &header)
        };
        let by_back = |end: u64| {
            let table_end = layout.capacity(end) - HEADER_SIZE as u64;
            let header = Header::decode(payload.get(table_end..layout.capacity(end))?, salt)?;
            let start = end.checked_sub(header.length as u64).filter(|&start| start >= from)?;
            Self::decode(payload, layout, start, table_end.checked_sub(header.table_length as u64)?, &header)
        };
        (from..layout.pages(0..payload.end()).end)
            .step_by(ALIGNMENT)
            .find_map(|page| by_front(page).or_else(|| by_back(page + ALIGNMENT as u64)))
    }

    /// The pages that any frame which begins at `start` is sure to cover. A header comes before its sector's stamp.
    pub fn least_pages(segment: &[u8], salt: u64, start: u64) -> &[u8] {
        let rest = &segment[start as usize..];
        let header = rest.get(..HEADER_SIZE).and_then(|bytes| Header::decode(bytes, salt));
        &rest[..header.map_or(ALIGNMENT, |header| header.length).min(rest.len())]
    }

    fn decode(
        payload: &Payload,
        layout: Layout,
        start: u64,
        table_offset: u64,
        header: &Header,
    ) -> Option<Self> {
        let table = payload.get(table_offset..table_offset + header.table_length as u64)?;
        let extent = start..start + header.length as u64;
        let payload_end = layout.capacity(extent.end);
        if crc32c(table) != header.table_checksum || payload_end > payload.end() {
            return None;
        }
        let frame = Self {
            id: header.id,
            extent,
            bodies_offset: layout.capacity(start) + (HEADER_SIZE + table.len()) as u64,
            records: codec::decode(table).ok()?,
        };
        let bodies_end = frame.bodies_offset + frame.records.iter().map(Record::body_length).sum::<u64>();
        let is_possible = frame.id.serial < COUNT_MAX && frame.records.iter().all(Record::is_possible);
        (is_possible && bodies_end <= payload_end).then_some(frame)
    }

    /// Marks the parts that aren't whole, and says whether all are.
    pub fn verify(&mut self, payload: &Payload) -> bool {
        let (mut offset, mut all_passed) = (self.bodies_offset, true);
        for record in &mut self.records {
            let Record::Part(part) = record else { continue };
            if part.checksum.is_some() && part.bytes_in(payload, offset).is_none() {
                part.checksum = None;
                all_passed = false;
            }
            offset += u64::from(part.length);
        }
        all_passed
    }
}

struct Header {
    id: FrameId,
    length: usize,
    table_length: usize,
    table_checksum: u32,
}

impl Header {
    fn encode(&self, salt: u64) -> [u8; HEADER_SIZE] {
        let mut bytes = [0; HEADER_SIZE];
        let (fields, checksum) = bytes.split_at_mut(HEADER_SIZE - 4);
        let mut rest = &mut *fields;
        rest.put_u64_le(salt);
        rest.put_u64_le(self.id.serial);
        rest.put_u64_le(self.id.nonce);
        rest.put_u32_le(self.length as u32);
        rest.put_u32_le(self.table_length as u32);
        rest.put_u32_le(self.table_checksum);
        checksum.copy_from_slice(&crc32c(fields).to_le_bytes());
        bytes
    }

    fn decode(bytes: &[u8], salt: u64) -> Option<Self> {
        let (mut fields, checksum) = bytes.split_at(HEADER_SIZE - 4);
        if !fields.starts_with(&salt.to_le_bytes()) || checksum != crc32c(fields).to_le_bytes() {
            return None;
        }
        fields.advance(size_of_val(&salt));
        let header = Self {
            id: FrameId { serial: fields.get_u64_le(), nonce: fields.get_u64_le() },
            length: fields.get_u32_le() as usize,
            table_length: fields.get_u32_le() as usize,
            table_checksum: fields.get_u32_le(),
        };
        header.length.is_multiple_of(ALIGNMENT).then_some(header)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn longest_part(head_length: usize) -> Record {
        let key = Key { log: LogId(u64::MAX), position: Position(u64::MAX) };
        Record::Part(Part {
            id: PartId { put: u64::MAX, index: u32::MAX },
            length: PART_SIZE_MAX as u32,
            checksum: Some(u32::MAX),
            label: Some((key, vec![0; head_length].into())),
        })
    }

    #[test]
    fn no_record_encodes_to_more_than_its_cost() {
        let remove = Record::Remove(LogId(u64::MAX), Position(u64::MAX)..=Position(u64::MAX));
        for record in [remove, longest_part(crate::HEAD_SIZE_MAX)] {
            assert!(2 * codec::encode(&record).len() as u64 + record.body_length() <= record.cost());
        }
    }

    const LAYOUTS: [Layout; 2] = [Layout::Blanked, Layout::Stamped { last_lap: 3 }];

    fn pages(lap: Lap, serial: u64, offset: u64, record: Record) -> Bytes {
        let lay_out = |length, fill: &mut dyn FnMut(&mut [u8])| {
            let mut pages = vec![0xff; length];
            fill(&mut pages);
            pages.into()
        };
        Frame::encode(lap, FrameId { serial, nonce: 9 }, offset, vec![record], &[], lay_out).1
    }

    #[test]
    fn a_frame_is_found_despite_any_one_bad_byte_but_only_by_its_salt() {
        for layout in LAYOUTS {
            let (lap, mut segment) = (Lap { salt: 77, layout }, vec![0; ALIGNMENT]);
            segment.extend(pages(lap, 5, 4096, Record::Remove(LogId(3), Position(1)..=Position(2))));
            let find =
                |segment: &[u8], lap| Frame::find(&Payload::of(&segment.to_vec().into(), 0, lap), lap, 0);
            assert!(find(&segment, Lap { salt: 78, layout }).is_none());
            for at in 0..segment.len() {
                segment[at] ^= 0x55;
                let frame = find(&segment, lap).unwrap();
                assert_eq!((frame.id, frame.extent), (FrameId { serial: 5, nonce: 9 }, 4096..8192));
                assert!(matches!(frame.records[..], [Record::Remove(LogId(3), _)]));
                segment[at] ^= 0x55;
            }
        }
    }

    #[test]
    fn a_good_checksum_does_not_excuse_impossible_numbers() {
        let remove = |from, to| Record::Remove(LogId(3), Position(from)..=Position(to));
        let part = |put, index| {
            Record::Part(Part { id: PartId { put, index }, length: 0, checksum: None, label: None })
        };
        let is_found = |serial, record| {
            let lap = Lap { salt: 77, layout: LAYOUTS[1] };
            Frame::find(&Payload::of(&pages(lap, serial, 0, record), 0, lap), lap, 0).is_some()
        };
        assert!(is_found(5, remove(1, 1)) && is_found(5, part(1, 1)));
        assert!(!is_found(u64::MAX, remove(1, 1)) && !is_found(5, remove(2, 1)));
        assert!(!is_found(5, part(u64::MAX, 1)) && !is_found(5, part(1, u32::MAX)));
    }
}
