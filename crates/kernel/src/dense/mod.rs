//! The hot loops for vector columns, whose rows are dense.
//!
//! Rows and weights are rounded to bytes, so that scores and updates are exact products of integer
//! matrices. Start with [`VectorTile`]. `journal/vector-learner.md` has the measurements.

mod factors;
mod matrix;
mod tile;
mod weights;
mod whitener;

pub use factors::{cholesky_factor, inverse};
pub use matrix::{ByteMatrix, ByteRows};
pub use tile::{ClassFactors, VectorRule, VectorScratch, VectorScreen, VectorTile};
pub use weights::{Lanes, VectorWeights};
pub use whitener::Whitener;
