//! How a job is cut into class blocks and laps. Planning needs no more than this.

use std::ops::Range;

use rotamax_kernel::mix;
use serde::{Deserialize, Serialize};

use crate::{Config, Shape, packed::Regions};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    pub shape: Shape,
    /// Classes in each class block. The last one may have fewer.
    pub block_width: u32,
    pub class_blocks: u32,
    /// The capacity that a buffer needs to hold any class block, packed or not.
    pub block_buffer_bytes: u64,
    first_lap_start: u32,
}

impl Layout {
    pub fn new(config: &Config, shape: Shape) -> Self {
        let block_width = config.block_width.unwrap_or_else(|| default_width(shape)).max(1);
        Self {
            shape,
            block_width,
            class_blocks: shape.classes.div_ceil(block_width),
            block_buffer_bytes: Regions::new(shape.features, block_width).unpacked_end as u64,
            first_lap_start: (mix(config.seed) % u64::from(shape.example_blocks.max(1))) as u32,
        }
    }

    pub fn classes_of(&self, class_block: u32) -> Range<u32> {
        let first = class_block * self.block_width;
        first..self.shape.classes.min(first.saturating_add(self.block_width))
    }

    /// The example block at which a class block starts its lap, in every epoch.
    ///
    /// Steps of the golden ratio spread any run of class blocks evenly round the data.
    pub fn lap_start(&self, class_block: u32) -> u32 {
        let count = u64::from(self.shape.example_blocks);
        let offset = (u64::from(class_block.wrapping_mul(0x9e37_79b9)) * count) >> 32;
        ((u64::from(self.first_lap_start) + offset) % count) as u32
    }

    /// The example blocks in the order in which a class block meets them.
    pub fn lap(&self, class_block: u32) -> impl Iterator<Item = u32> + use<> {
        let start = self.lap_start(class_block);
        (start..self.shape.example_blocks).chain(0..start)
    }

    /// How many tiles of its lap a class block has run when it comes to this example block.
    pub fn lap_position(&self, class_block: u32, example_block: u32) -> u32 {
        let count = self.shape.example_blocks;
        (example_block + count - self.lap_start(class_block)) % count
    }
}

/// 32 is fastest. Narrower blocks give more cores a lap to run, and fit in smaller nodes.
fn default_width(shape: Shape) -> u32 {
    let blocks_are_small = shape.features <= 1 << 17;
    match shape.classes {
        0..=256 => 8,
        4096.. => 32,
        2048.. if blocks_are_small => 32,
        _ => 16,
    }
}
