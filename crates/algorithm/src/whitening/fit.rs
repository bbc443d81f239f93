//! Fits a [`Whitening`] to a sample of the rows.
//!
//! Within a class, the whitened columns are uncorrelated, and their spreads keep their ratios. Together they keep their
//! share of a row's length, or get more if they turn out to say much. Only exactly rounded arithmetic is used, in a fixed order.

use rotamax_kernel::{cholesky_factor, inverse};

use super::Whitening;

/// Columns are whitened in *panels* of at most this many, for each of which the sample has this many rows.
const WIDEST_PANEL: usize = 128;
const ROWS_PER_COLUMN: usize = 4;

/// Whitening would hardly change a column of whose variance the others explain less than this share, so it is left
/// as it is. The share is counted less what this many times as many columns would explain by chance.
const LEAST_EXPLAINED: f64 = 0.25;
const CHANCE: f64 = 1.5;

/// This share of each column's variance is added to it, so that a direction in which rows hardly differ is not
/// magnified without limit. Few rows get more.
const LEAST_RIDGE: f64 = 2e-4;

/// A row whose whitened squared length is over this many times the mean counts for less. It takes this many
/// rounds to find such rows, since they hide each other.
const OUTLYING_SQUARE: f64 = 4.0;
const ROUNDS: usize = 6;

/// Ingest has scaled the columns by what they say one by one, or by their size alone. So once whitened, each has at least
/// this many times the squared length of what it may outweigh, times the share of its variance that the label explains. That raises
/// their sum to at most the second of these.
const LENGTH_OF_A_TELLING_COLUMN: f64 = 1.0;
const MOST_RAISED_LENGTH: f64 = 16.0;

/// Ingest has allowed for this many times what the columns say one by one. It has also seen if they only repeat a text.
const SEEN_ALONE: f64 = 3.0;

/// A row is a gross outlier, such as one with a sentinel, if its whitened squared length is this for each column.
const GROSS_SQUARE: f64 = 400.0;

type Matrix = Vec<Vec<f64>>;

/// The values that some distinct rows have in the dense columns, in the units of the example blocks.
pub struct DenseSample {
    /// The columns' features, in order.
    pub features: Vec<u32>,
    /// The rows, class by class. Each has a value for every feature.
    pub classes: Vec<Vec<Vec<f32>>>,
}

/// The weighted moments of some columns.
struct Moments {
    means: Vec<f64>,
    total: Matrix,
    /// Each column's spread within classes.
    spreads: Vec<f64>,
    /// The covariance within classes, without the ridge.
    within: Matrix,
    /// The inverse of the correlations within classes.
    precision: Matrix,
}

impl DenseSample {
    /// Whether a column counts as dense, if `rows_with_it` of all the `rows` have it.
    pub fn is_dense(rows_with_it: u64, rows: u64) -> bool {
        rows_with_it >= rows.div_ceil(2)
    }

    /// The whitening for data that has this many `distinct_rows`. Columns that say much may come to outweigh
    /// a `rest` of the row that has this squared length.
    pub fn whitening(&self, distinct_rows: u64, rest: f64) -> Whitening {
        // Flags are often part of a one-hot category, and are learnt better as they are.
        let varies = |&place: &usize| {
            let values = self.rows().map(|row| row[place]);
            let [low, high] = [f32::min, f32::max].map(|pick| values.clone().reduce(pick));
            values.clone().any(|it| Some(it) != low && Some(it) != high)
        };
        let places = Vec::from_iter((0..self.features.len()).filter(varies));
        let (rows, mut whitening) = (self.rows().count(), Whitening::default());
        let (mut length, mut explained) = (0.0, 0.0);
        let panels = places.len().div_ceil((rows / ROWS_PER_COLUMN).clamp(1, WIDEST_PANEL));
        for panel in places.chunks(places.len().div_ceil(panels.max(1)).max(1)) {
            let ridge = |width: usize| LEAST_RIDGE + width as f64 / distinct_rows.max(1) as f64;
            let precision = self.robust_moments(panel, ridge(panel.len())).precision;
            let by_chance = CHANCE * panel.len() as f64 / self.freedom(panel.len());
            let is_explained =
                |at: usize| 1.0 - 1.0 / precision[at][at] - by_chance > LEAST_EXPLAINED;
            let kept = (0..panel.len()).filter(|&at| is_explained(at)).map(|at| panel[at]);
            let kept = Vec::from_iter(kept);
            if kept.len() < 2 {
                continue;
            }
            let moments = self.robust_moments(&kept, ridge(kept.len()));
            let rows = moments.factor();
            if rows
                .iter()
                .all(|row| row.iter().all(|it| it.abs() < 1e12) && row[row.len() - 1] > 1e-12)
            {
                whitening.features.extend(kept.iter().map(|&place| self.features[place]));
                whitening.centres.extend(moments.means.iter().map(|&it| it as f32));
                whitening.rows.extend(rows);
                let share = self.share_of_outliers(&kept, &moments);
                whitening.share_of_outliers = whitening.share_of_outliers.max(share);
                length += moments.squared_length();
                explained += moments.explained(kept.len() as f64 / self.freedom(kept.len()));
            }
        }
        let wanted = (LENGTH_OF_A_TELLING_COLUMN * explained).min(MOST_RAISED_LENGTH) * rest;
        if wanted > length {
            let factor = (wanted / length).sqrt().min(1e6) as f32;
            whitening.rows.iter_mut().flatten().for_each(|entry| *entry *= factor);
            whitening.added_norm = length * (f64::from(factor * factor) - 1.0);
        }
        whitening
    }

    /// How much shorter the longest rows are without the gross outliers, in the columns at these `places`.
    fn share_of_outliers(&self, places: &[usize], moments: &Moments) -> f64 {
        let long = |most: f64| {
            let length = |row: &Vec<f32>| {
                places.iter().map(|&it| f64::from(row[it]) * f64::from(row[it])).sum()
            };
            let rows = self.rows().filter(|row| moments.square(places, row) <= most);
            let mut lengths: Vec<f64> = rows.map(length).collect();
            lengths.sort_unstable_by(|a, b| b.total_cmp(a));
            lengths.get(lengths.len() / 200).copied().unwrap_or(0.0)
        };
        (1.0 - long(GROSS_SQUARE * places.len() as f64) / long(f64::INFINITY)).max(0.0)
    }

    fn rows(&self) -> impl Iterator<Item = &Vec<f32>> + Clone {
        self.classes.iter().flatten()
    }

    /// The degrees of freedom of the covariance within classes. A sample of very many classes has few rows that share
    /// one, so the covariance over all rows counts too, as one row for each of the `columns`.
    fn freedom(&self, columns: usize) -> f64 {
        (self.rows().count() - self.classes.len() + columns) as f64
    }

    /// The moments of the columns at these `places`, in which a few outlying rows decide nothing.
    fn robust_moments(&self, places: &[usize], ridge: f64) -> Moments {
        let mut weights = vec![1.0; self.rows().count()];
        for _ in 1..ROUNDS {
            let moments = self.moments(places, &weights, ridge);
            let squares = Vec::from_iter(self.rows().map(|row| moments.square(places, row)));
            let sum: f64 = squares.iter().zip(&weights).map(|(square, it)| square * it).sum();
            let most = OUTLYING_SQUARE * sum / weights.len() as f64;
            weights =
                squares.iter().map(|square| (most / square).min(1.0)).map(|it| it * it).collect();
        }
        self.moments(places, &weights, ridge)
    }

    fn moments(&self, places: &[usize], weights: &[f64], ridge: f64) -> Moments {
        let zeros = vec![vec![0.0; places.len()]; places.len()];
        let (mut total, mut within, mut rest) = (zeros.clone(), zeros, weights);
        let means = add_scatter(&mut total, places, &Vec::from_iter(self.rows().zip(weights)));
        for class in &self.classes {
            let weights = rest.split_off(..class.len()).expect("each row has a weight");
            add_scatter(&mut within, places, &Vec::from_iter(class.iter().zip(weights)));
        }
        total.iter_mut().flatten().for_each(|it| *it /= weights.len() as f64);
        let (width, freedom) = (places.len(), self.freedom(places.len()));
        let covariance = |i: usize, j: usize| (within[i][j] + width as f64 * total[i][j]) / freedom;
        let spreads = Vec::from_iter((0..width).map(|i| covariance(i, i).sqrt()));
        let correlation = |i: usize, j: usize| match i == j {
            true => 1.0,
            false => covariance(i, j) / (spreads[i] * spreads[j] * (1.0 + ridge)),
        };
        let precision =
            inverse((0..width).map(|i| (0..width).map(|j| correlation(i, j)).collect()).collect());
        let within = (0..width).map(|i| (0..width).map(|j| covariance(i, j)).collect()).collect();
        Moments { means, total, spreads, within, precision }
    }
}

/// Adds the scatter of some weighted `rows` about their mean to `sums`, and returns that mean.
fn add_scatter(sums: &mut Matrix, places: &[usize], rows: &[(&Vec<f32>, &f64)]) -> Vec<f64> {
    let total: f64 = rows.iter().map(|it| it.1).sum();
    let sum = |place: usize| rows.iter().map(|(row, it)| *it * f64::from(row[place])).sum::<f64>();
    let means = Vec::from_iter(places.iter().map(|&place| sum(place) / total));
    for &(row, weight) in rows {
        let centred = places.iter().zip(&means).map(|(&at, mean)| f64::from(row[at]) - mean);
        let centred = Vec::from_iter(centred);
        for (line, value) in sums.iter_mut().zip(&centred) {
            line.iter_mut().zip(&centred).for_each(|(sum, it)| *sum += weight * value * it);
        }
    }
    means
}

/// `xᵀ·M·x`, where `x` may be shorter than the symmetric `matrix`.
fn quadratic_form(matrix: &Matrix, x: &[f64]) -> f64 {
    let mut product = vec![0.0; x.len()];
    for (line, value) in matrix.iter().zip(x) {
        product.iter_mut().zip(line).for_each(|(sum, entry)| *sum += value * entry);
    }
    product.iter().zip(x).map(|(a, b)| a * b).sum()
}

impl Moments {
    /// The squared length of a `row` whose columns at these `places` are whitened to a spread of 1.
    fn square(&self, places: &[usize], row: &[f32]) -> f64 {
        let standard = |at: usize| (f64::from(row[places[at]]) - self.means[at]) / self.spreads[at];
        quadratic_form(&self.precision, &Vec::from_iter((0..places.len()).map(standard)))
    }

    /// The mean squared length that the columns have before they are whitened.
    fn squared_length(&self) -> f64 {
        self.means.iter().enumerate().map(|(i, mean)| self.total[i][i] + mean * mean).sum()
    }

    /// The rows of `U`, up to a factor.
    fn unscaled_factor(&self) -> Matrix {
        let mut rows = cholesky_factor(self.precision.clone());
        for (row, own) in rows.iter_mut().zip(&self.spreads) {
            row.iter_mut().zip(&self.spreads).for_each(|(entry, spread)| *entry *= spread / own);
        }
        rows
    }

    /// The sum of the shares of the whitened columns' variances that the label explains, each less the share `by_chance`,
    /// and less what ingest has [seen](SEEN_ALONE).
    fn explained(&self, by_chance: f64) -> f64 {
        let factor = self.unscaled_factor();
        let shares = variances(&factor, &self.within).zip(variances(&factor, &self.total));
        let share =
            |(within, total): (f64, f64)| 1.0 - within / total.max(f64::MIN_POSITIVE) - by_chance;
        let alone: f64 =
            (0..factor.len()).map(|i| share((self.within[i][i], self.total[i][i]))).sum();
        shares.map(share).sum::<f64>() - SEEN_ALONE * alone.max(0.0)
    }

    /// The rows of `U`.
    fn factor(&self) -> Vec<Vec<f32>> {
        let rows = self.unscaled_factor();
        let scale = (self.squared_length() / variances(&rows, &self.total).sum::<f64>()).sqrt();
        rows.iter().map(|row| row.iter().map(|it| (it * scale) as f32).collect()).collect()
    }
}

/// The variances of the columns that this `factor` makes of some with this `covariance`.
fn variances(factor: &Matrix, covariance: &Matrix) -> impl Iterator<Item = f64> {
    let column = |i: usize| Vec::from_iter(factor.iter().map(|it| *it.get(i).unwrap_or(&0.0)));
    (0..factor.len()).map(move |i| quadratic_form(covariance, &column(i)))
}
