//! What stands in for the [`VectorFacts`] of a parent from before release 0.7.0.

use crate::{
    DataStats,
    order::sketched_lengths,
    vector_facts::{MeansSketch, VectorFacts},
};

/// A model's weights stand for its classes' means as well as means with this signal would.
/// `journal/bugs/earlier-parent-keeps-another-encoders-weights.md` has the measurements.
const SIGNAL_OF_WEIGHTS: f32 = 0.25;

/// A sketch of a parent's weights for each of its child's vector columns. A class's weights point roughly
/// towards its mean, so this serves for a parent that has recorded nothing of its vectors.
#[derive(Clone, Debug)]
pub struct WeightSketches {
    /// Each column's sketch, and how many of its dimensions that covers.
    columns: Vec<(MeansSketch, usize)>,
}

impl WeightSketches {
    /// Empty sketches for the child that has these `stats`.
    pub fn new(stats: &DataStats) -> Self {
        Self { columns: sketched_lengths(stats).map(|it| (MeansSketch::default(), it)).collect() }
    }

    /// Adds one weight of the class with this [`crate::ClassStats::label_key`]. The order must be fixed.
    pub fn add(&mut self, label_key: u64, (column, dimension): (usize, usize), weight: f32) {
        let (sketch, length) = &mut self.columns[column];
        if dimension < *length && weight != 0.0 {
            sketch.add_number(label_key, dimension as u64, weight.into());
        }
    }

    pub(crate) fn into_facts(self) -> Vec<VectorFacts> {
        let sketches =
            self.columns.into_iter().map(|it| it.0).filter(|it| *it != MeansSketch::default());
        sketches
            .map(|sketch| VectorFacts { share: 1.0, signal: SIGNAL_OF_WEIGHTS, sketch })
            .collect()
    }
}
