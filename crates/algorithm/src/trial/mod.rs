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

mod fold;
mod losses;
mod plan;
mod power;
mod sample;

use std::{fmt, sync::Arc};

use rotamax_base::Result;
use serde::{Deserialize, Serialize};

pub use self::plan::{DataTraits, TrialPlan};
use self::sample::Sample;
use crate::{ClassOrder, Config, DataStats, ExampleBlock, Schedule};

/// What a job's trials have found, for its user.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Findings {
    /// The [`Config::weight_power`] that was chosen, if the job had to choose one.
    pub weight_power: Option<f64>,
}

impl Findings {
    /// A heading and a text for each finding.
    pub fn lines(&self) -> Vec<(&'static str, String)> {
        let of_power = |power| format!("--weight-power {power} (chosen from the data)");
        Vec::from_iter(self.weight_power.map(|power| ("weights", of_power(power))))
    }
}

impl fmt::Display for Findings {
    /// Writes the lines of a job's summary.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.lines().iter().try_for_each(|(heading, text)| writeln!(f, "{heading:13}{text}"))
    }
}

/// The outcome of a job's trials.
#[derive(Debug)]
pub struct Trials {
    /// The options from which to make the job's schedule.
    pub config: Config,
    /// What to tell the user.
    pub findings: Findings,
}

impl Trials {
    /// The outcome for a job that has no trials.
    pub fn none(config: &Config, stats: &DataStats) -> Self {
        let plan = TrialPlan::new(config, stats.shape, DataTraits::of(stats));
        let guess = plan.guesses_power.then_some(power::UNTRIED_POWER);
        Self {
            config: Config { weight_power: config.weight_power.or(guess), ..config.clone() },
            findings: Findings { weight_power: guess },
        }
    }

    /// Runs a job's trials. `blocks` are its data's first [`TrialPlan::example_blocks`].
    pub fn run(
        config: &Config,
        (stats, order): (&DataStats, &ClassOrder),
        blocks: &[Arc<ExampleBlock>],
    ) -> Result<Self> {
        let mut trials = Self::none(config, stats);
        if blocks.is_empty() {
            return Ok(trials);
        }
        Schedule::check(config, stats)?;
        let plan = TrialPlan::new(config, stats.shape, DataTraits::of(stats));
        let sample = Sample::new(&plan.config, (stats, order), blocks)?;
        if let Some(size) = plan.for_power {
            trials.findings.weight_power = power::choose(&plan.config, &sample, size)?;
            trials.config.weight_power = trials.findings.weight_power;
        }
        Ok(trials)
    }
}
