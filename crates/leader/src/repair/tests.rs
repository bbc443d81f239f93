//! Tests repair on small clusters whose tasks end only when a test says so.

use rotamax_base::Variant;
use rotamax_wire::{Defect, FencingToken, MakeCopy, NodeSpec, Task, Timeouts, VerifyCopies};

use super::*;
use crate::{
    Action,
    testing::{cluster_of, confirm_all, copy, node, object, spec, start_task},
};

const TWO: Option<DesiredReplicas> =
    Some(DesiredReplicas { replicas: 2, keep_scratch: false, ..DesiredReplicas::KEPT });
const NOTHING: [Vec<u64>; 2] = [Vec::new(), Vec::new()];

struct Bench {
    cluster: Cluster,
    repair: Repair,
    /// The tasks that are running, with their sessions.
    tasks: Vec<(u64, FencingToken, Task)>,
}

impl Bench {
    /// The nodes `holders` each have a copy of the one object.
    fn new(specs: impl IntoIterator<Item = NodeSpec>, holders: &[u64]) -> Self {
        let mut cluster = cluster_of(specs);
        holders.iter().for_each(|&holder| cluster.add_copies(&node(holder), vec![copy(1)]));
        Self { cluster, repair: Repair::default(), tasks: Vec::new() }
    }

    /// Reviews the one object. Returns the sessions told to copy it, and those told to remove it.
    fn review(&mut self, wanted: Option<DesiredReplicas>) -> [Vec<u64>; 2] {
        let mut desired = DesiredObjects::default();
        wanted.into_iter().for_each(|wanted| desired.add([&object()], wanted));
        self.repair.reconcile(&mut self.cluster, desired);
        let removers =
            confirm_all(&mut self.cluster.log).1.into_iter().map(|action| match action {
                Action::Command(session, Command::Remove(_)) => session,
                other => panic!("{other:?}"),
            });
        [self.new_copiers(), removers.collect()]
    }

    fn new_copiers(&mut self) -> Vec<u64> {
        let mut copiers = Vec::new();
        for action in self.cluster.actions.drain(..) {
            match action {
                Action::Command(session, Command::Start(token, _, task)) => {
                    copiers.extend(matches!(*task, Task::MakeCopy(_)).then_some(session));
                    self.tasks.push((session, token, *task));
                }
                Action::Command(_, Command::Remove(_)) => panic!("a removal must wait for etcd"),
                _ => {}
            }
        }
        copiers
    }

    /// Lets every running task succeed.
    fn finish_tasks(&mut self) {
        for (session, token, task) in self.tasks.drain(..) {
            let outcome = match task {
                Task::MakeCopy(MakeCopy { from, .. }) => {
                    let made = StoredCopy { object: from.object, ..copy(100 + token.serial) };
                    self.cluster.add_copies(&node(session), vec![made]);
                    MakeCopy::wrap(())
                }
                _ => VerifyCopies::wrap(()),
            };
            self.cluster.tasks.finish(session, &node(session), token, Ok(outcome));
        }
    }

    /// Reviews the one object until nothing more happens, and returns the nodes that then have it.
    fn settle(&mut self) -> Vec<NodeName> {
        for _ in 0..10 {
            self.cluster.set_time(self.cluster.now + self.cluster.timeouts.repair_delay());
            self.finish_tasks();
            self.review(TWO);
        }
        assert!(self.tasks.is_empty(), "the copies never come to rest");
        self.cluster.replicas.storage_nodes(&object()).cloned().collect()
    }

    /// Fills a node's disk until it can take only this much more before it is crowded.
    fn leave_spare(&mut self, session: u64, bytes: u64) {
        let members = &mut self.cluster.members;
        let spare = members.spare_disk_bytes(&members[&node(session)]);
        members.add_stored_bytes(&node(session), spare - bytes);
    }
}

#[test]
fn a_missing_copy_is_made_once_after_the_repair_delay_or_sooner_if_it_is_urgent() {
    let delay = Timeouts::default().repair_delay();
    for (wanted, due) in [(DesiredReplicas::saved(2), 2), (DesiredReplicas::urgently(2), 1)] {
        let mut bench = Bench::new((0..2).map(spec), &[0]);
        for step in 0..4 {
            bench.cluster.set_time(delay / 2 * step);
            let [copiers, _] = bench.review(Some(wanted));
            assert_eq!(copiers, Vec::from_iter((step == due).then_some(1)), "at step {step}");
        }
    }
}

/// The receiver may have saved its copy already, and its report may only be on its way.
#[test]
fn an_object_is_not_given_up_while_a_copy_of_it_is_being_made() {
    let mut bench = Bench::new((0..2).map(spec), &[0]);
    bench.review(TWO);
    bench.cluster.set_time(bench.cluster.timeouts.repair_delay());
    assert_eq!(bench.review(TWO)[0], [1]);
    let cluster = &mut bench.cluster;
    cluster.drop_copies(&node(0), &[copy(1)]);
    assert!(cluster.replicas.is_lost(&object()) && !cluster.is_gone_for_good(&object()));
    cluster.replicas.retain_transfers(|_, _| false);
    assert!(cluster.is_gone_for_good(&object()));
}

/// The first node has the only copy, and is being refused because a clone has its name.
#[test]
fn an_object_is_not_given_up_while_a_second_node_of_its_holders_name_may_have_it() {
    let failure_timeout = Timeouts::default().failure_timeout;
    let mut clone = NodeSpec { incarnation: 99, ..spec(0) };
    clone.peer.address = "elsewhere.example:7470".into();
    let mut bench = Bench::new([clone, spec(1)], &[]);
    bench.review(TWO);
    let cluster = &mut bench.cluster;
    cluster.set_time(10 * failure_timeout);
    assert!(cluster.is_gone_for_good(&object()));
    cluster.members.check_name_is_free(&spec(0)).unwrap_err();
    cluster.set_time(19 * failure_timeout);
    assert!(cluster.is_missing(&object()) && !cluster.is_gone_for_good(&object()));
    cluster.set_time(20 * failure_timeout);
    assert!(cluster.is_gone_for_good(&object()));
}

#[test]
fn a_copy_that_no_job_wants_is_kept_only_while_its_task_pins_it() {
    let mut bench = Bench::new([spec(0)], &[]);
    let handle = start_task(&mut bench.cluster, 0, 0);
    bench.cluster.actions.clear();
    let pinned = StoredCopy { pin: Pin::FencingToken(handle.token), ..copy(1) };
    bench.cluster.add_copies(&node(0), vec![pinned]);
    assert_eq!(bench.review(None), NOTHING);
    drop(handle);
    assert_eq!(bench.review(None), [vec![], vec![0]]);
    assert_eq!(bench.cluster.members[&node(0)].stored_bytes, 0);
}

#[test]
fn an_old_copy_is_no_garbage_while_a_task_is_saving_its_object_again() {
    let mut bench = Bench::new((0..2).map(spec), &[0]);
    let handle = start_task(&mut bench.cluster, 1, 0);
    bench.cluster.actions.clear();
    let pinned = StoredCopy { pin: Pin::FencingToken(handle.token), ..copy(1) };
    bench.cluster.add_copies(&node(1), vec![pinned]);
    assert_eq!(bench.review(None), NOTHING);
    drop(handle);
    assert_eq!(bench.review(None), [vec![], vec![0, 1]]);
}

#[test]
fn an_object_is_not_given_up_while_a_node_has_copies_that_were_deferred() {
    let mut bench = Bench::new((0..2).map(spec), &[]);
    bench.cluster.defer_copies(&node(0), vec![(1, Object::of(b"another"))]);
    bench.review(TWO);
    let cluster = &mut bench.cluster;
    cluster.set_time(cluster.timeouts.repair_delay());
    assert!(cluster.replicas.is_lost(&object()) && !cluster.is_gone_for_good(&object()));
    cluster.replicas.deferred_mut().ask(1, |_| true);
    cluster.add_deferred_copies(&node(0), 1, Vec::new());
    assert!(cluster.is_gone_for_good(&object()));
}

#[test]
fn a_copy_leaves_a_crowded_disk_only_after_another_has_been_made() {
    let mut bench = Bench::new((0..3).map(spec), &[0, 1]);
    bench.leave_spare(0, 0);
    assert_eq!(bench.review(TWO), [vec![2], vec![]]);
    assert_eq!(bench.review(TWO), NOTHING);
    assert_eq!(bench.settle(), [1, 2].map(node));
}

/// The object's bytes would fit, but not together with their checksums.
#[test]
fn a_copy_is_not_moved_to_a_disk_that_it_would_crowd() {
    let mut bench = Bench::new((0..3).map(spec), &[0, 1]);
    bench.leave_spare(0, 0);
    bench.leave_spare(2, object().bytes + 1);
    assert_eq!(bench.settle(), [0, 1].map(node));
}

/// The second copy is so small that several like it would fit, but the first is far larger.
#[test]
fn moves_of_different_sizes_do_not_together_crowd_their_receiver() {
    let large = Object { digest: Digest([1; 32]), bytes: 1000 };
    let small = Object { digest: Digest([2; 32]), bytes: 10 };
    let mut bench = Bench::new((0..3).map(spec), &[]);
    let copies = [(1, large), (2, small)].map(|(it, object)| StoredCopy { object, ..copy(it) });
    (0..2).for_each(|holder| bench.cluster.add_copies(&node(holder), copies.to_vec()));
    bench.leave_spare(0, 0);
    bench.leave_spare(2, large.file_bytes() + 1);
    let mut desired = DesiredObjects::default();
    desired.add([&large, &small], DesiredReplicas::saved(2));
    bench.repair.reconcile(&mut bench.cluster, desired);
    assert_eq!(bench.new_copiers(), [2]);
}

#[test]
fn a_surplus_copy_is_removed_only_once_the_copies_that_stay_have_been_verified() {
    let mut bench = Bench::new((0..3).map(spec), &[0, 1, 2]);
    assert_eq!([bench.review(TWO), bench.review(TWO)], [NOTHING, NOTHING]);
    bench.cluster.replicas.put_aside(&node(0), copy(1), Defect::Damaged);
    bench.finish_tasks();
    // The copy that was surplus must now stay, and nobody has read it.
    assert_eq!(bench.review(TWO), NOTHING);
    bench.finish_tasks();
    assert_eq!(bench.review(TWO), [vec![], vec![0]]);
}

#[test]
fn copies_that_are_set_aside_are_kept_until_they_are_replaced_or_unwanted() {
    for defect in [Defect::Unreadable, Defect::Damaged] {
        let mut bench = Bench::new((0..3).map(spec), &[0, 1]);
        (0..2).for_each(|it| bench.cluster.replicas.put_aside(&node(it), copy(1), defect));
        assert_eq!(bench.settle(), []);
        assert_eq!(bench.cluster.replicas.set_aside().iter().count(), 2);
        assert_eq!(bench.cluster.is_missing(&object()), defect == Defect::Damaged);
        bench.cluster.set_time(bench.cluster.now + 100_000 * bench.cluster.timeouts.repair_delay());
        assert!(!bench.cluster.is_gone_for_good(&object()), "the bytes may come right again");

        bench.cluster.replicas.put_back(&node(1), copy(1));
        assert_eq!(bench.settle(), [1, 2].map(node));
        assert_eq!(bench.cluster.members[&node(0)].stored_bytes, 0);
        // This report has crossed the command to remove the copy.
        bench.cluster.replicas.put_back(&node(0), copy(1));
        bench.cluster.replicas.put_aside(&node(1), copy(1), defect);
        assert_eq!(bench.review(None), [vec![], vec![1, 2]]);
    }
}

/// The task's result may be committed before a removal would be carried out.
#[test]
fn a_copy_that_is_set_aside_is_kept_while_its_object_is_being_saved_again() {
    for is_new_copy_readable in [true, false] {
        let mut bench = Bench::new((0..2).map(spec), &[0]);
        bench.cluster.replicas.put_aside(&node(0), copy(1), Defect::Unreadable);
        let handle = start_task(&mut bench.cluster, 1, 0);
        bench.cluster.actions.clear();
        let new = StoredCopy { pin: Pin::FencingToken(handle.token), ..copy(2) };
        bench.cluster.add_copies(&node(1), vec![new]);
        if !is_new_copy_readable {
            bench.cluster.replicas.put_aside(&node(1), new, Defect::Unreadable);
        }
        assert_eq!(bench.review(None), NOTHING);
        drop(handle);
        assert_eq!(bench.review(None), [vec![], vec![0, 1]]);
    }
}

#[test]
fn on_a_full_disk_only_a_copy_that_stays_damaged_gives_way_and_only_to_two_verified_ones() {
    let (damaged, unreadable) = (Some(Defect::Damaged), Some(Defect::Unreadable));
    for (defects, removers) in [
        ([None, damaged, None], vec![1]),
        ([None, unreadable, None], vec![]),
        ([damaged, damaged, None], vec![]),
        ([unreadable, damaged, None], vec![]),
        ([damaged, damaged, damaged], vec![]),
    ] {
        let three = Some(DesiredReplicas::saved(3));
        let mut bench = Bench::new((0..3).map(spec), &[0, 1, 2]);
        for (session, defect) in (0..).zip(defects) {
            bench.cluster.members.add_stored_bytes(&node(session), spec(0).disk_bytes);
            if let Some(defect) = defect {
                bench.cluster.replicas.put_aside(&node(session), copy(1), defect);
            }
        }
        for timeouts in [0, 9, 10] {
            bench.finish_tasks();
            bench.cluster.set_time(timeouts * bench.cluster.timeouts.failure_timeout);
            assert_eq!(bench.review(three), NOTHING);
        }
        bench.finish_tasks();
        assert_eq!(bench.review(three)[1], removers);
    }
}

#[test]
fn on_a_full_disk_a_damaged_copy_stays_beside_a_single_sound_one() {
    let mut bench = Bench::new((0..2).map(spec), &[0, 1]);
    (0..2).for_each(|it| bench.cluster.members.add_stored_bytes(&node(it), spec(0).disk_bytes));
    bench.cluster.replicas.put_aside(&node(1), copy(1), Defect::Damaged);
    for timeouts in [0, 9, 10, 10, 11] {
        bench.finish_tasks();
        bench.cluster.set_time(timeouts * bench.cluster.timeouts.failure_timeout);
        assert_eq!(bench.review(TWO), NOTHING);
    }
}

#[test]
fn a_held_removal_is_sent_only_if_the_very_copies_that_were_verified_still_count() {
    fn swap_for(holder: u64, cluster: &mut Cluster) {
        cluster.drop_copies(&node(0), &[copy(1)]);
        cluster.add_copies(&node(holder), vec![copy(2)]);
    }
    let changes: [fn(&mut Cluster); 4] = [
        |_| (),
        |cluster| cluster.replicas.set_leaving(&node(0), true),
        |cluster| swap_for(1, cluster),
        |cluster| swap_for(3, cluster),
    ];
    let are_sent = changes.map(|change| {
        let mut bench = Bench::new((0..4).map(spec), &[0, 1, 2]);
        bench.review(TWO);
        bench.finish_tasks();
        assert_eq!(bench.review(TWO)[1], [2]);
        change(&mut bench.cluster);
        matches!(bench.repair.check_removal(&mut bench.cluster, 2, &[1])[..], [Command::Remove(_)])
    });
    assert_eq!(are_sent, [true, false, false, false]);
}

#[test]
fn the_next_repair_starts_when_one_ends_and_does_not_wait_for_a_review() {
    let mut bench = Bench::new((0..2).map(spec), &[]);
    let objects = Vec::from_iter((0..100).map(|byte| Object::of(&[byte])));
    let copies = (0..).zip(&objects).map(|(number, &object)| StoredCopy { object, ..copy(number) });
    bench.cluster.add_copies(&node(0), copies.collect());
    for delays in 0..2 {
        bench.cluster.set_time(delays * bench.cluster.timeouts.repair_delay());
        let mut desired = DesiredObjects::default();
        desired.add(&objects, DesiredReplicas::saved(2));
        bench.repair.reconcile(&mut bench.cluster, desired);
    }
    for _ in 0..25 {
        assert_eq!(bench.new_copiers(), [1; 4]);
        bench.finish_tasks();
        bench.repair.advance(&mut bench.cluster);
    }
    assert!(objects.iter().all(|object| bench.cluster.replicas.is_saved(object, 2)));
}

#[test]
fn an_object_in_one_zone_gets_a_copy_in_another_if_that_has_room() {
    for (spare_bytes, holders) in [(1 << 20, [0, 2]), (object().file_bytes(), [0, 1])] {
        let in_zone =
            |(session, zone): (u64, &str)| NodeSpec { zone: Some(zone.into()), ..spec(session) };
        let mut bench = Bench::new((0..).zip(["east", "east", "west"]).map(in_zone), &[0, 1]);
        bench.leave_spare(2, spare_bytes);
        bench.review(TWO);
        assert_eq!(bench.repair.objects_to_repair(), Some(u64::from(holders[1] == 2)));
        assert_eq!(bench.settle(), holders.map(node));
        assert_eq!(bench.repair.objects_to_repair(), Some(0));
    }
}

#[test]
fn a_node_keeps_only_its_newest_copy_of_a_temporary_file() {
    let mut bench = Bench::new((0..2).map(spec), &[]);
    let durability = rotamax_wire::Durability::Scratch;
    for (holder, number) in [(0, 1), (1, 2), (0, 3), (0, 4)] {
        bench.cluster.add_copies(&node(holder), vec![StoredCopy { durability, ..copy(number) }]);
    }
    bench.review(Some(DesiredReplicas::KEPT));
    assert_eq!(Vec::from_iter(bench.cluster.replicas.copies().map(|it| it.number)), [2, 4]);
}
