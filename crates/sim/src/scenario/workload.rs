//! The users of a random scenario, who submit, watch, query, cancel and delete jobs.

use std::{rc::Rc, time::Duration};

use futures::future::join_all;
use rotamax_base::{Error, ErrorKind};
use rotamax_client::ModelName;
use rotamax_wire::{JobId, Source};

use crate::{
    Cluster, JobRecords, TinyJob, Values,
    promises::{job_ids, records},
    random::{self, below, chance, pick, within},
    sleep,
    trace::{self, require},
};

/// Some jobs, each of which has a user who submits and follows it.
pub struct Workload {
    cluster: Cluster,
    jobs: Vec<Rc<TinyJob>>,
    is_fault_free: bool,
    may_share: bool,
}

fn find_job(is_it: impl Fn(&JobRecords) -> bool) -> Option<JobId> {
    job_ids().into_iter().find(|&id| records(id).is_some_and(|records| is_it(&records)))
}

impl Workload {
    pub fn new(
        cluster: &Cluster,
        jobs: Vec<Rc<TinyJob>>,
        is_fault_free: bool,
        may_share: bool,
    ) -> Self {
        Self { cluster: cluster.clone(), jobs, is_fault_free, may_share }
    }

    pub async fn run(&self) {
        join_all(self.jobs.iter().enumerate().map(async |(index, job)| {
            sleep(random::up_to_seconds(if index == 0 { 0 } else { 8 })).await;
            if let Some(id) = self.submit(job).await {
                self.follow(id, job.epochs()).await;
            }
        }))
        .await;
    }

    async fn submit(&self, job: &TinyJob) -> Option<JobId> {
        let parent = match job.submission.config.parent {
            Some(_) => Some(self.await_parent().await?),
            None => None,
        };
        let adds_rows = |job: &TinyJob| job.submission.config.adds_rows();
        let has_same_data =
            |other: &TinyJob| other.parts == job.parts && !adds_rows(other) && !adds_rows(job);
        // The names' path is not that of the shared folder.
        let may_share = self.may_share && job.plan.values != Values::Named;
        let source = match find_job(|it| it.data.is_some() && has_same_data(&it.job)) {
            Some(other) if chance(0.4) => Some(Source::SameAs(other)),
            _ => (may_share && chance(0.3)).then(|| self.cluster.share(job)),
        };
        let submitted = self.cluster.submit_with(job, source, parent).await;
        submitted.map_err(|error| self.decline("submissions that failed", &error)).ok()
    }

    /// Waits up to 20 s for the first job to finish, so that a warm start can begin from it.
    async fn await_parent(&self) -> Option<JobId> {
        let first = &self.jobs[0];
        for _ in 0..40 {
            let is_done = |it: &JobRecords| it.progress.committed_epoch == first.epochs();
            if let Some(parent) = find_job(|it| Rc::ptr_eq(&it.job, first) && is_done(it)) {
                trace::count("jobs: warm starts");
                return Some(parent);
            }
            sleep(Duration::from_millis(500)).await;
        }
        None
    }

    /// Counts a failed request. Under faults any request may fail, but without faults none may.
    fn decline(&self, what: &'static str, error: &Error) {
        trace::note(format_args!("{what}: {error}"));
        trace::count(what);
        require!(
            !self.is_fault_free || error.kind == ErrorKind::NotFound,
            "without faults: {error}"
        );
    }

    /// Asks for the job's status and queries it a few times, and sometimes cancels or deletes it.
    async fn follow(&self, job: JobId, epochs: u32) {
        let (cluster, gap) = (&self.cluster, Duration::from_millis(pick(&[200, 2000, 5000])));
        for _ in 0..below(8) {
            sleep(random::up_to(gap)).await;
            let name = ModelName { job, epoch: chance(0.3).then(|| within(1..=epochs)) };
            let asked = match chance(0.4) {
                true => cluster.status(job).await.map(drop),
                false => cluster.query(name, random::up_to(gap)).await.map(drop),
            };
            asked.unwrap_or_else(|error| self.decline("answers: declined", &error));
        }
        if chance(0.2) {
            sleep(random::up_to(gap)).await;
            let ended =
                if chance(0.6) { cluster.delete(job).await } else { cluster.cancel(job).await };
            ended.unwrap_or_else(|error| self.decline("answers: declined", &error));
        }
    }
}
