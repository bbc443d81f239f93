//! The planner's choices.

use std::sync::Arc;

use rotamax_algorithm::{Config, Layout, Shape};
use rotamax_planner::{AtHome, Candidate, Footprint, Placement, Problem, Throughput, in_lanes};
use rotamax_wire::BlockRun;

/// The standard workload `many`.
fn footprint() -> Footprint {
    let shape = Shape::new(4_000_000, 160_000_000, 100_000, 80_000);
    Footprint::estimated(Arc::new(Layout::estimate(&Config::default(), shape)))
}

fn nodes(count: usize, memory_bytes: u64) -> Vec<Candidate> {
    let throughput = Throughput::assumed(1);
    vec![
        Candidate {
            memory_bytes,
            threads: 1,
            throughput,
            machine: None,
            straggler: false,
            held: None,
            stored: None
        };
        count
    ]
}

/// Checks that the slices cover the data, and that each node holds at most one run, which it has room for.
fn place(nodes: &[Candidate], replicas_per_slice: Option<u32>) -> Placement {
    let footprint = footprint();
    let placement =
        Problem::new(&footprint, 2, 1000, replicas_per_slice).place(nodes).expect("it fits");
    let blocks = placement.slices.iter().flat_map(|(blocks, _)| blocks.clone());
    assert!(blocks.eq(0..footprint.example_blocks()) && placement.copies() > 0);
    let mut is_used = vec![false; nodes.len()];
    for &(replica, run) in &placement.runs {
        assert!(!std::mem::replace(&mut is_used[replica], true));
        let Candidate { memory_bytes, threads, .. } = nodes[replica];
        assert!(footprint.slice_budget(run, memory_bytes, threads).is_some());
    }
    placement
}

fn load(nodes: &mut [Candidate], placement: &Placement) {
    placement.runs.iter().for_each(|&(node, run)| nodes[node].held = Some(run));
}

#[test]
fn more_memory_gives_fewer_slices_with_more_replicas() {
    let [tight, ample] = [256 << 20, 1 << 30].map(|memory| place(&nodes(24, memory), None));
    assert!(ample.slices.len() < tight.slices.len());
    assert!(ample.copies() > tight.copies());
    assert!(ample.epoch_seconds < tight.epoch_seconds);
}

#[test]
fn nodes_that_would_gain_nothing_are_left_for_other_jobs() {
    assert!(place(&nodes(5000, 1 << 30), None).nodes() < 1000);
}

#[test]
fn a_number_of_replicas_that_was_asked_for_is_kept_as_far_as_the_nodes_allow() {
    let replicas = |count| place(&nodes(count, 1 << 30), Some(5)).copies();
    assert_eq!(replicas(100), 5);
    assert!((1..5).contains(&replicas(6)));
}

#[test]
fn losing_one_of_many_replicas_moves_no_data() {
    let mut nodes = nodes(48, 1 << 30);
    let before = place(&nodes, None);
    load(&mut nodes, &before);
    nodes.remove(before.runs[0].0);
    let after = place(&nodes, None);
    assert_eq!((after.slices.len(), after.load_seconds), (before.slices.len(), 0.0));
}

#[test]
fn a_very_slow_link_loses_its_slice_to_a_spare_node() {
    let mut nodes = nodes(24, 256 << 20);
    let before = place(&nodes, Some(1));
    load(&mut nodes, &before);
    nodes.extend(self::nodes(1, 256 << 20));
    let slow = before.runs[3].0;
    (nodes[slow].throughput.link_bytes_per_second, nodes[slow].straggler) = (2e6, true);
    assert!(place(&nodes, Some(1)).runs.iter().all(|it| it.0 != slow));
}

#[test]
fn a_job_gets_no_more_threads_than_it_has_laps() {
    let config = Config { exact: true, ..Config::default() };
    let layout = Layout::estimate(&config, Shape::new(2_000_000, 60_000_000, 200_000, 3_000));
    let footprint = Footprint::estimated(Arc::new(layout));
    let placement = Problem::new(&footprint, 2, 10, None).place(&nodes(246, 4 << 30)).unwrap();
    assert_eq!(footprint.layout().class_blocks(), 94);
    assert!((40..=110).contains(&placement.nodes()), "{} nodes", placement.nodes());
}

#[test]
fn a_number_of_nodes_that_has_no_divisors_is_used_in_full() {
    assert_eq!(place(&nodes(23, 512 << 20), None).nodes(), 23);
}

#[test]
fn nodes_that_come_back_join_the_slices_that_were_cut_without_them() {
    let mut nodes = nodes(42, 512 << 20);
    let before = place(&nodes, None);
    load(&mut nodes, &before);
    nodes.extend(self::nodes(9, 512 << 20));
    assert!(place(&nodes, None).nodes() >= 48);
}

/// Otherwise one slow node would set the pace of the whole job.
#[test]
fn a_long_job_that_has_no_room_for_a_second_copy_keeps_most_of_one() {
    let shape = Shape::new(2_000_000_000, 150_000_000_000, 16_000_000, 100_000);
    let footprint = Footprint::estimated(Arc::new(Layout::estimate(&Config::default(), shape)));
    let mut nodes = nodes(100, footprint.all_slices_bytes() / 50);
    for (index, node) in nodes.iter_mut().enumerate() {
        node.threads = 8;
        node.throughput =
            Throughput { speed: [1.0, 0.8, 1.2][index % 3], ..Throughput::assumed(8) };
    }
    let placement = Problem::new(&footprint, 2, 10, None).place(&nodes).expect("it fits");
    let held: u32 = placement.runs.iter().map(|(_, run)| run.count()).sum();
    assert_eq!((placement.nodes(), placement.copies()), (100, 1));
    assert!(2 * held > 3 * shape.example_blocks, "{held} example blocks are held");
}

/// Places the standard workload `whole` on 127 homes whose memory just holds it twice, but for the `absent` ones
/// and with so many `new` nodes. Returns how many example blocks each home has to fetch, fewest first: for the plain
/// placement, and for the one at the homes if there is any.
fn whole_without(absent: &[u32], new: usize) -> (Vec<u32>, Option<(Vec<u32>, AtHome)>) {
    const HOMES: u32 = 127;
    let shape = Shape::new(2_000_000_000, 150_000_000_000, 16_000_000, 100_000).with_vectors(64, 1);
    let footprint = Footprint::estimated(Arc::new(Layout::estimate(&Config::default(), shape)));
    let present = Vec::from_iter((0..HOMES).filter(|home| !absent.contains(home)));
    let mut nodes = nodes(present.len() + new, footprint.all_slices_bytes() / 50);
    nodes.iter_mut().for_each(|it| (it.threads, it.throughput) = (8, Throughput::assumed(8)));
    let start = |share: u32| (share * shape.example_blocks).div_ceil(HOMES);
    let fetched = |placement: &Placement| {
        let to_fetch = |&(node, run): &(usize, BlockRun)| {
            let home = *present.get(node)?;
            let stored = BlockRun::new(start(home)..start(home + 2), shape.example_blocks);
            Some(run.count() - run.overlap(stored))
        };
        let mut counts = Vec::from_iter(placement.runs.iter().filter_map(to_fetch));
        counts.sort_unstable();
        counts
    };
    let problem = Problem::new(&footprint, 2, 3, None);
    let plain = problem.place(&nodes).expect("it fits");
    let homes = Vec::from_iter((0..HOMES).map(|home| present.binary_search(&home).ok()));
    let at_home = problem.at_home(&nodes, &homes, &plain);
    (fetched(&plain), at_home.map(|it| (fetched(&it.placement), it)))
}

#[test]
fn homes_keep_what_they_have_stored_if_a_few_others_are_absent() {
    for absent in [&[60][..], &[10], &[20, 90], &[5, 50, 100], &[3, 20, 40, 60, 70, 80, 100, 120]] {
        let (plain, at_home) = whole_without(absent, 0);
        let (fetched, AtHome { placement, vacancies }) = at_home.expect("it is the better");
        assert!(plain[63] > 50 && fetched.iter().all(|&blocks| blocks <= 1));
        assert_eq!((placement.slices.len(), vacancies.len()), (127, absent.len()));
    }
}

#[test]
fn a_new_node_takes_the_run_of_an_absent_home() {
    let (fetched, AtHome { placement, vacancies }) = whole_without(&[20, 90], 1).1.unwrap();
    assert!(fetched.iter().all(|&blocks| blocks <= 1));
    assert_eq!((placement.nodes(), vacancies.len()), (126, 1));
}

#[test]
fn the_plain_cut_is_made_if_both_homes_of_some_blocks_are_absent() {
    assert!(whole_without(&[40, 41], 0).1.is_none());
}

/// The standard workload `listings`, on 255 nodes of 64 machines that take turns as on the hash ring.
fn listings_on_shared_machines() -> (Footprint, Vec<Candidate>) {
    let shape = Shape::new(400_000_000, 6_800_000_000, 16_000_000, 80_000);
    let mut nodes = nodes(255, 1 << 30);
    for (place, node) in nodes.iter_mut().enumerate() {
        node.machine = Some(place / 16 * 4 + place % 4);
        node.throughput = node.throughput.on_machine_of(4);
    }
    (Footprint::estimated(Arc::new(Layout::estimate(&Config::default(), shape))), nodes)
}

#[test]
fn most_hops_stay_on_their_machine_and_no_machine_has_both_replicas_of_a_slice() {
    let (footprint, nodes) = listings_on_shared_machines();
    let runs = Problem::new(&footprint, 2, 3, Some(2)).place(&nodes).expect("it fits").runs;
    let pairs = runs.iter().flat_map(|a| runs.iter().map(move |b| (a, b)));
    let together = pairs.filter(|(a, b)| a.0 != b.0 && nodes[a.0].machine == nodes[b.0].machine);
    assert!(together.clone().all(|(a, b)| a.1.overlap(b.1) == 0));
    assert!(10 * together.filter(|(a, b)| a.1.end() == b.1.first()).count() > 7 * runs.len());
}

#[test]
fn every_home_trains_on_what_it_has_indexed_though_fewer_nodes_would_be_nearly_as_quick() {
    let (footprint, nodes) = listings_on_shared_machines();
    let homes = in_lanes(&Vec::from_iter(0..nodes.len()), |&it| nodes[it].machine);
    let problem = Problem::new(&footprint, 2, 3, None);
    let plain = problem.place(&nodes[..194]).expect("it fits");
    let at_home = problem.at_home(&nodes, &Vec::from_iter(homes.into_iter().map(Some)), &plain);
    let placement = at_home.expect("it is the better").placement;
    assert_eq!((placement.nodes(), placement.load_seconds), (255, 0.0));
}
