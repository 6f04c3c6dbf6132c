//! The one encoding of messages and log records.
//!
//! It is positional: enums may gain variants at their end, and any other change needs a new wire
//! or folder format version.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Bytes that are not an encoding of the expected type.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("malformed data: {0}")]
pub struct Malformed(postcard::Error);

/// Encodes `value` into a buffer of exactly the right size.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    const INFALLIBLE: &str = "our types have no unsized sequences";
    let size = postcard::experimental::serialized_size(value).expect(INFALLIBLE);
    postcard::to_io(value, Vec::with_capacity(size)).expect(INFALLIBLE).into()
}

/// Decodes what [`encode`] made.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    postcard::from_bytes(bytes).map_err(Malformed)
}

/// Decodes a value from the front of `bytes`, and returns the rest.
pub fn decode_prefix<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), Malformed> {
    postcard::take_from_bytes(bytes).map_err(Malformed)
}
