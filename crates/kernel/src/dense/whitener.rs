//! Whitening, which gives the rows of a class about the same spread in every direction. One step
//! size then suits all directions, and a few epochs are enough.
//!
//! If `L·Lᵀ` is the covariance within classes, tiles see `z = A·x`, where `A` is `L⁻¹` rounded to
//! bytes. A finished class block has the weights `Aᵀ·w`, which give `x` the same scores.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{
    factors::cholesky_factor,
    matrix::{ByteMatrix, ByteRows},
    weights::Lanes,
};
use crate::{
    Kernel, LANES, VectorRowsBuilder,
    simd::{Routine, Simd},
};

/// A longer vector is cut into even *panels* of at most this many numbers, which are whitened apart.
/// So time and memory grow only in proportion to its length.
const WIDEST_PANEL: usize = 512;

/// This share of the mean variance is added in every direction, so that one in which rows hardly
/// differ is not magnified without limit. A small sample gets more.
const SHRINKAGE: f64 = 0.002;

/// Rows are whitened this many at a time.
const ROWS_AT_A_TIME: usize = 32;

/// This many rows of the matrix share one pass over the weights when it is folded into them.
const FOLDED_AT_ONCE: usize = 8;

/// The matrix `A`, which is lower triangular within each panel and zero elsewhere.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Whitener {
    /// Each row from its panel's start to the diagonal, as multiples of its unit.
    rows: Vec<Vec<i8>>,
    units: Vec<f32>,
}

impl Whitener {
    /// Fits the matrix to `residuals`, each of which is a row of `length` numbers less its class's
    /// mean. At least the share `least_shrinkage` of the mean variance is added in every direction. Use
    /// [`Self::scale`] to give the matrix a size.
    pub fn fit(length: usize, residuals: &[&[i8]], least_shrinkage: f64) -> Self {
        let width = length.div_ceil(length.div_ceil(WIDEST_PANEL)).next_multiple_of(LANES);
        let mut whitener = Self { rows: Vec::new(), units: Vec::new() };
        for start in (0..length).step_by(width) {
            let mut covariance = covariance(residuals, start..length.min(start + width));
            let variances = covariance.iter().enumerate().map(|(i, row)| row[i]);
            let mean = (variances.sum::<f64>() / covariance.len() as f64).max(1.0);
            let share = SHRINKAGE + covariance.len() as f64 / (residuals.len() + 1) as f64;
            let share = share.max(least_shrinkage);
            covariance.iter_mut().enumerate().for_each(|(i, row)| row[i] += share * mean);
            covariance.iter_mut().flatten().for_each(|entry| *entry /= 1.0 + share);
            for row in inverse_cholesky_factor(covariance) {
                let unit = row.iter().fold(0.0, |most, it| it.abs().max(most)) / f64::from(i8::MAX);
                let mut steps = Vec::from_iter(row.iter().map(|it| (it / unit).round() as i8));
                steps[row.len() - 1] = steps[row.len() - 1].max(1);
                whitener.rows.push(steps);
                whitener.units.push(unit as f32);
            }
        }
        whitener
    }

    /// The matrix that leaves vectors of this `length` as they are.
    pub fn identity(length: usize) -> Self {
        let diagonal = Self::fit(length, &[], 0.0);
        Self { units: vec![1.0 / f32::from(i8::MAX); length], ..diagonal }
    }

    /// Multiplies the matrix by `factor`.
    pub fn scale(&mut self, factor: f32) {
        self.units.iter_mut().for_each(|unit| *unit *= factor);
    }

    /// How many numbers a vector has.
    pub fn length(&self) -> usize {
        self.rows.len()
    }

    /// The most memory that the matrix for vectors of this length takes.
    pub fn memory_bytes(length: u32) -> u64 {
        u64::from(length) * (u64::from(length).min(WIDEST_PANEL as u64) / 2 + 64)
    }

    /// The most memory that [`Self::fit`] takes, beside its result and this many residuals.
    pub fn fitting_bytes(length: u32, residuals: u64) -> u64 {
        let width = u64::from(length).min(WIDEST_PANEL as u64);
        (width + LANES as u64) * residuals * 2 + 16 * width * width
    }

    /// Whitens `vectors`, each of which is a unit and its multiples, and passes the results to `visit`
    /// with the tag that came with them. Only the first `length` numbers are read and made.
    #[inline(always)]
    pub fn whiten<'a, T>(
        &self,
        length: usize,
        mut vectors: impl Iterator<Item = (T, f32, &'a [i8])>,
        mut visit: impl FnMut(T, &[f32]),
    ) {
        let groups = (0..length).step_by(LANES).map(|first| first..length.min(first + LANES));
        let matrices = Vec::from_iter(groups.map(|group| {
            let lanes = self.rows[group.clone()].iter().map(|row| row.iter().copied());
            ByteMatrix::new(self.places(group.end - 1), lanes)
        }));
        let (mut rows, mut heads) = (ByteRows::new(length), Vec::new());
        let mut results = vec![[0.0; LANES]; ROWS_AT_A_TIME * matrices.len()];
        loop {
            rows.clear();
            for (tag, unit, steps) in vectors.by_ref().take(ROWS_AT_A_TIME) {
                rows.push(steps[..length.min(steps.len())].iter().copied());
                heads.push((tag, unit));
            }
            if heads.is_empty() {
                return;
            }
            for (group, matrix) in matrices.iter().enumerate() {
                matrix.multiply(&rows, |row, it| results[row * matrices.len() + group] = *it);
            }
            for ((tag, unit), values) in heads.drain(..).zip(results.chunks_mut(matrices.len())) {
                let values = &mut values.as_flattened_mut()[..length];
                values.iter_mut().zip(&self.units).for_each(|(value, it)| *value *= unit * it);
                visit(tag, values);
            }
        }
    }

    /// Whitens an example block's `vectors` into `out`. Each is tagged with whether it is present,
    /// and may have no numbers if it is not.
    pub fn whiten_into<'a>(
        &self,
        vectors: impl Iterator<Item = (bool, f32, &'a [i8])>,
        out: &mut VectorRowsBuilder,
    ) {
        Kernel::fastest().dispatch(WhitenInto { whitener: self, vectors, out });
    }

    /// Turns weights for whitened vectors into those that give the original ones the same scores.
    pub fn fold(&self, weights: &mut [Lanes]) {
        Kernel::fastest().dispatch(Fold { whitener: self, weights, is_undoing: false });
    }

    /// Undoes [`Self::fold`].
    pub fn unfold(&self, weights: &mut [Lanes]) {
        Kernel::fastest().dispatch(Fold { whitener: self, weights, is_undoing: true });
    }

    /// The columns in which a row of the matrix has its entries.
    #[inline(always)]
    fn places(&self, row: usize) -> Range<usize> {
        row + 1 - self.rows[row].len()..row + 1
    }
}

/// [`Whitener::whiten_into`], compiled with vector instructions.
struct WhitenInto<'a, I> {
    whitener: &'a Whitener,
    vectors: I,
    out: &'a mut VectorRowsBuilder,
}

impl<'v, I: Iterator<Item = (bool, f32, &'v [i8])>> Routine for WhitenInto<'_, I> {
    type Output = ();

    #[inline(always)]
    fn run<S: Simd>(self) {
        let Self { whitener, vectors, out } = self;
        whitener.whiten(
            whitener.length(),
            vectors,
            #[inline(always)]
            |present, values| out.push(present, values),
        );
    }
}

/// Multiplies weights by `Aᵀ`, or solves for the weights that were so multiplied, in place.
struct Fold<'a> {
    whitener: &'a Whitener,
    weights: &'a mut [Lanes],
    is_undoing: bool,
}

impl Routine for Fold<'_> {
    type Output = ();

    #[inline(always)]
    fn run<S: Simd>(self) {
        let Self { whitener, weights, is_undoing } = self;
        let (mut entries, groups) =
            ([[0.0; WIDEST_PANEL]; FOLDED_AT_ONCE], whitener.length().div_ceil(FOLDED_AT_ONCE));
        let in_order = |i: usize, count: usize| if is_undoing { count - 1 - i } else { i };
        for first in (0..groups).map(|i| FOLDED_AT_ONCE * in_order(i, groups)) {
            let (start, count) =
                (whitener.places(first).start, FOLDED_AT_ONCE.min(whitener.length() - first));
            let mut added = [S::splat(0.0); FOLDED_AT_ONCE];
            for i in (0..count).map(|i| in_order(i, count)) {
                let (row, unit) = (first + i, whitener.units[first + i]);
                for (entry, &steps) in entries[i].iter_mut().zip(&whitener.rows[row]) {
                    *entry = f32::from(steps) * unit;
                }
                let (old, diagonal) = (S::from_array(&weights[row].0), entries[i][row - start]);
                let new = old.mul(S::splat(if is_undoing { 1.0 / diagonal } else { diagonal }));
                added[i] = if is_undoing { new.mul(S::splat(-1.0)) } else { old };
                weights[row].0 = new.to_array();
                for (earlier, &entry) in
                    weights[first..row].iter_mut().zip(&entries[i][first - start..])
                {
                    earlier.0 =
                        added[i].mul_add(S::splat(entry), S::from_array(&earlier.0)).to_array();
                }
            }
            for (place, earlier) in weights[start..first].iter_mut().enumerate().take(WIDEST_PANEL)
            {
                let mut sum = S::from_array(&earlier.0);
                for (added, entries) in added.iter().zip(&entries) {
                    sum = added.mul_add(S::splat(entries[place]), sum);
                }
                earlier.0 = sum.to_array();
            }
        }
    }
}

/// The lower triangle of the mean of `r·rᵀ` over the residuals, for some of their places.
fn covariance(residuals: &[&[i8]], places: Range<usize>) -> Vec<Vec<f64>> {
    /// This many residuals are transposed at a time. Their sums fit in an `f32` exactly.
    const AT_A_TIME: usize = 1024;
    let mut sums = Vec::from_iter((1..=places.len()).map(|length| vec![0.0; length]));
    for some in residuals.chunks(AT_A_TIME) {
        let mut columns = ByteRows::new(some.len());
        places.clone().for_each(|place| columns.push(some.iter().map(|row| row[place])));
        for first in (0..places.len()).step_by(LANES) {
            ByteMatrix::of_rows(&columns, first).multiply(&columns, |row, products| {
                let sums = sums[row].iter_mut().skip(first);
                sums.zip(products).for_each(|(sum, &product)| *sum += f64::from(product));
            });
        }
    }
    sums.iter_mut().flatten().for_each(|sum| *sum /= residuals.len().max(1) as f64);
    sums
}

/// Returns `L⁻¹`, given the lower triangle of a positive definite `L·Lᵀ`.
fn inverse_cholesky_factor(matrix: Vec<Vec<f64>>) -> Vec<Vec<f64>> {
    let factor = cholesky_factor(matrix);
    let mut inverse: Vec<Vec<f64>> = Vec::new();
    for (i, line) in factor.iter().enumerate() {
        let mut row = vec![0.0; i + 1];
        row[i] = 1.0;
        for (earlier, entry) in inverse.iter().zip(line) {
            row.iter_mut().zip(earlier).for_each(|(sum, it)| *sum -= entry * it);
        }
        row.iter_mut().for_each(|entry| *entry /= line[i]);
        inverse.push(row);
    }
    inverse
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mix;

    /// Rows whose numbers all share one large source of noise.
    fn correlated_rows(length: usize) -> Vec<Vec<i8>> {
        let noise = |seed: usize| (mix(seed as u64) % 61) as i8 - 30;
        let row = |i: usize| (1..=length).map(|j| noise(i << 12) + noise(i << 12 | j)).collect();
        (0..3000).map(row).collect()
    }

    fn whitened(rows: &[Vec<i8>]) -> (Whitener, Vec<Vec<f32>>) {
        let (length, rows) = (rows[0].len(), Vec::from_iter(rows.iter().map(Vec::as_slice)));
        let (whitener, mut results) = (Whitener::fit(length, &rows, 0.0), Vec::new());
        let vectors = rows.iter().map(|&row| ((), 1.0, row));
        whitener.whiten(length, vectors, |(), values| results.push(values.to_vec()));
        (whitener, results)
    }

    #[test]
    fn whitened_rows_are_hardly_correlated() {
        let (_, rows) = whitened(&correlated_rows(45));
        for (i, j) in (0..45).flat_map(|i| (0..=i).map(move |j| (i, j))) {
            let moment = rows.iter().map(|row| row[i] * row[j]).sum::<f32>() / 3000.0;
            let wanted = if i == j { 0.97 } else { 0.0 };
            assert!((moment - wanted).abs() < 0.08, "{i}, {j}: {moment}");
        }
    }

    #[test]
    fn folded_weights_give_the_same_scores_and_can_be_unfolded_in_several_panels() {
        let rows = correlated_rows(550);
        let (whitener, results) = whitened(&rows);
        let weight = |place: u64| Lanes([(mix(place) % 200) as f32 / 100.0 - 1.0; LANES]);
        let weights = Vec::from_iter((0..550).map(weight));
        let mut folded = weights.clone();
        whitener.fold(&mut folded);
        for (row, result) in rows.iter().zip(&results).take(50) {
            let score: f32 = row.iter().zip(&folded).map(|(&x, w)| f32::from(x) * w.0[7]).sum();
            let wanted: f32 = result.iter().zip(&weights).map(|(z, w)| z * w.0[7]).sum();
            assert!((score - wanted).abs() < 1e-3, "{score} against {wanted}");
        }
        whitener.unfold(&mut folded);
        assert!(folded.iter().zip(&weights).all(|(a, b)| (a.0[7] - b.0[7]).abs() < 1e-4));
    }
}
