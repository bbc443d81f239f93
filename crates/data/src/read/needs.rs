//! Measures the memory that reading a piece takes, before a node is asked to read it.

use std::io::{self, BufRead, BufReader, Read};

use rotamax_base::Result;
use serde::{Deserialize, Serialize};

use super::{Decoder, LONGEST_LINE_BYTES, read_error, rows_file::RowsFile, sniff, table};
use crate::{
    Format, Piece, RawRow, ReadOptions, features::Featuriser, read::bad_rows::ReadError,
    row::term_memory::FOUND_TERM_BYTES,
};

/// Lines up to this length are always allowed for.
const LEAST_LINE_BYTES: u64 = 128 << 10;
/// Parsing a line takes up to about this many times its length.
const MEMORY_PER_LINE_BYTE: u64 = 8;
/// A row in a file of rows has at most this many bytes for each non-zero.
const STORED_NONZERO_BYTES: u64 = 12;

/// The sizes that decide how much memory a reader of some pieces needs. Parquet's pages are not
/// included, because they are measured as they are read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadingNeeds {
    longest_line_bytes: u64,
    /// The length of the longest line of text or of a table. It is zero for numbered features.
    longest_text_bytes: u64,
    decompressor_bytes: u64,
}

impl ReadingNeeds {
    /// Measures a piece by reading all of it. Each call of `open` must give the bytes that
    /// [`Piece::open`] does. The model that will read them may have more `options` than these.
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
        let longest_text_bytes = if is_text { longest_line_bytes } else { 0 };
        let decompressor_bytes = sniff::decompressor_bytes(open()?);
        Ok(Self { longest_line_bytes, longest_text_bytes, decompressor_bytes })
    }

    /// Combines the needs of two sets of pieces that are read one after another.
    #[must_use]
    pub fn and(self, other: Self) -> Self {
        Self {
            longest_line_bytes: self.longest_line_bytes.max(other.longest_line_bytes),
            longest_text_bytes: self.longest_text_bytes.max(other.longest_text_bytes),
            decompressor_bytes: self.decompressor_bytes.max(other.decompressor_bytes),
        }
    }

    /// The length of line that the reader must accept.
    pub fn longest_line_bytes(self) -> usize {
        self.longest_line_bytes.clamp(LEAST_LINE_BYTES, LONGEST_LINE_BYTES as u64) as usize
    }

    /// The memory for parsing the longest line.
    pub fn line_memory_bytes(self) -> u64 {
        MEMORY_PER_LINE_BYTE * self.longest_line_bytes() as u64
    }

    /// The most terms that 1,024 bytes of text are cut into with these options. It is far lower once
    /// their features have been chosen.
    pub fn terms_per_kib(options: &ReadOptions) -> u64 {
        Featuriser::most_terms(options, 1 << 10)
    }

    /// The memory for cutting the longest line into terms, and for a decompressor.
    /// A decompressor is always counted, because a client compresses plain text before it sends it.
    /// `terms_per_kib` is the result of [`Self::terms_per_kib`].
    pub fn piece_memory_bytes(self, terms_per_kib: u64) -> u64 {
        let text_bytes = self.longest_text_bytes.min(LONGEST_LINE_BYTES as u64);
        FOUND_TERM_BYTES * (text_bytes * terms_per_kib).div_ceil(1 << 10)
            + self.decompressor_bytes.clamp(1 << 20, 1 << 40)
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

#[cfg(test)]
mod tests {
    use super::*;

    fn measured(name: &str, text: &str, max_bad_rows: Option<u64>) -> u64 {
        let options = ReadOptions { max_bad_rows, ..ReadOptions::default() };
        let open = || Ok(Box::new(io::Cursor::new(text.to_owned())) as _);
        ReadingNeeds::measure(&Piece::whole(name, 0), &options, open).unwrap().longest_text_bytes
    }

    #[test]
    fn a_quoted_line_break_joins_two_lines_of_a_table_and_of_nothing_else() {
        let text = "kind,title\na,\"first line\nsecond line\"\nb,short";
        assert_eq!(measured("a.csv", text, None), 27);
        assert_eq!(measured("a.txt", text, None), 27);
        assert_eq!(measured("a.csv", &text.replace(',', "\t"), None), 14);
    }

    #[test]
    fn a_quote_that_opens_no_value_does_not_make_the_rest_of_a_file_one_line() {
        let rows = "b,red mug\n".repeat(50_000);
        for odd in ["a,5\" nail", "a,\"big mug"] {
            for max_bad_rows in [None, Some(1)] {
                let text = format!("label,text\n{odd}\n{rows}a,nail 5\"\n{rows}");
                assert_eq!(measured("a.csv", &text, max_bad_rows), 11, "{odd}");
            }
        }
    }
}
