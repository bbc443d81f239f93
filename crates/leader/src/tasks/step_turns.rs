//! Shares the nodes' places for steps among the jobs.
//!
//! A job collects a step and starts its next in one go, so by itself a large job would keep every place
//! that it has. It therefore starts no step on a node for which a more urgent job is waiting, unless it
//! has no step anywhere.

use std::{cell::RefCell, collections::BTreeMap, time::Duration};

use rotamax_wire::{JobId, Priority};

use crate::SessionId;

/// A job's priority, and the time by which it should be done. The least is the most urgent.
pub(crate) type Urgency = (Priority, Duration);

#[derive(Default)]
pub(super) struct StepTurns {
    /// How many steps each job has on all the nodes, if it has any.
    steps: BTreeMap<JobId, u32>,
    urgencies: BTreeMap<JobId, Urgency>,
    /// For each node, the most urgent of the jobs that have found it busy in this round.
    waiting: RefCell<BTreeMap<SessionId, (Urgency, JobId)>>,
    /// The same for the last round.
    waited: BTreeMap<SessionId, (Urgency, JobId)>,
}

impl StepTurns {
    pub fn begin_round(&mut self, urgencies: BTreeMap<JobId, Urgency>) {
        (self.waited, self.urgencies) = (self.waiting.take(), urgencies);
    }

    pub fn note_start(&mut self, job: JobId) {
        *self.steps.entry(job).or_default() += 1;
    }

    pub fn note_end(&mut self, job: JobId) {
        let left = self.steps.remove(&job).expect("its start was noted") - 1;
        self.steps.extend((left > 0).then_some((job, left)));
    }

    /// Whether any job but this one has a step.
    pub fn has_rival(&self, job: JobId) -> bool {
        self.steps.keys().any(|&other| other != job)
    }

    pub fn note_waiting(&self, job: JobId, node: SessionId) {
        let Some(&urgency) = self.urgencies.get(&job) else { return };
        let mut waiting = self.waiting.borrow_mut();
        let first = waiting.entry(node).or_insert((urgency, job));
        *first = (*first).min((urgency, job));
    }

    /// Whether the job must leave this node's next place to another.
    pub fn must_give_way(&self, job: JobId, node: SessionId) -> bool {
        let (waiting, own) = (self.waiting.borrow(), self.urgencies.get(&job));
        let mut others = waiting.get(&node).into_iter().chain(self.waited.get(&node));
        others.any(|(urgency, other)| *other != job && Some(urgency) < own)
            && self.steps.contains_key(&job)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_that_has_a_step_gives_way_only_where_and_while_a_more_urgent_one_waits() {
        let due = |seconds| (Priority::Normal, Duration::from_secs(seconds));
        let (mut turns, urgencies) = (StepTurns::default(), [(1, due(60)), (2, due(5))]);
        turns.begin_round(urgencies.into());
        for job in [1, 2] {
            turns.note_start(job);
            turns.note_waiting(job, 7);
        }
        turns.begin_round(urgencies.into());
        assert!(turns.must_give_way(1, 7));
        assert!(!turns.must_give_way(2, 7) && !turns.must_give_way(1, 8));
        turns.note_end(1);
        assert!(!turns.must_give_way(1, 7));
        turns.note_start(1);
        turns.begin_round(urgencies.into());
        assert!(!turns.must_give_way(1, 7));
    }
}
