//! The normalizers that a job starts from, and those that each epoch makes, with its loss.

use rotamax_kernel::{Blend, CandidateLosses, Drift, Examples, Summing, Target};
use serde::{Deserialize, Serialize};

use super::Schedule;
use crate::{Normalizer, PartialSum, lap_losses::score_size};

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
    fn of_row(loss: f32, target: Target, mean_weight: f64) -> Self {
        Self((f64::from(loss) * f64::from(target.weight) * (LOSS_ONE / mean_weight) + 0.5) as u64)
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
        let normalizer =
            |target: Target| Normalizer::new(log_total, self.priors[self.class_of(target)].into());
        // The rows' vectors start from the same guess, and nothing reads the blend's first normalizers.
        let of_rows = Vec::from_iter(examples.targets().map(normalizer));
        let mut all =
            Vec::from_iter(of_rows.into_iter().cycle().take(examples.first_blend_normalizer()));
        all.resize(examples.rows(), Normalizer::holding(0.0));
        all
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
        if let Some(solution) = &self.solution {
            let of_row = (solution.loss * LOSS_ONE + 0.5) as u64;
            return (old.to_vec(), LossSum(of_row.saturating_mul(examples.targets().len() as u64)));
        }
        if self.working_epoch(epoch) == 0 {
            let mut sum = LossSum::default();
            for target in examples.targets() {
                let share = if target.is_held_out() { self.recipe.hold_out.weight } else { 1.0 };
                let loss = -self.log_prior(self.class_of(target) as u32) / share;
                sum.add(LossSum::of_row(loss, target, self.mean_weight));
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
        // No tile scores the blend of every row, so the loss is that of its best part.
        let (mut next, mut loss) = (Vec::with_capacity(old.len()), LossSum(u64::MAX));
        let mut sizes = Vec::new();
        let columns = self.vectors.iter().enumerate().map(Some);
        for part in self.has_sparse_part().then_some(None).into_iter().chain(columns) {
            let rows = next.len()..next.len() + examples.targets().len();
            let (old, total) = (&old[rows.clone()], &total[rows]);
            let (of_part, LossSum(own_loss), size) = match part {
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
            sizes.push(Normalizer::holding(size));
            loss.0 = loss.0.min(own_loss);
        }
        let rest = (&old[next.len()..], &total[next.len()..]);
        next.extend(self.lap_losses(epoch, examples, rest, &sizes));
        next.resize(old.len(), Normalizer::holding(0.0));
        (next, loss)
    }

    /// The normalizers that hold an example block's part of the [`crate::lap_losses`] after this epoch. `old` and
    /// `total` start where the rows' own end, and `sizes` are the parts' latest.
    fn lap_losses(
        &self,
        epoch: u32,
        examples: &Examples,
        (old, total): (&[Normalizer], &[PartialSum]),
        sizes: &[Normalizer],
    ) -> Vec<Normalizer> {
        let Some(fit) = self.blend_fit.as_ref().filter(|it| it.epoch <= epoch && !old.is_empty())
        else {
            return Vec::new();
        };
        if fit.epoch == epoch {
            let sets = (self.loss_count() - 2 * sizes.len()) / CandidateLosses::COUNT;
            let mut losses = vec![CandidateLosses::default(); sets];
            let (rows, place) =
                ((examples, self.log_classes()), fit.placer(self.has_sparse_part()));
            Blend::add_losses(&self.blends(), rows, total, place, &mut losses);
            let losses = losses.iter().flat_map(|it| it.values());
            let losses = losses.map(|&loss| Normalizer::holding(loss as f32));
            return losses.chain(sizes.iter().flat_map(|&size| [size; 2])).collect();
        }
        let mut kept = old[..self.loss_count()].to_vec();
        let latest = kept.iter_mut().rev().step_by(2);
        latest.zip(sizes.iter().rev()).for_each(|(to, &size)| *to = size);
        kept
    }

    /// What [`Self::next_normalizers`] returns, for one softmax model, and its [`score_size`].
    /// `are_scored` says for each row
    /// whether that model's tiles score it, and `margin` gives each class's.
    fn next_of_rows(
        &self,
        (epoch, (memory, is_screened)): (u32, (f32, bool)),
        (examples, are_scored): (&Examples, impl Iterator<Item = bool> + Clone),
        margin: impl Fn(usize) -> f32,
        old: &[Normalizer],
        total: &[PartialSum],
    ) -> (Vec<Normalizer>, LossSum, f32) {
        // The normalizers that a job starts with are a guess, which is not worth keeping.
        let memory = if self.working_epoch(epoch) == 1 { 0.0 } else { memory };
        let margins = Vec::from_iter(examples.targets().map(|it| margin(self.class_of(it))));
        let (mut next, mut losses) = match self.summing(epoch) {
            Summing::Fixed => Normalizer::next_all(old, total, &margins, memory, self.drift(epoch)),
            Summing::Floating => Normalizer::all_measured(old, total, &margins),
        };
        let rows = examples.targets().zip(are_scored.clone()).zip(&losses);
        let learnt =
            rows.filter(|((it, is_scored), _)| *is_scored && !it.is_held_out() && it.weight > 0.0);
        let size = score_size(learnt.map(|(_, &loss)| loss));
        let mut sum = LossSum::default();
        for (row, (target, is_scored)) in examples.targets().zip(are_scored).enumerate() {
            if !is_scored {
                (next[row], losses[row]) =
                    (old[row].rounded(), -self.log_prior(self.class_of(target) as u32));
            } else if is_screened {
                // Screening only estimates a row's mass, so more precision would keep only noise.
                next[row] = next[row].rounded();
            }
            if target.is_held_out() {
                losses[row] /= self.recipe.hold_out.weight;
            }
            sum.add(LossSum::of_row(losses[row], target, self.mean_weight));
        }
        (next, sum, size)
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
