//! Each thread's most recently freed small blocks, which it takes again before it asks mimalloc.
//!
//! Mimalloc hands out all the other free blocks of a page before one that has just been freed. So a thread that wakes
//! for one request gets memory that has long left the core's cache. `journal/short-calls.md` has the figures.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::null_mut;

use mimalloc::MiMalloc;

/// It has room for a message with one block of a disk.
const SIZE_MAX: usize = 5 << 10;
const ALIGNMENT: usize = 16;
/// Up to this size, classes are one alignment apart. Above it there are four for each doubling, as in mimalloc.
const EVEN_SIZE_MAX: usize = 4 * ALIGNMENT;
const CLASSES: usize = Class::of_size(SIZE_MAX).index + 1;
/// For each class. A thread keeps under 300 KiB in all.
const BLOCKS_MAX: usize = 16;
const BYTES_MAX: usize = 20 << 10;

/// Blocks that can stand in for each other, since all were allocated with its layout.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Class {
    index: usize,
    size: usize,
}

/// A list that is threaded through the blocks' first words.
struct Stack {
    top: Cell<*mut u8>,
    blocks: Cell<usize>,
}

struct Stacks([Stack; CLASSES]);

thread_local! {
    static STACKS: Stacks =
        const { Stacks([const { Stack { top: Cell::new(null_mut()), blocks: Cell::new(0) } }; CLASSES]) };
}

impl Class {
    #[inline]
    pub fn of(size: usize, alignment: usize) -> Option<Self> {
        (size <= SIZE_MAX && alignment <= ALIGNMENT).then(|| Self::of_size(size))
    }

    #[inline]
    const fn of_size(size: usize) -> Self {
        let last = size.saturating_sub(1);
        let shift = (last | EVEN_SIZE_MAX).ilog2() - 2;
        let steps = last >> shift;
        Self { index: 4 * (shift - ALIGNMENT.ilog2()) as usize + steps, size: (steps + 1) << shift }
    }

    fn layout(self) -> Layout {
        Layout::from_size_align(self.size, ALIGNMENT).expect("a class is small")
    }

    /// Null if there is no memory.
    #[inline]
    pub fn take(self) -> *mut u8 {
        match STACKS.try_with(|stacks| stacks.0[self.index].pop()) {
            Ok(Some(block)) => block,
            // SAFETY: no class is empty.
            _ => unsafe { MiMalloc.alloc(self.layout()) },
        }
    }

    /// # Safety
    /// The block came from [`take`](Self::take) of this class, on any thread, and nothing uses it any more.
    #[inline]
    pub unsafe fn give_back(self, block: *mut u8) {
        let keep = |stacks: &Stacks| {
            let Stack { top, blocks } = &stacks.0[self.index];
            let has_room = blocks.get() < BLOCKS_MAX && blocks.get() * self.size < BYTES_MAX;
            if has_room {
                // SAFETY: the block is ours now, and any class has the size and alignment for a pointer.
                unsafe { block.cast::<*mut u8>().write(top.replace(block)) };
                blocks.set(blocks.get() + 1);
            }
            has_room
        };
        if STACKS.try_with(keep) != Ok(true) {
            // SAFETY: `take` got it from there, with this layout.
            unsafe { MiMalloc.dealloc(block, self.layout()) }
        }
    }
}

impl Stack {
    #[inline]
    fn pop(&self) -> Option<*mut u8> {
        self.blocks.set(self.blocks.get().checked_sub(1)?);
        // SAFETY: the stack isn't empty, and `give_back` has written the next block's address in its top.
        Some(self.top.replace(unsafe { self.top.get().cast::<*mut u8>().read() }))
    }
}

/// Pools' threads come and go.
impl Drop for Stacks {
    fn drop(&mut self) {
        let mut class = Class::of_size(0);
        for stack in &self.0 {
            while let Some(block) = stack.pop() {
                // SAFETY: as in `give_back`.
                unsafe { MiMalloc.dealloc(block, class.layout()) }
            }
            class = Class::of_size(class.size + 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn classes_follow_each_other_and_waste_little() {
        let mut class = Class::of_size(0);
        for size in 1..=SIZE_MAX {
            let next = Class::of_size(size);
            assert!(next == class || (next.index, size) == (class.index + 1, class.size + 1), "at {size}");
            assert!(next.size >= size && next.size - size < ALIGNMENT.max(size / 4 + 1), "at {size}");
            assert!(next.size.is_multiple_of(ALIGNMENT));
            class = next;
        }
        assert_eq!((class.index + 1, class.size), (CLASSES, SIZE_MAX));
    }

    #[test]
    fn the_last_block_freed_is_the_next_taken_and_few_are_kept() {
        let class = Class::of_size(3000);
        let blocks = [(); 100].map(|()| class.take());
        // SAFETY: each was just taken, and is given back once.
        blocks.into_iter().for_each(|block| unsafe { class.give_back(block) });
        let kept = STACKS.with(|stacks| stacks.0[class.index].blocks.get());
        assert_eq!(kept, BYTES_MAX.div_ceil(class.size));
        assert_eq!(class.take(), blocks[kept - 1]);
    }
}
