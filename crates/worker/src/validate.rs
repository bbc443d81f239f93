//! Scores a model on held-out rows, with one batch of rows and one class block in memory at a time.

use std::sync::{Arc, Mutex};

use rotamax_algorithm::{ClassBlock, Layout};
use rotamax_base::{Buffer, Error, Result};
use rotamax_data::{Allowance, Catalogue, RowReader, StoredBytes, decompressor_bytes};
use rotamax_model::{
    Answer, Batch, Batches, EVALUATED_TOP, Evaluation, Metrics, Partial, penalty, row_bytes, score,
    squared_norm,
};
use rotamax_protocol::{Failure, Validate};

use crate::{Node, memory::Lease};

/// The whole model is fetched for each batch of rows of this size.
const BATCH_BYTES: usize = 3 << 20;
/// Parsing a line takes up to about eight times its length.
const LONGEST_LINE_BYTES: usize = 128 << 10;
/// A catalogue takes up to this many times its stored size while it is being read.
const CATALOGUE_FACTOR: u64 = 8;
/// What the evaluation keeps for each class, beside its label.
const BYTES_PER_CLASS: u64 = 128;

/// The step's memory: what it always holds, and what the piece that it is reading needs.
struct Budget(Mutex<Shares>);

struct Shares {
    lease: Lease,
    fixed_bytes: u64,
    piece_bytes: u64,
    /// A reader's errors cannot say how much it wanted, so that is kept here.
    shortage: Option<Failure>,
}

impl Budget {
    fn start_piece(&self, piece_bytes: u64) -> Result<()> {
        self.0.lock().unwrap().piece_bytes = piece_bytes;
        self.grow_to(0)
    }

    fn explain(&self, error: Error) -> Failure {
        self.0.lock().unwrap().shortage.take().unwrap_or_else(|| error.into())
    }
}

impl Allowance for Budget {
    fn grow_to(&self, bytes: u64) -> Result<()> {
        let mut shares = self.0.lock().unwrap();
        let total = (shares.fixed_bytes + shares.piece_bytes).saturating_add(bytes.min(1 << 40));
        let grown = shares.lease.grow_to(total);
        grown.map_err(|failure| shares.shortage.insert(failure).error.clone())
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
        lease.grow_to(CATALOGUE_FACTOR * step.catalogue.object.bytes)?;
        let bytes = self.fetch(&step.catalogue).await?;
        let catalogue =
            Arc::new(self.runtime.blocking(move || Catalogue::from_bytes(&bytes)).await?);
        let block_bytes = Layout::new(&step.config, catalogue.shape()).block_buffer_bytes;
        let labels = catalogue.labels().iter().map(|it| it.len() as u64 + BYTES_PER_CLASS);
        let buffers = catalogue.memory_bytes() + BATCH_BYTES + 8 * LONGEST_LINE_BYTES;
        let fixed_bytes = buffers as u64 + labels.sum::<u64>() + block_bytes;
        let budget = Arc::new(Budget(Mutex::new(Shares {
            lease,
            fixed_bytes,
            piece_bytes: 0,
            shortage: None,
        })));
        let explain = |error| budget.explain(error);

        let mut scoring = Scoring::default();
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
                    LONGEST_LINE_BYTES,
                )?;
                Ok(Batches::new(rows).labelled())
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
                    self.score_batch(step, block_bytes, &mut scoring).await?;
                }
            }
        }
        self.score_batch(step, block_bytes, &mut scoring).await?;
        Ok(scoring.evaluation.finish(penalty(&step.config, &catalogue, scoring.squared_norm)?)?)
    }

    async fn score_batch(
        &self,
        step: &Validate,
        block_bytes: u64,
        scoring: &mut Scoring,
    ) -> Result<(), Failure> {
        let Batch { labels, queries } = std::mem::take(&mut scoring.batch);
        if queries.is_empty() {
            return Ok(());
        }
        (scoring.batch_bytes, scoring.squared_norm) = (0, 0.0);
        let (mut partials, queries) =
            (vec![Partial::new(EVALUATED_TOP); queries.len()], Arc::new(queries));
        for block in &step.blocks {
            let packed = self.fetch_into(block, Buffer::zeroed(block_bytes as usize)).await?;
            let queries = queries.clone();
            let add_block = move || {
                let block = ClassBlock::unpack(packed)?;
                score(&block, &queries, &mut partials);
                Ok::<_, Error>((partials, squared_norm(&block)))
            };
            let norm;
            (partials, norm) = self.runtime.blocking(add_block).await?;
            scoring.squared_norm += norm;
        }
        for ((label, query), partial) in labels.into_iter().zip(queries.iter()).zip(partials) {
            scoring.evaluation.add(Answer { label, class: query.class, partial });
        }
        Ok(())
    }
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
