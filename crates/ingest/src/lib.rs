//! Turns training data into shuffled example blocks and a catalogue, which numbers the labels and
//! the features and becomes part of the model. This crate knows nothing about clusters, and does no
//! training.
//!
//! Ingest has five steps, each of which is a pure function. No task of any step sees all the rows,
//! or all the distinct terms.
//!
//! 1. A [`Parser`] turns a piece of a file into [`Chunk`]s of rows, each with a list of its own
//!    terms, and a [`Summary`] of their labels. The summaries are merged, in any order.
//! 2. The terms are divided into *shards* by their hashes, and [`count_terms`] counts the rows that
//!    have each term of one shard. It also numbers the copies of each row.
//! 3. [`Counts`] numbers the features, from the summary and a histogram for each shard.
//! 4. A [`Scatterer`] gives a chunk's rows those numbers and groups them by example block, in a
//!    [`Run`].
//! 5. [`assemble`] makes one example block from its section of every run, and [`assemble_page`]
//!    makes one page of the catalogue's names in the same way.
//!
//! A run also has a sample of its rows, from which the order of the classes is made during step 5.
//!
//! The catalogue and the example blocks depend only on which rows there are, and how often each
//! occurs. They do not depend on the rows' order, on the files' format, or on how the work was cut
//! into pieces, chunks and shards. [`ingest()`]
//! runs the steps on one machine, and a cluster runs the same steps as tasks.

#![warn(missing_docs)]

mod assemble;
mod bounds;
mod chunk;
mod columns;
mod copies;
mod dataset;
mod dense;
mod estimate;
mod kept_ranks;
mod label_checks;
mod labels;
mod name_checks;
mod numbering;
mod packed_ranks;
mod parent;
mod parser;
mod pipeline;
mod radix;
mod recurrence;
mod rescaler;
mod rows_hash;
mod run_row;
mod sample;
mod scatter;
pub mod sections;
mod shard;
mod size;
mod sketch;
mod sparse_numbers;
mod spill_store;
mod summary;
mod summary_builder;
mod suspects;
mod table;
mod term_table;
mod vector_norms;
mod vectors;
mod warnings;
mod weights;

pub use assemble::{Expansion, assemble, assemble_page, check_row_count};
pub use bounds::{Bounds, ExcessSearch};
pub use chunk::{Chunk, bucket_count};
pub use dataset::Dataset;
pub use estimate::LeastSize;
pub use numbering::{Counts, Numbered, NumberedFeatures, Numbering};
pub use parent::ParentReader;
pub use parser::{Forecast, Parser};
pub use pipeline::{IngestOptions, Spill, Step, ingest, ingest_rows};
pub use rows_hash::RowsHash;
pub use sample::rows_per_sampled_row;
pub use scatter::{Run, Scatterer};
pub use shard::{
    CountPlan, count_terms, counting_memory_bytes, least_term_list_bytes, rank_bytes,
    term_list_bytes, usual_counting_memory_bytes,
};
pub use size::{PieceSize, SHORT_NAME_BYTES};
pub use sketch::{LABEL_BYTES, SummarySketch, numbering_memory_bytes};
pub use spill_store::SpillStore;
pub use summary::{FeatureChoice, Summary};
pub use term_table::{TableLimits, TermTable};
pub use warnings::ReadReport;
