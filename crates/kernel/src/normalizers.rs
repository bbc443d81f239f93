//! An example block's normalizers in the form that a tile reads.

use bytemuck::{Pod, Zeroable, cast_slice, cast_slice_mut};
use rotamax_base::{Arena, ArenaArray};

use crate::{Examples, LANES, Normalizer, elementary::fast_ln};

/// A row's *level* is `hint − ln Z + LEVEL_ORIGIN` in fixed point, where this stands for 1.
pub(crate) const LEVEL_STEPS: f32 = 4.0;
pub(crate) const LEVEL_ORIGIN: f32 = 48.0;

/// An example block's normalizers for one epoch, with the short form of them that screening reads.
#[derive(Clone, Debug)]
pub struct Normalizers {
    pub(crate) values: ArenaArray<Normalizer>,
    /// How many rows there are. See [`Examples::rows`] for the values after theirs.
    pub(crate) rows: usize,
    /// Each row's [`screening_key`], padded to whole vectors.
    pub(crate) keys: ArenaArray<Keys>,
    /// For each of those vectors, the [`highest_key`], padded likewise.
    pub(crate) highest_keys: ArenaArray<Keys>,
    /// The [`highest_key`] of all rows.
    pub(crate) highest_key: u16,
}

impl Normalizers {
    /// The memory that each row takes, in bytes.
    pub const ROW_BYTES: usize = size_of::<Normalizer>() + size_of::<u16>();

    /// An arena with room for the normalizers of example blocks with these numbers of rows. Tiles read normalizers at
    /// random, and run about a tenth faster if they are in huge pages.
    pub fn arena_for(blocks: impl IntoIterator<Item = usize>) -> Arena {
        let (mut bytes, mut arrays) = (0, 0);
        for rows in blocks {
            let keys = rows.div_ceil(LANES) + rows.div_ceil(LANES * LANES);
            bytes += rows * size_of::<Normalizer>() + keys * size_of::<Keys>();
            arrays += 3;
        }
        Arena::new(bytes, arrays)
    }

    /// Prepares an example block's normalizers for an epoch. `values` has one for each of the
    /// block's rows.
    pub fn new(rows: &Examples, values: &[Normalizer], arena: &Arena) -> Self {
        assert_eq!(rows.rows(), values.len(), "normalizers of another example block");
        let rows = rows.view();
        let mut keys = arena.zeroed::<Keys>(rows.len().div_ceil(LANES));
        for (row, key) in cast_slice_mut(&mut keys)[..rows.len()].iter_mut().enumerate() {
            let target = rows.head(row).target;
            *key = screening_key(rows.relative_sizes[row], values[row], target.weight);
        }
        let mut highest_keys = arena.zeroed::<Keys>(keys.len().div_ceil(LANES));
        for (highest, run) in cast_slice_mut(&mut highest_keys).iter_mut().zip(keys.iter()) {
            *highest = highest_key(&run.0);
        }
        let highest_key = highest_key(cast_slice(&highest_keys));
        Self { values: arena.copy_of(values), rows: rows.len(), keys, highest_keys, highest_key }
    }

    /// The normalizer of each row, in order.
    #[inline(always)]
    pub fn values(&self) -> &[Normalizer] {
        &self.values
    }
}

/// Packs all that screening reads of a row into two bytes. The high byte is the row's relative
/// size, and the low byte is its level if its hint is zero. A row with a large weight is treated as
/// if its mass were that much larger.
fn screening_key(relative_size: u8, normalizer: Normalizer, weight: f32) -> u16 {
    let log_weight = if weight > 1.0 { fast_ln(weight) } else { 0.0 };
    let level = (LEVEL_ORIGIN - normalizer.log_total() + log_weight) * LEVEL_STEPS;
    u16::from_be_bytes([relative_size, level as u8])
}

/// The [`screening_key`]s of 32 consecutive rows, or the [`highest_key`]s of 32 such groups, in one
/// cache line.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C, align(64))]
pub(crate) struct Keys(pub [u16; LANES]);

/// A key that gives at least as high a level as any of `keys`, whatever the hint.
fn highest_key(keys: &[u16]) -> u16 {
    let highest = |bits: u16| keys.iter().fold(0, |highest, key| highest.max(key & bits));
    highest(0xff00) | highest(0xff)
}
