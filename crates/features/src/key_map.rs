//! A map from feature keys to positions. Small, dense keys are looked up in an array, which is
//! faster, and all others in a hash table.

use foldhash::HashMap;

/// The array is only as long as keeps at least one in this many of its entries in use.
const SPARSEST: usize = 8;

/// Finds the position of a key in a list of distinct keys.
#[derive(Clone, Debug, Default)]
pub struct KeyMap {
    /// For each small key, one more than its position, or zero if it is absent.
    low: Vec<u32>,
    /// The position of each key that is beyond the end of `low`.
    high: HashMap<u64, u32>,
}

impl KeyMap {
    /// The map from each of these keys to its position among them.
    pub fn new(keys: impl Iterator<Item = u64> + Clone) -> Self {
        let mut map = Self { low: vec![0; array_length(keys.clone())], ..Self::default() };
        map.high.reserve(keys.clone().filter(|&key| key >= map.low.len() as u64).count());
        for (position, key) in (0..).zip(keys) {
            match map.low.get_mut(key as usize) {
                Some(slot) => *slot = position + 1,
                None => drop(map.high.insert(key, position)),
            }
        }
        map
    }

    /// An upper bound on the memory that a map of `keys` keys takes.
    pub fn most_memory_bytes(keys: u64) -> u64 {
        // At its emptiest, a hash table has 16/7 slots of 17 bytes for each key.
        40 * keys + 256
    }

    /// The key's position, if it has one.
    #[inline]
    pub fn get(&self, key: u64) -> Option<u32> {
        match self.low.get(key as usize) {
            Some(slot) => slot.checked_sub(1),
            None => self.high.get(&key).copied(),
        }
    }
}

/// The longest array that is worth having for these keys.
fn array_length(keys: impl Iterator<Item = u64>) -> usize {
    let mut by_bits = [0; 65];
    keys.for_each(|key| by_bits[(64 - key.leading_zeros()) as usize] += 1);
    let (mut longest, mut covered) = (0, 0);
    for (bits, &count) in by_bits.iter().enumerate().take(40) {
        covered += count;
        if count > 0 && covered * SPARSEST >= 1 << bits {
            longest = 1 << bits;
        }
    }
    longest
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn finds_every_key_and_no_other(
            keys in prop::collection::hash_set(prop_oneof![0..700_u64, 0..5000_u64, any::<u64>()], 0..3000)
        ) {
            let keys = Vec::from_iter(keys);
            let map = KeyMap::new(keys.iter().copied());
            for key in keys.iter().copied().chain(0..200) {
                let position = keys.iter().position(|&other| other == key);
                prop_assert_eq!(map.get(key), position.map(|position| position as u32));
            }
            prop_assert!(map.low.len() <= SPARSEST * keys.len());
        }
    }
}
