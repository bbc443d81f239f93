//! Scores a model on held-out rows. It holds one batch of rows in memory at a time, together with
//! either one page of the catalogue or a few class blocks.

use std::sync::Arc;

use rotamax_algorithm::ClassBlock;
use rotamax_base::{Buffer, Error, Result};
use rotamax_features::{CatalogueHeader, PagedEncoder};
use rotamax_model::{EVALUATED_TOP, Evaluation, LabelledRows, Metrics, ScoringPass, row_bytes};
use rotamax_planner::{VALIDATION_GROUP_BYTES, VALIDATION_TABLE_BYTES};
use rotamax_sources::StoredBytes;
use rotamax_wire::{Failure, Located, Validate};

use super::StepContext;
use crate::memory::Need;

/// A schedule takes up to this many times its stored size while it is being read.
const READING_FACTOR: u64 = 8;

/// An uploaded piece that has been fetched into memory.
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

/// Returns the model's metrics, which have the same bits as those of `rotamax evaluate`.
pub(super) async fn validate(cx: &StepContext<'_>, step: &Validate) -> Result<Metrics, Failure> {
    let scored = score_pieces(cx, step).await;
    scored.map_err(|failure| cx.permit.take_shortage().unwrap_or(failure))
}

async fn score_pieces(cx: &StepContext<'_>, step: &Validate) -> Result<Metrics, Failure> {
    cx.reserve(READING_FACTOR * step.schedule.object.bytes)?;
    let schedule = cx.fetch_schedule(&step.schedule).await?;
    let (penalty, has_limits) = (schedule.penalty(), schedule.has_limits());
    drop(schedule);
    cx.reserve(step.fixed_bytes + step.batch_bytes)?;
    let bytes = cx.fetch(&step.catalogue[0]).await?;
    let start = move || {
        let header = CatalogueHeader::from_bytes(&bytes);
        header.map(|header| PagedEncoder::new(header.keeping_limits(has_limits)))
    };
    let mut encoder = cx.compute(start).await?;

    let (mut evaluation, mut squared_norm, mut bad_rows) = (Evaluation::default(), None, 0);
    let (batch_bytes, longest_line) =
        (step.batch_bytes as usize, step.reading.longest_line_bytes());
    for (piece, upload) in &step.pieces {
        cx.permit.forget_reader();
        cx.permit.set(Need::Piece, upload.object.bytes)?;
        let bytes = cx.fetch(upload).await?;
        let (piece, format, memory_limit) = (piece.clone(), step.format, cx.permit.clone());
        let open = move || {
            let upload = Arc::new(Fetched(bytes));
            (encoder.open(&piece, upload, format, memory_limit, longest_line), encoder)
        };
        let reader;
        (reader, encoder) = cx.compute(open).await;
        let mut reader = reader?.after_bad_rows(bad_rows).labelled();
        loop {
            let read = move || {
                let answer_bytes = row_bytes(0, EVALUATED_TOP);
                (encoder.fill(&mut reader, batch_bytes, answer_bytes), encoder, reader)
            };
            let is_full;
            (is_full, encoder, reader) = cx.compute(read).await;
            if !is_full? {
                break;
            }
            let rows;
            (rows, encoder) = encode_batch(cx, step, encoder).await?;
            squared_norm = Some(score_batch(cx, step, rows, &mut evaluation).await?);
        }
        bad_rows = reader.bad_rows();
    }
    encoder.check_dialect()?;
    if !encoder.is_empty() {
        let (rows, _) = encode_batch(cx, step, encoder).await?;
        squared_norm = Some(score_batch(cx, step, rows, &mut evaluation).await?);
    }
    let penalty = penalty * squared_norm.unwrap_or(0.0) / 2.0;
    Ok(Metrics { bad_rows, ..evaluation.finish(penalty)? })
}

/// Gives the encoder every page of the catalogue, and then takes its encoded rows.
async fn encode_batch(
    cx: &StepContext<'_>,
    step: &Validate,
    mut encoder: PagedEncoder,
) -> Result<(LabelledRows, PagedEncoder), Failure> {
    for page in &step.catalogue[1..] {
        let page = cx.fetch(page).await?;
        encoder = cx.compute(move || encoder.add_page(&page).map(|()| encoder)).await?;
    }
    Ok(cx.compute(move || (encoder.take_rows().collect(), encoder)).await)
}

/// Adds the rows' answers to `evaluation`, and returns the model's squared norm.
async fn score_batch(
    cx: &StepContext<'_>,
    step: &Validate,
    rows: LabelledRows,
    evaluation: &mut Evaluation,
) -> Result<f64, Failure> {
    let mut pass = ScoringPass::new(Arc::new(rows), VALIDATION_TABLE_BYTES);
    for group in groups(&step.blocks) {
        let stored_bytes = group.iter().map(|block| block.object.bytes).sum();
        cx.permit.set(Need::Work, stored_bytes)?;
        let mut blocks = Vec::new();
        for block in group {
            blocks.push(Arc::new(ClassBlock::from_buffer(cx.fetch(block).await?)?));
        }
        let permit = cx.permit.clone();
        let reserve = move |table_bytes| permit.set(Need::Work, stored_bytes + table_bytes);
        pass = cx.compute(move || pass.add(&blocks, reserve).map(|()| pass)).await?;
    }
    Ok(pass.finish(evaluation))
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
