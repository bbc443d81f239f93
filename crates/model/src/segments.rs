//! Counts rows by *segment*: by their value in a column that the user names, such as a brand.

use std::{cmp::Reverse, collections::BTreeMap, ops::AddAssign};

use serde::{Deserialize, Serialize};

use crate::Answer;

/// Sums are kept in whole units, so that they do not depend on the order of the rows.
pub(crate) const UNITS: f64 = 1e6;

/// A sum for each value of each column.
#[derive(Serialize, Deserialize)]
pub(crate) struct BySegment<T>(Vec<BTreeMap<String, T>>);

impl<T> Default for BySegment<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T: Default + for<'a> AddAssign<&'a T>> BySegment<T> {
    /// Adds a row that has these values.
    pub fn add(&mut self, values: &[String], row: &T) {
        self.0.resize_with(values.len().max(self.0.len()), BTreeMap::new);
        for (column, value) in self.0.iter_mut().zip(values) {
            *column.entry(value.clone()).or_default() += row;
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.0.resize_with(other.0.len().max(self.0.len()), BTreeMap::new);
        for (column, more) in self.0.iter_mut().zip(other.0) {
            more.into_iter().for_each(|(value, sum)| *column.entry(value).or_default() += &sum);
        }
    }

    /// Returns each segment's column, out of these names, its value and its sum.
    pub fn iter<'a>(
        &'a self,
        names: &'a [String],
    ) -> impl Iterator<Item = (&'a String, &'a String, &'a T)> + Clone {
        let columns = names.iter().zip(&self.0);
        columns.flat_map(|(name, values)| values.iter().map(move |(value, sum)| (name, value, sum)))
    }

    pub fn memory_bytes(&self) -> u64 {
        let values = self.0.iter().flat_map(BTreeMap::keys);
        values.map(|it| (2 * size_of::<(String, T)>() + it.len() + 16) as u64).sum()
    }
}

/// How a model does on the rows of one segment.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct SegmentMetrics {
    /// The column that the rows are divided by.
    pub column: String,
    /// The rows' value in it, which is empty if they have none.
    pub value: String,
    /// How many rows have the value.
    pub rows: u64,
    /// The share of them whose label is the best answer.
    pub top1: f64,
    /// The mean log-loss of those whose label the model has, if there are any.
    pub log_loss: Option<f64>,
}

/// One model's sums over some rows.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct SegmentSums {
    rows: u64,
    right: u64,
    known_rows: u64,
    loss: u64,
}

impl SegmentSums {
    pub fn of(answer: &Answer) -> Self {
        let loss = answer.loss();
        Self {
            rows: 1,
            right: answer.is_in_top(1).into(),
            known_rows: loss.is_some().into(),
            loss: loss.map_or(0, |it| (it * UNITS).round() as u64),
        }
    }
}

impl AddAssign<&Self> for SegmentSums {
    fn add_assign(&mut self, other: &Self) {
        self.rows += other.rows;
        self.right += other.right;
        self.known_rows += other.known_rows;
        self.loss = self.loss.saturating_add(other.loss);
    }
}

impl BySegment<SegmentSums> {
    /// Returns the segments column by column, and those with most mistakes first.
    pub fn metrics(&self, names: &[String]) -> Vec<SegmentMetrics> {
        let mut all = Vec::from_iter(self.iter(names));
        all.sort_by_key(|(name, _, it)| {
            (names.iter().position(|it| it == *name), Reverse(it.rows - it.right))
        });
        let describe = |(column, value, sums): (&String, &String, &SegmentSums)| SegmentMetrics {
            column: column.clone(),
            value: value.clone(),
            rows: sums.rows,
            top1: sums.right as f64 / sums.rows as f64,
            log_loss: (sums.known_rows > 0)
                .then(|| sums.loss as f64 / UNITS / sums.known_rows as f64),
        };
        all.into_iter().map(describe).collect()
    }
}
