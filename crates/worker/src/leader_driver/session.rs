//! How the nodes' sessions and the clients' requests reach the leader that runs on this node.

use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use rotamax_base::{Caller, Error, Result};
use rotamax_leader::{Event, SessionId};
use rotamax_runtime::{Connection, Receiver, Responder, Sender};
use rotamax_wire::{ClientRequest, ClientResponse, Command, Hello, Join, Report};
use tokio::sync::{Semaphore, mpsc, oneshot};

use super::{
    LeaderDriver,
    dispatcher::{Message, SafePosition, SessionEnd},
};
use crate::{
    bulletins::Listener,
    call::{CallError, Served},
    reports::MESSAGES_AT_ONCE,
};

/// This many long reports may wait for the leader. Otherwise the nodes that join together could send
/// it the lists of all their copies faster than it can sift them.
pub(super) const MAX_LONG_REPORTS: usize = 64;
/// A report of more copies than this is long.
const SHORT_REPORT_COPIES: usize = 8;
/// Beyond this many sessions, nodes join a leader whose records are in a state only at moments that are
/// [`JOINING_TURN`] apart. A crowd's records then share a few entries.
const SESSIONS_WITHOUT_TURNS: usize = 16;
const JOINING_TURN: Duration = Duration::from_millis(250);
/// About this many followers are asked to try a silent state in each heartbeat.
const PROBERS: u64 = 3;
/// Once the state has been silent for this many leases, requests are turned away. After the second many, so are the
/// nodes that wait to join, because another may lead by now.
const SILENT_LEASES: [u32; 2] = [2, 5];

/// Sends messages to the leader of one term. Once that term has ended, every call fails.
#[derive(Clone)]
pub(crate) struct LeaderHandle {
    messages: mpsc::Sender<Message>,
    next_id: Arc<AtomicU64>,
    long_reports: Arc<Semaphore>,
    safe_position: SafePosition,
    cluster: u64,
    /// Each session holds a weak reference to this, so that they can be counted.
    sessions: Arc<()>,
}

impl LeaderHandle {
    pub(super) fn new(
        messages: mpsc::Sender<Message>,
        safe_position: SafePosition,
        cluster: u64,
    ) -> Self {
        let long_reports = Arc::new(Semaphore::new(MAX_LONG_REPORTS));
        Self {
            messages,
            next_id: Arc::default(),
            long_reports,
            safe_position,
            cluster,
            sessions: Arc::default(),
        }
    }

    /// The identity of the cluster that it leads.
    pub fn cluster(&self) -> u64 {
        self.cluster
    }

    fn session_count(&self) -> usize {
        Arc::weak_count(&self.sessions)
    }

    fn new_id(&self) -> u64 {
        self.next_id.fetch_add(1, Ordering::Relaxed)
    }

    async fn send(&self, message: Message) -> Result<()> {
        self.messages.send(message).await.map_err(stepped_down)
    }

    /// Gives the leader a client's request, and waits for its response.
    pub async fn ask(&self, caller: Caller, request: ClientRequest) -> Result<ClientResponse> {
        let (reply, response) = oneshot::channel();
        self.send(Message::Ask(self.new_id(), caller, request, reply)).await?;
        response.await.map_err(stepped_down)?
    }
}

impl LeaderDriver {
    /// Fails if this node leads, and yet could confirm no answer at present.
    pub fn check_state_answers(&self) -> Result<()> {
        match self.state_is_silent_for(SILENT_LEASES[0]) {
            true => Err(silent_state()),
            false => Ok(()),
        }
    }

    async fn await_silent_state(&self) {
        if self.log_facts().is_none() {
            return std::future::pending().await;
        }
        while !self.state_is_silent_for(SILENT_LEASES[1]) {
            self.runtime.sleep(self.timeouts.etcd_lease).await;
        }
    }

    /// Serves [`Join`], and then carries the node's session until either side ends it.
    pub async fn serve_session(
        &self,
        mut connection: Responder<'_, Join>,
        hello: Box<Hello>,
    ) -> Served {
        *self.has_been_called.lock().unwrap() |= hello.spec.peer.name != self.this_node.name;
        if self.log_facts().is_some() {
            // Reading the records may take long, and a node that is refused would take that for a fault.
            drop(connection.keep_waiting(self.standing.lock()).await?);
        }
        let handle = self.handle().ok_or_else(|| CallError::Refused(stepped_down(())))?;
        let (_counted, is_own) =
            (Arc::downgrade(&handle.sessions), hello.spec.peer.name == self.this_node.name);
        if self.log_facts().is_some() && handle.session_count() > SESSIONS_WITHOUT_TURNS {
            let turn = JOINING_TURN.min(self.timeouts.heartbeat());
            let passed = self.runtime.now().as_nanos() % turn.as_nanos();
            self.runtime.sleep(turn - Duration::from_nanos(passed as u64)).await;
        }
        let (welcome, welcomed) = oneshot::channel();
        let (commands, unsent) = mpsc::unbounded_channel();
        let (process, for_bulletins) = (hello.spec.incarnation, commands.downgrade());
        let (session, end) = (handle.new_id(), SessionEnd { welcome: Some(welcome), commands });
        handle.send(Message::Join(session, hello, end)).await?;
        let run = async {
            let welcome = async {
                tokio::select! {
                    biased;
                    welcome = welcomed => welcome.map_err(stepped_down).flatten(),
                    () = self.await_silent_state() => Err(silent_state()),
                }
            };
            let welcome = connection.keep_waiting(welcome).await?;
            connection.reply(welcome.clone()).await?;
            welcome?;
            let listener = self.bulletins.listener(process);
            let Connection { sender, receiver } = &mut *connection;
            tokio::select! {
                biased;
                never = listener.keep_informed(for_bulletins) => match never {},
                ended = self.send_commands(sender, unsent, &handle, is_own) => ended,
                ended = self.take_reports(receiver, &handle, session, &listener) => ended,
            }
        };
        let Err(why) = run.await;
        handle.send(Message::Plain(Event::Left(session))).await?;
        Err(CallError::Broken(why))
    }

    /// Sends the leader's commands, and a heartbeat whenever there has been none for a while.
    async fn send_commands(
        &self,
        sender: &mut Sender,
        mut unsent: mpsc::UnboundedReceiver<Command>,
        handle: &LeaderHandle,
        is_own: bool,
    ) -> Result<Infallible> {
        let (mut told, mut next_telling) = (None, self.runtime.now());
        let mut of_state = self.log_facts().map(|_| ToldOfState::default());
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
            // The position is sent at most once a heartbeat, because the node writes it to its
            // disk.
            let position = *handle.safe_position.lock().unwrap();
            if position != told && self.runtime.now() >= next_telling {
                (told, next_telling) = (position, self.runtime.now() + self.timeouts.heartbeat());
                commands.extend(position.map(Command::LogPosition));
            }
            if let Some(told) = &mut of_state {
                // A task may name a node that has just been admitted, so these go first.
                commands.splice(..0, self.news_of_state(told, handle.session_count(), is_own));
            }
            sender.send_all(&commands).await?;
        }
    }

    /// Returns what a node must be told so that it need not ask the state itself.
    fn news_of_state(&self, told: &mut ToldOfState, sessions: usize, is_own: bool) -> Vec<Command> {
        let (mut news, keys) = (Vec::new(), self.machine.admitted_keys(told.keys));
        if !keys.is_empty() {
            told.keys += keys.len();
            news.push(Command::Admit(keys));
        }
        if sessions.abs_diff(told.sessions) > told.sessions / 4 {
            told.sessions = sessions;
            news.push(Command::Crowd(sessions as u32));
        }
        if self.state_is_silent_for(1) && self.runtime.now() >= told.next_warning {
            told.next_warning = self.runtime.now() + self.timeouts.heartbeat() * 7 / 8;
            let probe = !is_own && self.runtime.random() % (sessions as u64) < PROBERS;
            news.push(Command::StateIsSilent { probe });
        }
        news
    }

    async fn take_reports(
        &self,
        receiver: &mut Receiver,
        handle: &LeaderHandle,
        session: SessionId,
        listener: &Listener<'_>,
    ) -> Result<Infallible> {
        loop {
            let Some(report) = listener.sift(receiver.receive().await?) else { continue };
            let copies = match &report {
                Report::Stored(copies) => copies.len(),
                Report::Deferred(_, copies) => copies.len(),
                Report::StateIsQuick(is_quick) => {
                    self.note_testimony(*is_quick);
                    continue;
                }
                _ => 0,
            };
            let event = Event::Reported(session, report);
            let message = if copies > SHORT_REPORT_COPIES {
                let place = handle.long_reports.clone().acquire_owned().await;
                Message::Long(event, place.expect("the semaphore is never closed"))
            } else {
                Message::Plain(event)
            };
            handle.send(message).await?;
        }
    }
}

/// What one session has been told about the state.
#[derive(Default)]
struct ToldOfState {
    keys: usize,
    sessions: usize,
    next_warning: Duration,
}

fn silent_state() -> Error {
    Error::unavailable("the --state does not answer the leader at the moment")
}

fn stepped_down<T>(_: T) -> Error {
    Error::unavailable("the leader has stepped down")
}
