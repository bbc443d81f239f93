//! Nodes that become slow, join or leave in the middle of an epoch.

use rotamax_sim::count_of;

use crate::*;

pub fn plan(epochs: u32) -> JobPlan {
    JobPlan { rows: 672, classes: 120, block_width: 1, epochs, ..JobPlan::default() }
}

/// Nodes of which `slices` hold the data once, and whose epochs take some seconds.
pub fn nodes(count: usize, slices: u32) -> Vec<NodePlan> {
    let slowed = |node: NodePlan| NodePlan { longest_work: node.longest_work * 5, ..node };
    nodes_for_slices(count, &plan(1), slices).into_iter().map(slowed).collect()
}

pub fn on_a_few_seeds<F: Future<Output = ()> + 'static>(regression_test: fn() -> F) {
    (0..8).for_each(|seed| simulate(seed, regression_test()).assert_clean());
}

async fn epoch_seconds(cluster: &Cluster, job: JobId) -> Vec<f64> {
    cluster.status(job).await.unwrap().epochs.iter().map(|epoch| epoch.seconds).collect()
}

/// Starts a job, and returns when a quarter of its second epoch has passed, with the first epoch's time.
async fn in_second_epoch(cluster: &Cluster, epochs: u32) -> (JobId, Duration) {
    let job = cluster.submit(&plan(epochs).prepare()).await.unwrap();
    first_commit(job).await;
    let epoch = Duration::from_secs_f64(epoch_seconds(cluster, job).await[0]);
    sleep(epoch / 4).await;
    (job, epoch)
}

/// A node other than the leader that holds some slice alone.
async fn sole_holder(cluster: &Cluster, job: JobId) -> usize {
    let leader = cluster.leader().await;
    let mut slices = records(job).unwrap().slices.into_iter();
    slices.find(|it| it.len() == 1 && it[0] != leader).expect("memory holds the data once")[0]
}

#[test]
fn a_slow_sole_holder_is_dropped_within_the_epoch_and_taken_back_only_once_it_is_sound() {
    on_a_few_seeds(|| async {
        let cluster = Cluster::start(nodes(9, 7)).await;
        let (job, epoch) = in_second_epoch(&cluster, 30).await;
        let slow = sole_holder(&cluster, job).await;
        cluster.set_slowness(slow, 10);
        as_soon_as("it is dropped", async || !replicas(job).contains(&slow)).await;
        assert_eq!(counter(job), 1);
        while counter(job) < 12 {
            assert!(!replicas(job).contains(&slow));
            sleep(Duration::from_millis(100)).await;
        }
        let seconds = epoch_seconds(&cluster, job).await;
        assert!(seconds[1] < 3.0 * epoch.as_secs_f64(), "{seconds:?}");
        cluster.set_slowness(slow, 1);
        // It is the only node left that can take this one's place.
        cluster.crash(sole_holder(&cluster, job).await);
        eventually("it is a replica again", async || replicas(job).contains(&slow)).await;
        assert_finishes(&cluster, job).await;
    });
}

/// Only its tiles show that it is slow, because it has its processors to itself.
#[test]
fn a_node_with_a_slow_processor_is_dropped_in_the_first_epoch() {
    on_a_few_seeds(|| async {
        let mut nodes = nodes(9, 7);
        nodes[4].longest_work *= 10;
        let cluster = start_led_by(0, nodes).await;
        let job = cluster.submit(&plan(2).prepare()).await.unwrap();
        as_soon_as("it has a slice", async || replicas(job).contains(&4)).await;
        as_soon_as("it is dropped", async || !replicas(job).contains(&4)).await;
        assert_eq!(counter(job), 0);
        assert_finishes(&cluster, job).await;
    });
}

#[test]
fn a_brief_slowdown_late_in_an_epoch_moves_no_slice() {
    on_a_few_seeds(|| async {
        let cluster = Cluster::start(nodes(9, 7)).await;
        let (job, epoch) = in_second_epoch(&cluster, 2).await;
        let slow = sole_holder(&cluster, job).await;
        sleep(epoch / 2).await;
        cluster.set_slowness(slow, 3);
        sleep(epoch / 4).await;
        cluster.set_slowness(slow, 1);
        assert_finishes(&cluster, job).await;
        assert_eq!(count_of("recovered: stages counted again"), 0);
    });
}

#[test]
fn a_node_that_was_slow_in_ingest_gets_no_slice() {
    on_a_few_seeds(|| async {
        // Its steps must last for some heartbeats.
        let slowed = |node: NodePlan| NodePlan { longest_work: node.longest_work * 5, ..node };
        let cluster = Cluster::start(nodes(9, 7).into_iter().map(slowed).collect()).await;
        let slow = cluster.others(&[cluster.leader().await])[0];
        cluster.set_slowness(slow, 10);
        let job = cluster.submit(&plan(1).prepare()).await.unwrap();
        as_soon_as("the job is placed", async || !replicas(job).is_empty()).await;
        assert!(!replicas(job).contains(&slow));
        assert_finishes(&cluster, job).await;
    });
}

#[test]
fn a_slow_node_gets_a_slice_if_the_data_fits_twice_only_with_it() {
    on_a_few_seeds(|| async {
        let cluster = start_led_by(0, nodes(8, 4)).await;
        cluster.set_slowness(3, 3);
        let earlier = JobPlan { classes: 119, ..plan(3) };
        assert_finishes(&cluster, cluster.submit(&earlier.prepare()).await.unwrap()).await;
        let job = cluster.submit(&plan(1).prepare()).await.unwrap();
        as_soon_as("the job is placed", async || !replicas(job).is_empty()).await;
        assert!(cluster.client.cluster().await.unwrap().nodes[3].straggler);
        assert!(records(job).unwrap().slices.iter().all(|replicas| replicas.len() == 2));
        assert_finishes(&cluster, job).await;
    });
}

#[test]
fn a_slow_node_that_the_job_cannot_do_without_is_kept() {
    on_a_few_seeds(|| async {
        let cluster = Cluster::start(nodes(6, 6)).await;
        let (job, _) = in_second_epoch(&cluster, 2).await;
        cluster.set_slowness(sole_holder(&cluster, job).await, 4);
        assert_finishes(&cluster, job).await;
        assert_eq!(count_of("recovered: stages counted again"), 0);
    });
}

#[test]
fn nodes_that_join_get_slices_within_the_epoch_and_disturb_no_other() {
    on_a_few_seeds(|| async {
        let cluster = start_led_by(0, nodes(8, 4)).await;
        (4..8).for_each(|node| cluster.crash(node));
        sleep(seconds(30)).await;
        let (job, _) = in_second_epoch(&cluster, 3).await;
        (4..8).for_each(|node| cluster.boot(node));
        as_soon_as("they are replicas", async || replicas(job).len() == 8).await;
        assert_eq!((counter(job), count_of("recovered: stages counted again")), (1, 0));
        assert_finishes(&cluster, job).await;
    });
}

#[test]
fn a_replica_that_gets_notice_finishes_an_epoch_that_is_about_to_end() {
    on_a_few_seeds(|| async {
        let cluster = Cluster::start(nodes_for_slices(9, &plan(1), 7)).await;
        let (job, epoch) = in_second_epoch(&cluster, 6).await;
        assert!(epoch < seconds(3), "{epoch:?}");
        let leaving = sole_holder(&cluster, job).await;
        cluster.give_notice(leaving, seconds(20)).await.unwrap().unwrap();
        assert_finishes(&cluster, job).await;
        assert_eq!(count_of("recovered: stages counted again"), 0);
    });
}
