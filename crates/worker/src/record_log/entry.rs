//! One entry of the log, which is one transaction that was applied.

use std::collections::BTreeMap;

use rotamax_base::{Digest, Error, Result};
use rotamax_runtime::{Compare, KeyValue, LeaseId, Operation};
use serde::{Deserialize, Serialize};

use super::objects::decode;
use crate::etcd::REPEATED_KEYS;

/// In a run, every entry repeats this key, whose value is a hash of the run's id.
const RUN_KEY: &str = "rotamax/run";

/// The changes of one transaction. Every entry also repeats the few keys that followers read and that
/// transactions compare, so the newest entry alone is enough for both.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogEntry {
    /// Its place in the log, which is also its revision. The empty log ends at 0.
    pub number: u64,
    /// A random number that tells it from any other entry that has had this place.
    pub id: u64,
    /// The `id` of the entry that it follows.
    pub parent: u64,
    /// Those of the repeated keys that exist after the transaction.
    pub repeated: BTreeMap<String, RepeatedValue>,
    /// The other keys that the transaction has set or deleted, in order.
    pub changes: Vec<(String, Option<Vec<u8>>)>,
}

/// What a [`LogEntry`] says about a key that it repeats.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RepeatedValue {
    /// The key's value.
    pub value: Vec<u8>,
    /// The number of the entry that created the key.
    pub created_at: u64,
    /// The lease with whose end the key is deleted.
    pub lease: Option<LeaseId>,
}

pub(super) fn is_repeated(key: &str) -> bool {
    REPEATED_KEYS.contains(&key)
}

impl LogEntry {
    /// Reads an entry as it is stored.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        decode(bytes)
    }

    /// Returns whether all the conditions hold after this entry.
    pub(super) fn satisfies(&self, when: &[Compare]) -> Result<bool> {
        let find = |key: &str| match is_repeated(key) {
            true => Ok(self.repeated.get(key)),
            false => Err(Error::internal(format!("the log cannot compare {key}"))),
        };
        when.iter().try_fold(true, |all, compare| {
            let holds = match compare {
                Compare::CreatedAt { key, revision } => {
                    find(key)?.map_or(0, |it| it.created_at) == *revision
                }
                Compare::ValueAbove { key, value } => {
                    find(key)?.is_some_and(|it| it.value > *value)
                }
                Compare::ValueBelow { key, value } => {
                    find(key)?.is_some_and(|it| it.value < *value)
                }
            };
            Ok(all && holds)
        })
    }

    /// Returns the entry that would follow this one with these operations.
    pub(super) fn next(
        &self,
        number: u64,
        id: u64,
        run: Option<Digest>,
        operations: &[Operation],
    ) -> Self {
        let (mut repeated, mut changes) = (self.repeated.clone(), Vec::new());
        if let Some(run) = run {
            let value =
                RepeatedValue { value: run.to_string().into(), created_at: number, lease: None };
            repeated.entry(RUN_KEY.to_owned()).or_insert(value);
        }
        for operation in operations.iter().cloned() {
            match operation {
                Operation::Put { key, value, lease } if is_repeated(&key) => {
                    let created_at = repeated.get(&key).map_or(number, |old| old.created_at);
                    repeated.insert(key, RepeatedValue { value, created_at, lease });
                }
                Operation::Put { key, value, lease } => {
                    assert!(lease.is_none(), "only a repeated key can have a lease");
                    changes.push((key, Some(value)));
                }
                Operation::Delete { key } if is_repeated(&key) => drop(repeated.remove(&key)),
                Operation::Delete { key } => changes.push((key, None)),
                Operation::Read { .. } => {}
            }
        }
        Self { number, id, parent: self.id, repeated, changes }
    }

    pub(super) fn run(&self) -> Option<Digest> {
        str::from_utf8(&self.repeated.get(RUN_KEY)?.value).ok()?.parse().ok()
    }

    /// Whether a process of this run must pass over it. A standing cluster passes over nothing.
    pub(super) fn is_foreign_to(&self, run: Option<Digest>) -> bool {
        run.is_some() && self.run() != run
    }

    /// Returns the repeated key of this name, if it exists.
    pub(super) fn find(&self, key: &str) -> Option<KeyValue> {
        let RepeatedValue { value, created_at, .. } = self.repeated.get(key)?.clone();
        Some(KeyValue { key: key.to_owned(), value, created_at })
    }

    pub(super) fn lease(&self) -> Option<LeaseId> {
        self.repeated.values().find_map(|it| it.lease)
    }

    /// Returns the key that is attached to this lease.
    pub(super) fn key_of(&self, lease: LeaseId) -> Option<KeyValue> {
        self.find(self.repeated.iter().find(|(_, it)| it.lease == Some(lease))?.0)
    }

    pub(super) fn changed_bytes(&self) -> usize {
        self.changes.iter().map(|(key, value)| key.len() + value.as_ref().map_or(0, Vec::len)).sum()
    }
}
