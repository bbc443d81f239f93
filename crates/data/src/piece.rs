//! A piece is one parser's share of a part.

use std::io::{self, BufRead, BufReader, Read};

use rotamax_base::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::{
    Format, Part,
    place::Position,
    read::{parquet, table},
    store::{self, Stream},
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    /// The part's name.
    pub name: String,
    /// The piece is the lines or row groups that start in this range of bytes. `None` is the whole part.
    pub range: Option<(u64, u64)>,
    /// About how many stored bytes it covers.
    pub bytes: u64,
    /// What the start of the part suggests, since a piece from the middle cannot look.
    pub format: Format,
    /// How many lines of the part come before it, if they have been counted. See [`number_lines`].
    pub lines_before: Option<u64>,
}

/// Cuts plain text and Parquet into pieces of about `target_bytes`, in row order. It reads nothing.
pub fn cut_pieces(parts: &[Part], target_bytes: u64) -> Vec<Piece> {
    let mut pieces = Vec::new();
    for part in parts {
        let count = part.bytes.div_ceil(target_bytes.max(1));
        let Some(format) = part.cuttable.filter(|_| count > 1) else {
            let format = part.cuttable.unwrap_or_default();
            pieces.push(Piece { format, ..Piece::whole(&part.name, part.bytes) });
            continue;
        };
        let cut = |i: u64| (u128::from(part.bytes) * u128::from(i) / u128::from(count)) as u64;
        pieces.extend((0..count).map(|i| Piece {
            name: part.name.clone(),
            range: Some((cut(i), cut(i + 1))),
            bytes: cut(i + 1) - cut(i),
            format,
            lines_before: None,
        }));
    }
    pieces
}

impl Piece {
    pub fn whole(name: &str, bytes: u64) -> Self {
        Self { name: name.to_owned(), range: None, bytes, format: Format::Auto, lines_before: None }
    }

    /// The bytes that [`crate::Parser::from_reader`] needs: whole lines, a table's records with
    /// its header, row groups with their footer, or the whole part as it is stored.
    pub fn open(&self) -> Result<Box<dyn Read + Send>> {
        let Some((start, end)) = self.range else { return store::open(&self.name, 0) };
        if self.format == Format::Parquet {
            return parquet::extract(&self.name, start..end);
        }
        if self.format == Format::Csv {
            return table::open_range(&self.name, start..end);
        }
        // A line starts at `start` only if the byte before it ends one.
        let mut position = start.saturating_sub(1);
        let mut stream = BufReader::new(store::open(&self.name, position)?);
        if start > 0 {
            let skipped = stream.skip_until(b'\n').map_err(|e| Error::from(e).at(&self.name))?;
            position += skipped as u64;
        }
        let left = end.saturating_sub(position);
        Ok(Box::new(WholeLines { stream, left, mid_line: false }))
    }

    pub(crate) fn start(&self) -> u64 {
        self.range.map_or(0, |(start, _)| start)
    }

    /// The position of a line that is counted from 1 at the piece's first.
    pub(crate) fn position_of(&self, line: u64) -> Position {
        match self.lines_before {
            Some(before) => Position::Line { from_byte: 0, line: line.saturating_add(before) },
            None => Position::Line { from_byte: self.start(), line },
        }
    }

    /// Reads the part up to the piece. That is slow, so it is done only to explain an error.
    pub(crate) fn count_lines_before(&self) -> Option<u64> {
        let start = match self.format {
            Format::Csv => table::record_start(&self.name, self.start()).ok()?,
            _ => self.start(),
        };
        let head = store::open(&self.name, 0).ok()?.take(start - 1);
        let mut head = BufReader::with_capacity(256 << 10, head);
        let mut lines = 1;
        loop {
            let bytes = head.fill_buf().ok()?;
            if bytes.is_empty() {
                return Some(lines);
            }
            lines += memchr::memchr_iter(b'\n', bytes).count() as u64;
            let used = bytes.len();
            head.consume(used);
        }
    }
}

/// Fills in [`Piece::lines_before`], so that a machine which cannot open the files can still name
/// their lines. The pieces are in order, each with the number of line feeds that it gave when opened.
pub fn number_lines<'a>(pieces: impl IntoIterator<Item = (&'a mut Piece, u64)>) {
    let mut lines = 0;
    for (piece, line_feeds) in pieces {
        let is_first = piece.start() == 0;
        lines = if is_first { 0 } else { lines };
        piece.lines_before = piece.range.map(|_| lines);
        let has_copy_of_header = !is_first && piece.format == Format::Csv;
        lines += line_feeds.saturating_sub(has_copy_of_header.into());
    }
}

/// Gives `left` bytes, and then the rest of the line that they end in.
struct WholeLines {
    stream: BufReader<Stream<'static>>,
    left: u64,
    mid_line: bool,
}

impl Read for WholeLines {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        if out.is_empty() || (self.left == 0 && !self.mid_line) {
            return Ok(0);
        }
        let wanted = if self.left > 0 {
            self.left
        } else {
            let ahead = self.stream.fill_buf()?;
            memchr::memchr(b'\n', ahead).map_or(ahead.len(), |end| end + 1) as u64
        };
        let count = (&mut self.stream).take(wanted).read(out)?;
        if count == 0 && self.left > 0 {
            return Err(io::Error::other("the file has become shorter since it was listed"));
        }
        self.left = self.left.saturating_sub(count as u64);
        self.mid_line = out[..count].last().is_some_and(|&byte| byte != b'\n');
        Ok(count)
    }
}
