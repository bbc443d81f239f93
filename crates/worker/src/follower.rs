//! Finds the leader, keeps a session with it, and carries out its commands.
//!
//! Every node follows, including the one that leads: it joins its own leader over the network, as
//! the others do.

use std::{
    convert::Infallible,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use rotamax_base::{Caller, Error, ErrorKind, Result};
use rotamax_runtime::{Connection, Receiver, Runtime, Sender};
use rotamax_wire::{
    Ask, ChargeUpload, ClientRequest, ClientResponse, Command, FencingToken, Hello, Join,
    ListUsers, NodeMetrics, NodeSpec, Object, Peer, Report, Term, Timeouts, Users,
};

use crate::{
    departure::Departure,
    etcd::Revision,
    host::{Machine, Shared},
    leader_driver::LeaderDriver,
    memory::Memory,
    metrics::Counters,
    peer_client::PeerClient,
    records::RecordReplica,
    reports::{MESSAGES_AT_ONCE, Reports, Unsent},
    slice_executor::SliceExecutor,
    store::ObjectStore,
    task_runner::TaskRunner,
};

/// How often the leader is told what this machine's clock shows.
const CLOCK_REPORT_INTERVAL: Duration = Duration::from_secs(10);
/// A node that has no leader trusts its list of users for this long, which is far longer than an
/// election takes.
const USERS_TRUSTED_FOR: Duration = Duration::from_secs(60);
/// A piece whose owner has a quota waits this many failure timeouts for a slow leader to count it.
const TIMEOUTS_TO_CHARGE: u32 = 5;

/// This node's link to the leader. Spawn [`run`](Self::run) once. The other methods answer from
/// what the latest leader has said, or pass a request on to it.
pub(crate) struct Follower {
    spec: Arc<NodeSpec>,
    timeouts: Timeouts,
    runtime: Arc<dyn Runtime>,
    machine: Arc<dyn Machine>,
    memory: Arc<Memory>,
    counters: Arc<Counters>,
    departure: Arc<Departure>,
    store: Arc<ObjectStore>,
    peers: Arc<PeerClient>,
    slices: Arc<SliceExecutor>,
    tasks: Arc<TaskRunner>,
    records: Arc<RecordReplica>,
    driver: Arc<LeaderDriver>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The latest term that this node has served. It never goes back to an earlier one.
    term: Term,
    /// The leader's address, while this node is in a session.
    leader_address: Option<Arc<str>>,
    /// The users, as the latest leader gave them.
    users: Option<Arc<Users>>,
    /// Whether that leader gave everyone a quota.
    has_default_quota: bool,
    /// When the session ended in which the users were given. They may have changed since.
    users_unconfirmed_since: Option<Duration>,
    /// Why this node cannot lead, if an operator must act. Clients get this error while there is no
    /// leader.
    obstacle: Option<Error>,
    /// Whether etcd has been seen to hold no records of another format. Until then this node writes
    /// nothing to it, and joins no leader.
    has_checked_format: bool,
    /// How many requests this process has been given for a leader of its own.
    requests_for_own_leader: u64,
    own_address: OwnAddress,
}

/// Whom calls to this node's address reach. A cloned machine may advertise the address of the first.
#[derive(Clone, Copy, Default, PartialEq)]
enum OwnAddress {
    /// Nobody has answered. Some networks do not let a machine call its own public address, but the
    /// address may also be that of a node which is paused or down.
    #[default]
    Unanswered,
    ThisProcess,
    AnotherNode,
}

impl Follower {
    pub fn new(
        shared: &Shared,
        store: &Arc<ObjectStore>,
        peers: &Arc<PeerClient>,
        slices: &Arc<SliceExecutor>,
        tasks: Arc<TaskRunner>,
        records: &Arc<RecordReplica>,
        driver: &Arc<LeaderDriver>,
    ) -> Arc<Self> {
        Arc::new(Self {
            spec: shared.spec.clone(),
            timeouts: shared.timeouts,
            runtime: shared.runtime.clone(),
            machine: shared.machine.clone(),
            memory: shared.memory.clone(),
            counters: shared.counters.clone(),
            departure: shared.departure.clone(),
            store: store.clone(),
            peers: peers.clone(),
            slices: slices.clone(),
            tasks,
            records: records.clone(),
            driver: driver.clone(),
            state: Mutex::default(),
        })
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    /// Returns whether a leader has told this process who the users are.
    pub fn knows_users(&self) -> bool {
        self.state().users.is_some()
    }

    /// Fails if the caller is a user whose certificate is not valid now.
    pub fn admit(&self, caller: &Caller) -> Result<()> {
        let Caller::User(certificate) = caller else { return Ok(()) };
        let (state, now) = (self.state(), self.runtime.unix_time().as_secs());
        match state.users.as_ref().map(|users| users.admit(certificate, now)) {
            Some(Ok(())) => Ok(()),
            Some(Err(denied)) if state.leader_address.is_some() => Err(denied),
            // Without a leader the list may lack a new user, so the client should try another node.
            _ => Err(Error::unavailable(format!(
                "{} cannot check the certificate, because it has no leader at the moment",
                self.spec.peer.name
            ))),
        }
    }

    /// Fails if this node has been without a leader for so long that it must serve no user's data,
    /// because it would not have heard of a revocation.
    pub fn check_users_are_recent(&self) -> Result<()> {
        let limit = self.timeouts.stretch(USERS_TRUSTED_FOR);
        match self.state().users_unconfirmed_since {
            Some(since) if self.runtime.now() > since + limit => Err(Error::unavailable(format!(
                "{} cannot check the certificate, because it has had no leader for over {} s",
                self.spec.peer.name,
                limit.as_secs()
            ))),
            _ => Ok(()),
        }
    }

    /// Returns whether a leader has said that the caller's certificate is revoked.
    pub fn is_revoked(&self, caller: &Caller) -> bool {
        let Caller::User(certificate) = caller else { return false };
        self.state().users.as_ref().is_some_and(|users| users.has_revoked(certificate))
    }

    /// Fails if the task that wants to write here was started by an earlier leader.
    pub fn check_writer(&self, token: FencingToken) -> Result<()> {
        let term = self.state().term;
        match token.term < term {
            true => Err(self.counters.reject(format!("a write under token {token}"))),
            false => Ok(()),
        }
    }

    /// Passes a client's request to the leader, on whichever node that is.
    pub async fn ask_leader(
        &self,
        caller: Caller,
        request: ClientRequest,
    ) -> Result<ClientResponse> {
        self.ask_leader_with_progress(caller, request, || ()).await
    }

    /// Like [`Self::ask_leader`], and runs `on_coming` if a long response is on its way from another node.
    pub async fn ask_leader_with_progress(
        &self,
        caller: Caller,
        request: ClientRequest,
        on_coming: impl Fn() + Sync,
    ) -> Result<ClientResponse> {
        let leader = self.state().leader_address.clone();
        match leader.filter(|_| !self.driver.is_leading()) {
            Some(leader) => {
                let request = Ask { client_request: request, passed_on_for: Some(caller) };
                self.peers.dialer().call_with_progress(&leader, request, on_coming).await?.response
            }
            None => self.ask_own_leader(caller, request).await,
        }
    }

    /// Passes a request to the leader if it runs on this node, and otherwise fails. Use it for a
    /// request that another node has passed on, so that no request can go round in a circle.
    pub async fn ask_own_leader(
        &self,
        caller: Caller,
        request: ClientRequest,
    ) -> Result<ClientResponse> {
        self.state().requests_for_own_leader += 1;
        match self.driver.handle() {
            Some(handle) => handle.ask(caller, request).await,
            None => Err(self.why_no_leader().await),
        }
    }

    /// Fails if the leader says that `bytes` more would exceed the caller's quota. If no leader
    /// answers, the upload goes on only if the caller is known to have no quota. Otherwise their
    /// client tries another node, or waits for a leader.
    pub async fn charge_upload(
        &self,
        caller: Caller,
        upload: u64,
        piece: Object,
        begun_bytes: u64,
    ) -> Result<()> {
        let needs_answer = self.may_have_quota(&caller);
        let timeouts = if needs_answer { TIMEOUTS_TO_CHARGE } else { 1 };
        let (node, bytes) = (self.spec.peer.name.clone(), piece.file_bytes());
        let response =
            self.ask_leader(caller, ChargeUpload { upload, node, bytes, begun_bytes }.into());
        match self.runtime.within(timeouts * self.timeouts.failure_timeout, response).await {
            Err(error) if needs_answer || error.kind != ErrorKind::Unavailable => Err(error),
            _ => Ok(()),
        }
    }

    fn may_have_quota(&self, caller: &Caller) -> bool {
        let is_recent = self.check_users_are_recent().is_ok();
        let state = self.state();
        let Some(users) = state.users.as_ref().filter(|_| is_recent) else { return true };
        state.has_default_quota
            || users.get(caller.name()).is_some_and(|user| user.quota_bytes.is_some())
    }

    fn set_users(&self, users: Arc<Users>, has_default_quota: bool) {
        let mut state = self.state();
        (state.users, state.has_default_quota) = (Some(users), has_default_quota);
        state.users_unconfirmed_since = None;
    }

    async fn why_no_leader(&self) -> Error {
        let mut obstacle = self.state().obstacle.clone();
        // A recovery may have ended since this node last looked, and the client would not try
        // again.
        if obstacle.as_ref().is_some_and(|it| it.kind == ErrorKind::NeedsRecovery) {
            obstacle = self.records.check_alarm().await.err();
        }
        let name = &self.spec.peer.name;
        match obstacle {
            // Nothing is wrong with the client's request, and it succeeds once etcd has space again.
            Some(full) if full.kind == ErrorKind::NoCapacity => Error::unavailable(full),
            // Nor with this. Another node may lead, so the client must go on to the others.
            Some(stray) if stray.message == crate::leader_driver::OTHER_CLUSTERS_DISK => {
                Error::unavailable(stray).at(name)
            }
            Some(obstacle) => obstacle,
            None => Error::unavailable(format!("{name} has no leader at the moment")),
        }
    }

    /// Follows one leader after another, and never returns.
    pub async fn run(self: Arc<Self>) {
        self.call_own_address().await;
        let (mut known, mut waiting_since) = (None, self.runtime.now());
        let (mut reported_term, mut logged_denial) = (0, None);
        loop {
            self.await_own_address().await;
            let found = self.find_or_become_leader().await;
            let reaches_etcd = found.is_ok();
            match found {
                Ok(found) => {
                    // A new leader has a whole cluster to let in, so it is given the full time.
                    if found != known {
                        waiting_since = self.runtime.now();
                    }
                    known = found;
                }
                Err(error)
                    if matches!(
                        error.kind,
                        ErrorKind::NeedsRecovery | ErrorKind::BadInput | ErrorKind::NoCapacity
                    ) =>
                {
                    known = None;
                    let before = self.state().obstacle.replace(error.clone());
                    if before.as_ref() != Some(&error) {
                        tracing::error!("this node cannot lead: {error}");
                    }
                    self.runtime.sleep(self.timeouts.heartbeat()).await;
                }
                // The last known leader is tried all the same, since only etcd may be out of reach.
                Err(error) => tracing::warn!("cannot reach etcd: {error}"),
            }
            if let Some((leader, term)) =
                known.as_ref().filter(|_| self.store.watchdog().check().is_ok())
            {
                match self.join(leader).await {
                    Ok(connection) => {
                        let Err(error) = self.keep_session(connection, leader).await;
                        tracing::warn!("the session with {} has ended: {error}", leader.name);
                        self.end_term_if_dead(leader, *term).await;
                        waiting_since = self.runtime.now();
                    }
                    // Another process has this node's name, which is no fault of the leader's.
                    Err(error) if error.kind == ErrorKind::Denied => {
                        if logged_denial.replace(error.clone()).as_ref() != Some(&error) {
                            tracing::error!("{} refuses this node: {error}", leader.name);
                        }
                        self.driver.abstain();
                        self.runtime.sleep(self.timeouts.heartbeat()).await;
                    }
                    Err(error) => {
                        // A refusal is reported at once. The leader may be the only node with its
                        // version of the protocol, and must then resign.
                        let is_refused = error.kind == ErrorKind::BadInput;
                        let has_waited =
                            self.runtime.now() > waiting_since + 2 * self.timeouts.failure_timeout;
                        // If etcd is out of reach, a report would only delay the next attempt.
                        let should_report =
                            reaches_etcd && *term > reported_term && (is_refused || has_waited);
                        if should_report && self.driver.report_unreachable(*term).await.is_ok() {
                            reported_term = *term;
                        }
                        if is_refused {
                            // If this fails, the next refusal brings another try.
                            let _ = self.records.announce_if_stranger().await;
                            tracing::error!("{} refuses this node: {error}", leader.name);
                            self.runtime.sleep(self.timeouts.failure_timeout).await;
                        } else {
                            tracing::debug!("cannot join {}: {error}", leader.name);
                        }
                    }
                }
            }
            // The pause is random, so that a thousand nodes do not all ask etcd at once.
            self.sleep_at_random(0.1, 0.6).await;
        }
    }

    /// Finds out whom calls to this node's address reach, and returns whether anyone has answered.
    async fn call_own_address(&self) -> bool {
        let before = self.state().requests_for_own_leader;
        let request = Ask { client_request: ListUsers.into(), passed_on_for: Some(Caller::Node) };
        let call = self.peers.dialer().call(&self.spec.peer.address, request);
        let is_answered = self.runtime.within(self.timeouts.failure_timeout, call).await.is_ok();
        let mut state = self.state();
        state.own_address = match state.requests_for_own_leader > before {
            true => OwnAddress::ThisProcess,
            false if is_answered => OwnAddress::AnotherNode,
            false => return false,
        };
        true
    }

    /// If another node has answered at this one's address, waits until calls to it come here. The leader
    /// would take this process for a restart of that one, and shut that one out.
    async fn await_own_address(&self) {
        let is_taken = || self.state().own_address == OwnAddress::AnotherNode;
        if is_taken() {
            tracing::error!(
                "another node answers at this one's address, {}, so this one does not join; give \
                 each its own --advertise and --name",
                self.spec.peer.address
            );
        }
        while is_taken() {
            self.runtime.sleep(self.timeouts.failure_timeout).await;
            self.call_own_address().await;
        }
    }

    /// Keeps calling this node's address if nobody has answered there yet, and fails once somebody
    /// does. The node must then make way for the other one, or tell the leader that there is none.
    async fn watch_own_address(&self) -> Result<Infallible> {
        while self.state().own_address == OwnAddress::Unanswered {
            self.runtime.sleep(self.timeouts.failure_timeout).await;
            if self.call_own_address().await {
                return Err(Error::unavailable("this node's address has begun to answer"));
            }
        }
        std::future::pending().await
    }

    /// Sleeps for at least `least_heartbeats`, and for up to `spread_heartbeats` more.
    async fn sleep_at_random(&self, least_heartbeats: f64, spread_heartbeats: f64) {
        let share = (self.runtime.random() % 1000) as f64 / 1000.0;
        let heartbeats = least_heartbeats + spread_heartbeats * share;
        self.runtime.sleep(self.timeouts.heartbeat().mul_f64(heartbeats)).await;
    }

    /// Ends the leader's term at once if its machine refuses connections, which shows that its
    /// process is gone. The cluster then need not wait for the etcd lease to expire.
    async fn end_term_if_dead(&self, leader: &Peer, term: Revision) {
        // A dying leader's sessions close a moment before its port does. The pause is random
        // because only the first node needs to act.
        self.sleep_at_random(0.05, 0.5).await;
        let still_leads =
            |found: Option<(Peer, Revision)>| found.is_some_and(|(_, now)| now == term);
        if self.peers.dialer().is_refused(&leader.address).await
            && self.driver.find_leader().await.is_ok_and(still_leads)
        {
            // If this fails, the term still ends when its etcd lease expires.
            let _ = self.driver.end_term(term).await;
        }
    }

    /// Returns the leader that etcd names. If there is none, this node stands for election.
    async fn find_or_become_leader(&self) -> Result<Option<(Peer, Revision)>> {
        if !self.state().has_checked_format {
            self.records.check_format().await?;
            self.state().has_checked_format = true;
        }
        let is_leading = self.driver.is_leading();
        match self.driver.find_leader().await? {
            // etcd names this node's previous process, so there is no need to wait for its lease.
            Some((leader, term)) if !is_leading && self.is_former_self(&leader).await => {
                self.driver.end_term(term).await?
            }
            None if !is_leading => {}
            found => {
                self.state().obstacle = None;
                return Ok(found);
            }
        }
        self.records.check_alarm().await?;
        if self.driver.is_abstaining() || !self.driver.may_found_cluster().await? {
            return Ok(None);
        }
        // A full etcd refuses every campaign, and clients must be told so during each.
        self.state().obstacle.take_if(|it| it.kind != ErrorKind::NoCapacity);
        self.memory.set_copies(self.store.copy_count());
        let won = self.driver.try_to_lead(|| self.tasks.release_all()).await?;
        self.state().obstacle = None;
        match won {
            Some(term) => Ok(Some((self.spec.peer.clone(), term))),
            None => self.driver.find_leader().await,
        }
    }

    /// Returns whether this leader is a process of this node that no longer leads, and not another
    /// that runs under the same name.
    async fn is_former_self(&self, leader: &Peer) -> bool {
        if leader.name != self.spec.peer.name {
            return false;
        }
        if leader.address != self.spec.peer.address {
            return self.peers.dialer().is_refused(&leader.address).await;
        }
        // This reaches the node itself, unless a cloned machine advertises the same address.
        let request = Ask { client_request: ListUsers.into(), passed_on_for: Some(Caller::Node) };
        let answer = async { self.peers.dialer().call(&leader.address, request).await?.response };
        self.runtime.within(self.timeouts.heartbeat(), answer).await.is_err()
    }

    /// Opens a session with the leader, and marks this node's disk as belonging to its cluster.
    async fn join(&self, leader: &Peer) -> Result<Connection> {
        let has_its_address = self.state().own_address == OwnAddress::ThisProcess;
        let hello = Hello {
            spec: NodeSpec::clone(&self.spec),
            has_its_address,
            cluster: self.store.cluster(),
            records: self.records.positions(),
            term: self.state().term,
            held: self.slices.open_accumulators(),
            slice: self.slices.last_slice(),
            epoch: self.slices.last_epoch(),
            crashed_by: self.machine.crashed_by(),
            leaving: self.departure.leaving(),
        };
        let mut connection = self.peers.dialer().connect(&leader.address).await?;
        let welcome = connection.ask(Join { hello: Box::new(hello) }).await??;
        self.records.join_cluster(welcome.cluster).await?;
        if std::mem::replace(&mut self.state().term, welcome.term) < welcome.term {
            self.slices.keep_for_adoption();
        }
        tracing::info!("following {} in term {}", leader.name, welcome.term);
        Ok(connection)
    }

    /// Takes commands and sends reports until the session fails.
    async fn keep_session(&self, connection: Connection, leader: &Peer) -> Result<Infallible> {
        // The last session's fencing tokens have been retired, even if the leader is the same.
        self.tasks.release_all();
        self.peers.begin_session();
        let (reports, unsent) = Reports::channel();
        reports.send(Report::Clock(self.runtime.unix_time()));
        self.departure.begin_session(&reports);
        self.tasks.ingest_notes().begin_session(&reports);
        self.store.report_to(reports.clone());
        self.state().leader_address = Some(leader.address.clone());
        let ended = tokio::select! {
            biased;
            ended = self.take_commands(connection.receiver, &reports) => ended,
            ended = send_reports(connection.sender, unsent) => ended,
            ended = self.send_heartbeats(&reports) => ended,
            ended = self.watch_own_address() => ended,
        };
        self.departure.end_session();
        let mut state = self.state();
        state.leader_address = None;
        state.users_unconfirmed_since.get_or_insert(self.runtime.now());
        ended
    }

    async fn take_commands(&self, mut receiver: Receiver, reports: &Reports) -> Result<Infallible> {
        let (mut heard_at, mut is_settled, mut was_held_up) = (self.runtime.now(), false, false);
        loop {
            let (command, now) = (receiver.receive().await?, self.runtime.now());
            // Only a settled leader tells a position. What is read after a pause may be of any age.
            is_settled |= matches!(command, Command::LogPosition(_));
            was_held_up |= now > heard_at + self.timeouts.failure_timeout;
            heard_at = now;
            if is_settled && !was_held_up {
                self.driver.note_followed();
            }
            match command {
                Command::Heartbeat => self.records.save_position(),
                Command::LogPosition(position) => self.records.note_position(position),
                Command::Users(users) => self.set_users(users, false),
                Command::UsersWithDefaultQuota(users) => self.set_users(users, true),
                Command::Start(token, job, task) => {
                    self.tasks.start(token, job, task, reports.clone())
                }
                Command::Ingest(job, note) => self.tasks.ingest_notes().note(job, note),
                Command::Orders(token, orders) => self.tasks.give_orders(token, *orders),
                Command::Release(token) => self.tasks.release(token),
                Command::PeersAreSuspected(peers) => {
                    peers.iter().for_each(|peer| self.peers.note_suspected(peer.clone()))
                }
                Command::PeersAreBack(peers) => {
                    peers.iter().for_each(|it| self.peers.note_back(it))
                }
                Command::Remove(numbers) => self.store.remove(&numbers),
                Command::Defer(numbers) => self.store.defer(numbers),
                Command::ReportDeferred(count) => self.store.report_deferred(count),
                Command::SetLeaving(leaving) => self.departure.set_leaving(leaving),
                Command::Drained => self.departure.note_outcome(Ok(())),
                Command::CannotDrain(why) => {
                    self.departure.note_outcome(Err(Error::no_capacity(why)))
                }
            }
        }
    }

    /// Fails if the disk hangs or cannot be read, so that the leader takes this node to be down.
    async fn send_heartbeats(&self, reports: &Reports) -> Result<Infallible> {
        let (mut clock_sent_at, mut abandoned_bytes) = (self.runtime.now(), 0);
        loop {
            self.store.watchdog().check()?;
            self.memory.set_copies(self.store.copy_count());
            self.slices.expire_unadopted();
            if self.runtime.now() >= clock_sent_at + CLOCK_REPORT_INTERVAL {
                clock_sent_at = self.runtime.now();
                reports.send(Report::Clock(self.runtime.unix_time()));
            }
            let bytes = self.memory.abandoned_bytes();
            if std::mem::replace(&mut abandoned_bytes, bytes) != bytes {
                reports.send(Report::Abandoned(bytes));
            }
            let (memory_bytes, peak_memory_bytes) = self.machine.memory_bytes();
            reports.send(Report::Heartbeat(NodeMetrics {
                sent_bytes: self.machine.sent_bytes(),
                memory_bytes,
                peak_memory_bytes,
                damaged_copies: self.store.damaged_copies(),
                ..self.counters.totals()
            }));
            self.runtime.sleep(self.timeouts.heartbeat()).await;
        }
    }
}

async fn send_reports(mut sender: Sender, mut unsent: Unsent) -> Result<Infallible> {
    while let Some(first) = unsent.next().await {
        let others = std::iter::from_fn(|| unsent.try_next()).take(MESSAGES_AT_ONCE - 1);
        let reports = Vec::from_iter([first].into_iter().chain(others));
        sender.send_all(&reports).await?;
    }
    Err(Error::cancelled("the node is stopping"))
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use rotamax_base::{UserCertificate, Variant};
    use rotamax_runtime::{Responder, Transaction};
    use rotamax_wire::{
        AskReply, ListJobs, RecordLineage, Request, UserRecord, Welcome, versions::PROTOCOL,
    };

    use super::*;
    use crate::{
        call::CallError,
        etcd::{LEADER_KEY, LINEAGE_KEY, UNREACHED_PREFIX, put},
        ingester::Ingester,
        testing::{TIMEOUT, TestNode, World, peer},
    };

    const TERM: Term = 5;

    fn certificate(name: &str) -> UserCertificate {
        UserCertificate {
            name: name.to_owned(),
            serial: 9,
            expires_at: u64::MAX,
            ..Default::default()
        }
    }

    /// Starts a follower, after writing to etcd that the node of this name leads.
    async fn follow(world: &Arc<World>, leader: &str) -> Arc<Follower> {
        follow_peer(world, peer(leader)).await
    }

    async fn follow_peer(world: &Arc<World>, leader: Peer) -> Arc<Follower> {
        let then = vec![put(LEADER_KEY, serde_json::to_vec(&leader).unwrap())];
        world.etcd.transact(Transaction { when: Vec::new(), then }).await.unwrap();
        let node = world.node("a");
        world.silence("a");
        let (TestNode { shared, store, peers }, records) = (&node, world.records(&node));
        let slices = SliceExecutor::new(shared, store, peers);
        let tasks =
            TaskRunner::new(shared, store, peers, &slices, Ingester::new(shared, store, peers));
        let driver = LeaderDriver::new(shared, &world.etcd, &records);
        let follower = Follower::new(shared, store, peers, &slices, tasks, &records, &driver);
        world.runtime.spawn_boxed(follower.clone().run().boxed());
        // It first waits for an answer at its own address.
        world.runtime.sleep(TIMEOUT + TIMEOUT / 2).await;
        follower
    }

    /// A leader that welcomes a node, tells it of the user `ada`, and then sends nothing more.
    fn start_leader(world: &World) {
        world.listen("leader", |connection, request| {
            let serve = async move {
                match request {
                    Request::Join(it) => {
                        let welcome = Welcome { cluster: 7, term: TERM };
                        Responder::new(connection, &it).reply(Ok(welcome)).await?;
                        let (mut users, certificate) = (Users::default(), certificate("ada"));
                        users.insert(UserRecord::new(certificate, false, None));
                        connection.sender.send(&Command::Users(Arc::new(users))).await?;
                        std::future::pending().await
                    }
                    Request::Ask(it) => {
                        assert_eq!(it.passed_on_for, Some(Caller::User(certificate("ada"))));
                        let response = Ok(ListJobs::wrap(Vec::new()));
                        let reply = AskReply { response, timeouts: Timeouts::default() };
                        Ok(Responder::new(connection, &it).reply(Ok(reply)).await?)
                    }
                    other => panic!("the leader did not expect {other:?}"),
                }
            };
            serve.boxed()
        });
    }

    #[test]
    fn a_node_that_has_joined_a_leader_rejects_the_writes_of_earlier_terms() {
        World::run(async |world| {
            start_leader(world);
            let follower = follow(world, "leader").await;
            let may_write = |term| follower.check_writer(FencingToken { term, serial: 1 }).is_ok();
            assert_eq!([TERM - 1, TERM, TERM + 1].map(may_write), [false, true, true]);
            assert_eq!(follower.store.cluster(), Some(7));
        });
    }

    #[test]
    fn a_request_is_passed_on_to_the_leader_only_once() {
        World::run(async |world| {
            start_leader(world);
            let (follower, ada) = (follow(world, "leader").await, Caller::User(certificate("ada")));
            follower.ask_leader(ada.clone(), ListJobs.into()).await.unwrap();
            let passed_on = follower.ask_own_leader(ada, ListJobs.into()).await;
            assert_eq!(passed_on.unwrap_err().kind, ErrorKind::Unavailable);
        });
    }

    #[test]
    fn an_unknown_user_is_denied_only_while_there_is_a_leader() {
        World::run(async |world| {
            start_leader(world);
            let follower = follow(world, "leader").await;
            let admit =
                |name| follower.admit(&Caller::User(certificate(name))).map_err(|it| it.kind);
            assert_eq!(["ada", "bo"].map(admit), [Ok(()), Err(ErrorKind::Denied)]);
            world.silence("leader");
            world.runtime.sleep(TIMEOUT).await;
            assert_eq!(["ada", "bo"].map(admit), [Ok(()), Err(ErrorKind::Unavailable)]);
        });
    }

    /// Otherwise one node with another version of the protocol could win an election, refuse all
    /// the others, and lead alone for ever.
    #[test]
    fn a_node_that_the_leader_refuses_reports_that_it_cannot_join() {
        World::run(async |world| {
            let refusal = || CallError::Refused(PROTOCOL.check(77).unwrap_err());
            world.listen("leader", move |_, _| std::future::ready(Err(refusal())).boxed());
            follow(world, "leader").await;
            assert_eq!(world.etcd.peek(UNREACHED_PREFIX).await.unwrap().len(), 1);
        });
    }

    #[test]
    fn a_node_with_the_leaders_name_neither_ends_its_term_nor_complains_of_it() {
        World::run(async |world| {
            let refusal = || CallError::Refused(Error::denied("two running nodes are called a"));
            world.listen("leader", move |_, _| std::future::ready(Err(refusal())).boxed());
            let twin = Peer { name: "a".into(), ..peer("leader") };
            let follower = follow_peer(world, twin.clone()).await;
            world.runtime.sleep(5 * TIMEOUT).await;
            assert_eq!(follower.driver.find_leader().await.unwrap().unwrap().0, twin);
            assert!(follower.driver.is_abstaining());
            assert!(world.etcd.peek(UNREACHED_PREFIX).await.unwrap().is_empty());
        });
    }

    /// Has every call to the node `a` answered, after `note` has been called.
    fn answer_calls_to_a(world: &World, note: impl Fn() + Send + Sync + 'static) {
        world.listen("a", move |connection, request| {
            let Request::Ask(it) = request else { panic!("{request:?} was not expected") };
            note();
            let response = Err(Error::unavailable("it has no leader"));
            let reply = AskReply { response, timeouts: Timeouts::default() };
            async move { Ok(Responder::new(connection, &it).reply(Ok(reply)).await?) }.boxed()
        });
    }

    /// The process that has the address is paused when this one starts.
    #[test]
    fn a_node_whose_address_was_silent_says_so_and_makes_way_if_another_answers_there() {
        for is_its_own in [false, true] {
            World::run(async |world| {
                let claims = Arc::new(Mutex::new(Vec::new()));
                let (seen, runtime) = (claims.clone(), world.runtime.clone());
                world.listen("leader", move |connection, request| {
                    let Request::Join(it) = request else { panic!("{request:?} was not expected") };
                    seen.lock().unwrap().push(it.hello.has_its_address);
                    let runtime = runtime.clone();
                    let serve = async move {
                        let welcome = Welcome { cluster: 7, term: TERM };
                        Responder::new(connection, &it).reply(Ok(welcome)).await?;
                        loop {
                            connection.sender.send(&Command::Heartbeat).await?;
                            runtime.sleep(TIMEOUT / 4).await;
                        }
                    };
                    serve.boxed()
                });
                let follower = follow(world, "leader").await;
                world.runtime.sleep(5 * TIMEOUT).await;
                assert_eq!(*claims.lock().unwrap(), [false]);
                let called = follower.clone();
                answer_calls_to_a(world, move || {
                    called.state().requests_for_own_leader += u64::from(is_its_own)
                });
                world.runtime.sleep(10 * TIMEOUT).await;
                assert_eq!(follower.state().leader_address.is_some(), is_its_own);
                assert_eq!(
                    claims.lock().unwrap()[1..],
                    *Vec::from_iter(is_its_own.then_some(true))
                );
            });
        }
    }

    #[test]
    fn a_restarted_leader_ends_its_own_former_term_but_not_that_of_another_node() {
        for (named, should_lead) in [("a", true), ("other", false)] {
            World::run(async |world| {
                let lineage = RecordLineage::new(7).to_json(Default::default());
                let then = vec![put(LINEAGE_KEY, lineage)];
                world.etcd.transact(Transaction { when: Vec::new(), then }).await.unwrap();
                assert_eq!(follow(world, named).await.driver.is_leading(), should_lead);
            });
        }
    }
}
