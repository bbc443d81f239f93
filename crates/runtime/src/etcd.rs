//! The part of etcd's API that rotamax uses. Every call returns within a bounded time.

use std::time::Duration;

use async_trait::async_trait;
use rotamax_base::Result;

/// Identifies an etcd lease. etcd deletes the keys that are attached to a lease when it expires.
pub type LeaseId = i64;

/// A client of the etcd cluster, in which the nodes elect a leader and keep its records. A write
/// fails with the kind `NoCapacity` if etcd is full, and will stay so until an operator acts.
#[async_trait]
pub trait Etcd: Send + Sync + 'static {
    /// Runs a transaction. After an error the outcome is unknown: the transaction may have been
    /// applied, or may yet be applied later.
    async fn transact(&self, transaction: Transaction) -> Result<Verdict>;

    /// Like [`Self::transact`], but gives the keys that it reads to `take`, and not to the verdict.
    /// They then need not all be in memory at once. Discard them if there is an error.
    async fn transact_reading(
        &self,
        transaction: Transaction,
        take: &mut (dyn FnMut(KeyValue) + Send),
    ) -> Result<Verdict> {
        let mut verdict = self.transact(transaction).await?;
        verdict.read.drain(..).for_each(take);
        Ok(verdict)
    }

    /// Reads the keys under a prefix without asking a quorum. The result may be stale, so use it
    /// only as a hint.
    async fn peek(&self, prefix: &str) -> Result<Vec<KeyValue>>;

    /// Creates a lease that expires unless it is renewed every `ttl_seconds`.
    async fn grant(&self, ttl_seconds: u64) -> Result<LeaseId>;

    /// Restarts a lease's time to live. Returns false if the lease has already expired.
    async fn renew(&self, lease: LeaseId) -> Result<bool>;

    /// Ends a lease at once, which deletes the keys that are attached to it.
    async fn revoke(&self, lease: LeaseId) -> Result<()>;

    /// Sends later calls to the next of etcd's members first. Each member answers reads from its own
    /// database, so another may have a sound copy of a value that is damaged in this one.
    fn use_next_member(&self);

    /// Returns `None` unless the records are a log in a bucket or a folder, which a crowd could overwhelm.
    fn log_facts(&self) -> Option<LogFacts> {
        None
    }

    /// Lets this process begin such a log by itself, on an operator's word that its store is the right one.
    fn vouch_for_store(&self) {}

    /// Makes one small write to the store of such a log, to see whether this machine can.
    async fn probe(&self) -> Result<()> {
        Ok(())
    }
}

/// What a process knows of a log in a store without making a request.
#[derive(Clone, Copy, Debug)]
pub struct LogFacts {
    /// About how many processes were expected to use it.
    pub nodes: u32,
    /// Whether it lasts for one run, and so cannot be the emptied log of an older cluster.
    pub is_of_run: bool,
    /// Whether it is empty or broken, and this process waits to see a second machine there.
    pub awaits_company: bool,
    /// The latest revision that another process is known to have written.
    pub others_wrote_at: u64,
    /// If another's lease may have ended, the time from which the next look can tell.
    pub lease_ends_at: Option<Duration>,
}

/// An atomic change to etcd. If every comparison holds, the operations are applied together.
/// Otherwise none is applied.
#[derive(Clone, Debug)]
pub struct Transaction {
    /// The conditions, all of which must hold.
    pub when: Vec<Compare>,
    /// The operations to apply, in order.
    pub then: Vec<Operation>,
}

/// A condition on one key, which guards a [`Transaction`].
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "each variant's comment describes its fields")]
pub enum Compare {
    /// The key was created at this revision. Zero means that it does not exist.
    CreatedAt { key: String, revision: u64 },
    /// The key exists, and its value sorts before these bytes.
    ValueBelow { key: String, value: Vec<u8> },
    /// The key exists, and its value sorts after these bytes.
    ValueAbove { key: String, value: Vec<u8> },
}

/// One step of a [`Transaction`].
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "each variant's comment describes its fields")]
pub enum Operation {
    /// Sets the key to the value. With a lease, the key is deleted when the lease ends.
    Put { key: String, value: Vec<u8>, lease: Option<LeaseId> },
    /// Deletes the key, if it exists.
    Delete { key: String },
    /// Reads every key that starts with the prefix into [`Verdict::read`].
    Read { prefix: String },
}

/// The result of a [`Transaction`].
#[derive(Clone, Debug)]
pub struct Verdict {
    /// Whether all the comparisons held, so that the operations were applied.
    pub applied: bool,
    /// etcd's revision after the transaction. The revision rises with every change to any key.
    pub revision: u64,
    /// The keys that the `Read` operations found, in key order.
    pub read: Vec<KeyValue>,
}

/// A key that was read from etcd.
#[derive(Clone, Debug)]
pub struct KeyValue {
    /// The whole key, including the prefix by which it was found.
    pub key: String,
    /// The key's value when it was read.
    pub value: Vec<u8>,
    /// The revision at which the key was created, which [`Compare::CreatedAt`] compares.
    pub created_at: u64,
}
