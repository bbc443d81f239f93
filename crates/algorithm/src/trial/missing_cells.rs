//! Fits what a solved table says of a row that lacks a cell.
//!
//! A solved model has large weights, which cancel only while a row has all its columns. So one column at a time is
//! taken out of the held-out rows, and their scores `s` are fitted to
//!
//! ```text
//! (s + bias) / (1 + doubt)
//! ```
//!
//! The bias, which each class has, keeps the classes' priors whole. A row that lacks several columns adds up their biases and their doubts,
//! as if each column had left noise of its own. The doubts become [`GapRule`]s. A bias needs no place in the model: it
//! is added to the intercepts, and taken from the weights of the column's bins, which share one unit in any row that has it.
//! A category has no bias, because the example blocks do not keep its values exactly.
//! `journal/missing-cells.md` has the measurements.

use rotamax_kernel::{exp, fast_exp, ln};

use super::batch::Tally;
use crate::{DataStats, GapRule, Row, TableColumn, schedule::Fit};

/// The rows that are tried have at most this many scores, over all the columns.
const MOST_SCORES: usize = 1 << 20;

/// If this many training rows lack a column, the held-out rows that do count for as much as those that it is taken from.
const TELLING_ROWS: f64 = 30.0;

/// One more than a doubt is a power of this ratio, up to the next number.
const RATIO: f64 = 1.3;
const MOST_POWER: i32 = 32;

/// Each further power must gain this much log-likelihood.
const LEAST_GAIN: f64 = 0.25;

/// No bias adds more to a weight than this many times the model's largest, or rounding would spoil the small ones.
const MOST_GROWTH: f64 = 2.0;

/// The doubt and the biases are fitted in turn this many times, and the biases take this many steps each time.
const ROUNDS: usize = 3;
const STEPS: usize = 3;

/// A row that the model of its fold has not learnt.
pub(super) struct HeldOutRow<'a> {
    pub row: Row<'a>,
    pub weight: f64,
    pub fold: usize,
    /// They are not yet divided by the temperature.
    pub scores: Vec<f32>,
}

/// What a row gets for lacking one column.
struct Allowance {
    column: usize,
    doubt: f32,
    /// For each of the column's features, the value that stands in for the missing one.
    usual: Vec<(u32, f64)>,
    /// Each class's bias, beside its score for the `usual` values.
    biases: Vec<f64>,
}

/// The allowances of one table.
pub(super) struct MissingCells<'a> {
    stats: &'a DataStats,
    /// For each feature, its column.
    columns: Vec<usize>,
    allowances: Vec<Allowance>,
}

impl<'a> MissingCells<'a> {
    /// Fits the allowances on `held_out` rows, given the model of each fold. `rows` are all the data's.
    pub fn fit<'b>(
        (stats, rows): (&'a DataStats, impl Iterator<Item = Row<'b>>),
        (folds, log_priors): (&[Fit], &[f32]),
        mut held_out: Vec<HeldOutRow>,
    ) -> Self {
        let (mut cells, lacking_rows) = Self::of_rows(stats, rows);
        let calibration = folds[0].calibration;
        let most_rows = MOST_SCORES / (log_priors.len() * stats.table.len());
        let mut doubts = vec![0.0; held_out.len()];
        for (column, lacking_rows) in lacking_rows.into_iter().enumerate() {
            // A number column with one bin only says whether it is missing.
            if stats.table[column].bins.len() == 1 {
                continue;
            }
            let is_lacking = Vec::from_iter(
                held_out.iter().map(|it| cells.nonzeros(it.row, column).next().is_none()),
            );
            let chosen = |lacks: bool| {
                Vec::from_iter((0..held_out.len()).filter(|&it| is_lacking[it] == lacks))
            };
            let [mut whole, mut lacking] = [false, true].map(chosen);
            whole.truncate(most_rows);
            lacking.truncate(most_rows);
            // Rows that really lack a cell may do so for a reason, which the model has then learnt.
            let share_of_whole = TELLING_ROWS / (TELLING_ROWS + lacking_rows as f64);
            let has_bias = !stats.table[column].bins.is_empty();
            let usual = match has_bias {
                true => {
                    cells.usual(whole.iter().map(|&it| held_out[it].row), column, share_of_whole)
                }
                false => Vec::new(),
            };
            let of_usual = Vec::from_iter(folds.iter().map(|fit| scores(fit, &usual)));

            let mut trial = Trial::new(log_priors, calibration.odds_compression, has_bias);
            let mut with_cell = Vec::new();
            for (numbers, share) in [(&whole, share_of_whole), (&lacking, 1.0 - share_of_whole)] {
                let total: f64 = numbers.iter().map(|&it| held_out[it].weight).sum();
                for &number in numbers {
                    let HeldOutRow { row, weight, fold, scores: all } = &held_out[number];
                    let own = scores(&folds[*fold], &Vec::from_iter(cells.nonzeros(*row, column)));
                    let rest = all.iter().zip(own).map(|(all, own)| all - own as f32);
                    trial.scores.extend(rest.map(|it| it / calibration.temperature));
                    with_cell.extend(all.iter().map(|it| it / calibration.temperature));
                    trial.rows.push(TriedRow {
                        class: row.class as usize,
                        weight: weight / total * share,
                        fold: *fold,
                        doubt: doubts[number],
                    });
                }
            }
            let temperature = f64::from(calibration.temperature);
            let Some((doubt, biases)) = trial.run(with_cell, &of_usual, temperature) else {
                continue;
            };
            let biases = Vec::from_iter(biases.iter().map(|&it| f64::from(it) * temperature));
            for number in (0..held_out.len()).filter(|&it| is_lacking[it]) {
                let HeldOutRow { fold, scores, .. } = &mut held_out[number];
                let added = biases.iter().zip(&of_usual[*fold]);
                scores.iter_mut().zip(added).for_each(|(to, (a, b))| *to += (a + b) as f32);
                doubts[number] += doubt;
            }
            cells.allowances.push(Allowance { column, doubt, usual, biases });
        }
        cells
    }

    /// Has no allowances yet. It also returns how many of the `rows` lack each column.
    fn of_rows<'b>(stats: &'a DataStats, rows: impl Iterator<Item = Row<'b>>) -> (Self, Vec<u64>) {
        let mut columns = vec![0; stats.shape.features as usize];
        for (number, column) in stats.table.iter().enumerate() {
            column.features.iter().cloned().flatten().for_each(|it| columns[it as usize] = number);
        }
        let (mut last_rows, mut counts) = (vec![0; stats.table.len()], vec![0; stats.table.len()]);
        let mut read = 0_u64;
        for row in rows {
            read += 1;
            for (feature, _) in row.nonzeros() {
                let column = columns[feature as usize];
                counts[column] += u64::from(std::mem::replace(&mut last_rows[column], read) < read);
            }
        }
        let lacking = counts.into_iter().map(|it| read - it).collect();
        (Self { stats, columns, allowances: Vec::new() }, lacking)
    }

    fn nonzeros(&self, row: Row, column: usize) -> impl Iterator<Item = (u32, f64)> {
        let own = row.nonzeros().filter(move |it| self.columns[it.0 as usize] == column);
        own.map(|(feature, value)| (feature, value.into()))
    }

    /// This `share` of the mean values that some `rows` have in a column.
    fn usual<'b>(
        &self,
        rows: impl ExactSizeIterator<Item = Row<'b>>,
        column: usize,
        share: f64,
    ) -> Vec<(u32, f64)> {
        let (mut sums, factor) = (std::collections::BTreeMap::new(), share / rows.len() as f64);
        for (feature, value) in rows.flat_map(|row| self.nonzeros(row, column)) {
            *sums.entry(feature).or_insert(0.0) += factor * value;
        }
        sums.into_iter().collect()
    }

    /// Gives the allowances to a model, which will get the `balancing` shifts. Rows with all their cells keep their scores.
    pub fn add_to(&self, fit: &mut Fit, balancing: &[f32]) {
        let (mut runs, weights) = (Vec::new(), fit.classes.iter().flat_map(|it| &it.1));
        let most_change = MOST_GROWTH * weights.fold(0.0, |most, it| it.abs().max(most));
        for (number, Allowance { column, doubt, usual, biases }) in (0..).zip(&self.allowances) {
            let of_balancing = f64::from(doubt * fit.calibration.temperature);
            let mut biases =
                Vec::from_iter(scores(fit, usual).iter().zip(biases).map(|(a, b)| a + b));
            biases
                .iter_mut()
                .zip(balancing)
                .for_each(|(to, &it)| *to += of_balancing * f64::from(it));
            let mean = biases.iter().sum::<f64>() / biases.len() as f64;
            let TableColumn { features, bins, .. } = &self.stats.table[*column];
            let units =
                features.iter().cloned().flatten().zip(bins.iter().map(|it| f64::from(it.1)));
            let most = most_change * units.clone().map(|it| it.1).reduce(f64::min).unwrap_or(0.0);
            for ((intercept, weights), bias) in
                fit.classes.iter_mut().zip(biases).filter(|_| most > 0.0)
            {
                let bias = (bias - mean).clamp(-most, most);
                *intercept += bias;
                units.clone().for_each(|(feature, unit)| weights[feature as usize] -= bias / unit);
            }
            runs.extend(
                features.iter().filter(|_| *doubt > 0.0).map(|it| (it.clone(), number, *doubt)),
            );
        }
        fit.gaps = GapRule::of_table(runs);
    }
}

/// What these `nonzeros` add to each class's score.
fn scores(fit: &Fit, nonzeros: &[(u32, f64)]) -> Vec<f64> {
    let of_class =
        |weights: &[f64]| nonzeros.iter().map(|&(at, it)| weights[at as usize] * it).sum();
    fit.classes.iter().map(|(_, weights)| of_class(weights)).collect()
}

struct TriedRow {
    class: usize,
    weight: f64,
    fold: usize,
    /// The sum of the doubts of the earlier columns that it lacks.
    doubt: f32,
}

/// Some rows that all lack one column.
struct Trial<'a> {
    rows: Vec<TriedRow>,
    /// Each row's score for each class, divided by the temperature.
    scores: Vec<f32>,
    log_priors: &'a [f32],
    odds_compression: f32,
    has_bias: bool,
}

impl<'a> Trial<'a> {
    fn new(log_priors: &'a [f32], odds_compression: f32, has_bias: bool) -> Self {
        Self { rows: Vec::new(), scores: Vec::new(), log_priors, odds_compression, has_bias }
    }

    /// Returns the doubt and the biases, unless the rows lose no more by the gap than by luck, or win no more of that back.
    /// `with_cell` are their scores without the gap. Each fold's scores first get those `of_usual` values, which are
    /// not yet divided by the `temperature`.
    fn run(
        mut self,
        with_cell: Vec<f32>,
        of_usual: &[Vec<f64>],
        temperature: f64,
    ) -> Option<(f32, Vec<f32>)> {
        let (classes, weights) = (self.log_priors.len(), self.rows.iter().map(|it| it.weight));
        // The weights then add up to the number of evenly weighted rows that would tell as much.
        let worth = weights.clone().sum::<f64>() / weights.map(|it| it * it).sum::<f64>();
        let mut counts = vec![0.0; classes];
        for row in &mut self.rows {
            row.weight *= worth;
            counts[row.class] += row.weight;
        }
        let mut shifts = vec![0.0; classes];
        let without_cell = std::mem::replace(&mut self.scores, with_cell);
        let (without_gap, _) = self.measure(0, &shifts);
        self.scores = without_cell;
        let (without_allowance, _) = self.measure(0, &shifts);
        // By luck alone, each number that is fitted gains about a half.
        let luck = 2.0 + if self.has_bias { classes as f64 / 2.0 } else { 0.0 };
        if without_allowance - without_gap <= luck {
            return None;
        }
        for (row, scores) in self.rows.iter().zip(self.scores.chunks_mut(classes)) {
            let added = of_usual[row.fold].iter().map(|it| (it / temperature) as f32);
            scores.iter_mut().zip(added).for_each(|(to, it)| *to += it);
        }

        let (mut power, mut best) = (0, self.measure(0, &shifts));
        for round in 0..ROUNDS {
            let before = power;
            for change in [1, -1] {
                while (0..=MOST_POWER).contains(&(power + change))
                    && (power - before) * change >= 0
                    && let next = self.measure(power + change, &shifts)
                    && next.0 + f64::from(change) * LEAST_GAIN < best.0
                {
                    (power, best) = (power + change, next);
                }
            }
            if !self.has_bias || (round > 0 && power == before) {
                break;
            }
            for _ in 0..STEPS {
                for ((shift, count), expected) in shifts.iter_mut().zip(&counts).zip(&best.1) {
                    *shift += (count - expected - *shift) / ((count + expected) / 2.0 + 1.0);
                }
                best = self.measure(power, &shifts);
            }
        }
        // A gap cannot help. If it seems to, the allowance only makes up for poor models in the folds.
        (without_allowance - best.0 > luck && best.0 >= without_gap)
            .then(|| self.allowance(power, &shifts))
    }

    /// The doubt with this `power`, and the biases that add these `shifts` to the final scores.
    fn allowance(&self, power: i32, shifts: &[f64]) -> (f32, Vec<f32>) {
        let doubt = exp(f64::from(power) * ln(RATIO)) - 1.0;
        let of_prior = if self.has_bias { doubt } else { 0.0 };
        let bias = |(shift, &prior)| (of_prior * f64::from(prior) + (1.0 + doubt) * shift) as f32;
        (doubt as f32, shifts.iter().copied().zip(self.log_priors).map(bias).collect())
    }

    /// The rows' loss under an [allowance](Self::allowance), with a normal prior on its `shifts`, and how many of
    /// the rows it expects in each class.
    fn measure(&self, power: i32, shifts: &[f64]) -> (f64, Vec<f64>) {
        let (doubt, biases) = self.allowance(power, shifts);
        let (mut loss, mut expected) = (0.0, vec![0.0; shifts.len()]);
        let mut masses = vec![0.0_f32; shifts.len()];
        for (row, scores) in self.rows.iter().zip(self.scores.chunks(shifts.len())) {
            let factor = 1.0 / (1.0 + row.doubt + doubt);
            for ((to, score), bias) in masses.iter_mut().zip(scores).zip(&biases) {
                *to = (score + bias) * factor;
            }
            let (own, best) = (masses[row.class], masses.iter().copied().fold(f32::MIN, f32::max));
            masses.iter_mut().for_each(|it| *it = fast_exp(*it - best));
            let total: f64 = masses.iter().map(|&it| f64::from(it)).sum();
            let tally = Tally::new(own.into(), best.into(), (total - 1.0).max(0.0));
            loss += row.weight * tally.loss(self.odds_compression);
            let share = row.weight / total;
            expected.iter_mut().zip(&masses).for_each(|(to, &it)| *to += share * f64::from(it));
        }
        (loss + shifts.iter().map(|it| it * it / 2.0).sum::<f64>(), expected)
    }
}

#[cfg(test)]
mod tests {
    use rotamax_kernel::mix;

    use super::*;

    /// The doubt for a column without which the scores get much noise. With it, the true class leads by `lead`.
    fn doubt_for(lead: f32) -> Option<f32> {
        let (log_priors, mut with_cell) = ([ln(0.25) as f32; 4], Vec::new());
        let mut trial = Trial::new(&log_priors, 0.0, true);
        for row in 0..400 {
            trial.rows.push(TriedRow { class: row % 4, weight: 1.0, fold: 0, doubt: 0.0 });
            for class in 0..4 {
                let noise = (mix((4 * row + class) as u64) % 100) as f32 / 25.0;
                let signal = if class == row % 4 { lead } else { 0.0 };
                with_cell.push(signal + noise);
                trial.scores.push(signal + 10.0 * noise);
            }
        }
        trial.run(with_cell, &[vec![0.0; 4]], 1.0).map(|it| it.0)
    }

    #[test]
    fn a_gap_gets_no_allowance_from_folds_that_are_worse_than_a_guess() {
        assert!(doubt_for(8.0).is_some_and(|it| it > 3.0));
        assert_eq!(doubt_for(0.0), None);
    }
}
