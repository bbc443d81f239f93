//! The leader's writes to etcd, and the actions that must wait for them.
//!
//! The leader changes its memory at once and writes behind, one transaction at a time, each of which
//! compares its term. Whatever could be seen or could destroy something (a response, a welcome, a
//! removal) is held until a transaction made after it has been accepted. A deposed leader therefore
//! goes on deciding for a moment, but none of it has any effect.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rotamax_wire::{
    JobId,
    pages::{MAX_VALUE_BYTES, Pages},
    record::Key,
};
use serde::Serialize;

use crate::Action;

/// Below etcd's default limits of 128 operations and 1.5 MiB.
const MAX_WRITES: usize = 100;
const MAX_BYTES: usize = 1 << 20;

/// A new value, or a deletion.
pub type Write = (Key, Option<Vec<u8>>);

pub(crate) fn put(key: Key, value: &impl Serialize) -> Write {
    (key, Some(serde_json::to_vec(value).expect("records are plain data")))
}

/// An action or a notice waits until every write before it is in etcd.
enum Entry {
    /// These go in one transaction.
    Writes(Vec<Write>),
    Action(Action),
    Notice(String),
    /// The job whose submission has just been written.
    Submitted(JobId),
}

#[derive(Default)]
pub(crate) struct WriteLog {
    queue: VecDeque<Entry>,
    /// What waits for the transaction in flight, if there is one.
    in_flight: Option<Vec<Entry>>,
    unrecorded_jobs: BTreeSet<JobId>,
    /// The pages of each long record, which are deleted when the record is replaced or deleted.
    pages: BTreeMap<Key, Pages>,
    pub transactions: u64,
}

impl WriteLog {
    /// Makes these writes in one transaction. A long record's pages are written before it.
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

    pub fn put(&mut self, key: Key, value: &impl Serialize) {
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

    pub fn once_confirmed(&mut self, action: Action) {
        self.queue.push_back(Entry::Action(action));
    }

    /// Logs a line once it is true.
    pub fn announce(&mut self, notice: String) {
        self.queue.push_back(Entry::Notice(notice));
    }

    /// Call it after writing a job's submission.
    pub fn note_submitted(&mut self, job: JobId) {
        self.unrecorded_jobs.insert(job);
        self.queue.push_back(Entry::Submitted(job));
    }

    /// The jobs whose submissions etcd has not confirmed yet.
    pub fn unrecorded_jobs(&self) -> &BTreeSet<JobId> {
        &self.unrecorded_jobs
    }

    /// The next transaction, unless one is in flight or nothing needs one.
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
            // A key is not written twice in one transaction, so etcd's history hides no step.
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

    pub fn confirm(&mut self, actions: &mut Vec<Action>) {
        for entry in self.in_flight.take().expect("a transaction was in flight") {
            match entry {
                Entry::Action(action) => actions.push(action),
                Entry::Notice(notice) => tracing::info!("{notice}"),
                Entry::Submitted(job) => _ = self.unrecorded_jobs.remove(&job),
                Entry::Writes(_) => unreachable!("writes do not wait"),
            }
        }
    }
}
