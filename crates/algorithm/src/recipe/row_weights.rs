//! What the recipe needs to know of the rows' weights.

use rotamax_kernel::{exp, ln};

use super::class_rule::rows_per_class;
use crate::{ClassStats, Config, DataStats, Shape, weight_histogram::to_power};

/// See [`RowWeights::damping`]. Both were fitted to the runs in `journal/row-weights.md`.
const DAMPING_PER_VARIANCE: f64 = 10.0;
const CURVATURE_OF_A_ROW: f64 = 0.025;

/// For each row that one of the model's weights learns from, the typical rows' step may be divided by
/// this. `journal/bugs/heavy-row-starves-the-others.md` has the measurements.
const STEPS_TO_SPARE_PER_ROW: f64 = 0.2;

/// Classes whose rows are this much lighter than typical ones count as switched off.
const SWITCHED_OFF: f64 = 1.0 / 4096.0;

/// Statistics of the rows' weights. A row's weight is its sample weight to the [`Config::weight_power`], times
/// its class's weight. They are rescaled so that the power leaves their sum, and so the meaning of `C`, as it is.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RowWeights {
    /// The mean weight.
    pub mean: f64,
    /// The weight that is learnt as one copy of a row. The default `C` is divided by it, so the units
    /// of the weights do not matter. Unlike the mean, it is not raised by some heavy rows, which would
    /// leave all the others too small a step, nor lowered by nearly weightless ones.
    pub unit: f64,
    /// The factor that rescales the sample weights after the power.
    rescaling: f64,
    /// The sample weight that is learnt as one copy, unless none is positive.
    one_copy: Option<f64>,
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
        let power = config.weight_power.unwrap_or(1.0);
        let (given, of_classes) = (stats.sample_weights(), class_totals(config, stats));
        let of_rows = given.to_power(power);
        let rescaling = given.sum(|it| it) / of_rows.sum(|it| it);
        let by_class = share_by_class(stats, &of_classes, of_rows.relative_variance());
        // No heavier row can teach a light class. So as far as the weights go by class, its rows are one copy.
        let one_copy = of_rows.typical().map(|it| it * rescaling).map(|typical| {
            // A class's rows include those of weight zero.
            let with_weight = (of_rows.sum(|_| 1.0) / all_rows).min(1.0);
            let means = of_classes.iter().zip(&stats.classes);
            let means = means.map(|(sum, class)| sum / class.rows as f64 / with_weight);
            let light = means.filter(|&it| it >= SWITCHED_OFF * typical).fold(typical, f64::min);
            let light = light.max(of_rows.lightest() * rescaling);
            typical * exp(by_class * ln(light / typical))
        });
        let weights =
            Self { mean, unit: mean, rescaling, one_copy, unit_of_factors, relative_variance };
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
        let Some(one_copy) = self.one_copy else { return self.mean };
        let to_mean = (STEPS_TO_SPARE_PER_ROW * rows_per_weight).max(1.0);
        // Light rows lower the mean, which must not give the others a larger step.
        let most = self.mean * (one_copy / stats.mean_sample_weight()).max(1.0);
        (unit_of_factors * one_copy * to_mean).min(most)
    }

    /// How many copies a row is learnt as, if its class has this `factor` and its sample weight is 1.
    pub fn copies(self, factor: f64) -> f64 {
        factor * self.rescaling / self.unit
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

/// The sum of each class's sample weights after the power, as far as their means show it.
pub(crate) fn class_totals(config: &Config, stats: &DataStats) -> Vec<f64> {
    let given = stats.classes.iter().map(|class| class.weight);
    let Some(power) = config.weight_power.filter(|&it| it < 1.0) else { return given.collect() };
    let of_class = |it: &ClassStats| it.rows as f64 * to_power(it.weight / it.rows as f64, power);
    let rescaling = given.sum::<f64>() / stats.classes.iter().map(of_class).sum::<f64>();
    stats.classes.iter().map(|class| of_class(class) * rescaling).collect()
}

/// The share of the sample weights' `relative_variance` that the classes' `totals` explain, beyond chance.
fn share_by_class(stats: &DataStats, totals: &[f64], relative_variance: f64) -> f64 {
    let classes = stats.classes.iter().map(|class| class.rows as f64).zip(totals);
    let classes = classes.filter(|&(_, &total)| total > 0.0);
    let rows: f64 = classes.clone().map(|(rows, _)| rows).sum();
    let total: f64 = totals.iter().sum();
    let squares: f64 = classes.clone().map(|(rows, total)| total * total / rows).sum();
    let share = (squares * rows / (total * total) - 1.0) / relative_variance.max(1e-9);
    let by_chance = (classes.count() as f64 - 1.0) / rows;
    ((share - by_chance) / (1.0 - by_chance)).clamp(0.0, 1.0)
}
