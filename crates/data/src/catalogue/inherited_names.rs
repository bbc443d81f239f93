//! Passes the names of a parent model's columns on to a warm start whose own data has none.
//!
//! Such a child takes its parent's weights by index, so the parent's names are usually true of it
//! too. But data of another width may have gained or lost a column anywhere, or may count from 1.
//! The child then takes no names. It only keeps them, to refuse a table that is in another order.

use std::sync::OnceLock;

use rotamax_base::Result;

use super::{
    Catalogue, CatalogueHeader,
    header::{Inherited, index_named, take_name},
    matching::LEAST_EXPECTED_ROWS,
};
use crate::support::names::Names;

/// The lowest and the highest index of the first features in a catalogue of numbered ones.
#[derive(Clone, Copy)]
pub struct IndexSpan {
    features_left: u64,
    lowest: u64,
    /// The highest index plus one.
    end: u64,
}

impl IndexSpan {
    fn of_first(features: u64) -> Self {
        Self { features_left: features, lowest: u64::MAX, end: 0 }
    }

    /// Whether it needs the catalogue's next page.
    pub fn wants_page(&self) -> bool {
        self.features_left > 0
    }

    /// Takes the next page, or several of them end to end.
    pub fn with_page(mut self, mut page: &[u8]) -> Result<Self> {
        while self.wants_page() && !page.is_empty() {
            let index = index_named(take_name(&mut page)?);
            (self.lowest, self.end) =
                (self.lowest.min(index), self.end.max(index.saturating_add(1)));
            self.features_left -= 1;
        }
        Ok(self)
    }
}

impl CatalogueHeader {
    /// Whether this is the header of numbered features without names, and `parent` has some for it.
    pub fn lacks_names_of(&self, parent: &Self) -> bool {
        !self.is_text() && self.stored_names().len() == 0 && parent.stored_names().len() > 0
    }

    /// The spans that [`Self::inherit_names`] needs, still to be given their pages: that of this data
    /// set's features, and that of the parent's which are too common to be absent here by chance.
    pub fn spans_to_compare(&self, parent: &Self) -> [IndexSpan; 2] {
        let scale = self.stats().shape.rows as f64 / parent.stats().shape.rows as f64;
        let runs = parent.contents.runs.iter();
        let common = runs.take_while(|run| run.rows as f64 * scale >= LEAST_EXPECTED_ROWS);
        [self.stats().shape.features.into(), common.map(|run| u64::from(run.features)).sum()]
            .map(IndexSpan::of_first)
    }

    /// Turns the header of a data set that [lacks](Self::lacks_names_of) its parent's names into that
    /// of its model.
    pub fn inherit_names(&mut self, parent: &Self, [own, common]: [IndexSpan; 2]) {
        let names: Names = parent.stored_names().clone();
        // A file does not say how wide it is, or where it starts to count.
        let reaches_both_ends = own.lowest <= common.lowest && own.end >= common.end;
        let is_as_wide =
            own.end <= names.len() as u64 && (reaches_both_ends || self.options.same_indices);
        self.options.had_numbered_columns |= parent.options.had_numbered_columns;
        if parent.has_index_names() && is_as_wide && !self.options.has_other_width {
            (self.index_names, self.inherited) = (names, Inherited::Names);
        } else {
            self.inherited = Inherited::Order(names);
        }
    }
}

impl Catalogue {
    /// Takes the names of the parent's columns, if this data set has none. See
    /// [`CatalogueHeader::inherit_names`].
    pub(crate) fn inherit_names(&mut self, parent: &Self) -> Result<()> {
        if self.header.lacks_names_of(&parent.header) {
            let [own, common] = self.header.spans_to_compare(&parent.header);
            let spans = [own.with_page(&self.pages)?, common.with_page(&parent.pages)?];
            self.header.inherit_names(&parent.header, spans);
            self.index_by_name = OnceLock::new();
        }
        Ok(())
    }

    /// Whether its [`index_names`](Self::index_names) are its parent's. They then do not say how wide
    /// its own data was.
    pub fn has_inherited_names(&self) -> bool {
        matches!(self.header.inherited, Inherited::Names)
    }

    /// If it could not take the names of its parent's columns, those names in their order.
    pub fn parents_columns(&self) -> impl Iterator<Item = &str> {
        self.header.stored_names().iter().filter(|_| !self.has_index_names())
    }
}
