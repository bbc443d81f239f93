//! The share of a query's answer that comes from some of the class blocks.

use rotamax_kernel::{LANES, exp, fast_exp, ln, lowering_of_best_score};
use serde::{Deserialize, Serialize};

use super::{
    block_sums::{BlockScores, HIGHEST_FAINT_SCORE, HIGHEST_SCORE, LEAST_TRUSTED_SUM, RUN, octave},
    exp_sum::ExpSum,
};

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

/// This takes the place of a quick sum that cannot be trusted.
const UNTRUSTED: f32 = -1.0;

/// The block that has the largest score so far. Its sum is kept apart and more precisely, because
/// the odds of the best class depend on its smallest terms. Blocks are ranked field by field.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, Serialize, Deserialize)]
struct LeadingBlock {
    largest: f32,
    /// See [`BlockScores::rest`].
    rest: f32,
    quick_sum: f32,
}

/// What some class blocks contribute to one query's answer: their best classes, and their part of
/// the softmax's denominator. Once it covers every class block exactly once, it is the model's
/// answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Partial {
    top: u32,
    best: Vec<Scored>,
    leading: LeadingBlock,
    /// `Σ e^score` over all the other blocks.
    others: ExpSum,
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
            leading: LeadingBlock { largest: f32::MIN, rest: 0.0, quick_sum: 0.0 },
            others: ExpSum::EMPTY,
            odds_compression: 0.0,
            true_score: None,
            classes_seen: 0,
            score_sum: 0,
        }
    }

    /// Returns the score of the query's true class minus the mean of the other classes' scores. The mean
    /// would slow predictions down, so only an answer with a `top` of 0 has it.
    pub(crate) fn centred_true_score(&self) -> Option<f32> {
        let (own, classes) =
            (f64::from(self.true_score.filter(|_| self.top == 0)?), f64::from(self.classes_seen));
        let above_all = own - self.score_sum as f64 * SCORE_SUM_UNIT / classes;
        Some((above_all * classes / (classes - 1.0).max(1.0)) as f32)
    }

    /// Returns the score of the query's true class, if it has one.
    pub fn true_score(&self) -> Option<f32> {
        self.true_score
    }

    /// Adds the share of other class blocks. Neither order nor grouping changes the result.
    pub fn merge(&mut self, other: &Self) {
        self.offer_all(other.best.iter().copied());
        self.others.add(other.others);
        self.contest_lead(other.leading);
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

    /// Returns `−ln p` of one of the best classes.
    pub(crate) fn loss_of(&self, scored: Scored) -> f64 {
        0.0 - self.log_probability(scored.score)
    }

    /// Returns `−ln p` of a set of classes. `within` is the answer to the same row if only those are allowed. It must
    /// list two classes if the set `has_several`.
    pub(crate) fn loss_of_set(&self, within: &Self, has_several: bool) -> f64 {
        let of_first = self.loss_of(within.best[0]);
        let Some(&second) = within.best.get(1).filter(|_| has_several) else { return of_first };
        // Only the best class's odds are compressed, so the others are in proportion to the second.
        let LeadingBlock { largest, rest, .. } = within.leading;
        let others = (f64::from(rest) + within.others.relative_to(largest)).max(1e-300);
        let of_others =
            self.loss_of(second) - ln(others) - (f64::from(largest) - f64::from(second.score));
        (of_first.min(of_others) - ln(1.0 + exp(-(of_first - of_others).abs()))).max(0.0)
    }

    fn log_probability(&self, score: f32) -> f64 {
        let LeadingBlock { largest, rest, .. } = self.leading;
        let total = 1.0 + f64::from(rest) + self.others.relative_to(largest);
        let (log_best, best, rest) = (-ln(total), 1.0 / total, (1.0 - 1.0 / total).max(1e-300));
        let log_share = (f64::from(score) - f64::from(largest) + log_best).min(0.0);
        let lowering = lowering_of_best_score(log_best - ln(rest), self.odds_compression);
        if lowering == 0.0 {
            return log_share;
        }
        // The best class's odds are over 1 here, so no other class ties with it.
        let lowered = if score == largest { log_share - lowering } else { log_share };
        (lowered - ln(best * exp(-lowering) + rest)).min(0.0)
    }

    /// Returns how many classes it lists.
    pub(super) fn top(&self) -> u32 {
        self.top
    }

    /// Notes that this many more classes are about to be added.
    pub(super) fn expect(&mut self, classes: u32, odds_compression: f32) {
        self.classes_seen = self.classes_seen.saturating_add(classes);
        self.odds_compression = odds_compression;
    }

    pub(super) fn set_true_score(&mut self, score: f32) {
        self.true_score = Some(score);
    }

    /// Returns the least peak with which a run of blocks must be shown to [`Self::add_run`]. So must a run
    /// that has a sum too small to be trusted.
    #[inline(always)]
    pub(super) fn least_notable_peak(&self) -> u32 {
        match self.top == 0 || self.keeps_many() {
            true => 0,
            false => octave(self.least_notable_score().min(HIGHEST_SCORE)),
        }
    }

    /// Takes a closer look at a run of blocks, given the classes, the raw scores and the quick sum of each.
    /// The caller must then pass what is left of the sums to [`Self::add_sums`].
    #[inline(always)]
    pub(super) fn add_run(
        &mut self,
        classes: &[Box<[u32]>],
        raw: &[[f32; LANES]],
        sums: &mut [f32; RUN],
    ) {
        if self.top == 0 || self.keeps_many() {
            self.add_every_score(classes, raw);
        }
        let faint = if self.others.ignores(HIGHEST_FAINT_SCORE) { 0.0 } else { LEAST_TRUSTED_SUM };
        let mut least = self.least_notable_score().min(HIGHEST_SCORE);
        for ((classes, raw), sum) in classes.iter().zip(raw).zip(sums) {
            // A raw score may be under the finished one, but only far under any other score.
            let is_due = (*sum < faint) | (least < HIGHEST_FAINT_SCORE);
            if raw.iter().fold(is_due, |any, &score| any | (score >= least)) {
                self.add_block(classes, raw, sum);
                least = self.least_notable_score().min(HIGHEST_SCORE);
            }
        }
    }

    /// See [`Self::add_run`].
    #[inline(always)]
    pub(super) fn add_sums(&mut self, sums: &[[f32; RUN]]) {
        self.others.add(ExpSum::of(sums.as_flattened().as_chunks().0));
    }

    /// Adds some classes to the denominator: a few by their finished `scores`, which must include any that can
    /// take the lead, and the others by the positive sum of their exponentials.
    #[inline(always)]
    pub(super) fn add_estimate(&mut self, scores: &[f32], others: f32) {
        self.others.add(ExpSum::of_one(others));
        let Some(largest) = scores.iter().copied().reduce(f32::max) else { return };
        let mut rest = -1.0;
        for &score in scores {
            rest += if score == largest { 1.0 } else { f64::from(fast_exp(score - largest)) };
        }
        self.contest_lead(LeadingBlock { largest, rest: rest as f32, quick_sum: UNTRUSTED });
    }

    /// Returns the largest score so far.
    pub(super) fn leading_score(&self) -> f32 {
        self.leading.largest
    }

    /// Returns how many classes it lists, and the least score that could join them, unless it must be shown
    /// [every score](Self::add_every_score).
    pub(super) fn short_list(&self) -> Option<(usize, f32)> {
        (self.top > 0 && !self.keeps_many())
            .then(|| (self.top as usize, self.least_notable_score()))
    }

    /// Returns the least score that could take the lead, or be among a short list of best classes.
    #[inline(always)]
    fn least_notable_score(&self) -> f32 {
        match self.top == 0 || self.keeps_many() {
            true => self.leading.largest,
            false => self.best.get(self.top as usize - 1).map_or(f32::MIN, |last| last.score),
        }
    }

    /// Takes a close look at one block. If that counts its `quick_sum`, this is set to zero.
    #[inline(always)]
    fn add_block(&mut self, classes: &[u32], raw: &[f32; LANES], quick_sum: &mut f32) {
        let (least, block) = (self.least_notable_score(), BlockScores::new(raw, classes.len()));
        if block.largest > HIGHEST_SCORE || *quick_sum < LEAST_TRUSTED_SUM {
            *quick_sum = UNTRUSTED;
        }
        if !self.keeps_many() {
            for (&class, &score) in classes.iter().zip(&block.scores) {
                if score >= least {
                    self.offer(Scored { class, score });
                }
            }
        }
        if *quick_sum == UNTRUSTED || block.largest >= self.leading.largest {
            let (largest, quick_sum) = (block.largest, std::mem::take(quick_sum));
            self.contest_lead(LeadingBlock { largest, rest: block.rest(), quick_sum });
        }
    }

    fn contest_lead(&mut self, mut block: LeadingBlock) {
        if block > self.leading {
            std::mem::swap(&mut block, &mut self.leading);
        }
        self.others.add(match block.quick_sum {
            0.0 => ExpSum::EMPTY,
            UNTRUSTED => ExpSum::term(block.largest, 1.0 + f64::from(block.rest)),
            sum => ExpSum::of_one(sum),
        });
    }

    /// Does the work that needs every score: a long list of best classes, or the sum of all scores.
    #[inline(always)]
    pub(super) fn add_every_score(&mut self, classes: &[Box<[u32]>], raw: &[[f32; LANES]]) {
        let blocks = classes.iter().zip(raw);
        let blocks =
            blocks.map(|(classes, raw)| (classes, BlockScores::new(raw, classes.len()).scores));
        if self.top > 0 {
            let pairs = blocks.flat_map(|(classes, scores)| classes.iter().zip(scores));
            return self.offer_all(pairs.map(|(&class, score)| Scored { class, score }));
        }
        for (classes, scores) in blocks {
            let sum: f64 = scores[..classes.len()].iter().map(|&score| f64::from(score)).sum();
            self.score_sum += i128::from((sum / SCORE_SUM_UNIT) as i64);
        }
    }

    /// Whether the list of best classes is so long that inserting them one by one would be slow.
    #[inline]
    fn keeps_many(&self) -> bool {
        self.top > 128
    }

    /// Keeps those of these classes that are among the best so far.
    fn offer_all(&mut self, classes: impl Iterator<Item = Scored>) {
        if !self.keeps_many() {
            return classes.for_each(|scored| self.offer(scored));
        }
        let mut admitted = Vec::from_iter(classes.filter(|&scored| self.admits(scored)));
        let order =
            |a: &Scored, b: &Scored| b.score.total_cmp(&a.score).then(a.class.cmp(&b.class));
        if admitted.is_empty() {
            return;
        } else if admitted.len() > self.top as usize {
            admitted.select_nth_unstable_by(self.top as usize, order);
            admitted.truncate(self.top as usize);
        }
        self.best.extend(admitted);
        // This sort notices that the front of the list is in order already.
        self.best.sort_by(order);
        self.best.truncate(self.top as usize);
        self.best.shrink_to(2 * self.top as usize);
    }

    #[inline]
    fn admits(&self, scored: Scored) -> bool {
        self.best.len() < self.top as usize || self.best.last().is_some_and(|&b| scored.beats(b))
    }

    #[inline]
    pub(super) fn offer(&mut self, scored: Scored) {
        if self.admits(scored) {
            self.best.truncate(self.top as usize - 1);
            let place = self.best.partition_point(|better| better.beats(scored));
            self.best.insert(place, scored);
        }
    }
}
