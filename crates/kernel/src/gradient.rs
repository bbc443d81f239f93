//! The gradient of one row's loss in the scores `s` of one class block.
//!
//! `Z` and `R` are the row's normalizer from the last epoch, and `π` is the probability with which
//! the row was chosen. The true class's score has its margin taken off.
//!
//! ```text
//! a wrong class    g = m / max(1, Σm)        where m = exp(s) / (Z·π), summed over the block
//! the true class   g = −R / (R + exp(s))
//! ```
//!
//! The sum is over 1 only if this block alone has outgrown last epoch's `Z`. Dividing by it keeps
//! the wrong classes from being pushed down by more than a probability of 1 in all.
//! `journal/update-rule.md` has the alternatives.

use crate::simd::{Simd, Vector, one_at};

/// A row with a weight over 1 is trained as several copies. One substep applies as many copies as
/// move a score by this much.
const SUBSTEP_SCORE_CHANGE: f32 = 0.5;

/// Copies that are left after this many substeps are dropped. The scores have then moved by 32 or
/// more.
const MOST_SUBSTEPS: usize = 64;

/// The shares of `Z` that belong to the true class and to the other classes each count as at least
/// e to this power, so that neither is zero.
const LEAST_LOG_SHARE: f32 = -39.0;

/// The row's true class, if it is in the block.
#[derive(Clone, Copy)]
pub(crate) struct TrueClass {
    lane: usize,
    /// `exp(s) / Z`.
    mass: f32,
    /// `R / Z`.
    rest: f32,
}

impl TrueClass {
    /// Describes the true class in `lane`. `log_mass` is `s − ln Z`, and `log_rest` is
    /// `ln R − ln Z`.
    #[inline(always)]
    pub fn new(lane: usize, log_mass: f32, log_rest: f32) -> Self {
        let mass = Vector::exp(log_mass.max(LEAST_LOG_SHARE));
        Self { lane, mass, rest: Vector::exp(log_rest.max(LEAST_LOG_SHARE)) }
    }
}

/// One row's loss as a function of one class block's scores, at their present values.
#[derive(Clone, Copy)]
pub(crate) struct RowLoss<S> {
    wrong_masses: S,
    true_class: Option<TrueClass>,
}

impl<S: Simd> RowLoss<S> {
    /// Describes a row's loss. `wrong_masses` has each wrong class's `m`, and zero in the other
    /// lanes.
    #[inline(always)]
    pub fn new(wrong_masses: S, true_class: Option<TrueClass>) -> Self {
        Self { wrong_masses, true_class }
    }

    /// The gradient `g`, and its largest `|g|`.
    #[inline(always)]
    pub fn gradient(self) -> (S, f32) {
        let total = self.wrong_masses.sum() + self.true_class.map_or(0.0, |class| class.mass);
        let wrong = self.wrong_masses.mul(S::splat(1.0 / total.max(1.0)));
        let Some(TrueClass { lane, mass, rest }) = self.true_class else {
            return (wrong, wrong.largest());
        };
        let pull = rest / (rest + mass);
        (one_at::<S>(lane).mul_add(S::splat(-pull), wrong), wrong.largest().max(pull))
    }

    /// Returns the sum of the gradients of `copies` copies of the row, where each copy sees the
    /// update of the one before. A gradient of 1 moves the row's own score by `reach`.
    ///
    /// This is how a row with a weight over 1 is learnt. Multiplying its gradient by its weight
    /// would carry its scores far past the point where its loss is gone, and clipping that would
    /// lose its weight. See Karampatziakis and Langford, "Online importance weight aware updates",
    /// 2011.
    #[inline(always)]
    pub fn gradient_of_copies(mut self, mut copies: f32, reach: f32) -> S {
        let mut sum = S::splat(0.0);
        for _ in 0..MOST_SUBSTEPS {
            let (gradient, largest) = self.gradient();
            let taken = (SUBSTEP_SCORE_CHANGE / (reach * largest)).max(1.0).min(copies);
            sum = gradient.mul_add(S::splat(taken), sum);
            copies -= taken;
            if copies <= 0.0 {
                break;
            }
            let factors = gradient.mul(S::splat(-taken * reach)).exp();
            self.wrong_masses = self.wrong_masses.mul(factors);
            if let Some(class) = &mut self.true_class {
                class.mass *= factors.to_array()[class.lane];
            }
        }
        sum
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::simd::Portable;

    /// The true class is in lane 0, and two wrong classes had nine tenths of `Z` between them.
    fn loss_at(scores: [f32; 3]) -> RowLoss<Portable> {
        let mut wrong_masses = Portable::splat(0.0);
        (wrong_masses[1], wrong_masses[2]) = (scores[1].exp(), scores[2].exp());
        RowLoss::new(wrong_masses, Some(TrueClass::new(0, scores[0], 0.9_f32.ln())))
    }

    #[test]
    fn the_wrong_classes_never_get_more_than_a_probability_of_one() {
        let (gradient, _) = loss_at([-2.0, 3.0, 2.0]).gradient();
        assert!((0.99..=1.0).contains(&(gradient[1] + gradient[2])), "{gradient:?}");
        assert!((gradient[1] / gradient[2] - 1_f32.exp()).abs() < 1e-4, "{gradient:?}");
    }

    #[test]
    fn a_heavy_row_moves_its_scores_as_its_copies_would_in_turn() {
        let start = [0.1_f32, 0.6, 0.3].map(f32::ln);
        for (copies, reach) in [(3, 4.0), (100, 0.001), (100, 0.3), (100_000, 0.01)] {
            let mut scores = start;
            for _ in 0..copies {
                let (gradient, _) = loss_at(scores).gradient();
                scores.iter_mut().zip(gradient).for_each(|(score, g)| *score -= reach * g);
            }
            let sum = loss_at(start).gradient_of_copies(copies as f32, reach);
            for lane in 0..3 {
                let (found, wanted) = (-reach * sum[lane], scores[lane] - start[lane]);
                assert!((found / wanted - 1.0).abs() < 0.1, "{found} against {wanted}");
            }
        }
    }
}
