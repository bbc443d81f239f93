//! Blocks, tiles and laps: everything that decides a model's bits. It knows no cluster.
//!
//! The data is cut into example blocks and the classes into class blocks. A tile is one of each.
//! In every epoch each class block makes one lap, meeting every example block once in a fixed
//! order. Laps do not depend on each other, so who runs them, and when, cannot reach the result.

mod class_block;
mod columns;
mod config;
mod example_block;
mod group;
mod layout;
mod order;
mod packed;
mod recipe;
mod row_coding;
mod shape;

pub use class_block::{ClassBlock, fingerprint};
pub use columns::Column;
pub use config::{ClassWeight, Config, RECIPE};
pub use example_block::{ExampleBlock, ExampleBlockBuilder, Row};
pub use group::GROUP_FEATURES;
pub use layout::Layout;
pub use order::{ClassOrder, Sampler};
pub use packed::{PackedGroup, PackedHeader};
pub use recipe::{LossSum, Schedule};
pub use rotamax_kernel::{Kernel, Normalizer, Tally};
pub use row_coding::{RowCoding, RowKey};
pub use shape::{
    ClassStats, DataStats, MAX_EXAMPLE_BLOCKS, Shape, example_block_count, example_block_of,
    shuffle_key,
};

#[cfg(target_endian = "big")]
compile_error!("blocks are stored as they lie in memory, which must be little-endian");
