//! The share of a query's answer that comes from some of the class blocks.

use rotamax_kernel::{exp, fast_exp, ln, lowering_of_best_score};
use serde::{Deserialize, Serialize};

use super::exp_sum::ExpSum;

/// A class with the score that a query gave it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scored {
    /// The class's number in the catalogue.
    pub class: u32,
    /// The class's intercept plus its weights times the query's values.
    pub score: f32,
}

impl Scored {
    /// Returns whether this class ranks above `other`. Ties go to the earlier class.
    fn beats(self, other: Self) -> bool {
        self.score > other.score || (self.score == other.score && self.class < other.class)
    }
}

/// Scores are summed as multiples of this, so that the order of the terms changes no bit.
const SCORE_SUM_UNIT: f64 = 1.0 / (1 << 24) as f64;

/// What some class blocks contribute to one query's answer: their best classes, and their part of
/// the softmax's denominator. Once it covers every class block exactly once, it is the model's
/// answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Partial {
    top: u32,
    best: Vec<Scored>,
    sum: ExpSum,
    /// The largest score so far.
    largest: f32,
    /// The model's odds compression. See [`rotamax_algorithm::Calibration`].
    odds_compression: f32,
    true_score: Option<f32>,
    classes_seen: u32,
    /// The sum of all scores, which is kept only if `top` is 0. See [`Self::centred_true_score`].
    score_sum: i128,
}

impl Partial {
    /// Makes an empty partial, which will keep the `top` best classes.
    pub fn new(top: u32) -> Self {
        Self {
            top,
            best: Vec::new(),
            sum: ExpSum::EMPTY,
            largest: f32::MIN,
            odds_compression: 0.0,
            true_score: None,
            classes_seen: 0,
            score_sum: 0,
        }
    }

    /// Makes the complete answer of a model that worked out all its `scores` at once. `best` is in
    /// order, and `sum_exp` is `Σ exp(score − largest)`.
    pub(crate) fn whole(
        top: u32,
        best: Vec<Scored>,
        (largest, sum_exp): (f32, f64),
        odds_compression: f32,
        true_score: Option<f32>,
        scores: &[f32],
    ) -> Self {
        let (sum, classes_seen) = (ExpSum::term(largest, sum_exp), scores.len() as u32);
        let mut whole = Self {
            top,
            best,
            sum,
            largest,
            odds_compression,
            true_score,
            classes_seen,
            score_sum: 0,
        };
        whole.add_to_score_sum(scores);
        whole
    }

    /// Returns the score of the query's true class minus the mean of all classes' scores. The mean
    /// would slow predictions down, so only an answer with a `top` of 0 has it.
    pub(crate) fn centred_true_score(&self) -> Option<f32> {
        let mean = self.score_sum as f64 * SCORE_SUM_UNIT / f64::from(self.classes_seen);
        self.true_score.filter(|_| self.top == 0).map(|score| (f64::from(score) - mean) as f32)
    }

    /// Returns the score of the query's true class, if it has one.
    pub fn true_score(&self) -> Option<f32> {
        self.true_score
    }

    /// Adds the share of other class blocks. Neither order nor grouping changes the result.
    pub fn merge(&mut self, other: &Self) {
        self.offer_all(other.best.iter().copied());
        self.sum.add(other.sum);
        self.largest = self.largest.max(other.largest);
        self.odds_compression = self.odds_compression.max(other.odds_compression);
        self.score_sum = self.score_sum.wrapping_add(other.score_sum);
        self.true_score = self.true_score.or(other.true_score);
        self.classes_seen = self.classes_seen.saturating_add(other.classes_seen);
    }

    /// Returns the best classes so far, best first.
    pub fn best(&self) -> &[Scored] {
        &self.best
    }

    /// Returns how many classes it covers. A complete answer covers as many as the model has.
    pub fn classes_seen(&self) -> u32 {
        self.classes_seen
    }

    /// Returns a class's probability: the softmax of its score, after the odds of the best class
    /// are compressed.
    pub fn probability(&self, scored: Scored) -> f64 {
        // `exp` stops falling at −700.
        let log_share = self.log_probability(scored.score);
        if log_share > -700.0 { exp(log_share) } else { 0.0 }
    }

    /// Returns each of the best classes with its probability, to about five digits. For a long list
    /// this is much quicker than [`Self::probability`].
    pub(crate) fn probabilities(&self) -> impl Iterator<Item = (u32, f64)> {
        // Only the best class's odds are compressed, so the others are in proportion to the second.
        let second = self.best.get(1).map(|&it| (it.score, self.probability(it)));
        self.best.iter().enumerate().map(move |(rank, &scored)| match second {
            Some((score, probability)) if rank > 0 => {
                (scored.class, probability * f64::from(fast_exp(scored.score - score)))
            }
            _ => (scored.class, self.probability(scored)),
        })
    }

    /// Returns `−ln p` of the query's true class, if it has one.
    pub fn loss(&self) -> Option<f64> {
        self.true_score.map(|score| 0.0 - self.log_probability(score))
    }

    fn log_probability(&self, score: f32) -> f64 {
        let (log_share, log_best) = (self.sum.log_share(score), self.sum.log_share(self.largest));
        let (best, rest) = (exp(log_best), (1.0 - exp(log_best)).max(1e-300));
        let lowering = lowering_of_best_score(log_best - ln(rest), self.odds_compression);
        if lowering == 0.0 {
            return log_share;
        }
        // The best class's odds are over 1 here, so no other class ties with it.
        let lowered = if score == self.largest { log_share - lowering } else { log_share };
        (lowered - ln(best * exp(-lowering) + rest)).min(0.0)
    }

    pub(super) fn set_odds_compression(&mut self, odds_compression: f32) {
        self.odds_compression = odds_compression;
    }

    pub(super) fn set_true_score(&mut self, score: f32) {
        self.true_score = Some(score);
    }

    /// Takes in the `scores` of some `classes`, given the largest, `m`, and `Σ exp(s − m)`. If it
    /// [keeps many](Self::keeps_many), the caller must also pass them to [`Self::offer_all`].
    #[inline(always)]
    pub(super) fn add(&mut self, classes: &[u32], scores: &[f32], largest: f32, sum_exp: f64) {
        self.largest = self.largest.max(largest);
        self.sum.add(ExpSum::term(largest, sum_exp));
        self.classes_seen += classes.len() as u32;
        self.add_to_score_sum(&scores[..classes.len()]);
        // Class 0 wins every tie, so if it would not be kept with this score, none of them would.
        if !self.keeps_many() && self.admits(Scored { class: 0, score: largest }) {
            for (&class, &score) in classes.iter().zip(scores) {
                self.offer(Scored { class, score });
            }
        }
    }

    #[inline(always)]
    fn add_to_score_sum(&mut self, scores: &[f32]) {
        if self.top == 0 {
            let sum: f64 = scores.iter().map(|&score| f64::from(score)).sum();
            self.score_sum += i128::from((sum / SCORE_SUM_UNIT) as i64);
        }
    }

    /// Whether the list of best classes is so long that inserting them one by one would be slow.
    #[inline]
    pub(super) fn keeps_many(&self) -> bool {
        self.top > 128
    }

    /// Keeps those of these classes that are among the best so far.
    pub(super) fn offer_all(&mut self, classes: impl Iterator<Item = Scored>) {
        if !self.keeps_many() {
            return classes.for_each(|scored| self.offer(scored));
        }
        let admitted = Vec::from_iter(classes.filter(|&scored| self.admits(scored)));
        self.best.extend(admitted);
        // This sort notices that the front of the list is in order already.
        self.best.sort_by(|a, b| b.score.total_cmp(&a.score).then(a.class.cmp(&b.class)));
        self.best.truncate(self.top as usize);
        self.best.shrink_to(2 * self.top as usize);
    }

    #[inline]
    fn admits(&self, scored: Scored) -> bool {
        self.best.len() < self.top as usize || self.best.last().is_some_and(|&b| scored.beats(b))
    }

    #[inline]
    fn offer(&mut self, scored: Scored) {
        if self.admits(scored) {
            self.best.truncate(self.top as usize - 1);
            let place = self.best.partition_point(|better| better.beats(scored));
            self.best.insert(place, scored);
        }
    }
}
