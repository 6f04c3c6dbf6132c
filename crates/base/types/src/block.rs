//! Blocks as they travel between gateways and holders. `docs/internals/objects.md` gives the rules.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{BlockMask, Coverage, ObjectId, Origin, Position};

/// The unit of atomicity, of checksums and of allocation.
pub const BLOCK_SIZE: usize = 4096;
pub const BLOCKS_PER_OBJECT: usize = 1024;
pub const OBJECT_SIZE: usize = BLOCK_SIZE * BLOCKS_PER_OBJECT;

/// CRC-32C, the checksum of everything stored.
pub fn crc32c(bytes: &[u8]) -> u32 {
    crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32Iscsi, bytes) as u32
}

/// What a staged write's pointer keeps of each block, to know it from another write's at the same position.
/// A CRC won't do: all versions of a block that ends with its own, as a filesystem's may, have the same.
pub fn fingerprint(block: &[u8]) -> u32 {
    // The same XXH3 as elsewhere, from a library that finds out at run time whether the CPU has AVX2.
    twox_hash::XxHash3_64::oneshot(block) as u32
}

/// One block's bytes, with the checksum that its gateway gave it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockData {
    #[serde(with = "crate::codec::shared")]
    pub bytes: Bytes,
    pub checksum: u32,
}

impl BlockData {
    pub fn new(object: ObjectId, index: u16, bytes: Bytes) -> Self {
        Self { checksum: Self::checksum_of(object, index, &bytes), bytes }
    }

    /// Whether these are the bytes that were written, at the address they were written to.
    pub fn is_intact(&self, object: ObjectId, index: u16) -> bool {
        self.bytes.len() == BLOCK_SIZE && self.checksum == Self::checksum_of(object, index, &self.bytes)
    }

    pub fn checksum_of(object: ObjectId, index: u16, bytes: &[u8]) -> u32 {
        Self::checksum_from_crc(object, index, crc32c(bytes))
    }

    /// For bytes whose [`crc32c`] was worked out before their address was known.
    pub fn checksum_from_crc(object: ObjectId, index: u16, crc: u32) -> u32 {
        crc ^ address_hash(object, index)
    }
}

fn address_hash(object: ObjectId, index: u16) -> u32 {
    let mut address = [0; 22];
    address[..8].copy_from_slice(&object.disk.0.to_le_bytes());
    address[8..12].copy_from_slice(&object.slot.0.to_le_bytes());
    address[12..20].copy_from_slice(&object.birth.0.to_le_bytes());
    address[20..].copy_from_slice(&index.to_le_bytes());
    // Seed zero gives the unseeded hash, which the blocks of folder format 9 have.
    xxh3_64_with_seed(&address, object.branch.0) as u32
}

/// The checksum that a block of `from` would have at the same index of `to`.
pub fn readdress(checksum: u32, index: u16, from: ObjectId, to: ObjectId) -> u32 {
    checksum ^ address_hash(from, index) ^ address_hash(to, index)
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    Data(BlockData),
    /// Trimmed, or proved to be named by no inode. It takes no space and can't be read.
    Discarded,
    /// The write happened, but this copy of its bytes failed its checksum.
    Damaged,
    /// Only in write-back: the bytes are at this index of the slot's staged object with this origin.
    Staged {
        origin: Origin,
        /// For a holder, that of their [`BlockData`]. From a fold, which hasn't got them, their [`fingerprint`].
        checksum: u32,
    },
}

/// One write to one block of an object.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    pub index: u16,
    /// The log record that wrote it.
    pub position: Position,
    /// It replaces the writes to this index after `floor` and before `position`. Those at or before
    /// `floor` belong to a snapshot, and stay.
    pub floor: Position,
    pub content: Content,
}

/// Blocks to merge into a copy, and the stretch of the log that they account for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    pub object: ObjectId,
    pub coverage: Coverage,
    pub blocks: Vec<Block>,
}

impl Change {
    /// All of an object that is written only once, at its birth, from index `first` on.
    pub fn born_with(object: ObjectId, first: u16, blocks: impl Iterator<Item = BlockData>) -> Self {
        let block = |(data, index)| Block {
            index,
            position: object.birth,
            floor: Position::ZERO,
            content: Content::Data(data),
        };
        Self {
            object,
            coverage: Coverage::up_to(object.birth),
            blocks: blocks.zip(first..).map(block).collect(),
        }
    }

    /// Roughly what it costs to send or hold.
    pub fn weight(&self) -> usize {
        let data = self.blocks.iter().filter(|block| matches!(block.content, Content::Data(_))).count();
        64 + self.blocks.len() * 24 + data * BLOCK_SIZE
    }
}

/// What one inode needs of an object: these blocks, as of this version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pin {
    pub version: Position,
    pub blocks: BlockMask,
}

/// Where a staged write's blocks are, if its holders had moved them into their object before a salvage.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promoted {
    pub object: ObjectId,
    pub position: Position,
    /// The index and [`fingerprint`] of each, in order.
    pub blocks: Vec<(u16, u32)>,
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    #[test]
    fn a_fingerprint_is_the_xxh3_that_released_logs_have() {
        let bytes: Vec<u8> = (0..2 * BLOCK_SIZE).map(|at| (at * at / 7) as u8).collect();
        for length in (0..300).chain([1024, 1025, BLOCK_SIZE, 2 * BLOCK_SIZE - 1]) {
            let bytes = &bytes[1..][..length];
            assert_eq!(fingerprint(bytes), xxh3_64(bytes) as u32);
        }
    }
    use crate::{Branch, Slot};

    #[test]
    fn blocks_that_end_with_their_own_crc_have_different_fingerprints() {
        let [one, other] = [1, 2].map(|byte| {
            let body = vec![byte; BLOCK_SIZE - 4];
            [&body[..], &crc32c(&body).to_le_bytes()].concat()
        });
        assert_eq!(crc32c(&one), crc32c(&other));
        assert_ne!(fingerprint(&one), fingerprint(&other));
    }

    #[test]
    fn a_block_is_intact_only_at_its_own_address() {
        let object = ObjectId::default();
        let data = BlockData::new(object, 7, vec![1; BLOCK_SIZE].into());
        assert!(data.is_intact(object, 7));
        assert!(!data.is_intact(object, 8));
        assert!(!data.is_intact(ObjectId { slot: Slot(1), ..object }, 7));
        assert!(!data.is_intact(ObjectId { branch: Branch(1), ..object }, 7));
        assert_eq!(address_hash(object, 0), xxh3_64(&[0; 22]) as u32, "format 9's checksums have changed");
        assert!(!BlockData { bytes: vec![2; BLOCK_SIZE].into(), ..data }.is_intact(object, 7));
    }
}
