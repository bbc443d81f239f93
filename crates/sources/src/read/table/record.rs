//! Splits the lines of a table into fields.

use std::sync::Arc;

use csv_core::{ReadRecordResult, Reader, ReaderBuilder, Terminator};
use rotamax_base::{Error, Result};

use crate::{Holding, MemoryLimit, row::memory_limit::ask, support::file_name::extension};

/// A reader's fixed share of memory covers a record with fewer fields than this.
const UNCOUNTED_FIELDS: usize = 32 << 10;
/// With `--max-bad-rows`, a record must end within this many bytes after its first line.
pub(super) const WINDOW_BYTES: usize = 256 << 10;

/// The names in a header line, and a record that is set up to read the lines after it.
pub(in crate::read) fn read_header(file_name: &str, line: &[u8]) -> Result<(Record, Vec<Vec<u8>>)> {
    let record = split_header(separator_of(file_name, line), line)?;
    let names = names_in(&record).map(|name| name.trim_ascii().to_vec()).collect();
    Ok((record, names))
}

/// A record that has read this header line.
pub(super) fn split_header(separator: u8, line: &[u8]) -> Result<Record> {
    let mut record = Record::new(separator);
    record.push_line(line)?;
    if record.is_open() { Err(open_header()) } else { Ok(record) }
}

pub(super) fn names_in(header: &Record) -> impl Iterator<Item = &[u8]> {
    (0..header.len()).map(|field| header.field(field))
}

pub(super) fn open_header() -> Error {
    Error::bad_input("a quote opens in the header and is not closed on its line")
}

/// The separator of a table with this header line.
pub(super) fn separator_of(file_name: &str, header: &[u8]) -> u8 {
    let usual = if extension(file_name) == "tsv" { b'\t' } else { b',' };
    [b'\t', b',', b';'].into_iter().find(|byte| header.contains(byte)).unwrap_or(usual)
}

/// Where a reader of CSV is within a field.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Quoting {
    FieldStart,
    Unquoted,
    Quoted,
    /// Just after a quote in a quoted field. It either closes the field or is the first of a pair.
    AfterQuote,
}

impl Quoting {
    /// The state after `byte`, and whether the byte breaks RFC 4180. The `csv` crates accept such
    /// bytes without saying so.
    pub fn step(self, byte: u8, separator: u8) -> (Self, bool) {
        match (self, byte) {
            (Self::Quoted, b'"') => (Self::AfterQuote, false),
            (Self::Quoted, _) | (Self::FieldStart | Self::AfterQuote, b'"') => {
                (Self::Quoted, false)
            }
            _ if byte == separator || byte == b'\n' => (Self::FieldStart, false),
            (Self::AfterQuote, b'\r') => (Self::Unquoted, false),
            (Self::AfterQuote, _) | (Self::Unquoted, b'"') => (Self::Unquoted, true),
            _ => (Self::Unquoted, false),
        }
    }

    /// The state after all these bytes.
    pub fn after(self, bytes: &[u8], separator: u8) -> Self {
        bytes.iter().fold(self, |state, &byte| state.step(byte, separator).0)
    }
}

/// Returns the two fields of a line with tabs, if it has quotes and a CSV library could have written
/// them. A field loses only those that it must have, so `"27"""` loses its quotes, and `"Hello"` keeps
/// them. The fields that lose any are kept in `text`.
pub(in crate::read) fn unquote_pair<'a>(
    line: &'a [u8],
    text: &'a mut Vec<u8>,
) -> Option<(&'a [u8], &'a [u8])> {
    memchr::memchr(b'"', line)?;
    text.clear();
    text.reserve_exact(line.len());
    let (mut state, mut middle) = (Quoting::FieldStart, None);
    for &byte in line {
        let (next, false) = state.step(byte, b'\t') else { return None };
        match next {
            Quoting::FieldStart if middle.is_some() || byte != b'\t' => return None,
            Quoting::FieldStart => middle = Some(text.len()),
            _ if byte != b'"' || state == Quoting::AfterQuote => text.push(byte),
            _ => {}
        }
        state = next;
    }
    let (first, second) = text.split_at(middle.filter(|_| state != Quoting::Quoted)?);
    let needs_quotes = |field: &[u8]| memchr::memchr2(b'"', b'\t', field).is_some();
    let is_unquoted = |field: &[u8]| field.is_empty() || needs_quotes(field);
    // A field that needs no quotes has no tab, so the nearest tab is where it ends.
    let label = if is_unquoted(first) { first } else { &line[..memchr::memchr(b'\t', line)?] };
    let rest =
        if is_unquoted(second) { second } else { &line[memchr::memrchr(b'\t', line)? + 1..] };
    Some((label, rest))
}

/// Whether the whole of a field is in quotes, and each quote within it is doubled.
pub(in crate::read) fn is_quoted(field: &[u8]) -> bool {
    let [b'"', inner @ .., b'"'] = field else { return false };
    inner.chunk_by(u8::eq).all(|run| run[0] != b'"' || run.len() % 2 == 0)
}

/// Appends the value of a field that [`is_quoted`].
pub(in crate::read) fn push_unquoted(field: &[u8], text: &mut Vec<u8>) {
    for run in field[1..field.len() - 1].chunk_by(u8::eq) {
        text.extend(if run[0] == b'"' { &run[..run.len() / 2] } else { run });
    }
}

/// How a quoted value ends.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Closing {
    /// No quote closes it.
    Absent,
    /// A quote closes it at the end of a field.
    Proper,
    /// A quote closes it in the middle of a field. That reveals a quote that was opened by mistake,
    /// which takes in all rows until the next quote, and that one is seldom at the end of a field.
    Misplaced,
}

/// How the quoted value that is open at the start of `bytes` ends within them.
pub(super) fn closing_quote(bytes: &[u8], separator: u8) -> Closing {
    let mut state = Quoting::Quoted;
    for &byte in bytes {
        state = match state.step(byte, separator) {
            (_, true) => return Closing::Misplaced,
            (Quoting::FieldStart, _) => return Closing::Proper,
            (next, _) => next,
        };
    }
    if state == Quoting::Quoted { Closing::Absent } else { Closing::Proper }
}

/// Finds a quoted value that a CSV library has written over several lines of a file with tabs. Each line
/// of such a file is a row, so a query would get too many answers.
#[derive(Default)]
pub(in crate::read) struct LineBreakCheck {
    is_open: bool,
}

impl LineBreakCheck {
    /// Takes the next line, and fails if that has no tab and closes a quote of an earlier one.
    pub fn add(&mut self, line: &[u8], may_open: bool) -> Result<()> {
        if self.is_open && !line.contains(&b'\t') {
            match closing_quote(line, b'\t') {
                Closing::Absent => return Ok(()),
                Closing::Misplaced => {}
                Closing::Proper => {
                    return Err(Error::bad_input(
                        "this line closes a quote that an earlier line opens, but in a \
                         tab-separated file a value cannot hold a line break; use CSV or Parquet, \
                         or if each line is a row, put the earlier text in quotes and double those \
                         within it",
                    ));
                }
            }
        }
        self.is_open =
            may_open && line.contains(&b'"') && state_after(line, b'\t') == Some(Quoting::Quoted);
        Ok(())
    }
}

/// The state at the end of a line, unless one of its quotes breaks RFC 4180.
fn state_after(line: &[u8], separator: u8) -> Option<Quoting> {
    line.iter().try_fold(Quoting::FieldStart, |state, &byte| {
        let (next, is_fault) = state.step(byte, separator);
        (!is_fault).then_some(next)
    })
}

/// One record, built from one line, or from several if a quoted field has line breaks in it.
pub(in crate::read) struct Record {
    separator: u8,
    reader: Box<Reader>,
    /// The fields end to end, without their quotes. Only the first `used_bytes` are meaningful.
    text: Vec<u8>,
    used_bytes: usize,
    /// Where each field ends in `text`. Only the first `fields` are meaningful.
    ends: Vec<usize>,
    fields: usize,
    is_open: bool,
    is_plain: bool,
}

impl Record {
    pub fn new(separator: u8) -> Self {
        let reader =
            ReaderBuilder::new().delimiter(separator).terminator(Terminator::Any(b'\n')).build();
        let mut record = Self {
            separator,
            reader: Box::new(reader),
            text: Vec::new(),
            used_bytes: 0,
            ends: vec![0; 16],
            fields: 0,
            is_open: false,
            is_plain: false,
        };
        record.reset_reader();
        record
    }

    /// The parser drops a byte order mark from the first bytes that it gets. Those are a blank line,
    /// so that a row means the same wherever its piece begins.
    fn reset_reader(&mut self) {
        self.reader.reset();
        self.reader.read_record(b"\n", &mut [0], &mut [0]);
    }

    pub fn clear(&mut self) {
        (self.used_bytes, self.fields, self.is_plain) = (0, 0, false);
        if std::mem::take(&mut self.is_open) {
            self.reset_reader();
        }
    }

    /// Whether the last line ended inside quotes, so that the record needs another.
    pub fn is_open(&self) -> bool {
        self.is_open
    }

    /// Whether the line was split without regard to quotes, so that its fields still have theirs.
    pub fn is_plain(&self) -> bool {
        self.is_plain
    }

    pub fn separator(&self) -> u8 {
        self.separator
    }

    pub fn len(&self) -> usize {
        self.fields
    }

    pub fn field(&self, index: usize) -> &[u8] {
        let start = index.checked_sub(1).map_or(0, |before| self.ends[before]);
        &self.text[start..self.ends[index]]
    }

    /// What to tell a user whose row has the wrong number of fields.
    pub fn quoting_advice(&self) -> &'static str {
        match self.separator {
            b'\t' => "in a tab-separated table a value cannot hold a line break",
            _ => "a value that holds the separator must be in double quotes",
        }
    }

    /// Asks for the memory that the ends of the fields may take once `line` has been added.
    #[inline]
    pub fn ask_for_fields(&self, line: &[u8], limit: Option<&Arc<dyn MemoryLimit>>) -> Result<()> {
        if self.fields + line.len() < UNCOUNTED_FIELDS {
            return Ok(());
        }
        let fields = self.fields + memchr::memchr_iter(self.separator, line).count() + 1;
        ask(limit, Holding::Fields, 2 * size_of::<usize>() * fields)
    }

    /// Adds a line that has no line ending.
    pub fn push_line(&mut self, line: &[u8]) -> Result<()> {
        let bytes = self.used_bytes + line.len() + 2;
        if bytes > self.text.len() {
            // A long line is allowed memory for one copy, so the text must not double.
            self.text.reserve_exact(bytes + bytes / 16 - self.text.len());
            self.text.resize(self.text.capacity(), 0);
        }
        if self.is_open {
            if closing_quote(line, self.separator) == Closing::Misplaced {
                return Err(Error::bad_input(
                    "a quote opens in this row, and closes in the middle of a value on a later \
                     line; inside quotes, write a quote as \"\"",
                ));
            }
        } else if memchr::memchr(b'"', line).is_none()
            || (self.separator == b'\t' && !self.is_well_quoted(line))
        {
            // Most programs write tab-separated text without quoting it, so there a quote that
            // does not enclose a whole field is an ordinary character.
            self.split_plainly(line);
            self.is_plain = true;
            return Ok(());
        }
        self.feed(line);
        self.is_open = !self.feed(b"\n");
        Ok(())
    }

    /// Splits a line at every separator, without regard to quotes. That is faster than the CSV
    /// parser.
    fn split_plainly(&mut self, line: &[u8]) {
        let mut start = 0;
        for end in memchr::memchr_iter(self.separator, line).chain([line.len()]) {
            self.text[self.used_bytes..][..end - start].copy_from_slice(&line[start..end]);
            self.used_bytes += end - start;
            self.ends.resize(self.ends.len().max(self.fields + 1), 0);
            self.ends[self.fields] = self.used_bytes;
            (self.fields, start) = (self.fields + 1, end + 1);
        }
    }

    /// Passes bytes to the CSV parser, and returns whether the record has ended.
    fn feed(&mut self, mut input: &[u8]) -> bool {
        // The reader would take an empty input for the end of the file.
        while !input.is_empty() {
            if self.fields == self.ends.len() {
                self.ends.resize(2 * self.fields, 0);
            }
            let (text, ends) = (&mut self.text[self.used_bytes..], &mut self.ends[self.fields..]);
            let (result, read, written, ended) = self.reader.read_record(input, text, ends);
            input = &input[read..];
            self.used_bytes += written;
            self.fields += ended;
            if result == ReadRecordResult::Record {
                return true;
            }
        }
        false
    }

    fn is_well_quoted(&self, line: &[u8]) -> bool {
        state_after(line, self.separator).is_some_and(|state| state != Quoting::Quoted)
    }
}
