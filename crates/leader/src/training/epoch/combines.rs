//! Has the saved parts of each split lap combined into its class block.

use std::collections::BTreeMap;

use rotamax_algorithm::Layout;
use rotamax_wire::{Combine, Durability, LapResult, Object};

use super::{
    crew::{Member, ReplicaId},
    decisions::Writer,
    results::Results,
};
use crate::{
    cluster::Cluster,
    committed_epochs::Inputs,
    tasks::{Fault, TaskHandle},
    training::placement::SlicePlacement,
};

/// The combinations under way, by class block, each with the replica that is running it.
#[derive(Default)]
pub(super) struct Combines(BTreeMap<u32, (ReplicaId, TaskHandle<Combine>)>);

impl Combines {
    pub fn is_idle(&self) -> bool {
        self.0.is_empty()
    }

    /// Fences off a replica's combinations.
    pub fn cancel(&mut self, replica: ReplicaId) {
        self.0.retain(|_, (running_on, _)| *running_on != replica);
    }

    /// Adds the combinations that have ended to `results`, or to `faults`.
    pub fn poll(&mut self, cluster: &Cluster, results: &mut Results, faults: &mut Vec<Fault>) {
        self.0.retain(|&class_block, (replica, handle)| {
            match cluster.tasks.poll(handle) {
                Ok(Some(object)) => {
                    let writer = Writer { task: handle.token, hold: *replica };
                    results.add(LapResult { class_block, part: None, object }, writer, cluster.now);
                }
                Ok(None) => return true,
                Err(fault) => faults.push(fault),
            }
            false
        });
    }

    /// Has each split lap combined whose parts are all saved, if some replica is free to do it.
    pub fn start(
        &mut self,
        cluster: &mut Cluster,
        (members, placement): (&BTreeMap<ReplicaId, Member>, &SlicePlacement),
        (layout, results): (&Layout, &Results),
        inputs: Inputs,
    ) {
        for (class_block, parts) in results.parts() {
            if parts.len() < layout.block(class_block).parts as usize
                || self.0.contains_key(&class_block)
                || !inputs.blocks.is_ready(class_block, |start| cluster.can_read(start))
                || !parts.values().all(|part| cluster.can_read(part))
            {
                continue;
            }
            let mut running: BTreeMap<ReplicaId, u64> = BTreeMap::new();
            self.0.values().for_each(|(replica, _)| *running.entry(*replica).or_default() += 1);
            let start = inputs.blocks.get(class_block);
            // The least of these is the best. A replica that has a part need not fetch that one.
            let rank = |(&id, member): (&ReplicaId, &Member)| {
                let (node, tasks) = (&member.peer.name, running.get(&id).map_or(1, |it| it + 1));
                let lacks_part = !cluster.replicas.storage_nodes(&parts[&0]).any(|it| it == node);
                let is_free = tasks * layout.combine_bytes(class_block)
                    <= member.budget.buffer_bytes
                    && tasks <= u64::from(member.budget.threads) + 1
                    && !cluster.members[node].is_suspected();
                let is_slow = placement.throughput_of(node).speed < 1.0;
                let is_cut_off = |object: &Object| {
                    let mut holders = cluster.replicas.storage_nodes(object);
                    holders.all(|it| cluster.members.has_failed_link(node, it))
                };
                let may_fail = parts.values().chain(&start).any(is_cut_off);
                is_free.then(|| {
                    (may_fail, placement.is_straggler(node), tasks, is_slow, lacks_part, id)
                })
            };
            let Some((.., replica)) = members.iter().filter_map(rank).min() else { continue };
            let Member { peer, task, .. } = &members[&replica];
            let bytes = parts.values().map(|part| part.bytes).max().unwrap_or(0);
            let copies = inputs.disk_replicas + inputs.spare_copies;
            let combine = Combine {
                accumulator: task.token,
                class_block,
                start: start.map(|object| cluster.locate_for(&peer.name, object)),
                parts: parts.values().map(|&part| cluster.locate_for(&peer.name, part)).collect(),
                to: cluster.destination(&peer.name, bytes, copies, Durability::Fsynced),
            };
            self.0.insert(class_block, (replica, cluster.start(&peer.name, combine, 0)));
        }
    }
}
