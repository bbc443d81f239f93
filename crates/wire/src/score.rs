//! A query's share for one node, and that node's answer.

use rotamax_model::Partial;
use serde::{Deserialize, Serialize};

use crate::Object;

/// The most that one request's rows and answers may take, as `rotamax_model::row_bytes` counts
/// them, unless there is only one row. Every node can spare this beside its slice.
pub const BATCH_BYTES: usize = 2 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Score {
    /// Class blocks that the node holds. Their hashes fix the job and the epoch.
    pub blocks: Vec<Object>,
    pub work: ScoreWork,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum ScoreWork {
    /// `bytes` bytes follow: a list of `rows` queries.
    Queries {
        rows: u32,
        top: u32,
        bytes: u64,
    },
    SquaredNorms,
}

/// What some of a model's class blocks say.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Scores {
    /// One for each query.
    pub partials: Vec<Partial>,
    /// Each class block's index, and its share of `‖W‖²`.
    pub squared_norms: Vec<(u32, f64)>,
}

impl Scores {
    /// Takes in what other class blocks say.
    pub fn merge(&mut self, other: Self) {
        if self.partials.is_empty() {
            self.partials = other.partials;
        } else {
            self.partials.iter_mut().zip(&other.partials).for_each(|(it, other)| it.merge(other));
        }
        self.squared_norms.extend(other.squared_norms);
    }
}
