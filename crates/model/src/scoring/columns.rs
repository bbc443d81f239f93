//! The classes of one score table.

use foldhash::HashMap;
use pulp::Simd;
use rotamax_algorithm::{GapRule, RowScale};
use rotamax_kernel::LANES;

use super::{
    ClassSet, Partial, Query,
    block_sums::{NO_SCORE, RUN, RowAdder, quick_sums},
    entries::MAX_COLUMNS,
};

/// Each block has [`LANES`] *columns*, of which its classes take the first.
#[derive(Debug, Default)]
pub(crate) struct Columns {
    /// The classes of each block.
    pub(super) classes: Vec<Box<[u32]>>,
    pub(super) column_by_class: HashMap<u32, u16>,
    /// The intercept of each column.
    pub(super) intercepts: Vec<f32>,
    /// The model's odds compression. See [`rotamax_algorithm::Calibration`].
    pub(super) odds_compression: f32,
    /// The model's rules for rows that lack a part, with the features numbered as in the queries.
    pub gaps: Vec<GapRule>,
}

impl Columns {
    /// Adds the classes of a block, and returns their first column.
    pub fn add(&mut self, classes: &[u32], intercepts: &[f32], odds_compression: f32) -> usize {
        let first = self.intercepts.len();
        self.classes.extend(classes.chunks(LANES).map(Box::from));
        self.intercepts.extend_from_slice(intercepts);
        self.intercepts.resize(LANES * self.classes.len(), NO_SCORE);
        self.odds_compression = odds_compression;
        assert!(self.intercepts.len() <= MAX_COLUMNS, "too many class blocks share a table");
        self.column_by_class.extend(classes.iter().copied().zip(first as u16..));
        first
    }

    #[inline(always)]
    pub fn scale_of(&self, query: &Query) -> RowScale {
        RowScale::of(&query.nonzeros, &self.gaps, self.odds_compression)
    }

    /// Adds raw `scores` to the partial of a query, as if each class that is not `allowed` had the lowest score.
    #[inline(always)]
    pub(super) fn add_allowed<S: Simd>(
        &self,
        simd: S,
        allowed: &ClassSet,
        scores: &mut [f32],
        partial: &mut Partial,
    ) {
        let (blocks, scores) =
            (self.blocks_that_count(allowed, partial.top()), scores.as_chunks_mut::<LANES>().0);
        let mut all_sums = Vec::new();
        for run in blocks.chunk_by(|a, b| a + 1 == *b).flat_map(|it| it.chunks(RUN)) {
            let (scores, classes) =
                (&mut scores[run[0]..][..run.len()], &self.classes[run[0]..][..run.len()]);
            for (scores, classes) in scores.iter_mut().zip(classes) {
                restrict(allowed, scores, classes);
            }
            let mut sums = quick_sums(simd, RowAdder::new::<S>(), scores, |_| ()).sums;
            partial.add_run(classes, scores, &mut sums);
            all_sums.push(sums);
        }
        if !all_sums.is_empty() {
            partial.add_sums(&all_sums);
        }
    }

    /// Returns the blocks, in order, that have an `allowed` class or one of the model's first `top`. The latter fill a
    /// list of best classes if too few are allowed. No other block changes an answer.
    #[inline(always)]
    fn blocks_that_count(&self, allowed: &ClassSet, top: u32) -> Vec<usize> {
        let Some(listed) =
            allowed.listed().filter(|it| it.len() + (top as usize) < self.intercepts.len())
        else {
            let counts = |&class: &u32| class < top || allowed.contains(class);
            return (0..self.blocks()).filter(|&it| self.classes[it].iter().any(counts)).collect();
        };
        let columns =
            listed.iter().copied().chain(0..top).filter_map(|it| self.column_of(Some(it)));
        let mut blocks = Vec::from_iter(columns.map(|column| column / LANES));
        blocks.sort_unstable();
        blocks.dedup();
        blocks
    }

    pub fn blocks(&self) -> usize {
        self.classes.len()
    }

    #[inline(always)]
    pub fn class_count(&self) -> u32 {
        self.column_by_class.len() as u32
    }

    #[inline(always)]
    pub fn column_of(&self, class: Option<u32>) -> Option<usize> {
        self.column_by_class.get(&class?).map(|&column| column.into())
    }

    #[inline(always)]
    pub fn class_at(&self, column: usize) -> Option<u32> {
        self.classes.get(column / LANES)?.get(column % LANES).copied()
    }
}

/// Gives those of a block's `classes` that are not `allowed` the score of the columns without a class.
#[inline(always)]
fn restrict(allowed: &ClassSet, scores: &mut [f32; LANES], classes: &[u32]) {
    for (score, &class) in scores.iter_mut().zip(classes) {
        *score = if allowed.contains(class) { *score } else { NO_SCORE };
    }
}
