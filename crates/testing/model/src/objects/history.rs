//! A disk's log as it concerns one object of two blocks, and the inodes that folding it gives.

use std::iter::once;

/// Position zero is before the first record.
pub const POSITIONS: usize = 9;
pub const INDICES: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Change {
    Write(u8),
    /// Takes the block out of the inode, and leaves the object alone.
    Trim(u8),
    Snapshot,
    /// Snapshots are named by their positions.
    Delete(u8),
    /// The disk goes back to a snapshot. Its later writes go to another object.
    RollBack(u8),
    /// The disk stops naming the object, as when the whole slot is trimmed.
    Release,
}

/// What one inode says about the object.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pin {
    pub version: u8,
    /// For each index that the inode names, the position of the right block.
    blocks: [Option<u8>; INDICES as usize],
}

impl Pin {
    /// Each index, with the position of the right block.
    pub fn blocks(&self) -> impl Iterator<Item = (u8, u8)> {
        (0..).zip(self.blocks).filter_map(|(index, position)| Some((index, position?)))
    }
}

/// Where an inode hangs in the tree of snapshots.
#[derive(Clone, Copy, Debug, Default)]
struct Ancestry {
    /// Its nearest ancestor that hasn't been deleted, or zero.
    parent: u8,
    /// Whatever it has and its parent hasn't was written after this.
    since: u8,
}

/// The result of folding the log up to some position.
#[derive(Clone, Debug)]
pub struct Inodes {
    pub disk: Option<Pin>,
    ancestry: Ancestry,
    snapshots: Vec<(u8, Pin, Ancestry)>,
    /// The position of the last write to the object.
    pub version: u8,
    writable: bool,
}

impl Inodes {
    pub fn pins(&self) -> impl Iterator<Item = &Pin> {
        self.disk.iter().chain(self.snapshots.iter().map(|(_, pin, _)| pin))
    }

    /// The pins of the inodes that can be the first in their line to have a write in (`after`, `until`].
    pub fn pins_for(&self, after: u8, until: u8) -> impl Iterator<Item = &Pin> {
        let disk = self.disk.iter().filter(move |_| self.ancestry.since < until);
        let snapshots = self.snapshots.iter().filter(move |(at, _, its)| *at > after && its.since < until);
        disk.chain(snapshots.map(|(_, pin, _)| pin))
    }

    fn delete(&mut self, name: u8, passes_on_ancestry: bool) {
        let Some((.., deleted)) = self.snapshots.extract_if(.., |(at, ..)| *at == name).next() else {
            return;
        };
        let all = self.snapshots.iter_mut().map(|(.., its)| its).chain([&mut self.ancestry]);
        all.filter(|its| its.parent == name && passes_on_ancestry).for_each(|child| *child = deleted);
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Write {
    pub index: u8,
    pub floor: u8,
}

#[derive(Clone, Debug)]
pub struct History {
    pub changes: Vec<Change>,
    pub writes: [Option<Write>; POSITIONS],
    folds: Vec<Inodes>,
    /// A deleted snapshot's children take its place in the tree.
    passes_on_ancestry: bool,
}

impl History {
    pub fn of(changes: &[Change]) -> History {
        Self::under(changes, true)
    }

    pub fn under(changes: &[Change], passes_on_ancestry: bool) -> History {
        let (disk, ancestry) = (Some(Pin::default()), Ancestry::default());
        let folds = vec![Inodes { disk, ancestry, snapshots: vec![], version: 0, writable: true }];
        let start = History { changes: vec![], writes: [None; POSITIONS], folds, passes_on_ancestry };
        changes.iter().fold(start, |history, &change| history.then(change))
    }

    /// Every history of up to `length` changes, but for those with changes that do nothing. Indices are
    /// independent except for sharing a version and a fetch, so the second is written at most once.
    /// With `branches`, snapshots and trims go on after a rollback.
    pub fn all(length: u8, branches: bool) -> Vec<History> {
        let mut all = vec![History::of(&[Change::Write(0)]), History::of(&[Change::Write(1)])];
        let mut next = 0;
        while let Some(history) = all.get(next).filter(|history| history.end() < length).cloned() {
            all.extend(history.next_changes(branches).into_iter().map(|change| history.clone().then(change)));
            next += 1;
        }
        all
    }

    pub fn end(&self) -> u8 {
        self.changes.len() as u8
    }

    pub fn at(&self, position: u8) -> &Inodes {
        &self.folds[usize::from(position)]
    }

    /// The positions of the writes to `index`, oldest first.
    pub fn writes_to(&self, index: u8) -> impl DoubleEndedIterator<Item = u8> {
        (1..=self.end())
            .filter(move |&at| self.writes[usize::from(at)].is_some_and(|write| write.index == index))
    }

    fn next_changes(&self, branches: bool) -> Vec<Change> {
        let inodes = self.at(self.end());
        let mut changes: Vec<Change> = inodes.snapshots.iter().map(|&(at, ..)| Change::Delete(at)).collect();
        if let Some(disk) = inodes.disk.filter(|_| inodes.writable || branches) {
            changes.extend(inodes.snapshots.iter().map(|&(at, ..)| Change::RollBack(at)));
            changes.extend(once(Change::Snapshot).filter(|again| self.changes.last() != Some(again)));
            changes.extend(disk.blocks[0].map(|_| Change::Trim(0)));
        }
        if inodes.disk.is_some() && inodes.writable {
            changes.extend(once(Change::Write(1)).filter(|again| !self.changes.contains(again)));
            changes.extend([Change::Write(0), Change::Release]);
        }
        changes
    }

    fn then(mut self, change: Change) -> History {
        let mut inodes = self.at(self.end()).clone();
        let position = self.end() + 1;
        match (change, &mut inodes.disk) {
            (Change::Delete(name), _) => inodes.delete(name, self.passes_on_ancestry),
            (Change::Write(index), Some(disk)) if inodes.writable => {
                let floor = inodes.snapshots.last().map_or(0, |&(at, ..)| at);
                self.writes[usize::from(position)] = Some(Write { index, floor });
                disk.blocks[usize::from(index)] = Some(position);
                (disk.version, inodes.version) = (position, position);
            }
            (Change::Trim(index), Some(disk)) => disk.blocks[usize::from(index)] = None,
            (Change::Snapshot, Some(disk)) => {
                inodes.snapshots.push((position, *disk, inodes.ancestry));
                inodes.ancestry = Ancestry { parent: position, since: position };
            }
            (Change::RollBack(name), disk) => {
                *disk = inodes.snapshots.iter().find(|&&(at, ..)| at == name).map(|&(_, pin, _)| pin);
                inodes.ancestry = Ancestry { parent: name, since: position };
                inodes.writable = false;
            }
            (Change::Release, disk) => *disk = None,
            _ => panic!("{change:?} doesn't concern the object after {:?}", self.changes),
        }
        self.changes.push(change);
        self.folds.push(inodes);
        self
    }
}
