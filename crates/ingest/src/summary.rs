//! Summaries, which hold everything that the catalogue needs to know about some rows except their
//! terms. A summary adds only integers, so the order in which summaries are merged does not matter.

use std::collections::{BTreeMap, BTreeSet};

use rotamax_algorithm::RowSample;
use rotamax_base::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::{
    labels::Labels,
    recurrence::RecurrenceSample,
    sample::Sample,
    suspects::{Mark, Suspect},
    vectors::VectorSummary,
    weights::WeightCounts,
};
use rotamax_features::{ClassSample, Featuriser, NumberSamples, TextSample, TextSizes, TextSurvey};
use rotamax_sources::{
    BadRowLog, CellTypes, Evidence, LineCounts, Lists, Names, ReadOptions, is_number_label,
    one_too_many, other_vector_length,
};

/// Squared norms are counted in buckets: their f64 bits, rounded to 7 bits of mantissa.
const NORM_BITS_DROPPED: u32 = 45;

/// The longest this share of the rows count as outliers. Rows whose `‖x‖²` is over [`HUGE_NORM`] times
/// the typical one are probably mistakes, so more of them are needed before they count.
const LONG_SHARE: f64 = 0.005;
const HUGE_SHARE: f64 = 0.05;
const HUGE_NORM: f64 = 1e5;

/// A value is far under the others if its square is under this share of their mean square.
const TINY_SQUARE: f64 = 1.0 / 64.0;
/// The most `‖x‖²` of a row that has been normalised, and then written with a few digits.
const LONGEST_NORMALISED: f64 = 1.001;

/// The result of [`Summary::choose_features`]. Its options give the features of every text column.
#[derive(Clone, Debug)]
pub enum FeatureChoice {
    /// The rows have been read with the right features, and ingest goes on with these options.
    AsRead(ReadOptions),
    /// Ingest must start again, with these options.
    ReadAgain(ReadOptions),
}

/// The labels, counts and samples of some rows. Each parser makes one, and they are merged into the
/// summary of the whole data set. The default is the summary of no rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub(crate) numeric_rows: u64,
    pub(crate) text_rows: u64,
    /// See [`rotamax_sources::PieceReader::take_hash_of_rows`].
    pub(crate) hash_of_rows: u64,
    /// Whether some of the rows come from a file that names its columns.
    pub(crate) has_tables: bool,
    /// The columns that all the Parquet files of numbered features have.
    pub(crate) lists: Option<Lists>,
    pub(crate) labels: Labels,
    /// How many rows are [blank](rotamax_algorithm::BlankRows), by the key of their label.
    pub(crate) blank_rows: BTreeMap<u64, u64>,
    /// How many rows come from [`ReadOptions::label_names`], by the key of their label.
    pub(crate) name_rows: BTreeMap<u64, u64>,
    pub(crate) row_sample: RowSample,
    pub(crate) recurrence: RecurrenceSample,
    pub(crate) weights: WeightCounts,
    /// The sum of the squares of the rows' lengths. See [`crate::Numbered::row_spread`].
    pub(crate) squared_lengths: u64,
    /// The highest index of a numbered feature.
    pub(crate) highest_index: u64,
    /// A histogram of the `‖x‖²` of the rows of numbered features, by [`norm_bucket`].
    pub(crate) norms: BTreeMap<u32, u64>,
    /// A sample of the rows of numbered features that are neither empty nor of unit length.
    pub(crate) sample: Sample,
    /// A sample of the rows of unit length that [may have a tiny column](may_have_tiny_column).
    pub(crate) unit_sample: Sample,
    pub(crate) numbers: NumberSamples,
    /// What the rows have in each vector column.
    pub(crate) vectors: Vec<VectorSummary>,
    pub(crate) text_sizes: TextSizes,
    /// A sample of the texts, if their terms are to be chosen.
    pub(crate) text_sample: TextSample,
    /// What [`Self::choose_features`] has measured on that. See [`TextSample::factors_of_joined`].
    #[serde(skip)]
    pub(crate) factors_of_joined: Vec<(usize, u8)>,
    /// The types of the cells in each column that features are made from.
    pub(crate) column_types: Vec<CellTypes>,
    /// A sample of the rows that have several groups of features.
    pub(crate) by_class: ClassSample,
    /// The name of each index, if the rows came from a matrix whose columns have names.
    pub(crate) index_names: Names,
    /// The rows that may be junk, by label. It has only labels that no other row has.
    pub(crate) suspects: BTreeMap<String, Suspect>,
    pub(crate) bad_rows: BadRowLog,
    /// The number of lines in each piece, with which the bad rows and the suspect rows are located.
    pub(crate) lines: LineCounts,
    /// The number of rows with a text or a category that is not UTF-8. They are not bad rows.
    pub(crate) rows_not_utf8: u64,
    /// The labels that may stand for missing ones.
    pub(crate) marks: BTreeMap<String, Mark>,
    /// The dialects of the files, and what the rows have shown of them.
    pub(crate) dialects: BTreeSet<String>,
    pub(crate) evidence: Evidence,
    /// The model that the rows are added to, as [`crate::ParentReader`] has described it. It is empty if there is none.
    pub(crate) parent: Vec<u8>,
}

impl Summary {
    /// The number of rows that the summary covers.
    pub(crate) fn rows(&self) -> u64 {
        self.numeric_rows.saturating_add(self.text_rows)
    }

    /// The number of distinct labels, and the size of their names and those of a matrix's columns.
    pub fn classes_and_name_bytes(&self) -> (u64, u64) {
        let label_bytes: usize = self.labels.keys().map(str::len).sum();
        (self.labels.len() as u64, (label_bytes + self.index_names.memory_bytes()) as u64)
    }

    /// The most bins into which the number columns can be cut.
    pub fn most_bins(&self) -> u64 {
        self.numbers.most_bins()
    }

    /// Adds the summary of other rows. The order of merging does not change the result.
    pub fn merge(&mut self, other: Self) {
        if other == Self::default() {
            return;
        }
        if *self == Self::default() {
            return *self = other;
        }
        self.highest_index = self.highest_index.max(other.highest_index);
        self.parent.extend(other.parent);
        self.numeric_rows = self.numeric_rows.saturating_add(other.numeric_rows);
        self.text_rows = self.text_rows.saturating_add(other.text_rows);
        self.squared_lengths = self.squared_lengths.saturating_add(other.squared_lengths);
        self.hash_of_rows = self.hash_of_rows.wrapping_add(other.hash_of_rows);
        self.has_tables |= other.has_tables;
        self.lists = Lists::common(self.lists, other.lists);
        self.labels.merge(&other.labels);
        for (label, rows) in other.blank_rows {
            let total = self.blank_rows.entry(label).or_default();
            *total = total.saturating_add(rows);
        }
        for (label, rows) in other.name_rows {
            *self.name_rows.entry(label).or_default() += rows;
        }
        self.row_sample.merge(&other.row_sample);
        self.recurrence.merge(other.recurrence);
        self.weights.merge(other.weights);
        for (bucket, rows) in other.norms {
            let total = self.norms.entry(bucket).or_default();
            *total = total.saturating_add(rows);
        }
        self.sample.merge(other.sample);
        self.unit_sample.merge(other.unit_sample);
        self.numbers.merge(other.numbers);
        self.vectors.resize(self.vectors.len().max(other.vectors.len()), VectorSummary::default());
        self.vectors.iter_mut().zip(other.vectors).for_each(|(ours, theirs)| ours.merge(theirs));
        self.text_sizes.merge(other.text_sizes);
        self.text_sample.merge(other.text_sample);
        CellTypes::merge_columns(&mut self.column_types, &other.column_types);
        self.by_class.merge(other.by_class);
        if other.index_names > self.index_names {
            self.index_names = other.index_names;
        }
        self.bad_rows.merge(other.bad_rows);
        self.lines.merge(other.lines);
        self.rows_not_utf8 = self.rows_not_utf8.saturating_add(other.rows_not_utf8);
        self.dialects.extend(other.dialects);
        self.evidence.merge(other.evidence);
        for (label, theirs) in other.marks {
            if self.marks.get(&label).is_none_or(|ours| theirs < *ours) {
                self.marks.insert(label, theirs);
            }
        }
        for (label, theirs) in other.suspects {
            theirs.add_to(&mut self.suspects, label);
        }
        self.clear_suspects();
    }

    /// Chooses the features of the text columns for which `options` leaves them open. The summary
    /// must cover all the rows, and they must have been read with `options`. The rows are also read
    /// again if some of them have turned out to be bad, and may be skipped.
    ///
    /// It uses up the sample of the texts, and runs up to this many `tasks` at once on the current rayon pool.
    pub fn choose_features(&mut self, options: &ReadOptions, tasks: usize) -> FeatureChoice {
        let sample = std::mem::take(&mut self.text_sample);
        let choice = self.choose_features_on(&sample, options, tasks);
        if let FeatureChoice::AsRead(options) = &choice {
            self.factors_of_joined = sample.factors_of_joined(options);
        }
        choice
    }

    /// The most memory that each task of [`Self::choose_features`] takes.
    pub fn choosing_bytes(&self) -> u64 {
        self.text_sample.trial_bytes()
    }

    /// What [`Self::choose_features`] gives if no trial has a clear result. It costs nothing.
    pub fn likely_features(&self, options: &ReadOptions) -> FeatureChoice {
        self.choose_features_on(&TextSample::default(), options, 1)
    }

    fn choose_features_on(
        &self,
        sample: &TextSample,
        options: &ReadOptions,
        tasks: usize,
    ) -> FeatureChoice {
        if options.bad_row_limit() > 0 && self.has_missing_labels(options) {
            return FeatureChoice::ReadAgain(ReadOptions {
                nan_is_missing: true,
                ..options.clone()
            });
        }
        if options.bad_row_limit() > 0 && self.check_vector_lengths(options).is_err() {
            let vector_lengths = self.vectors.iter().map(VectorSummary::length).collect();
            return FeatureChoice::ReadAgain(ReadOptions { vector_lengths, ..options.clone() });
        }
        let is_text = self.text_rows > 0 && self.numeric_rows == 0;
        let copies = (self.rows() as f64 / self.row_sample.distinct_rows().max(1.0)).round() as u64;
        let survey = TextSurvey {
            sizes: &self.text_sizes,
            sample,
            by_class: &self.by_class,
            rows: self.rows(),
            copies: copies.max(1),
            classes: self.labels.len() as u64,
        };
        match (is_text && options.chooses_features()).then(|| survey.choose(options, tasks)) {
            None => FeatureChoice::AsRead(options.clone()),
            Some(chosen) if Featuriser::new(&chosen).is_same_as(&Featuriser::new(options)) => {
                FeatureChoice::AsRead(chosen)
            }
            Some(chosen) => FeatureChoice::ReadAgain(chosen),
        }
    }

    /// Names the first row whose vector does not have its column's length, if there is one.
    pub(crate) fn check_vector_lengths(&self, options: &ReadOptions) -> Result<()> {
        let featuriser = Featuriser::new(options);
        let columns = featuriser.vector_inputs().iter().zip(&self.vectors);
        let odd = columns.filter_map(|(input, it)| {
            Some((it.first_of_other_length()?, &input.name, it.length()))
        });
        let Some(((place, found), name, usual)) = odd.min() else { return Ok(()) };
        let reason =
            other_vector_length(found as usize, usual as usize).at(format_args!("column `{name}`"));
        Err(one_too_many(&reason.message, 0).at(self.lines.locate(place)))
    }

    /// The most features that the vector columns can have together, whatever their bases.
    pub(crate) fn vector_features(&self) -> u32 {
        self.vectors.iter().map(|column| column.length() + 2).sum()
    }

    /// The memory that the vector columns' samples take, now and once they are full.
    pub(crate) fn vector_sample_bytes(&self) -> (usize, usize) {
        let sum = |bytes: fn(&VectorSummary) -> usize| self.vectors.iter().map(bytes).sum();
        (sum(VectorSummary::memory_bytes), sum(VectorSummary::full_bytes))
    }

    /// Whether the labels, apart from the marks of missing values, are all numbers.
    pub(crate) fn has_number_labels(&self, options: &ReadOptions) -> bool {
        let mut others =
            self.labels.keys().filter(|label| !options.is_unsettled_mark(label)).peekable();
        others.peek().is_some() && others.all(is_number_label)
    }

    /// Whether some marks have been taken for classes, although among numbers they are missing values.
    pub(crate) fn has_missing_labels(&self, options: &ReadOptions) -> bool {
        options.missing_labels.is_empty()
            && !self.marks.is_empty()
            && self.has_number_labels(options)
    }

    /// Forgets the suspect rows whose label has turned out to have other rows.
    pub(crate) fn clear_suspects(&mut self) {
        self.suspects.retain(|label, suspect| {
            self.labels.get(label).is_some_and(|it| it.rows == suspect.rows)
        });
    }

    /// The stored form, in which a summary passes between the tasks of ingest.
    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a summary can be serialized")
    }

    /// Reads what [`to_bytes`](Self::to_bytes) wrote.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        let summary = postcard::from_bytes(bytes).ok().filter(|it: &Self| it.labels.is_sound());
        summary.ok_or_else(|| Error::damaged("the summary of the rows is damaged"))
    }

    /// The approximate memory that the summary takes. A merge briefly needs as much again as both
    /// sides.
    pub fn memory_bytes(&self) -> usize {
        self.labels.memory_bytes()
            + self.row_sample.memory_bytes()
            + self.recurrence.memory_bytes()
            + self.weights.memory_bytes()
            + self.norms.len() * 24
            + (self.blank_rows.len() + self.name_rows.len()) * 32
            + 4 * self.parent.len()
            + self.index_names.memory_bytes()
            + self.suspects.values().map(Suspect::memory_bytes).sum::<usize>()
            + self.evidence.memory_bytes()
            + self.bad_rows.memory_bytes()
            + self.lines.memory_bytes()
            + self.sample.memory_bytes()
            + self.unit_sample.memory_bytes()
            + self.numbers.memory_bytes()
            + self.by_class.memory_bytes()
            + self.text_sample.memory_bytes()
            + self.vector_sample_bytes().0
    }

    /// The squared norms of the rows of numbered features, to within 0.4%.
    pub(crate) fn row_norms(&self) -> RowNorms {
        RowNorms::of(&Vec::from_iter(self.norm_counts(|_| true)))
    }

    /// The squared norm of each wanted [`norm_bucket`], in order, with its number of rows.
    pub(crate) fn norm_counts(
        &self,
        is_wanted: fn(u32) -> bool,
    ) -> impl Iterator<Item = (f64, f64)> {
        let wanted = self.norms.iter().filter(move |&(&bucket, _)| is_wanted(bucket));
        wanted.map(|(&bucket, &rows)| (norm_of(bucket), rows as f64))
    }
}

/// The `‖x‖²` of a typical row and of a long one. Empty rows do not count.
#[derive(Clone, Copy)]
pub(crate) struct RowNorms {
    pub typical: f64,
    pub long: f64,
    /// The mean, in which the longest [`HUGE_SHARE`] of the rows count only as much as the next.
    pub mean: f64,
}

impl RowNorms {
    /// Finds them in a list of norms in ascending order, each with its number of rows.
    pub fn of(norms: &[(f64, f64)]) -> Self {
        let all_rows: f64 = norms.iter().map(|&(_, rows)| rows).sum();
        let quantile = |share: f64| {
            let mut left = share * all_rows;
            let found = norms.iter().find(|&&(_, rows)| {
                left -= rows;
                left <= 0.0
            });
            found.map_or(1.0, |&(norm, _)| norm)
        };
        let (typical, long) = (quantile(0.5), quantile(1.0 - LONG_SHARE));
        let is_huge = long > HUGE_NORM * typical;
        let ordinary = quantile(1.0 - HUGE_SHARE);
        let sum: f64 = norms.iter().map(|&(norm, rows)| norm.min(ordinary) * rows).sum();
        Self { typical, long: if is_huge { ordinary } else { long }, mean: sum / all_rows.max(1.0) }
    }
}

/// The `‖x‖²` of the rows in this [`norm_bucket`].
fn norm_of(bucket: u32) -> f64 {
    f64::from_bits(u64::from(bucket) << NORM_BITS_DROPPED)
}

/// Whether the rows in this [`norm_bucket`] have unit length. The user has normalised such a row
/// already, so it says nothing about which columns are too large.
pub(crate) fn is_unit_length(bucket: u32) -> bool {
    (0.98..=1.02).contains(&norm_of(bucket))
}

/// Whether a row of unit length may have had a tiny column added to it. Either a value is far under
/// the others, or the row is slightly too long. Few rows of plain tf-idf are like that, so such data
/// is spared the cost of a sample.
pub(crate) fn may_have_tiny_column(values: &[f32]) -> bool {
    let squares = values.iter().map(|&value| f64::from(value) * f64::from(value));
    let (sum, least) = squares.fold((0.0, f64::MAX), |(sum, least), it| (sum + it, it.min(least)));
    least * (values.len() as f64) < TINY_SQUARE || sum > LONGEST_NORMALISED
}

/// The bucket of a row's `‖x‖²` in the histogram of norms.
pub(crate) fn norm_bucket(values: &[f32]) -> u32 {
    let squared: f64 = values.iter().map(|&value| f64::from(value) * f64::from(value)).sum();
    ((squared.to_bits() + (1 << (NORM_BITS_DROPPED - 1))) >> NORM_BITS_DROPPED) as u32
}
