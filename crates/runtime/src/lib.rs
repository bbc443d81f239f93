//! Traits for everything that a node or a client needs from outside its own memory: time, threads,
//! sockets, a disk and etcd. `rotamax-transport` and `rotamax-server` implement them for real, and
//! `rotamax-sim` simulates them, so the same code runs in production and in the simulator. This
//! crate also has the framing of messages ([`Connection`]) and the reuse of connections
//! ([`Dialer`]).
//!
//! The simulator can replay a run only if that code is deterministic. So it must not use
//! `tokio::spawn`, `tokio::time` or an unbiased `select!`, or iterate over a `HashMap`.

#![warn(missing_docs)]

mod call;
mod dialer;
mod disk;
mod etcd;
mod framing;
mod runtime;

pub use async_trait::async_trait;
pub use call::Responder;
pub use dialer::{Call, Dialer, Network};
pub use disk::{Disk, NewFile, OpenFile};
pub use etcd::{Compare, Etcd, KeyValue, LeaseId, LogFacts, Operation, Transaction, Verdict};
pub use framing::{
    Connection, Duplex, Frame, Handshake, LONGEST_WAIT, MAX_FRAME_BYTES, PIECE_BYTES,
    PROGRESS_INTERVAL, Receiver, SHORT_REPLY_BYTES, STEP_BYTES, Sender, Stream, WRITE_BYTES,
    check_message_size, encoded_bytes, undecodable,
};
pub use runtime::{Runtime, STACK_BYTES, Spawned, WorkTime};
