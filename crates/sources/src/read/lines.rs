//! Splits a stream into lines, without copying them.

use std::{
    io::{ErrorKind, Read},
    sync::Arc,
};

use rotamax_base::{ByteSize, Error, Result};

use super::read_error;
use crate::{
    Holding, MemoryLimit,
    read::{bad_rows::ReadError, store::Stream},
    row::memory_limit::ask,
};

pub const BYTE_ORDER_MARK: &[u8] = b"\xef\xbb\xbf";
/// The buffer starts small, for tiny inputs, and grows to a size that stays in the L2 cache. Only a
/// longer line makes it larger.
const FIRST_BUFFER_BYTES: usize = 2 << 10;
const FULL_BUFFER_BYTES: usize = 128 << 10;

/// Gives out the lines of a stream one at a time, as slices of its buffer.
pub struct Lines<'a> {
    stream: Stream<'a>,
    buffer: Vec<u8>,
    /// `buffer[start..end]` has been read but not given out.
    start: usize,
    end: usize,
    finished: bool,
    /// How much of the stream has been read.
    read_bytes: u64,
    /// The number of lines that have been given out.
    used: u64,
    /// See [`Self::number`].
    number: u64,
    from_top: bool,
    /// The point to which [`Self::rewind`] returns: an offset in the buffer, and the value of
    /// `used` there.
    mark: Option<(usize, u64)>,
    memory_limit: Option<Arc<dyn MemoryLimit>>,
}

impl<'a> Lines<'a> {
    /// Starts to read `stream`. `from_top` says that it begins at the start of its file.
    pub fn new(stream: Stream<'a>, from_top: bool) -> Self {
        let buffer = vec![0; FIRST_BUFFER_BYTES];
        Self {
            stream,
            buffer,
            start: 0,
            end: 0,
            finished: false,
            read_bytes: 0,
            used: 0,
            number: 0,
            from_top,
            mark: None,
            memory_limit: None,
        }
    }

    /// Makes the buffer ask this limit before it grows for a long line.
    #[must_use]
    pub fn within(self, memory_limit: Option<Arc<dyn MemoryLimit>>) -> Self {
        Self { memory_limit, ..self }
    }

    /// The limit that was given to [`within`](Self::within).
    pub fn memory_limit(&self) -> Option<&Arc<dyn MemoryLimit>> {
        self.memory_limit.as_ref()
    }

    /// The number, from 1, of the line that was given out last or that could not be read. At the
    /// end of the stream it is one more than the number of lines.
    pub fn number(&self) -> u64 {
        self.number
    }

    /// The next line's number in its file, from 1, unless the stream begins in the middle.
    pub fn next_number_in_file(&self) -> Option<u64> {
        self.from_top.then_some(self.used + 1)
    }

    /// The next line's number in the stream, from 1.
    pub fn next_number(&self) -> u64 {
        self.used + 1
    }

    /// The length of the lines that have been given out, or passed over for lack of memory. It is
    /// not known while there is a mark.
    pub fn used_bytes(&self) -> Option<u64> {
        self.mark.is_none().then(|| self.read_bytes - (self.end - self.start) as u64)
    }

    /// Keeps the lines from here on, until [`rewind`](Self::rewind) or [`unmark`](Self::unmark).
    pub fn mark(&mut self) {
        self.mark = Some((self.start, self.used));
    }

    pub fn unmark(&mut self) {
        self.mark = None;
    }

    /// The length of the lines that have been used since the mark, with their endings.
    pub fn bytes_since_mark(&self) -> usize {
        self.mark.map_or(0, |(start, _)| self.start - start)
    }

    /// Goes back to the mark, so that the lines after it are read again.
    pub fn rewind(&mut self) {
        (self.start, self.used) = self.mark.take().expect("a line is marked");
    }

    /// The next line, without its ending.
    #[inline]
    pub fn next(&mut self, longest: usize) -> Result<Option<&[u8]>, ReadError> {
        self.next_or_pass_over(longest, &mut |_| {})
    }

    /// Like [`next`](Self::next). If the line is passed over for lack of memory, `visit` is given its
    /// bytes, a part at a time.
    #[inline]
    pub fn next_or_pass_over(
        &mut self,
        longest: usize,
        visit: &mut dyn FnMut(&[u8]),
    ) -> Result<Option<&[u8]>, ReadError> {
        self.number = self.used + 1;
        let (mut searched, mut has_zero) = (0, false);
        let length = loop {
            let unsearched = &self.buffer[self.start + searched..self.end];
            let found = memchr::memchr2(b'\n', 0, unsearched);
            let is_zero = found.is_some_and(|at| unsearched[at] == 0);
            if is_zero && self.next_number_in_file() == Some(1) {
                return Err(not_text().into());
            }
            has_zero |= is_zero;
            searched += found.unwrap_or(unsearched.len()) + usize::from(is_zero);
            // This error is fatal and not a bad row, because the limit depends on the machine, and
            // which rows are skipped must not.
            if searched > longest {
                return Err(too_long(longest).into());
            }
            match (found, self.finished) {
                _ if is_zero => {}
                (None, false) => self.fill(longest, visit)?,
                (None, true) if searched == 0 => return Ok(None),
                _ => break searched,
            }
        };
        let line = &self.buffer[self.start..self.start + length];
        (self.start, self.used) = ((self.start + length + 1).min(self.end), self.number);
        if has_zero {
            return Err(ReadError::BadRow(not_text()));
        }
        Ok(Some(without_ending(line)))
    }

    /// Passes over a line, even if it is not text.
    pub fn pass_over(&mut self, longest: usize) -> Result<()> {
        match self.next(longest) {
            Err(ReadError::Fatal(error)) => Err(error),
            _ => Ok(()),
        }
    }

    /// Passes over the first line, as if the stream began after it.
    pub fn forget_first(&mut self, longest: usize) -> Result<()> {
        self.pass_over(longest)?;
        (self.used, self.number) = (0, 0);
        Ok(())
    }

    /// Returns the first line with its ending, or the first `bytes` if that is more, without consuming
    /// them. A very long line is cut short. Call it before [`next`](Self::next).
    pub fn peek(&mut self, bytes: usize) -> Result<&[u8]> {
        let first_line_end = |it: &Self| memchr::memchr(b'\n', &it.buffer[..it.end]);
        while !self.finished
            && self.end < FULL_BUFFER_BYTES
            && (self.end < bytes || first_line_end(self).is_none())
        {
            self.fill(FULL_BUFFER_BYTES, &mut |_| {})?;
        }
        let end = first_line_end(self).map_or(self.end, |at| bytes.clamp(at + 1, self.end));
        Ok(&self.buffer[..end])
    }

    /// Reads more of the stream. It first drops the bytes that are no longer needed, and grows the
    /// buffer if that leaves no room.
    fn fill(&mut self, longest: usize, visit: &mut dyn FnMut(&[u8])) -> Result<()> {
        let was_full = self.end == self.buffer.len();
        let unwanted = self.mark.map_or(self.start, |(start, _)| start);
        if unwanted > 0 {
            self.buffer.copy_within(unwanted..self.end, 0);
            (self.start, self.end) = (self.start - unwanted, self.end - unwanted);
            self.mark = self.mark.map(|(_, used)| (0, used));
        }
        if was_full && self.buffer.len() < FULL_BUFFER_BYTES {
            self.buffer.resize(self.buffer.len() * 2, 0);
        } else if self.end == self.buffer.len() {
            self.grow(longest, visit)?;
        }
        self.read_more()
    }

    fn read_more(&mut self) -> Result<()> {
        match self.stream.read(&mut self.buffer[self.end..]) {
            Ok(count) => {
                (self.end, self.finished) = (self.end + count, count == 0);
                self.read_bytes += count as u64;
            }
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) => return Err(read_error(error)),
        }
        Ok(())
    }

    /// Enlarges a buffer that is full of one line, or of the lines since the mark.
    #[cold]
    fn grow(&mut self, longest: usize, visit: &mut dyn FnMut(&[u8])) -> Result<()> {
        // A decoder may copy the line once.
        let limit = self.memory_limit.clone();
        let ask_for = |bytes| ask(limit.as_ref(), Holding::Line, 2 * bytes);
        let grown = |bytes: usize| bytes + bytes / 4;
        let bytes = grown(self.buffer.len());
        if let Err(shortage) = ask_for(bytes) {
            if self.mark.is_some() {
                return Err(shortage);
            }
            // The refusal should say what the whole line needs, so the rest of it is measured.
            let whole_bytes = self.pass_over_line(longest, visit)?;
            if whole_bytes > longest {
                return Err(too_long(longest));
            }
            return Err(ask_for(grown(whole_bytes)).err().unwrap_or(shortage));
        }
        self.buffer.reserve_exact(bytes - self.buffer.len());
        self.buffer.resize(bytes, 0);
        Ok(())
    }

    /// Drops the line that fills the buffer, and returns its length. It gives up a little past `most`
    /// bytes.
    fn pass_over_line(&mut self, most: usize, visit: &mut dyn FnMut(&[u8])) -> Result<usize> {
        let mut bytes = 0;
        loop {
            let found = memchr::memchr(b'\n', &self.buffer[self.start..self.end]);
            let part = &self.buffer[self.start..found.map_or(self.end, |at| self.start + at)];
            visit(part);
            bytes += part.len();
            if found.is_some() || self.finished || bytes > most {
                self.start = found.map_or(self.end, |at| self.start + at + 1);
                self.used += 1;
                return Ok(bytes);
            }
            (self.start, self.end) = (0, 0);
            self.read_more()?;
        }
    }
}

fn too_long(longest: usize) -> Error {
    Error::bad_input(format!("the line is longer than {}", ByteSize(longest as u64)))
}

/// A line without its ending, and without a byte order mark. Any line may start with one, because
/// files that have one are sometimes concatenated.
#[inline]
pub fn without_ending(line: &[u8]) -> &[u8] {
    let line = line.strip_prefix(BYTE_ORDER_MARK).unwrap_or(line);
    let line = line.strip_suffix(b"\n").unwrap_or(line);
    line.strip_suffix(b"\r").unwrap_or(line)
}

/// Whether a table's header ends in a carriage return alone, with more after it.
pub fn first_line_ends_in_return(head: &[u8]) -> bool {
    let Some(end) = memchr::memchr2(b'\r', b'\n', head) else { return false };
    let is_quoted = memchr::memchr_iter(b'"', &head[..end]).count() % 2 == 1;
    !is_quoted && head[end..].iter().find(|&&byte| byte != b'\r').is_some_and(|&it| it != b'\n')
}

/// Fails if carriage returns divide a line into at least `fewest` parts that are all rows. That is
/// a fault of the whole file, because skipping the line as one bad row would hide the others.
#[inline]
pub fn check_line_ends(line: &[u8], fewest: usize, is_row: impl Fn(&[u8]) -> bool) -> Result<()> {
    if memchr::memchr(b'\r', line).is_none() {
        return Ok(());
    }
    let parts = || line.split(|&byte| byte == b'\r').filter(|it| !it.trim_ascii().is_empty());
    let rows = parts().filter(|part| is_row(part)).count();
    // A long run of rows may have a few bad ones in it.
    let is_mixed = rows >= fewest && 10 * rows >= 9 * parts().count();
    if is_mixed { Err(mixed_line_ends()) } else { Ok(()) }
}

/// The error for a file in which only some lines end in a carriage return alone.
pub fn mixed_line_ends() -> Error {
    Error::bad_input(
        "some lines end in a carriage return alone, and others in a line feed; give them all the \
         same ending, for example with `tr '\\r' '\\n'`",
    )
}

/// Gives line feeds to a stream whose lines end in a carriage return.
pub struct ReturnsAsLineFeeds<'a> {
    stream: Stream<'a>,
    follows_return: bool,
}

impl<'a> ReturnsAsLineFeeds<'a> {
    pub fn new(stream: Stream<'a>) -> Self {
        Self { stream, follows_return: false }
    }
}

impl Read for ReturnsAsLineFeeds<'_> {
    fn read(&mut self, out: &mut [u8]) -> std::io::Result<usize> {
        loop {
            let (count, mut kept) = (self.stream.read(out)?, 0);
            for at in 0..count {
                let byte = out[at];
                out[kept] = if byte == b'\r' { b'\n' } else { byte };
                // A line feed after a carriage return ends no further line.
                kept += usize::from(!(self.follows_return && byte == b'\n'));
                self.follows_return = byte == b'\r';
            }
            if kept > 0 || count == 0 {
                return Ok(kept);
            }
        }
    }
}

fn not_text() -> Error {
    Error::bad_input(
        "this is binary data, or UTF-16 without a byte order mark; only gzip, zstd and bzip2 are \
         unpacked",
    )
}
