//! Where in a [`crate::WeightTable`] each feature's row of weights is.
//!
//! A row's place is its *slot*. Slot 0 is a row of zeros that stands for every absent feature.

use std::hint::select_unpredictable;

use bytemuck::{Pod, Zeroable, must_cast_ref};
use rotamax_base::{Arena, ArenaArray};

use crate::{
    LANES, prefetch, set_bits,
    simd::{Simd, list_set_bits},
};

/// Features are numbered from the commonest. The first this many are not hashed.
const COMMON_FEATURES: u32 = 1 << 15;

/// Features are looked up this many at a time.
const FEATURES_AT_ONCE: usize = 16 * LANES;

/// A bucket is prefetched this many features before it is needed.
const BUCKETS_AHEAD: usize = 16;

/// A bucket has room for this many features.
const BUCKET_ENTRIES: usize = 7;

/// A new hash table has a bucket for about this many features. It is rebuilt when the mean reaches
/// [`MOST_LOAD`], at which one bucket in twenty has overflowed.
const FIRST_LOAD: f32 = 2.5;
/// The table is rebuilt when it has this many features for each bucket. One bucket in twenty has
/// then overflowed.
const MOST_LOAD: usize = 4;

/// One cache line of the hash table.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct Bucket {
    features: [u32; BUCKET_ENTRIES],
    /// How many entries are in use.
    used: u32,
    /// The slot of each feature, and zero in unused entries. The last entry is the answer for all
    /// other features, which is zero or [`OVERFLOWED`].
    slots: [u32; BUCKET_ENTRIES + 1],
}

/// Stands in place of a slot, to say that the feature may be in the next bucket.
const OVERFLOWED: u32 = u32::MAX;

impl Bucket {
    /// Adds an entry in front of the others. If its address depended on what the bucket has, the next feature's
    /// reads might have to wait for this one's.
    #[inline(always)]
    fn push(&mut self, feature: u32, slot: u32) {
        self.features.copy_within(..BUCKET_ENTRIES - 1, 1);
        self.slots.copy_within(..BUCKET_ENTRIES - 1, 1);
        (self.features[0], self.slots[0], self.used) = (feature, slot, self.used + 1);
    }

    #[inline(always)]
    fn find<S: Simd>(&self, feature: u32) -> u32 {
        let [features, _]: &[[u32; 8]; 2] = must_cast_ref(self);
        let matches = S::lanes_equal(features, feature) | 1 << BUCKET_ENTRIES;
        self.slots[matches.trailing_zeros() as usize]
    }
}

/// The place of a feature's word, and its bit there if it is hashed. Features that are about equally
/// common are in random order, so the filter needs no hash, and its busiest bits lie together.
#[inline(always)]
fn word_and_bit(feature: u32, filter_mask: u32) -> (u32, u32) {
    let in_filter = COMMON_FEATURES.wrapping_add((feature / 32) & filter_mask);
    (select_unpredictable(feature < COMMON_FEATURES, feature, in_filter), 1 << (feature % 32))
}

/// The first of so many `buckets` in which to look for a hashed feature (Fibonacci hashing).
#[inline(always)]
fn home(feature: u32, buckets: usize) -> usize {
    ((u64::from(feature.wrapping_mul(0x9e37_79b9)) * buckets as u64) >> 32) as usize
}

/// The slots of a table that has rows only for the features that its class block uses.
///
/// Most of a row's features are common ones, and most of the others are not in the block. One read
/// of `words` settles both cases. The rest go to a hash table whose size follows the block's, where
/// a lookup nearly always reads one cache line and takes no branch.
///
/// Features get slots in the order in which they are added. That depends on where a lap was last
/// interrupted, so no result may depend on it.
pub(crate) struct SparseSlots {
    /// The slot of each of the [`COMMON_FEATURES`]. Then comes a filter of up to two words for each
    /// bucket, in which every hashed feature has set one bit.
    words: ArenaArray<u32>,
    /// One less than the filter's number of words, which is a power of two.
    filter_mask: u32,
    /// These share huge pages with the `words`. Only the first `bucket_count` are in use.
    buckets: ArenaArray<Bucket>,
    bucket_count: usize,
    feature_by_slot: Vec<u32>,
}

impl SparseSlots {
    /// An empty table, in which at most `capacity` features will get a slot.
    pub fn new(capacity: u32) -> Self {
        let buckets = Self::buckets_for(capacity as usize);
        let words = Self::words_for(buckets);
        let arena = Arena::new(4 * words + buckets * size_of::<Bucket>(), 2);
        let mut slots = Self {
            words: arena.zeroed(words),
            filter_mask: 0,
            buckets: arena.zeroed(buckets),
            bucket_count: 0,
            feature_by_slot: Vec::with_capacity(capacity as usize + 1),
        };
        slots.clear(0);
        slots
    }

    /// The most memory that [`Self::new`] and [`Self::in_order`] can come to use.
    pub fn memory_bytes(capacity: u32) -> u64 {
        let buckets = Self::buckets_for(capacity as usize);
        (buckets * size_of::<Bucket>() + 4 * Self::words_for(buckets)) as u64
            + 16 * u64::from(capacity)
    }

    /// Prefetches the bucket that has a hashed feature, or that will get it.
    #[inline(always)]
    pub fn prefetch_bucket(&self, feature: u32) {
        prefetch(self.buckets.as_ptr().wrapping_add(home(feature, self.bucket_count)), 1);
    }

    /// The feature's slot, or 0 if it has none.
    #[inline(always)]
    fn find<S: Simd>(&self, feature: u32) -> u32 {
        let ((place, bit), is_common) =
            (word_and_bit(feature, self.filter_mask), feature < COMMON_FEATURES);
        let word = self.words[place as usize];
        match word & select_unpredictable(is_common, 0, bit) {
            0 => select_unpredictable(is_common, word, 0),
            _ => self.find_hashed::<S>(feature),
        }
    }

    #[inline(always)]
    fn find_hashed<S: Simd>(&self, feature: u32) -> u32 {
        let mut place = home(feature, self.bucket_count);
        let mut slot = self.buckets[place].find::<S>(feature);
        while slot == OVERFLOWED {
            std::hint::cold_path();
            place = if place + 1 == self.bucket_count { 0 } else { place + 1 };
            slot = self.buckets[place].find::<S>(feature);
        }
        slot
    }

    /// Implements [`Slots::find_all`]. The words are read one by one, in a pass of their own, because a
    /// vector cannot be loaded from several stores that have just been made.
    #[inline(always)]
    fn find_all<S: Simd>(&self, features: &[u32], slots: &mut [u32]) {
        let (mut places, mut unsettled) = ([0; FEATURES_AT_ONCE], [0; FEATURES_AT_ONCE]);
        for (features, slots) in
            features.chunks(FEATURES_AT_ONCE).zip(slots.chunks_mut(FEATURES_AT_ONCE))
        {
            for (place, &feature) in places.iter_mut().zip(features) {
                *place = word_and_bit(feature, self.filter_mask).0;
            }
            S::gather(&self.words, &places[..features.len()], slots);
            let mut count = 0;
            let vectors =
                features.as_chunks::<LANES>().0.iter().zip(slots.as_chunks_mut::<LANES>().0);
            for (number, (&features, slots)) in vectors.enumerate() {
                let (words, mut may_be_hashed) = (*slots, [0; LANES]);
                for lane in 0..LANES {
                    let is_common = features[lane] < COMMON_FEATURES;
                    slots[lane] = if is_common { words[lane] } else { 0 };
                    may_be_hashed[lane] = (words[lane] ^ slots[lane]) >> (features[lane] % 32) & 1;
                }
                let mut mask = 0;
                for (quarter, lanes) in may_be_hashed.as_chunks().0.iter().enumerate() {
                    mask |= S::lanes_equal(lanes, 1) << (8 * quarter);
                }
                count += list_set_bits::<S>(mask, number, &mut unsettled[count..]);
            }
            let unsettled = &unsettled[..count];
            for &place in unsettled.iter().take(BUCKETS_AHEAD) {
                self.prefetch_bucket(features[usize::from(place)]);
            }
            for (i, &place) in unsettled.iter().enumerate() {
                let later = unsettled[(i + BUCKETS_AHEAD).min(count - 1)];
                self.prefetch_bucket(features[usize::from(later)]);
                slots[usize::from(place)] = self.find_hashed::<S>(features[usize::from(place)]);
            }
        }
    }

    /// Makes the features that have the slots from `first_slot` on findable.
    #[inline(always)]
    fn insert_from(&mut self, first_slot: usize) {
        let (words, buckets) = (&mut self.words[..], &mut self.buckets[..self.bucket_count]);
        let (features, count) = (&self.feature_by_slot[first_slot..], buckets.len());
        for (number, &feature) in features.iter().enumerate() {
            if let Some(&later) = features.get(number + BUCKETS_AHEAD) {
                prefetch(buckets.as_ptr().wrapping_add(home(later, count)), 1);
            }
            let slot = (first_slot + number) as u32;
            if feature < COMMON_FEATURES {
                words[feature as usize] = slot;
                continue;
            }
            let (word, bit) = word_and_bit(feature, self.filter_mask);
            words[word as usize] |= bit;
            let mut place = home(feature, count);
            loop {
                let bucket = &mut buckets[place];
                if (bucket.used as usize) < BUCKET_ENTRIES {
                    break bucket.push(feature, slot);
                }
                bucket.slots[BUCKET_ENTRIES] = OVERFLOWED;
                place = (place + 1) % count;
            }
        }
    }

    fn words_for(buckets: usize) -> usize {
        COMMON_FEATURES as usize + 2 * buckets
    }

    fn buckets_for(features: usize) -> usize {
        (features as f32 / FIRST_LOAD) as usize + 16
    }

    /// Removes all features, and sizes the hash table for `expected` new ones.
    pub fn clear(&mut self, expected: usize) {
        self.feature_by_slot.clear();
        self.feature_by_slot.push(0);
        self.rebuild(expected);
    }

    /// Removes the features for which `keeps` is false, and closes the gaps. It is called for each slot in
    /// turn, with the slot that the feature gets if it stays.
    #[inline(always)]
    pub fn retain(&mut self, mut keeps: impl FnMut(usize, usize) -> bool) {
        let (used, mut free) = (self.len(), 1);
        for slot in 1..used {
            self.feature_by_slot[free] = self.feature_by_slot[slot];
            free += usize::from(keeps(slot, free));
        }
        self.feature_by_slot.truncate(free);
        self.rebuild(used - 1);
    }

    #[cold]
    fn rebuild(&mut self, expected: usize) {
        self.bucket_count = Self::buckets_for(expected).min(self.buckets.len());
        self.buckets[..self.bucket_count].fill(Bucket::zeroed());
        self.filter_mask = (1 << (2 * self.bucket_count).ilog2()) - 1;
        self.words[..=(COMMON_FEATURES + self.filter_mask) as usize].fill(0);
        self.insert_from(1);
    }

    /// How many slots are in use, slot 0 included.
    #[inline(always)]
    pub fn len(&self) -> usize {
        self.feature_by_slot.len()
    }

    #[inline(always)]
    pub fn feature_by_slot(&self) -> &[u32] {
        &self.feature_by_slot
    }

    /// Gives the next free slots to features that have none.
    #[inline(always)]
    pub fn add_all(&mut self, features: &[u32]) {
        let first_slot = self.len();
        features.iter().take(BUCKETS_AHEAD).skip(1).for_each(|&it| self.prefetch_bucket(it));
        self.feature_by_slot.extend_from_slice(features);
        if self.len() > MOST_LOAD * self.bucket_count {
            self.rebuild(self.len() - 1);
        } else {
            self.insert_from(first_slot);
        }
    }

    /// The slots in use, in the order of their features. Those that are not `wanted` may be left out.
    #[inline(always)]
    pub fn in_order(&self, wanted: impl Fn(usize) -> bool) -> Vec<u32> {
        // The features that the lap started with are already in order, so only the others are
        // sorted.
        let features = &self.feature_by_slot;
        let is_sorted =
            |it: &[u32]| it.iter().zip(&it[1..]).fold(true, |all, (a, b)| all & (a <= b));
        let mut sorted = 1;
        while features.get(sorted - 1..sorted + LANES).is_some_and(is_sorted) {
            sorted += LANES;
        }
        sorted += features[sorted - 1..].windows(2).take_while(|it| it[0] <= it[1]).count();
        let key = |slot: usize| u64::from(features[slot]) << 32 | slot as u64;
        let mut later = Vec::from_iter((sorted..self.len()).filter(|&slot| wanted(slot)).map(key));
        later.sort_unstable();
        // The sorted slots are taken a vector at a time, which spares a branch for each.
        let (mut slots, mut next) = (Vec::with_capacity(self.len() + LANES), 1);
        for later in later {
            let feature = (later >> 32) as u32;
            while let Some(ahead) = features[next..sorted].first_chunk::<LANES>() {
                let count = ahead.iter().map(|&it| u32::from(it < feature)).sum::<u32>() as usize;
                slots.extend_from_slice(&std::array::from_fn::<_, LANES, _>(|i| (next + i) as u32));
                slots.truncate(slots.len() - LANES + count);
                next += count;
                if count < LANES {
                    break;
                }
            }
            while next < sorted && features[next] < feature {
                slots.push(next as u32);
                next += 1;
            }
            slots.push(later as u32);
        }
        slots.extend(next as u32..sorted as u32);
        slots
    }
}

/// The slots of a table that has a row for every feature. A feature's slot is its number plus 1,
/// which saves the lookup when every row is scored and can change any weight.
pub(crate) struct FullSlots {
    len: usize,
    /// A bit for each slot that has been written. The pages of the others need never exist.
    written: Vec<u64>,
}

impl FullSlots {
    pub fn new(features: u32) -> Self {
        let len = features as usize + 1;
        Self { len, written: vec![0; len.div_ceil(64)] }
    }

    /// How many slots there are, slot 0 included.
    #[inline(always)]
    pub fn len(&self) -> usize {
        self.len
    }

    /// Notes that the slots with a bit in `changed` have been written.
    pub fn note_written(&mut self, changed: &[u64]) {
        self.written.iter_mut().zip(changed).for_each(|(written, changed)| *written |= changed);
    }

    /// Forgets which slots have been written.
    pub fn clear(&mut self) {
        self.written.fill(0);
    }

    /// The slots that have been written or have a bit in `changed`, in order.
    pub fn in_order(&self, changed: &[u64]) -> Vec<u32> {
        let words = (0..).zip(self.written.iter().zip(changed));
        let slots = words.flat_map(|(word, (written, changed))| {
            set_bits(written | changed).map(move |bit| word * 64 + bit as u32)
        });
        slots.collect()
    }
}

/// The slots of either kind of table.
pub(crate) enum Slots {
    Sparse(SparseSlots),
    Full(FullSlots),
}

impl Slots {
    /// How many slots are in use, slot 0 included.
    #[inline(always)]
    pub fn len(&self) -> usize {
        match self {
            Self::Sparse(slots) => slots.len(),
            Self::Full(slots) => slots.len(),
        }
    }

    /// The feature's slot, or 0 if it has none.
    #[inline(always)]
    pub fn find<S: Simd>(&self, feature: u32) -> u32 {
        match self {
            Self::Sparse(slots) => slots.find::<S>(feature),
            Self::Full(_) => feature + 1,
        }
    }

    /// Writes each feature's slot to the start of `slots`. The features must fill whole vectors.
    #[inline(always)]
    pub fn find_all<S: Simd>(&self, features: &[u32], slots: &mut [u32]) {
        match self {
            Self::Sparse(table) => table.find_all::<S>(features, slots),
            Self::Full(_) => {
                slots.iter_mut().zip(features).for_each(|(slot, feature)| *slot = feature + 1)
            }
        }
    }

    /// The feature in each slot of a sparse table. It is empty for a full table, because that is
    /// never used with screening.
    #[inline(always)]
    pub fn feature_by_slot(&self) -> &[u32] {
        match self {
            Self::Sparse(slots) => slots.feature_by_slot(),
            Self::Full(_) => &[],
        }
    }

    /// The feature that has this slot, which must not be slot 0.
    #[inline(always)]
    pub fn feature(&self, slot: u32) -> u32 {
        match self {
            Self::Sparse(slots) => slots.feature_by_slot()[slot as usize],
            Self::Full(_) => slot - 1,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::simd::Portable;

    #[test]
    fn features_keep_their_slots_until_they_are_cleared() {
        let mut slots = SparseSlots::new(5000);
        // The table must grow, and among so many features some buckets overflow.
        for (seed, expected) in [(0, 0), (1 << 20, 3000)] {
            let mut features = vec![0, 1, 7, 8, u32::MAX];
            features.extend((seed..seed + 4000).map(|n| crate::mix(n) as u32));
            slots.clear(expected);
            for some in features.chunks(3) {
                assert!(some.iter().all(|&feature| slots.find::<Portable>(feature) == 0));
                slots.add_all(some);
            }
            assert!(slots.buckets.iter().any(|bucket| bucket.slots.contains(&OVERFLOWED)));
            assert!(features.iter().map(|&feature| slots.find::<Portable>(feature)).eq(1..=4005));
            let queries = Vec::from_iter(features[..3200].iter().flat_map(|&it| [it, it / 2]));
            let mut found = vec![0; queries.len()];
            slots.find_all::<Portable>(&queries, &mut found);
            assert!(queries.iter().map(|&it| slots.find::<Portable>(it)).eq(found));
            let in_order =
                slots.in_order(|_| true).into_iter().map(|slot| features[slot as usize - 1]);
            let in_order = Vec::from_iter(in_order);
            features.sort_unstable();
            assert_eq!(in_order, features);
        }
    }
}
