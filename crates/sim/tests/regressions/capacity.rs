//! Disks and memory that are full, or only just enough.

use std::{cell::Cell, collections::BTreeSet, rc::Rc};

use rotamax_base::ErrorKind;
use rotamax_planner::{Footprint, Needs, Taken, Verdict, admit};
use rotamax_sim::{Trigger, network, sleep};
use rotamax_wire::{Durability, Pin, Source};

use crate::*;

/// Enlarges every node with `grow` until admission accepts a job with these needs.
pub fn least_nodes(
    needs: &Needs,
    mut nodes: Vec<NodePlan>,
    grow: fn(&mut NodePlan),
) -> Vec<NodePlan> {
    loop {
        let specs: Vec<_> = nodes.iter().enumerate().map(|(index, it)| it.spec(index)).collect();
        if admit(needs, &Vec::from_iter(&specs), Taken::default()) == Verdict::Fits {
            return nodes;
        }
        nodes.iter_mut().for_each(grow);
    }
}

/// Returns `count` nodes with the least memory that admission accepts.
fn least_memory(needs: &Needs, count: usize) -> Vec<NodePlan> {
    let slice_budget = needs.footprint.least_overhead_bytes();
    let empty = NodePlan::large(count).into_iter().map(|plan| NodePlan { slice_budget, ..plan });
    least_nodes(needs, empty.collect(), |node| node.slice_budget += 8)
}

#[test]
fn a_placement_that_needs_every_node_parts_the_ends_of_a_cut_link() {
    on_many_seeds(|| async {
        let job = JobPlan { rows: 200, epochs: 8, ..JobPlan::default() }.prepare();
        let cluster = Cluster::start(least_memory(&job.needs, 5)).await;
        let job = cluster.submit(&job).await.unwrap();
        Trigger::AfterCommit.wait().await;
        let placed = replicas(job);
        assert_eq!(placed.len(), 5);
        // A node that cannot reach the leader is down, and is waited for.
        let leader = cluster.leader().await;
        let ends = placed.windows(2).find(|ends| !ends.contains(&leader)).unwrap();
        let _cut = network::cut(&ends[..1], &ends[1..]);
        assert_finishes(&cluster, job).await;
    });
}

pub fn with_disks(count: usize, disk_bytes: u64) -> Vec<NodePlan> {
    NodePlan::large(count).into_iter().map(|plan| NodePlan { disk_bytes, ..plan }).collect()
}

fn scratch_objects() -> BTreeSet<Digest> {
    let copies = disk::all_copies().into_iter().map(|(_, copy)| copy);
    copies
        .filter(|copy| copy.durability == Durability::Scratch)
        .map(|copy| copy.object.digest)
        .collect()
}

pub async fn assert_refused(cluster: &Cluster, job: JobId) {
    cluster.finish_jobs().await;
    let view = cluster.status(job).await.unwrap();
    assert_eq!((view.admitted, view.error.unwrap().kind), (false, ErrorKind::NoCapacity));
}

#[test]
fn a_job_that_just_fits_in_memory_runs_though_its_example_blocks_are_uneven() {
    on_many_seeds(|| async {
        let job = JobPlan::default().prepare();
        let nodes = least_memory(&job.needs, 6);
        let cluster = Cluster::start(nodes).await;
        let first = cluster.submit(&job).await.unwrap();
        assert_finishes(&cluster, first).await;
        let job = JobPlan::default().prepare();
        let again = cluster.submit_with(&job, Some(Source::SameAs(first)), None).await.unwrap();
        assert_finishes(&cluster, again).await;
    });
}

#[test]
fn a_job_that_just_does_not_fit_in_memory_is_refused() {
    on_many_seeds(|| async {
        let job = JobPlan::default().prepare();
        let mut nodes = least_memory(&job.needs, 6);
        nodes.iter_mut().for_each(|node| node.slice_budget -= 8);
        let cluster = Cluster::start(nodes).await;
        assert_refused(&cluster, cluster.submit(&job).await.unwrap()).await;
    });
}

#[test]
fn a_job_with_no_capacity_for_its_files_beside_its_rows_is_refused() {
    on_many_seeds(|| async {
        let job = JobPlan { rows: 6000, classes: 2, parts: 60, epochs: 1, ..JobPlan::default() }
            .prepare();
        // One byte is uploaded, so that the same capacity is reserved for the steps of ingest.
        let without_files = Needs { upload_bytes: 1, ..job.needs.clone() };
        let nodes = least_nodes(&without_files, with_disks(3, 0), |node| node.disk_bytes += 1000);
        let cluster = Cluster::start(nodes).await;
        assert_refused(&cluster, cluster.submit(&job).await.unwrap()).await;
    });
}

#[test]
fn a_node_whose_disk_is_full_can_hold_a_slice() {
    on_many_seeds(|| async {
        let job = JobPlan::default().prepare();
        let cluster = Cluster::start(least_memory(&job.needs, 3)).await;
        disk::fail_writes(2, Some(ErrorKind::NoCapacity));
        assert_finishes(&cluster, cluster.submit(&job).await.unwrap()).await;
    });
}

#[test]
fn a_piece_is_parsed_again_elsewhere_when_its_disk_stops_taking_writes() {
    on_many_seeds(|| async {
        let plan = JobPlan { parts: 1, ..JobPlan::default() };
        let (cluster, job) = start_job(NodePlan::large(4), plan).await;
        let parser = Trigger::ScratchWritten.wait().await;
        disk::fail_writes(parser, Some(ErrorKind::Io));
        assert_finishes(&cluster, job).await;
    });
}

#[test]
fn a_new_leader_frees_the_uploads_of_a_job_that_has_stored_its_data() {
    on_many_seeds(|| async {
        let (cluster, job) = start_job(NodePlan::large(3), JobPlan::default()).await;
        let leader = cluster.leader().await;
        cluster.crash(leader);
        cluster.boot(leader);
        assert_finishes(&cluster, job).await;
        sleep(seconds(5)).await;
        assert!(disk::all_copies().iter().all(|(_, copy)| !matches!(copy.pin, Pin::Upload(_))));
    });
}

#[test]
fn disks_that_filled_up_while_a_node_was_away_share_their_copies_with_it() {
    on_many_seeds(|| async {
        let plan = JobPlan { classes: 48, block_width: 1, parts: 3, ..JobPlan::default() };
        // When every epoch is kept, the job uses nearly all of its reservation.
        let job = JobPlan { epochs: 40, keep_epochs: true, ..plan }.prepare();
        let nodes = least_nodes(&job.needs, with_disks(3, 0), |node| node.disk_bytes += 100);
        let cluster = Cluster::start(nodes).await;
        let job = cluster.submit(&job).await.unwrap();
        Trigger::BeforeAccept.wait().await;
        cluster.crash(2);
        let says_what_it_lacks = async || {
            let reason = cluster.status(job).await.ok().and_then(|view| view.waiting_for);
            reason.is_some_and(|reason| reason.contains("less than it needs"))
        };
        eventually("it says what it lacks", says_what_it_lacks).await;
        sleep(seconds(40)).await;
        assert!(counter(job) < 40, "two disks are too few");
        assert_eq!(cluster.status(job).await.unwrap().state, rotamax_wire::JobState::Stalled);
        cluster.boot(2);
        assert_finishes(&cluster, job).await;
    });
}

#[test]
fn nodes_too_small_for_the_largest_example_block_are_not_counted_on() {
    for data_seed in 0..20 {
        let regression_test = async move {
            let job = JobPlan { data_seed, rows: 25, classes: 10, ..JobPlan::default() }.prepare();
            let mut nodes = least_memory(&job.needs, 4);
            nodes[0].slice_budget +=
                (nodes[0].slice_budget - job.needs.footprint.least_overhead_bytes()) / 2;
            let cluster = Cluster::start(nodes).await;
            assert_finishes(&cluster, cluster.submit(&job).await.unwrap()).await;
        };
        simulate(0, regression_test).assert_clean();
    }
}

#[test]
fn a_job_that_waits_for_disk_keeps_no_parsed_rows_on_it() {
    on_many_seeds(|| async {
        let plan = JobPlan { classes: 48, block_width: 1, parts: 3, ..JobPlan::default() };
        let first = JobPlan { epochs: 40, ..plan.clone() }.prepare();
        let second = JobPlan { data_seed: 1, ..plan }.prepare();
        let mut nodes = least_nodes(&first.needs, with_disks(3, 0), |node| node.disk_bytes += 100);
        nodes.iter_mut().for_each(|node| node.disk_bytes += second.needs.final_disk_bytes() / 3);
        let cluster = Cluster::start(nodes).await;
        cluster.submit(&first).await.unwrap();
        Trigger::AfterCommit.wait().await;
        let second = cluster.submit(&second).await.unwrap();
        sleep(seconds(1)).await;
        let before = scratch_objects();
        sleep(seconds(2)).await;
        assert!(!records(second).unwrap().progress.started);
        let lasting = scratch_objects().intersection(&before).count();
        assert!(lasting <= 1, "only the first job's stats should stay, but {lasting} objects do");
        assert_finishes(&cluster, second).await;
    });
}

#[test]
fn a_job_is_given_enough_nodes_in_whatever_order_they_are_given_slices() {
    on_many_seeds(|| async {
        // Its example blocks fit on the four smaller nodes, but not with the largest of them first.
        let plan = JobPlan {
            data_seed: 5683729124538818292,
            rows: 74,
            classes: 3,
            block_width: 4,
            ..JobPlan::default()
        };
        // The memory for data is in the proportions 2, 2, 2, 3 and 6, and the first four only just do.
        let needs = plan.clone().prepare().needs.clone();
        let overhead = needs.footprint.least_overhead_bytes();
        let slice_budgets = |unit: u64| [2, 2, 2, 3, 6].map(|share| overhead + share * unit);
        let memory =
            |slice_budget| NodePlan { slice_budget, ..NodePlan::large(1).remove(0) }.memory_bytes();
        let fits = |&unit: &u64| {
            needs
                .footprint
                .slice_count(slice_budgets(unit)[..4].iter().rev().copied().map(memory))
                .is_some()
        };
        let sized = NodePlan::large(5).into_iter().zip(slice_budgets((0..).find(fits).unwrap()));
        let cluster = Cluster::start(
            sized.map(|(it, slice_budget)| NodePlan { slice_budget, ..it }).collect(),
        )
        .await;
        cluster.crash(4);
        let first = cluster.submit(&plan.clone().prepare()).await.unwrap();
        assert_finishes(&cluster, first).await;
        // The largest node holds none of the data, so it is picked last.
        cluster.boot(4);
        sleep(seconds(5)).await;
        assert_finishes(&cluster, cluster.submit(&plan.prepare()).await.unwrap()).await;
    });
}

/// Four of the six nodes can hold the data as admission counts it, in example blocks of equal size.
#[test]
fn a_job_whose_uneven_example_blocks_take_every_node_is_squeezed_when_one_is_lost() {
    let took_every_node = Rc::new(Cell::new(0));
    for data_seed in 0..30 {
        let took_every_node = took_every_node.clone();
        let regression_test = async move {
            let job = JobPlan { data_seed, rows: 67, epochs: 6, ..JobPlan::default() }.prepare();
            let slice_budget = least_memory(&job.needs, 4)[0].slice_budget;
            let nodes = NodePlan::large(6).into_iter().map(|it| NodePlan { slice_budget, ..it });
            let cluster = Cluster::start(nodes.collect()).await;
            let job = cluster.submit(&job).await.unwrap();
            let leader = Trigger::AfterCommit.wait().await;
            took_every_node.set(took_every_node.get() + u32::from(replicas(job).len() == 6));
            cluster.crash((leader + 1) % 6);
            assert_finishes(&cluster, job).await;
        };
        simulate(0, regression_test).assert_clean();
    }
    assert!(took_every_node.get() > 0, "no data was uneven enough");
}

/// Two of the nodes can hold the data only if its example blocks are taken to be of equal size. That
/// changes each replica's budget, and with it which one can combine split laps. A replica once kept
/// its old budget, and the epoch never ended.
#[test]
fn a_replica_gets_a_new_budget_when_the_footprint_changes() {
    let footprints_changed = Rc::new(Cell::new(0));
    for data_seed in 0..40 {
        let footprints_changed = footprints_changed.clone();
        let regression_test = async move {
            let plan =
                JobPlan { data_seed, rows: 80, classes: 6, block_width: 4, ..JobPlan::default() };
            let plan =
                JobPlan { part_rows: Some(2), replicas_per_slice: Some(1), epochs: 6, ..plan };
            let job = plan.prepare();
            let overhead = job.needs.footprint.least_overhead_bytes();
            let slice_budget = least_memory(&job.needs, 3)[0].slice_budget;
            let mut nodes = Vec::from_iter(
                NodePlan::large(4).into_iter().map(|it| NodePlan { slice_budget, ..it }),
            );
            let (leader, larger) = (0, 1);
            nodes[larger].slice_budget += (slice_budget - overhead) / 2;
            let memories = [larger, leader].map(|node| nodes[node].memory_bytes());
            let (cluster, layout) =
                (start_led_by(leader, nodes).await, job.needs.footprint.layout());
            let job = cluster.submit(&job).await.unwrap();
            Trigger::AfterCommit.wait().await;
            let blocks = records(job).unwrap().data.unwrap().example_blocks;
            let sizes = Vec::from_iter(blocks.iter().map(|block| block.bytes));
            let real = Footprint::measured(layout.clone(), &sizes);
            let fits = |it: &Footprint| it.slice_count(memories.into_iter()).is_some();
            let changes = !fits(&real) && real.evened().is_some_and(|even| fits(&even));
            footprints_changed.set(footprints_changed.get() + u32::from(changes));
            let smaller = cluster.others(&[leader, larger]);
            smaller.iter().for_each(|&node| cluster.crash(node));
            sleep(seconds(1)).await;
            smaller.iter().for_each(|&node| cluster.boot(node));
            assert_finishes(&cluster, job).await;
        };
        simulate(0, regression_test).assert_clean();
    }
    assert!(footprints_changed.get() > 0, "no data was uneven enough");
}
