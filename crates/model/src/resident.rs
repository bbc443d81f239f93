//! Decides when a model on this machine reads all its weights into score tables.
//!
//! That takes many times longer, and far more memory, than reading only the weights that a few rows
//! need. So it is put off until there are signs that many rows will come.

use std::sync::{
    OnceLock,
    atomic::{AtomicBool, Ordering},
};

use rotamax_base::Result;

use crate::{Query, ScoreTable, row_bytes, scorer::USUAL_BATCH_BYTES, scoring::FeatureSet};

/// A model's score tables, once they have been read.
#[derive(Default)]
pub(crate) struct Resident {
    tables: OnceLock<Vec<ScoreTable>>,
    has_scored: AtomicBool,
}

impl Resident {
    /// Whether these queries call for all the weights: they are not the first, or fill a batch.
    pub fn is_worth_loading(&self, queries: &[Query]) -> bool {
        let bytes = || queries.iter().map(|it| row_bytes(it.nonzeros.len(), 0)).sum::<usize>();
        self.is_loaded()
            || self.has_scored.swap(true, Ordering::Relaxed)
            || bytes() > USUAL_BATCH_BYTES / 4
    }

    pub fn is_loaded(&self) -> bool {
        self.tables.get().is_some()
    }

    /// Returns the tables, which `load` makes the first time.
    pub fn get(&self, load: impl FnOnce() -> Result<Vec<ScoreTable>>) -> Result<&[ScoreTable]> {
        Ok(match self.tables.get() {
            Some(tables) => tables,
            None => load().map(|tables| self.tables.get_or_init(|| tables))?,
        })
    }
}

/// Returns the features that these queries have, in a model with this many.
pub(crate) fn features_of(queries: &[Query], features: u32) -> FeatureSet {
    FeatureSet::new(features, queries.iter().flat_map(|query| &query.nonzeros).map(|it| it.0))
}
