//! Which of a node's shards has each disk.
//!
//! Disks are dealt out in turn, as the node first meets them. A hash would put two disks on one of two threads half
//! of the time, and seven of twenty on one of four. `balancing` then moves guests' disks as their load calls for.
//!
//! Whatever is done for a disk on its shard is done under a [`Pin`]. A disk moves only when the sole pins are those
//! of what moves, so nothing else can find itself on the wrong thread.

use std::sync::{Arc, Mutex, MutexGuard};

use kelpie_types::{DiskId, Map};
use xxhash_rust::xxh3::xxh3_64;

use crate::relocation::Parcel;

pub const SHARDS_MAX: usize = 64;
/// Disks with one hash are dealt together, which bounds the table. It is far more than a host has guests.
const BUCKETS: usize = 1 << 14;
/// A disk that has moved stays on its shard, which has its limits' ledger, unless the table is this large.
const PLACES_MAX: usize = 1 << 14;

pub struct Sharding {
    count: usize,
    table: Mutex<Table>,
}

#[derive(Default)]
struct Table {
    by_bucket: Map<u16, u8>,
    /// Of the disks that are pinned, or have moved.
    places: Map<DiskId, Place>,
    /// Each counts as a pin.
    in_transit: Vec<(DiskId, Parcel)>,
    standstills: usize,
}

struct Place {
    shard: usize,
    pins: usize,
    has_moved: bool,
}

/// Keeps a disk on its shard.
pub struct Pin {
    sharding: Arc<Sharding>,
    disk: DiskId,
    pub shard: usize,
}

/// Keeps every disk on its shard.
pub struct Standstill(Arc<Sharding>);

impl Table {
    fn deal(&mut self, disk: DiskId, shards: usize) -> usize {
        let bucket = (xxh3_64(&disk.0.to_le_bytes()) as usize % BUCKETS) as u16;
        // Shard 0 comes last, since its thread has the node's other work too.
        let next = ((self.by_bucket.len() + 1) % shards) as u8;
        (*self.by_bucket.entry(bucket).or_insert(next)).into()
    }
}

impl Sharding {
    pub(crate) fn new(count: usize) -> Arc<Self> {
        assert!((1..=SHARDS_MAX).contains(&count), "a gateway can't have {count} shards");
        Arc::new(Self { count, table: Mutex::default() })
    }

    pub fn count(&self) -> usize {
        self.count
    }

    fn table(&self) -> MutexGuard<'_, Table> {
        self.table.lock().expect("nothing panics under this lock")
    }

    pub fn pin(self: &Arc<Self>, disk: DiskId) -> Pin {
        let mut table = self.table();
        let dealt = table.deal(disk, self.count);
        let place = table.places.entry(disk).or_insert(Place { shard: dealt, pins: 0, has_moved: false });
        place.pins += 1;
        Pin { sharding: self.clone(), disk, shard: place.shard }
    }

    pub(crate) fn pins(&self, disk: DiskId) -> usize {
        self.table().places.get(&disk).map_or(0, |place| place.pins)
    }

    /// For looking at one shard after another, without missing a disk or seeing it twice.
    pub fn standstill(self: &Arc<Self>) -> Standstill {
        self.table().standstills += 1;
        Standstill(self.clone())
    }

    /// Gives the disk to the shard `to`, if it has no more pins than the caller's `own`. `pack` runs under the lock, so
    /// that whoever is then sent there finds the parcel. It must take and drop no pin.
    pub(crate) fn send(&self, disk: DiskId, own: usize, to: usize, pack: impl FnOnce() -> Parcel) -> bool {
        let table = &mut *self.table();
        let place = table.places.get_mut(&disk).expect("its sender has it pinned");
        let may_move = place.pins == own && table.standstills == 0;
        if may_move {
            *place = Place { shard: to, pins: own + 1, has_moved: true };
            table.in_transit.push((disk, pack()));
        }
        may_move
    }

    /// Of the disks that are between threads.
    pub fn destinations(self: &Arc<Self>) -> Vec<Pin> {
        let disks = Vec::from_iter(self.table().in_transit.iter().map(|&(disk, _)| disk));
        disks.into_iter().map(|disk| self.pin(disk)).collect()
    }

    pub(crate) fn receive(self: &Arc<Self>, shard: usize) -> Option<(Parcel, Pin)> {
        let table = &mut *self.table();
        let index = table.in_transit.iter().position(|(disk, _)| table.places[disk].shard == shard)?;
        let (disk, parcel) = table.in_transit.remove(index);
        Some((parcel, Pin { sharding: self.clone(), disk, shard }))
    }
}

impl Drop for Pin {
    fn drop(&mut self) {
        let places = &mut self.sharding.table().places;
        let has_room = places.len() <= PLACES_MAX;
        let place = places.get_mut(&self.disk).expect("a disk has its place while it is pinned");
        place.pins -= 1;
        if place.pins == 0 && !(place.has_moved && has_room) {
            places.remove(&self.disk);
        }
    }
}

impl Drop for Standstill {
    fn drop(&mut self) {
        self.0.table().standstills -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn disks_are_dealt_in_turn_and_stay() {
        let sharding = Sharding::new(3);
        let shards = |disks: [u64; 5]| disks.map(|disk| sharding.pin(DiskId(disk)).shard);
        assert_eq!(shards([70, 20, 70, 90, 30]), [1, 2, 1, 0, 1]);
        assert_eq!(shards([30, 90, 20, 70, 40]), [1, 0, 2, 1, 2]);
        assert!(sharding.table().places.is_empty());
    }

    #[test]
    fn no_disk_moves_under_anothers_pin_or_in_a_standstill() {
        let (sharding, disk) = (Sharding::new(3), DiskId(70));
        let moves = || sharding.send(disk, 1, 2, || unreachable!("it has been packed"));
        let (_own, other) = (sharding.pin(disk), sharding.pin(disk));
        assert!(!moves());
        let _standstill = sharding.standstill();
        drop(other);
        assert!(!moves());
    }
}
