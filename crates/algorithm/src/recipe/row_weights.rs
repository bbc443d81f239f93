//! What the recipe needs to know of the rows' weights.

use super::class_rule::rows_per_class;
use crate::{Config, DataStats, Shape};

/// See [`RowWeights::damping`]. Both were fitted to the runs in `journal/row-weights.md`.
const DAMPING_PER_VARIANCE: f64 = 10.0;
const CURVATURE_OF_A_ROW: f64 = 0.025;

/// See [`RowWeights::unit_for`]. `journal/bugs/heavy-row-starves-the-others.md` has the measurements.
const STEPS_TO_SPARE_PER_ROW: [f64; 2] = [5.0, 0.2];

/// Statistics of the rows' weights. A row's weight is its sample weight times its class's weight.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RowWeights {
    /// The mean weight.
    pub mean: f64,
    /// The weight that is learnt as one copy of a row. The default `C` is divided by it, so the units
    /// of the weights do not matter. Unlike the mean, it is not raised by some heavy rows, which would
    /// leave all the others too small a step.
    pub unit: f64,
    /// The weight of the light rows, and the mean without the excess of the heavy ones.
    light_and_usual: [f64; 2],
    /// The variance of the weights between classes, divided by the square of their mean.
    relative_variance: f64,
}

impl RowWeights {
    /// Computes the statistics from each class's factor on its sample weights, and its total weight.
    pub fn new(config: &Config, stats: &DataStats, (factors, totals): (&[f64], &[f64])) -> Self {
        let all_rows = stats.shape.rows as f64;
        let mean = totals.iter().sum::<f64>() / all_rows;
        let squares = totals.iter().zip(&stats.classes).map(|(total, class)| {
            let rows = class.rows.max(1) as f64;
            let deviation = total / rows / mean - 1.0;
            rows * deviation * deviation
        });
        let light_and_usual = light_and_usual(stats, factors)
            .map(|it| if config.exact { mean } else { it.min(mean) });
        let relative_variance = squares.sum::<f64>() / all_rows;
        let weights = Self { mean, light_and_usual, unit: mean, relative_variance };
        Self {
            unit: weights.unit_for(rows_per_class(stats.shape), stats.shape.features),
            ..weights
        }
    }

    /// The [`Self::unit`] for a model of this many `features`. Heavy rows make it noisy, so the more rows
    /// each of its weights learns from, the less of a step the light ones get. A few heavy rows or labels
    /// add little noise, so those take far more rows to have that effect.
    pub fn unit_for(self, rows_per_class: f64, features: u32) -> f64 {
        let rows_per_weight = rows_per_class / f64::from(features.max(1));
        let [light, usual] = self.light_and_usual;
        let [to_usual, to_mean] = STEPS_TO_SPARE_PER_ROW.map(|it| (it * rows_per_weight).max(1.0));
        ((light * to_usual).min(usual) * to_mean).min(self.mean)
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

/// The light and the usual sample weight, times the unit of the classes' `factors`. A label that the options
/// do not name has a factor of 1, so that is their unit unless all are larger.
fn light_and_usual(stats: &DataStats, factors: &[f64]) -> [f64; 2] {
    let mean = stats.classes.iter().map(|it| it.weight).sum::<f64>() / stats.shape.rows as f64;
    let lightest = factors.iter().copied().filter(|&it| it > 0.0).fold(f64::MAX, f64::min);
    let of_samples = [stats.copies.light_weight, stats.copies.usual_weight];
    of_samples.map(|it| lightest.max(1.0) * if it > 0.0 { it.into() } else { mean })
}
