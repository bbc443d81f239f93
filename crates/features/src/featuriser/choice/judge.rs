//! Decides between candidates for the terms, by their losses on held-out rows and by their cost.

use rayon::prelude::*;
use rotamax_kernel::ln;
use rotamax_sources::ReadOptions;

use super::{
    contest::{Contest, FOLDS, Outcome},
    sample::{SampledTexts, TextSample},
};

/// There are as many folds as hold out this many rows.
const WANTED_HELD_OUT_ROWS: usize = 3000;
/// With fewer sampled rows than this, nothing is tried.
const FEWEST_ROWS: usize = 100;
/// A gain counts only beyond this many standard errors, and this share of the loss. So the choice seldom changes
/// from one week's data to the next.
const STANDARD_ERRORS: f64 = 2.0;
const LEAST_GAIN: f64 = 0.005;
/// A contest flatters [`rotamax_sources::TermRule::Plain`] on long texts by about this much.
const FLATTERY_OF_PLAIN: f64 = 0.03;
/// Gains are shares of the loss plus this, or a task without errors would be decided by nothing.
const LEAST_LOSS: f64 = 0.05;
/// At the full price, twice the terms must gain this share of the loss, and any other change this.
const GAIN_FOR_TWICE_THE_TERMS: f64 = 0.15;
const GAIN_FOR_READING_AGAIN: f64 = 0.03;

/// The rows of each of a `sample`'s contests, if it has enough, and how many folds of each are held out.
pub(super) fn contests_and_folds(sample: &TextSample) -> (Vec<Vec<(u8, &SampledTexts)>>, u64) {
    let mut contests = sample.contests();
    let rows: usize = contests.iter().map(Vec::len).sum();
    if rows < FEWEST_ROWS {
        contests.clear();
    }
    (contests, (FOLDS * WANTED_HELD_OUT_ROWS as u64).div_ceil(rows.max(1) as u64).min(FOLDS))
}

/// What some `options` say of their texts, and nothing else.
pub(super) fn of_texts_alone(options: &ReadOptions) -> ReadOptions {
    ReadOptions {
        text_columns: options.text_names(),
        ngrams: options.ngrams,
        char_ngrams: options.char_ngrams,
        text_features: options.text_features.clone(),
        terms: options.terms,
        joined_texts: options.joined_texts.clone(),
        ..ReadOptions::default()
    }
}

/// Holds the best terms so far, and tries others against them.
pub(super) struct Judge<'a> {
    contests: Vec<Vec<(u8, &'a SampledTexts)>>,
    folds: u64,
    /// See [`Contest::new`].
    shares: Vec<f32>,
    /// How much the job's time matters, from 0 to 1.
    price: f64,
    tasks: usize,
    best: ReadOptions,
    /// It is measured once there is a rival.
    outcome: Option<Outcome>,
}

impl<'a> Judge<'a> {
    /// `start` wins unless other terms are clearly better. Up to this many `tasks` run at once.
    pub fn new(
        sample: &'a TextSample,
        start: ReadOptions,
        (shares, price): (Vec<f32>, f64),
        tasks: usize,
    ) -> Self {
        let (contests, folds) = contests_and_folds(sample);
        Self { contests, folds, shares, price, tasks: tasks.max(1), best: start, outcome: None }
    }

    pub fn best(&self) -> &ReadOptions {
        &self.best
    }

    /// The sampled cells of the text column with this number.
    pub fn texts(&self, column: usize) -> impl Iterator<Item = &'a [u8]> {
        self.contests.iter().flatten().filter_map(move |row| row.1.texts().nth(column))
    }

    /// Takes the best of the `rivals`, if it clearly beats the best terms so far.
    pub fn try_out(&mut self, rivals: impl IntoIterator<Item = ReadOptions>) {
        let mut rivals = Vec::from_iter(rivals.into_iter().filter(|it| *it != self.best));
        if rivals.is_empty() || self.contests.is_empty() {
            return;
        }
        rivals.extend(self.outcome.is_none().then(|| self.best.clone()));
        let outcomes = self.measure(&rivals);
        let mut measured = Vec::from_iter(rivals.into_iter().zip(outcomes));
        let mut own =
            self.outcome.take().unwrap_or_else(|| measured.pop().expect("it was added").1);
        let surpluses = Vec::from_iter(measured.iter().map(|it| self.surplus(&own, it)));
        let mut most = 0.0;
        for ((rival, outcome), surplus) in measured.into_iter().zip(surpluses) {
            if surplus > most {
                (self.best, own, most) = (rival, outcome, surplus);
            }
        }
        self.outcome = Some(own);
    }

    /// By what share of the loss a rival gains more than it must.
    fn surplus(&self, own: &Outcome, (rival, outcome): &(ReadOptions, Outcome)) -> f64 {
        let count = own.losses.len().max(2) as f64;
        let loss = own.losses.iter().map(|&it| f64::from(it)).sum::<f64>() / count;
        let gains = own.losses.iter().zip(&outcome.losses);
        let gains = gains.map(|(&own, &other)| f64::from(own - other) / (loss + LEAST_LOSS));
        let gain = gains.clone().sum::<f64>() / count;
        let error = (gains.map(|it| (it - gain) * (it - gain)).sum::<f64>() / count / count).sqrt();
        let growth = outcome.terms.max(1) as f64 / own.terms.max(1) as f64;
        let doublings = (ln(growth) / std::f64::consts::LN_2).max(0.0);
        let cost = self.price * (GAIN_FOR_READING_AGAIN + GAIN_FOR_TWICE_THE_TERMS * doublings);
        tracing::debug!(
            target: "terms",
            "{} gains {:.2}% ± {:.2} of a loss of {loss:.3} over {}, with {growth:.2} times the terms",
            rival.text_feature_flags(),
            100.0 * gain,
            100.0 * error,
            self.best.text_feature_flags(),
        );
        let flattery = if rival.terms == self.best.terms || rival.term_rule().is_fine() {
            0.0
        } else {
            FLATTERY_OF_PLAIN
        };
        gain - STANDARD_ERRORS * error - LEAST_GAIN - cost - flattery
    }

    /// Runs every contest for each of the `candidates`.
    fn measure(&self, candidates: &[ReadOptions]) -> Vec<Outcome> {
        let all = Vec::from_iter(candidates.iter().map(of_texts_alone));
        let runs = Vec::from_iter(
            all.iter().flat_map(|it| self.contests.iter().map(move |rows| (rows, it))),
        );
        let run = |&(rows, options): &(&Vec<_>, _)| {
            Contest::new(rows, options, &self.shares, None).run(self.folds)
        };
        let outcomes: Vec<Outcome> = match self.tasks {
            1 => runs.iter().map(run).collect(),
            tasks => {
                let shares = runs.par_chunks(runs.len().div_ceil(tasks));
                shares.flat_map_iter(|share| share.iter().map(run)).collect()
            }
        };
        let join = |parts: &[Outcome]| Outcome {
            losses: parts.iter().flat_map(|it| &it.losses).copied().collect(),
            terms: parts.iter().map(|it| it.terms).sum(),
        };
        outcomes.chunks(self.contests.len()).map(join).collect()
    }
}
