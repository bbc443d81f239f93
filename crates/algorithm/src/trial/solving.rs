//! Runs the solver on all of a small data set: always for the exact recipe, and for a table if it wins on held-out rows.

use rotamax_base::Result;
use rotamax_kernel::{Calibration, SoftmaxRows};

use super::{
    fold::Fold,
    gaps,
    losses::Losses,
    sample::{Sample, SampleSize, SampledRow},
    search::{Candidate, Split},
};
use crate::{
    Config, DataStats, Row, Schedule,
    schedule::{Fit, class_weights},
    solver::{Design, Ending, Group, Limits, Objective, Settings, minimise},
    weight_histogram::to_power,
};

/// A table's penalties are chosen, and its model is judged, on at most this much data.
pub(super) const SEARCH_SAMPLE: SampleSize = SampleSize { rows: 1 << 13, cells: 1 << 19 };

/// When the last fit ends. A table's must stay like the rough fits that its settings and its calibration were chosen with.
const FOR_A_TABLE: Limits = Limits { distance: 5e-4, passes: 300 };
const EXACTLY: Limits = Limits { distance: 1e-7, passes: 3000 };

/// It also ends after this much [`Objective::work`].
const MOST_WORK: u64 = 1 << 33;

/// A row is huge if its `‖x‖²`, without the rescaled columns, is over this many times the typical one.
const HUGE_ROW: f64 = 1000.0;

/// A solved job's schedule, and how close its model is to the optimum.
pub(super) type Solved = (Schedule, Ending);

/// Minimises the exact recipe's objective, unless the data needs what only tiles do. They scale values that are all huge or
/// all tiny. They also keep [oddities](has_oddities) from spoiling the model, which a user's own `C` forgoes.
pub(super) fn solve_exactly(config: &Config, sample: &Sample) -> Result<Option<Solved>> {
    let (stats, rows) = (sample.stats, || sample.rows().map(|it| it.row));
    let schedule = Schedule::for_solver(config, stats, sample.order)?;
    if schedule.recipe.units.scale != 1.0 || (config.c.is_none() && has_oddities(sample)) {
        return Ok(None);
    }
    let mut design = Design::of_features(stats, rows());
    let encoded = design.fit(rows());
    let (factors, _) = class_weights(config, stats)?;
    let weight = |row: Row| f64::from(row.weight) * factors[row.class as usize];
    let chosen = weighted(rows().map(weight), rows().count() as f64);
    let objective = Objective::new(&encoded, chosen, stats.classes.len());
    let penalty = schedule.penalty() * objective.total_weight();
    let penalties = design.coordinates.iter().map(|it| match it.group {
        Group::Intercept => 0.0,
        _ => (penalty / it.size).min(1e15) as f32,
    });
    let settings = Settings { penalties: penalties.collect(), margin: 0.0 };
    let start = vec![0.0; design.coordinates.len() * stats.classes.len()];
    let (fit, loss, ending) =
        finish((&design, &objective), (&settings, start), (EXACTLY, Calibration::NONE));
    Ok(Some((schedule.with_solution(&fit, loss), ending)))
}

/// Whether the data has tiny columns of noise, with which the optimum would memorise the rows, or huge rows that would decide it.
fn has_oddities(sample: &Sample) -> bool {
    let DataStats { columns, typical_norm, muted, .. } = sample.stats;
    let is_huge = |sampled: SampledRow| {
        let is_plain =
            |feature: &u32| columns.binary_search_by_key(feature, |it| it.feature).is_err();
        let values = sampled.row.nonzeros().filter(|it| is_plain(&it.0)).map(|it| f64::from(it.1));
        values.map(|it| it * it).sum::<f64>() > HUGE_ROW * typical_norm
    };
    muted.is_some() || sample.rows().any(is_huge)
}

/// Solves a table, unless stochastic gradient descent with the options of the `rival` does as well on held-out rows.
pub(super) fn solve_table(
    (config, rival): (&Config, &Config),
    sample: &Sample,
) -> Result<Option<Solved>> {
    let (stats, searched) = (sample.stats, sample.first_rows(SEARCH_SAMPLE));
    let folds = Fold::all(sample, &searched);
    if folds.is_empty() {
        return Ok(None);
    }
    let of_rival = Losses::of(&folds, |_, fold| fold.train(rival))?;

    let mut design = Design::of_table(stats);
    let encoded = design.fit(sample.rows().map(|it| it.row));
    let power = config.weight_power.unwrap_or(1.0);
    let weight = |it: SampledRow| {
        to_power(it.row.weight.into(), power) * sample.label_weights[it.row.class as usize]
    };
    // Copies add no evidence.
    let worth = |rows: usize| match stats.copies.repeats {
        0 => rows as f64,
        _ => (rows as u64).min(stats.distinct_rows()) as f64,
    };
    let weights = weighted(searched.iter().copied().map(weight), worth(searched.len()));
    let splits =
        Vec::from_iter(folds.iter().map(|&fold| split(fold, &searched, &weights, &encoded)));
    let mut best = Candidate::search(&design, &splits);
    let calibration = best.calibration(&splits);
    let judged = Schedule::for_solver(rival, stats, sample.order)?;
    let of_folds = splits.iter().zip(&best.weights);
    let fits = Vec::from_iter(
        of_folds.map(|(it, weights)| fit((&design, &it.learnt), weights, calibration)),
    );
    let losses = Losses::of(&folds, |number, _| Ok(judged.blocks_of(&fits[number])))?;
    // The solver's settings were chosen on these same rows, so a tie is not enough.
    let gain = losses.gain_over(&of_rival);
    if gain.mean <= gain.error {
        return Ok(None);
    }

    let chosen = weighted(sample.rows().map(weight), worth(sample.rows().count()));
    let objective = Objective::new(&encoded, chosen, stats.classes.len());
    let schedule = Schedule::for_solver(config, stats, sample.order)?;
    let start = best.weights.drain(..).next().expect("there is a fold");
    let (mut fit, loss, ending) =
        finish((&design, &objective), (&best.settings, start), (FOR_A_TABLE, calibration));
    let model = (&mut fit, &objective, &schedule.balancing[..]);
    gaps::allow_in_solution(model, (&folds, &fits), &judged)?;
    Ok(Some((schedule.with_solution(&fit, loss), ending)))
}

/// Numbers some rows, and rescales their `weights` to add up to `total`.
fn weighted(weights: impl Iterator<Item = f64> + Clone, total: f64) -> Vec<(u32, f32)> {
    let factor = total / weights.clone().sum::<f64>();
    (0..).zip(weights.map(|weight| (weight * factor) as f32)).collect()
}

/// Divides a fold's `rows`, which are the first of the `encoded` ones and are learnt with these `weights`.
fn split<'a>(
    fold: Fold,
    rows: &[SampledRow],
    weights: &[(u32, f32)],
    encoded: &'a SoftmaxRows,
) -> Split<'a> {
    let (mut learnt, mut held_out, starved) = (Vec::new(), Vec::new(), fold.starved_classes());
    let total: f64 = rows.iter().map(|row| fold.weight_in_judging(row)).sum();
    let unit = total / weights.iter().map(|it| f64::from(it.1)).sum::<f64>();
    for (row, &(number, weight)) in rows.iter().zip(weights) {
        match fold.holds_out(row) {
            true if !starved.lets_count(row.row.class) => {}
            true => held_out.push((number, (fold.weight_in_judging(row) / unit) as f32)),
            false => learnt.push((number, weight)),
        }
    }
    Split { learnt: Objective::new(encoded, learnt, fold.sample.stats.classes.len()), held_out }
}

/// Makes the last fit, from some first `weights`. It also returns the mean loss.
fn finish(
    (design, objective): (&Design, &Objective),
    (settings, mut weights): (&Settings, Vec<f32>),
    (limits, calibration): (Limits, Calibration),
) -> (Fit, f64, Ending) {
    let passes = u64::from(limits.passes).min(MOST_WORK / objective.work(weights.len())) as u32;
    let ending = minimise(objective, settings, &mut weights, Limits { passes, ..limits });
    let loss = objective.mean_loss(&weights, 1.0 / calibration.temperature);
    (fit((design, objective), &weights, calibration), loss, ending)
}

fn fit(
    (design, objective): (&Design, &Objective),
    weights: &[f32],
    calibration: Calibration,
) -> Fit {
    let classes = objective.classes();
    // A number that is added to every class's weight changes no probability, and the optimum has none.
    let means =
        Vec::from_iter(weights.chunks(classes).map(|it| it.iter().sum::<f32>() / classes as f32));
    let of_class = |class: usize| {
        let own = weights.chunks(classes).zip(&means).map(|(it, mean)| it[class] - mean);
        let (intercept, weights) = design.to_features(own);
        (intercept + f64::from(objective.log_prior(class)), weights)
    };
    Fit { classes: (0..classes).map(of_class).collect(), calibration, gaps: Vec::new() }
}
