//! The two sides of a product of bytes.

use std::ops::Range;

use bytemuck::Zeroable;

use crate::{
    Kernel, LANES,
    simd::{
        Routine, Simd,
        bytes::{BIAS, LaneQuads, Quad, ROWS_AT_ONCE},
    },
    vector_rows::{quads_of, round_to_bytes},
};

/// The left side of a product: rows of one length, whose numbers are from −127 to 127.
#[derive(Clone, Debug)]
pub struct ByteRows {
    quads_of_a_row: usize,
    quads: Vec<Quad>,
}

impl ByteRows {
    /// No rows yet. Each will have `length` numbers.
    pub fn new(length: usize) -> Self {
        Self { quads_of_a_row: quads_of(length.max(1)), quads: Vec::new() }
    }

    /// Adds a row. Zeros fill it up, if there are too few `numbers`.
    #[inline]
    pub fn push(&mut self, numbers: impl IntoIterator<Item = i8>) {
        for (byte, number) in self.push_zeros().iter_mut().zip(numbers) {
            *byte = (number as u8 ^ BIAS).max(1);
        }
    }

    /// Adds a row of finite `values`, and returns the unit of which it holds their multiples.
    pub fn push_rounded(&mut self, values: &[f32]) -> f32 {
        round_to_bytes(values, self.push_zeros(), BIAS)
    }

    fn push_zeros(&mut self) -> &mut [u8] {
        let start = self.quads.len();
        self.quads.resize(start + self.quads_of_a_row, [BIAS; 4]);
        self.quads[start..].as_flattened_mut()
    }

    /// How many rows there are.
    pub fn count(&self) -> usize {
        self.quads.len() / self.quads_of_a_row
    }

    /// Removes all rows.
    pub fn clear(&mut self) {
        self.quads.clear();
    }
}

/// The right side of a product: [`LANES`] columns of numbers from −127 to 127.
#[derive(Clone, Debug)]
pub struct ByteMatrix {
    /// The matrix meets a row's numbers from this quad on.
    first_quad: usize,
    quads: Vec<LaneQuads>,
}

impl ByteMatrix {
    /// The matrix whose lanes are the rows of `rows` from number `first` on, or zero after the last.
    pub fn of_rows(rows: &ByteRows, first: usize) -> Self {
        let lanes = rows.quads.chunks(rows.quads_of_a_row).skip(first);
        let lanes = lanes.map(|row| row.as_flattened().iter().map(|byte| (byte ^ BIAS) as i8));
        Self::new(0..4 * rows.quads_of_a_row, lanes)
    }

    /// The matrix that meets these `places` of a row, which must start at a multiple of 4. Zeros
    /// stand for whatever `lanes` lacks.
    pub(super) fn new(
        places: Range<usize>,
        lanes: impl Iterator<Item = impl Iterator<Item = i8>>,
    ) -> Self {
        assert!(places.start.is_multiple_of(4));
        let mut quads = vec![LaneQuads::zeroed(); places.len().div_ceil(4)];
        for (lane, numbers) in lanes.take(LANES).enumerate() {
            for (place, number) in numbers.enumerate() {
                quads[place / 4].0[lane][place % 4] = number.max(-i8::MAX);
            }
        }
        Self { first_quad: places.start / 4, quads }
    }

    /// Calls `visit` with each row's number and its exact dot product with each lane, in order.
    #[inline(always)]
    pub fn multiply(&self, rows: &ByteRows, visit: impl FnMut(usize, &[f32; LANES])) {
        self.multiply_some(rows, 0..rows.count(), visit);
    }

    /// Like [`Self::multiply`], for the rows that have these `numbers`.
    #[inline(always)]
    pub fn multiply_some(
        &self,
        rows: &ByteRows,
        numbers: Range<usize>,
        visit: impl FnMut(usize, &[f32; LANES]),
    ) {
        Kernel::fastest().dispatch(Product { matrix: self, rows, numbers, visit });
    }
}

struct Product<'a, F> {
    matrix: &'a ByteMatrix,
    rows: &'a ByteRows,
    numbers: Range<usize>,
    visit: F,
}

impl<F: FnMut(usize, &[f32; LANES])> Routine for Product<'_, F> {
    type Output = ();

    #[inline(always)]
    fn run<S: Simd>(mut self) {
        let Self { matrix, rows, .. } = self;
        let (offsets, count) = (S::offsets(&matrix.quads), self.numbers.end);
        for first in self.numbers.clone().step_by(ROWS_AT_ONCE) {
            let mut left = [&rows.quads[..]; ROWS_AT_ONCE];
            for (row, quads) in (first..).zip(&mut left) {
                *quads = &quads[row.min(count - 1) * rows.quads_of_a_row + matrix.first_quad..];
            }
            let products = S::products::<1>(left, &matrix.quads, &offsets, |_, _| ());
            for (row, products) in (first..count).zip(&products) {
                (self.visit)(row, &products.to_array());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mix;

    #[test]
    fn every_kernel_gives_the_exact_products_also_of_the_largest_numbers() {
        for length in [1, 5, 64, 387] {
            let number = |row: usize, place: usize| match row % 4 {
                0 => 127,
                1 => -127,
                _ => (mix((row * 1000 + place) as u64) as i8).max(-127),
            };
            let mut rows = ByteRows::new(length);
            (0..43).for_each(|row| rows.push((0..length).map(|place| number(row, place))));
            let matrix = ByteMatrix::of_rows(&rows, 3);
            for kernel in Kernel::available() {
                let mut found = Vec::new();
                let visit = |_, products: &[f32; LANES]| found.push(*products);
                kernel.dispatch(Product { matrix: &matrix, rows: &rows, numbers: 0..43, visit });
                let dot = |a, b| -> i32 {
                    (0..length).map(|i| i32::from(number(a, i)) * i32::from(number(b, i))).sum()
                };
                let wanted = (0..43).map(|row| std::array::from_fn(|i| dot(row, i + 3) as f32));
                assert_eq!(found, Vec::from_iter(wanted), "{}", kernel.name());
            }
        }
    }
}
