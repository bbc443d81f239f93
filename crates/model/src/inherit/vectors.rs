//! Converts a parent's weights for vector columns to the child's units. Each data set centres and
//! scales its vectors by its own [`VectorBasis`].

use rotamax_algorithm::{DataStats, LANES, VectorBasis};

/// The most that the mean square of the changes of a column's centres, in spreads, and of its spreads'
/// relative changes can be together.
const LARGEST_CHANGE: f32 = 0.1;

fn are_alike(parent: &VectorBasis, child: &VectorBasis) -> bool {
    let length = child.length() as f32;
    // A dimension's spread is `1 / √length` in its basis.
    let change =
        |(slope, offset): (f32, f32)| offset * offset + (slope - 2.0 + 1.0 / slope) / length;
    let changes = (0..).map_while(|dimension| parent.in_terms_of(child, dimension));
    // One dimension that is nearly constant must not decide alone.
    let total: f32 = changes.map(|it| change(it).min(1.0 / length)).sum();
    parent.length() == child.length() && total <= LARGEST_CHANGE
}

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

    /// Whether each of the child's vector columns looks like one of the parent's. Otherwise it is new, or
    /// comes from another embedding model, and the vectors are learnt afresh.
    pub fn are_known(&self) -> bool {
        self.child.iter().all(|(_, child)| self.parent.iter().any(|(_, it)| are_alike(it, child)))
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
