//! Converts a parent's weights for vector columns to the child's units. Each data set centres and
//! scales its vectors by its own [`VectorBasis`].

use rotamax_algorithm::{DataStats, LANES, VectorBasis};

/// The vector columns of a child and of its parent, each with its first feature.
#[derive(Clone, Debug)]
pub(super) struct VectorChanges {
    child: Vec<(u32, VectorBasis)>,
    parent: Vec<(u32, VectorBasis)>,
}

impl VectorChanges {
    pub fn new(child: &DataStats, parent: &DataStats) -> Self {
        let [child, parent] = [child, parent].map(|stats| {
            let mut end = stats.shape.sparse_features();
            Vec::from_iter(stats.vectors.iter().map(|basis| {
                end += basis.features();
                (end - basis.features(), basis.clone())
            }))
        });
        Self { child, parent }
    }

    /// Converts the `weights` of the parent's feature `from`, which is the child's feature `to`, if it
    /// belongs to a vector column. Features must come in order: `shift` collects what the change of
    /// centre does to the scores, until the column's presence feature takes that on.
    pub fn convert(
        &self,
        (from, to): (u32, u32),
        weights: &mut [f32; LANES],
        shift: &mut [f32; LANES],
    ) {
        let Some((first, parent)) = self.parent.iter().rfind(|it| it.0 <= from) else { return };
        let Some((_, child)) = self.child.iter().rfind(|it| it.0 <= to) else { return };
        match parent.in_terms_of(child, (from - first) as usize) {
            Some((slope, offset)) => {
                for (weight, shift) in weights.iter_mut().zip(shift) {
                    *shift += *weight * offset;
                    *weight *= slope;
                }
            }
            None => weights.iter_mut().zip(std::mem::take(shift)).for_each(|(to, it)| *to += it),
        }
    }
}
