//! What a model gains by answering only the rows of which it is surest.
//!
//! A *threshold* is the least probability that a row's best label must have to be given. The share
//! of rows that pass it is the *coverage*, and the share of those that are right is the *precision*.

use std::collections::BTreeMap;

use serde::Serialize;

/// The precisions for which a threshold is reported.
const USUAL_PRECISIONS: [f64; 3] = [0.9, 0.95, 0.99];
/// A few rows are often all right by luck. So a threshold must answer this many rows or, in a small
/// test set, one row in this many.
const FEWEST_ANSWERED: u64 = 100;
const MILLION: f64 = 1e6;

/// A threshold, and what it gives on some labelled rows.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Coverage {
    /// At least this share of the rows that are answered is right.
    pub precision: f64,
    /// The value for `--min-probability`. `None` if no threshold gives that precision.
    pub threshold: Option<f64>,
    /// The share of all rows that is answered.
    pub share: f64,
}

/// Counts right and wrong answers by their probability. Probabilities are rounded down to four
/// decimal places, or six from 0.99 up, so its size does not grow with the rows.
#[derive(Clone, Debug, Default)]
pub struct CoverageCurve {
    /// By probability in millionths, the rows and how many of them are right.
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

    /// What each threshold gives, from the highest down.
    pub fn points(&self) -> impl Iterator<Item = Coverage> {
        let all_rows: u64 = self.counts.values().map(|&(rows, _)| rows).sum();
        let (mut answered, mut right) = (0, 0);
        let fewest = FEWEST_ANSWERED.min(all_rows / FEWEST_ANSWERED);
        self.counts.iter().rev().filter_map(move |(&millionths, counts)| {
            (answered, right) = (answered + counts.0, right + counts.1);
            (answered >= fewest).then_some(Coverage {
                precision: right as f64 / answered as f64,
                threshold: Some(f64::from(millionths) / MILLION),
                share: answered as f64 / all_rows as f64,
            })
        })
    }

    /// The lowest thresholds that give precisions of 90, 95 and 99%.
    pub fn at_usual_precisions(&self) -> [Coverage; 3] {
        USUAL_PRECISIONS.map(|precision| {
            match self.points().filter(|point| point.precision >= precision).last() {
                Some(lowest) => Coverage { precision, ..lowest },
                None => Coverage { precision, threshold: None, share: 0.0 },
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_threshold_is_the_lowest_that_gives_the_precision() {
        let mut curve = CoverageCurve::default();
        // The precision falls to 50%, rises to 95%, and falls again.
        for (probability, right, wrong) in
            [(0.999_95, 1, 1), (0.812_37, 18, 0), (0.6, 8, 2), (0.3, 0, 10)]
        {
            (0..right + wrong).for_each(|row| curve.add(probability, row < right));
        }
        let found = curve.at_usual_precisions().map(|it| (it.threshold, it.share));
        assert_eq!(found, [(Some(0.6), 0.75), (Some(0.8123), 0.5), (None, 0.0)]);
    }

    #[test]
    fn a_few_lucky_rows_give_no_threshold() {
        let mut curve = CoverageCurve::default();
        (0..3).for_each(|_| curve.add(0.999, true));
        (0..3000).for_each(|row| curve.add(0.9, row % 12 > 0));
        assert_eq!(curve.at_usual_precisions().map(|it| it.threshold), [Some(0.9), None, None]);
    }
}
