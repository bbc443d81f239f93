//! Triggers, which are the events at which a fault is most likely to expose a bug.
//!
//! A test that waits for a trigger resumes before any node takes another step, so its fault lands
//! exactly at that event.

use std::cell::RefCell;

use futures::channel::oneshot;

/// An event that a test can wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trigger {
    /// A leader has won an election, and does not know it yet.
    Elected,
    /// A job has been recorded, and its client has not been told.
    Submitted,
    /// A node has written a copy without an fsync: a step of ingest, or a part of a lap.
    ScratchWritten,
    /// A node has fsynced the only copy of an object.
    FirstCopy,
    /// A node is offering the output of a stage to another.
    Transfer,
    /// A worker has reported that it saved class blocks, and the leader has not yet read the
    /// report. The node of this trigger is the leader.
    BeforeAccept,
    /// A transaction that commits an epoch has left the leader, and has not reached etcd.
    BeforeCommit,
    /// etcd has applied a commit, and the leader has not heard.
    AfterCommit,
    /// A node has removed a copy.
    Removed,
    /// A slice replica is being asked for its partial sums, by another that is merging them.
    Merge,
}

thread_local! {
    static WAITING: RefCell<Vec<(Trigger, oneshot::Sender<usize>)>> = RefCell::default();
}

pub fn reset() {
    WAITING.take();
}

impl Trigger {
    /// The triggers that a random scenario chooses from.
    pub const RANDOM: [Self; 9] = [
        Self::Elected,
        Self::Submitted,
        Self::ScratchWritten,
        Self::FirstCopy,
        Self::Transfer,
        Self::BeforeAccept,
        Self::BeforeCommit,
        Self::AfterCommit,
        Self::Removed,
    ];

    /// Waits for the next such event, and returns the node at which it happened.
    pub async fn wait(self) -> usize {
        let (sender, receiver) = oneshot::channel();
        WAITING.with_borrow_mut(|waiting| waiting.push((self, sender)));
        receiver.await.expect("waiters are told before they are dropped")
    }

    pub(crate) fn is_awaited(self) -> bool {
        WAITING.with_borrow(|waiting| waiting.iter().any(|(trigger, _)| *trigger == self))
    }

    /// Wakes everything that waits for this trigger.
    pub(crate) fn fire(self, node: usize) {
        WAITING.with_borrow_mut(|waiting| {
            for (_, sender) in waiting.extract_if(.., |(trigger, _)| *trigger == self) {
                let _ = sender.send(node);
            }
        });
    }
}
