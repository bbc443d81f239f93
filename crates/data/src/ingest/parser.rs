//! The first step of ingest: a piece becomes chunks of rows, and a summary of them.

use std::{io::Read, sync::Arc};

use rotamax_base::{Error, Result};

use crate::{
    MemoryLimit, OpenFile, Piece, RawRow, ReadOptions, StoredBytes, Summary,
    features::Featuriser,
    ingest::{
        chunk::{Chunk, ChunkBuilder},
        summary_builder::SummaryBuilder,
    },
    read::{
        Origin, PieceReader, Purpose,
        bad_rows::{BadRowLog, ReadError},
    },
    row::term_memory::{DISTINCT_TERM_BYTES, FOUND_TERM_BYTES},
};

/// A row with more terms than this is added to its chunk at once, so that two such rows are never
/// in memory together.
const MOST_TERMS_HELD_BACK: usize = 256;

/// Reads one piece. Call [`next_chunk`](Self::next_chunk) until it has no more, and then
/// [`finish`](Self::finish).
pub struct Parser<'a> {
    reader: PieceReader<'a>,
    row: Box<RawRow>,
    previous_row: Box<RawRow>,
    /// A copy of [`ReadOptions::hold_out`].
    hold_out: Option<u32>,
    bad_rows: BadRowLog,
    bad_row_limit: u64,
    chunk: ChunkBuilder,
    summary: SummaryBuilder,
}

impl<'a> Parser<'a> {
    /// Reads the piece from where it is stored.
    pub fn open(piece: &Piece, options: &ReadOptions) -> Result<Self> {
        Self::of_piece(piece, Origin::Path, options, None)
    }

    /// Reads what [`Piece::open`] gave on another machine, and never touches the piece's path.
    /// Errors name the file's own lines if that machine has used [`crate::number_lines`].
    pub fn from_reader(
        piece: &Piece,
        bytes: impl Read + Send + 'a,
        options: &ReadOptions,
    ) -> Result<Self> {
        Self::of_piece(piece, Origin::Stream(Box::new(bytes)), options, None)
    }

    /// Reads `upload`, or else the piece's path, within a memory limit. It makes no temporary file.
    pub fn within(
        memory_limit: Arc<dyn MemoryLimit>,
        piece: &Piece,
        upload: Option<Arc<dyn StoredBytes>>,
        options: &ReadOptions,
    ) -> Result<Self> {
        Self::of_piece(
            piece,
            upload.map_or(Origin::Path, Origin::Stored),
            options,
            Some(memory_limit),
        )
    }

    /// Like [`within`](Self::within), for a piece whose file is open.
    pub fn of_file(
        memory_limit: Arc<dyn MemoryLimit>,
        piece: &Piece,
        file: OpenFile,
        options: &ReadOptions,
    ) -> Result<Self> {
        Self::of_piece(piece, Origin::File(file), options, Some(memory_limit))
    }

    fn of_piece(
        piece: &Piece,
        origin: Origin<'a>,
        options: &ReadOptions,
        memory_limit: Option<Arc<dyn MemoryLimit>>,
    ) -> Result<Self> {
        let reader = PieceReader::open(piece, origin, options, Purpose::Training, memory_limit)?;
        Ok(Self::new(reader, options))
    }

    pub(crate) fn new(reader: PieceReader<'a>, options: &ReadOptions) -> Self {
        Self {
            reader,
            row: Box::default(),
            previous_row: Box::default(),
            hold_out: options.hold_out,
            bad_rows: BadRowLog::default(),
            bad_row_limit: options.bad_row_limit(),
            chunk: ChunkBuilder::default(),
            summary: SummaryBuilder::default(),
        }
    }

    /// Makes the parser refuse a line of more than `bytes` bytes. Parsing a line takes up to about
    /// eight times its length, besides the memory for its terms, which is reserved from the memory
    /// limit.
    #[must_use]
    pub fn with_longest_line(mut self, bytes: usize) -> Self {
        self.reader.set_longest_line(bytes);
        self
    }

    /// Parses the next chunk, or returns `None` at the end of the piece. A chunk has at least one
    /// row, and ends at most one row after its rows and their terms take `max_bytes` of memory. For
    /// `buckets`, see [`crate::bucket_count`].
    pub fn next_chunk(&mut self, max_bytes: usize, buckets: u32) -> Result<Option<Chunk>> {
        self.summary.begin_chunk(self.reader.take_index_names(), self.reader.is_table());

        // A row is added only once the next has been read, when its terms' slots are in the cache.
        let mut previous_label = None;
        while !self.chunk.is_full(max_bytes) && self.next_row()? {
            self.chunk.prefetch(&self.row);
            let label_key = self.summary.add(&self.row, || self.reader.place());
            previous_label.take().inspect(|&key| self.chunk.add(&self.previous_row, key));
            if self.row.keys.len() > MOST_TERMS_HELD_BACK {
                self.chunk.add(&self.row, label_key);
            } else {
                std::mem::swap(&mut self.row, &mut self.previous_row);
                previous_label = Some(label_key);
            }
        }
        previous_label.inspect(|&key| self.chunk.add(&self.previous_row, key));
        Ok(self.chunk.finish(buckets))
    }

    /// Gives `check` every remaining row, in place of making chunks. If it fails, its error is
    /// returned with the row's file and line.
    pub(crate) fn check_rows(
        &mut self,
        mut check: impl FnMut(&RawRow) -> Result<()>,
    ) -> Result<()> {
        while self.next_row()? {
            check(&self.row).map_err(|error| self.reader.locate_error(error))?;
        }
        Ok(())
    }

    /// Reads the remaining rows without cutting their texts, and returns the most memory that the
    /// terms of any one of them could take. It stops at the first fatal error.
    pub fn most_term_bytes(mut self, options: &ReadOptions) -> u64 {
        let mut longest = 0;
        self.row.deferred_texts = Some(Vec::new());
        while let Ok(true) | Err(ReadError::BadRow(_)) = self.reader.next_row(&mut self.row) {
            let texts = self.row.deferred_texts.iter().flatten();
            longest = longest.max(texts.map(|(_, text)| text.len() as u64).sum());
        }
        Featuriser::most_terms(options, longest) * (FOUND_TERM_BYTES + DISTINCT_TERM_BYTES)
    }

    /// Reads on to the next row that is to be trained on. Returns false at the end of the piece.
    fn next_row(&mut self) -> Result<bool> {
        loop {
            let error = match self.reader.next_row(&mut self.row) {
                Ok(true) if self.row.label.is_empty() => {
                    ReadError::BadRow(Error::bad_input("the row has no label"))
                }
                Ok(true) if self.row.is_held_out(self.hold_out) => continue,
                Ok(true) => return Ok(true),
                Ok(false) => break,
                Err(error) => error,
            };
            self.reader.skip(error, &mut self.bad_rows, self.bad_row_limit)?;
        }
        self.summary.end_piece(self.reader.end_of_piece(), std::mem::take(&mut self.bad_rows));
        Ok(false)
    }

    /// The approximate memory that the parser keeps between chunks, including room to finish the
    /// summary.
    pub fn memory_bytes(&self) -> usize {
        self.chunk.memory_bytes() + 2 * self.summary.memory_bytes()
    }

    /// The summary of the chunks given out so far.
    pub fn finish(self) -> Summary {
        self.summary.finish()
    }
}
