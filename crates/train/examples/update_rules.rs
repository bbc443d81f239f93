//! The update rules that journal/update-rule.md compares, each in its plainest form.
//!
//!     cargo run --release --example update_rules -- WORDNET/train.svm WORDNET/test.svm
//!
//! None of this is the real trainer: it is dense, it uses the platform's `exp`, and its class
//! blocks all take the rows in one order. Rows must have unit length.

use rayon::prelude::*;
use rotamax_base::Result;
use rotamax_data::{IngestOptions, RowReader, ingest};
use rotamax_kernel::hash_words;

const C: f32 = 30.0;
const EPOCHS: usize = 10;
const BLOCK_WIDTH: usize = 32;
const INTERCEPT_SHARE: f32 = 0.05;

/// Each rule from `Paper` on is the one before it with one change.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
enum Rule {
    /// Ordinary SGD, whose fresh normalizer ties all the classes together.
    Softmax,
    /// Normalizers are held still for an epoch, and a second pass renews them.
    Paper,
    Capped,
    TrueClassAgainstRest,
    OnePass,
    Sampled(f32),
    /// In place of sampling.
    Dropped(f32),
}

struct Row {
    class: usize,
    nonzeros: Vec<(u32, f32)>,
}

#[derive(Clone, Copy)]
struct Normalizer {
    log_all: f32,
    log_rest: f32,
}

struct Model {
    weights: Vec<Vec<f32>>,
    scale: f64,
    intercepts: Vec<f32>,
}

fn main() -> Result<()> {
    let paths: Vec<String> = std::env::args().skip(1).collect();
    let data = ingest(&paths[..1], &IngestOptions::default())?;
    let (mut rows, mut test) = (Vec::new(), Vec::new());
    for index in 0..data.catalogue().shape().example_blocks {
        let block = data.block(index)?;
        rows.extend(
            block
                .iter()
                .map(|row| Row { class: row.class as usize, nonzeros: row.nonzeros().collect() }),
        );
    }
    let mut reader = RowReader::open(&paths[1..], data.catalogue())?;
    while let Some(row) = reader.next_row()? {
        let nonzeros = row.features.into_iter().zip(row.values).collect();
        test.push(Row { class: row.class.map_or(usize::MAX, |class| class as usize), nonzeros });
    }
    let stats = data.catalogue().stats();
    let log_priors: Vec<_> =
        stats.classes.iter().map(|class| (class.rows as f32 / rows.len() as f32).ln()).collect();

    use Rule::*;
    let rules =
        [Softmax, Paper, Capped, TrueClassAgainstRest, OnePass, Sampled(0.03), Dropped(0.01)];
    let trials: Vec<_> = rules.iter().flat_map(|&rule| [(rule, 4.0), (rule, 16.0)]).collect();
    trials.par_iter().with_max_len(1).for_each(|&(rule, step)| {
        let weights = vec![vec![0.0; log_priors.len()]; stats.shape.features as usize];
        let mut model = Model { weights, scale: 1.0, intercepts: log_priors.clone() };
        let written = 100.0 * model.train(&rows, rule, step);
        let (objective, top1) = (model.objective(&rows), 100.0 * model.top1(&test));
        println!(
            "{rule:?}, step {step}: F {objective:.4}, top-1 {top1:.2}%, {written:.1}% written"
        );
    });
    Ok(())
}

impl Normalizer {
    fn of(scores: &[f32], class: usize) -> Self {
        let wrong = || scores[..class].iter().chain(&scores[class + 1..]);
        let top = wrong().copied().fold(f32::MIN, f32::max);
        let log_rest = top + wrong().map(|score| (score - top).exp()).sum::<f32>().ln();
        let log_all =
            log_rest.max(scores[class]) + (-(log_rest - scores[class]).abs()).exp().ln_1p();
        Self { log_all, log_rest }
    }
}

impl Rule {
    fn gradient(self, scores: &[f32], class: usize, normalizer: Normalizer) -> Vec<f32> {
        let cap = if self >= Self::Capped { 1.0 } else { f32::INFINITY };
        let mut gradient: Vec<_> =
            scores.iter().map(|score| (score - normalizer.log_all).exp().min(cap)).collect();
        gradient[class] = match self >= Self::TrueClassAgainstRest {
            true => -1.0 / (1.0 + (scores[class] - normalizer.log_rest).exp()),
            false => gradient[class] - 1.0,
        };
        gradient
    }

    /// What the update of a block without the true class is multiplied by.
    fn boost(self, gradient: &[f32], draw: f32) -> f32 {
        let largest = gradient.iter().copied().fold(0.0, f32::max);
        match self {
            Self::Sampled(tau) if largest > draw * tau => (tau / largest).max(1.0),
            Self::Sampled(_) => 0.0,
            Self::Dropped(tau) if largest < tau => 0.0,
            _ => 1.0,
        }
    }
}

impl Model {
    /// Returns the share of updates that were written.
    fn train(&mut self, rows: &[Row], rule: Rule, first_step: f32) -> f64 {
        let exact = |model: &Self| {
            Vec::from_iter(rows.iter().map(|row| Normalizer::of(&model.scores(row), row.class)))
        };
        let (mut normalizers, mut written) = (exact(self), 0);
        let turns = EPOCHS * rows.len();
        for turn in 0..turns {
            let (i, step) = (turn % rows.len(), first_step * (1.0 - turn as f32 / turns as f32));
            if i == 0 && (Rule::Paper..Rule::OnePass).contains(&rule) {
                normalizers = exact(self);
            }
            self.scale /= 1.0 + f64::from(step / C) / rows.len() as f64;
            let (row, scores) = (&rows[i], self.scores(&rows[i]));
            let fresh = Normalizer::of(&scores, row.class);
            let held = std::mem::replace(&mut normalizers[i], fresh);
            let gradient =
                rule.gradient(&scores, row.class, if rule == Rule::Softmax { fresh } else { held });
            for (block, gradient) in gradient.chunks(BLOCK_WIDTH).enumerate() {
                let draw = hash_words(&[turn as u64, block as u64]) as f32 / u64::MAX as f32;
                let boost =
                    if row.class / BLOCK_WIDTH == block { 1.0 } else { rule.boost(gradient, draw) };
                if boost > 0.0 {
                    self.update(row, block * BLOCK_WIDTH, gradient, step * boost);
                    written += 1;
                }
            }
        }
        written as f64 / (turns * self.intercepts.len().div_ceil(BLOCK_WIDTH)) as f64
    }

    fn update(&mut self, row: &Row, first_class: usize, gradient: &[f32], step: f32) {
        let subtract = |from: &mut [f32], factor: f32| {
            from[first_class..].iter_mut().zip(gradient).for_each(|(w, g)| *w -= factor * g);
        };
        for &(feature, value) in &row.nonzeros {
            subtract(&mut self.weights[feature as usize], step * value / self.scale as f32);
        }
        subtract(&mut self.intercepts, step * INTERCEPT_SHARE);
    }

    fn scores(&self, row: &Row) -> Vec<f32> {
        let mut scores = self.intercepts.clone();
        for &(feature, value) in &row.nonzeros {
            let (weights, value) = (&self.weights[feature as usize], value * self.scale as f32);
            scores.iter_mut().zip(weights).for_each(|(score, weight)| *score += weight * value);
        }
        scores
    }

    fn objective(&self, rows: &[Row]) -> f64 {
        let loss = |row: &Row| {
            let scores = self.scores(row);
            f64::from(Normalizer::of(&scores, row.class).log_all - scores[row.class])
        };
        let squares: f64 =
            self.weights.iter().flatten().map(|&w| (f64::from(w) * self.scale).powi(2)).sum();
        (rows.iter().map(loss).sum::<f64>() + squares / f64::from(2.0 * C)) / rows.len() as f64
    }

    fn top1(&self, rows: &[Row]) -> f64 {
        let is_right = |row: &&Row| {
            let scores = self.scores(row);
            scores.get(row.class).is_some_and(|own| scores.iter().all(|score| score <= own))
        };
        rows.iter().filter(is_right).count() as f64 / rows.len() as f64
    }
}
