//! Looking at jobs, waiting for them and ending them.

use std::time::Duration;

use rotamax_base::{Error, Result};
use rotamax_wire::{
    AdminChange, AuditEvent, CancelJob, ClusterView, DeleteJob, GetCluster, GetJob, JobId,
    JobState, JobView, KeepJob, LONGEST_WAIT, ListEvents, ListJobs, ListUsers, Policy, Until,
    UserView, Validation, WaitForJob,
};

use crate::{Client, hedge::is_passing};

/// A wait outlasts a restart of the whole cluster, but not its end.
const LONGEST_OUTAGE: Duration = Duration::from_secs(15 * 60);
/// After this long without a response, the watcher is told so.
const OUTAGE_NOTICE: Duration = Duration::from_secs(5);
/// A watcher is shown a new view of a job that is still running at most this often.
const SHORTEST_WAIT: Duration = Duration::from_millis(100);

/// An error if the job has failed or was cancelled, or its held-out rows could not be scored.
pub fn outcome(job: &JobView) -> Result<()> {
    let name = format!("job {}", job.job);
    match (&job.error, job.state) {
        (Some(error), JobState::Failed) => Err(error.clone().at(name)),
        (_, JobState::Cancelled) => Err(Error::cancelled(format!("{name} was cancelled"))),
        _ => match &job.validation {
            Some(Validation::Failed(error)) => {
                Err(error.clone().at(format!("{name} is done, but could not be validated")))
            }
            _ => Ok(()),
        },
    }
}

impl Client {
    pub async fn job(&self, job: JobId) -> Result<JobView> {
        self.ask(GetJob { job }).await
    }

    pub async fn jobs(&self) -> Result<Vec<JobView>> {
        self.ask(ListJobs).await
    }

    pub async fn cluster(&self) -> Result<ClusterView> {
        self.ask(GetCluster).await
    }

    /// Stops a job. What it has committed stays.
    pub async fn cancel(&self, job: JobId) -> Result<JobView> {
        self.ask(CancelJob { job }).await
    }

    /// Forgets a job, and frees whatever no other job uses. Doing it twice is no error.
    pub async fn delete(&self, job: JobId) -> Result<()> {
        self.ask(DeleteJob { job }).await
    }

    /// Marks a job to be kept for good, so that it never expires, or takes that mark off.
    pub async fn keep(&self, job: JobId, kept: bool) -> Result<JobView> {
        self.ask(KeepJob { job, kept }).await
    }

    /// Every user, and the rules that apply to them all.
    pub async fn users(&self) -> Result<(Vec<UserView>, Policy)> {
        self.ask(ListUsers).await
    }

    /// Makes a change that only an admin may make, and returns what [`Self::users`] then would.
    pub async fn change(&self, change: AdminChange) -> Result<(Vec<UserView>, Policy)> {
        self.ask(change).await
    }

    /// The record of who did what, oldest first.
    pub async fn events(&self) -> Result<Vec<AuditEvent>> {
        self.ask(ListEvents).await
    }

    /// Follows a job through changes of leader and restarts, showing `watch` each view of it, or
    /// why there is none. A job that failed is returned like any other: see [`outcome`].
    pub async fn wait(
        &self,
        job: JobId,
        until: Until,
        mut watch: impl FnMut(Result<&JobView, &Error>),
    ) -> Result<JobView> {
        let started = self.runtime.now();
        let (mut answered, mut within) = (started, Duration::ZERO);
        loop {
            let request = WaitForJob { job, until, within };
            match self.ask_within(OUTAGE_NOTICE, request).await {
                Ok(view) => {
                    watch(Ok(&view));
                    let is_validating = view.validation == Some(Validation::Pending);
                    if until.holds(view.state, is_validating, view.admitted, view.committed_epoch) {
                        return Ok(view);
                    }
                    answered = self.runtime.now();
                }
                Err(error) if is_passing(&error) => {
                    if self.runtime.now() > answered + LONGEST_OUTAGE {
                        return Err(error);
                    }
                    watch(Err(&error));
                }
                Err(error) => return Err(error),
            }
            // Each answer costs the leader a transaction, so a long wait asks for fewer.
            within = (self.runtime.now().saturating_sub(started) / 100)
                .clamp(SHORTEST_WAIT, LONGEST_WAIT);
        }
    }
}
