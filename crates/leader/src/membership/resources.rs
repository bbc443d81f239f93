//! What each member has left of its memory and its disk.

use std::collections::BTreeSet;

use rotamax_planner::{Overhead, task_budget_bytes};
use rotamax_wire::{BlockRun, NodeName, Object};

use super::{Member, Membership};

impl Membership {
    // Memory.

    /// The most memory that a node which is up can give one task.
    pub fn largest_task_bytes(&self) -> u64 {
        self.largest_task_bytes
    }

    /// Sets how much of the nodes' memory the metadata takes, and allows for the copies that each has now.
    pub fn set_overhead(&mut self, overhead: Overhead) {
        self.overhead = overhead;
        self.update_memories();
    }

    pub fn overhead(&self) -> Overhead {
        self.overhead
    }

    pub(super) fn update_memories(&mut self) {
        for (name, member) in &mut self.members {
            let bytes = self.overhead.bytes_on(*name == self.leader)
                + self.overhead.excess_bytes(member.copies);
            member.memory_bytes = member.spec.memory_bytes.saturating_sub(bytes);
        }
        self.largest_task_bytes = self.up().map(Member::task_bytes).max().unwrap_or(0);
    }

    /// The largest [`Self::lasting_task_bytes`], counting the members that are down.
    pub fn largest_known_task_bytes(&self) -> u64 {
        self.iter().map(|it| self.lasting_task_bytes(it)).max().unwrap_or(0)
    }

    /// Like [`Member::task_bytes`], but copies beyond the member's share are left out, because they may be
    /// garbage. Use this to decide what it can never do.
    pub fn lasting_task_bytes(&self, member: &Member) -> u64 {
        let overhead_bytes = self.overhead.bytes_on(*member.name() == self.leader);
        task_budget_bytes(member.spec.memory_bytes.saturating_sub(overhead_bytes))
    }

    /// The `--memory` of the largest member, up or down.
    pub fn largest_memory_bytes(&self) -> u64 {
        self.iter().map(|it| it.spec.memory_bytes).max().unwrap_or(0)
    }

    /// Records which example blocks a node has in memory, for the job with this schedule.
    pub fn set_slice(&mut self, node: &NodeName, schedule: Object, blocks: Option<BlockRun>) {
        self.get_mut(node).slice = blocks.map(|blocks| (schedule.digest, blocks));
    }

    // Disks.

    /// Raises a node's disk budget to this much, and returns whether it was less.
    pub fn raise_disk_budget(&mut self, node: &NodeName, bytes: u64) -> bool {
        let budget = &mut self.get_mut(node).spec.disk_bytes;
        std::mem::replace(budget, bytes.max(*budget)) < bytes
    }

    /// Counts new copies towards a node's disk space.
    pub fn add_stored_bytes(&mut self, node: &NodeName, bytes: u64) {
        let member = self.get_mut(node);
        member.stored_bytes += bytes;
        member.incoming_bytes = member.incoming_bytes.saturating_sub(bytes);
    }

    /// Notes how many copies a node has gained, and how many it has lost.
    pub fn count_copies(&mut self, node: &NodeName, gained: usize, lost: usize) {
        let member = self.get_mut(node);
        member.copies = (member.copies + gained as u64).saturating_sub(lost as u64);
    }

    /// Notes that a task has been told to save about this much on a node.
    pub fn add_incoming_bytes(&mut self, node: &NodeName, bytes: u64) {
        let member = self.get_mut(node);
        member.incoming_bytes = member.incoming_bytes.saturating_add(bytes);
    }

    /// Halves what is expected to arrive on each node. Call it at each review, because saves fail,
    /// go elsewhere, or are smaller than expected.
    pub fn age_incoming_bytes(&mut self) {
        self.members.values_mut().for_each(|member| member.incoming_bytes /= 2);
    }

    /// Stops counting copies that a node has lost, or has been told to remove.
    pub fn subtract_stored_bytes(&mut self, node: &NodeName, bytes: u64) {
        self.get_mut(node).stored_bytes -= bytes;
    }

    /// Sets the size of the largest object that the running jobs save. A disk that has no space for
    /// such an object is crowded.
    pub fn set_largest_object_bytes(&mut self, bytes: u64) {
        self.largest_object_bytes = bytes;
    }

    /// Whether objects can be saved with one copy more than `replicas`. A small cluster never does
    /// that, because each of its nodes already has a large share of the writes.
    pub fn can_spare_a_copy(&self, replicas: u8) -> bool {
        let hosts = BTreeSet::from_iter(self.staying().map(|member| &member.spec.host));
        hosts.len() >= 8 * usize::from(replicas) && self.has_disk_to_spare()
    }
}
