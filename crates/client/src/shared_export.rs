//! One machine's part in an export that several share. See [`rotamax_model::OpenDraft`] for its rules.

use std::{sync::Mutex, thread};

use futures::{StreamExt, TryStreamExt, stream};
use rotamax_base::Result;
use rotamax_features::{CatalogueHeader, CataloguePages};
use rotamax_model::{Courier, Delivery, SharedFile};
use tokio::sync::OnceCell;

use crate::{
    Blocking, FileOrder, ModelName, ModelOutline,
    export::stored_header,
    file_orders::{Sources, largest},
    normalizers::read_run,
    read_pin::{ReadPin, class_block_of},
};

/// How many class blocks or pages are fetched ahead for one file.
const MOST_IN_FLIGHT: u64 = 12;
const STACK_BYTES: usize = 1 << 20;

impl Blocking {
    /// Writes these files of a job's latest model, `at_once` at a time. Each fetches `memory_bytes` ahead, or one
    /// object however large that is.
    pub fn deliver(
        &self,
        outline: ModelOutline,
        courier: &Courier,
        orders: &[FileOrder],
        (at_once, memory_bytes): (usize, u64),
    ) -> Result<Vec<Delivery>> {
        let (read_pin, header) = Default::default();
        let export = Export { cluster: self, outline, courier, memory_bytes, read_pin, header };
        let waiting = Mutex::new(orders.iter());
        let waiting = || waiting.lock().expect("no delivery panicked");
        let lane = || {
            let delivered: Result<Vec<_>> =
                std::iter::from_fn(|| waiting().next()).map(|it| export.deliver(it)).collect();
            delivered.inspect_err(|_| *waiting() = [].iter())
        };
        thread::scope(|scope| {
            // A thread that cannot be started leaves its files to the others.
            let spawn =
                |_| thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, lane).ok();
            let others = Vec::from_iter((1..at_once).filter_map(spawn));
            let mut delivered = lane()?;
            for other in others {
                delivered.extend(other.join().expect("no delivery panicked")?);
            }
            Ok(delivered)
        })
    }
}

struct Export<'a> {
    cluster: &'a Blocking,
    outline: ModelOutline,
    courier: &'a Courier,
    memory_bytes: u64,
    /// It is taken only for the objects of which an order does not say where they are now.
    read_pin: OnceCell<ReadPin>,
    /// The catalogue's header grows with the classes, so only those who need it fetch it.
    header: OnceCell<CatalogueHeader>,
}

impl Export<'_> {
    fn name(&self) -> ModelName {
        ModelName { job: self.outline.job, epoch: None }
    }

    async fn read_pin(&self) -> Result<&ReadPin> {
        self.read_pin.get_or_try_init(|| ReadPin::take(self.cluster, self.name())).await
    }

    fn pages(&self) -> Result<Pages<'_>> {
        self.cluster.run(async {
            let read_pin = self.read_pin().await?;
            let header =
                self.header.get_or_try_init(|| self.cluster.read_header(read_pin, |it| it));
            Ok(Pages { export: self, read_pin, header: header.await? })
        })
    }

    fn in_flight(&self, largest_bytes: u64) -> usize {
        (self.memory_bytes / largest_bytes).clamp(1, MOST_IN_FLIGHT) as usize
    }

    fn deliver(&self, order: &FileOrder) -> Result<Delivery> {
        let (Self { cluster, courier, outline, .. }, bytes) = (self, order.bytes);
        match order.file {
            SharedFile::Weights(number) => {
                let run = outline.division.class_blocks_in(number);
                let fetch = async |(place, index): (usize, u32)| {
                    if let Sources::Blocks(blocks) = &order.sources
                        && let Ok(stored) = cluster.fetch("a class block", &blocks[place]).await
                    {
                        return class_block_of(index as usize, stored);
                    }
                    self.read_pin().await?.class_block(index as usize).await
                };
                let at_once = self.in_flight(order.least_fetching_bytes);
                let blocks = stream::iter(run.enumerate()).map(fetch).buffered(at_once);
                courier.weights((number, bytes), outline.features, |write| {
                    cluster.run(blocks.try_for_each(|block| std::future::ready(write(&block))))
                })
            }
            SharedFile::Normalizers(epoch, number) => {
                let run = (outline.job, epoch, outline.division.example_blocks_in(number));
                let shards = match &order.sources {
                    Sources::Shards(shards) => Some(&shards[..]),
                    _ => None,
                };
                courier.normalizers((epoch, number, bytes), |write| {
                    let from = (&***cluster, async || self.read_pin().await);
                    cluster.run(read_run(from, run, (shards, self.memory_bytes), write))
                })
            }
            SharedFile::Schedule => courier.schedule(&cluster.run(async {
                self.read_pin().await?.fetch("the schedule", |view| &view.schedule).await
            })?),
            SharedFile::Catalogue => {
                let pages = self.pages()?;
                courier.catalogue(
                    bytes,
                    cluster.run(stored_header(pages.read_pin, pages.header))?,
                    &pages,
                )
            }
            SharedFile::Copy(copy) => courier.copy((copy, bytes), &self.pages()?),
        }
    }
}

/// A catalogue whose pages are fetched from the nodes each time.
struct Pages<'a> {
    export: &'a Export<'a>,
    read_pin: &'a ReadPin,
    header: &'a CatalogueHeader,
}

impl CataloguePages for Pages<'_> {
    fn header(&self) -> &CatalogueHeader {
        self.header
    }

    fn visit_pages(&self, visit: &mut dyn FnMut(&[u8]) -> Result<()>) -> Result<()> {
        let read_pin = self.read_pin;
        let parts = &read_pin.view().catalogue;
        let fetch = |part| read_pin.fetch("the catalogue", move |view| &view.catalogue[part]);
        let at_once = self.export.in_flight(largest(&parts[1..]));
        let pages = stream::iter(1..parts.len()).map(fetch).buffered(at_once);
        self.export.cluster.run(pages.try_for_each(|page| std::future::ready(visit(&page))))
    }
}
