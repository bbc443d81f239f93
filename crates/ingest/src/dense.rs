//! Gives the data's statistics their [`rotamax_algorithm::Whitening`], from the samples that the parsers have taken.
//!
//! Each column is judged by its own density. A table's dense columns are its number columns' trends.

use std::collections::BTreeMap;

use foldhash::HashMap;
use rotamax_algorithm::{Column, DataStats, DenseSample, Limit};
use rotamax_features::FeatureGroups;

use crate::{Summary, columns::KeptIndex, sample::Sample};

/// A table's other columns already have lengths by what they say, and a telling text's squared length is twice this.
const REST_OF_A_TABLE: f64 = 0.5;

/// Dense numbered features may outweigh the sparse ones as far as the label is sure to explain less than this share of those.
const TELLING_SHARE: f64 = 0.005;

/// The trend of one number column.
#[derive(Clone)]
pub(crate) struct TrendFeature {
    pub group: u16,
    pub feature: u32,
    /// How many rows have a number in the column.
    pub rows: u64,
}

/// Fits the whitening of a table that has these `trends`, in order.
pub(crate) fn whiten_trends(
    stats: &mut DataStats,
    summary: &Summary,
    groups: &FeatureGroups,
    trends: &[TrendFeature],
) {
    let dense = trends.iter().filter(|it| DenseSample::is_dense(it.rows, summary.rows()));
    let classes =
        groups.sampled_trends(&summary.by_class, &Vec::from_iter(dense.clone().map(|it| it.group)));
    whiten(stats, &Vec::from_iter(dense.map(|it| (it.feature, it.rows))), classes, REST_OF_A_TABLE);
}

/// Fits the whitening of numbered features, of which these are `dense`, in order.
pub(crate) fn whiten_numbered(stats: &mut DataStats, summary: &Summary, dense: &[KeptIndex]) {
    if dense.is_empty() || stats.is_trained_as_a_vector() {
        return;
    }
    let places = HashMap::from_iter(dense.iter().enumerate().map(|(place, it)| (it.index, place)));
    let features = Vec::from_iter(dense.iter().map(|it| it.feature));
    let columns = features.iter().map(|&feature| Column::of(&stats.columns, feature));
    let columns = Vec::from_iter(columns);
    let limits = Vec::from_iter(stats.limits.iter().map(|limit| limit.rescaled(&stats.columns)));
    let samples = [&summary.sample, &summary.unit_sample];
    let sample = samples[usize::from(samples[0].offered < samples[1].offered)];
    let mut classes = BTreeMap::<u32, Vec<Vec<f32>>>::new();
    for (row, &label) in &sample.rows {
        let mut values = vec![0.0; dense.len()];
        let known = row.nonzeros().filter_map(|(index, value)| Some((places.get(&index)?, value)));
        known.for_each(|(&place, value)| values[place] = value);
        values.iter_mut().zip(&columns).for_each(|(value, column)| *value = column.rescale(*value));
        Limit::clamp(&limits, &features, &mut values);
        classes.entry(label).or_default().push(values);
    }
    // The example blocks give a centred column to every row.
    let rows_with = |(it, column): (&KeptIndex, &Column)| {
        (it.feature, if column.centre == 0.0 { it.rows } else { summary.rows() })
    };
    let dense = Vec::from_iter(dense.iter().zip(&columns).map(rows_with));
    let squares = classes.values().flatten().flatten().map(|&it| f64::from(it) * f64::from(it));
    let of_sparse = stats.typical_norm - squares.sum::<f64>() / sample.rows.len() as f64;
    let explained = most_explained_share(sample, |index| !places.contains_key(&index));
    let rest = of_sparse.max(0.0) * (1.0 - explained / TELLING_SHARE).max(0.0);
    whiten(stats, &dense, classes.into_values().collect(), rest);
}

/// A bound on how far the label decides which of the sparse features a row has. It compares how many of them two rows
/// share if they are of one class, and if they are not.
fn most_explained_share(sample: &Sample, is_sparse: impl Fn(u64) -> bool) -> f64 {
    let mut cells = Vec::new();
    for (row, &label) in &sample.rows {
        cells.extend(row.nonzeros().filter(|it| is_sparse(it.0)).map(|it| (it.0, label)));
    }
    let mut labels = Vec::from_iter(sample.rows.values());
    cells.sort_unstable();
    labels.sort_unstable();
    let pairs = |count: usize| (count * count.saturating_sub(1) / 2) as f64;
    let alike: f64 = labels.chunk_by(|a, b| a == b).map(|it| pairs(it.len())).sum();
    let shared_by_alike: f64 = cells.chunk_by(|a, b| a == b).map(|it| pairs(it.len())).sum();
    let shared: f64 = cells.chunk_by(|a, b| a.0 == b.0).map(|it| pairs(it.len())).sum();
    let (by_chance, own) = (shared / pairs(labels.len()), cells.len() as f64 / labels.len() as f64);
    let most = shared_by_alike + 2.0 * (shared_by_alike + 1.0).sqrt();
    if alike > 0.0 && own > by_chance {
        ((most / alike - by_chance) / (own - by_chance)).max(0.0)
    } else {
        1.0
    }
}

/// Each of the `dense` features comes with the number of rows that have it. Tiles see a whitened one in the
/// other rows too, so those count among the non-zeros.
fn whiten(stats: &mut DataStats, dense: &[(u32, u64)], classes: Vec<Vec<Vec<f32>>>, rest: f64) {
    let sample = DenseSample { features: dense.iter().map(|it| it.0).collect(), classes };
    stats.whitening = sample.whitening(stats.distinct_rows(), rest);
    for (feature, rows) in dense {
        if stats.whitening.features().binary_search(feature).is_ok() {
            stats.shape.nonzeros += stats.shape.rows.saturating_sub(*rows);
        }
    }
}
