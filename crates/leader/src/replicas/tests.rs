use super::*;
use crate::testing::{copy, node, object};

const DELAY: Duration = Duration::from_secs(2);

#[test]
fn only_fsynced_copies_on_different_machines_that_are_up_count() {
    let (mut replicas, object) = (Replicas::new(DELAY, Duration::ZERO), object());
    let [a, b, c] = [0, 1, 2].map(node);
    for node in [&a, &b] {
        replicas.mark_up(node, "shared");
        replicas.add(node, vec![copy(1), copy(2)]);
    }
    let scratch = StoredCopy { durability: Durability::Scratch, ..copy(3) };
    replicas.add(&c, vec![scratch, copy(1), copy(2)]);
    assert_eq!(replicas.remove(&c, &[copy(1)]), (1, object.file_bytes()));
    assert!(replicas.is_saved(&object, 1) && !replicas.is_saved(&object, 2));

    replicas.mark_up(&c, "own");
    assert!(replicas.is_saved(&object, 2));
    assert_eq!(replicas.remove(&c, &[copy(2), copy(2)]), (1, object.file_bytes()));
    assert!(!replicas.is_saved(&object, 2));

    [a, b, c].iter().for_each(|node| replicas.forget(node));
    assert!(!replicas.has(&object));
}

#[test]
fn an_object_is_lost_only_once_its_nodes_have_had_time_to_restart() {
    let (mut replicas, object) = (Replicas::new(DELAY, Duration::ZERO), object());
    for (now, is_lost) in [(DELAY, false), (DELAY * 3 / 2, false), (2 * DELAY, true)] {
        replicas.set_time(now);
        replicas.set_short([object.digest].into_iter());
        assert_eq!((replicas.is_lost(&object), replicas.unavailable().count()), (is_lost, 1));
    }
    assert!(!replicas.is_lost_for(&object, 2));

    replicas.mark_up(&node(0), "host");
    replicas.add(&node(0), vec![copy(1)]);
    assert_eq!((replicas.is_lost(&object), replicas.unavailable().count()), (false, 0));
}

#[test]
fn every_way_of_losing_a_copy_is_counted() {
    let mut replicas = Replicas::new(DELAY, Duration::ZERO);
    replicas.mark_up(&node(0), "host");
    replicas.add(&node(0), vec![copy(1), copy(2)]);
    assert_eq!(replicas.losses(), 0);
    replicas.remove(&node(0), &[copy(1)]);
    assert_eq!(replicas.losses(), 1);
    replicas.forget(&node(0));
    assert_eq!(replicas.losses(), 2);
}
