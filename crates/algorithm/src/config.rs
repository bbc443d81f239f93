//! A job's keys. Any of them may change the bits, and nothing else but the data can.

use std::collections::BTreeMap;

use rotamax_base::{Digest, Error, FormatVersion, Result};
use rotamax_kernel::MAX_WIDTH;
use serde::{Deserialize, Serialize};

/// The version of the arithmetic. Any change to the bits of any model needs a new one.
pub const RECIPE: u32 = 2;

/// What is stored for a job or a data set starts with [`RECIPE`], and is checked against this.
pub(crate) const STORED_RECIPE: FormatVersion = FormatVersion::new("the recipe", RECIPE);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ClassWeight {
    #[default]
    Uniform,
    /// Every class gets the same total weight, as in scikit-learn.
    Balanced,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    pub epochs: u32,
    pub seed: u64,
    /// The inverse strength of the L2 penalty, as in scikit-learn. By default it is 30 over a
    /// typical row's `‖x‖²`, so that the units of the features do not matter.
    #[serde(rename = "C", alias = "c")]
    pub c: Option<f64>,
    /// The first step, over a typical row's `‖x‖²`. It falls linearly to zero. By default it is 4,
    /// and up to 16 for a job of under five epochs with few rows in each class.
    pub step: Option<f64>,
    pub class_weight: ClassWeight,
    /// Further factors on the weights of the classes that are named.
    pub label_weights: BTreeMap<String, f64>,
    /// Classes in a class block: a power of two up to 64. By default it follows from the data.
    pub block_width: Option<u32>,
    /// The fingerprint of the model that a warm start begins from.
    pub parent: Option<Digest>,
    pub recipe: u32,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            epochs: 10,
            seed: 0,
            c: None,
            step: None,
            class_weight: ClassWeight::Uniform,
            label_weights: BTreeMap::new(),
            block_width: None,
            parent: None,
            recipe: RECIPE,
        }
    }
}

impl Config {
    /// A warm start has one epoch more than `epochs`: its first only scores.
    pub fn last_epoch(&self) -> u32 {
        self.epochs + u32::from(self.parent.is_some())
    }

    pub fn validate(&self) -> Result<()> {
        let check = |holds: bool, problem: String| {
            if holds { Ok(()) } else { Err(Error::bad_input(problem)) }
        };
        let Self { epochs, c, step, recipe, .. } = *self;
        check(
            (1..=RECIPE).contains(&recipe),
            format!("this build has recipe {RECIPE}, not recipe {recipe}"),
        )?;
        check(
            (1..=1_000_000).contains(&epochs),
            format!("epochs is {epochs}; it must be from 1 to 1000000"),
        )?;
        if let Some(c) = c {
            check(c > 0.0 && c.is_finite(), format!("C is {c}; it must be positive and finite"))?;
        }
        if let Some(step) = step {
            let holds = step > 0.0 && step <= 1000.0;
            check(holds, format!("step is {step}; it must be above 0 and at most 1000"))?;
        }
        if let Some(width) = self.block_width {
            check(
                width.is_power_of_two() && width as usize <= MAX_WIDTH,
                format!("block_width is {width}; it must be a power of two up to {MAX_WIDTH}"),
            )?;
        }
        self.label_weights.iter().try_for_each(|(label, weight)| {
            check(
                (0.0..=1e12).contains(weight),
                format!("the weight of label `{label}` is {weight}; it must be from 0 to 1e12"),
            )
        })
    }
}
