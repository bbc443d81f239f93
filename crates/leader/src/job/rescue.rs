//! Has example blocks that have lost every copy saved again from the nodes' memory.
//!
//! A node keeps the stored bytes of the blocks that it has loaded for as long as it has memory or
//! disk to spare, and does not report when it drops them. So each node that has loaded a lost block is asked.

use std::collections::{BTreeMap, BTreeSet};

use rotamax_base::Digest;
use rotamax_wire::{Durability, NodeName, Object, SaveFromMemory};

use crate::{
    cluster::Cluster, committed_epochs::DELAYS_BEFORE_AN_UNHURRIED_REBUILD, membership::Member,
    tasks::TaskHandle,
};

/// One job saves at most this many blocks at once from one node.
const MAX_SAVES_PER_NODE: usize = 16;

/// The rescue of one job's example blocks.
#[derive(Default)]
pub(super) struct Rescue {
    saves: BTreeMap<Digest, (NodeName, TaskHandle<SaveFromMemory>)>,
    /// For each block that is being looked for, the nodes that have said that they lack its bytes.
    lacking: BTreeMap<Digest, BTreeSet<NodeName>>,
}

/// The nodes that are up, and have loaded the example block with this number for this schedule.
pub(super) fn holders(
    cluster: &Cluster,
    schedule: Object,
    number: u32,
) -> impl Iterator<Item = &NodeName> {
    let has_it = move |it: &&Member| it.slice_of(schedule).is_some_and(|run| run.contains(number));
    cluster.members.up().filter(has_it).map(Member::name)
}

impl Rescue {
    /// Collects the saves that have ended, and starts others. `blocks` are all the job's example
    /// blocks. Returns those that have no copy and may yet be saved in this way.
    pub fn review(
        &mut self,
        cluster: &mut Cluster,
        schedule: Object,
        blocks: &[Object],
        replicas: u8,
    ) -> Vec<Digest> {
        self.collect(cluster);
        self.lacking.retain(|digest, _| cluster.replicas.of(digest).is_empty());
        let mut hopeful = Vec::new();
        for (number, block) in (0..).zip(blocks) {
            if cluster.replicas.has(block) {
                continue;
            }
            let lacking = self.lacking.get(&block.digest);
            let unasked = holders(cluster, schedule, number)
                .filter(|node| lacking.is_none_or(|lacking| !lacking.contains(*node)));
            let mut nodes = Vec::from_iter(unasked.cloned());
            let is_being_saved = self.saves.contains_key(&block.digest);
            hopeful.extend((is_being_saved || !nodes.is_empty()).then_some(block.digest));
            // Nodes that are down will probably return, and the job trains on meanwhile.
            let is_due = cluster.is_missing(block)
                || cluster.replicas.is_lost_for(block, DELAYS_BEFORE_AN_UNHURRIED_REBUILD);
            if is_being_saved || !is_due {
                continue;
            }
            nodes.retain(|node| {
                self.saves.values().filter(|(on, _)| on == node).count() < MAX_SAVES_PER_NODE
            });
            // The nodes take turns, so that a save which has failed is tried elsewhere.
            if let Some(place) = cluster.next_hashed_turn().checked_rem(nodes.len()) {
                let node = nodes.swap_remove(place);
                let to = cluster.destination(&node, block.bytes, replicas, Durability::Fsynced);
                let task = SaveFromMemory { example_block: *block, to };
                let handle = cluster.start(&node, task, 0);
                self.saves.insert(block.digest, (node, handle));
            }
        }
        hopeful
    }

    fn collect(&mut self, cluster: &mut Cluster) {
        self.saves.retain(|digest, (node, handle)| {
            match cluster.tasks.poll(handle) {
                Ok(None) => return true,
                Ok(Some(true)) => tracing::warn!("{node} has saved {digest:?} from its memory"),
                Ok(Some(false)) => {
                    _ = self.lacking.entry(*digest).or_default().insert(node.clone())
                }
                Err(fault) => _ = cluster.members.blame(&fault.node, &fault.failure),
            }
            false
        });
    }
}
