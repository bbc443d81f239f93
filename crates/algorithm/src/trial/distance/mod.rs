//! Estimates how far from its optimum a job of the exact recipe has ended, if it was too large for the solver.
//!
//! The estimate is what one step of Newton's method would gain, `Σ gradient² / curvature / 2`. A gradient is spread over many
//! weights, and no sample of the rows can show it. So every row is read, and it is the weights that are sampled:
//!
//! 1. One *pass* over the rows for each class block gives each row's normalizer, and so the objective.
//! 2. One more pass for each of a few class blocks gives the derivatives by some of [their weights](newton).
//!
//! `journal/solver.md` has the measurements.

mod newton;
mod scoring;

use std::sync::Arc;

use rayon::prelude::*;
use rotamax_base::{Error, Result};
use rotamax_kernel::LANES;

use self::{
    newton::Derivatives,
    scoring::{ModelRow, RowUnits, Weights},
};
use crate::{
    ClassBlock, Config, DataStats, ExampleBlock, Row, Schedule, Shape, schedule::class_weights,
};

/// The derivatives are measured in at most this many class blocks.
const MEASURED_BLOCKS: usize = 4;

/// The dense columns' axes are found from this many rows. As many are scored at a time.
const SAMPLE_ROWS: usize = 4096;

/// All passes together may read this many values, which takes one thread about half a minute. A row counts as this many more.
const MOST_WORK: u64 = 1 << 31;
const WORK_OF_A_ROW: u64 = 16;

/// The measurement of one job's distance from its optimum. For each of its [passes](Self::passes), give it that class
/// block, and then every example block in order.
pub struct DistanceCheck {
    units: RowUnits,
    penalty: f64,
    /// For each class, the share of all the weight that a row has for each unit of its sample weight.
    shares: Vec<f64>,
    class_blocks: u32,
    /// The class blocks whose derivatives are measured, each with the factor on its gain.
    measured: Vec<(u32, f64)>,
    /// Whether the current rayon pool is used. The result is the same either way.
    is_parallel: bool,

    /// How many passes have begun, the latest one's weights, and how many rows it has read.
    passes: usize,
    weights: Weights,
    rows: usize,
    /// Each row's `ln Σ exp(score)` over the class blocks so far.
    log_totals: Vec<f32>,
    /// The objective, less the mean of the `log_totals` until those are complete.
    objective: f64,
    derivatives: Derivatives,
    gain: f64,
}

impl DistanceCheck {
    /// Fails if a job of this shape is too large to be measured by one machine.
    pub fn check_size(shape: Shape) -> Result<()> {
        let class_blocks = u64::from(shape.classes).div_ceil(LANES as u64);
        let of_a_row = WORK_OF_A_ROW + u64::from(shape.vector_features);
        let of_a_pass = shape.nonzeros.saturating_add(shape.rows.saturating_mul(of_a_row));
        let passes = class_blocks + class_blocks.min(MEASURED_BLOCKS as u64);
        match of_a_pass.saturating_mul(passes) <= MOST_WORK {
            true => Ok(()),
            false => {
                Err(Error::not_found("the job is too large for one machine to score its rows"))
            }
        }
    }

    /// The most memory that it takes, beside the blocks that it is given.
    pub fn memory_bytes(shape: Shape) -> u64 {
        let scored = size_of::<(Row, [f32; LANES])>() as u64 * shape.rows.min(SAMPLE_ROWS as u64);
        let of_rows = 4 * shape.rows + 2 * scored + 8 * u64::from(shape.classes);
        of_rows + Weights::memory_bytes(shape) + Derivatives::memory_bytes(shape)
    }

    /// How many example blocks it needs at its start, from the first.
    pub fn first_example_blocks(shape: Shape) -> u32 {
        let rows = shape.rows.min(SAMPLE_ROWS as u64);
        (rows * u64::from(shape.example_blocks)).div_ceil(shape.rows) as u32
    }

    /// Starts on a job whose data has these [`first`](Self::first_example_blocks) example blocks.
    pub fn new(
        (config, stats, schedule): (&Config, &DataStats, &Schedule),
        first: &[Arc<ExampleBlock>],
        is_parallel: bool,
    ) -> Result<Self> {
        let (units, (factors, totals)) = (RowUnits::of(stats), class_weights(config, stats)?);
        let (total, class_blocks) = (totals.iter().sum::<f64>(), schedule.layout().class_blocks());
        let shares = Vec::from_iter(factors.iter().map(|it| it / total));
        let share_of = |block: u32| {
            schedule.classes_of(block).iter().map(|&it| totals[it as usize]).sum::<f64>() / total
        };
        let sample = first.iter().flat_map(|block| block.iter()).take(SAMPLE_ROWS);
        let sample = sample.map(|row| (row, f64::from(row.weight) * shares[row.class as usize]));
        Ok(Self {
            derivatives: Derivatives::new(stats.shape, &units, sample),
            units,
            penalty: schedule.penalty(),
            shares,
            class_blocks,
            measured: draw_blocks(&Vec::from_iter((0..class_blocks).map(share_of))),
            is_parallel,
            passes: 0,
            weights: Weights::default(),
            rows: 0,
            log_totals: vec![f32::MIN; stats.shape.rows as usize],
            objective: 0.0,
            gain: 0.0,
        })
    }

    /// Makes every pass, for a caller that can read each of the model's and the data's blocks at once.
    pub fn run(
        mut self,
        class_block: impl Fn(u32) -> Result<Arc<ClassBlock>>,
        (example_block, example_blocks): (impl Fn(u32) -> Result<Arc<ExampleBlock>>, u32),
    ) -> Result<f64> {
        for index in self.passes() {
            self.begin_pass(&*class_block(index)?)?;
            (0..example_blocks).try_for_each(|it| self.add(&*example_block(it)?))?;
        }
        Ok(self.distance())
    }

    /// The class block of each pass.
    pub fn passes(&self) -> Vec<u32> {
        (0..self.class_blocks).chain(self.measured.iter().map(|it| it.0)).collect()
    }

    /// Begins the next pass with its class block.
    pub fn begin_pass(&mut self, block: &ClassBlock) -> Result<()> {
        (self.passes, self.rows) = (self.passes + 1, 0);
        self.weights.read(block)?;
        if self.factor_on_gain().is_none() {
            self.objective += self.penalty * self.weights.sum_of_squares() / 2.0;
        }
        Ok(())
    }

    /// The factor on this pass's gain, if it measures derivatives.
    fn factor_on_gain(&self) -> Option<f64> {
        Some(self.measured[self.passes.checked_sub(1 + self.class_blocks as usize)?].1)
    }

    /// Takes the pass's next example block.
    pub fn add(&mut self, block: &ExampleBlock) -> Result<()> {
        if self.rows + block.rows() > self.log_totals.len() {
            return Err(Error::damaged("an example block belongs to another data set"));
        }
        let mut rows = block.iter().peekable();
        while rows.peek().is_some() {
            let rows = Vec::from_iter(rows.by_ref().take(SAMPLE_ROWS));
            let score = |rows: &[Row]| self.weights.scores(rows, &self.units);
            let scores = match self.is_parallel {
                true => rows.par_chunks(SAMPLE_ROWS / 32).flat_map_iter(score).collect(),
                false => score(&rows),
            };
            // The processor's widest vectors are used, which changes no result.
            pulp::Arch::new().dispatch(
                #[inline(always)]
                || self.add_scores(&rows, &scores),
            );
        }
        if let Some(factor) = self.factor_on_gain().filter(|_| self.rows == self.log_totals.len()) {
            self.gain += factor * self.derivatives.take_gain(&self.weights, self.penalty);
        }
        Ok(())
    }

    #[inline(always)]
    fn add_scores(&mut self, rows: &[Row], scores: &[[f32; LANES]]) {
        let is_measuring = self.factor_on_gain().is_some();
        let (is_last, mut read) = (self.passes == self.class_blocks as usize, ModelRow::default());
        for ((row, scores), log_total) in
            rows.iter().zip(scores).zip(&mut self.log_totals[self.rows..])
        {
            let share = f64::from(row.weight) * self.shares[row.class as usize];
            let own = self.weights.lane_of(row.class);
            if is_measuring {
                self.units.read(*row, &mut read);
                let probabilities = scoring::exponentials(scores, *log_total);
                self.derivatives.add(&read, (&probabilities, own), share as f32);
                continue;
            }
            *log_total = scoring::with_scores(*log_total, scores);
            self.objective -= own.map_or(0.0, |lane| share * f64::from(scores[lane]));
            self.objective += if is_last { share * f64::from(*log_total) } else { 0.0 };
        }
        if is_measuring {
            self.derivatives.end_batch();
        }
        self.rows += rows.len();
    }

    /// The share of its objective that the model could still lose, once every pass has ended.
    pub fn distance(&self) -> f64 {
        // Far from the optimum the weights' gains overlap, and their sum can pass the whole objective.
        if self.gain > 0.0 { 1.0 / (1.0 + self.objective.max(0.0) / self.gain) } else { 0.0 }
    }
}

/// Chooses the class blocks to measure, at even steps through their `shares` of the weight. Each comes with the factor that
/// makes it stand for its step.
fn draw_blocks(shares: &[f64]) -> Vec<(u32, f64)> {
    if shares.len() <= MEASURED_BLOCKS {
        return (0..shares.len() as u32).map(|block| (block, 1.0)).collect();
    }
    let steps_within = |share: f64| (share * MEASURED_BLOCKS as f64).round();
    let mut before = 0.0;
    let draw = |(block, &share): (u32, &f64)| {
        let steps = steps_within(before + share) - steps_within(before);
        before += share;
        (steps > 0.0).then(|| (block, steps / MEASURED_BLOCKS as f64 / share))
    };
    (0..).zip(shares).filter_map(draw).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_drawn_blocks_stand_for_all_the_weight() {
        let drawn = draw_blocks(&[0.5, 0.0625, 0.125, 0.0625, 0.0, 0.0625, 0.1875]);
        assert_eq!(drawn, [(0, 1.0), (2, 2.0), (6, 0.25 / 0.1875)]);
    }
}
