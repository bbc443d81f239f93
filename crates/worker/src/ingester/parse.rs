//! The first steps of ingest, which read the user's files. One lists them, and the other turns a
//! piece of a file into chunks of rows and a summary.

use std::sync::Arc;

use rotamax_base::{Error, ErrorKind, Result};
use rotamax_data::{Chunk, ExcessSearch, Holding, Parser, Part, StoredBytes, list_parts_through};
use rotamax_wire::{
    Durability, Failure, ListParts, Object, Parse, Parsed, StoredChunk, StoredCopy,
};

use super::StepContext;
use crate::{
    host::Machine,
    memory::{GrowingPermit, Memory, Need},
    peer_client::fault_of_a_machine,
    store::{ObjectStore, Reader},
};

/// The memory that a reader takes for its own buffers.
const READER_BYTES: u64 = 2 << 20;
/// The steps that merge summaries and number the features take about this many times their size.
const SUMMARY_COPIES: u64 = 5;

impl StoredBytes for Reader {
    fn bytes(&self) -> u64 {
        self.object().bytes
    }

    fn read_at(&self, offset: u64, into: &mut [u8]) -> Result<()> {
        Reader::read_at(self, offset, into)
    }
}

/// The part of a `Parse` step that is shared with the threads that do its work.
struct Parsing {
    machine: Arc<dyn Machine>,
    memory: Arc<Memory>,
    store: Arc<ObjectStore>,
    step: Parse,
    /// The copy of the piece on this node's disk, if the piece was uploaded.
    copy: Option<StoredCopy>,
    permit: Arc<GrowingPermit>,
}

/// Marks a missing file as the user's mistake, so that the leader does not try the step again.
fn unreadable(error: Error) -> Error {
    if error.kind == ErrorKind::NotFound { Error::bad_input(error) } else { error }
}

/// Lists the files under the job's paths. It looks only at what clients may have this node read.
pub(super) async fn list(cx: &StepContext<'_>, step: &ListParts) -> Result<Vec<Part>, Failure> {
    let (machine, paths) = (cx.ingester.machine.clone(), step.paths.clone());
    let list = move || list_parts_through(&paths, &|name| machine.readable(name));
    Ok(cx.compute(list).await.map_err(unreadable)?)
}

/// Parses one piece, and saves its chunks and its summary. If the step has an `excess`, it only
/// looks for the row at which the data passes its declared bounds, and fails with that row's place.
pub(super) async fn parse(cx: &StepContext<'_>, step: &Parse) -> Result<Parsed, Failure> {
    if let Some(from) = &step.copy_from
        && cx.ingester.store.find(from.object.digest).is_none()
    {
        cx.ingester.peers.copy_here(from, Durability::Scratch, cx.token).await?;
    }
    let copy = step.upload.map(|upload| {
        let gone = || Error::not_found(format!("there is no copy of {:?}", upload.digest));
        cx.ingester.store.find(upload.digest).ok_or_else(gone)
    });
    let work = Arc::new(Parsing {
        machine: cx.ingester.machine.clone(),
        memory: cx.ingester.memory.clone(),
        store: cx.ingester.store.clone(),
        step: step.clone(),
        copy: copy.transpose()?,
        permit: cx.permit.clone(),
    });
    let opening = work.clone();
    let open = move || opening.open().map_err(|error| opening.explain(error));
    let mut parser = cx.compute(open).await?;
    if let Some(search) = &step.excess {
        work.permit
            .set(Need::Fixed, READER_BYTES + 6 * search.object.bytes)
            .map_err(|it| work.explain(it))?;
        let search = cx.fetch(search).await?;
        let find = move || {
            let search: ExcessSearch = postcard::from_bytes(&search).map_err(Error::damaged)?;
            Err(work.explain(search.find_row(&mut parser)))
        };
        return cx.compute(find).await;
    }

    let (mut chunks, mut rows) = (Vec::new(), 0);
    loop {
        let work = work.clone();
        let next =
            move || match parser.next_chunk(work.step.chunk_bytes as usize, work.step.buckets) {
                Ok(chunk) => Ok((chunk, parser)),
                Err(error) => Err(work.explain_with_forecast(error, parser)),
            };
        let chunk;
        (chunk, parser) = cx.compute(next).await?;
        let Some(chunk) = chunk else { break };
        rows += chunk.rows;
        let saved = save_chunk(cx, chunk, step).await;
        chunks.push(saved.map_err(|it| Failure { error: it.error.at(&step.piece.name), ..it })?);
    }
    let (was_touched, summary) = cx.compute(move || (parser.was_touched(), parser.finish())).await;
    Ok(Parsed { chunks, rows, summary: cx.save_summary(summary, &step.to).await?, was_touched })
}

async fn save_chunk(
    cx: &StepContext<'_>,
    chunk: Chunk,
    step: &Parse,
) -> Result<StoredChunk, Failure> {
    let Chunk { bytes, term_list, .. } = chunk;
    let term_list = cx.save(term_list, &step.to).await?;
    let rows = match step.keep_rows {
        true => cx.save(bytes, &step.to).await?,
        false => cx.compute(move || Object::of(&bytes)).await,
    };
    Ok(StoredChunk { rows, term_list })
}

impl Parsing {
    fn open(&self) -> Result<Parser<'static>> {
        let (Parse { piece, options, .. }, store) = (&self.step, &self.store);
        self.permit.set(Need::Fixed, READER_BYTES)?;
        match self.copy {
            Some(copy) => {
                let upload: Arc<dyn StoredBytes> = Arc::new(store.reader_of(copy)?);
                Parser::within(self.permit.clone(), piece, Some(upload), options)
            }
            None => {
                let file = piece.open_file_through(&|name| self.machine.readable(name));
                let file = file.map_err(unreadable)?;
                Parser::of_file(self.permit.clone(), piece, file, options).map_err(unreadable)
            }
        }
    }

    /// Like [`explain`](Self::explain), but with better advice if the piece can never fit on this
    /// node. A parser asks for its memory bit by bit, so the amount at which it was stopped says
    /// little about what the whole piece needs.
    fn explain_with_forecast(&self, error: Error, parser: Parser<'static>) -> Failure {
        let failure = self.explain(error);
        let Some(wanted_bytes) = failure.memory_bytes.filter(|&it| !self.memory.can_hold(it))
        else {
            return failure;
        };
        let [term_bytes, summary_bytes] =
            [Holding::Terms, Holding::Summary].map(|it| self.permit.get(Need::Reader(it)));
        let reopen = || {
            self.permit.forget_reader();
            self.open()
        };
        let Ok(forecast) = parser.forecast(&self.step.options, reopen) else { return failure };
        let bytes = wanted_bytes - term_bytes - summary_bytes
            + forecast.row_bytes.max(term_bytes)
            + forecast.summary_bytes.saturating_mul(SUMMARY_COPIES).clamp(summary_bytes, 1 << 50);
        // The extra eighth is for chunks, which are larger on a larger node.
        let error = self.memory.shortage(bytes + bytes / 8).error.at(&self.step.piece.name);
        Failure { error, ..failure }
    }

    /// Finds the real cause of a parser's error, which may be a lack of memory or a damaged copy.
    fn explain(&self, error: Error) -> Failure {
        if error.kind != ErrorKind::BadInput
            && let Some(shortage) = self.permit.take_shortage()
        {
            return Failure { error: shortage.error.at(&self.step.piece.name), ..shortage };
        }
        match self.copy {
            // A damaged copy must not be taken for a fault in the user's file.
            Some(copy) => {
                let verified = self.store.reader_of(copy).and_then(|reader| reader.verify());
                verified.err().map_or(error, fault_of_a_machine).into()
            }
            None => error.into(),
        }
    }
}
