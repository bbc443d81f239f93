//! Bringing a model home, as the very files that `train` would have written.

use std::{ops::Range, path::Path, sync::Arc};

use futures::{StreamExt, TryStreamExt, stream};
use rotamax_base::{Error, Result};
use rotamax_model::{Manifest, ModelWriter};
use rotamax_protocol::Span;
use rotamax_schedule::{ClassBlock, Layout, Normalizer, fingerprint};

use crate::Model;

/// The memory for class blocks on their way to the disk.
const IN_FLIGHT_BYTES: u64 = 256 << 20;
const MOST_IN_FLIGHT: u64 = 12;

impl Model {
    /// Writes the model's folder. Nothing appears at `out` unless every hash has been verified.
    /// `written` is called after each class block.
    pub async fn export(&self, out: &Path, written: &(dyn Fn() + Sync)) -> Result<Manifest> {
        let view = self.lease.view();
        let digests: Vec<_> = view.blocks.iter().map(|&(_, digest)| digest).collect();
        if fingerprint(&digests) != view.fingerprint {
            return Err(Error::damaged("the class blocks' hashes do not give the fingerprint"));
        }
        let writer = ModelWriter::create(out, &view.config, &self.catalogue, view.data_hash)?;
        let writer = Arc::new(writer);
        let buffer_bytes = Layout::new(&view.config, view.shape).block_buffer_bytes;
        let in_flight = (IN_FLIGHT_BYTES / buffer_bytes).clamp(1, MOST_IN_FLIGHT) as usize;
        let blocks =
            (0..digests.len()).map(|index| self.export_block(&writer, index, buffer_bytes));
        let mut blocks = stream::iter(blocks.collect::<Vec<_>>()).buffer_unordered(in_flight);
        while blocks.try_next().await?.is_some() {
            written();
        }
        drop(blocks);
        for epoch in 1..=view.epoch {
            self.export_normalizers(&writer, epoch).await?;
        }
        let epochs = view.epochs.iter().take(view.epoch as usize);
        let losses: Vec<f64> = epochs.map(|epoch| epoch.loss).collect();
        let writer = Arc::into_inner(writer).expect("every block has been written");
        self.lease.client().runtime.blocking(move || writer.commit(&losses)).await
    }

    async fn export_block(
        &self,
        writer: &Arc<ModelWriter>,
        index: usize,
        buffer_bytes: u64,
    ) -> Result<()> {
        let what = format!("class block {index}");
        let packed = self.lease.fetch(&what, buffer_bytes, |view| &view.blocks[index].0).await?;
        let writer = writer.clone();
        let write = move || writer.write_block(&ClassBlock::unpack(packed)?);
        if self.lease.client().runtime.blocking(write).await? != self.lease.view().blocks[index].1 {
            return Err(Error::damaged(format!("{what} does not match its hash")));
        }
        Ok(())
    }

    async fn export_normalizers(&self, writer: &ModelWriter, epoch: u32) -> Result<()> {
        let what = format!("epoch {epoch}'s normalizers");
        let mut file = writer.normalizers(epoch)?;
        let mut next = 0;
        while next < self.lease.view().shape.example_blocks {
            let (bytes, sections) = (self.lease)
                .fetch_described(&what, 0, |view| {
                    sections_from(&view.normalizers[epoch as usize - 1], next)
                })
                .await?;
            next += sections.len() as u32;
            for section in sections {
                let normalizers = normalizers_in(&bytes, section);
                file.push(
                    normalizers.ok_or_else(|| Error::damaged(format!("{what} are garbled")))?,
                )?;
            }
        }
        file.finish()
    }
}

/// The span that has this example block, and its sections from there on. Normalizers that are
/// rebuilt during an export may be cut into other spans, so none is ever found by its position.
fn sections_from<T>(spans: &[Span<T>], example_block: u32) -> (&T, Range<usize>) {
    let span = spans.iter().find(|span| span.blocks.contains(&example_block));
    let span = span.expect("an epoch's spans cover every example block");
    (&span.object, (example_block - span.blocks.start) as usize..span.blocks.len())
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
            (&'a', 0..3)
        );
        assert_eq!(sections_from(&[span(0..4, 'x'), span(4..8, 'y')], 3), (&'x', 3..4));
    }
}
