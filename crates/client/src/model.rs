//! Opens one committed epoch of a job, so that it can be queried or exported.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use rotamax_algorithm::{Layout, Schedule, fingerprint};
use rotamax_base::{Buffer, Error, Result};
use rotamax_data::Catalogue;
use rotamax_model::Provenance;

use crate::{Client, ModelName, read_pin::ReadPin};

/// How many parts of a catalogue are fetched at once.
const PARALLEL_PAGES: usize = 8;

/// A model that is stored on a cluster. It answers from the same epoch however far its job moves
/// on. Open it again to get a newer epoch.
pub struct Model {
    pub(crate) read_pin: ReadPin,
    pub(crate) catalogue: Arc<Catalogue>,
    pub(crate) schedule: Arc<Schedule>,
    pub(crate) provenance: Provenance,
}

impl Client {
    /// Opens a committed model, and checks it against its fingerprint. This downloads its catalogue
    /// and its schedule, but no weights.
    pub async fn model(&self, name: ModelName) -> Result<Model> {
        let read_pin = ReadPin::take(self, name).await?;
        let fetch = |part| read_pin.fetch("the catalogue", move |view| &view.catalogue[part]);
        let fetches = Vec::from_iter((0..read_pin.view().catalogue.len()).map(fetch));
        let join = async |mut bytes: Vec<u8>, part: Buffer| {
            bytes.extend_from_slice(&part);
            Ok(bytes)
        };
        let bytes =
            stream::iter(fetches).buffered(PARALLEL_PAGES).try_fold(Vec::new(), join).await?;
        let read = move || Catalogue::from_bytes(&bytes).map(|it| (it.prediction_digest(), it));
        let (catalogue_digest, catalogue) = self.runtime.blocking(read).await?;
        let bytes = read_pin.fetch("the schedule", |view| &view.schedule).await?;
        let schedule = self.runtime.blocking(move || Schedule::from_bytes(&bytes)).await?;
        let view = read_pin.view();
        let digests = Vec::from_iter(view.blocks.iter().map(|block| block.object.digest));
        if fingerprint(Some(catalogue_digest), &digests) != view.fingerprint {
            return Err(Error::damaged(
                "the model's catalogue and class blocks do not match its recorded fingerprint",
            ));
        }
        let provenance = Provenance {
            fingerprint: view.fingerprint,
            epoch: view.epoch,
            data_hash: view.data_hash,
            config: view.config.clone(),
        };
        Ok(Model { read_pin, catalogue: catalogue.into(), schedule: schedule.into(), provenance })
    }
}

impl Model {
    /// Which epoch this is, and what it was trained on and with.
    pub fn provenance(&self) -> &Provenance {
        &self.provenance
    }

    /// How the model is cut into class blocks.
    pub fn layout(&self) -> &Layout {
        self.schedule.layout()
    }

    /// The model's labels and features, which turn raw rows into queries.
    pub fn catalogue(&self) -> &Catalogue {
        &self.catalogue
    }
}
