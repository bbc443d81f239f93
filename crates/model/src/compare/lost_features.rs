//! Finds out whether rows of numbered features that were made for the new model can show how the
//! old one does. They cannot if they have no column for a feature that the old model reads.

use std::collections::{BTreeSet, HashSet};

use rotamax_base::Result;
use rotamax_features::{Catalogue, RowReader};

/// Features that should have been in this many test rows, and are in none, are not missing by luck:
/// the odds of that are `exp(-8)`, or 1 in 3,000.
const EXPECTED_ROWS_TO_MISS: f64 = 8.0;

/// If the test rows have no place for some of `old`'s features, returns a sentence that says so.
/// `old_rows` opens those rows for the old model.
pub(super) fn why_old_is_hidden<'a>(
    old: &'a Catalogue,
    new: &Catalogue,
    old_rows: impl FnOnce() -> Result<RowReader<'a>>,
) -> Result<Option<String>> {
    let lost = if old.is_text() || new.is_text() {
        Vec::new()
    } else if old.has_index_names() && new.has_index_names() {
        lost_by_name(old, new)
    } else {
        lost_by_index(old, new, old_rows)?
    };
    Ok(lost.first().map(|&feature| {
        format!(
            "the test rows lack {} of the old model's {} features, such as `{}`, so they cannot show \
             how it does; give it the same rows with its own features, as --old-data or Python's \
             `old_data`",
            lost.len(),
            old.shape().features,
            old.feature_name(feature),
        )
    }))
}

/// Each of a model's features, with its index in the data.
fn indices(model: &Catalogue) -> impl Iterator<Item = (u32, u64)> {
    (0..).zip(model.feature_keys().iter().copied())
}

/// The rows have exactly the new model's columns, so any other name is lost.
fn lost_by_name(old: &Catalogue, new: &Catalogue) -> Vec<u32> {
    let (names, kept) =
        (Vec::from_iter(old.index_names()), HashSet::<_>::from_iter(new.index_names()));
    let is_lost = |index: u64| names.get(index as usize).is_some_and(|name| !kept.contains(name));
    indices(old).filter(|&(_, index)| is_lost(index)).map(|(feature, _)| feature).collect()
}

/// Without names, a row that lacks a column looks like one that has a zero there, and any feature
/// may go out of use. So a feature is lost only if neither the new model nor any test row has it,
/// and it is either past their last index or a dense column, which most training rows had.
fn lost_by_index<'a>(
    old: &'a Catalogue,
    new: &Catalogue,
    old_rows: impl FnOnce() -> Result<RowReader<'a>>,
) -> Result<Vec<u32>> {
    // One row is left out, as a feature is in the model only because some row had it. A model
    // that has no counts may have had it in every row.
    let share = |feature| {
        old.rows_with(feature).map_or(1.0, |rows| (rows - 1) as f64 / old.shape().rows as f64)
    };
    let is_dense = |feature| old.rows_with(feature).is_some() && share(feature) >= 0.5;
    let mut last_index = new.feature_keys().iter().copied().max();
    let may_be_lost = |(feature, index): (u32, u64), last_index| {
        Some(index) > last_index || (is_dense(feature) && new.feature_of(index).is_none())
    };
    let suspects = indices(old).filter(|&it| may_be_lost(it, last_index));
    let mut absent = BTreeSet::from_iter(suspects.map(|(_, index)| index));
    if absent.is_empty() {
        return Ok(Vec::new());
    }
    let (mut reader, mut rows) = (old_rows()?, 0_u64);
    while !absent.is_empty() && reader.next_row()?.is_some() {
        rows += 1;
        for index in &reader.raw_row().keys {
            absent.remove(index);
            last_index = last_index.max(Some(*index));
        }
    }
    let lost = indices(old).filter(|&it| absent.contains(&it.1) && may_be_lost(it, last_index));
    let lost = Vec::from_iter(lost.map(|(feature, _)| feature));
    let expected_rows = rows as f64 * lost.iter().map(|&feature| share(feature)).sum::<f64>();
    Ok(if expected_rows < EXPECTED_ROWS_TO_MISS { Vec::new() } else { lost })
}
