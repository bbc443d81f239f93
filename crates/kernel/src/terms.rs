//! Multiplies sparse rows by a class block's weights, and adds updates to those weights. A *term*
//! here is one non-zero of a row, which gives one term of its dot products.

use std::ops::Range;

use crate::{
    LANES, WeightRow, WeightTable,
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

    /// Makes all terms but the first `count` add nothing.
    #[inline(always)]
    pub fn keep_first(&mut self, count: usize) {
        self.values[count..self.count].fill(0);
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
        self.features[self.count..][..LANES].fill(0);
        weights
            .slots()
            .find_all::<S>(&self.features[..self.count.next_multiple_of(LANES)], &mut self.slots);
        self.known_slots = weights.slots().len();
        prefetch_rows(weights.rows(), &self.slots[..self.count.min(WEIGHTS_AHEAD)]);
    }

    /// Returns a mask with a bit for each of the first 32 `terms` whose feature, slot and value pass
    /// the `test`.
    #[inline(always)]
    fn select<S: Simd>(&self, terms: Range<usize>, test: impl Fn(u32, u32, i16) -> bool) -> u32 {
        let some = terms.start..terms.start + LANES;
        let (features, slots, values) =
            (&self.features[some.clone()], &self.slots[some.clone()], &self.values[some]);
        let mut passes = [0; LANES];
        for lane in 0..LANES {
            passes[lane] = i16::from(test(features[lane], slots[lane], values[lane]));
        }
        S::lanes_above(&passes, 0) & u32::MAX >> (LANES - terms.len().min(LANES))
    }

    /// Adds to `weights` each feature of these terms that it lacks, unless the feature's number or its
    /// value's magnitude is under the least that is given.
    #[inline(always)]
    pub fn add_features<S: Simd>(
        &mut self,
        terms: Range<usize>,
        weights: &mut WeightTable,
        least_feature: u32,
        least_value: f32,
    ) {
        let least_value = least_value.ceil() as u16;
        for start in terms.clone().step_by(LANES) {
            let wanted = self.select::<S>(
                start..terms.end,
                #[inline(always)]
                |feature, slot, value| {
                    (slot == 0) & (feature >= least_feature) & (value.unsigned_abs() >= least_value)
                },
            );
            if let Slots::Sparse(slots) = weights.slots() {
                set_bits(wanted).for_each(|i| slots.prefetch_bucket(self.features[start + i]));
            }
            for i in set_bits(wanted) {
                self.slots[start + i] = weights.slot_or_new::<S>(self.features[start + i]);
            }
        }
    }

    /// Brings the slots of these terms up to date, if features have been added since [`Self::look_up`].
    #[inline(always)]
    pub fn look_up_again<S: Simd>(&mut self, terms: Range<usize>, table: &Slots) {
        if table.len() > self.known_slots {
            for start in terms.clone().step_by(LANES) {
                for i in set_bits(self.select::<S>(
                    start..terms.end,
                    #[inline(always)]
                    |_, slot, _| slot == 0,
                )) {
                    self.slots[start + i] = table.find::<S>(self.features[start + i]);
                }
            }
        }
    }

    /// The share of a row's `‖x‖²` that comes from terms which add nothing to this lane's score.
    #[inline(always)]
    pub fn share_without_weight(
        &self,
        rows: &[WeightRow],
        terms: Range<usize>,
        lane: usize,
    ) -> f32 {
        let (mut without, mut all) = (0, 1);
        for (&slot, &value) in self.slots[terms.clone()].iter().zip(&self.values[terms]) {
            let (weight, value) = (i64::from(rows[slot as usize].0[lane]), i64::from(value));
            without += value * value * i64::from(weight * value <= 0);
            all += value * value;
        }
        without as f32 / all as f32
    }

    /// Only prefetches what [`Self::dot`] would.
    #[inline(always)]
    pub fn skip(&self, rows: &[WeightRow], terms: Range<usize>) {
        let ahead = self.slots[WEIGHTS_AHEAD..][terms].as_chunks::<GROUP>().0;
        ahead.iter().for_each(|group| prefetch_rows(rows, group));
    }

    /// Adds `change` times its value to one lane's weight for each term that adds nothing to that lane's
    /// score, unless its feature is under `least_feature`. The table gains those features, if it has room.
    #[inline(always)]
    pub fn add_where_lacking<S: Simd>(
        &mut self,
        terms: Range<usize>,
        weights: &mut WeightTable,
        (lane, least_feature): (usize, u32),
        change: f32,
    ) {
        for term in terms {
            let (feature, value) = (self.features[term], self.values[term]);
            let weight = weights.rows()[self.slots[term] as usize].0[lane];
            if feature < least_feature || i32::from(weight) * i32::from(value) > 0 {
                continue;
            }
            self.slots[term] = weights.slot_or_new::<S>(feature);
            if let slot @ 1.. = self.slots[term] as usize {
                let (rows, changed) = weights.rows_and_changed_mut();
                rows[slot].0[lane] = weight.saturating_add((change * f32::from(value)) as i16);
                changed[slot / 64] |= 1 << (slot % 64);
            }
        }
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

    /// Performs `W += change · x`, rounded at random, for those of these terms that have a slot.
    /// See [`Simd::add_rounded_to`] for `gate`.
    ///
    /// All classes share one random draw, so classes with equal changes keep equal weights. That
    /// makes the stored block smaller.
    #[inline(always)]
    pub fn add_to<S: Simd>(
        &self,
        terms: Range<usize>,
        weights: &mut WeightTable,
        change: S,
        gate: i16,
        mut draw: u32,
    ) {
        const GOLDEN_RATIO: u32 = 0x9e37_79b9;
        let (rows, changed) = weights.rows_and_changed_mut();
        for start in terms.clone().step_by(LANES) {
            let (slots, values) = (&self.slots[start..][..LANES], &self.values[start..][..LANES]);
            let (mut factors, mut dithers) = ([0.0; LANES], [0.0; LANES]);
            for lane in 0..LANES {
                let draw = draw.wrapping_add(GOLDEN_RATIO.wrapping_mul(lane as u32));
                dithers[lane] = draw as i32 as f32 * (0.999 / (1_u64 << 32) as f32);
                factors[lane] = values[lane].into();
            }
            draw = draw.wrapping_add(GOLDEN_RATIO.wrapping_mul(LANES as u32));
            for i in set_bits(self.select::<S>(
                start..terms.end,
                #[inline(always)]
                |_, slot, _| slot != 0,
            )) {
                let (i, slot) = (i % LANES, slots[i % LANES] as usize);
                let change = change.mul_add(S::splat(factors[i]), S::splat(dithers[i]));
                change.add_rounded_to(&mut rows[slot], gate);
                changed[slot / 64] |= 1 << (slot % 64);
            }
        }
    }
}
