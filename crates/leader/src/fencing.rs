//! The fencing tokens that are live. Dropping a [`TaskHandle`] retires its token, so a stage, a
//! slice replica or a job is fenced off, and its workers told to stop, simply by being dropped.

use std::{
    collections::{BTreeMap, BTreeSet},
    marker::PhantomData,
    sync::mpsc,
};

use rotamax_base::{Error, JobScope, Variant};
use rotamax_wire::{Failure, FencingToken, JobId, NodeName, Outcome, StageEnd, Task, Term};

use crate::SessionId;

/// The leader's side of a task of the kind `T`. Polling it gives the reply type that `T` names.
pub(crate) struct TaskHandle<T> {
    pub token: FencingToken,
    retire: mpsc::Sender<FencingToken>,
    task: PhantomData<fn() -> T>,
}

impl<T> Drop for TaskHandle<T> {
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
    assignment: TaskAssignment,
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

    pub fn issue<T>(&mut self, assignment: TaskAssignment) -> TaskHandle<T> {
        self.last.serial += 1;
        self.live
            .insert(self.last, Live { job: JobScope::current().job(), assignment, result: None });
        TaskHandle { token: self.last, retire: self.retire.clone(), task: PhantomData }
    }

    pub fn is_live(&self, token: FencingToken) -> bool {
        self.live.contains_key(&token)
    }

    /// The job that a live token was issued for.
    pub fn job_of(&self, token: FencingToken) -> Option<JobId> {
        self.live.get(&token)?.job
    }

    /// The session in which a task is running, unless it has ended.
    pub fn running_in<T>(&self, handle: &TaskHandle<T>) -> Option<SessionId> {
        let live = &self.live[&handle.token];
        live.result.is_none().then_some(live.assignment.session)
    }

    /// The jobs that have a task running on some node.
    pub fn jobs_with_running_tasks(&self) -> BTreeSet<JobId> {
        let running = self.live.values().filter(|live| live.result.is_none());
        running.filter_map(|live| live.job).collect()
    }

    /// The task's reply, or `None` while it runs. A reply of the wrong kind is a fault of its node.
    pub fn poll<T: Variant<Of = Task>>(
        &self,
        handle: &TaskHandle<T>,
    ) -> Result<Option<T::Reply>, Fault> {
        let Live { assignment, result, .. } = &self.live[&handle.token];
        let wrong_kind =
            |error: Error| Fault { node: assignment.node.clone(), failure: error.into() };
        result.clone().map(|outcome| T::unwrap(outcome?).map_err(wrong_kind)).transpose()
    }

    /// False if the token has been retired, or was not given in this session.
    pub fn settle(
        &mut self,
        token: FencingToken,
        from: SessionId,
        result: Result<Outcome, Fault>,
    ) -> bool {
        let Some(live) = self.live.get_mut(&token) else { return false };
        let entitled = live.assignment.session == from;
        if entitled && live.result.is_none() {
            live.result = Some(result);
        }
        entitled
    }

    /// Even a finished task fails with its node, because what it held in memory is gone.
    pub fn fail_session(&mut self, session: SessionId) {
        for live in self.live.values_mut() {
            if live.assignment.session == session {
                live.result = Some(Err(Fault::down(&live.assignment.node)));
            }
        }
    }

    /// The next task whose handle has been dropped, and whether it is a stage that has ended.
    pub fn next_retired(&mut self) -> Option<(FencingToken, TaskAssignment, bool)> {
        self.retired.try_iter().find_map(|token| {
            let Live { assignment, result, .. } = self.live.remove(&token)?;
            let has_run = |end: &StageEnd| matches!(end, StageEnd::Ran { .. });
            Some((
                token,
                assignment,
                matches!(result, Some(Ok(Outcome::Stage(end))) if has_run(&end)),
            ))
        })
    }
}

#[cfg(test)]
mod tests {
    use rotamax_base::ErrorKind;
    use rotamax_wire::{Hold, Save};

    use super::*;

    #[test]
    fn the_reply_to_another_kind_of_task_is_a_fault_of_the_node() {
        let mut tokens = FencingTokens::new(1);
        let (node, session) = (NodeName::from("node-0"), 7);
        let assignment =
            TaskAssignment { node, session, memory_bytes: 0, is_ingest: false, has_mass: false };
        let handle = tokens.issue::<Save>(assignment);
        assert!(tokens.settle(handle.token, session, Ok(Hold::wrap(()))));
        let fault = tokens.poll(&handle).unwrap_err();
        assert_eq!((&*fault.node, fault.failure.error.kind), ("node-0", ErrorKind::Damaged));
    }
}
