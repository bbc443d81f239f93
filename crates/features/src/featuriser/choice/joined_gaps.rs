//! Measures how much less sure a row should be for lacking one of the texts that are joined.
//!
//! What is left of such a row is brought to the full length, and then counts for more than it shows. An example block does
//! not say which text a term came from, so no lap can measure that. A [`Contest`] has the texts themselves.
//! `journal/missing-parts.md` has the measurements.

use rotamax_sources::ReadOptions;

use super::{
    super::Featuriser,
    contest::{Contest, Scores, probabilities},
    judge::{contests_and_folds, of_texts_alone},
    sample::TextSample,
};

/// Only the last this many of the joined texts get a factor. Unless the user has ordered them, those are the longest.
const MOST_TEXTS: usize = 4;

/// The factors that are tried fall from 100% in this many steps of this size.
const STEPS: usize = 35;
const STEP: u8 = 2;

impl TextSample {
    /// For each joined text that needs one, its place among the inputs, and the percentage of its evidence that a row keeps without it.
    /// That is the largest under which such rows are no surer than they are right. It takes [`Self::trial_bytes`].
    pub fn factors_of_joined(&self, options: &ReadOptions) -> Vec<(usize, u8)> {
        if options.joined_texts.len() < 2 {
            return Vec::new();
        }
        let (options, (contests, folds)) = (of_texts_alone(options), contests_and_folds(self));
        let joined = Featuriser::new(&options).joined;
        let (shares, percent) = (vec![1.0; joined.len()], |step: usize| 100 - STEP * step as u8);
        let factor = |step| f32::from(percent(step)) / 100.0;
        let tried = joined.into_iter().rev().take(MOST_TEXTS);
        let mut excesses = Vec::from_iter(tried.map(|input| (input, [0.0; STEPS])));
        for rows in &contests {
            let whole = Contest::new(rows, &options, &shares, None);
            let (sharpness, priors) =
                (sharpness(&whole.held_out(0..folds as u8)), whole.log_priors());
            drop(whole);
            for fold in 0..folds as u8 {
                for (input, sums) in &mut excesses {
                    let lacking = Contest::new(rows, &options, &shares, Some((*input, fold)));
                    for (class, scores) in lacking.held_out(fold..fold + 1) {
                        for (step, sum) in sums.iter_mut().enumerate() {
                            let evidence = |it: usize| sharpness * scores[it] - priors[it];
                            let score = |it: usize| priors[it] + factor(step) * evidence(it);
                            *sum += excess(&(class, std::array::from_fn(score)), 1.0);
                        }
                    }
                }
            }
        }
        let fitted = |(input, sums): (usize, [f32; STEPS])| {
            let step = sums.iter().position(|&it| it <= 0.0).unwrap_or(STEPS);
            (step > 0).then(|| (input, percent(step)))
        };
        excesses.into_iter().filter_map(fitted).collect()
    }
}

/// The probability of a row's best class, less 1 if that is right.
fn excess((class, scores): &(u8, Scores), sharpness: f32) -> f32 {
    let all = probabilities(scores, sharpness);
    let best = all.into_iter().fold(0.0, f32::max);
    best - f32::from(all[usize::from(*class)] == best)
}

/// The factor on the scores under which these `rows` are as sure as they are right. The least log-loss would not do, because
/// a contest has no odds compression, and a few wrong labels would decide it.
fn sharpness(rows: &[(u8, Scores)]) -> f32 {
    let (mut low, mut high) = (0.5_f32, 8.0);
    for _ in 0..10 {
        let middle = (low * high).sqrt();
        let is_too_sure = rows.iter().map(|row| excess(row, middle)).sum::<f32>() > 0.0;
        *(if is_too_sure { &mut high } else { &mut low }) = middle;
    }
    low
}
