//! Downloads a model, as exactly the files that `rotamax train` would have written. For a job from before
//! an upgrade, those are the files of its own release, which alone can audit it.

use std::{path::Path, sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use rotamax_algorithm::RECIPE;
use rotamax_base::Result;
use rotamax_features::CatalogueHeader;
use rotamax_model::{BlockSpool, CatalogueWriter, Manifest, ModelWriter, Parts};

use crate::{StoredModel, normalizers::read_normalizers, read_pin::ReadPin};

/// The memory for class blocks on their way to the disk, and as much again for normalizers.
pub(crate) const IN_FLIGHT_BYTES: u64 = 256 << 20;
const MOST_IN_FLIGHT: u64 = 12;
/// How many epochs' normalizers are fetched side by side.
const EPOCHS_IN_FLIGHT: usize = 4;

impl StoredModel {
    /// Writes the model's folder. Nothing appears at `out` unless every hash has been verified.
    /// `written` is called after each class block, and after each epoch's normalizers.
    pub async fn export(
        &self,
        out: &Path,
        parts: Parts,
        written: &(dyn Fn() + Sync),
    ) -> Result<Manifest> {
        self.export_within(IN_FLIGHT_BYTES, out, parts, written).await
    }

    /// Like [`Self::export`], with this much memory for class blocks and as much for normalizers.
    /// One block, and one shard of a few epochs, are fetched however large they are.
    pub async fn export_within(
        &self,
        memory_bytes: u64,
        out: &Path,
        parts: Parts,
        written: &(dyn Fn() + Sync),
    ) -> Result<Manifest> {
        let view = self.read_pin.view();
        let writer = Arc::new(self.export_catalogue(out).await?);
        let blocks = (0..view.blocks.len()).map(|index| self.export_block(&writer, index));
        let blocks = stream::iter(Vec::from_iter(blocks))
            .buffer_unordered(self.blocks_in_flight(memory_bytes));
        let epochs = (1..=view.epoch).filter(|_| parts == Parts::All);
        let epochs = epochs.map(|epoch| self.export_normalizers(&writer, epoch, memory_bytes));
        let epochs = stream::iter(Vec::from_iter(epochs)).buffer_unordered(EPOCHS_IN_FLIGHT);
        let copied = stream::select(blocks, epochs).map_ok(|()| written()).try_collect().await;
        // After an error, other threads may still be writing blocks. The unfinished folder is
        // removed when the writer is dropped, and that must happen before the caller ends the
        // process.
        while Arc::strong_count(&writer) > 1 {
            self.read_pin.client().runtime.sleep(Duration::from_millis(1)).await;
        }
        let () = copied?;
        let losses = view.losses.clone();
        let writer = Arc::into_inner(writer).expect("every block has been written");
        self.read_pin.client().runtime.blocking(move || writer.commit_if_it_opens(&losses)).await
    }

    /// Downloads the class blocks to a temporary file in this folder.
    pub async fn spool_blocks(&self, folder: &Path) -> Result<BlockSpool> {
        let mut spool = BlockSpool::new(folder)?;
        let indices = stream::iter(0..self.read_pin.view().blocks.len());
        let mut blocks = indices
            .map(|index| self.read_pin.class_block(index))
            .buffered(self.blocks_in_flight(IN_FLIGHT_BYTES));
        while let Some(block) = blocks.try_next().await? {
            spool.push(&block)?;
        }
        Ok(spool)
    }

    /// Begins the folder. The catalogue goes to the disk a page at a time.
    async fn export_catalogue(&self, out: &Path) -> Result<ModelWriter> {
        let header = stored_header(&self.read_pin, &self.header).await?;
        let mut writer = CatalogueWriter::create(out, self.header.clone(), &header)?;
        drop(header);
        let mut pages = std::pin::pin!(crate::model::pages(&self.read_pin));
        while let Some(page) = pages.try_next().await? {
            writer.push(&page)?;
        }
        let schedule = self.read_pin.fetch("the schedule", |view| &view.schedule).await?;
        let view = self.read_pin.view();
        let writer = writer.finish(&view.config, (&self.schedule, &schedule), view.data_hash)?;
        Ok(writer.with_sources(&view.sources))
    }

    fn blocks_in_flight(&self, memory_bytes: u64) -> usize {
        let largest = self.read_pin.view().blocks.iter().map(|block| block.object.bytes).max();
        (memory_bytes / largest.unwrap_or(0).max(1)).clamp(1, MOST_IN_FLIGHT) as usize
    }

    async fn export_normalizers(
        &self,
        writer: &ModelWriter,
        epoch: u32,
        memory_bytes: u64,
    ) -> Result<()> {
        let (mut file, memory) =
            (writer.normalizers(epoch)?, memory_bytes / EPOCHS_IN_FLIGHT as u64);
        read_normalizers(&self.read_pin, epoch, memory, |packed| file.push(packed)).await?;
        self.read_pin.client().runtime.blocking(move || file.finish()).await.map(drop)
    }

    async fn export_block(&self, writer: &Arc<ModelWriter>, index: usize) -> Result<()> {
        let (block, writer) = (self.read_pin.class_block(index).await?, writer.clone());
        self.read_pin.client().runtime.blocking(move || writer.write_block(&block)).await.map(drop)
    }
}

/// Returns a model's `header` in a form that the release which trained it can read.
pub(crate) async fn stored_header(read_pin: &ReadPin, header: &CatalogueHeader) -> Result<Vec<u8>> {
    let view = read_pin.view();
    if view.config.recipe == RECIPE {
        return Ok(header.to_bytes());
    }
    let stored = read_pin.fetch("the catalogue", |view| &view.catalogue[0]).await?;
    CatalogueHeader::stored_keeping_limits(&stored, view.config.has_limits())
}
