//! Trains a model on one machine. This crate knows nothing about clusters.
//!
//! [`rotamax_algorithm::reference`] defines what a job's bits are. [`train`] gets the same bits on
//! all cores, in bounded memory, and across interruptions. [`audit()`] recomputes part of a model
//! to check it.

#![warn(missing_docs)]

mod audit;
mod budget;
mod checkpoint;
mod engine;
mod indexed_blocks;
mod job;
mod options;
mod outputs;
mod parent;
mod store;
mod table;
mod validation;

pub use audit::{AuditOptions, AuditReport, Sample, audit};
pub use job::{Rehearsal, Source, read_data, train};
pub use options::{EpochReport, Event, Machine, Options, Progress, Report};

/// Names the file in an error from reading or writing it.
fn at(path: &std::path::Path) -> impl Fn(std::io::Error) -> rotamax_base::Error + '_ {
    |error| rotamax_base::Error::from(error).at(path.display())
}
