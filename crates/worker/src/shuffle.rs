//! The steps of ingest that follow the catalogue: scattering rows, assembling example blocks, and
//! putting the classes in order.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, Weak},
};

use futures::{StreamExt, TryStreamExt, stream};
use rotamax_algorithm::{ClassOrder, DataStats, Sampler};
use rotamax_base::{Buffer, Digest, Error};
use rotamax_data::{Catalogue, assemble, scatter};
use rotamax_protocol::{Destination, Failure, Located, Outcome, Runs, RunsAt, Ticket};
use tokio::sync::Mutex;

use crate::{Node, memory::Lease, sections};

/// How many of the objects with the classes' profiles are fetched at once.
const PROFILE_FETCHES: usize = 8;

/// The catalogue that a node read last, for as long as any of its steps is using it.
#[derive(Default)]
pub(crate) struct SharedCatalogue(Mutex<(Digest, Weak<Catalogue>)>);

/// One step's memory and pin. It moves to whichever thread is doing the work.
pub(crate) struct ShuffleStep {
    node: Arc<Node>,
    ticket: Ticket,
    lease: Lease,
}

/// For each run, the offsets of some consecutive sections and of their end. No two runs have the
/// same bytes, because each row in them carries its number.
type Indexes = BTreeMap<Digest, Vec<u64>>;

/// Some consecutive sections of every run.
struct Gathered {
    /// For each holder, its bytes, and for each of its runs where each section lies in them.
    holders: Vec<(Buffer, Vec<Vec<Range<usize>>>)>,
    _lease: Lease,
}

impl Gathered {
    /// Every run's section at this place among those that were gathered.
    fn sections(&self, place: usize) -> impl Iterator<Item = &[u8]> {
        self.holders.iter().flat_map(move |(bytes, runs)| {
            runs.iter().map(move |sections| &bytes[sections[place].clone()])
        })
    }
}

impl ShuffleStep {
    pub fn new(node: Arc<Node>, ticket: Ticket, lease: Lease) -> Self {
        Self { node, ticket, lease }
    }

    async fn read_catalogue(&self, from: &Located) -> Result<Arc<Catalogue>, Failure> {
        // Reading it even if it is in memory finds a damaged copy while it can still be made again.
        let bytes = self.node.fetch(from).await?;
        let mut last = self.node.catalogue.0.lock().await;
        if let Some(catalogue) = last.1.upgrade().filter(|_| last.0 == from.object.digest) {
            return Ok(catalogue);
        }
        let catalogue = self.node.runtime.blocking(move || Catalogue::from_bytes(&bytes)).await?;
        let catalogue = Arc::new(catalogue);
        *last = (from.object.digest, Arc::downgrade(&catalogue));
        Ok(catalogue)
    }

    /// Turns each chunk into a run.
    pub async fn scatter(
        mut self,
        chunks: &[Located],
        mut first_row: u64,
        catalogue: &Located,
        to: &Destination,
    ) -> Result<Outcome, Failure> {
        let catalogue = self.read_catalogue(catalogue).await?;
        let (node, mut runs) = (self.node.clone(), Vec::new());
        let catalogue_bytes = catalogue.memory_bytes() as u64;
        for chunk in chunks {
            let (length, catalogue) = (chunk.object.bytes, catalogue.clone());
            self.lease.grow_to(catalogue_bytes + 4 * length)?;
            let bytes = node.read_part(chunk, 0..length, Buffer::zeroed(length as usize)).await?;
            let make = move || scatter(&bytes, first_row, &catalogue).map(|run| (self, run));
            let run;
            (self, run) = node.runtime.blocking(make).await?;
            first_row += run.rows;
            runs.push(node.save(Arc::new(run.bytes), to, self.ticket).await?);
        }
        Ok(Outcome::Scattered(runs))
    }

    /// Makes and saves these example blocks. `to` has a destination for each.
    pub async fn assemble(
        self,
        blocks: Range<u32>,
        runs: &Runs,
        catalogue: &Located,
        to: &[Destination],
    ) -> Result<Outcome, Failure> {
        let catalogue = self.read_catalogue(catalogue).await?;
        let (node, ticket) = (self.node.clone(), self.ticket);
        let catalogue_bytes = catalogue.memory_bytes() as u64;
        let at_once = blocks.len().min(2);
        // A block is held twice while it is built. Rescaling can make it larger than its sections.
        let (shape, is_rescaled) = (catalogue.shape(), !catalogue.stats().columns.is_empty());
        let rescaled_bytes =
            shape.data_bytes() / u64::from(shape.example_blocks) * u64::from(is_rescaled);
        let working_bytes =
            |largest: u64| catalogue_bytes + 2 * at_once as u64 * largest.max(rescaled_bytes);
        let gathered = Arc::new(self.gather(blocks, runs, working_bytes).await?);
        let make = |(place, to): (usize, _)| {
            let (node, gathered, catalogue) = (&node, gathered.clone(), catalogue.clone());
            async move {
                let build = move || assemble(&catalogue, gathered.sections(place));
                let examples = node.runtime.blocking(build).await?;
                let rows = examples.rows() as u64;
                let saved = node.save(Arc::new(examples.into_buffer()), to, ticket).await?;
                Ok::<_, Failure>((saved, rows))
            }
        };
        let makes: Vec<_> = to.iter().enumerate().map(make).collect();
        Ok(Outcome::Assembled(stream::iter(makes).buffered(at_once).try_collect().await?))
    }

    /// Makes the profiles of these ranges of classes, and saves them end to end.
    pub async fn profile(
        self,
        ranges: Range<u32>,
        runs: &Runs,
        catalogue: &Located,
        to: &Destination,
    ) -> Result<Outcome, Failure> {
        let catalogue = self.read_catalogue(catalogue).await?;
        let (node, ticket) = (self.node.clone(), self.ticket);
        let (sampler, first) = (Sampler::new(catalogue.stats()), catalogue.shape().example_blocks);
        let fixed_bytes = catalogue.memory_bytes() as u64 + sampler.profile_memory_bytes();
        let sections = first + ranges.start..first + ranges.end;
        let gathered = self.gather(sections, runs, |_| fixed_bytes).await?;
        let make = move || -> Result<_, Failure> {
            let mut profiles = Vec::new();
            for (place, range) in ranges.enumerate() {
                profiles.extend(sampler.profiles(range, gathered.sections(place))?);
            }
            Ok((profiles, gathered))
        };
        let (profiles, _gathered) = node.runtime.blocking(make).await?;
        node.save(Arc::new(profiles), to, ticket).await.map(Outcome::Made)
    }

    /// Makes and saves the class order. `profiles` covers every range of classes, in order.
    pub async fn order(
        self,
        stats: &Located,
        profiles: &[Located],
        to: &Destination,
    ) -> Result<Outcome, Failure> {
        let Self { node, ticket, lease } = self;
        let fetches = Vec::from_iter([stats].into_iter().chain(profiles).map(|it| node.fetch(it)));
        let fetched: Vec<Buffer> =
            stream::iter(fetches).buffered(PROFILE_FETCHES).try_collect().await?;
        let make = move || -> Result<_, Failure> {
            let mut fetched = fetched.into_iter();
            let stats = fetched.next().expect("they were fetched first");
            let stats: DataStats = postcard::from_bytes(&stats).map_err(Error::damaged)?;
            Ok((ClassOrder::from_profiles(&stats, fetched, false)?.to_bytes(), lease))
        };
        let (order, _lease) = node.runtime.blocking(make).await?;
        node.save(Arc::new(order), to, ticket).await.map(Outcome::Made)
    }

    /// Reads these sections of every run. `working_bytes` gives the further memory that the step
    /// needs, from the size of the largest section once it is joined over all runs.
    async fn gather(
        self,
        sections: Range<u32>,
        runs: &Runs,
        working_bytes: impl FnOnce(u64) -> u64,
    ) -> Result<Gathered, Failure> {
        let Self { node, ticket, mut lease } = self;
        let read = |at| read_indexes(&node, at, &sections);
        let indexes = node.read_every_run(ticket, runs, node.calls_at_once(), read).await?;
        let indexes: Indexes = indexes.into_iter().flatten().collect();
        let bytes_of = |place: usize| {
            indexes.values().map(|index| index[place + 1] - index[place]).sum::<u64>()
        };
        let sizes: Vec<u64> = (0..sections.len()).map(bytes_of).collect();
        let largest = sizes.iter().copied().max().unwrap_or(0);
        lease.grow_to(sizes.iter().sum::<u64>() + working_bytes(largest))?;
        let read = |at| read_sections(&node, at, &indexes);
        let holders = node.read_every_run(ticket, runs, node.calls_at_once() / 2, read).await?;
        Ok(Gathered { holders, _lease: lease })
    }
}

/// The indexes of these sections in a holder's runs.
async fn read_indexes(node: &Node, at: RunsAt, wanted: &Range<u32>) -> Result<Indexes, Failure> {
    let ranges = at.runs.iter().map(|&run| (run, sections::index_range(wanted.clone()))).collect();
    let into = Buffer::zeroed(at.runs.len() * (wanted.len() + 1) * sections::OFFSET_BYTES);
    let (indexes, read) = node.read_ranges(&at.holder, ranges, into).await;
    read?;
    let indexes = bytemuck::cast_slice(&indexes).chunks(wanted.len() + 1).map(<[u64]>::to_vec);
    Ok(at.runs.into_iter().zip(indexes).collect())
}

/// A holder's bytes for these indexes, and where each run's sections lie in them.
async fn read_sections(
    node: &Node,
    at: RunsAt,
    indexes: &Indexes,
) -> Result<(Buffer, Vec<Vec<Range<usize>>>), Failure> {
    let (mut ranges, mut sections, mut length) = (Vec::new(), Vec::new(), 0);
    for &run in &at.runs {
        let index = &indexes[&run];
        let (start, end) = (index[0], index[index.len() - 1]);
        let place = |offset: u64| length + (offset - start) as usize;
        sections.push(index.windows(2).map(|pair| place(pair[0])..place(pair[1])).collect());
        ranges.push((run, start..end));
        length = place(end);
    }
    let (bytes, read) = node.read_ranges(&at.holder, ranges, Buffer::zeroed(length)).await;
    read.map(|()| (bytes, sections))
}
