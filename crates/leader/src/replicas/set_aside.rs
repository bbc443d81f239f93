//! The copies that their nodes cannot read. They do not count, but they still take disk, and they may
//! become readable again.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rotamax_base::Digest;
use rotamax_wire::{Defect, NodeName, StoredCopy, Timeouts};

/// One copy that its node has set aside.
pub(crate) struct BadCopy {
    pub node: NodeName,
    pub copy: StoredCopy,
    pub defect: Defect,
    /// When this leader heard of the defect.
    pub since: Duration,
}

impl BadCopy {
    /// Whether the copy has been damaged for so long that it will probably stay so. A disk can give
    /// wrong bytes, or none, for a while.
    pub fn is_beyond_hope(&self, now: Duration, timeouts: Timeouts) -> bool {
        const FAILURE_TIMEOUTS: u32 = 10;
        self.defect == Defect::Damaged
            && now >= self.since + FAILURE_TIMEOUTS * timeouts.failure_timeout
    }
}

/// The copies that the nodes in session have set aside, by object.
#[derive(Default)]
pub(crate) struct SetAside(BTreeMap<Digest, Vec<BadCopy>>);

impl SetAside {
    pub(super) fn insert(&mut self, bad: BadCopy) {
        self.0.entry(bad.copy.object.digest).or_default().push(bad);
    }

    /// Forgets a copy, and returns whether it was set aside.
    pub(super) fn remove(&mut self, node: &NodeName, copy: &StoredCopy) -> bool {
        let Some(copies) = self.0.get_mut(&copy.object.digest) else { return false };
        let is_it = |it: &mut BadCopy| it.copy.number == copy.number && it.node == *node;
        let was_known = copies.extract_if(.., is_it).count() > 0;
        if copies.is_empty() {
            self.0.remove(&copy.object.digest);
        }
        was_known
    }

    pub(super) fn forget(&mut self, node: &NodeName) {
        self.0.retain(|_, copies| {
            copies.retain(|it| it.node != *node);
            !copies.is_empty()
        });
    }

    /// The copies of one object that are set aside.
    pub fn of(&self, digest: &Digest) -> &[BadCopy] {
        self.0.get(digest).map_or(&[], Vec::as_slice)
    }

    /// Names the nodes that have set a copy of the object aside, as in "a and b", if there are any.
    pub fn nodes_with(&self, digest: &Digest) -> Option<String> {
        let nodes = BTreeSet::from_iter(self.of(digest).iter().map(|it| &*it.node));
        (!nodes.is_empty()).then(|| Vec::from_iter(nodes).join(" and "))
    }

    /// Every copy that is set aside.
    pub fn iter(&self) -> impl Iterator<Item = &BadCopy> {
        self.0.values().flatten()
    }

    /// Whether the object has a copy that cannot be read now, but is not known to be damaged.
    pub fn may_return(&self, digest: &Digest) -> bool {
        self.of(digest).iter().any(|it| it.defect == Defect::Unreadable)
    }
}
