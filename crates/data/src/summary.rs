//! What some rows contribute to the catalogue. It adds only integers, so merging is order-free.

use std::{cmp::Ordering, collections::BTreeMap};

use rotamax_base::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::{
    features::{ClassSample, NumberSamples},
    labels::Labels,
    names::Names,
    sample::Sample,
    warnings::{Irregularities, Suspect},
};

/// Sample weights are added in units of 2^-48.
const WEIGHT_ONE: f64 = (1_u64 << 48) as f64;
/// Squared norms are counted in buckets: their f32 bits, rounded to 7 bits of mantissa.
const NORM_BITS_DROPPED: u32 = 16;

/// Stands for a label in tables that every row looks into, which saves following a pointer.
pub(crate) type LabelKey = [u64; 2];

pub(crate) fn label_key(label: &[u8]) -> LabelKey {
    let hash = xxhash_rust::xxh3::xxh3_128(label);
    [hash as u64, (hash >> 64) as u64]
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LabelTotal {
    pub rows: u64,
    weight: u128,
}

impl LabelTotal {
    pub fn of_row(weight: f32) -> Self {
        Self { rows: 1, weight: (f64::from(weight) * WEIGHT_ONE) as u128 }
    }

    pub fn weight(&self) -> f64 {
        self.weight as f64 / WEIGHT_ONE
    }

    pub fn add(&mut self, other: Self) {
        self.rows = self.rows.saturating_add(other.rows);
        self.weight = self.weight.saturating_add(other.weight);
    }
}

/// The default is the summary of no rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub(crate) numeric_rows: u64,
    pub(crate) text_rows: u64,
    pub(crate) labels: Labels,
    /// Each key, ascending, with the number of rows that have it.
    pub(crate) features: Vec<(u64, u64)>,
    /// One for each of `features` if all the rows are text, and otherwise none.
    pub(crate) names: Names,
    pub(crate) norms: BTreeMap<u32, u64>,
    /// Of the numeric rows that are neither empty nor of unit length.
    pub(crate) sample: Sample,
    pub(crate) numbers: NumberSamples,
    /// Of the rows that have several groups of features.
    pub(crate) by_class: ClassSample,
    /// The name of each index, if the rows came from a matrix whose columns have names.
    pub(crate) index_names: Names,
    /// By label, for labels that only one row has.
    pub(crate) suspects: BTreeMap<String, Suspect>,
    pub(crate) irregular: Irregularities,
}

impl Summary {
    pub fn rows(&self) -> u64 {
        self.numeric_rows.saturating_add(self.text_rows)
    }

    /// Associative and commutative.
    pub fn merge(&mut self, other: Self) {
        if other == Self::default() {
            return;
        }
        if *self == Self::default() {
            return *self = other;
        }
        let named = self.numeric_rows == 0 && other.numeric_rows == 0;
        (self.features, self.names) = merge_features(self, &other, named);
        self.numeric_rows = self.numeric_rows.saturating_add(other.numeric_rows);
        self.text_rows = self.text_rows.saturating_add(other.text_rows);
        self.labels.merge(&other.labels);
        for (bucket, rows) in other.norms {
            let total = self.norms.entry(bucket).or_default();
            *total = total.saturating_add(rows);
        }
        self.sample.merge(other.sample);
        self.numbers.merge(other.numbers);
        self.by_class.merge(other.by_class);
        if other.index_names > self.index_names {
            self.index_names = other.index_names;
        }
        self.irregular.merge(other.irregular);
        self.suspects.extend(other.suspects);
        self.clear_suspects();
    }

    /// Forgets the suspect rows whose label has turned out to have other rows.
    pub(crate) fn clear_suspects(&mut self) {
        self.suspects.retain(|label, _| self.labels.get(label).is_some_and(|it| it.rows == 1));
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a summary can be serialized")
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        let sound = |summary: &Self| {
            let names = if summary.numeric_rows == 0 { summary.features.len() } else { 0 };
            summary.labels.is_sound()
                && summary.names.len() == names
                && summary.features.is_sorted_by(|a, b| a.0 < b.0)
        };
        let summary = postcard::from_bytes(bytes).ok().filter(sound);
        summary.ok_or_else(|| Error::damaged("the summary of the rows is damaged"))
    }

    /// About how much memory it takes. A merge briefly needs as much again as both sides.
    pub fn memory_bytes(&self) -> usize {
        let labels = self.labels.memory_bytes();
        let tables = labels + self.features.len() * 16 + self.norms.len() * 24;
        let names = self.names.memory_bytes() + self.index_names.memory_bytes();
        let suspects: usize = self.suspects.values().map(Suspect::memory_bytes).sum();
        tables
            + names
            + suspects
            + self.irregular.memory_bytes()
            + self.sample.memory_bytes()
            + self.numbers.memory_bytes()
            + self.by_class.memory_bytes()
    }

    /// About how much memory making the catalogue from it takes, with the summary itself.
    pub fn catalogue_building_bytes(&self) -> u64 {
        (4 * self.memory_bytes() + 192 * self.labels.len()) as u64
    }

    /// The median squared norm of the rows that are not empty, to within 0.4%.
    pub(crate) fn typical_norm(&self) -> f32 {
        let half = self.norms.values().map(|&rows| u128::from(rows)).sum::<u128>().div_ceil(2);
        let mut seen = 0;
        let median = self.norms.iter().find(|&(_, &rows)| {
            seen += u128::from(rows);
            seen >= half
        });
        median.map_or(1.0, |(&bucket, _)| f32::from_bits(bucket << NORM_BITS_DROPPED))
    }
}

fn merge_features(a: &Summary, b: &Summary, named: bool) -> (Vec<(u64, u64)>, Names) {
    let mut features = Vec::with_capacity(a.features.len().max(b.features.len()));
    let mut names = Names::default();
    let (mut i, mut j) = (0, 0);
    loop {
        let (order, feature) = match (a.features.get(i), b.features.get(j)) {
            (None, None) => return (features, names),
            (Some(x), Some(y)) if x.0 == y.0 => (Ordering::Equal, (x.0, x.1.saturating_add(y.1))),
            (Some(x), Some(y)) if x.0 > y.0 => (Ordering::Greater, *y),
            (Some(x), _) => (Ordering::Less, *x),
            (None, Some(y)) => (Ordering::Greater, *y),
        };
        features.push(feature);
        if named {
            names.push(if order.is_le() { a.names.get(i) } else { b.names.get(j) });
        }
        i += usize::from(order.is_le());
        j += usize::from(order.is_ge());
    }
}

/// Such a row has been prepared already, and says nothing about columns that have not.
pub(crate) fn is_unit_length(bucket: u32) -> bool {
    (0.98..=1.02).contains(&f32::from_bits(bucket << NORM_BITS_DROPPED))
}

pub(crate) fn norm_bucket(values: &[f32]) -> u32 {
    let squared: f64 = values.iter().map(|&value| f64::from(value) * f64::from(value)).sum();
    let bits = (squared.clamp(1e-37, 1e38) as f32).to_bits();
    (bits + (1 << (NORM_BITS_DROPPED - 1))) >> NORM_BITS_DROPPED
}
