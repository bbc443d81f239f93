//! The leader's inputs and outputs.

use rotamax_base::{Caller, Result};
use rotamax_wire::{ClientRequest, ClientResponse, Command, Hello, Report, Welcome, record::Key};

/// Names one connection from a node to the leader. The caller chooses it, and must never reuse it.
pub type SessionId = u64;

/// Names one request from a client, so that the response can be routed back. The caller chooses it.
pub type RequestId = u64;

/// A change to one record in etcd: its key, and its new value or `None` to delete it.
pub type Write = (Key, Option<Vec<u8>>);

/// Something that has happened, to be given to [`Leader::handle`](crate::Leader::handle).
#[derive(Debug)]
pub enum Event {
    /// A node has opened a session. The leader answers with [`Action::Welcome`].
    Joined(SessionId, Box<Hello>),
    /// A node has sent a report in its session.
    Reported(SessionId, Report),
    /// A session's connection has broken, or has been silent for the failure timeout.
    Left(SessionId),
    /// A client has made a request. The leader answers with [`Action::ClientResponse`].
    Requested(RequestId, Caller, ClientRequest),
    /// etcd has accepted the latest [`Action::Transact`].
    Confirmed,
}

/// Something that the caller of [`Leader::advance`](crate::Leader::advance) must do.
#[derive(Debug)]
pub enum Action {
    /// Tell a node that has opened a session whether it may join.
    Welcome(SessionId, Result<Welcome>),
    /// Send a command to the node of this session.
    Command(SessionId, Command),
    /// Close this session's connection, because its node has opened another.
    Close(SessionId),
    /// Answer a client's request.
    ClientResponse(RequestId, Result<ClientResponse>),
    /// Apply these writes to etcd in one transaction, on condition that this leader's term is still
    /// the latest and that no later transaction has been applied.
    ///
    /// Retry until etcd gives a definite answer. If it accepts, send [`Event::Confirmed`]. If it
    /// refuses, this leader has been replaced, and must be dropped.
    Transact {
        /// Counts this leader's transactions from 1, so that a delayed retry can be recognised.
        sequence: u64,
        /// The changes. If there are none, the transaction only checks the term.
        writes: Vec<Write>,
    },
}
