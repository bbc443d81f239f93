//! Steps that lack memory until something other than a step gives it up.

use rotamax_base::ByteSize;
use rotamax_wire::NodeName;

use crate::{cluster::Cluster, membership::Member};

/// A step that cannot start, because slices or stalled steps hold the memory of every node that could
/// run it.
pub(crate) struct BlockedStep {
    /// The nodes whose slices it may borrow from.
    pub nodes: Vec<NodeName>,
    pub memory_bytes: u64,
    /// In words that follow "waiting for".
    pub reason: String,
}

impl BlockedStep {
    /// For a step that only the machine of `node` can run, and whose tasks may have only `most_bytes`.
    pub(super) fn on_machine(node: &NodeName, memory_bytes: u64, most_bytes: u64) -> Self {
        let [wanted, most] = [memory_bytes, most_bytes].map(ByteSize);
        let reason = format!(
            "{wanted} of memory on {node}, which has its files and only {most} for tasks. Raise that \
             node's --memory, or delete jobs"
        );
        Self { nodes: Vec::new(), memory_bytes, reason }
    }

    /// Returns `None` if one of these nodes will have the memory once its running steps have ended.
    pub(super) fn among(cluster: &Cluster, nodes: &[&Member], memory_bytes: u64) -> Option<Self> {
        let (mut with_slices, mut for_files) = (Vec::new(), None);
        for member in nodes {
            if cluster.tasks.ingest_memory_bytes(member) < memory_bytes {
                with_slices.push(member.name().clone());
            } else {
                for_files = Some(cluster.tasks.memory_held_for_files(member, memory_bytes)?);
            }
        }
        // A file may answer at any moment, so no slice is given up in its place.
        let (nodes, reason) = match for_files {
            Some(reason) => (Vec::new(), reason),
            None if nodes.is_empty() => return None,
            None => {
                let bytes = ByteSize(memory_bytes);
                (
                    with_slices,
                    format!("{bytes} of memory on one node, where jobs' slices leave less"),
                )
            }
        };
        Some(Self { nodes, memory_bytes, reason })
    }
}
