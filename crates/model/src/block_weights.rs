//! One class block's weights as a plain list, for code that must not know how blocks are stored.

use rotamax_base::Result;

use crate::Weights;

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
    /// The intercept of each class.
    pub intercepts: Vec<f32>,
    /// The weights that are not zero. A feature's weights are adjacent, and in the order of their
    /// lanes.
    pub weights: Vec<Weight>,
    /// The model's odds compression. See [`rotamax_algorithm::Calibration`].
    pub odds_compression: f32,
}

impl BlockWeights {
    /// Lists the weights of a block. It fails if the block is damaged.
    pub fn of(block: &impl Weights) -> Result<Self> {
        let mut weights = Vec::new();
        block.each_row(|row| {
            let weight = |(lane, value)| Weight { feature: row.feature, lane: lane as u32, value };
            weights.extend(row.nonzeros().map(weight));
        })?;
        Ok(Self {
            classes: block.classes().into(),
            intercepts: block.intercepts().into(),
            weights,
            odds_compression: block.calibration().odds_compression,
        })
    }
}
