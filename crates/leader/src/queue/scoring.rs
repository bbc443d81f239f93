//! Shares the nodes' threads among the scoring jobs.

use std::collections::BTreeSet;

use rotamax_base::{JobScope, address::is_in_bucket};
use rotamax_wire::JobId;

use super::JobQueue;
use crate::{
    cluster::Cluster,
    ingest::{HeldBytes, Scoring},
};

/// Each job that runs keeps its models in the nodes' memory, so any more than this wait in the queue.
const MOST_SCORING_AT_ONCE: usize = 3;

impl JobQueue {
    /// The paths that some job may read again, each with that job.
    pub fn inputs(&self) -> impl Iterator<Item = (JobId, &String)> {
        let readers = self.iter().filter(|job| job.is_active() || job.data().is_some());
        readers.flat_map(|job| job.submission().source.paths().iter().map(|path| (job.id(), path)))
    }

    /// Lets the scoring jobs at the front of the queue start parts. They come after the steps of the jobs
    /// that train. Of those with the highest priority, the one that has the fewest parts running goes first.
    /// While a job has no room for its models, those of a lower priority pause, and so let theirs go.
    pub(super) fn dispatch_scoring(&mut self, cluster: &mut Cluster) {
        let queue = self.in_order(|job| job.is_scoring() && job.is_active() && job.is_admitted());
        // A job that is held up leaves its place to the next, and may go on as soon as it can.
        let mut taken = 0;
        let mut queue = Vec::from_iter(queue.into_iter().map(|id| {
            let place = taken;
            taken += usize::from(!self.jobs[&id].scoring().is_some_and(Scoring::is_held_up));
            (place, id)
        }));
        queue.sort_by_key(|(_, id)| {
            (self.jobs[id].submission().priority, self.jobs[id].running_parts())
        });
        let mut priority_awaiting_room = None;
        for &(place, id) in &queue {
            if self.jobs[&id].scoring().is_some_and(Scoring::lacks_other_inputs) {
                let others = self.inputs().filter(|(job, path)| *job != id && !is_in_bucket(path));
                let paths = BTreeSet::from_iter(others.map(|it| it.1.clone()));
                self.job_mut(id).keep_answers_out_of(paths.into_iter().collect());
            }
            let priority = self.jobs[&id].submission().priority;
            let has_turn = place < MOST_SCORING_AT_ONCE
                && priority_awaiting_room.is_none_or(|awaiting| awaiting == priority);
            let mut of_others = HeldBytes::new();
            if has_turn {
                let others = queue.iter().filter(|it| it.1 != id);
                let others = others.filter_map(|it| self.jobs[&it.1].scoring());
                others.for_each(|it| it.add_held_bytes(&mut of_others));
            }
            JobScope::enter(Some(id), || {
                self.job_mut(id).dispatch_parts(cluster, has_turn, &of_others)
            });
            if has_turn && self.jobs[&id].scoring().is_some_and(Scoring::awaits_room) {
                priority_awaiting_room = Some(priority);
            }
        }
    }
}
