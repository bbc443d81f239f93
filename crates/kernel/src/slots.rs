//! Where in a [`crate::WeightTable`] each feature's row of weights is.
//!
//! A row's place is its *slot*. Slot 0 is a row of zeros that stands for every absent feature.

use bytemuck::{Pod, Zeroable, must_cast_ref};

use crate::{prefetch, set_bits, simd::Simd};

/// A new hash table has one bucket for about this many features.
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
    #[inline(always)]
    fn find<S: Simd>(&self, feature: u32) -> u32 {
        let [features, _]: &[[u32; 8]; 2] = must_cast_ref(self);
        let matches = S::lanes_equal(features, feature) | 1 << BUCKET_ENTRIES;
        self.slots[matches.trailing_zeros() as usize]
    }
}

/// The feature's slot, or 0 if it has none.
#[inline(always)]
fn find<S: Simd>(buckets: &[Bucket], feature: u32) -> u32 {
    let mut place = home(buckets, feature);
    let mut slot = buckets[place].find::<S>(feature);
    while slot == OVERFLOWED {
        std::hint::cold_path();
        place = if place + 1 == buckets.len() { 0 } else { place + 1 };
        slot = buckets[place].find::<S>(feature);
    }
    slot
}

/// The first bucket in which to look for a feature (Fibonacci hashing).
#[inline(always)]
fn home(buckets: &[Bucket], feature: u32) -> usize {
    ((u64::from(feature.wrapping_mul(0x9e37_79b9)) * buckets.len() as u64) >> 32) as usize
}

/// Inserts `features` into the hash table, with consecutive slots from `first_slot` on.
#[inline(always)]
fn insert_all(buckets: &mut [Bucket], features: &[u32], first_slot: u32) {
    for (slot, &feature) in (first_slot..).zip(features) {
        let mut place = home(buckets, feature);
        loop {
            let bucket = &mut buckets[place];
            let entry = bucket.used as usize;
            if entry < BUCKET_ENTRIES {
                (bucket.features[entry], bucket.slots[entry]) = (feature, slot);
                bucket.used += 1;
                break;
            }
            bucket.slots[BUCKET_ENTRIES] = OVERFLOWED;
            place = (place + 1) % buckets.len();
        }
    }
}

/// The slots of a table that has rows only for the features that its class block uses.
///
/// It is a hash table whose size follows the block's, so that it stays in the cache however many
/// features the data has. A lookup nearly always reads one cache line and takes no branch, whether
/// the feature is there or not, which a general hash table does not offer.
///
/// Features get slots in the order in which they are added. That depends on where a lap was last
/// interrupted, so no result may depend on it.
pub(crate) struct SparseSlots {
    buckets: Vec<Bucket>,
    feature_by_slot: Vec<u32>,
}

impl SparseSlots {
    /// An empty table, in which at most `capacity` features will get a slot.
    pub fn new(capacity: u32) -> Self {
        let mut slots = Self {
            buckets: Vec::with_capacity(Self::buckets_for(capacity as usize)),
            feature_by_slot: Vec::with_capacity(capacity as usize + 1),
        };
        slots.clear(0);
        slots
    }

    /// The most memory that [`Self::new`] and [`Self::in_order`] can come to use.
    pub fn memory_bytes(capacity: u32) -> u64 {
        (Self::buckets_for(capacity as usize) * size_of::<Bucket>()) as u64
            + 16 * u64::from(capacity)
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

    #[cold]
    fn rebuild(&mut self, expected: usize) {
        self.buckets.clear();
        self.buckets.resize(Self::buckets_for(expected), Bucket::zeroed());
        insert_all(&mut self.buckets, &self.feature_by_slot[1..], 1);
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
        self.feature_by_slot.extend_from_slice(features);
        if self.len() > MOST_LOAD * self.buckets.len() {
            self.rebuild(self.len() - 1);
        } else {
            insert_all(&mut self.buckets, features, first_slot as u32);
        }
    }

    /// The slots in use, in the order of their features.
    pub fn in_order(&self) -> Vec<u32> {
        // The features that the lap started with are already in order, so only the others are
        // sorted.
        let features = &self.feature_by_slot;
        let sorted = 1 + features.windows(2).take_while(|pair| pair[0] <= pair[1]).count();
        let key = |slot: usize| u64::from(features[slot]) << 32 | slot as u64;
        let mut later = Vec::from_iter((sorted..self.len()).map(key));
        later.sort_unstable();
        let (mut slots, mut next) = (Vec::with_capacity(self.len()), 1);
        for later in later {
            while next < sorted && key(next) < later {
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
            Self::Sparse(slots) => find::<S>(&slots.buckets, feature),
            Self::Full(_) => feature + 1,
        }
    }

    /// Writes each feature's slot to the start of `slots`.
    #[inline(always)]
    pub fn find_all<S: Simd>(&self, features: &[u32], slots: &mut [u32]) {
        let pairs = slots.iter_mut().zip(features);
        let Self::Sparse(SparseSlots { buckets, .. }) = self else {
            return pairs.for_each(|(slot, feature)| *slot = feature + 1);
        };
        let buckets = &buckets[..];
        for &feature in features {
            prefetch(buckets.as_ptr().wrapping_add(home(buckets, feature)), 1);
        }
        for (slot, &feature) in pairs {
            *slot = find::<S>(buckets, feature);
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
                assert!(some.iter().all(|&feature| find::<Portable>(&slots.buckets, feature) == 0));
                slots.add_all(some);
            }
            assert!(slots.buckets.iter().any(|bucket| bucket.slots.contains(&OVERFLOWED)));
            assert!(
                features
                    .iter()
                    .map(|&feature| find::<Portable>(&slots.buckets, feature))
                    .eq(1..=4005)
            );
            let in_order = slots.in_order().into_iter().map(|slot| features[slot as usize - 1]);
            let in_order = Vec::from_iter(in_order);
            features.sort_unstable();
            assert_eq!(in_order, features);
        }
    }
}
