//! Reads the catalogues of models that were written before catalogues had a version.

use rotamax_algorithm::DataStats;
use serde::Deserialize;

use super::{Contents, StatsWithoutColumns};
use crate::{Format, ReadOptions, features::Vocabulary, names::Names};

#[derive(Deserialize)]
struct Stored {
    _format: Format,
    _ngrams: u32,
    min_count: Option<u64>,
    first_label: bool,
    label_column: Option<String>,
    indices_column: Option<String>,
    values_column: Option<String>,
    text_column: Option<String>,
    weight_column: Option<String>,
    #[serde(with = "StatsWithoutColumns")]
    stats: DataStats,
    labels: Vec<String>,
    keys: Vec<u64>,
    /// The longest run of words, and each feature's words and inverse document frequency.
    words: Option<(u32, Names, Vec<f32>)>,
}

/// Returns the bytes that follow the contents, too. That version stored options which it had
/// ignored, and they are dropped here.
pub(super) fn parse(bytes: &[u8]) -> postcard::Result<(ReadOptions, Contents, &[u8])> {
    let (old, rest) = postcard::take_from_bytes::<Stored>(bytes)?;
    let is_text = old.words.is_some();
    let options = ReadOptions {
        ngrams: old.words.as_ref().map(|&(ngrams, ..)| ngrams),
        min_count: old.min_count,
        first_label: old.first_label,
        label_column: old.label_column,
        weight_column: old.weight_column,
        text_columns: Vec::from_iter(old.text_column.filter(|_| is_text)),
        indices_column: old.indices_column.filter(|_| !is_text),
        values_column: old.values_column.filter(|_| !is_text),
        untyped_cells: true,
        ..ReadOptions::default()
    };
    let vocabulary = old.words.map(|(ngrams, terms, idf)| Vocabulary::of_words(ngrams, terms, idf));
    let contents = Contents { stats: old.stats, labels: old.labels, keys: old.keys, vocabulary };
    Ok((options.for_model(is_text), contents, rest))
}
