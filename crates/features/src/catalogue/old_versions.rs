//! Reads the catalogues that earlier releases saved, and converts them. What a release did not record
//! stays unknown, and is never inferred from the labels or the features.
//!
//! The types here repeat those releases' stored forms field for field, so they must not change.

use std::borrow::Cow;

use rotamax_algorithm::{ClassStats, Column, DataStats, Shape};
use serde::Deserialize;
use serde_json::{Map, Value};

use super::{
    header::{
        CatalogueHeader, Contents, FeatureRun, Inherited, TermCounts, frequency_steps, push_run,
    },
    pages::{index_name, write_name},
};
use crate::featuriser::{FeatureGroup, FeatureGroups};
use rotamax_sources::{CharNgrams, Format, Names, ReadOptions, TermRule, standard_label};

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
        mean_norm_ratio: 0.0,
        copies: Default::default(),
        former_collinearity: 0.0,
        whitening: Default::default(),
        blank_rows: Default::default(),
        earlier_rows: Vec::new(),
        copy_kind: None,
        text_columns: Default::default(),
        number_features: Vec::new(),
        tried: Default::default(),
        seen_spreads: Vec::new(),
        vectors: Vec::new(),
        muted: None,
        limits: Vec::new(),
        unclamped_ratios: Vec::new(),
        summaries: Vec::new(),
        row_length,
        has_bins: false,
        table: Vec::new(),
        classes,
        columns,
        frequency_steps,
    };
    let groups = vocabulary
        .map(|old| FeatureGroups::of_old_model(old.groups, old.centres, typical_norm as f32));
    let options = ReadOptions {
        untyped_cells: true,
        uncomposed_text: true,
        terms: Some(TermRule::Plain),
        ..options.for_model(groups.is_some())
    };
    let contents = Contents { stats, labels, groups, runs, term_counts: TermCounts::default() };
    let (inherited, column_types) = Default::default();
    Some((
        CatalogueHeader {
            options,
            index_names,
            inherited,
            contents,
            column_types,
            sketches: Vec::new(),
            row_sample: Default::default(),
            row_set: Default::default(),
            has_earlier_blocks: true,
            hash_of_rows: None,
        },
        pages,
    ))
}

/// Converts the header of version 3, which release 0.3.0 wrote, and returns what follows it too.
/// `bytes` is what follows its mark and its version. Extra keys among its options said whether it
/// ends with limits, and whose names it has.
pub(super) fn take_version_3(bytes: &[u8]) -> Option<(CatalogueHeader, &[u8])> {
    let ((options, names, mut contents), mut rest): ((&str, Names, Contents), _) =
        postcard::take_from_bytes(bytes).ok()?;
    let mut keys: Map<String, Value> = serde_json::from_str(options).ok()?;
    if keys.remove("has_limits").is_some() {
        (contents.stats.limits, rest) = postcard::take_from_bytes(rest).ok()?;
    }
    let (index_names, inherited) = match keys.remove("inherited") {
        None => (names, Inherited::Nothing),
        Some(kind) if kind == "names" => (names, Inherited::Names),
        Some(kind) if kind == "order" => (Names::default(), Inherited::Order(names)),
        Some(_) => return None,
    };
    let (options, column_types) = (options_of_version_3(keys)?, Vec::new());
    Some((
        CatalogueHeader {
            options,
            index_names,
            inherited,
            contents,
            column_types,
            sketches: Vec::new(),
            row_sample: Default::default(),
            row_set: Default::default(),
            has_earlier_blocks: true,
            hash_of_rows: None,
        },
        rest,
    ))
}

fn options_of_version_3(mut keys: Map<String, Value>) -> Option<ReadOptions> {
    for dropped in ["exact_numbers", "decoded_cells", "decoded_fields", "trusted_lines"] {
        keys.remove(dropped);
    }
    Some(ReadOptions {
        uncomposed_text: true,
        terms: Some(TermRule::Plain),
        ..serde_json::from_value(keys.into()).ok()?
    })
}

/// Turns the options that release 0.6.0 wrote back into those of version 3, 4 or 5, which refuse unknown keys.
pub(super) fn options_for_version(
    json: &str,
    version: u8,
    header: &CatalogueHeader,
) -> Option<String> {
    const ADDED: [(u8, &[&str]); 3] = [
        (4, &["mark_classes", "missing_label"]),
        (5, &["label_map", "vector_column", "vector_lengths"]),
        (6, &["own_label_map"]),
    ];
    let mut keys: Map<String, Value> = serde_json::from_str(json).ok()?;
    keys.retain(|key, _| {
        !ADDED.iter().any(|(since, new)| *since > version && new.contains(&&**key))
    });
    if version == 3 {
        let has_limits = (!header.stats().limits.is_empty()).then_some("has_limits");
        let flags =
            ["exact_numbers", "decoded_cells", "decoded_fields"].into_iter().chain(has_limits);
        keys.extend(flags.map(|flag| (flag.to_owned(), true.into())));
        let inherited = match header.inherited {
            Inherited::Nothing => None,
            Inherited::Names => Some("names"),
            Inherited::Order(_) => Some("order"),
        };
        keys.extend(inherited.map(|kind| ("inherited".to_owned(), kind.into())));
    }
    Some(Value::from(keys).to_string())
}

/// Returns the spelling that a label of a model with these options has today. Release 0.3.0 did not
/// compose a label. Earlier ones kept all its spelling, with the quotes round it in raw text.
pub(super) fn present_label<'a>(label: &'a str, options: &ReadOptions) -> Cow<'a, str> {
    if options.untyped_cells {
        let quoted = label.strip_prefix('"').and_then(|rest| rest.strip_suffix('"'));
        standard_label(&quoted.map_or(label.to_owned(), |it| it.replace("\"\"", "\""))).into()
    } else if options.uncomposed_text && !label.is_ascii() {
        standard_label(label).into()
    } else {
        label.into()
    }
}
