//! Measures a piece's longest line and its decompressor, without making any rows.

use std::io::{self, BufRead, BufReader, Read};

use rotamax_base::Result;

use super::{
    Decoder, LONGEST_LINE_BYTES, bad_rows::ReadError, read_error, rows_file::RowsFile, sniff, table,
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
            Ok(match piece.range {
                Some(_) => (open()?, piece.format),
                None => {
                    let (stream, seen) =
                        sniff::detect(&piece.name, open()?, None).map_err(unreadable)?;
                    (stream, seen.format)
                }
            })
        };
        let (stream, seen) = unpack()?;
        let (stream, seen) = sniff::reconsider(piece, stream, seen, options).map_err(unreadable)?;
        let format = options.format_of(&piece.name, seen);
        let longest_line_bytes = match (seen, format) {
            (Format::Parquet, _) => 0,
            (Format::Rows, _) => longest_row(RowsFile::new(stream, None)?)?,
            (_, Format::Libsvm | Format::Fasttext) => longest_line(stream).map_err(unreadable)?,
            _ => {
                let further = table::most_further_bytes(&piece.name, unpack()?.0, options);
                longest_line(stream).map_err(unreadable)? + further as u64
            }
        };
        let is_text = !matches!(format, Format::Libsvm | Format::Parquet | Format::Rows);
        Ok(Self {
            longest_line_bytes,
            is_text,
            decompressor_bytes: sniff::decompressor_bytes(open()?),
        })
    }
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
