//! Reads a stored catalogue from start to end, without holding the names of its features.

use std::io::{BufRead, Read};

use rotamax_algorithm::varint;
use rotamax_base::{Digest, Hasher, Result};

use super::{
    header::{CatalogueHeader, damaged},
    pages::Pages,
    stored::split_version,
};

/// This much is read first in search of a header's end, and then twice as much each time.
const FIRST_READ_BYTES: u64 = 256 << 10;
/// The names are passed on in pieces of about this size.
const PIECE_BYTES: usize = 256 << 10;
const LONGEST_VARINT_BYTES: usize = 10;

impl CatalogueHeader {
    /// Reads the header at the start of a stored catalogue, and returns it with its length. Returns
    /// `None` for versions 1 and 2, which only [`crate::Catalogue::from_bytes`] reads.
    pub fn read_from(mut stored: impl Read) -> Result<Option<(Self, u64)>> {
        let mut bytes = Vec::new();
        loop {
            let wanted = FIRST_READ_BYTES.max(bytes.len() as u64);
            let read = (&mut stored).take(wanted).read_to_end(&mut bytes)?;
            let (version @ 3.., rest) = split_version(&bytes) else { return Ok(None) };
            match Self::take(version, rest)? {
                Some((header, rest)) if header.is_sound() => {
                    return Ok(Some((header, (bytes.len() - rest.len()) as u64)));
                }
                None if read > 0 => {}
                _ => return Err(damaged()),
            }
        }
    }

    /// Passes all that follows this header through `visit`, and returns the digest of each page.
    pub fn stream_pages(
        &self,
        stored: impl BufRead,
        visit: &mut dyn FnMut(&[u8]) -> Result<()>,
    ) -> Result<Vec<Digest>> {
        Ok(self.stream_sized_pages(stored, visit)?.into_iter().map(|it| it.0).collect())
    }

    /// Like [`Self::stream_pages`], and also returns the length of each page.
    pub fn stream_sized_pages(
        &self,
        mut stored: impl BufRead,
        visit: &mut dyn FnMut(&[u8]) -> Result<()>,
    ) -> Result<Vec<(Digest, u64)>> {
        let (pages, mut piece) = (Pages::new(self.stats().shape.features), Vec::new());
        let mut digests = Vec::new();
        for page in 0..pages.count() {
            let (mut hasher, mut bytes, features) = (Hasher::default(), 0, pages.features_on(page));
            for feature in features.clone() {
                copy_name(&mut stored, &mut piece)?;
                if piece.len() >= PIECE_BYTES || feature + 1 == features.end {
                    hasher.update(&piece);
                    bytes += piece.len() as u64;
                    visit(&piece)?;
                    piece.clear();
                }
            }
            digests.push((hasher.finish(), bytes));
        }
        if stored.fill_buf()?.is_empty() { Ok(digests) } else { Err(damaged()) }
    }
}

/// Appends the next name to `out`, with the length that precedes it.
fn copy_name(stored: &mut impl BufRead, out: &mut Vec<u8>) -> Result<()> {
    let start = out.len();
    let length = loop {
        let byte = stored.fill_buf()?.first().filter(|_| out.len() - start < LONGEST_VARINT_BYTES);
        out.push(*byte.ok_or_else(damaged)?);
        stored.consume(1);
        if let Some(length) = varint::take(&mut &out[start..]) {
            break length;
        }
    };
    let copied = stored.take(length).read_to_end(out)?;
    if copied as u64 == length { Ok(()) } else { Err(damaged()) }
}
