//! A page or a directory as an object: its length, then its encoding, padded to whole blocks.

use bytes::Bytes;
use kelpie_types::{
    BLOCK_SIZE, BLOCKS_PER_OBJECT, Block, BlockData, Change, Content, Coverage, ObjectId, Position, codec,
};
use serde::Serialize;
use serde::de::DeserializeOwned;

const LENGTH_BYTES: usize = size_of::<u32>();

/// All of an object that is written only once, at its birth: whole blocks, from index `first` on.
pub fn born_with(object: ObjectId, first: u16, bytes: &Bytes) -> Change {
    let blocks = bytes.chunks(BLOCK_SIZE).zip(first..).map(|(chunk, index)| Block {
        index,
        position: object.birth,
        floor: Position::ZERO,
        content: Content::Data(BlockData::new(object, index, bytes.slice_ref(chunk))),
    });
    Change { object, coverage: Coverage::up_to(object.birth), blocks: blocks.collect() }
}

/// Two writers that make the same id make the same bytes, since both follow from the log alone.
pub(crate) fn change(object: ObjectId, value: &impl Serialize) -> Change {
    let encoded = codec::encode(value);
    let mut bytes = (encoded.len() as u32).to_le_bytes().to_vec();
    bytes.extend_from_slice(&encoded);
    bytes.resize(bytes.len().next_multiple_of(BLOCK_SIZE), 0);
    born_with(object, 0, &Bytes::from(bytes))
}

/// How many blocks there are, going by the first.
pub fn length(first: &BlockData) -> u16 {
    let bytes = first.bytes.first_chunk().map_or(0, |&length| u32::from_le_bytes(length) as usize);
    (bytes + LENGTH_BYTES).div_ceil(BLOCK_SIZE).min(BLOCKS_PER_OBJECT) as u16
}

pub fn decode<T: DeserializeOwned>(blocks: &[BlockData]) -> Option<T> {
    let bytes = blocks.iter().map(|block| &block.bytes[..]).collect::<Vec<_>>().concat();
    codec::decode(bytes.get(LENGTH_BYTES..)?).ok()
}
