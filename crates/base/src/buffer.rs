//! Bytes that can be read from a socket or a file and then used in place as numbers.

use std::{
    ops::{Deref, DerefMut},
    ptr::NonNull,
    slice,
};

use bytemuck::{Pod, Zeroable};

use crate::mapping;

/// From this size up a buffer is a mapping of its own, whichever allocator the program has.
const MAPPED_FROM_BYTES: usize = 128 << 10;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct CacheLine([u8; 64]);

enum Storage {
    Heap(Vec<CacheLine>),
    Mapped(Mapping),
}

/// Owns what [`mapping::allocate`] has returned.
struct Mapping {
    start: NonNull<u8>,
    len: usize,
}

// SAFETY: it owns plain bytes, as a `Box<[u8]>` does.
unsafe impl Send for Mapping {}
// SAFETY: as above.
unsafe impl Sync for Mapping {}

impl Mapping {
    fn zeroed(len: usize) -> Self {
        Self { start: mapping::allocate(len, true).expect("out of memory"), len }
    }

    #[inline]
    fn bytes(&self) -> &[u8] {
        // SAFETY: the bytes are mapped and initialised for as long as `self` lives.
        unsafe { slice::from_raw_parts(self.start.as_ptr(), self.len) }
    }

    #[inline]
    fn bytes_mut(&mut self) -> &mut [u8] {
        // SAFETY: as above, and `&mut self` makes the access exclusive.
        unsafe { slice::from_raw_parts_mut(self.start.as_ptr(), self.len) }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: it was allocated with this length, and no borrow of it is left.
        unsafe { mapping::free(self.start, self.len) }
    }
}

/// A run of bytes that starts on a cache line, with a capacity that never changes.
pub struct Buffer {
    storage: Storage,
    len: usize,
}

impl Buffer {
    /// `len` zero bytes. Above 16 MiB, pages that are never written take no memory.
    pub fn zeroed(len: usize) -> Self {
        let storage = if len < MAPPED_FROM_BYTES {
            Storage::Heap(vec![CacheLine::zeroed(); len.div_ceil(64)])
        } else {
            Storage::Mapped(Mapping::zeroed(len))
        };
        Self { storage, len }
    }

    pub fn copy_of(bytes: &[u8]) -> Self {
        let mut buffer = Self::zeroed(bytes.len());
        buffer.copy_from_slice(bytes);
        buffer
    }

    pub fn capacity(&self) -> usize {
        self.all().len()
    }

    /// Changes the length within the capacity. Bytes that come into view keep their old values.
    pub fn set_len(&mut self, len: usize) {
        assert!(len <= self.capacity(), "{len} bytes do not fit in {}", self.capacity());
        self.len = len;
    }

    #[inline]
    fn all(&self) -> &[u8] {
        match &self.storage {
            Storage::Heap(lines) => bytemuck::cast_slice(lines),
            Storage::Mapped(mapping) => mapping.bytes(),
        }
    }
}

impl Deref for Buffer {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.all()[..self.len]
    }
}

impl DerefMut for Buffer {
    #[inline]
    fn deref_mut(&mut self) -> &mut [u8] {
        let all: &mut [u8] = match &mut self.storage {
            Storage::Heap(lines) => bytemuck::cast_slice_mut(lines),
            Storage::Mapped(mapping) => mapping.bytes_mut(),
        };
        &mut all[..self.len]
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
