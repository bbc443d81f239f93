//! One feature of a catalogue, and a walk over all of them that needs only a page at a time.

use rotamax_base::Result;

use super::{
    header::{CatalogueHeader, FeatureRun},
    pages::{PageReader, index_named},
};

/// One feature, as the header and its page describe it.
#[derive(Clone, Copy)]
pub struct Feature<'a> {
    pub(super) header: &'a CatalogueHeader,
    /// The number of its run.
    pub(super) run: usize,
    /// Its place in that run, which matters only for a number column or a vector.
    pub(super) offset: u32,
    /// Its name as the page has it.
    pub(super) stored: &'a [u8],
}

impl Feature<'_> {
    /// See [`crate::Catalogue::feature_keys`].
    pub fn key(&self) -> u64 {
        self.header.key_of(self.run, self.offset, self.stored)
    }

    /// See [`crate::Catalogue::feature_name`].
    pub fn name(&self) -> String {
        let CatalogueHeader { contents, index_names, .. } = self.header;
        let group = contents.runs[self.run].group;
        match &contents.groups {
            Some(groups) if contents.runs[self.run].is_text_presence() => {
                match self.header.text_presence().len() {
                    1 => "text is present".into(),
                    _ => groups.term_name(group, "text is present"),
                }
            }
            Some(groups) if groups.bins(group) > 0 => groups.bin_name(group, self.offset),
            Some(groups) if groups.is_vector(group) => {
                let basis = self.header.basis_of_run(self.run).expect("the header is sound");
                let which = match self.offset as usize {
                    place if place < basis.length() => format!("[{place}]"),
                    place if place < basis.width() => " is long".into(),
                    _ => " is present".into(),
                };
                groups.term_name(group, &which)
            }
            Some(groups) => groups.term_name(group, &String::from_utf8_lossy(self.stored)),
            None => {
                let column = match index_named(self.stored) {
                    index if index < index_names.len() as u64 => {
                        index_names.get(index as usize).into()
                    }
                    index => index.to_string(),
                };
                column + if self.header.is_absence(self.run) { " is missing" } else { "" }
            }
        }
    }

    /// See [`crate::Catalogue::idf`].
    pub fn idf(&self) -> f32 {
        let FeatureRun { group, factor, .. } = self.header.contents.runs[self.run];
        match &self.header.contents.groups {
            Some(groups) if groups.bins(group) > 0 => {
                factor * groups.bin_damping(group, self.offset)
            }
            Some(groups) => factor * groups.damping(group, || self.key()),
            None => 1.0,
        }
    }
}

/// A catalogue whose pages can be read in order, though they need not be in memory together.
pub trait CataloguePages: Sync {
    /// Everything but the names of the features.
    fn header(&self) -> &CatalogueHeader;

    /// Calls `visit` with the bytes of each page in turn.
    fn visit_pages(&self, visit: &mut dyn FnMut(&[u8]) -> Result<()>) -> Result<()>;

    /// Calls `visit` with each feature in turn.
    fn visit_features(&self, visit: &mut dyn FnMut(Feature) -> Result<()>) -> Result<()> {
        let (header, mut reader, mut result) = (self.header(), PageReader::default(), Ok(()));
        self.visit_pages(&mut |page| {
            reader.read(header, page, |run, offset, stored| {
                if result.is_ok() {
                    result = visit(Feature { header, run, offset, stored });
                }
            })?;
            result.clone()
        })
    }
}
