//! Bringing a model home, as the very files that `train` would have written.

use std::{path::Path, sync::Arc};

use futures::{StreamExt, TryStreamExt, stream};
use rotamax_algorithm::{ClassBlock, fingerprint};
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
        let digests: Vec<_> = view.blocks.iter().map(|block| block.object.digest).collect();
        if fingerprint(Some(self.catalogue.prediction_digest()), &digests) != view.fingerprint {
            return Err(Error::damaged(
                "the catalogue and the class blocks do not give the fingerprint",
            ));
        }
        let (config, schedule) = (&view.config, &self.schedule);
        let writer = ModelWriter::create(out, config, schedule, &self.catalogue, view.data_hash)?;
        let writer = Arc::new(writer);
        let in_flight = self.blocks_in_flight();
        let blocks = (0..digests.len()).map(|index| self.export_block(&writer, index));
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
        let indices = stream::iter(0..self.lease.view().blocks.len());
        let mut blocks = indices.map(|index| self.block(index)).buffered(self.blocks_in_flight());
        while let Some(block) = blocks.try_next().await? {
            visit(&BlockWeights::of(&block)?)?;
        }
        Ok(())
    }

    fn blocks_in_flight(&self) -> usize {
        let largest = self.lease.view().blocks.iter().map(|block| block.object.bytes).max();
        (IN_FLIGHT_BYTES / largest.unwrap_or(0).max(1)).clamp(1, MOST_IN_FLIGHT) as usize
    }

    async fn block(&self, index: usize) -> Result<ClassBlock> {
        let what = format!("class block {index}");
        // A block's digest is its object's, which `fetch` checks.
        let block =
            ClassBlock::from_buffer(self.lease.fetch(&what, |view| &view.blocks[index]).await?)?;
        if block.index() as usize != index {
            return Err(Error::damaged(format!("{what} is out of place")));
        }
        Ok(block)
    }

    async fn export_block(&self, writer: &Arc<ModelWriter>, index: usize) -> Result<()> {
        let (block, writer) = (self.block(index).await?, writer.clone());
        self.lease.client().runtime.blocking(move || writer.write_block(&block)).await.map(drop)
    }
}
