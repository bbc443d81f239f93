//! The leader, as a state machine: give it [`Event`]s, then call [`Leader::advance`] and carry out
//! the [`Action`]s. It is on no block's path, and holds nothing that a successor cannot read back
//! from etcd, learn from the nodes, or have computed again.

mod access;
mod audit;
mod cluster;
mod committed_epochs;
mod destinations;
mod ingest;
mod job;
mod membership;
mod queue;
mod repair;
mod replicas;
mod requests;
mod restore;
mod retries;
mod tasks;
#[cfg(test)]
mod testing;
mod throughput;
mod training;
mod views;
mod write_log;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rotamax_base::{Caller, Error, Result};

pub use self::write_log::Write;
use rotamax_wire::{
    ClientRequest, ClientResponse, Command, Hello, NodeName, Policy, Report, Term, Timeouts, Users,
    Welcome,
    record::{ClusterRecord, Key},
};

use self::{audit::AuditLog, cluster::Cluster, queue::JobQueue, requests::Waiter};

/// Chosen by the caller, and never repeated.
pub type SessionId = u64;
pub type RequestId = u64;

#[derive(Debug)]
pub enum Event {
    Joined(SessionId, Box<Hello>),
    Reported(SessionId, Report),
    /// The connection broke or fell silent.
    Left(SessionId),
    Asked(RequestId, Caller, ClientRequest),
    /// The last `Transact` was accepted.
    Confirmed,
}

#[derive(Debug)]
pub enum Action {
    Welcome(SessionId, Result<Welcome>),
    Command(SessionId, Command),
    Close(SessionId),
    ClientResponse(RequestId, Result<ClientResponse>),
    /// Apply these together, on condition that this term still leads and that no later transaction
    /// has been applied. Try until etcd says yes or no. After a no, drop the leader.
    Transact {
        sequence: u64,
        writes: Vec<Write>,
    },
}

/// How many nodes are up, and how many the cluster knows.
#[derive(Clone, Copy)]
pub struct MembershipSummary {
    pub up: usize,
    pub known: usize,
    /// Half of them or more are away, and something that a job wants is on none of the others.
    pub needs_the_rest: bool,
    /// No job can run, and one could with data that only the absent nodes have.
    pub is_stalled: bool,
}

pub struct Leader {
    term: Term,
    record: ClusterRecord,
    cluster: Cluster,
    jobs: JobQueue,
    users: Arc<Users>,
    policy: Policy,
    audit: AuditLog,
    waiters: Vec<Waiter>,
    /// Something has happened since jobs were last advanced.
    dirty: bool,
    next_review: Duration,
    reports: u64,
}

impl Leader {
    /// `records` is the state that the election's own transaction read. `random` names the cluster
    /// if it is new.
    pub fn new(
        name: NodeName,
        term: Term,
        records: BTreeMap<Key, Vec<u8>>,
        timeouts: Timeouts,
        now: Duration,
        random: u64,
    ) -> Result<Self> {
        let mut leader = Self {
            term,
            record: ClusterRecord { id: random, next_job: 1, deleted: Default::default() },
            cluster: Cluster::new(name, term, timeouts, now),
            jobs: JobQueue::default(),
            users: Arc::default(),
            policy: Policy::default(),
            audit: AuditLog::default(),
            waiters: Vec::new(),
            dirty: true,
            next_review: now,
            reports: 0,
        };
        leader.restore(records)?;
        Ok(leader)
    }

    /// False just after an election, while nodes that are up may not have been heard from yet.
    pub fn is_settled(&self) -> bool {
        self.cluster.members.is_settled()
    }

    /// Tells a new leader the time since 1970, so that it can record when jobs start and end.
    pub fn set_unix_time(&mut self, unix_time: Duration) {
        self.cluster.set_unix_time(unix_time);
    }

    pub fn membership_summary(&self) -> MembershipSummary {
        let Cluster { members, replicas, .. } = &self.cluster;
        let (up, known) = (members.up_count(), members.len());
        let needs_the_rest = 2 * up <= known && replicas.unavailable().next().is_some();
        let is_stalled = up < known
            && self.jobs.trainings().all(|training| !training.is_placed())
            && self.jobs.iter().filter(|job| job.has_laps_to_run()).any(|job| {
                job.data()
                    .iter()
                    .flat_map(|data| data.objects())
                    .any(|it| self.cluster.replicas.is_lost(it))
            });
        MembershipSummary { up, known, needs_the_rest, is_stalled }
    }

    pub fn handle(&mut self, now: Duration, event: Event) {
        self.cluster.set_time(now);
        self.dirty |= match &event {
            Event::Reported(_, Report::Heartbeat(_)) => false,
            Event::Confirmed => !self.cluster.log.unrecorded_jobs().is_empty(),
            Event::Asked(_, _, request) => {
                matches!(
                    request,
                    ClientRequest::SubmitJob(_)
                        | ClientRequest::CancelJob(_)
                        | ClientRequest::DeleteJob(_)
                )
            }
            _ => true,
        };
        match event {
            Event::Joined(session, hello) => {
                let welcome = self.join(session, *hello);
                self.cluster.log.once_confirmed(Action::Welcome(session, welcome));
            }
            Event::Reported(session, report) => self.take_report(session, report),
            Event::Left(session) => self.leave(session),
            Event::Asked(id, caller, request) => self.take_request(id, &caller, request),
            Event::Confirmed => self.cluster.log.confirm(&mut self.cluster.actions),
        }
    }

    /// Call it after each batch of events, and at least every half a heartbeat interval.
    pub fn advance(&mut self, now: Duration) -> Vec<Action> {
        self.cluster.set_time(now);
        self.cluster.members.settle_if_due();
        self.dirty |= self.cluster.members.find_suspected_nodes(&mut self.cluster.actions);
        let review_is_due = now >= self.next_review;
        let backoff_ended = self
            .jobs
            .trainings()
            .any(|training| training.backoff_until() + self.cluster.timeouts.heartbeat() > now);
        if self.cluster.members.is_settled()
            && (std::mem::take(&mut self.dirty) || review_is_due || backoff_ended)
        {
            self.advance_jobs(review_is_due);
        } else if !self.is_settled() && self.cluster.members.have_most_joined() {
            self.jobs.resume_training(&mut self.cluster);
        }
        self.answer_waiters();
        let cluster = &mut self.cluster;
        cluster.release_retired();
        cluster.actions.extend(cluster.log.next_transaction());
        std::mem::take(&mut cluster.actions)
    }

    fn advance_jobs(&mut self, review_is_due: bool) {
        repair::collect_finished_transfers(&mut self.cluster);
        self.jobs.collect(&mut self.cluster);
        let (users, policy) = (&self.users, self.policy);
        self.jobs.admit(&mut self.cluster, |user| access::quota_bytes(users, policy, user));
        if review_is_due {
            self.review();
        }
        self.jobs.dispatch(&mut self.cluster);
        if review_is_due {
            self.jobs.find_stalled(&mut self.cluster);
        }
    }

    /// Looks at every object, so it is done a few times a second, and less often if they are many.
    fn review(&mut self) {
        self.cluster.members.find_slow_links();
        self.expire_jobs();
        let desired = self.jobs.review(&mut self.cluster);
        self.end_unfinished_uploads();
        let objects = repair::reconcile(&mut self.cluster, desired);
        let (now, timeouts) = (self.cluster.now, self.cluster.timeouts);
        self.next_review =
            now + (timeouts.heartbeat() / 2).max(Duration::from_micros(20 * objects as u64));
        for node in self.cluster.members.long_gone() {
            self.forget(&node).expect("it is down");
        }
    }

    fn join(&mut self, session: SessionId, hello: Hello) -> Result<Welcome> {
        let Hello { spec, cluster, term, held, slice, epoch, crashed_by, .. } = hello;
        let name = spec.peer.name.clone();
        if cluster.is_some_and(|cluster| cluster != self.record.id) {
            return Err(Error::bad_input(format!(
                "the disk of {name} belongs to another cluster; point it at that cluster's etcd, \
                 or empty it"
            )));
        }
        if term > self.term {
            return Err(Error::fenced(format!(
                "term {} has been followed by term {term}",
                self.term
            )));
        }
        if spec.threads == 0 {
            return Err(Error::bad_input("a node needs a thread"));
        }
        if let Some(old) = self.cluster.members.get(&name).and_then(|member| member.session) {
            self.leave(old);
            self.cluster.actions.push(Action::Close(old));
        }
        if let Some(job) = crashed_by.and_then(|id| self.jobs.get_mut(id)) {
            job.count_crash(&mut self.cluster, &spec);
        }
        held.into_iter().for_each(|token| self.cluster.tasks.reject(&name, token));
        if let Some((job, epoch, age)) = epoch
            && let Some(job) = self.jobs.get_mut(job)
        {
            job.backdate(self.cluster.now, epoch, age);
        }
        let cluster = &mut self.cluster;
        if cluster.members.get(&name).is_none_or(|known| known.spec != spec) {
            cluster.log.put(Key::Node(name.clone()), &spec);
        }
        cluster.members.join(session, spec, slice);
        cluster.log.once_confirmed(Action::Command(session, Command::Users(self.users.clone())));
        Ok(Welcome { cluster: self.record.id, term: self.term })
    }

    fn leave(&mut self, session: SessionId) {
        let cluster = &mut self.cluster;
        if let Some(node) = cluster.members.leave(session) {
            tracing::warn!("{node} is down");
            cluster.tasks.end_session(session);
            cluster.replicas.forget(&node);
        }
    }

    fn take_report(&mut self, session: SessionId, report: Report) {
        let cluster = &mut self.cluster;
        let Some(node) = cluster.members.node_of(session).cloned() else { return };
        self.reports += 1;
        match report {
            Report::Heartbeat(metrics) => {
                self.dirty |= cluster.members.heartbeat(&node, metrics, &mut cluster.actions);
                cluster.tasks.release_postponed(session, &node, &mut cluster.actions);
            }
            Report::Stored(copies) => cluster.add_copies(&node, copies),
            Report::InventoryDone => {
                cluster.replicas.mark_up(&node, &cluster.members[&node].spec.host);
                cluster.members.mark_up(&node, &mut cluster.actions);
            }
            Report::Lost(copy) => cluster.drop_copies(&node, &[copy]),
            Report::Finished(token, result) => {
                if let Err(failure) = &result {
                    self.jobs.fail_job_if_panicked(cluster, token, &node, failure);
                }
                cluster.tasks.finish(session, &node, token, result);
            }
        }
    }
}
