//! Checks by a parent's weights whether the same encoder has made its vectors and its child's.

use rotamax_algorithm::{Config, DataStats, Novelty, WeightSketches};
use rotamax_base::Result;

use super::Inheritance;
use crate::Weights;

/// Give it all of the parent's class blocks in order, and then call [`Self::finish`].
pub struct EncoderCheck {
    sketches: WeightSketches,
    shared_classes: usize,
}

impl EncoderCheck {
    /// Returns `None` if the parent has recorded what its vectors were like, or is not kept in any case.
    pub fn new(
        (config, stats): (&Config, &DataStats),
        inheritance: &Inheritance,
        novelty: &Novelty,
    ) -> Option<Self> {
        let is_needed = !config.exact
            && !novelty.knows_parents_vectors()
            && inheritance.vectors.keeps_a_column_of_many_rows();
        is_needed.then(|| Self { sketches: WeightSketches::new(stats), shared_classes: 0 })
    }

    /// Takes the parent's next class block.
    pub fn add(
        &mut self,
        stats: &DataStats,
        inheritance: &Inheritance,
        block: &impl Weights,
    ) -> Result<()> {
        let key_of =
            |&class: &u32| Some(stats.classes[inheritance.child_class(class)? as usize].label_key);
        let keys = Vec::from_iter(block.classes().iter().map(key_of));
        self.shared_classes += keys.iter().flatten().count();
        block.each_row(|row| {
            let Some(place) = inheritance.vectors.place_in_child(row.feature) else { return };
            for (key, &weight) in keys.iter().zip(row.weights) {
                key.iter().for_each(|&key| self.sketches.add(key, place, weight));
            }
        })
    }

    /// Gives the `novelty` what it needs to notice another encoder.
    pub fn finish(self, stats: &DataStats, novelty: &mut Novelty) {
        novelty.judge_vectors_by(
            self.sketches,
            self.shared_classes as f64 / stats.classes.len() as f64,
        );
    }
}
