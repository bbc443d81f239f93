//! Who may do what, how much disk each user may keep, and when old jobs are deleted.

use std::sync::Arc;

use rotamax_base::{ByteSize, Caller, Error, Result};
use rotamax_wire::{
    AdminChange, AuditAction, CancelJob, CheckSize, ClientRequest, Command, DeleteJob, JobId,
    KeepJob, Policy, Priority, Source, SubmitJob, UserRecord, UserView, Users, record::Key,
};

use crate::{Action, Leader, job::Job};

/// Every node is sent the whole list at each change.
const MAX_USERS: usize = 4000;
/// So that a new policy cannot flood etcd with deletions.
const MAX_EXPIRIES_PER_REVIEW: usize = 4;

/// The user's own quota, or else the policy's default.
pub(crate) fn quota_bytes(users: &Users, policy: Policy, name: &str) -> Option<u64> {
    users.get(name).and_then(|user| user.quota_bytes).or(policy.default_quota_bytes)
}

impl Leader {
    /// Refuses a request that this caller may not make.
    pub(crate) fn authorize(&mut self, caller: &Caller, request: &ClientRequest) -> Result<()> {
        let Caller::User(certificate) = caller else { return Ok(()) };
        let name = &certificate.name;
        self.users.admit(certificate, self.cluster.unix_seconds())?;
        if self.users.get(name).is_none() {
            // Only the first admin is admitted without a record. From now on they have one too.
            let certificate = certificate.clone();
            self.change(&Caller::Node, AdminChange::AddUser { certificate, admin: true })?;
        }
        if self.users.get(name).is_some_and(|user| user.admin) {
            return Ok(());
        }
        // There is no catch-all, so that whoever adds a request has to decide who may make it.
        let refused = match request {
            ClientRequest::CancelJob(CancelJob { job: id })
            | ClientRequest::DeleteJob(DeleteJob { job: id })
            | ClientRequest::KeepJob(KeepJob { job: id, .. }) => {
                let owner = self.jobs.get(*id).map(|job| &job.submission().user);
                let other = owner.filter(|&owner| owner != name);
                other.map(|owner| format!("change job {id}, which belongs to {owner}"))
            }
            ClientRequest::SubmitJob(SubmitJob { submission })
            | ClientRequest::CheckSize(CheckSize { submission, .. }) => {
                if submission.user != *name {
                    Some(format!("submit a job for {}", submission.user))
                } else if self.needs_admins_data_roots(&submission.source) {
                    Some(
                        "have the nodes read files, because no --data-root has been opened to all \
                         users. Upload the files, or ask an admin to restart the nodes with one"
                            .to_owned(),
                    )
                } else {
                    (submission.priority == Priority::High).then(|| "use high priority".to_owned())
                }
            }
            ClientRequest::AdminChange(_) => Some("change users or the policy".to_owned()),
            ClientRequest::ForgetNode(_) => Some("forget a node".to_owned()),
            ClientRequest::PlaceUpload(_)
            | ClientRequest::ChargeUpload(_)
            | ClientRequest::AbandonUpload(_)
            | ClientRequest::GetJob(_)
            | ClientRequest::WaitForJob(_)
            | ClientRequest::ListJobs(_)
            | ClientRequest::GetModel(_)
            | ClientRequest::GetNormalizers(_)
            | ClientRequest::GetCluster(_)
            | ClientRequest::ListUsers(_)
            | ClientRequest::ListEvents(_) => None,
        };
        refused.map_or(Ok(()), |what| {
            tracing::warn!("{name} was not allowed to {what}");
            Err(Error::denied(format!("{name} is not an admin, and so may not {what}")))
        })
    }

    /// Whether a node might read this source under a data root that is for admins only.
    fn needs_admins_data_roots(&self, source: &Source) -> bool {
        matches!(source, Source::Shared(_) | Source::Local { .. })
            && self.cluster.members.iter().any(|member| member.spec.only_admins_read_files)
    }

    /// Makes an admin's change. A request may arrive twice, so one that changes nothing is not recorded.
    pub(crate) fn change(&mut self, caller: &Caller, change: AdminChange) -> Result<()> {
        let detail = change.to_string();
        let known = |name: &str| {
            let unknown = || Error::not_found(format!("there is no user {name}"));
            self.users.get(name).cloned().ok_or_else(unknown)
        };
        let mut policy = self.policy;
        let (action, user) = match change {
            AdminChange::AddUser { certificate, admin } => {
                let earlier = self.users.get(&certificate.name);
                // A late copy of this request must not undo a revocation.
                if earlier.is_some_and(|user| user.certificate == certificate) {
                    return Ok(());
                }
                if earlier.is_none() && self.users.iter().len() >= MAX_USERS {
                    return Err(Error::no_capacity(format!(
                        "the cluster has {MAX_USERS} users already"
                    )));
                }
                let quota_bytes = earlier.and_then(|user| user.quota_bytes);
                let user = UserRecord { certificate, admin, revoked: false, quota_bytes };
                (AuditAction::AddUser, Some(user))
            }
            AdminChange::RevokeUser(name) if name == caller.name() => {
                return Err(Error::bad_input("you cannot revoke yourself; ask another admin"));
            }
            AdminChange::RevokeUser(name) => {
                (AuditAction::RevokeUser, Some(UserRecord { revoked: true, ..known(&name)? }))
            }
            AdminChange::SetQuota(name, quota_bytes) => {
                (AuditAction::SetQuota, Some(UserRecord { quota_bytes, ..known(&name)? }))
            }
            AdminChange::SetDefaultQuota(bytes) => {
                policy.default_quota_bytes = bytes;
                (AuditAction::SetPolicy, None)
            }
            AdminChange::SetExpiry(seconds) => {
                policy.expire_after_seconds = seconds;
                (AuditAction::SetPolicy, None)
            }
        };
        let changed = match user {
            Some(user) if self.users.get(&user.certificate.name) != Some(&user) => {
                self.save_user(user)
            }
            None if policy != self.policy => {
                self.policy = policy;
                self.cluster.log.put(Key::Policy, &policy);
                Key::Policy
            }
            _ => return Ok(()),
        };
        self.audit.record(&mut self.cluster, changed, Some(caller.name()), action, detail);
        Ok(())
    }

    /// Writes a user's record, and tells every node once it is written. Returns the record's key.
    fn save_user(&mut self, user: UserRecord) -> Key {
        let key = Key::User(user.certificate.name.clone());
        self.cluster.log.put(key.clone(), &user);
        Arc::make_mut(&mut self.users).insert(user);
        for session in self.cluster.members.sessions() {
            self.cluster
                .log
                .once_confirmed(Action::Command(session, Command::Users(self.users.clone())));
        }
        key
    }

    pub(crate) fn list_users(&self) -> (Vec<UserView>, Policy) {
        let view = |user: &UserRecord| UserView {
            name: user.certificate.name.clone(),
            admin: user.admin,
            revoked: user.revoked,
            expires_at: user.certificate.expires_at,
            quota_bytes: self.quota_bytes(&user.certificate.name),
            used_bytes: self.used_bytes(&user.certificate.name),
        };
        (self.users.iter().map(view).collect(), self.policy)
    }

    /// Lets a node store `bytes` more of an upload, unless that would take its owner over quota.
    pub(crate) fn charge_upload(&mut self, owner: &str, upload: u64, bytes: u64) -> Result<()> {
        let now = self.cluster.now;
        self.cluster.replicas.uploads_mut().renew(upload, owner, 0, now)?;
        if let Some(quota) = self.quota_bytes(owner) {
            let used = self.used_bytes(owner);
            if used.saturating_add(bytes) > quota {
                let unfinished = self.cluster.replicas.uploads().bytes_of(owner);
                let [bytes, jobs, unfinished, quota] =
                    [bytes, used - unfinished, unfinished, quota].map(ByteSize);
                return Err(Error::over_quota(format!(
                    "a further {bytes} is over the quota of {owner}: their jobs take {jobs}, their \
                     unfinished uploads take {unfinished}, and the quota is {quota}. An upload whose \
                     client has gone is freed after a minute, and an admin can raise the quota"
                )));
            }
        }
        self.cluster.replicas.uploads_mut().renew(upload, owner, bytes, now)
    }

    /// Records the uploads that were abandoned or have timed out. Their copies are removed next.
    pub(crate) fn end_unfinished_uploads(&mut self) {
        let cluster = &mut self.cluster;
        for (owner, bytes) in cluster.replicas.end_unfinished_uploads() {
            let detail = format!("{} of files were never submitted", ByteSize(bytes));
            // An event is written beside a change. Uploads have no record, so this one stands in.
            cluster.log.put(Key::Cluster, &self.record);
            let action = AuditAction::AbandonUpload;
            self.audit.record(cluster, Key::Cluster, Some(&owner), action, detail);
        }
    }

    fn quota_bytes(&self, name: &str) -> Option<u64> {
        quota_bytes(&self.users, self.policy, name)
    }

    /// What the user's jobs keep or have reserved, and what their uploads take.
    fn used_bytes(&self, name: &str) -> u64 {
        self.jobs
            .bytes_of(&self.cluster, name)
            .saturating_add(self.cluster.replicas.uploads().bytes_of(name))
    }

    /// Deletes the jobs that ended longer ago than the policy allows, unless they are kept.
    pub(crate) fn expire_jobs(&mut self) {
        let Some(age) = self.policy.expire_after_seconds else { return };
        let now = self.cluster.unix_seconds();
        let is_old =
            |job: &Job| job.progress().ended_at.is_some_and(|at| now > at.saturating_add(age));
        let expired = self.jobs.iter().filter(|job| is_old(job) && !job.progress().kept);
        let expired: Vec<JobId> = expired.map(Job::id).take(MAX_EXPIRIES_PER_REVIEW).collect();
        for id in expired {
            self.delete(id, None, AuditAction::Expire);
        }
    }
}
