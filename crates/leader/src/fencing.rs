//! The fencing tokens that are live. Dropping a [`TaskHandle`] retires its token, so a stage, a
//! slice replica or a job is fenced off, and its workers told to stop, simply by being dropped.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::mpsc,
};

use rotamax_base::{Error, JobScope};
use rotamax_wire::{Failure, FencingToken, JobId, NodeName, Outcome, Term};

use crate::SessionId;

pub(crate) struct TaskHandle {
    pub token: FencingToken,
    retire: mpsc::Sender<FencingToken>,
}

impl Drop for TaskHandle {
    fn drop(&mut self) {
        // The receiver goes first when the whole leader is dropped.
        let _ = self.retire.send(self.token);
    }
}

/// Where a task runs, and what it takes there.
pub(crate) struct TaskAssignment {
    pub node: NodeName,
    pub session: SessionId,
    pub memory_bytes: u64,
    pub is_ingest: bool,
    /// It keeps an accumulator, so retiring it throws away the mass in that.
    pub has_mass: bool,
}

/// A failure, with the node that met it.
#[derive(Clone, Debug)]
pub(crate) struct Fault {
    pub node: NodeName,
    pub failure: Failure,
}

impl Fault {
    pub fn down(node: &NodeName) -> Self {
        Self { node: node.clone(), failure: Error::unavailable("it is down").into() }
    }
}

struct Live {
    job: Option<JobId>,
    assignment: Option<TaskAssignment>,
    result: Option<Result<Outcome, Fault>>,
}

pub(crate) struct FencingTokens {
    last: FencingToken,
    live: BTreeMap<FencingToken, Live>,
    retire: mpsc::Sender<FencingToken>,
    retired: mpsc::Receiver<FencingToken>,
}

impl FencingTokens {
    pub fn new(term: Term) -> Self {
        let (retire, retired) = mpsc::channel();
        Self { last: FencingToken { term, serial: 0 }, live: BTreeMap::new(), retire, retired }
    }

    pub fn issue(&mut self, assignment: Option<TaskAssignment>) -> TaskHandle {
        self.last.serial += 1;
        self.live
            .insert(self.last, Live { job: JobScope::current().job(), assignment, result: None });
        TaskHandle { token: self.last, retire: self.retire.clone() }
    }

    pub fn is_live(&self, token: FencingToken) -> bool {
        self.live.contains_key(&token)
    }

    /// The job that a live token was issued for.
    pub fn job_of(&self, token: FencingToken) -> Option<JobId> {
        self.live.get(&token)?.job
    }

    /// The session in which a task is running, unless it has ended.
    pub fn running_in(&self, handle: &TaskHandle) -> Option<SessionId> {
        let live = &self.live[&handle.token];
        live.assignment
            .as_ref()
            .filter(|_| live.result.is_none())
            .map(|assignment| assignment.session)
    }

    /// The jobs that have a task running on some node.
    pub fn jobs_with_running_tasks(&self) -> BTreeSet<JobId> {
        let running =
            self.live.values().filter(|live| live.assignment.is_some() && live.result.is_none());
        running.filter_map(|live| live.job).collect()
    }

    /// `None` while the task runs.
    pub fn poll(&self, handle: &TaskHandle) -> Result<Option<&Outcome>, Fault> {
        self.live[&handle.token]
            .result
            .as_ref()
            .map(|result| result.as_ref())
            .transpose()
            .map_err(Fault::clone)
    }

    /// False if the token has been retired, or was not given in this session.
    pub fn settle(
        &mut self,
        token: FencingToken,
        from: SessionId,
        result: Result<Outcome, Fault>,
    ) -> bool {
        let Some(live) = self.live.get_mut(&token) else { return false };
        let entitled = live.assignment.as_ref().is_none_or(|assignment| assignment.session == from);
        if entitled && live.result.is_none() {
            live.result = Some(result);
        }
        entitled
    }

    /// Even a finished task fails with its node, because what it held in memory is gone.
    pub fn fail_session(&mut self, session: SessionId) {
        for live in self.live.values_mut() {
            if let Some(TaskAssignment { node, .. }) =
                live.assignment.as_ref().filter(|assignment| assignment.session == session)
            {
                live.result = Some(Err(Fault::down(node)));
            }
        }
    }

    /// The next task whose handle has been dropped, and whether it is a stage that has ended.
    pub fn next_retired(&mut self) -> Option<(FencingToken, TaskAssignment, bool)> {
        self.retired.try_iter().find_map(|token| {
            let Live { assignment, result, .. } = self.live.remove(&token)?;
            Some((token, assignment?, matches!(result, Some(Ok(Outcome::Ran { .. })))))
        })
    }
}
