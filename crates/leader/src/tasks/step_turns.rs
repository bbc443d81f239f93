//! Shares the nodes' places for steps among the jobs.
//!
//! A job collects a step and starts its next in one go, so by itself a large job would keep every place
//! that it has. It therefore starts no step on a node for which a job with fewer steps is waiting.

use std::{cell::RefCell, collections::BTreeMap};

use rotamax_wire::JobId;

use crate::SessionId;

#[derive(Default)]
pub(super) struct StepTurns {
    /// How many steps each job has on all the nodes, if it has any.
    steps: BTreeMap<JobId, u32>,
    /// For each node, the job with the fewest steps of those that have found it busy in this round.
    waiting: RefCell<BTreeMap<SessionId, JobId>>,
    /// The same for the last round.
    waited: BTreeMap<SessionId, JobId>,
}

impl StepTurns {
    pub fn begin_round(&mut self) {
        self.waited = self.waiting.take();
    }

    pub fn note_start(&mut self, job: JobId) {
        *self.steps.entry(job).or_default() += 1;
    }

    pub fn note_end(&mut self, job: JobId) {
        let left = self.steps.remove(&job).expect("its start was noted") - 1;
        self.steps.extend((left > 0).then_some((job, left)));
    }

    fn steps_of(&self, job: JobId) -> u32 {
        self.steps.get(&job).copied().unwrap_or(0)
    }

    /// Whether any job but this one has a step.
    pub fn has_rival(&self, job: JobId) -> bool {
        self.steps.keys().any(|&other| other != job)
    }

    pub fn note_waiting(&self, job: JobId, node: SessionId) {
        let mut waiting = self.waiting.borrow_mut();
        let first = waiting.entry(node).or_insert(job);
        if self.steps_of(job) < self.steps_of(*first) {
            *first = job;
        }
    }

    /// Whether the job must leave this node's next place to another.
    pub fn must_give_way(&self, job: JobId, node: SessionId) -> bool {
        let waiting = self.waiting.borrow();
        let mut others = waiting.get(&node).into_iter().chain(self.waited.get(&node));
        others.any(|&other| self.steps_of(other) < self.steps_of(job))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_gives_way_only_where_and_while_one_with_fewer_steps_waits() {
        let mut turns = StepTurns::default();
        [1, 1, 2].into_iter().for_each(|job| turns.note_start(job));
        [1, 2].into_iter().for_each(|job| turns.note_waiting(job, 7));
        turns.begin_round();
        assert!(turns.must_give_way(1, 7));
        assert!(!turns.must_give_way(2, 7) && !turns.must_give_way(1, 8));
        turns.note_end(1);
        assert!(!turns.must_give_way(1, 7));
        turns.note_start(1);
        turns.begin_round();
        assert!(!turns.must_give_way(1, 7));
    }
}
