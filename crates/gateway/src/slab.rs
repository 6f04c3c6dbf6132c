//! Memory of its own for the clean cache's blocks.
//!
//! They live long and die in no order. Among the allocator's short-lived buffers they would pin far
//! more memory than they fill.

use std::cell::RefCell;
use std::rc::Rc;

use bytes::Bytes;
use kelpie_types::BLOCK_SIZE;

/// So long that the allocator maps each chunk apart. Only the part in use takes memory.
const CHUNK_BLOCKS_MAX: usize = 8192;

type Page = [u8; BLOCK_SIZE];

pub(crate) struct Slab {
    chunk_blocks: usize,
    chunks: RefCell<Vec<Vec<Page>>>,
    vacant: RefCell<Vec<usize>>,
}

/// One block in the slab. Dropping it vacates its place.
pub(crate) struct Kept {
    slab: Rc<Slab>,
    place: usize,
}

impl Slab {
    /// For about `size` bytes. It grows if need be, and never shrinks.
    pub fn new(size: u64) -> Rc<Self> {
        let chunk_blocks = (size as usize / BLOCK_SIZE).clamp(1, CHUNK_BLOCKS_MAX);
        Rc::new(Self { chunk_blocks, chunks: RefCell::default(), vacant: RefCell::default() })
    }

    pub fn keep(self: &Rc<Self>, block: &[u8]) -> Kept {
        let block: &Page = block.try_into().expect("only whole blocks are cached");
        let mut chunks = self.chunks.borrow_mut();
        if let Some(place) = self.vacant.borrow_mut().pop() {
            chunks[place / self.chunk_blocks][place % self.chunk_blocks] = *block;
            return Kept { slab: self.clone(), place };
        }
        if chunks.last().is_none_or(|chunk| chunk.len() == self.chunk_blocks) {
            chunks.push(Vec::with_capacity(self.chunk_blocks));
        }
        let last = chunks.len() - 1;
        let place = last * self.chunk_blocks + chunks[last].len();
        chunks[last].push(*block);
        Kept { slab: self.clone(), place }
    }
}

impl Kept {
    pub fn to_bytes(&self) -> Bytes {
        let Slab { chunk_blocks, chunks, .. } = &*self.slab;
        Bytes::copy_from_slice(&chunks.borrow()[self.place / chunk_blocks][self.place % chunk_blocks])
    }
}

impl Drop for Kept {
    fn drop(&mut self) {
        self.slab.vacant.borrow_mut().push(self.place);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn vacated_places_are_reused_and_others_untouched() {
        let slab = Slab::new(2 * BLOCK_SIZE as u64);
        let mut kept: Vec<_> = (0..5).map(|byte| (byte, slab.keep(&[byte; BLOCK_SIZE]))).collect();
        kept.retain(|(byte, _)| byte % 2 == 0);
        kept.extend((5..8).map(|byte| (byte, slab.keep(&[byte; BLOCK_SIZE]))));
        for (byte, block) in &kept {
            assert_eq!(block.to_bytes(), vec![*byte; BLOCK_SIZE]);
        }
        assert_eq!(slab.chunks.borrow().len(), 3);
    }
}
