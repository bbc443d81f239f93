//! When a run submits a job, and what it makes of the job's status.

use std::time::Duration;

use rotamax_base::{Error, ErrorKind};
use rotamax_wire::JobState;

/// While nodes come at least this often, the job waits for the rest, which will share its ingest.
const ARRIVAL_GAP: Duration = Duration::from_secs(2);
/// A run of this many nodes does not wait for its last eighth. They come while the others read, and take their share.
const LARGE_RUN: usize = 64;
/// A job that does not fit is refused once no missing node has come for this long.
const LONGEST_WAIT_TO_FIT: Duration = Duration::from_secs(15 * 60);
/// A job that must read its files again is judged by an error that has lasted this long, and so through several attempts.
const LASTING_ERROR: Duration = Duration::from_secs(15);
/// A warm start that is held up is checked for its parent this often.
const PARENT_CHECKS: Duration = Duration::from_secs(2);

/// The wait for the nodes before a job is submitted.
pub struct RollCall {
    least: usize,
    ample: usize,
    was_refused: bool,
    most: usize,
    grew_at: Duration,
}

/// What a [`RollCall`] has found.
#[derive(Debug, PartialEq)]
pub enum Call {
    /// More may come.
    Waiting,
    /// Submit the job.
    Enough,
    /// The last refusal stands.
    Hopeless,
}

impl RollCall {
    /// Only the first job waits for most of the `nodes`. After a refusal, more than `too_few` are needed.
    pub fn new(now: Duration, nodes: usize, has_begun: bool, too_few: Option<usize>) -> Self {
        let least = 1 + too_few.unwrap_or(0).max(if has_begun { 1 } else { nodes / 2 });
        let is_hasty = nodes >= LARGE_RUN && too_few.is_none();
        let ample = if is_hasty { nodes - nodes / 8 } else { nodes };
        Self { least, ample, was_refused: too_few.is_some(), most: 0, grew_at: now }
    }

    /// Returns how many nodes the job needs.
    pub fn least(&self) -> usize {
        self.least
    }

    /// Returns with how many nodes the job waits for no more.
    pub fn ample(&self) -> usize {
        self.ample
    }

    /// Takes in the number of nodes that are up.
    pub fn count(&mut self, now: Duration, up: usize) -> Call {
        if up > self.most {
            (self.most, self.grew_at) = (up, now);
        }
        if up >= self.ample || (up >= self.least && now >= self.grew_at + ARRIVAL_GAP) {
            Call::Enough
        } else if self.was_refused && now >= self.grew_at + LONGEST_WAIT_TO_FIT {
            Call::Hopeless
        } else {
            Call::Waiting
        }
    }
}

/// The part of a job's status on which a run acts.
#[derive(Clone)]
pub struct JobFacts {
    /// How far it has got.
    pub state: JobState,
    /// Whether it has been promised that it fits.
    pub is_admitted: bool,
    /// Whether it has committed an epoch.
    pub has_commit: bool,
    /// Whether it says that it waits for something.
    pub is_waiting: bool,
    /// Whether part of its model is being made again.
    pub awaits_model: bool,
    /// Why it has failed, or what it lacks.
    pub error: Option<Error>,
}

impl JobFacts {
    fn has_failed(&self) -> bool {
        matches!(self.state, JobState::Failed | JobState::Damaged | JobState::Cancelled)
    }

    fn lacks_room(&self) -> bool {
        !self.is_admitted && self.error.as_ref().is_some_and(|it| it.kind == ErrorKind::NoCapacity)
    }

    /// Returns whether it has failed, and another job may not. That has more nodes, or finds a place that this one did not.
    pub fn is_superseded(&self) -> bool {
        use ErrorKind::{BadInput, Internal, NoCapacity};
        let is_verdict = |it: &Error| matches!(it.kind, BadInput | NoCapacity | Internal);
        self.has_failed() && (self.lacks_room() || !self.error.as_ref().is_some_and(is_verdict))
    }
}

/// How the following of a job has ended.
#[derive(Debug, PartialEq)]
pub enum Course {
    /// Its model is whole.
    Done,
    /// It has failed, as it would on any machines.
    Verdict(Error),
    /// It was refused while only so many nodes were up.
    TooFew(Error, usize),
    /// Its nodes have met an error that may pass.
    Fault(Error),
}

/// What to do next for a job.
#[derive(Debug, PartialEq)]
pub enum Step {
    /// Look again soon.
    Wait,
    /// Upload the parent again if the nodes have lost it.
    SeeToParent,
    /// Stop following it.
    End(Course),
}

/// Follows one job.
pub struct Following {
    nodes: usize,
    /// The fewest nodes that have been up since its submission.
    fewest: usize,
    has_parent: bool,
    parent_due_at: Duration,
    error_since: Option<(ErrorKind, Duration)>,
}

impl Following {
    /// `up` of the `nodes` were up at the submission. Give 0 if that is not known.
    pub fn new(nodes: usize, up: usize, has_parent: bool) -> Self {
        Self { nodes, fewest: up, has_parent, parent_due_at: Duration::ZERO, error_since: None }
    }

    /// Takes in the job's status, and the number of nodes that are up.
    pub fn advance(&mut self, now: Duration, job: &JobFacts, up: usize) -> Step {
        self.fewest = self.fewest.min(up);
        let kind = job.error.as_ref().map(|it| it.kind);
        self.error_since.take_if(|it| Some(it.0) != kind);
        let Some(error) = job.error.clone() else {
            return match job.state {
                JobState::Done if !job.awaits_model => Step::End(Course::Done),
                _ => self.wait(now, job.is_waiting && (!job.has_commit || job.awaits_model)),
            };
        };
        let has_lasted = now >= self.error_since.get_or_insert((error.kind, now)).1 + LASTING_ERROR;
        Step::End(match job.has_failed() {
            true if job.lacks_room() && self.fewest < self.nodes => {
                Course::TooFew(error, self.fewest)
            }
            true if job.lacks_room() || !job.is_superseded() => Course::Verdict(error),
            true => Course::Fault(error),
            false if has_lasted && error.kind == ErrorKind::BadInput => Course::Verdict(error),
            false if has_lasted && error.kind.is_about_access() => Course::Fault(error),
            false => return self.wait(now, true),
        })
    }

    fn wait(&mut self, now: Duration, may_need_parent: bool) -> Step {
        if !(self.has_parent && may_need_parent && now >= self.parent_due_at) {
            return Step::Wait;
        }
        self.parent_due_at = now + PARENT_CHECKS;
        Step::SeeToParent
    }
}

#[cfg(test)]
mod tests {
    use super::{super::seconds, *};

    fn job(state: JobState, error: Option<Error>) -> JobFacts {
        let (is_admitted, has_commit, is_waiting, awaits_model) = Default::default();
        JobFacts { state, is_admitted, has_commit, is_waiting, awaits_model, error }
    }

    #[test]
    fn only_the_first_job_waits_for_most_machines() {
        let settle = |has_begun, too_few, up, time| {
            let mut call = RollCall::new(seconds(0), 8, has_begun, too_few);
            call.count(seconds(0), up);
            call.count(seconds(time), up)
        };
        assert_eq!(settle(false, None, 4, 9000), Call::Waiting);
        assert_eq!(settle(false, None, 5, 1), Call::Waiting);
        assert_eq!(settle(false, None, 5, 2), Call::Enough);
        assert_eq!(settle(true, None, 2, 2), Call::Enough);
        assert_eq!(settle(true, Some(5), 5, 899), Call::Waiting);
        assert_eq!(settle(true, Some(5), 5, 900), Call::Hopeless);
    }

    #[test]
    fn a_large_run_waits_for_its_last_machines_only_after_a_refusal() {
        let call =
            |too_few, up| RollCall::new(seconds(0), 256, false, too_few).count(seconds(0), up);
        assert_eq!([call(None, 223), call(None, 224)], [Call::Waiting, Call::Enough]);
        assert_eq!([call(Some(224), 255), call(Some(224), 256)], [Call::Waiting, Call::Enough]);
    }

    #[test]
    fn a_refusal_stands_only_if_every_machine_was_up_throughout() {
        let error = Error::no_capacity("too large");
        let end = |up_meanwhile| {
            let mut following = Following::new(2, 2, false);
            following.advance(seconds(0), &job(JobState::Loading, None), up_meanwhile);
            following.advance(seconds(1), &job(JobState::Failed, Some(error.clone())), 2)
        };
        assert_eq!(end(2), Step::End(Course::Verdict(error.clone())));
        assert_eq!(end(1), Step::End(Course::TooFew(error.clone(), 1)));
    }

    #[test]
    fn a_job_that_a_place_has_failed_gives_no_verdict() {
        for kind in [ErrorKind::Inaccessible, ErrorKind::Lapsed, ErrorKind::Io, ErrorKind::NotFound]
        {
            let error = Error::new(kind, "it is away");
            let failed = job(JobState::Failed, Some(error.clone()));
            assert!(failed.is_superseded());
            let step = Following::new(2, 2, false).advance(seconds(0), &failed, 2);
            assert_eq!(step, Step::End(Course::Fault(error)));
        }
        assert!(!job(JobState::Failed, Some(Error::bad_input("no such column"))).is_superseded());
    }

    #[test]
    fn a_warm_start_that_lacks_something_keeps_its_job() {
        let mut following = Following::new(2, 2, true);
        let mut step =
            |time, error| following.advance(seconds(time), &job(JobState::Stalled, Some(error)), 2);
        assert_eq!(step(0, Error::inaccessible("denied")), Step::SeeToParent);
        assert_eq!(step(1, Error::inaccessible("denied")), Step::Wait);
        assert_eq!(step(60, Error::not_found("the parent")), Step::SeeToParent);
        let changed = Error::bad_input("changed");
        assert_eq!(step(70, changed.clone()), Step::SeeToParent);
        assert_eq!(step(85, changed.clone()), Step::End(Course::Verdict(changed)));
    }
}
