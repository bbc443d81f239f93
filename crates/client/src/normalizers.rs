//! Reading one committed epoch's normalizers, a span at a time.

use std::{ops::Range, sync::Mutex, time::Duration};

use rotamax_algorithm::Normalizer;
use rotamax_base::{Error, Result};
use rotamax_protocol::{Answer, Located, Question, Span};

use crate::{
    client::{ASK_LIMIT, unexpected},
    lease::{FETCH_LIMIT, Lease, REFRESH_LIMIT},
};

/// Shows `take` the normalizers of each example block in turn.
pub async fn read_normalizers(
    lease: &Lease,
    epoch: u32,
    mut take: impl FnMut(&[Normalizer]) -> Result<()>,
) -> Result<()> {
    let what = format!("epoch {epoch}'s normalizers");
    let spans = Mutex::new(locate(lease, epoch, ASK_LIMIT).await?);
    let mut next = 0;
    while next < lease.view().shape.example_blocks {
        let attempt = |_| async {
            let (located, sections) = sections_from(&spans.lock().unwrap(), next);
            let read = lease.client().fetch(&what, &located).await;
            if read.is_err()
                && let Ok(fresh) = locate(lease, epoch, REFRESH_LIMIT).await
            {
                *spans.lock().unwrap() = fresh;
            }
            Ok((read?, sections))
        };
        let (bytes, sections) = lease.persist(FETCH_LIMIT, attempt).await?;
        next += sections.len() as u32;
        for section in sections {
            let garbled = || Error::damaged(format!("{what} are garbled"));
            take(normalizers_in(&bytes, section).ok_or_else(garbled)?)?;
        }
    }
    Ok(())
}

async fn locate(lease: &Lease, epoch: u32, limit: Duration) -> Result<Vec<Span<Located>>> {
    let question = Question::Normalizers { job: lease.view().job, epoch };
    match lease.client().ask_within(limit, question).await? {
        Answer::Normalizers(spans) => Ok(spans),
        _ => unexpected(),
    }
}

/// The span that has this example block, and its sections from there on. Normalizers that are
/// rebuilt during an export may be cut into other spans, so none is ever found by its position.
fn sections_from<T: Clone>(spans: &[Span<T>], example_block: u32) -> (T, Range<usize>) {
    let span = spans.iter().find(|span| span.blocks.contains(&example_block));
    let span = span.expect("an epoch's spans cover every example block");
    (span.object.clone(), (example_block - span.blocks.start) as usize..span.blocks.len())
}

/// A span starts with the offset of each of its sections, and of its end.
fn normalizers_in(span: &[u8], section: usize) -> Option<&[Normalizer]> {
    let offset = |index: usize| {
        Some(u64::from_le_bytes(*span.get(index * size_of::<u64>()..)?.first_chunk()?) as usize)
    };
    bytemuck::try_cast_slice(span.get(offset(section)?..offset(section + 1)?)?).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_export_goes_on_from_where_it_was_when_the_spans_are_cut_again() {
        let span = |blocks, object| Span { blocks, object };
        assert_eq!(
            sections_from(&[span(0..3, 'a'), span(3..5, 'b'), span(5..8, 'c')], 0),
            ('a', 0..3)
        );
        assert_eq!(sections_from(&[span(0..4, 'x'), span(4..8, 'y')], 3), ('x', 3..4));
    }
}
