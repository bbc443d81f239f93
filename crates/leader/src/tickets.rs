//! The tickets that are live. Dropping a [`Claim`] retires its ticket, so a stage, a holder or a job
//! is fenced off, and its workers told to stop, simply by being dropped.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::mpsc,
};

use rotamax_base::{Error, JobScope};
use rotamax_wire::{Failure, JobId, NodeName, Outcome, Term, Ticket};

use crate::SessionId;

pub(crate) struct Claim {
    pub ticket: Ticket,
    retire: mpsc::Sender<Ticket>,
}

impl Drop for Claim {
    fn drop(&mut self) {
        // The receiver goes first when the whole leader is dropped.
        let _ = self.retire.send(self.ticket);
    }
}

/// Where a task runs, and what it takes there.
pub(crate) struct Post {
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
    post: Option<Post>,
    result: Option<Result<Outcome, Fault>>,
}

pub(crate) struct Tickets {
    last: Ticket,
    live: BTreeMap<Ticket, Live>,
    retire: mpsc::Sender<Ticket>,
    retired: mpsc::Receiver<Ticket>,
}

impl Tickets {
    pub fn new(term: Term) -> Self {
        let (retire, retired) = mpsc::channel();
        Self { last: Ticket { term, serial: 0 }, live: BTreeMap::new(), retire, retired }
    }

    pub fn issue(&mut self, post: Option<Post>) -> Claim {
        self.last.serial += 1;
        self.live.insert(self.last, Live { job: JobScope::current().job(), post, result: None });
        Claim { ticket: self.last, retire: self.retire.clone() }
    }

    pub fn is_live(&self, ticket: Ticket) -> bool {
        self.live.contains_key(&ticket)
    }

    /// The job that a live ticket was issued for.
    pub fn job_of(&self, ticket: Ticket) -> Option<JobId> {
        self.live.get(&ticket)?.job
    }

    /// The session in which a task is running, unless it has ended.
    pub fn running_in(&self, claim: &Claim) -> Option<SessionId> {
        let live = &self.live[&claim.ticket];
        live.post.as_ref().filter(|_| live.result.is_none()).map(|post| post.session)
    }

    /// The jobs that have a task running on some node.
    pub fn jobs_with_running_tasks(&self) -> BTreeSet<JobId> {
        let running =
            self.live.values().filter(|live| live.post.is_some() && live.result.is_none());
        running.filter_map(|live| live.job).collect()
    }

    /// `None` while the task runs.
    pub fn poll(&self, claim: &Claim) -> Result<Option<&Outcome>, Fault> {
        self.live[&claim.ticket]
            .result
            .as_ref()
            .map(|result| result.as_ref())
            .transpose()
            .map_err(Fault::clone)
    }

    /// False if the ticket has been retired, or was not given in this session.
    pub fn settle(
        &mut self,
        ticket: Ticket,
        from: SessionId,
        result: Result<Outcome, Fault>,
    ) -> bool {
        let Some(live) = self.live.get_mut(&ticket) else { return false };
        let entitled = live.post.as_ref().is_none_or(|post| post.session == from);
        if entitled && live.result.is_none() {
            live.result = Some(result);
        }
        entitled
    }

    /// Even a finished task fails with its node, because what it held in memory is gone.
    pub fn fail_session(&mut self, session: SessionId) {
        for live in self.live.values_mut() {
            if let Some(Post { node, .. }) =
                live.post.as_ref().filter(|post| post.session == session)
            {
                live.result = Some(Err(Fault::down(node)));
            }
        }
    }

    /// The next task whose claim has been dropped, and whether it is a stage that has ended.
    pub fn next_retired(&mut self) -> Option<(Ticket, Post, bool)> {
        self.retired.try_iter().find_map(|ticket| {
            let Live { post, result, .. } = self.live.remove(&ticket)?;
            Some((ticket, post?, matches!(result, Some(Ok(Outcome::Ran { .. })))))
        })
    }
}
