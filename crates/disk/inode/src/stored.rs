//! A page or a directory as an object: its length, then its encoding, padded to whole blocks.

use bytes::Bytes;
use kelpie_types::{BLOCK_SIZE, BLOCKS_PER_OBJECT, BlockData, Change, ObjectId, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;

const LENGTH_BYTES: usize = size_of::<u32>();

/// Two writers that make the same id make the same bytes, since both follow from the log alone.
pub fn change(object: ObjectId, value: &impl Serialize) -> Change {
    let encoded = codec::encode(value);
    let mut bytes = (encoded.len() as u32).to_le_bytes().to_vec();
    bytes.extend_from_slice(&encoded);
    bytes.resize(bytes.len().next_multiple_of(BLOCK_SIZE), 0);
    let bytes = Bytes::from(bytes);
    let block = |(chunk, index)| BlockData::new(object, index, bytes.slice_ref(chunk));
    Change::born_with(object, 0, bytes.chunks(BLOCK_SIZE).zip(0..).map(block))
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
