//! What users do, through the production client. The checker sees everything that they are told.

use std::{cell::RefCell, time::Duration};

use rotamax_base::{Error, ErrorKind, Result};
use rotamax_client::{Data, Model, ModelName, NewJob};
use rotamax_wire::{AdminChange, JobId, JobState, JobView, Source};

use crate::{
    Cluster, TinyJob,
    job::TOP,
    overtime::Overtime,
    promises::{self, records},
    trace::{self, require},
    wait::{TIMEOUT, problem_after, until_resolved},
    world::{
        archive,
        executor::{self, now, sleep},
    },
};

/// This is a little longer than the cluster keeps an upload that was never submitted.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(900);

impl Cluster {
    /// Submits the job and streams its data in.
    pub async fn submit(&self, job: &TinyJob) -> Result<JobId> {
        self.submit_with(job, None, None).await
    }

    /// Submits the job. If `source` is given, it replaces the streamed data. `parent` is the job
    /// that a warm start begins from.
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

    /// Gives the cluster the [simulated archive](crate::archive).
    pub async fn set_archive(&self) -> Result<()> {
        self.set_archive_at("/archive").await
    }

    /// Gives the cluster an archive at this address.
    pub async fn set_archive_at(&self, address: &str) -> Result<()> {
        self.client.ask(AdminChange::SetArchive(Some(archive::choose(address)))).await.map(drop)
    }

    /// Asks for the job's status.
    pub async fn status(&self, job: JobId) -> Result<JobView> {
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

    /// Scores so many `copies` of the job's queries at once. Returns their size as they are sent.
    pub async fn query_in_bulk(&self, job: JobId, model: &Model, copies: usize) -> Result<u64> {
        let queries = records(job).expect("the job exists").job.queries.clone();
        let all = vec![&queries[..]; copies].concat();
        let (answers, made) = (model.score(&all, TOP).await?, model.provenance());
        require!(answers.len() == all.len(), "{} rows got {} answers", all.len(), answers.len());
        for answers in answers.chunks(queries.len()) {
            promises::check_answers(job, (made.epoch, made.fingerprint), made.epoch, answers);
        }
        Ok(postcard::to_stdvec(&all).expect("they can be serialized").len() as u64)
    }

    /// Cancels the job, which keeps its last committed model.
    pub async fn cancel(&self, job: JobId) -> Result<()> {
        promises::give_up(job);
        let floor = promises::highest_epoch_shown(job);
        self.client.cancel(job).await.map(|view| promises::check_view(&view, floor))
    }

    /// Deletes the job and its model.
    pub async fn delete(&self, job: JobId) -> Result<()> {
        promises::note_deletion(job, true);
        self.client.delete(job).await
    }

    /// Deletes the job, unless that would lose a model which belongs in the archive.
    pub async fn delete_unless_needed(&self, job: JobId) -> Result<()> {
        promises::note_deletion(job, false);
        self.client.delete_unless_needed(job).await.map(drop)
    }

    /// Has the jobs that there are now expire a second after they end.
    pub async fn expire_jobs(&self) -> Result<()> {
        promises::job_ids().into_iter().for_each(promises::give_up);
        self.client.change(AdminChange::SetExpiry(Some(1))).await.map(drop)
    }

    /// Waits until every job has ended. It is a violation if that takes longer than five minutes,
    /// unless slow nodes explain the extra time.
    pub async fn finish_jobs(&self) {
        let overtime = RefCell::new(Overtime::new(self.plans()));
        let unfinished = async || {
            overtime.borrow_mut().poll();
            self.cancel_jobs_with_rotten_inputs().await;
            promises::unfinished_job()
        };
        let mut limit = TIMEOUT;
        while let Some(job) = problem_after(limit, unfinished).await {
            let granted = overtime.borrow_mut().grant();
            limit = match granted {
                Ok(limit) => limit,
                Err(reason) => {
                    let view = self.client.job(job).await;
                    let view = view.map(|it| (it.committed_epoch, it.waiting_for, it.error));
                    return trace::violate(format_args!(
                        "hang: job {job} is stuck at {view:?}, and {reason}"
                    ));
                }
            };
        }
        if overtime.borrow().has_repeated_work() {
            trace::violate(format_args!("hang: the jobs ended late, and work was being repeated"));
        }
    }

    /// A job whose input has only damaged copies waits for them to read well again. The user knows
    /// that a flipped bit stays, and cancels the job once it is stalled and says what is wrong. Every
    /// other job must have ended first, so that it is a hang if this one holds them up.
    async fn cancel_jobs_with_rotten_inputs(&self) {
        let is_active = |&job: &JobId| records(job).is_some_and(|it| it.is_active());
        let active = Vec::from_iter(promises::job_ids().into_iter().filter(is_active));
        if !active.iter().all(|&job| records(job).is_some_and(|it| it.has_rotten_input())) {
            return;
        }
        for job in active {
            let Ok(view) = self.status(job).await else { continue };
            let said = view.error.map(|it| it.message).or(view.waiting_for).unwrap_or_default();
            let says_so = view.state == JobState::Stalled
                && (said.contains("is damaged, on node") || said.contains("made again while job"));
            if says_so && self.cancel(job).await.is_ok() {
                trace::count("jobs: cancelled, data damaged");
            }
        }
    }

    /// Waits until the jobs have finished, their models answer, and the disks and etcd hold exactly
    /// what they should. It is a violation if any of that takes too long.
    pub async fn settle(&self) {
        let began = now();
        self.finish_jobs().await;
        trace::count(match (now() - began).as_secs() {
            0..10 => "after the faults: jobs ended within 10 s",
            10..40 => "after the faults: jobs ended within 40 s",
            _ => "after the faults: jobs took longer",
        });
        self.await_answers().await;
        until_resolved(TIMEOUT, async || {
            // A submission whose client had given up may have arrived since the other jobs ended.
            self.cancel_jobs_with_rotten_inputs().await;
            promises::missing_or_leaked_copy(false).or_else(promises::leaked_record)
        })
        .await;
    }

    /// Waits until every job has answered a request for its status and a query.
    pub(crate) async fn await_answers(&self) {
        for job in promises::job_ids() {
            until_resolved(TIMEOUT, async || self.failure_to_answer(job).await).await;
        }
    }

    /// Does what [`Self::settle`] does, and also waits for abandoned uploads to expire and for
    /// every finished task to be dropped.
    pub async fn settle_fully(&self) {
        self.settle().await;
        until_resolved(UPLOAD_TIMEOUT, async || promises::missing_or_leaked_copy(true)).await;
        // An idle node has three tasks: it follows the leader, it scrubs its disk, and the leader
        // serves its session.
        let most = 3 * self.nodes().len() + 8;
        let tasks = async || Some(executor::tasks()).filter(|&count| count > most);
        until_resolved(TIMEOUT, async || Some(format!("{} tasks still run", tasks().await?))).await;
    }

    async fn failure_to_answer(&self, job: JobId) -> Option<String> {
        let status = self.status(job).await;
        let mut answer = status.clone().map(|view| view.committed_epoch);
        if answer.as_ref().is_ok_and(|&epoch| epoch > 0) {
            answer = self.query(ModelName { job, epoch: None }, Duration::ZERO).await;
        }
        let records = records(job)?;
        let may_have_error = records.has_lost_input() || records.progress.failure.is_some();
        // The simulated client cannot read the archive, so it must be sent to where the model really is.
        let names_archived_model = |error: &Error| {
            let address = records.progress.archive_address.as_ref();
            let named = address.filter(|&address| error.message.ends_with(address));
            let archived = named.and_then(|address| archive::model_at(address));
            let wanted = records.job.oracle(records.job.epochs()).map(|it| it.fingerprint);
            error.kind == ErrorKind::NotFound && archived.is_some() && archived == wanted
        };
        match (status.ok().and_then(|view| view.error), answer) {
            (None, Err(error))
                if records.progress.dropped.is_some() && names_archived_model(&error) =>
            {
                trace::count("answers: left to the archive");
                None
            }
            // A model that cannot answer is excused only if the job's status says why.
            (Some(_), _) if may_have_error => None,
            (Some(error), _) => Some(format!("job {job} has lost nothing, and shows: {error}")),
            (None, answer) => Some(format!("job {job} cannot answer: {}", answer.err()?)),
        }
    }
}
