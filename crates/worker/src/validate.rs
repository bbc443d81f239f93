//! Scores a model on held-out rows, with one batch of rows and a few class blocks in memory at a time.

use std::sync::{Arc, Mutex};

use rotamax_algorithm::{ClassBlock, Schedule};
use rotamax_base::{Buffer, Error, Result};
use rotamax_data::{Allowance, Catalogue, RowReader, StoredBytes, decompressor_bytes};
use rotamax_model::{
    Answer, Batch, Batches, BlockSummary, EVALUATED_TOP, Evaluation, Metrics, Partial, ScoreTable,
    TableSize, row_bytes,
};
use rotamax_protocol::{
    Failure, Located, Validate,
    plan::{
        VALIDATION_BATCH_BYTES, VALIDATION_CLASS_BYTES, VALIDATION_GROUP_BYTES,
        VALIDATION_TABLE_BYTES,
    },
};

use crate::{Node, memory::Lease};

const BATCH_BYTES: usize = VALIDATION_BATCH_BYTES as usize;
/// A schedule takes up to this many times its stored size while it is being read.
const READING_FACTOR: u64 = 8;

/// The step's memory, which grows as the step learns what it needs.
struct Budget(Mutex<Shares>);

struct Shares {
    lease: Lease,
    fixed_bytes: u64,
    piece_bytes: u64,
    reader_bytes: u64,
    term_bytes: u64,
    weight_bytes: u64,
    /// A reader's errors cannot say how much it wanted, so that is kept here.
    shortage: Option<Failure>,
}

impl Budget {
    fn new(lease: Lease, fixed_bytes: u64) -> Arc<Self> {
        let (piece_bytes, reader_bytes, term_bytes, weight_bytes, shortage) = Default::default();
        Arc::new(Self(Mutex::new(Shares {
            lease,
            fixed_bytes,
            piece_bytes,
            reader_bytes,
            term_bytes,
            weight_bytes,
            shortage,
        })))
    }

    fn start_piece(&self, bytes: u64) -> Result<()> {
        self.change(|shares| (shares.piece_bytes, shares.reader_bytes) = (bytes, 0))
    }

    fn hold_weights(&self, bytes: u64) -> Result<()> {
        self.change(|shares| shares.weight_bytes = bytes)
    }

    fn change(&self, change: impl FnOnce(&mut Shares)) -> Result<()> {
        let mut shares = self.0.lock().unwrap();
        change(&mut shares);
        let bytes = shares.fixed_bytes
            + shares.piece_bytes
            + shares.reader_bytes
            + shares.term_bytes
            + shares.weight_bytes;
        let grown = shares.lease.grow_to(bytes);
        grown.map_err(|failure| shares.shortage.insert(failure).error.clone())
    }

    fn explain(&self, error: Error) -> Failure {
        self.0.lock().unwrap().shortage.take().unwrap_or_else(|| error.into())
    }
}

impl Allowance for Budget {
    fn grow_to(&self, bytes: u64) -> Result<()> {
        self.change(|shares| shares.reader_bytes = shares.reader_bytes.max(bytes.min(1 << 40)))
    }

    fn grow_terms_to(&self, bytes: u64) -> Result<()> {
        self.change(|shares| shares.term_bytes = shares.term_bytes.max(bytes.min(1 << 40)))
    }
}

struct Fetched(Buffer);

impl StoredBytes for Fetched {
    fn bytes(&self) -> u64 {
        self.0.len() as u64
    }

    fn read_at(&self, offset: u64, into: &mut [u8]) -> Result<()> {
        let bytes = self.0.get(offset as usize..).and_then(|rest| rest.get(..into.len()));
        into.copy_from_slice(bytes.ok_or_else(|| Error::bad_input("the file is cut short"))?);
        Ok(())
    }
}

/// The rows that wait to be scored, and the sums over those that have been.
#[derive(Default)]
struct Scoring {
    batch: Batch,
    batch_bytes: usize,
    evaluation: Evaluation,
    squared_norm: f64,
}

impl Node {
    /// Gives the same bits as `evaluate`.
    pub(crate) async fn validate(
        &self,
        step: &Validate,
        mut lease: Lease,
    ) -> Result<Metrics, Failure> {
        lease.grow_to(
            step.catalogue_memory_bytes.max(READING_FACTOR * step.schedule.object.bytes),
        )?;
        let bytes = self.fetch(&step.schedule).await?;
        let penalty = self.runtime.blocking(move || Schedule::from_bytes(&bytes)).await?.penalty();
        let bytes = self.fetch_joined(&step.catalogue).await?;
        let catalogue =
            Arc::new(self.runtime.blocking(move || Catalogue::from_bytes(&bytes)).await?);
        let fixed_bytes = catalogue.memory_bytes() as u64
            + u64::from(catalogue.shape().classes) * VALIDATION_CLASS_BYTES
            + catalogue.labels().iter().map(|label| label.len() as u64).sum::<u64>()
            + VALIDATION_BATCH_BYTES
            + step.reading.line_memory_bytes();
        let longest_line_bytes = step.reading.longest_line_bytes();
        let budget = Budget::new(lease, fixed_bytes);
        let explain = |error| budget.explain(error);

        let (mut scoring, mut bad_rows) = (Scoring::default(), 0);
        for (piece, upload) in &step.pieces {
            budget.start_piece(upload.object.bytes).map_err(explain)?;
            let bytes = self.fetch(upload).await?;
            budget
                .start_piece(upload.object.bytes + decompressor_bytes(&bytes[..]).min(1 << 40))
                .map_err(explain)?;
            let (piece, format, catalogue, allowance) =
                (piece.clone(), step.format, catalogue.clone(), budget.clone());
            let open = move || {
                let rows = RowReader::of_upload(
                    &piece,
                    Arc::new(Fetched(bytes)),
                    format,
                    catalogue,
                    allowance,
                    longest_line_bytes,
                )?;
                Ok(Batches::new(rows.after_bad_rows(bad_rows)).labelled())
            };
            let mut reader = self.runtime.blocking(open).await.map_err(explain)?;
            loop {
                let room = BATCH_BYTES - scoring.batch_bytes;
                let read = move || (reader.next_batch(room, EVALUATED_TOP), reader);
                let rows;
                (rows, reader) = self.runtime.blocking(read).await;
                let Some(rows) = rows.map_err(explain)? else { break };
                scoring.add(rows);
                if scoring.batch_bytes >= BATCH_BYTES {
                    self.score_batch(step, &budget, &mut scoring).await?;
                }
            }
            bad_rows = reader.bad_rows();
        }
        self.score_batch(step, &budget, &mut scoring).await?;
        Ok(Metrics { bad_rows, ..scoring.evaluation.finish(penalty * scoring.squared_norm / 2.0)? })
    }

    async fn score_batch(
        &self,
        step: &Validate,
        budget: &Arc<Budget>,
        scoring: &mut Scoring,
    ) -> Result<(), Failure> {
        let Batch { labels, queries, .. } = std::mem::take(&mut scoring.batch);
        if queries.is_empty() {
            return Ok(());
        }
        (scoring.batch_bytes, scoring.squared_norm) = (0, 0.0);
        let (mut partials, queries) =
            (vec![Partial::new(EVALUATED_TOP); queries.len()], Arc::new(queries));
        for group in groups(&step.blocks) {
            let stored_bytes = group.iter().map(|block| block.object.bytes).sum();
            budget.hold_weights(stored_bytes).map_err(|error| budget.explain(error))?;
            let mut blocks = Vec::new();
            for block in group {
                blocks.push(ClassBlock::from_buffer(self.fetch(block).await?)?);
            }
            let (queries, held, mut squared_norm) =
                (queries.clone(), budget.clone(), scoring.squared_norm);
            let add_group = move || {
                let mut sizes = Vec::new();
                for block in &blocks {
                    let BlockSummary { rows, nonzeros, squared_norm: norm, .. } =
                        BlockSummary::of(block)?;
                    squared_norm += norm;
                    let classes = block.classes().len() as u64;
                    sizes.push(TableSize { classes, rows: rows.into(), nonzeros });
                }
                let bytes = |size: TableSize| {
                    size.table_bytes(blocks[0].features()) + size.building_bytes()
                };
                let most_bytes = bytes(TableSize::default()) + VALIDATION_TABLE_BYTES;
                for (run, size) in TableSize::group(sizes, |size| bytes(size) <= most_bytes) {
                    held.hold_weights(stored_bytes + bytes(size))?;
                    ScoreTable::new(&blocks[run])?.score(&queries, &mut partials);
                }
                Ok((partials, squared_norm))
            };
            let added = self.runtime.blocking(add_group).await;
            (partials, scoring.squared_norm) = added.map_err(|error| budget.explain(error))?;
        }
        for ((label, query), partial) in labels.into_iter().zip(queries.iter()).zip(partials) {
            scoring.evaluation.add(Answer { label, class: query.class, partial });
        }
        Ok(())
    }
}

/// Cuts the blocks into runs of at most [`VALIDATION_GROUP_BYTES`], or of one block.
fn groups(blocks: &[Located]) -> Vec<&[Located]> {
    let mut used = 0;
    let fits = |before: &Located, next: &Located| {
        used += before.object.bytes;
        let fits = used + next.object.bytes <= VALIDATION_GROUP_BYTES;
        if !fits {
            used = 0;
        }
        fits
    };
    blocks.chunk_by(fits).collect()
}

impl Scoring {
    fn add(&mut self, mut rows: Batch) {
        let each = rows.labels.iter().zip(&rows.queries);
        let bytes =
            each.map(|(label, query)| label.len() + row_bytes(query.nonzeros.len(), EVALUATED_TOP));
        self.batch_bytes += bytes.sum::<usize>();
        self.batch.labels.append(&mut rows.labels);
        self.batch.queries.append(&mut rows.queries);
    }
}
