//! Finds the tiny columns that are only noise, by comparing the sample's columns with its labels.
//!
//! A tiny column may be a measure in small units, which must be learnt as the others are. Or it may
//! be noise, which a model would overfit if it were as large as the others. Only the labels can tell
//! the two apart. A column's *share* is the part of its variance that lies between the classes. It
//! is estimated from the pairs of rows that have the same label, so it is zero on average for noise.
//!
//! To ignore a useful column is the worse mistake, so columns are noise only if the sample is large
//! enough to show that. Only exactly rounded arithmetic is used, in a fixed order.

use std::collections::BTreeMap;

/// A column is tiny if it is under this share of the ordinary size. See [`SampledLabels::judge`].
const TINY_SHARE: f64 = 1.0 / 8.0;
/// Nothing is judged unless this many sampled rows have the label of an earlier one.
const LEAST_REPEATS: f64 = 32.0;
/// A share or a correlation is clearly not chance if it is this many standard errors from zero.
const CLEAR: f64 = 6.0;
/// With few classes, chance gives a large share far more often than its standard error suggests. So an
/// effect also needs this much, divided by the number of rows.
const SKEW_ALLOWANCE: f64 = 12.0;
/// A sum of shares is perhaps not chance if it is this many standard errors above zero.
const SUSPICIOUS: f64 = 3.0;
/// The true sum is taken to be at most this many standard errors above the estimate.
const MARGIN: f64 = 2.0;
/// A sum of shares that is too small to matter. It stands for a log-loss of about half as much.
const NEGLIGIBLE: f64 = 0.02;
/// That holds only if the sample has this many rows of every class, for a column may be all that tells
/// a rare class from the others.
const LEAST_CLASS_ROWS: f64 = 16.0;
/// A tiny column is checked for a correlation with this many of the larger ones.
const MOST_PARTNERS: usize = 32;

/// What the labels say of one column.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    NotTiny,
    /// The column is tiny, and clearly useful.
    Useful,
    /// The column is tiny, and may be useful.
    Doubtful,
    Noise,
}

/// The labels of the sampled rows.
pub(crate) struct SampledLabels {
    /// Each row's class, numbered within the sample. It is `None` if the row is left out.
    classes: Vec<Option<u32>>,
    /// The number of rows of each class, and of all of them.
    class_rows: Vec<f64>,
    rows: f64,
    /// The standard error of the share of a column of noise.
    error: f64,
    /// The share that a model of the whole data set would find in a column of noise.
    chance_share: f64,
    /// The sum of shares that does not matter to these classes.
    negligible: f64,
}

impl SampledLabels {
    /// Takes each sampled row's label, and the numbers of rows and of classes in the whole data set.
    /// Returns `None` if the sample can show nothing.
    pub fn new(labels: &[Option<u32>], all_rows: u64, all_classes: usize) -> Option<Self> {
        let (mut numbers, mut class_rows) = (BTreeMap::new(), Vec::new());
        let mut count = |label| {
            let class = *numbers.entry(label).or_insert(class_rows.len());
            class_rows.resize(numbers.len(), 0.0);
            class_rows[class] += 1.0;
            class as u32
        };
        let classes = labels.iter().map(|label| label.map(&mut count)).collect();
        let rows: f64 = class_rows.iter().sum();
        let repeats = rows - class_rows.len() as f64;
        let paired: f64 = class_rows.iter().map(|rows| (rows - 1.0) / rows).sum();
        // Taking out a column's mean uses up one degree of freedom.
        let error = (2.0 * (paired - 1.0).max(paired / 2.0)).sqrt() / repeats;
        let chance_share = (all_classes - 1) as f64 / all_rows as f64;
        // If nearly all rows have one label, a small loss is a large part of what there is to learn.
        let impurity = 1.0 - class_rows.iter().map(|it| it * it).sum::<f64>() / (rows * rows);
        let known_classes = class_rows.iter().filter(|&&rows| rows >= LEAST_CLASS_ROWS).count();
        let negligible = if known_classes == all_classes { NEGLIGIBLE * impurity } else { 0.0 };
        (repeats >= LEAST_REPEATS).then_some(Self {
            classes,
            class_rows,
            rows,
            error,
            chance_share,
            negligible,
        })
    }

    /// Judges the columns that have these `sizes`. `values_of` gives the row and the value of each
    /// non-zero of the column at a place in that list.
    ///
    /// It also returns the *ordinary size*, which is that of the largest columns that are clearly
    /// useful. It is at most 1, because a column of that size is of some account to any learner.
    /// Returns `None` if no column is tiny beside useful ones.
    pub fn judge(
        &self,
        sizes: &[f64],
        values_of: impl Fn(usize) -> Vec<(u32, f64)>,
    ) -> Option<(f64, Vec<Verdict>)> {
        let shares = Vec::from_iter((0..sizes.len()).map(|place| self.share(&values_of(place))));
        let is_clear = |place: usize| shares[place] > CLEAR * self.error;
        let mut by_size = Vec::from_iter(0..sizes.len());
        by_size.sort_by(|&a, &b| sizes[b].total_cmp(&sizes[a]));
        let mut sum = 0.0;
        let first_useful = by_size.iter().zip(1..).find(|&(&place, count)| {
            sum += shares[place];
            is_clear(place) || sum > CLEAR * self.error * f64::from(count).sqrt()
        });
        let ordinary_size = sizes[*first_useful?.0].min(1.0);
        let (large, tiny) = by_size
            .split_at(by_size.partition_point(|&it| sizes[it] >= TINY_SHARE * ordinary_size));
        let mut verdicts = vec![Verdict::NotTiny; sizes.len()];
        for &place in tiny {
            verdicts[place] = if is_clear(place) { Verdict::Useful } else { Verdict::Doubtful };
        }

        // A column that says nothing alone may still correct the errors of another.
        let mut suspects = Vec::from_iter(tiny.iter().copied().filter(|&place| !is_clear(place)));
        let mut partners = Vec::from_iter(by_size.iter().copied().filter(|&it| is_clear(it)));
        partners.extend(large.iter().copied().filter(|&it| !is_clear(it)));
        partners.sort_by(|&a, &b| shares[b].total_cmp(&shares[a]));
        for &partner in partners.iter().take(MOST_PARTNERS) {
            let partner = self.standardised(&values_of(partner));
            suspects.retain(|&place| !self.is_correlated(&values_of(place), &partner));
        }

        // If they are not all noise, the far smaller ones among them may be.
        let mut suspects = &suspects[..];
        while let Some(&largest) = suspects.first()
            && !self.are_noise(suspects, &shares)
        {
            let bound = TINY_SHARE * sizes[largest];
            suspects = &suspects[suspects.partition_point(|&place| sizes[place] >= bound)..];
        }
        suspects.iter().for_each(|&place| verdicts[place] = Verdict::Noise);
        (!tiny.is_empty()).then_some((ordinary_size, verdicts))
    }

    /// The [`rotamax_algorithm::ColumnSummary::effect`] of each of this many `columns`. `values_of` is as
    /// for [`Self::judge`].
    pub fn effects(
        &self,
        columns: usize,
        values_of: impl Fn(usize) -> Vec<(u32, f64)>,
    ) -> Vec<f64> {
        let shares = Vec::from_iter((0..columns).map(|place| self.clear_share(&values_of(place))));
        let mut partners = Vec::from_iter((0..columns).filter(|&place| shares[place] > 0.0));
        partners.sort_by(|&a, &b| shares[b].total_cmp(&shares[a]));
        partners.truncate(MOST_PARTNERS);
        let effect = |(place, mut share): (usize, f64)| {
            let values = values_of(place);
            // A column may only echo others. To check every sparse one would take too long.
            if share > 0.0 && 2.0 * values.len() as f64 > self.rows {
                let others = partners.iter().filter(|&&it| it != place).map(|&it| values_of(it));
                share = share.min(self.clear_share(&self.residual(&values, others)));
            }
            // The other columns hide about half of the effect.
            2.0 * share.sqrt()
        };
        shares.iter().copied().enumerate().map(effect).collect()
    }

    /// The share of the column that has these non-zeros, or zero if chance may explain it.
    pub fn clear_share(&self, values: &[(u32, f64)]) -> f64 {
        let share = self.share(values);
        if share > CLEAR * self.error + SKEW_ALLOWANCE / self.rows { share } else { 0.0 }
    }

    /// What is left of a column once it has lost, in turn, what it clearly shares with each of the `others`.
    fn residual(
        &self,
        values: &[(u32, f64)],
        others: impl Iterator<Item = Vec<(u32, f64)>>,
    ) -> Vec<(u32, f64)> {
        let mut column = self.standardised(values);
        let rows = || (0..self.classes.len()).filter(|&row| self.classes[row].is_some());
        for other in others {
            let other = self.standardised(&other);
            let slope = rows().map(|row| column[row] * other[row]).sum::<f64>() / self.rows;
            if slope.abs() * self.rows.sqrt() > SUSPICIOUS {
                rows().for_each(|row| column[row] -= slope * other[row]);
            }
        }
        rows().map(|row| (row as u32, column[row])).collect()
    }

    /// Whether the columns at these `places` show no sign of use, and a model would do as well without
    /// them even if they had as much as the sample could have missed.
    fn are_noise(&self, places: &[usize], shares: &[f64]) -> bool {
        let columns = places.len() as f64;
        let (sum, error) =
            (places.iter().map(|&place| shares[place]).sum::<f64>(), self.error * columns.sqrt());
        let others = (shares.iter().sum::<f64>() - sum).max(0.0);
        let (at_most, noise) = (sum.max(0.0) + MARGIN * error, self.chance_share * columns);
        // A model learns only the part of a signal that stands out from the noise. That limits what
        // these columns can add, and takes away from what the others do.
        let (gain, harm) =
            (at_most * at_most / (at_most + noise), others * noise / (others + noise));
        sum < SUSPICIOUS * error && gain < harm.max(self.negligible)
    }

    /// The mean and the variance of the column that has these non-zeros.
    fn moments(&self, values: &[(u32, f64)]) -> (f64, f64) {
        let mean = values.iter().map(|&(_, x)| x).sum::<f64>() / self.rows;
        let squares: f64 = values.iter().map(|&(_, x)| (x - mean) * (x - mean)).sum();
        let zeros = self.rows - values.len() as f64;
        (mean, ((squares + zeros * mean * mean) / self.rows).max(f64::MIN_POSITIVE))
    }

    /// Estimates the share of the column that has these non-zeros.
    fn share(&self, values: &[(u32, f64)]) -> f64 {
        let (mean, variance) = self.moments(values);
        let mut sums = BTreeMap::<_, (f64, f64)>::new();
        for &(row, x) in values {
            let (sum, squares) = sums.entry(self.classes[row as usize]).or_default();
            (*sum, *squares) = (*sum + x, *squares + x * x);
        }
        // Add `(x − mean) · (x′ − mean)` over each class's pairs of rows, divided by its rows.
        let of_class = |(class, (sum, squares)): (Option<u32>, (f64, f64))| {
            let rows = self.class_rows[class.expect("the row is not left out") as usize];
            (sum * sum - squares - 2.0 * mean * sum * (rows - 1.0)) / rows
        };
        let repeats = self.rows - self.class_rows.len() as f64;
        let products = sums.into_iter().map(of_class).sum::<f64>() + repeats * mean * mean;
        products / (variance * repeats) + 1.0 / (self.rows - 1.0)
    }

    /// A column's value in each row, once it has a mean of 0 and a variance of 1.
    fn standardised(&self, values: &[(u32, f64)]) -> Vec<f64> {
        let (mean, variance) = self.moments(values);
        let mut column = vec![-mean / variance.sqrt(); self.classes.len()];
        values.iter().for_each(|&(row, x)| column[row as usize] = (x - mean) / variance.sqrt());
        column
    }

    fn is_correlated(&self, values: &[(u32, f64)], standardised: &[f64]) -> bool {
        let products: f64 = values.iter().map(|&(row, x)| x * standardised[row as usize]).sum();
        products.abs() > CLEAR * (self.moments(values).1 * self.rows).sqrt()
    }
}
