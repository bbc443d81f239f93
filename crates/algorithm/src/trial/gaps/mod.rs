//! Fits what a model says of a row that lacks a cell of a table, or one of its texts.
//!
//! The columns share their weight, so a row that lacks some has scores of the wrong size. Random sets of columns are taken
//! out of held-out rows ([`cases`]), and each column gets the *doubt* that suits all those rows together ([`fit`]). The
//! doubts become [`GapRule`]s.
//!
//! In a solved table a number column also gets a bias for each class, which keeps the classes' priors whole. A bias needs no
//! place in the model: it is added to the intercepts, and taken from the weights of the column's bins, which share one unit in
//! any row that has it. A category has no bias, because the example blocks do not keep its values exactly, and no model
//! that takes steps has one, because they would move it. `journal/missing-cells.md` has the measurements.

mod cases;
mod fit;

use std::collections::BTreeMap;

use rotamax_base::Result;
use rotamax_kernel::{Calibration, exp, ln};

use self::{
    cases::{Cases, Columns},
    fit::{Allowance, Allowances, Biases, Form},
};
use super::{
    fold::Fold,
    sample::{Sample, SampleSize},
};
use crate::{Config, GapRule, Schedule, TableColumn, schedule::Fit, solver::Objective};

pub(super) use self::cases::memory_bytes;

/// No bias adds more to a weight than this many times the model's largest, or rounding would spoil the small ones.
const MOST_GROWTH: f64 = 2.0;

/// The [doubts](crate::Tried::doubts) of a job that takes steps with these options.
pub(super) fn doubts(config: &Config, sample: &Sample, size: SampleSize) -> Result<Vec<f32>> {
    let (rows, columns) = (sample.first_rows(size), Columns::of(sample.stats));
    let form = if sample.stats.table.is_empty() { Form::Texts } else { Form::Table(None) };
    let cases = Cases::of(&Fold::all(sample, &rows), &columns, |_, fold| fold.train(config))?;
    Ok(fit::run(&cases, &form).of_columns.into_iter().map(|it| it.doubt).collect())
}

/// Gives a solved table's model its allowances. The model will get the `balancing` shifts, and the `schedule` makes blocks of
/// the models `of_folds`. Rows with all their cells keep their scores, but may get another calibration.
pub(super) fn allow_in_solution(
    (fit, objective, balancing): (&mut Fit, &Objective, &[f32]),
    (folds, of_folds): (&[Fold], &[Fit]),
    schedule: &Schedule,
) -> Result<()> {
    let (sample, temperature) = (folds[0].sample, f64::from(fit.calibration.temperature));
    let (table, columns) = (&sample.stats.table, Columns::of(sample.stats));
    let cases = Cases::of(folds, &columns, |number, _| Ok(schedule.blocks_of(&of_folds[number])))?;
    let usual = usual_values(folds[0], &columns);
    let of_model = |fit: &Fit| {
        let of_column = |(column, usual): (&TableColumn, &BTreeMap<u32, f64>)| {
            let score = |(_, weights): &(f64, Vec<f64>)| -> f64 {
                usual.iter().map(|(&feature, value)| weights[feature as usize] * value).sum()
            };
            let scores = fit.classes.iter().map(|it| (score(it) / temperature) as f32);
            (column.bins.len() > 1).then(|| scores.collect())
        };
        table.iter().zip(&usual).map(of_column).collect()
    };
    let log_priors = evident_log_priors(objective);
    let of_usual = of_folds.iter().chain([&*fit]).map(of_model).collect();
    let Allowances { of_columns: allowances, of_whole_rows } =
        fit::run(&cases, &Form::Table(Some(Biases { log_priors, of_usual })));
    if let Some(whole) = of_whole_rows {
        let temperature = fit.calibration.temperature * whole.temperature;
        fit.calibration = Calibration { temperature, ..whole };
    }
    let temperature = f64::from(fit.calibration.temperature);

    let weights = fit.classes.iter().flat_map(|it| &it.1);
    let most_change = MOST_GROWTH * weights.fold(0.0, |most, it| it.abs().max(most));
    for (Allowance { doubt, biases }, column) in allowances.iter().zip(table) {
        let of_balancing = |class: usize| doubt * balancing.get(class).unwrap_or(&0.0);
        let biases = biases.iter().enumerate().map(|(class, it)| it + of_balancing(class));
        let biases = Vec::from_iter(biases.map(|it| f64::from(it) * temperature));
        let mean = biases.iter().sum::<f64>() / biases.len() as f64;
        let features = column.features.iter().cloned().flatten();
        let units = features.zip(column.bins.iter().map(|it| f64::from(it.1)));
        let most = most_change * units.clone().map(|it| it.1).reduce(f64::min).unwrap_or(0.0);
        for ((intercept, weights), bias) in
            fit.classes.iter_mut().zip(biases).filter(|_| most > 0.0)
        {
            let bias = (bias - mean).clamp(-most, most);
            *intercept += bias;
            units.clone().for_each(|(feature, unit)| weights[feature as usize] -= bias / unit);
        }
    }
    let doubts = Vec::from_iter(allowances.iter().map(|it| it.doubt));
    fit.gaps = GapRule::of_solved_table(table, &doubts);
    Ok(())
}

/// The classes' log priors, drawn towards even ones as far as chance could have made them differ. A large doubt would
/// otherwise let a row or two in a class's size decide the answer.
fn evident_log_priors(objective: &Objective) -> Vec<f32> {
    let classes = objective.classes() as f64;
    let priors = (0..objective.classes()).map(|it| exp(objective.log_prior(it).into()));
    let squares: f64 = priors.clone().map(|it| (it - 1.0 / classes) * (it - 1.0 / classes)).sum();
    let by_chance = ((classes - 1.0) / (objective.total_weight() * classes * squares)).min(1.0);
    priors.map(|it| ln(it + by_chance * (1.0 / classes - it)) as f32).collect()
}

/// For each column, its features' mean values in those of a `fold`'s rows that have it.
fn usual_values(fold: Fold, columns: &Columns) -> Vec<BTreeMap<u32, f64>> {
    let mut sums = vec![(BTreeMap::new(), 0.0, usize::MAX); columns.count()];
    for (number, sampled) in fold.learnt().enumerate() {
        for (feature, value) in sampled.row.nonzeros() {
            let Some(column) = columns.of_feature(feature) else { continue };
            let (sums, rows, last_row) = &mut sums[column];
            *sums.entry(feature).or_insert(0.0) += f64::from(value);
            *rows += f64::from(std::mem::replace(last_row, number) != number);
        }
    }
    let means = |(sums, rows, _): (BTreeMap<u32, f64>, f64, usize)| {
        sums.into_iter().map(|(feature, sum)| (feature, sum / rows)).collect()
    };
    sums.into_iter().map(means).collect()
}
