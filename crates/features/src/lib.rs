//! Turns the cells of a row into numbered, scaled features. This crate knows nothing about formats
//! or clusters, and does no training.
//!
//! A [`Featuriser`] cuts one row's cells into terms. A [`Catalogue`], which ingest makes and which
//! becomes part of the model, numbers the labels and the terms. A [`RowReader`] uses that catalogue
//! to encode the rows that the model is to score.
//!
//! # Terms
//!
//! - Data has either *numbered features*, as in LIBSVM, or raw text and tables. A *term* is a
//!   candidate for a feature: an index, a word or character n-gram, a category, or a number column.
//!   It becomes a feature if enough rows have it.
//! - A term's *key* is its index, or a 64-bit hash of its text. It is the same in every data set.
//! - A *feature group* is the features of one kind that come from one column of a table.

#![warn(missing_docs)]

mod catalogue;
mod featuriser;
mod key_map;
mod needs;

pub use catalogue::{
    Catalogue, CatalogueHeader, CataloguePages, Contents, Feature, FeatureMatcher, FeatureRun,
    IndexShares, KnownTerm, KnownTerms, NO_MATCH, PagedEncoder, Pages, TermCounts, UnseenValues,
    catalogue_digest, data_hash, frequency_steps, index_name, push_run,
    row_reader::{Findings, OpenPiece, QueryOptions, RowReader},
    take_name, write_name,
};
pub use featuriser::{
    ClassSample, FeatureGroups, Featuriser, MOST_DOUBLED_BINS, NumberSamples, NumberedRow,
    RepeatMerger, TextSample, TextSizes, TextSurvey, run_key,
};
pub use key_map::KeyMap;
pub use needs::ReadingNeeds;
