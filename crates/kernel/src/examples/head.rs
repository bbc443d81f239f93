//! What a tile reads of a row, besides its non-zeros.

use bytemuck::{Pod, Zeroable};

use crate::LANES;

/// A row's true class, and how the row is trained.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub struct Target {
    /// The true class's block times [`LANES`], plus its lane. The bit [`Self::HELD_OUT`] is set for
    /// a held-out row.
    position: u32,
    /// The sample weight times the class's weight.
    pub weight: f32,
}

impl Target {
    const HELD_OUT: u32 = 1 << 31;

    /// Makes a row's target. `position` is the true class's block times [`LANES`], plus its lane.
    pub fn new(position: u32, weight: f32, is_held_out: bool) -> Self {
        assert!(position < Self::HELD_OUT);
        Self { position: position | if is_held_out { Self::HELD_OUT } else { 0 }, weight }
    }

    /// The true class's block.
    #[inline(always)]
    pub fn class_block(self) -> u32 {
        (self.position & !Self::HELD_OUT) / LANES as u32
    }

    /// The true class's lane in its block.
    #[inline(always)]
    pub fn lane(self) -> usize {
        self.position as usize % LANES
    }

    /// Whether the row is held out of training, to fit the [`crate::Calibration`].
    #[inline(always)]
    pub fn is_held_out(self) -> bool {
        self.position & Self::HELD_OUT != 0
    }
}

/// Everything about one row except its non-zeros.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct RowHead {
    /// Where the row's non-zeros start. They end where the next row's start.
    pub(super) start: u32,
    pub target: Target,
    pub(super) value_unit: HalfFloat,
    pub(super) squared_norm: HalfFloat,
}

impl RowHead {
    /// The row's stored values are multiples of this.
    #[inline(always)]
    pub fn value_unit(&self) -> f32 {
        self.value_unit.value()
    }

    /// `‖x‖²`, rounded up by less than 1%.
    #[inline(always)]
    pub fn squared_norm(&self) -> f32 {
        self.squared_norm.value()
    }
}

/// The upper half of an `f32` that is not negative.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub(super) struct HalfFloat(u16);

impl HalfFloat {
    pub fn at_least(value: f32) -> Self {
        Self(value.to_bits().div_ceil(1 << 16) as u16)
    }

    #[inline(always)]
    pub fn value(self) -> f32 {
        f32::from_bits(u32::from(self.0) << 16)
    }
}
