//! Scoring, split by class block as training is. It knows no files or threads.
//!
//! Each class block adds its share to a [`Partial`] for each [`Query`]. Partials merge in any
//! order to the same bits, so a cluster's answer is one machine's answer.

mod exp_sum;
mod packed;
mod partial;
mod weights;

use rotamax_math::{MAX_WIDTH, fast_exp};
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
#[inline(always)]
fn each_score(block: &impl Weights, queries: &[Query], mut found: impl FnMut(usize, &[f32])) {
    pulp::Arch::new().dispatch(
        #[inline(always)]
        || match block.intercepts().len() {
            // A width that is known when compiling keeps the scores in registers.
            8 => each_score_at(8, block, queries, &mut found),
            16 => each_score_at(16, block, queries, &mut found),
            32 => each_score_at(32, block, queries, &mut found),
            width => each_score_at(width, block, queries, &mut found),
        },
    );
}

#[inline(always)]
fn each_score_at(
    width: usize,
    block: &impl Weights,
    queries: &[Query],
    found: &mut impl FnMut(usize, &[f32]),
) {
    let (intercepts, row_of) = (&block.intercepts()[..width], block.rows_by_feature());
    for (row, query) in queries.iter().enumerate() {
        let mut sums = [0.0; MAX_WIDTH];
        sums[..width].copy_from_slice(intercepts);
        for &(feature, value) in &query.nonzeros {
            let Some(weights) = row_of(feature) else { continue };
            // Readers give finite values. Any other would tell a stored zero from a missing one.
            let value = if value.is_finite() { value } else { 0.0 };
            for (sum, weight) in sums[..width].iter_mut().zip(&weights[..width]) {
                *sum = weight.mul_add(value, *sum);
            }
        }
        let mut scores = [0.0; MAX_WIDTH];
        for (score, &sum) in scores[..width].iter_mut().zip(&sums[..width]) {
            // Adding zero turns −0 into +0, so it does not matter whether rows of zeros are stored.
            *score = if sum > -MAX_SCORE { sum.min(MAX_SCORE) + 0.0 } else { -MAX_SCORE };
        }
        found(row, &scores[..width]);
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
