//! Scores rows a few class blocks at a time. This module knows nothing about files or threads.
//!
//! Each class block adds its share to a [`Partial`] for each [`Query`]. Partials merge in any
//! order to the same bits, so a cluster's answer is one machine's answer. Only a compact file, which
//! no cluster scores, may have tables that [estimate].

mod block_sums;
mod builder;
mod class_set;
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

use std::{collections::BTreeMap, sync::Arc};

use rotamax_base::{Error, Result};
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
    class_set::ClassSet,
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
    /// If it is set, every other class gets the lowest score, so these share all the probability.
    #[serde(skip)]
    pub allowed: Option<Arc<ClassSet>>,
}

impl Query {
    /// Returns a query that may be given any class.
    pub fn new(class: Option<u32>, nonzeros: Vec<(u32, f32)>) -> Self {
        Self { class, nonzeros, allowed: None }
    }

    /// Returns whether the row may be given this class.
    pub fn allows(&self, class: u32) -> bool {
        self.allowed.as_ref().is_none_or(|it| it.contains(class))
    }

    /// Encodes queries for a node. The list comes first, and then each distinct set of allowed classes with its rows.
    pub fn encode_all(queries: &[Self]) -> Vec<u8> {
        let mut sets = BTreeMap::<_, Vec<usize>>::new();
        for (row, query) in queries.iter().enumerate() {
            query.allowed.iter().for_each(|set| sets.entry(set).or_default().push(row));
        }
        postcard::to_stdvec(&(queries, sets)).expect("queries are plain data")
    }

    /// Undoes [`Self::encode_all`].
    pub fn decode_all(bytes: &[u8]) -> Result<Vec<Self>> {
        let ((mut queries, sets), mut rest): ((Vec<Self>, usize), _) =
            postcard::take_from_bytes(bytes).map_err(Error::bad_input)?;
        for _ in 0..sets.min(queries.len()) {
            let ((set, rows), after): ((Arc<ClassSet>, Vec<u32>), _) =
                postcard::take_from_bytes(rest).map_err(Error::bad_input)?;
            for row in rows {
                let query = queries.get_mut(row as usize);
                query.ok_or_else(|| Error::bad_input("there is no such row"))?.allowed =
                    Some(set.clone());
            }
            rest = after;
        }
        Ok(queries)
    }
}

impl From<rotamax_sources::EncodedRow> for Query {
    fn from(row: rotamax_sources::EncodedRow) -> Self {
        Self::new(row.class, row.features.into_iter().zip(row.values).collect())
    }
}
