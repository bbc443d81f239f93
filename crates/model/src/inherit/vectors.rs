//! Converts a parent's weights for vector columns to the child's units. Each data set centres and
//! scales its vectors by its own [`VectorBasis`].

use rotamax_algorithm::{LANES, VectorBasis};
use rotamax_features::CatalogueHeader;

/// The most that the mean square of the changes of a column's centres, in spreads, and of its spreads'
/// relative changes can be together.
const LARGEST_CHANGE: f32 = 0.1;

/// A dimension is learnt afresh if it has grown or moved by this many of the parent's spreads.
const MOST_SPREADS: f32 = 4.0;

/// A child with this many times its parent's rows fits its own blend.
const FAR_MORE_ROWS: u64 = 8;

/// So does one whose rows have over this many times as much of a part, or as little.
const MOST_CHANGE_OF_AMOUNT: f64 = 2.0;

/// How much a mean row has of each part of the blend: vectors for a vector column, and non-zeros for the rest.
fn amounts_in_a_row(header: &CatalogueHeader) -> Vec<f64> {
    let stats = header.stats();
    let vectors = header.contents.runs.iter().rev().take(stats.vectors.len()).map(|run| run.rows);
    let amounts = vectors.chain(Some(stats.shape.nonzeros).filter(|&it| it > 0));
    amounts.map(|it| it as f64 / stats.shape.rows as f64).collect()
}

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
    /// See [`rotamax_algorithm::ParentBlock::has_other_parts`].
    pub has_other_parts: bool,
}

impl VectorChanges {
    pub fn new(child: &CatalogueHeader, parent: &CatalogueHeader) -> Self {
        let (names, parent_names) = (child.vector_names(), parent.vector_names());
        let (shape, parent_shape) = (child.stats().shape, parent.stats().shape);
        let had_few_rows = shape.rows / FAR_MORE_ROWS >= parent_shape.rows;
        let (amounts, parent_amounts) = (amounts_in_a_row(child), amounts_in_a_row(parent));
        let differs = |(a, b): (&f64, &f64)| a.max(*b) > MOST_CHANGE_OF_AMOUNT * a.min(*b);
        let mut bases = parent.stats().vectors.iter().zip(&child.stats().vectors);
        let has_other_parts = names != parent_names
            || !bases.all(|(old, new)| are_alike(old, new))
            || amounts.len() != parent_amounts.len()
            || (amounts.len() > 1
                && (had_few_rows || amounts.iter().zip(&parent_amounts).any(differs)));
        let [child, parent] = [child.stats(), parent.stats()].map(|stats| {
            let mut end = stats.shape.sparse_features();
            Vec::from_iter(stats.vectors.iter().map(|basis| {
                end += basis.features();
                (end - basis.features(), basis.clone())
            }))
        });
        Self { child, parent, has_other_parts }
    }

    /// Turns a parent block's `vector_weights` into [`rotamax_algorithm::ParentBlock::vector_weights`].
    pub fn weights_in_child(&self, weights: &[f32]) -> Vec<f32> {
        match weights {
            // In release 0.5.0 all columns shared one weight. A matrix has one too, but no column.
            &[weight] => vec![weight; self.child.len().max(1)],
            _ => weights.to_vec(),
        }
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
            // The parent has never seen this dimension's values, so its weights say nothing of them.
            Some((slope, offset))
                if slope.max(offset.abs() * (child.length() as f32).sqrt()) > MOST_SPREADS =>
            {
                weights.fill(0.0)
            }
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
