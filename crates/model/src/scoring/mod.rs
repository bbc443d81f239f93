//! Scoring, split by class block as training is. It knows no files or threads.
//!
//! Each class block adds its share to a [`Partial`] for each [`Query`]. Partials merge in any
//! order to the same bits, so a cluster's answer is one machine's answer.

mod exp_sum;
mod feature_set;
mod partial;
mod selection;
mod table;
mod weights;

use rotamax_base::Result;
use serde::{Deserialize, Serialize};

pub(crate) use self::weights::MAX_WIDTH;
pub use self::{
    partial::{Partial, Scored},
    selection::{ReadAt, Selection, streamed_squared_norm},
    table::{ScoreTable, TableSize},
    weights::{BlockSummary, Row, Weights, squared_norm},
};

/// A row to score, in the model's own numbers for classes and features.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Query {
    /// The true class, if the row has a label that the model knows.
    pub class: Option<u32>,
    pub nonzeros: Vec<(u32, f32)>,
}

impl From<rotamax_data::EncodedRow> for Query {
    fn from(row: rotamax_data::EncodedRow) -> Self {
        Self { class: row.class, nonzeros: row.features.into_iter().zip(row.values).collect() }
    }
}

/// Adds one class block's share to each query's partial. To score a block more than once, or many
/// blocks quickly, make a [`ScoreTable`].
pub fn score(block: &impl Weights, queries: &[Query], partials: &mut [Partial]) -> Result<()> {
    ScoreTable::new([block]).map(|table| table.score(queries, partials))
}
