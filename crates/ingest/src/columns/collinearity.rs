//! Measures how nearly a matrix's columns follow from each other, as the readings of a curve do.

use super::{
    cells::SampleColumns,
    profile::{LIMIT_SPREADS, Profile, quantile},
};

/// At most this many columns are compared, and the sample must have this many rows for each.
const MOST_COLUMNS: usize = 32;
const ROWS_PER_COLUMN: usize = 4;
const MOST_ROWS: usize = 512;

/// If a hundredth of the rows have this many times the usual square, they need the sparse recipe's falling step more
/// than whitening, so their columns do not count as collinear.
const LONGEST_ROWS: f64 = 256.0;

/// Works out [`rotamax_algorithm::DataStats::collinearity`] for these `dense` columns. Each is regressed on
/// those before it. Rows with an outlier are left out, and sizes are medians, so that a few rows decide nothing.
pub(super) fn collinearity(sample: &SampleColumns, dense: &[&Profile]) -> f32 {
    let rows = sample.labels().len().min(MOST_ROWS);
    let count = dense.len().min(MOST_COLUMNS).min(rows / ROWS_PER_COLUMN);
    let dot = |a: &[f64], b: &[f64]| a.iter().zip(b).map(|(a, b)| a * b).sum::<f64>();
    let take_out = |values: &mut [f64], other: &[f64]| {
        let slope = dot(values, other) / dot(other, other).max(f64::MIN_POSITIVE);
        values.iter_mut().zip(other).for_each(|(value, it)| *value -= slope * it);
    };
    let mut constant =
        Vec::from_iter(sample.labels()[..rows].iter().map(|it| f64::from(it.is_some())));
    let (mut residuals, mut shares) = (Vec::<Vec<f64>>::new(), vec![0.0]);
    let mut columns = Vec::new();
    for profile in (0..count).map(|place| dense[place * dense.len() / count]) {
        let zero = if profile.has_far_zeros() { profile.centre.into() } else { 0.0 };
        let mut values = Vec::from_iter(constant.iter().map(|it| it * zero));
        for cell in sample.of(profile.index).iter().filter(|it| (it.row as usize) < rows) {
            values[cell.row as usize] = cell.value.into();
        }
        columns.push(values);
    }
    if are_rows_uneven(&columns, &constant) {
        return 0.0;
    }
    for values in &columns {
        let middle = median(values.iter().copied());
        let mut distances = Vec::from_iter(values.iter().map(|value| (value - middle).abs()));
        distances.sort_unstable_by(f64::total_cmp);
        let far = LIMIT_SPREADS * quantile(&distances, 0.9);
        let outliers =
            values.iter().zip(&mut constant).filter(|it| far > 0.0 && (it.0 - middle).abs() > far);
        outliers.for_each(|(_, counts)| *counts = 0.0);
    }
    for mut values in columns {
        values.iter_mut().zip(&constant).for_each(|(value, counts)| *value *= counts);
        take_out(&mut values, &constant);
        let whole = median(values.iter().map(|it| it * it));
        residuals.iter().for_each(|other| take_out(&mut values, other));
        shares.extend((whole > 0.0).then(|| 1.0 - median(values.iter().map(|it| it * it)) / whole));
        residuals.push(values);
    }
    median(shares.into_iter()).max(0.0) as f32
}

/// Whether some rows are far longer than most as a whole, and not by a few of their cells. Only the rows whose
/// `counts` are not zero are looked at.
fn are_rows_uneven(columns: &[Vec<f64>], counts: &[f64]) -> bool {
    let middles = Vec::from_iter(columns.iter().map(|it| median(it.iter().copied())));
    let square = |row: usize| {
        median(
            columns
                .iter()
                .zip(&middles)
                .map(|(it, middle)| (it[row] - middle) * (it[row] - middle)),
        )
    };
    let rows = (0..counts.len()).filter(|&row| counts[row] > 0.0 && !columns.is_empty());
    let mut squares = Vec::from_iter(rows.map(square));
    squares.sort_unstable_by(f64::total_cmp);
    !squares.is_empty() && quantile(&squares, 0.99) > LONGEST_ROWS * quantile(&squares, 0.5)
}

fn median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values = Vec::from_iter(values);
    values.sort_unstable_by(f64::total_cmp);
    quantile(&values, 0.5)
}
