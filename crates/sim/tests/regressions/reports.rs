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

/// An operator who restarts one node after another waits for this count to be 0.
#[test]
fn nothing_to_repair_is_never_shown_while_copies_are_missing() {
    on_many_seeds(|| async {
        let (cluster, job) = finished_job(4).await;
        for has_election in [false, true] {
            let catalogue = records(job).unwrap().data.unwrap().catalogue[0].digest;
            let down = Vec::from_iter(disk::saved_copies(catalogue).iter().map(|copy| copy.node));
            let stopped = if has_election { cluster.nodes() } else { down.clone() };
            stopped.into_iter().for_each(|node| cluster.crash(node));
            cluster.others(&down).into_iter().for_each(|node| cluster.boot(node));
            let is_counted = async || {
                let Ok(view) = cluster.client.cluster().await else { return false };
                let knows = down.iter().all(|&node| !view.nodes[node].up);
                let counts = [view.copies_to_repair, view.objects_unavailable];
                assert!(!knows || !counts.contains(&Some(0)), "{counts:?}");
                knows && !counts.contains(&None)
            };
            as_soon_as("the missing copies are counted", is_counted).await;
            down.into_iter().for_each(|node| cluster.boot(node));
            sleep(seconds(5)).await;
            cluster.settle().await;
        }
    });
}
