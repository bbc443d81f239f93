//! Has copies removed, and takes a removal back if it has become a risk while it was held.
//!
//! A removal waits for etcd and for the replicas of the records, which can take any time. Meanwhile
//! the same bytes may be saved and committed, or a copy that was to stay may be lost. So each copy is
//! checked again just before the command is sent.

use std::collections::BTreeMap;

use rotamax_wire::{Command, NodeName, Object, StoredCopy};

use super::NodeCopy;
use crate::{Action, SessionId, cluster::Cluster};

/// A copy that no longer counts, and whose node has not been told so.
struct Removal {
    number: u64,
    object: Object,
    /// How many fsynced copies of the object were left when this was decided.
    others: usize,
}

/// The commands to remove copies that are being held, by their sessions and their first numbers.
#[derive(Default)]
pub(super) struct Removals(BTreeMap<(SessionId, u64), Vec<Removal>>);

fn fsynced_copies(cluster: &Cluster, object: &Object) -> usize {
    cluster.replicas.of(&object.digest).iter().filter(|it| it.is_fsynced()).count()
}

impl Removals {
    /// How many copies they are for.
    pub fn copies(&self) -> usize {
        self.0.values().map(Vec::len).sum()
    }

    /// Queues the commands to remove these copies, until etcd has confirmed that this leader still
    /// leads. A suspected node keeps its copies for now, because it might obey only much later.
    pub fn start(&mut self, cluster: &mut Cluster, garbage: Vec<NodeCopy>) {
        self.0.retain(|&(session, _), _| cluster.members.node_of(session).is_some());
        let mut by_node: BTreeMap<NodeName, Vec<StoredCopy>> = BTreeMap::new();
        garbage.into_iter().for_each(|(node, copy)| by_node.entry(node).or_default().push(copy));
        by_node.retain(|node, _| !cluster.members[node].is_suspected());
        // The leader stops counting the copies now, however late the nodes remove them.
        by_node.iter().for_each(|(node, copies)| cluster.drop_copies(node, copies));
        for (node, copies) in by_node {
            let session =
                cluster.members[&node].session.expect("only nodes in session have copies");
            let removal = |&StoredCopy { number, object, .. }: &StoredCopy| Removal {
                number,
                object,
                others: fsynced_copies(cluster, &object),
            };
            self.0.insert((session, copies[0].number), copies.iter().map(removal).collect());
            let command = Command::Remove(copies.iter().map(|copy| copy.number).collect());
            cluster.log.once_confirmed(Action::Command(session, command));
        }
    }

    /// Returns what to send in place of the held command to remove `numbers`. A copy is deferred if
    /// its object has gained or lost others, or its node is suspected. A review then judges it anew.
    pub fn check(
        &mut self,
        cluster: &mut Cluster,
        session: SessionId,
        numbers: &[u64],
    ) -> Vec<Command> {
        let removals = self.0.remove(&(session, numbers[0]));
        let Some((removals, node)) = removals.zip(cluster.members.node_of(session).cloned()) else {
            return Vec::new();
        };
        let (mut removed, mut spared) = (Vec::new(), Vec::new());
        let is_suspected = cluster.members[&node].is_suspected();
        for Removal { number, object, others } in removals {
            match is_suspected || fsynced_copies(cluster, &object) != others {
                true => spared.push((number, object)),
                false => removed.push(number),
            }
        }
        let remove = (!removed.is_empty()).then_some(Command::Remove(removed));
        let defer = (!spared.is_empty()).then(|| cluster.defer_copies(&node, spared));
        remove.into_iter().chain(defer).collect()
    }
}
