//! Deletes and expires jobs, and forgets nodes. Each first asks [`Job::may_lose_copies`].

use rotamax_base::{Error, ErrorKind, Result};
use rotamax_wire::{
    AuditAction, CancelJob, DeleteJob, ForgetNode, JobId, NodeName, Removed,
    limits::printable,
    record::{AbsentNode, JobKey, Key},
};

use super::{RequestHandler, no_such_job};
use crate::{
    cluster::MAX_ABSENT_NODES,
    job::{Departure, Job, Removal, Verdict},
};

/// This limit keeps a new policy from flooding etcd with deletions.
const MAX_EXPIRIES_PER_REVIEW: usize = 4;
/// A refusal to forget a node lists at most this many further jobs.
const MAX_NAMED_JOBS: usize = 20;

impl RequestHandler<'_> {
    /// Deletes a job at a user's request.
    pub(super) fn delete_for(
        &mut self,
        user: &str,
        request: DeleteJob,
    ) -> Result<(Removed, Option<String>)> {
        let DeleteJob { job: id, force } = request;
        self.check_room_to_note_deletion(id)?;
        let Some(job) = self.jobs.get_mut(id) else {
            // Deleting a job twice is no error, because the first response may have been lost.
            let has_existed = (1..self.record.next_job).contains(&id);
            return has_existed.then_some((Removed::Yes, None)).ok_or_else(|| no_such_job(id));
        };
        if job.has_folder_to_settle() {
            // The client asks again by itself.
            self.cancel(user, CancelJob { job: id })?;
            return Err(Error::unavailable(format!("job {id} is tidying its folder")));
        }
        let address =
            job.progress().archive_address.clone().filter(|_| !job.is_missed_in_archive());
        match (!force).then(|| job.may_lose_copies(self.cluster, Removal::Deletion)) {
            None | Some(Verdict::MayGo) => self.delete(id, Some(user), AuditAction::Delete),
            Some(Verdict::Checking) => {
                return Ok((Removed::NotYet { bytes: job.bytes_to_check() }, address));
            }
            Some(Verdict::Stays(_)) => return Err(self.refusal_to_delete(id)),
        }
        Ok((Removed::Yes, address))
    }

    fn refusal_to_delete(&self, id: JobId) -> Error {
        let stake = match self.jobs.get(id) {
            Some(job) if job.is_damaged() => {
                let problem = format!(
                    "job {id} is not deleted, because it is set aside, so that its model cannot be checked \
                     in the archive. Add --force if you can do without the nodes' copies"
                );
                return Error::new(ErrorKind::Io, problem);
            }
            Some(job) if job.progress().dropped.is_some() => {
                "the rows that could make its model again"
            }
            _ => "its model",
        };
        let child = self.jobs.iter().find(|it| it.submission().parent == Some(id));
        let audit = child.map(|it| format!(", which an audit of job {} needs", it.id()));
        let why = self.jobs.get(id).and_then(Job::archive_error).map(|error| format!(": {error}"));
        let [audit, why] = [audit, why].map(Option::unwrap_or_default);
        let problem = format!(
            "job {id} is not deleted, because the nodes may have the only copy of {stake}{audit}. Try \
             again when `rotamax wait {id}` has returned, or add --force to lose the model. It could \
             not be checked in the archive{why}"
        );
        Error::new(ErrorKind::Io, problem)
    }

    /// Deletes a job if it exists, and records who did that and why.
    fn delete(&mut self, id: JobId, user: Option<&str>, action: AuditAction) {
        let Some(job) = self.jobs.remove(id) else { return };
        let (key, detail) = (job.key(JobKey::Submission), self.removal_detail(&job, action));
        self.keep_name_of(&job, action);
        self.record.note_deleted(id, job.submission().nonce);
        self.cluster.log.put(Key::Cluster, self.record);
        job.delete(self.cluster);
        self.accounts.record(self.cluster, key, user, action, detail);
    }

    /// Takes an admin's word that a node will not come back.
    pub(super) fn forget_for_good(&mut self, user: &str, request: ForgetNode) -> Result<Removed> {
        let node = &request.node;
        let absent = self.cluster.members.absent().iter().find(|it| it.label() == *node);
        let absent = absent.map(AbsentNode::key);
        let is_down = self.cluster.members.get(node).is_some_and(|it| it.session.is_none());
        if (is_down || absent.is_some())
            && !request.force
            && let Some(bytes) = self.check_departure(node)?
        {
            return Ok(Removed::NotYet { bytes });
        }
        self.cluster.change_absent(|nodes| nodes.retain(|it| it.label() != *node));
        if self.forget(node)? || absent.is_some() {
            let key = absent.unwrap_or(Key::Node(node.clone()));
            let action = AuditAction::ForgetNode;
            self.accounts.record(self.cluster, key, Some(user), action, node.to_string());
            self.note_forgotten(node);
        } else if !self.record.forgotten_nodes.contains(node) {
            return Err(Error::not_found(format!(
                "the cluster knows no node {}; `rotamax cluster status` lists the nodes",
                printable(node)
            )));
        }
        Ok(Removed::Yes)
    }

    /// Fails if a node that is away may have the last copy of something that cannot be made again. While
    /// that depends on a check of the archive, it returns the size of the models to check.
    fn check_departure(&mut self, node: &NodeName) -> Result<Option<u64>> {
        let cluster = &*self.cluster;
        let departure = Removal::Departure(Departure {
            is_out_of_reach: &|object| !cluster.can_read(object),
            may_have: &|digest| cluster.replicas.may_have_left_with(node, digest),
        });
        let (mut at_stake, mut to_check) = (Vec::new(), None);
        for job in self.jobs.iter_mut() {
            match job.may_lose_copies(cluster, departure) {
                Verdict::MayGo => {}
                Verdict::Checking => *to_check.get_or_insert(0) += job.bytes_to_check(),
                Verdict::Stays(object) => at_stake.push((job.id(), object)),
            }
        }
        let mut jobs = at_stake.into_iter();
        let Some((job, object)) = jobs.next() else { return Ok(to_check) };
        let others = Vec::from_iter(jobs.map(|(job, _)| job.to_string()).take(MAX_NAMED_JOBS));
        let others = match others.is_empty() {
            true => String::new(),
            false => format!(" Other jobs are at stake too: {}.", others.join(", ")),
        };
        Err(Error::bad_input(format!(
            "{node} may have the last copy of {object} of job {job}, which the cluster may be unable \
             to make again.{others} Keep its disk, and start it until `rotamax cluster status` shows \
             nothing to repair. If the disk is lost, add --force"
        )))
    }

    fn note_forgotten(&mut self, node: &NodeName) {
        self.record.note_forgotten(node);
        self.cluster.log.put(Key::Cluster, self.record);
    }

    /// Removes a node that is down from the cluster. Returns whether it was a member.
    fn forget(&mut self, node: &NodeName) -> Result<bool> {
        let was_member = self.cluster.members.forget(node)?;
        if was_member {
            self.cluster.replicas.forget_departure(node);
            self.cluster.log.delete(Key::Node(node.clone()));
            self.cluster.log.announce(format!("{node} is no longer a member"));
        }
        Ok(was_member)
    }

    /// Forgets the nodes that have been down for longer than the cluster waits for a node. Their
    /// disks may well be intact, so they count as absent for as long as anything is missing. Nobody
    /// can tell whether anything is missing for a job that is set aside.
    pub fn forget_long_gone_nodes(&mut self) {
        let long_gone = self.cluster.members.long_gone();
        let is_missing_something = self.cluster.replicas.shortages().len() > 0
            || self.jobs.iter().any(|job| job.is_reading_local_parts() || job.is_damaged());
        let members = long_gone.iter().map(|node| &self.cluster.members[node]);
        let absent = Vec::from_iter(members.map(|it| AbsentNode::new(&it.spec.peer, false)));
        self.cluster.change_absent(|nodes| match is_missing_something {
            true => {
                nodes.extend(absent.into_iter().take(MAX_ABSENT_NODES.saturating_sub(nodes.len())))
            }
            false => nodes.clear(),
        });
        for node in long_gone {
            self.forget(&node).expect("the node is down");
            self.note_forgotten(&node);
        }
    }

    /// Deletes the jobs that ended longer ago than the policy allows, if their copies may go.
    pub fn expire_jobs(&mut self) {
        self.accounts.date_recovery(self.cluster);
        let (policy, [now, _]) = (self.accounts.policy(), self.cluster.unix_seconds_bounds());
        let expiry = |job: &Job| policy.expiry_of(job.progress().ended_at?);
        let old = self.jobs.iter().filter(|job| expiry(job).is_some_and(|at| now > at));
        let mut due = Vec::from_iter(old.map(Job::id).chain(self.jobs.surplus_dropped_jobs()));
        due.retain(|&id| {
            let verdict =
                self.jobs.get_mut(id).map(|it| it.may_lose_copies(self.cluster, Removal::Expiry));
            verdict == Some(Verdict::MayGo)
        });
        for id in due.into_iter().take(MAX_EXPIRIES_PER_REVIEW) {
            self.delete(id, None, AuditAction::Expire);
        }
    }
}
