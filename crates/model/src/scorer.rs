//! The [`Scorer`] trait, which hides where a model's weights are, and the batches of rows that it
//! scores.

use std::path::{Path, PathBuf};

use rotamax_base::{Digest, Error, Result};
use rotamax_features::{Catalogue, QueryOptions, RowReader, UnseenValues};
use rotamax_sources::{EncodedRow, LabelMap, RawRow, RowId, ValueCounts};
use serde::Serialize;

use crate::{
    Blocks, Partial, Provenance, Query, Scored,
    renaming::{RenamedClasses, joint_loss},
};

/// The memory for a batch of rows, unless a model must read its weights again for each.
pub(crate) const USUAL_BATCH_BYTES: usize = 8 << 20;

/// One epoch of one model: a folder or a compact file on this machine, or a job on a cluster.
pub trait Scorer {
    /// Returns the model's fingerprint and what it was made from.
    fn provenance(&self) -> &Provenance;
    /// Returns the model's labels and features.
    fn catalogue(&self) -> &Catalogue;

    /// Returns the file or the folder that the model was opened from, if it is on this machine.
    fn path(&self) -> Option<&Path> {
        None
    }
    /// Returns a complete answer to each query, with its `top` best classes.
    fn score(&self, queries: &[Query], top: u32) -> Result<Vec<Partial>>;
    /// Returns `‖W‖²`, which is the sum of the class blocks'
    /// [shares](crate::BlockSummary::squared_norm) in their order.
    fn squared_norm(&self) -> Result<f64>;
    /// Returns `λ`. The objective is the mean loss plus `λ·‖W‖²/2`.
    fn penalty(&self) -> f64;
    /// Gives access to the class blocks. A model on a cluster first copies them to a temporary file
    /// in the folder `scratch`.
    fn blocks(&self, scratch: &Path) -> Result<Blocks<'_>>;
    /// Reads the weights into memory now, if they belong there, so that no later row waits for that.
    fn load_weights(&self) -> Result<()> {
        Ok(())
    }
    /// Returns how the model was compacted, if it is a compact file.
    fn compaction(&self) -> Option<Compaction> {
        None
    }
    /// Returns how much memory the queries and answers of one call to `score` should take.
    fn batch_bytes(&self) -> usize {
        USUAL_BATCH_BYTES
    }
}

/// Calls [`Scorer::score`], and checks that every query has an answer which covers every class.
pub fn score_all_classes(model: &dyn Scorer, queries: &[Query], top: u32) -> Result<Vec<Partial>> {
    let (partials, classes) = (model.score(queries, top)?, model.catalogue().shape().classes);
    let is_whole = |partial: &Partial| partial.classes_seen() == classes;
    if partials.len() != queries.len() || !partials.iter().all(is_whole) {
        return Err(Error::damaged("an answer does not cover each class exactly once"));
    }
    Ok(partials)
}

/// Returns whether a path of data is stdin or another stream, which can be read only once.
pub fn is_pipe(path: impl AsRef<Path>) -> bool {
    let path = path.as_ref();
    path == "-" || (path.exists() && !path.is_file() && !path.is_dir())
}

/// Returns the paths with each local folder replaced by its data files. A folder that cannot be
/// listed is left out, since reading it will fail.
pub fn files_of(data: &[PathBuf]) -> Vec<PathBuf> {
    let files = |path: &PathBuf| match path.is_dir() {
        true => {
            let parts = rotamax_sources::list_parts(&[path]).unwrap_or_default();
            Vec::from_iter(parts.into_iter().map(|part| part.name.into()))
        }
        false => vec![path.clone()],
    };
    data.iter().flat_map(files).collect()
}

/// Consecutive rows of the data, which are scored together.
#[derive(Debug, Default)]
pub struct Batch {
    /// Each row's label as the file has it, whether or not the model knows it. It is empty for a
    /// row that has none.
    pub labels: Vec<String>,
    /// Each row's value in the id column, if one was asked for.
    pub ids: Vec<RowId>,
    /// Each row's features, in the model's numbers.
    pub queries: Vec<Query>,
    /// The indexes of the rows that could not be read. Their queries are empty.
    pub bad_rows: Vec<usize>,
    /// How many bad rows the reader had met before each row.
    pub bad_rows_before: Vec<u64>,
    /// How much of each column the model knows, counted over the rows that could be read.
    pub counts: ValueCounts,
}

/// One row of a [`Batch`].
pub struct BatchRow {
    label: String,
    id: RowId,
    query: Query,
    is_bad: bool,
    bad_rows_before: u64,
    counts: ValueCounts,
}

impl BatchRow {
    /// Joins a row's features with its label and its id.
    pub fn new(raw: &RawRow, mut encoded: EncodedRow) -> Self {
        Self {
            counts: std::mem::take(&mut encoded.counts),
            label: raw.label.clone(),
            id: raw.id.clone(),
            query: encoded.into(),
            is_bad: raw.is_bad,
            bad_rows_before: raw.bad_rows_before,
        }
    }

    /// Returns about how much memory the row takes, together with an answer of `top` classes.
    pub fn bytes(&self, top: u32) -> usize {
        self.label.len()
            + self.id.to_bytes().len()
            + self.counts.memory_bytes()
            + row_bytes(self.query.nonzeros.len(), top)
    }
}

impl Batch {
    /// Adds a row at the end.
    pub fn push(&mut self, row: BatchRow) {
        match row.is_bad {
            true => self.bad_rows.push(self.queries.len()),
            false => self.counts.add(&row.counts),
        }
        self.bad_rows_before.push(row.bad_rows_before);
        self.labels.push(row.label);
        self.ids.push(row.id);
        self.queries.push(row.query);
    }
}

/// Reads rows from files and folders in the order given, a batch at a time.
pub struct Batches<'a> {
    reader: RowReader<'a>,
}

impl<'a> Batches<'a> {
    /// Opens `paths`, whose rows will be turned into the features of `catalogue`.
    pub fn open(
        paths: &[impl AsRef<Path>],
        options: impl Into<QueryOptions>,
        catalogue: &'a Catalogue,
    ) -> Result<Self> {
        Ok(Self::new(RowReader::open(paths, catalogue)?.with_options(options)))
    }

    /// Takes its rows from a reader that is open already.
    pub fn new(reader: RowReader<'a>) -> Self {
        Self { reader }
    }

    /// Makes a row without a label a bad row, and leaves out the bad rows that are tolerated.
    #[must_use]
    pub fn labelled(self) -> Self {
        Self { reader: self.reader.labelled() }
    }

    /// See [`RowReader::with_label_map`].
    #[must_use]
    pub fn with_label_map(self, map: Option<LabelMap>) -> Self {
        Self { reader: self.reader.with_label_map(map) }
    }

    /// Returns the map by which the rows' labels are renamed.
    pub fn label_map(&self) -> &LabelMap {
        self.reader.label_map()
    }

    /// Returns how many rows so far could not be read.
    pub fn bad_rows(&self) -> u64 {
        self.reader.bad_rows()
    }

    /// Reads the next rows, which take about `bytes` together with answers of `top` classes.
    /// Returns `None` at the end of the data.
    pub fn next_batch(&mut self, bytes: usize, top: u32) -> Result<Option<Batch>> {
        let rows = self.reader.next_rows(bytes, |raw, encoded| {
            let row = BatchRow::new(raw, encoded);
            let bytes = row.bytes(top);
            (row, bytes)
        })?;
        let mut batch = Batch::default();
        rows.for_each(|row| batch.push(row));
        Ok((!batch.queries.is_empty()).then_some(batch))
    }
}

/// Returns about how much memory a query and its answer take, including the allocator's overhead.
pub fn row_bytes(nonzeros: usize, top: u32) -> usize {
    256 + nonzeros * size_of::<(u32, f32)>() + 2 * top as usize * size_of::<Scored>()
}

/// A model's answer to one row.
#[derive(Debug)]
pub struct Answer {
    /// The row's true label.
    pub label: String,
    /// The label's class, if the model has it.
    pub class: Option<u32>,
    /// Whether the model knows any of the row's features.
    pub has_features: bool,
    /// The scores, which cover every class.
    pub partial: Partial,
    /// The other classes that a label map has merged into the label, each with its loss.
    merged: Vec<(u32, f64)>,
}

impl Answer {
    /// Makes the answer to a row with this label and class.
    pub fn new(label: String, class: Option<u32>, has_features: bool, partial: Partial) -> Self {
        Self { label, class, has_features, partial, merged: Vec::new() }
    }

    /// Returns `−ln p` of the row's label, if the model has it.
    pub fn loss(&self) -> Option<f64> {
        joint_loss(self.partial.loss().into_iter().chain(self.merged.iter().map(|it| it.1)))
    }

    /// Returns whether this class has the row's label.
    pub fn is_right(&self, class: u32) -> bool {
        self.class == Some(class) || self.merged.iter().any(|it| it.0 == class)
    }

    /// Returns the probability of the best class.
    pub fn best_probability(&self) -> f64 {
        self.partial.probability(self.partial.best()[0])
    }

    /// Returns whether the row's true class is among the `top` best.
    pub fn is_in_top(&self, top: usize) -> bool {
        self.partial.best().iter().take(top).any(|best| self.is_right(best.class))
    }
}

/// Reads rows and gives the model's answer to each in turn. Only one batch is in memory at a time.
pub struct Answers<'a> {
    model: &'a dyn Scorer,
    batches: Batches<'a>,
    renamed: RenamedClasses,
    top: u32,
    ready: Box<dyn Iterator<Item = (u64, Answer)> + 'a>,
    scored_rows: u64,
    counts: ValueCounts,
}

impl<'a> Answers<'a> {
    /// Prepares to score `batches`, keeping the `top` best classes of each row.
    pub fn new(model: &'a dyn Scorer, batches: Batches<'a>, top: u32) -> Self {
        let top = top.min(model.catalogue().shape().classes);
        Self {
            model,
            renamed: RenamedClasses::new(model.catalogue(), batches.label_map()),
            batches,
            top,
            ready: Box::new(std::iter::empty()),
            scored_rows: 0,
            counts: ValueCounts::default(),
        }
    }

    /// Returns how much of each column the model has never seen, in the rows so far.
    pub fn unseen_values(&self) -> Vec<UnseenValues> {
        self.model.catalogue().unseen_values(&self.counts)
    }

    /// Returns how many rows so far could not be read.
    pub fn bad_rows(&self) -> u64 {
        self.batches.bad_rows()
    }

    /// Returns the next row's answer, or `None` at the end of the data.
    pub fn next_answer(&mut self) -> Result<Option<Answer>> {
        Ok(self.next_numbered()?.map(|(_, answer)| answer))
    }

    /// Returns how many rows have been read so far, including the bad ones that were left out.
    pub(crate) fn rows(&self) -> u64 {
        self.scored_rows + self.bad_rows()
    }

    /// Returns the next row's answer, with its number among those that [`Self::rows`] counts.
    pub(crate) fn next_numbered(&mut self) -> Result<Option<(u64, Answer)>> {
        if let Some(answer) = self.ready.next() {
            return Ok(Some(answer));
        }
        // Frees the last batch before the next is read.
        self.ready = Box::new(std::iter::empty());
        let Some(mut batch) = self.batches.next_batch(self.model.batch_bytes(), self.top)? else {
            return Ok(None);
        };
        self.counts.add(&batch.counts);
        let numbers = (self.scored_rows..).zip(std::mem::take(&mut batch.bad_rows_before));
        self.scored_rows += batch.queries.len() as u64;
        let numbers = numbers.map(|(good, bad)| good + bad);
        self.ready = Box::new(numbers.zip(self.answer(batch)?));
        Ok(self.ready.next())
    }

    fn answer(&self, Batch { labels, mut queries, .. }: Batch) -> Result<Vec<Answer>> {
        let classes = Vec::from_iter(labels.iter().map(|label| self.renamed.of(label)));
        for (query, classes) in queries.iter_mut().zip(&classes) {
            query.class = classes.first().copied().or(query.class);
        }
        let partials = score_all_classes(self.model, &queries, self.top)?;
        let rows = labels.into_iter().zip(&queries).zip(partials);
        let mut answers = Vec::from_iter(rows.map(|((label, query), partial)| {
            let has_features = !self.model.catalogue().is_blank(&query.nonzeros);
            Answer::new(label, query.class, has_features, partial)
        }));
        // A query gives the loss of one class, so a row is scored again for each merged class.
        for nth in 1..classes.iter().map(|it| it.len()).max().unwrap_or(0) {
            let rows = Vec::from_iter((0..queries.len()).filter(|&row| nth < classes[row].len()));
            let again =
                |&row: &usize| Query { class: Some(classes[row][nth]), ..queries[row].clone() };
            let partials =
                score_all_classes(self.model, &Vec::from_iter(rows.iter().map(again)), 1)?;
            for (row, partial) in rows.into_iter().zip(partials) {
                answers[row].merged.extend(partial.loss().map(|loss| (classes[row][nth], loss)));
            }
        }
        Ok(answers)
    }
}

/// What distinguishes a compact file from its source model, and from other files made from it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Compaction {
    /// The checksum of the whole file.
    pub checksum: Digest,
    /// The size of the file.
    pub bytes: u64,
    /// How many weights the source has that are not zero.
    pub source_weights: u64,
    /// How many of those the file keeps.
    pub kept_weights: u64,
    /// The largest share of the source's squared weights that could be dropped.
    pub prune: f64,
}
