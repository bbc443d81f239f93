//! The cluster's users, the policy that applies to all of them, and the record of who did what.

mod audience;
mod audit;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use rotamax_base::{Caller, Digest, Error, Result, UserCertificate};
use rotamax_planner::Metadata;
use rotamax_wire::{
    AdminChange, AuditAction, AuditEvent, Command, ExpiryStart, Peer, Policy, UserRecord, UserView,
    Users, Withdrawal, Withdrawals,
    archive::FormerArchive,
    record::{ClusterRecord, Key},
};

use self::{audience::Audience, audit::AuditLog};
use crate::{
    Action, SessionId, archive_move,
    cluster::Cluster,
    write_log::{WriteLog, put},
};

/// The number of users is limited because every node is sent the whole list at each change.
const MAX_USERS: usize = 4000;
/// Events beyond this many are dropped early if the accounts take more than this share of the memory
/// that the nodes have for metadata, or more than the jobs leave.
const LEAST_EVENTS: usize = 1000;
const MOST_SHARE_OF_METADATA: f64 = 0.6;
const EVENTS_DROPPED_AT_ONCE: usize = 16;
/// A job is judged again each time that this many have been dropped for it.
const SPARE_EVENTS_DROPPED_AT_ONCE: usize = 256;
/// The usual size of a user's or an event's record, with its key.
const RECORD_BYTES: u64 = 250;
/// That allows for an event that takes this much in a message.
const USUAL_EVENT_BYTES: u64 = 100;
/// What each former authority adds to a user's record.
const FORMER_AUTHORITY_BYTES: u64 = 110;
/// This much is part of what a node keeps for its process, so that there is room for a log beside any job.
const UNCOUNTED_BYTES: u64 = LEAST_EVENTS as u64 * RECORD_BYTES;

/// The users, the policy and the audit events. Every change to them is also written to etcd.
///
/// It knows nothing of jobs. `requests` decides what a user who is not an admin may do.
#[derive(Default)]
pub(crate) struct Accounts {
    /// The commands that carry the list to the nodes share it.
    users: Arc<Users>,
    audience: Audience,
    policy: Policy,
    audit: AuditLog,
    /// The number of the last event at the last call of [`Self::note_review`].
    reviewed_number: u64,
}

impl Accounts {
    /// Returns the accounts that an earlier leader left in etcd. The events must be oldest first.
    pub fn restored(users: Users, policy: Policy, events: Vec<AuditEvent>) -> Self {
        let mut audit = AuditLog::default();
        events.into_iter().for_each(|event| audit.add(event));
        let reviewed_number = audit.next_number() - 1;
        Self {
            users: Arc::new(users),
            audience: Audience::default(),
            policy,
            reviewed_number,
            audit,
        }
    }

    /// Notes the nodes to which an earlier leader may have given a list of the users. The records do not say
    /// when a node was forgotten, so the last of those counts too.
    pub fn expect_earlier_lists(&mut self, cluster: &Cluster, record: &ClusterRecord) {
        let forgotten = record.forgotten_nodes.iter().next_back();
        let forgotten = forgotten.map(|name| Peer { name: name.clone(), address: "".into() });
        for node in cluster.members.iter().map(|it| it.spec.peer.clone()).chain(forgotten) {
            self.audience.note_cut_off(node, cluster.now, cluster.timeouts);
        }
    }

    /// Returns the nodes that have lists of the users, which must be told of sessions and of their reports.
    pub fn audience(&mut self) -> &mut Audience {
        &mut self.audience
    }

    /// Answers [`rotamax_wire::GetWithdrawals`], in the cluster with the identity `id`.
    pub fn withdrawals(&self, cluster: &Cluster, id: u64, name: &str) -> Result<Withdrawals> {
        let made = Withdrawal::of_user(id, &self.users, &self.user(name)?);
        Ok(Withdrawals { made, unaware: self.audience.unaware(cluster.now).cloned() })
    }

    /// Revokes each of these certificates that the records of the cluster with the identity `id` still accept.
    pub fn revoke_again(&mut self, cluster: &mut Cluster, id: u64, noted: &[Withdrawal]) {
        for withdrawal in noted.iter().filter(|it| it.cluster == id) {
            if let Some(revoked) = withdrawal.missing_from(&self.users) {
                let name = &withdrawal.certificate.name;
                cluster
                    .log
                    .announce(format!("revoked {name} again, as restored records lacked that"));
                self.save_user(cluster, revoked);
            }
        }
    }

    /// Fails unless the certificate is a user's present one. Returns whether that user is an admin.
    pub fn authenticate(
        &mut self,
        cluster: &mut Cluster,
        certificate: &UserCertificate,
    ) -> Result<bool> {
        // The other machines' clocks are looked at only if the leader's own would refuse.
        self.users
            .admit(certificate, cluster.unix_seconds())
            .or_else(|_| self.users.admit(certificate, cluster.unix_seconds_for_certificates()))?;
        if self.users.lacks_first_admin(certificate) {
            // Only the first admin is admitted without a record. From now on they have one too.
            let certificate = certificate.clone();
            self.change(cluster, &Caller::Node, AdminChange::AddUser { certificate, admin: true })?;
        }
        if let Some(user) = self.users.get(&certificate.name)
            && user.certificate.lacks_digest()
        {
            // From now on no other certificate can pass for this one.
            self.save_user(
                cluster,
                UserRecord { certificate: certificate.clone(), ..user.clone() },
            );
        }
        Ok(self.users.get(&certificate.name).is_some_and(|user| user.admin))
    }

    /// The events of jobs that have expired.
    pub fn expiries(&self) -> impl Iterator<Item = &AuditEvent> {
        self.audit.expiries()
    }

    /// What the users' records and the audit events take.
    pub fn metadata(&self) -> Metadata {
        self.metadata_with(self.audit.len(), self.audit.bytes())
    }

    /// The part of [`Self::metadata`] that gives way to a job which would otherwise be refused. Each
    /// user keeps many events of each kind, so that nobody can empty the log by submitting a job.
    pub fn spare_metadata(&self) -> Metadata {
        let (count, bytes) = self.audit.surplus(LEAST_EVENTS);
        let rest = self.metadata_with(self.audit.len() - count, self.audit.bytes() - bytes);
        self.metadata().without(rest)
    }

    /// Drops some of those events. Returns whether there were any.
    pub fn drop_spare_events(&mut self, cluster: &mut Cluster) -> bool {
        let before = self.metadata();
        let dropped = std::iter::from_fn(|| self.audit.drop_one_of_surplus(LEAST_EVENTS));
        let dropped = dropped.take(SPARE_EVENTS_DROPPED_AT_ONCE);
        let count = dropped.map(|event| cluster.log.delete(Key::Event(event.number))).count();
        let freed = before.without(self.metadata());
        cluster.other_metadata = cluster.other_metadata.without(freed);
        cluster.spare_metadata = cluster.spare_metadata.without(freed);
        count > 0
    }

    fn metadata_with(&self, events: usize, event_bytes: usize) -> Metadata {
        let records = (self.users.iter().count() + events) as u64;
        let long_texts = (event_bytes as u64).saturating_sub(records * USUAL_EVENT_BYTES);
        let authorities: usize = self.users.iter().map(|it| it.former_authorities.len()).sum();
        let replaced = self.users.iter().filter(|it| it.replaced.is_some()).count();
        let long_texts = long_texts
            + authorities as u64 * FORMER_AUTHORITY_BYTES
            + replaced as u64 * RECORD_BYTES;
        let bytes = (records * RECORD_BYTES + long_texts).saturating_sub(UNCOUNTED_BYTES);
        Metadata::of_records(bytes, bytes.midpoint(long_texts.min(bytes)))
    }

    /// Drops an old event of a user who has added events of the same kind since the last review.
    /// Returns whether there was one.
    pub fn drop_a_repeat(&mut self, log: &mut WriteLog) -> bool {
        let dropped = self.audit.drop_one_repeat(self.reviewed_number);
        dropped.map(|event| log.delete(Key::Event(event.number))).is_some()
    }

    /// Notes that the log's growth so far has been judged.
    pub fn note_review(&mut self) {
        self.reviewed_number = self.audit.next_number() - 1;
    }

    /// Drops a few events, as if the log were full. Returns whether there were any to drop.
    pub fn drop_some_events(&mut self, log: &mut WriteLog) -> bool {
        let dropped = std::iter::from_fn(|| self.audit.drop_one(true)).take(EVENTS_DROPPED_AT_ONCE);
        dropped.map(|event| log.delete(Key::Event(event.number))).count() > 0
    }

    pub fn policy(&self) -> &Policy {
        &self.policy
    }

    /// Notes the time of a recovery, once a second clock can vouch for it.
    pub fn date_recovery(&mut self, cluster: &mut Cluster) {
        if self.policy.expiry_start == ExpiryStart::UndatedRecovery && cluster.has_second_clock() {
            let [_, latest] = cluster.unix_seconds_bounds();
            let expiry_start = ExpiryStart::Recovery(latest);
            self.save_policy(cluster, Policy { expiry_start, ..self.policy.clone() });
        }
    }

    /// The disk that a user may keep: their own quota, or else the policy's default. `None` means
    /// that there is no limit.
    pub fn quota_bytes(&self, name: &str) -> Option<u64> {
        self.users.get(name).and_then(|user| user.quota_bytes).or(self.policy.default_quota_bytes)
    }

    /// Describes every user. `used_bytes` gives the disk that the user with a given name takes.
    pub fn list_users(&self, caller: &Caller, used_bytes: impl Fn(&str) -> u64) -> Vec<UserView> {
        // The nodes trust one authority, and it has signed the caller's certificate.
        let is_outdated = |on_record: &UserCertificate| match caller {
            Caller::User(own) => !on_record.lacks_digest() && on_record.authority != own.authority,
            Caller::Node => false,
        };
        let view = |user: &UserRecord| UserView {
            name: user.certificate.name.clone(),
            admin: user.admin,
            revoked: user.revoked,
            outdated: is_outdated(&user.certificate),
            expires_at: user.certificate.expires_at,
            quota_bytes: self.quota_bytes(&user.certificate.name),
            used_bytes: used_bytes(&user.certificate.name),
        };
        self.users.iter().map(view).collect()
    }

    /// Sends the list of users to a node, once etcd has it. Nodes check certificates by themselves.
    pub fn send_users(&mut self, log: &mut WriteLog, session: SessionId) {
        self.audience.note_sent(session);
        let command = match self.policy.default_quota_bytes {
            None => Command::Users(self.users.clone()),
            Some(_) => Command::UsersWithDefaultQuota(self.users.clone()),
        };
        log.once_confirmed(Action::Command(session, command));
    }

    /// Makes a change for a caller who is known to be an admin. A request may arrive twice, so a
    /// change that changes nothing succeeds, and is not recorded.
    pub fn change(
        &mut self,
        cluster: &mut Cluster,
        caller: &Caller,
        change: AdminChange,
    ) -> Result<()> {
        let detail = change.to_string();
        let (action, changed) = match change {
            AdminChange::AddUser { certificate, admin } => {
                (AuditAction::AddUser, self.add_user(cluster, certificate, admin)?)
            }
            AdminChange::RevokeUser(name) if name == caller.name() => {
                return Err(Error::bad_input("you cannot revoke yourself; ask another admin"));
            }
            AdminChange::RevokeUser(name) => {
                let authority = match caller {
                    Caller::User(certificate) => Some(certificate.authority),
                    Caller::Node => None,
                };
                if let Some(authority) = authority.filter(|_| self.users.get(&name).is_none()) {
                    self.bar_unseen_first_admin(cluster, caller, &name, authority)?;
                }
                let user = self.user(&name)?.revoked_under(authority);
                (AuditAction::RevokeUser, self.save_user(cluster, user))
            }
            AdminChange::SetQuota(name, quota_bytes) => {
                let user = UserRecord { quota_bytes, ..self.user(&name)? };
                (AuditAction::SetQuota, self.save_user(cluster, user))
            }
            AdminChange::SetDefaultQuota(default_quota_bytes) => {
                let policy = Policy { default_quota_bytes, ..self.policy.clone() };
                let changed = self.save_policy(cluster, policy);
                for session in cluster.members.sessions().filter(|_| changed.is_some()) {
                    self.send_users(&mut cluster.log, session);
                }
                (AuditAction::SetPolicy, changed)
            }
            AdminChange::SetExpiry(expire_after_seconds) => {
                let policy = Policy { expire_after_seconds, ..self.policy.clone() };
                (AuditAction::SetPolicy, self.save_policy(cluster, policy))
            }
            AdminChange::SetArchive(archive) => {
                let policy = archive_move::with_archive(&self.policy, archive)?;
                (AuditAction::SetPolicy, self.save_policy(cluster, policy))
            }
            AdminChange::ForgetArchive(address) => {
                let mut policy = self.policy.clone();
                policy.former_archives.retain(|it| !it.is_at(&address));
                (AuditAction::SetPolicy, self.save_policy(cluster, policy))
            }
        };
        if let Some(key) = changed {
            self.record(cluster, key, Some(caller.name()), action, detail);
        }
        Ok(())
    }

    /// Only the nodes' credentials vouch for a first admin who is not on record, as after a restore, and they do
    /// not give the name. So an unknown name is barred if it may be that one. That fails all the same, because
    /// the name may as well be mistyped.
    fn bar_unseen_first_admin(
        &mut self,
        cluster: &mut Cluster,
        caller: &Caller,
        name: &str,
        authority: Digest,
    ) -> Result<()> {
        let is_first_admin = |user: &UserRecord| {
            user.certificate.is_first_admin && user.certificate.authority == authority
        };
        if self.users.iter().any(is_first_admin)
            || self.users.iter().len() >= MAX_USERS
            || UserCertificate::check_name(name).is_err()
        {
            return Ok(());
        }
        if let Some(key) = self.save_user(cluster, UserRecord::barred(name, authority)) {
            let detail = AdminChange::RevokeUser(name.to_owned()).to_string();
            self.record(cluster, key, Some(caller.name()), AuditAction::RevokeUser, detail);
        }
        Err(Error::not_found(format!(
            "there is no user {name} on record; `rotamax user list` lists them. If {name} made the \
             cluster's credentials and has not been seen since, that certificate is now revoked"
        )))
    }

    fn user(&self, name: &str) -> Result<UserRecord> {
        self.users.get(name).cloned().ok_or_else(|| {
            Error::not_found(format!("there is no user {name}; `rotamax user list` lists them"))
        })
    }

    /// Adds a user, or gives one a new certificate. Returns the record's key if it has changed.
    fn add_user(
        &mut self,
        cluster: &mut Cluster,
        certificate: UserCertificate,
        admin: bool,
    ) -> Result<Option<Key>> {
        UserCertificate::check_name(&certificate.name)?;
        let earlier = self.users.get(&certificate.name);
        // A delayed repeat of this request must not undo a revocation.
        if earlier.is_some_and(|user| user.certificate.matches(&certificate)) {
            return Ok(None);
        }
        if earlier.is_none() && self.users.iter().len() >= MAX_USERS {
            return Err(Error::no_capacity(format!(
                "no user can be added, because the cluster has reached its limit of {MAX_USERS}"
            )));
        }
        let user = UserRecord::new(certificate, admin, earlier);
        Ok(self.save_user(cluster, user))
    }

    /// Stores a user's record and tells every node. Returns the record's key if it has changed.
    fn save_user(&mut self, cluster: &mut Cluster, user: UserRecord) -> Option<Key> {
        if self.users.get(&user.certificate.name) == Some(&user) {
            return None;
        }
        let key = Key::User(user.certificate.name.clone());
        cluster.log.put(key.clone(), &user);
        Arc::make_mut(&mut self.users).insert(user);
        cluster.members.sessions().for_each(|session| self.send_users(&mut cluster.log, session));
        Some(key)
    }

    /// Stores the policy. Returns the record's key if it has changed.
    /// Records how far the move from the former archives has got.
    pub fn set_former_archives(
        &mut self,
        cluster: &mut Cluster,
        former_archives: Vec<FormerArchive>,
    ) {
        self.save_policy(cluster, Policy { former_archives, ..self.policy.clone() });
    }

    fn save_policy(&mut self, cluster: &mut Cluster, policy: Policy) -> Option<Key> {
        (std::mem::replace(&mut self.policy, policy.clone()) != policy).then(|| {
            cluster.log.put(Key::Policy, &policy);
            Key::Policy
        })
    }

    /// Adds an audit event for an action that has just written or deleted the record `changed`.
    /// `user` is `None` if the cluster acted by itself.
    ///
    /// The event goes in the same transaction as the change, so etcd has either both or neither.
    pub fn record(
        &mut self,
        cluster: &mut Cluster,
        changed: Key,
        user: Option<&str>,
        action: AuditAction,
        detail: String,
    ) {
        let job = if let Key::Job(job, _) = changed { Some(job) } else { None };
        let number = self.audit.next_number();
        let subject = job.map(|job| format!(" job {job}")).unwrap_or_default();
        let by = user.unwrap_or("the cluster");
        cluster.log.announce(format!("event {number}: {action}{subject} by {by}: {detail}"));
        let (time, user) = (cluster.unix_seconds(), user.map(str::to_owned));
        let event = AuditEvent { number, time, user, action, job, detail };
        cluster.log.put_beside(&changed, put(Key::Event(number), &event));
        let bytes_before = self.metadata().reading_bytes();
        self.audit.add(event);
        while let Some(dropped) = self.audit.drop_one_if_over_limit() {
            cluster.log.delete(Key::Event(dropped.number));
        }
        // Nobody can delete events, so the log stops growing before it leaves a leader without memory.
        let nodes = Vec::from_iter(cluster.members.iter().map(|member| &member.spec));
        let is_too_much = |own: Metadata| {
            own.reading_bytes() > bytes_before
                && (own.share_of_limit(&nodes) > MOST_SHARE_OF_METADATA
                    || !(own + cluster.jobs_metadata).fits(&nodes))
        };
        while self.audit.len() > LEAST_EVENTS
            && is_too_much(self.metadata())
            && let Some(dropped) = self.audit.drop_one(true)
        {
            cluster.log.delete(Key::Event(dropped.number));
        }
    }

    /// A page of the audit events that are kept, oldest first.
    pub fn events(&self, after: u64) -> Vec<AuditEvent> {
        self.audit.events(after, rotamax_wire::ListEvents::PAGE_EVENTS)
    }
}
