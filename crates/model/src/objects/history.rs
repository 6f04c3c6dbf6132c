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

/// The result of folding the log up to some position.
#[derive(Clone, Debug)]
pub struct Inodes {
    pub disk: Option<Pin>,
    snapshots: Vec<(u8, Pin)>,
    /// The position of the last write to the object.
    pub version: u8,
    writable: bool,
}

impl Inodes {
    pub fn pins(&self) -> impl Iterator<Item = &Pin> {
        self.disk.iter().chain(self.snapshots.iter().map(|(_, pin)| pin))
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
}

impl History {
    pub fn of(changes: &[Change]) -> History {
        let empty = Inodes { disk: Some(Pin::default()), snapshots: vec![], version: 0, writable: true };
        let start = History { changes: vec![], writes: [None; POSITIONS], folds: vec![empty] };
        changes.iter().fold(start, |history, &change| history.then(change))
    }

    /// Every history of up to `length` changes, but for those with changes that do nothing. Indices are
    /// independent except for sharing a version and a fetch, so the second is written at most once.
    pub fn all(length: u8) -> Vec<History> {
        let mut all = vec![History::of(&[Change::Write(0)]), History::of(&[Change::Write(1)])];
        let mut next = 0;
        while let Some(history) = all.get(next).filter(|history| history.end() < length).cloned() {
            all.extend(history.next_changes().into_iter().map(|change| history.clone().then(change)));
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

    fn next_changes(&self) -> Vec<Change> {
        let inodes = self.at(self.end());
        let mut changes: Vec<Change> = inodes.snapshots.iter().map(|&(at, _)| Change::Delete(at)).collect();
        if let Some(disk) = inodes.disk.filter(|_| inodes.writable) {
            changes.extend(inodes.snapshots.iter().map(|&(at, _)| Change::RollBack(at)));
            changes.extend(once(Change::Snapshot).filter(|again| self.changes.last() != Some(again)));
            changes.extend(once(Change::Write(1)).filter(|again| !self.changes.contains(again)));
            changes.extend(disk.blocks[0].map(|_| Change::Trim(0)));
            changes.extend([Change::Write(0), Change::Release]);
        }
        changes
    }

    fn then(mut self, change: Change) -> History {
        let mut inodes = self.at(self.end()).clone();
        let position = self.end() + 1;
        match (change, &mut inodes.disk) {
            (Change::Delete(name), _) => inodes.snapshots.retain(|&(at, _)| at != name),
            (Change::Write(index), Some(disk)) if inodes.writable => {
                let floor = inodes.snapshots.last().map_or(0, |&(at, _)| at);
                self.writes[usize::from(position)] = Some(Write { index, floor });
                disk.blocks[usize::from(index)] = Some(position);
                (disk.version, inodes.version) = (position, position);
            }
            (Change::Trim(index), Some(disk)) => disk.blocks[usize::from(index)] = None,
            (Change::Snapshot, Some(disk)) => inodes.snapshots.push((position, *disk)),
            (Change::RollBack(name), disk) => {
                *disk = inodes.snapshots.iter().find(|&&(at, _)| at == name).map(|&(_, pin)| pin);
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
