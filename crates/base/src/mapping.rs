//! Memory mappings (`mmap`) for large allocations, and a cache of the freed ones.
//!
//! A hard memory budget cannot be kept on a fragmented heap, so large allocations stay out of it.
//! But a new mapping costs a page fault for every 4 KiB, and an epoch frees and allocates the same
//! sizes over and over. So a bounded number of bytes of freed mappings is kept for reuse.

use std::{
    collections::BTreeSet,
    ptr::{NonNull, null_mut, with_exposed_provenance_mut},
    sync::{
        Mutex, MutexGuard,
        atomic::{AtomicUsize, Ordering},
    },
};

use crate::{
    heap_holes,
    job_memory::{add_mapping, remove_mapping},
};

/// Random reads are twice as fast from huge pages. Only a range that is aligned to this size can
/// have them.
const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Freed mappings that are larger than this are not kept. They cause few page faults for their
/// size, and may never be written in full.
const LARGEST_KEPT_BYTES: usize = 16 << 20;

/// The most bytes of freed mappings that the process may keep.
static LIMIT_BYTES: AtomicUsize = AtomicUsize::new(0);

/// It may keep this much more, because a task has that memory and is not using it.
static LENT_BYTES: AtomicUsize = AtomicUsize::new(0);

fn limit_bytes() -> usize {
    LIMIT_BYTES.load(Ordering::Relaxed) + LENT_BYTES.load(Ordering::Relaxed)
}

/// The freed mappings that are kept for reuse.
struct FreedMappings {
    bytes: usize,
    /// The length and the address of each mapping. The tree's nodes are small, so allocating one
    /// never calls back into this module.
    by_length: BTreeSet<(usize, usize)>,
}

impl FreedMappings {
    /// The process's freed mappings, unless another thread is using them. Nobody waits for the
    /// lock, because in a forked child it may be held for ever by a thread that only the parent
    /// has.
    fn try_lock() -> Option<MutexGuard<'static, Self>> {
        static FREED: Mutex<FreedMappings> =
            Mutex::new(FreedMappings { bytes: 0, by_length: BTreeSet::new() });
        FREED.try_lock().ok()
    }

    /// Removes and returns the shortest mapping that has at least `length` bytes, unless it is more
    /// than twice that long. If there is none, it returns the longest that has at least half as many.
    fn take(&mut self, length: usize) -> Option<(usize, usize)> {
        let longer = self.by_length.range((length, 0)..(2 * length + 1, 0)).next();
        // A mapping that has grown is not aligned for huge pages.
        let shorter = || self.by_length.range((length / 2, 0)..(length, 0)).next_back();
        let found = *longer.or_else(|| shorter().filter(|_| length < 2 * HUGE_PAGE_BYTES))?;
        self.by_length.remove(&found);
        self.bytes -= found.0;
        Some(found)
    }

    /// Removes and returns all the mappings if keeping `length` more bytes would exceed the limit.
    /// Otherwise mappings of sizes that are no longer requested would stay for ever.
    fn make_room(&mut self, length: usize) -> BTreeSet<(usize, usize)> {
        if self.bytes.saturating_add(length) <= limit_bytes() {
            return BTreeSet::new();
        }
        self.bytes = 0;
        std::mem::take(&mut self.by_length)
    }
}

/// Lets the process keep up to `limit_bytes` of freed mappings for reuse. Until this is called, it
/// keeps none.
pub fn keep_freed_mappings(limit_bytes: u64) {
    LIMIT_BYTES.store(limit_bytes as usize, Ordering::Relaxed);
    make_room(0);
}

/// Lets the process keep `bytes` more of freed mappings than [`keep_freed_mappings`] has allowed, until this
/// is called again. The caller must have that much memory to spare.
pub fn lend_to_allocator(bytes: u64) {
    if LENT_BYTES.swap(bytes as usize, Ordering::Relaxed) > bytes as usize {
        make_room(0);
    }
}

/// Unmaps the freed mappings if keeping `length` more bytes would exceed the limit.
fn make_room(length: usize) {
    let unwanted = FreedMappings::try_lock().map(|mut freed| freed.make_room(length));
    unwanted.into_iter().flatten().for_each(unmap);
}

/// Calls `ask` to get memory from the system. If that fails, unmaps the freed mappings and calls it
/// once more.
#[inline]
pub(crate) fn with_retry(ask: impl Fn() -> Option<NonNull<u8>>) -> Option<NonNull<u8>> {
    ask().or_else(|| {
        make_room(usize::MAX);
        ask()
    })
}

/// Returns `bytes` bytes with [`heap_holes::ALIGNMENT`], or nothing if the system refuses. They may
/// hold old contents unless `zeroed` is set.
pub(crate) fn allocate(bytes: usize, zeroed: bool) -> Option<NonNull<u8>> {
    let reused = reuse(bytes);
    if let Some(start) = reused.filter(|_| zeroed) {
        // SAFETY: the mapping has at least `bytes` writable bytes, and nothing else refers to it.
        unsafe { start.write_bytes(0, bytes) };
    }
    let start = reused.or_else(|| with_retry(|| map(whole_pages(bytes))));
    let start = start.or_else(|| heap_holes::allocate(bytes))?;
    add_mapping(start.addr().get(), bytes);
    Some(start)
}

/// # Safety
///
/// `start` came from [`allocate`] or [`resize`] with this many `bytes`, and is not used again.
pub(crate) unsafe fn free(start: NonNull<u8>, bytes: usize) {
    let (length, address) = (whole_pages(bytes), start.as_ptr().expose_provenance());
    remove_mapping(address);
    if heap_holes::contains(start) {
        // SAFETY: the caller gives it up.
        return unsafe { heap_holes::free(start) };
    }
    let is_wanted = length <= LARGEST_KEPT_BYTES.min(limit_bytes() / 4);
    let Some(mut freed) = is_wanted.then(FreedMappings::try_lock).flatten() else {
        return unmap((length, address));
    };
    let unwanted = freed.make_room(length);
    freed.by_length.insert((length, address));
    freed.bytes += length;
    drop(freed);
    unwanted.into_iter().for_each(unmap);
}

/// Changes a mapping's length, and keeps its contents. If the system refuses, the old one stays.
///
/// # Safety
///
/// As for [`free`].
pub(crate) unsafe fn resize(start: NonNull<u8>, old: usize, new: usize) -> Option<NonNull<u8>> {
    let (old_length, new_length) = (whole_pages(old), whole_pages(new));
    // SAFETY: both allocations have the bytes that are copied, and the caller gives up the first.
    let move_to = |other: &NonNull<u8>| unsafe {
        other.copy_from_nonoverlapping(start, old.min(new));
        free(start, old);
    };
    if heap_holes::contains(start) {
        return allocate(new, false).inspect(move_to);
    }
    if let Some(larger) = (new_length > old_length).then(|| reuse(new)).flatten() {
        move_to(&larger);
        add_mapping(larger.addr().get(), new);
        return Some(larger);
    }
    // SAFETY: the range is one whole mapping, which the caller gives up.
    let remap = || unsafe {
        libc::mremap(start.as_ptr().cast(), old_length, new_length, libc::MREMAP_MAYMOVE)
    };
    remove_mapping(start.addr().get());
    let moved = with_retry(|| mapped(remap()));
    let (kept, bytes) = moved.map_or((start, old), |moved| (moved, new));
    add_mapping(kept.addr().get(), bytes);
    let moved = moved.inspect(|start| ask_for_huge_pages(*start, new_length));
    moved.or_else(|| allocate(new, false).inspect(move_to))
}

/// Takes a freed mapping from the cache, if one fits, and cuts or extends it to the pages that `bytes` need.
fn reuse(bytes: usize) -> Option<NonNull<u8>> {
    let wanted = whole_pages(bytes);
    let (length, address) = FreedMappings::try_lock()?.take(wanted)?;
    let start = with_exposed_provenance_mut::<u8>(address);
    if length >= wanted {
        unmap((length - wanted, address + wanted));
        return NonNull::new(start);
    }
    // SAFETY: the range is one whole mapping, to which nothing refers.
    let extended =
        mapped(unsafe { libc::mremap(start.cast(), length, wanted, libc::MREMAP_MAYMOVE) });
    if extended.is_none() {
        unmap((length, address));
    }
    extended
}

/// Makes a new mapping. A large one is mapped with slack and then trimmed, so that it starts on a
/// huge page.
fn map(length: usize) -> Option<NonNull<u8>> {
    let slack = if length >= HUGE_PAGE_BYTES { HUGE_PAGE_BYTES } else { 0 };
    let (access, kind) =
        (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
    // SAFETY: a new anonymous mapping overlaps nothing.
    let whole = mapped(unsafe { libc::mmap(null_mut(), length + slack, access, kind, -1, 0) })?;
    let address = whole.as_ptr().expose_provenance();
    let before = address.wrapping_neg() % slack.max(1);
    unmap((before, address));
    unmap((slack - before, address + before + length));
    // SAFETY: `before` is at most the slack, so the result is within the mapping.
    let start = unsafe { whole.add(before) };
    ask_for_huge_pages(start, length);
    Some(start)
}

fn mapped(result: *mut libc::c_void) -> Option<NonNull<u8>> {
    NonNull::new(result.cast()).filter(|_| result != libc::MAP_FAILED)
}

/// Advises the kernel to use huge pages. The advice covers the whole mapping, because a mapping
/// that is advised in part cannot be resized.
fn ask_for_huge_pages(start: NonNull<u8>, length: usize) {
    if length >= HUGE_PAGE_BYTES {
        // SAFETY: this advice only chooses the size of the pages, and a failure is harmless.
        unsafe { libc::madvise(start.as_ptr().cast(), length, libc::MADV_HUGEPAGE) };
    }
}

/// Returns pages to the system. This module must have mapped them, and nothing may refer to them.
fn unmap((length, address): (usize, usize)) {
    if length > 0 {
        // SAFETY: every caller passes such pages.
        unsafe { libc::munmap(with_exposed_provenance_mut(address), length) };
    }
}

fn whole_pages(bytes: usize) -> usize {
    // SAFETY: `sysconf` takes no pointer, and allocates nothing.
    bytes.next_multiple_of(unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize)
}
