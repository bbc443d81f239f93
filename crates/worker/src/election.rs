//! Who leads, and the fence round what it writes.
//!
//! The leader is whoever created the leader key, and its term is the revision at which it did. The
//! key's lease only says when to hold another election. Safety comes from comparing the term in
//! every transaction, so it does not depend on clocks, or on a lease being noticed to expire.

use std::{collections::BTreeMap, sync::Arc};

use rotamax_base::{Error, Result, Sabotage};
use rotamax_host::{Compare, LeaseId, Operation, Transaction};
use rotamax_protocol::{Peer, Term, leader::Write, record::Key};

use crate::Node;

/// Its value is the leader's name and address.
pub const LEADER_KEY: &str = "rotamax/leader";
/// The records of [`rotamax_protocol::record`] are below this.
pub const STATE_PREFIX: &str = "rotamax/state/";
/// The number of the term's last transaction. A delayed copy of an earlier one fails on it.
const SEQUENCE_KEY: &str = "rotamax/sequence";
/// Below this, each node notes the last term whose leader it could not reach.
const UNREACHED_PREFIX: &str = "rotamax/unreached/";

pub(crate) struct Mandate {
    pub term: Term,
    pub lease: LeaseId,
    pub records: BTreeMap<Key, Vec<u8>>,
}

/// Padded, so that etcd's comparison of bytes is a comparison of numbers.
fn number(value: u64) -> Vec<u8> {
    format!("{value:020}").into_bytes()
}

fn put(key: impl Into<String>, value: Vec<u8>) -> Operation {
    Operation::Put { key: key.into(), value, lease: None }
}

fn leads(term: Term) -> Compare {
    Compare::CreatedAt { key: LEADER_KEY.to_owned(), revision: term }
}

impl Node {
    /// A hint: it may be out of date.
    pub(crate) async fn find_leader(&self) -> Result<Option<(Peer, Term)>> {
        let Some(found) = self.etcd.peek(LEADER_KEY).await?.pop() else { return Ok(None) };
        Ok(Some((serde_json::from_slice(&found.value).map_err(Error::damaged)?, found.created_at)))
    }

    /// The state is read by the transaction that wins, so it cannot be stale.
    pub(crate) async fn campaign(&self) -> Result<Option<Mandate>> {
        let lease = self.etcd.grant(self.timeouts.lease.as_secs_f64().ceil() as u64).await?;
        let value = serde_json::to_vec(&self.spec.peer).expect("a peer is plain data");
        let then = vec![
            Operation::Put { key: LEADER_KEY.to_owned(), value, lease: Some(lease) },
            put(SEQUENCE_KEY, number(0)),
            Operation::Read { prefix: STATE_PREFIX.to_owned() },
        ];
        // Many records take longer to read than the lease lasts. A loser is told before this begins.
        let renewals = async {
            self.runtime.sleep(self.timeouts.lease / 3).await;
            self.keep_lease(lease).await
        };
        let verdict = tokio::select! {
            biased;
            verdict = self.etcd.transact(Transaction { when: vec![leads(0)], then }) => verdict?,
            ended = renewals => match ended? {},
        };
        if !verdict.applied {
            return Ok(None);
        }
        let records = verdict
            .read
            .into_iter()
            .map(|found| Ok((found.key[STATE_PREFIX.len()..].parse()?, found.value)));
        Ok(Some(Mandate {
            term: verdict.revision,
            lease,
            records: records.collect::<Result<_>>()?,
        }))
    }

    /// Ends a term without waiting for its lease. It is always safe, whoever does it.
    pub(crate) async fn end_term(&self, term: Term) -> Result<()> {
        let then = vec![Operation::Delete { key: LEADER_KEY.to_owned() }];
        self.etcd.transact(Transaction { when: vec![leads(term)], then }).await.map(drop)
    }

    /// Tries until etcd says yes or no. Applying it twice in a row changes nothing.
    pub(crate) async fn write_fenced(
        self: Arc<Self>,
        term: Term,
        sequence: u64,
        writes: Vec<Write>,
    ) -> Result<()> {
        let operation = |(key, value): Write| {
            let key = format!("{STATE_PREFIX}{key}");
            match value {
                Some(value) => put(key, value),
                None => Operation::Delete { key },
            }
        };
        let mut transaction = Transaction {
            when: vec![
                leads(term),
                Compare::ValueBelow { key: SEQUENCE_KEY.to_owned(), value: number(sequence + 1) },
            ],
            then: writes
                .into_iter()
                .map(operation)
                .chain([put(SEQUENCE_KEY, number(sequence))])
                .collect(),
        };
        if Sabotage::FencingOff.is_on() {
            transaction.when.clear();
        }
        loop {
            match self.etcd.transact(transaction.clone()).await {
                Ok(verdict) if verdict.applied => return Ok(()),
                Ok(_) => {
                    return Err(self.reject(format!("a transaction of the leader of term {term}")));
                }
                Err(error) => tracing::warn!("etcd did not answer a transaction: {error}"),
            }
            self.runtime.sleep(self.timeouts.beat() / 4).await;
        }
    }

    pub(crate) async fn complain(&self, term: Term) -> Result<()> {
        let then = vec![put(format!("{UNREACHED_PREFIX}{}", self.spec.peer.name), number(term))];
        self.etcd.transact(Transaction { when: vec![leads(term)], then }).await.map(drop)
    }

    /// How many nodes can reach etcd but not this term's leader.
    pub(crate) async fn complaints(&self, term: Term) -> Result<usize> {
        Ok(self
            .etcd
            .peek(UNREACHED_PREFIX)
            .await?
            .iter()
            .filter(|found| found.value == number(term))
            .count())
    }
}
