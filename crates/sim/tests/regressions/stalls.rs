//! Jobs that cannot make progress, and jobs that only seem not to.

use rotamax_sim::{Trigger, network, now, sleep};
use rotamax_wire::{JobState, Priority};

use crate::*;

#[test]
fn a_job_is_stalled_while_both_storage_nodes_of_some_of_its_data_are_down() {
    on_many_seeds(|| async {
        let plan = JobPlan { epochs: 12, ..JobPlan::default() };
        let (cluster, job) = start_job(NodePlan::large(6), plan).await;
        eventually("an epoch is committed", async || counter(job) > 0).await;
        let block = records(job).unwrap().data.unwrap().example_blocks[0].digest;
        let replicas: Vec<usize> = disk::saved_copies(block).iter().map(|copy| copy.node).collect();
        // Every node restarts, so that none still has the block in memory.
        cluster.nodes().into_iter().for_each(|node| cluster.crash(node));
        cluster.others(&replicas).into_iter().for_each(|node| cluster.boot(node));
        sleep(seconds(20)).await;
        let view = cluster.status(job).await.unwrap();
        assert_eq!(view.state, JobState::Stalled, "{:?}", view.waiting_for);

        replicas.into_iter().for_each(|node| cluster.boot(node));
        assert_finishes(&cluster, job).await;
        assert_eq!(cluster.status(job).await.unwrap().state, JobState::Done);
    });
}

/// A long job with this many rows.
fn job_of(rows: u32, priority: Priority) -> JobPlan {
    let plan = JobPlan { classes: 8, epochs: 60, exact: true, ..JobPlan::default() };
    JobPlan { rows, priority, replicas_per_slice: Some(1), ..plan }
}

/// Starts the job `behind`, and once it has its nodes, submits `ahead`. The last node leads.
async fn two_jobs(nodes: Vec<NodePlan>, ahead: JobPlan, behind: JobPlan) -> (Cluster, [JobId; 2]) {
    let slow = |plan| NodePlan { longest_work: Duration::from_millis(100), ..plan };
    let cluster = start_led_by(nodes.len() - 1, nodes.into_iter().map(slow).collect()).await;
    let behind = cluster.submit(&behind.prepare()).await.unwrap();
    as_soon_as("it has its nodes", async || !replicas(behind).is_empty()).await;
    let ahead = cluster.submit(&ahead.prepare()).await.unwrap();
    as_soon_as("the other can run", async || records(ahead).unwrap().schedule.is_some()).await;
    (cluster, [ahead, behind])
}

/// In this seed, a job that has lost a node and has no share holds two of the three large nodes. The
/// job ahead of it needs two. Both once waited for ever, because three small nodes were free.
#[test]
fn a_job_that_cannot_run_gives_up_the_only_nodes_that_are_large_enough_for_another() {
    rotamax_sim::Scenario::default().run(40058307).assert_clean();
}

/// Two jobs need three and four of the four large nodes. Each replaces its lost nodes one at a time,
/// so each may come to have two.
#[test]
fn two_jobs_do_not_each_keep_too_few_of_the_large_nodes() {
    on_many_seeds(|| async {
        let (ahead, behind) = (job_of(360, Priority::Normal), job_of(480, Priority::Low));
        let mut nodes = nodes_for_slices(10, &behind, 4);
        let too_small = ahead.clone().prepare().needs.footprint.least_overhead_bytes();
        nodes[4..].iter_mut().for_each(|node| node.slice_budget = too_small);
        let (cluster, [ahead, behind]) = two_jobs(nodes, ahead, behind).await;
        (1..4).for_each(|node| cluster.crash(node));
        sleep(seconds(2)).await;
        (1..4).for_each(|node| cluster.boot(node));
        for turn in 0..12 {
            sleep(Duration::from_millis(900)).await;
            cluster.crash(1 + turn % 3);
            cluster.boot(1 + turn % 3);
        }
        assert_finishes(&cluster, ahead).await;
        assert_finishes(&cluster, behind).await;
    });
}

/// The checker allows 300 s, and more only while slow nodes explain it.
#[test]
fn a_slow_job_is_not_taken_for_a_hang() {
    on_many_seeds(|| async {
        let slow = |plan| NodePlan { longest_work: seconds(1), ..plan };
        let nodes = NodePlan::large(2).into_iter().map(slow).collect();
        let plan = JobPlan { classes: 48, block_width: 1, epochs: 50, ..JobPlan::default() };
        let (cluster, job) = start_job(nodes, plan).await;
        let began = now();
        assert_finishes(&cluster, job).await;
        assert!(now() - began > seconds(300), "it took only {:?}", now() - began);
    });
}

/// The slow node has three threads, but the memory for only one stage at a time.
#[test]
fn a_job_that_is_slow_for_lack_of_memory_is_not_taken_for_a_hang() {
    on_many_seeds(|| async {
        let plan = JobPlan { rows: 60, classes: 60, block_width: 1, ..JobPlan::default() };
        let plan = JobPlan { epochs: 14, exact: true, ..plan };
        let mut nodes = nodes_for_slices(2, &plan, 2);
        (nodes[0].threads, nodes[0].longest_work) = (3, Duration::from_millis(750));
        let (cluster, job) = start_job(nodes, plan).await;
        let began = now();
        assert_finishes(&cluster, job).await;
        assert!(now() - began > seconds(340), "it took only {:?}", now() - began);
    });
}

/// The node that trains has the memory to combine only one split lap at a time, and an epoch once took
/// four minutes. The checker allows this one 165 s, but only in extra time, so every epoch is timed.
#[test]
fn split_laps_are_combined_in_time_on_a_node_with_the_least_memory() {
    on_many_seeds(|| async {
        let plan = JobPlan { rows: 120, classes: 60, block_width: 1, ..JobPlan::default() };
        let plan = JobPlan { epochs: 3, part_rows: Some(1), ..plan };
        let mut nodes = nodes_for_slices(2, &plan, 1);
        (nodes[0].threads, nodes[0].longest_work) = (4, Duration::from_millis(750));
        nodes[1].slice_budget = 0;
        let (cluster, job) = start_job(nodes, plan).await;
        assert_finishes(&cluster, job).await;
        for epoch in cluster.status(job).await.unwrap().epochs {
            assert!(epoch.seconds < 130.0, "epoch {} took {} s", epoch.epoch, epoch.seconds);
        }
    });
}

/// The job commits epochs throughout, and there is a very slow node. But that node has no work, and
/// the time goes in waiting for the network.
#[test]
fn a_job_that_is_slow_while_every_node_is_idle_is_taken_for_a_hang() {
    let run = simulate(0, async {
        let mut nodes = NodePlan::large(3);
        nodes[2].longest_work = seconds(1);
        let plan = JobPlan { classes: 48, block_width: 1, epochs: 400, ..JobPlan::default() };
        let (cluster, job) = start_job(nodes, plan).await;
        cluster.crash(2);
        rotamax_sim::set_latency(Duration::from_millis(150));
        assert_finishes(&cluster, job).await;
    });
    let violation = run.violation.expect("the job finished");
    assert!(violation.ends_with("every node has been idle for most of the time"), "{violation}");
}

/// Runs a slow job in which the nodes are busy and epochs are committed, but a node restarts and loses
/// its work after each commit, until `period` has passed. Returns the violation.
fn violation_with_restarts(period: Duration) -> String {
    let run = simulate(0, async move {
        let slow = |plan| NodePlan { longest_work: seconds(1), ..plan };
        let plan = JobPlan { classes: 24, block_width: 1, epochs: 200, ..JobPlan::default() };
        let nodes = nodes_for_slices(2, &plan, 2).into_iter().map(slow).collect();
        let (cluster, job) = start_job(nodes, plan).await;
        let follower = cluster.others(&[cluster.leader().await])[0];
        let restart = async {
            let end = now() + period;
            while now() < end {
                Trigger::AfterCommit.wait().await;
                sleep(seconds(8)).await;
                cluster.crash(follower);
                cluster.boot(follower);
            }
        };
        futures::join!(restart, assert_finishes(&cluster, job));
    });
    run.violation.expect("the job finished")
}

#[test]
fn a_slow_job_that_keeps_repeating_its_work_is_taken_for_a_hang() {
    let violation = violation_with_restarts(seconds(100_000));
    assert!(violation.ends_with("work is still being repeated"), "{violation}");
}

/// Without this rule, a job could waste all of its usual time, and then be excused for being slow.
#[test]
fn a_slow_job_that_repeats_its_work_just_before_the_extra_time_gets_none() {
    let violation = violation_with_restarts(seconds(260));
    assert!(violation.ends_with("work is still being repeated"), "{violation}");
}

/// While the follower is away, the leader makes its outputs again. The follower then comes back with
/// the first ones, and that must not leave any step holding a thread.
#[test]
fn ingest_ends_though_the_only_other_node_is_cut_off_again_and_again() {
    on_many_seeds(|| async {
        let slow = |plan| NodePlan { longest_work: Duration::from_millis(100), ..plan };
        let cluster = Cluster::start(NodePlan::large(2).into_iter().map(slow).collect()).await;
        let leader = cluster.leader().await;
        let plan = JobPlan { rows: 300, parts: 300, epochs: 1, ..JobPlan::default() };
        let job = cluster.submit(&plan.prepare()).await.unwrap();
        for round in 0..20 {
            sleep(seconds(8)).await;
            let _cut = network::cut(&[leader], &cluster.others(&[leader]));
            sleep(Duration::from_millis(5000 + 37 * round)).await;
        }
        assert_finishes(&cluster, job).await;
    });
}
