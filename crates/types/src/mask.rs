//! A set of blocks within one object.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::BLOCKS_PER_OBJECT;

const WORDS: usize = BLOCKS_PER_OBJECT / 64;
const END: u16 = BLOCKS_PER_OBJECT as u16;
/// Beyond this many runs, a bitmap is the shorter encoding.
const RUNS_MAX: usize = 32;

/// A set of block indices below 1,024.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Encoded", into = "Encoded")]
pub struct BlockMask(Bits);

/// Most objects of a disk in use are full, and an inode holds a mask for each: those take no heap.
#[derive(Clone, Default, PartialEq, Eq)]
enum Bits {
    #[default]
    Empty,
    Full,
    Some(Box<[u64; WORDS]>),
}

#[derive(Serialize, Deserialize)]
enum Encoded {
    Runs(Vec<(u16, u16)>),
    Bitmap([[u8; 8]; WORDS]),
}

impl BlockMask {
    pub fn full() -> Self {
        Self(Bits::Full)
    }

    pub fn of_range(range: Range<u16>) -> Self {
        let mut mask = Self::default();
        mask.insert(range);
        mask
    }

    pub fn is_empty(&self) -> bool {
        self.0 == Bits::Empty
    }

    pub fn len(&self) -> usize {
        self.words().iter().map(|word| word.count_ones() as usize).sum()
    }

    pub fn contains(&self, index: u16) -> bool {
        self.words().get(usize::from(index) / 64).is_some_and(|word| word >> (index % 64) & 1 == 1)
    }

    pub fn insert(&mut self, range: Range<u16>) {
        self.combine(&words_of(range), |mine, other| mine | other);
    }

    pub fn remove(&mut self, range: Range<u16>) {
        self.combine(&words_of(range), |mine, other| mine & !other);
    }

    pub fn add(&mut self, other: &Self) {
        self.combine(other.words(), |mine, other| mine | other);
    }

    pub fn subtract(&mut self, other: &Self) {
        self.combine(other.words(), |mine, other| mine & !other);
    }

    pub fn intersect(&mut self, other: &Self) {
        self.combine(other.words(), |mine, other| mine & other);
    }

    /// The indices, in order.
    pub fn iter(&self) -> impl Iterator<Item = u16> + '_ {
        self.runs().flatten()
    }

    /// The longest runs of consecutive indices, in order.
    pub fn runs(&self) -> impl Iterator<Item = Range<u16>> + '_ {
        let mut at = 0;
        std::iter::from_fn(move || {
            let start = self.seek(at, 0);
            at = self.seek(start, u64::MAX);
            (start < END).then_some(start..at)
        })
    }

    /// The first index from `at` on whose bit differs from those of `skip`.
    fn seek(&self, mut at: u16, skip: u64) -> u16 {
        while at < END {
            let rest = (self.words()[usize::from(at) / 64] ^ skip) >> (at % 64);
            if rest != 0 {
                return at + rest.trailing_zeros() as u16;
            }
            at = (at / 64 + 1) * 64;
        }
        END
    }

    fn words(&self) -> &[u64; WORDS] {
        match &self.0 {
            Bits::Empty => &[0; WORDS],
            Bits::Full => &[u64::MAX; WORDS],
            Bits::Some(words) => words,
        }
    }

    fn combine(&mut self, other: &[u64; WORDS], op: impl Fn(u64, u64) -> u64) {
        let mine = self.words();
        let words: [u64; WORDS] = std::array::from_fn(|i| op(mine[i], other[i]));
        match &mut self.0 {
            bits if words == [0; WORDS] => *bits = Bits::Empty,
            bits if words == [u64::MAX; WORDS] => *bits = Bits::Full,
            Bits::Some(old) => **old = words,
            bits => *bits = Bits::Some(Box::new(words)),
        }
    }
}

fn words_of(range: Range<u16>) -> [u64; WORDS] {
    let below = |limit: u16, word: usize| match usize::from(limit).saturating_sub(word * 64) {
        64.. => u64::MAX,
        bits => (1 << bits) - 1,
    };
    std::array::from_fn(|word| below(range.end, word) & !below(range.start, word))
}

impl From<BlockMask> for Encoded {
    fn from(mask: BlockMask) -> Self {
        let runs: Vec<_> = mask.runs().take(RUNS_MAX + 1).map(|run| (run.start, run.end)).collect();
        if runs.len() <= RUNS_MAX {
            Self::Runs(runs)
        } else {
            Self::Bitmap(mask.words().map(u64::to_le_bytes))
        }
    }
}

impl From<Encoded> for BlockMask {
    fn from(encoded: Encoded) -> Self {
        let mut mask = Self::default();
        match encoded {
            Encoded::Runs(runs) => runs.into_iter().for_each(|(start, end)| mask.insert(start..end)),
            Encoded::Bitmap(bytes) => mask.combine(&bytes.map(u64::from_le_bytes), |_, other| other),
        }
        mask
    }
}

impl std::fmt::Debug for BlockMask {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_list().entries(self.runs()).finish()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;
    use crate::codec;

    proptest! {
        #[test]
        fn behaves_like_a_set_and_survives_encoding(
            edits in prop::collection::vec((any::<bool>(), 0..END, prop_oneof![1..4u16, 1..END]), 0..120),
        ) {
            let (mut mask, mut set) = (BlockMask::default(), BTreeSet::new());
            for (insert, start, length) in edits {
                let range = start..(start + length).min(END);
                if insert {
                    mask.insert(range.clone());
                    set.extend(range);
                } else {
                    mask.remove(range.clone());
                    set.retain(|index| !range.contains(index));
                }
            }
            prop_assert!(mask.iter().eq(set.iter().copied()));
            prop_assert_eq!((mask.len(), mask.is_empty()), (set.len(), set.is_empty()));
            prop_assert_eq!(codec::decode::<BlockMask>(&codec::encode(&mask)), Ok(mask));
        }
    }
}
