//! What `predict`, `evaluate` and `compare` need of a model, wherever its weights are.

use std::path::Path;

use rotamax_base::{Digest, Error, Result};
use rotamax_data::{
    Catalogue, EncodedRow, QueryOptions, RawRow, RowId, RowReader, UnseenValues, ValueCounts,
};
use serde::Serialize;

use crate::{BlockWeights, Partial, Provenance, Query, Scored};

/// One epoch of one model: a folder or a compact file on this machine, or a job on a cluster.
pub trait Scorer {
    fn provenance(&self) -> &Provenance;
    fn catalogue(&self) -> &Catalogue;
    /// A whole answer to each query, with its `top` best classes.
    fn score(&self, queries: &[Query], top: u32) -> Result<Vec<Partial>>;
    /// `‖W‖²`: the sum of the class blocks' [`squared_norm`](crate::squared_norm), in their order.
    fn squared_norm(&self) -> Result<f64>;
    /// `λ`: the objective is the mean loss plus `λ·‖W‖²/2`.
    fn penalty(&self) -> f64;
    /// Shows `visit` the weights of each class block in turn, with only a few blocks in memory.
    fn each_block(&self, visit: &mut dyn FnMut(&BlockWeights) -> Result<()>) -> Result<()>;
    /// What was done to the model, if it is a compact file.
    fn compaction(&self) -> Option<Compaction> {
        None
    }
    /// How much memory the queries and answers of one call to `score` should take.
    fn batch_bytes(&self) -> usize {
        8 << 20
    }
}

/// [`Scorer::score`], with a check that every query has an answer which covers every class.
pub fn score_all_classes(model: &dyn Scorer, queries: &[Query], top: u32) -> Result<Vec<Partial>> {
    let (partials, classes) = (model.score(queries, top)?, model.catalogue().shape().classes);
    let is_whole = |partial: &Partial| partial.classes_seen() == classes;
    if partials.len() != queries.len() || !partials.iter().all(is_whole) {
        return Err(Error::damaged("an answer does not cover each class exactly once"));
    }
    Ok(partials)
}

/// Some rows of a file.
#[derive(Debug, Default)]
pub struct Batch {
    /// As the file has them, whether or not the model knows them. Empty where a row has none.
    pub labels: Vec<String>,
    /// Each row's value in the id column, if one was asked for.
    pub ids: Vec<RowId>,
    pub queries: Vec<Query>,
    /// The places of the rows that could not be read. Their queries are empty.
    pub bad_rows: Vec<usize>,
    /// How much of each column the model knows, in the other rows.
    pub counts: ValueCounts,
}

/// One row of a [`Batch`].
pub struct BatchRow {
    label: String,
    id: RowId,
    query: Query,
    is_bad: bool,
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
        }
    }

    /// About how much memory it takes, together with an answer of `top` classes.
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
        self.labels.push(row.label);
        self.ids.push(row.id);
        self.queries.push(row.query);
    }
}

/// Rows from files and folders, in the order given, a batch at a time.
pub struct Batches<'a> {
    reader: RowReader<'a>,
}

impl<'a> Batches<'a> {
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

    /// How many rows so far could not be read.
    pub fn bad_rows(&self) -> u64 {
        self.reader.bad_rows()
    }

    /// The next rows, which take about `bytes` together with answers of `top` classes.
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

/// About how much memory a query and its answer take, with what the allocator adds.
pub fn row_bytes(nonzeros: usize, top: u32) -> usize {
    256 + nonzeros * size_of::<(u32, f32)>() + 2 * top as usize * size_of::<Scored>()
}

/// A model's answer to one row.
#[derive(Debug)]
pub struct Answer {
    pub label: String,
    /// The label's class, if the model has it.
    pub class: Option<u32>,
    pub partial: Partial,
}

impl Answer {
    /// The probability of the best class.
    pub fn best_probability(&self) -> f64 {
        self.partial.probability(self.partial.best()[0])
    }

    pub fn is_in_top(&self, top: usize) -> bool {
        self.partial.best().iter().take(top).any(|best| Some(best.class) == self.class)
    }
}

impl Batch {
    /// Pairs the rows with what every class block together said of them.
    fn answered(self, partials: Vec<Partial>) -> impl Iterator<Item = Answer> {
        let rows = self.labels.into_iter().zip(self.queries).zip(partials);
        rows.map(|((label, query), partial)| Answer { label, class: query.class, partial })
    }
}

/// The answer to each row in turn. Only one batch is in memory at a time.
pub struct Answers<'a> {
    model: &'a dyn Scorer,
    batches: Batches<'a>,
    top: u32,
    ready: Box<dyn Iterator<Item = Answer>>,
    counts: ValueCounts,
}

impl<'a> Answers<'a> {
    pub fn new(model: &'a dyn Scorer, batches: Batches<'a>, top: u32) -> Self {
        let top = top.min(model.catalogue().shape().classes);
        Self {
            model,
            batches,
            top,
            ready: Box::new(std::iter::empty()),
            counts: ValueCounts::default(),
        }
    }

    /// How much of each column the model has never seen, in the rows so far.
    pub fn unseen_values(&self) -> Vec<UnseenValues> {
        self.model.catalogue().unseen_values(&self.counts)
    }

    /// How many rows so far could not be read.
    pub fn bad_rows(&self) -> u64 {
        self.batches.bad_rows()
    }

    pub fn next_answer(&mut self) -> Result<Option<Answer>> {
        if let Some(answer) = self.ready.next() {
            return Ok(Some(answer));
        }
        // Frees the last batch before the next is read.
        self.ready = Box::new(std::iter::empty());
        let Some(batch) = self.batches.next_batch(self.model.batch_bytes(), self.top)? else {
            return Ok(None);
        };
        let partials = score_all_classes(self.model, &batch.queries, self.top)?;
        self.counts.add(&batch.counts);
        self.ready = Box::new(batch.answered(partials));
        Ok(self.ready.next())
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
