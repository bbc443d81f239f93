//! A chunk's *term list*, which says how many of its rows have each term, and how large a numbered
//! feature's values get. In each bucket, the terms are followed by entries for the rows themselves
//! (see [`crate::copies`]).

use bytemuck::{Pod, Zeroable, cast_slice};
use rotamax_base::Result;
use rotamax_features::index_name;
use rotamax_kernel::{scale_hash, unmix};
use rotamax_sources::record;
use serde::{Deserialize, Serialize};

use crate::copies::ListedRows;

/// A term list stores how many of the chunk's rows have a term in this many bits.
const ROW_COUNT_BITS: u32 = 19;
const MOST_ROWS: u64 = (1 << ROW_COUNT_BITS) - 1;

/// Stands for the group of a numbered feature, which belongs to no column of a table.
pub(crate) const NUMBERED: u16 = (1 << (32 - ROW_COUNT_BITS)) - 1;

/// A term list gives the exact length of a name that is shorter than this.
const LONG_NAME: u8 = 128;

/// Chooses the number of buckets for the terms of data whose files take `input_bytes` bytes.
///
/// A term's *bucket* follows from a hash of its key, and each shard counts a range of buckets. The
/// number of buckets changes no result, but all chunks of one data set must be made with the same
/// number.
pub fn bucket_count(input_bytes: u64) -> u32 {
    (input_bytes / (256 << 10)).clamp(8, 4096) as u32
}

/// The bucket of the term that has this [hash](ListedTerm::hash).
pub(super) fn bucket_of(hash: u64, buckets: u32) -> usize {
    scale_hash(hash, buckets.into()) as usize
}

/// The size of a value, rounded down to a power of two, as the exponent of an `f32`.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Zeroable,
)]
pub(crate) struct Magnitude(pub(super) u8);

impl Magnitude {
    pub fn of(value: f32) -> Self {
        Self((value.to_bits() >> 23) as u8)
    }

    /// The power of two.
    pub fn get(self) -> f64 {
        f32::from_bits(u32::from(self.0) << 23).into()
    }
}

/// One entry of a term list.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C, packed)]
pub(crate) struct ListedTerm {
    hash: u64,
    /// The term's group, above the number of rows that have it in the low [`ROW_COUNT_BITS`] bits.
    group_and_rows: u32,
    /// For a numbered feature, whose name follows from its key, this is the [`Magnitude`] of its
    /// largest value. For any other term it is the length of its name, if that is under
    /// [`LONG_NAME`], and otherwise [`LONG_NAME`] plus the number of bits in the length.
    size: u8,
    /// See [`rotamax_sources::TermPlace::check`]. It is zero for a numbered feature.
    check: u16,
}

impl ListedTerm {
    #[inline]
    pub(super) fn new((hash, check): (u64, u16), group: u16, rows: u32, size: u8) -> Self {
        Self { hash, group_and_rows: u32::from(group) << ROW_COUNT_BITS | rows, size, check }
    }

    /// The `size` of a term whose name has this length.
    #[inline(always)]
    pub(super) fn size_of_name(bytes: u32) -> u8 {
        match bytes < LONG_NAME.into() {
            true => bytes as u8,
            false => LONG_NAME + (u32::BITS - bytes.leading_zeros()) as u8,
        }
    }

    /// The size of a numbered feature's largest value in the chunk. It means nothing for other
    /// terms.
    pub fn largest(self) -> Magnitude {
        Magnitude(self.size)
    }

    /// The most bytes that the term's name can take on a page of the catalogue.
    pub fn page_bytes(self) -> u64 {
        match self.size.checked_sub(LONG_NAME) {
            _ if self.group() == NUMBERED => 1 + index_name(&self.key().to_le_bytes()).len() as u64,
            None => 1 + u64::from(self.size),
            Some(bits) => 5 + (1 << bits.min(32)),
        }
    }

    /// The entries of one section of a term list: first the terms, and then the rows.
    pub fn all_in(section: &[u8]) -> Result<(&[Self], &[ListedRows])> {
        let entries = bytemuck::try_cast_slice(section).map_err(|_| record::damaged())?;
        let (terms, rows) =
            entries.split_at(entries.partition_point(|it: &ListedRows| !it.is_marked()));
        Ok((cast_slice(terms), rows))
    }

    /// The key of a term of text, or the [`rotamax_kernel::mix`] of a numbered feature's. Terms that are
    /// equally common are numbered in this order. A higher hash never has a lower bucket, so the order
    /// does not depend on how the buckets are shared out.
    pub fn hash(self) -> u64 {
        self.hash
    }

    /// What tells it from another term that has the same [`Self::hash`].
    pub fn check(self) -> u16 {
        self.check
    }

    pub fn key(self) -> u64 {
        if self.group() == NUMBERED { unmix(self.hash) } else { self.hash }
    }

    /// The group of features that it belongs to, or [`NUMBERED`].
    pub fn group(self) -> u16 {
        (self.group_and_rows >> ROW_COUNT_BITS) as u16
    }

    /// The number of the chunk's rows that have the term.
    pub fn rows(self) -> u64 {
        u64::from(self.group_and_rows) & MOST_ROWS
    }
}
