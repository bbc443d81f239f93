//! The measurement of an exact job's distance from its optimum. The checker compares it with the reference's.

use crate::*;

/// Returns as soon as the last epoch of an exact job that takes steps is committed.
async fn trained_exactly() -> (Cluster, JobId) {
    let plan = JobPlan { exact: true, epochs: 1, ..JobPlan::default() };
    let (cluster, job) = start_job(NodePlan::large(4), plan).await;
    first_commit(job).await;
    assert!(records(job).unwrap().progress.awaits_distance);
    (cluster, job)
}

#[test]
fn the_distance_is_measured_although_the_leader_is_lost_after_the_last_epoch() {
    on_many_seeds(|| async {
        let (cluster, job) = trained_exactly().await;
        cluster.crash(cluster.leader().await);
        eventually("it is measured", async || !records(job).unwrap().progress.awaits_distance)
            .await;
        let view = cluster.status(job).await.unwrap();
        assert!(view.findings.distance_from_optimum.is_some() && !view.awaits_model);
    });
}

/// Returns once the nodes that have one of the model's class blocks have been down for 20 seconds, and the
/// distance has not been measured.
async fn without_a_class_block() -> (Cluster, JobId, Vec<usize>) {
    let (cluster, job) = trained_exactly().await;
    let block = records(job).unwrap().blocks(1).next().unwrap().object.digest;
    let holders = Vec::from_iter(disk::saved_copies(block).iter().map(|copy| copy.node));
    cluster.others(&[]).into_iter().for_each(|node| cluster.crash(node));
    cluster.others(&holders).into_iter().for_each(|node| cluster.boot(node));
    sleep(seconds(20)).await;
    assert!(records(job).unwrap().progress.awaits_distance);
    (cluster, job, holders)
}

#[test]
fn the_distance_is_measured_after_a_short_outage() {
    on_many_seeds(|| async {
        let (cluster, job, holders) = without_a_class_block().await;
        holders.into_iter().for_each(|node| cluster.boot(node));
        eventually("it has ended", async || !records(job).unwrap().progress.awaits_distance).await;
        assert!(cluster.status(job).await.unwrap().findings.distance_from_optimum.is_some());
    });
}

#[test]
fn a_job_warns_if_its_distance_could_not_be_measured() {
    on_many_seeds(|| async {
        let (cluster, job, _) = without_a_class_block().await;
        eventually("it has ended", async || !records(job).unwrap().progress.awaits_distance).await;
        let warnings = cluster.status(job).await.unwrap().warnings;
        assert!(warnings.iter().any(|it| it.contains("could not measure")), "{warnings:?}");
    });
}

#[test]
fn nobody_waits_for_a_distance_whose_rows_are_gone() {
    on_many_seeds(|| async {
        let (cluster, job) = trained_exactly().await;
        let leader = cluster.leader().await;
        cluster.crash(leader);
        damage_every_copy(records(job).unwrap().data.unwrap().example_blocks[0].digest);
        cluster.boot(leader);
        eventually("it has ended", async || !records(job).unwrap().progress.awaits_distance).await;
        assert!(!cluster.status(job).await.unwrap().awaits_model);
    });
}
