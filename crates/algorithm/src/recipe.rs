//! The recipe: every number that says how a job learns, worked out from its options and its data.
//!
//! `journal/screening.md` has the measurements behind the defaults. Where a comment says "for unit
//! rows", the number is rescaled by a typical row's `‖x‖²`, so the units of the features do not matter.

use rotamax_kernel::{ScreenRule, UpdateRule, exp, ln};
use serde::{Deserialize, Serialize};

use crate::{Config, DataStats, Layout, ParentBlock};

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
    /// The share of the rows that are held out to fit the temperature.
    pub held_out_share: f64,
}

/// The settings that follow from the size of one class.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ClassRule {
    pub margin: f32,
    pub admission: f32,
    pub may_hold_out: bool,
}

impl ClassRule {
    pub fn new(config: &Config, rows: u64) -> Self {
        if config.exact {
            return Self { margin: 0.0, admission: 1.0, may_hold_out: false };
        }
        let margin = knob("K_MARGIN", 7.0) * exp(-0.25 * ln((rows as f64 + 8.0) / 40.0));
        Self {
            margin: margin as f32,
            admission: knob("K_ADMIT", 32.0) as f32 / rows as f32,
            may_hold_out: rows >= 3,
        }
    }
}

impl Recipe {
    /// `mean_weight` is the mean of the rows' weights.
    pub fn new(
        config: &Config,
        stats: &DataStats,
        layout: &Layout,
        mean_weight: f64,
        parent: Option<&ParentBlock>,
    ) -> Self {
        let shape = stats.shape;
        let norm =
            if stats.typical_norm > 0.0 { stats.typical_norm.clamp(1e-20, 1e20) } else { 1.0 };
        let default_c = if config.exact { 30.0 } else { knob("K_C", 50.0) };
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
                least_first_change: 0.0,
                admission_steps: [0; 32],
                neighbour_shares: [0.0; 3],
                any_row_adds_features: true,
                least_unit: unit * 0.7,
            },
            screen: None,
            first_threshold: 0.0,
            unit,
            drop_below: 0.0,
            temperature: 1.0,
            held_out_share: 0.0,
        };
        if config.exact {
            return exact;
        }

        let unit =
            (largest_change / 8.0).min(knob("K_GRID", 0.03125) / norm.sqrt()).clamp(1e-25, 1e25);
        let (tiles, rows) = (shape.example_blocks as f32, shape.rows as f64);
        let is_fitted = parent.is_none() && config.epochs >= 3 && shape.rows >= 4096;
        let steps = |k: usize| {
            stats.frequency_steps.get(k + knob("K_DF", 6.0) as usize).copied().unwrap_or(0)
        };
        Self {
            update: UpdateRule {
                intercept_share: (0.1 * norm) as f32,
                sample_own_rows_below: knob("K_OWN", 0.03) as f32,
                sample_other_rows_below: knob("K_TAU", 0.03) as f32,
                neighbour_shares: [knob("K_SHARE", 0.1) as f32; 3],
                any_row_adds_features: false,
                least_first_change: (knob("K_GATE", 0.06) / norm.sqrt()).min(largest_change / 4.0)
                    as f32,
                admission_steps: std::array::from_fn(steps),
                least_unit: unit * 0.7,
                ..exact.update
            },
            screen: Some(ScreenRule {
                certain_mass: knob("K_STAU", 0.2) as f32,
                least_probability: (knob("K_FLOOR", 0.25) as f32 / layout.class_blocks() as f32)
                    .min(0.01),
                memory: 1.0 - 1.0 / tiles,
                least_threshold: knob("K_LEAST", 0.4) as f32,
                hint_cost_share: knob("K_HINT", 1.0) as f32,
                threshold_step: 1.0 + (1.0 / tiles).max(0.02),
            }),
            first_threshold: 0.7,
            unit,
            drop_below: (knob("K_DROP", 0.3) / norm.sqrt()).min(2.0 * largest_change),
            temperature: parent
                .map_or(if config.epochs == 1 { 1.0 } else { 1.18 }, |block| block.temperature),
            held_out_share: if is_fitted {
                (8192.0 / rows).min(knob("K_HELD", 1.0 / 128.0))
            } else {
                0.0
            },
            ..exact
        }
    }
}

/// A short job must hurry, if it sees each class only a few times and has no parent to start from.
fn default_step(config: &Config, stats: &DataStats) -> f64 {
    let rows_per_class = stats.shape.rows as f64 / f64::from(stats.shape.classes);
    let hurry = (5.0 / f64::from(config.epochs)).min((500.0 / rows_per_class).sqrt());
    let usual = if config.exact {
        DEFAULT_STEP
    } else {
        knob("K_STEP", 1.0) * (2.7 * (32.0 / rows_per_class).sqrt()).clamp(2.0, 8.0)
    };
    (usual * if config.parent.is_some() { 1.0 } else { hurry.clamp(1.0, 4.0) }).min(16.0)
}
