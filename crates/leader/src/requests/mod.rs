//! Answers the clients' requests.
//!
//! Every response goes through the write log. So a client is told of a change only once etcd has it,
//! and a leader that has been replaced tells clients nothing.

mod guarded;
mod names;
mod permissions;
mod removals;
mod submission;
mod uploads;
mod view;
mod waiters;

use rotamax_base::{ByteSize, Caller, Error, Result, Variant};
use rotamax_wire::{
    AbandonUpload, AdminChange, AuditAction, CancelJob, CheckSize, ClientRequest, ClientResponse,
    ClusterView, ForgetNode, GetModel, GetNormalizers, JobId, JobView, KeepJob, KeyedJob, Policy,
    ScoringRequest, Submission, SubmitJob, Submitted, UserView,
    record::{ClusterRecord, JobKey, Key, ParentRecord},
    upload_key,
};

use self::submission::Checked;
pub(crate) use self::waiters::Waiters;
use crate::{
    Action, RequestId, accounts::Accounts, cluster::Cluster, drains::Drains, job::Job,
    own_memory::OwnMemory, queue::JobQueue, repair::Repair, write_log::put,
};

fn no_such_job(id: JobId) -> Error {
    Error::not_found(format!("there is no job {id}; `rotamax jobs` lists them"))
}

/// Carries out requests, and records who made them. It has no state of its own, and borrows the
/// leader's components for one call.
///
/// It also carries out the three requests that the cluster makes by itself when time has passed:
/// deleting old jobs, ending unfinished uploads, and forgetting nodes.
pub(crate) struct RequestHandler<'a> {
    pub cluster: &'a mut Cluster,
    pub jobs: &'a mut JobQueue,
    pub accounts: &'a mut Accounts,
    pub repair: &'a Repair,
    pub drains: &'a mut Drains,
    pub record: &'a mut ClusterRecord,
    pub memory: &'a OwnMemory,
    /// How many reports the leader has received, which the cluster's status shows.
    pub reports: u64,
    /// Whether the last attempt to write notes in the archive has failed.
    pub notes_fail: bool,
}

impl RequestHandler<'_> {
    /// Fails if the caller may not make this request. Nodes and admins may make any request.
    pub fn authorize(&mut self, caller: &Caller, request: &ClientRequest) -> Result<()> {
        let Caller::User(certificate) = caller else { return Ok(()) };
        let is_admin = self.accounts.authenticate(self.cluster, certificate)?;
        if is_admin {
            return Ok(());
        }
        permissions::check(&certificate.name, request, self.jobs, &self.cluster.members)
    }

    /// Carries out a request that has been authorized, and queues its response.
    pub fn respond(&mut self, id: RequestId, caller: &Caller, request: ClientRequest) {
        let response = self.response(caller, request);
        self.cluster.log.once_confirmed(Action::ClientResponse(id, response));
    }

    fn response(&mut self, caller: &Caller, request: ClientRequest) -> Result<ClientResponse> {
        use ClientRequest as R;
        let depends_on_copies = matches!(
            request,
            R::PlaceUpload(_)
                | R::CheckSize(_)
                | R::SubmitJob(_)
                | R::SubmitScoring(_)
                | R::GetTally(_)
                | R::GetModel(_)
                | R::GetParent(_)
                | R::GetNormalizers(_)
                | R::ForgetNode(ForgetNode { force: false, .. })
        );
        if let Some(error) = depends_on_copies.then(|| self.memory.refusal(self.cluster)).flatten()
        {
            return Err(error);
        }
        if depends_on_copies && !self.cluster.members.is_settled() {
            return Err(Error::unavailable(
                "a new leader is waiting for the nodes to report their copies; try again shortly",
            ));
        }
        let user = caller.name();
        if matches!(request, R::PlaceUpload(_) | R::ChargeUpload(_)) {
            self.memory.check_room_to_upload(self.cluster, self.jobs, user)?;
        }
        match request {
            R::PlaceUpload(it) => it.answer(|it| {
                uploads::place(self.cluster, self.jobs, user, self.accounts.quota_bytes(user), it)
            }),
            R::ChargeUpload(it) => it.answer(|it| {
                let (quota, copies) = (self.accounts.quota_bytes(user), self.memory.spare_copies());
                uploads::charge(self.cluster, self.jobs, user, quota, copies, it)
            }),
            R::AbandonUpload(it) => it.answer(|AbandonUpload { upload }| {
                let upload = upload_key(user, upload);
                // The event is recorded before the response, so that it survives a change of leader.
                if self.cluster.replicas.uploads_mut().abandon(upload, user, self.cluster.now) {
                    self.end_unfinished_uploads();
                }
                Ok(())
            }),
            R::CheckSize(it) => it.answer(|CheckSize { submission, sampled, upload_bytes }| {
                self.cluster.without_spare_metadata(|cluster| {
                    self.jobs.check_size(cluster, &submission, sampled, upload_bytes)
                })
            }),
            R::SubmitJob(it) => it.answer(|it| self.submit(user, it, None)),
            R::SubmitScoring(it) => {
                it.answer(|it| self.submit(user, it.job, Some((*it.request, it.uploaded))))
            }
            R::GetTally(it) => it.answer(|it| {
                self.jobs.get(it.job).ok_or_else(|| no_such_job(it.job))?.locate_tally(self.cluster)
            }),
            R::GetNextJob(it) => it.answer(|_| Ok(self.record.next_job)),
            R::GetJob(it) => it.answer(|it| self.job_view(it.job)),
            R::GetHistory(it) => it.answer(|it| {
                let job = self.jobs.get(it.job).ok_or_else(|| no_such_job(it.job))?;
                Ok(job.view_up_to(it.most_epochs))
            }),
            R::GetJobByKey(it) => it.answer(|it| Ok(self.job_with_key(&it.user, it.key))),
            R::GetName(it) => it.answer(|it| Ok(self.name_view(&it.name))),
            R::CompareFiles(it) => it.answer(|it| {
                let job = self.jobs.get_mut(it.job).ok_or_else(|| no_such_job(it.job))?;
                job.compare_files(self.cluster, it.nonce)
            }),
            R::WaitForJob(it) => it.answer(|wait| {
                let job = self.jobs.get(wait.job).ok_or_else(|| no_such_job(wait.job))?;
                Ok(if job.has_reached(wait.until) { job.short_view() } else { job.progress_view() })
            }),
            R::ListJobs(it) => it.answer(|_| Ok(self.jobs.list(self.memory.bytes()))),
            R::CancelJob(it) => it.answer(|it| self.cancel(user, it)),
            R::HoldJob(it) => it.answer(|it| {
                let job = self.jobs.get_mut(it.job).ok_or_else(|| no_such_job(it.job))?;
                job.check_undamaged().map(|()| job.set_held(self.cluster, it.holder, it.held))
            }),
            R::KeepJob(it) => it.answer(|it| self.keep(user, it)),
            R::DeleteJob(it) => it.answer(|it| self.delete_for(user, it)),
            R::GetModel(it) => it.answer(|GetModel { job: id, epoch }| {
                if let Some(job) = self.jobs.get(id).filter(|it| it.would_pin_another_epoch(epoch))
                {
                    self.memory.check_room_to_pin(self.cluster, self.jobs, job.epoch_metadata())?;
                }
                let job = self.jobs.get_mut(id).ok_or_else(|| no_such_job(id))?;
                job.read_model(self.cluster, epoch)
            }),
            R::GetParent(it) => it.answer(|it| {
                self.jobs.get(it.job).ok_or_else(|| no_such_job(it.job))?.read_parent(self.cluster)
            }),
            R::GetNormalizers(it) => it.answer(|GetNormalizers { job: id, epoch }| {
                let job = self.jobs.get(id).ok_or_else(|| no_such_job(id))?;
                job.locate_normalizers(self.cluster, epoch)
            }),
            R::GetCluster(it) => it.answer(|_| {
                let view = view::of_cluster(
                    self.cluster,
                    self.jobs,
                    self.repair,
                    self.drains,
                    self.reports,
                );
                Ok(ClusterView { waiting_for: self.memory.awaited(self.cluster), ..view })
            }),
            R::ForgetNode(it) => it.answer(|it| self.forget_for_good(user, it)),
            R::DrainNodes(it) => it.answer(|it| {
                self.drains.answer(self.cluster, self.record, (self.jobs, self.repair), user, it)
            }),
            R::AdminChange(it) => it.answer(|change| {
                if let AdminChange::SetArchive(Some(new)) = &change
                    && self.accounts.policy().archive.as_ref() != Some(&new.address)
                {
                    submission::check_archive_is_outside_inputs(self.jobs, &new.address)?;
                }
                self.accounts.change(self.cluster, caller, change).map(|()| self.list_users(caller))
            }),
            R::Guarded(it) => it.answer(|it| self.change_once(caller, it)),
            R::NoteReader(it) => it.answer(|it| {
                let job = self.jobs.get_mut(it.job).ok_or_else(|| no_such_job(it.job))?;
                if it.epoch.is_none() && job.is_damaged() {
                    // Its records may list the reader, and cannot be changed. So the client must
                    // keep saying that it has finished, until a leader can use them again.
                    return Err(Error::unavailable(format!("job {} is set aside", it.job)));
                }
                job.note_reader(self.cluster, it);
                Ok(self.cluster.term)
            }),
            R::ListUsers(it) => it.answer(|_| Ok(self.list_users(caller))),
            R::GetWithdrawals(it) => {
                it.answer(|it| self.accounts.withdrawals(self.cluster, self.record.id, &it.user))
            }
            R::ListEvents(it) => it.answer(|it| Ok(self.accounts.events(it.after))),
        }
    }

    fn job_view(&self, id: JobId) -> Result<JobView> {
        self.jobs.get(id).map(Job::short_view).ok_or_else(|| no_such_job(id))
    }

    fn job_with_key(&mut self, user: &str, key: u64) -> Option<Box<KeyedJob>> {
        let job = self.jobs.newest_with_key(user, key)?;
        let claim = self.cluster.without_spare_metadata(|cluster| self.jobs.claim_of(cluster, job));
        Some(Box::new(KeyedJob {
            job: job.id(),
            input_names: job.progress().input_names.clone(),
            submission: job.submission().clone(),
            claim,
        }))
    }

    fn list_users(&self, caller: &Caller) -> (Vec<UserView>, Policy) {
        let used_bytes = |user: &str| {
            let upload_bytes = self.cluster.replicas.uploads().bytes_of(user);
            self.jobs.bytes_of(self.cluster, user).saturating_add(upload_bytes)
        };
        (self.accounts.list_users(caller, used_bytes), self.accounts.policy().clone())
    }

    /// Creates a job. If the request has arrived before, returns the job that it created then.
    fn submit(
        &mut self,
        user: &str,
        request: SubmitJob,
        scoring: Option<(ScoringRequest, Vec<ParentRecord>)>,
    ) -> Result<Submitted> {
        let Submission { user: owner, key, nonce, .. } = &*request.submission;
        let is_own = |it: &Submission| (&it.user, it.key, it.nonce) == (owner, *key, *nonce);
        if let Some(job) = self.jobs.iter().find(|job| is_own(job.submission())) {
            return Ok(Submitted::Job(Box::new(job.short_view())));
        }
        self.record.check_not_deleted(*nonce, request.next_job)?;
        // A job that has failed since the request was sent still counts, so a late copy makes none.
        let is_retried =
            |job: &Job| job.progress().failure.is_some() && Some(job.id()) <= request.retries;
        if self.jobs.newest_with_key(owner, *key).is_some_and(|job| !is_retried(job)) {
            return Ok(Submitted::KeyTaken);
        }
        let submission = *request.submission;
        if let Some(archive) = &self.accounts.policy().archive {
            submission::check_inputs_lack_archive(&submission, archive)?;
        }
        let check = |cluster: &Cluster| match scoring {
            Some(request) => submission::check_scoring(cluster, self.jobs, submission, request),
            None => submission::check(cluster, self.jobs, submission),
        };
        let mut records = match self.cluster.without_spare_metadata(check)? {
            Checked::Ready(records) => *records,
            Checked::UploadsMissing(digests) => return Ok(Submitted::UploadsMissing(digests)),
        };
        records.progress.submitted_by = (records.submission.user != user).then(|| user.to_owned());
        let mut job = Job::submitted(self.record.next_job, records, self.cluster);
        if let Some(holder) = request.holder {
            job.hold_from_the_start(self.cluster.now, holder);
        }
        let quota_bytes = self.accounts.quota_bytes(&job.submission().user);
        if let Some(quota) = quota_bytes.filter(|_| job.is_scoring()) {
            self.jobs.check_quota_to_score(self.cluster, &job, quota)?;
        }
        let check = |cluster: &Cluster| self.jobs.check_first_records(cluster, &job);
        self.cluster.without_spare_metadata(check)?;
        while self.jobs.check_first_records(self.cluster, &job).is_err()
            && !self.jobs.drop_a_cache()
            && self.accounts.drop_spare_events(self.cluster)
        {}
        self.record.next_job += 1;
        let mut writes = vec![put(Key::Cluster, self.record)];
        writes.extend(job.first_writes());
        self.cluster.log.atomically(writes);
        self.cluster.log.note_submitted(job.id());
        self.cluster.replicas.uploads_mut().hand_over(upload_key(user, job.submission().nonce));
        let (key, detail) = (job.key(JobKey::Submission), job.description());
        self.accounts.record(self.cluster, key, Some(user), AuditAction::Submit, detail);
        let view = job.short_view();
        self.jobs.insert(job);
        Ok(Submitted::Job(Box::new(view)))
    }

    fn cancel(&mut self, user: &str, CancelJob { job: id }: CancelJob) -> Result<JobView> {
        let job = self.jobs.get_mut(id).ok_or_else(|| no_such_job(id))?;
        job.check_undamaged()?;
        if job.is_active() && job.has_answered() {
            // The client asks again by itself, and so reports the job only once it is done.
            let problem = format!("job {id} has given all its answers, and cannot be cancelled");
            return Err(Error::unavailable(problem));
        }
        if job.cancel(self.cluster) {
            let (key, detail) = (job.key(JobKey::Progress), job.description());
            self.accounts.record(self.cluster, key, Some(user), AuditAction::Cancel, detail);
        }
        Ok(job.short_view())
    }

    fn keep(&mut self, user: &str, KeepJob { job: id, kept }: KeepJob) -> Result<JobView> {
        let job = self.jobs.get(id).ok_or_else(|| no_such_job(id))?;
        job.check_undamaged()?;
        if let Some(quota) = self.accounts.quota_bytes(&job.submission().user).filter(|_| kept) {
            self.jobs.check_quota_to_keep(self.cluster, job, quota)?;
        }
        let job = self.jobs.get_mut(id).expect("it has just been found");
        if job.set_kept(self.cluster, kept) {
            let (key, detail) = (job.key(JobKey::Progress), job.description());
            let action = if kept { AuditAction::Keep } else { AuditAction::Release };
            self.accounts.record(self.cluster, key, Some(user), action, detail);
        }
        Ok(job.short_view())
    }

    /// Ends the uploads that were abandoned or have timed out, and records an event for each. The
    /// next garbage collection removes their copies.
    pub fn end_unfinished_uploads(&mut self) {
        for (owner, bytes) in self.cluster.replicas.end_unfinished_uploads() {
            let detail = format!("{} of files were never submitted", ByteSize(bytes));
            // An event is always written beside a changed record. An upload has no record, so the
            // cluster's record is written again instead.
            self.cluster.log.put(Key::Cluster, self.record);
            let action = AuditAction::AbandonUpload;
            self.accounts.record(self.cluster, Key::Cluster, Some(&owner), action, detail);
        }
    }
}
