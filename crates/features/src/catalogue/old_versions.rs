//! Reads the catalogues of models that earlier releases saved, and converts them.
//!
//! The types here repeat those releases' stored forms field for field, so they must not change.

use rotamax_algorithm::{ClassStats, Column, DataStats, Shape};
use serde::Deserialize;

use super::header::{
    CatalogueHeader, Contents, FeatureRun, TermCounts, frequency_steps, index_name, push_run,
    write_name,
};
use crate::featuriser::{FeatureGroup, FeatureGroups};
use rotamax_sources::{CharNgrams, Format, Names, ReadOptions};

/// The part that versions 1 and 2 share. `V` is the version's vocabulary.
#[derive(Deserialize)]
struct OldContents<V> {
    shape: Shape,
    typical_norm: f64,
    classes: Vec<ClassStats>,
    labels: Vec<String>,
    keys: Vec<u64>,
    vocabulary: Option<V>,
}

#[derive(Deserialize)]
struct Options1 {
    _format: Format,
    _ngrams: u32,
    min_count: Option<u64>,
    first_label: bool,
    label_column: Option<String>,
    indices_column: Option<String>,
    values_column: Option<String>,
    text_column: Option<String>,
    weight_column: Option<String>,
}

#[derive(Deserialize)]
struct Vocabulary1 {
    ngrams: u32,
    terms: Names,
    idf: Vec<f32>,
}

#[derive(Deserialize)]
struct Options2 {
    _format: Format,
    ngrams: Option<u32>,
    char_ngrams: Option<CharNgrams>,
    min_count: Option<u64>,
    first_label: bool,
    label_column: Option<String>,
    weight_column: Option<String>,
    text_columns: Vec<String>,
    category_columns: Vec<String>,
    number_columns: Vec<String>,
    indices_column: Option<String>,
    values_column: Option<String>,
    same_indices: bool,
    hold_out: Option<u32>,
    _remembered: bool,
}

#[derive(Deserialize)]
struct Vocabulary2 {
    groups: Vec<FeatureGroup>,
    centres: Vec<Vec<f32>>,
    group_of: Vec<u16>,
    terms: Names,
    idf: Vec<f32>,
}

/// Converts a catalogue of version 1, which had no mark at its start, and returns its header and
/// its pages. That version stored options which it had ignored, and they are dropped here.
pub(super) fn convert_version_1(bytes: &[u8]) -> Option<(CatalogueHeader, Vec<u8>)> {
    let ((old, contents), rest): ((Options1, OldContents<Vocabulary1>), _) =
        postcard::take_from_bytes(bytes).ok()?;
    let OldContents { shape, typical_norm, classes, labels, keys, vocabulary } = contents;
    let is_text = vocabulary.is_some();
    let options = ReadOptions {
        ngrams: vocabulary.as_ref().map(|vocabulary| vocabulary.ngrams),
        min_count: old.min_count,
        first_label: old.first_label,
        label_column: old.label_column,
        weight_column: old.weight_column,
        text_columns: Vec::from_iter(old.text_column.filter(|_| is_text)),
        indices_column: old.indices_column.filter(|_| !is_text),
        values_column: old.values_column.filter(|_| !is_text),
        ..ReadOptions::default()
    };
    let vocabulary = vocabulary.map(|Vocabulary1 { ngrams, terms, idf }| Vocabulary2 {
        groups: vec![FeatureGroup::of_words(ngrams)],
        centres: vec![Vec::new()],
        group_of: vec![0; idf.len()],
        terms,
        idf,
    });
    let feature_rows = vec![0; keys.len()];
    let contents = OldContents { shape, typical_norm, classes, labels, keys, vocabulary };
    convert(options, Names::default(), contents, &feature_rows, rest)
}

/// Converts a catalogue of version 2. `bytes` is what follows its mark and its version.
pub(super) fn convert_version_2(bytes: &[u8]) -> Option<(CatalogueHeader, Vec<u8>)> {
    let ((old, mut feature_rows, index_names, contents), rest): (
        (Options2, Vec<u32>, Names, OldContents<Vocabulary2>),
        _,
    ) = postcard::take_from_bytes(bytes).ok()?;
    let mut options = ReadOptions {
        ngrams: old.ngrams,
        char_ngrams: old.char_ngrams,
        min_count: old.min_count,
        first_label: old.first_label,
        label_column: old.label_column,
        weight_column: old.weight_column,
        text_columns: old.text_columns,
        category_columns: old.category_columns,
        number_columns: old.number_columns,
        indices_column: old.indices_column,
        values_column: old.values_column,
        same_indices: old.same_indices,
        hold_out: old.hold_out,
        ..ReadOptions::default()
    };
    if contents.vocabulary.is_some() && options.reads_text() {
        // That release's default was single words.
        options.ngrams.get_or_insert(1);
    }
    if feature_rows.is_empty() {
        feature_rows.resize(contents.keys.len(), 0);
    }
    convert(options, index_names, contents, &feature_rows, rest)
}

/// Builds the header and the pages. `rest` has the rescaled columns, which both versions wrote
/// last, and only if there were any.
fn convert(
    options: ReadOptions,
    index_names: Names,
    old: OldContents<Vocabulary2>,
    feature_rows: &[u32],
    rest: &[u8],
) -> Option<(CatalogueHeader, Vec<u8>)> {
    let OldContents { shape, typical_norm, classes, labels, keys, vocabulary } = old;
    let columns: Vec<Column> =
        if rest.is_empty() { Vec::new() } else { postcard::from_bytes(rest).ok()? };
    let (mut runs, mut pages) = (Vec::new(), Vec::new());
    for (feature, key) in keys.iter().map(|key| key.to_le_bytes()).enumerate() {
        let (group, factor, name) = match &vocabulary {
            Some(Vocabulary2 { centres, group_of, terms, idf, .. }) if feature < terms.len() => {
                let group = *group_of.get(feature)?;
                let is_bin = !centres.get(usize::from(group))?.is_empty();
                let name = if is_bin { "" } else { terms.get(feature) };
                (group, *idf.get(feature)?, name.as_bytes())
            }
            Some(_) => return None,
            None => (0, 1.0, index_name(&key)),
        };
        let rows = u64::from(*feature_rows.get(feature)?);
        push_run(&mut runs, FeatureRun { features: 1, group, rows, factor });
        write_name(&mut pages, name);
    }
    let frequency_steps = frequency_steps(&runs);
    let row_length = shape.nonzeros as f64 / shape.rows.max(1) as f64;
    let stats = DataStats {
        shape,
        typical_norm,
        long_norm: 0.0,
        muted: None,
        limits: Vec::new(),
        unclamped_ratios: Vec::new(),
        summaries: Vec::new(),
        row_length,
        has_bins: false,
        classes,
        columns,
        frequency_steps,
    };
    let groups = vocabulary
        .map(|old| FeatureGroups::of_old_model(old.groups, old.centres, typical_norm as f32));
    let options =
        ReadOptions { untyped_cells: true, raw_cells: true, ..options.for_model(groups.is_some()) };
    let contents = Contents { stats, labels, groups, runs, term_counts: TermCounts::default() };
    Some((CatalogueHeader { options, index_names, inherited: Default::default(), contents }, pages))
}
