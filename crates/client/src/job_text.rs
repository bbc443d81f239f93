//! A job's status in words.

use rotamax_sources::BadRows;
use rotamax_wire::JobView;

/// Returns a job's state and progress, in a few words.
pub fn headline(job: &JobView) -> String {
    let mut text = job.state.name();
    if let Some(last) = job.epochs.last() {
        text += &format!(
            ", epoch {} of {}, running loss {:.4}",
            last.epoch, job.planned_epochs, last.loss
        );
    }
    if let Some(scoring) = job.scoring.as_ref().filter(|it| it.parts > 0) {
        text += &format!(", {} of {} parts", scoring.parts_done, scoring.parts);
    }
    if let Some(reason) = &job.waiting_for {
        text += &format!(", waiting for {reason}");
    }
    text
}

/// Returns the lines that warn a user about a job's data.
pub fn warnings(job: &JobView) -> impl Iterator<Item = String> {
    let bad_rows = BadRows { count: job.bad_rows, first: job.first_bad_rows.clone() };
    Vec::from_iter(bad_rows.lines()).into_iter().chain(job.warnings.iter().cloned())
}
