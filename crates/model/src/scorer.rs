//! The [`Scorer`] trait, which hides where a model's weights are, and the batches of rows that it
//! scores.

use std::path::Path;

use rotamax_base::{Digest, Error, Result};
use rotamax_features::{Catalogue, Findings, PagedEncoder, QueryOptions, RowReader};
use rotamax_sources::{EncodedRow, LabelMap, RawRow, RowId, ValueCounts};
use serde::Serialize;

use crate::{Blocks, Partial, Provenance, Query, Scored};

/// The memory for a batch of rows, unless a model must read its weights again for each.
pub(crate) const USUAL_BATCH_BYTES: usize = 8 << 20;

/// One epoch of one model: a folder or a compact file on this machine, or a job on a cluster.
pub trait Scorer: Sync {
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
    let mut partials = model.score(queries, top)?;
    partials.resize(queries.len(), Partial::new(top));
    check_whole(&partials, model.catalogue()).map(|()| partials)
}

/// Fails unless each of these answers covers every class.
pub(crate) fn check_whole(partials: &[Partial], catalogue: &Catalogue) -> Result<()> {
    match partials.iter().all(|partial| partial.classes_seen() == catalogue.shape().classes) {
        true => Ok(()),
        false => Err(Error::damaged("an answer does not cover each class exactly once")),
    }
}

/// Returns whether a path of data is stdin or another stream, which can be read only once.
pub fn is_pipe(path: impl AsRef<Path>) -> bool {
    let path = path.as_ref();
    path == "-" || (path.exists() && !path.is_file() && !path.is_dir())
}

/// Consecutive rows of the data, which are scored together.
#[derive(Debug, Default)]
pub struct Batch {
    /// Each row's label as the file has it, whether or not the model knows it. It is empty for a
    /// row that has none.
    pub labels: Vec<String>,
    /// Each row's values in the id columns.
    pub ids: Vec<Vec<RowId>>,
    /// Each row's features, in the model's numbers.
    pub queries: Vec<Query>,
    /// The indexes of the rows that could not be read. Their queries are empty.
    pub bad_rows: Vec<usize>,
    /// How many bad rows the reader had met before each row.
    pub bad_rows_before: Vec<u64>,
    /// How much of each column the model knows, counted over the rows that could be read.
    pub counts: ValueCounts,
    /// The highest key of any feature, whether or not the model knows it.
    pub last_key: Option<u64>,
}

/// One row of a [`Batch`].
pub struct BatchRow {
    label: String,
    ids: Vec<RowId>,
    last_key: Option<u64>,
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
            ids: raw.ids.clone(),
            last_key: raw.keys.iter().copied().max(),
            query: encoded.into(),
            is_bad: raw.is_bad,
            bad_rows_before: raw.bad_rows_before,
        }
    }

    /// Returns about how much memory the row takes, together with an answer of `top` classes.
    pub fn bytes(&self, top: u32) -> usize {
        self.label.len()
            + self.ids.iter().map(|id| 2 * size_of::<RowId>() + id.to_bytes().len()).sum::<usize>()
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
        self.ids.push(row.ids);
        self.last_key = self.last_key.max(row.last_key);
        self.queries.push(row.query);
    }
}

impl From<PagedEncoder<BatchRow>> for Batch {
    /// Takes the rows of an encoder that has been given every page.
    fn from(encoder: PagedEncoder<BatchRow>) -> Self {
        let mut batch = Self::default();
        for (row, mut encoded) in encoder.into_rows() {
            batch.push(BatchRow {
                counts: std::mem::take(&mut encoded.counts),
                query: encoded.into(),
                ..row
            });
        }
        batch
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
        Ok(Self::new(RowReader::open_with(paths, options.into(), catalogue)?))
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

    /// See [`RowReader::following_skipped_labels`].
    pub(crate) fn following_skipped_labels(self) -> Self {
        Self { reader: self.reader.following_skipped_labels() }
    }

    /// Reads each row's value in these columns, as its ids.
    #[must_use]
    pub(crate) fn by(self, columns: &[String]) -> Self {
        Self { reader: self.reader.with_id_columns(columns.to_vec()) }
    }

    /// Returns the map by which the rows' labels are renamed.
    pub fn label_map(&self) -> &LabelMap {
        self.reader.label_map()
    }

    pub(crate) fn test_rows(&self) -> &rotamax_sources::TestRows {
        self.reader.test_rows()
    }

    /// Returns how many rows so far could not be read.
    pub fn bad_rows(&self) -> u64 {
        self.reader.bad_rows()
    }

    /// See [`RowReader::take_ids_of_bad_rows`].
    pub(crate) fn take_ids_of_bad_rows(&mut self) -> Vec<(u64, Vec<RowId>)> {
        self.reader.take_ids_of_bad_rows()
    }

    /// See [`RowReader::into_findings`].
    pub(crate) fn into_findings(self) -> Findings {
        self.reader.into_findings()
    }

    /// Like [`Self::next_batch`], for a reader whose catalogue has no pages.
    pub(crate) fn fill(
        &mut self,
        encoder: &mut PagedEncoder<BatchRow>,
        bytes: usize,
        top: u32,
    ) -> Result<()> {
        encoder.fill(&mut self.reader, bytes, |raw| {
            let row = BatchRow::new(raw, EncodedRow::default());
            let bytes = row.bytes(top);
            (row, bytes)
        })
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
