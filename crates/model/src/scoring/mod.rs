//! Scores rows a few class blocks at a time. This module knows nothing about files or threads.
//!
//! Each class block adds its share to a [`Partial`] for each [`Query`]. Partials merge in any
//! order to the same bits, so a cluster's answer is one machine's answer. Only a compact file, which
//! no cluster scores, may have tables that [estimate].

mod block_sums;
mod builder;
mod columns;
mod entries;
mod estimate;
mod exp_sum;
mod feature_set;
mod groups;
mod lists;
mod matrix;
mod partial;
mod selection;
mod size;
mod steps;
mod table;
mod weights;

use serde::{Deserialize, Serialize};

pub(crate) use self::{
    builder::SortedBuilder,
    columns::Columns,
    estimate::ESTIMATED_TABLE_CLASSES,
    feature_set::FeatureSet,
    groups::{GROUP, Group},
    weights::MAX_WIDTH,
};
pub use self::{
    builder::TableBuilder,
    partial::{Partial, Scored},
    selection::{ReadAt, Selection, streamed_squared_norm},
    size::{MAX_TABLE_BLOCKS, TableSize},
    table::ScoreTable,
    weights::{BlockSummary, Row, Weights},
};

/// A row to score, in the model's own numbers for classes and features.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Query {
    /// The true class, if the row has a label that the model knows.
    pub class: Option<u32>,
    /// The row's features and their values.
    pub nonzeros: Vec<(u32, f32)>,
}

impl From<rotamax_sources::EncodedRow> for Query {
    fn from(row: rotamax_sources::EncodedRow) -> Self {
        Self { class: row.class, nonzeros: row.features.into_iter().zip(row.values).collect() }
    }
}
