//! The limit on retrying a task that fails for a reason of its own.
//!
//! Most failures come from the cluster: a node is down, a link is cut or a disk is full. A job waits
//! those out for as long as it takes. But tasks are deterministic, so any other failure will
//! probably happen again on every node, and the job must end and say why.

use std::time::Duration;

use rotamax_base::{Error, ErrorKind, Result};
use rotamax_planner::task_budget_bytes;

use crate::{cluster::Cluster, tasks::Fault};

/// A job fails after this many failures of its own.
const MAX_FAILURES: u32 = 40;
/// The failures must also span this many failure timeouts, so that one short burst fails no job.
const TIMEOUTS_OF_FAILURES: u32 = 20;

/// Counts the failures that the cluster does not explain, since the job last made progress.
#[derive(Default)]
pub(crate) struct RetryLimit {
    failures: u32,
    first_at: Duration,
    /// See [`rotamax_wire::record::Progress::admitted_memory_bytes`].
    admitted_memory_bytes: u64,
}

impl RetryLimit {
    /// Sets the memory of the largest node that the job was admitted on.
    pub fn set_admitted_memory(&mut self, bytes: u64) {
        self.admitted_memory_bytes = bytes;
    }

    /// Whether a task that needs this much memory would fail on every member, and also on a larger
    /// node that the job was admitted on. That one may have been forgotten, and still come back.
    pub fn fits_no_node(&self, cluster: &Cluster, bytes: u64) -> bool {
        let may_fit_former_node = self.admitted_memory_bytes
            > cluster.members.largest_memory_bytes()
            && bytes <= task_budget_bytes(self.admitted_memory_bytes);
        bytes > cluster.members.largest_known_task_bytes() && !may_fit_former_node
    }

    /// Counts a failed task, unless the cluster explains its failure. An error means that the limit
    /// has been reached, and that the job must fail with that error.
    pub fn record_failure(&mut self, cluster: &Cluster, fault: &Fault) -> Result<()> {
        let Fault { node, failure } = fault;
        let is_its_own = match failure.memory_bytes {
            Some(bytes) => self.fits_no_node(cluster, bytes),
            None => {
                (failure.error.kind.blames_input() || failure.error.kind == ErrorKind::Damaged)
                    && failure.peer.is_none()
                    && failure.input.is_none()
            }
        };
        if !is_its_own {
            return Ok(());
        }
        if self.failures == 0 {
            self.first_at = cluster.now;
        }
        self.failures += 1;
        let span = cluster.now - self.first_at;
        if self.failures < MAX_FAILURES
            || span < TIMEOUTS_OF_FAILURES * cluster.timeouts.failure_timeout
        {
            return Ok(());
        }
        let (failures, seconds, error) = (self.failures, span.as_secs(), &failure.error);
        let problem = format!(
            "the job's tasks failed {failures} times in {seconds} s, most recently on {node}: {error}"
        );
        Err(Error::new(error.kind, problem))
    }

    /// Starts the count again. Call it when the job has made progress.
    pub fn reset(&mut self) {
        self.failures = 0;
    }
}
