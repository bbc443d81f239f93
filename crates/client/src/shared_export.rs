//! The two sides of an export that several machines share. See [`SharedWriter`] for its rules.

use std::{ops::Range, path::Path, sync::Mutex, thread};

use futures::{StreamExt, TryStreamExt, stream};
use rotamax_base::{Error, Result};
use rotamax_features::{CatalogueHeader, CataloguePages, catalogue_digest};
use rotamax_model::{Courier, Delivery, DraftOwner, LargeFile, SharedWriter};
use rotamax_wire::Located;

use crate::{
    Blocking, ModelName, StoredModel,
    normalizers::{bytes_of_normalizers, read_normalizers},
    read_pin::ReadPin,
};

/// How many class blocks or pages are fetched ahead for one file.
const MOST_IN_FLIGHT: u64 = 12;
/// `features.safetensors` has a key and an IDF for each feature.
const FEATURE_BYTES: u64 = 12;
/// `words.json` adds about this much to each name: its column, quotes and a separator.
const WORD_BYTES: u64 = 16;

impl StoredModel {
    /// Lists the model's large files, each with about its size.
    pub async fn large_files(&self) -> Result<Vec<(LargeFile, u64)>> {
        let view = self.read_pin.view();
        let (blocks, features) = (view.blocks.len() as u32, u64::from(view.shape.features));
        let epoch_bytes = match view.epoch {
            0 => 0,
            epoch => bytes_of_normalizers(&self.read_pin, epoch).await?,
        };
        let total = |objects: &[Located]| objects.iter().map(|it| it.object.bytes).sum::<u64>();
        let bytes = |file: LargeFile| match file {
            LargeFile::Weights(_) => total(&view.blocks[indices(file.blocks(blocks))]),
            LargeFile::Normalizers(_) => epoch_bytes,
            LargeFile::Catalogue => total(&view.catalogue),
            LargeFile::Features => FEATURE_BYTES * features,
            LargeFile::Words => total(&view.catalogue[1..]) + WORD_BYTES * features,
        };
        let files = LargeFile::all(&self.header, blocks, view.epoch);
        Ok(files.into_iter().map(|file| (file, bytes(file))).collect())
    }

    /// Begins a folder for the model, to which others will [deliver](Blocking::deliver) the large files.
    pub fn begin_shared_export(&self, out: &Path, owner: DraftOwner) -> Result<SharedWriter<'_>> {
        let view = self.read_pin.view();
        let pages = view.catalogue[1..].iter().map(|page| page.object.digest);
        let digest = catalogue_digest(self.header.prediction_digest(), pages);
        SharedWriter::create(
            (out, owner),
            self.provenance(),
            &self.schedule,
            (&self.header, digest),
        )
    }

    /// Returns each epoch's running loss.
    pub fn losses(&self) -> Vec<f64> {
        self.read_pin.view().losses.clone()
    }
}

impl Blocking {
    /// Writes the files of a shared export that are left to the process which began it.
    pub fn write_small_files(&self, model: &StoredModel, writer: &SharedWriter) -> Result<()> {
        let schedule = self.run(model.read_pin.fetch("the schedule", |view| &view.schedule))?;
        writer.write_small_files(&Pages { cluster: self, model, memory_bytes: 0 }, &schedule)
    }

    /// Writes these of a model's large files, `at_once` at a time. Each fetches `memory_bytes` ahead, or one
    /// object however large that is.
    pub fn deliver(
        &self,
        name: ModelName,
        courier: &Courier,
        files: &[(LargeFile, u64)],
        (at_once, memory_bytes): (usize, u64),
    ) -> Result<Vec<Delivery>> {
        // The catalogue's header grows with the classes, so only those who need it fetch it.
        let needs_header =
            |(file, _): &(_, _)| !matches!(file, LargeFile::Weights(_) | LargeFile::Normalizers(_));
        let source = match files.iter().any(needs_header) {
            true => Source::Model(self.run(self.stored_model(name))?.into()),
            false => Source::Pin(self.run(ReadPin::take(self, name))?),
        };
        let waiting = Mutex::new(files.iter());
        let waiting = || waiting.lock().expect("no delivery panicked");
        let lane = || {
            let deliver = |&file| self.deliver_one(&source, courier, file, memory_bytes);
            let delivered: Result<Vec<_>> =
                std::iter::from_fn(|| waiting().next()).map(deliver).collect();
            delivered.inspect_err(|_| *waiting() = [].iter())
        };
        thread::scope(|scope| {
            // A thread that cannot be started leaves its files to the others.
            let spawn = |_| thread::Builder::new().spawn_scoped(scope, lane).ok();
            let others = Vec::from_iter((1..at_once).filter_map(spawn));
            let mut delivered = lane()?;
            for other in others {
                delivered.extend(other.join().expect("no delivery panicked")?);
            }
            Ok(delivered)
        })
    }

    fn deliver_one(
        &self,
        source: &Source,
        courier: &Courier,
        (file, bytes): (LargeFile, u64),
        memory_bytes: u64,
    ) -> Result<Delivery> {
        let read_pin = match source {
            Source::Pin(read_pin) => read_pin,
            Source::Model(model) => &model.read_pin,
        };
        let view = read_pin.view();
        match (file, source) {
            (LargeFile::Weights(number), _) => {
                let run = indices(file.blocks(view.blocks.len() as u32));
                let at_once = in_flight(&view.blocks[run.clone()], memory_bytes);
                let blocks = stream::iter(run).map(|it| read_pin.class_block(it)).buffered(at_once);
                courier.weights((number, bytes), view.shape, |write| {
                    self.run(blocks.try_for_each(|block| std::future::ready(write(&block))))
                })
            }
            (LargeFile::Normalizers(epoch), _) => {
                courier.normalizers((epoch, bytes), view.shape, |file| {
                    self.run(read_normalizers(read_pin, epoch, memory_bytes, |it| file.push(it)))
                })
            }
            (LargeFile::Catalogue, Source::Model(model)) => {
                let header = self.run(model.stored_header())?;
                courier.catalogue(bytes, header, &Pages { cluster: self, model, memory_bytes })
            }
            (_, Source::Model(model)) => {
                courier.copy((file, bytes), &Pages { cluster: self, model, memory_bytes })
            }
            (_, Source::Pin(_)) => Err(Error::internal("the catalogue has not been opened")),
        }
    }
}

enum Source {
    Pin(ReadPin),
    Model(Box<StoredModel>),
}

/// A catalogue whose pages are fetched from the nodes each time.
struct Pages<'a> {
    cluster: &'a Blocking,
    model: &'a StoredModel,
    memory_bytes: u64,
}

impl CataloguePages for Pages<'_> {
    fn header(&self) -> &CatalogueHeader {
        self.model.header()
    }

    fn visit_pages(&self, visit: &mut dyn FnMut(&[u8]) -> Result<()>) -> Result<()> {
        let read_pin = &self.model.read_pin;
        let parts = &read_pin.view().catalogue;
        let fetch = |part| read_pin.fetch("the catalogue", move |view| &view.catalogue[part]);
        let at_once = in_flight(&parts[1..], self.memory_bytes);
        let pages = stream::iter(1..parts.len()).map(fetch).buffered(at_once);
        self.cluster.run(pages.try_for_each(|page| std::future::ready(visit(&page))))
    }
}

fn indices(blocks: Range<u32>) -> Range<usize> {
    blocks.start as usize..blocks.end as usize
}

fn in_flight(objects: &[Located], memory_bytes: u64) -> usize {
    let largest = objects.iter().map(|it| it.object.bytes).fold(1, u64::max);
    (memory_bytes / largest).clamp(1, MOST_IN_FLIGHT) as usize
}
