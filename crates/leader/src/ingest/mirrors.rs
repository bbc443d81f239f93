//! Makes the further copies of large data's example blocks by assembling them again.
//!
//! A *mirror* is a step that assembles the same sections as another, on the node that is to have their
//! next copy. It reads the first step's *relays*, if that has saved any. They are smaller than the blocks,
//! and the nodes that have the runs then send each row only once. Otherwise it reads the runs, and so is
//! not held to the speed of the link between two nodes. See `journal/compact-shuffle.md`.
//!
//! No mirror is needed. If one fails, or its node is unwell, repair copies the blocks as usual.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use rotamax_base::Result;
use rotamax_wire::{Assemble, Destination, Durability, NodeName, Object};

use super::{Context, reach::has_at_hand, room::Room, runs::Runs, steps::Slot};
use crate::cluster::Cluster;

struct Mirror {
    sections: Range<u32>,
    /// One for each section, or none.
    relays: Vec<Object>,
    /// The machines that have the other copies.
    other_hosts: Vec<String>,
}

struct Running {
    mirror: Mirror,
    node: NodeName,
    slot: Slot<Assemble>,
}

/// The mirrors of one data set.
#[derive(Default)]
pub(super) struct Mirrors {
    /// Those that each node has yet to start. No queue is empty.
    waiting: BTreeMap<NodeName, VecDeque<Mirror>>,
    running: Vec<Running>,
}

impl Mirrors {
    /// Takes on all but the first of the copies that `to` asks for.
    pub fn add(
        &mut self,
        cluster: &Cluster,
        (sections, relays): (Range<u32>, Vec<Object>),
        to: &Destination,
    ) {
        let holders = usize::from(to.copies).min(to.candidates.len());
        let host = |place: usize| cluster.members[&to.candidates[place].name].spec.host.clone();
        for place in 1..holders {
            let other_hosts = (0..holders).filter(|&it| it != place).map(host).collect();
            let (sections, relays) = (sections.clone(), relays.clone());
            let queue = self.waiting.entry(to.candidates[place].name.clone()).or_default();
            queue.push_back(Mirror { sections, relays, other_hosts });
        }
    }

    fn all(&self) -> impl Iterator<Item = &Mirror> {
        self.waiting.values().flatten().chain(self.running.iter().map(|it| &it.mirror))
    }

    /// The sections of each mirror that has not ended.
    pub fn sections(&self) -> impl Iterator<Item = Range<u32>> {
        self.all().map(|it| it.sections.clone())
    }

    /// The relays that those mirrors read.
    pub fn relays(&self) -> impl Iterator<Item = &Object> {
        self.all().flat_map(|it| &it.relays)
    }

    /// The node of each running mirror, and its number of sections.
    pub fn running(&self) -> impl Iterator<Item = (&NodeName, usize)> {
        self.running.iter().map(|it| (&it.node, it.mirror.sections.len()))
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty() && !self.is_running()
    }

    pub fn is_running(&self) -> bool {
        !self.running.is_empty()
    }

    /// Forgets the mirrors that have ended, and all those of a node that is unwell.
    pub fn collect(&mut self, cx: &mut Context) -> Result<()> {
        for Running { slot, .. } in &mut self.running {
            if slot.has_run_out_of_memory(cx.cluster) {
                slot.cancel();
            }
            cx.steps.collect(cx.cluster, slot)?;
        }
        self.running.retain(|it| it.slot.task().is_some());
        self.waiting.retain(|node, _| {
            cx.cluster
                .members
                .get(node)
                .is_some_and(|it| it.up && cx.steps.is_welcome(cx.cluster, it))
        });
        Ok(())
    }

    /// Starts mirrors that have relays, in up to half of each node's places. They go before other steps, so
    /// that the links between neighbours are used from the start, and few relays are kept at once.
    pub fn start_relayed(&mut self, cx: &mut Context, runs: &mut Runs, room: &mut Room) {
        let mut counts: BTreeMap<NodeName, u32> = BTreeMap::new();
        self.running.iter().for_each(|it| *counts.entry(it.node.clone()).or_default() += 1);
        self.start_while(cx, runs, room, |cluster, node, mirror| {
            let count = counts.entry(node.clone()).or_default();
            *count += 1;
            !mirror.relays.is_empty() && 2 * *count <= cluster.members[node].spec.threads + 2
        });
    }

    /// Starts the mirrors whose nodes are free.
    pub fn start_steps(&mut self, cx: &mut Context, runs: &mut Runs, room: &mut Room) {
        self.start_while(cx, runs, room, |_, _, _| true);
    }

    fn start_while(
        &mut self,
        cx: &mut Context,
        runs: &mut Runs,
        room: &mut Room,
        mut may_start: impl FnMut(&Cluster, &NodeName, &Mirror) -> bool,
    ) {
        for (node, queue) in &mut self.waiting {
            let mut slot = Slot::default();
            while let Some(mirror) = queue.pop_front_if(|it| {
                may_start(cx.cluster, node, it) && it.start(cx, runs, (node, &mut slot), room)
            }) {
                let (node, slot) = (node.clone(), std::mem::take(&mut slot));
                self.running.push(Running { mirror, node, slot });
            }
        }
        self.waiting.retain(|_, queue| !queue.is_empty());
    }

    /// Gives each of these idle nodes the last mirror of the node that has the most waiting, or else one
    /// that is late.
    pub fn give_to(
        &mut self,
        cx: &mut Context,
        runs: &mut Runs,
        helpers: &[NodeName],
        room: &mut Room,
    ) {
        for helper in helpers {
            let host = cx.cluster.members[helper].spec.host.clone();
            let suits = |it: &Mirror| !it.other_hosts.contains(&host);
            let queues = self.waiting.values_mut().filter(|queue| queue.back().is_some_and(suits));
            if let Some(queue) = queues.max_by_key(|queue| queue.len()) {
                let mut slot = Slot::default();
                let started = queue.pop_back_if(|it| it.start(cx, runs, (helper, &mut slot), room));
                let node = helper.clone();
                self.running.extend(started.map(|mirror| Running { mirror, node, slot }));
            } else if let Some(late) =
                self.running.iter_mut().find(|it| it.slot.is_late() && suits(&it.mirror))
                && late.mirror.start(cx, runs, (helper, &mut late.slot), room)
            {
                late.node = helper.clone();
            }
        }
        self.waiting.retain(|_, queue| !queue.is_empty());
    }
}

impl Mirror {
    /// Starts it on this node, if that is free and the disks have room. Returns whether it has.
    fn start(
        &mut self,
        cx: &mut Context,
        runs: &mut Runs,
        (node, slot): (&NodeName, &mut Slot<Assemble>),
        room: &mut Room,
    ) -> bool {
        let (sections, count) = (self.sections.clone(), self.sections.len());
        let Some(on) = cx.steps.try_node(cx.cluster, node, runs.memory_bytes(count as u64)) else {
            return false;
        };
        let has_room = room.on(cx.cluster, node) >= count && room.promise(count);
        if !has_room || !has_at_hand(cx.cluster, &self.relays) {
            self.relays.clear();
        }
        if !has_room {
            return false;
        }
        room.add(node, count);
        // If the first run is late, the node that has the relays may be the slow one.
        let relays = if slot.is_late() { &[][..] } else { &self.relays };
        if !relays.is_empty() {
            tracing::debug!(target: "decisions", "mirroring from relays: sections {sections:?} on {node}");
        }
        let candidates = vec![cx.cluster.members[node].spec.peer.clone()];
        let to = Destination { candidates, copies: 1, durability: Durability::Fsynced };
        let step = runs.step(cx.cluster, node, (sections, relays), vec![to; count]);
        cx.steps.start(cx.cluster, slot, on, step);
        true
    }
}
