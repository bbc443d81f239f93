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

/// The highest index on a page of numbered features, plus one.
pub fn width_of_page(mut page: &[u8]) -> Result<u64> {
    let mut width = 0;
    while !page.is_empty() {
        width = index_named(take_name(&mut page)?).saturating_add(1).max(width);
    }
    Ok(width)
}

impl CatalogueHeader {
    /// Whether this is the header of numbered features without names, and `parent` has some for it.
    pub fn lacks_names_of(&self, parent: &Self) -> bool {
        !self.is_text() && self.stored_names().len() == 0 && parent.stored_names().len() > 0
    }

    /// Turns the header of a data set that [lacks](Self::lacks_names_of) its parent's names into that
    /// of its model. `width` is the greatest [`width_of_page`] of the data set.
    pub fn inherit_names(&mut self, parent: &Self, width: u64) {
        let names: Names = parent.stored_names().clone();
        // A file does not say how wide it is, but only a rare column can be absent by chance.
        let scale = self.stats().shape.rows as f64 / parent.stats().shape.rows as f64;
        let runs = parent.contents.runs.iter();
        let common = runs.filter(|run| run.rows as f64 * scale >= LEAST_EXPECTED_ROWS);
        let least_width: u64 = common.map(|run| u64::from(run.features)).sum();
        let is_as_wide =
            width <= names.len() as u64 && (width >= least_width || self.options.same_indices);
        self.options.had_numbered_columns |= parent.options.had_numbered_columns;
        self.options.has_other_width |= parent.options.has_other_width && !parent.has_index_names();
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
    pub(crate) fn inherit_names(&mut self, parent: &CatalogueHeader) -> Result<()> {
        if self.header.lacks_names_of(parent) {
            self.header.inherit_names(parent, width_of_page(&self.pages)?);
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
