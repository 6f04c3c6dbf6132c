//! The newest change to each block that the last checkpoint doesn't cover.

use std::collections::BTreeMap;
use std::ops::{Bound, Range, RangeInclusive};

use bytes::Bytes;
use kelpie_inode::Step;
use kelpie_types::{BLOCK_SIZE, Block, Content, Map, Position, Slot};
use smallvec::SmallVec;

/// A stretch of blocks changed by one record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Run {
    pub blocks: Range<u64>,
    /// It must be committed before a read may show the run.
    pub position: Position,
    /// An earlier writer staged it, and write-back has yet to fetch its bytes.
    pub absent: bool,
    /// Empty for zeros.
    pub bytes: Bytes,
}

impl Run {
    /// What the record does to the dirty map, if it is a write or a trim.
    pub fn of(step: &Step) -> Option<Self> {
        Some(Self {
            blocks: step.blocks()?,
            position: step.position,
            absent: step.lacks_bytes(),
            bytes: step.body.clone(),
        })
    }

    pub fn part(&self, blocks: Range<u64>) -> Self {
        let offset = |block: u64| (block - self.blocks.start) as usize * BLOCK_SIZE;
        let bytes = if self.bytes.is_empty() {
            Bytes::new()
        } else {
            self.bytes.slice(offset(blocks.start)..offset(blocks.end))
        };
        Self { blocks, bytes, ..*self }
    }
}

/// Runs that don't overlap. It serves reads only: write-back works from the log's
/// tail, so replacing a run here can't lose what an older snapshot needs.
#[derive(Default)]
pub(crate) struct DirtyMap {
    /// By their last block.
    runs: BTreeMap<u64, Run>,
    /// Records of one block. A busy disk has so many that a tree of them would miss the CPU's cache at each level.
    singles: Map<u64, (Position, Bytes)>,
}

impl DirtyMap {
    pub fn insert(&mut self, run: Run) {
        let Run { blocks: Range { start, end }, position, .. } = run;
        let hide = |old: Position| assert!(old <= position, "an older change never hides a newer one");
        while let Some((&last, old)) = self.runs.range(start..).next()
            && old.blocks.start < end
        {
            let old = self.runs.remove(&last).expect("it was just found");
            hide(old.position);
            if old.blocks.start < start {
                self.runs.insert(start - 1, old.part(old.blocks.start..start));
            }
            if old.blocks.end > end {
                self.runs.insert(last, old.part(end..old.blocks.end));
            }
        }
        if end == start + 1 && !run.absent {
            self.singles.insert(start, (position, run.bytes)).inspect(|old| hide(old.0));
        } else if start < end {
            for block in self.singles_within(start..end) {
                self.singles.remove(&block).inspect(|old| hide(old.0));
            }
            self.runs.insert(end - 1, run);
        }
    }

    /// In order.
    fn singles_within(&self, blocks: Range<u64>) -> SmallVec<[u64; 2]> {
        if blocks.end.saturating_sub(blocks.start) <= self.singles.len() as u64 {
            return blocks.filter(|block| self.singles.contains_key(block)).collect();
        }
        let mut found: SmallVec<_> =
            self.singles.keys().copied().filter(|block| blocks.contains(block)).collect();
        found.sort_unstable();
        found
    }

    /// The dirty parts of `blocks`, in order.
    pub fn within(&self, blocks: Range<u64>) -> impl Iterator<Item = Run> {
        let (Range { start, end }, mut singles) =
            (blocks.clone(), self.singles_within(blocks).into_iter().peekable());
        let runs = self.runs.range(start..).map(|(_, run)| run);
        let mut runs = runs.take_while(move |run| run.blocks.start < end).peekable();
        std::iter::from_fn(move || {
            let Some(block) =
                singles.next_if(|&block| runs.peek().is_none_or(|run| block < run.blocks.start))
            else {
                return runs.next().map(|run| run.part(run.blocks.start.max(start)..run.blocks.end.min(end)));
            };
            let (position, bytes) = self.singles[&block].clone();
            Some(Run { blocks: block..block + 1, position, absent: false, bytes })
        })
    }

    /// The slots that have a dirty block, in order.
    pub fn slots(&self) -> Vec<RangeInclusive<Slot>> {
        let mut slots: Vec<RangeInclusive<Slot>> = Vec::new();
        for Run { blocks, .. } in self.within(0..u64::MAX) {
            let unlisted = slots.last().map_or(Slot(0), |last| Slot(last.end().0 + 1));
            let stretch = Slot::of_block(blocks.start).max(unlisted)..=Slot::of_block(blocks.end - 1);
            slots.extend(Some(stretch).filter(|stretch| !stretch.is_empty()));
        }
        slots
    }

    /// Gives a block its bytes, if it is still that of the absent write at `position`.
    pub fn supply(&mut self, block: u64, position: Position, bytes: &Bytes) {
        let absent = self.within(block..block + 1).find(|run| run.absent && run.position == position);
        if let Some(run) = absent {
            self.insert(Run { absent: false, bytes: bytes.clone(), ..run });
        }
    }

    /// [`Self::supply`] for those of a slot's `blocks` that have data.
    pub fn supply_blocks(&mut self, slot: Slot, blocks: &[Block]) {
        for block in blocks {
            if let Content::Data(data) = &block.content {
                self.supply(slot.block(block.index), block.position, &data.bytes);
            }
        }
    }

    /// Forgets the records of one block that a checkpoint now covers. Freeing their bytes is the greater part of the work.
    pub fn clean_singles(&mut self, through: Position) -> Vec<Bytes> {
        let covered = self.singles.extract_if(|_, (position, _)| *position <= through);
        let covered = covered.map(|(_, (_, bytes))| bytes).collect::<Vec<_>>();
        // A disk that has stayed busy will soon have as many again.
        self.singles.shrink_to(if self.singles.is_empty() { 0 } else { self.singles.len() + covered.len() });
        covered
    }

    /// Forgets the others that it covers, among `count` runs from block `from` on. Gives where to go on.
    pub fn clean(&mut self, through: Position, from: u64, count: usize) -> Option<u64> {
        let next = self.runs.range(from..).nth(count).map(|(&last, _)| last);
        let span = (Bound::Included(from), next.map_or(Bound::Unbounded, Bound::Excluded));
        self.runs.extract_if(span, |_, run| run.position <= through).for_each(drop);
        next
    }
}

/// The stretches that hold data, sorted by start, when `dirty` runs lie over those that are `stored`.
/// Both are in order.
pub(crate) fn overlay(dirty: &[Run], stored: Vec<Range<u64>>) -> Vec<Range<u64>> {
    let has_data = |run: &&Run| run.absent || !run.bytes.is_empty();
    let mut data: Vec<_> = dirty.iter().filter(has_data).map(|run| run.blocks.clone()).collect();
    for mut stretch in stored {
        let later = &dirty[dirty.partition_point(|run| run.blocks.end <= stretch.start)..];
        for run in later.iter().take_while(|run| run.blocks.start < stretch.end) {
            data.push(stretch.start..run.blocks.start);
            stretch.start = run.blocks.end;
        }
        data.push(stretch);
    }
    data.retain(|stretch| !stretch.is_empty());
    data.sort_unstable_by_key(|stretch| stretch.start);
    data
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run(blocks: Range<u64>, position: u64) -> Run {
        let bytes: Vec<u8> = blocks.clone().flat_map(|block| [block as u8; BLOCK_SIZE]).collect();
        Run { blocks, position: Position(position), absent: false, bytes: bytes.into() }
    }

    #[test]
    fn a_newer_run_splits_an_older_one_and_outlives_its_checkpoint() {
        let mut map = DirtyMap::default();
        map.insert(run(0..10, 1));
        map.insert(run(12..14, 2));
        map.insert(run(4..6, 3));
        map.insert(run(9..13, 4));
        let expected = [run(1..4, 1), run(4..6, 3), run(6..9, 1), run(9..13, 4), run(13..14, 2)];
        assert_eq!(map.within(1..20).collect::<Vec<_>>(), expected);
        assert_eq!(map.clean(Position(2), 0, 2), Some(8));
        assert_eq!(map.clean(Position(2), 8, 3), None);
        assert_eq!(map.within(5..10).collect::<Vec<_>>(), [run(5..6, 3), run(9..10, 4)]);
    }

    #[test]
    fn single_blocks_and_longer_runs_replace_each_other_and_come_in_order() {
        let mut map = DirtyMap::default();
        let changes = [0..4, 9..10, 1..2, 5..6, 6..7, 6..8, 5..6, 2048..2049];
        (1..).zip(changes).for_each(|(position, blocks)| map.insert(run(blocks, position)));
        let expected = [run(0..1, 1), run(1..2, 3), run(2..4, 1), run(5..6, 7), run(6..8, 6), run(9..10, 2)];
        assert_eq!(map.within(0..100).collect::<Vec<_>>(), expected);
        assert_eq!(map.within(5..8).collect::<Vec<_>>(), expected[3..5]);
        assert_eq!(map.slots(), [Slot(0)..=Slot(0), Slot(2)..=Slot(2)]);
        assert_eq!((map.clean_singles(Position(3)).len(), map.clean(Position(3), 0, 9)), (2, None));
        assert_eq!(map.within(0..100).collect::<Vec<_>>(), expected[3..5]);
        map.insert(run(0..4000, 9));
        assert_eq!(map.within(0..u64::MAX).collect::<Vec<_>>(), [run(0..4000, 9)]);
    }

    #[test]
    fn a_dirty_trim_makes_a_hole_in_stored_data_and_an_absent_write_does_not() {
        let trim = Run { bytes: Bytes::new(), ..run(2..4, 1) };
        let absent = Run { bytes: Bytes::new(), absent: true, ..run(7..9, 2) };
        assert_eq!(
            overlay(&[trim, absent, run(20..21, 3)], vec![0..6, 8..12]),
            [0..2, 4..6, 7..9, 9..12, 20..21]
        );
    }
}
