//! How the leader asks a run's nodes to write the model's large files, and how they answer.
//!
//! | File in the state | What it says |
//! |---|---|
//! | `writing-N.json` | Round N: who is to write which files, or to read which stretches back. It ends all earlier rounds. |
//! | `written-N-S.json` | Share S of that round is done, or has failed. |

use rotamax_base::Result;
use rotamax_model::{Delivery, LargeFile, ModelDraft, Stretch};
use rotamax_wire::{JobId, NodeSpec};
use serde::{Deserialize, Serialize};

/// A file's requests take about as long as this many of its bytes.
const FILE_COST_BYTES: u64 = 4 << 20;

/// One step of an attempt at writing the model.
#[derive(Clone, Serialize, Deserialize)]
pub struct Round {
    /// The incarnation of the leader's process. Two leaders' rounds differ at least in this.
    pub leader: u64,
    pub job: JobId,
    /// It is `None` if the leader writes the model alone.
    pub draft: Option<ModelDraft>,
    pub shares: Vec<Share>,
    /// A larger file is left to be read back in the next round.
    pub most_read_back_bytes: u64,
}

/// What one process is to do in a round.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Share {
    pub node: String,
    /// A node that has been started again is another process, and so never writes a file a second time.
    pub incarnation: u64,
    /// The files to write, with about their sizes.
    pub files: Vec<(LargeFile, u64)>,
    pub stretches: Vec<Stretch>,
}

impl Share {
    fn empty(node: &NodeSpec) -> Self {
        let (incarnation, node) = (node.incarnation, node.peer.name.to_string());
        Self { node, incarnation, files: Vec::new(), stretches: Vec::new() }
    }

    pub fn bytes(&self) -> u64 {
        self.files.iter().map(|it| it.1).chain(self.stretches.iter().map(Stretch::bytes)).sum()
    }
}

pub type Report = Result<Vec<Delivery>>;

pub fn round_name(number: u32) -> String {
    format!("writing-{number}.json")
}

pub fn report_name(round: u32, share: usize) -> String {
    format!("written-{round}-{share}.json")
}

/// Gives each file, from the largest down, to the first of the nodes that have the least so far.
pub fn deal(mut files: Vec<(LargeFile, u64)>, nodes: &[NodeSpec]) -> Vec<Share> {
    let mut shares = Vec::from_iter(nodes.iter().map(|it| (0, Share::empty(it))));
    files.sort_by_key(|&(_, bytes)| std::cmp::Reverse(bytes));
    for file in files {
        let (load, share) = shares.iter_mut().min_by_key(|it| it.0).expect("there are nodes");
        *load += file.1 + FILE_COST_BYTES;
        share.files.push(file);
    }
    shares.into_iter().map(|it| it.1).filter(|it| !it.files.is_empty()).collect()
}

/// Gives the stretches to the nodes in turn.
pub fn deal_stretches(stretches: &[Stretch], nodes: &[NodeSpec]) -> Vec<Share> {
    let share = |(first, node)| {
        let own = stretches.iter().skip(first).step_by(nodes.len());
        Share { stretches: own.cloned().collect(), ..Share::empty(node) }
    };
    nodes.iter().take(stretches.len()).enumerate().map(share).collect()
}
