//! Scores held-out rows with a candidate's class blocks, and compares two candidates.

use foldhash::HashMap;
use rotamax_base::Result;
use rotamax_kernel::{LANES, exp, ln, lowering_of_best_score};

use super::{fold::Fold, sample::SampledRow};
use crate::{ClassBlock, DataStats, Limit, RowScale, vector_rows};

/// A fold is judged on at most this many rows, and this many scores of a row and a class.
const MOST_ROWS: usize = 4096;
const MOST_SCORES: usize = 1 << 25;

/// Rows are scored together until they have this many non-zeros.
const NONZEROS_AT_ONCE: usize = 1 << 15;

/// A row's loss counts as at most this much more than that of a guess. A class may have no row to learn from.
const MOST_EXCESS_LOSS: f64 = 6.0;

/// The memory that judging takes, in a sample of this many cells.
pub(super) fn memory_bytes(cells: u64) -> u64 {
    128 * cells.min(NONZEROS_AT_ONCE as u64) + 256 * cells.min(MOST_ROWS as u64)
}

/// One held-out row's result.
#[derive(Clone, Copy, Debug)]
struct RowLoss {
    draw: u64,
    weight: f64,
    loss: f64,
}

/// The log-losses of one candidate on the held-out rows of some folds.
#[derive(Clone, Debug)]
pub(crate) struct Losses(Vec<RowLoss>);

/// How much less one candidate's mean loss is than another's.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Gain {
    pub mean: f64,
    /// The standard error of the mean.
    pub error: f64,
}

impl Losses {
    /// Judges the model that `fit` makes for each of the `folds`.
    pub fn of<'a>(
        folds: &[Fold<'a>],
        mut fit: impl FnMut(usize, Fold<'a>) -> Result<Vec<ClassBlock>>,
    ) -> Result<Self> {
        let mut losses = Vec::new();
        for (number, &fold) in folds.iter().enumerate() {
            let (blocks, stats) = (fit(number, fold)?, fold.sample.stats);
            let most_loss = ln(stats.shape.classes.into()) + MOST_EXCESS_LOSS;
            let most_rows = MOST_ROWS.min(MOST_SCORES / stats.shape.classes as usize);
            let mut rows = fold.held_out().take(most_rows).peekable();
            while rows.peek().is_some() {
                let batch = Batch::take(&mut rows, stats, &blocks[0]);
                losses.extend(batch.losses(&blocks)?.map(|(row, loss)| RowLoss {
                    draw: row.draw,
                    weight: fold.weight_in_judging(row),
                    loss: loss.min(most_loss),
                }));
            }
        }
        losses.sort_by_key(|row| row.draw);
        Ok(Self(losses))
    }

    /// Compares this candidate with an `other` that was judged on the same folds. Rows that were held out together
    /// count as one piece of evidence.
    pub fn gain_over(&self, other: &Self) -> Gain {
        assert_eq!(self.0.len(), other.0.len());
        let gains = self.0.iter().zip(&other.0).map(|(own, other)| (own, other.loss - own.loss));
        let (gains, total) =
            (Vec::from_iter(gains), self.0.iter().map(|it| it.weight).sum::<f64>());
        let sum_over = |rows: &[(&RowLoss, f64)], centre: f64| {
            rows.iter().map(|(row, gain)| row.weight / total * (gain - centre)).sum::<f64>()
        };
        let mean = sum_over(&gains, 0.0);
        let groups = gains.chunk_by(|a, b| a.0.draw == b.0.draw).map(|it| sum_over(it, mean));
        Gain { mean, error: groups.map(|it| it * it).sum::<f64>().sqrt() }
    }
}

/// Held-out rows in a model's units, arranged by feature.
struct Batch<'a> {
    rows: Vec<(&'a SampledRow<'a>, RowScale)>,
    /// For each feature, the places of the rows that have it, with their values.
    by_feature: HashMap<u32, Vec<(u32, f32)>>,
}

impl<'a> Batch<'a> {
    /// Takes at least one of the `rows`. `block` is any of the model's.
    fn take(
        rows: impl Iterator<Item = &'a SampledRow<'a>>,
        stats: &DataStats,
        block: &ClassBlock,
    ) -> Self {
        let mut batch = Self { rows: Vec::new(), by_feature: HashMap::default() };
        let limits = Vec::from_iter(stats.limits.iter().map(|it| it.rescaled(&stats.columns)));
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
            if count >= NONZEROS_AT_ONCE {
                break;
            }
        }
        batch
    }

    /// Each row with its log-loss under the model that has these `blocks`.
    fn losses(
        self,
        blocks: &[ClassBlock],
    ) -> Result<impl Iterator<Item = (&'a SampledRow<'a>, f64)> + use<'a>> {
        let mut tallies = vec![Tally::EMPTY; self.rows.len()];
        let mut sums = vec![[0.0_f32; LANES]; self.rows.len()];
        for block in blocks {
            sums.fill([0.0; LANES]);
            block.visit_rows(|weights| {
                for &(row, value) in self.by_feature.get(&weights.feature).into_iter().flatten() {
                    for (sum, &weight) in sums[row as usize].iter_mut().zip(weights.multiples) {
                        *sum += f32::from(weight) * (weights.unit * value);
                    }
                }
            })?;
            for (((sampled, scale), sums), tally) in self.rows.iter().zip(&sums).zip(&mut tallies) {
                for ((&class, intercept), sum) in
                    block.classes().iter().zip(block.intercepts()).zip(sums)
                {
                    tally.add(
                        ((intercept + sum) * scale.of_scores).into(),
                        class == sampled.row.class,
                    );
                }
            }
        }
        let rows = self.rows.into_iter().zip(tallies);
        Ok(rows.map(|((row, scale), tally)| (row, tally.loss(scale.odds_compression))))
    }
}

/// What a row's loss needs of the scores so far.
#[derive(Clone, Copy)]
struct Tally {
    own: f64,
    best: f64,
    /// The sum of `exp(score − best)` over the other classes than the best.
    rest: f64,
}

impl Tally {
    const EMPTY: Self = Self { own: f64::MIN, best: f64::MIN, rest: 0.0 };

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

    fn loss(self, odds_compression: f32) -> f64 {
        let lowering = lowering_of_best_score(-ln(self.rest), odds_compression);
        let behind = if self.own == self.best { lowering } else { self.best - self.own };
        ln(self.rest + exp(-lowering)) + behind
    }
}
