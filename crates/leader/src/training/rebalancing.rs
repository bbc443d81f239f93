//! Drops the replicas that hold a job up, and takes in the nodes that have joined, without waiting for the
//! epoch to end.
//!
//! A slow replica is dropped like a lost one: a free node takes its place, or the data is cut again. That
//! costs the loading and the epoch's work so far, and nobody knows how long the node will stay slow. So it is
//! dropped once waiting for it has cost as much, which at worst doubles the least possible loss. Where some node is
//! always slow no drop helps, so each one doubles the wait before the next. journal/slow-nodes.md has the measurements.

use std::time::Duration;

use rotamax_planner::Candidate;
use rotamax_wire::NodeName;

use super::{Offer, Training, placement::SlicePlacement};
use crate::{cluster::Cluster, committed_epochs::CommittedEpochs, membership::Member};

/// A replica that was dropped for being slow is quarantined for this many times as long as it had been slow.
const QUARANTINE_PER_SLOW_TIME: u32 = 4;
/// Stragglers that leave a job more than this share of its speed are left to the next ordinary cut.
const DROPPED_BELOW_PACE: f64 = 0.5;
/// The planner takes about this long for each node. It is asked for at most one part in so many of the time.
const PLANNING_TIME_PER_NODE: Duration = Duration::from_micros(200);
const TIME_PER_PLANNING_TIME: u32 = 10;

/// A node below this speed is not worth having even beside other replicas. Above it, the laps that it takes off
/// its neighbours make up for the wait for its mass.
const CRAWLING_BELOW: f64 = 0.25;

/// See [`CRAWLING_BELOW`].
pub(crate) fn is_crawling(member: &Member) -> bool {
    member.slowdown().is_some_and(|it| it.speed < CRAWLING_BELOW)
}

/// Says when the planner is worth asking within an epoch.
#[derive(Default)]
pub(super) struct Rebalancing {
    is_due: bool,
    not_before: Duration,
    /// How many nodes were staying at the last review that was heeded.
    nodes: usize,
    has_new_nodes: bool,
    /// How often the job has dropped awaited stragglers.
    drops: i32,
}

impl Rebalancing {
    /// Looks for awaited stragglers and for new nodes. Call it a few times a second.
    pub fn review(&mut self, cluster: &Cluster, placement: &SlicePlacement) {
        if cluster.now < self.not_before {
            return;
        }
        let nodes = cluster.members.staying().count();
        let is_running = placement.is_complete() && !placement.is_guest();
        let has_grown = std::mem::replace(&mut self.nodes, nodes) < nodes;
        // Nodes often come together, and a short epoch ends meanwhile, so they wait for one more review.
        let takes_in = self.has_new_nodes && !has_grown;
        self.has_new_nodes = is_running && (self.has_new_nodes || has_grown);
        self.is_due = is_running && (takes_in || !placement.awaited_stragglers().is_empty());
        if self.is_due {
            let pause = TIME_PER_PLANNING_TIME * PLANNING_TIME_PER_NODE * nodes as u32;
            self.not_before = cluster.now + pause;
        }
    }

    pub fn is_due(&self) -> bool {
        self.is_due
    }

    /// Returns whether it was due, and whether there are new nodes to take in. Between epochs the planner sees to those.
    pub fn take_turn(&mut self, is_between_epochs: bool) -> (bool, bool) {
        let is_due = std::mem::take(&mut self.is_due);
        let takes_in = is_due && self.has_new_nodes && !is_between_epochs;
        self.has_new_nodes &= !is_due && !is_between_epochs;
        (is_due, takes_in)
    }
}

impl Training {
    /// Drops the replicas that are very slow, and that no slice needs. Laps avoid them anyway, but each epoch's
    /// end waits for their mass. Call it between epochs, when they have none.
    pub(super) fn drop_spare_laggards(&mut self, cluster: &mut Cluster) {
        let spare = self.placement.spare_stragglers().filter(|node| {
            self.replicas_per_slice.is_none() && is_crawling(&cluster.members[*node])
        });
        for node in Vec::from_iter(spare.cloned()) {
            self.placement.remove(&node, "it is far slower than its slices' other replicas");
        }
    }

    /// Drops the stragglers that every lap waits for, if the job has lost more time by them than that costs.
    pub(super) fn drop_awaited_stragglers(
        &mut self,
        cluster: &mut Cluster,
        committed_epochs: &CommittedEpochs,
        offer: &Offer,
    ) {
        let mut awaited = self.placement.awaited_stragglers();
        awaited.retain(|(node, _)| self.can_give_up(cluster, node));
        let Some(since) = awaited.iter().map(|it| it.1).min() else { return };
        let own = self.nodes().len();
        let free = offer.free.iter().take((offer.share + awaited.len()).saturating_sub(own));
        let nodes = Vec::from_iter(self.nodes().chain(free).cloned());
        let (problem, candidates) =
            (self.problem(committed_epochs), self.candidates(cluster, &nodes));
        let others =
            nodes.iter().zip(&candidates).filter(|it| awaited.iter().all(|a| a.0 != *it.0));
        let others = Vec::from_iter(others.map(|it| it.1.clone()));
        let (Some(with), Some(without)) =
            (problem.placement_as_held(&candidates[..own], own), problem.place(&others))
        else {
            return;
        };
        let began = self.stopwatch.began().unwrap_or(cluster.now);
        let wait = Wait {
            pace: without.epoch_seconds / with.epoch_seconds,
            slow_seconds: (cluster.now - since).as_secs_f64(),
            epoch_seconds: (cluster.now - began).as_secs_f64(),
        };
        let patience = 2_f64.powi(self.rebalancing.drops);
        if wait.pace < DROPPED_BELOW_PACE
            && wait.lost_seconds() >= patience * (without.load_seconds + wait.work_seconds())
            && problem.job_seconds(&without) < problem.job_seconds(&with)
        {
            self.rebalancing.drops += 1;
            for (node, since) in awaited {
                self.placement.remove(&node, "every lap has been waiting for it");
                let time = QUARANTINE_PER_SLOW_TIME * (cluster.now - since);
                // A slowdown is measured again and again, and quarantines the node for as long as it lasts.
                if cluster.members[&node].slowdown().is_none() {
                    cluster.members.note_laggard(&node, time);
                }
            }
        }
    }

    /// Has free nodes load more replicas of the slices. No other node is disturbed.
    pub(super) fn take_in_new_nodes(
        &mut self,
        cluster: &Cluster,
        committed_epochs: &CommittedEpochs,
        offer: &mut Offer,
    ) {
        let own = self.nodes().len();
        // A vacant run is filled without the planner.
        if self.placement.has_vacancy() {
            return;
        }
        let free = offer.free.iter().take(offer.share.saturating_sub(own));
        let nodes: Vec<NodeName> = self.nodes().chain(free).cloned().collect();
        if nodes.len() == own {
            return;
        }
        let mut candidates = self.candidates(cluster, &nodes);
        // What a free node has left from an earlier cut need not be whole slices of this one.
        candidates[own..].iter_mut().for_each(|it: &mut Candidate| it.held = None);
        let Some(placement) = self.problem(committed_epochs).widened_placement(&candidates) else {
            return;
        };
        for (node, run) in placement.runs.into_iter().filter(|it| it.0 >= own) {
            if run.slices(self.placement.cut()).is_some() {
                self.placement.add(&cluster.members[&nodes[node]], &self.footprint, run);
            }
        }
        offer.free.retain(|node| !self.holds(node));
    }
}

/// A job's wait for its stragglers.
struct Wait {
    /// The job's speed with them, where its speed without them is 1.
    pace: f64,
    /// How long they have been slow.
    slow_seconds: f64,
    /// How long the epoch has been running.
    epoch_seconds: f64,
}

impl Wait {
    fn lost_seconds(&self) -> f64 {
        self.slow_seconds * (1.0 - self.pace)
    }

    /// How long the epoch's work so far would take without them.
    fn work_seconds(&self) -> f64 {
        self.epoch_seconds - self.slow_seconds.min(self.epoch_seconds) * (1.0 - self.pace)
    }
}
