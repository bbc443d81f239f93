//! A map from feature keys that is an array where keys are dense and a hash table elsewhere.

use foldhash::HashMap;

/// The array grows only while at least one entry in this many would be in use.
const SPARSEST: usize = 8;
/// Up to 16 MiB it may be much sparser, so that it takes over before the table is large and slow.
const SMALL_ARRAY_BITS: usize = 22;
const SPARSEST_SMALL: usize = 32;

/// Zero stands for "absent", so it cannot be stored.
#[derive(Clone, Debug, Default)]
pub struct KeyMap {
    low: Vec<u32>,
    high: HashMap<u64, u32>,
    /// The size of `high` at which to see whether `low` should grow.
    review_at: usize,
}

impl KeyMap {
    pub fn from_pairs(pairs: impl ExactSizeIterator<Item = (u64, u32)> + Clone) -> Self {
        let low_len = array_length(0, 0, pairs.clone().map(|(key, _)| key));
        let mut map = Self { low: vec![0; low_len], ..Self::default() };
        map.high.reserve(pairs.clone().filter(|&(key, _)| key >= low_len as u64).count());
        pairs.for_each(|(key, value)| map.insert(key, value));
        map
    }

    #[inline]
    pub fn get(&self, key: u64) -> u32 {
        match self.low.get(key as usize) {
            Some(&value) => value,
            None => self.high.get(&key).copied().unwrap_or_default(),
        }
    }

    #[inline]
    pub fn entry(&mut self, key: u64) -> &mut u32 {
        if key < self.low.len() as u64 { &mut self.low[key as usize] } else { self.high_entry(key) }
    }

    pub fn into_sorted(self) -> Vec<(u64, u64)> {
        let low = (0..).zip(&self.low).filter(|&(_, &value)| value != 0);
        let low_count = low.clone().count();
        let mut pairs = Vec::with_capacity(low_count + self.high.len());
        pairs.extend(low.map(|(key, &value)| (key, value.into())));
        pairs.extend(self.high.into_iter().map(|(key, value)| (key, value.into())));
        pairs[low_count..].sort_unstable_by_key(|&(key, _)| key);
        pairs
    }

    pub fn memory_bytes(&self) -> usize {
        self.low.len() * size_of::<u32>() + self.high.capacity() * size_of::<(u64, u32)>() * 5 / 4
    }

    /// The most that [`Self::from_pairs`] takes for this many keys.
    pub fn most_memory_bytes(keys: u64) -> u64 {
        // Just after it has doubled, a hash table has 16/7 slots of 17 bytes for each key.
        let (table_bytes, small_array) = (40 * keys, keys * SPARSEST_SMALL as u64);
        table_bytes + 4 * small_array.min(1 << SMALL_ARRAY_BITS)
    }

    fn high_entry(&mut self, key: u64) -> &mut u32 {
        if self.high.len() > self.review_at {
            self.grow_array();
            return self.entry(key);
        }
        self.high.entry(key).or_default()
    }

    fn insert(&mut self, key: u64, value: u32) {
        match self.low.get_mut(key as usize) {
            Some(slot) => *slot = value,
            None => drop(self.high.insert(key, value)),
        }
    }

    #[cold]
    fn grow_array(&mut self) {
        let used = self.low.iter().filter(|&&value| value != 0).count();
        let length = array_length(self.low.len(), used, self.high.keys().copied());
        if length > self.low.len() {
            self.low.resize(length, 0);
            std::mem::take(&mut self.high).into_iter().for_each(|(k, v)| self.insert(k, v));
        }
        self.review_at = self.high.len() * 3 / 2 + used / 8 + 64;
    }
}

/// The longest array worth having, given one of `length` with `used` entries, and more `keys`.
fn array_length(length: usize, used: usize, keys: impl Iterator<Item = u64>) -> usize {
    let mut by_bits = [0; 65];
    keys.for_each(|key| by_bits[(64 - key.leading_zeros()) as usize] += 1);
    let (mut longest, mut covered) = (length, used);
    for (bits, &count) in by_bits.iter().enumerate().take(40) {
        covered += count;
        let sparsest = if bits <= SMALL_ARRAY_BITS { SPARSEST_SMALL } else { SPARSEST };
        if count > 0 && covered * sparsest >= 1 << bits {
            longest = longest.max(1 << bits);
        }
    }
    longest
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn counts_like_any_map(
            keys in prop::collection::vec(prop_oneof![0..700_u64, 0..5000_u64, any::<u64>()], 0..3000)
        ) {
            let (mut map, mut expected) = (KeyMap::default(), BTreeMap::new());
            for &key in &keys {
                *map.entry(key) += 1;
                *expected.entry(key).or_insert(0_u32) += 1;
            }
            let sorted: Vec<_> = expected.iter().map(|(&key, &count)| (key, u64::from(count))).collect();
            prop_assert_eq!(map.into_sorted(), sorted);
            let built = KeyMap::from_pairs(expected.iter().map(|(&key, &count)| (key, count)));
            prop_assert!(keys.iter().all(|&key| built.get(key) == expected[&key]));
            prop_assert!(built.memory_bytes() <= 200 * (expected.len() + 1));
            prop_assert!(built.memory_bytes() as u64 <= KeyMap::most_memory_bytes(expected.len() as u64));
        }
    }
}
