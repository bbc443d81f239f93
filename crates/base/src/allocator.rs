//! What the program needs from its allocator: to keep under a memory cap, and few page faults.

use std::alloc::{GlobalAlloc, Layout, System};

/// An allocation of this size spans at least one whole huge page, wherever it starts.
const HUGE_FROM_BYTES: usize = 4 << 20;

/// The system's allocator, which also asks for huge pages for large allocations.
///
/// Large allocations go back to the system when they are freed, so each new one is faulted in
/// again. With small pages, those faults took over a quarter of the time before the first tile.
pub struct HugePageAllocator;

// SAFETY: every call is passed on to `System`. The advice changes no byte and no mapping's extent.
unsafe impl GlobalAlloc for HugePageAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller keeps the same contract.
        advise(unsafe { System.alloc(layout) }, layout.size())
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller keeps the same contract.
        advise(unsafe { System.alloc_zeroed(layout) }, layout.size())
    }

    unsafe fn realloc(&self, start: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        // SAFETY: the caller keeps the same contract.
        advise(unsafe { System.realloc(start, layout, bytes) }, bytes)
    }

    unsafe fn dealloc(&self, start: *mut u8, layout: Layout) {
        // SAFETY: the caller keeps the same contract.
        unsafe { System.dealloc(start, layout) }
    }
}

#[inline]
fn advise(start: *mut u8, bytes: usize) -> *mut u8 {
    #[cfg(target_env = "gnu")]
    if bytes >= HUGE_FROM_BYTES && !start.is_null() {
        // The advice starts with the page that has the allocator's header, so that it covers the
        // whole mapping. A mapping that is advised only in part can no longer be grown in place.
        let header_bytes = start.addr() % 4096;
        let first_page = start.wrapping_sub(header_bytes).cast();
        // SAFETY: this advice only chooses the size of the pages, and a failure is harmless.
        unsafe { libc::madvise(first_page, header_bytes + bytes, libc::MADV_HUGEPAGE) };
    }
    #[cfg(not(target_env = "gnu"))]
    let _ = (bytes, HUGE_FROM_BYTES);
    start
}

/// By default glibc reserves 64 MiB of addresses for each thread, and after freeing one big
/// allocation it keeps the next ones in a heap that it seldom gives back.
pub fn tame_allocator() {
    #[cfg(target_env = "gnu")]
    for (setting, value) in [
        (libc::M_ARENA_MAX, 1),
        (libc::M_MMAP_THRESHOLD, 256 << 10),
        (libc::M_TRIM_THRESHOLD, 1 << 20),
    ] {
        // SAFETY: `mallopt` takes no pointer, and locks the heap itself.
        unsafe { libc::mallopt(setting, value) };
    }
}
