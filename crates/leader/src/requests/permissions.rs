//! What a user who is not an admin may do.

use rotamax_base::{Error, Result};
use rotamax_wire::{
    CancelJob, CheckSize, ClientRequest, DeleteJob, HoldJob, KeepJob, Priority, Source, Submission,
    SubmitJob, SubmitScoring,
};

use crate::{membership::Membership, queue::JobQueue};

/// Fails if only an admin may make this request. `user` is not an admin.
pub(super) fn check(
    user: &str,
    request: &ClientRequest,
    jobs: &JobQueue,
    members: &Membership,
) -> Result<()> {
    // There is no catch-all, so that whoever adds a request has to decide who may make it.
    let forbidden = match request {
        ClientRequest::CancelJob(CancelJob { job: id })
        | ClientRequest::DeleteJob(DeleteJob { job: id, .. })
        | ClientRequest::HoldJob(HoldJob { job: id, .. })
        | ClientRequest::KeepJob(KeepJob { job: id, .. }) => {
            let owner = jobs.get(*id).map(|job| &job.submission().user);
            let other = owner.filter(|&owner| owner != user);
            other.map(|owner| format!("change job {id}, which belongs to {owner}"))
        }
        ClientRequest::SubmitJob(SubmitJob { submission, .. })
        | ClientRequest::SubmitScoring(SubmitScoring {
            job: SubmitJob { submission, .. }, ..
        })
        | ClientRequest::CheckSize(CheckSize { submission, .. }) => {
            forbidden_in(submission, user, members)
        }
        ClientRequest::GetJobByKey(it) => {
            (it.user != user).then(|| format!("submit a job for {}", it.user))
        }
        ClientRequest::CompareFiles(it) => {
            let other = jobs.get(it.job).filter(|job| job.submission().user != user);
            other.map(|job| format!("submit a job for {}", job.submission().user))
        }
        ClientRequest::Guarded(it) => return check(user, &it.change.clone().into(), jobs, members),
        ClientRequest::AdminChange(_) | ClientRequest::GetWithdrawals(_) => {
            Some("change users or the policy".to_owned())
        }
        ClientRequest::ForgetNode(_) => Some("forget a node".to_owned()),
        ClientRequest::DrainNodes(_) => Some("drain a node".to_owned()),
        ClientRequest::PlaceUpload(_)
        | ClientRequest::ChargeUpload(_)
        | ClientRequest::AbandonUpload(_)
        | ClientRequest::GetJob(_)
        | ClientRequest::GetName(_)
        | ClientRequest::GetHistory(_)
        | ClientRequest::GetNextJob(_)
        | ClientRequest::WaitForJob(_)
        | ClientRequest::ListJobs(_)
        | ClientRequest::GetTally(_)
        | ClientRequest::GetModel(_)
        | ClientRequest::GetParent(_)
        | ClientRequest::NoteReader(_)
        | ClientRequest::GetNormalizers(_)
        | ClientRequest::GetCluster(_)
        | ClientRequest::ListUsers(_)
        | ClientRequest::ListEvents(_) => None,
    };
    let Some(what) = forbidden else { return Ok(()) };
    tracing::warn!("{user} was not allowed to {what}");
    Err(Error::denied(format!("{user} is not an admin, and so may not {what}")))
}

/// If a submission asks for something that needs an admin, returns the words that describe it.
fn forbidden_in(submission: &Submission, user: &str, members: &Membership) -> Option<String> {
    let nodes_read_files = matches!(submission.source, Source::Shared(_) | Source::Local { .. });
    if submission.user != user {
        Some(format!("submit a job for {}", submission.user))
    } else if nodes_read_files && members.iter().any(|it| it.spec.only_admins_read_files) {
        Some(
            "have the nodes read files, because no --data-root has been opened to all users. \
             Upload the files, or ask an admin to restart the nodes with one"
                .to_owned(),
        )
    } else {
        (submission.priority == Priority::High).then(|| "use high priority".to_owned())
    }
}
