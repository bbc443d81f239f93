//! The reading options: how files are read, and which features are made from their rows.

mod feature_columns;
mod format;
mod label_map;
mod missing_labels;
mod row_filter;
mod stored_data;
mod term_choices;
mod text_features;

use std::{collections::BTreeMap, path::Path, slice};

use rotamax_algorithm::{CopyKind, RowVector};
use rotamax_base::{Digest, Error, Result, address::is_address};
use serde::{Deserialize, Deserializer, Serialize};

pub use self::feature_columns::{ColumnKind, FeatureColumn, FeatureColumns};
pub use self::stored_data::ModelColumns;
use self::text_features::LONGEST_WORD_NGRAM;
pub use self::text_features::{CharNgrams, TermRule, TextFeatures};
pub use self::{
    format::Format,
    label_map::LabelMap,
    missing_labels::MissingLabels,
    row_filter::{SplitRule, TestRows, TestSplit},
};

/// The default of [`ReadOptions::min_count`] for text. A word that only one row has can teach
/// nothing about another row.
const TEXT_MIN_COUNT: u64 = 2;
/// The default of [`ReadOptions::max_features`]. Feature numbers then fit in three bytes, with room
/// for the bins of number columns.
const DEFAULT_MAX_FEATURES: u32 = 16_000_000;
const MOST_COLUMNS: usize = 2048;
const LONGEST_COLUMN_NAME_BYTES: usize = 200;
const MOST_SKIPPED_LABEL_BYTES: usize = 16 << 10;
const LABEL_FLAG: &str = "--label-column";
/// The column that holds the label if none is named.
pub(crate) const DEFAULT_LABEL_COLUMN: &str = "label";
/// The column that is read as text if no text, category or number column is named.
pub(crate) const DEFAULT_TEXT_COLUMN: &str = "text";

/// The options that say how training data is read. An option that the user did not give is `None`,
/// empty or false. So an option that was given, but cannot apply to the data, can be refused.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ReadOptions {
    /// The layout of every file.
    pub format: Format,
    /// The version at which to read a Delta table. By default it is the newest. No model keeps it.
    pub table_version: Option<u64>,
    /// The versions at which a command that lists its tables more than once reads them. No model keeps them.
    pub table_versions: BTreeMap<String, u64>,
    /// The longest word n-gram that is a feature of a text, or 0 for no words. If neither this nor
    /// `char_ngrams` is given, both are chosen from the data. Otherwise it is 1 by default.
    pub ngrams: Option<u32>,
    /// The lengths of the character n-grams that are also features of a text.
    pub char_ngrams: Option<CharNgrams>,
    /// The features of particular text columns, by name. They override `ngrams` and `char_ngrams`.
    pub text_features: BTreeMap<String, TextFeatures>,
    /// How texts are cut into words, and their terms counted. It is chosen from the data if the features
    /// of all texts are. See [`Self::term_rule`].
    pub terms: Option<TermRule>,
    /// All the text columns, in the order in which they are joined into one text. If it is empty, each
    /// has its own terms. It is chosen from the data if the features of all texts are.
    #[serde(rename = "join_text", deserialize_with = "one_or_many")]
    pub joined_texts: Vec<String>,
    /// Features in fewer rows than this are dropped. By default it is 2 for text and categories,
    /// and 1 for numbered features.
    pub min_count: Option<u64>,
    /// How many rows that cannot be read may be skipped. By default the first one is an error.
    pub max_bad_rows: Option<u64>,
    /// Only this many of the commonest terms of text and categories are kept. By default it is 16
    /// million.
    pub max_features: Option<u32>,
    /// Train on the first label of a row that has several, instead of refusing the row.
    // It lets data with several labels in a row be trained on as it is. It is off because the other
    // labels are dropped, which only the user can allow. Turn it on if the first label is the one
    // to predict. Its gain was not measured, and no journal entry covers it.
    pub first_label: bool,
    /// The column of a table that holds the label. By default it is `label`.
    pub label_column: Option<String>,
    /// The labels that stand for a missing one. If any is given, even the empty one, every other label
    /// is a class. See [`MissingLabels`].
    #[serde(rename = "missing_label", deserialize_with = "one_or_many")]
    pub missing_labels: Vec<String>,
    /// The labels whose rows are left out. The empty one stands for a missing label.
    #[serde(rename = "skip_label", deserialize_with = "one_or_many")]
    pub skip_labels: Vec<String>,
    /// The rows that are left out of training, so that the model can be tested on them.
    pub test_split: Option<TestSplit>,
    /// The new names of labels, which apply to the rows and to a warm start's parent.
    pub label_map: LabelMap,
    /// The absolute path or the address of a table of the labels' names, which are learnt as rows. It is one more
    /// file of the data. No model keeps it.
    pub label_names: Option<String>,
    /// The column of a table that holds the sample weight.
    pub weight_column: Option<String>,
    /// The column of a table whose equal values mark rows that are held out together.
    pub group_column: Option<String>,
    /// What equal rows are. By default that is guessed from their counts and their labels.
    pub copies: Option<CopyKind>,
    /// The columns of a table that hold text.
    #[serde(rename = "text_column", deserialize_with = "one_or_many")]
    pub text_columns: Vec<String>,
    /// The columns of a table in which each distinct value is a feature.
    #[serde(rename = "category_column", deserialize_with = "one_or_many")]
    pub category_columns: Vec<String>,
    /// The columns of a table that hold numbers.
    #[serde(rename = "number_column", deserialize_with = "one_or_many")]
    pub number_columns: Vec<String>,
    /// The columns of a table that hold lists of numbers of one length, such as embeddings.
    #[serde(rename = "vector_column", deserialize_with = "one_or_many")]
    pub vector_columns: Vec<String>,
    /// The length of each vector column, in the order of their names. It is empty until the data
    /// has been read once, and a vector of any length is then taken.
    pub vector_lengths: Vec<u32>,
    /// The Parquet column that holds a list of feature indices. By default it is `indices`.
    pub indices_column: Option<String>,
    /// The Parquet column that holds a list of feature values. By default it is `values`.
    pub values_column: Option<String>,
    /// Match features with a warm start's parent by index, even if they seem to be renumbered.
    // It lets a warm start go on that the check for renumbered features has refused wrongly. It is
    // off because the check stops weights from going to the wrong features: fitting a vectoriser
    // again on 0.1% more rows moved 91% of the common features' non-zeros. Turn it on if you know
    // that each index means what it did. How often the check is wrong was not measured. See
    // journal/tables.md.
    pub same_indices: bool,
    /// Leave one row in this many out of training, so that settings can be judged on those rows. A
    /// row is chosen by a hash of its cells or features, so rows that differ only in their labels
    /// are all kept or all left out.
    pub hold_out: Option<u32>,
    /// Whether the names of the columns came from a model and not from the user. A file without
    /// columns, such as LIBSVM, is then read without them instead of being refused.
    pub remembered: bool,
    /// Whether the model was trained on a table with a header, although no option named its feature
    /// columns.
    pub had_header: bool,
    /// Whether the model has learnt [`Self::label_names`], or was added to one that has.
    pub had_label_names: bool,
    /// Whether the model was trained on Parquet files that all had a column of values. Later ones must
    /// have it too.
    pub had_values: bool,
    /// If the model was trained on Parquet files that all had a column of indices, one more than the
    /// highest index, and otherwise 0. In a later file without that column, a row with fewer values
    /// than this is not a dense row.
    pub indexed_width: u64,
    /// Whether the features of some text columns were chosen from the data, in which case the user
    /// is told the choice.
    pub features_were_chosen: bool,
    /// Whether the model was trained by rotamax 0.2.0 or earlier, which made features from a cell
    /// as it was spelt and read Parquet's dates as integers. Its queries are still read in that
    /// way.
    pub untyped_cells: bool,
    /// The rule by which the model's test rows are chosen. A job's says only whether it has [`SplitRule::Both`].
    pub split_rule: SplitRule,
    /// Whether `nan`, `NA` and the like are missing labels, as they are if all the others are numbers.
    pub nan_is_missing: bool,
    /// The number of columns, if Python was given a matrix without names, and otherwise 0. It decides
    /// whether a parent's names are true of the matrix, and a model keeps it only if there were some.
    pub matrix_width: u64,
    /// How Python read its table, if all the columns were called by numbers. No model keeps it.
    pub numbered_table: Option<NumberedTable>,
    /// Whether Python's `feature_names` replaced names that were numbers, and not the columns'
    /// positions. In a query, a number could then mean either, so it cannot stand for a name.
    pub had_numbered_columns: bool,
    /// The doubtful labels that a parent, an audited model or a store of models shows to be classes: marks
    /// such as `None`, and those into which a skipped label has been merged. No model keeps it.
    pub mark_classes: Vec<String>,
    /// If some of the label map is a parent's or an audited model's, the pairs that the user gave. Only
    /// those must match the rows. No model keeps it.
    pub own_label_map: Option<LabelMap>,
    /// If some of the label map is a store's, a hash of what the user gave: the store's address, the other
    /// maps and the skipped labels. It stays the same when the store gets more maps. No model keeps it.
    pub given_labels_hash: Option<Digest>,
    /// A hash of the rows of [`Self::label_names`] at a job's submission, if its client could read them. No
    /// model keeps it.
    pub label_names_hash: Option<Digest>,
    /// Whether the model's data was read by rotamax 0.3.0 or earlier, which kept each text's Unicode
    /// spelling, and ended a word at the marks of some scripts. Its queries are still read in that
    /// way. The catalogue's header stores it.
    #[serde(skip)]
    pub uncomposed_text: bool,
    /// The columns of a table that identify each row to be predicted. A model never keeps them.
    #[serde(skip)]
    pub id_columns: Vec<String>,
    /// It is set if the rows are read to judge a model. A model never keeps it.
    #[serde(skip)]
    pub test_rows: Option<TestRows>,
}

/// Columns that are called by numbers are read as names or as indices, whichever a parent needs. So a
/// job's stored rows of such a table do not suit every other job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NumberedTable {
    /// It was read as it is without a parent.
    ReadAsGiven,
    /// It was read in another way, for this job's parent.
    ReadForParent,
}

/// The part of a job's [`ReadOptions`] that concerns its parent, and that its data set does not keep.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ParentOptions {
    /// See [`ReadOptions::same_indices`].
    pub same_indices: bool,
    /// See [`ReadOptions::matrix_width`].
    pub matrix_width: u64,
    /// See [`ReadOptions::numbered_table`].
    pub numbered_table: Option<NumberedTable>,
}

/// Lets a job file say `text_column = "title"` as well as `text_column = ["title", "notes"]`.
fn one_or_many<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<String>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged, expecting = "expected a column's name, or a list of names")]
    enum OneOrMany {
        One(String),
        Many(Vec<String>),
    }
    if !from.is_human_readable() {
        return Vec::deserialize(from);
    }
    Ok(match OneOrMany::deserialize(from)? {
        OneOrMany::One(name) => vec![name],
        OneOrMany::Many(names) => names,
    })
}

impl ReadOptions {
    /// The keys that a user may write in a job file or give to Python.
    pub const KEYS: [&str; 27] = [
        "format",
        "table_version",
        "ngrams",
        "char_ngrams",
        "text_features",
        "terms",
        "join_text",
        "min_count",
        "max_bad_rows",
        "max_features",
        "first_label",
        "label_column",
        "missing_label",
        "skip_label",
        "test_split",
        "label_map",
        "label_names",
        "weight_column",
        "group_column",
        "copies",
        "text_column",
        "category_column",
        "number_column",
        "vector_column",
        "indices_column",
        "values_column",
        "same_indices",
    ];

    /// Refuses values that are out of range, and options that contradict each other.
    pub fn validate(&self) -> Result<()> {
        let refuse = |problem: String| Err(Error::bad_input(problem));
        if self.ngrams > Some(LONGEST_WORD_NGRAM) {
            return refuse(format!("ngrams must be from 1 to {LONGEST_WORD_NGRAM}"));
        }
        if self.ngrams == Some(0) && self.char_ngrams.is_none() {
            return refuse("--ngrams 0 leaves text with no features; add --char-ngrams".into());
        }
        if self.max_features == Some(0) {
            return refuse("--max-features must be at least 1".into());
        }
        if self.hold_out.is_some_and(|one_in| one_in < 2) {
            return refuse("--hold-out must be at least 2".into());
        }
        if self.missing_labels.iter().map(|it| it.len() + 1).sum::<usize>()
            > LONGEST_COLUMN_NAME_BYTES
        {
            return refuse(format!(
                "--missing-label takes up to {LONGEST_COLUMN_NAME_BYTES} bytes in all"
            ));
        }
        let skipped = self.test_rows.iter().flat_map(|it| &it.skip_labels).chain(&self.skip_labels);
        if skipped.map(|it| it.len() + 1).sum::<usize>() > MOST_SKIPPED_LABEL_BYTES {
            return refuse(format!(
                "--skip-label takes up to {MOST_SKIPPED_LABEL_BYTES} bytes in all"
            ));
        }
        self.validate_column_names()?;
        if self.vector_columns.len().max(self.vector_lengths.len()) > RowVector::MOST_COLUMNS {
            return refuse(format!(
                "at most {} vector columns can be named",
                RowVector::MOST_COLUMNS
            ));
        }
        if let Some(name) = self.text_features.keys().find(|&it| !self.text_names().contains(it)) {
            return refuse(format!("--text-features names `{name}`, which is not a --text-column"));
        }
        self.validate_joined_texts()?;
        if self.label_names.is_some() && !self.reads_text() {
            return refuse("--label-names applies to text, but no --text-column is named".into());
        }
        if !self.has_feature_columns() {
            return Ok(());
        }
        if let Some(flag) = self.list_flag() {
            return refuse(format!(
                "{flag} is for a Parquet column of lists, and cannot be used with text, category \
                 or number columns; for a column of single numbers, use --number-column, and for \
                 an embedding, --vector-column"
            ));
        }
        if let Some(flag) = self.text_flag().filter(|_| self.text_columns.is_empty()) {
            return refuse(format!("{flag} applies to text, but no --text-column is named"));
        }
        let only_numbers = self.text_columns.is_empty() && self.category_columns.is_empty();
        if only_numbers && self.min_count.is_some() {
            return refuse("--min-count does not apply to number columns or vector columns".into());
        }
        if only_numbers && self.max_features.is_some() {
            return refuse(
                "--max-features does not apply to number columns or vector columns".into(),
            );
        }
        Ok(())
    }

    fn validate_column_names(&self) -> Result<()> {
        let refuse = |problem: String| Err(Error::bad_input(problem));
        let mut columns = Vec::from_iter(self.named_columns());
        if columns.len() > MOST_COLUMNS {
            return refuse(format!("at most {MOST_COLUMNS} columns can be named"));
        }
        let is_bad = |name: &str| name.is_empty() || name.len() > LONGEST_COLUMN_NAME_BYTES;
        if let Some((flag, _)) = columns.iter().find(|(_, name)| is_bad(name)) {
            return refuse(format!(
                "{flag} needs a name of 1 to {LONGEST_COLUMN_NAME_BYTES} bytes"
            ));
        }
        let label = self.label_name();
        if let Some((flag, _)) = columns.iter().find(|&&(f, name)| name == label && f != LABEL_FLAG)
        {
            return refuse(format!("`{label}` holds the label, so it cannot be a {flag} too"));
        }
        columns.sort_unstable();
        match columns.windows(2).find(|pair| pair[0] == pair[1]) {
            Some([(flag, name), _]) => refuse(format!("{flag} names `{name}` twice")),
            _ => Ok(()),
        }
    }

    /// Makes its label map follow an `earlier` one, whose pairs need not match the rows.
    pub fn inherit_label_map(&mut self, earlier: &LabelMap) {
        let both = self.label_map.after(earlier);
        if !earlier.is_empty() {
            let given = self.own_label_map.as_ref().unwrap_or(&self.label_map);
            let own = if both == *earlier { LabelMap::default() } else { given.clone() };
            self.own_label_map = (own != both).then_some(own);
        }
        self.label_map = both;
    }

    /// Returns these options with what a store of models said of the labels to an `earlier` job, if that was given the
    /// same store and maps, and none of its renames has been corrected since.
    #[must_use]
    pub fn with_labels_of(&self, earlier: &Self) -> Self {
        let holds = |(old, new)| self.label_map.apply(old) == self.label_map.apply(new);
        let mut options = self.clone();
        if self.given_labels_hash.is_some_and(|it| Some(it) == earlier.given_labels_hash)
            && earlier.label_map.renames().all(holds)
        {
            options.label_map = earlier.label_map.clone();
            options.skip_labels.clone_from(&earlier.skip_labels);
            options.mark_classes.clone_from(&earlier.mark_classes);
        }
        options
    }

    /// Returns these options, with those that were not given taken from the model that a warm start
    /// begins from.
    #[must_use]
    pub fn inheriting(&self, parent: &Self) -> Self {
        let mut options = self.clone();
        if !self.has_feature_columns() && self.list_flag().is_none() {
            options.text_columns.clone_from(&parent.text_columns);
            options.category_columns.clone_from(&parent.category_columns);
            options.number_columns.clone_from(&parent.number_columns);
            options.vector_columns.clone_from(&parent.vector_columns);
            options.indices_column.clone_from(&parent.indices_column);
            options.values_column.clone_from(&parent.values_column);
            (options.had_values, options.indexed_width) = (parent.had_values, parent.indexed_width);
        }
        if self.missing_labels.is_empty() {
            options.missing_labels.clone_from(&parent.missing_labels);
        }
        let is_inherited =
            |it: &&String| self.missing_labels.is_empty() || !crate::is_missing_mark(it);
        let known = parent.mark_classes.iter().filter(is_inherited);
        options.mark_classes.extend(known.filter(|it| !self.mark_classes.contains(it)).cloned());
        if self.skip_labels.is_empty() {
            options.skip_labels.clone_from(&parent.skip_labels);
        }
        options.test_split = options.test_split.or_else(|| parent.test_split.clone());
        if parent.test_split.is_some() && parent.split_rule != SplitRule::Present {
            options.split_rule = SplitRule::Both;
        }
        options.had_label_names = parent.had_label_names;
        options.inherit_label_map(&parent.label_map);
        options.label_column = options.label_column.or_else(|| parent.label_column.clone());
        options.weight_column = options.weight_column.or_else(|| parent.weight_column.clone());
        options.group_column = options.group_column.or_else(|| parent.group_column.clone());
        options.copies = options.copies.or(parent.copies);
        options.inherit_terms(parent);
        if options.reads_text() || !options.category_columns.is_empty() {
            options.min_count = options.min_count.or(parent.min_count);
            options.max_features = options.max_features.or(parent.max_features);
        }
        options.remembered = self.column_flag().is_none() && options.column_flag().is_some();
        options
    }

    /// Returns what `CatalogueHeader::start_from` needs of these options.
    pub fn for_parent(&self) -> ParentOptions {
        let Self { same_indices, matrix_width, numbered_table, .. } = *self;
        ParentOptions { same_indices, matrix_width, numbered_table }
    }

    /// Refuses `same_indices` in a job that has no parent model to match features with.
    pub fn check_warm_start(&self, is_warm_start: bool) -> Result<()> {
        if self.same_indices && !is_warm_start {
            return Err(Error::bad_input("--same-indices applies only with --warm-start"));
        }
        Ok(())
    }

    /// Returns the options as a model stores them, to read later files with.
    pub fn for_model(&self, is_text: bool) -> Self {
        // The format was that of the training files. Later files may have another.
        let mut options = Self {
            format: Format::Auto,
            table_version: None,
            label_names: None,
            had_label_names: self.had_label_names || self.label_names.is_some(),
            table_versions: BTreeMap::new(),
            remembered: true,
            features_were_chosen: false,
            split_rule: match self.split_rule {
                SplitRule::Both => SplitRule::Both,
                SplitRule::Earlier | SplitRule::Present => SplitRule::Present,
            },
            numbered_table: None,
            mark_classes: Vec::new(),
            own_label_map: None,
            given_labels_hash: None,
            label_names_hash: None,
            ..self.clone()
        };
        if is_text && self.column_flag().is_some() && !self.has_feature_columns() {
            options.text_columns.push(DEFAULT_TEXT_COLUMN.to_owned());
        }
        options
    }

    /// Whether a file that looks like the format `seen` may be a table, so that each of its pieces needs
    /// its first line.
    pub(crate) fn may_read_as_table(&self, seen: Format) -> bool {
        match self.format {
            Format::Auto | Format::Tsv | Format::QuotedTsv | Format::SparkTsv => {
                seen == Format::Csv || self.names_a_table()
            }
            stated => stated.is_table(),
        }
    }

    /// Whether the user, or a model of a table, has named any column.
    pub(crate) fn names_a_table(&self) -> bool {
        self.has_feature_columns() || self.given_column_flag().is_some() || self.asks_for_columns()
    }

    /// Whether a query has named columns of its own, so that it cannot read a file without any.
    pub(crate) fn asks_for_columns(&self) -> bool {
        !self.id_columns.is_empty() || self.split_for(false).is_some()
    }

    /// The split that applies to rows which are read as in training, or else to a query's.
    pub(crate) fn split_for(&self, is_training: bool) -> Option<&TestSplit> {
        if is_training { self.test_split.as_ref() } else { self.test_rows.as_ref()?.split.as_ref() }
    }

    /// Refuses the options that have no meaning for data in this format.
    pub fn check_applies_to(&self, format: Format) -> Result<()> {
        let (data, has_columns, has_label_lists) = match format {
            Format::Auto | Format::Libsvm => ("LIBSVM", false, true),
            Format::Fasttext => ("fastText's format", false, true),
            Format::Tsv | Format::QuotedTsv | Format::SparkTsv => {
                ("tab-separated text", false, false)
            }
            Format::Rows => ("a matrix", false, false),
            Format::Csv
            | Format::MultilineCsv
            | Format::SparkCsv
            | Format::DecimalCommaCsv
            | Format::DecimalPointCsv
            | Format::Jsonl => ("a table", true, false),
            Format::Parquet => ("Parquet", true, false),
        };
        let misplaced = [
            self.given_column_flag().filter(|_| !has_columns),
            self.list_flag()
                .filter(|_| matches!(format, Format::Csv | Format::Jsonl) && !self.remembered),
            self.text_flag()
                .filter(|_| matches!(format, Format::Auto | Format::Libsvm | Format::Rows)),
            (self.bad_row_limit() > 0 && format == Format::Rows && !self.remembered)
                .then_some("--max-bad-rows"),
            (self.max_features.map(|_| "--max-features"))
                .filter(|_| matches!(format, Format::Auto | Format::Libsvm | Format::Rows)),
            (self.label_names.as_ref().map(|_| "--label-names"))
                .filter(|_| matches!(format, Format::Auto | Format::Libsvm | Format::Rows)),
            (self.first_label && !has_label_lists && !self.remembered).then_some("--first-label"),
        ];
        match misplaced.into_iter().flatten().next() {
            Some(flag) => Err(Error::bad_input(format!("{flag} does not apply to {data}"))),
            None => Ok(()),
        }
    }

    /// Whether any text, category, number or vector column is named.
    pub fn has_feature_columns(&self) -> bool {
        [&self.text_columns, &self.category_columns, &self.number_columns, &self.vector_columns]
            .iter()
            .any(|names| !names.is_empty())
    }

    /// Whether the model was trained on a table, so that the files which it is given usually have a
    /// header.
    pub fn expects_header(&self) -> bool {
        self.had_header || self.has_feature_columns()
    }

    /// How many rows that cannot be read may be skipped.
    pub fn bad_row_limit(&self) -> u64 {
        self.max_bad_rows.unwrap_or(0)
    }

    /// Whether rows of text or of a table would have a text column.
    pub fn reads_text(&self) -> bool {
        !self.has_feature_columns() || !self.text_columns.is_empty()
    }

    /// The names of the text columns.
    pub fn text_names(&self) -> Vec<String> {
        match self.has_feature_columns() {
            true => self.text_columns.clone(),
            false => vec![DEFAULT_TEXT_COLUMN.to_owned()],
        }
    }

    /// The features of a text column, unless they are to be chosen from the data.
    pub fn features_of(&self, column: &str) -> Option<TextFeatures> {
        let Self { ngrams, char_ngrams, .. } = *self;
        let of_all = || {
            (ngrams.is_some() || char_ngrams.is_some())
                .then(|| TextFeatures { ngrams: ngrams.unwrap_or(1), char_ngrams })
        };
        self.text_features.get(column).copied().or_else(of_all)
    }

    /// Whether the rows may have to be read a second time: with features that are chosen from the
    /// data, or to skip those whose label turns out to be missing, or whose vector has an unusual length.
    pub fn may_read_again(&self) -> bool {
        let is_text = !matches!(self.format, Format::Libsvm | Format::Rows);
        let may_turn_out_bad = self.missing_labels.is_empty() || !self.vector_columns.is_empty();
        (is_text && self.chooses_features()) || (self.bad_row_limit() > 0 && may_turn_out_bad)
    }

    /// The fewest rows that must have a term, or a numbered feature, for it to be kept.
    pub fn least_rows(&self, is_text: bool) -> u64 {
        self.min_count.unwrap_or(if is_text { TEXT_MIN_COUNT } else { 1 }).max(1)
    }

    /// How many distinct rows must have a term, if copies do not count towards [`Self::least_rows`] and that matters.
    pub fn least_distinct_rows(&self, is_text: bool) -> Option<u64> {
        Some(self.least_rows(is_text))
            .filter(|&it| it > 1 && self.copies == Some(CopyKind::Artefacts))
    }

    /// The columns whose cells are read as they are, each with its flag: the ids, a split's and a group's.
    pub(crate) fn plain_columns(
        &self,
        is_training: bool,
    ) -> impl Iterator<Item = (&'static str, &str)> {
        let group = self.group_column.iter().filter(move |_| is_training);
        let split = self.split_for(is_training).map(|it| ("--test-split", &*it.column));
        let ids = self.id_columns.iter().map(|name| ("--id-column", &**name));
        ids.chain(split).chain(group.map(|name| ("--group-column", &**name)))
    }

    /// The most terms that are kept. There is no limit on numbered features.
    pub fn most_terms(&self, is_text: bool) -> u64 {
        if is_text { self.max_features.unwrap_or(DEFAULT_MAX_FEATURES).into() } else { u64::MAX }
    }

    /// Makes [`Self::label_names`] absolute, so that it names the same file on every machine and in every listing.
    pub fn fix_label_names(&mut self) -> Result<()> {
        for name in self.label_names.iter_mut().filter(|it| !is_address(Path::new(it))) {
            let path = std::path::absolute(&name)
                .map_err(|it| Error::bad_input(it).at("--label-names"))?;
            *name = path.to_string_lossy().into_owned();
        }
        Ok(())
    }

    /// Whether a listed file is that of [`Self::label_names`], or is in that folder.
    pub(crate) fn is_label_names(&self, file: &str) -> bool {
        self.label_names.as_ref().is_some_and(|names| Path::new(file).starts_with(names))
    }

    /// The name of the column that holds the label.
    pub fn label_name(&self) -> &str {
        self.label_column.as_deref().unwrap_or(DEFAULT_LABEL_COLUMN)
    }

    /// The flag of an option that applies only to text, if one is given.
    pub(crate) fn text_flag(&self) -> Option<&'static str> {
        let by_column = self.text_features.first_key_value().map(|_| "--text-features");
        self.ngrams.map(|_| "--ngrams").or(self.char_ngrams.map(|_| "--char-ngrams")).or(by_column)
    }

    /// The flag of an option that applies only to Parquet's lists, if one is given.
    pub(crate) fn list_flag(&self) -> Option<&'static str> {
        let indices = self.indices_column.as_ref().map(|_| "--indices-column");
        indices.or(self.values_column.as_ref().map(|_| "--values-column"))
    }

    fn column_flag(&self) -> Option<&'static str> {
        self.named_columns().next().map(|(flag, _)| flag)
    }

    fn given_column_flag(&self) -> Option<&'static str> {
        self.column_flag().filter(|_| !self.remembered)
    }

    /// The names of all the columns that may be looked for in a table. One may come twice. A query's own column is left
    /// out if it is one of the model's in other capitals, because the two would otherwise be taken for two columns.
    pub fn wanted_columns(&self) -> impl Iterator<Item = &str> {
        let text = (!self.has_feature_columns()).then_some(DEFAULT_TEXT_COLUMN);
        let own = move || {
            let others = [Some(self.label_name()), text];
            self.named_columns().map(|(_, name)| name).chain(others.into_iter().flatten())
        };
        let is_new = move |name: &&str| own().all(|it| it.to_lowercase() != name.to_lowercase());
        own().chain(self.plain_columns(false).map(|(_, name)| name).filter(is_new))
    }

    /// The rule for the terms of every text column.
    pub fn term_rule(&self) -> TermRule {
        if self.uncomposed_text { TermRule::Plain } else { self.terms.unwrap_or_default() }
    }

    /// Whether a text's quotes and backslashes are known to change its features.
    pub(crate) fn reads_punctuation(&self) -> bool {
        let has_runs = |name: &String| self.features_of(name)?.char_ngrams;
        let is_fine = self.term_rule().is_fine();
        self.text_names().iter().any(|name| is_fine || has_runs(name).is_some())
    }

    /// Every column that is named, with the flag that names it.
    fn named_columns(&self) -> impl Iterator<Item = (&'static str, &str)> {
        let by_flag = [
            (LABEL_FLAG, self.label_column.as_slice()),
            ("--text-column", &self.text_columns[..]),
            ("--category-column", &self.category_columns[..]),
            ("--number-column", &self.number_columns[..]),
            ("--vector-column", &self.vector_columns[..]),
            ("--weight-column", self.weight_column.as_slice()),
            ("--group-column", self.group_column.as_slice()),
            (
                "--test-split",
                self.test_split.as_ref().map_or(&[], |it| slice::from_ref(&it.column)),
            ),
            ("--indices-column", self.indices_column.as_slice()),
            ("--values-column", self.values_column.as_slice()),
        ];
        by_flag.into_iter().flat_map(|(flag, names)| names.iter().map(move |name| (flag, &**name)))
    }
}
