//! Temporary files fill the least disks that admit a job, and the job still ends whole.

use std::cmp::Reverse;

use rotamax_planner::Needs;
use rotamax_sim::{Values, count_of};
use rotamax_wire::{Durability, Object};

use crate::{
    capacity::{least_nodes, with_disks},
    *,
};

/// Starts a job on the least disks that admit it. With `is_shared` the nodes read its files.
async fn start_tightly(plan: JobPlan, nodes: usize, is_shared: bool) -> (Cluster, JobId) {
    let job = plan.prepare();
    let upload_bytes = if is_shared { 0 } else { job.needs.upload_bytes };
    let needs = Needs { upload_bytes, ..job.needs.clone() };
    let nodes = least_nodes(&needs, with_disks(nodes, 0), |node| node.disk_bytes += 500);
    let cluster = Cluster::start(nodes).await;
    let source = is_shared.then(|| cluster.share(&job));
    let job = cluster.submit_with(&job, source, None).await.unwrap();
    (cluster, job)
}

/// One node runs every lap, in as many parts as there can be, and every node must save every class block.
async fn split_laps_finish(plan: JobPlan) {
    let plan = JobPlan { part_rows: Some(1), replicas_per_slice: Some(1), epochs: 1, ..plan };
    let (cluster, job) = start_tightly(plan.clone(), plan.replicas.into(), false).await;
    assert_finishes(&cluster, job).await;
    assert_eq!(count_of("recovered: full disks, by starting over"), 0);
}

#[test]
fn the_parts_of_split_laps_leave_room_for_class_blocks_on_each_of_two_machines() {
    on_many_seeds(|| {
        let (values, rows, classes) = (Values::Signed, 120, 60);
        split_laps_finish(JobPlan {
            values,
            rows,
            classes,
            block_width: 1,
            keep_epochs: true,
            ..JobPlan::default()
        })
    });
}

#[test]
fn the_parts_of_split_laps_leave_room_for_class_blocks_on_each_of_three_machines() {
    on_many_seeds(|| {
        split_laps_finish(JobPlan {
            rows: 104,
            classes: 52,
            block_width: 4,
            replicas: 3,
            ..JobPlan::default()
        })
    });
}

fn text(values: Values, rows: u32, parts: u32) -> JobPlan {
    JobPlan { values, rows, parts, classes: 4, epochs: 2, ..JobPlan::default() }
}

/// The objects that have scratch copies, largest first.
fn temporary_files() -> Vec<Object> {
    let copies = disk::all_copies().into_iter().map(|(_, copy)| copy);
    let copies = copies.filter(|copy| copy.durability == Durability::Scratch);
    let mut objects = Vec::from_iter(copies.map(|copy| copy.object));
    objects.sort_by_key(|it| (Reverse(it.bytes), it.digest));
    objects.dedup();
    objects
}

/// Waits until the rows are about to be shuffled, and for half a minute damages all temporary files but the
/// largest. Each step that makes them again leaves one more copy of that.
async fn spoil_the_shuffle(cluster: &Cluster) {
    let shuffles = || count_of("ingest: steps Scatter begun");
    let before = shuffles();
    as_soon_as("the shuffle begins", async || shuffles() > before).await;
    let largest = temporary_files()[0];
    let end = now() + seconds(30);
    while now() < end {
        for file in temporary_files().into_iter().filter(|it| *it != largest) {
            cluster.nodes().into_iter().for_each(|node| disk::flip_bit(node, file.digest));
        }
        select(pin!(Trigger::ScratchWritten.wait()), pin!(sleep(seconds(1)))).await;
    }
}

async fn first_reading_ends(plan: JobPlan, nodes: usize, is_shared: bool) {
    let (cluster, job) = start_tightly(plan, nodes, is_shared).await;
    spoil_the_shuffle(&cluster).await;
    assert_finishes(&cluster, job).await;
    cluster.settle().await;
}

#[test]
fn a_shared_file_is_stored_although_repeated_steps_have_filled_the_disks() {
    on_many_seeds(|| first_reading_ends(text(Values::Pairs, 810, 1), 2, true));
}

#[test]
fn uploads_are_stored_although_repeated_steps_have_filled_the_disks() {
    on_many_seeds(|| first_reading_ends(text(Values::Pairs, 427, 3), 3, false));
}

async fn second_reading_ends(plan: JobPlan, nodes: usize) {
    let (cluster, job) = start_tightly(plan, nodes, true).await;
    cluster.settle().await;
    damage_every_copy(records(job).unwrap().data.unwrap().example_blocks[0].digest);
    // No node may still have the block in memory.
    cluster.nodes().into_iter().for_each(|node| cluster.crash(node));
    cluster.nodes().into_iter().for_each(|node| cluster.boot(node));
    spoil_the_shuffle(&cluster).await;
    cluster.settle().await;
    assert_eq!(query(&cluster, job).await, Ok(2));
}

#[test]
fn lost_data_is_read_again_although_repeated_steps_have_filled_the_disks() {
    on_many_seeds(|| second_reading_ends(text(Values::Text, 849, 1), 4));
}

#[test]
fn a_second_reading_that_fills_many_small_disks_leaves_no_object_short_of_copies() {
    on_many_seeds(|| second_reading_ends(text(Values::Signed, 427, 6), 10));
}

/// The disks have this `percent` of what `plan` asks for, and so no room for a whole reading beside the stored rows.
/// It does nothing if the job is refused.
async fn unreserved_reading_ends(
    values: Values,
    (nodes, lost_blocks): (usize, usize),
    percent: u64,
) {
    let job = JobPlan { classes: 2, own_features: 0, ..text(values, 100_000, 48) }.prepare();
    let needs = Needs { reads_once: true, upload_bytes: 0, ..job.needs.clone() };
    let nodes =
        with_disks(nodes, 0).into_iter().map(|it| NodePlan { slice_budget: 64 << 20, ..it });
    let mut nodes = least_nodes(&needs, nodes.collect(), |node| node.disk_bytes += 16 << 10);
    nodes.iter_mut().for_each(|node| node.disk_bytes = node.disk_bytes * percent / 100);
    let cluster = Cluster::start(nodes).await;
    let job = cluster.submit_with(&job, Some(cluster.share(&job)), None).await.unwrap();
    cluster.finish_jobs().await;
    if records(job).unwrap().progress.shape.is_none() {
        return;
    }
    assert_finishes(&cluster, job).await;
    assert!(records(job).unwrap().progress.reads_once);
    cluster.settle().await;
    let blocks = records(job).unwrap().data.unwrap().example_blocks;
    let lost = Vec::from_iter(blocks.iter().step_by(3).take(lost_blocks).map(|it| it.digest));
    cluster.nodes().into_iter().for_each(|node| cluster.crash(node));
    lost.iter().copied().for_each(damage_every_copy);
    cluster.nodes().into_iter().for_each(|node| cluster.boot(node));
    let is_back = |digest: &Digest| disk::saved_copies(*digest).len() >= 2;
    eventually("the lost blocks are back", async || lost.iter().all(is_back)).await;
    cluster.settle().await;
}

#[test]
fn lost_rows_are_read_again_although_no_disk_was_reserved_for_that() {
    for (seed, values) in (0..4).zip([Values::Counts, Values::Signed].into_iter().cycle()) {
        println!("seed {seed}");
        let sizes = if seed < 2 { (4, 1) } else { (2, 5) };
        let is_admitted = |percent| {
            let run = simulate(seed, unreserved_reading_ends(values, sizes, percent));
            run.assert_clean();
            run.counts.contains_key("jobs: admitted")
        };
        assert!((100..130).step_by(3).any(is_admitted));
    }
}
