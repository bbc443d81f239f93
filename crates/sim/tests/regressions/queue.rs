//! Jobs that wait for nodes, for disk, or for memory that other jobs hold.

use rotamax_base::ErrorKind;
use rotamax_sim::{Trigger, count_of, network};
use rotamax_wire::{JobState, JobView, Priority};

use crate::{
    capacity::{assert_refused, least_nodes, with_disks},
    *,
};

async fn status_after(cluster: &Cluster, job: JobId, wait: Duration) -> (JobView, String) {
    sleep(wait).await;
    let view = cluster.status(job).await.unwrap();
    let reason = view.waiting_for.clone().unwrap_or_default();
    (view, reason)
}

/// Submits a job that needs the last node, long after that has gone down. The node is needed for the
/// second copies, or for its memory.
async fn job_that_needs_an_absent_node(nodes: Vec<NodePlan>) -> (Cluster, JobId) {
    let (last, plan) = (nodes.len() - 1, JobPlan::default().prepare());
    let cluster = start_led_by(0, nodes).await;
    cluster.crash(last);
    sleep(seconds(30)).await;
    let job = cluster.submit_with(&plan, Some(cluster.share(&plan)), None).await.unwrap();
    let (view, reason) = status_after(&cluster, job, seconds(120)).await;
    assert_eq!((view.state, view.admitted, view.error), (JobState::Stalled, false, None));
    assert!(reason.contains(&format!("does not hear from node{last})")), "{reason}");
    (cluster, job)
}

#[test]
fn a_job_that_fits_with_a_member_that_is_down_waits_for_it() {
    on_many_seeds(|| async {
        let (cluster, job) = job_that_needs_an_absent_node(NodePlan::large(2)).await;
        cluster.boot(1);
        assert_finishes(&cluster, job).await;
    });
    on_many_seeds(|| async {
        let nodes = nodes_for_slices(3, &JobPlan::default(), 3);
        let (cluster, job) = job_that_needs_an_absent_node(nodes).await;
        cluster.boot(2);
        assert_finishes(&cluster, job).await;
    });
}

#[test]
fn a_job_that_waits_for_a_member_is_refused_once_that_is_forgotten() {
    let test = async {
        let nodes = nodes_for_slices(3, &JobPlan::default(), 3);
        let (cluster, job) = job_that_needs_an_absent_node(nodes).await;
        sleep(seconds(900)).await;
        assert_refused(&cluster, job).await;
    };
    simulate(0, test).assert_clean();
}

/// The first job cannot commit without the third machine. Others then fill the disks, and go.
#[test]
fn jobs_do_not_wait_for_empty_disks_behind_one_that_waits_for_a_node() {
    let test = || async {
        let first = JobPlan { replicas: 3, epochs: 30, ..JobPlan::default() }.prepare();
        let nodes = least_nodes(&first.needs, with_disks(3, 0), |node| node.disk_bytes += 100);
        let ample = |it: NodePlan| NodePlan { disk_bytes: 3 * it.disk_bytes, ..it };
        let nodes = Vec::from_iter(nodes.into_iter().map(ample));
        let cluster = start_led_by(0, nodes).await;
        let first = cluster.submit(&first).await.unwrap();
        Trigger::AfterCommit.wait().await;
        cluster.crash(2);
        sleep(seconds(10)).await;

        let large =
            JobPlan { data_seed: 1, rows: 20_000, parts: 400, epochs: 1, ..JobPlan::default() };
        let error = cluster.submit(&large.prepare()).await.unwrap_err();
        assert!(matches!(error.kind, ErrorKind::Unavailable | ErrorKind::NoCapacity), "{error}");
        assert!(count_of("recovered: full disks, by pre-emption") > 0);
        sleep(seconds(90)).await;

        let small = JobPlan { data_seed: 2, epochs: 20, ..JobPlan::default() }.prepare();
        let small = cluster.submit(&small).await.unwrap();
        let (view, reason) = status_after(&cluster, small, seconds(100)).await;
        assert_eq!(view.state, JobState::Done, "{reason}");
        let (_, reason) = status_after(&cluster, first, Duration::ZERO).await;
        assert!(reason.contains("3 machines"), "{reason}");
        cluster.boot(2);
        assert_finishes(&cluster, first).await;
    };
    (0..4).for_each(|seed| simulate(seed, test()).assert_clean());
}

/// A job that trains for over half a minute, and is faster on more nodes.
fn long_job(priority: Priority) -> JobPlan {
    JobPlan { rows: 60, classes: 24, block_width: 1, epochs: 200, priority, ..JobPlan::default() }
}

/// The long job fits on any node. The other fits only on the first.
#[test]
fn a_job_takes_the_only_node_that_is_large_enough_from_a_job_behind_it() {
    for (seed, priority) in (0..2).zip([Priority::High, Priority::Low].into_iter().cycle()) {
        let test = async move {
            let wide = JobPlan { data_seed: 1, rows: 200, own_features: 60, ..JobPlan::default() };
            let wide = JobPlan { priority, exact: true, ..wide }.prepare();
            let mut nodes = nodes_for_slices(3, &long_job(Priority::Normal), 1);
            assert!(nodes[1].slice_budget < wide.needs.footprint.least_overhead_bytes());
            nodes[0].slice_budget = 16 << 20;
            let cluster = Cluster::start(nodes).await;
            let long = JobPlan { replicas_per_slice: Some(3), ..long_job(Priority::Normal) };
            let long = cluster.submit(&long.prepare()).await.unwrap();
            as_soon_as("it has the large node", async || replicas(long).contains(&0)).await;
            let wide = cluster.submit(&wide).await.unwrap();
            let (view, reason) = status_after(&cluster, wide, seconds(20)).await;
            assert!(counter(long) < 200, "the long job is still running");
            match priority {
                Priority::High => assert_eq!(view.state, JobState::Done, "{reason}"),
                _ => assert!(
                    view.state == JobState::Done || reason.contains("enough memory"),
                    "{view:?}"
                ),
            }
            assert_finishes(&cluster, long).await;
            assert_finishes(&cluster, wide).await;
        };
        simulate(seed, test).assert_clean();
    }
}

#[test]
fn a_job_that_needs_a_node_which_is_cut_off_from_the_leader_names_both_and_waits() {
    on_many_seeds(|| async {
        let plan = JobPlan { rows: 600, epochs: 8, ..JobPlan::default() };
        let mut nodes = nodes_for_slices(4, &plan, 2);
        nodes[1..3].iter_mut().for_each(|node| node.slice_budget = 0);
        let cluster = start_led_by(0, nodes).await;
        let job = cluster.submit(&plan.prepare()).await.unwrap();
        Trigger::AfterCommit.wait().await;
        let cut = network::cut(&[0], &[3]);
        let (view, reason) = status_after(&cluster, job, seconds(60)).await;
        assert_eq!((view.state, view.error), (JobState::Stalled, None));
        assert!(reason.contains("the leader, node0, does not hear from node3"), "{reason}");
        drop(cut);
        assert_finishes(&cluster, job).await;
    });
}

/// Returns a long job that needs all four nodes, and a short one that has been submitted behind it.
async fn short_job_behind_a_long_one(short: JobPlan) -> (Cluster, JobId, JobId) {
    let long = JobPlan { rows: 600, epochs: 400, ..JobPlan::default() };
    let (cluster, long) = start_job(nodes_for_slices(4, &long, 4), long).await;
    first_commit(long).await;
    assert_eq!(replicas(long).len(), 4);
    let short = cluster.submit(&JobPlan { data_seed: 1, ..short }.prepare()).await.unwrap();
    (cluster, long, short)
}

#[test]
fn a_short_job_trains_beside_one_that_needs_every_node_unless_its_priority_is_lower() {
    for (seed, priority) in (0..4).zip([Priority::Normal, Priority::Low].into_iter().cycle()) {
        let test = async move {
            let (cluster, long, short) =
                short_job_behind_a_long_one(JobPlan { priority, ..JobPlan::default() }).await;
            let epochs = counter(long);
            let (view, reason) = status_after(&cluster, short, seconds(5)).await;
            assert_eq!(view.state == JobState::Done, priority == Priority::Normal, "{reason}");
            assert!((epochs + 10..400).contains(&counter(long)), "the long job trains on");
            assert_finishes(&cluster, long).await;
            assert_finishes(&cluster, short).await;
        };
        simulate(seed, test).assert_clean();
    }
}

#[test]
fn both_jobs_finish_if_a_node_that_they_share_restarts() {
    let test = || async {
        let (cluster, long, short) =
            short_job_behind_a_long_one(JobPlan { epochs: 20, ..JobPlan::default() }).await;
        as_soon_as("the short job has nodes", async || counter(short) > 0).await;
        let shared = replicas(short)[0];
        assert!(replicas(long).contains(&shared));
        cluster.crash(shared);
        cluster.boot(shared);
        assert_finishes(&cluster, long).await;
        assert_finishes(&cluster, short).await;
    };
    (0..6).for_each(|seed| simulate(seed, test()).assert_clean());
}
