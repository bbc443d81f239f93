//! Converts a parent's weights for vector columns to the child's units. Each data set centres and
//! scales its vectors by its own [`VectorBasis`].

use rotamax_algorithm::{GapRule, LANES, VectorBasis};
use rotamax_features::CatalogueHeader;

/// The most that the mean square of the changes of a column's centres, in spreads, and of its spreads'
/// relative changes can be together.
const LARGEST_CHANGE: f32 = 0.1;

/// A dimension is learnt afresh if it has grown or moved by this many of the parent's spreads.
const MOST_SPREADS: f32 = 4.0;

/// A child with this many times its parent's rows fits its own blend.
const FAR_MORE_ROWS: u64 = 8;

/// A part counts as new if a mean row has over this many times as much of it as the parent's had.
const MOST_GROWTH_OF_A_PART: f64 = 2.0;

/// The share of the rows that have a vector in this column.
fn share_with_vector(header: &CatalogueHeader, column: usize) -> f64 {
    let (runs, stats) = (&header.contents.runs, header.stats());
    let run = runs.iter().nth_back(stats.vectors.len() - 1 - column);
    run.map_or(0.0, |it| it.rows as f64 / stats.all_rows() as f64)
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
    /// For each of the child's columns, the number of the parent's that has its name and looks like it.
    /// Any other is new, has been filled in or comes from another embedding model, and is learnt afresh.
    known: Vec<Option<usize>>,
    /// See [`rotamax_algorithm::ParentBlock`] for these four.
    pub has_other_parts: bool,
    pub had_few_rows: bool,
    pub keeps_blend: bool,
    pub has_new_sparse_part: bool,
}

impl VectorChanges {
    pub fn new(child: &CatalogueHeader, parent: &CatalogueHeader) -> Self {
        let (names, parent_names) = (child.vector_names(), parent.vector_names());
        let (shape, parent_shape) = (child.stats().shape, parent.stats().shape);
        let keeps_blend = !child.stats().earlier_rows.is_empty();
        let had_few_rows =
            shape.rows / if keeps_blend { 1 } else { FAR_MORE_ROWS } >= parent.stats().all_rows();
        let [length, parent_length] =
            [shape, parent_shape].map(|it| it.nonzeros as f64 / it.rows as f64);
        let has_new_sparse_part = !keeps_blend
            && !parent_names.is_empty()
            && length > MOST_GROWTH_OF_A_PART * parent_length;
        let has_other_parts = !keeps_blend
            && (names != parent_names
                || has_new_sparse_part
                || (length > 0.0) != (parent_length > 0.0));
        let find = |(own, name): (usize, &String)| {
            let column = parent_names.iter().position(|it| it == name)?;
            let is_filled_in = share_with_vector(child, own)
                > MOST_GROWTH_OF_A_PART * share_with_vector(parent, column);
            let is_alike = are_alike(&parent.stats().vectors[column], &child.stats().vectors[own]);
            (keeps_blend || (is_alike && !is_filled_in)).then_some(column)
        };
        let known = names.iter().enumerate().take(child.stats().vectors.len()).map(find).collect();
        let [child, parent] = [child.stats(), parent.stats()].map(|stats| {
            let mut end = stats.shape.sparse_features();
            Vec::from_iter(stats.vectors.iter().map(|basis| {
                end += basis.features();
                (end - basis.features(), basis.clone())
            }))
        });
        Self {
            child,
            parent,
            known,
            has_other_parts,
            had_few_rows,
            keeps_blend,
            has_new_sparse_part,
        }
    }

    /// The child's vector column that this feature of the parent is a dimension of, if any. It comes with the
    /// dimension's place in a row's [`rotamax_algorithm::RowVector`], and the factor that converts its weights.
    pub fn place_in_child(&self, feature: u32) -> Option<(usize, usize, f32)> {
        let column = self.parent.iter().rposition(|it| it.0 <= feature)?;
        let (first, basis) = &self.parent[column];
        let dimension = Some((feature - first) as usize).filter(|&it| it < basis.length())?;
        let own = self.known.iter().position(|&it| it == Some(column))?;
        let start: usize = self.child[..own].iter().map(|it| it.1.width()).sum();
        Some((own, start + dimension, basis.in_terms_of(&self.child[own].1, dimension)?.0))
    }

    /// Turns a parent block's `vector_weights` into [`rotamax_algorithm::ParentBlock::vector_weights`].
    pub fn weights_in_child(&self, weights: &[f32]) -> Vec<Option<f32>> {
        let of_column = |column: usize| weights.get(column).or(weights.first()).copied();
        match self.child.is_empty() && self.parent.is_empty() {
            // A matrix is trained as one vector column.
            true => weights.iter().copied().map(Some).collect(),
            false => self.known.iter().map(|column| column.and_then(of_column)).collect(),
        }
    }

    /// Turns a parent block's `gaps` into [`rotamax_algorithm::ParentBlock::gaps`].
    pub fn gaps_in_child(&self, gaps: &[GapRule], odds_compression: f32) -> Vec<GapRule> {
        let gaps = GapRule::without_doubts(gaps);
        let Some((&sparse, columns)) = gaps.split_first() else { return Vec::new() };
        if GapRule::are_of_solved_table(gaps) {
            // The child drops such a parent, and one rule is enough to tell it so.
            return vec![sparse];
        }
        let known = self.known.iter().map(|&column| columns.get(column?).copied());
        let columns = known.map(|rule| rule.unwrap_or(GapRule::plain(odds_compression)));
        std::iter::once(sparse).chain(columns).collect()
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
