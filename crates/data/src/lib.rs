//! Reads data files, and turns their rows into features. This crate knows nothing about clusters,
//! and does no training.
//!
//! It has two main jobs. *Ingest* turns training data into shuffled example blocks and a
//! [`Catalogue`], which numbers the labels and the features and becomes part of the model. Later, a
//! [`RowReader`] uses that catalogue to encode the rows that the model is to score.
//!
//! # Terms
//!
//! - A [`Part`] is one file of a data set, and a [`Piece`] is the range of it that one task reads.
//! - Data has either *numbered features*, as in LIBSVM, or raw text and tables. A *term* is a
//!   candidate for a feature: an index, a word or character n-gram, a category, or a number column.
//!   It becomes a feature if enough rows have it.
//! - A term's *key* is its index, or a 64-bit hash of its text. It is the same in every data set.
//! - A *feature group* is the features of one kind that come from one column of a table.
//!
//! # Ingest
//!
//! Ingest has five steps, each of which is a pure function. No task of any step sees all the rows,
//! or all the distinct terms.
//!
//! 1. A [`Parser`] turns a [`Piece`] of a file into [`Chunk`]s of rows, each with a list of its own
//!    terms, and a [`Summary`] of their labels. The summaries are merged, in any order.
//! 2. The terms are divided into *shards* by their hashes, and [`count_terms`] counts the rows that
//!    have each term of one shard.
//! 3. [`Counts`] numbers the features, from the summary and a histogram for each shard.
//! 4. A [`Scatterer`] gives a chunk's rows those numbers and groups them by example block, in a
//!    [`Run`].
//! 5. [`assemble`] makes one example block from its section of every run, and [`assemble_page`]
//!    makes one page of the [`Catalogue`]'s names in the same way.
//!
//! A run also has a sample of its rows, from which the order of the classes is made during step 5.
//!
//! The catalogue and the example blocks depend only on the rows and their order. They do not depend
//! on the files' format, or on how the work was cut into pieces, chunks and shards. [`ingest()`]
//! runs the steps on one machine, and a cluster runs the same steps as tasks.
//!
//! # Modules
//!
//! Each module uses only those before it: `support`, `options`, `row`, `features`, `read`,
//! `catalogue` and `ingest`. [`synth`] makes up data sets, and uses none of them.

#![warn(missing_docs)]

mod catalogue;
mod features;
mod ingest;
mod options;
mod read;
mod row;
mod support;
pub mod synth;

pub use catalogue::{
    Catalogue, CatalogueHeader, CataloguePages, Feature, FeatureMatcher, IndexShares, NO_MATCH,
    PagedEncoder, Pages, UnseenValues, catalogue_digest, data_hash,
    row_reader::{QueryOptions, RowReader},
};
pub use ingest::{
    IngestOptions, Spill, Step,
    bounds::{Bounds, ExcessSearch},
    chunk::{Chunk, bucket_count},
    dataset::Dataset,
    estimate::LeastSize,
    ingest, ingest_rows,
    numbering::{Counts, Numbered, NumberedFeatures, Numbering},
    parser::{Forecast, Parser},
    rows_hash::RowsHash,
    sample::rows_per_sampled_row,
    sections,
    shard::{count_terms, counting_memory_bytes, listed_terms, rank_bytes, term_list_bytes},
    shuffle::{Run, Scatterer, assemble, assemble_page},
    size::{PieceSize, SHORT_NAME_BYTES},
    sketch::SummarySketch,
    spill_store::SpillStore,
    summary::{FeatureChoice, Summary},
    warnings::ReadReport,
};
pub use options::{
    CharNgrams, Format, ModelColumns, NumberedTable, ParentOptions, RawForms, ReadOptions,
    TextFeatures,
};
pub use read::{
    Lists,
    bad_rows::{BadRow, BadRows},
    csr::CsrRows,
    needs::ReadingNeeds,
    part::{Cutting, Part, cut_pieces, list_parts, list_parts_through, share_format},
    piece::{Piece, number_lines},
    read_log::ReadLog,
    store::{CheckedPath, FileAccess, OpenFile, any_file},
    version::FileVersion,
};
pub use row::{
    EncodedRow, RawRow, RowId,
    cell::{
        period_spellings, period_text, quoted_label, rounded_label, standard_f32, standard_label,
        without_needless_quotes,
    },
    memory_limit::{Holding, LocalLimit, MemoryLimit, StoredBytes},
    value_counts::ValueCounts,
};
pub use support::file_name::compare_names;
