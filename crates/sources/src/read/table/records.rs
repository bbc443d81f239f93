//! Joins the lines of a table or of raw text into records, and notes what their quotes show.

use std::sync::Arc;

use rotamax_base::{Error, ErrorKind, Result};

use super::{
    quoting::{End, Escape, Fault, Reading, Scan, Width},
    record::Record,
};
use crate::{
    Holding, MemoryLimit,
    read::{
        bad_rows::ReadError,
        evidence::{Clue, Clues},
        lines::{Lines, check_line_ends},
    },
    row::memory_limit::ask,
};

/// With `--max-bad-rows` or with tabs, a record must end within this many bytes after its first line.
pub(super) const WINDOW_BYTES: usize = 256 << 10;
/// A reader's fixed share of memory covers a record with fewer fields than this.
const UNCOUNTED_FIELDS: usize = 32 << 10;

/// What the user has said about the quotes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::read) enum Quotes {
    /// Nothing, so a record that is valid in two ways leaves a [`Clue`].
    Unstated,
    /// A CSV library wrote them all, with this escape.
    Written(Escape),
    /// Between tabs, each line is a row, and a backslash is an ordinary character.
    WithinLines,
}

/// How the records of one piece are read.
pub(in crate::read) struct Rules {
    pub separator: u8,
    pub width: Width,
    pub quotes: Quotes,
    /// Whether a blank line is a record whose only field is empty.
    pub keeps_blank_lines: bool,
    /// Whether bad rows are skipped, which limits how long a record of several lines may be.
    pub skips_bad_rows: bool,
    /// Whether the piece is only a part of its file.
    pub is_cut: bool,
}

/// Gives out the records of one piece.
pub(in crate::read) struct Records<'a> {
    lines: Lines<'a>,
    record: Record,
    rules: Rules,
    first_line: u64,
    further_bytes: usize,
    /// The lines before this one could be inside a quoted value, but are read as rows.
    end_of_doubtful_lines: u64,
    clues: Clues,
    memory_limit: Option<Arc<dyn MemoryLimit>>,
}

impl<'a> Records<'a> {
    pub fn new(lines: Lines<'a>, rules: Rules) -> Self {
        let memory_limit = lines.memory_limit().cloned();
        Self {
            lines,
            record: Record::new(rules.separator),
            rules,
            first_line: 1,
            further_bytes: 0,
            end_of_doubtful_lines: 0,
            clues: Clues::default(),
            memory_limit,
        }
    }

    /// The record that was read last.
    pub fn record(&self) -> &Record {
        &self.record
    }

    /// The number in the stream of that record's first line.
    pub fn first_line(&self) -> u64 {
        self.first_line
    }

    /// See [`Lines::used_bytes`].
    pub fn used_bytes(&self) -> Option<u64> {
        self.lines.used_bytes()
    }

    /// The length of that record's lines after its first.
    pub fn further_bytes(&self) -> usize {
        self.further_bytes
    }

    /// What the records have shown since the last call.
    pub fn take_clues(&mut self) -> Clues {
        std::mem::take(&mut self.clues)
    }

    /// Reads lines until they make a whole record. Returns false at the end of the data.
    pub fn next(&mut self, longest_line: usize) -> Result<bool, ReadError> {
        let Rules { separator, width, quotes, .. } = self.rules;
        self.further_bytes = 0;
        let line = loop {
            self.first_line = self.lines.next_number();
            let mut reading = Reading::new(separator, Escape::Doubled);
            match self.lines.next_or_pass_over(longest_line, &mut |bytes| reading.feed(bytes)) {
                Ok(Some([])) if !self.rules.keeps_blank_lines => {}
                Ok(Some(line)) => break line,
                Ok(None) => return Ok(false),
                Err(error) => return Err(self.pass_over_record(error, reading, longest_line)),
            }
        };
        if memchr::memchr(b'"', line).is_none() {
            self.record.begin(line);
            return self.split_plainly().map(|()| true);
        }
        // Most quoted rows of a table are one flawless line, which needs no scan of its own.
        if width != Width::RawText
            && line.len() < UNCOUNTED_FIELDS
            && memchr::memchr(b'\\', line).is_none()
        {
            let reading = self.record.begin_split(line);
            if reading.is_strict()
                && !reading.is_open()
                && width == Width::Columns(self.record.len())
            {
                let hides_separator =
                    memchr::memchr_iter(separator, line).count() >= self.record.len();
                self.clues.add_all(reading.clues(hides_separator));
                return Ok(true);
            }
        }
        self.record.begin(line);
        let stated = match quotes {
            Quotes::Unstated => None,
            Quotes::Written(escape) => Some(escape),
            Quotes::WithinLines => Some(Escape::Doubled),
        };
        let mut scan = Scan::new(separator, stated, width);
        let end = scan.line(self.record.text());
        match separator {
            b'\t' => self.finish_with_tabs(&mut scan, end, longest_line)?,
            _ => self.finish(&mut scan, end, longest_line)?,
        }
        Ok(true)
    }

    /// Completes a record of CSV whose first line has quotes. A quote that opens a field always counts.
    fn finish(&mut self, scan: &mut Scan, end: End, longest_line: usize) -> Result<(), ReadError> {
        self.check_line_ends(scan.fields())?;
        let escape = match end {
            End::Closed(escape) => escape,
            End::Broken(fault) => return Err(ReadError::BadRow(self.error_for(fault))),
            End::Open => match self.close_record(scan, longest_line) {
                Ok(escape) => escape,
                // A piece may end before the fault shows, and must still report the same reason.
                Err(ReadError::BadRow(_)) if self.rules.skips_bad_rows => {
                    return Err(ReadError::BadRow(not_closed("")));
                }
                Err(ReadError::Fatal(error))
                    if error.kind == ErrorKind::NoCapacity && !self.rules.skips_bad_rows =>
                {
                    return Err(self.blame_quote(error, longest_line));
                }
                Err(error) => return Err(error),
            },
        };
        if scan.lines() > 1 && !matches!(self.rules.quotes, Quotes::Written(_)) {
            let are_rows = scan.is_each_line_a_row();
            self.clues.add(if are_rows { Clue::RowsAsOneValue } else { Clue::ValueOfLines });
        }
        self.split(scan, escape)
    }

    /// Completes a record with tabs whose first line has quotes. They are ordinary characters unless a
    /// CSV library could have written them, and they join lines only if some of those are no rows.
    fn finish_with_tabs(
        &mut self,
        scan: &mut Scan,
        end: End,
        longest_line: usize,
    ) -> Result<(), ReadError> {
        let Rules { quotes, width, .. } = self.rules;
        let (is_unstated, is_doubtful) =
            (quotes == Quotes::Unstated, self.first_line < self.end_of_doubtful_lines);
        match end {
            End::Closed(_) if !scan.has_right_width() => {
                self.clues.add_if(!is_doubtful, Clue::BareQuote)
            }
            End::Closed(_)
                if width == Width::RawText
                    && !matches!(quotes, Quotes::Written(_))
                    && self.record.has_quotes_of_its_text(scan) =>
            {
                self.clues.add_if(is_unstated && scan.fields() == 2, Clue::NeedlessQuotes);
            }
            // Plain text often has strings of source code or JSON, such as `"a \"b\""`.
            End::Closed(Escape::Backslash) if is_unstated && scan.is_each_line_a_row() => {
                let is_in_text = width == Width::RawText && !self.record.text().starts_with(b"\"");
                self.clues.add(if is_in_text {
                    Clue::KeptEscapesInText
                } else {
                    Clue::KeptEscapes
                });
            }
            End::Closed(escape) => return self.split(scan, escape),
            End::Open if quotes != Quotes::WithinLines && !is_doubtful => {
                match self.close_record(scan, longest_line) {
                    Ok(_)
                        if !scan.has_right_width()
                            || (is_unstated && scan.is_each_line_a_row()) =>
                    {
                        self.end_of_doubtful_lines = self.lines.next_number();
                        self.lines.rewind();
                        let is_valid = scan.has_right_width();
                        self.clues.add(if is_valid { Clue::ValueAsRows } else { Clue::BareQuote });
                    }
                    Ok(escape) => {
                        self.clues.add_if(is_unstated, Clue::ValueOfLinesBetweenTabs);
                        return self.split(scan, escape);
                    }
                    Err(ReadError::BadRow(_)) => self.clues.add(Clue::BareQuote),
                    Err(error) => return Err(error),
                }
                self.record.keep_first_line();
            }
            _ => self.clues.add_if(!is_doubtful, Clue::BareQuote),
        }
        self.split_plainly()
    }

    fn split(&mut self, scan: &Scan, escape: Escape) -> Result<(), ReadError> {
        self.further_bytes = self.lines.bytes_since_mark();
        self.lines.unmark();
        self.ask_for_fields(scan.fields())?;
        self.clues.add_all(scan.clues());
        self.record.split(escape);
        if self.rules.width == Width::RawText {
            self.note_read_fields(0..self.record.len());
        }
        Ok(())
    }

    /// Notes which of the last record's fields are read. What the others mean does not matter.
    pub fn note_read_fields(&mut self, fields: impl Iterator<Item = usize>) {
        if self.clues.has(Clue::BackslashesMayEscape) {
            let mut values =
                fields.filter(|&it| it < self.record.len()).map(|it| self.record.field(it));
            let has_pair = values.any(|value| memchr::memmem::find(value, br"\\").is_some());
            self.clues.add_if(has_pair, Clue::DoubledBackslash);
        }
    }

    /// Notes whether the last record has taken in a row with its own label, which is in this field.
    pub fn note_label_field(&mut self, field: usize) {
        if self.clues.has(Clue::RowsAsOneValue) && field < self.record.len() {
            let (label, separator) = (self.record.field(field), self.rules.separator);
            let has_label =
                |line: &&[u8]| line.split(|&it| it == separator).nth(field) == Some(label);
            let lines = self.record.text().split(|&byte| byte == b'\n');
            let is_repeated = !label.is_empty() && lines.filter(has_label).nth(1).is_some();
            self.clues.add_if(is_repeated, Clue::OwnLabelInValue);
        }
    }

    fn split_plainly(&mut self) -> Result<(), ReadError> {
        if self.rules.width == Width::RawText {
            self.record.split_plainly(2);
            return Ok(());
        }
        let text = self.record.text();
        if text.len() >= UNCOUNTED_FIELDS {
            self.ask_for_fields(memchr::memchr_iter(self.rules.separator, text).count() + 1)?;
        }
        self.record.split_plainly(usize::MAX);
        Ok(self.check_line_ends(self.record.len())?)
    }

    fn ask_for_fields(&self, fields: usize) -> Result<()> {
        if fields < UNCOUNTED_FIELDS {
            return Ok(());
        }
        ask(self.memory_limit.as_ref(), Holding::Fields, 2 * size_of::<usize>() * fields)
    }

    /// Fails if a line has too many `fields` because carriage returns divide it into rows.
    fn check_line_ends(&self, fields: usize) -> Result<()> {
        match self.rules.width {
            Width::Columns(columns) if fields > columns => {
                let separators =
                    |part: &[u8]| memchr::memchr_iter(self.rules.separator, part).count();
                check_line_ends(self.record.text(), 2, |part| separators(part) + 1 >= columns)
            }
            _ => Ok(()),
        }
    }

    /// Reads the further lines of a record, and leaves a mark before them. If that fails, they will be
    /// read again, so that a quote which was opened by mistake spoils only its own line.
    fn close_record(&mut self, scan: &mut Scan, longest_line: usize) -> Result<Escape, ReadError> {
        self.lines.mark();
        self.read_further_lines(scan, longest_line).inspect_err(|_| self.lines.rewind())
    }

    fn read_further_lines(&mut self, scan: &mut Scan, longest: usize) -> Result<Escape, ReadError> {
        loop {
            let Some(line) = self.lines.next(longest)? else {
                let miscut = "; if its value has over 256 KiB, the file could not be cut here, so \
                              compress it or use Parquet";
                let advice = if self.rules.is_cut { miscut } else { "" };
                return Err(ReadError::BadRow(not_closed(advice)));
            };
            let end = scan.line(line);
            self.record.push_line(line);
            match (end, self.lines.bytes_since_mark()) {
                (End::Broken(fault), _) => return Err(ReadError::BadRow(self.error_for(fault))),
                (_, bytes) if self.has_window() && bytes > WINDOW_BYTES => {
                    return Err(ReadError::BadRow(not_closed("")));
                }
                (_, bytes) if !self.has_window() && bytes > longest => {
                    return Err(not_closed("").into());
                }
                (End::Closed(escape), _) => return Ok(escape),
                (End::Open, _) => {}
            }
        }
    }

    /// Whether [`WINDOW_BYTES`] limits a record of several lines.
    fn has_window(&self) -> bool {
        self.rules.skips_bad_rows || self.rules.separator == b'\t'
    }

    /// A quote that is never closed takes in rows until the memory runs out. This reads on from the
    /// record's second line without keeping anything, and returns `shortage` only if it is closed.
    fn blame_quote(&mut self, shortage: Error, longest_line: usize) -> ReadError {
        let (mut bytes, mut reading) = (0, Reading::within_quotes(self.rules.separator));
        while bytes <= longest_line && !reading.has_misplaced_quote() {
            if !reading.is_open() {
                return shortage.into();
            }
            match self.lines.next_or_pass_over(longest_line, &mut |bytes| reading.feed(bytes)) {
                Ok(Some(line)) => {
                    reading.feed(line);
                    bytes += line.len() + 1;
                }
                Ok(None) => break,
                Err(error) => return self.pass_over_record(error, reading, longest_line),
            }
        }
        ReadError::BadRow(not_closed(""))
    }

    /// Returns `error`. If that is a lack of memory, it first reads on to the end of the record, so that
    /// a refusal can go by its whole length. `reading` has come to the end of the last line.
    #[cold]
    fn pass_over_record(
        &mut self,
        error: ReadError,
        mut reading: Reading,
        longest_line: usize,
    ) -> ReadError {
        let is_shortage =
            |it: &ReadError| matches!(it, ReadError::Fatal(it) if it.kind == ErrorKind::NoCapacity);
        if !is_shortage(&error) || self.has_window() {
            return error;
        }
        let end = self.lines.used_bytes().map(|bytes| bytes + longest_line as u64);
        while reading.is_open() && self.lines.used_bytes() <= end {
            match self.lines.next_or_pass_over(longest_line, &mut |bytes| reading.feed(bytes)) {
                Ok(Some(line)) => reading.feed(line),
                Err(error) if is_shortage(&error) => {}
                _ => break,
            }
        }
        error
    }

    /// Fails unless the last record has as many fields as the header.
    pub fn check_field_count(&self) -> Result<()> {
        match self.rules.width == Width::Columns(self.record.len()) {
            true => Ok(()),
            false => Err(self.error_for(Fault::Fields(self.record.len()))),
        }
    }

    fn error_for(&self, fault: Fault) -> Error {
        Error::bad_input(match (fault, self.rules.width) {
            (Fault::Fields(found), Width::Columns(expected)) => format!(
                "the header has {expected} fields but this row has {found}; a value that holds the \
                 separator must be in double quotes"
            ),
            (Fault::Backslash, _) => "a backslash stands before a quote, but the row is valid \
                                      neither as Spark writes it nor by RFC 4180"
                .to_owned(),
            _ => "a quote opens in this row, and closes in the middle of a value on a later line; \
                  inside quotes, write a quote as \"\""
                .to_owned(),
        })
    }
}

fn not_closed(more: &str) -> Error {
    Error::bad_input(format!("a quote opens in this row and is not closed{more}"))
}
