//! The classes of one score table.

use foldhash::HashMap;
use rotamax_algorithm::{GapRule, RowScale};
use rotamax_kernel::LANES;

use super::{Query, block_sums::NO_SCORE, entries::MAX_COLUMNS};

/// Each block has [`LANES`] *columns*, of which its classes take the first.
#[derive(Debug, Default)]
pub(crate) struct Columns {
    /// The classes of each block.
    pub(super) classes: Vec<Box<[u32]>>,
    pub(super) column_by_class: HashMap<u32, u16>,
    /// The intercept of each column.
    pub(super) intercepts: Vec<f32>,
    /// The model's odds compression. See [`rotamax_algorithm::Calibration`].
    pub(super) odds_compression: f32,
    /// The model's rules for rows that lack a part, with the features numbered as in the queries.
    pub gaps: Vec<GapRule>,
}

impl Columns {
    /// Adds the classes of a block, and returns their first column.
    pub fn add(&mut self, classes: &[u32], intercepts: &[f32], odds_compression: f32) -> usize {
        let first = self.intercepts.len();
        self.classes.extend(classes.chunks(LANES).map(Box::from));
        self.intercepts.extend_from_slice(intercepts);
        self.intercepts.resize(LANES * self.classes.len(), NO_SCORE);
        self.odds_compression = odds_compression;
        assert!(self.intercepts.len() <= MAX_COLUMNS, "too many class blocks share a table");
        self.column_by_class.extend(classes.iter().copied().zip(first as u16..));
        first
    }

    #[inline(always)]
    pub fn scale_of(&self, query: &Query) -> RowScale {
        RowScale::of(&query.nonzeros, &self.gaps, self.odds_compression)
    }

    /// Gives the classes that a query does not allow the score of the columns without a class.
    #[inline(always)]
    pub fn restrict(&self, query: &Query, scores: &mut [f32]) {
        let Some(allowed) = &query.allowed else { return };
        for (scores, classes) in scores.chunks_mut(LANES).zip(&self.classes) {
            for (score, &class) in scores.iter_mut().zip(classes) {
                *score = if allowed.contains(class) { *score } else { NO_SCORE };
            }
        }
    }

    pub fn blocks(&self) -> usize {
        self.classes.len()
    }

    #[inline(always)]
    pub fn class_count(&self) -> u32 {
        self.column_by_class.len() as u32
    }

    #[inline(always)]
    pub fn column_of(&self, class: Option<u32>) -> Option<usize> {
        self.column_by_class.get(&class?).map(|&column| column.into())
    }

    #[inline(always)]
    pub fn class_at(&self, column: usize) -> Option<u32> {
        self.classes.get(column / LANES)?.get(column % LANES).copied()
    }
}
