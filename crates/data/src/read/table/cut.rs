//! Cuts a table into pieces that different parsers can read.
//!
//! A quoted field may hold line breaks, so a line in the middle of a CSV file need not start a
//! record, and only reading from the top can say for certain. Instead the bytes after a cut are
//! read both ways, as outside quotes and as inside them, and the reading with fewer faults is
//! believed.
//!
//! A wrong guess cannot give wrong rows. The pieces on both sides of a cut make the same guess, the
//! first piece starts at a true record, and a piece that ends inside quotes is an error. So if no
//! piece fails, every piece began at a true record.
//!
//! With `--max-bad-rows`, a line whose quote is not properly closed within [`WINDOW_BYTES`] is a
//! bad row, and reading goes on with the next line. A piece that ends inside quotes may do the same
//! only if the bytes after it could not close them, which its [`End`] says.

use std::{
    io::{self, BufRead, BufReader, Cursor, Read},
    ops::Range,
};

use rotamax_base::{Error, Result};

use super::{
    read_header,
    record::{Closing, Quoting, closing_quote},
    separator_of,
};
use crate::{
    Piece,
    read::{
        read_error,
        store::{self, Stream, shortened},
    },
};

pub(super) const LONGEST_HEADER_BYTES: usize = 1 << 20;
/// How far a guess looks. A quoted field that is longer than this may be cut wrongly.
pub(super) const WINDOW_BYTES: u64 = 256 << 10;

/// What follows the last line of a piece.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum End {
    /// Nothing follows, because the piece is a whole file.
    OfFile,
    /// The bytes that follow could not close a quote which is open at the cut.
    SafeCut,
    /// The bytes that follow could close such a quote.
    DoubtfulCut,
}

/// Reads the first byte of what [`open_range`] gave, if the piece is not a whole file.
pub(super) fn take_end<'a>(mut stream: Stream<'a>, piece: &Piece) -> Result<(End, Stream<'a>)> {
    let mut end = [End::OfFile as u8];
    if piece.range.is_some() {
        stream.read_exact(&mut end).map_err(read_error)?;
    }
    let known = [End::OfFile, End::SafeCut].into_iter().find(|&it| it as u8 == end[0]);
    Ok((known.unwrap_or(End::DoubtfulCut), stream))
}

/// Opens a piece of a table. The stream has one byte for the [`End`], the header line, and then the
/// records that start in `range`.
pub(crate) fn open_range(name: &str, range: Range<u64>) -> Result<Stream<'static>> {
    let header = header_line(name)?;
    let [start, end] = [range.start, range.end].map(|offset| start_after(name, &header, offset));
    let ((start, _), (end, kind)) = (start?, end?);
    let bytes = end.checked_sub(start).ok_or_else(|| {
        Error::bad_input("its quotes are too irregular to cut it; compress it or use Parquet")
            .at(name)
    })?;
    let records = Exactly(store::open(name, start)?.take(bytes));
    let header = Cursor::new(if start > 0 { header } else { Vec::new() });
    Ok(Box::new(Cursor::new([kind as u8]).chain(header).chain(records)))
}

/// Where the first record at or after `offset` starts.
pub(crate) fn record_start(name: &str, offset: u64) -> Result<u64> {
    start_after(name, &header_line(name)?, offset).map(|(start, _)| start)
}

/// Reads the file's first line, including its line ending.
fn header_line(name: &str) -> Result<Vec<u8>> {
    let mut header = Vec::new();
    let mut stream = BufReader::new(store::open(name, 0)?.take(LONGEST_HEADER_BYTES as u64 + 1));
    stream.read_until(b'\n', &mut header).map_err(|error| Error::from(error).at(name))?;
    Ok(header)
}

/// Guesses where the first record at or after `offset` starts, and says whether that guess is safe.
fn start_after(name: &str, header: &[u8], offset: u64) -> Result<(u64, End)> {
    let Some(before) = offset.checked_sub(1) else { return Ok((0, End::SafeCut)) };
    let at_file = |error: io::Error| Error::from(error).at(name);
    let mut stream = BufReader::new(store::open(name, before)?);
    let skipped = stream.skip_until(b'\n').map_err(at_file)?;
    if skipped == 0 {
        return Err(at_file(shortened()));
    }
    let (line_start, separator) = (before + skipped as u64, separator_of(name, header));
    if separator == b'\t' {
        return Ok((line_start, End::SafeCut));
    }
    let mut window = Vec::new();
    stream.take(WINDOW_BYTES).read_to_end(&mut window).map_err(at_file)?;
    if !window.contains(&b'"') || closing_quote(&window, separator) != Closing::Proper {
        return Ok((line_start, End::SafeCut));
    }
    let (_, names) = read_header(name, header.trim_ascii_end()).map_err(|error| error.at(name))?;
    let [outside, inside] = [Quoting::FieldStart, Quoting::Quoted]
        .map(|state| Reading::of(&window, state, separator, names.len()));
    let rest_of_record = inside.first_record_bytes.filter(|_| inside.faults < outside.faults);
    Ok((line_start + rest_of_record.unwrap_or(0) as u64, End::DoubtfulCut))
}

/// The result of parsing a window of bytes under one guess about whether it starts inside quotes.
struct Reading {
    /// The number of misplaced quotes, and of records with the wrong number of fields.
    faults: usize,
    first_record_bytes: Option<usize>,
}

impl Reading {
    fn of(window: &[u8], mut state: Quoting, separator: u8, columns: usize) -> Self {
        let mut reading = Self { faults: 0, first_record_bytes: None };
        // If a record began before the window, the number of its earlier fields is unknown.
        let (mut fields, mut is_whole) = (0, state == Quoting::FieldStart);
        let mut record_start = 0;
        for (at, &byte) in window.iter().enumerate() {
            let is_fault;
            (state, is_fault) = state.step(byte, separator);
            reading.faults += usize::from(is_fault);
            fields += usize::from(state == Quoting::FieldStart);
            if state == Quoting::FieldStart && byte == b'\n' {
                let is_blank = window[record_start..at].trim_ascii().is_empty();
                let is_short = is_whole && !is_blank && fields < columns;
                reading.faults += usize::from(is_short || fields > columns);
                reading.first_record_bytes.get_or_insert(at + 1);
                (fields, is_whole, record_start) = (0, true, at + 1);
            }
        }
        let ends_the_file = (window.len() as u64) < WINDOW_BYTES;
        if ends_the_file && state == Quoting::Quoted {
            reading.faults += 1;
        } else if ends_the_file {
            reading.first_record_bytes.get_or_insert(window.len());
        }
        reading
    }
}

/// A stream that fails if it ends before its limit.
struct Exactly(io::Take<Stream<'static>>);

impl Read for Exactly {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        match self.0.read(out)? {
            0 if self.0.limit() > 0 && !out.is_empty() => Err(shortened()),
            count => Ok(count),
        }
    }
}
