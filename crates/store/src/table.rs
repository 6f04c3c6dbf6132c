//! A row for every copy, in id order, packed tightly: this is most of the store's memory.
//!
//! A `BTreeMap` of rows would leave a third to a half of its nodes empty. Here the tree only finds a
//! leaf, which is a vector with little slack.

use std::collections::BTreeMap;

use kelpie_types::{DiskId, ObjectId, Position, Slot};

use crate::log::Location;

const LEAF_MAX: usize = 64;
const LEAF_STEP: usize = 8;

/// The id and the location are taken apart because each would be padded.
#[derive(Clone, Copy)]
pub struct Row {
    disk: DiskId,
    birth: Position,
    slot: Slot,
    length: u32,
    address: u64,
    pub version: Position,
}

const _: () = assert!(size_of::<Row>() == 40);

impl Row {
    pub fn new(object: ObjectId, state: Location, version: Position) -> Self {
        let (ObjectId { disk, slot, birth }, Location { address, length }) = (object, state);
        Self { disk, birth, slot, length, address, version }
    }

    pub fn object(&self) -> ObjectId {
        ObjectId { disk: self.disk, slot: self.slot, birth: self.birth }
    }

    /// Where the copy's state record is.
    pub fn state(&self) -> Location {
        Location { address: self.address, length: self.length }
    }
}

/// Each leaf is filed under an id at or below its first row's, and above the previous leaf's last.
#[derive(Default)]
pub struct Table(BTreeMap<ObjectId, Vec<Row>>);

impl Table {
    pub fn get(&self, object: ObjectId) -> Option<&Row> {
        let (_, leaf) = self.0.range(..=object).next_back()?;
        search(leaf, object).ok().map(|at| &leaf[at])
    }

    pub fn get_mut(&mut self, object: ObjectId) -> Option<&mut Row> {
        let (_, leaf) = self.0.range_mut(..=object).next_back()?;
        search(leaf, object).ok().map(|at| &mut leaf[at])
    }

    /// The rows from `from` on.
    pub fn iter_from(&self, from: ObjectId) -> impl Iterator<Item = &Row> {
        let first = self.0.range(..=from).next_back();
        let skip = first.map_or(0, |(_, leaf)| leaf.partition_point(|row| row.object() < from));
        self.0.range(first.map_or(from, |(&key, _)| key)..).flat_map(|(_, leaf)| leaf).skip(skip)
    }

    /// Returns the row that it replaces.
    pub fn insert(&mut self, row: Row) -> Option<Row> {
        let Some((_, leaf)) = self.0.range_mut(..=row.object()).next_back() else {
            self.0.insert(ObjectId::default(), vec![row]);
            return None;
        };
        let at = match search(leaf, row.object()) {
            Ok(at) => return Some(std::mem::replace(&mut leaf[at], row)),
            Err(at) => at,
        };
        if leaf.len() == leaf.capacity() {
            leaf.reserve_exact(LEAF_STEP);
        }
        leaf.insert(at, row);
        if leaf.len() == LEAF_MAX {
            let upper = leaf.split_off(LEAF_MAX / 2);
            // A fresh vector, so that the large one is freed whole and fits the next leaf that grows.
            *leaf = leaf.clone();
            self.0.insert(upper[0].object(), upper);
        }
        None
    }

    pub fn remove(&mut self, object: ObjectId) -> Option<Row> {
        let (&key, leaf) = self.0.range_mut(..=object).next_back()?;
        let at = search(leaf, object).ok()?;
        let row = leaf.remove(at);
        if leaf.is_empty() {
            self.0.remove(&key);
        } else if leaf.capacity() > leaf.len() + LEAF_STEP {
            leaf.shrink_to_fit();
        }
        Some(row)
    }
}

/// Like a binary search, whose cache misses would come one after another. These can overlap.
fn search(leaf: &[Row], object: ObjectId) -> Result<usize, usize> {
    let key = |object: ObjectId| u128::from(object.disk.0) << 32 | u128::from(object.slot.0);
    let is_below = |row: &&Row| key(row.object()) < key(object);
    let start = LEAF_STEP * leaf.iter().skip(LEAF_STEP - 1).step_by(LEAF_STEP).filter(is_below).count();
    let mut at = start + leaf[start..].iter().take(LEAF_STEP).filter(is_below).count();
    // Earlier births in the same slot.
    at += leaf[at..].iter().take_while(|row| row.object() < object).count();
    if leaf.get(at).is_some_and(|row| row.object() == object) { Ok(at) } else { Err(at) }
}
