//! The data that is written. A block begins with a stamp that says who wrote it and where, and the rest
//! is noise that follows from the stamp, so it can't be compressed or deduplicated but can be checked.

pub const BLOCK_SIZE: usize = 4096;
/// Real guests address single sectors, so a replay stamps and checks blocks of this size instead.
pub const SECTOR_SIZE: usize = 512;
const STAMP_WORDS: usize = 3;
pub const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    pub run: u64,
    pub disk: u32,
    /// Counts the run's writes to this disk, from 1.
    pub write: u32,
    pub block: u64,
}

impl Stamp {
    pub fn fill(self, block: &mut [u8]) {
        let (head, body) = block.as_chunks_mut::<8>().0.split_at_mut(STAMP_WORDS);
        head.copy_from_slice(&self.words().map(u64::to_le_bytes));
        body.iter_mut().zip(self.noise()).for_each(|(word, noise)| *word = noise.to_le_bytes());
    }

    /// The block's stamp, if every other byte agrees with it.
    pub fn of(block: &[u8]) -> Option<Self> {
        let (head, body) = block.as_chunks::<8>().0.split_at(STAMP_WORDS);
        let [first, second, third] = [0, 1, 2].map(|index| u64::from_le_bytes(head[index]));
        let block = third ^ scramble(second);
        let author = second ^ scramble(first);
        let run = first ^ scramble(block ^ scramble(author));
        let stamp = Self { run, disk: (author >> 32) as u32, write: author as u32, block };
        let differences =
            body.iter().zip(stamp.noise()).map(|(word, noise)| u64::from_le_bytes(*word) ^ noise);
        let is_intact = differences.fold(0, |all, bits| all | bits) == 0;
        is_intact.then_some(stamp)
    }

    /// Mixed reversibly, since plain stamps would make a twentieth of each sector compressible.
    fn words(self) -> [u64; STAMP_WORDS] {
        let author = u64::from(self.disk) << 32 | u64::from(self.write);
        let first = self.run ^ scramble(self.block ^ scramble(author));
        let second = author ^ scramble(first);
        [first, second, self.block ^ scramble(second)]
    }

    /// One multiplication a word, none depending on the last, so that a thread makes gigabytes a second.
    fn noise(self) -> impl Iterator<Item = u64> {
        let mut state = self.words().into_iter().fold(GOLDEN, |key, word| scramble(key ^ word) ^ GOLDEN);
        std::iter::repeat_with(move || {
            state = state.wrapping_add(GOLDEN);
            scramble(state)
        })
    }
}

pub fn scramble(value: u64) -> u64 {
    let product = u128::from(value) * u128::from(value ^ 0xd1b5_4a32_d192_ed03);
    (product >> 64) as u64 ^ product as u64
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    const STAMP: Stamp = Stamp { run: 77, disk: 2, write: 3, block: 4 };

    #[test]
    fn a_change_to_any_byte_is_noticed() {
        let mut block = [0; BLOCK_SIZE];
        assert_eq!(Stamp::of(&block), None);
        STAMP.fill(&mut block);
        assert_eq!(Stamp::of(&block), Some(STAMP));
        for index in 0..BLOCK_SIZE {
            let mut damaged = block;
            damaged[index] ^= 1;
            assert_eq!(Stamp::of(&damaged), None, "byte {index}");
        }
    }

    #[test]
    fn no_noise_repeats_within_or_between_blocks() {
        let (mut seen, mut data) = (HashSet::new(), [0; BLOCK_SIZE]);
        for (write, block) in (0..16).flat_map(|write| (0..16).map(move |block| (write, block))) {
            Stamp { write, block, ..STAMP }.fill(&mut data);
            assert!(data.as_chunks::<8>().0.iter().all(|word| seen.insert(*word)));
        }
    }
}
