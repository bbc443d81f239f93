//! Jobs that cannot go on: those whose work panics or crashes nodes, and those that are stalled.

use std::time::Duration;

use rotamax_base::{Error, ErrorKind, Failpoint};
use rotamax_wire::{Failure, FencingToken, JobId, NodeName, NodeSpec};

use crate::{Leader, cluster::Cluster, job::Job};

/// A job is stopped when its work has crashed nodes this many times. One crash could be the fault
/// of a machine, or of another job that had taken the memory.
const MAX_CRASHES: usize = 3;
/// A job is shown as stalled once it has been blocked for this many failure timeouts, which is
/// longer than a node takes to restart.
const TIMEOUTS_BEFORE_STALLED: u32 = 2;

/// Whether a job is able to make progress.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum StallState {
    /// It is working, is waiting behind other jobs, or has ended.
    Unblocked,
    /// It has been unable to work since this time.
    BlockedSince(Duration),
    /// It has been unable to work for so long that someone should look at it.
    Stalled,
}

impl Leader {
    /// Tasks are deterministic, so one that has panicked would panic again on any other node.
    pub(crate) fn fail_job_if_panicked(
        &mut self,
        token: FencingToken,
        node: &NodeName,
        failure: &Failure,
    ) {
        if failure.error.kind == ErrorKind::Internal
            && let Some(job) = self.cluster.tokens.job_of(token)
            && let Some(job) = self.jobs.get_mut(&job)
            && job.progress.failure.is_none()
        {
            job.fail(&mut self.cluster, failure.error.clone().at(node));
        }
    }

    /// Records that a job's work crashed a node. The node says so to every leader that it joins, so
    /// its incarnation is used to count the crash only once.
    pub(crate) fn count_crash(&mut self, id: JobId, node: &NodeSpec) {
        let crash = (node.peer.name.clone(), node.incarnation);
        let Some(job) = self.jobs.get_mut(&id) else { return };
        if job.progress.failure.is_some() || job.progress.crashes.contains(&crash) {
            return;
        }
        self.cluster.log.announce(format!("job {id} crashed {}", crash.0));
        job.progress.crashes.push(crash);
        if job.progress.crashes.len() < MAX_CRASHES {
            return job.save_progress(&mut self.cluster);
        }
        let nodes: Vec<&str> = job.progress.crashes.iter().map(|(node, _)| &**node).collect();
        let error = Error::internal(format!(
            "the job was stopped because its work crashed nodes {MAX_CRASHES} times ({}). Their \
             logs say why; if they ran out of memory, raise --memory",
            nodes.join(", ")
        ));
        job.fail(&mut self.cluster, error);
    }

    /// A job is blocked if it is waiting for something, has no task running, and will not be helped
    /// by other jobs finishing: either none of them is running, or its own data is out of reach.
    pub(crate) fn find_stalled_jobs(&mut self) {
        let cluster = &mut self.cluster;
        let running = cluster.tokens.jobs_with_running_tasks();
        let delay = TIMEOUTS_BEFORE_STALLED * cluster.timeouts.failure_timeout;
        for job in self.jobs.values_mut() {
            let is_queued = job.progress.shape.is_some() && !job.progress.started;
            let may_be_blocked = job.is_active() && !is_queued && !running.contains(&job.id);
            let reason = job.reason_for_waiting().filter(|_| may_be_blocked);
            let reason = reason.filter(|_| running.is_empty() || job.lacks_data(cluster));
            job.stall_state = match (reason, job.stall_state) {
                (None, _) => StallState::Unblocked,
                (Some(_), StallState::Unblocked) => StallState::BlockedSince(cluster.now),
                (Some(reason), StallState::BlockedSince(since)) if cluster.now >= since + delay => {
                    cluster
                        .log
                        .announce(format!("job {} is stalled, waiting for {reason}", job.id));
                    StallState::Stalled
                }
                (Some(_), unchanged) => unchanged,
            };
        }
    }
}

impl Job {
    /// Some of its data has no copy on any node that is up.
    fn lacks_data(&self, cluster: &Cluster) -> bool {
        let stored = self.data.iter().flat_map(|data| data.objects());
        stored.chain(self.uploads()).any(|object| !cluster.replicas.has(object))
    }
}

/// The leader's failpoint of [`Failpoint::FaultyJobs`].
pub(crate) fn leader_failpoint(job: &Job) {
    let is_faulty = Failpoint::FaultyJobs.is_on() && job.id == 3 && job.is_active();
    assert!(!(is_faulty && job.data.is_some()), "the failpoint of job 3");
}
