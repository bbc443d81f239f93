//! How many rows have each sample weight, and the weights that sum that up.

use rotamax_kernel::{exp, ln};
use serde::{Deserialize, Serialize};

/// This share of the rows, the heaviest, are too few to decide how the others are learnt or judged.
const ODD_SHARE: f64 = 1.0 / 256.0;

/// A sample weight to a `power` from 0 to 1. A weight of zero stays zero.
#[inline]
pub(crate) fn to_power(weight: f64, power: f64) -> f64 {
    if power == 1.0 || weight == 0.0 { weight } else { exp(power * ln(weight)) }
}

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

    pub(crate) fn to_power(&self, power: f64) -> Self {
        Self::new(self.0.iter().map(|&(it, rows)| (to_power(it.into(), power) as f32, rows)))
    }

    /// The sum over the rows of this function of their weights.
    pub(crate) fn sum(&self, of: impl Fn(f64) -> f64) -> f64 {
        self.0.iter().map(|&(weight, rows)| of(weight.into()) * rows as f64).sum()
    }

    /// The variance of the weights, divided by the square of their mean.
    pub(crate) fn relative_variance(&self) -> f64 {
        let total = self.sum(|it| it);
        self.sum(|it| it * it) * self.sum(|_| 1.0) / (total * total) - 1.0
    }

    /// The least weight, or zero if there is none.
    pub(crate) fn lightest(&self) -> f64 {
        self.0.first().map_or(0.0, |it| it.0.into())
    }

    /// The weight that only the [`ODD_SHARE`] of the rows exceed.
    pub(crate) fn heaviest_usual(&self) -> Option<f64> {
        let mut left = (1.0 - ODD_SHARE) * self.sum(|_| 1.0);
        let found = self.0.iter().find(|&&(_, rows)| {
            left -= rows as f64;
            left <= 0.0
        });
        found.map(|it| it.0.into())
    }

    /// The mean of the weights, if none counts as more than all but the heaviest few rows have.
    pub fn usual_mean(&self) -> Option<f64> {
        let most = self.heaviest_usual()?;
        Some(self.sum(|it| it.min(most)) / self.sum(|_| 1.0))
    }

    /// The mean weight of a row that is drawn by its weight, if none is over [`Self::heaviest_usual`].
    /// Neither a few heavy rows change it much, nor any number of very light ones.
    pub(crate) fn typical(&self) -> Option<f64> {
        let most = self.heaviest_usual()?;
        let share = |weight: f64| (weight / most).min(1.0);
        Some(most * (self.sum(|it| share(it) * share(it)) / self.sum(share)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_many_light_rows_nor_a_few_heavy_ones_change_the_typical_weight() {
        let weights = WeightHistogram::new([(1e9, 3), (0.0, 500), (1e-6, 950), (3.0, 50)]);
        assert!((weights.typical().unwrap() - 3.0).abs() < 1e-4);
        assert_eq!(weights.to_power(0.0).sum(|it| it), 1003.0);
    }
}
