//! Keeps track of which nodes may still serve users by an earlier list than the leader's.
//!
//! A node in a session confirms each list. One whose session has ended may be running, and goes on by its
//! last list for [`Timeouts::users_trusted_for`].

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rotamax_wire::{NodeName, Peer, Timeouts};

use crate::SessionId;

#[derive(Default)]
pub(crate) struct Audience {
    /// Each session's node, and how many lists it has yet to confirm.
    sessions: BTreeMap<SessionId, (Peer, u32)>,
    /// By its address, each node that has no session, and when it stops trusting its list.
    cut_off: BTreeMap<Arc<str>, (NodeName, Duration)>,
}

impl Audience {
    /// Notes a node that has heard from no leader since `now`.
    pub fn note_cut_off(&mut self, node: Peer, now: Duration, timeouts: Timeouts) {
        // A leader that has been replaced may keep its followers for a little longer.
        let slack = timeouts.etcd_lease + timeouts.failure_timeout;
        self.cut_off.retain(|_, (_, until)| now <= *until);
        self.cut_off.insert(node.address, (node.name, now + timeouts.users_trusted_for() + slack));
    }

    /// Notes a new session. No earlier process can still be serving at its address.
    pub fn begin_session(&mut self, session: SessionId, node: Peer) {
        self.cut_off.remove(&node.address);
        self.sessions.insert(session, (node, 0));
    }

    pub fn end_session(&mut self, session: SessionId, now: Duration, timeouts: Timeouts) {
        if let Some((node, _)) = self.sessions.remove(&session) {
            self.note_cut_off(node, now, timeouts);
        }
    }

    pub fn note_sent(&mut self, session: SessionId) {
        self.sessions.entry(session).and_modify(|(_, lists)| *lists += 1);
    }

    pub fn note_confirmed(&mut self, session: SessionId) {
        self.sessions.entry(session).and_modify(|(_, lists)| *lists = lists.saturating_sub(1));
    }

    /// A node that may not have the latest list, and may be trusting another.
    pub fn unaware(&self, now: Duration) -> Option<&NodeName> {
        let cut_off = self.cut_off.values().find(|(_, until)| now <= *until).map(|(name, _)| name);
        let slow = || self.sessions.values().find(|(_, lists)| *lists > 0).map(|(it, _)| &it.name);
        cut_off.or_else(slow)
    }
}
