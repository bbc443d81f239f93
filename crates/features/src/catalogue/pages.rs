//! The pages of a catalogue, which hold the names of its features.

use std::ops::Range;

use rotamax_algorithm::varint;
use rotamax_base::Result;
use rotamax_kernel::mix;

use super::header::{CatalogueHeader, damaged};

/// A page has this many features, unless that would make more than [`MOST_PAGES`] pages.
const PAGE_FEATURES: u32 = 1 << 16;
const MOST_PAGES: u32 = 256;

/// How the features of a catalogue are cut into pages.
///
/// A page is the names of its features, in order, each after its length. A term's name is its text,
/// a numbered feature's is the bytes of its index, and a bin's or a vector's is empty.
#[derive(Clone, Copy, Debug)]
pub struct Pages {
    features: u32,
    page_features: u32,
}

impl Pages {
    /// The pages of a catalogue that has `features` features.
    pub fn new(features: u32) -> Self {
        Self { features, page_features: features.div_ceil(MOST_PAGES).max(PAGE_FEATURES) }
    }

    /// How many pages there are.
    pub fn count(self) -> u32 {
        self.features.div_ceil(self.page_features)
    }

    /// The features on one page.
    pub fn features_on(self, page: u32) -> Range<u32> {
        let start = page * self.page_features;
        start..start.saturating_add(self.page_features).min(self.features)
    }

    /// The page that a feature is on.
    pub fn page_of(self, feature: u32) -> u32 {
        feature / self.page_features
    }
}

/// Reads a catalogue's pages in order, and keeps its place among the header's runs.
#[derive(Default)]
pub(super) struct PageReader {
    run: usize,
    offset: u32,
}

impl PageReader {
    /// Calls `visit` with the number of each feature's run, its offset in that run, and its name.
    pub fn read(
        &mut self,
        header: &CatalogueHeader,
        mut page: &[u8],
        mut visit: impl FnMut(usize, u32, &[u8]),
    ) -> Result<()> {
        while !page.is_empty() {
            let run = header.contents.runs.get(self.run).ok_or_else(damaged)?;
            if self.offset == run.features {
                *self = Self { run: self.run + 1, offset: 0 };
                continue;
            }
            visit(self.run, self.offset, take_name(&mut page)?);
            self.offset += 1;
        }
        Ok(())
    }
}

impl CatalogueHeader {
    /// The key of the feature that has this name, and is at this offset in the run with this
    /// number.
    pub(super) fn key_of(&self, run: usize, offset: u32, name: &[u8]) -> u64 {
        let group = self.contents.runs[run].group;
        match &self.contents.groups {
            Some(groups) if groups.is_by_place(group) => groups.bin_key(group, offset),
            Some(groups) => groups.term_key(group, name),
            None => self.key_of_index(run, index_named(name)),
        }
    }

    /// The key of a numbered feature in the run with this number. An absence's is a hash of the index.
    pub(super) fn key_of_index(&self, run: usize, index: u64) -> u64 {
        if self.is_absence(run) { mix(index ^ u64::from_le_bytes(*b"\0absence")) } else { index }
    }
}

/// Appends a name to a page, preceded by its length.
pub fn write_name(page: &mut Vec<u8>, name: &[u8]) {
    varint::write(page, name.len() as u64);
    page.extend_from_slice(name);
}

/// Takes what [`write_name`] wrote off the front of `bytes`.
#[inline]
pub fn take_name<'a>(bytes: &mut &'a [u8]) -> Result<&'a [u8]> {
    let length = varint::take(bytes).and_then(|it| usize::try_from(it).ok());
    length.and_then(|length| bytes.split_off(..length)).ok_or_else(damaged)
}

/// The name of a numbered feature: the little-endian bytes of its index, without the high zeros.
pub fn index_name(index: &[u8; 8]) -> &[u8] {
    &index[..8 - u64::from_le_bytes(*index).leading_zeros() as usize / 8]
}

/// Undoes [`index_name`].
pub(super) fn index_named(name: &[u8]) -> u64 {
    name.iter().rev().fold(0, |index, &byte| index << 8 | u64::from(byte))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_of_any_length_and_indices_of_any_size_come_back() {
        let (names, mut page) = ([0, 1, 127, 128, 70_000].map(|n| vec![b'x'; n]), Vec::new());
        names.iter().for_each(|name| write_name(&mut page, name));
        let mut rest = &page[..];
        names.iter().for_each(|name| assert_eq!(take_name(&mut rest).unwrap(), name));
        assert!(rest.is_empty());
        for index in [0, 1, 255, 256, 1 << 40, u64::MAX] {
            assert_eq!(index_named(index_name(&index.to_le_bytes())), index);
        }
    }

    #[test]
    fn the_pages_cover_every_feature_once() {
        for features in [0, 1, PAGE_FEATURES, PAGE_FEATURES + 1, 30_000_001, u32::MAX] {
            let (pages, mut end) = (Pages::new(features), 0);
            for page in 0..pages.count() {
                let range = pages.features_on(page);
                assert_eq!((range.start, pages.page_of(range.end - 1)), (end, page));
                end = range.end;
            }
            assert!(end == features && pages.count() <= MOST_PAGES);
        }
    }
}
