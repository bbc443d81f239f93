//! Which nodes have a copy of each object, as they have said in their present sessions.

use std::{collections::BTreeMap, sync::Arc};

use rotamax_base::Digest;
use rotamax_wire::{Durability, NodeName, StoredCopy};

/// One copy, and where it is.
pub(crate) struct Replica {
    pub node: NodeName,
    /// The node's machine.
    pub host: Arc<str>,
    pub copy: StoredCopy,
}

impl Replica {
    pub fn is_fsynced(&self) -> bool {
        self.copy.durability == Durability::Fsynced
    }
}

/// How many different machines have one of these copies fsynced.
pub(crate) fn fsynced_hosts(replicas: &[Replica]) -> usize {
    let is_first_on_its_host = |&(at, it): &(usize, &Replica)| {
        it.is_fsynced() && !replicas[..at].iter().any(|old| old.is_fsynced() && old.host == it.host)
    };
    replicas.iter().enumerate().filter(is_first_on_its_host).count()
}

/// The copies on the nodes that are up.
///
/// A node's copies are held back until it has listed all that it had when its session began, which
/// is when it counts as up. So no lookup has to ask which nodes are up, and there are thousands of
/// lookups in each epoch.
#[derive(Default)]
pub(crate) struct Replicas {
    /// Each list has the oldest report first, and is never empty.
    by_object: BTreeMap<Digest, Vec<Replica>>,
    /// The machine of each node that is up.
    hosts: BTreeMap<NodeName, Arc<str>>,
    held_back: BTreeMap<NodeName, Vec<StoredCopy>>,
}

impl Replicas {
    /// The copies of one object. A node may have several.
    pub fn of(&self, digest: &Digest) -> &[Replica] {
        self.by_object.get(digest).map_or(&[], Vec::as_slice)
    }

    /// Every object that has a copy, in the order of their digests.
    pub fn by_object(&self) -> impl Iterator<Item = (&Digest, &[Replica])> {
        self.by_object.iter().map(|(digest, replicas)| (digest, &replicas[..]))
    }

    pub fn copies(&self) -> impl Iterator<Item = &StoredCopy> {
        self.by_object.values().flatten().map(|replica| &replica.copy)
    }

    pub fn add(&mut self, node: &NodeName, copies: Vec<StoredCopy>) {
        let Some(host) = self.hosts.get(node) else {
            return self.held_back.entry(node.clone()).or_default().extend(copies);
        };
        for copy in copies {
            let replica = Replica { node: node.clone(), host: host.clone(), copy };
            let replicas = self.by_object.entry(copy.object.digest);
            replicas.or_insert_with(|| Vec::with_capacity(2)).push(replica);
        }
    }

    /// Returns false if the copy was not known. That happens if the node found it damaged while an
    /// order to remove it was on its way.
    pub fn remove(&mut self, node: &NodeName, copy: &StoredCopy) -> bool {
        if let Some(copies) = self.held_back.get_mut(node) {
            return copies.extract_if(.., |it| it.number == copy.number).count() > 0;
        }
        let Some(replicas) = self.by_object.get_mut(&copy.object.digest) else { return false };
        let is_it = |it: &mut Replica| it.copy.number == copy.number && it.node == *node;
        let was_known = replicas.extract_if(.., is_it).count() > 0;
        if replicas.is_empty() {
            self.by_object.remove(&copy.object.digest);
        }
        was_known
    }

    /// The node has listed all its copies, so they count from now on.
    pub fn mark_up(&mut self, node: &NodeName, host: &str) {
        self.hosts.insert(node.clone(), host.into());
        let copies = self.held_back.remove(node).unwrap_or_default();
        self.add(node, copies);
    }

    /// The node's session has ended, so nothing is known of its disk.
    pub fn forget(&mut self, node: &NodeName) {
        self.held_back.remove(node);
        if self.hosts.remove(node).is_some() {
            self.by_object.retain(|_, replicas| {
                replicas.retain(|replica| replica.node != *node);
                !replicas.is_empty()
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use rotamax_wire::{Object, Pin};

    use super::*;

    fn copy(number: u64, durability: Durability) -> StoredCopy {
        StoredCopy { number, object: Object::of(b"block"), durability, pin: Pin::None }
    }

    #[test]
    fn only_fsynced_copies_on_different_machines_that_are_up_count() {
        let (mut replicas, digest) = (Replicas::default(), Digest::of(b"block"));
        let [a, b, c] = ["a", "b", "c"].map(NodeName::from);
        let saved = [1, 2].map(|number| copy(number, Durability::Fsynced));
        for (node, host) in [(&a, "shared"), (&b, "shared")] {
            replicas.mark_up(node, host);
            replicas.add(node, saved.to_vec());
        }
        replicas.add(&c, vec![copy(3, Durability::Scratch), saved[0], saved[1]]);
        assert!(replicas.remove(&c, &saved[0]));
        assert_eq!(fsynced_hosts(replicas.of(&digest)), 1);

        replicas.mark_up(&c, "own");
        assert_eq!(fsynced_hosts(replicas.of(&digest)), 2);
        assert!(replicas.remove(&c, &saved[1]) && !replicas.remove(&c, &saved[1]));
        assert_eq!(fsynced_hosts(replicas.of(&digest)), 1);

        [a, b, c].iter().for_each(|node| replicas.forget(node));
        assert_eq!(replicas.by_object().count(), 0);
    }
}
