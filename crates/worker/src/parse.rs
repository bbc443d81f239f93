//! The first step of ingest: a piece becomes chunks and a summary, within the node's budgets.

use std::sync::Arc;

use rotamax_base::{Error, Result};
use rotamax_data::{Chunk, ExcessSearch, Parser, StoredBytes, decompressor_bytes};
use rotamax_wire::{Failure, FencingToken, Object, Parse, Parsed, StoredChunk, StoredCopy};

use crate::{
    Node,
    ingest::unreadable,
    memory::{GrowingPermit, MemoryPermit, Need},
    store::Reader,
};

/// A reader's own buffers.
const READER_BYTES: u64 = 2 << 20;

impl StoredBytes for Reader {
    fn bytes(&self) -> u64 {
        self.object().bytes
    }

    fn read_at(&self, offset: u64, into: &mut [u8]) -> Result<()> {
        Reader::read_at(self, offset, into)
    }
}

/// It moves to whichever thread is doing the work.
struct Parsing {
    node: Arc<Node>,
    step: Parse,
    copy: Option<StoredCopy>,
    budget: Arc<GrowingPermit>,
}

impl Node {
    pub(crate) async fn parse(
        self: &Arc<Self>,
        token: FencingToken,
        step: &Parse,
        permit: MemoryPermit,
    ) -> Result<Parsed, Failure> {
        let copy = step.upload.map(|upload| {
            let gone = || Error::not_found(format!("there is no copy of {:?}", upload.digest));
            self.store.find(upload.digest).ok_or_else(gone)
        });
        let budget = GrowingPermit::new(permit);
        let work = Arc::new(Parsing {
            node: self.clone(),
            step: step.clone(),
            copy: copy.transpose()?,
            budget,
        });
        let opening = work.clone();
        let open = move || opening.open().map_err(|error| opening.explain(error));
        let mut parser = self.runtime.blocking(open).await?;
        if let Some(search) = &step.excess {
            work.budget
                .set(Need::Fixed, READER_BYTES + 6 * search.object.bytes)
                .map_err(|it| work.explain(it))?;
            let search = self.fetch(search).await?;
            let find = move || {
                let search: ExcessSearch = postcard::from_bytes(&search).map_err(Error::damaged)?;
                Err(work.explain(search.find_row(&mut parser)))
            };
            return self.runtime.blocking(find).await;
        }

        let (mut chunks, mut rows) = (Vec::new(), 0);
        loop {
            let work = work.clone();
            let next = move || match work.next_chunk(&mut parser) {
                Ok(chunk) => Ok((chunk, parser)),
                Err(error) => Err(work.explain(error)),
            };
            let chunk;
            (chunk, parser) = self.runtime.blocking(next).await?;
            let Some(chunk) = chunk else { break };
            rows += chunk.rows;
            let saved = self.save_chunk(chunk, step, token).await;
            chunks
                .push(saved.map_err(|it| Failure { error: it.error.at(&step.piece.name), ..it })?);
        }
        let summary = self.runtime.blocking(move || parser.finish()).await;
        Ok(Parsed { chunks, rows, summary: self.save_summary(summary, &step.to, token).await? })
    }

    async fn save_chunk(
        &self,
        chunk: Chunk,
        step: &Parse,
        token: FencingToken,
    ) -> Result<StoredChunk, Failure> {
        let Chunk { bytes, term_list, .. } = chunk;
        let term_list = self.save(Arc::new(term_list), &step.to, token).await?;
        let rows = match step.keep_rows {
            true => self.save(Arc::new(bytes), &step.to, token).await?,
            false => self.runtime.blocking(move || Object::of(&bytes)).await,
        };
        Ok(StoredChunk { rows, term_list })
    }
}

impl Parsing {
    fn open(&self) -> Result<Parser<'static>> {
        let (Parse { piece, options, chunk_bytes, .. }, store) = (&self.step, &self.node.store);
        let (upload, window_bytes) = match self.copy {
            Some(copy) => {
                let upload: Arc<dyn StoredBytes> = Arc::new(store.reader_of(copy)?);
                (Some(upload), decompressor_bytes(store.reader_of(copy)?))
            }
            None => {
                self.node.machine.readable(&piece.name).map_err(unreadable)?;
                let whole = piece.range.is_none().then(|| piece.open().ok()).flatten();
                (None, whole.map_or(0, decompressor_bytes))
            }
        };
        self.budget.set(Need::Fixed, READER_BYTES)?;
        self.budget.set(Need::Work, 2 * piece.bytes.saturating_mul(20).min(*chunk_bytes))?;
        self.budget.set(Need::Piece, window_bytes)?;
        let parser = Parser::within(self.budget.clone(), piece, upload, options);
        let parser = if self.copy.is_some() { parser } else { parser.map_err(unreadable) };
        Ok(parser?.with_longest_line(self.step.longest_line_bytes as usize))
    }

    fn next_chunk(&self, parser: &mut Parser) -> Result<Option<Chunk>> {
        let Some(chunk) = parser.next_chunk(self.step.chunk_bytes as usize, self.step.buckets)?
        else {
            return Ok(None);
        };
        let bytes = chunk.bytes.len() + chunk.term_list.len() + parser.memory_bytes();
        self.budget.set(Need::Work, bytes as u64)?;
        Ok(Some(chunk))
    }

    /// A long text asks for its memory in several steps, and a longer one may follow. So if one can
    /// never fit on this node, the refusal names an upper bound for the whole piece.
    fn advice_for_long_texts(&self, shortage: &Failure) -> Option<Error> {
        let (memory, wanted_bytes) = (&self.node.memory, shortage.memory_bytes?);
        let asked_bytes = self.budget.get(Need::Terms);
        if asked_bytes == 0 || memory.can_hold(wanted_bytes) {
            return None;
        }
        self.budget.set(Need::Terms, 0).ok()?;
        let term_bytes = self.open().ok()?.most_term_bytes(&self.step.options).max(asked_bytes);
        // The extra eighth is for chunks, which are larger on a larger node.
        Some(memory.shortage(wanted_bytes - asked_bytes + term_bytes + term_bytes / 8).error)
    }

    fn explain(&self, error: Error) -> Failure {
        if let Some(shortage) = self.budget.take_shortage() {
            let error = self.advice_for_long_texts(&shortage).unwrap_or(shortage.error);
            return Failure { error: error.at(&self.step.piece.name), ..shortage };
        }
        match self.copy {
            // A damaged copy must not be taken for a fault in the user's file.
            Some(copy) => {
                let verified = self.node.store.reader_of(copy).and_then(|reader| reader.verify());
                verified.err().unwrap_or(error).into()
            }
            None => error.into(),
        }
    }
}
