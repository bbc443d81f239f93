//! The keys that rotamax keeps in etcd, and the fence that stops a former leader from writing to
//! them.

use rotamax_base::{ErrorKind, Result};
use rotamax_runtime::{Compare, Etcd, Operation, Runtime, Transaction};
use rotamax_wire::{RecordChange, Timeouts};

/// Every key that rotamax uses begins with this.
pub const KEY_PREFIX: &str = "rotamax/";
/// The key that the leader holds. Its value is the leader's name and address.
pub const LEADER_KEY: &str = "rotamax/leader";
/// The keys of the leader's records, which [`rotamax_wire::record`] defines, begin with this.
pub const STATE_PREFIX: &str = "rotamax/state/";
/// The key of the records' version and [`RecordLineage`](rotamax_wire::RecordLineage). Every
/// transaction that changes a record also changes it.
pub const LINEAGE_KEY: &str = "rotamax/history";
/// The key of the lineage's archive of earlier leaders. It is a record like those of the state.
pub(crate) const ARCHIVE_KEY: &str = "rotamax/writers";
/// The key of the alarm that says that etcd has lost changes. While it exists there is no leader.
pub const ALARM_KEY: &str = "rotamax/recovery/alarm";
/// Under this prefix, each node that has seen the alarm gives its address for a recovery to find.
pub(crate) const WAITING_PREFIX: &str = "rotamax/recovery/nodes/";
/// Under this prefix, each node whose disk is of another cluster than the records gives its address.
pub(crate) const STRANGERS_PREFIX: &str = "rotamax/recovery/strangers/";
/// Under this prefix, each node notes the last election whose winner it could not reach.
pub(crate) const UNREACHED_PREFIX: &str = "rotamax/unreached/";
/// The key that names the credentials of the cluster that owns the records, where others can reach them.
pub(crate) const OWNER_KEY: &str = "rotamax/owner";
/// The key that says who made the last transaction, and that transaction's number. See [`Fence`].
const SEQUENCE_KEY: &str = "rotamax/sequence";
/// The small keys that followers read, or that transactions compare. None is the prefix of another key.
pub(crate) const REPEATED_KEYS: [&str; 6] =
    [LEADER_KEY, LINEAGE_KEY, ALARM_KEY, OWNER_KEY, SEQUENCE_KEY, LEADER_MEMORY_KEY];
/// The key of the record [`Key::LeaderMemory`](rotamax_wire::record::Key::LeaderMemory).
pub(crate) const LEADER_MEMORY_KEY: &str = "rotamax/state/leader-memory";
/// A transaction that etcd has not answered is tried for this many failure timeouts.
const TRANSACTION_TIMEOUTS: u32 = 5;

/// The etcd revision at which a leader key was created.
pub(crate) type Revision = u64;

/// The right to make a numbered series of transactions. It ends when a key is deleted: the leader
/// key for a leader, and the alarm for a recovery.
///
/// Each transaction also requires that the last one applied was its predecessor, or itself. So a
/// delayed copy of an earlier transaction fails, and so does the next one if etcd has been restored
/// from a snapshot that still has the same leader key.
#[derive(Clone, Copy)]
pub(crate) struct Fence {
    key: &'static str,
    created_at: Revision,
    /// A random number that names the holder. The revision is not enough, because a restored etcd
    /// uses its revisions again.
    owner: u64,
}

impl Fence {
    /// Call it once a transaction has applied [`Self::first_sequence`] for `owner`. `key` is the
    /// key whose deletion ends the right, and it was created at the revision `created_at`.
    pub fn new(key: &'static str, created_at: Revision, owner: u64) -> Self {
        Self { key, created_at, owner }
    }

    /// Returns the revision at which the key was created.
    pub fn revision(self) -> Revision {
        self.created_at
    }

    /// Returns the random number that names the holder.
    pub fn owner(self) -> u64 {
        self.owner
    }

    /// Returns the operation that starts a series for `owner`, and ends any other series.
    pub fn first_sequence(owner: u64) -> Operation {
        put(SEQUENCE_KEY, sequence_value(owner, 1))
    }

    /// Returns a condition that holds until the key is deleted.
    pub fn key_is_unchanged(self) -> Compare {
        Compare::CreatedAt { key: self.key.to_owned(), revision: self.created_at }
    }

    /// Returns conditions that hold at any point in this series.
    pub fn is_held(self) -> Vec<Compare> {
        self.has_sequence_between(0, u64::MAX)
    }

    /// Returns conditions that hold only in an etcd whose latest series is `owner`'s.
    pub fn has_owner(owner: u64) -> Vec<Compare> {
        sequence_between(owner, 0, u64::MAX).into()
    }

    fn has_sequence_between(self, above: u64, below: u64) -> Vec<Compare> {
        let sequence = sequence_between(self.owner, above, below);
        [self.key_is_unchanged()].into_iter().chain(sequence).collect()
    }

    /// Returns a transaction that changes nothing, and is applied only if the one with this number was the last.
    pub fn check_after(self, number: u64) -> Transaction {
        Transaction { when: self.has_sequence_between(number, number + 2), then: Vec::new() }
    }

    /// Returns the transaction with this number, counting from 1. It stores the number plus one.
    pub fn transaction(self, number: u64, changes: Vec<RecordChange>) -> Transaction {
        let operation = |(key, value): RecordChange| match value {
            Some(value) => put(key, value.to_vec()),
            None => Operation::Delete { key },
        };
        let next = put(SEQUENCE_KEY, sequence_value(self.owner, number + 1));
        Transaction {
            when: self.has_sequence_between(number - 1, number + 2),
            then: changes.into_iter().map(operation).chain([next]).collect(),
        }
    }
}

/// Encodes a number with leading zeros, so that etcd's comparison of bytes compares the numbers.
pub(crate) fn number(value: u64) -> Vec<u8> {
    format!("{value:020}").into_bytes()
}

fn sequence_value(owner: u64, sequence: u64) -> Vec<u8> {
    [number(owner), number(sequence)].join(&b'/')
}

fn sequence_between(owner: u64, above: u64, below: u64) -> [Compare; 2] {
    let key = || SEQUENCE_KEY.to_owned();
    [
        Compare::ValueAbove { key: key(), value: sequence_value(owner, above) },
        Compare::ValueBelow { key: key(), value: sequence_value(owner, below) },
    ]
}

/// Returns the operations that read every record, and their lineage.
pub(crate) fn read_records() -> [Operation; 3] {
    [LINEAGE_KEY, STATE_PREFIX, ARCHIVE_KEY]
        .map(|prefix| Operation::Read { prefix: prefix.to_owned() })
}

pub(crate) fn put(key: impl Into<String>, value: Vec<u8>) -> Operation {
    Operation::Put { key: key.into(), value, lease: None }
}

/// Sends a [`Fence`]'s transaction again and again, for a bounded time, until etcd says whether it
/// was applied. That is safe, because applying it twice in a row changes nothing.
pub(crate) async fn transact_in_sequence(
    etcd: &dyn Etcd,
    runtime: &dyn Runtime,
    timeouts: Timeouts,
    transaction: &Transaction,
) -> Result<bool> {
    let deadline = runtime.now() + TRANSACTION_TIMEOUTS * timeouts.failure_timeout;
    loop {
        match etcd.transact(transaction.clone()).await {
            Ok(verdict) => return Ok(verdict.applied),
            Err(error)
                if matches!(error.kind, ErrorKind::NoCapacity | ErrorKind::NeedsRecovery) =>
            {
                return Err(error);
            }
            Err(error) if runtime.now() > deadline => return Err(error),
            Err(error) => tracing::warn!("etcd did not answer a transaction: {error}"),
        }
        runtime.sleep(timeouts.heartbeat() / 4).await;
    }
}
