//! An arena, which places many medium-sized arrays in one allocation.

use std::{
    marker::PhantomData,
    ops::{Deref, DerefMut},
    sync::Mutex,
};

use bytemuck::Pod;
use bytes::BytesMut;

const CACHE_LINE_BYTES: usize = 64;

/// One large allocation from which arrays are cut, so that they can lie in huge pages together.
///
/// Use it for arrays that are read at random and are all dropped at about the same time. Its memory
/// is freed when the last of them is. An array that does not fit gets an allocation of its own, so
/// the empty arena that `default` gives is an ordinary allocator.
#[derive(Default)]
pub struct Arena {
    unused: Mutex<BytesMut>,
    bytes: usize,
    /// Whether the unused bytes may be those of earlier arrays.
    is_reused: bool,
}

impl Arena {
    /// Makes an arena with room for `arrays` arrays that have `bytes` bytes in total.
    pub fn new(bytes: usize, arrays: usize) -> Self {
        let bytes = bytes + arrays * CACHE_LINE_BYTES;
        Self { unused: Mutex::new(BytesMut::zeroed(bytes)), bytes, is_reused: false }
    }

    /// Returns the arena with all its room, unless one of its arrays is still in use. Each array is then
    /// cleared when it is cut, which costs far less than new pages do.
    pub fn emptied(self) -> Option<Self> {
        let mut all = self.unused.into_inner().unwrap();
        all.clear();
        (all.try_reclaim(self.bytes) && all.capacity() == self.bytes).then_some(())?;
        // SAFETY: this is the whole allocation that `new` has made, all of which it initialised.
        unsafe { all.set_len(self.bytes) };
        Some(Self { unused: Mutex::new(all), bytes: self.bytes, is_reused: true })
    }

    /// Allocates an array of `len` zeros that starts on a cache line.
    pub fn zeroed<T: Pod>(&self, len: usize) -> ArenaArray<T> {
        let length = len * size_of::<T>();
        let mut bytes = cut(&mut self.unused.lock().unwrap(), length);
        bytes.iter_mut().filter(|_| self.is_reused).for_each(|it| it.fill(0));
        let bytes = bytes.or_else(|| cut(&mut BytesMut::zeroed(length + CACHE_LINE_BYTES), length));
        ArenaArray { bytes: bytes.expect("the new allocation has room"), element: PhantomData }
    }

    /// Allocates an array and copies `values` into it.
    pub fn copy_of<T: Pod>(&self, values: &[T]) -> ArenaArray<T> {
        let mut array = self.zeroed(values.len());
        array.copy_from_slice(values);
        array
    }
}

/// Removes `length` bytes from `unused`, starting at its first cache line boundary. Returns `None`
/// if it is too short.
fn cut(unused: &mut BytesMut, length: usize) -> Option<BytesMut> {
    let padding = unused.as_ptr().addr().wrapping_neg() % CACHE_LINE_BYTES;
    (padding + length <= unused.len()).then(|| unused.split_to(padding + length).split_off(padding))
}

/// An array in an [`Arena`]. A clone has an allocation of its own.
#[derive(Debug)]
pub struct ArenaArray<T> {
    bytes: BytesMut,
    element: PhantomData<T>,
}

impl<T: Pod> Deref for ArenaArray<T> {
    type Target = [T];

    #[inline(always)]
    fn deref(&self) -> &[T] {
        bytemuck::cast_slice(&self.bytes)
    }
}

impl<T: Pod> DerefMut for ArenaArray<T> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut [T] {
        bytemuck::cast_slice_mut(&mut self.bytes)
    }
}

impl<T: Pod> Clone for ArenaArray<T> {
    fn clone(&self) -> Self {
        Arena::default().copy_of(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn arrays_are_aligned_neighbours_until_the_arena_is_full() {
        let arena = Arena::new(2 * 100, 2);
        let arrays = [1_u32, 2, 3].map(|value| arena.copy_of(&[value; 25]));
        drop(arena);
        let starts = arrays.each_ref().map(|array| array.as_ptr().addr());
        assert_eq!((starts[1] - starts[0], starts.map(|start| start % 64)), (128, [0; 3]));
        assert_eq!(arrays.map(|array| array.clone().iter().sum::<u32>()), [25, 50, 75]);
        assert!(Arena::default().zeroed::<u64>(0).is_empty());
    }

    #[test]
    fn an_arena_is_emptied_only_once_its_arrays_are_gone_and_then_gives_zeros() {
        let arena = Arena::new(100, 1);
        let start = arena.copy_of(&[7_u32; 25]).as_ptr();
        let arena = arena.emptied().unwrap();
        let array = arena.zeroed::<u32>(25);
        assert_eq!((array.as_ptr(), &array[..]), (start, &[0; 25][..]));
        assert!(arena.emptied().is_none());
    }
}
