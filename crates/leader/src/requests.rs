//! Responds to clients' requests.

use std::time::Duration;

use rotamax_base::{Caller, Error, Result, Variant};
use rotamax_wire::{
    AbandonUpload, AuditAction, CancelJob, ChargeUpload, CheckSize, ClientRequest, ClientResponse,
    DeleteJob, Destination, Durability, ForgetNode, GetModel, GetNormalizers, JobId, KeepJob,
    LONGEST_WAIT, NodeName, Object, PlaceUpload, Source, Submission, Submitted, WaitForJob,
    record::{DataRecord, JobKey, Key, ParentRecord, Progress},
};

use crate::{
    Action, Leader, RequestId,
    job::{Job, JobRecords},
    write_log::put,
};

/// A copy of a submission may lie in a paused node for as long as it is paused.
const DELETIONS_REMEMBERED: usize = 256;
const MAX_PLACES: u32 = 4096;

fn no_such_job(id: JobId) -> Error {
    Error::not_found(format!("there is no job {id}; `rotamax jobs` lists them"))
}

/// A [`WaitForJob`] that has not been answered yet.
pub(crate) struct Waiter {
    request: RequestId,
    wait: WaitForJob,
    deadline: Duration,
}

impl Leader {
    /// Answers a request now, or keeps it for [`answer_waiters`](Self::answer_waiters).
    pub(crate) fn take_request(&mut self, id: RequestId, caller: &Caller, request: ClientRequest) {
        let response = match (self.authorize(caller, &request), request) {
            (Ok(()), ClientRequest::WaitForJob(wait)) => {
                let deadline = self.cluster.now + wait.within.min(LONGEST_WAIT);
                return self.waiters.push(Waiter { request: id, wait, deadline });
            }
            (allowed, request) => allowed.and_then(|()| self.response(caller, request)),
        };
        self.cluster.log.once_confirmed(Action::ClientResponse(id, response));
    }

    /// Answers those whose job has got far enough or is gone, and those whose time is up.
    pub(crate) fn answer_waiters(&mut self) {
        let (jobs, now) = (&self.jobs, self.cluster.now);
        let is_due = |waiter: &mut Waiter| {
            let WaitForJob { job, until, .. } = waiter.wait;
            now >= waiter.deadline || jobs.get(job).is_none_or(|job| job.has_reached(until))
        };
        for Waiter { request, wait, .. } in Vec::from_iter(self.waiters.extract_if(.., is_due)) {
            let response = self.response(&Caller::Node, wait.into());
            self.cluster.log.once_confirmed(Action::ClientResponse(request, response));
        }
    }

    fn response(&mut self, caller: &Caller, request: ClientRequest) -> Result<ClientResponse> {
        let depends_on_copies = matches!(
            request,
            ClientRequest::PlaceUpload(_)
                | ClientRequest::CheckSize(_)
                | ClientRequest::SubmitJob(_)
                | ClientRequest::GetModel(_)
                | ClientRequest::GetNormalizers(_)
        );
        if depends_on_copies && !self.cluster.members.is_settled() {
            return Err(Error::unavailable("a new leader is still hearing from the nodes"));
        }
        let user = caller.name();
        match request {
            ClientRequest::PlaceUpload(it) => it.answer(|it| self.place(user, it)),
            ClientRequest::ChargeUpload(it) => {
                it.answer(|ChargeUpload { upload, bytes }| self.charge_upload(user, upload, bytes))
            }
            ClientRequest::AbandonUpload(it) => it.answer(|AbandonUpload { upload }| {
                // It is recorded before the response, or a leader that stopped next would forget it.
                if self.cluster.replicas.uploads_mut().abandon(upload, user, self.cluster.now) {
                    self.end_unfinished_uploads();
                }
                Ok(())
            }),
            ClientRequest::CheckSize(it) => {
                it.answer(|CheckSize { submission, sampled, upload_bytes }| {
                    self.jobs.check_size(&self.cluster, &submission, sampled, upload_bytes)
                })
            }
            ClientRequest::SubmitJob(it) => it.answer(|it| self.submit(caller, *it.submission)),
            ClientRequest::GetJob(it) => it.answer(|it| self.job(it.job).map(Job::view)),
            ClientRequest::WaitForJob(it) => it.answer(|it| self.job(it.job).map(Job::view)),
            ClientRequest::ListJobs(it) => it.answer(|_| Ok(self.jobs.list())),
            ClientRequest::CancelJob(it) => it.answer(|CancelJob { job: id }| {
                let job = self.jobs.get_mut(id).ok_or_else(|| no_such_job(id))?;
                let cluster = &mut self.cluster;
                if job.cancel(cluster) {
                    let (key, detail) = (job.key(JobKey::Progress), job.description());
                    self.audit.record(cluster, key, Some(user), AuditAction::Cancel, detail);
                }
                Ok(job.view())
            }),
            ClientRequest::KeepJob(it) => it.answer(|KeepJob { job: id, kept }| {
                let job = self.jobs.get_mut(id).ok_or_else(|| no_such_job(id))?;
                if job.set_kept(&mut self.cluster, kept) {
                    let (key, detail) = (job.key(JobKey::Progress), job.description());
                    let action = if kept { AuditAction::Keep } else { AuditAction::Release };
                    self.audit.record(&mut self.cluster, key, Some(user), action, detail);
                }
                Ok(job.view())
            }),
            ClientRequest::DeleteJob(it) => it.answer(|DeleteJob { job: id }| {
                // A job that has gone already is no error: an earlier response may have been lost.
                if !(1..self.record.next_job).contains(&id) && self.jobs.get(id).is_none() {
                    return Err(no_such_job(id));
                }
                self.delete(id, Some(user), AuditAction::Delete);
                Ok(())
            }),
            ClientRequest::GetModel(it) => it.answer(|GetModel { job: id, epoch }| {
                let job = self.jobs.get_mut(id).ok_or_else(|| no_such_job(id))?;
                job.read_model(&mut self.cluster, epoch)
            }),
            ClientRequest::GetNormalizers(it) => it.answer(|GetNormalizers { job: id, epoch }| {
                let job = self.jobs.get(id).ok_or_else(|| no_such_job(id))?;
                job.locate_normalizers(&mut self.cluster, epoch)
            }),
            ClientRequest::GetCluster(it) => it.answer(|_| Ok(self.cluster_view())),
            ClientRequest::ForgetNode(it) => it.answer(|ForgetNode { node }| {
                let was_known = self.cluster.members.contains(&node);
                self.forget(&node)?;
                if was_known {
                    let (key, action) = (Key::Node(node.clone()), AuditAction::ForgetNode);
                    self.audit.record(&mut self.cluster, key, Some(user), action, node.to_string());
                }
                Ok(())
            }),
            ClientRequest::AdminChange(it) => {
                it.answer(|change| self.change(caller, change).map(|()| self.list_users()))
            }
            ClientRequest::ListUsers(it) => it.answer(|_| Ok(self.list_users())),
            ClientRequest::ListEvents(it) => it.answer(|_| Ok(self.audit.events())),
        }
    }

    fn job(&self, id: JobId) -> Result<&Job> {
        self.jobs.get(id).ok_or_else(|| no_such_job(id))
    }

    /// Deletes a job if it exists, and records who did that and why.
    pub(crate) fn delete(&mut self, id: JobId, user: Option<&str>, action: AuditAction) {
        let Some(job) = self.jobs.remove(id) else { return };
        let (key, detail) = (job.key(JobKey::Submission), job.description());
        if self.record.deleted.len() == DELETIONS_REMEMBERED {
            self.record.deleted.pop_front();
        }
        self.record.deleted.push_back(job.submission().nonce);
        self.cluster.log.put(Key::Cluster, &self.record);
        job.delete(&mut self.cluster);
        self.audit.record(&mut self.cluster, key, user, action, detail);
    }

    pub(crate) fn forget(&mut self, node: &NodeName) -> Result<()> {
        if self.cluster.members.forget(node)? {
            self.cluster.log.delete(Key::Node(node.clone()));
            self.cluster.log.announce(format!("{node} is taken to be gone for good"));
        }
        Ok(())
    }

    fn place(&mut self, user: &str, request: PlaceUpload) -> Result<Vec<Destination>> {
        let PlaceUpload { upload, count, bytes, replicas } = request;
        let cluster = &mut self.cluster;
        cluster.replicas.uploads_mut().renew(upload, user, 0, cluster.now)?;
        let mut places = Vec::new();
        let first = cluster.next_hashed_turn() as u32 as usize;
        for index in 0..count.min(MAX_PLACES) as usize {
            let near = cluster
                .members
                .hash_ring()
                .get((first + index) % cluster.members.up_count().max(1))
                .cloned();
            let to =
                near.map(|near| cluster.destination(&near, bytes, replicas, Durability::Fsynced));
            match to.filter(|to| to.candidates.len() >= usize::from(replicas)) {
                Some(to) => places.push(to),
                None if !cluster.members.are_all_up() => {
                    return Err(Error::unavailable("too few nodes are up to store the data"));
                }
                None => {
                    return Err(self.jobs.lack_of_capacity_for_upload(cluster, bytes, replicas));
                }
            }
        }
        Ok(places)
    }

    fn submit(&mut self, caller: &Caller, mut submission: Submission) -> Result<Submitted> {
        let is_same = |it: &Submission| it.key == submission.key && it.user == submission.user;
        if let Some(job) = self.jobs.iter().find(|job| is_same(job.submission())) {
            return Ok(Submitted::Job(Box::new(job.view())));
        }
        if self.record.deleted.contains(&submission.nonce) {
            return Err(Error::not_found("the job was submitted, and has been deleted since"));
        }
        let data = self.check(&submission)?;
        if let Source::SameAs(id) = submission.source {
            // The record then says how its data was read, even after that job is deleted.
            submission.options = self.job(id)?.submission().options.clone();
        }
        if !submission.bounds.is_empty() {
            self.jobs.check_size(&self.cluster, &submission, Default::default(), 0)?;
        }
        self.jobs.check_number_of_jobs(&submission)?;
        let unsaved = submission
            .uploads()
            .filter(|it| !self.cluster.replicas.is_saved(it, submission.replicas));
        let missing: Vec<_> = unsaved.map(|object| object.digest).collect();
        if !missing.is_empty() {
            return Ok(Submitted::UploadsMissing(missing));
        }
        let is_misstated = |object: &Object| {
            self.cluster.replicas.of(&object.digest).iter().any(|it| it.copy.object != *object)
        };
        if let Some((piece, _)) = submission.pieces().find(|(_, object)| is_misstated(object)) {
            return Err(Error::bad_input("its size is not that of the upload").at(&piece.name));
        }
        if submission.uploads().any(is_misstated) {
            return Err(Error::bad_input("the parent's sizes are not those of its uploads"));
        }
        let parent = self.take_parent(&mut submission)?;
        // A job on stored data reports what was found when that data was read.
        let Progress { bad_rows, warnings, chosen_features, .. } = match submission.source {
            Source::SameAs(id) => self.job(id)?.progress().clone(),
            _ => Progress::default(),
        };
        let progress = Progress {
            bad_rows,
            warnings,
            chosen_features,
            turn: self.jobs.next_turn(&submission.user),
            submitted_at: Some(self.cluster.unix_seconds()),
            ..Progress::default()
        };
        let records = JobRecords { data, parent, ..JobRecords::new(submission, progress) };
        let job = Job::submitted(self.record.next_job, records, &self.cluster);
        self.record.next_job += 1;
        let mut writes = vec![put(Key::Cluster, &self.record)];
        writes.extend(job.first_writes());
        self.cluster.log.atomically(writes);
        self.cluster.log.note_submitted(job.id());
        self.cluster.replicas.uploads_mut().hand_over(job.submission().key);
        let (key, user) = (job.key(JobKey::Submission), Some(caller.name()));
        self.audit.record(&mut self.cluster, key, user, AuditAction::Submit, job.description());
        let view = job.view();
        self.jobs.insert(job);
        Ok(Submitted::Job(Box::new(view)))
    }

    /// The model that a warm start begins from: another job's, or one that the client has uploaded.
    fn take_parent(&self, submission: &mut Submission) -> Result<Option<ParentRecord>> {
        let Some(fingerprint) = submission.config.parent else { return Ok(None) };
        let parent = match (submission.parent, submission.uploaded_parent.take()) {
            (Some(job), None) => self.job(job)?.model_as_parent(&self.cluster, fingerprint)?,
            (None, Some(uploaded)) => uploaded,
            _ => return Err(Error::bad_input("a warm start needs exactly one parent model")),
        };
        let digests = Vec::from_iter(parent.blocks.iter().map(|block| block.digest));
        if rotamax_algorithm::fingerprint(parent.catalogue_digest, &digests) != fingerprint {
            return Err(Error::bad_input("the parent's class blocks do not give its fingerprint"));
        }
        Ok(Some(parent))
    }

    /// Returns the stored data set, if the submission names one.
    fn check(&self, submission: &Submission) -> Result<Option<DataRecord>> {
        let has_parent = submission.parent.is_some() || submission.uploaded_parent.is_some();
        submission.options.check_warm_start(has_parent)?;
        let problem = match submission {
            _ if has_parent != submission.config.parent.is_some() => {
                "a warm start needs the parent model; give --warm-start with its job or folder"
            }
            Submission { source: Source::SameAs(_), bounds, .. } if !bounds.is_empty() => {
                "--rows, --features and --classes cannot apply to data that is stored already"
            }
            Submission { source: Source::SameAs(id), .. } => {
                let job = self.job(*id)?;
                if let Some(key) = submission.options.contradiction_of(&job.submission().options) {
                    return Err(Error::bad_input(format!(
                        "--{} cannot apply with --data-of: job {id} has read its data already, \
                         with other options. Submit the files again",
                        key.replace('_', "-")
                    )));
                }
                return job
                    .data()
                    .cloned()
                    .map(Some)
                    .ok_or_else(|| Error::bad_input(format!("job {id} has not stored its data")));
            }
            _ => return Ok(None),
        };
        Err(Error::bad_input(problem))
    }
}
