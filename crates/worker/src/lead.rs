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
use rotamax_leader::{Action, Attendance, Event, Leader, QuestionId, SessionId};
use rotamax_runtime::{Connection, LeaseId, MAX_FRAME_BYTES, Receiver, Sender, check_message_size};
use rotamax_wire::{
    Answer, Hello, History, Order, Position, Question, Report, Welcome, limits::MAX_MESSAGE_BYTES,
};
use tokio::sync::{mpsc, oneshot};

use crate::{
    Node,
    election::{Fence, Mandate, Revision},
    follow::MESSAGES_AT_ONCE,
    records::{Alarm, Replicator},
};

/// When this many events are waiting, their senders wait too.
const MAX_EVENTS: usize = 4096;

const _: () = assert!(MAX_MESSAGE_BYTES <= MAX_FRAME_BYTES, "admission counts on this");

/// The way in to the leader that runs on this node.
#[derive(Clone)]
pub(crate) struct Office {
    letters: mpsc::Sender<Letter>,
    next_id: Arc<AtomicU64>,
    safe_position: SafePosition,
}

/// How far the records are saved on the nodes' disks. Every session passes it on to its node.
type SafePosition = Arc<Mutex<Option<Position>>>;

/// An event, and where any reply to it goes.
enum Letter {
    Plain(Event),
    Join(SessionId, Box<Hello>, SessionEnd),
    Ask(QuestionId, Caller, Question, oneshot::Sender<Result<Answer>>),
}

struct SessionEnd {
    welcome: Option<oneshot::Sender<Result<Welcome>>>,
    /// At most an order or two for each task, and a stalled worker is dropped after one silence.
    orders: mpsc::UnboundedSender<Order>,
}

fn out_of_office<T>(_: T) -> Error {
    Error::unavailable("the leader has stepped down")
}

impl Office {
    fn new_id(&self) -> u64 {
        self.next_id.fetch_add(1, Ordering::Relaxed)
    }

    async fn post(&self, letter: Letter) -> Result<()> {
        self.letters.send(letter).await.map_err(out_of_office)
    }

    pub async fn ask(&self, caller: Caller, question: Question) -> Result<Answer> {
        let (reply, answer) = oneshot::channel();
        self.post(Letter::Ask(self.new_id(), caller, question, reply)).await?;
        answer.await.map_err(out_of_office)?
    }
}

/// The leader, and those who are waiting to hear from it.
struct Desk {
    leader: Leader,
    sessions: BTreeMap<SessionId, SessionEnd>,
    askers: BTreeMap<QuestionId, oneshot::Sender<Result<Answer>>>,
    replicator: Replicator,
    /// Answers and removals, each with the position that must be safe before it goes out.
    held: VecDeque<(Position, Action)>,
    /// The failures of tasks that could not be sent, which the leader has yet to hear of.
    unsent_tasks: Vec<Event>,
    safe_position: SafePosition,
}

impl Desk {
    fn open(&mut self, letter: Letter) -> Result<Event, Alarm> {
        Ok(match letter {
            Letter::Plain(event) => {
                if let Event::Left(session) = event {
                    self.sessions.remove(&session);
                    self.replicator.remove(session);
                }
                event
            }
            Letter::Join(session, mut hello, end) => {
                self.replicator.admit(session, &mut hello)?;
                self.sessions.insert(session, end);
                Event::Joined(session, hello)
            }
            Letter::Ask(id, caller, question, reply) => {
                self.askers.insert(id, reply);
                Event::Asked(id, caller, question)
            }
        })
    }

    /// Holds back whatever would be wrong or harmful if etcd then lost the records behind it.
    fn deliver_or_hold(&mut self, mut action: Action) {
        let must_wait = match &mut action {
            Action::Answer(_, Ok(Answer::Cluster(view))) => {
                let safe = self.safe_position.lock().unwrap().unwrap_or(self.replicator.position());
                view.record_replicas = self.replicator.replicas_at(safe) as u64;
                false
            }
            Action::Answer(_, Err(error)) => error.kind != ErrorKind::Unavailable,
            Action::Answer(..) | Action::Order(_, Order::Remove(_)) => true,
            _ => false,
        };
        if must_wait {
            self.held.push_back((self.replicator.position(), action));
        } else {
            self.deliver(action);
        }
    }

    /// The records are safe up to this position.
    fn release(&mut self, safe: Option<Position>) {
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
            Action::Order(session, order) => {
                // A task that is too long to send fails, and the session goes on with the others.
                if let Order::Start(ticket, ..) = order
                    && let Err(error) = check_message_size(&order)
                {
                    let failure = error.at("a task names too many files or blocks").into();
                    self.unsent_tasks
                        .push(Event::Reported(session, Report::Finished(ticket, Err(failure))));
                    return None;
                }
                self.sessions.get(&session)?.orders.send(order).ok()
            }
            Action::Close(session) => {
                self.replicator.remove(session);
                self.sessions.remove(&session).map(drop)
            }
            Action::Answer(id, answer) => self.askers.remove(&id)?.send(answer).ok(),
            Action::Transact { .. } => unreachable!("transactions go to etcd"),
        }
    }
}

impl Node {
    /// Starts leading. If this node cannot lead with these records, it gives up the leader key.
    pub(crate) async fn take_office(self: &Arc<Self>, mandate: Mandate) -> Result<()> {
        let lease = mandate.lease;
        let taken = self.start_leader(mandate).await;
        if taken.is_err() {
            let _ = self.etcd.revoke(lease).await;
        }
        taken
    }

    async fn start_leader(self: &Arc<Self>, mandate: Mandate) -> Result<()> {
        let Mandate { fence, lease, records } = mandate;
        let (now, name) = (self.runtime.now(), self.spec.peer.name.clone());
        let history = records.history().inspect_err(|_| self.abstain())?;
        let history = history.unwrap_or_else(|| History::new(self.runtime.random()));
        let (cluster, term) =
            (history.position().cluster(), history.position().term_at(fence.revision()));
        let own = self.disk_positions().latest;
        if let Err(alarm) = Alarm::check(&name, own, &records, &history) {
            return Err(self.raise_alarm(fence, alarm).await);
        }
        if own.is_some_and(|own| own.cluster() != cluster && !history.has_replaced(own.cluster())) {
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
        let (letters, inbox) = mpsc::channel(MAX_EVENTS);
        let desk = Desk {
            leader,
            sessions: BTreeMap::new(),
            askers: BTreeMap::new(),
            replicator: Replicator::new(records, history, term, fence.owner(), self.timeouts),
            held: VecDeque::new(),
            unsent_tasks: Vec::new(),
            safe_position: SafePosition::default(),
        };
        let safe_position = desk.safe_position.clone();
        *self.office.lock().unwrap() =
            Some(Office { letters, next_id: Arc::default(), safe_position });
        let node = self.clone();
        self.runtime.spawn_boxed(Box::pin(async move {
            let attendance = Mutex::new(desk.leader.attendance());
            let Err(why) = tokio::select! {
                biased;
                ended = node.keep_lease(lease) => ended,
                ended = node.stay_reachable(fence.revision(), &attendance) => ended,
                ended = node.lead(fence, desk, inbox, &attendance) => ended,
            };
            tracing::warn!("no longer leading term {term}: {why}");
            *node.office.lock().unwrap() = None;
            let _ = node.etcd.revoke(lease).await;
        }));
        Ok(())
    }

    async fn lead(
        self: &Arc<Self>,
        fence: Fence,
        mut desk: Desk,
        mut inbox: mpsc::Receiver<Letter>,
        attendance: &Mutex<Attendance>,
    ) -> Result<Infallible> {
        let mut transaction = Box::pin(Fuse::terminated());
        let mut updates = FuturesUnordered::new();
        let mut letters = Vec::new();
        loop {
            for action in desk.leader.advance(self.runtime.now()) {
                match action {
                    Action::Transact { sequence, writes } => {
                        let changes = desk.replicator.begin(writes);
                        transaction.set(self.clone().write_fenced(fence, sequence, changes).fuse())
                    }
                    action => desk.deliver_or_hold(action),
                }
            }
            // Until the nodes have had time to join, one of them may yet show that etcd has gone back.
            if desk.leader.is_settled() {
                let send = |update| async move { (self.send_update(&update).await, update) };
                updates
                    .extend(desk.replicator.next_updates(self.runtime.now()).into_iter().map(send));
                desk.release(desk.replicator.safe_position(self.runtime.now()));
            }
            *attendance.lock().unwrap() = desk.leader.attendance();
            tokio::select! {
                biased;
                written = &mut transaction => {
                    written?;
                    desk.replicator.confirm();
                    letters.push(Letter::Plain(Event::Confirmed));
                }
                Some((result, update)) = updates.next() => {
                    desk.replicator.finish(self.runtime.now(), &update, result);
                }
                _ = inbox.recv_many(&mut letters, MAX_EVENTS) => {}
                () = self.runtime.sleep(self.timeouts.beat() / 4) => {}
            }
            letters.extend(desk.unsent_tasks.drain(..).map(Letter::Plain));
            for letter in letters.drain(..) {
                match desk.open(letter) {
                    Ok(event) => desk.leader.handle(self.runtime.now(), event),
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
                Err(error) if self.runtime.now() > renewed_at + 2 * self.timeouts.lease => {
                    return Err(error);
                }
                Err(error) => tracing::warn!("cannot renew the leader's lease: {error}"),
            }
            self.runtime.sleep(self.timeouts.lease / 8).await;
        }
        // A transaction that is on its way gets its answer, so that its rejection is on record.
        self.runtime.sleep(self.timeouts.beat()).await;
        Err(Error::fenced("its lease has expired"))
    }

    /// A leader that etcd can hear, but most workers cannot, makes way for one of them. At a tie
    /// it stays if it can do without them, or two halves would take it from each other for ever.
    /// Even a few are enough once it has been able to run nothing without them for a while.
    async fn stay_reachable(
        &self,
        term: Revision,
        attendance: &Mutex<Attendance>,
    ) -> Result<Infallible> {
        const SILENCES_STALLED: u32 = 5;
        let mut stalls = 0;
        loop {
            self.runtime.sleep(self.timeouts.silence).await;
            let Attendance { up, known, needs_the_rest, is_stalled } = *attendance.lock().unwrap();
            stalls = if is_stalled { stalls + 1 } else { 0 };
            let has_stalled = stalls >= SILENCES_STALLED;
            let most_borne = if has_stalled { 0 } else { up.saturating_sub(needs_the_rest.into()) };
            if (has_stalled || 2 * up <= known)
                && self.complaints(term).await.is_ok_and(|complaints| complaints > most_borne)
            {
                self.abstain();
                return Err(Error::unavailable("nodes that it needs cannot reach it"));
            }
        }
    }

    pub(crate) async fn serve_session(
        &self,
        connection: &mut Connection,
        hello: Box<Hello>,
    ) -> Result<()> {
        let Some(office) = self.office.lock().unwrap().clone() else {
            return connection.reply::<Welcome>(Err(out_of_office(()))).await;
        };
        let (session, (welcome, welcomed), (orders, unsent)) =
            (office.new_id(), oneshot::channel(), mpsc::unbounded_channel());
        office
            .post(Letter::Join(session, hello, SessionEnd { welcome: Some(welcome), orders }))
            .await?;
        let run = async {
            let welcome = connection.keep_waiting(welcomed).await?.map_err(out_of_office).flatten();
            connection.reply(welcome.clone()).await?;
            welcome?;
            tokio::select! {
                biased;
                ended = self.send_orders(&mut connection.sender, unsent, &office) => ended,
                ended = take_reports(&mut connection.receiver, &office, session) => ended,
            }
        };
        let Err(why) = run.await;
        office.post(Letter::Plain(Event::Left(session))).await?;
        Err(why)
    }

    async fn send_orders(
        &self,
        sender: &mut Sender,
        mut unsent: mpsc::UnboundedReceiver<Order>,
        office: &Office,
    ) -> Result<Infallible> {
        let (mut told, mut next_telling) = (None, self.runtime.now());
        loop {
            let mut orders = Vec::new();
            tokio::select! {
                biased;
                _ = unsent.recv_many(&mut orders, MESSAGES_AT_ONCE) => {}
                () = async { self.runtime.sleep(self.timeouts.beat()).await } => {
                    orders.push(Order::Beat);
                }
            }
            if orders.is_empty() {
                return Err(out_of_office(()));
            }
            // At most once a heartbeat, because the node writes it to its disk.
            let position = *office.safe_position.lock().unwrap();
            if position != told && self.runtime.now() >= next_telling {
                (told, next_telling) = (position, self.runtime.now() + self.timeouts.beat());
                orders.extend(position.map(Order::Position));
            }
            sender.send_all(&orders).await?;
        }
    }
}

async fn take_reports(
    receiver: &mut Receiver,
    office: &Office,
    session: SessionId,
) -> Result<Infallible> {
    loop {
        office.post(Letter::Plain(Event::Reported(session, receiver.receive().await?))).await?;
    }
}
