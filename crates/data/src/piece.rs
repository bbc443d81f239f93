//! A piece is one parser's share of a part.

use std::io::{self, BufRead, BufReader, Read};

use rotamax_base::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::{
    Format, Part,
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
        }));
    }
    pieces
}

impl Piece {
    pub fn whole(name: &str, bytes: u64) -> Self {
        Self { name: name.to_owned(), range: None, bytes, format: Format::Auto }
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

    /// Names a line, counted from 1 at the piece's first.
    pub(crate) fn place(&self, line: u64) -> String {
        format!("{}{line}", self.place_prefix())
    }

    fn place_prefix(&self) -> String {
        match self.start() {
            0 => format!("{}:", self.name),
            start => format!("{} (from byte {start}):", self.name),
        }
    }

    /// Lines are counted only once there is an error to explain, so it costs good data nothing.
    fn lines_before(&self) -> Option<u64> {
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

/// Rewrites an error from the middle of a part to give the line's number in the whole part.
/// Call it where the parts can be read. Any other error is returned as it is.
pub fn locate_error(pieces: &[Piece], error: Error) -> Error {
    let located = pieces.iter().filter(|piece| piece.start() > 0).find_map(|piece| {
        let (before, after) = error.message.split_once(&piece.place_prefix())?;
        let (line, rest) = after.split_once(':')?;
        let line = line.parse::<u64>().ok()?.checked_add(piece.lines_before()?)?;
        Some(Error::new(error.kind, format!("{before}{}:{line}:{rest}", piece.name)))
    });
    located.unwrap_or(error)
}

/// Does for one of [`crate::Summary::warnings`] what [`locate_error`] does for an error.
pub fn locate_warning(pieces: &[Piece], warning: String) -> String {
    locate_error(pieces, Error::bad_input(warning)).message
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
