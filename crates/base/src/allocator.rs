//! The program's allocator. It keeps the process under a memory limit, and causes few page faults.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    ptr::{NonNull, null_mut},
};

use crate::{job_memory, mapping};

/// An allocation of at least this many bytes gets its own memory mapping (`mmap`).
const MAPPED_FROM_BYTES: usize = 256 << 10;
/// Every mapping is aligned to at least this.
const SMALLEST_PAGE_BYTES: usize = 4096;

/// Each of glibc's heaps may retain about this much freed memory.
const HEAP_SLACK_BYTES: u64 = 32 << 20;

/// A global allocator that uses the system's allocator for small allocations, and a separate memory
/// mapping for each large one. Mappings use huge pages, and freed ones are reused as far as
/// [`crate::keep_freed_mappings`] allows.
pub struct MappingAllocator;

fn is_mapped(layout: Layout) -> bool {
    layout.size() >= MAPPED_FROM_BYTES && layout.align() <= SMALLEST_PAGE_BYTES
}

/// Turns the result of asking for `bytes` more into a pointer, and notes a refusal.
#[inline]
fn pointer(start: Option<NonNull<u8>>, bytes: usize) -> *mut u8 {
    if start.is_none() {
        job_memory::note_refusal(bytes);
    }
    start.map_or(null_mut(), NonNull::as_ptr)
}

/// Calls the system's allocator. If that fails, releases the freed mappings and calls it again.
#[inline]
fn from_heap(ask: impl Fn() -> *mut u8) -> *mut u8 {
    pointer(mapping::with_retry(|| NonNull::new(ask())), MAPPED_FROM_BYTES)
}

// SAFETY: an allocation's layout alone decides whether `mapping` or `System` made it, and it always
// goes back to the same one. The callers keep the contract that both of those need.
unsafe impl GlobalAlloc for MappingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match is_mapped(layout) {
            true => pointer(mapping::allocate(layout.size(), false), layout.size()),
            // SAFETY: see above.
            false => from_heap(|| unsafe { System.alloc(layout) }),
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        match is_mapped(layout) {
            true => pointer(mapping::allocate(layout.size(), true), layout.size()),
            // SAFETY: see above.
            false => from_heap(|| unsafe { System.alloc_zeroed(layout) }),
        }
    }

    unsafe fn realloc(&self, start: *mut u8, old: Layout, bytes: usize) -> *mut u8 {
        // SAFETY: see above. The caller also promises that the new size makes a valid layout.
        unsafe {
            let new = Layout::from_size_align_unchecked(bytes, old.align());
            match (is_mapped(old), is_mapped(new)) {
                (false, false) => from_heap(|| System.realloc(start, old, bytes)),
                (true, true) => {
                    let moved = mapping::resize(NonNull::new_unchecked(start), old.size(), bytes);
                    pointer(moved, bytes.saturating_sub(old.size()))
                }
                _ => {
                    let moved = self.alloc(new);
                    if !moved.is_null() {
                        moved.copy_from_nonoverlapping(start, old.size().min(bytes));
                        self.dealloc(start, old);
                    }
                    moved
                }
            }
        }
    }

    unsafe fn dealloc(&self, start: *mut u8, layout: Layout) {
        // SAFETY: see above.
        unsafe {
            match is_mapped(layout) {
                true => mapping::free(NonNull::new_unchecked(start), layout.size()),
                false => System.dealloc(start, layout),
            }
        }
    }
}

/// Limits the freed memory that the allocator retains to about `slack_bytes`. Call it before any
/// thread is started.
///
/// Two thirds of the slack go to freed mappings that are kept for reuse. The rest decides how many
/// heaps glibc may have. More heaps mean that threads wait less for each other, but each one
/// retains memory, and by default glibc makes eight for each core.
pub fn limit_allocator_slack(slack_bytes: u64) {
    mapping::keep_freed_mappings(slack_bytes / 3 * 2);
    let heaps = (slack_bytes / 3 / HEAP_SLACK_BYTES).clamp(1, 64);
    #[cfg(target_env = "gnu")]
    for (setting, value) in [
        (libc::M_ARENA_MAX, heaps),
        (libc::M_MMAP_THRESHOLD, MAPPED_FROM_BYTES as u64),
        (libc::M_TRIM_THRESHOLD, (slack_bytes / 8 / heaps).clamp(1 << 20, HEAP_SLACK_BYTES)),
    ] {
        // SAFETY: `mallopt` takes no pointer, and locks the heap itself.
        unsafe { libc::mallopt(setting, value as i32) };
    }
    #[cfg(not(target_env = "gnu"))]
    let _ = heaps;
}
