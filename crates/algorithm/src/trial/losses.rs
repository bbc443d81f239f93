//! Scores held-out rows with a candidate's class blocks, and compares two candidates.

use rotamax_base::Result;
use rotamax_kernel::ln;

use super::{
    batch::{Batch, Tally},
    fold::Fold,
};
use crate::ClassBlock;

/// A fold is judged on at most this many rows, and this many scores of a row and a class.
const MOST_ROWS: usize = 4096;
const MOST_SCORES: usize = 1 << 25;

/// Rows are scored together until their non-zeros take this much memory.
pub(super) const BATCH_BYTES: u64 = 2 << 20;

/// A row's loss counts as at most this much more than that of a guess.
const MOST_EXCESS_LOSS: f64 = 6.0;

/// The memory that judging takes, in a sample of this many cells.
pub(super) fn memory_bytes(cells: u64) -> u64 {
    Batch::most_bytes(cells).min(BATCH_BYTES) + 256 * cells.min(MOST_ROWS as u64)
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
                let taken = rows.clone();
                let batch = Batch::take(&mut rows, (stats, &stats.limits), &blocks[0], BATCH_BYTES);
                let mut tallies = vec![Tally::EMPTY; batch.rows.len()];
                blocks.iter().try_for_each(|block| batch.tally(block, &mut tallies))?;
                losses.extend(taken.zip(&batch.rows).zip(tallies).map(
                    |((row, (_, scale)), tally)| RowLoss {
                        draw: row.draw,
                        weight: fold.weight_in_judging(row),
                        loss: tally.loss(scale.odds_compression).min(most_loss),
                    },
                ));
            }
        }
        losses.sort_by_key(|row| row.draw);
        Ok(Self(losses))
    }

    /// The mean loss.
    pub fn mean(&self) -> f64 {
        let total: f64 = self.0.iter().map(|it| it.weight).sum();
        self.0.iter().map(|it| it.weight / total * it.loss).sum()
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
