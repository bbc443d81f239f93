//! One node's share of a query, and that node's answer.

use rotamax_base::Error;
use rotamax_model::Partial;
use serde::{Deserialize, Serialize};

use crate::{NodeName, Object, Peer};

/// The most memory that one request's answers may take, as [`rotamax_model::row_bytes`] counts them,
/// unless there is only one row. The reply then fits in a message.
pub const MOST_ANSWER_BYTES: usize = 10 << 20;

/// Asks a node to read some class blocks on its disk, and to score queries against them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Score {
    /// The class blocks. Their hashes determine the job and the epoch, so the request names
    /// neither.
    pub blocks: Vec<Object>,
    /// What to compute from them.
    pub work: ScoreWork,
    /// Other nodes, to which this one *relays* the query, and whose answers it adds to its own. Their names rise,
    /// and follow its own, so no nodes that hold memory for queries can wait for each other in a circle.
    pub relayed: Vec<RelayedShare>,
    /// The user whose query a node is relaying. Only a node may set this.
    pub relayed_for: Option<String>,
}

impl Score {
    /// Makes a request that one node answers by itself.
    pub fn alone(blocks: Vec<Object>, work: ScoreWork) -> Self {
        Self { blocks, work, relayed: Vec::new(), relayed_for: None }
    }
}

/// The class blocks that another node is to score.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RelayedShare {
    /// The node that has them.
    pub node: Peer,
    /// See [`Score::blocks`].
    pub blocks: Vec<Object>,
}

/// What a [`Score`] request computes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum ScoreWork {
    /// Score some queries, which the caller sends after the go-ahead.
    Queries {
        /// How many queries there are.
        rows: u32,
        /// How many of the best classes to return for each.
        top: u32,
        /// The length of the list of queries, as it is sent.
        bytes: u64,
    },
    /// Add up the squares of each block's weights, for the penalty in the objective.
    SquaredNorms,
}

/// The part of an answer that comes from some of a model's class blocks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Scores {
    /// For each query, its best classes among these blocks and their share of its normalizer.
    pub partials: Vec<Partial>,
    /// Each class block's index, and its share of `‖W‖²`.
    pub squared_norms: Vec<(u32, f64)>,
    /// The blocks that are left out because their nodes have no copy, as after the model has been moved.
    pub absent: Vec<Object>,
    /// The nodes of [`Score::relayed`] whose shares are left out. Each has its error, if it was asked.
    pub unanswered: Vec<(NodeName, Option<Error>)>,
}

impl Scores {
    /// Adds the part of the answer that comes from other class blocks.
    pub fn merge(&mut self, other: Self) {
        if self.partials.is_empty() {
            self.partials = other.partials;
        } else {
            self.partials.iter_mut().zip(&other.partials).for_each(|(it, other)| it.merge(other));
        }
        self.squared_norms.extend(other.squared_norms);
        self.absent.extend(other.absent);
        self.unanswered.extend(other.unanswered);
    }
}
