//! Joins the lines of a table into records, and decides what a quote that is left open means.

use std::sync::Arc;

use rotamax_base::{Error, ErrorKind, Result};

use super::{
    record::{Closing, LineBreakCheck, Quoting, Record, WINDOW_BYTES, closing_quote},
    stray_quote::RowLikeLines,
};
use crate::{
    Format, MemoryLimit, ReadOptions,
    read::{
        bad_rows::ReadError,
        lines::{Lines, check_line_ends},
    },
    row::HiddenRows,
};

/// Gives out the records that follow a table's header. The cutter repeats its rules for a record of
/// several lines, so change the two together.
pub(super) struct Records<'a> {
    lines: Lines<'a>,
    record: Record,
    rules: Rules,
    first_line: u64,
    further_bytes: usize,
    /// What the last record's further lines look like, if it has any.
    row_like: Option<RowLikeLines>,
    line_breaks: LineBreakCheck,
    memory_limit: Option<Arc<dyn MemoryLimit>>,
}

/// How the records of one piece are read.
pub(super) struct Rules {
    /// The number of the header's fields.
    pub columns: usize,
    /// Whether a blank line is a record whose only field is empty.
    pub keeps_blank_lines: bool,
    /// Whether bad rows are skipped, which limits how long a record of several lines may be.
    pub skips_bad_rows: bool,
    /// Whether the piece is only a part of its file.
    pub is_cut: bool,
    pub row_like_values: RowLikeValues,
}

/// What becomes of a quoted value whose lines look like rows.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum RowLikeValues {
    /// It is refused if the evidence is strong and it has more further lines than the model's
    /// [`ReadOptions::trusted_lines`]. Otherwise it gives a warning.
    Judged { trusted_lines: u64 },
    /// The user has said that no quote was opened by mistake.
    Trusted,
}

impl RowLikeValues {
    pub fn with(options: &ReadOptions) -> Self {
        match options.format {
            Format::MultilineCsv => Self::Trusted,
            Format::Auto => Self::Judged { trusted_lines: options.trusted_lines },
            _ => Self::Judged { trusted_lines: 0 },
        }
    }
}

impl<'a> Records<'a> {
    /// `record` is the one that has read the header.
    pub fn new(lines: Lines<'a>, record: Record, rules: Rules) -> Self {
        let memory_limit = lines.memory_limit().cloned();
        Self {
            lines,
            record,
            rules,
            first_line: 1,
            further_bytes: 0,
            row_like: None,
            line_breaks: LineBreakCheck::default(),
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

    /// Whether that record has a quoted value whose lines could be rows of their own.
    pub fn may_hide_rows(&self) -> bool {
        self.rules.row_like_values != RowLikeValues::Trusted
            && self.row_like.as_ref().is_some_and(RowLikeLines::may_be_rows)
    }

    /// See [`RowLikeLines::judge`].
    pub fn hidden_rows(&self, label: Option<usize>) -> Result<Option<HiddenRows>> {
        let Some(value) = &self.row_like else { return Ok(None) };
        match (self.rules.row_like_values, value.judge(&self.record, label)) {
            (_, Ok(None)) => Ok(None),
            (RowLikeValues::Trusted, _) => Ok(Some(HiddenRows::vouched_for(value.lines()))),
            (RowLikeValues::Judged { trusted_lines }, verdict) => {
                if value.lines() as u64 > trusted_lines { verdict } else { Ok(None) }
            }
        }
    }

    /// Reads lines until they make a whole record. Returns false at the end of the data.
    pub fn next(&mut self, longest_line: usize) -> Result<bool, ReadError> {
        self.record.clear();
        (self.further_bytes, self.row_like) = (0, None);
        let (separator, columns) = (self.record.separator(), self.rules.columns);
        let quotes = loop {
            self.first_line = self.lines.next_number();
            let mut quoting = Quoting::FieldStart;
            let follow = &mut |bytes: &[u8]| quoting = quoting.after(bytes, separator);
            let line = match self.lines.next_or_pass_over(longest_line, follow) {
                Ok(Some(line)) => line,
                Ok(None) => return Ok(false),
                Err(error) => return Err(self.pass_over_record(error, quoting, longest_line)),
            };
            if line.is_empty() && !self.rules.keeps_blank_lines {
                continue;
            }
            if let Err(shortage) = self.record.ask_for_fields(line, self.memory_limit.as_ref()) {
                let quoting = quoting.after(line, separator);
                return Err(self.pass_over_record(shortage.into(), quoting, longest_line));
            }
            // With several columns, the count of fields refuses a part of a row.
            if separator == b'\t' && self.rules.keeps_blank_lines {
                self.line_breaks.add(line, true)?;
            }
            self.record.push_line(line)?;
            if self.record.len() > columns {
                let fields = |part: &[u8]| memchr::memchr_iter(separator, part).count() + 1;
                check_line_ends(line, 2, |part| fields(part) >= columns)?;
            }
            break if self.record.is_open() { memchr::memchr_iter(b'"', line).count() } else { 0 };
        };
        if self.record.is_open() {
            // If the quote was opened by mistake, then only its own line is bad.
            self.lines.mark();
            let closed =
                self.close_record(longest_line, quotes).inspect_err(|_| self.lines.rewind());
            closed.map_err(|error| match error {
                // A piece may end before the fault shows, and must still report the same reason.
                ReadError::BadRow(_) if self.rules.skips_bad_rows => {
                    ReadError::BadRow(not_closed(""))
                }
                ReadError::Fatal(error)
                    if error.kind == ErrorKind::NoCapacity && !self.rules.skips_bad_rows =>
                {
                    self.blame_quote(error, longest_line)
                }
                other => other,
            })?;
            self.further_bytes = self.lines.bytes_since_mark();
            self.lines.unmark();
        }
        Ok(true)
    }

    /// Reads the further lines of a record whose first line has `quotes`, and ends inside them.
    fn close_record(&mut self, longest_line: usize, quotes: usize) -> Result<(), ReadError> {
        let Rules { columns, skips_bad_rows, is_cut, .. } = self.rules;
        let mut row_like = RowLikeLines::new(self.record.separator(), columns, quotes);
        while self.record.is_open() {
            let Some(line) = self.lines.next(longest_line)? else {
                let miscut = "; if its value has over 256 KiB, the file could not be cut here, so \
                              compress it or use Parquet";
                return Err(ReadError::BadRow(not_closed(if is_cut { miscut } else { "" })));
            };
            self.record.ask_for_fields(line, self.memory_limit.as_ref())?;
            self.record.push_line(line).map_err(ReadError::BadRow)?;
            row_like.add(line);
            let further_bytes = self.lines.bytes_since_mark();
            if skips_bad_rows && further_bytes > WINDOW_BYTES {
                return Err(ReadError::BadRow(not_closed("")));
            }
            if !skips_bad_rows && further_bytes > longest_line {
                return Err(not_closed("").into());
            }
        }
        self.check_field_count().map_err(ReadError::BadRow)?;
        self.row_like = Some(row_like);
        Ok(())
    }

    /// A quote that is never closed takes in rows until the memory runs out. This reads on from the
    /// record's second line without keeping anything, and returns `shortage` only if it is closed.
    fn blame_quote(&mut self, shortage: Error, longest_line: usize) -> ReadError {
        let (mut bytes, separator) = (0, self.record.separator());
        while bytes <= longest_line {
            let mut quoting = Quoting::Quoted;
            let follow = &mut |bytes: &[u8]| quoting = quoting.after(bytes, separator);
            let line = match self.lines.next_or_pass_over(longest_line, follow) {
                Ok(Some(line)) => line,
                Ok(None) => break,
                Err(error) => return self.pass_over_record(error, quoting, longest_line),
            };
            match closing_quote(line, separator) {
                Closing::Absent => bytes += line.len() + 1,
                Closing::Proper => {
                    let quoting = quoting.after(line, separator);
                    return self.pass_over_record(shortage.into(), quoting, longest_line);
                }
                Closing::Misplaced => break,
            }
        }
        ReadError::BadRow(not_closed(""))
    }

    /// Returns `error`. If that is a lack of memory, it first reads on to the end of the record, so that
    /// a refusal can go by its whole length. `quoting` is the state at the end of the last line.
    #[cold]
    fn pass_over_record(
        &mut self,
        error: ReadError,
        mut quoting: Quoting,
        longest_line: usize,
    ) -> ReadError {
        let is_shortage =
            |it: &ReadError| matches!(it, ReadError::Fatal(it) if it.kind == ErrorKind::NoCapacity);
        // If bad rows are skipped, no record of several lines is that long.
        if !is_shortage(&error) || self.rules.skips_bad_rows {
            return error;
        }
        let (separator, start) = (self.record.separator(), self.lines.used_bytes());
        let end = start.map(|bytes| bytes + longest_line as u64);
        while quoting == Quoting::Quoted && self.lines.used_bytes() <= end {
            let follow = &mut |bytes: &[u8]| quoting = quoting.after(bytes, separator);
            match self.lines.next_or_pass_over(longest_line, follow) {
                Ok(Some(line)) => quoting = quoting.after(line, separator),
                Err(error) if is_shortage(&error) => {}
                _ => break,
            }
        }
        error
    }

    /// Fails unless the last record has as many fields as the header.
    pub fn check_field_count(&self) -> Result<()> {
        let (expected, found) = (self.rules.columns, self.record.len());
        if found == expected {
            return Ok(());
        }
        let advice = self.record.quoting_advice();
        Err(Error::bad_input(format!(
            "the header has {expected} fields but this row has {found}; {advice}"
        )))
    }
}

fn not_closed(more: &str) -> Error {
    Error::bad_input(format!("a quote opens in this row and is not closed{more}"))
}
