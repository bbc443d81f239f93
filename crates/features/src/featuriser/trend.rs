//! Chooses a number column's *trend*: one more feature, which rises with the number.
//!
//! Bins share nothing, so each must learn a slope from its own few rows, and they fit noise meanwhile. A
//! trend learns it from all the rows. The column's length is divided between the trend and the bins by what
//! each says of the label. `journal/bugs/larger-tables-miss-a-weighted-sum.md` has the measurements.
//!
//! Only exactly rounded arithmetic is used, in a fixed order.

use rotamax_kernel::{exp, ln};

use super::{
    bins,
    class_sample::{ClassSample, SampledRow},
    smoothness::chi_squared,
};

/// A trend is cut off at this many times its spread, so that a few huge values cannot flatten it.
const MOST_SPREADS: f64 = 6.0;

/// With fewer rows than this beyond each class's first, a sample cannot show that the bins are not needed.
const LEAST_FURTHER_ROWS: f64 = 100.0;

/// The bins keep their whole length if they add this share of what their column says. Below that their values
/// fall in proportion, down to the second of these.
const TELLING_DETAIL: f64 = 0.2;
const LEAST_FACTOR_OF_BINS: f64 = 0.07;

/// A column's trend, and what the sample says of it.
#[derive(Clone)]
pub(super) struct Trend {
    /// Its value at each bin's centre. Over the rows, its mean is 0 and its variance 1.
    pub values: Vec<f64>,
    /// Pearson's χ² of the label and the trend, and what the bins add to that. Both are less what chance gives.
    of_trend: f64,
    of_detail: f64,
    /// The degrees of freedom of those.
    freedom: [f64; 2],
    /// The sum of the squares of half the difference between the two shapes that it could have had.
    doubt: f64,
}

/// The factors on the values of a column's trend and of its bins. At 1, either has the column's whole length.
pub(super) struct Factors {
    pub trend: f64,
    pub bins: f64,
}

/// The numbers of one column of the sample, class by class, each as its copies, its bin and the next bin's share.
struct Located(Vec<Vec<(f64, usize, f64)>>);

impl Located {
    fn new(sample: &ClassSample, group: usize, centres: &[f32]) -> Self {
        let locate = |row: &SampledRow| {
            let term = row.terms_of(group).next()?;
            let (bin, share) = bins::locate(centres, f32::from_bits(term.value_bits));
            Some((row.copies as f64, bin, f64::from(share)))
        };
        let classes = sample.classes().map(|rows| Vec::from_iter(rows.filter_map(locate)));
        Self(classes.filter(|rows| !rows.is_empty()).collect())
    }

    /// How many rows each of this many `bins` has.
    fn counts(&self, bins: usize) -> Vec<f64> {
        let mut counts = vec![0.0; bins];
        for &(copies, bin, share) in self.0.iter().flatten() {
            counts[bin] += copies * (1.0 - share);
            counts[bin + 1] += copies * share;
        }
        counts
    }

    /// For each class, its rows, and the sums of a trend with these `values` and of its square.
    fn sums(&self, values: &[f64]) -> Vec<[f64; 3]> {
        let add = |[rows, sum, squares]: [f64; 3], &(copies, bin, share): &(f64, usize, f64)| {
            let value = (1.0 - share) * values[bin] + share * values[bin + 1];
            [rows + copies, sum + copies * value, squares + copies * value * value]
        };
        self.0.iter().map(|class| class.iter().fold([0.0; 3], add)).collect()
    }

    fn standardised(&self, values: Vec<f64>) -> Option<Vec<f64>> {
        let sums = self.sums(&values);
        let [rows, sum, squares] =
            [0, 1, 2].map(|it| sums.iter().map(|sums| sums[it]).sum::<f64>());
        let (mean, variance) = (sum / rows, (squares - sum * sum / rows) / rows);
        let standardised = values.iter().map(|value| (value - mean) / variance.sqrt());
        (variance > 1e-9 * squares / rows).then(|| standardised.collect())
    }

    /// The χ² of the label and a standardised trend.
    fn chi_squared(&self, values: &[f64]) -> f64 {
        self.sums(values).iter().map(|[rows, sum, _]| sum * sum / rows.max(1.0)).sum()
    }
}

impl Trend {
    /// Chooses the trend of the column in this `group`. It follows the numbers, or else their normal scores if
    /// those clearly say more, as the logarithm of a price may. Two bins are a trend already, and a column with
    /// doubled bins has no use for one.
    pub fn new(sample: &ClassSample, group: usize, centres: &[f32]) -> Option<Self> {
        if !(3..=bins::MOST_BINS as usize).contains(&centres.len()) {
            return None;
        }
        let located = Located::new(sample, group, centres);
        let counts = located.counts(centres.len());
        if counts.iter().sum::<f64>() - (located.0.len() as f64) < LEAST_FURTHER_ROWS {
            return None;
        }
        let judged = |values: Vec<f64>| {
            let values = located.standardised(cut_off(located.standardised(values)?))?;
            Some((located.chi_squared(&values), values))
        };
        let middle = f64::from(centres[centres.len() / 2]);
        let by_value = judged(centres.iter().map(|&it| f64::from(it) - middle).collect())?;
        let by_rank = judged(normal_scores(&counts))?;
        let halves = Vec::from_iter(by_value.1.iter().zip(&by_rank.1).map(|(a, b)| (a - b) / 2.0));
        let doubt = located.sums(&halves).iter().map(|&[_, _, squares]| squares).sum();
        let by_chance = by_value.0.sqrt() / 2.0;
        let (of_trend, values) =
            if by_rank.0 > by_value.0 + by_chance { by_rank } else { by_value };
        let of_label = located.0.len() as f64 - 1.0;
        let used_bins = counts.iter().filter(|&&it| it > 0.0).count().max(3);
        let freedom = [of_label, of_label * (used_bins - 2) as f64];
        (of_label > 0.0).then(|| Self {
            values: cut_off(values),
            of_trend: of_trend - freedom[0],
            of_detail: chi_squared(sample, group, centres) - of_trend - freedom[1],
            freedom,
            doubt,
        })
    }

    /// What the trend may well say. A sample cannot show that it says less than one standard error.
    fn says(&self) -> f64 {
        self.of_trend.max(0.0) + (2.0 * self.freedom[0]).sqrt()
    }
}

fn cut_off(values: Vec<f64>) -> Vec<f64> {
    values.into_iter().map(|value| value.clamp(-MOST_SPREADS, MOST_SPREADS)).collect()
}

/// Where bins with these `counts` would lie if the numbers were normal, by Tukey's approximation and up to a factor.
fn normal_scores(counts: &[f64]) -> Vec<f64> {
    let (rows, mut below) = (counts.iter().sum::<f64>(), 0.0);
    Vec::from_iter(counts.iter().map(|count| {
        below += count;
        let rank = (below - count / 2.0 + 0.5) / (rows + 1.0);
        exp(0.14 * ln(rank)) - exp(0.14 * ln(1.0 - rank))
    }))
}

/// Divides the length of each of a table's `columns`, which come with their [`super::together::gains`].
///
/// One column's detail is hard to measure. So it is taken to be as large beside its trend as that of all the
/// columns is, within two standard errors. Nothing shows the shape of what a column says only beside others, so that
/// counts as detail as far as the trend's shape is in doubt.
pub(super) fn divide(columns: &[(&Trend, f64)]) -> Vec<Factors> {
    let of_details: f64 = columns.iter().map(|(it, _)| it.of_detail).sum();
    let usual = of_details.max(0.0) / columns.iter().map(|(it, _)| it.says()).sum::<f64>();
    Vec::from_iter(columns.iter().map(|&(it, gain)| {
        let (own, error) = (it.of_detail.max(0.0), 2.0 * (2.0 * it.freedom[1]).sqrt());
        let detail = (usual * it.says()).clamp(own - error, own + error) + gain * it.doubt;
        let share = detail / (it.says() + detail);
        Factors {
            trend: 1.0 - share,
            bins: (share / TELLING_DETAIL).clamp(LEAST_FACTOR_OF_BINS, 1.0),
        }
    }))
}
