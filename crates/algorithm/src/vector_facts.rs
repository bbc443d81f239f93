//! What a schedule records of each vector column's data, for its blend.

use serde::{Deserialize, Serialize};

/// The facts of one vector column.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct VectorFacts {
    /// The share of the rows that have a vector.
    pub share: f64,
    /// See [`crate::order::VectorSummary::signal`].
    pub signal: f32,
    pub sketch: MeansSketch,
}

/// Only recipes 9 and 10 made this. It is kept so that what they stored can be written again as it was.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct MeansSketch(Vec<f32>);

impl MeansSketch {
    /// The memory that one of those takes.
    pub const BYTES: u64 = 1024;
}
