//! The step that turns a piece of a user's file into chunks of rows and a summary.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use rotamax_base::{Error, ErrorKind, Result};
use rotamax_features::CatalogueHeader;
use rotamax_ingest::{
    Chunk, ExcessSearch, FeatureChoice, ParentReader, Parser, PieceSize, RowsHash,
    SHORT_NAME_BYTES, Summary,
};
use rotamax_sources::{
    Holding, OpenFile, OwnCopies, Piece, ReadingThread, StoredBytes, note_if_unmounted,
    queue_pieces,
};
use rotamax_wire::{
    Durability, Failure, Keep, Object, Parse, Parsed, PieceForecast, PieceLimits, ShipPiece,
    StoredChunk, StoredCopy, StoredSummary,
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
    /// The bytes of each of the step's followers, if they were uploaded.
    followers: Vec<Arc<dyn StoredBytes>>,
    /// How many of the followers have been opened.
    opened: AtomicUsize,
    permit: Arc<GrowingPermit>,
    reading: Option<Arc<ReadingThread>>,
    copies: Vec<OwnCopies>,
}

/// Marks a missing file as the user's mistake, so that the leader does not try the step again.
pub(super) fn unreadable(error: Error) -> Error {
    if error.kind == ErrorKind::NotFound { Error::bad_input(error) } else { error }
}

/// Opens a piece's file, as far as clients may have this node read it. It does so on `thread`, if there is one.
pub(super) fn open_users_file(
    piece: &Piece,
    machine: &Arc<dyn Machine>,
    thread: Option<&Arc<ReadingThread>>,
    copies: &[OwnCopies],
) -> Result<OpenFile> {
    let machine = machine.clone();
    let access = move |name: &str| {
        machine.readable(name).map_err(|error| match error.kind == ErrorKind::Inaccessible {
            true => note_if_unmounted(error, &[name], &|folder| machine.readable(folder)),
            false => error,
        })
    };
    let file = match thread {
        Some(thread) => piece.open_file_on(thread, access, copies),
        None => piece.open_file_through(&access, copies),
    };
    file.map_err(unreadable)
}

/// Parses one piece, and saves its chunks and its summary. If the step has an `excess`, it only
/// looks for the row at which the data passes its declared bounds, and fails with that row's place.
pub(super) async fn parse(cx: &StepContext<'_>, step: &Parse) -> Result<Parsed, Failure> {
    if step.is_parent {
        return read_parent(cx, step).await;
    }
    let requests = cx.ingester.machine.bucket_requests();
    if let Some(from) = &step.copy_from
        && cx.ingester.store.find(from.object.digest).is_none()
    {
        cx.ingester.peers.copy_here(from, Durability::Scratch, cx.token).await?;
    }
    let copy = step.upload.map(|upload| {
        let gone = || Error::not_found(format!("there is no copy of {:?}", upload.digest));
        cx.ingester.store.find(upload.digest).ok_or_else(gone)
    });
    let followers = fetch_followers(cx, step).await?;
    let mut queued = step.clone();
    if step.users_path().is_some() {
        let later = queued.followers.iter_mut().map(|(piece, _)| piece);
        queue_pieces([&mut queued.piece].into_iter().chain(later), &cx.read_ahead());
    }
    let work = Arc::new(Parsing {
        machine: cx.ingester.machine.clone(),
        memory: cx.ingester.memory.clone(),
        store: cx.ingester.store.clone(),
        step: queued,
        copy: copy.transpose()?,
        followers,
        opened: AtomicUsize::new(0),
        permit: cx.permit.clone(),
        reading: cx.reading.clone(),
        copies: cx.copies.clone(),
    });
    let opening = work.clone();
    let open = move || opening.open().map_err(|error| opening.explain(error));
    let path = step.users_path();
    let mut parser = cx.read(path, open).await??;
    if let Some(search) = &step.excess {
        work.permit
            .set(Need::Fixed, READER_BYTES + 6 * search.object.bytes)
            .map_err(|it| work.explain(it))?;
        let search = cx.fetch(search).await?;
        let find = move || {
            let search: ExcessSearch = postcard::from_bytes(&search).map_err(Error::damaged)?;
            Err(work.explain(search.find_row(&mut parser)))
        };
        return cx.read(path, find).await?;
    }

    let (mut chunks, mut rows, mut long_name_bytes) = (Vec::new(), 0, 0);
    loop {
        let work = work.clone();
        let next =
            move || match parser.next_chunk(work.step.chunk_bytes as usize, work.step.buckets) {
                Ok(chunk) => Ok((chunk, parser)),
                Err(error) => Err(work.explain_with_forecast(error, parser)),
            };
        let chunk;
        (chunk, parser) = cx.read(path, next).await??;
        let Some(chunk) = chunk else { break };
        rows += chunk.rows;
        if step.keep == Keep::Nothing {
            long_name_bytes += chunk.long_name_bytes(SHORT_NAME_BYTES, step.buckets);
        }
        let saved = save_chunk(cx, chunk, step).await;
        chunks.push(saved.map_err(|it| Failure { error: it.error.at(&step.piece.name), ..it })?);
    }
    let (nonzeros, rows_hash) = (parser.most_nonzeros(), parser.rows_hash());
    let (was_touched, summary) =
        cx.read(path, move || (parser.was_touched(), parser.finish())).await?;
    let size = PieceSize { rows, nonzeros, long_name_bytes, ..PieceSize::default() };
    let was_store_slow = cx.ingester.machine.bucket_requests().were_slow_since(requests);
    let parsed = reply(cx, step, (chunks, summary), (size, rows_hash, was_touched)).await?;
    let store_wait = cx.reading.as_ref().map(|it| it.store_wait()).unwrap_or_default();
    Ok(Parsed { was_store_slow, store_wait, ..parsed })
}

/// Saves a piece's bytes on the node that is to parse it.
pub(super) async fn ship(cx: &StepContext<'_>, step: &ShipPiece) -> Result<Vec<Object>, Failure> {
    cx.reserve(step.most_bytes)?;
    let (pieces, most_bytes) = (step.pieces.clone(), step.most_bytes as usize);
    let (machine, thread, copies) =
        (cx.ingester.machine.clone(), cx.reading.clone(), cx.copies.clone());
    let read = move || {
        let (mut left_bytes, mut all) = (most_bytes, Vec::new());
        for piece in &pieces {
            let file = open_users_file(piece, &machine, thread.as_ref(), &copies)?;
            let bytes = piece.read_untouched(file, left_bytes)?;
            left_bytes -= bytes.len();
            all.push(Arc::new(bytes));
        }
        Ok::<_, Error>(all)
    };
    let all = cx.read(step.pieces.first().map(|it| &*it.name), read).await??;
    cx.ingester.peers.save_many(&all, std::slice::from_ref(&step.to), cx.token).await
}

/// Turns a parent's catalogue into chunks and a summary, one page at a time.
async fn read_parent(cx: &StepContext<'_>, step: &Parse) -> Result<Parsed, Failure> {
    let reserve = |bytes| {
        let reserved = cx.permit.set(Need::Fixed, bytes);
        reserved.map_err(|error| cx.permit.take_shortage().unwrap_or(error.into()))
    };
    let mut parts = step.followers.iter().flat_map(|(_, part)| part);
    let header = parts.next().ok_or_else(|| Error::damaged("the parent has no catalogue"))?;
    // A class takes at least 16 bytes of a header.
    let held_bytes =
        CatalogueHeader::most_memory_bytes((header.object.bytes / 16) as u32, header.object.bytes);
    reserve(held_bytes)?;
    let (header, options) = (cx.fetch(header).await?, step.options.clone());
    let open = move || ParentReader::new(CatalogueHeader::from_bytes(&header)?, &options);
    let (mut reader, mut chunks, mut size) =
        (cx.compute(open).await?, vec![], PieceSize::default());
    for page in parts {
        reserve(held_bytes + reader.page_memory_bytes(page.object.bytes))?;
        let (page, sizes) = (cx.fetch(page).await?, (step.chunk_bytes as usize, step.buckets));
        let read = move || {
            let mut made = Vec::new();
            reader.read(&page, sizes, |chunk| made.push(chunk)).map(|()| (made, reader))
        };
        let made;
        (made, reader) = cx.compute(read).await?;
        for chunk in made {
            size.long_name_bytes += chunk.long_name_bytes(SHORT_NAME_BYTES, step.buckets);
            chunks.push(save_chunk(cx, chunk, step).await?);
        }
    }
    let summary = cx.compute(move || reader.finish()).await;
    reply(cx, step, (chunks, summary), (size, RowsHash::default(), false)).await
}

/// Saves a piece's summary, or only measures it. `size` has what the chunks and the summary do not show.
async fn reply(
    cx: &StepContext<'_>,
    step: &Parse,
    (chunks, summary): (Vec<StoredChunk>, Summary),
    (size, rows_hash, was_touched): (PieceSize, RowsHash, bool),
) -> Result<Parsed, Failure> {
    let (rows, options) = (size.rows, step.options.clone());
    if step.keep != Keep::Nothing {
        let summary = cx.save_summary(summary, step.part_bytes, &step.to).await?;
        return Ok(Parsed {
            chunks,
            rows,
            rows_hash,
            summary,
            was_touched,
            was_store_slow: false,
            store_wait: Duration::ZERO,
            limits: None,
        });
    }
    let measure = move || {
        let size = PieceSize {
            listed_terms: chunks.iter().map(|chunk| chunk.entries).sum(),
            chunk_bytes: chunks.iter().map(|chunk| chunk.rows.bytes).sum(),
            row_bytes: chunks.iter().map(|chunk| chunk.unpacked_bytes).max().unwrap_or(0),
            ..size
        };
        let size = size.with_summary(&summary, &options);
        let read_again = match summary.likely_features(&options) {
            FeatureChoice::AsRead(_) => None,
            FeatureChoice::ReadAgain(options) => Some(options),
        };
        let limits = Some(Box::new(PieceLimits { size, read_again }));
        let (parts, memory_bytes) =
            (vec![Object::of(&summary.to_bytes())], summary.memory_bytes() as u64);
        Parsed {
            chunks,
            rows,
            rows_hash,
            summary: StoredSummary { parts, memory_bytes, sketch: size.sketch },
            was_touched,
            was_store_slow: false,
            store_wait: Duration::ZERO,
            limits,
        }
    };
    Ok(cx.compute(measure).await)
}

/// Reads the followers that were uploaded. They are small, and may be on any nodes.
async fn fetch_followers(
    cx: &StepContext<'_>,
    step: &Parse,
) -> Result<Vec<Arc<dyn StoredBytes>>, Failure> {
    let uploads = Vec::from_iter(step.followers.iter().flat_map(|(_, upload)| upload.clone()));
    let reserved = cx.permit.set(Need::Piece, uploads.iter().map(|it| it.object.bytes).sum());
    reserved.map_err(|error| cx.permit.take_shortage().unwrap_or(error.into()))?;
    let fetched = cx.fetch_many(&uploads).await?;
    Ok(fetched.into_iter().map(|bytes| Arc::new(bytes.to_vec()) as _).collect())
}

async fn save_chunk(
    cx: &StepContext<'_>,
    chunk: Chunk,
    step: &Parse,
) -> Result<StoredChunk, Failure> {
    let Chunk { bytes, term_list, entries, unpacked_bytes, .. } = chunk;
    let save_if = async |is_kept, bytes: Vec<u8>| match is_kept {
        true => cx.save(bytes, &step.to).await,
        false => Ok(cx.compute(move || Object::of(&bytes)).await),
    };
    let term_list = save_if(step.keep != Keep::Nothing, term_list).await?;
    let rows = save_if(step.keep == Keep::Everything, bytes).await?;
    Ok(StoredChunk { rows, term_list, entries, unpacked_bytes })
}

impl Parsing {
    fn open(self: &Arc<Self>) -> Result<Parser<'static>> {
        self.opened.store(0, Relaxed);
        let reader = self.copy.map(|copy| self.store.reader_of(copy)).transpose()?;
        let first = self.open_piece(reader.map(|reader| Arc::new(reader) as _))?;
        let work = self.clone();
        Ok(first.followed_by((0..self.step.followers.len()).map(move |index| {
            work.opened.store(index + 1, Relaxed);
            work.open_piece(work.followers.get(index).cloned())
        })))
    }

    /// The piece that is being read.
    fn piece(&self) -> &Piece {
        let follower = self.opened.load(Relaxed).checked_sub(1);
        follower.map_or(&self.step.piece, |index| &self.step.followers[index].0)
    }

    fn open_piece(&self, upload: Option<Arc<dyn StoredBytes>>) -> Result<Parser<'static>> {
        let (piece, options) = (self.piece(), &self.step.options);
        if upload.is_some() {
            self.permit.set(Need::Fixed, READER_BYTES)?;
            return Parser::within(self.permit.clone(), piece, upload, options);
        }
        let file = open_users_file(piece, &self.machine, self.reading.as_ref(), &self.copies)?;
        // Opening may hang, and until then nothing has been allocated.
        self.permit.set(Need::Fixed, READER_BYTES)?;
        Parser::of_file(self.permit.clone(), piece, file, options).map_err(unreadable)
    }

    /// Like [`explain`](Self::explain), but with better advice if the piece can never fit on this
    /// node. A parser asks for its memory bit by bit, so the amount at which it was stopped says
    /// little about what the whole piece needs.
    fn explain_with_forecast(self: &Arc<Self>, error: Error, parser: Parser<'static>) -> Failure {
        let failure = self.explain(error);
        let Some(wanted_bytes) = failure.memory_bytes.filter(|&it| !self.memory.can_hold(it))
        else {
            return failure;
        };
        let [term_bytes, summary_bytes] =
            [Holding::Terms, Holding::Summary].map(|it| self.permit.get(Need::Reader(it)));
        let name = &self.piece().name;
        let reopen = || {
            self.permit.forget_reader();
            self.open()
        };
        let Ok(forecast) = parser.forecast(&self.step.options, reopen) else { return failure };
        let bytes = wanted_bytes - term_bytes - summary_bytes
            + forecast.row_bytes.max(term_bytes)
            + forecast.summary_bytes.saturating_mul(SUMMARY_COPIES).clamp(summary_bytes, 1 << 50);
        // The extra eighth is for chunks, which are larger on a larger node.
        let forecast_bytes = bytes + bytes / 8;
        let error = self.memory.shortage(forecast_bytes).error.at(name);
        let forecast = PieceForecast { memory_bytes: forecast_bytes, size: forecast.size };
        Failure { error, forecast: Some(Box::new(forecast)), ..failure }
    }

    /// Finds the real cause of a parser's error, which may be a lack of memory or a damaged copy.
    fn explain(&self, error: Error) -> Failure {
        if !error.kind.blames_input()
            && let Some(shortage) = self.permit.take_shortage()
        {
            return Failure { error: shortage.error.at(&self.piece().name), ..shortage };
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
