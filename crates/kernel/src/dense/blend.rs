//! Fits the weight of a job's vectors against that of its other columns.
//!
//! The two are trained apart, each as a softmax model of its own, and the model's scores are
//!
//! ```text
//! s = α · sparse scores + β · vector scores − min(α, β) / 2 · ln prior
//! ```
//!
//! In one epoch, every class block scores some held-out rows with both sets of weights, and records
//! their mass under each of 32 *candidate* blends. Each such sum has a normalizer of its own, which
//! then holds the row's loss under that candidate. The next epoch's laps all meet those losses, so
//! every class block arrives at the same blend.

use bytemuck::{Pod, Zeroable};

use super::weights::{Lanes, VectorWeights};
use crate::{
    Calibration, Examples, Kernel, LANES, Mass, Normalizer, Normalizers, PartialSum, Target,
    UNUSED_LANE, WeightTable, exp,
    hash::uniform_pair,
    ln,
    simd::{Routine, Simd, bytes::ROWS_AT_ONCE, one_at},
    terms::Terms,
};

/// The candidates' directions, as the vectors' share of the two weights together.
const SHARES: [f64; 8] = [0.01, 0.12, 0.26, 0.42, 0.58, 0.74, 0.88, 0.99];

/// The candidates' scales start at the first of these, and rise by the second as a factor.
const LEAST_SCALE: f64 = 0.4;
const SCALE_RATIO: f64 = 1.65;
const SCALES: usize = 4;
const CANDIDATES: usize = SHARES.len() * SCALES;

/// Where the two sets of weights disagree, a row's mass is far smaller than their normalizers suggest.
/// So it is summed a second time with this factor, and the sum that is in range is used.
const MAGNIFICATION: f32 = (1 << 22) as f32;

/// The fixed-point representation of a weighted loss of 1.
const LOSS_ONE: f32 = 4096.0;

/// The share that is used where the held-out rows say nothing. Leaving it by `d` counts as a loss of
/// `PRIOR_STRENGTH · d²` in all the rows together.
const USUAL_SHARE: f64 = 0.4;
const PRIOR_STRENGTH: f64 = 2.0;

/// The weaker kind of score counts only if it lowers the loss by this share. It is measured before it has
/// finished fitting its noise, so a smaller gain tends to be a loss in the end.
const LEAST_GAIN: f64 = 0.01;

/// The weights of the sparse scores and of the vectors' scores at a scale of 1.
fn direction(share: f64) -> [f64; 2] {
    let length = (share * share + (1.0 - share) * (1.0 - share)).sqrt();
    [(1.0 - share) / length, share / length]
}

/// The scale that is this many steps up from the least.
fn scale_at(steps: f64) -> f64 {
    LEAST_SCALE * exp(steps * ln(SCALE_RATIO))
}

/// For each candidate, the weights of the sparse scores and of the vectors' scores.
static WEIGHTS: std::sync::LazyLock<[[f32; 2]; CANDIDATES]> = std::sync::LazyLock::new(|| {
    std::array::from_fn(|i| {
        direction(SHARES[i / SCALES]).map(|it| (it * scale_at((i % SCALES) as f64)) as f32)
    })
});

/// How much a model counts each kind of score.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Blend {
    /// The model's calibration, whose temperature is `1 / α` and applies only to the sparse scores.
    pub calibration: Calibration,
    /// `β`.
    pub vectors: f32,
}

impl Blend {
    /// How many normalizers a held-out row needs for the fit: two for each candidate.
    pub const NORMALIZERS_OF_A_ROW: usize = 2 * CANDIDATES;

    /// Both kinds of score hold the classes' log priors. Returns how much of those a model with these
    /// two weights takes off again, so as not to count them twice. Margins leave each only about half.
    #[inline(always)]
    pub fn repeated_prior([sparse, vectors]: [f32; 2]) -> f32 {
        0.5 * sparse.min(vectors)
    }

    /// Turns what [`BlendTile`]s have found in an example block into the normalizers that hold its
    /// rows' losses. `totals` are the sums that follow those of the rows' vectors.
    pub fn losses(examples: &Examples, totals: &[PartialSum]) -> Vec<Normalizer> {
        let (rows, mut losses) = (examples.vectors(), vec![Normalizer::holding(0.0); totals.len()]);
        let by_row = losses.as_chunks_mut::<{ Self::NORMALIZERS_OF_A_ROW }>().0.iter_mut();
        let by_row = by_row.zip(totals.chunks(Self::NORMALIZERS_OF_A_ROW));
        for ((losses, totals), &row) in by_row.zip(rows.blend_rows) {
            let target: Target = bytemuck::must_cast(rows.heads[usize::from(row)].target);
            for (i, [sparse, vectors]) in WEIGHTS.iter().enumerate() {
                let true_score = sparse * totals[0].true_score() + vectors * totals[1].true_score();
                let [plain, magnified] = [0, 1].map(|it| totals[2 * i + it].log_mass(0.0, 0.0));
                let fine = f64::from(magnified) - ln(MAGNIFICATION.into());
                let log_mass = if magnified < 10.0 { fine } else { plain.into() };
                let loss = ln(1.0 + exp(log_mass - f64::from(true_score)));
                losses[i] = Normalizer::holding(loss as f32 * target.weight);
            }
        }
        losses
    }
}

/// The held-out rows' loss under each candidate, in fixed point so that order does not matter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct BlendSums([u64; CANDIDATES]);

impl BlendSums {
    /// Adds an example block's rows, whose `normalizers` end with their [`Blend::losses`].
    pub fn add_rows(&mut self, examples: &Examples, normalizers: &Normalizers) {
        let losses = &normalizers.values()[2 * examples.first_vector_normalizer()..];
        let rows = examples.vectors().blend_rows.len();
        for losses in losses.chunks(Blend::NORMALIZERS_OF_A_ROW).take(rows) {
            self.add(&Self(std::array::from_fn(|i| {
                (losses[i].log_total() * LOSS_ONE + 0.5) as u64
            })));
        }
    }

    /// Adds the sums of some other rows.
    pub fn add(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(sum, other)| *sum = sum.saturating_add(other));
    }

    /// Finds the blend with the least loss, between the candidates. `alone` has the calibrations that
    /// the sparse scores and those of the vectors would get by themselves.
    ///
    /// The candidates' losses are those of a plain softmax, without odds compression. So they give
    /// only the scale's ratio to the one that each kind of score has alone. If one kind is useless,
    /// the other therefore keeps its own calibration.
    pub fn fit(&self, alone: [Calibration; 2]) -> Blend {
        let best = self.0.as_chunks::<SCALES>().0.iter().zip(SHARES).map(|(sums, share)| {
            let (steps, loss) = best_scale(sums);
            (steps, loss + PRIOR_STRENGTH * (share - USUAL_SHARE) * (share - USUAL_SHARE))
        });
        let (steps, losses): (Vec<f64>, Vec<f64>) = best.unzip();
        let lowest = (0..SHARES.len()).min_by(|&a, &b| losses[a].total_cmp(&losses[b]));
        let middle = lowest.unwrap_or(0).clamp(1, SHARES.len() - 2);
        let near = middle - 1..middle + 2;
        let shares = &SHARES[near.clone()];
        let (share, loss) = minimum(shares, &losses[near.clone()]);
        let end = if losses[0] <= losses[SHARES.len() - 1] { 0 } else { SHARES.len() - 1 };
        let (share, scale) = match loss < (1.0 - LEAST_GAIN) * losses[end] {
            true => (share, scale_at(interpolate(shares, &steps[near], share))),
            false => (SHARES[end], scale_at(steps[end])),
        };
        let [sparse, vectors] = direction(share);
        let between =
            |[first, second]: [f64; 2]| first * exp(vectors * vectors * ln(second / first));
        let plain = between([steps[0], steps[SHARES.len() - 1]].map(scale_at));
        let scale = scale / plain / between(alone.map(|it| it.temperature.into()));
        let compression = between(alone.map(|it| f64::from(it.odds_compression) + 0.125)) - 0.125;
        Blend {
            calibration: Calibration {
                temperature: (1.0 / (sparse * scale)) as f32,
                odds_compression: compression.max(0.0) as f32,
            },
            vectors: (vectors * scale) as f32,
        }
    }
}

/// For one direction, the steps of the best scale, and the loss there.
fn best_scale(sums: &[u64; SCALES]) -> (f64, f64) {
    let steps: [f64; SCALES] = std::array::from_fn(|i| i as f64);
    // The logarithm of the loss is closer to a polynomial than the loss is.
    let (best, log) = minimum(&steps, &sums.map(|sum| ln(sum as f64 / f64::from(LOSS_ONE) + 1.0)));
    (best, exp(log))
}

/// The lowest point of the polynomial through some points, between the first and the last.
fn minimum(xs: &[f64], ys: &[f64]) -> (f64, f64) {
    let tried = (0..=64).map(|i| xs[0] + (xs[xs.len() - 1] - xs[0]) * f64::from(i) / 64.0);
    let points = tried.map(|x| (x, interpolate(xs, ys, x)));
    points.min_by(|a, b| a.1.total_cmp(&b.1)).expect("some were tried")
}

/// The value at `x` of the polynomial through some points.
fn interpolate(xs: &[f64], ys: &[f64], x: f64) -> f64 {
    let term = |(&own, &y): (&f64, &f64)| {
        let others = xs.iter().filter(|&&other| other != own);
        others.fold(y, |product, other| product * (x - other) / (own - other))
    };
    xs.iter().zip(ys).map(term).sum()
}

/// Scores an example block's held-out rows against one class block, under every candidate.
pub struct BlendTile<'a> {
    /// The example block.
    pub rows: &'a Examples,
    /// The example block's normalizers from the last epoch.
    pub normalizers: &'a Normalizers,
    /// The number of the class block.
    pub class_block: u32,
    /// The class block's sparse weights, and its intercepts.
    pub sparse: (&'a WeightTable, &'a [f32; LANES]),
    /// Its weights for vectors, as the [`crate::VectorTile`] of this example block has left them,
    /// and its classes' log priors.
    pub vectors: (&'a VectorWeights, &'a Lanes),
    /// The log prior of a class of the mean size.
    pub mean_log_prior: f32,
    /// The seed of the draws that round masses.
    pub key: u64,
    /// The tile appends the mass that it finds to this.
    pub mass: &'a mut Vec<Mass>,
}

impl BlendTile<'_> {
    /// Runs the tile with this kernel's instructions.
    pub fn run_on(self, kernel: Kernel) {
        kernel.dispatch(self);
    }

    /// Records one row's masses in the sums from number `first` on. Its two kinds of `scores` are
    /// relative to their own `ln Z`, and `priors` to the mean class's.
    #[inline(always)]
    fn record<S: Simd>(&mut self, first: usize, target: Target, mut scores: [S; 2], priors: S) {
        if target.class_block() == self.class_block {
            for (number, scores) in (first..).zip(&mut scores) {
                self.mass.push(Mass::of_true_class(number, scores.to_array()[target.lane()]));
                *scores = one_at::<S>(target.lane()).mul_add(S::splat(UNUSED_LANE), *scores);
            }
        }
        let (dither, _) = uniform_pair(self.key.wrapping_add(first as u64));
        let (mut found, mut count) = ([Mass::default(); Blend::NORMALIZERS_OF_A_ROW], 0);
        for (i, &[sparse, vectors]) in WEIGHTS.iter().enumerate() {
            let blended = scores[0].mul_add(S::splat(sparse), scores[1].mul(S::splat(vectors)));
            let repeated = S::splat(-Blend::repeated_prior([sparse, vectors]));
            let mass = priors.mul_add(repeated, blended).exp().sum();
            for (number, mass) in (first + 2 * i..).zip([mass, mass * MAGNIFICATION]) {
                found[count] = Mass::of_wrong_classes(number, mass, dither, 0);
                count += usize::from(!found[count].is_zero());
            }
        }
        self.mass.extend_from_slice(&found[..count]);
    }
}

impl Routine for BlendTile<'_> {
    type Output = ();

    #[inline(always)]
    fn run<S: Simd>(mut self) {
        let (rows, vectors, (table, intercepts)) =
            (self.rows.view(), self.rows.vectors(), self.sparse);
        let (weights, log_priors) = (self.vectors.0, S::from_array(&self.vectors.1.0));
        let (mut terms, mut first) = (Terms::default(), 2 * rows.len());
        for group in vectors.blend_rows.chunks(ROWS_AT_ONCE) {
            for (&row, products) in group.iter().zip(weights.products::<S>(&vectors, group, &[])) {
                let (row, normalizers) = (usize::from(row), self.normalizers.values());
                terms.clear();
                terms.push(rows.nonzeros(row));
                terms.look_up::<S>(table);
                let dot: S = terms.dot(table.rows(), 0..terms.len());
                let base = S::from_array(intercepts).add(S::splat(-normalizers[row].log_total()));
                let sparse =
                    dot.mul_add(S::splat(table.unit as f32 * rows.head(row).value_unit()), base);
                let head = &vectors.heads[row];
                let level = normalizers[rows.len() + row].log_total();
                let mut dense = weights.scores(products, head, log_priors.add(S::splat(-level)));
                let mut priors = log_priors.add(S::splat(-self.mean_log_prior));
                if head.present == 0 {
                    (dense, priors) = (S::splat(0.0), S::splat(0.0));
                }
                self.record(first, rows.head(row).target, [sparse, dense], priors);
                first += Blend::NORMALIZERS_OF_A_ROW;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_fit_finds_the_lowest_point_between_the_candidates() {
        for best in [[0.9, 0.01], [0.8, 0.5], [1.0, 1.0], [0.2, 0.7]] {
            let loss = |weights: [f32; 2]| {
                let [a, b] = [0, 1].map(|i| f64::from(weights[i]) - best[i]);
                (2000.0 * (2.0 + a * a + b * b) * f64::from(LOSS_ONE)) as u64
            };
            let sums = BlendSums(WEIGHTS.map(loss));
            let alone = [sums.0.first_chunk(), sums.0.last_chunk()];
            let alone = alone.map(|sums| scale_at(best_scale(sums.unwrap()).0));
            let blend = sums.fit(
                alone.map(|it| Calibration { temperature: 1.0 / it as f32, ..Calibration::NONE }),
            );
            let found = [1.0 / blend.calibration.temperature, blend.vectors];
            let errors = [0, 1].map(|i| f64::from(found[i]) - best[i]);
            assert!(errors.iter().all(|error| error.abs() < 0.07), "{best:?}: {errors:?}");
        }
    }
}
