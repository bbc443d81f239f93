//! Opens one committed epoch of a job, so that it can be queried or exported.

use std::{ops::Deref, sync::Arc};

use futures::{Stream, StreamExt, TryStreamExt, stream};
use rotamax_algorithm::{Layout, Schedule, fingerprint};
use rotamax_base::{Buffer, Digest, Error, Result};
use rotamax_features::{Catalogue, CatalogueHeader, catalogue_digest};
use rotamax_model::Provenance;

use crate::{Client, ModelName, read_pin::ReadPin};

/// At most this many pages of a catalogue are fetched at once, within this much memory.
const PARALLEL_PAGES: u64 = 8;
const PAGE_MEMORY_BYTES: u64 = 128 << 20;

/// A model that is stored on a cluster, and can be exported. It stays at the same epoch however far
/// its job moves on. Open it again to get a newer epoch.
pub struct StoredModel {
    pub(crate) read_pin: ReadPin,
    pub(crate) header: Arc<CatalogueHeader>,
    pub(crate) schedule: Arc<Schedule>,
    provenance: Provenance,
}

/// A [`StoredModel`] whose features are in memory, so that it can also be queried.
pub struct Model {
    stored: StoredModel,
    pub(crate) catalogue: Catalogue,
}

impl Client {
    /// Opens a committed model, and checks it against its fingerprint. This downloads neither its
    /// weights nor the names of its features.
    pub async fn stored_model(&self, name: ModelName) -> Result<StoredModel> {
        self.open_pinned(ReadPin::take(self, name).await?).await
    }

    pub(crate) async fn open_pinned(&self, read_pin: ReadPin) -> Result<StoredModel> {
        let front = self.read_front(&read_pin).await?;
        StoredModel::new(read_pin, front)
    }

    /// Downloads and decodes the header of the catalogue, and has `finish` work on it on the same thread.
    pub(crate) async fn read_header<T: Send + 'static>(
        &self,
        read_pin: &ReadPin,
        finish: fn(CatalogueHeader) -> T,
    ) -> Result<T> {
        let has_limits = read_pin.view().config.has_limits();
        let has_earlier_data = read_pin.view().has_earlier_data;
        let bytes = read_pin.fetch("the catalogue", |view| &view.catalogue[0]).await?;
        let read = move || {
            let mut header = CatalogueHeader::from_bytes(&bytes)?.keeping_limits(has_limits);
            header.has_earlier_blocks |= has_earlier_data;
            Ok(finish(header))
        };
        self.runtime.blocking(read).await
    }

    /// Downloads and decodes the header of the catalogue and the schedule, side by side.
    async fn read_front(&self, read_pin: &ReadPin) -> Result<Front> {
        let header = self.read_header(read_pin, |it| (it.prediction_digest(), it));
        let schedule = async {
            let bytes = read_pin.fetch("the schedule", |view| &view.schedule).await?;
            self.runtime.blocking(move || Schedule::from_bytes(&bytes)).await
        };
        // Of two errors, the header's says more about a model of another release.
        let (header, schedule) = futures::join!(header, schedule);
        let (header_digest, header) = header?;
        Ok(Front { header_digest, header, schedule: schedule? })
    }

    /// Like [`Self::stored_model`], but also downloads the whole catalogue.
    pub async fn model(&self, name: ModelName) -> Result<Model> {
        let read_pin = ReadPin::take(self, name).await?;
        let join = async |mut bytes: Vec<u8>, page: Buffer| {
            bytes.extend_from_slice(&page);
            Ok(bytes)
        };
        let (front, pages) =
            futures::join!(self.read_front(&read_pin), pages(&read_pin).try_fold(Vec::new(), join));
        let (stored, pages) = (StoredModel::new(read_pin, front?)?, pages?);
        let header = stored.header.clone();
        let read = move || Catalogue::new(CatalogueHeader::clone(&header), pages);
        Ok(Model { catalogue: self.runtime.blocking(read).await?, stored })
    }
}

/// All that is read of a model before it counts as open.
struct Front {
    header_digest: Digest,
    header: CatalogueHeader,
    schedule: Schedule,
}

/// Downloads the pages of the catalogue, in order.
pub(crate) fn pages(read_pin: &ReadPin) -> impl Stream<Item = Result<Buffer>> {
    let parts = &read_pin.view().catalogue;
    let largest = parts[1..].iter().map(|page| page.object.bytes).fold(1, u64::max);
    let fetch = |part| read_pin.fetch("the catalogue", move |view| &view.catalogue[part]);
    let at_once = (PAGE_MEMORY_BYTES / largest).clamp(1, PARALLEL_PAGES);
    stream::iter(Vec::from_iter((1..parts.len()).map(fetch))).buffered(at_once as usize)
}

impl StoredModel {
    fn new(read_pin: ReadPin, Front { header_digest, header, schedule }: Front) -> Result<Self> {
        let view = read_pin.view();
        // Each page and each block is checked against its digest when it is fetched.
        let pages = view.catalogue[1..].iter().map(|page| page.object.digest);
        let digests = Vec::from_iter(view.blocks.iter().map(|block| block.object.digest));
        if fingerprint(Some(catalogue_digest(header_digest, pages)), &digests) != view.fingerprint {
            return Err(Error::damaged(
                "the model's catalogue and class blocks do not match its recorded fingerprint",
            ));
        }
        let provenance = Provenance {
            fingerprint: view.fingerprint,
            epoch: view.epoch,
            data_hash: view.data_hash,
            config: view.config.clone(),
            sources: view.sources.clone(),
        };
        Ok(Self { read_pin, header: header.into(), schedule: schedule.into(), provenance })
    }

    /// Calls `visit` with each page of the catalogue in turn. Only one is in memory at a time.
    pub(crate) async fn each_page(&self, visit: &mut dyn FnMut(&[u8]) -> Result<()>) -> Result<()> {
        for part in 1..self.read_pin.view().catalogue.len() {
            visit(&self.read_pin.fetch("the catalogue", |view| &view.catalogue[part]).await?)?;
        }
        Ok(())
    }

    /// Which epoch this is, and what it was trained on and with.
    pub fn provenance(&self) -> &Provenance {
        &self.provenance
    }

    /// How the model is cut into class blocks.
    pub fn layout(&self) -> &Layout {
        self.schedule.layout()
    }

    /// All of the catalogue but the names of the features.
    pub fn header(&self) -> &CatalogueHeader {
        &self.header
    }
}

impl Deref for Model {
    type Target = StoredModel;

    fn deref(&self) -> &StoredModel {
        &self.stored
    }
}

impl Model {
    /// The model's labels and features, which turn raw rows into queries.
    pub fn catalogue(&self) -> &Catalogue {
        &self.catalogue
    }
}
