//! Measures how nearly a matrix's columns follow from each other, as the readings of a curve do.

use super::{
    cells::SampleColumns,
    profile::{Profile, quantile},
};

/// At most this many columns are compared, and the sample must have this many rows for each.
const MOST_COLUMNS: usize = 32;
const ROWS_PER_COLUMN: usize = 4;
const MOST_ROWS: usize = 512;

/// Works out [`rotamax_algorithm::DataStats::collinearity`] for these `dense` columns. Each is regressed on
/// those before it. Sizes are medians, so that a few rows with outliers in every column decide nothing.
pub(super) fn collinearity(sample: &SampleColumns, dense: &[&Profile]) -> f32 {
    let rows = sample.labels().len().min(MOST_ROWS);
    let count = dense.len().min(MOST_COLUMNS).min(rows / ROWS_PER_COLUMN);
    let dot = |a: &[f64], b: &[f64]| a.iter().zip(b).map(|(a, b)| a * b).sum::<f64>();
    let take_out = |values: &mut [f64], other: &[f64]| {
        let slope = dot(values, other) / dot(other, other).max(f64::MIN_POSITIVE);
        values.iter_mut().zip(other).for_each(|(value, it)| *value -= slope * it);
    };
    let constant = Vec::from_iter(sample.labels()[..rows].iter().map(|it| f64::from(it.is_some())));
    let (mut residuals, mut shares) = (Vec::<Vec<f64>>::new(), vec![0.0]);
    for profile in (0..count).map(|place| dense[place * dense.len() / count]) {
        let zero = if profile.has_far_zeros() { profile.centre.into() } else { 0.0 };
        let mut values = Vec::from_iter(constant.iter().map(|it| it * zero));
        for cell in sample.of(profile.index).iter().filter(|it| (it.row as usize) < rows) {
            values[cell.row as usize] = cell.value.into();
        }
        take_out(&mut values, &constant);
        let whole = median(values.iter().map(|it| it * it));
        residuals.iter().for_each(|other| take_out(&mut values, other));
        shares.extend((whole > 0.0).then(|| 1.0 - median(values.iter().map(|it| it * it)) / whole));
        residuals.push(values);
    }
    median(shares.into_iter()).max(0.0) as f32
}

fn median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values = Vec::from_iter(values);
    values.sort_unstable_by(f64::total_cmp);
    quantile(&values, 0.5)
}
