//! What scoring and warm starts need of a class block, however it is stored.

use rotamax_algorithm::{BlockStream, Calibration, ClassBlock, FeatureWeights, GapRule, LANES};
use rotamax_base::Result;
use rotamax_kernel::nonzero_lanes;

/// The most classes in a block. Only models of format 1 have more than [`LANES`].
pub(crate) const MAX_WIDTH: usize = 64;

/// One finished class block. A class's *lane* is its place in [`Self::classes`].
pub trait Weights {
    /// Returns the numbers of the block's classes in the catalogue.
    fn classes(&self) -> &[u32];
    /// Returns the intercept of each class.
    fn intercepts(&self) -> &[f32];
    /// Returns the model's number of features. Every row's feature is below it.
    fn features(&self) -> u32;
    /// Returns the first feature of the model's vector columns. No feature reaches it if the model
    /// has none, or stores them as it does other features.
    fn first_vector_feature(&self) -> u32 {
        u32::MAX
    }
    /// Returns the model's calibration, whose temperature is already part of the weights and
    /// intercepts.
    fn calibration(&self) -> Calibration;
    /// Returns the block's [`ClassBlock::vector_weights`].
    fn vector_weights(&self) -> Vec<f32> {
        Vec::new()
    }
    /// Returns the block's [`ClassBlock::gaps`].
    fn gaps(&self) -> &[GapRule] {
        &[]
    }
    /// Calls `visit` for each feature that has weights here, in rising order.
    fn each_row(&self, visit: impl FnMut(Row)) -> Result<()>;
    /// Shows `visit` the weights of the `wanted` features as integers, [`LANES`] at a time, with the
    /// lane of the first. A weight that is shown more than once is the sum of those parts.
    fn each_stored_row(
        &self,
        wanted: impl FnMut(u32) -> bool,
        visit: impl FnMut(usize, FeatureWeights),
    ) -> Result<()>;
}

/// One feature's weights in one class block.
#[derive(Clone, Copy, Debug)]
pub struct Row<'a> {
    /// The feature's number.
    pub feature: u32,
    /// The weight of each class of the block.
    pub weights: &'a [f32],
    /// A bit for each lane. The weight is zero wherever the bit is clear.
    pub lanes: u64,
}

impl Row<'_> {
    /// Returns the lane and the value of each weight that is not zero.
    #[inline]
    pub fn nonzeros(&self) -> impl Iterator<Item = (usize, f32)> {
        let mut lanes = self.lanes;
        std::iter::from_fn(move || {
            let lane = (lanes != 0).then(|| lanes.trailing_zeros() as usize)?;
            lanes &= lanes - 1;
            Some((lane, self.weights[lane]))
        })
    }
}

impl Weights for ClassBlock {
    fn classes(&self) -> &[u32] {
        self.classes()
    }

    fn intercepts(&self) -> &[f32] {
        self.intercepts()
    }

    fn features(&self) -> u32 {
        self.features()
    }

    fn first_vector_feature(&self) -> u32 {
        self.vector_rows().next().map_or(u32::MAX, |row| row.feature)
    }

    fn calibration(&self) -> Calibration {
        self.calibration()
    }

    fn vector_weights(&self) -> Vec<f32> {
        self.vector_weights()
    }

    fn gaps(&self) -> &[GapRule] {
        self.gaps()
    }

    #[inline]
    fn each_row(&self, mut visit: impl FnMut(Row)) -> Result<()> {
        let classes = self.classes().len();
        self.visit_rows(|row| with_row(row, classes, &mut visit))
    }

    #[inline(always)]
    fn each_stored_row(
        &self,
        wanted: impl FnMut(u32) -> bool,
        mut visit: impl FnMut(usize, FeatureWeights),
    ) -> Result<()> {
        let stream = BlockStream::open(self.as_bytes().len() as u64, |offset, into: &mut [u8]| {
            into.copy_from_slice(&self.as_bytes()[offset as usize..][..into.len()]);
            Ok(())
        });
        stream?.visit_rows(wanted, |row| visit(0, row)).map(drop)
    }
}

/// Shows `visit` the `f32` weights of a stored row in a block of this many classes.
#[inline(always)]
pub(super) fn with_row(row: FeatureWeights, classes: usize, visit: impl FnOnce(Row)) {
    let mut weights = [0.0; LANES];
    for (weight, &multiple) in weights.iter_mut().zip(row.multiples) {
        *weight = f32::from(multiple) * row.unit;
    }
    let lanes = nonzero_lanes(row.multiples).into();
    visit(Row { feature: row.feature, weights: &weights[..classes], lanes });
}

/// For each lane, the sum of the squares of its weights.
pub(super) struct Squares([f64; MAX_WIDTH]);

impl Default for Squares {
    fn default() -> Self {
        Self([0.0; MAX_WIDTH])
    }
}

impl Squares {
    #[inline(always)]
    pub fn add(&mut self, row: Row) {
        for (lane, weight) in row.nonzeros() {
            self.0[lane] += f64::from(weight) * f64::from(weight);
        }
    }

    pub fn total(&self) -> f64 {
        self.0.iter().sum()
    }
}

/// Totals over the weights of one class block.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct BlockSummary {
    /// How many features have weights.
    pub rows: u32,
    /// How many weights are not zero.
    pub nonzeros: u64,
    /// The block's share of `‖W‖²`. A model's is the sum of its blocks', in their order.
    pub squared_norm: f64,
}

impl BlockSummary {
    /// Reads every row of the block, and so finds any that is damaged.
    pub fn of(block: &impl Weights) -> Result<Self> {
        let (mut rows, mut nonzeros, mut squares) = (0, 0, Squares::default());
        block.each_row(|row| {
            rows += 1;
            nonzeros += u64::from(row.lanes.count_ones());
            squares.add(row);
        })?;
        Ok(Self { rows, nonzeros, squared_norm: squares.total() })
    }
}
