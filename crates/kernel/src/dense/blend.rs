//! Measures the loss of some rows under each of several blends of a job's parts.
//!
//! Each vector column is trained as a softmax model of its own, and so are all other columns together.
//! In one epoch, every class block scores a few rows that it has not learnt from, and records their
//! mass under each *candidate* blend. Those sums follow the rows' own, and become normalizers that hold
//! the candidates' losses. The next epoch's laps all meet them, so all arrive at the same blend.

use super::weights::{Lanes, VectorWeights};
use crate::{
    Examples, Kernel, LANES, Mass, Normalizer, Normalizers, PartialSum, Target, UNUSED_LANE,
    WeightTable, exp,
    hash::uniform_pair,
    ln,
    mass::MASS_LIMIT,
    simd::{Routine, Simd, Vector, one_at},
    terms::Terms,
    tile::log_sum_exp,
};

/// The weights with which a model adds up its parts' scores.
#[derive(Clone, Debug, PartialEq)]
pub struct Blend {
    /// The factor on the scores of the sparse weights. Those include the classes' log priors, and are
    /// nothing more in a job that has only vectors.
    pub sparse: f32,
    /// For each vector column, the factor on its scores, and how much more of the log priors a row gets
    /// for having that vector.
    pub columns: Vec<[f32; 2]>,
}

impl Blend {
    /// How many partial sums a row needs for this many candidates and vector columns. They are the
    /// candidates' masses, and then the true class's [`PartScores`].
    pub fn sums_of_a_row(candidates: usize, columns: usize) -> usize {
        candidates + 2 + columns
    }

    #[inline(always)]
    fn apply<V: Vector>(&self, scores: &PartScores<V>) -> V {
        let (mut sum, mut of_prior) = (scores.sparse.mul(V::splat(self.sparse)), 0.0);
        for (&[weight, prior], scores) in self.columns.iter().zip(&scores.columns) {
            if let Some(scores) = scores {
                (sum, of_prior) = (scores.mul_add(V::splat(weight), sum), of_prior + prior);
            }
        }
        scores.prior.mul_add(V::splat(of_prior), sum)
    }

    /// Turns what [`BlendTile`]s have found in an example block into as many normalizers as there are
    /// `totals`. The first hold the `candidates`' losses.
    pub fn losses(
        candidates: &[Self],
        examples: &Examples,
        totals: &[PartialSum],
    ) -> Vec<Normalizer> {
        let (columns, mut losses) = (examples.vector_columns(), vec![0.0; candidates.len()]);
        let by_row = totals.chunks(Self::sums_of_a_row(candidates.len(), columns));
        for (totals, &row) in by_row.zip(examples.blend_rows()).filter(|_| !candidates.is_empty()) {
            let (masses, own) = totals.split_at(candidates.len());
            let of_column = |column: usize| {
                let is_present = examples.vectors(column).heads[usize::from(row)].is_present();
                is_present.then(|| own[2 + column].true_score())
            };
            let own = PartScores {
                sparse: own[0].true_score(),
                prior: own[1].true_score(),
                columns: (0..columns).map(of_column).collect(),
            };
            let weight = f64::from(examples.view().head(row.into()).target.weight);
            for ((loss, candidate), mass) in losses.iter_mut().zip(candidates).zip(masses) {
                let log_odds = f64::from(mass.log_of_wide_mass() - candidate.apply(&own));
                *loss += weight * (log_odds.max(0.0) + ln(1.0 + exp(-log_odds.abs())));
            }
        }
        losses.resize(totals.len(), 0.0);
        losses.into_iter().map(|loss| Normalizer::holding(loss as f32)).collect()
    }
}

/// What each part says of one row, for one class or for each class of a block.
struct PartScores<V> {
    sparse: V,
    /// The log prior, relative to that of a class of the mean size.
    prior: V,
    /// These lack the prior, and are `None` where the row has no vector.
    columns: Vec<Option<V>>,
}

/// Scores an example block's [`Examples::blend_rows`] against one class block, under every candidate.
pub struct BlendTile<'a> {
    /// The example block.
    pub rows: &'a Examples,
    /// The example block's normalizers from the last epoch.
    pub normalizers: &'a Normalizers,
    /// The blends to measure.
    pub candidates: &'a [Blend],
    /// The number of the class block.
    pub class_block: u32,
    /// The class block's sparse weights and its intercepts, if the job has any.
    pub sparse: Option<(&'a WeightTable, &'a [f32; LANES])>,
    /// Its weights for each vector column.
    pub columns: &'a mut [VectorWeights],
    /// Its classes' log priors.
    pub log_priors: &'a Lanes,
    /// The logarithm of the job's number of classes.
    pub log_classes: f32,
    /// The seed of the draws that round masses.
    pub key: u64,
    /// The tile appends the mass that it finds to this.
    pub mass: &'a mut Vec<Mass>,
}

impl BlendTile<'_> {
    /// A product of many unsure parts' probabilities would be too small to sum. So each part's
    /// probabilities are multiplied by this power of the number of classes.
    const LIFT: f32 = 0.25;

    /// Runs the tile with this kernel's instructions.
    pub fn run_on(self, kernel: Kernel) {
        if !self.rows.blend_rows().is_empty() {
            kernel.dispatch(self);
        }
    }

    /// Overwrites `scores` with one row's.
    #[inline(always)]
    fn score<S: Simd>(&self, row: u16, terms: &mut Terms, scores: &mut PartScores<S>) {
        let (rows, number, lift) = (self.rows.view(), row.into(), Self::LIFT * self.log_classes);
        let normalizers = &self.normalizers.values()[number..];
        if let Some((table, intercepts)) = self.sparse {
            terms.clear();
            terms.push(rows.nonzeros(number));
            terms.look_up::<S>(table);
            let dot: S = terms.dot(table.rows(), 0..terms.len());
            let base = S::from_array(intercepts).add(S::splat(lift - normalizers[0].log_total()));
            let unit = table.unit as f32 * rows.head(number).value_unit();
            scores.sparse = dot.mul_add(S::splat(unit), base);
        }
        for (column, weights) in self.columns.iter().enumerate() {
            let vectors = self.rows.vectors(column);
            let (head, [products, ..]) =
                (&vectors.heads[number], weights.products::<S>(&vectors, &[row], &[]));
            let level = normalizers[vectors.first_normalizer].log_total() + self.log_classes;
            let of_row = weights.scores(products, head, S::splat(lift - level));
            scores.columns[column] = head.is_present().then_some(of_row);
        }
    }

    /// Records one row's masses in the sums from number `first` on.
    #[inline(always)]
    fn record<S: Simd>(&mut self, first: usize, target: Target, scores: &PartScores<S>) {
        let mut left_out = S::splat(0.0);
        if target.class_block() == self.class_block {
            let parts = [Some(scores.sparse), Some(scores.prior)];
            let numbers = first + self.candidates.len()..;
            for (number, part) in numbers.zip(parts.iter().chain(&scores.columns)) {
                if let Some(part) = part {
                    self.mass.push(Mass::of_true_class(number, part.to_array()[target.lane()]));
                }
            }
            left_out = one_at::<S>(target.lane()).mul(S::splat(UNUSED_LANE));
        }
        let (dither, _) = uniform_pair(self.key.wrapping_add(first as u64));
        for (number, candidate) in (first..).zip(self.candidates) {
            let blended = candidate.apply(scores).add(left_out);
            let mass = blended.exp().sum();
            if mass < MASS_LIMIT {
                let found = Mass::of_wide_range(number, mass, dither);
                self.mass.extend(found.into_iter().filter(|it| !it.is_zero()));
            } else {
                self.mass.push(Mass::too_large(number, log_sum_exp(blended)));
            }
        }
    }
}

impl Routine for BlendTile<'_> {
    type Output = ();

    #[inline(always)]
    fn run<S: Simd>(mut self) {
        for weights in &mut *self.columns {
            weights.round::<S>();
        }
        let prior = S::from_array(&self.log_priors.0).add(S::splat(self.log_classes));
        let columns = vec![None; self.columns.len()];
        let (mut scores, mut terms) =
            (PartScores { sparse: prior, prior, columns }, Terms::default());
        let sums = Blend::sums_of_a_row(self.candidates.len(), self.columns.len());
        let firsts = (self.rows.first_blend_normalizer()..).step_by(sums);
        for (first, &row) in firsts.zip(self.rows.blend_rows()) {
            self.score(row, &mut terms, &mut scores);
            self.record(first, self.rows.view().head(row.into()).target, &scores);
        }
    }
}
