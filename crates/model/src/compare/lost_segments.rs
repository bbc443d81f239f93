//! Finds the segments that a new model has lost. One brand among thousands is far under the tolerance of any
//! mean. See journal/segments.md.
//!
//! A segment is lost if its top-1 has fallen beyond the luck of the rows, among all the segments, and the
//! probability of its rows' own labels has fallen too. The latter rules out the luck of training: rows of one
//! brand are alike, so a seed that tips one near tie tips many, but hardly moves their probabilities.

use std::{cmp::Reverse, ops::AddAssign};

use rotamax_kernel::exp;
use serde::{Deserialize, Serialize};

use super::collapse::{FALSE_ALARM, sign_test};
use crate::{
    Answer,
    segments::{BySegment, UNITS},
};

/// The labels must have lost this share of their probability, and this part of the share of right answers lost.
const LEAST_FALL: f64 = 0.05;
const PART_OF_THE_FALL: f64 = 1.0 / 3.0;

/// How the two models do on the rows of one segment.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct SegmentChange {
    /// The column that the rows are divided by.
    pub column: String,
    /// The rows' value in it, which is empty if they have none.
    pub value: String,
    /// How many test rows have the value.
    pub rows: u64,
    /// How many of them the old model answers correctly.
    pub old_right: u64,
    /// How many of them the new model answers correctly.
    pub new_right: u64,
    /// Whether the fall is beyond chance, so that the new model is worse.
    pub lost: bool,
    /// Whether the old model has so few right answers that even the loss of all would be within chance.
    pub too_small: bool,
}

/// Two models' sums over some rows.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct SegmentCounts {
    rows: u64,
    both_right: u64,
    fixed: u64,
    broken: u64,
    /// The probability that each model gives to the rows' own labels, in [`UNITS`].
    probability: [u64; 2],
}

impl SegmentCounts {
    /// Counts one row. A model that cannot read it has no answer.
    pub fn of(answers: [Option<&Answer>; 2]) -> Self {
        let [was, is] = answers.map(|it| it.is_some_and(|it| it.is_in_top(1)));
        Self {
            rows: 1,
            both_right: (was && is).into(),
            fixed: (is && !was).into(),
            broken: (was && !is).into(),
            probability: answers
                .map(|it| it.and_then(Answer::loss).map_or(0, |loss| (exp(-loss) * UNITS) as u64)),
        }
    }

    fn is_lost(&self, freed_rows: u64, margin: f64, level: f64) -> bool {
        let broken = self.broken.saturating_sub((margin * self.rows as f64) as u64);
        let fixed = self.fixed + freed_rows;
        broken > fixed && sign_test(broken, fixed) < level && {
            let fall = (self.broken - self.fixed) as f64 / (self.both_right + self.broken) as f64;
            let [old, new] = self.probability.map(|it| it as f64);
            old - new > old * LEAST_FALL.max(PART_OF_THE_FALL * fall)
        }
    }
}

impl AddAssign<&Self> for SegmentCounts {
    fn add_assign(&mut self, other: &Self) {
        self.rows += other.rows;
        self.both_right += other.both_right;
        self.fixed += other.fixed;
        self.broken += other.broken;
        self.probability = [0, 1].map(|model| self.probability[model] + other.probability[model]);
    }
}

/// Shares [`FALSE_ALARM`] out among only those segments that have enough changed rows to raise an alarm at the
/// resulting level. This is Tarone's correction. Thousands of small or steady segments so hide no lost one.
fn level_of_each(changed_rows: impl Iterator<Item = u64>) -> f64 {
    let mut changed = Vec::from_iter(changed_rows);
    changed.sort_unstable_by_key(|&rows| Reverse(rows));
    // At most `count` segments can reach a level if the next one cannot.
    let suffices = |&count: &usize| {
        changed.get(count).is_none_or(|&rows| sign_test(rows, 0) >= FALSE_ALARM / count as f64)
    };
    FALSE_ALARM / (1..).find(suffices).expect("the segments end") as f64
}

/// Judges each segment of the columns with these `names`. Its top-1 must have fallen by more than `margin`.
///
/// Classes trade rows by luck. So a segment that is a label, by its column and its value, is credited with the
/// [`freed_rows`](super::collapse::Fate::freed_rows) of its class.
pub(super) fn segment_changes(
    counts: &BySegment<SegmentCounts>,
    (names, freed_rows): (&[String], impl Fn(&str, &str) -> u64),
    margin: f64,
) -> Vec<SegmentChange> {
    let level = level_of_each(counts.iter(names).map(|(.., it)| it.fixed + it.broken));
    let mut changes = Vec::from_iter(counts.iter(names).map(|(column, value, it)| SegmentChange {
        column: column.clone(),
        value: value.clone(),
        rows: it.rows,
        old_right: it.both_right + it.broken,
        new_right: it.both_right + it.fixed,
        lost: it.is_lost(freed_rows(column, value), margin, level),
        too_small: sign_test(it.both_right + it.broken, 0) >= level,
    }));
    changes.sort_by_key(|it| (!it.lost, it.new_right as i64 - it.old_right as i64, it.rows));
    changes
}

#[cfg(test)]
mod tests {
    use rotamax_kernel::hash_words;

    use super::*;

    /// A segment whose rows the old model gets right, and to whose labels the models give these probabilities.
    fn fallen(rows: u64, broken: u64, probabilities: [f64; 2]) -> SegmentCounts {
        let probability = probabilities.map(|it| (it * UNITS) as u64 * rows);
        SegmentCounts { rows, both_right: rows - broken, fixed: 0, broken, probability }
    }

    /// Adds a segment to 3,000 of very uneven sizes, in which one row in 25 changes either way by luck.
    fn lost_among_thousands(trial: u64, special: &SegmentCounts) -> Vec<String> {
        let mut counts = BySegment::default();
        for segment in 1..=3000 {
            let rows = 3 + 5000 / segment;
            let draws =
                Vec::from_iter((0..rows).map(|row| hash_words(&[trial, segment, row]) % 50));
            let [fixed, broken] =
                [0, 1].map(|it| draws.iter().filter(|&&draw| draw == it).count() as u64);
            let probability = [rows - fixed, rows - broken].map(|right| right * UNITS as u64);
            let sums = SegmentCounts {
                rows,
                both_right: rows - fixed - broken,
                fixed,
                broken,
                probability,
            };
            counts.add(&[segment.to_string()], &sums);
        }
        counts.add(&["special".to_owned()], special);
        let changes = segment_changes(&counts, (&["brand".to_owned()], |_, _| 0), 0.005);
        changes.into_iter().filter(|it| it.lost).map(|it| it.value).collect()
    }

    #[test]
    fn luck_seldom_loses_one_of_thousands_of_segments() {
        let tipped_by_a_seed = fallen(200, 200, [0.52, 0.47]);
        let alarms = (0..200).filter(|&it| !lost_among_thousands(it, &tipped_by_a_seed).is_empty());
        assert!(alarms.count() <= 2);
    }

    #[test]
    fn thousands_of_segments_hide_neither_a_small_one_that_is_gone_nor_a_large_one_that_has_fallen()
    {
        for special in [fallen(12, 12, [0.9, 0.1]), fallen(10_000, 1000, [0.98, 0.88])] {
            assert_eq!(lost_among_thousands(0, &special), ["special"]);
        }
    }
}
