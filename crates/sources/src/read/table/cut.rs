//! Cuts a table into pieces that different parsers can read.
//!
//! A quoted field may hold line breaks, so a line in the middle of a CSV file need not start a
//! record. But a record ends at most [`WINDOW_BYTES`] after its first line, or else a reader that
//! skips bad rows takes that line for one and goes on with the next. So in any stretch of that
//! length some line starts a record. The cutter reads on from every line of such a stretch before
//! the cut, by the reader's own rules. Those readings soon fall into step, and if they agree at the
//! cut, it is where a reader of the whole file starts a record. If they do not, it starts further
//! back.
//!
//! A reader that skips no rows also accepts longer records, and a cut may fall inside one. The
//! piece before that cut then ends inside quotes, which is an error. So the rows are never changed.

use std::{
    collections::BTreeSet,
    io::{self, BufRead, BufReader, Cursor, Read},
    ops::Range,
};

use rotamax_base::Result;

use super::{
    header::{LONGEST_HEADER_BYTES, join_lines, separator_besides_tab},
    record::{Closing, Quoting, WINDOW_BYTES, closing_quote, separator_of, split_header},
};
use crate::read::{
    lines::{BYTE_ORDER_MARK, without_ending},
    read_error,
    store::{OpenFile, Stream, shortened},
};
use crate::support::file_name::extension;

/// The readings first get this many bytes in which to fall into step.
const MARGIN_BYTES: u64 = 32 << 10;

/// Opens a piece of a table. The stream has the header line, and then the records from the cut at
/// the start of `range` to the cut at its end.
pub(crate) fn open_range(
    name: &str,
    file: &OpenFile,
    range: Range<u64>,
) -> Result<Stream<'static>> {
    let cutter = Cutter::new(name, file).map_err(read_error)?;
    // A long line may span many pieces, which must not all read it to find that they are empty.
    if is_within_a_line(file, &range).map_err(read_error)? {
        return Ok(Box::new(Cursor::new(cutter.header)));
    }
    let start = cutter.cut_at(range.start).map_err(read_error)?;
    let end = cutter.cut_at(range.end).map_err(read_error)?;
    // The cuts are in order, unless the file is being written to.
    let bytes = end.checked_sub(start).ok_or_else(|| read_error(shortened()))?;
    let header = Cursor::new(if start > 0 { cutter.header } else { Vec::new() });
    Ok(Box::new(header.chain(Exactly(file.stream_from(start).take(bytes)))))
}

/// Whether no line starts in `range`.
fn is_within_a_line(file: &OpenFile, range: &Range<u64>) -> io::Result<bool> {
    let Some(before) = range.start.checked_sub(1) else { return Ok(false) };
    let bytes = range.end.saturating_sub(before);
    Ok(BufReader::new(file.stream_from(before).take(bytes)).skip_until(b'\n')? as u64 == bytes)
}

/// Where the piece whose range starts at `offset` has its first record.
pub(crate) fn record_start(name: &str, file: &OpenFile, offset: u64) -> io::Result<u64> {
    Cutter::new(name, file)?.cut_at(offset)
}

/// Finds the starts of records in one file.
struct Cutter<'a> {
    file: &'a OpenFile,
    /// The file's first line, with a line feed. One that is too long for a header is cut short. A
    /// header of several lines is put on one.
    header: Vec<u8>,
    /// How many lines of the file that is, and how many bytes.
    header_size: (usize, u64),
    separator: u8,
    /// The number of the header's fields, or `None` if no record can have several lines.
    columns: Option<usize>,
}

impl<'a> Cutter<'a> {
    fn new(name: &str, file: &'a OpenFile) -> io::Result<Self> {
        let mut head = BufReader::new(file.stream_from(0).take(LONGEST_HEADER_BYTES as u64 + 1));
        let mut header = Vec::new();
        let mut header_size = (1, head.read_until(b'\n', &mut header)? as u64);
        let (mut joined, mut size, mut failure) =
            (without_ending(&header).to_vec(), header_size, None);
        let next = || {
            let mut line = Vec::new();
            let read = head.read_until(b'\n', &mut line);
            let bytes = read.map_err(|error| failure = Some(error)).unwrap_or(0);
            size = (size.0 + 1, size.1 + bytes as u64);
            Ok((bytes > 0).then_some(line))
        };
        if join_lines(name, &mut joined, next).is_ok() && size != header_size {
            (header, header_size) = (joined, size);
        }
        failure.map_or(Ok(()), Err)?;
        if !header.ends_with(b"\n") {
            header.push(b'\n');
        }
        let (line, mut separator) = (without_ending(&header), separator_of(name, &header));
        // A tab may be part of a name. If it is the separator, then any line starts a record.
        let may_be_other = separator == b'\t' && extension(name) != "tsv";
        if may_be_other && line.contains(&separator_besides_tab(line)) {
            separator = separator_besides_tab(line);
        }
        // A file whose header cannot be read is either refused or read as plain lines.
        let names = split_header(separator, line).ok().filter(|_| separator != b'\t');
        Ok(Self { file, separator, columns: names.map(|it| it.len()), header, header_size })
    }

    /// Returns the start of a record at or soon after `offset`. A greater offset never gives an
    /// earlier start.
    fn cut_at(&self, offset: u64) -> io::Result<u64> {
        let Some(before) = offset.checked_sub(1) else { return Ok(0) };
        let Some(columns) = self.columns else {
            return match BufReader::new(self.file.stream_from(before)).skip_until(b'\n')? {
                0 => Err(shortened()),
                skipped => Ok(before + skipped as u64),
            };
        };
        let start = self.first_record_from(offset, columns)?;
        // If a quote that follows could end a very long value, it is safer to cut after it.
        let mut window = Window::new(self.file, start);
        match proper_closing(window.peek()?, self.separator) {
            Some(length) => self.first_record_from(start + length as u64, columns),
            None => Ok(start),
        }
    }

    /// Where a reader that skips bad rows starts its first record at or after `offset`.
    fn first_record_from(&self, offset: u64, columns: usize) -> io::Result<u64> {
        let mut back = WINDOW_BYTES as u64 + MARGIN_BYTES;
        loop {
            match self.agreed_start(offset.saturating_sub(back), offset, columns)? {
                Some(start) => return Ok(start),
                None => back *= 2,
            }
        }
    }

    /// Reads from `from` in every way that could be right, and returns the first start at or after
    /// `offset` if they all give the same. From the top of the file there is only one way.
    fn agreed_start(&self, from: u64, offset: u64, columns: usize) -> io::Result<Option<u64>> {
        let (header_lines, header_bytes) = self.header_size;
        let (from, lines) = if from < header_bytes { (0, header_lines) } else { (from, 1) };
        let mut window = Window::new(self.file, from);
        (0..lines).try_for_each(|_| window.take_line(self.separator).map(drop))?;
        let last_candidate = window.position + if from > 0 { WINDOW_BYTES as u64 } else { 0 };
        // Where each reading starts its next record.
        let mut starts = BTreeSet::new();
        loop {
            let line_start = window.position;
            starts.extend((line_start <= last_candidate).then_some(line_start));
            if line_start >= offset {
                let is_agreed = line_start >= last_candidate && starts.len() == 1;
                return Ok(starts.pop_first().filter(|_| is_agreed));
            }
            let open_fields = window.take_line(self.separator)?;
            if starts.remove(&line_start) {
                let rest = match open_fields {
                    Some(fields) => self.rest_of_record(window.peek()?, fields, columns),
                    None => None,
                };
                starts.insert(window.position + rest.unwrap_or(0) as u64);
            }
        }
    }

    /// The length of the further lines of a record whose first line ends inside quotes, in its
    /// `fields`th field. It is `None` if the reader takes that first line for a bad row.
    fn rest_of_record(&self, ahead: &[u8], mut fields: usize, columns: usize) -> Option<usize> {
        let mut length = 0;
        for line in ahead.split_inclusive(|&byte| byte == b'\n') {
            length += line.len();
            let line = without_ending(line);
            if length > WINDOW_BYTES
                || fields > columns
                || line.contains(&0)
                || closing_quote(line, self.separator) == Closing::Misplaced
            {
                return None;
            }
            if scan(Quoting::Quoted, line, self.separator, &mut fields) != Quoting::Quoted {
                return (fields == columns).then_some(length);
            }
        }
        None
    }
}

/// Returns the state after a part of a line, and counts the fields that begin in it.
fn scan(state: Quoting, bytes: &[u8], separator: u8, fields: &mut usize) -> Quoting {
    bytes.iter().fold(state, |state, &byte| {
        let (next, _) = state.step(byte, separator);
        *fields += usize::from(next == Quoting::FieldStart);
        next
    })
}

/// If a quote that is open at the start of `ahead` is properly closed in it, returns the offset
/// after that value.
fn proper_closing(ahead: &[u8], separator: u8) -> Option<usize> {
    let mut state = Quoting::Quoted;
    for (at, &byte) in ahead.iter().enumerate().skip(memchr::memchr(b'"', ahead)?) {
        state = match state.step(byte, separator) {
            (_, true) => return None,
            (Quoting::FieldStart, _) => return Some(at),
            (next, _) => next,
        };
    }
    let ends_the_file = ahead.len() <= WINDOW_BYTES;
    (ends_the_file && state != Quoting::Quoted).then_some(ahead.len())
}

/// Goes through a file's lines and can look ahead, in a fixed memory however long they are.
struct Window {
    stream: Stream<'static>,
    buffer: Vec<u8>,
    /// The next byte's offset in the buffer, and in the file.
    start: usize,
    position: u64,
    is_finished: bool,
}

impl Window {
    fn new(file: &OpenFile, position: u64) -> Self {
        let stream = file.stream_from(position);
        Self { stream, buffer: Vec::new(), start: 0, position, is_finished: false }
    }

    /// The next bytes. There is one more than [`WINDOW_BYTES`], unless the file ends sooner.
    fn peek(&mut self) -> io::Result<&[u8]> {
        if self.buffer.len() - self.start <= WINDOW_BYTES && !self.is_finished {
            self.buffer.drain(..std::mem::take(&mut self.start));
            let wanted = WINDOW_BYTES + WINDOW_BYTES / 4 - self.buffer.len();
            self.buffer.reserve_exact(wanted);
            let read = (&mut self.stream).take(wanted as u64).read_to_end(&mut self.buffer)?;
            self.is_finished = read < wanted;
        }
        let ahead = &self.buffer[self.start..];
        Ok(&ahead[..ahead.len().min(WINDOW_BYTES + 1)])
    }

    /// Passes over a line. If it would leave a new record inside quotes, returns how many fields
    /// that record has begun.
    fn take_line(&mut self, separator: u8) -> io::Result<Option<usize>> {
        let (mut state, mut fields, mut has_zero) = (Quoting::FieldStart, 1, false);
        let line_start = self.position;
        loop {
            let is_first = self.position == line_start;
            let ahead = self.peek()?;
            if ahead.is_empty() && is_first {
                return Err(shortened());
            }
            let line_feed = memchr::memchr(b'\n', ahead);
            let is_last = line_feed.is_some() || ahead.len() <= WINDOW_BYTES;
            let part = &ahead[..line_feed.unwrap_or(ahead.len())];
            let used = part.len() + usize::from(line_feed.is_some());
            if !(is_first && is_last) || memchr::memchr(b'"', part).is_some() {
                let part = part.strip_prefix(BYTE_ORDER_MARK).filter(|_| is_first).unwrap_or(part);
                state = scan(state, part, separator, &mut fields);
                has_zero |= part.contains(&0);
            }
            (self.start, self.position) = (self.start + used, self.position + used as u64);
            if is_last {
                return Ok((state == Quoting::Quoted && !has_zero).then_some(fields));
            }
        }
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
