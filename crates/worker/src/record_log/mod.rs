//! Keeps the records in a bucket or a shared folder, in the place of etcd.
//!
//! Each transaction that changes something is a numbered object, an *entry*, which is created on the
//! condition that it does not exist. `tail` makes that one history, `snapshot` keeps it short, `reader` gives its
//! keys, `leases` decides when a silent leader is replaced, and `founding` who may begin it. As with etcd, safety
//! rests on the comparisons of each transaction, and never on a lease.
//!
//! The leader's transaction takes two requests, or one if it changes nothing. Any other node reads only the newest
//! entry, and only while it has no leader. It also waits a random time before it writes, so that few of a crowd
//! find it needful.

mod entry;
mod founding;
mod leases;
mod objects;
mod reader;
mod snapshot;
mod store;
mod tail;
#[cfg(test)]
mod tests;

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use futures::lock::Mutex as AsyncMutex;
use rotamax_base::{Digest, Error, Result};
use rotamax_runtime::{
    Compare, Etcd, KeyValue, LeaseId, LogFacts, Operation, Runtime, Transaction, Verdict,
    async_trait,
};

use self::{
    entry::is_repeated,
    founding::Founding,
    leases::Leases,
    objects::Objects,
    reader::KeyReader,
    snapshot::{remove_before, write_snapshot},
    tail::Tail,
};
pub use self::{
    entry::{LogEntry, RepeatedValue},
    objects::{LEASES as LEASE_FOLDER, LOG as LOG_FOLDER, RECORD_FOLDERS},
    store::{RecordStore, Requests},
};
use crate::etcd::UNREACHED_PREFIX;

/// A node that does not lead waits at random for up to this long for each node that there is, before it writes.
const PAUSE_PER_NODE: Duration = Duration::from_millis(1);
/// One look at the log serves all the peeks of this time, and a leader's those of the second.
const FRESH_TIMES: [Duration; 2] = [Duration::from_millis(100), Duration::from_millis(900)];
/// Each request of such a look is tried this often. Whoever peeks does so again later.
const ATTEMPTS_OF_A_PEEK: u32 = 2;
/// A transaction fails once others have taken its number this often. A node's report that it cannot reach the leader
/// gives up at the second figure, because hundreds may be making one.
const MOST_CONFLICTS: [u32; 2] = [5, 1];

/// Whose log it is.
#[derive(Clone, Debug)]
pub enum LogOwner {
    /// That of one run, with a hash of its id. The run's machines have met through the state already.
    Run(Digest),
    /// That of a standing cluster, with the name of this node's machine.
    Cluster(String),
}

/// How much of the log is kept. All who use one log must agree on `kept_entries`.
#[derive(Clone, Copy, Debug)]
pub struct LogSpacing {
    /// So many of the newest entries are never removed.
    pub kept_entries: u64,
    /// The writer of each entry whose number is a multiple of this writes a snapshot.
    pub snapshot_entries: u64,
    /// So does a process that has appended this much since its last one.
    pub snapshot_bytes: usize,
    /// The size at which a snapshot's page ends.
    pub page_bytes: usize,
    /// A reader holds this much of the changes since the last snapshot, and asks for a quarter as much at a time.
    pub change_bytes: usize,
}

impl LogSpacing {
    /// That of real clusters. Only the simulator has another, so that tiny jobs reach every case.
    pub const REAL: Self = Self {
        kept_entries: 16,
        snapshot_entries: 64,
        snapshot_bytes: 4 << 20,
        page_bytes: 512 << 10,
        change_bytes: 2 << 20,
    };
}

/// One process's [`Etcd`] over a [`RecordStore`]. Only the keys that every entry repeats can be compared
/// or leased, and the others are read with a `created_at` of 0.
pub struct RecordLog {
    objects: Objects,
    spacing: LogSpacing,
    nodes: u32,
    tail: AsyncMutex<Tail>,
    leases: Leases,
    /// A run has none.
    founding: Option<Founding>,
    /// The number and the lease of the last entry that this process has read, and not written.
    last_read: Mutex<(u64, Option<LeaseId>)>,
    backlog: Arc<Mutex<Backlog>>,
}

/// What this process has appended since it last began a snapshot.
#[derive(Default)]
struct Backlog {
    bytes: usize,
    /// A snapshot has failed or was put off, and is due from this entry on.
    owed_from: Option<u64>,
    is_being_written: bool,
}

impl RecordLog {
    /// Makes no request. `nodes` is about how many processes use the log.
    pub fn new(
        store: Arc<dyn RecordStore>,
        runtime: Arc<dyn Runtime>,
        spacing: LogSpacing,
        nodes: u32,
        owner: LogOwner,
    ) -> Self {
        let objects = Objects::new(store, runtime);
        let (run, founding) = match owner {
            LogOwner::Run(run) => (Some(run), None),
            LogOwner::Cluster(host) => (None, Some(Founding::new(host))),
        };
        Self {
            spacing,
            nodes,
            tail: AsyncMutex::new(Tail::new(spacing.kept_entries, run)),
            leases: Leases::new(&objects),
            founding,
            last_read: Mutex::default(),
            backlog: Arc::default(),
            objects,
        }
    }

    fn leads_after(&self, entry: &LogEntry) -> bool {
        entry.lease().is_some() && entry.lease() == self.leases.own()
    }

    async fn catch_up(&self, tail: &mut Tail, objects: &Objects) -> Result<()> {
        let before = tail.entry.id;
        tail.catch_up(objects).await?;
        if tail.entry.id != before {
            *self.last_read.lock().unwrap() = (tail.entry.number, tail.entry.lease());
        }
        Ok(())
    }

    /// Returns whether the transaction was applied, and the entry after which it took place.
    async fn commit(&self, transaction: &Transaction) -> Result<(bool, Arc<LogEntry>)> {
        let writes = transaction.then.iter().any(|it| !matches!(it, Operation::Read { .. }));
        let runtime = &self.objects.runtime;
        let is_report = |it: &Operation| matches!(it, Operation::Put { key, .. } if key.starts_with(UNREACHED_PREFIX));
        let most_conflicts =
            MOST_CONFLICTS[usize::from(matches!(&transaction.then[..], [only] if is_report(only)))];
        for conflicts in 0..most_conflicts {
            let mut tail = self.tail.lock().await;
            let leads = self.leads_after(&tail.entry);
            if writes && !leads {
                drop(tail);
                runtime.sleep((PAUSE_PER_NODE * self.nodes).mul_f64(runtime.random_share())).await;
                tail = self.tail.lock().await;
            }
            // The leader nearly always has the newest entry, and its append fails if it has not.
            let is_current = leads && conflicts == 0 && tail.checked_at.is_some();
            if !(writes && is_current && tail.entry.satisfies(&transaction.when)?) {
                self.catch_up(&mut tail, &self.objects).await?;
            }
            let holds = tail.entry.satisfies(&transaction.when)?;
            if !holds || !writes {
                return Ok((holds, tail.entry.clone()));
            }
            match &self.founding {
                Some(founding) if tail.is_rooted => founding.reset(),
                Some(founding) => founding.check_company(&self.objects).await?,
                None => {}
            }
            if tail.append(&self.objects, &transaction.then).await? {
                self.founding.iter().for_each(Founding::reset);
                self.compact_if_due(&tail.entry);
                return Ok((true, tail.entry.clone()));
            }
        }
        Err(Error::unavailable("other nodes keep writing the records first"))
    }

    /// Starts a snapshot up to the entry that this process has just appended, if it is time for one.
    fn compact_if_due(&self, last: &Arc<LogEntry>) {
        let (objects, last, spacing) = (self.objects.clone(), last.clone(), self.spacing);
        let (shared, mut backlog) = (self.backlog.clone(), self.backlog.lock().unwrap());
        backlog.bytes += last.changed_bytes();
        let is_due = last.number.is_multiple_of(spacing.snapshot_entries)
            || backlog.bytes >= spacing.snapshot_bytes
            || backlog.owed_from.is_some_and(|it| it <= last.number);
        if !is_due {
            return;
        }
        if backlog.is_being_written {
            backlog.owed_from = Some(last.number);
            return;
        }
        *backlog = Backlog { is_being_written: true, ..Backlog::default() };
        drop(backlog);
        self.objects.runtime.spawn_boxed(Box::pin(async move {
            match write_snapshot(&objects, &last, spacing).await {
                Ok(Some(previous)) => {
                    if let Err(error) = remove_before(&objects, previous).await {
                        tracing::warn!("cannot remove old entries of the records' log: {error}");
                    }
                }
                Ok(None) => {}
                Err(error) => {
                    tracing::warn!("cannot write a snapshot of the records: {error}");
                    shared.lock().unwrap().owed_from = Some(last.number + spacing.kept_entries);
                }
            }
            shared.lock().unwrap().is_being_written = false;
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
            let mut reader = KeyReader::open(&self.objects, self.spacing, entry, prefixes).await?;
            while let Some((key, value)) = reader.next().await? {
                while let Some(earlier) = repeated.pop_if(|it| it.key < key) {
                    take(earlier);
                }
                take(KeyValue { key, value, created_at: 0 });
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

    /// Returns a recent entry. Whenever that takes a look at the log, it also ends a lease that has expired. But
    /// whoever finds a leader for the first time will nearly always join it, and does not look at its lease yet.
    async fn recent_entry(&self) -> Result<Arc<LogEntry>> {
        let mut tail = self.tail.lock().await;
        let fresh_time = FRESH_TIMES[usize::from(self.leads_after(&tail.entry))];
        if tail.checked_at.is_some_and(|at| self.objects.runtime.now() < at + fresh_time) {
            return Ok(tail.entry.clone());
        }
        let has_known_a_leader = tail.entry.lease().is_some();
        self.catch_up(&mut tail, &self.objects.with_attempts(ATTEMPTS_OF_A_PEEK)).await?;
        let entry = tail.entry.clone();
        match &self.founding {
            Some(founding) if tail.is_rooted => founding.reset(),
            // A new node that leaves an empty log to the nodes with disks must keep showing itself to them.
            Some(founding) if entry.number == 0 => {
                let checked = founding.check_company(&self.objects).await;
                checked.inspect_err(|_| tail.checked_at = None)?;
            }
            _ => {}
        }
        drop(tail);
        match entry.lease().filter(|_| has_known_a_leader && !self.leads_after(&entry)) {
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

    fn log_facts(&self) -> Option<LogFacts> {
        let (others_wrote_at, lease) = *self.last_read.lock().unwrap();
        let lease = lease.filter(|&it| Some(it) != self.leases.own());
        Some(LogFacts {
            nodes: self.nodes,
            is_of_run: self.founding.is_none(),
            awaits_company: self.founding.as_ref().is_some_and(Founding::is_waiting),
            others_wrote_at,
            lease_ends_at: lease.and_then(|it| self.leases.ends_at(it)),
        })
    }

    fn vouch_for_store(&self) {
        self.founding.iter().for_each(Founding::vouch);
    }

    async fn probe(&self) -> Result<()> {
        self.leases.probe().await
    }
}
