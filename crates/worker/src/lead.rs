//! The shell round the leader's state machine: its sessions, its clients, its lease and etcd.

use std::{
    collections::{BTreeMap, VecDeque},
    convert::Infallible,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering},
    },
};

use futures::{FutureExt, StreamExt, future::Fuse, stream::FuturesUnordered};
use rotamax_base::{Caller, Error, ErrorKind, Result};
use rotamax_leader::{Action, Event, Leader, MembershipSummary, RequestId, SessionId};
use rotamax_runtime::{
    Connection, LeaseId, MAX_FRAME_BYTES, Receiver, Responder, Sender, check_message_size,
};
use rotamax_wire::{
    ClientRequest, ClientResponse, Command, Hello, Join, LogPosition, RecordLineage, Report,
    Welcome, limits::MAX_MESSAGE_BYTES,
};
use tokio::sync::{mpsc, oneshot};

use crate::{
    Node,
    election::{ElectionResult, Fence, Revision},
    follow::MESSAGES_AT_ONCE,
    records::{Alarm, Replicator},
};

/// When this many events are waiting, their senders wait too.
const MAX_EVENTS: usize = 4096;

const _: () = assert!(MAX_MESSAGE_BYTES <= MAX_FRAME_BYTES, "admission counts on this");

/// The way in to the leader that runs on this node.
#[derive(Clone)]
pub(crate) struct LeaderHandle {
    messages: mpsc::Sender<Message>,
    next_id: Arc<AtomicU64>,
    safe_position: SafePosition,
}

/// How far the records are saved on the nodes' disks. Every session passes it on to its node.
type SafePosition = Arc<Mutex<Option<LogPosition>>>;

/// An event, and where any reply to it goes.
enum Message {
    Plain(Event),
    Join(SessionId, Box<Hello>, SessionEnd),
    Ask(RequestId, Caller, ClientRequest, oneshot::Sender<Result<ClientResponse>>),
}

struct SessionEnd {
    welcome: Option<oneshot::Sender<Result<Welcome>>>,
    /// At most a command or two for each task, and a stalled worker is dropped after one failure
    /// timeout.
    commands: mpsc::UnboundedSender<Command>,
}

fn stepped_down<T>(_: T) -> Error {
    Error::unavailable("the leader has stepped down")
}

impl LeaderHandle {
    fn new_id(&self) -> u64 {
        self.next_id.fetch_add(1, Ordering::Relaxed)
    }

    async fn send(&self, message: Message) -> Result<()> {
        self.messages.send(message).await.map_err(stepped_down)
    }

    pub async fn ask(&self, caller: Caller, request: ClientRequest) -> Result<ClientResponse> {
        let (reply, response) = oneshot::channel();
        self.send(Message::Ask(self.new_id(), caller, request, reply)).await?;
        response.await.map_err(stepped_down)?
    }
}

/// The leader, and those who are waiting to hear from it.
struct LeaderDriver {
    leader: Leader,
    sessions: BTreeMap<SessionId, SessionEnd>,
    waiting_clients: BTreeMap<RequestId, oneshot::Sender<Result<ClientResponse>>>,
    replicator: Replicator,
    /// Responses and removals, each with the position that must be safe before it goes out.
    held: VecDeque<(LogPosition, Action)>,
    /// The failures of tasks that could not be sent, which the leader has yet to hear of.
    unsent_tasks: Vec<Event>,
    safe_position: SafePosition,
}

impl LeaderDriver {
    fn open(&mut self, message: Message) -> Result<Event, Alarm> {
        Ok(match message {
            Message::Plain(event) => {
                if let Event::Left(session) = event {
                    self.sessions.remove(&session);
                    self.replicator.remove(session);
                }
                event
            }
            Message::Join(session, mut hello, end) => {
                self.replicator.admit(session, &mut hello)?;
                self.sessions.insert(session, end);
                Event::Joined(session, hello)
            }
            Message::Ask(id, caller, request, reply) => {
                self.waiting_clients.insert(id, reply);
                Event::Asked(id, caller, request)
            }
        })
    }

    /// Holds back whatever would be wrong or harmful if etcd then lost the records behind it.
    fn deliver_or_hold(&mut self, mut action: Action) {
        let must_wait = match &mut action {
            Action::ClientResponse(_, Ok(ClientResponse::GetCluster(view))) => {
                let safe = self.safe_position.lock().unwrap().unwrap_or(self.replicator.position());
                view.record_replicas = self.replicator.replicas_at(safe) as u64;
                false
            }
            Action::ClientResponse(_, Err(error)) => error.kind != ErrorKind::Unavailable,
            Action::ClientResponse(..) | Action::Command(_, Command::Remove(_)) => true,
            _ => false,
        };
        if must_wait {
            self.held.push_back((self.replicator.position(), action));
        } else {
            self.deliver(action);
        }
    }

    /// The records are safe up to this position.
    fn release(&mut self, safe: Option<LogPosition>) {
        let safe = {
            let mut shared = self.safe_position.lock().unwrap();
            *shared = safe.max(*shared);
            *shared
        };
        while let Some((_, action)) = self.held.pop_front_if(|(needs, _)| Some(*needs) <= safe) {
            self.deliver(action);
        }
    }

    /// Whoever has gone away in the meantime is simply not told.
    fn deliver(&mut self, action: Action) -> Option<()> {
        match action {
            Action::Welcome(session, welcome) => {
                self.sessions.get_mut(&session)?.welcome.take()?.send(welcome).ok()
            }
            Action::Command(session, command) => {
                // A task that is too long to send fails, and the session goes on with the others.
                if let Command::Start(token, ..) = command
                    && let Err(error) = check_message_size(&command)
                {
                    let failure = error.at("a task names too many files or blocks").into();
                    self.unsent_tasks
                        .push(Event::Reported(session, Report::Finished(token, Err(failure))));
                    return None;
                }
                self.sessions.get(&session)?.commands.send(command).ok()
            }
            Action::Close(session) => {
                self.replicator.remove(session);
                self.sessions.remove(&session).map(drop)
            }
            Action::ClientResponse(id, response) => {
                self.waiting_clients.remove(&id)?.send(response).ok()
            }
            Action::Transact { .. } => unreachable!("transactions go to etcd"),
        }
    }
}

impl Node {
    /// Starts leading. If this node cannot lead with these records, it gives up the leader key.
    pub(crate) async fn become_leader(
        self: &Arc<Self>,
        election_result: ElectionResult,
    ) -> Result<()> {
        let lease = election_result.lease;
        let taken = self.start_leader(election_result).await;
        if taken.is_err() {
            let _ = self.etcd.revoke(lease).await;
        }
        taken
    }

    async fn start_leader(self: &Arc<Self>, election_result: ElectionResult) -> Result<()> {
        let ElectionResult { fence, lease, records } = election_result;
        let (now, name) = (self.runtime.now(), self.spec.peer.name.clone());
        let lineage = records.lineage().inspect_err(|_| self.abstain())?;
        let lineage = lineage.unwrap_or_else(|| RecordLineage::new(self.runtime.random()));
        let (cluster, term) =
            (lineage.position().cluster(), lineage.position().term_at(fence.revision()));
        let own = self.disk_positions().latest;
        if let Err(alarm) = Alarm::check(&name, own, &records, &lineage) {
            return Err(self.raise_alarm(fence, alarm).await);
        }
        if own.is_some_and(|own| own.cluster() != cluster && !lineage.has_replaced(own.cluster())) {
            self.abstain();
            return Err(Error::bad_input(
                "its disk belongs to another cluster than etcd's records",
            ));
        }
        let mut leader = records
            .state()
            .and_then(|state| Leader::new(name, term, state, self.timeouts, now, cluster))
            .map_err(|error| Error::bad_input(error).at("cannot read etcd's records"))
            .inspect_err(|_| self.abstain())?;
        leader.set_unix_time(self.runtime.unix_time());
        tracing::info!("leading in term {term}");
        let (messages, inbox) = mpsc::channel(MAX_EVENTS);
        let driver = LeaderDriver {
            leader,
            sessions: BTreeMap::new(),
            waiting_clients: BTreeMap::new(),
            replicator: Replicator::new(records, lineage, term, fence.owner(), self.timeouts),
            held: VecDeque::new(),
            unsent_tasks: Vec::new(),
            safe_position: SafePosition::default(),
        };
        let safe_position = driver.safe_position.clone();
        *self.leader_handle.lock().unwrap() =
            Some(LeaderHandle { messages, next_id: Arc::default(), safe_position });
        let node = self.clone();
        self.runtime.spawn_boxed(Box::pin(async move {
            let membership_summary = Mutex::new(driver.leader.membership_summary());
            let Err(why) = tokio::select! {
                biased;
                ended = node.keep_lease(lease) => ended,
                ended = node.stay_reachable(fence.revision(), &membership_summary) => ended,
                ended = node.lead(fence, driver, inbox, &membership_summary) => ended,
            };
            tracing::warn!("no longer leading term {term}: {why}");
            *node.leader_handle.lock().unwrap() = None;
            let _ = node.etcd.revoke(lease).await;
        }));
        Ok(())
    }

    async fn lead(
        self: &Arc<Self>,
        fence: Fence,
        mut driver: LeaderDriver,
        mut inbox: mpsc::Receiver<Message>,
        membership_summary: &Mutex<MembershipSummary>,
    ) -> Result<Infallible> {
        let mut transaction = Box::pin(Fuse::terminated());
        let mut updates = FuturesUnordered::new();
        let mut messages = Vec::new();
        loop {
            for action in driver.leader.advance(self.runtime.now()) {
                match action {
                    Action::Transact { sequence, writes } => {
                        let changes = driver.replicator.begin(writes);
                        transaction.set(self.clone().write_fenced(fence, sequence, changes).fuse())
                    }
                    action => driver.deliver_or_hold(action),
                }
            }
            // Until the nodes have had time to join, one of them may yet show that etcd has gone back.
            if driver.leader.is_settled() {
                let send = |update| async move { (self.send_update(&update).await, update) };
                updates.extend(
                    driver.replicator.next_updates(self.runtime.now()).into_iter().map(send),
                );
                driver.release(driver.replicator.safe_position(self.runtime.now()));
            }
            *membership_summary.lock().unwrap() = driver.leader.membership_summary();
            tokio::select! {
                biased;
                written = &mut transaction => {
                    written?;
                    driver.replicator.confirm();
                    messages.push(Message::Plain(Event::Confirmed));
                }
                Some((result, update)) = updates.next() => {
                    driver.replicator.finish(self.runtime.now(), &update, result);
                }
                _ = inbox.recv_many(&mut messages, MAX_EVENTS) => {}
                () = self.runtime.sleep(self.timeouts.heartbeat() / 4) => {}
            }
            messages.extend(driver.unsent_tasks.drain(..).map(Message::Plain));
            for message in messages.drain(..) {
                match driver.open(message) {
                    Ok(event) => driver.leader.handle(self.runtime.now(), event),
                    Err(alarm) => return Err(self.raise_alarm(fence, alarm).await),
                }
            }
        }
    }

    /// Stepping down is not what makes it safe, but it frees the workers to find the new leader.
    pub(crate) async fn keep_lease(&self, lease: LeaseId) -> Result<Infallible> {
        let mut renewed_at = self.runtime.now();
        loop {
            match self.etcd.renew(lease).await {
                Ok(true) => renewed_at = self.runtime.now(),
                Ok(false) => break,
                // etcd extends every lease when it elects a leader of its own, so this one may live.
                Err(error) if self.runtime.now() > renewed_at + 2 * self.timeouts.etcd_lease => {
                    return Err(error);
                }
                Err(error) => tracing::warn!("cannot renew the leader's lease: {error}"),
            }
            self.runtime.sleep(self.timeouts.etcd_lease / 8).await;
        }
        // A transaction that is on its way gets its response, so that its rejection is on record.
        self.runtime.sleep(self.timeouts.heartbeat()).await;
        Err(Error::fenced("its lease has expired"))
    }

    /// A leader that etcd can hear, but most workers cannot, makes way for one of them. At a tie
    /// it stays if it can do without them, or two halves would take it from each other for ever.
    /// Even a few are enough once it has been able to run nothing without them for a while.
    async fn stay_reachable(
        &self,
        term: Revision,
        membership_summary: &Mutex<MembershipSummary>,
    ) -> Result<Infallible> {
        const FAILURE_TIMEOUTS_STALLED: u32 = 5;
        let mut stalls = 0;
        loop {
            self.runtime.sleep(self.timeouts.failure_timeout).await;
            let MembershipSummary { up, known, needs_the_rest, is_stalled } =
                *membership_summary.lock().unwrap();
            stalls = if is_stalled { stalls + 1 } else { 0 };
            let has_stalled = stalls >= FAILURE_TIMEOUTS_STALLED;
            let most_borne = if has_stalled { 0 } else { up.saturating_sub(needs_the_rest.into()) };
            if (has_stalled || 2 * up <= known)
                && self
                    .unreachable_reports(term)
                    .await
                    .is_ok_and(|unreachable_reports| unreachable_reports > most_borne)
            {
                self.abstain();
                return Err(Error::unavailable("nodes that it needs cannot reach it"));
            }
        }
    }

    pub(crate) async fn serve_session(
        &self,
        mut connection: Responder<'_, Join>,
        hello: Box<Hello>,
    ) -> Result<()> {
        let Some(leader_handle) = self.leader_handle.lock().unwrap().clone() else {
            return connection.reply(Err(stepped_down(()))).await;
        };
        let (session, (welcome, welcomed), (commands, unsent)) =
            (leader_handle.new_id(), oneshot::channel(), mpsc::unbounded_channel());
        leader_handle
            .send(Message::Join(session, hello, SessionEnd { welcome: Some(welcome), commands }))
            .await?;
        let run = async {
            let welcome = connection.keep_waiting(welcomed).await?.map_err(stepped_down).flatten();
            connection.reply(welcome.clone()).await?;
            welcome?;
            let Connection { sender, receiver } = &mut *connection;
            tokio::select! {
                biased;
                ended = self.send_commands(sender, unsent, &leader_handle) => ended,
                ended = take_reports(receiver, &leader_handle, session) => ended,
            }
        };
        let Err(why) = run.await;
        leader_handle.send(Message::Plain(Event::Left(session))).await?;
        Err(why)
    }

    async fn send_commands(
        &self,
        sender: &mut Sender,
        mut unsent: mpsc::UnboundedReceiver<Command>,
        leader_handle: &LeaderHandle,
    ) -> Result<Infallible> {
        let (mut told, mut next_telling) = (None, self.runtime.now());
        loop {
            let mut commands = Vec::new();
            tokio::select! {
                biased;
                _ = unsent.recv_many(&mut commands, MESSAGES_AT_ONCE) => {}
                () = async { self.runtime.sleep(self.timeouts.heartbeat()).await } => {
                    commands.push(Command::Heartbeat);
                }
            }
            if commands.is_empty() {
                return Err(stepped_down(()));
            }
            // At most once a heartbeat, because the node writes it to its disk.
            let position = *leader_handle.safe_position.lock().unwrap();
            if position != told && self.runtime.now() >= next_telling {
                (told, next_telling) = (position, self.runtime.now() + self.timeouts.heartbeat());
                commands.extend(position.map(Command::LogPosition));
            }
            sender.send_all(&commands).await?;
        }
    }
}

async fn take_reports(
    receiver: &mut Receiver,
    leader_handle: &LeaderHandle,
    session: SessionId,
) -> Result<Infallible> {
    loop {
        leader_handle
            .send(Message::Plain(Event::Reported(session, receiver.receive().await?)))
            .await?;
    }
}
