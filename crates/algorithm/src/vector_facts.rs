//! What a schedule records of each vector column's data, for its own blend and for its model's children.

use rotamax_kernel::mix;
use serde::{Deserialize, Serialize};

/// A [`MeansSketch`] has this many numbers, so that two unrelated ones are clearly so.
const SKETCH_NUMBERS: usize = 256;

/// Sketches that would agree by less than this even if they were of one encoder can show nothing.
const LEAST_TELLING_AGREEMENT: f64 = 0.25;

/// The facts of one vector column.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct VectorFacts {
    /// The share of the rows that have a vector.
    pub share: f64,
    /// See [`crate::order::VectorSummary::signal`].
    pub signal: f32,
    pub sketch: MeansSketch,
}

impl VectorFacts {
    /// Whether the classes' means lie elsewhere than in the `parent`'s column, as they do if another
    /// encoder has made the vectors. `shared` is the share of the classes that both data sets have.
    pub fn contradict(&self, parent: &Self, shared: f64) -> bool {
        let expected = shared * f64::from(self.signal * parent.signal).sqrt();
        let found = self.sketch.cosine(&parent.sketch);
        expected > LEAST_TELLING_AGREEMENT && found.is_some_and(|found| found < expected / 2.0)
    }
}

/// The sum of the classes' means, each number with a sign that is drawn by the label and the dimension. The
/// cosine of two sketches estimates that of all their means end to end. Earlier releases made none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct MeansSketch(Vec<f32>);

impl MeansSketch {
    /// The memory that a sketch takes.
    pub const BYTES: u64 = (SKETCH_NUMBERS * size_of::<f32>()) as u64;

    /// Adds the `mean` of the class that has this [`crate::ClassStats::label_key`].
    pub fn add(&mut self, label_key: u64, mean: impl Iterator<Item = f64>) {
        (0..).zip(mean).for_each(|(dimension, value)| self.add_number(label_key, dimension, value));
    }

    /// Adds one dimension of such a mean.
    pub fn add_number(&mut self, label_key: u64, dimension: u64, value: f64) {
        self.0.resize(SKETCH_NUMBERS, 0.0);
        let draw = mix(label_key.wrapping_add(dimension));
        let sign = if draw >> 63 == 0 { 1.0 } else { -1.0 };
        self.0[draw as usize % SKETCH_NUMBERS] += sign * value as f32;
    }

    fn cosine(&self, other: &Self) -> Option<f64> {
        let product = |a: &Self, b: &Self| -> f64 {
            a.0.iter().zip(&b.0).map(|(&a, &b)| f64::from(a) * f64::from(b)).sum()
        };
        let squares = product(self, self) * product(other, other);
        (squares > 0.0).then(|| product(self, other) / squares.sqrt())
    }
}
