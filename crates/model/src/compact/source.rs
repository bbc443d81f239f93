//! What a compact file is made from.

use std::path::Path;

use rotamax_base::Result;
use rotamax_features::{CatalogueHeader, CataloguePages};

use crate::{BlockWeights, Blocks, Provenance, Scorer, UnloadedFolder};

/// A model that can be read from start to end. Unlike a [`Scorer`], it need not have the names of its
/// features in memory.
pub trait CompactSource {
    /// See [`Scorer::provenance`].
    fn provenance(&self) -> &Provenance;
    /// See [`Scorer::path`].
    fn path(&self) -> Option<&Path>;
    /// Returns all of the catalogue but the names of the features.
    fn header(&self) -> &CatalogueHeader;
    /// Shows `visit` the bytes of the catalogue's pages in order, in pieces of any size.
    fn visit_names(&self, visit: &mut dyn FnMut(&[u8]) -> Result<()>) -> Result<()>;
    /// See [`Scorer::squared_norm`].
    fn squared_norm(&self) -> Result<f64>;
    /// See [`Scorer::penalty`].
    fn penalty(&self) -> f64;
    /// See [`Scorer::blocks`].
    fn blocks(&self, scratch: &Path) -> Result<Blocks<'_>>;
}

impl CompactSource for &dyn Scorer {
    fn provenance(&self) -> &Provenance {
        Scorer::provenance(*self)
    }

    fn path(&self) -> Option<&Path> {
        Scorer::path(*self)
    }

    fn header(&self) -> &CatalogueHeader {
        self.catalogue().header()
    }

    fn visit_names(&self, visit: &mut dyn FnMut(&[u8]) -> Result<()>) -> Result<()> {
        self.catalogue().visit_pages(visit)
    }

    fn squared_norm(&self) -> Result<f64> {
        Scorer::squared_norm(*self)
    }

    fn penalty(&self) -> f64 {
        Scorer::penalty(*self)
    }

    fn blocks(&self, scratch: &Path) -> Result<Blocks<'_>> {
        Scorer::blocks(*self, scratch)
    }
}

impl CompactSource for UnloadedFolder {
    fn provenance(&self) -> &Provenance {
        &self.manifest().provenance
    }

    fn path(&self) -> Option<&Path> {
        Some(self.path())
    }

    fn header(&self) -> &CatalogueHeader {
        self.header()
    }

    fn visit_names(&self, visit: &mut dyn FnMut(&[u8]) -> Result<()>) -> Result<()> {
        self.visit_names(visit)
    }

    fn squared_norm(&self) -> Result<f64> {
        Ok(self.manifest().class_blocks.iter().map(|block| block.squared_norm).sum())
    }

    fn penalty(&self) -> f64 {
        self.manifest().penalty
    }

    fn blocks(&self, _: &Path) -> Result<Blocks<'_>> {
        Ok(Blocks::new(self.manifest().class_blocks.len(), |it, room| {
            BlockWeights::of(&self.block(it)?, room)
        }))
    }
}
