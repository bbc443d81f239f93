//! The part of a catalogue that does not grow with the number of terms.
//!
//! A stored catalogue is its header followed by its pages, which hold the names of the features.
//! Ingest makes each of these parts in a task of its own, so no node needs the whole.

use std::collections::BTreeMap;

use rotamax_algorithm::{
    BlankRows, ClassStats, Column, ColumnSummary, Copies, DataStats, InheritedColumns, Limit,
    MAX_EXAMPLE_BLOCKS, MutedColumns, RowCoding, RowSample, RowSetSketch, RowSketch, SeenSpread,
    Shape, VectorBasis, Whitening,
};
use rotamax_base::{Digest, Error, Hasher};
use rotamax_sources::{CellTypes, Names, ReadOptions, TermRule};
use serde::{Deserialize, Serialize};

use crate::featuriser::{FeatureGroups, Featuriser};

/// Ends what [`CatalogueHeader::prediction_digest`] covers, for a model of text that does not have
/// [`ReadOptions::uncomposed_text`]. So the models of earlier releases keep their fingerprints.
const COMPOSED_TEXT: &[u8] = b"composed text";
/// Follows that, for a model whose text has [`TermRule::Fine`].
const FINE_TERMS: &[u8] = b"fine terms";
/// The same for [`TermRule::Early`].
const EARLY_TERMS: &[u8] = b"early terms";

/// The memory that a feature takes in addition to its name, for the name's offset, its key and its
/// run.
const FEATURE_BYTES: usize = 8 + 8 + 4;
/// The memory that a label, or the name of a matrix's column, takes in addition to its text.
const LABEL_BYTES: usize = 128;

/// Everything in a catalogue except the names of its features.
#[derive(Clone, Debug)]
pub struct CatalogueHeader {
    /// The options with which the rows were read.
    pub options: ReadOptions,
    /// The name of each index, if the rows came from a matrix whose columns have names.
    pub index_names: Names,
    /// What a warm start has taken over from its parent.
    pub inherited: Inherited,
    /// What ingest found in the rows.
    pub contents: Contents,
    /// The types that each of the [`rotamax_sources::FeatureColumns`] held in training. It is empty
    /// for numbered features, and if the release that read the data did not record them.
    pub column_types: Vec<CellTypes>,
    /// A sketch of each class's rows, which shows a warm start what is new. It is empty in a compact
    /// file, if the rows were added to a parent's, and if a release before 0.6.0 read the data.
    pub sketches: Vec<RowSketch>,
    /// The hashes of some rows, which show a warm start what is gone. It is empty if the `sketches` are.
    pub row_sample: RowSample,
    /// It shows a warm start the loss of a row that is not sampled. It is empty in a compact file, for small
    /// data, and if a release before 0.8.0 read the data.
    pub row_set: RowSetSketch,
    /// Whether an earlier release than the model's own read the data. The same rows may then give other
    /// example blocks, statistics or an order of classes, so an audit may be unable to check the model.
    pub has_earlier_blocks: bool,
    /// The [hash](rotamax_sources::PieceReader::take_hash_of_rows) of the rows as they were read, before any label map.
    /// Releases before 0.13.0 did not record it. No fingerprint covers it.
    pub hash_of_rows: Option<u64>,
}

/// What a model has taken from the names of its parent's columns.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum Inherited {
    #[default]
    Nothing,
    /// They are its own `index_names`.
    Names,
    /// They may not be true of its indices. They only serve to refuse a table that has them.
    Order(Names),
}

/// The part of a header that depends only on the rows, and not on the files that they came in.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Contents {
    /// The statistics from which training takes its settings.
    #[serde(with = "StoredStats")]
    pub stats: DataStats,
    /// The label of each class.
    pub labels: Vec<String>,
    /// How text and tables become features. It is `None` for numbered features.
    pub groups: Option<FeatureGroups>,
    /// Describes every feature, in order. Common features come first, so that the weights which
    /// most rows touch lie together.
    pub runs: Vec<FeatureRun>,
    /// How many terms the rows had, and how many were kept.
    pub term_counts: TermCounts,
}

/// The form in which a catalogue stores its [`DataStats`]. Saved models' fingerprints cover it, so it
/// must not change.
#[derive(Serialize, Deserialize)]
#[serde(remote = "DataStats")]
struct StoredStats {
    shape: Shape,
    typical_norm: f64,
    #[serde(skip)]
    long_norm: f64,
    row_length: f64,
    has_bins: bool,
    classes: Vec<ClassStats>,
    columns: Vec<Column>,
    #[serde(skip)]
    muted: Option<MutedColumns>,
    #[serde(skip)]
    limits: Vec<Limit>,
    #[serde(skip)]
    unclamped_ratios: Vec<(u32, f32)>,
    #[serde(skip)]
    summaries: Vec<ColumnSummary>,
    frequency_steps: Vec<u32>,
    #[serde(skip)]
    mean_norm_ratio: f64,
    #[serde(skip)]
    seen_spreads: Vec<SeenSpread>,
    #[serde(skip)]
    vectors: Vec<VectorBasis>,
    #[serde(skip)]
    copies: Copies,
    #[serde(skip)]
    former_collinearity: f32,
    #[serde(skip)]
    whitening: Whitening,
    #[serde(skip)]
    blank_rows: BlankRows,
    #[serde(skip)]
    table: Vec<rotamax_algorithm::TableColumn>,
    #[serde(skip)]
    earlier_rows: Vec<u64>,
    #[serde(skip)]
    copy_kind: Option<rotamax_algorithm::CopyKind>,
    #[serde(skip)]
    text_columns: rotamax_algorithm::TextColumns,
    #[serde(skip)]
    number_features: Vec<std::ops::Range<u32>>,
    #[serde(skip)]
    tried: rotamax_algorithm::Tried,
}

/// Features with consecutive numbers that are in the same group and in equally many rows.
/// Describing them together keeps the header small.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FeatureRun {
    /// The number of features in the run.
    pub features: u32,
    /// The features' group, which is 0 for numbered features, and 1 for their absences.
    pub group: u16,
    /// The number of rows that have each feature. For the bins of a number column it is an
    /// estimate. Version 1 did not record it, and has 0.
    pub rows: u64,
    /// The features' [`FeatureGroups::term_factor`].
    pub factor: f32,
}

impl FeatureRun {
    /// The run of one [`Limit::absence`], which this many `rows` have.
    pub fn of_absence(rows: u64) -> Self {
        Self { features: 1, group: 1, rows, factor: 1.0 }
    }
}

/// How many terms the training data had. Catalogues before version 3 have zeros.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TermCounts {
    /// The number of distinct terms.
    pub distinct: u64,
    /// For each group, how many times a row had one of its terms, and how many of those times the
    /// term would have been unknown to a model that was trained on all the other rows.
    pub occurrences: BTreeMap<u16, (u64, u64)>,
}

impl CatalogueHeader {
    /// Turns a data set's header into that of a model, which has all the data's limits or none. See
    /// [`rotamax_algorithm::Config::has_limits`].
    #[must_use]
    pub fn keeping_limits(mut self, has_limits: bool) -> Self {
        self.contents.stats.limits.retain(|_| has_limits);
        self
    }

    /// Turns a data set's header into that of a warm start's model, which passes on what it has inherited.
    pub fn inherit_columns(&mut self, inherited: &InheritedColumns) {
        Column::replace(&mut self.contents.stats.columns, inherited.columns.iter().copied());
        Limit::replace(&mut self.contents.stats.limits, inherited.limits.iter().copied());
        let spreads = inherited.seen_spreads.iter().copied();
        SeenSpread::replace(&mut self.contents.stats.seen_spreads, spreads);
    }

    /// Turns the header of another job's data set into that of a model which remembers these columns.
    pub fn remember_columns(&mut self, columns: &rotamax_sources::ModelColumns) {
        let is_text = self.is_text();
        columns.apply_to(&mut self.options, is_text);
    }

    /// How many features are in at least this many rows. They have the lowest numbers.
    pub fn features_in(&self, rows: u64) -> u32 {
        let common = self.contents.runs.iter().take_while(|run| run.rows >= rows);
        common.map(|run| run.features).sum::<u32>().min(self.stats().shape.sparse_features())
    }

    /// The names of its indices, or else those of its parent's columns.
    pub(super) fn stored_names(&self) -> &Names {
        match &self.inherited {
            Inherited::Order(names) => names,
            Inherited::Nothing | Inherited::Names => &self.index_names,
        }
    }

    /// The most memory that reading a header takes, with its stored bytes and with the tables in
    /// which its labels and the names of its indices are looked up.
    pub fn most_memory_bytes(classes: u32, stored_bytes: u64) -> u64 {
        4 * stored_bytes + 96 * u64::from(classes)
    }

    /// Whether no value takes more than two bytes in a run or an example block. That holds for the
    /// rounded values of text and of tables.
    pub fn has_short_values(&self) -> bool {
        let is_short = |it: &FeatureGroups| RowCoding::rounds_to_two_bytes(it.largest_value());
        self.stats().columns.is_empty() && self.contents.groups.as_ref().is_some_and(is_short)
    }

    /// See [`crate::Catalogue::is_text`].
    pub fn is_text(&self) -> bool {
        self.contents.groups.is_some()
    }

    /// Whether the run with this number is a [`Limit::absence`]. Those come last, and have their columns' names.
    pub(super) fn is_absence(&self, run: usize) -> bool {
        !self.is_text() && self.contents.runs[run].group != 0
    }

    /// How many rows have each [`Limit::absence`].
    pub fn rows_of_absences(&self) -> impl Iterator<Item = u64> {
        let runs = self.contents.runs.iter().enumerate();
        runs.filter(|&(run, _)| self.is_absence(run)).map(|(_, run)| run.rows)
    }

    /// See [`crate::Catalogue::has_index_names`].
    pub fn has_index_names(&self) -> bool {
        !self.index_names.is_empty()
    }

    /// See [`crate::Catalogue::labels`].
    pub fn labels(&self) -> &[String] {
        &self.contents.labels
    }

    /// See [`crate::Catalogue::options`].
    pub fn options(&self) -> &ReadOptions {
        &self.options
    }

    /// What training needs to know about the data.
    pub fn stats(&self) -> &DataStats {
        &self.contents.stats
    }

    /// What a whole catalogue takes for its features and labels, beside their names.
    pub(super) fn table_bytes(shape: Shape) -> u64 {
        FEATURE_BYTES as u64 * u64::from(shape.features)
            + LABEL_BYTES as u64 * u64::from(shape.classes)
    }

    /// The memory that the whole catalogue takes, except for its pages.
    pub fn memory_bytes(&self) -> usize {
        let Contents { stats, labels, runs, .. } = &self.contents;
        let names = labels.iter().map(|label| &**label).chain(self.stored_names().iter());
        let labels: usize = names.map(|name| name.len() + LABEL_BYTES).sum();
        let tables = size_of_val(&runs[..])
            + size_of_val(&self.sketches[..])
            + self.row_sample.memory_bytes()
            + self.row_set.memory_bytes()
            + size_of_val(&stats.earlier_rows[..])
            + size_of_val(&stats.columns[..])
            + size_of_val(&stats.summaries[..])
            + size_of_val(&stats.seen_spreads[..])
            + size_of_val(&stats.limits[..])
            + stats.whitening.memory_bytes()
            + size_of_val(&stats.blank_rows.by_class[..])
            + 2 * size_of::<f32>() * stats.shape.vector_features as usize;
        labels + tables + FEATURE_BYTES * stats.shape.features as usize
    }

    /// The header's part of [`crate::Catalogue::digest`].
    pub fn digest(&self) -> Digest {
        let mut bytes = postcard::to_stdvec(&self.contents).expect("a header is plain data");
        if let bases @ [_, ..] = &self.stats().vectors[..] {
            bytes = postcard::to_extend(bases, bytes).expect("bases are plain data");
        }
        Digest::of(&bytes)
    }

    /// The header's part of [`crate::Catalogue::prediction_digest`].
    pub fn prediction_digest(&self) -> Digest {
        let featuriser = Featuriser::new(&self.options);
        let inputs = featuriser.inputs().iter().filter(|_| self.contents.groups.is_some());
        let columns = Vec::from_iter(inputs.map(|input| &input.name));
        let parts = postcard::to_stdvec(&(self.digest(), columns, &self.index_names));
        let mut bytes = parts.expect("names are plain data");
        if let limits @ [_, ..] = &self.stats().limits[..] {
            bytes = postcard::to_extend(limits, bytes).expect("limits are plain data");
        }
        if self.is_text() && !self.options.uncomposed_text {
            bytes.extend_from_slice(COMPOSED_TEXT);
        }
        if self.is_text() && self.options.reads_text() {
            bytes.extend_from_slice(match self.options.term_rule() {
                TermRule::Plain => &[],
                TermRule::Fine => FINE_TERMS,
                TermRule::Early => EARLY_TERMS,
            });
        }
        if let joined @ [_, ..] = &self.options.joined_texts[..] {
            bytes = postcard::to_extend(joined, bytes).expect("names are plain data");
        }
        Digest::of(&bytes)
    }

    /// Whether queries are read as the [`prediction_digest`](Self::prediction_digest) implies. They
    /// are read by the options, which the digest does not hold, so those must give the groups of
    /// features that it does hold. No model that has a digest reads untyped cells.
    pub fn reads_as_its_digest_implies(&self) -> bool {
        let (groups, featuriser) = (&self.contents.groups, Featuriser::new(&self.options));
        !self.options.untyped_cells && groups.as_ref().is_none_or(|it| it.are_made_by(&featuriser))
    }

    /// Whether a header that was read from bytes agrees with itself.
    pub(super) fn is_sound(&self) -> bool {
        let Contents { stats, labels, groups, runs, .. } = &self.contents;
        let shape = stats.shape;
        let run_is_sound = |run: &FeatureRun| match groups {
            Some(groups) if usize::from(run.group) < groups.len() => {
                [0, run.features].contains(&groups.features_of_number(run.group))
            }
            Some(_) => false,
            None => run.group == 0 || *run == FeatureRun::of_absence(run.rows),
        };
        [labels.len(), stats.classes.len()] == [shape.classes as usize; 2]
            && [0, labels.len()].contains(&stats.earlier_rows.len())
            && stats.columns.iter().all(|column| column.is_sound(shape.features))
            && stats.whitening.features().iter().all(|&feature| feature < shape.features)
            && Limit::are_sound(&stats.limits, shape.features)
            && (1..=MAX_EXAMPLE_BLOCKS).contains(&shape.example_blocks.into())
            && groups.as_ref().is_none_or(FeatureGroups::is_sound)
            && runs.iter().all(run_is_sound)
            && self.has_sound_vectors()
            && runs.iter().map(|run| u64::from(run.features)).sum::<u64>()
                == u64::from(shape.features)
            && self.options.validate().is_ok()
    }
}

/// Appends a run to a list of them, and joins it to the last if their features are alike.
pub fn push_run(runs: &mut Vec<FeatureRun>, run: FeatureRun) {
    match runs.last_mut() {
        Some(last) if *last == (FeatureRun { features: last.features, ..run }) => {
            last.features += run.features;
        }
        _ if run.features > 0 => runs.push(run),
        _ => {}
    }
}

/// [`DataStats::frequency_steps`] for the features in these runs.
pub fn frequency_steps(runs: &[FeatureRun]) -> Vec<u32> {
    let at_least = |rows: u64| runs.iter().take_while(move |run| run.rows >= rows);
    (0..32).map(|power| at_least(1 << power).map(|run| run.features).sum()).collect()
}

/// Joins one of a header's digests with those of all the pages, in order.
pub fn catalogue_digest(header: Digest, pages: impl IntoIterator<Item = Digest>) -> Digest {
    let mut hasher = Hasher::default();
    hasher.update(b"rotamax catalogue").update(&header.0);
    for page in pages {
        hasher.update(&page.0);
    }
    hasher.finish()
}

pub(super) fn damaged() -> Error {
    Error::damaged("the catalogue of labels and features is damaged")
}
