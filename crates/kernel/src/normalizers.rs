//! An example block's normalizers in the form that a tile reads.

use bytemuck::cast_slice_mut;
use rotamax_base::{Arena, ArenaArray};

use crate::{
    HeldOutSums, IndexedRows, LANES, Normalizer, prefetch,
    screen::{Keys, highest_key, screening_key},
};

/// An example block's normalizers for one epoch, with the short form of them that screening reads.
#[derive(Clone, Debug)]
pub struct Normalizers {
    values: ArenaArray<Normalizer>,
    /// Each row's [`screening_key`], padded to whole vectors.
    keys: ArenaArray<Keys>,
    /// For each of those vectors, the [`highest_key`], padded likewise.
    highest_keys: ArenaArray<Keys>,
    held_out: HeldOutSums,
    /// The number and the screening key of each held-out row.
    held_out_rows: Vec<(u16, u16)>,
}

impl Normalizers {
    /// The memory that each row takes, in bytes.
    pub const ROW_BYTES: usize = size_of::<Normalizer>() + size_of::<u16>();

    /// An arena with room for the normalizers of these example blocks. Tiles read normalizers at
    /// random, and run about a tenth faster if they are in huge pages.
    pub fn arena_for<'a, R: AsRef<IndexedRows> + 'a>(
        blocks: impl IntoIterator<Item = &'a R>,
    ) -> Arena {
        let (mut bytes, mut arrays) = (0, 0);
        for rows in blocks.into_iter().map(|block| block.as_ref().rows()) {
            let keys = rows.div_ceil(LANES) + rows.div_ceil(LANES * LANES);
            bytes += rows * size_of::<Normalizer>() + keys * size_of::<Keys>();
            arrays += 3;
        }
        Arena::new(bytes, arrays)
    }

    /// Prepares an example block's normalizers for an epoch. `values` has one for each of the
    /// block's rows.
    pub fn new(rows: &impl AsRef<IndexedRows>, values: &[Normalizer], arena: &Arena) -> Self {
        let rows = rows.as_ref().view();
        assert_eq!(rows.len(), values.len(), "normalizers of another example block");
        let (mut held_out, mut held_out_rows) = (HeldOutSums::default(), Vec::new());
        let mut keys = arena.zeroed::<Keys>(values.len().div_ceil(LANES));
        for (row, key) in cast_slice_mut(&mut keys)[..values.len()].iter_mut().enumerate() {
            let target = rows.head(row).target;
            *key = screening_key(rows.relative_sizes()[row], values[row], target.weight);
            if target.is_held_out() {
                held_out_rows.push((row as u16, *key));
                held_out.add_row(values[row], target.weight);
            }
        }
        let mut highest_keys = arena.zeroed::<Keys>(keys.len().div_ceil(LANES));
        for (highest, run) in cast_slice_mut(&mut highest_keys).iter_mut().zip(keys.iter()) {
            *highest = highest_key(run);
        }
        Self { values: arena.copy_of(values), keys, highest_keys, held_out, held_out_rows }
    }

    /// What the last epoch measured on this example block's held-out rows.
    pub fn held_out(&self) -> &HeldOutSums {
        &self.held_out
    }

    /// Prefetches what screening reads in every tile.
    #[inline(always)]
    pub(crate) fn prefetch_summary(&self) {
        prefetch(self.held_out_rows.as_ptr(), self.held_out_rows.len());
        prefetch(self.highest_keys.as_ptr(), self.highest_keys.len());
    }

    #[inline(always)]
    pub(crate) fn held_out_rows(&self) -> &[(u16, u16)] {
        &self.held_out_rows
    }

    /// The normalizer of each row, in order.
    #[inline(always)]
    pub fn values(&self) -> &[Normalizer] {
        &self.values
    }

    #[inline(always)]
    pub(crate) fn keys(&self) -> &[Keys] {
        &self.keys
    }

    #[inline(always)]
    pub(crate) fn highest_keys(&self) -> &[Keys] {
        &self.highest_keys
    }
}
