//! Makes the further copies of large data's example blocks by assembling them again.
//!
//! A *mirror* is a step that assembles the same sections as another, on the node that is to have their
//! next copy. It reads as many bytes as would have been sent to it, but from all the nodes, and so is
//! not held to the speed of the link between two. See `journal/two-billion-rows.md`.
//!
//! No mirror is needed. If one fails, or its node is unwell, repair copies the blocks as usual.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use rotamax_base::Result;
use rotamax_wire::{Assemble, Destination, Durability, NodeName};

use super::{
    Context,
    room::Room,
    runs::Runs,
    steps::{Slot, is_spared},
};

struct Mirror {
    sections: Range<u32>,
    /// The machines that have the other copies.
    other_hosts: Vec<String>,
}

/// A mirror's node, its sections and its step.
type Running = (NodeName, Range<u32>, Slot<Assemble>);

/// The mirrors of one data set.
#[derive(Default)]
pub(super) struct Mirrors {
    /// Those that each node has yet to start. No queue is empty.
    waiting: BTreeMap<NodeName, VecDeque<Mirror>>,
    running: Vec<Running>,
}

impl Mirrors {
    /// Takes over all but the first of the copies that `to` asks for.
    pub fn take_over(&mut self, cx: &Context, sections: Range<u32>, to: &mut Destination) {
        let holders = usize::from(std::mem::replace(&mut to.copies, 1)).min(to.candidates.len());
        let host = |place: usize| cx.cluster.members[&to.candidates[place].name].spec.host.clone();
        for place in 1..holders {
            let other_hosts = (0..holders).filter(|&it| it != place).map(host).collect();
            let queue = self.waiting.entry(to.candidates[place].name.clone()).or_default();
            queue.push_back(Mirror { sections: sections.clone(), other_hosts });
        }
        to.candidates.drain(holders.min(1)..holders);
    }

    /// The sections of each mirror that has not ended.
    pub fn sections(&self) -> impl Iterator<Item = Range<u32>> {
        let waiting = self.waiting.values().flatten().map(|it| it.sections.clone());
        waiting.chain(self.running.iter().map(|it| it.1.clone()))
    }

    /// The node of each running mirror, and its number of sections.
    pub fn running(&self) -> impl Iterator<Item = (&NodeName, usize)> {
        self.running.iter().map(|it| (&it.0, it.1.len()))
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty() && !self.is_running()
    }

    pub fn is_running(&self) -> bool {
        !self.running.is_empty()
    }

    /// Forgets the mirrors that have ended, and all those of a node that is unwell.
    pub fn collect(&mut self, cx: &mut Context) -> Result<()> {
        for (.., slot) in &mut self.running {
            if slot.has_run_out_of_memory(cx.cluster) {
                slot.cancel();
            }
            cx.steps.collect(cx.cluster, slot)?;
        }
        self.running.retain(|it| it.2.task().is_some());
        self.waiting.retain(|node, _| {
            cx.cluster.members.get(node).is_some_and(|it| it.up && !is_spared(cx.cluster, it))
        });
        Ok(())
    }

    /// Starts the mirrors whose nodes are free.
    pub fn start_steps(&mut self, cx: &mut Context, runs: &mut Runs, room: &mut Room) {
        for (node, queue) in &mut self.waiting {
            while let Some(started) = queue.front().and_then(|it| it.start(cx, runs, node, room)) {
                self.running.push(started);
                queue.pop_front();
            }
        }
        self.waiting.retain(|_, queue| !queue.is_empty());
    }

    /// Gives each of these idle nodes the last mirror of the node that has the most waiting.
    pub fn give_to(
        &mut self,
        cx: &mut Context,
        runs: &mut Runs,
        helpers: &[NodeName],
        room: &mut Room,
    ) {
        for helper in helpers {
            let host = &cx.cluster.members[helper].spec.host;
            let suits = |it: &Mirror| !it.other_hosts.contains(host);
            let queues = self.waiting.values_mut().filter(|queue| queue.back().is_some_and(suits));
            if let Some(queue) = queues.max_by_key(|queue| queue.len())
                && let Some(started) = queue.back().and_then(|it| it.start(cx, runs, helper, room))
            {
                self.running.push(started);
                queue.pop_back();
            }
        }
        self.waiting.retain(|_, queue| !queue.is_empty());
    }
}

impl Mirror {
    /// Starts it on this node, if that is free and the disks have room.
    fn start(
        &self,
        cx: &mut Context,
        runs: &mut Runs,
        node: &NodeName,
        room: &mut Room,
    ) -> Option<Running> {
        let (sections, count) = (self.sections.clone(), self.sections.len() as u64);
        let on = cx.steps.try_node(cx.cluster, node, runs.memory_bytes(count))?;
        if room.on(cx.cluster, node) < sections.len() || !room.promise(sections.len()) {
            return None;
        }
        room.add(node, sections.len());
        let candidates = vec![cx.cluster.members[&on.node].spec.peer.clone()];
        let to = Destination { candidates, copies: 1, durability: Durability::Fsynced };
        let step = runs.step(cx.cluster, &on.node, sections.clone(), vec![to; sections.len()]);
        let (node, mut slot) = (on.node.clone(), Slot::default());
        cx.steps.start(cx.cluster, &mut slot, on, step);
        Some((node, sections, slot))
    }
}
