//! Finds out whether rows of numbered features that were made for the new model can show how the
//! old one does. They cannot if they have no column for a feature that the old model reads.

use std::collections::HashSet;

use rotamax_features::Catalogue;

/// Features that should have been in this many test rows, and are in none, are not missing by luck:
/// the odds of that are `exp(-8)`, or 1 in 3,000.
const EXPECTED_ROWS_TO_MISS: f64 = 8.0;

/// If the test rows have no place for some of `old`'s features, returns a sentence that says so.
pub(super) fn why_old_is_hidden(
    old: &Catalogue,
    new: &Catalogue,
    seen: &SeenFeatures,
) -> Option<String> {
    let lost = if old.is_text() || new.is_text() {
        Vec::new()
    } else if old.has_index_names() && new.has_index_names() {
        lost_by_name(old, new)
    } else {
        lost_by_index(old, new, seen)
    };
    lost.first().map(|&feature| {
        format!(
            "the test rows lack {} of the old model's {} features, such as `{}`, so they cannot show \
             how it does; give it the same rows with its own features, as --old-data or Python's \
             `old_data`",
            lost.len(),
            old.shape().features,
            old.feature_name(feature),
        )
    })
}

/// Each of a model's features, with its index in the data.
fn indices(model: &Catalogue) -> impl Iterator<Item = (u32, u64)> {
    (0..).zip(model.indices().iter().copied())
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
fn lost_by_index(old: &Catalogue, new: &Catalogue, seen: &SeenFeatures) -> Vec<u32> {
    // One row is left out, as a feature is in the model only because some row had it. A model
    // that has no counts may have had it in every row.
    let share = |feature| {
        old.rows_with(feature).map_or(1.0, |rows| (rows - 1) as f64 / old.stats().all_rows() as f64)
    };
    let is_dense = |feature| old.rows_with(feature).is_some() && share(feature) >= 0.5;
    let last_index = new.indices().iter().copied().max().max(seen.last_index);
    let is_lost = |&(feature, index): &(u32, u64)| {
        !seen.has(feature)
            && (Some(index) > last_index || (is_dense(feature) && new.feature_of(index).is_none()))
    };
    let lost = Vec::from_iter(indices(old).filter(is_lost).map(|(feature, _)| feature));
    let expected_rows = seen.rows as f64 * lost.iter().map(|&feature| share(feature)).sum::<f64>();
    if expected_rows < EXPECTED_ROWS_TO_MISS { Vec::new() } else { lost }
}

/// Which of a model's numbered features some rows have.
#[derive(Default, serde::Serialize, serde::Deserialize)]
pub(super) struct SeenFeatures {
    rows: u64,
    /// The highest index in the rows, whether or not the model has it.
    last_index: Option<u64>,
    /// A bit for each feature.
    bits: Vec<u8>,
}

impl SeenFeatures {
    pub fn add(&mut self, batch: &crate::Batch, model: &Catalogue) {
        if model.is_text() {
            return;
        }
        self.rows += batch.queries.len() as u64;
        self.last_index = self.last_index.max(batch.last_key);
        self.bits.resize(model.shape().features.div_ceil(8) as usize, 0);
        for &(feature, value) in batch.queries.iter().flat_map(|query| &query.nonzeros) {
            if !self.has(feature) && !model.is_blank(&[(feature, value)]) {
                self.bits[feature as usize / 8] |= 1 << (feature % 8);
            }
        }
    }

    pub fn merge(&mut self, other: &Self) {
        (self.rows, self.last_index) =
            (self.rows + other.rows, self.last_index.max(other.last_index));
        self.bits.resize(self.bits.len().max(other.bits.len()), 0);
        self.bits.iter_mut().zip(&other.bits).for_each(|(own, other)| *own |= other);
    }

    fn has(&self, feature: u32) -> bool {
        self.bits.get(feature as usize / 8).is_some_and(|byte| byte >> (feature % 8) & 1 == 1)
    }
}
