//! Lets a new leader know which members are not worth waiting for.
//!
//! Where machines are reclaimed, some members are always down, and each new leader would give them a whole
//! failure timeout to find it. So every node is told which members are away, and tells its own leader if it
//! is elected. Nothing is recorded, so after a restart of the cluster all the members are waited for.

use std::{collections::BTreeSet, sync::Arc};

use rotamax_wire::{Command, NodeName};

use super::{Member, Membership};
use crate::{Action, SessionId};

/// A longer list is not sent to every node.
const MOST_AWAY: usize = 128;

#[derive(Default)]
pub(super) struct Departures {
    /// The members that were away under the last leader, in order.
    inherited: Arc<[NodeName]>,
    /// Those that are away now, and the sessions that have been told so.
    announced: Arc<[NodeName]>,
    told: BTreeSet<SessionId>,
}

impl Membership {
    /// Takes the last leader's list of the members that were down or leaving.
    pub fn expect_away(&mut self, nodes: Arc<[NodeName]>) {
        self.departures.inherited = nodes;
    }

    pub(super) fn is_expected(&self, node: &NodeName) -> bool {
        self.departures.inherited.binary_search(node).is_err()
    }

    /// Tells the nodes which members are down or leaving, if that is news. Call it at each review.
    pub fn announce_departures(&mut self, actions: &mut Vec<Action>) {
        let away = self.iter().filter(|it| it.session.is_none() || it.leaving.is_some());
        let mut away = Vec::from_iter(away.map(Member::name).cloned());
        // If so many seem to be away, this leader may be the one that is cut off.
        if 2 * away.len() >= self.len() || away.len() > MOST_AWAY {
            away.clear();
        }
        let Departures { announced, told, .. } = &mut self.departures;
        if **announced != *away {
            (*announced, *told) = (away.into(), BTreeSet::new());
        } else if announced.is_empty() {
            return;
        }
        let sessions = self.members.values().filter(|it| it.up).filter_map(|it| it.session);
        let tell = |session| Action::Command(session, Command::MembersAreAway(announced.clone()));
        actions.extend(sessions.filter(|&session| told.insert(session)).map(tell));
    }
}
