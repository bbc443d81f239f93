//! The steps of ingest, as `rotamax-data` defines them, between this node's disk and its peers'.

use std::{ops::Range, sync::Arc};

use futures::{StreamExt, TryStreamExt, stream};
use rotamax_base::{Buffer, Error, ErrorKind};
use rotamax_data::{
    Catalogue, Parser, Piece, ReadOptions, Summary, assemble, decompressor_bytes, list_parts,
    locate_error, scatter,
};
use rotamax_protocol::{
    Catalogued, Destination, Durability, Failure, IngestStep, Located, Object, Outcome, Parsed,
    Pin, RunsAt, Table, Ticket,
};

use crate::{Node, memory::Lease, sections, transfer::staggered};

/// A reader's own buffers.
const READER_BYTES: u64 = 2 << 20;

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
fn unreadable(error: Error) -> Error {
    if error.kind == ErrorKind::NotFound { Error::bad_input(error) } else { error }
}

impl Node {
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
            IngestStep::Parse { piece, upload, options, chunk_bytes } => {
                self.runtime
                    .blocking(move || work.parse(&piece, upload, &options, chunk_bytes))
                    .await
            }
            IngestStep::Inherit(step) => {
                self.inherit(ticket, &step, work.lease).await.map(Outcome::Inherited)
            }
            IngestStep::Combine { summaries } => work.combine(&summaries).await,
            IngestStep::Catalogue { summary, options, to } => {
                work.catalogue(&summary, options, &to).await
            }
            IngestStep::Scatter { chunks, first_row, catalogue } => {
                let catalogue = work.read_catalogue(&catalogue).await?;
                self.runtime.blocking(move || work.scatter(&chunks, first_row, &catalogue)).await
            }
            IngestStep::Assemble { blocks, runs, catalogue, to } => {
                let catalogue = work.read_catalogue(&catalogue).await?;
                work.assemble(blocks, &runs, Arc::new(catalogue), &to).await
            }
        }
    }
}

impl Step {
    fn keep(&self, bytes: &[u8]) -> Result<Object, Error> {
        let object = Object::of(bytes);
        self.node.store.write(bytes, object, Durability::Scratch, Pin::Ticket(self.ticket))?;
        Ok(object)
    }

    fn keep_summary(&self, summary: &Summary) -> Result<Table, Error> {
        Ok(Table {
            object: self.keep(&summary.to_bytes())?,
            memory_bytes: summary.memory_bytes() as u64,
        })
    }

    fn list(&self, paths: &[String]) -> Result<Outcome, Failure> {
        paths.iter().try_for_each(|path| self.node.machine.readable(path)).map_err(unreadable)?;
        let parts = list_parts(paths).map_err(unreadable)?;
        // A link inside a data root may lead out of it.
        parts.iter().try_for_each(|part| self.node.machine.readable(&part.name))?;
        Ok(Outcome::Listed(parts))
    }

    fn parse(
        &mut self,
        piece: &Piece,
        upload: Option<Object>,
        options: &ReadOptions,
        chunk_bytes: u64,
    ) -> Result<Outcome, Failure> {
        let Some(upload) = upload else {
            self.node.machine.readable(&piece.name).map_err(unreadable)?;
            let whole = piece.range.is_none().then(|| piece.open().ok()).flatten();
            let reader_bytes =
                self.make_room_to_read(whole.map_or(0, decompressor_bytes), chunk_bytes)?;
            let parser = Parser::open(piece, options).map_err(unreadable)?;
            return self.drain(parser, piece, chunk_bytes, reader_bytes).map_err(|failure| {
                Failure {
                    error: locate_error(std::slice::from_ref(piece), failure.error),
                    ..failure
                }
            });
        };
        let reader = self.node.store.reader(upload.digest)?;
        let copy = reader.copy;
        let reader_bytes = self
            .make_room_to_read(decompressor_bytes(self.node.store.reader_of(copy)?), chunk_bytes)?;
        let parser = Parser::from_reader(piece, reader, options);
        let parsed = parser
            .map_err(Failure::from)
            .and_then(|parser| self.drain(parser, piece, chunk_bytes, reader_bytes));
        if parsed.is_err() {
            // A damaged copy must not be taken for a fault in the user's file.
            self.node.store.reader_of(copy)?.verify()?;
        }
        parsed
    }

    /// Returns the reader's share.
    fn make_room_to_read(&mut self, window_bytes: u64, chunk_bytes: u64) -> Result<u64, Failure> {
        let reader_bytes = READER_BYTES + window_bytes.min(1 << 40);
        self.lease.grow_to(reader_bytes + chunk_bytes.min(window_bytes))?;
        Ok(reader_bytes)
    }

    fn drain(
        &mut self,
        parser: Parser,
        piece: &Piece,
        chunk_bytes: u64,
        reader_bytes: u64,
    ) -> Result<Outcome, Failure> {
        let mut parser = parser.with_longest_line(chunk_bytes as usize);
        let (mut chunks, mut rows) = (Vec::new(), 0);
        while let Some(chunk) = parser.next_chunk(chunk_bytes as usize)? {
            rows += chunk.rows;
            chunks.push(self.keep(&chunk.bytes).map_err(|error| error.at(&piece.name))?);
            // The summary's tables may double with the next chunk, or as it is written out.
            self.lease.grow_to(
                reader_bytes + chunk.bytes.len() as u64 + 2 * parser.summary_memory_bytes() as u64,
            )?;
        }
        Ok(Outcome::Parsed(Parsed { chunks, rows, summary: self.keep_summary(&parser.finish())? }))
    }

    async fn combine(mut self, summaries: &[Located]) -> Result<Outcome, Failure> {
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
        Ok(Outcome::Combined(node.runtime.blocking(move || self.keep_summary(&total)).await?))
    }

    async fn catalogue(
        mut self,
        summary: &Located,
        options: ReadOptions,
        to: &Destination,
    ) -> Result<Outcome, Failure> {
        let (node, bytes) = (self.node.clone(), self.node.fetch(summary).await?);
        let make = move || -> Result<_, Failure> {
            let summary = Summary::from_bytes(&bytes)?;
            drop(bytes);
            self.lease.grow_to(4 * summary.memory_bytes() as u64)?;
            let catalogue = Catalogue::from_summary(summary, &options)?;
            let stats = postcard::to_stdvec(catalogue.stats()).expect("stats are plain data");
            Ok((self, catalogue.to_bytes(), stats, catalogue.digest(), catalogue))
        };
        let (step, bytes, stats, digest, catalogue) = node.runtime.blocking(make).await?;
        let (object, stats) = futures::try_join!(
            node.save(Arc::new(bytes), to, step.ticket),
            node.save(Arc::new(stats), to, step.ticket)
        )?;
        let table = Table { object, memory_bytes: catalogue.memory_bytes() as u64 };
        Ok(Outcome::Catalogued(Catalogued {
            catalogue: table,
            digest,
            stats,
            shape: catalogue.shape(),
        }))
    }

    async fn read_catalogue(&mut self, from: &Located) -> Result<Catalogue, Failure> {
        let bytes = self.node.fetch(from).await?;
        Ok(self.node.runtime.blocking(move || Catalogue::from_bytes(&bytes)).await?)
    }

    fn scatter(
        &mut self,
        chunks: &[Object],
        mut first_row: u64,
        catalogue: &Catalogue,
    ) -> Result<Outcome, Failure> {
        let mut runs = Vec::new();
        for chunk in chunks {
            self.lease.grow_to(catalogue.memory_bytes() as u64 + 3 * chunk.bytes)?;
            let mut bytes = Buffer::zeroed(chunk.bytes as usize);
            self.node.store.reader(chunk.digest)?.read_at(0, &mut bytes)?;
            let run = scatter(&bytes, first_row, catalogue)?;
            drop(bytes);
            first_row += run.rows;
            let starts: Vec<usize> = run.offsets.iter().map(|&offset| offset as usize).collect();
            let mut object = sections::zeroed(&starts);
            sections::body_mut(&mut object).copy_from_slice(&run.bytes);
            runs.push(self.keep(&object)?);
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
