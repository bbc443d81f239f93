//! Objects that are cut into numbered sections, so that a reader can fetch only those it needs.
//!
//! Each exchange of ingest uses this layout: every task writes one object with a section for each
//! reader, and every reader fetches its section of all the objects. An object begins with an
//! index, which has the offset of each section and of the end, as little-endian `u64`.

use std::ops::Range;

use rotamax_base::{Error, Result};
use rotamax_kernel::prefetch;

const OFFSET_BYTES: usize = size_of::<u64>();

/// The bytes of an object's index that say where these sections are.
pub fn index_range(sections: Range<u32>) -> Range<u64> {
    let position = |entry: u32| u64::from(entry) * OFFSET_BYTES as u64;
    position(sections.start)..position(sections.end) + OFFSET_BYTES as u64
}

/// Reads the part of an index that [`index_range`] names: where each section starts, and lastly
/// where they end.
pub fn read_offsets(index: &[u8]) -> Result<Vec<u64>> {
    let offsets = Vec::from_iter(index.as_chunks().0.iter().copied().map(u64::from_le_bytes));
    if offsets.is_sorted() { Ok(offsets) } else { Err(damaged()) }
}

/// One section of an object that is in memory.
pub fn section(object: &[u8], number: u32) -> Result<&[u8]> {
    let part = |range: Range<u64>| object.get(range.start as usize..range.end as usize);
    let offsets = read_offsets(part(index_range(number..number + 1)).ok_or_else(damaged)?)?;
    part(offsets[0]..offsets[1]).ok_or_else(damaged)
}

/// Consecutive sections of one object, which have been read from wherever it is.
pub struct SectionRange<B> {
    bytes: B,
    /// From [`read_offsets`].
    offsets: Vec<u64>,
}

impl<B: AsRef<[u8]>> SectionRange<B> {
    /// Wraps `bytes`, which is the part of the object from the first of the `offsets` to the last.
    pub fn new(bytes: B, offsets: Vec<u64>) -> Self {
        assert_eq!(bytes.as_ref().len() as u64, offsets[offsets.len() - 1] - offsets[0]);
        Self { bytes, offsets }
    }

    /// The section at this place in the range.
    pub fn get(&self, place: usize) -> &[u8] {
        let [start, end] = [place, place + 1].map(|it| self.offsets[it] - self.offsets[0]);
        &self.bytes.as_ref()[start as usize..end as usize]
    }

    /// All the sections in the range, in order.
    pub fn all(&self) -> Vec<&[u8]> {
        (0..self.offsets.len() - 1).map(|place| self.get(place)).collect()
    }
}

fn damaged() -> Error {
    Error::damaged("the index of an object that ingest made is damaged")
}

/// Joins the same section of many objects. Each may have only a row or two, so they are prefetched.
pub fn concat(sections: &[&[u8]]) -> Vec<u8> {
    const AHEAD: usize = 8;
    let mut joined = Vec::with_capacity(sections.iter().map(|it| it.len()).sum());
    for (place, section) in sections.iter().enumerate() {
        sections.get(place + AHEAD).inspect(|it| prefetch(it.as_ptr(), (it.len() + 63).min(512)));
        joined.extend_from_slice(section);
    }
    joined
}

/// Makes an object that has these sections.
pub fn join(sections: Vec<Vec<u8>>) -> Vec<u8> {
    let mut object = SectionWriter::new(sections.len() as u32, sections.iter().map(Vec::len).sum());
    (0..).zip(sections).for_each(|(number, section)| object.section(number).extend(section));
    object.finish()
}

/// Writes an object's sections in ascending order.
pub struct SectionWriter {
    bytes: Vec<u8>,
    sections: u32,
    /// How many entries of the index have been written.
    offsets_written: u32,
}

impl SectionWriter {
    /// Starts an object of `sections` sections, which together take about `body_bytes`.
    pub fn new(sections: u32, body_bytes: usize) -> Self {
        let index_bytes = index_range(0..sections).end as usize;
        let mut bytes = Vec::with_capacity(index_bytes + body_bytes);
        bytes.resize(index_bytes, 0);
        Self { bytes, sections, offsets_written: 0 }
    }

    /// Ends all earlier sections. What is then appended to the result belongs to this one.
    pub fn section(&mut self, number: u32) -> &mut Vec<u8> {
        assert!(number <= self.sections && number + 1 >= self.offsets_written);
        let offset = (self.bytes.len() as u64).to_le_bytes();
        let index = self.bytes.as_chunks_mut().0;
        index[self.offsets_written as usize..number as usize + 1].fill(offset);
        self.offsets_written = number + 1;
        &mut self.bytes
    }

    /// The whole object. Sections that were never begun are empty.
    pub fn finish(mut self) -> Vec<u8> {
        self.section(self.sections);
        self.bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sections_that_are_skipped_are_empty() {
        let mut writer = SectionWriter::new(5, 0);
        writer.section(1).extend(b"one");
        writer.section(1).extend(b" more");
        writer.section(3).extend(b"three");
        let object = writer.finish();
        let sections = Vec::from_iter((0..5).map(|number| section(&object, number).unwrap()));
        assert_eq!(sections, [&b""[..], b"one more", b"", b"three", b""]);
        assert!(section(&object[..object.len() - 1], 3).is_err());
    }
}
