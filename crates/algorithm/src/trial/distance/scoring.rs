//! Scores stored rows, one at a time, with one class block of a model of the exact recipe.

use rotamax_base::Result;
use rotamax_kernel::{LANES, UNUSED_LANE, fast_exp, ln};

use crate::{ClassBlock, Column, DataStats, Row, Shape, vector_rows};

/// A row's non-zeros in the model's units, with its vectors.
#[derive(Default)]
pub(super) struct ModelRow {
    features: Vec<u32>,
    values: Vec<f32>,
}

impl ModelRow {
    #[inline(always)]
    pub fn nonzeros(&self) -> impl Iterator<Item = (usize, f32)> {
        self.features.iter().map(|&it| it as usize).zip(self.values.iter().copied())
    }
}

/// What turns a stored row into a [`ModelRow`].
pub(super) struct RowUnits {
    columns: Vec<Column>,
    vector_lengths: Vec<u32>,
    sparse_features: u32,
}

impl RowUnits {
    pub fn of(stats: &DataStats) -> Self {
        Self {
            columns: stats.columns.clone(),
            vector_lengths: stats.vectors.iter().map(|it| it.width() as u32).collect(),
            sparse_features: stats.shape.sparse_features(),
        }
    }

    /// Overwrites `to` with a `row`.
    #[inline(always)]
    pub fn read(&self, row: Row, to: &mut ModelRow) {
        let ModelRow { features, values } = to;
        row.copy_to(features, values);
        for (feature, value) in features.iter().zip(&mut *values) {
            if let Ok(place) = self.columns.binary_search_by_key(feature, |it| it.feature) {
                *value = *value / self.columns[place].factor + self.columns[place].centre;
            }
        }
        if let Some(vector) = row.vector {
            let columns = (&self.vector_lengths[..], self.sparse_features);
            vector_rows::unpack(vector, columns, features, values);
        }
    }
}

/// One class block's weights, arranged so that any feature's can be looked up.
#[derive(Default)]
pub(super) struct Weights {
    classes: Vec<u32>,
    intercepts: [f32; LANES],
    /// Each feature's weights, as multiples of its unit.
    multiples: Vec<[i16; LANES]>,
    units: Vec<f32>,
}

impl Weights {
    pub fn memory_bytes(shape: Shape) -> u64 {
        u64::from(shape.features) * size_of::<([i16; LANES], f32)>() as u64
    }

    /// Overwrites them with those of a `block`.
    pub fn read(&mut self, block: &ClassBlock) -> Result<()> {
        self.classes = block.classes().to_vec();
        self.intercepts = [UNUSED_LANE; LANES];
        let own = self.intercepts.iter_mut().zip(block.intercepts()).take(self.classes.len());
        own.for_each(|(to, it)| *to = *it);
        self.multiples.resize(block.features() as usize, [0; LANES]);
        self.units.clear();
        self.units.resize(block.features() as usize, 0.0);
        block.visit_rows(|row| {
            let feature = row.feature as usize;
            (self.multiples[feature], self.units[feature]) = (*row.multiples, row.unit);
        })
    }

    /// The weights of one feature.
    pub fn of(&self, feature: usize) -> [f64; LANES] {
        self.multiples[feature].map(|it| f64::from(it) * f64::from(self.units[feature]))
    }

    pub fn sum_of_squares(&self) -> f64 {
        let stored = (0..self.units.len()).filter(|&it| self.units[it] != 0.0);
        stored.map(|feature| self.of(feature).iter().map(|it| it * it).sum::<f64>()).sum()
    }

    #[inline(always)]
    pub fn lane_of(&self, class: u32) -> Option<usize> {
        self.classes.iter().position(|&it| it == class)
    }

    /// Each row's score for each of the block's classes.
    pub fn scores(&self, rows: &[Row], units: &RowUnits) -> Vec<[f32; LANES]> {
        let (mut all, mut read) = (vec![self.intercepts; rows.len()], ModelRow::default());
        // The processor's widest vectors are used, which changes no result.
        pulp::Arch::new().dispatch(
            #[inline(always)]
            || {
                for (&row, scores) in rows.iter().zip(&mut all) {
                    units.read(row, &mut read);
                    let mut sums = *scores;
                    for (feature, value) in read.nonzeros() {
                        let factor = self.units[feature] * value;
                        for (sum, &multiple) in sums.iter_mut().zip(&self.multiples[feature]) {
                            *sum += f32::from(multiple) * factor;
                        }
                    }
                    *scores = sums;
                }
            },
        );
        all
    }
}

/// `exp(score − level)` for each of the `scores`, of which none is over the `level`.
#[inline(always)]
pub(super) fn exponentials(scores: &[f32; LANES], level: f32) -> [f32; LANES] {
    let mut all = *scores;
    for it in &mut all {
        *it = fast_exp((*it - level).max(-60.0));
    }
    all
}

/// Adds the exponentials of some `scores` to a sum that has this logarithm, and returns the new sum's.
#[inline(always)]
pub(super) fn with_scores(log_total: f32, scores: &[f32; LANES]) -> f32 {
    let level = scores.iter().fold(log_total, |most, &it| if it > most { it } else { most });
    let before = fast_exp((log_total - level).max(-60.0));
    let sum: f32 = exponentials(scores, level).iter().sum();
    (f64::from(level) + ln(f64::from(before) + f64::from(sum))) as f32
}
