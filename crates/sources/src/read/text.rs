//! Reads raw text, whose lines are `label<TAB>text`, or in a query a text alone.

use std::borrow::Cow;

use rotamax_base::{Error, Result};

use super::{
    Decoder, LineProgress, Position, Purpose, ReadError,
    evidence::{Clue, Clues},
    fasttext,
    header_words::fields_with_names,
    lines::{Lines, check_line_ends, without_ending},
    number::any_value,
    table::{Quotes, Record, Records, Rules, Width, repeated_header, without_quotes},
};
use crate::{
    CellSink, FirstLine, Format, NewSink, Piece, RawRow, ReadOptions,
    options::{DEFAULT_LABEL_COLUMN, DEFAULT_TEXT_COLUMN},
    row::cell::Cell,
};

/// A text may hold carriage returns and tabs, so a line must have this many parts that look like
/// rows to be taken for several.
const FEWEST_ROWS_IN_A_LINE: usize = 3;
/// The same, if the user has stated the format.
const FEWEST_ROWS_IN_A_STATED_LINE: usize = 32;

/// A first line whose text has more words than this is a row, however rare its label is.
const MOST_WORDS_IN_A_NAME: usize = 4;
/// Only this much of a first line's text is searched for a column's name.
const MOST_BYTES_IN_A_NAME: usize = 256;

/// The decoder of raw text.
pub(super) struct Text<'a> {
    records: Records<'a>,
    purpose: Purpose,
    starts_its_file: bool,
    keeps_blank_lines: bool,
    /// Whether the user has stated the format, and so that no line is a header or a row of numbers.
    is_stated: bool,
    clues: Clues,
    sink: Box<dyn CellSink>,
}

impl<'a> Text<'a> {
    pub fn new(
        lines: Lines<'a>,
        quotes: Quotes,
        piece: &Piece,
        options: &ReadOptions,
        purpose: Purpose,
        new_sink: NewSink,
    ) -> Self {
        let rules = Rules {
            separator: b'\t',
            width: Width::RawText,
            quotes,
            keeps_blank_lines: true,
            skips_bad_rows: options.bad_row_limit() > 0,
            is_cut: piece.range.is_some(),
        };
        Self {
            records: Records::new(lines, rules),
            purpose,
            starts_its_file: piece.start() == 0,
            keeps_blank_lines: false,
            is_stated: options.format != Format::Auto,
            clues: Clues::default(),
            sink: new_sink(options),
        }
    }

    /// Fills the row from the record that was read last, or returns false if that is no row.
    fn decode(&mut self, row: &mut RawRow) -> Result<bool, ReadError> {
        let record = self.records.record();
        let number = self.starts_its_file.then(|| self.records.first_line());
        if record.is_plain() {
            check_labelled_line_ends(record.text(), self.is_stated)?;
        }
        if !self.keeps_blank_lines && record.is_plain() && record.text().trim_ascii().is_empty() {
            return Ok(false);
        }
        let (label, text) = label_and_text(record);
        let is_unquoted = record.is_plain() && !text.is_empty() && !text.starts_with(b"\"");
        self.clues.add_if(is_unquoted, Clue::UnquotedText);
        if is_name(&label, DEFAULT_LABEL_COLUMN) && is_name(text, DEFAULT_TEXT_COLUMN) {
            return if number == Some(1) {
                Ok(false)
            } else {
                Err(ReadError::BadRow(repeated_header()))
            };
        }
        if record.len() == 1 && self.purpose == Purpose::Training {
            let problem = "expected a label, a tab, and then text";
            return Err(ReadError::BadRow(Error::bad_input(problem)));
        }
        if !self.is_stated {
            // The first two lines are checked, because the first may be a header.
            if self.purpose == Purpose::Training && matches!(number, Some(1 | 2)) {
                check_is_not_numbers(text)?;
            }
            match number {
                Some(1) => row.first_line = Some(first_line(&label, text)),
                _ => {
                    self.clues.add_if(is_one_word(text), Clue::OneWordText);
                    self.clues.add_if(!text.is_empty() && !is_sentence(text), Clue::ShortText);
                }
            }
        }
        Cell::Text(&label).write_label(&mut row.label).map_err(ReadError::BadRow)?;
        self.sink.fill_with_text(text, row)?;
        Ok(true)
    }
}

impl Decoder for Text<'_> {
    fn next_row(&mut self, row: &mut RawRow, longest_line: usize) -> Result<bool, ReadError> {
        while self.records.next(longest_line)? {
            if self.decode(row)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn keep_blank_lines(&mut self) {
        self.keeps_blank_lines = true;
    }

    fn take_clues(&mut self) -> Clues {
        self.clues.add_all(self.records.take_clues());
        std::mem::take(&mut self.clues)
    }

    fn may_have_header(&self) -> bool {
        !self.is_stated
    }

    fn has_untyped_labels(&self) -> bool {
        true
    }

    fn line_progress(&self) -> Option<LineProgress> {
        Some(LineProgress { bytes: self.records.used_bytes()?, is_text: true })
    }

    fn position(&self, piece: &Piece) -> Position {
        piece.position_of(self.records.first_line())
    }
}

/// The label is empty if the record has none.
fn label_and_text(record: &Record) -> (Cow<'_, [u8]>, &[u8]) {
    match (record.len(), record.is_plain()) {
        (1, _) => (Cow::Borrowed(&[]), record.field(0)),
        (_, true) => (without_quotes(record.field(0)), record.field(1)),
        (_, false) => (record.field(0).into(), record.field(1)),
    }
}

fn is_name(field: &[u8], name: &str) -> bool {
    field.eq_ignore_ascii_case(name.as_bytes())
}

fn is_one_word(text: &[u8]) -> bool {
    !text.is_empty() && !text.contains(&b' ')
}

fn is_sentence(text: &[u8]) -> bool {
    memchr::memchr_iter(b' ', text).nth(MOST_WORDS_IN_A_NAME - 1).is_some()
}

fn first_line(label: &[u8], text: &[u8]) -> FirstLine {
    let names_a_column = is_name(label, DEFAULT_LABEL_COLUMN) || is_name(text, DEFAULT_TEXT_COLUMN);
    if names_a_column || text.contains(&b'\t') {
        return FirstLine::OfTable;
    } else if is_sentence(text) {
        return FirstLine::Sentence;
    }
    match fields_with_names(label, &text[..text.len().min(MOST_BYTES_IN_A_NAME)]) {
        2 => FirstLine::OfTable,
        _ if is_one_word(text) => FirstLine::OneWord,
        1 => FirstLine::WithOneName,
        _ => FirstLine::Ordinary,
    }
}

/// Fails if carriage returns divide the line into several labelled texts.
fn check_labelled_line_ends(line: &[u8], is_stated: bool) -> Result<()> {
    let check = |fewest| check_line_ends(line, fewest, |it| it.trim_ascii().contains(&b'\t'));
    check(FEWEST_ROWS_IN_A_STATED_LINE)?;
    if is_stated {
        return Ok(());
    }
    check(FEWEST_ROWS_IN_A_LINE).map_err(|mut error| {
        error.message += ", or pass --format tsv if the carriage returns are part of a text";
        error
    })
}

/// Fails if the text is several numbers between tabs. If it were read as words, `-0.5` would become
/// `0` and `5`, and the model would be nonsense.
fn check_is_not_numbers(text: &[u8]) -> Result<()> {
    let mut fields = text.split(|&byte| byte == b'\t');
    if text.contains(&b'\t') && fields.all(|field| any_value(field).is_some_and(f32::is_finite)) {
        return Err(Error::bad_input(
            "the row looks like a table of numbers, not text; give it a header and name its \
             columns with --number-column, or insist with --format tsv",
        ));
    }
    Ok(())
}

/// Returns the label and the text of a line that comes by itself, as raw text or in fastText's format.
pub fn split_line(line: &str, first_label: bool) -> Result<(Vec<u8>, Vec<u8>)> {
    let (line, mut words) = (without_ending(line.as_bytes()), Vec::new());
    if fasttext::has_label(line) {
        return Ok((fasttext::take_labels(line, first_label, &mut words)?.to_vec(), words));
    }
    let record = Record::of_raw_text(line);
    let (label, text) = label_and_text(&record);
    Ok((label.into_owned(), text.to_vec()))
}
