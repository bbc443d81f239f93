//! What a model of text says of a row that lacks its text.
//!
//! A class's intercept is more than its log prior: it is also what the class makes of a text that speaks for no other.
//! A broad class has a huge one, and would get every row that has no text. So such a model has one more feature for each text,
//! `text is present`. They are 0 in an ordinary row, and their sum falls to −1 as more of the row's text is missing.
//! No tile sees them. Their weights are worked out, so that a *blank* row, which has no other feature, gets the
//! classes' shares among such rows. `journal/missing-parts.md` has the measurements.

use std::ops::Range;

use rotamax_kernel::{exp, ln};
use serde::{Deserialize, Serialize};

/// A text or a number that a row has keeps a part of the intercepts, which offsets what it adds to every score. This is
/// its claim beside that of a missing text.
const CLAIM_OF_A_PRESENT_COLUMN: f32 = 0.25;

/// The temperature suits rows that a text decides, so the other columns count for this much less in a row without any.
const DOUBT_WITHOUT_TEXT: f32 = 0.25;

/// What a trial needs to know to take a text out of a row.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TextColumns {
    /// The features of each text, and then those of each number column.
    pub features: Vec<Vec<Range<u32>>>,
    /// Each text's claim on the intercepts if it is missing. See [`MissingTexts::new`].
    pub claims: Vec<f32>,
}

/// How the texts that a row lacks change its values.
pub struct MissingTexts<I> {
    claims: I,
    /// The sum of the missing texts' claims.
    missing: f32,
    /// The share of the intercepts that is taken back.
    share: f32,
    factor: f32,
}

impl<I: Iterator<Item = Option<f32>> + Clone> MissingTexts<I> {
    /// For each text, `claims` has its claim if the row lacks it. That is 1, or less if many training rows lacked it too,
    /// because the intercepts then suit such rows. The row has this many `numbers`.
    #[inline]
    pub fn new(claims: I, numbers: usize, is_blank: bool) -> Self {
        let (mut missing, mut whole, mut has_text) = (0.0, 0.0, false);
        for claim in claims.clone() {
            missing += claim.unwrap_or(0.0);
            whole += if claim.is_some() { 1.0 } else { CLAIM_OF_A_PRESENT_COLUMN };
            has_text |= claim.is_none();
        }
        let share = missing / (whole + CLAIM_OF_A_PRESENT_COLUMN * numbers as f32);
        let factor = if has_text { 1.0 } else { 1.0 - DOUBT_WITHOUT_TEXT * missing / whole };
        Self { claims, missing, share: if is_blank { 1.0 } else { share }, factor }
    }

    /// The share of the intercepts that the row gives back.
    pub fn share(&self) -> f32 {
        self.share
    }

    /// The factor on the row's other values.
    pub fn factor(&self) -> f32 {
        self.factor
    }

    /// The row's features `text is present`, of which the first text has the `first`.
    pub fn nonzeros(&self, first: u32) -> impl Iterator<Item = (u32, f32)> {
        let value = |claim: f32| -self.share * (claim / self.missing);
        (first..).zip(self.claims.clone()).filter_map(move |(it, claim)| Some((it, value(claim?))))
    }
}

/// What the data shows of its blank rows. The default is for data that has no text.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BlankRows {
    /// The first feature `text is present`. Those are the last before the vector columns'.
    pub feature: Option<u32>,
    /// How many rows have nothing, or nothing but vectors.
    pub count: u64,
    /// Each class that has such rows, in order, with their number.
    pub by_class: Vec<(u32, u64)>,
}

impl BlankRows {
    /// For each of the `classes`, which have so many rows, the logarithm of its share of the blank rows over its share of all rows. Every row
    /// occurs `repeats` times.
    ///
    /// The blank rows are mixed with as many usual ones as best predicts each of them from the rest. So if a text is
    /// missing at random, or seldom, these are near zero.
    pub(crate) fn log_ratios(&self, classes: &[u64], repeats: u32) -> Vec<f32> {
        let all_rows: f64 = classes.iter().map(|&rows| rows as f64).sum();
        let share = |class: u32| classes[class as usize].max(1) as f64 / all_rows;
        let distinct = |rows: u64| rows.div_ceil(repeats.max(1).into()) as f64;
        let blank: f64 = self.by_class.iter().map(|it| distinct(it.1)).sum();
        let log_likelihood = |usual: f64| -> f64 {
            let of_class = |&(class, rows): &(u32, u64)| {
                let others = distinct(rows) - 1.0 + usual * share(class);
                distinct(rows) * ln(others / (blank - 1.0 + usual))
            };
            self.by_class.iter().map(of_class).sum()
        };
        // Beforehand, each doubling of the usual rows is taken to be a little likelier.
        let candidates = (0..40).map(|power| exp(f64::from(power) * ln(2.0)));
        let scored = candidates.map(|it| (log_likelihood(it) - 8.0 / it.sqrt(), it));
        let usual = scored.max_by(|a, b| a.0.total_cmp(&b.0)).expect("there are candidates").1;
        let mut ratios = vec![ln(usual / (blank + usual)) as f32; classes.len()];
        for &(class, rows) in &self.by_class {
            ratios[class as usize] =
                ln((distinct(rows) / share(class) + usual) / (blank + usual)) as f32;
        }
        ratios
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ratios(by_class: &[(u32, u64)]) -> Vec<f32> {
        let classes = [1000; 100];
        BlankRows { by_class: by_class.into(), ..Default::default() }.log_ratios(&classes, 1)
    }

    #[test]
    fn blank_rows_move_the_priors_only_if_they_differ_from_the_rest() {
        let scattered = Vec::from_iter((0..30).map(|it| (3 * it, 1 + u64::from(it < 4))));
        for by_class in [&[][..], &[(7, 1)], &scattered] {
            assert!(ratios(by_class).iter().all(|it| it.abs() < 0.3), "{by_class:?}");
        }
        let of_one_class = ratios(&[(7, 50)]);
        assert!(of_one_class[7] > 4.4 && of_one_class[8] < -2.0, "{of_one_class:?}");
    }
}
