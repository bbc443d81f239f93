//! From people's files to example blocks. It knows nothing about training or clusters.
//!
//! Ingest is five pure steps. No task of any step sees all the rows, or all the distinct terms.
//!
//! 1. A [`Parser`] turns a [`Piece`] of a file into [`Chunk`]s of rows, each with a list of its own
//!    terms, and a [`Summary`] of their labels. The summaries are merged, in any order.
//! 2. The terms are dealt into shards by their hashes, and [`count_terms`] adds up one shard's.
//! 3. [`Counts`] numbers the features, from the summary and a histogram for each shard.
//! 4. A [`Scatterer`] gives a chunk's rows those numbers and groups them by example block, in a [`Run`].
//! 5. [`assemble`] makes one example block from its section of every run, and [`assemble_page`] makes
//!    one page of the [`Catalogue`]'s names in the same way.
//!
//! A run also has a sample of its rows, from which the order of the classes is made during step 5.
//!
//! The catalogue and the example blocks depend on the rows and their order alone: not on files,
//! pieces, chunks, shards or formats. [`ingest`] runs the steps on one machine, and a cluster runs
//! the same.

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
mod file_name;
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
mod row_reader;
mod s3;
mod sample;
mod shelf;
mod shuffle;
mod store;
mod summary;
pub mod synth;
mod term_memory;
mod warnings;

pub use allowance::{Allowance, StoredBytes};
pub use bad_rows::{BadRow, BadRows};
pub use bounds::{Bounds, ExcessSearch};
pub use catalogue::{
    Catalogue, CatalogueHeader, FeatureMatcher, NO_MATCH, PagedEncoder, Pages, Renumbering,
    UnseenValues, ValueCounts, catalogue_digest, data_hash,
};
pub use cell::standard_label;
pub use csr::CsrRows;
pub use estimate::LeastSize;
pub use file_name::compare_names;
pub use ingest::{
    Dataset, IngestOptions, Spill, Step,
    chunk::{Chunk, bucket_count},
    ingest, ingest_rows,
    numbering::{Counts, Numbered, NumberedFeatures, Numbering},
    sections,
    shard::{count_terms, counting_memory_bytes, rank_bytes},
};
pub use options::{CharNgrams, Format, ReadOptions, TextFeatures};
pub use parser::Parser;
pub use part::{Part, cut_pieces, list_parts};
pub use piece::{Piece, number_lines};
pub use read::needs::ReadingNeeds;
pub use read::sniff::decompressor_bytes;
pub use row::{EncodedRow, RawRow, RowId};
pub use row_reader::{QueryOptions, RowReader};
pub use shelf::Shelf;
pub use shuffle::{Run, Scatterer, assemble, assemble_page};
pub use summary::{FeatureChoice, Summary};
pub use warnings::ReadReport;
