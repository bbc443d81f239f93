//! How the step size falls over a job. `journal/calibration.md` has the measurements behind its dips.

use rotamax_kernel::exp;

use super::Schedule;
use crate::Shape;

/// A weight that learns from more rows than this loses its noise at a still smaller step.
const ROWS_THAT_CALM_A_WEIGHT: f64 = 2.0;

impl Schedule {
    /// The step size of tile number `tile` out of the `tiles` that a part of a lap has. It falls
    /// to zero over the job, and does so linearly unless [`Recipe::damping`] or
    /// [`Recipe::long_row_fall`] makes it fall faster.
    pub(crate) fn step(&self, epoch: u32, tile: usize, tiles: usize) -> f64 {
        if epoch <= self.measuring_epochs {
            return 0.0;
        }
        let left = self.share_left(epoch, tile, tiles);
        let (linear, damping, progress) =
            (self.recipe.first_step * left, self.recipe.damping, 1.0 - left);
        let damped = linear / (damping * (1.0 + (damping - 1.0) * progress));
        let [first, last] = self.recipe.long_row_fall;
        damped * exp(-(first + (last - first) * progress))
    }

    /// The share of the job that is left in the middle of a tile, as far as its step is concerned.
    /// The arguments are those of [`Self::step`].
    ///
    /// The calibration must fit the final model, which a large step would hide under its noise. So the epoch
    /// that measures it has the step of the last but one, in which the scores' growth is measured.
    pub(crate) fn share_left(&self, epoch: u32, tile: usize, tiles: usize) -> f64 {
        let done = (tile as f64 + 0.5) / tiles as f64;
        let left_in = |epoch: u32, done: f64| {
            (f64::from(self.epochs - epoch + 1) - done) / f64::from(self.learning_epochs())
        };
        let (measuring, last_but_one) = (self.recipe.hold_out.epochs, self.epochs - 1);
        let calming = if measuring == 0 { 1.0 } else { self.calming(tiles) };
        if epoch == measuring || epoch == last_but_one {
            calming * left_in(last_but_one, done)
        } else if epoch + 1 == measuring && calming < 1.0 {
            // A sudden drop to so small a step would freeze the noise, and not remove it.
            (1.0 - done) * left_in(epoch, 0.0) + done * calming * left_in(last_but_one, 0.0)
        } else {
            left_in(epoch, done)
        }
    }

    /// The factor on the step of the epochs that measure, in a part of a lap that has this many `tiles`.
    fn calming(&self, tiles: usize) -> f64 {
        let Shape { rows, features, classes, example_blocks, .. } = self.layout.shape;
        let rows_of_part = rows as f64 * tiles as f64 / f64::from(example_blocks);
        let copies = f64::from(self.mean_copies.unwrap_or(1.0));
        let rows_per_weight =
            rows_of_part / copies / f64::from(features.max(1)) / f64::from(classes);
        (ROWS_THAT_CALM_A_WEIGHT / rows_per_weight).sqrt().min(1.0)
    }

    /// The logarithm of the factor by which the L2 penalty shrinks the weights in a tile with this
    /// step. Every tile counts as an equal share of the rows, whether it scores them or not.
    pub(crate) fn log_decay(&self, step: f64) -> f64 {
        let shape = self.layout.shape;
        -step * self.penalty * self.mean_weight * shape.rows as f64
            / f64::from(shape.example_blocks)
    }
}
