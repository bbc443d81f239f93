//! The recipe: every number that says how a job learns, worked out from its options and its data.
//!
//! `journal/screening.md` has the measurements behind the defaults. Where a comment says "for unit
//! rows", the number is rescaled by a typical row's `‖x‖²`, so the units of the features do not matter.

use rotamax_kernel::{ScreenRule, UpdateRule};
use serde::{Deserialize, Serialize};

use crate::{Config, DataStats, Layout};

pub(crate) fn knob(name: &str, default: f64) -> f64 {
    std::env::var(name).map_or(default, |text| text.parse().unwrap())
}

/// The first step, for unit rows.
const DEFAULT_STEP: f64 = 4.0;

/// No row moves its own scores more than this many times as far as a typical row does at first, so
/// that a few huge or heavy rows cannot wreck a model.
const STEP_CAP: f64 = 2.0;

/// Intercepts learn like a feature that holds this share of a typical row's `‖x‖²`.
const INTERCEPT_SHARE: f64 = 0.05;

/// `τ`: updates smaller than this are sampled.
const SAMPLE_BELOW: f32 = 0.03;

/// The penalty shrinks the weights by at most e to this power in a lap. A larger step would only
/// forget more of the data.
const MAX_LAP_DECAY: f64 = 8.0;

/// The settings that follow from a job's options and data.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Recipe {
    /// The inverse strength of the L2 penalty, as in scikit-learn.
    pub c: f64,
    /// The step size at the start. It falls linearly to zero over the job.
    pub first_step: f64,
    pub update: UpdateRule,
    /// Absent if every row is scored.
    pub screen: Option<ScreenRule>,
    /// The hint threshold that every class block starts with.
    pub first_threshold: f32,
    /// What weights start out as multiples of.
    pub unit: f64,
    /// Weights smaller than this are set to zero at the end of each lap.
    pub drop_below: f64,
    /// The model's scores are training's scores divided by this.
    pub temperature: f32,
}

impl Recipe {
    /// `mean_weight` is the mean of the rows' weights.
    pub fn new(config: &Config, stats: &DataStats, layout: &Layout, mean_weight: f64) -> Self {
        let shape = stats.shape;
        let norm =
            if stats.typical_norm > 0.0 { stats.typical_norm.clamp(1e-20, 1e20) } else { 1.0 };
        let default_c = if config.exact { 30.0 } else { knob("K_C", 20.0) };
        let c = config.c.unwrap_or(default_c / norm).clamp(1e-100, 1e100);
        let step = config.step.unwrap_or_else(|| default_step(config, stats));
        let first_step = (step / norm).min(MAX_LAP_DECAY * c * mean_weight);
        let nonzeros = (shape.nonzeros as f64 / shape.rows as f64).max(1.0);
        // The most that one row can change the weight of one of its typical features.
        let largest_change = first_step * (norm / nonzeros).sqrt();

        // A longer job ends closer to the optimum, so it needs finer weights.
        let epochs = f64::from(config.epochs.max(10));
        let unit = (largest_change / (8.0 * epochs.min(64.0))).clamp(1e-25, 1e25);
        let exact = Self {
            c,
            first_step,
            update: UpdateRule {
                intercept_share: (INTERCEPT_SHARE * norm) as f32,
                step_cap: (STEP_CAP * step) as f32,
                sample_other_rows_below: SAMPLE_BELOW,
                sample_own_rows_below: 0.0,
                margin: 0.0,
                neighbour_shares: [0.0; 3],
                any_row_adds_features: true,
                least_unit: unit * 0.7,
            },
            screen: None,
            first_threshold: 0.0,
            unit,
            drop_below: 0.0,
            temperature: 1.0,
        };
        if config.exact {
            return exact;
        }

        let unit = (largest_change / knob("K_GRID", 20.0)).clamp(1e-25, 1e25);
        let tiles = shape.example_blocks as f32;
        Self {
            update: UpdateRule {
                sample_own_rows_below: knob("K_OWN", 0.03) as f32,
                margin: knob("K_MARGIN", 4.0) as f32,
                neighbour_shares: [knob("K_SHARE", 0.1) as f32; 3],
                any_row_adds_features: false,
                least_unit: unit * 0.7,
                ..exact.update
            },
            screen: Some(ScreenRule {
                certain_mass: knob("K_STAU", 0.1) as f32,
                least_probability: (knob("K_FLOOR", 0.25) as f32 / layout.class_blocks() as f32)
                    .min(0.01),
                memory: 1.0 - 1.0 / tiles,
                least_threshold: knob("K_LEAST", 0.3) as f32,
                hint_cost_share: knob("K_HINT", 1.0) as f32,
                threshold_step: 1.0 + (1.0 / tiles).max(0.02),
            }),
            first_threshold: 0.7,
            unit,
            drop_below: knob("K_DROP", 0.3)
                * (first_step * norm.sqrt() / DEFAULT_STEP).min(norm.sqrt().recip())
                * (40.0 / nonzeros).sqrt().min(1.0),
            temperature: knob("K_TEMP", 1.0) as f32,
            ..exact
        }
    }
}

/// A short job must hurry, if it sees each class only a few times and has no parent to start from.
fn default_step(config: &Config, stats: &DataStats) -> f64 {
    let rows_per_class = stats.shape.rows as f64 / f64::from(stats.shape.classes);
    let hurry = (5.0 / f64::from(config.epochs)).min((500.0 / rows_per_class).sqrt());
    knob("K_STEP", DEFAULT_STEP) * if config.parent.is_some() { 1.0 } else { hurry.clamp(1.0, 4.0) }
}
