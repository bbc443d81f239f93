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

/// Whether the node has space for several objects of this size. Sizes are often only estimates, and
/// repairs may be on their way too.
pub(crate) fn has_ample_space(member: &Member, bytes: u64) -> bool {
    member.expected_free_bytes() > 8 * i128::from(bytes)
}

/// Returns up to `count` nodes for an object of `bytes`, best first. Each is on a different machine,
/// and none is leaving or is on a machine in `taken_hosts`.
///
/// It walks the hash ring from `near`. It prefers healthy nodes outside the zone of `near`, then
/// those there that are only slow, then healthy nodes in any zone, and then the emptiest ones. Those that lack the space come last, but are
/// not left out, because the object may turn out smaller. Nodes with a fresh notice come just before those,
/// and the later their notice the later they come.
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
    let is_sound = |member: &&Member| {
        has_ample_space(member, bytes)
            && member.spare_copies() > 0
            && !members.is_unreliable(member)
            && !members.has_broken_link(near, member.name())
            && (member.name() == near || !member.has_slow_link)
    };
    let is_healthy = |member: &&Member| is_sound(member) && !members.lags(member);
    let adds_a_zone = |member: &&Member| {
        member.name() == near || home_zone.is_none() || member.spec.zone.as_ref() != home_zone
    };
    let is_preferred = |member: &&Member| is_healthy(member) && adds_a_zone(member);
    let in_order = || {
        (ring.clone().filter(is_preferred))
            .chain(ring.clone().filter(|it| home_zone.is_some() && is_sound(it) && adds_a_zone(it)))
            .chain(ring.clone().filter(is_healthy))
            .chain(std::iter::once_with(|| by_free_space(members, bytes)).flatten())
    };
    let is_lasting = |it: &&Member| members.fresh_notice(it) == 0 && !lacks_space(it, bytes);
    let by_notice = || {
        let has_room = |it: &&Member| {
            !lacks_space(it, bytes) && has_ample_space(it, bytes) && !members.is_crowded(it)
        };
        let mut nodes = Vec::from_iter(in_order().filter(has_room));
        nodes.sort_by_key(|it| members.fresh_notice(it));
        nodes
    };
    let mut chosen: Vec<&Member> = (in_order().filter(is_lasting))
        .chain(std::iter::once_with(by_notice).flatten())
        .chain(in_order())
        .filter(|member| taken_hosts.insert(&member.spec.host))
        .take(count)
        .collect();
    let first_follower = usize::from(chosen.first().is_some_and(|member| member.name() == near));
    if swaps_followers
        && let [first, second, ..] = &chosen[first_follower..]
        && is_preferred(second)
        && members.fresh_notice(first) == members.fresh_notice(second)
    {
        chosen.swap(first_follower, first_follower + 1);
    }
    chosen
}

fn lacks_space(member: &Member, bytes: u64) -> bool {
    member.free_disk_bytes() <= bytes || member.spare_copies() == 0
}

/// The nodes that are staying, emptiest first. But the quarantined ones come after the others, and those
/// that lack `bytes`, or the memory to list more copies, come last of all.
fn by_free_space(members: &Membership, bytes: u64) -> Vec<&Member> {
    let mut nodes = Vec::from_iter(members.staying());
    nodes.sort_by_key(|it| {
        (lacks_space(it, bytes), members.is_quarantined(it), Reverse(it.expected_free_bytes()))
    });
    nodes
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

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

    /// Two batches are saved at once, and neither would fit on one disk.
    #[test]
    fn batches_are_spread_over_as_many_small_disks_as_they_need() {
        let small = |session| NodeSpec { disk_bytes: 3500, ..spec(session) };
        let mut cluster = cluster_of((0..100).map(small));
        let mut save = || cluster.destinations(&node(0), &[1000; 64], 2, Durability::Fsynced);
        let mut blocks_by_node = BTreeMap::new();
        for to in [save(), save()].concat() {
            for peer in &to.candidates[..2] {
                *blocks_by_node.entry(peer.name.clone()).or_insert(0) += 1;
            }
        }
        assert_eq!(blocks_by_node.values().sum::<u32>(), 2 * 2 * 64);
        assert_eq!(blocks_by_node.values().max(), Some(&3));

        let mut roomy = cluster_of((0..100).map(spec));
        assert_eq!(roomy.destinations(&node(0), &[1000; 64], 2, Durability::Fsynced).len(), 1);
    }

    #[test]
    fn a_task_may_try_to_save_though_the_estimate_of_its_output_fits_nowhere() {
        let mut cluster = cluster_of((0..3).map(spec));
        let to = cluster.destination(&node(0), spec(0).disk_bytes, 2, Durability::Fsynced);
        assert_eq!(to.candidates.len(), 3);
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
