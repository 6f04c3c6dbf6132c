//! Where memory comes from. `journal/memory.md` has the figures.
//!
//! Small things go to mimalloc, since the system's allocator took a seventh of a busy node's CPU time.
//! Buffers go to the system's: it joins free neighbours whatever their sizes, where mimalloc keeps room
//! for each size apart, and so held half as much again as was in use. The smallest are first sought among the
//! thread's `recent` ones.

mod recent;

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use kelpie_env::{ALIGNMENT, Rt};
use mimalloc::MiMalloc;
use recent::Class;

/// Anything smaller may be a block map, which would live on among the buffers and keep them from joining.
const BUFFER_SIZE_MIN: usize = 64 << 10;
const TICK: Duration = Duration::from_secs(1);
/// Memory goes back once this much of it has gone unused for this many ticks. Guests surge every few
/// seconds, and a surge into fresh pages spends more time on faults than on its data.
const UNUSED_MAX: usize = 48 << 20;
const UNUSED_TICKS: usize = 60;
/// A node that has taken no buffer for this many ticks gives back all that it can.
const QUIET_TICKS: u32 = 5;
/// The two heaps may each keep the peak of a different load. So in a process that is this much larger than its
/// cache, both give back all that is free whenever it has grown by another step.
const OVERHEAD_SOFT_MAX: u64 = 160 << 20;
const GROWTH_STEP: u64 = 32 << 20;
/// How often a busy node looks at its size.
const LOOKS_PER_TICK: u32 = 10;

#[global_allocator]
static ALLOCATOR: BySize = BySize;
/// The bytes of buffers in use.
static USED: AtomicUsize = AtomicUsize::new(0);
/// The most that they have been on taking one, since the last tick.
static PEAK: AtomicUsize = AtomicUsize::new(0);

struct BySize;

/// Those for direct I/O are left to mimalloc, whose huge pages the drive takes in fewer segments.
fn is_buffer(size: usize, align: usize) -> bool {
    size >= BUFFER_SIZE_MIN && align < ALIGNMENT
}

// `alloc_zeroed` is left to clear what `alloc` gives. The allocators' own versions save that only on pages
// fresh from the kernel, and `tend` sees to it that a busy node's pages are used ones.
//
// SAFETY: which allocator owns a block depends only on its layout, which callers must repeat.
unsafe impl GlobalAlloc for BySize {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if let Some(class) = Class::of(layout.size(), layout.align()) {
            return class.take();
        }
        if is_buffer(layout.size(), layout.align()) {
            PEAK.fetch_max(USED.fetch_add(layout.size(), Relaxed) + layout.size(), Relaxed);
            // SAFETY: the caller's promises are passed on.
            return unsafe { System.alloc(layout) };
        }
        // SAFETY: likewise.
        unsafe { MiMalloc.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if let Some(class) = Class::of(layout.size(), layout.align()) {
            // SAFETY: a block with this layout is of that class.
            return unsafe { class.give_back(block) };
        }
        if is_buffer(layout.size(), layout.align()) {
            USED.fetch_sub(layout.size(), Relaxed);
            // SAFETY: a block with this layout came from there.
            return unsafe { System.dealloc(block, layout) };
        }
        // SAFETY: likewise.
        unsafe { MiMalloc.dealloc(block, layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: as for `dealloc`. The caller promises that the new size makes a valid layout, and a
        // block that changes hands is copied into a distinct one, no further than the shorter goes.
        unsafe {
            let [class, new_class] = [layout.size(), size].map(|size| Class::of(size, layout.align()));
            match [layout.size(), size].map(|size| is_buffer(size, layout.align())) {
                _ if class.is_some() && class == new_class => block,
                [true, true] => {
                    USED.fetch_add(size.wrapping_sub(layout.size()), Relaxed);
                    System.realloc(block, layout, size)
                }
                [false, false] if class.or(new_class).is_none() => MiMalloc.realloc(block, layout, size),
                _ => {
                    let moved = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
                    if !moved.is_null() {
                        moved.copy_from_nonoverlapping(block, size.min(layout.size()));
                        self.dealloc(block, layout);
                    }
                    moved
                }
            }
        }
    }
}

// SAFETY: this is mimalloc's signature. It frees only what is unused, and any thread may call it.
unsafe extern "C" {
    safe fn mi_collect(force: bool);
}

#[cfg(target_env = "gnu")]
mod system {
    use std::ffi::c_int;

    const M_TRIM_THRESHOLD: c_int = -1;
    const M_MMAP_THRESHOLD: c_int = -3;
    const M_ARENA_MAX: c_int = -8;

    /// Smaller buffers come from the heap, and not from a mapping of their own.
    const MAPPED_SIZE_MIN: c_int = 16 << 20;
    /// This much may lie free at the heap's end, so that giving memory back is left to `tend`.
    const FREE_END_MAX: c_int = 256 << 20;

    // SAFETY: these are glibc's signatures. Neither takes a pointer, and both lock the heap.
    unsafe extern "C" {
        safe fn mallopt(parameter: c_int, value: c_int) -> c_int;
        safe fn malloc_trim(padding: usize) -> c_int;
    }

    pub fn keep_free_pages() {
        mallopt(M_MMAP_THRESHOLD, MAPPED_SIZE_MIN);
        mallopt(M_TRIM_THRESHOLD, FREE_END_MAX);
        // A buffer is often freed by another thread than took it, and each arena would keep its own spares.
        mallopt(M_ARENA_MAX, 1);
    }

    pub fn release_free_pages() {
        malloc_trim(0);
    }
}

#[cfg(not(target_env = "gnu"))]
mod system {
    pub fn keep_free_pages() {}
    pub fn release_free_pages() {}
}

fn release_free_pages() {
    system::release_free_pages();
    // It gives memory back by itself only while it is busy.
    mi_collect(true);
}

/// Without the pages of files.
fn resident_bytes() -> Option<u64> {
    let text = std::fs::read_to_string("/proc/self/statm").ok()?;
    let mut pages = text.split(' ').skip(1).map(str::parse::<u64>);
    let (resident, of_files) = (pages.next()?.ok()?, pages.next()?.ok()?);
    Some(resident.saturating_sub(of_files) * rustix::param::page_size() as u64)
}

/// Decides when a process has grown enough to be worth shrinking.
struct SoftLimit {
    bytes: u64,
    /// The least that the process has been since it was last shrunk.
    smallest: u64,
}

impl SoftLimit {
    fn calls_for_release(&mut self, resident: u64) -> bool {
        let is_due = resident >= self.bytes && resident >= self.smallest + GROWTH_STEP;
        self.smallest = if is_due { resident } else { self.smallest.min(resident) };
        is_due
    }
}

/// Keeps freed memory while it is likely to be wanted again, since that would cost a fault for each page.
pub async fn tend(rt: Rt, cache_size: u64) {
    system::keep_free_pages();
    let (mut held, mut quiet_ticks, mut needs) = (0, 0_u32, [0; UNUSED_TICKS]);
    let mut soft_limit = SoftLimit { bytes: cache_size.saturating_add(OVERHEAD_SOFT_MAX), smallest: 0 };
    for tick in (0..UNUSED_TICKS).cycle() {
        let is_busy = quiet_ticks == 0;
        let looks = if is_busy { LOOKS_PER_TICK } else { 1 };
        for _ in 0..looks {
            rt.sleep(TICK / looks).await;
            if is_busy && resident_bytes().is_some_and(|bytes| soft_limit.calls_for_release(bytes)) {
                release_free_pages();
            }
        }
        let peak = PEAK.swap(0, Relaxed);
        quiet_ticks = if peak == 0 { quiet_ticks.saturating_add(1) } else { 0 };
        if quiet_ticks == QUIET_TICKS {
            needs.fill(0);
        }
        needs[tick] = peak.max(USED.load(Relaxed));
        let needed = needs.into_iter().max().unwrap_or_default();
        held = needed.max(held);
        if held - needed > UNUSED_MAX || quiet_ticks == QUIET_TICKS {
            release_free_pages();
            held = needed;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_process_that_needs_more_than_the_soft_limit_is_shrunk_only_when_it_grows() {
        let mut limit = SoftLimit { bytes: 400 << 20, smallest: 0 };
        let mut is_shrunk_at = |mib: &u64| limit.calls_for_release(mib << 20);
        let sizes = [100, 399, 405, 300, 390, 401, 420, 500, 480, 490, 511, 512];
        assert_eq!(Vec::from_iter(sizes.into_iter().filter(&mut is_shrunk_at)), [405, 401, 500, 512]);
    }

    #[test]
    fn contents_survive_a_move_between_allocators() {
        let mut numbers = vec![0_u32];
        (1..100_000).for_each(|number| numbers.push(number));
        assert!(numbers.iter().copied().eq(0..100_000));
        numbers.truncate(10);
        numbers.shrink_to_fit();
        assert!(numbers.iter().copied().eq(0..10));
    }
}
