//! Where in a [`crate::WeightTable`] each feature's row of weights is.
//!
//! A row's place is its *slot*. Slot 0 is a row of zeros that stands for every absent feature.

use bytemuck::{cast_slice, cast_slice_mut};
use rotamax_base::Buffer;

use crate::set_bits;

/// A page has the slots of this many consecutive features, and is one cache line.
const PAGE: usize = 16;

/// The slots of a table that has rows only for the features that its class block uses.
///
/// It is a table of two levels, so that a lookup needs no branch and a data set with tens of millions
/// of features costs little memory. Features get slots in the order in which they are added. That
/// depends on where a lap was last interrupted, so no result may depend on it.
pub(crate) struct SparseSlots {
    /// For each run of [`PAGE`] features, where its page starts in `pages`. Page 0 is all zeros.
    page_starts: Buffer,
    pages: Buffer,
    used_pages: usize,
    feature_by_slot: Vec<u32>,
}

impl SparseSlots {
    /// For a data set with `features` features, of which at most `capacity` get a slot.
    pub fn new(features: u32, capacity: u32) -> Self {
        let [page_starts, pages] = Self::table_bytes(features, capacity).map(Buffer::zeroed);
        let mut feature_by_slot = Vec::with_capacity(capacity as usize + 1);
        feature_by_slot.push(0);
        Self { page_starts, pages, used_pages: 1, feature_by_slot }
    }

    /// The most memory that [`Self::new`] and [`Self::in_order`] can come to use.
    pub fn memory_bytes(features: u32, capacity: u32) -> u64 {
        Self::table_bytes(features, capacity).iter().sum::<usize>() as u64
            + 12 * u64::from(capacity)
    }

    fn table_bytes(features: u32, capacity: u32) -> [usize; 2] {
        let runs = (features as usize).div_ceil(PAGE).max(1);
        [runs, (runs.min(capacity as usize) + 1) * PAGE].map(|count| count * size_of::<u32>())
    }

    /// How many slots are in use, slot 0 included.
    #[inline(always)]
    pub fn len(&self) -> usize {
        self.feature_by_slot.len()
    }

    /// A function from a feature to its slot.
    #[inline(always)]
    pub fn finder(&self) -> impl Fn(u32) -> u32 + Copy {
        let (starts, pages): (&[u32], &[u32]) =
            (cast_slice(&self.page_starts), cast_slice(&self.pages));
        move |feature| pages[starts[feature as usize / PAGE] as usize + feature as usize % PAGE]
    }

    #[inline(always)]
    pub fn feature_by_slot(&self) -> &[u32] {
        &self.feature_by_slot
    }

    /// Gives the next free slot to a feature that has none, and returns it.
    #[inline]
    pub fn add(&mut self, feature: u32) -> u32 {
        let pages: &mut [u32] = cast_slice_mut(&mut self.pages);
        let start = &mut cast_slice_mut::<_, u32>(&mut self.page_starts)[feature as usize / PAGE];
        if *start == 0 {
            *start = (self.used_pages * PAGE) as u32;
            pages[*start as usize..][..PAGE].fill(0);
            self.used_pages += 1;
        }
        let slot = self.feature_by_slot.len() as u32;
        pages[*start as usize + feature as usize % PAGE] = slot;
        self.feature_by_slot.push(feature);
        slot
    }

    /// Takes every feature's slot away.
    pub fn clear(&mut self) {
        let starts: &mut [u32] = cast_slice_mut(&mut self.page_starts);
        self.feature_by_slot.drain(1..).for_each(|feature| starts[feature as usize / PAGE] = 0);
        self.used_pages = 1;
    }

    /// The slots in use, in the order of their features.
    pub fn in_order(&self) -> Vec<u32> {
        let mut slots = Vec::from_iter(1..self.len() as u32);
        // Most were added in order when the block was opened, and this sort is quick on such a run.
        slots.sort_by_key(|&slot| self.feature_by_slot[slot as usize]);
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
    pub fn find(&self, feature: u32) -> u32 {
        match self {
            Self::Sparse(slots) => slots.finder()(feature),
            Self::Full(_) => feature + 1,
        }
    }

    /// Replaces each feature by its slot.
    #[inline(always)]
    pub fn find_all(&self, features: &mut [u32]) {
        match self {
            Self::Sparse(slots) => {
                let find = slots.finder();
                features.iter_mut().for_each(|feature| *feature = find(*feature));
            }
            Self::Full(_) => features.iter_mut().for_each(|feature| *feature += 1),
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

    #[test]
    fn features_keep_their_slots_until_they_are_cleared() {
        let mut slots = SparseSlots::new(30_000_000, 4);
        for features in [[29_999_999, 0, 17, 16], [18, 5_000_000, 1, 64]] {
            assert_eq!(features.map(slots.finder()), [0; 4]);
            assert_eq!(features.map(|feature| slots.add(feature)), [1, 2, 3, 4]);
            assert_eq!(features.map(slots.finder()), [1, 2, 3, 4]);
            assert!(slots.in_order().iter().map(|&slot| features[slot as usize - 1]).is_sorted());
            slots.clear();
        }
        assert!(SparseSlots::memory_bytes(30_000_000, 1 << 17) < 20 << 20);
    }
}
