//! Counting what a thread allocates, for tests of bounds on memory.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

thread_local! {
    static HELD: Cell<i64> = const { Cell::new(0) };
    static PEAK: Cell<i64> = const { Cell::new(0) };
}

/// A test program makes this its `#[global_allocator]`.
pub struct CountingHeap;

impl CountingHeap {
    /// Counts from zero again.
    pub fn reset(&self) {
        HELD.set(0);
        PEAK.set(0);
    }

    /// The bytes that this thread has allocated, less those that it has freed.
    pub fn held(&self) -> i64 {
        HELD.get()
    }

    pub fn peak(&self) -> i64 {
        PEAK.get()
    }
}

// SAFETY: every call goes unchanged to the system's allocator, and the counters allocate nothing.
unsafe impl GlobalAlloc for CountingHeap {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        HELD.set(HELD.get() + layout.size() as i64);
        PEAK.set(PEAK.get().max(HELD.get()));
        // SAFETY: the caller has promised what the system's allocator asks.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        HELD.set(HELD.get() - layout.size() as i64);
        // SAFETY: the pointer came from `alloc`, and so from the system's allocator, with this layout.
        unsafe { System.dealloc(pointer, layout) }
    }
}
