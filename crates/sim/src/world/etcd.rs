//! A simulated etcd.
//!
//! Transactions are applied in one order, as in the real one. But answers can be lost, a request
//! can land long after its sender gave up, and reads outside a transaction can be stale.

use std::{cell::RefCell, collections::BTreeMap, ops::Bound, rc::Rc, time::Duration};

use futures::channel::oneshot;
use rotamax_base::{Error, Result};
use rotamax_leader::Write;
use rotamax_runtime::{
    Compare, Etcd, KeyValue, LeaseId, Operation, Transaction, Verdict, async_trait,
};
use rotamax_wire::{
    LogPosition, RecordLineage, RecordSum, Term,
    pages::Pages,
    record::{JobKey, Key},
};
use rotamax_worker::{ALARM_KEY, LEADER_KEY, LINEAGE_KEY, STATE_PREFIX};

use super::{
    FaultRates, Records,
    executor::{Process, now, sleep, within},
    latency,
    network::{ETCD, carries},
    observer,
};
use crate::{Trigger, random, trace};

const TIMEOUT: Duration = Duration::from_millis(2500);
/// The defaults of etcd's `--max-request-bytes` and `--max-txn-ops`.
const MAX_REQUEST_BYTES: usize = 1536 << 10;
const MAX_OPERATIONS: usize = 128;
/// What the encoding of a request adds to each operation, at most.
const OPERATION_BYTES: usize = 32;
/// The number of etcd's members. They differ only in how [`damage`] has affected them.
pub const MEMBERS: usize = 3;

#[derive(Clone)]
struct Entry {
    value: Vec<u8>,
    created_at: u64,
    lease: Option<LeaseId>,
    creator: Session,
}

struct Lease {
    ttl: Duration,
    expires_at: Duration,
}

#[derive(Default)]
pub(super) struct Store {
    revision: u64,
    keys: BTreeMap<String, Entry>,
    /// What each key outside the cluster's state held before it was created or deleted.
    past: Vec<(String, Option<Entry>)>,
    leases: BTreeMap<LeaseId, Lease>,
    leases_granted: LeaseId,
    outages: u32,
    /// How long the next transaction is delayed on its way.
    hold: Option<Duration>,
    /// This node's transactions fail, though its other calls work.
    refused: Option<usize>,
    is_full: bool,
    /// The records' position after their last change, even if etcd has lost it since.
    position: Option<LogPosition>,
    damage: Option<Damage>,
    /// How often each node has moved on to the next member.
    member_changes: BTreeMap<usize, usize>,
    /// If it only mirrors a log, what takes a snapshot of that, and a snapshot of the empty one.
    log: Option<(fn() -> LogSnapshot, LogSnapshot)>,
}

/// Restores the store of the records' log.
pub(super) type LogSnapshot = Rc<dyn Fn()>;

/// A key that some members return wrongly, until it is written again.
struct Damage {
    members: Vec<usize>,
    key: String,
    /// What they return in its place.
    wrong: Option<KeyValue>,
}

thread_local! {
    static STORE: RefCell<Store> = RefCell::default();
}

pub(super) fn reset() {
    STORE.set(Store { revision: 1, ..Store::default() });
}

/// Makes etcd's revisions those of the records' log, whose first entry has the number 1.
pub(super) fn begin_mirroring(snapshot_of_log: fn() -> LogSnapshot) {
    STORE.set(Store { log: Some((snapshot_of_log, snapshot_of_log())), ..Store::default() });
}

/// Returns the term that this process holds.
pub(super) fn term_of(session: Session) -> Option<Term> {
    STORE.with_borrow(|store| store.term_of(session))
}

/// Returns the present revision, in a form that can be compared with terms.
pub fn revision() -> u64 {
    STORE.with_borrow(|store| store.term_at(store.revision))
}

/// Returns the node that holds the leader's key, and its term.
pub fn leader() -> Option<(usize, Term)> {
    STORE.with_borrow(|store| {
        store.keys.get(LEADER_KEY).map(|key| (key.creator.node, key.created_at))
    })
}

/// Returns the keys of all the leader's records.
pub fn record_keys() -> Vec<Key> {
    STORE.with_borrow(|store| store.keys.keys().filter_map(|key| record_key(key)).collect())
}

/// All that etcd held at some time, with its leases.
#[derive(Clone)]
pub struct Snapshot {
    revision: u64,
    keys: BTreeMap<String, Entry>,
    leases: Vec<(LeaseId, Duration)>,
    log: Option<LogSnapshot>,
}

/// Takes a snapshot. A test must call this before it restores or erases etcd, because only from
/// then on does the checker keep the states that it compares a recovery with.
pub fn snapshot() -> Snapshot {
    STORE.with_borrow(|store| {
        (observer().checkpoint)(store.position.map_or(0, LogPosition::changes), store.state());
        let leases = store.leases.iter().map(|(&id, lease)| (id, lease.ttl)).collect();
        Snapshot {
            revision: store.revision,
            keys: store.keys.clone(),
            leases,
            log: store.log.as_ref().map(|(take, _)| take()),
        }
    })
}

/// Restores every member from the snapshot. Requests that are on their way reach the restored etcd.
pub fn restore(Snapshot { revision, keys, leases, log }: Snapshot) {
    log.inspect(|restore| restore());
    trace::note(format_args!("FAULT etcd goes back to revision {revision}"));
    STORE.with_borrow_mut(|store| {
        (store.revision, store.keys) = (revision, keys);
        store.past.clear();
        store.leases.clear();
        for (id, ttl) in leases {
            store.leases.insert(id, Lease { ttl, expires_at: now() + ttl });
            Process::WORLD.spawn(expire(id));
        }
    });
}

/// Empties etcd, as if every member had lost its disk.
pub fn erase() {
    let log = STORE.with_borrow(|store| store.log.as_ref().map(|(_, empty)| empty.clone()));
    restore(Snapshot {
        revision: log.is_none().into(),
        keys: BTreeMap::new(),
        leases: Vec::new(),
        log,
    });
}

/// Overwrites the records' lineage, as another version of the program might have.
pub fn forge_lineage(json: &[u8]) {
    STORE.with_borrow_mut(|store| store.keys.get_mut(LINEAGE_KEY).unwrap().value = json.to_vec());
}

/// Returns the value of one of the leader's records.
pub fn record(key: &Key) -> Option<Vec<u8>> {
    let key = format!("{STATE_PREFIX}{key}");
    STORE.with_borrow(|store| store.keys.get(&key).map(|entry| entry.value.clone()))
}

/// Overwrites one of the leader's records, as a bug in a leader might, so that the digest matches it.
/// The present leader does not notice, and nor does the checker. End its term at once.
pub fn forge_record(key: &Key, value: Vec<u8>) {
    trace::note(format_args!("FAULT {key} is overwritten"));
    let key = format!("{STATE_PREFIX}{key}");
    STORE.with_borrow_mut(|store| {
        store.keys.get_mut(&key).unwrap().value = value;
        let mut sum = RecordSum::default();
        store.state().iter().for_each(|(key, value)| sum.toggle(key, value));
        let lineage = &mut store.keys.get_mut(LINEAGE_KEY).unwrap().value;
        *lineage = RecordLineage::from_json(lineage).unwrap().to_json(sum);
    });
}

/// Makes these members return a key as `change` leaves it, or not at all if that returns `None`. It
/// lasts until the key is written again, or another is damaged.
pub fn damage(members: &[usize], key: &str, change: impl FnOnce(KeyValue) -> Option<KeyValue>) {
    trace::note(format_args!("FAULT {key} is damaged on the members {members:?}"));
    let found = STORE.with_borrow(|store| store.read(key, 0).into_iter().next());
    let wrong = change(found.filter(|it| it.key == key).expect("the key exists"));
    let damage = Damage { members: members.to_vec(), key: key.to_owned(), wrong };
    STORE.with_borrow_mut(|store| store.damage = Some(damage));
}

/// Flips one bit of any record or of their lineage, in one member.
pub(crate) fn flip_any_bit() {
    let mut keys = Vec::from_iter(STORE.with_borrow(Store::state).into_keys());
    if keys.is_empty() {
        return;
    }
    keys.push(LINEAGE_KEY.to_owned());
    damage(&[random::below(MEMBERS)], &keys[random::below(keys.len())], |mut found| {
        let at = random::below(found.value.len());
        found.value[at] ^= 1 << random::below(8);
        Some(found)
    });
}

/// Returns whether some member still has a damaged key.
pub fn is_damaged() -> bool {
    STORE.with_borrow(|store| store.damage.is_some())
}

/// Makes every later transaction of this node fail. `None` ends that.
pub fn refuse_transactions_of(node: Option<usize>) {
    STORE.with_borrow_mut(|store| store.refused = node);
}

/// Has etcd refuse every new lease and every write as one that has reached its quota, or ends that.
pub fn set_full(is_full: bool) {
    STORE.with_borrow_mut(|store| store.is_full = is_full);
}

/// Delays the next transaction that is on its way, whatever becomes of its sender.
pub fn hold_next(delay: Duration) {
    STORE.with_borrow_mut(|store| store.hold = Some(delay));
}

/// Leaves etcd without a quorum for this long. Afterwards it renews every lease, as the real one
/// does.
pub async fn outage(duration: Duration) {
    STORE.with_borrow_mut(|store| store.outages += 1);
    sleep(duration).await;
    STORE.with_borrow_mut(|store| {
        store.outages -= 1;
        store.leases.values_mut().for_each(|lease| lease.expires_at = now() + lease.ttl);
    });
}

/// Ends every lease early, as a jump of etcd's clock can.
pub fn expire_leases() {
    STORE.with_borrow_mut(|store| {
        while let Some((&lease, _)) = store.leases.first_key_value() {
            store.revoke(lease);
        }
    });
}

impl Store {
    fn holds(&self, compare: &Compare) -> bool {
        match compare {
            Compare::CreatedAt { key, revision } => {
                self.keys.get(key).map_or(0, |entry| entry.created_at) == *revision
            }
            Compare::ValueAbove { key, value } => {
                self.keys.get(key).is_some_and(|entry| entry.value > *value)
            }
            Compare::ValueBelow { key, value } => {
                self.keys.get(key).is_some_and(|entry| entry.value < *value)
            }
        }
    }

    fn check_space(&self) -> Result<()> {
        if self.is_full { Err(Error::no_capacity("etcd is full")) } else { Ok(()) }
    }

    fn term_at(&self, revision: u64) -> Term {
        self.position.map_or(revision, |position| position.term_at(revision))
    }

    fn state(&self) -> Records {
        self.read(STATE_PREFIX, 0).into_iter().map(|found| (found.key, found.value)).collect()
    }

    /// Shows a transaction to the observer. A recovery is shown as a whole, when it removes the
    /// alarm.
    fn check(&mut self, node: usize, term: Option<Term>, changes: Vec<Write>, had_alarm: bool) {
        let lineage =
            self.keys.get(LINEAGE_KEY).and_then(|it| RecordLineage::from_json(&it.value).ok());
        let position = lineage.map(|lineage| lineage.position());
        if had_alarm {
            if !self.keys.contains_key(ALARM_KEY) {
                self.position = position;
                (observer().recovery)(position.map_or(0, LogPosition::changes), self.state());
            }
            return;
        }
        (observer().transaction)(node, term.map(|term| self.term_at(term)), changes);
        // After etcd has lost records, a leader may write a few changes before it meets a node that
        // knows of later ones. Those changes are not part of the records' history.
        let follows = |new: &LogPosition| {
            self.position.is_none_or(|old| old.cluster() == new.cluster() && old < *new)
        };
        if let Some(position) = position.filter(follows) {
            self.position = Some(position);
            if (observer().keeps_checkpoints)() {
                (observer().checkpoint)(position.changes(), self.state());
            }
        }
    }

    fn set(&mut self, key: String, entry: Option<Entry>) {
        self.damage.take_if(|damage| damage.key == key);
        let old = self.keys.remove(&key);
        if old.is_some() != entry.is_some() && !key.starts_with(STATE_PREFIX) {
            self.past.push((key.clone(), old));
        }
        self.keys.extend(entry.map(|entry| (key, entry)));
    }

    /// Returns the keys under `prefix`, as they were before the last `changes` entries of `past`.
    fn read(&self, prefix: &str, changes: usize) -> Vec<KeyValue> {
        let keys = self.keys.range::<str, _>((Bound::Included(prefix), Bound::Unbounded));
        let keys = keys.take_while(|(key, _)| key.starts_with(prefix));
        let mut found: BTreeMap<_, _> = keys.map(|(key, entry)| (key, Some(entry))).collect();
        let undone =
            self.past.iter().rev().take(changes).filter(|(key, _)| key.starts_with(prefix));
        found.extend(undone.map(|(key, entry)| (key, entry.as_ref())));
        let key_value = |(key, entry): (&String, Option<&Entry>)| {
            let Entry { value, created_at, .. } = entry?.clone();
            Some(KeyValue { key: key.clone(), value, created_at })
        };
        found.into_iter().filter_map(key_value).collect()
    }

    /// Reads as the member that this node uses does.
    fn read_for(&self, node: usize, prefix: &str, changes: usize) -> Vec<KeyValue> {
        let mut found = self.read(prefix, changes);
        let member = (node + self.member_changes.get(&node).unwrap_or(&0)) % MEMBERS;
        if let Some(damage) = self.damage.as_ref().filter(|it| it.members.contains(&member))
            && let Some(place) = found.iter().position(|it| it.key == damage.key)
        {
            found.splice(place..=place, damage.wrong.clone());
        }
        found
    }

    fn term_of(&self, session: Session) -> Option<Term> {
        self.keys.get(LEADER_KEY).filter(|key| key.creator == session).map(|key| key.created_at)
    }

    /// Applies a transaction. `sent_in` is the term that `from` held when it sent it, and `from`
    /// may have won another term since.
    fn transact(
        &mut self,
        from: Session,
        sent_in: Option<Term>,
        transaction: Transaction,
    ) -> Result<Verdict> {
        if self.refused == Some(from.node) {
            return Err(Error::unavailable("etcd refuses this transaction"));
        }
        if transaction.then.iter().any(|it| matches!(it, Operation::Put { .. })) {
            self.check_space()?;
        }
        check_limits(&transaction)?;
        if !transaction.when.iter().all(|compare| self.holds(compare)) {
            return Ok(Verdict { applied: false, revision: self.revision, read: Vec::new() });
        }
        let has_expired = |operation: &Operation| match operation {
            Operation::Put { lease: Some(lease), .. } => !self.leases.contains_key(lease),
            _ => false,
        };
        if transaction.then.iter().any(has_expired) {
            return Err(Error::unavailable("requested lease not found"));
        }
        let term = self.term_of(from).filter(|&term| Some(term) == sent_in);
        let had_alarm = self.keys.contains_key(ALARM_KEY);
        let mut changes = Vec::new();
        let mut read = Vec::new();
        self.revision += 1;
        for operation in transaction.then {
            let (key, entry) = match operation {
                Operation::Put { key, value, lease } => {
                    let created_at =
                        self.keys.get(&key).map_or(self.revision, |old| old.created_at);
                    (key, Some(Entry { value, created_at, lease, creator: from }))
                }
                Operation::Delete { key } => (key, None),
                Operation::Read { prefix } => {
                    read.extend(self.read_for(from.node, &prefix, 0));
                    continue;
                }
            };
            let value = entry.as_ref().map(|entry| &entry.value);
            if key == LEADER_KEY && value.is_some() {
                trace::count("elections");
                Trigger::Elected.fire(from.node);
            }
            if self.keys.get(&key).map(|old| &old.value) != value {
                changes.extend(record_key(&key).map(|key| (key, value.cloned())));
            }
            self.set(key, entry);
        }
        changes.iter_mut().for_each(|change| self.join_pages(change));
        self.check(from.node, term, changes, had_alarm);
        Ok(Verdict { applied: true, revision: self.revision, read })
    }

    /// Applies an entry of the records' log, which has no leases that could expire here.
    pub(super) fn mirror(&mut self, from: Session, sent_in: Option<Term>, then: Vec<Operation>) {
        let applied = self.transact(from, sent_in, Transaction { when: Vec::new(), then });
        assert!(applied.is_ok_and(|it| it.applied), "no fault of etcd is injected into a log");
    }

    /// Replaces a reference to pages by the record that they hold.
    fn join_pages(&self, (key, value): &mut Write) {
        let Some(pages) = value.as_deref().and_then(Pages::referred_to_by) else { return };
        trace::count("records written in pages");
        let read =
            |page: &Key| Some(self.keys.get(&format!("{STATE_PREFIX}{page}"))?.value.clone());
        match pages.join(read) {
            Ok(record) => *value = Some(record),
            // A recovery writes the keys in any order, and is checked as a whole.
            Err(_) if self.keys.contains_key(ALARM_KEY) => {}
            Err(error) => trace::violate(format_args!("{key} was written before {error}")),
        }
    }

    fn revoke(&mut self, lease: LeaseId) {
        self.leases.remove(&lease);
        let held = self.keys.iter().filter(|(_, entry)| entry.lease == Some(lease));
        for key in held.map(|(key, _)| key.clone()).collect::<Vec<_>>() {
            trace::note(format_args!("{key} has expired"));
            self.revision += 1;
            self.set(key, None);
        }
    }
}

/// Refuses a request that etcd would refuse with its default limits. Sending one is a violation.
fn check_limits(transaction: &Transaction) -> Result<()> {
    let size = |operation: &Operation| match operation {
        Operation::Put { key, value, .. } => OPERATION_BYTES + key.len() + value.len(),
        Operation::Delete { key } | Operation::Read { prefix: key } => OPERATION_BYTES + key.len(),
    };
    let bytes: usize = transaction.then.iter().map(size).sum();
    let operations = transaction.then.len().max(transaction.when.len());
    if bytes <= MAX_REQUEST_BYTES && operations <= MAX_OPERATIONS {
        return Ok(());
    }
    trace::violate(format_args!("etcd was sent {operations} operations of {bytes} bytes"));
    Err(Error::unavailable("request is too large"))
}

fn record_key(key: &str) -> Option<Key> {
    Some(key.strip_prefix(STATE_PREFIX)?.parse().expect("the leader writes only records"))
}

async fn expire(lease: LeaseId) {
    let left = |store: &Store| {
        let lease = store.leases.get(&lease)?;
        Some(if store.outages > 0 { lease.ttl } else { lease.expires_at.saturating_sub(now()) })
    };
    while let Some(left) = STORE.with_borrow(left).filter(|left| !left.is_zero()) {
        sleep(left).await;
    }
    STORE.with_borrow_mut(|store| store.revoke(lease));
}

/// One process's client of etcd.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Session {
    pub node: usize,
    pub process: Process,
}

impl Session {
    pub(super) fn note_sending(self, transaction: &Transaction) {
        for operation in &transaction.then {
            let Operation::Put { key, .. } = operation else { continue };
            if let Some(Key::Job(_, JobKey::Epoch(_))) = record_key(key) {
                Trigger::BeforeCommit.fire(self.node);
            }
        }
    }

    /// Sends a request in a task of its own, so that it can land after its sender has given up or
    /// died.
    pub(super) async fn call<T: Send + 'static>(
        self,
        is_transaction: bool,
        request: impl FnOnce(&mut Store) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (reply, answer) = oneshot::channel();
        Process::WORLD.spawn(async move {
            sleep(latency()).await;
            let mut hold = STORE.with_borrow_mut(|store| store.hold.take_if(|_| is_transaction));
            let mut reply = Some(reply);
            if random::chance(FaultRates::now().unknown_outcome) {
                trace::count("small fault: etcd requests with an unknown outcome");
                (reply, hold) = (None, Some(random::up_to_seconds(random::pick(&[0, 1, 10]))));
            }
            sleep(hold.unwrap_or_default()).await;
            while !carries(self.node, ETCD) || STORE.with_borrow(|store| store.outages > 0) {
                if random::chance(0.5) {
                    return sleep(random::up_to(TIMEOUT)).await;
                }
                sleep(random::up_to_seconds(6)).await;
            }
            let result = STORE.with_borrow_mut(request);
            sleep(latency()).await;
            match reply {
                Some(reply) if carries(ETCD, self.node) => drop(reply.send(result)),
                _ => sleep(random::up_to(TIMEOUT)).await,
            }
        });
        let answer = within(TIMEOUT, answer).await.and_then(|answer| answer.ok());
        answer.unwrap_or_else(|| Err(Error::unavailable("etcd did not answer")))
    }
}

#[async_trait]
impl Etcd for Session {
    async fn transact(&self, transaction: Transaction) -> Result<Verdict> {
        self.note_sending(&transaction);
        let (from, sent_in) = (*self, term_of(*self));
        self.call(true, move |store| store.transact(from, sent_in, transaction)).await
    }

    async fn peek(&self, prefix: &str) -> Result<Vec<KeyValue>> {
        let (prefix, stale) = (prefix.to_owned(), random::chance(FaultRates::now().stale_peek));
        if stale {
            trace::count("small fault: stale reads of etcd");
        }
        let changes = if stale { 1 + random::below(4) } else { 0 };
        let node = self.node;
        self.call(false, move |store| Ok(store.read_for(node, &prefix, changes))).await
    }

    async fn grant(&self, ttl_seconds: u64) -> Result<LeaseId> {
        let grant = move |store: &mut Store| {
            store.check_space()?;
            let ttl = Duration::from_secs(ttl_seconds);
            store.leases_granted += 1;
            store.leases.insert(store.leases_granted, Lease { ttl, expires_at: now() + ttl });
            Process::WORLD.spawn(expire(store.leases_granted));
            Ok(store.leases_granted)
        };
        self.call(false, grant).await
    }

    async fn renew(&self, lease: LeaseId) -> Result<bool> {
        let renew = move |store: &mut Store| {
            let lease = store.leases.get_mut(&lease);
            Ok(lease.map(|lease| lease.expires_at = now() + lease.ttl).is_some())
        };
        self.call(false, renew).await
    }

    async fn revoke(&self, lease: LeaseId) -> Result<()> {
        let revoke = move |store: &mut Store| {
            store.revoke(lease);
            Ok(())
        };
        self.call(false, revoke).await
    }

    fn use_next_member(&self) {
        STORE.with_borrow_mut(|store| *store.member_changes.entry(self.node).or_default() += 1);
    }
}
