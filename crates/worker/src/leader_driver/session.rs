//! How the nodes' sessions and the clients' requests reach the leader that runs on this node.

use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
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
const MAX_LONG_REPORTS: usize = 64;
/// A report of more copies than this is long.
const SHORT_REPORT_COPIES: usize = 8;

/// Sends messages to the leader of one term. Once that term has ended, every call fails.
#[derive(Clone)]
pub(crate) struct LeaderHandle {
    messages: mpsc::Sender<Message>,
    next_id: Arc<AtomicU64>,
    long_reports: Arc<Semaphore>,
    safe_position: SafePosition,
    cluster: u64,
}

impl LeaderHandle {
    pub(super) fn new(
        messages: mpsc::Sender<Message>,
        safe_position: SafePosition,
        cluster: u64,
    ) -> Self {
        let long_reports = Arc::new(Semaphore::new(MAX_LONG_REPORTS));
        Self { messages, next_id: Arc::default(), long_reports, safe_position, cluster }
    }

    /// The identity of the cluster that it leads.
    pub fn cluster(&self) -> u64 {
        self.cluster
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
    /// Serves [`Join`], and then carries the node's session until either side ends it.
    pub async fn serve_session(
        &self,
        mut connection: Responder<'_, Join>,
        hello: Box<Hello>,
    ) -> Served {
        *self.has_been_called.lock().unwrap() |= hello.spec.peer.name != self.this_node.name;
        let handle = self.handle().ok_or_else(|| CallError::Refused(stepped_down(())))?;
        let (welcome, welcomed) = oneshot::channel();
        let (commands, unsent) = mpsc::unbounded_channel();
        let (process, for_bulletins) = (hello.spec.incarnation, commands.downgrade());
        let (session, end) = (handle.new_id(), SessionEnd { welcome: Some(welcome), commands });
        handle.send(Message::Join(session, hello, end)).await?;
        let run = async {
            let welcome = connection.keep_waiting(welcomed).await?.map_err(stepped_down).flatten();
            connection.reply(welcome.clone()).await?;
            welcome?;
            let listener = self.bulletins.listener(process);
            let Connection { sender, receiver } = &mut *connection;
            tokio::select! {
                biased;
                never = listener.keep_informed(for_bulletins) => match never {},
                ended = self.send_commands(sender, unsent, &handle) => ended,
                ended = take_reports(receiver, &handle, session, &listener) => ended,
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
            // The position is sent at most once a heartbeat, because the node writes it to its
            // disk.
            let position = *handle.safe_position.lock().unwrap();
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
    handle: &LeaderHandle,
    session: SessionId,
    listener: &Listener<'_>,
) -> Result<Infallible> {
    loop {
        let Some(report) = listener.sift(receiver.receive().await?) else { continue };
        let copies = match &report {
            Report::Stored(copies) => copies.len(),
            Report::Deferred(_, copies) => copies.len(),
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

fn stepped_down<T>(_: T) -> Error {
    Error::unavailable("the leader has stepped down")
}
