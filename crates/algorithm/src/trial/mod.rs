//! Settles by measurement what no rule can tell from a data set's statistics.
//!
//! Before a job's schedule is made, each *candidate* is fitted on part of a bounded sample of the rows, and is
//! judged on the rest. All of that is a pure function of the data and the options:
//!
//! 1. [`TrialPlan`] says from the data's size which trials there are, and how large their sample is.
//! 2. [`Sample`] takes the rows, and [`Sample::folds`] chooses those to hold out.
//! 3. A candidate is anything that turns a [`Fold`] into class blocks, as [`Fold::train`] does.
//! 4. [`Losses::of`] scores the held-out rows, and [`Losses::gain_over`] compares two candidates row by row.
//!
//! `journal/trials.md` has the measurements.

mod batch;
mod dense_share;
mod distance;
mod encoder;
mod few_classes;
mod fold;
mod gaps;
mod losses;
mod plan;
mod power;
mod sample;
mod search;
mod solving;

use std::{borrow::Cow, fmt, sync::Arc};

use rotamax_base::Result;
use serde::{Deserialize, Serialize};

pub use self::distance::DistanceCheck;
pub use self::plan::{DataTraits, TrialPlan, has_few_weights};
use self::sample::Sample;
use crate::{
    ClassOrder, Config, DataStats, DropReason, ExampleBlock, GuessedCopies, Schedule, Tried,
    Whitening,
};

/// From this [`Findings::distance_from_optimum`] on, the user is warned.
const FAR: f64 = 0.05;

/// What a job's trials have found, for its user.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Findings {
    /// The [`Config::weight_power`] that was chosen, if the job had to choose one.
    pub weight_power: Option<f64>,
    /// The factor by which training has raised the dense columns beside the sparse features, if it has.
    pub dense_factor: Option<f32>,
    /// What was guessed of equal rows, if there are many.
    pub copies: Option<GuessedCopies>,
    /// Why a warm start has taken nothing from its parent, if it has not.
    pub dropped_parent: Option<DropReason>,
    /// How many passes the solver's last fit has made, if the solver has found the job's model.
    pub solver_passes: Option<u32>,
    /// For the exact recipe, about what share of its objective the model could still lose.
    pub distance_from_optimum: Option<f64>,
    /// Whether the vectors behave as if their encoder had been fitted to the labels of these rows.
    pub encoder_looks_fitted: bool,
}

impl Findings {
    /// What to warn the user of.
    pub fn warning(&self) -> Option<String> {
        if self.encoder_looks_fitted {
            return Some(
                "the vectors displace a text that says much of the label. If their encoder was fitted to these rows' labels, \
                 the model is worse than it seems, and too sure; name rows that the encoder has not seen with --group-column and \
                 --calibration-group"
                    .to_owned(),
            );
        }
        let percent = 100.0 * self.distance_from_optimum.filter(|&it| it >= FAR)?;
        let advice = match self.solver_passes {
            Some(_) => "a smaller C makes it easier to reach",
            None => {
                "a small job is solved outright if you give it a C and leave out --epochs and --step, and a large one needs more epochs or less correlated columns"
            }
        };
        Some(format!(
            "--exact has ended far from its optimum, and could lower its objective by about {percent:.0}%; {advice}"
        ))
    }
}

impl fmt::Display for Findings {
    /// Writes the lines of a job's summary.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(power) = self.weight_power {
            writeln!(f, "weights      --weight-power {power} (chosen from the data)")?;
        }
        if let Some(factor) = self.dense_factor {
            writeln!(f, "columns      the dense ones count {factor} times (chosen from the data)")?;
        }
        if let Some(passes) = self.solver_passes {
            writeln!(
                f,
                "solved       by L-BFGS in {passes} passes, so every epoch has the final model"
            )?;
        }
        if let Some(distance) = self.distance_from_optimum {
            writeln!(f, "optimum      about {:.3}% under the model's objective", 100.0 * distance)?;
        }
        if let Some(guess) = self.copies {
            writeln!(f, "copies       {guess}")?;
        }
        if let Some(reason) = self.dropped_parent {
            writeln!(f, "parent       dropped, so the job starts cold: {reason}")?;
        }
        Ok(())
    }
}

/// The outcome of a job's trials.
#[derive(Debug)]
pub struct Trials {
    /// The options from which to make the job's schedule.
    pub config: Config,
    /// What to tell the user.
    pub findings: Findings,
    /// The job's schedule, if the solver has found its model. It then takes nothing from a parent.
    pub solved: Option<Schedule>,
    /// What takes the place of the data's own [`DataStats::whitening`].
    whitening: Option<Whitening>,
    tried: Tried,
}

impl Trials {
    /// The outcome for a job that has no trials.
    pub fn none(config: &Config, stats: &DataStats) -> Self {
        let plan = TrialPlan::new(config, stats.shape, DataTraits::of(stats));
        let guess = plan.guesses_power.then_some(power::UNTRIED_POWER);
        Self {
            config: Config { weight_power: config.weight_power.or(guess), ..config.clone() },
            findings: Findings {
                weight_power: guess,
                copies: GuessedCopies::of(stats).filter(|_| !config.exact),
                ..Findings::default()
            },
            solved: None,
            whitening: None,
            tried: Tried::default(),
        }
    }

    /// The statistics from which to make the job's schedule, given those of its data.
    pub fn stats<'a>(&self, of_data: &'a DataStats) -> Cow<'a, DataStats> {
        if self.whitening.is_none() && self.tried == Tried::default() {
            return Cow::Borrowed(of_data);
        }
        let whitening = self.whitening.as_ref().unwrap_or(&of_data.whitening).clone();
        Cow::Owned(DataStats { whitening, tried: self.tried.clone(), ..of_data.clone() })
    }

    /// Runs a job's trials. `blocks` are what the plan [keeps](TrialPlan::keep) of its data's first [`TrialPlan::example_blocks`].
    pub fn run(
        config: &Config,
        (stats, order): (&DataStats, &ClassOrder),
        blocks: &[Arc<ExampleBlock>],
    ) -> Result<Self> {
        let mut trials = Self::none(config, stats);
        let plan = TrialPlan::new(config, stats.shape, DataTraits::of(stats));
        if blocks.is_empty()
            || (plan.sample().is_none() && plan.few_classes.is_none() && !plan.solves)
        {
            return Ok(trials);
        }
        Schedule::check(config, stats)?;
        let group = config.calibration_group.as_ref();
        let whole = &blocks[..blocks.len().min(plan.whole_blocks() as usize)];
        let sample = Sample::new(&plan.config, (stats, order), (whole, group.is_none()))?;
        trials.tried.share_of_group =
            group.map(|name| encoder::share_of_group(name, &sample)).transpose()?;
        if let Some(size) = plan.for_power {
            trials.findings.weight_power = power::choose(&plan.config, &sample, size)?;
            trials.config.weight_power = trials.findings.weight_power;
        }
        let rival = Config { weight_power: trials.config.weight_power, ..plan.config };
        if let Some(size) = plan.for_dense_share {
            (trials.findings.dense_factor, trials.whitening) =
                dense_share::choose(&rival, &sample, size)?.unzip();
        } else if let Some(few) = plan.few_classes {
            let choose =
                |config: &_, sample: &Sample| dense_share::choose(config, sample, few.size);
            (trials.findings.dense_factor, trials.whitening) =
                few.try_on(&rival, (stats, order, blocks), choose)?.unzip();
        }
        if plan.solves {
            let solved = match config.exact {
                true => solving::solve_exactly(config, &sample)?,
                false => solving::solve_table((&trials.config, &rival), &sample)?,
            };
            if let Some((schedule, ending)) = solved {
                trials.solved = Some(schedule);
                trials.findings.dropped_parent = config.parent.map(|_| DropReason::Solved);
                trials.findings.solver_passes = Some(ending.passes);
                trials.findings.distance_from_optimum =
                    config.exact.then(|| ending.distance.min(1.0));
            }
        }
        if let Some(size) = plan.for_gaps.filter(|_| trials.solved.is_none()) {
            trials.tried.doubts = gaps::doubts(&rival, &sample, size)?;
            trials.tried.has_trial_of_gaps = true;
        }
        if let Some(size) = plan.for_encoder {
            trials.findings.encoder_looks_fitted = encoder::has_signs(&rival, &sample, size)?;
        }
        Ok(trials)
    }
}
