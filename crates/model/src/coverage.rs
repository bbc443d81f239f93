//! What a model gains by answering only the rows of which it is surest.
//!
//! A *threshold* is the least probability that a row's best label must have to be given. The share
//! of rows that pass it is the *coverage*, and the share of those that are right is the *precision*.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// The precisions for which a threshold is reported.
const USUAL_PRECISIONS: [f64; 3] = [0.9, 0.95, 0.99];
/// No threshold is lower, since an answer under it is likelier wrong than right. A good model's sure answers
/// would pay for those on its test rows, but not on unlabelled rows, of which far more are hard.
const LEAST_THRESHOLD: f64 = 0.5;
const MILLION: f64 = 1e6;

/// A threshold, and what it gives on some labelled rows.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Coverage {
    /// At least this share of the rows that are answered is right.
    pub precision: f64,
    /// The value for `--min-probability`. `None` if no threshold gives that precision.
    pub threshold: Option<f64>,
    /// The share of all rows that is answered.
    #[serde(deserialize_with = "rotamax_base::json_number::one")]
    pub share: f64,
}

/// Counts right and wrong answers by their probability. Probabilities are rounded down to four
/// decimal places, or six from 0.99 up, so its size does not grow with the rows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CoverageCurve {
    /// For each probability in millionths, the number of rows and how many of them are right.
    counts: BTreeMap<u32, (u64, u64)>,
}

impl CoverageCurve {
    /// Counts a row whose best label has this probability.
    pub fn add(&mut self, probability: f64, is_right: bool) {
        let millionths = (probability * MILLION) as u32;
        let step = if probability < 0.99 { 100 } else { 1 };
        let (rows, right) = self.counts.entry(millionths / step * step).or_default();
        *rows += 1;
        *right += u64::from(is_right);
    }

    /// Adds the counts of other rows.
    pub fn merge(&mut self, other: &Self) {
        for (&probability, more) in &other.counts {
            let (rows, right) = self.counts.entry(probability).or_default();
            (*rows, *right) = (*rows + more.0, *right + more.1);
        }
    }

    /// Returns, for each threshold from the highest down, the threshold, the rows that it answers,
    /// and how many of those are right.
    fn totals(&self) -> impl Iterator<Item = (f64, f64, f64)> {
        let (mut answered, mut right) = (0, 0);
        self.counts.iter().rev().map(move |(&millionths, counts)| {
            (answered, right) = (answered + counts.0, right + counts.1);
            (f64::from(millionths) / MILLION, answered as f64, right as f64)
        })
    }

    fn rows(&self) -> f64 {
        self.counts.values().map(|&(rows, _)| rows).sum::<u64>() as f64
    }

    /// Returns the coverage and the precision of each threshold, from the highest down.
    pub fn points(&self) -> impl Iterator<Item = (f64, f64)> {
        let rows = self.rows();
        self.totals().map(move |(_, answered, right)| (answered / rows, right / answered))
    }

    /// Returns the lowest thresholds, from 0.5 up, that give precisions of 90, 95 and 99%.
    ///
    /// A threshold must still give its precision if one more answer is wrong. Otherwise a few lucky
    /// rows would pass for 99%, and the lowest threshold would promise too much for new rows.
    pub fn at_usual_precisions(&self) -> [Coverage; 3] {
        USUAL_PRECISIONS.map(|precision| {
            let likely = self.totals().take_while(|it| it.0 >= LEAST_THRESHOLD);
            let good = likely.filter(|&(_, answered, right)| right / (answered + 1.0) >= precision);
            let (threshold, answered) = good.last().map_or((None, 0.0), |it| (Some(it.0), it.1));
            Coverage { precision, threshold, share: answered / self.rows() }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_threshold_is_the_lowest_that_gives_the_precision() {
        let mut curve = CoverageCurve::default();
        // The precision falls to 50%, rises to 98%, and falls again.
        for (probability, right, wrong) in
            [(0.999_95, 1, 1), (0.812_37, 48, 0), (0.6, 21, 4), (0.3, 0, 25)]
        {
            (0..right + wrong).for_each(|row| curve.add(probability, row < right));
        }
        let found = curve.at_usual_precisions().map(|it| (it.threshold, it.share));
        assert_eq!(found, [(Some(0.6), 0.75), (Some(0.8123), 0.5), (None, 0.0)]);
    }

    #[test]
    fn sure_answers_do_not_pay_for_those_that_are_likelier_wrong() {
        let mut curve = CoverageCurve::default();
        for (probability, right, wrong) in [(0.99, 900, 0), (0.5, 10, 10), (0.04, 0, 80)] {
            (0..right + wrong).for_each(|row| curve.add(probability, row < right));
        }
        let [found, ..] = curve.at_usual_precisions();
        assert_eq!((found.threshold, found.share), (Some(0.5), 0.92));
    }

    #[test]
    fn a_few_lucky_rows_give_no_threshold() {
        let mut curve = CoverageCurve::default();
        (0..3).for_each(|_| curve.add(0.999, true));
        (0..3000).for_each(|row| curve.add(0.9, row % 12 > 0));
        assert_eq!(curve.at_usual_precisions().map(|it| it.threshold), [Some(0.9), None, None]);
    }
}
