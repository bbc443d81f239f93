//! From people's files to example blocks. It knows nothing about training or clusters.
//!
//! Ingest is a map-reduce of four pure steps, none of which sees all the rows:
//!
//! 1. A [`Parser`] turns a [`Piece`] of a file into [`Chunk`]s of rows, and a [`Summary`].
//! 2. The summaries are merged, in any order, and give the [`Catalogue`] of labels and features.
//! 3. [`scatter`] renumbers a chunk's rows and groups them by example block, in a [`Run`].
//! 4. [`assemble`] makes one example block from its section of every run.
//!
//! A run also has a sample of its rows, from which the order of the classes is made during step 4.
//!
//! The catalogue and the example blocks depend on the rows and their order alone: not on files,
//! pieces, chunks or formats. [`ingest`] runs the steps on one machine, and a cluster runs the same.

mod allowance;
mod bad_rows;
mod bounds;
mod catalogue;
mod cell;
mod census;
mod columns;
mod csr;
mod estimate;
mod features;
mod ingest;
mod key_map;
mod labels;
mod message;
mod names;
mod options;
mod parser;
mod part;
mod piece;
mod place;
mod read;
mod record;
mod rescaler;
mod row;
mod s3;
mod sample;
mod shelf;
mod shuffle;
mod store;
mod summary;
pub mod synth;
mod warnings;

pub use allowance::{Allowance, StoredBytes};
pub use bad_rows::{BadRow, BadRows};
pub use bounds::Bounds;
pub use catalogue::{Catalogue, Renumbering, data_hash};
pub use cell::standard_label;
pub use csr::CsrRows;
pub use estimate::LeastSize;
pub use ingest::{Dataset, IngestOptions, Spill, Step, ingest, ingest_rows};
pub use options::{CharNgrams, Format, ReadOptions};
pub use parser::{Chunk, Parser};
pub use part::{Part, compare_names, list_parts};
pub use piece::{Piece, cut_pieces, number_lines};
pub use read::needs::ReadingNeeds;
pub use read::{RowReader, sniff::decompressor_bytes};
pub use row::{EncodedRow, RawRow, RowId};
pub use shuffle::{Run, assemble, scatter};
pub use summary::Summary;
pub use warnings::ReadReport;
