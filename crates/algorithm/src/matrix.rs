//! Decides whether a matrix of numbered features is trained as one vector for each row.
//!
//! Its example blocks, its catalogue and its model's weights keep the user's units either way. Only
//! the tiles see it centred, scaled and whitened. That is faster than sparse tiles, which [whiten](crate::whitening) it too.

use std::ops::RangeInclusive;

use crate::{
    Column, ColumnSummary, Config, DataStats, Shape, VectorBasis, columns::LARGEST_PLAIN_NORM,
};

/// Fewer columns would take more memory as a vector, and the sample has too few rows to measure more.
const COLUMNS: RangeInclusive<u32> = 8..=4096;

/// Fewer columns than this cost little in a sparse tile.
const FEWEST_COSTLY_COLUMNS: usize = 32;

/// From this [`DataStats::former_collinearity`] on, an earlier release has stored its data as a matrix, whatever its rows.
const FORMER_COLLINEARITY: f32 = 0.97;

/// Rows whose `‖x‖²` is over this many times the typical one need the sparse recipe's falling step.
const LONGEST_ROWS: f64 = 4.0;

/// A column's spread counts as at least this share of the median column's, so that one which is
/// nearly constant cannot get huge weights.
const LEAST_SPREAD: f32 = 0.5;

/// Whether data of this shape is dense enough to have a [`basis`].
pub(crate) fn has_matrix_shape(shape: Shape) -> bool {
    shape.vector_features == 0
        && COLUMNS.contains(&shape.features)
        && shape.nonzeros / shape.rows.max(1) >= u64::from(shape.features) / 2
}

/// The most features that vectors can have in data of this shape.
pub(crate) fn most_dense_features(shape: Shape) -> u32 {
    if has_matrix_shape(shape) { shape.features } else { shape.vector_features }
}

/// The most columns that those features can be in.
pub(crate) fn most_dense_columns(shape: Shape) -> u32 {
    if has_matrix_shape(shape) { 1 } else { shape.vector_columns() }
}

/// Whether a job with these options may train a matrix as vectors. A user's own `C` applies in the
/// user's units, which whitening would not respect.
pub(crate) fn is_allowed(config: &Config) -> bool {
    !config.exact && config.c.is_none()
}

/// The basis in which the rows are trained as vectors, if they are dense, and of similar lengths.
/// It applies to the values that the example blocks hold, in which some columns may be rescaled.
pub(crate) fn basis(stats: &DataStats) -> Option<VectorBasis> {
    let columns = stats.shape.features as usize;
    let is_suited = has_matrix_shape(stats.shape)
        && stats.summaries.len() >= columns / 2
        && (1.0 / LARGEST_PLAIN_NORM..=LARGEST_PLAIN_NORM).contains(&stats.typical_norm)
        && (stats.former_collinearity >= FORMER_COLLINEARITY
            || (columns >= FEWEST_COSTLY_COLUMNS
                && stats.long_norm <= LONGEST_ROWS * stats.typical_norm));
    let rescale = |summary: &ColumnSummary| {
        let column = Column::of(&stats.columns, summary.feature);
        (summary.feature as usize, column.rescale(summary.centre), summary.spread * column.factor)
    };
    let mut known = is_suited.then(|| Vec::from_iter(stats.summaries.iter().map(rescale)))?;
    known.sort_by(|a, b| a.2.total_cmp(&b.2));
    let median = Some(known[known.len() / 2].2).filter(|&median| median > 1e-12)?;
    let factor = |spread: f32| 1.0 / (spread.max(LEAST_SPREAD * median) * (columns as f32).sqrt());
    let (mut centres, mut factors) = (vec![0.0; columns], vec![factor(median); columns]);
    for (feature, centre, spread) in known {
        (*centres.get_mut(feature)?, factors[feature]) = (centre, factor(spread));
    }
    Some(VectorBasis::new(centres, factors))
}

/// The basis that does to the user's values what rescaling these `columns` and then `basis` do.
pub(crate) fn in_users_units(basis: &VectorBasis, columns: &[Column]) -> VectorBasis {
    let joined = (0..).zip(basis.dimensions()).map(|(feature, (centre, factor))| {
        let column = Column::of(columns, feature);
        (column.centre + centre / column.factor, column.factor * factor)
    });
    let (centres, factors) = joined.unzip();
    VectorBasis::new(centres, factors)
}

impl DataStats {
    /// Whether the default recipe trains the numbered features as one vector, which has its own whitening.
    pub fn is_trained_as_a_vector(&self) -> bool {
        basis(self).is_some()
    }
}
