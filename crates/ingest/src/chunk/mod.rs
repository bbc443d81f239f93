//! Chunks, which are the result of parsing. A chunk is some consecutive rows whose features have no
//! numbers yet, with a dictionary of their terms.
//!
//! The chunk gives each of its distinct terms a *local number*, in the order in which they first
//! occur, and its rows hold those numbers. So a term is looked up in a hash table once for each time
//! that it occurs, and all later work is done only once for each chunk that has it. The bytes of a
//! chunk are:
//!
//! ```text
//! records | occurrences | local numbers | copies | labels' keys | hashed rows | names | footer
//! ```
//!
//! The local numbers, the copies and the hashed rows are in the order of the term list.
//!
//! A row of numbered features is a [`rotamax_sources::Record`] of local numbers. The record of a row of
//! text has only its weight, then its [`rotamax_sources::Terms::lengths`], each followed by its number
//! if it has one, and then its [vectors](crate::vectors). Its other terms are the next occurrences, in the
//! order of the text. So a run of words needs no stored name: it is spelt from the words that stand
//! where it occurs.

mod builder;
mod dictionary;
mod known;
mod name_terms;
mod reader;
mod term_list;
mod witnesses;

pub(crate) use self::known::{KNOWN_TERM_BYTES, KnownTermsBuilder};
pub(crate) use self::{
    builder::ChunkBuilder,
    dictionary::TERMS_AT_ONCE,
    name_terms::NameTerms,
    reader::{ChunkNames, ChunkReader},
    term_list::{
        BucketReader, LARGE_ENTRY_BYTES, LEAST_ENTRY_BYTES, ListedTerm, Magnitude, NUMBERED,
        listed_entries,
    },
};
pub use self::{reader::Chunk, term_list::bucket_count};
