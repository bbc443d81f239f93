//! Reads raw text, whose lines are `label<TAB>text` or fastText's `__label__name text`.

use rotamax_base::{Error, Result};

use super::{
    Decoder, LineProgress, Position, Purpose, ReadError,
    lines::{Lines, check_line_ends, without_ending},
    number::any_value,
    table::{LineBreakCheck, is_quoted, push_unquoted, unquote_pair},
};
use crate::{CellSink, FeatureColumns, NewSink};
use crate::{
    Format, Piece, RawRow, ReadOptions,
    row::{LineShape, cell::Cell},
    support::message::excerpt,
};

pub const LABEL_PREFIX: &[u8] = b"__label__";
/// A field with more words than this is taken for text.
pub(super) const MOST_WORDS_IN_COLUMN_NAME: usize = 4;
/// A longer field or line is taken for text too.
const LONGEST_COLUMN_NAME_BYTES: usize = 40;
const LONGEST_HEADER_BYTES: usize = 1024;
/// A text may hold carriage returns and tabs, so a line must have this many parts that look like
/// rows to be taken for several.
const FEWEST_ROWS_IN_A_LINE: usize = 3;
/// The same, if the user has stated the format.
const FEWEST_ROWS_IN_A_STATED_LINE: usize = 32;
/// A first line that has two of these as fields is taken for a header.
const USUAL_COLUMN_NAMES: [&str; 14] = [
    "brand",
    "category",
    "class",
    "content",
    "description",
    "id",
    "label",
    "name",
    "price",
    "sentence",
    "sku",
    "target",
    "text",
    "title",
];

/// The decoder of raw text, in either of its formats.
pub(super) struct Text<'a> {
    lines: Lines<'a>,
    format: Format,
    purpose: Purpose,
    first_label: bool,
    keeps_blank_lines: bool,
    /// Whether to refuse lines that look like a table of numbers. That is done only when training
    /// on a file whose format was guessed from its tabs.
    may_be_table: bool,
    is_guessed: bool,
    /// See [`ReadOptions::expects_header`].
    expects_header: bool,
    line_breaks: LineBreakCheck,
    /// A warning for [`Decoder::take_warning`] to return.
    warning: Option<String>,
    columns: FeatureColumns,
    sink: Box<dyn CellSink>,
    /// Working memory for a fastText line without its labels, or for a line without its quotes.
    rewritten: Vec<u8>,
}

impl<'a> Text<'a> {
    pub fn new(
        lines: Lines<'a>,
        format: Format,
        options: &ReadOptions,
        purpose: Purpose,
        new_sink: NewSink,
    ) -> Self {
        let may_be_table = options.format == Format::Auto && purpose == Purpose::Training;
        Self {
            lines,
            format,
            purpose,
            first_label: options.first_label,
            keeps_blank_lines: false,
            may_be_table,
            is_guessed: options.format == Format::Auto,
            expects_header: options.expects_header(),
            line_breaks: LineBreakCheck::default(),
            warning: None,
            columns: FeatureColumns::of(options),
            sink: new_sink(options),
            rewritten: Vec::new(),
        }
    }
}

impl Decoder for Text<'_> {
    fn next_row(&mut self, row: &mut RawRow, longest_line: usize) -> Result<bool, ReadError> {
        loop {
            let number = self.lines.next_number_in_file();
            let Some(line) = self.lines.next(longest_line)? else { return Ok(false) };
            if self.format == Format::Fasttext {
                check_line_ends(line, 2, |part| {
                    memchr::memmem::find(part, LABEL_PREFIX).is_some()
                })?;
            } else {
                check_labelled_line_ends(line, self.is_guessed)?;
            }
            if is_usual_header(line) {
                if number == Some(1) {
                    continue;
                }
                return Err(ReadError::BadRow(repeated_header()));
            }
            row.is_first_line = number == Some(1) && self.format == Format::Tsv;
            if row.is_first_line || (self.may_be_table && self.format == Format::Tsv) {
                row.shape = shape_of(line);
            }
            if row.is_first_line {
                check_is_no_header(line, self.is_guessed)?;
                let is_guessed_query = self.is_guessed && self.purpose != Purpose::Training;
                if is_guessed_query && (self.expects_header || may_be_column_names(line)) {
                    self.warning = Some(no_header_warning(line, &self.columns));
                }
            }
            if self.is_guessed && self.format == Format::Tsv && self.purpose.is_new_query() {
                self.line_breaks.add(line, line.contains(&b'\t'))?;
            }
            if !self.keeps_blank_lines && line.trim_ascii().is_empty() {
                continue;
            }
            let (name, text) = if self.format == Format::Fasttext {
                let name = take_labels(line, self.first_label, &mut self.rewritten);
                (name.map_err(ReadError::BadRow)?, &self.rewritten[..])
            } else if let Some(fields) = unquoted(line, &mut self.rewritten) {
                fields
            } else if let Some(tab) = memchr::memchr(b'\t', line) {
                (&line[..tab], &line[tab + 1..])
            } else if self.purpose == Purpose::Training {
                return Err(ReadError::BadRow(Error::bad_input(
                    "expected a label, a tab, and then text",
                )));
            } else {
                (&[][..], line)
            };
            // The first two lines are checked, because the first may be a header.
            if self.may_be_table && matches!(number, Some(1 | 2)) && is_numeric_table(text) {
                return Err(Error::bad_input(
                    "the row looks like a table of numbers, not text; give it a header and name \
                     its columns with --number-column, or insist with --format tsv",
                )
                .into());
            }
            Cell::Text(name).write_label(&mut row.label).map_err(ReadError::BadRow)?;
            self.columns.check_is_one_text()?;
            self.sink.fill_with_text(text, row)?;
            return Ok(true);
        }
    }

    fn keep_blank_lines(&mut self) {
        self.keeps_blank_lines = true;
    }

    fn line_progress(&self) -> Option<LineProgress> {
        Some(LineProgress { bytes: self.lines.used_bytes()?, is_text: true })
    }

    fn position(&self, piece: &Piece) -> Position {
        piece.position_of(self.lines.number())
    }

    fn take_warning(&mut self) -> Option<String> {
        self.warning.take()
    }
}

/// Says that a query was read as plain lines, although it may be a table.
fn no_header_warning(first_line: &[u8], columns: &FeatureColumns) -> String {
    format!(
        "there is no header that names the column `{}`, so every line is taken as a text, even \
         the first, {}; pass --format tsv if that is right, or --format csv if this is a table",
        columns.name_list(),
        excerpt(first_line)
    )
}

/// Whether a line that is read as a text could also be a header.
fn may_be_column_names(line: &[u8]) -> bool {
    let fields = Vec::from_iter(line.split(|byte| b",;|\t".contains(byte)).map(<[u8]>::trim_ascii));
    let is_name = |field: &&[u8]| {
        field.split(|&byte| byte == b' ').count() <= MOST_WORDS_IN_COLUMN_NAME
            && !field.first().is_some_and(u8::is_ascii_digit)
    };
    // A label, a tab and a short text make an ordinary row, so that needs more evidence.
    let mut words = line.split(|byte| !byte.is_ascii_alphanumeric());
    match &fields[..] {
        [only] => is_usual_column_name(only),
        _ => {
            fields.iter().all(is_name)
                && (!line.contains(&b'\t') || words.any(is_usual_column_name))
        }
    }
}

/// Whether the line is the only header that raw text may have.
pub(super) fn is_usual_header(line: &[u8]) -> bool {
    line.eq_ignore_ascii_case(b"label\ttext")
}

/// Fails if carriage returns divide the line into several labelled texts.
fn check_labelled_line_ends(line: &[u8], is_guessed: bool) -> Result<()> {
    let check = |fewest| check_line_ends(line, fewest, |it| it.trim_ascii().contains(&b'\t'));
    check(FEWEST_ROWS_IN_A_STATED_LINE)?;
    if !is_guessed {
        return Ok(());
    }
    check(FEWEST_ROWS_IN_A_LINE).map_err(|mut error| {
        error.message += ", or pass --format tsv if the carriage returns are part of a text";
        error
    })
}

/// How much the line looks like a header. A name may be in quotes, or follow a `#`.
fn shape_of(line: &[u8]) -> LineShape {
    let shape_of_field = |field: &[u8]| {
        let field = field.trim_ascii();
        let start = field.iter().position(|byte| !b"#\"_ ".contains(byte));
        let name = &field[start.unwrap_or(field.len())..];
        let starts_well = name.first().is_some_and(|it| it.is_ascii_alphabetic() || !it.is_ascii());
        match name.len() <= LONGEST_COLUMN_NAME_BYTES && starts_well {
            false => LineShape::Other,
            true => match name.iter().filter(|&&byte| byte == b' ').count() {
                0 => LineShape::Names,
                1..MOST_WORDS_IN_COLUMN_NAME => LineShape::Phrases,
                _ => LineShape::Other,
            },
        }
    };
    let fields = || line.split(|&byte| byte == b'\t');
    if line.len() > LONGEST_HEADER_BYTES {
        return LineShape::Other;
    }
    match fields().map(shape_of_field).min().unwrap_or_default() {
        // Whoever spells out one column's name does not call another by a letter.
        LineShape::Phrases if fields().any(|field| field.len() == 1) => LineShape::Other,
        shape => shape,
    }
}

/// Fails if the line is plainly a header and the format was only guessed.
fn check_is_no_header(line: &[u8], is_guessed: bool) -> Result<()> {
    let fields = || line.split(|&byte| byte == b'\t').map(<[u8]>::trim_ascii);
    let is_name = |field: &[u8]| {
        field.first().is_some_and(u8::is_ascii_alphabetic)
            && field.iter().all(|&byte| byte.is_ascii_alphanumeric() || byte == b'_')
    };
    let (are_names, usual) =
        (fields().all(is_name), fields().filter(|field| is_usual_column_name(field)).count());
    if is_guessed && (usual >= 2 || (usual == 1 && are_names && fields().count() > 2)) {
        return Err(Error::bad_input(format!(
            "{} looks like a header; name its columns with --label-column and --text-column, or \
             insist that it is a row with --format tsv",
            excerpt(line)
        )));
    }
    Ok(())
}

pub(super) fn is_usual_column_name(name: &[u8]) -> bool {
    USUAL_COLUMN_NAMES.iter().any(|it| name.eq_ignore_ascii_case(it.as_bytes()))
}

pub(super) fn repeated_header() -> Error {
    Error::bad_input("the header is repeated here; give each file by itself, without joining them")
}

/// Whether the text is several numbers between tabs. If it were read as words, `-0.5` would become
/// `0` and `5`, and the model would be nonsense.
fn is_numeric_table(text: &[u8]) -> bool {
    let mut fields = text.split(|&byte| byte == b'\t');
    text.contains(&b'\t') && fields.all(|field| any_value(field).is_some_and(f32::is_finite))
}

/// Returns the label and the text of a line that comes by itself, in either format. The text may be
/// kept in `words`.
pub fn split_line<'a>(
    line: &'a str,
    first_label: bool,
    words: &'a mut Vec<u8>,
) -> Result<(&'a [u8], &'a [u8])> {
    if line.split_ascii_whitespace().any(|word| word.as_bytes().starts_with(LABEL_PREFIX)) {
        return Ok((take_labels(line.as_bytes(), first_label, words)?, words));
    }
    let (label, text) = line.split_once('\t').unwrap_or(("", line));
    Ok(unquoted(without_ending(line.as_bytes()), words)
        .unwrap_or((label.as_bytes(), text.as_bytes())))
}

/// Returns the label and the text of a line that a CSV library has quoted. Only the line decides, so
/// that it means the same in any file.
fn unquoted<'a>(line: &'a [u8], fields: &'a mut Vec<u8>) -> Option<(&'a [u8], &'a [u8])> {
    let tab = memchr::memchr(b'\t', line)?;
    let (first, rest) = (&line[..tab], &line[tab + 1..]);
    // A label in quotes loses them whatever its text is, and shows that the text's are not its own.
    if is_quoted(first) {
        fields.clear();
        fields.reserve_exact(line.len());
        push_unquoted(first, fields);
        if !is_quoted(rest) {
            return Some((fields, rest));
        }
        let middle = fields.len();
        push_unquoted(rest, fields);
        return Some(fields.split_at(middle));
    }
    unquote_pair(line, fields)
}

/// Returns the line's label, which may be anywhere in it, and leaves the other words in `text`.
fn take_labels<'a>(line: &'a [u8], first_label: bool, text: &mut Vec<u8>) -> Result<&'a [u8]> {
    let mut found = None;
    text.clear();
    text.reserve_exact(line.len() + 1);
    for word in line.split(u8::is_ascii_whitespace) {
        match word.strip_prefix(LABEL_PREFIX) {
            Some(_) if found.is_some() && !first_label => return Err(several_labels()),
            Some(name) => found = found.or(Some(name)),
            None => text.extend(word.iter().chain(b" ")),
        }
    }
    Ok(found.unwrap_or_default())
}

pub(super) fn several_labels() -> Error {
    Error::bad_input("the row has several labels; keep one, or use --first-label")
}
