//! Multiplies sparse rows by a class block's weights, and adds updates to those weights. A *term*
//! here is one non-zero of a row, which gives one term of its dot products.

use std::ops::Range;

use crate::{
    WeightRow, WeightTable,
    examples::{Nonzeros, UNPACKED_AT_ONCE, VALUE_BITS},
    set_bits,
    simd::{GROUP, Groups, Simd, prefetch_rows},
    slots::Slots,
};

/// How many terms can be summed in an `i32` without overflow. A weight's magnitude is at most 2^15
/// and a value's is under 2^11, so 32 products fit.
const TERMS_IN_A_SUM: usize = 1 << (17 - VALUE_BITS);

/// Weights are prefetched this many terms before they are read.
const WEIGHTS_AHEAD: usize = 96;

/// The non-zeros of one or more rows, end to end: each one's feature, its slot in a weight table,
/// and its value.
#[derive(Default)]
pub(crate) struct Terms {
    features: Vec<u32>,
    slots: Vec<u32>,
    values: Vec<i16>,
    /// How many entries of the three lists are in use.
    count: usize,
    /// How many slots the table had when the terms were looked up.
    known_slots: usize,
}

impl Terms {
    #[inline(always)]
    pub fn len(&self) -> usize {
        self.count
    }

    #[inline(always)]
    pub fn clear(&mut self) {
        self.count = 0;
    }

    /// Appends a row's non-zeros. Call [`Self::look_up`] after the last row.
    #[inline(always)]
    pub fn push(&mut self, row: Nonzeros) {
        let end = self.count + row.len();
        self.make_room(end);
        row.unpack(&mut self.features[self.count..], &mut self.values[self.count..]);
        self.features[end..][..GROUP].fill(0);
        self.values[end..][..GROUP].fill(0);
        self.count = end.next_multiple_of(GROUP);
    }

    #[inline(always)]
    fn make_room(&mut self, terms: usize) {
        let room = terms + UNPACKED_AT_ONCE + WEIGHTS_AHEAD;
        if self.slots.len() < room {
            self.features.resize(room, 0);
            self.slots.resize(room, 0);
            self.values.resize(room, 0);
        }
    }

    /// Finds the slots of the rows that were pushed, and prefetches the first weights.
    #[inline(always)]
    pub fn look_up<S: Simd>(&mut self, weights: &WeightTable) {
        weights.slots().find_all::<S>(&self.features[..self.count], &mut self.slots);
        self.known_slots = weights.slots().len();
        prefetch_rows(weights.rows(), &self.slots[..self.count.min(WEIGHTS_AHEAD)]);
    }

    /// Returns a mask with a bit for each of the first 64 `terms` that has no slot.
    #[inline(always)]
    fn absent<S: Simd>(&self, terms: Range<usize>) -> u64 {
        let mut absent = 0;
        let slots: &[u32; 64] = self.slots[terms.start..].first_chunk().expect("there is room");
        for (i, eight) in slots.as_chunks().0.iter().enumerate() {
            absent |= u64::from(S::lanes_equal(eight, 0)) << (8 * i);
        }
        absent & u64::MAX >> (64 - terms.len().min(64))
    }

    /// Adds to `weights` each feature of these terms that it lacks, if `admits` accepts the feature
    /// and its value. Returns whether any was added.
    #[inline(always)]
    pub fn add_features<S: Simd>(
        &self,
        terms: Range<usize>,
        weights: &mut WeightTable,
        admits: impl Fn(u32, f32) -> bool,
    ) -> bool {
        let before = weights.features();
        for start in terms.clone().step_by(64) {
            // The processor could not predict a branch for each feature, so they are marked first.
            let mut wanted = self.absent::<S>(start..terms.end);
            for i in set_bits(wanted) {
                wanted ^=
                    u64::from(!admits(self.features[start + i], self.values[start + i].into()))
                        << i;
            }
            for i in set_bits(wanted) {
                weights.slot_or_new::<S>(self.features[start + i]);
            }
        }
        weights.features() > before
    }

    /// Overwrites `present` with those of these terms whose feature has a slot now.
    #[inline(always)]
    pub fn copy_present<S: Simd>(
        &mut self,
        terms: Range<usize>,
        table: &Slots,
        present: &mut Self,
    ) {
        if table.len() > self.known_slots {
            for start in terms.clone().step_by(64) {
                for i in set_bits(self.absent::<S>(start..terms.end)) {
                    self.slots[start + i] = table.find::<S>(self.features[start + i]);
                }
            }
        }
        present.make_room(terms.len());
        let (slots, values) = (&self.slots[terms.clone()], &self.values[terms]);
        let (kept_slots, kept_values) = (&mut present.slots[..], &mut present.values[..]);
        let mut count = 0;
        if let Slots::Full(_) = table {
            count = slots.len();
            kept_slots[..count].copy_from_slice(slots);
            kept_values[..count].copy_from_slice(values);
        } else {
            for (&slot, &value) in slots.iter().zip(values) {
                (kept_slots[count], kept_values[count]) = (slot, value);
                count += usize::from(slot != 0);
            }
        }
        kept_slots[count..][..GROUP].fill(0);
        kept_values[count..][..GROUP].fill(0);
        present.count = count;
    }

    /// Returns `W·x` for the row that has these terms, in the units of the weights and of the row's
    /// values. It also prefetches the weights of later terms.
    #[inline(always)]
    pub fn dot<S: Simd>(&self, rows: &[WeightRow], terms: Range<usize>) -> S {
        let (mut sum, mut start) = (S::splat(0.0), terms.start);
        let last = terms.end.next_multiple_of(GROUP);
        loop {
            let end = last.min(start + TERMS_IN_A_SUM);
            let groups = Groups {
                slots: self.slots[start..end].as_chunks().0,
                values: self.values[start..end].as_chunks().0,
                // Beyond the last row these are stale slots, which are harmless to prefetch.
                ahead: self.slots[start + WEIGHTS_AHEAD..end + WEIGHTS_AHEAD].as_chunks().0,
            };
            sum = sum.add(S::weighted_sum(rows, groups));
            if end == last {
                return sum;
            }
            start = end;
        }
    }

    /// Performs `W += change · x`, rounded at random, for terms that came from
    /// [`Self::copy_present`]. See [`Simd::add_rounded_to`] for `gate`.
    ///
    /// All classes share one random draw, so classes with equal changes keep equal weights. That
    /// makes the stored block smaller.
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
