//! Arithmetic that gives the same bits on every machine. It knows no files, threads or clocks.
//!
//! Only exactly rounded operations are used, fused multiply-add is explicit, and every sum has one
//! fixed order or is done in fixed point.

mod elementary;
mod grid;
mod hash;
mod kernel;
mod lanes;
mod mass;
mod rows;
mod storage;
mod tile;
mod vector;
mod weights;
#[cfg(target_arch = "x86_64")]
mod x86;

pub use elementary::{exp, fast_exp, ln};
pub use grid::rescale;
pub use hash::{hash_words, mix};
pub use kernel::{Kernel, MAX_WIDTH};
pub use mass::{Normalizer, Tally};
pub use rows::{FeatureNumber, RowHead, Rows};
pub use storage::{Form, suit_counts};
pub use tile::{Rates, Tile};
pub use weights::prefetch;
