//! The program's allocator. It keeps the process under a memory limit, and causes few page faults.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    ptr::{NonNull, null_mut},
};

use crate::{
    heap_holes,
    job_memory::{self, Tag},
    mapping,
};

/// An allocation of at least this many bytes gets its own memory mapping (`mmap`).
const MAPPED_FROM_BYTES: usize = 256 << 10;

/// Each of glibc's heaps may retain about this much freed memory.
const HEAP_SLACK_BYTES: u64 = 32 << 20;

/// A global allocator that uses the system's allocator for small allocations, and a separate memory
/// mapping for each large one. Mappings use huge pages, and freed ones are reused as far as
/// [`crate::keep_freed_mappings`] allows.
pub struct MappingAllocator;

fn is_mapped(layout: Layout) -> bool {
    layout.size() >= MAPPED_FROM_BYTES && layout.align() <= heap_holes::ALIGNMENT
}

/// Turns the result of asking for `bytes` more into a pointer, and notes a refusal.
#[inline]
fn pointer(start: Option<NonNull<u8>>, bytes: usize) -> *mut u8 {
    if start.is_none() {
        job_memory::note_refusal(bytes);
    }
    start.map_or(null_mut(), NonNull::as_ptr)
}

/// The layout that the system is asked for. It has room at its end for the tag of the allocation's job.
#[inline]
fn tagged(layout: Layout) -> Layout {
    // A size that overflows is one that the system refuses anyway.
    Layout::from_size_align(layout.size() + size_of::<Tag>(), layout.align()).unwrap_or(layout)
}

/// Calls the system's allocator. If that fails, releases the freed mappings and calls it again.
///
/// Safety: `ask` must return null, or an allocation with the [`tagged`] layout of `bytes`.
#[inline]
unsafe fn from_heap(bytes: usize, ask: impl Fn() -> *mut u8) -> *mut u8 {
    let start = mapping::with_retry(|| NonNull::new(ask()));
    if let Some(start) = start {
        let tag = job_memory::add_to_heap(start.addr().get(), bytes);
        // SAFETY: the tag is within the allocation.
        unsafe { start.add(bytes).cast::<Tag>().write_unaligned(tag) };
    }
    pointer(start, bytes)
}

/// Safety: `start` must be a live allocation of `bytes` that [`from_heap`] has returned.
#[inline]
unsafe fn tag_of(start: *mut u8, bytes: usize) -> Tag {
    // SAFETY: `from_heap` has written it.
    unsafe { start.add(bytes).cast::<Tag>().read_unaligned() }
}

// SAFETY: an allocation's layout alone decides whether `mapping` or `System` made it, and it always
// goes back to the same one. The callers keep the contract that both of those need.
unsafe impl GlobalAlloc for MappingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match is_mapped(layout) {
            true => pointer(mapping::allocate(layout.size(), false), layout.size()),
            // SAFETY: see above.
            false => unsafe { from_heap(layout.size(), || System.alloc(tagged(layout))) },
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        match is_mapped(layout) {
            true => pointer(mapping::allocate(layout.size(), true), layout.size()),
            // SAFETY: see above.
            false => unsafe { from_heap(layout.size(), || System.alloc_zeroed(tagged(layout))) },
        }
    }

    unsafe fn realloc(&self, start: *mut u8, old: Layout, bytes: usize) -> *mut u8 {
        // SAFETY: see above. The caller also promises that the new size makes a valid layout.
        unsafe {
            let new = Layout::from_size_align_unchecked(bytes, old.align());
            match (is_mapped(old), is_mapped(new)) {
                (false, false) => {
                    let tag = tag_of(start, old.size());
                    let moved =
                        from_heap(bytes, || System.realloc(start, tagged(old), tagged(new).size()));
                    if !moved.is_null() {
                        job_memory::remove_from_heap(tag, old.size());
                    }
                    moved
                }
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
                false => {
                    job_memory::remove_from_heap(tag_of(start, layout.size()), layout.size());
                    System.dealloc(start, tagged(layout))
                }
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
