//! Choosing the nodes on which new copies are saved.
//!
//! A writer is given a list of candidates, best first. It tries them in order until it has saved
//! enough copies, so a candidate that turns out to be down or full does not fail the task.

use std::{cmp::Reverse, collections::BTreeSet};

use rotamax_base::Failpoint;
use rotamax_wire::{Destination, Durability, NodeName};

use crate::membership::{Member, Membership};

/// A writer gets this many more candidates than it needs copies.
const SPARE_CANDIDATES: usize = 2;
const MAX_SPILL_CANDIDATES: usize = 256;

/// Returns where to save `copies` copies of an object of `bytes`: on the node `near` if it has
/// space, and on the nodes that follow it on the hash ring. [`candidates`] explains `swaps_followers`.
pub(crate) fn near(
    members: &Membership,
    near: &NodeName,
    bytes: u64,
    copies: u8,
    durability: Durability,
    swaps_followers: bool,
) -> Destination {
    let count = usize::from(copies) + SPARE_CANDIDATES;
    let chosen = candidates(members, near, bytes, count, BTreeSet::new(), swaps_followers);
    Destination {
        candidates: chosen.iter().map(|member| member.spec.peer.clone()).collect(),
        copies: if Failpoint::OneCopy.is_on() { 1 } else { copies },
        durability,
    }
}

/// Returns where a task on `node` saves one copy of an output that can be computed again. That is
/// the node's own disk, and with `spill` also the emptiest other disks, should its own be full.
pub(crate) fn scratch(members: &Membership, node: &NodeName, spill: bool) -> Destination {
    let mut others = if spill { by_free_space(members, 0) } else { Vec::new() };
    others.retain(|member| member.name() != node);
    let chosen = [&members[node]].into_iter().chain(others).take(MAX_SPILL_CANDIDATES);
    let candidates = chosen.map(|member| member.spec.peer.clone()).collect();
    Destination { candidates, copies: 1, durability: Durability::Scratch }
}

/// Returns up to `count` nodes that can take an object of `bytes`, best first. Each is on a different
/// machine, and none is on a machine in `taken_hosts`.
///
/// It walks the hash ring from `near`. It prefers healthy nodes outside the zone of `near`, then
/// healthy nodes in any zone, and then any node that has the space.
///
/// With `swaps_followers`, the first two nodes after `near` change places. Callers set it for half
/// of their objects, so that one follower's link does not carry every second copy.
pub(crate) fn candidates<'a>(
    members: &'a Membership,
    near: &NodeName,
    bytes: u64,
    count: usize,
    mut taken_hosts: BTreeSet<&'a str>,
    swaps_followers: bool,
) -> Vec<&'a Member> {
    let (Ok(first) | Err(first)) = members.place_in_hash_ring(near);
    let (before, after) = members.hash_ring().split_at(first);
    let ring = after.iter().chain(before).map(|name| &members[name]);
    let home_zone = members.get(near).and_then(|member| member.spec.zone.as_ref());
    let is_healthy = |member: &&Member| {
        // It must have space for several such objects, because other saves may be on their way.
        member.free_disk_bytes() > bytes.saturating_mul(8)
            && !members.is_quarantined(member)
            && (member.name() == near || !member.has_slow_link)
    };
    let is_preferred = |member: &&Member| {
        let is_in_home_zone = home_zone.is_some() && member.spec.zone.as_ref() == home_zone;
        is_healthy(member) && (member.name() == near || !is_in_home_zone)
    };
    let mut chosen: Vec<&Member> = (ring.clone().filter(is_preferred))
        .chain(ring.filter(is_healthy))
        .chain(std::iter::once_with(|| by_free_space(members, bytes)).flatten())
        .filter(|member| taken_hosts.insert(&member.spec.host))
        .take(count)
        .collect();
    let first_follower = usize::from(chosen.first().is_some_and(|member| member.name() == near));
    if swaps_followers && chosen.get(first_follower + 1).is_some_and(is_preferred) {
        chosen.swap(first_follower, first_follower + 1);
    }
    chosen
}

/// The nodes with more than `bytes` free, emptiest first, but with the quarantined ones last.
fn by_free_space(members: &Membership, bytes: u64) -> Vec<&Member> {
    let mut nodes = Vec::from_iter(members.up().filter(|it| it.free_disk_bytes() > bytes));
    nodes.sort_by_key(|it| (members.is_quarantined(it), Reverse(it.free_disk_bytes())));
    nodes
}

#[cfg(test)]
mod tests {
    use rotamax_wire::NodeSpec;

    use super::*;
    use crate::testing::{cluster_of, node, spec};

    fn chosen(members: &Membership, near: &NodeName, swaps_followers: bool) -> Vec<NodeName> {
        let chosen = candidates(members, near, 1000, 4, BTreeSet::new(), swaps_followers);
        chosen.into_iter().map(Member::name).cloned().collect()
    }

    #[test]
    fn candidates_follow_the_ring_and_a_nearly_full_disk_comes_last() {
        let mut members = cluster_of((0..4).map(spec)).members;
        let ring = members.hash_ring().to_vec();
        let in_order = |places: [usize; 4]| places.map(|place| ring[place].clone());
        assert_eq!(chosen(&members, &ring[2], false), in_order([2, 3, 0, 1]));
        assert_eq!(chosen(&members, &ring[2], true), in_order([2, 0, 3, 1]));
        members.add_stored_bytes(&ring[3], spec(0).disk_bytes - 2000);
        assert_eq!(chosen(&members, &ring[2], false), in_order([2, 0, 1, 3]));
    }

    #[test]
    fn the_second_copy_goes_to_another_zone_and_no_machine_gets_two() {
        let places = [("a", "east"), ("a", "east"), ("b", "east"), ("c", "west")];
        let specs = (0..).zip(places).map(|(session, (host, zone))| NodeSpec {
            host: host.into(),
            zone: Some(zone.into()),
            ..spec(session)
        });
        let members = cluster_of(specs).members;
        for swaps_followers in [false, true] {
            assert_eq!(chosen(&members, &node(0), swaps_followers), [0, 3, 2].map(node));
        }
    }
}
