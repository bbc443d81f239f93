//! Sorts the keys of one row.
//!
//! Keys are hashes, so a sort that compares them mispredicts a branch for nearly every key, and
//! that took a third of the time to read a row. The two sorts here have almost no branches to
//! mispredict.

/// Above this many keys, the buckets would not stay in the cache, and crowded ones would be slow.
const MOST_BUCKETED: usize = 2048;

/// Finds the ascending order of some hashes. It keeps its memory from one row to the next.
#[derive(Clone, Debug, Default)]
pub(super) struct KeySorter {
    /// Each key with its place in the input.
    sorted: Vec<(u64, u32)>,
    bucket_starts: Vec<u16>,
}

impl KeySorter {
    /// The keys in ascending order, each with its place in `keys`. Equal keys keep their order.
    pub fn sort(&mut self, keys: &[u64]) -> &[(u64, u32)] {
        self.sorted.clear();
        self.sorted.reserve_exact(keys.len());
        self.sorted.resize(keys.len(), (0, 0));
        match keys.len() {
            0..=8 => self.place_by_rank::<8>(keys),
            9..=16 => self.place_by_rank::<16>(keys),
            17..=32 => self.place_by_rank::<32>(keys),
            33..=MOST_BUCKETED => self.place_by_bucket(keys),
            _ => {
                self.sorted.clear();
                self.sorted.extend(keys.iter().copied().zip(0..));
                self.sorted.sort_unstable();
            }
        }
        // Only keys whose first bits are the same can still be out of order.
        for end in 1..keys.len() {
            let mut at = end;
            while at > 0 && self.sorted[at - 1].0 > self.sorted[at].0 {
                self.sorted.swap(at - 1, at);
                at -= 1;
            }
        }
        &self.sorted
    }

    /// Sorts at most `N` keys by their first bits. A key's place is the number of keys below it,
    /// which vector instructions count. Ties are broken by the keys' indices.
    fn place_by_rank<const N: usize>(&mut self, keys: &[u64]) {
        let mut prefixes = [i32::MAX; N];
        for (index, (prefix, &key)) in (0..).zip(prefixes.iter_mut().zip(keys)) {
            *prefix = (key >> 39) as i32 * N as i32 + index;
        }
        let mut ranks = [0_i32; N];
        for &other in &prefixes[..keys.len()] {
            ranks.iter_mut().zip(&prefixes).for_each(|(rank, &it)| *rank += i32::from(other < it));
        }
        for (index, (&rank, &key)) in (0..).zip(ranks.iter().zip(keys)) {
            self.sorted[rank as usize] = (key, index);
        }
    }

    /// Sorts the keys by their first bits with a counting sort. It has enough buckets that few keys
    /// share one.
    fn place_by_bucket(&mut self, keys: &[u64]) {
        let buckets = (2 * keys.len()).next_power_of_two();
        let bucket_of = |key: u64| (key >> (u64::BITS - buckets.ilog2())) as usize;
        let starts = &mut self.bucket_starts;
        starts.clear();
        starts.resize(buckets, 0);
        keys.iter().for_each(|&key| starts[bucket_of(key)] += 1);
        let mut before = 0;
        starts.iter_mut().for_each(|start| before += std::mem::replace(start, before));
        for (index, &key) in (0..).zip(keys) {
            let next = &mut starts[bucket_of(key)];
            self.sorted[usize::from(*next)] = (key, index);
            *next += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_sorts_like_a_stable_sort(
            keys in prop_oneof![0..40_usize, 0..3000_usize].prop_flat_map(|count| {
                prop::collection::vec(prop_oneof![any::<u64>(), 0..9_u64, Just(u64::MAX)], count)
            })
        ) {
            let mut expected = Vec::from_iter(keys.iter().copied().zip(0..));
            expected.sort_unstable();
            let mut sorter = KeySorter::default();
            prop_assert_eq!(sorter.sort(&keys), expected);
        }
    }
}
