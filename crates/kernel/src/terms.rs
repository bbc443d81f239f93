//! One sparse row against a class block's weights.

use crate::{WeightTable, prefetch, rows::Nonzeros, set_bits, simd::Simd};

/// A lookup may write this many entries past the last one that it keeps.
const PADDING: usize = 16;

/// The non-zeros of one row for which a class block has weights: each one's slot and value.
#[derive(Default)]
pub(crate) struct Terms {
    slots: Vec<u32>,
    values: Vec<f32>,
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
    pub fn reserve(&mut self, nonzeros: usize) -> (&mut [u32], &mut [f32]) {
        if self.slots.len() < nonzeros + PADDING {
            self.slots.resize(nonzeros + PADDING, 0);
            self.values.resize(nonzeros + PADDING, 0.0);
        }
        (&mut self.slots, &mut self.values)
    }

    #[inline(always)]
    pub fn set_count(&mut self, count: usize) {
        self.count = count;
    }

    /// The portable form of [`Simd::look_up`].
    #[inline(always)]
    pub fn look_up_one_by_one(&mut self, row: Nonzeros, slots: &[u32]) {
        let ((slots_out, values_out), mut count) = (self.reserve(row.len()), 0);
        for start in (0..row.len()).step_by(64) {
            // The processor could not predict a branch for each feature, so they are marked first.
            let mut present = 0_u64;
            for i in start..row.len().min(start + 64) {
                present |= u64::from(slots[row.get(i).0 as usize] != 0) << (i - start);
            }
            for (feature, value) in set_bits(present).map(|i| row.get(start + i)) {
                (slots_out[count], values_out[count]) = (slots[feature as usize], value);
                count += 1;
            }
        }
        self.count = count;
    }

    /// `W·x`, in the units of the weights and of the row's values. Meanwhile, the weights of the
    /// `next` row are prefetched.
    ///
    /// Even and odd terms have a sum each, which halves the chain of dependent additions.
    #[inline(always)]
    pub fn dot<S: Simd>(&self, weights: &WeightTable, next: &Self) -> S {
        let rows = weights.rows();
        for four in next.slots[..next.count.next_multiple_of(4)].as_chunks::<4>().0 {
            four.iter().for_each(|&slot| prefetch(rows.as_ptr().wrapping_add(slot as usize), 1));
        }
        let (slots, last_slot) = self.slots[..self.count].as_chunks();
        let (values, last_value) = self.values[..self.count].as_chunks();
        let (mut even, mut odd) = (S::splat(0.0), S::splat(0.0));
        for (&[first, second], &[x, y]) in slots.iter().zip(values) {
            even = S::from_weights(&rows[first as usize]).mul_add(S::splat(x), even);
            odd = S::from_weights(&rows[second as usize]).mul_add(S::splat(y), odd);
        }
        for (&slot, &x) in last_slot.iter().zip(last_value) {
            even = S::from_weights(&rows[slot as usize]).mul_add(S::splat(x), even);
        }
        even.add(odd)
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
            let change = change.mul_add(S::splat(x), S::splat(dither));
            change.add_rounded_to(&mut rows[slot as usize], gate);
            changed[slot as usize / 64] |= 1 << (slot % 64);
        }
    }
}
