//! The newest change to each block that the last checkpoint doesn't cover.

use std::collections::BTreeMap;
use std::ops::{Bound, Range, RangeInclusive};

use bytes::Bytes;
use kelpie_types::{BLOCK_SIZE, BLOCKS_PER_OBJECT, Position, Slot};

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

/// Runs that don't overlap, by their last block. It serves reads only: write-back works from the log's
/// tail, so replacing a run here can't lose what an older snapshot needs.
#[derive(Default)]
pub(crate) struct DirtyMap(BTreeMap<u64, Run>);

impl DirtyMap {
    pub fn insert(&mut self, run: Run) {
        self.cut(run.blocks.clone(), run.position);
        if !run.blocks.is_empty() {
            self.0.insert(run.blocks.end - 1, run);
        }
    }

    fn cut(&mut self, Range { start, end }: Range<u64>, position: Position) {
        while let Some((&last, old)) = self.0.range(start..).next()
            && old.blocks.start < end
        {
            let old = self.0.remove(&last).expect("it was just found");
            assert!(old.position <= position, "an older change never hides a newer one");
            if old.blocks.start < start {
                self.0.insert(start - 1, old.part(old.blocks.start..start));
            }
            if old.blocks.end > end {
                self.0.insert(last, old.part(end..old.blocks.end));
            }
        }
    }

    /// The dirty parts of `blocks`, in order.
    pub fn within(&self, blocks: Range<u64>) -> impl Iterator<Item = Run> {
        let runs = self
            .0
            .range(blocks.start..)
            .map(|(_, run)| run)
            .take_while(move |run| run.blocks.start < blocks.end);
        runs.map(move |run| run.part(run.blocks.start.max(blocks.start)..run.blocks.end.min(blocks.end)))
    }

    /// The slots that have a dirty block, in order.
    pub fn slots(&self) -> Vec<RangeInclusive<Slot>> {
        let (mut slots, mut from) = (Vec::new(), 0);
        while let Some(Run { blocks, .. }) = self.within(from..u64::MAX).next() {
            let last = Slot::of_block(blocks.end - 1);
            slots.push(Slot::of_block(blocks.start)..=last);
            from = last.block(0) + BLOCKS_PER_OBJECT as u64;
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

    /// Forgets what a checkpoint now covers, among `count` runs from block `from` on. Gives where to go on.
    pub fn clean(&mut self, through: Position, from: u64, count: usize) -> Option<u64> {
        let next = self.0.range(from..).nth(count).map(|(&last, _)| last);
        let span = (Bound::Included(from), next.map_or(Bound::Unbounded, Bound::Excluded));
        self.0.extract_if(span, |_, run| run.position <= through).for_each(drop);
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
    fn a_dirty_trim_makes_a_hole_in_stored_data_and_an_absent_write_does_not() {
        let trim = Run { bytes: Bytes::new(), ..run(2..4, 1) };
        let absent = Run { bytes: Bytes::new(), absent: true, ..run(7..9, 2) };
        assert_eq!(
            overlay(&[trim, absent, run(20..21, 3)], vec![0..6, 8..12]),
            [0..2, 4..6, 7..9, 9..12, 20..21]
        );
    }
}
