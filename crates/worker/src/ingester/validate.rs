//! Scores a model on held-out rows that were uploaded, as a scoring job does where no node holds its model.

use std::{collections::VecDeque, sync::Arc};

use rotamax_algorithm::ClassBlock;
use rotamax_base::{Buffer, Error, Result};
use rotamax_features::{Catalogue, RowReader};
use rotamax_model::{BlockSummary, Metrics, PartScoring, PartSummary, ScoringWork, Tally};
use rotamax_planner::{VALIDATION_GROUP_BYTES, VALIDATION_TABLE_BYTES};
use rotamax_sources::{Holding, MemoryLimit, Origin, ReadOptions, StoredBytes};
use rotamax_wire::{Failure, Located, ModelObjects, ScoredPart, Validate, ValidatePart};

use super::{
    StepContext,
    scoring::{fetch_header, groups, run, save_tally, total_bytes},
};
use crate::memory::Need;

/// A schedule takes up to this many times its stored size while it is being read.
const READING_FACTOR: u64 = 8;
/// Small pieces are fetched together, up to this share of a batch's memory.
const PIECES_SHARE: u64 = 16;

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

/// A memory limit whose owner has reserved the memory for the longest line already.
struct LinesReserved(Arc<dyn MemoryLimit>);

impl MemoryLimit for LinesReserved {
    fn grow_to(&self, holding: Holding, bytes: u64) -> Result<()> {
        match holding {
            Holding::Line | Holding::Fields => Ok(()),
            _ => self.0.grow_to(holding, bytes),
        }
    }
}

/// Returns the model's metrics, which have the same bits as those of `rotamax evaluate`.
pub(super) async fn validate(cx: &StepContext<'_>, step: &Validate) -> Result<Metrics, Failure> {
    let measure = async {
        let Scored { summary, tally, options, penalty } = score_pieces(cx, step).await?;
        summary.findings.iter().try_for_each(|it| it.judge(&options).map(drop))?;
        let Tally::Evaluation(measures) = tally else {
            return Err(Error::damaged("the tally is not that of an evaluation").into());
        };
        let penalty = penalty * squared_norm(cx, &step.blocks).await? / 2.0;
        Ok(Metrics { bad_rows: summary.counts.bad_rows, ..measures.metrics(penalty)? })
    };
    measure.await.map_err(|failure| cx.permit.take_shortage().unwrap_or(failure))
}

/// Runs [`ValidatePart`].
pub(super) async fn score_part(
    cx: &StepContext<'_>,
    step: &ValidatePart,
) -> Result<ScoredPart, Failure> {
    let scored = score_pieces(cx, &step.rows).await;
    let Scored { summary, tally, .. } =
        scored.map_err(|it| cx.permit.take_shortage().unwrap_or(it))?;
    Ok(ScoredPart {
        file: None,
        summary: Box::new(summary),
        tally: Some(save_tally(cx, tally, &step.to).await?),
    })
}

/// What a step's rows have come to, how they were read, and the model's `λ`.
struct Scored {
    summary: PartSummary,
    tally: Tally,
    options: ReadOptions,
    penalty: f64,
}

async fn score_pieces(cx: &StepContext<'_>, step: &Validate) -> Result<Scored, Failure> {
    cx.reserve(READING_FACTOR * step.schedule.object.bytes)?;
    let schedule = cx.fetch_schedule(&step.schedule).await?;
    let (penalty, has_limits) = (schedule.penalty(), schedule.has_limits());
    drop(schedule);
    cx.reserve(step.fixed_bytes + step.batch_bytes)?;
    let model = [ModelObjects {
        catalogue: step.catalogue.clone(),
        blocks: step.blocks.clone(),
        has_limits,
    }];
    let header = fetch_header(cx, &model[0]).await?;
    let catalogue = cx.compute(|| Arc::new(Catalogue::without_pages(header))).await;

    let (mut pieces, uploads): (VecDeque<_>, Vec<_>) = step.pieces.iter().cloned().unzip();
    let (mut summary, mut total) = (PartSummary::default(), None::<Tally>);
    if let Some((found, tally)) = &step.scored {
        cx.permit.set(Need::Piece, tally.object.bytes)?;
        let bytes = cx.fetch(tally).await?;
        let tally = cx.compute(move || postcard::from_bytes::<Tally>(&bytes)).await;
        (summary, total) = (PartSummary::clone(found), Some(tally.map_err(Error::damaged)?));
    }
    for group in groups(&uploads, step.batch_bytes / PIECES_SHARE) {
        cx.permit.forget_reader();
        let largest_bytes = group.iter().map(|it| it.object.bytes).max().unwrap_or(0);
        cx.permit.set(Need::Piece, largest_bytes)?;
        let mut fetched = cx.fetch_many(group).await?.into_iter();
        let open = move |_: &_| {
            Ok(Origin::Stored(Arc::new(Fetched(fetched.next().expect("each piece has one")))))
        };
        let reader = RowReader::of_pieces(
            pieces.drain(..group.len()).collect(),
            Box::new(open),
            catalogue.clone(),
        )
        .with_options(step.format)
        .for_validation()
        .with_longest_line(step.reading.longest_line_bytes())
        .within(Arc::new(LinesReserved(cx.permit.clone())));
        // A row takes longer for each further table, so the tables share what is beyond a small batch.
        let batch_bytes = step.batch_bytes + largest_bytes - total_bytes(group);
        let moved_bytes = batch_bytes.saturating_sub(4 * VALIDATION_TABLE_BYTES) / 4;
        let memory = (batch_bytes - moved_bytes, VALIDATION_TABLE_BYTES + moved_bytes);
        let work = ScoringWork::Evaluate { counts_confusions: false };
        let scoring =
            PartScoring::new(&work, vec![(reader, catalogue.clone(), None)], None, memory)?;
        let (found, tally) = run(cx, scoring, &model, None).await?;
        summary.merge(found);
        match (&mut total, tally) {
            (Some(total), Some(tally)) => total.merge(tally)?,
            (total, tally) => *total = tally,
        }
    }
    let options = ReadOptions { format: step.format, ..catalogue.options().clone() };
    let tally = total.ok_or_else(|| Error::bad_input("the data has no rows"))?;
    Ok(Scored { summary, tally, options, penalty })
}

async fn squared_norm(cx: &StepContext<'_>, blocks: &[Located]) -> Result<f64, Failure> {
    let mut sum = 0.0;
    for group in groups(blocks, VALIDATION_GROUP_BYTES) {
        cx.permit.set(Need::Work, total_bytes(group))?;
        let fetched = cx.fetch_many(group).await?;
        let add = |sum, bytes| {
            BlockSummary::of(&ClassBlock::from_buffer(bytes)?).map(|it| sum + it.squared_norm)
        };
        sum = cx.compute(move || fetched.into_iter().try_fold(sum, add)).await?;
    }
    Ok(sum)
}
