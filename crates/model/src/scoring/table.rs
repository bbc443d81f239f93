//! The weights of several class blocks, arranged by feature so that a query reads only its own.

use std::ops::Range;

use bytemuck::{cast_slice, cast_slice_mut};
use pulp::{Simd, WithSimd};
use rotamax_base::{Buffer, Error, Result};
use rotamax_kernel::{LANES, fast_exp, prefetch};

use super::{Partial, Query, Scored, Weights, feature_set::FeatureSet};

/// Scores are clamped to this, so that no row, however large, gives a NaN or an infinity.
const MAX_SCORE: f32 = 1e30;

/// A feature with weights for at least one class in this many is stored dense.
const DENSE_FROM: usize = 4;

/// The scores of this many classes stay in the processor's fastest cache.
const MAX_CLASSES: u64 = 4096;

/// Blocks with more weights than this gain little from sharing a table.
const MAX_NONZEROS: u64 = 1 << 20;

/// How many words of a feature's weights are prefetched. The processor fetches the rest by itself.
const PREFETCHED_WORDS: usize = 64;

/// Scores queries against one or more class blocks. How blocks are grouped into tables changes the
/// speed, and never a bit of the result.
///
/// A class's *column* is its place among the classes of all the table's blocks.
#[derive(Debug)]
pub struct ScoreTable {
    /// The class in each column.
    classes: Vec<u32>,
    /// The intercept of each column.
    intercepts: Vec<f32>,
    /// Each class with its column, sorted by class.
    columns: Vec<(u32, u32)>,
    /// The runs of columns whose exponentials are summed together: at most [`LANES`] classes of one block.
    segments: Vec<Range<usize>>,
    features: FeatureSet,
    /// For each of `features`, where its weights start in `words`; and then the end of the last.
    starts: Vec<u32>,
    /// The weights, as 32-bit words. A dense feature has one weight for each column. Any other has
    /// pairs of a column and a weight, which take fewer words than that.
    words: Buffer,
    /// The model's odds compression. See [`rotamax_algorithm::Calibration`].
    odds_compression: f32,
}

/// The size of a class block, or the summed sizes of several.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TableSize {
    /// The number of classes.
    pub classes: u64,
    /// The number of features that have weights, counted in each block separately.
    pub rows: u64,
    /// The number of weights that are not zero.
    pub nonzeros: u64,
}

impl TableSize {
    /// Cuts a list of blocks into runs that each make a fast table. A run of several blocks must
    /// also pass `fits`.
    pub fn group(
        blocks: impl IntoIterator<Item = Self>,
        fits: impl Fn(Self) -> bool,
    ) -> Vec<(Range<usize>, Self)> {
        let mut groups: Vec<(Range<usize>, Self)> = Vec::new();
        for (index, block) in blocks.into_iter().enumerate() {
            if let Some((run, size)) = groups.last_mut()
                && !block.is_best_alone()
                && let joined = size.plus(block)
                && joined.is_fast()
                && fits(joined)
            {
                (run.end, *size) = (index + 1, joined);
            } else {
                groups.push((index..index + 1, block));
            }
        }
        groups
    }

    /// Returns the most memory that a table of this size takes, in a model with this many features.
    pub fn table_bytes(self, features: u32) -> u64 {
        let rows = self.rows.min(features.into());
        let words = (self.nonzeros * DENSE_FROM as u64).min(rows * self.classes);
        4 * (words + rows) + 32 * self.classes + FeatureSet::memory_bytes(features) + 4096
    }

    /// Returns the further memory that building the table takes, not counting the blocks
    /// themselves.
    pub fn building_bytes(self) -> u64 {
        20 * self.rows
    }

    /// Whether this is a large block with mostly full rows, as the exact recipe makes. In a shared
    /// table, most of those rows would become pairs, which take more memory and more time.
    fn is_best_alone(self) -> bool {
        self.rows >= 4096 && self.nonzeros * 3 >= self.rows * self.classes
    }

    /// Whether several blocks of this total size are better in one table than in two.
    pub(super) fn is_fast(self) -> bool {
        self.classes <= MAX_CLASSES && self.nonzeros <= MAX_NONZEROS
    }

    pub(super) fn plus(self, other: Self) -> Self {
        Self {
            classes: self.classes + other.classes,
            rows: self.rows + other.rows,
            nonzeros: self.nonzeros + other.nonzeros,
        }
    }
}

impl ScoreTable {
    /// Copies the weights of some blocks of one model. It fails if a block is damaged.
    pub fn new<'a, W: Weights + 'a>(blocks: impl IntoIterator<Item = &'a W>) -> Result<Self> {
        let blocks = Vec::from_iter(blocks);
        let (mut classes, mut intercepts, mut segments) = (Vec::new(), Vec::new(), Vec::new());
        let mut counts = Vec::new();
        for block in &blocks {
            for segment in block.classes().chunks(LANES) {
                segments.push(classes.len()..classes.len() + segment.len());
                classes.extend_from_slice(segment);
            }
            intercepts.extend_from_slice(block.intercepts());
            block.each_row(|row| counts.push((row.feature, row.lanes.count_ones())))?;
        }
        let model_features = blocks.iter().map(|block| block.features()).max().unwrap_or(0);
        let features = FeatureSet::new(model_features, counts.iter().map(|&(feature, _)| feature));
        let starts = lay_out(&features, counts, classes.len())?;
        let mut columns = Vec::from_iter(classes.iter().copied().zip(0..));
        columns.sort_unstable();
        let words = Buffer::zeroed(4 * starts[starts.len() - 1] as usize);
        let odds_compression = blocks.first().map_or(0.0, |it| it.calibration().odds_compression);
        let mut table = Self {
            classes,
            intercepts,
            columns,
            segments,
            features,
            starts,
            words,
            odds_compression,
        };
        table.copy_weights(&blocks)?;
        Ok(table)
    }

    fn copy_weights(&mut self, blocks: &[&impl Weights]) -> Result<()> {
        let words: &mut [u32] = cast_slice_mut(&mut self.words);
        let (mut next_pairs, mut first_column) = (self.starts.clone(), 0);
        for block in blocks {
            block.each_row(|row| {
                let rank = self.features.rank(row.feature).expect("the row was counted");
                let (start, end) = (self.starts[rank] as usize, self.starts[rank + 1] as usize);
                if end - start == self.classes.len() {
                    words[start + first_column..][..row.weights.len()]
                        .copy_from_slice(cast_slice(row.weights));
                    return;
                }
                let mut next = next_pairs[rank] as usize;
                for (lane, weight) in row.nonzeros() {
                    (words[next], words[next + 1]) =
                        ((first_column + lane) as u32, weight.to_bits());
                    next += 2;
                }
                next_pairs[rank] = next as u32;
            })?;
            first_column += block.classes().len();
        }
        Ok(())
    }

    /// Adds the blocks' share to each query's partial.
    pub fn score(&self, queries: &[Query], partials: &mut [Partial]) {
        assert_eq!(queries.len(), partials.len());
        self.each_score(
            queries,
            #[inline(always)]
            |row, scores| {
                let partial = &mut partials[row];
                partial.set_odds_compression(self.odds_compression);
                if let Some(column) = queries[row].class.and_then(|class| self.column_of(class)) {
                    partial.set_true_score(scores[column]);
                }
                for segment in &self.segments {
                    let padded = scores[segment.start..].first_chunk().expect("there is padding");
                    let (largest, sum) =
                        sum_exp(padded, segment.len(), self.odds_compression > 0.0);
                    partial.add(&self.classes[segment.clone()], padded, largest, sum);
                }
                if partial.keeps_many() {
                    let all = self.classes.iter().zip(scores);
                    partial.offer_all(all.map(|(&class, &score)| Scored { class, score }));
                }
            },
        );
    }

    /// Returns the model's odds compression. See [`rotamax_algorithm::Calibration`].
    pub fn odds_compression(&self) -> f32 {
        self.odds_compression
    }

    /// Writes the blocks' columns of `all_scores`, which has `classes` scores for each query.
    pub fn fill_scores(&self, queries: &[Query], classes: usize, all_scores: &mut [f32]) {
        self.each_score(queries, |row, scores| {
            let all_scores = &mut all_scores[row * classes..][..classes];
            for (&class, &score) in self.classes.iter().zip(scores) {
                all_scores[class as usize] = score;
            }
        });
    }

    #[inline(always)]
    fn column_of(&self, class: u32) -> Option<usize> {
        let place = self.columns.binary_search_by_key(&class, |&(class, _)| class).ok()?;
        Some(self.columns[place].1 as usize)
    }

    /// Gives `found` each query's number and its scores by column, followed by [`LANES`] of padding.
    fn each_score(&self, queries: &[Query], found: impl FnMut(usize, &[f32])) {
        pulp::Arch::new().dispatch(EachScore { table: self, queries, found });
    }
}

/// Works out [`ScoreTable::starts`] from each block's count of weights for each of its features.
fn lay_out(features: &FeatureSet, counts: Vec<(u32, u32)>, classes: usize) -> Result<Vec<u32>> {
    let mut starts = vec![0; features.len() as usize + 1];
    let mut nonzeros = 0;
    for (feature, count) in counts {
        starts[features.rank(feature).expect("it is a member")] += count;
        nonzeros += count as usize;
    }
    // A narrow table is fastest if all its features are dense, so there their mean decides.
    if classes <= LANES && nonzeros * DENSE_FROM >= features.len() as usize * classes {
        starts[..features.len() as usize].fill(classes as u32);
    }
    let mut end = 0_u32;
    for start in &mut starts {
        let count = std::mem::replace(start, end) as usize;
        let words = if count * DENSE_FROM >= classes { classes } else { 2 * count };
        end = (end.checked_add(words as u32))
            .ok_or_else(|| Error::no_capacity("a class block has too many weights to score"))?;
    }
    Ok(starts)
}

/// The work of scoring some queries. It is not a closure, because that would be compiled without
/// the vector instructions that were chosen.
struct EachScore<'a, F> {
    table: &'a ScoreTable,
    queries: &'a [Query],
    found: F,
}

impl<F: FnMut(usize, &[f32])> WithSimd for EachScore<'_, F> {
    type Output = ();

    #[inline(always)]
    fn with_simd<S: Simd>(self, simd: S) {
        let width = self.table.classes.len();
        let is_dense = self.table.words.len() == 4 * width * self.table.features.len() as usize;
        match width {
            8 if is_dense => self.run_dense::<8>(simd),
            16 if is_dense => self.run_dense::<16>(simd),
            32 if is_dense => self.run_dense::<32>(simd),
            _ => self.run(simd),
        }
    }
}

impl<F: FnMut(usize, &[f32])> EachScore<'_, F> {
    /// Like [`Self::run`], but for a table whose features are all dense. A feature's rank then says
    /// where its weights are, and a width that is known when compiling keeps the scores in
    /// registers.
    #[inline(always)]
    fn run_dense<const WIDTH: usize>(mut self, simd: impl Simd) {
        let ScoreTable { intercepts, features, words, .. } = self.table;
        let rows: &[[f32; WIDTH]] = cast_slice::<_, f32>(words).as_chunks().0;
        let (mut terms, mut next_terms) = (Vec::<(&[f32; WIDTH], f32)>::new(), Vec::new());
        for round in 0..=self.queries.len() {
            next_terms.clear();
            for &(feature, value) in self.queries.get(round).map_or(&[][..], |q| &q.nonzeros) {
                if let Some(rank) = features.rank(feature).filter(|_| value.is_finite()) {
                    prefetch(&raw const rows[rank], 1);
                    next_terms.push((&rows[rank], value));
                }
            }
            if let Some(row) = round.checked_sub(1) {
                let mut scores = [0.0; 2 * LANES];
                scores[..WIDTH].copy_from_slice(intercepts);
                for &(weights, value) in &terms {
                    add_dense(simd, weights, value, &mut scores[..WIDTH]);
                }
                clamp(&mut scores[..WIDTH]);
                (self.found)(row, &scores);
            }
            std::mem::swap(&mut terms, &mut next_terms);
        }
    }

    /// Much of the time goes on waiting for memory. So each query takes three rounds of the loop: the
    /// first fetches where its weights are, the second fetches the weights, and the third adds them.
    #[inline(always)]
    fn run(mut self, simd: impl Simd) {
        let ScoreTable { intercepts, features, starts, words, .. } = self.table;
        let words: &[f32] = cast_slice(words);
        let mut scores = vec![0.0; intercepts.len() + LANES];
        let (mut ranks, mut terms, mut next_terms) =
            (Vec::<(usize, f32)>::new(), Vec::new(), Vec::new());
        for round in 0..self.queries.len() + 2 {
            next_terms.clear();
            for (rank, value) in ranks.drain(..) {
                let weights: &[f32] = &words[starts[rank] as usize..starts[rank + 1] as usize];
                prefetch(weights.as_ptr(), weights.len().min(PREFETCHED_WORDS));
                next_terms.push((weights, value));
            }
            for &(feature, value) in self.queries.get(round).map_or(&[][..], |q| &q.nonzeros) {
                // Readers give only finite values. Any other is skipped, because it would make a
                // stored zero weight score differently from a missing one.
                if let Some(rank) = features.rank(feature).filter(|_| value.is_finite()) {
                    prefetch(&raw const starts[rank], 1);
                    ranks.push((rank, value));
                }
            }
            if let Some(row) = round.checked_sub(2) {
                add_up(simd, intercepts, &terms, &mut scores[..intercepts.len()]);
                (self.found)(row, &scores);
            }
            std::mem::swap(&mut terms, &mut next_terms);
        }
    }
}

/// Computes `s = c + Σ x_j·w_j`, with a fused multiply-add for each of the query's non-zeros in
/// turn. A weight of zero changes no score, so dense and sparse features give the same bits.
#[inline(always)]
fn add_up<S: Simd>(simd: S, intercepts: &[f32], terms: &[(&[f32], f32)], scores: &mut [f32]) {
    scores.copy_from_slice(intercepts);
    for &(weights, value) in terms {
        if weights.len() == scores.len() {
            add_dense(simd, weights, value, scores);
        } else {
            for &[column, weight] in weights.as_chunks().0 {
                let sum = &mut scores[column.to_bits() as usize];
                *sum = weight.mul_add(value, *sum);
            }
        }
    }
    clamp(scores);
}

#[inline(always)]
fn add_dense<S: Simd>(simd: S, weights: &[f32], value: f32, scores: &mut [f32]) {
    let (vectors, rest) = S::as_mut_simd_f32s(scores);
    let (weight_vectors, other_weights) = S::as_simd_f32s(weights);
    for (sum, &weight) in vectors.iter_mut().zip(weight_vectors) {
        *sum = simd.mul_add_f32s(weight, simd.splat_f32s(value), *sum);
    }
    for (sum, weight) in rest.iter_mut().zip(other_weights) {
        *sum = weight.mul_add(value, *sum);
    }
}

#[inline(always)]
fn clamp(scores: &mut [f32]) {
    for score in scores {
        let floored = if *score > -MAX_SCORE { *score } else { -MAX_SCORE };
        // Adding zero turns −0 into +0, so it does not matter whether zeros are stored.
        *score = if floored < MAX_SCORE { floored } else { MAX_SCORE } + 0.0;
    }
}

/// Returns the largest `m` of the first `count` scores, and their `Σ exp(s − m)`, added in a fixed
/// order. If the model `needs_odds`, the sum keeps the small terms that an `f32` would lose beside
/// a term of 1.
#[inline(always)]
fn sum_exp(padded: &[f32; LANES], count: usize, needs_odds: bool) -> (f32, f64) {
    let mut scores = *padded;
    for (lane, score) in (0_u32..).zip(&mut scores) {
        *score = if lane < count as u32 { *score } else { -2.0 * MAX_SCORE };
    }
    let largest = reduce(scores, |a, b| if a > b { a } else { b });
    for score in &mut scores {
        *score = fast_exp(*score - largest);
    }
    let sum = reduce(scores, |a, b| a + b);
    if needs_odds && sum < 1.01 {
        let rest = scores.map(|term| if term < 0.5 { term } else { 0.0 });
        return (largest, 1.0 + f64::from(reduce(rest, |a, b| a + b)));
    }
    (largest, sum.into())
}

/// Joins the upper half of the lanes to the lower half, until one is left.
#[inline(always)]
fn reduce(mut lanes: [f32; LANES], join: impl Fn(f32, f32) -> f32) -> f32 {
    for half in [16, 8, 4, 2, 1] {
        for lane in 0..half {
            lanes[lane] = join(lanes[lane], lanes[lane + half]);
        }
    }
    lanes[0]
}
