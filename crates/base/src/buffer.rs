//! Bytes that can be read from a socket or a file and then used in place as numbers.

use std::ops::{Deref, DerefMut, Range};

use bytemuck::{Pod, Zeroable};
use memmap2::MmapMut;

/// From this size up a buffer is its own mapping, so that dropping it returns the memory to the
/// system at once. A hard memory budget cannot be kept on a fragmented heap.
const MAPPED_FROM_BYTES: usize = 128 << 10;

const HUGE_PAGE_BYTES: usize = 2 << 20;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct CacheLine([u8; 64]);

enum Storage {
    Heap(Vec<CacheLine>),
    /// A mapping, and the part of it that is the buffer.
    Mapped(MmapMut, Range<usize>),
}

/// A run of bytes that starts on a cache line, with a capacity that never changes.
pub struct Buffer {
    storage: Storage,
    len: usize,
}

impl Buffer {
    /// `len` zero bytes. Pages that are never written take no memory.
    pub fn zeroed(len: usize) -> Self {
        let storage = if len < MAPPED_FROM_BYTES {
            Storage::Heap(vec![CacheLine::zeroed(); len.div_ceil(64)])
        } else {
            // Reading at random is twice as fast from huge pages, and only an aligned range can have
            // them. The slack before and after the buffer is never written, so it takes no memory.
            let huge_bytes = len - len % HUGE_PAGE_BYTES;
            let slack = huge_bytes.min(HUGE_PAGE_BYTES);
            let map = MmapMut::map_anon(len + slack).expect("out of memory");
            let start = map.as_ptr().addr().wrapping_neg() % slack.max(1);
            #[cfg(target_os = "linux")]
            if huge_bytes > 0 {
                let _only_advice = map.advise_range(memmap2::Advice::HugePage, start, huge_bytes);
            }
            Storage::Mapped(map, start..start + len)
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
            Storage::Mapped(map, part) => &map[part.clone()],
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
            Storage::Mapped(map, part) => &mut map[part.clone()],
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
