//! Scores a compact file of many classes, whose weights have been rounded already.
//!
//! Nearly all the time of exact scoring goes to unlikely classes, which matter only through the sum of
//! their exponentials. So every class first gets a rough score in [steps](super::steps), whose error has a
//! known bound. Any class that may be among the best, or is a large part of the sum, is then scored exactly.
//! The labels and their order are those of exact scoring, and only the rest of the sum is an estimate.
//! A vector's product is exact for every class, and takes the place of the intercepts.
//!
//! What counts as large depends on the earlier tables. So a query must meet the tables in order, and a
//! cluster could not share them out. Its probabilities depend neither on its label nor on `top`.

use std::borrow::Cow;

use bytemuck::{cast_slice, cast_slice_mut};
use pulp::{Simd, WithSimd};
use rotamax_kernel::LANES;

use super::{
    Partial, Query, Scored,
    block_sums::{RUN, RowAdder, finished, quick_sums},
    columns::Columns,
    entries::MAX_COLUMNS,
    groups::{GROUP, Multiples, Weighted, read_group},
    lists::{Lists, Lookahead},
    matrix::{Matrix, ROWS_AT_ONCE},
    steps::{
        Arithmetic, NOTHING, RANGE, STEPS_PER_DOUBLING, STRIP, Strip, Totals, VECTOR,
        factor_in_steps, steps_of, steps_of_sum, write_steps,
    },
};

/// The classes of one table, whose steps stay in the processor's fastest cache.
pub(crate) const ESTIMATED_TABLE_CLASSES: usize = MAX_COLUMNS;

/// A class is summed exactly if it may have a 32nd of the sum.
const LARGE_SHARE_STEPS: u16 = 5 * STEPS_PER_DOUBLING;

/// The processor fetches ahead in only a few lists at a time.
const DENSE_LISTS_AT_ONCE: usize = 4;

/// Returns the columns of a table with this many classes, which fill pairs of strips.
pub(super) fn width_of(classes: usize) -> usize {
    classes.next_multiple_of(2 * STRIP)
}

/// A table's intercepts in steps.
#[derive(Clone, Debug)]
pub(super) struct RoughIntercepts {
    strips: Vec<Strip>,
    /// The least intercept and the greatest.
    range: [f32; 2],
}

impl RoughIntercepts {
    pub fn new(intercepts: &[f32]) -> Self {
        let mut strips = vec![Strip([[NOTHING; _]; _]); width_of(intercepts.len()) / STRIP];
        let mut range = [f32::MAX, f32::MIN];
        for (steps, &intercept) in cast_slice_mut(&mut strips).iter_mut().zip(intercepts) {
            *steps = steps_of(intercept);
            range = [range[0].min(intercept), range[1].max(intercept)];
        }
        Self { strips, range }
    }
}

/// The work of adding one table's share to some queries' partials.
pub(super) struct Estimating<'a> {
    pub columns: &'a Columns,
    pub intercepts: &'a RoughIntercepts,
    pub lists: &'a Lists,
    pub matrix: Option<&'a Matrix>,
    pub queries: &'a [Query],
    pub partials: &'a mut [Partial],
}

impl WithSimd for Estimating<'_> {
    type Output = ();

    #[inline(always)]
    fn with_simd<S: Simd>(self, simd: S) {
        let Self { columns, intercepts, lists, matrix, queries, partials } = self;
        let mut row = Row {
            arithmetic: Arithmetic::new(simd),
            columns,
            start: Start {
                exact: Cow::Borrowed(&columns.intercepts),
                first: 0,
                rough: Cow::Borrowed(intercepts),
            },
            terms: Vec::new(),
            factors: Vec::new(),
            dense: Vec::new(),
            strips: intercepts.strips.clone(),
            totals: vec![Totals::default(); intercepts.strips.len()],
            scores: Vec::new(),
        };
        let (mut lookahead, width) = (Lookahead::new(lists, queries), row.strips.len() * STRIP);
        for round in 0..queries.len() + Lookahead::ROUNDS {
            let (terms, _) = lookahead.advance(round);
            let Some(index) = round.checked_sub(Lookahead::ROUNDS) else { continue };
            let partial = &mut partials[index];
            let scale = columns.scale_of(&queries[index]);
            if let Some(matrix) = matrix {
                row.start.multiply(simd, (matrix, columns), (queries, index), scale.of_scores);
            }
            row.terms.clear();
            for &(list, value) in terms {
                row.terms.push(Weighted::new(list, value * scale.of_scores, width));
            }
            partial.expect(columns.class_count(), scale.odds_compression);
            if let Some(column) = columns.column_of(queries[index].class) {
                partial.set_true_score(finished(row.exact_group(column / GROUP)[column % GROUP]));
            }
            let query = &queries[index];
            match if query.allowed.is_some() { None } else { row.score_roughly() } {
                Some(error) => row.refine(error, partial),
                None => row.report_exactly(simd, query, partial),
            }
        }
    }
}

/// The scores to which a query's lists are added: the intercepts, with the product of any vector.
struct Start<'a> {
    /// This query's begin at `first`. Those of the next few follow.
    exact: Cow<'a, [f32]>,
    first: usize,
    rough: Cow<'a, RoughIntercepts>,
}

impl Start<'_> {
    /// Moves on to the next query, which has this `index`, and whose scores are multiplied by `factor`.
    #[inline(always)]
    fn multiply(
        &mut self,
        simd: impl Simd,
        (matrix, columns): (&Matrix, &Columns),
        (queries, index): (&[Query], usize),
        factor: f32,
    ) {
        let (exact, rough) = (self.exact.to_mut(), self.rough.to_mut());
        if index.is_multiple_of(ROWS_AT_ONCE) {
            matrix.multiply(
                simd,
                &queries[index..queries.len().min(index + ROWS_AT_ONCE)],
                columns,
                exact,
            );
        }
        self.first = index % ROWS_AT_ONCE * columns.intercepts.len();
        let scores = &mut exact[self.first..][..columns.class_count() as usize];
        if factor != 1.0 {
            scores.iter_mut().for_each(|score| *score *= factor);
        }
        rough.range = write_steps(scores, cast_slice_mut(&mut rough.strips));
    }

    #[inline(always)]
    fn exact(&self, columns: &Columns) -> &[f32] {
        &self.exact[self.first..][..columns.intercepts.len()]
    }
}

/// One query's state.
struct Row<'a, S> {
    arithmetic: Arithmetic<S>,
    columns: &'a Columns,
    start: Start<'a>,
    terms: Vec<Weighted<'a>>,
    /// Each term's [`factor_in_steps`], and the dense terms again with theirs.
    factors: Vec<i16>,
    dense: Vec<(&'a [[i8; STRIP]], i16)>,
    strips: Vec<Strip>,
    /// Those of each strip.
    totals: Vec<Totals>,
    /// Room for exact scores.
    scores: Vec<f32>,
}

impl<S: Simd> Row<'_, S> {
    /// Fills the strips, and returns the most steps by which any is wrong. Returns `None` if they cannot
    /// hold this query's scores.
    #[inline(always)]
    fn score_roughly(&mut self) -> Option<u16> {
        let ([mut least, mut greatest], arithmetic) = (self.start.rough.range, self.arithmetic);
        self.factors.clear();
        self.dense.clear();
        for term in &self.terms {
            let factor = factor_in_steps(term.factor)?;
            self.factors.push(factor);
            if let Multiples::Dense(multiples) = term.multiples {
                self.dense.push((multiples.as_chunks().0, factor));
            }
            (least, greatest) = (least + term.range[0], greatest + term.range[1]);
        }
        // Each term is rounded twice. The intercept is rounded too, and so is a score that is compared.
        let error = self.terms.len() + 2;
        if least < RANGE[0] || greatest > RANGE[1] || error > STEPS_PER_DOUBLING.into() {
            return None;
        }
        let mut passes = self.dense.chunks(DENSE_LISTS_AT_ONCE);
        let (first, start) = (passes.next().unwrap_or_default(), &self.start.rough.strips[..]);
        for (place, strip) in self.strips.iter_mut().enumerate() {
            *strip = with_lists(arithmetic, start[place], place, first);
        }
        for lists in passes {
            for (place, strip) in self.strips.iter_mut().enumerate() {
                *strip = with_lists(arithmetic, *strip, place, lists);
            }
        }
        let by_group: &mut [[u16; GROUP]] = cast_slice_mut(&mut self.strips);
        for (term, &factor) in self.terms.iter().zip(&self.factors) {
            let Multiples::Sparse(groups) = term.multiples else { continue };
            for group in groups {
                let (group, multiples) = read_group(group);
                arithmetic.add_group(&mut by_group[group], multiples, factor);
            }
        }
        Some(error as u16)
    }

    /// Turns rough scores that may be wrong by `error` steps into the table's share of the answer.
    #[inline(always)]
    fn refine(&mut self, error: u16, partial: &mut Partial) {
        let (mut whole, arithmetic) = (Totals::default(), self.arithmetic);
        for (strip, totals) in self.strips.iter().zip(&mut self.totals) {
            *totals = arithmetic.totals(strip);
            whole = arithmetic.join(whole, *totals);
        }
        // A class under this floor is beaten by one with these steps here, or else by this earlier score.
        let floor = |steps: u16, score: f32| {
            steps.saturating_sub(error).max(steps_of(score)).saturating_sub(error)
        };
        let (peak, lead) = (whole.peaks.into_iter().fold(0, u16::max), partial.leading_score());
        let large = steps_of_sum(whole.sum()).max(steps_of(lead)).saturating_sub(LARGE_SHARE_STEPS);
        let least_summed = large.min(floor(peak, lead));
        let least_listed = match partial.short_list() {
            Some((1, _)) => least_summed,
            Some((top, last)) => floor(self.steps_reached_by(top, whole), last),
            None => {
                self.score_exactly();
                partial.add_every_score(&self.columns.classes, self.scores.as_chunks().0);
                u16::MAX
            }
        };
        self.scores.clear();
        let least = least_summed.min(least_listed);
        if peak >= least {
            let mut next = 0;
            while let Some(passed) =
                self.totals[next..].iter().position(|it| reaches(&it.peaks, least))
            {
                self.refine_strip(next + passed, [least_summed, least_listed], partial);
                next += passed + 1;
            }
        }
        if !self.scores.is_empty() {
            whole = Totals::default();
            for &[a, b] in self.totals.as_chunks().0 {
                whole = arithmetic.join(whole, arithmetic.join(a, b));
            }
        }
        partial.add_estimate(&self.scores, whole.sum());
    }

    /// Returns steps that at least `count` columns reach.
    #[inline(always)]
    fn steps_reached_by(&self, count: usize, mut whole: Totals) -> u16 {
        let reached = |peaks: &mut [u16]| {
            peaks.len().checked_sub(count).map_or(0, |lower| *peaks.select_nth_unstable(lower).1)
        };
        match count <= VECTOR / 2 {
            true => reached(&mut whole.peaks),
            false => reached(&mut Vec::from_iter(self.totals.iter().flat_map(|it| it.peaks))),
        }
    }

    /// Offers `partial` the strip's classes that may be listed. Those that are to be summed exactly leave
    /// the strip, and their scores are noted.
    #[inline(always)]
    fn refine_strip(&mut self, place: usize, [summed, listed]: [u16; 2], partial: &mut Partial) {
        for group in place * STRIP / GROUP..(place + 1) * STRIP / GROUP {
            let steps: [u16; GROUP] = cast_slice(&self.strips)[group];
            if !reaches(&steps, summed.min(listed)) {
                continue;
            }
            for ((column, steps), score) in
                (group * GROUP..).zip(steps).zip(self.exact_group(group))
            {
                let Some(class) = self.columns.class_at(column) else { break };
                if steps >= listed {
                    partial.offer(Scored { class, score: finished(score) });
                }
                if steps >= summed {
                    self.scores.push(finished(score));
                    cast_slice_mut(&mut self.strips)[column] = NOTHING;
                }
            }
        }
        self.totals[place] = self.arithmetic.totals(&self.strips[place]);
    }

    #[inline(always)]
    fn exact_group(&self, group: usize) -> [f32; GROUP] {
        let intercepts = self.start.exact(self.columns).as_chunks().0.get(group);
        let mut scores = [intercepts.copied().unwrap_or_default()];
        for term in &self.terms {
            term.add_exactly(group, &mut scores);
        }
        scores[0]
    }

    #[inline(always)]
    fn score_exactly(&mut self) {
        self.start.exact(self.columns).clone_into(&mut self.scores);
        for term in &self.terms {
            term.add_exactly(0, self.scores.as_chunks_mut().0);
        }
    }

    #[inline(always)]
    fn report_exactly(&mut self, simd: S, query: &Query, partial: &mut Partial) {
        self.score_exactly();
        if let Some(allowed) = &query.allowed {
            return self.columns.add_allowed(simd, allowed, &mut self.scores, partial);
        }
        let mut all_sums = [[0.0; RUN]; MAX_COLUMNS / LANES / RUN];
        let runs = self.scores.as_chunks().0.chunks(RUN).zip(self.columns.classes.chunks(RUN));
        for ((run, classes), sums) in runs.zip(&mut all_sums) {
            *sums = quick_sums(simd, RowAdder::new::<S>(), run, |_| ()).sums;
            partial.add_run(classes, run, sums);
        }
        partial.add_sums(&all_sums);
    }
}

/// Adds some dense lists to the strip at this place.
#[inline(always)]
fn with_lists(
    arithmetic: Arithmetic<impl Simd>,
    mut strip: Strip,
    place: usize,
    lists: &[(&[[i8; STRIP]], i16)],
) -> Strip {
    for &(multiples, factor) in lists {
        arithmetic.add_strip(&mut strip, &multiples[place], factor);
    }
    strip
}

#[inline(always)]
fn reaches<const N: usize>(steps: &[u16; N], least: u16) -> bool {
    steps.iter().fold(false, |any, &steps| any | (steps >= least))
}
