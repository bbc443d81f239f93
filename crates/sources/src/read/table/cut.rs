//! Cuts a table or raw text into pieces that different parsers can read.
//!
//! A quoted field may hold line breaks, so a line in the middle of a CSV file need not start a
//! record. But a record ends at most [`WINDOW_BYTES`] after its first line, or else a reader that
//! skips bad rows takes that line for one and goes on with the next. So in any stretch of that
//! length some line starts a record. The cutter reads on from every line of such a stretch before
//! the cut, by the reader's own rules. Those readings soon fall into step, and if they agree at the
//! cut, it is where a reader of the whole file starts a record. If they do not, it starts further
//! back.
//!
//! Only the options show which separator a header has, so a cut must suit each that occurs in it.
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
    header::{LONGEST_HEADER_BYTES, join_lines, separators_in},
    quoting::{End, Reading, Scan, Width},
    record::Record,
    records::WINDOW_BYTES,
};
use crate::Piece;
use crate::read::{
    lines::{BYTE_ORDER_MARK, without_ending},
    read_error,
    store::{OpenFile, Stream, shortened},
};

/// The readings first get this many bytes in which to fall into step.
const MARGIN_BYTES: u64 = 32 << 10;
/// How much is usually read before and after a cut, to find it.
pub(crate) const BYTES_AROUND_A_CUT: [u64; 2] =
    [WINDOW_BYTES as u64 + MARGIN_BYTES, WINDOW_BYTES as u64 * 5 / 4 + MARGIN_BYTES];

/// Opens a piece. The stream has the records from the cut at the start of `range` to the cut at its
/// end, after the header line if the piece is [cut as a table](Piece::as_table).
pub(crate) fn open_range(
    piece: &Piece,
    file: &OpenFile,
    range: Range<u64>,
) -> Result<Stream<'static>> {
    let mut cutter = Cutter::new(piece, file).map_err(read_error)?;
    // A long line may span many pieces, which must not all read it to find that they are empty.
    if is_within_a_line(file, &range).map_err(read_error)? {
        return Ok(Box::new(Cursor::new(cutter.header)));
    }
    let start = cutter.cut_at(range.start).map_err(read_error)?;
    let header = std::mem::take(&mut cutter.header);
    let header = Cursor::new(if start > 0 { header } else { Vec::new() });
    let records = file.stream_from(start).take(range.end.saturating_sub(start));
    Ok(Box::new(header.chain(UpToACut { records, cutter: Some(cutter), start, end: range.end })))
}

/// Whether no line starts in `range`.
fn is_within_a_line(file: &OpenFile, range: &Range<u64>) -> io::Result<bool> {
    let Some(before) = range.start.checked_sub(1) else { return Ok(false) };
    let bytes = range.end.saturating_sub(before);
    Ok(BufReader::new(file.stream_from(before).take(bytes)).skip_until(b'\n')? as u64 == bytes)
}

/// Where a piece has its first record.
pub(crate) fn record_start(piece: &Piece, file: &OpenFile) -> io::Result<u64> {
    Cutter::new(piece, file)?.cut_at(piece.start())
}

/// Finds the starts of records in one file.
struct Cutter {
    file: OpenFile,
    /// The file's first line, with a line feed. One that is too long for a header is cut short. A
    /// header of several lines is put on one.
    header: Vec<u8>,
    /// How many lines of the file that is, and how many bytes.
    header_size: (usize, u64),
    /// The ways in which a reader may split the records.
    splits: Vec<Split>,
}

#[derive(Clone, Copy)]
struct Split {
    separator: u8,
    width: Width,
}

impl Split {
    /// Whether tabs make a table or raw text, no cut falls within what could be a quoted value.
    const TABS: Self = Self { separator: b'\t', width: Width::Unknown };

    fn scan(self) -> Scan {
        Scan::new(self.separator, None, self.width)
    }
}

impl Cutter {
    fn new(piece: &Piece, file: &OpenFile) -> io::Result<Self> {
        if !piece.as_table {
            let (header, splits) = (Vec::new(), vec![Split::TABS]);
            return Ok(Self { file: file.clone(), header, header_size: (0, 0), splits });
        }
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
        if join_lines(&piece.name, &mut joined, next).is_ok() && size != header_size {
            (header, header_size) = (joined, size);
        }
        failure.map_or(Ok(()), Err)?;
        if !header.ends_with(b"\n") {
            header.push(b'\n');
        }
        // A file whose header cannot be read is either refused or read as plain lines.
        let line = without_ending(&header);
        let split_at = |separator| match separator {
            b'\t' => Some(Split::TABS),
            _ => Some(Split {
                separator,
                width: Width::Columns(Record::of_header(separator, line)?.len()),
            }),
        };
        let mut splits = Vec::from_iter(separators_in(line).filter_map(split_at));
        if splits.is_empty() {
            splits.push(Split::TABS);
        }
        Ok(Self { file: file.clone(), header, header_size, splits })
    }

    /// Returns the start of a record at or soon after `offset`. A greater offset never gives an
    /// earlier start.
    fn cut_at(&self, offset: u64) -> io::Result<u64> {
        if offset == 0 {
            return Ok(0);
        }
        let mut start = self.common_start(offset)?;
        for split in self.splits.iter().filter(|it| it.separator != b'\t') {
            // If a quote that follows could end a very long value, it is safer to cut after it.
            let mut window = Window::new(&self.file, start);
            if let Some(length) = proper_closing(window.peek()?, split.separator) {
                start = self.common_start(start + length as u64)?;
            }
        }
        Ok(start)
    }

    /// The first place at or after `offset` where a record starts with every split.
    fn common_start(&self, mut offset: u64) -> io::Result<u64> {
        let (mut splits, mut agreeing) = (self.splits.iter().cycle(), 0);
        while agreeing < self.splits.len() {
            let start = self.first_record_from(offset, *splits.next().expect("there is one"))?;
            (agreeing, offset) = (if start == offset { agreeing + 1 } else { 1 }, start);
        }
        Ok(offset)
    }

    /// Where a reader that skips bad rows starts its first record at or after `offset`.
    fn first_record_from(&self, offset: u64, split: Split) -> io::Result<u64> {
        let mut back = WINDOW_BYTES as u64 + MARGIN_BYTES;
        loop {
            match self.agreed_start(offset.saturating_sub(back), offset, split)? {
                Some(start) => return Ok(start),
                None => back *= 2,
            }
        }
    }

    /// Reads from `from` in every way that could be right, and returns the first start at or after
    /// `offset` if they all give the same. From the top of the file there is only one way.
    fn agreed_start(&self, from: u64, offset: u64, split: Split) -> io::Result<Option<u64>> {
        let (header_lines, header_bytes) = self.header_size;
        let (from, lines) = if from < header_bytes.max(1) { (0, header_lines) } else { (from, 1) };
        let mut window = Window::new(&self.file, from);
        (0..lines).try_for_each(|_| window.take_line(split).map(drop))?;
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
            let open_record = window.take_line(split)?;
            if starts.remove(&line_start) {
                let rest = match open_record {
                    Some(scan) => rest_of_record(scan, window.peek()?),
                    None => None,
                };
                starts.insert(window.position + rest.unwrap_or(0) as u64);
            }
        }
    }
}

/// The length of the further lines of a record whose first line ends inside quotes. It is `None` if the
/// reader takes that first line by itself.
fn rest_of_record(mut scan: Scan, ahead: &[u8]) -> Option<usize> {
    let mut length = 0;
    for line in ahead.split_inclusive(|&byte| byte == b'\n') {
        length += line.len();
        if length > WINDOW_BYTES || line.contains(&0) {
            return None;
        }
        match scan.line(without_ending(line)) {
            End::Open => {}
            End::Closed(_) => return Some(length),
            End::Broken(_) => return None,
        }
    }
    None
}

/// If a quote that is open at the start of `ahead` is properly closed in it, returns the offset
/// after that value.
fn proper_closing(ahead: &[u8], separator: u8) -> Option<usize> {
    let mut reading = Reading::within_quotes(separator);
    for (at, &byte) in ahead.iter().enumerate().skip(memchr::memchr(b'"', ahead)?) {
        if !reading.is_open() && (byte == separator || byte == b'\n') {
            return Some(at);
        }
        reading.step(byte);
        if reading.has_misplaced_quote() {
            return None;
        }
    }
    let ends_the_file = ahead.len() <= WINDOW_BYTES;
    (ends_the_file && !reading.is_open()).then_some(ahead.len())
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

    /// Passes over a line. If it would leave a new record inside quotes, returns the scan of that.
    fn take_line(&mut self, split: Split) -> io::Result<Option<Scan>> {
        let (mut scan, mut has_zero) = (None, false);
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
                scan.get_or_insert_with(|| split.scan()).feed(part);
                has_zero |= part.contains(&0);
            }
            (self.start, self.position) = (self.start + used, self.position + used as u64);
            if is_last {
                return Ok(scan.take_if(|it| !has_zero && it.end_line() == End::Open));
            }
        }
    }
}

/// Gives the bytes from `start` up to the cut at `end`, and fails if the file ends sooner. It looks for that cut only
/// once it has come to `end`, so that an object's bytes are wanted in the order in which they arrive.
struct UpToACut {
    records: io::Take<Stream<'static>>,
    /// It is gone once the cut is known.
    cutter: Option<Cutter>,
    start: u64,
    end: u64,
}

impl Read for UpToACut {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        if let Some(cutter) = self.cutter.as_ref().filter(|_| self.records.limit() == 0) {
            // The cuts are in order, unless the file is being written to.
            let rest = cutter.cut_at(self.end)?.checked_sub(self.start.max(self.end));
            self.records.set_limit(rest.ok_or_else(shortened)?);
            self.cutter = None;
        }
        match self.records.read(out)? {
            0 if self.records.limit() > 0 && !out.is_empty() => Err(shortened()),
            count => Ok(count),
        }
    }
}
