//! How a row's non-zeros are held in memory.

use bytemuck::cast_slice;
use serde::{Deserialize, Serialize};

use super::head::RowHead;
use crate::prefetch;

/// In training, a value is a signed integer of at most this many bits, times a unit that each row
/// has. Data with millions of features gets fewer bits: see [`NonzeroFormat::choose`].
pub(crate) const VALUE_BITS: u32 = 12;

/// How a non-zero is held in memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NonzeroFormat {
    /// One 32-bit word: the feature number in the low bits, and the value above it.
    Packed {
        /// How many bits the feature number takes.
        feature_bits: u32,
    },
    /// A row has all its feature numbers, in 32 bits each, and then all its values, in 16.
    Wide,
}

impl NonzeroFormat {
    /// The packed format if it leaves `least_value_bits` for the value, and otherwise the wide one.
    pub fn choose(features: u32, least_value_bits: u32) -> Self {
        let feature_bits = (32 - features.saturating_sub(1).leading_zeros()).max(8);
        if feature_bits + least_value_bits <= 32 {
            Self::Packed { feature_bits }
        } else {
            Self::Wide
        }
    }

    pub(super) fn value_bits(self) -> u32 {
        match self {
            Self::Packed { feature_bits } => VALUE_BITS.min(32 - feature_bits),
            Self::Wide => VALUE_BITS,
        }
    }

    /// The most 32-bit words that `rows` rows can take, if they have `nonzeros` non-zeros in total.
    pub(super) fn words(self, rows: u64, nonzeros: u64) -> u64 {
        if self == Self::Wide { nonzeros + (nonzeros + rows) / 2 } else { nonzeros }
    }
}

/// Non-zeros are unpacked this many at a time.
pub(crate) const UNPACKED_AT_ONCE: usize = 16;

/// This many zeros follow a block's last non-zero, so that any row can be read in whole chunks.
pub(super) const PADDING_WORDS: usize = UNPACKED_AT_ONCE - 1;

/// One row's non-zeros.
#[derive(Clone, Copy)]
pub(crate) struct Nonzeros<'a> {
    pub format: NonzeroFormat,
    pub words: &'a [u32],
    /// Starts with `words`, and goes on for at least [`PADDING_WORDS`] more.
    padded: &'a [u32],
}

impl<'a> Nonzeros<'a> {
    #[inline(always)]
    pub(super) fn of_row(
        format: NonzeroFormat,
        heads: &[RowHead],
        words: &'a [u32],
        row: usize,
    ) -> Self {
        let (start, end) = (heads[row].start as usize, heads[row + 1].start as usize);
        Self { format, words: &words[start..end], padded: &words[start..] }
    }

    #[inline(always)]
    pub fn len(self) -> usize {
        if self.format == NonzeroFormat::Wide { self.words.len() * 2 / 3 } else { self.words.len() }
    }

    /// Writes the features and the values to the start of two lists. Each list needs room for
    /// [`UNPACKED_AT_ONCE`] entries beyond the row's length.
    #[inline(always)]
    pub fn unpack(self, features: &mut [u32], values: &mut [i16]) {
        for start in (0..self.len()).step_by(UNPACKED_AT_ONCE) {
            let (some_features, some_values) = self.chunk(start);
            features[start..][..UNPACKED_AT_ONCE].copy_from_slice(&some_features);
            values[start..][..UNPACKED_AT_ONCE].copy_from_slice(&some_values);
        }
    }

    /// The features and the values from `start` on, which may run on into the next row. Whole chunks
    /// compile to short vector code.
    #[inline(always)]
    pub(super) fn chunk(self, start: usize) -> ([u32; UNPACKED_AT_ONCE], [i16; UNPACKED_AT_ONCE]) {
        let words: [u32; UNPACKED_AT_ONCE] =
            *self.padded[start..].first_chunk().expect("it is padded");
        let (mut features, mut values) = (words, [0; UNPACKED_AT_ONCE]);
        if let NonzeroFormat::Packed { feature_bits } = self.format {
            for i in 0..UNPACKED_AT_ONCE {
                features[i] &= (1 << feature_bits) - 1;
                values[i] = (words[i] as i32 >> feature_bits) as i16;
            }
        } else {
            values = *self.wide_values()[start..].first_chunk().expect("it is padded");
        }
        (features, values)
    }

    #[inline(always)]
    fn wide_values(self) -> &'a [i16] {
        cast_slice(&self.padded[self.len()..])
    }

    /// Prefetches what [`Self::unpack`] reads, unless the row is very long.
    #[inline(always)]
    pub(super) fn prefetch(self) {
        const LINE_WORDS: usize = 16;
        let unpacked = self.len().clamp(1, 256).next_multiple_of(UNPACKED_AT_ONCE);
        let last = match self.format {
            NonzeroFormat::Packed { .. } => unpacked - 1,
            NonzeroFormat::Wide => (self.len().min(256) + unpacked / 2).max(unpacked) - 1,
        };
        // Most rows lie in up to three cache lines, and for them the loop's length is predictable.
        let first = self.words.as_ptr();
        for word in [0, last / 2, last] {
            prefetch(first.wrapping_add(word), 1);
        }
        if last > 2 * LINE_WORDS {
            prefetch(first.wrapping_add(LINE_WORDS), last - LINE_WORDS);
        }
    }
}
