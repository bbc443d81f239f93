//! Some sampled rows in a model's units, arranged so that one class block at a time can score them.

use foldhash::HashMap;
use rotamax_base::Result;
use rotamax_kernel::{LANES, exp, ln, lowering_of_best_score};

use super::sample::SampledRow;
use crate::{ClassBlock, DataStats, Limit, RowScale, vector_rows};

/// The memory that a batch takes for each non-zero and for each distinct feature.
const NONZERO_BYTES: usize = 16;
const FEATURE_BYTES: usize = 96;

/// The rows, and their values by feature.
#[derive(Default)]
pub(super) struct Batch {
    /// Each row's class and scale.
    pub rows: Vec<(u32, RowScale)>,
    /// For each feature, the places of the rows that have it, with their values.
    pub by_feature: HashMap<u32, Vec<(u32, f32)>>,
    nonzeros: usize,
}

impl Batch {
    /// The most that a batch of this many non-zeros takes for them.
    pub fn most_bytes(nonzeros: u64) -> u64 {
        nonzeros.saturating_mul((NONZERO_BYTES + FEATURE_BYTES) as u64)
    }

    /// What its non-zeros take.
    pub fn bytes(&self) -> u64 {
        (self.nonzeros * NONZERO_BYTES + self.by_feature.len() * FEATURE_BYTES) as u64
    }

    /// Takes some of the `rows`, until their non-zeros take `most_bytes`. `block` is any of the model's, which has these `limits`.
    pub fn take<'a>(
        rows: impl Iterator<Item = &'a SampledRow<'a>>,
        (stats, limits): (&DataStats, &[Limit]),
        block: &ClassBlock,
        most_bytes: u64,
    ) -> Self {
        let (mut batch, limits) = (Self::default(), Self::limits(stats, limits));
        for row in rows {
            batch.push((row, Self::sparse_nonzeros(row, stats, &limits)), stats, block);
            if batch.bytes() >= most_bytes {
                break;
            }
        }
        batch
    }

    /// A model's `limits`, in the units of the example blocks.
    pub fn limits(stats: &DataStats, limits: &[Limit]) -> Vec<Limit> {
        limits.iter().map(|it| it.rescaled(&stats.columns)).collect()
    }

    /// A row without its vectors, in the model's units and within its [`Self::limits`].
    pub fn sparse_nonzeros(
        sampled: &SampledRow,
        stats: &DataStats,
        limits: &[Limit],
    ) -> Vec<(u32, f32)> {
        let (mut features, mut values) = (Vec::new(), Vec::new());
        sampled.row.copy_to(&mut features, &mut values);
        Limit::clamp(limits, &features, &mut values);
        for (feature, value) in features.iter().zip(&mut values) {
            if let Ok(place) = stats.columns.binary_search_by_key(feature, |it| it.feature) {
                *value = *value / stats.columns[place].factor + stats.columns[place].centre;
            }
        }
        features.into_iter().zip(values).collect()
    }

    /// Adds a row that has these sparse `nonzeros` and its own vectors, and returns its scale.
    pub fn push(
        &mut self,
        (sampled, mut nonzeros): (&SampledRow, Vec<(u32, f32)>),
        stats: &DataStats,
        block: &ClassBlock,
    ) -> RowScale {
        if let Some(vector) = sampled.row.vector {
            let lengths = Vec::from_iter(stats.vectors.iter().map(|it| it.width() as u32));
            let (columns, mut features, mut values) =
                ((&lengths[..], stats.shape.sparse_features()), Vec::new(), Vec::new());
            vector_rows::unpack(vector, columns, &mut features, &mut values);
            nonzeros.extend(features.into_iter().zip(values));
        }
        let scale = RowScale::of(&nonzeros, block.gaps(), block.calibration().odds_compression);
        for &(feature, value) in &nonzeros {
            let entry = (self.rows.len() as u32, value * scale.of_values);
            self.by_feature.entry(feature).or_default().push(entry);
        }
        self.rows.push((sampled.row.class, scale));
        self.nonzeros += nonzeros.len();
        scale
    }

    /// Each row's scores for the classes of a `block`.
    pub fn scores(&self, block: &ClassBlock) -> Result<Vec<[f32; LANES]>> {
        let mut scores = vec![[0.0_f32; LANES]; self.rows.len()];
        block.visit_rows(|weights| {
            for &(row, value) in self.by_feature.get(&weights.feature).into_iter().flatten() {
                for (sum, &weight) in scores[row as usize].iter_mut().zip(weights.multiples) {
                    *sum += f32::from(weight) * (weights.unit * value);
                }
            }
        })?;
        for ((_, scale), scores) in self.rows.iter().zip(&mut scores) {
            for (score, intercept) in scores.iter_mut().zip(block.intercepts()) {
                *score = (intercept + *score) * scale.of_scores;
            }
        }
        Ok(scores)
    }

    /// Adds each row's scores for the classes of a `block` to its tally.
    pub fn tally(&self, block: &ClassBlock, tallies: &mut [Tally]) -> Result<()> {
        for ((&(own, _), scores), tally) in self.rows.iter().zip(self.scores(block)?).zip(tallies) {
            for (&class, score) in block.classes().iter().zip(scores) {
                tally.add(score.into(), class == own);
            }
        }
        Ok(())
    }
}

/// What a row's loss needs of the scores so far.
#[derive(Clone, Copy)]
pub(super) struct Tally {
    own: f64,
    best: f64,
    /// The sum of `exp(score − best)` over the other classes than the best.
    rest: f64,
}

impl Tally {
    pub const EMPTY: Self = Self { own: f64::MIN, best: f64::MIN, rest: 0.0 };

    fn add(&mut self, score: f64, is_own: bool) {
        if is_own {
            self.own = score;
        }
        if score > self.best {
            (self.best, self.rest) = (score, (self.rest + 1.0) * exp(self.best - score));
        } else {
            self.rest += exp(score - self.best);
        }
    }

    /// The row's log-loss.
    pub fn loss(self, odds_compression: f32) -> f64 {
        let lowering = lowering_of_best_score(-ln(self.rest), odds_compression);
        let behind = if self.own == self.best { lowering } else { self.best - self.own };
        ln(self.rest + exp(-lowering)) + behind
    }
}
