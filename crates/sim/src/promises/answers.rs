//! The checks on what clients are told.

use rotamax_base::{Digest, ErrorKind};
use rotamax_model::Partial;
use rotamax_wire::{JobId, JobView};

use super::{CHECKER, Checker, JobRecords};
use crate::trace::{self, require};

/// Returns the highest epoch of the job that any client has been shown. Call it before sending a
/// request, because the answer must not show an earlier epoch.
pub(crate) fn highest_epoch_shown(job: JobId) -> u32 {
    CHECKER.with_borrow(|checker| checker.shown.get(&job).copied().unwrap_or(0))
}

impl Checker {
    /// Checks promises 1 and 4 for an epoch that a client is shown: it has been committed, and it
    /// is not older than `floor`. Returns the job's records.
    fn show(&mut self, job: JobId, epoch: u32, floor: u32) -> Option<&JobRecords> {
        let shown = self.shown.entry(job).or_default();
        *shown = epoch.max(*shown);
        let records = self.jobs.get(&job).or(self.deleted.get(&job));
        let counter = records.map(|records| records.progress.committed_epoch);
        require!(
            counter >= Some(epoch),
            "promise 4: job {job} was shown at epoch {epoch}, and etcd has {counter:?}"
        );
        require!(
            epoch >= floor,
            "promise 1: job {job} was shown at epoch {floor}, then at {epoch}"
        );
        records
    }
}

/// Checks that a job's status shows the reference's fingerprints and losses.
pub(crate) fn check_view(view: &JobView, floor: u32) {
    let (job, epoch) = (view.job, view.committed_epoch);
    trace::count("answers: views checked");
    CHECKER.with_borrow_mut(|checker| {
        let is_set_aside = checker.damaged.contains(&job)
            && view.error.as_ref().is_some_and(|error| error.kind == ErrorKind::Damaged);
        // Such a job still shows its counter, but none of its epochs.
        let Some(records) = checker.show(job, epoch, floor).filter(|_| !is_set_aside) else {
            return;
        };
        let oracles = records.job.oracles.iter().take(epoch as usize);
        let epochs = view.epochs.iter().map(|epoch| (epoch.fingerprint, epoch.loss));
        require!(
            epochs.eq(oracles.map(|oracle| (oracle.fingerprint, oracle.loss)))
                && view.fingerprint == records.job.oracle(epoch).map(|oracle| oracle.fingerprint),
            "promise 2: job {job} at epoch {epoch} was not shown as the reference has it"
        );
        let distance = view.findings.distance_from_optimum;
        require!(
            distance.is_none() || distance == records.job.distance,
            "promise 2: job {job} shows another distance from its optimum than the reference has"
        );
    });
}

/// Checks that a query was answered exactly as the reference's model of that epoch answers it.
pub(crate) fn check_answers(
    job: JobId,
    (epoch, fingerprint): (u32, Digest),
    floor: u32,
    answers: &[Partial],
) {
    trace::count("answers: queries checked");
    CHECKER.with_borrow_mut(|checker| {
        let oracle = checker.show(job, epoch, floor).and_then(|records| records.job.oracle(epoch));
        require!(
            oracle.is_some_and(
                |oracle| oracle.fingerprint == fingerprint && oracle.answers == answers
            ),
            "promise 4: job {job} at epoch {epoch} did not answer as the reference does"
        );
    });
}
