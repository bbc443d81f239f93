//! How often a data set's rows are repeated, as copies or by their weights.
//!
//! Repeating a row adds no evidence, so the rules that depend on how much data there is go by
//! distinct rows. `journal/repeated-rows.md` has the measurements.

use serde::{Deserialize, Serialize};

use crate::WeightHistogram;

/// What the user has said of equal rows. One file can serve both uses, so no data can show it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CopyKind {
    /// They were repeated, as by a join or by oversampling. New rows will not be copies of these.
    Artefacts,
    /// They recur by themselves, as orders of known products do, and will in new rows too.
    Recurring,
}

/// What ingest has found out about the copies. All is zero or empty in a stored catalogue, and all but
/// the repeats in data that release 0.6.0 has stored.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Copies {
    /// Nearly every row has at least this many copies, because rows were repeated, as by a join. It is zero
    /// if rows are equal only as often as chance explains.
    pub repeats: u32,
    /// Every row has at least this many copies. It is zero if `repeats` is.
    pub fewest_repeats: u32,
    /// How many rows there are without their copies.
    pub distinct_rows: u64,
    /// For each vector column, how many rows have a vector, and about how many of those differ.
    pub vectors: Vec<[u64; 2]>,
    /// The light and the usual sample weight, which release 0.7.0 stored in the place of `weights`.
    pub former_weights: [f32; 2],
    /// The rows' sample weights.
    pub weights: WeightHistogram,
    /// It is zero in data that a release before 0.8.0 has stored.
    pub recurrence: Recurrence,
}

/// How far rows recur by themselves, so that new rows will be like old ones. Each number is the share of
/// the distinct ones that are expected again. It is zero if their counts show that they were repeated on purpose.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Recurrence {
    /// The share for whole rows, without their labels and weights.
    pub of_rows: f32,
    /// The share for the rows' *subjects*, which are their texts and vectors, or else their categories.
    pub of_subjects: f32,
}
