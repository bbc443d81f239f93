//! Lets a short job train beside other jobs, in the memory that their slices leave.
//!
//! Such a job is a **guest**. It is placed once, and gives up all its nodes if anything goes wrong.
//! `queue::guests` decides which jobs become guests, and how much memory they get.

use std::{collections::BTreeMap, time::Duration};

use rotamax_planner::Candidate;
use rotamax_wire::NodeName;

use super::Training;
use crate::{cluster::Cluster, committed_epochs::CommittedEpochs};

/// A guest takes memory that queries and steps may want, so it must be expected to end this soon.
const MOST_EXPECTED_SECONDS: f64 = 10.0;
/// This long after it first became a guest, a job has to wait for nodes of its own.
const LONGEST_STAY: Duration = Duration::from_secs(20);

impl Training {
    pub fn is_guest(&self) -> bool {
        self.placement.is_guest()
    }

    /// The seconds that all its epochs take on one usual thread.
    pub fn work_seconds(&self) -> f64 {
        self.costs.epoch_seconds() * f64::from(self.config.last_epoch())
    }

    /// Whether it would soon end even on one thread.
    pub fn is_short(&self) -> bool {
        self.work_seconds() <= MOST_EXPECTED_SECONDS
    }

    /// Each of its nodes, with the memory that its slices take there.
    pub fn memory_by_node(&self) -> impl Iterator<Item = (&NodeName, u64)> {
        self.placement.memory_by_node()
    }

    /// Whether it needs nothing but memory or another try, and has not been a guest for too long.
    pub fn may_be_guest(&self, cluster: &Cluster, committed_epochs: &CommittedEpochs) -> bool {
        self.guest_since.is_none_or(|since| cluster.now < since + LONGEST_STAY)
            && self.to_adopt.is_empty()
            && !self.is_replaying()
            && (self.faults.last().is_some()
                || self.waiting_for(cluster, committed_epochs).is_none())
    }

    /// Makes a job that has no nodes a guest, if it would then end soon. `rooms` lists nodes, best
    /// first, each with the memory of a node that would have as much for slices as this one has left.
    pub fn become_guest(
        &mut self,
        cluster: &Cluster,
        committed_epochs: &CommittedEpochs,
        mut rooms: Vec<(NodeName, u64)>,
    ) {
        let Some(least) = self.footprint.slice_count(rooms.iter().map(|it| it.1)) else { return };
        if cluster.now < self.backoff_until {
            return;
        }
        rooms.retain(|&(_, bytes)| self.can_use_memory(bytes));
        rooms.truncate(least.max(self.useful_nodes(cluster, committed_epochs)));
        let threads: u32 = rooms.iter().map(|(node, _)| cluster.members[node].spec.threads).sum();
        let epochs = self.config.last_epoch().saturating_sub(committed_epochs.last_epoch());
        let is_short = |epoch: f64| epoch * f64::from(epochs) <= MOST_EXPECTED_SECONDS;
        if !is_short(self.costs.epoch_seconds() / f64::from(threads)) {
            return;
        }
        let nodes = Vec::from_iter(rooms.iter().map(|(node, _)| node.clone()));
        let in_room = |(it, room): (_, &(_, u64))| Candidate { memory_bytes: room.1, ..it };
        let candidates = self.candidates(cluster, &nodes).into_iter().zip(&rooms).map(in_room);
        let placement = self.problem(committed_epochs).place(&Vec::from_iter(candidates));
        let Some(placement) = placement.filter(|it| is_short(it.epoch_seconds)) else { return };
        let runs = placement.runs.into_iter().map(|(node, run)| (nodes[node].clone(), run));
        tracing::info!("job {}: training beside other jobs", self.job);
        self.placement.set_guest_memory(BTreeMap::from_iter(rooms));
        self.placement.apply(cluster, &self.footprint, &runs.collect());
        self.guest_since.get_or_insert(cluster.now);
    }
}
