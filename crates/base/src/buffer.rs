//! Bytes that can be read from a socket or a file and then used in place as numbers.

use std::{
    ops::{Deref, DerefMut, Range},
    slice,
};

use bytemuck::{Pod, Zeroable};
use memmap2::{MmapMut, MmapRaw};

/// From this size up a buffer is its own mapping, so that dropping it returns the memory to the
/// system at once. A hard memory budget cannot be kept on a fragmented heap.
const MAPPED_FROM_BYTES: usize = 128 << 10;

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Every ordinary page size divides this.
const LARGEST_PAGE_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct CacheLine([u8; 64]);

enum Storage {
    Heap(Vec<CacheLine>),
    Mapped(Mapping),
}

/// Memory that has a mapping of its own, in huge pages as far as its length allows.
///
/// Reading at random is twice as fast from huge pages, and only an aligned range can have them. So
/// the mapping is longer than its used part, with slack before and after it.
struct Mapping {
    map: MmapRaw,
    used: Range<usize>,
}

impl Mapping {
    fn zeroed(len: usize) -> Self {
        let huge_bytes = len - len % HUGE_PAGE_BYTES;
        let slack = huge_bytes.min(HUGE_PAGE_BYTES);
        let map = MmapRaw::from(MmapMut::map_anon(len + slack).expect("out of memory"));
        let start = map.as_ptr().addr().wrapping_neg() % slack.max(1);
        #[cfg(target_os = "linux")]
        if huge_bytes > 0 {
            let _only_advice = map.advise_range(memmap2::Advice::HugePage, start, huge_bytes);
            // The slack takes no memory, but while it is writable it counts against the limit that
            // enforces a node's budget (`RLIMIT_DATA`).
            let end = (start + len).next_multiple_of(LARGEST_PAGE_BYTES).min(map.len());
            for slack in [0..start, end..map.len()].into_iter().filter(|it| !it.is_empty()) {
                let address = map.as_mut_ptr().wrapping_add(slack.start);
                // SAFETY: the range is within the mapping, and has no page of the used part.
                unsafe { libc::mprotect(address.cast(), slack.len(), libc::PROT_NONE) };
            }
        }
        Self { map, used: start..start + len }
    }

    #[inline]
    fn bytes(&self) -> &[u8] {
        // SAFETY: the used part is mapped, initialised and readable for as long as `self` lives.
        unsafe { slice::from_raw_parts(self.map.as_ptr().add(self.used.start), self.used.len()) }
    }

    #[inline]
    fn bytes_mut(&mut self) -> &mut [u8] {
        let start = self.map.as_mut_ptr().wrapping_add(self.used.start);
        // SAFETY: as above. It is also writable, and `&mut self` makes the access exclusive.
        unsafe { slice::from_raw_parts_mut(start, self.used.len()) }
    }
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
