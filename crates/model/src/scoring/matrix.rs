//! The weights of a model's vector columns. Every row has all their features, and every class has a
//! weight for each, so they are scored as a product of matrices, several rows at a time.

use std::borrow::Cow;

use pulp::Simd;
use rotamax_algorithm::FeatureWeights;
use rotamax_kernel::{LANES, WeightRow};

use super::{Columns, Query};

/// So many queries share each conversion of a row of weights.
pub(super) const ROWS_AT_ONCE: usize = 12;

/// One feature's weights for one block, before the matrix is laid out.
pub(super) struct Unplaced {
    feature: u32,
    block: u16,
    unit: f32,
    multiples: [i16; LANES],
}

impl Unplaced {
    pub fn new(first_column: usize, row: FeatureWeights) -> Self {
        let FeatureWeights { feature, multiples: &multiples, unit } = row;
        Self { feature, block: (first_column / LANES) as u16, unit, multiples }
    }
}

/// The weights of the `width` features from `first` on, block by block.
#[derive(Debug)]
pub(super) struct Matrix {
    first: u32,
    width: usize,
    multiples: Vec<WeightRow>,
    units: Vec<f32>,
}

impl Matrix {
    /// Lays out these rows, if there are any. Any that are missing between them are zeros.
    pub fn new(rows: &[Unplaced], blocks: usize) -> Option<Self> {
        let features = || rows.iter().map(|row| row.feature);
        let (first, last) = (features().min()?, features().max()?);
        let width = (last - first) as usize + 1;
        let mut multiples = vec![WeightRow::default(); blocks * width];
        let mut units = vec![0.0; blocks * width];
        for row in rows {
            let place = usize::from(row.block) * width + (row.feature - first) as usize;
            (multiples[place], units[place]) = (WeightRow(row.multiples), row.unit);
        }
        Some(Self { first, width, multiples, units })
    }

    pub fn memory_bytes(&self) -> u64 {
        (size_of_val(&*self.multiples) + size_of_val(&*self.units)) as u64
    }

    /// Writes `c + Σ x_j·w_j` over the matrix's features, in rising order, for each of up to
    /// [`ROWS_AT_ONCE`] queries in turn.
    #[inline(always)]
    pub fn multiply<S: Simd>(
        &self,
        simd: S,
        queries: &[Query],
        columns: &Columns,
        scores: &mut Vec<f32>,
    ) {
        let (queries, intercepts) =
            (&*with_scaled_values(queries, columns), &columns.intercepts[..]);
        // Two vectors of sums for each query must fit in the registers, of which only AVX-512 has 32.
        match queries.len() {
            ..=2 => self.multiply_by::<S, 2>(simd, queries, intercepts, scores),
            7.. if S::F32_LANES == 16 => {
                self.multiply_by::<S, ROWS_AT_ONCE>(simd, queries, intercepts, scores)
            }
            _ => self.multiply_by::<S, 6>(simd, queries, intercepts, scores),
        }
    }

    /// Does that for `ROWS` queries at a time. Their number changes no bit.
    #[inline(always)]
    fn multiply_by<S: Simd, const ROWS: usize>(
        &self,
        simd: S,
        queries: &[Query],
        intercepts: &[f32],
        scores: &mut Vec<f32>,
    ) {
        let (columns, step) = (intercepts.len(), 2 * S::F32_LANES);
        scores.resize(queries.len() * columns, 0.0);
        for (queries, scores) in queries.chunks(ROWS).zip(scores.chunks_mut(ROWS * columns)) {
            let values = self.values_of::<ROWS>(queries);
            for column in (0..columns).step_by(step) {
                let pair = |numbers: &[f32]| -> [S::f32s; 2] {
                    bytemuck::pod_read_unaligned(bytemuck::cast_slice(&numbers[..step]))
                };
                let (mut sums, first) =
                    ([pair(&intercepts[column..]); ROWS], column / LANES * self.width);
                let rows = self.multiples[first..].iter().zip(&self.units[first..]);
                for (values, (multiples, unit)) in values.iter().zip(rows) {
                    let (multiples, mut weights) =
                        (&multiples.0[column % LANES..][..step], [0.0; LANES]);
                    for lane in 0..step {
                        weights[lane] = f32::from(multiples[lane]) * unit;
                    }
                    let [low, high] = pair(&weights);
                    for (sums, &value) in sums.iter_mut().zip(values) {
                        let value = simd.splat_f32s(value);
                        *sums = [
                            simd.mul_add_f32s(low, value, sums[0]),
                            simd.mul_add_f32s(high, value, sums[1]),
                        ];
                    }
                }
                for (scores, sums) in scores.chunks_exact_mut(columns).zip(sums) {
                    scores[column..][..step].copy_from_slice(bytemuck::cast_slice(&sums));
                }
            }
        }
    }

    /// Returns each query's value for each of the matrix's features.
    fn values_of<const ROWS: usize>(&self, queries: &[Query]) -> Vec<[f32; ROWS]> {
        let mut values = vec![[0.0; ROWS]; self.width];
        for (row, query) in queries.iter().enumerate() {
            for &(feature, value) in query.nonzeros.iter().filter(|it| it.1.is_finite()) {
                if let Some(values) = values.get_mut(feature.wrapping_sub(self.first) as usize) {
                    values[row] += value;
                }
            }
        }
        values
    }
}

/// Applies each query's [`rotamax_algorithm::RowScale::of_values`].
fn with_scaled_values<'a>(queries: &'a [Query], columns: &Columns) -> Cow<'a, [Query]> {
    let mut scaled = Cow::Borrowed(queries);
    for (row, query) in queries.iter().enumerate() {
        let factor = columns.scale_of(query).of_values;
        if factor != 1.0 {
            scaled.to_mut()[row].nonzeros.iter_mut().for_each(|(_, value)| *value *= factor);
        }
    }
    scaled
}
