//! Carries out a change that a later one may undo, unless the request is a late copy.

use rotamax_base::{Caller, Result};
use rotamax_wire::{
    Change, ClientRequest, ClientResponse, Guarded, GuardedReply, Removed,
    record::{Key, Revision},
};

use super::{RequestHandler, no_such_job};

impl RequestHandler<'_> {
    pub(super) fn change_once(
        &mut self,
        caller: &Caller,
        request: Guarded,
    ) -> Result<GuardedReply> {
        let Guarded { nonce, revision: expected, change } = request;
        let mut revision = self.revision(&change)?.clone();
        if revision.was_made_by(nonce) {
            let response = match change {
                Change::Keep(keep) => {
                    self.job_view(keep.job).map(|view| ClientResponse::KeepJob(Box::new(view)))
                }
                Change::Admin(_) => {
                    Ok(ClientResponse::AdminChange(Box::new(self.list_users(caller))))
                }
                Change::Forget(_) => Ok(ClientResponse::ForgetNode(Box::new(Removed::Yes))),
            };
            return response.map(GuardedReply::Done);
        }
        if expected != Some(revision.number()) {
            return Ok(GuardedReply::RevisionIs(revision.number()));
        }
        let response = self.response(caller, ClientRequest::from(change.clone()));
        // Even a request that changed nothing, or failed, must not do more when a copy of it arrives.
        // The revision is written after the change, so it never claims one that etcd does not have.
        let is_put_off =
            matches!(&response, Ok(ClientResponse::ForgetNode(it)) if **it != Removed::Yes);
        revision.advance((response.is_ok() && !is_put_off).then_some(nonce));
        self.save_revision(&change, revision);
        response.map(GuardedReply::Done)
    }

    /// Each job has its own revision, so that no user can hold up an admin's changes.
    fn revision(&self, change: &Change) -> Result<&Revision> {
        let Change::Keep(keep) = change else { return Ok(&self.record.revision) };
        let job = self.jobs.get(keep.job).ok_or_else(|| no_such_job(keep.job))?;
        job.check_undamaged().map(|()| &job.progress().revision)
    }

    fn save_revision(&mut self, change: &Change, revision: Revision) {
        if let Change::Keep(keep) = change {
            let job = self.jobs.get_mut(keep.job).expect("its revision has just been read");
            return job.set_revision(self.cluster, revision);
        }
        self.record.revision = revision;
        self.cluster.log.put(Key::Cluster, self.record);
    }
}
