//! The numbering of a data set's labels and features, which a model keeps.

use std::cmp::Reverse;

use foldhash::HashMap;
use rotamax_algorithm::{ClassStats, Column, DataStats, MAX_EXAMPLE_BLOCKS, Shape};
use rotamax_base::{Digest, Error, Hasher, Result};
use serde::{Deserialize, Serialize};

use crate::{
    EncodedRow, Format, RawRow, ReadOptions, Summary,
    columns::{self, Rescaling},
    key_map::KeyMap,
    names::Names,
    read::text,
    rescaler::Rescaler,
    summary::{LabelKey, label_key},
};

/// A word that only one row has can teach nothing about another row.
const TEXT_MIN_COUNT: u64 = 2;

#[derive(Clone, Debug)]
pub struct Catalogue {
    options: ReadOptions,
    contents: Contents,
    class_by_label: HashMap<LabelKey, u32>,
    /// One more than each key's feature number.
    feature_by_key: KeyMap,
    rescaler: Rescaler,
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
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Vocabulary {
    ngrams: u32,
    names: Names,
    idf: Vec<f32>,
}

impl Catalogue {
    /// `summary` must cover every row of the data set exactly once.
    pub fn from_summary(summary: Summary, options: &ReadOptions) -> Result<Self> {
        check_trainable(&summary, options)?;
        let (rows, is_text) = (summary.rows(), summary.text_rows > 0);
        let min_count = min_count(options, is_text);
        let count = |seen: u32| summary.features[seen as usize].1;

        // Frequent features come first, so that the weights which most rows touch share pages.
        let mut kept: Vec<_> = (0..summary.features.len() as u32).collect();
        kept.retain(|&seen| count(seen) >= min_count);
        if kept.is_empty() && !summary.features.is_empty() {
            return Err(Error::bad_input(format!(
                "no feature is in {min_count} rows or more, so none is left; lower --min-count"
            )));
        }
        kept.sort_by_cached_key(|&seen| Reverse(u32::try_from(count(seen)).unwrap_or(u32::MAX)));
        let mut labels: Vec<_> = summary.labels.iter().collect();
        labels.sort_by_cached_key(|(label, _)| label_order(label));

        let features = kept.iter().map(|&seen| summary.features[seen as usize]);
        let Rescaling { columns, typical_norm, filled_nonzeros } =
            columns::choose(&summary, features).unwrap_or_else(|| Rescaling {
                columns: vec![],
                typical_norm: summary.typical_norm(),
                filled_nonzeros: 0,
            });
        let nonzeros =
            kept.iter().map(|&seen| count(seen)).fold(filled_nonzeros, u64::saturating_add);
        let stats = DataStats {
            shape: Shape::new(rows, nonzeros, kept.len() as u32, labels.len() as u32),
            typical_norm: typical_norm.into(),
            columns,
            classes: labels
                .iter()
                .map(|(l, sum)| ClassStats::new(l, sum.rows, sum.weight()))
                .collect(),
        };
        let contents = Contents {
            stats,
            labels: labels.into_iter().map(|(label, _)| label.clone()).collect(),
            keys: kept.iter().map(|&seen| summary.features[seen as usize].0).collect(),
            vocabulary: is_text.then(|| Vocabulary {
                ngrams: options.ngrams,
                names: kept.iter().map(|&seen| summary.names.get(seen as usize)).collect(),
                idf: kept.iter().map(|&seen| idf(rows, count(seen))).collect(),
            }),
        };
        drop((summary, kept));
        Ok(Self::indexed(options.clone(), contents))
    }

    fn indexed(options: ReadOptions, contents: Contents) -> Self {
        let labels = contents.labels.iter().map(|label| label_key(label.as_bytes()));
        let keys = contents.keys.iter().enumerate().map(|(number, &key)| (key, number as u32 + 1));
        Self {
            // The format was that of the training files. Later files may have another.
            options: ReadOptions { format: Format::Auto, ..options },
            class_by_label: labels.zip(0..).collect(),
            feature_by_key: KeyMap::from_pairs(keys),
            rescaler: Rescaler::new(&contents.stats.columns),
            contents,
        }
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        self.contents.append_to(postcard::to_stdvec(&self.options).expect("it can be serialized"))
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        let parse = || -> postcard::Result<_> {
            let ((options, mut contents), rest) =
                postcard::take_from_bytes::<(_, Contents)>(bytes)?;
            if !rest.is_empty() {
                contents.stats.columns = postcard::from_bytes(rest)?;
            }
            Ok((options, contents))
        };
        match parse() {
            Ok((options, contents)) if contents.is_sound() => Ok(Self::indexed(options, contents)),
            _ => Err(Error::damaged("the catalogue of labels and features is damaged")),
        }
    }

    /// Leaves out the read options, so that the same rows in another format have the same digest.
    pub fn digest(&self) -> Digest {
        Digest::of(&self.contents.append_to(Vec::new()))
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

    pub fn is_text(&self) -> bool {
        self.contents.vocabulary.is_some()
    }

    /// The feature's words, or its index in the files.
    pub fn feature_name(&self, feature: u32) -> String {
        match &self.contents.vocabulary {
            Some(vocabulary) => vocabulary.names.get(feature as usize).to_owned(),
            None => self.contents.keys[feature as usize].to_string(),
        }
    }

    /// For text, each feature's inverse document frequency.
    pub fn idf(&self) -> Option<&[f32]> {
        self.contents.vocabulary.as_ref().map(|vocabulary| &vocabulary.idf[..])
    }

    /// About how much memory it takes.
    pub fn memory_bytes(&self) -> usize {
        let Contents { labels, keys, vocabulary, .. } = &self.contents;
        let labels: usize = labels.iter().map(|label| label.len() + 128).sum();
        let words = vocabulary.as_ref().map_or(0, |v| v.names.memory_bytes() + v.idf.len() * 4);
        let columns = 2 * self.rescaler.memory_bytes();
        labels + keys.len() * 8 + words + columns + self.feature_by_key.memory_bytes()
    }

    /// A row of raw text, cut into features as the training rows were. `label` may be empty.
    pub fn text_row(&self, label: &str, text: &str) -> RawRow {
        let mut row = RawRow { label: label.to_owned(), weight: 1.0, ..RawRow::default() };
        text::Tokenizer::new(self.options.ngrams).fill(text.as_bytes(), &mut row);
        row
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
        if let Some(idf) = self.idf() {
            values.iter_mut().zip(&*features).for_each(|(v, &feature)| *v *= idf[feature as usize]);
            let length = values.iter().map(|value| value * value).sum::<f32>().sqrt();
            values.iter_mut().for_each(|value| *value /= length);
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
        if columns.is_empty() {
            bytes
        } else {
            postcard::to_extend(columns, bytes).expect("they can be serialized")
        }
    }

    fn is_sound(&self) -> bool {
        let shape = self.stats.shape;
        let (classes, features) = (shape.classes as usize, shape.features as usize);
        let named = |words: &Vocabulary| [words.names.len(), words.idf.len()] == [features; 2];
        [self.labels.len(), self.stats.classes.len()] == [classes; 2]
            && self.keys.len() == features
            && self.stats.columns.iter().all(|column| column.is_sound(shape))
            && self.vocabulary.as_ref().is_none_or(named)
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
            "no row has a feature, so the file may be CSV; convert it to LIBSVM or Parquet"
                .to_owned()
        }
        Some(first) if only_labels && first.contains([',', ';']) => {
            format!(
                "no row has a feature, and `{first}` looks like CSV; convert it to LIBSVM or Parquet"
            )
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

/// scikit-learn's smoothed form.
fn idf(rows: u64, rows_with_feature: u64) -> f32 {
    (rotamax_kernel::ln((rows as f64 + 1.0) / (rows_with_feature as f64 + 1.0)) + 1.0) as f32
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
