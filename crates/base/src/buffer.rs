//! An aligned buffer, whose bytes can be read from a socket or a file and then used in place as
//! numbers.

use std::{
    ops::{Deref, DerefMut},
    ptr::NonNull,
    slice,
    sync::atomic::{AtomicBool, Ordering},
};

use crate::{Failpoint, JobScope, job_memory, job_scope::NODE_IS_OUT_OF_MEMORY, mapping};

/// A buffer of at least this many bytes gets its own memory mapping, even in a program that uses
/// another allocator, such as Python.
const MAPPED_FROM_BYTES: usize = 128 << 10;

const CACHE_LINE_BYTES: usize = 64;

/// A byte array that starts on a cache line.
pub struct Buffer {
    /// Points into `heap`, or to what [`mapping::allocate`] has returned if `heap` is empty.
    start: NonNull<u8>,
    len: usize,
    capacity: usize,
    heap: Vec<u8>,
}

// SAFETY: it owns plain bytes, as a `Box<[u8]>` does.
unsafe impl Send for Buffer {}
// SAFETY: as above.
unsafe impl Sync for Buffer {}

impl Buffer {
    /// Allocates `len` zero bytes. In a buffer of over 16 MiB, pages that are never written take no
    /// memory.
    pub fn zeroed(len: usize) -> Self {
        Self::allocate(len, true)
    }

    /// Allocates `len` bytes that may have been another buffer's. The caller must overwrite all that it uses.
    pub fn with_any_contents(len: usize) -> Self {
        Self::allocate(len, false)
    }

    fn allocate(len: usize, zeroed: bool) -> Self {
        if len >= MAPPED_FROM_BYTES {
            let start = if is_refused_on_purpose() { None } else { mapping::allocate(len, zeroed) };
            let Some(start) = start else {
                assert!(!job_memory::is_own_fault(len), "out of memory");
                panic!("{NODE_IS_OUT_OF_MEMORY}");
            };
            return Self { start, len, capacity: len, heap: Vec::new() };
        }
        // The system's allocator is much slower when it is asked for an alignment.
        let capacity = len.next_multiple_of(CACHE_LINE_BYTES);
        let mut heap = vec![0; capacity + CACHE_LINE_BYTES];
        let padding = heap.as_ptr().addr().wrapping_neg() % CACHE_LINE_BYTES;
        let start = NonNull::new(heap.as_mut_ptr().wrapping_add(padding)).expect("it is allocated");
        Self { start, len, capacity, heap }
    }

    /// Like [`Self::with_any_contents`], but takes every page fault now, so that whoever fills the buffer has none.
    pub fn resident(len: usize) -> Self {
        const SMALLEST_PAGE_BYTES: usize = 4096;
        let mut buffer = Self::with_any_contents(len);
        buffer.iter_mut().step_by(SMALLEST_PAGE_BYTES).for_each(|it| *it = std::hint::black_box(0));
        buffer
    }

    /// Allocates a buffer and copies `bytes` into it.
    pub fn copy_of(bytes: &[u8]) -> Self {
        let mut buffer = Self::with_any_contents(bytes.len());
        buffer.copy_from_slice(bytes);
        buffer
    }

    /// Changes the length, which must not exceed the length that was allocated. Bytes that become
    /// visible keep their old values.
    pub fn set_len(&mut self, len: usize) {
        assert!(len <= self.capacity, "{len} bytes do not fit in {}", self.capacity);
        self.len = len;
    }

    /// Changes the length and the capacity. The bytes that stay keep their values, and new ones may have any.
    pub fn resize(&mut self, len: usize) {
        // SAFETY: it was mapped with this capacity, and `&mut self` shows that no borrow of it is left.
        let remap = || unsafe { mapping::resize(self.start, self.capacity, len) };
        match (self.heap.is_empty() && len >= MAPPED_FROM_BYTES).then(remap).flatten() {
            Some(start) => (self.start, self.len, self.capacity) = (start, len, len),
            None => {
                let (mut resized, kept) = (Self::zeroed(len), self.len.min(len));
                resized[..kept].copy_from_slice(&self[..kept]);
                *self = resized;
            }
        }
    }

    /// The whole allocation, including the bytes beyond the length.
    fn all(&self) -> &[u8] {
        // SAFETY: `capacity` bytes are allocated and initialised for as long as `self` lives.
        unsafe { slice::from_raw_parts(self.start.as_ptr(), self.capacity) }
    }
}

/// Implements [`Failpoint::RefusedBuffer`].
fn is_refused_on_purpose() -> bool {
    static WAS_REFUSED: AtomicBool = AtomicBool::new(false);
    Failpoint::RefusedBuffer.is_on()
        && JobScope::current().job().is_some()
        && !WAS_REFUSED.swap(true, Ordering::Relaxed)
}

impl Deref for Buffer {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        // SAFETY: as in `all`, and `len` is never above `capacity`.
        unsafe { slice::from_raw_parts(self.start.as_ptr(), self.len) }
    }
}

impl DerefMut for Buffer {
    #[inline]
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: as above, and `&mut self` makes the access exclusive.
        unsafe { slice::from_raw_parts_mut(self.start.as_ptr(), self.len) }
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        if self.heap.is_empty() {
            // SAFETY: it was mapped with this length, and no borrow of it is left.
            unsafe { mapping::free(self.start, self.capacity) }
        }
    }
}

impl Clone for Buffer {
    fn clone(&self) -> Self {
        let mut copy = Self::copy_of(self.all());
        copy.len = self.len;
        copy
    }
}

impl std::fmt::Debug for Buffer {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Buffer({} bytes)", self.len)
    }
}
