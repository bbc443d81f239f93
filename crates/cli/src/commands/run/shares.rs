//! How the leader asks a run's nodes to write the model's large files, and how they answer.
//!
//! | File in the state | What it says |
//! |---|---|
//! | `writing-N.json` | The leader's attempt number N at the model: who is to write which files. It ends all earlier ones. |
//! | `written-N-S.json` | Share S of that attempt has been written and read back, or has failed. |

use rotamax_base::Result;
use rotamax_model::{Delivery, LargeFile, ModelDraft};
use rotamax_wire::{JobId, NodeSpec};
use serde::{Deserialize, Serialize};

/// A file's requests take about as long as this many of its bytes.
const FILE_COST_BYTES: u64 = 4 << 20;

/// One attempt at writing the model.
#[derive(Clone, Serialize, Deserialize)]
pub struct Attempt {
    /// The incarnation of the leader's process. Two leaders' attempts differ at least in this.
    pub leader: u64,
    pub job: JobId,
    /// It is `None` if the leader writes the model alone.
    pub draft: Option<ModelDraft>,
    pub shares: Vec<Share>,
}

/// The files that one process is to write, with about their sizes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Share {
    pub node: String,
    /// A node that has been started again is another process, and so never writes a file a second time.
    pub incarnation: u64,
    pub files: Vec<(LargeFile, u64)>,
}

pub type Report = Result<Vec<Delivery>>;

pub fn attempt_name(number: u32) -> String {
    format!("writing-{number}.json")
}

pub fn report_name(attempt: u32, share: usize) -> String {
    format!("written-{attempt}-{share}.json")
}

/// Gives each file, from the largest down, to the first of the nodes that have the least so far.
pub fn deal(mut files: Vec<(LargeFile, u64)>, nodes: &[NodeSpec]) -> Vec<Share> {
    let share = |it: &NodeSpec| {
        let node = it.peer.name.to_string();
        (0, Share { node, incarnation: it.incarnation, files: Vec::new() })
    };
    let mut shares = Vec::from_iter(nodes.iter().map(share));
    files.sort_by_key(|&(_, bytes)| std::cmp::Reverse(bytes));
    for file in files {
        let (load, share) = shares.iter_mut().min_by_key(|it| it.0).expect("there are nodes");
        *load += file.1 + FILE_COST_BYTES;
        share.files.push(file);
    }
    shares.into_iter().map(|it| it.1).filter(|it| !it.files.is_empty()).collect()
}
