//! A simulated bucket, in which the production [`RecordLog`] keeps the records in the place of etcd.
//!
//! Its requests take etcd's way, with the same cuts, outages, lost replies and late arrivals. Each entry that
//! extends the log is applied to the simulated etcd too, where the promises are checked. And each verdict
//! that the log gives is checked against the history of those entries.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    rc::Rc,
    sync::{Arc, Mutex},
    time::Duration,
};

use rotamax_base::{Digest, Result};
use rotamax_runtime::{
    Compare, Etcd, KeyValue, LeaseId, LogFacts, Operation, Transaction, Verdict, async_trait,
};
use rotamax_sources::ListedPage;
use rotamax_worker::{
    BACKUP_FOLDER, LOG_FOLDER, LogEntry, LogOwner, LogSpacing, RecordLog, RecordStore,
};

use super::{
    etcd::{self, Session},
    executor::{Process, now, sleep},
};
use crate::trace::{self, require};

/// Tiny jobs then have snapshots of several pages, and numbers are soon free again.
const SPACING: LogSpacing = LogSpacing {
    kept_entries: 3,
    snapshot_entries: 6,
    snapshot_bytes: 8 << 10,
    page_bytes: 4 << 10,
    // For each node.
    change_bytes: 1500,
};
/// A listing has this many names on a page.
const PAGE_NAMES: usize = 40;

#[derive(Default)]
struct Bucket {
    nodes: u32,
    delay: Duration,
    objects: BTreeMap<(String, String), Vec<u8>>,
    /// The entries that have extended the log, and who wrote each.
    history: Vec<(Session, LogEntry)>,
    /// How often it has gone back.
    restores: u32,
    /// How long the next append waits before it is sent.
    stall: Option<Duration>,
    keeps_backups: bool,
    capacity: Option<Capacity>,
    /// When it will have worked off all the requests that it has been sent.
    busy_until: Duration,
}

/// The time that a store needs for its work. It serves one request after another, even those whose callers have gone.
#[derive(Clone, Copy)]
pub struct Capacity {
    /// For each request.
    pub request: Duration,
    /// For each name in a listing.
    pub name: Duration,
}

thread_local! {
    static BUCKET: RefCell<Option<Bucket>> = RefCell::default();
}

fn with_bucket<T>(work: impl FnOnce(&mut Bucket) -> T) -> T {
    BUCKET.with_borrow_mut(|bucket| work(bucket.as_mut().expect("the store has been chosen")))
}

pub(super) fn reset() {
    BUCKET.set(None);
}

/// Has a cluster of this many nodes keep its records in a store, which adds `delay` to each request. Call it
/// before the cluster starts.
pub fn choose(nodes: u32, delay: Duration) {
    BUCKET.set(Some(Bucket { nodes, delay, ..Bucket::default() }));
    etcd::begin_mirroring(snapshot);
}

fn snapshot() -> etcd::LogSnapshot {
    let (objects, history) = with_bucket(|it| (it.objects.clone(), it.history.clone()));
    Rc::new(move || {
        with_bucket(|it| {
            (it.objects, it.history) = (objects.clone(), history.clone());
            it.restores += 1;
        });
    })
}

/// Gives the store a capacity, for the requests that come from now on.
pub fn set_capacity(capacity: Capacity) {
    with_bucket(|bucket| bucket.capacity = Some(capacity));
}

/// Has the store work for this long for others, such as readers of data. Later requests wait behind that.
pub fn occupy(time: Duration) {
    with_bucket(|bucket| bucket.busy_until = bucket.busy_until.max(now()) + time);
}

/// Returns how long a request would now wait for its turn.
pub fn backlog() -> Duration {
    with_bucket(|bucket| bucket.busy_until.saturating_sub(now()))
}

/// Has the cluster back its committed epochs up in that store too.
pub fn keep_backups() {
    with_bucket(|bucket| bucket.keeps_backups = true);
}

/// Returns what a node is given as its store of backups.
pub(crate) fn backups(session: Session) -> Option<Arc<dyn RecordStore>> {
    (is_chosen() && with_bucket(|it| it.keeps_backups)).then(|| Arc::new(Requests(session)) as _)
}

/// Shows `edit` the name and the bytes of each part of a backup. The part is removed unless that returns true.
pub fn edit_backups(mut edit: impl FnMut(&str, &mut Vec<u8>) -> bool) {
    with_bucket(|it| it.objects.retain(|key, bytes| key.0 != BACKUP_FOLDER || edit(&key.1, bytes)));
}

/// Returns whether the records are in a store.
pub fn is_chosen() -> bool {
    BUCKET.with_borrow(Option::is_some)
}

/// Delays the next append on its way, whatever becomes of its sender.
pub fn stall_next_append(delay: Duration) {
    with_bucket(|bucket| bucket.stall = Some(delay));
}

/// Returns how many objects the store has.
pub fn object_count() -> usize {
    with_bucket(|bucket| bucket.objects.len())
}

/// Returns a checked client of the log, for a test that has no nodes.
pub fn lone_client(node: usize) -> Arc<dyn Etcd> {
    client(Session { node, process: Process::WORLD })
}

/// Returns what a node is given as its etcd.
pub(crate) fn client(session: Session) -> Arc<dyn Etcd> {
    if !is_chosen() {
        return Arc::new(session);
    }
    let (store, nodes) = (Arc::new(Requests(session)), with_bucket(|it| it.nodes));
    let owner = match with_bucket(|it| it.keeps_backups) {
        true => LogOwner::Run(Digest::of(b"a simulated run")),
        false => LogOwner::Cluster(format!("machine {}", session.node)),
    };
    let spacing = LogSpacing { change_bytes: SPACING.change_bytes * nodes as usize, ..SPACING };
    let log = RecordLog::new(store, Arc::new(session.process), spacing, nodes, owner);
    Arc::new(Checked { log, session, last_written: Mutex::default() })
}

/// One process's requests to the store.
struct Requests(Session);

impl Requests {
    async fn call<T: Send + 'static>(
        &self,
        request: impl FnOnce(&mut Bucket) -> T + Send + 'static,
    ) -> Result<T> {
        self.travel().await;
        self.0.call(false, |_| Ok(with_bucket(request))).await
    }

    async fn travel(&self) {
        trace::count("record log: requests");
        occupy(with_bucket(|it| it.capacity).map_or(Duration::ZERO, |it| it.request));
        sleep(with_bucket(|it| it.delay) + backlog()).await;
    }
}

#[async_trait]
impl RecordStore for Requests {
    async fn read(&self, folder: &str, name: &str) -> Result<Option<Vec<u8>>> {
        let key = (folder.to_owned(), name.to_owned());
        if folder == BACKUP_FOLDER {
            trace::count("backups: parts read");
        }
        self.call(move |bucket| bucket.objects.get(&key).cloned()).await
    }

    async fn list(&self, folder: &str, after: &str, token: Option<String>) -> Result<ListedPage> {
        let from = (folder.to_owned(), format!("{}\0", token.as_deref().unwrap_or(after)));
        let list = move |bucket: &mut Bucket| {
            let objects = bucket.objects.range(&from..).take_while(|(key, _)| key.0 == from.0);
            let objects = objects.map(|(key, bytes)| (key.1.clone(), bytes.len() as u64));
            let objects = Vec::from_iter(objects.take(PAGE_NAMES));
            let token = objects.get(PAGE_NAMES - 1).map(|(name, _)| name.clone());
            ListedPage { objects, token }
        };
        if let Some(capacity) = with_bucket(|it| it.capacity) {
            occupy(capacity.name * with_bucket(&list).objects.len() as u32);
        }
        self.call(list).await
    }

    async fn create(&self, folder: &str, name: &str, bytes: Vec<u8>) -> Result<bool> {
        assert_eq!(folder, LOG_FOLDER);
        let (from, key) = (self.0, (folder.to_owned(), name.to_owned()));
        let sent_in = etcd::term_of(from);
        self.travel().await;
        if let Some(delay) = with_bucket(|it| it.stall.take()) {
            etcd::hold_next(delay);
        }
        let create = move |etcd: &mut etcd::Store| {
            if with_bucket(|it| it.objects.contains_key(&key)) {
                trace::count("record log: conflicts");
                return Ok(false);
            }
            let entry = LogEntry::from_bytes(&bytes).expect("it is an entry");
            with_bucket(|it| it.objects.insert(key, bytes));
            match with_bucket(|it| it.extend(from, entry)) {
                Some(operations) => etcd.mirror(from, sent_in, operations),
                None => trace::count("record log: numbers used again"),
            }
            Ok(true)
        };
        from.call(true, create).await
    }

    async fn write(&self, folder: &str, name: &str, bytes: Vec<u8>) -> Result<()> {
        let key = (folder.to_owned(), name.to_owned());
        if folder == BACKUP_FOLDER {
            trace::count("backups: parts written");
        }
        self.call(move |bucket| drop(bucket.objects.insert(key, bytes))).await
    }

    async fn delete(&self, folder: &str, names: Vec<String>) -> Result<()> {
        let folder = folder.to_owned();
        self.call(move |bucket| {
            for name in names {
                if bucket.objects.remove(&(folder.clone(), name)).is_some() && folder == LOG_FOLDER
                {
                    trace::count("record log: entries removed");
                }
            }
        })
        .await
    }
}

impl Bucket {
    /// Adds an entry to the history and returns what it does, unless its number has been used before.
    fn extend(&mut self, from: Session, entry: LogEntry) -> Option<Vec<Operation>> {
        let empty = LogEntry::default();
        let last = self.history.last().map_or(&empty, |(_, last)| last);
        if entry.number <= last.number {
            return None;
        }
        require!(
            (entry.number, entry.parent) == (last.number + 1, last.id),
            "entry {} does not follow the log's last",
            entry.number
        );
        let gone = last.repeated.keys().filter(|key| !entry.repeated.contains_key(*key));
        let set = entry.repeated.iter().filter(|(key, it)| last.repeated.get(*key) != Some(it));
        let changes = (entry.changes.iter().cloned())
            .chain(gone.map(|key| (key.clone(), None)))
            .chain(set.map(|(key, it)| (key.clone(), Some(it.value.clone()))));
        let operations = Vec::from_iter(changes.map(|(key, value)| match value {
            Some(value) => Operation::Put { key, value, lease: None },
            None => Operation::Delete { key },
        }));
        self.history.push((from, entry));
        Some(operations)
    }

    fn holds_after(&self, revision: u64, when: &[Compare]) -> bool {
        let find = |key| self.history[..revision as usize].last()?.1.repeated.get(key);
        when.iter().all(|compare| match compare {
            Compare::CreatedAt { key, revision } => {
                find(key).map_or(0, |it| it.created_at) == *revision
            }
            Compare::ValueAbove { key, value } => find(key).is_some_and(|it| it.value > *value),
            Compare::ValueBelow { key, value } => find(key).is_some_and(|it| it.value < *value),
        })
    }

    /// Checks that exactly these keys were under the prefixes after this revision.
    fn check_read(&self, revision: u64, prefixes: &[&str], read: &[KeyValue]) {
        if prefixes.is_empty() && read.is_empty() {
            return;
        }
        let entries = self.history[..revision as usize].iter().map(|(_, entry)| entry);
        let repeated = entries.clone().next_back().into_iter().flat_map(|it| &it.repeated);
        let mut keys = BTreeMap::new();
        keys.extend(entries.flat_map(|it| &it.changes).map(|(key, it)| (key, it.as_ref())));
        keys.extend(repeated.map(|(key, it)| (key, Some(&it.value))));
        keys.retain(|key, it| it.is_some() && prefixes.iter().any(|it| key.starts_with(it)));
        require!(
            read.iter().map(|it| (&it.key, Some(&it.value))).eq(keys),
            "{prefixes:?} were not read as they were at revision {revision}"
        );
    }
}

/// A process's log, whose verdicts must be those that etcd could have given.
struct Checked {
    log: RecordLog,
    session: Session,
    last_written: Mutex<(u32, u64)>,
}

#[async_trait]
impl Etcd for Checked {
    async fn transact(&self, transaction: Transaction) -> Result<Verdict> {
        self.session.note_sending(&transaction);
        let (began_at, restores) = with_bucket(|it| (it.history.len() as u64, it.restores));
        let verdict = self.log.transact(transaction.clone()).await?;
        // The history to which it belongs may be gone.
        if with_bucket(|it| it.restores) != restores {
            return Ok(verdict);
        }
        let (Verdict { applied, revision, .. }, Transaction { when, then }) =
            (&verdict, transaction);
        let prefixes = Vec::from_iter(then.iter().filter_map(|it| match it {
            Operation::Read { prefix } => Some(prefix.as_str()),
            _ => None,
        }));
        let has_written = *applied && prefixes.len() < then.len();
        let compared_at = revision - u64::from(has_written);
        with_bucket(|bucket| {
            require!(compared_at >= began_at, "a verdict of revision {revision} is out of date");
            require!(
                bucket.holds_after(compared_at, &when) == *applied,
                "the verdict of revision {revision} is wrong"
            );
            if has_written {
                let before = std::mem::replace(
                    &mut *self.last_written.lock().unwrap(),
                    (restores, *revision),
                );
                require!(
                    bucket.history[compared_at as usize].0 == self.session
                        && before != (restores, *revision),
                    "entry {revision} is not the transaction that was confirmed"
                );
            }
            bucket.check_read(*revision, if *applied { &prefixes } else { &[] }, &verdict.read);
        });
        trace::count("record log: verdicts checked");
        Ok(verdict)
    }

    async fn peek(&self, prefix: &str) -> Result<Vec<KeyValue>> {
        self.log.peek(prefix).await
    }

    async fn grant(&self, ttl_seconds: u64) -> Result<LeaseId> {
        self.log.grant(ttl_seconds).await
    }

    async fn renew(&self, lease: LeaseId) -> Result<bool> {
        self.log.renew(lease).await
    }

    async fn revoke(&self, lease: LeaseId) -> Result<()> {
        self.log.revoke(lease).await
    }

    fn use_next_member(&self) {}

    fn log_facts(&self) -> Option<LogFacts> {
        self.log.log_facts()
    }

    fn vouch_for_store(&self) {
        self.log.vouch_for_store();
    }

    async fn probe(&self) -> Result<()> {
        self.log.probe().await
    }
}
