//! The recipe, which is every number that controls how a job learns. It is worked out from the
//! job's options and its data. The *exact* recipe minimises scikit-learn's objective, and the
//! default recipe adds changes for accuracy and for speed.
//!
//! `journal/recipe.md` has the measurements behind the defaults. The constants here are for rows of
//! length 1. They are rescaled by a typical row's `‖x‖²`, so the units of the features do not
//! matter.

use std::cmp::Ordering;

use rotamax_kernel::{Calibration, HeldOutRows, ScreenRule, UpdateRule, exp, ln};
use serde::{Deserialize, Serialize};

use crate::{
    Config, DataStats, Layout, ParentBlock, Shape,
    brevity::{Brevity, USUAL_EPOCHS},
    columns::{LEAST_TYPICAL_VALUE, UnitOptions, Units},
    layout::is_dense,
};

/// The default `C` and first step of the exact recipe.
const EXACT_C: f64 = 30.0;
const EXACT_STEP: f64 = 4.0;

/// The default `C` of the default recipe.
const DEFAULT_C: f64 = 60.0;

/// A short job's step is at most this many times the usual one.
const MOST_SPEEDUP: f64 = 4.0;
const LARGEST_STEP: f64 = 16.0;

/// A warm start's new classes take this many times a cold start's step, because they must overtake
/// classes that hardly give way.
const NEW_CLASS_SPEEDUP: f64 = 2.0;

/// With fewer features than this, the margin is smaller, by up to a half.
const FEATURES_FOR_FULL_MARGIN: f64 = 30_000.0;

/// A row with up to this many non-zeros counts as one whole row, and a longer one as less. See
/// [`worth_of_a_row`].
const SHORT_ROW: f64 = 24.0;

/// No row of weight 1 moves its own scores more than this many times as far as a typical row does
/// at first, so that a few huge rows cannot wreck a model.
const STEP_CAP: f64 = 2.0;

/// Long rows need no smaller step unless their `‖x‖²` is over this many times the typical one.
const HARMLESS_RATIO: f64 = 4.0;

/// The most that [`long_row_fall`] may divide the first step and the last by, for each update of a
/// weight. `journal/recipe-5.md` has the measurements.
const FALL_PER_UPDATE: [f64; 2] = [0.01, 10.0];

/// In dense data, at most this share of [`long_row_fall`]'s logarithm comes at the start, because short
/// rows teach large weights only at a large step.
/// The cap on a row's step then starts this many times lower.
/// `journal/long-rows.md` has the measurements.
const FIRST_SHARE_OF_FALL: f64 = 0.7;
const FIRST_FALL_OF_CAP: f64 = 2.0;

/// See [`RowWeights::damping`]. Both were fitted to the runs in `journal/row-weights.md`.
const DAMPING_PER_VARIANCE: f64 = 10.0;
const CURVATURE_OF_A_ROW: f64 = 0.025;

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

/// A weight of zero stays zero unless a row changes it by this much.
const LEAST_FIRST_CHANGE: f64 = 0.06;

/// If a class or a feature has at most 2 to this power rows, no random draw can keep the feature
/// out of the class's block.
const ALWAYS_ADMITTED_LOG_ROWS: usize = 6;

/// The strength of [`crate::shrinkage`], as a multiple of the step.
const COMMON_FEATURE_PENALTY: f64 = 0.075;

/// The calibration that was best on average over many small data sets. All but tiny data sets fit
/// their own.
const USUAL_TEMPERATURE: f32 = 1.3;
const USUAL_ODDS_COMPRESSION: f64 = 0.45;

/// The fewest, the wanted and the most rows to hold out. See [`HoldOut::new`].
const FEWEST_HELD_OUT_ROWS: u64 = 32;
const WANTED_HELD_OUT_ROWS: u64 = 2048;
const MOST_HELD_OUT_ROWS: u64 = 8192;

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
        weights: RowWeights,
        parent: Option<&ParentBlock>,
    ) -> Self {
        let shape = stats.shape;
        let (muted, norms) = match &stats.muted {
            Some(it) if config.c.is_none() => (&it.ratios[..], (it.typical_norm, it.long_norm)),
            _ => (&[][..], (stats.typical_norm, stats.long_norm)),
        };
        let norm = if norms.0 > 0.0 { norms.0 } else { 1.0 };
        let norm = norm.max(LEAST_TYPICAL_VALUE * LEAST_TYPICAL_VALUE);
        let default_c = if config.exact { EXACT_C } else { DEFAULT_C };
        let c = config.c.unwrap_or(default_c / norm / weights.mean).clamp(1e-100, 1e100);
        let step_for =
            |is_warm| config.step.unwrap_or_else(|| default_step(config, stats, layout, is_warm));
        let step = step_for(parent.is_some());
        let steps = ((step / norm).max(f64::MIN_POSITIVE), MAX_LAP_DECAY * c * weights.mean);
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
        let nonzeros = (shape.nonzeros as f64 / shape.rows as f64).max(1.0);
        // The most that one row can change the weight of one of its typical features.
        let largest_change = first_step * (norm / nonzeros).sqrt();

        // Start from the exact recipe. A longer job ends closer to the optimum, so it needs finer
        // weights.
        let mut recipe = Self {
            c,
            first_step,
            new_class_step_factor: if config.exact || config.step.is_some() || parent.is_none() {
                1.0
            } else {
                ((NEW_CLASS_SPEEDUP * step_for(false)).min(1.5 * LARGEST_STEP) / step) as f32
            },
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

    /// See [`rotamax_kernel::Tile::unseen_row_factor`]. Such a row gets half of a new class's step.
    pub fn unseen_row_factor(&self) -> f32 {
        if self.screen.is_some() { 0.5 * self.new_class_step_factor } else { 1.0 }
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
        // The parent may have learnt from any of the rows, so a warm start cannot hold some out.
        let usual = Calibration {
            // A job of one epoch has had no time to become overconfident.
            temperature: if config.epochs_for(shape) == 1 { 1.0 } else { USUAL_TEMPERATURE },
            odds_compression: (USUAL_ODDS_COMPRESSION * competition(shape)) as f32,
        };
        self.calibration = parent.map_or(usual, |block| block.calibration);
        if parent.is_none() {
            self.hold_out = HoldOut::new(shape.rows, config.epochs_for(shape));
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
        let certain_mass = CERTAIN_MASS * (1.0 + extra_screening);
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
        self.update.sample_other_rows_below *= 2.0;
        self.update.sample_own_rows_below *= 2.0;
        // A short job has little time to learn again what this penalty takes.
        let length = f64::from(config.epochs_for(layout.shape)) / USUAL_EPOCHS;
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
        self.drop_below = (DROP_BELOW * scale).min(2.0 * largest_change);
        self.update.least_first_change =
            ((LEAST_FIRST_CHANGE * scale).min(largest_change / 4.0) / self.units.scale) as f32;
        let steps = self.frequency_steps.iter().skip(ALWAYS_ADMITTED_LOG_ROWS + 1);
        self.update.admission_steps.iter_mut().zip(steps).for_each(|(to, &from)| *to = from);
    }
}

/// Which rows are held out of training to fit the calibration, and for how long.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct HoldOut {
    /// The share of the rows that are held out.
    pub share: f64,
    /// The rows are held out of this many epochs, from the first. The last of those gives the
    /// calibration.
    pub epochs: u32,
    /// A factor on the held-out rows' weights, which makes up for the epochs that they miss.
    pub weight: f32,
}

impl HoldOut {
    const NONE: Self = Self { share: 0.0, epochs: 0, weight: 1.0 };

    /// Holds out up to one row in 64 until the last epoch. In small data, up to one row in
    /// 8 is held out of the first half of the job and counts double in the second, which costs no
    /// accuracy.
    fn new(rows: u64, epochs: u32) -> Self {
        let (count, held_epochs, weight) = if rows / 192 < WANTED_HELD_OUT_ROWS && epochs >= 6 {
            ((rows / 8).min(WANTED_HELD_OUT_ROWS), epochs / 2, 2.0)
        } else {
            let wanted = (rows / 128).clamp(WANTED_HELD_OUT_ROWS, MOST_HELD_OUT_ROWS);
            ((rows / 64).min(wanted), epochs - 1, 1.0)
        };
        if count < FEWEST_HELD_OUT_ROWS || held_epochs < 2 {
            return Self::NONE;
        }
        Self { share: count as f64 / rows as f64, epochs: held_epochs, weight }
    }

    pub fn in_epoch(self, epoch: u32) -> HeldOutRows {
        match epoch.cmp(&self.epochs) {
            Ordering::Less => HeldOutRows::Scored,
            Ordering::Equal => HeldOutRows::Measured,
            Ordering::Greater => HeldOutRows::Trained,
        }
    }
}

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

    /// Chooses [`Recipe::damping`], for a job whose first step times its number of epochs is
    /// `total_step`.
    ///
    /// A heavy row needs a small step: at a large one it is learnt at once, whatever its weight,
    /// and undoes what the other rows have taught. So uneven weights get a smaller step, which also
    /// falls faster. It may be only as small as the objective's curvature allows, or the weights of
    /// rare features would stop short of their optimum.
    fn damping(self, shape: Shape, norm: f64, c: f64, total_step: f64) -> f64 {
        let rows_per_weight = rows_per_class(shape) / f64::from(shape.features.max(1));
        let curvature = 1.0 / (c * self.mean) + CURVATURE_OF_A_ROW * norm * rows_per_weight;
        (1.0 + (DAMPING_PER_VARIANCE * self.relative_variance).min(total_step * curvature)).sqrt()
    }
}

/// The settings that follow from the size of one class.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ClassRule {
    /// The amount that training subtracts from the class's score when it is the true class.
    pub margin: f32,
    /// The least probability with which a row of the class adds a new feature to its block.
    pub admission: f32,
    /// Whether the class has enough rows to spare one for fitting the calibration.
    pub may_hold_out: bool,
}

impl ClassRule {
    /// Chooses the settings for a class that has `rows` rows.
    pub fn new(config: &Config, stats: &DataStats, rows: u64) -> Self {
        if config.exact {
            return Self { margin: 0.0, admission: 1.0, may_hold_out: false };
        }
        let worth = rows as f64 * worth_of_a_row(stats);
        // This is about 10 for a class worth 3 rows, 7 for 32 rows, 3 for 1,000 rows and 1 for
        // 100,000.
        let by_size = (7.0 + abundance(stats)) * exp(-0.25 * ln((worth + 8.0) / 40.0));
        // A margin keeps a model learning once it has memorised its rows. With few classes to beat,
        // or too few features to memorise with, a large margin only makes it overconfident.
        let capacity = (ln(stats.shape.features.into()) / ln(FEATURES_FOR_FULL_MARGIN)).max(0.5);
        let margin = by_size * competition(stats.shape).min(capacity);
        let admission = (1 << ALWAYS_ADMITTED_LOG_ROWS) as f32 / rows.max(1) as f32;
        Self { margin: margin as f32, admission, may_hold_out: rows >= 3 }
    }

    /// The class's number of rows. Only the default recipe records it.
    pub fn rows(&self) -> f32 {
        (1 << ALWAYS_ADMITTED_LOG_ROWS) as f32 / self.admission
    }
}

/// Measures how many classes compete for each row. It rises from 0.12 with two classes to 1 with
/// 300.
fn competition(shape: Shape) -> f64 {
    (ln(shape.classes.into()) / ln(300.0)).min(1.0)
}

fn rows_per_class(shape: Shape) -> f64 {
    shape.rows as f64 / f64::from(shape.classes)
}

/// The fraction of a row that each row counts as, in the rules that depend on how many rows a class
/// has.
///
/// Those rules were tuned on short rows. A long sparse row spreads its evidence over many features,
/// and most of those have not been met in its class before. So its class needs more rows before
/// they can be told from chance. Dense rows all have the same features.
fn worth_of_a_row(stats: &DataStats) -> f64 {
    if is_dense(stats.shape) { 1.0 } else { SHORT_ROW / stats.row_length.max(SHORT_ROW) }
}

/// Measures how plentiful the data is. It rises from 0 at 32 rows a class to 1 at 256, and is 0 for
/// tiny data sets.
fn abundance(stats: &DataStats) -> f64 {
    let worth = rows_per_class(stats.shape) * worth_of_a_row(stats);
    if stats.shape.rows < 4096 { 0.0 } else { (ln(worth / 32.0) / ln(8.0)).clamp(0.0, 1.0) }
}

/// Chooses [`Recipe::long_row_fall`].
///
/// A row's step is at most `step_cap / ‖x‖²`. While that holds a long row back, it counts for less
/// than a short one, as if it had a small sample weight. So the step must fall to the one that suits
/// them. But it may fall only as far as the number of updates of each weight allows, or the weights
/// of rare features would stop short. With few updates, the model fits the long rows anyway.
///
/// With very many, the step starts low too. A large one would make the long rows' scores far too
/// large, and they can shrink only a little in an epoch, because the normalizers are an epoch old. Long
/// dense rows update every weight, so their updates are counted by the mean `‖x‖²`.
fn long_row_fall(
    stats: &DataStats,
    (typical_norm, long_norm): (f64, f64),
    epochs: u32,
    first_step: f64,
    step: f64,
) -> [f64; 2] {
    let ratio = first_step * long_norm / step;
    let needed = ratio.min((ratio / HARMLESS_RATIO) * (ratio / HARMLESS_RATIO));
    let rows_per_weight = rows_per_class(stats.shape) / f64::from(stats.shape.features.max(1));
    let updates = first_step * typical_norm * f64::from(epochs) * rows_per_weight;
    let [first, last] = FALL_PER_UPDATE.map(|it| ln(needed.min(it * updates)).max(0.0));
    if !is_dense(stats.shape) {
        return [first, last];
    }
    let first = ln(FALL_PER_UPDATE[0] * updates * stats.mean_norm_ratio.max(1.0));
    let first = first.min(FIRST_SHARE_OF_FALL * ln(needed)).max(0.0);
    [first, last.max(first)]
}

/// Chooses the first step size. A job that sees each class only a few times takes larger steps, and so
/// does a short job, unless it `is_warm`.
fn default_step(config: &Config, stats: &DataStats, layout: &Layout, is_warm: bool) -> f64 {
    let (rows_per_class, epochs) =
        (rows_per_class(layout.shape), f64::from(config.epochs_for(layout.shape)));
    if config.exact {
        let speedup = (5.0 / epochs).min((500.0 / rows_per_class).sqrt()).clamp(1.0, MOST_SPEEDUP);
        return EXACT_STEP * if is_warm { 1.0 } else { speedup };
    }
    let least = if layout.screened { 2.0 } else { 3.0 };
    let usual = (2.7 * (32.0 / (rows_per_class * worth_of_a_row(stats))).sqrt()).clamp(least, 8.0);
    // Large classes have had enough updates after a few epochs, so a short job raises their step
    // less. That does not hold for the weights of features that are in only a few rows.
    let mut need = 1700.0 / rows_per_class;
    let mut speedup = USUAL_EPOCHS / epochs;
    if layout.screened {
        let rarity = 200.0 * f64::from(stats.shape.features) / stats.shape.nonzeros.max(1) as f64;
        need = need.max(rarity);
        // Most rare features are in rows of large classes, whose steps `Brevity::step_factor` lowers.
        speedup = speedup.max((1.3 * speedup - 0.3).min(rarity.sqrt()));
    }
    let cold = (usual * speedup.min(need.sqrt().clamp(1.0, MOST_SPEEDUP))).min(LARGEST_STEP);
    if is_warm { cold.min(usual) } else { cold }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first step and the margin for 1,000 classes of this many rows each.
    fn step_and_margin(class_rows: u64, row_length: u64, features: u32) -> (f64, f32) {
        let rows = 1000 * class_rows;
        let stats = DataStats {
            shape: Shape::new(rows, rows * row_length, features, 1000),
            typical_norm: 1.0,
            long_norm: 1.0,
            mean_norm_ratio: 1.0,
            seen_spreads: Vec::new(),
            vectors: Vec::new(),
            row_length: row_length as f64,
            has_bins: false,
            classes: Vec::new(),
            columns: Vec::new(),
            muted: None,
            limits: Vec::new(),
            unclamped_ratios: Vec::new(),
            summaries: Vec::new(),
            frequency_steps: Vec::new(),
        };
        let config = Config::default();
        let step = default_step(&config, &stats, &Layout::estimate(&config, stats.shape), false);
        (step, ClassRule::new(&config, &stats, class_rows).margin)
    }

    #[test]
    fn a_large_share_of_the_rows_is_held_out_of_only_half_the_job() {
        for rows in [10, 300, 5000, 131_000, 132_000, 1 << 20, 1 << 30] {
            for epochs in 1..=20 {
                let HoldOut { share, epochs: held, .. } = HoldOut::new(rows, epochs);
                assert!(held < epochs && share <= 1.0 / 8.0, "{rows} rows, {epochs} epochs");
                assert!(share <= 1.0 / 64.0 || held <= epochs / 2, "{rows} rows, {epochs} epochs");
            }
            let count = HoldOut::new(rows, 10).share * rows as f64;
            assert!(rows < 300 || count.round() as u64 >= (rows / 8).min(2048), "{rows} rows");
        }
    }

    #[test]
    fn long_sparse_rows_count_as_fewer_short_ones() {
        assert_eq!(step_and_margin(80, 96, 100_000), step_and_margin(20, 12, 100_000));
        assert_ne!(step_and_margin(80, 96, 100_000), step_and_margin(80, 12, 100_000));
        assert_eq!(step_and_margin(80, 96, 96), step_and_margin(80, 24, 96));
    }
}
