//! Memory mappings (`mmap`) for large allocations, and the reuse of their pages.
//!
//! A hard memory budget cannot be kept on a fragmented heap, so large allocations stay out of it. But the
//! system clears every new page, and a virtual machine may have to fetch it from its host, which costs more than
//! most steps spend on filling it. So a bounded number of freed bytes stay mapped, and any of them can be
//! given back at any time. See journal/memory-reuse.md and journal/overlapping-the-shuffle.md.

use std::{
    ops::Range,
    ptr::{NonNull, null_mut, with_exposed_provenance_mut},
    sync::{
        Mutex, MutexGuard,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use crate::{
    freed_pages::FreedPages,
    heap_holes,
    job_memory::{add_mapping, remove_mapping},
};

/// Random reads are twice as fast from huge pages. Only a range that is aligned to this size can
/// have them.
const HUGE_PAGE_BYTES: usize = 2 << 20;

/// A new mapping is made of whole huge pages if this much more may be kept. What is left over is kept.
const AMPLE_BYTES: usize = 32 * HUGE_PAGE_BYTES;

/// Zeroed allocations that are larger than this get new pages, because they may never be written in full.
const LARGEST_CLEARED_BYTES: usize = 16 << 20;

/// The most bytes of freed pages that the process may keep.
static LIMIT_BYTES: AtomicUsize = AtomicUsize::new(0);

/// It may keep this much more, because a task has that memory and is not using it.
static LENT_BYTES: AtomicUsize = AtomicUsize::new(0);

/// And this much more for a while, because no task has that memory.
static UNRESERVED_BYTES: AtomicUsize = AtomicUsize::new(0);

fn lasting_limit_bytes() -> usize {
    LIMIT_BYTES.load(Relaxed) + LENT_BYTES.load(Relaxed)
}

fn limit_bytes() -> usize {
    lasting_limit_bytes() + UNRESERVED_BYTES.load(Relaxed)
}

/// The process's freed pages, unless another thread goes on using them. Nobody waits long for the lock,
/// because in a forked child it may be held for ever by a thread that only the parent has.
fn freed_pages() -> Option<MutexGuard<'static, FreedPages>> {
    const TRIES: usize = 256;
    static FREED: Mutex<FreedPages> = Mutex::new(FreedPages::new());
    (0..TRIES).find_map(|_| FREED.try_lock().inspect_err(|_| std::hint::spin_loop()).ok())
}

/// Lets the process keep up to `limit_bytes` of freed pages for reuse. Until this is called, it
/// keeps none.
pub fn keep_freed_mappings(limit_bytes: u64) {
    set_limit(&LIMIT_BYTES, limit_bytes);
}

/// Lets the process keep `bytes` more of freed pages than [`keep_freed_mappings`] has allowed, until this
/// is called again. The caller must have that much memory to spare.
pub fn lend_to_allocator(bytes: u64) {
    set_limit(&LENT_BYTES, bytes);
}

/// Like [`lend_to_allocator`], for the part of a node's budget that nothing has reserved. A process that
/// keeps no freed pages of its own takes none of it. Call [`release_unused_pages`] now and then.
pub fn lend_unreserved_memory(bytes: u64) {
    if LIMIT_BYTES.load(Relaxed) > 0 {
        set_limit(&UNRESERVED_BYTES, bytes);
    }
}

/// Gives back the [unreserved memory](lend_unreserved_memory) that has not been needed since the last call.
pub fn release_unused_pages() {
    let needed = freed_pages().map(|mut freed| freed.bytes() - freed.take_unused_bytes());
    needed.into_iter().for_each(|bytes| keep_at_most(bytes.max(lasting_limit_bytes())));
}

fn set_limit(limit: &AtomicUsize, bytes: u64) {
    if limit.swap(bytes as usize, Relaxed) > bytes as usize {
        keep_at_most(limit_bytes());
    }
}

/// Unmaps the freed pages beyond this many bytes.
fn keep_at_most(bytes: usize) {
    let bytes = bytes - bytes % whole_pages(1);
    while let Some(excess) = freed_pages().and_then(|mut freed| freed.take_excess(bytes)) {
        unmap(excess);
    }
}

/// Calls `ask` to get memory from the system. If that fails, unmaps the freed pages and calls it
/// once more.
#[inline]
pub(crate) fn with_retry(ask: impl Fn() -> Option<NonNull<u8>>) -> Option<NonNull<u8>> {
    ask().or_else(|| {
        keep_at_most(0);
        ask()
    })
}

/// Returns `bytes` bytes with [`heap_holes::ALIGNMENT`], or nothing if the system refuses. They may
/// hold old contents unless `zeroed` is set.
pub(crate) fn allocate(bytes: usize, zeroed: bool) -> Option<NonNull<u8>> {
    let length = whole_pages(bytes);
    let reused = if zeroed && bytes > LARGEST_CLEARED_BYTES { None } else { reuse(length) };
    if let Some(start) = reused.filter(|_| zeroed) {
        // SAFETY: the mapping has at least `bytes` writable bytes, and nothing else refers to it.
        unsafe { start.write_bytes(0, bytes) };
    }
    let start = reused.or_else(|| map_huge_pages(length)).or_else(|| with_retry(|| map(length)));
    let start = start.or_else(|| heap_holes::allocate(bytes))?;
    add_mapping(start.addr().get(), bytes);
    Some(start)
}

/// # Safety
///
/// `start` came from [`allocate`] or [`resize`] with this many `bytes`, and is not used again.
pub(crate) unsafe fn free(start: NonNull<u8>, bytes: usize) {
    let address = start.as_ptr().expose_provenance();
    remove_mapping(address);
    if heap_holes::contains(start) {
        // SAFETY: the caller gives it up.
        return unsafe { heap_holes::free(start) };
    }
    keep_or_unmap(address..address + whole_pages(bytes));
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
    let address = start.as_ptr().expose_provenance();
    let (old_end, new_end) = (address + old_length, address + new_length);
    if new_end <= old_end || freed_pages().is_some_and(|mut it| it.take_at(old_end..new_end)) {
        keep_or_unmap(new_end..old_end);
        add_mapping(address, new);
        return Some(start);
    }
    if let Some(larger) = reuse(new_length) {
        move_to(&larger);
        add_mapping(larger.addr().get(), new);
        return Some(larger);
    }
    // SAFETY: the range is mapped, and the caller gives it up.
    let remap = || unsafe {
        libc::mremap(start.as_ptr().cast(), old_length, new_length, libc::MREMAP_MAYMOVE)
    };
    remove_mapping(address);
    // Pages that have been joined from several mappings cannot be moved, however much memory there is.
    let is_joined = || std::io::Error::last_os_error().raw_os_error() == Some(libc::EFAULT);
    let moved = match mapped(remap()) {
        None if !is_joined() => with_retry(|| mapped(remap())),
        moved => moved,
    };
    let (kept, bytes) = moved.map_or((start, old), |moved| (moved, new));
    add_mapping(kept.addr().get(), bytes);
    let moved = moved.inspect(|start| ask_for_huge_pages(*start, new_length));
    moved.or_else(|| allocate(new, false).inspect(move_to))
}

fn reuse(length: usize) -> Option<NonNull<u8>> {
    NonNull::new(with_exposed_provenance_mut(freed_pages()?.take(length)?))
}

/// This module must have mapped the pages, and nothing may refer to them.
fn keep_or_unmap(pages: Range<usize>) {
    let is_wanted = (1..=limit_bytes() / 4).contains(&pages.len());
    let Some(mut freed) = is_wanted.then(freed_pages).flatten() else { return unmap(pages) };
    freed.add(pages);
    let is_too_much = freed.bytes() > limit_bytes();
    drop(freed);
    if is_too_much {
        keep_at_most(limit_bytes());
    }
}

/// Makes a new mapping that has only huge pages, if there is ample room to keep what is left of the last.
fn map_huge_pages(length: usize) -> Option<NonNull<u8>> {
    let is_ample = freed_pages()?.bytes() + AMPLE_BYTES <= limit_bytes();
    let whole = length.checked_next_multiple_of(HUGE_PAGE_BYTES).filter(|_| is_ample)?;
    let start = map(whole)?;
    let address = start.as_ptr().expose_provenance();
    keep_or_unmap(address + length..address + whole);
    Some(start)
}

/// Makes a new mapping. A large one is mapped with slack and then trimmed, so that it starts on a
/// huge page. Linux puts each mapping below the last, so it starts as late as it can, and may touch that.
fn map(length: usize) -> Option<NonNull<u8>> {
    let slack = if length >= HUGE_PAGE_BYTES { HUGE_PAGE_BYTES } else { 0 };
    let (access, kind) =
        (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
    // SAFETY: a new anonymous mapping overlaps nothing.
    let whole = mapped(unsafe { libc::mmap(null_mut(), length + slack, access, kind, -1, 0) })?;
    let address = whole.as_ptr().expose_provenance();
    let before = slack - address % slack.max(1);
    unmap(address..address + before);
    unmap(address + before + length..address + slack + length);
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
fn unmap(pages: Range<usize>) {
    if !pages.is_empty() {
        // SAFETY: every caller passes such pages.
        unsafe { libc::munmap(with_exposed_provenance_mut(pages.start), pages.len()) };
    }
}

fn whole_pages(bytes: usize) -> usize {
    // SAFETY: `sysconf` takes no pointer, and allocates nothing.
    bytes.next_multiple_of(unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize)
}
