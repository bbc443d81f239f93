//! What the recipe needs to know of the rows' weights.

use super::class_rule::rows_per_class;
use crate::{DataStats, Shape};

/// See [`RowWeights::damping`]. Both were fitted to the runs in `journal/row-weights.md`.
const DAMPING_PER_VARIANCE: f64 = 10.0;
const CURVATURE_OF_A_ROW: f64 = 0.025;

/// Statistics of the rows' weights. A row's weight is its sample weight times its class's weight.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RowWeights {
    /// The mean weight. The default `C` is divided by it, so the units of the weights do not
    /// matter.
    pub mean: f64,
    /// The variance of the weights between classes, divided by the square of their mean.
    relative_variance: f64,
}

impl RowWeights {
    /// Computes the statistics from `totals`, which has the sum of the weights of each class's
    /// rows.
    pub fn new(stats: &DataStats, totals: &[f64]) -> Self {
        let all_rows = stats.shape.rows as f64;
        let mean = totals.iter().sum::<f64>() / all_rows;
        let squares = totals.iter().zip(&stats.classes).map(|(total, class)| {
            let rows = class.rows.max(1) as f64;
            let deviation = total / rows / mean - 1.0;
            rows * deviation * deviation
        });
        Self { mean, relative_variance: squares.sum::<f64>() / all_rows }
    }

    /// Chooses [`super::Recipe::damping`], for a job whose first step times its number of epochs is
    /// `total_step`.
    ///
    /// A heavy row needs a small step: at a large one it is learnt at once, whatever its weight,
    /// and undoes what the other rows have taught. So uneven weights get a smaller step, which also
    /// falls faster. It may be only as small as the objective's curvature allows, or the weights of
    /// rare features would stop short of their optimum.
    pub(super) fn damping(self, shape: Shape, norm: f64, c: f64, total_step: f64) -> f64 {
        let rows_per_weight = rows_per_class(shape) / f64::from(shape.features.max(1));
        let curvature = 1.0 / (c * self.mean) + CURVATURE_OF_A_ROW * norm * rows_per_weight;
        (1.0 + (DAMPING_PER_VARIANCE * self.relative_variance).min(total_step * curvature)).sqrt()
    }
}
