//! How many rows have each sample weight, and the weights that sum that up.

use serde::{Deserialize, Serialize};

/// Positive weights in ascending order, each with the number of rows that have about that weight.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WeightHistogram(Vec<(f32, u64)>);

impl WeightHistogram {
    /// Takes weights in any order, each with its number of rows. Rows of weight zero are left out.
    pub fn new(counts: impl IntoIterator<Item = (f32, u64)>) -> Self {
        let mut counts = Vec::from_iter(counts.into_iter().filter(|it| it.0 > 0.0 && it.1 > 0));
        counts.sort_by(|a, b| a.0.total_cmp(&b.0));
        Self(counts)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Of the rows that weigh at least `least`, the weight that this `share` do not exceed.
    pub(crate) fn quantile(&self, share: f64, least: f64) -> Option<f64> {
        let counts = &self.0[self.0.partition_point(|it| f64::from(it.0) < least)..];
        let mut left = share * counts.iter().map(|it| it.1 as f64).sum::<f64>();
        let found = counts.iter().find(|&&(_, rows)| {
            left -= rows as f64;
            left <= 0.0
        });
        found.map(|it| it.0.into())
    }

    /// The variance of the weights, divided by the square of their mean.
    pub(crate) fn relative_variance(&self) -> f64 {
        let sum =
            |of: fn(f64) -> f64| self.0.iter().map(|it| of(it.0.into()) * it.1 as f64).sum::<f64>();
        sum(|it| it * it) * sum(|_| 1.0) / (sum(|it| it) * sum(|it| it)) - 1.0
    }

    /// Goes down from `weight`, and returns the last before one that is under this `ratio` of it.
    pub(crate) fn above_gap(&self, weight: f64, ratio: f64) -> f64 {
        let descending = self.0.iter().rev().map(|it| f64::from(it.0));
        descending
            .fold(weight, |last, next| if next < ratio * last { last } else { last.min(next) })
    }

    /// The mean weight of a row that is drawn by its weight, if the heaviest `odd_share` of the rows weigh
    /// only as much as the next. Neither those rows change it much, nor any number of very light ones.
    pub(crate) fn typical(&self, odd_share: f64) -> Option<f64> {
        let most = self.quantile(1.0 - odd_share, 0.0)?;
        let (mut sum, mut squares) = (0.0, 0.0);
        for &(weight, rows) in &self.0 {
            let share = (f64::from(weight) / most).min(1.0);
            sum += rows as f64 * share;
            squares += rows as f64 * share * share;
        }
        Some(most * (squares / sum))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_many_light_rows_nor_a_few_heavy_ones_change_the_typical_weight() {
        let weights = WeightHistogram::new([(1e9, 10), (0.0, 500), (1e-6, 700), (3.0, 290)]);
        assert!((weights.typical(0.1).unwrap() - 3.0).abs() < 1e-4);
        assert_eq!(weights.quantile(0.1, 0.01), Some(3.0));
    }
}
