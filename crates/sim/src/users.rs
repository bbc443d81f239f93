//! What users do, through the production client. Whatever they are told goes to the checker.

use std::{cell::Cell, time::Duration};

use rotamax_base::{ErrorKind, Result};
use rotamax_client::{Data, ModelName, NewJob};
use rotamax_wire::{JobId, JobView, Source};

use crate::{
    Cluster, TinyJob,
    job::TOP,
    promises::{self, records},
    trace::{self, require},
    world::executor::{self, now, sleep},
};

/// With no fault in its way, anything that a tiny job needs is done well within this.
const TIMEOUT: Duration = Duration::from_secs(300);
/// Jobs with more arithmetic than that allows may go on for this long after each commit.
const OVERTIME: Duration = Duration::from_secs(60);
/// How long the cluster keeps an upload that was never submitted, and a little more.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(900);

impl Cluster {
    /// Streams the job's data in.
    pub async fn submit(&self, job: &TinyJob) -> Result<JobId> {
        self.submit_with(job, None, None).await
    }

    /// `source` stands in for streamed data, and `parent` is for a warm start.
    pub async fn submit_with(
        &self,
        job: &TinyJob,
        source: Option<Source>,
        parent: Option<JobId>,
    ) -> Result<JobId> {
        let data = source.map_or_else(|| Data::Streamed(job.inputs()), Data::InPlace);
        let parent = parent.map(|job| ModelName { job, epoch: None });
        let job = NewJob { parent, ..job.submission.clone() };
        let view = self.client.submit(&job, &data, &|_| {}).await?;
        promises::check_view(&view, 0);
        Ok(view.job)
    }

    pub async fn look(&self, job: JobId) -> Result<JobView> {
        let floor = promises::highest_epoch_shown(job);
        let view = self.client.job(job).await;
        match &view {
            Ok(view) => promises::check_view(view, floor),
            Err(error) => require!(
                error.kind != ErrorKind::NotFound || records(job).is_none(),
                "job {job} was accepted, and then was not found"
            ),
        }
        view
    }

    /// Opens the model, waits for `delay` while the job moves on, and scores some rows. Returns
    /// the epoch that answered.
    pub async fn query(&self, name: ModelName, delay: Duration) -> Result<u32> {
        let floor = name.epoch.unwrap_or(promises::highest_epoch_shown(name.job));
        let queries = records(name.job).map(|records| records.job.queries.clone());
        let model = self.client.model(name).await?;
        sleep(delay).await;
        let answers = model.score(&queries.unwrap_or_default(), TOP).await?;
        let (epoch, fingerprint) = (model.provenance().epoch, model.provenance().fingerprint);
        require!(name.epoch.is_none_or(|asked| asked == epoch), "{name} answered as epoch {epoch}");
        promises::check_answers(name.job, (epoch, fingerprint), floor, &answers);
        Ok(epoch)
    }

    pub async fn cancel(&self, job: JobId) -> Result<()> {
        promises::give_up(job);
        let floor = promises::highest_epoch_shown(job);
        self.client.cancel(job).await.map(|view| promises::check_view(&view, floor))
    }

    pub async fn delete(&self, job: JobId) -> Result<()> {
        promises::give_up(job);
        self.client.delete(job).await
    }

    /// A hang is a violation.
    pub async fn eventually(&self, what: &str, mut holds: impl AsyncFnMut() -> bool) {
        until_no(TIMEOUT, async || (!holds().await).then(|| format!("never: {what}"))).await;
    }

    /// Waits until every job has ended.
    pub async fn finish_jobs(&self) {
        // The other half is for merging, saving, and waiting for the other slices.
        let deadline = now() + 2 * self.slowest_nodes_work_left();
        let (commits, last_commit) = (Cell::new(0), Cell::new(now()));
        let unfinished = async || {
            if commits.replace(trace::count_of("epochs committed")) != commits.get() {
                last_commit.set(now());
            }
            Some(format!("job {} is not done", promises::unfinished_job()?))
        };
        let mut limit = TIMEOUT;
        while is_there_still(limit, unfinished).await.is_some() {
            limit = deadline.min(last_commit.get() + OVERTIME).saturating_sub(now());
            if limit.is_zero() {
                let job = promises::unfinished_job().expect("there was one");
                let view = self.client.job(job).await;
                let view = view.map(|it| (it.committed_epoch, it.waiting_for));
                return trace::violate(format_args!("hang: job {job} is stuck at {view:?}"));
            }
        }
    }

    /// How long the slowest node would take to run one visit of every lap that is still to run. It
    /// may have to: with little memory each slice has one replica, and the job needs every node.
    fn slowest_nodes_work_left(&self) -> Duration {
        let jobs = promises::job_ids().into_iter().filter_map(records).filter(|it| it.is_active());
        let laps = jobs.map(|it| {
            let epochs = it.job.epochs() - it.progress.committed_epoch;
            epochs * it.job.needs.footprint.layout().class_blocks()
        });
        self.slowest_visit() * laps.sum()
    }

    /// The end of every test: the jobs finish, their models answer, and the disks hold just what
    /// they should.
    pub async fn come_to_rest(&self) {
        let began = now();
        self.finish_jobs().await;
        trace::count(match (now() - began).as_secs() {
            0..10 => "at rest: jobs ended within 10 s",
            10..40 => "at rest: jobs ended within 40 s",
            _ => "at rest: jobs took longer",
        });
        self.hear_from_every_job().await;
        until_no(TIMEOUT, async || promises::untidy_copy(false).or_else(promises::untidy_record))
            .await;
    }

    pub(crate) async fn hear_from_every_job(&self) {
        for job in promises::job_ids() {
            until_no(TIMEOUT, async || self.failure_to_answer(job).await).await;
        }
    }

    /// Waits for abandoned uploads to expire too.
    pub async fn come_to_a_long_rest(&self) {
        self.come_to_rest().await;
        until_no(UPLOAD_TIMEOUT, async || promises::untidy_copy(true)).await;
        // An idle node follows and scrubs, and its leader serves its session.
        let most = 3 * self.nodes().len() + 8;
        let tasks = async || Some(executor::tasks()).filter(|&count| count > most);
        until_no(TIMEOUT, async || Some(format!("{} tasks still run", tasks().await?))).await;
    }

    async fn failure_to_answer(&self, job: JobId) -> Option<String> {
        let mut answer = self.look(job).await.map(|view| view.committed_epoch);
        if answer.as_ref().is_ok_and(|&epoch| epoch > 0) {
            answer = self.query(ModelName { job, epoch: None }, Duration::ZERO).await;
        }
        let records = records(job)?;
        let is_excused = records.has_lost_input() || records.progress.failure.is_some();
        answer
            .err()
            .filter(|_| !is_excused)
            .map(|error| format!("job {job} cannot answer: {error}"))
    }
}

async fn until_no(limit: Duration, problem: impl AsyncFnMut() -> Option<String>) {
    if let Some(problem) = is_there_still(limit, problem).await {
        trace::violate(format_args!("hang: {problem}"));
        std::future::pending().await
    }
}

async fn is_there_still(
    limit: Duration,
    mut problem: impl AsyncFnMut() -> Option<String>,
) -> Option<String> {
    let began = now();
    loop {
        let problem = problem().await?;
        if now() > began + limit {
            return Some(problem);
        }
        sleep(Duration::from_millis(50) + (now() - began) / 8).await;
    }
}
