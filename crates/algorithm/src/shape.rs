//! What the schedule knows about a data set, and how its rows are dealt into example blocks.

use rotamax_base::Digest;
use rotamax_kernel::mix;
use serde::{Deserialize, Serialize};

use crate::{
    Column,
    example_block::{HEADER_BYTES, ROW_BYTES, feature_bytes},
};

const TARGET_BLOCK_BYTES: u64 = 3 << 20;
/// No stored data set has more. It may be raised, but lowering it would refuse stored data.
pub const MAX_EXAMPLE_BLOCKS: u64 = 4096;

/// Small data is still cut this finely, so that it can be spread over many nodes.
const SMALL_DATA_BLOCKS: u64 = 96;
const MIN_BLOCK_ROWS: u64 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    pub rows: u64,
    pub nonzeros: u64,
    pub features: u32,
    pub classes: u32,
    pub example_blocks: u32,
}

impl Shape {
    pub fn new(rows: u64, nonzeros: u64, features: u32, classes: u32) -> Self {
        let example_blocks = example_block_count(rows, nonzeros);
        Self { rows, nonzeros, features, classes, example_blocks }
    }

    /// The size of all example blocks together. It is less where rows have equal values.
    pub fn data_bytes(&self) -> u64 {
        let nonzero_bytes = (feature_bytes(self.features) + size_of::<f32>()) as u64;
        (u64::from(self.example_blocks) * HEADER_BYTES as u64)
            .saturating_add(self.rows.saturating_mul(ROW_BYTES as u64))
            .saturating_add(self.nonzeros.saturating_mul(nonzero_bytes))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClassStats {
    /// A hash of the label, by which the configuration can name the class.
    pub label_key: u64,
    pub rows: u64,
    /// The sum of those rows' sample weights.
    pub weight: f64,
}

impl ClassStats {
    pub fn new(label: &str, rows: u64, weight: f64) -> Self {
        Self { label_key: label_key(label), rows, weight }
    }
}

pub(crate) fn label_key(label: &str) -> u64 {
    bytemuck::pod_read_unaligned(&Digest::of(label.as_bytes()).0[..8])
}

/// All that training needs to know beyond the example blocks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DataStats {
    pub shape: Shape,
    /// `q`: the median `‖x‖²` of the rows that are not empty, with `columns` rescaled.
    pub typical_norm: f64,
    /// In class order.
    pub classes: Vec<ClassStats>,
    /// Those that the example blocks hold in other units, in feature order. Usually there are none.
    pub columns: Vec<Column>,
}

pub fn example_block_count(rows: u64, nonzeros: u64) -> u32 {
    let bytes = rows.saturating_mul(ROW_BYTES as u64).saturating_add(nonzeros.saturating_mul(8));
    let at_least = (rows / MIN_BLOCK_ROWS).clamp(1, SMALL_DATA_BLOCKS);
    bytes.div_ceil(TARGET_BLOCK_BYTES).clamp(at_least, MAX_EXAMPLE_BLOCKS) as u32
}

/// A row's place in the shuffle; no two rows share one. It does not depend on the job's seed, so
/// one stored data set serves every job.
pub fn shuffle_key(row_number: u64) -> u64 {
    mix(row_number)
}

/// Never falls as the key rises, so rows sorted by key are also grouped by example block.
pub fn example_block_of(key: u64, example_blocks: u32) -> u32 {
    ((u128::from(key) * u128::from(example_blocks)) >> 64) as u32
}
