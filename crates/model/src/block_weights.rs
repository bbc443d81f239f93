//! One class block's weights as a plain list, for code that must not know how blocks are stored.

use crate::{Shard, Weights};

/// One weight that is not zero.
#[derive(Clone, Copy, Debug, PartialEq, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
pub struct Weight {
    /// The feature's number in the catalogue.
    pub feature: u32,
    /// The class's position in its block's list of classes.
    pub lane: u32,
    /// What one unit of the feature adds to the class's score.
    pub value: f32,
}

/// The classes of one block, with the intercepts and weights that give their scores.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct BlockWeights {
    /// The number of each class in the catalogue.
    pub classes: Vec<u32>,
    /// One for each class.
    pub intercepts: Vec<f32>,
    /// A feature's weights are adjacent, and in the order of their lanes.
    pub weights: Vec<Weight>,
}

impl BlockWeights {
    /// Lists the weights of a block that has this many features.
    pub fn of(block: &impl Weights, features: u32) -> Self {
        let row_of = block.rows_by_feature();
        Self::of_rows(block, (0..features).filter_map(|feature| Some((feature, row_of(feature)?))))
    }

    pub(crate) fn of_shard(shard: &Shard) -> Self {
        Self::of_rows(shard, shard.rows())
    }

    fn of_rows<'a>(block: &impl Weights, rows: impl Iterator<Item = (u32, &'a [f32])>) -> Self {
        let classes: Vec<u32> = block.classes().collect();
        let mut weights = Vec::new();
        for (feature, row) in rows {
            let row = (0..).zip(&row[..classes.len()]).filter(|&(_, &value)| value != 0.0);
            weights.extend(row.map(|(lane, &value)| Weight { feature, lane, value }));
        }
        Self { intercepts: block.intercepts()[..classes.len()].to_vec(), classes, weights }
    }
}
