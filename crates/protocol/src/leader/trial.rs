//! Learning the nodes' paces before a job's first slices are cut. A ring goes at its slowest
//! member's pace, and could otherwise be cut to fit only after a whole epoch.

use std::{collections::BTreeMap, time::Duration};

use super::{cluster::Cluster, tickets::Claim, training::Training};
use crate::{NodeName, Task, Trial, plan::Pace};

/// A trial is held only for a job whose epochs should take this many times as long.
const LEAST_EPOCH_IN_TRIALS: u32 = 10;
/// Nodes that have not answered this long after the last trial began are taken to be like the rest.
const PATIENCE_IN_TRIALS: u32 = 4;

pub(super) enum Trials {
    NotBegun,
    Running { until: Duration, claims: BTreeMap<NodeName, Claim> },
    Over,
}

impl Trials {
    pub fn expire(&mut self, now: Duration) {
        if matches!(self, Self::Running { until, .. } if now >= *until) {
            *self = Self::Over;
        }
    }
}

impl Training {
    /// Starts trials on the nodes that need one, and says whether there is no more to wait for.
    pub(super) fn try_out(&mut self, cluster: &mut Cluster, nodes: &[NodeName]) -> bool {
        let timeouts = cluster.timeouts;
        let deadline = cluster.now + timeouts.beat() + PATIENCE_IN_TRIALS * timeouts.trial;
        let (mut until, mut claims) = match std::mem::replace(&mut self.trials, Trials::Over) {
            Trials::NotBegun if self.is_worth_a_trial(cluster, nodes) => {
                (deadline, BTreeMap::new())
            }
            Trials::Running { until, claims } => (until, claims),
            _ => return true,
        };
        let bytes = self.footprint.least_seat_bytes();
        let has_room = |node: &&NodeName| {
            claims.contains_key(*node) || cluster.members[*node].free_memory_bytes() >= bytes
        };
        let nodes: Vec<&NodeName> = nodes.iter().filter(has_room).collect();
        for (index, &node) in nodes.iter().enumerate() {
            if !claims.contains_key(node) && cluster.spread(self.data.stats, node) {
                claims.insert(node.clone(), self.start_trial(cluster, node, index));
                until = deadline;
            }
        }
        // A trial that fails is no reason to wait: the node's seat will meet the same fault.
        let is_running = |node| {
            claims.get(node).is_none_or(|claim| matches!(cluster.tickets.poll(claim), Ok(None)))
        };
        let is_over = !nodes.into_iter().any(is_running);
        if !is_over {
            self.trials = Trials::Running { until, claims };
        }
        is_over
    }

    pub(super) fn is_on_trial(&self) -> bool {
        matches!(self.trials, Trials::Running { .. })
    }

    fn is_worth_a_trial(&self, cluster: &Cluster, nodes: &[NodeName]) -> bool {
        let layout = self.footprint.layout;
        let weights = layout.shape.nonzeros as f64 * f64::from(layout.shape.classes);
        let threads: u32 = nodes.iter().map(|node| cluster.members[node].spec.threads).sum();
        let seconds = weights / Pace::assumed(1).weights_per_second / f64::from(threads);
        // Among the nodes of one computer, a moment shows only which processor each was given.
        let computer =
            |node| cluster.members[node].spec.peer.address.rsplit_once(':').map(|it| it.0);
        let are_apart = nodes.windows(2).any(|pair| computer(&pair[0]) != computer(&pair[1]));
        are_apart && seconds >= (LEAST_EPOCH_IN_TRIALS * cluster.timeouts.trial).as_secs_f64()
    }

    fn start_trial(&self, cluster: &mut Cluster, node: &NodeName, index: usize) -> Claim {
        // Far apart, so that no holder is asked by all.
        let blocks = &self.data.example_blocks;
        let example_block =
            blocks[(rotamax_kernel::mix(index as u64) % blocks.len() as u64) as usize];
        let memory_bytes = self.footprint.least_seat_bytes();
        let trial = Trial {
            config: self.config.clone(),
            stats: cluster.locate(self.data.stats),
            example_block: cluster.locate(example_block),
            memory_bytes,
        };
        cluster.start(node, Task::Trial(trial), memory_bytes)
    }
}
