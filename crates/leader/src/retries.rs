//! The limit on retrying a task that fails for a reason of its own.
//!
//! Most failures come from the cluster: a node is down, a link is cut or a disk is full. A job waits
//! those out for as long as it takes. But tasks are deterministic, so any other failure will
//! probably happen again on every node, and the job must end and say why.

use std::time::Duration;

use rotamax_base::{Error, ErrorKind, Result};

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
}

impl RetryLimit {
    /// Counts a failed task, unless the cluster explains its failure. An error means that the limit
    /// has been reached, and that the job must fail with that error.
    pub fn record_failure(&mut self, cluster: &Cluster, fault: &Fault) -> Result<()> {
        let Fault { node, failure } = fault;
        let is_its_own = match failure.memory_bytes {
            Some(bytes) => bytes > cluster.members.largest_known_task_bytes(),
            None => {
                matches!(failure.error.kind, ErrorKind::BadInput | ErrorKind::Damaged)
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
