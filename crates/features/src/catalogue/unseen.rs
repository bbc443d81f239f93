//! Notices when new rows are unlike the training rows, as they are after an export changes its
//! format.
//!
//! A row's *values* in a column are the distinct terms of a text, a category, or a number. A term
//! or a category is *unseen* if the model has no feature for it, and a number if it is outside the
//! range of the column's bins. A vector is unseen if its size is unusual.
//! New rows always have some of those, so their share is compared with
//! the share that the training rows themselves would give.
//!
//! So is the share of empty cells. If training rows lacked a cell for a reason, the model takes a gap for evidence, and only a
//! batch can show that the gaps now have another cause. See `journal/bugs/gap-for-a-reason-is-trusted.md`.

use std::{fmt, ops::Range};

use serde::Serialize;

use super::Catalogue;
use crate::featuriser::Kind;
use rotamax_sources::{ColumnCounts, NOT_UTF8, RawRow, ValueCounts};

/// A share of unseen values or of empty cells is far above the expected one if its odds are this many times as high,
/// and it is also higher by [`FAR_DIFFERENCE`].
const FAR_ODDS_RATIO: f64 = 2.0;
const FAR_DIFFERENCE: f64 = 0.1;
/// A column is nearly empty if it has under this share of its usual number of values, in rows that
/// should have had at least [`EMPTIED_LEAST_EXPECTED`].
const EMPTIED_SHARE: f64 = 0.1;
const EMPTIED_LEAST_EXPECTED: f64 = 100.0;

/// How much of one column a model has never seen.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct UnseenValues {
    /// The column's name. A model of numbered features has one column, called `features`.
    pub column: String,
    /// How many values the rows have in the column.
    pub values: u64,
    /// How many of those are unseen.
    pub unseen: u64,
    /// `unseen` as a share of `values`, or 0 if there are none.
    pub share: f64,
    /// The share that rows like the training rows would give, estimated by leaving out each
    /// training row in turn. Models from 0.2.0 do not know it.
    pub expected: Option<f64>,
    /// Says what is wrong, if the column is not UTF-8, or is plainly unlike the one in the training
    /// data.
    pub warning: Option<String>,
}

impl Catalogue {
    /// Counts the values of one row, and those that are unseen. The row must be of the model's
    /// kind.
    pub(super) fn count_values(&self, row: &RawRow, found: &[Option<u32>]) -> ValueCounts {
        let (Some(groups), Some(terms)) = (self.groups(), &row.text) else {
            let unseen = found.iter().filter(|it| it.is_none()).count() as u64;
            let column = ColumnCounts { values: row.keys.len() as u64, unseen, rows_not_utf8: 0 };
            return ValueCounts { rows: 1, by_column: vec![column] };
        };
        let inputs = self.featuriser.inputs();
        let mut by_column = vec![ColumnCounts::default(); inputs.len()];
        terms.inputs_not_utf8.iter().for_each(|&input| by_column[input].rows_not_utf8 = 1);
        for (position, &value) in row.values.iter().enumerate() {
            let group = terms.places[position].group;
            let column = inputs.partition_point(|input| input.groups.end <= usize::from(group));
            by_column[column].values += 1;
            by_column[column].unseen +=
                u64::from(found[position].is_none() || groups.is_outside_bins(group, value));
        }
        let first_vector = inputs.len() - self.featuriser.vector_inputs().len();
        let columns = by_column[first_vector..].iter_mut().zip(&self.stats().vectors);
        for ((counts, basis), (vector, _)) in columns.zip(row.vectors.iter()) {
            counts.unseen = (!vector.is_empty() && basis.is_unusual(vector)).into();
            counts.values = (!vector.is_empty()).into();
        }
        ValueCounts { rows: 1, by_column }
    }

    /// Corrects a row's counts for a value of this group, whose key was unknown without the pages.
    pub(super) fn count_as_seen(&self, counts: &mut ValueCounts, group: u16, value: f32) {
        let inputs = self.featuriser.inputs();
        let column = self
            .groups()
            .map_or(0, |_| inputs.partition_point(|it| it.groups.end <= usize::from(group)));
        let is_outside = self.groups().is_some_and(|it| it.is_outside_bins(group, value));
        counts.by_column[column].unseen -= u64::from(!is_outside);
    }

    /// Compares these counts with the training data, for each column that the model reads. Texts that are
    /// joined count as one column.
    pub fn unseen_values(&self, counts: &ValueCounts) -> Vec<UnseenValues> {
        let mut by_input = counts.by_column.iter().copied();
        let mut column = |names: Vec<&str>, groups| {
            let own = Vec::from_iter(by_input.by_ref().take(names.len()));
            let rows_not_utf8 = own.iter().map(|it| it.rows_not_utf8).max().unwrap_or(0);
            let found = ColumnCounts { rows_not_utf8, ..own.first().copied().unwrap_or_default() };
            (names.join(" + "), groups, found)
        };
        let columns = match self.is_text() {
            true => (self.featuriser.inputs().chunk_by(|a, b| a.groups == b.groups))
                .map(|it| column(it.iter().map(|it| &*it.name).collect(), it[0].groups.clone()))
                .collect(),
            false => vec![column(vec!["features"], 0..1)],
        };
        let term_counts = &self.header.contents.term_counts;
        let describe = |(name, groups, found): (String, Range<usize>, ColumnCounts)| {
            let ColumnCounts { values, unseen, rows_not_utf8 } = found;
            let share = unseen as f64 / values.max(1) as f64;
            let input = self.featuriser.inputs().iter().find(|it| it.groups == groups);
            let has_one_value = self.is_text()
                && input.is_some_and(|it| !matches!(it.kind, Kind::Words(_) | Kind::Characters(_)));
            let groups = groups.start as u16..groups.end as u16;
            let outside_bins = self
                .groups()
                .map_or(0.0, |it| it.share_outside_bins(groups.start, self.stats().all_rows()));
            let in_training = term_counts.occurrences.range(groups).map(|(_, counts)| counts);
            let (all, unknown) = in_training.fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
            // Catalogues before version 3 have no counts.
            let expected = (!term_counts.occurrences.is_empty())
                .then(|| unknown as f64 / all.max(1) as f64 + outside_bins);
            let per_row = all as f64 / self.stats().all_rows() as f64;
            let mut found = UnseenValues {
                column: name.clone(),
                values,
                unseen,
                share,
                expected,
                warning: None,
            };
            found.warning = match rows_not_utf8 {
                0 => found.find_problem(counts.rows, per_row, has_one_value),
                count => {
                    Some(format!("in {count} of the {} rows, `{name}` {NOT_UTF8}", counts.rows))
                }
            };
            found
        };
        columns.into_iter().map(describe).collect()
    }
}

impl UnseenValues {
    /// Returns a warning if the column is plainly unlike the training data's. `usual_per_row` is
    /// the mean number of values that a training row had in the column, in which a cell that is not empty may
    /// always have just one.
    fn find_problem(&self, rows: u64, usual_per_row: f64, has_one_value: bool) -> Option<String> {
        let (column, expected) = (&self.column, self.expected?);
        let usual = usual_per_row * rows as f64;
        let (empty, usually_empty) = (1.0 - self.values as f64 / rows as f64, 1.0 - usual_per_row);
        let problem = if is_far_above(self.share, expected, rows.min(self.values)) {
            format!(
                "{:.1}% of the values in `{column}` are new to the model, where rows like the \
                 training rows would give {:.1}%",
                100.0 * self.share,
                100.0 * expected
            )
        } else if usual.min(rows as f64) >= EMPTIED_LEAST_EXPECTED
            && (self.values as f64) < EMPTIED_SHARE * usual
        {
            format!(
                "`{column}` has {} values in {rows} rows, where as many training rows had {usual:.0}",
                self.values
            )
        } else if has_one_value
            && rows as f64 >= EMPTIED_LEAST_EXPECTED
            && is_far_above(empty, usually_empty, rows)
        {
            format!(
                "`{column}` is empty in {:.1}% of the rows, and was in {:.1}% of the training rows",
                100.0 * empty,
                100.0 * usually_empty.max(0.0)
            )
        } else {
            return None;
        };
        Some(format!("{problem}; check whether the data's format or source has changed"))
    }
}

/// Whether a `share` that was found in this many `rows` is far above the `expected` one.
fn is_far_above(share: f64, expected: f64, rows: u64) -> bool {
    let odds = FAR_ODDS_RATIO * expected;
    let limit = f64::max(odds / (odds + 1.0 - expected), expected + FAR_DIFFERENCE);
    // This is at least two standard errors, even if a row's values are all seen or all unseen
    // together.
    share - 1.0 / (rows as f64).sqrt() > limit
}

/// Writes the share and the expected one, like `12.5% (11.9% expected)`.
impl fmt::Display for UnseenValues {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.1}%", 100.0 * self.share)?;
        self.expected.map_or(Ok(()), |expected| write!(f, " ({:.1}% expected)", 100.0 * expected))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn warns(rows: u64, values: u64, share: f64, expected: Option<f64>) -> bool {
        let (column, unseen) = ("brand".to_owned(), (share * values as f64) as u64);
        let found = UnseenValues { column, values, unseen, share, expected, warning: None };
        found.find_problem(rows, 1.0, false).is_some()
    }

    #[test]
    fn only_a_share_far_above_the_expected_one_gives_a_warning() {
        for (expected, usual, far) in [(0.0, 0.09, 0.13), (0.3, 0.45, 0.5), (0.8, 0.89, 0.95)] {
            assert!(!warns(10_000, 10_000, usual, Some(expected)));
            assert!(warns(10_000, 10_000, far, Some(expected)));
        }
        assert!(!warns(10_000, 10_000, 1.0, None));
    }

    #[test]
    fn a_row_or_two_prove_nothing() {
        assert!(!warns(1, 20, 1.0, Some(0.0)) && warns(10, 10, 1.0, Some(0.0)));
        assert!(!warns(50, 0, 0.0, Some(0.0)) && warns(500, 0, 0.0, Some(0.0)));
    }
}
