//! Delivers the leader's actions to the sessions and the clients that they are for. It does no I/O.
//!
//! A response or a removal is held back until the replicas have saved the records behind it. If
//! etcd then loses those records, a recovery brings them back, so no client has seen anything that
//! is lost, and no file has been removed that the recovered records still need. If no node can save
//! them, jobs must still be deleted and users revoked, so the response goes out and says so.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::{Arc, Mutex},
    time::Duration,
};

use rotamax_base::{Caller, Error, ErrorKind, Result};
use rotamax_leader::{Action, Event, RequestId, SessionId};
use rotamax_runtime::check_message_size;
use rotamax_wire::{
    ClientRequest, ClientResponse, Command, GuardedReply, Hello, LEADER_IS_WAITING, LogPosition,
    NodeName, Report, Welcome,
};
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};

use crate::records::{Alarm, Replicator};

/// The cluster's view names this many of the nodes that are of another cluster.
const STRANGERS_SHOWN: usize = 16;

/// The latest log position that enough replicas have saved. Every session passes it on to its node.
pub(super) type SafePosition = Arc<Mutex<Option<LogPosition>>>;

/// An event for the state machine, with the channel for its reply if it has one.
pub(super) enum Message {
    Plain(Event),
    /// A report that lists many copies, and its place among the few that may wait for the leader.
    Long(Event, OwnedSemaphorePermit),
    Join(SessionId, Box<Hello>, SessionEnd),
    Ask(RequestId, Caller, ClientRequest, oneshot::Sender<Result<ClientResponse>>),
}

/// The channels through which the leader reaches one session.
pub(super) struct SessionEnd {
    pub welcome: Option<oneshot::Sender<Result<Welcome>>>,
    /// This queue needs no limit. It holds at most a command or two for each task, and a node that
    /// stops reading is dropped after one failure timeout.
    pub commands: mpsc::UnboundedSender<Command>,
}

/// The sessions and the clients that wait to hear from the leader, and the actions that are held
/// back from them. Pass each message through [`accept`](Self::accept), and each action but a
/// transaction to [`deliver_or_hold`](Self::deliver_or_hold).
pub(super) struct Dispatcher {
    sessions: BTreeMap<SessionId, SessionEnd>,
    waiting_clients: BTreeMap<RequestId, oneshot::Sender<Result<ClientResponse>>>,
    /// Those of the waiting requests that change the records.
    changes: BTreeSet<RequestId>,
    /// The nodes that this leader refused as being of another cluster when they last tried to join.
    strangers: BTreeSet<NodeName>,
    replicator: Replicator,
    /// Responses and removals, each with the position that must be safe before it goes out.
    held: VecDeque<(LogPosition, Action)>,
    /// The failures of tasks that could not be sent, which the leader has yet to hear of.
    unsent_tasks: Vec<Event>,
    safe_position: SafePosition,
    /// Until this time, a node may yet join and show that etcd has gone back.
    in_doubt_until: Duration,
    /// See [`rotamax_leader::Leader::awaits_newer_nodes`].
    awaits_newer_nodes: bool,
}

impl Dispatcher {
    pub fn new(replicator: Replicator) -> Self {
        let (sessions, waiting_clients, held, unsent_tasks, safe_position) = Default::default();
        let (changes, strangers) = Default::default();
        Self {
            sessions,
            waiting_clients,
            changes,
            strangers,
            replicator,
            held,
            unsent_tasks,
            safe_position,
            in_doubt_until: Duration::ZERO,
            awaits_newer_nodes: false,
        }
    }

    /// Turns requests away until `time`, because the records may be from an old snapshot of etcd.
    pub fn doubt_until(&mut self, time: Duration) {
        self.in_doubt_until = time;
    }

    /// Turns requests away for the same reason, for as long as a new leader `awaits` such nodes.
    pub fn set_awaits_newer_nodes(&mut self, awaits: bool) {
        self.awaits_newer_nodes = awaits;
    }

    pub fn is_in_doubt(&self, now: Duration) -> bool {
        self.awaits_newer_nodes || now < self.in_doubt_until
    }

    /// Returns the replicator, which the caller must tell of transactions and of updates' results.
    pub fn replicator(&mut self) -> &mut Replicator {
        &mut self.replicator
    }

    /// Returns a handle to the safe position, which [`release_held`](Self::release_held) advances.
    pub fn safe_position(&self) -> SafePosition {
        self.safe_position.clone()
    }

    /// Returns a failure for each task that was too long to send, for the leader to handle.
    pub fn take_unsent_tasks(&mut self) -> impl Iterator<Item = Message> {
        self.unsent_tasks.drain(..).map(Message::Plain)
    }

    /// Remembers where the reply to a message goes, and returns its event, unless it is a request
    /// that has been turned away. It fails if a node that is joining shows that etcd has lost changes.
    pub fn accept(&mut self, now: Duration, message: Message) -> Result<Option<Event>, Alarm> {
        Ok(Some(match message {
            Message::Plain(event) => {
                if let Event::Left(session) = event {
                    self.sessions.remove(&session);
                    self.replicator.remove(session);
                }
                event
            }
            Message::Long(event, _place) => event,
            Message::Join(session, mut hello, end) => {
                self.replicator.admit(session, &mut hello)?;
                let (name, own) = (&hello.spec.peer.name, self.replicator.position().cluster());
                self.strangers.remove(name);
                if hello.cluster.is_some_and(|it| it != own)
                    && self.strangers.len() < STRANGERS_SHOWN
                {
                    self.strangers.insert(name.clone());
                }
                self.sessions.insert(session, end);
                Event::Joined(session, hello)
            }
            // It is not held, since a client learns how long to keep trying only from a reply.
            Message::Ask(_, _, request, reply)
                if self.is_in_doubt(now) && !matches!(request, ClientRequest::GetCluster(_)) =>
            {
                let _ = reply.send(Err(Error::unavailable(LEADER_IS_WAITING)));
                return Ok(None);
            }
            Message::Ask(id, caller, request, reply) => {
                self.waiting_clients.insert(id, reply);
                self.changes.extend(is_change(&request).then_some(id));
                Event::Requested(id, caller, request)
            }
        }))
    }

    /// Delivers an action, unless it would be wrong or harmful if etcd then lost the records behind
    /// it. Such an action waits for [`release_held`](Self::release_held).
    pub fn deliver_or_hold(&mut self, mut action: Action) {
        let must_wait = match &mut action {
            Action::ClientResponse(_, Ok(ClientResponse::GetCluster(view))) => {
                let safe = self.safe_position.lock().unwrap().unwrap_or(self.replicator.position());
                view.record_replicas = self.replicator.replicas_at(safe) as u64;
                view.strangers = self.strangers.iter().cloned().collect();
                false
            }
            Action::ClientResponse(_, Err(error)) => error.kind != ErrorKind::Unavailable,
            Action::Command(session, Command::SetLeaving(leaving)) => {
                self.replicator.set_leaving(*session, leaving.is_some());
                false
            }
            Action::Command(session, Command::TakeNotice(number)) => {
                self.replicator.set_notice(*session, *number);
                false
            }
            Action::ClientResponse(..)
            | Action::Command(_, Command::Remove(_) | Command::Drained) => true,
            _ => false,
        };
        if must_wait {
            self.held.push_back((self.replicator.position(), action));
        } else {
            self.deliver(action);
        }
    }

    /// Delivers the held actions whose records the replicas have now saved. A removal may have
    /// been held for long, so it is replaced by the commands that `check_removal` gives for it.
    pub fn release_held(
        &mut self,
        now: Duration,
        mut check_removal: impl FnMut(SessionId, Vec<u64>) -> Vec<Command>,
    ) {
        let safe = {
            let mut shared = self.safe_position.lock().unwrap();
            *shared = self.replicator.safe_position(now).max(*shared);
            *shared
        };
        while let Some((needs, action)) = self.held.pop_front_if(|(needs, _)| Some(*needs) <= safe)
        {
            let action = match action {
                Action::ClientResponse(id, Ok(response))
                    if self.changes.contains(&id) && self.replicator.is_only_in_etcd(needs) =>
                {
                    let reply = GuardedReply::OnlyInEtcd(response);
                    Action::ClientResponse(id, Ok(ClientResponse::Guarded(reply.into())))
                }
                Action::Command(session, Command::Remove(numbers)) => {
                    for command in check_removal(session, numbers) {
                        self.deliver(Action::Command(session, command));
                    }
                    continue;
                }
                action => action,
            };
            self.deliver(action);
        }
    }

    /// Returns `None` if the session or the client has gone away, which needs no handling.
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
                self.changes.remove(&id);
                self.waiting_clients.remove(&id)?.send(response).ok()
            }
            Action::Transact { .. } => unreachable!("transactions go to etcd"),
        }
    }
}

/// Whether a request may change the records. A guarded one that names no revision only asks for it.
fn is_change(request: &ClientRequest) -> bool {
    use ClientRequest::{CancelJob, DeleteJob, Guarded, SubmitJob, SubmitScoring};
    matches!(request, SubmitJob(_) | SubmitScoring(_) | CancelJob(_) | DeleteJob(_))
        || matches!(request, Guarded(guarded) if guarded.revision.is_some())
}
