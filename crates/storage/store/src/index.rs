//! What memory knows of every copy: the sum of the log's records.

use std::collections::{BTreeMap, BTreeSet};

use kelpie_types::{Coverage, DiskId, ObjectId, Partition, Position, Slot};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::CopyInfo;
use crate::record::Record;
use crate::root::Root;
use crate::table::{Row, Table};

/// Roughly the memory that a copy takes besides the bytes of its root: its row, its place in its partition,
/// and the allocator's header.
const ROW_MEMORY: u64 = 104;
/// Roughly what a state record has besides the root.
const STATE_OVERHEAD: u64 = 24;
/// A map that is no more than this many bytes of edits stays so: a listing would save little.
const SMALL_MAP_BYTES: usize = 256;

/// The bytes of a root that a flush would take out of memory.
pub fn flushable_bytes(root: &[u8]) -> u64 {
    let Root { directory, edits } = Root::of(root);
    if directory.is_empty() && edits.len() <= SMALL_MAP_BYTES { 0 } else { edits.len() as u64 }
}

/// The bytes of one root.
struct Size {
    edits: u64,
    rest: u64,
}

impl Size {
    fn of(root: &[u8]) -> Self {
        let edits = flushable_bytes(root);
        Self { edits, rest: root.len() as u64 - edits }
    }
}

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
    /// How many rows there are, and how many of those have edits to flush.
    rows: u64,
    pub edited: u64,
    /// Those edits' bytes, and all the other bytes of roots.
    pub edit_bytes: u64,
    pub directory_bytes: u64,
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

    /// Even of a copy that is doomed.
    pub fn root(&self, object: ObjectId) -> Option<Root<'_>> {
        self.table.get(object).map(|row| Root::of(&row.root))
    }

    /// About the length of a state record for every copy.
    pub fn state_bytes(&self) -> u64 {
        self.rows * STATE_OVERHEAD + self.directory_bytes + self.edit_bytes
    }

    pub fn memory_besides_edits(&self) -> u64 {
        self.rows * ROW_MEMORY + self.directory_bytes
    }

    pub fn describe(&self, row: &Row) -> CopyInfo {
        self.describe_at(row.object, row.version)
    }

    fn describe_at(&self, object: ObjectId, version: Position) -> CopyInfo {
        let coverage = self.incomplete.get(&object).cloned().unwrap_or_else(|| Coverage::up_to(version));
        CopyInfo { object, coverage, damaged: self.damaged.contains(&object) }
    }

    pub fn scan(&self, from: ObjectId) -> impl Iterator<Item = CopyInfo> {
        let rows = self.table.iter_from(from).filter(|row| !self.doomed.contains(&row.object));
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
        let births =
            |same: &[(DiskId, Slot)]| self.scan(ObjectId::first_in(same[0].0, same[0].1)).take(same.len());
        slots.chunk_by(PartialEq::eq).flat_map(births).collect()
    }

    /// Hides a copy, or one that is about to be made, until the log says that it is removed.
    pub fn doom(&mut self, object: ObjectId) {
        let old = self.info(object);
        self.relist(old.as_ref(), None);
        self.doomed.insert(object);
    }

    pub fn apply(&mut self, record: Record) {
        match record {
            Record::State { info, root } => {
                self.count_in(Size::of(root));
                let old = self.table.insert(Row {
                    object: info.object,
                    version: info.coverage.version(),
                    root: root.into(),
                });
                old.iter().for_each(|old| self.count_out(Size::of(&old.root)));
                self.follow(old.map(|old| old.version), info);
            }
            Record::Delta { info, edits } => {
                let Some(row) = self.table.get_mut(info.object) else { return };
                let (old_version, old_size) = (row.version, Size::of(&row.root));
                let mut root = std::mem::take(&mut row.root).into_vec();
                root.reserve_exact(edits.len());
                root.extend_from_slice(edits);
                (row.version, row.root) = (info.coverage.version(), root.into());
                let size = Size::of(&row.root);
                self.count_in(size);
                self.count_out(old_size);
                self.follow(Some(old_version), info);
            }
            Record::Removed(object) => {
                self.table.remove(object).inspect(|row| self.count_out(Size::of(&row.root)));
                self.incomplete.remove(&object);
                self.damaged.remove(&object);
                self.doomed.remove(&object);
            }
            _ => {}
        }
    }

    fn count_in(&mut self, size: Size) {
        self.rows += 1;
        self.edited += u64::from(size.edits > 0);
        self.edit_bytes += size.edits;
        self.directory_bytes += size.rest;
    }

    fn count_out(&mut self, size: Size) {
        self.rows -= 1;
        self.edited -= u64::from(size.edits > 0);
        self.edit_bytes -= size.edits;
        self.directory_bytes -= size.rest;
    }

    /// Brings everything else into line with a row that has changed.
    fn follow(&mut self, old_version: Option<Position>, info: CopyInfo) {
        let object = info.object;
        if !self.replaying && !self.doomed.contains(&object) {
            let old = old_version.map(|version| self.describe_at(object, version));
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
        // A sum and not an exclusive or, so that the same copy on two of a node's drives doesn't cancel out.
        let change = new.map_or(0, fingerprint).wrapping_sub(old.map_or(0, fingerprint));
        members.digest = members.digest.wrapping_add(change);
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
    let ObjectId { disk, slot, birth, branch } = info.object;
    let id = [disk.0, slot.0.into(), birth.0, branch.0].map(u64::to_le_bytes);
    info.coverage.spans().iter().fold(xxh3_64_with_seed(id.as_flattened(), 0), |hash, (from, to)| {
        xxh3_64_with_seed([from.0, to.0].map(u64::to_le_bytes).as_flattened(), hash)
    })
}
