//! A row for every copy, in id order, packed tightly.
//!
//! A `BTreeMap` of rows would leave a third to a half of its nodes empty. Here the tree only finds a
//! chunk, which is a vector with little slack.

use std::collections::BTreeMap;

use kelpie_types::{ObjectId, Position};

const CHUNK_MAX: usize = 64;
const CHUNK_STEP: usize = 8;

pub struct Row {
    pub object: ObjectId,
    pub version: Position,
    /// See [`Root`](crate::root::Root).
    pub root: Box<[u8]>,
}

const _: () = assert!(size_of::<Row>() == 56);

/// Each chunk is filed under an id at or below its first row's, and above the previous chunk's last.
#[derive(Default)]
pub struct Table(BTreeMap<ObjectId, Vec<Row>>);

impl Table {
    pub fn get(&self, object: ObjectId) -> Option<&Row> {
        let (_, chunk) = self.0.range(..=object).next_back()?;
        search(chunk, object).ok().map(|at| &chunk[at])
    }

    pub fn get_mut(&mut self, object: ObjectId) -> Option<&mut Row> {
        let (_, chunk) = self.0.range_mut(..=object).next_back()?;
        search(chunk, object).ok().map(|at| &mut chunk[at])
    }

    /// The rows from `from` on.
    pub fn iter_from(&self, from: ObjectId) -> impl Iterator<Item = &Row> {
        let first = self.0.range(..=from).next_back();
        let skip = first.map_or(0, |(_, chunk)| chunk.partition_point(|row| row.object < from));
        self.0.range(first.map_or(from, |(&key, _)| key)..).flat_map(|(_, chunk)| chunk).skip(skip)
    }

    /// Returns the row that it replaces.
    pub fn insert(&mut self, row: Row) -> Option<Row> {
        let Some((_, chunk)) = self.0.range_mut(..=row.object).next_back() else {
            self.0.insert(ObjectId::default(), vec![row]);
            return None;
        };
        let at = match search(chunk, row.object) {
            Ok(at) => return Some(std::mem::replace(&mut chunk[at], row)),
            Err(at) => at,
        };
        if chunk.len() == chunk.capacity() {
            chunk.reserve_exact(CHUNK_STEP);
        }
        chunk.insert(at, row);
        if chunk.len() == CHUNK_MAX {
            let upper = chunk.split_off(CHUNK_MAX / 2);
            // A fresh vector, so that the large one is freed whole and fits the next chunk that grows.
            let mut lower = Vec::with_capacity(chunk.len());
            lower.append(chunk);
            *chunk = lower;
            self.0.insert(upper[0].object, upper);
        }
        None
    }

    pub fn remove(&mut self, object: ObjectId) -> Option<Row> {
        let (&key, chunk) = self.0.range_mut(..=object).next_back()?;
        let at = search(chunk, object).ok()?;
        let row = chunk.remove(at);
        if chunk.is_empty() {
            self.0.remove(&key);
        } else if chunk.capacity() > chunk.len() + CHUNK_STEP {
            chunk.shrink_to_fit();
        }
        Some(row)
    }
}

/// Like a binary search, whose cache misses would come one after another. These can overlap.
fn search(chunk: &[Row], object: ObjectId) -> Result<usize, usize> {
    let key = |object: ObjectId| u128::from(object.disk.0) << 32 | u128::from(object.slot.0);
    let is_below = |row: &&Row| key(row.object) < key(object);
    let start = CHUNK_STEP * chunk.iter().skip(CHUNK_STEP - 1).step_by(CHUNK_STEP).filter(is_below).count();
    let mut at = start + chunk[start..].iter().take(CHUNK_STEP).filter(is_below).count();
    // Earlier births in the same slot.
    at += chunk[at..].iter().take_while(|row| row.object < object).count();
    if chunk.get(at).is_some_and(|row| row.object == object) { Ok(at) } else { Err(at) }
}
