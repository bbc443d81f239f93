//! The leader's side of replication: which nodes hold replicas of the records, what each is sent
//! next, and how far the records are safe. It does no I/O.
//!
//! Replicas follow etcd, and transactions do not wait for them. Only what clients are told, and the
//! removal of files, wait until two machines have the records that they rest on. So whatever a
//! recovery from replicas leaves out, nobody has seen it or acted on it.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use rotamax_base::{ErrorKind, Result};
use rotamax_leader::{SessionId, Write};
use rotamax_wire::{
    Hello, LogPosition, NodeSpec, Peer, RecordChange, RecordLineage, RecordSum, Term, Timeouts,
};

use super::{
    alarm::Alarm,
    contents::{Records, into_pages_by},
    value::Value,
};
use crate::etcd::STATE_PREFIX;

/// There is one more replica than is waited for, so that a slow replica delays nothing.
const REPLICAS: usize = 3;
const REPLICAS_WAITED_FOR: usize = 2;
/// A replica that is more transactions behind than this is sent all the records.
const RECENT_TRANSACTIONS: usize = 1024;
/// An update may take one failure timeout, plus the time to move its bytes at this rate.
const SLOWEST_BYTES_PER_SECOND: f64 = 5e6;

/// What to send to one replica.
pub(crate) struct Update {
    pub session: SessionId,
    pub(super) peer: Peer,
    pub(super) incarnation: u64,
    /// The position that the changes start from, or `None` if the pages have every record.
    pub(super) after: Option<LogPosition>,
    pub(super) position: LogPosition,
    pub(super) pages: Vec<Vec<(String, Option<Value>)>>,
}

/// A node in session, which may be chosen to hold a replica.
struct Candidate {
    spec: NodeSpec,
    /// The number of its [notice](rotamax_wire::Notice).
    notice: u64,
    replica: Option<LogPosition>,
    needs_all: bool,
    is_sending: bool,
    /// When the node stops being waited for. It is set when an update starts, and cleared when one
    /// succeeds.
    due_at: Option<Duration>,
    retry_at: Duration,
}

impl Candidate {
    fn is_overdue(&self, now: Duration) -> bool {
        self.due_at.is_some_and(|due| now > due)
    }
}

/// The records as etcd has confirmed them in this term, and the state of their replicas.
pub(crate) struct Replicator {
    timeouts: Timeouts,
    term: Term,
    writer: u64,
    records: Records,
    lineage: RecordLineage,
    /// The sum of the records, with the transaction in flight applied.
    sum: RecordSum,
    /// The transaction in flight, and the lineage that it stores.
    unconfirmed: Option<(Vec<RecordChange>, RecordLineage)>,
    /// For the latest transactions, the position before each and the keys that it changed.
    recent: VecDeque<(LogPosition, Vec<String>)>,
    candidates: BTreeMap<SessionId, Candidate>,
    chosen: Vec<SessionId>,
    /// The nodes that are no candidates for as long as they are leaving.
    leaving: BTreeMap<SessionId, Candidate>,
}

impl Replicator {
    /// Starts from the records that the election read. `writer` is a random number that marks this
    /// term's changes in the lineage.
    pub fn new(
        records: Records,
        lineage: RecordLineage,
        term: Term,
        writer: u64,
        timeouts: Timeouts,
    ) -> Self {
        Self {
            timeouts,
            term,
            writer,
            sum: records.sum(),
            records,
            lineage,
            unconfirmed: None,
            recent: VecDeque::new(),
            candidates: BTreeMap::new(),
            chosen: Vec::new(),
            leaving: BTreeMap::new(),
        }
    }

    /// Returns the position that etcd has confirmed.
    pub fn position(&self) -> LogPosition {
        self.lineage.position()
    }

    /// Returns the changes to make in etcd for the leader's next transaction.
    pub fn begin(&mut self, writes: Vec<Write>) -> Vec<RecordChange> {
        let change = |(key, value): Write| (format!("{STATE_PREFIX}{key}"), value.map(Arc::from));
        let mut changes: Vec<RecordChange> = writes.into_iter().map(change).collect();
        if !changes.is_empty() {
            let mut lineage = self.lineage.clone();
            changes = self.records.seal(changes, &mut lineage, &mut self.sum, self.writer);
            self.unconfirmed = Some((changes.clone(), lineage));
        }
        changes
    }

    /// Records that etcd has applied the transaction that was last begun.
    pub fn confirm(&mut self) {
        let Some((changes, lineage)) = self.unconfirmed.take() else { return };
        if self.recent.len() == RECENT_TRANSACTIONS {
            self.recent.pop_front();
        }
        let keys = changes.iter().map(|(key, _)| key.clone()).collect();
        self.recent.push_back((self.position(), keys));
        changes.into_iter().for_each(|change| self.records.apply(change));
        self.lineage = lineage;
    }

    /// Checks a joining node against the records, and makes it a candidate. An alarm means that the
    /// node knows more than this leader does: either etcd has gone back, or this term is over.
    pub fn admit(&mut self, session: SessionId, hello: &mut Hello) -> Result<(), Alarm> {
        let is_replaced = |position| self.lineage.has_replaced(position);
        hello.cluster.take_if(|cluster| is_replaced(LogPosition::start(*cluster)));
        hello.records.latest.take_if(|position| is_replaced(*position));
        hello.records.replica.take_if(|position| is_replaced(*position));
        let name = &hello.spec.peer.name;
        Alarm::check(name, hello.records.latest, &self.records, &self.lineage)?;
        let cluster = self.position().cluster();
        let is_foreign = hello.records.latest.is_some_and(|it| it.cluster() != cluster);
        if is_foreign {
            // The leader's state machine will refuse the node, because it is of another cluster.
            hello.cluster = hello.records.latest.map(LogPosition::cluster);
            return Ok(());
        }
        if hello.term > self.term {
            return Err(Alarm::for_later_term(name, hello.term, self.position()));
        }
        let candidate = Candidate {
            spec: hello.spec.clone(),
            notice: hello.notice.number,
            replica: hello.records.replica,
            needs_all: false,
            is_sending: false,
            due_at: None,
            retry_at: Duration::ZERO,
        };
        self.candidates.insert(session, candidate);
        Ok(())
    }

    /// Forgets a node whose session has ended.
    pub fn remove(&mut self, session: SessionId) {
        self.candidates.remove(&session);
        self.leaving.remove(&session);
        self.chosen.retain(|&chosen| chosen != session);
    }

    /// Stops counting on a node that is leaving, so that another takes over its replica. It is a
    /// candidate again if it stays after all.
    pub fn set_leaving(&mut self, session: SessionId, is_leaving: bool) {
        if is_leaving {
            self.leaving.extend(self.candidates.remove_entry(&session));
            self.chosen.retain(|&chosen| chosen != session);
        } else if let Some(it) = self.leaving.remove(&session) {
            // The result of an update that was under way has been ignored.
            let candidate = Candidate { needs_all: true, is_sending: false, due_at: None, ..it };
            self.candidates.insert(session, candidate);
        }
    }

    /// Notes a notice that a node did not have when it joined.
    pub fn set_notice(&mut self, session: SessionId, number: u64) {
        self.candidates.entry(session).and_modify(|it| it.notice = number);
    }

    /// Returns the updates to start now. Give each one's result to [`Self::finish`].
    pub fn next_updates(&mut self, now: Duration) -> Vec<Update> {
        if let Some(session) = self.replaceable(now) {
            self.chosen.retain(|&chosen| chosen != session);
        }
        while let Some(session) = self.best_beside(&self.chosen, now) {
            self.chosen.push(session);
        }
        let mut updates = Vec::new();
        for &session in &self.chosen {
            let candidate = &self.candidates[&session];
            if candidate.is_sending || candidate.replica == Some(self.position()) {
                continue;
            }
            let update = self.update_for(session, candidate);
            let values = update.pages.iter().flatten().flat_map(|(_, value)| value);
            let bytes: usize = values.map(|value| value.len()).sum();
            let moving = Duration::from_secs_f64(bytes as f64 / SLOWEST_BYTES_PER_SECOND);
            let candidate = self.candidates.get_mut(&session).expect("it was chosen");
            candidate.is_sending = true;
            candidate.due_at.get_or_insert(now + self.timeouts.failure_timeout + moving);
            updates.push(update);
        }
        updates
    }

    /// Returns a node that should hand its replica to one whose machine is less likely to be taken away. It
    /// waits until every replica has all the records, so that they move one at a time.
    fn replaceable(&self, now: Duration) -> Option<SessionId> {
        let notice = |session: &SessionId| self.candidates[session].notice;
        let latest = self.chosen.iter().copied().max_by_key(notice).filter(|it| notice(it) > 0)?;
        let is_at_rest = |it: &Candidate| it.replica == Some(self.position()) || it.is_overdue(now);
        if !self.chosen.iter().all(|session| is_at_rest(&self.candidates[session])) {
            return None;
        }
        let others = Vec::from_iter(self.chosen.iter().copied().filter(|&it| it != latest));
        let best = self.best_beside(&others, now)?;
        (notice(&best) < notice(&latest)).then_some(latest)
    }

    /// Chooses one more node to hold a replica, if too few of these are on machines that keep up.
    fn best_beside(&self, chosen: &[SessionId], now: Duration) -> Option<SessionId> {
        let holders = || chosen.iter().map(|session| &self.candidates[session]);
        let keeping_up = || holders().filter(|it| !it.is_overdue(now));
        if keeping_up().count() >= REPLICAS || chosen.len() >= 2 * REPLICAS {
            return None;
        }
        let is_eligible = |(session, it): &(&SessionId, &Candidate)| {
            now >= it.retry_at
                && !chosen.contains(session)
                && keeping_up().all(|other| other.spec.host != it.spec.host)
        };
        let shares_zone =
            |it: &Candidate| keeping_up().any(|other| other.spec.zone == it.spec.zone);
        let rank =
            |it: &Candidate| (it.due_at.is_some(), it.notice, shares_zone(it), Reverse(it.replica));
        let best = self.candidates.iter().filter(is_eligible).min_by_key(|(_, it)| rank(it));
        best.map(|(&session, _)| session)
    }

    fn update_for(&self, session: SessionId, candidate: &Candidate) -> Update {
        let after = candidate.replica.filter(|_| !candidate.needs_all);
        let first = self.recent.iter().rposition(|(before, _)| Some(*before) == after);
        let keys: BTreeSet<&String> = match first {
            Some(first) => self.recent.range(first..).flat_map(|it| &it.1).collect(),
            None => self.records.0.keys().collect(),
        };
        let changes = keys.into_iter().map(|key| (key.clone(), self.records.0.get(key).cloned()));
        let pages = into_pages_by(changes, Value::len);
        Update {
            session,
            peer: candidate.spec.peer.clone(),
            incarnation: candidate.spec.incarnation,
            after: first.and(after),
            position: self.position(),
            pages,
        }
    }

    /// Records the result of an update. A successful result says whether the replica wants all the
    /// records next time.
    pub fn finish(&mut self, now: Duration, update: &Update, result: Result<bool>) {
        let Some(candidate) = self.candidates.get_mut(&update.session) else { return };
        candidate.is_sending = false;
        // A disk that is nearly full may still take the changes alone.
        candidate.needs_all = result.clone().unwrap_or_else(|it| it.kind != ErrorKind::NoCapacity);
        let Err(error) = result else {
            (candidate.replica, candidate.due_at) = (Some(update.position), None);
            return;
        };
        if candidate.is_overdue(now) {
            tracing::warn!(
                "{} cannot keep a replica of the records: {error}",
                candidate.spec.peer.name
            );
            candidate.retry_at = now + 4 * self.timeouts.failure_timeout;
        } else {
            candidate.retry_at = now + self.timeouts.heartbeat() / 2;
        }
        self.chosen.retain(|&chosen| chosen != update.session);
    }

    /// Returns the latest position that two machines have saved. If fewer than two machines are
    /// able to save the records, only those are waited for. Otherwise nobody could delete a job to
    /// make room on full disks.
    pub fn safe_position(&self, now: Duration) -> Option<LogPosition> {
        let mut able = BTreeSet::new();
        for candidate in self.candidates.values().filter(|it| !it.is_overdue(now)) {
            if able.insert(&candidate.spec.host) && able.len() == REPLICAS_WAITED_FOR {
                break;
            }
        }
        match able.len().checked_sub(1) {
            Some(last) => self.saved_by_machine().get(last).copied(),
            None => Some(self.position()),
        }
    }

    /// Returns whether no node in session has saved the records as far as `position`.
    pub fn is_only_in_etcd(&self, position: LogPosition) -> bool {
        self.candidates.values().all(|it| it.replica < Some(position))
    }

    /// Returns how many machines that are up have the records as they were at `position`, or later.
    pub fn replicas_at(&self, position: LogPosition) -> usize {
        self.saved_by_machine().iter().filter(|&&saved| saved >= position).count()
    }

    /// Returns the position of each chosen machine, the latest first.
    fn saved_by_machine(&self) -> Vec<LogPosition> {
        let chosen = self.chosen.iter().map(|session| &self.candidates[session]);
        let mut saved: Vec<_> =
            chosen.filter_map(|it| Some((it.replica?, &it.spec.host))).collect();
        saved.sort_by_key(|&(position, _)| Reverse(position));
        let mut hosts = BTreeSet::new();
        saved.into_iter().filter(|(_, host)| hosts.insert(*host)).map(|it| it.0).collect()
    }
}
