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
pub(super) struct Batch<'a> {
    pub rows: Vec<(&'a SampledRow<'a>, RowScale)>,
    /// For each feature, the places of the rows that have it, with their values.
    pub by_feature: HashMap<u32, Vec<(u32, f32)>>,
}

impl<'a> Batch<'a> {
    /// The most that a batch of this many non-zeros takes for them.
    pub fn most_bytes(nonzeros: u64) -> u64 {
        nonzeros.saturating_mul((NONZERO_BYTES + FEATURE_BYTES) as u64)
    }

    /// Takes some of the `rows`, until their non-zeros take `most_bytes`. `block` is any of the model's, which has these `limits`.
    pub fn take(
        rows: impl Iterator<Item = &'a SampledRow<'a>>,
        (stats, limits): (&DataStats, &[Limit]),
        block: &ClassBlock,
        most_bytes: u64,
    ) -> Self {
        let mut batch = Self { rows: Vec::new(), by_feature: HashMap::default() };
        let limits = Vec::from_iter(limits.iter().map(|it| it.rescaled(&stats.columns)));
        let lengths = Vec::from_iter(stats.vectors.iter().map(|it| it.width() as u32));
        let (mut features, mut values, mut count) = (Vec::new(), Vec::new(), 0);
        for sampled in rows {
            sampled.row.copy_to(&mut features, &mut values);
            Limit::clamp(&limits, &features, &mut values);
            for (feature, value) in features.iter().zip(&mut values) {
                if let Ok(place) = stats.columns.binary_search_by_key(feature, |it| it.feature) {
                    *value = *value / stats.columns[place].factor + stats.columns[place].centre;
                }
            }
            if let Some(vector) = sampled.row.vector {
                let columns = (&lengths[..], stats.shape.sparse_features());
                vector_rows::unpack(vector, columns, &mut features, &mut values);
            }
            let nonzeros = Vec::from_iter(features.iter().copied().zip(values.iter().copied()));
            let scale = RowScale::of(&nonzeros, block.gaps(), block.calibration().odds_compression);
            for &(feature, value) in &nonzeros {
                let entry = (batch.rows.len() as u32, value * scale.of_values);
                batch.by_feature.entry(feature).or_default().push(entry);
            }
            batch.rows.push((sampled, scale));
            count += nonzeros.len();
            if (count * NONZERO_BYTES + batch.by_feature.len() * FEATURE_BYTES) as u64 >= most_bytes
            {
                break;
            }
        }
        batch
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
        for (((sampled, _), scores), tally) in
            self.rows.iter().zip(self.scores(block)?).zip(tallies)
        {
            for (&class, score) in block.classes().iter().zip(scores) {
                tally.add(score.into(), class == sampled.row.class);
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

    /// The tally of all of a row's scores.
    pub fn new(own: f64, best: f64, rest: f64) -> Self {
        Self { own, best, rest }
    }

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

    /// The logarithm of the sum of `exp(score)`.
    pub fn log_total(self) -> f64 {
        self.best + ln(1.0 + self.rest)
    }

    /// The row's log-loss.
    pub fn loss(self, odds_compression: f32) -> f64 {
        let lowering = lowering_of_best_score(-ln(self.rest), odds_compression);
        let behind = if self.own == self.best { lowering } else { self.best - self.own };
        ln(self.rest + exp(-lowering)) + behind
    }
}
