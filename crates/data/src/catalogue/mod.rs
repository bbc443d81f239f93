//! The numbering of a data set's labels and features, which a model keeps.

mod matching;
mod query;
mod version_1;
mod version_2;

use std::{cmp::Reverse, sync::OnceLock};

use foldhash::HashMap;
use rotamax_algorithm::{ClassStats, Column, DataStats, MAX_EXAMPLE_BLOCKS, Shape};
use rotamax_base::{Digest, Error, FormatVersion, Hasher, Result};
use serde::{Deserialize, Serialize};

pub use self::matching::Renumbering;
use crate::{
    EncodedRow, RawRow, ReadOptions, Summary,
    columns::{self, Rescaling},
    features::{Featuriser, Vocabulary},
    key_map::KeyMap,
    names::Names,
    rescaler::Rescaler,
    summary::{LabelKey, label_key},
};

/// A word that only one row has can teach nothing about another row.
const TEXT_MIN_COUNT: u64 = 2;
/// The stored form starts with this, and then with one byte for its version.
const MARK: &[u8] = b"rotamax catalogue ";
const VERSION: FormatVersion = FormatVersion::new("the catalogue of labels and features", 3);

/// The labels and features of a data set, and all that is needed to featurise a new row as the
/// training rows were.
#[derive(Clone, Debug)]
pub struct Catalogue {
    options: ReadOptions,
    contents: Contents,
    /// By feature, how many training rows have it.
    feature_rows: Vec<u32>,
    /// By index, if the rows came from a matrix whose columns have names.
    index_names: Names,
    /// Built when a name is first looked up.
    index_by_name: OnceLock<NameIndex>,
    featuriser: Featuriser,
    class_by_label: HashMap<LabelKey, u32>,
    /// One more than each key's feature number.
    feature_by_key: KeyMap,
    rescaler: Rescaler,
}

/// Finds a matrix's columns by their names.
#[derive(Clone, Debug)]
struct NameIndex {
    by_hash: HashMap<LabelKey, u64>,
    /// Whether some name could be mistaken for an index.
    has_numbers: bool,
}

/// All that is decided by the rows, whatever files they came in.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Contents {
    #[serde(with = "StatsWithoutColumns")]
    stats: DataStats,
    labels: Vec<String>,
    keys: Vec<u64>,
    vocabulary: Option<Vocabulary>,
}

/// Rescaled columns are written after all else, and only if there are any. So other data has the
/// bytes and the hash that it had in recipe 1, and that recipe's models can still be read.
#[derive(Serialize, Deserialize)]
#[serde(remote = "DataStats")]
struct StatsWithoutColumns {
    shape: Shape,
    typical_norm: f64,
    classes: Vec<ClassStats>,
    #[serde(skip)]
    columns: Vec<Column>,
    #[serde(skip)]
    frequency_steps: Vec<u32>,
}

impl Catalogue {
    /// `summary` must cover every row of the data set exactly once.
    pub fn from_summary(mut summary: Summary, options: &ReadOptions) -> Result<Self> {
        check_trainable(&summary, options)?;
        let had_features = !summary.features.is_empty();
        let (rows, is_text) = (summary.rows(), summary.text_rows > 0);
        let min_count = min_count(options, is_text);

        // Frequent features come first, so that the weights which most rows touch share pages.
        let (features, nonzeros, typical_norm, vocabulary) = if is_text {
            let chosen = Vocabulary::choose(&summary, options, min_count)?;
            (chosen.features, chosen.nonzeros, chosen.typical_norm, Some(chosen.vocabulary))
        } else {
            let mut kept = std::mem::take(&mut summary.features);
            kept.retain(|&(_, rows)| rows >= min_count);
            kept.sort_by_key(|&(_, rows)| Reverse(rows));
            let nonzeros = kept.iter().map(|&(_, rows)| rows).fold(0, u64::saturating_add);
            (kept, nonzeros, summary.typical_norm(), None)
        };
        if features.is_empty() && had_features {
            return Err(Error::bad_input(format!(
                "no feature is in {min_count} rows or more, so none is left; lower --min-count"
            )));
        }
        let mut labels: Vec<_> = summary.labels.iter().collect();
        labels.sort_by_cached_key(|(label, _)| label_order(label));

        let Rescaling { columns, typical_norm, filled_nonzeros } =
            columns::choose(&summary, features.iter().copied()).unwrap_or(Rescaling {
                columns: vec![],
                typical_norm,
                filled_nonzeros: 0,
            });
        let nonzeros = nonzeros.saturating_add(filled_nonzeros);
        let stats = DataStats {
            shape: Shape::new(rows, nonzeros, features.len() as u32, labels.len() as u32),
            typical_norm: typical_norm.into(),
            columns,
            frequency_steps: Vec::new(),
            classes: labels
                .iter()
                .map(|(l, sum)| ClassStats::new(l, sum.rows, sum.weight()))
                .collect(),
        };
        let contents = Contents {
            stats,
            labels: labels.into_iter().map(|(label, _)| label.to_owned()).collect(),
            keys: features.iter().map(|&(key, _)| key).collect(),
            vocabulary,
        };
        let feature_rows =
            features.iter().map(|&(_, rows)| u32::try_from(rows).unwrap_or(u32::MAX)).collect();
        let index_names = std::mem::take(&mut summary.index_names);
        drop((summary, features));
        let catalogue =
            Self::indexed(options.for_model(is_text), contents, feature_rows, index_names);
        catalogue.check_index_names().map(|()| catalogue)
    }

    fn check_index_names(&self) -> Result<()> {
        let names = &self.index_names;
        if !self.has_index_names() {
            return Ok(());
        }
        if let Some(key) = self.feature_keys().iter().find(|&&key| key >= names.len() as u64) {
            return Err(Error::bad_input(format!("feature {key} has no name, but others do")));
        }
        match (0..).zip(names.iter()).find(|&(index, name)| self.index_named(name) != Some(index)) {
            Some((_, name)) => Err(Error::bad_input(format!("two features are called `{name}`"))),
            None => Ok(()),
        }
    }

    fn indexed(
        options: ReadOptions,
        mut contents: Contents,
        feature_rows: Vec<u32>,
        index_names: Names,
    ) -> Self {
        contents.stats.frequency_steps = DataStats::frequency_steps_of(&feature_rows);
        let labels = contents.labels.iter().map(|label| label_key(label.as_bytes()));
        // An old model may have a class `101.0`, which is now read as `101`.
        let old_labels = contents.labels.iter().filter(|_| options.untyped_cells);
        let respelt = old_labels.map(|label| label_key(crate::standard_label(label).as_bytes()));
        let class_by_label = respelt.zip(0..).chain(labels.zip(0..)).collect();
        let keys = contents.keys.iter().enumerate().map(|(number, &key)| (key, number as u32 + 1));
        Self {
            featuriser: Featuriser::new(&options),
            options,
            feature_rows,
            index_names,
            index_by_name: OnceLock::new(),
            class_by_label,
            feature_by_key: KeyMap::from_pairs(keys),
            rescaler: Rescaler::new(&contents.stats.columns),
            contents,
        }
    }

    /// The stored form, which starts with its version.
    pub fn to_bytes(&self) -> Vec<u8> {
        let options = serde_json::to_string(&self.options).expect("they are plain data");
        let about = (options, &self.feature_rows, &self.index_names);
        let bytes = postcard::to_extend(&about, [MARK, &[VERSION.number() as u8]].concat());
        self.contents.append_to(bytes.expect("it can be serialized"))
    }

    /// Reads what [`to_bytes`](Self::to_bytes) wrote, or a catalogue of an earlier version.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        let versioned = bytes.strip_prefix(MARK).and_then(<[u8]>::split_first);
        let current = versioned.filter(|&(&version, _)| version != 2);
        current.map_or(Ok(()), |(&version, _)| VERSION.check(version.into()))?;
        let parse = || -> postcard::Result<_> {
            let (options, rows, names, mut contents, rest): (
                ReadOptions,
                Vec<u32>,
                _,
                Contents,
                _,
            );
            match versioned {
                Some((2, mut bytes)) => {
                    (options, bytes) = version_2::take_options(bytes)?;
                    ((rows, names, contents), rest) = postcard::take_from_bytes(bytes)?;
                }
                Some((_, bytes)) => {
                    let json: &str;
                    ((json, rows, names, contents), rest) = postcard::take_from_bytes(bytes)?;
                    let Ok(parsed) = serde_json::from_str(json) else { return Ok(None) };
                    options = parsed;
                }
                None => {
                    (options, contents, rest) = version_1::parse(bytes)?;
                    (rows, names) = (Vec::new(), Names::default());
                }
            }
            match &mut contents.vocabulary {
                _ if rest.is_empty() => {}
                Some(vocabulary) => vocabulary.scales = postcard::from_bytes(rest)?,
                None => contents.stats.columns = postcard::from_bytes(rest)?,
            }
            let is_sound = contents.is_sound()
                && [0, contents.keys.len()].contains(&rows.len())
                && options.validate().is_ok();
            Ok(is_sound.then(|| Self::indexed(options, contents, rows, names)))
        };
        let damaged = || Error::damaged("the catalogue of labels and features is damaged");
        parse().ok().flatten().ok_or_else(damaged)
    }

    /// Leaves out the read options and the names of indices, so that the same rows in another
    /// format have the same digest.
    pub fn digest(&self) -> Digest {
        Digest::of(&self.contents.append_to(Vec::new()))
    }

    /// The catalogue's part of a model's fingerprint. It covers [`digest`](Self::digest), which has
    /// the labels and all that gives a feature its value, and the names by which a row's cells are
    /// found: those of a table's columns, or of a matrix's.
    pub fn prediction_digest(&self) -> Digest {
        let columns = Vec::from_iter(self.input_columns());
        let parts = postcard::to_stdvec(&(self.digest(), columns, &self.index_names));
        Digest::of(&parts.expect("it can be serialized"))
    }

    pub fn stats(&self) -> &DataStats {
        &self.contents.stats
    }

    pub fn shape(&self) -> Shape {
        self.contents.stats.shape
    }

    pub fn options(&self) -> &ReadOptions {
        &self.options
    }

    /// By class: integers in numeric order, then other labels in byte order.
    pub fn labels(&self) -> &[String] {
        &self.contents.labels
    }

    pub fn class_of(&self, label: impl AsRef<[u8]>) -> Option<u32> {
        self.class_by_label.get(&label_key(label.as_ref())).copied()
    }

    /// By feature number. Keys mean the same in every catalogue, so they match two models' features.
    pub fn feature_keys(&self) -> &[u64] {
        &self.contents.keys
    }

    #[inline]
    pub fn feature_of(&self, key: u64) -> Option<u32> {
        self.feature_by_key.get(key).checked_sub(1)
    }

    /// By feature number, how many training rows have the feature. For the bins of a number column
    /// it is an estimate. It is empty in a catalogue of version 1.
    pub fn feature_rows(&self) -> &[u32] {
        &self.feature_rows
    }

    /// Whether the model reads text or tables, and not numbered features.
    pub fn is_text(&self) -> bool {
        self.contents.vocabulary.is_some()
    }

    /// The columns of a table that features are made from. There are none for numbered features.
    pub fn input_columns(&self) -> impl Iterator<Item = &str> {
        self.featuriser.inputs().iter().filter(|_| self.is_text()).map(|input| &*input.name)
    }

    /// The feature's name for people: `red cup` for words, `[ re]` for characters, `brand = Acme`,
    /// or `price near 9.5`. With several text columns, the column comes first, as in `title: red`.
    /// A numbered feature has the name that it was given, or else its index.
    pub fn feature_name(&self, feature: u32) -> String {
        let key = self.contents.keys[feature as usize];
        match &self.contents.vocabulary {
            Some(vocabulary) => vocabulary.name(feature),
            None if key < self.index_names.len() as u64 => {
                self.index_names.get(key as usize).into()
            }
            None => key.to_string(),
        }
    }

    /// Whether the model was trained on a matrix whose columns have names.
    pub fn has_index_names(&self) -> bool {
        self.index_names.len() > 0
    }

    /// The names of that matrix's columns, in order.
    pub fn index_names(&self) -> impl Iterator<Item = &str> {
        self.index_names.iter()
    }

    fn index_named(&self, name: &str) -> Option<u64> {
        self.name_index().by_hash.get(&label_key(name.as_bytes())).copied()
    }

    fn name_index(&self) -> &NameIndex {
        self.index_by_name.get_or_init(|| NameIndex {
            by_hash: self.index_names().map(|name| label_key(name.as_bytes())).zip(0..).collect(),
            has_numbers: self.index_names().any(|name| name.parse::<u64>().is_ok()),
        })
    }

    /// For text, each feature's inverse document frequency. For a category or a bin it is a
    /// factor of up to 1, which is lower the more rows have the feature.
    pub fn idf(&self) -> Option<&[f32]> {
        self.contents.vocabulary.as_ref().map(Vocabulary::idf)
    }

    /// About how much memory it takes.
    pub fn memory_bytes(&self) -> usize {
        let Contents { labels, keys, vocabulary, .. } = &self.contents;
        let labels: usize = labels.iter().map(|label| label.len() + 128).sum();
        let words = vocabulary.as_ref().map_or(0, Vocabulary::memory_bytes)
            + self.index_names.memory_bytes()
            + 48 * self.index_names.len();
        let columns = 2 * self.rescaler.memory_bytes();
        labels + keys.len() * 12 + words + columns + self.feature_by_key.memory_bytes()
    }

    /// The most memory that [`Self::from_bytes`] takes, with the stored bytes themselves, for a
    /// catalogue of this shape and stored size.
    pub fn most_memory_bytes(shape: Shape, stored_bytes: u64) -> u64 {
        let (features, classes) = (u64::from(shape.features), u64::from(shape.classes));
        2 * stored_bytes
            + 24 * features
            + KeyMap::most_memory_bytes(features)
            + 192 * classes
            + 4096
    }

    /// Fails only if a text model is given numbers, or the reverse.
    pub fn encode(&self, row: &RawRow) -> Result<EncodedRow> {
        if row.is_text() != self.is_text() {
            let (model, row) =
                if self.is_text() { ("text", "numbers") } else { ("numbers", "text") };
            return Err(Error::bad_input(format!("the model reads {model}, but was given {row}")));
        }
        let (mut features, mut values) = (Vec::new(), row.values.clone());
        self.renumber(&row.keys, &mut features, &mut values);
        Ok(EncodedRow { class: self.class_of(&row.label), weight: row.weight, features, values })
    }

    /// Overwrites `features`, and turns raw `values` into the ones that go with them.
    pub(crate) fn renumber(&self, keys: &[u64], features: &mut Vec<u32>, values: &mut Vec<f32>) {
        const UNKNOWN: u32 = u32::MAX;
        features.clear();
        features.extend(keys.iter().map(|&key| self.feature_of(key).unwrap_or(UNKNOWN)));
        if features.contains(&UNKNOWN) {
            let mut known = features.iter().map(|&feature| feature != UNKNOWN);
            values.retain(|_| known.next() == Some(true));
            features.retain(|&feature| feature != UNKNOWN);
        }
        if let Some(vocabulary) = &self.contents.vocabulary {
            vocabulary.weigh(features, values);
        }
    }

    /// What the last step of ingest does to a row. Queries never need it.
    pub(crate) fn rescaler(&self) -> &Rescaler {
        &self.rescaler
    }
}

impl Contents {
    fn append_to(&self, bytes: Vec<u8>) -> Vec<u8> {
        let columns = &self.stats.columns;
        let bytes = postcard::to_extend(self, bytes).expect("it can be serialized");
        // Only numbered features have rescaled columns, and only a vocabulary has scales.
        let with_more = match &self.vocabulary {
            Some(Vocabulary { scales, .. }) if !scales.is_empty() => {
                postcard::to_extend(scales, bytes)
            }
            None if !columns.is_empty() => postcard::to_extend(columns, bytes),
            _ => Ok(bytes),
        };
        with_more.expect("they can be serialized")
    }

    fn is_sound(&self) -> bool {
        let shape = self.stats.shape;
        let (classes, features) = (shape.classes as usize, shape.features as usize);
        [self.labels.len(), self.stats.classes.len()] == [classes; 2]
            && self.keys.len() == features
            && self.stats.columns.iter().all(|column| column.is_sound(shape))
            && self.vocabulary.as_ref().is_none_or(|vocabulary| vocabulary.is_sound(&self.keys))
            && (1..=MAX_EXAMPLE_BLOCKS).contains(&shape.example_blocks.into())
    }
}

/// The fewest rows that must have a feature for it to be kept.
pub(crate) fn min_count(options: &ReadOptions, is_text: bool) -> u64 {
    options.min_count.unwrap_or(if is_text { TEXT_MIN_COUNT } else { 1 })
}

fn check_trainable(summary: &Summary, options: &ReadOptions) -> Result<()> {
    // A line of CSV has no spaces, so it reads as one label, or as a list of them.
    let only_labels = summary.features.is_empty() && summary.text_rows == 0;
    let problem = match summary.labels.keys().next() {
        None => "the data has no rows".to_owned(),
        Some(_) if summary.text_rows > 0 && summary.numeric_rows > 0 => {
            "some files hold raw text and others numbered features; train on one kind".to_owned()
        }
        Some(only) if summary.labels.len() == 1 => {
            format!("every row has the label `{only}`, and a classifier needs at least two classes")
        }
        Some(_) if only_labels && options.first_label => {
            "no row has a feature, so the file may be CSV; to read a table, name its columns"
                .to_owned()
        }
        Some(_) if summary.text_rows > 0 && options.same_indices && !options.remembered => {
            "--same-indices applies to numbered features, not to text or tables".to_owned()
        }
        Some(_) if summary.features.len() >= u32::MAX as usize => "too many features".to_owned(),
        Some(_) => return Ok(()),
    };
    Err(Error::bad_input(problem))
}

/// The sort is stable and starts from byte order, which therefore breaks ties.
fn label_order(label: &str) -> (bool, i128) {
    label.parse().map_or((true, 0), |number| (false, number))
}

/// Names a data set, given the digests of its catalogue and of its example blocks in order.
pub fn data_hash(catalogue: Digest, example_blocks: &[Digest]) -> Digest {
    let mut hasher = Hasher::default();
    hasher.update(b"rotamax data").update(&catalogue.0);
    for block in example_blocks {
        hasher.update(&block.0);
    }
    hasher.finish()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_number_of_example_blocks_is_read_back_and_not_derived_again() {
        let shape = Shape { example_blocks: 7, ..Shape::new(10_000, 0, 0, 1) };
        assert_ne!(shape, Shape::new(10_000, 0, 0, 1));
        let classes = vec![ClassStats::new("a", 10_000, 10_000.0)];
        let stats = DataStats {
            shape,
            typical_norm: 1.0,
            classes,
            columns: Vec::new(),
            frequency_steps: Default::default(),
        };
        let contents =
            Contents { stats, labels: vec!["a".into()], keys: Vec::new(), vocabulary: None };
        let bytes =
            Catalogue::indexed(ReadOptions::default(), contents, Vec::new(), Names::default())
                .to_bytes();
        assert_eq!(Catalogue::from_bytes(&bytes).unwrap().shape(), shape);
    }
}
