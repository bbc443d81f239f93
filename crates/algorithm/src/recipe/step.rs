//! Chooses a job's first step size, and how much further it must fall for long rows.

use std::ops::Range;

use rotamax_kernel::ln;
use serde::{Deserialize, Serialize};

use super::class_rule::{copies, rows_per_class, worth_of_a_row};
use crate::{
    Config, DataStats, Layout, Novelty, brevity::USUAL_EPOCHS, layout::is_dense,
    novelty::CHANGED_CLASS,
};

/// The default first step of the exact recipe.
const EXACT_STEP: f64 = 4.0;

/// A short job's step is at most this many times the usual one.
const MOST_SPEEDUP: f64 = 4.0;
const LARGEST_STEP: f64 = 16.0;

/// A warm start's new classes take this many times a cold start's step, because they must overtake
/// classes that hardly give way.
const NEW_CLASS_SPEEDUP: f64 = 2.0;

/// The rare features of a row that a warm start's parent has not learnt get this many times what their step
/// lacks of a cold start's. They get it only once, because the row then no longer looks new.
const UNSEEN_ROW_SPEEDUP: f32 = 1.4;

/// The square of the step for added rows, in usual steps, times their epochs. `journal/added-rows.md` has the measurements.
const STEP_OF_ADDED_ROWS: f64 = 12.0;

/// Most weights of terms have had only a few rows, so even a few added rows take this share of that step.
const LEAST_SHARE_FOR_TERMS: f64 = 0.1;

/// In a table, that step times the epochs, and times all the rows so far for each weight, is at most this.
const MOST_STEPS_OF_A_WEIGHT: f64 = 0.75;

/// Long rows need no smaller step unless their `‖x‖²` is over this many times the typical one.
const HARMLESS_RATIO: f64 = 4.0;

/// The most that [`long_row_fall`] may divide the first step and the last by, for each update of a
/// weight. `journal/recipe-5.md` has the measurements.
const FALL_PER_UPDATE: [f64; 2] = [0.01, 10.0];

/// In dense data, at most this share of [`long_row_fall`]'s logarithm comes at the start, because short
/// rows teach large weights only at a large step.
/// `journal/long-rows.md` has the measurements.
const FIRST_SHARE_OF_FALL: f64 = 0.7;

/// A job's first step sizes, for rows of length 1.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Steps {
    /// The step of a cold start's classes, or of those that a warm start inherits.
    pub(super) first: f64,
    /// The step of a warm start's new classes.
    pub(super) of_new_classes: f64,
    /// The step of a cold start with as many epochs.
    cold: f64,
    /// See [`WarmSteps::learns_all`].
    learns_all: bool,
}

/// What a schedule keeps for warm starts: for its own job if that is one, and for its model's children.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct WarmSteps {
    /// The job's step, as a share of that of a cold start with as many epochs.
    pub share: f64,
    /// Each class's [`Novelty`]. It is empty if the job has a cold start's step anyway.
    class_novelties: Vec<f32>,
    /// Whether the job learns its data as fully as the default options do, so that a warm start from its
    /// model needs to learn only what is new.
    pub learns_all: bool,
    /// The [`Novelty::left_over`] of a warm start from its model.
    pub left_over: f64,
}

impl WarmSteps {
    /// The factor on an inherited class's step. A class may have changed far more than the rest, for
    /// example because another was merged into it.
    pub fn factor(&self, class: u32) -> f32 {
        let Range { start, end } = CHANGED_CLASS;
        let effort = ((self.novelty(class) - start) / (end - start)).min(1.0);
        (effort / self.share as f32).max(1.0)
    }

    /// See [`rotamax_kernel::BlockClasses::unseen_row_factors`].
    pub fn unseen_row_factor(&self, class: u32) -> f32 {
        if self.novelty(class) > 0.0 {
            1.0 + UNSEEN_ROW_SPEEDUP * (1.0 / (self.share as f32 * self.factor(class)) - 1.0)
        } else {
            1.0
        }
    }

    fn novelty(&self, class: u32) -> f32 {
        self.class_novelties.get(class as usize).copied().unwrap_or(0.0)
    }
}

impl Steps {
    /// Chooses the steps. A warm start gives its `novelty`.
    pub fn new(
        config: &Config,
        stats: &DataStats,
        layout: &Layout,
        novelty: Option<&Novelty>,
    ) -> Self {
        let cold = config.step.unwrap_or_else(|| cold_step(config, stats, layout));
        let default = Config { epochs: None, ..config.clone() };
        let effort = novelty.map_or(1.0, Novelty::effort);
        let epochs = config.epochs_for(stats.shape);
        let learns_all = !config.exact
            && config.step.is_none()
            && epochs >= default.with_share_of_epochs(stats.shape, effort).epochs_for(stats.shape);
        let same = Self { first: cold, of_new_classes: cold, cold, learns_all };
        if novelty.is_none() || config.step.is_some() {
            return same;
        }
        if config.exact {
            return Self { first: EXACT_STEP, of_new_classes: EXACT_STEP, ..same };
        }
        if config.adds_rows() {
            // No old row pushes back, so the step follows the rows' share of all that the model knows.
            let cold = usual_step(stats, layout) * (STEP_OF_ADDED_ROWS / f64::from(epochs)).sqrt();
            let own = layout.shape.rows as f64 / stats.shape.rows as f64;
            // They show only how to tell apart the pairs of classes of which they have both.
            let present = (1.0 - novelty.map_or(0.0, |it| it.lacking)).max(0.01);
            let own = own * present * present;
            let least =
                if layout.screened && !stats.has_bins { LEAST_SHARE_FOR_TERMS } else { 0.0 };
            // A weight that has had many rows would reach the new rows' own optimum, and forget the old ones.
            let rows_per_weight = rows_per_class(stats.shape) / f64::from(stats.shape.features);
            let is_table = (stats.has_bins || !stats.table.is_empty()) && stats.vectors.is_empty();
            let most = MOST_STEPS_OF_A_WEIGHT / (rows_per_weight * f64::from(epochs));
            let first = cold * (least + 0.5 * own * (1.0 + own)).min(1.0);
            return Self {
                first: if is_table { first.min(most) } else { first },
                of_new_classes: (NEW_CLASS_SPEEDUP * cold).min(2.0 * LARGEST_STEP),
                cold,
                ..same
            };
        }
        // Most of the answers that a warm start changes are changed by the noise of its step. So the
        // step follows the novelty, unless the job is long enough to train the model anew.
        let length = f64::from(epochs) / USUAL_EPOCHS;
        let by_length = usual_step(stats, layout) * length * length * length;
        Self {
            first: (effort * cold_step(&default, stats, layout)).max(by_length).min(cold),
            of_new_classes: (NEW_CLASS_SPEEDUP * cold).min(1.5 * LARGEST_STEP),
            ..same
        }
    }

    /// What the schedule keeps of the steps, for a job with this `novelty`.
    pub fn of_inherited_classes(self, novelty: &Novelty) -> WarmSteps {
        WarmSteps {
            share: self.first / self.cold,
            class_novelties: if self.first < self.cold {
                novelty.by_class.clone()
            } else {
                Vec::new()
            },
            learns_all: self.learns_all,
            left_over: (novelty.of_all_rows + novelty.left_over)
                * (1.0 - novelty.effort().max(self.first / self.cold)),
        }
    }
}

/// The first step of ten epochs of the default recipe. Small classes get larger steps. The copies of a row
/// share one step, except as far as they fall in different parts, whose changes are averaged.
fn usual_step(stats: &DataStats, layout: &Layout) -> f64 {
    let least = if layout.screened { 2.0 } else { 3.0 };
    (2.7 * (32.0 / (rows_per_class(layout.shape) * worth_of_a_row(stats))).sqrt()).clamp(least, 8.0)
        / copies_in_a_part(stats, layout)
}

/// How many copies of every row each part of a lap has.
pub(crate) fn copies_in_a_part(stats: &DataStats, layout: &Layout) -> f64 {
    (copies(stats) / mean_parts(layout)).max(1.0)
}

/// How many parts the lap of a row's own class block has, on average over the rows.
fn mean_parts(layout: &Layout) -> f64 {
    let blocks = (0..layout.class_blocks()).map(|index| layout.block(index));
    let parts: f64 = blocks.map(|block| block.own_rows as f64 * f64::from(block.parts)).sum();
    (parts / layout.shape.rows as f64).max(1.0)
}

/// The default first step of a cold start. A short job takes larger steps.
fn cold_step(config: &Config, stats: &DataStats, layout: &Layout) -> f64 {
    let (rows_per_class, epochs) =
        (rows_per_class(layout.shape), f64::from(config.epochs_for(layout.shape)));
    if config.exact {
        let speedup = (5.0 / epochs).min((500.0 / rows_per_class).sqrt()).clamp(1.0, MOST_SPEEDUP);
        return EXACT_STEP * speedup;
    }
    // Large classes have had enough updates after a few epochs, so a short job raises their step
    // less. That does not hold for the weights of features that are in only a few rows.
    let mut need = 1700.0 * copies(stats) / rows_per_class;
    let mut speedup = USUAL_EPOCHS / epochs;
    if layout.screened {
        let rarity = 200.0 * copies(stats) * f64::from(stats.shape.features)
            / stats.shape.nonzeros.max(1) as f64;
        need = need.max(rarity);
        // Most rare features are in rows of large classes, whose steps `Brevity::step_factor` lowers.
        speedup = speedup.max((1.3 * speedup - 0.3).min(rarity.sqrt()));
    }
    let speedup = speedup.min(need.sqrt().clamp(1.0, MOST_SPEEDUP));
    (usual_step(stats, layout) * speedup).min(LARGEST_STEP)
}

/// Chooses [`super::Recipe::long_row_fall`].
///
/// A row's step is at most `step_cap / ‖x‖²`. While that holds a long row back, it counts for less
/// than a short one, as if it had a small sample weight. So the step must fall to the one that suits
/// them. But it may fall only as far as the number of updates of each weight allows, or the weights
/// of rare features would stop short. With few updates, the model fits the long rows anyway.
///
/// With very many, the step starts low too. A large one would make the long rows' scores far too
/// large, and they can shrink only a little in an epoch, because the normalizers are an epoch old. Long
/// dense rows update every weight, so their updates are counted by the mean `‖x‖²`.
pub(super) fn long_row_fall(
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Shape, recipe::ClassRule};

    /// The first step and the margin for 1,000 classes of this many rows each.
    fn step_and_margin(class_rows: u64, row_length: u64, features: u32) -> (f64, f32) {
        let rows = 1000 * class_rows;
        let stats = DataStats {
            shape: Shape::new(rows, rows * row_length, features, 1000),
            typical_norm: 1.0,
            long_norm: 1.0,
            mean_norm_ratio: 1.0,
            copies: Default::default(),
            former_collinearity: 0.0,
            whitening: Default::default(),
            blank_rows: Default::default(),
            earlier_rows: Vec::new(),
            copy_kind: None,
            text_columns: Default::default(),
            number_features: Vec::new(),
            tried: Default::default(),
            seen_spreads: Vec::new(),
            vectors: Vec::new(),
            row_length: row_length as f64,
            has_bins: false,
            table: Vec::new(),
            classes: Vec::new(),
            columns: Vec::new(),
            muted: None,
            limits: Vec::new(),
            unclamped_ratios: Vec::new(),
            summaries: Vec::new(),
            frequency_steps: Vec::new(),
        };
        let config = Config::default();
        let step = cold_step(&config, &stats, &Layout::estimate(&config, stats.shape));
        (step, ClassRule::new(&config, &stats, class_rows).margin)
    }

    #[test]
    fn long_sparse_rows_count_as_fewer_short_ones() {
        assert_eq!(step_and_margin(80, 96, 100_000), step_and_margin(20, 12, 100_000));
        assert_ne!(step_and_margin(80, 96, 100_000), step_and_margin(80, 12, 100_000));
        assert_eq!(step_and_margin(80, 96, 96), step_and_margin(80, 24, 96));
    }
}
