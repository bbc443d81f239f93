//! The options of every command that reads training data.

use std::path::PathBuf;

use rotamax_algorithm::CopyKind;
use rotamax_base::{Error, Result};
use rotamax_client::JobFile;
use rotamax_model::{EarlierMap, EarlierMaps, ModelStore, take_terms_from};
use rotamax_sources::{
    CharNgrams, Format, ReadOptions, TermRule, TestSplit, TextFeatures, read_label_map,
};

use crate::on_nodes::for_nodes;

#[derive(clap::Args, Clone)]
#[command(next_help_heading = "Reading data (--config can hold these too)")]
pub struct ReadArgs {
    /// The data's format: auto, libsvm, csv, multiline-csv, spark-csv, decimal-comma-csv, tsv,
    /// quoted-tsv, spark-tsv, decimal-point-csv, fasttext, jsonl or parquet [default: auto]
    #[arg(long)]
    format: Option<Format>,
    /// Read a Delta or Iceberg table at this version [default: its newest]
    #[arg(long, value_name = "N")]
    table_version: Option<u64>,
    /// In a table, the column to predict [default: label]
    #[arg(long, value_name = "NAME")]
    label_column: Option<String>,
    /// A label that stands for a missing one, such as NA. Repeat it for more, or give '' if every
    /// label is a class
    #[arg(long, value_name = "LABEL")]
    missing_label: Vec<String>,
    /// Leave out the rows with this label, such as unclassified, or with none if it is ''. Repeat it
    /// for more. `evaluate`, `compare` and `promote` then leave them out too
    #[arg(long, value_name = "LABEL")]
    skip_label: Vec<String>,
    /// In a table, leave out the rows of one value in N of this column, such as seller:50. The same
    /// option gives those rows to `evaluate`, `compare` and `promote`
    #[arg(long, value_name = "COLUMN:N")]
    test_split: Option<TestSplit>,
    /// In a table, a column of text. Repeat it for more [default: text]
    #[arg(long, value_name = "NAME")]
    text_column: Vec<String>,
    /// In a table, a column whose values are names or codes, such as brands. Repeat it for more
    #[arg(long, value_name = "NAME")]
    category_column: Vec<String>,
    /// In a table, a column of numbers, in any unit. Repeat it for more
    #[arg(long, value_name = "NAME")]
    number_column: Vec<String>,
    /// In a table, a column of lists of numbers of one length, such as embeddings. Repeat it for more
    #[arg(long, value_name = "NAME")]
    vector_column: Vec<String>,
    /// In a table, the column with each row's sample weight
    #[arg(long, value_name = "NAME")]
    weight_column: Option<String>,
    /// In a table, a column such as a seller or a patient. Rows with one value in it are held out
    /// together, so the probabilities suit values that the model has not seen
    #[arg(long, value_name = "NAME")]
    group_column: Option<String>,
    /// Whether equal rows are artefacts, as of a join or of oversampling, or will recur in new rows.
    /// Artefacts count once towards --min-count [default: guessed from the data]
    #[arg(long, value_name = "artefacts|recurring", value_parser = copy_kind)]
    copies: Option<CopyKind>,
    /// Use runs of up to this many words as features of a text, or no words if it is 0 [default:
    /// chosen from the data, or 1 if --char-ngrams is given]
    #[arg(long, value_name = "N")]
    ngrams: Option<u32>,
    /// Also use runs of characters as features of a text. Give their lengths, such as 2-4, or
    /// 2-4:latin to spell the text in Latin letters first
    #[arg(long, value_name = "MIN-MAX")]
    char_ngrams: Option<CharNgrams>,
    /// The features of one text column, such as title=words:2,chars:2-4. Repeat it for more
    #[arg(long, value_name = "NAME=FEATURES", value_parser = column_features)]
    text_features: Vec<(String, TextFeatures)>,
    /// `fine` also makes words of punctuation, cuts words at digits and counts a term once in a row.
    /// `early` then favours a text's first words. `plain` gives scikit-learn's tf-idf [default: chosen
    /// from the data, or fine if n-grams are given]
    #[arg(long, value_name = "RULE")]
    terms: Option<TermRule>,
    /// Join the text columns into one text. Repeat it for each, in order. It can help if they
    /// are parts of one description [default: they stay apart]
    #[arg(long, value_name = "NAME")]
    join_text: Vec<String>,
    /// Give the texts the terms of this model, or of a store's live one, and do not choose them again
    #[arg(long, value_name = "MODEL")]
    features_from: Option<PathBuf>,
    /// Drop the features that occur in fewer rows than this [default: 2 for text and categories,
    /// otherwise 1]
    #[arg(long, value_name = "ROWS")]
    min_count: Option<u64>,
    /// Skip up to N rows that cannot be read, and report them [default: 0]
    #[arg(long, value_name = "N")]
    max_bad_rows: Option<u64>,
    /// Keep only this many of the commonest terms of text and categories [default: 16000000]
    #[arg(long, value_name = "N")]
    max_features: Option<u32>,
    /// In LIBSVM or fastText's format, train on the first label of a row that has several
    // Off by default. `ReadOptions::first_label` says what it gains, why it is off and when to turn
    // it on. No journal entry covers it.
    #[arg(long)]
    first_label: bool,
    /// In Parquet, a column of lists of feature indices [default: indices]
    #[arg(long, value_name = "NAME")]
    indices_column: Option<String>,
    /// In Parquet, a column of lists of feature values [default: values]
    #[arg(long, value_name = "NAME")]
    values_column: Option<String>,
    /// A CSV file of old,new: labels that were renamed or merged. It applies to the rows, and to the
    /// --warm-start model
    #[arg(long, value_name = "FILE")]
    label_map: Option<PathBuf>,
    /// A table with the columns label and name, and perhaps description. Each text is learnt as a row, so a
    /// class needs no other rows
    #[arg(long, value_name = "FILE")]
    label_names: Option<PathBuf>,
    /// The --label-map of an earlier job, to which this job's is added as in a warm start. Repeat it,
    /// oldest first, or give a store of models for all of its maps
    #[arg(long, value_name = "FILE")]
    earlier_label_map: Vec<PathBuf>,
    /// Match features with the --warm-start model's by index, even if they seem to be renumbered
    // Off by default. `ReadOptions::same_indices` says what it gains, why it is off and when to
    // turn it on, from journal/tables.md.
    #[arg(long)]
    same_indices: bool,
}

fn copy_kind(name: &str) -> Result<CopyKind, &'static str> {
    match name {
        "artefacts" => Ok(CopyKind::Artefacts),
        "recurring" => Ok(CopyKind::Recurring),
        _ => Err("choose artefacts or recurring"),
    }
}

fn column_features(text: &str) -> Result<(String, TextFeatures)> {
    let malformed = || Error::bad_input("expected NAME=FEATURES, such as title=words:2,chars:2-4");
    let (name, features) = text.rsplit_once('=').ok_or_else(malformed)?;
    Ok((name.to_owned(), features.parse()?))
}

impl ReadArgs {
    /// Returns the options of a job file, overridden by the flags that were given.
    pub fn over(&self, file: &JobFile) -> Result<ReadOptions> {
        self.with_paths_of(file).over_options(file.reading(self.features_from.is_some()))
    }

    /// Returns these flags, with the file's paths in place of those that were not given.
    fn with_paths_of(&self, JobFile { paths, .. }: &JobFile) -> Self {
        let mut flags = self.clone();
        flags.label_map = flags.label_map.or(paths.label_map.clone());
        flags.features_from = flags.features_from.or(paths.features_from.clone());
        if flags.earlier_label_map.is_empty() {
            flags.earlier_label_map.clone_from(&paths.earlier_label_map);
        }
        flags
    }

    fn over_options(&self, file: ReadOptions) -> Result<ReadOptions> {
        let columns = |flags: &[String], file| if flags.is_empty() { file } else { flags.to_vec() };
        let mut options = ReadOptions {
            format: self.format.unwrap_or(file.format),
            table_version: self.table_version.or(file.table_version),
            ngrams: self.ngrams.or(file.ngrams),
            char_ngrams: self.char_ngrams.or(file.char_ngrams),
            text_features: file
                .text_features
                .into_iter()
                .chain(self.text_features.clone())
                .collect(),
            terms: self.terms.or(file.terms),
            joined_texts: columns(&self.join_text, file.joined_texts),
            min_count: self.min_count.or(file.min_count),
            max_bad_rows: self.max_bad_rows.or(file.max_bad_rows),
            max_features: self.max_features.or(file.max_features),
            first_label: self.first_label || file.first_label,
            label_column: self.label_column.clone().or(file.label_column),
            weight_column: self.weight_column.clone().or(file.weight_column),
            group_column: self.group_column.clone().or(file.group_column),
            copies: self.copies.or(file.copies),
            missing_labels: columns(&self.missing_label, file.missing_labels),
            skip_labels: columns(&self.skip_label, file.skip_labels),
            test_split: self.test_split.clone().or(file.test_split),
            label_map: self.label_map.as_deref().map_or(Ok(file.label_map), read_label_map)?,
            label_names: self
                .label_names
                .as_deref()
                .map(for_nodes)
                .transpose()?
                .or(file.label_names),
            text_columns: columns(&self.text_column, file.text_columns),
            category_columns: columns(&self.category_column, file.category_columns),
            number_columns: columns(&self.number_column, file.number_columns),
            vector_columns: columns(&self.vector_column, file.vector_columns),
            indices_column: self.indices_column.clone().or(file.indices_column),
            values_column: self.values_column.clone().or(file.values_column),
            same_indices: self.same_indices || file.same_indices,
            ..ReadOptions::default()
        };
        read_earlier_maps(&self.earlier_label_map)?.apply_to(&mut options)?;
        options.fix_label_names()?;
        self.features_from.iter().try_for_each(|model| take_terms_from(model, &mut options))?;
        options.validate().map(|()| options)
    }

    /// Like [`Self::over`], but takes nothing from stores of models, which move on. It returns their addresses instead,
    /// each with its option.
    pub fn without_stores(
        &self,
        file: &JobFile,
    ) -> Result<(ReadOptions, Vec<(&'static str, String)>)> {
        let (mut rest, mut stores) = (self.with_paths_of(file), Vec::new());
        let mut is_kept = |option, path: &PathBuf| -> Result<bool> {
            let is_store = ModelStore::found_at(path)?.is_some();
            stores.extend(is_store.then(|| for_nodes(path)).transpose()?.map(|it| (option, it)));
            Ok(!is_store)
        };
        for path in std::mem::take(&mut rest.earlier_label_map) {
            rest.earlier_label_map.extend(is_kept("--earlier-label-map", &path)?.then_some(path));
        }
        if let Some(path) = rest.features_from.take() {
            rest.features_from = is_kept("--features-from", &path)?.then_some(path);
        }
        Ok((rest.over_options(file.reading(self.features_from.is_some()))?, stores))
    }
}

/// Reads the files and the stores of `--earlier-label-map`.
pub fn read_earlier_maps(paths: &[PathBuf]) -> Result<EarlierMaps> {
    EarlierMaps::read(paths.iter().cloned().map(EarlierMap::At))
}
