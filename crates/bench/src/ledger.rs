//! What each block of a disk may hold.
//!
//! A write is ruled out only once a write that began after its answer has itself been answered. A read
//! may return any write that was not ruled out when the read began, or that began while it was waiting.

use std::collections::BTreeMap;
use std::ops::Range;

use smallvec::{SmallVec, smallvec};

use crate::block::{Block, Stamp};

/// Stands for whatever a block held before this run.
const ORIGINAL: u32 = 0;
const UNANSWERED: u32 = u32::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Wrong {
    #[error("zeros in place of data")]
    Zeros,
    #[error("the block is damaged, or was not written by this benchmark")]
    Damaged,
    #[error("the block belongs at another address or on another disk")]
    Misplaced,
    #[error("the block has since been overwritten")]
    Stale,
}

/// What a block may hold before this run writes to it.
#[derive(Clone, Copy)]
pub enum Original {
    ZerosOrAnyRun,
    AnyRun,
    Run(u64),
}

#[derive(Clone, Copy)]
struct Candidate {
    write: u32,
    /// The first write to begin after this one was answered.
    successor: u32,
}

pub struct Ledger {
    run: u64,
    disk: u32,
    /// `None` if nothing will be read, and so nothing need be remembered.
    original: Option<Original>,
    next_write: u32,
    /// A tree, because a hash table's pauses to grow would be counted against the server.
    blocks: BTreeMap<u64, SmallVec<[Candidate; 2]>>,
}

/// The answers that one read may give.
pub struct Allowed {
    /// Blocks and writes, in order of block. A block that is missing had not been written.
    candidates: SmallVec<[(u64, u32); 2]>,
    first_later_write: u32,
}

impl Ledger {
    pub fn new(run: u64, disk: u32, original: Option<Original>) -> Self {
        Self { run, disk, original, next_write: ORIGINAL + 1, blocks: BTreeMap::new() }
    }

    /// Returns the stamp of the write's first block.
    pub fn begin_write(&mut self, blocks: Range<u64>) -> Stamp {
        let stamp = Stamp { run: self.run, disk: self.disk, write: self.next_write, block: blocks.start };
        self.next_write = self.next_write.checked_add(1).expect("a run is under 4 billion writes a disk");
        if self.original.is_some() {
            for block in blocks {
                let untouched = || smallvec![Candidate { write: ORIGINAL, successor: ORIGINAL }];
                let candidates = self.blocks.entry(block).or_insert_with(untouched);
                candidates.push(Candidate { write: stamp.write, successor: UNANSWERED });
            }
        }
        stamp
    }

    pub fn end_write(&mut self, blocks: Range<u64>, write: u32) {
        for (_, candidates) in self.blocks.range_mut(blocks) {
            candidates.retain(|candidate| {
                if candidate.write == write {
                    candidate.successor = self.next_write;
                }
                candidate.successor > write
            });
        }
    }

    pub fn begin_read(&self, blocks: Range<u64>) -> Allowed {
        let candidates = self
            .blocks
            .range(blocks)
            .flat_map(|(block, candidates)| candidates.iter().map(|candidate| (*block, candidate.write)));
        Allowed { candidates: candidates.collect(), first_later_write: self.next_write }
    }

    pub fn check(&self, allowed: &Allowed, block: u64, data: &Block) -> Result<(), Wrong> {
        let from = allowed.candidates.partition_point(|(other, _)| *other < block);
        let to = allowed.candidates.partition_point(|(other, _)| *other <= block);
        let candidates = &allowed.candidates[from..to];
        let may_be = |write| candidates.contains(&(block, write));
        let may_be_original = candidates.is_empty() || may_be(ORIGINAL);
        let require = |holds, wrong| if holds { Ok(()) } else { Err(wrong) };

        let Some(stamp) = Stamp::of(data) else {
            require(data.iter().fold(0, |all, byte| all | byte) == 0, Wrong::Damaged)?;
            let sparse = matches!(self.original, Some(Original::ZerosOrAnyRun));
            return require(sparse && may_be_original, Wrong::Zeros);
        };
        require(stamp.block == block, Wrong::Misplaced)?;
        if stamp.run == self.run {
            require(stamp.disk == self.disk, Wrong::Misplaced)?;
            return require(may_be(stamp.write) || stamp.write >= allowed.first_later_write, Wrong::Stale);
        }
        // An earlier run may have numbered the disks otherwise, or this may be a clone of its disk.
        if let Some(Original::Run(prefill)) = self.original {
            require(stamp.run == prefill, Wrong::Stale)?;
            require(stamp.disk == self.disk, Wrong::Misplaced)?;
        }
        require(may_be_original, Wrong::Stale)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::block::BLOCK_SIZE;

    const ZEROS: Block = [0; BLOCK_SIZE];
    const EARLIER: Stamp = Stamp { run: 8, disk: 1, write: 5, block: 0 };

    fn data(stamp: Stamp) -> Block {
        let mut block = ZEROS;
        stamp.fill(&mut block);
        block
    }

    fn read_now(ledger: &Ledger, answer: &Block) -> Result<(), Wrong> {
        ledger.check(&ledger.begin_read(0..2), 0, answer)
    }

    #[test]
    fn overlapping_writes_may_land_in_either_order_until_a_later_one_is_answered() {
        let mut ledger = Ledger::new(9, 1, Some(Original::ZerosOrAnyRun));
        let [first, second] = [ledger.begin_write(0..1), ledger.begin_write(0..2)];
        assert_eq!(read_now(&ledger, &ZEROS), Ok(()));
        ledger.end_write(0..1, first.write);
        assert_eq!(read_now(&ledger, &ZEROS), Err(Wrong::Zeros));
        assert_eq!(read_now(&ledger, &data(EARLIER)), Err(Wrong::Stale));
        ledger.end_write(0..2, second.write);

        let slow_read = ledger.begin_read(0..1);
        let third = ledger.begin_write(0..1);
        ledger.end_write(0..1, third.write);
        for stamp in [first, second, third] {
            assert_eq!(ledger.check(&slow_read, 0, &data(stamp)), Ok(()));
        }
        let verdicts = [first, second, third].map(|stamp| read_now(&ledger, &data(stamp)));
        assert_eq!(verdicts, [Err(Wrong::Stale), Err(Wrong::Stale), Ok(())]);
    }

    #[test]
    fn an_unwritten_block_must_hold_what_the_disk_began_with() {
        let answers = [
            ZEROS,
            data(EARLIER),
            data(Stamp { run: 7, ..EARLIER }),
            data(Stamp { disk: 2, ..EARLIER }),
            data(Stamp { block: 1, ..EARLIER }),
            data(Stamp { run: 9, disk: 2, ..EARLIER }),
            [1; BLOCK_SIZE],
        ];
        let verdicts =
            |original| answers.map(|data| read_now(&Ledger::new(9, 1, Some(original)), &data).err());
        let [zeros, stale, misplaced, damaged] =
            [Wrong::Zeros, Wrong::Stale, Wrong::Misplaced, Wrong::Damaged].map(Some);
        assert_eq!(
            verdicts(Original::ZerosOrAnyRun),
            [None, None, None, None, misplaced, misplaced, damaged]
        );
        assert_eq!(verdicts(Original::AnyRun), [zeros, None, None, None, misplaced, misplaced, damaged]);
        assert_eq!(
            verdicts(Original::Run(8)),
            [zeros, None, stale, misplaced, misplaced, misplaced, damaged]
        );
    }
}
