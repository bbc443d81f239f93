//! 95% confidence intervals, for test rows that are an independent sample.

use serde::{Deserialize, Serialize};

use crate::exact_sum::ExactSum;

/// The normal distribution's quantile for a two-sided 95% interval.
pub(super) const Z: f64 = 1.959_963_984_540_054;
/// The same for a bound on one side.
pub(super) const ONE_SIDED_Z: f64 = 1.644_853_626_951_472;

/// How many changed rows are imagined in the interval of a mean of shares, beside those that were seen.
const PSEUDO_ROWS: f64 = 2.0;

/// A measured value with its 95% confidence interval.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Estimate {
    /// The value on the test rows.
    pub value: f64,
    /// The lower end of the interval.
    pub low: f64,
    /// The upper end of the interval.
    pub high: f64,
}

impl Estimate {
    /// Estimates the share `count / of` with Wilson's interval, which stays accurate near 0 and 1.
    pub(super) fn share(count: u64, of: u64) -> Self {
        let (value, n) = (count as f64 / of as f64, of as f64);
        let centre = value + Z * Z / (2.0 * n);
        let reach = Z * (value * (1.0 - value) / n + Z * Z / (4.0 * n * n)).sqrt();
        let [low, high] = [centre - reach, centre + reach].map(|end| end / (1.0 + Z * Z / n));
        Self { value, low: low.clamp(0.0, value), high: high.clamp(value, 1.0) }
    }

    fn within(self, least: f64, most: f64) -> Self {
        Self { low: self.low.max(least), high: self.high.min(most), ..self }
    }
}

/// One metric for both models. The change is estimated row by row, so that what both models get
/// right or wrong cancels: its interval is usually far narrower than either model's own.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Paired {
    /// The old model's figure.
    pub old: Estimate,
    /// The new model's figure.
    pub new: Estimate,
    /// The new figure minus the old one.
    pub change: Estimate,
    /// The change with an interval from the changed rows alone, on which the verdict rests. With
    /// pseudo-counts, the doubt about a label of one row would hide the collapse of another.
    #[serde(skip)]
    pub(super) seen_change: Estimate,
}

/// The same figures for each of the two models.
#[derive(Clone, Debug, Serialize)]
pub struct OldAndNew<T> {
    /// Those of the model that was named first.
    pub old: T,
    /// Those of the model that was named second.
    pub new: T,
}

/// How two models have answered one group of rows.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Outcomes {
    pub rows: u64,
    pub both_right: u64,
    /// The rows that only the new model gets right.
    pub fixed: u64,
    /// The rows that only the old model gets right.
    pub broken: u64,
}

impl Outcomes {
    pub fn sum(groups: impl IntoIterator<Item = Self>) -> Self {
        groups.into_iter().fold(Self::default(), |all, it| Self {
            rows: all.rows + it.rows,
            both_right: all.both_right + it.both_right,
            fixed: all.fixed + it.fixed,
            broken: all.broken + it.broken,
        })
    }

    /// Whether the share of right answers has fallen by less than `loss`, with 95% confidence. This is Tango's score
    /// test, which also holds if few rows have changed, or none.
    pub fn rules_out_loss(&self, loss: f64) -> bool {
        let [rows, fixed, broken] = [self.rows, self.fixed, self.broken].map(|it| it as f64);
        // The likeliest share of broken rows, if the loss were true, is the root of a quadratic.
        let linear = fixed + broken + (2.0 * rows - fixed + broken) * loss;
        let constant = broken * loss * (1.0 + loss);
        let share =
            (linear + (linear * linear - 8.0 * rows * constant).max(0.0).sqrt()) / (4.0 * rows);
        let variance = rows * (2.0 * share - loss * (1.0 + loss));
        loss >= 1.0 || fixed - broken + rows * loss > ONE_SIDED_Z * variance.sqrt()
    }
}

impl Paired {
    /// Estimates the mean of the groups' shares of right answers. The groups are fixed, and the luck is in
    /// the rows of each, so the intervals narrow as the rows grow, however few the groups are.
    pub(super) fn mean_of_shares(groups: &[Outcomes]) -> Self {
        let mean = |share_and_variance: &dyn Fn(&Outcomes) -> (f64, f64)| {
            let sums = groups.iter().map(share_and_variance);
            let (sum, variance) = sums.fold((0.0, 0.0), |all, it| (all.0 + it.0, all.1 + it.1));
            let [value, reach] = [sum, Z * variance.sqrt()].map(|it| it / groups.len() as f64);
            Estimate { value, low: value - reach, high: value + reach }
        };
        // A group of a few rows that are all right, or all wrong, must not seem certain.
        let share = |right: u64, rows: u64| {
            let (right, rows) = (right as f64, rows as f64);
            let likely = (right + 1.0) / (rows + 2.0);
            (right / rows, likely * (1.0 - likely) / rows)
        };
        // This is McNemar's variance, which holds even for a group of one row.
        let change = |it: &Outcomes| {
            let [fixed, broken, rows] = [it.fixed, it.broken, it.rows].map(|count| count as f64);
            ((fixed - broken) / rows, (fixed + broken) / (rows * rows))
        };
        // A small group none of whose rows has changed must not seem certain either. One changed
        // row adds `1 / rows²` to the variance, and the pseudo-counts are shared out in that ratio.
        let weight = |it: &Outcomes| (it.rows as f64).powi(-2);
        let all_weights: f64 = groups.iter().map(weight).sum();
        let cautious_change = |it: &Outcomes| {
            let (value, variance) = change(it);
            (value, variance + PSEUDO_ROWS * weight(it) / all_weights * weight(it))
        };
        Self {
            old: mean(&|it| share(it.both_right + it.broken, it.rows)).within(0.0, 1.0),
            new: mean(&|it| share(it.both_right + it.fixed, it.rows)).within(0.0, 1.0),
            change: mean(&cautious_change).within(-1.0, 1.0),
            seen_change: mean(&change).within(-1.0, 1.0),
        }
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Mean {
    count: u64,
    sum: ExactSum,
    sum_of_squares: ExactSum,
}

impl Mean {
    fn add(&mut self, value: f64) {
        self.count += 1;
        self.sum.add(value);
        self.sum_of_squares.add(value * value);
    }

    fn merge(&mut self, other: &Self) {
        self.count += other.count;
        self.sum.merge(&other.sum);
        self.sum_of_squares.merge(&other.sum_of_squares);
    }

    fn estimate(&self) -> Estimate {
        let n = self.count as f64;
        let value = self.sum.value() / n;
        let variance =
            (self.sum_of_squares.value() - self.sum.value() * value).max(0.0) / (n - 1.0);
        // The spread cannot be estimated from one value.
        let reach = if self.count > 1 { Z * (variance / n).sqrt() } else { f64::INFINITY };
        Estimate { value, low: value - reach, high: value + reach }
    }
}

/// Collects the two models' values of one metric, a row at a time.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Pairs {
    old: Mean,
    new: Mean,
    change: Mean,
}

impl Pairs {
    pub fn add(&mut self, old: impl Into<f64>, new: impl Into<f64>) {
        let (old, new) = (old.into(), new.into());
        self.old.add(old);
        self.new.add(new);
        self.change.add(new - old);
    }

    pub fn merge(&mut self, other: &Self) {
        self.old.merge(&other.old);
        self.new.merge(&other.new);
        self.change.merge(&other.change);
    }

    pub fn count(&self) -> u64 {
        self.change.count
    }

    /// Returns the means of values that range from 0 to `most`.
    pub fn means(&self, most: f64) -> Paired {
        let [old, new] = [&self.old, &self.new].map(|mean| mean.estimate().within(0.0, most));
        let change = self.change.estimate().within(-most, most);
        Paired { old, new, change, seen_change: change }
    }

    /// Returns the means of values that are either 0 or 1.
    pub fn shares(&self) -> Paired {
        let [old, new] =
            [&self.old, &self.new].map(|m| Estimate::share(m.sum.value() as u64, m.count));
        Paired { old, new, ..self.means(1.0) }
    }
}

#[cfg(test)]
mod tests {
    use rotamax_kernel::hash_words;

    use super::*;

    #[test]
    fn wilson_matches_the_published_example() {
        // Newcombe, Statistics in Medicine 17 (1998), table II.
        for (count, of, low, high) in [(81, 263, 0.2553, 0.3662), (0, 20, 0.0, 0.1611)] {
            let found = Estimate::share(count, of);
            assert!((found.low - low).abs() < 5e-5 && (found.high - high).abs() < 5e-5);
        }
    }

    #[test]
    fn the_interval_of_a_change_covers_the_truth_95_times_in_100() {
        let covers = |&trial: &u64| {
            let mut pairs = Pairs::default();
            for row in 0..1000 {
                // Both are right on 50%, only the old one on 4%, and only the new one on 6%.
                let draw = hash_words(&[trial, row]) % 100;
                pairs.add(draw < 54, (4..60).contains(&draw));
            }
            let change = pairs.shares().change;
            (change.low..change.high).contains(&0.02)
        };
        let covered = (0..2000).filter(covers).count();
        assert!((1860..=1940).contains(&covered), "{covered} of 2000");
    }

    #[test]
    fn a_loss_of_five_points_is_seldom_ruled_out_if_it_is_true_and_mostly_if_it_is_not() {
        // Only the new model is right on `fixed` rows in 100, and only the old one on `broken`.
        let times_ruled_out = |rows: u64, fixed: u64, broken: u64| {
            let rules_out = |&trial: &u64| {
                let draws = || (0..rows).map(|row| hash_words(&[trial, row]) % 100);
                let [fixed, broken] = [0..fixed, 100 - broken..100]
                    .map(|range| draws().filter(|it| range.contains(it)).count() as u64);
                Outcomes { rows, both_right: 0, fixed, broken }.rules_out_loss(0.05)
            };
            (0..2000).filter(rules_out).count()
        };
        for (rows, fixed) in [(0, 0), (10, 0), (25, 6), (40, 0), (100, 1), (300, 5), (3000, 5)] {
            let times = times_ruled_out(rows, fixed, fixed + 5);
            assert!(times <= 120, "{times} of 2000 on {rows} rows");
        }
        assert!(times_ruled_out(60, 0, 0) == 2000 && times_ruled_out(500, 5, 5) >= 1900);
    }

    /// In how many of 2,000 test sets the interval of the change in macro recall has the truth. Only
    /// the new model is right on 6% of each label's rows, and only the old one on 4%.
    fn times_covered(rows_of_labels: &[u64]) -> usize {
        let covers = |&trial: &u64| {
            let outcomes = |(label, &rows)| {
                let draws =
                    Vec::from_iter((0..rows).map(|it| hash_words(&[trial, label, it]) % 100));
                let count =
                    |from, to| draws.iter().filter(|&it| (from..to).contains(it)).count() as u64;
                Outcomes {
                    rows,
                    both_right: count(4, 54),
                    fixed: count(54, 60),
                    broken: count(0, 4),
                }
            };
            let groups = Vec::from_iter((0..).zip(rows_of_labels).map(outcomes));
            let change = Paired::mean_of_shares(&groups).change;
            (change.low..change.high).contains(&0.02)
        };
        (0..2000).filter(covers).count()
    }

    #[test]
    fn the_interval_of_a_change_in_macro_recall_covers_the_truth_for_any_number_of_labels() {
        for (labels, rows) in [(2, 500), (5, 200), (1000, 1)] {
            let covered = times_covered(&vec![rows; labels]);
            assert!((1860..=1940).contains(&covered), "{covered} of 2000 with {labels} labels");
        }
    }

    #[test]
    fn the_interval_of_a_change_in_macro_recall_covers_the_truth_if_a_label_is_rare() {
        for rows in [&[3000, 1][..], &[3000, 3], &[3000, 20], &[3000, 500, 10, 5]] {
            let covered = times_covered(rows);
            assert!(covered >= 1880, "{covered} of 2000 with {rows:?}");
        }
    }

    #[test]
    fn a_rare_label_does_not_hide_the_collapse_of_another() {
        let collapsed = Outcomes { rows: 500, both_right: 100, fixed: 0, broken: 400 };
        let rare = Outcomes { rows: 1, both_right: 1, fixed: 0, broken: 0 };
        let Paired { change, seen_change, .. } = Paired::mean_of_shares(&[collapsed, rare]);
        assert!(change.high > 0.0 && seen_change.high < -0.3, "{change:?} {seen_change:?}");
    }
}
