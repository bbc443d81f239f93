use rotamax_base::Error;
use rotamax_planner::task_budget_bytes;
use rotamax_wire::{Command, Failure, NodeMetrics, NodeSpec};

use super::{quarantine::QUARANTINE_TIMEOUTS, *};
use crate::{
    Action,
    testing::{cluster_of, node, spec},
};

fn members(count: u64) -> Membership {
    cluster_of((0..count).map(spec)).members
}

/// Moves the time to the given number of heartbeats, at which these nodes each send one.
fn beat(members: &mut Membership, heartbeats: u32, nodes: &[SessionId]) -> Vec<Action> {
    let mut actions = Vec::new();
    members.set_time(heartbeats * members.timeouts.heartbeat());
    for &session in nodes {
        members.heartbeat(&node(session), NodeMetrics::default());
    }
    members.find_suspected_nodes(&mut actions);
    actions
}

/// Reports that a task on one node could not reach another. Returns the node that is blamed.
fn fail_link(members: &mut Membership, from: SessionId, peer: SessionId) -> Option<NodeName> {
    let failure = Failure { peer: Some(node(peer)), ..Error::unavailable("no answer").into() };
    members.blame(&node(from), &failure)
}

#[test]
fn a_node_is_up_only_between_the_end_of_its_inventory_and_the_end_of_its_session() {
    let mut members = members(1);
    members.join(7, NodeSpec { memory_bytes: 8 << 30, ..spec(7) }, None);
    assert!(!members.is_up(&node(7)) && !members.are_all_up());
    assert_eq!(members.largest_task_bytes(), task_budget_bytes(1 << 30));

    members.mark_up(&node(7));
    assert!(members.are_all_up() && members.hash_ring().contains(&node(7)));
    assert_eq!(members.largest_task_bytes(), task_budget_bytes(8 << 30));

    assert_eq!([members.leave(7), members.leave(7)], [Some(node(7)), None]);
    assert_eq!((members.hash_ring(), members.node_of(7)), (&[node(0)][..], None));
    assert_eq!(members.largest_task_bytes(), task_budget_bytes(1 << 30));
    assert_eq!(members.largest_known_task_bytes(), task_budget_bytes(8 << 30));
}

#[test]
fn the_hash_ring_does_not_depend_on_the_order_of_joining() {
    let (forwards, backwards) = (members(9), cluster_of((0..9).rev().map(spec)).members);
    let ring = forwards.hash_ring();
    assert_eq!(ring, backwards.hash_ring());
    assert_eq!(forwards.predecessor(&ring[0]), ring.last());
}

#[test]
fn only_a_node_that_is_down_can_be_forgotten() {
    let mut members = members(2);
    members.leave(1);
    assert_eq!(members.long_gone(), []);
    members.set_time(members.timeouts.forget);
    assert_eq!(members.long_gone(), [node(1)]);
    members.forget(&node(0)).unwrap_err();
    assert!(members.forget(&node(1)).unwrap() && !members.forget(&node(1)).unwrap());
}

#[test]
fn a_new_leader_waits_longer_for_two_missing_nodes_than_for_one() {
    let timeouts = Timeouts::default();
    for (missing, wait) in [(1, timeouts.heartbeat()), (2, timeouts.repair_delay())] {
        let mut members = members(1);
        (1..=missing).for_each(|session| members.restore(spec(session)));
        for (now, is_settled) in [(wait - Duration::from_millis(1), false), (wait, true)] {
            members.set_time(now);
            members.settle_if_due();
            assert_eq!(members.is_settled(), is_settled);
        }
    }
}

#[test]
fn peers_are_told_once_when_a_node_falls_silent_and_once_when_it_is_back() {
    let mut members = members(3);
    beat(&mut members, 0, &[0, 1, 2]);
    assert!(beat(&mut members, 3, &[0, 1]).is_empty());

    let warnings = beat(&mut members, 4, &[0, 1]);
    let is_warning =
        |it: &Action| matches!(it, Action::Command(0 | 1, Command::PeersAreSuspected(_)));
    assert!(warnings.len() == 2 && warnings.iter().all(is_warning), "{warnings:?}");
    assert!(members.is_quarantined(&members[&node(2)]));
    assert!(beat(&mut members, 5, &[0, 1]).is_empty());

    let news = beat(&mut members, 6, &[2, 2]);
    let is_return = |it: &Action| matches!(it, Action::Command(_, Command::PeersAreBack(_)));
    assert!(news.len() == 3 && news.iter().all(is_return), "{news:?}");
    assert!(!members.is_quarantined(&members[&node(2)]));
}

#[test]
fn hundreds_of_nodes_that_pause_together_cost_each_session_a_few_messages() {
    let (mut members, all) = (members(1000), Vec::from_iter(0..1000));
    beat(&mut members, 0, &all);
    let mut actions = beat(&mut members, 4, &all[480..]);
    // They return one by one, over a quarter of a second.
    for session in 0..500 {
        members.set_time(members.now + Duration::from_micros(500));
        members.heartbeat(&node(session), NodeMetrics::default());
        members.find_suspected_nodes(&mut actions);
    }
    actions.extend(beat(&mut members, 6, &all));
    assert!(actions.len() <= 5 * 1000, "{}", actions.len());

    let (mut suspected, mut back) = (Vec::new(), Vec::new());
    for action in actions {
        match action {
            Action::Command(999, Command::PeersAreSuspected(peers)) => suspected = peers.to_vec(),
            Action::Command(999, Command::PeersAreBack(peers)) => back.extend(peers.to_vec()),
            _ => {}
        }
    }
    back.sort();
    assert_eq!((suspected.len(), back), (480, suspected));
}

#[test]
fn nobody_is_suspected_if_most_nodes_seem_silent() {
    let mut members = members(3);
    beat(&mut members, 0, &[0, 1, 2]);
    beat(&mut members, 4, &[0]);
    assert!(!members.iter().any(Member::is_suspected));
}

#[test]
fn nobody_is_suspected_for_heartbeats_that_the_leader_has_yet_to_handle() {
    let mut members = members(3);
    beat(&mut members, 0, &[0, 1, 2]);
    members.set_heard_until(Some(Duration::ZERO));
    beat(&mut members, 4, &[0, 1]);
    assert!(!members.iter().any(Member::is_suspected));
    members.set_heard_until(Some(4 * members.timeouts.heartbeat()));
    beat(&mut members, 5, &[0, 1]);
    assert!(members[&node(2)].is_suspected());
}

#[test]
fn a_link_must_fail_twice_and_then_each_of_its_ends_is_tried() {
    let mut members = members(2);
    assert_eq!([fail_link(&mut members, 0, 1), fail_link(&mut members, 0, 1)], [None, None]);
    beat(&mut members, 1, &[0, 1]);
    assert_eq!(fail_link(&mut members, 0, 1), Some(node(1)));
    assert!(members.has_suspect_link(&members[&node(1)]));
    beat(&mut members, 2, &[0, 1]);
    assert_eq!(fail_link(&mut members, 0, 1), Some(node(0)));

    members.leave(1);
    assert!(members[&node(0)].link_failures.is_empty());
}

#[test]
fn the_end_with_more_failed_links_is_blamed() {
    let mut members = members(3);
    fail_link(&mut members, 0, 1);
    fail_link(&mut members, 0, 2);
    beat(&mut members, 1, &[0, 1, 2]);
    assert_eq!(fail_link(&mut members, 0, 1), Some(node(0)));
}

#[test]
fn a_link_is_not_blamed_for_a_peer_that_the_leader_cannot_hear_either() {
    let mut members = members(3);
    beat(&mut members, 0, &[0, 1, 2]);
    fail_link(&mut members, 0, 1);
    beat(&mut members, 4, &[0, 2]);
    assert_eq!(fail_link(&mut members, 0, 1), None);
    beat(&mut members, 5, &[0, 1, 2]);
    assert_eq!(fail_link(&mut members, 0, 1), None, "it has only just come back");
}

#[test]
fn a_full_disk_quarantines_a_node_for_a_while_but_a_lack_of_memory_does_not() {
    let mut members = members(1);
    let mut failure = Failure::from(Error::no_capacity("full"));
    failure.memory_bytes = Some(1);
    assert_eq!(members.blame(&node(0), &failure), None);
    failure.memory_bytes = None;
    assert_eq!(members.blame(&node(0), &failure), Some(node(0)));
    assert!(members.is_quarantined(&members[&node(0)]));
    members.set_time(QUARANTINE_TIMEOUTS * members.timeouts.failure_timeout);
    assert!(!members.is_quarantined(&members[&node(0)]));
}
