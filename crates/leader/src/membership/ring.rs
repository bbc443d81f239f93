//! The hash ring: a circular order of the nodes that is unrelated to their names.
//!
//! Neighbours on the ring keep copies of the same objects, so they should be on different machines, and in
//! different zones. Few pairs of machines should hold the only copies of anything. So a few machines take turns, until each has given all its nodes: `a0 b0 c0 d0 a1 b1 c1 d1 e0 f0 ...`.

use std::collections::{BTreeMap, BTreeSet};

use rotamax_base::Digest;
use rotamax_wire::{NodeName, NodeSpec};

/// A node's next few neighbours are then all on different machines.
const MACHINES_IN_TURN: usize = 4;

/// The nodes that are up, in the order of the ring.
#[derive(Default)]
pub(super) struct HashRing {
    up: Vec<NodeName>,
    /// The place of every member, up or not, and its machine. So a node that is down moves no other.
    places: BTreeMap<NodeName, (usize, String)>,
}

impl HashRing {
    pub fn nodes(&self) -> &[NodeName] {
        &self.up
    }

    /// The node's index among [`Self::nodes`]. If it is not up, the error is the index that it would have.
    pub fn index_of(&self, node: &NodeName) -> Result<usize, usize> {
        let place = |name: &NodeName| self.places.get(name).map(|it| it.0);
        self.up.binary_search_by_key(&place(node), place)
    }

    /// Adds a node that is up. It is one of the `members`.
    pub fn insert<'a>(&mut self, spec: &NodeSpec, members: impl Iterator<Item = &'a NodeSpec>) {
        let node = &spec.peer.name;
        if self.places.get(node).is_none_or(|(_, host)| *host != spec.host) {
            self.places = places(members);
            self.up.sort_by_cached_key(|it| self.places[it].0);
        }
        if let Err(index) = self.index_of(node) {
            self.up.insert(index, node.clone());
        }
    }

    pub fn remove(&mut self, node: &NodeName) {
        self.up.retain(|other| other != node);
    }
}

fn places<'a>(members: impl Iterator<Item = &'a NodeSpec>) -> BTreeMap<NodeName, (usize, String)> {
    let mut members = Vec::from_iter(members);
    members.sort_by_cached_key(|it| Digest::of(it.peer.name.as_bytes()));
    // Each machine's number, and how many of its nodes have been seen.
    let mut machines =
        BTreeMap::from_iter(hosts_in_turn(&members).into_iter().zip((0..).map(|it| (it, 0))));
    let mut order = BTreeMap::new();
    for spec in members {
        let (machine, turn) = machines.get_mut(&*spec.host).expect("every machine is listed");
        order.insert((*machine / MACHINES_IN_TURN, *turn, *machine), spec);
        *turn += 1;
    }
    let entry = |(place, it): (usize, &NodeSpec)| (it.peer.name.clone(), (place, it.host.clone()));
    order.into_values().enumerate().map(entry).collect()
}

/// The members' machines in order, except that each zone's are spread evenly among the others'.
fn hosts_in_turn<'a>(members: &[&'a NodeSpec]) -> Vec<&'a str> {
    let (mut seen, mut zones) = (BTreeSet::new(), BTreeMap::<_, Vec<&str>>::new());
    for spec in members.iter().filter(|it| seen.insert(&it.host)) {
        zones.entry(&spec.zone).or_default().push(&spec.host);
    }
    let spread = |hosts: Vec<&'a str>| {
        let count = hosts.len() as f64;
        (0..).zip(hosts).map(move |(place, host)| ((f64::from(place) + 0.5) / count, host))
    };
    let mut hosts = Vec::from_iter(zones.into_values().flat_map(spread));
    hosts.sort_by(|a, b| a.0.total_cmp(&b.0));
    hosts.into_iter().map(|(_, host)| host).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::spec;

    #[test]
    fn neighbours_are_in_different_zones() {
        let in_zone = |it: u64| NodeSpec { zone: Some((it / 10).to_string()), ..spec(it) };
        let specs = Vec::from_iter((0..30).map(in_zone));
        let places = places(specs.iter());
        let zones = BTreeMap::from_iter(specs.iter().map(|it| (places[&it.peer.name].0, &it.zone)));
        assert!((0..30).all(|place| zones[&place] != zones[&((place + 1) % 30)]));
    }

    #[test]
    fn neighbours_are_on_different_machines_and_most_fourth_neighbours_on_the_same() {
        let on_machine = |it: u64| NodeSpec { host: (it / 8).to_string(), ..spec(it) };
        let (specs, mut ring) = (Vec::from_iter((0..64_u64).map(on_machine)), HashRing::default());
        (0..64).for_each(|last| ring.insert(&specs[last], specs[..=last].iter()));
        let host = |index: usize| &ring.places[&ring.nodes()[index % 64]].1;
        let alike = |step| (0..64).filter(|&it| host(it) == host(it + step)).count();
        assert_eq!([1, 2, 3, 4].map(alike), [0, 0, 0, 56]);
    }
}
