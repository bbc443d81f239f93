//! Keeps the records in a bucket or a shared folder, in the place of etcd.
//!
//! Each transaction that changes something is a numbered object, an *entry*, which is created on the
//! condition that it does not exist. `tail` makes that one history, `snapshot` keeps it short, and `leases`
//! decides when a silent leader is replaced. As with etcd, safety rests on the comparisons of each
//! transaction, and never on a lease.
//!
//! The leader's transaction takes two requests. Any other node reads only the newest entry, and only while
//! it has no leader. It also waits a random time before it writes, so that few of a crowd find it needful.

mod entry;
mod leases;
mod objects;
mod snapshot;
mod tail;

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use futures::lock::Mutex as AsyncMutex;
use rotamax_base::{Error, Result};
use rotamax_runtime::{
    Compare, Etcd, KeyValue, LeaseId, Operation, Runtime, Transaction, Verdict, async_trait,
};

use self::{
    entry::is_repeated,
    leases::Leases,
    objects::Objects,
    snapshot::{KeyReader, compact},
    tail::Tail,
};
pub use self::{
    entry::{LogEntry, RepeatedValue},
    objects::{LOG as LOG_FOLDER, RECORD_FOLDERS, RecordStore},
};

/// A node's looks at the log are this far apart for each node that there is, and so are its writes on average.
/// A crowd of any size then makes about as many requests a second.
const PAUSE_PER_NODE: Duration = Duration::from_millis(1);
/// A transaction fails once others have taken its number this often.
const MOST_CONFLICTS: u32 = 5;

/// How much of the log is kept. All who use one log must agree on `kept_entries`.
#[derive(Clone, Copy, Debug)]
pub struct LogSpacing {
    /// So many of the newest entries are never removed.
    pub kept_entries: u64,
    /// The writer of each entry whose number is a multiple of this writes a snapshot.
    pub snapshot_entries: u64,
    /// So does a process that has appended this much since its last one. It bounds a reader's memory.
    pub snapshot_bytes: usize,
    /// The size at which a snapshot's page ends.
    pub page_bytes: usize,
}

impl LogSpacing {
    /// That of real clusters. Only the simulator has another, so that tiny jobs reach every case.
    pub const REAL: Self = Self {
        kept_entries: 16,
        snapshot_entries: 64,
        snapshot_bytes: 4 << 20,
        page_bytes: 1 << 20,
    };
}

/// One process's [`Etcd`] over a [`RecordStore`]. Only the keys that every entry repeats can be compared
/// or leased, and the others are read with a `created_at` of 0.
pub struct RecordLog {
    objects: Objects,
    spacing: LogSpacing,
    /// See [`PAUSE_PER_NODE`].
    pause: Duration,
    tail: AsyncMutex<Tail>,
    leases: Leases,
    /// What this process has appended since it last began a snapshot.
    appended_bytes: Mutex<usize>,
    /// It is locked while this process writes a snapshot.
    compaction: Arc<AsyncMutex<()>>,
}

impl RecordLog {
    /// Makes no request. `nodes` is about how many processes use the log.
    pub fn new(
        store: Arc<dyn RecordStore>,
        runtime: Arc<dyn Runtime>,
        spacing: LogSpacing,
        nodes: u32,
    ) -> Self {
        let objects = Objects { store, runtime };
        Self {
            spacing,
            pause: PAUSE_PER_NODE * nodes,
            tail: AsyncMutex::new(Tail::new(objects.clone(), spacing.kept_entries)),
            leases: Leases::new(objects.clone()),
            appended_bytes: Mutex::default(),
            compaction: Arc::default(),
            objects,
        }
    }

    /// Returns whether the transaction was applied, and the entry after which it took place.
    async fn commit(&self, transaction: &Transaction) -> Result<(bool, Arc<LogEntry>)> {
        let writes = transaction.then.iter().any(|it| !matches!(it, Operation::Read { .. }));
        let runtime = &self.objects.runtime;
        for conflicts in 0..MOST_CONFLICTS {
            let mut tail = self.tail.lock().await;
            let leads = self.leases.own().is_some_and(|own| tail.entry.key_of(own).is_some());
            if writes && !leads {
                drop(tail);
                let share = (runtime.random() % 1000) as f64 / 1000.0;
                runtime.sleep(self.pause.mul_f64(share)).await;
                tail = self.tail.lock().await;
            }
            // The leader nearly always has the newest entry, and its append fails if it has not.
            if !(writes && leads && conflicts == 0 && tail.entry.satisfies(&transaction.when)?) {
                tail.catch_up().await?;
            }
            let holds = tail.entry.satisfies(&transaction.when)?;
            if !holds || !writes {
                return Ok((holds, tail.entry.clone()));
            }
            let entry = tail.entry.next(runtime.random(), &transaction.then);
            let appended = tail.append(entry).await;
            if appended != Ok(true) {
                tail.checked_at = None;
            }
            if appended? {
                self.compact_if_due(&tail.entry);
                return Ok((true, tail.entry.clone()));
            }
        }
        Err(Error::unavailable("other nodes keep writing the records first"))
    }

    /// Starts a snapshot up to the entry that this process has just appended, if it is time for one.
    fn compact_if_due(&self, last: &Arc<LogEntry>) {
        let (objects, last, spacing) = (self.objects.clone(), last.clone(), self.spacing);
        let mut appended_bytes = self.appended_bytes.lock().unwrap();
        *appended_bytes += last.changed_bytes();
        let is_due = last.number.is_multiple_of(spacing.snapshot_entries)
            || *appended_bytes >= spacing.snapshot_bytes;
        let Some(turn) = is_due.then(|| self.compaction.try_lock_owned()).flatten() else { return };
        *appended_bytes = 0;
        self.objects.runtime.spawn_boxed(Box::pin(async move {
            if let Err(error) = compact(&objects, &last, spacing).await {
                tracing::warn!("cannot write a snapshot of the records: {error}");
            }
            drop(turn);
        }));
    }

    /// Gives `take` the keys under these prefixes as they were after `entry`.
    async fn read(
        &self,
        entry: &LogEntry,
        prefixes: &[&str],
        take: &mut (dyn FnMut(KeyValue) + Send),
    ) -> Result<()> {
        let is_wanted = |key: &&String| prefixes.iter().any(|prefix| key.starts_with(prefix));
        let wanted = Vec::from_iter(entry.repeated.keys().filter(is_wanted));
        let mut repeated = Vec::from_iter(wanted.into_iter().rev().flat_map(|it| entry.find(it)));
        if !prefixes.iter().all(|prefix| is_repeated(prefix)) {
            let mut reader = KeyReader::open(&self.objects, entry, prefixes).await?;
            while let Some(page) = reader.next_page().await? {
                for (key, value) in page {
                    while let Some(earlier) = repeated.pop_if(|it| it.key < key) {
                        take(earlier);
                    }
                    take(KeyValue { key, value, created_at: 0 });
                }
            }
        }
        repeated.into_iter().rev().for_each(take);
        Ok(())
    }

    /// Deletes the key that `entry` attaches to the lease, unless that key has been deleted since.
    async fn end_lease(&self, entry: &LogEntry, lease: LeaseId) -> Result<()> {
        if let Some(KeyValue { key, created_at, .. }) = entry.key_of(lease) {
            let when = vec![Compare::CreatedAt { key: key.clone(), revision: created_at }];
            let deletion = Transaction { when, then: vec![Operation::Delete { key }] };
            if !self.commit(&deletion).await?.0 && self.leases.own() != Some(lease) {
                return Ok(());
            }
        }
        self.leases.forget(lease).await;
        Ok(())
    }

    /// Returns a recent entry. Whenever that takes a look at the log, it also ends a lease that has expired.
    async fn recent_entry(&self) -> Result<Arc<LogEntry>> {
        let mut tail = self.tail.lock().await;
        if tail.checked_at.is_some_and(|at| self.objects.runtime.now() < at + self.pause) {
            return Ok(tail.entry.clone());
        }
        tail.catch_up().await?;
        let entry = tail.entry.clone();
        drop(tail);
        let lease = entry.repeated.values().find_map(|it| it.lease);
        match lease.filter(|&it| Some(it) != self.leases.own()) {
            Some(lease) if self.leases.has_expired(lease).await? => {
                self.end_lease(&entry, lease).await?;
                Ok(self.tail.lock().await.entry.clone())
            }
            _ => Ok(entry),
        }
    }
}

#[async_trait]
impl Etcd for RecordLog {
    async fn transact(&self, transaction: Transaction) -> Result<Verdict> {
        let mut read = Vec::new();
        let verdict = self.transact_reading(transaction, &mut |found| read.push(found)).await?;
        Ok(Verdict { read, ..verdict })
    }

    async fn transact_reading(
        &self,
        transaction: Transaction,
        take: &mut (dyn FnMut(KeyValue) + Send),
    ) -> Result<Verdict> {
        let (applied, entry) = self.commit(&transaction).await?;
        let prefixes = Vec::from_iter(transaction.then.iter().filter_map(|it| match it {
            Operation::Read { prefix } if applied => Some(prefix.as_str()),
            _ => None,
        }));
        self.read(&entry, &prefixes, take).await?;
        Ok(Verdict { applied, revision: entry.number, read: Vec::new() })
    }

    async fn peek(&self, prefix: &str) -> Result<Vec<KeyValue>> {
        let (entry, mut read) = (self.recent_entry().await?, Vec::new());
        self.read(&entry, &[prefix], &mut |found| read.push(found)).await?;
        Ok(read)
    }

    async fn grant(&self, ttl_seconds: u64) -> Result<LeaseId> {
        Ok(self.leases.grant(ttl_seconds))
    }

    /// It never learns that the lease has expired. The holder sees that its key has gone.
    async fn renew(&self, lease: LeaseId) -> Result<bool> {
        self.leases.renew(lease).await.map(|()| true)
    }

    async fn revoke(&self, lease: LeaseId) -> Result<()> {
        let entry = self.tail.lock().await.entry.clone();
        self.end_lease(&entry, lease).await
    }

    /// A store has only one copy to offer.
    fn use_next_member(&self) {}
}
