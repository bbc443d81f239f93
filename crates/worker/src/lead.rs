//! The shell round the leader's state machine: its sessions, its clients, its lease and etcd.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering},
    },
};

use futures::{FutureExt, future::Fuse};
use rotamax_base::{Error, Result};
use rotamax_host::{Connection, LeaseId, Receiver, Sender};
use rotamax_protocol::{
    Answer, Hello, Order, Question, Term, Welcome,
    leader::{Action, Attendance, Event, Leader, QuestionId, SessionId},
};
use tokio::sync::{mpsc, oneshot};

use crate::{Node, election::Mandate, follow::MESSAGES_AT_ONCE};

/// When this many events are waiting, their senders wait too.
const MAX_EVENTS: usize = 4096;

/// The way in to the leader that runs on this node.
#[derive(Clone)]
pub(crate) struct Office {
    letters: mpsc::Sender<Letter>,
    next_id: Arc<AtomicU64>,
}

/// An event, and where any reply to it goes.
enum Letter {
    Plain(Event),
    Join(SessionId, Box<Hello>, SessionEnd),
    Ask(QuestionId, Question, oneshot::Sender<Result<Answer>>),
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

    pub async fn ask(&self, question: Question) -> Result<Answer> {
        let (reply, answer) = oneshot::channel();
        self.post(Letter::Ask(self.new_id(), question, reply)).await?;
        answer.await.map_err(out_of_office)?
    }
}

/// The leader, and those who are waiting to hear from it.
struct Desk {
    leader: Leader,
    sessions: BTreeMap<SessionId, SessionEnd>,
    askers: BTreeMap<QuestionId, oneshot::Sender<Result<Answer>>>,
}

impl Desk {
    fn open(&mut self, letter: Letter) -> Event {
        match letter {
            Letter::Plain(event) => {
                if let Event::Left(session) = event {
                    self.sessions.remove(&session);
                }
                event
            }
            Letter::Join(session, hello, end) => {
                self.sessions.insert(session, end);
                Event::Joined(session, hello)
            }
            Letter::Ask(id, question, reply) => {
                self.askers.insert(id, reply);
                Event::Asked(id, question)
            }
        }
    }

    /// Whoever has gone away in the meantime is simply not told.
    fn deliver(&mut self, action: Action) -> Option<()> {
        match action {
            Action::Welcome(session, welcome) => {
                self.sessions.get_mut(&session)?.welcome.take()?.send(welcome).ok()
            }
            Action::Order(session, order) => self.sessions.get(&session)?.orders.send(order).ok(),
            Action::Close(session) => self.sessions.remove(&session).map(drop),
            Action::Answer(id, answer) => self.askers.remove(&id)?.send(answer).ok(),
            Action::Transact { .. } => unreachable!("transactions go to etcd"),
        }
    }
}

impl Node {
    pub(crate) fn take_office(self: &Arc<Self>, mandate: Mandate) -> Result<()> {
        let Mandate { term, lease, records } = mandate;
        let (now, name) = (self.runtime.now(), self.spec.peer.name.clone());
        let leader = Leader::new(name, term, records, self.timeouts, now, self.runtime.random())?;
        tracing::info!("leading in term {term}");
        let (letters, inbox) = mpsc::channel(MAX_EVENTS);
        *self.office.lock().unwrap() = Some(Office { letters, next_id: Arc::default() });
        let node = self.clone();
        self.runtime.spawn_boxed(Box::pin(async move {
            let attendance = Mutex::new(leader.attendance());
            let desk = Desk { leader, sessions: BTreeMap::new(), askers: BTreeMap::new() };
            let Err(why) = tokio::select! {
                biased;
                ended = node.keep_lease(lease) => ended,
                ended = node.stay_reachable(term, &attendance) => ended,
                ended = node.lead(term, desk, inbox, &attendance) => ended,
            };
            tracing::warn!("no longer leading term {term}: {why}");
            *node.office.lock().unwrap() = None;
            let _ = node.etcd.revoke(lease).await;
        }));
        Ok(())
    }

    async fn lead(
        self: &Arc<Self>,
        term: Term,
        mut desk: Desk,
        mut inbox: mpsc::Receiver<Letter>,
        attendance: &Mutex<Attendance>,
    ) -> Result<Infallible> {
        let mut transaction = Box::pin(Fuse::terminated());
        let mut letters = Vec::new();
        loop {
            for action in desk.leader.advance(self.runtime.now()) {
                match action {
                    Action::Transact { sequence, writes } => {
                        transaction.set(self.clone().write_fenced(term, sequence, writes).fuse())
                    }
                    action => drop(desk.deliver(action)),
                }
            }
            *attendance.lock().unwrap() = desk.leader.attendance();
            tokio::select! {
                biased;
                written = &mut transaction => {
                    written?;
                    letters.push(Letter::Plain(Event::Confirmed));
                }
                _ = inbox.recv_many(&mut letters, MAX_EVENTS) => {}
                () = self.runtime.sleep(self.timeouts.beat() / 4) => {}
            }
            for letter in letters.drain(..) {
                let event = desk.open(letter);
                desk.leader.handle(self.runtime.now(), event);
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
        term: Term,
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
                self.allegiance.lock().unwrap().abstain_until =
                    self.runtime.now() + 4 * self.timeouts.silence;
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
                ended = self.send_orders(&mut connection.sender, unsent) => ended,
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
    ) -> Result<Infallible> {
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
