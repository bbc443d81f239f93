//! The free parts of the system's heap, below its last allocation.
//!
//! A leader's state is many small allocations, and leaves such holes when its term ends. They count against
//! `RLIMIT_DATA` even once their pages are given back, so the system may refuse a mapping for which they have room.

use std::ptr::{NonNull, null_mut};

/// An allocation in a hole starts this far into a page. That tells it from a mapping.
pub(crate) const ALIGNMENT: usize = 2048;

/// Returns zeroed bytes from the heap, if it has room for them.
pub(crate) fn allocate(bytes: usize) -> Option<NonNull<u8>> {
    let (mut page, length) = (null_mut(), bytes.checked_add(ALIGNMENT)?);
    // SAFETY: on success, `page` leads to `length` writable bytes.
    unsafe {
        let is_given = libc::posix_memalign(&raw mut page, 2 * ALIGNMENT, length) == 0;
        let start = NonNull::new(page.cast::<u8>()).filter(|_| is_given)?.add(ALIGNMENT);
        start.write_bytes(0, bytes);
        Some(start)
    }
}

/// Whether a large allocation came from [`allocate`], and is no mapping.
pub(crate) fn contains(start: NonNull<u8>) -> bool {
    !start.addr().get().is_multiple_of(2 * ALIGNMENT)
}

/// # Safety
///
/// `start` came from [`allocate`], and is not used again.
pub(crate) unsafe fn free(start: NonNull<u8>) {
    // SAFETY: this is the pointer that the heap has given.
    unsafe { libc::free(start.sub(ALIGNMENT).as_ptr().cast()) }
}

/// Gives the holes' pages back to the system, so that they are no longer resident.
pub fn trim_heap() {
    // SAFETY: `malloc_trim` takes no pointer, and locks the heap itself.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::malloc_trim(0);
    }
}
