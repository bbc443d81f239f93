//! Measures the loss of some rows under several blends of a job's parts, and every candidate
//! [calibration](crate::calibration) of each. Most jobs have only one part, and so one blend.
//!
//! Each vector column is trained as a softmax model of its own, and so are all other columns together.
//! In one epoch, every class block scores a few rows that it has not learnt from, and records their
//! mass under each blend at each scale. Those sums follow the rows' own, and become normalizers that hold
//! the candidates' losses. The next epoch's laps all meet them, so all arrive at the same fit.

use crate::{
    BlendRow, CandidateLosses, Examples, Kernel, LANES, Lanes, Mass, Normalizers, PartialSum,
    Target, UNUSED_LANE, VectorWeights, WeightTable,
    calibration::{SCALES, scale_at},
    hash::uniform_pair,
    mass::MASS_LIMIT,
    prefetch,
    simd::{Routine, Simd, Vector, one_at},
    terms::Terms,
    tile::log_sum_exp,
};

/// A row's loss counts as at most this much more than that of a guess, so that a few rows with huge
/// values cannot decide the fit.
const MOST_EXCESS_LOSS: f32 = 10.0;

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
    /// How many partial sums a row needs for this many blends and vector columns. Each blend has the
    /// wrong classes' mass at each scale and their best score. The true class's [`PartScores`] follow.
    pub fn sums_of_a_row(blends: usize, columns: usize) -> usize {
        blends * (SCALES + 1) + 2 + columns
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

    /// Turns what [`BlendTile`]s have found in an example block into losses, and adds them to `losses`.
    ///
    /// `place` says where a row's losses under the blend with some number go, if anywhere. It is also given
    /// what the row has: the lowest bit stands for sparse features, and each further one for a vector column.
    /// Last comes the row's [`BlendRow::gap`].
    pub fn add_losses(
        blends: &[Self],
        (examples, log_classes): (&Examples, f32),
        totals: &[PartialSum],
        place: impl Fn(usize, u64, u32) -> Option<usize>,
        losses: &mut [CandidateLosses],
    ) {
        let columns = examples.vector_columns();
        let by_row = totals.chunks(Self::sums_of_a_row(blends.len(), columns));
        for (totals, row) in by_row.zip(examples.blend_rows()).filter(|_| !blends.is_empty()) {
            let (sums, own) = totals.split_at(blends.len() * (SCALES + 1));
            let of_column = |column: usize| {
                let is_present = examples.vectors(column).heads[row.row as usize].is_present();
                is_present.then(|| own[2 + column].true_score())
            };
            let own = PartScores {
                sparse: own[0].true_score(),
                prior: own[1].true_score(),
                columns: (0..columns).map(of_column).collect(),
            };
            let vectors =
                own.columns.iter().rfold(0, |bits, it| bits << 1 | u64::from(it.is_some()));
            let present = vectors << 1 | u64::from(row.nonzeros > 0);
            for (number, (blend, sums)) in blends.iter().zip(sums.as_chunks().0).enumerate() {
                if let Some(place) = place(number, present, row.gap) {
                    add_losses(
                        &mut losses[place],
                        (blend.apply(&own), sums),
                        log_classes,
                        row.weight,
                    );
                }
            }
        }
    }
}

/// Adds the losses of a row whose true class has the score `own`, and that has these `sums` for a blend.
fn add_losses(
    losses: &mut CandidateLosses,
    (own, sums): (f32, &[PartialSum; SCALES + 1]),
    log_classes: f32,
    weight: f32,
) {
    // The logarithm of the wrong classes' mass over that of their best. It can only fall as the scale
    // rises, so its last value stands in if a mass is too small to be summed.
    let mut crowd = log_classes;
    for (number, (scale, level)) in scales_and_levels(log_classes).into_iter().enumerate() {
        let rival = scale * sums[SCALES].highest_score();
        if let Some(log_mass) = sums[number].log_of_wide_mass() {
            crowd = (log_mass + level - rival).max(0.0);
        }
        losses.add_row(
            number,
            [scale * own, rival, rival + crowd].map(f64::from),
            (weight.into(), (log_classes + MOST_EXCESS_LOSS).into()),
        );
    }
}

/// Each candidate scale, and the score that a mass of 1 stands for at it. At a small scale every class
/// has much mass, which would be too much to sum.
fn scales_and_levels(log_classes: f32) -> [(f32, f32); SCALES] {
    let scales = std::array::from_fn(|number| scale_at(number as f64) as f32);
    scales.map(|scale: f32| (scale, 0.5 * (1.0 - scale).max(0.0) * log_classes))
}

/// What each part says of one row, for one class or for each class of a block.
struct PartScores<V> {
    sparse: V,
    /// The log prior, relative to that of a class of the mean size.
    prior: V,
    /// These lack the prior, and are `None` where the row has no vector.
    columns: Vec<Option<V>>,
}

/// Scores an example block's [`Examples::blend_rows`] against one class block, under every blend.
pub struct BlendTile<'a> {
    /// The example block.
    pub rows: &'a Examples,
    /// The example block's normalizers from the last epoch.
    pub normalizers: &'a Normalizers,
    /// The blends to measure.
    pub blends: &'a [Blend],
    /// The number of the class block.
    pub class_block: u32,
    /// The class block's sparse weights and its intercepts, if the job has any.
    pub sparse: Option<(&'a WeightTable, &'a [f32; LANES])>,
    /// The part of those intercepts that belongs to the texts, for the rows whose [`BlendRow::gap`] is even, and odd.
    pub excesses: &'a [[f32; LANES]; 2],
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
    fn score<S: Simd>(&self, measured: BlendRow, terms: &mut Terms, scores: &mut PartScores<S>) {
        let BlendRow { row, nonzeros, gap, share_taken_back, factor, .. } = measured;
        let [of_values, of_scores] = if gap > 0 { [factor, 1.0] } else { [1.0, factor] };
        let (rows, number, lift) = (self.rows.view(), row.into(), Self::LIFT * self.log_classes);
        let normalizers = &self.normalizers.values()[number..];
        if let Some((table, intercepts)) = self.sparse {
            terms.clear();
            terms.push(rows.nonzeros(number));
            if gap > 0 {
                terms.keep_first(nonzeros.into());
            }
            terms.look_up::<S>(table);
            let dot: S = terms.dot(table.rows(), 0..terms.len());
            // The normalizer is the whole row's. That of a row without any evidence is about 1.
            let level = (1.0 - share_taken_back) * normalizers[0].log_total();
            let base = S::from_array(intercepts).add(S::splat(lift - level));
            let excess = S::from_array(&self.excesses[gap as usize % 2]);
            let base = excess.mul_add(S::splat(-share_taken_back), base);
            let unit = table.unit as f32 * rows.head(number).value_unit() * of_values;
            scores.sparse = dot.mul_add(S::splat(unit), base).mul(S::splat(of_scores));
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
    fn record<S: Simd>(
        &mut self,
        (first, target): (usize, Target),
        scores: &PartScores<S>,
        scales: &[(f32, f32); SCALES],
    ) {
        let mut left_out = S::splat(0.0);
        if target.class_block() == self.class_block {
            let parts = [Some(scores.sparse), Some(scores.prior)];
            let numbers = first + self.blends.len() * (SCALES + 1)..;
            for (number, part) in numbers.zip(parts.iter().chain(&scores.columns)) {
                if let Some(part) = part {
                    self.mass.push(Mass::of_true_class(number, part.to_array()[target.lane()]));
                }
            }
            left_out = one_at::<S>(target.lane()).mul(S::splat(UNUSED_LANE));
        }
        let (dither, _) = uniform_pair(self.key.wrapping_add(first as u64));
        for (first, blend) in (first..).step_by(SCALES + 1).zip(self.blends) {
            let blended = blend.apply(scores).add(left_out);
            self.mass.push(Mass::of_highest_score(first + SCALES, blended.largest()));
            for (number, &(scale, level)) in (first..).zip(scales) {
                let scaled = blended.mul_add(S::splat(scale), S::splat(-level));
                let mass = scaled.exp().sum();
                if mass < MASS_LIMIT {
                    let found = Mass::of_wide_range(number, mass, dither);
                    self.mass.extend(found.into_iter().filter(|it| !it.is_zero()));
                } else {
                    self.mass.push(Mass::too_large(number, log_sum_exp(scaled)));
                }
            }
        }
    }
}

impl Routine for BlendTile<'_> {
    type Output = ();

    #[inline(always)]
    fn run<S: Simd>(mut self) {
        let (rows, blend_rows) = (self.rows.view(), self.rows.blend_rows());
        for &BlendRow { row, .. } in blend_rows {
            rows.prefetch_head(row.into());
            prefetch(&self.normalizers.values()[usize::from(row)], 1);
        }
        for weights in &mut *self.columns {
            weights.round::<S>();
        }
        blend_rows.iter().for_each(|it| rows.prefetch_nonzeros(it.row.into()));
        let prior = S::from_array(&self.log_priors.0).add(S::splat(self.log_classes));
        let columns = vec![None; self.columns.len()];
        let (mut scores, mut terms) =
            (PartScores { sparse: prior, prior, columns }, Terms::default());
        let sums = Blend::sums_of_a_row(self.blends.len(), self.columns.len());
        let firsts = (self.rows.first_blend_normalizer()..).step_by(sums);
        let scales = scales_and_levels(self.log_classes);
        for (first, &measured) in firsts.zip(blend_rows) {
            self.score(measured, &mut terms, &mut scores);
            self.record((first, rows.head(measured.row.into()).target), &scores, &scales);
        }
    }
}
