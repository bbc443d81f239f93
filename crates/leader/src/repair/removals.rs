//! Has copies removed, and takes a removal back if it has become a risk while it was held.
//!
//! A removal waits for etcd and for the replicas of the records, which can take any time. Meanwhile
//! the same bytes may be saved and committed, or a copy that was to stay may be lost, or its node may begin to
//! leave. So each copy is checked again just before the command is sent.

use std::collections::BTreeMap;

use rotamax_wire::{Command, Durability, NodeName, Object, StoredCopy};

use super::NodeCopy;
use crate::{Action, SessionId, cluster::Cluster};

/// A copy that no longer counts, and whose node has not been told so.
struct Removal {
    number: u64,
    object: Object,
    /// The object's [`saved_copies`] that were to stay when this was decided.
    others: Box<[(SessionId, u64)]>,
    /// Whether the object was saved again between then and the last review.
    is_saved_again: bool,
}

/// The commands to remove copies that are being held.
#[derive(Default)]
pub(super) struct Removals {
    /// They are filed by their sessions and their first numbers.
    held: BTreeMap<(SessionId, u64), Vec<Removal>>,
    /// For the prefix of each of their objects' hashes, whether it was saved since the last review.
    saved: BTreeMap<u64, bool>,
}

/// The session and the number of each copy of the object that counts as saved.
fn saved_copies(cluster: &Cluster, object: Object) -> impl Iterator<Item = (SessionId, u64)> {
    let Cluster { members, replicas, .. } = cluster;
    let saved = replicas.of(&object.digest).iter().filter(|it| replicas.counts_as_saved(it));
    saved.filter_map(|it| Some((members[&it.node].session?, it.copy.number)))
}

impl Removals {
    /// How many copies they are for.
    pub fn copies(&self) -> usize {
        self.held.values().map(Vec::len).sum()
    }

    /// Notes copies that have just been written.
    pub fn note_saved(&mut self, copies: &[StoredCopy]) {
        for copy in copies.iter().filter(|it| it.durability == Durability::Fsynced) {
            self.saved.entry(copy.object.digest.prefix()).and_modify(|is_saved| *is_saved = true);
        }
    }

    /// Queues the commands to remove these copies, until etcd has confirmed that this leader still
    /// leads.
    pub fn start(&mut self, cluster: &mut Cluster, garbage: Vec<NodeCopy>) {
        self.held.retain(|&(session, _), _| cluster.members.node_of(session).is_some());
        for removal in self.held.values_mut().flatten() {
            removal.is_saved_again |= self.saved[&removal.object.digest.prefix()];
        }
        let mut by_node: BTreeMap<NodeName, Vec<StoredCopy>> = BTreeMap::new();
        garbage.into_iter().for_each(|(node, copy)| by_node.entry(node).or_default().push(copy));
        // The leader stops counting the copies now, however late the nodes remove them.
        by_node.iter().for_each(|(node, copies)| cluster.drop_copies(node, copies));
        for (node, copies) in by_node {
            let session =
                cluster.members[&node].session.expect("only nodes in session have copies");
            let removal = |&StoredCopy { number, object, .. }: &StoredCopy| Removal {
                number,
                object,
                others: saved_copies(cluster, object).collect(),
                is_saved_again: false,
            };
            self.held.insert((session, copies[0].number), copies.iter().map(removal).collect());
            let command = Command::Remove(copies.iter().map(|copy| copy.number).collect());
            cluster.log.once_confirmed(Action::Command(session, command));
        }
        self.saved =
            self.held.values().flatten().map(|it| (it.object.digest.prefix(), false)).collect();
    }

    /// Returns what to send in place of the held command to remove `numbers`. A copy is deferred if
    /// its object has been saved again, if a copy that was to stay no longer counts, or if its node is
    /// suspected. A later review then judges it anew.
    pub fn check(
        &mut self,
        cluster: &mut Cluster,
        session: SessionId,
        numbers: &[u64],
    ) -> Vec<Command> {
        let removals = self.held.remove(&(session, numbers[0]));
        let Some((removals, node)) = removals.zip(cluster.members.node_of(session).cloned()) else {
            return Vec::new();
        };
        let (mut removed, mut spared) = (Vec::new(), Vec::new());
        let is_suspected = cluster.members[&node].is_suspected();
        for Removal { number, object, others, is_saved_again } in removals {
            let is_saved_again = is_saved_again || self.saved[&object.digest.prefix()];
            let still_counts = |copy: &_| saved_copies(cluster, object).any(|it| it == *copy);
            match is_suspected || is_saved_again || !others.iter().all(still_counts) {
                true => spared.push((number, object)),
                false => removed.push(number),
            }
        }
        let remove = (!removed.is_empty()).then_some(Command::Remove(removed));
        let defer = (!spared.is_empty()).then(|| cluster.defer_copies(&node, spared));
        remove.into_iter().chain(defer).collect()
    }
}
