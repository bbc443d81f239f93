//! Finds the doubts and the biases under which the [`Cases`] have the least log-loss. A case's scores `s` become
//!
//! ```text
//! (s + Σ bias) / (1 + Σ doubt)   in a table, where   bias = doubt · log prior + a · usual + shift
//! s · exp(−Σ doubt)              beside texts
//! ```
//!
//! The sums are over the columns that it lacks. `usual` is what the column's mean value adds to the scores. Every case also
//! lacks one imaginary column, whose allowance is fitted first, on the real rows. It takes up whatever is wrong with the folds' models, and is
//! then thrown away.
//!
//! A table's own rows may have gaps, and its folds' calibration then suits the mix of whole rows and others. If that clearly
//! does not suit the whole ones, they get [their own](calibration_of_whole_rows) in place of the imaginary column's
//! allowance, and the model keeps it.

use std::{collections::BTreeSet, ops::Range};

use rotamax_kernel::{Calibration, CandidateLosses, exp, fast_exp, ln, lowering_of_best_score};

use super::cases::{Case, Cases};
use crate::solver::{Limits, minimise_function};

/// When each fit ends.
const ROUGHLY: Limits = Limits { distance: 2e-4, passes: 30 };

/// Rows that really lack a cell may do so for a reason, which the model has then learnt. So they count these many times in
/// turn, until the allowances raise the loss of the real rows by at most the next share.
const EMPHASES: [f64; 5] = [1.0, 4.0, 16.0, 64.0, 256.0];
const MOST_COST: f64 = 0.005;

/// For that, the mean loss counts as at least this.
const LEAST_LOSS: f64 = 0.2;

/// The penalties on the classes' shifts that are tried in turn, for as long as each lowers the loss of other rows by the next share.
const PENALTIES: [f64; 4] = [64.0, 16.0, 4.0, 1.0];
const LEAST_GAIN: f64 = 0.002;

/// Biases may lower top-1 by this many standard errors.
const STANDARD_ERRORS: f64 = 2.0;

/// Whole rows get their own calibration if the doubts lower the real rows' loss by this much, and by 1 for each column
/// that some of them lack. Chance gives half of the latter.
const LEAST_GAIN_OF_DOUBTS: f64 = 4.0;

/// The weight of a case from which several columns were taken. One gap is what users meet most.
const WEIGHT_OF_SEVERAL_GAPS: f64 = 0.5;

/// A smaller doubt is none, and none is larger than the next.
const LEAST_DOUBT: f32 = 0.01;
const MOST_DOUBT: f32 = 5000.0;

/// What may be fitted.
pub(super) enum Form {
    Table(Option<Biases>),
    Texts,
}

/// What a table's biases are made of.
pub(super) struct Biases {
    pub log_priors: Vec<f32>,
    /// In each fold's model and then in the last, the scores of the usual value of each column that can have biases.
    pub of_usual: Vec<Vec<Option<Vec<f32>>>>,
}

/// What a row gets for lacking one column.
#[derive(Clone, Default)]
pub(super) struct Allowance {
    pub doubt: f32,
    /// One for each class, or none.
    pub biases: Vec<f32>,
}

/// What rows get for their gaps.
#[derive(Default)]
pub(super) struct Allowances {
    /// One for each column, or none if none can be had without harm to the real rows.
    pub of_columns: Vec<Allowance>,
    /// The calibration that the cases' scores get first, if their own does not suit whole rows.
    pub of_whole_rows: Option<Calibration>,
}

/// Fits the allowances of the `cases`.
pub(super) fn run(cases: &Cases, form: &Form) -> Allowances {
    if cases.cases.is_empty() {
        return Allowances::default();
    }
    let own = matches!(form, Form::Table(_)).then(|| calibration_of_whole_rows(cases)).flatten();
    let with = |of_whole_rows| {
        let of_columns = fit_columns(cases, form, of_whole_rows)?;
        Some(Allowances { of_columns, of_whole_rows })
    };
    own.and_then(|it| with(Some(it))).or_else(|| with(None)).unwrap_or_default()
}

/// The calibration of the real rows once each has had a factor for its gaps, if those factors clearly help. So it is found even
/// if few rows are whole.
fn calibration_of_whole_rows(cases: &Cases) -> Option<Calibration> {
    let real =
        || cases.cases.iter().zip(cases.scores.chunks(cases.classes)).filter(|it| it.0.is_real);
    let lacked = BTreeSet::from_iter(real().flat_map(|it| &it.0.gaps)).len();
    if lacked == 0 {
        return None;
    }
    let mut fit = GapFit::new(cases, &Form::Texts, None);
    let weight = |case: &Case| f64::from(case.is_real) * case.weight;
    let before = fit.loss(&fit.numbers, weight, None);
    fit.minimise(0..cases.columns + 1, 1.0, |case| case.is_real);
    if before - fit.loss(&fit.numbers, weight, None) < LEAST_GAIN_OF_DOUBTS + lacked as f64 {
        return None;
    }
    let (mut losses, allowances) = (CandidateLosses::default(), fit.allowances_in(0, &fit.numbers));
    for (case, scores) in real() {
        let doubts = case.gaps.iter().map(|&it| allowances[usize::from(it)].doubt);
        let (factor, _) = fit.factor(doubts.sum());
        let scores = Vec::from_iter(scores.iter().map(|it| it * factor));
        losses.add_scores(&scores, case.class, case.weight);
    }
    let odds_compression = cases.cases[0].odds_compression;
    Some(losses.fit(Calibration { temperature: 1.0, odds_compression }).0)
}

/// Returns each column's allowance, unless all would harm the real rows. A table gets the richest that keeps its
/// top-1: with shifts, with plain biases, or with doubts alone, which change no row's best class.
fn fit_columns(cases: &Cases, form: &Form, whole: Option<Calibration>) -> Option<Vec<Allowance>> {
    let without_biases = matches!(form, Form::Table(Some(_))).then_some(&Form::Table(None));
    let has_real_gaps = cases.cases.iter().any(|it| it.is_real && !it.gaps.is_empty());
    for form in [form].into_iter().chain(without_biases) {
        let mut fit = GapFit::new(cases, form, whole);
        for &emphasis in &EMPHASES[..if has_real_gaps { EMPHASES.len() } else { 1 }] {
            fit.emphasis = emphasis;
            fit.minimise(0..cases.columns, 1.0, |_| true);
            let shifted = fit.with_shifts();
            let mut candidates = shifted.iter().chain(fit.keeps_top1(|_| true).then_some(&fit));
            if let Some(found) = candidates.find(|it| it.spares_real_rows(|_| true)) {
                return Some(found.of_real_columns());
            }
        }
    }
    None
}

/// A fit in progress.
#[derive(Clone)]
struct GapFit<'a> {
    cases: &'a Cases,
    form: &'a Form,
    /// See [`Allowances::of_whole_rows`].
    whole: Option<Calibration>,
    /// For each column and then the imaginary one: the number that gives its doubt, its `a`, and any shifts.
    numbers: Vec<f32>,
    /// For each of those columns, the unit of its shifts. It is empty if there are no shifts.
    units: Vec<f32>,
    /// The factor on the weights of the rows that really have gaps.
    emphasis: f64,
}

impl<'a> GapFit<'a> {
    fn new(cases: &'a Cases, form: &'a Form, whole: Option<Calibration>) -> Self {
        // A table's doubt has no slope at zero.
        let (first, columns) = (if matches!(form, Form::Texts) { 0.0 } else { 0.5 }, cases.columns);
        let numbers = vec![0.0; 2 * (columns + 1)];
        let mut fit = Self { cases, form, whole, numbers, units: Vec::new(), emphasis: 1.0 };
        if whole.is_none() {
            fit.numbers[2 * columns] = first;
            fit.minimise(columns..columns + 1, 1.0, |case| case.is_real);
        }
        fit.numbers.iter_mut().step_by(2).take(columns).for_each(|it| *it = first);
        fit
    }

    /// The factor on the cases' scores, before any allowance.
    fn sharpness(&self) -> f32 {
        self.whole.map_or(1.0, |it| 1.0 / it.temperature)
    }

    /// How many numbers each column has.
    fn width(&self) -> usize {
        2 + if self.units.is_empty() { 0 } else { self.cases.classes }
    }

    /// The doubt that a number gives, and its derivative. A table's is never negative.
    fn doubt(&self, number: f32) -> (f32, f32) {
        let Form::Table(_) = self.form else { return (number, 1.0) };
        let rising = exp(2.0 * f64::from(number.clamp(-8.0, 8.0)));
        (((rising + 1.0 / rising - 2.0) / 4.0) as f32, ((rising - 1.0 / rising) / 2.0) as f32)
    }

    /// The factor on the scores of a case with this sum of doubts, and the derivative of its logarithm.
    fn factor(&self, doubts: f32) -> (f32, f32) {
        match self.form {
            Form::Table(_) => (1.0 / (1.0 + doubts), -1.0 / (1.0 + doubts)),
            Form::Texts => (exp((-doubts).clamp(-8.0, 8.0).into()) as f32, -1.0),
        }
    }

    /// The log priors and the scores of the usual value, if this column has biases. The imaginary one has no usual value.
    fn parts_of_bias(&self, model: usize, column: usize) -> Option<(&'a [f32], &'a [f32])> {
        let Form::Table(Some(biases)) = self.form else { return None };
        let usual = biases.of_usual[model].get(column).map_or(Some(&[][..]), |it| it.as_deref())?;
        Some((&biases.log_priors, usual))
    }

    /// The allowances that some `numbers` give each fold's model, and then the last.
    fn allowances(&self, numbers: &[f32]) -> Vec<Vec<Allowance>> {
        (0..=self.cases.folds).map(|model| self.allowances_in(model, numbers)).collect()
    }

    fn allowances_in(&self, model: usize, numbers: &[f32]) -> Vec<Allowance> {
        let of_column = |(column, numbers): (usize, &[f32])| {
            let (doubt, mut biases) = (self.doubt(numbers[0]).0, Vec::new());
            if let Some((log_priors, usual)) = self.parts_of_bias(model, column) {
                biases.extend(log_priors.iter().map(|it| doubt * it));
                add_multiple(&mut biases, usual, numbers[1]);
                add_multiple(&mut biases, &numbers[2..], *self.units.get(column).unwrap_or(&0.0));
            }
            Allowance { doubt, biases }
        };
        numbers.chunks(self.width()).enumerate().map(of_column).collect()
    }

    /// The allowances, without the imaginary column's.
    fn of_real_columns(&self) -> Vec<Allowance> {
        let mut allowances = self.allowances_in(self.cases.folds, &self.numbers);
        allowances.pop();
        for (column, allowance) in (0..).zip(&mut allowances) {
            if !self.cases.cases.iter().any(|it| it.gaps.contains(&column)) {
                *allowance = Allowance::default();
            }
            let doubt = allowance.doubt;
            allowance.doubt = if doubt.abs() < LEAST_DOUBT { 0.0 } else { doubt.min(MOST_DOUBT) };
        }
        allowances
    }

    /// The fit that also has a shift for each column and class, if those help rows that they were not fitted to.
    fn with_shifts(&self) -> Option<Self> {
        let Form::Table(Some(_)) = self.form else { return None };
        let (mut fit, zeros) = (self.clone(), vec![0.0; self.cases.classes]);
        fit.units = self.allowances_in(0, &self.numbers).iter().map(|it| 1.0 + it.doubt).collect();
        fit.numbers = self.numbers.chunks(2).flat_map(|it| [it, &zeros].concat()).collect();
        let checked_loss = |fit: &Self| {
            let weight = |case: &Case| f64::from(case.is_checked) * self.weight(case);
            fit.loss(&fit.numbers, weight, None)
        };
        let (mut best, mut least) = (None, checked_loss(self));
        for penalty in PENALTIES {
            fit.minimise(0..self.cases.columns, penalty, |case| !case.is_checked);
            let loss = checked_loss(&fit);
            let is_sound =
                fit.keeps_top1(|it| it.is_checked) && fit.spares_real_rows(|it| it.is_checked);
            if loss >= least * (1.0 - LEAST_GAIN) || !is_sound {
                break;
            }
            (best, least) = (Some((fit.clone(), penalty)), loss);
        }
        let (mut fit, penalty) = best?;
        fit.minimise(0..self.cases.columns, penalty, |_| true);
        Some(fit)
    }

    /// Whether the biases leave the `chosen` cases right as often as they are without any, but for luck. A lower
    /// log-loss does not ensure that. Cases with one gap, with several and with real ones are judged apart.
    fn keeps_top1(&self, chosen: impl Fn(&Case) -> bool) -> bool {
        let (allowances, mut sums) = (self.allowances(&self.numbers), [[0.0; 2]; 3]);
        let cases = self.cases.cases.iter().zip(self.cases.scores.chunks(self.cases.classes));
        for (case, scores) in cases.filter(|(case, _)| chosen(case)) {
            let is_right = |scores: &[f32]| scores.iter().all(|&it| it <= scores[case.class]);
            let mut biased = Vec::from_iter(scores.iter().map(|it| it * self.sharpness()));
            for &column in &case.gaps {
                add_multiple(&mut biased, &allowances[case.fold][usize::from(column)].biases, 1.0);
            }
            let gain = case.weight * (f64::from(is_right(&biased)) - f64::from(is_right(scores)));
            let sums = &mut sums[if case.is_real { 0 } else { case.gaps.len().clamp(1, 2) }];
            *sums = [sums[0] + gain, sums[1] + gain * gain];
        }
        sums.iter().all(|[gain, squares]| gain + STANDARD_ERRORS * squares.sqrt() >= 0.0)
    }

    /// Whether the allowances cost little on those of the `chosen` cases that are real.
    fn spares_real_rows(&self, chosen: impl Fn(&Case) -> bool) -> bool {
        let mut without = self.numbers.clone();
        without[..self.cases.columns * self.width()].fill(0.0);
        let weight = |case: &Case| f64::from(case.is_real && chosen(case)) * case.weight;
        let least = LEAST_LOSS * self.cases.cases.iter().map(weight).sum::<f64>();
        let with = self.loss(&self.numbers, weight, None);
        let without = Self { whole: None, ..self.clone() }.loss(&without, weight, None);
        with - without <= MOST_COST * without.max(least)
    }

    fn weight(&self, case: &Case) -> f64 {
        match (case.is_real, case.gaps.len()) {
            (true, 1..) => self.emphasis * case.weight,
            (false, 2..) => WEIGHT_OF_SEVERAL_GAPS * case.weight,
            _ => case.weight,
        }
    }

    /// Moves the numbers of the `free` columns to the least loss of the `chosen` cases, with this `penalty` on the shifts.
    fn minimise(&mut self, free: Range<usize>, penalty: f64, chosen: impl Fn(&Case) -> bool) {
        let (mut numbers, width) = (std::mem::take(&mut self.numbers), self.width());
        let classes = self.cases.classes;
        let evaluate = |numbers: &[f32], gradient: &mut [f32], steps: Option<&mut [f32]>| {
            let mut sums = vec![Sums::new(classes); self.cases.folds * (self.cases.columns + 1)];
            let weight = |case: &Case| f64::from(chosen(case)) * self.weight(case);
            let mut total = self.loss(numbers, weight, Some(&mut sums));
            let mut curvatures = vec![0.0; numbers.len()];
            gradient.fill(0.0);
            for (place, sums) in sums.iter().enumerate() {
                let (fold, column) =
                    (place / (self.cases.columns + 1), place % (self.cases.columns + 1));
                let own = column * width..(column + 1) * width;
                let slope = self.doubt(numbers[own.start]).1;
                let (gradient, curvatures) = (&mut gradient[own.clone()], &mut curvatures[own]);
                gradient[0] += slope * sums.of_doubt;
                curvatures[0] += slope * slope * sums.squares;
                let Some((log_priors, usual)) = self.parts_of_bias(fold, column) else { continue };
                gradient[0] += slope * dot(&sums.of_biases, log_priors);
                gradient[1] += dot(&sums.of_biases, usual);
                curvatures[1] += sums.squares * dot(usual, usual) / classes as f32;
                let unit = *self.units.get(column).unwrap_or(&0.0);
                add_multiple(&mut gradient[2..], &sums.of_biases, unit);
                for (to, &prior) in curvatures[2..].iter_mut().zip(log_priors) {
                    *to += sums.squares * unit * unit * fast_exp(prior);
                }
            }
            let penalty_of = |place: usize| if place % width < 2 { 1.0 } else { penalty as f32 };
            for (place, (slope, number)) in gradient.iter_mut().zip(numbers).enumerate() {
                let is_free = free.contains(&(place / width));
                *slope = if is_free { *slope + penalty_of(place) * number } else { 0.0 };
                total += f64::from(penalty_of(place) * number * number / 2.0);
            }
            for (place, step) in steps.into_iter().flatten().enumerate() {
                *step = 1.0 / (curvatures[place] + penalty_of(place));
            }
            total
        };
        minimise_function(evaluate, &mut numbers, ROUGHLY);
        self.numbers = numbers;
    }

    /// The cases' loss under some `numbers`. It adds their derivatives to the `sums` of each fold and column, if there are any.
    fn loss(
        &self,
        numbers: &[f32],
        weight: impl Fn(&Case) -> f64,
        mut sums: Option<&mut [Sums]>,
    ) -> f64 {
        let Cases { cases, scores, classes, columns, .. } = self.cases;
        let (allowances, sharpness) = (self.allowances(numbers), self.sharpness());
        let (mut total, mut changed, mut slopes) = (0.0, vec![0.0; *classes], vec![0.0; *classes]);
        for (case, scores) in cases.iter().zip(scores.chunks(*classes)) {
            let weight = weight(case);
            if weight == 0.0 {
                continue;
            }
            let allowances = &allowances[case.fold];
            let gaps = || case.gaps.iter().map(|&it| usize::from(it)).chain([*columns]);
            let (factor, slope) = self.factor(gaps().map(|it| allowances[it].doubt).sum());
            changed.iter_mut().zip(scores).for_each(|(to, it)| *to = it * sharpness);
            gaps().for_each(|it| add_multiple(&mut changed, &allowances[it].biases, 1.0));
            changed.iter_mut().for_each(|it| *it *= factor);
            let compression = self.whole.map_or(case.odds_compression, |it| it.odds_compression);
            total += weight * loss_and_slopes(&changed, (case.class, compression), &mut slopes);
            let Some(sums) = &mut sums else { continue };
            let (weight, of_factor) = (weight as f32, dot(&slopes, &changed));
            for column in gaps() {
                let sums = &mut sums[case.fold * (columns + 1) + column];
                sums.of_doubt += weight * slope * of_factor;
                sums.squares += weight * slope * slope;
                if !allowances[column].biases.is_empty() {
                    add_multiple(&mut sums.of_biases, &slopes, weight * factor);
                }
            }
        }
        total
    }
}

/// The derivatives of the loss by one column's allowance.
#[derive(Clone)]
struct Sums {
    of_doubt: f32,
    of_biases: Vec<f32>,
    /// About its curvature by the doubt.
    squares: f32,
}

impl Sums {
    fn new(classes: usize) -> Self {
        Self { of_doubt: 0.0, of_biases: vec![0.0; classes], squares: 0.0 }
    }
}

/// Returns the log-loss of a row of this `class` with these `scores`, and overwrites its `slopes` by each of them.
fn loss_and_slopes(
    scores: &[f32],
    (class, odds_compression): (usize, f32),
    slopes: &mut [f32],
) -> f64 {
    let (mut best, mut second) = (0, f32::MIN);
    for (other, &score) in scores.iter().enumerate().skip(1) {
        second = second.max(score.min(scores[best]));
        best = if score > scores[best] { other } else { best };
    }
    slopes
        .iter_mut()
        .zip(scores)
        .for_each(|(to, it)| *to = fast_exp((it - second).clamp(-60.0, 0.0)));
    slopes[best] = 0.0;
    let rest: f32 = slopes.iter().sum();
    let log_rest = f64::from(second) + ln(rest.into());
    let plain = f64::from(scores[best]) - log_rest;
    let lowering = lowering_of_best_score(plain, odds_compression);
    let kept = 1.0 - (lowering_of_best_score(plain + 1e-3, odds_compression) - lowering) / 1e-3;
    // The log-odds against the true side: the best class if it is right, and else all the others.
    let sign = if class == best { -1.0 } else { 1.0 };
    let against = (sign * (plain - lowering)).max(-40.0);
    let odds = exp(-against.abs());
    let (mut loss, wrong) =
        (against.max(0.0) + ln(1.0 + odds), if against > 0.0 { 1.0 } else { odds } / (1.0 + odds));
    let of_best = (sign * wrong * kept) as f32;
    let of_rest = (f32::from(class != best) - of_best) / rest;
    slopes.iter_mut().for_each(|it| *it *= of_rest);
    slopes[best] = of_best;
    if class != best {
        loss += log_rest - f64::from(scores[class]);
        slopes[class] -= 1.0;
    }
    loss
}

fn add_multiple(sums: &mut [f32], values: &[f32], factor: f32) {
    sums.iter_mut().zip(values).for_each(|(sum, value)| *sum += factor * value);
}

fn dot(a: &[f32], b: &[f32]) -> f32 {
    a.iter().zip(b).map(|(a, b)| a * b).sum()
}

#[cfg(test)]
mod tests {
    use rotamax_kernel::mix;

    use super::*;

    fn case(class: usize, gaps: Vec<u16>) -> Case {
        let is_real = gaps.is_empty();
        Case {
            class,
            fold: 0,
            weight: 1.0,
            odds_compression: 0.3,
            gaps,
            is_real,
            is_checked: false,
        }
    }

    #[test]
    fn the_slopes_are_those_of_the_loss() {
        let (scores, mut slopes) = ([0.5, 3.0, -1.0, 1.5], [0.0; 4]);
        for (own, class) in (0..4).flat_map(|own| (0..4).map(move |it| (own, it))) {
            let mut moved = scores;
            moved[class] += 0.01;
            let after = loss_and_slopes(&moved, (own, 0.3), &mut slopes);
            let before = loss_and_slopes(&scores, (own, 0.3), &mut slopes);
            assert!(((after - before) / 0.01 - f64::from(slopes[class])).abs() < 0.01);
        }
    }

    /// The doubt for a column without which the scores have this many times the `noise`. The true class leads by `lead`.
    fn doubt_for(lead: f32, noise: f32) -> f32 {
        let mut cases = Cases { cases: vec![], scores: vec![], classes: 4, columns: 1, folds: 1 };
        for (row, has_gap) in (0..400).flat_map(|row| [(row, false), (row, true)]) {
            cases.cases.push(case(row % 4, Vec::from_iter(has_gap.then_some(0))));
            cases.scores.extend((0..4).map(|class| {
                let drawn = (mix((4 * row + class) as u64) % 100) as f32 / 25.0;
                f32::from(class == row % 4) * lead + drawn * if has_gap { noise } else { 1.0 }
            }));
        }
        run(&cases, &Form::Table(None)).of_columns[0].doubt
    }

    #[test]
    fn a_gap_gets_a_doubt_for_its_own_noise_and_not_for_that_of_poor_folds() {
        assert!(doubt_for(8.0, 10.0) > 3.0);
        assert!(doubt_for(0.0, 1.0) < 0.5);
    }
}
