//! Every block of every disk and snapshot, and from that what must be stored and who pays for it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// The blocks that are ever written. They lie across two objects, in another page of the inode, and in another directory.
pub const AREAS: [Range<u64>; 3] = [area(1024 - 32), area(200 * 1024), area(17_000 * 1024)];
/// In blocks. All but the last end within an area.
pub const SIZES: [u64; 4] = [AREAS[0].start + 48, AREAS[1].start + 24, AREAS[2].start + 40, 20_000 * 1024];
/// A root, two directories and three pages.
const BLOCKS_PER_INODE: usize = 6;
/// What a store counts as used includes its own maps of the blocks.
const BLOCKS_OF_MAPS: usize = 12;

const fn area(start: u64) -> Range<u64> {
    start..start + 64
}

/// One block that the cluster has stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Block {
    pub index: u64,
    /// It is filled with this.
    pub number: u64,
    /// The disk that wrote or flattened it, and when.
    pub origin: (u64, u64),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Image {
    /// In blocks.
    pub size: u64,
    pub blocks: BTreeMap<u64, Block>,
}

pub struct Snapshot {
    /// Rises with time, and gives its name.
    pub serial: u64,
    pub image: Image,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Plain,
    Trashed,
    Mirror,
    /// Only its snapshots are left.
    Kept,
}

pub struct Disk {
    pub name: String,
    pub state: State,
    /// For it and each ancestor but the first, oldest first: the snapshot that it was cloned from, and its id. Disks are
    /// billed in this order.
    pub descent: Vec<(u64, u64)>,
    pub live: Image,
    pub snapshots: Vec<Snapshot>,
}

/// In blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bill {
    pub own: u64,
    pub shared: u64,
    pub in_snapshots: u64,
}

/// By id.
#[derive(Default)]
pub struct Family(pub BTreeMap<u64, Disk>);

impl Image {
    pub fn empty(size: u64) -> Self {
        Self { size, blocks: BTreeMap::new() }
    }

    /// The parts of the areas that it reaches.
    pub fn areas(&self) -> Vec<Range<u64>> {
        AREAS.iter().map(|area| area.start..area.end.min(self.size)).filter(|it| !it.is_empty()).collect()
    }

    /// Zero stands for a hole.
    pub fn numbers(&self, blocks: Range<u64>) -> impl Iterator<Item = u64> {
        blocks.map(|index| self.blocks.get(&index).map_or(0, |block| block.number))
    }

    pub fn write(&mut self, blocks: Range<u64>, disk: u64, number: u64) {
        self.blocks.extend(blocks.map(|index| (index, Block { index, number, origin: (disk, number) })));
    }

    pub fn trim(&mut self, blocks: Range<u64>) {
        self.blocks.retain(|index, _| !blocks.contains(index));
    }

    pub fn resize(&mut self, size: u64) {
        self.size = size;
        self.trim(size..u64::MAX);
    }

    pub fn flatten(&mut self, disk: u64, serial: u64) {
        self.blocks.values_mut().filter(|it| it.origin.0 != disk).for_each(|it| it.origin = (disk, serial));
    }
}

impl Snapshot {
    pub fn name(&self) -> String {
        format!("s{}", self.serial)
    }
}

impl Disk {
    fn reads(&self) -> BTreeSet<Block> {
        let images = self.snapshots.iter().map(|it| &it.image).chain([&self.live]);
        images.flat_map(|image| image.blocks.values()).copied().collect()
    }
}

impl Family {
    /// How many blocks one copy of everything takes: those that can be read, and at most so many of inodes and maps.
    pub fn stored(&self) -> std::ops::RangeInclusive<u64> {
        let data = BTreeSet::from_iter(self.0.values().flat_map(Disk::reads)).len();
        // A deleted snapshot's inode stays for as long as its clones need it.
        let held = self.0.values().flat_map(|disk| &disk.descent).map(|&(snapshot, _)| snapshot);
        let named: usize = self.0.values().map(|disk| 1 + disk.snapshots.len()).sum();
        data as u64
            ..=(data + BLOCKS_OF_MAPS + BLOCKS_PER_INODE * (named + BTreeSet::from_iter(held).len())) as u64
    }

    /// Each block is billed to the first disk that can read it.
    pub fn bills(&self) -> BTreeMap<u64, Bill> {
        let (mut disks, mut billed) = (Vec::from_iter(&self.0), BTreeSet::new());
        disks.sort_by_key(|(_, disk)| &disk.descent);
        let bill = |(&id, disk): (&u64, &Disk)| {
            let own = disk.live.blocks.values().filter(|&&block| billed.insert(block)).count() as u64;
            let in_snapshots = disk.reads().into_iter().filter(|&block| billed.insert(block)).count() as u64;
            (id, Bill { own, shared: disk.live.blocks.len() as u64 - own, in_snapshots })
        };
        disks.into_iter().map(bill).collect()
    }
}
