//! Removes what a job that has failed, or was cancelled, has written.
//!
//! One node does that first, and then every other. Only a node itself knows that its stopped steps have
//! ended, and any one node may see an empty mount point in place of the folder.

use std::{collections::BTreeMap, time::Duration};

use rotamax_base::ErrorKind;
use rotamax_wire::{AnswerPlace, FolderAction, NodeName, TendAnswers};

use crate::{
    cluster::Cluster,
    ingest::steps::{Slot, StepScheduler},
};

/// For how many failure timeouts it is tried, if the folder's store is out of service and otherwise.
const TIMEOUTS_FOR_AN_OUTAGE: u32 = 1200;
const TIMEOUTS: u32 = 20;

/// One leader's attempt to clear one job's folder.
#[derive(Default)]
pub(super) struct Clearing {
    began: Option<Duration>,
    /// When a node first succeeded, or was refused.
    answered_at: Option<Duration>,
    nodes: BTreeMap<NodeName, Attempt>,
}

#[derive(Default)]
struct Attempt {
    slot: Slot<TendAnswers>,
    rests_until: Duration,
    is_done: bool,
}

impl Clearing {
    /// Returns whether there is nothing more to try. It does not wait for a machine that is down. Unless the
    /// job `has_folder`, it has no answers, and a refusal is not tried again.
    pub fn advance(
        &mut self,
        cluster: &mut Cluster,
        steps: &mut StepScheduler,
        place: &AnswerPlace,
        has_folder: bool,
    ) -> bool {
        let (now, timeouts) = (cluster.now, cluster.timeouts);
        let began = *self.began.get_or_insert(now);
        for attempt in self.nodes.values_mut() {
            let Some(outcome) = steps.collect_aside(cluster, &mut attempt.slot) else { continue };
            (attempt.is_done, attempt.rests_until) = (outcome.is_ok(), now + timeouts.heartbeat());
            if !outcome.is_err_and(|it| it.error.kind == ErrorKind::Unavailable) {
                self.answered_at.get_or_insert(now);
                attempt.is_done |= !has_folder;
            }
        }
        // Another node joins in now and then, in case the first hangs.
        let first_nodes = 1 + (now - began).div_duration_f64(timeouts.failure_timeout) as usize;
        let asked = self.answered_at.map_or(first_nodes, |_| usize::MAX);
        let nodes = Vec::from_iter(cluster.members.up().take(asked).map(|it| it.name().clone()));
        for node in &nodes {
            let attempt = self.nodes.entry(node.clone()).or_default();
            if !attempt.is_done && attempt.slot.is_idle() && now >= attempt.rests_until {
                let step = || TendAnswers { place: place.clone(), action: FolderAction::Abandon };
                steps.start_aside(cluster, &mut attempt.slot, (node, 0), step);
            }
        }
        let (since, count) =
            self.answered_at.map_or((began, TIMEOUTS_FOR_AN_OUTAGE), |at| (at, TIMEOUTS));
        (self.answered_at.is_some() && nodes.iter().all(|node| self.nodes[node].is_done))
            || now >= since + count * timeouts.failure_timeout
    }
}
