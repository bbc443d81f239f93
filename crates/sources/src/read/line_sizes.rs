//! Measures a piece's longest line and its decompressor, without making any rows.

use std::io::{self, BufRead, BufReader, Read};

use rotamax_base::Result;

use super::{
    Decoder, LONGEST_LINE_BYTES, Purpose,
    bad_rows::ReadError,
    compression,
    dialect::Facts,
    lines::{Lines, without_ending},
    read_error,
    rows_file::RowsFile,
    sniff::{self, Detected},
    store::Stream,
    table::{Header, Quotes, Records, Rules, Width},
};
use crate::{Format, Piece, RawRow, ReadOptions};

/// A row in a file of rows has at most this many bytes for each non-zero.
const STORED_NONZERO_BYTES: u64 = 12;

/// The sizes that decide how much memory the reader of one piece takes.
#[derive(Clone, Copy, Debug)]
pub struct LineSizes {
    /// The length of the longest line, or of the longest row of a table. It is zero for Parquet.
    pub longest_line_bytes: u64,
    /// Whether the lines have text, and not numbered features.
    pub is_text: bool,
    /// The memory of the piece's decompressor.
    pub decompressor_bytes: u64,
}

impl LineSizes {
    /// Reads all of a piece. Each call of `open` must give the bytes that [`Piece::open`] does.
    pub fn measure(
        piece: &Piece,
        options: &ReadOptions,
        open: impl Fn() -> Result<Box<dyn Read + Send>>,
    ) -> Result<Self> {
        let unreadable = |error| read_error(error).at(&piece.name);
        let unpack = || -> Result<_> {
            match piece.range {
                Some(_) => Ok((open()? as Stream, Detected::surely(piece.format))),
                None => sniff::detect(&piece.name, open()?, None).map_err(unreadable),
            }
        };
        let (stream, seen) = unpack()?;
        let (longest_line_bytes, is_text) = match seen.format {
            Format::Parquet => (0, false),
            Format::Rows => (longest_row(RowsFile::new(stream, None)?)?, false),
            _ => {
                let mut lines = Lines::new(unpack()?.0, true);
                let purpose = Purpose::Query { text: true, held_out: false };
                let facts = Facts { piece, seen, options, purpose, is_label: &|_| false };
                let first_line = lines.peek(0).map_err(|error| error.at(&piece.name))?;
                let format = facts.format(Some(without_ending(first_line))).unwrap_or(Format::Csv);
                let has_quotes = matches!(format, Format::Csv | Format::Tsv);
                let further =
                    if has_quotes { most_further_bytes(&piece.name, lines, options) } else { 0 };
                (
                    longest_line(stream).map_err(unreadable)? + further as u64,
                    format != Format::Libsvm,
                )
            }
        };
        let decompressor_bytes = compression::decompressor_bytes(open()?);
        Ok(Self { longest_line_bytes, is_text, decompressor_bytes })
    }
}

/// The most bytes that any record has after its first line, if the lines are read as a table. It stops
/// at the first fatal error, which the real reader will report.
fn most_further_bytes(name: &str, mut lines: Lines, options: &ReadOptions) -> usize {
    let Ok(header) = Header::read(name, &mut lines, options) else { return 0 };
    let rules = Rules {
        separator: header.separator(),
        width: Width::Columns(header.names().len()),
        quotes: Quotes::Unstated,
        keeps_blank_lines: false,
        skips_bad_rows: options.bad_row_limit() > 0,
        is_cut: false,
    };
    let (mut records, mut most) = (Records::new(lines, rules), 0);
    while let Ok(true) | Err(ReadError::BadRow(_)) = records.next(LONGEST_LINE_BYTES) {
        most = most.max(records.further_bytes());
    }
    most
}

fn longest_line(stream: impl Read) -> io::Result<u64> {
    let mut stream = BufReader::new(stream);
    let mut longest = 0;
    while let length @ 1.. = stream.skip_until(b'\n')? {
        longest = longest.max(length as u64);
    }
    Ok(longest)
}

fn longest_row(mut file: RowsFile) -> Result<u64> {
    let (mut row, mut longest) = (RawRow::default(), 0);
    while file.next_row(&mut row, LONGEST_LINE_BYTES).map_err(ReadError::into_error)? {
        longest =
            longest.max(row.label.len() as u64 + row.keys.len() as u64 * STORED_NONZERO_BYTES);
        row.clear();
    }
    Ok(longest)
}
