//! The compact model: one small file for serving. `docs/model-format.md` describes its bytes.
//!
//! Training stores weights by class block. A query wants them by feature, so that it reads only the
//! lists of its own features. The file holds those lists, without the smallest weights, at one or
//! two bytes for each weight.

mod format;
mod lists;
mod pass;
mod reader;
mod source;
mod stored;
mod tables;
mod writer;

pub use self::{
    reader::CompactModel,
    source::CompactSource,
    writer::{DEFAULT_PRUNE, compact},
};
