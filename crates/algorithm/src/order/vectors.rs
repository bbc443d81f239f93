//! What the sample of each class's rows says about the vector columns: how to whiten them, and which
//! classes lie close to each other.
//!
//! A sampled vector is a byte for each number, in one unit for all rows. So its sums are of integers.

use std::ops::Range;

use rayon::prelude::*;
use rotamax_kernel::{ByteRows, LANES, Whitener, ln};
use serde::{Deserialize, Serialize};

use super::neighbours::{self, NEIGHBOURS, OrderedMeans, Scale};
use crate::{
    DataStats, Shape, VectorBasis,
    matrix::{self, most_dense_columns, most_dense_features},
    vector_facts::MeansSketch,
};

/// A typical number of a sampled vector is this many units.
const TYPICAL_STEPS: f32 = 28.0;

/// The sample has about this many numbers in all, within the limits on rows for each class.
const SAMPLE_NUMBERS: u64 = 1 << 27;
const FEWEST_ROWS_OF_A_CLASS: u64 = 8;
const USUAL_ROWS_OF_A_CLASS: u64 = 64;

/// The whitening is fitted to at most this many rows, and to about this many numbers.
const MOST_RESIDUALS: u64 = 1 << 14;
const RESIDUAL_NUMBERS: u64 = 1 << 23;

/// The most that whitening may add to a row's score for its own class, in spreads of the other scores.
const MOST_LEAK: f64 = 0.2;

/// The means of all classes have about this many numbers. If they would have more, each keeps only
/// its first, down to the second of these.
const MEAN_NUMBERS: u64 = 1 << 23;
const FEWEST_NUMBERS_OF_A_MEAN: u64 = 48;

/// The bonus of a class's [`Scale`], for each unit of the logarithm of its rows.
const CLOSENESS_BY_SIZE: f32 = 0.025;

/// How much of the vector columns is sampled, for data of one shape.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct VectorSampling {
    /// The expected number of sampled rows of a class that has more than this.
    pub rows_wanted: u64,
    /// How many residuals all classes give together, if they have the rows.
    pub residuals: u64,
    /// The most numbers that a class's mean has.
    pub mean_length: u64,
}

impl VectorSampling {
    pub fn new(shape: Shape) -> Self {
        let (length, classes) =
            (u64::from(most_dense_features(shape)), u64::from(shape.classes.max(1)));
        if length == 0 {
            return Self::default();
        }
        let residuals = (RESIDUAL_NUMBERS / length).clamp(1, MOST_RESIDUALS);
        let usual = (SAMPLE_NUMBERS / classes / length)
            .clamp(FEWEST_ROWS_OF_A_CLASS, USUAL_ROWS_OF_A_CLASS);
        Self {
            rows_wanted: usual.max(residuals / classes),
            residuals,
            mean_length: (MEAN_NUMBERS / classes).max(FEWEST_NUMBERS_OF_A_MEAN).min(length),
        }
    }

    /// The most memory that [`ClassMeans`] and [`VectorSummary`] take on one thread, with their inputs.
    pub fn memory_bytes(shape: Shape) -> u64 {
        let (sampling, classes) = (Self::new(shape), u64::from(shape.classes));
        let (length, residuals) = (most_dense_features(shape), sampling.residuals.min(shape.rows));
        if length == 0 {
            return 0;
        }
        residuals * (u64::from(length) + 48)
            + Whitener::fitting_bytes(length, residuals.min(1024))
            + classes * (8 * sampling.mean_length + 120 + 24 * u64::from(most_dense_columns(shape)))
            + classes.min(512) * (5 * u64::from(length) + 4096)
            + 2 * VectorSummary::most_bytes(shape)
            + neighbours::SEARCH_BYTES
    }
}

/// Rounds numbers to the nearest bytes.
pub(super) fn to_steps(numbers: impl Iterator<Item = f32>) -> Vec<i8> {
    numbers.map(|it| (it.clamp(-127.0, 127.0) + rotamax_kernel::ROUNDER).to_bits() as i8).collect()
}

/// One vector column's part of the sample, whose records have all columns end to end.
#[derive(Clone, Debug)]
pub(super) struct SampledColumn {
    /// About how many different vectors the data has in it.
    pub distinct: u64,
    /// Where its numbers are in a sampled row or a residual.
    pub places: Range<usize>,
    /// Where they are in a class's mean, which may have only the first of them.
    pub mean_places: Range<usize>,
}

impl SampledColumn {
    /// The data's vector columns, or its matrix.
    pub fn all(stats: &DataStats) -> Vec<Self> {
        let matrix = matrix::basis(stats);
        let lengths = || stats.vectors.iter().chain(&matrix).map(VectorBasis::width);
        let whole: usize = lengths().sum();
        let kept = whole.min(VectorSampling::new(stats.shape).mean_length as usize);
        let mut last = Self { distinct: 0, places: 0..0, mean_places: 0..0 };
        Vec::from_iter(lengths().enumerate().map(|(column, length)| {
            last.distinct = stats.distinct_vectors(column);
            let [start, mean_start] = [last.places.end, last.mean_places.end];
            last.places = start..start + length;
            last.mean_places = mean_start..mean_start + (length * kept).div_ceil(whole);
            last.clone()
        }))
    }

    /// The factor that turns the column's numbers into the sample's units.
    pub fn steps_of_one(&self) -> f32 {
        TYPICAL_STEPS * (self.places.len() as f32).sqrt()
    }
}

/// Summarises the sampled `rows` of one class. Returns their mean, and then at most the `wanted` number
/// of *residuals*, which are the first rows less that mean. A missing vector is zeros, in rows and in
/// residuals.
pub(super) fn summarise(columns: &[SampledColumn], rows: &[&[i8]], wanted: usize) -> Vec<Vec<i8>> {
    let residuals = if rows.len() > 1 { wanted.min(rows.len()) } else { 0 };
    let mut summary = vec![Vec::new(); 1 + residuals];
    for column in columns {
        let rows = present(rows, &column.places);
        let (mut sums, count) = (vec![0_i32; column.places.len()], rows.len() as f32);
        for row in &rows {
            sums.iter_mut().zip(*row).for_each(|(sum, &it)| *sum = sum.wrapping_add(it.into()));
        }
        let mean = Vec::from_iter(sums.iter().map(|&sum| sum as f32 / count.max(1.0)));
        summary[0].extend(to_steps(mean.iter().copied().take(column.mean_places.len())));
        // The mean is closer to each of its own rows than the class's true mean is.
        let factor = (count / (count - 1.0).max(1.0)).sqrt();
        for (residual, row) in summary[1..].iter_mut().zip(rows) {
            let differences = row.iter().zip(&mean).map(|(&it, mean)| f32::from(it) - mean);
            residual.extend(to_steps(differences.map(|it| it * factor)));
        }
        summary[1..].iter_mut().for_each(|residual| residual.resize(column.places.end, 0));
    }
    summary
}

/// These `places` of each of the `rows` that has more than zeros there.
fn present<'a>(rows: &[&'a [i8]], places: &Range<usize>) -> Vec<&'a [i8]> {
    let cut = rows.iter().map(|row| &row[places.clone()]);
    cut.filter(|row| row.iter().any(|&it| it != 0)).collect()
}

/// The direction of each class's mean in one column, after whitening.
pub(super) struct ClassMeans {
    column: SampledColumn,
    whitener: Whitener,
    signal: f32,
    pub length: usize,
    /// Each class's numbers, end to end.
    steps: Vec<i8>,
    /// For each class, the factor that gives those a length of 1.
    units: Vec<f32>,
}

impl ClassMeans {
    /// Fits the whitening to the `residuals`, and applies it to the classes' `means`.
    pub fn new(
        stats: &DataStats,
        column: SampledColumn,
        means: &[&[i8]],
        residuals: &[&[i8]],
    ) -> Self {
        let (whole, length) = (column.places.len(), column.mean_places.len());
        let means = &Vec::from_iter(means.iter().map(|mean| &mean[column.mean_places.clone()]));
        let residuals = &present(residuals, &column.places);
        let mut whitener = Whitener::fit(whole, residuals, least_shrinkage(stats.shape, &column));
        let squared_norm = |values: &[f32]| values.iter().map(|it| it * it).sum::<f32>();
        let (mut within, mut between) = (Vec::new(), Vec::new());
        whitener.whiten(whole, residuals.iter().map(|&row| ((), 1.0, row)), |(), values| {
            within.push(squared_norm(values));
        });
        let (mut steps, mut units) = (Vec::with_capacity(means.len() * length), Vec::new());
        whitener.whiten(length, means.iter().map(|&mean| ((), 1.0, mean)), |(), values| {
            let factor = 127.0 / values.iter().fold(1e-9, |most, it| it.abs().max(most));
            steps.extend(to_steps(values.iter().map(|it| it * factor)));
            units.push(1.0 / (factor * squared_norm(values).sqrt()).max(1.0));
            between.push(squared_norm(values) * whole as f32 / length as f32);
        });
        // The sample of a tiny data set may show no spread at all.
        let typical =
            (mean_of_nonzero(&within) + mean_of_nonzero(&between)).max(0.1 * whole as f32);
        whitener.scale(column.steps_of_one() / typical.sqrt());
        let signal = signal((stats, column.distinct), means, residuals);
        Self { column, whitener, signal, length, steps, units }
    }

    /// Whitens sampled vectors, as far as the means go. Each has a tag, which it keeps.
    pub fn whiten(&self, vectors: &[(u32, &[i8])]) -> Vec<(u32, Vec<f32>)> {
        let (vectors, mut results) = (
            vectors.iter().map(|&(tag, it)| (tag, 1.0, &it[self.column.places.start..])),
            Vec::new(),
        );
        self.whitener.whiten(self.length, vectors, |tag, it| results.push((tag, it.to_vec())));
        results
    }

    /// A class's mean, with a length of 1.
    pub fn direction(&self, class: usize) -> impl Iterator<Item = f32> {
        self.steps_of(class as u32).map(move |steps| f32::from(steps) * self.units[class])
    }

    fn steps_of(&self, class: u32) -> impl Iterator<Item = i8> {
        self.steps[class as usize * self.length..][..self.length].iter().copied()
    }

    fn rows_of(&self, classes: &[u32]) -> ByteRows {
        let mut rows = ByteRows::new(self.length);
        classes.iter().for_each(|&class| rows.push(self.steps_of(class)));
        rows
    }

    /// Finds the neighbours of each class at these `places` of the order, in turn. `order` has the classes at
    /// the [`neighbours::searched_places`].
    pub fn neighbours(
        &self,
        stats: &DataStats,
        (places, order): (Range<usize>, &[u32]),
        parallel: bool,
    ) -> Vec<u32> {
        let scale = |&class: &u32| {
            let rows = stats.classes[class as usize].rows.max(1);
            // Adding 2 makes every closeness positive, so that its bits can be compared.
            let bonus = 2.0 + CLOSENESS_BY_SIZE * ln(rows as f64) as f32;
            Scale { unit: self.units[class as usize], bonus }
        };
        let means = OrderedMeans::new(self.rows_of(order), order.iter().map(scale).collect());
        assert!(places.start.is_multiple_of(LANES), "no branch is smaller than a class block");
        let classes = stats.classes.len();
        let first = neighbours::searched_places(places.clone(), classes).start / LANES;
        let search = |(number, into): (usize, &mut [u32])| {
            let block = places.start / LANES + number;
            let Range { start, end } = neighbours::searched_blocks(block, classes);
            let found = means.nearest(block - first, start - first..end - first);
            into.iter_mut().zip(found).for_each(|(class, place)| *class = order[place as usize]);
        };
        let mut found = vec![0; places.len() * NEIGHBOURS];
        match parallel {
            true => found.par_chunks_mut(LANES * NEIGHBOURS).enumerate().for_each(search),
            false => found.chunks_mut(LANES * NEIGHBOURS).enumerate().for_each(search),
        }
        found
    }

    /// Returns the summary, as yet without neighbours.
    pub fn into_summary(self, say_most: bool) -> VectorSummary {
        let (Self { whitener, signal, .. }, sketch) = (self, MeansSketch::default());
        VectorSummary { whitener, signal, sketch, say_most, neighbours: Vec::new() }
    }
}

/// Whitening draws the very rows that it was fitted to towards their classes' means, so that even noise
/// seems to tell held-out rows apart. Returns the shrinkage that keeps this within [`MOST_LEAK`].
fn least_shrinkage(shape: Shape, column: &SampledColumn) -> f64 {
    let leverage = column.places.len() as f64 / column.distinct.max(1) as f64;
    leverage * (leverage * f64::from(shape.classes)).sqrt() / MOST_LEAK - 1.0
}

/// Estimates [`VectorSummary::signal`] by an analysis of variance, for a column of `distinct` vectors.
fn signal((stats, distinct): (&DataStats, u64), means: &[&[i8]], residuals: &[&[i8]]) -> f32 {
    // The mean of more rows than this would be mostly the error of its rounding.
    let most_rows = VectorSampling::new(stats.shape).rows_wanted.min(1024);
    let squares = |row: &[i8]| row.iter().map(|&it| i32::from(it).pow(2)).sum::<i32>() as f64;
    let (mut sums, mut rows, mut between) = (vec![0.0; means[0].len()], 0.0_f64, 0.0);
    let count_of = |rows: u64| {
        (rows as f64 * distinct as f64 / stats.shape.rows as f64).clamp(1.0, most_rows as f64)
    };
    for (mean, class) in means.iter().zip(&stats.classes) {
        let count = count_of(class.rows);
        sums.iter_mut().zip(*mean).for_each(|(sum, &it)| *sum += count * f64::from(it));
        (rows, between) = (rows + count, between + count * squares(mean));
    }
    between -= sums.iter().map(|sum| sum * sum).sum::<f64>() / rows.max(1.0);
    let within: f64 = residuals.iter().map(|row| squares(&row[..sums.len()])).sum();
    let by_chance = within / residuals.len().max(1) as f64 * (means.len() - 1) as f64;
    (1.0 - (by_chance + 1.0) / (between + 1.0)).max(0.0) as f32
}

fn mean_of_nonzero(values: &[f32]) -> f32 {
    let sum: f64 = values.iter().copied().map(f64::from).sum();
    (sum / values.iter().filter(|&&it| it > 0.0).count().max(1) as f64) as f32
}

/// All that a job needs to know of one vector column before it trains.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct VectorSummary {
    pub whitener: Whitener,
    /// The share of the variance of the classes' sampled means that chance does not explain.
    pub signal: f32,
    /// Whether the vectors say [more than the other columns](super::probes).
    pub say_most: bool,
    /// Each class's neighbours, closest first. There are none if the classes are few.
    neighbours: Vec<u32>,
    /// It is stored after the rest, since recipe 9.
    #[serde(skip)]
    pub sketch: MeansSketch,
}

impl VectorSummary {
    /// The most bytes that the summary of data of this shape takes, in memory or stored.
    pub fn most_bytes(shape: Shape) -> u64 {
        let neighbours = u64::from(most_dense_columns(shape)) * NEIGHBOURS as u64;
        Whitener::memory_bytes(most_dense_features(shape))
            + MeansSketch::BYTES * u64::from(most_dense_columns(shape))
            + 4 * neighbours * u64::from(shape.classes)
    }

    /// What the summary of several columns together says of the one at these `places`.
    pub(super) fn restricted_to(&self, places: Range<usize>) -> Self {
        Self { whitener: Whitener::identity(places.len()), ..self.clone() }
    }

    /// Does nothing if this many classes are too few to have any.
    pub(super) fn make_room_for_neighbours(&mut self, classes: usize) {
        self.neighbours =
            vec![0; if neighbours::exist_among(classes) { classes * NEIGHBOURS } else { 0 }];
    }

    /// Takes the neighbours of each of these `classes` in turn.
    pub(super) fn set_neighbours(
        &mut self,
        classes: &[u32],
        found: &mut impl Iterator<Item = u32>,
    ) {
        for &class in classes {
            let Some(own) = self.neighbours.as_chunks_mut::<NEIGHBOURS>().0.get_mut(class as usize)
            else {
                return;
            };
            own.iter_mut().zip(&mut *found).for_each(|(place, other)| *place = other);
        }
    }

    pub fn has_neighbours(&self) -> bool {
        !self.neighbours.is_empty()
    }

    pub fn neighbours_of(&self, class: usize) -> &[u32] {
        &self.neighbours[class * NEIGHBOURS..][..NEIGHBOURS]
    }
}
