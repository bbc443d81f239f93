//! Looking at jobs, waiting for them and ending them.

use std::time::Duration;

use rotamax_base::{Error, Result};
use rotamax_wire::{
    AdminChange, Answer, AuditEvent, ClusterView, JobId, JobState, JobView, LONGEST_WAIT, Policy,
    Question, Until, UserView, Validation,
};

use crate::{Client, client::unexpected, hedge::is_passing};

/// A wait outlasts a restart of the whole cluster, but not its end.
const LONGEST_OUTAGE: Duration = Duration::from_secs(15 * 60);
/// After this long without an answer, the watcher is told so.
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
        job_in(self.ask(Question::Job(job)).await?)
    }

    pub async fn jobs(&self) -> Result<Vec<JobView>> {
        let Answer::Jobs(jobs) = self.ask(Question::Jobs).await? else { return unexpected() };
        Ok(jobs)
    }

    pub async fn cluster(&self) -> Result<ClusterView> {
        let Answer::Cluster(view) = self.ask(Question::Cluster).await? else { return unexpected() };
        Ok(*view)
    }

    /// Stops a job. What it has committed stays.
    pub async fn cancel(&self, job: JobId) -> Result<JobView> {
        job_in(self.ask(Question::Cancel(job)).await?)
    }

    /// Forgets a job, and frees whatever no other job uses. Doing it twice is no error.
    pub async fn delete(&self, job: JobId) -> Result<()> {
        self.ask(Question::Delete(job)).await.map(drop)
    }

    /// Marks a job to be kept for good, so that it never expires, or takes that mark off.
    pub async fn keep(&self, job: JobId, kept: bool) -> Result<JobView> {
        job_in(self.ask(Question::Keep(job, kept)).await?)
    }

    /// Every user, and the rules that apply to them all.
    pub async fn users(&self) -> Result<(Vec<UserView>, Policy)> {
        users_in(self.ask(Question::Users).await?)
    }

    /// Makes a change that only an admin may make, and returns what [`Self::users`] then would.
    pub async fn change(&self, change: AdminChange) -> Result<(Vec<UserView>, Policy)> {
        users_in(self.ask(Question::Change(change)).await?)
    }

    /// The record of who did what, oldest first.
    pub async fn events(&self) -> Result<Vec<AuditEvent>> {
        let Answer::Events(events) = self.ask(Question::Events).await? else { return unexpected() };
        Ok(events)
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
            let question = Question::Wait { job, until, within };
            match self.ask_within(OUTAGE_NOTICE, question).await.and_then(job_in) {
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

fn users_in(answer: Answer) -> Result<(Vec<UserView>, Policy)> {
    let Answer::Users(users, policy) = answer else { return unexpected() };
    Ok((users, policy))
}

fn job_in(answer: Answer) -> Result<JobView> {
    let Answer::Job(view) = answer else { return unexpected() };
    Ok(*view)
}
