//! Reading a little from every run of the shuffle, while the nodes that hold them come and go.

use std::{collections::BTreeMap, sync::Mutex};

use futures::{StreamExt, stream};
use rotamax_base::{Digest, ErrorKind};
use rotamax_protocol::{Failure, NodeName, Peer, Runs, RunsAt, Ticket};

use crate::{Node, transfer::staggered};

/// A step that waits for runs fails once it has read none for this many failure timeouts.
const PATIENCE_IN_TIMEOUTS: u32 = 5;

/// For each task, the runs that have moved since it was started, and where they are now.
#[derive(Default)]
pub(crate) struct MovedRuns(Mutex<BTreeMap<Ticket, BTreeMap<Digest, Peer>>>);

impl MovedRuns {
    /// Takes in the leader's news for one task.
    pub fn note(&self, ticket: Ticket, moved: &[RunsAt]) {
        let moves = moved.iter().flat_map(|at| at.runs.iter().map(|&run| (run, at.holder.clone())));
        self.0.lock().unwrap().entry(ticket).or_default().extend(moves);
    }

    /// Call it when the task is released.
    pub fn forget(&self, ticket: Ticket) {
        self.0.lock().unwrap().remove(&ticket);
    }

    /// Call it when every task is released.
    pub fn forget_all(&self) {
        self.0.lock().unwrap().clear();
    }

    /// The same runs, grouped by the nodes that have them now.
    fn regroup(&self, ticket: Ticket, groups: Vec<RunsAt>) -> Vec<RunsAt> {
        let tasks = self.0.lock().unwrap();
        let Some(moved) = tasks.get(&ticket) else { return groups };
        let mut regrouped: BTreeMap<&NodeName, RunsAt> = BTreeMap::new();
        for at in &groups {
            for run in &at.runs {
                let holder = moved.get(run).unwrap_or(&at.holder);
                let empty = || RunsAt { holder: holder.clone(), runs: Vec::new() };
                regrouped.entry(&holder.name).or_insert_with(empty).runs.push(*run);
            }
        }
        regrouped.into_values().collect()
    }
}

impl Node {
    /// Calls `read` for each holder's runs, `at_once` at a time, and returns the results in any
    /// order. If the step may wait, runs that are out of reach are asked for again each heartbeat,
    /// wherever the leader has last said that they are. Each run is in exactly one result.
    pub(crate) async fn read_every_run<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        ticket: Ticket,
        runs: &Runs,
        at_once: usize,
        read: impl Fn(RunsAt) -> F,
    ) -> Result<Vec<T>, Failure> {
        let patience = PATIENCE_IN_TIMEOUTS * self.timeouts.silence;
        let mut deadline = self.runtime.now() + patience;
        let (mut unread, mut results) = (runs.holders.to_vec(), Vec::new());
        loop {
            let groups = self.tasks.moved_runs.regroup(ticket, std::mem::take(&mut unread));
            let attempt = |at: RunsAt| {
                let reading = read(at.clone());
                async move { (at, reading.await) }
            };
            let attempts = Vec::from_iter(staggered(groups, ticket).into_iter().map(attempt));
            let mut attempts = stream::iter(attempts).buffer_unordered(at_once);
            let mut last_failure = None;
            while let Some((at, result)) = attempts.next().await {
                match result {
                    Ok(result) => {
                        results.push(result);
                        deadline = self.runtime.now() + patience;
                    }
                    Err(failure) if runs.may_wait && is_out_of_reach(&failure) => {
                        unread.push(at);
                        last_failure = Some(failure);
                    }
                    Err(failure) => return Err(failure),
                }
            }
            match last_failure {
                None => return Ok(results),
                Some(failure) if self.runtime.now() >= deadline => return Err(failure),
                Some(_) => self.runtime.sleep(self.timeouts.beat()).await,
            }
        }
    }
}

/// The holder is down or late, or has restarted and lost the run.
fn is_out_of_reach(failure: &Failure) -> bool {
    matches!(failure.error.kind, ErrorKind::Unavailable | ErrorKind::NotFound)
}
