//! The tables that find a feature's name, its run and its number. A model may have tens of millions of
//! features, so they take only a few bytes for each.

use std::{
    hash::BuildHasher,
    sync::{
        OnceLock,
        atomic::{AtomicU32, Ordering},
    },
};

use foldhash::{HashMap, quality::RandomState};
use rotamax_kernel::prefetch;

/// Every this many features have a [`Landmark`].
pub(super) const LANDMARK_SPACING: usize = 16;

/// What is known about one feature. Those after it are found by counting on from it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Landmark {
    /// Where its name starts in the catalogue's pages.
    pub name_start: usize,
    /// The index of its run in the header.
    pub run: u32,
}

/// A [`KeyIndex`] that is built only when it is needed.
#[derive(Debug, Default)]
pub(super) struct LazyIndex {
    index: OnceLock<KeyIndex>,
    searches: AtomicU32,
}

impl LazyIndex {
    /// Building the index takes longer than this many searches through all the keys.
    const MOST_SEARCHES: u32 = 2;

    #[inline]
    pub fn get(&self, keys: &[u64]) -> &KeyIndex {
        self.index.get_or_init(|| KeyIndex::new(keys))
    }

    /// Finds the position of each of the `wanted` keys. For a model's first rows, which may be its last, it
    /// goes through all the `keys`, and so saves the index's memory.
    pub fn find_all(&self, wanted: &[u64], keys: &[u64]) -> Vec<Option<u32>> {
        if self.index.get().is_some()
            || self.searches.fetch_add(1, Ordering::Relaxed) >= Self::MOST_SEARCHES
        {
            let index = self.get(keys);
            wanted.iter().for_each(|&key| index.prefetch(key));
            return wanted.iter().map(|&key| index.get(key, keys)).collect();
        }
        let mut found = HashMap::from_iter(wanted.iter().map(|&key| (key, None)));
        for (position, key) in (0..).zip(keys) {
            if let Some(place) = found.get_mut(key) {
                place.get_or_insert(position);
            }
        }
        wanted.iter().map(|key| found[key]).collect()
    }
}

/// Finds the position of a key in a list of distinct keys, which it does not hold itself.
///
/// It is a hash table with linear probing. A slot's low bits are one more than a position, or zero if
/// it is empty. Its other bits are some of the key's hash, so that few keys need be compared.
#[derive(Clone, Debug)]
pub(super) struct KeyIndex {
    slots: Vec<u32>,
    position_mask: u32,
    hasher: RandomState,
}

impl KeyIndex {
    pub fn new(keys: &[u64]) -> Self {
        /// Each slot is fetched this many keys before it is needed.
        const AHEAD: usize = 32;
        let slots = vec![0; Self::memory_bytes(keys.len() as u64) as usize / size_of::<u32>()];
        let position_mask = u32::MAX >> (keys.len() as u32 | 1).leading_zeros();
        let mut index = Self { slots, position_mask, hasher: RandomState::default() };
        for (position, &key) in keys.iter().enumerate() {
            keys.get(position + AHEAD).inspect(|&&later| index.prefetch(later));
            let (mut slot, tag) = index.slot_and_tag(key);
            while index.slots[slot] != 0 {
                slot = index.after(slot);
            }
            index.slots[slot] = tag | (position as u32 + 1);
        }
        index
    }

    /// The memory that an index of this many keys takes.
    pub fn memory_bytes(keys: u64) -> u64 {
        8 * keys + 64
    }

    /// Begins to fetch what [`Self::get`] will read first.
    #[inline]
    pub fn prefetch(&self, key: u64) {
        prefetch(self.slots.as_ptr().wrapping_add(self.slot_and_tag(key).0), 1);
    }

    /// The key's position among the `keys` that the index was made from, if it has one.
    #[inline]
    pub fn get(&self, key: u64, keys: &[u64]) -> Option<u32> {
        let (mut slot, tag) = self.slot_and_tag(key);
        loop {
            let position = (self.slots[slot] & self.position_mask).checked_sub(1)?;
            if self.slots[slot] & !self.position_mask == tag && keys[position as usize] == key {
                return Some(position);
            }
            slot = self.after(slot);
        }
    }

    #[inline]
    fn slot_and_tag(&self, key: u64) -> (usize, u32) {
        let hash = self.hasher.hash_one(key);
        let slot = (u128::from(hash) * self.slots.len() as u128) >> u64::BITS;
        (slot as usize, hash as u32 & !self.position_mask)
    }

    #[inline]
    fn after(&self, slot: usize) -> usize {
        if slot + 1 == self.slots.len() { 0 } else { slot + 1 }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn finds_every_key_and_no_other(
            keys in prop::collection::hash_set(prop_oneof![0..700_u64, any::<u64>()], 0..600)
        ) {
            let keys = Vec::from_iter(keys);
            let index = KeyIndex::new(&keys);
            for key in keys.iter().copied().chain(0..200) {
                let position = keys.iter().position(|&other| other == key);
                prop_assert_eq!(index.get(key, &keys), position.map(|it| it as u32));
            }
        }
    }
}
