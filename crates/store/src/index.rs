//! What memory knows of every copy: the sum of the log's records.

use std::collections::{BTreeMap, BTreeSet};

use kelpie_types::{Coverage, DiskId, ObjectId, Partition, Position, Slot};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::CopyInfo;
use crate::log::Location;
use crate::record::Record;
use crate::table::{Row, Table};

/// Roughly what an entry of `deltas` costs besides its bytes.
const DELTA_OVERHEAD: usize = 96;

#[derive(Default)]
struct Members {
    /// One for each copy. The disk is in bytes so that the pair takes 12.
    slots: Vec<([u8; 8], Slot)>,
    digest: u64,
}

#[derive(Default)]
pub struct Index {
    pub table: Table,
    /// The coverages that a version alone doesn't describe.
    pub incomplete: BTreeMap<ObjectId, Coverage>,
    pub damaged: BTreeSet<ObjectId>,
    /// The encoded edits that each copy has had since its state record.
    pub deltas: BTreeMap<ObjectId, Vec<u8>>,
    pub delta_bytes: usize,
    /// The length of all current state records.
    pub state_bytes: u64,
    /// Copies that are removed, but not yet in the log's eyes. Only the writer sees them.
    pub doomed: BTreeSet<ObjectId>,
    /// How many copies are in `partitions`.
    pub visible: u64,
    partitions: BTreeMap<Partition, Members>,
    /// While the log is replayed `partitions` is left empty, since most records are soon outdated.
    pub replaying: bool,
}

impl Index {
    pub fn info(&self, object: ObjectId) -> Option<CopyInfo> {
        self.table.get(object).filter(|_| !self.doomed.contains(&object)).map(|row| self.describe(row))
    }

    pub fn describe(&self, row: &Row) -> CopyInfo {
        let object = row.object();
        let coverage = self.incomplete.get(&object).cloned().unwrap_or_else(|| Coverage::up_to(row.version));
        CopyInfo { object, coverage, damaged: self.damaged.contains(&object) }
    }

    pub fn scan(&self, from: ObjectId) -> impl Iterator<Item = CopyInfo> {
        let rows = self.table.iter_from(from).filter(|row| !self.doomed.contains(&row.object()));
        rows.map(|row| self.describe(row))
    }

    pub fn partitions(&self) -> Vec<Partition> {
        self.partitions.keys().copied().collect()
    }

    pub fn count(&self, partition: Partition) -> usize {
        self.partitions.get(&partition).map_or(0, |members| members.slots.len())
    }

    pub fn digest(&self, partition: Partition) -> u64 {
        self.partitions.get(&partition).map_or(0, |members| members.digest)
    }

    pub fn list(&self, partition: Partition) -> Vec<CopyInfo> {
        let slots = self.partitions.get(&partition).into_iter().flat_map(|members| &members.slots);
        let mut slots: Vec<_> = slots.map(|&(disk, slot)| (DiskId(u64::from_le_bytes(disk)), slot)).collect();
        slots.sort_unstable();
        let births = |same: &[(DiskId, Slot)]| {
            self.scan(ObjectId { disk: same[0].0, slot: same[0].1, birth: Position::ZERO }).take(same.len())
        };
        slots.chunk_by(PartialEq::eq).flat_map(births).collect()
    }

    /// Hides a copy, or one that is about to be made, until the log says that it is removed.
    pub fn doom(&mut self, object: ObjectId) {
        let old = self.info(object);
        self.relist(old.as_ref(), None);
        self.doomed.insert(object);
    }

    pub fn apply(&mut self, record: Record, location: Location) {
        match record {
            Record::State(state) => {
                self.drop_deltas(state.info.object);
                self.put(state.info, location);
            }
            Record::Delta { info, edits } => {
                let object = info.object;
                if self.update(info) && !edits.is_empty() {
                    let deltas = self.deltas.entry(object).or_default();
                    self.delta_bytes += edits.len() + if deltas.is_empty() { DELTA_OVERHEAD } else { 0 };
                    deltas.extend_from_slice(&edits);
                }
            }
            Record::Removed(object) => {
                self.state_bytes -= self.table.remove(object).map_or(0, |row| row.state().length.into());
                self.drop_deltas(object);
                self.incomplete.remove(&object);
                self.damaged.remove(&object);
                self.doomed.remove(&object);
            }
            Record::Spare(_) | Record::Taken(_) | Record::Totals(_) | Record::Unverified => {}
        }
    }

    fn drop_deltas(&mut self, object: ObjectId) {
        self.delta_bytes -= self.deltas.remove(&object).map_or(0, |deltas| deltas.len() + DELTA_OVERHEAD);
    }

    fn put(&mut self, info: CopyInfo, state: Location) {
        let old = self.table.insert(Row::new(info.object, state, info.coverage.version()));
        self.state_bytes += u64::from(state.length);
        self.state_bytes -= old.map_or(0, |old| old.state().length.into());
        self.follow(old, info);
    }

    /// Says whether there is such a copy.
    fn update(&mut self, info: CopyInfo) -> bool {
        let Some(row) = self.table.get_mut(info.object) else { return false };
        let old = *row;
        row.version = info.coverage.version();
        self.follow(Some(old), info);
        true
    }

    /// Brings everything else into line with a row that has changed.
    fn follow(&mut self, old: Option<Row>, info: CopyInfo) {
        let object = info.object;
        if !self.replaying && !self.doomed.contains(&object) {
            let old = old.map(|old| self.describe(&old));
            self.relist(old.as_ref(), Some(&info));
        }
        if info.damaged {
            self.damaged.insert(object);
        } else {
            self.damaged.remove(&object);
        }
        if info.coverage.is_whole() {
            self.incomplete.remove(&object);
        } else {
            self.incomplete.insert(object, info.coverage);
        }
    }

    /// Tells a copy's partition that it has appeared, changed or gone.
    pub fn relist(&mut self, old: Option<&CopyInfo>, new: Option<&CopyInfo>) {
        let Some(object) = old.or(new).map(|info| info.object).filter(|_| old != new) else { return };
        let members = self.partitions.entry(object.partition()).or_default();
        members.digest ^= old.map_or(0, fingerprint) ^ new.map_or(0, fingerprint);
        let (slots, member) = (&mut members.slots, (object.disk.0.to_le_bytes(), object.slot));
        if old.is_none() {
            if slots.len() == slots.capacity() {
                slots.reserve_exact(2 + slots.len() / 8);
            }
            slots.push(member);
            self.visible += 1;
        } else if new.is_none() {
            slots.swap_remove(slots.iter().position(|&other| other == member).expect("it was listed"));
            self.visible -= 1;
            if slots.is_empty() {
                self.partitions.remove(&object.partition());
            }
        }
    }
}

/// Nodes compare sums of these, so it is part of the wire format.
fn fingerprint(info: &CopyInfo) -> u64 {
    let ObjectId { disk, slot, birth } = info.object;
    let id = [disk.0, slot.0.into(), birth.0].map(u64::to_le_bytes);
    info.coverage.spans().iter().fold(xxh3_64_with_seed(id.as_flattened(), 0), |hash, (from, to)| {
        xxh3_64_with_seed([from.0, to.0].map(u64::to_le_bytes).as_flattened(), hash)
    })
}
