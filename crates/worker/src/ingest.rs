//! The steps of ingest, as `rotamax-data` defines them, between this node's disk and its peers'.

use std::{ops::Range, sync::Arc};

use futures::{StreamExt, TryStreamExt, stream};
use rotamax_base::{Buffer, Error, ErrorKind};
use rotamax_data::{
    Bounds, Catalogue, LeastSize, Piece, ReadOptions, Summary, assemble, list_parts, scatter,
};
use rotamax_protocol::{
    Catalogued, Destination, Failure, IngestStep, Located, Outcome, RunsAt, Table, Ticket,
};

use crate::{Node, memory::Lease, sections, transfer::staggered};

/// One step's memory and pin. It moves to whichever thread is doing the work.
struct Step {
    node: Arc<Node>,
    ticket: Ticket,
    lease: Lease,
}

/// One holder's sections of the example blocks being assembled.
struct Gathered {
    bytes: Buffer,
    /// For each run, where each example block's section lies in `bytes`.
    sections: Vec<Vec<Range<usize>>>,
}

/// A source that cannot be read is the user's to mend, so it is not tried again.
pub(crate) fn unreadable(error: Error) -> Error {
    if error.kind == ErrorKind::NotFound { Error::bad_input(error) } else { error }
}

impl Node {
    pub(crate) async fn save_summary(
        &self,
        summary: Summary,
        to: &Destination,
        ticket: Ticket,
    ) -> Result<Table, Failure> {
        let memory_bytes = summary.memory_bytes() as u64;
        let bytes = self.runtime.blocking(move || summary.to_bytes()).await;
        Ok(Table { object: self.save(Arc::new(bytes), to, ticket).await?, memory_bytes })
    }

    pub(crate) async fn ingest(
        self: &Arc<Self>,
        ticket: Ticket,
        step: IngestStep,
        memory_bytes: u64,
    ) -> Result<Outcome, Failure> {
        let mut work =
            Step { node: self.clone(), ticket, lease: self.memory.lease(memory_bytes).await? };
        match step {
            IngestStep::List { paths } => self.runtime.blocking(move || work.list(&paths)).await,
            IngestStep::Sample { pieces, options, sample_bytes } => {
                self.runtime.blocking(move || work.sample(&pieces, &options, sample_bytes)).await
            }
            IngestStep::Parse(step) => self.parse(ticket, *step, work.lease).await,
            IngestStep::MakeSchedule(step) => self.make_schedule(ticket, &step, work.lease).await,
            IngestStep::ReadSchedule(schedule) => self.describe_schedule(&schedule).await,
            IngestStep::Inherit(step) => {
                self.inherit(ticket, &step, work.lease).await.map(Outcome::Saved)
            }
            IngestStep::Validate(step) => {
                self.validate(&step, work.lease).await.map(Outcome::Validated)
            }
            IngestStep::Combine { summaries, to } => work.combine(&summaries, &to).await,
            IngestStep::Catalogue { summary, options, bounds, to } => {
                work.catalogue(&summary, options, bounds, &to).await
            }
            IngestStep::FindExcess { summaries, bounds, options, to } => {
                work.find_excess(&summaries, bounds, Arc::new(options), &to).await
            }
            IngestStep::Scatter { chunks, first_row, catalogue, to } => {
                let catalogue = work.read_catalogue(&catalogue).await?;
                work.scatter(&chunks, first_row, Arc::new(catalogue), &to).await
            }
            IngestStep::Assemble { blocks, runs, catalogue, to } => {
                let catalogue = work.read_catalogue(&catalogue).await?;
                work.assemble(blocks, &runs, Arc::new(catalogue), &to).await
            }
        }
    }
}

impl Step {
    fn list(&self, paths: &[String]) -> Result<Outcome, Failure> {
        paths.iter().try_for_each(|path| self.node.machine.readable(path)).map_err(unreadable)?;
        let parts = list_parts(paths).map_err(unreadable)?;
        // A link inside a data root may lead out of it.
        parts.iter().try_for_each(|part| self.node.machine.readable(&part.name))?;
        Ok(Outcome::Listed(parts))
    }

    fn sample(
        &self,
        pieces: &[Piece],
        options: &ReadOptions,
        sample_bytes: u64,
    ) -> Result<Outcome, Failure> {
        let readable = |piece: &Piece| self.node.machine.readable(&piece.name);
        pieces.iter().try_for_each(readable).map_err(unreadable)?;
        Ok(Outcome::Sampled(LeastSize::sample(pieces, options, sample_bytes)))
    }

    async fn find_excess(
        mut self,
        summaries: &[Located],
        bounds: Bounds,
        options: Arc<ReadOptions>,
        to: &Destination,
    ) -> Result<Outcome, Failure> {
        let (node, mut total) = (self.node.clone(), Summary::default());
        for (piece, summary) in (0..).zip(summaries) {
            let (bytes, options) = (node.fetch(summary).await?, options.clone());
            let merge = move || -> Result<_, Failure> {
                let mut merged = Summary::from_bytes(&bytes)?;
                drop(bytes);
                self.lease.grow_to(3 * (total.memory_bytes() + merged.memory_bytes()) as u64)?;
                merged.merge(total.clone());
                let passed = bounds.are_passed_by(&merged, &options);
                Ok((self, if passed { total } else { merged }, passed))
            };
            let passed;
            (self, total, passed) = node.runtime.blocking(merge).await?;
            if passed {
                let before = node.save_summary(total, to, self.ticket).await?;
                return Ok(Outcome::ExcessIn { piece, before });
            }
        }
        Err(Error::bad_input("a file changed while it was being read").into())
    }

    async fn combine(
        mut self,
        summaries: &[Located],
        to: &Destination,
    ) -> Result<Outcome, Failure> {
        let (node, mut total) = (self.node.clone(), Summary::default());
        for summary in summaries {
            let bytes = node.fetch(summary).await?;
            let merge = move || -> Result<_, Failure> {
                let part = Summary::from_bytes(&bytes)?;
                drop(bytes);
                self.lease.grow_to(2 * (total.memory_bytes() + part.memory_bytes()) as u64)?;
                total.merge(part);
                Ok((self, total))
            };
            (self, total) = node.runtime.blocking(merge).await?;
        }
        Ok(Outcome::Combined(node.save_summary(total, to, self.ticket).await?))
    }

    async fn catalogue(
        mut self,
        summary: &Located,
        options: ReadOptions,
        bounds: Bounds,
        to: &Destination,
    ) -> Result<Outcome, Failure> {
        let (node, bytes) = (self.node.clone(), self.node.fetch(summary).await?);
        let make = move || -> Result<_, Failure> {
            let summary = Summary::from_bytes(&bytes)?;
            drop(bytes);
            if bounds.are_passed_by(&summary, &options) {
                return Ok(None);
            }
            self.lease.grow_to(4 * summary.memory_bytes() as u64)?;
            let warnings = summary.warnings();
            let catalogue = Catalogue::from_summary(summary, &options)?;
            let stats = postcard::to_stdvec(catalogue.stats()).expect("stats are plain data");
            Ok(Some((self, catalogue.to_bytes(), stats, catalogue.digest(), catalogue, warnings)))
        };
        let Some((step, bytes, stats, digest, catalogue, warnings)) =
            node.runtime.blocking(make).await?
        else {
            return Ok(Outcome::PassedBounds);
        };
        let (object, stats) = futures::try_join!(
            node.save(Arc::new(bytes), to, step.ticket),
            node.save(Arc::new(stats), to, step.ticket)
        )?;
        let table = Table { object, memory_bytes: catalogue.memory_bytes() as u64 };
        Ok(Outcome::Catalogued(
            Catalogued {
                catalogue: table,
                digest,
                stats,
                shape: catalogue.shape(),
                scaled_columns: catalogue.stats().columns.len() as u32,
            },
            warnings,
        ))
    }

    async fn read_catalogue(&mut self, from: &Located) -> Result<Catalogue, Failure> {
        let bytes = self.node.fetch(from).await?;
        Ok(self.node.runtime.blocking(move || Catalogue::from_bytes(&bytes)).await?)
    }

    async fn scatter(
        mut self,
        chunks: &[Located],
        mut first_row: u64,
        catalogue: Arc<Catalogue>,
        to: &Destination,
    ) -> Result<Outcome, Failure> {
        let (node, mut runs) = (self.node.clone(), Vec::new());
        for chunk in chunks {
            let (length, catalogue) = (chunk.object.bytes, catalogue.clone());
            self.lease.grow_to(catalogue.memory_bytes() as u64 + 3 * length)?;
            let bytes = node.read_part(chunk, 0..length, Buffer::zeroed(length as usize)).await?;
            let make = move || -> Result<_, Failure> {
                let run = scatter(&bytes, first_row, &catalogue)?;
                drop(bytes);
                let starts: Vec<usize> = run.offsets.iter().map(|&at| at as usize).collect();
                let mut object = sections::zeroed(&starts);
                sections::body_mut(&mut object).copy_from_slice(&run.bytes);
                Ok((self, object, first_row + run.rows))
            };
            let run;
            (self, run, first_row) = node.runtime.blocking(make).await?;
            runs.push(node.save(Arc::new(run), to, self.ticket).await?);
        }
        Ok(Outcome::Scattered(runs))
    }

    async fn assemble(
        mut self,
        blocks: Range<u32>,
        runs: &[RunsAt],
        catalogue: Arc<Catalogue>,
        to: &[Destination],
    ) -> Result<Outcome, Failure> {
        let node = self.node.clone();
        let holders = staggered(runs, self.ticket);
        let reads: Vec<_> = holders.iter().map(|at| read_indexes(&node, at, &blocks)).collect();
        let indexes: Vec<Vec<Vec<u64>>> =
            stream::iter(reads).buffered(node.calls_at_once()).try_collect().await?;
        let bytes_of = |block: usize| {
            indexes.iter().flatten().map(|index| index[block + 1] - index[block]).sum::<u64>()
        };
        let sizes: Vec<u64> = (0..blocks.len()).map(bytes_of).collect();
        let working_bytes = 3 * sizes.iter().max().unwrap_or(&0);
        self.lease
            .grow_to(catalogue.memory_bytes() as u64 + sizes.iter().sum::<u64>() + working_bytes)?;
        let reads: Vec<_> =
            holders.iter().zip(indexes).map(|(at, indexes)| gather(&node, at, indexes)).collect();
        let gathered: Vec<Gathered> =
            stream::iter(reads).buffer_unordered(node.calls_at_once() / 2).try_collect().await?;

        let (gathered, ticket) = (Arc::new((gathered, self.lease)), self.ticket);
        let make = |(block, to): (usize, _)| {
            let (node, gathered, catalogue) = (&node, gathered.clone(), catalogue.clone());
            async move {
                let build = move || {
                    let holders = gathered.0.iter();
                    assemble(
                        &catalogue,
                        holders.flat_map(|at| {
                            at.sections.iter().map(|run| &at.bytes[run[block].clone()])
                        }),
                    )
                };
                let examples = node.runtime.blocking(build).await?;
                let rows = examples.rows() as u64;
                Ok::<_, Failure>((
                    node.save(Arc::new(examples.into_buffer()), to, ticket).await?,
                    rows,
                ))
            }
        };
        let makes: Vec<_> = to.iter().enumerate().map(make).collect();
        Ok(Outcome::Assembled(stream::iter(makes).buffered(2).try_collect().await?))
    }
}

/// For each of a holder's runs, the offsets of these example blocks' sections and of their end.
async fn read_indexes(
    node: &Node,
    at: &RunsAt,
    blocks: &Range<u32>,
) -> Result<Vec<Vec<u64>>, Failure> {
    let ranges = at.runs.iter().map(|&run| (run, sections::index_range(blocks.clone()))).collect();
    let into = Buffer::zeroed(at.runs.len() * (blocks.len() + 1) * sections::OFFSET_BYTES);
    let (indexes, read) = node.read_ranges(&at.holder, ranges, into).await;
    read?;
    Ok(bytemuck::cast_slice(&indexes).chunks(blocks.len() + 1).map(<[u64]>::to_vec).collect())
}

async fn gather(node: &Node, at: &RunsAt, indexes: Vec<Vec<u64>>) -> Result<Gathered, Failure> {
    let (mut ranges, mut sections, mut length) = (Vec::new(), Vec::new(), 0);
    for (&run, index) in at.runs.iter().zip(indexes) {
        let (start, end) = (index[0], index[index.len() - 1]);
        let place = |offset: u64| length + (offset - start) as usize;
        sections.push(index.windows(2).map(|pair| place(pair[0])..place(pair[1])).collect());
        ranges.push((run, start..end));
        length = place(end);
    }
    let (bytes, read) = node.read_ranges(&at.holder, ranges, Buffer::zeroed(length)).await;
    read.map(|()| Gathered { bytes, sections })
}
