//! Calibration, which adjusts a model's probabilities so that they match how often its answers are
//! right.
//!
//! Training subtracts a *margin* from the true class's score. That makes a model overconfident or
//! underconfident, by an amount that depends on the data. Also, on real data even the most
//! confident answers are wrong far more often than a softmax predicts. Two numbers correct for
//! this:
//!
//! - All scores are divided by the *temperature*. See [`Calibration::intercept_shift`] for the
//!   intercepts.
//! - If the best class then has log-odds `z > 0`, they become `ln(1 + c·z) / c`, where `c` is the
//!   *odds compression*. The other classes share what it gives up, in proportion.
//!
//! To fit them, some rows are *held out*: they change no weights until late in the job. A
//! [`crate::BlendTile`] measures their loss under a grid of *candidate* calibrations, and the model
//! gets the one with the least loss, between the grid's points. `journal/calibration.md` has the
//! measurements.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::{exp, ln};

/// The candidates have this many *scales*, which are the inverses of their temperatures. The middle
/// one is 1, and each is this many times the one before.
pub(crate) const SCALES: usize = 9;
const SCALE_RATIO: f64 = 1.75;

/// They have this many odds compressions. The first is zero, and the gaps double from this.
const COMPRESSIONS: usize = 6;
const FIRST_COMPRESSION: f64 = 0.15;

/// A smaller compression changes no probability, and rounding would lose it in `1 + c·z`.
const LEAST_COMPRESSION: f64 = 1e-9;

/// The search tries this many points from each scale to the next, and a quarter as many between compressions.
const POINTS_BETWEEN: usize = 16;

/// Chance alone lets a factor of their own lower some rows' loss by about this much.
const GAIN_OF_A_FACTOR_BY_CHANCE: f64 = 1.0;

/// Log-odds beyond this are compressed no further, because a softmax's sum is not precise enough.
const LARGEST_LOG_ODDS: f64 = 15.0;

/// The two numbers that turn training's scores into a model's probabilities.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Calibration {
    /// The number that all scores are divided by.
    pub temperature: f32,
    /// The `c` in `ln(1 + c·z) / c`, which replaces the best class's log-odds `z`. Zero leaves the
    /// softmax as it is.
    pub odds_compression: f32,
}

impl Calibration {
    /// Leaves the scores and the softmax as they are.
    pub const NONE: Self = Self { temperature: 1.0, odds_compression: 0.0 };

    /// Returns the amount to add to a class's intercept after it has been divided by the
    /// temperature. `relative_size` is the class's prior probability, divided by the probability
    /// below which a class counts as small.
    ///
    /// The temperature corrects the evidence of a row's features. Dividing the log prior by it too
    /// would overrate small classes, so that is undone for them. Undoing it for all classes would
    /// favour the largest, and cost the others much of their recall.
    pub fn intercept_shift(self, relative_size: f64) -> f64 {
        (1.0 - 1.0 / f64::from(self.temperature)) * ln(relative_size.min(1.0))
    }

    /// Its place among the candidates' scales, and among their compressions.
    fn place(self) -> [f64; 2] {
        [
            (SCALES / 2) as f64 - ln(self.temperature.into()) / ln(SCALE_RATIO),
            ln(1.0 + f64::from(self.odds_compression) / FIRST_COMPRESSION) / ln(2.0),
        ]
    }
}

/// Returns the amount by which odds compression lowers the score of the best class, if the softmax
/// gives that class these log-odds.
pub fn lowering_of_best_score(log_odds: f64, odds_compression: f32) -> f64 {
    let (z, c) = (log_odds.min(LARGEST_LOG_ODDS), f64::from(odds_compression));
    if z > 0.0 && c >= LEAST_COMPRESSION { z - ln(1.0 + c * z) / c } else { 0.0 }
}

/// The scale that is this many candidates up from the least.
pub(crate) fn scale_at(place: f64) -> f64 {
    exp((place - (SCALES / 2) as f64) * ln(SCALE_RATIO))
}

fn compression_at(place: f64) -> f32 {
    (FIRST_COMPRESSION * (exp(place * ln(2.0)) - 1.0)).max(0.0) as f32
}

/// `ln(1 + e^x)`.
fn softplus(x: f64) -> f64 {
    x.max(0.0) + ln(1.0 + exp(-x.abs()))
}

/// The weighted log-loss of some rows under each candidate, by scale and then by odds compression.
#[derive(Clone, Copy, Debug, Default)]
pub struct CandidateLosses([[f64; COMPRESSIONS]; SCALES]);

impl CandidateLosses {
    /// How many candidates there are.
    pub const COUNT: usize = SCALES * COMPRESSIONS;

    /// Takes the losses in the order of [`Self::values`].
    pub fn new(values: [f64; Self::COUNT]) -> Self {
        Self(std::array::from_fn(|scale| values.as_chunks().0[scale]))
    }

    /// Each candidate's loss.
    pub fn values(&self) -> &[f64] {
        self.0.as_flattened()
    }

    /// The losses of these rows and of some `other` ones together.
    #[must_use]
    pub fn plus(&self, other: &Self) -> Self {
        Self::new(std::array::from_fn(|it| self.values()[it] + other.values()[it]))
    }

    /// Adds a row's losses at the `scale` with this number. `own` is the score of its true class,
    /// `rival` the best of the other classes' scores, and `rest` the `ln Σ exp` of those.
    pub(crate) fn add_row(
        &mut self,
        scale: usize,
        [own, rival, rest]: [f64; 3],
        (weight, most_loss): (f64, f64),
    ) {
        // The odds against the rival, which are under 1 if it has most of the probability.
        let against_rival = exp((own - rival).min(1.0)) + exp((rest - rival).min(1.0)) - 1.0;
        let rivals_log_odds = -ln(against_rival.max(1e-300));
        for (place, sum) in self.0[scale].iter_mut().enumerate() {
            let lowering = |z| lowering_of_best_score(z, compression_at(place as f64));
            let given_up =
                softplus(rivals_log_odds) - softplus(rivals_log_odds - lowering(rivals_log_odds));
            *sum +=
                weight * (softplus(rest - own + lowering(own - rest)) - given_up).min(most_loss);
        }
    }

    /// Returns the calibration with the least loss, and that loss. Few rows cannot move it far from
    /// the `usual` one, because it has a normal prior whose spread is the gap between two candidates.
    pub fn fit(&self, usual: Calibration) -> (Calibration, f64) {
        let [usual_scale, usual_compression] = usual.place();
        self.search(COMPRESSIONS, |scale, compression| {
            let distances = [scale - usual_scale, compression - usual_compression];
            distances.iter().map(|it| it * it / 2.0).sum()
        })
    }

    /// The factor on the scores of a model with the `usual` calibration that suits these rows best. The prior is
    /// that of [`Self::fit`], and the factor is drawn towards 1 as far as chance could have given it.
    pub fn fit_factor(&self, usual: Calibration) -> f64 {
        let [usual_scale, compression] = usual.place();
        let logs = self.0.map(|it| interpolate(&it.map(|loss| ln(loss + 2.0)), compression));
        let charged = |scale: f64| {
            exp(interpolate(&logs, scale)) + (scale - usual_scale) * (scale - usual_scale) / 2.0
        };
        let least = |scales: &mut dyn Iterator<Item = f64>| {
            let scales = scales.filter(|it| (0.0..=(SCALES - 1) as f64).contains(it));
            let best = scales.map(|it| (charged(it), it)).min_by(|a, b| a.0.total_cmp(&b.0));
            best.map_or(usual_scale, |it| it.1)
        };
        // The loss is convex in the scale, so the best lies beside the best candidate.
        let (near, points) = (least(&mut (0..SCALES).map(|it| it as f64)), POINTS_BETWEEN as f64);
        let best = least(&mut (0..=2 * POINTS_BETWEEN).map(|it| near - 1.0 + it as f64 / points));
        let gain = charged(usual_scale) - charged(best);
        let share = 1.0 - GAIN_OF_A_FACTOR_BY_CHANCE / gain.max(GAIN_OF_A_FACTOR_BY_CHANCE);
        exp(share * (best - usual_scale) * ln(SCALE_RATIO))
    }

    /// Like [`Self::fit`], for a plain softmax with a temperature in this `range`.
    pub fn fit_temperature(&self, range: RangeInclusive<f64>) -> (Calibration, f64) {
        let is_allowed = |scale| range.contains(&(1.0 / scale_at(scale)));
        self.search(1, |scale, _| if is_allowed(scale) { 0.0 } else { f64::INFINITY })
    }

    /// Minimises the loss plus a `penalty` on the place in the grid, among its first `compressions`.
    /// The loss counts as 2 more, so that rows which are all predicted well are no strong evidence.
    fn search(&self, compressions: usize, penalty: impl Fn(f64, f64) -> f64) -> (Calibration, f64) {
        let places = |candidates: usize, points: usize| {
            (0..=(candidates - 1) * points).map(move |point| point as f64 / points as f64)
        };
        let logs = self.0.map(|losses| losses.map(|loss| ln(loss + 2.0)));
        // The loss is convex in the scale, so the best lies beside the best candidate.
        let near_the_best = |logs: &[f64; SCALES], compression: f64| {
            let charged = |it: usize| exp(logs[it]) + penalty(it as f64, compression);
            let best = (0..SCALES).min_by(|&a, &b| charged(a).total_cmp(&charged(b)));
            let first = best.unwrap_or(0).saturating_sub(1).min(SCALES - 3);
            places(3, POINTS_BETWEEN).map(move |place| first as f64 + place)
        };
        let (mut least, mut best) = (f64::MAX, (0.0, 0.0, 0.0));
        for compression in places(compressions, POINTS_BETWEEN / 4) {
            let by_scale = logs.map(|logs| interpolate(&logs, compression));
            for scale in near_the_best(&by_scale, compression) {
                let loss = exp(interpolate(&by_scale, scale));
                let charged = loss + penalty(scale, compression);
                if charged < least {
                    (least, best) = (charged, (scale, compression, loss));
                }
            }
        }
        let temperature = (1.0 / scale_at(best.0)) as f32;
        (Calibration { temperature, odds_compression: compression_at(best.1) }, best.2)
    }
}

/// The polynomial through the six `values` that are nearest to this `place` among them, by Neville's
/// algorithm. Fewer would leave kinks at the candidates, in which the search would settle.
fn interpolate(values: &[f64], place: f64) -> f64 {
    const POINTS: usize = 6;
    let first = (place as usize).saturating_sub(POINTS / 2 - 1).min(values.len() - POINTS);
    let mut table: [f64; POINTS] = std::array::from_fn(|it| values[first + it]);
    for span in 1..POINTS {
        for it in 0..POINTS - span {
            table[it] += (table[it + 1] - table[it]) * (place - (first + it) as f64) / span as f64;
        }
    }
    table[0]
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::hash::uniform_pair;

    const USUAL: Calibration = Calibration { temperature: 1.3, odds_compression: 0.4 };

    #[test]
    fn no_rows_give_the_usual_calibration() {
        let (fitted, _) = CandidateLosses::default().fit(USUAL);
        assert!((fitted.temperature - 1.3).abs() < 0.03, "{fitted:?}");
        assert!((fitted.odds_compression - 0.4).abs() < 0.06, "{fitted:?}");
    }

    #[test]
    fn a_tiny_compression_is_as_good_as_none() {
        for power in 7..45 {
            assert!(lowering_of_best_score(5.0, 0.1_f32.powi(power)).abs() < 1e-5, "1e-{power}");
        }
    }

    /// The losses of rows whose labels follow this calibration of their scores.
    fn losses_if_true(calibration: Calibration) -> CandidateLosses {
        let mut losses = CandidateLosses::default();
        for row in 0..1000_u64 {
            let draw = |class: u64| 3.0 * ln(uniform_pair(4 * row + class).0.into()).abs();
            let mut scores = [0, 1, 2, 3].map(draw);
            scores.sort_by(|a, b| b.total_cmp(a));
            let mut masses = scores.map(exp);
            let log_odds = scores[0] - ln(masses[1..].iter().sum());
            masses[0] *= exp(-lowering_of_best_score(log_odds, calibration.odds_compression));
            for (class, scale) in (0..4).flat_map(|class| (0..SCALES).map(move |it| (class, it))) {
                let factor = scale_at(scale as f64) * f64::from(calibration.temperature);
                let mut others = scores.map(|it| it * factor).to_vec();
                let (own, rival) = (others.remove(class), others[0]);
                let rest = rival + ln(others.iter().map(|it| exp(it - rival)).sum());
                let weight = 100.0 * masses[class] / masses.iter().sum::<f64>();
                losses.add_row(scale, [own, rival, rest], (weight, f64::MAX));
            }
        }
        losses
    }

    #[test]
    fn a_factor_turns_the_usual_temperature_into_the_true_one() {
        assert_eq!(CandidateLosses::default().fit_factor(USUAL), 1.0);
        for temperature in [0.5, 1.3, 3.0] {
            let found = losses_if_true(Calibration { temperature, ..USUAL }).fit_factor(USUAL);
            assert!((found * f64::from(temperature) / 1.3 - 1.0).abs() < 0.04, "{found}");
        }
    }

    #[test]
    fn the_search_finds_the_calibration_that_the_labels_follow() {
        for temperature in [0.15, 0.4, 0.9, 1.3, 2.5, 7.0] {
            for odds_compression in [0.0, 0.3, 1.5] {
                let truth = Calibration { temperature, odds_compression };
                let (found, _) = losses_if_true(truth).fit(USUAL);
                // The polynomial is less exact between the last two candidates.
                let error = if temperature > 5.4 { 0.15 } else { 0.06 };
                let of_compression = (found.odds_compression + 0.3) / (odds_compression + 0.3);
                assert!(
                    (found.temperature / temperature - 1.0).abs() < error,
                    "{found:?} {truth:?}"
                );
                assert!((of_compression - 1.0).abs() < 0.12, "{found:?} {truth:?}");
            }
        }
    }
}
