//! Reads a catalogue's terms back in the form in which ingest counts them.

use rotamax_base::Result;

use super::{
    header::CatalogueHeader,
    pages::{PageReader, index_named},
};

/// A term, a number column or a numbered feature that a model knows.
#[derive(Clone, Copy, Debug)]
pub struct KnownTerm<'a> {
    /// Its feature, which for a number column is the first bin.
    pub feature: u32,
    /// See [`crate::FeatureRun::group`].
    pub group: u16,
    /// Its name as the page has it.
    pub name: &'a [u8],
    /// How many of the model's rows had it.
    pub rows: u64,
}

impl KnownTerm<'_> {
    /// The index of a numbered feature.
    pub fn index(&self) -> u64 {
        index_named(self.name)
    }
}

/// Takes a catalogue's pages in order.
#[derive(Default)]
pub struct KnownTerms {
    pages: PageReader,
    next_feature: u32,
}

impl KnownTerms {
    /// Calls `visit` with each term on the next `page` of the catalogue that has this `header`.
    pub fn read(
        &mut self,
        header: &CatalogueHeader,
        page: &[u8],
        mut visit: impl FnMut(KnownTerm),
    ) -> Result<()> {
        self.pages.read(header, page, |number, offset, name| {
            let (run, feature) = (header.contents.runs[number], self.next_feature);
            self.next_feature += 1;
            let bins = header.contents.groups.as_ref().map_or(0, |it| it.bins(run.group));
            let is_made_up = header.basis_of_run(number).is_some() || header.is_absence(number);
            if !is_made_up && (bins == 0 || offset == 0) {
                // A bin's count is its share of the column's, in which a row counts for two bins.
                let rows = run.rows.saturating_mul(bins.max(2).into()) / 2;
                visit(KnownTerm { feature, group: run.group, name, rows: rows.max(1) });
            }
        })
    }
}
