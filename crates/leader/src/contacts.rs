//! Tells every node the addresses of a few members, which it passes on to its clients. So a client
//! that keeps asking finds the cluster even after all the machines that it was given have been replaced.

use std::{collections::BTreeSet, sync::Arc};

use rotamax_wire::Command;

use crate::{Action, SessionId, cluster::Cluster};

/// They are the first on the hash ring, whose order is unrelated to the machines' racks and ages. So the
/// list seldom changes while many nodes join.
const MOST_CONTACTS: usize = 8;

#[derive(Default)]
pub(crate) struct Contacts {
    addresses: Arc<[Arc<str>]>,
    /// The sessions that have been sent those.
    told: BTreeSet<SessionId>,
}

impl Contacts {
    pub fn review(&mut self, cluster: &mut Cluster) {
        let members = &cluster.members;
        let ring = members.hash_ring().iter().map(|name| &members[name]);
        let present =
            Vec::from_iter(ring.take(MOST_CONTACTS).map(|it| it.spec.peer.address.clone()));
        if *self.addresses != *present {
            *self = Self { addresses: present.into(), told: BTreeSet::new() };
        }
        let sessions = BTreeSet::from_iter(members.up().filter_map(|member| member.session));
        let command =
            |&session| Action::Command(session, Command::Contacts(self.addresses.clone()));
        cluster.actions.extend(sessions.difference(&self.told).map(command));
        self.told = sessions;
    }
}
