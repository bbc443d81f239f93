//! Has lost shards of normalizers made again, exactly as their epoch's record lists them.
//!
//! An epoch that is run again gives the same normalizers, but its merges follow the present slices
//! and replicas, so it may cut them into other shards. A committed epoch's record never changes. So
//! each lost shard is put together from the new ones, and those are then collected as garbage.

use std::collections::BTreeMap;

use rotamax_base::Digest;
use rotamax_wire::{Durability, NormalizerShard, RemakeShard};

use crate::{
    cluster::Cluster,
    tasks::{Fault, TaskHandle},
};

/// The tasks that are making lost shards, by the shards' hashes.
#[derive(Default)]
pub(super) struct Remakes(BTreeMap<Digest, TaskHandle<RemakeShard>>);

impl Remakes {
    /// Collects the tasks that have ended.
    pub fn poll(&mut self, cluster: &Cluster, faults: &mut Vec<Fault>) {
        self.0.retain(|_, handle| {
            let reply = cluster.tasks.poll(handle);
            reply.map_err(|fault| faults.push(fault)).is_ok_and(|reply| reply.is_none())
        });
    }

    /// Starts a task for each of the `recorded` shards that has no copy. `made` are all the shards
    /// that running the epoch again has given.
    pub fn start(
        &mut self,
        cluster: &mut Cluster,
        recorded: &[NormalizerShard],
        made: &[NormalizerShard],
    ) {
        for lost in recorded {
            if cluster.replicas.has(&lost.object) || self.0.contains_key(&lost.object.digest) {
                continue;
            }
            let overlaps = |it: &&NormalizerShard| {
                it.blocks.start < lost.blocks.end && lost.blocks.start < it.blocks.end
            };
            let from = cluster.locate_shards(made.iter().filter(overlaps));
            if !from.iter().all(|shard| cluster.can_read(&shard.object.object)) {
                continue;
            }
            let near = &from[0].object.storage_nodes[0].name;
            let to = cluster.destination(near, lost.object.bytes, 1, Durability::Fsynced);
            if let Some(node) = to.candidates.first() {
                let task = RemakeShard { lost: lost.clone(), from };
                self.0.insert(lost.object.digest, cluster.start(&node.name, task, 0));
            }
        }
    }
}
