//! What the recipe needs to know of the rows' weights.

use rotamax_kernel::{exp, ln};

use super::class_rule::rows_per_class;
use crate::{Config, DataStats, Shape};

/// See [`RowWeights::damping`]. Both were fitted to the runs in `journal/row-weights.md`.
const DAMPING_PER_VARIANCE: f64 = 10.0;
const CURVATURE_OF_A_ROW: f64 = 0.025;

/// For each row that one of the model's weights learns from, the typical rows' step may be divided by
/// this. `journal/bugs/heavy-row-starves-the-others.md` has the measurements.
const STEPS_TO_SPARE_PER_ROW: f64 = 0.2;

/// A model with up to this many rows for each weight can fit them all, so heavy classes add little noise to it.
const ROWS_THAT_A_WEIGHT_FITS: f64 = 0.2;

/// This share of the rows may be lighter than what counts as the light weight.
const LIGHT_SHARE: f64 = 0.1;

/// Heavy rows can teach a model by themselves if their share of the rows is the first of these, or the second
/// divided by the root of the rows that each of its weights learns from.
/// `journal/bugs/light-rows-spoil-the-others.md` has the measurements for this and the next.
const SUFFICIENT_SHARES: [f64; 2] = [1.0 / 3.0, 0.1];

/// Rows that are this much lighter than the next heavier ones count as switched off, and so do not decide the lift.
const SWITCHED_OFF: f64 = 1.0 / 4096.0;

/// Statistics of the rows' weights. A row's weight is its sample weight times its class's weight.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RowWeights {
    /// The mean weight.
    pub mean: f64,
    /// The weight that is learnt as one copy of a row. The default `C` is divided by it, so the units
    /// of the weights do not matter. Unlike the mean, it is not raised by some heavy rows, which would
    /// leave all the others too small a step, nor lowered by nearly weightless ones.
    pub unit: f64,
    /// The logarithm of the first [`crate::Schedule::lift_of_light_rows`], which makes a light row one copy.
    pub log_lift: f64,
    /// The unit of the classes' factors, or `None` if the recipe is exact, and goes by the mean.
    unit_of_factors: Option<f64>,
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
        // A label that the options do not name has a factor of 1, so that is their unit unless all are larger.
        let lightest = factors.iter().copied().filter(|&it| it > 0.0).fold(f64::MAX, f64::min);
        let unit_of_factors = (!config.exact).then_some(lightest.max(1.0));
        let relative_variance = squares.sum::<f64>() / all_rows;
        let rows_per_weight = rows_per_class(stats.shape) / f64::from(stats.shape.features.max(1));
        let lifted = light_and_one_copy(stats, rows_per_weight).filter(|_| !config.exact);
        let log_lift = lifted.map_or(0.0, |[light, one_copy]| ln((one_copy / light).min(1e30)));
        let weights = Self { mean, unit_of_factors, unit: mean, log_lift, relative_variance };
        Self {
            unit: weights.unit_for(stats, rows_per_class(stats.shape), stats.shape.features),
            ..weights
        }
    }

    /// The [`Self::unit`] for a model of this many `features`. Heavy rows make it noisy, so the more rows
    /// each of its weights learns from, the less of a step the light ones get. A few heavy rows or labels
    /// add little noise, so those take far more rows to have that effect.
    pub fn unit_for(self, stats: &DataStats, rows_per_class: f64, features: u32) -> f64 {
        let Some(unit_of_factors) = self.unit_of_factors else { return self.mean };
        let rows_per_weight = rows_per_class / f64::from(features.max(1));
        let Some([_, one_copy]) = light_and_one_copy(stats, rows_per_weight) else {
            return self.mean;
        };
        let to_mean = (STEPS_TO_SPARE_PER_ROW * rows_per_weight).max(1.0);
        // Light rows lower the mean, which must not give the others a larger step.
        let most = self.mean * (one_copy / stats.mean_sample_weight()).max(1.0);
        (unit_of_factors * one_copy * to_mean).min(most)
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

/// The share of the variance of the sample weights that the classes explain, beyond chance.
fn share_by_class(stats: &DataStats) -> f64 {
    let classes = || stats.classes.iter().filter(|class| class.weight > 0.0);
    let rows: f64 = classes().map(|class| class.rows as f64).sum();
    let total: f64 = classes().map(|class| class.weight).sum();
    let squares: f64 = classes().map(|it| it.weight * it.weight / it.rows as f64).sum();
    let between = squares * rows / (total * total) - 1.0;
    let share = between / stats.sample_weights().relative_variance().max(1e-9);
    let by_chance = (classes().count() as f64 - 1.0) / rows;
    ((share - by_chance) / (1.0 - by_chance)).clamp(0.0, 1.0)
}

/// The sample weight of the lightest rows that must be learnt, and the one that counts as one copy.
///
/// That is the weight of the rows which teach the most. But heavy classes would undo what light ones have
/// learnt while they were lifted. So as far as the weights go by class, it is the light weight.
fn light_and_one_copy(stats: &DataStats, rows_per_weight: f64) -> Option<[f64; 2]> {
    let of_rows = stats.sample_weights();
    let [always, by_rows] = SUFFICIENT_SHARES;
    let typical = of_rows.typical(always.min(by_rows / rows_per_weight.sqrt()))?;
    let light =
        of_rows.quantile(LIGHT_SHARE, of_rows.above_gap(typical, SWITCHED_OFF))?.min(typical);
    let towards_light =
        share_by_class(stats) * (ROWS_THAT_A_WEIGHT_FITS / rows_per_weight).min(1.0);
    Some([light, typical * exp(towards_light * ln(light / typical))])
}
