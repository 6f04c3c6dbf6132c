//! The memory that a message arrives in.

use std::ops::RangeInclusive;

use bytes::{Buf, Bytes};

use crate::folder::aligned::Aligned;

/// A shorter message's blocks cost little to copy, and no staged write is longer.
const ALIGNED_SIZES: RangeInclusive<usize> = 64 << 10..=2 << 20;

pub enum Body {
    Plain(Vec<u8>),
    /// It will end on a page boundary, so that blocks at its end can go to a drive uncopied. A `Vec` could be aligned
    /// too, but isn't in huge pages, and a drive takes small ones at half the speed.
    Aligned {
        buffer: Aligned,
        start: usize,
        received: usize,
    },
}

impl Default for Body {
    fn default() -> Self {
        Self::Plain(Vec::new())
    }
}

impl Body {
    pub fn new(length: usize, is_for_drive: bool) -> Self {
        if !is_for_drive || !ALIGNED_SIZES.contains(&length) {
            return Self::Plain(Vec::with_capacity(length));
        }
        let buffer = Aligned::with_envelope(length);
        Self::Aligned { start: buffer.len() - length, buffer, received: 0 }
    }

    /// Whether it was made for a message that isn't empty.
    pub fn has_room(&self) -> bool {
        !matches!(self, Self::Plain(bytes) if bytes.capacity() == 0)
    }

    pub fn received(&self) -> usize {
        match self {
            Self::Plain(bytes) => bytes.len(),
            Self::Aligned { received, .. } => *received,
        }
    }

    pub fn extend(&mut self, more: &[u8]) {
        match self {
            Self::Plain(bytes) => bytes.extend_from_slice(more),
            Self::Aligned { buffer, start, received } => {
                buffer[*start + *received..][..more.len()].copy_from_slice(more);
                *received += more.len();
            }
        }
    }

    /// Has `fill` write the next `length` bytes, and say how many of them count.
    ///
    /// # Safety
    /// `fill` may be given memory that isn't initialised. It must not read a byte, or count one, that it hasn't written.
    pub unsafe fn fill_with<E>(
        &mut self,
        length: usize,
        fill: impl FnOnce(&mut [u8]) -> Result<usize, E>,
    ) -> Result<(), E> {
        match self {
            Self::Plain(bytes) => {
                // SAFETY: the caller treats it as not initialised.
                let filled = fill(unsafe { bytes.spare_capacity_mut()[..length].assume_init_mut() })?;
                assert!(filled <= length);
                // SAFETY: those bytes are within the capacity, and have been written.
                unsafe { bytes.set_len(bytes.len() + filled) };
            }
            Self::Aligned { buffer, start, received } => {
                *received += fill(&mut buffer[*start + *received..][..length])?
            }
        }
        Ok(())
    }
}

impl From<Body> for Bytes {
    fn from(body: Body) -> Self {
        match body {
            Body::Plain(bytes) => bytes.into(),
            Body::Aligned { buffer, start, received } => {
                assert_eq!(start + received, buffer.len(), "the rest would be an earlier message's");
                let mut bytes = Self::from_owner(buffer);
                bytes.advance(start);
                bytes
            }
        }
    }
}
