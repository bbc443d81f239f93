//! Has the copies of an object that are to stay read in full, before any other copy is removed.
//!
//! A node's report only says that a file of that name exists, and the scrubber may not have read it
//! for days. A copy that fails is set aside by its node, so the next review chooses others to stay.

use std::{collections::BTreeMap, sync::Arc};

use rotamax_base::Digest;
use rotamax_wire::{NodeName, StoredCopy, VerifyCopies};

use super::{Excess, NodeCopy};
use crate::{cluster::Cluster, tasks::TaskHandle};

/// A node is given no more copies to verify while it has this many bytes of them. That keeps each
/// result recent when it is used.
const MAX_BYTES_PER_NODE: u64 = 256 << 20;
/// A small copy counts as this many bytes, which bounds the length of a task.
const LEAST_BYTES_PER_COPY: u64 = 32 << 10;

/// A copy, and the task that verifies it together with others on its node.
struct Check {
    node: NodeName,
    copy: StoredCopy,
    task: Arc<TaskHandle<VerifyCopies>>,
}

/// The checks of one object's copies, and the copies that were surplus when they began.
#[derive(Default)]
struct Verification {
    checks: Vec<Check>,
    surplus: Vec<NodeCopy>,
}

/// The verifications that are under way, or have ended since the last review, by object.
#[derive(Default)]
pub(super) struct Verifications(BTreeMap<Digest, Verification>);

impl Verifications {
    /// Takes the copies that may now be removed out of `excess`. For each of them, every copy that is
    /// to stay has been verified since it became surplus. A copy that failed has been set aside, so
    /// it is not among those that stay.
    pub fn take_cleared(&self, cluster: &Cluster, excess: &mut Excess) -> Vec<NodeCopy> {
        let Some(Verification { checks, surplus }) = self.0.get(&excess.digest) else {
            return Vec::new();
        };
        let have_passed = excess.kept.iter().all(|(node, copy)| {
            let check = checks.iter().find(|it| it.node == *node && it.copy == *copy);
            check.is_some_and(|it| matches!(cluster.tasks.poll(&it.task), Ok(Some(()))))
        });
        excess.surplus.extract_if(.., |it| have_passed && surplus.contains(it)).collect()
    }

    /// Forgets the verifications that have ended, and starts those of `wanted` that are not under way
    /// and that their nodes have time for. Call it at each review, after [`Self::take_cleared`].
    pub fn start(&mut self, cluster: &mut Cluster, wanted: Vec<Excess>) {
        let is_running = |it: &Check| cluster.tasks.running_in(&it.task).is_some();
        self.0.retain(|_, it| it.checks.iter().any(is_running));
        let weight = |copy: &StoredCopy| copy.object.bytes.max(LEAST_BYTES_PER_COPY);
        let mut loads: BTreeMap<NodeName, u64> = BTreeMap::new();
        for check in self.0.values().flat_map(|it| &it.checks).filter(|it| is_running(it)) {
            *loads.entry(check.node.clone()).or_default() += weight(&check.copy);
        }
        let mut by_node: BTreeMap<NodeName, Vec<StoredCopy>> = BTreeMap::new();
        for Excess { digest, kept, surplus } in wanted {
            let is_busy = |node| {
                cluster.members[node].is_suspected()
                    || loads.get(node).is_some_and(|&load| load >= MAX_BYTES_PER_NODE)
            };
            if self.0.contains_key(&digest) || kept.iter().any(|(node, _)| is_busy(node)) {
                continue;
            }
            self.0.insert(digest, Verification { checks: Vec::new(), surplus });
            for (node, copy) in kept {
                *loads.entry(node.clone()).or_default() += weight(&copy);
                by_node.entry(node).or_default().push(copy);
            }
        }
        for (node, copies) in by_node {
            let numbers = copies.iter().map(|copy| copy.number).collect();
            let task = Arc::new(cluster.start(&node, VerifyCopies { numbers }, 0));
            for copy in copies {
                let check = Check { node: node.clone(), copy, task: task.clone() };
                self.0.entry(copy.object.digest).or_default().checks.push(check);
            }
        }
    }
}
