//! One sparse row against a class block's weights.

use crate::{
    WeightRow, WeightTable, prefetch,
    rows::{Nonzeros, VALUE_BITS},
    simd::Simd,
    weights::SlotFinder,
};

/// A lookup may write this many entries past the last one that it keeps.
const PADDING: usize = 16;

/// How many pairs of terms can be summed in an `i32` without overflow. A weight's magnitude is at most
/// 2^15 and a value's is under 2^11, so 32 products fit.
const PAIRS_IN_A_SUM: usize = 1 << (16 - VALUE_BITS);

/// Some terms, two at a time.
pub(crate) struct Pairs<'a> {
    pub slots: &'a [[u32; 2]],
    pub values: &'a [[i16; 2]],
    /// As many slots of a later row, whose weights should be prefetched.
    pub ahead: &'a [[u32; 2]],
}

#[inline(always)]
pub(crate) fn prefetch_rows(rows: &[WeightRow], slots: &[u32; 2]) {
    slots.iter().for_each(|&slot| prefetch(rows.as_ptr().wrapping_add(slot as usize), 1));
}

/// The non-zeros of one row for which a class block has weights: each one's slot and value.
#[derive(Default)]
pub(crate) struct Terms {
    slots: Vec<u32>,
    values: Vec<i16>,
    /// How many entries of the two lists are in use.
    count: usize,
}

impl Terms {
    #[inline(always)]
    pub fn len(&self) -> usize {
        self.count
    }

    /// The two lists, with room for a row of so many non-zeros. Call [`Self::set_count`] afterwards.
    #[inline(always)]
    pub fn reserve(&mut self, nonzeros: usize) -> (&mut [u32], &mut [i16]) {
        if self.slots.len() < nonzeros + PADDING {
            self.slots.resize(nonzeros + PADDING, 0);
            self.values.resize(nonzeros + PADDING, 0);
        }
        (&mut self.slots, &mut self.values)
    }

    #[inline(always)]
    pub fn set_count(&mut self, count: usize) {
        // Terms are read in pairs, so an odd one is followed by a value of zero.
        (self.count, self.slots[count], self.values[count]) = (count, 0, 0);
    }

    /// Overwrites the terms with all non-zeros of a row, for a full [`WeightTable`].
    #[inline(always)]
    pub fn copy(&mut self, row: Nonzeros) {
        let (features, values) = self.reserve(row.len());
        row.unpack(features, values);
        self.set_count(row.len());
    }

    /// Overwrites the terms with all non-zeros of a row. Those whose feature is absent get slot 0.
    #[inline(always)]
    pub fn look_up_all(&mut self, row: Nonzeros, slots: SlotFinder) {
        self.copy(row);
        for feature in &mut self.slots[..self.count] {
            *feature = slots.find(*feature);
        }
    }

    /// The portable form of [`Simd::look_up`].
    #[inline(always)]
    pub fn look_up_one_by_one(&mut self, row: Nonzeros, slots: SlotFinder) {
        self.look_up_all(row, slots);
        let mut count = 0;
        for i in 0..self.count {
            (self.slots[count], self.values[count]) = (self.slots[i], self.values[i]);
            count += usize::from(self.slots[count] != 0);
        }
        self.set_count(count);
    }

    /// `W·x`, in the units of the weights and of the row's values. Meanwhile, the weights of a
    /// `later` row are prefetched.
    #[inline(always)]
    pub fn dot<S: Simd>(&self, weights: &WeightTable, later: &Self) -> S {
        let (rows, pairs) = (weights.rows(), self.count.div_ceil(2));
        let (slots, values) =
            (&self.slots.as_chunks().0[..pairs], &self.values.as_chunks().0[..pairs]);
        // If the later row is shorter, this reads old slots beyond its end, which does no harm.
        let later_slots = later.slots.as_chunks().0;
        let ahead = later_slots.get(..pairs).unwrap_or(slots);
        let mut sum = S::splat(0.0);
        for start in (0..pairs).step_by(PAIRS_IN_A_SUM) {
            let end = pairs.min(start + PAIRS_IN_A_SUM);
            let pairs = Pairs {
                slots: &slots[start..end],
                values: &values[start..end],
                ahead: &ahead[start..end],
            };
            sum = sum.add(S::weighted_sum(rows, pairs));
        }
        for pair in later_slots.get(pairs..later.count.div_ceil(2)).unwrap_or_default() {
            prefetch_rows(rows, pair);
        }
        sum
    }

    /// `W += change · x`, rounded at random. See [`Simd::add_rounded_to`] for `gate`.
    ///
    /// All classes share a draw, so classes with equal changes keep equal weights, which makes the
    /// block's bytes fewer.
    #[inline(always)]
    pub fn add_to<S: Simd>(&self, weights: &mut WeightTable, change: S, gate: i16, mut draw: u32) {
        let (rows, changed) = weights.rows_and_changed_mut();
        for (&slot, &x) in self.slots[..self.count].iter().zip(&self.values) {
            draw = draw.wrapping_add(0x9e37_79b9);
            let dither = draw as i32 as f32 * (0.999 / (1_u64 << 32) as f32);
            let change = change.mul_add(S::splat(x.into()), S::splat(dither));
            change.add_rounded_to(&mut rows[slot as usize], gate);
            changed[slot as usize / 64] |= 1 << (slot % 64);
        }
    }
}
