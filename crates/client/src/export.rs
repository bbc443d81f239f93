//! Bringing a model home, as the very files that `train` would have written.

use std::{path::Path, sync::Arc};

use futures::{StreamExt, TryStreamExt, stream};
use rotamax_algorithm::{ClassBlock, Layout, fingerprint};
use rotamax_base::{Error, Result};
use rotamax_model::{BlockWeights, Manifest, ModelWriter};

use crate::{Model, normalizers::read_normalizers};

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
            let mut file = writer.normalizers(epoch)?;
            read_normalizers(&self.lease, epoch, |normalizers| file.push(normalizers)).await?;
            file.finish()?;
        }
        let epochs = view.epochs.iter().take(view.epoch as usize);
        let losses: Vec<f64> = epochs.map(|epoch| epoch.loss).collect();
        let writer = Arc::into_inner(writer).expect("every block has been written");
        self.lease.client().runtime.blocking(move || writer.commit(&losses)).await
    }

    /// Shows `visit` the weights of each class block in turn, and fetches the next few meanwhile.
    pub async fn each_block(
        &self,
        visit: &mut dyn FnMut(&BlockWeights) -> Result<()>,
    ) -> Result<()> {
        let view = self.lease.view();
        let buffer_bytes = Layout::new(&view.config, view.shape).block_buffer_bytes;
        let in_flight = (IN_FLIGHT_BYTES / buffer_bytes).clamp(1, MOST_IN_FLIGHT) as usize;
        let (digests, features) = (&view.blocks, view.shape.features);
        let fetch = |index: usize| async move {
            let what = format!("class block {index}");
            let packed =
                self.lease.fetch(&what, buffer_bytes, |view| &view.blocks[index].0).await?;
            let digest = digests[index].1;
            let list = move || match ClassBlock::unpack(packed)? {
                block if block.digest() == digest => Ok(BlockWeights::of(&block, features)),
                _ => Err(Error::damaged(format!("{what} does not match its hash"))),
            };
            self.lease.client().runtime.blocking(list).await
        };
        let mut blocks = stream::iter(0..digests.len()).map(fetch).buffered(in_flight);
        while let Some(block) = blocks.try_next().await? {
            visit(&block)?;
        }
        Ok(())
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
}
