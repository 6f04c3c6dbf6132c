//! The caller's operations, from when they are made until they are durable.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use bytes::Bytes;
use kelpie_types::{LogId, Position, crc32c};

use crate::Key;
use crate::frame::{PART_SIZE_MAX, Part, PartId, Record};

pub struct Queue {
    /// Each with the whole body that it is a part of, for reads.
    records: VecDeque<(Record, Bytes)>,
    cost: u64,
    durable: u64,
    next_put: u64,
}

fn part_of(body: &Bytes, index: u32) -> Bytes {
    let start = index as usize * PART_SIZE_MAX;
    body.slice(start..body.len().min(start + PART_SIZE_MAX))
}

impl Queue {
    pub fn new(next_put: u64) -> Self {
        Self { records: VecDeque::new(), cost: 0, durable: 0, next_put }
    }

    /// Of the records that aren't durable yet.
    pub fn cost(&self) -> u64 {
        self.cost
    }

    /// How many records have been queued since the files were opened.
    pub fn taken(&self) -> u64 {
        self.durable + self.records.len() as u64
    }

    /// How many of those are durable.
    pub fn durable(&self) -> u64 {
        self.durable
    }

    /// Checksums are worked out here, while the frame before is still with the drive.
    pub fn put(&mut self, key: Key, head: Bytes, body: Bytes) {
        let last = (body.len().saturating_sub(1) / PART_SIZE_MAX) as u32;
        for index in 0..=last {
            let bytes = part_of(&body, index);
            let part = Part {
                id: PartId { put: self.next_put, index },
                length: bytes.len() as u32,
                checksum: Some(crc32c(&bytes)),
                label: (index == last).then(|| (key, head.clone())),
            };
            self.push(Record::Part(part), body.clone());
        }
        self.next_put += 1;
    }

    pub fn remove(&mut self, log: LogId, positions: RangeInclusive<Position>) {
        self.push(Record::Remove(log, positions), Bytes::new());
    }

    /// The records, oldest first, each with its own bytes.
    pub fn waiting(&self) -> impl Iterator<Item = (Record, Bytes)> {
        self.records.iter().map(|(record, body)| match record {
            Record::Part(part) => (record.clone(), part_of(body, part.id.index)),
            Record::Remove(..) => (record.clone(), Bytes::new()),
        })
    }

    /// The first `count` have become durable.
    pub fn release(&mut self, count: usize) {
        self.cost -= self.records.drain(..count).map(|(record, _)| record.cost()).sum::<u64>();
        self.durable += count as u64;
    }

    /// What the last operation on `key` leaves there, if one is queued.
    pub fn outcome(&self, key: Key) -> Option<Option<Bytes>> {
        self.records.iter().rev().find_map(|(record, body)| match record {
            Record::Part(Part { label: Some((put, _)), .. }) if *put == key => Some(Some(body.clone())),
            Record::Remove(log, positions) if *log == key.log && positions.contains(&key.position) => {
                Some(None)
            }
            _ => None,
        })
    }

    /// Whether some operation on that log is queued.
    pub fn touches(&self, log: LogId) -> bool {
        self.records.iter().any(|(record, _)| match record {
            Record::Part(part) => part.label.as_ref().is_some_and(|(key, _)| key.log == log),
            Record::Remove(removed_from, _) => *removed_from == log,
        })
    }

    fn push(&mut self, record: Record, body: Bytes) {
        self.cost += record.cost();
        self.records.push_back((record, body));
    }
}
