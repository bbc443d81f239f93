//! Scoring, split by class block as training is. It knows no files or threads.
//!
//! Each class block adds its share to a [`Partial`] for each [`Query`]. Partials merge in any
//! order to the same bits, so a cluster's answer is one machine's answer.

mod exp_sum;
mod packed;
mod partial;
mod weights;

use pulp::{Simd, WithSimd};
use rotamax_kernel::{MAX_WIDTH, fast_exp, prefetch};
use serde::{Deserialize, Serialize};

pub use self::{
    packed::{ReadAt, Selection, packed_squared_norm},
    partial::{Partial, Scored},
    weights::{Weights, squared_norm},
};

/// Scores are held to this, so that no row, however large, gives a NaN or an infinity.
const MAX_SCORE: f32 = 1e30;

/// A row to score, in the model's own numbers for classes and features.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Query {
    /// The true class, if the row has a label that the model knows.
    pub class: Option<u32>,
    pub nonzeros: Vec<(u32, f32)>,
}

impl From<rotamax_data::EncodedRow> for Query {
    fn from(row: rotamax_data::EncodedRow) -> Self {
        Self { class: row.class, nonzeros: row.features.into_iter().zip(row.values).collect() }
    }
}

/// Adds one class block's share to each query's partial.
pub fn score(block: &impl Weights, queries: &[Query], partials: &mut [Partial]) {
    assert_eq!(queries.len(), partials.len());
    let first_class = block.classes().start;
    each_score(
        block,
        queries,
        #[inline(always)]
        |row, scores| {
            let (largest, sum) = sum_exp(scores);
            partials[row].add(first_class, scores, largest, sum, queries[row].class);
        },
    );
}

/// Writes one class block's columns of `table`, which has a row of `classes` scores for each query.
pub fn fill_scores(block: &impl Weights, queries: &[Query], classes: usize, table: &mut [f32]) {
    let first_class = block.classes().start as usize;
    each_score(block, queries, |row, scores| {
        table[row * classes + first_class..][..scores.len()].copy_from_slice(scores);
    });
}

/// `s = c + Σ x_j·w_j`, a fused multiply-add for each non-zero in turn. Lanes are classes, so the
/// instructions that are chosen change no bit.
fn each_score(block: &impl Weights, queries: &[Query], found: impl FnMut(usize, &[f32])) {
    pulp::Arch::new().dispatch(EachScore { block, queries, found });
}

/// Not a closure, which would be compiled apart from the instructions that were chosen.
struct EachScore<'a, W, F> {
    block: &'a W,
    queries: &'a [Query],
    found: F,
}

impl<W: Weights, F: FnMut(usize, &[f32])> WithSimd for EachScore<'_, W, F> {
    type Output = ();

    #[inline(always)]
    fn with_simd<S: Simd>(self, simd: S) {
        match self.block.intercepts().len() {
            // A width that is known when compiling keeps the scores in registers.
            8 => self.run(simd, 8),
            16 => self.run(simd, 16),
            32 => self.run(simd, 32),
            width => self.run(simd, width),
        }
    }
}

impl<W: Weights, F: FnMut(usize, &[f32])> EachScore<'_, W, F> {
    /// The time goes on waiting for weights, so the next row's are fetched while this one is added.
    #[inline(always)]
    fn run(mut self, simd: impl Simd, width: usize) {
        let (intercepts, row_of) =
            (&self.block.intercepts()[..width], self.block.rows_by_feature());
        let (mut terms, mut next_terms) = (Vec::new(), Vec::new());
        for next in 0..=self.queries.len() {
            next_terms.clear();
            for &(feature, value) in self.queries.get(next).map_or(&[][..], |q| &q.nonzeros) {
                // Readers give finite values. Any other would tell a stored zero from a missing one.
                if let Some(weights) = row_of(feature).filter(|_| value.is_finite()) {
                    prefetch(weights.as_ptr(), width);
                    next_terms.push((weights, value));
                }
            }
            if let Some(row) = next.checked_sub(1) {
                let mut scores = [0.0; MAX_WIDTH];
                add_up(simd, intercepts, &terms, &mut scores[..width]);
                (self.found)(row, &scores[..width]);
            }
            std::mem::swap(&mut terms, &mut next_terms);
        }
    }
}

#[inline(always)]
fn add_up<S: Simd>(simd: S, intercepts: &[f32], terms: &[(&[f32], f32)], scores: &mut [f32]) {
    let width = scores.len();
    scores.copy_from_slice(intercepts);
    let (vectors, rest) = S::as_mut_simd_f32s(scores);
    for &(weights, value) in terms {
        let (weight_vectors, other_weights) = S::as_simd_f32s(&weights[..width]);
        for (sum, &weight) in vectors.iter_mut().zip(weight_vectors) {
            *sum = simd.mul_add_f32s(weight, simd.splat_f32s(value), *sum);
        }
        for (sum, weight) in rest.iter_mut().zip(other_weights) {
            *sum = weight.mul_add(value, *sum);
        }
    }
    for score in scores {
        let floored = if *score > -MAX_SCORE { *score } else { -MAX_SCORE };
        // Adding zero turns −0 into +0, so it does not matter whether rows of zeros are stored.
        *score = if floored < MAX_SCORE { floored } else { MAX_SCORE } + 0.0;
    }
}

/// The largest score `m`, and `Σ exp(s − m)` in a fixed order.
#[inline(always)]
fn sum_exp(scores: &[f32]) -> (f32, f32) {
    const LANES: usize = 8;
    let mut lanes = [-MAX_SCORE; LANES];
    for scores in scores.chunks(LANES) {
        for (lane, &score) in lanes.iter_mut().zip(scores) {
            *lane = if score > *lane { score } else { *lane };
        }
    }
    let largest = lanes.into_iter().fold(-MAX_SCORE, |a, b| if a > b { a } else { b });
    let mut lanes = [0.0; LANES];
    for scores in scores.chunks(LANES) {
        for (lane, score) in lanes.iter_mut().zip(scores) {
            *lane += fast_exp(score - largest);
        }
    }
    (largest, lanes.into_iter().sum())
}
