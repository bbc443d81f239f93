//! The layout of a compact file, which its writer and its reader share.
//!
//! Classes are stored in the order of the source's class blocks, which keeps similar classes
//! together. A class's place in that order is its **position**.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use rayon::prelude::*;
use rotamax_base::{Digest, Hasher};
use serde::{Deserialize, Serialize};

use crate::Provenance;

pub(super) const MAGIC: [u8; 8] = *b"ROTAMAXC";
pub(super) const VERSION: u32 = 1;

/// An entry of a sparse list: a 16-bit step from the previous position, then an 8-bit weight.
pub(super) const ENTRY_BYTES: usize = 3;
/// A longer step is bridged by entries whose weight is zero.
pub(super) const LONGEST_STEP: u32 = u16::MAX as u32;

/// Where the header has the checksum.
pub(super) const CHECKSUM_BYTES: Range<usize> = 8..40;
const CHECKSUM_CHUNK_BYTES: usize = 1 << 20;
const SECTION_ALIGNMENT: usize = 64;

/// The first bytes of the file.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Header {
    pub magic: [u8; 8],
    pub checksum: [u8; 32],
    pub version: u32,
    pub classes: u32,
    pub features: u64,
    pub description_bytes: u64,
    pub catalogue_bytes: u64,
    pub list_bytes: u64,
}

/// What the file says about itself, as JSON.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Description {
    pub source: Provenance,
    /// `‖W‖²` of the source.
    pub squared_norm: f64,
    /// `λ` of the source.
    pub penalty: f64,
    /// The source's. See [`rotamax_algorithm::Calibration`].
    #[serde(default)]
    pub odds_compression: f32,
    pub source_weights: u64,
    pub kept_weights: u64,
    pub prune: f64,
}

/// Where each part of the file is.
#[derive(Clone, Debug)]
pub(super) struct Sections {
    pub description: Range<usize>,
    pub catalogue: Range<usize>,
    /// The class at each position, as a `u32`.
    pub classes: Range<usize>,
    /// An `f32` for each position.
    pub intercepts: Range<usize>,
    /// An `f32` for each feature: the weight that a stored 1 stands for.
    pub units: Range<usize>,
    /// A `u32` for each feature: the bytes of its list.
    pub lengths: Range<usize>,
    /// Each feature's list in turn. One that has a byte for every class is dense: it is simply the
    /// weight at each position. A shorter one is sparse. The file ends with this section.
    pub lists: Range<usize>,
}

impl Header {
    /// `None` if the sizes overflow, which only a damaged header can make them do.
    pub fn sections(&self) -> Option<Sections> {
        let mut end = size_of::<Self>();
        let mut next = |bytes: u64| {
            let start = end.checked_next_multiple_of(SECTION_ALIGNMENT)?;
            end = start.checked_add(bytes.try_into().ok()?)?;
            Some(start..end)
        };
        let (per_class, per_feature) = (4 * u64::from(self.classes), self.features.checked_mul(4)?);
        Some(Sections {
            description: next(self.description_bytes)?,
            catalogue: next(self.catalogue_bytes)?,
            classes: next(per_class)?,
            intercepts: next(per_class)?,
            units: next(per_feature)?,
            lengths: next(per_feature)?,
            lists: next(self.list_bytes)?,
        })
    }
}

/// Covers every byte after the checksum itself. It is a hash of the hashes of chunks, so that
/// several threads can check a large file.
pub(super) fn checksum(file: &[u8]) -> Digest {
    let chunks = file[CHECKSUM_BYTES.end..].par_chunks(CHECKSUM_CHUNK_BYTES);
    let mut hasher = Hasher::default();
    for digest in chunks.map(Digest::of).collect::<Vec<_>>() {
        hasher.update(&digest.0);
    }
    hasher.finish()
}
