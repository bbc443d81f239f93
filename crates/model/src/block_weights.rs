//! One class block's weights as a plain list, for code that must not know how blocks are stored.

use std::{fs::File, os::unix::fs::FileExt, path::Path};

use rotamax_algorithm::{ClassBlock, GapRule};
use rotamax_base::{Buffer, Error, Result};

use crate::Weights;

/// One weight that is not zero.
#[derive(Clone, Copy, Debug, PartialEq)]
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
    /// The weights that are not zero. A block's are in rising order of their features, and then of their lanes.
    pub weights: Vec<Weight>,
    /// The model's odds compression. See [`rotamax_algorithm::Calibration`].
    pub odds_compression: f32,
    /// The model's rules for rows that lack a part.
    pub gaps: Vec<GapRule>,
}

impl BlockWeights {
    /// Lists the weights of a block, after the `weights` of earlier ones. It fails if the block is damaged.
    pub fn of(block: &impl Weights, mut weights: Vec<Weight>) -> Result<Self> {
        block.each_row(|row| {
            let weight = |(lane, value)| Weight { feature: row.feature, lane: lane as u32, value };
            weights.extend(row.nonzeros().map(weight));
        })?;
        Ok(Self {
            classes: block.classes().into(),
            intercepts: block.intercepts().into(),
            weights,
            odds_compression: block.calibration().odds_compression,
            gaps: block.gaps().into(),
        })
    }
}

/// A model's class blocks, which any thread can read in any order.
pub struct Blocks<'a> {
    /// How many there are.
    pub count: u32,
    /// Returns the block with this number, as [`BlockWeights::of`] does.
    pub read: Box<dyn Fn(u32, Vec<Weight>) -> Result<BlockWeights> + Sync + 'a>,
}

impl<'a> Blocks<'a> {
    /// Gives access to `count` blocks through `read`.
    pub fn new(
        count: usize,
        read: impl Fn(u32, Vec<Weight>) -> Result<BlockWeights> + Sync + 'a,
    ) -> Self {
        Self { count: count as u32, read: Box::new(read) }
    }
}

/// A temporary file of class blocks, in their stored form.
pub struct BlockSpool {
    file: File,
    /// Where each block starts, and where the last one ends.
    starts: Vec<u64>,
}

impl BlockSpool {
    /// Makes an empty file without a name in this folder.
    pub fn new(folder: &Path) -> Result<Self> {
        Ok(Self { file: tempfile::tempfile_in(folder)?, starts: vec![0] })
    }

    /// Adds the next block.
    pub fn push(&mut self, block: &ClassBlock) -> Result<()> {
        let start = self.starts[self.starts.len() - 1];
        self.starts.push(start + block.as_bytes().len() as u64);
        let written = self.file.write_all_at(block.as_bytes(), start);
        written.map_err(|error| Error::from(error).at("a temporary file"))
    }

    /// Gives access to the blocks that have been added.
    pub fn finish(self) -> Blocks<'static> {
        Blocks::new(self.starts.len() - 1, move |block, room| {
            let [start, end] = [block, block + 1].map(|it| self.starts[it as usize]);
            let mut bytes = Buffer::zeroed((end - start) as usize);
            self.file.read_exact_at(&mut bytes, start)?;
            BlockWeights::of(&ClassBlock::from_buffer(bytes)?, room)
        })
    }
}
