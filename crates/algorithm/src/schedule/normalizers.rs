//! The normalizers that a job starts from, and those that each epoch makes, with its loss.

use rotamax_kernel::{Blend, Drift, Examples, Summing, Target};
use serde::{Deserialize, Serialize};

use super::Schedule;
use crate::{Normalizer, PartialSum};

/// The `ln Z` that a warm start measures its first masses against. Screening scores too few blocks for
/// a row whose own is far lower, and needlessly many if it is far higher.
const UNMEASURED_LOG_TOTAL: f32 = 2.0;

/// See [`Drift::share_taken_back`].
const DRIFT_TAKEN_BACK: f32 = 0.25;

/// The fixed-point representation of a loss of 1 in a [`LossSum`].
const LOSS_ONE: f64 = (1 << 24) as f64;

/// The sum of some examples' weighted log-losses, in fixed point so that order does not matter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LossSum(u64);

impl LossSum {
    #[inline]
    fn of_row(loss: f32, target: Target) -> Self {
        Self((f64::from(loss) * f64::from(target.weight) * LOSS_ONE + 0.5) as u64)
    }

    /// The mean loss, if the sum is over `rows` rows.
    pub fn mean(self, rows: u64) -> f64 {
        self.0 as f64 / LOSS_ONE / rows as f64
    }

    /// Adds the sum of some other examples.
    pub fn add(&mut self, other: Self) {
        self.0 = self.0.saturating_add(other.0);
    }
}

impl Schedule {
    /// The normalizers that epoch 1 uses.
    pub fn initial_normalizers(&self, examples: &Examples) -> Vec<Normalizer> {
        let has_weights = self.measuring_epochs > 0 && !self.starts_afresh();
        let log_total = if has_weights { UNMEASURED_LOG_TOTAL } else { 0.0 };
        let normalizer = |target: Target| {
            Normalizer::new(log_total, self.priors[self.class_of(target)].into(), target)
        };
        // The rows' vectors start from the same guess, and nothing reads the blend's first normalizers.
        let of_rows = Vec::from_iter(examples.targets().map(normalizer));
        match self.layout.blends() {
            true => of_rows.into_iter().cycle().take(examples.rows()).collect(),
            false => of_rows,
        }
    }

    #[inline]
    fn class_of(&self, target: Target) -> usize {
        self.classes_of(target.class_block())[target.lane()] as usize
    }

    /// Ends an epoch for one example block, and returns its next normalizers and its loss. `total`
    /// must hold each tile's mass exactly once.
    pub fn next_normalizers(
        &self,
        epoch: u32,
        examples: &Examples,
        old: &[Normalizer],
        total: &[PartialSum],
    ) -> (Vec<Normalizer>, LossSum) {
        assert!(examples.rows() == old.len() && examples.rows() == total.len());
        if self.working_epoch(epoch) == 0 {
            let mut sum = LossSum::default();
            for target in examples.targets() {
                let share = if target.is_held_out() { self.recipe.hold_out.weight } else { 1.0 };
                let loss = -self.log_prior(self.class_of(target) as u32) / share;
                sum.add(LossSum::of_row(loss, target));
            }
            return (old.to_vec(), sum);
        }
        let of_sparse_part = |old, total| {
            let margin = |class: usize| self.class_rules[class].margin;
            let rule = (self.recipe.normalizer_memory, self.layout.screened);
            self.next_of_rows(
                (epoch, rule),
                (examples, std::iter::repeat(true)),
                margin,
                old,
                total,
            )
        };
        if self.vectors.is_empty() {
            return of_sparse_part(old, total);
        }
        // No tile scores the blend of every row, so the loss is that of its best part.
        let (mut next, mut loss) = (Vec::with_capacity(old.len()), LossSum(u64::MAX));
        let columns = self.vectors.iter().enumerate().map(Some);
        for part in self.layout.blends_sparse_part().then_some(None).into_iter().chain(columns) {
            let rows = next.len()..next.len() + examples.targets().len();
            let (old, total) = (&old[rows.clone()], &total[rows]);
            let (of_part, LossSum(own_loss)) = match part {
                None => of_sparse_part(old, total),
                Some((column, recipe)) => self.next_of_rows(
                    (epoch, (0.0, true)),
                    (examples, examples.have_vectors(column)),
                    |class| recipe.margins[class],
                    old,
                    total,
                ),
            };
            next.extend(of_part);
            loss.0 = loss.0.min(own_loss);
        }
        let fit = self.blend_fit.as_ref().filter(|fit| fit.epoch == epoch);
        let measured = fit.map(|fit| fit.candidates(self.layout.blends_sparse_part()));
        next.extend(Blend::losses(&measured.unwrap_or_default(), examples, &total[next.len()..]));
        (next, loss)
    }

    /// What [`Self::next_normalizers`] returns, for one softmax model. `are_scored` says for each row
    /// whether that model's tiles score it, and `margin` gives each class's.
    fn next_of_rows(
        &self,
        (epoch, (memory, is_screened)): (u32, (f32, bool)),
        (examples, are_scored): (&Examples, impl Iterator<Item = bool>),
        margin: impl Fn(usize) -> f32,
        old: &[Normalizer],
        total: &[PartialSum],
    ) -> (Vec<Normalizer>, LossSum) {
        // The normalizers that a job starts with are a guess, which is not worth keeping.
        let memory = if self.working_epoch(epoch) == 1 { 0.0 } else { memory };
        let margins = Vec::from_iter(examples.targets().map(|it| margin(self.class_of(it))));
        let (mut next, mut losses) = match self.summing(epoch) {
            Summing::Fixed => Normalizer::next_all(old, total, &margins, memory, self.drift(epoch)),
            Summing::Floating => Normalizer::all_measured(old, total, &margins),
        };
        let mut sum = LossSum::default();
        for (row, (target, is_scored)) in examples.targets().zip(are_scored).enumerate() {
            if !is_scored {
                (next[row], losses[row]) =
                    (old[row].rounded(), -self.log_prior(self.class_of(target) as u32));
            } else if target.is_held_out() {
                (next[row], losses[row]) = old[row].next_held_out(total[row], margins[row]);
                losses[row] /= self.recipe.hold_out.weight;
            } else if is_screened {
                // Screening only estimates a row's mass, so more precision would keep only noise.
                next[row] = next[row].rounded();
            }
            sum.add(LossSum::of_row(losses[row], target));
        }
        (next, sum)
    }

    /// How an epoch adds up each row's mass.
    pub fn summing(&self, epoch: u32) -> Summing {
        let is_guessed = epoch <= self.measuring_epochs;
        if is_guessed { Summing::Floating } else { Summing::Fixed }
    }

    /// How an epoch measures the [`Drift`] and takes it back, if it does. Only the exact recipe
    /// promises the weights of the optimum, and only it has no held-out rows.
    pub(crate) fn drift(&self, epoch: u32) -> Option<Drift> {
        let per_class = 1.0 / self.layout.shape.classes as f32;
        (self.layout.exact && epoch > self.measuring_epochs)
            .then_some(Drift { per_class, share_taken_back: DRIFT_TAKEN_BACK })
    }

    /// An epoch's mean log-loss. Each example was scored just before the model learnt from it.
    pub fn mean_loss(&self, sum: LossSum) -> f64 {
        sum.mean(self.layout.shape.rows)
    }
}
