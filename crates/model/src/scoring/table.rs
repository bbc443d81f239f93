//! The weights of several class blocks, arranged by feature so that a query reads only its own.

use std::cell::RefCell;

use pulp::{Simd, WithSimd};
use rotamax_kernel::{LANES, prefetch};

use super::{
    Partial, Query,
    block_sums::{LEAST_TRUSTED_SUM, NO_SCORE, RUN, RowAdder, RunSums, finished, quick_sums},
    columns::Columns,
    entries::{Scores, add_list},
    estimate::{Estimating, RoughIntercepts},
    lists::{Lists, Lookahead, PREFETCHED_BYTES, Term},
    matrix::{Matrix, ROWS_AT_ONCE, Unplaced},
};

/// How much of the next query's lists is fetched while each block is summed.
const PREFETCHED_BYTES_PER_BLOCK: usize = 128;

thread_local! {
    static SCORES: RefCell<Box<Scores>> = RefCell::new(Box::new(Scores([0.0; _])));
}

/// Scores queries against one or more class blocks. How blocks are grouped into tables changes the
/// speed, and never a bit of the result, unless the tables [estimate](super::estimate).
#[derive(Debug)]
pub struct ScoreTable {
    columns: Columns,
    lists: Lists,
    /// The weights of the vector columns, which have no lists.
    matrix: Option<Matrix>,
    method: Method,
}

#[derive(Debug)]
enum Method {
    /// The lists have [entries](super::entries).
    Exact,
    /// The lists have [groups](super::groups).
    Estimate(RoughIntercepts),
}

impl ScoreTable {
    pub(super) fn assemble(columns: Columns, lists: Lists, vector_rows: &[Unplaced]) -> Self {
        let matrix = Matrix::new(vector_rows, columns.blocks());
        Self { columns, lists, matrix, method: Method::Exact }
    }

    /// Makes the table one that estimates. Only its last block may have fewer classes than columns.
    pub(super) fn estimating(self) -> Self {
        let intercepts = &self.columns.intercepts[..self.columns.class_count() as usize];
        Self { method: Method::Estimate(RoughIntercepts::new(intercepts)), ..self }
    }

    /// Returns the memory that the table takes.
    pub fn memory_bytes(&self) -> u64 {
        let matrix_bytes = self.matrix.as_ref().map_or(0, Matrix::memory_bytes);
        self.lists.memory_bytes() + matrix_bytes + 32 * self.columns.intercepts.len() as u64
    }

    /// Adds the blocks' share to each query's partial.
    pub fn score(&self, queries: &[Query], partials: &mut [Partial]) {
        assert_eq!(queries.len(), partials.len());
        self.run(pulp::Arch::new(), queries, Output::Partials(partials));
    }

    /// Returns a query's odds compression. See [`rotamax_algorithm::Calibration`].
    pub fn odds_compression(&self, query: &Query) -> f32 {
        self.columns.scale_of(query).odds_compression
    }

    /// Writes the blocks' columns of `all_scores`, which has `classes` scores for each query.
    pub fn fill_scores(&self, queries: &[Query], classes: usize, all_scores: &mut [f32]) {
        self.run(pulp::Arch::new(), queries, Output::Scores { classes, all_scores });
    }

    fn run(&self, arch: pulp::Arch, queries: &[Query], output: Output) {
        let (Self { columns, lists, method, .. }, matrix) = (self, self.matrix.as_ref());
        match (method, output) {
            (Method::Exact, output) => SCORES.with_borrow_mut(|scores| {
                arch.dispatch(Scoring { columns, lists, matrix, queries, scores, output });
            }),
            (Method::Estimate(intercepts), Output::Partials(partials)) => {
                arch.dispatch(Estimating { columns, intercepts, lists, matrix, queries, partials });
            }
            (Method::Estimate(_), _) => unreachable!("only a folder is asked for every score"),
        }
    }
}

/// What is wanted for each query.
enum Output<'a> {
    Partials(&'a mut [Partial]),
    Scores { classes: usize, all_scores: &'a mut [f32] },
}

/// The work of scoring some queries. It is not a closure, because that would be compiled without
/// the vector instructions that were chosen.
struct Scoring<'a> {
    columns: &'a Columns,
    lists: &'a Lists,
    matrix: Option<&'a Matrix>,
    queries: &'a [Query],
    scores: &'a mut Scores,
    output: Output<'a>,
}

impl WithSimd for Scoring<'_> {
    type Output = ();

    /// Computes `s = c + Σ x_j·w_j`, taking the vector columns first and then the query's other
    /// non-zeros in turn.
    #[inline(always)]
    fn with_simd<S: Simd>(mut self, simd: S) {
        let Self { columns, lists, matrix, queries, .. } = self;
        let (mut products, mut sums, width) = (Vec::new(), Vec::new(), columns.intercepts.len());
        let (mut lookahead, adder) = (Lookahead::new(lists, queries), RowAdder::new::<S>());
        for round in 0..queries.len() + Lookahead::ROUNDS {
            let (terms, next_terms) = lookahead.advance(round);
            let next = (round + 1).wrapping_sub(Lookahead::ROUNDS);
            let next_start = match matrix {
                _ if next >= queries.len() => &[],
                None => &columns.intercepts[..],
                Some(matrix) => {
                    if next.is_multiple_of(ROWS_AT_ONCE) {
                        let queries = &queries[next..queries.len().min(next + ROWS_AT_ONCE)];
                        matrix.multiply(simd, queries, columns, &mut products);
                    }
                    &products[next % ROWS_AT_ONCE * width..][..width]
                }
            };
            let mut started = 0;
            if let Some(row) = round.checked_sub(Lookahead::ROUNDS) {
                for &(list, value) in terms {
                    add_list(list, value, self.scores);
                }
                started = self.report(row, (next_start, next_terms), &mut sums, (simd, adder));
            }
            self.scores.0[started..next_start.len()].copy_from_slice(&next_start[started..]);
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
        let columns = self.columns;
        let scores = &mut self.scores.0[..columns.intercepts.len()];
        let scale = columns.scale_of(&self.queries[row]);
        if scale.of_scores != 1.0 {
            for (scores, classes) in scores.chunks_mut(LANES).zip(&columns.classes) {
                scores[..classes.len()].iter_mut().for_each(|score| *score *= scale.of_scores);
            }
        }
        let query = &self.queries[row];
        let score_of = |class, raw| finished(if query.allows(class) { raw } else { NO_SCORE });
        let partial = match &mut self.output {
            Output::Partials(partials) => &mut partials[row],
            Output::Scores { classes, all_scores } => {
                for (&class, &column) in &columns.column_by_class {
                    all_scores[row * *classes + class as usize] =
                        score_of(class, scores[column as usize]);
                }
                return 0;
            }
        };
        partial.expect(columns.class_count(), scale.odds_compression);
        if let Some((class, column)) = query.class.zip(columns.column_of(query.class)) {
            partial.set_true_score(score_of(class, scores[column]));
        }
        if let Some(allowed) = &query.allowed {
            columns.add_allowed(simd, allowed, scores, partial);
            return 0;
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
    use std::sync::Arc;

    use pulp::Arch;
    use rotamax_algorithm::{FeatureWeights, GapRule};
    use rotamax_kernel::hash_words;

    use super::*;
    use crate::scoring::{ClassSet, GROUP, SortedBuilder};

    const CLASSES: u32 = 700;
    const FEATURES: u32 = 40;

    fn columns() -> Columns {
        let (mut columns, intercepts) =
            (Columns::default(), (0..CLASSES).map(|it| (it / 3 % 7) as f32));
        columns.add(&Vec::from_iter(0..CLASSES), &Vec::from_iter(intercepts), 0.3);
        columns
    }

    /// Makes a table with every kind of entry. The features from `first_vector` on are in its matrix.
    fn table(first_vector: u32) -> ScoreTable {
        let [mut whole, mut rows] = <[SortedBuilder; 2]>::default();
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
        whole.finish(columns(), FEATURES).unwrap()
    }

    /// The later ones have scores far beyond the range of a quick sum.
    fn queries() -> Vec<Query> {
        let query = |row: u32| {
            let features = (0..FEATURES).filter(|feature| !(feature + row).is_multiple_of(3));
            // Some have only the features of a vector, and some have none of those.
            let features = features.filter(|&feature| row % 7 != 1 + u32::from(feature >= 30));
            let nonzeros = features.map(|it| (it, ((it * row) as f32).sin() * row as f32 / 4.0));
            Query { class: Some(row * 20), nonzeros: nonzeros.collect(), allowed: None }
        };
        (0..31).map(query).collect()
    }

    /// Makes an exact table and one that estimates, of the same sparse and dense lists. Many of their scores
    /// are closer than a step. The features from `first_vector` on are in their matrices, and rows that
    /// lack those are scaled.
    fn twin_tables(first_vector: u32) -> [ScoreTable; 2] {
        let [mut exact, mut rough] = <[SortedBuilder; 2]>::default();
        for feature in 0..FEATURES {
            let group = |group: u32| {
                let multiple = |lane| {
                    let class = u64::from(group) * GROUP as u64 + lane as u64;
                    let kin = if feature % 5 == 0 { class } else { class / 6 };
                    hash_words(&[feature.into(), kin]) as i8 * i8::from(class < CLASSES.into())
                };
                (group, std::array::from_fn(multiple))
            };
            let groups = (feature % 3..CLASSES.div_ceil(8)).step_by(1 + feature as usize % 4);
            let groups = Vec::from_iter(groups.map(group));
            let unit = if feature % 5 == 0 { 1e-5 } else { 0.01 };
            exact.add_groups(feature, unit, &groups, 0, feature >= first_vector);
            match feature >= first_vector {
                true => rough.add_groups(feature, unit, &groups, 0, true),
                false => rough.add_groups_to_estimate(feature, unit, &groups, 0..CLASSES as usize),
            }
        }
        let finish = |mut rows, finish: fn(_, _, _) -> rotamax_base::Result<_>| {
            let mut whole = SortedBuilder::default();
            whole.append(&mut rows);
            let mut columns = columns();
            let rule = |end| GapRule { end, without: 1.0, alone: 2.0, odds_compression: 0.1 };
            columns.gaps.extend(
                [first_vector, FEATURES].map(rule).iter().filter(|_| first_vector < FEATURES),
            );
            finish(whole, columns, FEATURES).unwrap()
        };
        [finish(exact, SortedBuilder::finish), finish(rough, SortedBuilder::finish_to_estimate)]
    }

    fn answers(arch: Arch, table: &ScoreTable, rows_at_once: usize, top: u32) -> Vec<Partial> {
        let (queries, mut all) = (queries(), vec![Partial::new(top); queries().len()]);
        for (queries, partials) in queries.chunks(rows_at_once).zip(all.chunks_mut(rows_at_once)) {
            table.run(arch, queries, Output::Partials(partials));
        }
        all
    }

    #[test]
    fn neither_the_instruction_set_nor_the_batch_changes_a_bit() {
        let mut sets = vec![Arch::Scalar, Arch::new()];
        #[cfg(target_arch = "x86_64")]
        sets.extend(pulp::x86::V3::try_new().map(Arch::V3));
        for table in
            [[FEATURES, 30].map(table), twin_tables(FEATURES), twin_tables(30)].as_flattened()
        {
            let expected = answers(Arch::Scalar, table, 1, 3);
            for rows in [2, 5, 13, 31] {
                sets.iter().for_each(|&set| assert_eq!(answers(set, table, rows, 3), expected));
            }
        }
    }

    #[test]
    fn an_estimate_has_the_exact_classes_and_scores_and_one_sum_for_any_top() {
        [FEATURES, 30].map(twin_tables).iter().for_each(assert_estimates_are_close);
    }

    fn assert_estimates_are_close(tables: &[ScoreTable; 2]) {
        let losses =
            Vec::from_iter(answers(Arch::new(), &tables[1], 7, 1).iter().map(Partial::loss));
        for top in [0, 1, 2, 5, 9, 100, 128, 129, CLASSES] {
            let [exact, rough] = tables.each_ref().map(|it| answers(Arch::new(), it, 7, top));
            let mut estimates = 0;
            for ((exact, rough), &loss) in exact.iter().zip(&rough).zip(&losses) {
                assert_eq!((rough.best(), rough.true_score()), (exact.best(), exact.true_score()));
                assert_eq!(rough.centred_true_score(), exact.centred_true_score());
                assert_eq!((rough.loss(), rough.classes_seen()), (loss, CLASSES));
                let error = (loss.unwrap() - exact.loss().unwrap()).abs();
                assert!(error < 0.003, "{error}");
                estimates += usize::from(error > 0.0);
            }
            // The other queries have scores beyond the range of steps.
            assert!((10..exact.len()).contains(&estimates), "{estimates}");
        }
    }

    #[test]
    fn a_restricted_query_gets_the_softmax_of_the_classes_that_it_allows() {
        let sets = [vec![], vec![650], vec![40, 41, 333, 699], Vec::from_iter(390..690)];
        for table in [table(30)].into_iter().chain(twin_tables(FEATURES)) {
            let whole = answers(Arch::new(), &table, 7, CLASSES);
            for (set, top) in sets.iter().flat_map(|set| [1, 5, 200].map(|top| (set, top))) {
                let allowed = Some(Arc::new(ClassSet::of(set.iter().copied())));
                let restrict = |query| Query { allowed: allowed.clone(), ..query };
                let queries = Vec::from_iter(queries().into_iter().map(restrict));
                let mut partials = vec![Partial::new(top); queries.len()];
                table.score(&queries, &mut partials);
                for (partial, whole) in partials.iter().zip(&whole) {
                    let members =
                        Vec::from_iter(whole.best().iter().filter(|it| set.contains(&it.class)));
                    assert_eq!(
                        (partial.best().len(), partial.classes_seen()),
                        (top as usize, CLASSES)
                    );
                    assert!(partial.best().iter().zip(&members).all(|(found, &due)| found == due));
                    if top > 1 && !set.is_empty() {
                        let due: f64 = members.iter().map(|&&it| whole.probability(it)).sum();
                        let found = (-whole.loss_of_set(partial, set.len() > 1)).exp();
                        assert!((found - due).abs() <= 1e-4 * due + 1e-290, "{found} {due}");
                    }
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
