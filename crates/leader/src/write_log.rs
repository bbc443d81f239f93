//! The leader's writes to etcd, and the actions that must wait for them.
//!
//! The leader changes its memory at once, and writes the change to etcd afterwards. It sends one
//! transaction at a time, and etcd applies a transaction only if this leader's term is still the
//! latest.
//!
//! An action that a client could see or that could destroy data is held here until etcd has accepted
//! a transaction that was sent after it. Those actions are responses, welcomes and removals. So a
//! leader that has been replaced may go on deciding for a moment, but its decisions have no effect.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rotamax_wire::{
    JobId,
    pages::{MAX_VALUE_BYTES, Pages},
    record::Key,
};
use serde::{Serialize, de::DeserializeOwned};

use crate::{Action, Write};

/// One transaction stays below etcd's default limits, which are 128 operations and 1.5 MiB.
const MAX_WRITES: usize = 100;
const MAX_BYTES: usize = 1 << 20;

/// Returns the write that stores `value` as JSON under `key`.
///
/// Panics if the next leader could not read it back. That is a bug in the record's type, and it is
/// better to lose this leader, whose changes nobody has seen, than to keep the record for ever.
pub(crate) fn put<T: Serialize + DeserializeOwned>(key: Key, value: &T) -> Write {
    let json = serde_json::to_vec(value).expect("records are plain data");
    if let Err(error) = serde_json::from_slice::<T>(&json) {
        panic!("the record {key} could not be read back: {error}");
    }
    (key, Some(json))
}

/// An item of the log. All but `Writes` take effect once every write before them is in etcd.
enum Entry {
    /// Writes that must be in the same transaction.
    Writes(Vec<Write>),
    Action(Action),
    /// A line for the leader's own log.
    Notice(String),
    /// Marks the point after which this job's submission is in etcd.
    Submitted(JobId),
    Barrier(Barrier),
}

/// A point in the log, of which the caller can ask whether etcd has every write before it.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
pub(crate) struct Barrier(u64);

/// A queue of the writes that etcd has not confirmed, and of the actions that wait for them.
///
/// Any component may add to it. After each batch of events, the leader sends the
/// [`next_transaction`](Self::next_transaction), and it calls [`confirm`](Self::confirm) when etcd
/// has accepted that.
#[derive(Default)]
pub(crate) struct WriteLog {
    /// The entries that no transaction has covered yet, oldest first.
    queue: VecDeque<Entry>,
    /// The entries that wait for the transaction in flight. It is `None` if none is in flight.
    in_flight: Option<Vec<Entry>>,
    unrecorded_jobs: BTreeSet<JobId>,
    /// The pages of each long record, which are deleted when the record is replaced or deleted.
    pages: BTreeMap<Key, Pages>,
    transactions: u64,
    last_barrier: Barrier,
    passed_barrier: Barrier,
}

impl WriteLog {
    /// Makes these writes in one transaction. A value that is too long for etcd is split into pages,
    /// which are written first.
    pub fn atomically(&mut self, mut writes: Vec<Write>) {
        let mut unused_pages = Vec::new();
        for (key, value) in &mut writes {
            let old = self.pages.remove(key);
            let new = value.as_mut().and_then(|value| self.write_pages(key, value));
            unused_pages.extend(old.filter(|_| old != new).into_iter().flat_map(Pages::keys));
        }
        self.queue.push_back(Entry::Writes(writes));
        unused_pages.into_iter().for_each(|page| self.delete(page));
    }

    /// If `value` is long, writes it as pages and replaces it by the reference to them.
    fn write_pages(&mut self, key: &Key, value: &mut Vec<u8>) -> Option<Pages> {
        let pages = Pages::for_value(key, value)?;
        for (page, bytes) in pages.keys().zip(value.chunks(MAX_VALUE_BYTES)) {
            self.queue.push_back(Entry::Writes(vec![(page, Some(bytes.to_vec()))]));
        }
        *value = serde_json::to_vec(&pages).expect("records are plain data");
        self.adopt_pages(key.clone(), pages);
        Some(pages)
    }

    /// Notes that the record with this key is stored in these pages.
    pub fn adopt_pages(&mut self, key: Key, pages: Pages) {
        self.pages.insert(key, pages);
    }

    /// Stores `value` as JSON under `key`.
    pub fn put(&mut self, key: Key, value: &(impl Serialize + DeserializeOwned)) {
        self.atomically(vec![put(key, value)]);
    }

    pub fn delete(&mut self, key: Key) {
        self.atomically(vec![(key, None)]);
    }

    /// Adds a write to the transaction of the latest write to `key`, which must have just been made.
    pub fn put_beside(&mut self, key: &Key, write: Write) {
        let group = self.queue.iter_mut().rev().find_map(|entry| match entry {
            Entry::Writes(group) if group.iter().any(|(written, _)| written == key) => Some(group),
            _ => None,
        });
        group.expect("the key has just been written").push(write);
    }

    /// Holds an action back until etcd has every write made so far. Even if there is no such write,
    /// it waits for an empty transaction, which proves that this leader has not been replaced.
    pub fn once_confirmed(&mut self, action: Action) {
        self.queue.push_back(Entry::Action(action));
    }

    /// Logs a line once etcd has every write made so far, so that the log never claims a change
    /// that was not stored.
    pub fn announce(&mut self, notice: String) {
        self.queue.push_back(Entry::Notice(notice));
    }

    /// Counts a job as unrecorded until etcd has the writes made so far, which include its submission.
    pub fn note_submitted(&mut self, job: JobId) {
        self.unrecorded_jobs.insert(job);
        self.queue.push_back(Entry::Submitted(job));
    }

    /// The jobs whose submissions etcd has not confirmed yet.
    pub fn unrecorded_jobs(&self) -> &BTreeSet<JobId> {
        &self.unrecorded_jobs
    }

    /// Returns a barrier after the writes made so far.
    pub fn barrier(&mut self) -> Barrier {
        self.last_barrier.0 += 1;
        self.queue.push_back(Entry::Barrier(self.last_barrier));
        self.last_barrier
    }

    /// Whether etcd has every write before this barrier, and this leader still led after it.
    pub fn has_passed(&self, barrier: Barrier) -> bool {
        barrier <= self.passed_barrier
    }

    /// Whether some job's work is waiting for a transaction.
    pub fn holds_up_work(&self) -> bool {
        !self.unrecorded_jobs.is_empty() || !self.has_passed(self.last_barrier)
    }

    /// The number of transactions that this leader has sent.
    pub fn transactions(&self) -> u64 {
        self.transactions
    }

    /// Returns the transaction to send next, or `None` if one is in flight or the queue is empty.
    pub fn next_transaction(&mut self) -> Option<Action> {
        if self.in_flight.is_some() || self.queue.is_empty() {
            return None;
        }
        let (mut writes, mut bytes, mut waiting) = (BTreeMap::new(), 0, Vec::new());
        while let Some(entry) = self.queue.pop_front() {
            let Entry::Writes(group) = entry else {
                waiting.push(entry);
                continue;
            };
            bytes += group.iter().flat_map(|(_, value)| value).map(Vec::len).sum::<usize>();
            // No key is written twice in one transaction, so etcd's history shows every value.
            let full = writes.len() + group.len() > MAX_WRITES
                || bytes > MAX_BYTES
                || group.iter().any(|(key, _)| writes.contains_key(key));
            if full && !writes.is_empty() {
                self.queue.push_front(Entry::Writes(group));
                break;
            }
            writes.extend(group);
        }
        self.in_flight = Some(waiting);
        self.transactions += 1;
        Some(Action::Transact { sequence: self.transactions, writes: writes.into_iter().collect() })
    }

    /// Releases the entries that waited for the transaction in flight, which etcd has accepted.
    pub fn confirm(&mut self, actions: &mut Vec<Action>) {
        for entry in self.in_flight.take().expect("a transaction was in flight") {
            match entry {
                Entry::Action(action) => actions.push(action),
                Entry::Notice(notice) => tracing::info!("{notice}"),
                Entry::Submitted(job) => _ = self.unrecorded_jobs.remove(&job),
                Entry::Barrier(barrier) => self.passed_barrier = barrier,
                Entry::Writes(_) => unreachable!("writes do not wait"),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::confirm_all;

    fn sizes(log: &mut WriteLog) -> Vec<usize> {
        confirm_all(log).0.iter().map(Vec::len).collect()
    }

    #[test]
    fn an_action_waits_for_a_transaction_that_is_sent_after_it() {
        let (mut log, mut actions) = (WriteLog::default(), Vec::new());
        log.put(Key::Policy, &1);
        log.next_transaction().unwrap();
        log.once_confirmed(Action::Close(7));
        assert!(log.next_transaction().is_none(), "one is in flight");
        log.confirm(&mut actions);
        assert!(actions.is_empty());

        let (transactions, actions) = confirm_all(&mut log);
        assert_eq!(transactions, [vec![]]);
        assert!(matches!(actions[..], [Action::Close(7)]));
    }

    #[test]
    fn writes_share_a_transaction_unless_they_repeat_a_key_or_would_overfill_it() {
        let mut log = WriteLog::default();
        [Key::Policy, Key::Cluster, Key::Policy].into_iter().for_each(|key| log.put(key, &1));
        assert_eq!(sizes(&mut log), [2, 1]);

        (1..MAX_WRITES as u64).for_each(|number| log.delete(Key::Event(number)));
        log.put(Key::Policy, &1);
        log.put_beside(&Key::Policy, put(Key::Cluster, &1));
        assert_eq!(sizes(&mut log), [MAX_WRITES - 1, 2]);
    }

    #[test]
    #[should_panic = "could not be read back"]
    fn a_record_that_could_not_be_read_back_is_not_written() {
        WriteLog::default().put(Key::Policy, &f64::INFINITY);
    }

    #[test]
    fn a_job_is_unrecorded_until_its_submission_is_confirmed() {
        let mut log = WriteLog::default();
        log.put(Key::Cluster, &1);
        log.note_submitted(4);
        log.next_transaction().unwrap();
        assert!(log.unrecorded_jobs().contains(&4));
        log.confirm(&mut Vec::new());
        assert!(log.unrecorded_jobs().is_empty());
    }
}
