//! Stands for election, and runs the leader's state machine while this node leads.
//!
//! The state machine is `rotamax_leader::Leader`, which does no I/O. `election` wins and keeps the
//! right to lead, with its `lease`. `term` is the loop that gives the state machine its events and writes its
//! transactions to etcd. `session` carries the nodes' reports and commands, and `dispatcher`
//! decides when each of the state machine's actions may be delivered.

mod dispatcher;
mod election;
mod hearing;
mod lease;
mod session;
mod term;
#[cfg(test)]
mod tests;

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use rotamax_base::{ByteSize, Error, ErrorKind, Result};
use rotamax_planner::{memory_for_task, overfull_bytes, overhead_bytes, room_bytes};
use rotamax_runtime::{Etcd, LeaseId, LogFacts, Runtime};
use rotamax_wire::{NodeName, Peer, Timeouts, record::LeaderMemory};
use tokio::sync::Mutex as AsyncMutex;

use self::{election::ElectionResult, lease::LeaseHealth, session::LeaderHandle};
use crate::{
    bulletins::Bulletins,
    departure::Departure,
    etcd::Revision,
    host::{Machine, Shared},
    memory::Memory,
    metrics::Counters,
    peer_client::PeerClient,
    records::RecordReplica,
};

/// A node that could not lead stays out of elections for this many failure timeouts, which is long
/// enough for another node to win one.
const ABSTAINING_TIMEOUTS: u32 = 4;

/// Since when a node has left an election to others, and when it last did.
type Deferral = Mutex<Option<(Duration, Duration)>>;

/// Why a stray node cannot lead.
pub(crate) const OTHER_CLUSTERS_DISK: &str = "this node's disk belongs to another cluster than \
    etcd's records do; point the node at that cluster's etcd. If that etcd was emptied, keep the disk \
    and run `rotamax cluster recover`. Otherwise give the node an empty --dir";
/// When etcd returns, a node that is up may need this long to give up its last call and make another.
const ETCD_RECONNECT_TIME: Duration = Duration::from_millis(2500);

/// This node's part in elections, and its leader while it has one.
///
/// The follower calls [`try_to_lead`](Self::try_to_lead) when etcd names no leader. After a win,
/// [`handle`](Self::handle) and [`serve_session`](Self::serve_session) reach the leader until it
/// steps down.
pub(crate) struct LeaderDriver {
    this_node: Peer,
    incarnation: u64,
    machine_cores: u32,
    ingest_scale: rotamax_planner::IngestScale,
    keeps_backups: bool,
    memory_bytes: u64,
    memory: Arc<Memory>,
    timeouts: Timeouts,
    runtime: Arc<dyn Runtime>,
    counters: Arc<Counters>,
    departure: Arc<Departure>,
    etcd: Arc<dyn Etcd>,
    records: Arc<RecordReplica>,
    machine: Arc<dyn Machine>,
    peers: Arc<PeerClient>,
    lease_health: Mutex<LeaseHealth>,
    /// It is present while this node leads.
    handle: Mutex<Option<LeaderHandle>>,
    /// It is locked while this node stands for election, and reads the records if it has won.
    standing: AsyncMutex<()>,
    abstain_until: Mutex<Duration>,
    /// Why the program beside this node wants another to lead.
    reason_to_give_way: Mutex<Option<Error>>,
    pub bulletins: Bulletins,
    /// Whether another node has ever asked this process for a session, even in vain.
    has_been_called: Mutex<bool>,
    /// Its wait for nodes that are better suited to lead.
    deferring: Deferral,
    /// Its wait for nodes that stay. An earlier wait for another reason must not count towards this one.
    deferring_to_leave: Deferral,
    /// When this process last heard from a settled leader.
    followed_at: Mutex<Option<Duration>>,
    /// The members that are down or leaving, as far as the latest session has said.
    away: Mutex<Arc<[NodeName]>>,
}

impl LeaderDriver {
    pub fn new(
        shared: &Shared,
        etcd: &Arc<dyn Etcd>,
        records: &Arc<RecordReplica>,
        peers: &Arc<PeerClient>,
    ) -> Arc<Self> {
        Arc::new(Self {
            this_node: shared.spec.peer.clone(),
            incarnation: shared.spec.incarnation,
            ingest_scale: shared.machine.ingest_scale(),
            keeps_backups: shared.machine.backups().is_some(),
            machine_cores: shared.machine.cores(),
            memory_bytes: shared.spec.memory_bytes,
            memory: shared.memory.clone(),
            timeouts: shared.timeouts,
            runtime: shared.runtime.clone(),
            counters: shared.counters.clone(),
            departure: shared.departure.clone(),
            etcd: etcd.clone(),
            records: records.clone(),
            machine: shared.machine.clone(),
            peers: peers.clone(),
            lease_health: Mutex::default(),
            handle: Mutex::default(),
            standing: AsyncMutex::default(),
            abstain_until: Mutex::default(),
            reason_to_give_way: Mutex::default(),
            bulletins: Bulletins::default(),
            has_been_called: Mutex::default(),
            deferring: Mutex::default(),
            deferring_to_leave: Mutex::default(),
            followed_at: Mutex::default(),
            away: Mutex::default(),
        })
    }

    /// Returns the handle through which clients reach the leader, if this node leads.
    pub fn handle(&self) -> Option<LeaderHandle> {
        self.handle.lock().unwrap().clone()
    }

    /// See [`rotamax_wire::Command::MembersAreAway`].
    pub fn set_away(&self, nodes: Arc<[NodeName]>) {
        *self.away.lock().unwrap() = nodes;
    }

    /// See [`Etcd::vouch_for_store`].
    pub fn vouch_for_store(&self) {
        self.etcd.vouch_for_store();
    }

    /// See [`Etcd::log_facts`].
    pub fn log_facts(&self) -> Option<LogFacts> {
        self.etcd.log_facts()
    }

    /// Returns whether this node believes that it leads. Its term may already have ended.
    pub fn is_leading(&self) -> bool {
        self.handle.lock().unwrap().is_some()
    }

    /// Returns whether this node has lately failed as a leader, and should let another one try.
    pub fn is_abstaining(&self) -> bool {
        self.runtime.now() < *self.abstain_until.lock().unwrap()
    }

    /// Stands for election, and starts leading if this node wins. Returns the revision at which it
    /// won. If it wins but cannot lead with etcd's records, it gives up the leader key. It then
    /// fails, unless it has mended or migrated the records for the next election.
    ///
    /// It calls `release_tasks` if it has won, and the records need memory that tasks may be holding.
    pub async fn try_to_lead(
        self: &Arc<Self>,
        release_tasks: impl FnOnce(),
    ) -> Result<Option<Revision>> {
        let needed = self.needed_memory().await?;
        if !self.may_stand(needed)? {
            return Ok(None);
        }
        let _standing = self.standing.lock().await;
        let overhead_bytes = overhead_bytes(needed.reading_bytes + self.memory.list_bytes());
        let is_too_small = needed.leading_bytes > self.memory_bytes;
        let started = match self.campaign(overhead_bytes, is_too_small, release_tasks).await {
            Ok(Some(won)) => self.take_lead(won).await,
            lost => lost.map(|_| None),
        };
        if !self.is_leading() {
            self.memory.set_leader_bytes(0);
        }
        started
    }

    /// Returns false while a node with an empty disk leaves an empty etcd to the others. If etcd was
    /// emptied, those that are up stop the cluster before a new one can answer clients in its place.
    pub async fn may_found_cluster(&self) -> Result<bool> {
        Ok(self.log_facts().is_some_and(|it| it.is_of_run)
            || self.records.positions().latest.is_some()
            || self.records.peek_lineage().await?.is_some()
            || self.has_deferred_for(&self.deferring, self.time_for_others_to_arrive()))
    }

    /// Returns how long the nodes that are up may need to notice that etcd has been emptied or restored.
    /// They may be waiting for etcd, or for a leader whose machine has fallen silent.
    fn time_for_others_to_arrive(&self) -> Duration {
        ETCD_RECONNECT_TIME.max(self.timeouts.failure_timeout) + 2 * self.timeouts.heartbeat()
    }

    /// Notes that this process has just heard from a settled leader.
    pub fn note_followed(&self) {
        *self.followed_at.lock().unwrap() = Some(self.runtime.now());
    }

    /// Returns whether this process has heard from a settled leader within the time that an election
    /// can take. If not, its disk may be as old as a snapshot that etcd was restored from.
    pub fn has_followed_lately(&self) -> bool {
        let limit = 2 * (self.timeouts.etcd_lease + self.timeouts.failure_timeout);
        self.followed_at.lock().unwrap().is_some_and(|at| self.runtime.now() < at + limit)
    }

    /// Returns whether this node has left the present election to the others for this long.
    fn has_deferred_for(&self, deferral: &Deferral, time: Duration) -> bool {
        let (now, mut deferring) = (self.runtime.now(), deferral.lock().unwrap());
        // After a longer pause there must have been a leader or an outage, so this is another election.
        let is_recent = |&(_, last): &(_, Duration)| now < last + self.timeouts.failure_timeout;
        let since = deferring.filter(is_recent).map_or(now, |it| it.0);
        *deferring = Some((since, now));
        now >= since + time
    }

    /// Returns whether this node should stand for election. One that is too small to lead first
    /// gives the others time to win. It fails if it could not even hold the compressed records beside
    /// the list of its own copies. One that is leaving gives even a small node time to win.
    fn may_stand(&self, needed: LeaderMemory) -> Result<bool> {
        let is_leaving = self.departure.leaving().is_some();
        let timeout = self.timeouts.failure_timeout;
        if is_leaving && !self.has_deferred_for(&self.deferring_to_leave, 2 * timeout) {
            return Ok(false);
        }
        if needed.leading_bytes <= self.memory_bytes {
            return Ok(true);
        }
        if !is_leaving && !self.has_deferred_for(&self.deferring, timeout) {
            return Ok(false);
        }
        let least_bytes = overfull_bytes(needed, self.memory.list_bytes());
        if least_bytes > room_bytes(self.memory_bytes, 0) {
            // No digest has been checked yet, so this member's record may be a damaged one.
            self.etcd.use_next_member();
            self.abstain();
            return Err(Error::bad_input(format!(
                "the jobs' records are too large for a node with {} of memory to read. Start one \
                 node with --memory {} or more, and then delete some jobs",
                ByteSize(self.memory_bytes),
                memory_for_task(least_bytes)
            )));
        }
        Ok(true)
    }

    async fn take_lead(self: &Arc<Self>, won: ElectionResult) -> Result<Option<Revision>> {
        let (lease, revision) = (won.lease, won.fence.revision());
        let started = match won.records.lineage() {
            Ok(lineage) => {
                self.start_term(won, lineage).await.map(|leads| leads.then_some(revision))
            }
            Err(why) => {
                let mending = self.records.mend(won.fence, won.records, why);
                self.rewrite_records(lease, mending).await.map(|()| None)
            }
        };
        if !matches!(started, Ok(Some(_))) {
            let _ = self.etcd.revoke(lease).await;
        }
        started
    }

    /// Keeps the etcd lease while `work` mends or migrates the records.
    async fn rewrite_records(
        &self,
        lease: LeaseId,
        work: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let result = tokio::select! {
            biased;
            result = work => result,
            ended = self.keep_lease(lease) => match ended? {},
        };
        if result.as_ref().is_err_and(|error| error.kind == ErrorKind::BadInput) {
            self.abstain();
        }
        result
    }

    /// Ends this node's term, if it leads, and keeps it out of the elections for a while.
    pub fn give_way(&self, why: &Error) {
        self.abstain();
        *self.reason_to_give_way.lock().unwrap() = self.is_leading().then(|| why.clone());
    }

    /// Keeps this node out of the elections for a while.
    pub fn abstain(&self) {
        *self.abstain_until.lock().unwrap() =
            self.runtime.now() + ABSTAINING_TIMEOUTS * self.timeouts.failure_timeout;
    }
}
