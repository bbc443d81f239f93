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
