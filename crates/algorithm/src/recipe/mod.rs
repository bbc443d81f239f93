//! The recipe, which is every number that controls how a job learns. It is worked out from the
//! job's options and its data. The *exact* recipe minimises scikit-learn's objective, and the
//! default recipe adds changes for accuracy and for speed.
//!
//! `journal/recipe.md` has the measurements behind the defaults. The constants here are for rows of
//! length 1. They are rescaled by a typical row's `‖x‖²`, so the units of the features do not
//! matter.

mod class_rule;
mod row_weights;
mod step;

use rotamax_kernel::{Calibration, ScreenRule, UpdateRule, exp, ln};
use serde::{Deserialize, Serialize};

use self::{
    class_rule::{ALWAYS_ADMITTED_LOG_ROWS, abundance, competition, rows_per_class},
    step::long_row_fall,
};
pub(crate) use self::{
    class_rule::{ClassRule, FEWEST_ROWS_TO_SPARE_ONE},
    row_weights::{RowWeights, class_totals},
    step::{Steps, WarmSteps, copies_in_a_part},
};
use crate::{
    Config, DataStats, Layout, ParentBlock, Shape,
    brevity::{Brevity, USUAL_EPOCHS},
    columns::{LEAST_TYPICAL_VALUE, UnitOptions, Units},
    hold_out::HoldOut,
    layout::is_dense,
};

/// The default `C` of the exact recipe.
const EXACT_C: f64 = 30.0;

/// The default `C` of the default recipe.
const DEFAULT_C: f64 = 60.0;

/// No row of weight 1 moves its own scores more than this many times as far as a typical row does
/// at first, so that a few huge rows cannot wreck a model.
const STEP_CAP: f64 = 2.0;

/// In dense data with long rows, the cap on a row's step starts this many times lower.
/// `journal/long-rows.md` has the measurements.
const FIRST_FALL_OF_CAP: f64 = 2.0;

/// The threshold `τ`. An update that is smaller than this is made only with some probability.
const SAMPLE_BELOW: f32 = 0.03;

/// The least [`ScreenRule::certain_mass`].
const CERTAIN_MASS: f32 = 0.1;

/// The penalty shrinks the weights by at most e to this power in a lap. A larger step would only
/// forget more of the data.
const MAX_LAP_DECAY: f64 = 8.0;

/// Weights are multiples of about this, or of less if a typical change is small.
const UNIT: f64 = 1.0 / 32.0;

/// Weights under this are dropped at the end of a lap.
const DROP_BELOW: f64 = 0.3;

/// A job with fewer class blocks than this drops weights only from as little as half that.
const FEW_CLASS_BLOCKS: f64 = 64.0;

/// A weight of zero stays zero unless a row changes it by this much.
const LEAST_FIRST_CHANGE: f64 = 0.06;

/// The strength of [`crate::shrinkage`], as a multiple of the step.
const COMMON_FEATURE_PENALTY: f64 = 0.075;

/// The calibration that was best on average over many small data sets. All but tiny data sets fit
/// their own.
const USUAL_TEMPERATURE: f32 = 1.3;
const USUAL_ODDS_COMPRESSION: f64 = 0.45;

/// The settings that follow from a job's options and data.
///
/// `update` and `screen` are in the units that tiles see, and the rest are in the user's. They differ
/// by [`Units::scale`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Recipe {
    /// The inverse strength of the L2 penalty, as in scikit-learn.
    pub c: f64,
    /// The step size at the start. It falls to zero over the job.
    pub first_step: f64,
    /// A factor on the step of a warm start's blocks of new classes. They start from nothing, so in
    /// a short job they need the larger step of a cold start. Their penalty does not grow with it.
    pub new_class_step_factor: f32,
    /// The step is divided by a number that rises from this to its square over the job. It is 1
    /// unless the recipe is exact and the classes have uneven weights.
    pub damping: f64,
    /// The step is also divided by a number that rises geometrically over the job. These are its
    /// first and its last logarithm, which are zero unless some rows are far longer than most.
    pub long_row_fall: [f64; 2],
    pub units: Units,
    pub update: UpdateRule,
    /// How rows are screened, or `None` if every row is scored.
    pub screen: Option<ScreenRule>,
    /// Hints come from this many features, the commonest. It is zero if every row is scored.
    pub hinted_features: u32,
    /// The share of a row's `R` that is kept from the epoch before.
    pub normalizer_memory: f32,
    /// The initial unit of a class block, of which its weights are multiples.
    pub unit: f64,
    /// Weights smaller than this are set to zero at the end of each lap.
    pub drop_below: f64,
    /// The strength of [`crate::shrinkage`], as a multiple of a lap's mean step.
    pub common_feature_penalty: f64,
    /// Features that are in at least this many rows are exempt from that penalty.
    pub exempt_feature_rows: u64,
    /// A copy of [`DataStats::frequency_steps`].
    pub frequency_steps: Vec<u32>,
    /// The calibration that the model has until, or unless, one is fitted.
    pub calibration: Calibration,
    pub hold_out: HoldOut,
}

impl Recipe {
    /// Works out a job's recipe. For a warm start, `parent` is any block of the parent model.
    pub fn new(
        config: &Config,
        stats: &DataStats,
        layout: &Layout,
        (weights, first_steps): (RowWeights, Steps),
        parent: Option<&ParentBlock>,
    ) -> Self {
        let shape = stats.shape;
        let (muted, norms) = match &stats.muted {
            Some(it) if config.c.is_none() => (&it.ratios[..], (it.typical_norm, it.long_norm)),
            _ => (&[][..], (stats.typical_norm, stats.long_norm)),
        };
        let (norm, added) = (typical_norm(config, stats), added_norm(config, stats));
        let of_outliers =
            if crate::matrix::is_allowed(config) { stats.whitening.share_of_outliers } else { 0.0 };
        let long_norm = (norms.1 * (1.0 - of_outliers)).max(norms.0.min(norms.1));
        let norms = (norms.0 + added, long_norm * (1.0 + added / (norm - added)));
        let (c, step) = (c_of(config, norm, weights), first_steps.first);
        let steps = ((step / norm).max(f64::MIN_POSITIVE), MAX_LAP_DECAY * c * weights.unit);
        let first_step = steps.0.min(steps.1);
        let options = UnitOptions {
            penalises_small_columns: config.exact || config.c.is_some(),
            is_warm_start: config.parent.is_some(),
            has_limits: config.has_limits(),
        };
        let units =
            Units::new(options, (&stats.columns, &stats.unclamped_ratios), muted, norm, steps);
        // The intercepts bear no penalty, so their step is given back with that of the columns.
        let (scale, boost) = (units.scale, units.largest_boost());
        let long_row_fall = long_row_fall(stats, norms, config.epochs_for(shape), first_step, step);
        // The intercepts count the same in a long row and in a short one, so they keep their first step.
        let intercept_share = if config.exact { 0.05 } else { 0.1 } * exp(long_row_fall[0]);
        let nonzeros =
            (shape.nonzeros as f64 / shape.rows as f64 / stats.share_not_blank()).max(1.0);
        // The most that one row can change the weight of one of its typical features.
        let largest_change = first_step * (norm / nonzeros).sqrt();

        // Start from the exact recipe. A longer job ends closer to the optimum, so it needs finer
        // weights.
        let mut recipe = Self {
            c,
            first_step,
            new_class_step_factor: (first_steps.of_new_classes / step) as f32,
            damping: if config.exact {
                weights.damping(shape, norm, c, first_step * f64::from(config.epochs_for(shape)))
            } else {
                1.0
            },
            long_row_fall,
            units,
            update: UpdateRule {
                intercept_share: (intercept_share * norm * (scale * boost) * (scale * boost))
                    .min(1e30) as f32,
                step_cap: (STEP_CAP * step) as f32,
                sample_other_rows_below: SAMPLE_BELOW,
                sample_own_rows_below: 0.0,
                least_first_change: 0.0,
                admission_steps: [0; 32],
                neighbour_share: 0.0,
                least_unit: 0.0,
            },
            screen: None,
            hinted_features: 0,
            normalizer_memory: 0.0,
            unit: largest_change / (8.0 * f64::from(config.epochs_for(shape).clamp(10, 64))),
            drop_below: 0.0,
            common_feature_penalty: 0.0,
            exempt_feature_rows: u64::MAX,
            frequency_steps: stats.frequency_steps.clone(),
            calibration: Calibration::NONE,
            hold_out: HoldOut::NONE,
        };
        if !config.exact {
            recipe.add_changes_for_accuracy(config, stats, norm, parent);
        }
        if layout.screened {
            recipe.add_changes_for_speed(config, layout, norm, largest_change);
        }
        if config.adds_rows() {
            // Only the rows at hand can make up for what a penalty takes.
            let share = layout.shape.rows as f64 / shape.rows as f64;
            recipe.common_feature_penalty *= share;
            recipe.update.intercept_share *= (share * share) as f32;
        }
        // A long row has large values, so smaller weights matter to it.
        let fineness = exp(-0.5 * long_row_fall[1]);
        recipe.drop_below *= fineness;
        recipe.update.least_first_change *= fineness as f32;
        recipe.unit *= fineness * boost;
        recipe.unit = recipe.unit.clamp(1e-25 * scale, 1e25 * scale);
        recipe.update.least_unit = 0.7 * recipe.unit / scale;
        recipe
    }

    /// Returns a tile's step and its rules, if the job's step is `step` and its cap has fallen
    /// by `fall_of_cap`. `is_new` says that the tile's class block was not inherited from a parent model.
    pub fn tile_rules(
        &self,
        (step, fall_of_cap): (f64, f32),
        is_new: bool,
    ) -> (f32, UpdateRule, Option<ScreenRule>) {
        let factor = if is_new { self.new_class_step_factor } else { 1.0 };
        let step_cap = self.update.step_cap * factor * fall_of_cap;
        let update = UpdateRule { step_cap, ..self.update };
        let screen = self.screen.map(|rule| ScreenRule {
            certain_mass_per_step: rule.certain_mass_per_step / factor,
            ..rule
        });
        (self.step_in_tiles(step) as f32 * factor, update, screen)
    }

    /// See [`rotamax_kernel::Tile::push_damping`]. A job that screens harder has noisier pushes.
    pub fn push_damping(&self, brevity: Brevity) -> f32 {
        let extra_screening =
            self.screen.map_or(0.0, |rule| rule.certain_mass / CERTAIN_MASS - 1.0);
        brevity.share() * (0.2 + 0.4 * extra_screening * extra_screening)
    }

    /// The factor on [`UpdateRule::step_cap`] when this share of the job is `left`.
    ///
    /// If the step starts low, the cap is the long rows' usual step. In dense data it must therefore be
    /// as small as the step of even rows, and fall to zero as that does. Sparse rows need the whole cap,
    /// because their rarer features learn slowly.
    pub fn fall_of_cap(&self, shape: Shape, left: f64) -> f32 {
        let log_fall = ln(FIRST_FALL_OF_CAP);
        let strength = (self.long_row_fall[0] / log_fall).min(1.0);
        if strength == 0.0 || !is_dense(shape) {
            return 1.0;
        }
        exp(strength * (ln(left) - left * log_fall)) as f32
    }

    /// Whether the default recipe is training on data that [has bins](DataStats::has_bins).
    pub fn has_bins(&self) -> bool {
        self.exempt_feature_rows < u64::MAX
    }

    /// Converts a step to the units that tiles see.
    fn step_in_tiles(&self, step: f64) -> f64 {
        step / (self.units.scale * self.units.scale)
    }

    /// Turns on updates that are shared between neighbours, the penalty on common features, and
    /// calibration. The margins are set by [`ClassRule`].
    fn add_changes_for_accuracy(
        &mut self,
        config: &Config,
        stats: &DataStats,
        norm: f64,
        parent: Option<&ParentBlock>,
    ) {
        let shape = stats.shape;
        self.update.neighbour_share = 0.1;
        self.update.sample_own_rows_below = SAMPLE_BELOW;
        // A user who gives `C` has chosen the penalty.
        if config.c.is_none() {
            self.common_feature_penalty = COMMON_FEATURE_PENALTY * abundance(stats) * norm;
        }
        // The bins of a number column are exempt from that penalty. A class's range of a number may
        // need large weights, and a bin is in too many rows to memorise any one of them. Most
        // columns have up to 32 bins, each of which is in a 16th of the rows or more.
        if stats.has_bins {
            self.exempt_feature_rows = shape.rows / 32;
        }
        let usual = Calibration {
            // A job of one epoch has had no time to become overconfident.
            temperature: if config.epochs_for(shape) == 1 { 1.0 } else { USUAL_TEMPERATURE },
            odds_compression: (USUAL_ODDS_COMPRESSION * competition(shape)) as f32,
        };
        // A parent with a temperature of exactly 1 had the exact recipe or one epoch, and fitted none.
        let inherited = parent.map(|block| block.calibration).filter(|it| it.temperature != 1.0);
        self.calibration = inherited.unwrap_or(usual);
        // The parent may have learnt any of the rows, so a warm start keeps its calibration. But added rows
        // are new to it, and if they are most of the data, that calibration no longer suits the model.
        if parent.is_none_or(|it| it.keeps_blend && it.had_few_rows) {
            self.hold_out =
                HoldOut::new((shape.rows, stats.distinct_rows()), config.epochs_for(shape));
            self.hold_out.epochs += u32::from(parent.is_some() && self.hold_out.epochs > 0);
        }
    }

    /// Turns on screening, and the rules that keep a class block small.
    fn add_changes_for_speed(
        &mut self,
        config: &Config,
        layout: &Layout,
        norm: f64,
        largest_change: f64,
    ) {
        let tiles = layout.shape.example_blocks as f32;
        // The noise of the draws matters only with many blocks. Large classes average it out, so a
        // job with many blocks and large classes scores fewer rows. It makes up for that by sharing
        // more of each update between neighbours.
        let many_blocks = (ln(f64::from(layout.class_blocks()) / 128.0) / ln(4.0)).clamp(0.0, 1.0);
        let large_classes = (ln(rows_per_class(layout.shape) / 32.0) / ln(8.0)).clamp(0.0, 1.0);
        let extra_screening = (many_blocks * large_classes) as f32;
        // A model of few classes is small anyway, so it keeps smaller weights. If its data is small too,
        // it also scores more rows.
        let length = f64::from(config.epochs_for(layout.shape)) / USUAL_EPOCHS;
        let model_size = f64::from(layout.class_blocks()) / FEW_CLASS_BLOCKS;
        let coarseness = model_size.clamp(0.5, 1.0);
        let size = if length < 1.0 { 1.0 } else { model_size };
        let certain_mass =
            CERTAIN_MASS * (1.0 + extra_screening) * (2.0 * size as f32).clamp(0.5, 1.0);
        self.update.neighbour_share *= 1.0 + 0.5 * extra_screening;
        self.screen = Some(ScreenRule {
            certain_mass,
            certain_mass_per_step: 4.0 * certain_mass
                / self.step_in_tiles(self.first_step).max(1e-30) as f32,
            least_probability: (0.5 / layout.class_blocks() as f32).min(0.01),
            memory: 1.0 - 1.0 / tiles,
            least_threshold: 0.4,
            hint_cost_share: 0.35,
            threshold_step: 1.0 + (2.0 / tiles).clamp(0.02, 0.1),
        });
        // The large step of a short cold start hides the noise of sampling more of the updates.
        let is_short = length <= 0.5 && config.parent.is_none();
        self.update.sample_other_rows_below *= if is_short { 4.0 } else { 2.0 };
        self.update.sample_own_rows_below *= if is_short { 3.0 } else { 2.0 };
        // A short job has little time to learn again what this penalty takes.
        self.common_feature_penalty *= length.min(1.0);
        // Its model also changes too much in an epoch for the old normalizers to be worth keeping.
        self.normalizer_memory = (0.3 * many_blocks * (length * length).min(1.0)) as f32;
        // Looking a feature up in every tile does not pay if nearly no example block has it.
        let least_rows = (layout.shape.example_blocks / 32).max(1);
        let common = self.frequency_steps.get(least_rows.ilog2() as usize).copied();
        self.hinted_features = common.unwrap_or(u32::MAX).min(layout.most_hinted_features());
        // A longer job takes smaller steps, so it has finer weights and keeps smaller ones.
        let scale = 1.0 / (length.max(1.0) * norm.sqrt());
        self.unit = (UNIT * scale).min(largest_change / 8.0);
        self.drop_below = (DROP_BELOW * coarseness * scale).min(2.0 * largest_change);
        self.update.least_first_change =
            ((LEAST_FIRST_CHANGE * scale).min(largest_change / 4.0) / self.units.scale) as f32;
        let steps = self.frequency_steps.iter().skip(ALWAYS_ADMITTED_LOG_ROWS + 1);
        self.update.admission_steps.iter_mut().zip(steps).for_each(|(to, &from)| *to = from);
    }
}

/// How much the job's whitening raises a typical row's `‖x‖²`.
fn added_norm(config: &Config, stats: &DataStats) -> f64 {
    if crate::matrix::is_allowed(config) { stats.whitening.added_norm } else { 0.0 }
}

/// The `‖x‖²` of a typical row, as the job sees it.
pub(crate) fn typical_norm(config: &Config, stats: &DataStats) -> f64 {
    let muted = stats.muted.as_ref().filter(|_| config.c.is_none());
    let norm = muted.map_or(stats.typical_norm, |it| it.typical_norm) + added_norm(config, stats);
    if norm > 0.0 { norm.max(LEAST_TYPICAL_VALUE * LEAST_TYPICAL_VALUE) } else { 1.0 }
}

/// The options' `C`, or else the default for rows with this typical `‖x‖²` and these weights.
pub(crate) fn c_of(config: &Config, norm: f64, weights: RowWeights) -> f64 {
    let default = if config.exact { EXACT_C } else { DEFAULT_C };
    config.c.unwrap_or(default / norm / weights.unit).clamp(1e-100, 1e100)
}
