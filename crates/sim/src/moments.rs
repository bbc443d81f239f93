//! Instants at which a fault is most likely to do harm. Whoever waits for one runs before any node
//! takes another step.

use std::cell::RefCell;

use futures::channel::oneshot;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    /// A leader has won an election, and does not know it yet.
    Elected,
    /// A job has been recorded, and its client has not been told.
    Submitted,
    /// A node has written a copy without an fsync: a step of ingest, or a part of a lap.
    ScratchWritten,
    /// A node has fsynced the only copy of an object.
    FirstCopy,
    /// A node is being asked for the output of a stage.
    Transfer,
    /// A worker has reported saved class blocks, and the leader has not heard. It names the leader.
    BeforeAccept,
    /// A transaction that commits an epoch has left the leader, and has not reached etcd.
    BeforeCommit,
    /// etcd has applied a commit, and the leader has not heard.
    AfterCommit,
    /// A node has removed a copy.
    Removed,
}

thread_local! {
    static WAITING: RefCell<Vec<(Moment, oneshot::Sender<usize>)>> = RefCell::default();
}

pub fn reset() {
    WAITING.take();
}

impl Moment {
    pub const ALL: [Self; 9] = [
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

    /// Waits for it, and returns the node to which it happened.
    pub async fn comes(self) -> usize {
        let (tell, told) = oneshot::channel();
        WAITING.with_borrow_mut(|waiting| waiting.push((self, tell)));
        told.await.expect("waiters are told before they are dropped")
    }

    pub(crate) fn is_awaited(self) -> bool {
        WAITING.with_borrow(|waiting| waiting.iter().any(|(moment, _)| *moment == self))
    }

    pub(crate) fn announce(self, node: usize) {
        WAITING.with_borrow_mut(|waiting| {
            for (_, tell) in waiting.extract_if(.., |(moment, _)| *moment == self) {
                let _ = tell.send(node);
            }
        });
    }
}
