//! Who leads, and the fence round what it writes.
//!
//! The leader is whoever created the leader key, and its term is the revision at which it did. The
//! key's lease only says when to hold another election. Safety comes from comparing the term in
//! every transaction, so it does not depend on clocks, or on a lease being noticed to expire.

use std::sync::Arc;

use rotamax_base::{Error, Failpoint, Result};
use rotamax_runtime::{Compare, LeaseId, Operation, Transaction};
use rotamax_wire::Peer;

use crate::{
    Node,
    records::{ALARM_KEY, Change, Records},
};

/// Every key that rotamax uses begins with this.
pub(crate) const KEY_PREFIX: &str = "rotamax/";
/// Its value is the leader's name and address.
pub const LEADER_KEY: &str = "rotamax/leader";
/// The records of [`rotamax_wire::record`] are below this.
pub const STATE_PREFIX: &str = "rotamax/state/";
/// The records' version and [`RecordLineage`](rotamax_wire::RecordLineage). It changes with every
/// record.
pub const LINEAGE_KEY: &str = "rotamax/history";
/// Who made the last transaction, and that transaction's number. See [`Fence`].
const SEQUENCE_KEY: &str = "rotamax/sequence";
/// Below this, each node notes the last election whose winner it could not reach.
const UNREACHED_PREFIX: &str = "rotamax/unreached/";
/// A transaction that etcd has not answered is tried for this many failure timeouts.
const TRANSACTION_TIMEOUTS: u32 = 5;

/// The etcd revision at which a leader key was created.
pub(crate) type Revision = u64;

pub(crate) struct ElectionResult {
    pub fence: Fence,
    pub lease: LeaseId,
    pub records: Records,
}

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
    /// Random, because a restored etcd uses its revisions again.
    owner: u64,
}

impl Fence {
    /// `key` was created at this revision, and `owner` has made [`Self::first_sequence`].
    pub fn new(key: &'static str, created_at: Revision, owner: u64) -> Self {
        Self { key, created_at, owner }
    }

    /// The revision at which the key was created.
    pub fn revision(self) -> Revision {
        self.created_at
    }

    /// The owner's random number.
    pub fn owner(self) -> u64 {
        self.owner
    }

    /// Starts a series for `owner`, and ends any other.
    pub fn first_sequence(owner: u64) -> Operation {
        put(SEQUENCE_KEY, sequence_value(owner, 1))
    }

    /// Holds until the key is deleted.
    pub fn key_is_unchanged(self) -> Compare {
        Compare::CreatedAt { key: self.key.to_owned(), revision: self.created_at }
    }

    /// Holds at any point in the series.
    pub fn is_held(self) -> Vec<Compare> {
        self.has_sequence_between(0, u64::MAX)
    }

    fn has_sequence_between(self, above: u64, below: u64) -> Vec<Compare> {
        let key = || SEQUENCE_KEY.to_owned();
        vec![
            self.key_is_unchanged(),
            Compare::ValueAbove { key: key(), value: sequence_value(self.owner, above) },
            Compare::ValueBelow { key: key(), value: sequence_value(self.owner, below) },
        ]
    }

    /// The transaction with this number, counting from 1. It stores the number plus one.
    pub fn transaction(self, number: u64, changes: Vec<Change>) -> Transaction {
        let operation = |(key, value): Change| match value {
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

/// Padded, so that etcd's comparison of bytes is a comparison of numbers.
fn number(value: u64) -> Vec<u8> {
    format!("{value:020}").into_bytes()
}

fn sequence_value(owner: u64, sequence: u64) -> Vec<u8> {
    [number(owner), number(sequence)].join(&b'/')
}

pub(crate) fn put(key: impl Into<String>, value: Vec<u8>) -> Operation {
    Operation::Put { key: key.into(), value, lease: None }
}

fn leads(term: Revision) -> Compare {
    Compare::CreatedAt { key: LEADER_KEY.to_owned(), revision: term }
}

impl Node {
    /// A hint: it may be out of date.
    pub(crate) async fn find_leader(&self) -> Result<Option<(Peer, Revision)>> {
        let Some(found) = self.etcd.peek(LEADER_KEY).await?.pop() else { return Ok(None) };
        Ok(Some((serde_json::from_slice(&found.value).map_err(Error::damaged)?, found.created_at)))
    }

    /// The state is read by the transaction that wins, so it cannot be stale.
    pub(crate) async fn campaign(&self) -> Result<Option<ElectionResult>> {
        let lease = self.etcd.grant(self.timeouts.etcd_lease.as_secs_f64().ceil() as u64).await?;
        let value = serde_json::to_vec(&self.spec.peer).expect("a peer is plain data");
        let owner = self.runtime.random();
        let when = vec![leads(0), Compare::CreatedAt { key: ALARM_KEY.to_owned(), revision: 0 }];
        let then = vec![
            Operation::Put { key: LEADER_KEY.to_owned(), value, lease: Some(lease) },
            Fence::first_sequence(owner),
            Operation::Read { prefix: LINEAGE_KEY.to_owned() },
            Operation::Read { prefix: STATE_PREFIX.to_owned() },
        ];
        // Many records take longer to read than the lease lasts. A loser is told before this begins.
        let renewals = async {
            self.runtime.sleep(self.timeouts.etcd_lease / 3).await;
            self.keep_lease(lease).await
        };
        let verdict = tokio::select! {
            biased;
            verdict = self.etcd.transact(Transaction { when, then }) => verdict?,
            ended = renewals => match ended? {},
        };
        if !verdict.applied {
            return Ok(None);
        }
        let fence = Fence::new(LEADER_KEY, verdict.revision, owner);
        Ok(Some(ElectionResult { fence, lease, records: Records::from_etcd(verdict.read) }))
    }

    /// Ends a term without waiting for its lease. It is always safe, whoever does it.
    pub(crate) async fn end_term(&self, term: Revision) -> Result<()> {
        let then = vec![Operation::Delete { key: LEADER_KEY.to_owned() }];
        self.etcd.transact(Transaction { when: vec![leads(term)], then }).await.map(drop)
    }

    /// Makes one of the leader's transactions. After an error the node must stop leading.
    pub(crate) async fn write_fenced(
        self: Arc<Self>,
        fence: Fence,
        sequence: u64,
        changes: Vec<Change>,
    ) -> Result<()> {
        let mut transaction = fence.transaction(sequence, changes);
        if Failpoint::FencingOff.is_on() {
            transaction.when.clear();
        }
        match self.transact_in_sequence(transaction).await {
            Ok(true) => Ok(()),
            Ok(false) => {
                Err(self
                    .reject(format!("a transaction of the leader of term {}", fence.revision())))
            }
            // Its lease may be healthy, but another node may have better luck with its transactions.
            Err(error) => {
                self.abstain();
                Err(error.at("etcd takes none of its transactions"))
            }
        }
    }

    /// Tries a [`Fence`]'s transaction, for a bounded time, until etcd says whether it was applied.
    /// Applying it twice in a row changes nothing.
    pub(crate) async fn transact_in_sequence(&self, transaction: Transaction) -> Result<bool> {
        let deadline = self.runtime.now() + TRANSACTION_TIMEOUTS * self.timeouts.failure_timeout;
        loop {
            match self.etcd.transact(transaction.clone()).await {
                Ok(verdict) => return Ok(verdict.applied),
                Err(error) if self.runtime.now() > deadline => return Err(error),
                Err(error) => tracing::warn!("etcd did not answer a transaction: {error}"),
            }
            self.runtime.sleep(self.timeouts.heartbeat() / 4).await;
        }
    }

    /// Stays out of elections for long enough for another node to win one.
    pub(crate) fn abstain(&self) {
        self.follower.lock().unwrap().abstain_until =
            self.runtime.now() + 4 * self.timeouts.failure_timeout;
    }

    pub(crate) async fn report_unreachable(&self, term: Revision) -> Result<()> {
        let then = vec![put(format!("{UNREACHED_PREFIX}{}", self.spec.peer.name), number(term))];
        self.etcd.transact(Transaction { when: vec![leads(term)], then }).await.map(drop)
    }

    /// How many nodes can reach etcd but not this term's leader.
    pub(crate) async fn unreachable_reports(&self, term: Revision) -> Result<usize> {
        Ok(self
            .etcd
            .peek(UNREACHED_PREFIX)
            .await?
            .iter()
            .filter(|found| found.value == number(term))
            .count())
    }
}
