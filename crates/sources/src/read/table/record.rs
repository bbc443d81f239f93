//! Holds the lines of one record, and splits them into fields in place.

use super::quoting::{Effect, End, Escape, Reading, Scan, Width};

/// One record, built from one line, or from several if a quoted field has line breaks in it.
pub(in crate::read) struct Record {
    separator: u8,
    /// First the lines, and then the fields' values with one byte between each two.
    text: Vec<u8>,
    /// Where each field ends in `text`.
    ends: Vec<usize>,
    is_plain: bool,
}

impl Record {
    pub fn new(separator: u8) -> Self {
        Self { separator, text: Vec::new(), ends: Vec::new(), is_plain: true }
    }

    /// Splits a header. Returns `None` if a quote is still open at its end.
    pub fn of_header(separator: u8, line: &[u8]) -> Option<Self> {
        let mut record = Self::new(separator);
        record.begin(line);
        match Scan::new(separator, None, Width::Unknown).line(line) {
            End::Closed(escape) if line.contains(&b'"') => record.split(escape),
            End::Open if separator != b'\t' => return None,
            _ => record.split_plainly(usize::MAX),
        }
        Some(record)
    }

    /// Splits one line of raw text, which is not in a file, as it would be in one.
    pub fn of_raw_text(line: &[u8]) -> Self {
        let (mut record, mut scan) =
            (Self::new(b'\t'), Scan::new(b'\t', Some(Escape::Doubled), Width::RawText));
        record.begin(line);
        match scan.line(line) {
            End::Closed(escape)
                if scan.has_right_width() && !record.has_quotes_of_its_text(&scan) =>
            {
                record.split(escape)
            }
            _ => record.split_plainly(2),
        }
        record
    }

    /// Starts again with this line.
    pub(super) fn begin(&mut self, line: &[u8]) {
        self.text.clear();
        self.ends.clear();
        self.append(line);
    }

    /// Starts again with this line, and splits it by RFC 4180 while it is being copied. The returned
    /// reading says whether the result is valid.
    pub(super) fn begin_split(&mut self, mut line: &[u8]) -> Reading {
        let mut reading = Reading::new(self.separator, Escape::Doubled);
        self.begin(&[]);
        self.reserve(line.len());
        loop {
            let (ordinary, rest) = line.split_at(reading.ordinary_bytes(line));
            self.text.extend_from_slice(ordinary);
            let Some((&byte, rest)) = rest.split_first() else { break };
            line = rest;
            match reading.step(byte) {
                Effect::Drop => continue,
                Effect::EndField => self.ends.push(self.text.len()),
                Effect::Keep | Effect::Replace => {}
            }
            self.text.push(byte);
        }
        self.ends.push(self.text.len());
        self.is_plain = false;
        reading
    }

    pub(super) fn push_line(&mut self, line: &[u8]) {
        self.append(b"\n");
        self.append(line);
    }

    fn append(&mut self, bytes: &[u8]) {
        self.reserve(bytes.len());
        self.text.extend_from_slice(bytes);
    }

    /// A long line is allowed memory for one copy, so the text must not double.
    fn reserve(&mut self, bytes: usize) {
        let length = self.text.len() + bytes;
        if length > self.text.capacity() {
            self.text.reserve_exact(bytes + length / 16);
        }
    }

    /// Drops every line but the first.
    pub(super) fn keep_first_line(&mut self) {
        self.text.truncate(memchr::memchr(b'\n', &self.text).unwrap_or(self.text.len()));
    }

    /// Whether a line of raw text that `scan` has closed keeps its quotes. It does if it has no label,
    /// or if only its text is quoted and no CSV library needed to do that, as in `a<TAB>"Hello"`.
    pub(super) fn has_quotes_of_its_text(&self, scan: &Scan) -> bool {
        let Some(tab) = memchr::memchr(b'\t', &self.text) else { return true };
        let is_needless = match &self.text[tab + 1..] {
            [b'"', inner @ .., b'"'] => {
                !inner.is_empty() && memchr::memchr2(b'"', b'\t', inner).is_none()
            }
            _ => false,
        };
        scan.fields() == 1 || (is_needless && self.text[0] != b'"')
    }

    /// Splits the text into at most this many fields, with quotes as ordinary characters.
    pub(super) fn split_plainly(&mut self, most_fields: usize) {
        self.ends.extend(memchr::memchr_iter(self.separator, &self.text).take(most_fields - 1));
        self.ends.push(self.text.len());
        self.is_plain = true;
    }

    /// Splits the text, and removes the quotes and escapes.
    pub(super) fn split(&mut self, escape: Escape) {
        let mut reading = Reading::new(self.separator, escape);
        let (mut read, mut written) = (0, 0);
        loop {
            let ordinary = reading.ordinary_bytes(&self.text[read..]);
            self.text.copy_within(read..read + ordinary, written);
            (read, written) = (read + ordinary, written + ordinary);
            let Some(&byte) = self.text.get(read) else { break };
            read += 1;
            match reading.step(byte) {
                Effect::Drop => continue,
                Effect::Replace => written -= 1,
                Effect::EndField => self.ends.push(written),
                Effect::Keep => {}
            }
            self.text[written] = byte;
            written += 1;
        }
        self.text.truncate(written);
        self.ends.push(written);
        self.is_plain = false;
    }

    /// The lines, until the record is split, and afterwards too if it [is plain](Self::is_plain).
    /// Otherwise they have then lost their quotes and escapes.
    pub fn text(&self) -> &[u8] {
        &self.text
    }

    /// Whether the line was split without regard to quotes, so that its fields still have theirs.
    pub fn is_plain(&self) -> bool {
        self.is_plain
    }

    pub fn separator(&self) -> u8 {
        self.separator
    }

    pub fn len(&self) -> usize {
        self.ends.len()
    }

    pub fn field(&self, index: usize) -> &[u8] {
        let start = index.checked_sub(1).map_or(0, |before| self.ends[before] + 1);
        &self.text[start..self.ends[index]]
    }

    pub fn fields(&self) -> impl ExactSizeIterator<Item = &[u8]> + Clone {
        (0..self.len()).map(|index| self.field(index))
    }

    /// The number of the fields that hold more than white space.
    pub fn filled_fields(&self) -> usize {
        self.fields().filter(|field| !field.trim_ascii().is_empty()).count()
    }
}
