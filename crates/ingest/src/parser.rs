//! The first step of ingest: a piece becomes chunks of rows, and a summary of them.

use std::{io::Read, sync::Arc};

use rotamax_base::{Error, ErrorKind, Result};

use crate::{
    RowsHash, Summary,
    chunk::{Chunk, ChunkBuilder, NameTerms, TERMS_AT_ONCE},
    rows_hash::RowHash,
    size::{PieceSize, Survey},
    summary_builder::{SummaryBuilder, SummaryGrowth},
    weights::MARK_OF_A_NAME,
};
use rotamax_features::{Featuriser, RepeatMerger};
use rotamax_sources::{
    BadRowLog, DISTINCT_TERM_BYTES, FOUND_TERM_BYTES, Holding, MemoryLimit, OpenFile, Origin,
    Piece, PieceReader, Purpose, RawRow, ReadError, ReadOptions, StoredBytes, ask,
};

/// A row with more terms than this, or whose buffers have grown larger than this, is added to its
/// chunk at once, so that two such rows are never in memory together.
const MOST_TERMS_HELD_BACK: usize = TERMS_AT_ONCE;
const MOST_BYTES_HELD_BACK: usize = 256 << 10;
/// Reading a line takes up to this many times its length, beside its terms.
const LINE_COPIES: u64 = 8;

/// Reads one piece, or [several in a row](Self::followed_by). Call [`next_chunk`](Self::next_chunk) until it has no more, and then
/// [`finish`](Self::finish).
pub struct Parser<'a> {
    reader: PieceReader<'a>,
    row: Box<RawRow>,
    previous_row: Box<RawRow>,
    /// A copy of [`ReadOptions::hold_out`].
    hold_out: Option<u32>,
    bad_rows: BadRowLog,
    bad_row_limit: u64,
    most_nonzeros: u64,
    rows_hash: RowsHash,
    chunk: ChunkBuilder,
    name_terms: NameTerms,
    summary: SummaryBuilder,
    was_earlier_touched: bool,
    later: Box<dyn ExactSizeIterator<Item = Result<Parser<'a>>> + Send + 'a>,
}

impl<'a> Parser<'a> {
    /// Reads the piece from where it is stored.
    pub fn open(piece: &Piece, options: &ReadOptions) -> Result<Self> {
        Self::of_piece(piece, Origin::Path, options, None)
    }

    /// Reads what [`Piece::open`] gave on another machine, and never touches the piece's path.
    /// Errors name the file's own lines if that machine has used [`rotamax_sources::number_lines`].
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

    pub(crate) fn of_piece(
        piece: &Piece,
        origin: Origin<'a>,
        options: &ReadOptions,
        memory_limit: Option<Arc<dyn MemoryLimit>>,
    ) -> Result<Self> {
        let reader = PieceReader::open(
            piece,
            origin,
            options,
            Purpose::Training,
            &|_| false,
            Featuriser::training_sink,
            memory_limit,
        )?;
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
            most_nonzeros: 0,
            rows_hash: RowsHash::default(),
            chunk: ChunkBuilder::new(options),
            name_terms: NameTerms::default(),
            summary: SummaryBuilder::default(),
            was_earlier_touched: false,
            later: Box::new(std::iter::empty()),
        }
    }

    /// Makes it go on with the pieces of the `later` parsers, each of which is opened in its turn.
    /// Small pieces then share their chunks. The summary is what merging theirs would have given.
    #[must_use]
    pub fn followed_by(
        self,
        later: impl ExactSizeIterator<Item = Result<Self>> + Send + 'a,
    ) -> Self {
        Self { later: Box::new(later), ..self }
    }

    /// Goes on to the next piece, if there is one. Call it at the end of a piece.
    fn next_piece(&mut self) -> Result<bool> {
        if self.later.len() == 0 {
            return Ok(false);
        }
        self.was_earlier_touched = self.was_touched();
        self.reader.close();
        let next = self.later.next().expect("there is one")?;
        (self.reader, self.row, self.previous_row) = (next.reader, next.row, next.previous_row);
        Ok(true)
    }

    /// Makes the parser refuse a line of more than `bytes` bytes.
    #[must_use]
    pub fn with_longest_line(mut self, bytes: usize) -> Self {
        self.reader.set_longest_line(bytes);
        self
    }

    /// Parses the next chunk, or returns `None` at the end of the piece. Unless it only lists the
    /// terms of labels' names, a chunk has at least one row, and ends at most one row after its rows and their terms take `max_bytes` of memory. For
    /// `buckets`, see [`crate::bucket_count`].
    pub fn next_chunk(&mut self, max_bytes: usize, buckets: u32) -> Result<Option<Chunk>> {
        if let Some(of_names) = self.name_terms.finish(buckets) {
            return Ok(Some(of_names));
        }
        while self.fill_chunk(max_bytes)? && self.next_piece()? {}
        let bytes = self.chunk.finished_bytes() + self.name_terms.memory_bytes();
        ask(self.reader.memory_limit(), Holding::Chunk, bytes)?;
        Ok(self.chunk.finish(buckets))
    }

    /// Adds rows to the chunk until it is full, or the piece ends. Returns whether it has ended.
    fn fill_chunk(&mut self, max_bytes: usize) -> Result<bool> {
        self.summary.begin_chunk(&mut self.reader);
        // A row's terms are added only once the next row has been read, and their slots are in the cache.
        let (mut held_back, mut has_ended) = (None, false);
        let has_names = self.reader.has_label_names();
        while !self.chunk.is_full(max_bytes.saturating_sub(self.name_terms.memory_bytes())) {
            has_ended = !self.next_row()?;
            if has_ended {
                break;
            }
            let hash = RowHash::of(&self.row);
            self.summary.prefetch(hash);
            self.chunk.prefetch(&self.row);
            self.rows_hash.add(hash);
            self.add_previous_row(held_back.take())?;

            let limit = self.reader.memory_limit();
            self.summary.make_room(&self.row, |bytes| ask(limit, Holding::Summary, bytes))?;
            let label_key = self.summary.add(&self.row, hash, || self.reader.place());
            if has_names {
                self.summary.add_name(label_key);
                self.name_terms.add(&self.row);
                self.row.weight = MARK_OF_A_NAME;
            }
            held_back = Some((label_key, hash));
            let is_long = self.row.keys.len() > MOST_TERMS_HELD_BACK
                || self.row.memory_bytes() > MOST_BYTES_HELD_BACK;
            std::mem::swap(&mut self.row, &mut self.previous_row);
            if is_long {
                self.add_previous_row(held_back.take())?;
                std::mem::swap(&mut self.row, &mut self.previous_row);
            }
        }
        self.add_previous_row(held_back)?;
        self.summary.add_lists(self.reader.lists());
        Ok(has_ended)
    }

    /// Adds `previous_row` to the chunk, if it was held back. It then comes with its label's key.
    #[inline]
    fn add_previous_row(&mut self, held_back: Option<(u64, RowHash)>) -> Result<()> {
        let (Some((label_key, hash)), row) = (held_back, &*self.previous_row) else {
            return Ok(());
        };
        let limit = self.reader.memory_limit();
        let terms =
            self.chunk.add(row, label_key, hash, |bytes| ask(limit, Holding::Chunk, bytes))?;
        self.summary.add_length(terms);
        // A number is shared between two bins.
        self.most_nonzeros +=
            (terms + row.text.as_ref().map_or(0, |it| 2 * it.numbers.len())) as u64;
        Ok(())
    }

    /// Gives `check` every remaining row, in place of making chunks. If it fails, its error is
    /// returned with the row's file and line.
    pub(crate) fn check_rows(
        &mut self,
        mut check: impl FnMut(&RawRow) -> Result<()>,
    ) -> Result<()> {
        let mut merger = RepeatMerger::default();
        loop {
            while self.next_row()? {
                merger.merge(&mut self.row)?;
                check(&self.row).map_err(|error| self.reader.locate_error(error))?;
            }
            if !self.next_piece()? {
                return Ok(());
            }
        }
    }

    /// Estimates what the whole piece needs, after this parser has been refused memory. It drops
    /// the parser, and reads the rows of a new one from `reopen` without cutting their texts, up to
    /// the first fatal error. A line that is refused memory even so is judged by its length, and
    /// Parquet's lists by their pages.
    pub fn forecast(
        self,
        options: &ReadOptions,
        reopen: impl Fn() -> Result<Self>,
    ) -> Result<Forecast> {
        let growth = self.summary.growth();
        drop(self);
        let by_rows = reopen()?.forecast_by_rows(options, &growth);
        if by_rows.size.is_some() {
            return Ok(by_rows);
        }
        let by_outline = reopen().and_then(|parser| parser.forecast_by_outline(options, &growth));
        Ok(by_outline.ok().flatten().unwrap_or(by_rows))
    }

    /// Returns `None` unless every piece [can be measured](PieceReader::outline) without its rows.
    fn forecast_by_outline(
        mut self,
        options: &ReadOptions,
        growth: &SummaryGrowth,
    ) -> Result<Option<Forecast>> {
        let (mut survey, mut row_bytes) = (Survey::new(options), 0);
        loop {
            let Some(outline) = self.reader.outline(&mut |label| survey.add_label(label))? else {
                return Ok(None);
            };
            survey.add_outline(outline);
            let bytes = DISTINCT_TERM_BYTES * outline.row_nonzeros + outline.decoder_bytes;
            row_bytes = bytes.max(row_bytes);
            if !self.next_piece()? {
                let summary_bytes = growth.bytes_after(survey.rows());
                let size = Some(survey.finish(summary_bytes));
                return Ok(Some(Forecast { row_bytes, summary_bytes, size }));
            }
        }
    }

    fn forecast_by_rows(mut self, options: &ReadOptions, growth: &SummaryGrowth) -> Forecast {
        let mut survey = Survey::new(options);
        let (mut longest_text, mut most_keys, mut longest_unread) = (0, 0, 0);
        let is_whole = loop {
            let Self { reader, row, .. } = &mut self;
            survey.add_names(reader.take_index_names().map_or(0, |it| it.memory_bytes() as u64));
            row.deferred_texts = Some(Vec::new());
            let before = reader.line_progress();
            match reader.next_row(row) {
                Ok(true) | Err(ReadError::BadRow(_)) => {
                    let texts = row.deferred_texts.iter().flatten();
                    longest_text = longest_text.max(texts.map(|(_, it)| it.len() as u64).sum());
                    most_keys = most_keys.max(row.keys.len() as u64);
                    survey.add(row);
                }
                Ok(false) => match self.next_piece() {
                    Ok(true) => {}
                    other => break other.is_ok(),
                },
                Err(ReadError::Fatal(error)) => match before.zip(reader.line_progress()) {
                    Some((before, after))
                        if error.kind == ErrorKind::NoCapacity && after.bytes > before.bytes =>
                    {
                        let bytes = after.bytes - before.bytes;
                        let nonzeros = survey.add_unread(bytes, after.is_text);
                        match after.is_text {
                            true => longest_text = longest_text.max(bytes),
                            false => most_keys = most_keys.max(nonzeros),
                        }
                        longest_unread = longest_unread.max(bytes);
                    }
                    _ => break false,
                },
            }
        };
        let terms = Featuriser::most_terms(options, longest_text);
        let summary_bytes = growth.bytes_after(survey.rows());
        Forecast {
            row_bytes: FOUND_TERM_BYTES * terms
                + DISTINCT_TERM_BYTES * (terms + most_keys)
                + LINE_COPIES * longest_unread,
            summary_bytes,
            size: is_whole.then(|| survey.finish(summary_bytes)),
        }
    }

    /// Reads on to the next row that is to be trained on. Returns false at the end of the piece.
    fn next_row(&mut self) -> Result<bool> {
        loop {
            let error = match self.reader.next_row(&mut self.row) {
                Ok(true) if self.row.label.is_empty() => {
                    ReadError::BadRow(Error::bad_input("the row has no label"))
                }
                // A name is no query, so it is never held out.
                Ok(true)
                    if self.row.is_held_out(self.hold_out) && !self.reader.has_label_names() =>
                {
                    continue;
                }
                Ok(true) => return Ok(true),
                Ok(false) => break,
                Err(error) => error,
            };
            self.reader.skip(error, &mut self.bad_rows, self.bad_row_limit)?;
        }
        let (bad_rows, evidence) =
            (std::mem::take(&mut self.bad_rows), self.reader.take_evidence());
        self.summary.add_hash_of_rows(self.reader.take_hash_of_rows());
        self.summary.end_piece(self.reader.end_of_piece(), bad_rows, evidence);
        Ok(false)
    }

    /// Whether a piece's file has a new `ctime` since it was listed. If its pieces are read by
    /// several processes, some may then have got other bytes. Call it after the last chunk.
    pub fn was_touched(&self) -> bool {
        self.was_earlier_touched || self.reader.was_touched()
    }

    /// The most non-zeros that the rows so far can have, once their features are numbered.
    pub fn most_nonzeros(&self) -> u64 {
        self.most_nonzeros
    }

    /// The hash of the rows in the chunks given out so far.
    pub fn rows_hash(&self) -> RowsHash {
        self.rows_hash
    }

    /// The summary of the chunks given out so far.
    pub fn finish(self) -> Summary {
        self.summary.finish()
    }
}

/// The result of [`Parser::forecast`].
pub struct Forecast {
    /// The most that one row can take, with what it adds to its chunk.
    pub row_bytes: u64,
    /// The size that the piece's summary will reach.
    pub summary_bytes: u64,
    /// What the piece adds to its data set, if all of it could be read.
    pub size: Option<PieceSize>,
}
