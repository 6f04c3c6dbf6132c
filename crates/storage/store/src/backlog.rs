//! The deltas that a start has read, held back to be applied in id order. In the log's order, each would miss the
//! processor's caches several times, and that would be most of a restart.

use std::hint::black_box;

use kelpie_types::{DiskId, ObjectId, Origin, Slot};

use crate::breath::Breath;
use crate::index::Index;
use crate::record::Record;
use crate::varint;

/// It may take this much memory, or more beside a large index. Sorting it holds the event loop for 2 ms a MiB.
const BYTES_MIN: usize = 16 << 20;
const SHARE_OF_INDEX: u64 = 5;
const LOOK_AHEAD: usize = 64;

#[derive(Default)]
pub struct Backlog {
    keys: Vec<Key>,
    /// For each key, a record and the length of its edits. The record is empty for [`Backlog::supersede`].
    bytes: Vec<u8>,
}

/// An [`ObjectId`], and in what would be its padding, a place in `bytes`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Key {
    disk: DiskId,
    slot: Slot,
    origin: Origin,
    start: u32,
}

impl Key {
    fn object(self) -> ObjectId {
        self.origin.object(self.disk, self.slot)
    }
}

impl Backlog {
    /// `record` is an encoded delta, which ends with its `edits`.
    pub fn push(&mut self, object: ObjectId, record: &[u8], edits: &[u8]) {
        let start = self.bytes.len().try_into().expect("it is applied long before");
        self.keys.push(Key { disk: object.disk, slot: object.slot, origin: object.origin(), start });
        varint::put(edits.len() as u64, &mut self.bytes);
        varint::put_bytes(record, &mut self.bytes);
    }

    /// Cancels the deltas that it has for a copy.
    pub fn supersede(&mut self, object: ObjectId) {
        if !self.keys.is_empty() {
            self.push(object, &[], &[]);
        }
    }

    pub fn is_full(&self, index: &Index) -> bool {
        let limit = ((index.state_bytes() / SHARE_OF_INDEX) as usize).clamp(BYTES_MIN, 1 << 30);
        size_of_val(&self.keys[..]) + self.bytes.len() >= limit
    }

    /// Gives each copy all of its deltas as one.
    pub async fn apply(&mut self, index: &mut Index) {
        self.keys.sort_unstable();
        let (mut edits, mut breath) = (Vec::new(), Breath::default());
        let mut ahead = self.keys.chunks(LOOK_AHEAD);
        let mut touched = 0;
        for keys in self.keys.chunk_by(|a, b| a.object() == b.object()) {
            // Loads that don't depend on each other miss the cache together.
            while touched < keys.len() {
                let some = ahead.next().expect("these keys are among them");
                black_box(some.iter().fold(0, |sum, key| sum ^ self.bytes[key.start as usize]));
                touched += some.len();
            }
            touched -= keys.len();
            let mut newest: &[u8] = &[];
            edits.clear();
            for key in keys {
                let mut bytes = &self.bytes[key.start as usize..];
                let edits_length = varint::take(&mut bytes).expect("it was put there") as usize;
                newest = varint::take_bytes(&mut bytes).expect("it was put there");
                if newest.is_empty() {
                    edits.clear();
                }
                edits.extend_from_slice(&newest[newest.len() - edits_length..]);
            }
            if let Some(Record::Delta { info, .. }) = Record::all_of(newest).next() {
                index.apply(Record::Delta { info, edits: &edits });
            }
            breath.spend(300 * keys.len()).await;
        }
        self.keys.clear();
        self.bytes.clear();
    }
}
