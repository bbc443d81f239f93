//! How class blocks are grouped into score tables, and how much memory those take.

use std::ops::Range;

use rotamax_kernel::LANES;

use super::{
    entries::{NARROW_BYTES, NARROW_LANES, SINGLE_BYTES, WIDE_BYTES},
    feature_set::FeatureSet,
};

/// The scores of this many blocks stay in the processor's fastest cache.
pub const MAX_TABLE_BLOCKS: usize = 256;

/// Larger blocks gain little from sharing a table, and take long to sort into one.
const MAX_LIST_BYTES: u64 = 512 << 20;

/// While a table is being built, each entry also has its feature's number and some padding.
const UNSORTED_BYTES: u64 = 6;

/// Upper bounds on the size of a class block in a score table, or on that of several.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TableSize {
    /// How many runs of [`LANES`] columns the classes take.
    pub(super) blocks: u64,
    pub(super) entries: u64,
    pub(super) list_bytes: u64,
}

impl TableSize {
    /// Returns the size of a block in which `rows` features have `nonzeros` weights in all.
    pub fn of_block(classes: u64, rows: u64, nonzeros: u64) -> Self {
        let row_bytes = match classes as usize {
            ..=1 => SINGLE_BYTES,
            2..=NARROW_LANES => NARROW_BYTES,
            _ => WIDE_BYTES,
        };
        // A wide entry has at least four weights. A row that becomes several single entries is
        // counted as one entry, and takes less than the bytes that are counted for it.
        let list_bytes = (rows * row_bytes as u64).min(nonzeros * WIDE_BYTES.div_ceil(4) as u64);
        Self { blocks: classes.div_ceil(LANES as u64), entries: rows, list_bytes }
    }

    /// Cuts a list of blocks into runs that each make a fast table. A run of several blocks must
    /// also pass `fits`.
    pub fn group(
        blocks: impl IntoIterator<Item = Self>,
        fits: impl Fn(Self) -> bool,
    ) -> Vec<(Range<usize>, Self)> {
        let mut groups: Vec<(Range<usize>, Self)> = Vec::new();
        for (index, block) in blocks.into_iter().enumerate() {
            if let Some((run, size)) = groups.last_mut()
                && let joined = size.plus(block)
                && joined.is_fast()
                && fits(joined)
            {
                (run.end, *size) = (index + 1, joined);
            } else {
                groups.push((index..index + 1, block));
            }
        }
        groups
    }

    /// Returns the most memory that a table of this size takes, in a model with this many features.
    pub fn table_bytes(self, features: u32) -> u64 {
        let index_bytes =
            4 * self.entries.min(features.into()) + FeatureSet::memory_bytes(features);
        self.list_bytes + index_bytes + 32 * LANES as u64 * self.blocks + 4096
    }

    /// Returns the further memory that building the table takes, not counting the blocks
    /// themselves.
    pub fn building_bytes(self) -> u64 {
        self.list_bytes + UNSORTED_BYTES * self.entries
    }

    /// Whether several blocks of this total size are better in one table than in two.
    pub(crate) fn is_fast(self) -> bool {
        self.blocks <= MAX_TABLE_BLOCKS as u64 && self.list_bytes <= MAX_LIST_BYTES
    }

    pub(crate) fn plus(self, other: Self) -> Self {
        Self {
            blocks: self.blocks + other.blocks,
            entries: self.entries + other.entries,
            list_bytes: self.list_bytes + other.list_bytes,
        }
    }
}
