//! The options of a training job. The model's bits depend on these and on the data, and on nothing
//! else.

use std::collections::BTreeMap;

use rotamax_base::{Digest, Error, FormatVersion, Result};
use rotamax_kernel::LANES;
use serde::{Deserialize, Serialize};

use crate::Shape;

/// The version of the arithmetic. Any change to the bits of any model needs a new one.
pub const RECIPE: u32 = 14;

/// The recipe of release 0.3.0. Its schedules and orders of classes have the present form, so its
/// jobs' models and data can still be read from a cluster's disks.
const OLDEST_STORED_RECIPE: u32 = 5;

/// Checks the number with which a stored schedule or order of classes starts.
pub(crate) fn check_stored_recipe(recipe: u32) -> Result<()> {
    match recipe {
        OLDEST_STORED_RECIPE..RECIPE => Ok(()),
        _ => FormatVersion::new("the recipe", RECIPE).check(recipe),
    }
}

/// Says which version of rotamax can train or audit a model of another recipe than [`RECIPE`].
pub fn program_with_recipe(recipe: u32) -> &'static str {
    match recipe {
        1 | 2 => "commit 655cc66 of rotamax",
        3 => "commit ef6f374 of rotamax",
        4 => "commit 6c4962e of rotamax",
        5 => "release 0.3.0 of rotamax",
        6 => "release 0.4.0 of rotamax",
        7 => "release 0.5.0 of rotamax",
        8 => "release 0.6.0 of rotamax",
        9 => "release 0.7.0 of rotamax",
        10 => "release 0.8.0 or 0.9.0 of rotamax",
        11 => "release 0.10.0 of rotamax",
        12 => "release 0.11.0 of rotamax",
        13 => "release 0.12.0 of rotamax",
        _ => "a version of rotamax that has it",
    }
}

/// No job is given more epochs than this, unless its options ask for them.
const MOST_DEFAULT_EPOCHS: u32 = 10;

/// The default epochs of data with at least so many rows. `journal/epochs.md` has the measurements.
/// Three is the fewest in which a calibration can be fitted.
const EPOCHS_FROM_ROWS: [(u64, u32); 4] =
    [(24_000_000, 3), (8_000_000, 4), (1_500_000, 5), (750_000, 6)];

/// For its epochs, data with `n` times this many classes counts as having an `n`th of its rows.
const CLASSES_THAT_SHARE_ROWS: u32 = 1 << 17;

/// Rows that are added to a parent's get at least this many epochs by default. No cold start has fewer.
const EPOCHS_OF_ADDED_ROWS: u32 = 3;

/// How much each class counts in the loss.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ClassWeight {
    /// Every row counts by its own weight alone.
    #[default]
    Uniform,
    /// Every class counts equally. The exact recipe weights the rows, as scikit-learn does, and the
    /// default recipe shifts the classes' scores.
    Balanced,
}

/// What a warm start's rows are to those of its parent. No data can show that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NewRows {
    /// They are all the data, so the model must forget any row that they lack.
    Replace,
    /// They are further rows, so the model keeps the parent's classes and features, and what it has learnt.
    Add,
}

/// The options of a job. Those that are not given are worked out from the data.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// How many passes to make over the data. By default larger data gets fewer, and so does a warm
    /// start with few new rows. A saved model's options always have the number.
    pub epochs: Option<u32>,
    /// Random seed. The same data, options and seed always give the same model.
    pub seed: u64,
    /// Score every class for every row, keep every weight, and minimise scikit-learn's objective.
    // It gains a model that can be checked against scikit-learn's. It is off because it mostly
    // gives a worse model, and an epoch then costs rows × classes: top-1 was 43.4 against 46.4 on
    // `places`, and 52.9 against 54.7 on `wordnet`, though 95.6 against 95.3 on `digits`. Turn it
    // on when you need that very objective, and have few classes. See journal/screening.md, whose
    // figures are of an earlier recipe.
    pub exact: bool,
    /// The inverse strength of the L2 penalty, as in scikit-learn. The default is 60, or 30 with
    /// `exact`, divided by a typical row's `‖x‖²` and by the rows' mean weight, so that the units
    /// of the features and of the weights do not matter. Without `exact`, giving it also turns off
    /// the extra penalty on common features.
    #[serde(rename = "C", alias = "c")]
    pub c: Option<f64>,
    /// The first step size, which is divided by a typical row's `‖x‖²` and falls to zero over the
    /// job. The default is larger for fewer epochs and for fewer rows in a class, up to 16. For 10
    /// epochs it is from 2 to 8, or 4 with `exact`.
    pub step: Option<f64>,
    /// How much each class counts in the loss.
    pub class_weight: ClassWeight,
    /// Further factors on the weights of the classes that are named.
    pub label_weights: BTreeMap<String, f64>,
    /// The power, from 0 to 1, to which the rows' sample weights are raised. By default it is chosen on held-out
    /// rows from 1, 0.5 and 0. A weight of zero stays zero.
    pub weight_power: Option<f64>,
    /// Fit the calibration, and the blend of the vector columns, only on rows that have this value in the group column.
    /// Name the rows that the vectors' encoder was not fitted to.
    pub calibration_group: Option<String>,
    /// The number of classes in a class block, which is a power of two up to 32. By default it
    /// follows from the data.
    pub block_width: Option<u32>,
    /// An expensive lap is split into parts that run side by side. It gets one part for every this
    /// many rows of the block's own classes. The default is a hundredth of all rows, but from
    /// 25,000 to 500,000.
    pub part_rows: Option<u64>,
    /// The fingerprint of the model that a warm start begins from.
    pub parent: Option<Digest>,
    /// What a warm start's rows are to its parent's. It must be given if they are under half as many.
    pub new_rows: Option<NewRows>,
    /// The version of the arithmetic. See [`RECIPE`].
    pub recipe: u32,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            epochs: None,
            seed: 0,
            exact: false,
            c: None,
            step: None,
            class_weight: ClassWeight::Uniform,
            label_weights: BTreeMap::new(),
            weight_power: None,
            calibration_group: None,
            block_width: None,
            part_rows: None,
            parent: None,
            new_rows: None,
            recipe: RECIPE,
        }
    }
}

impl Config {
    /// The `epochs` that were given, or else a cold start's default for data of this shape. A warm
    /// start may get fewer: see [`crate::Schedule::learning_epochs`].
    /// A job that blends several parts has at least two, because class blocks learn of each other only between epochs.
    pub fn epochs_for(&self, shape: Shape) -> u32 {
        let fewest = if !self.exact && shape.model_parts() > 1 { 2 } else { 1 };
        self.epochs.unwrap_or_else(|| self.default_epochs(shape)).max(fewest)
    }

    /// The more rows there are, the more updates each weight gets in one pass. The exact recipe is to
    /// reach its optimum, however little that adds to the accuracy.
    fn default_epochs(&self, shape: Shape) -> u32 {
        if self.exact {
            return MOST_DEFAULT_EPOCHS;
        }
        let rows = shape.rows / u64::from(shape.classes.div_ceil(CLASSES_THAT_SHARE_ROWS).max(1));
        let found = EPOCHS_FROM_ROWS.iter().find(|&&(least_rows, _)| rows >= least_rows);
        found.map_or(MOST_DEFAULT_EPOCHS, |&(_, epochs)| epochs)
    }

    /// These options, with [`Self::epochs_for`] written into them.
    #[must_use]
    pub fn with_epochs_for(&self, shape: Shape) -> Self {
        Self { epochs: Some(self.epochs_for(shape)), ..self.clone() }
    }

    /// Like [`Self::with_epochs_for`], for a job that needs only this share of a cold start's effort. With
    /// its measuring epoch, the shortest warm start still makes fewer passes than a cold start.
    pub(crate) fn with_share_of_epochs(&self, shape: Shape, share: f64) -> Self {
        let cold = self.epochs_for(shape);
        let fewest = if self.adds_rows() {
            EPOCHS_OF_ADDED_ROWS
        } else {
            cold.saturating_sub(2).clamp(1, 2)
        };
        let epochs = self.epochs.unwrap_or(((share * f64::from(cold)).ceil() as u32).max(fewest));
        Self { epochs: Some(epochs), ..self.clone() }.with_epochs_for(shape)
    }

    /// The number of the job's last epoch, or the highest that it can be if `epochs` is still open.
    pub fn last_epoch(&self) -> u32 {
        self.last_epoch_with(self.epochs)
    }

    /// What [`Self::last_epoch`] would be with these `epochs`. A warm start has one epoch more than
    /// they say, because its first epoch only measures the normalizers.
    pub fn last_epoch_with(&self, epochs: Option<u32>) -> u32 {
        epochs.unwrap_or(MOST_DEFAULT_EPOCHS) + u32::from(self.parent.is_some())
    }

    /// Whether the job is a warm start whose rows are added to its parent's.
    pub fn adds_rows(&self) -> bool {
        self.parent.is_some() && self.new_rows == Some(NewRows::Add)
    }

    /// Refuses [`Self::new_rows`] where it has no meaning. Call it once `parent` is set.
    pub fn check_new_rows(&self, has_declared_sizes: bool) -> Result<()> {
        let problem = if self.new_rows.is_some() && self.parent.is_none() {
            "--new-rows applies only with --warm-start"
        } else if self.adds_rows() && self.exact {
            "--new-rows add cannot apply with --exact, whose optimum depends only on the rows that it \
             is given; train on all the rows"
        } else if self.adds_rows() && has_declared_sizes {
            "--rows, --features and --classes cannot apply with --new-rows add; leave them out"
        } else {
            return Ok(());
        };
        Err(Error::bad_input(problem))
    }

    /// Whether the job applies its data's [`crate::Limit`]s. The exact recipe's model is scikit-learn's,
    /// which is linear in every value.
    pub fn has_limits(&self) -> bool {
        !self.exact
    }

    /// Checks that every option is in range.
    pub fn validate(&self) -> Result<()> {
        let check = |holds: bool, problem: String| {
            if holds { Ok(()) } else { Err(Error::bad_input(problem)) }
        };
        let Self { epochs, c, step, recipe, .. } = *self;
        check(
            recipe == RECIPE,
            format!(
                "this build trains with recipe {RECIPE}, not recipe {recipe}; for that recipe, use \
                 {}",
                program_with_recipe(recipe)
            ),
        )?;
        if let Some(epochs) = epochs {
            check(
                (1..=1_000_000).contains(&epochs),
                format!("epochs is {epochs}; it must be from 1 to 1000000"),
            )?;
        }
        if let Some(c) = c {
            check(c > 0.0 && c.is_finite(), format!("C is {c}; it must be positive and finite"))?;
        }
        if let Some(step) = step {
            let holds = step > 0.0 && step <= 1000.0;
            check(holds, format!("step is {step}; it must be above 0 and at most 1000"))?;
        }
        if let Some(power) = self.weight_power {
            let problem = format!("weight_power is {power}; it must be from 0 to 1");
            check((0.0..=1.0).contains(&power), problem)?;
            let problem = "weight_power cannot apply, because exact takes the weights as they are";
            check(!self.exact || power == 1.0, problem.to_owned())?;
        }
        let problem = "calibration_group cannot apply, because exact fits no calibration";
        check(!self.exact || self.calibration_group.is_none(), problem.to_owned())?;
        if let Some(width) = self.block_width {
            check(
                width.is_power_of_two() && width as usize <= LANES,
                format!("block_width is {width}; it must be a power of two up to {LANES}"),
            )?;
        }
        if let Some(rows) = self.part_rows {
            check(rows > 0, "part_rows is 0; it must be at least 1".to_owned())?;
            check(
                !self.exact,
                "part_rows cannot apply, because exact never splits a lap".to_owned(),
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn more_rows_get_fewer_epochs() {
        let cold = Config::default();
        let mut most = cold.last_epoch();
        for shape in (4..36).map(|bits| Shape::new(1 << bits, 16 << bits, 1 << 20, 5000)) {
            let epochs = cold.epochs_for(shape);
            assert!(epochs <= most);
            assert_eq!(Config { epochs: Some(7), ..Config::default() }.epochs_for(shape), 7);
            most = epochs;
        }
        assert_eq!(most, 3);
    }
}
