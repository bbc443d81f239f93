//! The guess about equal rows for a job that is not told what they are.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{CopyKind, DataStats, hold_out::HoldOut};

/// What a job has guessed of its equal rows, because it was not told their [`CopyKind`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct GuessedCopies {
    /// The percentage of the rows that are copies of others.
    pub percent_of_rows: u8,
    /// The percentage of those that are taken to recur. The others are taken for artefacts.
    pub percent_recurring: u8,
}

impl GuessedCopies {
    /// Fewer copies than this make too little difference to mention.
    const LEAST_PERCENT: u8 = 5;

    /// The guess for data with these `stats`, unless there is nothing to guess.
    pub(crate) fn of(stats: &DataStats) -> Option<Self> {
        let copies = stats.shape.rows.saturating_sub(stats.distinct_rows());
        let percent_of_rows = (100 * copies / stats.shape.rows.max(1)) as u8;
        let recurring = stats.mean_copies().map_or(1.0, |_| stats.copies.recurrence.of_rows);
        let guess = Self { percent_of_rows, percent_recurring: (100.0 * recurring).round() as u8 };
        (stats.copy_kind.is_none() && percent_of_rows >= Self::LEAST_PERCENT).then_some(guess)
    }
}

impl fmt::Display for GuessedCopies {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let guess = match self.percent_recurring {
            0 => "they are artefacts".to_owned(),
            100 => "they recur".to_owned(),
            percent => format!("{percent}% of them recur"),
        };
        write!(
            f,
            "{}% of the rows; the guess is that {guess} (say which with --copies artefacts|recurring)",
            self.percent_of_rows
        )
    }
}

impl DataStats {
    /// How often a distinct row occurs on average, or `None` if new rows are bound to be copies too. Unless the user
    /// has said, they are if a row has only one feature, or if a few features make up too few distinct rows to hold any out.
    pub(crate) fn mean_copies(&self) -> Option<f32> {
        let (shape, distinct) = (self.shape, self.distinct_rows());
        let is_exhausted = HoldOut::most_rows(distinct) == 0
            && u64::from(shape.features) <= distinct
            && self.copies.repeats == 0;
        let are_by_chance = match self.copy_kind {
            Some(kind) => kind == CopyKind::Recurring,
            None => self.vectors.is_empty() && (shape.nonzeros <= shape.rows || is_exhausted),
        };
        (!are_by_chance).then_some((shape.rows as f32 / distinct as f32).max(1.0))
    }
}
