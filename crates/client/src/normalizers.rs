//! Reading one committed epoch's normalizers, several spans at a time.

use std::{ops::Range, sync::Mutex, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use rotamax_base::{Buffer, Error, Result};
use rotamax_wire::{Answer, Located, Question, Span};

use crate::{
    client::{ASK_LIMIT, unexpected},
    lease::{FETCH_LIMIT, Lease, REFRESH_LIMIT},
};

const MOST_SPANS_IN_FLIGHT: u64 = 8;

/// Shows `take` the packed normalizers of each example block in turn. It fetches ahead as many spans
/// as fit in `memory_bytes`.
pub async fn read_normalizers(
    lease: &Lease,
    epoch: u32,
    memory_bytes: u64,
    mut take: impl FnMut(&[u8]) -> Result<()>,
) -> Result<()> {
    let spans = locate(lease, epoch, ASK_LIMIT).await?;
    let largest = spans.iter().map(|span| span.object.object.bytes).fold(1, u64::max);
    let in_flight = (memory_bytes / largest).clamp(1, MOST_SPANS_IN_FLIGHT) as usize;
    let runs = Vec::from_iter(spans.iter().map(|span| span.blocks.clone()));
    let spans = Mutex::new(spans);
    let fetches = Vec::from_iter(runs.into_iter().map(|run| fetch_run(lease, epoch, &spans, run)));
    let mut fetches = stream::iter(fetches).buffered(in_flight);
    while let Some(fetched) = fetches.try_next().await? {
        for (span, sections) in fetched {
            for section in sections {
                let garbled = || Error::damaged(format!("epoch {epoch}'s normalizers are garbled"));
                take(section_of(&span, section).ok_or_else(garbled)?)?;
            }
        }
    }
    Ok(())
}

/// Fetches the spans that cover a run of example blocks, each with the sections that are wanted of
/// it. That is one whole span, unless the epoch's normalizers have been rebuilt in the meantime.
async fn fetch_run(
    lease: &Lease,
    epoch: u32,
    spans: &Mutex<Vec<Span<Located>>>,
    mut run: Range<u32>,
) -> Result<Vec<(Buffer, Range<usize>)>> {
    let (what, mut fetched) = (format!("epoch {epoch}'s normalizers"), Vec::new());
    while !run.is_empty() {
        let attempt = |_| async {
            let (located, sections) = sections_from(&spans.lock().unwrap(), run.clone());
            let read = lease.client().fetch(&what, &located).await;
            if read.is_err()
                && let Ok(fresh) = locate(lease, epoch, REFRESH_LIMIT).await
            {
                *spans.lock().unwrap() = fresh;
            }
            Ok((read?, sections))
        };
        let (bytes, sections) = lease.persist(FETCH_LIMIT, attempt).await?;
        run.start += sections.len() as u32;
        fetched.push((bytes, sections));
    }
    Ok(fetched)
}

async fn locate(lease: &Lease, epoch: u32, limit: Duration) -> Result<Vec<Span<Located>>> {
    let question = Question::Normalizers { job: lease.view().job, epoch };
    match lease.client().ask_within(limit, question).await? {
        Answer::Normalizers(spans) => Ok(spans),
        _ => unexpected(),
    }
}

/// The span that has the first example block of a run, and its sections that are in the run.
/// Rebuilt normalizers may be cut into other spans, so none is ever found by its position.
fn sections_from<T: Clone>(spans: &[Span<T>], run: Range<u32>) -> (T, Range<usize>) {
    let span = spans.iter().find(|span| span.blocks.contains(&run.start));
    let Span { blocks, object } = span.expect("an epoch's spans cover every example block");
    let place = |block: u32| (block - blocks.start) as usize;
    (object.clone(), place(run.start)..place(run.end.min(blocks.end)))
}

/// A span starts with the offset of each of its sections, and of its end.
fn section_of(span: &[u8], section: usize) -> Option<&[u8]> {
    let offset = |index: usize| {
        Some(u64::from_le_bytes(*span.get(index * size_of::<u64>()..)?.first_chunk()?) as usize)
    };
    span.get(offset(section)?..offset(section + 1)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_export_goes_on_from_where_it_was_when_the_spans_are_cut_again() {
        let span = |blocks, object| Span { blocks, object };
        assert_eq!(
            sections_from(&[span(0..3, 'a'), span(3..5, 'b'), span(5..8, 'c')], 0..3),
            ('a', 0..3)
        );
        let again = [span(0..4, 'x'), span(4..8, 'y')];
        assert_eq!(sections_from(&again, 3..5), ('x', 3..4));
        assert_eq!(sections_from(&again, 4..5), ('y', 0..1));
    }
}
