//! Finds the bytes of a piece in its file.

use std::io::{self, BufRead, BufReader, Read};

use rotamax_base::{Error, Result};

use super::{parquet, table};
use crate::{
    Format, Piece,
    read::store::{self, Stream},
};

impl Piece {
    /// Opens the bytes that a parser needs to read this piece, perhaps on another machine. They are
    /// whole lines, or a table's records with its header, or Parquet's row groups with the footer,
    /// or the whole file as it is stored.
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

    /// Counts the lines before the piece by reading the file up to it. That is slow, so it is done
    /// only to explain an error.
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
            return Err(store::shortened());
        }
        self.left = self.left.saturating_sub(count as u64);
        self.mid_line = out[..count].last().is_some_and(|&byte| byte != b'\n');
        Ok(count)
    }
}
