//! The hot loops of training. This crate knows nothing of files, threads or clocks.
//!
//! Every result has the same bits on every machine. Only exactly rounded operations are used, fused
//! multiply-add is explicit, and every sum either has one fixed order or is a sum of integers.
//!
//! Start with [`Tile`], which trains one class block on one example block. [`VectorTile`] does the
//! same for vector columns.

#![warn(missing_docs)]

mod blend;
mod calibration;
mod dense;
mod elementary;
mod examples;
mod floating_sum;
mod gradient;
mod hash;
mod index;
mod mass;
mod normalizers;
mod screen;
mod simd;
mod slots;
mod snapshot;
mod softmax;
mod terms;
mod tile;
mod vector_rows;
mod weights;
mod work;

pub use blend::{Blend, BlendTile};
pub use calibration::{Calibration, CandidateLosses, lowering_of_best_score};
pub use dense::{
    ByteMatrix, ByteRows, ClassFactors, Lanes, VectorRule, VectorScratch, VectorScreen, VectorTile,
    VectorWeights, Whitener, cholesky_factor, inverse,
};
pub use elementary::{exp, fast_exp, ln};
pub use examples::{Examples, ExamplesBuilder, NonzeroFormat, Target};
pub use hash::{NonzeroHashes, hash_words, mix, scale_hash, unmix};
pub use index::MAX_ROWS;
pub use mass::{Drift, Mass, Normalizer, PartialSum, Summing};
pub use normalizers::Normalizers;
pub use screen::{ScreenRule, ScreenState};
pub use simd::{Kernel, LANES, ROUNDER, WeightRow, nonzero_lanes, prefetch, set_bits};
pub use snapshot::{SnapshotCoding, max_snapshot_bytes, restore_snapshot, save_snapshot};
pub use softmax::{SoftmaxOutput, SoftmaxPass, SoftmaxRows};
pub use tile::{BlockClasses, Scratch, Tile, UNUSED_LANE, UpdateRule};
pub use vector_rows::{BlendRow, VectorRowsBuilder};
pub use weights::WeightTable;
pub use work::Work;
