//! The weights of several class blocks, arranged by feature so that a query reads only its own.

use std::cell::RefCell;

use foldhash::HashMap;
use pulp::{Simd, WithSimd};
use rotamax_kernel::{LANES, prefetch};

use super::{
    Partial, Query,
    block_sums::{LEAST_TRUSTED_SUM, NO_SCORE, RUN, RowAdder, RunSums, finished, quick_sums},
    entries::{MAX_COLUMNS, Scores, add_list},
    lists::Lists,
    matrix::{Matrix, ROWS_AT_ONCE, Unplaced},
};

/// How many bytes of a list are prefetched as soon as it is found, and then while each block is summed.
const PREFETCHED_BYTES: usize = 256;
const PREFETCHED_BYTES_PER_BLOCK: usize = 128;

thread_local! {
    static SCORES: RefCell<Box<Scores>> = RefCell::new(Box::new(Scores([0.0; _])));
}

/// Scores queries against one or more class blocks. How blocks are grouped into tables changes the
/// speed, and never a bit of the result.
#[derive(Debug)]
pub struct ScoreTable {
    columns: Columns,
    column_by_class: HashMap<u32, u16>,
    lists: Lists,
    /// The weights of the vector columns, which have no lists.
    matrix: Option<Matrix>,
}

/// The classes of a table. Each block has [`LANES`] *columns*, of which its classes take the first.
#[derive(Debug, Default)]
pub(crate) struct Columns {
    /// The classes of each block.
    classes: Vec<Box<[u32]>>,
    /// The intercept of each column.
    intercepts: Vec<f32>,
    /// The model's odds compression. See [`rotamax_algorithm::Calibration`].
    odds_compression: f32,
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
        first
    }

    pub fn blocks(&self) -> usize {
        self.classes.len()
    }
}

impl ScoreTable {
    pub(super) fn assemble(columns: Columns, lists: Lists, vector_rows: &[Unplaced]) -> Self {
        let blocks = (0..).step_by(LANES).zip(&columns.classes);
        let places = blocks.flat_map(|(first, classes)| classes.iter().copied().zip(first..));
        let column_by_class = places.collect();
        let matrix = Matrix::new(vector_rows, columns.classes.len());
        Self { columns, column_by_class, lists, matrix }
    }

    /// Returns the memory that the table takes.
    pub fn memory_bytes(&self) -> u64 {
        self.lists.memory_bytes()
            + self.matrix.as_ref().map_or(0, Matrix::memory_bytes)
            + 32 * self.columns.intercepts.len() as u64
    }

    /// Adds the blocks' share to each query's partial.
    pub fn score(&self, queries: &[Query], partials: &mut [Partial]) {
        assert_eq!(queries.len(), partials.len());
        self.run(queries, Output::Partials(partials));
    }

    /// Returns the model's odds compression. See [`rotamax_algorithm::Calibration`].
    pub fn odds_compression(&self) -> f32 {
        self.columns.odds_compression
    }

    /// Writes the blocks' columns of `all_scores`, which has `classes` scores for each query.
    pub fn fill_scores(&self, queries: &[Query], classes: usize, all_scores: &mut [f32]) {
        self.run(queries, Output::Scores { classes, all_scores });
    }

    fn run(&self, queries: &[Query], output: Output) {
        SCORES.with_borrow_mut(|scores| {
            pulp::Arch::new().dispatch(Scoring { table: self, queries, scores, output });
        });
    }
}

/// What is wanted for each query.
enum Output<'a> {
    Partials(&'a mut [Partial]),
    Scores { classes: usize, all_scores: &'a mut [f32] },
}

/// A feature's list, and its value in a query.
type Term<'a> = (&'a [u8], f32);

/// The work of scoring some queries. It is not a closure, because that would be compiled without
/// the vector instructions that were chosen.
struct Scoring<'a> {
    table: &'a ScoreTable,
    queries: &'a [Query],
    scores: &'a mut Scores,
    output: Output<'a>,
}

impl WithSimd for Scoring<'_> {
    type Output = ();

    /// Computes `s = c + Σ x_j·w_j`, taking the vector columns first and then the query's other
    /// non-zeros in turn.
    ///
    /// Finding a rare feature's weights takes three reads that miss the cache. So each query takes
    /// four rounds of the loop: three that each begin one of those reads, and one that adds.
    #[inline(always)]
    fn with_simd<S: Simd>(mut self, simd: S) {
        let (ScoreTable { columns, lists, matrix, .. }, queries) = (self.table, self.queries);
        let nonzeros = |row: usize| queries.get(row).map_or(&[][..], |query| &query.nonzeros);
        let (mut ranks, mut terms, mut next_terms) = (Vec::new(), Vec::<Term>::new(), Vec::new());
        let (mut products, mut sums, width) = (Vec::new(), Vec::new(), columns.intercepts.len());
        let adder = RowAdder::new::<S>();
        for round in 0..queries.len() + 3 {
            prefetch(nonzeros(round + 1).as_ptr(), nonzeros(round + 1).len());
            nonzeros(round).iter().for_each(|&(feature, _)| lists.prepare_to_find(feature));
            next_terms.clear();
            for (rank, value) in ranks.drain(..) {
                let list = lists.get(rank);
                prefetch(list.as_ptr(), list.len().min(PREFETCHED_BYTES));
                next_terms.push((list, value));
            }
            for &(feature, value) in nonzeros(round.wrapping_sub(1)) {
                // Readers give only finite values. Any other is skipped.
                if let Some(rank) = lists.find(feature).filter(|_| value.is_finite()) {
                    ranks.push((rank, value));
                }
            }
            let next = round.wrapping_sub(2);
            let next_start = match matrix {
                _ if next >= queries.len() => &[],
                None => &columns.intercepts[..],
                Some(matrix) => {
                    if next.is_multiple_of(ROWS_AT_ONCE) {
                        let queries = &queries[next..queries.len().min(next + ROWS_AT_ONCE)];
                        matrix.multiply(simd, queries, &columns.intercepts, &mut products);
                    }
                    &products[next % ROWS_AT_ONCE * width..][..width]
                }
            };
            let mut started = 0;
            if let Some(row) = round.checked_sub(3) {
                for &(list, value) in &terms {
                    add_list(list, value, self.scores);
                }
                started = self.report(row, (next_start, &next_terms), &mut sums, (simd, adder));
            }
            self.scores.0[started..next_start.len()].copy_from_slice(&next_start[started..]);
            std::mem::swap(&mut terms, &mut next_terms);
        }
    }
}

impl Scoring<'_> {
    /// Turns one query's scores into its output. Meanwhile it fetches the next query's lists, and
    /// overwrites the first scores with those from which that query starts. Returns how many.
    #[inline(always)]
    fn report<S: Simd>(
        &mut self,
        row: usize,
        (next_start, next_terms): (&[f32], &[Term]),
        sums: &mut Vec<[f32; RUN]>,
        (simd, adder): (S, RowAdder),
    ) -> usize {
        let ScoreTable { columns, column_by_class, .. } = self.table;
        let scores = &mut self.scores.0[..columns.intercepts.len()];
        let partial = match &mut self.output {
            Output::Partials(partials) => &mut partials[row],
            Output::Scores { classes, all_scores } => {
                for (&class, &column) in column_by_class {
                    all_scores[row * *classes + class as usize] = finished(scores[column as usize]);
                }
                return 0;
            }
        };
        partial.expect(column_by_class.len() as u32, columns.odds_compression);
        if let Some(&column) = self.queries[row].class.and_then(|it| column_by_class.get(&it)) {
            partial.set_true_score(finished(scores[column as usize]));
        }
        let (blocks, next_start) = (scores.as_chunks_mut().0, next_start.as_chunks::<LANES>().0);
        let mut unfetched = next_terms.iter().flat_map(|(list, _)| {
            list.get(PREFETCHED_BYTES..).unwrap_or(&[]).chunks(RUN * PREFETCHED_BYTES_PER_BLOCK)
        });
        let (mut least_peak, mut started) = (partial.least_notable_peak(), 0);
        sums.clear();
        for first in (0..blocks.len()).step_by(RUN) {
            let (done, rest) = blocks.split_at_mut(first);
            let run = &rest[..rest.len().min(RUN)];
            // The run before this one is reset meanwhile.
            let next_start = next_start.get(..first).and_then(<[_]>::last_chunk::<RUN>);
            let mut restart = done.last_chunk_mut::<RUN>().zip(next_start);
            if restart.is_some() {
                started += run.len();
            }
            let ahead = unfetched.next().map_or(run.as_ptr().cast(), <[u8]>::as_ptr);
            let RunSums { sums: mut run_sums, peak } = quick_sums(
                simd,
                adder,
                run,
                #[inline(always)]
                |place| {
                    if let Some((blocks, start)) = &mut restart {
                        blocks[place] = start[place];
                    }
                    let bytes = PREFETCHED_BYTES_PER_BLOCK;
                    prefetch(ahead.wrapping_add(place * bytes), bytes);
                },
            );
            let is_faint = run_sums.iter().fold(false, |any, &it| any | (it < LEAST_TRUSTED_SUM));
            if is_faint | (peak >= least_peak) {
                partial.add_run(&columns.classes[first..], run, &mut run_sums);
                least_peak = partial.least_notable_peak();
            }
            sums.push(run_sums);
        }
        partial.add_sums(sums);
        started * LANES
    }
}

#[cfg(test)]
mod tests {
    use rotamax_algorithm::FeatureWeights;
    use rotamax_kernel::hash_words;

    use super::*;
    use crate::scoring::SortedBuilder;

    const CLASSES: u32 = 700;
    const FEATURES: u32 = 40;

    /// Makes a table with every kind of entry. The features from `first_vector` on are in its matrix.
    fn table(first_vector: u32) -> ScoreTable {
        let (mut whole, mut rows, mut columns) =
            <(SortedBuilder, SortedBuilder, Columns)>::default();
        columns.add(
            &Vec::from_iter(0..CLASSES),
            &Vec::from_iter((0..CLASSES).map(|it| (it % 7) as f32)),
            0.3,
        );
        for (feature, first) in
            (0..FEATURES).flat_map(|it| (0..CLASSES).step_by(LANES).map(move |first| (it, first)))
        {
            let lanes = [u32::MAX, u32::MAX, 0xff00, 0x0100_0002][feature as usize % 4];
            let multiples = std::array::from_fn(|lane| {
                let random = hash_words(&[feature.into(), first.into(), lane as u64]) as i16;
                (random >> (8 * (feature % 2))) * (lanes >> lane & 1) as i16
            });
            let row = FeatureWeights { feature, multiples: &multiples, unit: 1e-4 };
            rows.add_row(first as usize, row, feature >= first_vector);
        }
        whole.append(&mut rows);
        whole.finish(columns, FEATURES).unwrap()
    }

    /// The later ones have scores far beyond the range of a quick sum.
    fn queries() -> Vec<Query> {
        let query = |row: u32| {
            let features = (0..FEATURES).filter(|feature| !(feature + row).is_multiple_of(3));
            let nonzeros = features.map(|it| (it, ((it * row) as f32).sin() * row as f32 / 4.0));
            Query { class: Some(row * 20), nonzeros: nonzeros.collect() }
        };
        (0..31).map(query).collect()
    }

    fn answers(simd: impl Simd, table: &ScoreTable, rows_at_once: usize) -> Vec<Partial> {
        let (queries, mut scores) = (queries(), Box::new(Scores([0.0; _])));
        let mut all = vec![Partial::new(3); queries.len()];
        for (queries, partials) in queries.chunks(rows_at_once).zip(all.chunks_mut(rows_at_once)) {
            simd.vectorize(Scoring {
                table,
                queries,
                scores: &mut scores,
                output: Output::Partials(partials),
            });
        }
        all
    }

    #[test]
    fn neither_the_instruction_set_nor_the_batch_changes_a_bit() {
        for table in [FEATURES, 30].map(table) {
            let expected = answers(pulp::Scalar::new(), &table, 1);
            for rows in [2, 5, 13, 31] {
                assert_eq!(answers(pulp::Scalar::new(), &table, rows), expected);
                #[cfg(target_arch = "x86_64")]
                {
                    let avx2 = pulp::x86::V3::try_new().map(|simd| answers(simd, &table, rows));
                    let avx512 = pulp::x86::V4::try_new().map(|simd| answers(simd, &table, rows));
                    avx2.iter().chain(&avx512).for_each(|found| assert_eq!(*found, expected));
                }
            }
        }
    }

    #[test]
    fn a_matrix_gives_the_scores_that_lists_give() {
        let [from_lists, from_matrix] = [FEATURES, 30].map(|first_vector| {
            let mut scores = vec![0.0; queries().len() * CLASSES as usize];
            table(first_vector).fill_scores(&queries(), CLASSES as usize, &mut scores);
            scores
        });
        assert!(from_lists.iter().any(|&score| score > 100.0));
        assert!(from_lists.iter().zip(from_matrix).all(|(a, b)| (a - b).abs() < 1e-4));
    }
}
