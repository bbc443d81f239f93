//! Reads a table's header, which shows its separator, and finds the wanted columns in it.
//!
//! A line break in a name counts as a space, so that the header can be put on one line.

use rotamax_base::{Error, Result};

use super::{quoting::is_quoted, record::Record};
use crate::{
    Holding, ReadOptions,
    options::{DEFAULT_LABEL_COLUMN, DEFAULT_TEXT_COLUMN},
    read::column_names::find_column,
    read::{
        ReadError,
        lines::{Lines, without_ending},
    },
    row::memory_limit::ask,
    support::file_name::extension,
};

pub(in crate::read) const LONGEST_HEADER_BYTES: usize = 1 << 20;
const SEPARATORS: [u8; 4] = [b'\t', b',', b';', b'|'];
/// The memory that each name in a header may take, besides its text.
const NAME_BYTES: usize = 72;

/// The names of a table's columns.
pub(in crate::read) struct Header {
    names: Record,
    /// The names that are looked for, as a header on one line has them.
    wanted: Vec<String>,
}

impl Header {
    /// Takes the header's lines.
    pub fn read(file_name: &str, lines: &mut Lines, options: &ReadOptions) -> Result<Self> {
        let memory_limit = lines.memory_limit().cloned();
        let mut next = || {
            let line = lines.next(LONGEST_HEADER_BYTES).map_err(ReadError::into_error)?;
            Ok(line.map(<[u8]>::to_vec))
        };
        let mut line = next()?.unwrap_or_default();
        // Otherwise a quote that was opened by mistake could take rows into the header.
        if options.wanted_columns().any(|name| name.contains('\n')) {
            join_lines(file_name, &mut line, next)?;
        }
        let names = line.iter().filter(|byte| SEPARATORS.contains(byte)).count();
        ask(memory_limit.as_ref(), Holding::Fields, NAME_BYTES * names)?;
        Self::of_line(file_name, &line, options)
    }

    /// Splits a header at the separator that gives the most of the wanted columns.
    pub fn of_line(file_name: &str, line: &[u8], options: &ReadOptions) -> Result<Self> {
        let wanted = wanted_names(options)?;
        let usual = if extension(file_name) == "tsv" { b'\t' } else { b',' };
        let others = separators_in(line).filter(|&separator| separator != usual);
        let readings = others.chain([usual]).filter_map(|it| Record::of_header(it, line));
        let headers = readings.map(|names| Self { names, wanted: wanted.clone() });
        headers.max_by_key(|it| (it.wanted_found(), it.names.len())).ok_or_else(open_header)
    }

    pub fn separator(&self) -> u8 {
        self.names.separator()
    }

    /// The names, without the spaces around them.
    pub fn names(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        self.names.fields().map(<[u8]>::trim_ascii)
    }

    /// Whether any name is in quotes.
    pub fn has_quotes(&self) -> bool {
        !self.names.is_plain()
    }

    /// The number of the field that holds the column of this name, if one does.
    pub fn find(&self, name: &str) -> Result<Option<usize>> {
        find_column(self.names.fields(), &on_one_line(name), &self.wanted)
    }

    /// Whether one or more columns have this name.
    pub fn has(&self, name: &str) -> bool {
        !matches!(self.find(name), Ok(None))
    }

    /// How many of the wanted columns it has.
    pub fn wanted_found(&self) -> usize {
        self.wanted.iter().filter(|name| self.has(name)).count()
    }

    /// Whether it is `label<TAB>text`, which raw text may start with.
    pub fn is_of_raw_text(&self) -> bool {
        let is_at = |name, field| self.find(name) == Ok(Some(field));
        let is_pair = self.separator() == b'\t' && self.names.len() == 2 && !self.has_quotes();
        is_pair && is_at(DEFAULT_LABEL_COLUMN, 0) && is_at(DEFAULT_TEXT_COLUMN, 1)
    }

    /// Whether it shows by itself that its file is a table, as it has both of the default columns.
    pub fn makes_a_table(&self) -> bool {
        self.has(DEFAULT_LABEL_COLUMN) && self.has(DEFAULT_TEXT_COLUMN) && !self.is_of_raw_text()
    }

    /// Whether this line, which stands above the header, has too few cells to be one of its rows.
    pub fn is_wider_than(&self, line: &[u8]) -> bool {
        let cells = Record::of_header(self.separator(), line);
        cells.is_some_and(|cells| cells.filled_fields() < self.names.filled_fields())
    }
}

fn wanted_names(options: &ReadOptions) -> Result<Vec<String>> {
    let mut names = Vec::from_iter(options.wanted_columns().map(|name| (on_one_line(name), name)));
    names.sort_unstable();
    names.dedup();
    if let Some([(_, name), (_, other)]) = names.windows(2).find(|pair| pair[0].0 == pair[1].0) {
        return Err(Error::bad_input(format!(
            "a header cannot tell the columns {name:?} and {other:?} apart; rename one of them"
        )));
    }
    Ok(names.into_iter().map(|(spelt, _)| spelt).collect())
}

/// A name as a header on one line has it. Python's `Table.write_csv` follows the same rule.
fn on_one_line(name: &str) -> String {
    name.replace("\r\n", " ").replace(['\r', '\n', '\0'], " ")
}

/// The bytes of a line that may separate its fields.
pub(in crate::read) fn separators_in(line: &[u8]) -> impl Iterator<Item = u8> {
    SEPARATORS.into_iter().filter(|separator| line.contains(separator))
}

/// Whether a first line could be a spreadsheet's title: it has one cell at most, or has empty ones.
pub(in crate::read) fn may_be_title(line: &[u8]) -> bool {
    let padding = line.iter().rev().take_while(|byte| SEPARATORS.contains(byte)).count();
    let cells = &line[..line.len() - padding];
    let has_gap = line.windows(2).any(|pair| pair[0] == pair[1] && SEPARATORS.contains(&pair[0]));
    has_gap
        || is_quoted(cells)
        || separators_in(cells).next().is_none()
        || line.starts_with(b"sep=")
}

fn open_header() -> Error {
    Error::bad_input("a quote opens in the header and is not closed on its line")
}

/// While `line` ends inside quotes, adds a space and the `next` line. It adds none unless the file is
/// called a table, because the first line alone decides whether any other file is one.
pub(super) fn join_lines(
    file_name: &str,
    line: &mut Vec<u8>,
    mut next: impl FnMut() -> Result<Option<Vec<u8>>>,
) -> Result<()> {
    let separator = separators_in(line).next().unwrap_or(b',');
    if extension(file_name) != "csv" || Record::of_header(separator, line).is_some() {
        return Ok(());
    }
    let mut quotes = memchr::memchr_iter(b'"', line).count();
    while quotes % 2 == 1 {
        let more = next()?.ok_or_else(open_header)?;
        quotes += memchr::memchr_iter(b'"', &more).count();
        line.push(b' ');
        line.extend(without_ending(&more));
        if line.len() >= LONGEST_HEADER_BYTES {
            return Err(open_header());
        }
    }
    Ok(())
}
