//! The part of etcd's API that rotamax uses. Every call returns within a bounded time.

use async_trait::async_trait;
use rotamax_base::Result;

pub type LeaseId = i64;

#[async_trait]
pub trait Etcd: Send + Sync + 'static {
    /// An error leaves the outcome unknown: the transaction may have been applied, or may be later.
    async fn transact(&self, transaction: Transaction) -> Result<Verdict>;

    /// Keys under a prefix. The answer may be stale, so it is only ever a hint.
    async fn peek(&self, prefix: &str) -> Result<Vec<KeyValue>>;

    async fn grant(&self, ttl_seconds: u64) -> Result<LeaseId>;

    /// False once the lease has expired.
    async fn renew(&self, lease: LeaseId) -> Result<bool>;

    async fn revoke(&self, lease: LeaseId) -> Result<()>;
}

/// If every comparison holds, the operations are applied together. Otherwise nothing is.
#[derive(Clone, Debug)]
pub struct Transaction {
    pub when: Vec<Compare>,
    pub then: Vec<Operation>,
}

#[derive(Clone, Debug)]
pub enum Compare {
    /// The key was created at this revision. Zero means that it does not exist.
    CreatedAt { key: String, revision: u64 },
    /// The key exists, and its value sorts before these bytes.
    ValueBelow { key: String, value: Vec<u8> },
    /// The key exists, and its value sorts after these bytes.
    ValueAbove { key: String, value: Vec<u8> },
}

#[derive(Clone, Debug)]
pub enum Operation {
    Put { key: String, value: Vec<u8>, lease: Option<LeaseId> },
    Delete { key: String },
    Read { prefix: String },
}

#[derive(Clone, Debug)]
pub struct Verdict {
    pub applied: bool,
    /// The store's revision after the transaction.
    pub revision: u64,
    /// What the `Read` operations found, in key order.
    pub read: Vec<KeyValue>,
}

#[derive(Clone, Debug)]
pub struct KeyValue {
    pub key: String,
    pub value: Vec<u8>,
    pub created_at: u64,
}
