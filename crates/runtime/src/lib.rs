//! Everything that a node or a client needs from the world: time, threads, sockets, a disk and
//! etcd. `rotamax-transport` and `rotamax-server` supply the real things and `rotamax-sim` simulated ones,
//! so the code that uses these traits is the same in production and in the simulator.
//!
//! That code must not reach round them: no `tokio::spawn`, no `tokio::time`, no unbiased
//! `select!`, no iteration over a `HashMap`.

mod dialer;
mod disk;
mod etcd;
mod framing;
mod runtime;

pub use async_trait::async_trait;
pub use dialer::{Call, Dialer, Network};
pub use disk::{Disk, NewFile, OpenFile};
pub use etcd::{Compare, Etcd, KeyValue, LeaseId, Operation, Transaction, Verdict};
pub use framing::{
    Connection, Duplex, LONGEST_WAIT, MAX_FRAME_BYTES, PIECE_BYTES, Receiver, Sender, Stream,
    WRITE_BYTES, check_message_size,
};
pub use runtime::{Runtime, Spawned};
