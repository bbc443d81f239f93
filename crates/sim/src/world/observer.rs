//! How the world tells the checker what happens in it, without depending on the checker.

use std::{cell::Cell, collections::BTreeMap, time::Duration};

use rotamax_base::Digest;
use rotamax_leader::Write;
use rotamax_wire::{Command, Report, Term};

/// etcd's records, by key.
pub type Records = BTreeMap<String, Vec<u8>>;

/// The functions that the disks, etcd and the network call as each event happens.
pub struct Observer {
    /// A node has removed an intact, fsynced copy, which its process has had since this time.
    /// Returns whether any job needs the object.
    pub removal: fn(node: usize, Digest, since: Duration) -> bool,
    /// etcd has applied a transaction. `term` is its sender's, if that node leads.
    pub transaction: fn(node: usize, term: Option<Term>, Vec<Write>),
    /// Returns whether `checkpoint` is to be called after every change.
    pub keeps_checkpoints: fn() -> bool,
    /// These are the records after this many changes.
    pub checkpoint: fn(changes: u64, Records),
    /// A recovery has ended, and claims that these were the records after this many changes.
    pub recovery: fn(changes: u64, Records),
    /// The leader is sending a command.
    pub command: fn(Command),
    /// A worker is sending a report to the leader.
    pub report: fn(leader: usize, Report),
}

thread_local! {
    static OBSERVER: Cell<Option<&'static Observer>> = const { Cell::new(None) };
}

pub(super) fn set(observer: &'static Observer) {
    OBSERVER.set(Some(observer));
}

pub(super) fn observer() -> &'static Observer {
    OBSERVER.get().expect("a simulation is running on this thread")
}
