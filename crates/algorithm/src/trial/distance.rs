//! Estimates how far from its optimum a job of the exact recipe has ended, if it was too large for the solver.
//!
//! The estimate is what one step of Newton's method would gain, `Σ gradient² / curvature / 2`. Dense columns are
//! first turned to their principal axes, since their correlations are what stalls stochastic steps.
//!
//! In larger data the gradient is measured on a sample, whose noise would pass for distance. So the square is
//! replaced by the product of the gradients of the sample's two halves, and two standard errors are taken off.
//! What a sample cannot see is left out, so the true distance may be greater.

use std::{collections::BTreeMap, sync::Arc};

use rotamax_base::Result;
use rotamax_kernel::{LANES, exp};

use super::{
    batch::{Batch, Tally},
    sample::SampledRow,
};
use crate::{
    ClassBlock, Config, DataStats, ExampleBlock, Shape,
    schedule::class_weights,
    solver::{MOST_TURNED_TOGETHER, principal_axes},
};

/// The sample has at most this many rows, whose non-zeros take at most this much memory.
const MOST_ROWS: u64 = 4096;
const MOST_BATCH_BYTES: u64 = 4 << 20;

/// A feature that fewer of a sample's rows have is left out.
const FEWEST_ROWS_OF_A_FEATURE: usize = 16;

/// For each class of a block, the gradient in each half of the sample, and the curvature.
type Derivatives = [[f64; 3]; LANES];

/// The measurement of one job's distance from its optimum. Give it each [next block](Self::next_block) of the model in turn.
pub struct DistanceCheck {
    batch: Batch,
    sums: Measuring,
    tallies: Vec<Tally>,
    class_blocks: u32,
    /// How many blocks it has been given. It needs each twice.
    given: u32,
}

impl DistanceCheck {
    /// The most memory that it takes, beside the example blocks that it reads.
    pub fn memory_bytes(shape: Shape) -> u64 {
        let values =
            shape.nonzeros.saturating_add(shape.rows.saturating_mul(shape.vector_features.into()));
        let dense = u64::from(shape.features).min(MOST_TURNED_TOGETHER as u64);
        Batch::most_bytes(values).min(MOST_BATCH_BYTES)
            + (512 + 8 * dense) * shape.rows.min(MOST_ROWS)
            + 24 * dense * dense
    }

    /// How many example blocks it reads, from the first.
    pub fn example_blocks(shape: Shape) -> u32 {
        (MOST_ROWS.min(shape.rows) * u64::from(shape.example_blocks)).div_ceil(shape.rows) as u32
    }

    /// Starts on a job that has this [`crate::Schedule::penalty`] and this many `class_blocks`, given the `first` of those.
    pub fn new(
        (config, stats, penalty): (&Config, &DataStats, f64),
        examples: &[Arc<ExampleBlock>],
        (first, class_blocks): (&ClassBlock, u32),
    ) -> Result<Self> {
        let (factors, _) = class_weights(config, stats)?;
        let rows = examples.iter().flat_map(|block| block.iter()).take(MOST_ROWS as usize);
        let rows = Vec::from_iter(rows.map(|row| SampledRow {
            row,
            weight: f64::from(row.weight) * factors[row.class as usize],
            draw: 0,
        }));
        let batch = Batch::take(rows.iter(), (stats, &[]), first, MOST_BATCH_BYTES);
        let rows = &rows[..batch.rows.len()];
        let sums = Measuring::new((&batch, rows), rows.len() as u64 == stats.shape.rows, penalty);
        Ok(Self { tallies: vec![Tally::EMPTY; rows.len()], batch, sums, class_blocks, given: 0 })
    }

    /// The class block that it needs next, if it needs any.
    pub fn next_block(&self) -> Option<u32> {
        (self.given < 2 * self.class_blocks).then_some(self.given % self.class_blocks)
    }

    /// Takes the [`Self::next_block`].
    pub fn add(&mut self, block: &ClassBlock) -> Result<()> {
        self.given += 1;
        match self.given <= self.class_blocks {
            true => self.batch.tally(block, &mut self.tallies),
            false => self.sums.add_block(&self.batch, block, &self.tallies),
        }
    }

    /// The share of its objective that the model could still lose.
    pub fn distance(&self) -> f64 {
        let Self { sums, tallies, .. } = self;
        let loss: f64 =
            tallies.iter().zip(&sums.shares).map(|(it, shares)| shares[2] * it.loss(0.0)).sum();
        let noise = if sums.is_whole { 0.0 } else { 2.0 * sums.squared_gains.sqrt() };
        let distance = (sums.gain - noise) / (loss + sums.penalty * sums.squared_weights / 2.0);
        if distance > 0.0 { distance.min(1.0) } else { 0.0 }
    }
}

/// The sums over the class blocks so far.
struct Measuring {
    /// Whether the sample is all the data. Each of its halves is then all of it.
    is_whole: bool,
    penalty: f64,
    /// Each row's share of the weight of each half, and of the whole.
    shares: Vec<[f64; 3]>,
    /// The dense features, each with its mean.
    dense: BTreeMap<u32, f64>,
    /// Their principal axes, each with the variance along it.
    axes: Vec<(Vec<f64>, f64)>,
    gain: f64,
    squared_gains: f64,
    squared_weights: f64,
}

impl Measuring {
    fn new((batch, rows): (&Batch, &[SampledRow]), is_whole: bool, penalty: f64) -> Self {
        let in_halves = |(place, row): (usize, &SampledRow)| {
            [0, 1, place % 2]
                .map(|half| if is_whole || half == place % 2 { row.weight } else { 0.0 })
        };
        let mut shares = Vec::from_iter(rows.iter().enumerate().map(in_halves));
        let totals = [0, 1, 2]
            .map(|half| shares.iter().map(|it| it[half]).sum::<f64>().max(f64::MIN_POSITIVE));
        shares.iter_mut().for_each(|it| *it = [0, 1, 2].map(|half| it[half] / totals[half]));

        let dense = batch.by_feature.iter().filter(|(_, rows)| 2 * rows.len() > batch.rows.len());
        let dense = BTreeMap::from_iter(dense).into_iter().take(MOST_TURNED_TOGETHER);
        let (mut means, mut columns) = (BTreeMap::new(), Vec::new());
        for (&feature, rows) in dense {
            let mean: f64 =
                rows.iter().map(|&(row, it)| shares[row as usize][2] * f64::from(it)).sum();
            let mut column = vec![-mean; shares.len()];
            rows.iter().for_each(|&(row, value)| column[row as usize] += f64::from(value));
            column.iter_mut().zip(&shares).for_each(|(it, shares)| *it *= shares[2].sqrt());
            means.insert(feature, mean);
            columns.push(column);
        }
        let covariance = Vec::from_iter(
            columns.iter().map(|a| Vec::from_iter(columns.iter().map(|b| dot(a, b)))),
        );
        let with_variance = |axis: Vec<f64>| {
            let variance: f64 =
                covariance.iter().zip(&axis).map(|(row, it)| it * dot(row, &axis)).sum();
            (axis, variance.max(0.0))
        };
        let axes = principal_axes(covariance.clone()).into_iter().map(with_variance).collect();
        Self {
            is_whole,
            penalty,
            shares,
            dense: means,
            axes,
            gain: 0.0,
            squared_gains: 0.0,
            squared_weights: 0.0,
        }
    }

    fn add_block(&mut self, batch: &Batch, block: &ClassBlock, tallies: &[Tally]) -> Result<()> {
        let (classes, penalty) = (block.classes(), self.penalty);
        let mut probabilities = batch.scores(block)?;
        for (scores, tally) in probabilities.iter_mut().zip(tallies) {
            let log_total = tally.log_total();
            scores[..classes.len()]
                .iter_mut()
                .for_each(|it| *it = exp(f64::from(*it) - log_total) as f32);
        }
        let shares = std::mem::take(&mut self.shares);
        let derivatives = |values: &mut dyn Iterator<Item = (u32, f32)>| {
            let mut sums: Derivatives = [[0.0; 3]; LANES];
            for (row, value) in values.map(|(row, value)| (row as usize, f64::from(value))) {
                let ([first, second, whole], own) = (shares[row], batch.rows[row].0);
                for ((sums, &class), &p) in sums.iter_mut().zip(classes).zip(&probabilities[row]) {
                    let (slope, p) =
                        (value * (f64::from(p) - f64::from(class == own)), f64::from(p));
                    *sums = [
                        sums[0] + first * slope,
                        sums[1] + second * slope,
                        sums[2] + whole * value * value * p * (1.0 - p),
                    ];
                }
            }
            sums
        };
        let of_intercept = derivatives(&mut (0..batch.rows.len() as u32).map(|row| (row, 1.0)));
        of_intercept.iter().for_each(|&it| self.add_gain(it));

        let mut weights_of_dense = BTreeMap::new();
        block.visit_rows(|row| {
            let weights = row.multiples.map(|it| f64::from(it) * f64::from(row.unit));
            self.squared_weights += dot(&weights, &weights);
            let values = batch.by_feature.get(&row.feature).map_or(&[][..], Vec::as_slice);
            if self.dense.contains_key(&row.feature) {
                weights_of_dense.insert(row.feature, weights);
            } else if self.is_whole || values.len() >= FEWEST_ROWS_OF_A_FEATURE {
                for (sums, weight) in
                    derivatives(&mut values.iter().copied()).into_iter().zip(weights)
                {
                    self.add_gain([
                        sums[0] + penalty * weight,
                        sums[1] + penalty * weight,
                        sums[2] + penalty,
                    ]);
                }
            }
        })?;
        let of_dense = Vec::from_iter(self.dense.iter().map(|(feature, mean)| {
            let (sums, weights) = (
                derivatives(&mut batch.by_feature[feature].iter().copied()),
                weights_of_dense.get(feature),
            );
            std::array::from_fn::<_, LANES, _>(|lane| {
                let of_penalty = weights.map_or(0.0, |it| penalty * it[lane]);
                [0, 1].map(|half| sums[lane][half] - mean * of_intercept[lane][half] + of_penalty)
            })
        }));
        for (place, lane) in
            (0..self.axes.len()).flat_map(|it| (0..classes.len()).map(move |lane| (it, lane)))
        {
            let (axis, variance) = &self.axes[place];
            let along = |half: usize| {
                of_dense.iter().zip(axis).map(|(it, share)| it[lane][half] * share).sum()
            };
            self.add_gain([along(0), along(1), of_intercept[lane][2] * variance + penalty]);
        }
        self.shares = shares;
        Ok(())
    }

    fn add_gain(&mut self, [first, second, curvature]: [f64; 3]) {
        let gain = if curvature > 0.0 { first * second / curvature / 2.0 } else { 0.0 };
        (self.gain, self.squared_gains) = (self.gain + gain, self.squared_gains + gain * gain);
    }
}

fn dot(a: &[f64], b: &[f64]) -> f64 {
    a.iter().zip(b).map(|(a, b)| a * b).sum()
}
