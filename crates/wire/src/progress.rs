//! The parts of a job's status that are also stored in its records.

use std::ops::Range;

use rotamax_base::Error;
use rotamax_model::Metrics;
use serde::{Deserialize, Serialize};

use crate::NodeName;

/// The steps that turn a job's files into a stored data set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum IngestPhase {
    /// Finding the files.
    List,
    /// Reading their rows.
    Parse,
    /// Counting how many rows have each term.
    Count,
    /// Numbering the labels and features.
    Catalogue,
    /// Sorting each node's rows by the example block that they go to.
    Scatter,
    /// Exchanging the rows, and saving the example blocks.
    Assemble,
    /// Putting similar classes next to each other. It runs beside the step before.
    Order,
}

/// One slice of a job's data, and the nodes that hold it in memory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SliceView {
    /// The example blocks that make up the slice.
    pub example_blocks: Range<u32>,
    /// The slice replicas.
    pub replicas: Vec<NodeName>,
}

/// How a job's last epoch does on the held-out rows that were submitted with it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Validation {
    /// The rows have not been scored yet. That happens once the job is done.
    Pending,
    /// The rows have been scored, with the same result as `rotamax evaluate` would give.
    Done(Metrics),
    /// The rows could not be scored. The model is not affected.
    Failed(Error),
}
