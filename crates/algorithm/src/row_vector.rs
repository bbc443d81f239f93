//! The vectors of one row of an example block, in a byte a number. They are stored as:
//!
//! ```text
//! present: varint | numbers: varint | unit: f32 | steps: i8 each
//! ```

use rotamax_kernel::ROUNDER;

use crate::varint;

/// A row's largest value is this many units.
const MOST_STEPS: f32 = 127.0;

/// All the vector columns of one row, end to end, in the units of their [`crate::VectorBasis`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct RowVector<'a> {
    /// Bit `c` is set if the row has a vector in column `c`. The steps of a missing one are zero.
    pub present: u32,
    /// Each value is its step times this.
    pub unit: f32,
    /// The values, as multiples of the unit.
    pub steps: &'a [i8],
}

impl<'a> RowVector<'a> {
    /// The most vector columns that a row can have.
    pub const MOST_COLUMNS: usize = u32::BITS as usize;
    /// The most bytes that the stored form takes in addition to the steps.
    pub(crate) const HEADER_BYTES: usize = 12;

    /// Rounds finite values to bytes, which it keeps in `steps`.
    #[inline]
    pub fn round(present: u32, values: &[f32], steps: &'a mut Vec<i8>) -> Self {
        // The bits of magnitudes are in the same order as the magnitudes.
        let largest = values.iter().fold(0, |most, value| most.max(value.abs().to_bits() as i32));
        let unit = (f32::from_bits(largest as u32) / MOST_STEPS).max(1e-30);
        let per_unit = 1.0 / unit;
        steps.clear();
        // After this addition, the low bits hold the nearest integer.
        steps.extend(values.iter().map(|value| (value * per_unit + ROUNDER).to_bits() as i8));
        Self { present, unit, steps }
    }

    /// The values.
    pub fn values(self) -> impl ExactSizeIterator<Item = f32> + use<'a> {
        self.steps.iter().map(move |&step| f32::from(step) * self.unit)
    }

    #[inline]
    pub(crate) fn write(self, out: &mut Vec<u8>) {
        varint::write(out, self.present.into());
        varint::write(out, self.steps.len() as u64);
        out.extend_from_slice(&self.unit.to_le_bytes());
        out.extend_from_slice(bytemuck::cast_slice(self.steps));
    }

    /// Takes a vector off the front of `body`, or returns `None` if no sound one starts there.
    #[inline(always)]
    pub(crate) fn take(body: &mut &'a [u8]) -> Option<Self> {
        let present = u32::try_from(varint::take(body)?).ok()?;
        let numbers = usize::try_from(varint::take(body)?).ok()?;
        let unit: f32 = bytemuck::pod_read_unaligned(body.split_off(..size_of::<f32>())?);
        let steps = bytemuck::cast_slice(body.split_off(..numbers)?);
        (0.0..=1e30).contains(&unit).then_some(Self { present, unit, steps })
    }
}
