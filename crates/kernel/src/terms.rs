//! Sparse rows against a class block's weights.

use std::ops::Range;

use crate::{
    WeightRow, WeightTable, prefetch,
    rows::{Nonzeros, UNPACKED_AT_ONCE, VALUE_BITS},
    simd::Simd,
    slots::Slots,
};

/// Each row's terms are padded with zeros to a multiple of this. Fewer different lengths mean fewer
/// mispredicted branches.
pub(crate) const GROUP: usize = 4;

/// How many terms can be summed in an `i32` without overflow. A weight's magnitude is at most 2^15
/// and a value's is under 2^11, so 32 products fit.
const TERMS_IN_A_SUM: usize = 1 << (17 - VALUE_BITS);

/// Weights are prefetched this many terms before they are read.
const WEIGHTS_AHEAD: usize = 96;

/// Some terms, a group at a time.
pub(crate) struct Groups<'a> {
    pub slots: &'a [[u32; GROUP]],
    pub values: &'a [[i16; GROUP]],
    /// As many later slots, whose weights should be prefetched.
    pub ahead: &'a [[u32; GROUP]],
}

#[inline(always)]
pub(crate) fn prefetch_rows(rows: &[WeightRow], slots: &[u32]) {
    slots.iter().for_each(|&slot| prefetch(rows.as_ptr().wrapping_add(slot as usize), 1));
}

/// The non-zeros of one or more rows, end to end: each one's slot in a weight table, and its value.
#[derive(Default)]
pub(crate) struct Terms {
    /// Until they are looked up, these are features.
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

    #[inline(always)]
    pub fn clear(&mut self) {
        self.count = 0;
    }

    /// Appends a row's non-zeros. Call [`Self::look_up`] after the last row.
    #[inline(always)]
    pub fn push(&mut self, row: Nonzeros) {
        let end = self.count + row.len();
        let room = end + UNPACKED_AT_ONCE + WEIGHTS_AHEAD;
        if self.slots.len() < room {
            self.slots.resize(room, 0);
            self.values.resize(room, 0);
        }
        row.unpack(&mut self.slots[self.count..], &mut self.values[self.count..]);
        self.pad(end);
        self.count = end.next_multiple_of(GROUP);
    }

    #[inline(always)]
    fn pad(&mut self, end: usize) {
        self.slots[end..][..GROUP].fill(0);
        self.values[end..][..GROUP].fill(0);
    }

    /// Finds the slots of the rows that were pushed, and prefetches the first weights.
    #[inline(always)]
    pub fn look_up<S: Simd>(&mut self, weights: &WeightTable) {
        weights.slots().prefetch_all(&self.slots[..self.count]);
        weights.slots().find_all::<S>(&mut self.slots[..self.count]);
        prefetch_rows(weights.rows(), &self.slots[..self.count.min(WEIGHTS_AHEAD)]);
    }

    /// Overwrites the terms with those non-zeros of one row whose feature has a slot.
    #[inline(always)]
    pub fn keep_present<S: Simd>(&mut self, row: Nonzeros, table: &Slots) {
        self.clear();
        self.push(row);
        let (slots, values) = (&mut self.slots[..row.len()], &mut self.values[..row.len()]);
        table.find_all::<S>(slots);
        self.count = row.len();
        if let Slots::Sparse(_) = table {
            let mut count = 0;
            for i in 0..slots.len() {
                let slot = slots[i];
                (slots[count], values[count]) = (slot, values[i]);
                count += usize::from(slot != 0);
            }
            self.count = count;
            self.pad(count);
        }
    }

    /// `W·x` for the row that has these terms, in the units of the weights and of the row's values.
    /// Meanwhile, the weights of later terms are prefetched.
    #[inline(always)]
    pub fn dot<S: Simd>(&self, rows: &[WeightRow], terms: Range<usize>) -> S {
        let (mut sum, mut start) = (S::splat(0.0), terms.start);
        let last = terms.end.next_multiple_of(GROUP);
        loop {
            let end = last.min(start + TERMS_IN_A_SUM);
            let groups = Groups {
                slots: self.slots[start..end].as_chunks().0,
                values: self.values[start..end].as_chunks().0,
                // Past the last row these are old slots, which do no harm.
                ahead: self.slots[start + WEIGHTS_AHEAD..end + WEIGHTS_AHEAD].as_chunks().0,
            };
            sum = sum.add(S::weighted_sum(rows, groups));
            if end == last {
                return sum;
            }
            start = end;
        }
    }

    /// `W += change · x` after [`Self::keep_present`], rounded at random. See [`Simd::add_rounded_to`] for `gate`.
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
