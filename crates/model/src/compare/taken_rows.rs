//! Says how many of the old classes' rows the new classes may take.
//!
//! Top-1 over all the rows rises with every new class, which hides a fall on the old ones. But some fall is sound: a
//! class that is split off takes rows from the rest. The new classes' own rows show how much. If the new model gives them
//! the share `m` of such a row, and the old model's answer `p`, then `p / m` rows like it truly have that answer, and
//! lose it. See journal/weekly-gate.md.

use serde::{Deserialize, Serialize};

use super::label_odds::UNITS_PER_LOSS;
use crate::Answer;

/// The new classes may take this many times the rows that are expected. The probabilities are only roughly true, and the
/// test rows may have fewer rows of the new classes than the training rows.
const SLACK: f64 = 2.0;

/// Sums over the rows that the new model answers with a class which the old one lacks.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct TakenRows {
    /// Those of an old class, which the old model gets right.
    seen: u64,
    /// How many such rows those of the new classes lead one to expect, in [`UNITS_PER_LOSS`].
    expected: u64,
}

impl TakenRows {
    /// Adds a row. Of each class of the new model, `is_new` says whether the old one lacks it, and `is_old_answer`
    /// whether it has the label that the old one gave.
    pub fn add(
        &mut self,
        [old, new]: [&Answer; 2],
        is_new: &[bool],
        is_old_answer: impl Fn(u32) -> bool,
    ) {
        let best = new.partial.best();
        if new.class.is_none() || !is_new[best[0].class as usize] {
            return;
        }
        if old.class.is_some() {
            self.seen += u64::from(old.is_in_top(1));
            return;
        }
        let share = |has: &dyn Fn(u32) -> bool| -> f64 {
            best.iter().filter(|it| has(it.class)).map(|&it| new.partial.probability(it)).sum()
        };
        let odds = share(&is_old_answer) / share(&|class| is_new[class as usize]);
        self.expected += (odds * UNITS_PER_LOSS) as u64;
    }

    pub fn merge(&mut self, other: &Self) {
        self.seen += other.seen;
        self.expected += other.expected;
    }

    /// How many of the rows that were taken a sound model may have lost.
    pub fn excused(&self) -> f64 {
        (SLACK * self.expected as f64 / UNITS_PER_LOSS).min(self.seen as f64)
    }
}
