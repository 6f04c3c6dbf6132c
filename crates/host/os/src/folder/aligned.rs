//! Page-aligned buffers for direct I/O, reused because fresh pages cost a fault each.

use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut};
use std::sync::{Mutex, MutexGuard};

use bytes::Bytes;
use kelpie_env::ALIGNMENT;

const SPARE_BYTES_MAX: usize = 12 << 20;

/// Global because a buffer that was read into becomes a `Bytes`, which any thread may drop.
static SPARE: Mutex<Spare> = Mutex::new(Spare { by_pages: BTreeMap::new(), bytes: 0 });

struct Spare {
    by_pages: BTreeMap<usize, Vec<Box<[Page]>>>,
    bytes: usize,
}

#[derive(Clone, Copy)]
#[repr(C, align(4096))]
struct Page([u8; ALIGNMENT]);

const _: () = assert!(align_of::<Page>() == ALIGNMENT && size_of::<Page>() == ALIGNMENT);

pub struct Aligned {
    pages: Box<[Page]>,
    length: usize,
}

fn spare() -> MutexGuard<'static, Spare> {
    SPARE.lock().expect("nothing panics under this lock")
}

impl Aligned {
    /// A buffer that holds whatever its last user left.
    pub fn new(length: usize) -> Self {
        // With finer sizes the pool often lacks the one wanted, and a new buffer has to be cleared.
        let count = length.div_ceil(ALIGNMENT).next_power_of_two();
        Self::of_pages(count, length)
    }

    /// For a message that has a little more than its blocks, whose number is often a power of two.
    pub fn with_envelope(length: usize) -> Self {
        Self::of_pages((length / ALIGNMENT).next_power_of_two() + 1, length.next_multiple_of(ALIGNMENT))
    }

    fn of_pages(count: usize, length: usize) -> Self {
        assert!(length <= count * ALIGNMENT);
        let mut spare = spare();
        let reused = spare.by_pages.get_mut(&count).and_then(Vec::pop);
        spare.bytes -= reused.as_deref().map_or(0, size_of_val);
        drop(spare);
        Self { pages: reused.unwrap_or_else(|| vec![Page([0; ALIGNMENT]); count].into()), length }
    }

    pub fn join(parts: &[Bytes]) -> Self {
        let mut buffer = Self::new(parts.iter().map(Bytes::len).sum());
        let mut filled = 0;
        for part in parts {
            buffer[filled..][..part.len()].copy_from_slice(part);
            filled += part.len();
        }
        buffer
    }
}

/// What a direct write takes its bytes from.
pub enum Source {
    Copied(Aligned),
    /// They lie end to end, from a page boundary on.
    InPlace {
        parts: Vec<Bytes>,
        length: usize,
    },
}

impl Source {
    /// Gives the parts back if they have to be copied.
    pub fn in_place(parts: Vec<Bytes>) -> Result<Self, Vec<Bytes>> {
        let is_aligned = parts.first().is_some_and(|first| first.as_ptr().addr().is_multiple_of(ALIGNMENT));
        if is_aligned && parts.windows(2).all(|pair| pair[0].as_ptr_range().end == pair[1].as_ptr()) {
            Ok(Self::InPlace { length: parts.iter().map(Bytes::len).sum(), parts })
        } else {
            Err(parts)
        }
    }

    /// Its address, for the kernel alone: the parts may be of several allocations.
    pub fn start(&self) -> *const u8 {
        match self {
            Self::Copied(buffer) => buffer.as_ptr(),
            Self::InPlace { parts, .. } => parts[0].as_ptr(),
        }
    }

    pub fn length(&self) -> usize {
        match self {
            Self::Copied(buffer) => buffer.len(),
            Self::InPlace { length, .. } => *length,
        }
    }
}

impl Drop for Aligned {
    fn drop(&mut self) {
        let pages = std::mem::take(&mut self.pages);
        let mut spare = spare();
        spare.bytes += size_of_val(&*pages);
        spare.by_pages.entry(pages.len()).or_default().push(pages);
        // Evicting from the size that holds most keeps a past workload's sizes from filling the pool.
        while spare.bytes > SPARE_BYTES_MAX {
            let fullest = spare.by_pages.iter_mut().max_by_key(|(count, buffers)| *count * buffers.len());
            let evicted =
                fullest.and_then(|(_, buffers)| buffers.pop()).expect("the bytes counted are somewhere");
            spare.bytes -= size_of_val(&*evicted);
        }
    }
}

impl Deref for Aligned {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: pages are initialised bytes with no padding, and `of_pages` made at least `length` of them.
        unsafe { std::slice::from_raw_parts(self.pages.as_ptr().cast(), self.length) }
    }
}

impl DerefMut for Aligned {
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: as for `deref`, and `&mut self` makes the borrow exclusive.
        unsafe { std::slice::from_raw_parts_mut(self.pages.as_mut_ptr().cast(), self.length) }
    }
}

impl AsRef<[u8]> for Aligned {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_parts_that_lie_end_to_end_from_a_page_boundary_are_written_in_place() {
        let buffer = Bytes::from_owner(Aligned::new(4 * ALIGNMENT));
        let page = |nth: usize| buffer.slice(nth * ALIGNMENT..(nth + 1) * ALIGNMENT);
        let source = Source::in_place(vec![page(1), page(2)]).ok().unwrap();
        assert_eq!((source.start(), source.length()), (page(1).as_ptr(), 2 * ALIGNMENT));
        for parts in
            [vec![page(0), page(2)], vec![page(1), page(0)], vec![buffer.slice(8..ALIGNMENT + 8)], vec![]]
        {
            assert!(Source::in_place(parts).is_err());
        }
    }
}
