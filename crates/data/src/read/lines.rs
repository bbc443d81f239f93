//! Lines from a stream, without copying them.

use std::io::{ErrorKind, Read};

use rotamax_base::{ByteSize, Error, Result};

use super::read_error;
use crate::store::Stream;

pub const BYTE_ORDER_MARK: &[u8] = b"\xef\xbb\xbf";
/// The buffer starts small, for tiny inputs, and stops at a size that stays in the L2 cache.
const FIRST_BUFFER_BYTES: usize = 2 << 10;
const FULL_BUFFER_BYTES: usize = 128 << 10;

pub struct Lines<'a> {
    stream: Stream<'a>,
    buffer: Vec<u8>,
    /// `buffer[start..end]` has been read but not given out.
    start: usize,
    end: usize,
    finished: bool,
    number: u64,
    from_top: bool,
}

impl<'a> Lines<'a> {
    /// `from_top` says that the stream begins where its file does.
    pub fn new(stream: Stream<'a>, from_top: bool) -> Self {
        let buffer = vec![0; FIRST_BUFFER_BYTES];
        Self { stream, buffer, start: 0, end: 0, finished: false, number: 0, from_top }
    }

    /// The line that was given out last, or that could not be read, from 1.
    pub fn number(&self) -> u64 {
        self.number
    }

    /// The next line's number in its file, from 1, unless the stream begins in the middle.
    pub fn next_number_in_file(&self) -> Option<u64> {
        self.from_top.then_some(self.number + 1)
    }

    /// The next line, without its ending.
    pub fn next(&mut self, longest: usize) -> Result<Option<&[u8]>> {
        self.number += 1;
        let mut searched = 0;
        let length = loop {
            let unsearched = &self.buffer[self.start + searched..self.end];
            let found = memchr::memchr2(b'\n', 0, unsearched);
            if found.is_some_and(|at| unsearched[at] == 0) {
                return Err(Error::bad_input(
                    "this is binary data or UTF-16, not text; only gzip, zstd and bzip2 are unpacked",
                ));
            }
            searched += found.unwrap_or(unsearched.len());
            if searched > longest {
                let longest = ByteSize(longest as u64);
                return Err(Error::bad_input(format!("the line is longer than {longest}")));
            }
            match (found, self.finished) {
                (None, false) => self.fill()?,
                (None, true) if searched == 0 => return Ok(None),
                _ => break searched,
            }
        };
        let line = &self.buffer[self.start..self.start + length];
        self.start = (self.start + length + 1).min(self.end);
        // Any line may have a mark, since files that had one get concatenated.
        let line = line.strip_prefix(BYTE_ORDER_MARK).unwrap_or(line);
        Ok(Some(line.strip_suffix(b"\r").unwrap_or(line)))
    }

    /// The start of the first line, which is not used up. Call it before [`next`](Self::next).
    pub fn peek_first(&mut self) -> Result<&[u8]> {
        while !self.finished
            && self.end < FULL_BUFFER_BYTES
            && !self.buffer[..self.end].contains(&b'\n')
        {
            self.fill()?;
        }
        let line = self.buffer[..self.end].split(|&byte| byte == b'\n').next().unwrap_or_default();
        Ok(line.strip_prefix(BYTE_ORDER_MARK).unwrap_or(line))
    }

    fn fill(&mut self) -> Result<()> {
        let was_full = self.end == self.buffer.len();
        if self.start > 0 {
            self.buffer.copy_within(self.start..self.end, 0);
            (self.start, self.end) = (0, self.end - self.start);
        }
        if self.end == self.buffer.len() || (was_full && self.buffer.len() < FULL_BUFFER_BYTES) {
            self.buffer.resize(self.buffer.len() * 2, 0);
        }
        match self.stream.read(&mut self.buffer[self.end..]) {
            Ok(count) => (self.end, self.finished) = (self.end + count, count == 0),
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) => return Err(read_error(error)),
        }
        Ok(())
    }
}
