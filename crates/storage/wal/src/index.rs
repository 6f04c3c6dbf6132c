//! The segments, and where in them each live part is.
//!
//! This follows the durable frames alone, never the queue. So a segment in which nothing is live can
//! retire at once, and recovery rebuilds it all with the very code that keeps it up to date.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Range, RangeInclusive};
use std::rc::Rc;

use bytes::Bytes;
use kelpie_env::File;
use kelpie_types::Set;

use crate::Key;
use crate::blank::Blank;
use crate::frame::{Frame, Part, PartId, Record};
use crate::layout::{Lap, Layout, Payload};
use crate::manifest::Listing;

pub struct Segment {
    pub listing: Listing,
    pub layout: Layout,
    pub file: Rc<dyn File>,
    /// Where the next frame would go.
    pub filled: u64,
    /// The serial that was next when it became the open segment.
    pub first_serial: u64,
    /// What it would cost to move all that is live here.
    pub live_cost: u64,
    /// The parts written here that the cleaner has yet to look at, in order.
    pub unswept: VecDeque<PartId>,
    /// A reread has found it damaged, though not in any live body. It is to be emptied and replaced.
    pub is_unsound: bool,
    /// A start has found a sector among its frames that hasn't this lap's stamp.
    pub lacks_stamps: bool,
}

impl Segment {
    pub fn new(listing: Listing, layout: Layout, file: Rc<dyn File>, first_serial: u64) -> Self {
        Self {
            listing,
            layout,
            file,
            filled: 0,
            first_serial,
            live_cost: 0,
            unswept: VecDeque::new(),
            is_unsound: false,
            lacks_stamps: false,
        }
    }

    pub fn lap(&self) -> Lap {
        Lap { salt: self.listing.salt, layout: self.layout }
    }

    pub fn blank(&self) -> Option<Blank> {
        Blank::of(self.listing, self.layout)
    }

    /// The payload that more frames could have.
    pub fn unfilled(&self) -> u64 {
        self.layout.capacity(self.listing.size - self.filled)
    }

    /// Every sector before this has the stamp of this lap, and so will be blank in the next.
    pub fn stamped_before(&self) -> u64 {
        if self.layout.is_stamped() && !self.lacks_stamps && !self.is_unsound { self.filled } else { 0 }
    }
}

#[derive(Clone)]
pub struct Place {
    /// Segments are numbered as they are opened, so a recycled file has a new number.
    pub segment: u64,
    /// In the segment's payload.
    pub offset: u64,
    pub part: Part,
}

impl Place {
    pub fn extent(&self) -> Range<u64> {
        self.offset..self.offset + u64::from(self.part.length)
    }

    /// Its bytes, if they are whole.
    pub fn bytes_in(&self, payload: &Payload) -> Option<Bytes> {
        self.part.bytes_in(payload, self.offset).map(|bytes| payload.share(bytes))
    }

    /// How far `next` begins after this ends, if it does so in the same segment.
    pub fn gap_to(&self, next: &Self) -> Option<u64> {
        next.offset.checked_sub(self.extent().end).filter(|_| next.segment == self.segment)
    }
}

#[derive(Default)]
pub struct Index {
    /// The closed segments, oldest first, then the open one, then the spares.
    pub segments: VecDeque<Segment>,
    /// How many are closed, which is also where the open one is.
    pub closed: usize,
    /// The number of the oldest.
    pub oldest: u64,
    /// Each entry's last part.
    entries: BTreeMap<Key, PartId>,
    places: BTreeMap<PartId, Place>,
    live_bytes: u64,
}

fn parts_up_to(last: PartId) -> RangeInclusive<PartId> {
    PartId { index: 0, ..last }..=last
}

impl Index {
    pub fn live_bytes(&self) -> u64 {
        self.live_bytes
    }

    pub fn open_number(&self) -> u64 {
        self.oldest + self.closed as u64
    }

    pub fn spares(&self) -> usize {
        self.segments.len().saturating_sub(self.closed + 1)
    }

    /// Unless it has retired.
    pub fn segment(&self, number: u64) -> Option<&Segment> {
        self.segments.get(number.checked_sub(self.oldest)? as usize)
    }

    /// The part's place, if it is live and in that segment.
    pub fn place_in(&self, segment: u64, id: PartId) -> Option<&Place> {
        self.places.get(&id).filter(|place| place.segment == segment)
    }

    /// The places of the entry's parts, and whether they are all there and none is known to be damaged.
    pub fn look_up(&self, key: Key) -> Option<(impl Iterator<Item = &Place>, bool)> {
        let last = *self.entries.get(&key)?;
        let places = self.places.range(parts_up_to(last)).map(|(_, place)| place);
        let sound = places.clone().filter(|place| place.part.checksum.is_some()).count();
        Some((places, sound as u64 == u64::from(last.index) + 1))
    }

    /// The entry's place, if it is all in one part.
    pub fn sole_place(&self, key: Key) -> Option<&Place> {
        self.places.get(self.entries.get(&key).filter(|last| last.index == 0)?)
    }

    pub fn places(&self) -> impl Iterator<Item = &Place> {
        self.places.values()
    }

    /// The entries that these puts made, if they still stand.
    pub fn keys_of(&self, puts: &Set<u64>) -> Vec<Key> {
        self.entries.iter().filter(|(_, last)| puts.contains(&last.put)).map(|(&key, _)| key).collect()
    }

    pub fn heads(&self) -> impl Iterator<Item = (Key, Bytes)> {
        self.entries.values().filter_map(|last| self.places.get(last)?.part.label.clone())
    }

    /// Takes in a frame of the open segment. Gives the cost of the parts that it made dead.
    pub fn apply(&mut self, frame: Frame) -> u64 {
        self.segments[self.closed].filled = frame.extent.end;
        let (mut offset, mut freed) = (frame.bodies_offset, 0);
        for record in frame.records {
            let length = record.body_length();
            match record {
                Record::Part(part) => {
                    freed += self.store(Place { segment: self.open_number(), offset, part })
                }
                Record::Remove(log, positions) => {
                    let keys =
                        Key { log, position: *positions.start() }..=Key { log, position: *positions.end() };
                    let removed: Vec<_> = self.entries.extract_if(keys, |_, _| true).collect();
                    freed += removed.into_iter().map(|(_, last)| self.free_entry(last)).sum::<u64>();
                }
            }
            offset += length;
        }
        freed
    }

    /// Forgets the parts of puts that a crash cut short.
    pub fn free_strays(&mut self) {
        let puts: Set<u64> = self.entries.values().map(|last| last.put).collect();
        let strays: Vec<PartId> = self.places.keys().filter(|id| !puts.contains(&id.put)).copied().collect();
        for id in strays {
            self.free(id);
        }
    }

    /// Takes away the oldest segment, if it is closed and nothing in it is live.
    pub fn retire_oldest(&mut self) -> Option<Segment> {
        let segment = self.segments.pop_front_if(|oldest| self.closed > 0 && oldest.live_cost == 0)?;
        self.closed -= 1;
        self.oldest += 1;
        Some(segment)
    }

    fn store(&mut self, place: Place) -> u64 {
        let (id, key) = (place.part.id, place.part.label.as_ref().map(|(key, _)| *key));
        let segment = &mut self.segments[self.closed];
        segment.live_cost += place.part.cost();
        segment.unswept.push_back(id);
        self.live_bytes += place.part.head_length() + u64::from(place.part.length);
        if let Some(before_move) = self.places.insert(id, place) {
            self.discount(&before_move);
        }
        let replaced = key.and_then(|key| self.entries.insert(key, id));
        replaced.filter(|&last| last != id).map_or(0, |last| self.free_entry(last))
    }

    fn free_entry(&mut self, last: PartId) -> u64 {
        (0..=last.index).map(|index| self.free(PartId { index, ..last })).sum()
    }

    fn free(&mut self, id: PartId) -> u64 {
        self.places.remove(&id).map_or(0, |place| self.discount(&place))
    }

    fn discount(&mut self, place: &Place) -> u64 {
        self.segments[(place.segment - self.oldest) as usize].live_cost -= place.part.cost();
        self.live_bytes -= place.part.head_length() + u64::from(place.part.length);
        place.part.cost()
    }
}
