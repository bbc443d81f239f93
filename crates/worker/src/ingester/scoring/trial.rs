//! Finds out, before a scoring job is admitted, whether this node has the memory to read one of its parts.
//!
//! The files' footers usually show that it has. If they do not, the rows are read, because a bound alone
//! would refuse jobs that fit.

use std::sync::Arc;

use rotamax_features::{Catalogue, QueryOptions, RowReader};
use rotamax_sources::Holding;
use rotamax_wire::{Failure, TryReading};

use super::{StepContext, fetch_header, id_columns, reader_of};
use crate::memory::Need;

/// The step can be stopped after each so many rows.
const ROWS_AT_ONCE: usize = 8192;

/// Runs [`TryReading`].
pub(in crate::ingester) async fn try_reading(
    cx: &StepContext<'_>,
    step: &TryReading,
) -> Result<(), Failure> {
    let name = &*step.pieces[0].name;
    for model in &step.models {
        let header = fetch_header(cx, model).await?;
        let catalogue = cx.compute(|| Arc::new(Catalogue::without_pages(header))).await;
        let reader = || {
            reader_of(cx, &step.pieces, catalogue.clone())
                .with_options(QueryOptions { max_bad_rows: Some(u64::MAX), ..step.format.into() })
                .with_id_columns(id_columns(&step.request))
                .within(cx.permit.clone())
        };
        cx.reserve(step.beside_bytes)?;
        let fits = |bytes| cx.ingester.memory.can_hold(step.beside_bytes.saturating_add(bytes));
        if most_page_bytes(cx, reader(), name, false).await.is_ok_and(fits) {
            continue;
        }
        let Err(failure) = read_rows(cx, reader(), name).await else { continue };
        let failure = cx.permit.take_shortage().unwrap_or(failure);
        let Some(wanted_bytes) = failure.memory_bytes else { return Err(failure) };

        // The reader asks page by page, so the amount at which it was stopped is too little to advise.
        let other_bytes = wanted_bytes.saturating_sub(cx.permit.get(Need::Reader(Holding::Pages)));
        cx.reserve(catalogue.memory_bytes() as u64)?;
        let page_bytes =
            most_page_bytes(cx, reader(), name, true).await.unwrap_or(wanted_bytes).min(1 << 40);
        let bytes = wanted_bytes.max(other_bytes + page_bytes);
        let error = cx.ingester.memory.shortage(bytes + bytes / 8).error.at(name);
        return Err(Failure { error, ..failure });
    }
    Ok(())
}

async fn most_page_bytes(
    cx: &StepContext<'_>,
    reader: RowReader<'static>,
    name: &str,
    reads_pages: bool,
) -> Result<u64, Failure> {
    cx.permit.forget_reader();
    Ok(cx.read(Some(name), move || reader.most_page_bytes(reads_pages)).await??)
}

async fn read_rows(
    cx: &StepContext<'_>,
    mut reader: RowReader<'static>,
    name: &str,
) -> Result<(), Failure> {
    let mut has_more = true;
    while has_more {
        let skip = move || reader.skip_rows(ROWS_AT_ONCE).map(|has_more| (has_more, reader));
        (has_more, reader) = cx.read(Some(name), skip).await??;
    }
    Ok(())
}
