//! The one encoding of messages and log records.
//!
//! It is positional: enums may gain variants at their end, and any other change needs a new wire
//! or folder format version.

use std::cell::RefCell;

use bytes::Bytes;
use postcard::ser_flavors::Flavor;
use serde::Serialize;
use serde::de::DeserializeOwned;
use smallvec::{SmallVec, smallvec};

const INFALLIBLE: &str = "our types have no unsized sequences";
/// A shorter message costs less to copy than to keep in parts.
const PARTED_SIZE_MIN: usize = 16 << 10;
/// Likewise for one field.
const PART_SIZE_MIN: usize = 2 << 10;

/// Bytes that are not an encoding of the expected type.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("malformed data: {0}")]
pub struct Malformed(postcard::Error);

/// The length of what [`encode`] would give.
pub fn size<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::experimental::serialized_size(value).expect(INFALLIBLE)
}

/// Encodes `value` into a buffer of exactly the right size.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    encode_sized(value, size(value))
}

fn encode_sized<T: Serialize + ?Sized>(value: &T, size: usize) -> Bytes {
    postcard::to_io(value, Vec::with_capacity(size)).expect(INFALLIBLE).into()
}

/// What [`encode`] would give, in parts. Long fields marked with [`shared`] are parts themselves,
/// and not copied.
pub fn encode_in_parts<T: Serialize + ?Sized>(value: &T) -> SmallVec<[Bytes; 1]> {
    let size = size(value);
    if size < PARTED_SIZE_MIN {
        return smallvec![encode_sized(value, size)];
    }
    OFFERED.set(Some(Bytes::new()));
    let parts = postcard::serialize_with_flavor(value, Parts::default());
    OFFERED.set(None);
    parts.expect(INFALLIBLE)
}

#[derive(Default)]
struct Parts {
    copied: Vec<u8>,
    /// Each with the length of what was copied before it.
    borrowed: Vec<(usize, Bytes)>,
}

impl Flavor for Parts {
    type Output = SmallVec<[Bytes; 1]>;

    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.copied.push(byte);
        Ok(())
    }

    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        let claim = |offered: &mut Option<Bytes>| {
            offered.as_mut().filter(|offered| std::ptr::eq(&offered[..], bytes)).map(std::mem::take)
        };
        if bytes.len() >= PART_SIZE_MIN
            && let Some(part) = OFFERED.with_borrow_mut(claim)
        {
            self.borrowed.push((self.copied.len(), part));
        } else {
            self.copied.extend_from_slice(bytes);
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<Self::Output> {
        let (copied, mut start) = (Bytes::from(self.copied), 0);
        let mut parts = SmallVec::with_capacity(2 * self.borrowed.len() + 1);
        for (end, part) in self.borrowed {
            parts.extend([copied.slice(start..end), part]);
            start = end;
        }
        parts.push(copied.slice(start..));
        Ok(parts)
    }
}

/// Decodes what [`encode`] made.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    postcard::from_bytes(bytes).map_err(Malformed)
}

/// Whether decoding failed for want of more bytes. Serde shows a field's own decoder nothing of an error but its text.
pub fn is_end_of_input(error: &impl serde::de::Error) -> bool {
    error.to_string() == postcard::Error::DeserializeUnexpectedEnd.to_string()
}

/// Decodes a value from the front of `bytes`, and returns the rest.
pub fn decode_prefix<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), Malformed> {
    postcard::take_from_bytes(bytes).map_err(Malformed)
}

thread_local! {
    /// What [`decode_shared`] is decoding. Serde has no other way to pass it down.
    static SOURCE: RefCell<Bytes> = const { RefCell::new(Bytes::new()) };
    /// While [`encode_in_parts`] runs, the shared field that it is about to be given as a mere slice.
    static OFFERED: RefCell<Option<Bytes>> = const { RefCell::new(None) };
}

/// Like [`decode`], but fields marked with [`shared`] become slices of `bytes`, and keep all of it alive.
pub fn decode_shared<T: DeserializeOwned>(bytes: &Bytes) -> Result<T, Malformed> {
    SOURCE.set(bytes.clone());
    let decoded = decode(bytes);
    SOURCE.take();
    decoded
}

/// For `#[serde(with)]` on bulk data, which is then copied neither into its message nor out of it.
pub mod shared {
    use bytes::Bytes;
    use serde::{Deserialize, Deserializer, Serializer};

    use super::{OFFERED, SOURCE};

    pub fn serialize<S: Serializer>(bytes: &Bytes, serializer: S) -> Result<S::Ok, S::Error> {
        OFFERED.with_borrow_mut(|offered| offered.as_mut().map(|offered| offered.clone_from(bytes)));
        serializer.serialize_bytes(bytes)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
        let part = <&[u8]>::deserialize(deserializer)?;
        Ok(SOURCE.with_borrow(|source| {
            if source.as_ptr_range().contains(&part.as_ptr()) {
                source.slice_ref(part)
            } else {
                Bytes::copy_from_slice(part)
            }
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::BlockData;

    #[test]
    fn parts_add_up_to_the_encoding_and_borrow_long_shared_fields() {
        let block = |length: usize| BlockData { bytes: vec![length as u8; length].into(), checksum: 7 };
        let unmarked = Bytes::from(vec![9; 5000]);
        let message = ([block(20_001), block(3), block(4096), block(0)], unmarked, "end");
        let parts = encode_in_parts(&message);
        assert_eq!(parts.concat(), encode(&message));
        let is_borrowed = |block: &BlockData| parts.iter().any(|part| part.as_ptr() == block.bytes.as_ptr());
        assert_eq!(message.0[..3].iter().map(is_borrowed).collect::<Vec<_>>(), [true, false, true]);
    }
}
