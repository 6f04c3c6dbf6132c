//! The one encoding of messages and log records.
//!
//! It is positional: enums may gain variants at their end, and any other change needs a new wire
//! or folder format version.

use std::cell::RefCell;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};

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

thread_local! {
    /// What [`decode_shared`] is decoding. Serde has no other way to pass it down.
    static SOURCE: RefCell<Bytes> = const { RefCell::new(Bytes::new()) };
}

/// Like [`decode`], but fields marked with [`shared`] become slices of `bytes`, and keep all of it alive.
pub fn decode_shared<T: DeserializeOwned>(bytes: &Bytes) -> Result<T, Malformed> {
    SOURCE.set(bytes.clone());
    let decoded = decode(bytes);
    SOURCE.take();
    decoded
}

/// For `#[serde(deserialize_with)]` on bulk data, which is then not copied out of its message.
pub fn shared<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
    let part = <&[u8]>::deserialize(deserializer)?;
    Ok(SOURCE.with_borrow(|source| {
        if source.as_ptr_range().contains(&part.as_ptr()) {
            source.slice_ref(part)
        } else {
            Bytes::copy_from_slice(part)
        }
    }))
}
