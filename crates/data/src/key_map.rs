//! A map from feature keys that is an array where keys are dense and a hash table elsewhere.

use foldhash::HashMap;

/// The array grows only while at least one entry in this many would be in use.
const SPARSEST: usize = 6;

/// Zero stands for "absent", so it cannot be stored.
#[derive(Clone, Debug, Default)]
pub struct KeyMap<V> {
    low: Vec<V>,
    high: HashMap<u64, V>,
    /// The size of `high` at which to see whether `low` should grow.
    review_at: usize,
}

impl<V: Copy + Default + PartialEq> KeyMap<V> {
    pub fn from_pairs(pairs: impl ExactSizeIterator<Item = (u64, V)> + Clone) -> Self {
        let low_len = array_length(0, 0, pairs.clone().map(|(key, _)| key));
        let mut map = Self { low: vec![V::default(); low_len], ..Self::default() };
        map.high.reserve(pairs.clone().filter(|&(key, _)| key >= low_len as u64).count());
        pairs.for_each(|(key, value)| map.insert(key, value));
        map
    }

    #[inline]
    pub fn get(&self, key: u64) -> V {
        match self.low.get(key as usize) {
            Some(&value) => value,
            None => self.high.get(&key).copied().unwrap_or_default(),
        }
    }

    #[inline]
    pub fn entry(&mut self, key: u64) -> &mut V {
        if key < self.low.len() as u64 { &mut self.low[key as usize] } else { self.high_entry(key) }
    }

    /// In no particular order.
    pub fn iter(&self) -> impl Iterator<Item = (u64, V)> {
        let low = (0..).zip(self.low.iter().copied()).filter(|&(_, value)| value != V::default());
        low.chain(self.high.iter().map(|(&key, &value)| (key, value)))
    }

    pub fn memory_bytes(&self) -> usize {
        self.low.len() * size_of::<V>() + self.high.capacity() * size_of::<(u64, V)>() * 5 / 4
    }

    fn high_entry(&mut self, key: u64) -> &mut V {
        if self.high.len() > self.review_at {
            self.grow_array();
            return self.entry(key);
        }
        self.high.entry(key).or_default()
    }

    fn insert(&mut self, key: u64, value: V) {
        match self.low.get_mut(key as usize) {
            Some(slot) => *slot = value,
            None => drop(self.high.insert(key, value)),
        }
    }

    #[cold]
    fn grow_array(&mut self) {
        let used = self.low.iter().filter(|&&value| value != V::default()).count();
        let length = array_length(self.low.len(), used, self.high.keys().copied());
        if length > self.low.len() {
            self.low.resize(length, V::default());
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
        if count > 0 && covered * SPARSEST >= 1 << bits {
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
            let (mut map, mut expected) = (KeyMap::<u64>::default(), BTreeMap::new());
            for &key in &keys {
                *map.entry(key) += 1;
                *expected.entry(key).or_insert(0) += 1;
            }
            prop_assert_eq!(map.iter().count(), expected.len());
            prop_assert_eq!(&map.iter().collect::<BTreeMap<_, _>>(), &expected);
            let built = KeyMap::from_pairs(expected.iter().map(|(&key, &count)| (key, count)));
            prop_assert!(keys.iter().all(|&key| built.get(key) == expected[&key]));
            prop_assert!(built.memory_bytes() <= 100 * (expected.len() + 1));
        }
    }
}
