//! Looks at jobs, waits for them and ends them, and manages the cluster's users.

use std::time::Duration;

use rotamax_base::{Error, ErrorKind, Result, Variant};
use rotamax_wire::{
    AdminChange, AuditEvent, CancelJob, ClientRequest, ClusterView, DeleteJob, ForgetNode,
    GetCluster, GetHistory, GetJob, JobId, JobState, JobView, KeepJob, LONGEST_WAIT, ListEvents,
    ListJobs, ListUsers, NodeName, Policy, Removed, Until, UserView, Validation, WaitForJob,
};

use crate::{
    Client,
    client::ASK_LIMIT,
    hedge::{Backoff, is_transient},
};

/// A wait gives up after this long without a response. That is enough for the whole cluster to
/// restart.
const LONGEST_OUTAGE: Duration = Duration::from_secs(15 * 60);
/// After this long without a response, the caller of a wait is told that there is none.
const OUTAGE_NOTICE: Duration = Duration::from_secs(5);
/// While a job runs, the caller of a wait gets a new view of it at most this often.
const SHORTEST_WAIT: Duration = Duration::from_millis(100);
/// A removal waits a second longer for each so many bytes that the nodes must check in the archive.
const CHECKED_BYTES_PER_SECOND: u64 = 10_000_000;
const UNCHECKED: &str = "nothing is removed, because the nodes may have the only copy of a model, and \
                         could not check the archive in time. Try again when it answers. If it is \
                         only slow, `rotamax wait JOB` checks a model with no time limit, and you \
                         can then add --force";

/// Returns an error if the job has failed or was cancelled, if its held-out rows could not be
/// scored, or if its model is lost or cannot be archived.
pub fn outcome(job: &JobView) -> Result<()> {
    let name = format!("job {}", job.job);
    match (&job.error, job.state) {
        (Some(error), JobState::Failed | JobState::Damaged) => Err(error.clone().at(name)),
        (Some(error), JobState::Done) if job.archive_address.is_none() => {
            Err(error.clone().at(format!("{name} is done, but has lost part of its model")))
        }
        (_, JobState::Cancelled) => Err(Error::cancelled(format!("{name} was cancelled"))),
        _ => match &job.validation {
            Some(Validation::Failed(error)) => {
                Err(error.clone().at(format!("{name} is done, but could not be validated")))
            }
            _ => match job.archive_error.as_ref().filter(|_| !job.awaits_archive) {
                Some(error) => Err(error.clone().at(format!("{name} could not be archived"))),
                None => Ok(()),
            },
        },
    }
}

impl Client {
    /// Returns a job's present status.
    pub async fn job(&self, job: JobId) -> Result<JobView> {
        self.with_history(self.ask(GetJob { job }).await?).await
    }

    /// Returns the whole view, given a reply that lacks its lists if the job has many epochs.
    async fn with_history(&self, mut view: JobView) -> Result<JobView> {
        let mut most_epochs = GetHistory::FEW_EPOCHS;
        while view.committed_epoch > most_epochs {
            // The job may go on meanwhile.
            let committed = view.committed_epoch;
            most_epochs = committed.saturating_mul(2).min(view.planned_epochs).max(committed);
            view = self.ask(GetHistory { job: view.job, most_epochs }).await?;
        }
        Ok(view)
    }

    /// Returns a short status of every job.
    pub async fn jobs(&self) -> Result<Vec<JobView>> {
        self.ask(ListJobs).await
    }

    /// Returns the state of the leader and of every node.
    pub async fn cluster(&self) -> Result<ClusterView> {
        self.ask(GetCluster).await
    }

    /// Stops a job. The epochs that it has committed are kept.
    pub async fn cancel(&self, job: JobId) -> Result<JobView> {
        self.with_history(self.ask(CancelJob { job }).await?).await
    }

    /// Forgets a job whose model nobody wants, and frees the disk that no other job uses. Deleting it twice is
    /// not an error.
    pub async fn delete(&self, job: JobId) -> Result<()> {
        self.ask(DeleteJob { job, force: true }).await.map(drop)
    }

    /// Deletes a job for a user, and returns where its model stays in the archive. If the model belongs
    /// there, this waits until the nodes have checked it, and fails if they cannot.
    pub async fn delete_unless_needed(&self, job: JobId) -> Result<Option<String>> {
        let mut address = None;
        let read = |(removed, found): (_, Option<String>)| {
            address = found.or(address.take());
            removed
        };
        self.remove(DeleteJob { job, force: false }, read).await.map(|()| address)
    }

    /// Says that a node is gone for good. See [`ForgetNode`].
    pub async fn forget(&self, node: NodeName, force: bool) -> Result<()> {
        self.remove(ForgetNode { node, force }, |removed| removed).await
    }

    /// Repeats a request while the nodes are checking the archive for it, and gives up if that takes too long.
    async fn remove<R: Variant<Of = ClientRequest> + Clone>(
        &self,
        request: R,
        mut read: impl FnMut(R::Reply) -> Removed,
    ) -> Result<()> {
        let (began, mut backoff) = (self.runtime.now(), Backoff::new());
        let mut removed = read(self.ask(request.clone()).await?);
        while let Removed::NotYet { bytes } = removed {
            backoff.pause(&*self.runtime).await;
            let reading = Duration::from_secs(bytes / CHECKED_BYTES_PER_SECOND);
            let deadline = self.deadline(began, ASK_LIMIT) + reading;
            let Some(left) = deadline.checked_sub(self.runtime.now()) else {
                return Err(Error::new(ErrorKind::Io, UNCHECKED));
            };
            let limit = left.clamp(OUTAGE_NOTICE, ASK_LIMIT);
            removed = read(self.for_long_use().ask_within(limit, request.clone()).await?);
        }
        Ok(())
    }

    /// Exempts a job from expiry, or lets it expire again.
    pub async fn keep(&self, job: JobId, kept: bool) -> Result<JobView> {
        self.with_history(self.ask(KeepJob { job, kept }).await?).await
    }

    /// Returns every user, and the rules that apply to them all.
    pub async fn users(&self) -> Result<(Vec<UserView>, Policy)> {
        self.ask(ListUsers).await
    }

    /// Makes a change that only an admin may make, and returns what [`Self::users`] then would.
    pub async fn change(&self, change: AdminChange) -> Result<(Vec<UserView>, Policy)> {
        self.ask(change).await
    }

    /// Returns the record of who did what, oldest first.
    pub async fn events(&self) -> Result<Vec<AuditEvent>> {
        let mut events: Vec<AuditEvent> = Vec::new();
        loop {
            let page =
                self.ask(ListEvents { after: events.last().map_or(0, |it| it.number) }).await?;
            let is_last = page.len() < ListEvents::PAGE_EVENTS;
            events.extend(page);
            if is_last {
                return Ok(events);
            }
        }
    }

    /// Follows a job through changes of leader and restarts, until it has got as far as `until`. It
    /// calls `watch` with each new view of the job, or with the reason why there is none. Only the
    /// last view is whole, as [`WaitForJob`] explains. A job that has failed is returned like any
    /// other, so pass the result to [`outcome`].
    pub async fn wait(
        &self,
        job: JobId,
        until: Until,
        mut watch: impl FnMut(Result<&JobView, &Error>),
    ) -> Result<JobView> {
        let started = self.runtime.now();
        let (mut answered, mut within) = (started, Duration::ZERO);
        let is_last = |view: &JobView| {
            let is_validating = view.validation == Some(Validation::Pending);
            until.holds(
                view.state,
                (is_validating || view.awaits_model, view.awaits_archive),
                view.admitted,
                view.committed_epoch,
            )
        };
        loop {
            let request = WaitForJob { job, until, within };
            let view = match self.ask_within(OUTAGE_NOTICE, request).await {
                Ok(view) if is_last(&view) => self.with_history(view).await,
                view => view,
            };
            match view {
                Ok(view) => {
                    watch(Ok(&view));
                    if is_last(&view) {
                        return Ok(view);
                    }
                    answered = self.runtime.now();
                }
                Err(error) if is_transient(&error) => {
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
