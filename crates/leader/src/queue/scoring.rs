//! Shares the nodes' threads among the scoring jobs.

use rotamax_base::JobScope;

use super::JobQueue;
use crate::cluster::Cluster;

/// Each job that runs keeps its models in the nodes' memory, so any more than this wait in the queue.
const MOST_SCORING_AT_ONCE: usize = 3;

impl JobQueue {
    /// Lets the scoring jobs at the front of the queue start parts. They come after the steps of the jobs
    /// that train. Of those with the highest priority, the one that has the fewest parts running goes first.
    pub(super) fn dispatch_scoring(&mut self, cluster: &mut Cluster) {
        let queue = self.in_order(|job| job.is_scoring() && job.is_active() && job.is_admitted());
        let mut queue = Vec::from_iter(queue.into_iter().enumerate());
        queue.sort_by_key(|(_, id)| {
            (self.jobs[id].submission().priority, self.jobs[id].running_parts())
        });
        for (place, id) in queue {
            JobScope::enter(Some(id), || {
                self.job_mut(id).dispatch_parts(cluster, place < MOST_SCORING_AT_ONCE)
            });
        }
    }
}
