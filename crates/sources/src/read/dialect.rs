//! Decides how a file of lines is read. Nothing else does, so a decoder only yields cells.
//!
//! The decision follows from the options, from what [`sniff`](super::sniff) has seen, and from the
//! file's first line, which each piece of a table has a copy of. So all the pieces of a file agree. What
//! only later rows can show is left to [`Evidence`](super::evidence::Evidence).

use std::fmt;

use rotamax_base::{Error, Result};

use super::{
    IsLabel, Purpose, fasttext,
    lines::{Lines, first_line_ends_in_return, mixed_line_ends, without_ending},
    no_such_column,
    partition::{ColumnIn, Partition},
    roles::Roles,
    sniff::{Detected, HEAD_BYTES},
    table::{DecimalMark, Escape, Header, LONGEST_HEADER_BYTES, Layout, Quotes, separators_in},
};
use crate::{
    FeatureColumns, Format, Piece, ReadOptions, standard_label,
    support::{file_name::extension, message::excerpt},
};

/// How the name of a file ends that the Python package has written from a data frame.
const FRAME_SUFFIX: &str = ".frame.csv";

/// The ways in which lines can be rows.
pub(super) enum Dialect {
    Libsvm,
    Fasttext,
    JsonLines,
    RawText(Quotes),
    Table(Box<Layout>),
}

impl fmt::Display for Dialect {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Libsvm => "LIBSVM",
            Self::Fasttext => "fastText",
            Self::JsonLines => "JSON Lines",
            Self::RawText(_) => "raw text",
            Self::Table(layout) => match layout.header.separator() {
                b'\t' => "table with tabs",
                b';' => "table with semicolons",
                b'|' => "table with vertical bars",
                _ => "table with commas",
            },
        })
    }
}

/// All that a piece's dialect follows from.
pub(super) struct Facts<'a> {
    pub piece: &'a Piece,
    pub seen: Detected,
    pub options: &'a ReadOptions,
    pub purpose: Purpose,
    pub is_label: IsLabel<'a>,
}

impl Facts<'_> {
    /// Decides the dialect, and takes the lines that come before the rows.
    pub fn decide(&self, lines: &mut Lines) -> Result<Dialect> {
        let Self { piece, options, .. } = *self;
        let has_first_line = piece.range.is_none() || piece.as_table;
        // The writer of a pipe may wait for an answer before it sends a second line.
        let may_look_ahead = piece.range.is_none() && !self.seen.is_interactive;
        let head = match has_first_line {
            true => lines.peek(if may_look_ahead { HEAD_BYTES } else { 0 })?.to_vec(),
            false => Vec::new(),
        };
        let head_lines = Vec::from_iter(head.split(|&byte| byte == b'\n').map(without_ending));
        let title_lines = self.title_lines(&head_lines);
        let format = self.format(has_first_line.then(|| head_lines[title_lines]))?;
        self.check(format, has_first_line)?;
        if format == Format::Csv && !head.is_empty() {
            if first_line_ends_in_return(&head) {
                return Err(mixed_line_ends());
            }
            (0..title_lines).try_for_each(|_| lines.pass_over(LONGEST_HEADER_BYTES))?;
            let layout = self.layout(lines).map_err(|error| self.explain(error, &head_lines))?;
            return Ok(Dialect::Table(Box::new(layout)));
        }
        if piece.as_table && piece.start() > 0 {
            // The copy of the first line is no header after all, and the first piece has that row.
            lines.forget_first(LONGEST_HEADER_BYTES + 1)?;
        }
        if matches!(format, Format::Tsv | Format::Fasttext) {
            FeatureColumns::of(options).check_is_one_text()?;
        }
        Ok(match format {
            Format::Libsvm => Dialect::Libsvm,
            Format::Fasttext => Dialect::Fasttext,
            Format::Jsonl => Dialect::JsonLines,
            _ => Dialect::RawText(self.quotes(b'\t')),
        })
    }

    /// The kind of the file, in which [`Format::Csv`] stands for any table and [`Format::Tsv`] for raw
    /// text. A piece from the middle of a file may lack its `first_line`.
    pub fn format(&self, first_line: Option<&[u8]>) -> Result<Format> {
        let (options, seen) = (self.options, self.seen.format);
        let header = first_line.and_then(|line| self.header(line));
        let is_table = match (options.format, seen) {
            (stated, _) if stated.is_table() => true,
            (Format::Auto, Format::Libsvm | Format::Fasttext) => {
                // A table's cells may look like fastText's labels, and its times of day like pairs.
                let names_a_column = header.is_some_and(|it| it.wanted_found() > 0)
                    && !first_line.is_some_and(fasttext::has_label);
                let is_called_tsv = seen == Format::Libsvm && extension(&self.piece.name) == "tsv";
                if !(options.names_a_table() && (names_a_column || is_called_tsv)) {
                    return Ok(seen);
                }
                true
            }
            (Format::Auto, Format::Jsonl) => return Ok(seen),
            (Format::Tsv | Format::QuotedTsv | Format::SparkTsv, _) if !options.names_a_table() => {
                header.is_some_and(|it| it.separator() == b'\t' && it.makes_a_table())
            }
            (Format::Auto | Format::Tsv | Format::QuotedTsv | Format::SparkTsv, _) => {
                match (self.purpose, first_line) {
                    (Purpose::Query { text: true, .. }, Some(line)) => {
                        self.starts_with_header(line)?
                    }
                    (Purpose::Query { text: true, .. }, None) => false,
                    _ if options.names_a_table() || seen == Format::Csv => true,
                    _ if seen == Format::Auto => return Ok(Format::Libsvm),
                    _ => false,
                }
            }
            (stated, _) => return Ok(stated),
        };
        Ok(if is_table { Format::Csv } else { Format::Tsv })
    }

    fn header(&self, line: &[u8]) -> Option<Header> {
        Header::of_line(&self.piece.name, line, self.options).ok()
    }

    /// Refuses a format that does not suit the options or the model.
    fn check(&self, format: Format, has_first_line: bool) -> Result<()> {
        let has_columns = matches!(format, Format::Csv | Format::Jsonl);
        if self.purpose == Purpose::Training {
            self.options.check_applies_to(format)?;
        }
        Err(Error::bad_input(match self.purpose {
            _ if format == Format::Csv && !has_first_line => {
                "the file is not in the format that the options ask for; check --format"
            }
            _ if self.options.asks_for_columns() && !has_columns => return Err(no_id_column()),
            Purpose::Query { text: false, .. } if has_columns => {
                "the model was trained on numbered features, so it cannot read a table"
            }
            _ => return Ok(()),
        }))
    }

    /// Whether a file for a model of text starts with a header. If the model reads one text, it also
    /// takes plain lines, which may start with a label and a tab.
    fn starts_with_header(&self, line: &[u8]) -> Result<bool> {
        let (options, columns) = (self.options, FeatureColumns::of(self.options));
        if !self.may_be_plain_lines() || options.asks_for_columns() {
            return Ok(true);
        }
        let (text_name, is_stated) = (&columns.all()[0].name, options.format != Format::Auto);
        let Some(header) = self.header(line) else {
            // The header goes on in the next line if it ends where a wanted name has a break.
            let mut starts = options.wanted_columns().filter_map(|name| name.split_once('\n'));
            let ends_with =
                |start: &str| line.trim_ascii_end().ends_with(start.trim_end().as_bytes());
            return Ok(starts.any(|(start, _)| ends_with(&format!("\"{start}"))));
        };
        if header.is_of_raw_text() && !options.has_feature_columns() {
            return Ok(false);
        }
        let (names_text, names_label) = (header.has(text_name), header.has(options.label_name()));
        let (fields, tabs) = (header.names().len(), memchr::memchr_iter(b'\t', line).count());
        let first = line.split(|&byte| byte == b'\t').next().unwrap_or_default();
        let has_label =
            tabs > 0 && (self.is_label)(&standard_label(&String::from_utf8_lossy(first)));
        let may_be_row = match tabs {
            0 => !options.expects_header() && !is_list_of_names(line),
            _ => has_label && !names_label && header.find(text_name) == Ok(Some(0)),
        };
        if names_text && may_be_row && !is_stated {
            return Err(Error::bad_input(format!(
                "the first line, {}, could be a header or a text; pass --format csv if it is a \
                 header, or --format tsv if it is a row",
                excerpt(line)
            )));
        }
        Ok(match tabs {
            _ if names_text && names_label => true,
            2.. if options.has_feature_columns() => true,
            _ if has_label => false,
            _ if names_text || (names_label && fields > 1) => true,
            // A header with the wrong names must be refused, or it would be answered as a row.
            _ => !is_stated && options.expects_header() && tabs == 0 && is_list_of_names(line),
        })
    }

    /// Whether a query's file that is taken for a table could have been meant as plain lines.
    fn may_be_plain_lines(&self) -> bool {
        self.purpose != Purpose::Training
            && !self.options.format.is_table()
            && extension(&self.piece.name) != "csv"
            && FeatureColumns::of(self.options).is_one_text()
    }

    /// A warning for a query that is read as raw text, although it starts with what may be a header.
    pub fn doubt_about_raw_text(&self, first_line: &[u8]) -> Option<String> {
        let options = self.options;
        // What stands before a tab in a row is a label, or else an identifier, which has digits.
        let before_tab = memchr::memchr(b'\t', first_line).map(|tab| &first_line[..tab]);
        let may_be_name = before_tab.is_some_and(|it| !it.iter().any(u8::is_ascii_digit));
        let may_be_header = options.expects_header() || may_be_name || is_list_of_names(first_line);
        let is_guessed = self.purpose != Purpose::Training && options.format == Format::Auto;
        let is_skipped = self.header(first_line).is_some_and(|it| it.is_of_raw_text());
        (is_guessed && may_be_header && !is_skipped).then(|| {
            format!(
                "there is no header that names the column `{}`, so every line is taken as a text, \
                 even the first, {}; pass --format tsv if that is right, or --format csv if this \
                 is a table",
                FeatureColumns::of(options).name_list(),
                excerpt(first_line)
            )
        })
    }

    /// The first of `lines` that is a header with every column that is needed, and its index.
    fn find_header(&self, lines: &[&[u8]]) -> Option<(usize, Header)> {
        let headers =
            lines.iter().enumerate().filter_map(|(at, line)| Some((at, self.header(line)?)));
        headers.into_iter().find(|(_, header)| self.roles(header).is_ok())
    }

    /// How many lines stand above the header. Each must have too few cells to be a row.
    fn title_lines(&self, lines: &[&[u8]]) -> usize {
        let found = self.seen.may_have_title.then(|| self.find_header(lines)).flatten();
        let are_titles =
            |(at, header): &(usize, Header)| lines[..*at].iter().all(|it| header.is_wider_than(it));
        found.filter(are_titles).map_or(0, |(at, _)| at)
    }

    fn roles(&self, header: &Header) -> Result<Roles<ColumnIn<usize>>> {
        let present = || header.names().map(String::from_utf8_lossy);
        let lacking = |name: &str, flag: &str| no_such_column(name, flag, present(), self.purpose);
        let partition = Partition::of(self.piece, self.options).lacking(&self.piece.added_columns);
        Roles::find(
            self.options,
            self.purpose,
            |name| partition.locate(name, || header.find(name)),
            lacking,
        )
    }

    /// Takes the header from `lines`.
    fn layout(&self, lines: &mut Lines) -> Result<Layout> {
        let header = Header::read(&self.piece.name, lines, self.options)?;
        Ok(Layout {
            roles: self.roles(&header)?,
            quotes: self.quotes(header.separator()),
            decimal_mark: match (self.options.format, header.separator()) {
                (Format::DecimalCommaCsv, _) if !self.is_frame() => DecimalMark::Comma,
                (Format::DecimalPointCsv, _) => DecimalMark::Point,
                (Format::SparkCsv, _) => DecimalMark::ProbablyPoint,
                (_, b';') => DecimalMark::ProbablyComma,
                _ => DecimalMark::ProbablyPoint,
            },
            is_frame: self.is_frame(),
            header,
        })
    }

    /// Adds advice to the error of a header.
    fn explain(&self, mut error: Error, lines: &[&[u8]]) -> Error {
        if let Some((above @ 1.., _)) = self.find_header(lines) {
            let line = above + 1;
            error.message +=
                &format!("; if the header is on line {line}, remove the lines above it");
        }
        if self.may_be_plain_lines() {
            error.message += "; if these are plain lines, use --format tsv";
        }
        error
    }

    fn is_frame(&self) -> bool {
        self.piece.name.ends_with(FRAME_SUFFIX)
    }

    fn quotes(&self, separator: u8) -> Quotes {
        match self.options.format {
            _ if self.is_frame() => Quotes::Written(Escape::Doubled),
            Format::SparkCsv | Format::SparkTsv => Quotes::Written(Escape::Backslash),
            Format::MultilineCsv
            | Format::DecimalCommaCsv
            | Format::DecimalPointCsv
            | Format::QuotedTsv => Quotes::Written(Escape::Doubled),
            Format::Tsv if separator == b'\t' => Quotes::WithinLines,
            _ => Quotes::Unstated,
        }
    }
}

pub(super) fn no_id_column() -> Error {
    Error::bad_input(
        "--by or --id-column needs a table with a header, or Parquet, as do --test-split and --within-column",
    )
}

/// Whether a line is two or more words between commas or semicolons. In a sentence a space follows
/// those, and in a number a digit does.
fn is_list_of_names(line: &[u8]) -> bool {
    let starts_a_name =
        |field: &[u8]| field.first().is_none_or(|&it| it != b' ' && !it.is_ascii_digit());
    let mut fields = line.split(|byte| b",;".contains(byte));
    separators_in(line).any(|it| b",;".contains(&it)) && fields.all(starts_a_name)
}
