//! What a job and the cluster say of their own throughput.

use rotamax_sim::{Trigger, now, sleep};

use crate::*;

#[test]
fn a_job_s_times_outlive_the_leader() {
    on_many_seeds(|| async {
        let (cluster, job) = start_job(small_nodes(5), JobPlan::default()).await;
        let leader = Trigger::AfterCommit.wait().await;
        Trigger::Transfer.wait().await;
        let began = now();
        cluster.lose_power(leader);
        while counter(job) < 2 {
            sleep(Duration::from_millis(10)).await;
        }
        let seen = (now() - began).as_secs_f64();
        let view = cluster.status(job).await.unwrap();
        assert!(view.loading_seconds.is_some());
        assert!((view.epochs[1].seconds - seen).abs() < 0.5, "{:?} took {seen}", view.epochs[1]);
    });
}

#[test]
fn a_straggler_is_still_one_without_its_slice() {
    on_many_seeds(|| async {
        let mut nodes = small_nodes(5);
        nodes[3].longest_work *= 10;
        let plan = JobPlan { epochs: 60, replicas_per_slice: Some(2), ..JobPlan::default() };
        let (cluster, job) = start_job(nodes, plan).await;
        let holds_a_slice = || replicas(job).contains(&3);
        eventually("it is given a slice", async || holds_a_slice()).await;
        while counter(job) == 0 || holds_a_slice() {
            sleep(Duration::from_millis(10)).await;
        }
        let slow = cluster.client.cluster().await.unwrap().nodes.remove(3);
        assert_eq!((slow.job, slow.straggler), (None, true));
    });
}
